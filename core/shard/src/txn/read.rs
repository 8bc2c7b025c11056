//! Snapshot reads.
//!
//! A read raises the clock to its timestamp, so whatever prepares here afterwards commits later.
//! It waits for each intent that is already here until that is resolved, or is looked up and found
//! undecided. The reply also names the newest commit on the keys, so that a coordinator whose
//! clock is behind reads again and misses nothing that was acknowledged.
//!
//! Only that needs a leader that still leads, and news of every intent. The second pass wants just
//! the values at its timestamp, which the logged read-timestamp bound lets even a deposed leader vouch for.

use tallyport_model::{
    Address, Clock, Instant, Timestamp,
    activity::Action,
    coverage,
    cpu_cost::CpuCost,
    protocol::{Confirmation, LeaderAck, ReadPass, ReadResult, Refusal, RequestId, ToCoordinator},
    step::{Output, Step, UnixMillis},
};

use crate::{
    Effect, Leader,
    eval::plan::{Limits, Plan, RequestOutputs},
    ids::RoundId,
    keyspace::{
        expiry::Arrival,
        steps::{self, keyspace_ops},
        sweep::Sweep,
    },
    locks::{LockId, Mode},
    mvcc::{cache::BlockedRequest, census::ReadPoint, header::Value},
    row_keys::Space,
    txn::context::txn_context,
};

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
    fn required_ack(&self) -> Option<LeaderAck> {
        match self.confirmation {
            Confirmation::AckRequired(ack) => Some(ack),
            Confirmation::ReadIndex | Confirmation::FollowerAsked(_) => None,
        }
    }
}

pub struct Reader {
    request: ReadRequest,
    plan: Plan,
    /// The round that confirms this leader, if one is needed.
    round: RoundId,
    arrival: Arrival,
    /// See [`ReadPoint::expired_through`].
    expired_through: Option<UnixMillis>,
    loads: usize,
    /// Set once it has met the intents. It waits for those that could commit at or below this. In a
    /// first pass that is the clock when it met them, which is above all that is known of any.
    position: Option<Timestamp>,
    /// The locks that it met, and how many of them still hold it up.
    locks: Vec<LockId>,
    blocked_by: usize,
}

impl Leader {
    pub(crate) fn read(&mut self, mut request: ReadRequest, steps: Vec<Step>, clock: &mut Clock) {
        if self.readers.contains_key(&request.request_id) {
            return;
        }
        let plan = Plan::new(steps, None, &mut self.cache);
        let (position, locks) = (None, Vec::new());
        // A second pass must not need a round, and its first has seen to the time.
        let (arrival, expired_through) = match request.pass {
            ReadPass::Second => (Arrival::By(clock.wall_limit()), None),
            ReadPass::Expiring(time) => {
                request.pass = ReadPass::Second;
                (Arrival::By(time.saturating_add(1)), Some(time))
            }
            _ => (self.arrival_from(request.from, clock), None),
        };
        let mut reader = Reader {
            request,
            plan,
            round: RoundId::NONE,
            arrival,
            expired_through,
            loads: 0,
            position,
            locks,
            blocked_by: 0,
        };
        if self.readers.len() + self.outbox.unconfirmed() >= self.tuning.max_parked {
            coverage::reached("a shard is too busy to read");
            return self.refuse_read(reader, Refusal::Busy);
        }
        if self.restoration.shuts_shard(clock.now()) {
            return self.refuse_read(reader, Refusal::Blocked);
        }
        self.counters.reads += 1;
        // Asked for now, so that it is over by the time that any intents have been explained.
        if reader.request.required_ack().is_none() && reader.request.pass != ReadPass::Second {
            reader.round = self.outbox.ask_for_round();
        }
        self.serve(reader, clock);
    }

