//! The bytes of one flat step. Intents are stored in this form, so it must never change.

use std::fmt;

use super::op::{OpRef, RareOp, TestRef};
use crate::{
    Slot,
    codec::{self, Malformed},
    step::{Op, Step},
};

/// The longest key or field that a flat step can hold. Clients are held to far less.
pub const MAX_NAME_BYTES: usize = u16::MAX as usize;

const HEAD_BYTES: usize = 16;

const ANSWERED: u8 = 1;
const ON_FIELD: u8 = 2;
const WRITES: u8 = 4;

/// The opcodes. Code that asks for a range of them relies on this order.
pub(super) mod code {
    pub const IS_THERE: u8 = 0;
    pub const IS_ABSENT: u8 = 1;
    pub const EQUAL: u8 = 2;
    pub const NOT_EQUAL: u8 = 3;
    pub const LESS: u8 = 4;
    pub const AT_MOST: u8 = 5;
    pub const GREATER: u8 = 6;
    pub const AT_LEAST: u8 = 7;
    pub const GET: u8 = 8;
    pub const EXISTS: u8 = 9;
    pub const GET_IF_STRING: u8 = 10;
    pub const COUNT: u8 = 11;
    pub const FIELDS: u8 = 12;
    pub const SET: u8 = 13;
    pub const DELETE: u8 = 14;
    pub const ADD: u8 = 15;
    pub const RARE: u8 = 16;
}

/// One checked step, read in place. Its numbers are little-endian, and nothing is aligned.
///
/// | bytes | what |
/// |--:|---|
/// | 4 | the length of the whole step |
/// | 4 | its position |
/// | 2 | its key's slot |
/// | 2, 2 | the lengths of its key and its field |
/// | 1 | its opcode |
/// | 1 | whether it is answered (1), acts on a field (2) and writes (4) |
/// | the rest | the key, the field, and the operand: a value, an `i64`, or an encoded rare [`Op`] |
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct StepRef<'a>(&'a [u8]);

