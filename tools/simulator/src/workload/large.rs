//! Requests on large values, and on hashes and sets that are too large to stay whole in a small cache.
//! Only some seeds have these keys, since they make a run several times slower.

use tallyport_model::{
    Blob,
    request::Request,
    step::{Conditions, Lifetime, MAX_VALUE_BYTES, Op, ReadOp, Step, WriteOp},
};

use super::{Workload, extras::whole};
use crate::steps::{add, answered, set, step, take};

/// A full collection has more fields than a shard deletes one by one, or exports in one page.
const FIELDS: usize = 1300;
/// How many keys there are of each kind.
const KEYS: usize = 2;

impl Workload {
    /// Fills every large hash and set.
    pub(super) fn large_opening(&mut self) -> Vec<Step> {
        let mut keys = Vec::from_iter((0..KEYS).map(|owner| self.key("bank", owner)));
        keys.push(self.key("roster", 0));
        keys.iter().flat_map(|key| (0..FIELDS).map(|number| insert(key, number))).collect()
    }

    pub(super) fn large_write(&mut self) -> Request {
        // The checker learns from its receipt what a pop took, so that must never be retired.
        if !self.retires && self.rng.chance(0.15) {
            let steps = self.pop_members();
            return self.write_with_id(steps, 1.0);
        }
        let mut steps = match self.rng.below(20) {
            0..=10 => self.move_between_accounts(),
            11..=14 => self.change_many_fields(),
            15..=18 => self.change_large_value(),
            _ => self.change_whole_collection(),
        };
        if self.rng.chance(0.3) {
            steps.push(add(&self.owned("wallet"), None, 1));
        }
        self.write(steps)
    }

    pub(super) fn large_read(&mut self) -> Request {
        Request::Read(match self.rng.below(8) {
            0 => {
                let key = self.large_key_of("scroll");
                [self.look_inside(&key, self.longest_value)].into()
            }
            1 | 2 => {
                let key = self.collection();
                self.sample_or_slice(&key).into()
            }
            _ => (0..=self.rng.below(3)).map(|_| self.large_look()).collect(),
        })
    }

    pub(super) fn large_key(&mut self) -> Blob {
        let kind = self.rng.pick(&["bank", "bank", "roster", "scroll"]);
        self.large_key_of(kind)
    }

    fn large_look(&mut self) -> Step {
        let (key, field) = (self.large_key(), self.account());
        let ops = match key[0] {
            b'b' => [Op::Fields, Op::Fields, Op::Count, Op::Get { field: Some(field) }],
            b'r' => [ReadOp::Members, ReadOp::Cardinality, ReadOp::Expiry, ReadOp::IsMember(field)]
                .map(Op::ReadOp),
            _ => [Op::GetIfString, Op::Get { field: None }, Op::Count, Op::ReadOp(ReadOp::Kind)],
        };
        answered(&key, self.rng.pick(&ops))
    }

    /// Adds that may share their counters, and whose undoing needs the field to be in memory.
    fn move_between_accounts(&mut self) -> Vec<Step> {
        let (from, to) = (self.large_key_of("bank"), self.large_key_of("bank"));
        let mut steps = take(&from, Some(self.account()), 7);
        steps.push(add(&to, Some(self.account()), 7));
        steps
    }

    fn change_many_fields(&mut self) -> Vec<Step> {
        let (key, count) = (self.collection(), self.rng.pick(&[1, 3, 70, 200]));
        let (first, removes) = (self.rng.below(FIELDS), self.rng.chance(0.4));
        let change = |number| if removes { remove(&key, number) } else { insert(&key, number) };
        let mut steps: Vec<_> = (first..first + count).map(change).collect();
        if is_hash(&key) && self.rng.chance(0.3) {
            steps.push(set(&key, Some("statement".into()), self.long_value(9000)));
        }
        steps
    }

    /// Pops from a set that is large enough to draw from a pool, which the other steps make larger.
    /// The wallet is usually on another shard, so that the pops are an intent that may be replayed.
    fn pop_members(&mut self) -> Vec<Step> {
        let key = self.key("roster", 0);
        let mut steps = vec![add(&self.owned("wallet"), None, 1)];
        for _ in 0..self.rng.pick(&[1, 1, 2]) {
            let (number, count) = (self.rng.below(FIELDS), self.rng.pick(&[1, 1, 5, 70]));
            steps.extend(self.rng.pick(&[
                None,
                Some(remove(&key, number)),
                Some(insert(&key, number)),
            ]));
            steps.push(answered(&key, whole(WriteOp::Draw { count, seed: self.rng.bits() })));
        }
        steps.push(answered(&key, Op::ReadOp(ReadOp::Cardinality)));
        steps
    }

    fn change_large_value(&mut self) -> Vec<Step> {
        let key = self.large_key_of("scroll");
        if self.rng.chance(0.3) {
            return vec![self.edit_in_place(&key, self.longest_value)];
        }
        let longest = self.rng.pick(&[3000, 3000, 70_000, 70_000, 300_000, self.longest_value]);
        let value = self.long_value(longest.min(self.longest_value));
        vec![self.rng.pick(&[set(&key, None, value), step(&key, Op::Delete { field: None })])]
    }

    fn change_whole_collection(&mut self) -> Vec<Step> {
        let (key, lifetime) = (self.collection(), self.rng.pick(&[300, 100_000_000]));
        let refill = (0..FIELDS).map(|number| insert(&key, number));
        let delete = step(&key, Op::Delete { field: None });
        match self.rng.below(6) {
            0 => vec![delete],
            1 => {
                let (lifetime, only) =
                    (Lifetime::Until(self.wall + lifetime), Conditions::default());
                vec![answered(&key, whole(WriteOp::Expire { lifetime, only }))]
            }
            2 => [delete].into_iter().chain(refill).collect(),
            _ => refill.collect(),
        }
    }

    fn large_key_of(&mut self, kind: &str) -> Blob {
        let owner = self.rng.below(KEYS);
        self.key(kind, owner)
    }

    fn collection(&mut self) -> Blob {
        let kind = self.rng.pick(&["bank", "bank", "roster"]);
        self.large_key_of(kind)
    }

    /// Half the time, one of a few that are hot.
    fn account(&mut self) -> Blob {
        let among = self.rng.pick(&[3, FIELDS]);
        field(self.rng.below(among))
    }

    /// It has at least half of `longest` bytes, and differs from every other value throughout.
    fn long_value(&mut self, longest: usize) -> Blob {
        self.serial += 1;
        let (unit, length) = (format!("{}.", self.serial), longest - self.rng.below(longest / 2));
        Blob::new(unit.repeat(length / unit.len()).as_bytes())
    }
}

/// The longest value that a seed may write.
pub const LONGEST_VALUES: [usize; 3] = [3000, 200_000, MAX_VALUE_BYTES];

fn is_hash(key: &Blob) -> bool {
    key.starts_with(b"bank")
}

fn field(number: usize) -> Blob {
    Blob::from(number as i64)
}

fn insert(key: &Blob, number: usize) -> Step {
    match is_hash(key) {
        true => set(key, Some(field(number)), 100.into()),
        false => step(key, whole(WriteOp::Insert(field(number)))),
    }
}

fn remove(key: &Blob, number: usize) -> Step {
    match is_hash(key) {
        true => step(key, Op::Delete { field: Some(field(number)) }),
        false => step(key, whole(WriteOp::Remove(field(number)))),
    }
}
