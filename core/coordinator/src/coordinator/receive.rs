//! Taking the shards' messages to the calls that they concern.

use std::time::Duration;

use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Pressure, coverage,
    protocol::{ToCoordinator, ToShard},
};

use super::Coordinator;
use super::read_batches::Reply;
use crate::{Effect, context::TaskContext};

impl Coordinator {
    /// Takes a message from a shard, and the pressure of the workers through which it came.
    pub fn receive(
        &mut self,
        from: Address,
        message: ToCoordinator,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let (Endpoint::Group(shard), now) = (from.endpoint, clock.now()) else { return };
        if shard.0 >= self.context.routes.shards() {
            return;
        }
        if matches!(message, ToCoordinator::LeaderPong)
            && self.context.routes.leader(shard) != Some(from.node)
        {
            self.next_sweep = now;
            self.note_new_leader(shard, from.node, now);
        }
        if let ToCoordinator::Read { request_id, .. } | ToCoordinator::Waiting { request_id, .. } =
            message
        {
            self.promote_if_batched(request_id);
        }
        let TaskContext { routes, hot_keys, recent_attempts, tuning, effects, .. } =
            &mut self.context;
        match message {
            ToCoordinator::Hot { key, heat: rate, rank, is_settled } => {
                self.admission.note_key(&key, false, tuning, now);
                if rate > 0 {
                    hot_keys.note(key, rate, now, tuning.hot_key_ttl);
                    hot_keys.note_rank(shard, rank, is_settled);
                }
                return;
            }
            ToCoordinator::DiskFull => return routes.set_full(shard, now + tuning.leader_ttl),
            ToCoordinator::NotLeading { leader } => {
                if routes.not_leading(shard, from.node, leader, now, effects) {
                    self.next_sweep = now;
                }
                return;
            }
            ToCoordinator::StatusWanted { attempt, participant } => {
                if let Some(status) = recent_attempts.status(attempt, participant) {
                    coverage::reached("a coordinator tells a participant how an attempt ended");
                    let message = ToShard::Status { attempt, status };
                    effects.push(Effect::Send { to: from, message });
                }
                return;
            }
            ToCoordinator::LeaderPong => {
                routes.heard(shard, from.node, true, now);
                routes.note_majority(shard, now);
            }
            ToCoordinator::Waiting { request_id, ref contended } => {
                if let Some(index) = self.note_reply(request_id, shard, pressure, false, now) {
                    self.calls[index].locked_on = Some(shard);
                    self.note_waiting(index, contended.as_ref(), now);
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::Room { lock, room } => self.use_room(shard, *lock, room, clock),
            ToCoordinator::Wound { attempt } | ToCoordinator::NextInLine { attempt } => {
                if let Some(&index) = self.current.get(&attempt.into()) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::ReceiptLogged { attempt } => {
                routes.heard(shard, from.node, false, now);
                if let Some(&index) = self.current.get(&attempt.into()) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::ReadBatch { request_id, result } => {
                routes.heard(shard, from.node, false, now);
                self.receive_batch((request_id, shard), Reply { pressure, result }, clock);
            }
            ToCoordinator::LeaderAck { request_id, ack }
                if let Some(batch) = self.read_batches.find_batch(request_id, shard) =>
            {
                self.receive_batch_ack(batch, ack, clock);
            }
            ToCoordinator::LeaderAck { request_id, ack } => {
                let Some(&index) = self.current.get(&request_id) else { return };
                // An ack that comes before its leader's reply changes nothing yet.
                if !self.calls[index].task.receive_ack(shard, ack) {
                    return;
                }
                self.drive(index, None, clock);
            }
            ToCoordinator::Applied { attempt } => {
                routes.heard(shard, from.node, false, now);
                if let Some(&index) = self.current.get(&attempt.into()) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::Prepared { attempt, .. } | ToCoordinator::Decided { attempt, .. } => {
                routes.heard(shard, from.node, false, now);
                routes.note_majority(shard, now);
                if let ToCoordinator::Decided { result, .. } = &message {
                    recent_attempts.note_decided(attempt, result, now);
                }
                if let Some(index) = self.note_reply(attempt.into(), shard, pressure, true, now) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
            ToCoordinator::OutcomeFinalized { request_id, .. }
            | ToCoordinator::Control { request_id, .. }
            | ToCoordinator::KeysScanned { request_id, .. }
            | ToCoordinator::Read { request_id, .. } => {
                routes.heard(shard, from.node, false, now);
                if let Some(index) = self.note_reply(request_id, shard, pressure, true, now) {
                    self.drive(index, Some((shard, message)), clock);
                }
            }
        }
        self.wake_calls_awaiting(shard, clock);
        self.start_admitted(clock);
    }

    /// Starts to bring the call that this message is for into the processor's cache.
    #[inline]
    pub fn prefetch(&self, message: &ToCoordinator) {
        if let ToCoordinator::Prepared { attempt, .. }
        | ToCoordinator::Decided { attempt, .. }
        | ToCoordinator::ReceiptLogged { attempt } = *message
            && let Some(&index) = self.current.get(&attempt.into())
        {
            tallyport_model::prefetch(&self.calls[index]);
        }
    }

    fn wake_calls_awaiting(&mut self, shard: GroupId, clock: &mut Clock) {
        let waiting = &mut self.awaiting_leader[usize::from(shard.0)];
        if waiting.is_empty() || self.context.routes.silence(shard, clock.now()) > Duration::ZERO {
            return;
        }
        for (index, serial) in std::mem::take(waiting) {
            let call = self.calls.get_mut(index).filter(|call| call.serial == serial);
            if call.is_some_and(|call| call.awaits_leader.take_if(|it| *it == shard).is_some()) {
                self.drive(index, None, clock);
            }
        }
    }
}
