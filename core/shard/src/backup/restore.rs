//! Taking in a backup.
//!
//! An empty shard is *claimed* for one backup, by a logged mark, and from then on serves nobody
//! until it is told that every shard has been filled. So an interrupted restore shows no client
//! half of a backup. Entries are plain puts, so any of them may come again, and the cure for an
//! interruption is to run the same restore once more. A shard [checks](super::check) what it was
//! given before it serves.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Instant, Timestamp,
    codec::{self, Malformed},
    collections::CollectionKind,
    control::{Content, ControlRequest, ControlResponse, Entry, RestorePhase},
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use super::{check::Check, pin::Pins};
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
    txn::receipt_gc::ReceiptGc,
};

/// A claim that finds an empty shard busy shuts it for this long, in which time it is sent again.
const DRAIN_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Claimed,
    Filling,
    Finished,
    /// It comes between `Filling` and `Finished`.
    Checking(Box<Check>),
}

#[cfg(test)]
tallyport_golden::stored_types!(State);

/// How far a restore has come in this shard.
#[derive(Default)]
pub struct Restoration {
    /// The backup's ID, and how far it has come.
    mark: Option<(u64, State)>,
    /// The last batch that holds entries or the claim. No key is written in a later one.
    filled_in: BatchId,
    inspection: Option<Inspection>,
    /// Until when new requests are refused, so that a claim can find the shard idle.
    drains_until: Instant,
    /// Whether the check has a load in flight.
    is_loading: bool,
    /// Whether it has got on since a caller was last told so.
    has_progressed: bool,
    /// The latest `Finish`, while it waits for the check.
    finish: Option<(Caller, ControlRequest)>,
}

