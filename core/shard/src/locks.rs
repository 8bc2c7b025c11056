//! The lock table: who holds each key or field, who waits for it, and who conflicts with whom.
//!
//! It uses multiple-granularity locking. A request for a field of a hash locks that field, and
//! locks the key in an intention mode, so every lock can be judged by itself from a small matrix of
//! [modes](Mode). Adds share a counter by [escrow], and the [members] of sets are locked as fields are.
//!
//! A request yields to every holder and to every *older* waiter, so the oldest never starves. There
//! are two exceptions. A request that will hold nothing, such as an anchor's, passes every waiter but
//! an expiry, because it is done in an instant and delays none of them. And when a lock is granted,
//! everybody who is waiting for it in the same mode joins in, as in a phase-fair reader-writer lock.
//!
//! Deadlock is avoided by wound-wait. Whenever a lock gains a holder or a waiter, the table sets a
//! timer on it, and when that is due every holder that is younger than a waiter with which it
//! conflicts is [to be wounded](LockTable::take_holders_to_wound). That does not depend on how the
//! holder got past the waiter, nor on which of its locks the waiter sleeps on.
//!
//! A key that has a few holders and no waiter has only [light] holds. It gets a [`Lock`] when somebody
//! needs more than to learn that it may go ahead.
//!
//! No operation here looks at more than a few holders or waiters, unless it ends the wait of each
//! one that it looks at. A key with thousands of them therefore costs no more for each request than
//! a key with ten.

mod access;
mod contention_rate;
pub mod escrow;
mod light;
mod line;
mod lock;
mod members;
mod mode;
mod requests;
mod small_set;
mod verify;

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Blob, HashMap, Instant, Slot, Timestamp, coverage,
    protocol::{Attempt, RequestId},
    step::StepError,
};

pub use self::{
    contention_rate::{ContentionRate, ShardRank},
    line::{Line, Occupancy},
    lock::{Delegation, Lock},
    members::Members,
    mode::Mode,
    requests::{add_receipt_request, add_requests, only_adds},
};
use self::{escrow::Escrow, light::LightHolds, members::Claim};
use crate::{Tuning, ids::KeyId};

/// The priority of the deletion of an expired key. It is older than any attempt.
pub const EXPIRY_PRIORITY: Attempt = Attempt { start_ts: Timestamp(0), incarnation: 0 };

/// What a lock protects: a whole key, or one field of a hash.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LockId {
    pub key: KeyId,
    pub field: Option<Blob>,
}

impl LockId {
    #[inline]
    pub fn whole(key: KeyId) -> LockId {
        LockId { key, field: None }
    }
}

/// One lock that a transaction needs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LockRequest {
    pub lock: LockId,
    pub mode: Mode,
    /// The amount and the bounds, if its steps are all operations on a counter.
    pub escrow: Option<Escrow>,
    /// Set once it has been found to depend on how pending adds end. Younger adds must then queue
    /// behind it, so that the counter's range can narrow.
    pub needs_exact_value: bool,
    /// Whether one of its steps is a guard or a watch.
    pub is_guarded: bool,
    /// What its steps may do to a collection whose [members] they lock.
    pub claim: Claim,
}

impl LockRequest {
    #[inline]
    pub fn new(lock: LockId, mode: Mode) -> LockRequest {
        let (needs_exact_value, is_guarded) = (false, false);
        LockRequest {
            lock,
            mode,
            escrow: None,
            needs_exact_value,
            is_guarded,
            claim: Claim::default(),
        }
    }

    /// Whether its steps could share their counter if they did not return its value. The anchor
    /// learns a member's amount from such an output, so steps that have none cannot be a member.
    pub fn can_be_delegated(&self) -> bool {
        // mutant: delegation_needs_output
        self.mode == Mode::Exclusive && self.escrow.is_some_and(|escrow| escrow.returns_value)
    }

    /// Whether its holder would keep the lock from all others.
    pub fn is_unshareable(&self) -> bool {
        self.mode == Mode::Exclusive && !self.can_be_delegated()
    }

