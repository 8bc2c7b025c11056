//! A bound on the messages for shards that one turn takes.
//!
//! Links that were congested can deliver tens of thousands at once, and no reply leaves until the turn
//! has ended. So the excess waits for later turns, in order, as if the network were slower. Raft's
//! messages and the replies to this worker's own requests never wait, since its timers depend on them.
//!
//! Among a thousand coordinators, each sends a worker too little for any window to protect it. So a worker
//! that cannot keep up drops the new work that its senders are about to give up, and finishes the old.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Instant, coverage,
    frame::Frame,
    records::{AckRequest, Prepare, Read, ReadBatch, Record},
};

use crate::{
    Counters,
    limits::backlog::{MAX_BYTES, MESSAGES_IN_A_TURN, SHELF_LIFE, TURN_LENGTH},
};

/// These kinds begin new work. They are dropped after so long, since their replies would come too late.
const PERISHABLE: [u8; 4] = [Prepare::KIND, ReadBatch::KIND, Read::KIND, AckRequest::KIND];

struct Waiting {
    /// It has one message.
    frame: Frame,
    since: Instant,
    is_perishable: bool,
}

pub(crate) struct Backlog {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    /// When this turn began, how many it has taken, and how many it may take.
    now: Instant,
    taken: usize,
    most: usize,
}

impl Default for Backlog {
    fn default() -> Backlog {
        let (waiting, bytes, now, taken) = Default::default();
        Backlog { waiting, bytes, now, taken, most: *MESSAGES_IN_A_TURN.end() }
    }
}

impl Backlog {
    #[inline]
    pub fn begin_turn(&mut self, now: Instant) {
        self.now = now;
    }

    /// Whether a message for a shard is to be handled at once. If not, it must be [held](Backlog::hold).
    #[inline]
    pub fn admits(&mut self) -> bool {
        let has_room = self.waiting.is_empty() && self.taken < self.most;
        self.taken += usize::from(has_room);
        has_room
    }

    /// Keeps a message for a later turn, if there is room.
    #[cold]
    pub fn hold(&mut self, frame: &Frame, record: Record, counters: &mut Counters) {
        let is_perishable = PERISHABLE.contains(&record.kind());
        let frame = frame.with_records([record]);
        let size = frame.memory();
        if self.bytes + size <= MAX_BYTES {
            self.bytes += size;
            self.waiting.push_back(Waiting { frame, since: self.now, is_perishable });
        } else {
            counters.dropped += 1;
        }
    }

    /// The oldest message that waits and is still wanted, if this turn has room for it.
    pub fn next_for_this_turn(&mut self) -> Option<Frame> {
        loop {
            let held = self.waiting.pop_front_if(|_| self.taken < self.most)?;
            self.bytes -= held.frame.memory();
            if self.waiting.is_empty() {
                self.waiting.shrink_to_fit();
            }
            // mutant: stale_requests_are_dropped
            if held.is_perishable && self.now - held.since >= SHELF_LIFE {
                coverage::reached("a request that has waited too long for its worker is dropped");
                continue;
            }
            self.taken += 1;
            return Some(held.frame);
        }
    }

    /// Ends a turn of this length. Returns for how long the oldest message has now waited.
    #[inline]
    pub fn end_turn(&mut self, length: Duration) -> Duration {
        let (taken, (fewest, most)) =
            (std::mem::take(&mut self.taken), MESSAGES_IN_A_TURN.into_inner());
        // mutant: turn_is_bounded_by_time
        if length > TURN_LENGTH && taken > fewest {
            // One turn may have been long by accident.
            let fitting = taken as f32 * TURN_LENGTH.div_duration_f32(length);
            self.most = (fitting as usize).max(self.most / 2).max(fewest);
        } else if length < TURN_LENGTH / 2 {
            self.most = (self.most * 2).min(most);
        }
        self.waiting.front().map_or(Duration::ZERO, |it| self.now + length - it.since)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}
