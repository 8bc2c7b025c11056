//! The one test of whether requests are offered faster than they are served.
//!
//! A burst and a fixed number of callers both make a queue that is long. It is waited out, since a
//! refused request only comes back. A queue is *overloaded* only if it keeps reaching new lengths while
//! it is being served, and the overload is over when hardly anybody is being refused.

use std::time::Duration;

use super::time::Instant;

/// The queue is judged this often, or less often if it serves fewer than this many requests meanwhile.
const INTERVAL: Duration = Duration::from_millis(20);
const MIN_SERVED: usize = 4;
/// The score at which an overload begins. A burst may span two intervals, so it takes three.
const THRESHOLD: f32 = 3.0;
/// A queue that takes less than this to serve is not overloaded, however it grows.
pub const TOLERABLE_WAIT: Duration = Duration::from_millis(80);
/// What was learnt about a queue is forgotten when it has been empty for this long.
const MEMORY: Duration = Duration::from_millis(500);

/// Judges one queue, or several together.
#[derive(Debug, Default)]
pub struct OverloadDetector {
    interval_began: Instant,
    /// How many requests have been served in this interval, and how many refused.
    served: usize,
    refused: usize,
    /// The queue's length as this interval began, and the longest since it was last short.
    length: usize,
    peak: usize,
    /// One is added for each interval with an excess, and it fades in the others.
    score: f32,
    overloaded_since: Option<Instant>,
}

impl OverloadDetector {
    /// When the present overload was found, if there is one.
    pub fn overloaded_since(&self) -> Option<Instant> {
        self.overloaded_since
    }

    /// Counts requests that were served while others had to wait.
    pub fn note_served(&mut self, count: usize) {
        self.served += count;
    }

    /// Counts a request that was refused because of the overload.
    pub fn note_refused(&mut self) {
        self.refused += 1;
    }

    /// The queue has been found overloaded in some other way.
    pub fn note_overload(&mut self, now: Instant) {
        self.score = THRESHOLD + 1.0;
        self.overloaded_since.get_or_insert(now);
    }

    /// Lets time pass, given how many requests are waiting now.
    pub fn advance(&mut self, length: usize, now: Instant) {
        let elapsed = now - self.interval_began;
        if self.served == 0
            || self.served + self.refused + length.abs_diff(self.length) < MIN_SERVED
        {
            if length == 0 && (elapsed >= MEMORY || self.is_idle()) {
                *self = OverloadDetector { interval_began: now, ..OverloadDetector::default() };
            }
        } else if elapsed >= INTERVAL {
            self.end_interval(length, elapsed, now);
        }
    }

    /// Whether it has nothing to forget, and so need not be told the time.
    pub fn is_idle(&self) -> bool {
        self.score == 0.0 && self.peak == 0
    }

    fn end_interval(&mut self, length: usize, elapsed: Duration, now: Instant) {
        let (served, refused) =
            (std::mem::take(&mut self.served), std::mem::take(&mut self.refused));
        let (wait, margin) = (elapsed.mul_f32(length as f32 / served as f32), served / 8 + 1);
        let has_excess = match self.overloaded_since {
            Some(_) => refused >= margin || length > self.peak + margin,
            None => length > self.peak + margin,
        };
        self.score = match has_excess {
            true => (self.score + 1.0).min(THRESHOLD + 1.0),
            false => (self.score - 0.5).max(0.0),
        };
        if self.score >= THRESHOLD && wait >= TOLERABLE_WAIT {
            crate::coverage::reached("a queue is found to be overloaded");
            self.note_overload(now);
        } else if self.score <= 0.0 {
            self.overloaded_since = None;
        }
        self.peak = if wait < TOLERABLE_WAIT { length } else { self.peak.max(length) };
        (self.interval_began, self.length) = (now, length);
    }
}
