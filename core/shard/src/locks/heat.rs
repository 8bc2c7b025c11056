//! How often a key is wanted in a way that cannot simply be shared.

use std::time::Duration;

use tallyport_model::Instant;

/// Requests are counted over windows of this length.
const WINDOW: Duration = Duration::from_millis(125);

/// One key's requests in the current window and in the one before.
#[derive(Default)]
pub struct Heat {
    window: u32,
    requests: u16,
    requests_before: u16,
}

impl Heat {
    /// Counts one request. Returns its number in this window, and the rate a second.
    pub fn count(&mut self, now: Instant) -> (u16, u32) {
        let window = (now.0 / WINDOW.as_nanos() as u64) as u32;
        if window != self.window {
            let adjacent = window == self.window.wrapping_add(1);
            self.requests_before = if adjacent { self.requests } else { 0 };
            (self.window, self.requests) = (window, 0);
        }
        self.requests = self.requests.saturating_add(1);
        let per_window = u32::from(self.requests.max(self.requests_before));
        (self.requests, per_window * (1000 / WINDOW.as_millis() as u32))
    }
}
