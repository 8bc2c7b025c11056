//! The messages of one attempt: its Prepares, its Decide, and the Releases that end it early.

use smallvec::SmallVec;
use tallyport_model::{
    Clock, Instant, Slot, Timestamp,
    protocol::{Relay, ToShard, TxnMeta},
    records::{self, List, Names},
    request::{Outcome, Receipt},
    step::{Claimant, LateWrites, Lifetimes, OutputsRef, Traits},
};

use super::{Phase, Write, earlier};
use crate::{
    context::TaskContext,
    deadline::Deadline,
    recent_attempts::{OwedReceipt, State},
};

impl Write {
    /// Starts an attempt.
    #[inline]
    pub(super) fn prepare(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let (now, steps) = (clock.now(), self.parts.all_steps());
        assert!(self.attempt().is_none(), "attempts overlap");
        assert!(self.parts.shards == context.routes.shards(), "its division is out of date");
        let (has_script, has_reservation) = (steps.has(Traits::SCRIPT), steps.has(Traits::RESERVE));
        self.anchor = self.plan_locks(context, now);
        if has_script && self.parts.len() > 1 {
            self.withhold_unordered_time();
        }
        let attempt = context.new_request_id(clock).to_attempt();
        let first_start_ts = match self.attempts {
            0 if has_reservation => {
                self.first_read().map_or(attempt.start_ts, |it| it.min(attempt.start_ts))
            }
            0 => attempt.start_ts,
            _ => self.begin_retry(context),
        };
        self.attempts = self.attempts.saturating_add(1);
        let slots = &context.routes.slots;
        self.batch.iter_mut().for_each(|batch| batch.begin_attempt(slots));
        // Attempts that name their anchor alike can share a counter that they read back.
        let anchor = slots.range(self.parts[self.anchor].shard).expect("it is a shard").first;
        self.txn_meta = TxnMeta { attempt, first_start_ts, anchor };
        (self.phase, self.above) = (Phase::Preparing { since: now }, attempt.start_ts);
        self.guards.iter_mut().for_each(|guards| guards.check = None);
        if self.parts.len() > 1 {
            // An answer that is on its way will show the anchor's majority as well as a ping would.
            // It may be waiting for a lock, though, which is no risk to take while holding a hot key.
            if self.is_contended || !context.routes.owes_answer(self.parts[self.anchor].shard) {
                self.ask_anchor_for_majority(context, now);
            }
            self.send_prepares(deadline, context, now);
        }
    }

    /// A command that has read first is as old as its first read.
    #[cold]
    fn first_read(&self) -> Option<Timestamp> {
        let mut firsts = self.parts.iter().filter_map(|part| self.parts.steps(part).first());
        firsts.find_map(|step| Claimant::of(&[step.to_step()])).map(|it| it.priority())
    }

    /// Forgets what the last attempt has learnt, and returns the start of the first.
    #[cold]
    fn begin_retry(&mut self, context: &mut TaskContext) -> Timestamp {
        context.counters.retries += 1;
        (self.reply_bytes, self.edited_bytes, self.lifetimes) = (0, 0, Lifetimes::default());
        (self.gives_way_at, self.awaits_first_answer, self.committed_at) = (None, false, None);
        (self.is_receipt_logged, self.meets_only_hot_keys) = (false, true);
        self.txn_meta.first_start_ts
    }

    /// Pings the anchor early, so that its answer arrives together with the participants' votes.
    #[inline]
    pub(super) fn ask_anchor_for_majority(&self, context: &mut TaskContext, now: Instant) {
        let since = earlier(now, context.tuning.majority_ttl);
        context.confirm_majority(self.parts[self.anchor].shard, since, now);
    }

    /// Sends the Prepares that are due. They all leave together, except that each ordered part waits
    /// for the one before. See [`Write::choose_lock_order`].
    #[inline(never)]
    pub(super) fn send_prepares(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) {
        let next = if self.is_contended { self.next_in_lock_order() } else { None };
        let id = self.idempotency_key.as_ref().map(|key| &*key.id);
        let (txn_meta, time_left) = (self.txn_meta, deadline.time_left(now));
        for index in 0..self.parts.len() {
            let part = &self.parts[index];
            let is_due = !part.is_ordered || next == Some(part.shard);
            if index == self.anchor || part.sent.is_some() || !is_due {
                continue;
            }
            let (id, far_id) = if self.receipt == Some(index) { (id, None) } else { (None, id) };
            let (participant, steps) = (part.slot, self.parts.steps(part));
            let tied = self.batch.as_mut().and_then(|batch| batch.prepare(part.shard, steps));
            let tied = tied.as_ref().map(Names::of);
            let message =
                records::Prepare { txn_meta, participant, time_left, id, far_id, tied, steps };
            self.parts[index].sent = context.ask(part.shard, &message, now);
        }
    }

