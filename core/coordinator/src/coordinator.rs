//! The requests in flight. Each is a *call*, which is admitted, driven by replies and by time, and
//! answered.
//!
//! Every ticket gets exactly one answer, by its request's deadline. The coordinator routes replies
//! and runs the timers, and the call's [`Task`] knows the protocol.

mod admit;
mod races;
mod read_batches;
mod receive;
mod timing;

use std::{
    collections::{BTreeSet, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, GroupId, HashMap, Instant, NodeId, Slot, SlotMap, codec,
    control::{ControlRequest, ControlResponse},
    coverage,
    cpu_cost::CpuCost,
    protocol::{Commit, RequestId, Status, ToCoordinator},
    quorum_recovery::{Doubt, RevivedIntent},
    request::{Answer, Outages, Outcome, Request, Ticket},
    request_stage::{RequestStage, StageTimer},
    step::{Step, Steps},
};

use self::{
    admit::{CallAdmission, SheddingLog},
    read_batches::ReadBatches,
};
use crate::{
    Counters, Directory, Effect, Tuning,
    admission::Admission,
    context::TaskContext,
    deadline::Deadline,
    guard_check::Racers,
    progress::{OutcomeRequest, Progress, Purpose},
    tasks::Task,
};

/// Smaller requests are bounded well enough by their number, and are never refused for their size.
const SMALL_REQUEST: usize = 4 << 10;
/// No more copies of a larger request may join its call, since each is given its own list of outputs.
const MAX_BULKY_COPIES: usize = 8;

/// Takes clients' requests to the shards. There is one for each worker.
pub struct Coordinator {
    context: TaskContext,
    calls: Slab<Call>,
    /// The simple reads, which need no call while all goes well.
    read_batches: ReadBatches,
    /// Which call each current attempt or round belongs to. Replies to any other are stale.
    current: HashMap<RequestId, usize>,
    /// The call for each ID and fingerprint, so that a resent request can join it.
    by_id: HashMap<(Blob, u64), usize>,
    /// How many resent requests have joined calls.
    joined: usize,
    admission: Admission,
    /// The queued calls whose deadlines will come sooner than their queues suppose, by arrival.
    queued_late: BTreeSet<(Instant, usize)>,
    racers: Racers,
    unused_room: Vec<admit::UnusedRoom>,
    /// The calls that the next sweep polls. A call that is only queueing is not among them.
    to_poll: Vec<CallId>,
    /// For each shard, the calls that are waiting to hear from its leader.
    awaiting_leader: Vec<Vec<CallId>>,
    /// The bytes in all the requests that are not small.
    bulk: usize,
    last_serial: u64,
    shedding: SheddingLog,
    /// A call that takes this long reports its time by stage.
    slow_threshold: Option<Duration>,
    next_sweep: Instant,
}

/// A call's index, and its serial number, which tells it from a later call at the same index.
type CallId = (usize, u64);

/// One request in flight.
struct Call {
    serial: u64,
    ticket: Ticket,
    /// Later copies of the request, and when each arrived. See [`Coordinator::reread_for_copies`].
    copies: Vec<(Ticket, Instant)>,
    /// Whether it serves only the copies of a request that has been answered, and so counted.
    is_reread: bool,
    /// See [`Coordinator::revoke`].
    is_revoked: bool,
    id: Option<(Blob, u64)>,
    submitted: Instant,
    task: Task,
    current: Option<RequestId>,
    admission: CallAdmission,
    /// The shard in whose `awaiting_leader` it is listed.
    awaits_leader: Option<GroupId>,
    is_to_poll: bool,
    /// When its guards are next tried, if it is in `Racers::checks_due`.
    check_due: Option<Instant>,
    /// The shard that has said that its current attempt is waiting for a lock.
    locked_on: Option<GroupId>,
    timer: StageTimer,
    /// Its part of [`Coordinator::bulk`].
    bulk: usize,
}

impl Coordinator {
    /// `incarnation` must be random, and differ between coordinators and between starts.
    pub fn new(incarnation: u64, tuning: Tuning) -> Coordinator {
        Coordinator {
            admission: Admission::new(&tuning),
            context: TaskContext::new(incarnation, tuning),
            calls: Slab::new(),
            read_batches: ReadBatches::default(),
            current: HashMap::default(),
            by_id: HashMap::default(),
            joined: 0,
            queued_late: BTreeSet::new(),
            racers: Racers::default(),
            unused_room: Vec::new(),
            to_poll: Vec::new(),
            awaiting_leader: Vec::new(),
            bulk: 0,
            last_serial: 0,
            shedding: SheddingLog::default(),
            slow_threshold: None,
            next_sweep: Instant(0),
        }
    }

    /// Until this is called, every request is `Unavailable`.
    pub fn set_routes(&mut self, directory: Arc<dyn Directory>) {
        if directory.slots() != self.context.routes.slots {
            self.promote_all_reads();
        }
        let shards = directory.slots().shard_count();
        for shard in (self.context.routes.shards()..shards).map(GroupId) {
            self.admission.add_shard(shard, &self.context.tuning);
        }
        self.awaiting_leader.resize(shards.into(), Vec::new());
        // The next sweep lets each call divide its request anew.
        if shards > self.context.routes.shards() {
            self.next_sweep = Instant(0);
        }
        self.context.routes.set_directory(directory);
    }

    /// Tells how much longer than usual a shard's reply should be awaited, because the whole cluster is late.
    pub fn set_grace(&mut self, grace: Duration) {
        self.context.routes.grace = grace;
    }

    /// Which shard owns which slots, by the latest routes.
    pub fn slots(&self) -> &SlotMap {
        &self.context.routes.slots
    }

    /// Takes a request. Its ticket gets exactly one answer.
    pub fn submit(&mut self, ticket: Ticket, request: Request, clock: &mut Clock) {
        let (mut submitted, mut request) = (clock.now(), request);
        let mut admission = CallAdmission::default();
        while let Request::Continuation { begun, is_pipelined, request: inner } = request {
            admission.is_pipelined |= is_pipelined;
            (submitted, request) = (submitted.min(begun), *inner);
        }

        // Some requests are answered at once, without a task.
        if let Request::Unpin(pin) = request {
            self.context.unpin(pin.id, clock.now());
            return self.context.answer(ticket, Answer::Control(Vec::new()));
        }
        if self.context.routes.shards() == 0 {
            return self.context.answer(ticket, Answer::Unavailable);
        }
        if let Request::ForCluster(cluster, inner) = request {
            if cluster != self.context.routes.cluster() {
                return self.context.answer(ticket, Answer::Control(Vec::new()));
            }
            request = *inner;
        }
        if let Request::Outages = request {
            return self.context.answer(ticket, Answer::Outages(self.outages(clock.now())));
        }
        // The caller may have heard of a new shard before this coordinator has.
        if matches!(request, Request::Control { shard: Some(it), .. } if it.0 >= self.context.routes.shards())
        {
            return self.context.answer(ticket, Answer::Unavailable);
        }
        if is_invalid_fill(&request, &self.context.routes.slots) {
            return self.context.answer(ticket, Answer::Control(vec![ControlResponse::Invalid]));
        }
        let bulk = bulk_of(&request);
        let is_late = Deadline::after(submitted, &self.context.tuning).has_passed(clock.now());
        if is_late || !self.has_memory_for(bulk) {
            return self.context.answer(ticket, Answer::Overloaded);
        }

        if bulk == 0 {
            let waited = (submitted, admission.is_pipelined);
            let Some(other) = self.batch_new_read((ticket, request), waited, clock) else { return };
            request = other;
        }

        // A request that was sent again shares the call of its first copy.
        let id = match &request {
            Request::Write { idempotency_key: Some(idempotency_key), .. } => {
                Some((idempotency_key.id.clone(), idempotency_key.fingerprint))
            }
            _ => None,
        };
        if let Some(id) = &id {
            let index = *self.by_id.entry(id.clone()).or_insert(self.calls.vacant_key());
            // A copy that arrived earlier must be answered earlier, so it goes by itself.
            if let Some(first) = self.calls.get_mut(index).filter(|it| it.submitted <= submitted) {
                let is_full = bulk > 0 && first.copies.len() >= MAX_BULKY_COPIES;
                if is_full || self.joined >= self.context.tuning.max_requests {
                    return self.context.answer(ticket, Answer::Overloaded);
                }
                coverage::reached("a resent request joins its first copy");
                self.joined += 1;
                return first.copies.push((ticket, submitted));
            }
        }

        // Any other request becomes a call, which starts, queues or is refused.
        self.bulk += bulk;
        let task = Task::new(request, &self.context, clock.now());
        let call = self.new_call(ticket, submitted, task, clock.now());
        let index = self.calls.insert(Call { id, admission, bulk, ..call });
        let progress = self.admit(index, clock);
        self.proceed(index, progress, clock);
        self.start_admitted(clock);
    }

    fn new_call(&mut self, ticket: Ticket, submitted: Instant, task: Task, now: Instant) -> Call {
        self.last_serial += 1;
        Call {
            serial: self.last_serial,
            ticket,
            copies: Vec::new(),
            is_reread: false,
            is_revoked: false,
            id: None,
            submitted,
            task,
            current: None,
            admission: CallAdmission::default(),
            awaits_leader: None,
            is_to_poll: false,
            check_due: None,
            locked_on: None,
            timer: StageTimer::start(RequestStage::Admission, now),
            bulk: 0,
        }
    }

    /// The queues and the copies have caps of their own, so that they shut out nobody else.
    fn has_memory_for(&self, bulk: usize) -> bool {
        let tuning = &self.context.tuning;
        let too_large = bulk > 0 && self.bulk > 0 && self.bulk + bulk > tuning.max_request_bytes;
        !too_large
            // mutant: cap_requests
            && self.calls.len() + self.read_batches.len() - self.admission.queued()
                < tuning.max_requests
    }

    /// The requests with these tickets were let in under rights that may be gone. They ask no shard
    /// for anything more, and end as they would at their deadline. What they have sent may finish.
    pub fn revoke(&mut self, is_revoked: impl Fn(Ticket) -> bool) {
        // mutant: batch_revoked
        self.promote_all_reads();
        for (_, call) in &mut self.calls {
            call.is_revoked |= is_revoked(call.ticket);
        }
    }

    /// A recovery is about to list this attempt as not applied. Returns whether nothing that this
    /// coordinator does or says from now on can make that untrue.
    pub fn give_up(&mut self, Doubt { attempt, will_be_asked }: Doubt) -> bool {
        !self.current.contains_key(&attempt.into())
            && self.context.recent_attempts.give_up(attempt, will_be_asked)
    }

    /// The commit of which this coordinator would tell a survivor's intent, if it ever would.
    /// There is no answer while the attempt is running.
    pub fn known_commit(&mut self, intent: RevivedIntent) -> Option<Option<Commit>> {
        let RevivedIntent { attempt, participant } = intent;
        if self.give_up(Doubt { attempt, will_be_asked: true }) {
            return Some(None);
        }
        match self.context.recent_attempts.status(attempt, participant)? {
            Status::Committed(commit) => Some(Some(commit)),
            _ => None,
        }
    }

    /// The process on `node` seems to have ended, so its shards' next leaders are sought at once.
    pub fn note_exit(&mut self, node: NodeId, now: Instant) {
        let TaskContext { routes, effects, .. } = &mut self.context;
        for shard in (0..routes.shards()).map(GroupId) {
            if routes.leader(shard) == Some(node) {
                routes.not_leading(shard, node, None, now, effects);
                self.next_sweep = now;
            }
        }
    }

    /// This node's replica of the shard has a new leader. If it has none, a write asks before it starts.
    pub fn note_local_leader(&mut self, shard: GroupId, leader: Option<NodeId>) {
        self.context.routes.note_local_leader(shard, leader);
    }

    /// Lets time pass: resends, gives up, and sheds the requests that have queued for too long.
    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if now < self.next_sweep {
            return;
        }
        self.context.renew_pins(now);
        self.context.download.expire(now);
        let TaskContext { routes, recent_attempts, tuning, effects, .. } = &mut self.context;
        self.next_sweep = now + tuning.sweep_interval;
        routes.sweep(now, tuning, effects);
        recent_attempts.trim(routes, tuning, now);
        self.sweep_read_batches(clock);

        for (index, serial) in std::mem::take(&mut self.to_poll) {
            let Some(call) = self.calls.get_mut(index).filter(|it| it.serial == serial) else {
                continue;
            };
            call.is_to_poll = false;
            self.release_idle_permits(index, now);
            self.drive(index, None, clock);
        }
        self.start_admitted(clock);
        self.sweep_queues(clock);
        self.start_admitted(clock);
        self.check_racers_by_age(clock);
    }

    /// When [`Coordinator::tick`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        let busy = self.in_flight() > 0
            || !self.read_batches.is_idle()
            || !self.context.routes.is_idle()
            || !self.is_admission_idle();
        let dues = self.context.pins.values().copied().chain(self.context.download.deadline());
        busy.then_some(self.next_sweep).or_else(|| Some(dues.min()?.max(self.next_sweep)))
    }

    /// Where to send one shard's message to another. Nowhere, while that one is sought in vain.
    ///
    /// A `routine` message causes no leader ping. In a large fleet nearly every one would, and if it is
    /// lost, the next copy is not routine.
    pub fn route(&mut self, slot: Slot, routine: bool, clock: &Clock) -> Option<Address> {
        let TaskContext { routes, tuning, effects, .. } = &mut self.context;
        routes.directory.as_ref()?;
        let shard = routes.slots.owner(slot);
        if !routine {
            routes.reach(shard, Duration::MAX, clock.now(), effects);
        }
        if routes.leader(shard).is_none() && routes.silence(shard, clock.now()) >= tuning.ping_delay
        {
            return None;
        }
        if routine { routes.guess(shard) } else { Some(routes.address(shard, clock.now())?.0) }
    }

    /// The shard's leader, if it has been heard from lately. If not, it is pinged.
    pub fn leader(&mut self, shard: GroupId, now: Instant) -> Option<NodeId> {
        self.context.reach_recently_heard(shard, now).then(|| self.context.routes.leader(shard))?
    }

    /// The shard's leader, if it was heard from within `recently`. It asks nobody.
    pub fn recent_leader(
        &self,
        shard: GroupId,
        recently: Duration,
        now: Instant,
    ) -> Option<NodeId> {
        self.context.routes.heard_within(shard, recently, now)
    }

    /// For how long the shard has been wanted and has not answered.
    pub fn silence(&self, shard: GroupId, now: Instant) -> Duration {
        self.context.routes.silence(shard, now)
    }

    /// Takes the messages, answers and events that have been produced since the last call.
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.context.effects.drain(..)
    }

    /// The totals since the start.
    pub fn counters(&self) -> Counters {
        self.context.counters
    }

    /// How many requests have yet to be answered.
    pub fn in_flight(&self) -> usize {
        self.calls.len() + self.read_batches.len() + self.joined
    }

    /// Those that were sent again and share the call of an earlier copy, so that they hold no steps.
    pub fn joined_copies(&self) -> impl Iterator<Item = Ticket> {
        self.calls.iter().flat_map(|(_, call)| &call.copies).map(|&(ticket, _)| ticket)
    }

    /// The keys that shards have lately called hot, hottest first, with their requests a second.
    pub fn hot_keys(&self, now: Instant) -> Vec<(Blob, u32)> {
        self.context.hot_keys.hottest(now, self.context.tuning.hot_key_ttl)
    }

    /// Hands a call its reply, if there is one, and runs its task until it must wait or has an
    /// answer.
    fn drive(&mut self, index: usize, reply: Option<(GroupId, ToCoordinator)>, clock: &mut Clock) {
        let (task, context) = (&mut self.calls[index].task, &mut self.context);

        // 1. The task takes the reply, which may already end it.
        let progress = reply.and_then(|(shard, reply)| {
            let _activity = task.enter();
            task.receive(shard, reply, context, clock)
        });

        // 2. A false guard or a commit may decide the fate of calls that are queued for the same
        //    key.
        self.check_racers(index, progress.as_ref(), clock);

        // 3. The task is polled for what follows.
        self.proceed(index, progress, clock);
    }

    /// Acts on a task's progress, and polls it for more, until it must wait or has an answer.
    fn proceed(&mut self, index: usize, mut progress: Option<Progress>, clock: &mut Clock) {
        loop {
            let next = progress.take().unwrap_or_else(|| self.poll(index, clock));
            // A task that is not going on with its attempt gives up its place in any queue.
            if !matches!(next, Progress::Waiting | Progress::AwaitingMajority(_)) {
                self.suspend_admission(index, clock.now());
            }
            match next {
                Progress::Done(answer) => {
                    // mutant: copies_reread
                    if matches!(answer, Answer::Final(_) | Answer::IdReused) {
                        self.reread_for_copies(index, clock);
                    }
                    return self.finish(index, answer, clock.now());
                }
                Progress::Finalizing(request) => self.calls[index].task = Task::finalize(*request),
                Progress::Committed => {
                    let admission = std::mem::take(&mut self.calls[index].admission);
                    self.end_admission(admission, true, clock.now());
                }
                Progress::Waiting => break,
                Progress::AwaitingMajority(shard) => break self.await_leader(index, shard),
                Progress::Retrying => progress = self.admit_retry(index, clock),
                Progress::NeedsPermit(resource, weight) => {
                    progress = self.admit_large(index, (resource, weight), clock);
                }
                Progress::AwaitingLeader(shard)
                    if self.may_wait_for_leader(index, shard, clock.now()) =>
                {
                    break self.await_leader(index, shard);
                }
                Progress::AwaitingLeader(shard) => {
                    let error = self.error_for_giving_up_on(shard, clock.now());
                    progress = Some(self.calls[index].task.refuse(error, &self.context));
                }
            }
        }

        // The call is waiting, for a reply, a leader, a permit or a timer.
        self.keep_track_of(index);
        self.calls[index].note_stage(clock.now());
    }

    fn poll(&mut self, index: usize, clock: &mut Clock) -> Progress {
        CpuCost::CoordinatorPoll.count();
        if self.calls[index].admission.is_queued() {
            return Progress::Waiting;
        }
        let (call, context) = (&mut self.calls[index], &mut self.context);
        let _activity = call.task.enter();
        let deadline = Deadline::after(call.submitted, &context.tuning);
        let has_permit = call.admission.has_large_permit();
        let deadline = if call.is_revoked { deadline.cut_short(clock.now()) } else { deadline };
        let earlier_effects = context.effects.len();
        let progress = call.task.poll(deadline, has_permit, context, clock);
        if call.is_revoked {
            // A task repeats a message for as long as it awaits the reply. Any message may be lost.
            let asks = |effect: &mut Effect| matches!(effect, Effect::Send { message, .. } if message.needs_rights());
            context.effects.extract_if(earlier_effects.., asks).for_each(drop);
        }
        // It would be granted the permit and polled again, without end.
        let asks_again = has_permit && matches!(progress, Progress::NeedsPermit(..));
        assert!(!asks_again, "a task asks for the permit that it has");
        progress
    }

    fn may_wait_for_leader(&self, index: usize, shard: GroupId, now: Instant) -> bool {
        let (tuning, age) = (&self.context.tuning, now - self.calls[index].submitted);
        // Even a shard that has long been silent gets one ping's chance to be back.
        let is_out = self.is_in_outage(shard, now) && age >= tuning.ping_timeout();
        // A receipt that may have been stored is seen through, since a transfer of leadership is no fault.
        let call = &self.calls[index];
        let is_in_doubt = matches!(&call.task, Task::FinalizeOutcome(task) if task.is_in_doubt());
        !Deadline::after(call.submitted, tuning).ends_task(is_in_doubt, now) && !is_out
    }

    fn is_in_outage(&self, shard: GroupId, now: Instant) -> bool {
        self.context.routes.silence(shard, now) >= self.context.tuning.outage_timeout()
    }

    fn outages(&self, now: Instant) -> Outages {
        let TaskContext { routes, tuning, .. } = &self.context;
        let shards = routes.shards();
        let silent = (0..shards)
            .map(GroupId)
            .filter(|&shard| routes.silence(shard, now) >= tuning.ping_delay);
        let (lost, suspected) = silent.partition(|&shard| self.is_in_outage(shard, now));
        Outages { slots: routes.slots.clone(), lost, suspected }
    }

    /// A shorter silence than an outage may be a long turn or an election, and shows no lost majority.
    fn error_for_giving_up_on(&self, shard: GroupId, now: Instant) -> Answer {
        let TaskContext { routes, tuning, .. } = &self.context;
        // A ping waits for turns of the leader, a follower and this worker, one after another.
        let factor = if routes.has_long_turns(shard, now) { 2 } else { 1 };
        let is_lost = routes.silence(shard, now) >= factor * tuning.outage_timeout();
        if is_lost { Answer::Unavailable } else { Answer::Overloaded }
    }

    fn await_leader(&mut self, index: usize, shard: GroupId) {
        let call = &mut self.calls[index];
        if call.awaits_leader.replace(shard) != Some(shard) {
            self.awaiting_leader[usize::from(shard.0)].push((index, call.serial));
        }
    }

    /// Makes sure that replies and sweeps will find a call that is waiting.
    fn keep_track_of(&mut self, index: usize) {
        let needs_polling = !self.calls[index].admission.is_queued();
        let call = &mut self.calls[index];
        let current = call.task.current();
        if current != call.current {
            call.locked_on = None;
            if let Some(old) = std::mem::replace(&mut call.current, current) {
                self.current.remove(&old);
            }
            self.current.extend(current.map(|id| (id, index)));
        }
        if needs_polling && !std::mem::replace(&mut call.is_to_poll, true) {
            self.to_poll.push((index, call.serial));
        }
    }

    /// A call's outcome may have been read before its copies arrived, and the ID may have expired in
    /// between. So the copies share one more read of the receipt, which no later copy can join.
    fn reread_for_copies(&mut self, index: usize, clock: &mut Clock) {
        let Call { copies, id: Some((id, fingerprint)), .. } = &mut self.calls[index] else {
            return;
        };
        let Some(earliest) = (0..copies.len()).min_by_key(|&copy| copies[copy].1) else { return };
        let (ticket, submitted) = copies.remove(earliest);
        let copies = std::mem::take(copies);
        let request =
            OutcomeRequest::for_id(id.clone(), Purpose::Reread, &self.context.routes.slots);
        let request = OutcomeRequest { fingerprint: Some(*fingerprint), ..request };
        self.joined -= 1;
        let call = self.new_call(ticket, submitted, Task::finalize(request), clock.now());
        let index = self.calls.insert(Call { copies, is_reread: true, ..call });
        self.proceed(index, None, clock);
    }

    /// Answers a call and its copies, and removes every trace of it.
    fn finish(&mut self, index: usize, answer: Answer, now: Instant) {
        self.report_if_contended(index, now);
        self.report_if_slow(index, now);
        let call = self.calls.remove(index);
        let has_run =
            matches!(answer, Answer::Snapshot { .. } | Answer::Final(Outcome::Committed { .. }));
        self.end_admission(call.admission, has_run, now);
        if let Some(id) = call.current {
            self.current.remove(&id);
        }
        if let Some(id) = call.id
            && let Entry::Occupied(first) = self.by_id.entry(id)
            && *first.get() == index
        {
            first.remove();
        }
        if let Some(shard) = call.awaits_leader {
            // Its entry is left for the next answer to clear away, unless that is long in coming.
            let (waiting, calls) = (&mut self.awaiting_leader[usize::from(shard.0)], &self.calls);
            if waiting.len() > 2 * calls.len() + 64 {
                waiting.retain(|&(at, serial)| calls.get(at).is_some_and(|it| it.serial == serial));
            }
        }
        let (counters, age) = (&mut self.context.counters, now - call.submitted);
        match call.task {
            Task::Read(_) | Task::KeyScan(_) => counters.read_latency.record(age),
            Task::Write(_) | Task::FinalizeOutcome(_) => counters.write_latency.record(age),
            Task::Broadcast(task) => task.note_end(&answer, &mut self.context.download, now),
        }
        self.bulk -= call.bulk;
        self.joined -= call.copies.len();
        for (ticket, _) in call.copies {
            self.context.effects.push(Effect::Joined(ticket));
            self.context.answer_copy(ticket, answer.clone());
        }
        if call.is_reread {
            self.context.answer_copy(call.ticket, answer);
        } else {
            self.context.answer(call.ticket, answer);
        }
    }
}

