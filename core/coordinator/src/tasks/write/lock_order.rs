//! The order in which an attempt locks its shards, and which shard is its anchor.
//!
//! Neither choice bears on safety. Wound-wait breaks any deadlock, and any shard can hold the
//! transaction record. The choices keep hot keys locked for as short a time as possible.

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Instant, Threshold, coverage,
    protocol::{LockRank, ToShard},
    step::weigh,
    step::{Op, Step},
};

use super::{Phase, Write};
use crate::{Tuning, context::TaskContext, shard_batches::ShardBatch};

/// What keeping the receipt on the anchor saves, as if it were this many bytes of steps.
const RECEIPT_WEIGHT: usize = 256;
/// In a cluster of this many shards, a counter that is read back is taken to be hot without a report.
const MANY_SHARDS: Threshold = Threshold::new(64, 2);
/// This is below the rank of every shard.
const CLAIM_RANK: LockRank = LockRank(0);
/// A batch of more steps than this is not searched for claims.
const MAX_CLAIM_STEPS: usize = 16;

impl Write {
    /// Marks the batches that others are likely to want too, if there are several. Those take their
    /// locks one after another, in order of rank and then of shard, so attempts that agree on the
    /// ranks cannot deadlock. A deadlock is costly on a hot key, because a whole queue stands
    /// behind it.
    ///
    /// Counters that are read back are ordered before they are known to be hot only if that adds no
    /// round of consensus, which is when one of the two ordered batches is the anchor.
    pub(super) fn choose_lock_order(&mut self, context: &TaskContext, now: Instant) {
        let batches = &mut self.shard_batches.batches;
        let is_hot = |batch: &ShardBatch| {
            context.hot_keys.includes_any(&batch.steps, now, context.tuning.hot_key_ttl)
        };
        let count =
            |batches: &[ShardBatch]| batches.iter().filter(|batch| batch.is_ordered).count();
        for batch in batches.iter_mut() {
            batch.is_ordered = is_hot(batch) || reads_back_counter(&batch.steps);
        }
        if count(batches) > 2 {
            batches.iter_mut().for_each(|batch| batch.is_ordered = is_hot(batch));
        }
        if count(batches) == 1 {
            batches.iter_mut().for_each(|batch| batch.is_ordered = false);
        }
        if count(batches) > 0 {
            for batch in batches.iter_mut() {
                batch.rank = rank_of(batch, context, now);
                batch.is_ordered |= batch.rank == CLAIM_RANK;
            }
        }
    }

    /// The ordered participant whose turn it is to be locked. The others are usually locked meanwhile,
    /// which saves a round. But a wait for one of those would keep a hot key from its whole queue.
    pub(super) fn next_in_lock_order(&self) -> Option<GroupId> {
        let unlocked = || self.participants().filter(|batch| batch.outputs.is_none());
        let next = unlocked().filter(|it| it.is_ordered).min_by_key(|it| it.lock_order())?;
        let is_early = self.has_cold_conflict && unlocked().any(|batch| !batch.is_ordered);
        (is_claim(next) || !is_early).then_some(next.shard)
    }

    /// An attempt that is waiting for a lock may be part of a deadlock if it has been wounded, or if
    /// it has taken its locks in another order than the rest. So it gives way.
    pub(super) fn yield_if_deadlock_is_possible(
        &mut self,
        context: &mut TaskContext,
        now: Instant,
    ) {
        // mutant: wound_spares_runners
        if self.shard_batches.batches.iter().all(|batch| !batch.is_waiting) {
            return;
        }
        let waits_unordered =
            self.shard_batches.batches.iter().any(|batch| batch.is_waiting && !batch.is_ordered);
        self.has_cold_conflict |= waits_unordered;
        let extra = match self.meets_only_hot_keys && !self.locks_read_back_counter() {
            true => grace_in_queue(context, now),
            false => Duration::ZERO,
        };
        // Reservations are taken in no order of shards, so a wait for one gets no grace.
        let is_held_back =
            self.shard_batches.batches.iter().any(|it| it.is_waiting && it.is_held_back);
        if self.gives_way_at.is_some_and(|at| now >= at + extra || waits_unordered || is_held_back)
        {
            coverage::reached("a wounded attempt gives way");
        } else if waits_unordered && self.has_asked_for_hot_key() {
            coverage::reached("an attempt that waits for a cold key gives way on its hot keys");
            // mutant: out_of_order_yields
        } else if self.is_out_of_order(context, now) {
            coverage::reached("an attempt that locks out of order gives way");
        } else {
            return;
        }
        match &self.phase {
            Phase::Idle { .. } | Phase::Committed { .. } => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding(decide) => {
                let (anchor, attempt) =
                    (&mut self.shard_batches.batches[self.anchor], decide.txn_meta.attempt);
                anchor.is_waiting = false;
                context.send(anchor.shard, ToShard::CancelWait { attempt }, now);
            }
        }
    }

