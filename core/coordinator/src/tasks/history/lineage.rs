//! One page of a key's history, from all the shards that have held the key.
//!
//! A shard that a split has made walks its own records first, and says where in its parent's the
//! chain goes on. Their records overlap in time, since an add that was carried as an intent may have
//! committed before one that the parent had applied. So the walks are merged by position.

use std::{cmp::Reverse, collections::BTreeSet};

use tallyport_model::{
    Slot, Timestamp, coverage,
    history::{KeyCursor, KeyQuery, Position, QueryResult, TimeBucket},
};

#[derive(Default)]
pub struct Walks {
    /// What each walk has found, with the walk's number. An entry without peers is where one gave up.
    found: Vec<(KeyCursor, Option<Vec<Slot>>, usize)>,
    /// For each walk but the last, the buckets that it left for the next.
    inherited: Vec<Vec<TimeBucket>>,
}

impl Walks {
    /// Takes one shard's result. Returns what to ask its parent, if that may have more of the page.
    pub fn add(&mut self, query: &KeyQuery, result: QueryResult) -> Option<KeyQuery> {
        let (own, buckets) = match result {
            QueryResult::KeyInherited(own, buckets) => (*own, Some(buckets)),
            own => (own, None),
        };
        let (found, resume) = match own {
            QueryResult::Key(found) => (found, None),
            QueryResult::KeyCutShort(found, resume) => (found, Some(resume)),
            _ => Default::default(),
        };
        let walk = self.inherited.len();
        self.found.extend(found.into_iter().map(|(cursor, peers)| (cursor, Some(peers), walk)));
        self.found.extend(resume.map(|cursor| (cursor, None, walk)));
        let buckets = buckets?;
        coverage::reached("split: a key's history goes on in the parent");
        self.inherited.push(buckets.clone());
        let newest = Position::end_of(Timestamp(i64::MAX as u64));
        let before = query.cursor.as_ref().map_or(newest, |cursor| cursor.before);
        Some(KeyQuery { cursor: Some(KeyCursor { before, buckets }), ..query.clone() })
    }

    /// The newest `count` transactions, and where to go on if a walk gave up before it had so many.
    /// Each cursor has the buckets that any of the walks had yet to read at that position.
    pub fn finish(mut self, count: usize) -> (Vec<(KeyCursor, Vec<Slot>)>, Option<KeyCursor>) {
        self.found.sort_by_key(|(cursor, peers, _)| (Reverse(cursor.before), peers.is_none()));
        let mut unread = [vec![Vec::new()], self.inherited].concat();
        let mut page = Vec::new();
        for (KeyCursor { before, buckets }, peers, walk) in self.found.into_iter().take(count) {
            unread[walk] = buckets;
            let buckets = BTreeSet::from_iter(unread.concat()).into_iter().collect();
            match peers {
                Some(peers) => page.push((KeyCursor { before, buckets }, peers)),
                None => return (page, Some(KeyCursor { before, buckets })),
            }
        }
        (page, None)
    }
}
