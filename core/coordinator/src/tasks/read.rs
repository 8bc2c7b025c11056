//! A linearizable MVCC snapshot read across shards, with no timestamp oracle and no bound on clock
//! skew.
//!
//! The first pass reads at this coordinator's clock. Every shard also reports the newest commit on
//! the keys asked for, which includes any that was acknowledged before the read began. If one is
//! later than the first pass's timestamp, a second pass reads at that.
//!
//! Keys that expire together are deleted one by one. If a pass finds one gone and another not, the
//! same snapshot is read again, without any key whose time is as early as that of the one that went.
//!
//! A first pass is good only if its leaders had no successors when it began. The coordinator
//! [asks a follower](follower_checks) of each shard while it asks the leader, so that costs no time.

pub mod follower_checks;

use tallyport_model::{
    Clock, GroupId, SlotMap, Timestamp, coverage,
    protocol::{
        Confirmation, LeaderAck, ReadPass, ReadResult, Refusal, RequestId, ToCoordinator, ToShard,
    },
    request::Answer,
    step::{Lifetimes, Op, Output, Reason, Step, UnixMillis},
};

use self::follower_checks::{Asked, FollowerChecks};
use crate::{
    admission::Resource, context::TaskContext, deadline::Deadline, progress::Progress,
    routes::Sent, shard_batches::ShardBatches,
};

/// One read, over all of its passes.
pub struct Read {
    pub shard_batches: ShardBatches,
    /// The ID of the pass in flight.
    pub request_id: Option<RequestId>,
    /// The snapshot's timestamp.
    at: Timestamp,
    pass: ReadPass,
    follower_checks: FollowerChecks,
    /// The newest commit that any shard has reported on these keys.
    newest: Timestamp,
    /// Whether a shard no longer had the versions at `at`.
    too_old: bool,
    lifetimes: Lifetimes,
    /// The shards that have said that their replies need room, and how much.
    sizes: Vec<(GroupId, usize)>,
    /// Their sum, once every shard has answered. It may not exceed `max_large_bytes`.
    large_bytes: Option<usize>,
    pub max_large_bytes: usize,
}

impl Read {
    pub fn new(steps: Vec<Step>, slots: &SlotMap, max_large_bytes: usize) -> Read {
        let (shard_batches, zero) = (ShardBatches::divide(steps, slots), Timestamp(0));
        Read {
            shard_batches,
            request_id: None,
            at: zero,
            pass: ReadPass::First,
            follower_checks: FollowerChecks::default(),
            newest: zero,
            too_old: false,
            lifetimes: Lifetimes::default(),
            sizes: Vec::new(),
            large_bytes: None,
            max_large_bytes,
        }
    }

    /// Takes over a first pass that began in a batch, and what its shards have said of expiry.
    pub fn resume_first_pass(&mut self, request_id: RequestId, expired: Option<UnixMillis>) {
        (self.request_id, self.at) = (Some(request_id), request_id.issued_at);
        self.lifetimes.expired = expired;
    }

    /// That pass has asked this shard, and perhaps a follower, and has no outputs from it yet.
    pub fn resume_waiting(&mut self, shard: GroupId, sent: Option<Sent>, follower: Option<Asked>) {
        let index = self.shard_batches.find(shard).expect("a read is promoted before slots move");
        self.shard_batches.batches[index].sent = sent;
        if let Some(asked) = follower {
            self.follower_checks.add(index, shard, asked);
        }
    }

    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();

        if self.shard_batches.follow_splits(&context.routes.slots) {
            coverage::reached("split: a read is divided anew");
            self.sizes.clear();
            self.begin(ReadPass::First);
        }
        if self.shard_batches.is_outdated {
            return Progress::Done(Answer::Outdated);
        }

        // Use the replies that followers have confirmed, and ask again where they have not.
        while let Some((index, reading)) = self.follower_checks.take_confirmed() {
            if let Some(progress) = self.accept(index, reading, context, clock) {
                return progress;
            }
        }
        while let Some(index) = self.follower_checks.take_failed(&mut context.routes, now) {
            self.shard_batches.batches[index].sent = None;
        }

        // Large replies are only measured at first. Once all their sizes are known, the read starts
        // again, and it does so whenever it has lost its permit.
        if self.large_bytes.is_none() && self.is_sized() {
            self.large_bytes = Some(self.sizes.iter().map(|(_, bytes)| bytes).sum());
            if self.large_bytes > Some(self.max_large_bytes) {
                let outputs = vec![Output::Failed(Reason::TooLarge); self.shard_batches.answered()];
                return Progress::Done(Answer::Snapshot { at: self.at, outputs: outputs.into() });
            }
        }
        if self.large_bytes.is_some() && !has_permit {
            self.begin(ReadPass::First);
        }