    /// Whether it asks for the delegation of a string that it sets, and not of a counter.
    pub fn is_delegated_overwrite(&self) -> bool {
        self.mode == Mode::Delegated && self.escrow.is_none()
    }

    /// What it adds to its counter, if it asks for delegation.
    pub fn delegated_amount(&self) -> Option<i64> {
        self.escrow.filter(|_| self.mode == Mode::Delegated).map(|escrow| escrow.amount())
    }

    /// Its part of the counter's pool, if it holds the counter together with others.
    fn shared_escrow(&self) -> Option<&Escrow> {
        self.escrow
            .as_ref()
            .filter(|_| matches!(self.mode, Mode::Bound | Mode::Add | Mode::Delegated))
    }

    /// The mode in which it waits, which is what younger requests must yield to.
    fn queued_mode(&self) -> Mode {
        if self.needs_exact_value { Mode::unshared(self.mode.writes()) } else { self.mode }
    }
}

/// Whether a [`LockRequest`] can be granted.
#[derive(Debug, PartialEq, Eq)]
pub enum LockResult {
    Granted,
    /// It conflicts with a holder or with an older waiter.
    Waits,
    /// It waits because its guards, or whether there is a counter at all, depend on how pending adds
    /// end.
    Uncertain,
    /// It could share the counter, but too many do already.
    Crowded,
    /// A step fails however the pending adds end.
    Fails(StepError),
}

/// An attempt that holds or wants locks. Owners sort by priority, oldest first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub priority: Attempt,
    pub attempt: Attempt,
}

/// An attempt that has asked for locks and has not been given them yet.
#[derive(Debug, Clone, Copy)]
pub struct LockWaiter {
    pub owner: Owner,
    /// Whether it will keep its locks after it has run, for two rounds of consensus.
    pub holds: bool,
    /// For one that will, its anchor.
    pub anchor: Option<Slot>,
    pub arrived: Instant,
    /// Whether it has had to wait yet.
    pub is_queued: bool,
}

impl LockWaiter {
    fn queued_before(&self, time: Instant) -> bool {
        self.is_queued && self.arrived <= time
    }
}

/// What the table knows about an intent. Change it only through [`LockTable::update`].
#[derive(Debug, Clone, Copy)]
pub struct LockHolder {
    pub owner: Owner,
    pub anchor: Slot,
    pub status: HolderStatus,
    /// Whether an earlier leader granted its locks.
    pub is_inherited: bool,
    /// The attempt will commit above this timestamp, if at all. It is unset until the intent's
    /// `Prepared` leaves, and until then the intent is in no reader's way.
    pub commits_above: Option<Timestamp>,
}

/// How far others have gone in trying to get an intent out of their way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HolderStatus {
    Running,
    /// An older request waits for it, and its coordinator has been told.
    Wounded,
    /// Its anchor has ignored pushes for so long that waiting for it is pointless.
    Stuck,
    /// It is stuck, and this shard's clock has passed every timestamp at which it can have committed.
    Overdue,
}

/// Every lock that is held or waited for. The keys are pinned by the plans that asked for them.
pub struct LockTable {
    locks: HashMap<LockId, Box<Lock>>,
    light: LightHolds,
    /// The locks whose waiters may be able to go on. Each is here at most once.
    to_wake: Vec<LockId>,
    /// The locks' wound timers. An entry that differs from its lock's `wound_due` is obsolete.
    wound_timers: BTreeSet<(Instant, LockId)>,
    grace: Grace,
}

/// How long holders are safe from wounds. See [`Tuning::wound_grace`].
#[derive(Clone, Copy)]
struct Grace {
    ordinary: Duration,
    delegated: Duration,
}

impl LockTable {
    pub fn new(tuning: &Tuning) -> LockTable {
        LockTable {
            locks: HashMap::default(),
            light: LightHolds::new(),
            to_wake: Vec::new(),
            wound_timers: BTreeSet::new(),
            grace: Grace { ordinary: tuning.wound_grace, delegated: tuning.delegation_grace },
        }
    }

