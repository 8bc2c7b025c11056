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
//!
//! An attempt that meets nothing unusual is moved along by three events: its start, its last vote and
//! the anchor's decision. The rest is for timers, conflicts and failures, and lies out of line.

mod attempt;
mod batch;
mod cost;
mod failure;
mod guards;
mod lending;
mod lock_order;
mod replies;
mod script_time;

use std::time::Duration;

use tallyport_model::{
    Clock, GroupId, Instant, Slot, SlotMap, Timestamp, coverage,
    protocol::{Attempt, RequestId, ToShard, TxnMeta},
    request::{Answer, IdempotencyKey, Outcome},
    request_stage::RequestStage,
    step::{Lifetimes, Outputs, Reason, SMALL_WRITE_BYTES, StepError, Steps, Traits},
};

use self::{batch::Batch, cost::Cost, failure::UnprovenFailure, guards::Guards, lending::Lending};
use crate::{
    admission::Resource,
    context::TaskContext,
    deadline::Deadline,
    limits::MAX_SPARE_REQUESTS,
    parts::{Part, Parts},
    progress::Progress,
    routes::Sent,
};

/// One transaction, over all of its attempts.
pub struct Write {
    pub parts: Parts,
    pub idempotency_key: Option<IdempotencyKey>,
    /// The index of the part whose shard holds the receipt.
    receipt: Option<usize>,
    /// The index of the anchor's part in the current attempt.
    anchor: usize,
    cost: Cost,
    phase: Phase,
    /// The current attempt, or else the last. Every attempt's priority in wound-wait is the first one's
    /// start. It means nothing until `attempts` is above zero.
    txn_meta: TxnMeta,
    attempts: u16,
    /// The commit timestamp must be above this, the highest that a participant has voted.
    above: Timestamp,
    /// The commit timestamp, once the anchor has told it.
    pub committed_at: Option<Timestamp>,
    /// The size of the outputs that this attempt's participants have returned so far.
    reply_bytes: usize,
    /// The size of the strings that those participants will edit, which they all do at once.
    edited_bytes: usize,
    /// What they have seen of expiry.
    lifetimes: Lifetimes,
    /// When the first copy of this attempt's Decide left.
    first_decide: Option<Sent>,
    /// Whether that Decide has ever waited for a lock.
    has_decide_waited: bool,
    submitted: Instant,
    /// Whether an attempt has been made since it was last admitted.
    has_used_admission: bool,
    /// How many of its attempts a shard has refused as busy.
    busy_refusals: u8,
    /// Whether an attempt may have committed without our hearing of it.
    in_doubt: bool,
    /// Whether it has ever locked in order, or had a notice about a lock. Until then no part waits.
    is_contended: bool,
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
    /// What has been asked and learnt about its guards, apart from its attempts.
    guards: Option<Box<Guards>>,
    /// A failure that stands only if a read finds nothing changed. See [`Write::handle_step_error`].
    unproven_failure: Option<Box<UnprovenFailure>>,
    /// What is special to it if it is a batch of pipelined commands.
    batch: Option<Box<Batch>>,
    /// What is special to it if it has a script that borrows keys.
    lending: Option<Box<Lending>>,
}

enum Phase {
    /// No attempt is under way, and no keys are held.
    Idle { until: Instant },
    Preparing {
        /// When the Prepares were sent, or when the last of them that had to wait was answered or
        /// was said to be next in line.
        since: Instant,
    },
    /// The Decide has been sent or is about to be, so the attempt may have committed.
    Deciding,
    /// The attempt has committed with these outputs, and a participant has yet to log the receipt.
    Committed(Outputs),
}

/// Writes that have ended, which are kept for their memory. The latest is likeliest to be in the cache.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "each goes to a call as it is")]
pub struct SpareWrites(Vec<Box<Write>>);

impl SpareWrites {
    #[inline(never)]
    pub fn make(
        &mut self,
        steps: Steps,
        idempotency_key: Option<IdempotencyKey>,
        slots: &SlotMap,
        now: Instant,
    ) -> Box<Write> {
        let cost = Cost::of(steps.view());
        let mut write = match self.0.pop() {
            Some(mut write) => {
                *write = Write::of(std::mem::take(&mut write.parts), cost, now);
                write
            }
            None => Box::new(Write::of(Parts::default(), cost, now)),
        };
        if steps.has(Traits::SCRIPT) {
            write.lending = Lending::of(&steps);
        }
        write.parts.refill(steps, slots);
        if let Some(key) = idempotency_key {
            write.receipt = Some(write.parts.find_or_add(Slot::of(&key.id), slots));
            write.idempotency_key = Some(key);
        }
        write
    }

