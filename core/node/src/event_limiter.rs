//! Bounds the rate of a worker's events, so that no fault or workload can flood the log.
//!
//! Each kind has an allowance for each window of time. What exceeds it is counted, and reported as
//! one [`Event::Suppressed`] when the window ends.

use tallyport_model::{
    Instant,
    event::{Event, Kind},
};

use crate::limits::event_limiter::{GROUP_EVENTS_PER_WINDOW, OTHER_EVENTS_PER_WINDOW, WINDOW};

#[derive(Default)]
pub(crate) struct EventLimiter {
    /// When the current window ends. There is none while nothing happens.
    window_ends: Option<Instant>,
    /// How many events of each kind this window has seen.
    counts: [Option<(Kind, u64)>; Kind::COUNT],
}

impl EventLimiter {
    /// Whether an event of this kind may be emitted.
    pub fn admit(&mut self, kind: Kind, now: Instant) -> bool {
        self.window_ends.get_or_insert(now + WINDOW);
        let (_, count) = self.counts[kind as usize].get_or_insert((kind, 0));
        *count += 1;
        *count <= allowance(kind)
    }

    /// Ends the window if its time is up, and says what it left out.
    pub fn end_window_if_due(&mut self, now: Instant, mut emit: impl FnMut(Event)) {
        if self.window_ends.take_if(|ends| *ends <= now).is_none() {
            return;
        }
        for (kind, count) in std::mem::take(&mut self.counts).into_iter().flatten() {
            if count > allowance(kind) {
                emit(Event::Suppressed { kind, count: count - allowance(kind) });
            }
        }
    }
}

fn allowance(kind: Kind) -> u64 {
    match kind {
        Kind::Election | Kind::Transfer | Kind::Move => GROUP_EVENTS_PER_WINDOW,
        Kind::Shedding | Kind::HotKey | Kind::Link | Kind::OldDisk | Kind::SlowNode => {
            OTHER_EVENTS_PER_WINDOW
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_one_kind_is_counted_and_hides_no_other() {
        let (mut limiter, start) = (EventLimiter::default(), Instant(0));
        let admitted = (0..1000).filter(|_| limiter.admit(Kind::HotKey, start)).count();
        assert_eq!(admitted, 10);
        assert!(limiter.admit(Kind::SlowNode, start));

        let mut reported = Vec::new();
        limiter.end_window_if_due(start + WINDOW / 2, |event| reported.push(event));
        assert!(!limiter.admit(Kind::HotKey, start + WINDOW / 2));
        limiter.end_window_if_due(start + WINDOW, |event| reported.push(event));
        assert_eq!(reported, [Event::Suppressed { kind: Kind::HotKey, count: 991 }]);
        assert!(limiter.admit(Kind::HotKey, start + WINDOW));
    }
}
