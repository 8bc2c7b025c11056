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
    control::{Content, ControlResponse, Entry, RestorePhase},
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect,
    context::{Caller, Context},
    cost::MAX_CHANGE_BYTES,
    ids::{BatchId, LoadFor, LoadId},
    mvcc::{
        cache::Cache,
        header::{KeyMeta, MAX_HEAD_BYTES, Value},
    },
    outbox::Outbox,
    row_keys::{self, FieldKey, Space},
    txn::{receipt_gc::ReceiptGc, records::TxnRecords},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Claimed,
    Filling,
    Finished,
}

/// How far a restore has come in this shard.
#[derive(Default)]
pub struct Restoration {
    /// The backup's ID, and how far it has come.
    mark: Option<(u64, State)>,
    /// The last batch that holds entries.
    filled_in: BatchId,
    inspection: Option<Inspection>,
}

/// What a restore needs of its leader, besides a [`Context`].
pub struct RestoreTarget<'a> {
    pub txn_records: &'a mut TxnRecords,
    pub receipt_gc: &'a mut ReceiptGc,
    pub clock: &'a mut Clock,
    pub disk_is_full: bool,
    pub batch_is_full: bool,
}

/// A search of the engine for receipts, which an empty shard does not have.
struct Inspection {
    caller: Caller,
    /// The backup to claim the shard for, if it proves empty.
    claim: Option<u64>,
    /// The batch that was open when the engine was asked.
    batch: BatchId,
}

impl Restoration {
    pub fn recover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|mark| self.mark = mark)
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        matches!(self.mark, Some((_, State::Claimed | State::Filling)))
    }

    /// Carries out one stage of a restore. A stage that cannot run yet gets no answer, and is sent again.
    pub fn handle(
        &mut self,
        caller: Caller,
        backup: u64,
        phase: RestorePhase,
        target: RestoreTarget,
        ctx: &mut Context,
    ) {
        let state = self.mark.filter(|(id, _)| *id == backup).map(|(_, state)| state);
        let report = match (phase, state) {
            (_, Some(State::Finished)) => ControlResponse::Restored,
            (RestorePhase::Inspect | RestorePhase::Claim, Some(_)) => ControlResponse::Done,
            (RestorePhase::Inspect, None) => return self.inspect(caller, None, ctx),
            (RestorePhase::Claim, None) => return self.inspect(caller, Some(backup), ctx),
            (RestorePhase::Cancel, Some(State::Claimed)) => self.log_mark(None, ctx.outbox),
            (RestorePhase::Cancel, _) | (_, None) => ControlResponse::Occupied,
            (RestorePhase::Fill(_), _) if target.disk_is_full => ControlResponse::Full,
            (RestorePhase::Fill(entries), _) if logged_bytes(&entries) > MAX_CHANGE_BYTES => {
                ControlResponse::Full
            }
            (RestorePhase::Fill(_), _) if target.batch_is_full => return,
            (RestorePhase::Fill(entries), _) => {
                let at = target.clock.issue();
                target.txn_records.note_commit(at);
                entries.into_iter().for_each(|entry| write_entry(entry, at, ctx.outbox));
                self.filled_in = ctx.outbox.open_batch();
                self.log_mark(Some((backup, State::Filling)), ctx.outbox)
            }
            (RestorePhase::Finish { keys, retention_cutoff }, _) => {
                // The entries went past the cache, so it starts afresh once the engine has them.
                if self.filled_in > ctx.cache.stored() || !ctx.cache.restart(keys) {
                    return;
                }
                target.receipt_gc.raise(retention_cutoff, ctx.outbox);
                self.log_mark(Some((backup, State::Finished)), ctx.outbox)
            }
        };
        ctx.outbox.send_after(ctx.outbox.open_batch(), caller.reply(report));
    }

    fn inspect(&mut self, caller: Caller, claim: Option<u64>, ctx: &mut Context) {
        if self.is_plainly_occupied(ctx.cache) {
            ctx.outbox.send(caller.reply(ControlResponse::Occupied));
        } else if self.inspection.is_none() {
            let (batch, prefix) = (ctx.outbox.open_batch(), Space::Receipts.prefix());
            self.inspection = Some(Inspection { caller, claim, batch });
            let range = Range { from: prefix.clone(), prefix, limit: 1, heads: true };
            let query = Query::Range(Box::new(range));
            ctx.outbox.send(Effect::Load { load: LoadId(LoadFor::RestoreInspection), query });
        }
    }

    /// Takes the rows for a [`LoadFor::RestoreInspection`]. `is_idle` says whether the shard has no
    /// other request under way.
    pub fn inspected(&mut self, receipts: &[Row], is_idle: bool, ctx: &mut Context) {
        let Inspection { caller, claim, batch } =
            self.inspection.take().expect("an inspection asked for them");
        if !receipts.is_empty() || self.is_plainly_occupied(ctx.cache) {
            return ctx.outbox.send(caller.reply(ControlResponse::Occupied));
        }
        // A later batch may hold a receipt that the engine's answer missed.
        if is_idle && batch == ctx.outbox.open_batch() {
            if let Some(backup) = claim {
                self.log_mark(Some((backup, State::Claimed)), ctx.outbox);
            }
            ctx.outbox.send_after(batch, caller.reply(ControlResponse::Done));
        }
    }

    fn is_plainly_occupied(&self, cache: &Cache) -> bool {
        self.is_under_way() || cache.key_count > 0 || cache.has_receipts()
    }

    fn log_mark(&mut self, mark: Option<(u64, State)>, outbox: &mut Outbox) -> ControlResponse {
        self.mark = mark;
        outbox.put(row_keys::RESTORATION, &mark);
        ControlResponse::Done
    }
}

