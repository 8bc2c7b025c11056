//! `tallyport backup` and `tallyport restore`. Each thread moves one page at a time, so neither
//! needs more memory for a larger cluster or a larger hash.

mod create;
mod format;
mod restore;

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use clap::value_parser;
use tallyport_client::{Client, redis};
use tallyport_model::{
    GroupId, codec,
    control::{ControlRequest, ControlResponse},
    step::MAX_VALUE_BYTES,
};

pub use self::{
    create::{BackupArgs, Partial, backup},
    restore::{RestoreArgs, restore},
};
use crate::{options::Host, progress::Progress};

#[derive(clap::Args)]
struct Cluster {
    #[command(flatten)]
    host: Host,
    /// How many shards to copy at once
    #[arg(long, default_value = "4", value_parser = value_parser!(u8).range(1..))]
    jobs: u8,
}

impl Cluster {
    /// Runs `job` for each number below `count`, several at once, and stops at the first failure.
    /// Jobs add to the counter the bytes that they have dealt with.
    fn in_parallel<T: Send>(
        &self,
        (verb, total): (&str, Option<u64>),
        count: usize,
        job: impl Fn(&mut Client, usize, &AtomicU64) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (next, finished, bytes) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicU64::new(0));
        let work = || {
            let (mut client, mut results) = (self.host.client()?, Vec::new());
            while let number = next.fetch_add(1, Relaxed)
                && number < count
            {
                let result = job(&mut client, number, &bytes);
                results.push((number, result.inspect_err(|_| next.store(count, Relaxed))?));
                finished.fetch_add(1, Relaxed);
            }
            anyhow::Ok(results)
        };
        let mut results = Vec::new();
        thread::scope(|scope| {
            let threads: Vec<_> = (0..self.jobs).map(|_| scope.spawn(work)).collect();
            let mut progress = Progress::new();
            while !threads.iter().all(|thread| thread.is_finished()) {
                let (so_far, done) = (ByteSize(bytes.load(Relaxed)), finished.load(Relaxed));
                let of = total.map(|total| format!(" of {}", ByteSize(total))).unwrap_or_default();
                progress.show(format!("{verb} {so_far}{of}, {done} of {count} shards"));
                thread::sleep(Duration::from_millis(20));
            }
            threads.into_iter().try_for_each(|thread| {
                thread.join().expect("a job panicked").map(|own| results.extend(own))
            })
        })?;
        results.sort_by_key(|(number, _)| *number);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}

/// Sends a control request to one shard or to all, until each has responded. Every such request is
/// idempotent.
fn send_control(
    client: &mut Client,
    shard: Option<usize>,
    control: ControlRequest,
) -> Result<Vec<ControlResponse>> {
    let encoded = codec::encode(&(shard.map(|shard| GroupId(shard as u16)), control));
    let parts: Vec<_> = encoded.chunks(MAX_VALUE_BYTES).collect();
    let reply: Vec<u8> = client.insist(redis::cmd("ARCHIVE").arg(parts)).map_err(add_advice)?;
    codec::decode(&reply).context("use the release that the node runs")
}

fn add_advice(error: tallyport_client::Error) -> anyhow::Error {
    if error.is_lockout() {
        anyhow!("{error}; give an admin's --user, and its password by --password-file")
    } else {
        anyhow!("{error}; see `tallyport status`")
    }
}

fn describe(manifest: &format::Manifest) -> String {
    let (keys, outcomes) = (manifest.total(|item| item.keys), manifest.total(|item| item.outcomes));
    let bytes = ByteSize(manifest.total(|item| item.bytes));
    let partial = if manifest.partial_without_shards.is_empty() { "" } else { ", PARTIAL" };
    format!("{keys} keys and {outcomes} outcomes ({bytes}{partial}) as of {}", manifest.taken)
}
