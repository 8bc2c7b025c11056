//! What the cache lets go of when it is over its budget.
//!
//! A hand goes round the keys, and counts how often it has passed each since that was last used. A miss costs
//! about the same whatever it loads, so the smaller a key, the more passes it outlasts. A hash gives up its
//! fields first, and then stays as a small key. See journal/decisions/one-cache.md.

use tallyport_model::coverage;

use super::{Cache, index::NameHash};
use crate::{
    ids::KeyId,
    mvcc::{fields::Fields, header::Value, key::Key},
    row_keys::Space,
};

/// The most keys that a sweep, and that a load, looks at for something to evict. When all of them
/// are pinned, each look is wasted.
pub const SWEEP_STEPS: usize = 8192;
pub const LOAD_STEPS: usize = 32;
/// So many keys that are only passed count as one that is looked at.
const PASSES_PER_STEP: usize = 8;
/// An unused key outlasts one pass, and one more for each time that it would fit into so many bytes.
const WORTH_BYTES: usize = 2 << 10;
const MOST_PASSES: usize = 2 + WORTH_BYTES / size_of::<Key>();
/// Once the cache is over its budget by this fraction, no key outlasts more than one pass.
const HASTE_DIVISOR: usize = 16;
/// A hash sheds this much more than the cache is over its budget, and no more than that at once.
const SHED_SLACK: usize = 1 << 20;
const MAX_SHED_BYTES: usize = 32 << 20;

impl Cache {
    /// Evicts keys until the budget is met, sparing those that have been used lately.
    pub fn trim(&mut self, steps: usize) {
        let mut allowed = (steps * PASSES_PER_STEP).min(MOST_PASSES * self.keys.places());
        while allowed > 0
            && let Some(excess @ 1..) = self.bytes().checked_sub(self.budget)
        {
            allowed -= 1;
            self.clock_hand += 1;
            if self.clock_hand >= self.keys.places() {
                self.clock_hand = 0;
            }
            let id = KeyId(self.clock_hand as u32);
            let Some(key) = self.keys.get_mut(self.clock_hand) else { continue };
            let passes = usize::from(key.idle_passes);
            key.idle_passes = key.idle_passes.saturating_add(1);
            let is_worth_more = excess <= self.budget / HASTE_DIVISOR
                && key.space == Space::Data
                && key.value != Value::Missing;
            if is_worth_more && passes.max(1) * key.bytes() <= WORTH_BYTES {
                continue;
            }
            allowed = allowed.saturating_sub(PASSES_PER_STEP - 1);
            if passes == 0 || !self.may_evict(&self[id]) {
                self.shed_fields(id, 0);
                if passes > 0 {
                    self.shed_string(id);
                }
            } else if !(is_worth_more && self.keep_head(id)) {
                self.evict(id);
            }
        }
    }

    /// Lets go of all but the head of a key that could be evicted. Returns whether it had more.
    fn keep_head(&mut self, id: KeyId) -> bool {
        let bytes = self[id].content_bytes();
        if let Value::Hash { .. } = self[id].value {
            coverage::reached("a hash stays in the cache without its fields");
            let mut fields =
                self.change(id, |key| std::mem::replace(&mut key.fields, Fields::Unknown));
            self.discarded.extend(fields.discard());
        }
        self.shed_string(id);
        self[id].content_bytes() < bytes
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
}