impl<'a> StepRef<'a> {
    /// The flat form. Any sequence of these is a [`StepsRef`](super::StepsRef).
    #[inline(always)]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// See [`Step::key`].
    #[inline(always)]
    pub fn key(self) -> &'a [u8] {
        &self.0[HEAD_BYTES..HEAD_BYTES + self.key_length()]
    }

    /// The key's slot.
    #[inline(always)]
    pub fn slot(self) -> Slot {
        Slot(u16::from_le_bytes(self.head(8)))
    }

    /// See [`Step::position`].
    #[inline(always)]
    pub fn position(self) -> u32 {
        u32::from_le_bytes(self.head(4))
    }

    /// See [`Step::answered`].
    #[inline(always)]
    pub fn answered(self) -> bool {
        self.flags() & ANSWERED != 0
    }

    /// See [`Op::field`].
    #[inline(always)]
    pub fn field(self) -> Option<&'a [u8]> {
        let start = HEAD_BYTES + self.key_length();
        (self.flags() & ON_FIELD != 0).then(|| &self.0[start..start + self.field_length()])
    }

    /// What to do with the key.
    #[inline(always)]
    pub fn op(self) -> OpRef<'a> {
        let (field, operand) = (self.field(), self.operand());
        let number = || i64::from_le_bytes(operand.try_into().expect("it has been checked"));
        let guard = |test| OpRef::Guard { field, test };
        match self.code() {
            code::IS_THERE => guard(TestRef::Exists),
            code::IS_ABSENT => guard(TestRef::Absent),
            code::EQUAL => guard(TestRef::Equal(operand)),
            code::NOT_EQUAL => guard(TestRef::NotEqual(operand)),
            code::LESS => guard(TestRef::Less(number())),
            code::AT_MOST => guard(TestRef::AtMost(number())),
            code::GREATER => guard(TestRef::Greater(number())),
            code::AT_LEAST => guard(TestRef::AtLeast(number())),
            code::GET => OpRef::Get { field },
            code::EXISTS => OpRef::Exists { field },
            code::GET_IF_STRING => OpRef::GetIfString,
            code::COUNT => OpRef::Count,
            code::FIELDS => OpRef::Fields,
            code::SET => OpRef::Set { field, value: operand },
            code::DELETE => OpRef::Delete { field },
            code::ADD => OpRef::Add { field, amount: number() },
            _ => OpRef::Rare(RareOp(operand)),
        }
    }

    /// Whether its operation is an [`OpRef::Rare`].
    #[inline(always)]
    pub fn is_rare(self) -> bool {
        self.code() == code::RARE
    }

    /// Its operation, decoded, if that is a rare one.
    #[inline]
    pub fn rare_op(self) -> Option<Op> {
        self.is_rare().then(|| RareOp(self.operand()).decode())
    }

    /// Whether the two have one key.
    #[inline(always)]
    pub fn has_key_of(self, other: StepRef) -> bool {
        self.slot() == other.slot() && self.key() == other.key()
    }

    /// See [`Op::writes`].
    #[inline(always)]
    pub fn writes(self) -> bool {
        self.flags() & WRITES != 0
    }

    /// See [`Op::may_add_data`].
    #[inline]
    pub fn may_add_data(self) -> bool {
        matches!(self.code(), code::SET | code::ADD) || self.asks_rare(|it| it.op.may_add_data())
    }

    /// Whether it is an [`OpRef::Guard`].
    #[inline(always)]
    pub fn is_guard(self) -> bool {
        self.code() <= code::AT_LEAST
    }

    /// See [`Step::is_condition`].
    #[inline]
    pub fn is_condition(self) -> bool {
        self.is_guard() || self.asks_rare(Step::is_condition)
    }

    /// See [`Step::commutes`].
    #[inline(always)]
    pub fn commutes(self) -> bool {
        matches!(self.code(), code::LESS..=code::AT_LEAST)
            || self.code() == code::ADD && !self.answered()
    }

    /// See [`Step::is_counter_operation`].
    #[inline(always)]
    pub fn is_counter_operation(self) -> bool {
        matches!(self.code(), code::LESS..=code::GET | code::ADD)
    }

    /// See [`Step::overwrites`].
    #[inline(always)]
    pub fn overwrites(self) -> bool {
        self.writes() && self.code() != code::ADD
    }

    /// See [`Step::may_fail`].
    #[inline(always)]
    pub fn may_fail(self) -> bool {
        !matches!(self.code(), code::SET | code::DELETE) || self.flags() & ON_FIELD != 0
    }

    /// See [`Step::is_simple_read`].
    #[inline(always)]
    pub fn is_simple_read(self) -> bool {
        self.is_basic_read() || self.asks_rare(Step::is_simple_read)
    }

    /// Whether it is a simple read that is not rare. It then returns a string, a hash or a part of one.
    #[inline(always)]
    pub fn is_basic_read(self) -> bool {
        self.answered() && matches!(self.code(), code::GET..=code::FIELDS)
    }

    /// Whether it is a `GET` of a whole string, or one of the steps of an `MGET`.
    #[inline(always)]
    pub fn reads_string(self) -> bool {
        matches!(self.head(14), [code::GET | code::GET_IF_STRING, ANSWERED])
    }

    /// An owned copy.
    pub fn to_step(self) -> Step {
        let (position, answered) = (self.position(), self.answered());
        Step { key: self.key().into(), op: self.op().to_op(), position, answered }
    }

    #[inline(always)]
    fn asks_rare(self, question: fn(&Step) -> bool) -> bool {
        self.is_rare() && question(&self.to_step())
    }

    #[inline(always)]
    pub(super) fn code(self) -> u8 {
        self.head::<1>(14)[0]
    }

    #[inline(always)]
    fn flags(self) -> u8 {
        self.head::<1>(15)[0]
    }

    #[inline(always)]
    fn key_length(self) -> usize {
        u16::from_le_bytes(self.head(10)).into()
    }

    #[inline(always)]
    fn field_length(self) -> usize {
        u16::from_le_bytes(self.head(12)).into()
    }

    /// The lengths of its key and its field, and of the value that it sets.
    #[inline(always)]
    pub(super) fn inline_weight(self) -> usize {
        let names = self.key_length() + self.field_length();
        if self.code() == code::SET { self.0.len() - HEAD_BYTES } else { names }
    }

    #[inline(always)]
    fn operand(self) -> &'a [u8] {
        &self.0[HEAD_BYTES + self.key_length() + self.field_length()..]
    }

    #[inline(always)]
    fn head<const N: usize>(self, at: usize) -> [u8; N] {
        let head: &[u8; HEAD_BYTES] = self.0.first_chunk().expect("a step has a head");
        *head[at..].first_chunk().expect("it lies in the head")
    }
}

