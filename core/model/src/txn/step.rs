//! What a transaction does to one key. Every Redis command and `TXN` clause becomes a few steps.
//!
//! Requests and messages carry them flat, as [`Steps`] and [`Outputs`]. An owned [`Step`] or [`Output`] is
//! for tests, scripts and rare paths. Its encoding is stored too, so it may only gain variants.

mod edit;
mod flat;
pub mod float;
mod keyspace;
mod loan;
mod outputs;
mod pairs;
mod priority;
mod reply;
mod script;
mod timed;

use serde::{Deserialize, Serialize};

pub use self::{
    edit::*, flat::*, keyspace::*, loan::*, outputs::*, pairs::*, reply::ReplyToken, script::*,
    timed::*,
};
use crate::{
    Blob, Timestamp,
    collections::{Access, CollectionOp},
};

/// The most that a transaction without an ID may return, from all of its shards together.
pub const MAX_WRITE_REPLY_BYTES: usize = 8 << 20;

/// One operation on one key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The key, which decides the shard.
    pub key: Blob,
    /// What to do with the key.
    pub op: Op,
    /// The clause or command to blame if this step fails, counted from 1.
    pub position: u32,
    /// Whether the client needs this step's [`Output`].
    pub answered: bool,
}

impl Step {
    /// Whether this step can share a counter with other transactions: it adds without looking, or
    /// only keeps the counter within a bound.
    pub fn commutes(&self) -> bool {
        use Test::{AtLeast, AtMost, Greater, Less};
        match &self.op {
            Op::Add { .. } => !self.answered,
            Op::Guard { test, .. } => matches!(test, Less(_) | AtMost(_) | Greater(_) | AtLeast(_)),
            _ => false,
        }
    }

    /// Whether this step, if its key holds an integer, only adds to it, bounds it or returns it.
    pub fn is_counter_operation(&self) -> bool {
        self.commutes() || matches!(self.op, Op::Add { .. } | Op::Get { .. })
    }

    /// Whether this step writes what no other transaction can share, as it could a counter.
    pub fn overwrites(&self) -> bool {
        self.op.writes() && !self.is_counter_operation()
    }

    /// Whether this step does nothing but let its transaction go ahead or fail it.
    pub fn is_condition(&self) -> bool {
        match &self.op {
            Op::Guard { .. } | Op::Watch { .. } | Op::ReadOp(ReadOp::MemberGuard { .. }) => true,
            Op::Collection(op) => op.access() == Access::Guard,
            _ => false,
        }
    }
}

/// An operation with `field: Some(..)` acts on that field of a hash, and otherwise on the key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Fails with [`Reason::Guard`] unless the test holds.
    Guard {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
        /// The condition.
        test: Test,
    },
    /// Fails with [`Reason::Watch`] if the key was written after the snapshot at `since`.
    Watch {
        /// The timestamp of the snapshot that the client read.
        since: Timestamp,
    },
    /// The value, or nil.
    Get {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
    },
    /// The key's string, or nil if it holds anything else.
    GetIfString,
    /// 1 or 0.
    Exists {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
    },
    /// How many fields the hash has.
    Count,
    /// All of the hash's fields: in byte order, unless there are more than [`MAX_SORTED_FIELDS`].
    Fields,
    /// 1 if the key or field is new, else 0. Setting a key replaces any value and its expiry.
    Set {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
        /// The new value.
        value: Blob,
    },
    /// 1 if there was something to delete, else 0. A hash ends with its last field.
    Delete {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
    },
    /// The sum. A missing value counts as 0.
    Add {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
        /// What to add, which may be negative.
        amount: i64,
    },
    /// As `Watch`, on behalf of steps that were worked out from that snapshot. It fails with
    /// [`Reason::Outdated`].
    Unchanged {
        /// The timestamp of the snapshot that the client read.
        since: Timestamp,
    },
    /// A read that `TXN` has no clause for.
    ReadOp(ReadOp),
    /// A write that `TXN` has no clause for.
    WriteOp {
        /// The field, or `None` for the key itself.
        field: Option<Blob>,
        /// The change to make.
        edit: Box<WriteOp>,
    },
    /// A step on a collection that is neither a hash nor a set.
    Collection(Box<CollectionOp>),
    /// A step on all of the keys of its key's shard.
    Keyspace(KeyspaceOp),
    /// A script, or a part of what one expands into.
    Script(Box<ScriptOp>),
    /// A place in the key's queue of commands that read before they write. It has no output.
    Reserve(Box<Reservation>),
}

