//! [Batches](tallyport_model::read_batch) of simple reads.
//!
//! A batch raises the clock, asks for a round and covers its timestamp once for all of its members.
//! A member whose keys are at hand and settled is answered with no plan, and pins nothing. Any other
//! is answered by itself, so it holds up none of the rest. A single read needs no plan either, unless it must
//! wait for an intent or a load, or is not simple. It then becomes a [reader](super::read).

use tallyport_model::{
    Address, Clock, Instant, Timestamp,
    activity::Action,
    coverage,
    cpu_cost::CpuCost,
    protocol::{Confirmation, ReadPass},
    read_batch::Member,
    records::{BatchTerms, List, OpenBatch, Outgoing, Read, ReadBatch, ReadDone, ToShardRef},
    step::{Lifetimes, OpRef, OutputRef, OutputsRef, Step, StepRef, StepsRef, Traits, UnixMillis},
};

use super::{at_once::enter, readers::ReadRequest};
use crate::{
    Engine, Leader,
    eval::{
        basic::View,
        plan::{Draft, glance},
    },
    ids::{BatchId, KeyId, RoundId},
    keyspace::clocks,
    limits::{fields::MAX_PACKED_FIELDS, read_batch::SPARE_BYTES},
    mvcc::{fields::Fields, header::Value, key::Part},
    row_keys,
};

/// When a batch or a single read takes place, and what it has found so far.
struct Reading {
    at: Timestamp,
    /// The leader's clock, which is above all that is known of any intent.
    position: Timestamp,
    /// The latest that the wall time can have been, if that is known.
    came_by: Option<UnixMillis>,
    expired: Option<UnixMillis>,
    /// How many more bytes of values it may return.
    room: usize,
    /// For a single read: the newest commit on its keys, and the batch that makes them all certain.
    newest: Timestamp,
    certain_after: BatchId,
}

impl Reading {
    #[inline(always)]
    fn new(
        at: Timestamp,
        position: Timestamp,
        came_by: Option<UnixMillis>,
        room: usize,
    ) -> Reading {
        let (newest, certain_after) = (Timestamp(0), BatchId::NONE);
        Reading { at, position, came_by, expired: None, room, newest, certain_after }
    }
}

/// A member that its batch does not answer. It has no steps if the batch has ended too soon.
struct LeftOut<'a> {
    place: usize,
    member: Member,
    steps: Option<&'a [u8]>,
}

#[cold]
fn finish_without(reply: OpenBatch, terms: BatchTerms, left_out: &[LeftOut]) -> Outgoing {
    let is_answered = |place| left_out.binary_search_by_key(&place, |it| it.place).is_err();
    let members = terms.members.iter().enumerate().filter(|&(place, _)| is_answered(place));
    let members = Vec::from_iter(members.map(|(_, member)| member));
    reply.finish(&BatchTerms { members: List::of(&members), ..terms })
}

