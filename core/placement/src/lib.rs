//! Who is in the cluster, and which replicas each node holds.
//!
//! Every node has an [`Agent`]. It finds the other nodes, keeps a durable copy of the shard map,
//! and reports to the planner, which runs inside the agent of whichever node leads the map's own
//! Raft group. The planner only writes down where each group should be; the groups' leaders take
//! them there. None of this is on the data path: without a planner nothing moves, and all serves.
//!
//! An idle node sends one report and gets one answer each interval, however large the cluster is.
//! Beside the agent, a [`slow_nodes::SlowNodeDetector`] pings a few neighbours to find one that is slow.

mod agent;
mod api;
mod decommission;
mod heartbeater;
mod layout;
mod local_map_store;
mod outbox;
mod planner;
mod quorum_recovery;
pub mod slow_nodes;
mod startup;
mod status;

pub use agent::Agent;
pub use api::{Effect, Identity, PlacementView, ReplicaAssignment, Tuning};
pub use planner::map_query;
pub use startup::relocation::has_moved;
pub use tallyport_model::disk::Stop;
