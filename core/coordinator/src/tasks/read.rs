//! A linearizable MVCC snapshot read across shards, with no timestamp oracle and no bound on clock
//! skew.
//!
//! The first pass reads at this coordinator's clock. Every shard also reports the newest commit on
//! the keys asked for, which includes any that was acknowledged before the read began. If one is
//! later than the first pass's timestamp, a second pass reads at that.
//!
//! Keys that expire together are deleted one by one. If a pass finds one gone and another not, the
//! same snapshot is read again, without any key whose time is as early as that of the one that went.
//! That waits for the deletions. If anything has seen one of those keys since the snapshot, the read starts again.
//!
//! A first pass is good only if its leaders had no successors when it began. It leaves with a
//! [wave](crate::waves), which shows that. Whatever a read sends by itself asks the leader for a round.

use tallyport_model::{
    Clock, GroupId, Instant, SlotMap, Timestamp, coverage,
    protocol::{Confirmation, ReadPass, Refusal, RequestId, ToCoordinator},
    records,
    request::Answer,
    step::{Lifetimes, Output, Outputs, OutputsRef, Reason, Steps, Traits},
};

use crate::{
    admission::Resource, context::TaskContext, deadline::Deadline, parts::Parts, progress::Progress,
};

/// One read, over all of its passes.
pub struct Read {
    pub parts: Parts,
    /// The ID of the pass in flight.
    pub request_id: Option<RequestId>,
    /// The snapshot's timestamp.
    at: Timestamp,
    pass: ReadPass,
    /// The newest commit that any shard has reported on these keys.
    newest: Timestamp,
    /// Whether a shard no longer had the versions at `at`.
    too_old: bool,
    lifetimes: Lifetimes,
    large: Option<Box<Large>>,
    max_large_bytes: usize,
}

/// What is known of the replies that need room.
#[derive(Default)]
struct Large {
    /// The shards that have said that theirs do, and how much.
    sizes: Vec<(GroupId, usize)>,
    /// Their sum, once every shard has answered. It may not exceed `max_large_bytes`.
    bytes: Option<usize>,
}

impl Read {
    #[inline]
    pub fn new(steps: Steps, slots: &SlotMap, max_large_bytes: usize) -> Read {
        Read {
            parts: Parts::divide(steps, slots),
            request_id: None,
            at: Timestamp(0),
            pass: ReadPass::First,
            newest: Timestamp(0),
            too_old: false,
            lifetimes: Lifetimes::default(),
            large: None,
            max_large_bytes,
        }
    }

    #[inline]
    pub fn is_first_pass(&self) -> bool {
        matches!(self.pass, ReadPass::First)
    }

    /// Whether its next pass is one that leaves with a wave.
    #[inline]
    pub fn needs_wave(&self) -> bool {
        self.request_id.is_none() && self.is_first_pass() && self.large_bytes().is_none()
    }

    /// That pass is leaving, under this ID.
    #[inline]
    pub fn begin_in_wave(&mut self, request_id: RequestId) {
        (self.request_id, self.at) = (Some(request_id), request_id.issued_at);
    }

    #[inline]
    fn large_bytes(&self) -> Option<usize> {
        self.large.as_ref()?.bytes
    }

    #[inline]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if self.request_id.is_some()
            && self.parts.missing() == 0
            && let Some(answer) = self.conclude_out_of_line(context)
        {
            return Progress::Done(answer);
        }
        if self.parts.follow_splits(&context.routes.slots) {
            coverage::reached("split: a read is divided anew");
            self.large.iter_mut().for_each(|large| large.sizes.clear());
            self.begin(ReadPass::First);
        }
        if self.parts.is_outdated {
            return Progress::Done(Answer::Outdated);
        }
        if self.large.is_some()
            && let Some(answer) = self.weigh_replies(has_permit)
        {
            return Progress::Done(answer);
        }

