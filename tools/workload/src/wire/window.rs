//! How many requests one thread of a sweep keeps in flight.
//!
//! No fixed number suits both a small question that crosses a slow network and a write of 100 KB to
//! a crowded machine. So the window is found as TCP finds its own: it grows while answers are prompt,
//! and shrinks once for each round trip in which one was late or had to be asked for again.

use std::time::{Duration, Instant};

/// This is many round trips on any usable network, and far below a request's deadline in a node.
const LATENCY_TARGET: Duration = Duration::from_millis(400);
const SIZE_MIN: f64 = 4.0;
/// How much each prompt answer adds. At first the window doubles in each round trip.
const SLOW_START_GROWTH: f64 = 1.0;
const GROWTH: f64 = 0.1;
const DECREASE: f64 = 0.7;

pub struct Window {
    size: f64,
    size_max: f64,
    /// Requests that were sent before this say nothing about the present size.
    decreased_at: Option<Instant>,
}

impl Window {
    pub fn new(size_max: usize) -> Window {
        Window { size: SIZE_MIN, size_max: size_max as f64, decreased_at: None }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn note_answer(&mut self, sent_at: Instant, was_resent: bool, now: Instant) {
        if self.decreased_at.is_some_and(|decreased_at| sent_at < decreased_at) {
            return;
        }
        if was_resent || now - sent_at > LATENCY_TARGET {
            self.size = SIZE_MIN.max(self.size * DECREASE);
            self.decreased_at = Some(now);
        } else {
            let growth = if self.decreased_at.is_some() { GROWTH } else { SLOW_START_GROWTH };
            self.size = self.size_max.min(self.size + growth);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 100 round trips to a server that takes `service` for each request.
    fn settled_size(service: Duration) -> usize {
        let (mut window, mut now) = (Window::new(10_000), Instant::now());
        for _ in 0..100 {
            let (sent_at, count) = (now, window.size() as u32);
            now += Duration::from_millis(20) + service * count;
            (0..count).for_each(|_| window.note_answer(sent_at, false, now));
        }
        window.size()
    }

    #[test]
    fn the_window_fills_a_long_link_and_does_not_swamp_a_slow_server() {
        assert_eq!(settled_size(Duration::from_micros(5)), 10_000);
        assert!((25..=45).contains(&settled_size(Duration::from_millis(10))));
    }
}
