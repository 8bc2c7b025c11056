//! Spaces the log's syncs while it is busy, so that each carries more.
//!
//! A sync costs about as much of the processor as ten trades' rows, whatever it carries. A pause gathers
//! nothing unless many appends are arriving, so a quiet log, or one client's, never makes one.
//!
//! The pauses end at multiples of the period by the wall clock. Nodes whose clocks agree then sync together, so
//! a transaction's next round is in time for the next sync on all of them. Nothing depends on their agreeing.
//! journal/decisions/stock-clients.md has the measurements.

use std::time::{Duration, Instant, SystemTime};

use crate::limits::spacing::{BUSY_APPENDS, LEAST_PAUSE, PERIOD, SAMPLE_INTERVAL};

pub(super) struct Spacing {
    sample_began: Instant,
    appends: u32,
    is_busy: bool,
}

impl Spacing {
    pub fn new(now: Instant) -> Spacing {
        Spacing { sample_began: now, appends: 0, is_busy: false }
    }

    /// How long to wait after a write that carried so many appends, and `began` at this `wall` time.
    pub fn pause_after(
        &mut self,
        appends: usize,
        (began, wall): (Instant, SystemTime),
        ended: Instant,
    ) -> Option<Duration> {
        self.appends = self.appends.saturating_add(appends as u32);
        let sampled = ended - self.sample_began;
        if sampled >= SAMPLE_INTERVAL {
            let is_busy = PERIOD * self.appends >= sampled * BUSY_APPENDS;
            *self = Spacing { is_busy, ..Spacing::new(ended) };
        }
        let pause = until_next_write(wall).checked_sub(ended - began);
        pause.filter(|&pause| self.is_busy && pause >= LEAST_PAUSE)
    }
}

/// The time to the multiple of the period that is nearest to one period from now.
fn until_next_write(wall: SystemTime) -> Duration {
    let soonest = wall.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default() + PERIOD / 2;
    PERIOD * 3 / 2 - Duration::from_nanos((soonest.as_nanos() % PERIOD.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a thousand writes, and returns how many were followed by a pause.
    fn pauses(
        log: &mut (Spacing, Instant),
        appends: usize,
        micros: u64,
        idle_micros: u64,
    ) -> usize {
        let (spacing, now) = log;
        let write = |_: &u32| {
            let began = *now + Duration::from_micros(idle_micros);
            let ended = began + Duration::from_micros(micros);
            let pause = spacing.pause_after(appends, (began, SystemTime::UNIX_EPOCH), ended);
            *now = ended + pause.unwrap_or_default();
            pause.is_some()
        };
        (0..1000).filter(write).count()
    }

    #[test]
    fn logs_that_begin_at_different_times_fall_into_step() {
        for began in (0..3000).step_by(7).map(Duration::from_micros) {
            let wait = until_next_write(SystemTime::UNIX_EPOCH + began);
            assert_eq!((began + wait).as_nanos() % PERIOD.as_nanos(), 0);
            assert!(PERIOD / 2 <= wait && wait <= PERIOD * 3 / 2, "{wait:?}");
        }
    }

    #[test]
    fn only_a_busy_log_on_a_quick_disk_pauses_and_it_stops_when_the_load_does() {
        let now = Instant::now();
        let log = &mut (Spacing::new(now), now);
        assert_eq!(pauses(log, 2, 100, 100), 0);
        assert!(pauses(log, 12, 100, 0) > 750);
        assert_eq!(pauses(log, 100, 2000, 0), 0);
        assert_eq!(pauses(log, 1, 100, 1_000_000), 0);
    }
}