/// What a restore needs of its leader, besides a [`Context`].
pub struct RestoreTarget<'a> {
    pub receipt_gc: &'a mut ReceiptGc,
    pub clock: &'a mut Clock,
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
        matches!(self.mark, Some((_, State::Claimed | State::Filling | State::Checking(_))))
    }

    /// Whether clients' requests are to be refused.
    #[inline]
    pub fn shuts_shard(&self, now: Instant) -> bool {
        self.is_under_way() || now < self.drains_until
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
        let state = self.mark.clone().filter(|(id, _)| *id == backup).map(|(_, state)| state);
        let report = match (phase, state) {
            (_, Some(State::Finished)) => ControlResponse::Restored,
            (RestorePhase::Inspect | RestorePhase::Claim, Some(_)) => ControlResponse::Done,
            (RestorePhase::Inspect, None) => return self.inspect(caller, None, ctx),
            (RestorePhase::Claim, None) => return self.inspect(caller, Some(backup), ctx),
            (RestorePhase::Cancel, Some(State::Claimed)) => self.log_mark(None, ctx.outbox),
            (RestorePhase::Cancel, _) | (_, None) => ControlResponse::Occupied,
            (RestorePhase::Fill(_), _) if ctx.disk_is_full => ControlResponse::Full,
            (RestorePhase::Fill(entries), _) if logged_bytes(&entries) > MAX_CHANGE_BYTES => {
                ControlResponse::Full
            }
            (RestorePhase::Fill(_), _) if target.batch_is_full => return,
            (RestorePhase::Fill(entries), _) => {
                let at = target.clock.issue();
                ctx.txn_records.note_commit(at);
                entries.into_iter().for_each(|entry| write_entry(entry, at, ctx.outbox));
                self.filled_in = ctx.outbox.open_batch();
                self.log_mark(Some((backup, State::Filling)), ctx.outbox)
            }
            (RestorePhase::Finish { .. }, _)
                if self.filled_in > ctx.cache.stored() || !ctx.has_stored_inherited() =>
            {
                return;
            }
            (RestorePhase::Finish { keys, retention_cutoff }, Some(State::Checking(check)))
                if check.next_range().is_none() =>
            {
                if !check.has_passed(keys) {
                    return ctx.outbox.send(caller.reply(ControlResponse::Invalid));
                }
                // The entries went past the cache, so it starts afresh.
                if !ctx.cache.restart(keys) {
                    return;
                }
                target.receipt_gc.raise(retention_cutoff, ctx.outbox);
                self.log_mark(Some((backup, State::Finished)), ctx.outbox)
            }
            (finish @ RestorePhase::Finish { .. }, Some(state)) => {
                if !matches!(state, State::Checking(_)) {
                    // A load that is in flight was for rows that have changed since.
                    if self.is_loading {
                        return;
                    }
                    let checking = State::Checking(Check::new().into());
                    self.log_mark(Some((backup, checking)), ctx.outbox);
                }
                self.load_for_check(ctx.outbox);
                // A long check outlasts any request, so one that is sent again is told of the progress.
                if self.finish.take().is_none() || !std::mem::take(&mut self.has_progressed) {
                    self.finish = Some((caller, ControlRequest::Restore(backup, finish)));
                    return;
                }
                ControlResponse::Checking
            }
        };
        ctx.outbox.send_after(ctx.outbox.open_batch(), caller.reply(report));
    }

    fn load_for_check(&mut self, outbox: &mut Outbox) {
        if let Some((_, State::Checking(check))) = &self.mark
            && let Some(range) = check.next_range()
            && !std::mem::replace(&mut self.is_loading, true)
        {
            let query = Query::Range(Box::new(range));
            outbox.send(Effect::Load { load: LoadId(LoadFor::RestoreCheck), query });
        }
    }

    /// Takes the rows for a [`LoadFor::RestoreCheck`]. After the last, it returns the `Finish` that waits.
    pub fn checked(
        &mut self,
        rows: &[Row],
        batch_is_full: bool,
        outbox: &mut Outbox,
    ) -> Result<Option<(Caller, ControlRequest)>, Malformed> {
        self.is_loading = false;
        let Some((backup, State::Checking(check))) = self.mark.clone() else { return Ok(None) };
        let Some(check) = check.after(rows)? else {
            // A later `Finish` reads this page again, and fails in the same way.
            if let Some((caller, _)) = self.finish.take() {
                outbox.send(caller.reply(ControlResponse::Invalid));
            }
            return Ok(None);
        };
        self.mark = Some((backup, State::Checking(check.into())));
        if !batch_is_full {
            outbox.put(row_keys::RESTORATION, &self.mark);
        }
        self.has_progressed = true;
        self.load_for_check(outbox);
        Ok(self.finish.take_if(|_| !self.is_loading))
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
    pub fn inspected(
        &mut self,
        receipts: &[Row],
        is_idle: bool,
        pins: &mut Pins,
        now: Instant,
        ctx: &mut Context,
    ) {
        let Inspection { caller, claim, batch } =
            self.inspection.take().expect("an inspection asked for them");
        if !receipts.is_empty() || self.is_plainly_occupied(ctx.cache) {
            return ctx.outbox.send(caller.reply(ControlResponse::Occupied));
        }
        // Only a claim has to be sure that the shard stays empty.
        if let Some(backup) = claim {
            pins.release_all(ctx);
            // A later batch may hold a receipt that the engine's answer missed.
            if !is_idle || batch != ctx.outbox.open_batch() {
                self.drains_until = now + DRAIN_TIME;
                return;
            }
            (self.filled_in, self.drains_until) = (batch, now);
            self.log_mark(Some((backup, State::Claimed)), ctx.outbox);
        }
        ctx.outbox.send_after(batch, caller.reply(ControlResponse::Done));
    }

    fn is_plainly_occupied(&self, cache: &Cache) -> bool {
        self.is_under_way() || cache.key_count > 0 || cache.has_receipts()
    }

    fn log_mark(&mut self, mark: Option<(u64, State)>, outbox: &mut Outbox) -> ControlResponse {
        outbox.put(row_keys::RESTORATION, &mark);
        self.mark = mark;
        ControlResponse::Done
    }
}

/// Logs the rows of one entry of a backup. They bypass the cache.
fn write_entry(entry: Entry, at: Timestamp, outbox: &mut Outbox) {
    let space = if entry.is_receipt() { Space::Receipts } else { Space::Data };
    let head = row_keys::head(space, entry.slot(), &entry.name);
    let meta = |kind, expires: Option<UnixMillis>| KeyMeta {
        kind,
        expires: expires.and_then(|at| at.max(1).try_into().ok()),
    };
    let mut put_field = |field: FieldKey, value: &[u8]| {
        outbox.log(Change::Put { row: &row_keys::field(&head, &field), value })
    };
    let (value, meta) = match entry.content {
        Content::Field { field, value } => return put_field(FieldKey::of(field), &value),
        Content::Row { place, name, value } => {
            return put_field(FieldKey::new(place, name), &value);
        }
        Content::String { value, expires } => {
            (Value::String(value), meta(CollectionKind::HASH, expires))
        }
        Content::Collection { size, kind, expires, bytes } => {
            (Value::Hash { fields: size, bytes }, meta(kind, expires))
        }
        Content::UnweighedCollection { size, kind, expires } => {
            (Value::Hash { fields: size, bytes: 0 }, meta(kind, expires))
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
