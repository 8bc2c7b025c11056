//! A Raft group that replicates rows, and knows nothing of what they mean.
//!
//! A [`Group`] is one replica. Messages, time and the disk's results go in, and [`Effect`]s come
//! out. Its *owner* is the worker that does this. The `raft` module decides elections and what is
//! committed, and the others do everything around that. What a healthy group does for each entry and
//! round takes the short path of `group/steady.rs`, and leaves through an [`Outlet`].
//!
//! Each part below keeps its own state, is lent a `Context`, and knows nothing of `Group`. The
//! files under `group/` connect the parts: they route each input, and send what a part asks for.
//!
//! | module | what it holds |
//! |---|---|
//! | `raft` | terms, votes, the matching of logs and the rule for commits |
//! | `election` | the timer that decides when to campaign |
//! | `leader` | one term's peers, heartbeats, proposals, ReadIndex rounds and flow control |
//! | `leader_transfer`, `warm_up` | when and to whom to give the leadership, and how the transferee prepares |
//! | `membership`, `quorum` | moving the group to other nodes by joint consensus |
//! | `snapshot` | copying rows to a replica that the log cannot help |
//! | `disk_verification`, `incarnation`, `divergence` | finding out whether a disk is old, cloned or contradicted |
//! | `log`, `arena` | a short tail in memory, and the rest on disk |
//! | `log_retention` | which entries to keep for a member that lags |
//! | `write` | one synced write a turn, and the messages that wait for it |
//! | `apply` | committed entries on their way to the engine |
//! | `memory`, `disk_space`, `slow_nodes` | what to do when memory or space is short, or a node is slow |
//! | `wire` | checking what peers send |

#![warn(missing_docs)]

mod api;
mod apply;
mod arena;
mod context;
mod disk_space;
mod disk_verification;
mod divergence;
mod election;
mod group;
mod incarnation;
mod leader;
mod leader_transfer;
mod limits;
mod log;
mod log_retention;
mod membership;
mod memory;
mod quorum;
mod raft;
mod slow_nodes;
mod snapshot;
mod warm_up;
mod wire;
mod write;

pub use api::{Effect, Followed, Identity, LogState, Need, News, Outlet, Report, Tuning};
pub use group::Group;
