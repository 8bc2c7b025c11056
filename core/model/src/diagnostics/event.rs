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
    Elected {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The Raft term of the leadership.
        term: u64,
    },
    /// This node's replica no longer leads.
    SteppedDown {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The Raft term of the leadership.
        term: u64,
    },
    /// `tallyport recover` or `trust-disk` has made this node's replica, whose log ended at `last_index`, the only
    /// voter of its group.
    Rebuilt {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// Any entries after this one are lost.
        last_index: u64,
    },
    /// This node's replica has asked another to take over as leader.
    LeaderTransfer {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The transferee's node.
        to: NodeId,
        /// Why the change is made.
        reason: TransferReason,
    },

    /// This node's replica has no evidence that its disk is current, and waits for a missing one.
    ReplicaWaiting {
        /// The shard, or the shard map's group.
        group: GroupId,
    },
    /// A leader has contradicted the log that this node's replica has `committed`, so it has stopped.
    ReplicaDiverged {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The last index that this replica knows to be committed.
        committed: u64,
    },

    /// This node has fenced `node` off, since it was absent when a disk was trusted.
    NodeFenced {
        /// The absent member.
        node: NodeId,
    },
    /// `node` has been through a recovery that this node's history lacks, and the reverse.
    OtherHistory {
        /// The node whose messages are ignored.
        node: NodeId,
    },

    /// The planner wants another node to lead the group.
    PreferredLeaderChanged {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The node that was preferred until now.
        from: NodeId,
        /// The node that is preferred from now on.
        to: NodeId,
        /// Why the change is made.
        reason: MoveReason,
    },
    /// The planner has given the group a new replica, in place of the one on `from` if any.
    ReplicaMoveBegan {
        /// The shard, or the shard map's group.
        group: GroupId,
        /// The node that loses its replica, unless the group was short of one.
        from: Option<NodeId>,
        /// The node that gains a replica.
        to: NodeId,
        /// Why the change is made.
        reason: MoveReason,
    },
    /// The group has the voters that the planner wanted, and its old replicas may be dropped.
    ReplicaMoveEnded {
        /// The shard, or the shard map's group.
        group: GroupId,
    },

    /// A coordinator has begun to answer `OVERLOADED`.
    SheddingBegan {
        /// How many requests were queued.
        queued: usize,
        /// How long the oldest of them had waited.
        delay: Duration,
        /// The shard that the longest queue was for, or none if it was for a key or for large requests.
        shard: Option<GroupId>,
    },
    /// A coordinator admits every request again.
    SheddingEnded {
        /// How many requests were refused meanwhile.
        refused: u64,
        /// How long the trouble went on.
        lasted: Duration,
    },
    /// A key has become contended. Build this with [`Event::hot_key`].
    HotKey {
        /// The first bytes of the key.
        key: Blob,
        /// How many requests are queued for the key.
        waiting: usize,
    },

    /// This node cannot reach `peer` directly, and has begun to send to it through `relay`.
    LinkBroken {
        /// The node at the other end of the link.
        peer: NodeId,
        /// The first node on the new path.
        relay: NodeId,
    },
    /// This node sends directly to `peer` again.
    LinkMended {
        /// The node at the other end of the link.
        peer: NodeId,
    },

    /// This node finds a neighbour much slower than its other neighbours.
    NodeSuspected {
        /// The neighbour.
        node: NodeId,
        /// The measurement that shows it.
        slowness: Slowness,
    },
    /// Enough of this node's neighbours suspect it, so it gives up its leaderships.
    NodeSlow {
        /// The measurement that shows it.
        slowness: Slowness,
    },
    /// This node is no longer slow, and may lead again.
    NodeRecovered {
        /// How long the trouble went on.
        lasted: Duration,
    },

    /// A whole cluster has been copied, and does not start, since the copies may hold parts of transactions.
    CopiesStaggered {
        /// What is wrong, and what an operator can do.
        advice: String,
    },

    /// So many events of this kind were left out because they came too quickly.
    Suppressed {
        /// The kind whose allowance ran out.
        kind: Kind,
        /// How many were left out since the last such event.
        count: u64,
    },
    /// The planner has told a shard to split.
    SplitBegan {
        /// The shard.
        parent: GroupId,
        /// The first slot of the new shard.
        at: u16,
        /// Why it is to split.
        reason: SplitReason,
    },
    /// A shard's leader has committed the cut that ends a split.
    ShardSplit {
        /// The shard.
        parent: GroupId,
        /// The new shard.
        child: GroupId,
        /// The new shard's first slot.
        at: u16,
        /// How many keys went to it.
        keys: u64,
    },
}

