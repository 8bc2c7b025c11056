//! The condition of the files in `--dir`, which decides how each run of the node opens them.
//!
//! Files that are found old or damaged are kept, and are set aside only once the cluster says that
//! it can do without them.
//!
//! None of this is durable. A fault may pass, or an operator may put a file back, so every new
//! process begins by trying the files as they are.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_model::{
    ClusterId,
    disk::{DiskCondition, DiskEvent, Recovered, ShardCuts, Stop},
};
use tallyport_storage::{self as storage, Disk, OpenError, quarantine};

use crate::{
    config::{Config, SPEAKS},
    system::retry_while_held,
};

/// The empty disk on which a node runs while its own is unusable. It never holds any data.
const TEMPORARY: &str = "waiting-node.tmp";
/// A disk that goes bad more often than this is itself the fault.
const MAX_REPLACEMENTS: usize = 3;
const REPLACEMENT_TTL: Duration = Duration::from_secs(600);
/// For the engine's cache, which a salvage hardly uses.
const SALVAGE_MEMORY: usize = 64 << 20;
const HOLDS_LOST_WRITES: &str = "holds writes that were SET ASIDE, and may have been acknowledged; \
    see \"Set aside\" in the runbook";
const IS_UNCLEARED: &str = "holds earlier files that their cluster has not cleared, and that may have \
    writes which a rebuilt shard lacks; see \"Set aside\" in the runbook";
const KNOWN_TO_BE_OLD: &str = "the cluster has seen a later state of this disk, or replaced it. If the \
    disk on which this node last ran still exists, stop the node and start it from that";

/// What this process has found out about the data directory, across restarts of the node.
pub struct DataFiles {
    dir: PathBuf,
    run_dir: PathBuf,
    workers: u16,
    scrub_period: Duration,
    damage_count: Arc<AtomicU64>,
    condition: DiskCondition,
    /// The files have been proved old, which every replica must know when it starts again.
    is_old: bool,
    is_separating: bool,
    cluster: Option<ClusterId>,
    replacements: Vec<Instant>,
}

impl DataFiles {
    pub fn new(config: &Config) -> DataFiles {
        let (condition, cluster, replacements) = Default::default();
        DataFiles {
            dir: config.dir.clone(),
            run_dir: config.run_dir.clone().unwrap_or_else(storage::default_run_dir),
            workers: config.threads,
            scrub_period: config.scrub_period,
            damage_count: Arc::default(),
            condition,
            is_old: false,
            is_separating: false,
            cluster,
            replacements,
        }
    }

