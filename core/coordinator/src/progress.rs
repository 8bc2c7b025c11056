//! Where a task stands after it has done all that it can.

use tallyport_model::{
    Blob, GroupId, SlotMap,
    request::{Answer, IdempotencyKey, Outcome},
};

use crate::admission::Resource;

/// What a task waits for, or how it has ended.
pub enum Progress {
    /// The task waits for replies or for time.
    Waiting,
    /// The task's read is ready to leave with the next [wave](crate::waves).
    JoiningWave,
    /// The task waits to hear from this shard's leader, and is refused if that takes too long.
    AwaitingLeader(GroupId),
    /// The task holds its locks or its room, and waits for a sign that this shard has a majority.
    AwaitingMajority(GroupId),
    /// The task is to be polled again once it has a permit for this much of this resource.
    NeedsPermit(Resource, usize),
    /// It is about to make another attempt, which must be admitted again.
    Retrying,
    /// The task is to be replaced by one that carries out this request.
    Finalizing(Box<OutcomeRequest>),
    /// The transaction has committed and needs no permit any more, but cannot be answered yet.
    Committed,
    Done(Answer),
}

/// A request to store or to look up the outcome of a transaction's ID.
pub struct OutcomeRequest {
    pub id: Blob,
    /// The shard that holds the ID's receipt.
    pub shard: GroupId,
    /// The fingerprint of the transaction's body, unless the client gave only the ID.
    pub fingerprint: Option<u64>,
    pub purpose: Purpose,
    /// Whether a message that was sent for this request may yet take effect.
    pub in_doubt: bool,
}

/// What an [`OutcomeRequest`] does if the ID has no receipt.
pub enum Purpose {
    /// Stores a receipt that makes this failure final.
    Abort(Outcome),
    /// Looks again a moment later, and then fences the ID so that it can never commit.
    Outcome,
    /// Answers that there is no outcome yet.
    Peek,
    /// Look for a receipt that has just been seen, in case its ID has expired.
    Reread,
    /// Gives this answer. The receipt was sought in case another copy of the request committed.
    CheckReceipt(Answer),
}

impl OutcomeRequest {
    pub fn for_id(id: Blob, purpose: Purpose, slots: &SlotMap) -> OutcomeRequest {
        let shard = slots.owner_of_key(&id);
        OutcomeRequest { id, shard, fingerprint: None, purpose, in_doubt: false }
    }

    pub fn for_transaction(
        key: &IdempotencyKey,
        purpose: Purpose,
        slots: &SlotMap,
    ) -> OutcomeRequest {
        let request = OutcomeRequest::for_id(key.id.clone(), purpose, slots);
        OutcomeRequest { fingerprint: Some(key.fingerprint), ..request }
    }
}
