//! The steps of scripts, and of other commands that work out their writes from what they read.
//!
//! A script is never stored. Whoever runs it *expands* it into the ordinary steps of the commands that
//! it called, a check of each output that it saw, and its reply. An intent holds only those, so it
//! means the same under any interpreter.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Op, Output, Reason, Step, StepError, Timed, UnixMillis, Use, WriteOp};
use crate::{
    Blob, Timestamp,
    collections::{List, OrderedKind},
    key_scan::Scope,
    users::User,
};

/// The most work that the scripts of one request may do. A unit takes about 5 ns.
pub const MAX_SCRIPT_WORK: u64 = 500_000;
/// A run that does more than this is *long*, and a thread leaves time between such runs.
pub const SHORT_SCRIPT_WORK: u64 = MAX_SCRIPT_WORK / 16;

/// A step that a script is, or that it expands into.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptOp {
    /// Makes the step before it, which has the same key, fail with
    /// [`Reason::Outdated`] unless that gives this output.
    Returned {
        /// The field of that step, so that no more is locked.
        field: Option<Blob>,
        /// What the script saw.
        output: Output,
    },
    /// Gives an [`Output::Reply`] of these bytes.
    Reply(Blob),
    /// Fails the transaction with this text.
    Stop(Blob),
    /// Names a further key of a script, for those who order and admit requests. It does nothing.
    Declare {
        /// Whether the script may write.
        may_write: bool,
    },
    /// Is expanded by its shard's leader. It fails with [`Reason::Outdated`]
    /// if it needs more than that shard has.
    Run(Script),
    /// Keeps the time in order on the fields or members that its transaction writes.
    Timed(Timed),
    /// Lends its key to the script at the anchor. Its output is [steps](Output::Steps): itself, and then those
    /// that make a copy of the key. It fails with [`Reason::Outdated`] if the key is too large for that.
    ///
    /// A session adds one for each key that it expects its script to use, and the coordinator chooses the anchor.
    Lend(Use),
}

impl ScriptOp {
    pub(super) fn field(&self) -> Option<&Blob> {
        match self {
            ScriptOp::Returned { field, .. } | ScriptOp::Timed(Timed { field, .. }) => {
                field.as_ref()
            }
            _ => None,
        }
    }

    pub(super) fn writes(&self) -> bool {
        match self {
            ScriptOp::Declare { may_write } => *may_write,
            ScriptOp::Lend(usage) => *usage != Use::Read,
            ScriptOp::Run(script) => script.writes == Writes::Allowed,
            ScriptOp::Returned { .. }
            | ScriptOp::Reply(_)
            | ScriptOp::Stop(_)
            | ScriptOp::Timed(_) => false,
        }
    }

    /// See [`weigh`](super::weigh). A script's source is not logged, and its steps are guessed at.
    pub(super) fn size(&self) -> usize {
        const EXPANDED_BYTES: usize = 512;
        match self {
            ScriptOp::Returned { output, .. } => output.size(),
            ScriptOp::Reply(text) | ScriptOp::Stop(text) => text.len(),
            ScriptOp::Declare { .. } | ScriptOp::Timed(_) | ScriptOp::Lend(_) => 0,
            ScriptOp::Run(script) => {
                EXPANDED_BYTES + script.arguments.iter().map(|it| it.len()).sum::<usize>()
            }
        }
    }
}

impl From<ScriptOp> for Op {
    fn from(op: ScriptOp) -> Op {
        Op::Script(Box::new(op))
    }
}

impl Step {
    /// Its operation, if that is a script's.
    #[inline]
    pub fn script_op(&self) -> Option<&ScriptOp> {
        if let Op::Script(op) = &self.op { Some(op) } else { None }
    }

    /// The script that it is, if it has yet to be expanded.
    #[inline]
    pub fn script(&self) -> Option<&Script> {
        if let ScriptOp::Run(script) = self.script_op()? { Some(script) } else { None }
    }

    /// What it requires the step before it to return.
    #[inline]
    pub fn expected_output(&self) -> Option<&Output> {
        if let ScriptOp::Returned { output, .. } = self.script_op()? { Some(output) } else { None }
    }

    /// Whether anything that its key holds could make it fail.
    pub fn may_fail(&self) -> bool {
        !matches!(self.op, Op::Set { field: None, .. } | Op::Delete { field: None })
    }

