//! Delegating a string to an anchor, so that many transactions can overwrite it at once.
//!
//! Only one of a transaction's hot keys can be on its anchor, and each of the others would be held alone for
//! two rounds. But attempts that only set a string do not depend on each other, and if they have one anchor,
//! that orders them. So they hold the string together, as they can a counter.
//!
//! The anchor tells each commit what the one before it set, which is what history records as replaced.
//! So a participant can apply them in any order, and never makes one wait for another. A commit that is
//! older than the string's version changes only the snapshots between it and the next.

use tallyport_model::{
    Blob, Clock, Instant, Slot, codec, coverage,
    step::{DelegatedWrite, LateWrites, Op, OpRef, Output, Steps, TestRef},
};

use super::{DelegatedSums, delegation_of};
use crate::{
    eval::plan::Plan,
    ids::KeyId,
    locks::{LockRequest, Mode},
    mvcc::header::Value,
    txn::context::TxnContext,
};

/// Each such write adds its key and two values to the Decide, and its key and one value to every Resolve.
const MAX_BYTES: usize = 1024;
const MAX_WRITES: usize = 8;
/// Each of a plan's hot keys is looked for among all of its steps.
const MAX_STEPS: usize = 256;

/// What the plan leaves in this key, if all that it does to the key is to set it unseen.
fn value_set(plan: &Plan, id: KeyId) -> Option<&Blob> {
    let mut last = None;
    for (step, _) in plan.steps_with_keys().filter(|&(_, key)| key == id) {
        match &step.op {
            // mutant: only_blind_sets_are_delegated
            Op::Set { field: None, value } if !step.answered => last = Some(value),
            _ => return None,
        }
    }
    last
}

/// Asks for delegation in place of an exclusive lock, on each hot string that others want too.
pub fn prefer_delegation(
    requests: &mut [LockRequest],
    plan: &Plan,
    now: Instant,
    ctx: &TxnContext,
) {
    let preferred = requests.iter_mut().filter(|request| is_preferred(request, plan, now, ctx));
    preferred.take(MAX_WRITES).for_each(|request| request.mode = Mode::Delegated);
}

/// Whether [`prefer_delegation`] would now change this one of a waiting job's requests.
pub fn would_prefer(
    (request, all): (&LockRequest, &[LockRequest]),
    plan: &Plan,
    now: Instant,
    ctx: &TxnContext,
) -> bool {
    let is_delegable = |it: &&LockRequest| is_delegable(it, plan, now, ctx);
    is_preferred(request, plan, now, ctx)
        && all.iter().filter(is_delegable).take(MAX_WRITES).any(|it| it.lock == request.lock)
}

fn is_preferred(request: &LockRequest, plan: &Plan, now: Instant, ctx: &TxnContext) -> bool {
    request.mode == Mode::Exclusive && is_delegable(request, plan, now, ctx)
}

fn is_delegable(request: &LockRequest, plan: &Plan, now: Instant, ctx: &TxnContext) -> bool {
    let key = &ctx.cache[request.lock.key];
    let fits = |value: &Blob| key.name.len() + value.len() <= MAX_BYTES;
    key.heat.rate(now) >= ctx.tuning.hot
        && ctx.locks.get(&request.lock).is_some()
        // No member may then create the key or end its lifetime, which only the first would do.
        && matches!(&key.value, Value::String(text) if fits(text))
        // mutant: expiring_string_is_not_delegated
        && key.meta.expires.is_none()
        && plan.steps.len() <= MAX_STEPS
        && value_set(plan, request.lock.key).is_some_and(fits)
}

/// The strings that a plan is to hold by delegation, each with the value that it sets.
pub fn delegated_strings(plan: &Plan, requests: &[LockRequest]) -> Vec<(LockRequest, Blob)> {
    let delegated = requests.iter().filter(|request| request.is_delegated_overwrite());
    let with_value = |request: &LockRequest| {
        (request.clone(), value_set(plan, request.lock.key).expect("it only sets it").clone())
    };
    delegated.map(with_value).collect()
}

/// For an intent that has just been granted its locks: makes it a member of each delegation, and returns
/// what its anchor must be told.
pub fn join_delegations(
    anchor: Slot,
    strings: Vec<(LockRequest, Blob)>,
    clock: &Clock,
    ctx: &mut TxnContext,
) -> Vec<Output> {
    let join = |(LockRequest { lock, .. }, value): (LockRequest, Blob)| {
        coverage::reached("a string is delegated to an anchor");
        let delegation = delegation_of(&lock, anchor, None, clock, ctx).id;
        let key = &ctx.cache[lock.key];
        let seen = key.value.text().expect("only a string is delegated").clone();
        let write = DelegatedWrite { delegation, key: key.name.clone(), seen, value };
        Output::Overwrite(Blob::new(&codec::encode(&write)))
    };
    strings.into_iter().map(join).collect()
}

impl DelegatedSums {
    /// What these writes replace if their attempt commits next, unless that has been forgotten.
    pub fn replaced_by(&self, writes: &[DelegatedWrite]) -> Option<LateWrites> {
        let mut guards = Steps::new();
        for DelegatedWrite { delegation, key, seen, .. } in writes {
            // mutant: delegated_string_new_leader
            let first = || (delegation.began >= self.known_from).then_some(seen);
            // mutant: delegated_write_replaces_last
            let test = TestRef::Equal(self.strings.get(delegation).or_else(first)?);
            guards.push(key, OpRef::Guard { field: None, test }, 0, false);
        }
        Some(LateWrites::new(guards.view()))
    }

    /// Takes the writes of an attempt that has committed.
    pub fn overwrite(&mut self, writes: Vec<DelegatedWrite>, now: Instant) {
        for DelegatedWrite { delegation, value, .. } in writes {
            if self.strings.insert(delegation, value).is_none() {
                self.begun.push_back((now, delegation));
            }
        }
    }
}
