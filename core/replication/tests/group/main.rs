//! A group of replicas in memory, put through one story at a time and then through random ones.

mod chaos;
mod clones;
mod copies;
mod disk;
mod exits;
mod fencing;
mod flow;
mod forced;
mod full_disks;
mod harness;
mod lag;
mod leader_transfer;
mod log_retention;
mod scenarios;
mod slow;
mod stalled_claims;
mod steady;
