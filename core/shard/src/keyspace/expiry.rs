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
//! if they differ about that key.
//!
//! Nothing can be deleted from a pinned snapshot, so a pin waits for a whole pass over that index.

use std::time::Duration;

use tallyport_model::{
    Blob, Clock, Instant, Slot, Threshold, Timestamp,
    codec::Malformed,
    coverage,
    protocol::{Attempt, Refusal, WriteResult},
    rows::Row,
    step::{Op, Output, Step, UnixMillis},
};

use crate::{
    Effect, Leader,
    backup::pin::MAX_HOLD_BACK,
    eval::plan::{Evaluation, Limits, Plan},
    history::Origin,
    locks::{LockId, LockRequest, Mode},
    mvcc::{cache::BlockedRequest, header},
    row_keys::{self, Space},
    txn::records::{EXPIRY_INCARNATION, Record},
};

/// How many overdue keys a request loads at a time, in order that they be deleted.
const MAX_OVERDUE_LOADS: Threshold = Threshold::new(32, 1);
/// How often the clocks are read while a request waits for them.
const CLOCK_INTERVAL: Duration = Duration::from_millis(4);

/// The requests that have met a key whose time may have passed, each with the last such time.
#[derive(Default)]
pub struct AwaitingClocks {
    requests: Vec<(BlockedRequest, UnixMillis)>,
    due: Instant,
}

impl AwaitingClocks {
    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        (!self.requests.is_empty()).then_some(self.due)
    }
}

impl Leader {
    /// Loads a plan's keys, and expires those whose time has passed, at once unless an intent holds
    /// them. Returns how many times `blocked_request` will be woken; none means that the plan can run.
    ///
    /// `came_by` is the [`Clock::wall_limit`] at the request's arrival. Keys that expire later do not
    /// hold it up, or one that names many might wait for ever.
    #[inline]
    pub(crate) fn load_and_expire(
        &mut self,
        plan: &mut Plan,
        blocked_request: BlockedRequest,
        limits: Limits,
        came_by: UnixMillis,
        clock: &mut Clock,
    ) -> Result<usize, Refusal> {
        let loads = plan.load(blocked_request, limits, &mut self.cache, &mut self.outbox);
        if loads > 0 || !self.cache.expiry_index.may_have_rows() {
            return Ok(loads);
        }
        let times = plan.keys().filter_map(|id| self.cache[id].meta.expires).map(|at| at.get());
        let may_have_passed = |&at: &UnixMillis| at < came_by.min(clock.wall_limit());
        if let Some(at) = times.filter(may_have_passed).max()
            && at >= clock.wall_reached()
        {
            return self.await_clocks(blocked_request, at, clock).map(|()| 1);
        }
        if !plan.keys().any(|id| self.cache[id].meta.is_overdue(clock)) {
            return Ok(0);
        }
        Ok(match self.expire_overdue(plan, blocked_request, clock) {
            // What a plan needs of one key can depend on the size of others, which may now be gone.
            0 => plan.load(blocked_request, limits, &mut self.cache, &mut self.outbox),
            loads => loads,
        })
    }

    /// Parks a request until it is known whether this time has passed, unless waiting will not tell.
    fn await_clocks(
        &mut self,
        blocked_request: BlockedRequest,
        at: UnixMillis,
        clock: &Clock,
    ) -> Result<(), Refusal> {
        if clock.is_disputed(at) {
            coverage::reached("clocks differ about whether a key has expired");
            return Err(Refusal::Blocked);
        }
        coverage::reached("a request waits for clocks to show that a key has expired");
        if self.awaiting_clocks.requests.is_empty() {
            self.awaiting_clocks.due = clock.now() + CLOCK_INTERVAL;
            self.outbox.send(Effect::ReadClocks);
        }
        self.awaiting_clocks.requests.push((blocked_request, at));
        Ok(())
    }

    /// Wakes the requests for which the clocks have spoken, and reads them again for the others.
    pub(crate) fn resume_awaiting_clocks(&mut self, clock: &mut Clock) {
        if self.awaiting_clocks.deadline().is_none_or(|due| due > clock.now()) {
            return;
        }
        let (mut waiting, mut ready) = (Vec::new(), Vec::new());
        for (request, at) in std::mem::take(&mut self.awaiting_clocks.requests) {
            let is_open = (clock.wall_reached()..clock.wall_limit()).contains(&at);
            let has_ended = match request {
                BlockedRequest::Job(attempt) => !self.jobs.contains_key(&attempt),
                BlockedRequest::Reader(request_id) => !self.readers.contains_key(&request_id),
                _ => false,
            };
            match is_open && !has_ended && !clock.is_disputed(at) {
                true => waiting.push((request, at)),
                false => ready.push(request),
            }
        }
        if !waiting.is_empty() {
            self.outbox.send(Effect::ReadClocks);
        }
        self.awaiting_clocks =
            AwaitingClocks { requests: waiting, due: clock.now() + CLOCK_INTERVAL };
        ready.into_iter().for_each(|request| self.wake(request, clock));
        self.wake_waiters(clock);
    }

