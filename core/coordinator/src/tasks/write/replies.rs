//! What shards say to an attempt: notices about locks, votes, the decision and the receipt.

use tallyport_model::{
    Clock, GroupId,
    protocol::{ReadResult, Refusal, ToCoordinator, WriteResult},
    request::max_reply_bytes,
    step::{Reason, Step, StepError},
};

use super::{Phase, Write, lock_order};
use crate::{context::TaskContext, progress::Progress};

impl Write {
    /// Takes a shard's reply to the current attempt. `None` asks for the task to be polled.
    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        if let Some((_, read)) = &mut self.unproven_failure {
            let progress = read.receive(shard, reply, context, clock)?;
            return Some(self.resolve_unproven_failure(progress, context));
        }
        // A split may have carried this attempt's intent to a shard that it was not sent to.
        let shard = context.routes.slots.ancestor(shard, self.shard_batches.shards);
        if let Some(batch) = &mut self.batch {
            if let ToCoordinator::Applied { .. } = reply {
                batch.note_applied(shard);
            }
            if batch.has_committed() {
                return None;
            }
        }
        let index = self.shard_batches.find(shard)?;
        self.meets_only_hot_keys &=
            !matches!(reply, ToCoordinator::Waiting { contended: None, .. });
        if matches!(reply, ToCoordinator::Waiting { .. }) {
            self.renew_hot_keys(context, clock.now());
        }
        let batch = &mut self.shard_batches.batches[index];
        batch.is_held_back |=
            batch.is_waiting && matches!(reply, ToCoordinator::Waiting { contended: None, .. });
        let is_unanswered = batch.sent.is_some() && batch.outputs.is_none();
        let refusal = match (reply, &mut self.phase) {
            // The answer to a check of its guards.
            (
                ToCoordinator::Read {
                    result: Ok(ReadResult { outputs: Some(outputs), .. }), ..
                },
                _,
            ) => {
                return self.receive_guard_check(index, &outputs.to_vec(), context, clock.now());
            }
            // Notices about locks, which do not answer the Prepare or the Decide.
            (ToCoordinator::Waiting { .. }, Phase::Preparing { .. }) if is_unanswered => {
                batch.is_waiting = true;
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            (ToCoordinator::Waiting { .. }, Phase::Deciding(_)) if index == self.anchor => {
                (batch.is_waiting, self.has_decide_waited) = (true, true);
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            (ToCoordinator::NextInLine { .. }, Phase::Preparing { since, .. }) if is_unanswered => {
                (batch.is_next_in_line, *since) = (true, clock.now());
                if batch.steps.iter().any(Step::overwrites) {
                    self.check_guards(None, context, clock);
                }
                self.ask_anchor_for_majority(context, clock.now());
                return None;
            }
            (ToCoordinator::Wound { .. }, _) => {
                // A shard wounds only an attempt to which it has granted its locks.
                batch.is_waiting = false;
                self.has_cold_conflict |= !batch.is_ordered;
                self.meets_only_hot_keys &= batch.is_ordered;
                let at = clock.now() + lock_order::grace_after_wound(batch, &context.tuning);
                self.gives_way_at = Some(self.gives_way_at.map_or(at, |first| first.min(at)));
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            // A participant's vote.
            (
                ToCoordinator::Prepared { result, edited_bytes, lifetimes, .. },
                Phase::Preparing { above, since, .. },
            ) if index != self.anchor && batch.outputs.is_none() => {
                if let Some(sent) = batch.sent.filter(|_| batch.is_ordered && result.is_ok()) {
                    let (now, ttl) = (clock.now(), context.tuning.hot_key_ttl);
                    context.hot_keys.note_wait(now - sent.at, now, ttl);
                }
                // mutant: next_in_line
                if std::mem::take(&mut batch.is_waiting) && !batch.is_next_in_line {
                    *since = clock.now();
                }
                match result {
                    Ok(WriteResult { at, outputs }) => {
                        // mutant: above_participants
                        *above = at.max(*above);
                        self.reply_bytes += outputs.size();
                        batch.outputs = Some(outputs.to_vec());
                        self.edited_bytes += edited_bytes as usize;
                        self.lifetimes.merge(lifetimes);
                        // mutant: reply_total
                        if self.reply_bytes <= max_reply_bytes(self.idempotency_key.as_ref())
                            && self.edited_bytes <= context.tuning.max_edited_bytes
                        {
                            return None;
                        }
                        Refusal::Failed(StepError { reason: Reason::TooLarge, position: 0 })
                    }
                    Err(refusal) => {
                        // After a split, this may answer a second copy of a Prepare that was granted.
                        batch.sent = batch.sent.filter(|_| refusal == Refusal::Wounded);
                        refusal
                    }
                }
            }
            // The receipt's shard hears from the anchor, so its report may overtake the decision.
            (ToCoordinator::ReceiptLogged { .. }, Phase::Deciding(_)) => {
                self.is_receipt_logged = true;
                return None;
            }
            (ToCoordinator::ReceiptLogged { .. }, Phase::Committed { outputs, .. }) => {
                let outputs = std::mem::take(outputs);
                return Some(self.committed(outputs));
            }
            // The anchor's decision.
            (ToCoordinator::Decided { attempt, result }, Phase::Deciding(_))
                if index == self.anchor =>
            {
                match result {
                    Ok(WriteResult { outputs, .. })
                        if outputs.len() != self.shard_batches.answered() =>
                    {
                        // The outputs were too large for the record, and so for this answer to a
                        // repeated Decide. The first answer has them, and may only be slower.
                        self.awaits_first_answer = true;
                        return None;
                    }
                    Ok(WriteResult { at, outputs }) => {
                        clock.observe(at);
                        // Only a commit that ends is evidence of a slow disk, and not of a lost shard.
                        if let Some(sent) = self.first_decide.filter(|_| !self.has_decide_waited)
                            && self.cost.bytes > context.tuning.large
                            && !context.routes.leader_changed_since(shard, sent)
                        {
                            context.routes.note_large_commit(clock.now() - sent.at, clock.now());
                        }
                        if let Some(batch) = &mut self.batch {
                            batch.note_committed(outputs.to_vec());
                            return None;
                        }
                        // mutant: await_receipt
                        let awaited = |&it: &usize| it != self.anchor && !self.is_receipt_logged;
                        let Some(receipt) = self.receipt.filter(awaited) else {
                            return Some(self.committed(outputs.to_vec()));
                        };
                        self.phase =
                            Phase::Committed { attempt, outputs: outputs.to_vec(), receipt };
                        let batch = &mut self.shard_batches.batches[receipt];
                        batch.sent = context.expect_more(batch.shard, batch.sent, clock.now());
                        return Some(Progress::Committed);
                    }
                    // mutant: too_old_is_doubt
                    Err(Refusal::TooOld) => return self.handle_forgotten_attempt(clock.now()),
                    Err(refusal) => refusal,
                }
            }
            _ => return None,
        };
        self.abandon(context, clock.now());
        self.handle_refusal(refusal, context, clock.now())
    }
}