impl Leader {
    #[inline(never)]
    pub(crate) fn read_batch(
        &mut self,
        from: Address,
        batch: &ReadBatch,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        // One from this node waits for a round first, and can then read keys that have lifetimes.
        let (may_expire, bytes) =
            (self.cache.expiry_index.may_have_rows(), batch.steps.as_bytes().len());
        let by_round = || ReadBatch { confirmation: Confirmation::ReadIndex, ..*batch };

        if may_expire && self.hold(from, &ToShardRef::ReadBatch(by_round()), bytes, clock) {
            return;
        }
        let request_id = batch.request_id;
        let _activity = enter(Action::Read, request_id.to_attempt(), batch.steps, None);
        let (at, now) = (request_id.issued_at, clock.now());
        // mutant: batch_raises_clock
        clock.observe(at);
        let position = clock.issue();
        // mutant: batch_notes_read
        self.outbox.note_read(position);
        let is_open =
            self.is_open_to_reads(now) && !self.turn_budget.is_spent(&mut self.cache.cost, now);
        let came_by = may_expire.then(|| self.came_by(from, clock)).flatten();
        let mut reading = Reading::new(at, position, came_by, self.tuning.large);

        let required_ack = batch.confirmation.required_ack();
        let round = match required_ack {
            Some(_) => RoundId::NONE,
            // mutant: batch_round
            None => self.round_for_request(),
        };
        // mutant: batch_bound
        let covered_in = self.txn_records.cover(at, &self.tuning, &mut self.outbox);

        // The values are copied straight into the reply. Nothing else is sent until that is finished.
        let mut reply =
            std::mem::take(self.outbox.after_round(round, covered_in)).begin_batch(from);
        let (mut steps, mut left_out) = (batch.steps.iter(), Vec::new());
        for (member, place) in batch.members.iter().zip(0..) {
            let outputs = reply.outputs();
            let (own, before) = (steps.as_bytes(), (outputs.len(), reading.room));
            let mut is_answered = is_open && !self.cache.cost.is_over_budget();
            let mut left = member.steps;
            while let Some(step) = (left > 0).then(|| steps.next()).flatten() {
                is_answered = is_answered
                    && self
                        .read_settled::<true>(step, &mut reading, outputs, engine, clock)
                        .is_some();
                left -= 1;
            }
            if is_answered && left == 0 {
                CpuCost::ShardAttempt.count();
                continue;
            }
            std::hint::cold_path();
            outputs.truncate(before.0);
            reading.room = before.1;
            let own = (left == 0).then(|| &own[..own.len() - steps.as_bytes().len()]);
            left_out.push(LeftOut { place, member, steps: own });
        }
        let expired = reading.expired.map(|time| clocks::if_credible(time, clock));
        let terms = BatchTerms { request_id, expired, required_ack, members: batch.members };
        let answered = terms.members.len() - left_out.len();
        self.counters.reads += answered as u64;
        let messages = match answered {
            0 => reply.abandon(),
            _ if left_out.is_empty() => reply.finish(&terms),
            _ => finish_without(reply, terms, &left_out),
        };
        self.outbox.put_back(round, covered_in, messages, answered > 0);
        for LeftOut { member, steps, .. } in left_out {
            steps
                .into_iter()
                .for_each(|it| self.read_apart(from, batch, (member, it), engine, clock));
        }
    }

    #[cold]
    fn read_apart(
        &mut self,
        from: Address,
        batch: &ReadBatch,
        (member, steps): (Member, &[u8]),
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        coverage::reached("a read leaves its batch at the shard");
        let request = ReadRequest {
            from,
            request_id: batch.request_id.of_member(member.number),
            at: batch.request_id.issued_at,
            pass: if member.is_alone { ReadPass::Alone } else { ReadPass::First },
            large: false,
            confirmation: batch.confirmation,
            deadline: member.time_left.deadline(clock.now()),
        };
        self.read_singly(request, StepsRef::from_checked(steps), engine, clock);
    }

    #[inline(never)]
    pub(crate) fn receive_read(
        &mut self,
        from: Address,
        read: &Read,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        let Read { request_id, at, pass, large, confirmation, time_left, steps } = *read;
        let deadline = time_left.deadline(clock.now());
        let request = ReadRequest { from, request_id, at, pass, large, confirmation, deadline };
        self.read_singly(request, steps, engine, clock);
    }

    #[inline(never)]
    fn read_singly(
        &mut self,
        request: ReadRequest,
        steps: StepsRef,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        let mut outputs = std::mem::take(&mut self.spare_outputs);
        let is_answered = self.read_at_once(request, steps, &mut outputs, engine, clock).is_some();
        outputs.clear();
        outputs.shrink_to(SPARE_BYTES);
        self.spare_outputs = outputs;
        if !is_answered && row_keys::can_hold_all(steps, None, self.range) {
            self.read_in_order(request, steps.to_vec(), clock);
        }
    }

