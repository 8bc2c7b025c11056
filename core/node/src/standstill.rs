//! When a worker has stood still, as it does while its process is paused.
//!
//! Its turn must then take up the present time, and nobody knows how long its clients' input has waited.

use std::time::Duration;

pub use crate::limits::standstill::{MAX_SLEEP, STANDSTILL};

/// Whether a worker has stood still, if it was away for so long and meant to sleep for at most `sleep`.
#[inline]
pub fn has_stood_still(away: Duration, sleep: Duration) -> bool {
    away >= sleep + STANDSTILL
}
