//! Quiescence: fewer reports in a large cluster while nothing happens.
//!
//! The planner's work grows with the cluster, and nearly all of it is hearing that nothing has
//! changed. So after `quiesce_delay` without a change, each answer grants a *quiet period*, during
//! which that node reports only if it has something new to say. A node that dies in its quiet
//! period is still missed at once, because its groups' leaders report the change. Any change ends
//! every quiet period, and the cluster is then watched as closely as a small one.

use std::time::Duration;

use tallyport_model::{Instant, NodeId};

use crate::{
    Tuning,
    limits::quiescence::{IDLE_SLOWDOWN, MAX_QUIET_PERIOD, MIN_REPORTS_SKIPPED},
};

pub(super) struct Quiescence {
    /// When something last changed.
    since: Instant,
    /// Whether any node may be in a quiet period.
    quiet_periods_granted: bool,
    /// How many groups rebalancing has looked at since quiet periods were granted.
    groups_searched: usize,
}

impl Quiescence {
    /// An earlier planner may have granted quiet periods.
    pub fn new(now: Instant) -> Quiescence {
        Quiescence { since: now, quiet_periods_granted: true, groups_searched: 0 }
    }

    pub fn note_change(&mut self, now: Instant) {
        self.since = now;
    }

    fn has_lasted(&self, tuning: &Tuning, now: Instant) -> bool {
        now - self.since >= tuning.quiesce_delay
    }

    /// The periods differ from node to node, so that they do not all end together.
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

    /// Whether the nodes must now be told that their quiet periods are over.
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
