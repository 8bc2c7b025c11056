//! A bound on a worker's requests in flight that needs nobody's report: those that it finishes in a *span* of time.
//!
//! When whole machines are full, work waits for cores, relays and logs, and no one mailbox shows much of
//! that. By Little's law, requests then take no longer than the span on average. Beyond it, more of them
//! add nothing but their age, until all that start die of it.

use tallyport_model::{Instant, coverage};

use crate::limits::admission_span::{
    BUSY, GROWTH, INTERVAL, LEAST_REPLIES, LEAST_REQUESTS, SHRINKING, SLOW_MICROS, SPANS,
};

#[derive(Default)]
pub struct Span {
    /// The replies since the last verdict, those of them that were slow, and when that was.
    replies: u32,
    slow: u32,
    judged: Instant,
    was_behind: bool,
    seconds: Option<f32>,
}

impl Span {
    #[inline(always)]
    pub fn note_replies(&mut self, count: u32, micros: u32) {
        self.replies = self.replies.wrapping_add(count);
        self.slow = self.slow.wrapping_add(count * u32::from(micros >= SLOW_MICROS));
    }

    #[inline]
    pub fn is_bounded(&self) -> bool {
        self.seconds.is_some()
    }

    /// Lets time pass, and returns the bound for a worker that is so `busy` and has just served at this `rate`.
    pub fn advance(&mut self, busy: f32, rate: f32, now: Instant) -> f32 {
        let elapsed = now - self.judged;
        if elapsed >= INTERVAL && self.replies >= LEAST_REPLIES || elapsed >= 5 * INTERVAL {
            let (replies, slow) =
                (std::mem::take(&mut self.replies), std::mem::take(&mut self.slow));
            // mutant: admitted_work_is_bounded
            let is_behind = busy >= BUSY && replies >= LEAST_REPLIES && slow >= replies / 2;
            self.seconds = match self.seconds {
                None if is_behind && self.was_behind => {
                    coverage::reached("a worker that is behind bounds its requests in flight");
                    Some(SPANS.0)
                }
                Some(seconds) if is_behind => Some((seconds * SHRINKING).max(SPANS.0)),
                seconds => seconds.map(|it| it * GROWTH).filter(|&it| it < SPANS.1),
            };
            (self.judged, self.was_behind) = (now, is_behind);
        }
        self.seconds.map_or(f32::INFINITY, |seconds| (rate * seconds).max(LEAST_REQUESTS).round())
    }
}
