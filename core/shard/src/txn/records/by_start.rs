//! A table of attempts in which those that began together lie together.
//!
//! An attempt is remembered for seconds, but nearly every search is for one that began milliseconds
//! ago. In one large table each of those would wait for main memory, and growing it would hold up a turn.

use tallyport_model::{HashMap, protocol::Attempt};

/// A table takes the attempts of about 67 ms, and its turn comes again after about 4 s.
const PERIOD_BITS: u32 = 26;
const TABLES: usize = 64;

pub struct ByStart<V> {
    tables: Box<[HashMap<Attempt, V>; TABLES]>,
    len: usize,
}

impl<V> Default for ByStart<V> {
    fn default() -> ByStart<V> {
        ByStart { tables: Box::new(std::array::from_fn(|_| HashMap::default())), len: 0 }
    }
}

#[inline]
fn table_of(attempt: &Attempt) -> usize {
    (attempt.start_ts.0 >> PERIOD_BITS) as usize % TABLES
}

impl<V> ByStart<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, attempt: &Attempt) -> Option<&V> {
        self.tables[table_of(attempt)].get(attempt)
    }

    pub fn contains_key(&self, attempt: &Attempt) -> bool {
        self.get(attempt).is_some()
    }

    pub fn insert(&mut self, attempt: Attempt, value: V) -> Option<V> {
        let index = table_of(&attempt);
        if self.tables[index].is_empty() {
            let expected = self.tables[(index + TABLES - 1) % TABLES].len();
            self.tables[index].reserve(expected);
        }
        let earlier = self.tables[index].insert(attempt, value);
        self.len += usize::from(earlier.is_none());
        earlier
    }

    /// A table that is emptied gives its memory back, or each would stay as large as its busiest period.
    pub fn remove(&mut self, attempt: &Attempt) -> Option<V> {
        let table = &mut self.tables[table_of(attempt)];
        let value = table.remove(attempt)?;
        if table.is_empty() {
            table.shrink_to_fit();
        }
        self.len -= 1;
        Some(value)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Attempt> {
        self.tables.iter().flat_map(HashMap::keys)
    }
}
