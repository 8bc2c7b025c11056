//! When a connection is written: once the peer has answered the last write.
//!
//! The two ends so take turns, and a network that slows down is sent fewer and fuller packets. The
//! peer's own frames carry its answer, and a bare answer is written only if it has none.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Instant, codec::Malformed, transport::TokenBucket};

use crate::{
    limits::{
        EARLY_WRITES, LONGEST_GAP, LONGEST_RAFT_GAP, LONGEST_RIDE_WAIT, NEVER, PACKET_BYTES,
        PROBE_GAP, PROGRESS_GAP,
    },
    packet::{Answer, Head},
    round_trip::RoundTrip,
};

/// The times that all of a node's links go by.
#[derive(Default)]
pub(crate) struct Pace {
    pub least_gap: Duration,
    pub longest_gap: Duration,
    pub pause: Duration,
    /// The queues that its links meet. A full network is written less often by that much.
    pub queueing: Duration,
    /// How much longer than usual a reply may take, because the whole cluster is late.
    pub grace: Duration,
    /// The median of its links' round trips.
    pub usual_nanos: u64,
}

impl Pace {
    /// Going round a link adds to the load, so a late cluster is slow to doubt one.
    #[inline]
    pub fn has_doubt(&self, doubted_at: Instant, now: Instant) -> bool {
        now > doubted_at && now - doubted_at > 2 * self.grace
    }
}

pub(crate) struct Echo {
    pub round_trip: RoundTrip,
    /// When two packets cross, neither answers the other, and the end that has this writes next.
    wins_ties: bool,
    has_turn: bool,
    early_writes: TokenBucket,
    last_write: Option<Instant>,
    /// The time and size of each write that the peer has yet to answer, and the sum of the sizes.
    unanswered: VecDeque<(Instant, usize)>,
    in_flight: usize,
    /// How many writes the peer has answered, and when it last got further with them.
    answered: (u32, Instant),
    /// How many of the peer's have been read, and when the last was.
    read: (u32, Instant),
    /// The bytes that have been read and not answered, and when they must be.
    owed: (usize, Instant),
    is_reading: bool,
}

impl Echo {
    pub fn new(wins_ties: bool) -> Echo {
        Echo {
            round_trip: RoundTrip::UNKNOWN,
            wins_ties,
            has_turn: true,
            early_writes: EARLY_WRITES,
            last_write: None,
            unanswered: VecDeque::new(),
            in_flight: 0,
            answered: (0, Instant(0)),
            read: (0, Instant(0)),
            owed: (0, NEVER),
            is_reading: false,
        }
    }

    /// Notes a packet of `size` bytes from the peer, and says whether it answers anything new.
    pub fn hear(&mut self, head: Head, size: usize, now: Instant) -> Result<bool, Malformed> {
        let newly = head.answer.read.wrapping_sub(self.answered.0) as usize;
        if newly > self.unanswered.len() {
            return Err(Malformed::new("a packet answers more than was written"));
        }
        let answered = self.unanswered.drain(..newly);
        if let Some((written, bytes)) = answered.reduce(|sum, it| (it.0, sum.1 + it.1)) {
            let sample = (now - written).saturating_sub(head.answer.held);
            self.round_trip.learn(sample, bytes, self.in_flight, now);
            self.in_flight -= bytes;
            self.answered = (head.answer.read, now);
        }
        // mutant: grid_slow_packet_is_no_silence
        if head.answer.is_reading {
            self.answered.1 = now;
        }
        self.has_turn |= self.unanswered.is_empty() || self.wins_ties;
        self.is_reading = false;
        if head.asks {
            self.read = (self.read.0.wrapping_add(1), now);
            let bytes = self.owed.0 + size;
            // The peer's window may be waiting for this answer.
            let by = if bytes >= PACKET_BYTES / 2 { now } else { now + LONGEST_RIDE_WAIT };
            self.owed = (bytes, self.owed.1.min(by));
        }
        Ok(newly > 0)
    }

    pub fn hear_part(&mut self, now: Instant) {
        (self.is_reading, self.owed.1) = (true, self.owed.1.min(now + PROGRESS_GAP));
    }

    /// Notes a write, and returns its answer.
    pub fn write(&mut self, asks: bool, size: usize, now: Instant) -> Answer {
        if asks {
            if !self.has_turn {
                self.early_writes.try_take(now);
            }
            (self.has_turn, self.last_write) = (false, Some(now));
            self.unanswered.push_back((now, size));
            self.in_flight += size;
        }
        self.owed = (0, NEVER);
        let is_reading = std::mem::take(&mut self.is_reading);
        Answer { read: self.read.0, held: now - self.read.1, is_reading }
    }

    /// From when frames may be written.
    pub fn next_write(&self, has_raft: bool, pace: &Pace) -> Instant {
        let mut gap = self.round_trip.longest_gap(pace.pause).min(pace.longest_gap + pace.queueing);
        // mutant: grid_echo
        if self.has_turn {
            gap = Duration::ZERO;
        }
        gap = gap.max(pace.least_gap);
        // mutant: grid_raft_gap
        if has_raft {
            gap = gap.min(LONGEST_RAFT_GAP + pace.queueing / 2);
        }
        let Some(last) = self.last_write else { return Instant(0) };
        // They would keep a full network full.
        if pace.queueing >= LONGEST_GAP {
            return last + gap;
        }
        (last + gap).min(self.early_writes.ready_at().max(last + pace.least_gap))
    }

    pub fn answer_due(&self) -> Instant {
        self.owed.1
    }

    pub fn probe_due(&self) -> Instant {
        self.last_write.map_or(Instant(0), |last| last + PROBE_GAP)
    }

    pub fn is_unwritten(&self) -> bool {
        self.last_write.is_none()
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn answered_at(&self) -> Instant {
        self.answered.1
    }

    /// From when the link will be in doubt, unless an answer comes first.
    pub fn doubted_at(&self) -> Instant {
        self.silent_since().map_or(NEVER, |since| since + self.round_trip.doubted_after())
    }

    /// Since when an answer has been awaited with none coming. Packets that answer nothing new do
    /// not end a silence, since a link may work one way only.
    pub fn silent_since(&self) -> Option<Instant> {
        self.unanswered.front().map(|it| it.0.max(self.answered.1))
    }
}
