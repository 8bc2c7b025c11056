//! An index of attempts in which those that began together lie together.
//!
//! An attempt is remembered for seconds, but nearly every search is for one that began milliseconds
//! ago. In one large table each of those would wait for main memory, and growing it would hold up a turn.
//! So would taking an old attempt out. It is left in, and its table goes when all of its attempts have.

use tallyport_model::{HashMap, protocol::Attempt};

use super::page::Position;

/// A table takes the attempts of about 67 ms, and its turn comes again after about 4 s.
const PERIOD_BITS: u32 = 26;
const TABLES: usize = 64;

pub struct ByStart {
    tables: Box<[Table; TABLES]>,
    len: usize,
}

#[derive(Default)]
struct Table {
    positions: HashMap<Attempt, Position>,
    /// How many have been inserted and not forgotten.
    live: usize,
}

impl Default for ByStart {
    fn default() -> ByStart {
        ByStart { tables: Box::new(std::array::from_fn(|_| Table::default())), len: 0 }
    }
}

#[inline]
fn table_of(attempt: Attempt) -> usize {
    (attempt.start_ts.0 >> PERIOD_BITS) as usize % TABLES
}

impl ByStart {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Where the attempt was last put. It may since have been forgotten.
    #[inline(never)]
    pub fn get(&self, attempt: Attempt) -> Option<Position> {
        self.tables[table_of(attempt)].positions.get(&attempt).copied()
    }

    /// `is_live` tells the positions of the attempts that have not been forgotten.
    #[inline(never)]
    pub fn insert(
        &mut self,
        attempt: Attempt,
        position: Position,
        is_live: &dyn Fn(Attempt, Position) -> bool,
    ) -> Option<Position> {
        let index = table_of(attempt);
        if self.tables[index].positions.len() == self.tables[index].positions.capacity() {
            self.make_room(index, is_live);
        }
        self.len += 1;
        self.tables[index].live += 1;
        self.tables[index].positions.insert(attempt, position)
    }

    #[cold]
    fn make_room(&mut self, index: usize, is_live: &dyn Fn(Attempt, Position) -> bool) {
        let expected = self.tables[(index + TABLES - 1) % TABLES].live;
        let Table { positions, live } = &mut self.tables[index];
        // A commit that stays unresolved keeps its table, which must not grow with each turn that it has.
        if positions.len() > 2 * *live {
            positions.retain(|&attempt, &mut position| is_live(attempt, position));
        }
        positions.reserve(expected.saturating_sub(*live));
    }

    #[inline]
    pub fn forget(&mut self, attempt: Attempt) {
        let table = &mut self.tables[table_of(attempt)];
        (self.len, table.live) = (self.len - 1, table.live - 1);
        if table.live == 0 {
            table.positions = HashMap::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Timestamp;

    use super::*;

    #[test]
    fn one_attempt_that_stays_keeps_few_of_those_that_have_gone() {
        let attempt = |incarnation| Attempt { start_ts: Timestamp(1), incarnation };
        let (mut index, position) = (ByStart::default(), Position { page: 0, place: 0 });
        for number in 0..10_000 {
            index.insert(attempt(number), position, &|it, _| it.incarnation == 0);
            (number > 0).then(|| index.forget(attempt(number)));
        }
        assert!(index.get(attempt(0)).is_some() && index.tables[0].positions.capacity() < 16);
        index.forget(attempt(0));
        assert_eq!((index.len(), index.tables[0].positions.capacity()), (0, 0));
    }
}
