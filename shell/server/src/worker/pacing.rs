//! Pacing: how a worker waits between turns. This is interrupt coalescing, done in user space.
//!
//! A turn has a fixed cost in system calls, and waking a thread costs more than serving a read. So
//! when inputs are frequent a worker pauses between turns, ignores them all, and then takes them
//! together. When they are sparse a pause would gather nothing, and it makes none.
//!
//! A worker that is [pinned](crate::resources::scheduling) to a core of its own waits by
//! polling. Nobody then pays to wake it, and it starts at once. Any other worker sleeps.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::Instant;

use crate::resources::activity::WorkerActivity;

/// The least time from the start of one turn to the start of the next, while busy.
const TURN_INTERVAL: Duration = Duration::from_micros(100);
/// A worker is busy while one such interval brings it at least this many sockets and pieces of mail.
const BUSY_INPUTS: u32 = 4;
/// How often the pacer decides whether the worker is busy.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A shorter sleep would cost more than the wake-up that it might save.
const MIN_PAUSE: Duration = Duration::from_micros(30);
/// A worker that has polled for this long in vain goes to sleep.
const POLL_TIMEOUT: Duration = Duration::from_millis(1);
/// Between two polls the core is left to its other hardware thread, for a microsecond or two.
const SPINS_PER_POLL: u32 = 64;

/// Decides whether one worker pauses after a turn, and whether it waits by polling.
pub struct Pacer {
    activity: Arc<WorkerActivity>,
    window_began: Instant,
    /// The inputs of this window, and the time that its turns took.
    inputs: u32,
    worked: Duration,
    is_busy: bool,
    polls: bool,
    polling_time: Duration,
}

impl Pacer {
    pub fn new(activity: Arc<WorkerActivity>) -> Pacer {
        Pacer {
            activity,
            window_began: Instant(0),
            inputs: 0,
            worked: Duration::ZERO,
            is_busy: false,
            polls: false,
            polling_time: Duration::ZERO,
        }
    }

    pub fn count(&mut self, inputs: usize) {
        self.inputs = self.inputs.saturating_add(inputs as u32);
    }

    pub fn polls(&self) -> bool {
        self.polls
    }

    /// The processor time that has gone on polling, which is no sign of load.
    pub fn polling_time(&self) -> Duration {
        self.polling_time
    }

    /// Pauses after a turn, if that is worth it.
    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        match self.pause_after(began, ended) {
            Some(pause) if self.polls => _ = self.poll(pause, || false),
            Some(pause) => std::thread::sleep(pause),
            None => {}
        }
    }

    /// If this worker polls, tries `has_input` for at most `limit`. Says whether input was found.
    pub fn poll(&mut self, limit: Duration, mut has_input: impl FnMut() -> bool) -> bool {
        if !self.polls || limit.is_zero() {
            return false;
        }
        let (began, mut waited) = (std::time::Instant::now(), Duration::ZERO);
        let found = loop {
            let found = has_input();
            if found || waited >= limit.min(POLL_TIMEOUT) {
                break found;
            }
            (0..SPINS_PER_POLL).for_each(|_| std::hint::spin_loop());
            // One of the disk's readers may be waiting for this core.
            std::thread::yield_now();
            waited = began.elapsed();
        };
        self.polling_time += waited;
        found
    }

    fn pause_after(&mut self, began: Instant, ended: Instant) -> Option<Duration> {
        self.worked += ended - began;
        let window = ended - self.window_began;
        if window >= SAMPLE_INTERVAL {
            self.is_busy = TURN_INTERVAL * self.inputs >= window * BUSY_INPUTS;
            self.polls = self.activity.may_poll.load(Relaxed);
            self.activity.add_working_time(self.worked);
            (self.window_began, self.inputs, self.worked) = (ended, 0, Duration::ZERO);
        }
        TURN_INTERVAL.checked_sub(ended - began).filter(|pause| self.is_busy && *pause >= MIN_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pauses_at_one_input_every(gap: Duration) -> bool {
        let (mut pacer, mut now) = (Pacer::new(Arc::new(WorkerActivity::new(1))), Instant(0));
        let mut turn = || {
            now = now + gap;
            pacer.count(1);
            pacer.pause_after(now, now).is_some()
        };
        (0..10_000).map(|_| turn()).last().unwrap()
    }

    #[test]
    fn a_worker_pauses_only_when_inputs_are_frequent() {
        assert!(pauses_at_one_input_every(Duration::from_micros(10)));
        assert!(!pauses_at_one_input_every(Duration::from_micros(200)));
    }

    #[test]
    fn only_a_pinned_worker_polls_and_it_does_not_poll_for_long() {
        let activity = Arc::new(WorkerActivity::new(1));
        let (mut pacer, for_ever) = (Pacer::new(activity.clone()), Duration::MAX);
        pacer.end_turn(Instant(0), Instant(0) + SAMPLE_INTERVAL);
        assert!(!pacer.poll(for_ever, || unreachable!()));
        activity.may_poll.store(true, Relaxed);
        pacer.end_turn(Instant(0) + SAMPLE_INTERVAL, Instant(0) + 2 * SAMPLE_INTERVAL);
        assert!(pacer.poll(for_ever, || true));
        assert!(!pacer.poll(for_ever, || false));
        assert!(pacer.polling_time() >= POLL_TIMEOUT);
        assert_eq!(activity.working_time(), 2 * SAMPLE_INTERVAL);
    }
}
