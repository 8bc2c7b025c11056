//! Requests for what Redis's commands add: sets, keys that expire, writes that are worked out from a
//! snapshot, and key scans. They share their keys with the economy, so that the two collide.

use std::sync::LazyLock;

use tallyport_model::{
    Blob, Slot, Timestamp,
    key_scan::{Cursor, Scope},
    request::Request,
    step::{Conditions, Kind, Lifetime, Op, Output, ReadOp, Step, WriteOp},
};

use super::Workload;
use crate::steps::{answered, set, step};

/// Keys that share a cursor, so that a listing cannot stop between them.
static NAMESAKES: LazyLock<Vec<Blob>> = LazyLock::new(|| {
    let keys = (0..).map(|number| Blob::from(format!("flag{number}:{{0}}").as_str()));
    keys.filter(|key| Cursor::of(Slot(0), key) == Cursor(0)).take(3).collect()
});

impl Workload {
    pub(super) fn extra(&mut self) -> Request {
        match self.rng.below(20) {
            14 => {
                let (key, length) = (self.owned("banner"), self.rng.pick(&[3, 40]));
                let steps = vec![self.edit_in_place(&key, length), self.look_inside(&key, length)];
                self.write(steps)
            }
            15 => self.add_float(),
            16 => {
                let key = self.fleeting_key();
                Request::Read(self.sample_or_slice(&key).into())
            }
            12 | 13 => self.swap_fields(),
            0 | 17.. => self.expire_or_see_twins(),
            1 => self.listing(Cursor(0)),
            2 | 3 => {
                // A rename begins, perhaps in a block that has already written the key.
                let key = self.fleeting_key();
                let rehearsed = self.rng.chance(0.3).then(|| step(&key, self.edit(&key).op));
                let looks = [ReadOp::Contents, ReadOp::Kind, ReadOp::Expiry];
                let looks = looks.map(|look| answered(&key, Op::ReadOp(look)));
                Request::Read(rehearsed.into_iter().chain(looks).collect())
            }
            4 | 5 => Request::Read((0..=self.rng.below(3)).map(|_| self.look()).collect()),
            _ => {
                let any_step = |_| {
                    let key = self.fleeting_key();
                    if self.rng.chance(0.2) { self.look() } else { self.edit(&key) }
                };
                let steps = [(); 3].map(any_step)[..=self.rng.below(3)].to_vec();
                self.write(steps)
            }
        }
    }

    /// Keys that are given one time together, and are then read or used while it passes.
    fn expire_or_see_twins(&mut self) -> Request {
        let twins = [0, 1, 2].map(|owner| self.key("twin", owner));
        let lifetime = match self.features.expiry {
            true => Lifetime::Until(self.wall + self.rng.pick(&[5, 20, 100, 400])),
            false => Lifetime::Forever,
        };
        let (value, if_exists) = (self.fresh_value(), Some(false));
        let looks = twins.each_ref().map(|key| answered(key, Op::Exists { field: None })).to_vec();
        let store = whole(WriteOp::Store { value, if_exists, lifetime });
        match self.rng.below(3) {
            0 => Request::Read(looks.into()),
            1 => self.write(looks),
            _ => self.write(twins.iter().map(|key| answered(key, store.clone())).collect()),
        }
    }

    /// Hashes that keep losing their last field, and with it their expiry, as they gain another.
    fn swap_fields(&mut self) -> Request {
        let (purse, field) = (self.key("purse", 0), Some(self.rng.pick(&["gold", "gems"]).into()));
        let (lifetime, only) = (Lifetime::Until(self.wall + 100_000_000), Conditions::default());
        let op = match self.rng.below(5) {
            0 => whole(WriteOp::Expire { lifetime, only }),
            1 | 2 => Op::Delete { field },
            _ => Op::Set { field, value: self.fresh_value() },
        };
        let elsewhere = set(&self.owned("flag"), None, self.fresh_value());
        self.write(vec![answered(&purse, op), elsewhere])
    }

    /// `SETBIT` or `SETRANGE`, somewhere in the first `length` bytes.
    pub(super) fn edit_in_place(&mut self, key: &Blob, length: usize) -> Step {
        let bit = self.rng.below(8 * length) as u32;
        let edits = [
            WriteOp::SetBit { offset: bit, bit: self.rng.chance(0.5) },
            WriteOp::Splice { offset: Some(bit / 8), text: self.fresh_value() },
        ];
        answered(key, whole(self.rng.pick(&edits)))
    }

    /// `STRLEN` or `GETRANGE`.
    pub(super) fn look_inside(&mut self, key: &Blob, length: usize) -> Step {
        let first = self.rng.below(length) as i64;
        let looks =
            [ReadOp::Length, ReadOp::Substring { first, last: first + self.rng.between(0, 50) }];
        answered(key, Op::ReadOp(self.rng.pick(&looks)))
    }

