//! When each command's time began to run.
//!
//! A command has one deadline, which runs from when the node read its last byte, so the waits along
//! a pipeline do not add up. That must not make commands fail merely because their client sends far
//! ahead. In two cases, therefore, input that the node holds counts as if it were still in the socket:
//! while the client is not taking its replies, and while it is part of a bulk load that is being served.
//!
//! In any other long pipeline, a command that has used its time behind successes is not refused for that.
//! It has [a moment](TIME_AT_HEAD) at the head, so it is answered soon after the command before it.
//! A failure ends that, and those behind it are refused at once. Some clients send a slow pipeline
//! again, so one that may have a write without an ID gets this only if it is being served quickly.
//!
//! Input that the node leaves in the socket waits too. If it was left there behind a request that took
//! long and then failed, it counts as read that much earlier, or such waits would add up after all.
//!
//! The time of a read says nothing about input that waited while the node stood still. Its client may
//! have given up long ago, so such input is *stale*, and changes nothing without an ID.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::Instant;

use crate::limits::{
    BUFFER_BYTES, PROMPT_RUN, REQUEST_TIME, TIME_AT_HEAD,
    arrivals::{MOMENT, SOCKET_BYTES},
};

/// How far ahead a client has sent, at most, since the node last caught up with it.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    #[default]
    Short,
    Long,
    /// Many bytes wait behind commands that go alone. That passes for a bulk load until a failure.
    Backlogged,
    /// A bulk load, whose input counts as unread for as long as whole runs of it succeed.
    Bulk,
}

#[derive(Default)]
pub struct Arrivals {
    /// How many bytes the client has sent.
    received: u64,
    /// For each read that has input left to compile, the value of `received` after it, and its time.
    reads: VecDeque<(u64, Instant)>,
    /// No command's time runs from before this.
    floor: Instant,
    /// Nor from before this, which is the time that a pipeline has won only until its next failure.
    loose_floor: Instant,
    /// How many times in a row the oldest command has been served, and when that run began.
    run: usize,
    run_began: Instant,
    /// When it was last polled with no replies left untaken.
    unstalled_at: Instant,
    /// When it was last polled, and how long replies have been left untaken since that last won time.
    polled_at: Instant,
    stalled_for: Duration,
    depth: Depth,
    /// How many times it has been served since the last failure, or since the node last caught up.
    successes: usize,
    /// Whether the pipeline has had a failure, and whether a write without an ID.
    has_failed: bool,
    pub has_write_without_id: bool,
    /// Whether a failure has just come, and how many have taken more than a moment since a whole run succeeded.
    has_new_failure: bool,
    slow_failures: usize,
    /// When the node last read, or the oldest command was last served, or a wait was last charged.
    progressed_at: Instant,
    /// When the oldest command was last served or failed slowly, or the node last caught up.
    served_at: Instant,
    /// Whether a request has just failed while the node was leaving input in the socket.
    has_held_up_input: bool,
    /// The input before this offset has waited this long in the socket, behind requests that failed.
    held_up: Option<(u64, Duration)>,
    /// The input before this offset is stale, and so are the commands that were read by this time.
    stale_bytes: u64,
    stale_until: Option<Instant>,
}

impl Arrivals {
    pub fn note_read(&mut self, bytes: &[u8], now: Instant) {
        self.charge_held_up_input(now);
        let wait = self.held_up.map_or(Duration::ZERO, |(_, wait)| wait);
        self.received += bytes.len() as u64;
        self.reads.push_back((self.received, before(now, wait)));
        let is_socket_empty = bytes.len() < BUFFER_BYTES && bytes.ends_with(b"\r\n");
        self.held_up.take_if(|(end, _)| is_socket_empty || self.received >= *end);
        self.progressed_at = now;
    }

    /// Input has come when all that was read before it has been answered.
    pub fn note_caught_up(&mut self, now: Instant) {
        (self.depth, self.successes, self.has_failed) = (Depth::Short, 0, false);
        (self.stalled_for, self.slow_failures, self.served_at) = (Duration::ZERO, 0, now);
        if now >= self.progressed_at + MOMENT && !self.has_held_up_input {
            (self.held_up, self.has_write_without_id) = (None, false);
        }
    }