    /// Answers a single read as a [reader](super::read) would be answered, unless it needs one.
    #[inline(always)]
    fn read_at_once(
        &mut self,
        mut request: ReadRequest,
        steps: StepsRef,
        outputs: &mut Vec<u8>,
        engine: &mut Engine,
        clock: &mut Clock,
    ) -> Option<()> {
        let (ReadRequest { from, request_id, pass, .. }, now) = (request, clock.now());
        // mutant: read_below_unlogged/7
        let is_plain = matches!(pass, ReadPass::Alone | ReadPass::First | ReadPass::Second)
            && !steps.has(Traits::NOT_SIMPLE_READ)
            && Draft::suits(steps)
            && !self.readers.contains(&request_id)
            && self.is_open_to_reads(now)
            && !self.turn_budget.is_spent(&mut self.cache.cost, now);
        is_plain.then_some(())?;
        let _activity = enter(Action::Read, request_id.to_attempt(), steps, None);
        let came_by = match pass {
            _ if !self.cache.expiry_index.may_have_rows() => None,
            // A second pass must not need a round, and its first has seen to the time.
            ReadPass::Second => Some(clock.wall_limit()),
            _ => self.came_by(from, clock),
        };
        let position = request.begin_pass(clock, &mut self.outbox);
        let at = request.at;
        let mut reading = Reading::new(at, position, came_by, self.tuning.large);
        steps.iter().try_for_each(|step| {
            self.read_settled::<false>(step, &mut reading, outputs, engine, clock)
        })?;
        let newest = match pass {
            ReadPass::Alone if reading.newest > at => return None,
            ReadPass::Second => reading.newest.min(at),
            _ => reading.newest,
        };

        CpuCost::ShardAttempt.count();
        self.counters.reads += 1;
        let round = self.round_for_read(&request);
        // mutant: hold_reads/2
        let batch =
            self.txn_records.cover(at, &self.tuning, &mut self.outbox).max(reading.certain_after);
        let expired = reading.expired.map(|time| clocks::if_credible(time, clock));
        let outputs = Some(OutputsRef::from_parts(outputs, steps.len()));
        // mutant: ack_reported/2
        let (lifetimes, required_ack) =
            (Lifetimes { soonest: None, expired }, request.required_ack());
        let done = ReadDone { request_id, at, newest, lifetimes, required_ack, outputs };
        self.outbox.after_round(round, batch).push(from, &done);
        Some(())
    }

    #[inline(always)]
    fn is_open_to_reads(&self, now: Instant) -> bool {
        !self.is_too_busy_to_read() && !self.restoration.shuts_shard(now)
    }

    /// Runs a step, unless its key may soon expire, or needs a load or news of an intent that could commit at
    /// or below its position. In a batch, the key must also be certain and have no later commit.
    #[inline(always)]
    fn read_settled<const IS_BATCH: bool>(
        &mut self,
        step: StepRef,
        reading: &mut Reading,
        outputs: &mut Vec<u8>,
        engine: &mut Engine,
        clock: &Clock,
    ) -> Option<()> {
        let id = self.cache.find_loaded(step.key(), self.range, engine)?;
        // Strings get a copy of the code, in which no operation is told from another again.
        match &self.cache[id].value {
            Value::String(_) if IS_BATCH && step.reads_string() => {
                self.read_key::<true>(id, (OpRef::GetIfString, None), reading, outputs, clock)
            }
            _ => self.read_any_key::<IS_BATCH>(id, step, reading, outputs, clock),
        }
    }

    #[inline(never)]
    fn read_any_key<const IS_BATCH: bool>(
        &self,
        id: KeyId,
        step: StepRef,
        reading: &mut Reading,
        outputs: &mut Vec<u8>,
        clock: &Clock,
    ) -> Option<()> {
        match step.is_basic_read() {
            true => {
                self.read_key::<IS_BATCH>(id, (step.op(), step.field()), reading, outputs, clock)
            }
            false => self.read_rare::<IS_BATCH>(id, step, reading, outputs, clock),
        }
    }