    /// Takes a read as far as it can go: to its reply, or back among the parked.
    fn serve(&mut self, mut reader: Reader, clock: &mut Clock) {
        let _activity =
            reader.plan.enter(Action::Read, reader.request.request_id.to_attempt(), None);
        CpuCost::ShardAttempt.count();

        // Load its keys. If it must wait for them or for a later turn, it starts again from the top.
        let room = if reader.request.large { usize::MAX } else { self.tuning.large };
        let blocked_request = BlockedRequest::Reader(reader.request.request_id);
        let is_tried = reader.plan.is_tried_to_load();
        if is_tried
            && self.turn_budget.defer_if_spent(blocked_request, &mut self.cache.cost, clock.now())
        {
            self.readers.insert(reader.request.request_id, Reader { loads: 1, ..reader });
            return;
        }
        let (limits, arrival) = (Limits::Read { room }, &mut reader.arrival);
        match self.load_and_expire(&mut reader.plan, blocked_request, limits, arrival, clock) {
            Ok(loads) => reader.loads = loads,
            Err(refusal) => return self.refuse_read(reader, refusal),
        }
        if reader.expired_through.is_some()
            && self.refusal_for_overdue_key(&reader.plan, clock) == Some(Refusal::Blocked)
        {
            return self.refuse_read(reader, Refusal::Blocked);
        }
        let mut swept = None;
        if reader.loads == 0 {
            let (arrival, through) = (&mut reader.arrival, reader.expired_through);
            match self.sweep_for(&reader.plan, blocked_request, arrival, through, clock) {
                Sweep::UnderWay => reader.loads = 1,
                Sweep::Done(time) => swept = time,
            }
        }
        if reader.loads == 0 && !is_tried {
            reader.loads = self
                .turn_budget
                .defer_if_spent(blocked_request, &mut self.cache.cost, clock.now())
                .into();
        }

        // Once in each pass, raise the clock and find the intents that could commit below the read.
        if reader.loads == 0 && reader.position.is_none() {
            clock.observe(reader.request.at);
            if matches!(reader.request.pass, ReadPass::Alone | ReadPass::GuardCheck) {
                reader.request.at = clock.reading();
            }
            let position = match reader.request.pass {
                ReadPass::Second | ReadPass::Expiring(_) => reader.request.at,
                ReadPass::GuardCheck => Timestamp(0),
                ReadPass::Alone | ReadPass::First => clock.issue(),
            };
            self.outbox.note_read(position);
            let blocking = self.locks_blocking(&reader.plan, position);
            if self.has_stuck_writer(&blocking) {
                coverage::reached("a read meets a stuck intent");
                return self.refuse_read(reader, Refusal::Blocked);
            }
            self.wait_for_writers(&mut reader, position, blocking, clock.now());
        }
        if reader.loads + reader.blocked_by > 0 {
            self.readers.insert(reader.request.request_id, reader);
            return;
        }

        // Find the newest commit on its keys. A read of one shard needs no coordinator to read again.
        let versions = reader.plan.keys().map(|id| self.cache[id].version);
        let spans_shard = keyspace_ops(&reader.plan.steps).next().is_some();
        let of_any_key = spans_shard.then(|| self.cache.census.highest());
        let mut newest = versions.chain(of_any_key).max().unwrap_or_default();
        match reader.request.pass {
            ReadPass::Alone if newest > reader.request.at => {
                coverage::reached("a lone shard makes a read's second pass itself");
                (reader.request.pass, reader.request.at, reader.position) =
                    (ReadPass::Second, newest, None);
                return self.serve(reader, clock);
            }
            ReadPass::Second | ReadPass::Expiring(_) => newest = newest.min(reader.request.at),
            ReadPass::Alone | ReadPass::First | ReadPass::GuardCheck => {}
        }

        // Evaluate the snapshot. The reply waits for its round, and for the log to commit what it saw.
        if let Some(expected) = reader.plan.excess().filter(|&it| it > room) {
            return self.ask_for_room(reader, expected);
        }
        let point = ReadPoint { at: reader.request.at, expired_through: reader.expired_through };
        let mut outputs = reader.plan.read(point, &self.cache);
        if let (ReadPass::GuardCheck, Some(outputs)) = (reader.request.pass, &mut outputs) {
            self.hide_unsettled(&reader.plan, outputs);
        }
        let bytes = outputs.as_ref().map_or(0, RequestOutputs::size);
        if bytes > room {
            return self.ask_for_room(reader, bytes);
        }
        let required_ack = reader.request.required_ack();
        let Reader { request: ReadRequest { from, request_id, at, .. }, plan, round, .. } = reader;
        let outputs = outputs.map(RequestOutputs::into_reply);
        let lifetimes = steps::lifetimes(&plan, point, swept, &self.cache, clock);
        let reading = ReadResult { at, newest, outputs, lifetimes, required_ack };
        let max_read_ts = self.txn_records.cover(at, &self.tuning, &mut self.outbox);
        let certain_after = match spans_shard {
            true if self.entry_size().bytes > 0 => self.outbox.open_batch(),
            true => self.outbox.open_batch().previous(),
            false => plan.certain_after(&self.cache),
        };
        let batch = max_read_ts.max(certain_after);
        let message = ToCoordinator::Read { request_id, result: Ok(reading) };
        self.outbox.send_after_round(round, batch, Effect::Reply { to: from, message });
        plan.finish(&mut self.cache);
    }

