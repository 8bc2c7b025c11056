//! Delegating a string to an anchor, so that many transactions can overwrite it at once.
//!
//! Only one of a transaction's hot keys can be on its anchor, and each of the others would be held alone for
//! two rounds. But attempts that only set a string do not depend on each other, and if they have one anchor,
//! that orders them. So they hold the string together, as they can a counter.
//!
//! The anchor tells each commit what the one before it set, which is what history records as replaced.
//! So a participant can apply them in any order, and never makes one wait for another. A commit that is
//! older than the string's version changes only the snapshots between it and the next.
//!
//! Only the anchor knows what the string holds meanwhile, so it also judges a member's guards on that. If
//! nearly all who overwrite a string guard it, they are in a race, whose losers are better refused by its shard.

use tallyport_model::{
    Blob, Clock, Instant, Slot, codec, coverage,
    protocol::Refusal,
    step::{DelegatedWrite, LateWrites, Op, OpRef, Output, Step, StepError, Steps, TestRef, weigh},
};

use super::{DelegatedSums, delegation_of};
use crate::{
    eval::plan::Plan,
    ids::KeyId,
    limits::overwrites::{MAX_BYTES, MAX_STEPS, MAX_WRITES},
    locks::{LockId, LockRequest, Mode},
    mvcc::{header::Value, key::Key, overlay::Overlay},
    row_keys::Space,
    txn::context::TxnContext,
};

/// What the plan leaves in this key, if all that it does to the key is to guard it briefly and then set it unseen.
fn value_set(plan: &Plan, id: KeyId) -> Option<&Blob> {
    let (mut last, mut guard_bytes) = (None, 0);
    for (step, _) in plan.steps_with_keys().filter(|&(_, key)| key == id) {
        match &step.op {
            Op::Set { field: None, value } if !step.answered => last = Some(value),
            Op::Guard { field: None, .. } if !step.answered && last.is_none() => {
                guard_bytes += weigh(std::slice::from_ref(step));
            }
            // mutant: only_blind_sets_are_delegated
            _ => return None,
        }
    }
    last.filter(|_| guard_bytes <= MAX_BYTES)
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
        && (!request.is_guarded || key.heat.is_overwritten_freely())
        && plan.steps.len() <= MAX_STEPS
        && value_set(plan, request.lock.key).is_some_and(fits)
}

/// Whether this step of a plan that has these requests is a guard that its anchor is to judge.
pub fn is_left_to_anchor(step: &Step, key: KeyId, requests: &[LockRequest]) -> bool {
    step.is_condition()
        && requests.iter().any(|it| it.lock.key == key && it.is_delegated_overwrite())
}

/// A string that a plan is to hold by delegation.
pub struct DelegatedString {
    lock: LockId,
    guards: Vec<Step>,
    value: Blob,
}

pub fn delegated_strings(plan: &Plan, requests: &[LockRequest]) -> Vec<DelegatedString> {
    let delegated = requests.iter().filter(|request| request.is_delegated_overwrite());
    let describe = |LockRequest { lock, .. }: &LockRequest| {
        let guards = plan.steps_with_keys().filter(|it| it.1 == lock.key && it.0.is_condition());
        let value = value_set(plan, lock.key).expect("it only sets it").clone();
        DelegatedString {
            lock: lock.clone(),
            guards: guards.map(|it| it.0.clone()).collect(),
            value,
        }
    };
    delegated.map(describe).collect()
}

/// For an intent that has just been granted its locks: makes it a member of each delegation, and returns
/// what its anchor must be told.
pub fn join_delegations(
    anchor: Slot,
    strings: Vec<DelegatedString>,
    clock: &Clock,
    ctx: &mut TxnContext,
) -> Vec<Output> {
    let join = |DelegatedString { lock, guards, value }| {
        coverage::reached("a string is delegated to an anchor");
        let delegation = delegation_of(&lock, anchor, None, clock, ctx).id;
        let key = &ctx.cache[lock.key];
        let seen = key.value.text().expect("only a string is delegated").clone();
        let write = DelegatedWrite { delegation, key: key.name.clone(), seen, guards, value };
        Output::Overwrite(Blob::new(&codec::encode(&write)))
    };
    strings.into_iter().map(join).collect()
}

impl DelegatedSums {
    /// What these writes replace if their attempt commits next, unless that has been forgotten or fails a guard.
    pub fn replaced_by(&self, writes: &[DelegatedWrite]) -> Result<LateWrites, Refusal> {
        let mut replaced = Steps::new();
        for DelegatedWrite { delegation, key, seen, guards, .. } in writes {
            // mutant: delegated_string_new_leader
            let first = || (delegation.began >= self.known_from).then_some(seen);
            // mutant: delegated_write_replaces_last
            let Some(value) = self.strings.get(delegation).or_else(first) else {
                coverage::reached("an anchor does not know what a delegated string holds");
                return Err(Refusal::Wounded);
            };
            // mutant: anchor_judges_delegated_guards
            if !guards.is_empty() {
                judge(guards, key, value).map_err(Refusal::Failed)?;
            }
            replaced.push(key, OpRef::Guard { field: None, test: TestRef::Equal(value) }, 0, false);
        }
        Ok(LateWrites::new(replaced.view()))
    }

    /// Takes the writes of an attempt that has committed.
    pub fn overwrite(&mut self, writes: Vec<DelegatedWrite>, now: Instant) {
        for DelegatedWrite { delegation, value, .. } in writes {
            self.commits += 1;
            if self.strings.insert(delegation, value).is_none() {
                self.begun.push_back((now, delegation));
            }
        }
    }
}

/// Tries guards on a string that has this name and this value.
fn judge(guards: &[Step], name: &Blob, value: &Blob) -> Result<(), StepError> {
    coverage::reached("an anchor judges a guard on a delegated string");
    let mut key = Key::new(Space::Data, name.clone());
    key.value = Value::String(value.clone());
    let mut overlay = Overlay::of(&key);
    guards.iter().filter(|step| matches!(step.op, Op::Guard { field: None, .. })).try_for_each(
        |step| {
            let fault = |reason| StepError { reason, position: step.position };
            overlay.run(&key, &step.op).map(drop).map_err(fault)
        },
    )
}
