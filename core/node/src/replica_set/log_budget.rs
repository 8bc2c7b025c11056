//! The memory that one worker's replicas share for their log entries.

use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct LogBudget {
    limit: usize,
    /// What each replica may keep while the budget is spent.
    share: usize,
    used: usize,
}

impl LogBudget {
    pub fn set_limit(&mut self, limit: usize, replicas: usize) {
        (self.limit, self.share) = (limit, limit / replicas.max(1));
    }

    pub fn used(&self) -> usize {
        self.used
    }

    pub fn is_nearly_spent(&self) -> bool {
        self.used > self.limit / 4 * 3
    }

    /// Tells a replica, before it does anything, whether there is memory to spare.
    pub fn constrain(&self, replica: &mut Replica) {
        replica.raft.constrain((self.used > self.limit).then_some(self.share));
    }

    /// Replaces what a replica was last `charged` with what it holds now.
    pub fn recharge(&mut self, charged: &mut usize, bytes: usize) {
        self.used = self.used - std::mem::replace(charged, bytes) + bytes;
    }
}