/// Events are filtered and limited by kind, so that a flood of one kind cannot hide another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// A leadership begins or ends, or a group is rebuilt.
    Election,
    /// A leadership is moved on purpose.
    Transfer,
    /// A replica is moved or added.
    Move,
    /// Load shedding begins or ends.
    Shedding,
    /// A key becomes contended.
    HotKey,
    /// A link between two nodes breaks or mends.
    Link,
    /// A replica doubts its disk, or has diverged from its group.
    OldDisk,
    /// A node is found slow, or recovers.
    SlowNode,
}

/// Why a leader gives up its leadership.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferReason {
    /// The shard map prefers another replica as leader.
    Preferred,
    /// The leader's replica is being removed from its group.
    ReplicaLeaving,
    /// The leader's node is draining.
    ShuttingDown,
    /// The leader's disk has no room for writes.
    DiskFull,
    /// The leader's log writes do not finish.
    DiskStalled,
    /// The leader's neighbours find its node slow.
    NodeSlow,
    /// The leader's disk is partly damaged or old.
    DiskDamaged,
}

/// Why the planner takes a replica, or its preference as leader, away from a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    /// Other nodes have less than their fair share.
    Balance,
    /// The group has too few replicas.
    UnderReplicated,
    /// The old replica's data is damaged or gone.
    ReplicaLost,
    /// The failure detector has given up on the old node.
    NodeDown,
    /// The old node is being decommissioned, or has been replaced.
    NodeLeaving,
    /// The old node's neighbours find it slow.
    NodeSlow,
    /// The old node's disk has no room.
    DiskFull,
    /// Work queues on the old node, and the new one has room.
    Queueing,
}

impl Event {
    /// The event for a key for which `waiting` requests are queued. A long key is cut short.
    pub fn hot_key(key: &[u8], waiting: usize) -> Event {
        Event::HotKey { key: Blob::new(&key[..key.len().min(KEY_BYTES)]), waiting }
    }

    /// The kind by which this event is filtered and limited.
    pub fn kind(&self) -> Kind {
        match self {
            Event::Elected { .. } | Event::SteppedDown { .. } | Event::Rebuilt { .. } => {
                Kind::Election
            }
            Event::LeaderTransfer { .. } | Event::PreferredLeaderChanged { .. } => Kind::Transfer,
            Event::ReplicaMoveBegan { .. }
            | Event::ReplicaMoveEnded { .. }
            | Event::SplitBegan { .. }
            | Event::ShardSplit { .. } => Kind::Move,
            Event::SheddingBegan { .. } | Event::SheddingEnded { .. } => Kind::Shedding,
            Event::HotKey { .. } => Kind::HotKey,
            Event::ReplicaWaiting { .. }
            | Event::ReplicaDiverged { .. }
            | Event::CopiesStaggered { .. }
            | Event::NodeFenced { .. }
            | Event::OtherHistory { .. } => Kind::OldDisk,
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
                | Event::CopiesStaggered { .. }
                | Event::NodeFenced { .. }
                | Event::OtherHistory { .. }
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
            Event::CopiesStaggered { advice } => advice.clone(),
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
            Event::NodeFenced { node } => format!(
                "{} is FENCED, since it was absent when a disk was trusted; if it returns, it \
                 rejoins as a new node",
                name(*node)
            ),
            Event::OtherHistory { node } => format!(
                "{} is in ANOTHER HISTORY of this cluster, and is ignored; see \"Two histories\" \
                 in the runbook",
                name(*node)
            ),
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
            Event::SplitBegan { parent, at, reason } => {
                format!(
                    "splitting {} at slot {at}, because {}",
                    group_name(*parent),
                    reason.describe()
                )
            }
            Event::ShardSplit { parent, child, at, keys } => format!(
                "{} gave {keys} keys, from slot {at} on, to the new {}",
                group_name(*parent),
                group_name(*child)
            ),
            Event::ReplicaMoveEnded { group } => {
                format!("finished moving a replica of {}", group_name(*group))
            }
            Event::SheddingBegan { queued, delay, shard } => format!(
                "shedding load: {queued} requests are queued, the oldest for {} ms{}",
                delay.as_millis(),
                shard.map(|it| format!(", and most for {}", group_name(it))).unwrap_or_default()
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
            TransferReason::DiskDamaged => "this node's disk is damaged",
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
            MoveReason::Queueing => "work queues on the old node",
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

/// Why a shard is split.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitReason {
    /// `tallyport split` asked for it.
    Operator,
    /// The cluster has outgrown its number of shards.
    TooFew,
    /// The shard holds too much.
    TooLarge,
    /// The shard serves far more than its share.
    TooBusy,
}

impl SplitReason {
    fn describe(self) -> &'static str {
        match self {
            SplitReason::Operator => "an operator asked for it",
            SplitReason::TooFew => "there are too few shards for the nodes",
            SplitReason::TooLarge => "it is too large",
            SplitReason::TooBusy => "it is too busy",
        }
    }
}
