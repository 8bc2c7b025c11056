//! What each step needs in memory, and about what that will cost. A key's head is enough to tell.

use tallyport_model::{
    collections::Access,
    step::{Lifetime, MAX_VALUE_BYTES, Op, OpRef, ReadOp, ScriptOp, TestRef, WriteOp},
};

use crate::{
    eval::edit,
    limits::{eval_edit::MAX_SLICE_BYTES, fields::FIELD_OVERHEAD, sample::MAX_DRAWS},
    mvcc::{
        header::Value,
        key::{Key, Part},
    },
};

/// What a step needs of its key, besides the head.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    Nothing,
    /// The string, to return it.
    String,
    /// The string, to test it or to return a part of it.
    StringInside,
    /// The string, to make a new one that is at least this long.
    StringToEdit(usize),
    Field(&'a [u8]),
    AllFields,
    /// The string or all of the fields, whichever the key has.
    Contents,
    /// The same, if it is small enough to be lent.
    Loan,
    /// [Random fields](crate::eval::sample). As in Redis, the step returns this many
    /// different ones at most, or if the count is negative, exactly that many with repeats.
    Draw(i64),
    Slice {
        from: u32,
        count: u32,
        is_returned: bool,
    },
    /// What deleting or replacing the key needs.
    Deletion,
    /// Whichever [ordered rows](crate::eval::ordered) the step turns out to read.
    Rows {
        returns_all: bool,
    },
}

