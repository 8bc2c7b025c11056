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
        if was_resent || now - sent_at > LATENCY_TARGET {
            self.note_setback(sent_at, now);
        } else if self.is_current(sent_at) {
            let growth = if self.decreased_at.is_some() { GROWTH } else { SLOW_START_GROWTH };
            self.size = self.size_max.min(self.size + growth);
        }
    }

    /// A refusal counts when it comes. If only final answers did, the prompt hosts would keep the
    /// window open while all that it lets in piled up at a slow one.
    pub fn note_setback(&mut self, sent_at: Instant, now: Instant) {
        if self.is_current(sent_at) {
            self.size = SIZE_MIN.max(self.size * DECREASE);
            self.decreased_at = Some(now);
        }
    }

    fn is_current(&self, sent_at: Instant) -> bool {
        self.decreased_at.is_none_or(|decreased_at| sent_at >= decreased_at)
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

    #[test]
    fn one_host_that_keeps_refusing_closes_the_window_though_the_others_are_prompt() {
        let (mut window, mut now) = (Window::new(10_000), Instant::now());
        for round in 0..60 {
            let sent_at = now;
            now += Duration::from_millis(20);
            (0..window.size()).for_each(|_| window.note_answer(sent_at, false, now));
            if round >= 20 {
                window.note_setback(sent_at, now);
            }
        }
        assert_eq!(window.size(), 4);
    }
}
