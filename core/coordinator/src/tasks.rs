//! The state machines that carry out requests.
//!
//! A task takes replies in `receive`, sends what is due in `poll`, and returns a [`Progress`]. It
//! has no timer of its own, and every message that it sends may be lost or repeated.
//!
//! | module | request |
//! |---|---|
//! | `write` | a transaction, by two-phase commit |
//! | `read` | a snapshot read, in one pass or two |
//! | `finalize_outcome` | making an abort final, and `OUTCOME` |
//! | `key_scan` | listing and counting keys |
//! | `broadcast` | pinned snapshots, and control requests for every shard |
//! | `history` | the change feed and a key's history, as rounds of a broadcast |

mod broadcast;
mod finalize_outcome;
mod history;
mod key_scan;
pub mod read;
pub mod write;

use tallyport_model::{
    Blob, Clock, GroupId, Instant, SlotMap,
    activity::{self, Action, RequestName, Scope},
    protocol::{RequestId, ToCoordinator},
    request::{Answer, Request},
};

use self::{
    broadcast::Broadcast,
    finalize_outcome::FinalizeOutcome,
    key_scan::KeyScanTask,
    read::Read,
    write::{SpareWrites, Write},
};
use crate::{
    admission::{Admission, Class, GateId, GateList},
    context::TaskContext,
    deadline::Deadline,
    parts::Parts,
    progress::{OutcomeRequest, Progress, Purpose},
};

/// The state of one request.
pub enum Task {
    Read(Box<Read>),
    Write(Box<Write>),
    FinalizeOutcome(Box<FinalizeOutcome>),
    KeyScan(Box<KeyScanTask>),
    Broadcast(Box<Broadcast>),
}

impl Task {
    #[inline]
    pub fn new(
        request: Request,
        context: &TaskContext,
        spare: &mut SpareWrites,
        now: Instant,
    ) -> Task {
        let (slots, tuning) = (&context.routes.slots, &context.tuning);
        let most = tuning.max_large_bytes(matches!(request, Request::MergedRead(_)));
        match request {
            Request::Read(steps) | Request::MergedRead(steps) => {
                Task::Read(Box::new(Read::new(steps, slots, most)))
            }
            Request::Write { steps, idempotency_key } => {
                Task::Write(spare.make(steps, idempotency_key, slots, now))
            }
            other => Task::of_other(other, slots, spare, now),
        }
    }

    #[inline(never)]
    fn of_other(request: Request, slots: &SlotMap, spare: &mut SpareWrites, now: Instant) -> Task {
        match request {
            Request::MergedWrite { steps, ties } => {
                Task::Write(spare.make(steps, None, slots, now).into_batch(ties))
            }
            Request::Abort { idempotency_key, fault } => {
                Task::finalize(OutcomeRequest::for_transaction(
                    &idempotency_key,
                    Purpose::Abort(tallyport_model::request::Outcome::Aborted(fault)),
                    slots,
                ))
            }
            Request::Outcome { id } => {
                Task::finalize(OutcomeRequest::for_id(id, Purpose::Outcome, slots))
            }
            Request::Peek { id } => {
                Task::finalize(OutcomeRequest::for_id(id, Purpose::Peek, slots))
            }
            Request::KeyScan(scope) => Task::KeyScan(KeyScanTask::new(scope, None, slots).into()),
            Request::KeyScanAhead(scope, enough) => Task::KeyScan(
                KeyScanTask::new(scope, None, slots).content_with(Some(enough)).into(),
            ),
            Request::KeyScanPinned(pin, scope) => {
                Task::KeyScan(KeyScanTask::new(scope, Some(pin), slots).into())
            }
            Request::Pin => Task::Broadcast(Broadcast::pin(slots).into()),
            Request::ReadPinned(pin, steps) => {
                Task::Broadcast(Broadcast::read(pin, steps, slots).into())
            }
            Request::Control { shard, control } => {
                Task::Broadcast(Broadcast::relay(control, shard, slots).into())
            }
            Request::History(request) => {
                Task::Broadcast(Broadcast::history(*request, slots).into())
            }
            Request::Read(_) | Request::MergedRead(_) | Request::Write { .. } => {
                unreachable!("these have tasks already")
            }
            Request::Unpin(_)
            | Request::Outages
            | Request::ScriptTime { .. }
            | Request::PubSub(_)
            | Request::Publishing(..)
            | Request::ForCluster(..)
            | Request::Continuation { .. } => {
                unreachable!("the coordinator answers these without a task")
            }
        }
    }

    pub fn finalize(request: OutcomeRequest) -> Task {
        Task::FinalizeOutcome(Box::new(FinalizeOutcome::new(request)))
    }

