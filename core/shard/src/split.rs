//! A shard's part in a [split](tallyport_model::split).
//!
//! The parent keeps its first slot, and so remains the anchor of every attempt that named it. Its
//! transaction records stay where they are, and so do its pages of history and its pins. The child is
//! given keys, receipts, expiries, settings and open intents, and starts from those rows exactly as a
//! new leader does after a failover.
//!
//! | module | subject |
//! |---|---|
//! | [`rows`] | which rows go to the child |
//! | [`count`], [`copy`] | counting the child's keys, and sending it its rows and their changes |
//! | [`parent`] | when to begin and when to cut, and the cut itself |
//! | [`handover`] | from the cut until the child serves, while the parent keeps the rows frozen |
//! | [`screen`] | the messages that still come to the parent for the child's slots |
//! | [`child`] | the leader of a group that is not yet a shard |
//! | [`sifting`] | what such a group keeps of an unfinished copy after a recovery |
//! | [`load_sample`] | where a shard's requests fall |

pub mod child;
mod copy;
mod count;
mod handover;
mod load_sample;
mod parent;
pub mod rows;
mod screen;
mod sifting;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Address, Blob, GroupId, Instant, Slot, Timestamp,
    codec::{self, Malformed},
    protocol::ToShard,
    split::{Handover, Message},
};

use self::{copy::Transfer, load_sample::LoadSample};
use crate::{ids::BatchId, outbox::Letter};

/// The shard map's instruction to make one split.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SplitOrder {
    /// The new shard.
    pub child: GroupId,
    /// Its first slot.
    pub at: Slot,
    /// Whether every earlier split in the cluster has ended.
    pub may_cut: bool,
    /// Whether the child is known to have served.
    pub is_done: bool,
    /// Whether a recovery has rebuilt the parent since the split began.
    pub was_rebuilt: bool,
}

/// The splits that a shard's own log has made. A shard that has had no part in any has no such row.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ownership {
    /// If a split made this shard: its own number, and the parent's clock at the cut.
    pub born: Option<(GroupId, Timestamp)>,
    /// The shards that it has given slots to, in order, each with its first slot.
    pub children: Vec<(GroupId, Slot)>,
    /// Its clock at the last of those cuts.
    pub cut_at: Timestamp,
    /// Where the search goes on for the children's rows that the cuts could not delete by slot.
    sweep_from: Option<Blob>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Ownership);

impl Ownership {
    /// The slot from which on all have been given away.
    pub fn end(&self) -> Option<Slot> {
        self.children.last().map(|&(_, at)| at)
    }

    pub fn has_given_away(&self, slot: Slot) -> bool {
        self.end().is_some_and(|end| slot >= end)
    }

    /// The timestamp of the latest cut in which the shard took part.
    pub fn latest_cut(&self) -> Timestamp {
        self.born.map_or(self.cut_at, |(_, at)| at.max(self.cut_at))
    }

    /// See [`SplitReport::shards`](tallyport_model::split::SplitReport::shards).
    pub fn shards(&self) -> u16 {
        let newest = self.children.last().map(|it| it.0).or(self.born.map(|it| it.0));
        newest.map_or(0, |shard| shard.0.saturating_add(1))
    }
}

/// The new shard and the timestamp of the last cut that a logged row records, for tools that follow a
/// shard's log.
pub fn cut_in(row: &[u8], value: &[u8]) -> Option<(GroupId, Timestamp)> {
    let is_ownership = row == crate::row_keys::OWNERSHIP;
    let ownership: Ownership = is_ownership.then(|| codec::decode(value).ok())??;
    ownership.children.last().map(|&(child, _)| (child, ownership.cut_at)).or(ownership.born)
}

/// Whether a parent, whose rows these are, still has all that it has copied to a child.
pub fn keeps_rows_of(child: GroupId, row: &dyn Fn(&[u8]) -> Option<Blob>) -> bool {
    let Some(ownership) = row(crate::row_keys::OWNERSHIP) else { return true };
    codec::decode(&ownership).is_ok_and(|Ownership { children, .. }| match children.last() {
        Some(&(latest, _)) if latest == child => row(crate::row_keys::FROZEN).is_some(),
        latest => latest.is_none_or(|&(it, _)| it < child),
    })
}

/// A leader's state for splits.
#[derive(Default)]
pub struct Splitter {
    pub ownership: Ownership,
    /// This shard, and its leader's term.
    group: Option<GroupId>,
    term: u64,
    /// The splits that are yet to be cut, in order.
    orders: Vec<SplitOrder>,
    /// The children to which this shard may have given their slots, by a cut that it has lost.
    doubted: Vec<GroupId>,
    sessions: u64,
    transfer: Option<Transfer>,
    closing: Closing,
    /// The batch that holds this leader's last cut.
    cut_in: BatchId,
    /// [`Ownership::shards`] until that batch has committed.
    shards_before_cut: u16,
    owed: Option<Owed>,
    /// The slots whose rows it has given away, and keeps for as long as it owes their handover.
    frozen: Option<Range<Slot>>,
    /// See [`Splitter::latest_lossy_cut`]. Every cut stores it, but those of earlier releases did not.
    lossy_cut: Option<Timestamp>,
    /// When a child is next asked whether it serves.
    next_question: Instant,
    /// When the sweep next reads a page, unless one is being read.
    next_sweep: Instant,
    is_sweeping: bool,
    load_sample: LoadSample,
}

/// A handover that the child has not acknowledged.
struct Owed {
    handover: Handover,
    logged_in: BatchId,
    sent: Option<(Address, Instant)>,
    /// Whether it has been given the commits that a recovery found.
    is_amended: bool,
}

impl Owed {
    fn new(handover: Handover, logged_in: BatchId) -> Owed {
        Owed { handover, logged_in, sent: None, is_amended: false }
    }
}

/// An intent on both halves cannot be carried, so new ones are refused for a while before a cut.
#[derive(Default)]
struct Closing {
    until: Instant,
    /// When the next try may begin, and how many have been made.
    next_try: Instant,
    tries: u32,
}

impl Splitter {
    pub fn recover_ownership(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|ownership| self.ownership = ownership)
    }

    pub fn recover_handover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        let handover = codec::decode(row)?;
        self.owed = Some(Owed::new(handover, BatchId::NONE));
        Ok(())
    }

    pub fn recover_frozen(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|(first, end)| self.frozen = Some(Slot(first)..Slot(end)))
    }

    pub fn recover_lossy_cut(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|at| self.lossy_cut = Some(at))
    }

    /// The latest cut in this shard's past that may have parted a receipt from the record of its commit,
    /// as those of earlier releases did.
    pub fn latest_lossy_cut(&self) -> Timestamp {
        self.lossy_cut.unwrap_or(self.ownership.latest_cut())
    }

    pub fn has_frozen_rows(&self) -> bool {
        self.frozen.is_some()
    }
}

fn send(to: Address, message: Message) -> Letter {
    Letter::TellLeader { to, message: ToShard::Split(Box::new(message)) }
}
