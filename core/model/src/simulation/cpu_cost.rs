//! Counts of the work that a thread does, which the simulator turns into time.
//!
//! The simulator can see inputs and effects for itself. What it cannot see is a loop inside a turn,
//! so **a loop whose length grows with a backlog must count its iterations here**. Counting has no
//! effect on what the core does next, and nothing reads the counts in a real server.

use std::cell::Cell;

/// A kind of work that the simulator charges time for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CpuCost {
    /// A step is evaluated against a key.
    Step,
    /// A shard tries a read or a write, for the first time or after a wait.
    ShardAttempt,
    /// A coordinator polls a request in flight.
    CoordinatorPoll,
    /// A waiter, a holder or a queued request is looked at.
    EntryVisited,
}

impl CpuCost {
    /// Every kind.
    pub const ALL: [CpuCost; 4] =
        [CpuCost::Step, CpuCost::ShardAttempt, CpuCost::CoordinatorPoll, CpuCost::EntryVisited];

    /// Notes that this work was done once.
    #[inline]
    pub fn count(self) {
        self.count_many(1);
    }

    /// Notes that this work was done so many times.
    #[inline]
    pub fn count_many(self, times: usize) {
        DONE.with(|done| done[self as usize].update(|count| count.wrapping_add(times as u64)));
    }

    /// How often this thread has done this work since it last asked.
    pub fn take(self) -> u64 {
        DONE.with(|done| done[self as usize].take())
    }
}

thread_local! {
    static DONE: [Cell<u64>; CpuCost::ALL.len()] = const { [const { Cell::new(0) }; CpuCost::ALL.len()] };
}
