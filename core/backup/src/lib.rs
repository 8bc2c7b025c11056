//! Taking a backup, and reading it as of one moment. [`tallyport_model::backup`] explains what is asked of the shards.
//!
//! Whatever moves data is a [`Job`], which concerns one shard or a few, and can run on any [`Site`]: in the
//! command, or on the node that leads those shards. The command only hands out jobs and writes the manifest.
//!
//! Nothing here touches a socket, a file or a clock. A [`Host`] lends it those, and the functions that wait for a
//! shard are `async` only so that the simulator can run them a step at a time.
//!
//! | module | subject |
//! |---|---|
//! | [`format`](mod@format), [`catalog`], [`files`] | the manifest, its segments, and the checksums of every other file |
//! | [`changes`] | the shards' changes, and the segments that list them |
//! | [`take`], `copy` | leases and checkpoints, and the jobs that copy pages and changes |
//! | `order` | each key's changes in the order of their commits, whichever shards made them |
//! | `net`, `sorter`, `merge` | what many changes come to, in the order of a shard's rows |
//! | [`layers`], [`bases`], `fold` | the files that hold such net changes, so that a restore replays little |
//! | [`replay`], `roll_forward` | one shard's entries at one moment |
//! | [`fill`], [`stage`], `patches` | the jobs that give those to a new cluster, and later changes to a standby |

#![warn(missing_docs)]

pub mod bases;
pub mod catalog;
pub mod changes;
mod copy;
pub mod files;
pub mod fill;
mod fold;
pub mod format;
mod host;
pub mod in_memory;
mod job;
pub mod layers;
mod limits;
mod merge;
mod net;
mod order;
mod patches;
pub mod replay;
mod roll_forward;
mod site;
mod sorter;
pub mod stage;
pub mod take;

pub use site::{Site, finish_now};

pub use self::{
    host::Host,
    job::{Done, Job, Verify},
};

#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod tests;
