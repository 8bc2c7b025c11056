//! What bounds the log's size.
//!
//! Trimming keeps the log within its budget. Three things can hold that up, and each has a limit.
//!
//! | the log is kept for | until it exceeds its budget by |
//! |---|---|
//! | a follower that is losing ground | three quarters of the budget |
//! | a follower that is gaining, or is taking a copy | half of the disk's room |
//! | this disk, which has yet to flush and purge | one more budget, and replicas then take no entries |

use std::sync::Mutex;

use tallyport_model::disk::{DiskEvent, LogPressure};

use crate::{limits::log_files::TRIM_PERIODS, notifier::Notifier};

/// The pressure on a log of this `size`, beside an engine of that size, on a disk with so much `room`.
pub(crate) fn pressure(size: u64, budget: u64, engine: u64, room: u64) -> LogPressure {
    // At about twice the budget raft-engine starts to copy what is kept, and purges nothing meanwhile.
    let for_laggards = engine.min(budget / 4 * 3);
    match size.saturating_sub(budget) {
        excess if excess > room / 2 => LogPressure::Critical,
        excess if excess > for_laggards => LogPressure::High,
        _ => LogPressure::Low,
    }
}

/// Counts the trim periods that have ended and have yet to be dealt with. It stays locked while a change is
/// announced, so that workers hear the latest.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<u64>);

impl Backlog {
    pub fn add_period(&self, notifier: &Notifier) {
        self.change(notifier, |periods| periods + 1);
    }

    pub fn remove_periods(&self, count: u64, notifier: &Notifier) {
        self.change(notifier, |periods| periods - count);
    }

    fn change(&self, notifier: &Notifier, change: impl FnOnce(u64) -> u64) {
        let mut periods = self.0.lock().expect("not poisoned");
        let was_over = *periods >= TRIM_PERIODS;
        *periods = change(*periods);
        let is_over = *periods >= TRIM_PERIODS;
        notifier.notify((is_over != was_over).then_some(DiskEvent::Backlog { is_over }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_that_is_kept_for_a_lagging_follower_does_not_grow_with_the_engine() {
        let pressure = |size: u64| pressure(size << 28, 1 << 30, 100 << 30, 200 << 30);
        let expected = [LogPressure::Low, LogPressure::High, LogPressure::Critical];
        assert_eq!([7, 8, 408].map(pressure), expected);
    }
}
