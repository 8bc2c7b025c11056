//! The simple reads that one coordinator has for one shard in one turn, as a single message.
//!
//! A batch stands for a first-pass [`ToShard::Read`](crate::protocol::ToShard::Read) of each of its
//! members, all at one timestamp. The leader answers together those that need not wait. It takes any
//! other as that `Read`, and answers it by itself under its [own ID](RequestId::of_member).

use serde::{Deserialize, Serialize};

use crate::{
    TimeLeft,
    collections::Access,
    protocol::{LeaderAck, RequestId},
    step::{Op, Outputs, ReadOp, Step, UnixMillis},
};

/// A member's number goes in these bits of the random part of its batch's ID.
const MEMBER_SHIFT: u32 = 32;

/// One read's part of a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Tells it from the other reads that share the batch's ID, on any shard.
    pub number: u16,
    /// How many of the batch's steps are its own. They follow those of the member before it.
    pub steps: u8,
    /// Whether the read has no other shard.
    pub is_alone: bool,
    /// How long the coordinator will still wait.
    pub time_left: TimeLeft,
}

/// What a leader has read at once. None of the keys has a commit later than the batch's timestamp,
/// or could expire while a request lives.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchResult {
    /// The members that are answered.
    pub members: Vec<Member>,
    /// One for each of their steps.
    pub outputs: Outputs,
    /// See [`Lifetimes::expired`](crate::step::Lifetimes::expired).
    pub expired: Option<UnixMillis>,
    /// If the leader has not confirmed that it still leads, the ack without which all this may be stale.
    pub required_ack: Option<LeaderAck>,
}

impl RequestId {
    /// The ID of a member of the batch that has this ID.
    #[inline]
    pub fn of_member(self, number: u16) -> RequestId {
        let mask = (u64::from(number) + 1) << MEMBER_SHIFT;
        RequestId { incarnation: self.incarnation ^ mask, ..self }
    }

    /// The number of the member of `batch` that has this ID, if any could.
    #[inline]
    pub fn member_of(self, batch: RequestId) -> Option<u16> {
        let number = ((self.incarnation ^ batch.incarnation) >> MEMBER_SHIFT).checked_sub(1)?;
        u16::try_from(number).ok().filter(|&number| batch.of_member(number) == self)
    }
}

impl Step {
    /// Whether it only returns some of one key's contents, and so may be read in a batch.
    #[inline]
    pub fn is_simple_read(&self) -> bool {
        self.answered && self.op.is_simple_read()
    }
}

impl Op {
    /// See [`Step::is_simple_read`].
    pub(crate) fn is_simple_read(&self) -> bool {
        use ReadOp::{Cardinality, Expiry, IsMember, Kind, Length, Members, Substring};
        match self {
            Op::Get { .. } | Op::GetIfString | Op::Exists { .. } | Op::Count | Op::Fields => true,
            Op::ReadOp(look) => matches!(
                look,
                Kind | Expiry | IsMember(_) | Cardinality | Members | Length | Substring { .. }
            ),
            Op::Collection(op) => op.access() == Access::Read,
            _ => false,
        }
    }
}
