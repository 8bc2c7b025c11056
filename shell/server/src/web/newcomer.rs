//! The file by which a node that started empty remembers, if it restarts, that it has yet to be ready.

use std::{fs, io, path::Path};

const FILE: &str = "NEWCOMER";

pub fn mark(dir: &Path) -> io::Result<()> {
    fs::File::create(dir.join(FILE))?;
    fs::File::open(dir)?.sync_all()
}

pub fn is_marked(dir: &Path) -> bool {
    dir.join(FILE).exists()
}

/// A file that stays only makes the next run wait for the cluster to be healthy.
pub fn unmark(dir: &Path) {
    _ = fs::remove_file(dir.join(FILE));
}
