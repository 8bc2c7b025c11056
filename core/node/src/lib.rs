//! A [`Worker`] is one thread's share of a node: a coordinator, some replicas, and on worker 0 the
//! placement agent. The server and the simulator drive it in the same way:
//!
//! ```text
//! loop {
//!     wait for input, or until worker.deadline()
//!     worker.measure_load(now, cpu_time)
//!     for each input: worker.handle(now, input)
//!     worker.turn(now, quick_load)
//!     carry out worker.effects()
//!     worker.end_turn(now, later)
//! }
//! ```
//!
//! Whatever can be decided without a socket or a file is decided here, so that it is simulated.
//! Start with [`Worker::turn`].

mod api;
mod context;
mod coordinator_host;
mod event_limiter;
mod fence;
mod intake;
mod leader_state;
mod links;
mod load_meter;
mod log_budget;
mod pressure;
mod replica;
mod replica_set;
mod router;
mod step_limiter;
mod supervisor;
mod watchdog;
mod worker;
mod worker_message;
mod worker_status;

pub use api::{Config, Counters, Effect, Input, Location, QuickLoad, ReplicaState, Report, Tuning};
pub use intake::IntakeBudget;
pub use links::LinkTuning;
pub use tallyport_coordinator::Latency;
pub use tallyport_model::disk::Stop;
pub use tallyport_shard::Counters as ShardCounters;
pub use worker::Worker;
pub use worker_message::WorkerMessage;
