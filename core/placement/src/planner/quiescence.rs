//! Lets a large fleet fall quiet while nothing happens.
//!
//! The planner's work grows with the fleet, and nearly all of it is hearing that all is as it was.
//! So once things have been calm for a while, each answer grants a *rest*, during which that node
//! reports only if it has something new to say. A node that dies in its rest is still missed at
//! once, because its groups' leaders have news. Any news ends every rest, and the fleet is then
//! watched as closely as a small one.

use std::time::Duration;

use tallyport_model::{Instant, NodeId};

use crate::Tuning;

/// Shorter than a link stays open unused.
const MAX_QUIET_PERIOD: Duration = Duration::from_secs(50);
/// A rest of fewer reports than this is not worth having.
const MIN_REPORTS_SKIPPED: u32 = 4;
/// With nothing left to look at, rounds of planning are this many times rarer.
const IDLE_SLOWDOWN: u32 = 20;

pub(super) struct Quiescence {
    since: Instant,
    /// Whether any node may be resting.
    quiet_periods_granted: bool,
    /// How many groups have been looked at for better places during this calm.
    groups_searched: usize,
}

impl Quiescence {
    /// An earlier planner may have granted rests.
    pub fn new(now: Instant) -> Quiescence {
        Quiescence { since: now, quiet_periods_granted: true, groups_searched: 0 }
    }

    pub fn note_change(&mut self, now: Instant) {
        self.since = now;
    }

    fn has_lasted(&self, tuning: &Tuning, now: Instant) -> bool {
        now - self.since >= tuning.quiesce_delay
    }

    /// Rests differ from node to node, so that they do not all end together.
    pub fn grant_quiet_period(
        &mut self,
        node: NodeId,
        nodes: usize,
        tuning: &Tuning,
        now: Instant,
    ) -> Duration {
        let longest = (tuning.quiet_interval_per_node * nodes as u32).min(MAX_QUIET_PERIOD);
        if !self.has_lasted(tuning, now) || longest < tuning.report_interval * MIN_REPORTS_SKIPPED {
            return Duration::ZERO;
        }
        self.quiet_periods_granted = true;
        longest * fastrand::Rng::with_seed(node.0).u32(50..=100) / 100
    }

    /// Whether the nodes must now be told that their rests are over.
    pub fn must_end_quiet_periods(&mut self, tuning: &Tuning, now: Instant) -> bool {
        !self.has_lasted(tuning, now) && std::mem::take(&mut self.quiet_periods_granted)
    }

    /// The time until the next round of planning, after one that looked at some of the groups.
    pub fn next_round_delay(
        &mut self,
        searched: usize,
        groups: usize,
        tuning: &Tuning,
    ) -> Duration {
        self.groups_searched =
            if self.quiet_periods_granted { self.groups_searched + searched } else { 0 };
        tuning.plan_interval * if self.groups_searched > groups { IDLE_SLOWDOWN } else { 1 }
    }
}
