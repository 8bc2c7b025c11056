//! Bringing keys into the processor's cache before their requests run.
//!
//! To find a key takes three loads from main memory, each of which depends on the one before. A request
//! does too much else for the processor to overlap those of several keys. Short loops over many keys,
//! one for each load, let it. They change nothing, so no answer can depend on them.

use smallvec::SmallVec;
use tallyport_model::{protocol::Attempt, records::ToShardRef, step::Traits};

use super::{Cache, index::NameHash};
use crate::{Leader, ids::KeyId};

/// More keys than this would not all stay in the nearest cache until they were used.
const MOST_KEYS: usize = 48;

/// Keys that are about to be used, on any of a worker's shards.
#[derive(Default)]
pub struct Prefetch<'a>(SmallVec<[Wanted<'a>; MOST_KEYS]>);

#[derive(Clone, Copy)]
struct Wanted<'a> {
    cache: &'a Cache,
    key: Known,
    uses_fields: bool,
}

#[derive(Clone, Copy)]
enum Known {
    ByHash(NameHash),
    ById(KeyId),
}

impl<'a> Prefetch<'a> {
    /// Whether it takes no more keys.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.0.len() == MOST_KEYS
    }

    /// Adds the first keys of a message that this leader is about to receive.
    #[inline]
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
            ToShardRef::Resolve(it) => return self.add_intent(leader, &it.attempt),
            _ => return,
        };
        let (cache, uses_fields, mut last) =
            (&leader.cache, steps.has(Traits::FIELDS | Traits::RARE), None);
        for step in steps {
            // Keys in one slot with one length are nearly always the same, and a wrong guess does no harm.
            let looks = Some((step.slot(), step.key().len()));
            if std::mem::replace(&mut last, looks) != looks {
                let hash = NameHash::of(step.key());
                cache.data.prefetch(hash);
                let uses_fields = uses_fields || step.field().is_some();
                if !self.add(Wanted { cache, key: Known::ByHash(hash), uses_fields }) {
                    return;
                }
            }
        }
    }

    #[inline(always)]
    fn add_intent(&mut self, leader: &'a Leader, attempt: &Attempt) {
        let (cache, Some(intent)) = (&leader.cache, leader.intents.get(attempt)) else { return };
        for &id in intent.prefetch() {
            cache.keys.prefetch(id);
            if !self.add(Wanted { cache, key: Known::ById(id), uses_fields: true }) {
                return;
            }
        }
    }

    #[inline(always)]
    fn add(&mut self, wanted: Wanted<'a>) -> bool {
        let has_room = !self.is_full();
        if has_room {
            self.0.push(wanted);
        }
        has_room
    }

    /// Fetches each key that its leader has in memory, and the fields that will be used.
    pub fn run(&mut self) {
        // The loads for one key have nothing to overlap with.
        let keys @ [_, _, ..] = &mut self.0[..] else { return };
        for Wanted { cache, key, .. } in keys.iter_mut() {
            let Known::ByHash(hash) = *key else { continue };
            match cache.data.find(hash, |_| true) {
                Some(id) => {
                    cache.keys.prefetch(id);
                    *key = Known::ById(id);
                }
                None => cache.heads.prefetch(hash),
            }
        }
        for wanted in keys.iter() {
            if let Wanted { cache, key: Known::ById(id), uses_fields: true } = *wanted
                && let Some(packed) = cache[id].fields.packed()
            {
                packed.prefetch();
            }
        }
    }
}
