//! Taking in a backup.
//!
//! An empty shard is *claimed* for one backup, by a logged mark, and from then on serves nobody
//! until it is told that every shard has been filled. So an interrupted restore shows no client
//! half of a backup. Entries are plain puts, so any of them may come again, and the cure for an
//! interruption is to run the same restore once more.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Timestamp,
    codec::{self, Malformed},
    order::{Content, Entry, Report, Stage},
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect, Leader,
    backup::pin::Caller,
    limits::entry_size::MAX_CHANGE_BYTES,
    mvcc::{
        fields::FieldKey,
        header::{KeyMeta, MAX_HEAD_BYTES, Value},
    },
    row_keys::{self, Space},
};

/// The number of the one load that looks for receipts.
pub const INSPECTION_LOAD: u64 = u64::MAX - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Claimed,
    Filling,
    Finished,
}

#[derive(Default)]
pub struct Restoration {
    /// The backup's ID, and how far it has come.
    mark: Option<(u64, State)>,
    /// The last batch that holds entries.
    filled_in: u64,
    inspection: Option<Inspection>,
}

struct Inspection {
    caller: Caller,
    /// The backup to claim the shard for, if it proves empty.
    claim: Option<u64>,
    /// The batch that was open when the engine was asked.
    batch: u64,
}

impl Restoration {
    pub fn recover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|mark| self.mark = mark)
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        matches!(self.mark, Some((_, State::Claimed | State::Filling)))
    }
}

impl Leader {
    pub(crate) fn restore(&mut self, caller: Caller, backup: u64, stage: Stage, clock: &mut Clock) {
        let state = self.restoration.mark.filter(|(id, _)| *id == backup).map(|(_, state)| state);
        let report = match (stage, state) {
            (_, Some(State::Finished)) => Report::Restored,
            (Stage::Inspect | Stage::Claim, Some(_)) => Report::Done,
            (Stage::Inspect, None) => return self.inspect(caller, None),
            (Stage::Claim, None) => return self.inspect(caller, Some(backup)),
            (Stage::Cancel, Some(State::Claimed)) => self.mark_restoration(None),
            (Stage::Cancel, _) | (_, None) => Report::Occupied,
            (Stage::Fill(_), _) if self.disk_is_full => Report::Full,
            (Stage::Fill(entries), _) if logged_bytes(&entries) > MAX_CHANGE_BYTES => Report::Full,
            (Stage::Fill(_), _) if self.batch_is_full() => return,
            (Stage::Fill(entries), _) => {
                let at = clock.issue();
                self.txn_records.note_commit(at);
                entries.into_iter().for_each(|entry| self.write_entry(entry, at));
                self.restoration.filled_in = self.outbox.open_batch();
                self.mark_restoration(Some((backup, State::Filling)))
            }
            (Stage::Finish { keys, horizon }, _) => {
                // The entries went past the cache, so it starts afresh once the engine has them.
                if self.restoration.filled_in > self.cache.stored() || !self.cache.restart(keys) {
                    return;
                }
                self.receipt_gc.raise(horizon, &mut self.outbox);
                self.mark_restoration(Some((backup, State::Finished)))
            }
        };
        self.outbox.send_after(self.outbox.open_batch(), caller.reply(report));
    }

    fn inspect(&mut self, caller: Caller, claim: Option<u64>) {
        if self.is_plainly_occupied() {
            self.outbox.send(caller.reply(Report::Occupied));
        } else if self.restoration.inspection.is_none() {
            let (batch, prefix) = (self.outbox.open_batch(), Space::Receipts.prefix());
            self.restoration.inspection = Some(Inspection { caller, claim, batch });
            let range = Range { from: prefix.clone(), prefix, limit: 1, heads: true };
            let query = Query::Range(Box::new(range));
            self.outbox.send(Effect::Load { load: INSPECTION_LOAD, query });
        }
    }

    pub(crate) fn inspected(&mut self, receipts: &[Row]) {
        let Inspection { caller, claim, batch } =
            self.restoration.inspection.take().expect("an inspection asked for them");
        if !receipts.is_empty() || self.is_plainly_occupied() {
            return self.outbox.send(caller.reply(Report::Occupied));
        }
        // A later batch may hold a receipt that the engine's answer missed.
        let is_quiet = batch == self.outbox.open_batch()
            && self.intents.is_empty()
            && self.jobs.is_empty()
            && self.readers.is_empty()
            && self.scans.is_empty()
            && self.pins.is_empty();
        if is_quiet {
            if let Some(backup) = claim {
                self.mark_restoration(Some((backup, State::Claimed)));
            }
            self.outbox.send_after(batch, caller.reply(Report::Done));
        }
    }

    fn is_plainly_occupied(&self) -> bool {
        self.restoration.is_under_way() || self.cache.key_count > 0 || self.cache.has_receipts()
    }

    fn mark_restoration(&mut self, mark: Option<(u64, State)>) -> Report {
        self.restoration.mark = mark;
        self.outbox.put(row_keys::RESTORATION, &mark);
        Report::Done
    }

    fn write_entry(&mut self, entry: Entry, at: Timestamp) {
        let space = if entry.is_receipt() { Space::Receipts } else { Space::Data };
        let head = row_keys::head(space, entry.slot(), &entry.name);
        let meta = |is_set, expires: Option<UnixMillis>| KeyMeta {
            is_set,
            expires: expires.and_then(|at| at.max(1).try_into().ok()),
        };
        let (value, meta) = match entry.content {
            Content::Field { field, value } => {
                let row = &row_keys::field(&head, &FieldKey::of(field));
                return self.outbox.log(Change::Put { row, value: &value });
            }
            Content::Text { value, expires } => (Value::Text(value), meta(false, expires)),
            Content::Collection { size, is_set, expires, bytes } => {
                (Value::Hash { fields: size, bytes }, meta(is_set, expires))
            }
            Content::UnweighedCollection { size, is_set, expires } => {
                (Value::Hash { fields: size, bytes: 0 }, meta(is_set, expires))
            }
            Content::Receipt(receipt) => {
                (Value::Text(Blob::new(&codec::encode(&receipt))), KeyMeta::default())
            }
        };
        match &*value.in_head(space) {
            value if meta == KeyMeta::default() => self.outbox.put(&head, &(at, value)),
            value => self.outbox.put(&head, &(at, value, meta)),
        }
        if let Some(text) = value.text().filter(|_| value.is_long_text(space)) {
            self.outbox.log(Change::Put { row: &row_keys::contents(&head), value: text });
        }
        if let Some(expires) = meta.expires {
            self.outbox
                .log(Change::Put { row: &row_keys::expiry(expires.get(), &head), value: &[] });
        }
    }
}

/// At least what these entries would log: each has a head, and perhaps a string and an expiry.
fn logged_bytes(entries: &[Entry]) -> usize {
    let rows = |entry: &Entry| 3 * row_keys::row_overhead(&entry.name) + MAX_HEAD_BYTES;
    codec::encoded_size(entries) + entries.iter().map(rows).sum::<usize>()
}
