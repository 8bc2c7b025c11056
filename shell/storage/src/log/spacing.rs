//! Spaces the log's syncs while it is busy, so that each carries more.
//!
//! A sync costs about as much of the processor as ten trades' rows, whatever it carries. A pause gathers
//! nothing unless many appends are arriving, so a quiet log, or one client's, never makes one.
//! journal/decisions/sealed-chunks.md has the measurements.

use std::time::{Duration, Instant};

/// The least time from the start of one write to the start of the next, while the log is busy.
const PERIOD: Duration = Duration::from_micros(500);
/// The log is busy while one period brings at least this many appends.
const BUSY_APPENDS: u32 = 8;
/// How often that is decided.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter sleep would cost more than it might save.
const LEAST_PAUSE: Duration = Duration::from_micros(50);

pub(super) struct Spacing {
    sample_began: Instant,
    appends: u32,
    is_busy: bool,
}

impl Spacing {
    pub fn new(now: Instant) -> Spacing {
        Spacing { sample_began: now, appends: 0, is_busy: false }
    }

    /// How long to wait after a write that carried so many appends.
    pub fn pause_after(
        &mut self,
        appends: usize,
        began: Instant,
        ended: Instant,
    ) -> Option<Duration> {
        self.appends = self.appends.saturating_add(appends as u32);
        let sampled = ended - self.sample_began;
        if sampled >= SAMPLE_INTERVAL {
            let is_busy = PERIOD * self.appends >= sampled * BUSY_APPENDS;
            *self = Spacing { is_busy, ..Spacing::new(ended) };
        }
        PERIOD.checked_sub(ended - began).filter(|&pause| self.is_busy && pause >= LEAST_PAUSE)
    }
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
            let pause = spacing.pause_after(appends, began, ended);
            *now = ended + pause.unwrap_or_default();
            pause.is_some()
        };
        (0..1000).filter(write).count()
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
