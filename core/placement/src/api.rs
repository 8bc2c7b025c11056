//! What a node gives its agent, and what it gets back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Address, ClusterId, GroupId, NodeId, ReplicaId,
    disk::{ShardCuts, Stop},
    event::Event,
    placement::{AdminAnswer, Message, Profile, ShardMap},
    request::Ticket,
    version::Release,
};

/// What the command line says about this node.
#[derive(Debug, Clone, Default)]
pub struct Identity {
    /// The advertised client address.
    pub client: String,
    /// The advertised address of the cluster-mode port, or empty if there is none.
    pub cluster_mode: String,
    /// The advertised peer address.
    pub peer: String,
    /// The node's zone, or empty if none was given.
    pub zone: String,
    /// The peer addresses at which discovery begins. They may include this node's own.
    pub join: Vec<String>,
    /// If the node has moved and finds no member that has not, it and the other nodes that were
    /// given this name become a cluster of their own, without waiting for the rest.
    pub new_cluster: Option<String>,
    /// Nodes that have all moved may begin a cluster although their files may be from different moments.
    pub accepts_partial_transactions: bool,
    /// The build that the node runs.
    pub release: Release,
    /// The kernel on which the node runs.
    pub kernel: tallyport_model::wall_time::Kernel,
}

impl Identity {
    /// What the node says about itself.
    pub fn profile(&self, id: NodeId, workers: u16) -> Profile {
        let Identity { client, cluster_mode, peer, zone, .. } = self.clone();
        Profile { id, client, cluster_mode, peer, zone, workers }
    }
}

/// Something that the node must do for its agent.
#[derive(Debug, Clone)]
pub enum Effect {
    /// Sends a message to the agent of another node, which is in the map or has just been heard
    /// from.
    Send {
        /// The receiver, which is never this node.
        to: NodeId,
        /// The message, which may be lost.
        message: Message,
    },
    /// Sends a message to the agent of whichever node is at a peer address.
    SendToAddress {
        /// The peer address.
        address: String,
        /// The message, which may be lost.
        message: Message,
    },
    /// Sends a message to one replica of a group.
    SendToReplica {
        /// The replica's node, which may be this one.
        node: NodeId,
        /// The replica's group.
        group: GroupId,
        /// The message, which may be lost.
        message: Message,
    },
    /// Sends a message to a coordinator.
    SendToCoordinator {
        /// The coordinator, which may be on this node.
        to: Address,
        /// The message, which may be lost.
        message: Message,
    },
    /// Replace the node's record, and then call [`Agent::saved`](crate::Agent::saved).
    Save {
        /// The number to pass to `saved`.
        save: u64,
        /// The encoded record.
        record: Bytes,
    },
    /// Route by this from now on, and run exactly the replicas that it asks for.
    Publish(PlacementView),
    /// The members, or their addresses, have changed to those of this map, which may never be saved.
    /// It says only where published messages must go, and which node lists keys in cluster mode.
    Members(Arc<ShardMap>),
    /// Lay out the links by this map, which may never be saved. Other nodes route by theirs at once.
    Links(Arc<ShardMap>),
    /// Send requests where this map says, until a later one is published. It may never be saved, so no
    /// replica may act on it.
    Route(Arc<ShardMap>),
    /// Answers an operator's request.
    Answer {
        /// The ticket with which the request was made.
        ticket: Ticket,
        /// The request's only answer.
        answer: AdminAnswer,
    },
    /// Records an event in the node's log.
    Event(Event),
    /// The files from this cluster that are in quarantine are no longer needed,
    /// unless they may hold writes that one of these cuts left out.
    DeleteQuarantined(ClusterId, ShardCuts),
    /// Those files must stay for now, but any that may hold such writes are to be reported at once.
    CompareQuarantined(ClusterId, ShardCuts),
    /// Says whether the shards' replicas must wait for the map. Without this they need not.
    Run(RunStatus),
    /// Stops the node, for this reason.
    Stop(Stop),
    /// Enforce these users from now on. This comes before they are saved, since a disk may stall.
    Enforce(Arc<tallyport_model::users::Enforced>),
}