    /// Whether it must follow every earlier commit on its key. Writes to different fields or members
    /// commute if nobody looks at their outputs, as adds do, and many scripts must be able to make them at once.
    pub fn has_order(&self) -> bool {
        match &self.op {
            Op::Keyspace(_) => false,
            Op::Script(_) => self.validates() || self.loan().is_some(),
            _ if self.commutes() => false,
            op if self.answered || !op.writes() => true,
            Op::Collection(op) => op.kind() == List::KIND,
            Op::WriteOp { edit, .. }
                if matches!(**edit, WriteOp::Insert(_) | WriteOp::Remove(_)) =>
            {
                false
            }
            // Such a write often comes with a new lifetime for its key.
            Op::WriteOp { edit, .. } if matches!(**edit, WriteOp::Expire { .. }) => false,
            op => op.field().is_none(),
        }
    }

    /// Whether it checks that an earlier read still holds.
    #[inline]
    pub fn validates(&self) -> bool {
        matches!(self.op, Op::Unchanged { .. }) || self.expected_output().is_some()
    }
}

/// One call of a script. What it does depends on this and on its keys alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Script {
    /// Its Lua.
    pub source: Blob,
    /// `KEYS`.
    pub keys: Vec<Blob>,
    /// `ARGV`.
    pub arguments: Vec<Blob>,
    /// What `TIME` returns. A leader puts its own time here, unless this is zero, which leaves `TIME` to the session.
    pub wall: Timestamp,
    /// The earliest and the latest that the wall time can be, if enough clocks agree.
    pub agreed: Option<[UnixMillis; 2]>,
    /// The source of its random numbers.
    pub seed: u64,
    /// Whether it may write.
    pub writes: Writes,
    /// Whether returning an error fails its transaction, as any error in a block does.
    pub is_in_block: bool,
    /// The name and the rights of its user, unless that may use every key.
    pub user: Option<Arc<(String, User)>>,
}

/// Whether a script may write, or why not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writes {
    /// It may.
    Allowed,
    /// It was sent as read-only, or runs in a snapshot.
    ReadOnly,
    /// Its node refuses writes that have no ID.
    NeedId,
}

/// The text with which a [`ScriptOp::Stop`] ended its transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// The [`Step::position`] of that step.
    pub position: u32,
    /// For a script, its error.
    pub text: Blob,
}

impl Stop {
    /// The failure without its text.
    pub fn fault(&self) -> StepError {
        StepError { reason: Reason::Error, position: self.position }
    }
}

/// Runs a script from the top, with so much work left. Its steps get the given position.
pub type Evaluator = fn(&Script, u32, &mut u64, &mut TryStep) -> Expansion;

/// Runs a step after those that it has been given before, and changes nothing for anybody else. It
/// returns `None` if it cannot tell the output yet.
pub type TryStep<'a> = dyn FnMut(&Step) -> Option<Output> + 'a;

/// What one run of a script came to.
#[derive(Debug)]
pub struct Expansion {
    /// The steps of its calls, each followed by any check of its output. None is answered.
    pub steps: Vec<Step>,
    /// How it ended.
    pub end: ScriptEnd,
}

/// How one run of a script ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ScriptEnd {
    /// With this reply, in RESP3.
    Reply(Blob),
    /// With this error, so that it must have no effect.
    Error(Blob),
    /// With this error, for want of work. With more it would have gone on.
    OutOfWork(Blob),
    /// With this error, for want of a right or because it does not compile. It is no outcome, and only a
    /// session can give it.
    Forbidden(String),
    /// It needs an output that is not known yet.
    Waiting,
    /// It has used too much CPU time, which may not happen again. If it has taken no work, its thread
    /// had no time left in this turn to begin it.
    TooSlow,
    /// It needs this scan of the keys of all shards.
    Listing(Scope),
    /// It needs the [time](Script::agreed), and was not told it.
    NeedsTime,
    /// It publishes on this channel, which only a session can do, once it has counted the receivers.
    Publishes(crate::pubsub::Topic),
}

/// A place in the queue for a key, or for one field, of a command that has found it changed.
///
/// These steps come first in a request. A read waits until its command is at the head of each queue,
/// and a write gives up the places as it ends. Nothing is safe because of a reservation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The field, or `None` for all of the key.
    pub field: Option<Blob>,
    /// Whose place it is.
    pub claimant: Claimant,
    /// For how long the command keeps the head of the queue after it has been heard from. A read
    /// with no lease gives up the place.
    pub lease_millis: u16,
}

/// Names a command over all of its tries. The lowest goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claimant {
    /// When its first try began.
    pub began: UnixMillis,
    /// Tells it from others that began then.
    pub serial: u64,
}