        // The read needs a leader for each shard, time, and a permit if its replies are large.
        let mut missing = self.parts.iter().filter(|part| !part.has_outputs());
        if let Some(part) = missing.find(|part| !context.reach_or_presume(part.shard, now)) {
            return Progress::AwaitingLeader(part.shard);
        }
        if deadline.has_passed(now) && deadline.ends_task(self.awaits_replies(context, now), now) {
            return Progress::Done(Answer::Overloaded);
        }
        if let Some(bytes) = self.large_bytes().filter(|_| !has_permit) {
            return Progress::NeedsPermit(Resource::LargeReads, bytes);
        }
        if self.needs_wave() && !self.parts.is_empty() {
            return Progress::JoiningWave;
        }
        self.send_alone(deadline, context, clock)
    }

    #[cold]
    fn awaits_replies(&self, context: &TaskContext, now: Instant) -> bool {
        self.parts.iter().all(|it| it.has_outputs() || !context.is_due(it.shard, it.sent, now))
    }

    /// Large replies are only measured at first. Once all their sizes are known, the read starts
    /// again, and it does so whenever it has lost its permit.
    #[cold]
    fn weigh_replies(&mut self, has_permit: bool) -> Option<Answer> {
        let Large { sizes, bytes } = self.large.as_deref_mut()?;
        let mut missing = self.parts.iter().filter(|part| !part.has_outputs());
        let is_sized = !sizes.is_empty()
            && missing.all(|part| sizes.iter().any(|(shard, _)| *shard == part.shard));
        if bytes.is_none() && is_sized {
            *bytes = Some(sizes.iter().map(|(_, bytes)| bytes).sum());
            if *bytes > Some(self.max_large_bytes) {
                return Some(too_large(self.at, &self.parts));
            }
        }
        if bytes.is_some() && !has_permit {
            self.begin(ReadPass::First);
        }
        None
    }

    /// Sends this pass to each shard that has not had it, or has probably lost it.
    #[inline(never)]
    fn send_alone(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let (now, is_first_pass) = (clock.now(), self.is_first_pass());
        let request_id = *self.request_id.get_or_insert_with(|| {
            let request_id = context.new_request_id(clock);
            if is_first_pass {
                self.at = request_id.issued_at;
            }
            request_id
        });
        if self.parts.is_empty() {
            return Progress::Done(Answer::Snapshot { at: self.at, outputs: Outputs::new() });
        }
        for index in 0..self.parts.len() {
            let part = &self.parts[index];
            if part.has_outputs() || !context.is_due(part.shard, part.sent, now) {
                continue;
            }
            let is_alone = is_first_pass && self.parts.len() == 1;
            let message = records::Read {
                request_id,
                at: self.at,
                pass: if is_alone { ReadPass::Alone } else { self.pass },
                large: self.large_bytes().is_some(),
                confirmation: Confirmation::ReadIndex,
                time_left: deadline.time_left(now),
                steps: self.parts.steps(part),
            };
            let sent = context.ask(part.shard, &message, now);
            let part = &mut self.parts[index];
            (part.sent, part.is_sent_alone) = (sent, true);
        }
        Progress::Waiting
    }

    /// The part for this shard, unless that has answered this pass.
    #[inline]
    pub fn awaited_part(&self, shard: GroupId) -> Option<usize> {
        self.parts.iter().position(|part| part.shard == shard && !part.has_outputs())
    }

    /// Takes a shard's refusal.
    pub fn receive(&mut self, shard: GroupId, reply: ToCoordinator) -> Option<Progress> {
        let ToCoordinator::Read { result: Err(refusal), .. } = reply else { return None };
        self.awaited_part(shard)?;
        match refusal {
            Refusal::Large { bytes } if self.large_bytes().is_none() => {
                coverage::reached("a read needs room for its reply");
                let sizes = &mut self.large.get_or_insert_default().sizes;
                sizes.retain(|(other, _)| *other != shard);
                sizes.push((shard, bytes as usize));
                None
            }
            Refusal::Blocked => Some(Progress::Done(Answer::Unavailable)),
            _ => Some(Progress::Done(Answer::Overloaded)),
        }
    }

    /// Takes one shard's part of this pass, from a leader that is confirmed. It has no outputs if the
    /// versions at `at` are gone.
    #[inline]
    pub fn accept(
        &mut self,
        part: usize,
        (at, newest): (Timestamp, Timestamp),
        lifetimes: Lifetimes,
        outputs: Option<OutputsRef>,
    ) {
        (self.at, self.newest) = (at, self.newest.max(newest));
        self.lifetimes.merge(lifetimes);
        self.too_old |= outputs.is_none();
        self.parts.set_outputs(part, outputs.unwrap_or_default());
    }

    /// Every shard has answered this pass. Returns the answer, unless a further pass must follow.
    #[inline]
    pub fn conclude(&mut self, context: &mut TaskContext) -> Option<Answer> {
        let is_expiring = matches!(self.pass, ReadPass::Expiring(_));
        if (self.too_old || is_expiring || !is_last_pass(self.at, self.newest, self.lifetimes))
            && let Some(pass) = self.further_pass()
        {
            context.counters.rereads += 1;
            self.at = self.at.max(self.newest);
            self.begin(pass);
            return None;
        }
        let outputs = self.parts.take_outputs();
        Some(
            outputs
                .map_or(Answer::Unavailable, |outputs| Answer::Snapshot { at: self.at, outputs }),
        )
    }

    #[inline(never)]
    fn conclude_out_of_line(&mut self, context: &mut TaskContext) -> Option<Answer> {
        self.conclude(context)
    }

    /// The pass that must follow this one, which every shard has answered.
    #[cold]
    fn further_pass(&self) -> Option<ReadPass> {
        let (is_torn, expired) = match self.pass {
            ReadPass::Expiring(time) => {
                (Lifetimes { expired: Some(time), ..self.lifetimes }.is_torn(), None)
            }
            _ => (self.lifetimes.is_torn(), self.lifetimes.expired),
        };
        // A key that an intent holds is seen after its time, and by itself it is half of nothing.
        // mutant: read_sees_whole_expiry
        let is_torn = is_torn && !self.is_of_one_key();
        // mutant: second_round
        if self.pass == ReadPass::First && self.newest > self.at {
            coverage::reached("a read takes a second pass");
            Some(ReadPass::Second)
        } else if let Some(time) = expired.filter(|_| is_torn && !self.too_old) {
            coverage::reached("a read falls between keys that expire together");
            Some(ReadPass::Expiring(time))
        } else if self.too_old || is_torn {
            coverage::reached("a read starts again");
            Some(ReadPass::First)
        } else {
            None
        }
    }

    fn is_of_one_key(&self) -> bool {
        let steps = self.parts.all_steps();
        steps.first().is_none_or(|first| steps.iter().all(|step| step.has_key_of(first)))
            && !steps.has(Traits::KEYSPACE)
    }

    /// Forgets what the shards have said in this pass.
    #[cold]
    fn begin(&mut self, pass: ReadPass) {
        (self.request_id, self.pass, self.too_old) = (None, pass, false);
        self.lifetimes = Lifetimes::default();
        self.parts.reset();
    }
}

/// Whether a pass at `at`, of which every shard has given its outputs, surely needs no other after it.
#[inline]
pub fn is_last_pass(at: Timestamp, newest: Timestamp, lifetimes: Lifetimes) -> bool {
    newest <= at && !lifetimes.is_torn()
}

/// The answer to a read whose replies would be too large.
pub fn too_large(at: Timestamp, parts: &Parts) -> Answer {
    let outputs = std::iter::repeat_n(Output::Failed(Reason::TooLarge), parts.answered());
    Answer::Snapshot { at, outputs: outputs.collect() }
}