/// What other nodes have made of this start of the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunStatus {
    /// A later run may have begun from a copy of the disk, so the node's evidence does not count yet.
    Unrecorded,
    /// The disk names the node's latest run, and no other copy of it does any longer.
    Recorded,
    /// Follows `Recorded`, if the last run had this evidence and sealed the disk.
    Sealed(u64),
    /// A peer has honoured the ticket that the last run got in return for this evidence.
    Redeemed(u64),
}

/// The map, and this node's part in it.
///
/// That part is durable before it is published, so a replica that a view does not ask for may be
/// dropped at once, and will never be asked for again.
#[derive(Debug, Clone)]
pub struct PlacementView {
    /// The shard map to route by.
    pub map: Arc<ShardMap>,
    /// The replicas that this node must run, in order of group.
    pub replica_assignments: Vec<ReplicaAssignment>,
}

/// A replica that this node should run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaAssignment {
    /// The Raft group.
    pub group: GroupId,
    /// This node's replica of the group.
    pub replica: ReplicaId,
    /// If the disk has no trace of the replica, it starts the group with these voters. If there
    /// are none, it starts empty and waits for the leader to add it as a learner.
    pub initial_voters: Vec<ReplicaId>,
}

/// The timers and limits of placement.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// How often a node without a map sends `Hello` to its peers, and `init` repeats its questions.
    pub discovery_interval: Duration,
    /// How long `init` looks for nodes before it says whom it is waiting for.
    pub init_timeout: Duration,
    /// How often a node reports to the planner.
    pub report_interval: Duration,
    /// After this long without a change, nodes that have nothing new to say may stop reporting.
    pub quiesce_delay: Duration,
    /// A quiet period is up to this long for each node of the cluster, so the planner's work does
    /// not grow with the cluster.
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
    pub sync_seq_save_interval: Duration,
    /// How many copies a node may be sending or receiving when one more starts for a repair.
    pub repairs_per_node: usize,
    /// The same limit for a copy that starts for balance.
    pub moves_per_node: usize,
    /// Replicas move for balance even while groups are short of voters. New nodes then fill sooner, but a
    /// shard's only replica may move, so only tests turn this on. See journal/decisions/five-replicas.md.
    pub balances_during_repair: bool,
    /// How many nodes a full cell has.
    pub cell_size: usize,
    /// The size of the ping that tests whether a slow node's link has bandwidth again. The default
    /// is late on a link of less than about 140 Mbit/s.
    pub bandwidth_test_bytes: usize,
    /// A node that logs this many bytes a second is expected to be slow now and then, while it compacts.
    pub heavy_log_rate: u32,
    /// From this many bytes a second on, a leader's log may lag while its followers commit for it, and a
    /// leader that has left its node stays away for some seconds.
    pub bulk_log_rate: u32,
    /// How many shards `init` gives each worker thread to lead.
    pub shards_per_worker: usize,
    /// The fewest shards that `init` makes by default.
    pub min_shards: usize,
    /// Trust the disk at every start, as `trust-disk` does, unless it is known to be old.
    pub prefer_availability: bool,
    /// A separate cluster begins with this disk, so it is trusted however old it is.
    pub is_separating: bool,
    /// An earlier run of this node started empty, and the node has not been ready since.
    pub is_newcomer: bool,
    /// Whether the planner splits shards that are too few, too large or too busy. Its value counts.
    pub splits_automatically: bool,
    /// A shard that takes more space than this is too large.
    pub max_shard_bytes: u64,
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
            sync_seq_save_interval: Duration::from_secs(5),
            repairs_per_node: 6,
            moves_per_node: 2,
            balances_during_repair: false,
            cell_size: 9,
            bandwidth_test_bytes: 512 << 10,
            heavy_log_rate: 1 << 20,
            bulk_log_rate: 16 << 20,
            shards_per_worker: 2,
            min_shards: 12,
            splits_automatically: true,
            max_shard_bytes: 16 << 30,
            prefer_availability: false,
            is_separating: false,
            is_newcomer: false,
        }
    }
}
