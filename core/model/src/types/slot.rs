//! Where a key lives: Redis Cluster's slots, which a [`SlotMap`](crate::SlotMap) divides among the shards.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{Blob, GroupId};

/// One of 16,384 divisions of the key space.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);

impl Slot {
    /// How many slots there are.
    pub const COUNT: u16 = 16_384;

    /// The slot of a key, which is that of its `{hash tag}` if it has one.
    pub fn of(key: &[u8]) -> Slot {
        Slot(crc16::State::<crc16::XMODEM>::calculate(hash_tag(key).unwrap_or(key)) % Slot::COUNT)
    }

    /// A key that lies in this slot, for a step that only needs to reach the slot's shard.
    pub fn some_key(self) -> Blob {
        static NUMBERS: LazyLock<Vec<u32>> = LazyLock::new(|| {
            let mut numbers = vec![0; Slot::COUNT.into()];
            for number in 0..u32::from(u16::MAX) {
                numbers[usize::from(Slot::of(&number.to_be_bytes()).0)] = number;
            }
            numbers
        });
        Blob::new(&NUMBERS[usize::from(self.0 % Slot::COUNT)].to_be_bytes())
    }

    /// The shard that a cluster formed with `shards` gives this slot to. A split may have moved it
    /// since, so the owner must be found in a [`SlotMap`](crate::SlotMap).
    pub fn shard(self, shards: u16) -> GroupId {
        let slot = u32::from(self.0 % Slot::COUNT);
        GroupId((slot * u32::from(shards) / u32::from(Slot::COUNT)) as u16)
    }
}

/// What stands between the first `{` and the next `}`, if anything does.
fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..rest.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_some_key() {
        assert!((0..Slot::COUNT).map(Slot).all(|slot| Slot::of(&slot.some_key()) == slot));
    }

    #[test]
    fn slots_are_redis_clusters() {
        assert_eq!(Slot::of(b"123456789"), Slot(0x31c3));
        assert_eq!(Slot::of(b"foo"), Slot(12182));
        assert_eq!(Slot::of(b"wallet:{foo}:{bar}"), Slot::of(b"foo"));
        assert_ne!(Slot::of(b"{}{foo}"), Slot::of(b"foo"));
    }
}