    /// Opens the node's disk, or a temporary one if that is unusable.
    pub fn open<D: Fn(usize, Vec<DiskEvent>) + Send + Sync + 'static>(
        &mut self,
        memory: usize,
        deliver: impl Fn() -> D,
    ) -> Result<(Disk, Recovered)> {
        let is_unusable = matches!(self.condition, DiskCondition::Unusable { .. });
        let temporary = self.dir.join(TEMPORARY);
        let dir = if is_unusable { &temporary } else { &self.dir };
        let mut config = storage::Config::new(dir, memory, self.workers);
        config.run_dir = (!is_unusable).then(|| self.run_dir.clone());
        config.scrub_period = self.scrub_period;
        config.damage_count = self.damage_count.clone();
        config.is_damaged = self.condition == DiskCondition::Damaged;
        config.describe = tallyport_node::describe_entry;
        // If this fails, so does the opening that needs it.
        _ = fs::remove_dir_all(&temporary);
        let open = || Disk::open(&config, deliver());
        match retry_while_held(open, |error| matches!(error, OpenError::Locked)) {
            Err(OpenError::Damaged(reason)) if !is_unusable => {
                self.damage_count.fetch_add(1, Relaxed);
                self.mark_bad("damaged", &reason)?;
                self.open(memory, deliver)
            }
            result => {
                let context = || format!("cannot use --dir {}", self.dir.display());
                let (disk, mut recovered) = result.with_context(context)?;
                recovered.evidence.is_rolled_back |= self.is_old;
                if let Some(error) = disk.evidence_error().filter(|_| !is_unusable) {
                    tracing::warn!(
                        "cannot use --run-dir {}: {error}. After a restart, each replica will wait \
                         for all the others to confirm that this disk is current",
                        self.run_dir.display()
                    );
                }
                for (_, set) in quarantine::list(&self.dir).with_context(context)? {
                    tracing::warn!(
                        "{} holds damaged or old files that were set aside; it is deleted once \
                         their cluster is healthy without them, unless it may hold writes that were lost",
                        set.display()
                    );
                }
                for file in storage::set_aside::list(&self.dir).with_context(context)? {
                    tracing::warn!("{} {HOLDS_LOST_WRITES}", file.display());
                }
                Ok((disk, Recovered { condition: self.condition, ..recovered }))
            }
        }
    }

    /// Remembers whose files these are, if the run that has just ended knew.
    pub fn note_cluster(&mut self, cluster: Option<ClusterId>) {
        self.cluster = cluster.or(self.cluster);
    }

    /// Whether this is the first start in a cluster that `--new-cluster` has made of these files.
    pub fn is_separating(&self) -> bool {
        self.is_separating
    }

    /// Moves to the state that follows `stop`. Returns whether the node starts again.
    pub fn prepare_restart(&mut self, stop: Stop) -> Result<bool> {
        let dir = self.dir.display();
        self.is_separating = stop == Stop::Separated;
        self.is_old |= matches!(stop, Stop::OldDisk(_));
        match stop {
            Stop::Drained | Stop::Ticketed(_) => return Ok(false),
            Stop::Removed => {
                match reason_to_keep(&self.dir)? {
                    Some(reason) => tracing::warn!("decommissioned, but {reason}"),
                    None => tracing::info!("decommissioned; {dir} may be deleted"),
                }
                return Ok(false);
            }
            Stop::DeclaredLost => bail!(
                "`tallyport recover` declared this node lost, so it cannot rejoin; its data in {dir} \
                 is untouched; to use this machine again, start it on an empty directory; to read \
                 that data, start it at another peer address with --new-cluster"
            ),
            Stop::OtherHistory => bail!(
                "most of this node's cluster has gone on in ANOTHER HISTORY, so it cannot rejoin; \
                 its data in {dir} is untouched, and may hold acknowledged writes that the cluster \
                 lacks; see \"Two histories\" in the runbook"
            ),
            Stop::OldRelease(required) => bail!(
                "the cluster has been upgraded to version {required}, and this release speaks only up \
                 to version {SPEAKS}; the data in {dir} is untouched; start the release that \
                 `tallyport upgrade status` shows for the other nodes"
            ),
            Stop::Fenced(cluster) => {
                tracing::warn!(
                    "this node was FENCED, since it was absent when a disk was trusted. Its files \
                     are kept until they have been compared with what the shards went on from"
                );
                self.set_aside(cluster)?;
            }
            Stop::Diverged(group) => bail!(
                "DIVERGED: this node cannot rejoin, and {dir} holds acknowledged writes that \
                 {group:?} has lost; it is untouched; see \"Diverged\" in the runbook"
            ),
            Stop::Foreign(what) => {
                bail!("this version cannot read {what} in {dir}; run the version that wrote it")
            }
            Stop::Failed(reason) => bail!(
                "the disk under {dir} failed ({reason}); its files are kept, so start the node \
                 again once the fault has passed"
            ),
            Stop::Duplicate => bail!(
                "{dir} is a copy of the files of a node that was running when it was first started \
                 here; empty it to add a node, or leave the original cluster out of --join and \
                 give --new-cluster to start a separate one"
            ),
            Stop::Relocated | Stop::Separated | Stop::Staggered => {}
            Stop::OldDisk(Some(group)) => {
                self.mark_bad(
                    "old",
                    &format!("{group:?} has lost writes that it had synced; {KNOWN_TO_BE_OLD}"),
                )?;
            }
            Stop::OldDisk(None) => self.mark_bad("old", KNOWN_TO_BE_OLD)?,
            Stop::Damaged(reason) => self.mark_bad("damaged", &reason)?,
            Stop::Replaceable(cluster) => self.set_aside(cluster)?,
        }
        Ok(true)
    }

    /// Records that the files have been found `damaged` or `old`.
    fn mark_bad(&mut self, how: &str, reason: &str) -> Result<()> {
        let dir = self.dir.display();
        if storage::discard_if_unused(&self.dir)
            .with_context(|| format!("cannot use --dir {dir}"))?
        {
            tracing::warn!(
                "{dir} is {how}: {reason}. It never held data, so the node starts afresh"
            );
            return self.note_replacement();
        }
        self.condition = self.condition.worse(storage::node_of(&self.dir), self.cluster);
        if self.condition == DiskCondition::Damaged {
            tracing::error!(
                "{dir} is {how}: {reason}. The node goes on with whatever is still sound, until \
                 the other nodes hold every shard without it"
            );
        } else {
            tracing::error!(
                "{dir} is {how}: {reason}. Nothing can be served from it. It stays as it is until \
                 a node in --join says that every shard has a majority without it. If it is the \
                 last copy of a shard, see `tallyport salvage`"
            );
        }
        Ok(())
    }

    /// Makes room for a new node, now that `cluster` can do without this one.
    fn set_aside(&mut self, cluster: ClusterId) -> Result<()> {
        self.note_replacement()?;
        let set = quarantine::set_aside(&self.dir, cluster)
            .with_context(|| format!("cannot set aside the files in {}", self.dir.display()))?;
        tracing::warn!("moved the node's files to {}, to rejoin as a new node", set.display());
        Ok(())
    }

    /// Forgets what was known of the files, which make way for new ones, unless that keeps happening.
    fn note_replacement(&mut self) -> Result<()> {
        self.replacements.retain(|at| at.elapsed() < REPLACEMENT_TTL);
        ensure!(
            self.replacements.len() < MAX_REPLACEMENTS,
            "{} keeps going bad; replace its device",
            self.dir.display()
        );
        self.replacements.push(Instant::now());
        (self.condition, self.is_old, self.cluster) = Default::default();
        Ok(())
    }
}