    /// Starts to fetch what says whether the key is free.
    #[inline(always)]
    pub fn prefetch(&self, key: KeyId) {
        self.light.prefetch(key);
    }

    /// The lock, unless its key is free or has only light holds. So it shows every waiter, and every holder
    /// that is wounded, stuck, inherited or delegated, but other holders only if the key is inflated.
    #[inline]
    pub fn get(&self, id: &LockId) -> Option<&Lock> {
        self.light.may_be_inflated(id.key).then(|| self.find(id))?
    }

    #[inline(never)]
    fn find(&self, id: &LockId) -> Option<&Lock> {
        self.locks.get(id).map(|lock| &**lock)
    }

    /// As [`LockTable::get`], for one who must see every holder, and has [inflated](Self::inflate) the key.
    pub fn get_inflated(&self, id: &LockId) -> Option<&Lock> {
        assert!(self.light.on(id.key).next().is_none(), "{id:?} has not been inflated");
        self.get(id)
    }

    /// Moves a key's light holds into the table. It gains no others while it has any lock there.
    #[inline]
    pub fn inflate(&mut self, key: KeyId) {
        if self.light.on(key).next().is_some() {
            self.move_to_table(key);
        }
    }

    #[cold]
    fn move_to_table(&mut self, key: KeyId) {
        coverage::reached("a key's light holds are inflated");
        let holds = Vec::from_iter(std::iter::from_fn(|| self.light.pop(key)));
        for hold in holds.iter().rev() {
            self.entry(&hold.request.lock).add_holder(&hold.holder, &hold.request, hold.since);
        }
    }

    /// Every holder and every waiter has a lock on the whole key.
    #[inline]
    fn is_inflated(&self, key: KeyId) -> bool {
        self.get(&LockId::whole(key)).is_some()
    }