    /// Runs a simple read that is not basic, such as one of a set or a sorted set, if it needs little work.
    #[inline(never)]
    fn read_rare<const IS_BATCH: bool>(
        &self,
        id: KeyId,
        step: StepRef,
        reading: &mut Reading,
        outputs: &mut Vec<u8>,
        clock: &Clock,
    ) -> Option<()> {
        let (key, step) = (&self.cache[id], Some(step.to_step()).filter(Step::is_simple_read)?);
        // mutant: rare_read_sees_newest
        (key.version <= reading.at && !self.cache.cost.is_over_budget()).then_some(())?;
        self.settle::<IS_BATCH>(id, None, reading, clock)?;
        let output = glance(&step, id, reading.room, &self.cache)?;
        put(output.view(), &mut reading.room, outputs).map(drop)
    }

    /// Sees that a key will not soon expire, and that no write to it is in doubt.
    #[inline(always)]
    fn settle<const IS_BATCH: bool>(
        &self,
        id: KeyId,
        field: Option<&[u8]>,
        reading: &mut Reading,
        clock: &Clock,
    ) -> Option<()> {
        let (position, came_by, key) = (reading.position, reading.came_by, &self.cache[id]);
        // mutant: batch_expiry
        let is_settled = key.meta.expires.is_none_or(|it| clocks::outlives_request(it.get(), came_by, clock))
            // mutant: batch_waits_for_log
            && (!IS_BATCH || self.outbox.has_committed(key.certain_after))
            // mutant: batch_meets_intents
            && !self.locks.blocks_reader(id, field, position);
        is_settled.then_some(())?;
        if !IS_BATCH {
            reading.newest = reading.newest.max(key.version);
            reading.certain_after = reading.certain_after.max(key.certain_after);
        }
        if let expired @ Some(_) = self.cache.census.expired_through(Some(id)) {
            reading.expired = reading.expired.max(expired);
        }
        Some(())
    }

    #[inline(always)]
    fn read_key<const IS_BATCH: bool>(
        &self,
        id: KeyId,
        (op, field): (OpRef, Option<&[u8]>),
        reading: &mut Reading,
        outputs: &mut Vec<u8>,
        clock: &Clock,
    ) -> Option<()> {
        let (at, key) = (reading.at, &self.cache[id]);
        let is_loaded = match (op, field) {
            (_, Some(field)) => key.fields.knows(field),
            (OpRef::Fields, _) => {
                key.fields.is_complete() && key.value.fields() <= MAX_PACKED_FIELDS.get()
            }
            _ => key.has(&Part::LongString),
        };
        is_loaded.then_some(())?;
        self.settle::<IS_BATCH>(id, field, reading, clock)?;
        // mutant: batch_sees_newest
        let then = match key.version > at {
            true if IS_BATCH => return None,
            true => Some(self.cache.rewind(id, at).filter(|then| then.meta == key.meta)?),
            false => None,
        };
        CpuCost::Step.count();
        let output = View { key, overlay: then.as_ref() }.look(op);
        let room = &mut reading.room;
        let bytes = match output.unwrap_or_else(|reason| Some(OutputRef::Failed(reason))) {
            Some(output) => put(output, room, outputs)?,
            None if then.is_some() => return None,
            None => put_tree(&key.fields, room, outputs)?,
        };
        self.cache.cost.charge(1, bytes);
        Some(())
    }
}

/// Writes an output if there is room for it, and returns its size.
#[inline(always)]
fn put(output: OutputRef, room: &mut usize, outputs: &mut Vec<u8>) -> Option<usize> {
    *room = room.checked_sub(output.size())?;
    output.put(outputs);
    Some(output.size())
}

#[cold]
fn put_tree(fields: &Fields, room: &mut usize, outputs: &mut Vec<u8>) -> Option<usize> {
    put(OutputRef::Fields(fields.all().view()), room, outputs)
}
