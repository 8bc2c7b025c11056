//! When a follower that has been left behind begins its snapshot.
//!
//! A node that could not keep up with its leaders' logs can still less take copies beside them. Each would
//! last for minutes, and its leader would keep the log all that while. So a follower keeps its old rows until its
//! worker has caught up with everything else, unless its group cannot commit without it.

use tallyport_model::Instant;

use crate::{
    context::Context,
    limits::pacing::{NEEDED_AFTER, TRAILING_TTL},
};

#[derive(Default)]
pub(crate) struct SnapshotPacing {
    /// The owner says that its worker has no room for another copy.
    pub is_worker_behind: bool,
    trails_until: Instant,
    /// The first and the latest of a run of offers which said that the group needs this follower.
    needed: Option<(Instant, Instant)>,
}

impl SnapshotPacing {
    /// Notes that the leader has committed through `commit`, now that its append has been taken or declined.
    #[inline]
    pub fn note_append(&mut self, ctx: &Context, commit: u64) {
        if commit > ctx.last_index() + ctx.tuning.proposals_in_flight as u64 {
            self.trails_until = ctx.age + TRAILING_TTL;
        }
    }

    pub fn is_trailing(&self, ctx: &Context) -> bool {
        ctx.age < self.trails_until
    }

    /// Whether to pass over an offer, which says whether the group `is_needed` for a majority.
    pub fn puts_off(&mut self, ctx: &Context, is_needed: bool) -> bool {
        let run = self.needed.filter(|&(_, latest)| ctx.age - latest < NEEDED_AFTER);
        self.needed = is_needed.then(|| (run.map_or(ctx.age, |(first, _)| first), ctx.age));
        // mutant: needed_copy_waits
        self.is_worker_behind && self.needed.is_none_or(|(first, _)| ctx.age - first < NEEDED_AFTER)
    }
}
