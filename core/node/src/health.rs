//! Detection of the faults that Raft does not notice: a broken link between two live nodes, a slow
//! node, a cluster that is late everywhere, a disk that does not read, and a leader that commits nothing.
//! Each worker also measures how long its work waits. No promise about answers depends on any of it.
//!
//! Dead nodes are found elsewhere, by Raft's election timers and the planner's failure detector.

pub mod lateness;
pub mod links;
pub mod metrics_sampler;
pub mod packet_rate;
pub mod read_watch;
pub mod wait_meter;
pub mod watchdog;