    /// `SRANDMEMBER`, `SSCAN` or their relatives for hashes, sometimes after a write in a block.
    pub(super) fn sample_or_slice(&mut self, key: &Blob) -> Vec<Step> {
        let is_set = key.starts_with(b"guild") || key.starts_with(b"roster");
        let kind = if is_set { Kind::Set } else { Kind::Hash };
        let from = self.rng.bits() as u32;
        let (from, count) = (self.rng.pick(&[0, from]), self.rng.pick(&[1, 10, 600]));
        let looks = match self.rng.chance(0.5) {
            true => {
                vec![ReadOp::SliceEnd { kind, from, count }, ReadOp::Slice { kind, from, count }]
            }
            false => {
                let count = i64::from(count) * self.rng.pick(&[1, -1]);
                vec![ReadOp::Sample { kind, count, seed: self.rng.bits() }]
            }
        };
        let rehearsed = self.rng.chance(0.3).then(|| step(key, self.edit(key).op));
        rehearsed
            .into_iter()
            .chain(looks.into_iter().map(|it| answered(key, Op::ReadOp(it))))
            .collect()
    }

    fn add_float(&mut self) -> Request {
        let (key, field) = match self.rng.chance(0.5) {
            true => (self.owned("meter"), None),
            false => (self.owned("meters"), self.item()),
        };
        let amount = (self.rng.between(-9, 9) as f64 / 4.0).to_string().as_str().into();
        let add = answered(
            &key,
            Op::WriteOp { field, edit: Box::new(WriteOp::AddLongDouble { amount }) },
        );
        let elsewhere = set(&self.owned("flag"), None, self.fresh_value());
        self.write(vec![add, elsewhere])
    }

    pub(super) fn listing(&mut self, from: Cursor) -> Request {
        Request::KeyScan(Scope::Names { from, count: self.rng.pick(&[1, 3, 1000]) })
    }

    /// Moves what a snapshot found in `source` to another key, unless it has changed since.
    pub(super) fn rename(&mut self, source: &Blob, found: &[Output], since: Timestamp) -> Request {
        let destination = self.fleeting_key();
        let mut steps = vec![step(source, Op::Unchanged { since })];
        steps.extend([source, &destination].map(|key| step(key, Op::Delete { field: None })));
        match found {
            [Output::String(text), ..] => steps.push(set(&destination, None, text.clone())),
            [Output::Fields(pairs), ..] => steps.extend(pairs.iter().map(|pair| match pair {
                (member, []) => step(&destination, whole(WriteOp::Insert(member.into()))),
                (name, value) => set(&destination, Some(name.into()), value.into()),
            })),
            _ => {}
        }
        if let [_, _, Output::Integer(at @ 0..)] = found {
            let (lifetime, only) = (Lifetime::Until(*at), Conditions::default());
            steps.push(step(&destination, whole(WriteOp::Expire { lifetime, only })));
        }
        self.write(steps)
    }

    pub(super) fn fleeting_key(&mut self) -> Blob {
        let namesake = self.rng.pick(&NAMESAKES);
        match self.rng.below(10) {
            0 => {
                self.keys.insert(namesake.clone());
                namesake
            }
            1..=3 => self.owned("guild"),
            _ => self.any_key(),
        }
    }

    fn look(&mut self) -> Step {
        let (key, member) = (self.fleeting_key(), self.member());
        let looks = [
            ReadOp::IsMember(member),
            ReadOp::Members,
            ReadOp::Cardinality,
            ReadOp::Kind,
            ReadOp::Expiry,
        ];
        let is_set = key.starts_with(b"guild") || self.rng.chance(0.05);
        answered(&key, Op::ReadOp(self.rng.pick(&looks[if is_set { 0 } else { 3 }..])))
    }

    fn edit(&mut self, key: &Blob) -> Step {
        let is_set = key.starts_with(b"guild") || key.starts_with(b"junk") && self.rng.chance(0.5);
        let (field, value) = (self.field_for(key), self.fresh_value());
        let [if_exists, expiring, later] =
            [(); 3].map(|()| self.rng.pick(&[None, None, None, Some(true), Some(false)]));
        let lifetime = self.lifetime();
        let op = match self.rng.below(6) {
            0 | 1 => whole(WriteOp::Expire { lifetime, only: Conditions { expiring, later } }),
            2 | 3 if is_set => whole(WriteOp::Insert(self.member())),
            _ if is_set => whole(WriteOp::Remove(self.member())),
            2 | 3 if field.is_some() => Op::Delete { field },
            2 if !key.starts_with(b"wallet") => {
                whole(WriteOp::Splice { offset: None, text: "1".into() })
            }
            _ => {
                let lifetime = if field.is_some() { Lifetime::Unchanged } else { lifetime };
                Op::WriteOp { field, edit: Box::new(WriteOp::Store { value, if_exists, lifetime }) }
            }
        };
        answered(key, op)
    }

    pub(super) fn lifetime(&mut self) -> Lifetime {
        let longest = self.rng.pick(&[10, 300, 3000, 30_000]);
        let at = self.wall + self.rng.between(0, longest);
        match self.rng.below(10) {
            _ if !self.features.expiry => Lifetime::Forever,
            0 => Lifetime::Forever,
            1 => Lifetime::Unchanged,
            2 => Lifetime::Over(self.wall),
            _ => Lifetime::Until(at),
        }
    }

    pub(super) fn member(&mut self) -> Blob {
        self.item().expect("there are items")
    }
}

pub(super) fn whole(edit: WriteOp) -> Op {
    Op::WriteOp { field: None, edit: Box::new(edit) }
}