/// Why the directory of a decommissioned node may still be needed, if it may.
fn reason_to_keep(dir: &Path) -> Result<Option<String>> {
    // The quarantine is listed first, since a set may be moving from there to what is set aside.
    // mutant: decommissioned_quarantine
    let uncleared = quarantine::list(dir)?.pop();
    if let Some(file) = storage::set_aside::list(dir)?.first() {
        return Ok(Some(format!("{} {HOLDS_LOST_WRITES}", file.display())));
    }
    Ok(uncleared.map(|(_, set)| format!("{} {IS_UNCLEARED}", set.display())))
}

/// Rebuilds the damaged log of a node that is not running, from all that can still be read.
pub fn salvage(dir: &Path) -> Result<storage::Salvaged> {
    ensure!(
        !storage::awaits_migration(dir)?,
        "an earlier release wrote {}, and could not open it after this one; use that release's command",
        dir.display()
    );
    let describe = tallyport_node::describe_entry;
    Ok(storage::salvage(&storage::Config {
        describe,
        parent_in: tallyport_node::parent_in,
        keeps_rows_of: tallyport_node::keeps_rows_of,
        ..storage::Config::new(dir, SALVAGE_MEMORY, 1)
    })?)
}

fn review_config(dir: &Path) -> storage::Config {
    let mut config = storage::Config::new(dir, SALVAGE_MEMORY, 1);
    config.describe = tallyport_node::describe_entry;
    config.history_in = tallyport_node::history_in;
    config
}

