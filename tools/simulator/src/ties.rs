//! Which keys of a batch no shard may drop. The checks work that out for themselves, so that they do not
//! excuse a node's mistake.

use std::collections::BTreeSet;

use tallyport_model::{Blob, GroupId, request::Ties};

/// The keys of the commands that span shards, and of every command that has one of those keys.
pub fn tied_keys(ties: &Ties, shard_of: impl Fn(&Blob) -> GroupId) -> BTreeSet<Blob> {
    let mut tied = BTreeSet::new();
    loop {
        let known = tied.len();
        for keys in ties.commands() {
            if keys.iter().any(|key| tied.contains(key) || shard_of(key) != shard_of(&keys[0])) {
                tied.extend(keys.iter().cloned());
            }
        }
        if tied.len() == known {
            return tied;
        }
    }
}
