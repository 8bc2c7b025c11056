//! The order in which an attempt locks its shards, and which shard is its anchor.
//!
//! Neither choice bears on safety. Wound-wait breaks any deadlock, and any shard can hold the
//! transaction record. The choices keep hot keys locked for as short a time as possible.
//!
//! There is one order. A hot key's place in it is its shard's, whatever an attempt does to that key.
//! A wounded attempt is given time only because of this, so any exception becomes a lasting deadlock.

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Instant, coverage,
    protocol::ToShard,
    step::{OpRef, StepRef, StepsRef, Traits},
};

use super::{Phase, Write};
use crate::{
    Tuning,
    context::TaskContext,
    limits::MANY_SHARDS,
    parts::{Part, Parts},
};

impl Write {
    /// Chooses the order of an attempt's locks, and returns the index of its anchor.
    #[inline]
    pub(super) fn plan_locks(&mut self, context: &TaskContext, now: Instant) -> usize {
        let steps = self.parts.all_steps();
        // Ordering counters that nobody else wants could move the anchor off the receipt, which adds a round.
        // mutant: cool_counters_keep_anchor
        let may_order_counters = self.receipt.is_none() || is_large(context);
        // mutant: hot_keys_plan_locks
        let may_meet_others =
            context.hot_keys.may_include_any(steps) || steps.answered() > 0 && may_order_counters;
        let is_planned = self.parts.len() > 1 && (may_meet_others || self.is_contended);
        let contended = is_planned.then(|| self.plan_contended_locks(context, now)).flatten();
        match self.parts.all_steps().has(Traits::SCRIPT) {
            true => self.anchor_of_script(contended, &context.tuning),
            false => contended.unwrap_or_else(|| self.costliest_part(&context.tuning)),
        }
    }

    /// A script that borrows keys runs at the anchor. Any other can tell the time there, whatever else is done.
    #[cold]
    fn anchor_of_script(&self, contended: Option<usize>, tuning: &Tuning) -> usize {
        let home = self.lending.as_ref().and_then(|lending| self.parts.find(lending.home));
        home.or(contended)
            .or(self.part_with_scripts())
            .unwrap_or_else(|| self.costliest_part(tuning))
    }

    #[inline(never)]
    pub(super) fn plan_contended_locks(
        &mut self,
        context: &TaskContext,
        now: Instant,
    ) -> Option<usize> {
        self.choose_lock_order(context, now);
        self.contended_part(context, now)
    }

    /// Marks the parts that others are likely to want too, if there are several. Those take their
    /// locks one after another, in order of rank and then of shard, so attempts that agree on the
    /// ranks cannot deadlock. A deadlock is costly on a hot key, because a whole queue stands
    /// behind it.
    ///
    /// Counters that are read back are ordered before they are known to be hot only if that adds no
    /// round of consensus, which is when one of the two ordered parts is the anchor.
    pub(super) fn choose_lock_order(&mut self, context: &TaskContext, now: Instant) {
        let (parts, ttl) = (&mut self.parts, context.tuning.hot_key_ttl);
        let mut mark = |with_counters: bool| {
            for index in 0..parts.len() {
                let steps = parts.steps(&parts[index]);
                parts[index].is_ordered = context.hot_keys.includes_any(steps, now, ttl)
                    || with_counters && reads_back_counter(steps);
            }
            parts.iter().filter(|part| part.is_ordered).count()
        };
        let count = match mark(true) {
            3.. => mark(false),
            few => few,
        };
        if count < 2 {
            return parts.iter_mut().for_each(|part| part.is_ordered = false);
        }
        self.is_contended = true;
        parts.iter_mut().for_each(|part| part.rank = context.hot_keys.rank_of(part.shard));
    }

    /// The ordered participant whose turn it is to be locked. The others are usually locked meanwhile,
    /// which saves a round. But a wait for one of those would keep a hot key from its whole queue.
    #[inline(never)]
    pub(super) fn next_in_lock_order(&self) -> Option<GroupId> {
        let unlocked = || self.participants().filter(|part| !part.has_outputs());
        let next = unlocked().filter(|it| it.is_ordered).min_by_key(|it| it.lock_order())?;
        let is_early = self.has_cold_conflict && unlocked().any(|part| !part.is_ordered);
        (!is_early).then_some(next.shard)
    }

