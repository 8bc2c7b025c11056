//! Cluster membership and placement: the shard map, the messages between nodes' placement agents,
//! and what operators may ask of a node.

mod admin;
mod cells;
mod history;
mod map;
mod properties;
mod settings;
mod splits;
mod topology;

use std::{sync::Arc, time::Duration};

pub use admin::{
    AdminAnswer, AdminRequest, Condition, Formed, IntentStatus, MapStatus, NodeSelector,
    NodeStatus, Overview, Readiness, RecoverRequest, ShardDetail, ShardStatus, SplittingShard,
    StalledShard, Status, ZoneStatus,
};
use bytes::Bytes;
pub use cells::Cells;
pub use history::{HistoryId, Lineage};
pub use map::{Assignment, Delta, Member, Profile, Role, ShardMap};
pub use properties::{Properties, Property};
use serde::{Deserialize, Serialize};
pub use settings::{DEFAULT_REPLICAS, Setting};
pub use splits::{InheritedShards, PendingSplit, Splits};
pub use topology::{Topology, host_and_port};

use crate::{
    ClusterId, GroupId, NodeId, ReplicaId, Slot,
    disk::{DiskUsage, Membership},
    health::Slowness,
    last_run::Provenance,
    protocol::{Attempt, Commit},
    quorum_recovery::{Doubt, Inspection, InspectionResult, RecoveryPlan, RevivedIntent},
    split::SplitReport,
    users::Users,
    version::{Release, Version},
    wall_time::Kernel,
};

