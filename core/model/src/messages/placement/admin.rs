//! What an operator may ask of any node. Every request is answered within 3 seconds.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Role, Setting, StallCause};
use crate::{
    GroupId, Slot, SlotMap,
    quorum_recovery::RecoveryReport,
    split::Stage,
    users::Users,
    version::{ClusterVersion, Release, Version},
};

/// A request from the `tallyport` command or the console.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Forms a cluster of every node that can be found, once there are at least `nodes`.
    Init {
        /// How many nodes to wait for.
        nodes: u16,
        /// How many shards to make. With `None`, the number follows from the cluster's size.
        shards: Option<u16>,
        /// How many replicas each shard has. With `None` it has three, or one on each node.
        replicas: Option<u8>,
    },
    /// Changes a setting. It must be asked again until the answer is not to wait.
    Configure(Setting),
    /// Raises the cluster version to this. It must be asked again until the answer is not to wait.
    Finalize(Version),
    /// Polls every node, and summarises the cluster's health.
    Status,
    /// The status, with the details that the console draws.
    Overview,
    /// Empties the node with this client address. Asking again does no harm and shows progress.
    Decommission {
        /// The node's client address.
        node: String,
    },
    /// Offers the next edition of the users. Only a later map can say whether it was taken.
    ProposeUsers(Arc<Users>),
    /// Takes a recovery one step on. It must be asked again until the answer is not to wait.
    Recover(RecoverRequest),
    /// Vouches for the disk of the node that is asked, which then ends its replicas' wait by a recovery.
    /// It must be asked again until the answer is not to wait.
    TrustDisk {
        /// Whose word it is.
        user: String,
    },
    /// Waits, for so long at most, until the users that this node knows hold throughout the cluster.
    ConfirmUsers(Duration),
    /// A `Recover` or a `TrustDisk`, whose sender may have been deleted while this node was away.
    UnderUsers {
        /// The edition of the users that let it in. It is refused if any member that answers within a
        /// second knows of a later one.
        edition: u64,
        /// It is also refused unless enough members answer to be sure that there is no later edition.
        /// That is needless if the sender has the node's recovery key, or if anyone may be an admin.
        needs_majority: bool,
        /// The request itself.
        request: Box<AdminRequest>,
    },
    /// Says whether the node that is asked has caught up since it started.
    Readiness,
    /// Makes this slot the first of a shard, by a split. It must be asked again until the answer is not
    /// to wait.
    Split(Slot),
    /// Polls every node, and says whether every group would keep a caught-up majority without these.
    CanStop(NodeSelector),
}

/// Some of the cluster's nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSelector {
    /// Those with these client addresses.
    Named(Vec<String>),
    /// Those of this zone.
    Zone(String),
}

/// The arguments of `tallyport recover`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverRequest {
    /// Random for each run of the command, so that what is accepted is what was reported.
    pub run: u64,
    /// The client addresses of the nodes that are gone for good.
    pub lost: Vec<String>,
    /// Without this, the run only reports.
    pub accept_data_loss: bool,
    /// Who asks. The node takes this from the connection.
    pub user: String,
}

/// The answer to an [`AdminRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminAnswer {
    /// The cluster exists. Its shards serve once they have elected leaders, as `Status` shows.
    Formed(Formed),
    /// The setting is in force, and the planner has told each shard what it must change.
    Configured,
    /// The answer to [`AdminRequest::Status`].
    Status(Box<Status>),
    /// The answer to [`AdminRequest::Overview`].
    Overview(Box<Overview>),
    /// The node holds nothing and has left.
    Decommissioned,
    /// Not done yet, for this reason: send the same request again.
    Waiting(String),
    /// Nothing was done. One line that says why, and what to do instead.
    Refused(String),
    /// What a recovery would do. Nothing has been changed.
    RecoveryReport(Box<RecoveryReport>),
    /// Every node has the recovered map, and every rebuilt group has a leader.
    Recovered,
    /// The node has the operator's word for its disk, or has no need of it.
    DiskTrusted {
        /// How many of its replicas were waiting.
        replicas: usize,
        /// The client addresses of the absent nodes that have been fenced.
        fenced: Vec<String>,
        /// What else must happen before the wait can end, if it has not.
        awaits: Option<String>,
        /// The disks are too old to say which users have been deleted, so all others are switched off.
        has_suspended_users: bool,
    },
    /// No shard will serve a node that goes by older users.
    UsersConfirmed,
    /// The answer to [`AdminRequest::Readiness`].
    Readiness(Readiness),
    /// The split has begun, and will end by itself.
    Splitting,
    /// This shard begins at the slot that was asked for, and serves.
    Split(GroupId),
    /// The cluster can spare the nodes that were asked about.
    CanStop,
    /// It cannot, for this reason.
    CannotStop(String),
}

