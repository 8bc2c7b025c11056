//! A survey: names from one shard after another, or a count from all of them at once.

use tallyport_model::{
    Clock, GroupId,
    order::{Order, Pin},
    protocol::{Attempt, ToCoordinator, ToShard},
    request::Answer,
    survey::{Scope, Survey},
};

use crate::{deadline::Deadline, progress::Progress, routes::Sent, world::World};

pub struct Surveying {
    /// What is still wanted.
    scope: Scope,
    pin: Option<Pin>,
    /// The name of the round in flight, and the shards that have yet to answer it.
    pub call: Option<Attempt>,
    awaited: Vec<(GroupId, Option<Sent>)>,
    found: Survey,
}

impl Surveying {
    pub fn new(scope: Scope, pin: Option<Pin>, shards: u16) -> Surveying {
        let awaited = match scope {
            Scope::Names { from, .. } => vec![(from.shard(shards), None)],
            Scope::Count => (0..shards).map(|shard| (GroupId(shard), None)).collect(),
        };
        Surveying { scope, pin, call: None, awaited, found: Survey::default() }
    }

    /// The shards that have yet to answer.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.awaited.iter().map(|(shard, _)| *shard)
    }

    pub fn sent_to(&self, shard: GroupId) -> Option<Sent> {
        self.awaited.iter().find(|(asked, _)| *asked == shard)?.1
    }

    pub fn poll(&mut self, deadline: Deadline, world: &mut World, clock: &mut Clock) -> Progress {
        let now = clock.now();
        if let Some(shard) = self.shards().filter(|&shard| !world.reach(shard, now)).min() {
            return Progress::Held(shard);
        }
        if deadline.has_passed(now) {
            return Progress::Done(Answer::Overloaded);
        }
        let call = *self.call.get_or_insert_with(|| world.name(clock));
        for (shard, sent) in &mut self.awaited {
            if world.is_due(*shard, *sent, now) {
                let message = match self.pin {
                    Some(pin) => {
                        ToShard::Order { call, order: Order::Survey(pin, self.scope).into() }
                    }
                    None => ToShard::Survey { call, scope: self.scope },
                };
                *sent = world.send(*shard, message, now);
            }
        }
        Progress::Waiting
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        world: &World,
    ) -> Option<Progress> {
        let ToCoordinator::Surveyed { survey, .. } = reply else {
            return self.pin.map(|_| Progress::Done(Answer::SnapshotLost));
        };
        self.awaited.swap_remove(self.awaited.iter().position(|(asked, _)| *asked == shard)?);
        if let Scope::Names { from, count } = &mut self.scope {
            let shards = world.routes.shards();
            self.found.next = survey.next.or_else(|| from.next_shard(shards));
            *count = count.saturating_sub(survey.names.len() as u32);
            if let Some(next) = self.found.next.filter(|_| *count > 0) {
                (*from, self.call) = (next, None);
                self.awaited.push((next.shard(shards), None));
            }
        }
        self.found.others = self.found.others.saturating_add(survey.others);
        self.found.names.extend(survey.names);
        let found = &mut self.found;
        self.awaited.is_empty().then(|| Progress::Done(Answer::Survey(std::mem::take(found))))
    }
}
