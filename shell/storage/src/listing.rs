//! Writes log entries out as text, for an operator who must repair what a shard has lost.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

use tallyport_model::{
    GroupId,
    disk::{Entry, EntryKind},
};

use crate::{Config, quarantine::LOST_WRITES};

/// Its file is made only once there is a write to list.
pub(crate) struct Listing<'a> {
    config: &'a Config,
    path: PathBuf,
    file: Option<File>,
}

impl<'a> Listing<'a> {
    pub fn new(config: &'a Config, dir: &Path) -> Listing<'a> {
        Listing { config, path: dir.join(LOST_WRITES), file: None }
    }

    /// Returns whether the entry holds any write.
    pub fn add(&mut self, group: GroupId, entry: &Entry) -> io::Result<bool> {
        let mut text = String::new();
        if entry.kind == EntryKind::Rows {
            (self.config.describe)(&entry.body, &mut |line| text += &format!("{line}\n"));
        }
        if !text.is_empty() {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(File::create(&self.path)?),
            };
            write!(file, "# entry {} of shard {}\n{text}", entry.position.index, group.0)?;
        }
        Ok(!text.is_empty())
    }

    /// Returns where the listing is, if there is one.
    pub fn finish(self) -> io::Result<Option<PathBuf>> {
        self.file.map(|file| file.sync_all().map(|()| self.path)).transpose()
    }
}
