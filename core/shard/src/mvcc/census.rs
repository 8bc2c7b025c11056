//! How a shard's recent commits have changed which keys exist.
//!
//! The undo log says what one key was at a snapshot. The census says which keys to ask about, so that a
//! snapshot can count or list them all, and which of them went because their time had passed.
//!
//! Writes to different fields of a hash may be applied in any order, so a hash can have been missing at
//! a timestamp although no commit removed it. An entry therefore has the change in its key's *size*,
//! which can be summed in any order. That is the number of fields, or 1 for a string.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    HashMap, Timestamp,
    codec::{self, Malformed},
    coverage,
    step::UnixMillis,
};

use crate::{
    ids::KeyId,
    mvcc::{header::Value, key::Key, staircase::Staircase},
    outbox::Outbox,
    row_keys,
};

/// Which commits a request sees.
#[derive(Debug, Clone, Copy)]
pub struct ReadPoint {
    /// It sees all that are at or below this.
    pub at: Timestamp,
    /// It also sees the expiry of each key whose time is no later than this, if that is the next thing
    /// to have happened to the key.
    pub expired_through: Option<UnixMillis>,
}

impl ReadPoint {
    pub const NEWEST: ReadPoint = ReadPoint { at: Timestamp(u64::MAX), expired_through: None };
}

/// The deletion of a key whose time had passed.
#[derive(Clone, Copy)]
pub struct Expiry {
    pub time: UnixMillis,
    pub at: Timestamp,
    /// The lowest timestamp of any snapshot that has it. That is `at`, until one [takes it in](Census::take_in).
    pub seen_from: Timestamp,
    /// The version that it deleted.
    pub version: Timestamp,
}

/// The latest time with which any key has expired. It is logged, because the clocks that a new leader
/// can read may be behind those that its predecessor went by.
#[derive(Debug, Serialize, Deserialize)]
struct ExpiredThrough(UnixMillis);

#[cfg(test)]
tallyport_golden::stored_types!(ExpiredThrough);

struct Entry {
    key: KeyId,
    at: Timestamp,
    /// The highest `at` up to here.
    highest: Timestamp,
    growth: i64,
    creates: bool,
    /// The key's time before the commit.
    was_expiring: Option<UnixMillis>,
}

/// Its keys are pinned by the cache's list of commits, with which its entries are forgotten.
#[derive(Default)]
pub struct Census {
    entries: VecDeque<Entry>,
    /// Each of those keys' last expiry, if that has an entry.
    expiries: HashMap<KeyId, Expiry>,
    /// By time, the highest timestamp at which a key that was near that time has been seen. It does not name the
    /// keys, since a count sees them all.
    sightings: Staircase<UnixMillis, Timestamp>,
    /// By timestamp, the latest time with which any key has expired.
    expired: Staircase<Timestamp, UnixMillis>,
    /// The highest timestamp of any entry, forgotten or not.
    highest: Timestamp,
    /// The highest of one that is forgotten, and of one of those that created its key.
    forgotten: Timestamp,
    forgotten_creation: Timestamp,
    /// No key with a later time than this has expired, apart from those in `expiries`.
    forgotten_through: Option<UnixMillis>,
    /// The last [`ExpiredThrough`] that was logged.
    logged_through: Option<UnixMillis>,
    /// When the shard last gave slots away. A scan from before then covered more than the shard does.
    pub split_at: Timestamp,
}

impl Census {
    /// A census that knows only how late earlier commits and expiries can have been.
    pub fn after(highest: Timestamp, expired_through: Option<UnixMillis>) -> Census {
        let mut expired = Staircase::default();
        expired_through.into_iter().for_each(|time| expired.note(Timestamp(0), time));
        Census {
            highest,
            forgotten: highest,
            forgotten_creation: highest,
            expired,
            forgotten_through: expired_through,
            ..Census::default()
        }
    }

