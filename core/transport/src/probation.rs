//! A link that keeps going silent, while its peer is heard through others, earns trust back slowly.
//!
//! The reasons and the figures are in `journal/decisions/lossy-links.md`.

use tallyport_model::Instant;

use crate::limits::{LONG_LAPSE, PROBATION, RELAPSE};

/// A link's recent lapses. A lapse is a silence that was the link's fault and not its peer's.
#[derive(Default)]
pub(crate) struct Probation {
    lapses: u32,
    until: Option<Instant>,
}

impl Probation {
    /// Notes a lapse that has just ended. One that follows no other costs nothing.
    pub fn note_lapse(&mut self, began: Instant, now: Instant) {
        let within = if now - began < LONG_LAPSE { RELAPSE.0 } else { RELAPSE.1 };
        if self.until.is_some_and(|until| began < until + within) {
            self.lapses = self.lapses.saturating_add(1);
            self.until = Some(now + PROBATION.0.saturating_mul(self.lapses).min(PROBATION.1));
        } else {
            (self.lapses, self.until) = (1, Some(now));
        }
    }

    pub fn is_served(&self, now: Instant) -> bool {
        self.until.is_none_or(|until| now >= until)
    }
}
