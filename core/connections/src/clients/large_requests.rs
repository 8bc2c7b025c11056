//! Back-pressure on large requests, applied before they are read.
//!
//! A large request is copied several times on its way to the disks, so the cheapest place for it to
//! wait is the client's socket. A worker reads large commands in the order in which they began to
//! arrive, and only as many as fit in its budget together with those that are not yet answered.
//! A command that has waited too long is read past, and answered `OVERLOADED`.
//!
//! Small commands never wait here, unless they follow a large one on the same connection.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{HashMap, Instant, coverage, request::Ticket};

use super::{BUFFER_BYTES, Clients};
use crate::Stream;

/// With the coordinator's deadline, this leaves a reply within the promised 3 seconds.
const WAIT_TIMEOUT: Duration = Duration::from_millis(700);
/// A client that has sent nothing for this long has no memory set aside for the rest of its command.
const SENDER_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct LargeRequests {
    budget: usize,
    unanswered: HashMap<Ticket, usize>,
    unanswered_bytes: usize,
    /// The connections on which a large command is arriving, the earliest first.
    queue: VecDeque<usize>,
    /// When to look again, if any of them is waiting.
    pub recheck_at: Option<Instant>,
}

/// A connection's state while it is in the queue.
pub(super) struct Arriving {
    pub may_read: bool,
    waiting_since: Instant,
    /// How much of the command was here, and since when.
    received: (usize, Instant),
}

impl LargeRequests {
    pub fn new(budget: usize) -> LargeRequests {
        let (unanswered, unanswered_bytes, queue, recheck_at) = Default::default();
        LargeRequests { budget, unanswered, unanswered_bytes, queue, recheck_at }
    }

    pub fn enqueue(&mut self, key: usize, now: Instant) -> Arriving {
        self.queue.push_back(key);
        Arriving { may_read: false, waiting_since: now, received: (0, now) }
    }

    pub fn dequeue(&mut self, key: usize, arriving: &mut Option<Arriving>) {
        if arriving.take().is_some() {
            self.queue.retain(|&other| other != key);
        }
    }

    pub fn charge(&mut self, ticket: Ticket, bytes: usize) {
        self.unanswered.insert(ticket, bytes);
        self.unanswered_bytes += bytes;
    }

    #[cfg(test)]
    pub fn unanswered_bytes(&self) -> usize {
        self.unanswered_bytes
    }

    #[inline]
    pub fn release(&mut self, ticket: Ticket) {
        if self.unanswered_bytes > 0 {
            self.unanswered_bytes -= self.unanswered.remove(&ticket).unwrap_or(0);
        }
    }
}

impl<S: Stream> Clients<S> {
    /// Decides which large commands the next turn may read.
    pub(super) fn admit_large_requests(&mut self, now: Instant) {
        let large = &mut self.large_requests;
        let (mut taken, mut any_active) = (large.unanswered_bytes, large.unanswered_bytes > 0);
        large.recheck_at = None;
        if large.queue.is_empty() {
            return;
        }
        large.queue.retain(|&key| {
            let connection = &mut self.connections[key];
            let arriving = connection.arriving.as_mut().expect("it is in the queue");
            let (received, missing) = connection.session.large_command().unwrap_or_default();
            if received != arriving.received.0 {
                arriving.received = (received, now);
            }
            let is_readable = connection.wire.is_readable() && !connection.ended;
            // One request at a time always goes ahead, however large, and whoever else has stalled.
            arriving.may_read = taken < large.budget || !any_active;
            let mut stays = true;
            // The commands of a block that is refused already would otherwise each wait in turn.
            let has_timed_out = now - arriving.waiting_since >= WAIT_TIMEOUT
                || connection.session.is_block_refused();
            if arriving.may_read {
                let is_active = is_readable || now - arriving.received.1 < SENDER_TIMEOUT;
                taken += received + if is_active { missing.max(BUFFER_BYTES) } else { 0 };
                (arriving.waiting_since, any_active) = (now, any_active || is_active);
            } else if has_timed_out && connection.session.shed_large_command() {
                coverage::reached("connections: a large command waits too long");
                (connection.arriving, stays) = (None, false);
            } else {
                large.recheck_at = Some(now + SENDER_TIMEOUT / 4);
            }
            if is_readable && connection.may_read() && !connection.to_flush {
                connection.to_flush = true;
                self.to_flush.push(key);
            }
            stays
        });
    }
}
