//! When a worker has stood still, as it does while its process is paused.
//!
//! Its turn must then take up the present time, and nobody knows how long its clients' input has waited.

use std::time::Duration;

/// A worker that is running looks at its sockets at least this often.
pub const MAX_SLEEP: Duration = Duration::from_secs(1);
/// A worker that is away for so much longer than it may sleep has stood still.
pub const STANDSTILL: Duration = Duration::from_secs(1);

/// Whether a worker has stood still, if it was away for so long and meant to sleep for at most `sleep`.
#[inline]
pub fn has_stood_still(away: Duration, sleep: Duration) -> bool {
    away >= sleep + STANDSTILL
}