    /// Such counters are locked in order even while they are too cool for coordinators to agree on that
    /// order. Their deadlocks are then common, and each would lengthen the [`grace_in_queue`] of the next.
    fn locks_read_back_counter(&self) -> bool {
        self.participants().any(|batch| reads_back_counter(&batch.steps))
    }

    /// It has to wait, in a lock or for admission, so the hot keys that it overwrites stay hot.
    pub fn renew_hot_keys(&self, context: &mut TaskContext, now: Instant) {
        if !self.cost.has_many_rows {
            context.hot_keys.renew(self.shard_batches.batches.iter().flat_map(|it| &it.steps), now);
        }
    }

    /// Whether it is about to ask this shard for locks, once the earlier ones have answered.
    pub fn is_locking_before(&self, shard: GroupId) -> bool {
        matches!(self.phase, Phase::Preparing { .. })
            && self.participants().any(|it| it.shard == shard && it.sent.is_none())
            && self.participants().all(|it| !it.is_waiting)
    }

    /// Whether it holds a key that is locked in order, or is in the queue of one. A claim comes before
    /// all other keys, and so does not count.
    fn has_asked_for_hot_key(&self) -> bool {
        self.participants().any(|it| it.is_ordered && it.sent.is_some() && !is_claim(it))
    }

    /// Whether it waits for a hot key, and has asked for one that others lock later. That goes by what
    /// shards have reported since the attempt began. A shard reports a hot key and its own rank before
    /// it lets an attempt hold that key or wait for it.
    fn is_out_of_order(&self, context: &TaskContext, now: Instant) -> bool {
        let (hot_keys, ttl) = (&context.hot_keys, context.tuning.hot_key_ttl);
        let asked = self.shard_batches.batches.iter().filter(|batch| batch.sent.is_some());
        let hot: SmallVec<[_; 4]> = asked
            .filter(|it| it.is_ordered || hot_keys.includes_any(&it.steps, now, ttl))
            .collect();
        let place = |batch: &&ShardBatch| (rank_of(batch, context, now), batch.shard);
        let awaited = hot.iter().filter(|batch| batch.is_waiting).map(place).min();
        awaited.is_some() && awaited < hot.iter().map(place).max()
    }

    /// Whether to try the guards that come later in the order than a lock for which it waits. A key that
    /// is overwritten has few waiters and few turns, so their checks need no budget. A claim that waits
    /// is about to fail by itself.
    pub(super) fn is_guard_check_worthwhile(
        &self,
        context: &mut TaskContext,
        now: Instant,
    ) -> bool {
        let Some(waiting) = self.participants().find(|it| it.is_waiting && !is_claim(it)) else {
            return false;
        };
        let mut unsent = self.shard_batches.batches.iter().filter(|batch| batch.sent.is_none());
        unsent.any(|batch| batch.steps.iter().any(Step::is_condition))
            && (waiting.steps.iter().any(Step::overwrites) || context.check_budget.try_spend(now))
    }