/// Whether it would give a shard an entry that no client could have stored there. A shard does not
/// know which slots are its own.
fn is_invalid_fill(request: &Request, slots: &SlotMap) -> bool {
    let Request::Control { shard, control: ControlRequest::Restore(_, phase) } = request else {
        return false;
    };
    let is_only = |home| shard.map_or(slots.shard_count() == 1, |asked| asked == home);
    let (all, items) = phase.contents();
    !all.iter().all(|entry| entry.is_valid() && is_only(slots.owner(entry.slot())))
        || !items.iter().all(|item| item.is_valid() && is_only(slots.owner_of_key(item.name())))
}

/// What a request counts for against `max_request_bytes`.
fn bulk_of(request: &Request) -> usize {
    let bytes = match request {
        Request::Read(steps)
        | Request::MergedRead(steps)
        | Request::MergedWrite { steps, .. }
        | Request::ReadPinned(_, steps) => memory_of(steps),
        Request::Write { steps, idempotency_key } => {
            memory_of(steps) + idempotency_key.as_ref().map_or(0, |it| it.memo.len())
        }
        Request::Abort { idempotency_key, .. } => idempotency_key.memo.len(),
        Request::Control { control, .. } => {
            codec::encoded_size(control)
                + match control {
                    ControlRequest::Restore(_, phase) => {
                        let (entries, items) = phase.contents();
                        size_of_val(entries) + size_of_val(items)
                    }
                    ControlRequest::Read(_, steps) | ControlRequest::ReadIfSmall(_, steps) => {
                        size_of_val(&steps[..])
                    }
                    _ => 0,
                }
        }
        _ => 0,
    };
    if bytes > SMALL_REQUEST { bytes } else { 0 }
}

