//! What the cache lets go of when it is over its budget.
//!
//! A hand goes round the keys, and evicts those that have not been used since it last passed. Their
//! [heads](super::heads) stay longer.

use tallyport_model::coverage;

use super::{Cache, index::NameHash};
use crate::{
    ids::KeyId,
    limits::eviction::{MAX_SHED_BYTES, SHED_SLACK, SWEEP_STEPS},
    mvcc::{
        header::{self, KeyMeta, Value},
        key::{Key, Part},
    },
    row_keys::Space,
};

impl Cache {
    /// Evicts keys until the budget is met, sparing those used since the hand last passed.
    pub fn trim(&mut self, steps: usize) {
        self.shrink_heads(self.room_for_heads(), steps);
        let keys = self.keys.len();
        for _ in 0..steps.min(2 * self.keys.places()) {
            if self.bytes() <= self.budget {
                return;
            }
            self.clock_hand = (self.clock_hand + 1) % self.keys.places();
            let Some(key) = self.keys.get_mut(self.clock_hand) else { continue };
            let spared = std::mem::take(&mut key.recently_used);
            let id = KeyId(self.clock_hand as u32);
            if !spared && self.may_evict(&self[id]) {
                self.keep_head(id);
                self.evict(id);
            } else {
                self.shed_fields(id, 0);
                if !spared {
                    self.shed_string(id);
                }
            }
        }
        // mutant: heads_give_way
        if steps >= SWEEP_STEPS && self.keys.len() == keys {
            let excess = self.bytes().saturating_sub(self.budget);
            self.shrink_heads(self.heads.bytes().saturating_sub(excess), steps);
        }
    }

    /// They have less while the keys that cannot be evicted need more than the rest.
    fn room_for_heads(&self) -> usize {
        self.budget / 3 * 2
    }

    fn shrink_heads(&mut self, room: usize, steps: usize) {
        (0..steps).all(|_| self.heads.shrink(room));
    }

    /// A request pins its keys while it waits for memory or for a lock, and an intent until it is
    /// resolved. Each loads what it lacks before it runs, so none needs a long string meanwhile.
    fn shed_string(&mut self, id: KeyId) {
        let key = &self[id];
        let is_stored =
            key.written_in.max(key.certain_after) <= self.stored && !self.is_recently_written(key);
        if is_stored && key.loads == 0 && self.held_since.is_none() {
            self.change(id, Key::shed_string);
        }
    }

    /// Also makes room for so many bytes that are about to be loaded.
    pub(super) fn shed_fields(&mut self, id: KeyId, incoming: usize) {
        let wanted =
            incoming + MAX_SHED_BYTES.min(self.bytes().saturating_sub(self.budget) + SHED_SLACK);
        let stored = self.stored;
        // mutant: pin_keeps_fields
        let stored = self.held_since.map_or(stored, |(_, batch)| stored.min(batch.previous()));
        self.change(id, |key| key.shed_fields(stored, wanted));
    }

    pub(super) fn may_evict(&self, key: &Key) -> bool {
        // mutant: evict_stored
        key.pins == 0 && key.loads == 0
 // mutant: evict_remembered
 && !self.is_recently_written(key) && key.written_in.max(key.certain_after) <= self.stored
    }

    pub(super) fn evict(&mut self, id: KeyId) {
        let mut key = self.keys.remove(id.0 as usize);
        self.key_bytes -= key.bytes();
        if key.space == Space::Receipts {
            self.receipts.remove(NameHash::of(&key.name), id);
            return;
        }
        self.data.remove(NameHash::of(&key.name), id);
        self.discarded.extend(key.fields.discard());
        if key.value == Value::Missing {
            // mutant: watch_eviction
            self.latest_deletion = self.latest_deletion.max(key.version);
        }
    }

    /// For a key that is about to be evicted. An empty head stands for a missing key.
    fn keep_head(&mut self, id: KeyId) {
        let (key, room) = (&self.keys[id.0 as usize], self.room_for_heads());
        // mutant: only_loaded_heads_stay
        if key.space == Space::Data && key.has(&Part::Head) {
            self.encoded_head.clear();
            if key.value != Value::Missing {
                let head = (key.version, &*key.value.in_head(key.space), key.meta);
                header::write(head, &mut self.encoded_head);
            }
            self.heads.keep((&key.name, NameHash::of(&key.name)), &self.encoded_head, room);
        }
    }

    /// Gives a key that is coming into the cache the head with which it left, if that has been kept.
    pub(super) fn take_head_back(&mut self, key: &mut Key, hash: NameHash) {
        let decode =
            |head: &[u8]| (!head.is_empty()).then(|| header::decode(head).expect("it is ours"));
        let Some(head) = self.heads.take((&key.name, hash), decode) else { return };
        coverage::reached("an evicted key's head is taken back");
        let missing = (self.latest_deletion, Value::Missing, KeyMeta::default());
        let (version, value, meta) = head.unwrap_or(missing);
        key.set_head(version, value, meta);
        self.loads_at_once += 1;
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Blob;

    use super::*;
    use crate::Tuning;

    #[test]
    fn a_key_that_is_evicted_before_it_is_loaded_leaves_no_head() {
        let mut cache = Cache { budget: 8000, ..Cache::tuned(&Tuning::default()) };
        let names = || (0..100_u8).map(|it| Blob::new(&[it]));
        for name in names() {
            let id = cache.find(Space::Data, &name);
            if name[0] % 2 == 0 {
                cache.load_at_once(id, &Part::Head, &mut |_| Some(Vec::new())).unwrap();
            }
        }
        cache.trim(SWEEP_STEPS);
        assert!(cache.bytes() <= cache.budget);
        for name in names() {
            let id = cache.find(Space::Data, &name);
            assert_eq!(cache[id].has(&Part::Head), name[0] % 2 == 0);
        }
    }

    #[test]
    fn heads_give_way_to_keys_that_cannot_be_evicted() {
        let mut cache = Cache { budget: 20_000, ..Cache::tuned(&Tuning::default()) };
        for number in 0..3080_u16 {
            let id = cache.find(Space::Data, &Blob::new(&number.to_be_bytes()));
            cache.load_at_once(id, &Part::Head, &mut |_| Some(Vec::new())).unwrap();
            if number >= 3000 {
                cache.pin(id);
            }
            cache.trim(SWEEP_STEPS);
            assert!(number != 3000 || cache.heads.bytes() > cache.budget / 2);
        }
        cache.trim(SWEEP_STEPS);
        assert!(cache.bytes() <= cache.budget);
    }
}
