//! How commands name shards to an operator.

use tallyport_model::{GroupId, Slot};

/// For example `shard 2 (slots 5462-8191)`. A key's slot follows Redis Cluster's rule.
pub fn name(shard: u16, total: u16) -> String {
    let mut slots = (0..Slot::COUNT).filter(|&slot| Slot(slot).shard(total) == GroupId(shard));
    let first = slots.next().unwrap_or_default();
    format!("shard {shard} (slots {first}-{})", slots.next_back().unwrap_or(first))
}

/// For example `shard 2`, or `shards 2, 5`.
pub fn list(shards: &[u16]) -> String {
    let numbers: Vec<_> = shards.iter().map(u16::to_string).collect();
    format!("{} {}", if shards.len() == 1 { "shard" } else { "shards" }, numbers.join(", "))
}
