//! Refusing a waiting transaction as soon as one of its guards is false.
//!
//! A transaction may wait long for contended keys, only to fail on a guard that was false all along.
//! So its guards are tried by a read that waits for no lock. A guard that fails in a read fails the
//! transaction, which is then ordered at the moment of that read. A guard that passes proves nothing,
//! and is tried again when the transaction runs.
//!
//! A transaction that waits in a shard is checked at once, and then each time that its age has doubled.
//! Those that queue for admission are far more numerous, and are checked only on evidence of a race:
//! when a guard on one key is found to be false, so are the queued guards on that key, most likely.
//! Those that are the same guard need no read of their own, if their transactions came before the one that
//! was checked. The read then began after they did, so they too can be ordered at its moment.
//!
//! Among many coordinators, each has too few racers to get that evidence. So those that queue to
//! overwrite a key, which serves only one at a time, are also checked as they grow older.
//! Checks without evidence pause while a worker is overloaded, since admission control does not see them.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tallyport_model::{
    HashSet, Instant,
    step::{OutputRef, OutputsRef, Reason, Step, StepError, Steps, StepsRef},
};

use crate::{
    key_hints::KeyHash,
    limits::{CHECK_PAUSE, LOST_KEYS, PROBE_INTERVAL, WASTED_IN_A_BURST, WASTED_PER_SECOND},
};

/// The transactions that are queued for hot keys, by the keys that they guard.
#[derive(Default)]
pub struct Racers {
    /// Each call has its serial number before its index, so the newest is last.
    calls: BTreeSet<(KeyHash, u64, usize)>,
    /// The calls that are checked without evidence, by when they next are.
    pub checks_due: BTreeSet<(Instant, usize)>,
    /// The keys on which guards have lately failed, the latest last.
    lost: VecDeque<KeyHash>,
    /// The keys that a transaction which has just committed had guarded.
    pub may_be_won: Vec<KeyHash>,
    next_probe: Instant,
}

impl Racers {
    pub fn insert(&mut self, key: KeyHash, serial: u64, call: usize) {
        self.calls.insert((key, serial, call));
    }

    pub fn remove(&mut self, key: KeyHash, serial: u64, call: usize) {
        self.calls.remove(&(key, serial, call));
    }

    /// Takes out one of the calls that guard this key.
    pub fn pop(&mut self, key: KeyHash) -> Option<usize> {
        let &(_, serial, call) = self.guarding(key).next()?;
        self.remove(key, serial, call);
        Some(call)
    }

    /// The call to check first, since a false guard of its own fails all that came before it.
    pub fn newest(&self, key: KeyHash) -> Option<usize> {
        self.guarding(key).next_back().map(|&(.., call)| call)
    }

    fn guarding(&self, key: KeyHash) -> impl DoubleEndedIterator<Item = &(KeyHash, u64, usize)> {
        self.calls.range((key, 0, 0)..=(key, u64::MAX, usize::MAX))
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Whether to look for a race of which there is no sign yet.
    pub fn may_probe(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_probe;
        if is_due {
            self.next_probe = now + PROBE_INTERVAL;
        }
        is_due
    }

    pub fn note_lost(&mut self, key: KeyHash) {
        if !self.is_lost(key) {
            self.lost.drain(..(self.lost.len() + 1).saturating_sub(LOST_KEYS));
            self.lost.push_back(key);
        }
    }

    pub fn is_lost(&self, key: KeyHash) -> bool {
        self.lost.contains(&key)
    }
}

/// A token bucket that bounds the checks that are made without evidence.
#[derive(Default)]
pub struct CheckBudget {
    /// When the bucket will be full again.
    full_at: Instant,
}

impl CheckBudget {
    const COST: Duration = Duration::from_nanos(1_000_000_000 / WASTED_PER_SECOND as u64);

    /// A shard's worker is overloaded. The budgets of many coordinators add up to more than it can check.
    pub fn pause(&mut self, now: Instant) {
        self.full_at = now + CheckBudget::COST * WASTED_IN_A_BURST + CHECK_PAUSE;
    }

    /// A check has found a race that is over, and so was not wasted.
    pub fn refund(&mut self) {
        self.full_at.0 = self.full_at.0.saturating_sub(CheckBudget::COST.as_nanos() as u64);
    }

    pub fn try_spend(&mut self, now: Instant) -> bool {
        let is_affordable = self.full_at - now < CheckBudget::COST * WASTED_IN_A_BURST;
        if is_affordable {
            self.full_at = self.full_at.max(now) + CheckBudget::COST;
        }
        is_affordable
    }
}

/// The guards and watches among one shard's steps that no earlier step can affect, as a read.
pub fn conditions(steps: StepsRef) -> Steps {
    let (mut written, mut conditions) = (HashSet::default(), Steps::new());
    for step in steps {
        if step.writes() {
            written.insert(step.key());
            // mutant: guard_check_order
        } else if step.is_condition() && !written.contains(step.key()) {
            conditions.push_step(&Step { answered: true, ..step.to_step() });
        }
    }
    conditions
}

/// The first of a shard's [`conditions`] that a read found to be false.
pub fn first_failure(steps: StepsRef, outputs: OutputsRef) -> Option<(Step, StepError)> {
    let (index, reason) = outputs.iter().enumerate().find_map(|(index, output)| match output {
        OutputRef::Failed(reason @ (Reason::Guard | Reason::Watch)) => Some((index, reason)),
        _ => None,
    })?;
    let condition = conditions(steps).iter().nth(index)?.to_step();
    let error = StepError { reason, position: condition.position };
    Some((condition, error))
}
