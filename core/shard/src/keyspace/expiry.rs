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
//! meets a key with a lifetime first waits to [hear from another](Arrival).
//!
//! Keys with one time are deleted by different commits. So each request reports what it has
//! [seen of expiry](tallyport_model::step::Lifetimes), and one that has seen half looks again.
//!
//! A count of the keys, and a pinned snapshot, [wait](super::sweep) for a whole pass over that index.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, Instant, Mark, Slot, Threshold, Timestamp,
    codec::Malformed,
    coverage,
    protocol::{Attempt, Refusal, WriteResult},
    rows::Row,
    step::{Op, Output, Step, UnixMillis},
};

use crate::{
    Effect, Leader,
    backup::pin::MAX_HOLD_BACK,
    context::context,
    eval::plan::{Evaluation, Limits, Plan},
    history::{Origin, Writes},
    ids::RoundId,
    locks::{LockId, LockRequest, Mode},
    mvcc::{
        cache::{BlockedRequest, Cache},
        census::Expiry,
        header,
    },
    outbox::Outbox,
    row_keys::{self, Space},
    txn::records::{EXPIRY_INCARNATION, Record},
};

/// How many overdue keys a request loads at a time, in order that they be deleted.
const MAX_OVERDUE_LOADS: Threshold = Threshold::new(32, 1);
/// How often the clocks are read while a request waits for them.
const CLOCK_INTERVAL: Duration = Duration::from_millis(4);

/// What is known of the wall time at which a request came.
///
/// A machine that was suspended with its clocks stopped goes by the old time. But the answers to a
/// round bring other nodes' wall clocks with them, which show the sleep.
#[derive(Clone, Copy)]
pub enum Arrival {
    /// It came before this round began.
    BeforeRound(RoundId),
    /// It came before this moment, and another node's wall clock has been heard since.
    BeforeMark(Mark),
    /// The wall time can have been no later than this.
    By(UnixMillis),
}

impl Arrival {
    #[inline]
    pub fn now(clock: &Clock, outbox: &Outbox) -> Arrival {
        match clock.witnesses().is_alone {
            true => Arrival::By(clock.wall_limit()),
            false => Arrival::BeforeRound(outbox.next_round()),
        }
    }

    /// The latest that the wall time can have been. If that is not yet known, it asks for what is needed.
    pub fn limit(&mut self, clock: &Clock, outbox: &mut Outbox) -> Option<UnixMillis> {
        loop {
            *self = match *self {
                Arrival::BeforeRound(round) if !outbox.has_confirmed(round) => {
                    outbox.want_round(round);
                    return None;
                }
                Arrival::BeforeRound(_) => Arrival::BeforeMark(clock.mark()),
                Arrival::BeforeMark(mark) if clock.may_have_slept(mark) => return None,
                Arrival::BeforeMark(_) => Arrival::By(clock.wall_limit()),
                Arrival::By(time) => return Some(time.min(clock.wall_limit())),
            }
        }
    }
}

/// What a request needs new readings of the clocks to show.
#[derive(Clone, Copy)]
enum Question {
    /// Whether this time, which is a key's, has passed.
    HasPassed(UnixMillis),
    /// Whether this machine had slept before this moment.
    HasSlept(Mark),
}

/// The requests that wait to learn the time.
#[derive(Default)]
pub struct AwaitingClocks {
    by_round: BTreeMap<RoundId, Vec<BlockedRequest>>,
    requests: Vec<(BlockedRequest, Question)>,
    due: Instant,
}

impl AwaitingClocks {
    #[inline]
    pub fn deadline(&self, outbox: &Outbox) -> Option<Instant> {
        if self.by_round.keys().next().is_some_and(|&round| outbox.has_confirmed(round)) {
            return Some(Instant(0));
        }
        (!self.requests.is_empty()).then_some(self.due)
    }
}

impl Leader {
    /// A request from another node has brought that node's wall clock with it, and needs no round.
    #[inline]
    pub(crate) fn arrival_from(&self, from: Address, clock: &Clock) -> Arrival {
        match self.node.is_some_and(|node| node != from.node) {
            true => Arrival::BeforeMark(clock.mark()),
            false => Arrival::now(clock, &self.outbox),
        }
    }