/// From one node's agent to another's. Any of them may be lost, late or repeated.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// From a node that has no map, or cannot find the planner with the one it has.
    Hello {
        /// The node's name and addresses.
        profile: Profile,
        /// The cluster and the version of the sender's map, if it has one.
        holds: Option<(ClusterId, u64)>,
    },
    /// To the address of a silent member: whoever is there now may know of nobody to contact.
    /// It also ends a quiet period.
    Invite,
    /// A member passes a new node's `Hello` on to the planner. A node whose admission was lost sends its own.
    ForwardJoin {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The node that wants to join.
        profile: Profile,
    },

    /// `init` asks who is at this address.
    BootstrapProbe {
        /// The ID that the cluster will have if this `init` succeeds.
        attempt: ClusterId,
        /// The peer address to which the probe was sent.
        address: String,
    },
    /// The answer, with every peer address that the node knows of.
    BootstrapProbeResponse {
        /// The ID that the cluster will have if this `init` succeeds.
        attempt: ClusterId,
        /// Copied from the probe.
        address: String,
        /// The node that answers.
        node: Candidate,
        /// The addresses that `init` should probe too.
        peers: Vec<String>,
    },
    /// `init` claims a node, provided that its claim is still the one that the probe found.
    Claim {
        /// The promise that is asked for.
        claim: Claim,
        /// The earlier claim that the probe found, if any.
        replacing: Option<ClusterId>,
    },
    /// The answer to a `Claim`. A claim is granted only once it is durable.
    Claimed {
        /// The ID that the cluster will have if this `init` succeeds.
        attempt: ClusterId,
        /// Whether the node has promised.
        granted: bool,
    },
    /// The first map, which each first member passes on to a few more.
    Founded(#[serde(with = "properties::whole_map")] Arc<ShardMap>),

    /// To the planner, regularly.
    NodeReport(NodeReport),
    /// The planner's answer: what has changed since the reported version, usually nothing.
    Changes {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The changes, in order of version.
        #[serde(with = "properties::whole_deltas")]
        deltas: Vec<Arc<Delta>>,
        /// For how long the node need not repeat an unchanged report.
        quiet_period: Duration,
    },
    /// For a node too far behind for deltas.
    Map(#[serde(with = "properties::whole_map")] Arc<ShardMap>),
    /// The planner remembers this disk further on than this process found it.
    OldDisk {
        /// The [`NodeReport::incarnation`] of the process that must stop.
        incarnation: u64,
    },
    /// Asks the planner to record that the sender has begun another run.
    RecordRun(RunRequest),
    /// The map's group has committed this as the node's latest run.
    RunRecorded {
        /// The [`RunRequest::run`].
        run: u64,
        /// It took the place of a run that the disk names. Otherwise the map had no record to go by.
        has_predecessor: bool,
    },
    /// The node's latest run is one that this disk does not name, so the disk is old.
    RunRefused {
        /// The [`RunRequest::run`].
        run: u64,
    },
    /// About a ticket for a planned reboot.
    Ticket(TicketMessage),
    /// Asks the planner to empty a node.
    Decommission {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The node to empty.
        node: NodeId,
    },
    /// Asks the planner to take this table, if it is the next edition.
    ProposeUsers {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The whole new table.
        users: Arc<Users>,
    },
    /// Asks the planner to change a setting, unless one has changed since this version of the map.
    Configure {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The version of the sender's map.
        version: u64,
        /// The new value.
        setting: Setting,
    },
    /// The answer to a `Configure`, if the committed map has that value.
    Configured(Setting),
    /// Asks the planner to raise the cluster version, if every member speaks the new one.
    Finalize {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The new version.
        to: Version,
    },

    /// `status` asks every node for a report.
    StatusRequest {
        /// The asker's number for this poll, which the response repeats.
        call: u64,
    },
    /// The answer to a `StatusRequest`.
    StatusResponse {
        /// The asker's number for this poll, which the response repeats.
        call: u64,
        /// The node's state after the request arrived.
        report: NodeReport,
        /// The node's metrics for the console, which only the server can decode.
        console_metrics: Bytes,
    },

    /// Asks how well the groups are held without some damaged or old files.
    RedundancyQuery {
        /// The peer address of the node with the bad files.
        address: String,
        /// That node's name, if it is known.
        node: Option<NodeId>,
        /// That node's cluster, if it is known.
        cluster: Option<ClusterId>,
    },
    /// The answer, from a status request that began after the question arrived.
    RedundancyResponse {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The state of the worst-off group.
        redundancy: Redundancy,
    },

    /// From a node with a temporary name: its files have been started at a new peer address.
    Moved {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The name that is stored in the files.
        node: NodeId,
        /// The new peer address.
        address: String,
        /// The version of the newest map that it has.
        version: u64,
        /// When its files were copied, as far as they show.
        provenance: Arc<Provenance>,
    },
    /// The answer of a running member of that cluster.
    Unmoved {
        /// The sender's cluster.
        cluster: ClusterId,
    },
    /// The answer of a member whose whole cluster has moved, and now has another ID.
    Renamed {
        /// The cluster's ID before it moved.
        former: ClusterId,
        /// The sender's cluster.
        cluster: ClusterId,
        /// The new peer addresses of the members.
        addresses: Vec<(NodeId, String)>,
    },
    /// To the node that `asker` says it is, in case that node is still running.
    NameQuery {
        /// The temporary name of the node that has moved.
        asker: NodeId,
    },
    /// Its answer, which is passed on to `asker`.
    NameInUse {
        /// The temporary name of the node that has moved.
        asker: NodeId,
    },

    /// From a recovery to a replica, and not to its node's agent.
    Inspect {
        /// The [`RecoverRequest::run`] that asks.
        run: u64,
        /// The question.
        inspection: Inspection,
    },
    /// The answer to an `Inspect`.
    Inspected {
        /// The [`RecoverRequest::run`] that asks.
        run: u64,
        /// The replica's group.
        group: GroupId,
        /// What the replica found.
        result: InspectionResult,
    },
    /// An operator has accepted this plan. It goes to the planner, or to the node that is to found
    /// a new group for the map.
    Recover(Arc<RecoveryPlan>),
    /// From a member that has just started. Its only purpose is to draw a `DeclaredLost`.
    Started,
    /// The answer to any message from a node that a recovery has declared lost.
    DeclaredLost {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The node that must stop.
        node: NodeId,
        /// The sender's lineage, if the node was only [fenced](Role::Fenced). It may rejoin if its own
        /// history is among these, since the map can then tell whether its files hold anything that is lost.
        fenced_in: Option<Lineage>,
    },
    /// From the planner: a group is short of a replica, no node has room for it, and this node would
    /// be given it if it had.
    RoomNeeded,
    /// Asks which edition of the users a node goes by.
    UsersQuery,
    /// The answer to a `UsersQuery`.
    UsersResponse {
        /// The sender's cluster.
        cluster: ClusterId,
        /// The edition that it enforces.
        enforced: u64,
        /// The edition that is on its disk.
        saved: u64,
        /// The groups that it leads.
        leads: Vec<GroupId>,
        /// Its disk is known to be old, or is a copy, so it may once have saved a later edition.
        is_in_doubt: bool,
    },
    /// From a recovery to a coordinator: give these attempts up, unless they may yet take effect.
    GiveUp {
        /// The run of the recovery.
        run: u64,
        /// The attempts.
        doubts: Vec<Doubt>,
    },
    /// The answer to [`Message::GiveUp`].
    GivenUp {
        /// The run of the recovery.
        run: u64,
        /// Each attempt, and whether the coordinator will now never make it take effect.
        attempts: Vec<(Attempt, bool)>,
    },
    /// From a recovery to a coordinator: would it ever tell these intents that they have committed?
    CommitsQuery {
        /// The run of the recovery.
        run: u64,
        /// The intents, each with its shard.
        intents: Vec<(GroupId, RevivedIntent)>,
    },
    /// The answer to [`Message::CommitsQuery`].
    KnownCommits {
        /// The run of the recovery.
        run: u64,
        /// The intents whose attempts have ended, each with its commit if the coordinator knows of one.
        intents: Vec<(GroupId, Attempt, Option<Commit>)>,
    },
    /// From `trust-disk`, to every member that answers: never heed these nodes again.
    Fence {
        /// The run of the recovery.
        run: u64,
        /// The members that are absent.
        nodes: Vec<NodeId>,
    },
    /// The answer to a [`Message::Fence`], once that is durable and in force.
    Fenced {
        /// The run of the recovery.
        run: u64,
        /// Copied from the request.
        nodes: Vec<NodeId>,
    },
    /// Asks the planner to split the shard that owns a slot.
    Split {
        /// The cluster that the sender belongs to.
        cluster: ClusterId,
        /// The new shard's first slot.
        at: Slot,
    },
    /// `init` asks which kernel a node runs on, before it claims that node.
    KernelQuery {
        /// The ID that the cluster will have if this `init` succeeds.
        attempt: ClusterId,
    },
    /// The answer to a `KernelQuery`.
    KernelResponse {
        /// Copied from the question.
        attempt: ClusterId,
        /// The kernel that keeps the sender's wall clock.
        kernel: Kernel,
    },
}

/// Between a node that reboots and the peer that holds its ticket. Each `run` is the former's.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs)]
pub enum TicketMessage {
    /// The sender's machine is shutting down.
    Ask { run: u64 },
    /// The answer, with the [ticket's ID](crate::last_run::RebootTicket::id).
    Issue { run: u64, id: u64 },
    /// The sender has started on a disk that was sealed with this ticket.
    Redeem { run: u64, id: u64 },
    /// The answer, which honours the ticket for one run only.
    Redeemed { run: u64, is_honoured: bool },
}

/// A node's request to have its run recorded, in place of one of its earlier runs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunRequest {
    /// The sender's cluster.
    pub cluster: ClusterId,
    /// The run's ID, which is its [`NodeReport::incarnation`].
    pub run: u64,
    /// The runs that its disk names.
    pub earlier: Vec<u64>,
    /// See [`NodeReport::boot_sync_seq`].
    pub boot_sync_seq: u64,
    /// See [`NodeReport::sync_seq`].
    pub sync_seq: u64,
}

