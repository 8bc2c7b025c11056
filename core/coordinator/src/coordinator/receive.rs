//! Taking the shards' messages to the calls that they concern.

use std::time::Duration;

use tallyport_model::{
    Address, Clock, Endpoint, GroupId, NodeId, Pressure, coverage, prefetch,
    protocol::{Attempt, ToCoordinator, ToShard},
    records::{BatchDone, BatchTerms, Decided, Prepared, ToCoordinatorRef},
};

use super::{Call, Coordinator};
use crate::{context::TaskContext, progress::Progress, request_ids::Owner, tasks::Task};

impl Coordinator {
    /// Takes a flat reply from a shard, and the pressure of the workers through which it came.
    #[inline]
    pub fn receive_ref(
        &mut self,
        from: Address,
        reply: &ToCoordinatorRef,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let Some(shard) = self.shard_of(from) else { return };
        if !matches!(reply, ToCoordinatorRef::Ack(_)) {
            self.context.routes.heard(shard, from.node, clock.now());
        }
        match reply {
            ToCoordinatorRef::BatchDone(it) => self.receive_batch(shard, it, pressure, clock),
            ToCoordinatorRef::Prepared(it) => self.receive_vote(shard, it, pressure, clock),
            ToCoordinatorRef::Decided(it) => self.receive_commit(shard, it, pressure, clock),
            ToCoordinatorRef::ReadDone(it) => self.receive_reading(shard, it, pressure, clock),
            ToCoordinatorRef::Ack(it) => self.receive_acks(shard, it, clock),
            ToCoordinatorRef::ReceiptLogged(it) => self.receive_receipt(shard, it.attempt, clock),
        }
        self.note_news_from(shard, clock);
    }

    #[inline]
    fn shard_of(&self, from: Address) -> Option<GroupId> {
        let Endpoint::Group(shard) = from.endpoint else { return None };
        (shard.0 < self.context.routes.shards()).then_some(shard)
    }

    /// A reply may have shown who leads, or have made room.
    #[inline]
    fn note_news_from(&mut self, shard: GroupId, clock: &mut Clock) {
        if *self.context.routes.is_awaited(shard) {
            self.wake_calls_awaiting(shard, clock);
        }
        self.start_admitted(clock);
    }

    #[inline(never)]
    fn receive_vote(
        &mut self,
        shard: GroupId,
        vote: &Prepared,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let now = clock.now();
        self.context.routes.note_majority(shard, now);
        if let Some(index) = self.note_reply(vote.attempt.into(), shard, pressure, true, now)
            && let Task::Write(write) = &mut self.calls[index].task
        {
            match write.receive_vote(shard, vote, &mut self.context, now) {
                // It awaits other votes, as it did before.
                Some(Progress::Waiting) => {}
                progress => self.follow(index, progress, clock),
            }
        }
    }

    #[inline(never)]
    fn receive_commit(
        &mut self,
        shard: GroupId,
        commit: &Decided,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let (attempt, now) = (commit.attempt, clock.now());
        self.context.routes.note_majority(shard, now);
        let Some(index) = self.note_reply(attempt.into(), shard, pressure, true, now) else {
            let result = Ok((commit.at, commit.outputs));
            return self.context.recent_attempts.note_late_decision(attempt, result, now);
        };
        if let Task::Write(write) = &mut self.calls[index].task {
            let progress = write.receive_commit(shard, commit, &mut self.context, clock);
            self.follow(index, progress, clock);
        }
    }

    #[inline(never)]
    fn receive_receipt(&mut self, shard: GroupId, attempt: Attempt, clock: &mut Clock) {
        if let Some(index) = self.call_for(attempt.into())
            && let Task::Write(write) = &mut self.calls[index].task
        {
            let progress = write.receive_receipt(shard, &self.context);
            self.follow(index, progress, clock);
        }
    }

