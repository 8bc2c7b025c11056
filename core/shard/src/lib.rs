//! One shard's leader: a participant in two-phase commit, with a lock table and an MVCC cache.
//!
//! A [`Leader`] exists from an election until the next. It runs each request against its memory
//! at once, so that the next request builds on it, logs the rows that changed, and holds back
//! every message until the log has committed what that message depends on. A deposed leader is
//! simply dropped, and whatever it had not committed goes with it.
//!
//! | module | subject |
//! |---|---|
//! | `leader`, `api` | the leader's inputs and outputs |
//! | `txn` | two-phase commit, snapshot reads, transaction records and their collection |
//! | `locks` | the lock table, and how adds share a counter |
//! | `mvcc` | the keys in memory, and their recent versions |
//! | `eval` | what steps need in memory, and what they do |
//! | `keyspace` | listing and counting keys, and expiring them |
//! | `backup` | pinned snapshots, export and restore |
//! | `history` | the change log, from which come the change feed and each key's history |
//! | `split` | giving some of the slots to a new shard |
//! | `cost`, `limits` | why no log entry is too large, and no turn too long |
//! | `transferee_warm_up` | the target of a leader transfer, which follows the log |
//! | `loss_scan` | finding the transactions that a loss-of-quorum recovery affects |
//! | `describe` | a log entry's writes as text, for an operator |
//! | `context`, `ids`, `wait` | what the leader lends to its parts, the numbers that they share, and why a request is parked |
//! | `outbox`, `row_keys` | the open log entry, held messages, and the names of rows |

#![warn(missing_docs)]

mod api;
mod backup;
mod context;
mod cost;
mod describe;
mod eval;
mod history;
mod ids;
mod keyspace;
mod leader;
mod limits;
mod locks;
mod loss_scan;
mod mvcc;
mod outbox;
mod row_keys;
mod split;
#[cfg(test)]
mod stored_rows;
mod transferee_warm_up;
mod txn;
mod wait;

pub use api::{Counters, Effect, Engine, Report, Tuning};
pub use describe::describe;
pub use ids::LoadId;
pub use keyspace::expiry::{expiries_in, expiry_of};
pub use leader::Leader;
pub use limits::cost::MAX_MERGE_BYTES;
pub use limits::{
    full_disk::Reserve,
    shared_room::{CachePledge, SharedRoom},
};
pub use loss_scan::{Barrier, LogScan};
pub use mvcc::cache::prefetch::Prefetch;
pub use split::{SplitOrder, child::Child, cut_in, keeps_rows_of};
pub use transferee_warm_up::Standby;
pub use txn::records::{commits_in, drops_in};
pub use txn::upkeep::merges_in;
