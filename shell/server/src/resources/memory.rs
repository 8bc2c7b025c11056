//! How `--memory` is divided, and how the process as a whole is kept within it.
//!
//! Each user of memory has a share and counts its own bytes. What none of them can count, above
//! all the allocator's half-empty pages, shows only in the resident size. So that is watched too,
//! and the leaders' caches, which can always let go, give up whatever it takes. A [`MemoryMonitor`]
//! meets a burst: first with the pages that the allocator has spare, and then with the caches.
//! Its thread may get no turn, so the threads that load large rows [check too](LoadMonitor).

use std::{
    fmt::Display,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_model::{
    disk::{DiskCompletion, DiskEvent},
    rows::Row,
};
use tallyport_redis::limits::MAX_REQUEST_BYTES;

/// Room for the largest request, however little memory there is.
const MIN_CLIENT_BYTES: usize = 32 << 20;
/// A worker writes a reply in one turn, so more memory does not allow a larger one than this.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// This is about half a second of the feed, at the highest rate at which one worker merges it.
const MAX_FEED_AHEAD_BYTES: usize = 48 << 20;
/// What a burst of large requests needs, however little memory there is.
const MIN_BURST_BYTES: usize = 128 << 20;
/// About what a small request can take in a coordinator, with its place in the tables there.
const SMALL_REQUEST_BYTES: usize = 8 << 10;
/// A worker may have this many small requests, however little memory it has.
const MIN_SMALL_REQUESTS: usize = 2048;
/// The caches keep this fraction of their share, whoever else is at fault.
const MIN_CACHE_DIVISOR: usize = 8;

/// About as fast as a node has been seen to grow, in bytes a second.
const MAX_GROWTH_RATE: f64 = 1e9;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Smaller loads reuse the blocks that others have freed.
const LARGE_LOAD_BYTES: usize = 128 << 10;
const LOADED_BYTES_PER_CHECK: usize = 4 << 20;

/// The bytes that each user of memory may hold.
#[derive(Clone, Copy)]
pub struct Shares {
    pub caches: usize,
    pub storage: usize,
    pub clients: usize,
    /// The resident size to stay under. The rest of the memory is for bursts between two checks.
    target: usize,
    /// Halfway from `target` to `--memory`. Above this, memory is freed at once.
    pub high_watermark: usize,
}

impl Shares {
    pub fn of(memory: usize) -> Shares {
        let eighth = memory / 8;
        let clients = eighth.max(MIN_CLIENT_BYTES);
        let target = memory - eighth.max(MIN_BURST_BYTES).min(memory / 3);
        Shares {
            caches: 3 * eighth,
            storage: 3 * eighth,
            clients,
            target,
            high_watermark: target.midpoint(memory),
        }
    }

    /// The same, with so many more bytes that only the caches may take.
    pub fn with_spare(self, spare: usize) -> Shares {
        let [caches, target, high_watermark] =
            [self.caches, self.target, self.high_watermark].map(|it| it + spare);
        Shares { caches, target, high_watermark, ..self }
    }

    /// A buffer grows by doubling, so the client of a larger reply might be closed before it had read it.
    pub fn largest_reply(&self) -> usize {
        (self.clients / 2).min(MAX_REPLY_BYTES)
    }

    /// The most that one transaction may edit in place. Each byte is copied about eight times.
    pub fn largest_edits(&self) -> usize {
        self.largest_request() / 8
    }

    /// How many pages of history may be fetched at once. Nobody knows the size of one before it has
    /// come, so each counts as the largest: a whole reply, or all that a transaction can send, copy and edit.
    pub fn pages_at_once(&self) -> usize {
        let largest = self.largest_reply().max(2 * MAX_REQUEST_BYTES + self.largest_edits());
        (self.clients / largest).max(1)
    }

    /// The records that one worker may fetch ahead of the feed's consumers. The caches give way to them.
    pub fn feed_ahead(&self) -> usize {
        (self.clients / 8).min(MAX_FEED_AHEAD_BYTES)
    }

    /// The room for pages on their way to backups. The other half is for those that are being sent.
    pub fn backup_pages(&self) -> usize {
        self.clients / 2
    }

    /// The most that one request may need in a shard's cache at once.
    pub fn largest_request(&self) -> usize {
        (self.caches / 3 * 2).max(MIN_CLIENT_BYTES)
    }

    /// How many small requests each of so many workers may keep waiting. The caches give way to them.
    pub fn small_requests(&self, workers: u16) -> usize {
        (self.caches / usize::from(workers) / SMALL_REQUEST_BYTES).max(MIN_SMALL_REQUESTS)
    }

    /// What the caches may hold next, given what they and the process hold now. They take only half
    /// of any room, since a cached byte costs more than a byte. They may grow into most of the
    /// storage's share, which is taken only as it is needed.
    pub fn cache_allowance(&self, cached: usize, resident: usize) -> usize {
        let allowance = match self.target.checked_sub(resident) {
            Some(room) => cached + room / 2,
            None => cached.saturating_sub(resident - self.target),
        };
        allowance.clamp(self.caches / MIN_CACHE_DIVISOR, self.caches + self.storage / 3 * 2)
    }
}

/// Checks the resident size, more often the nearer that is to the bound.
pub struct MemoryMonitor {
    high_watermark: usize,
    last: usize,
}

impl MemoryMonitor {
    pub fn new(memory: usize, spare: usize) -> MemoryMonitor {
        MemoryMonitor {
            high_watermark: Shares::of(memory).with_spare(spare).high_watermark,
            last: 0,
        }
    }

    /// Calls `relieve` above the high watermark, and returns the time until the next check.
    pub fn check(&mut self, resident: usize, relieve: impl FnOnce()) -> Duration {
        if std::mem::replace(&mut self.last, resident) == resident {
            return MAX_CHECK_INTERVAL;
        }
        if resident > self.high_watermark {
            relieve();
        }
        let room = self.high_watermark.saturating_sub(resident) as f64;
        Duration::from_secs_f64(room / MAX_GROWTH_RATE)
            .clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
    }
}

/// Checks the resident size as large rows are loaded. Each is copied several times, and the pages of
/// the copies stay with the process until some thread gives them back.
pub struct LoadMonitor {
    high_watermark: usize,
    unchecked: AtomicUsize,
}

impl LoadMonitor {
    pub fn new(high_watermark: usize) -> LoadMonitor {
        LoadMonitor { high_watermark, unchecked: AtomicUsize::new(0) }
    }

    /// Whether the thread that brings this event must give free pages back before it goes on.
    pub fn must_release(&self, event: &DiskEvent) -> bool {
        let DiskEvent::Replica { done: DiskCompletion::Loaded { rows, .. }, .. } = event else {
            return false;
        };
        let bytes = rows.iter().map(Row::size).sum();
        if bytes < LARGE_LOAD_BYTES
            || self.unchecked.fetch_add(bytes, Relaxed) + bytes < LOADED_BYTES_PER_CHECK
        {
            return false;
        }
        self.unchecked.store(0, Relaxed);
        resident() > Some(self.high_watermark)
    }
}

/// The IDs of the processes that work for this one.
static COUNTED_PROCESSES: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// While this lasts, another process's memory counts as the node's, so that the caches give way to it.
pub struct CountedProcess(u32);

impl CountedProcess {
    /// Takes the ID of a process that runs the same program.
    pub fn new(id: u32) -> CountedProcess {
        counted_processes().push(id);
        CountedProcess(id)
    }
}

impl Drop for CountedProcess {
    fn drop(&mut self) {
        counted_processes().retain(|&id| id != self.0);
    }
}

fn counted_processes() -> MutexGuard<'static, Vec<u32>> {
    COUNTED_PROCESSES.lock().expect("a panic stops the node")
}

