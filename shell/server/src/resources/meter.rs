//! Measures the disk and the open files, on a thread of its own.
//!
//! Measuring the disk takes the engine's lock, which is held for as long as a write hangs. So no
//! worker and no accepting thread may do it. They read the last [`Readings`].
//!
//! The engine and the log keep their files open, and have more as the data grows. So clients get only
//! the descriptors that are left, and idle ones are closed when the rest of the node needs theirs.
//! An open connection takes memory too, so `--memory` also limits their number.

#![expect(clippy::disallowed_methods, reason = "this is the thread that may wait for the disk")]

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::Duration,
};

use tallyport_storage::Disk;

use super::disk_forecast::DiskForecast;
use crate::{
    config::Config,
    mail::Mail,
    shared::{Readings, Shared},
    system,
};

const INTERVAL: Duration = Duration::from_millis(250);
/// Counting takes time by the number of open files, so it is done only once in so many intervals
/// for each of these that the process may open. The reserve grows in the same proportion.
const FILES_PER_INTERVAL: usize = 16 << 10;
/// While less than this fraction of so large a limit is in use, it is done at most once in that many.
const FEW_FILES_DIVISOR: usize = 8;
/// However few files are left, an operator can still connect.
const MIN_CLIENTS: usize = 16;
/// A node takes one client for so much of its memory, with TLS and without. An idle one takes about
/// a third of that, which the caches give up.
const MEMORY_PER_TLS_CLIENT: usize = 32 << 10;
const MEMORY_PER_CLIENT: usize = 8 << 10;

/// The readings of a node that has no clients yet.
pub fn first_readings(disk: &Disk, config: &Config) -> Readings {
    let limit = system::file_limit();
    let files = FileBudget { limit, others: system::open_files().unwrap_or(0) };
    let max_clients = files.max_clients_within(config.memory, config.security.is_some());
    Readings { disk: disk.usage(), max_clients }
}

/// Measures until `stop` is disconnected.
pub fn run(node: &Shared, stop: &Receiver<()>) {
    let (limit, mut space_usage) = (system::file_limit(), None);
    let mut forecast = DiskForecast::default();
    let readings = || node.readings.lock().expect("a panic stops the node");
    let mut next_count = 0;
    for round in 0_usize.. {
        let clients = node.clients.total_connections();
        if round >= next_count
            && let Some(open) = system::open_files()
        {
            let is_far = open < limit / FEW_FILES_DIVISOR && limit >= FILES_PER_INTERVAL;
            let rarity = if is_far { FEW_FILES_DIVISOR } else { 1 };
            next_count = round + limit.div_ceil(FILES_PER_INTERVAL).max(rarity);
            // Clients come and go during the count, and none of them must pass for something else.
            let clients = clients.max(node.clients.total_connections());
            let files = FileBudget { limit, others: open.saturating_sub(clients) };
            readings().max_clients =
                files.max_clients_within(node.config.memory, node.config.security.is_some());
            if let excess @ 1.. = files.excess(clients) {
                tracing::warn!(excess, "closing idle clients; raise the limit on open files");
                node.broadcast(|| Mail::CloseIdleClients(excess.div_ceil(node.mailboxes.len())));
            }
        }
        let disk = node.disk.usage();
        readings().disk = disk;
        if round.is_multiple_of(2) {
            node.publish_disk_usage(&mut space_usage, &mut forecast);
        }
        if stop.recv_timeout(INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}

/// How many files the process may open, and how many it has open that are not clients.
struct FileBudget {
    limit: usize,
    others: usize,
}

impl FileBudget {
    /// A quarter is kept free, for the disk, the peers and the HTTP port.
    fn max_clients(&self) -> usize {
        (self.limit - self.limit / 4).saturating_sub(self.others).max(MIN_CLIENTS)
    }

    /// The same, unless a node with this much memory has room for fewer.
    fn max_clients_within(&self, memory: usize, has_tls: bool) -> usize {
        let each = if has_tls { MEMORY_PER_TLS_CLIENT } else { MEMORY_PER_CLIENT };
        self.max_clients().min(memory / each)
    }

    /// How many clients must go, once a third of that reserve has been used.
    fn excess(&self, clients: usize) -> usize {
        let is_short = self.others + clients > self.limit - self.limit / 6;
        if is_short { clients.saturating_sub(self.max_clients()) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_limits_the_clients_however_many_files_may_be_open() {
        let (many, few) =
            (FileBudget { limit: 1 << 20, others: 0 }, FileBudget { limit: 1024, others: 0 });
        assert_eq!(many.max_clients_within(256 << 20, true), 8192);
        assert_eq!(many.max_clients_within(256 << 20, false), 32_768);
        assert_eq!(few.max_clients_within(256 << 20, true), 768);
    }

    #[test]
    fn clients_give_way_as_the_rest_of_the_node_opens_files() {
        let mut clients = FileBudget { limit: 1024, others: 100 }.max_clients();
        for others in (100..900).step_by(10) {
            clients -= FileBudget { limit: 1024, others }.excess(clients);
            assert!(clients >= MIN_CLIENTS && others + clients <= 1024 - 100, "with {others}");
        }
    }
}
