//! The [reads](super::read) that are parked, and the intents that each waits for.
//!
//! A job that must hear of those intents too has a reader with no steps stand in for it.

use std::collections::VecDeque;

use tallyport_model::{
    Address, Clock, HashMap, Instant, Timestamp,
    collections::Footprint,
    coverage,
    protocol::{Attempt, Confirmation, LeaderAck, ReadPass, Refusal, RequestId, ToCoordinator},
    step::{Op, Output, UnixMillis},
};

use super::{context::TxnContext, intents::Intents, job::table::Jobs};
use crate::{
    eval::plan::{Plan, RequestOutputs},
    ids::{KeyId, RoundId},
    keyspace::{
        clocks::Arrival,
        steps::{self, keyspace_ops},
    },
    locks::{HolderStatus, LockId, LockTable, Mode},
    mvcc::{cache::Cache, header::Value},
    outbox::{Letter, Outbox},
    row_keys::Space,
    wait::Wait,
};

#[derive(Clone, Copy)]
pub struct ReadRequest {
    pub from: Address,
    pub request_id: RequestId,
    pub at: Timestamp,
    pub pass: ReadPass,
    pub large: bool,
    pub confirmation: Confirmation,
    pub deadline: Instant,
}

impl ReadRequest {
    /// The ack for which the coordinator will wait, in place of a round here.
    pub(super) fn required_ack(&self) -> Option<LeaderAck> {
        self.confirmation.required_ack()
    }

    /// Raises the clock. The read must wait for the intents that could commit at or below what this returns.
    #[inline]
    pub(super) fn begin_pass(&mut self, clock: &mut Clock, outbox: &mut Outbox) -> Timestamp {
        // mutant: read_raises_clock
        clock.observe(self.at);
        if matches!(self.pass, ReadPass::Alone | ReadPass::GuardCheck) {
            self.at = clock.reading();
        }
        let position = match self.pass {
            // mutant: second_pass_intents
            ReadPass::Second | ReadPass::Expiring(_) => self.at,
            ReadPass::GuardCheck => Timestamp(0),
            // mutant: late_intents_count
            ReadPass::Alone | ReadPass::First => clock.issue(),
        };
        outbox.note_read(position);
        position
    }
}

pub struct Reader {
    pub(super) request: ReadRequest,
    /// The timestamp with which it came. A read of this shard alone may be given a later one.
    pub(super) came_at: Timestamp,
    pub(super) plan: Plan,
    /// The round that confirms this leader, if one is needed.
    pub(super) round: RoundId,
    pub(super) arrival: Arrival,
    /// See [`ReadPoint::expired_through`](crate::mvcc::census::ReadPoint::expired_through).
    pub(super) expired_through: Option<UnixMillis>,
    /// What will wake it, besides the locks that it has met.
    pub(super) wait: Option<Wait>,
    /// Set once it has met the intents. It waits for those that could commit at or below this. In a
    /// first pass that is the clock when it met them, which is above all that is known of any.
    pub(super) position: Option<Timestamp>,
    /// The locks that it met, and how many of them still hold it up.
    locks: Vec<LockId>,
    blocked_by: usize,
    /// Whether it only stands in for the job that has its ID.
    pub(super) is_for_job: bool,
    /// Whether it has met tails that are too long to merge in its own view.
    pub(super) awaits_merges: bool,
}

impl Reader {
    pub(super) fn new(
        request: ReadRequest,
        plan: Plan,
        arrival: Arrival,
        expired_through: Option<UnixMillis>,
    ) -> Reader {
        let (round, wait, position, locks) = (RoundId::NONE, None, None, Vec::new());
        Reader {
            came_at: request.at,
            request,
            plan,
            round,
            arrival,
            expired_through,
            wait,
            position,
            locks,
            blocked_by: 0,
            is_for_job: false,
            awaits_merges: false,
        }
    }

    /// Whether it waits neither for a lock nor for anything else.
    pub(super) fn is_ready(&self) -> bool {
        self.wait.is_none() && self.blocked_by == 0
    }

    pub(super) fn refuse(self, refusal: Refusal, ctx: &mut TxnContext) {
        let message =
            ToCoordinator::Read { request_id: self.request.request_id, result: Err(refusal) };
        ctx.outbox.send(Letter::Reply { to: self.request.from, message });
        self.plan.finish(ctx.cache);
    }

    pub(super) fn ask_for_room(self, bytes: usize, ctx: &mut TxnContext) {
        coverage::reached("a reply needs room");
        self.refuse(Refusal::Large { bytes: bytes.try_into().unwrap_or(u32::MAX) }, ctx);
    }

    fn is_stuck(&self, locks: &LockTable) -> bool {
        self.blocked_by > 0 && self.meets_stuck_writer(&self.locks, locks)
    }

    fn meets_stuck_writer(&self, ids: &[LockId], locks: &LockTable) -> bool {
        ids.iter().filter_map(|id| locks.get(id)).any(|lock| match self.is_for_job {
            true => lock.has_holder(HolderStatus::Stuck, Mode::Read),
            false => lock.has_stuck_holder(Mode::Read),
        })
    }
}

