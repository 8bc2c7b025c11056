//! Bringing keys into the processor's cache before their requests run.
//!
//! To find a key takes three loads from main memory, each of which depends on the one before. A request
//! does too much else for the processor to overlap those of several keys. Short loops over many keys,
//! one for each load, let it. They change nothing, so no answer can depend on them.

use smallvec::SmallVec;
use tallyport_model::{
    records::ToShardRef,
    step::{StepRef, Traits},
};

use super::{Cache, index::NameHash};
use crate::{Leader, ids::KeyId};

/// More keys than this would not all stay in the nearest cache until they were used.
const MOST_KEYS: usize = 48;
/// Keys that are about to be used, on any of a worker's shards.
#[derive(Default)]
pub struct Prefetch<'a> {
    /// Each with whether its fields will be used too.
    keys: SmallVec<[(&'a Cache, NameHash, bool); MOST_KEYS]>,
    /// Those that have been found, or that an intent has pinned.
    found: SmallVec<[(&'a Cache, KeyId, bool); MOST_KEYS]>,
}

impl<'a> Prefetch<'a> {
    /// Whether it takes no more keys.
    pub fn is_full(&self) -> bool {
        self.keys.len() + self.found.len() == MOST_KEYS
    }

    /// Adds the first keys of a message that this leader is about to receive.
    pub fn add_message(&mut self, leader: &'a Leader, message: &ToShardRef) {
        let steps = match message {
            ToShardRef::Prepare(prepare) => prepare.steps,
            ToShardRef::Read(read) => read.steps,
            ToShardRef::ReadBatch(batch) => batch.steps,
            ToShardRef::Decide(decide) => {
                if let Some(key) = decide.idempotency_key {
                    leader.cache.new_receipts.prefetch(NameHash::of(key.id));
                }
                decide.steps
            }
            ToShardRef::Resolve(it) if let Some(intent) = leader.intents.get(&it.attempt) => {
                let room = MOST_KEYS - self.keys.len() - self.found.len();
                for &id in intent.prefetch().iter().take(room) {
                    leader.cache.keys.prefetch(id);
                    self.found.push((&leader.cache, id, true));
                }
                return;
            }
            _ => return,
        };
        let mut last: Option<StepRef> = None;
        for step in steps.iter().take(MOST_KEYS) {
            // Keys in one slot with one length are nearly always the same, and a wrong guess does no harm.
            let looks = |it: StepRef| (it.slot(), it.key().len());
            if last.replace(step).is_none_or(|last| looks(last) != looks(step)) {
                self.add_key(
                    leader,
                    step.key(),
                    step.field().is_some() || steps.has(Traits::FIELDS),
                );
            }
        }
    }

    /// Adds one key.
    #[inline]
    pub fn add_key(&mut self, leader: &'a Leader, name: &[u8], uses_fields: bool) {
        if !self.is_full() {
            let hash = NameHash::of(name);
            leader.cache.data.prefetch(hash);
            self.keys.push((&leader.cache, hash, uses_fields));
        }
    }

    /// Fetches each key that its leader has in memory, and the fields that will be used.
    pub fn run(&mut self) {
        for &(cache, hash, uses_fields) in &self.keys {
            let Some(id) = cache.data.find(hash, |_| true) else { continue };
            cache.keys.prefetch(id);
            self.found.push((cache, id, uses_fields));
        }
        for &(cache, id, uses_fields) in &self.found {
            if uses_fields && let Some(packed) = cache[id].fields.packed() {
                packed.prefetch();
            }
        }
    }
}