    /// Loads a plan's keys, and expires those whose time has passed, at once unless an intent holds
    /// them. Returns how many times `blocked_request` will be woken; none means that the plan can run.
    ///
    /// Keys that expire after its `arrival` do not hold it up, or one that names many might wait for ever.
    #[inline]
    pub(crate) fn load_and_expire(
        &mut self,
        plan: &mut Plan,
        blocked_request: BlockedRequest,
        limits: Limits,
        arrival: &mut Arrival,
        clock: &mut Clock,
    ) -> Result<usize, Refusal> {
        let loads = plan.load(blocked_request, limits, &mut self.cache, &mut self.outbox);
        if loads > 0 || !self.cache.expiry_index.may_have_rows() {
            return Ok(loads);
        }
        if expiry_times(plan, &self.cache).any(|at| at >= clock.wall_reached()) {
            let Some(came_by) = self.await_arrival(blocked_request, arrival, clock) else {
                return Ok(1);
            };
            if let Some(at) = expiry_times(plan, &self.cache).filter(|&at| at < came_by).max()
                && at >= clock.wall_reached()
            {
                return self.await_clocks(blocked_request, at, clock).map(|()| 1);
            }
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

    /// The latest that the wall time can have been when a request came. Until that is known the
    /// request is parked, and will be woken once.
    pub(crate) fn await_arrival(
        &mut self,
        blocked_request: BlockedRequest,
        arrival: &mut Arrival,
        clock: &Clock,
    ) -> Option<UnixMillis> {
        let limit = arrival.limit(clock, &mut self.outbox);
        match *arrival {
            Arrival::BeforeRound(round) => {
                self.awaiting_clocks.by_round.entry(round).or_default().push(blocked_request)
            }
            Arrival::BeforeMark(mark) => {
                self.ask_clocks(blocked_request, Question::HasSlept(mark), clock)
            }
            Arrival::By(_) => {}
        }
        limit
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
        self.ask_clocks(blocked_request, Question::HasPassed(at), clock);
        Ok(())
    }

    fn ask_clocks(&mut self, blocked_request: BlockedRequest, question: Question, clock: &Clock) {
        if self.awaiting_clocks.requests.is_empty() {
            self.awaiting_clocks.due = clock.now() + CLOCK_INTERVAL;
            self.outbox.send(Effect::ReadClocks);
        }
        self.awaiting_clocks.requests.push((blocked_request, question));
    }

    /// Wakes the requests for which the clocks have spoken, and reads them again for the others.
    pub(crate) fn resume_awaiting_clocks(&mut self, clock: &mut Clock) {
        while let Some(first) = self.awaiting_clocks.by_round.first_entry()
            && self.outbox.has_confirmed(*first.key())
        {
            first.remove().into_iter().for_each(|request| self.wake(request, clock));
            self.wake_waiters(clock);
        }
        if self.awaiting_clocks.deadline(&self.outbox).is_none_or(|due| due > clock.now()) {
            return;
        }
        let (mut waiting, mut ready) = (Vec::new(), Vec::new());
        for (request, question) in std::mem::take(&mut self.awaiting_clocks.requests) {
            let is_open = match question {
                Question::HasPassed(at) => {
                    (clock.wall_reached()..clock.wall_limit()).contains(&at)
                        && !clock.is_disputed(at)
                }
                Question::HasSlept(mark) => clock.may_have_slept(mark),
            };
            let has_ended = match request {
                BlockedRequest::Job(attempt) => !self.jobs.contains_key(&attempt),
                BlockedRequest::Reader(request_id) => !self.readers.contains_key(&request_id),
                _ => false,
            };
            match is_open && !has_ended {
                true => waiting.push((request, question)),
                false => ready.push(request),
            }
        }
        if !waiting.is_empty() {
            self.outbox.send(Effect::ReadClocks);
        }
        self.awaiting_clocks.requests = waiting;
        self.awaiting_clocks.due = clock.now() + CLOCK_INTERVAL;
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
            for id in plan.keys() {
                let key = &self.cache[id];
                let time = key.meta.expires.expect("it is overdue").get();
                let expiry = Expiry { time, at: stamp.at, version: key.version };
                self.cache.census.note_expiry(id, expiry);
            }
            // Every shard's expiries have one incarnation, so in the feed the slot tells them apart.
            let incarnation = u64::from(Slot::of(&plan.steps[0].key).0) << 48;
            let origin = Origin {
                attempt: Attempt { incarnation, ..attempt },
                peers: &[],
                prepared_at: None,
            };
            let writes = Writes { plan: &plan, evaluation, requests };
            self.history.apply_writes(origin, writes, stamp, clock, context!(self));
            // Like every commit it leaves a record, so the log says what was deleted, and when.
            let outputs = vec![Output::String(plan.steps[0].key.clone())];
            let (result, unresolved) =
                (Ok(WriteResult { at: stamp.at, outputs }), Default::default());
            let record = Record {
                result,
                anchor: Slot(0),
                unresolved,
                receipt: None,
                keeper: None,
                first_start: None,
            };
            self.txn_records.decide(attempt, record, &mut self.outbox);
        }
        plan.finish(&mut self.cache);
    }

    /// The deletion of a large hash cannot be undone, and would lose the pins that are being made.
    fn expiry_awaits_pins(&self, clock: &Clock) -> bool {
        let is_recent = |(opened, _)| clock.now() < opened + MAX_HOLD_BACK;
        self.cache.held_since.is_some_and(is_recent) && !self.is_expiry_awaited(clock)
    }

    fn is_expiry_awaited(&self, clock: &Clock) -> bool {
        self.pins.await_expiry() || self.polled.awaits_expiry(clock.now())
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
        let interval =
            if self.is_expiry_awaited(clock) { Duration::ZERO } else { self.tuning.sweep };
        for key in self.cache.expiry_index.loaded(rows, clock, interval)? {
            self.start_expiry(key, clock);
        }
        Ok(())
    }
}

/// The latest time with which a key can have expired so far, under any leader. While the clocks differ
/// too widely to say, it is the latest that has surely passed.
pub fn latest_passed(clock: &Clock) -> UnixMillis {
    let now = if clock.is_time_sure() { clock.wall() } else { clock.wall_earliest() };
    now.max(clock.wall_reached()) - 1
}

pub fn expiry_times<'a>(plan: &'a Plan, cache: &'a Cache) -> impl Iterator<Item = UnixMillis> + 'a {
    plan.keys().filter_map(|id| cache[id].meta.expires).map(|at| at.get())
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
