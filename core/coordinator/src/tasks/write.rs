//! Two-phase commit, as the coordinator runs it.
//!
//! A transaction makes *attempts* until one commits, a step fails or the deadline passes. An
//! attempt sends a Prepare to every shard except the anchor, and those shards lock their keys and
//! log intents. It then sends the Decide to the anchor, which runs its own steps and logs the
//! transaction record in one entry. Unlike in the textbook protocol, the anchor is never prepared,
//! so a transaction on one shard takes a single round.
//!
//! Until its Decide is sent, the coordinator may abandon an attempt. From then on only the anchor's
//! transaction record ends the attempt, and without that the answer is `Unknown`.
//!
//! A commit whose receipt is on a participant is answered only once that shard has logged it. Until
//! then, losing the anchor and this coordinator would block keys although the ID's shard was healthy.

mod attempt;
mod batch;
mod cost;
mod failure;
mod guards;
mod lock_order;
mod replies;
mod script_time;

use std::time::Duration;

use tallyport_model::{
    Clock, GroupId, Instant, Slot, SlotMap, Timestamp, coverage,
    protocol::{Attempt, Decide, RequestId, ToShard, TxnMeta},
    request::{Answer, IdempotencyKey, Outcome},
    request_stage::RequestStage,
    step::{Lifetimes, Output, Reason, SMALL_WRITE_BYTES, Step, StepError},
};

use self::{batch::Batch, cost::Cost};
use super::read::Read;
use crate::{
    admission::{KeyHash, Resource},
    context::TaskContext,
    deadline::Deadline,
    progress::Progress,
    routes::Sent,
    shard_batches::{ShardBatch, ShardBatches},
};

/// One transaction, over all of its attempts.
pub struct Write {
    pub shard_batches: ShardBatches,
    idempotency_key: Option<IdempotencyKey>,
    /// The index of the batch whose shard holds the receipt.
    receipt: Option<usize>,
    /// The index of the anchor's batch in the current attempt.
    anchor: usize,
    cost: Cost,
    /// The size of the outputs that this attempt's participants have returned so far.
    reply_bytes: usize,
    /// The size of the strings that those participants will edit, which they all do at once.
    edited_bytes: usize,
    /// What they have seen of expiry.
    lifetimes: Lifetimes,
    phase: Phase,
    /// When the first copy of this attempt's Decide left.
    first_decide: Option<Sent>,
    /// Whether that Decide has ever waited for a lock.
    has_decide_waited: bool,
    submitted: Instant,
    /// The first attempt's start, which is every attempt's priority in wound-wait.
    first_start_ts: Option<Timestamp>,
    /// Whether an attempt has been made since it was last admitted.
    has_used_admission: bool,
    /// Attempts after the first.
    pub retries: u16,
    /// How many of its attempts a shard has refused as busy.
    busy_refusals: u8,
    /// Whether an attempt may have committed without our hearing of it.
    in_doubt: bool,
    /// If an older transaction is waiting for this attempt's locks, the time from which the attempt
    /// gives way rather than wait for any lock itself.
    gives_way_at: Option<Instant>,
    /// Whether it has met another transaction on a key that is not hot. It then locks such keys first.
    has_cold_conflict: bool,
    /// Whether each wait and each wound of this attempt has been on a hot key.
    meets_only_hot_keys: bool,
    /// Whether it has committed, and only its outputs are still to come.
    awaits_first_answer: bool,
    /// Whether the participant that holds the receipt has logged the commit.
    is_receipt_logged: bool,
    /// The ID of the last check of its guards between attempts.
    guard_check: Option<RequestId>,
    next_guard_check: Instant,
    /// The key on which one of its guards has just been found to be false.
    pub lost_on: Option<KeyHash>,
    /// That guard, if it was a check that found it so.
    pub false_guard: Option<Box<Step>>,
    /// A failure that stands only if this read finds nothing changed. See
    /// [`Write::handle_step_error`].
    unproven_failure: Option<(failure::Failure, Box<Read>)>,
    /// What is special to it if it is a batch of pipelined commands.
    batch: Option<Box<Batch>>,
}

