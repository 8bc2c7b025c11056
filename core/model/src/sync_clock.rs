//! A vector clock of the nodes' synced log writes, by which disks from different moments are found.
//!
//! Each node counts its synced writes of log entries. The links pass on all the counts that a
//! node knows, and each write of a replica stores them. So a disk that holds the effect of another node's write
//! also holds that write's count, by whatever path the cause came.

mod counts;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

pub use self::counts::{LostWrite, Stamp, SyncCounts};
use crate::{GroupId, NodeId, disk::Recovered};

/// What a disk that has no clock asks about, in place of a count. Only evidence shows that no write is lost.
pub const ANY_WRITE: u64 = u64::MAX;

/// What `status` says on a node that refuses such disks, and so names neither its cluster nor itself.
pub const STAGGERED: &str = "the nodes' files may be COPIES FROM DIFFERENT MOMENTS, which would hold \
    parts of transactions";

/// The vector clock as a disk holds it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SyncClock {
    /// The highest count that the last write knew for each node, this one included.
    pub counts: BTreeMap<NodeId, u64>,
    /// The counts that this disk has skipped between its runs. It is empty if the log has no clock.
    pub gaps: Vec<Range<u64>>,
    /// The highest count of each kind of [`LostWrite`] of which this disk has been told, or zero.
    pub losses: [u64; 2],
}

impl SyncClock {
    /// Becomes the clock of the write that has this stamp.
    pub fn store(&mut self, stamp: Stamp) {
        self.counts = stamp.counts.into_iter().collect();
        if let Some(gaps) = stamp.gaps {
            self.gaps = gaps;
        }
        self.losses = stamp.losses.unwrap_or(self.losses);
    }
}

/// What a node has heard since its last write, kept beside the log so that a power cut leaves it a witness.
///
/// No entry depends on it. So it is no part of the [`SyncClock`], and a copy that lacks it is not old.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearsay {
    counts: Vec<(NodeId, u64)>,
    losses: [u64; 2],
}

impl Hearsay {
    /// How often a disk [looks for news](SyncCounts::store_if_idle).
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(500);
}

/// The node's own count when each replica was last known to be current.
///
/// A replica has made up for any write that its disk lost before then, though others may still tell of it.
#[derive(Debug, Clone, Default)]
pub struct VerifiedCounts {
    /// For the replicas that were found at this start. The disk must keep these before any replica runs.
    pub by_group: BTreeMap<GroupId, u64>,
    /// The disk's last count, which serves for any other replica.
    last: u64,
}

impl VerifiedCounts {
    /// Goes on from the counts that the last start has `kept` on the disk of `node`.
    pub fn new(node: NodeId, disk: &Recovered, kept: &BTreeMap<GroupId, u64>) -> VerifiedCounts {
        let last = disk.sync_clock.counts.get(&node).copied().unwrap_or(0);
        let by_group = disk.replicas.iter().map(|replica| {
            let is_unverified = replica.record.verification.evidence.is_none();
            let earlier = kept.get(&replica.group).filter(|_| is_unverified);
            // mutant: healed_loss_counts
            (replica.group, earlier.copied().unwrap_or(last))
        });
        VerifiedCounts { by_group: by_group.collect(), last }
    }

    /// The count for this group's replica.
    pub fn of(&self, group: GroupId) -> u64 {
        self.by_group.get(&group).copied().unwrap_or(self.last)
    }

    /// Holds no lost write against this group's replica, on an operator's word.
    pub fn accept(&mut self, group: GroupId) {
        self.by_group.insert(group, u64::MAX);
    }
}

/// Between a node that has started without evidence, and the other members.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks whether the receiver still has the writes on which the sender's disk depends.
    Query {
        /// Tells the answers for this run from those for an earlier one.
        nonce: u64,
        /// The receiver's count on the sender's disk, or [`ANY_WRITE`].
        count: Option<u64>,
        /// If that disk has no clock, its commit index in each group that the two share.
        commits: Vec<(GroupId, u64)>,
        /// That disk is known to have been rolled back.
        is_known_old: bool,
    },
    /// The answer to a `Query`.
    Response {
        /// Copied from the query.
        nonce: u64,
        /// What the sender lacks.
        loss: Loss,
    },
    /// The sender serves nothing, because of the answers. It repeats this, so that `status` can say why.
    Refusing,
}

/// What a node lacks of the writes that it was asked about.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// It has lost the write with that count.
    pub has_lost_write: bool,
    /// The groups in which its log ended before that commit index when it started.
    pub behind_in: Vec<GroupId>,
}
