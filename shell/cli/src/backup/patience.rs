//! How long a command waits for a cluster or a bucket that does not answer.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

/// How long one shard or a bucket may fail to answer, unless the command runs until it is stopped.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Its clones are stopped together.
#[derive(Clone)]
pub struct Patience {
    /// Whether to wait out an outage of any length.
    pub waits_for_ever: bool,
    stop_at: Arc<OnceLock<Instant>>,
}

/// The command ran out of time after it was told to stop.
#[derive(Debug, thiserror::Error)]
#[error("it was stopped")]
pub struct Stopped;

impl Patience {
    pub fn new(waits_for_ever: bool) -> Patience {
        Patience { waits_for_ever, stop_at: Arc::default() }
    }

    /// Ends every wait after this time. Only the first call counts.
    pub fn stop_after(&self, time: Duration) {
        self.stop_at.get_or_init(|| Instant::now() + time);
    }

    pub fn is_stopping(&self) -> bool {
        self.stop_at.get().is_some()
    }

    pub fn has_run_out(&self) -> bool {
        self.stop_at.get().is_some_and(|at| *at <= Instant::now())
    }
}
