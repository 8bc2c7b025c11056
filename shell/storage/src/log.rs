//! The write-ahead log holds every replica's Raft log in one sequence of raft-engine's files.
//!
//! Beside its entries each group has a [`Header`], and every write ends with a [`Trailer`] that
//! counts it and sums up all the headers. Recovery uses them to prove that nothing is missing.

mod beat;
pub(crate) mod bound;
mod continuity;
mod files;
mod pages;
mod replay;
mod scan;
mod spacing;
mod stamp;
mod writer;

use std::{
    ops::RangeInclusive,
    sync::{Mutex, RwLock},
    time::Duration,
};

use prometheus_client::metrics::histogram::Histogram;
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    GroupId,
    disk::{Entry, EntryKind, Position, ReplicaRecord},
};

pub(crate) use self::{
    files::Files,
    replay::{create, recover, recover_with},
    scan::{SurvivingState, scan},
    stamp::begin_run,
    writer::{Job, Writer},
};
use crate::error::DiskError;

/// raft-engine files everything under a number. Groups use their own, and the node this one.
const NODE: u64 = 1 << 16;
/// The key of a group's header, and of the node's record.
const RECORD: &[u8] = b"r";
/// The key of a second copy of the node's record, which only a salvage reads.
const SPARE_RECORD: &[u8] = b"s";

pub(crate) struct Log {
    store: raft_engine::Engine<files::Files>,
    /// Held by a purge, which can take seconds. A fetch waits for it only in order to be sure of a failure.
    purging: RwLock<()>,
    pub backlog: bound::Backlog,
    pub beat: beat::Beat,
    /// The seconds that each write and its sync have taken.
    pub sync_durations: Histogram,
    pub sync_delays: SyncDelays,
}

/// How much longer the latest writes have taken than their sizes explain, and their number.
#[derive(Default)]
pub(crate) struct SyncDelays(Mutex<(Duration, u32)>);

impl SyncDelays {
    /// Any idle device writes faster than this. So a load's large writes are no delay.
    const BYTES_PER_MICRO: u64 = 200;

    fn note(&self, bytes: u64, took: Duration) {
        let delay = took.saturating_sub(Duration::from_micros(bytes / SyncDelays::BYTES_PER_MICRO));
        let mut sum = self.0.lock().expect("not poisoned");
        *sum = (sum.0 + delay, sum.1.saturating_add(1));
    }

    /// Their mean since this was last asked, if there have been any.
    pub fn take_mean(&self) -> Option<Duration> {
        let (time, count) = std::mem::take(&mut *self.0.lock().expect("not poisoned"));
        time.checked_div(count)
    }
}

/// A replica's hard state, and the range of entries that its log must hold.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub record: ReplicaRecord,
    pub entries: Option<RangeInclusive<u64>>,
    /// Entries through this one were discarded because the engine had flushed them.
    pub trimmed: u64,
}

#[cfg(test)]
tallyport_golden::stored_types!(Header);

/// The last record of each write. Its key is the disk's secret, by which it can be found in a file that does not parse.
#[derive(Debug, Clone, Copy, Default)]
struct Trailer {
    sync_seq: u64,
    /// The sum of [`digest`] over every header and the node's record.
    digest: u64,
}

impl Trailer {
    const SIZE: usize = 24;

    fn encode(self) -> Vec<u8> {
        let check = xxhash_rust::xxh3::xxh3_64(&self.sync_seq.to_le_bytes());
        [self.sync_seq, self.digest, check].map(u64::to_le_bytes).concat()
    }

    fn decode(bytes: &[u8]) -> Option<Trailer> {
        let [sync_seq, digest, _] = bytes.as_chunks().0 else { return None };
        let trailer = Trailer {
            sync_seq: u64::from_le_bytes(*sync_seq),
            digest: u64::from_le_bytes(*digest),
        };
        (trailer.encode() == bytes).then_some(trailer)
    }
}

#[test]
fn the_trailer_matches_its_golden_bytes() {
    let trailer = Trailer { sync_seq: 5, digest: digest(NODE, b"record") };
    tallyport_golden::check_bytes("storage::log::Trailer", [("Trailer", trailer.encode())]);
}

fn digest(owner: u64, record: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(record, owner)
}

impl Log {
    fn new(store: raft_engine::Engine<files::Files>) -> Log {
        // From 32 microseconds to 17 seconds.
        let ceilings = (5..25).map(|power| f64::from(1 << power) / 1e6);
        let (purging, backlog, beat, sync_delays) = Default::default();
        Log { store, purging, backlog, beat, sync_delays, sync_durations: Histogram::new(ceilings) }
    }

    /// Reads about `max_bytes` from the start of `range`, or nothing if that has been discarded.
    pub fn fetch(
        &self,
        group: GroupId,
        range: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        // A purge may take a file away just as it is read, but has by then moved the entries elsewhere.
        let read = || self.read(group, &range, max_bytes);
        read().or_else(|_| read()).or_else(|_| {
            let _no_purge = self.purging.read().expect("not poisoned");
            read()
        })
    }

