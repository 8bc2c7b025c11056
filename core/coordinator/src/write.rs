//! A transaction: attempts, until one commits, one fails for a reason, or time runs out.
//!
//! Until its Decide is sent, an attempt is the coordinator's to abandon. From then on only the
//! anchor's transaction record ends it, and without that the answer is `Unknown`.

mod cost;

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Clock, GroupId, Instant, Slot, Threshold, TimeLeft, Timestamp, coverage,
    protocol::{
        Attempt, Decide, ReadPass, ReadResult, Refusal, ToCoordinator, ToShard, TxnMeta,
        WriteResult,
    },
    request::{Answer, IdempotencyKey, Outcome, max_reply_bytes},
    request_stage::RequestStage,
    step::{Op, Output, Reason, Step, StepError},
};

use self::cost::Cost;
pub use self::cost::weigh;
use crate::{
    admission::{KeyHash, Resource, hash_of},
    context::TaskContext,
    deadline::Deadline,
    finalize_outcome::{self, FinalizeOutcome},
    guard_check,
    progress::Progress,
    read::Read,
    shard_batches::{ShardBatch, ShardBatches},
};

/// What keeping the receipt on the anchor saves, as if it were this many bytes of steps.
const RECEIPT_WEIGHT: usize = 256;
/// In a cluster of this many shards, a counter that is read back is taken to be hot without a report.
const MANY_SHARDS: Threshold = Threshold::new(64, 2);

pub struct Write {
    pub shard_batches: ShardBatches,
    idempotency_key: Option<IdempotencyKey>,
    /// The part that holds the receipt.
    receipt: Option<usize>,
    anchor: usize,
    cost: Cost,
    /// The size of the outputs that this attempt's participants have returned so far.
    reply_bytes: usize,
    /// Likewise the size of the strings that they will edit. They all do so at once.
    edited_bytes: usize,
    phase: Phase,
    submitted: Instant,
    first_start_ts: Option<Timestamp>,
    /// Attempts after the first.
    pub retries: u16,
    /// Whether an attempt may have committed without our hearing of it.
    doubt: bool,
    /// Whether an older transaction is waiting for this attempt's locks.
    is_wounded: bool,
    /// Whether it has committed, and only its outputs are still to come.
    awaits_first_answer: bool,
    /// The name of the last check of its guards between attempts, and when the next is due.
    guard_check: Option<Attempt>,
    next_guard_check: Instant,
    /// The key on which one of its guards has just been found to be false.
    pub lost_on: Option<KeyHash>,
    /// A failure that is true only if this read finds nothing changed. See [`Write::failed`].
    unproven_failure: Option<(StepError, Box<Read>)>,
}

enum Phase {
    /// No attempt is under way, and no keys are held.
    Resting {
        until: Instant,
    },
    Preparing {
        txn_meta: TxnMeta,
        above: Timestamp,
        /// When the Prepares were sent, or when the last of them that had to wait was answered or
        /// was said to be next in line.
        since: Instant,
    },
    Deciding(Box<Decide>),
}

impl Phase {
    fn attempt(&self) -> Option<Attempt> {
        match self {
            Phase::Resting { .. } => None,
            Phase::Preparing { txn_meta, .. } => Some(txn_meta.attempt),
            Phase::Deciding(decide) => Some(decide.txn_meta.attempt),
        }
    }
}

impl Write {
    pub fn new(
        steps: Vec<Step>,
        idempotency_key: Option<IdempotencyKey>,
        shards: u16,
        now: Instant,
    ) -> Write {
        let cost = Cost::of(&steps);
        let mut shard_batches = ShardBatches::divide(steps, shards);
        let receipt = idempotency_key
            .as_ref()
            .map(|idempotency_key| shard_batches.place(Slot::of(&idempotency_key.id), shards));
        let phase = Phase::Resting { until: now };
        Write {
            shard_batches,
            idempotency_key,
            receipt,
            anchor: 0,
            cost,
            reply_bytes: 0,
            edited_bytes: 0,
            phase,
            submitted: now,
            first_start_ts: None,
            retries: 0,
            doubt: false,
            is_wounded: false,
            awaits_first_answer: false,
            guard_check: None,
            next_guard_check: now,
            lost_on: None,
            unproven_failure: None,
        }
    }

