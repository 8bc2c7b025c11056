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
/// A hundred times what a unit may take, so that endless scripts do not show in the p99 of other requests.
const PAUSE_PER_WASTED_UNIT: Duration = Duration::from_micros(1);

/// When a worker may next begin a [long](crate::step::SHORT_SCRIPT_WORK) run. Its shards and its
/// connections hold clones of one, so however many of them have scripts, a turn has one such run.
#[derive(Debug, Clone, Default)]
pub struct ScriptPace(Arc<FreeAt>);

#[derive(Debug, Default)]
struct FreeAt {
    long: AtomicU64,
    /// For a run that may do [more](crate::step::script_work_for) than [`MAX_SCRIPT_WORK`].
    bulk: AtomicU64,
}

impl ScriptPace {
    /// The earliest that the next long run may begin.
    pub fn free_at(&self) -> Instant {
        Instant(self.0.long.load(Relaxed))
    }

    /// The same for one that may do more than [`MAX_SCRIPT_WORK`].
    pub fn free_for_bulk_at(&self) -> Instant {
        self.free_at().max(Instant(self.0.bulk.load(Relaxed)))
    }

    /// Such a run began now, and has done so much work. Only others of its kind wait long for it.
    pub fn note_bulk_run(&self, work: u64, is_wasted: bool, now: Instant) {
        self.note_run(work.min(MAX_SCRIPT_WORK), now);
        let pause = if is_wasted { PAUSE_PER_WASTED_UNIT } else { 4 * PAUSE_PER_UNIT };
        self.0.bulk.store((now + pause * work as u32).0, Relaxed);
    }

    /// A long run that began now has done so much work.
    pub fn note_run(&self, work: u64, now: Instant) {
        self.0.long.store((now + ScriptPace::pause(work)).0, Relaxed);
    }

    /// The longest runs are spaced four times as widely, so that a request which passes through
    /// several workers seldom meets two.
    pub fn pause(work: u64) -> Duration {
        PAUSE_PER_UNIT * (work * (4 * work / MAX_SCRIPT_WORK).max(1)) as u32
    }
}
