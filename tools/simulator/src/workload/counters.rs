//! A few counters that most transactions add to, in the seeds that have hot counters.

use tallyport_model::{
    Blob,
    step::{Op, Step, Test},
};

use super::Workload;
use crate::steps::{add, answered, guard, set};

impl Workload {
    /// Adds to several counters in any order. A few transactions read one back or overwrite it, and
    /// so must wait for a group of adders that others are still joining.
    pub(super) fn tally(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..self.rng.pick(&[1, 2, 4]) {
            let (key, field) = self.counter();
            if self.features.guards && self.rng.chance(0.1) {
                steps.push(guard(&key, field.clone(), Test::AtLeast(0)));
            }
            steps.push(match self.rng.chance(self.overwrite_share) {
                true => set(&key, field.clone(), (self.rng.below(100) as i64).into()),
                false => add(&key, field.clone(), 1),
            });
            if self.features.delegation && self.rng.chance(self.read_back_share) {
                steps.push(answered(&key, Op::Get { field }));
            }
        }
        steps.push(add(&self.owned("wallet"), None, 1));
        steps
    }

    /// Some counters are keys, and the others are the fields of a hash.
    pub(super) fn counter(&mut self) -> (Blob, Option<Blob>) {
        match self.rng.below(self.counters + 1) {
            0 => (self.serials(), self.item()),
            number => (self.key("sold", 200 + number), None),
        }
    }

    /// There are two, with different tags, so that they cannot both be on a transaction's anchor.
    pub(super) fn serials(&mut self) -> Blob {
        let owner = self.rng.pick(&[1, 2]);
        self.key("serials", owner)
    }
}