    /// The client's ID for the transaction, if it gave one.
    pub fn id(&self) -> Option<&[u8]> {
        self.idempotency_key.as_ref().map(|idempotency_key| &*idempotency_key.id)
    }

    pub fn stage(&self) -> RequestStage {
        match self.phase {
            _ if self.unproven_failure.is_some() => RequestStage::Read,
            Phase::Resting { .. } => RequestStage::Backoff,
            Phase::Preparing { .. } => RequestStage::Prepare,
            Phase::Deciding(_) => RequestStage::Decide,
        }
    }

    /// The name that the replies to its current messages bear.
    pub fn current(&self) -> Option<Attempt> {
        match &self.unproven_failure {
            Some((_, read)) => read.call,
            None => self.phase.attempt().or(self.guard_check),
        }
    }

    /// `admitted` means that it has the permit that it last asked for.
    pub fn poll(
        &mut self,
        deadline: Deadline,
        admitted: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if let Some((_, read)) = &mut self.unproven_failure {
            let progress = read.poll(deadline, admitted, context, clock);
            return self.judge_failure(progress, context);
        }
        let is_out_of_time = deadline.has_passed(now);
        if let Phase::Preparing { .. } = self.phase {
            // Never wait for a shard that may have no leader while holding keys on the others.
            let lost = |part: &ShardBatch| part.outputs.is_none() && context.is_lost(part, now);
            if is_out_of_time || self.participants().any(lost) {
                coverage::reached("a Prepare goes unanswered");
                self.abandon(context, now);
            } else {
                self.send_prepares(deadline, context, now);
                if self.participants().any(|part| part.is_waiting)
                    && now >= self.next_guard_check
                    && self.guarded_keys().next().is_some()
                    && context.check_budget.try_spend(now)
                {
                    self.check_guards(None, context, clock);
                }
            }
        }
        if let Phase::Resting { until } = self.phase {
            if self.shard_batches.shard_batches.is_empty() {
                return self.committed(Vec::new());
            }
            if self.cost.keys > context.tuning.max_write_keys {
                return self.abort(StepError { reason: Reason::TooLarge, position: 0 }, context);
            }
            if self.adds_to_full_shard(context, now) {
                return self.give_up(Answer::DiskFull, context);
            }
            // Hearing from each shard first also keeps the attempt's start timestamp above their GC thresholds.
            let shards = self.shard_batches.shard_batches.iter().map(|part| part.shard);
            if let Some(shard) = shards.filter(|&shard| !context.reach_fresh(shard, now)).min() {
                return Progress::Held(shard);
            }
            // A large write needs more than the grace to be logged, so it must start sooner.
            let is_large = self.cost.bytes > context.tuning.large;
            if is_out_of_time || is_large && deadline.has_passed(now + context.tuning.reply_grace) {
                return self.give_up(Answer::Overloaded, context);
            }
            if now >= until {
                if !admitted && (is_large || self.cost.has_many_rows) {
                    return Progress::NeedsPermit(Resource::LargeWrites, self.cost.bytes);
                }
                self.choose_lock_order(context, now);
                let anchor = self.choose_anchor(context, now);
                self.prepare(anchor, deadline, context, clock);
            }
        }
        if let Phase::Preparing { txn_meta, above, since } = self.phase
            && self.participants().all(|part| part.outputs.is_some())
        {
            let anchor = self.shard_batches.shard_batches[self.anchor].shard;
            // After a long wait for a lock, the anchor is silent only because nobody has asked it.
            let may_yet_answer = now - since < context.tuning.quiet && context.reach(anchor, now);
            if !may_yet_answer && !context.reach_fresh(anchor, now) {
                coverage::reached("an anchor goes quiet before the Decide");
                self.abandon(context, now);
                return Progress::Held(anchor);
            }
            // Once the Decide has left, only the anchor can free the participants' keys.
            let since =
                earlier(since, context.tuning.majority_ttl).max(earlier(now, context.tuning.quiet));
            if self.shard_batches.shard_batches.len() > 1
                && !context.confirm_majority(anchor, since, now)
            {
                coverage::reached("a Decide waits for its anchor to show a majority");
                return Progress::Confirming(anchor);
            }
            self.phase = Phase::Deciding(self.decide(txn_meta, above));
        }
        if let Phase::Deciding(decide) = &self.phase {
            let anchor = &mut self.shard_batches.shard_batches[self.anchor];
            if deadline.is_overdue(now) {
                return Progress::Done(Answer::Unknown);
            }
            let is_due =
                !self.awaits_first_answer && context.is_due(anchor.shard, anchor.sent, now);
            if is_due && context.reach(anchor.shard, now) {
                let (steps, time_left) = (anchor.steps.clone(), deadline.time_left(now));
                let decide = Box::new(Decide { steps, time_left, ..(**decide).clone() });
                anchor.sent = context.send(anchor.shard, ToShard::Decide(decide), now);
            }
        }
        Progress::Waiting
    }

