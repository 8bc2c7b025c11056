//! `tallyport backup`, `restore` and `promote`. [`tallyport_backup`] has their logic, and these are its threads,
//! sockets, files and messages.
//!
//! | module | subject |
//! |---|---|
//! | [`create`] | copying the shards' pages, and then their changes |
//! | [`restore`](mod@restore), [`replay`] | filling a cluster, and reading a backup as of one moment |
//! | [`follow`], [`promote`](mod@promote), [`standby`] | keeping a standby up to date, opening it, and what both ask of it |
//! | [`inherited`] | whether a standby that an earlier release has fed can be trusted |
//! | [`settings`], [`authority`] | the users and periods that a backup holds, and who may give them to a cluster |
//! | [`moment`] | choosing that moment, from a time or a cursor |
//! | [`manifest`], [`legacy`] | the manifest's file, and the files of older formats |
//! | [`store`], [`scratch`] | a directory or a bucket of S3-compatible storage, and temporary files |
//! | [`export`](mod@export), [`encryption`] | a backup as lines of JSON, and `--key-file` |
//! | [`patience`] | how long an outage of either is waited out |
//! | [`cluster`], [`leaders`] | requests to the shards, and where they go |
//! | [`errands`], [`on_node`] | giving a job to a node, and doing it there |
//! | [`crew`], [`jobs`] | who runs a job, and the threads that wait for them |

mod authority;
mod cluster;
mod create;
mod crew;
mod encryption;
mod errands;
mod export;
mod follow;
mod inherited;
mod jobs;
mod leaders;
mod legacy;
mod manifest;
mod moment;
mod on_node;
mod pace;
mod patience;
mod promote;
mod replay;
mod restore;
mod scratch;
mod settings;
mod standby;
mod store;
mod strangers;

use clap::value_parser;
use tallyport_model::step::UnixMillis;

pub use self::{
    create::{BackupArgs, Partial, backup},
    export::{ExportArgs, export},
    on_node::{Allowed, job_process, job_runner},
    promote::{PromoteArgs, promote},
    restore::{RestoreArgs, restore},
};
use crate::options::Hosts;

#[derive(clap::Args)]
struct ClusterArgs {
    #[command(flatten)]
    host: Hosts,
    /// How many shards to copy at once. It counts for each node, if the nodes use the bucket themselves
    /// [default: 12, or 4 for a backup that passes through this command]
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    jobs: Option<u8>,
}

impl ClusterArgs {
    /// A job mostly waits for round trips. A node's jobs give way to trades, and a restore meets none.
    fn jobs(&self) -> u8 {
        self.jobs.unwrap_or(12)
    }

    /// For a backup whose pages pass through the command, which leaves room for trades.
    fn own_backup_jobs(&self) -> u8 {
        self.jobs.unwrap_or(4)
    }
}

/// The time up to which a standby has everything, and how long ago that is by this machine's clock.
pub fn describe_lag(time: UnixMillis) -> String {
    let lag = jiff::Timestamp::now().as_millisecond().saturating_sub(time).max(0);
    format!("as of {}, {:.1} s behind", format_time(time), lag as f64 / 1e3)
}

/// The time in RFC 3339, as `--until` takes it.
fn format_time(time: UnixMillis) -> String {
    jiff::Timestamp::from_millisecond(time).map_or(time.to_string(), |time| format!("{time:.3}"))
}