    /// An attempt that is waiting for a lock may be part of a deadlock if it has been wounded, or if
    /// it has taken its locks in another order than the rest. So it gives way.
    #[inline(never)]
    pub(super) fn yield_if_deadlock_is_possible(
        &mut self,
        context: &mut TaskContext,
        now: Instant,
    ) {
        // mutant: wound_spares_runners
        if self.parts.iter().all(|part| !part.is_waiting) {
            return;
        }
        let waits_unordered = self.parts.iter().any(|part| part.is_waiting && !part.is_ordered);
        self.has_cold_conflict |= waits_unordered;
        let extra = match self.meets_only_hot_keys && !self.locks_read_back_counter() {
            true => grace_in_queue(context, now),
            false => Duration::ZERO,
        };
        // Only hot keys are locked in order, so a wait for any other, or for a reservation, gets no grace.
        // mutant: cold_wait_has_no_grace
        let waits_cold = self.parts.iter().any(|it| it.is_waiting && it.awaits_cold_key);
        if self.gives_way_at.is_some_and(|at| now >= at + extra || waits_unordered || waits_cold) {
            coverage::reached("a wounded attempt gives way");
        } else if waits_unordered && self.has_asked_for_hot_key() {
            coverage::reached("an attempt that waits for a cold key gives way on its hot keys");
        } else if self.should_stop_borrowing(context, now) {
            coverage::reached("a script stops waiting to borrow a hot key");
            // mutant: out_of_order_yields
        } else if self.is_out_of_order(context, now) {
            coverage::reached("an attempt that locks out of order gives way");
        } else {
            return;
        }
        match &self.phase {
            Phase::Idle { .. } | Phase::Committed(_) => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding => {
                let (anchor, attempt) = (&mut self.parts[self.anchor], self.txn_meta.attempt);
                anchor.is_waiting = false;
                context.send(anchor.shard, ToShard::CancelWait { attempt }, now);
            }
        }
    }

    /// Such counters are locked in order even while they are too cool for coordinators to agree on that
    /// order. Their deadlocks are then common, and each would lengthen the [`grace_in_queue`] of the next.
    fn locks_read_back_counter(&self) -> bool {
        self.participants().any(|part| reads_back_counter(self.parts.steps(part)))
    }

    /// It has to wait, in a lock or for admission, so the hot keys that it overwrites stay hot.
    pub fn renew_hot_keys(&self, context: &mut TaskContext, now: Instant) {
        if !self.cost.has_many_rows {
            context.hot_keys.renew(self.parts.all_steps(), now);
        }
    }

    /// Whether it is about to ask this shard for locks, once the earlier ones have answered.
    pub fn is_locking_before(&self, shard: GroupId) -> bool {
        matches!(self.phase, Phase::Preparing { .. })
            && self.participants().any(|it| it.shard == shard && it.sent.is_none())
            && self.participants().all(|it| !it.is_waiting)
    }

    /// Whether it holds a key that is locked in order, or is in the queue of one.
    fn has_asked_for_hot_key(&self) -> bool {
        self.participants().any(|it| it.is_ordered && it.sent.is_some())
    }

    /// Whether it waits for a hot key, and has asked for one that others lock later. That goes by what
    /// shards have reported since the attempt began. A shard reports a hot key and its own rank before
    /// it lets an attempt hold that key or wait for it.
    fn is_out_of_order(&self, context: &TaskContext, now: Instant) -> bool {
        let (hot_keys, ttl) = (&context.hot_keys, context.tuning.hot_key_ttl);
        let asked = self.parts.iter().filter(|part| part.sent.is_some());
        let hot: SmallVec<[_; 4]> = asked
            .filter(|it| it.is_ordered || hot_keys.includes_any(self.parts.steps(it), now, ttl))
            .collect();
        let place = |part: &&Part| (hot_keys.rank_of(part.shard), part.shard);
        let awaited = hot.iter().filter(|part| part.is_waiting).map(place).min();
        awaited.is_some() && awaited < hot.iter().map(place).max()
    }