impl Op {
    /// The field that the operation acts on, if it acts on one.
    pub fn field(&self) -> Option<&Blob> {
        match self {
            Op::Guard { field, .. }
            | Op::Get { field }
            | Op::Exists { field }
            | Op::Set { field, .. }
            | Op::Delete { field }
            | Op::Add { field, .. }
            | Op::WriteOp { field, .. } => field.as_ref(),
            Op::Script(op) => op.field(),
            Op::Reserve(_)
            | Op::Watch { .. }
            | Op::Unchanged { .. }
            | Op::GetIfString
            | Op::Count
            | Op::Fields
            | Op::ReadOp(_)
            | Op::Collection(_)
            | Op::Keyspace(_) => None,
        }
    }

    /// Whether it may add to what is stored, and so is refused on a full disk. Giving a key a time
    /// to live does not count, because that is a way to delete it.
    pub fn may_add_data(&self) -> bool {
        match self {
            Op::Script(op) if matches!(**op, ScriptOp::Lend(_)) => op.writes(),
            // What a script does is known only once it has been expanded.
            Op::Delete { .. } | Op::Keyspace(_) | Op::Script(_) => false,
            Op::WriteOp { edit, .. } => !matches!(
                **edit,
                WriteOp::Remove(_)
                    | WriteOp::Pop { .. }
                    | WriteOp::Draw { .. }
                    | WriteOp::Expire { .. }
            ),
            Op::Collection(op) => op.access() == Access::Write,
            other => other.writes(),
        }
    }

    /// Whether it writes, and can only take away from what is stored.
    pub fn deletes(&self) -> bool {
        self.writes() && !self.may_add_data()
    }

    /// Whether the operation may change its key.
    pub fn writes(&self) -> bool {
        match self {
            Op::Set { .. } | Op::Delete { .. } | Op::Add { .. } | Op::WriteOp { .. } => true,
            Op::Collection(op) => op.access().writes(),
            Op::Keyspace(op) => matches!(op, KeyspaceOp::Flush { .. }),
            Op::Script(op) => op.writes(),
            _ => false,
        }
    }
}

/// The condition of a guard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    /// The key or field exists.
    Exists,
    /// The key or field does not exist.
    Absent,
    /// Compares bytes; a missing value equals nothing.
    Equal(Blob),
    /// The opposite of `Equal`.
    NotEqual(Blob),
    /// Compares integers; a missing value counts as 0.
    Less(i64),
    /// As `Less`, for `<=`.
    AtMost(i64),
    /// As `Less`, for `>`.
    Greater(i64),
    /// As `Less`, for `>=`.
    AtLeast(i64),
}

/// What a step found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// There is no value.
    Nil,
    /// A count, a sum, or 1 or 0 for yes or no.
    Integer(i64),
    /// A string or a field's value.
    String(Blob),
    /// A hash's fields with their values, or a set's members with empty values.
    Fields(Pairs),
    /// Only in a read, whose steps fail one by one. A transaction fails as a whole.
    Failed(Reason),
    /// Only on the way from a participant to the anchor, which works out the true value.
    Delegated(Box<DelegatedValue>),
    /// What a script returned, in RESP3.
    Reply(Blob),
    /// Only on the way to the anchor, in the place of an output that the anchor will give.
    Gap,
    /// Flat steps, which no client sees. On the way to the anchor they rebuild a key that is
    /// [lent](ScriptOp::Lend), and from it they are [`LateWrites`].
    Steps(Blob),
    /// Only on the way to the anchor, after the outputs of the steps: an encoded [`DelegatedWrite`].
    Overwrite(Blob),
}

