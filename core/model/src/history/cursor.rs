//! Places in the feed, and how the feed is divided among consumers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterId, Slot, Timestamp, protocol::Attempt, step::UnixMillis};

/// A bucket is 2^22 nanoseconds, or about 4 ms.
const BUCKET_BITS: u32 = 22;
/// A cursor ends with so many bytes of checksum.
const CHECKSUM_BYTES: usize = 4;

/// A transaction's place in the feed. It does not depend on how many shards there are.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The commit timestamp.
    pub at: Timestamp,
    /// Tells apart the transactions that have one timestamp. Those commute, so any order will do.
    #[serde(with = "crate::codec::fixed")]
    pub tag: u64,
}

impl Position {
    /// The position of an attempt that commits at this timestamp.
    pub fn of(attempt: Attempt, at: Timestamp) -> Position {
        // Incarnations are random, and one coordinator never uses a start timestamp twice.
        Position { at, tag: attempt.incarnation.wrapping_add(attempt.start_ts.0) }
    }

    /// The position after every transaction that a snapshot at this timestamp shows.
    pub fn end_of(at: Timestamp) -> Position {
        Position { at, tag: u64::MAX }
    }

    /// The position just before this one.
    pub fn previous(self) -> Position {
        match self.tag.checked_sub(1) {
            Some(tag) => Position { tag, ..self },
            None => Position::end_of(Timestamp(self.at.0.saturating_sub(1))),
        }
    }
}

/// A few milliseconds of commit timestamps. Records are stored, indexed and partitioned by bucket.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeBucket(pub u64);

impl TimeBucket {
    /// The bucket that has this timestamp.
    #[inline]
    pub fn of(at: Timestamp) -> TimeBucket {
        TimeBucket(at.0 >> BUCKET_BITS)
    }

    /// The last timestamp before this bucket.
    pub fn before(self) -> Timestamp {
        Timestamp((self.0 << BUCKET_BITS).saturating_sub(1))
    }

    /// The last timestamp in this bucket.
    pub fn end(self) -> Timestamp {
        Timestamp(self.0 << BUCKET_BITS | ((1 << BUCKET_BITS) - 1))
    }

    /// The bucket after this one.
    pub fn next(self) -> TimeBucket {
        TimeBucket(self.0.saturating_add(1))
    }
}

/// One consumer's share of the feed, which is every `count`th bucket. A transaction is in the same
/// bucket on all of its shards, so a shard need not even read the records of other consumers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Which share this is. Only its remainder matters, so shares may be counted from 0 or from 1.
    pub index: u16,
    /// How many shares there are.
    pub count: u16,
}

impl Partition {
    /// The whole feed.
    pub const WHOLE: Partition = Partition { index: 0, count: 1 };

    /// The slots of this share of the keys, for a scan or an export. They do not depend on the shards.
    pub fn slots(self) -> Range<u16> {
        let count = u32::from(self.count.max(1));
        let start = |index: u32| (index * u32::from(Slot::COUNT) / count) as u16;
        let index = u32::from(self.index) % count;
        start(index)..start(index + 1)
    }

    /// The first of this share's buckets that is not before `from`.
    pub fn first_from(self, from: TimeBucket) -> TimeBucket {
        let count = u64::from(self.count.max(1));
        TimeBucket(from.0.saturating_add((u64::from(self.index) + count - from.0 % count) % count))
    }
}

/// Where a consumer has got to. As text, cursors sort in the order of their positions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Everything up to this position has been delivered.
    pub after: Position,
    /// Whose feed it is in. A copy of a cluster has its own ID, since it may lack what a consumer saw.
    pub cluster: ClusterId,
    /// The [fingerprint](super::Fingerprints) of what has been delivered. It is 0 if it is not
    /// known, as for a key's history while some other shard is down. The feed refuses to go on from
    /// a transaction by such a cursor.
    pub past: u64,
    /// For a consumer that asked to start at a wall time, and has had no transaction yet: that time.
    pub not_before: Option<UnixMillis>,
}

impl Cursor {
    /// The `past` of a cursor from disk format 7, whose text had none. The feed takes it on trust.
    pub const UNCHECKED_PAST: u64 = u64::MAX;