/// Deletes on a thread of its own, since that may take long. What is left is tried at the next start.
pub fn delete_quarantined(dir: &Path, cluster: ClusterId, cuts: ShardCuts) {
    let config = review_config(dir);
    let delete = move || match quarantine::review::delete(&config, cluster, &cuts) {
        Ok(sets) => sets.iter().for_each(|set| {
            tracing::info!("deleted {}, which the cluster no longer needs", set.display());
        }),
        Err(error) => tracing::warn!("cannot delete the files that were set aside: {error}"),
    };
    _ = std::thread::Builder::new().name("quarantine".into()).spawn(delete);
}

/// Compares on a thread of its own too. If that fails, it is done again before anything is deleted.
pub fn compare_quarantined(dir: &Path, cluster: ClusterId, cuts: ShardCuts) {
    let config = review_config(dir);
    let compare = move || {
        if let Err(error) = quarantine::review::compare(&config, cluster, &cuts) {
            tracing::warn!("cannot compare the files in quarantine with the cuts: {error}");
        }
    };
    _ = std::thread::Builder::new().name("quarantine".into()).spawn(compare);
}

#[cfg(test)]
mod tests {
    use tallyport_model::{GroupId, disk::*};

    use super::*;

    /// Whether files that have been used open as rolled back, after their node has stopped in this way.
    fn is_rolled_back_after(stop: Stop) -> bool {
        let root = std::env::temp_dir().join(format!("tallyport-files-{}", std::process::id()));
        _ = fs::remove_dir_all(&root);
        let mut files = DataFiles {
            dir: root.join("data"),
            run_dir: root.join("run"),
            workers: 1,
            scrub_period: Duration::ZERO,
            damage_count: Arc::default(),
            condition: DiskCondition::Sound,
            is_old: false,
            is_separating: false,
            cluster: None,
            replacements: Vec::new(),
        };
        let (sender, events) = std::sync::mpsc::channel();
        let deliver = || {
            let sender = sender.clone();
            move |_, batch: Vec<DiskEvent>| batch.into_iter().for_each(|it| _ = sender.send(it))
        };
        let (disk, _) = files.open(SALVAGE_MEMORY, deliver).unwrap();
        disk.submit([DiskRequest::SaveNode { save: 1, record: "a map".into() }]);
        while !matches!(events.recv().unwrap(), DiskEvent::NodeSaved { .. }) {}
        drop(disk);

        assert!(files.prepare_restart(stop).unwrap());
        let (disk, recovered) = files.open(SALVAGE_MEMORY, deliver).unwrap();
        drop(disk);
        assert_eq!(recovered.condition, DiskCondition::Damaged);
        _ = fs::remove_dir_all(root);
        recovered.evidence.is_rolled_back
    }

    #[test]
    fn a_decommissioned_directory_is_needed_while_it_has_files_in_quarantine() {
        let dir = std::env::temp_dir().join(format!("tallyport-left-{}", std::process::id()));
        _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir).unwrap();
        let set = quarantine::set_aside(&dir, ClusterId(7)).unwrap();
        assert_eq!(
            reason_to_keep(&dir).unwrap(),
            Some(format!("{} {IS_UNCLEARED}", set.display()))
        );
        let config = storage::Config::new(&dir, SALVAGE_MEMORY, 1);
        quarantine::review::delete(&config, ClusterId(7), &ShardCuts::default()).unwrap();
        assert_eq!(reason_to_keep(&dir).unwrap(), None);
        _ = fs::remove_dir_all(dir);
    }

    #[test]
    fn files_that_are_proved_old_open_again_as_rolled_back_and_damaged_ones_do_not() {
        assert!(is_rolled_back_after(Stop::OldDisk(Some(GroupId(0)))));
        assert!(is_rolled_back_after(Stop::OldDisk(None)));
        assert!(!is_rolled_back_after(Stop::Damaged("a bad checksum".into())));
    }
}