    /// Takes the time at which the failures since the last call came.
    pub fn charge_held_up_input(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_new_failure) && now - self.served_at >= MOMENT {
            (self.slow_failures, self.served_at) = (self.slow_failures + 1, now);
        }
        if !std::mem::take(&mut self.has_held_up_input) {
            return;
        }
        let wait = now - std::mem::replace(&mut self.progressed_at, now).max(self.floor);
        if wait >= MOMENT {
            self.held_up.get_or_insert((self.received + SOCKET_BYTES, Duration::ZERO)).1 += wait;
        }
    }

    /// No command ends in the input that is left, so it does not matter when that was read.
    pub fn forget_reads(&mut self) {
        self.reads.clear();
        self.reads.shrink_to(4);
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    /// When the node read the command that ends at this offset. Earlier ones are forgotten.
    pub fn read_at(&mut self, end: u64) -> Instant {
        while self.reads.pop_front_if(|(read_end, _)| *read_end < end).is_some() {}
        self.reads.front().expect("a command ends in some read").1
    }

    /// Where the read ends that was last [asked about](Arrivals::read_at).
    pub fn end_of_read(&self) -> u64 {
        self.reads.front().map_or(0, |read| read.0)
    }

    /// All the input so far is stale.
    pub fn mark_stale(&mut self, now: Instant) {
        (self.stale_bytes, self.stale_until) = (self.received, Some(now));
    }

    /// A command that begins in stale input is stale, however late its end was read.
    pub fn note_command(&mut self, start: u64, read_at: Instant) {
        if start < self.stale_bytes {
            self.stale_until = self.stale_until.max(Some(read_at));
        }
    }

    pub fn is_stale(&self, read_at: Instant) -> bool {
        // mutant: stale_input
        Some(read_at) <= self.stale_until
    }

    /// When the time of a command that was read at `read_at` began to run.
    pub fn begun(&self, read_at: Instant) -> Instant {
        read_at.max(self.floor).max(self.loose_floor)
    }

    /// Takes the time of a poll, and whether the client has left its replies untaken since the last.
    /// That is no fault of its commands. But a large reply or a burst of refusals fills any socket for an
    /// instant, and waits would add up if that gave them their time again. So brief stalls count only
    /// once they make a moment together, and not at all behind a failure. Returns whether this one counts.
    #[inline]
    pub fn note_poll(&mut self, is_client_stalled: bool, now: Instant) -> bool {
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if !is_client_stalled {
            self.unstalled_at = now;
            return false;
        }
        let stall = now - self.unstalled_at;
        self.stalled_for += now - polled_at;
        let counts = stall >= MOMENT || self.stalled_for >= MOMENT && !self.is_failing();
        if counts {
            (self.floor, self.stalled_for) = (now, Duration::ZERO);
        }
        counts
    }

    /// Whether the pipeline has had a failure, and no whole run of successes since.
    fn is_failing(&self) -> bool {
        self.has_failed && self.successes < PROMPT_RUN
    }

    /// A blocking pop has waited until this time by its client's wish, which costs no command any time.
    pub fn renew(&mut self, until: Instant) {
        self.floor = self.floor.max(until);
    }

    pub fn note_depth(&mut self, depth: Depth) {
        self.depth = self.depth.max(depth);
    }

    /// The oldest `count` commands have been served. After a whole run of those, the rest of a bulk load
    /// counts as read when the run began. `is_far_ahead` says that the node holds more input than it
    /// would have read by choice, in which case a single command makes a run, unless a failure has cost time.
    /// After one such failure it wins the next a moment at the head, and after two it wins nothing.
    /// `is_all_seen` says that every command of the input has been looked at.
    pub fn note_served(
        &mut self,
        count: usize,
        is_far_ahead: bool,
        is_all_seen: bool,
        now: Instant,
    ) {
        (self.progressed_at, self.served_at) = (now, now);
        if self.run == 0 {
            self.run_began = now;
        }
        (self.run, self.successes) = (self.run + count, self.successes + count);
        if !self.is_failing() {
            self.slow_failures = 0;
        }
        if self.run >= PROMPT_RUN && self.depth == Depth::Bulk
            || is_far_ahead && self.slow_failures == 0
        {
            (self.floor, self.run) = (self.floor.max(self.run_began), 0);
        } else if self.run >= PROMPT_RUN && self.depth == Depth::Backlogged {
            (self.loose_floor, self.run) = (self.loose_floor.max(self.run_began), 0);
        }
        let needed = match self.has_write_without_id || !is_all_seen {
            // mutant: slow_pipeline_outlasts_its_client
            true => 2 * PROMPT_RUN,
            false if self.has_failed => PROMPT_RUN,
            false => 0,
        };
        let may_recover = is_far_ahead && self.slow_failures == 1;
        if self.depth >= Depth::Long && self.successes >= needed || may_recover {
            // A load that is far ahead is to outlive a prompt refusal, so it keeps what it has won.
            let floor = if is_far_ahead { &mut self.floor } else { &mut self.loose_floor };
            *floor = before(now, REQUEST_TIME - TIME_AT_HEAD).max(*floor);
        }
    }

    /// A request has failed for want of time or of a shard, so those behind it get no extra time.
    /// `is_input_held` says that the node is leaving input in the socket.
    pub fn note_failure(&mut self, is_input_held: bool) {
        (self.run, self.successes, self.has_failed) = (0, 0, true);
        self.has_new_failure = true;
        // mutant: failure_ends_time_at_head
        self.loose_floor = Instant(0);
        self.has_held_up_input |= is_input_held;
    }

    pub fn shrink(&mut self) {
        self.reads.shrink_to_fit();
    }

    pub fn memory(&self) -> usize {
        self.reads.capacity() * size_of::<(u64, Instant)>()
    }
}

