//! Finding deadlocks, from who waits for whom in the locks of all shards.
//!
//! A deadlock that a timer ends gives no wrong answer and often no error, so no other check sees it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{GroupId, protocol::Attempt};

use crate::{cluster::Cluster, rng::Time};

/// A waiter, and an attempt that is in its way.
type Wait = (Attempt, Attempt);

#[derive(Default)]
pub struct WaitCycles {
    /// The waits of the last look, and when each was first seen.
    began: BTreeMap<Wait, Time>,
}

impl WaitCycles {
    /// Takes the present waits.
    pub fn look(&mut self, waits: Vec<Wait>, now: Time) {
        let began = |wait| self.began.get(&wait).copied().unwrap_or(now);
        self.began = waits.into_iter().map(|wait| (wait, began(wait))).collect();
    }

    /// The attempts that are in a cycle of this age, or have waited behind it for as long.
    pub fn held_up_for(&self, age: Duration, now: Time) -> BTreeSet<Attempt> {
        let mut old = Vec::from_iter(self.began.iter().filter(|it| now - *it.1 >= age));
        // A wait for one that does not wait is in no cycle. Whatever outlasts that rule leads into one.
        loop {
            let waiters = BTreeSet::from_iter(old.iter().map(|((waiter, _), _)| *waiter));
            let before = old.len();
            old.retain(|((_, blocker), _)| waiters.contains(blocker));
            if old.len() == before {
                return waiters;
            }
        }
    }
}

impl Cluster {
    pub fn lock_waits(&self) -> Vec<Wait> {
        let threads = self.machines.iter().flat_map(|it| &it.process).flat_map(|it| &it.threads);
        let shards = || (0..self.setup.shards).map(GroupId);
        threads.flat_map(|it| shards().flat_map(|shard| it.worker.lock_waits(shard))).collect()
    }
}

#[test]
fn only_waits_that_last_and_close_a_cycle_are_a_deadlock() {
    use tallyport_model::Timestamp;

    use crate::rng::millis;

    let attempt = |number| Attempt { start_ts: Timestamp(number), incarnation: 0 };
    let mut cycles = WaitCycles::default();
    let mut look = |at, waits: &[(u64, u64)]| {
        let waits = waits.iter().map(|&(a, b)| (attempt(a), attempt(b))).collect();
        let now = Time::default() + millis(at);
        cycles.look(waits, now);
        cycles.held_up_for(millis(10), now).len()
    };
    let (chain, cycle) = ([(1, 2), (2, 3)], [(1, 2), (2, 3), (3, 1)]);
    let found = [look(0, &chain), look(20, &cycle), look(25, &chain), look(30, &cycle)];
    assert_eq!((found, look(39, &cycle), look(40, &cycle)), ([0; 4], 0, 3));
}
