//! Finding the transactions that wrote one key, newest first.
//!
//! The walk starts from the key's version and its index rows, and follows the
//! [chain](super::record) of its records. It reads only buckets in which the key was written, so its
//! cost does not depend on how long the history is.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use tallyport_model::{
    Blob, Slot, Timestamp,
    codec::{self, Malformed},
    coverage,
    history::{ChangeRecord, KeyCursor, KeyQuery, Position, QueryResult, TimeBucket},
    rows::Range,
};

use super::pages::{self, Item, Loaded};
use crate::{
    limits::key_walk::{MAX_FRUITLESS, ROWS},
    mvcc::header,
    row_keys::{self, RowName, Space},
};

pub struct KeyWalk {
    key: Blob,
    head: RowName,
    count: usize,
    /// Only transactions between these are wanted.
    kept_after: Timestamp,
    before: Position,
    /// The buckets still to be read, of those that a version or a record points to.
    chained: BTreeSet<TimeBucket>,
    /// The same for the index rows that have been loaded, and where the rest of those begin.
    indexed: BTreeSet<TimeBucket>,
    unloaded_index: Option<TimeBucket>,
    loading: Loading,
    /// The key's records in the bucket that is being read.
    in_bucket: Vec<(Position, Vec<Slot>)>,
    found: Vec<(KeyCursor, Vec<Slot>)>,
    fruitless: usize,
    /// Where the walk is to go on, if it has ended before it found enough.
    resume: Option<KeyCursor>,
    /// The bucket in which a split made this shard, if records are kept from before that.
    born_in: Option<TimeBucket>,
    /// The buckets up to that one to which the walk has been led.
    inherited: BTreeSet<TimeBucket>,
}

#[derive(Clone, Copy)]
enum Loading {
    Head,
    Index,
    Bucket(TimeBucket),
}

impl KeyWalk {
    /// `cached` is the key's version, if its head is in memory. Nothing above `newest` is listed.
    /// Returns the first rows to load too.
    pub fn start(
        KeyQuery { key, cursor, count }: KeyQuery,
        cached: Option<Timestamp>,
        kept_after: Timestamp,
        newest: Option<Timestamp>,
        born_at: Option<Timestamp>,
    ) -> (KeyWalk, Option<Range>) {
        let needs_head = cursor.is_none() && cached.is_none();
        let KeyCursor { before, buckets } = cursor.unwrap_or(KeyCursor {
            before: Position::end_of(Timestamp(u64::MAX)),
            buckets: cached.map(TimeBucket::of).into_iter().collect(),
        });
        let mut walk = KeyWalk {
            head: row_keys::head(Space::Data, Slot::of(&key), &key),
            key,
            count: count.into(),
            kept_after,
            // The walk still begins above it, since a later deletion's index row starts the chain.
            before: newest.map_or(before, |at| Position::end_of(at).min(before)),
            chained: buckets.into_iter().collect(),
            indexed: BTreeSet::new(),
            unloaded_index: Some(TimeBucket::of(before.at)),
            loading: Loading::Head,
            in_bucket: Vec::new(),
            found: Vec::new(),
            fruitless: 0,
            resume: None,
            born_in: born_at.filter(|&at| at > kept_after).map(TimeBucket::of),
            inherited: BTreeSet::new(),
        };
        let head = Blob::new(&walk.head);
        let range = match needs_head {
            true => {
                Some(Range { from: head.clone(), prefix: head, until: None, limit: 1, heads: true })
            }
            false => walk.next_range(),
        };
        (walk, range)
    }

