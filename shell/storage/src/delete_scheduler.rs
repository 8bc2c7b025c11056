//! Rate-limited deletion of the engine's obsolete files, like RocksDB's own `DeleteScheduler`, which
//! its Rust library does not expose.
//!
//! Freeing a large file at once can hold up every sync on the device for tens of milliseconds. So
//! the files are kept open here, which makes RocksDB's deletion take away only the name, and are
//! then truncated in steps. A file that still has any name is never changed.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use rustix::process::{Resource, getrlimit};

use crate::{
    limits::delete_scheduler::{
        DESCRIPTORS_DIVISOR, MAX_STEPS, SCAN_INTERVAL, STEP_BYTES, STEP_DELAY,
    },
    space::Space,
};

/// Runs until `stop`'s sender is dropped.
pub(crate) fn run(dir: &Path, space: &Space, stop: &Receiver<()>) {
    let sleep = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    let mut held = OpenFiles::default();
    while sleep(SCAN_INTERVAL) {
        if space.is_scarce() {
            // Obsolete files that are held here take space that the next compaction may need.
            held = OpenFiles::default();
            continue;
        }
        let obsolete = held.update(dir);
        truncate_gradually(obsolete, || !space.is_scarce() && sleep(STEP_DELAY));
    }
}

#[derive(Default)]
struct OpenFiles(BTreeMap<PathBuf, File>);

impl OpenFiles {
    /// Opens the newest tables and blob files, and returns those that RocksDB has deleted.
    fn update(&mut self, dir: &Path) -> Vec<File> {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTORS_DIVISOR;
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
        paths.retain(|path| path.extension().is_some_and(|it| it == "sst" || it == "blob"));
        paths.sort();
        let mut before = std::mem::take(&mut self.0);
        for path in paths.into_iter().rev().take(most as usize) {
            let file =
                before.remove(&path).or_else(|| File::options().write(true).open(&path).ok());
            self.0.extend(file.map(|file| (path, file)));
        }
        // Some file systems count no links even to a live file, so its name must be gone as well.
        before.retain(|path, file| {
            matches!(path.try_exists(), Ok(false))
                && file.metadata().is_ok_and(|it| it.nlink() == 0)
        });
        before.into_values().collect()
    }
}

/// Once `pause` says not to go on, or a step fails, the rest is freed at once.
fn truncate_gradually(obsolete: Vec<File>, mut pause: impl FnMut() -> bool) {
    let length = |file: &File| file.metadata().map_or(0, |it| it.len());
    let step = STEP_BYTES.max(obsolete.iter().map(length).sum::<u64>() / MAX_STEPS);
    for file in obsolete {
        for steps_left in (0..length(&file).div_ceil(step)).rev() {
            if file.set_len(steps_left * step).is_err() || !pause() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_cut_down_in_steps_once_it_has_no_name_at_all() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name| dir.path().join(name);
        let files = ["1.sst", "2.sst", "3.blob"].map(|name| File::create(path(name)).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES).unwrap());
        let mut held = OpenFiles::default();
        assert!(held.update(dir.path()).is_empty());

        fs::rename(path("2.sst"), path("someone's backup")).unwrap();
        fs::remove_file(path("3.blob")).unwrap();
        let mut seen = Vec::new();
        truncate_gradually(held.update(dir.path()), || {
            seen.push(files.each_ref().map(|file| file.metadata().unwrap().len() / STEP_BYTES));
            true
        });
        assert_eq!(seen, [[3, 3, 2], [3, 3, 1], [3, 3, 0]]);
    }
}
