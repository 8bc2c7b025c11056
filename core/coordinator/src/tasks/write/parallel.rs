//! The coordinator's side of a parallel commit, which takes one round of consensus instead of two.
//!
//! Every shard is sent a Prepare at once, the anchor included. When all have voted for the attempt,
//! it is certain to commit: the client is answered, and the anchor is told afterwards. If this
//! coordinator dies first, the anchor collects the same votes and comes to the same result.
//!
//! So the coordinator cannot simply abandon such an attempt, since the votes that it has not heard
//! may all be in favour. It asks the shards to withdraw them, and knows that the attempt has ended
//! only when one shard has logged a "no". Failing that, the transaction is in doubt.
//!
//! Only the first attempt of a transaction with an ID is made in this way. Whatever becomes of it,
//! the lock on the receipt keeps a later attempt from committing as well.

use tallyport_model::{
    Clock, Instant, Slot, TimeLeft, coverage,
    protocol::{Attempt, ParallelCommit, Refusal, Staging, ToShard, TxnMeta, WriteResult},
};

use super::{Phase, Write, lock_order::reads_back_counter};
use crate::{
    ParallelCommits, context::TaskContext, deadline::Deadline, progress::Progress,
    shard_batches::ShardBatch,
};

/// Each shard is told of all the others, and the loss of any can hold up recovery.
const MAX_SHARDS: usize = 16;

impl Write {
    /// The batch to anchor a parallel commit on, if the next attempt should be one.
    ///
    /// A parallel commit makes the anchor hold its keys and log once more. So it is not for hot keys,
    /// nor for shards that answer so quickly, or are so busy, that work matters more than a round.
    pub(super) fn parallel_anchor(&self, context: &TaskContext, now: Instant) -> Option<usize> {
        let (batches, tuning) = (&self.shard_batches.batches, &context.tuning);
        let is_worthwhile = match tuning.parallel_commits {
            // A counter that is read back may be hot, though this coordinator has not been told so.
            ParallelCommits::Auto => {
                batches.iter().any(|batch| context.routes.is_far(batch.shard, now))
                    && !batches.iter().any(|batch| reads_back_counter(&batch.steps))
            }
            ParallelCommits::Always => true,
            ParallelCommits::Never => false,
        };
        let needs_two_rounds = |batch: &ShardBatch| {
            context.hot_keys.includes_any(&batch.steps, now, tuning.hot_key_ttl)
                || context.routes.is_full(batch.shard, now)
        };
        self.receipt.filter(|_| {
            is_worthwhile
                && self.first_start_ts.is_none()
                && (2..=MAX_SHARDS).contains(&batches.len())
                && self.cost.bytes <= tuning.large
                && !self.cost.has_many_rows
                && !batches.iter().any(needs_two_rounds)
        })
    }

    /// Starts the first attempt as a parallel commit. The anchor holds the receipt.
    pub(super) fn prepare_in_parallel(
        &mut self,
        anchor: usize,
        time_left: TimeLeft,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let (attempt, now) = (context.new_request_id(clock).to_attempt(), clock.now());
        let key = self.idempotency_key.as_ref().expect("only an ID has a receipt");
        let mut staging = Some(Staging {
            fingerprint: key.fingerprint,
            memo: key.memo.clone(),
            output_order: self.shard_batches.output_order().to_vec(),
        });
        let batches = &mut self.shard_batches.batches;
        let participants: Vec<Slot> = batches.iter().map(|batch| batch.slot).collect();
        let txn_meta =
            TxnMeta { attempt, first_start_ts: attempt.start_ts, anchor: participants[anchor] };
        for (index, batch) in batches.iter_mut().enumerate() {
            let staging = staging.take_if(|_| index == anchor);
            let message = ToShard::Prepare {
                txn_meta,
                participant: batch.slot,
                steps: batch.steps.clone(),
                id: (index == anchor).then(|| key.id.clone()),
                time_left,
                parallel: Some(
                    ParallelCommit { participants: participants.clone(), staging }.into(),
                ),
            };
            batch.sent = context.send(batch.shard, message, now);
        }
        context.counters.parallel_attempts += 1;
        (self.anchor, self.first_start_ts) = (anchor, Some(attempt.start_ts));
        self.phase = Phase::Voting { attempt, at: attempt.start_ts };
    }

