//! What shards say to an attempt: votes, the decision and the receipt, and then notices and refusals.

use tallyport_model::{
    Clock, GroupId, Instant,
    protocol::{Refusal, ToCoordinator},
    records::{Decided, Prepared},
    request::max_reply_bytes,
    step::{LateWrites, Reason, StepError, Traits},
};

use super::{Phase, Write, lock_order};
use crate::{
    context::TaskContext, limits::lending::CROWD, progress::Progress, recent_attempts::State,
};

impl Write {
    /// The part for which a shard speaks. A split may have carried this attempt's intent to a shard that
    /// it was not sent to.
    #[inline]
    pub(super) fn part_of(&self, shard: GroupId, context: &TaskContext) -> Option<usize> {
        self.parts.find(context.routes.ancestor(shard, self.parts.shards))
    }

    /// That part, if it is a participant's whose vote is awaited.
    #[inline]
    fn voting_part(&self, shard: GroupId, context: &TaskContext) -> Option<usize> {
        let is_awaited = |&index: &usize| index != self.anchor && !self.parts[index].has_outputs();
        let is_preparing = matches!(self.phase, Phase::Preparing { .. });
        self.part_of(shard, context).filter(|index| is_preparing && is_awaited(index))
    }

    /// Whether this is the shard whose decision is awaited.
    #[inline]
    fn is_deciding_on(&self, shard: GroupId, context: &TaskContext) -> bool {
        matches!(self.phase, Phase::Deciding)
            && self.part_of(shard, context) == Some(self.anchor)
            && !self.batch.as_ref().is_some_and(|batch| batch.has_committed())
    }

    /// Takes a participant's vote to commit. Here and below, `None` asks for the task to be polled.
    #[inline]
    pub fn receive_vote(
        &mut self,
        shard: GroupId,
        vote: &Prepared,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let index = self.voting_part(shard, context)?;
        if self.is_contended {
            self.note_end_of_wait(index, context, now);
        }
        // mutant: above_participants
        self.above = vote.at.max(self.above);
        self.edited_bytes += vote.edited_bytes as usize;
        self.lifetimes.merge(vote.lifetimes);
        if !vote.outputs.is_empty() {
            self.reply_bytes += vote.outputs.size();
        }
        self.parts.set_outputs(index, vote.outputs);
        // mutant: reply_total
        let fits = self.reply_bytes <= max_reply_bytes(self.idempotency_key.as_ref())
            && self.edited_bytes <= context.tuning.max_edited_bytes;
        if !fits {
            // Copies of keys have been counted, which a session would not need.
            let reason = if self.lending.is_some() { Reason::Outdated } else { Reason::TooLarge };
            let error = StepError { reason, position: 0 };
            return self.refuse_attempt(Refusal::Failed(error), context, now);
        }
        // mutant: vote_sends_next_prepare
        (self.parts.missing() > 1 && !self.is_contended).then_some(Progress::Waiting)
    }

    /// A part of an attempt that has met others has got its locks.
    #[cold]
    fn note_end_of_wait(&mut self, index: usize, context: &mut TaskContext, now: Instant) {
        let part = &mut self.parts[index];
        if let Some(sent) = part.sent.filter(|_| part.is_ordered) {
            context.hot_keys.note_wait(now - sent.at, now, context.tuning.hot_key_ttl);
        }
        // mutant: next_in_line
        if std::mem::take(&mut part.is_waiting) && !part.is_next_in_line {
            self.phase = Phase::Preparing { since: now };
        }
    }

    /// Takes the anchor's word that the attempt has committed.
    #[inline]
    pub fn receive_commit(
        &mut self,
        shard: GroupId,
        &Decided { at, outputs, .. }: &Decided,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let now = clock.now();
        if !self.is_deciding_on(shard, context) {
            return None;
        }
        // mutant: commit_is_remembered
        if self.committed_at.replace(at).is_none() {
            self.note_end(State::Committed(at), outputs, context, now);
        }
        let outputs = LateWrites::split_from(outputs).1;
        let loans = self.lending.as_ref().map_or(0, |lending| lending.loans);
        if outputs.len() + loans != self.parts.answered() {
            // The outputs were too large for the record, and so for this answer to a
            // repeated Decide. The first answer has them, and may only be slower.
            self.awaits_first_answer = true;
            return None;
        }
        clock.observe(at);
        // Only a commit that ends is evidence of a slow disk, and not of a lost shard.
        if self.cost.bytes > context.tuning.large
            && let Some(time) = self.time_to_commit(context, now)
        {
            context.routes.note_large_commit(time, now);
        }
        let outputs = outputs.to_outputs();
        if let Some(batch) = &mut self.batch {
            batch.note_committed(outputs);
            return None;
        }
        // mutant: await_receipt
        let awaited = |&it: &usize| it != self.anchor && !self.is_receipt_logged;
        let Some(receipt) = self.receipt.filter(awaited) else {
            return Some(self.committed(outputs));
        };
        self.phase = Phase::Committed(outputs);
        let part = &mut self.parts[receipt];
        part.sent = context.expect_more(part.shard, part.sent, now);
        Some(Progress::Committed)
    }

