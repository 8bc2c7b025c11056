//! One lock: its holders, the writers that wait for it, and the readers that wait for news of it.
//!
//! Each of these is an ordered set, keyed so that every question is answered by the first entry of
//! a range.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use tallyport_model::{
    Instant, Slot, Timestamp,
    consistency::Consistency,
    cpu_cost::CpuCost,
    protocol::{Attempt, RequestId},
    step::DelegationId,
    verify,
};

use super::{
    EXPIRY_PRIORITY, HolderStatus, LockHolder, LockRequest, LockResult, LockWaiter, Mode, Owner,
    escrow::{Pool, Verdict},
    members::Claim,
    small_set::SmallSet,
};
use crate::{Tuning, limits::locks_lock::CROWD};

const LAST_ATTEMPT: Attempt = Attempt { start_ts: Timestamp(u64::MAX), incarnation: u64::MAX };
const LAST_OWNER: Owner = Owner { priority: LAST_ATTEMPT, attempt: LAST_ATTEMPT };

/// Waiters that will hold the lock or will not, in one mode. If the oldest of a class must wait,
/// so must all of the others. Those that will hold nothing sort first, and so are woken first.
pub type WaiterClass = (bool, Mode);

/// The attempts that hold a counter or a string in [`Mode::Delegated`].
#[derive(Debug, Clone, Copy)]
pub struct Delegation {
    pub id: DelegationId,
    pub anchor: Slot,
    /// The counter's value when the first of them was granted it, or none if they overwrite a string.
    pub base: Option<i64>,
    /// What the members that have committed and been resolved here have added since.
    pub resolved: i64,
    /// How many members have left since the latest commit, counting the one that made it. It begins at one.
    pub departed: u32,
}

impl Delegation {
    /// Whether the last member to leave it had aborted.
    fn has_just_aborted(&self) -> bool {
        self.departed > 1
    }

    /// What the counter holds now, since only members can change it.
    pub fn value(&self) -> Option<i64> {
        Some(self.base?.wrapping_add(self.resolved))
    }
}

/// The state of one key or field that is held or waited for.
#[derive(Default)]
pub struct Lock {
    holders: SmallSet<(HolderStatus, Mode, Owner)>,
    /// When it last went from being free to being held.
    held_since: Instant,
    /// How often it has done so since it was last unused.
    pub turns: u8,
    /// Whether those who will hold it next have yet to be told so.
    has_new_turn: bool,
    /// How many holders there are in each mode.
    held: [u32; Mode::ALL.len()],
    /// How many of the holders an earlier leader logged.
    inherited: u32,
    /// What the holders that share a counter add up to.
    pool: Pool,
    /// The same for those that share a collection.
    pub(super) claims: Claim,
    /// How many of those have each anchor.
    pub(super) anchors: BTreeMap<Slot, u32>,
    delegation: Option<Delegation>,
    /// The holders that will write, by the timestamp that each will commit above.
    writers: SmallSet<(Timestamp, Attempt)>,
    /// Those of them that share a collection, and are not [overdue](HolderStatus::Overdue).
    precedents: SmallSet<(Timestamp, Attempt)>,

    /// The requests that younger ones must yield to.
    waiters: BTreeSet<(WaiterClass, Owner)>,
    /// Those of them that are woken by this lock. Each waiter sleeps on only one of its locks.
    blocked_requests: BTreeSet<(WaiterClass, Owner)>,
    /// The blocked requests that could be part of a delegation, by their anchors.
    blocked_requests_by_anchor: BTreeSet<(Slot, Owner)>,
    /// Whether a delegation has begun, and the blocked requests with its anchor have yet to be woken.
    has_new_delegation: bool,
    /// How many waiters would go on to hold it exclusively.
    exclusive_waiters: usize,

    /// Each reader waits until no writer could commit at or below its position.
    readers: BTreeSet<(Timestamp, RequestId)>,
    /// The readers that stand in for writes, which wait only for the precedents.
    followers: BTreeSet<(Timestamp, RequestId)>,
    /// Every writer that could commit at or below this is being looked up.
    looked_up_to: Timestamp,

    /// Whether its holders and waiters have been told that its key is hot.
    pub is_known_hot: bool,
    /// Whether it is on the table's list of locks to wake.
    pub(super) is_to_wake: bool,
    /// When its waiters are next to be compared with its holders.
    pub(super) wound_due: Option<Instant>,
}

