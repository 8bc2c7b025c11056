//! An operation whose names and values are borrowed.

use crate::{
    Blob, codec,
    step::{Op, Test},
};

/// An [`Op`], read in place. The variants have the meanings and the fields that they have there.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs)]
pub enum OpRef<'a> {
    Guard { field: Option<&'a [u8]>, test: TestRef<'a> },
    Get { field: Option<&'a [u8]> },
    GetIfString,
    Exists { field: Option<&'a [u8]> },
    Count,
    Fields,
    Set { field: Option<&'a [u8]>, value: &'a [u8] },
    Delete { field: Option<&'a [u8]> },
    Add { field: Option<&'a [u8]>, amount: i64 },
    Rare(RareOp<'a>),
}

/// A [`Test`], read in place.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs)]
pub enum TestRef<'a> {
    Exists,
    Absent,
    Equal(&'a [u8]),
    NotEqual(&'a [u8]),
    Less(i64),
    AtMost(i64),
    Greater(i64),
    AtLeast(i64),
}

/// The checked encoding of an [`Op`] that [`OpRef`] has no variant for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RareOp<'a>(pub(super) &'a [u8]);

impl RareOp<'_> {
    /// The operation. Most kinds allocate.
    #[inline(never)]
    pub fn decode(self) -> Op {
        codec::decode(self.0).expect("it has been checked")
    }
}

impl<'a> OpRef<'a> {
    /// Borrows an operation, unless it is a rare one.
    #[inline]
    pub fn inline(op: &'a Op) -> Option<OpRef<'a>> {
        Some(match op {
            Op::Guard { field, test } => {
                OpRef::Guard { field: field.as_deref(), test: test.into() }
            }
            Op::Get { field } => OpRef::Get { field: field.as_deref() },
            Op::GetIfString => OpRef::GetIfString,
            Op::Exists { field } => OpRef::Exists { field: field.as_deref() },
            Op::Count => OpRef::Count,
            Op::Fields => OpRef::Fields,
            Op::Set { field, value } => OpRef::Set { field: field.as_deref(), value },
            Op::Delete { field } => OpRef::Delete { field: field.as_deref() },
            Op::Add { field, amount } => OpRef::Add { field: field.as_deref(), amount: *amount },
            _ => return None,
        })
    }

    /// An owned copy.
    pub fn to_op(self) -> Op {
        let own = |field: Option<&[u8]>| field.map(Blob::new);
        match self {
            OpRef::Guard { field, test } => Op::Guard { field: own(field), test: test.to_test() },
            OpRef::Get { field } => Op::Get { field: own(field) },
            OpRef::GetIfString => Op::GetIfString,
            OpRef::Exists { field } => Op::Exists { field: own(field) },
            OpRef::Count => Op::Count,
            OpRef::Fields => Op::Fields,
            OpRef::Set { field, value } => Op::Set { field: own(field), value: value.into() },
            OpRef::Delete { field } => Op::Delete { field: own(field) },
            OpRef::Add { field, amount } => Op::Add { field: own(field), amount },
            OpRef::Rare(op) => op.decode(),
        }
    }
}

impl TestRef<'_> {
    /// An owned copy.
    pub fn to_test(self) -> Test {
        match self {
            TestRef::Exists => Test::Exists,
            TestRef::Absent => Test::Absent,
            TestRef::Equal(value) => Test::Equal(value.into()),
            TestRef::NotEqual(value) => Test::NotEqual(value.into()),
            TestRef::Less(bound) => Test::Less(bound),
            TestRef::AtMost(bound) => Test::AtMost(bound),
            TestRef::Greater(bound) => Test::Greater(bound),
            TestRef::AtLeast(bound) => Test::AtLeast(bound),
        }
    }
}

impl<'a> From<&'a Test> for TestRef<'a> {
    #[inline]
    fn from(test: &'a Test) -> TestRef<'a> {
        match *test {
            Test::Exists => TestRef::Exists,
            Test::Absent => TestRef::Absent,
            Test::Equal(ref value) => TestRef::Equal(value),
            Test::NotEqual(ref value) => TestRef::NotEqual(value),
            Test::Less(bound) => TestRef::Less(bound),
            Test::AtMost(bound) => TestRef::AtMost(bound),
            Test::Greater(bound) => TestRef::Greater(bound),
            Test::AtLeast(bound) => TestRef::AtLeast(bound),
        }
    }
}