#[derive(Default)]
pub struct Readers {
    parked: HashMap<RequestId, Reader>,
    /// Readers whose intents are to be looked up then, if they are still waiting.
    lookups_due: VecDeque<(Instant, RequestId)>,
}

impl Readers {
    pub fn len(&self) -> usize {
        self.parked.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parked.is_empty()
    }

    pub fn contains(&self, request_id: &RequestId) -> bool {
        self.parked.contains_key(request_id)
    }

    /// When [`Readers::look_up_intents`] next has anything to do.
    pub fn deadline(&self) -> Option<Instant> {
        self.lookups_due.front().map(|(due, _)| *due)
    }

    pub(super) fn park(&mut self, reader: Reader) {
        self.parked.insert(reader.request.request_id, reader);
    }

    /// Begins a pass: raises the clock, and queues behind the intents that could commit below the read.
    #[inline]
    pub(super) fn meet_intents(
        &mut self,
        reader: &mut Reader,
        intents: &Intents,
        clock: &mut Clock,
        ctx: &mut TxnContext,
    ) -> Result<(), Refusal> {
        let position = reader.request.begin_pass(clock, ctx.outbox);
        reader.plan.keys().for_each(|key| ctx.locks.inflate(key));
        if keyspace_ops(&reader.plan.steps).next().is_some() {
            intents.values().flat_map(|it| it.data_keys()).for_each(|&key| ctx.locks.inflate(key));
        }
        let blocking = locks_blocking(&reader.plan, position, intents, ctx);
        self.queue(reader, position, blocking, clock.now(), ctx)
    }

    /// Parks a stand-in for a job, until these locks have no writer that could commit at or below `position`.
    pub(super) fn park_for_job(
        &mut self,
        request: ReadRequest,
        position: Timestamp,
        blocking: Vec<LockId>,
        now: Instant,
        ctx: &mut TxnContext,
    ) -> Result<(), Refusal> {
        let plan = Plan::new(Vec::new(), None, ctx.cache);
        let mut reader = Reader::new(request, plan, Arrival::By(UnixMillis::MAX), None);
        reader.is_for_job = true;
        let queued = self.queue(&mut reader, position, blocking, now, ctx);
        match queued {
            Ok(()) => self.park(reader),
            Err(_) => reader.plan.finish(ctx.cache),
        }
        queued
    }

    #[inline]
    fn queue(
        &mut self,
        reader: &mut Reader,
        position: Timestamp,
        blocking: Vec<LockId>,
        now: Instant,
        ctx: &mut TxnContext,
    ) -> Result<(), Refusal> {
        if reader.meets_stuck_writer(&blocking, ctx.locks) {
            coverage::reached("a read meets a stuck intent");
            return Err(Refusal::Blocked);
        }
        let request_id = reader.request.request_id;
        for id in &blocking {
            ctx.locks.get_mut(id).expect("it is held").add_reader(
                position,
                request_id,
                reader.is_for_job,
            );
        }
        if !blocking.is_empty() {
            self.lookups_due.push_back((now + ctx.tuning.lookup_delay, request_id));
        }
        reader.position = Some(position);
        reader.blocked_by = blocking.len();
        reader.locks = blocking;
        Ok(())
    }

    /// Asks the anchors on behalf of each reader for which no Resolve has come in time.
    pub fn look_up_intents(
        &mut self,
        jobs: &Jobs,
        intents: &mut Intents,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let now = clock.now();
        while let Some((_, request_id)) = self.lookups_due.pop_front_if(|(due, _)| *due <= now) {
            let Some(reader) = self.parked.get(&request_id).filter(|it| it.blocked_by > 0) else {
                continue;
            };
            let position = reader.position.expect("a reader that is blocked has a position");
            // Those who share a collection do not contend for it.
            let mut locks = reader.locks.iter().filter(|_| !reader.is_for_job);
            let contended = locks.find_map(|id| jobs.contention(id, now, intents, ctx));
            let message = ToCoordinator::Waiting { request_id, contended };
            ctx.outbox.send(Letter::Reply { to: reader.request.from, message });

            let mut writers = Vec::new();
            for id in &reader.locks {
                let lock = ctx.locks.get_mut(id).filter(|lock| lock.blocks_reader(position));
                writers
                    .extend(lock.into_iter().flat_map(|it| it.take_writers_to_look_up(position)));
            }
            for attempt in writers {
                intents.look_up(attempt, clock, ctx);
            }
        }
    }

    /// One of the locks that a reader met is no longer in its way. Returns it if it is ready.
    pub(super) fn unblock(&mut self, request_id: RequestId, position: Timestamp) -> Option<Reader> {
        let reader = self.parked.get_mut(&request_id).expect("a reader leaves its locks' queues");
        assert_eq!(reader.position, Some(position));
        reader.blocked_by -= 1;
        reader.is_ready().then(|| self.parked.remove(&request_id))?
    }

    /// One of the things that a reader [waits](Wait) for is ready. Returns it if it is ready too.
    pub(super) fn resume(&mut self, request_id: RequestId) -> Option<Reader> {
        let reader = self.parked.get_mut(&request_id)?;
        reader.wait = reader.wait.and_then(Wait::after_waking);
        reader.is_ready().then(|| self.parked.remove(&request_id))?
    }

