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

use tallyport_model::{Instant, coverage};

use crate::{cost::Cost, mvcc::cache::BlockedRequest, wait::Wait};

/// A turn is known by its instant, since the time does not change during one.
#[derive(Default)]
pub struct TurnBudget {
    renewed: Instant,
    /// The last turn in which deferred requests were resumed.
    resumed: Instant,
    deferred: VecDeque<BlockedRequest>,
}

impl TurnBudget {
    /// When the deferred requests are next to be [resumed](TurnBudget::begin_round).
    pub fn deadline(&self) -> Option<Instant> {
        (!self.deferred.is_empty()).then(|| self.resumed + Duration::from_nanos(1))
    }

    /// Whether this turn may do no more.
    #[inline]
    pub fn is_spent(&mut self, cost: &mut Cost, now: Instant) -> bool {
        if self.renewed != now {
            self.renew(cost, now);
        }
        cost.is_over_budget()
    }

    /// Keeps a request for a later turn, if it must wait for one.
    #[inline]
    pub fn defer_if_spent(
        &mut self,
        blocked_request: BlockedRequest,
        cost: &mut Cost,
        now: Instant,
    ) -> Result<(), Wait> {
        if self.is_spent(cost, now) {
            coverage::reached("a request is deferred to a later turn");
            self.deferred.push_back(blocked_request);
            return Err(Wait::Turn);
        }
        Ok(())
    }

    /// Whether it is time to [resume](TurnBudget::next_within) the deferred requests.
    pub fn begin_round(&mut self, cost: &mut Cost, now: Instant) -> bool {
        let is_due = self.deadline().is_some_and(|due| due <= now);
        if is_due {
            self.resumed = now;
            self.renew(cost, now);
        }
        is_due
    }

    /// The next request to wake, unless the budget is spent.
    pub fn next_within(&mut self, cost: &Cost) -> Option<BlockedRequest> {
        self.deferred.pop_front_if(|_| !cost.is_over_budget())
    }

    fn renew(&mut self, cost: &mut Cost, now: Instant) {
        (self.renewed, *cost) = (now, Cost::default());
    }
}
