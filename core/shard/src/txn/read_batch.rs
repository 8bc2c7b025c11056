//! [Batches](tallyport_model::read_batch) of simple reads.
//!
//! A batch raises the clock, asks for a round and covers its timestamp once for all of its members.
//! A member whose keys are in memory and settled is answered with no plan, and pins nothing. Any other
//! becomes an ordinary [read](super::read), so it holds up none of the rest.

use tallyport_model::{
    Address, Clock, Timestamp,
    activity::{self, Action, RequestName},
    coverage,
    cpu_cost::CpuCost,
    protocol::{Confirmation, ReadPass, RequestId, ToCoordinator},
    read_batch::{BatchResult, Member},
    step::{Op, Output, Step, UnixMillis},
};

use super::readers::ReadRequest;
use crate::{
    Effect, Leader,
    ids::{KeyId, RoundId},
    keyspace::clocks::{self, Arrival},
    mvcc::{
        fields::MAX_PACKED_FIELDS,
        key::{Key, Part},
    },
};

/// When a batch takes place.
#[derive(Clone, Copy)]
struct Moment {
    at: Timestamp,
    /// The leader's clock, which is above all that is known of any intent.
    position: Timestamp,
    /// The latest that the wall time can have been, if that is known.
    came_by: Option<UnixMillis>,
}

impl Leader {
    pub(crate) fn read_batch(
        &mut self,
        (from, request_id): (Address, RequestId),
        confirmation: Confirmation,
        (mut members, steps): (Vec<Member>, Vec<Step>),
        clock: &mut Clock,
    ) {
        let attempt = Some(request_id.to_attempt());
        let name = RequestName { attempt, id: None, steps: steps.len(), keys: None };
        let _activity = activity::enter_request(Action::Read, name);
        let (at, now) = (request_id.issued_at, clock.now());
        // mutant: batch_raises_clock
        clock.observe(at);
        let position = clock.issue();
        // mutant: batch_notes_read
        self.outbox.note_read(position);
        let is_open = !self.is_too_busy_to_read() && !self.restoration.shuts_shard(now);
        let came_by = self.cache.expiry_index.may_have_rows().then(|| {
            Arrival::of_request(from.node, self.node, clock, &self.outbox)
                .limit(clock, &mut self.outbox)
        });
        let moment = Moment { at, position, came_by: came_by.flatten() };

        let mut outputs = Vec::with_capacity(steps.len());
        let (mut rest, mut room, mut expired) = (&steps[..], self.tuning.large, None);
        members.retain(|member| {
            let Some(steps) = rest.split_off(..usize::from(member.steps)) else { return false };
            let before = (outputs.len(), room);
            let is_answered = is_open
                && !self.turn_budget.is_spent(&mut self.cache.cost, now)
                && steps.iter().all(|step| {
                    let Some((id, output)) = self.read_settled(step, moment, clock) else {
                        return false;
                    };
                    expired = expired.max(self.cache.census.expired_through(Some(id)));
                    let left = room.checked_sub(output.size());
                    outputs.push(output);
                    left.inspect(|&left| room = left).is_some()
                });
            if is_answered {
                CpuCost::ShardAttempt.count();
                self.counters.reads += 1;
                return true;
            }
            coverage::reached("a read leaves its batch at the shard");
            outputs.truncate(before.0);
            room = before.1;
            let request = ReadRequest {
                from,
                request_id: request_id.of_member(member.number),
                at,
                pass: if member.is_alone { ReadPass::Alone } else { ReadPass::First },
                large: false,
                confirmation,
                deadline: member.time_left.deadline(now),
            };
            self.read_in_order(request, steps.to_vec(), clock);
            false
        });
        if members.is_empty() {
            return;
        }

        let required_ack = confirmation.required_ack();
        let round = match required_ack {
            Some(_) => RoundId::NONE,
            // mutant: batch_round
            None => self.outbox.ask_for_round(),
        };
        // mutant: batch_bound
        let covered_in = self.txn_records.cover(at, &self.tuning, &mut self.outbox);
        let expired = expired.map(|time| clocks::if_credible(time, clock));
        let result = BatchResult { members, outputs: outputs.into(), expired, required_ack };
        let message = ToCoordinator::ReadBatch { request_id, result };
        self.outbox.send_after_round(round, covered_in, Effect::Reply { to: from, message });
    }

    /// Runs a step, unless its key may soon expire, has changed since `at`, or needs anything to be waited
    /// for: a load, the log, or an intent that could commit at or below `position`.
    #[inline]
    fn read_settled(
        &mut self,
        step: &Step,
        Moment { at, position, came_by }: Moment,
        clock: &Clock,
    ) -> Option<(KeyId, Output)> {
        let id = self.cache.find_if_present(&step.key)?;
        let key = &self.cache[id];
        let lock = self.locks.pending_write(id, step.op.field());
        let is_far_off =
            |time| came_by.is_some_and(|it| it <= time) && clocks::is_far_off(time, clock);
        let is_settled = is_small_and_loaded(step, key)
            // mutant: batch_expiry
            && key.meta.expires.is_none_or(|time| is_far_off(time.get()))
            && !key.meta.is_overdue(clock)
            // mutant: batch_sees_newest
            && key.version <= at
            // mutant: batch_waits_for_log
            && self.outbox.has_committed(key.certain_after)
            && !lock
                .and_then(|it| self.locks.get(&it))
                // mutant: batch_meets_intents
                .is_some_and(|it| it.blocks_reader(position));
        let mut overlay = is_settled.then(|| self.cache.rewind(id, at))??;
        let output = overlay.run(key, &step.op).unwrap_or_else(Output::Failed);
        self.cache.cost.charge(1, output.size());
        Some((id, output))
    }
}

#[inline]
fn is_small_and_loaded(step: &Step, key: &Key) -> bool {
    step.is_simple_read()
        && key.has(&Part::Head)
        && match (&step.op, step.op.field()) {
            (_, Some(field)) => key.fields.knows(field),
            (Op::Fields, _) => {
                key.fields.is_complete() && key.value.fields() <= MAX_PACKED_FIELDS.get()
            }
            _ => key.has(&Part::LongString),
        }
}
