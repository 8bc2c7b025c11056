//! A transaction: attempts, until one commits, one fails for a reason, or time runs out.
//!
//! Until its Decide is sent, an attempt is the coordinator's to abandon. From then on only the
//! anchor's status record ends it, and without that the answer is `Unknown`.

mod cost;

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Clock, GroupId, Instant, Slot, Threshold, TimeLeft, Timestamp, probe,
    protocol::{Attempt, Contender, Decide, Done, Pass, Reading, Refusal, ToCoordinator, ToShard},
    request::{Answer, Label, Outcome, max_reply_bytes},
    stages::Stage,
    step::{Fault, Op, Output, Reason, Step},
};

use self::cost::Cost;
pub use self::cost::weigh;
use crate::{
    admission::{KeyHash, Resource, hash_of},
    deadline::Deadline,
    guard_check,
    parts::{Part, Parts},
    progress::Progress,
    read::Read,
    seal::{self, Seal},
    world::World,
};

/// What keeping the receipt on the anchor saves, as if it were this many bytes of steps.
const RECEIPT_WEIGHT: usize = 256;
/// In a cluster of this many shards, a counter that is read back is taken to be hot without a report.
const MANY_SHARDS: Threshold = Threshold::new(64, 2);

pub struct Write {
    pub parts: Parts,
    label: Option<Label>,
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
    first_birth: Option<Timestamp>,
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
    unproven_failure: Option<(Fault, Box<Read>)>,
}

enum Phase {
    /// No attempt is under way, and no keys are held.
    Resting {
        until: Instant,
    },
    Preparing {
        contender: Contender,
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
            Phase::Preparing { contender, .. } => Some(contender.attempt),
            Phase::Deciding(decide) => Some(decide.contender.attempt),
        }
    }
}

