//! Light holds: the locks of a key that has only a few holders, and for which nobody waits.
//!
//! That is nearly every key. A hold is one link in a short chain, and has none of a [`Lock`](super::Lock)'s
//! queues and indexes. The chains hang from a small array, by their keys' IDs, so learning that a key is
//! free takes one load that stays in the processor's cache. A key's locks are either all light or all in
//! the table, and whoever must wait [inflates](super::LockTable::inflate) them first.

use tallyport_model::{Instant, Timestamp, prefetch, protocol::Attempt};

use super::{
    LockHolder, LockId, LockRequest, Mode,
    escrow::{Pending, Verdict},
};
use crate::{
    ids::KeyId,
    limits::locks_light::{BUCKETS, MAX_CHAIN},
};

const END: u32 = u32::MAX;
const UNUSED: Bucket = Bucket { first: END, inflated: 0 };

pub struct LightHolds {
    buckets: Box<[Bucket]>,
    /// A hold is written and read where it lies, and is never moved. The vacant ones form a chain of their own.
    holds: Vec<Hold>,
    vacant: u32,
}

#[derive(Clone, Copy)]
struct Bucket {
    /// Its newest hold.
    first: u32,
    /// How many locks in the table are on its keys.
    inflated: u32,
}

#[derive(Clone)]
pub struct Hold {
    next: u32,
    pub since: Instant,
    pub holder: LockHolder,
    pub request: LockRequest,
}

impl LightHolds {
    pub fn new() -> LightHolds {
        LightHolds { buckets: Box::new([UNUSED]), holds: Vec::new(), vacant: END }
    }

    /// A shard that has never had a lock has a single bucket, since a node may lead thousands of those.
    #[inline(always)]
    fn bucket_to_fill(&mut self, key: KeyId) -> &mut Bucket {
        #[cold]
        fn all_buckets() -> Box<[Bucket]> {
            vec![UNUSED; BUCKETS.get()].into()
        }
        if self.buckets.len() == 1 {
            self.buckets = all_buckets();
        }
        &mut self.buckets[self.place(key)]
    }

    #[inline(always)]
    pub fn prefetch(&self, key: KeyId) {
        prefetch(&self.buckets[self.place(key)]);
    }

    /// If so, the key has no lock of either kind. If not, it may still have none.
    #[inline(always)]
    pub fn is_surely_free(&self, key: KeyId) -> bool {
        let Bucket { first, inflated } = self.buckets[self.place(key)];
        first == END && inflated == 0
    }

    /// If not, the table has no lock on the key.
    #[inline(always)]
    pub fn may_be_inflated(&self, key: KeyId) -> bool {
        self.buckets[self.place(key)].inflated > 0
    }

    /// Notes that the table has gained a lock on this key, or lost one.
    pub fn count_inflated(&mut self, key: KeyId, change: i32) {
        let bucket = self.bucket_to_fill(key);
        bucket.inflated = bucket.inflated.strict_add_signed(change);
    }

    /// The holds on a key and on its fields, newest first.
    #[inline(always)]
    pub fn on(&self, key: KeyId) -> impl Iterator<Item = &Hold> {
        self.chain(key).map(|(_, hold)| hold).filter(move |hold| hold.request.lock.key == key)
    }

    #[inline]
    pub fn has_room(&self, key: KeyId, holds: usize) -> bool {
        self.chain(key).count() + holds <= MAX_CHAIN.get()
    }

    #[inline]
    pub fn add(&mut self, holder: &LockHolder, request: &LockRequest, since: Instant) {
        if self.vacant == END {
            self.grow(holder, request, since);
        }
        let number = self.vacant;
        let next = std::mem::replace(&mut self.bucket_to_fill(request.lock.key).first, number);
        let hold = &mut self.holds[number as usize];
        self.vacant = std::mem::replace(&mut hold.next, next);
        (hold.since, hold.holder) = (since, *holder);
        hold.request = request.clone();
    }

    #[cold]
    fn grow(&mut self, holder: &LockHolder, request: &LockRequest, since: Instant) {
        self.vacant = self.holds.len() as u32;
        self.holds.push(Hold { next: END, since, holder: *holder, request: request.clone() });
    }

    #[inline(always)]
    fn vacate(&mut self, number: usize) {
        let hold = &mut self.holds[number];
        hold.next = std::mem::replace(&mut self.vacant, number as u32);
        hold.request.lock.field = None;
    }

