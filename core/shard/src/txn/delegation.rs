//! Delegating a counter to an anchor, so that many transactions can add to it *and read it* at once.
//!
//! A transaction that returns a counter's value, such as a serial number, needs to know which others
//! come before it. On its anchor that is easy, but on a participant it would hold the counter alone
//! for two rounds of consensus. So attempts that wait for one counter and have the same anchor are
//! granted it together, as a *delegation*. While that lasts nobody else can change the counter, and
//! the anchor alone orders its members. The participant tells each what it would read if it came
//! first, and the anchor adds the amounts of the members that it has already committed. Guards and
//! overflow are kept true in any order by escrow.
//!
//! A member depends only on its own anchor, so this adds no way for it to be blocked. Nothing more is
//! logged, either. A participant's new leader treats each inherited member as an exclusive holder.
//! An anchor's new leader does not know the sums, so it refuses the members of any delegation in
//! which its predecessors could have committed one, and they try again.
//!
//! A string that is only [overwritten](overwrites) is delegated in the same way.

pub mod overwrites;

use std::collections::VecDeque;

use tallyport_model::{
    Blob, Clock, HashMap, Instant, Slot, Timestamp,
    consistency::Consistency,
    coverage, integer,
    step::{DelegatedValue, DelegationId, Output},
    verify,
};

use super::{context::TxnContext, intents::Intents};
use crate::{
    Tuning,
    eval::plan::{Plan, RequestIndex, RequestOutputs},
    locks::{Delegation, LockId, LockRequest, LockTable, Mode},
    mvcc::cache::Cache,
};

/// On an anchor: what the committed members of each recent delegation have added.
pub struct DelegatedSums {
    sums: HashMap<DelegationId, i64>,
    /// For a delegated string, what the last of them has set.
    strings: HashMap<DelegationId, Blob>,
    /// When each was first added to, oldest first.
    begun: VecDeque<(Instant, DelegationId)>,
    /// A delegation that is in neither table and began below this may have had commits.
    known_from: Timestamp,
    /// It rises with each member that commits.
    pub commits: u64,
}

impl DelegatedSums {
    /// A member commits above the start of its delegation. So no earlier leader committed any
    /// member of one that began at or above `highest_commit`.
    pub fn new(highest_commit: Timestamp) -> DelegatedSums {
        DelegatedSums {
            sums: HashMap::default(),
            strings: HashMap::default(),
            begun: VecDeque::new(),
            known_from: highest_commit,
            commits: 0,
        }
    }

    /// What a delegated value is if its attempt commits next, unless the sum has been forgotten.
    pub fn true_value(
        &self,
        DelegatedValue { delegation, value, .. }: DelegatedValue,
    ) -> Option<i64> {
        // mutant: delegation_new_leader
        let is_first = || (delegation.began >= self.known_from).then_some(0);
        Some(value.wrapping_add(self.sums.get(&delegation).copied().or_else(is_first)?))
    }

    /// Takes the amounts of an attempt that has committed.
    pub fn add(&mut self, amounts: Vec<(DelegationId, i64)>, now: Instant) {
        for (delegation, amount) in amounts {
            self.commits += 1;
            let sum = self.sums.entry(delegation).or_insert_with(|| {
                self.begun.push_back((now, delegation));
                0
            });
            *sum = sum.wrapping_add(amount);
        }
    }

