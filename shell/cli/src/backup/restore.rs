//! Restoring a backup: check all of it, claim every shard, fill them, and only then let them serve.
//!
//! Every stage may be repeated, so the same command finishes a restore that was interrupted.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::Client;
use tallyport_model::{
    Slot,
    order::{Entry, Order, Report, Stage},
};

use super::{Cluster, describe, format::Manifest, give};

const NOT_EMPTY: &str = "the cluster is not empty: it has keys or outcomes, or part of another \
                         backup; restore into a new one";

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The directory that `tallyport backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Only check that the backup is whole, which needs no cluster
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn restore(RestoreArgs { from, check, cluster }: RestoreArgs) -> Result<()> {
    let (manifest, keys_by_slot) = examine(&cluster, &from)
        .with_context(|| format!("nothing was restored from {}", from.display()))?;
    if check {
        println!("{} is whole: {}", from.display(), describe(&manifest));
        return Ok(());
    }
    let client = &mut cluster.host.client()?;
    let mut tell_all = |stage| give(client, None, Order::Restore(manifest.id, stage));
    let mut reports = tell_all(Stage::Inspect)?;
    let is_restored = |report: &Report| *report == Report::Restored;
    ensure!(
        !reports.iter().all(is_restored),
        "the cluster is not empty: it has this backup already"
    );
    // No shard is finished until all are filled.
    let is_filled = reports.iter().any(is_restored);
    if !is_filled && !reports.contains(&Report::Occupied) {
        reports = tell_all(Stage::Claim)?;
    }
    if reports.contains(&Report::Occupied) {
        tell_all(Stage::Cancel)?;
        bail!(NOT_EMPTY);
    }

    let shards = reports.len() as u16;
    let unfinished = "the restore is unfinished, and the cluster serves nobody until the same \
                      command is run again";
    if !is_filled {
        fill(&cluster, &manifest, &from, shards).context(unfinished)?;
    }
    let mut keys = vec![0; shards.into()];
    for (slot, count) in (0..Slot::COUNT).map(Slot).zip(keys_by_slot) {
        keys[usize::from(slot.shard(shards).0)] += count.into_inner();
    }
    let finish = |client: &mut Client, shard: usize, _: &AtomicU64| {
        let stage = Stage::Finish { keys: keys[shard], horizon: manifest.horizon };
        tell(client, shard, manifest.id, stage)
    };
    cluster.in_parallel(("opened", None), shards.into(), finish).context(unfinished)?;
    println!("restored {} into {shards} shards", describe(&manifest));
    Ok(())
}

/// Reads every byte of the backup, and counts the keys in each slot.
fn examine(cluster: &Cluster, dir: &Path) -> Result<(Manifest, Vec<AtomicU64>)> {
    let manifest = Manifest::read(dir)?;
    let keys: Vec<_> = (0..Slot::COUNT).map(|_| AtomicU64::new(0)).collect();
    let task = ("checked", Some(manifest.total(|file| file.bytes)));
    cluster.in_parallel(task, manifest.files.len(), |_, file, bytes| {
        manifest.read_pages(dir, file, |entries, size| {
            for key in entries.iter().filter(|entry| entry.is_key()) {
                keys[usize::from(key.slot().0)].fetch_add(1, Relaxed);
            }
            bytes.fetch_add(size as u64, Relaxed);
            Ok(())
        })
    })?;
    Ok((manifest, keys))
}

fn fill(cluster: &Cluster, manifest: &Manifest, dir: &Path, shards: u16) -> Result<()> {
    let home = |entry: &Entry| usize::from(entry.slot().shard(shards).0);
    let task = ("restored", Some(manifest.total(|file| file.bytes)));
    let filled = cluster.in_parallel(task, manifest.files.len(), |client, file, bytes| {
        manifest.read_pages(dir, file, |entries, size| {
            // Entries come in the order of their slots, so each shard's are together.
            for run in entries.chunk_by(|a, b| home(a) == home(b)) {
                tell(client, home(&run[0]), manifest.id, Stage::Fill(run.to_vec()))?;
            }
            bytes.fetch_add(size as u64, Relaxed);
            Ok(())
        })
    });
    filled.map(drop)
}

fn tell(client: &mut Client, shard: usize, backup: u64, stage: Stage) -> Result<()> {
    match give(client, Some(shard), Order::Restore(backup, stage))?[..] {
        [Report::Done | Report::Restored] => Ok(()),
        [Report::Full] => bail!("shard {shard}'s disks are full; free some space"),
        ref other => bail!("shard {shard} answered {other:?}"),
    }
}
