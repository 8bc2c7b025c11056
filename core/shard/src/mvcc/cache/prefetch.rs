//! Bringing keys into the processor's cache before their requests run.
//!
//! To find a key takes three loads from main memory, each of which depends on the one before. A request
//! does too much else for the processor to overlap those of several keys. Short loops over many keys,
//! one for each load, let it. They change nothing, so no answer can depend on them.

use smallvec::SmallVec;
use tallyport_model::{prefetch, protocol::ToShard, step::OpRef};

use super::{Cache, index::NameHash};
use crate::{Leader, ids::KeyId, mvcc::fields::Fields, row_keys::Space, txn::intents::Intent};

/// More keys than this would not all stay in the nearest cache until they were used.
const MOST_KEYS: usize = 48;
/// The same for the locks of one intent.
const MOST_LOCKS: usize = 4;
/// How many commits lie between two of the loads that come before one is forgotten.
const COMMITS_APART: usize = 6;

/// Keys that are about to be used, on any of a worker's shards.
#[derive(Default)]
pub struct Prefetch<'a> {
    /// Each with whether its fields will be used too.
    keys: SmallVec<[(&'a Cache, NameHash, bool); MOST_KEYS]>,
    /// Those that have been found, or that an intent has pinned.
    found: SmallVec<[(&'a Cache, KeyId, bool); MOST_KEYS]>,
    /// The intents whose locks are about to be released.
    intents: SmallVec<[(&'a Leader, &'a Intent); MOST_KEYS]>,
}

impl<'a> Prefetch<'a> {
    /// Whether it takes no more keys.
    pub fn is_full(&self) -> bool {
        self.keys.len() + self.found.len() == MOST_KEYS
    }

    /// Adds the first keys of a message that this leader is about to receive.
    pub fn add_message(&mut self, leader: &'a Leader, message: &ToShard) {
        let id = match message {
            ToShard::Prepare { id, .. } => id.as_ref(),
            ToShard::Decide(decide) => decide.idempotency_key.as_ref().map(|key| &key.id),
            _ => None,
        };
        id.into_iter().for_each(|id| leader.cache.receipts.prefetch(NameHash::of(id)));
        let steps = match message {
            ToShard::Prepare { steps, .. }
            | ToShard::Read { steps, .. }
            | ToShard::ReadBatch { steps, .. } => steps,
            ToShard::Decide(decide) => &decide.steps,
            ToShard::Resolve { attempt, .. } if let Some(intent) = leader.intents.get(attempt) => {
                self.intents.push((leader, intent));
                let room = MOST_KEYS - self.keys.len() - self.found.len();
                for id in intent.prefetch().take(room) {
                    leader.cache.keys.prefetch(id);
                    self.found.push((&leader.cache, id, true));
                }
                return;
            }
            ToShard::Resolved { attempt, .. }
                if let Some((record, _)) = leader.txn_records.record(*attempt) =>
            {
                return prefetch(record);
            }
            _ => return,
        };
        let mut last = None;
        for step in steps.iter().take(MOST_KEYS) {
            if last.replace(step).is_none_or(|last| !last.has_key_of(step)) {
                self.add_key(
                    leader,
                    step.key(),
                    step.field().is_some() || step.op() == OpRef::Fields,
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
            if uses_fields && let Fields::Packed(packed) = &cache[id].fields {
                packed.prefetch_directory();
            }
        }
        for (leader, intent) in &self.intents {
            let requests = intent.requests.iter().take(MOST_LOCKS);
            requests.filter_map(|request| leader.locks.get(&request.lock)).for_each(prefetch);
        }
    }
}

impl Cache {
    /// Fetches what it takes to [forget](Cache::forget) the commits that come soon after the oldest.
    /// A receipt is then evicted, which reads its name and finds it in the index.
    #[inline]
    pub(super) fn prefetch_old_commits(&self) {
        let ahead = |loads| self.commits.get(loads * COMMITS_APART).map(|commit| commit.1);
        let receipt = |loads| Some(&self[ahead(loads)?]).filter(|key| key.space == Space::Receipts);
        ahead(3).into_iter().for_each(|id| self.keys.prefetch(id));
        if let Some(receipt) = receipt(2) {
            prefetch(&*receipt.name);
        }
        if let Some(receipt) = receipt(1) {
            self.receipts.prefetch(NameHash::of(&receipt.name));
        }
    }
}
