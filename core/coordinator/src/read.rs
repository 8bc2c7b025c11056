//! A snapshot across shards, with no timestamp oracle and no trust in clocks.
//!
//! The first pass reads at this coordinator's clock. Every shard also reports the newest commit on
//! the keys asked for, which includes any that was acknowledged before the read began. If one is
//! later than the first pass's timestamp, a second and last pass reads at that.

use tallyport_model::{
    Clock, GroupId, Timestamp, probe,
    protocol::{Attempt, Pass, Refusal, ToCoordinator, ToShard},
    request::Answer,
    step::{Output, Reason, Step},
};

use crate::{
    admission::Resource, deadline::Deadline, parts::Parts, progress::Progress, world::World,
};

pub struct Read {
    pub parts: Parts,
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
        let (parts, zero) = (Parts::divide(steps, shards), Timestamp(0));
        Read {
            parts,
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
        world: &mut World,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if self.bulk.is_none() && self.is_sized() {
            self.bulk = Some(self.sizes.iter().map(|(_, bytes)| bytes).sum());
            if self.bulk > Some(self.max_bulk) {
                let outputs = vec![Output::Failed(Reason::TooLarge); self.parts.answered()];
                return Progress::Done(Answer::Snapshot { at: self.at, outputs });
            }
        }
        if self.bulk.is_some() && !admitted {
            (self.call, self.first_pass, self.too_old) = (None, true, false);
            self.parts.reset();
        }
        let mut missing = self.parts.parts.iter().filter(|part| part.outputs.is_none());
        if let Some(part) = missing.find(|part| !world.reach(part.shard, now)) {
            return Progress::Held(part.shard);
        }
        let mut missing = self.parts.parts.iter().filter(|part| part.outputs.is_none());
        if deadline.has_passed(now)
            && deadline.ends_task(missing.all(|it| !world.is_due(it.shard, it.sent, now)), now)
        {
            return Progress::Done(Answer::Overloaded);
        }
        if let Some(bytes) = self.bulk.filter(|_| !admitted) {
            return Progress::NeedsPermit(Resource::LargeReads, bytes);
        }
        let call = *self.call.get_or_insert_with(|| {
            let call = world.name(clock);
            if self.first_pass {
                self.at = call.birth;
            }
            call
        });
        let pass = match (self.first_pass, self.parts.parts.len()) {
            (false, _) => Pass::Second,
            (true, 1) => Pass::Alone,
            (true, _) => Pass::First,
        };
        for part in self.parts.parts.iter_mut().filter(|part| part.outputs.is_none()) {
            if world.is_due(part.shard, part.sent, now) {
                let (bulky, steps) = (self.bulk.is_some(), part.steps.clone());
                let (at, time_left) = (self.at, deadline.time_left(now));
                let message =
                    ToShard::Read { call, at, pass, bulky, voucher: None, steps, time_left };
                part.sent = world.send(part.shard, message, now);
            }
        }
        self.finish().unwrap_or(Progress::Waiting)
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        world: &mut World,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let ToCoordinator::Read { result, .. } = reply else { return None };
        let place =
            self.parts.find(shard).filter(|&place| self.parts.parts[place].outputs.is_none())?;
        let reading = match result {
            Ok(reading) => reading,
            Err(Refusal::Bulky { bytes }) if self.bulk.is_none() => {
                probe::reached("a read needs room for its reply");
                self.sizes.retain(|(other, _)| *other != shard);
                self.sizes.push((shard, bytes as usize));
                return None;
            }
            Err(Refusal::Blocked) => return Some(Progress::Done(Answer::Unavailable)),
            Err(_) => return Some(Progress::Done(Answer::Overloaded)),
        };
        if self.first_pass {
            world.routes.note_majority(shard, clock.now());
        }
        self.at = reading.at;
        self.newest = self.newest.max(reading.newest);
        self.too_old |= reading.outputs.is_none();
        self.parts.parts[place].outputs = Some(reading.outputs.unwrap_or_default());
        clock.observe(self.at.max(self.newest));

        let behind = self.first_pass && self.newest > self.at;
        if self.is_complete() && (behind || self.too_old) {
            probe::reached(if behind {
                "a read takes a second pass"
            } else {
                "a read starts again"
            });
            world.counters.rereads += 1;
            (self.call, self.at, self.first_pass, self.too_old) =
                (None, self.newest, !behind, false);
            self.parts.reset();
        }
        self.finish()
    }

    /// Whether some replies are still to be fetched, and the size of each is known.
    fn is_sized(&self) -> bool {
        let mut missing = self.parts.parts.iter().filter(|part| part.outputs.is_none());
        !self.sizes.is_empty()
            && missing.all(|part| self.sizes.iter().any(|(shard, _)| *shard == part.shard))
    }

    fn is_complete(&self) -> bool {
        self.parts.parts.iter().all(|part| part.outputs.is_some())
    }

    fn finish(&mut self) -> Option<Progress> {
        self.is_complete().then(|| {
            let outputs = self.parts.merge().collect::<Option<_>>();
            let snapshot = outputs.map(|outputs| Answer::Snapshot { at: self.at, outputs });
            Progress::Done(snapshot.unwrap_or(Answer::Unavailable))
        })
    }
}