    /// Sends a copy of the Decide. Copies differ only in their time.
    #[inline]
    pub(super) fn send_decide(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) {
        assert!(self.above >= self.txn_meta.attempt.start_ts, "a commit precedes its start");
        let mut outputs = std::mem::take(&mut context.spare_outputs);
        if self.parts.answered() > 0 {
            self.parts.merge_outputs(&mut outputs);
        }
        self.parts.append_further_outputs(&mut outputs);
        let mut participants: SmallVec<[Slot; 8]> = SmallVec::new();
        self.participants().for_each(|part| participants.push(part.slot));
        let anchor = &self.parts[self.anchor];
        let message = records::Decide {
            txn_meta: self.txn_meta,
            above: self.above,
            time_left: deadline.time_left(now),
            receipt_at: self.receipt_at(),
            lifetimes: self.lifetimes,
            idempotency_key: self.idempotency_key.as_ref().map(|key| key.as_ref()),
            participants: List::of(&participants),
            outputs: outputs.view(),
            steps: self.parts.steps(anchor),
        };
        self.parts[self.anchor].sent = context.ask(anchor.shard, &message, now);
        context.keep_outputs(outputs);
    }

    /// The participant that has locked the receipt, unless that is on the anchor.
    #[inline]
    fn receipt_at(&self) -> Option<Slot> {
        self.receipt.filter(|&index| index != self.anchor).map(|index| self.parts[index].slot)
    }

    /// Remembers how the attempt has ended, for a participant that asks. An attempt on one shard has none.
    #[inline]
    pub(super) fn note_end(
        &self,
        state: State,
        outputs: OutputsRef,
        context: &mut TaskContext,
        now: Instant,
    ) {
        if self.parts.len() > 1 {
            let may_commit = matches!(state, State::Deciding | State::Committed(_));
            let to = self.receipt_at().filter(|_| may_commit);
            let (late, outputs) = LateWrites::split_from(outputs);
            let receipt = to.and_then(|to| self.owed_receipt(to, outputs));
            context.recent_attempts.note(self.txn_meta.attempt, state, &self.parts, receipt, now);
            // mutant: coordinator_keeps_late_writes
            late.into_iter().for_each(|late| context.recent_attempts.add_late_writes(late));
        }
    }

    #[inline(never)]
    fn owed_receipt(&self, to: Slot, outputs: OutputsRef) -> Option<Box<OwedReceipt>> {
        let key = self.idempotency_key.as_ref()?;
        let outcome = Outcome::Committed { outputs: outputs.to_outputs(), memo: key.memo.clone() };
        let participants: SmallVec<[Slot; 8]> = self.participants().map(|it| it.slot).collect();
        let receipt = Receipt { fingerprint: key.fingerprint, outcome };
        Some(Box::new(OwedReceipt { to, receipt, relay: Relay::to_others(to, &participants) }))
    }

    /// Call this when the request is answered. If its Decide has had no answer, a late one still counts.
    #[inline]
    pub fn note_answer(&self, context: &mut TaskContext, now: Instant) {
        // mutant: late_decision_counts
        if matches!(self.phase, Phase::Deciding) && self.committed_at.is_none() {
            self.note_unanswered_decide(context, now);
        }
    }

    #[cold]
    fn note_unanswered_decide(&self, context: &mut TaskContext, now: Instant) {
        self.note_end(State::Deciding, OutputsRef::default(), context, now);
    }

    /// Releases the locks of an attempt that will never commit.
    #[cold]
    pub(super) fn abandon(&mut self, context: &mut TaskContext, now: Instant) {
        let attempt = self.attempt().expect("only an attempt is abandoned");
        for part in self.participants().filter(|part| part.sent.is_some()) {
            context.send(part.shard, ToShard::Release { attempt }, now);
        }
        self.note_end(State::Aborted, OutputsRef::default(), context, now);
        self.parts.reset();
        self.phase = Phase::Idle { until: now };
    }
}
