//! The runs that a node's disk remembers.

use serde::{Deserialize, Serialize};

use crate::limits::startup_runs::KEPT_RUNS;

/// What a disk knows of its node's runs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunHistory {
    /// The newest last. The map may have recorded any of them without the node's hearing of it.
    pub latest: Vec<u64>,
    /// The last that the map is known to have recorded.
    pub recorded: Option<u64>,
    /// The next run must wait to be recorded. Only a run that has been recorded clears this, so
    /// the files that a move leaves behind cannot escape by learning that their cluster has shrunk.
    pub is_witnessed: bool,
}

impl RunHistory {
    /// The newest run.
    pub fn last(&self) -> Option<u64> {
        self.latest.last().copied()
    }

    pub fn begin(&mut self, run: u64) {
        self.latest.drain(..(self.latest.len() + 1).saturating_sub(KEPT_RUNS));
        self.latest.push(run);
        self.is_witnessed = true;
    }
}
