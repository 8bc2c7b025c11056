//! How commands name shards to an operator.

use tallyport_model::{GroupId, SlotMap};

/// For example `shard 2 (slots 5462-8191)`. A key's slot follows Redis Cluster's rule.
pub fn name(shard: u16, slots: &SlotMap) -> String {
    slots.describe(GroupId(shard))
}

/// For example `shard 2`, or `shards 2, 5`.
pub fn list(shards: &[u16]) -> String {
    let numbers: Vec<_> = shards.iter().map(u16::to_string).collect();
    format!("{} {}", if shards.len() == 1 { "shard" } else { "shards" }, numbers.join(", "))
}