    fn expire_overdue(
        &mut self,
        plan: &Plan,
        blocked_request: BlockedRequest,
        clock: &mut Clock,
    ) -> usize {
        let mut loads = 0;
        for id in plan.keys() {
            if !self.cache[id].meta.is_overdue(clock) {
                continue;
            }
            coverage::reached("a request meets an overdue key");
            // The deletion would be refused, and the request must not see the key meanwhile.
            if self.batch_is_full() {
                coverage::reached("a request waits for room to log an expiry");
                self.awaiting_log_room.push_back(blocked_request);
                self.outbox.expedite(self.outbox.open_batch());
                return loads + 1;
            }
            if self.cache.is_huge(id) && self.expiry_awaits_pins(clock) {
                coverage::reached("a request that meets an overdue key waits for a pin");
                self.pins.held_back.push(blocked_request);
                return loads + 1;
            }
            if self.cache.load(id, self.cache.part_to_delete(id), blocked_request, &mut self.outbox)
            {
                loads += 1;
                if loads == MAX_OVERDUE_LOADS.get() {
                    break;
                }
            } else {
                self.start_expiry(self.cache[id].name.clone(), clock);
            }
        }
        loads
    }

    /// Why a job that could have its locks must not run, if one of its keys is still overdue. The
    /// deletion is refused if an intent on the key is stuck or the key's queue is full, and a write
    /// that shared the key meanwhile would be deleted with it.
    #[inline]
    pub(crate) fn refusal_for_overdue_key(&self, plan: &Plan, clock: &Clock) -> Option<Refusal> {
        if !self.cache.expiry_index.may_have_rows() {
            return None;
        }
        let id = plan.keys().find(|&id| self.cache[id].meta.is_overdue(clock))?;
        let lock = self.locks.get(&LockId::whole(id));
        let is_stuck = lock.is_some_and(|lock| lock.has_stuck_holder(Mode::Exclusive));
        Some(if is_stuck { Refusal::Blocked } else { Refusal::Busy })
    }

    fn start_expiry(&mut self, key: Blob, clock: &mut Clock) {
        let step = Step { key, op: Op::Delete { field: None }, position: 0, answered: false };
        let plan = Plan::new(vec![step], None, &mut self.cache);
        let oldest_waiter =
            plan.keys().find_map(|id| self.locks.get(&LockId::whole(id))?.oldest_waiter());
        if oldest_waiter.is_some_and(|waiter| waiter.attempt.incarnation == EXPIRY_INCARNATION) {
            return plan.finish(&mut self.cache);
        }
        self.expire(
            Attempt { start_ts: clock.issue(), incarnation: EXPIRY_INCARNATION },
            plan,
            clock,
        );
    }

    /// The job has its key, whose expiry may have changed since the job began.
    pub(crate) fn finish_expiry(
        &mut self,
        attempt: Attempt,
        plan: Plan,
        evaluation: Evaluation,
        requests: &[LockRequest],
        clock: &mut Clock,
    ) {
        if plan.keys().all(|id| self.cache[id].meta.is_overdue(clock)) {
            coverage::reached("a key expires");
            let stamp = self.stamp(clock);
            self.txn_records.note_commit(stamp.at);
            // Every shard's expiries have one incarnation, so in the feed the slot tells them apart.
            let incarnation = u64::from(Slot::of(&plan.steps[0].key).0) << 48;
            let origin = Origin {
                attempt: Attempt { incarnation, ..attempt },
                peers: &[],
                prepared_at: None,
            };
            self.apply_writes(origin, &plan, evaluation, requests, stamp, clock);
            // Like every commit it leaves a record, so the log says what was deleted, and when.
            let outputs = vec![Output::String(plan.steps[0].key.clone())];
            let (result, unresolved) =
                (Ok(WriteResult { at: stamp.at, outputs }), Default::default());
            let record = Record { result, anchor: Slot(0), unresolved, receipt: None };
            self.txn_records.decide(attempt, record, &mut self.outbox);
        }
        plan.finish(&mut self.cache);
    }

    /// The deletion of a large hash cannot be undone, and would lose the pins that are being made.
    fn expiry_awaits_pins(&self, clock: &Clock) -> bool {
        let is_recent = |(opened, _)| clock.now() < opened + MAX_HOLD_BACK;
        self.cache.held_since.is_some_and(is_recent) && !self.pins.await_expiry()
    }

    /// Asks for the next page of the index, if it is due and the shard has time for it.
    pub(crate) fn poll_expiry_index(&mut self, clock: &Clock) {
        let awaits_pins = self.expiry_awaits_pins(clock);
        // Change records alone can fill a batch, which would then refuse every deletion.
        let is_busy = self.jobs.len() >= self.tuning.max_parked / 2
            || self.batch_is_full()
            || self.outbox.size() > self.tuning.max_batch_bytes / 2;
        self.cache.expiry_index.poll(is_busy || awaits_pins, clock, &mut self.outbox);
    }

    /// Expires the overdue keys on a page of the index.
    pub(crate) fn expiry_index_loaded(
        &mut self,
        rows: &[Row],
        clock: &mut Clock,
    ) -> Result<(), Malformed> {
        let interval = if self.pins.await_expiry() { Duration::ZERO } else { self.tuning.sweep };
        for key in self.cache.expiry_index.loaded(rows, clock, interval)? {
            self.start_expiry(key, clock);
        }
        Ok(())
    }
}

/// The keys whose expiry a logged row records, for tools that follow a shard's log.
pub fn expiries_in(row: &[u8], value: &[u8]) -> Vec<(Blob, Timestamp)> {
    let expiry = |(attempt, mut done): (Attempt, WriteResult)| match done.outputs.pop() {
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