    /// Whether to try the guards that come later in the order than a lock for which it waits. A key that
    /// is overwritten has few waiters and few turns, so their checks need no budget.
    pub(super) fn is_guard_check_worthwhile(
        &self,
        context: &mut TaskContext,
        now: Instant,
    ) -> bool {
        let Some(waiting) = self.participants().find(|it| it.is_waiting) else {
            return false;
        };
        let mut unsent = self.parts.iter().filter(|part| part.sent.is_none());
        unsent.any(|part| self.parts.steps(part).iter().any(StepRef::is_condition))
            && (self.parts.steps(waiting).has(Traits::OVERWRITES)
                || context.check_budget.try_spend(now))
    }

    /// The anchor takes its locks last and holds none. So it is the last of the ordered parts, or
    /// else the one with a hot key.
    fn contended_part(&self, context: &TaskContext, now: Instant) -> Option<usize> {
        let (parts, hot_keys, ttl) = (&self.parts, &context.hot_keys, context.tuning.hot_key_ttl);
        let first_with =
            |test: &dyn Fn(StepsRef) -> bool| parts.iter().position(|part| test(parts.steps(part)));
        let ordered = (0..parts.len()).filter(|&index| parts[index].is_ordered);
        (ordered.max_by_key(|&index| parts[index].lock_order()))
            .or_else(|| first_with(&|steps| hot_keys.needs_any_exclusively(steps, now, ttl)))
            .or_else(|| first_with(&|steps| is_large(context) && reads_back_counter(steps)))
            // One that only adds to a hot key would keep it from those who need its value.
            .or_else(|| first_with(&|steps| hot_keys.includes_any(steps, now, ttl)))
    }

    /// Failing that, the anchor is the part whose intents would cost most to log.
    #[inline]
    fn costliest_part(&self, tuning: &Tuning) -> usize {
        let cost = |&(index, part): &(usize, &Part)| {
            let receipt = if self.receipt == Some(index) { tuning.receipt_weight } else { 0 };
            receipt + part.summary.weight as usize
        };
        self.parts.iter().enumerate().max_by_key(cost).expect("a write has a part").0
    }
}

/// In a large cluster, no one coordinator meets a key often enough to know that it is hot.
#[inline]
fn is_large(context: &TaskContext) -> bool {
    usize::from(context.routes.shards()) >= MANY_SHARDS.get()
}

/// For how long an attempt that was wounded on this part may go on waiting for later ordered parts.
///
/// While a hot key has a queue, nearly every group that shares it is wounded, and nearly every group
/// waits for its next key. If they all gave way, their retries would keep those queues long for ever.
/// Locks that are taken in order deadlock only when coordinators disagree about the order, so such a
/// wait is first given time to end. The holders of a delegated counter had that time before the wound.
pub(super) fn grace_after_wound(parts: &Parts, index: usize, tuning: &Tuning) -> Duration {
    match parts[index].is_ordered && !reads_back_counter(parts.steps(&parts[index])) {
        true => tuning.ordered_wound_grace,
        false => Duration::ZERO,
    }
}

/// How much longer it may go on if it waits only in the queue of another hot key. Each turn of that key
/// may include a wait for the next, so no fixed time tells a long queue from a deadlock.
fn grace_in_queue(context: &TaskContext, now: Instant) -> Duration {
    (2 * context.hot_keys.longest_wait(now)).min(context.tuning.resend_timeout)
}

/// Whether a step returns the value of a counter to which it, or the step before it, adds.
fn reads_back_counter(steps: StepsRef) -> bool {
    let mut last_add = None;
    steps.answered() > 0
        && steps.iter().any(|step| {
            let is_add = matches!(step.op(), OpRef::Add { .. });
            let before = std::mem::replace(&mut last_add, is_add.then_some(step));
            let is_after_add = before.is_some_and(|add| add.has_key_of(step));
            step.answered() && (is_add || is_after_add && step.is_counter_operation())
        })
}
