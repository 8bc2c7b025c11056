//! Warm-up: following the log on the owner's behalf, so that it can lead without waiting for the
//! engine.
//!
//! From the moment that a warm-up begins, the owner is given every committed entry, once and in
//! order. If this replica is then elected, the owner already has all that the engine lacks.

use crate::api::Followed;

/// It belongs to the [`Applier`](crate::apply::Applier), and so ends if the rows are replaced.
#[derive(Default)]
pub(crate) struct WarmUp {
    /// These wait only until the owner has read the engine, which it gives up on before long.
    untaken: Vec<Followed>,
    /// The owner has begun to take entries, and can lead on them.
    is_followed: bool,
}

impl WarmUp {
    pub fn push(&mut self, entry: Followed) {
        self.untaken.push(entry);
    }

    pub fn take(&mut self) -> Vec<Followed> {
        self.is_followed = true;
        std::mem::take(&mut self.untaken)
    }

    pub fn is_followed(&self) -> bool {
        self.is_followed
    }
}
