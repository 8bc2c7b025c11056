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
    Clock, Timestamp,
    activity::Action,
    coverage,
    cpu_cost::CpuCost,
    protocol::{ReadPass, ReadResult, Refusal, RequestId, ToCoordinator},
    step::{Step, UnixMillis},
};

use super::{
    context::txn_context,
    readers::{self, ReadRequest, Reader},
};
use crate::{
    Leader,
    context::context,
    eval::plan::{Limits, Plan, RequestOutputs},
    ids::RoundId,
    keyspace::{
        clocks::{Arrival, Arrived, expiry_times},
        expiry, lifetimes,
        steps::keyspace_ops,
    },
    mvcc::{cache::BlockedRequest, census::ReadPoint},
    outbox::Letter,
    wait::{Halt, Wait},
};

impl Leader {
    pub(crate) fn read(&mut self, mut request: ReadRequest, steps: Vec<Step>, clock: &mut Clock) {
        if self.readers.contains(&request.request_id) {
            return;
        }
        let plan = Plan::new(steps, None, &mut self.cache);
        // A second pass must not need a round, and its first has seen to the time.
        let (arrival, expired_through) = match request.pass {
            ReadPass::Second => (Arrival::By(clock.wall_limit()), None),
            ReadPass::Expiring(time) => {
                request.pass = ReadPass::Second;
                (Arrival::By(time.saturating_add(1)), Some(time))
            }
            _ => (self.arrival_of(request.from, clock), None),
        };
        let mut reader = Reader::new(request, plan, arrival, expired_through);
        if self.is_too_busy_to_read() {
            coverage::reached("a shard is too busy to read");
            return reader.refuse(Refusal::Busy, txn_context!(self));
        }
        if self.restoration.shuts_shard(clock.now()) {
            return reader.refuse(Refusal::Blocked, txn_context!(self));
        }
        self.counters.reads += 1;
        // Asked for now, so that it is over by the time that any intents have been explained.
        reader.round = self.round_for_read(&reader.request);
        self.serve(reader, clock);
    }

    /// The round that is to show that this leader still leads, if the read needs one.
    #[inline]
    pub(super) fn round_for_read(&mut self, request: &ReadRequest) -> RoundId {
        // mutant: confirm_leader
        if request.required_ack().is_none() && request.pass != ReadPass::Second {
            return self.round_for_request();
        }
        RoundId::NONE
    }

    #[inline]
    pub(super) fn is_too_busy_to_read(&self) -> bool {
        // mutant: cap_reads
        self.readers.len() + self.outbox.unconfirmed() >= self.tuning.max_parked
    }

    /// Loads its keys, and sees that expiry and the turn are ready for it. If it counts keys and any may
    /// expire, none does before the time that is returned.
    #[inline]
    fn load_reader(
        &mut self,
        reader: &mut Reader,
        room: usize,
        clock: &mut Clock,
    ) -> Result<Option<UnixMillis>, Halt> {
        let (name, now) = (BlockedRequest::Reader(reader.request.request_id), clock.now());
        let is_tried = reader.plan.is_tried_to_load();
        if is_tried {
            self.turn_budget.defer_if_spent(name, &mut self.cache.cost, now)?;
        }
        let request = &mut Arrived { name, plan: &mut reader.plan, arrival: &mut reader.arrival };
        let loaded = self.load_and_expire(request, Limits::Read { room }, clock);
        let through = reader.expired_through;
        let refusal =
            || expiry::refusal_for_overdue_key(request.plan, &self.cache, &self.locks, clock);
        if through.is_some() && refusal() == Some(Refusal::Blocked) {
            return Err(Refusal::Blocked.into());
        }
        loaded?;
        self.await_held_expiries(request, reader.request.pass, clock)?;
        let polled = &mut self.polled;
        let swept =
            self.expirer.sweep_for(request, through, polled, &self.jobs, clock, context!(self))?;
        if !is_tried {
            self.turn_budget.defer_if_spent(name, &mut self.cache.cost, now)?;
        }
        Ok(swept)
    }

    /// Parks a read while an overdue key's deletion waits for a transaction, which may yet give that key
    /// a new life. Nothing else says whether the key is there.
    #[inline]
    fn await_held_expiries(
        &mut self,
        request: &Arrived,
        pass: ReadPass,
        clock: &Clock,
    ) -> Result<(), Halt> {
        let (plan, cache) = (&*request.plan, &self.cache);
        let Some(mut refusal) = expiry::refusal_for_overdue_key(plan, cache, &self.locks, clock)
        else {
            return Ok(());
        };
        if self.gate.is_held(&self.intents) {
            coverage::reached("a read waits for a key that a closed gate keeps from expiring");
            // mutant: gate_hides_overdue
            refusal = self.gate.refusal(&self.intents);
        } else {
            // Only a time that had passed when the read came counts, so a later pass has none.
            let passed = match *request.arrival {
                Arrival::By(time) => time.min(clock.wall_reached()),
                _ => clock.wall_reached(),
            };
            let is_first = matches!(pass, ReadPass::First | ReadPass::Alone);
            // mutant: intent_hides_overdue
            if !is_first || expiry_times(plan, cache).all(|at| at >= passed) {
                return Ok(());
            }
            coverage::reached("a read waits for a key that an intent keeps from expiring");
        }
        if refusal == Refusal::Blocked {
            return Err(refusal.into());
        }
        self.polled.add(request.name, clock.now());
        Err(Wait::Expiry.into())
    }

