//! The hash function of every table in memory, and its seed.
//!
//! Whoever knows the seed can make any number of names with one hash, and a table of those takes
//! time by the square of their number. So the `tallyport` command chooses a secret seed as it starts.
//! The simulator and the tests choose none, and get a fixed one, so that they replay exactly.
//!
//! A hash from here, or the order of a table, means nothing to another process. Nothing that is
//! stored, or that two nodes must agree on, may depend on either.

use std::{hash::BuildHasher, sync::OnceLock};

use foldhash::{
    SharedSeed,
    fast::{FixedState, FoldHasher},
};

/// It is settled by the first hash at the latest, since no table would survive a change.
static SECRET: OnceLock<Option<(u64, SharedSeed)>> = OnceLock::new();

/// Gives every table of this process a secret seed.
///
/// # Panics
///
/// If anything has been hashed already, or if it is called twice.
pub fn seed_hash_tables([first, second]: [u64; 2]) {
    let outcome = SECRET.set(Some((first, SharedSeed::from_u64(second))));
    assert!(outcome.is_ok(), "the seed must be chosen before any table is used");
}

/// Hashes with this process's seed.
#[derive(Debug, Clone, Copy, Default)]
pub struct ProcessSeed;

impl BuildHasher for ProcessSeed {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> FoldHasher<'static> {
        match SECRET.get_or_init(|| None) {
            Some((first, shared)) => FoldHasher::with_seed(*first, shared),
            None => FixedState::default().build_hasher(),
        }
    }
}
