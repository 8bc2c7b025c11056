//! Taking a backup: one connection holds a snapshot, while others page through its shards.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::{Client, redis};
use tallyport_model::{
    Blob, codec,
    order::{Order, Pin, Report},
    step::UnixMillis,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Cluster, advise, describe,
    format::{Manifest, PageWriter, Tally},
    give,
};

/// A snapshot is lost when any shard changes its leader. This many are tried.
const TRIES: usize = 5;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A directory that is new or empty
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, thiserror::Error)]
#[error("a shard lost the snapshot, as it does when its leader changes; try again when calm")]
struct Lost;

pub fn backup(BackupArgs { to, cluster }: BackupArgs) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(&to);
    created.with_context(|| format!("cannot create {}", to.display()))?;
    ensure!(to.read_dir()?.next().is_none(), "{} is not empty; give --to a new one", to.display());
    let mut tries = 1;
    let manifest = loop {
        match copy_snapshot(&cluster, &to) {
            Err(error) if error.is::<Lost>() && tries < TRIES => tries += 1,
            result => break result?.write(&to)?,
        }
        println!("... the snapshot was lost; starting again, try {tries} of {TRIES}");
    };
    println!("backed up {} to {}", describe(&manifest), to.display());
    Ok(())
}

fn copy_snapshot(cluster: &Cluster, dir: &Path) -> Result<Manifest> {
    // The snapshot lasts for as long as this connection does.
    let mut holder = cluster.host.client()?;
    let shards = give(&mut holder, None, Order::Retain(None))?.len();
    holder.insist::<()>(redis::cmd("SNAPSHOT").arg("BEGIN")).map_err(advise)?;
    let token: Vec<u8> = holder.call(redis::cmd("SNAPSHOT").arg("TOKEN")).map_err(advise)?;
    let (pin, id) = (codec::decode(&token)?, xxh3_64(&token));
    let taken = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let copied = cluster.in_parallel(("copied", None), shards, |client, shard, bytes| {
        copy_shard(client, pin, shard, PageWriter::create(dir, id, shard)?, bytes)
    })?;
    let horizon = copied.iter().map(|(_, horizon)| *horizon).max().unwrap_or_default();
    Ok(Manifest { id, taken, horizon, files: copied.into_iter().map(|(tally, _)| tally).collect() })
}

fn copy_shard(
    client: &mut Client,
    pin: Pin,
    shard: usize,
    mut file: PageWriter,
    bytes: &AtomicU64,
) -> Result<(Tally, UnixMillis)> {
    let mut bookmark = Blob::default();
    loop {
        let page = match give(client, Some(shard), Order::Export(pin, bookmark))?.pop() {
            Some(Report::Page(page)) => page,
            Some(Report::Lost) => bail!(Lost),
            other => bail!("shard {shard} answered {other:?}; use the release that the node runs"),
        };
        bytes.fetch_add(file.append(&page.entries)? as u64, Relaxed);
        let Some(next) = page.next else { return Ok((file.finish()?, page.horizon)) };
        bookmark = next;
    }
}
