//! How many bytes one request of a backup or a restore may move between nodes.
//!
//! There is no limit until requests fail while no other gets anywhere. That may be a slow link or an
//! outage. The limit rises again with every answer, and so is soon gone after an outage.

use std::time::{Duration, Instant};

const FIRST_BYTES: u32 = 128 << 10;
const LEAST_BYTES: u32 = 4 << 10;
/// A limit that has grown to this is lifted.
const MOST_BYTES: u32 = 32 << 20;
/// Twice the bytes of an answer that came this soon would still come before a coordinator asks again.
const PROMPT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pace {
    pub limit: Option<u32>,
    /// When a request was last answered, or the limit was last lowered.
    changed_at: Option<Instant>,
}

impl Pace {
    pub fn note_answer(&mut self, began: Instant, now: Instant) {
        // A late answer may only have waited for its turn, so it counts for something too.
        let part = if now - began < PROMPT { 1 } else { 32 };
        self.limit = self.limit.map(|it| it + it / part).filter(|&it| it < MOST_BYTES);
        self.changed_at = Some(now);
    }

    pub fn note_failure(&mut self, began: Instant, now: Instant) {
        if self.changed_at.is_none_or(|at| at <= began) {
            let lower = |limit: u32| (limit / 4).clamp(LEAST_BYTES, FIRST_BYTES);
            (self.limit, self.changed_at) =
                (Some(lower(self.limit.unwrap_or(u32::MAX))), Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_falls_only_while_nothing_is_answered_and_is_lifted_after_an_outage() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        pace.note_answer(at(0), at(1));
        pace.note_failure(at(0), at(2));
        assert_eq!(pace.limit, None);
        (0..8).for_each(|_job| pace.note_failure(at(2), at(4)));
        assert_eq!(pace.limit, Some(FIRST_BYTES));
        (4..20).for_each(|second| pace.note_failure(at(second), at(second + 1)));
        assert_eq!(pace.limit, Some(LEAST_BYTES));
        (0..13).for_each(|_| pace.note_answer(at(20), at(20)));
        assert_eq!(pace.limit, None);
    }
}