impl Write {
    pub fn new(steps: Vec<Step>, label: Option<Label>, shards: u16, now: Instant) -> Write {
        let cost = Cost::of(&steps);
        let mut parts = Parts::divide(steps, shards);
        let receipt = label.as_ref().map(|label| parts.place(Slot::of(&label.id), shards));
        let phase = Phase::Resting { until: now };
        Write {
            parts,
            label,
            receipt,
            anchor: 0,
            cost,
            reply_bytes: 0,
            edited_bytes: 0,
            phase,
            submitted: now,
            first_birth: None,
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
        self.label.as_ref().map(|label| &*label.id)
    }

    pub fn stage(&self) -> Stage {
        match self.phase {
            _ if self.unproven_failure.is_some() => Stage::Read,
            Phase::Resting { .. } => Stage::Backoff,
            Phase::Preparing { .. } => Stage::Prepare,
            Phase::Deciding(_) => Stage::Decide,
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
        world: &mut World,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if let Some((_, read)) = &mut self.unproven_failure {
            let progress = read.poll(deadline, admitted, world, clock);
            return self.judge_failure(progress, world);
        }
        let is_out_of_time = deadline.has_passed(now);
        if let Phase::Preparing { .. } = self.phase {
            // Never wait for a shard that may have no leader while holding keys on the others.
            let lost = |part: &Part| part.outputs.is_none() && world.is_lost(part, now);
            if is_out_of_time || self.participants().any(lost) {
                probe::reached("a Prepare goes unanswered");
                self.abandon(world, now);
            } else {
                self.send_prepares(deadline, world, now);
                if self.participants().any(|part| part.is_waiting)
                    && now >= self.next_guard_check
                    && self.guarded_keys().next().is_some()
                    && world.check_budget.try_spend(now)
                {
                    self.check_guards(None, world, clock);
                }
            }
        }
        if let Phase::Resting { until } = self.phase {
            if self.parts.parts.is_empty() {
                return self.committed(Vec::new());
            }
            if self.cost.keys > world.tuning.max_write_keys {
                return self.abort(Fault { reason: Reason::TooLarge, position: 0 }, world);
            }
            if self.adds_to_full_shard(world, now) {
                return self.give_up(Answer::DiskFull, world);
            }
            // Hearing from each shard first also keeps the attempt's birth above their floors.
            let shards = self.parts.parts.iter().map(|part| part.shard);
            if let Some(shard) = shards.filter(|&shard| !world.reach_fresh(shard, now)).min() {
                return Progress::Held(shard);
            }
            // A large write needs more than the grace to be logged, so it must start sooner.
            let is_large = self.cost.bytes > world.tuning.bulky;
            if is_out_of_time || is_large && deadline.has_passed(now + world.tuning.reply_grace) {
                return self.give_up(Answer::Overloaded, world);
            }
            if now >= until {
                if !admitted && (is_large || self.cost.has_many_rows) {
                    return Progress::NeedsPermit(Resource::LargeWrites, self.cost.bytes);
                }
                self.choose_lock_order(world, now);
                let anchor = self.choose_anchor(world, now);
                self.prepare(anchor, deadline, world, clock);
            }
        }
        if let Phase::Preparing { contender, above, since } = self.phase
            && self.participants().all(|part| part.outputs.is_some())
        {
            let anchor = self.parts.parts[self.anchor].shard;
            // After a long wait for a lock, the anchor is silent only because nobody has asked it.
            let may_yet_answer = now - since < world.tuning.quiet && world.reach(anchor, now);
            if !may_yet_answer && !world.reach_fresh(anchor, now) {
                probe::reached("an anchor goes quiet before the Decide");
                self.abandon(world, now);
                return Progress::Held(anchor);
            }
            // Once the Decide has left, only the anchor can free the participants' keys.
            let since =
                earlier(since, world.tuning.majority_ttl).max(earlier(now, world.tuning.quiet));
            if self.parts.parts.len() > 1 && !world.confirm_majority(anchor, since, now) {
                probe::reached("a Decide waits for its anchor to show a majority");
                return Progress::Confirming(anchor);
            }
            self.phase = Phase::Deciding(self.decide(contender, above));
        }
        if let Phase::Deciding(decide) = &self.phase {
            let anchor = &mut self.parts.parts[self.anchor];
            if deadline.is_overdue(now) {
                return Progress::Done(Answer::Unknown);
            }
            let is_due = !self.awaits_first_answer && world.is_due(anchor.shard, anchor.sent, now);
            if is_due && world.reach(anchor.shard, now) {
                let (steps, time_left) = (anchor.steps.clone(), deadline.time_left(now));
                let decide = Box::new(Decide { steps, time_left, ..(**decide).clone() });
                anchor.sent = world.send(anchor.shard, ToShard::Decide(decide), now);
            }
        }
        Progress::Waiting
    }

    /// A full shard still takes deletes, since they are how it is cured. It takes a receipt only for
    /// a transaction that does nothing else, on any shard.
    fn adds_to_full_shard(&self, world: &World, now: Instant) -> bool {
        let mut steps = self.parts.parts.iter().flat_map(|part| part.steps.iter());
        let mut only_deletes = || steps.all(|step| step.is_condition() || step.op.deletes());
        self.parts.parts.iter().enumerate().any(|(place, part)| {
            world.routes.is_full(part.shard, now)
                && (self.receipt == Some(place) && !only_deletes()
                    || part.steps.iter().any(|it| it.op.may_add_data()))
        })
    }

    fn participants(&self) -> impl Iterator<Item = &Part> {
        let parts = self.parts.parts.iter().enumerate();
        parts.filter(|(place, _)| *place != self.anchor).map(|(_, part)| part)
    }

    /// Marks the parts that others are likely to want too, if there are several. Those take their
    /// locks one after another, in order of rank and then of shard, so attempts that agree on the
    /// ranks cannot deadlock. A deadlock is dear on a hot key, because a whole queue stands behind it.
    ///
    /// Counters that are read back are ordered before they are known to be hot only if that adds no
    /// round of consensus, which is when one of the two ordered parts is the anchor.
    fn choose_lock_order(&mut self, world: &World, now: Instant) {
        let parts = &mut self.parts.parts;
        let is_hot = |part: &Part| world.heat.includes_any(&part.steps, now, world.tuning.heat);
        let count = |parts: &[Part]| parts.iter().filter(|part| part.is_ordered).count();
        for part in parts.iter_mut() {
            part.is_ordered = is_hot(part) || reads_back_counter(&part.steps);
        }
        if count(parts) > 2 {
            parts.iter_mut().for_each(|part| part.is_ordered = is_hot(part));
        }
        if count(parts) == 1 {
            parts.iter_mut().for_each(|part| part.is_ordered = false);
        }
        for part in parts.iter_mut().filter(|part| part.is_ordered) {
            part.rank = world.heat.rank_of(part.shard, now, world.tuning.heat);
        }
    }

    /// Whether the ranks that shards have reported since the attempt began give another order of
    /// locks. A shard reports its rank before it lets an attempt hold a hot key or wait for it.
    fn is_out_of_order(&self, world: &World, now: Instant) -> bool {
        let mut ordered: SmallVec<[_; 4]> =
            self.parts.parts.iter().filter(|part| part.is_ordered).collect();
        ordered.sort_unstable_by_key(|part| part.lock_order());
        let rank_now = |part: &Part| world.heat.rank_of(part.shard, now, world.tuning.heat);
        !ordered.iter().is_sorted_by_key(|part| (rank_now(part), part.shard))
    }

    /// The anchor takes its locks last and holds none. So it is the last of the ordered parts, or
    /// else the one with a hot key, or else the one whose intents would cost most to log.
    fn choose_anchor(&self, world: &World, now: Instant) -> usize {
        let (parts, places) = (&self.parts.parts, 0..self.parts.parts.len());
        let cost = |&place: &usize| {
            let receipt = if self.receipt == Some(place) { RECEIPT_WEIGHT } else { 0 };
            receipt + weigh(&parts[place].steps)
        };
        let ordered = places.clone().filter(|&place| parts[place].is_ordered);
        let last = ordered.max_by_key(|&place| parts[place].lock_order());
        let is_hot = |part: &Part| world.heat.of(&part.steps, now, world.tuning.heat).is_some();
        let contended = last.or_else(|| parts.iter().position(is_hot));
        // In a large cluster, no one coordinator meets a key often enough to know that it is hot.
        let may_be_hot = |part: &Part| {
            reads_back_counter(&part.steps) && world.routes.shards() as usize >= MANY_SHARDS.get()
        };
        let contended = contended.or_else(|| parts.iter().position(may_be_hot));
        contended.or_else(|| places.max_by_key(cost)).expect("a write has a part")
    }

    fn prepare(&mut self, anchor: usize, deadline: Deadline, world: &mut World, clock: &mut Clock) {
        let (attempt, now) = (world.name(clock), clock.now());
        world.counters.retries += u64::from(self.first_birth.is_some());
        self.retries = self.retries.saturating_add(self.first_birth.is_some().into());
        (self.anchor, self.reply_bytes, self.edited_bytes) = (anchor, 0, 0);
        let contender = Contender {
            attempt,
            first_birth: *self.first_birth.get_or_insert(attempt.birth),
            // Attempts that name their anchor alike can share a counter that they read back.
            anchor: Slot::first_of(self.parts.parts[anchor].shard, world.routes.shards()),
        };
        if self.parts.parts.len() > 1 {
            self.ask_anchor_for_majority(world, now);
        }
        (self.is_wounded, self.awaits_first_answer, self.guard_check) = (false, false, None);
        self.phase = Phase::Preparing { contender, above: attempt.birth, since: now };
        self.send_prepares(deadline, world, now);
    }

    /// Asked for now, the answer will be here by the time that the Prepares have been answered.
    fn ask_anchor_for_majority(&self, world: &mut World, now: Instant) {
        let since = earlier(now, world.tuning.majority_ttl);
        world.confirm_majority(self.parts.parts[self.anchor].shard, since, now);
    }

    /// Sends the Prepares that are due. They all leave together, except that each ordered part waits
    /// for the one before. See [`Write::choose_lock_order`].
    fn send_prepares(&mut self, deadline: Deadline, world: &mut World, now: Instant) {
        let Phase::Preparing { contender, .. } = self.phase else { return };
        if self.participants().all(|part| part.sent.is_some()) {
            return;
        }
        let ordered = self.participants().filter(|part| part.is_ordered && part.outputs.is_none());
        let next = ordered.min_by_key(|part| part.lock_order()).map(|part| part.shard);
        for (place, part) in self.parts.parts.iter_mut().enumerate() {
            let is_due = !part.is_ordered || next == Some(part.shard);
            if place != self.anchor && part.sent.is_none() && is_due {
                let label = self.label.as_ref().filter(|_| self.receipt == Some(place));
                let (steps, id) = (part.steps.clone(), label.map(|label| label.id.clone()));
                let (participant, time_left) = (part.slot, deadline.time_left(now));
                let message = ToShard::Prepare { contender, participant, steps, id, time_left };
                part.sent = world.send(part.shard, message, now);
            }
        }
    }

    /// The keys that it guards or watches.
    pub fn guarded_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.parts.parts.iter().flat_map(|part| guarded_keys(&part.steps))
    }

    /// Tries the guards on the shards that have not been sent their steps, or only on the one that has `key`. See
    /// [`guard_check`].
    pub fn check_guards(&mut self, key: Option<KeyHash>, world: &mut World, clock: &mut Clock) {
        let now = clock.now();
        if self.unproven_failure.is_some() {
            return;
        }
        self.next_guard_check = now + (now - self.submitted).max(world.tuning.sweep / 8);
        for part in self.parts.parts.iter().filter(|part| part.sent.is_none()) {
            if guarded_keys(&part.steps).any(|it| key.is_none_or(|key| it == key))
                && world.reach(part.shard, now)
            {
                let name = || *self.guard_check.get_or_insert_with(|| world.name(clock));
                let call = self.phase.attempt().unwrap_or_else(name);
                let (at, steps) = (clock.reading(), guard_check::conditions(&part.steps));
                let (pass, bulky, voucher) = (Pass::GuardCheck, false, None);
                // A check is only worth having at once.
                let time_left = TimeLeft::default();
                world.send(
                    part.shard,
                    ToShard::Read { call, at, pass, bulky, voucher, steps, time_left },
                    now,
                );
            }
        }
    }

    fn receive_guard_check(
        &mut self,
        place: usize,
        outputs: &[Output],
        world: &mut World,
        now: Instant,
    ) -> Option<Progress> {
        let fault = guard_check::first_failure(&self.parts.parts[place].steps, outputs)?;
        match self.phase {
            Phase::Resting { .. } => {}
            Phase::Preparing { .. } => self.abandon(world, now),
            Phase::Deciding(_) => return None,
        }
        probe::reached("a waiting transaction's guard is found to be false");
        self.refused(Refusal::Failed(fault), world, now)
    }

    /// An attempt that is waiting for a lock may be part of a deadlock if it has been wounded, or if
    /// it has taken its locks in another order than the rest. So it gives way.
    fn yield_if_deadlock_is_possible(&mut self, world: &mut World, now: Instant) {
        if self.parts.parts.iter().all(|part| !part.is_waiting) {
            return;
        }
        if self.is_wounded {
            probe::reached("a wounded attempt gives way");
        } else if self.is_out_of_order(world, now) {
            probe::reached("an attempt that locks out of order gives way");
        } else {
            return;
        }
        match &self.phase {
            Phase::Resting { .. } => {}
            Phase::Preparing { .. } => self.abandon(world, now),
            Phase::Deciding(decide) => {
                let (anchor, attempt) =
                    (&mut self.parts.parts[self.anchor], decide.contender.attempt);
                anchor.is_waiting = false;
                world.send(anchor.shard, ToShard::CancelWait { attempt }, now);
            }
        }
    }

    /// All of the Decide but its steps and its time, which are added to each copy that is sent.
    fn decide(&mut self, contender: Contender, above: Timestamp) -> Box<Decide> {
        let receipt = self.receipt.filter(|&place| place != self.anchor);
        Box::new(Decide {
            contender,
            steps: Vec::new(),
            label: self.label.clone(),
            receipt_at: receipt.map(|place| self.parts.parts[place].slot),
            participants: self.participants().map(|part| part.slot).collect(),
            outputs: self.parts.merge().collect(),
            above,
            time_left: TimeLeft::default(),
        })
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        world: &mut World,
        clock: &mut Clock,
    ) -> Option<Progress> {
        if let Some((_, read)) = &mut self.unproven_failure {
            let progress = read.receive(shard, reply, world, clock)?;
            return Some(self.judge_failure(progress, world));
        }
        let place = self.parts.find(shard)?;
        let part = &mut self.parts.parts[place];
        let is_unanswered = part.sent.is_some() && part.outputs.is_none();
        let refusal = match (reply, &mut self.phase) {
            (ToCoordinator::Read { result: Ok(Reading { outputs: Some(outputs), .. }), .. }, _) => {
                return self.receive_guard_check(place, &outputs, world, clock.now());
            }
            (ToCoordinator::Waiting { .. }, Phase::Preparing { .. }) if is_unanswered => {
                part.is_waiting = true;
                self.yield_if_deadlock_is_possible(world, clock.now());
                return None;
            }
            (ToCoordinator::Waiting { .. }, Phase::Deciding(_)) if place == self.anchor => {
                part.is_waiting = true;
                self.yield_if_deadlock_is_possible(world, clock.now());
                return None;
            }
            (ToCoordinator::NextInLine { .. }, Phase::Preparing { since, .. }) if is_unanswered => {
                (part.is_next_in_line, *since) = (true, clock.now());
                self.ask_anchor_for_majority(world, clock.now());
                return None;
            }
            (ToCoordinator::Wound { .. }, _) => {
                // A shard wounds only an attempt to which it has granted its locks.
                (self.is_wounded, part.is_waiting) = (true, false);
                self.yield_if_deadlock_is_possible(world, clock.now());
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
                    Ok(Done { at, outputs }) => {
                        *above = at.max(*above);
                        self.reply_bytes += outputs.iter().map(Output::size).sum::<usize>();
                        part.outputs = Some(outputs);
                        self.edited_bytes += edited_bytes as usize;
                        if self.reply_bytes <= max_reply_bytes(self.label.as_ref())
                            && self.edited_bytes <= world.tuning.max_edited_bytes
                        {
                            return None;
                        }
                        Refusal::Failed(Fault { reason: Reason::TooLarge, position: 0 })
                    }
                    Err(refusal) => {
                        part.sent = None;
                        refusal
                    }
                }
            }
            (ToCoordinator::Decided { result, .. }, Phase::Deciding(_)) if place == self.anchor => {
                match result {
                    Ok(Done { outputs, .. }) if outputs.len() != self.parts.answered() => {
                        // The outputs were too large for the record, and so for this answer to a
                        // repeated Decide. The first answer has them, and may only be slower.
                        self.awaits_first_answer = true;
                        return None;
                    }
                    Ok(Done { at, outputs }) => {
                        clock.observe(at);
                        return Some(self.committed(outputs));
                    }
                    Err(Refusal::TooOld) => return self.forgotten(clock.now()),
                    Err(refusal) => refusal,
                }
            }
            _ => return None,
        };
        self.abandon(world, clock.now());
        self.refused(refusal, world, clock.now())
    }