impl Need<'_> {
    #[inline]
    pub fn of(op: &Op) -> Need<'_> {
        if let Some(field) = op.field() {
            return Need::Field(field);
        }
        match op {
            Op::ReadOp(look) => Need::of_look(look),
            Op::WriteOp { edit, .. } => Need::of_edit(edit),
            Op::Collection(op) => Need::Rows { returns_all: op.access() == Access::ReadAll },
            Op::Watch { .. } | Op::Unchanged { .. } => Need::Nothing,
            Op::Script(op) if matches!(**op, ScriptOp::Lend(_)) => Need::Loan,
            Op::Keyspace(_) | Op::Script(_) | Op::Reserve(_) => Need::Nothing,
            _ => OpRef::inline(op).and_then(Need::of_basic).expect("all others are basic"),
        }
    }

    /// The same, if the operation is [basic](crate::eval::basic).
    #[inline(always)]
    pub fn of_basic(op: OpRef<'_>) -> Option<Need<'_>> {
        let (field, on_key) = match op {
            OpRef::Get { field } => (field, Need::String),
            OpRef::GetIfString => (None, Need::String),
            OpRef::Guard { field, test: TestRef::Exists | TestRef::Absent }
            | OpRef::Exists { field } => (field, Need::Nothing),
            OpRef::Guard { field, .. } | OpRef::Add { field, .. } => (field, Need::StringInside),
            OpRef::Count => (None, Need::Nothing),
            OpRef::Set { field, .. } | OpRef::Delete { field } => (field, Need::Deletion),
            OpRef::Fields => (None, Need::AllFields),
            OpRef::Rare(_) => return None,
        };
        Some(field.map_or(on_key, Need::Field))
    }

    /// If the need is an ordinary one, and the key has it in memory besides its head, the bytes that the
    /// step may go through or return.
    #[inline(always)]
    pub fn bytes_if_loaded(self, key: &Key) -> Option<usize> {
        match self {
            Need::Nothing => Some(0),
            Need::Field(name) => key.fields.knows(name).then_some(0),
            Need::Rows { returns_all: false } => key.fields.is_complete().then_some(0),
            Need::String
            | Need::StringInside
            | Need::AllFields
            | Need::Deletion
            | Need::Loan
            | Need::Rows { returns_all: true } => {
                let is_loaded = key.has(&Part::LongString) && key.fields.is_complete();
                is_loaded.then(|| memory_for_all(&key.value))
            }
            _ => None,
        }
    }

    fn of_look(look: &ReadOp) -> Need<'_> {
        match *look {
            ReadOp::Kind
            | ReadOp::Expiry
            | ReadOp::Cardinality
            | ReadOp::Weight
            | ReadOp::Length => Need::Nothing,
            ReadOp::Substring { .. } => Need::StringInside,
            ReadOp::IsMember(ref member) | ReadOp::MemberGuard { ref member, .. } => {
                Need::Field(member)
            }
            ReadOp::Members => Need::AllFields,
            ReadOp::Contents => Need::Contents,
            ReadOp::Sample { count, .. } => Need::Draw(count),
            ReadOp::Slice { from, count, .. } => Need::Slice { from, count, is_returned: true },
            ReadOp::SliceEnd { from, count, .. } => Need::Slice { from, count, is_returned: false },
        }
    }

    fn of_edit(edit: &WriteOp) -> Need<'_> {
        match *edit {
            WriteOp::Store { .. } | WriteOp::Expire { lifetime: Lifetime::Over(_), .. } => {
                Need::Deletion
            }
            WriteOp::Expire { .. } => Need::Nothing,
            WriteOp::Splice { offset, ref text } => {
                Need::StringToEdit(offset.unwrap_or(0) as usize + text.len())
            }
            WriteOp::SetBit { offset, .. } => Need::StringToEdit(offset as usize / 8),
            WriteOp::AddLongDouble { .. } | WriteOp::AddFloat { .. } => Need::StringInside,
            WriteOp::Insert(ref member) | WriteOp::Remove(ref member) => Need::Field(member),
            WriteOp::Pop { count, .. } | WriteOp::Draw { count, .. } => {
                Need::Draw(count.try_into().unwrap_or(i64::MAX))
            }
        }
    }

    /// How many fields the step returns, if it can return very many.
    #[inline]
    pub fn returned_fields(self, value: &Value) -> usize {
        match self {
            _ if value.fields() == 0 => 0,
            Need::AllFields => value.fields(),
            Need::Draw(count @ 0..) => value.fields().min(count as usize),
            Need::Draw(repeats) if repeats.unsigned_abs() <= MAX_DRAWS => -repeats as usize,
            _ => 0,
        }
    }

    /// About how many bytes the step returns. What one field holds is not known, and counts as 0.
    #[inline]
    pub fn reply_bytes(self, value: &Value) -> usize {
        let packed = |fields: usize| share(value, fields) + 2 * fields.min(value.fields());
        match (self, value) {
            (Need::String | Need::Contents, Value::String(_) | Value::LongString { .. }) => {
                value.bytes()
            }
            (Need::AllFields, Value::Hash { .. }) => value.bytes() + 2 * value.fields(),
            // An index may repeat each member.
            (Need::Rows { returns_all: true }, _) => packed(usize::MAX) / 2,
            (Need::Contents, _) if edit::can_copy(value) => packed(usize::MAX),
            (Need::Draw(count @ 0..), _) => packed(count as usize),
            (Need::Draw(_), _) => packed(1) * self.returned_fields(value),
            (Need::Slice { count, is_returned: true, .. }, _) => {
                packed(edit::slice_length(count, value.fields() as u64)).min(MAX_SLICE_BYTES)
            }
            _ => 0,
        }
    }
}

/// About what so many of a hash's fields hold.
fn share(value: &Value, fields: usize) -> usize {
    match value.fields() {
        0 => 0,
        all if fields >= all => value.bytes(),
        all => value.bytes().div_ceil(all) * fields,
    }
}

/// About the memory that so many of a hash's fields take in the cache.
#[inline]
pub fn memory_for_fields(value: &Value, fields: usize) -> usize {
    share(value, fields) + FIELD_OVERHEAD * fields.min(value.fields())
}

/// The memory that all of a value takes in the cache.
#[inline]
pub fn memory_for_all(value: &Value) -> usize {
    value.bytes() + FIELD_OVERHEAD * value.fields()
}

/// The length of a string after an edit that reaches `end`. One that reaches too far just fails.
pub fn length_after_edit(value: &Value, end: usize) -> usize {
    let length = if value.fields() == 0 { value.bytes() } else { 0 };
    if end > MAX_VALUE_BYTES { length } else { length.max(end) }
}
