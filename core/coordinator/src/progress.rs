//! Where a task stands after it has done all that it can.

use tallyport_model::{GroupId, request::Answer};

use crate::{gate::Gate, seal::Seal};

pub enum Progress {
    /// It waits for replies or for time.
    Waiting,
    /// It waits for this shard to be heard from.
    Held(GroupId),
    /// It is to be polled again once this gate has admitted this much weight.
    Gated(Gate, usize),
    /// Its outcome is to be settled with the receipt's shard.
    Sealing(Box<Seal>),
    Done(Answer),
}
