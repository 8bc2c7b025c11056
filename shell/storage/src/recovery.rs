//! Opening a disk: each half is checked against itself, the witness and the other half.

use std::sync::Arc;

use tallyport_model::disk::{Recovered, RecoveredReplica};

use crate::{
    Config, OpenError, Shared,
    directory::{self, Directory},
    engine::Engine,
    log,
    notifier::Notifier,
    space::{self, Space},
};

pub(crate) fn recover(
    config: &Config,
    notifier: Arc<Notifier>,
) -> Result<(Shared, log::Writer, Recovered), OpenError> {
    let directory = Directory::open(&config.dir)?;
    let suspect = !directory.is_new() && directory.check_seal()?;
    let config = &config.fitted_to(space::capacity(&config.dir)?);
    let space = Arc::new(Space::new(config, notifier.clone()));
    // Opening writes a little, so a disk that filled up may need its ballast back.
    space.check();

    let (log, writer, node) = log::recover(config, &directory, &space, &notifier)?;
    let engine = Engine::open(config, &directory, space.clone())?;
    let mut stored = engine.flushed().map_err(OpenError::from_library)?;

    let mut replicas = Vec::new();
    for (&group, header) in writer.headers() {
        let applied = stored.remove(&group);
        // An unfinished copy, or the rows of an earlier stay, are replication's to sort out.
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
        replicas.push(RecoveredReplica {
            group,
            record: header.record.clone(),
            last_index,
            applied,
        });
    }
    engine.forget(stored.into_keys())?;
    replicas.iter().for_each(|replica| engine.set_written(replica.group, Some(0)));

    if directory.is_new() {
        directory::sync_directory(&config.dir.join(directory::LOG))?;
        directory.vouch()?;
    }
    let recovered = Recovered { node, replicas, mark: writer.mark(), suspect };
    Ok((
        Shared { config: config.clone(), log, engine, space, notifier, directory },
        writer,
        recovered,
    ))
}