    fn committed(&mut self, outputs: Vec<Output>) -> Progress {
        let memo = self.label.take().map(|label| label.memo).unwrap_or_default();
        Progress::Done(Answer::Final(Outcome::Committed { outputs, memo }))
    }

    /// The anchor no longer knows. An earlier copy of the Decide may have committed, so nothing is
    /// released, and only a receipt can make another attempt safe.
    fn forgotten(&mut self, now: Instant) -> Option<Progress> {
        probe::reached("an anchor has forgotten an attempt");
        self.doubt = true;
        self.parts.reset();
        self.phase = Phase::Resting { until: now };
        self.label.is_none().then_some(Progress::Done(Answer::Unknown))
    }

    fn refused(&mut self, refusal: Refusal, world: &mut World, now: Instant) -> Option<Progress> {
        let fingerprint = self.label.as_ref().map(|label| label.fingerprint);
        let fault = match &refusal {
            Refusal::Failed(fault) => Some(fault),
            Refusal::Settled(it) if let Outcome::Aborted(fault) = &it.outcome => Some(fault),
            _ => None,
        };
        self.lost_on = fault.and_then(|fault| {
            let mut steps = self.parts.parts.iter().flat_map(|part| &part.steps);
            let step = steps.find(|step| step.position == fault.position && step.is_condition())?;
            Some(hash_of(&step.key))
        });
        Some(match refusal {
            Refusal::Settled(receipt) => Progress::Done(seal::answer(*receipt, fingerprint)),
            Refusal::Failed(Fault { reason: Reason::Outdated, .. }) => {
                self.give_up(Answer::Outdated, world)
            }
            Refusal::Failed(fault) => return self.failed(fault, world),
            Refusal::Expired => Progress::Done(Answer::Expired),
            Refusal::Blocked => self.give_up(Answer::Unavailable, world),
            Refusal::DiskFull => self.give_up(Answer::DiskFull, world),
            Refusal::Busy => {
                // The pause grows with the wait so far, so a full queue is not asked ever harder.
                let pause = (now - self.submitted).max(world.tuning.sweep);
                self.phase = Phase::Resting { until: now + pause * world.random.u32(8..24) / 16 };
                return None;
            }
            Refusal::Wounded | Refusal::TooOld | Refusal::Bulky { .. } => return None,
        })
    }