        // The read needs a leader for each shard, time, and a permit if its replies are large.
        let mut missing = self.shard_batches.batches.iter().filter(|batch| batch.outputs.is_none());
        if let Some(batch) = missing.find(|batch| !context.reach_or_presume(batch.shard, now)) {
            return Progress::AwaitingLeader(batch.shard);
        }
        let mut missing = self.shard_batches.batches.iter().filter(|batch| batch.outputs.is_none());
        if deadline.has_passed(now)
            && deadline.ends_task(missing.all(|it| !context.is_due(it.shard, it.sent, now)), now)
        {
            return Progress::Done(Answer::Overloaded);
        }
        if let Some(bytes) = self.large_bytes.filter(|_| !has_permit) {
            return Progress::NeedsPermit(Resource::LargeReads, bytes);
        }

        // Send this pass to each shard that has not had it, or has probably lost it.
        let request_id = *self.request_id.get_or_insert_with(|| {
            let request_id = context.new_request_id(clock);
            if self.pass == ReadPass::First {
                self.at = request_id.issued_at;
            }
            request_id
        });
        let is_first_pass = self.pass == ReadPass::First;
        let is_alone = is_first_pass && self.shard_batches.batches.len() == 1;
        let pass = if is_alone { ReadPass::Alone } else { self.pass };
        for (index, batch) in self.shard_batches.batches.iter_mut().enumerate() {
            if batch.outputs.is_some() || !context.is_due(batch.shard, batch.sent, now) {
                continue;
            }
            let confirmation = match is_first_pass {
                true => self.follower_checks.begin(index, batch.shard, request_id, context, now),
                false => Confirmation::ReadIndex,
            };
            let (large, steps) = (self.large_bytes.is_some(), batch.steps.clone());
            let (at, time_left) = (self.at, deadline.time_left(now));
            let message = ToShard::Read {
                request_id,
                at,
                pass,
                large,
                confirmation,
                steps: steps.into(),
                time_left,
            };
            batch.sent = context.send(batch.shard, message, now);
        }
        self.finish().unwrap_or(Progress::Waiting)
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let ToCoordinator::Read { result, .. } = reply else { return None };
        let index = self
            .shard_batches
            .find(shard)
            .filter(|&index| self.shard_batches.batches[index].outputs.is_none())?;
        let reading = match result {
            Ok(reading) => reading,
            Err(Refusal::Large { bytes }) if self.large_bytes.is_none() => {
                coverage::reached("a read needs room for its reply");
                self.sizes.retain(|(other, _)| *other != shard);
                self.sizes.push((shard, bytes as usize));
                return None;
            }
            Err(Refusal::Blocked) => return Some(Progress::Done(Answer::Unavailable)),
            Err(_) => return Some(Progress::Done(Answer::Overloaded)),
        };
        let reading =
            self.follower_checks.hold_if_unconfirmed(index, reading, context, clock.now())?;
        self.accept(index, reading, context, clock)
    }

    /// Takes a follower's answer, and returns whether the read should be polled.
    pub fn receive_ack(&mut self, shard: GroupId, ack: Option<LeaderAck>) -> bool {
        self.follower_checks.receive_ack(shard, ack)
    }

    /// Takes one shard's part of this pass, from a leader that is confirmed.
    fn accept(
        &mut self,
        index: usize,
        reading: ReadResult,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        if self.pass == ReadPass::First {
            context.routes.note_majority(self.shard_batches.batches[index].shard, clock.now());
        }
        self.at = reading.at;
        self.newest = self.newest.max(reading.newest);
        self.lifetimes.merge(reading.lifetimes);
        self.too_old |= reading.outputs.is_none();
        self.shard_batches.batches[index].outputs =
            Some(reading.outputs.unwrap_or_default().to_vec());
        clock.observe(self.at.max(self.newest));

        if self.is_complete()
            && let Some(pass) = self.further_pass()
        {
            context.counters.rereads += 1;
            self.at = self.at.max(self.newest);
            self.begin(pass);
        }
        self.finish()
    }

    /// The pass that must follow this one, which every shard has answered.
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
        let mut steps = self.shard_batches.batches.iter().flat_map(|batch| &batch.steps);
        self.shard_batches.keys().nth(1).is_none()
            && !steps.any(|it| matches!(it.op, Op::Keyspace(_)))
    }

    /// Forgets what the shards have said in this pass.
    fn begin(&mut self, pass: ReadPass) {
        (self.request_id, self.pass, self.too_old) = (None, pass, false);
        self.lifetimes = Lifetimes::default();
        self.shard_batches.reset();
        self.follower_checks = FollowerChecks::default();
    }

    /// Whether some replies are still to be fetched, and the size of each is known.
    fn is_sized(&self) -> bool {
        let mut missing = self.shard_batches.batches.iter().filter(|batch| batch.outputs.is_none());
        !self.sizes.is_empty()
            && missing.all(|batch| self.sizes.iter().any(|(shard, _)| *shard == batch.shard))
    }

    fn is_complete(&self) -> bool {
        self.shard_batches.batches.iter().all(|batch| batch.outputs.is_some())
    }

    fn finish(&mut self) -> Option<Progress> {
        self.is_complete().then(|| {
            let outputs = self.shard_batches.merge().collect::<Option<_>>();
            let snapshot = outputs.map(|outputs| Answer::Snapshot { at: self.at, outputs });
            Progress::Done(snapshot.unwrap_or(Answer::Unavailable))
        })
    }
}
