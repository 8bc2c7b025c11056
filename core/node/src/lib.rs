//! A [`Worker`] is one thread's share of a node: a coordinator, some replicas, and on worker 0 the
//! placement agent. The server and the simulator drive it in the same way:
//!
//! ```text
//! loop {
//!     wait for input, or until worker.deadline()
//!     worker.turn(surroundings, now)
//! }
//! ```
//!
//! Whatever can be decided without a socket or a file is decided here, so that it is simulated.
//! Start with [`Worker::turn`], and the [`Surroundings`] that it calls.
//!
//! This crate only connects the four protocol crates, which know nothing of each other:
//!
//! ```text
//! Worker ── ReplicaSet ── Replica ── Group (replication)
//!    │                       └────── LeaderState ── Leader or Standby (shard)
//!    └───── WorkerContext ── CoordinatorHost ── Coordinator (coordinator)
//!                 ├───────── Supervisor, on worker 0 ── Agent (placement)
//!                 └───────── Router, through which every effect leaves
//! ```

#![warn(missing_docs)]

mod admission;
mod api;
mod client_routes;
mod context;
mod coordinator_host;
mod division;
mod event_limiter;
mod fence;
mod health;
mod leader_acks;
mod lifetime_check;
mod limits;
mod pubsub;
mod replica;
mod replica_set;
mod router;
pub mod standstill;
mod status_reporter;
mod supervisor;
mod users_fence;
mod wall_clocks;
mod worker;
mod worker_message;

pub use admission::{giant_gate::GiantGate, intake::IntakeBudget};
pub use api::{Config, Counters, Effect, Input, Location, QuickLoad, ReplicaState, Report, Tuning};
pub use leader_acks::AckTable;
pub use pubsub::Subscribers;
pub use tallyport_coordinator::Latency;
pub use tallyport_model::disk::Stop;
pub use tallyport_placement::{history_in, parent_in};
pub use tallyport_shard::{Counters as ShardCounters, describe as describe_entry, keeps_rows_of};
pub use worker::{Surroundings, Worker};
pub use worker_message::WorkerMessage;
