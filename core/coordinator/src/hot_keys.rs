//! The contended keys that shards have reported, and each shard's rank in the order of locks.
//!
//! An attempt's anchor holds no intents, so anchoring on a hot key means that this key is
//! never locked across a round of consensus.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId, HashMap, Instant, Slot,
    protocol::LockRank,
    step::{StepRef, StepsRef},
};

use crate::{key_hints::SlotFilter, limits::hot_keys::MAX_KEYS};

struct Report {
    /// The key's exclusive requests a second, and when that was said.
    rate: u32,
    at: Instant,
    /// The same time, or that of a later [`HotKeys::renew`].
    renewed: Instant,
    /// Until when it is taken to have many users at once, and not only many in a second.
    crowded_until: Instant,
}

#[derive(Default)]
pub struct HotKeys {
    keys: HashMap<Blob, Report>,
    slots: SlotFilter,
    ranks: HashMap<GroupId, LockRank>,
    pruned: Instant,
    /// The longest that an attempt has lately taken to lock a hot key, and until when that counts.
    longest_wait: (Duration, Instant),
}

impl HotKeys {
    pub fn note(&mut self, key: Blob, rate: u32, now: Instant, ttl: Duration) {
        if now - self.pruned >= ttl {
            self.keys.retain(|_, report| now - report.renewed < ttl);
            self.slots.refill(self.keys.keys().map(|key| Slot::of(key)));
            self.pruned = now;
        }
        if self.keys.len() < MAX_KEYS || self.keys.contains_key(&key) {
            self.slots.insert(Slot::of(&key));
            let earlier = self.keys.get(&key).map_or(Instant(0), |it| it.crowded_until);
            let crowded_until = if rate == 0 { now + ttl } else { earlier };
            self.keys.insert(key, Report { rate, at: now, renewed: now, crowded_until });
        }
    }

    /// Several requests wait for this key, which matters only if it is hot.
    pub fn note_crowd(&mut self, key: &[u8], until: Instant) {
        self.keys.get_mut(key).into_iter().for_each(|report| report.crowded_until = until);
    }

    pub fn is_crowded(&self, key: &[u8], now: Instant) -> bool {
        self.keys.get(key).is_some_and(|report| now < report.crowded_until)
    }

    /// A transaction with these steps has to wait, so the hot keys that it overwrites stay hot.
    ///
    /// Few attempts get past the queue of one such key to the shard of the next, which therefore
    /// reports little. A coordinator that forgot that next key would lock the two in reverse.
    ///
    /// Appends share their list, so they renew nothing. They would wait only because it counts as hot.
    pub fn renew(&mut self, steps: StepsRef, now: Instant) {
        for step in steps.iter().filter(|it| it.overwrites() && self.slots.contains(it.slot())) {
            // mutant: appends_renew_nothing
            if let Some(report) = self.keys.get_mut(step.key()).filter(|_| !is_append(step)) {
                report.renewed = now;
            }
        }
    }

    /// Whether any of these steps is in the slot of a key that has been hot.
    #[inline]
    pub fn may_include_any(&self, steps: StepsRef) -> bool {
        !self.keys.is_empty() && steps.iter().any(|step| self.slots.contains(step.slot()))
    }

    /// Whether this step names a hot key at all, even if only to share it.
    #[inline]
    pub fn includes(&self, step: StepRef, now: Instant, ttl: Duration) -> bool {
        self.slots.contains(step.slot()) && self.includes_key(step.key(), now, ttl)
    }

    pub fn includes_key(&self, key: &[u8], now: Instant, ttl: Duration) -> bool {
        self.keys.get(key).is_some_and(|report| now < report.renewed + ttl)
    }

    pub fn includes_any(&self, steps: StepsRef, now: Instant, ttl: Duration) -> bool {
        !self.keys.is_empty() && steps.iter().any(|step| self.includes(step, now, ttl))
    }

    /// Whether these steps need a hot key to themselves.
    pub fn needs_any_exclusively(&self, steps: StepsRef, now: Instant, ttl: Duration) -> bool {
        !self.keys.is_empty()
            && steps.iter().any(|step| !step.commutes() && self.includes(step, now, ttl))
    }

    /// Takes a shard's word for its place in the order of locks. No clock of ours has a say, or
    /// coordinators would change their orders at different times.
    pub fn note_rank(&mut self, shard: GroupId, rank: LockRank, is_settled: bool) {
        let known = self.ranks.entry(shard).or_default();
        *known = if is_settled { rank } else { rank.max(*known) };
    }

    /// A shard has one rank for all of its keys, since an attempt locks those together.
    pub fn rank_of(&self, shard: GroupId) -> LockRank {
        self.ranks.get(&shard).copied().unwrap_or_default()
    }

    /// An attempt has locked a hot key, this long after it asked.
    pub fn note_wait(&mut self, wait: Duration, now: Instant, ttl: Duration) {
        if wait >= self.longest_wait(now) {
            self.longest_wait = (wait, now + ttl);
        }
    }

    pub fn longest_wait(&self, now: Instant) -> Duration {
        let (wait, until) = self.longest_wait;
        if now < until { wait } else { Duration::ZERO }
    }

    /// The hottest keys first.
    pub fn hottest(&self, now: Instant, ttl: Duration) -> Vec<(Blob, u32)> {
        let current = self.keys.iter().filter(|(_, report)| now - report.at < ttl);
        let mut keys: Vec<_> = current.map(|(key, report)| (key.clone(), report.rate)).collect();
        keys.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        keys
    }
}

fn is_append(step: StepRef) -> bool {
    step.rare_op().is_some_and(|op| op.is_append())
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        collections::{List, OrderedKind, list::ListStep},
        step::{Op, Step, Steps},
    };

    use super::*;

    #[test]
    fn a_waiter_keeps_a_key_hot_unless_it_only_appends_to_it() {
        let (ttl, at) = (Duration::from_secs(3), |it| Instant(0) + Duration::from_secs(it));
        let ops = [Op::Delete { field: None }, List::op(&ListStep::Append("sale".into()))];
        let stays_hot = ops.map(|op| {
            let mut hot_keys = HotKeys::default();
            hot_keys.note("outbox".into(), 100, at(0), ttl);
            let step = Step { key: "outbox".into(), op, position: 0, answered: false };
            hot_keys.renew(Steps::from([step]).view(), at(2));
            hot_keys.includes_key(b"outbox", at(4), ttl)
        });
        assert_eq!(stays_hot, [true, false]);
    }
}
