//! How long a worker's work waits, by which the planner places leaders.
//!
//! An input that comes during a turn waits for the next, so the wait is the length of the turn that is
//! under way at a random moment. The thread's processor time divides that into the worker's own work and
//! the time for which it was denied a core. A timer that is late between turns was denied one too.

use std::time::Duration;

use tallyport_model::health::{NodeMetrics, Waits};
use tallyport_placement::slow_nodes::ACTIVE_LOG_RATE;

use crate::limits::wait_meter::{STARVED_PERCENT, WAIT_WHEN_FULL};

/// What waits outside a turn, as that ends.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnWaits {
    /// The queueing that the worker's round trips meet.
    pub links: Duration,
    /// The wait of the oldest message that no turn has had room for.
    pub backlog: Duration,
    /// Whether the worker's own pressure keeps more requests waiting than it can serve.
    pub is_full: bool,
}

/// Adds up one worker's turns over an interval.
#[derive(Default)]
pub(crate) struct WaitMeter {
    /// The sum of the turns' seconds, and the sum of their squares.
    turns: (f64, f64),
    /// How late the timed wake-ups were in all, and how many there were.
    wake_ups: (Duration, u32),
    links: Duration,
    /// The length of the turns in which the worker was full.
    full: Duration,
    /// The longest wait in the backlog.
    backlog: Duration,
    /// What the last interval measured.
    last: Waits,
    /// The mean of the last two, which span the time between two reports to the planner.
    waits: Waits,
}

impl WaitMeter {
    #[inline]
    pub fn note_turn(
        &mut self,
        length: Duration,
        TurnWaits { links, backlog, is_full }: TurnWaits,
    ) {
        if is_full || backlog > length {
            self.full += length;
            self.backlog = self.backlog.max(backlog);
        }
        let seconds = length.as_secs_f64();
        self.turns = (self.turns.0 + seconds, self.turns.1 + seconds * seconds);
        self.links = links;
    }

    pub fn note_wake_up(&mut self, lateness: Duration) {
        self.wake_ups = (self.wake_ups.0 + lateness, self.wake_ups.1 + 1);
    }

    /// Ends an interval of this `length`, in which the thread `ran` for so long. A worker that had no
    /// work has nothing that waits. Returns how long its inputs waited, if it was starved.
    pub fn end_interval(
        &mut self,
        length: Duration,
        ran: Duration,
        metrics: &NodeMetrics,
    ) -> Duration {
        let has_work = metrics.serving || metrics.log_rate >= ACTIVE_LOG_RATE;
        let WaitMeter { turns: (sum, squares), wake_ups, links, full, backlog, last, .. } =
            std::mem::take(self);
        if has_work && sum > 0.0 {
            let length = length.as_secs_f64().max(sum);
            let turn = Duration::from_secs_f64(squares / length);
            let work = turn.mul_f64((ran.as_secs_f64() / sum).min(1.0));
            self.last = Waits {
                work: work.into(),
                core: (turn.saturating_sub(work) + wake_ups.0 / wake_ups.1.max(1)).into(),
                disk: metrics.sync.unwrap_or_default(),
                links: links.into(),
                admission: WAIT_WHEN_FULL.mul_f64(full.as_secs_f64() / length).into(),
                busy_percent: (100.0 * sum / length) as u8,
                log_rate: metrics.log_rate,
            };
            self.waits = self.last.midpoint(last);
            if self.last.denied_percent() >= STARVED_PERCENT {
                return turn.max(backlog);
            }
        }
        Duration::ZERO
    }

    /// Whether the worker was full for a quarter of the last interval.
    pub fn was_full(&self) -> bool {
        self.last.admission.get() >= WAIT_WHEN_FULL / 4
    }

    pub fn waits(&self) -> Waits {
        self.waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// The waits for its own work and for a core, in whole milliseconds, and how busy the worker is, if
    /// every 200 ms have these turns.
    fn measure(turns: &[u64], ran: u64, late: u64, has_work: bool) -> (u64, u64, u8) {
        let mut meter = WaitMeter::default();
        for _ in 0..2 {
            turns.iter().for_each(|&length| meter.note_turn(ms(length), TurnWaits::default()));
            meter.note_wake_up(ms(late));
            let metrics = NodeMetrics { serving: has_work, ..NodeMetrics::default() };
            meter.end_interval(ms(200), ms(ran), &metrics);
        }
        let Waits { work, core, busy_percent, .. } = meter.waits();
        let [work, core] = [work, core].map(|it| (it.get().as_secs_f64() * 1e3).round() as u64);
        (work, core, busy_percent)
    }

    #[test]
    fn a_long_turn_is_a_wait_for_a_core_as_far_as_the_thread_did_not_run() {
        assert_eq!(measure(&[25; 8], 200, 0, true), (25, 0, 100));
        assert_eq!(measure(&[25; 8], 40, 0, true), (5, 20, 100));
        assert_eq!(measure(&[25; 2], 60, 7, true), (6, 7, 25));
    }

    #[test]
    fn one_long_turn_is_not_hidden_by_many_short_ones() {
        assert_eq!(measure(&[[1; 25].as_slice(), &[100]].concat(), 125, 0, true), (50, 0, 62));
    }

    #[test]
    fn a_backlog_makes_a_worker_full_and_with_half_a_core_starved() {
        for (ran, starved) in [(200, 0), (100, 300)] {
            let mut meter = WaitMeter::default();
            let waits = TurnWaits { backlog: ms(300), ..TurnWaits::default() };
            (0..4).for_each(|_| meter.note_turn(ms(50), waits));
            let metrics = NodeMetrics { serving: true, ..NodeMetrics::default() };
            assert_eq!(meter.end_interval(ms(200), ms(ran), &metrics), ms(starved));
            assert_eq!(meter.last.admission.get(), WAIT_WHEN_FULL);
        }
    }

    #[test]
    fn a_worker_without_work_has_no_waits() {
        assert_eq!(measure(&[25; 8], 40, 7, false), (0, 0, 0));
    }
}
