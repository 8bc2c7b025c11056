//! Writes log entries out as text, for an operator who must repair what a shard has lost.

use std::{
    fmt::Arguments,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use tallyport_model::{
    GroupId,
    disk::{Entry, EntryKind},
};

use crate::{Config, quarantine::LOST_WRITES};

/// Its file is made only once there is a write to list. If that cannot be written it is deleted, since
/// it would keep the disk full.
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
        let heading = format_args!("entry {} of shard {}", entry.position.index, group.0);
        Ok(entry.kind == EntryKind::Rows && self.add_changes(heading, &entry.body)?)
    }

    /// Returns whether these encoded changes hold any write.
    pub fn add_changes(&mut self, heading: Arguments, changes: &[u8]) -> io::Result<bool> {
        let mut text = String::new();
        (self.config.describe)(changes, &mut |line| text += &format!("{line}\n"));
        if !text.is_empty() {
            self.add_text(heading, &text)?;
        }
        Ok(!text.is_empty())
    }

    pub fn add_text(&mut self, heading: Arguments, text: &str) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(File::create(&self.path)?),
        };
        write!(file, "# {heading}\n{text}").inspect_err(|_| self.discard())
    }

    fn discard(&self) {
        _ = fs::remove_file(&self.path);
    }

    /// Returns where the listing is, if there is one.
    pub fn finish(self) -> io::Result<Option<PathBuf>> {
        let Some(file) = &self.file else { return Ok(None) };
        file.sync_all().inspect_err(|_| self.discard())?;
        Ok(Some(self.path))
    }
}