/// Steps hold what they compare, as well as what they write.
fn memory_of(steps: &Steps) -> usize {
    steps.len() * size_of::<Step>() + steps.weight().max(steps.as_bytes().len() - 16 * steps.len())
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        request::IdempotencyKey,
        step::{Op, ReadOp, Reason, StepError, Test},
    };

    use super::*;

    #[test]
    fn a_request_counts_for_the_bytes_that_it_compares_and_those_of_its_memo() {
        let long = Blob::new(&[0; 30_000]);
        let steps = |op| vec![Step { key: "k".into(), op, position: 1, answered: false }];
        let guard = |test| steps(Op::Guard { field: None, test });
        let key = IdempotencyKey { id: "id".into(), fingerprint: 0, memo: long.clone() };
        let fault = StepError { reason: Reason::TooLarge, position: 0 };
        let requests = [
            Request::Write {
                steps: guard(Test::Equal(long.clone())).into(),
                idempotency_key: None,
            },
            Request::Write {
                steps: guard(Test::NotEqual(long.clone())).into(),
                idempotency_key: None,
            },
            Request::Read(steps(Op::ReadOp(ReadOp::IsMember(long.clone()))).into()),
            Request::Write {
                steps: guard(Test::Exists).into(),
                idempotency_key: Some(key.clone()),
            },
            Request::Abort { idempotency_key: key, fault },
        ];
        assert_eq!(requests.map(|request| bulk_of(&request) >= long.len()), [true; 5]);
    }
}
