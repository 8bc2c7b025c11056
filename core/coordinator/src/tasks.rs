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
pub mod download;
mod finalize_outcome;
mod history;
mod key_scan;
pub mod read;
pub mod write;

use tallyport_model::{
    Clock, GroupId, Instant,
    activity::{self, Action, RequestName, Scope},
    protocol::{LeaderAck, RequestId, ToCoordinator},
    request::{Answer, Request},
};

use self::{
    broadcast::Broadcast, finalize_outcome::FinalizeOutcome, key_scan::KeyScanTask, read::Read,
    write::Write,
};
use crate::{
    admission::{Admission, Limiters},
    context::TaskContext,
    deadline::Deadline,
    progress::{OutcomeRequest, Progress, Purpose},
    shard_batches::ShardBatches,
};

/// The state of one request.
pub enum Task {
    Read(Read),
    Write(Write),
    FinalizeOutcome(FinalizeOutcome),
    KeyScan(KeyScanTask),
    Broadcast(Box<Broadcast>),
}

impl Task {
    pub fn new(request: Request, context: &TaskContext, now: Instant) -> Task {
        let (slots, tuning) = (&context.routes.slots, &context.tuning);
        match request {
            Request::Read(steps) => {
                Task::Read(Read::new(steps.to_vec(), slots, tuning.max_reply_bytes))
            }
            Request::MergedRead(steps) => {
                Task::Read(Read::new(steps.to_vec(), slots, tuning.large_bytes_limit))
            }
            Request::Write { steps, idempotency_key } => {
                Task::Write(Write::new(steps.to_vec(), idempotency_key, slots, now))
            }
            Request::MergedWrite { steps, ties } => {
                Task::Write(Write::new(steps.to_vec(), None, slots, now).into_batch(ties))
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
            Request::KeyScan(scope) => Task::KeyScan(KeyScanTask::new(scope, None, slots)),
            Request::KeyScanAhead(scope, enough) => {
                Task::KeyScan(KeyScanTask::new(scope, None, slots).content_with(Some(enough)))
            }
            Request::KeyScanPinned(pin, scope) => {
                Task::KeyScan(KeyScanTask::new(scope, Some(pin), slots))
            }
            Request::Pin => Task::Broadcast(Broadcast::pin(slots).into()),
            Request::ReadPinned(pin, steps) => {
                Task::Broadcast(Broadcast::read(pin, steps.to_vec(), slots).into())
            }
            Request::Control { shard, control } => {
                Task::Broadcast(Broadcast::relay(control, shard, slots).into())
            }
            Request::History(request) => {
                Task::Broadcast(Broadcast::history(*request, slots).into())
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
        Task::FinalizeOutcome(FinalizeOutcome::new(request))
    }

    /// Takes a shard's reply. `None` asks for the task to be polled.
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
            Task::Read(read) => read.receive(shard, reply, context, clock),
            Task::FinalizeOutcome(task) => task.receive(reply, context, clock),
            Task::KeyScan(key_scan) => key_scan.receive(shard, reply, context, clock.now()),
            Task::Broadcast(broadcast) => broadcast.receive(shard, reply, context, clock.now()),
        }
    }

    /// Takes a follower's answer, and returns whether the task should be polled.
    pub fn receive_ack(&mut self, shard: GroupId, ack: Option<LeaderAck>) -> bool {
        let read = match self {
            Task::Read(read) => Some(read),
            Task::Write(write) => write.read_of_versions(),
            Task::FinalizeOutcome(_) | Task::KeyScan(_) | Task::Broadcast(_) => None,
        };
        read.is_some_and(|read| read.receive_ack(shard, ack))
    }

    /// Does all that can be done now. `has_permit` says that the task has the permit that it last
    /// asked for.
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
        let shard_batches =
            self.shard_batches().into_iter().flat_map(|shard_batches| &shard_batches.batches);
        let steps = shard_batches.map(|batch| batch.steps.len()).sum();
        let id = if let Task::Write(write) = self { write.id() } else { None };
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

    pub fn is_read(&self) -> bool {
        !matches!(self, Task::Write(_) | Task::FinalizeOutcome(_))
    }

    /// The limiters from which it needs permits before it starts.
    pub fn limiters(&self, admission: &Admission) -> Limiters {
        match self {
            Task::FinalizeOutcome(task) => {
                Limiters::from_slice(&[admission.shard(task.shard(), false)])
            }
            Task::KeyScan(key_scan) => {
                key_scan.shards().map(|shard| admission.shard(shard, false)).collect()
            }
            Task::Read(_) | Task::Write(_) | Task::Broadcast(_) => {
                admission.limiters_for(self.shards(), self.keys(), self.is_read())
            }
        }
    }

    /// The shards that hold its keys.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.shard_batches().into_iter().flat_map(|it| &it.batches).map(|batch| batch.shard)
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.shard_batches().into_iter().flat_map(ShardBatches::keys)
    }

    /// When its current message for this shard left, if one has.
    pub fn sent_to(&self, shard: GroupId) -> Option<Instant> {
        let sent = match self {
            Task::Read(Read { shard_batches, .. }) | Task::Write(Write { shard_batches, .. }) => {
                shard_batches.batches[shard_batches.find(shard)?].sent
            }
            Task::FinalizeOutcome(task) => task.sent.filter(|_| task.shard() == shard),
            Task::KeyScan(key_scan) => key_scan.sent_to(shard),
            Task::Broadcast(broadcast) => broadcast.sent_to(shard),
        };
        sent.map(|sent| sent.at)
    }

    fn shard_batches(&self) -> Option<&ShardBatches> {
        match self {
            Task::Read(Read { shard_batches, .. }) | Task::Write(Write { shard_batches, .. }) => {
                Some(shard_batches)
            }
            Task::Broadcast(broadcast) => broadcast.shard_batches(),
            Task::FinalizeOutcome(_) | Task::KeyScan(_) => None,
        }
    }

    /// The ID that the replies to its current messages carry.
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
