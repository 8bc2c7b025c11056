//! The readings by which ordinary messages time the round trips between nodes, as TCP's timestamps do.

use serde::{Deserialize, Serialize};

/// Its clocks are monotonic ones, in milliseconds, and wrap round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The sender's clock.
    pub sent: u16,
    /// The `sent` of the receiver's latest probe, plus the time since that arrived.
    pub echo: Option<u16>,
    /// That time, in which the two clocks may have drifted apart.
    pub held_ms: u16,
    /// The wait for the sending worker's turns that it reports as pressure.
    pub turn_delay_ms: u16,
    /// How late the sending worker finds its own round trips.
    pub lateness_ms: u16,
}
