//! How much of a turn a worker spends on taking in new requests.
//!
//! Even refusing a request takes time, so clients could keep a worker from all else by sending
//! enough of them. Each turn therefore gives them a share of the time that its other work took:
//! Raft, the shards and the requests that are already under way. What does not fit stays in the
//! sockets, where it costs nothing, and the connections take their turns in rotation.

use std::time::Duration;

use crate::limits::intake::{BEHIND_DELAY, MIN_ALLOWANCE, OTHER_WORK_DIVISOR};

/// The time that this turn may still spend on new requests.
pub struct IntakeBudget {
    allowance: Duration,
    spent: Duration,
    /// For how long every turn has spent all of its allowance.
    exhausted_for: Duration,
}

impl Default for IntakeBudget {
    fn default() -> IntakeBudget {
        IntakeBudget {
            allowance: MIN_ALLOWANCE,
            spent: Duration::ZERO,
            exhausted_for: Duration::ZERO,
        }
    }
}

impl IntakeBudget {
    /// Charges the time that one new request took.
    pub fn spend(&mut self, time: Duration) {
        self.spent += time;
    }

    /// Whether this turn should take no more new requests.
    pub fn is_spent(&self) -> bool {
        self.spent >= self.allowance
    }

    /// Whether requests are piling up unread.
    pub fn is_behind(&self) -> bool {
        self.exhausted_for >= BEHIND_DELAY
    }

    /// Sets the next turn's allowance, given how long this one took in all, and how much of that went
    /// on writing refusals. Those come out of the same share.
    pub fn end_turn(&mut self, length: Duration, refusing: Duration) {
        self.exhausted_for =
            if self.is_spent() { self.exhausted_for + length } else { Duration::ZERO };
        let other_work = length.saturating_sub(std::mem::take(&mut self.spent) + refusing);
        let share = (other_work / OTHER_WORK_DIVISOR).saturating_sub(refusing);
        // Turns vary, and what a long one did not use should not be lost to the short ones after it.
        let smoothed = (self.allowance * 3 + share) / 4;
        self.allowance = smoothed.max(MIN_ALLOWANCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_requests_take_a_third_of_a_busy_worker() {
        let (mut budget, mut intake) = (IntakeBudget::default(), Duration::ZERO);
        let other_work = Duration::from_millis(2);
        for _ in 0..100 {
            intake = Duration::ZERO;
            while !budget.is_spent() {
                budget.spend(Duration::from_micros(10));
                intake += Duration::from_micros(10);
            }
            budget.end_turn(intake + other_work, Duration::ZERO);
        }
        assert!(intake.abs_diff(other_work / 2) <= Duration::from_micros(10), "{intake:?}");
    }
}