/// The resident size of the process and of [those that work for it](CountedProcess), where the system tells it.
pub fn resident() -> Option<usize> {
    let (pages, _) = resident_pages("self")?;
    let others = counted_processes().clone();
    let others = others.iter().filter_map(resident_pages);
    let others: usize = others.map(|(all, of_files)| all.saturating_sub(of_files)).sum();
    Some((pages + others) * rustix::param::page_size())
}

/// All that a process has, and those of files, such as the program's own.
fn resident_pages(process: impl Display) -> Option<(usize, usize)> {
    let sizes = std::fs::read_to_string(format!("/proc/{process}/statm")).ok()?;
    let mut sizes = sizes.split(' ').skip(1).map(|it| it.parse().ok());
    sizes.next()?.zip(sizes.next()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Where the caches settle beside `other` bytes, if each of theirs takes one and a half.
    fn settle(mut cached: usize, other: usize) -> usize {
        let shares = Shares::of(800 * MIB);
        for _ in 0..20 {
            cached = shares.cache_allowance(cached, other + cached * 3 / 2);
        }
        cached.div_ceil(MIB)
    }

    #[test]
    fn memory_is_checked_more_often_only_while_it_changes_near_the_bound() {
        let mut memory_monitor = MemoryMonitor::new(1600 * MIB, 0);
        let mut check = |resident| {
            let mut released = false;
            (memory_monitor.check(resident * MIB, || released = true).as_millis(), released)
        };
        let checks = [100, 1400, 1550, 1550].map(&mut check);
        assert_eq!(checks, [(500, false), (104, false), (20, true), (500, false)]);
    }

    #[test]
    fn caches_give_way_to_the_rest_of_the_process_and_grow_back() {
        assert!((181..=183).contains(&settle(300 * MIB, 400 * MIB)));
        assert_eq!(settle(300 * MIB, 900 * MIB), 38);
        assert_eq!(settle(38 * MIB, 100 * MIB), 382);
    }
}