    /// Takes a shard's reply that has no flat form. `None` asks for the task to be polled.
    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let is_notice = matches!(
            reply,
            ToCoordinator::Waiting { .. }
                | ToCoordinator::Wound { .. }
                | ToCoordinator::NextInLine { .. }
                | ToCoordinator::Applied { .. }
        );
        match self {
            Task::Write(write) => write.receive(shard, reply, context, clock),
            _ if is_notice => None,
            Task::Read(read) => read.receive(shard, reply),
            Task::FinalizeOutcome(task) => task.receive(reply, context, clock),
            Task::KeyScan(key_scan) => key_scan.receive(shard, reply, context, clock.now()),
            Task::Broadcast(broadcast) => broadcast.receive(shard, reply, context, clock.now()),
        }
    }

    /// The snapshot read that it is making, for its client or to explain a failure.
    #[inline]
    pub fn read_mut(&mut self) -> Option<&mut Read> {
        match self {
            Task::Read(read) => Some(read),
            Task::Write(write) => write.read_of_versions(),
            Task::FinalizeOutcome(_) | Task::KeyScan(_) | Task::Broadcast(_) => None,
        }
    }

    /// The ID and the fingerprint of its transaction, if that has an ID.
    pub fn transaction(&self) -> Option<(&Blob, u64)> {
        match self {
            Task::Write(write) => write.idempotency_key.as_ref().map(|it| (&it.id, it.fingerprint)),
            Task::FinalizeOutcome(task) => task.transaction(),
            Task::Read(_) | Task::KeyScan(_) | Task::Broadcast(_) => None,
        }
    }

    /// Does all that can be done now. `has_permit` says that the task has the permit that it last
    /// asked for.
    #[inline]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        match self {
            Task::Read(read) => read.poll(deadline, has_permit, context, clock),
            Task::Write(write) => write.poll(deadline, has_permit, context, clock),
            Task::FinalizeOutcome(task) => task.poll(deadline, context, clock),
            Task::KeyScan(key_scan) => key_scan.poll(deadline, has_permit, context, clock),
            Task::Broadcast(broadcast) => broadcast.poll(deadline, has_permit, context, clock),
        }
    }

    /// Gives up waiting for a leader, with this error unless there is a better answer.
    pub fn refuse(&mut self, error: Answer, context: &TaskContext) -> Progress {
        match self {
            Task::Read(_) | Task::KeyScan(_) => Progress::Done(error),
            Task::Broadcast(broadcast) => broadcast.give_up(error),
            Task::Write(write) => write.give_up(error, context),
            Task::FinalizeOutcome(task) => Progress::Done(task.give_up(error)),
        }
    }

    /// Gives up waiting in a queue.
    pub fn shed(&self, error: Answer, context: &TaskContext) -> Progress {
        match self {
            Task::Write(write) => write.shed(error, context),
            _ => Progress::Done(error),
        }
    }

    /// Names this task's request in the log if the thread fails before the scope ends.
    pub fn enter(&self) -> Scope {
        let steps = self.parts().map_or(0, |parts| parts.all_steps().len());
        let id = self.transaction().map(|(id, _)| &**id);
        let name = RequestName {
            attempt: self.current().map(RequestId::to_attempt),
            id,
            steps,
            keys: None,
        };
        activity::enter_request(Action::Coordinate, name)
    }

    /// Whether it must keep its permit for a page of history, however late its replies are.
    pub fn needs_room(&self, is_silent: impl Fn(GroupId) -> bool) -> bool {
        matches!(self, Task::Broadcast(broadcast) if broadcast.needs_room(is_silent))
    }

    #[inline]
    pub fn is_read(&self) -> bool {
        !matches!(self, Task::Write(_) | Task::FinalizeOutcome(_))
    }

    /// Adds the gates of the hot keys that it names. A key is looked up only if its slot has a hot one.
    #[inline]
    pub fn list_hot_keys(&self, admission: &Admission, gates: &mut GateList) {
        let is_read = self.is_read();
        for step in self.parts().map(|parts| parts.all_steps()).unwrap_or_default() {
            if admission.may_be_hot(step.slot(), is_read) {
                admission.add_if_hot(step.key(), is_read, gates);
            }
        }
    }

    /// Adds the gates of the shards from which it needs permits before it starts.
    #[inline]
    pub fn list_shards(&self, class: Class, gates: &mut GateList) {
        let mut add = |shard| gates.push(GateId::Shard(class, shard));
        match (self.parts(), self) {
            (Some(parts), _) => parts.iter().for_each(|part| add(part.shard)),
            (None, Task::FinalizeOutcome(task)) => add(task.shard()),
            (None, Task::KeyScan(key_scan)) => key_scan.shards().for_each(add),
            (None, _) => {}
        }
    }

    /// The shards that hold its keys.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.parts().into_iter().flat_map(|parts| parts.iter()).map(|part| part.shard)
    }

    /// When its current message for this shard left, if one has.
    #[inline]
    pub fn sent_to(&self, shard: GroupId) -> Option<Instant> {
        let parts = match self {
            Task::Read(read) => &read.parts,
            Task::Write(write) => &write.parts,
            other => return other.sent_without_steps(shard),
        };
        Some(parts[parts.find(shard)?].sent?.at)
    }

    #[cold]
    fn sent_without_steps(&self, shard: GroupId) -> Option<Instant> {
        let sent = match self {
            Task::FinalizeOutcome(task) => task.sent.filter(|_| task.shard() == shard),
            Task::KeyScan(key_scan) => key_scan.sent_to(shard),
            Task::Broadcast(broadcast) => broadcast.sent_to(shard),
            Task::Read(_) | Task::Write(_) => None,
        };
        sent.map(|sent| sent.at)
    }

    #[inline]
    fn parts(&self) -> Option<&Parts> {
        match self {
            Task::Read(read) => Some(&read.parts),
            Task::Write(write) => Some(&write.parts),
            Task::Broadcast(broadcast) => broadcast.parts(),
            Task::FinalizeOutcome(_) | Task::KeyScan(_) => None,
        }
    }

    /// The ID that the replies to its current messages carry.
    #[inline]
    pub fn current(&self) -> Option<RequestId> {
        match self {
            Task::Read(read) => read.request_id,
            Task::Write(write) => write.current(),
            Task::FinalizeOutcome(task) => task.request_id,
            Task::KeyScan(key_scan) => key_scan.request_id,
            Task::Broadcast(broadcast) => broadcast.request_id,
        }
    }
}
