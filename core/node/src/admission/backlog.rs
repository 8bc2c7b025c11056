//! A bound on the messages for shards that one turn takes.
//!
//! Links that were congested can deliver tens of thousands at once, and no reply leaves until the turn
//! has ended. So the excess waits for later turns, in order, as if the network were slower. Raft's
//! messages and the replies to this worker's own requests never wait, since its timers depend on them.

use std::collections::VecDeque;

use tallyport_model::{frame::Frame, records::Record};

use crate::Counters;

/// About 30 ms of work.
const MESSAGES_IN_A_TURN: usize = 4096;
/// A message that would take the backlog past this size is dropped, and its sender sends it again.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each has one message.
    waiting: VecDeque<Frame>,
    bytes: usize,
    /// How many this turn has taken.
    taken: usize,
}

impl Backlog {
    /// Whether a message for a shard is to be handled at once. If not, it must be [held](Backlog::hold).
    #[inline]
    pub fn admits(&mut self) -> bool {
        let has_room = self.waiting.is_empty() && self.taken < MESSAGES_IN_A_TURN;
        self.taken += usize::from(has_room);
        has_room
    }

    /// Keeps a message for a later turn, if there is room.
    #[cold]
    pub fn hold(&mut self, frame: &Frame, record: Record, counters: &mut Counters) {
        let held = frame.with_records([record]);
        let size = held.memory();
        if self.bytes + size <= MAX_BYTES {
            self.bytes += size;
            self.waiting.push_back(held);
        } else {
            counters.dropped += 1;
        }
    }

    /// The oldest message that waits, if this turn has room for it.
    pub fn next_for_this_turn(&mut self) -> Option<Frame> {
        let held = self.waiting.pop_front_if(|_| self.taken < MESSAGES_IN_A_TURN)?;
        (self.taken, self.bytes) = (self.taken + 1, self.bytes - held.memory());
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        Some(held)
    }

    pub fn end_turn(&mut self) {
        self.taken = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}