enum Phase {
    /// No attempt is under way, and no keys are held.
    Idle { until: Instant },
    Preparing {
        txn_meta: TxnMeta,
        /// The commit timestamp must be above this, the highest that a participant has voted.
        above: Timestamp,
        /// When the Prepares were sent, or when the last of them that had to wait was answered or
        /// was said to be next in line.
        since: Instant,
    },
    /// The Decide has been sent or is about to be, so the attempt may have committed.
    Deciding(Box<Decide>),
    /// The attempt has committed, and the participant with this index has yet to log the receipt.
    Committed { attempt: Attempt, outputs: Vec<Output>, receipt: usize },
}

impl Phase {
    fn attempt(&self) -> Option<Attempt> {
        match self {
            Phase::Idle { .. } => None,
            Phase::Preparing { txn_meta, .. } => Some(txn_meta.attempt),
            Phase::Deciding(decide) => Some(decide.txn_meta.attempt),
            Phase::Committed { attempt, .. } => Some(*attempt),
        }
    }
}

impl Write {
    pub fn new(
        steps: Vec<Step>,
        idempotency_key: Option<IdempotencyKey>,
        slots: &SlotMap,
        now: Instant,
    ) -> Write {
        let cost = Cost::of(&steps);
        let mut shard_batches = ShardBatches::divide(steps, slots);
        let receipt =
            idempotency_key.as_ref().map(|key| shard_batches.find_or_add(Slot::of(&key.id), slots));
        let phase = Phase::Idle { until: now };
        Write {
            shard_batches,
            idempotency_key,
            receipt,
            anchor: 0,
            cost,
            reply_bytes: 0,
            edited_bytes: 0,
            lifetimes: Lifetimes::default(),
            phase,
            first_decide: None,
            has_decide_waited: false,
            submitted: now,
            first_start_ts: None,
            has_used_admission: false,
            retries: 0,
            busy_refusals: 0,
            in_doubt: false,
            gives_way_at: None,
            has_cold_conflict: false,
            meets_only_hot_keys: true,
            awaits_first_answer: false,
            is_receipt_logged: false,
            guard_check: None,
            next_guard_check: now,
            lost_on: None,
            false_guard: None,
            unproven_failure: None,
            batch: None,
        }
    }

    /// The client's ID for the transaction, if it gave one.
    pub fn id(&self) -> Option<&[u8]> {
        self.idempotency_key.as_ref().map(|key| &*key.id)
    }

    pub fn stage(&self) -> RequestStage {
        match self.phase {
            _ if self.unproven_failure.is_some() => RequestStage::Read,
            Phase::Idle { .. } => RequestStage::Backoff,
            Phase::Preparing { .. } => RequestStage::Prepare,
            Phase::Deciding(_) => RequestStage::Decide,
            Phase::Committed { .. } => RequestStage::Outcome,
        }
    }

    /// The ID that the replies to its current messages carry.
    pub fn current(&self) -> Option<RequestId> {
        match &self.unproven_failure {
            Some((_, read)) => read.request_id,
            None => self.phase.attempt().map(RequestId::from).or(self.guard_check),
        }
    }

    /// Does all that can be done now. `has_permit` says that the transaction has the permit that it
    /// last asked for.
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();

        if self.batch.as_ref().is_some_and(|batch| batch.has_committed())
            && let Some(attempt) = self.phase.attempt()
        {
            return self.await_parts(attempt, deadline, context, now);
        }
        // A step has failed, and a read is finding out whether stale input was the cause.
        if let Some((_, read)) = &mut self.unproven_failure {
            // mutant: failure_check_permit
            let progress = read.poll(deadline, has_permit, context, clock);
            return self.resolve_unproven_failure(progress, context);
        }
        if let Phase::Committed { attempt, receipt, .. } = self.phase {
            return self.await_receipt(attempt, receipt, deadline, context, now);
        }
        let shards = self.shard_batches.batches.iter().map(|batch| batch.shard);
        let is_large = self.cost.bytes > context.tuning.large;
        let extra = shards.map(|shard| context.extra_reply_time(shard, is_large, now)).max();
        let deadline = deadline.sooner_by(extra.unwrap_or_default());
        let is_out_of_time = deadline.has_passed(now);

        self.yield_if_deadlock_is_possible(context, now);