    /// Takes a read as far as it can go: to its reply, or back among the parked.
    fn serve(&mut self, mut reader: Reader, clock: &mut Clock) {
        let _activity =
            reader.plan.enter(Action::Read, reader.request.request_id.to_attempt(), None);
        CpuCost::ShardAttempt.count();

        if reader.awaits_merges && self.is_merging_any(reader.plan.data_keys()) {
            return self.await_merges(reader, clock);
        }
        // If it must wait for its keys or for a later turn, it starts again from the top.
        let room = if reader.request.large { usize::MAX } else { self.tuning.large };
        let swept = match self.load_reader(&mut reader, room, clock) {
            Ok(swept) => swept,
            Err(Halt::Wait(wait)) => {
                reader.wait = Some(wait);
                return self.readers.park(reader);
            }
            Err(Halt::Refuse(refusal)) => return reader.refuse(refusal, txn_context!(self)),
        };
        if reader.position.is_none()
            && let Err(refusal) =
                self.readers.meet_intents(&mut reader, &self.intents, clock, txn_context!(self))
        {
            return reader.refuse(refusal, txn_context!(self));
        }
        if !reader.is_ready() {
            return self.readers.park(reader);
        }

        // Find the newest commit on its keys. A read of one shard needs no coordinator to read again.
        let versions = reader.plan.keys().map(|id| self.cache[id].version);
        let spans_shard = keyspace_ops(&reader.plan.steps).next().is_some();
        // mutant: count_is_fresh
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
            return reader.ask_for_room(expected, txn_context!(self));
        }
        // mutant: read_below_unlogged/4
        let point = ReadPoint { at: reader.request.at, expired_through: reader.expired_through };
        let outputs = reader.plan.try_read(point, &self.cache);
        // mutant: read_has_long_tails_merged
        if outputs.is_err() && self.merge_tails_of(reader.plan.keys(), clock) {
            return self.await_merges(reader, clock);
        }
        // If only its snapshot still has those tails, its coordinator starts again.
        let mut outputs = outputs.ok().flatten();
        if let (ReadPass::GuardCheck, Some(outputs)) = (reader.request.pass, &mut outputs) {
            readers::hide_unsettled(&reader.plan, outputs, &self.cache, &mut self.locks, clock);
        }
        let bytes = outputs.as_ref().map_or(0, RequestOutputs::size);
        if bytes > room {
            return reader.ask_for_room(bytes, txn_context!(self));
        }
        if point.expired_through.is_some() {
            let keys = (!spans_shard).then(|| reader.plan.keys().collect());
            // Without outputs, its coordinator starts again.
            outputs = outputs.filter(|_| self.cache.census.take_in(point, keys));
        }
        // Nothing that it has seen is above this, so it might as well have been made then.
        let seen_at = reader.came_at.max(newest.min(point.at));
        // mutant: ack_reported
        let required_ack = reader.request.required_ack();
        let Reader { request: ReadRequest { from, request_id, at, .. }, plan, round, .. } = reader;
        let outputs = outputs.map(RequestOutputs::into_reply);
        let mut lifetimes = lifetimes::seen_by(&plan, point, swept, &self.cache, clock);
        if point.expired_through.is_none()
            && lifetimes::is_likely_torn(swept, lifetimes, &self.cache)
        {
            // It will be read again, and so must not be a sighting that spoils other counts.
            coverage::reached("a count among expiries is taken to be torn");
            lifetimes.soonest = lifetimes.soonest.min(lifetimes.expired);
        } else {
            // mutant: read_is_a_sighting
            self.cache.census.note_seen(lifetimes.soonest, seen_at);
        }
        // mutant: read_below_unlogged/5
        let outputs = outputs.map(Into::into);
        let reading = ReadResult { at, newest, outputs, lifetimes, required_ack };
        let max_read_ts = self.txn_records.cover(at, &self.tuning, &mut self.outbox);
        let certain_after = match spans_shard {
            true if self.entry_size().bytes > 0 => self.outbox.open_batch(),
            true => self.outbox.open_batch().previous(),
            false => plan.certain_after(&self.cache),
        };
        // mutant: hold_reads
        // mutant: read_below_unlogged/6
        let batch = max_read_ts.max(certain_after);
        let message = ToCoordinator::Read { request_id, result: Ok(reading) };
        self.outbox.send_after_round(round, batch, Letter::Reply { to: from, message });
        plan.finish(&mut self.cache);
    }

    #[cold]
    fn await_merges(&mut self, mut reader: Reader, clock: &Clock) {
        self.stir();
        self.polled.add(BlockedRequest::Reader(reader.request.request_id), clock.now());
        (reader.wait, reader.awaits_merges) = (Some(Wait::Turn), true);
        self.readers.park(reader);
    }

    /// One of the locks that a reader met is no longer in its way.
    pub(crate) fn unblock_reader(
        &mut self,
        request_id: RequestId,
        position: Timestamp,
        clock: &mut Clock,
    ) {
        match self.readers.unblock(request_id, position) {
            Some(reader) if reader.is_for_job => {
                reader.plan.finish(&mut self.cache);
                self.resume_after_precedents(request_id.to_attempt(), clock);
            }
            Some(reader) => self.serve(reader, clock),
            None => {}
        }
    }

    /// One of the other things that it waits for is ready.
    pub(crate) fn resume_reader(&mut self, request_id: RequestId, clock: &mut Clock) {
        if let Some(reader) = self.readers.resume(request_id) {
            self.serve(reader, clock);
        }
    }
}