/// Whether a node has caught up, so that another may be stopped.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    /// It has not, for this reason, which names no address since anybody may read it.
    Behind(String),
    /// It has, except in groups that cannot elect a leader. Ask again, since they may come back.
    CaughtUpWherePossible,
    /// Every replica that it should hold votes, and is up to date.
    CaughtUp,
}

/// The cluster that `init` has made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formed {
    /// How many nodes it has.
    pub nodes: usize,
    /// How many shards it has.
    pub shards: u16,
    /// How many replicas each shard has.
    pub replicas: usize,
    /// How many nodes like these could each have a shard to lead on every worker thread.
    pub room_for_nodes: usize,
}

impl fmt::Display for Formed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Formed { nodes, shards, replicas, room_for_nodes } = self;
        write!(
            f,
            "formed a cluster of {nodes} nodes with {shards} shards, {replicas} replicas each; \
             that keeps every thread busy on up to {room_for_nodes} such nodes \
             (shards split as the cluster grows)"
        )
    }
}

/// The cluster as its nodes described it after the question was asked.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Every shard, and the map's group, has a leader and all its replicas, caught up, and commits
    /// what it is asked to.
    pub healthy: bool,
    /// One line for a person.
    pub verdict: String,
    /// How many more nodes, chosen as badly as possible, may fail with every shard still serving.
    pub tolerates: usize,
    /// Every shard, and the map's group, would keep a caught-up majority without any one zone.
    pub can_lose_any_zone: bool,
    /// The zones, if any node has one.
    pub zones: Vec<ZoneStatus>,
    /// The zones in which shards should be led. With none, any node may lead.
    pub leader_zones: Vec<String>,
    /// How many replicas each shard should have, if there are enough nodes.
    pub replication_factor: usize,
    /// Some group has too few replicas on running nodes to elect a leader.
    pub lost_majority: bool,
    /// How many nodes must be added to make up for those that a recovery declared lost.
    pub nodes_needed: usize,
    /// `None` before `init`.
    pub cluster: Option<String>,
    /// The [name](super::HistoryId) of the history that the node which was asked is in.
    pub history: Option<String>,
    /// The cluster version.
    #[serde(default)]
    pub version: ClusterVersion,
    /// The members, whether or not they answered.
    pub nodes: Vec<NodeStatus>,
    /// The state of the shards, in total.
    pub shards: ShardStatus,
    /// The shards that have a leader and yet commit nothing, in order.
    pub stalled: Vec<StalledShard>,
    /// The transactions that are prepared and not yet resolved.
    pub intents: IntentStatus,
    /// The state of the shard map's own group.
    pub map: MapStatus,
    /// Pairs of nodes, by client address, that are both up but reach each other only through a relay.
    #[serde(default)]
    pub broken_links: Vec<[String; 2]>,
    /// The shards that are being split, in the order in which they will finish.
    #[serde(default)]
    pub splitting: Vec<SplittingShard>,
    /// Maintenance mode is on, so no node counts as dead.
    #[serde(default)]
    pub maintenance: bool,
    /// Set while a restore keeps any shard shut. It is that of the shard which is furthest behind.
    #[serde(default)]
    pub restoring: Option<crate::backup::standby::Restoring>,
}

impl Status {
    /// The zone whose loss would stop most, unless any may be lost.
    pub fn weakest_zone(&self) -> Option<&ZoneStatus> {
        let weakest = self.zones.iter().max_by_key(|zone| (zone.stops_shards, zone.stops_map));
        weakest.filter(|_| !self.can_lose_any_zone)
    }

    /// What the loss of a zone that the cluster needs would stop, for a person.
    pub fn describe_loss_of(&self, zone: &ZoneStatus) -> String {
        let lost = match zone.name.as_str() {
            "" => "the nodes that have no zone".into(),
            name => format!("zone {name}"),
        };
        match zone.stops_shards {
            0 => format!("losing {lost} would stop the shard map's group"),
            count => format!("losing {lost} would stop {count} of {} shards", self.shards.total),
        }
    }
}

/// The nodes that have one zone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneStatus {
    /// It is empty for the nodes that were given none.
    pub name: String,
    /// How many nodes it has.
    pub nodes: usize,
    /// How many of them answered.
    pub up: usize,
    /// How many shards they lead.
    pub leaders: usize,
    /// How many shards would have no caught-up majority without the zone.
    pub stops_shards: usize,
    /// Whether the map's group would have none.
    pub stops_map: bool,
}

