//! Taking a backup: one connection holds a snapshot, while others page through its shards.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread::sleep,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::{Client, redis};
use tallyport_model::{
    Blob, codec,
    control::{ControlRequest, ControlResponse, Pin},
    placement::{Condition, Overview},
    step::UnixMillis,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Cluster, add_advice, describe,
    format::{FileSummary, Manifest, PageWriter},
    send_control,
};
use crate::admin::{Admin, POLL_INTERVAL};

/// A snapshot is lost when any shard changes its leader. This many are tried.
const TRIES: usize = 5;
/// A shard that has had no leader for this long is not merely holding an election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A directory that is new or empty
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Exit with 0, and not 3, if shards are down and the backup has only the others
    #[arg(long)]
    allow_partial: bool,
    #[command(flatten)]
    cluster: Cluster,
}

/// The backup was written and can be restored, but a script must not take it for a complete one.
#[derive(Debug, thiserror::Error)]
#[error("the backup is PARTIAL; take another when every shard serves, and keep the older ones")]
pub struct Partial;

impl Partial {
    pub const EXIT_CODE: u8 = 3;
}

#[derive(Debug, thiserror::Error)]
#[error("a shard lost the snapshot, as it does when its leader changes; try again when calm")]
struct SnapshotLost;

pub fn backup(BackupArgs { to, allow_partial, cluster }: BackupArgs) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(&to);
    created.with_context(|| format!("cannot create {}", to.display()))?;
    ensure!(to.read_dir()?.next().is_none(), "{} is not empty; give --to a new one", to.display());
    let mut tries = 1;
    let manifest = loop {
        match copy_snapshot(&cluster, &to) {
            Err(error) if error.is::<SnapshotLost>() && tries < TRIES => tries += 1,
            result => break result?.write(&to)?,
        }
        println!("... the snapshot was lost; starting again, try {tries} of {TRIES}");
    };
    println!("backed up {} to {}", describe(&manifest), to.display());
    if let Some(warning) = manifest.warning() {
        println!("{warning}");
        ensure!(allow_partial, Partial);
    }
    Ok(())
}

/// Returns how many shards there are, and those that stay without a leader.
fn find_down_shards(cluster: &Cluster) -> Result<(usize, Vec<u16>)> {
    let (mut admin, began) = (Admin::with_retries(cluster.host.client()?), Instant::now());
    loop {
        let Overview { status, shards, .. } = admin.overview()?;
        let down = (0..).zip(&shards).filter(|(_, item)| item.condition == Condition::Unavailable);
        let down: Vec<u16> = down.map(|(shard, _)| shard).collect();
        if down.is_empty() && !shards.is_empty() || began.elapsed() >= ELECTION_TIMEOUT {
            ensure!(down.len() < shards.len(), "no shard can be backed up: {}", status.verdict);
            return Ok((shards.len(), down));
        }
        sleep(POLL_INTERVAL);
    }
}

fn copy_snapshot(cluster: &Cluster, dir: &Path) -> Result<Manifest> {
    // The snapshot lasts for as long as this connection does.
    let mut holder = cluster.host.client()?;
    let (shards, down) = find_down_shards(cluster)?;
    let mut begin = redis::cmd("SNAPSHOT");
    begin.arg("BEGIN").arg((!down.is_empty()).then_some("WITHOUT")).arg(&down);
    holder.insist::<()>(&begin).map_err(add_advice)?;
    let token: Vec<u8> = holder.call(redis::cmd("SNAPSHOT").arg("TOKEN")).map_err(add_advice)?;
    let (pin, id) = (codec::decode(&token)?, xxh3_64(&token));
    let taken = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let copied = cluster.in_parallel(("copied", None), shards, |client, shard, bytes| {
        let file = PageWriter::create(dir, id, shard)?;
        match down.contains(&(shard as u16)) {
            true => Ok((file.finish()?, 0)),
            false => copy_shard(client, pin, shard, file, bytes),
        }
    })?;
    let retention_cutoff =
        copied.iter().map(|(_, retention_cutoff)| *retention_cutoff).max().unwrap_or_default();
    let files = copied.into_iter().map(|(summary, _)| summary).collect();
    Ok(Manifest { id, taken, retention_cutoff, files, partial_without_shards: down })
}

fn copy_shard(
    client: &mut Client,
    pin: Pin,
    shard: usize,
    mut file: PageWriter,
    bytes: &AtomicU64,
) -> Result<(FileSummary, UnixMillis)> {
    let mut cursor = Blob::default();
    loop {
        let page = match send_control(client, Some(shard), ControlRequest::Export(pin, cursor))?
            .pop()
        {
            Some(ControlResponse::Page(page)) => page,
            Some(ControlResponse::Lost) => bail!(SnapshotLost),
            other => bail!("shard {shard} answered {other:?}; use the release that the node runs"),
        };
        bytes.fetch_add(file.append(&page.entries)? as u64, Relaxed);
        let Some(next) = page.next else { return Ok((file.finish()?, page.retention_cutoff)) };
        cursor = next;
    }
}