impl fmt::Debug for StepRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.to_step().fmt(f)
    }
}

/// Takes the first step, unless the bytes end before it does.
#[inline(always)]
pub(super) fn take<'a>(bytes: &mut &'a [u8]) -> Option<StepRef<'a>> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    // This one test lets the compiler drop that of every later look at the head.
    let (step, rest) = bytes.split_at_checked(length).filter(|_| length >= HEAD_BYTES)?;
    *bytes = rest;
    Some(StepRef(step))
}

/// What the sizes of a step must be, by its opcode and its flags.
static NEEDS: [u8; 8 * code::RARE as usize] = {
    let (mut table, mut place) = ([0; 8 * code::RARE as usize], 0);
    while place < table.len() {
        let (code, flags) = ((place / 8) as u8, (place % 8) as u8);
        let (on_field, writes) = (flags & ON_FIELD != 0, flags & WRITES != 0);
        let of_operand = match code {
            _ if writes != (code >= code::SET) => size::IMPOSSIBLE,
            code::GET_IF_STRING..=code::FIELDS if on_field => size::IMPOSSIBLE,
            code::EQUAL | code::NOT_EQUAL | code::SET => 0,
            code::LESS..=code::AT_LEAST | code::ADD => size::NUMBER,
            _ => size::NO_OPERAND,
        };
        table[place] = of_operand | if on_field { 0 } else { size::NO_FIELD };
        place += 1;
    }
    table
};

mod size {
    pub const NO_OPERAND: u8 = 1;
    pub const NUMBER: u8 = 2;
    pub const NO_FIELD: u8 = 4;
    pub const IMPOSSIBLE: u8 = 8;
}

impl StepRef<'_> {
    /// Whether a step that has not been checked is sound and is not rare.
    #[inline(always)]
    pub(super) fn is_sound_inline(self) -> bool {
        let names = HEAD_BYTES + self.key_length() + self.field_length();
        let Some(operand) = self.0.len().checked_sub(names) else { return false };
        let sizes = (u8::from(operand == 0) * size::NO_OPERAND)
            | (u8::from(operand == size_of::<i64>()) * size::NUMBER)
            | (u8::from(self.field_length() == 0) * size::NO_FIELD);
        self.code() < code::RARE
            && self.flags() < 8
            && self.slot().0 < Slot::COUNT
            && NEEDS[usize::from(self.code() * 8 + self.flags())] & !sizes == 0
    }
}

/// The operation of a step that has not been checked, if that is rare and sound.
#[inline(always)]
pub(super) fn check_rare(step: StepRef) -> Result<Op, Malformed> {
    let is_whole = step.is_rare()
        && HEAD_BYTES + step.key_length() + step.field_length() <= step.0.len()
        && step.slot().0 < Slot::COUNT
        && step.flags() <= ANSWERED | ON_FIELD | WRITES
        && (step.flags() & ON_FIELD != 0 || step.field_length() == 0);
    if !is_whole {
        return Err(Malformed::new("a step's head does not fit its operation"));
    }
    let op: Op = codec::decode(step.operand())?;
    let fits = op.field().map(|field| &**field) == step.field() && op.writes() == step.writes();
    match fits && OpRef::inline(&op).is_none() {
        true => Ok(op),
        false => Err(Malformed::new("a step's head does not fit its encoded operation")),
    }
}

