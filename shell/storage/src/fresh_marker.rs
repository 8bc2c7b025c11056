//! A marker file which proves that a data directory has never held anything.
//!
//! A node gives up bad files only on the word of the cluster that they belong to. Files that go bad
//! before their node has joined belong to no cluster, so nobody could ever give that word. The marker
//! is made with the directory, and is removed for good before the first write to the log.

use std::{fs, io, path::Path};

use crate::{
    OpenError,
    fs_util::{if_found, sync_directory, write_durably},
    layout::{self, CONTENTS},
    watermarks::Watermarks,
};

const UNUSED: &str = "UNUSED";

pub(crate) fn create_marker(dir: &Path) -> io::Result<()> {
    write_durably(&dir.join(UNUSED), &[])
}

pub(crate) fn remove_marker(dir: &Path) -> io::Result<()> {
    if_found(fs::remove_file(dir.join(UNUSED)))?;
    sync_directory(dir)
}

/// Empties a directory that has never been written to, so that it next opens as a new node's.
/// Returns whether it did. The marker stays, so that a crash halfway leads here again.
pub fn discard_if_unused(dir: &Path) -> Result<bool, OpenError> {
    // A restore from a copy could bring the marker back, so the watermarks must not contradict it.
    if !fs::exists(dir.join(UNUSED))? || Watermarks::read(dir)?.is_some_and(|it| it.sync_seq > 0) {
        return Ok(false);
    }
    let _lock = layout::lock(dir)?;
    for path in CONTENTS.map(|name| dir.join(name)) {
        if_found(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })?;
    }
    sync_directory(dir)?;
    Ok(true)
}
