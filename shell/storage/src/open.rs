//! Crash recovery. The log and the engine are each checked against themselves, against the
//! [watermarks](crate::watermarks) and against each other.
//!
//! Both libraries tidy up as they open: raft-engine cuts its log at the first bad write, and RocksDB
//! deletes the tables that its manifest does not list. After damage that would destroy good data.
//! So both are first opened read-only, and for writing only once every check has passed.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_model::{
    GroupId,
    disk::{Applied, DiskVerification, Evidence, Recovered, RecoveredReplica},
};

use crate::{
    Config, OpenError, Shared,
    config::Access,
    engine::Engine,
    evidence::EvidenceFile,
    fingerprint,
    fs_util::random,
    log::{self, Files},
    migration,
    notifier::Notifier,
    quarantine, set_aside,
    space::{self, Space},
};

/// Opens the log and the engine, and returns what they hold.
pub(crate) fn recover(
    config: &Config,
    notifier: Arc<Notifier>,
) -> Result<(Shared, log::Writer, Recovered), OpenError> {
    let directory = migration::open(config)?;
    let config = &config.fitted_to(space::capacity(&config.dir)?);
    let space = Arc::new(Space::new(config, notifier.clone()));
    // Opening writes a little, so a disk that filled up may need its ballast back.
    space.check();
    let files = |access| Files::new(config, space.clone(), notifier.clone(), access);

    // mutant: check_first
    if !directory.is_new() {
        let (_, writer, _) = log::recover(config, &directory, files(Access::ReadOnly))?;
        let engine = Engine::open(config, &directory, space.clone(), Access::ReadOnly)?;
        replicas(&writer, &mut engine.flushed()?)?;
    }
    let (log, writer, node) = log::recover(config, &directory, files(Access::ReadWrite))?;
    let engine = Engine::open(config, &directory, space.clone(), Access::ReadWrite)?;
    let mut stored = engine.flushed()?;
    let mut replicas = replicas(&writer, &mut stored)?;
    // The log is whole and has no record of these groups, so their replicas were dropped.
    engine.forget(stored.into_keys())?;
    replicas.iter().for_each(|replica| engine.set_written(replica.group, Some(0)));

    if directory.is_new() {
        directory.finish_creating()?;
    }
    let evidence = match &config.run_dir {
        Some(run_dir) => {
            EvidenceFile::open(run_dir, &config.dir, directory.node(), writer.sync_seq())
        }
        None => Err(std::io::Error::other("no run directory was given")),
    };
    let fingerprint = fingerprint::take(&config.dir)?;
    // An exact copy is as good as a renaming if its original is on this machine, and so will be superseded.
    let originals = evidence.as_ref().map_or(&[][..], |file| &file.originals);
    for DiskVerification { evidence, site, .. } in
        replicas.iter_mut().map(|it| &mut it.record.verification)
    {
        if let Some(site) =
            site.as_mut().filter(|_| evidence.is_some_and(|id| originals.contains(&id)))
        {
            site.files = fingerprint.files;
        }
    }
    let unrecorded = Evidence { id: random(), is_rolled_back: false };
    let last_run = crate::last_run::read(&config.dir, writer.sync_seq())?;
    let is_latest = evidence.as_ref().ok().zip(last_run.as_ref()).is_some_and(|(file, last)| {
        !file.evidence.is_rolled_back
            && (file.evidence.id == last.evidence || originals.contains(&last.evidence))
    });
    let (sync_clock, sync_counts) = log::begin_run(&log, directory.node())?;
    crate::sync_clock::recall_hearsay(&config.dir, directory.node(), &sync_counts);
    crate::sync_clock::reserve_hearsay(&config.dir, &space);
    let sync_counts = Arc::new(sync_counts);
    let recovered = Recovered {
        sync_clock,
        sync_counts: sync_counts.clone(),
        is_staggered: crate::sync_clock::is_staggered(&config.dir, directory.node())?,
        last_run,
        is_latest,
        node,
        replicas,
        sync_seq: writer.sync_seq(),
        evidence: evidence.as_ref().map_or(unrecorded, |file| file.evidence),
        fingerprint,
        quarantined: quarantine::list(&config.dir)?.into_iter().map(|set| set.0).collect(),
        ..Recovered::default()
    };
    let kept = set_aside::list(&config.dir)?;
    Ok((
        Shared {
            untaken_history: Default::default(),
            set_aside_files: kept.len().into(),
            holds_lost_writes: set_aside::is_any_diverged(&kept).into(),
            sync_counts,
            config: config.clone(),
            log,
            engine,
            space,
            notifier,
            seal: Default::default(),
            evidence,
            directory,
        },
        writer,
        recovered,
    ))
}

/// Pairs each replica in the log with its state in the engine, which is taken out of `stored`.
fn replicas(
    writer: &log::Writer,
    stored: &mut BTreeMap<GroupId, Applied>,
) -> Result<Vec<RecoveredReplica>, OpenError> {
    let mut replicas = Vec::new();
    for (&group, header) in writer.headers() {
        let applied = stored.remove(&group);
        // Replication deals with an unfinished snapshot, and with the rows of an earlier replica.
        let behind = applied.as_ref().is_some_and(|applied| {
            applied.replica == header.record.replica
                && (1..header.trimmed).contains(&applied.position.index)
        });
        if behind {
            return Err(OpenError::Damaged(format!(
                "the engine is older than the log: group {} lacks entry {}",
                group.0, header.trimmed
            )));
        }
        let last_index = header.entries.as_ref().map(|entries| *entries.end());
        let record = header.record.clone();
        replicas.push(RecoveredReplica { group, record, last_index, applied });
    }
    Ok(replicas)
}
