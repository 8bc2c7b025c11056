//! Where a task stands after it has done all that it can.

use tallyport_model::{GroupId, request::Answer};

use crate::{admission::Resource, finalize_outcome::FinalizeOutcome};

pub enum Progress {
    /// It waits for replies or for time.
    Waiting,
    /// It waits for this shard to be heard from.
    Held(GroupId),
    /// It holds its locks, and waits for a sign that this shard still has a majority.
    Confirming(GroupId),
    /// It is to be polled again once it has a permit for this much of this resource.
    NeedsPermit(Resource, usize),
    /// Its outcome is to be settled with the receipt's shard.
    Finalizing(Box<FinalizeOutcome>),
    Done(Answer),
}
