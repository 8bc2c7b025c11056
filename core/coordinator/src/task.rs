//! The kinds of work that a request can be. Each takes replies, is polled, and says where it stands.

use tallyport_model::{
    Clock, GroupId, Instant,
    activity::{self, Action, RequestName, Scope},
    protocol::{Attempt, ToCoordinator},
    request::{Answer, Request},
};

use crate::{
    admission::{Admission, Limiters},
    broadcast::Broadcast,
    context::TaskContext,
    deadline::Deadline,
    finalize_outcome::FinalizeOutcome,
    key_scan::KeyScanTask,
    progress::Progress,
    read::Read,
    shard_batches::ShardBatches,
    write::Write,
};

pub enum Task {
    Read(Read),
    Write(Write),
    FinalizeOutcome(FinalizeOutcome),
    KeyScan(KeyScanTask),
    Broadcast(Box<Broadcast>),
}

impl Task {
    pub fn new(request: Request, context: &TaskContext, now: Instant) -> Task {
        let (shards, tuning) = (context.routes.shards(), &context.tuning);
        match request {
            Request::Read(steps) => Task::Read(Read::new(steps, shards, tuning.max_reply_bytes)),
            Request::MergedRead(steps) => {
                Task::Read(Read::new(steps, shards, tuning.large_bytes_limit))
            }
            Request::Write { steps, idempotency_key } => {
                Task::Write(Write::new(steps, idempotency_key, shards, now))
            }
            Request::Abort { idempotency_key, fault } => {
                Task::FinalizeOutcome(FinalizeOutcome::abort(&idempotency_key, fault, shards))
            }
            Request::Outcome { id } => Task::FinalizeOutcome(FinalizeOutcome::outcome(id, shards)),
            Request::Peek { id } => Task::FinalizeOutcome(FinalizeOutcome::peek(id, shards)),
            Request::KeyScan(scope) => Task::KeyScan(KeyScanTask::new(scope, None, shards)),
            Request::KeyScanPinned(pin, scope) => {
                Task::KeyScan(KeyScanTask::new(scope, Some(pin), shards))
            }
            Request::Pin => Task::Broadcast(Broadcast::pin(shards, Vec::new()).into()),
            Request::PinPartial { without } => {
                Task::Broadcast(Broadcast::pin(shards, without).into())
            }
            Request::ReadPinned(pin, steps) => {
                Task::Broadcast(Broadcast::read(pin, steps, shards).into())
            }
            Request::Control { shard, control } => {
                Task::Broadcast(Broadcast::relay(control, shard, shards).into())
            }
            Request::Unpin(_) | Request::Outages | Request::Continuation { .. } => {
                unreachable!("the coordinator sees to these")
            }
        }
    }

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
        );
        match self {
            Task::Write(write) => write.receive(shard, reply, context, clock),
            _ if is_notice => None,
            Task::Read(read) => read.receive(shard, reply, context, clock),
            Task::FinalizeOutcome(finalize_outcome) => {
                finalize_outcome.receive(reply, context, clock)
            }
            Task::KeyScan(key_scan) => key_scan.receive(shard, reply, context),
            Task::Broadcast(broadcast) => broadcast.receive(shard, reply),
        }
    }

    /// Lets it do all that it can. `admitted` means that it has the permit that it last asked for.
    pub fn poll(
        &mut self,
        deadline: Deadline,
        admitted: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        match self {
            Task::Read(read) => read.poll(deadline, admitted, context, clock),
            Task::Write(write) => write.poll(deadline, admitted, context, clock),
            Task::FinalizeOutcome(finalize_outcome) => {
                finalize_outcome.poll(deadline, context, clock)
            }
            Task::KeyScan(key_scan) => key_scan.poll(deadline, context, clock),
            Task::Broadcast(broadcast) => broadcast.poll(deadline, admitted, context, clock),
        }
    }

    /// Gives up waiting for a leader, with this error unless there is a better answer.
    pub fn refuse(&mut self, error: Answer, context: &TaskContext) -> Progress {
        match self {
            Task::Read(_) | Task::KeyScan(_) => Progress::Done(error),
            Task::Broadcast(broadcast) => broadcast.give_up(error),
            Task::Write(write) => write.give_up(error, context),
            Task::FinalizeOutcome(finalize_outcome) => {
                Progress::Done(finalize_outcome.give_up(error))
            }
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
            self.shard_batches().into_iter().flat_map(|shard_batches| &shard_batches.shard_batches);
        let steps = shard_batches.map(|part| part.steps.len()).sum();
        let id = if let Task::Write(write) = self { write.id() } else { None };
        let name = RequestName { attempt: self.current(), id, steps, keys: None };
        activity::enter_request(Action::Coordinate, name)
    }

    pub fn is_read(&self) -> bool {
        !matches!(self, Task::Write(_) | Task::FinalizeOutcome(_))
    }

    /// The limiters from which it needs permits before it starts.
    pub fn limiters(&self, admission: &Admission) -> Limiters {
        match self {
            Task::FinalizeOutcome(finalize_outcome) => {
                Limiters::from_slice(&[Admission::shard(finalize_outcome.shard)])
            }
            Task::KeyScan(key_scan) => key_scan.shards().map(Admission::shard).collect(),
            Task::Read(_) | Task::Write(_) | Task::Broadcast(_) => {
                admission.limiters_for(self.shards(), self.keys(), self.is_read())
            }
        }
    }

    /// The shards that hold its keys.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.shard_batches().into_iter().flat_map(|it| &it.shard_batches).map(|part| part.shard)
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.shard_batches().into_iter().flat_map(ShardBatches::keys)
    }

    /// When its current message for this shard left, if one has.
    pub fn sent_to(&self, shard: GroupId) -> Option<Instant> {
        let sent = match self {
            Task::Read(Read { shard_batches, .. }) | Task::Write(Write { shard_batches, .. }) => {
                shard_batches.shard_batches[shard_batches.find(shard)?].sent
            }
            Task::FinalizeOutcome(finalize_outcome) => {
                finalize_outcome.sent.filter(|_| finalize_outcome.shard == shard)
            }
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

    pub fn current(&self) -> Option<Attempt> {
        match self {
            Task::Read(read) => read.call,
            Task::Write(write) => write.current(),
            Task::FinalizeOutcome(finalize_outcome) => finalize_outcome.call,
            Task::KeyScan(key_scan) => key_scan.call,
            Task::Broadcast(broadcast) => broadcast.call,
        }
    }
}
