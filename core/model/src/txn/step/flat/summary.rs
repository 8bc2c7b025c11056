//! What is known of some steps without a look at any of them. It is worked out, and never sent or stored.

use std::ops::{BitOr, BitOrAssign};

use super::record::{self, StepRef, code};
use crate::step::{Op, ReadOp, WriteOp};

/// A set of things that a step may be or do, so that one test can skip all that rare steps need.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traits(u16);

impl Traits {
    /// The empty set.
    pub const NONE: Traits = Traits(0);
    /// See [`Op::writes`].
    pub const WRITES: Traits = Traits(1);
    /// See [`Op::may_add_data`].
    pub const MAY_ADD_DATA: Traits = Traits(1 << 1);
    /// See [`StepRef::overwrites`].
    pub const OVERWRITES: Traits = Traits(1 << 2);
    /// It is an [`Op::Guard`].
    pub const GUARD: Traits = Traits(1 << 3);
    /// It is anything but a [simple read](StepRef::is_simple_read).
    pub const NOT_SIMPLE_READ: Traits = Traits(1 << 4);
    /// It is an [`Op::Fields`], whose output may be of any size.
    pub const FIELDS: Traits = Traits(1 << 5);
    /// See [`StepRef::is_rare`]. Each of the traits below implies this one.
    pub const RARE: Traits = Traits(1 << 6);
    /// It is an [`Op::Watch`] or an [`Op::Unchanged`].
    pub const WATCH: Traits = Traits(1 << 7);
    /// It is an [`Op::Collection`].
    pub const COLLECTION: Traits = Traits(1 << 8);
    /// It is an [`Op::Keyspace`].
    pub const KEYSPACE: Traits = Traits(1 << 9);
    /// It is an [`Op::Script`].
    pub const SCRIPT: Traits = Traits(1 << 10);
    /// It is an [`Op::Reserve`].
    pub const RESERVE: Traits = Traits(1 << 11);

    /// It tells a key's expiry time, or is a write that may give a key one.
    pub const TIMED: Traits = Traits(1 << 12);

    /// The traits of both, for constants.
    pub const fn with(self, other: Traits) -> Traits {
        Traits(self.0 | other.0)
    }

    /// Whether the two have a trait in common.
    #[inline(always)]
    pub const fn intersects(self, other: Traits) -> bool {
        self.0 & other.0 != 0
    }

    #[inline(always)]
    const fn only_if(self, is_so: bool) -> Traits {
        if is_so { self } else { Traits::NONE }
    }
}

impl BitOr for Traits {
    type Output = Traits;

    #[inline(always)]
    fn bitor(self, other: Traits) -> Traits {
        self.with(other)
    }
}

impl BitOrAssign for Traits {
    #[inline(always)]
    fn bitor_assign(&mut self, other: Traits) {
        *self = self.with(other);
    }
}

/// The traits of an answered step, by its opcode.
const INLINE_TRAITS: [Traits; code::RARE as usize] = {
    let (mut table, mut code) = ([Traits::NONE; code::RARE as usize], 0);
    while code < code::RARE {
        table[code as usize] = (Traits::GUARD.only_if(code <= code::AT_LEAST))
            .with(Traits::NOT_SIMPLE_READ.only_if(!matches!(code, code::GET..=code::FIELDS)))
            .with(Traits::FIELDS.only_if(code == code::FIELDS))
            .with(Traits::WRITES.only_if(code >= code::SET))
            .with(Traits::MAY_ADD_DATA.only_if(matches!(code, code::SET | code::ADD)))
            .with(Traits::OVERWRITES.only_if(matches!(code, code::SET | code::DELETE)));
        code += 1;
    }
    table
};

/// The totals of some steps.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// How many there are.
    pub count: u32,
    /// How many of them are answered.
    pub answered: u32,
    /// What they [weigh](crate::step::weigh), or `u32::MAX` if that is more.
    pub weight: u32,
    /// Every trait that any of them has.
    pub traits: Traits,
}

impl Summary {
    /// That of some bytes that have not been checked, if they are sound steps of which none is rare.
    #[inline(never)]
    pub(super) fn of_inline(mut bytes: &[u8]) -> Option<Summary> {
        let (mut all, mut weight) = (Summary::default(), 0usize);
        while !bytes.is_empty() {
            let step = record::take(&mut bytes).filter(|step| step.is_sound_inline())?;
            all.add_coded(step.code(), step.answered(), 0);
            weight = weight.wrapping_add(step.inline_weight());
        }
        Some(Summary { weight: weight.try_into().unwrap_or(u32::MAX), ..all })
    }

    /// Counts one more step.
    #[inline(always)]
    pub fn add(&mut self, step: StepRef) {
        if step.is_rare() { self.add_encoded(step) } else { self.add_inline(step) }
    }

    /// Counts some more steps.
    #[inline(always)]
    pub fn merge(&mut self, other: Summary) {
        // A step takes 16 bytes, and no request comes near 64 GiB.
        self.count = self.count.wrapping_add(other.count);
        self.answered = self.answered.wrapping_add(other.answered);
        self.weight = self.weight.saturating_add(other.weight);
        self.traits |= other.traits;
    }

    #[inline(always)]
    pub(super) fn add_inline(&mut self, step: StepRef) {
        self.add_coded(step.code(), step.answered(), step.inline_weight());
    }

    #[inline(always)]
    pub(super) fn add_coded(&mut self, code: u8, answered: bool, weight: usize) {
        let traits = INLINE_TRAITS[usize::from(code % code::RARE)]
            | Traits::NOT_SIMPLE_READ.only_if(!answered);
        self.merge(Summary { count: 1, answered: answered.into(), weight: weight as u32, traits });
    }

    #[inline(never)]
    fn add_encoded(&mut self, step: StepRef) {
        self.add_rare(step.key(), &step.op().to_op(), step.answered());
    }

    #[inline(never)]
    pub(super) fn add_rare(&mut self, key: &[u8], op: &Op, answered: bool) {
        let kind = match op {
            Op::Watch { .. } | Op::Unchanged { .. } => Traits::WATCH,
            Op::Collection(_) => Traits::COLLECTION,
            Op::Keyspace(_) => Traits::KEYSPACE,
            Op::Script(_) => Traits::SCRIPT,
            Op::Reserve(_) => Traits::RESERVE,
            Op::ReadOp(ReadOp::Expiry) => Traits::TIMED,
            Op::WriteOp { edit, .. } => Traits::TIMED
                .only_if(matches!(**edit, WriteOp::Store { .. } | WriteOp::Expire { .. })),
            _ => Traits::NONE,
        };
        let traits = (kind | Traits::RARE)
            | Traits::NOT_SIMPLE_READ.only_if(!(answered && op.is_simple_read()))
            | (Traits::WRITES | Traits::OVERWRITES).only_if(op.writes())
            | Traits::MAY_ADD_DATA.only_if(op.may_add_data());
        let weight = u32::try_from(key.len() + op.weight()).unwrap_or(u32::MAX);
        self.merge(Summary { count: 1, answered: answered.into(), weight, traits });
    }
}
