//! The commits that a leader makes for itself: [expiries](crate::keyspace::expiry), and merges of long tails.

use tallyport_model::{
    Blob, Clock, Slot, Timestamp,
    protocol::{Attempt, WriteResult},
    step::Output,
};

use super::records::{EXPIRY_INCARNATION, Record, decisions_in};
use crate::{
    context::Context,
    eval::plan::writes::Writes,
    history::{History, Origin},
    mvcc::cache::Stamp,
};

/// Applies the writes to one key. The record has the `outputs`, which say what was done.
pub fn commit(
    (attempt, key): (Attempt, &Blob),
    (writes, outputs): (Writes, &[Output]),
    stamp: Stamp,
    history: &mut History,
    clock: &Clock,
    ctx: &mut Context,
) {
    // Every shard's upkeep has one incarnation, so in the feed the slot tells them apart.
    let incarnation = u64::from(Slot::of(key).0) << 48;
    let origin = Origin::here(Attempt { incarnation, ..attempt });
    history.apply_writes(origin, writes, stamp, clock, ctx);
    // Like every commit it leaves a record, so the log says what was done, and when.
    let record = Record {
        result: Ok(WriteResult { at: stamp.at, outputs: outputs.to_vec().into() }),
        anchor: Slot(0),
        unresolved: Default::default(),
        receipt: None,
        keeper: None,
        first_start: None,
    };
    ctx.txn_records.decide(attempt, record, ctx.outbox);
}

/// The keys of whose tails a logged row records a merge, for tools that follow a shard's log.
pub fn merges_in(row: &[u8], value: &[u8]) -> Vec<(Blob, Timestamp)> {
    let merge = |(attempt, done): (Attempt, WriteResult)| match &done.outputs.to_vec()[..] {
        [Output::String(key), Output::Nil] if attempt.incarnation == EXPIRY_INCARNATION => {
            Some((key.clone(), done.at))
        }
        _ => None,
    };
    decisions_in(row, value).filter_map(merge).collect()
}
