//! The kinds of work that a request can be. Each takes replies, is polled, and says where it stands.

use tallyport_model::{
    Clock, GroupId, Instant,
    activity::{self, Action, RequestName, Scope},
    protocol::{Attempt, ToCoordinator},
    request::{Answer, Request},
};

use crate::{
    admission::{Admission, Limiters},
    canvass::Canvass,
    deadline::Deadline,
    parts::Parts,
    progress::Progress,
    read::Read,
    seal::Seal,
    survey::Surveying,
    world::World,
    write::Write,
};

pub enum Task {
    Read(Read),
    Write(Write),
    Seal(Seal),
    Survey(Surveying),
    Canvass(Box<Canvass>),
}

impl Task {
    pub fn new(request: Request, world: &World, now: Instant) -> Task {
        let (shards, tuning) = (world.routes.shards(), &world.tuning);
        match request {
            Request::Read(steps) => Task::Read(Read::new(steps, shards, tuning.max_reply_bytes)),
            Request::MergedRead(steps) => {
                Task::Read(Read::new(steps, shards, tuning.large_bytes_limit))
            }
            Request::Write { steps, label } => Task::Write(Write::new(steps, label, shards, now)),
            Request::Abort { label, fault } => Task::Seal(Seal::abort(&label, fault, shards)),
            Request::Outcome { id } => Task::Seal(Seal::outcome(id, shards)),
            Request::Peek { id } => Task::Seal(Seal::peek(id, shards)),
            Request::Survey(scope) => Task::Survey(Surveying::new(scope, None, shards)),
            Request::SurveyPinned(pin, scope) => {
                Task::Survey(Surveying::new(scope, Some(pin), shards))
            }
            Request::Pin => Task::Canvass(Canvass::pin(shards, Vec::new()).into()),
            Request::PinPartial { without } => Task::Canvass(Canvass::pin(shards, without).into()),
            Request::ReadPinned(pin, steps) => {
                Task::Canvass(Canvass::read(pin, steps, shards).into())
            }
            Request::Order { shard, order } => {
                Task::Canvass(Canvass::relay(order, shard, shards).into())
            }
            Request::Unpin(_) | Request::Outages | Request::Sequel { .. } => {
                unreachable!("the coordinator sees to these")
            }
        }
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        world: &mut World,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let is_notice = matches!(
            reply,
            ToCoordinator::Waiting { .. }
                | ToCoordinator::Wound { .. }
                | ToCoordinator::NextInLine { .. }
        );
        match self {
            Task::Write(write) => write.receive(shard, reply, world, clock),
            _ if is_notice => None,
            Task::Read(read) => read.receive(shard, reply, world, clock),
            Task::Seal(seal) => seal.receive(reply, world, clock),
            Task::Survey(survey) => survey.receive(shard, reply, world),
            Task::Canvass(canvass) => canvass.receive(shard, reply),
        }
    }

    /// Lets it do all that it can. `admitted` means that it has the permit that it last asked for.
    pub fn poll(
        &mut self,
        deadline: Deadline,
        admitted: bool,
        world: &mut World,
        clock: &mut Clock,
    ) -> Progress {
        match self {
            Task::Read(read) => read.poll(deadline, admitted, world, clock),
            Task::Write(write) => write.poll(deadline, admitted, world, clock),
            Task::Seal(seal) => seal.poll(deadline, world, clock),
            Task::Survey(survey) => survey.poll(deadline, world, clock),
            Task::Canvass(canvass) => canvass.poll(deadline, admitted, world, clock),
        }
    }

    /// Gives up waiting for a leader, with this error unless there is a better answer.
    pub fn refuse(&mut self, error: Answer, world: &World) -> Progress {
        match self {
            Task::Read(_) | Task::Survey(_) => Progress::Done(error),
            Task::Canvass(canvass) => canvass.give_up(error),
            Task::Write(write) => write.give_up(error, world),
            Task::Seal(seal) => Progress::Done(seal.give_up(error)),
        }
    }

    /// Gives up waiting in a queue.
    pub fn shed(&self, error: Answer, world: &World) -> Progress {
        match self {
            Task::Write(write) => write.shed(error, world),
            _ => Progress::Done(error),
        }
    }

    /// Names this task's request in the log if the thread fails before the scope ends.
    pub fn enter(&self) -> Scope {
        let parts = self.parts().into_iter().flat_map(|parts| &parts.parts);
        let steps = parts.map(|part| part.steps.len()).sum();
        let id = if let Task::Write(write) = self { write.id() } else { None };
        let name = RequestName { attempt: self.current(), id, steps, keys: None };
        activity::enter_request(Action::Coordinate, name)
    }

    pub fn is_read(&self) -> bool {
        !matches!(self, Task::Write(_) | Task::Seal(_))
    }

    /// The limiters from which it needs permits before it starts.
    pub fn limiters(&self, admission: &Admission) -> Limiters {
        match self {
            Task::Seal(seal) => Limiters::from_slice(&[Admission::shard(seal.shard)]),
            Task::Survey(survey) => survey.shards().map(Admission::shard).collect(),
            Task::Read(_) | Task::Write(_) | Task::Canvass(_) => {
                let parts = self.parts().into_iter().flat_map(|parts| &parts.parts);
                admission.limiters_for(parts.map(|part| part.shard), self.keys(), self.is_read())
            }
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.parts().into_iter().flat_map(Parts::keys)
    }

    /// When its current message for this shard left, if one has.
    pub fn sent_to(&self, shard: GroupId) -> Option<Instant> {
        let sent = match self {
            Task::Read(Read { parts, .. }) | Task::Write(Write { parts, .. }) => {
                parts.parts[parts.find(shard)?].sent
            }
            Task::Seal(seal) => seal.sent.filter(|_| seal.shard == shard),
            Task::Survey(survey) => survey.sent_to(shard),
            Task::Canvass(canvass) => canvass.sent_to(shard),
        };
        sent.map(|sent| sent.at)
    }

    fn parts(&self) -> Option<&Parts> {
        match self {
            Task::Read(Read { parts, .. }) | Task::Write(Write { parts, .. }) => Some(parts),
            Task::Canvass(canvass) => canvass.parts(),
            Task::Seal(_) | Task::Survey(_) => None,
        }
    }

    pub fn current(&self) -> Option<Attempt> {
        match self {
            Task::Read(read) => read.call,
            Task::Write(write) => write.current(),
            Task::Seal(seal) => seal.call,
            Task::Survey(survey) => survey.call,
            Task::Canvass(canvass) => canvass.call,
        }
    }
}
