//! Detection of the faults that Raft does not notice: a slow node, a disk that does not read, and a leader that commits nothing.
//! Each worker also measures how long its work waits. No promise about answers depends on any of it.
//!
//! Dead nodes are found elsewhere, by Raft's election timers and the planner's failure detector. Broken
//! links and a cluster that is late everywhere are found by the transport.

pub mod links;
pub mod metrics_sampler;
pub mod read_watch;
pub mod wait_meter;
pub mod watchdog;
