//! The huge read that a worker will take next.
//!
//! A huge read needs every worker, and each takes few before the deadline. If each took whichever came
//! at the right moment, none would be completed. So each keeps the oldest that it has had to turn away,
//! and takes that before any other. All then serve the oldest, and none is idle while it waits for a resend.

use tallyport_model::{
    Address, GroupId, Instant, TimeLeft,
    protocol::{RequestId, ToShard},
};

/// What one read asks of one shard, as it arrived.
pub(crate) struct Part {
    pub shard: GroupId,
    pub from: Address,
    pub shards: u16,
    pub message: ToShard,
}

#[derive(Default)]
pub(crate) struct NextRead {
    /// The read, and when its coordinator stops waiting.
    kept: Option<(RequestId, Instant)>,
    parts: Vec<Part>,
}

impl NextRead {
    pub fn id(&self) -> Option<RequestId> {
        self.kept.map(|(id, _)| id)
    }

    /// Keeps a part of a read, unless an older read is kept. A younger one is dropped.
    pub fn offer(&mut self, part: Part, now: Instant) {
        let ToShard::Read { request_id, time_left, .. } = part.message else { return };
        if self.id().is_some_and(|kept| kept < request_id) {
            return;
        }
        let is_same = self.id() == Some(request_id);
        self.parts.retain(|it| is_same && it.shard != part.shard);
        self.parts.push(part);
        self.kept = Some((request_id, time_left.deadline(now)));
    }

    /// Forgets the read if its time has run out.
    pub fn expire(&mut self, now: Instant) {
        if self.kept.is_some_and(|(_, until)| until <= now) {
            *self = NextRead::default();
        }
    }

    /// Gives up the parts, with the time that they now have left.
    pub fn take(&mut self, now: Instant) -> Vec<Part> {
        let NextRead { kept, mut parts } = std::mem::take(self);
        for part in &mut parts {
            if let (ToShard::Read { time_left, .. }, Some((_, until))) = (&mut part.message, kept) {
                *time_left = TimeLeft::until(until, now);
            }
        }
        parts
    }
}
