//! The target of a leader transfer keeps transaction records and a cache that follow the committed log.
//!
//! It treats each logged change as a leader treats its own: the key stays in memory until the
//! engine has it, and no load replaces it. So it can load the keys that the present leader finds
//! useful, and when it is elected it need read nothing and wait for nothing.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Blob, Clock, Instant, Timestamp,
    codec::Malformed,
    leader_transfer::Cached,
    rows::{Change, Changes, Row},
};

use crate::{
    Effect, Tuning,
    backup::restore::Restoration,
    ids::{BatchId, LoadFor, LoadId},
    limits::{old_versions::OldVersions, transferee_warm_up::PAGES_PER_ENTRY},
    mvcc::cache::{self, Cache},
    outbox::Outbox,
    row_keys::{self, RecordRow},
    txn::records::{Marks, TxnRecords},
};

/// A follower's copy of a leader's memory, which [`Leader::succeed`](crate::Leader::succeed) takes over.
pub struct Standby {
    pub(crate) tuning: Tuning,
    pub(crate) txn_records: TxnRecords,
    pub(crate) cache: Cache,
    pub(crate) restoration: Restoration,
    /// The rest of the record table's rows, which are few: above all, the open intents.
    pub(crate) rows: BTreeMap<Blob, Blob>,
    /// The newest pages, which `txn_records` has yet to be given.
    unread: BTreeMap<u64, Blob>,
    /// The number of the last entry followed.
    pub(crate) followed: BatchId,
}

impl Standby {
    /// Starts from the answer to [`Leader::txn_records_query`](crate::Leader::txn_records_query). The engine
    /// must hold every entry that came before those rows, and no later one may go unfollowed.
    pub fn new(rows: Vec<Row>, tuning: Tuning) -> Result<Standby, Malformed> {
        let cache = Cache::tuned(&tuning);
        let (txn_records, restoration, others, unread, followed) = Default::default();
        let mut standby =
            Standby { tuning, txn_records, cache, restoration, rows: others, unread, followed };
        for row in rows {
            standby.put(&row.name, row.value)?;
        }
        let Marks { highest_commit, key_count, .. } = standby.txn_records.marks();
        (standby.cache.latest_deletion, standby.cache.key_count) = (highest_commit, key_count);
        Ok(standby)
    }

    /// Takes the next committed entry. Their numbers must rise.
    pub fn follow(&mut self, number: u64, entry: &[u8], now: Instant) -> Result<(), Malformed> {
        self.followed = BatchId(number);
        let mut deleted = Vec::new();
        for change in Changes::decode(entry) {
            match change? {
                Change::Put { row, value } | Change::Create { row, value }
                    if row.starts_with(row_keys::TXN_RECORDS) =>
                {
                    self.put(row, value.into())?;
                }
                Change::Delete { row } if row.starts_with(row_keys::TXN_RECORDS) => {
                    match RecordRow::parse(row)? {
                        RecordRow::Page(number) if self.unread.remove(&number).is_some() => {}
                        RecordRow::Page(number) => self.txn_records.drop_page(number),
                        _ => drop(self.rows.remove(row)),
                    }
                }
                change => deleted.extend(self.cache.follow(change, self.followed, now)?),
            }
        }
        let Marks { key_count, highest_commit, .. } = self.txn_records.marks();
        self.cache.follow_marks(key_count, highest_commit, &deleted);
        OldVersions::default().forget(&mut self.cache, &self.tuning, now);
        self.cache.trim(cache::LOAD_STEPS);
        self.read_pages(PAGES_PER_ENTRY, now)
    }

    pub(crate) fn read_pages(&mut self, most: usize, now: Instant) -> Result<(), Malformed> {
        let mut oldest = std::iter::from_fn(|| self.unread.pop_first()).take(most);
        oldest.try_for_each(|(number, page)| self.txn_records.recover_page(number, &page, now))
    }

    fn put(&mut self, row: &[u8], value: Blob) -> Result<(), Malformed> {
        let in_row = |error: Malformed| error.in_row(row);
        match RecordRow::parse(row)? {
            RecordRow::Marks => self.txn_records.recover_marks(&value).map_err(in_row)?,
            RecordRow::Restoration => self.restoration.recover(&value).map_err(in_row)?,
            RecordRow::Page(number) => drop(self.unread.insert(number, value)),
            RecordRow::Retention
            | RecordRow::ExpiredThrough
            | RecordRow::History
            | RecordRow::Epochs
            | RecordRow::Backups
            | RecordRow::Ownership
            | RecordRow::Handover
            | RecordRow::Frozen
            | RecordRow::LossyCut
            | RecordRow::SplitProgress
            | RecordRow::Intent(_)
            | RecordRow::FoundCommit(_)
            | RecordRow::KeptCommit(..)
            | RecordRow::Emptied(_) => {
                self.rows.insert(row.into(), value);
            }
        }
        Ok(())
    }

    /// How much longer a replica that has been elected must wait before it succeeds.
    ///
    /// The read-timestamp bound runs ahead of every clock. A leader that leapt to it would give its
    /// commits higher timestamps than other shards give to later ones, and a snapshot could then show
    /// an effect without its cause. So a clock that is far behind is raised only to what an earlier
    /// leader's has shown, and time does the rest.
    pub fn wait_to_succeed(&self, clock: &mut Clock) -> Duration {
        let bound = self.txn_records.marks().max_read_ts.0;
        let longest = self.tuning.max_read_ts_lead.min(self.tuning.max_succession_wait);
        clock.observe(Timestamp(bound.saturating_sub(longest.as_nanos() as u64)));
        Duration::from_nanos(bound.saturating_sub(clock.reading().0))
    }

    /// Every entry up to this one can be read from the engine.
    pub fn stored(&mut self, number: u64) {
        self.cache.note_stored(BatchId(number).min(self.followed));
    }

    /// Whether it is of any use to load more. A restore's rows come in no order, so that a hash
    /// without a head may yet have fields.
    pub fn has_room(&self) -> bool {
        self.cache.bytes() < self.cache.budget && !self.restoration.is_under_way()
    }

    /// Says how many keys the present leader has in memory.
    pub fn expect(&mut self, keys: u32) {
        self.cache.make_room(keys as usize);
    }

    /// Returns an [`Effect::Load`] for whatever of these keys is not in memory. One that is answered
    /// after the election goes to the leader.
    pub fn warm(&mut self, keys: impl Iterator<Item = Cached>) -> Vec<Effect> {
        let mut outbox = Outbox::default();
        if self.has_room() {
            keys.for_each(|key| self.cache.warm(&key, &mut outbox));
        }
        outbox.ready
    }

    /// The answer to a load that [`Standby::warm`] returned.
    pub fn loaded(&mut self, load: LoadId, rows: Vec<Row>) -> Result<(), Malformed> {
        let LoadId(LoadFor::Cache(load)) = load else { unreachable!("only its cache loads") };
        self.cache.loaded(load, rows).map(drop)
    }

    /// How much memory cached keys may take.
    pub fn set_memory(&mut self, bytes: usize) {
        self.cache.budget = bytes;
    }
}