    /// Forgets the delegations whose members' coordinators have long since given up.
    pub fn sweep(&mut self, now: Instant, tuning: &Tuning) {
        let is_old = |(begun, _): &mut (Instant, _)| *begun + tuning.gc_delay <= now;
        while let Some((_, delegation)) = self.begun.pop_front_if(is_old) {
            self.sums.remove(&delegation);
            self.strings.remove(&delegation);
            self.known_from = self.known_from.max(Timestamp(delegation.began.0.saturating_add(1)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.begun.is_empty()
    }

    /// Checks that each sum will be forgotten exactly once.
    pub fn verify(&self) -> Consistency {
        let are_kept = self
            .begun
            .iter()
            .all(|(_, it)| self.sums.contains_key(it) || self.strings.contains_key(it));
        verify!(
            are_kept && self.begun.len() == self.sums.len() + self.strings.len(),
            "the delegated sums are mislisted"
        );
        Ok(())
    }
}

/// Asks for delegation in place of an exclusive lock, on each counter that others want too.
pub fn prefer_delegation(requests: &mut [LockRequest], locks: &LockTable, cache: &Cache) {
    for request in requests.iter_mut().filter(|request| is_preferred(request, locks, cache)) {
        request.mode = Mode::Delegated;
    }
}

/// Whether [`prefer_delegation`] would change this request.
pub fn is_preferred(request: &LockRequest, locks: &LockTable, cache: &Cache) -> bool {
    request.can_be_delegated()
        && locks.get_inflated(&request.lock).is_some()
        && cache.counter(&request.lock).is_some()
}

/// For an intent that has just been granted its locks: makes it a member of each delegation,
/// beginning one if need be, and makes its outputs relative to them.
pub fn join_delegations(
    anchor: Slot,
    delegated: Vec<DelegatedCounter>,
    outputs: &mut RequestOutputs,
    clock: &Clock,
    ctx: &mut TxnContext,
) {
    for DelegatedCounter { lock, mut amount, outputs: indexes } in delegated {
        let now = ctx.cache.counter(&lock).expect("only an integer is delegated");
        let delegation = delegation_of(&lock, anchor, Some(now), clock, ctx);
        assert_eq!(Some(now), delegation.value(), "only its members change a delegated counter");
        assert!(!indexes.is_empty(), "a member's amount travels with one of its outputs");
        // Some members may have been resolved already, and the anchor counts those too.
        // mutant: delegation_base
        let resolved = delegation.resolved;
        for index in indexes {
            let (value, is_string) = match &outputs[index] {
                Output::Integer(value) => (*value, false),
                Output::String(text) => (integer(text).expect("it is a counter"), true),
                other => unreachable!("a counter gave {other:?}"),
            };
            let (value, amount) = (value.wrapping_sub(resolved), std::mem::take(&mut amount));
            let delegated = DelegatedValue { delegation: delegation.id, value, is_string, amount };
            outputs[index] = Output::Delegated(Box::new(delegated));
        }
    }
}

/// Checks that the members of each delegation have its anchor, and that only they have changed
/// its counter.
pub fn verify_delegations(intents: &Intents, locks: &LockTable, cache: &Cache) -> Consistency {
    for (attempt, intent) in intents.iter() {
        for LockRequest { lock, mode, .. } in &intent.requests {
            let delegation = locks.get(lock).and_then(|it| it.delegation());
            verify!(
                delegation.map(|it| it.anchor)
                    == (*mode == Mode::Delegated).then_some(intent.anchor),
                "{attempt:?} holds {lock:?} in {mode:?}, under {delegation:?}"
            );
            // A field of a large hash may have left the cache.
            if let Some((sum, value)) =
                delegation.and_then(|it| it.value()).zip(cache.counter(lock))
            {
                verify!(value == sum, "{lock:?} is {value} under {delegation:?}");
            }
        }
    }
    Ok(())
}

fn delegation_of(
    id: &LockId,
    anchor: Slot,
    base: Option<i64>,
    clock: &Clock,
    ctx: &mut TxnContext,
) -> Delegation {
    if let Some(delegation) = ctx.locks.get(id).and_then(|lock| lock.delegation()) {
        coverage::reached("an attempt joins a delegation");
        return *delegation;
    }
    *ctx.serial += 1;
    let name = DelegationId { began: clock.reading(), serial: *ctx.serial };
    let delegation = Delegation { id: name, anchor, base, resolved: 0, departed: 1 };
    ctx.locks.delegate(id, delegation);
    delegation
}

/// A counter that a plan is to hold by delegation.
pub struct DelegatedCounter {
    lock: LockId,
    /// All that the plan adds to it.
    amount: i64,
    /// The outputs that return its value.
    outputs: Vec<RequestIndex>,
}

pub fn delegated_counters(plan: &Plan, requests: &[LockRequest]) -> Vec<DelegatedCounter> {
    let mut counters = Vec::new();
    for request in requests {
        if let Some(amount) = request.delegated_amount() {
            counters.push(DelegatedCounter {
                lock: request.lock.clone(),
                amount,
                outputs: Vec::new(),
            });
        }
    }
    if !counters.is_empty() {
        for (index, step, key) in plan.answered_steps() {
            // Requests are in order of key and field.
            let wanted = (key, step.op.field());
            let found =
                counters.binary_search_by(|it| (it.lock.key, it.lock.field.as_ref()).cmp(&wanted));
            if let Ok(found) = found {
                counters[found].outputs.push(index);
            }
        }
    }
    counters
}
