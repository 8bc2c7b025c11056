//! The words of placement: the shard map, what nodes tell each other, and what operators ask.

mod admin;
mod map;

use std::{sync::Arc, time::Duration};

pub use admin::{
    AdminAnswer, AdminRequest, Condition, Formed, IntentStatus, MapStatus, NodeStatus, Overview,
    RecoverRequest, ShardDetail, ShardStatus, StalledShard, Status,
};
use bytes::Bytes;
pub use map::{Assignment, Delta, Member, Profile, Role, ShardMap};
use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, GroupId, NodeId, ReplicaId,
    disk::{DiskUsage, Membership},
    health::Slowness,
    quorum_recovery::{Inspection, InspectionResult, RecoveryPlan},
    users::Users,
};

/// From one node's agent to another's. Any of them may be lost, late or repeated.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// From a node that has no map, or cannot find the planner with the one it has.
    Hello {
        profile: Profile,
        holds: Option<(ClusterId, u64)>,
    },
    /// To the address of a silent member: whoever is there now may know of nobody to greet.
    /// It also ends a rest.
    Invite,
    /// A member passes a stranger's greeting on to the planner.
    ForwardJoin {
        cluster: ClusterId,
        profile: Profile,
    },

    /// `init` asks who is at this address.
    BootstrapProbe {
        attempt: ClusterId,
        address: String,
    },
    /// The answer, with every peer address that the node knows of.
    BootstrapProbeResponse {
        attempt: ClusterId,
        address: String,
        node: Candidate,
        peers: Vec<String>,
    },
    /// `init` claims a node, provided that its claim is still the one that the canvass found.
    Claim {
        claim: Claim,
        replacing: Option<ClusterId>,
    },
    /// Granted only once durable.
    Claimed {
        attempt: ClusterId,
        granted: bool,
    },
    /// The first map, which each founder passes on to a few more.
    Founded(Arc<ShardMap>),

    /// To the planner, regularly.
    NodeReport(NodeReport),
    /// The planner's answer: what has changed since the reported version, usually nothing. The
    /// node need not repeat that report for as long as the `rest`.
    Changes {
        cluster: ClusterId,
        deltas: Vec<Arc<Delta>>,
        quiet_period: Duration,
    },
    /// For a node too far behind for deltas.
    Map(Arc<ShardMap>),
    /// The planner remembers this disk further on than this process found it.
    OldDisk {
        incarnation: u64,
    },
    /// Asks the planner to empty a node.
    Decommission {
        cluster: ClusterId,
        node: NodeId,
    },
    /// Asks the planner to take this table, if it is the next edition.
    ProposeUsers {
        cluster: ClusterId,
        users: Arc<Users>,
    },

    /// `status` asks every node for a report.
    StatusRequest {
        call: u64,
    },
    StatusResponse {
        call: u64,
        report: NodeReport,
        /// How the node is doing, in its shell's own words.
        console_metrics: Bytes,
    },

    /// Asks how well the groups are held without some damaged or old files. They are those of the
    /// node at the peer `address`; its name and its cluster are given if they are known.
    RedundancyQuery {
        address: String,
        node: Option<NodeId>,
        cluster: Option<ClusterId>,
    },
    /// The answer, from a status request that began after the question arrived.
    RedundancyResponse {
        cluster: ClusterId,
        redundancy: Redundancy,
    },

    /// From a temporary name: the files of `node` have been started at this new peer address.
    Moved {
        cluster: ClusterId,
        node: NodeId,
        address: String,
        /// Of the newest map that it has.
        version: u64,
    },
    /// The answer of a running member of that cluster.
    Unmoved {
        cluster: ClusterId,
    },
    /// The answer of a member whose whole cluster has moved, and now has another ID.
    Renamed {
        former: ClusterId,
        cluster: ClusterId,
        addresses: Vec<(NodeId, String)>,
    },
    /// To the node that `asker` says it is, in case that node is still running.
    NameQuery {
        asker: NodeId,
    },
    /// Its answer, which is passed on to `asker`.
    NameInUse {
        asker: NodeId,
    },

    /// From a recovery to a replica, and not to its node's agent.
    Inspect {
        run: u64,
        inspection: Inspection,
    },
    Inspected {
        run: u64,
        group: GroupId,
        result: InspectionResult,
    },
    /// An operator has accepted this plan. It goes to the planner, or to the node that is to found
    /// a new group for the map.
    Recover(Arc<RecoveryPlan>),
    /// From a member that has just started. Its only purpose is to draw a `DeclaredLost`.
    Started,
    /// The answer to any message from a node that a recovery has declared lost.
    DeclaredLost {
        cluster: ClusterId,
        node: NodeId,
    },
    /// From the planner: a group is short of a replica, no node has room for it, and this node would
    /// be given it if it had.
    RoomNeeded,
}

