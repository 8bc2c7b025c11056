//! A coordinator's part of the line that a key's leader keeps for a full lock.
//!
//! The requests wait in the lane of the key's gate, but no window lets them out. The leader does,
//! by handing out [room](tallyport_model::room), and it also says whether the line is overloaded.

use tallyport_model::{
    GroupId, Instant,
    protocol::ToShard,
    room::{Demand, LockName},
};

use super::{Admission, GateId};
use crate::{context::TaskContext, routes::Sent};

pub struct Line {
    shard: GroupId,
    pub lock: LockName,
    /// The demand that the leader has yet to answer, and its number of requests.
    asked: Option<(Sent, usize)>,
    /// Whether the leader is waiting to hear that the room which it gave has been used.
    owes_demand: bool,
    /// Until when the leader's word holds that the line is overloaded.
    overloaded_until: Option<Instant>,
}

impl Admission {
    /// The lock for whose room this gate's requests must wait, if there is one.
    #[inline]
    pub fn rationed_lock(&self, id: GateId) -> Option<&LockName> {
        Some(&self.keys.get(id)?.line.as_ref()?.lock)
    }

    pub(super) fn is_line_overloaded(&self, id: GateId) -> bool {
        let line = self.keys.get(id).and_then(|key| key.line.as_ref());
        line.is_some_and(|line| line.overloaded_until.is_some())
    }

    /// Lets time pass for a gate at which requests wait, if it has a line.
    pub(super) fn sweep_line(&mut self, id: GateId, now: Instant) {
        if id.is_written_key()
            && let Some(line) = &mut self.keys.get_mut(id).line
        {
            line.overloaded_until.take_if(|until| *until <= now);
            self.queue.has_overloaded_line |= line.overloaded_until.is_some();
            self.keys.to_ask.push(id);
        }
    }

    /// A leader has given room for so many requests. A slow node's key is limited further than a line would.
    pub fn note_room(
        &mut self,
        id: GateId,
        shard: GroupId,
        lock: LockName,
        requests: u32,
        overloaded_until: Option<Instant>,
    ) {
        if !self.is_throttled(id) {
            let line =
                Line { shard, lock, asked: None, owes_demand: requests > 0, overloaded_until };
            self.keys.get_mut(id).line = Some(Box::new(line));
            self.keys.to_ask.push(id);
        }
    }

    /// Lets the key's requests start without asking.
    pub fn end_line(&mut self, id: GateId) {
        if self.keys.get_mut(id).line.take().is_some() {
            self.queue.freed.push(id);
        }
    }

    /// A demand that was held back for unused room may now be sent.
    pub fn ask_again(&mut self, id: GateId) {
        self.keys.to_ask.extend(self.rationed_lock(id).map(|_| id));
    }

    /// Tells the leaders of the demands that are new, that have doubled or that may have been lost.
    #[inline]
    pub fn ask_for_room(
        &mut self,
        has_unused_room: impl Fn(GateId) -> bool,
        context: &mut TaskContext,
        now: Instant,
    ) {
        while let Some(id) = self.keys.to_ask.pop() {
            if has_unused_room(id) || self.rationed_lock(id).is_none() {
                continue;
            }
            let waited = self.next_in_lane(id).map(|it| now - it.arrived).unwrap_or_default();
            let length = self.waiting_at(id);
            let Some(line) = &mut self.keys.get_mut(id).line else { continue };
            let shard = line.shard;
            let is_known = line.asked.is_some_and(|(sent, asked)| {
                length < 2 * asked && !context.is_due(shard, Some(sent), now)
            });
            if !std::mem::take(&mut line.owes_demand) && (length == 0 || is_known) {
                continue;
            }
            let demand = Demand { lock: line.lock.clone(), requests: length as u32, waited };
            let message = ToShard::RoomWanted(Box::new(demand));
            if length == 0 {
                if let Some(to) = context.routes.guess(shard) {
                    context.outgoing.push(to, &message);
                }
            } else if context.reach(shard, now) {
                line.asked = context.send(shard, message, now).map(|sent| (sent, length));
            } else {
                // A line ends with its leader, and its requests wait for the next like any others.
                self.end_line(id);
            }
        }
    }
}