    /// The receipt's shard hears from the anchor, so its report may overtake the decision.
    pub fn receive_receipt(&mut self, shard: GroupId, context: &TaskContext) -> Option<Progress> {
        self.part_of(shard, context)?;
        match &mut self.phase {
            Phase::Deciding => self.is_receipt_logged = true,
            Phase::Committed(outputs) => {
                let outputs = std::mem::take(outputs);
                return Some(self.committed(outputs));
            }
            Phase::Idle { .. } | Phase::Preparing { .. } => {}
        }
        None
    }

    /// Takes any other reply to its current messages.
    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let now = clock.now();
        if let Some(unproven) = &mut self.unproven_failure {
            let progress = unproven.read.receive(shard, reply)?;
            return Some(self.resolve_unproven_failure(progress, context));
        }
        let index = self.part_of(shard, context)?;
        if let Some(batch) = &mut self.batch {
            if let ToCoordinator::Applied { .. } = reply {
                batch.note_applied(self.parts[index].shard);
            }
            if batch.has_committed() {
                return None;
            }
        }
        match reply {
            ToCoordinator::Prepared { result: Err(refusal), .. } => {
                self.voting_part(shard, context)?;
                // After a split, this may answer a second copy of a Prepare that was granted.
                let part = &mut self.parts[index];
                part.sent = part.sent.filter(|_| refusal == Refusal::Wounded);
                let is_retried = self.moves_home_to(index, &refusal);
                self.refuse_attempt(
                    if is_retried { Refusal::Wounded } else { refusal },
                    context,
                    now,
                )
            }
            ToCoordinator::Decided { result: Err(refusal), .. } => match refusal {
                _ if !self.is_deciding_on(shard, context) => None,
                // mutant: too_old_is_doubt
                Refusal::TooOld => self.handle_forgotten_attempt(context, now),
                refusal => self.refuse_attempt(refusal, context, now),
            },
            notice => {
                self.receive_notice(index, &notice, context, clock);
                None
            }
        }
    }

    /// Takes a notice about locks, which does not answer the Prepare or the Decide.
    fn receive_notice(
        &mut self,
        index: usize,
        notice: &ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let now = clock.now();
        if let ToCoordinator::Waiting { contended, .. } = notice {
            let is_hot = contended.as_ref().is_some_and(|it| it.is_hot);
            self.meets_only_hot_keys &= is_hot;
            self.renew_hot_keys(context, now);
            if let Some(crowd) = contended.as_ref().filter(|it| it.waiting >= CROWD) {
                context.hot_keys.note_crowd(&crowd.key, now + context.tuning.hot_key_ttl);
            }
            self.parts[index].awaits_cold_key |= !is_hot;
        }
        let part = &mut self.parts[index];
        let is_unanswered = part.sent.is_some() && !part.has_outputs();
        match (notice, &mut self.phase) {
            (ToCoordinator::Waiting { .. }, Phase::Preparing { .. }) if is_unanswered => {
                part.is_waiting = true;
            }
            (ToCoordinator::Waiting { .. }, Phase::Deciding) if index == self.anchor => {
                (part.is_waiting, self.has_decide_waited) = (true, true);
            }
            (ToCoordinator::NextInLine { .. }, Phase::Preparing { since }) if is_unanswered => {
                (part.is_next_in_line, *since, self.is_contended) = (true, now, true);
                if part.summary.traits.intersects(Traits::OVERWRITES) {
                    self.check_guards(None, context, clock);
                }
                return self.ask_anchor_for_majority(context, now);
            }
            (ToCoordinator::Wound { .. }, _) => {
                // A shard wounds only an attempt to which it has granted its locks.
                part.is_waiting = false;
                self.has_cold_conflict |= !part.is_ordered;
                self.meets_only_hot_keys &= part.is_ordered;
                let at = now + lock_order::grace_after_wound(&self.parts, index, &context.tuning);
                self.gives_way_at = Some(self.gives_way_at.map_or(at, |first| first.min(at)));
            }
            _ => return,
        }
        self.is_contended = true;
        self.yield_if_deadlock_is_possible(context, now);
    }

    #[cold]
    fn refuse_attempt(
        &mut self,
        refusal: Refusal,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        self.abandon(context, now);
        self.handle_refusal(refusal, context, now)
    }
}