/// How well the worst-off group is held by running nodes whose disks are sound.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Redundancy {
    /// Some group lacks a majority.
    Minority,
    /// Every group has a majority, but some lack a replica.
    Majority,
    /// It has all its replicas.
    Full,
}

/// A node, as `init` finds it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// The node's name and addresses.
    pub profile: Profile,
    /// Whether the node is free to join.
    pub bootstrap_state: BootstrapState,
    /// The newest cluster version that it speaks.
    pub speaks: Version,
}

/// How far a node has come towards belonging to a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BootstrapState {
    /// In no cluster, though an `init` may have claimed it.
    Unformed {
        /// The `init` to which the node has given its [`Claim`].
        claimed_by: Option<ClusterId>,
    },
    /// Running an `init` of its own.
    Founding,
    /// It belongs to a cluster.
    Member,
}

/// A promise to found no cluster but this one, for as long as its initiator is still trying.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The ID that the cluster will have.
    pub cluster: ClusterId,
    /// The peer address of the node that runs the `init`.
    pub initiator: String,
}

/// A node's heartbeat to the planner. Its size depends on the node's own replicas alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The sender's cluster.
    pub cluster: ClusterId,
    /// The node's name and addresses.
    pub profile: Profile,
    /// The version of the map that the node holds.
    pub version: u64,
    /// That map's stamp.
    pub stamp: u64,
    /// Random for each start of the process.
    pub incarnation: u64,
    /// Rises with each report of this incarnation.
    pub sequence: u64,
    /// The disk's count of synced writes when this process started.
    pub boot_sync_seq: u64,
    /// The disk's count of synced writes now.
    pub sync_seq: u64,
    /// A planner has answered this process. Until then its disk may yet be found old.
    pub accepted: bool,
    /// About to exit, so it should lead nothing.
    pub draining: bool,
    /// Its disk has no room for writes.
    pub disk_full: bool,
    /// `None` if the disk has not said, in which case anything is taken to fit.
    pub disk_usage: Option<Arc<DiskUsage>>,
    /// Its disk is partly damaged or old, and will be replaced as soon as the groups can do without it.
    pub disk_damaged: bool,
    /// The replicas that the node is running.
    pub replicas: Vec<ReplicaReport>,
    /// Replicas that the map gives this node, but which it has stopped because they are damaged.
    pub lost: Vec<(GroupId, ReplicaId)>,
    /// The peers that are up, but that this node reaches only through a relay.
    pub broken_links: Vec<NodeId>,
    /// How many frames it has lately been given to relay, and has dropped.
    pub dropped_frames: u64,
    /// This node if it is slow, and those of its neighbours that it thinks slow.
    pub slow_nodes: Vec<(NodeId, Slowness)>,
    /// How long each worker's work waits. It is empty if none of them has any.
    pub waits: Vec<crate::health::Waits>,
    /// Names the [evidence](crate::disk::Evidence) under which the node runs.
    pub evidence: u64,
    /// An operator has given their word that the disk is current, and replicas still wait.
    pub is_trusted: bool,
    /// The build that it runs.
    pub release: Release,
    /// Its disk would refuse a release that does not speak this cluster version.
    pub requires: Version,
    /// The Unix time at which its certificate expires, if it has one.
    pub certificate_expires: Option<i64>,
}