    /// A full shard still takes deletes, since they are how it is cured. It takes a receipt only for
    /// a transaction that does nothing else, on any shard.
    fn adds_to_full_shard(&self, context: &TaskContext, now: Instant) -> bool {
        let mut steps = self.shard_batches.shard_batches.iter().flat_map(|part| part.steps.iter());
        let mut only_deletes = || steps.all(|step| step.is_condition() || step.op.deletes());
        self.shard_batches.shard_batches.iter().enumerate().any(|(place, part)| {
            context.routes.is_full(part.shard, now)
                && (self.receipt == Some(place) && !only_deletes()
                    || part.steps.iter().any(|it| it.op.may_add_data()))
        })
    }

    fn participants(&self) -> impl Iterator<Item = &ShardBatch> {
        let shard_batches = self.shard_batches.shard_batches.iter().enumerate();
        shard_batches.filter(|(place, _)| *place != self.anchor).map(|(_, part)| part)
    }

    /// Marks the parts that others are likely to want too, if there are several. Those take their
    /// locks one after another, in order of rank and then of shard, so attempts that agree on the
    /// ranks cannot deadlock. A deadlock is dear on a hot key, because a whole queue stands behind it.
    ///
    /// Counters that are read back are ordered before they are known to be hot only if that adds no
    /// round of consensus, which is when one of the two ordered parts is the anchor.
    fn choose_lock_order(&mut self, context: &TaskContext, now: Instant) {
        let shard_batches = &mut self.shard_batches.shard_batches;
        let is_hot =
            |part: &ShardBatch| context.heat.includes_any(&part.steps, now, context.tuning.heat);
        let count = |shard_batches: &[ShardBatch]| {
            shard_batches.iter().filter(|part| part.is_ordered).count()
        };
        for part in shard_batches.iter_mut() {
            part.is_ordered = is_hot(part) || reads_back_counter(&part.steps);
        }
        if count(shard_batches) > 2 {
            shard_batches.iter_mut().for_each(|part| part.is_ordered = is_hot(part));
        }
        if count(shard_batches) == 1 {
            shard_batches.iter_mut().for_each(|part| part.is_ordered = false);
        }
        for part in shard_batches.iter_mut().filter(|part| part.is_ordered) {
            part.rank = context.heat.rank_of(part.shard, now, context.tuning.heat);
        }
    }

    /// Whether the ranks that shards have reported since the attempt began give another order of
    /// locks. A shard reports its rank before it lets an attempt hold a hot key or wait for it.
    fn is_out_of_order(&self, context: &TaskContext, now: Instant) -> bool {
        let mut ordered: SmallVec<[_; 4]> =
            self.shard_batches.shard_batches.iter().filter(|part| part.is_ordered).collect();
        ordered.sort_unstable_by_key(|part| part.lock_order());
        let rank_now =
            |part: &ShardBatch| context.heat.rank_of(part.shard, now, context.tuning.heat);
        !ordered.iter().is_sorted_by_key(|part| (rank_now(part), part.shard))
    }

