//! A bound on the work that one shard does for requests in one turn.
//!
//! What a request costs depends on the data, so nobody can tell in advance. One step may copy a
//! megabyte, go through a thousand fields, or undo a hundred thousand changes to reach its snapshot.
//! Thousands of such requests can arrive, or be woken, at once. Each is therefore charged for what it
//! has really done. Once the turn's budget is spent, the rest are deferred to later turns, in order,
//! so that Raft and the worker's other shards go on. They are still refused at their deadlines.
//!
//! The deferred requests have a budget of their own in each turn, so that new ones cannot starve them.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Clock, Instant, coverage};

use crate::{Leader, cost::Cost, mvcc::cache::BlockedRequest};

/// A turn is known by its instant, since the time does not change during one.
#[derive(Default)]
pub struct TurnBudget {
    renewed: Instant,
    /// The last turn in which deferred requests were resumed.
    resumed: Instant,
    deferred: VecDeque<BlockedRequest>,
}

impl TurnBudget {
    /// When [`Leader::resume_deferred`] next has anything to do.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.deferred.is_empty()).then(|| self.resumed + Duration::from_nanos(1))
    }
}

impl Leader {
    /// Whether a request must wait for a later turn. If so, `blocked_request` will be woken as by a load.
    #[inline]
    pub(crate) fn defer_if_over_budget(
        &mut self,
        blocked_request: BlockedRequest,
        now: Instant,
    ) -> bool {
        if self.turn_budget.renewed != now {
            self.renew_budget(now);
        }
        let is_over_budget = self.cache.cost.is_over_budget();
        if is_over_budget {
            coverage::reached("a request is deferred to a later turn");
            self.turn_budget.deferred.push_back(blocked_request);
        }
        is_over_budget
    }

    pub(crate) fn resume_deferred(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if self.turn_budget.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.turn_budget.resumed = now;
        self.renew_budget(now);
        while !self.cache.cost.is_over_budget()
            && let Some(blocked_request) = self.turn_budget.deferred.pop_front()
        {
            self.wake(blocked_request, clock);
        }
        self.admit_loads(clock);
        self.wake_waiters(clock);
    }

    fn renew_budget(&mut self, now: Instant) {
        (self.turn_budget.renewed, self.cache.cost) = (now, Cost::default());
    }
}