/// One running replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The replica's group.
    pub group: GroupId,
    /// The replica's ID.
    pub replica: ReplicaId,
    /// Only while it leads and serves.
    pub leading: Option<LeaderStatus>,
    /// Whether the replica takes part in its group.
    pub participation: Participation,
    /// What speaks against its disk, beyond a lack of evidence.
    pub doubt: Option<DiskDoubt>,
}

/// Why a replica is no witness for others, the lesser reason first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskDoubt {
    /// The shard map has yet to record its node's run.
    Unrecorded,
    /// It has come from another address or machine, and has yet to take part here.
    Moved,
    /// Its files are a copy, which may be of any age, and it has yet to take part with them.
    Copied,
    /// Its disk has lost synced writes, and it has yet to make up for them.
    RolledBack,
}

/// Whether a replica is holding back in a way that may need an operator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Participation {
    /// It votes and follows as Raft requires.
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
    /// The leader's term, by which the newer of two reports is known.
    pub term: u64,
    /// The committed membership. The planner drops replicas that it does not list.
    pub membership: Membership,
    /// Heard from lately and not far behind. The leader is one.
    pub caught_up: Vec<ReplicaId>,
    /// Requests served in this leadership; the planner takes their rate.
    pub requests: u64,
    /// How many intents the shard holds.
    pub open_intents: u64,
    /// The age of the oldest of them.
    pub oldest_intent: Duration,
    /// Set while the group is asked to commit and does not.
    pub stall: Option<StallCause>,
    /// How far the shard has split, and where it could.
    pub split: SplitReport,
    /// Set while a restore keeps the shard shut.
    pub restoring: Option<crate::backup::standby::Restoring>,
}

/// The likeliest reason why a group that has a leader commits nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallCause {
    /// Too many of the group's disks are full.
    DiskFull,
    /// The leader's disk does not finish writing its log.
    LogWrite,
    /// The leader's storage engine does not take writes.
    EngineWrite,
    /// The leader's storage engine does not answer reads.
    EngineRead,
    /// Too few followers accept the leader's entries.
    Replication,
    /// The leader's worker thread has stopped reporting.
    Worker,
    /// Writes wait or are refused, for none of the reasons above.
    Unknown,
}

impl StallCause {
    /// The cause, for a person.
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