    /// The anchor takes its locks last and holds none. So it is the last of the ordered parts, or
    /// else the one with a hot key, or else the one whose intents would cost most to log.
    fn choose_anchor(&self, context: &TaskContext, now: Instant) -> usize {
        let (shard_batches, places) =
            (&self.shard_batches.shard_batches, 0..self.shard_batches.shard_batches.len());
        let cost = |&place: &usize| {
            let receipt = if self.receipt == Some(place) { RECEIPT_WEIGHT } else { 0 };
            receipt + weigh(&shard_batches[place].steps)
        };
        let ordered = places.clone().filter(|&place| shard_batches[place].is_ordered);
        let last = ordered.max_by_key(|&place| shard_batches[place].lock_order());
        let is_hot =
            |part: &ShardBatch| context.heat.of(&part.steps, now, context.tuning.heat).is_some();
        let contended = last.or_else(|| shard_batches.iter().position(is_hot));
        // In a large cluster, no one coordinator meets a key often enough to know that it is hot.
        let may_be_hot = |part: &ShardBatch| {
            reads_back_counter(&part.steps) && context.routes.shards() as usize >= MANY_SHARDS.get()
        };
        let contended = contended.or_else(|| shard_batches.iter().position(may_be_hot));
        contended.or_else(|| places.max_by_key(cost)).expect("a write has a part")
    }

    fn prepare(
        &mut self,
        anchor: usize,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let (attempt, now) = (context.name(clock), clock.now());
        context.counters.retries += u64::from(self.first_start_ts.is_some());
        self.retries = self.retries.saturating_add(self.first_start_ts.is_some().into());
        (self.anchor, self.reply_bytes, self.edited_bytes) = (anchor, 0, 0);
        let txn_meta = TxnMeta {
            attempt,
            first_start_ts: *self.first_start_ts.get_or_insert(attempt.start_ts),
            // Attempts that name their anchor alike can share a counter that they read back.
            anchor: Slot::first_of(
                self.shard_batches.shard_batches[anchor].shard,
                context.routes.shards(),
            ),
        };
        if self.shard_batches.shard_batches.len() > 1 {
            self.ask_anchor_for_majority(context, now);
        }
        (self.is_wounded, self.awaits_first_answer, self.guard_check) = (false, false, None);
        self.phase = Phase::Preparing { txn_meta, above: attempt.start_ts, since: now };
        self.send_prepares(deadline, context, now);
    }

    /// Asked for now, the answer will be here by the time that the Prepares have been answered.
    fn ask_anchor_for_majority(&self, context: &mut TaskContext, now: Instant) {
        let since = earlier(now, context.tuning.majority_ttl);
        context.confirm_majority(self.shard_batches.shard_batches[self.anchor].shard, since, now);
    }

    /// Sends the Prepares that are due. They all leave together, except that each ordered part waits
    /// for the one before. See [`Write::choose_lock_order`].
    fn send_prepares(&mut self, deadline: Deadline, context: &mut TaskContext, now: Instant) {
        let Phase::Preparing { txn_meta, .. } = self.phase else { return };
        if self.participants().all(|part| part.sent.is_some()) {
            return;
        }
        let ordered = self.participants().filter(|part| part.is_ordered && part.outputs.is_none());
        let next = ordered.min_by_key(|part| part.lock_order()).map(|part| part.shard);
        for (place, part) in self.shard_batches.shard_batches.iter_mut().enumerate() {
            let is_due = !part.is_ordered || next == Some(part.shard);
            if place != self.anchor && part.sent.is_none() && is_due {
                let idempotency_key =
                    self.idempotency_key.as_ref().filter(|_| self.receipt == Some(place));
                let (steps, id) = (
                    part.steps.clone(),
                    idempotency_key.map(|idempotency_key| idempotency_key.id.clone()),
                );
                let (participant, time_left) = (part.slot, deadline.time_left(now));
                let message = ToShard::Prepare { txn_meta, participant, steps, id, time_left };
                part.sent = context.send(part.shard, message, now);
            }
        }
    }

