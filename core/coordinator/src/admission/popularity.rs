//! Which keys are named by an unusual share of the requests that have to queue.
//!
//! This is a count-min sketch with two rows, whose counts are halved at intervals. Only requests
//! that queue are counted, so it costs nothing while there is room for everybody.

use super::{KeyHash, queue::Flow};

const COLUMNS: usize = 1 << 14;
/// With this many keys between halvings, a column that no popular key falls in holds about four.
const KEYS_PER_HALVING: usize = 2 * COLUMNS;
/// A key that is named once in about 4,000 times reaches this count.
const POPULAR: u16 = 12;
/// A request with more keys than this is judged by its first ones.
const MAX_KEYS: usize = 32;

#[derive(Default)]
pub struct Popularity {
    /// Both rows, one after the other. It is empty until a request has had to queue.
    counts: Vec<u16>,
    counted: usize,
}

impl Popularity {
    /// Counts a request's keys, and returns the flow that it belongs to.
    pub fn classify(&mut self, keys: impl Iterator<Item = KeyHash>) -> Flow {
        self.counts.resize(2 * COLUMNS, 0);
        let (count, hash) = keys.take(MAX_KEYS).map(|key| (self.count(key), key)).max()?;
        (count >= POPULAR).then_some(hash)
    }

    fn count(&mut self, hash: u64) -> u16 {
        self.counted += 1;
        if self.counted.is_multiple_of(KEYS_PER_HALVING) {
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        let places = [hash as usize % COLUMNS, COLUMNS + (hash >> 32) as usize % COLUMNS];
        let count = self.counts[places[0]].min(self.counts[places[1]]).saturating_add(1);
        for place in places {
            self.counts[place] = self.counts[place].max(count);
        }
        count
    }
}
