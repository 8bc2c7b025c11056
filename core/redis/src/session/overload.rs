//! Refusing the excess of a shared connection, whose callers do not slow down when it does.
//!
//! Replies go in order, so a backlog delays every later command, and once it is longer than the
//! callers will wait, all that the node serves is wasted. Such a connection is therefore read as fast
//! as it sends, and what does not fit into a short pipeline is answered `OVERLOADED`.
//!
//! A bulk load has a backlog too, but must be slowed down instead. The two differ in how they arrive.
//! Independent callers make small writes of whole commands, at a pace of their own, whatever is still
//! unanswered. A loader writes large pieces, or else so quickly that it soon fills the socket.

use std::time::Duration;

use tallyport_model::{Instant, coverage};

use crate::limits::{
    BUFFER_BYTES, MAX_QUEUE_WAIT,
    overload::{
        INTERVAL, INTERVALS_QUEUED, INTERVALS_TO_CHANGE, LEAST_QUEUED, OVERLAP_SPACING,
        OVERLAPS_OF_SHARED, SMALL_WRITE_BYTES,
    },
};

#[derive(Default)]
pub struct Overload {
    overlaps: u32,
    /// No overlap counts before this.
    next_overlap_at: Instant,
    /// The bytes since a read last ended with a whole line.
    piece_bytes: usize,
    /// Whether the last read may have left input in the socket.
    is_behind: bool,
    is_overloaded: bool,
    /// Whether it has been falling behind, and has not caught up since. Its socket may then be full, so its
    /// reads are cut by the window, and no longer show how its client writes.
    has_backlog: bool,
    /// How many intervals in a row have contradicted `is_overloaded`.
    streak: u32,
    interval_began: Instant,
    /// How many requests have been offered in this interval, and had been served as it began.
    offered: usize,
    served_before: u64,
    /// How many have failed in this interval for want of a shard.
    unavailable: usize,
    has_refused: bool,
    /// Whether the connection has had no backlog at some moment of this interval.
    has_caught_up: bool,
    stall_excused_until: Instant,
    /// The average that is dealt with in an interval, and the highest that this has been in the overload.
    rate: usize,
    best_rate: usize,
}

impl Overload {
    /// Input has come when all that was read before it has been answered. After a pause, that ends an
    /// overload. Otherwise it makes this interval a calm one, since even a true overload's short
    /// pipeline is empty now and then.
    pub fn note_caught_up(&mut self, now: Instant) {
        self.has_caught_up |= !self.is_behind;

        self.has_backlog &= self.is_behind || self.piece_bytes > 0 || self.is_overloaded;
        if self.is_overloaded && now - self.interval_began > 2 * INTERVAL {
            self.excuse();
        }
    }

    /// `is_waiting` says whether any command was unanswered when these bytes were read.
    pub fn note_read(&mut self, bytes: &[u8], is_waiting: bool, now: Instant) {
        if !is_waiting && now > self.interval_began + 2 * INTERVAL {
            self.overlaps = 0;
        }
        self.is_behind = bytes.len() >= BUFFER_BYTES;
        self.piece_bytes += bytes.len();
        let is_whole = bytes.ends_with(b"\r\n");
        let is_small = is_whole && std::mem::take(&mut self.piece_bytes) <= SMALL_WRITE_BYTES;
        if is_small && is_waiting && now >= self.next_overlap_at {
            // mutant: fast_loader_passes_for_callers
            (self.overlaps, self.next_overlap_at) = (self.overlaps + 1, now + OVERLAP_SPACING);
        } else if !(is_small
            || self.is_behind
            || self.is_shared() && (is_whole || self.has_backlog))
        {
            // The writes of many callers run together too, while the node is busy.
            self.overlaps -= self.overlaps.div_ceil(8);
        }
        self.overlaps = self.overlaps.min(8 * OVERLAPS_OF_SHARED);
    }

    pub fn is_shared(&self) -> bool {
        self.overlaps >= OVERLAPS_OF_SHARED
    }