/// Appends a step that is not rare, and returns its opcode and its weight.
#[inline(always)]
pub(super) fn put(
    out: &mut Vec<u8>,
    slot: Slot,
    key: &[u8],
    op: OpRef,
    at: u32,
    answered: bool,
) -> (u8, usize) {
    let mut number = [0; 8];
    let mut spell = |value: i64| {
        number = value.to_le_bytes();
        None
    };
    let none = Some(&[][..]);
    let (code, field, operand) = match op {
        OpRef::Guard { field, test } => match test {
            TestRef::Exists => (code::IS_THERE, field, none),
            TestRef::Absent => (code::IS_ABSENT, field, none),
            TestRef::Equal(value) => (code::EQUAL, field, Some(value)),
            TestRef::NotEqual(value) => (code::NOT_EQUAL, field, Some(value)),
            TestRef::Less(bound) => (code::LESS, field, spell(bound)),
            TestRef::AtMost(bound) => (code::AT_MOST, field, spell(bound)),
            TestRef::Greater(bound) => (code::GREATER, field, spell(bound)),
            TestRef::AtLeast(bound) => (code::AT_LEAST, field, spell(bound)),
        },
        OpRef::Get { field } => (code::GET, field, none),
        OpRef::Exists { field } => (code::EXISTS, field, none),
        OpRef::GetIfString => (code::GET_IF_STRING, None, none),
        OpRef::Count => (code::COUNT, None, none),
        OpRef::Fields => (code::FIELDS, None, none),
        OpRef::Set { field, value } => (code::SET, field, Some(value)),
        OpRef::Delete { field } => (code::DELETE, field, none),
        OpRef::Add { field, amount } => (code::ADD, field, spell(amount)),
        OpRef::Rare(_) => unreachable!("a rare operation has no opcode of its own"),
    };
    let operand = operand.unwrap_or(&number);
    let flags = u8::from(answered) * ANSWERED + u8::from(code >= code::SET) * WRITES;
    put_names(out, (slot, key, field), [code, flags], at, operand.len());
    match operand.first_chunk::<8>().filter(|_| operand.len() == 8) {
        Some(number) => out.extend_from_slice(number),
        None if operand.is_empty() => {}
        None => out.extend_from_slice(operand),
    }
    let value = if code == code::SET { operand.len() } else { 0 };
    (code, key.len() + field.map_or(0, <[u8]>::len) + value)
}

#[inline(never)]
pub(super) fn put_rare(
    out: &mut Vec<u8>,
    slot: Slot,
    key: &[u8],
    op: &Op,
    at: u32,
    answered: bool,
) {
    let (start, field) = (out.len(), op.field().map(|field| &**field));
    let flags = u8::from(answered) * ANSWERED + u8::from(op.writes()) * WRITES;
    put_names(out, (slot, key, field), [code::RARE, flags], at, 0);
    codec::encode_into(op, out);
    let length = u32::try_from(out.len() - start).expect("a request is far smaller");
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Appends all of a step but its operand.
#[inline(always)]
fn put_names(
    out: &mut Vec<u8>,
    (slot, key, field): (Slot, &[u8], Option<&[u8]>),
    [code, flags]: [u8; 2],
    position: u32,
    operand_length: usize,
) {
    let flags = flags | (u8::from(field.is_some()) * ON_FIELD);
    let field = field.unwrap_or_default();
    assert!((key.len() | field.len()) <= MAX_NAME_BYTES && operand_length <= i32::MAX as usize);
    let length = HEAD_BYTES + key.len() + field.len() + operand_length;
    let first = length as u64 | u64::from(position) << 32;
    let lengths = (key.len() as u64) << 16 | (field.len() as u64) << 32;
    let second = u64::from(slot.0) | lengths | u64::from(code) << 48 | u64::from(flags) << 56;
    put_head_and_key(out, first, second, key);
    if !field.is_empty() {
        out.extend_from_slice(field);
    }
}

/// It makes room for the whole step, whose length is in the first word.
#[inline(never)]
fn put_head_and_key(out: &mut Vec<u8>, first: u64, second: u64, key: &[u8]) {
    out.reserve(first as u32 as usize);
    out.extend_from_slice([first.to_le_bytes(), second.to_le_bytes()].as_flattened());
    out.extend_from_slice(key);
}
