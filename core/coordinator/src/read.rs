//! A snapshot across shards, with no timestamp oracle and no trust in clocks.
//!
//! The first pass reads at this coordinator's clock. Every shard also reports the newest commit on
//! the keys asked for, which includes any that was acknowledged before the read began. If one is
//! later than the first pass's timestamp, a second and last pass reads at that.

use tallyport_model::{
    Clock, GroupId, Timestamp, coverage,
    protocol::{Attempt, ReadPass, Refusal, ToCoordinator, ToShard},
    request::Answer,
    step::{Output, Reason, Step},
};

use crate::{
    admission::Resource, context::TaskContext, deadline::Deadline, progress::Progress,
    shard_batches::ShardBatches,
};

pub struct Read {
    pub shard_batches: ShardBatches,
    /// The name of the pass in flight.
    pub call: Option<Attempt>,
    at: Timestamp,
    first_pass: bool,
    newest: Timestamp,
    /// Whether a shard no longer had the versions at `at`.
    too_old: bool,
    /// The shards that have said that their replies need room, and how much.
    sizes: Vec<(GroupId, usize)>,
    /// Their sum, once every shard has answered. It may not exceed `max_bulk`.
    bulk: Option<usize>,
    max_bulk: usize,
}

impl Read {
    pub fn new(steps: Vec<Step>, shards: u16, max_bulk: usize) -> Read {
        let (shard_batches, zero) = (ShardBatches::divide(steps, shards), Timestamp(0));
        Read {
            shard_batches,
            call: None,
            at: zero,
            first_pass: true,
            newest: zero,
            too_old: false,
            sizes: Vec::new(),
            bulk: None,
            max_bulk,
        }
    }

    pub fn poll(
        &mut self,
        deadline: Deadline,
        admitted: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if self.bulk.is_none() && self.is_sized() {
            self.bulk = Some(self.sizes.iter().map(|(_, bytes)| bytes).sum());
            if self.bulk > Some(self.max_bulk) {
                let outputs = vec![Output::Failed(Reason::TooLarge); self.shard_batches.answered()];
                return Progress::Done(Answer::Snapshot { at: self.at, outputs });
            }
        }
        if self.bulk.is_some() && !admitted {
            (self.call, self.first_pass, self.too_old) = (None, true, false);
            self.shard_batches.reset();
        }
        let mut missing =
            self.shard_batches.shard_batches.iter().filter(|part| part.outputs.is_none());
        if let Some(part) = missing.find(|part| !context.reach(part.shard, now)) {
            return Progress::Held(part.shard);
        }
        let mut missing =
            self.shard_batches.shard_batches.iter().filter(|part| part.outputs.is_none());
        if deadline.has_passed(now)
            && deadline.ends_task(missing.all(|it| !context.is_due(it.shard, it.sent, now)), now)
        {
            return Progress::Done(Answer::Overloaded);
        }
        if let Some(bytes) = self.bulk.filter(|_| !admitted) {
            return Progress::NeedsPermit(Resource::LargeReads, bytes);
        }
        let call = *self.call.get_or_insert_with(|| {
            let call = context.name(clock);
            if self.first_pass {
                self.at = call.start_ts;
            }
            call
        });
        let pass = match (self.first_pass, self.shard_batches.shard_batches.len()) {
            (false, _) => ReadPass::Second,
            (true, 1) => ReadPass::Alone,
            (true, _) => ReadPass::First,
        };
        for part in
            self.shard_batches.shard_batches.iter_mut().filter(|part| part.outputs.is_none())
        {
            if context.is_due(part.shard, part.sent, now) {
                let (large, steps) = (self.bulk.is_some(), part.steps.clone());
                let (at, time_left) = (self.at, deadline.time_left(now));
                let message =
                    ToShard::Read { call, at, pass, large, leader_ack: None, steps, time_left };
                part.sent = context.send(part.shard, message, now);
            }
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
        let place = self
            .shard_batches
            .find(shard)
            .filter(|&place| self.shard_batches.shard_batches[place].outputs.is_none())?;
        let reading = match result {
            Ok(reading) => reading,
            Err(Refusal::Large { bytes }) if self.bulk.is_none() => {
                coverage::reached("a read needs room for its reply");
                self.sizes.retain(|(other, _)| *other != shard);
                self.sizes.push((shard, bytes as usize));
                return None;
            }
            Err(Refusal::Blocked) => return Some(Progress::Done(Answer::Unavailable)),
            Err(_) => return Some(Progress::Done(Answer::Overloaded)),
        };
        if self.first_pass {
            context.routes.note_majority(shard, clock.now());
        }
        self.at = reading.at;
        self.newest = self.newest.max(reading.newest);
        self.too_old |= reading.outputs.is_none();
        self.shard_batches.shard_batches[place].outputs = Some(reading.outputs.unwrap_or_default());
        clock.observe(self.at.max(self.newest));

        let behind = self.first_pass && self.newest > self.at;
        if self.is_complete() && (behind || self.too_old) {
            coverage::reached(if behind {
                "a read takes a second pass"
            } else {
                "a read starts again"
            });
            context.counters.rereads += 1;
            (self.call, self.at, self.first_pass, self.too_old) =
                (None, self.newest, !behind, false);
            self.shard_batches.reset();
        }
        self.finish()
    }

    /// Whether some replies are still to be fetched, and the size of each is known.
    fn is_sized(&self) -> bool {
        let mut missing =
            self.shard_batches.shard_batches.iter().filter(|part| part.outputs.is_none());
        !self.sizes.is_empty()
            && missing.all(|part| self.sizes.iter().any(|(shard, _)| *shard == part.shard))
    }

    fn is_complete(&self) -> bool {
        self.shard_batches.shard_batches.iter().all(|part| part.outputs.is_some())
    }

    fn finish(&mut self) -> Option<Progress> {
        self.is_complete().then(|| {
            let outputs = self.shard_batches.merge().collect::<Option<_>>();
            let snapshot = outputs.map(|outputs| Answer::Snapshot { at: self.at, outputs });
            Progress::Done(snapshot.unwrap_or(Answer::Unavailable))
        })
    }
}