    /// Takes the rows that it asked for, and says which to load next.
    pub fn advance(&mut self, Loaded { rows, rest }: Loaded) -> Result<Option<Range>, Malformed> {
        match self.loading {
            Loading::Head => {
                for row in rows.iter().filter(|row| *row.name == *self.head) {
                    self.chained.insert(TimeBucket::of(header::decode(&row.value)?.0));
                }
            }
            Loading::Index => {
                for row in &rows {
                    self.indexed.insert(row_keys::parse_history_index(&row.name)?);
                }
                let oldest = rest.and(self.indexed.first());
                self.unloaded_index = oldest.and_then(|it| it.0.checked_sub(1)).map(TimeBucket);
            }
            Loading::Bucket(bucket) => {
                for item in rows.iter().flat_map(pages::items) {
                    if let Item::Record(record) = item? {
                        self.examine(bucket, record)?;
                    }
                }
                if let Some(rest) = rest {
                    return Ok(Some(bucket_from(bucket, &rest)));
                }
                self.finish_bucket(bucket);
            }
        }
        Ok(self.next_range())
    }

    pub fn finish(mut self) -> QueryResult {
        self.found.truncate(self.count);
        let full = self.found.last().filter(|_| self.found.len() == self.count).map(|it| &it.0);
        let ended_in = self.resume.as_ref().or(full).map(|it| TimeBucket::of(it.before.at));
        let own = match self.resume {
            Some(resume) => QueryResult::KeyCutShort(self.found, resume),
            None => QueryResult::Key(self.found),
        };
        let Some(born_in) = self.born_in.filter(|&it| ended_in <= Some(it)) else { return own };
        self.inherited.extend(self.chained.range(..=born_in));
        QueryResult::KeyInherited(Box::new(own), self.inherited.into_iter().collect())
    }

    fn examine(&mut self, bucket: TimeBucket, record: &[u8]) -> Result<(), Malformed> {
        // Searching the bytes is much cheaper than decoding them.
        if memchr::memmem::find(record, &self.key).is_none() {
            return Ok(());
        }
        let ChangeRecord { part, peers, .. } = codec::decode(record)?;
        let Some(own) = part.keys.iter().find(|it| it.key == self.key) else { return Ok(()) };
        if own.previous > 0 {
            self.chained.insert(TimeBucket(bucket.0.saturating_sub(own.previous)));
        }
        if own.is_change() && part.position.at > self.kept_after && part.position < self.before {
            self.in_bucket.push((part.position, peers));
        }
        Ok(())
    }

    fn finish_bucket(&mut self, bucket: TimeBucket) {
        let start = Position::end_of(bucket.before());
        if self.in_bucket.is_empty() && start < self.before {
            self.fruitless += 1;
            if self.fruitless >= MAX_FRUITLESS.get() {
                coverage::reached("history: a walk along a key's chain is cut short");
                let before = Position { at: start.at + Duration::from_nanos(1), tag: 0 };
                self.resume =
                    Some(KeyCursor { before, buckets: self.chained.iter().copied().collect() });
            }
        }
        self.in_bucket.sort_by_key(|(position, _)| Reverse(*position));
        let buckets: Vec<_> = self.chained.iter().copied().chain([bucket]).collect();
        for (before, peers) in self.in_bucket.drain(..) {
            self.found.push((KeyCursor { before, buckets: buckets.clone() }, peers));
        }
    }

    fn next_range(&mut self) -> Option<Range> {
        if self.found.len() >= self.count || self.resume.is_some() {
            return None;
        }
        let newest = self.chained.last().max(self.indexed.last()).copied();
        if let Some(unloaded) = self.unloaded_index.filter(|&it| Some(it) >= newest) {
            self.loading = Loading::Index;
            return Some(pages::index_rows_from(&self.head, unloaded, ROWS.get()));
        }
        let bucket = newest.filter(|&it| it >= TimeBucket::of(self.kept_after))?;
        self.inherited.extend(Some(bucket).filter(|&it| Some(it) <= self.born_in));
        self.chained.remove(&bucket);
        self.indexed.remove(&bucket);
        self.loading = Loading::Bucket(bucket);
        Some(bucket_from(bucket, &row_keys::history_bucket(bucket)))
    }
}

/// The range of one bucket's pages, from this name on.
fn bucket_from(bucket: TimeBucket, from: &[u8]) -> Range {
    let prefix = Blob::new(&row_keys::history_bucket(bucket));
    Range { prefix, ..pages::pages_from(from, ROWS.get()) }
}