    /// Whether the connection is overloaded, or is on its way to that.
    pub fn is_falling_behind(&self) -> bool {
        self.is_overloaded || self.streak >= INTERVALS_TO_CHANGE / 2
    }

    /// Commands have failed for want of a shard. The backlog is that shard's doing only if it has just
    /// held up the pipeline. Once it is known to be lost its requests fail promptly, and count as
    /// dealt with. They pass through the pipeline too, which must have room for them.
    pub fn note_unavailable(&mut self, count: usize) {
        self.unavailable += count;
        if self.interval_began < self.stall_excused_until {
            self.excuse();
        }
    }

    /// The backlog comes from a stall, or from a client that is not taking its replies.
    pub fn excuse(&mut self) {
        (self.is_overloaded, self.streak) = (false, 0);
    }

    pub fn note_offered(&mut self, is_refused: bool) {
        self.offered += 1;
        self.has_refused |= is_refused;
    }

    /// Lets time pass. `served` is how many requests have ever been served, in order.
    #[inline]
    pub fn advance(&mut self, served: u64, has_unread_input: bool, now: Instant) {
        if now >= self.interval_began + INTERVAL {
            self.end_interval(served, has_unread_input, now);
        }
    }

    #[inline(never)]
    fn end_interval(&mut self, served: u64, has_unread_input: bool, now: Instant) {
        let elapsed = now - self.interval_began;
        let in_one_interval = |count| (count as f32 * INTERVAL.div_duration_f32(elapsed)) as usize;
        let offered = in_one_interval(std::mem::take(&mut self.offered) as u64);
        let served = in_one_interval(served - std::mem::replace(&mut self.served_before, served));
        let dealt_with = served + in_one_interval(std::mem::take(&mut self.unavailable) as u64);
        (self.interval_began, self.rate) = (now, (3 * self.rate + dealt_with) / 4);
        if served == 0 || elapsed >= 2 * INTERVAL {
            self.stall_excused_until = now + MAX_QUEUE_WAIT;
        }
        let has_refused = std::mem::take(&mut self.has_refused);
        let has_caught_up = std::mem::take(&mut self.has_caught_up);
        let is_backed_up = self.is_behind || has_unread_input;
        self.streak = if self.is_overloaded {
            self.best_rate = self.best_rate.max(self.rate);
            // A pipeline that is too short for its round trips would go on refusing at any load.
            let is_excessive = has_refused && offered > self.best_rate * 3 / 4;
            if (is_backed_up || is_excessive) && !has_caught_up { 0 } else { self.streak + 1 }
        } else if !self.is_shared() {
            0
        } else if served == 0 {
            // A stall says nothing about the load.
            self.streak
        } else if is_backed_up || offered > dealt_with + dealt_with / 8 + LEAST_QUEUED / 4 {
            self.streak + 1
        } else {
            0
        };
        // mutant: full_socket_stays_shared
        self.has_backlog |= self.is_falling_behind();
        if self.streak == INTERVALS_TO_CHANGE {
            coverage::reached("a shared connection begins or ceases to be overloaded");
            (self.is_overloaded, self.streak, self.best_rate) = (!self.is_overloaded, 0, self.rate);
        }
    }

    /// A queued command that has waited this long without starting is refused.
    pub fn longest_wait(&self) -> Duration {
        if self.is_overloaded { INTERVALS_TO_CHANGE * INTERVAL } else { MAX_QUEUE_WAIT }
    }

    /// Whether to refuse a request, when the pipeline holds this many. While the node is behind with
    /// its reading, the callers of what it reads may have gone, so catching up comes first.
    #[inline]
    pub fn refuses(&self, queued: usize) -> bool {
        // While round trips are long, a pipeline that is sized by its own rate serves ever less.
        // mutant: overload_keeps_a_floor
        let usual = || (INTERVALS_QUEUED * self.rate).max(self.best_rate);
        let room = || if self.is_behind { self.rate / 2 } else { usual() };
        self.is_overloaded && queued >= LEAST_QUEUED.max(room())
    }
}
