//! What a request may cost its shard, in bytes and in work.
//!
//! The cache and the evaluator measure against these bounds, and [`limits`](crate::limits) acts on
//! the result.

use std::cell::Cell;

use tallyport_model::Threshold;

/// The most that one request may log in one shard, apart from its record and its receipt.
pub const MAX_CHANGE_BYTES: usize = 32 << 20;
/// The most that one shard returns for one request, so that the reply fits in a message.
pub const MAX_OUTPUT_BYTES: usize = 32 << 20;
/// One record of history keeps no more old values than this. A few bytes of request can delete any amount.
pub const MAX_OLD_VALUE_BYTES: Threshold = Threshold::new(4 << 20, 120);
/// In units of [`Cost`]. It takes some tens of milliseconds, which ordinary traffic never comes near.
const BUDGET: Threshold = Threshold::new(100_000, 24);
/// Copying this much into fresh memory takes about as long as a step.
const BYTES_PER_UNIT: usize = 256;

/// The work done since the budget was last renewed. A step, a field that a step goes through and a
/// change that a snapshot undoes each count as one.
#[derive(Default)]
pub struct Cost(Cell<usize>);

impl Cost {
    #[inline]
    pub fn charge(&self, units: usize, bytes: usize) {
        self.0.update(|cost| cost.saturating_add(units).saturating_add(bytes / BYTES_PER_UNIT));
    }

    /// Adds the work that was done on another cache.
    pub fn include(&self, other: &Cost) {
        self.charge(other.0.get(), 0);
    }

    pub fn units(&self) -> usize {
        self.0.get()
    }

    #[inline]
    pub fn is_over_budget(&self) -> bool {
        // mutant: turn_budget
        self.0.get() >= BUDGET.get()
    }
}