/// One member of the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its client address.
    pub addr: String,
    /// Whether it answered.
    pub up: bool,
    /// How many shards' replicas it holds. The map's own group is not counted.
    pub replicas: usize,
    /// How many shards it leads.
    pub leaders: usize,
    /// Its [`NodeId`](crate::NodeId), as text.
    pub id: String,
    /// Its zone, which is empty if it was given none.
    pub zone: String,
    /// How many workers it has.
    pub threads: u16,
    /// The build that it runs, if it answered.
    pub release: Option<Release>,
    /// The Unix time at which its certificate expires, if it answered and has one.
    pub certificate_expires: Option<i64>,
    /// Whether it is staying in the cluster.
    pub role: Role,
    /// It is handing over its leaderships, in order to exit.
    pub draining: bool,
    /// Its disk has no room for writes.
    pub disk_full: bool,
    /// Some of its files are damaged or old, and wait to be replaced.
    pub disk_damaged: bool,
    /// How many of its replicas are stopped because they are damaged. Their data is kept.
    pub damaged_replicas: usize,
    /// How many of its replicas wait for evidence that its disk is current.
    pub waiting_replicas: usize,
    /// How many are stopped because they hold committed writes that their group has lost.
    pub diverged_replicas: usize,
    /// How many files it keeps of writes that their shards have lost, and that may have been acknowledged.
    pub set_aside_files: usize,
    /// It is much slower than its neighbours, so it is kept from leading.
    pub slow: bool,
    /// Why it is `slow`, for a person.
    pub slow_reason: Option<String>,
    /// In how many seconds its disk will be full, if it goes on filling as it has lately.
    #[serde(default)]
    pub disk_full_in_seconds: Option<u64>,
    /// How many frames it was given to relay in about the last half minute, and has dropped.
    #[serde(default)]
    pub dropped_frames: u64,
}

/// How many shards are in each condition.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// How many shards the cluster has.
    pub total: usize,
    /// Without a leader that has a majority.
    pub unavailable: usize,
    /// With a replica that is missing or behind. The unavailable ones are counted here too.
    pub under_replicated: usize,
    /// With a replica that is being moved to another node.
    pub moving: usize,
    /// How many are listed in [`Status::stalled`].
    pub stalled: usize,
}

/// A shard that has a leader and yet commits nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalledShard {
    /// The shard's number.
    pub shard: u16,
    /// The client address of its leader.
    pub leader: String,
    /// The likeliest reason.
    pub cause: StallCause,
    /// The cause, for a person.
    pub why: String,
}

/// A shard that is being split.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplittingShard {
    /// The shard's number.
    pub shard: u16,
    /// The first slot of the new shard.
    pub at: u16,
    /// What the split is doing, unless the shard has no leader or has just finished.
    pub stage: Option<Stage>,
}

/// A count of unresolved intents. An old one means that a transaction is stuck.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentStatus {
    /// How many there are.
    pub open: u64,
    /// The age of the oldest, in milliseconds.
    pub oldest_ms: u64,
}

/// The shard map, and the Raft group that replicates it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapStatus {
    /// See [`ShardMap::version`](super::ShardMap::version).
    pub version: u64,
    /// The client address of the node that plans. While there is none, nothing moves.
    pub leader: Option<String>,
    /// The client addresses of the nodes that hold the map's group.
    pub replicas: Vec<String>,
}

/// A [`Status`], and what it was made from.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// The summary.
    pub status: Status,
    /// For each of `status.nodes`, its encoded metrics, which are empty if it did not answer.
    pub console_metrics: Vec<Bytes>,
    /// Every shard, in order.
    pub shards: Vec<ShardDetail>,
    /// Which of those shards owns which slots.
    pub slots: SlotMap,
}

/// One shard. Nodes are named by their indexes in [`Status::nodes`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDetail {
    /// The shard's health.
    pub condition: Condition,
    /// The node that leads the shard, if any does.
    pub leader: Option<usize>,
    /// The nodes that hold the shard.
    pub replicas: Vec<usize>,
    /// The requests served since its leader was elected.
    pub requests: u64,
    /// The transactions that are prepared and not yet resolved.
    pub intents: IntentStatus,
    /// See [`SplitReport::load_median`](crate::split::SplitReport::load_median).
    pub load_median: Option<Slot>,
}

/// The worst that can be said of a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// It has a leader and all its replicas, caught up.
    Sound,
    /// A replica is being moved to another node.
    Moving,
    /// A replica is missing or behind.
    Short,
    /// It has a leader, but commits nothing.
    Stalled,
    /// It has no leader with a majority.
    Unavailable,
}
