//! Keeps the writes that a shard left out when it went on from a trusted disk.
//!
//! A replica may not have heard that its last entries committed, so these may be the only copy of
//! acknowledged writes. They are written as text, which needs no program to read. Only an operator deletes
//! the files, and they stay in the directory when the node's other files move to the quarantine.
//! Files in the quarantine that may hold such writes move to the same folder, as a whole data directory.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use tallyport_model::{
    GroupId,
    disk::{Entry, EntryKind, Fork, Position},
};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Shared,
    error::DiskError,
    fs_util::{self, create_durably, sync_directory},
    quarantine,
    space::Space,
};

const FOLDER: &str = "set-aside";
/// The file that is being written. It is outside the folder, where all is complete.
const DRAFT: &str = "set-aside.draft";

/// Ends the name of a whole data directory in the folder.
const DIRECTORY: &str = ".dir";

/// Lists the files and the data directories that wait for an operator.
pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let is_ours = |name: &str| name.ends_with(".txt") || name.ends_with(DIRECTORY);
    Ok([fs_util::list(&dir.join(FOLDER), is_ours)?, quarantine::list_diverged(dir)?].concat())
}

/// Moves a set of files out of the quarantine, to where nothing deletes it.
pub(crate) fn keep_directory(dir: &Path, set: &Path) -> io::Result<()> {
    let folder = dir.join(FOLDER);
    let name = set.file_name().unwrap_or_default().display();
    let path = folder.join(format!("{name}{DIRECTORY}"));
    create_durably(&folder)?;
    fs::rename(set, &path)?;
    tracing::error!(
        "a disk has been trusted, and this node's earlier files may hold acknowledged writes that \
         it lacked; they are SET ASIDE in {}; see \"Set aside\" in the runbook",
        path.display()
    );
    sync_directory(&folder)
}

pub(crate) fn is_left_out(entry: &Entry, forks: &[Fork]) -> bool {
    entry.kind == EntryKind::Rows && forks.iter().any(|fork| fork.leaves_out(entry.position))
}

/// Copies the entries that one of the forks leaves out. Uncommitted ones make no file if they hold no writes.
pub(crate) fn copy(
    shared: &Shared,
    group: GroupId,
    committed: Position,
    forks: &[Fork],
) -> Result<(), DiskError> {
    let failed = |error| DiskError::Failed(format!("cannot set writes aside: {error}"));
    let mut draft = Draft { shared, file: None };
    // A replica with such commits would stop as diverged, but one that is damaged no longer runs.
    let lost_at =
        forks.iter().filter(|fork| fork.leaves_out(committed)).map(|it| it.last.index).min();
    if let Some(last) = lost_at {
        let line = format_args!(
            "# the shard lost committed entries after {last} and through {}; any that had been \
             trimmed from the log are not here",
            committed.index
        );
        draft.add(line).map_err(failed)?;
    }
    for index in shared.log.indexes_after(group, lost_at.map_or(committed.index, |_| 0)) {
        let entry = match shared.log.fetch(group, index..=index, 0) {
            Ok(mut entries) => entries.pop(),
            Err(DiskError::Damaged(detail)) => {
                let line = format_args!("# entry {index} is damaged: {detail}");
                draft.add(line).map_err(failed)?;
                continue;
            }
            Err(error) => return Err(error),
        };
        if let Some(entry) = entry.filter(|entry| is_left_out(entry, forks)) {
            draft.add_entry(entry.position, &entry.body).map_err(failed)?;
        }
    }
    draft.finish(group).map_err(failed)
}

struct Draft<'a> {
    shared: &'a Shared,
    file: Option<BufWriter<Sink<'a>>>,
}

/// A file that waits for room, and hashes what it is given.
struct Sink<'a> {
    file: File,
    space: &'a Space,
    hash: Xxh3,
}

impl Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.space.with_retries(|| self.file.write(bytes))?;
        self.hash.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft<'_> {
    fn add_entry(&mut self, Position { term, index }: Position, body: &[u8]) -> io::Result<()> {
        let (mut result, mut is_first) = (Ok(()), true);
        (self.shared.config.describe)(body, &mut |line| {
            if std::mem::take(&mut is_first) {
                result = self.add(format_args!("# entry {index} of term {term}"));
            }
            if result.is_ok() {
                result = self.add(line);
            }
        });
        result
    }

    fn add(&mut self, line: std::fmt::Arguments) -> io::Result<()> {
        let Shared { config, space, .. } = self.shared;
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let file = space.with_retries(|| File::create(config.dir.join(DRAFT)))?;
                none.insert(BufWriter::new(Sink { file, space, hash: Xxh3::new() }))
            }
        };
        writeln!(file, "{line}")
    }

    /// The name comes from the contents, so that a copy which is repeated after a crash makes no second file.
    fn finish(self, group: GroupId) -> io::Result<()> {
        let Some(file) = self.file else { return Ok(()) };
        let Sink { file, hash, .. } = file.into_inner().map_err(|error| error.into_error())?;
        file.sync_all()?;
        let dir = &self.shared.config.dir;
        let folder = dir.join(FOLDER);
        let path = folder.join(format!("shard-{}-{:016x}.txt", group.0, hash.digest()));
        create_durably(&folder)?;
        fs::rename(dir.join(DRAFT), &path)?;
        sync_directory(&folder)?;
        sync_directory(dir)?;
        tracing::error!(
            "shard {} went on from a trusted disk without this node's last writes, which may have \
             been acknowledged; they are SET ASIDE in {}; see \"Set aside\" in the runbook",
            group.0,
            path.display()
        );
        Ok(())
    }
}
