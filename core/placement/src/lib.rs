//! Cluster membership and replica placement: which nodes exist, and which replicas each one holds.
//!
//! Every node has an [`Agent`]. It discovers the other nodes, keeps a durable copy of the shard
//! map, and sends heartbeats to the *planner*, which does the job of TiKV's placement driver.
//! Unlike that, the planner is no separate service: it runs in the agent of whichever node leads
//! the map's own Raft group. It only records where each group should be, and the groups' leaders
//! take them there. None of this is on the data path, so without a planner nothing moves but every
//! shard serves.
//!
//! | module | subject |
//! |---|---|
//! | `agent`, `api`, `outbox` | one node's inputs and outputs |
//! | `startup` | discovery, bootstrap, and starting with moved, copied or damaged files |
//! | `local_map_store` | the node's durable copy of the map |
//! | `heartbeater` | the node's reports to the planner |
//! | `planner` | the failure detector, repair, and rebalancing of replicas and leaders |
//! | `layout`, `cells`, `successors` | the first map, and the parts of it that the planner keeps up |
//! | `failure_domain`, `worker_loads`, `sharing` | the measures of a good placement |
//! | `status` | cluster health, for `tallyport status` |
//! | `decommission` | removing a node |
//! | `settings` | changing the number of replicas, or the zones that lead |
//! | `quorum_recovery` | rebuilding groups that have lost their majority for good |
//! | `upgrade` | raising the cluster version |
//! | [`slow_nodes`] | finding a node that is slow but not dead |

#![warn(missing_docs)]

mod agent;
mod api;
mod cells;
mod decommission;
mod failure_domain;
mod heartbeater;
mod layout;
mod limits;
mod local_map_store;
mod outbox;
mod place;
mod planner;
mod quorum_recovery;
mod run_history;
mod settings;
mod sharing;
pub mod slow_nodes;
mod split;
mod startup;
mod status;
mod successors;
mod upgrade;
mod user_confirmations;
mod users_check;
mod worker_loads;

pub use agent::Agent;
pub use api::{Effect, Identity, PlacementView, ReplicaAssignment, RunStatus, Tuning};
pub use failure_domain::zone_key;
pub use local_map_store::{history_in, parent_in, required_version};
pub use planner::map_query;
pub use startup::{
    relocation::{has_moved, peers_in},
    sync_check,
};
pub use tallyport_model::disk::Stop;