/// A string that an attempt sets unseen, while others with the same anchor hold it to do likewise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegatedWrite {
    /// The delegation in which the attempt holds the string.
    pub delegation: DelegationId,
    /// The string's key.
    pub key: Blob,
    /// What it held when the attempt prepared, which it still holds unless a member has committed.
    pub seen: Blob,
    /// The guards that come before the write, which only the anchor can judge.
    pub guards: Vec<Step>,
    /// What the attempt sets it to.
    pub value: Blob,
}

/// A counter's value as a step would see it if its attempt were the first of those to which the
/// counter is delegated. The anchor adds the amounts of the ones that it commits before this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegatedValue {
    /// The delegation in which the attempt holds the counter.
    pub delegation: DelegationId,
    /// The value without the amounts of the delegation's other attempts.
    pub value: i64,
    /// Whether the step returns a string, as a read does, and not an integer.
    pub is_string: bool,
    /// All that the attempt adds to the counter. Only its first output on that counter has this.
    pub amount: i64,
}

/// Names one stretch of time during which a counter or a string is held only by attempts with one anchor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DelegationId {
    /// The participant's clock when it began. Every attempt in it commits above this.
    pub began: Timestamp,
    /// Tells it from any other that began at the same timestamp.
    pub serial: u64,
}

impl Output {
    /// How many bytes of values this returns.
    pub fn size(&self) -> usize {
        match self {
            Output::Nil | Output::Integer(_) | Output::Failed(_) => 0,
            Output::Delegated(_) | Output::Gap | Output::Overwrite(_) => 0,
            Output::String(text) | Output::Reply(text) | Output::Steps(text) => text.len(),
            Output::Fields(pairs) => pairs.size(),
        }
    }
}

/// Why a transaction aborted for good. A conflict is never a reason.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A guard's test did not hold.
    Guard,
    /// A sum is out of range.
    Overflow,
    /// The step needs an integer, and the value is not one.
    NotInteger,
    /// The key holds another kind of value than the step works on.
    WrongType,
    /// The request, what it would write, or its reply is over a limit.
    TooLarge,
    /// A watched key has been written.
    Watch,
    /// A command in a `MULTI` block failed.
    Error,
    /// `OUTCOME` settled the ID before any transaction did.
    Fenced,
    /// The step needs a number, and the value is not one.
    NotFloat,
    /// An edit would make a string longer than [`MAX_VALUE_BYTES`].
    TooLong,
    /// An [`Op::Unchanged`], a [`ScriptOp::Returned`] or a [`Timed`] check failed.
    /// This alone is never an outcome, and never uses up an ID.
    Outdated,
}

/// A failure, and the step that caused it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepError {
    /// Why the step failed.
    pub reason: Reason,
    /// The [`Step::position`] of the step, or 0 if no one step is at fault.
    pub position: u32,
}

/// Writes that [weigh] no more than this are bounded well enough by their number.
pub const SMALL_WRITE_BYTES: usize = 4 << 10;

/// About how many bytes these steps take in a message, or in the log if they pad a string.
pub fn weigh(steps: &[Step]) -> usize {
    steps.iter().map(|step| step.key.len() + step.op.weight()).sum()
}

impl Op {
    /// What its step [weighs](weigh) without its key.
    fn weight(&self) -> usize {
        let value = match self {
            Op::Set { value, .. } => value.len(),
            Op::WriteOp { edit, .. } => match &**edit {
                WriteOp::Store { value, .. } | WriteOp::AddLongDouble { amount: value } => {
                    value.len()
                }
                WriteOp::Insert(member) | WriteOp::Remove(member) => member.len(),
                WriteOp::Splice { offset, text } => {
                    MAX_VALUE_BYTES.min(offset.unwrap_or(0) as usize + text.len())
                }
                WriteOp::SetBit { offset, .. } => MAX_VALUE_BYTES.min(*offset as usize / 8),
                _ => 0,
            },
            Op::Collection(op) => op.size(),
            Op::Script(op) => op.size(),
            _ => 0,
        };
        self.field().map_or(0, |field| field.len()) + value
    }
}