// Holders.
impl Lock {
    pub fn is_held(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn is_held_in(&self, mode: Mode) -> bool {
        self.held[mode as usize] > 0
    }

    pub fn has_inherited_holder(&self) -> bool {
        self.inherited > 0
    }

    pub fn has_writer(&self) -> bool {
        self.held_modes().any(Mode::writes)
    }

    /// See [`LockTable::writers_of`](super::LockTable::writers_of).
    pub(super) fn writers(&self) -> (usize, Option<Timestamp>) {
        let modes = Mode::ALL.into_iter().filter(|mode| mode.writes());
        let count: u32 = modes.map(|mode| self.held[mode as usize]).sum();
        (count as usize, self.writers.first().map(|&(commits_above, _)| commits_above))
    }

    pub fn holders(&self) -> impl Iterator<Item = Attempt> {
        self.holders
            .iter()
            .inspect(|_| CpuCost::EntryVisited.count())
            .map(|(_, _, owner)| owner.attempt)
    }

    /// Since when it has been held, if this leader granted it to a few and one of them is older than this.
    pub fn held_by_older_since(&self, priority: Attempt) -> Option<Instant> {
        let has_older = || self.holders.iter().any(|(.., owner)| owner.priority < priority);
        (!self.is_crowded() && self.inherited == 0 && has_older()).then_some(self.held_since)
    }

    /// Whether a request in this mode would be waiting for an intent whose anchor does not answer.
    pub fn has_stuck_holder(&self, mode: Mode) -> bool {
        self.has_holder(HolderStatus::Stuck, mode) || self.has_holder(HolderStatus::Overdue, mode)
    }

    /// Whether a holder with this status interferes with a request in this mode.
    pub fn has_holder(&self, status: HolderStatus, mode: Mode) -> bool {
        let mut modes = self.held_modes().filter(|&held| mode.interferes_with(held));
        modes.any(|held| self.holders_from(status, held, Attempt::default()).next().is_some())
    }

    /// The holders that conflict with an older waiter, and have not been wounded yet. Whatever is
    /// younger than any waiter of a class is younger than the oldest, so only that one is looked at.
    pub(super) fn holders_to_wound(&self) -> impl Iterator<Item = Attempt> {
        oldest_of_each_class(&self.waiters).flat_map(move |((_, wanted), waiter)| {
            let modes = self.held_modes().filter(move |&held| wanted.conflicts_with(held));
            modes.flat_map(move |held| {
                // mutant: wait
                self.holders_from(HolderStatus::Running, held, waiter.priority)
            })
        })
    }

    /// The holders that will write, are younger than this, and have not been wounded yet.
    pub fn younger_writers(&self, priority: Attempt) -> impl Iterator<Item = Attempt> {
        let modes = self.held_modes().filter(|mode| mode.writes());
        modes.flat_map(move |held| self.holders_from(HolderStatus::Running, held, priority))
    }

    /// If it has both holders and waiters, sees that they are compared at `earliest`, or as soon
    /// after as the grace of a delegation allows. Returns the time if the timer was changed.
    #[inline]
    pub(super) fn set_wound_timer(
        &mut self,
        earliest: Instant,
        delegation_grace: Duration,
    ) -> Option<Instant> {
        if self.waiters.is_empty() || !self.is_held() {
            return None;
        }
        let is_spared = self.is_in_delegation_grace(earliest, delegation_grace);
        let due = if is_spared { self.held_since + delegation_grace } else { earliest };
        self.wound_due.is_none_or(|set| due < set).then(|| *self.wound_due.insert(due))
    }

    pub(super) fn is_in_delegation_grace(&self, now: Instant, grace: Duration) -> bool {
        // mutant: wound_after_delegation_grace
        self.is_held_in(Mode::Delegated) && now < self.held_since + grace
    }

    pub fn delegation(&self) -> Option<&Delegation> {
        self.delegation.as_ref()
    }

    pub(super) fn delegate(&mut self, delegation: Delegation) {
        assert!(self.delegation.is_none(), "a counter is delegated to one anchor at a time");
        (self.delegation, self.has_new_delegation) = (Some(delegation), true);
    }

    pub(super) fn note_resolved(&mut self, amount: i64) {
        let delegation = self.delegation.as_mut().expect("a member has a delegation");
        delegation.resolved = delegation.resolved.wrapping_add(amount);
        delegation.departed = 0;
    }

    /// The holders with this status and mode that are no older than `oldest`.
    fn holders_from(
        &self,
        status: HolderStatus,
        mode: Mode,
        oldest: Attempt,
    ) -> impl Iterator<Item = Attempt> {
        let first = Owner { priority: oldest, attempt: Attempt::default() };
        let range = self.holders.range((status, mode, first)..=(status, mode, LAST_OWNER));
        range.map(|(_, _, owner)| owner.attempt)
    }

    fn held_modes(&self) -> impl Iterator<Item = Mode> {
        Mode::ALL.into_iter().filter(|&mode| self.is_held_in(mode))
    }

    pub(super) fn add_holder(&mut self, holder: &LockHolder, request: &LockRequest, now: Instant) {
        if !self.is_held() {
            (self.held_since, self.has_new_turn) = (now, self.is_awaited());
            self.turns = self.turns.saturating_add(1);
        }
        let is_member = request.mode == Mode::Delegated;
        assert!(is_member || self.delegation.is_none(), "only members hold a delegated counter");
        self.held[request.mode as usize] += 1;
        self.claims += request.claim;
        if request.claim.writes() {
            *self.anchors.entry(holder.anchor).or_default() += 1;
        }
        self.inherited += u32::from(holder.is_inherited);
        if let Some(escrow) = request.shared_escrow() {
            self.pool.add(escrow);
        }
        let is_new = self.holders.insert((holder.status, request.mode, holder.owner));
        assert!(is_new, "{holder:?} was granted one lock twice");
        self.add_writer(holder, request);
    }

    pub(super) fn remove_holder(&mut self, holder: &LockHolder, request: &LockRequest) {
        let was_held = self.holders.remove(&(holder.status, request.mode, holder.owner));
        assert!(was_held, "{holder:?} released a lock that it did not hold");
        self.held[request.mode as usize] -= 1;
        self.claims -= request.claim;
        if request.claim.writes()
            && let Entry::Occupied(count) =
                self.anchors.entry(holder.anchor).and_modify(|it| *it -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
        self.inherited -= u32::from(holder.is_inherited);
        if !self.is_held_in(Mode::Delegated) {
            self.delegation = None;
        } else if let Some(delegation) = &mut self.delegation {
            delegation.departed = delegation.departed.saturating_add(1);
        }
        if let Some(escrow) = request.shared_escrow() {
            self.pool.remove(escrow);
        }
        self.remove_writer(holder, request);
    }

    pub(super) fn update_holder(
        &mut self,
        old: &LockHolder,
        new: &LockHolder,
        request: &LockRequest,
    ) {
        if old.status != new.status {
            self.holders.remove(&(old.status, request.mode, old.owner));
            self.holders.insert((new.status, request.mode, new.owner));
        }
        self.remove_writer(old, request);
        self.add_writer(new, request);
    }

    fn add_writer(&mut self, holder: &LockHolder, request: &LockRequest) {
        let Some(writer) = as_writer(holder, request) else { return };
        self.writers.insert(writer);
        if request.claim.writes() && holder.status != HolderStatus::Overdue {
            self.precedents.insert(writer);
        }
    }

    fn remove_writer(&mut self, holder: &LockHolder, request: &LockRequest) {
        let Some(writer) = as_writer(holder, request) else { return };
        self.writers.remove(&writer);
        self.precedents.remove(&writer);
    }
}

fn as_writer(holder: &LockHolder, request: &LockRequest) -> Option<(Timestamp, Attempt)> {
    Some((holder.commits_above.filter(|_| request.mode.writes())?, holder.owner.attempt))
}

// Waiting writers.
impl Lock {
    /// `counter` gives the locked value if it is an integer. Nothing else can be shared by adds.
    pub fn check(
        &self,
        waiter: LockWaiter,
        request: &LockRequest,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> LockResult {
        // All that were waiting when the lock was taken may share it, however many others are older.
        // So the longer the queue is, the more are served in each turn of the lock.
        let joins = self.is_held_in(request.mode) && waiter.queued_before(self.held_since);
        if !joins && self.has_older_waiter(waiter, request.mode) {
            return LockResult::Waits;
        }
        self.check_holders(waiter, request, counter, tuning)
    }

    /// As [`Lock::check`], as if nobody else were waiting.
    pub fn check_holders(
        &self,
        waiter: LockWaiter,
        request: &LockRequest,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> LockResult {
        if !self.held_modes().any(|held| request.mode.interferes_with(held)) {
            return LockResult::Granted;
        }
        let conflicts = self.held_modes().any(|held| request.mode.conflicts_with(held));
        if conflicts && self.delegation_open_to(waiter, request, tuning).is_none() {
            return LockResult::Waits;
        }
        if request.is_delegated_overwrite() {
            let is_full = self.holders.len() >= tuning.max_sharers;
            return if is_full { LockResult::Crowded } else { LockResult::Granted };
        }
        let escrow = request.escrow.as_ref().expect("only modes on a counter come this far");
        match counter().map(|value| escrow.judge(value, self.pool.pending())) {
            None => LockResult::Uncertain,
            Some(Verdict::Granted) if self.holders.len() >= tuning.max_sharers => {
                LockResult::Crowded
            }
            Some(Verdict::Granted) => LockResult::Granted,
            Some(Verdict::Refused(fault)) => LockResult::Fails(fault),
            Some(Verdict::Uncertain) => LockResult::Uncertain,
        }
    }

    /// A delegation takes no members that come long after its start, so that it always ends. Nor does
    /// it take a later attempt that was born after its start, if its anchor may be refusing them all.
    fn delegation_open_to(
        &self,
        waiter: LockWaiter,
        request: &LockRequest,
        tuning: &Tuning,
    ) -> Option<&Delegation> {
        let Owner { priority, attempt } = waiter.owner;
        self.delegation.as_ref().filter(|delegation| {
            request.mode == Mode::Delegated
                && (attempt == priority
                    || attempt.start_ts <= delegation.id.began
                    || !delegation.has_just_aborted())
                // mutant: delegation_of_one_kind
                && request.is_delegated_overwrite() == delegation.base.is_none()
                // mutant: delegation_one_anchor
                && waiter.anchor == Some(delegation.anchor)
                && waiter.arrived <= self.held_since + tuning.delegation_interval
        })
    }

    /// The anchor of a delegation that has begun since this was last asked.
    pub fn take_new_delegation(&mut self) -> Option<Slot> {
        let is_new = std::mem::take(&mut self.has_new_delegation);
        self.delegation.filter(|_| is_new).map(|delegation| delegation.anchor)
    }

    /// Whether it has gone from being free to being held since this was last asked.
    pub fn take_new_turn(&mut self) -> bool {
        std::mem::take(&mut self.has_new_turn)
    }

    /// The blocked request that will begin the next turn, unless an older one comes, and its mode.
    pub fn next_holder(&self) -> Option<(Mode, Attempt)> {
        let holders = oldest_of_each_class(&self.blocked_requests).filter(|((holds, _), _)| *holds);
        holders.min_by_key(|(_, owner)| *owner).map(|((_, mode), owner)| (mode, owner.attempt))
    }

    /// The blocked requests that will hold it in this mode.
    pub fn blocked_holders(&self, mode: Mode) -> Vec<Attempt> {
        let class = (true, mode);
        let blocked = self.blocked_requests.range((class, Owner::default())..=(class, LAST_OWNER));
        blocked.map(|(_, owner)| owner.attempt).collect()
    }

    /// The blocked requests that could be part of a delegation to this anchor.
    pub fn delegates_of(&self, anchor: Slot) -> Vec<Attempt> {
        let blocked_requests = self
            .blocked_requests_by_anchor
            .range((anchor, Owner::default())..=(anchor, LAST_OWNER));
        blocked_requests.map(|(_, owner)| owner.attempt).collect()
    }

    fn has_older_waiter(&self, waiter: LockWaiter, mode: Mode) -> bool {
        oldest_of_each_class(&self.waiters).any(|((_, other), owner)| {
            // mutant: yield_to_waiters
            owner.priority < waiter.owner.priority
                // mutant: yield_to_expiry
                && (waiter.holds || owner.priority == EXPIRY_PRIORITY)
                && mode.conflicts_with(other)
        })
    }

    /// The holders and the older waiters that a sleeping request conflicts with. It visits them all.
    pub fn blockers_of(&self, waiter: LockWaiter, request: &LockRequest) -> Vec<Attempt> {
        let holders = self.holders.iter().map(|&(_, mode, owner)| (mode, owner));
        let waiters = self.waiters.iter().map(|&((_, mode), owner)| (mode, owner));
        let ahead = waiters.filter(|(_, it)| waiter.holds && it.priority < waiter.owner.priority);
        let blockers = holders.chain(ahead).filter(|it| request.queued_mode().conflicts_with(it.0));
        blockers.map(|(_, owner)| owner.attempt).collect()
    }

    pub fn waiters(&self) -> impl Iterator<Item = Attempt> {
        self.waiters.iter().inspect(|_| CpuCost::EntryVisited.count()).map(|(_, it)| it.attempt)
    }

    pub fn oldest_waiter(&self) -> Option<Owner> {
        oldest_of_each_class(&self.waiters).map(|(_, owner)| owner).min()
    }

    /// The oldest blocked request of the first class that comes after `done`.
    pub fn next_blocked_request(&self, done: Option<WaiterClass>) -> Option<(WaiterClass, Owner)> {
        first_after(&self.blocked_requests, done)
    }

    /// Whether many transactions are holding it or waiting for it at once.
    pub fn is_crowded(&self) -> bool {
        self.holders.len() + self.waiters.len() >= CROWD.get()
    }

    /// How many writers and readers are waiting.
    pub fn queue_length(&self) -> usize {
        self.waiters.len() + self.readers.len() + self.followers.len()
    }

    /// How many of the waiters would go on to hold it alone.
    pub fn exclusive_waiters(&self) -> usize {
        self.exclusive_waiters
    }

    pub fn waiting_writers(&self) -> usize {
        self.waiters.len()
    }

    pub(super) fn enqueue(&mut self, waiter: LockWaiter, request: &LockRequest) {
        let is_new = self.waiters.insert(entry(waiter, request));
        assert!(is_new, "{waiter:?} joined one queue twice");
        self.exclusive_waiters += usize::from(waiter.holds && request.mode == Mode::Exclusive);
    }

    pub(super) fn dequeue(&mut self, waiter: LockWaiter, request: &LockRequest) {
        let was_queued = self.waiters.remove(&entry(waiter, request));
        assert!(was_queued, "{waiter:?} left a queue that it was not in");
        self.exclusive_waiters -= usize::from(waiter.holds && request.mode == Mode::Exclusive);
        self.stop_sleeping(waiter, request);
    }

    pub fn sleep(&mut self, waiter: LockWaiter, request: &LockRequest) {
        self.blocked_requests.insert(entry(waiter, request));
        self.blocked_requests_by_anchor.extend(as_delegate(waiter, request));
    }

    pub fn stop_sleeping(&mut self, waiter: LockWaiter, request: &LockRequest) {
        self.blocked_requests.remove(&entry(waiter, request));
        if let Some(delegate) = as_delegate(waiter, request) {
            self.blocked_requests_by_anchor.remove(&delegate);
        }
    }
}

fn as_delegate(waiter: LockWaiter, request: &LockRequest) -> Option<(Slot, Owner)> {
    Some((waiter.anchor.filter(|_| request.mode == Mode::Delegated)?, waiter.owner))
}

fn entry(waiter: LockWaiter, request: &LockRequest) -> (WaiterClass, Owner) {
    ((waiter.holds, request.queued_mode()), waiter.owner)
}

fn first_after(
    queue: &BTreeSet<(WaiterClass, Owner)>,
    class: Option<WaiterClass>,
) -> Option<(WaiterClass, Owner)> {
    CpuCost::EntryVisited.count();
    match class {
        None => queue.first().copied(),
        Some(class) => queue.range((Excluded((class, LAST_OWNER)), Unbounded)).next().copied(),
    }
}

fn oldest_of_each_class(
    queue: &BTreeSet<(WaiterClass, Owner)>,
) -> impl Iterator<Item = (WaiterClass, Owner)> {
    std::iter::successors(first_after(queue, None), |&(class, _)| first_after(queue, Some(class)))
}

// Waiting readers.
impl Lock {
    /// Whether a holder could commit a write at or below `position`.
    pub fn blocks_reader(&self, position: Timestamp) -> bool {
        self.writers.first().is_some_and(|&(commits_above, _)| commits_above < position)
    }

    /// Whether one that shares the collection could, unless this shard's clock is surely past its commit.
    pub fn blocks_follower(&self, position: Timestamp) -> bool {
        self.precedents.first().is_some_and(|&(commits_above, _)| commits_above < position)
    }

    pub fn add_reader(&mut self, position: Timestamp, request_id: RequestId, is_follower: bool) {
        let queue = if is_follower { &mut self.followers } else { &mut self.readers };
        queue.insert((position, request_id));
    }

    pub(super) fn remove_reader(&mut self, position: Timestamp, request_id: RequestId) {
        self.readers.remove(&(position, request_id));
        self.followers.remove(&(position, request_id));
        self.forget_lookups_unless_read();
    }

    pub(super) fn take_unblocked_readers(&mut self) -> Vec<(Timestamp, RequestId)> {
        let mut unblocked = Vec::new();
        while self.readers.first().is_some_and(|&(position, _)| !self.blocks_reader(position)) {
            unblocked.extend(self.readers.pop_first());
        }
        while self.followers.first().is_some_and(|&(position, _)| !self.blocks_follower(position)) {
            unblocked.extend(self.followers.pop_first());
        }
        self.forget_lookups_unless_read();
        unblocked
    }

    /// The writer that could commit earliest, and so holds up the most readers.
    pub fn first_writer(&self) -> Option<Attempt> {
        self.writers.first().map(|&(_, attempt)| attempt)
    }

    /// The writers that hold up a reader at `position`, and that are not being looked up yet.
    pub fn take_writers_to_look_up(&mut self, position: Timestamp) -> Vec<Attempt> {
        let from = self.looked_up_to;
        self.looked_up_to = from.max(position);
        let range = (from, Attempt::default())..(self.looked_up_to, Attempt::default());
        self.writers.range(range).map(|&(_, attempt)| attempt).collect()
    }

    /// Whether a writer that will commit above this timestamp should be being looked up.
    pub fn wants_lookup(&self, commits_above: Timestamp) -> bool {
        commits_above < self.looked_up_to
    }

    fn is_read(&self) -> bool {
        !self.readers.is_empty() || !self.followers.is_empty()
    }

    fn forget_lookups_unless_read(&mut self) {
        if !self.is_read() {
            self.looked_up_to = Timestamp(0);
        }
    }

    /// Whether anybody would need waking if it changed.
    pub fn is_awaited(&self) -> bool {
        !self.blocked_requests.is_empty() || self.is_read()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.holders.is_empty() && self.queue_length() == 0 && !self.is_to_wake
    }
}

// Consistency.
impl Lock {
    /// Checks every index against those who should be in it.
    pub(super) fn verify(&self, users: &Users) -> Consistency {
        let mut expected = Lock::default();
        for (holder, request) in &users.holders {
            expected.add_holder(holder, request, self.held_since);
        }
        for &(waiter, request, is_asleep) in &users.waiters {
            expected.enqueue(waiter, request);
            if is_asleep {
                expected.sleep(waiter, request);
            }
        }
        verify!(self.holders.iter().eq(expected.holders.iter()), "its holders are not its intents");
        verify!(
            (self.held, self.inherited, self.claims, &self.anchors)
                == (expected.held, expected.inherited, expected.claims, &expected.anchors),
            "it miscounts its holders"
        );
        verify!(self.pool == expected.pool, "its pool is not the sum of its pending adds");
        verify!(self.writers.iter().eq(expected.writers.iter()), "it misplaces a pending write");
        verify!(self.precedents.iter().eq(expected.precedents.iter()), "it misplaces a precedent");
        verify!(self.waiters == expected.waiters, "its waiters are not the jobs that want it");
        verify!(self.exclusive_waiters == expected.exclusive_waiters, "it miscounts its waiters");
        verify!(
            self.blocked_requests == expected.blocked_requests,
            "its blocked requests are not the jobs that it wakes"
        );
        verify!(
            self.blocked_requests_by_anchor == expected.blocked_requests_by_anchor,
            "it misplaces a blocked request"
        );
        verify!(!self.is_unused(), "it is kept although nobody uses it");
        let first_reader = self.readers.first().filter(|_| !self.is_to_wake);
        let is_blocked = |&(position, _): &(Timestamp, RequestId)| self.blocks_reader(position);
        verify!(first_reader.is_none_or(is_blocked), "a reader waits for no writer");
        let follower = self.followers.first().filter(|_| !self.is_to_wake);
        verify!(follower.is_none_or(|it| self.blocks_follower(it.0)), "a write follows nothing");
        Ok(())
    }
}

/// Those who should hold one lock, and those who should be waiting for it.
#[derive(Default)]
pub(super) struct Users<'a> {
    pub holders: Vec<(&'a LockHolder, &'a LockRequest)>,
    /// Each with whether it sleeps on this lock.
    pub waiters: Vec<(LockWaiter, &'a LockRequest, bool)>,
}
