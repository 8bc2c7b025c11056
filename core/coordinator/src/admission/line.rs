//! A coordinator's part of the line that a key's leader keeps for a full lock.
//!
//! The requests wait in the queue of the key's limiter, but no window lets them out. The leader does,
//! by handing out [room](tallyport_model::room), and it also says whether the line is overloaded.

use tallyport_model::{
    GroupId, Instant,
    protocol::ToShard,
    room::{Demand, LockName},
};

use super::{Admission, Limiter, LimiterId};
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

impl Line {
    pub fn is_overloaded(&self) -> bool {
        self.overloaded_until.is_some()
    }

    pub fn expire_verdict(&mut self, now: Instant) {
        self.overloaded_until.take_if(|until| *until <= now);
    }
}

impl Admission {
    /// The lock for whose room this limiter's requests must wait, if there is one.
    #[inline]
    pub fn rationed_lock(&self, id: LimiterId) -> Option<&LockName> {
        self.limiters[id.0 as usize].line.as_ref().map(|line| &line.lock)
    }

    /// A leader has given room for so many requests. A slow node's key is limited further than a line would.
    pub fn note_room(
        &mut self,
        id: LimiterId,
        shard: GroupId,
        lock: LockName,
        requests: u32,
        overloaded_until: Option<Instant>,
    ) {
        if !self.is_throttled(id) {
            let line =
                Line { shard, lock, asked: None, owes_demand: requests > 0, overloaded_until };
            self.limiters[id.0 as usize].line = Some(Box::new(line));
            self.to_ask.push(id);
        }
    }

    /// Lets the key's requests start without asking.
    pub fn end_line(&mut self, id: LimiterId) {
        if self.limiters[id.0 as usize].line.take().is_some() {
            self.freed.push(id);
        }
    }

    /// A demand that was held back for unused room may now be sent.
    pub fn ask_again(&mut self, id: LimiterId) {
        self.to_ask.extend(self.limiters.contains(id.0 as usize).then_some(id));
    }

    /// Tells the leaders of the demands that are new, that have doubled or that may have been lost.
    #[inline]
    pub fn ask_for_room(
        &mut self,
        has_unused_room: impl Fn(LimiterId) -> bool,
        context: &mut TaskContext,
        now: Instant,
    ) {
        while let Some(id) = self.to_ask.pop() {
            if has_unused_room(id) {
                continue;
            }
            let waited = self.next_in_queue(id).map(|it| now - it.arrived).unwrap_or_default();
            let Some(Limiter { line: Some(line), queue, .. }) =
                self.limiters.get_mut(id.0 as usize)
            else {
                continue;
            };
            let (shard, length) = (line.shard, queue.requests.len());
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