    fn ask_for_room(&mut self, reader: Reader, bytes: usize) {
        coverage::reached("a reply needs room");
        self.refuse_read(reader, Refusal::Large { bytes: bytes.try_into().unwrap_or(u32::MAX) });
    }

    /// Hides what a guard check found on the keys that an intent may have changed already.
    fn hide_unsettled(&self, plan: &Plan, outputs: &mut RequestOutputs) {
        for (index, step, key) in plan.answered_steps() {
            if self.locks.pending_write(key, step.op.field()).is_some() {
                outputs[index] = Output::Nil;
            }
        }
    }

    /// The locks on what the plan reads whose holders could commit at or below `position`. An
    /// intent whose `Prepared` is still in the outbox is not among them, because the outbox will see
    /// to it that the attempt commits after this read.
    fn locks_blocking(&self, plan: &Plan, position: Timestamp) -> Vec<LockId> {
        let steps = plan.steps_with_keys();
        let written =
            steps.filter_map(|(step, key)| self.locks.pending_write(key, step.op.field()));
        let blocks = |id: &LockId| self.locks.get(id).is_some_and(|it| it.blocks_reader(position));
        let mut blocking: Vec<_> = written.filter(blocks).collect();
        if keyspace_ops(&plan.steps).next().is_some() {
            blocking.extend(self.keys_in_doubt(plan).filter(blocks));
        }
        // A request may name one counter many thousands of times.
        blocking.sort_unstable();
        blocking.dedup();
        blocking
    }

    /// The keys that an intent may create or delete, and that the plan counts or lists.
    fn keys_in_doubt(&self, plan: &Plan) -> impl Iterator<Item = LockId> {
        let ops: Vec<_> = keyspace_ops(&plan.steps).collect();
        let requests = self.intents.values().flat_map(|intent| &intent.requests);
        let in_doubt = requests.filter(move |request| {
            let (id, key) = (request.lock.key, &self.cache[request.lock.key]);
            let only_adds = matches!(request.mode, Mode::Add | Mode::Delegated);
            request.lock.field.is_none()
                && key.space == Space::Data
                && !(only_adds && key.value != Value::Missing)
                && ops.iter().any(|&op| steps::covers(op, id, &self.cache))
        });
        in_doubt.map(|request| request.lock.clone())
    }

    fn has_stuck_writer(&self, locks: &[LockId]) -> bool {
        locks.iter().filter_map(|id| self.locks.get(id)).any(|it| it.has_stuck_holder(Mode::Read))
    }

