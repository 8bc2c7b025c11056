//! Restoring a backup: check all of it, claim every shard, fill them, and only then let them serve.
//!
//! Every phase is idempotent, so the same command finishes a restore that was interrupted.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::Client;
use tallyport_model::{
    Slot,
    control::{Content, ControlRequest, ControlResponse, Entry, RestorePhase},
};

use super::{Cluster, describe, format::Manifest, send_control};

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
    /// Accept a backup that was taken while some shards were down, and lacks them
    #[arg(long)]
    allow_partial: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn restore(RestoreArgs { from, check, allow_partial, cluster }: RestoreArgs) -> Result<()> {
    let (manifest, keys_by_slot) = verify_backup(&cluster, &from)
        .with_context(|| format!("nothing was restored from {}", from.display()))?;
    let warning = manifest.warning();
    if let Some(warning) = &warning {
        println!("{warning}");
        ensure!(
            allow_partial,
            "the backup is undamaged but PARTIAL; give --allow-partial to use it"
        );
    }
    if check {
        let state = if warning.is_some() { "undamaged but PARTIAL" } else { "whole" };
        println!("{} is {state}: {}", from.display(), describe(&manifest));
        return Ok(());
    }

    // Claim every shard, unless an earlier run of this command has filled them all.
    let client = &mut cluster.host.client()?;
    let mut send_to_all =
        |phase| send_control(client, None, ControlRequest::Restore(manifest.id, phase));
    let mut responses = send_to_all(RestorePhase::Inspect)?;
    let is_restored = |response: &ControlResponse| *response == ControlResponse::Restored;
    ensure!(
        !responses.iter().all(is_restored),
        "the cluster is not empty: it has this backup already"
    );
    // No shard is finished until all are filled.
    let is_filled = responses.iter().any(is_restored);
    if !is_filled && !responses.contains(&ControlResponse::Occupied) {
        responses = send_to_all(RestorePhase::Claim)?;
    }
    if responses.contains(&ControlResponse::Occupied) {
        send_to_all(RestorePhase::Cancel)?;
        bail!(NOT_EMPTY);
    }

    // Fill the shards, and then let each serve once it has the expected number of keys.
    let shards = responses.len() as u16;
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
        let phase =
            RestorePhase::Finish { keys: keys[shard], retention_cutoff: manifest.retention_cutoff };
        send_phase(client, shard, manifest.id, phase)
    };
    cluster.in_parallel(("opened", None), shards.into(), finish).context(unfinished)?;
    println!("restored {} into {shards} shards", describe(&manifest));
    Ok(())
}

/// Reads every byte of the backup, and counts the keys in each slot.
fn verify_backup(cluster: &Cluster, dir: &Path) -> Result<(Manifest, Vec<AtomicU64>)> {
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
        let mut sizer = CollectionSizer::default();
        manifest.read_pages(dir, file, |entries, size| {
            let entries: Vec<_> = entries.into_iter().flat_map(|item| sizer.pass(item)).collect();
            // Entries come in the order of their slots, so each shard's are together.
            for run in entries.chunk_by(|a, b| home(a) == home(b)) {
                send_phase(client, home(&run[0]), manifest.id, RestorePhase::Fill(run.to_vec()))?;
            }
            bytes.fetch_add(size as u64, Relaxed);
            Ok(())
        })
    });
    filled.map(drop)
}

/// Brings an old backup's hashes and sets up to date. Each is held back until its last field has
/// passed, and then says how many bytes its fields hold.
#[derive(Default)]
struct CollectionSizer {
    held: Option<Entry>,
    fields_left: u64,
}

impl CollectionSizer {
    fn pass(&mut self, mut entry: Entry) -> impl Iterator<Item = Entry> + use<> {
        match (&entry.content, self.held.as_mut().map(|held| &mut held.content)) {
            (&Content::UnweighedCollection { size, is_set, expires }, _) => {
                entry.content = Content::Collection { size, is_set, expires, bytes: 0 };
                (self.held, self.fields_left) = (Some(entry), size);
                return None.into_iter().chain(None);
            }
            (Content::Field { field, value }, Some(Content::Collection { bytes, .. })) => {
                *bytes += (field.len() + value.len()) as u64;
                self.fields_left = self.fields_left.saturating_sub(1);
            }
            _ => {}
        }
        Some(entry).into_iter().chain(self.held.take_if(|_| self.fields_left == 0))
    }
}

fn send_phase(client: &mut Client, shard: usize, backup: u64, phase: RestorePhase) -> Result<()> {
    match send_control(client, Some(shard), ControlRequest::Restore(backup, phase))?[..] {
        [ControlResponse::Done | ControlResponse::Restored] => Ok(()),
        [ControlResponse::Full] => bail!("shard {shard}'s disks are full; free some space"),
        ref other => bail!("shard {shard} answered {other:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_from_an_old_backup_gets_its_size_from_its_fields() {
        let entry = |content| Entry { name: "bag".into(), content };
        let field = |name: &str| entry(Content::Field { field: name.into(), value: "+3".into() });
        let (size, is_set, expires) = (2, false, Some(7));
        let old = [
            entry(Content::UnweighedCollection { size, is_set, expires }),
            field("axe"),
            field("sword"),
        ];
        let mut sizer = CollectionSizer::default();
        let new: Vec<_> = old.into_iter().flat_map(|item| sizer.pass(item)).collect();
        let head = entry(Content::Collection { size, is_set, expires, bytes: 12 });
        assert_eq!(new, [field("axe"), field("sword"), head]);
    }
}
