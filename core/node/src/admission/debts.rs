//! The [debts](Debt) of this node's disk and of its neighbours', by which jobs of low priority are slowed.
//!
//! A follower's disk takes all that its leaders do, and yet no coordinator need ever hear from it. So each
//! frame tells of its sender's own debt, and of the worst that the sender has been told at first hand. What
//! is heard at second hand is not passed on, so no debt outlives the disk that had it.

use tallyport_model::{Debt, Instant, frame::Debts};

use crate::limits::admission_debts::MEMORY;

#[derive(Default)]
pub(crate) struct KnownDebts {
    own: Debt,
    first_hand: Worst,
    second_hand: Worst,
}

/// The worst debt of late, and when it is forgotten.
#[derive(Default)]
struct Worst(Debt, Instant);

impl Worst {
    fn hear(&mut self, debt: Debt, now: Instant) {
        if debt >= self.0 {
            *self = Worst(debt, now + MEMORY);
        }
    }

    #[inline]
    fn at(&mut self, now: Instant) -> Debt {
        if now >= self.1 {
            self.0 = Debt::NONE;
        }
        self.0
    }
}

impl KnownDebts {
    pub fn set_own(&mut self, debt: Debt) {
        self.own = debt;
    }

    /// Takes what a frame says.
    #[cold]
    pub fn hear(&mut self, debts: Debts, now: Instant) {
        self.first_hand.hear(debts.own, now);
        // mutant: debt_of_a_follower
        self.second_hand.hear(debts.heard, now);
    }

    /// The worst that is known at the start of a turn.
    #[inline]
    pub fn worst(&mut self, now: Instant) -> Debt {
        self.own.max(self.first_hand.at(now)).max(self.second_hand.at(now))
    }

    /// What this worker's frames say.
    #[inline]
    pub fn to_tell(&self) -> Debts {
        Debts { own: self.own, heard: self.first_hand.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_followers_debt_reaches_a_coordinator_through_its_leader_and_ends_with_the_followers() {
        let (mut nodes, mut now) = (<[KnownDebts; 3]>::default(), Instant(0));
        let mut after_talking = |nodes: &mut [KnownDebts; 3]| {
            for _ in 0..20 {
                now = now + MEMORY / 5;
                for (from, to) in [(0, 1), (1, 2), (2, 1), (1, 0)] {
                    let debts = nodes[from].to_tell();
                    nodes[to].worst(now);
                    nodes[to].hear(debts, now);
                }
            }
            nodes.each_mut().map(|node| node.worst(now))
        };
        for debt in [Debt(80), Debt(30), Debt::NONE] {
            nodes[0].set_own(debt);
            assert_eq!(after_talking(&mut nodes), [debt; 3]);
        }
    }
}