    #[inline]
    pub fn keep(&mut self, mut write: Box<Write>) {
        let is_plain =
            write.batch.is_none() && write.unproven_failure.is_none() && write.lending.is_none();
        if self.0.len() < MAX_SPARE_REQUESTS && is_plain && write.parts.is_small() {
            (write.idempotency_key, write.phase) = (None, Phase::Deciding);
            self.0.push(write);
        }
    }
}

impl Write {
    /// A write of these parts, which has no ID yet.
    #[inline(always)]
    fn of(parts: Parts, cost: Cost, now: Instant) -> Write {
        let (attempt, zero) = (Attempt::default(), Timestamp(0));
        Write {
            parts,
            idempotency_key: None,
            receipt: None,
            anchor: 0,
            cost,
            phase: Phase::Idle { until: now },
            txn_meta: TxnMeta { attempt, first_start_ts: zero, anchor: Slot(0) },
            attempts: 0,
            above: zero,
            committed_at: None,
            reply_bytes: 0,
            edited_bytes: 0,
            lifetimes: Lifetimes::default(),
            first_decide: None,
            has_decide_waited: false,
            submitted: now,
            has_used_admission: false,
            busy_refusals: 0,
            in_doubt: false,
            is_contended: false,
            gives_way_at: None,
            has_cold_conflict: false,
            meets_only_hot_keys: true,
            awaits_first_answer: false,
            is_receipt_logged: false,
            guards: None,
            unproven_failure: None,
            batch: None,
            lending: None,
        }
    }

    /// Attempts after the first.
    #[inline]
    pub fn retries(&self) -> u16 {
        self.attempts.saturating_sub(1)
    }

    #[inline]
    pub fn stage(&self) -> RequestStage {
        match self.phase {
            _ if self.unproven_failure.is_some() => RequestStage::Read,
            Phase::Idle { .. } => RequestStage::Backoff,
            Phase::Preparing { .. } => RequestStage::Prepare,
            Phase::Deciding => RequestStage::Decide,
            Phase::Committed(_) => RequestStage::Outcome,
        }
    }

    /// The attempt that is under way.
    #[inline]
    fn attempt(&self) -> Option<Attempt> {
        (!matches!(self.phase, Phase::Idle { .. })).then_some(self.txn_meta.attempt)
    }

    /// The ID that the replies to its current messages carry.
    #[inline]
    pub fn current(&self) -> Option<RequestId> {
        match &self.unproven_failure {
            Some(unproven) => unproven.read.request_id,
            None => self.attempt().map(RequestId::from).or_else(|| self.guards.as_ref()?.check),
        }
    }

    /// Whether no timer concerns it in its first moments, unless it meets others or fails.
    #[inline]
    pub fn may_be_quiet(&self) -> bool {
        self.attempts == 0 && self.cost.bytes <= SMALL_WRITE_BYTES
    }