        // Prepare: send the Prepares that are due, or abandon an attempt whose Prepare was lost.
        // Each phase below can lead to the next within one call.
        if let Phase::Preparing { .. } = self.phase {
            // Never wait for a shard that may have no leader while holding keys on the others.
            let lost = |batch: &ShardBatch| batch.outputs.is_none() && context.is_lost(batch, now);
            // mutant: let_go
            if is_out_of_time || self.participants().any(lost) {
                coverage::reached("a Prepare goes unanswered");
                self.abandon(context, now);
            } else {
                self.send_prepares(deadline, context, now);
                if now >= self.next_guard_check && self.is_guard_check_worthwhile(context, now) {
                    self.check_guards(None, context, clock);
                }
            }
        }

        // Between attempts: end a transaction that cannot run, wait for every shard to have a
        // leader, and then start an attempt.
        if let Phase::Idle { until } = self.phase {
            if self.shard_batches.batches.is_empty() {
                return self.committed(Vec::new());
            }
            let slots = &context.routes.slots;
            if self.shard_batches.follow_splits(slots) {
                coverage::reached("split: a write is divided anew");
                let slot = self.id().map(Slot::of);
                self.receipt = slot.map(|slot| self.shard_batches.find_or_add(slot, slots));
                self.guard_check = None;
            }
            if self.shard_batches.is_outdated {
                return self.give_up(Answer::Outdated, context);
            }
            if self.cost.keys > context.tuning.max_write_keys {
                return self.abort(StepError { reason: Reason::TooLarge, position: 0 }, context);
            }
            if self.adds_to_full_shard(context, now) {
                return self.give_up(Answer::DiskFull, context);
            }
            if let Some(shard) = self.shard_to_hear_from(context, now) {
                return Progress::AwaitingLeader(shard);
            }
            // A large write needs more than `reply_timeout` to be logged, so it must start sooner.
            if is_out_of_time || is_large && deadline.has_passed(now + context.tuning.reply_timeout)
            {
                return self.give_up(Answer::Overloaded, context);
            }
            if now >= until {
                if !has_permit && (is_large || self.cost.has_many_rows) {
                    return Progress::NeedsPermit(Resource::LargeWrites, self.cost.bytes);
                }
                if !has_permit && std::mem::take(&mut self.has_used_admission) {
                    return Progress::Retrying;
                }
                self.has_used_admission = true;
                self.withhold_unordered_time();
                self.choose_lock_order(context, now);
                let anchor = self.choose_anchor(context, now);
                self.prepare(anchor, deadline, context, clock);
            }
        }

        // Every participant has prepared. This is the last moment at which the attempt can be
        // abandoned, so it goes on only if the anchor is likely to answer.
        if let Phase::Preparing { txn_meta, above, since } = self.phase
            && self.participants().all(|batch| batch.outputs.is_some())
        {
            if self.batch.as_ref().is_some_and(|it| it.would_end_late(now - since, deadline, now)) {
                coverage::reached("a batch has no time left for its third round");
                self.abandon(context, now);
                return self.give_up(Answer::Overloaded, context);
            }
            let anchor = self.shard_batches.batches[self.anchor].shard;
            // After a long wait for a lock, the anchor is silent only because nobody has asked it.
            let may_yet_answer = now - since < context.tuning.ping_delay + context.routes.grace
                && context.reach(anchor, now);
            // mutant: fresh_anchor
            // mutant: ask_quiet_anchor
            if !may_yet_answer && !context.reach_recently_heard(anchor, now) {
                coverage::reached("an anchor goes quiet before the Decide");
                self.abandon(context, now);
                return Progress::AwaitingLeader(anchor);
            }
            // Once the Decide has left, only the anchor can free the participants' keys.
            let since = earlier(since, context.tuning.majority_ttl)
                .max(earlier(now, context.tuning.ping_delay));
            // mutant: anchor_majority
            if self.shard_batches.batches.len() > 1 && !context.confirm_majority(anchor, since, now)
            {
                coverage::reached("a Decide waits for its anchor to show a majority");
                return Progress::AwaitingMajority(anchor);
            }
            let decide = self.decide(txn_meta, above);
            context.recent_attempts.note_deciding(&decide, &self.shard_batches.batches, now);
            self.phase = Phase::Deciding(decide);
            (self.first_decide, self.has_decide_waited) = (None, false);
        }