    /// Leaves every parked read unanswered, and returns who asked.
    pub fn drop_all(&mut self, ctx: &mut TxnContext) -> Vec<Address> {
        let mut callers = Vec::new();
        for (request_id, reader) in self.parked.drain() {
            for id in &reader.locks {
                ctx.locks.remove_reader(id, reader.position.unwrap_or_default(), request_id);
            }
            callers.push(reader.request.from);
            reader.plan.finish(ctx.cache);
        }
        callers
    }

    /// Refuses the readers that have run out of time, or that wait for a stuck intent. Returns the jobs for
    /// which any of them stood in.
    pub fn sweep(&mut self, now: Instant, ctx: &mut TxnContext) -> Vec<Attempt> {
        let mut jobs = Vec::new();
        let is_hopeless =
            |reader: &Reader| reader.request.deadline <= now || reader.is_stuck(ctx.locks);
        let hopeless = self.parked.iter().filter(|(_, reader)| is_hopeless(reader));
        for request_id in hopeless.map(|(request_id, _)| *request_id).collect::<Vec<_>>() {
            let reader = self.parked.remove(&request_id).expect("it was just found");
            // A read that came with little time left may run out behind a writer that is healthy.
            let is_stuck = reader.is_stuck(ctx.locks);
            let refusal = if is_stuck { Refusal::Blocked } else { Refusal::Busy };
            for id in &reader.locks {
                ctx.locks.remove_reader(id, reader.position.unwrap_or_default(), request_id);
            }
            if reader.is_for_job {
                jobs.push(request_id.to_attempt());
                reader.plan.finish(ctx.cache);
            } else {
                reader.refuse(refusal, ctx);
            }
        }
        jobs
    }
}

/// Hides what a guard check found on the keys that an intent may have changed already, and on those
/// whose expiry waits for an intent.
pub(super) fn hide_unsettled(
    plan: &Plan,
    outputs: &mut RequestOutputs,
    cache: &Cache,
    locks: &mut LockTable,
    clock: &Clock,
) {
    for (index, step, key) in plan.answered_steps() {
        locks.inflate(key);
        // mutant: guard_check_of_overdue_key
        if pending_writes(&step.op, key, cache, locks).next().is_some()
            || cache[key].meta.is_overdue(clock)
        {
            // mutant: guard_check_unsettled
            outputs[index] = Output::Nil;
        }
    }
}

/// The locks on what the plan reads whose holders could commit at or below `position`. An
/// intent whose `Prepared` is still in the outbox is not among them, because the outbox will see
/// to it that the attempt commits after this read.
fn locks_blocking(
    plan: &Plan,
    position: Timestamp,
    intents: &Intents,
    ctx: &TxnContext,
) -> Vec<LockId> {
    let steps = plan.steps_with_keys();
    let written = steps.flat_map(|(step, key)| pending_writes(&step.op, key, ctx.cache, ctx.locks));
    let blocks =
        |id: &LockId| ctx.locks.get_inflated(id).is_some_and(|it| it.blocks_reader(position));
    let mut blocking: Vec<_> = written.filter(blocks).collect();
    if keyspace_ops(&plan.steps).next().is_some() {
        // mutant: count_awaits_intents
        blocking.extend(keys_in_doubt(plan, intents, ctx.cache).filter(blocks));
    }
    // A request may name one counter many thousands of times.
    blocking.sort_unstable();
    blocking.dedup();
    blocking
}

/// The locks on which a write is pending to what a step reads.
fn pending_writes(
    op: &Op,
    key: KeyId,
    cache: &Cache,
    locks: &LockTable,
) -> impl Iterator<Item = LockId> {
    let pending = locks.pending_write(key, op.field());
    // Those who hold the fields of a missing key may yet make it a hash.
    // mutant: member_read_heeds_kind
    let is_of_kind = |it: &Footprint| it.kind == cache[key].meta.kind && !op.writes();
    let footprint = pending.as_ref().and_then(|_| op.footprint()).filter(is_of_kind);
    let whole = pending.filter(|_| footprint.is_none());
    let members = footprint.into_iter().flat_map(|it| it.members);
    whole.into_iter().chain(members.filter_map(move |name| locks.pending_write(key, Some(&name))))
}

/// The keys that an intent may create or delete, and that the plan counts or lists.
fn keys_in_doubt(plan: &Plan, intents: &Intents, cache: &Cache) -> impl Iterator<Item = LockId> {
    let ops: Vec<_> = keyspace_ops(&plan.steps).collect();
    let requests = intents.values().flat_map(|intent| &intent.requests);
    let in_doubt = requests.filter(move |request| {
        let (id, key) = (request.lock.key, &cache[request.lock.key]);
        let only_adds = matches!(request.mode, Mode::Add | Mode::Delegated);
        request.lock.field.is_none()
            && key.space == Space::Data
            && !(only_adds && key.value != Value::Missing)
            && ops.iter().any(|&op| steps::covers(op, id, cache))
    });
    in_doubt.map(|request| request.lock.clone())
}
