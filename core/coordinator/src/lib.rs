//! The transaction coordinator. It takes a client's request to the shards, and answers within a
//! deadline.
//!
//! A write commits by two-phase commit, and a read takes an MVCC snapshot. Unlike a textbook
//! coordinator, this one logs nothing: the decision is a transaction record on one of the
//! transaction's own shards, the *anchor*. If the coordinator dies, the shards resolve its
//! transactions from those records.
//!
//! | module | subject |
//! |---|---|
//! | `coordinator` | the requests in flight, as calls or seats, and how each is admitted, driven and answered |
//! | `tasks` | one state machine for each kind of request, of which `write` is two-phase commit |
//! | `progress`, `context` | what a task returns, and the state that is lent to it |
//! | `admission` | the one queue, and the gates that let requests out of it |
//! | `deadline` | how long a request may wait, here and in the shards |
//! | `routes` | the cache of each shard's leader, and the pings that keep it current |
//! | `mergers` | the records of the feed that have come ahead of their consumers |
//! | `download` | fetching large pages of history in pieces |
//! | `recent_attempts` | how attempts have ended, for a participant whose anchor is lost |
//! | `hot_keys`, `key_hints` | the contended keys, which decide the anchor and the order of locks |
//! | `guard_check` | aborting a waiting transaction as soon as one of its guards is false |
//! | `parts` | grouping steps by shard, and putting their outputs back in order |
//! | `waves` | the first passes of a turn's reads, and the followers that confirm their leaders |
//! | `request_ids` | the IDs in flight, each of which leads straight to its call or its wave |
//! | `api`, `limits`, `latency` | settings, effects, counters and their histogram |

#![warn(missing_docs)]

mod admission;
mod api;
mod context;
mod coordinator;
mod deadline;
mod download;
mod guard_check;
mod hot_keys;
mod key_hints;
mod latency;
mod limits;
mod mergers;
mod parts;
mod progress;
mod recent_attempts;
mod request_ids;
mod routes;
mod tasks;
mod waves;

pub use admission::LinkWait;
pub use api::{Counters, Directory, Effect, Tuning};
pub use coordinator::Coordinator;
pub use latency::Latency;
