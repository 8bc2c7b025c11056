//! How often a busy worker takes a turn.
//!
//! Waking a thread costs more than serving a read, and much of that is paid by whoever does the
//! waking. So when inputs come thick and fast a worker naps between turns, deaf to all of them, and
//! takes them together. When they are sparse a nap would gather nothing, and it takes none.

use std::time::Duration;

use tallyport_model::Instant;

/// The least time from the start of one turn to the start of the next, while busy.
const STRIDE: Duration = Duration::from_micros(100);
/// A worker is busy while a stride brings it at least this many sockets and pieces of mail.
const WORTH_A_NAP: u32 = 4;
/// Busyness is judged afresh this often.
const WINDOW: Duration = Duration::from_millis(10);
/// A shorter nap would cost more than the wake-up that it might save.
const SHORTEST_NAP: Duration = Duration::from_micros(30);

#[derive(Default)]
pub struct Pace {
    window_began: Instant,
    inputs: u32,
    busy: bool,
}

impl Pace {
    pub fn count(&mut self, inputs: usize) {
        self.inputs = self.inputs.saturating_add(inputs as u32);
    }

    /// How long to nap after a turn.
    pub fn nap(&mut self, began: Instant, ended: Instant) -> Option<Duration> {
        let window = ended - self.window_began;
        if window >= WINDOW {
            self.busy = STRIDE * self.inputs >= window * WORTH_A_NAP;
            (self.window_began, self.inputs) = (ended, 0);
        }
        STRIDE.checked_sub(ended - began).filter(|nap| self.busy && *nap >= SHORTEST_NAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn naps_at_one_input_every(gap: Duration) -> bool {
        let (mut pace, mut now) = (Pace::default(), Instant(0));
        let mut turn = || {
            now = now + gap;
            pace.count(1);
            pace.nap(now, now).is_some()
        };
        (0..10_000).map(|_| turn()).last().unwrap()
    }

    #[test]
    fn only_a_crowd_is_kept_waiting() {
        assert!(naps_at_one_input_every(Duration::from_micros(10)));
        assert!(!naps_at_one_input_every(Duration::from_micros(200)));
    }
}
