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
mod bulletin;
mod desk;
mod event_limiter;
mod fence;
mod intake;
mod links;
mod load_meter;
mod log_budget;
mod note;
mod office;
mod post;
mod pressure;
mod replica;
mod roster;
mod step_limiter;
mod steward;
mod surroundings;
mod watchdog;
mod worker;

pub use api::{Config, Counters, Effect, Input, Location, QuickLoad, ReplicaState, Report, Tuning};
pub use intake::IntakeBudget;
pub use links::LinkTuning;
pub use note::Note;
pub use tallyport_coordinator::Latency;
pub use tallyport_model::disk::Stop;
pub use tallyport_shard::Counters as ShardCounters;
pub use worker::Worker;
