//! Keeps the files that may hold writes which a rebuilt shard has gone on without.
//!
//! They may be the only copy of acknowledged writes. So they move from the quarantine to a folder of their
//! own, as a whole data directory, where only an operator deletes them.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::{
    fs_util::{self, create_durably, sync_directory},
    quarantine,
};

const FOLDER: &str = "set-aside";
/// Ends the name of a whole data directory in the folder.
const DIRECTORY: &str = ".dir";

/// Lists the data directories, and any listings of writes, that wait for an operator.
pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let is_ours = |name: &str| name.ends_with(".txt") || name.ends_with(DIRECTORY);
    let mut kept = fs_util::list(&dir.join(FOLDER), is_ours)?;
    // A directory and its listing count as one.
    kept.sort();
    kept.dedup_by_key(|path| path.with_extension(""));
    Ok([kept, quarantine::list_diverged(dir)?].concat())
}

/// Whether any of these is a directory that is known to hold acknowledged writes which a shard has lost.
pub(crate) fn is_any_diverged(kept: &[PathBuf]) -> bool {
    kept.iter().any(|path| path.is_dir() && quarantine::has_diverged(path))
}

/// Moves a set of files out of the quarantine, to where nothing deletes it.
pub(crate) fn keep_directory(dir: &Path, set: &Path) -> io::Result<()> {
    let folder = dir.join(FOLDER);
    let name = set.file_name().unwrap_or_default().display();
    let path = folder.join(format!("{name}{DIRECTORY}"));
    create_durably(&folder)?;
    fs::rename(set, &path)?;
    // The listing is small, so an operator may want to keep it for longer. The directory has it too.
    _ = fs::hard_link(path.join(quarantine::LOST_WRITES), path.with_extension("txt"));
    tracing::error!(
        "a shard has been rebuilt without this node, whose earlier files may hold acknowledged writes \
         that it lacks; they are SET ASIDE in {}; see \"Set aside\" in the runbook",
        path.display()
    );
    sync_directory(&folder)
}