/// Logs the rows of one entry of a backup. They bypass the cache.
fn write_entry(entry: Entry, at: Timestamp, outbox: &mut Outbox) {
    let space = if entry.is_receipt() { Space::Receipts } else { Space::Data };
    let head = row_keys::head(space, entry.slot(), &entry.name);
    let meta = |is_set, expires: Option<UnixMillis>| KeyMeta {
        is_set,
        expires: expires.and_then(|at| at.max(1).try_into().ok()),
    };
    let (value, meta) = match entry.content {
        Content::Field { field, value } => {
            let row = &row_keys::field(&head, &FieldKey::of(field));
            return outbox.log(Change::Put { row, value: &value });
        }
        Content::String { value, expires } => (Value::String(value), meta(false, expires)),
        Content::Collection { size, is_set, expires, bytes } => {
            (Value::Hash { fields: size, bytes }, meta(is_set, expires))
        }
        Content::UnweighedCollection { size, is_set, expires } => {
            (Value::Hash { fields: size, bytes: 0 }, meta(is_set, expires))
        }
        Content::Receipt(receipt) => {
            (Value::String(Blob::new(&codec::encode(&receipt))), KeyMeta::default())
        }
    };
    match &*value.in_head(space) {
        value if meta == KeyMeta::default() => outbox.put(&head, &(at, value)),
        value => outbox.put(&head, &(at, value, meta)),
    }
    if let Some(text) = value.text().filter(|_| value.is_long_text(space)) {
        outbox.log(Change::Put { row: &row_keys::contents(&head), value: text });
    }
    if let Some(expires) = meta.expires {
        outbox.log(Change::Put { row: &row_keys::expiry(expires.get(), &head), value: &[] });
    }
}

/// At least what these entries would log: each has a head, and perhaps a string and an expiry.
fn logged_bytes(entries: &[Entry]) -> usize {
    let rows = |entry: &Entry| 3 * row_keys::row_overhead(&entry.name) + MAX_HEAD_BYTES;
    codec::encoded_size(entries) + entries.iter().map(rows).sum::<usize>()
}