    /// Gives the holder's new state to its holds on this key. Returns whether it has any.
    #[inline]
    pub fn update(&mut self, key: KeyId, holder: &LockHolder) -> bool {
        let (mut number, mut is_found) = (self.buckets[self.place(key)].first, false);
        while let Some(hold) = self.holds.get_mut(number as usize) {
            if hold.request.lock.key == key && hold.holder.owner.attempt == holder.owner.attempt {
                (hold.holder, is_found) = (*holder, true);
            }
            number = hold.next;
        }
        is_found
    }

    /// Removes an attempt's hold on this lock. Returns whether it had one.
    #[inline]
    pub fn remove(&mut self, lock: &LockId, attempt: Attempt) -> bool {
        let is_it = |it: &Hold| it.holder.owner.attempt == attempt && it.request.lock == *lock;
        self.unlink(lock.key, is_it).map(|number| self.vacate(number)).is_some()
    }

    /// Removes the newest hold on a key or on any of its fields.
    pub fn pop(&mut self, key: KeyId) -> Option<Hold> {
        let number = self.unlink(key, |it| it.request.lock.key == key)?;
        let hold = self.holds[number].clone();
        self.vacate(number);
        Some(hold)
    }

    /// As [`Lock::check`](super::Lock::check), but it says only whether the request is granted.
    pub fn admit(
        &self,
        request: &LockRequest,
        counter: impl FnOnce() -> Option<i64>,
        max_sharers: usize,
    ) -> bool {
        let (mut pending, mut sharers, mut interferes) = (Pending::NONE, 0, false);
        for Hold { request: held, .. } in self.on(request.lock.key) {
            if held.lock.field != request.lock.field {
                continue;
            }
            // mutant: light_holds_conflict
            if request.mode.conflicts_with(held.mode) {
                return false;
            }
            interferes |= request.mode.interferes_with(held.mode);
            // mutant: light_holds_are_in_escrow
            held.shared_escrow().into_iter().for_each(|escrow| pending.include(escrow));
            sharers += 1;
        }
        let verdict = || Some(request.escrow.as_ref()?.judge(counter()?, pending));
        !interferes || sharers < max_sharers && verdict() == Some(Verdict::Granted)
    }

    /// Whether a write to this field, or to any part of the key, could commit at or below `position`.
    #[inline]
    pub fn block_reader(&self, key: KeyId, field: Option<&[u8]>, position: Timestamp) -> bool {
        self.on(key).any(|Hold { holder, request, .. }| {
            let is_read = match (field, request.lock.field.as_deref()) {
                (Some(ours), Some(theirs)) => ours == theirs,
                (Some(_), None) => request.mode != Mode::WriteField,
                (None, _) => true,
            };
            // mutant: light_holds_block_readers
            is_read && request.mode.writes() && holder.commits_above.is_some_and(|it| it < position)
        })
    }

    /// How many holds there are. It walks the vacant ones, so it is for tests.
    pub fn count(&self) -> usize {
        let after = |number: u32| self.holds.get(number as usize).map(|hold| hold.next);
        self.holds.len() - std::iter::successors(after(self.vacant), |&it| after(it)).count()
    }

    #[inline(always)]
    fn unlink(&mut self, key: KeyId, is_wanted: impl Fn(&Hold) -> bool) -> Option<usize> {
        let mut previous = END;
        let (number, next) = self.chain(key).find_map(|(number, hold)| {
            is_wanted(hold).then_some((number, hold.next)).or_else(|| {
                previous = number;
                None
            })
        })?;
        match self.holds.get_mut(previous as usize) {
            Some(hold) => hold.next = next,
            None => self.buckets[self.place(key)].first = next,
        }
        Some(number as usize)
    }

    #[inline(always)]
    fn chain(&self, key: KeyId) -> impl Iterator<Item = (u32, &Hold)> {
        let mut next = self.buckets[self.place(key)].first;
        std::iter::from_fn(move || {
            let hold = self.holds.get(next as usize)?;
            Some((std::mem::replace(&mut next, hold.next), hold))
        })
    }

    #[inline(always)]
    fn place(&self, key: KeyId) -> usize {
        key.0 as usize & (self.buckets.len() - 1)
    }
}