    /// Takes the row in which earlier leaders logged how late their expiries were.
    pub fn recover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        let ExpiredThrough(time) = codec::decode(row)?;
        self.logged_through = Some(time);
        self.expired.note(Timestamp(0), time);
        self.forgotten_through = self.forgotten_through.max(Some(time));
        Ok(())
    }

    /// Takes a commit to a key that had this [`size`] and this time. Returns whether it has made an entry.
    #[inline]
    pub fn note_commit(
        &mut self,
        (id, key): (KeyId, &Key),
        (old_size, was_expiring): (i64, Option<UnixMillis>),
        at: Timestamp,
    ) -> bool {
        let growth = size(&key.value) - old_size;
        if growth == 0 && was_expiring.is_none() {
            return false;
        }
        self.highest = self.highest.max(at);
        let (highest, creates) = (self.highest, old_size == 0);
        self.entries.push_back(Entry { key: id, at, highest, growth, creates, was_expiring });
        true
    }

    /// Says that the commit at `expiry.at` deletes the key because its time has passed.
    pub fn note_expiry(&mut self, id: KeyId, expiry: Expiry, outbox: &mut Outbox) {
        // mutant: expiries_are_inherited
        if self.logged_through < Some(expiry.time) {
            self.logged_through = Some(expiry.time);
            outbox.put(row_keys::EXPIRED_THROUGH, &ExpiredThrough(expiry.time));
        }
        self.expired.note(expiry.at, expiry.time);
        let earlier = self.expiries.insert(id, expiry);
        self.forgotten_through = self.forgotten_through.max(earlier.map(|it| it.time));
    }

    /// A request at this timestamp has seen keys, of which none has an earlier time than `soonest`.
    #[inline]
    pub fn note_seen(&mut self, soonest: Option<UnixMillis>, at: Timestamp) {
        soonest.into_iter().for_each(|time| self.sightings.note(time, at));
    }

    /// Moves back to a snapshot's timestamp the later expiries that it includes, of these keys or else of all.
    /// It refuses if any of those keys may have been seen since, for the snapshot would miss what came before that.
    /// It also refuses a snapshot that lacks an expiry which an earlier one has taken in.
    pub fn take_in(&mut self, point: ReadPoint, keys: Option<Vec<KeyId>>) -> bool {
        let mut keys = keys.unwrap_or_else(|| self.expiries.keys().copied().collect());
        let was_moved_below = |it: Expiry| it.seen_from <= point.at && point.at < it.at;
        let is_missed = |key| self.expiry(key).is_some_and(was_moved_below);
        if keys.iter().any(|&key| self.timestamp_for(key, point) == point.at && is_missed(key)) {
            return false;
        }
        keys.retain(|&key| self.timestamp_for(key, point) > point.at);
        let latest = keys.iter().map(|key| self.expiries[key].time).max();
        // mutant: expiry_follows_sightings
        if latest.and_then(|time| self.sightings.highest(time)) > Some(point.at) {
            coverage::reached("a snapshot cannot take in the expiry of a key that was seen since");
            return false;
        }
        latest.into_iter().for_each(|time| self.expired.note(point.at, time));
        for key in keys {
            // mutant: moved_expiry_stays_moved
            self.expiries.entry(key).and_modify(|it| it.seen_from = it.seen_from.min(point.at));
        }
        true
    }

    /// Keys have left the shard at this timestamp, which is above every entry's, by no commit.
    pub fn note_split(&mut self, at: Timestamp) {
        for mark in [&mut self.highest, &mut self.forgotten, &mut self.forgotten_creation] {
            *mark = at.max(*mark);
        }
        self.split_at = at;
    }

    pub fn forget_oldest(&mut self) {
        let entry = self.entries.pop_front().expect("its commit has an entry");
        self.forgotten = self.forgotten.max(entry.at);
        if entry.creates {
            self.forgotten_creation = self.forgotten_creation.max(entry.at);
        }
        if entry.was_expiring.is_some()
            && self.expiry(entry.key).is_some_and(|it| it.at == entry.at)
        {
            self.expiries.remove(&entry.key);
            self.forgotten_through = self.forgotten_through.max(entry.was_expiring);
        }
        // A burst of writes must not leave its room taken for ever.
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(self.entries.capacity() / 4);
            self.expiries.shrink_to(2 * self.expiries.len());
        }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.entries.len() * size_of::<Entry>() + self.expiries.len() * size_of::<(KeyId, Expiry)>()
    }

    /// No later commit has changed which keys exist.
    pub fn highest(&self) -> Timestamp {
        self.highest
    }

    /// A bound on the times with which this key has expired, or with `None` any key.
    #[inline]
    pub fn expired_through(&self, key: Option<KeyId>) -> Option<UnixMillis> {
        let Some(key) = key else { return self.any_expired_by(ReadPoint::NEWEST.at) };
        self.forgotten_through.max(self.expiry(key).map(|it| it.time))
    }

    /// A bound on the times with which this key had expired by a snapshot. A later expiry is no part of that,
    /// and a read that took it in would miss the commits between the two.
    pub fn expired_by(&self, key: KeyId, at: Timestamp) -> Option<UnixMillis> {
        // mutant: later_expiry_tears_nothing
        let seen = self.expiry(key).filter(|expiry| expiry.seen_from <= at);
        self.forgotten_through.max(seen.map(|expiry| expiry.time))
    }

    /// The same for all keys.
    pub fn any_expired_by(&self, at: Timestamp) -> Option<UnixMillis> {
        self.expired.highest(at)
    }

    /// The key's last expiry, if it is remembered.
    #[inline]
    pub fn expiry(&self, key: KeyId) -> Option<Expiry> {
        if self.expiries.is_empty() { None } else { self.expiries.get(&key).copied() }
    }

    /// The timestamp to which a request rewinds this key.
    #[inline]
    pub fn timestamp_for(&self, key: KeyId, point: ReadPoint) -> Timestamp {
        let Some(through) = point.expired_through else { return point.at };
        let seen = self.expiry(key).filter(|it| it.time <= through && it.version <= point.at);
        seen.map_or(point.at, |expiry| expiry.at.max(point.at))
    }

    /// What the commits that a request does not see have done, unless some of those are forgotten.
    pub fn unseen(&self, point: ReadPoint) -> Option<Unseen> {
        let mut unseen = (point.at >= self.forgotten).then(Unseen::default)?;
        for entry in self.later_than(point.at) {
            unseen.entries += 1;
            if entry.at > self.timestamp_for(entry.key, point) {
                *unseen.growth.entry(entry.key).or_default() += entry.growth;
                unseen.soonest = unseen.soonest.into_iter().chain(entry.was_expiring).min();
            }
        }
        Some(unseen)
    }

    /// Whether a snapshot shows the expiry of a key whose time is later than `point` says, or a key that
    /// has changed since although its time was no later.
    pub fn is_torn_at(&self, point: ReadPoint) -> bool {
        let is_early =
            |it: &Expiry| it.seen_from <= point.at && Some(it.time) > point.expired_through;
        let has_overdue =
            |unseen: Unseen| unseen.soonest.is_some() && unseen.soonest <= point.expired_through;
        self.expiries.values().any(is_early) || self.unseen(point).is_none_or(has_overdue)
    }

    /// The keys that commits above `since` have created, unless some of those are forgotten. Also
    /// returns how many entries were searched.
    pub fn created(&self, since: Timestamp) -> Option<(Vec<KeyId>, usize)> {
        let (mut keys, mut searched) = ((since >= self.forgotten_creation).then(Vec::new)?, 0);
        for entry in self.later_than(since) {
            searched += 1;
            keys.extend((entry.creates && entry.at > since).then_some(entry.key));
        }
        keys.sort_unstable();
        keys.dedup();
        Some((keys, searched))
    }

    /// At least the entries above `at`.
    fn later_than(&self, at: Timestamp) -> impl Iterator<Item = &Entry> {
        self.entries.iter().rev().take_while(move |entry| entry.highest > at)
    }
}

#[derive(Default)]
pub struct Unseen {
    /// By how much they have changed each key's size.
    pub growth: BTreeMap<KeyId, i64>,
    /// The earliest time that any of their keys had before them.
    pub soonest: Option<UnixMillis>,
    /// How many entries were searched.
    pub entries: usize,
}

/// It is zero just if the key is missing.
#[inline]
pub fn size(value: &Value) -> i64 {
    match *value {
        Value::Missing => 0,
        Value::Hash { fields, .. } => fields.max(1) as i64,
        Value::String(_) | Value::LongString { .. } => 1,
    }
}
