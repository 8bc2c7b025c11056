//! Steps on a list, which the requests on [sorted sets](super::sorted_sets) mix with their own.

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind,
        list::{ListStep, Search, Side},
    },
    step::Op,
};

use super::Workload;

/// A key that is named like this is meant to be a list.
pub(super) const QUEUE: &str = "queue";

impl Workload {
    pub(super) fn change_list(&mut self) -> Op {
        let (side, count) = (self.side(), self.rng.pick(&[1, 1, 3, 12]));
        List::op(&match self.rng.below(16) {
            0..3 => ListStep::Pop(side, self.rng.pick(&[0, 1, 1, 7])),
            3 => ListStep::Rotate(side, self.side()),
            4 => ListStep::Set(self.index(), self.element()),
            5 | 6 => ListStep::Insert { side, pivot: self.element(), element: self.element() },
            7 | 8 => ListStep::Remove(self.search()),
            9 => ListStep::Trim(self.rng.between(-2, 4), self.index()),
            10 => ListStep::Append(self.element()),
            _ => {
                let elements = (0..count).map(|_| self.element()).collect();
                ListStep::Push { side, elements, creates: self.rng.chance(0.8) }
            }
        })
    }

    pub(super) fn read_list(&mut self) -> Op {
        List::op(&match self.rng.below(5) {
            0 => ListStep::Length,
            1 => ListStep::Get(self.index()),
            2 => ListStep::Find(self.search()),
            _ => ListStep::Slice(self.index(), self.index()),
        })
    }

    fn search(&mut self) -> Search {
        Search {
            element: self.element(),
            from: self.side(),
            skipped: self.rng.pick(&[0, 0, 1]),
            limit: self.rng.pick(&[1, 2, u64::MAX]),
            reach: self.rng.pick(&[4, u64::MAX, u64::MAX]),
        }
    }

    fn side(&mut self) -> Side {
        self.rng.pick(&[Side::Left, Side::Right])
    }

    fn index(&mut self) -> i64 {
        let reach = self.rng.pick(&[2, 20]);
        self.rng.between(-reach, reach)
    }

    pub(super) fn element(&mut self) -> Blob {
        if self.rng.chance(0.7) { self.member() } else { self.fresh_value() }
    }
}
