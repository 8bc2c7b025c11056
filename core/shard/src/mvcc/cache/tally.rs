//! The change in the number of keys that a split is about to give away.

use tallyport_model::Slot;

/// By how much the number of keys from one slot on has changed.
#[derive(Debug, Clone, Copy)]
pub struct Tally {
    pub from: Slot,
    pub change: i64,
}

impl Tally {
    pub fn note(&mut self, slot: Slot, change: i64) {
        self.change += change * i64::from(slot >= self.from);
    }
}
