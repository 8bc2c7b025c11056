//! What a request may cost its shard, in bytes and in work.
//!
//! The cache and the evaluator measure against these bounds, and [`limits`](crate::limits) acts on
//! the result.

use std::cell::Cell;

use crate::limits::cost::{BUDGET, BYTES_PER_UNIT};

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