        // Decide: send the Decide, and repeat it until the anchor answers or time runs out.
        if let Phase::Deciding(decide) = &self.phase {
            let anchor = &mut self.shard_batches.batches[self.anchor];
            // A wait for a lock or for a new leader says nothing about the next commit. Nor does a
            // small write, which is slow only in a stall, and a stall's backlog is to be served.
            self.first_decide = self.first_decide.or(anchor.sent);
            if let Some(sent) = self.first_decide.filter(|_| !self.has_decide_waited)
                && self.cost.bytes > SMALL_WRITE_BYTES
                && !context.routes.leader_changed_since(anchor.shard, sent)
            {
                context.routes.note_commit_time(anchor.shard, now - sent.at, now);
            }
            if deadline.is_overdue(now) {
                return Progress::Done(Answer::Unknown);
            }
            let is_due =
                !self.awaits_first_answer && context.is_due(anchor.shard, anchor.sent, now);
            if is_due && context.reach(anchor.shard, now) {
                let (steps, time_left) = (anchor.steps.clone(), deadline.time_left(now));
                let decide =
                    Box::new(Decide { steps: steps.into(), time_left, ..(**decide).clone() });
                anchor.sent = context.send(anchor.shard, ToShard::Decide(decide), now);
            }
        }
        Progress::Waiting
    }

    /// The receipt's shard reports unasked, unless a message is lost or its leader changes.
    fn await_receipt(
        &mut self,
        attempt: Attempt,
        receipt: usize,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Progress {
        if deadline.is_overdue(now) {
            coverage::reached("a commit's receipt is not logged in time");
            return Progress::Done(Answer::Unknown);
        }
        let batch = &mut self.shard_batches.batches[receipt];
        let shard = context.routes.slots.owner(batch.slot);
        if context.reach(shard, now) && context.is_due(shard, batch.sent, now) {
            batch.sent = context.send(shard, ToShard::ReceiptWanted { attempt }, now);
        }
        Progress::Waiting
    }

    /// A shard whose leader must answer a ping before an attempt starts. Usually there is none.
    ///
    /// An attempt on several shards finds out for itself whether they answer, and can be abandoned if
    /// one does not. A Decide that goes out at once cannot, so its shard is asked first. So are the
    /// shards of a transaction without an ID, which could not be tried again if a lagging clock made
    /// its attempt too old for its anchor.
    fn shard_to_hear_from(&self, context: &mut TaskContext, now: Instant) -> Option<GroupId> {
        let batches = &self.shard_batches.batches;
        let must_ask = batches.len() == 1 || self.idempotency_key.is_none();
        let mut is_ready = |shard| match must_ask {
            // mutant: fresh_shards
            true => context.reach_recently_heard(shard, now),
            // mutant: suspected_shards
            false => context.reach_unless_suspected(shard, now),
        };
        batches.iter().map(|batch| batch.shard).filter(|&shard| !is_ready(shard)).min()
    }

    /// A full shard still takes deletes, since they are how it is cured. It takes a receipt only for
    /// a transaction that does nothing else, on any shard.
    fn adds_to_full_shard(&self, context: &TaskContext, now: Instant) -> bool {
        let mut steps = self.shard_batches.batches.iter().flat_map(|batch| batch.steps.iter());
        let mut only_deletes = || steps.all(|step| step.is_condition() || step.op.deletes());
        self.shard_batches.batches.iter().enumerate().any(|(index, batch)| {
            context.routes.is_full(batch.shard, now)
                && (self.receipt == Some(index) && !only_deletes()
                    || batch.steps.iter().any(|it| it.op.may_add_data()))
        })
    }

    /// Every batch but the anchor's.
    fn participants(&self) -> impl Iterator<Item = &ShardBatch> {
        let batches = self.shard_batches.batches.iter().enumerate();
        batches.filter(|(index, _)| *index != self.anchor).map(|(_, batch)| batch)
    }

    fn committed(&mut self, outputs: Vec<Output>) -> Progress {
        let memo = self.idempotency_key.take().map(|key| key.memo).unwrap_or_default();
        Progress::Done(Answer::Final(Outcome::Committed { outputs: outputs.into(), memo }))
    }
}

fn earlier(instant: Instant, by: Duration) -> Instant {
    Instant(instant.0.saturating_sub(by.as_nanos() as u64))
}