    /// The keys that it guards or watches.
    pub fn guarded_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.shard_batches.shard_batches.iter().flat_map(|part| guarded_keys(&part.steps))
    }

    /// Tries the guards on the shards that have not been sent their steps, or only on the one that has
    /// `key`. See [`guard_check`].
    pub fn check_guards(
        &mut self,
        key: Option<KeyHash>,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let now = clock.now();
        if self.unproven_failure.is_some() {
            return;
        }
        self.next_guard_check = now + (now - self.submitted).max(context.tuning.sweep / 8);
        for part in self.shard_batches.shard_batches.iter().filter(|part| part.sent.is_none()) {
            if guarded_keys(&part.steps).any(|it| key.is_none_or(|key| it == key))
                && context.reach(part.shard, now)
            {
                let name = || *self.guard_check.get_or_insert_with(|| context.name(clock));
                let call = self.phase.attempt().unwrap_or_else(name);
                let (at, steps) = (clock.reading(), guard_check::conditions(&part.steps));
                let (pass, large, leader_ack) = (ReadPass::GuardCheck, false, None);
                // A check is only worth having at once.
                let time_left = TimeLeft::default();
                context.send(
                    part.shard,
                    ToShard::Read { call, at, pass, large, leader_ack, steps, time_left },
                    now,
                );
            }
        }
    }

    fn receive_guard_check(
        &mut self,
        place: usize,
        outputs: &[Output],
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let fault =
            guard_check::first_failure(&self.shard_batches.shard_batches[place].steps, outputs)?;
        match self.phase {
            Phase::Resting { .. } => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding(_) => return None,
        }
        coverage::reached("a waiting transaction's guard is found to be false");
        self.refused(Refusal::Failed(fault), context, now)
    }

    /// An attempt that is waiting for a lock may be part of a deadlock if it has been wounded, or if
    /// it has taken its locks in another order than the rest. So it gives way.
    fn yield_if_deadlock_is_possible(&mut self, context: &mut TaskContext, now: Instant) {
        if self.shard_batches.shard_batches.iter().all(|part| !part.is_waiting) {
            return;
        }
        if self.is_wounded {
            coverage::reached("a wounded attempt gives way");
        } else if self.is_out_of_order(context, now) {
            coverage::reached("an attempt that locks out of order gives way");
        } else {
            return;
        }
        match &self.phase {
            Phase::Resting { .. } => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding(decide) => {
                let (anchor, attempt) =
                    (&mut self.shard_batches.shard_batches[self.anchor], decide.txn_meta.attempt);
                anchor.is_waiting = false;
                context.send(anchor.shard, ToShard::CancelWait { attempt }, now);
            }
        }
    }

    /// All of the Decide but its steps and its time, which are added to each copy that is sent.
    fn decide(&mut self, txn_meta: TxnMeta, above: Timestamp) -> Box<Decide> {
        let receipt = self.receipt.filter(|&place| place != self.anchor);
        Box::new(Decide {
            txn_meta,
            steps: Vec::new(),
            idempotency_key: self.idempotency_key.clone(),
            receipt_at: receipt.map(|place| self.shard_batches.shard_batches[place].slot),
            participants: self.participants().map(|part| part.slot).collect(),
            outputs: self.shard_batches.merge().collect(),
            above,
            time_left: TimeLeft::default(),
        })
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        if let Some((_, read)) = &mut self.unproven_failure {
            let progress = read.receive(shard, reply, context, clock)?;
            return Some(self.judge_failure(progress, context));
        }
        let place = self.shard_batches.find(shard)?;
        let part = &mut self.shard_batches.shard_batches[place];
        let is_unanswered = part.sent.is_some() && part.outputs.is_none();
        let refusal = match (reply, &mut self.phase) {
            (
                ToCoordinator::Read {
                    result: Ok(ReadResult { outputs: Some(outputs), .. }), ..
                },
                _,
            ) => {
                return self.receive_guard_check(place, &outputs, context, clock.now());
            }
            (ToCoordinator::Waiting { .. }, Phase::Preparing { .. }) if is_unanswered => {
                part.is_waiting = true;
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            (ToCoordinator::Waiting { .. }, Phase::Deciding(_)) if place == self.anchor => {
                part.is_waiting = true;
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            (ToCoordinator::NextInLine { .. }, Phase::Preparing { since, .. }) if is_unanswered => {
                (part.is_next_in_line, *since) = (true, clock.now());
                self.ask_anchor_for_majority(context, clock.now());
                return None;
            }
            (ToCoordinator::Wound { .. }, _) => {
                // A shard wounds only an attempt to which it has granted its locks.
                (self.is_wounded, part.is_waiting) = (true, false);
                self.yield_if_deadlock_is_possible(context, clock.now());
                return None;
            }
            (
                ToCoordinator::Prepared { result, edited_bytes, .. },
                Phase::Preparing { above, since, .. },
            ) if place != self.anchor && part.outputs.is_none() => {
                if std::mem::take(&mut part.is_waiting) && !part.is_next_in_line {
                    *since = clock.now();
                }
                match result {
                    Ok(WriteResult { at, outputs }) => {
                        *above = at.max(*above);
                        self.reply_bytes += outputs.iter().map(Output::size).sum::<usize>();
                        part.outputs = Some(outputs);
                        self.edited_bytes += edited_bytes as usize;
                        if self.reply_bytes <= max_reply_bytes(self.idempotency_key.as_ref())
                            && self.edited_bytes <= context.tuning.max_edited_bytes
                        {
                            return None;
                        }
                        Refusal::Failed(StepError { reason: Reason::TooLarge, position: 0 })
                    }
                    Err(refusal) => {
                        part.sent = None;
                        refusal
                    }
                }
            }
            (ToCoordinator::Decided { result, .. }, Phase::Deciding(_)) if place == self.anchor => {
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
                        return Some(self.committed(outputs));
                    }
                    Err(Refusal::TooOld) => return self.forgotten(clock.now()),
                    Err(refusal) => refusal,
                }
            }
            _ => return None,
        };
        self.abandon(context, clock.now());
        self.refused(refusal, context, clock.now())
    }

    fn committed(&mut self, outputs: Vec<Output>) -> Progress {
        let memo = self
            .idempotency_key
            .take()
            .map(|idempotency_key| idempotency_key.memo)
            .unwrap_or_default();
        Progress::Done(Answer::Final(Outcome::Committed { outputs, memo }))
    }

    /// The anchor no longer knows. An earlier copy of the Decide may have committed, so nothing is
    /// released, and only a receipt can make another attempt safe.
    fn forgotten(&mut self, now: Instant) -> Option<Progress> {
        coverage::reached("an anchor has forgotten an attempt");
        self.doubt = true;
        self.shard_batches.reset();
        self.phase = Phase::Resting { until: now };
        self.idempotency_key.is_none().then_some(Progress::Done(Answer::Unknown))
    }

    fn refused(
        &mut self,
        refusal: Refusal,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let fingerprint =
            self.idempotency_key.as_ref().map(|idempotency_key| idempotency_key.fingerprint);
        let fault = match &refusal {
            Refusal::Failed(fault) => Some(fault),
            Refusal::Settled(it) if let Outcome::Aborted(fault) = &it.outcome => Some(fault),
            _ => None,
        };
        self.lost_on = fault.and_then(|fault| {
            let mut steps = self.shard_batches.shard_batches.iter().flat_map(|part| &part.steps);
            let step = steps.find(|step| step.position == fault.position && step.is_condition())?;
            Some(hash_of(&step.key))
        });
        Some(match refusal {
            Refusal::Settled(receipt) => {
                Progress::Done(finalize_outcome::answer(*receipt, fingerprint))
            }
            Refusal::Failed(StepError { reason: Reason::Outdated, .. }) => {
                self.give_up(Answer::Outdated, context)
            }
            Refusal::Failed(fault) => return self.failed(fault, context),
            Refusal::Expired => Progress::Done(Answer::Expired),
            Refusal::Blocked => self.give_up(Answer::Unavailable, context),
            Refusal::DiskFull => self.give_up(Answer::DiskFull, context),
            Refusal::Busy => {
                // The pause grows with the wait so far, so a full queue is not asked ever harder.
                let pause = (now - self.submitted).max(context.tuning.sweep);
                self.phase = Phase::Resting { until: now + pause * context.random.u32(8..24) / 16 };
                return None;
            }
            Refusal::Wounded | Refusal::TooOld | Refusal::Large { .. } => return None,
        })
    }

    /// A step has failed. If the steps were worked out from an earlier read, by us or by a client that
    /// watches it, that may be only because they are out of date. The shard that failed them knows
    /// only about its own keys. So the failure stands only if none of the keys that were consulted
    /// has changed since.
    fn failed(&mut self, fault: StepError, context: &TaskContext) -> Option<Progress> {
        let consulted = self.consulted(fault).map(|it| Step { answered: true, ..it.clone() });
        let consulted: Vec<_> = consulted.collect();
        if consulted.is_empty() {
            return Some(self.abort(fault, context));
        }
        coverage::reached("a failure is checked for being out of date");
        let read = Read::new(consulted, context.routes.shards(), usize::MAX);
        self.unproven_failure = Some((fault, Box::new(read)));
        None
    }

    /// The steps that would explain this fault, if they failed too.
    fn consulted(&self, fault: StepError) -> impl Iterator<Item = &Step> {
        self.shard_batches.shard_batches.iter().flat_map(|part| &part.steps).filter(move |step| {
            match step.op {
                Op::Unchanged { .. } => true,
                Op::Watch { .. } => fault.reason != Reason::Watch,
                _ => false,
            }
        })
    }

    fn judge_failure(&mut self, progress: Progress, context: &TaskContext) -> Progress {
        let Progress::Done(answer) = progress else { return progress };
        let (fault, _) = self.unproven_failure.take().expect("its read has just ended");
        match answer {
            Answer::Snapshot { outputs, .. } if outputs.iter().all(|it| *it == Output::Nil) => {
                self.abort(fault, context)
            }
            Answer::Snapshot { outputs, .. } => {
                let mut results = self.consulted(fault).zip(outputs);
                match results.find(|(_, output)| *output == Output::Failed(Reason::Watch)) {
                    Some((&Step { position, .. }, _)) => {
                        self.abort(StepError { reason: Reason::Watch, position }, context)
                    }
                    None => self.give_up(Answer::Outdated, context),
                }
            }
            error => self.give_up(error, context),
        }
    }

    fn abort(&self, fault: StepError, context: &TaskContext) -> Progress {
        match &self.idempotency_key {
            Some(idempotency_key) => self.finalize_outcome(FinalizeOutcome::abort(
                idempotency_key,
                fault,
                context.routes.shards(),
            )),
            None => Progress::Done(Answer::Final(Outcome::Aborted(fault))),
        }
    }

    /// Lets go of an attempt that will never commit.
    fn abandon(&mut self, context: &mut TaskContext, now: Instant) {
        let attempt = self.phase.attempt().expect("only an attempt is abandoned");
        for part in self.participants().filter(|part| part.sent.is_some()) {
            context.send(part.shard, ToShard::Release { attempt }, now);
        }
        self.shard_batches.reset();
        self.phase = Phase::Resting { until: now };
    }

    /// Ends a resting transaction with an error, unless a twin turns out to have an outcome.
    pub fn give_up(&self, error: Answer, context: &TaskContext) -> Progress {
        match &self.idempotency_key {
            Some(idempotency_key) => self.finalize_outcome(FinalizeOutcome::consult(
                idempotency_key,
                error,
                context.routes.shards(),
            )),
            None => Progress::Done(error),
        }
    }

    /// Ends a transaction that has queued for too long. If it has cost nothing yet, nor does this.
    pub fn shed(&self, error: Answer, context: &TaskContext) -> Progress {
        match self.first_start_ts {
            Some(_) => self.give_up(error, context),
            None => Progress::Done(error),
        }
    }

    fn finalize_outcome(&self, mut finalize_outcome: FinalizeOutcome) -> Progress {
        finalize_outcome.doubt = self.doubt;
        Progress::Finalizing(Box::new(finalize_outcome))
    }
}

fn guarded_keys(steps: &[Step]) -> impl Iterator<Item = KeyHash> {
    steps.iter().filter(|step| step.is_condition()).map(|step| hash_of(&step.key))
}

/// Whether a step returns the value of a counter to which it, or the step before it, adds.
fn reads_back_counter(steps: &[Step]) -> bool {
    let is_add = |step: &Step| matches!(step.op, Op::Add { .. });
    let reads = |step: &Step| step.answered && step.is_counter_operation();
    let after_add = |it: &[Step]| is_add(&it[0]) && it[0].key == it[1].key && reads(&it[1]);
    steps.iter().any(|step| is_add(step) && step.answered) || steps.windows(2).any(after_add)
}

fn earlier(instant: Instant, by: Duration) -> Instant {
    Instant(instant.0.saturating_sub(by.as_nanos() as u64))
}