    fn read(
        &self,
        group: GroupId,
        range: &RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        let (owner, first) = (group.0.into(), *range.start());
        let mut stored = Vec::new();
        loop {
            let last = self.store.last_index(owner).unwrap_or(0).min(*range.end());
            if first > last {
                break;
            }
            let (end, limit) = (last + 1, Some(max_bytes));
            match self.store.fetch_entries_to::<Stored>(owner, first, end, limit, &mut stored) {
                Ok(_) | Err(raft_engine::Error::EntryCompacted) => break,
                // The log's end was replaced by a shorter one just now.
                Err(raft_engine::Error::EntryNotFound) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(stored.into_iter().map(Stored::into_entry).collect())
    }

    /// The indexes of the group's durable entries that follow `index`.
    pub fn indexes_after(&self, group: GroupId, index: u64) -> RangeInclusive<u64> {
        let owner = group.0.into();
        let first = self.store.first_index(owner).unwrap_or(0).max(index + 1);
        first..=self.store.last_index(owner).unwrap_or(0)
    }

    /// Recycles the oldest files. The few entries that quiet groups have there are copied aside.
    pub fn purge(&self) -> Result<(), DiskError> {
        let _purging = self.purging.write().expect("not poisoned");
        self.store.purge_expired_files()?;
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.store.get_used_size() as u64
    }
}

/// raft-engine stores only protocol buffers, so entries borrow raft's.
struct Stored;

impl raft_engine::MessageExt for Stored {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

impl Stored {
    fn from_entry(Entry { position, kind, body }: Entry) -> eraftpb::Entry {
        let entry_type = match kind {
            EntryKind::Rows => EntryType::EntryNormal,
            EntryKind::Membership => EntryType::EntryConfChangeV2,
        };
        let Position { term, index } = position;
        eraftpb::Entry { entry_type, term, index, data: body, ..Default::default() }
    }

    fn into_entry(stored: eraftpb::Entry) -> Entry {
        let kind = match stored.entry_type {
            EntryType::EntryNormal => EntryKind::Rows,
            _ => EntryKind::Membership,
        };
        let position = Position { term: stored.term, index: stored.index };
        Entry { position, kind, body: stored.data }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, thread, time::Duration};

    use tallyport_model::disk::{DiskEvent, DiskRequest};

    use super::*;
    use crate::{Config, Disk, notifier::Notifier, open};

    #[test]
    fn replicas_are_told_to_take_no_entries_while_a_purge_is_a_whole_budget_behind() {
        let (dir, (sender, events)) =
            (tempfile::tempdir().unwrap(), crossbeam_channel::unbounded());
        let budget = 1 << 20;
        let config =
            Config { reserve: Some(0), log_budget: budget, ..Config::new(dir.path(), 8 << 20, 1) };
        let deliver =
            move |_, batch: Vec<_>| batch.into_iter().for_each(|it| drop(sender.send(it)));
        let (disk, _) = Disk::open(&config, deliver).unwrap();
        let next = || events.recv_timeout(Duration::from_secs(60)).unwrap();
        let no_purge = disk.shared.log.purging.read().unwrap();
        let mut saved = 0;
        let heard = loop {
            disk.submit([DiskRequest::SaveNode { save: saved, record: vec![0; 16 << 10].into() }]);
            match next() {
                DiskEvent::NodeSaved { .. } => saved += 1,
                other => break other,
            }
            assert!(saved < 1000, "nothing has stopped the log");
        };
        assert!(matches!(heard, DiskEvent::Backlog { is_over: true }), "{heard:?}");
        assert!((budget..budget * 3 / 2).contains(&disk.usage().log_bytes));
        drop(no_purge);
        while !matches!(next(), DiskEvent::Backlog { is_over: false }) {}
    }

    #[test]
    fn entries_are_read_back_while_a_purge_is_under_way() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let notifier = Arc::new(Notifier::new(&config, Box::new(|_, _| {})));
        let log = &open::recover(&config, notifier).unwrap().0.log;
        let position = Position { term: 1, index: 1 };
        let entry = Entry { position, kind: EntryKind::Rows, body: "rows".into() };
        let mut batch = raft_engine::LogBatch::default();
        batch.add_entries::<Stored>(7, &[Stored::from_entry(entry)]).unwrap();
        log.store.write(&mut batch, true).unwrap();

        let (sender, fetched) = crossbeam_channel::unbounded();
        thread::scope(|scope| {
            let _purging = log.purging.write().unwrap();
            scope.spawn(|| sender.send(log.fetch(GroupId(7), 1..=1, 100).unwrap()));
            assert_eq!(fetched.recv_timeout(Duration::from_secs(30)).unwrap()[0].body, "rows");
        });
    }
}
