//! One worker's processor time, though its turns may be taken by different threads.

use std::{cell::Cell, time::Duration};

/// While the worker has a thread to itself, it is charged that thread's time, less its polling. Otherwise
/// it is charged the length of its turns, since asking the kernel around each would cost too much.
#[derive(Default)]
pub struct CpuAccount {
    /// The thread that it has to itself in this turn, and that thread's time of polling.
    own_thread: Option<(u16, Duration)>,
    total: Cell<Duration>,
    /// The length of its turns since the last reading.
    turns: Cell<Duration>,
    /// The thread's time at the last reading, if the worker has had it to itself ever since.
    reading: Cell<Option<Duration>>,
}

impl CpuAccount {
    pub fn begin_turn(&mut self, own_thread: Option<(u16, Duration)>) {
        if own_thread.map(|it| it.0) != self.own_thread.map(|it| it.0) {
            self.reading.take();
        }
        self.own_thread = own_thread;
    }

    pub fn end_turn(&mut self, length: Duration) {
        *self.turns.get_mut() += length;
    }

    /// The time so far. It is asked during a turn.
    pub fn read(&self, thread_time: impl FnOnce() -> Duration) -> Duration {
        let reading = self.own_thread.map(|(_, polling)| thread_time().saturating_sub(polling));
        let measured = reading.zip(self.reading.replace(reading));
        let turns = self.turns.take();
        let used = measured.map_or(turns, |(now, before)| now.saturating_sub(before));
        self.total.set(self.total.get() + used);
        self.total.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_not_charged_for_its_threads_polling_or_for_other_workers() {
        let (mut account, ms) = (CpuAccount::default(), Duration::from_millis);
        let turns = [(Some((0, 0)), 50), (Some((0, 5)), 62), (None, 500), (Some((1, 0)), 900)];
        let totals = turns.map(|(own_thread, thread_time)| {
            account.begin_turn(own_thread.map(|(thread, polling)| (thread, ms(polling))));
            let total = account.read(|| ms(thread_time));
            account.end_turn(ms(10));
            total.as_millis()
        });
        assert_eq!(totals, [0, 7, 17, 27]);
    }
}
