//! [Batches](tallyport_model::read_batch) of simple reads.
//!
//! A batch raises the clock, asks for a round and covers its timestamp once for all of its members.
//! A member whose keys are at hand and settled is answered with no plan, and pins nothing. Any other
//! becomes an ordinary [read](super::read), so it holds up none of the rest.

use tallyport_model::{
    Address, Clock, Timestamp,
    activity::Action,
    coverage,
    cpu_cost::CpuCost,
    protocol::ReadPass,
    read_batch::Member,
    records::{BatchDone, List, ReadBatch},
    step::{OpRef, OutputRef, OutputsRef, StepRef, StepsRef, UnixMillis},
};

use super::{at_once::enter, readers::ReadRequest};
use crate::{
    Engine, Leader,
    eval::basic::View,
    ids::RoundId,
    keyspace::clocks,
    mvcc::{
        fields::{Fields, MAX_PACKED_FIELDS},
        key::Part,
    },
    row_keys,
};

/// What a leader's [`Answers`] keep of their room.
const SPARE_BYTES: usize = 16 << 10;

/// A batch's reply so far. A leader has one, whose buffers each batch uses in turn.
#[derive(Default)]
pub struct Answers {
    members: Vec<Member>,
    /// The flat outputs.
    outputs: Vec<u8>,
}

/// When a batch takes place, and what it has found so far.
struct Reading {
    at: Timestamp,
    /// The leader's clock, which is above all that is known of any intent.
    position: Timestamp,
    /// The latest that the wall time can have been, if that is known.
    came_by: Option<UnixMillis>,
    expired: Option<UnixMillis>,
    /// How many more bytes of values it may return.
    room: usize,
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
        let request_id = batch.request_id;
        let _activity = enter(Action::Read, request_id.to_attempt(), batch.steps, None);
        let (at, now) = (request_id.issued_at, clock.now());
        // mutant: batch_raises_clock
        clock.observe(at);
        let position = clock.issue();
        // mutant: batch_notes_read
        self.outbox.note_read(position);
        let is_open = !self.is_too_busy_to_read() && !self.restoration.shuts_shard(now);
        let may_expire = self.cache.expiry_index.may_have_rows();
        let came_by = may_expire.then(|| self.came_by(from, clock)).flatten();
        let mut reading = Reading { at, position, came_by, expired: None, room: self.tuning.large };

        let (mut steps, mut count) = (batch.steps.iter(), 0);
        for member in batch.members.iter() {
            let (own, before) = (steps.as_bytes(), (self.answers.outputs.len(), reading.room));
            let mut is_answered = is_open && !self.turn_budget.is_spent(&mut self.cache.cost, now);
            let mut left = member.steps;
            while let Some(step) = (left > 0).then(|| steps.next()).flatten() {
                is_answered =
                    is_answered && self.read_settled(step, &mut reading, engine, clock).is_some();
                left -= 1;
            }
            if is_answered && left == 0 {
                CpuCost::ShardAttempt.count();
                self.counters.reads += 1;
                self.answers.members.push(member);
                count += usize::from(member.steps);
                continue;
            }
            self.answers.outputs.truncate(before.0);
            reading.room = before.1;
            if left == 0 {
                let own = &own[..own.len() - steps.as_bytes().len()];
                self.read_apart(from, batch, member, own, clock);
            }
        }
        if self.answers.members.is_empty() {
            return;
        }

        let required_ack = batch.confirmation.required_ack();
        let round = match required_ack {
            Some(_) => RoundId::NONE,
            // mutant: batch_round
            None => self.outbox.ask_for_round(),
        };
        // mutant: batch_bound
        let covered_in = self.txn_records.cover(at, &self.tuning, &mut self.outbox);
        let expired = reading.expired.map(|time| clocks::if_credible(time, clock));
        let answers = &mut self.answers;
        let (members, outputs) =
            (List::of(&answers.members), OutputsRef::from_parts(&answers.outputs, count));
        let done = BatchDone { request_id, expired, required_ack, members, outputs };
        self.outbox.after_round(round, covered_in).push(from, &done);
        answers.members.clear();
        answers.outputs.clear();
        answers.outputs.shrink_to(SPARE_BYTES);
    }

    #[cold]
    fn read_apart(
        &mut self,
        from: Address,
        batch: &ReadBatch,
        member: Member,
        steps: &[u8],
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
        let steps = StepsRef::from_checked(steps);
        if row_keys::can_hold_all(steps, None, self.range) {
            self.read_in_order(request, steps.to_vec(), clock);
        }
    }

    /// Runs a step, unless its key may soon expire, has changed since the batch's timestamp, or needs
    /// anything to be waited for: a load, the log, or an intent that could commit at or below its position.
    #[inline]
    fn read_settled(
        &mut self,
        step: StepRef,
        reading: &mut Reading,
        engine: &mut Engine,
        clock: &Clock,
    ) -> Option<()> {
        let Reading { at, position, came_by, .. } = *reading;
        let op = step.is_simple_read().then(|| step.op())?;
        let id = self.cache.find_loaded(step.key(), self.range, engine)?;
        let key = &self.cache[id];
        let is_loaded = match (op, step.field()) {
            (_, Some(field)) => key.fields.knows(field),
            (OpRef::Fields, _) => {
                key.fields.is_complete() && key.value.fields() <= MAX_PACKED_FIELDS.get()
            }
            _ => key.has(&Part::LongString),
        };
        let is_settled = is_loaded
            // mutant: batch_expiry
            && key.meta.expires.is_none_or(|it| clocks::outlives_request(it.get(), came_by, clock))
            // mutant: batch_sees_newest
            && key.version <= at
            // mutant: batch_waits_for_log
            && self.outbox.has_committed(key.certain_after)
            // mutant: batch_meets_intents
            && !self.locks.blocks_reader(id, step.field(), position);
        is_settled.then_some(())?;
        CpuCost::Step.count();
        let output = View { key, overlay: None }.look(op);
        let (outputs, room) = (&mut self.answers.outputs, &mut reading.room);
        let bytes = match output.unwrap_or_else(|reason| Some(OutputRef::Failed(reason))) {
            Some(output) => put(output, room, outputs)?,
            None => put_tree(&key.fields, room, outputs)?,
        };
        self.cache.cost.charge(1, bytes);
        reading.expired = reading.expired.max(self.cache.census.expired_through(Some(id)));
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