    /// The cursor just after this position in a cluster's feed.
    pub fn new(cluster: ClusterId, after: Position) -> Cursor {
        Cursor { after, cluster, past: 0, not_before: None }
    }

    /// The cursor as clients see it.
    pub fn to_text(self) -> String {
        let Position { at, tag } = self.after;
        let not_before = self.not_before.map(|time| time as u64);
        to_text([at.0, tag, self.cluster.0, self.past].into_iter().chain(not_before))
    }

    /// Reads a cursor, unless it is damaged or is something else.
    pub fn parse(text: &[u8]) -> Option<Cursor> {
        let (after, mut rest) = parse(text)?;
        if rest.len() == 1 {
            rest.push(Cursor::UNCHECKED_PAST);
        }
        let (&[cluster, past], rest) =
            rest.split_first_chunk().filter(|(_, rest)| rest.len() <= 1)?;
        let not_before = rest.first().map(|&it| it as i64);
        Some(Cursor { after, cluster: ClusterId(cluster), past, not_before })
    }
}

/// Where a key's history goes on, towards the past.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCursor {
    /// Only transactions before this one are still to come.
    pub before: Position,
    /// The buckets to which the key's newer records pointed, and which are still to be read.
    pub buckets: Vec<TimeBucket>,
}

impl KeyCursor {
    /// The cursor as clients see it.
    pub fn to_text(&self) -> String {
        let Position { at, tag } = self.before;
        format!("k{}", to_text([at.0, tag].into_iter().chain(self.buckets.iter().map(|it| it.0))))
    }

    /// Reads a cursor, unless it is damaged or is something else.
    pub fn parse(text: &[u8]) -> Option<KeyCursor> {
        let (before, buckets) = parse(text.strip_prefix(b"k").filter(|it| it.len() < 16 << 10)?)?;
        Some(KeyCursor { before, buckets: buckets.into_iter().map(TimeBucket).collect() })
    }
}

/// Hexadecimal words of a fixed width, and then a checksum.
fn to_text(words: impl Iterator<Item = u64>) -> String {
    let digit = |word: u64, place: u32| b"0123456789abcdef"[(word >> (4 * place) & 15) as usize];
    let mut text = Vec::with_capacity(72);
    words.for_each(|word| text.extend((0..16).rev().map(|place| digit(word, place))));
    let checksum = xxh3_64(&text);
    text.extend((0..2 * CHECKSUM_BYTES as u32).map(|place| digit(checksum, place)));
    String::from_utf8(text).expect("digits are text")
}

/// The position with which a cursor's text begins, and its other words.
fn parse(text: &[u8]) -> Option<(Position, Vec<u64>)> {
    let word = |digits| u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    let words: Vec<u64> = text.chunks_exact(16).map(word).collect::<Option<_>>()?;
    let [at, tag, ref rest @ ..] = words[..] else { return None };
    let is_intact = to_text(words.iter().copied()).as_bytes() == text && at < 1 << 63;
    is_intact.then(|| (Position { at: Timestamp(at), tag }, rest.to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_with_any_digit_changed_or_missing_is_refused() {
        let cursor = Cursor::new(ClusterId(9), Position { at: Timestamp(1 << 60), tag: 7 });
        let text = cursor.to_text().into_bytes();
        assert_eq!(Cursor::parse(&text), Some(cursor));
        for place in 0..text.len() {
            let mut changed = text.clone();
            changed[place] = if text[place] == b'1' { b'2' } else { b'1' };
            assert_eq!((Cursor::parse(&changed), Cursor::parse(&text[..place])), (None, None));
        }
    }

    #[test]
    fn each_bucket_is_in_one_partition_whether_they_are_counted_from_0_or_from_1() {
        for (first, bucket) in [0, 1].into_iter().flat_map(|it| (0..9).map(move |n| (it, n))) {
            let has = |&index: &u16| Partition { index, count: 3 }.first_from(TimeBucket(bucket));
            assert_eq!((first..first + 3).filter(|it| has(it).0 == bucket).count(), 1);
        }
    }
}
