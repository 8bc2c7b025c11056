//! Keeps the log's syncs in step with the workers' rounds, while those are spaced.
//!
//! A sync that begins just as a round ends carries that round's appends, and its answers are ready for the
//! next. One that went by a timer would wait half a round longer. See journal/decisions/direct-log.md.

use std::{
    sync::{Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

#[derive(Default)]
pub(crate) struct Beat {
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    /// The least time from the start of one sync to the start of the next.
    interval: Duration,
    /// When the last sync began, while the log waits for a round to end.
    held_since: Option<Instant>,
}

impl Beat {
    pub fn end_round(&self, interval: Duration) {
        let mut state = self.lock();
        state.interval = interval;
        let is_due = state.held_since.take_if(|since| since.elapsed() >= interval).is_some();
        drop(state);
        if is_due {
            self.released.notify_one();
        }
    }

    /// Waits until a sync is due after one that `began` then, and says whether it had to. If no round ends
    /// within a third of the interval more, it waits for none.
    pub fn wait(&self, began: Instant) -> bool {
        let mut state = self.lock();
        let passed = began.elapsed();
        if passed >= state.interval {
            return false;
        }
        state.held_since = Some(began);
        let (limit, is_held) =
            (state.interval * 4 / 3 - passed, |it: &mut State| it.held_since.is_some());
        let waited = self.released.wait_timeout_while(state, limit, is_held);
        waited.expect("not poisoned").0.held_since = None;
        true
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_log_waits_for_no_rounds_that_are_not_spaced_and_not_for_ever_for_any() {
        let beat = Beat::default();
        assert!(!beat.wait(Instant::now()));
        beat.end_round(Duration::from_millis(17));
        let began = Instant::now();
        beat.wait(began);
        assert!(began.elapsed() >= Duration::from_millis(17));
    }

    #[test]
    fn only_the_end_of_a_round_that_is_due_releases_the_log() {
        let beat = Beat::default();
        beat.end_round(HOUR);
        thread::scope(|scope| {
            let log = scope.spawn(|| beat.wait(Instant::now()));
            while beat.lock().held_since.is_none() {
                thread::yield_now();
            }
            beat.end_round(HOUR);
            assert!(beat.lock().held_since.is_some());
            beat.end_round(Duration::ZERO);
            assert!(log.join().unwrap());
        });
    }
}
