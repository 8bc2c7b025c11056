//! Things that happen in a node which an operator may want to know about.
//!
//! The core cannot write a log, so it emits an [`Event`] as an effect. The server logs each one and
//! keeps the latest for the console, and the simulator prints them in a replay. An event marks a
//! change of state and is never emitted for each request. Nothing in the core acts on one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Blob, GroupId, NodeId, health::Slowness};

/// How much of a hot key an event keeps.
const KEY_BYTES: usize = 128;

/// A change of state on the node that emits it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// This node's replica has won an election.
    Elected { group: GroupId, term: u64 },
    /// This node's replica no longer leads.
    SteppedDown { group: GroupId, term: u64 },
    /// `tallyport recover` has made this node's replica, whose log ended at `last_index`, the only
    /// voter of its group.
    Rebuilt { group: GroupId, last_index: u64 },
    /// This node's replica has asked another to take over as leader.
    LeaderTransfer { group: GroupId, to: NodeId, reason: TransferReason },

    /// This node's replica has no evidence that its disk is current, and waits for a missing one.
    ReplicaWaiting { group: GroupId },
    /// A leader has contradicted the log that this node's replica has `committed`, so it has stopped.
    ReplicaDiverged { group: GroupId, committed: u64 },

    /// The planner wants another node to lead the group.
    PreferredLeaderChanged { group: GroupId, from: NodeId, to: NodeId, reason: MoveReason },
    /// The planner has given the group a new replica, in place of the one on `from` if any.
    ReplicaMoveBegan { group: GroupId, from: Option<NodeId>, to: NodeId, reason: MoveReason },
    /// The group has the voters that the planner wanted, and its old replicas may be dropped.
    ReplicaMoveEnded { group: GroupId },

    /// A coordinator has begun to answer `OVERLOADED`. So many requests were queued, and the oldest
    /// had waited for `delay`.
    SheddingBegan { queued: usize, delay: Duration },
    /// A coordinator admits every request again.
    SheddingEnded { refused: u64, lasted: Duration },
    /// A key has become contended. Build this with [`Event::hot_key`].
    HotKey { key: Blob, waiting: usize },

    /// This node cannot reach `peer` directly, and has begun to send to it through `relay`.
    LinkBroken { peer: NodeId, relay: NodeId },
    /// This node sends directly to `peer` again.
    LinkMended { peer: NodeId },

    /// This node finds a neighbour much slower than its other neighbours.
    NodeSuspected { node: NodeId, slowness: Slowness },
    /// Enough of this node's neighbours suspect it, so it gives up its leaderships.
    NodeSlow { slowness: Slowness },
    /// This node is no longer slow, and may lead again.
    NodeRecovered { lasted: Duration },

    /// So many events of this kind were left out because they came too quickly.
    Suppressed { kind: Kind, count: u64 },
}

/// Events are filtered and limited by kind, so that a flood of one kind cannot hide another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Election,
    Transfer,
    Move,
    Shedding,
    HotKey,
    Link,
    OldDisk,
    SlowNode,
}

/// Why a leader gives up its leadership.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferReason {
    Preferred,
    ReplicaLeaving,
    ShuttingDown,
    DiskFull,
    DiskStalled,
    NodeSlow,
}

/// Why the planner takes a replica, or its preference as leader, away from a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    Balance,
    UnderReplicated,
    ReplicaLost,
    NodeDown,
    NodeLeaving,
    NodeSlow,
    DiskFull,
}

impl Event {
    /// The event for a key for which `waiting` requests are queued. A long key is cut short.
    pub fn hot_key(key: &[u8], waiting: usize) -> Event {
        Event::HotKey { key: Blob::new(&key[..key.len().min(KEY_BYTES)]), waiting }
    }

    pub fn kind(&self) -> Kind {
        match self {
            Event::Elected { .. } | Event::SteppedDown { .. } | Event::Rebuilt { .. } => {
                Kind::Election
            }
            Event::LeaderTransfer { .. } | Event::PreferredLeaderChanged { .. } => Kind::Transfer,
            Event::ReplicaMoveBegan { .. } | Event::ReplicaMoveEnded { .. } => Kind::Move,
            Event::SheddingBegan { .. } | Event::SheddingEnded { .. } => Kind::Shedding,
            Event::HotKey { .. } => Kind::HotKey,
            Event::ReplicaWaiting { .. } | Event::ReplicaDiverged { .. } => Kind::OldDisk,
            Event::LinkBroken { .. } | Event::LinkMended { .. } => Kind::Link,
            Event::NodeSuspected { .. } | Event::NodeSlow { .. } | Event::NodeRecovered { .. } => {
                Kind::SlowNode
            }
            Event::Suppressed { kind, .. } => *kind,
        }
    }

    /// Whether it tells of trouble, as opposed to routine work or the end of trouble.
    pub fn is_warning(&self) -> bool {
        matches!(
            self,
            Event::Rebuilt { .. }
                | Event::ReplicaWaiting { .. }
                | Event::ReplicaDiverged { .. }
                | Event::SheddingBegan { .. }
                | Event::LinkBroken { .. }
                | Event::NodeSlow { .. }
        )
    }