    /// A step has failed. If the steps were worked out from an earlier read, by us or by a client that
    /// watches it, that may be only because they are out of date. The shard that failed them knows
    /// only about its own keys. So the failure stands only if none of the keys that were consulted
    /// has changed since.
    fn failed(&mut self, fault: Fault, world: &World) -> Option<Progress> {
        let consulted = self.consulted(fault).map(|it| Step { answered: true, ..it.clone() });
        let consulted: Vec<_> = consulted.collect();
        if consulted.is_empty() {
            return Some(self.abort(fault, world));
        }
        probe::reached("a failure is checked for being out of date");
        let read = Read::new(consulted, world.routes.shards(), usize::MAX);
        self.unproven_failure = Some((fault, Box::new(read)));
        None
    }

    /// The steps that would explain this fault, if they failed too.
    fn consulted(&self, fault: Fault) -> impl Iterator<Item = &Step> {
        self.parts.parts.iter().flat_map(|part| &part.steps).filter(move |step| match step.op {
            Op::Unchanged { .. } => true,
            Op::Watch { .. } => fault.reason != Reason::Watch,
            _ => false,
        })
    }

    fn judge_failure(&mut self, progress: Progress, world: &World) -> Progress {
        let Progress::Done(answer) = progress else { return progress };
        let (fault, _) = self.unproven_failure.take().expect("its read has just ended");
        match answer {
            Answer::Snapshot { outputs, .. } if outputs.iter().all(|it| *it == Output::Nil) => {
                self.abort(fault, world)
            }
            Answer::Snapshot { outputs, .. } => {
                let mut results = self.consulted(fault).zip(outputs);
                match results.find(|(_, output)| *output == Output::Failed(Reason::Watch)) {
                    Some((&Step { position, .. }, _)) => {
                        self.abort(Fault { reason: Reason::Watch, position }, world)
                    }
                    None => self.give_up(Answer::Outdated, world),
                }
            }
            error => self.give_up(error, world),
        }
    }

