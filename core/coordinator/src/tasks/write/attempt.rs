//! The messages of one attempt: its Prepares, its Decide, and the Releases that end it early.

use tallyport_model::{
    Clock, Instant, TimeLeft, Timestamp,
    protocol::{Decide, ToShard, TxnMeta},
    step::{Claimant, Lifetimes, Output},
};

use super::{Phase, Write, earlier, lock_order};
use crate::{context::TaskContext, deadline::Deadline};

impl Write {
    /// Starts an attempt.
    pub(super) fn prepare(
        &mut self,
        anchor: usize,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        debug_assert!(matches!(self.phase, Phase::Idle { .. }), "attempts overlap");
        let attempt = context.new_request_id(clock).to_attempt();
        let now = clock.now();
        context.counters.retries += u64::from(self.first_start_ts.is_some());
        self.retries = self.retries.saturating_add(self.first_start_ts.is_some().into());
        (self.anchor, self.reply_bytes, self.edited_bytes) = (anchor, 0, 0);
        self.lifetimes = Lifetimes::default();
        debug_assert_eq!(self.shard_batches.shards, context.routes.slots.shard_count());
        self.batch.iter_mut().for_each(|batch| batch.begin_attempt(&context.routes.slots));
        let range = context.routes.slots.range(self.shard_batches.batches[anchor].shard);
        // A command that has read first is as old as its first read.
        let first_start_ts = *self.first_start_ts.get_or_insert_with(|| {
            let claimant = self.shard_batches.batches.iter().find_map(|it| Claimant::of(&it.steps));
            claimant.map_or(attempt.start_ts, |it| it.priority().min(attempt.start_ts))
        });
        let txn_meta = TxnMeta {
            attempt,
            first_start_ts,
            // Attempts that name their anchor alike can share a counter that they read back.
            anchor: range.expect("the anchor is a shard").first,
        };
        if self.shard_batches.batches.len() > 1 {
            self.ask_anchor_for_majority(context, now);
        }
        (self.gives_way_at, self.awaits_first_answer, self.guard_check) = (None, false, None);
        (self.is_receipt_logged, self.meets_only_hot_keys) = (false, true);
        self.phase = Phase::Preparing { txn_meta, above: attempt.start_ts, since: now };
        self.send_prepares(deadline, context, now);
    }

    /// Pings the anchor early, so that its answer arrives together with the participants' votes.
    pub(super) fn ask_anchor_for_majority(&self, context: &mut TaskContext, now: Instant) {
        let since = earlier(now, context.tuning.majority_ttl);
        context.confirm_majority(self.shard_batches.batches[self.anchor].shard, since, now);
    }

    /// Sends the Prepares that are due. They all leave together, except that each ordered batch waits
    /// for the one before. See [`Write::choose_lock_order`].
    pub(super) fn send_prepares(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) {
        let Phase::Preparing { txn_meta, .. } = self.phase else { return };
        if self.participants().all(|batch| batch.sent.is_some()) {
            return;
        }
        let next = self.next_in_lock_order();
        let is_claiming =
            self.participants().any(|it| lock_order::is_claim(it) && it.outputs.is_none());
        for (index, batch) in self.shard_batches.batches.iter_mut().enumerate() {
            let is_due = !batch.is_ordered && !is_claiming || next == Some(batch.shard);
            if index != self.anchor && batch.sent.is_none() && is_due {
                let key = self.idempotency_key.as_ref();
                let (steps, id) = (batch.steps.clone(), key.map(|key| key.id.clone()));
                let (id, far_id) =
                    if self.receipt == Some(index) { (id, None) } else { (None, id) };
                let (participant, time_left) = (batch.slot, deadline.time_left(now));
                let tied = self.batch.as_mut().and_then(|it| it.prepare(batch.shard, &steps));
                let message = ToShard::Prepare {
                    txn_meta,
                    participant,
                    steps: steps.into(),
                    id,
                    far_id,
                    tied,
                    time_left,
                };
                batch.sent = context.send(batch.shard, message, now);
            }
        }
    }

    /// Builds the Decide, except for its steps and its time, which are added to each copy that is
    /// sent.
    pub(super) fn decide(&mut self, txn_meta: TxnMeta, above: Timestamp) -> Box<Decide> {
        debug_assert!(above >= txn_meta.attempt.start_ts, "a commit precedes its start");
        let receipt = self.receipt.filter(|&index| index != self.anchor);
        Box::new(Decide {
            txn_meta,
            steps: Default::default(),
            idempotency_key: self.idempotency_key.clone(),
            receipt_at: receipt.map(|index| self.shard_batches.batches[index].slot),
            participants: self.participants().map(|batch| batch.slot).collect(),
            outputs: self.shard_batches.merge().map(|it| it.unwrap_or(Output::Gap)).collect(),
            above,
            lifetimes: self.lifetimes,
            time_left: TimeLeft::default(),
        })
    }

    /// Releases the locks of an attempt that will never commit.
    pub(super) fn abandon(&mut self, context: &mut TaskContext, now: Instant) {
        let attempt = self.phase.attempt().expect("only an attempt is abandoned");
        for batch in self.participants().filter(|batch| batch.sent.is_some()) {
            context.send(batch.shard, ToShard::Release { attempt }, now);
        }
        context.recent_attempts.note_aborted(attempt, &self.shard_batches.batches, now);
        self.shard_batches.reset();
        self.phase = Phase::Idle { until: now };
    }
}
