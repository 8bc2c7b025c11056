//! Keys that expire.
//!
//! Wall time only says when to start. A key is gone once its deletion is logged and not before, so
//! no jump of a clock and no change of leader brings it back. That deletion is a job like any
//! other write, though older than all of them: it waits for the intents on its key, and nothing
//! overtakes it.
//!
//! A request that meets an overdue key starts the job. For keys that nobody touches, each has a row
//! in an index by time, which the leader reads whenever the earliest is due.
//!
//! A key is overdue once a majority of clocks have shown a later time. A request never sees a key
//! whose time *may* have passed when it came. It waits while the clocks are read again, and is refused
//! if they differ about that key. This machine may have slept without knowing it, so a request that
//! meets a key with a lifetime first waits to [hear from another](super::clocks::Arrival).
//!
//! Keys with one time are deleted by different commits. So each request reports what it has
//! [seen of expiry](tallyport_model::step::Lifetimes), and one that has seen half looks again.
//!
//! A count of the keys, and a pinned snapshot, [wait](super::sweep) for a whole pass over that index.

use std::time::Duration;

use tallyport_model::{
    Blob, Clock, Instant, Timestamp,
    codec::Malformed,
    coverage,
    protocol::{Attempt, Refusal, WriteResult},
    rows::Row,
    step::{Output, UnixMillis},
};

use super::clocks::{AwaitingClocks, expiry_times};
use crate::{
    backup::pin::Pins,
    context::Context,
    eval::plan::{
        Plan,
        writes::{Effects, Writes},
    },
    history::History,
    limits::backup_pin::MAX_HOLD_BACK,
    locks::{LockId, LockTable, Mode},
    mvcc::{
        cache::{Cache, Stamp},
        census::Expiry,
        header,
    },
    row_keys::{self, Space},
    txn::{records::EXPIRY_INCARNATION, upkeep},
};

/// Finds the keys that are overdue, and keeps the requests that must not yet see theirs. The leader runs
/// the jobs that delete them.
#[derive(Default)]
pub struct Expirer {
    pub clocks: AwaitingClocks,
    /// Until then, some request wants the index of expiry times read without a pause.
    pub(super) hurry_until: Instant,
}

impl Expirer {
    /// The deletion of a large hash cannot be undone, and would lose the pins that are being made.
    pub fn awaits_pins(&self, pins: &Pins, cache: &Cache, clock: &Clock) -> bool {
        let is_recent = |(opened, _)| clock.now() < opened + MAX_HOLD_BACK;
        cache.held_since.is_some_and(is_recent) && !self.is_awaited(pins, clock)
    }

    fn is_awaited(&self, pins: &Pins, clock: &Clock) -> bool {
        pins.await_expiry() || clock.now() < self.hurry_until
    }

    /// Asks for the next page of the index, if it is due and the shard has time for it.
    pub fn poll_index(
        &self,
        parked_jobs: usize,
        batch_is_full: bool,
        pins: &Pins,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        let awaits_pins = self.awaits_pins(pins, ctx.cache, clock);
        // Change records alone can fill a batch, which would then refuse every deletion.
        let is_busy = parked_jobs >= ctx.tuning.max_parked / 2
            // mutant: expiry_awaits_room
            || batch_is_full
            || ctx.outbox.size() > ctx.tuning.max_batch_bytes / 2;
        // mutant: sweep_awaits_pin
        ctx.cache.expiry_index.poll(is_busy || awaits_pins, clock, ctx.outbox);
    }

    /// Takes a page of the index, and returns the overdue keys on it.
    pub fn index_loaded(
        &self,
        rows: &[Row],
        pins: &Pins,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Result<Vec<Blob>, Malformed> {
        let interval = if self.is_awaited(pins, clock) { Duration::ZERO } else { ctx.tuning.sweep };
        ctx.cache.expiry_index.loaded(rows, clock, interval)
    }
}

/// Why a job that could have its locks must not run, if one of its keys is still overdue. The
/// deletion is refused if an intent on the key is stuck or the key's queue is full, and a write
/// that shared the key meanwhile would be deleted with it.
#[inline]
pub fn refusal_for_overdue_key(
    plan: &Plan,
    cache: &Cache,
    locks: &LockTable,
    clock: &Clock,
) -> Option<Refusal> {
    // mutant: overdue_key_refuses
    if !cache.expiry_index.may_have_rows() {
        return None;
    }
    let id = plan.keys().find(|&id| cache[id].meta.is_overdue(clock))?;
    let lock = locks.get(&LockId::whole(id));
    let is_stuck = lock.is_some_and(|lock| lock.has_stuck_holder(Mode::Exclusive));
    Some(if is_stuck { Refusal::Blocked } else { Refusal::Busy })
}

/// The job has its key, whose expiry may have changed since the job began.
pub fn finish_expiry(
    attempt: Attempt,
    writes: Writes,
    history: &mut History,
    clock: &mut Clock,
    ctx: &mut Context,
) {
    let Effects::Overlays(_, Some(plan)) = writes.effects else {
        unreachable!("an expiry is a job")
    };
    if plan.keys().all(|id| ctx.cache[id].meta.is_overdue(clock)) {
        coverage::reached("a key expires");
        let stamp = Stamp::issue(clock, ctx.outbox);
        ctx.txn_records.note_commit(stamp.at);
        for id in plan.keys() {
            let key = &ctx.cache[id];
            let time = key.meta.expires.expect("it is overdue").get();
            let expiry = Expiry { time, at: stamp.at, seen_from: stamp.at, version: key.version };
            ctx.cache.census.note_expiry(id, expiry, ctx.outbox);
        }
        let key = &plan.steps[0].key;
        let outputs = [Output::String(key.clone())];
        upkeep::commit((attempt, key), (writes, &outputs), stamp, history, clock, ctx);
    } else if expiry_times(plan, ctx.cache).any(|at| ctx.cache.expiry_index.may_have_reported(at)) {
        // A pin or a count would take the key for deleted.
        coverage::reached("the time becomes doubtful while an overdue key is loaded");
        ctx.cache.expiry_index.note_missed_key(clock.now() + ctx.tuning.sweep);
    }
}

/// The keys whose expiry a logged row records, for tools that follow a shard's log.
pub fn expiries_in(row: &[u8], value: &[u8]) -> Vec<(Blob, Timestamp)> {
    let expiry = |(attempt, done): (Attempt, WriteResult)| match done.outputs.to_vec().pop() {
        Some(Output::String(key)) if attempt.incarnation == EXPIRY_INCARNATION => {
            Some((key, done.at))
        }
        _ => None,
    };
    crate::txn::records::decisions_in(row, value).filter_map(expiry).collect()
}

/// The time in a key's head or in a row of the index, for tools that look at a shard's rows.
pub fn expiry_of(row: &[u8], value: &[u8]) -> Option<UnixMillis> {
    if row.starts_with(&[Space::Data as u8]) && row_keys::parse_head(row).is_ok() {
        return Some(header::decode(value).ok()?.2.expires?.get());
    }
    row_keys::parse_expiry(row).ok().map(|(at, _)| at)
}
