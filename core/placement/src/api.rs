//! What a node gives its agent, and what it gets back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    ClusterId, GroupId, NodeId, ReplicaId,
    disk::Stop,
    event::Event,
    placement::{AdminAnswer, Message, ShardMap},
    request::Ticket,
};

/// What the command line says about this node.
#[derive(Debug, Clone, Default)]
pub struct Identity {
    /// The advertised client address.
    pub client: String,
    /// The advertised peer address.
    pub peer: String,
    /// Empty if none was given.
    pub zone: String,
    /// Peer addresses to greet. They may include this node's own.
    pub join: Vec<String>,
    /// If the node has moved and finds no member that has not, it and the other nodes that were
    /// given this name become a cluster of their own, without waiting for the rest.
    pub new_cluster: Option<String>,
}

#[derive(Debug, Clone)]
pub enum Effect {
    /// To that node's agent: a node in the map, or one that has just been heard from. Never this.
    Send {
        to: NodeId,
        message: Message,
    },
    /// To the agent of whichever node is at this peer address.
    SendToAddress {
        address: String,
        message: Message,
    },
    /// To that node's replica of this group. The node may be this one.
    SendToReplica {
        node: NodeId,
        group: GroupId,
        message: Message,
    },
    /// Replace the node's record, and then call [`Agent::saved`](crate::Agent::saved).
    Save {
        save: u64,
        record: Bytes,
    },
    /// Route by this from now on, and run exactly the replicas that it asks for.
    Publish(PlacementView),
    Answer {
        ticket: Ticket,
        answer: AdminAnswer,
    },
    /// For the node's log.
    Event(Event),
    /// The files from this cluster that are in quarantine are no longer needed.
    DeleteQuarantined(ClusterId),
    /// An operator says that the disk is current, so its replicas need wait no longer.
    TrustDisk,
    Stop(Stop),
}

/// The map, and this node's part in it.
///
/// That part is durable before it is published, so a replica that a view does not ask for may be
/// dropped at once, and will never be asked for again.
#[derive(Debug, Clone)]
pub struct PlacementView {
    pub map: Arc<ShardMap>,
    /// In order of group.
    pub replica_assignments: Vec<ReplicaAssignment>,
}

/// A replica that this node should run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaAssignment {
    pub group: GroupId,
    pub replica: ReplicaId,
    /// If the disk has no trace of the replica, it starts the group with these voters. If there
    /// are none, it starts empty and waits for the leader to add it as a learner.
    pub initial_voters: Vec<ReplicaId>,
}

#[derive(Debug, Clone)]
pub struct Tuning {
    /// How often a node greets its peers until it has a map, and `init` repeats its questions.
    pub discovery_interval: Duration,
    /// How long `init` looks for nodes before it says whom it is waiting for.
    pub init_timeout: Duration,
    pub report_interval: Duration,
    /// After this long without news, nodes that have nothing new to say may rest.
    pub quiesce_delay: Duration,
    /// A rest is up to this long for each node of the cluster, so the planner's work stays the same.
    pub quiet_interval_per_node: Duration,
    /// How long a map that does not change this node's replica assignments may go unsaved.
    pub save_delay: Duration,
    /// How long `status` waits for a silent node, in a small cluster. A large one gets twice this.
    pub status_timeout: Duration,
    /// A leader that has had work for this long and committed none is stalled. So is one whose
    /// worker has been silent for this long.
    pub stall_timeout: Duration,
    /// How often the planner looks for something to improve.
    pub plan_interval: Duration,
    /// A node silent for this long is not chosen for anything.
    pub down_timeout: Duration,
    /// A node silent for this long has its replicas rebuilt elsewhere. The planner's value counts.
    pub dead_timeout: Duration,
    /// How long a node must have been up, or a group left alone, before a move made for balance.
    pub rebalance_delay: Duration,
    /// How often the planner makes durable the sync sequence numbers that it has heard.
    pub mark_save_interval: Duration,
    /// How many copies a node may be sending or receiving when one more starts, to restore a
    /// replica or empty a node, and for balance.
    pub repairs_per_node: usize,
    pub moves_per_node: usize,
    /// Requests a second below which a shard is never thought hot.
    pub busy_rate: u64,
    /// The size of the ping that tests whether a slow node's link has bandwidth again. The default
    /// is late on a link of less than about 140 Mbit/s.
    pub bandwidth_test_bytes: usize,
    /// How many shards `init` gives each worker thread to lead, and the fewest that it makes.
    pub shards_per_worker: usize,
    pub min_shards: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            discovery_interval: Duration::from_millis(200),
            init_timeout: Duration::from_millis(1500),
            report_interval: Duration::from_millis(500),
            quiesce_delay: Duration::from_secs(6),
            quiet_interval_per_node: Duration::from_millis(50),
            save_delay: Duration::from_secs(10),
            status_timeout: Duration::from_millis(700),
            stall_timeout: Duration::from_secs(2),
            plan_interval: Duration::from_millis(250),
            down_timeout: Duration::from_secs(2),
            dead_timeout: Duration::from_secs(300),
            rebalance_delay: Duration::from_secs(3),
            mark_save_interval: Duration::from_secs(5),
            repairs_per_node: 6,
            moves_per_node: 2,
            busy_rate: 1000,
            bandwidth_test_bytes: 512 << 10,
            shards_per_worker: 2,
            min_shards: 12,
        }
    }
}