    fn abort(&self, fault: Fault, world: &World) -> Progress {
        match &self.label {
            Some(label) => self.seal(Seal::abort(label, fault, world.routes.shards())),
            None => Progress::Done(Answer::Final(Outcome::Aborted(fault))),
        }
    }

    /// Lets go of an attempt that will never commit.
    fn abandon(&mut self, world: &mut World, now: Instant) {
        let attempt = self.phase.attempt().expect("only an attempt is abandoned");
        for part in self.participants().filter(|part| part.sent.is_some()) {
            world.send(part.shard, ToShard::Release { attempt }, now);
        }
        self.parts.reset();
        self.phase = Phase::Resting { until: now };
    }

    /// Ends a resting transaction with an error, unless a twin turns out to have an outcome.
    pub fn give_up(&self, error: Answer, world: &World) -> Progress {
        match &self.label {
            Some(label) => self.seal(Seal::consult(label, error, world.routes.shards())),
            None => Progress::Done(error),
        }
    }

    /// Ends a transaction that has queued for too long. If it has cost nothing yet, nor does this.
    pub fn shed(&self, error: Answer, world: &World) -> Progress {
        match self.first_birth {
            Some(_) => self.give_up(error, world),
            None => Progress::Done(error),
        }
    }

    fn seal(&self, mut seal: Seal) -> Progress {
        seal.doubt = self.doubt;
        Progress::Sealing(Box::new(seal))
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