    /// The anchor takes its locks last and holds none. So it is the last of the ordered batches, or
    /// else the one with a hot key, or else the one whose intents would cost most to log.
    pub(super) fn choose_anchor(&self, context: &TaskContext, now: Instant) -> usize {
        let (batches, indexes) = (&self.shard_batches.batches, 0..self.shard_batches.batches.len());
        let cost = |&index: &usize| {
            let receipt = if self.receipt == Some(index) { RECEIPT_WEIGHT } else { 0 };
            receipt + weigh(&batches[index].steps)
        };
        let ordered = indexes.clone().filter(|&index| batches[index].is_ordered);
        let last = ordered.max_by_key(|&index| batches[index].lock_order());
        let is_hot = |batch: &ShardBatch| {
            context
                .hot_keys
                .hottest_exclusive(&batch.steps, now, context.tuning.hot_key_ttl)
                .is_some()
        };
        let contended = last.or_else(|| batches.iter().position(is_hot));
        // In a large cluster, no one coordinator meets a key often enough to know that it is hot.
        let may_be_hot = |batch: &ShardBatch| {
            reads_back_counter(&batch.steps)
                && context.routes.shards() as usize >= MANY_SHARDS.get()
        };
        let contended = contended.or_else(|| batches.iter().position(may_be_hot));
        // One that only adds to a hot key would keep it from those who need its value.
        let shares_hot_key = |batch: &ShardBatch| {
            context.hot_keys.includes_any(&batch.steps, now, context.tuning.hot_key_ttl)
        };
        let contended = contended.or_else(|| batches.iter().position(shares_hot_key));
        contended.or_else(|| indexes.max_by_key(cost)).expect("a write has a batch")
    }
}

/// Whether nothing else is locked until this batch has been. See [`rank_of`].
pub(super) fn is_claim(batch: &ShardBatch) -> bool {
    batch.is_ordered && batch.rank == CLAIM_RANK
}

/// A batch's place in the order of locks, which is its shard's unless it is a *claim*: it overwrites a key
/// that it guards, and needs no other hot key. Claims go first, so that of all who race for a key, only
/// the winner takes a turn of the hot keys that they share.
///
/// A counter that is read back counts as such a key before it is hot. Attempts that claim nothing lock it
/// in its shard's place, and each of those could deadlock with a claim that had taken it first.
fn rank_of(batch: &ShardBatch, context: &TaskContext, now: Instant) -> LockRank {
    let (steps, TaskContext { hot_keys, tuning, .. }) = (&batch.steps, context);
    let is_claimed = |Step { key, .. }: &Step| {
        let on_key = || steps.iter().filter(|step| step.key == *key);
        on_key().any(Step::is_condition) && on_key().any(Step::overwrites)
    };
    let is_hot = |step| hot_keys.includes_any(std::slice::from_ref(step), now, tuning.hot_key_ttl);
    let is_claim = steps.len() <= MAX_CLAIM_STEPS
        && steps.iter().any(|step| step.overwrites() && is_claimed(step))
        && steps.iter().all(|step| is_claimed(step) || !is_hot(step))
        && !reads_back_counter(steps);
    if is_claim { CLAIM_RANK } else { LockRank(hot_keys.rank_of(batch.shard).0.saturating_add(1)) }
}

/// For how long an attempt that was wounded on this batch may go on waiting for later ordered batches.
///
/// While a hot key has a queue, nearly every group that shares it is wounded, and nearly every group
/// waits for its next key. If they all gave way, their retries would keep those queues long for ever.
/// Locks that are taken in order deadlock only when coordinators disagree about the order, so such a
/// wait is first given time to end. The holders of a delegated counter had that time before the wound.
pub(super) fn grace_after_wound(batch: &ShardBatch, tuning: &Tuning) -> Duration {
    match batch.is_ordered && !reads_back_counter(&batch.steps) {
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
fn reads_back_counter(steps: &[Step]) -> bool {
    let is_add = |step: &Step| matches!(step.op, Op::Add { .. });
    let reads = |step: &Step| step.answered && step.is_counter_operation();
    let after_add = |it: &[Step]| is_add(&it[0]) && it[0].key == it[1].key && reads(&it[1]);
    steps.iter().any(|step| is_add(step) && step.answered) || steps.windows(2).any(after_add)
}