    /// One line for a person, with each node called by its `name`.
    pub fn describe(&self, name: impl Fn(NodeId) -> String) -> String {
        match self {
            Event::Elected { group, term } => {
                format!("elected leader of {} in term {term}", group_name(*group))
            }
            Event::SteppedDown { group, term } => {
                format!("no longer leads {}, which it led in term {term}", group_name(*group))
            }
            Event::Rebuilt { group, last_index } => format!(
                "a recovery rebuilds {} from this node's replica; entries after {last_index} are lost",
                group_name(*group)
            ),
            Event::ReplicaWaiting { group } => format!(
                "the replica of {} waits: nothing shows that this disk is current, and a replica \
                 that could say so does not answer; see `tallyport status`",
                group_name(*group)
            ),
            Event::ReplicaDiverged { group, committed } => format!(
                "ACKNOWLEDGED WRITES ARE MISSING from {}: its leader contradicts the log that this \
                 node has committed through entry {committed}. This replica has stopped and its \
                 files are kept for good; see \"Diverged\" in the runbook",
                group_name(*group)
            ),
            Event::LeaderTransfer { group, to, reason } => {
                let (group, reason) = (group_name(*group), reason.describe());
                format!("transferring the leadership of {group} to {}: {reason}", name(*to))
            }
            Event::PreferredLeaderChanged { group, from, to, reason } => {
                let (group, reason) = (group_name(*group), reason.describe());
                format!("{} should lead {group} instead of {}: {reason}", name(*to), name(*from))
            }
            Event::ReplicaMoveBegan { group, from: Some(from), to, reason } => {
                let (group, reason) = (group_name(*group), reason.describe());
                let (from, to) = (name(*from), name(*to));
                format!("moving a replica of {group} from {from} to {to}: {reason}")
            }
            Event::ReplicaMoveBegan { group, from: None, to, reason } => {
                let (group, reason) = (group_name(*group), reason.describe());
                format!("adding a replica of {group} on {}: {reason}", name(*to))
            }
            Event::ReplicaMoveEnded { group } => {
                format!("finished moving a replica of {}", group_name(*group))
            }
            Event::SheddingBegan { queued, delay } => format!(
                "shedding load: {queued} requests are queued, the oldest for {} ms",
                delay.as_millis()
            ),
            Event::SheddingEnded { refused, lasted } => format!(
                "no longer shedding load, after refusing {refused} requests in {:.1} s",
                lasted.as_secs_f32()
            ),
            Event::HotKey { key, waiting } => {
                format!("the key \"{}\" is hot, with {waiting} waiting", key.escape_ascii())
            }
            Event::LinkBroken { peer, relay } => {
                format!(
                    "no direct answer from {}, so relaying through {}",
                    name(*peer),
                    name(*relay)
                )
            }
            Event::LinkMended { peer } => format!("the direct link to {} works again", name(*peer)),
            Event::NodeSuspected { node, slowness } => {
                format!("{} seems slow from here; {slowness}", name(*node))
            }
            Event::NodeSlow { slowness } => {
                format!("this node is slow, and gives up its leaderships; {slowness}")
            }
            Event::NodeRecovered { lasted } => {
                format!("this node is no longer slow, after {:.0} s", lasted.as_secs_f32())
            }
            Event::Suppressed { kind, count } => {
                format!("{count} more {} events were left out", kind.name())
            }
        }
    }
}

impl Kind {
    /// How many kinds there are.
    pub const COUNT: usize = Kind::SlowNode as usize + 1;

    /// The name by which logs and the console call it.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Election => "election",
            Kind::Transfer => "transfer",
            Kind::Move => "move",
            Kind::Shedding => "shedding",
            Kind::HotKey => "hot_key",
            Kind::Link => "link",
            Kind::OldDisk => "old_disk",
            Kind::SlowNode => "slow_node",
        }
    }
}

impl TransferReason {
    fn describe(self) -> &'static str {
        match self {
            TransferReason::Preferred => "the shard map prefers that node",
            TransferReason::ReplicaLeaving => "this replica is being moved away",
            TransferReason::ShuttingDown => "this node is shutting down",
            TransferReason::DiskFull => "this node's disk is full",
            TransferReason::DiskStalled => "this node's disk has stalled",
            TransferReason::NodeSlow => "this node is slow",
        }
    }
}

impl MoveReason {
    fn describe(self) -> &'static str {
        match self {
            MoveReason::Balance => "for balance",
            MoveReason::UnderReplicated => "it has too few replicas",
            MoveReason::ReplicaLost => "the replica's data is lost",
            MoveReason::NodeDown => "the old node is down",
            MoveReason::NodeLeaving => "the old node is leaving or has been replaced",
            MoveReason::NodeSlow => "the old node is slow",
            MoveReason::DiskFull => "the old node's disk is full",
        }
    }
}

fn group_name(group: GroupId) -> String {
    match group {
        GroupId::MAP => "the shard map".into(),
        GroupId(number) => format!("shard {number}"),
    }
}