fn before(now: Instant, time: Duration) -> Instant {
    Instant(now.0.saturating_sub(time.as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From which millisecond a command's time runs, if the socket is full for so long after each of
    /// the replies before it, which are a second apart.
    fn begun_after(stalls: &[u64]) -> u128 {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let mut arrivals = Arrivals::default();
        for (second, stall) in (1..).zip(stalls) {
            arrivals.note_poll(false, at(1000 * second));
            arrivals.note_poll(true, at(1000 * second + stall));
            arrivals.note_poll(false, at(1000 * second + stall));
        }
        (arrivals.begun(at(0)) - at(0)).as_millis()
    }

    #[test]
    fn large_replies_that_are_taken_at_once_give_those_behind_them_no_time() {
        assert_eq!(begun_after(&[1, 1, 1]), 0);
    }

    /// How long the head of a load has been running, after slow failures that each have so many successes behind.
    fn used_after(runs: &[usize]) -> Duration {
        let (mut arrivals, mut now) = (Arrivals::default(), Instant(0));
        for &successes in runs {
            now = now + REQUEST_TIME;
            arrivals.note_failure(false);
            arrivals.charge_held_up_input(now);
            arrivals.note_served(successes, true, true, now);
        }
        now - arrivals.begun(Instant(0))
    }

    #[test]
    fn a_load_has_a_moment_after_one_slow_failure_but_not_after_two() {
        assert_eq!(used_after(&[1]), REQUEST_TIME - TIME_AT_HEAD);
        assert!(used_after(&[1, 1]) > REQUEST_TIME);
    }

    #[test]
    fn one_wait_is_one_slow_failure_however_many_commands_have_shared_it() {
        let (mut arrivals, now) = (Arrivals::default(), Instant(0) + REQUEST_TIME);
        for _ in 0..2 {
            arrivals.note_failure(false);
            arrivals.charge_held_up_input(now);
        }
        arrivals.note_served(1, true, true, now);
        assert_eq!(now - arrivals.begun(Instant(0)), used_after(&[1]));
    }

    #[test]
    fn a_whole_run_makes_a_load_forget_its_slow_failures() {
        assert_eq!(used_after(&[1, PROMPT_RUN, 1]), used_after(&[1]));
    }

    #[test]
    fn a_prompt_failure_ends_a_long_pipelines_moment_at_the_head() {
        for depth in [Depth::Long, Depth::Backlogged, Depth::Bulk] {
            let (mut arrivals, now) = (Arrivals::default(), Instant(0) + REQUEST_TIME);
            arrivals.note_depth(depth);
            arrivals.note_served(1, false, true, now);
            assert_eq!(now - arrivals.begun(Instant(0)), REQUEST_TIME - TIME_AT_HEAD);
            arrivals.note_failure(false);
            assert_eq!(now - arrivals.begun(Instant(0)), REQUEST_TIME);
        }
    }

    #[test]
    fn a_prompt_failure_takes_back_what_a_backlog_has_won_but_not_what_a_load_has() {
        let used_after_failure = |depth| {
            let (mut arrivals, now) = (Arrivals::default(), Instant(0) + REQUEST_TIME);
            arrivals.note_depth(depth);
            arrivals.note_served(PROMPT_RUN, false, true, now);
            assert_eq!(arrivals.begun(Instant(0)), now);
            arrivals.note_failure(false);
            now - arrivals.begun(Instant(0))
        };
        assert_eq!(used_after_failure(Depth::Backlogged), REQUEST_TIME);
        assert_eq!(used_after_failure(Depth::Bulk), Duration::ZERO);
    }

    #[test]
    fn a_client_that_reads_slowly_costs_its_commands_no_time() {
        assert_eq!(begun_after(&[500]), 1500);
        assert_eq!(begun_after(&[40, 40, 40]), 3040);
    }
}
