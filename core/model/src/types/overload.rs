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
/// A queue that holds a request from each of most connections can hardly grow, and its callers would
/// come straight back if they were refused. It may take this many times as long to serve.
const CLOSED_LOOP_FACTOR: u32 = 5;
/// A shorter queue than this says nothing about who is in it.
const MIN_CALLERS: usize = 64;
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

    /// Lets time pass, given how many requests are waiting now, and how many connections there are.
    pub fn advance(&mut self, length: usize, connections: usize, now: Instant) {
        let elapsed = now - self.interval_began;
        if self.served == 0
            || self.served + self.refused + length.abs_diff(self.length) < MIN_SERVED
        {
            if length == 0 && (elapsed >= MEMORY || self.is_idle()) {
                *self = OverloadDetector { interval_began: now, ..OverloadDetector::default() };
            }
        } else if elapsed >= INTERVAL {
            self.end_interval(length, (connections / 4..=connections).contains(&length), now);
        }
    }

    /// Whether it has nothing to forget, and so need not be told the time.
    pub fn is_idle(&self) -> bool {
        self.score == 0.0 && self.peak == 0
    }

    fn end_interval(&mut self, length: usize, is_closed_loop: bool, now: Instant) {
        let elapsed = now - self.interval_began;
        let (served, refused) =
            (std::mem::take(&mut self.served), std::mem::take(&mut self.refused));
        let (wait, margin) = (elapsed.mul_f32(length as f32 / served as f32), served / 8 + 1);
        let is_bearable =
            is_closed_loop && length >= MIN_CALLERS && wait < TOLERABLE_WAIT * CLOSED_LOOP_FACTOR;
        let has_excess = match self.overloaded_since {
            _ if is_bearable => false,
            Some(_) => refused >= margin || length > self.peak + margin,
            None => length > self.peak + margin,
        };
        self.score = match has_excess {
            true => (self.score + 1.0).min(THRESHOLD + 1.0),
            false => (self.score - 0.5).max(0.0),
        };
        if self.score >= THRESHOLD && wait >= TOLERABLE_WAIT && !is_bearable {
            crate::coverage::reached("a queue is found to be overloaded");
            self.note_overload(now);
        } else if self.score <= 0.0 {
            self.overloaded_since = None;
        }
        self.peak = if wait < TOLERABLE_WAIT { length } else { self.peak.max(length) };
        (self.interval_began, self.length) = (now, length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves 500 requests in each interval. Returns the first in which an overload was found.
    fn first_overload(lengths: &[usize], connections: usize) -> Option<usize> {
        let (mut detector, mut now) = (OverloadDetector::default(), Instant(0));
        lengths.iter().position(|&length| {
            now = now + INTERVAL;
            detector.note_served(500);
            detector.advance(length, connections, now);
            detector.overloaded_since().is_some()
        })
    }

    #[test]
    fn a_surge_is_found_in_three_intervals_and_a_burst_never() {
        assert_eq!(first_overload(&[2000, 4000, 6000, 8000], 0), Some(2));
        assert_eq!(first_overload(&[4000, 8000, 7500, 7000, 7500, 8000], 0), None);
    }

    #[test]
    fn many_callers_who_wait_for_their_replies_are_refused_only_if_the_wait_is_long() {
        let ramp = [1000, 2000, 3000, 4000, 4000];
        assert_eq!((first_overload(&ramp, 4000), first_overload(&ramp, 10)), (None, Some(2)));
        assert!(first_overload(&[4000, 8000, 11_000, 13_500, 16_000], 16_000).is_some());
    }
}
