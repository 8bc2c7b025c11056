//! The heads of keys that have been evicted, in a quarter of the room that a [`Key`](crate::mvcc::key::Key) takes.
//!
//! This is a victim cache. A key's head is here only while the key is not in the cache proper, and every use
//! of a key takes it back first. So no head here can be stale. See journal/decisions/one-cache.md.
//!
//! A name hashes to a bucket, whose entries lie in the order in which they came. The table grows and shrinks
//! a bucket at a time, by linear hashing, since its share of memory changes every second.
//!
//! ```text
//! a byte of the name's hash | the name's length | the head's length | the name | the head
//! ```

use std::ops::Range;

use tallyport_model::prefetch;

use super::index::NameHash;
use crate::limits::cache_heads::BUCKET_BYTES;

const PREFIX_BYTES: usize = 3;
/// A longer entry would push several others out.
const MOST_ENTRY_BYTES: usize = 255;

#[derive(Default)]
pub struct Heads {
    buckets: Vec<Vec<u8>>,
    /// What the entries take.
    used: usize,
}

impl Heads {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.buckets.len() * Heads::bucket_bytes()
    }

    fn bucket_bytes() -> usize {
        BUCKET_BYTES.get() + size_of::<Vec<u8>>()
    }

    /// Keeps a head, unless it is long. The oldest give way once the table has taken its `room`.
    pub fn keep(&mut self, (name, hash): (&[u8], NameHash), head: &[u8], room: usize) {
        let size = PREFIX_BYTES + name.len() + head.len();
        if size > MOST_ENTRY_BYTES {
            return;
        }
        // Buckets that have yet to be divided are twice as full as the rest.
        if self.used >= self.bytes() / 5 * 2 && self.bytes() + Heads::bucket_bytes() <= room {
            self.grow();
        }
        self.append(hash, [&[hash.tag(), name.len() as u8, head.len() as u8], name, head]);
    }

    #[inline]
    pub fn prefetch(&self, hash: NameHash) {
        self.place(hash).into_iter().for_each(|place| prefetch(&self.buckets[place][..]));
    }

    /// Removes the head of this name, if it is here, and returns what `read` makes of it.
    pub fn take<T>(&mut self, (name, hash): (&[u8], NameHash), read: fn(&[u8]) -> T) -> Option<T> {
        let place = self.place(hash)?;
        let bucket = &mut self.buckets[place];
        prefetch(&bucket[..]);
        let is_it = |it: &Range<usize>| {
            bucket[it.start] == hash.tag() && name_of(&bucket[it.start..]) == name
        };
        let entry = entries(bucket).find(is_it)?;
        let head = read(&bucket[entry.start + PREFIX_BYTES + name.len()..entry.end]);
        self.used -= entry.len();
        // mutant: head_is_taken_back
        bucket.drain(entry);
        Some(head)
    }

    /// Gives up one bucket, if it has more than its `room`. Returns whether it did.
    pub fn shrink(&mut self, room: usize) -> bool {
        let Some(last) = (self.bytes() > room).then(|| self.buckets.pop()).flatten() else {
            return false;
        };
        self.place_again(&last);
        true
    }

    fn grow(&mut self) {
        let (new, empty) = (self.buckets.len(), || Vec::with_capacity(BUCKET_BYTES.get()));
        self.buckets.push(empty());
        if let Some(level) = new.checked_ilog2() {
            // mutant: heads_are_divided
            let divided = std::mem::replace(&mut self.buckets[new - (1 << level)], empty());
            self.place_again(&divided);
        }
    }

    fn place_again(&mut self, bucket: &[u8]) {
        self.used -= bucket.len();
        for entry in entries(bucket).map(|entry| &bucket[entry]) {
            self.append(NameHash::of(name_of(entry)), [entry]);
        }
    }

    fn append<const N: usize>(&mut self, hash: NameHash, parts: [&[u8]; N]) {
        let Some(place) = self.place(hash) else { return };
        let (bucket, size) =
            (&mut self.buckets[place], parts.iter().map(|it| it.len()).sum::<usize>());
        if let Some(excess @ 1..) = (bucket.len() + size).checked_sub(BUCKET_BYTES.get()) {
            let oldest = entries(bucket).find(|entry| entry.end >= excess).expect("any entry fits");
            bucket.drain(..oldest.end);
            self.used -= oldest.end;
        }
        parts.into_iter().for_each(|part| bucket.extend_from_slice(part));
        self.used += size;
    }

    #[inline]
    fn place(&self, hash: NameHash) -> Option<usize> {
        let half = 1 << self.buckets.len().checked_ilog2()?;
        let place = hash.number() & (2 * half - 1);
        Some(if place < self.buckets.len() { place } else { place - half })
    }
}

fn entries(bucket: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, &[_, name, head]) = (end, bucket[end..].first_chunk()?);
        end += PREFIX_BYTES + usize::from(name) + usize::from(head);
        Some(start..end)
    })
}

fn name_of(entry: &[u8]) -> &[u8] {
    &entry[PREFIX_BYTES..][..entry[1].into()]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn named(name: &[u8]) -> (&[u8], NameHash) {
        (name, NameHash::of(name))
    }

    #[test]
    fn a_head_comes_back_as_it_was_last_kept_or_not_at_all_while_the_table_grows_and_shrinks() {
        let (mut heads, mut kept) = (Heads::default(), BTreeMap::new());
        let (mut random, mut room, mut found) = (fastrand::Rng::with_seed(1), 0, 0);
        for round in 0..100_000 {
            if round % 2000 == 0 {
                room = random.usize(..4).pow(2) * 8000;
                while heads.shrink(room) {}
            }
            let name = "9".repeat(random.usize(..3) * 20) + &random.u32(..200).to_string();
            let expected = kept.remove(&name);
            if let Some(head) = heads.take(named(name.as_bytes()), <[u8]>::to_vec) {
                assert_eq!(Some(head), expected);
                found += 1;
            }
            if random.u8(..4) > 0 {
                let head = vec![random.u8(..); random.usize(..17).pow(2)];
                heads.keep(named(name.as_bytes()), &head, room);
                kept.insert(name, head);
            }
            assert!(heads.bytes() <= room);
            assert_eq!(heads.used, heads.buckets.iter().map(Vec::len).sum::<usize>());
        }
        assert!(found > 15_000, "{found}");
    }

    #[test]
    fn nearly_all_heads_stay_in_half_as_much_room_again_as_they_take() {
        let (mut heads, names) =
            (Heads::default(), || (10_000..60_000).map(|it| format!("player:{it}")));
        let room = 50_000 * (PREFIX_BYTES + 12 + 15) * 3 / 2;
        names().for_each(|name| heads.keep(named(name.as_bytes()), &[7; 15], room));
        let found = names().filter(|name| heads.take(named(name.as_bytes()), |_| ()).is_some());
        assert!(found.count() > 45_000);
    }
}