    fn wait_for_writers(
        &mut self,
        reader: &mut Reader,
        position: Timestamp,
        locks: Vec<LockId>,
        now: Instant,
    ) {
        let request_id = reader.request.request_id;
        for id in &locks {
            self.locks.get_mut(id).expect("it is held").add_reader(position, request_id);
        }
        if !locks.is_empty() {
            self.lookups_due.push_back((now + self.tuning.lookup_delay, request_id));
        }
        reader.position = Some(position);
        reader.blocked_by = locks.len();
        reader.locks = locks;
    }

    /// No Resolve has come in time for this reader, so the anchors are asked.
    pub(crate) fn look_up_for_reader(&mut self, request_id: RequestId, clock: &Clock) {
        let Some(reader) = self.readers.get(&request_id).filter(|it| it.blocked_by > 0) else {
            return;
        };
        let position = reader.position.expect("a reader that is blocked has a position");
        let contended = reader.locks.iter().find_map(|id| self.contention(id, clock.now()));
        let message = ToCoordinator::Waiting { request_id, contended };
        self.outbox.send(Effect::Reply { to: reader.request.from, message });

        let mut writers = Vec::new();
        for id in &reader.locks {
            let lock = self.locks.get_mut(id).filter(|lock| lock.blocks_reader(position));
            writers.extend(lock.into_iter().flat_map(|it| it.take_writers_to_look_up(position)));
        }
        for attempt in writers {
            self.intents.look_up(attempt, clock, txn_context!(self));
        }
    }

    /// One of the locks that a reader met is no longer in its way.
    pub(crate) fn unblock_reader(
        &mut self,
        request_id: RequestId,
        position: Timestamp,
        clock: &mut Clock,
    ) {
        let reader = self.readers.get_mut(&request_id).expect("a reader leaves its locks' queues");
        assert_eq!(reader.position, Some(position));
        reader.blocked_by -= 1;
        self.resume(request_id, clock);
    }

    pub(crate) fn reader_loaded(&mut self, request_id: RequestId, clock: &mut Clock) {
        if let Some(reader) = self.readers.get_mut(&request_id) {
            reader.loads = reader.loads.saturating_sub(1);
            self.resume(request_id, clock);
        }
    }

    fn resume(&mut self, request_id: RequestId, clock: &mut Clock) {
        if self.readers.get(&request_id).is_some_and(|reader| reader.loads + reader.blocked_by == 0)
        {
            let reader = self.readers.remove(&request_id).expect("it was just found");
            self.serve(reader, clock);
        }
    }

    pub(crate) fn sweep_readers(&mut self, now: Instant) {
        if self.readers.is_empty() {
            return;
        }
        let is_hopeless = |reader: &Reader| {
            reader.request.deadline <= now
                || reader.blocked_by > 0 && self.has_stuck_writer(&reader.locks)
        };
        let hopeless = self.readers.iter().filter(|(_, reader)| is_hopeless(reader));
        for request_id in hopeless.map(|(request_id, _)| *request_id).collect::<Vec<_>>() {
            let reader = self.readers.remove(&request_id).expect("it was just found");
            // A read that came with little time left may run out behind a writer that is healthy.
            let is_stuck = reader.blocked_by > 0 && self.has_stuck_writer(&reader.locks);
            let refusal = if is_stuck { Refusal::Blocked } else { Refusal::Busy };
            for id in &reader.locks {
                self.locks.remove_reader(id, reader.position.unwrap_or_default(), request_id);
            }
            self.refuse_read(reader, refusal);
        }
    }

    fn refuse_read(&mut self, reader: Reader, refusal: Refusal) {
        let message =
            ToCoordinator::Read { request_id: reader.request.request_id, result: Err(refusal) };
        self.outbox.send(Effect::Reply { to: reader.request.from, message });
        reader.plan.finish(&mut self.cache);
    }
}
