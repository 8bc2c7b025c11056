//! How often a worker may make a long run of a script.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use crate::{Instant, step::MAX_SCRIPT_WORK};

/// A few times what a unit of work takes, so that long runs leave most of a worker to everything else.
const PAUSE_PER_UNIT: Duration = Duration::from_nanos(30);

/// When a worker may next begin a [long](crate::step::SHORT_SCRIPT_WORK) run. Its shards and its
/// connections hold clones of one, so however many of them have scripts, a turn has one such run.
#[derive(Debug, Clone, Default)]
pub struct ScriptPace(Arc<AtomicU64>);

impl ScriptPace {
    /// The earliest that the next long run may begin.
    pub fn free_at(&self) -> Instant {
        Instant(self.0.load(Relaxed))
    }

    /// A long run that began now has done so much work.
    pub fn note_run(&self, work: u64, now: Instant) {
        self.0.store((now + ScriptPace::pause(work)).0, Relaxed);
    }

    /// The longest runs are spaced four times as widely, so that a request which passes through
    /// several workers seldom meets two.
    pub fn pause(work: u64) -> Duration {
        PAUSE_PER_UNIT * (work * (4 * work / MAX_SCRIPT_WORK).max(1)) as u32
    }
}
