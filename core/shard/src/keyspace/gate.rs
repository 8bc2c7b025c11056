//! A lock on a whole shard, for a transaction that counts, lists or deletes all of its keys.
//!
//! The lock table cannot protect a key that nobody has named, and a lock that every trade had to share
//! would slow them all. So such a transaction *closes the gate* instead. Every other write is then
//! refused as busy, gives up its locks on other shards, and is tried again by its coordinator. The
//! transaction runs once the shard's intents have ended, and the gate opens when it has ended too.
//!
//! Nobody waits at a closed gate, so it is part of no deadlock. Of two transactions that want it, the
//! older waits and the younger is refused, as in wait-die.
//!
//! An intent may never end, if its anchor is lost. But its attempt can commit only at a timestamp within
//! [`Tuning::max_attempt_age`] of its start. Once this shard's clock has passed that, every write here is
//! ordered after the attempt, and cannot change what it saw. So the gate then opens, and the intent keeps
//! only the locks of the keys that it names.

use tallyport_model::{
    Clock, coverage,
    protocol::{Attempt, Refusal},
    step::Step,
};

use crate::{
    Tuning,
    locks::{HolderStatus, Owner},
    txn::intents::{Intent, Intents},
};

/// The jobs and intents that have closed the gate. Those that have ended are dropped when it is next
/// approached.
#[derive(Default)]
pub struct Gate(Vec<Keeper>);

struct Keeper {
    owner: Owner,
    /// Its steps until it has the shard to itself. Only then is it known which keys they will name.
    steps: Option<Vec<Step>>,
}

/// What a job is to do at the gate.
pub enum Passage {
    Pass,
    /// It has the shard to itself, and these are its steps.
    Enter(Vec<Step>),
    /// It waits for the shard's intents to end.
    Wait,
    Refuse(Refusal),
}

impl Gate {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.0.is_empty()
    }

    /// Closes it for a job that has these steps, or for an inherited intent.
    pub fn close(&mut self, owner: Owner, steps: Option<Vec<Step>>) {
        self.0.retain(|keeper| keeper.owner != owner);
        self.0.push(Keeper { owner, steps });
    }

    /// Lets go of the intents that can no longer commit above this clock.
    pub fn open_if_overdue(&mut self, intents: &Intents, tuning: &Tuning, clock: &Clock) {
        self.0.retain(|Keeper { owner: Owner { attempt, .. }, .. }| {
            // mutant: gate_opens_too_soon
            let is_overdue = tuning.is_overdue(*attempt, clock) && intents.contains(attempt);
            if is_overdue {
                coverage::reached("a gate opens although its transaction is in doubt");
            }
            !is_overdue
        });
    }

    /// Whether an intent has counted the keys, so that not even an expiry may change them.
    pub fn is_held(&self, intents: &Intents) -> bool {
        self.0.iter().any(|keeper| intents.contains(&keeper.owner.attempt))
    }

    /// What a write is told while it is closed.
    pub fn refusal(&self, intents: &Intents) -> Refusal {
        let mut held = self.0.iter().filter_map(|keeper| intents.get(&keeper.owner.attempt));
        if held.any(is_stuck) { Refusal::Blocked } else { Refusal::Busy }
    }

    /// `is_parked` says whether another attempt still has a job here.
    pub fn approach(
        &mut self,
        owner: Owner,
        has_steps: bool,
        is_parked: impl Fn(Attempt) -> bool,
        intents: &mut Intents,
    ) -> Passage {
        let is_live = |it: Owner| is_parked(it.attempt) || intents.contains(&it.attempt);
        self.0.retain(|keeper| keeper.owner == owner || is_live(keeper.owner));
        let own = self.0.iter().position(|keeper| keeper.owner == owner);
        // mutant: gate_refuses
        if own.is_none() && (self.is_open() || !has_steps) {
            return Passage::Pass;
        }
        let Some(own) = own.filter(|_| self.0.iter().all(|keeper| keeper.owner >= owner)) else {
            coverage::reached("a write meets a closed gate");
            return Passage::Refuse(self.refusal(intents));
        };
        // mutant: gate_drains
        if intents.is_empty() {
            return self.0[own].steps.take().map_or(Passage::Pass, Passage::Enter);
        }
        coverage::reached("a transaction on all keys waits for intents to end");
        intents.await_each(|_| true).for_each(drop);
        if intents.values().any(is_stuck) {
            Passage::Refuse(Refusal::Blocked)
        } else {
            Passage::Wait
        }
    }
}

fn is_stuck(intent: &Intent) -> bool {
    intent.holder.status >= HolderStatus::Stuck
}