    /// Does all that can be done now. `has_permit` says that the transaction has the permit that it
    /// last asked for. Each phase can lead to the next within one call.
    #[inline(never)]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if self.batch.as_ref().is_some_and(|batch| batch.has_committed()) {
            return self.await_parts(deadline, context, now);
        }
        if self.unproven_failure.is_some() {
            return self.poll_unproven_failure(deadline, has_permit, context, clock);
        }
        if let Phase::Committed(_) = self.phase {
            return self.await_receipt(deadline, context, now);
        }
        let is_large = self.cost.bytes > context.tuning.large;
        let deadline = context.leave_time_for_replies(deadline, &self.parts, is_large, now);

        if self.is_contended {
            self.yield_if_deadlock_is_possible(context, now);
        }
        if matches!(self.phase, Phase::Preparing { .. })
            && (self.parts.missing() > 1 || deadline.has_passed(now))
        {
            self.await_votes(deadline, context, clock);
        }
        if let Phase::Idle { until } = self.phase {
            if let Some(progress) = self.obstacle_to_attempt(deadline, context, now) {
                return progress;
            }
            if now < until {
                return Progress::Waiting;
            }
            if !has_permit && (is_large || self.cost.has_many_rows) {
                return Progress::NeedsPermit(Resource::LargeWrites, self.cost.bytes);
            }
            if !has_permit && std::mem::take(&mut self.has_used_admission) {
                return Progress::Retrying;
            }
            self.has_used_admission = true;
            self.prepare(deadline, context, clock);
        }
        if let Phase::Preparing { since } = self.phase {
            // The anchor gives no vote.
            if self.parts.missing() > 1 {
                return Progress::Waiting;
            }
            if let Some(progress) = self.obstacle_to_decide(since, deadline, context, now) {
                return progress;
            }
            (self.phase, self.first_decide, self.has_decide_waited) =
                (Phase::Deciding, None, false);
        }
        self.await_decision(deadline, context, now)
    }

    /// Sends the Prepares that have become due, or abandons an attempt whose Prepare was lost.
    #[cold]
    fn await_votes(&mut self, deadline: Deadline, context: &mut TaskContext, clock: &mut Clock) {
        let now = clock.now();
        // Never wait for a shard that may have no leader while holding keys on the others.
        let lost = |part: &Part| !part.has_outputs() && context.is_lost(part, now);
        // mutant: let_go
        if deadline.has_passed(now) || self.participants().any(lost) {
            coverage::reached("a Prepare goes unanswered");
            return self.abandon(context, now);
        }
        self.send_prepares(deadline, context, now);
        if self.guards.as_ref().is_none_or(|guards| now >= guards.next_check)
            && self.is_guard_check_worthwhile(context, now)
        {
            self.check_guards(None, context, clock);
        }
    }

    /// Between attempts, this ends a transaction that cannot run, and waits for every shard to have a leader.
    #[inline]
    fn obstacle_to_attempt(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        if self.parts.is_empty() {
            return Some(self.committed(Outputs::new()));
        }
        if self.parts.follow_splits(&context.routes.slots) {
            self.note_split(&context.routes.slots);
        }
        if self.lending.is_some() && !self.choose_home(context, now) || self.parts.is_outdated {
            return Some(self.give_up(Answer::Outdated, context));
        }
        if self.cost.keys > context.tuning.max_write_keys {
            return Some(self.abort(StepError { reason: Reason::TooLarge, position: 0 }, context));
        }
        if context.routes.may_any_be_full(now) && self.adds_to_full_shard(context, now) {
            return Some(self.refuse_unless_borrowing(Answer::DiskFull, context));
        }
        if let Some(shard) = self.shard_to_hear_from(context, now) {
            return Some(Progress::AwaitingLeader(shard));
        }
        // A large write needs more than `reply_timeout` to be logged, so it must start sooner.
        let is_large = self.cost.bytes > context.tuning.large;
        let start = if is_large { now + context.tuning.reply_timeout } else { now };
        deadline.has_passed(start).then(|| self.give_up(Answer::Overloaded, context))
    }

    #[cold]
    fn note_split(&mut self, slots: &SlotMap) {
        coverage::reached("split: a write is divided anew");
        let slot = self.idempotency_key.as_ref().map(|key| Slot::of(&key.id));
        self.receipt = slot.map(|slot| self.parts.find_or_add(slot, slots));
        self.guards.iter_mut().for_each(|guards| guards.check = None);
    }

    /// Every participant has prepared. This is the last moment at which the attempt can be
    /// abandoned, so it goes on only if the anchor is likely to answer.
    #[inline]
    fn obstacle_to_decide(
        &mut self,
        since: Instant,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        if self.batch.as_ref().is_some_and(|it| it.would_end_late(now - since, deadline, now)) {
            coverage::reached("a batch has no time left for its third round");
            self.abandon(context, now);
            return Some(self.give_up(Answer::Overloaded, context));
        }
        let anchor = self.parts[self.anchor].shard;
        // After a long wait for a lock, the anchor is silent only because nobody has asked it.
        let may_yet_answer = now
            < since
                + context.tuning.ping_delay
                + context.routes.grace.max(context.routes.extra_time)
            && context.reach(anchor, now);
        // mutant: fresh_anchor
        // mutant: ask_quiet_anchor
        if !may_yet_answer && !context.reach_recently_heard(anchor, now) {
            coverage::reached("an anchor goes quiet before the Decide");
            self.abandon(context, now);
            return Some(Progress::AwaitingLeader(anchor));
        }
        // Once the Decide has left, only the anchor can free the participants' keys.
        let since = earlier(since, context.tuning.majority_ttl)
            .max(earlier(now, context.tuning.ping_delay));
        // mutant: anchor_majority
        if self.parts.len() > 1 && !context.confirm_majority(anchor, since, now) {
            coverage::reached("a Decide waits for its anchor to show a majority");
            return Some(Progress::AwaitingMajority(anchor));
        }
        None
    }

    /// Sends the Decide, and repeats it until the anchor answers or time runs out.
    #[inline]
    fn await_decision(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Progress {
        let Part { shard, sent, .. } = self.parts[self.anchor];
        // A wait for a lock or for a new leader says nothing about the next commit. Nor does a
        // small write, which is slow only in a stall, and a stall's backlog is to be served.
        self.first_decide = self.first_decide.or(sent);
        if self.cost.bytes > SMALL_WRITE_BYTES
            && let Some(time) = self.time_to_commit(context, now)
        {
            context.routes.note_commit_time(shard, time, now);
        }
        if deadline.is_overdue(now) {
            return Progress::Done(Answer::Unknown);
        }
        if !self.awaits_first_answer
            && context.is_due(shard, sent, now)
            && context.reach(shard, now)
        {
            self.send_decide(deadline, context, now);
        }
        Progress::Waiting
    }

    /// For how long the anchor has had the Decide, if it has had nothing to wait for but its log.
    #[cold]
    fn time_to_commit(&self, context: &TaskContext, now: Instant) -> Option<Duration> {
        let sent = self.first_decide.filter(|_| !self.has_decide_waited)?;
        let anchor = self.parts[self.anchor].shard;
        (!context.routes.leader_changed_since(anchor, sent)).then(|| now - sent.at)
    }

    /// The receipt's shard reports unasked, unless a message is lost or its leader changes.
    #[inline(never)]
    fn await_receipt(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Progress {
        if deadline.is_overdue(now) {
            coverage::reached("a commit's receipt is not logged in time");
            return Progress::Done(Answer::Unknown);
        }
        let part = &mut self.parts[self.receipt.expect("only a receipt is waited for")];
        let (shard, attempt) = (context.routes.slots.owner(part.slot), self.txn_meta.attempt);
        if context.reach(shard, now) && context.is_due(shard, part.sent, now) {
            part.sent = context.send(shard, ToShard::ReceiptWanted { attempt }, now);
        }
        Progress::Waiting
    }

    /// A shard whose leader must answer a ping before an attempt starts. Usually there is none.
    ///
    /// An attempt on several shards finds out for itself whether they answer, and can be abandoned if
    /// one does not. A Decide that goes out at once cannot, so its shard is asked first. So are the
    /// shards of a transaction without an ID, which could not be tried again if a lagging clock made
    /// its attempt too old for its anchor.
    #[inline]
    fn shard_to_hear_from(&self, context: &mut TaskContext, now: Instant) -> Option<GroupId> {
        let must_ask = self.parts.len() == 1 || self.idempotency_key.is_none();
        let mut unready = None;
        for &Part { shard, .. } in self.parts.iter() {
            let is_ready = match must_ask {
                // mutant: fresh_shards
                true => context.reach_recently_heard(shard, now),
                // mutant: suspected_shards
                false => context.reach_unless_suspected(shard, now),
            };
            if !is_ready && unready.is_none_or(|least| shard < least) {
                unready = Some(shard);
            }
        }
        unready
    }

    /// A full shard still takes deletes, since they are how it is cured. It takes a receipt only for
    /// a transaction that does nothing else, on any shard.
    #[cold]
    fn adds_to_full_shard(&self, context: &TaskContext, now: Instant) -> bool {
        let mut steps = self.parts.all_steps().iter();
        let mut only_deletes =
            || steps.all(|it| it.is_condition() || it.writes() && !it.may_add_data());
        self.parts.iter().enumerate().any(|(index, part)| {
            context.routes.is_full(part.shard, now)
                && (self.receipt == Some(index) && !only_deletes()
                    || self.parts.steps(part).has(Traits::MAY_ADD_DATA))
        })
    }

    /// Every part but the anchor's.
    #[inline]
    fn participants(&self) -> impl Iterator<Item = &Part> + Clone {
        let parts = self.parts.iter().enumerate();
        parts.filter(|(index, _)| *index != self.anchor).map(|(_, part)| part)
    }

    #[inline]
    fn committed(&mut self, outputs: Outputs) -> Progress {
        let memo = self.idempotency_key.as_mut().map(|key| std::mem::take(&mut key.memo));
        Progress::Done(Answer::Final(Outcome::Committed {
            outputs,
            memo: memo.unwrap_or_default(),
        }))
    }
}

#[inline]
fn earlier(instant: Instant, by: Duration) -> Instant {
    Instant(instant.0.saturating_sub(by.as_nanos() as u64))
}
