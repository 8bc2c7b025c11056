//! The count of frames that a node was to relay and has lately dropped, which `status` shows.

use tallyport_model::Instant;

use crate::limits::DROPS_PERIOD;

#[derive(Default)]
pub(crate) struct Drops {
    /// Those of the last period, and of this one.
    counts: [u64; 2],
    period_began: Instant,
    told: u64,
}

impl Drops {
    pub fn note(&mut self) {
        self.counts[1] += 1;
    }

    /// The recent count, if it is not what this last returned.
    pub fn news(&mut self, now: Instant) -> Option<u64> {
        if now - self.period_began >= DROPS_PERIOD {
            (self.counts, self.period_began) = ([self.counts[1], 0], now);
        }
        let count = self.counts[0] + self.counts[1];
        (std::mem::replace(&mut self.told, count) != count).then_some(count)
    }
}