    /// Whether a request that has just come can have its lock, in the mode that it asks for.
    #[inline(always)]
    pub fn is_granted_at_once(
        &self,
        waiter: impl FnOnce() -> LockWaiter,
        request: &LockRequest,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> bool {
        self.light.is_surely_free(request.lock.key) || self.admits(waiter, request, counter, tuning)
    }

    #[inline(never)]
    fn admits(
        &self,
        waiter: impl FnOnce() -> LockWaiter,
        request: &LockRequest,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> bool {
        let Some(lock) = self.get(&request.lock) else {
            return self.light.admit(request, counter, tuning.max_sharers);
        };
        // It might ask for delegation instead.
        let waiter = Some(waiter()).filter(|it| !(it.holds && request.can_be_delegated()));
        // mutant: inflated_locks_at_once
        waiter.is_some_and(|it| lock.check(it, request, counter, tuning) == LockResult::Granted)
    }

    /// Whether a write to this field, or to any part of the key, could commit at or below `position`.
    #[inline(always)]
    pub fn blocks_reader(&self, key: KeyId, field: Option<&[u8]>, position: Timestamp) -> bool {
        !self.light.is_surely_free(key) && self.has_early_writer(key, field, position)
    }

    #[inline(never)]
    fn has_early_writer(&self, key: KeyId, field: Option<&[u8]>, position: Timestamp) -> bool {
        if !self.is_inflated(key) {
            return self.light.block_reader(key, field, position);
        }
        let pending = self.pending_write(key, field.map(Blob::new).as_ref());
        pending.and_then(|id| self.get(&id)).is_some_and(|lock| lock.blocks_reader(position))
    }

    pub fn get_mut(&mut self, id: &LockId) -> Option<&mut Lock> {
        self.locks.get_mut(id).map(|lock| &mut **lock)
    }

    /// Whether any intent holds the key or one of its fields.
    pub fn is_held(&self, key: KeyId) -> bool {
        // mutant: light_hold_is_held
        self.light.on(key).next().is_some()
            || self.get(&LockId::whole(key)).is_some_and(Lock::is_held)
    }

    /// Whether an intent that an earlier leader logged holds the key or one of its fields.
    pub fn has_inherited_holder(&self, key: KeyId) -> bool {
        self.get(&LockId::whole(key)).is_some_and(Lock::has_inherited_holder)
    }

    /// The lock on which a write to this field, or to any part of an inflated key, is pending.
    pub fn pending_write(&self, key: KeyId, field: Option<&Blob>) -> Option<LockId> {
        let whole = LockId::whole(key);
        let lock = self.get_inflated(&whole).filter(|lock| lock.has_writer())?;
        if field.is_none() || !lock.is_held_in(Mode::WriteField) {
            return Some(whole);
        }
        let id = LockId { key, field: field.cloned() };
        self.get(&id).is_some_and(Lock::has_writer).then_some(id)
    }

    /// How many intents will write the key or a part of it, and the lowest timestamp above which any of those
    /// that have been published will commit.
    pub fn writers_of(&self, key: KeyId) -> (usize, Option<Timestamp>) {
        if let Some(lock) = self.get(&LockId::whole(key)) {
            return lock.writers();
        }
        let holds = || {
            let on_key = self.light.on(key).filter(|it| it.request.lock.field.is_none());
            on_key.filter(|it| it.request.mode.writes())
        };
        (holds().count(), holds().filter_map(|it| it.holder.commits_above).min())
    }

    #[inline(never)]
    pub fn grant(&mut self, holder: &LockHolder, requests: &[LockRequest], now: Instant) {
        for request in requests {
            // mutant: wound_joiner
            self.add_to(&request.lock, now, |lock| lock.add_holder(holder, request, now));
        }
    }

    /// As [`LockTable::grant`], but by light holds wherever it can. None may be delegated.
    #[inline]
    pub fn grant_lightly(&mut self, holder: &LockHolder, requests: &[LockRequest], now: Instant) {
        for on_key in requests.chunk_by(|a, b| a.lock.key == b.lock.key) {
            let key = on_key[0].lock.key;
            // mutant: inflated_key_takes_no_light_hold
            if !self.is_inflated(key) && self.light.has_room(key, on_key.len()) {
                on_key.iter().for_each(|request| self.light.add(holder, request, now));
            } else {
                self.grant(holder, on_key, now);
            }
        }
    }

    #[inline]
    pub fn release(&mut self, holder: &LockHolder, requests: &[LockRequest]) {
        for request in requests {
            if !self.light.remove(&request.lock, holder.owner.attempt) {
                self.change(&request.lock, |lock| lock.remove_holder(holder, request));
            }
        }
    }

    /// Changes a holder, and keeps its locks' indexes in step.
    #[inline]
    pub fn update(
        &mut self,
        holder: &mut LockHolder,
        requests: &[LockRequest],
        change: impl FnOnce(&mut LockHolder),
    ) {
        let before = *holder;
        change(holder);
        for on_key in requests.chunk_by(|a, b| a.lock.key == b.lock.key) {
            // mutant: stuck_holder_is_inflated
            if holder.status != before.status {
                self.inflate(on_key[0].lock.key);
            }
            if !self.light.update(on_key[0].lock.key, holder) {
                for request in on_key {
                    self.change(&request.lock, |it| it.update_holder(&before, holder, request));
                }
            }
        }
    }

    /// Makes younger requests yield to this one on all of its locks.
    pub fn enqueue(&mut self, waiter: LockWaiter, requests: &[LockRequest], now: Instant) {
        for request in requests {
            self.add_to(&request.lock, now, |lock| lock.enqueue(waiter, request));
        }
    }

    pub fn dequeue(&mut self, waiter: LockWaiter, requests: &[LockRequest]) {
        for request in requests {
            // mutant: wake_behind
            self.change(&request.lock, |lock| lock.dequeue(waiter, request));
        }
    }

    /// Begins a delegation, and wakes those that were waiting to be part of one with that anchor.
    pub fn delegate(&mut self, id: &LockId, delegation: Delegation) {
        self.change(id, |lock| lock.delegate(delegation));
    }

    /// Notes that a holder's writes have been applied, before it is released.
    #[inline]
    pub fn note_resolved(&mut self, requests: &[LockRequest]) {
        for request in requests {
            if request.mode == Mode::Delegated {
                let amount = request.delegated_amount().unwrap_or(0);
                self.get_mut(&request.lock).expect("it is held").note_resolved(amount);
            }
        }
    }

    /// When [`LockTable::take_holders_to_wound`] may next have any to give.
    #[inline]
    pub fn next_wound_due(&self) -> Option<Instant> {
        (!self.wound_timers.is_empty()).then(|| self.wound_timers.first().map(|(due, _)| *due))?
    }

    /// The holders whose grace is over, and that are in the way of an older waiter. One may be given
    /// more than once.
    pub fn take_holders_to_wound(&mut self, now: Instant) -> Vec<Attempt> {
        let mut victims = Vec::new();
        while self.next_wound_due().is_some_and(|due| due <= now) {
            let (due, id) = self.wound_timers.pop_first().expect("it was just found");
            let Some(lock) = self.locks.get_mut(&id).filter(|it| it.wound_due == Some(due)) else {
                continue;
            };
            lock.wound_due = None;
            // A delegation may have begun since the timer was set.
            if lock.is_in_delegation_grace(now, self.grace.delegated) {
                let due = lock.set_wound_timer(now, self.grace.delegated);
                self.wound_timers.extend(due.map(|due| (due, id)));
            } else {
                victims.extend(lock.holders_to_wound());
            }
        }
        victims
    }

    /// Forgets a reader that has given up. The lock may have let it go already.
    pub fn remove_reader(&mut self, id: &LockId, position: Timestamp, request_id: RequestId) {
        if self.locks.contains_key(id) {
            self.change(id, |lock| lock.remove_reader(position, request_id));
        }
    }

    /// A lock that has lost a holder or a waiter, or has news of a holder, since it was last taken.
    pub fn take_lock_to_wake(&mut self) -> Option<LockId> {
        let id = self.to_wake.pop()?;
        let lock = self.locks.get_mut(&id).expect("a lock stays until it has been woken");
        lock.is_to_wake = false;
        if lock.is_unused() {
            self.remove(&id);
        }
        Some(id)
    }

    /// The readers of this lock that no pending write holds up any longer, oldest first.
    pub fn take_unblocked_readers(&mut self, id: &LockId) -> Vec<(Timestamp, RequestId)> {
        let Some(lock) = self.locks.get_mut(id) else { return Vec::new() };
        let readers = lock.take_unblocked_readers();
        if lock.is_unused() {
            self.remove(id);
        }
        readers
    }

    /// Whether any lock is more than a light hold.
    #[inline]
    pub fn has_inflated(&self) -> bool {
        !self.locks.is_empty()
    }

    /// Whether any lock's waiters may be able to go on.
    #[inline]
    pub fn has_any_to_wake(&self) -> bool {
        !self.to_wake.is_empty()
    }

    fn entry(&mut self, id: &LockId) -> &mut Lock {
        self.locks.entry(id.clone()).or_insert_with(|| {
            self.light.count_inflated(id.key, 1);
            Box::default()
        })
    }

    fn remove(&mut self, id: &LockId) {
        self.locks.remove(id);
        self.light.count_inflated(id.key, -1);
    }

    /// The only way in which a lock gains a holder or a waiter, so that none escapes wound-wait.
    #[inline]
    fn add_to(&mut self, id: &LockId, now: Instant, add: impl FnOnce(&mut Lock)) {
        self.inflate(id.key);
        let (grace, lock) = (self.grace, self.entry(id));
        add(lock);
        if let Some(due) = lock.set_wound_timer(now + grace.ordinary, grace.delegated) {
            self.wound_timers.insert((due, id.clone()));
        }
    }

    #[inline(never)]
    fn change(&mut self, id: &LockId, change: impl FnOnce(&mut Lock)) {
        let lock = self.locks.get_mut(id).expect("only a lock that is in use is changed");
        change(lock);
        if lock.is_unused() {
            self.remove(id);
        } else if lock.is_awaited() && !std::mem::replace(&mut lock.is_to_wake, true) {
            self.to_wake.push(id.clone());
        }
    }
}
