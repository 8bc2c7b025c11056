//! Bringing keys into the processor's cache before their requests run.
//!
//! To find a key takes three loads from main memory, each of which depends on the one before. A request
//! does too much else for the processor to overlap those of several keys. Short loops over many keys,
//! one for each load, let it. They change nothing, so no answer can depend on them.

use std::hint::black_box;

use smallvec::SmallVec;
use tallyport_model::{
    protocol::ToShard,
    step::{Op, Step},
};

use super::{Cache, index::NameHash};
use crate::{
    Leader,
    mvcc::{fields::Fields, key::Key},
};

/// More keys than this would not all stay in the nearest cache until they were used.
const MOST_KEYS: usize = 48;

/// Keys that are about to be used, on any of a worker's shards.
#[derive(Default)]
pub struct Prefetch<'a> {
    /// Each with whether its fields will be used too.
    keys: SmallVec<[(&'a Cache, NameHash, bool); MOST_KEYS]>,
}

impl<'a> Prefetch<'a> {
    /// Whether it takes no more keys.
    pub fn is_full(&self) -> bool {
        self.keys.len() == MOST_KEYS
    }

    /// Adds the first keys of a message that this leader is about to receive.
    pub fn add_message(&mut self, leader: &'a Leader, message: &ToShard) {
        let steps: &[Step] = match message {
            ToShard::Prepare { steps, .. }
            | ToShard::Read { steps, .. }
            | ToShard::ReadBatch { steps, .. } => steps,
            ToShard::Decide(decide) => &decide.steps,
            _ => return,
        };
        for run in steps[..steps.len().min(MOST_KEYS)].chunk_by(|a, b| a.key == b.key) {
            let Step { key, op, .. } = &run[0];
            self.add_key(leader, key, op.field().is_some() || matches!(op, Op::Fields));
        }
    }

    /// Adds one key.
    #[inline]
    pub fn add_key(&mut self, leader: &'a Leader, name: &[u8], uses_fields: bool) {
        if !self.is_full() {
            self.keys.push((&leader.cache, NameHash::of(name), uses_fields));
        }
    }

    /// Reads a little of each key that its leader has in memory.
    pub fn run(&self) {
        let mut found: SmallVec<[(&Key, bool); MOST_KEYS]> = SmallVec::new();
        let mut ids = [None; MOST_KEYS];
        for (id, (cache, hash, _)) in ids.iter_mut().zip(&self.keys) {
            *id = cache.data.find(*hash, |_| true);
        }
        let mut sum = 0;
        for (id, &(cache, _, uses_fields)) in ids.iter().zip(&self.keys) {
            let Some(key) = id.map(|id| &cache[id]) else { continue };
            // A key spans several cache lines, in an order that the compiler chooses.
            sum ^= key.name.len() as u64 ^ key.version.0 ^ key.certain_after.0;
            sum ^= u64::from(key.pins) ^ u64::from(key.meta.expires.is_some());
            found.push((key, uses_fields));
        }
        for (key, uses_fields) in found {
            if let (Fields::Packed(pairs), true) = (&key.fields, uses_fields) {
                pairs.prefetch_ends();
            }
        }
        black_box(sum);
    }
}
