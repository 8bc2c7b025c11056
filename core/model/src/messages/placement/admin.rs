//! What an operator may ask of any node. Every request is answered within 3 seconds.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Role, StallCause};
use crate::{quorum_recovery::RecoveryReport, users::Users};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Forms a cluster of every node that can be found, once there are at least `nodes`.
    Init {
        nodes: u16,
        shards: Option<u16>,
    },
    Status,
    /// The status, with the details that the console draws.
    Overview,
    /// Empties the node with this client address. Asking again does no harm and shows progress.
    Decommission {
        node: String,
    },
    /// Offers the next edition of the users. Only a later map can say whether it was taken.
    ProposeUsers(Arc<Users>),
    /// Takes a recovery one step on. It must be asked again until the answer is not to wait.
    Recover(RecoverRequest),
    /// Lets the replicas of the node that is asked take part without evidence that its disk is current.
    TrustDisk,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverRequest {
    /// Random for each run of the command, so that what is accepted is what was reported.
    pub run: u64,
    /// The client addresses of the nodes that are gone for good.
    pub lost: Vec<String>,
    /// Without this, the run only reports.
    pub accept_data_loss: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminAnswer {
    /// The cluster exists. Its shards serve once they have elected leaders, as `Status` shows.
    Formed(Formed),
    Status(Box<Status>),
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
    /// So many replicas were waiting, and now take part.
    DiskTrusted {
        replicas: usize,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formed {
    pub nodes: usize,
    pub shards: u16,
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
             (shards do not split, so choose --shards at init to grow further)"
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
    /// Some group has too few replicas on running nodes to elect a leader.
    pub lost_majority: bool,
    /// How many nodes must be added to make up for those that a recovery declared lost.
    pub nodes_needed: usize,
    /// `None` before `init`.
    pub cluster: Option<String>,
    pub nodes: Vec<NodeStatus>,
    pub shards: ShardStatus,
    /// The shards that have a leader and yet commit nothing, in order.
    pub stalled: Vec<StalledShard>,
    pub intents: IntentStatus,
    pub map: MapStatus,
    /// Pairs of nodes, by client address, that are both up but reach each other only through a relay.
    #[serde(default)]
    pub broken_links: Vec<[String; 2]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub addr: String,
    pub up: bool,
    /// Of shards: the map's own group is not counted.
    pub replicas: usize,
    pub leaders: usize,
    pub id: String,
    pub zone: String,
    pub threads: u16,
    pub role: Role,
    pub draining: bool,
    pub disk_full: bool,
    pub disk_damaged: bool,
    /// How many of its replicas are stopped because they are damaged. Their data is kept.
    pub damaged_replicas: usize,
    /// How many of its replicas wait for evidence that its disk is current.
    pub waiting_replicas: usize,
    /// How many are stopped because they hold committed writes that their group has lost.
    pub diverged_replicas: usize,
    /// It is much slower than its neighbours, so it is kept from leading.
    pub slow: bool,
    /// Why it is `slow`, for a person.
    pub slow_reason: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub total: usize,
    /// Without a leader that has a majority.
    pub unavailable: usize,
    /// With a replica that is missing or behind. The unavailable ones are counted here too.
    pub under_replicated: usize,
    pub moving: usize,
    /// How many are listed in [`Status::stalled`].
    pub stalled: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalledShard {
    pub shard: u16,
    /// The client address of its leader.
    pub leader: String,
    pub cause: StallCause,
    /// The cause, for a person.
    pub why: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentStatus {
    pub open: u64,
    pub oldest_ms: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapStatus {
    pub version: u64,
    /// The client address of the node that plans. While there is none, nothing moves.
    pub leader: Option<String>,
    /// The client addresses of the nodes that hold the map's group.
    pub replicas: Vec<String>,
}

/// A [`Status`], and what it was made from.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    pub status: Status,
    /// For each of `status.nodes`, what it said of itself. Empty if it said nothing.
    pub console_metrics: Vec<Bytes>,
    /// In order of shard.
    pub shards: Vec<ShardDetail>,
}

/// One shard. Nodes are named by their places in [`Status::nodes`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDetail {
    pub condition: Condition,
    pub leader: Option<usize>,
    pub replicas: Vec<usize>,
    /// Served since its leader was elected.
    pub requests: u64,
    pub intents: IntentStatus,
}

/// The worst that can be said of a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Sound,
    Moving,
    /// A replica is missing or behind.
    Short,
    /// It has a leader, but commits nothing.
    Stalled,
    Unavailable,
}