    /// As [`Coordinator::receive_ref`], for a message of any kind.
    pub fn receive(
        &mut self,
        from: Address,
        message: ToCoordinator,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        if message.with_view(|view| self.receive_ref(from, &view, pressure, clock)).is_some() {
            return;
        }
        let (Some(shard), now) = (self.shard_of(from), clock.now()) else { return };
        if let ToCoordinator::Read { request_id, .. } | ToCoordinator::Waiting { request_id, .. } =
            message
        {
            self.unseat_named(request_id);
        }
        let TaskContext { routes, hot_keys, recent_attempts, tuning, outgoing, .. } =
            &mut self.context;
        match message {
            ToCoordinator::Hot { key, heat: rate, rank, is_settled } => {
                self.admission.note_key(&key, false, now);
                if rate > 0 {
                    hot_keys.note(key, rate, now, tuning.hot_key_ttl);
                    hot_keys.note_rank(shard, rank, is_settled);
                }
                return;
            }
            ToCoordinator::DiskFull => return routes.set_full(shard, now + tuning.leader_ttl),
            ToCoordinator::NotLeading { leader } => {
                if routes.not_leading(shard, from.node, leader, now, outgoing) {
                    self.next_sweep = now;
                }
                return;
            }
            ToCoordinator::StatusWanted { attempt, participant } => {
                if let Some(status) = recent_attempts.status(attempt, participant) {
                    coverage::reached("a coordinator tells a participant how an attempt ended");
                    outgoing.push(from, &ToShard::Status { attempt, status });
                }
                return;
            }
            ToCoordinator::LeaderPong => self.receive_pong(shard, from.node, clock),
            ToCoordinator::Waiting { request_id, ref contended } => {
                if let Some(index) = self.note_reply(request_id, shard, pressure, false, now) {
                    self.calls[index].locked_on = Some(shard);
                    self.note_waiting(index, contended.as_ref(), now);
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::Room { lock, room } => self.use_room(shard, *lock, room, clock),
            ToCoordinator::Wound { attempt }
            | ToCoordinator::NextInLine { attempt }
            | ToCoordinator::Applied { attempt } => {
                if matches!(message, ToCoordinator::Applied { .. }) {
                    routes.heard(shard, from.node, now);
                }
                if let Some(index) = self.call_for(attempt.into()) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            // These are refusals, since a success is flat.
            ToCoordinator::Prepared { attempt, .. } | ToCoordinator::Decided { attempt, .. } => {
                routes.heard(shard, from.node, now);
                routes.note_majority(shard, now);
                if let Some(index) = self.note_reply(attempt.into(), shard, pressure, true, now) {
                    self.drive(index, Some((shard, message)), clock);
                } else if let ToCoordinator::Decided { result: Err(refusal), .. } = &message {
                    self.context.recent_attempts.note_late_decision(attempt, Err(refusal), now);
                }
            }
            ToCoordinator::OutcomeFinalized { request_id, .. }
            | ToCoordinator::Control { request_id, .. }
            | ToCoordinator::KeysScanned { request_id, .. }
            | ToCoordinator::Read { request_id, .. } => {
                routes.heard(shard, from.node, now);
                if let Some(index) = self.note_reply(request_id, shard, pressure, true, now) {
                    self.drive(index, Some((shard, message)), clock);
                } else if let ToCoordinator::Control { response, .. } = message {
                    self.context.mergers.receive_ahead(shard, request_id, *response);
                }
            }
            ToCoordinator::ReadBatch { .. }
            | ToCoordinator::LeaderAck { .. }
            | ToCoordinator::ReceiptLogged { .. } => unreachable!("these are always flat"),
        }
        self.note_news_from(shard, clock);
    }

    fn receive_pong(&mut self, shard: GroupId, node: NodeId, clock: &Clock) {
        let now = clock.now();
        if self.context.routes.leader(shard) != Some(node) {
            self.next_sweep = now;
            self.note_new_leader(shard, node, now);
        }
        self.context.routes.heard_after_ping(shard, node, true, now);
        self.context.routes.note_majority(shard, now);
    }

    /// Starts to bring what this reply is for into the processor's cache. It has gone cold while it waited.
    #[inline]
    pub fn prefetch_ref(&self, reply: &ToCoordinatorRef) {
        match *reply {
            ToCoordinatorRef::Prepared(Prepared { attempt, .. })
            | ToCoordinatorRef::Decided(Decided { attempt, .. }) => {
                if let Some(Owner::Call(index)) = self.context.ids.owner(attempt.into())
                    && let Some(call @ Call { task: Task::Write(write), .. }) =
                        self.calls.get(index as usize)
                {
                    prefetch(call);
                    prefetch(&**write);
                    write.parts.prefetch();
                }
            }
            ToCoordinatorRef::BatchDone(BatchDone {
                terms: BatchTerms { request_id, members, .. },
                ..
            }) => {
                if let Some(Owner::Wave(wave)) = self.context.ids.owner(request_id) {
                    let seats = &self.waves.sent[wave as usize].seats;
                    members
                        .iter()
                        .filter_map(|it| seats.get(usize::from(it.number)))
                        .for_each(prefetch);
                }
            }
            _ => {}
        }
    }

    #[inline(never)]
    fn wake_calls_awaiting(&mut self, shard: GroupId, clock: &mut Clock) {
        let waiting = &mut self.awaiting_leader[usize::from(shard.0)];
        if self.context.routes.silence(shard, clock.now()) > Duration::ZERO {
            return;
        }
        *self.context.routes.is_awaited(shard) = false;
        for (index, serial) in std::mem::take(waiting) {
            let call = self.calls.get_mut(index).filter(|call| call.serial == serial);
            if call.is_some_and(|call| call.awaits_leader.take_if(|it| *it == shard).is_some()) {
                self.proceed(index, None, clock);
            }
        }
    }
}
