//! Bringing keys into the processor's cache before their requests run.
//!
//! To find a key takes three loads from main memory, each of which depends on the one before. A request
//! does too much else for the processor to overlap those of several keys. Short loops over many keys,
//! one for each load, let it. They change nothing, so no answer can depend on them.

use smallvec::SmallVec;
use tallyport_model::{
    prefetch,
    protocol::Attempt,
    records::ToShardRef,
    step::{self, StepIter, StepRef, Traits},
};

use super::index::NameHash;
use crate::{Leader, ids::KeyId, limits::prefetch::MOST_KEYS, mvcc::fields::Fields};

/// Keys that are about to be used, on any of a worker's shards.
#[derive(Default)]
pub struct Prefetch<'a>(SmallVec<[Wanted<'a>; MOST_KEYS]>);

struct Wanted<'a> {
    leader: &'a Leader,
    key: Known,
    uses_fields: bool,
    /// Its first step, and those after it. An intent's key has none, since they were fetched as it prepared.
    steps: StepIter<'a>,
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
    pub fn add_message(&mut self, leader: &'a Leader, message: &ToShardRef<'a>) {
        let steps = match message {
            ToShardRef::Prepare(prepare) => {
                leader.txn_records.prefetch(prepare.txn_meta.attempt);
                prepare.steps
            }
            ToShardRef::Read(read) => read.steps,
            ToShardRef::ReadBatch(batch) => batch.steps,
            ToShardRef::Decide(decide) => {
                if let Some(key) = decide.idempotency_key {
                    leader.cache.new_receipts.prefetch(NameHash::of(key.id));
                }
                leader.txn_records.prefetch(decide.txn_meta.attempt);
                decide.steps
            }
            ToShardRef::Resolved(it) => return leader.txn_records.prefetch(it.attempt),
            ToShardRef::Resolve(it) => return self.add_intent(leader, &it.attempt),
            _ => return,
        };
        let (cache, uses_fields, mut last) =
            (&leader.cache, steps.has(Traits::FIELDS | Traits::RARE), None);
        let mut rest = steps.iter();
        while let steps = rest.clone()
            && let Some(step) = rest.next()
        {
            // Keys in one slot with one length are nearly always the same, and a wrong guess does no harm.
            let looks = Some((step.slot(), step.key().len()));
            if std::mem::replace(&mut last, looks) != looks {
                let hash = NameHash::of(step.key());
                cache.data.prefetch(hash);
                let uses_fields = uses_fields || step.field().is_some();
                if !self.add(Wanted { leader, key: Known::ByHash(hash), uses_fields, steps }) {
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
            leader.locks.prefetch(id);
            let (key, steps) = (Known::ById(id), StepIter::default());
            if !self.add(Wanted { leader, key, uses_fields: true, steps }) {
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
        for Wanted { leader: Leader { cache, locks, .. }, key, .. } in keys.iter_mut() {
            let Known::ByHash(hash) = *key else { continue };
            match cache.data.find(hash, |_| true) {
                Some(id) => {
                    cache.keys.prefetch(id);
                    locks.prefetch(id);
                    *key = Known::ById(id);
                }
                None => cache.heads.prefetch(hash),
            }
        }
        let mut has_trees = false;
        for fields in keys.iter().filter_map(Wanted::fields) {
            match fields {
                Fields::Packed(packed) => packed.prefetch(),
                Fields::Tree(tree) => {
                    prefetch(&**tree);
                    has_trees = true;
                }
                Fields::Unknown => {}
            }
        }
        if has_trees {
            fetch_from_bases(keys);
        }
    }
}

impl<'a> Wanted<'a> {
    #[inline(always)]
    fn fields(&self) -> Option<&'a Fields> {
        let Known::ById(id) = self.key else { return None };
        self.uses_fields.then(|| &self.leader.cache[id].fields)
    }
}

/// A field of a large hash takes two further loads.
#[inline(never)]
fn fetch_from_bases(keys: &[Wanted]) {
    let mut places = SmallVec::<[_; MOST_KEYS]>::new();
    for wanted in keys {
        let Some(Fields::Tree(tree)) = wanted.fields() else { continue };
        let Some(first) = wanted.steps.clone().next() else { continue };
        let own = wanted.steps.clone().take(MOST_KEYS - places.len());
        for name in own.take_while(|it| it.has_key_of(first)).filter_map(StepRef::field) {
            let place = step::place(name);
            tree.base().prefetch_index(place);
            places.push((tree.base(), place));
        }
    }
    places.into_iter().for_each(|(base, place)| base.prefetch_field(place));
}
