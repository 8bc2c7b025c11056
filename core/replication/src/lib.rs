//! A Raft group that replicates rows, and knows nothing of what they mean.
//!
//! A [`Group`] is one replica. Messages, time and news of the disk go in, and [`Effect`]s come out.
//! raft-rs decides elections and what is committed; the modules here do everything around that:
//!
//! | module | its story |
//! |---|---|
//! | `group` | starting a replica, and the order of work in a turn |
//! | `log` | the log as raft-rs sees it: a short tail in memory, the rest on disk |
//! | `write` | one synced write a turn, and the messages that wait for it |
//! | `apply` | committed entries on their way to the engine |
//! | `memory` | how many entries stay in memory, and when to take no more |
//! | `space` | what to do about full disks |
//! | `wire` | checking what peers send, and translating for raft-rs |
//! | `elect` | when to campaign, and when to give the lead away |
//! | `slow` | keeping the leadership away from a slow node |
//! | `rehearse` | following the log, so as to lead without waiting for the engine |
//! | `lead` | proposals, heartbeats, and proving that we still lead |
//! | `snapshot` | copying rows to a replica that the log cannot help |
//! | `members` | moving the group to other nodes |
//! | `force` | making one survivor the only voter, when the majority is gone for good |
//! | `restart` | finding out whether our own disk is old |

mod api;
mod apply;
mod disk_space;
mod divergence;
mod election;
mod flow_control;
mod forced_reconfiguration;
mod group;
mod incarnation;
mod leader;
mod log;
mod membership;
mod memory;
mod recovery;
mod slow_nodes;
mod snapshot;
mod warm_up;
mod wire;
mod write;

pub use api::{Effect, Identity, Report, Tuning};
pub use forced_reconfiguration::LogState;
pub use group::Group;
pub use warm_up::Followed;
