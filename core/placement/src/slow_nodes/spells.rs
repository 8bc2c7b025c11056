//! The bad spells that a neighbour has lately had under a heavy load.
//!
//! In a bulk load every machine is slow for seconds at a time, while it compacts or its host is busy.
//! At any moment one is far slower than the rest, but its leaders would fare no better elsewhere.

use std::time::Duration;

use tallyport_model::Instant;

use crate::limits::spells::{MEMORY, SPELL_PERIODS};

#[derive(Default)]
pub struct Spells {
    latest: [Duration; SPELL_PERIODS],
    /// The worst spell of the current span of memory, and of the one before.
    worst: [Duration; 2],
    span_began: Instant,
}

impl Spells {
    /// Takes one period's delay.
    pub fn record(&mut self, delay: Duration, now: Instant) {
        if now - self.span_began >= MEMORY {
            let was_recent = now - self.span_began < 2 * MEMORY;
            self.worst = [Duration::ZERO, if was_recent { self.worst[0] } else { Duration::ZERO }];
            self.span_began = now;
        }
        self.latest.rotate_right(1);
        self.latest[0] = delay;
        self.worst[0] = self.worst[0].max(self.latest.into_iter().min().unwrap_or_default());
    }

    fn worst(&self, now: Instant) -> Duration {
        let spans = ((now - self.span_began).as_secs() / MEMORY.as_secs()) as usize;
        self.worst.into_iter().rev().skip(spans).max().unwrap_or_default()
    }
}

/// The delay that a third of these neighbours, and at least two, have had for a spell.
pub fn common<'a>(neighbours: impl Iterator<Item = &'a Spells>, now: Instant) -> Duration {
    let mut worst: Vec<_> = neighbours.map(|spells| spells.worst(now)).collect();
    worst.sort_unstable();
    let count = worst.len().div_ceil(3).max(2);
    worst.into_iter().nth_back(count - 1).unwrap_or_default()
}
