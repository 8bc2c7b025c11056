//! The messages between the workers of one node, which share no mutable memory.
//!
//! Unlike a frame, such a message is never lost, repeated or reordered.

use std::sync::Arc;

use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    health::{NodeMetrics, Waits},
    placement::{ReplicaReport, ShardMap},
    wall_time::Witnesses,
};
use tallyport_placement::{PlacementView, RunStatus};

/// A message between two workers of one node. The driver only carries it.
#[derive(Debug, Clone)]
pub struct WorkerMessage(pub(crate) Box<WorkerMessageKind>);

#[derive(Debug, Clone)]
pub(crate) enum WorkerMessageKind {
    SupervisorCommand(SupervisorCommand),
    WorkerReport { worker: u16, report: WorkerReport },
}

/// From the supervisor to every worker, its own included.
#[derive(Debug, Clone)]
pub(crate) enum SupervisorCommand {
    /// Run the replicas of this view, and route by its map.
    Adopt(Arc<PlacementView>),
    /// Publish to the members of this map. It may never be adopted.
    Members(Arc<ShardMap>),
    /// Route by this map, which is not yet saved, until a later one is adopted.
    Route(Arc<ShardMap>),
    /// Transfer every leadership, since the node is about to exit.
    Drain,
    /// What the shard map has made of this start of the node.
    Run(RunStatus),
    /// These nodes, perhaps this one among them, should not lead.
    SlowNodes(Vec<NodeId>),
    /// This node's replicas of these groups have come to follow these leaders, or none.
    Leaders(Vec<(GroupId, Option<NodeId>)>),
    /// This node's replica of the group is damaged, and will not learn of another leader.
    Stopped(GroupId),
    /// What other nodes' wall clocks show, and the first time, where the hybrid clock is to start.
    Witnesses(Witnesses, Option<tallyport_model::Timestamp>),
}

/// From a worker to the supervisor.
#[derive(Debug, Clone)]
pub(crate) enum WorkerReport {
    /// The state of the worker's replicas.
    WorkerStatus(WorkerStatus),
    /// What has changed in whom the worker's replicas follow, for every coordinator to hear.
    Leaders(Vec<(GroupId, Option<NodeId>)>),
    /// This replica is damaged and has been stopped.
    Lost(GroupId, ReplicaId),
    /// What the worker has measured of itself, for the slow-node detector and the planner.
    NodeMetrics(NodeMetrics, Waits),
    /// This peer goes by an older edition of the users.
    OldUsers(NodeId),
    /// This peer is in another history of the cluster.
    OtherHistory(NodeId),
    /// A key waits for other nodes' clocks to show that its time has come. The question must carry this
    /// reading of the worker's hybrid clock, so that the answer is stamped later.
    NeedsTime(tallyport_model::Timestamp),
    /// This node knows of a shard that the map lacks.
    NewerMap(NodeId),
}

/// All that the supervisor needs to know of one worker.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct WorkerStatus {
    pub replicas: Vec<ReplicaReport>,
    /// The highest sync sequence number that the disk has reported.
    pub sync_seq: u64,
    /// The worker was told to drain, and has nothing left to transfer.
    pub drained: bool,
    /// Some replica is not a voter.
    pub has_learners: bool,
}