    /// Gives up on votes that are overdue, and repeats a withdrawal until every shard has answered it.
    pub(super) fn poll_parallel(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) {
        if let Phase::Voting { attempt, .. } = self.phase {
            let is_lost =
                |batch: &ShardBatch| batch.outputs.is_none() && context.is_lost(batch, now);
            if deadline.has_passed(now) || self.shard_batches.batches.iter().any(is_lost) {
                self.withdraw(attempt);
            }
        }
        let Phase::Withdrawing { attempt, unanswered } = &self.phase else { return };
        if unanswered.is_empty() || deadline.is_overdue(now) {
            coverage::reached("a parallel commit is left in doubt");
            self.in_doubt = true;
            self.shard_batches.reset();
            self.phase = Phase::Idle { until: now };
            return;
        }
        for batch in
            self.shard_batches.batches.iter_mut().filter(|it| unanswered.contains(&it.shard))
        {
            if context.is_due(batch.shard, batch.sent, now) && context.reach(batch.shard, now) {
                batch.sent =
                    context.send(batch.shard, ToShard::Withdraw { attempt: *attempt }, now);
            }
        }
    }

    /// From now on this coordinator will not commit the attempt, though recovery still may.
    pub(super) fn withdraw(&mut self, attempt: Attempt) {
        self.shard_batches.reset();
        let unanswered = self.shard_batches.batches.iter().map(|batch| batch.shard).collect();
        self.phase = Phase::Withdrawing { attempt, unanswered };
    }

    /// Takes a shard's vote, or its answer to a withdrawal. `None` asks for the task to be polled.
    pub(super) fn receive_vote(
        &mut self,
        index: usize,
        vote: Result<WriteResult, Refusal>,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let (batch, now) = (&mut self.shard_batches.batches[index], clock.now());
        match (vote, &mut self.phase) {
            (Ok(vote), Phase::Voting { attempt, at }) => {
                (batch.outputs, batch.is_waiting) = (Some(vote.outputs), false);
                *at = vote.at.max(*at);
                let (attempt, at) = (*attempt, *at);
                let is_complete = self.shard_batches.batches.iter().all(|it| it.outputs.is_some());
                is_complete.then(|| {
                    clock.observe(at);
                    let outputs: Vec<_> = self.shard_batches.merge().flatten().collect();
                    let result = WriteResult { at, outputs: outputs.clone() };
                    let anchor = self.shard_batches.batches[self.anchor].shard;
                    context.commit_staged(anchor, attempt, result, now);
                    self.committed(outputs)
                })
            }
            // The shard cannot say whether it has voted, so only another shard can end the attempt.
            (Err(Refusal::TooOld), &mut Phase::Voting { attempt, .. }) => {
                self.withdraw(attempt);
                None
            }
            (Err(Refusal::TooOld), Phase::Withdrawing { unanswered, .. }) => {
                unanswered.retain(|&shard| shard != batch.shard);
                None
            }
            // One logged "no" ends the attempt for good, so even sealed votes can be released.
            (
                Err(refusal),
                &mut (Phase::Voting { attempt, .. } | Phase::Withdrawing { attempt, .. }),
            ) => {
                let refuser = batch.shard;
                for batch in self.shard_batches.batches.iter().filter(|it| it.shard != refuser) {
                    context.release(batch.shard, attempt, now);
                }
                self.shard_batches.reset();
                self.phase = Phase::Idle { until: now };
                self.handle_refusal(refusal, context, now)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Timestamp, request::Answer};

    use super::*;
    use crate::Tuning;

    #[test]
    fn a_transaction_whose_votes_are_being_withdrawn_cannot_be_shed() {
        let context = TaskContext::new(1, Tuning::default());
        let mut write = Write::new(Vec::new(), None, 2, Instant(0));
        write.first_start_ts = Some(Timestamp(1));
        write.withdraw(Attempt::default());
        let progress = write.shed(Answer::Overloaded, &context);
        assert!(matches!(progress, Progress::Done(Answer::Unknown)));
    }
}