/// How well the worst-off group is held by running nodes whose disks are sound.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Redundancy {
    Minority,
    Majority,
    /// It has all its replicas.
    Full,
}

/// A node, as `init` finds it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub profile: Profile,
    pub bootstrap_state: BootstrapState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BootstrapState {
    /// In no cluster, though an `init` may have claimed it.
    Unformed {
        claimed_by: Option<ClusterId>,
    },
    /// Running an `init` of its own.
    Founding,
    Member,
}

/// A promise to found no cluster but this one, for as long as its founder is still trying.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub cluster: ClusterId,
    /// The peer address of the node that runs the `init`.
    pub initiator: String,
}

/// All that a node has to say. Its size depends on the node's own replicas alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub cluster: ClusterId,
    pub profile: Profile,
    /// Of the map that the node holds.
    pub version: u64,
    /// Random for each start of the process.
    pub incarnation: u64,
    /// Rises with each report of this incarnation.
    pub sequence: u64,
    /// The disk's sync sequence number as this process found it, and as it is now.
    pub boot_sync_seq: u64,
    pub sync_seq: u64,
    /// A planner has answered this process. Until then its disk may yet be found old.
    pub accepted: bool,
    /// About to exit, so it should lead nothing.
    pub draining: bool,
    pub disk_full: bool,
    /// `None` if the disk has not said, in which case anything is taken to fit.
    pub disk_usage: Option<Arc<DiskUsage>>,
    /// Its disk is partly damaged or old, and will be replaced as soon as the groups can do without it.
    pub disk_damaged: bool,
    pub replicas: Vec<ReplicaReport>,
    /// Replicas that the map gives this node, but which it has stopped because they are damaged.
    pub lost: Vec<(GroupId, ReplicaId)>,
    /// The peers that are up, but that this node reaches only through a relay.
    pub broken_links: Vec<NodeId>,
    /// This node if it is slow, and those of its neighbours that it thinks slow.
    pub slow_nodes: Vec<(NodeId, Slowness)>,
}

/// One running replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub group: GroupId,
    pub replica: ReplicaId,
    /// Only while it leads and serves.
    pub leading: Option<LeaderStatus>,
    pub participation: Participation,
}

/// Whether a replica is holding back in a way that may need an operator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Participation {
    #[default]
    Normal,
    /// It is still asking whether its disk is current, or making up for what it may have forgotten.
    Verifying,
    /// It has no evidence that its disk is current, and a replica that could say is missing.
    Waiting,
    /// Its group has gone on without an entry that it knows to be committed.
    Diverged,
}

/// A group, as its leader sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub term: u64,
    /// Must be committed: replicas are dropped on its word.
    pub membership: Membership,
    /// Heard from lately and not far behind. The leader is one.
    pub caught_up: Vec<ReplicaId>,
    /// Requests served in this leadership; the planner takes the rate as the group's load.
    pub requests: u64,
    pub open_intents: u64,
    pub oldest_intent: Duration,
    /// Set while the group is asked to commit and does not.
    pub stall: Option<StallCause>,
}

/// The likeliest reason why a group that has a leader commits nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallCause {
    DiskFull,
    LogWrite,
    EngineWrite,
    EngineRead,
    Replication,
    Worker,
    Unknown,
}

impl StallCause {
    pub fn describe(self) -> &'static str {
        match self {
            StallCause::DiskFull => "too many disks are full",
            StallCause::LogWrite => "the leader's disk does not finish writing its log",
            StallCause::EngineWrite => "the leader's storage engine does not take writes",
            StallCause::EngineRead => "the leader's storage engine does not answer reads",
            StallCause::Replication => "too few followers accept the leader's entries",
            StallCause::Worker => "the leader's worker thread does not respond",
            StallCause::Unknown => "every write waits or is turned away",
        }
    }
}
