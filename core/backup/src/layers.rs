//! Folding one shard's changes into *layers*, in bounded memory.
//!
//! A layer is a series of files with either net changes in the order of a shard's rows, or outcomes in the order
//! of their commits. It is an external merge sort, whose runs are worth keeping: a [base](crate::bases) keeps them in
//! the backup, and a restore keeps those of the changes after its base in scratch files.

use std::{marker::PhantomData, mem};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_model::{Timestamp, codec, coverage, history::Position};

use crate::{
    Site,
    files::{Checked, Shelf},
    limits::layers::{FAN_IN, FILES_IN_MEMORY, MOST_FILE_BYTES},
    merge::{Merge, Rows},
    net::{Age, Row},
    order::Pieces,
    sorter::{Part, Sorter},
};

/// Names the files of a layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layer {
    id: u64,
    files: u32,
    /// In all of its files.
    pub bytes: u64,
    /// How many times its rows have been merged.
    level: u8,
}

/// One shard's layers, each kind with the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stack {
    pub(crate) keys: Vec<Layer>,
    /// The outcomes that a page may have too.
    pub(crate) early_outcomes: Vec<Layer>,
    pub(crate) outcomes: Vec<Layer>,
}

impl Stack {
    /// Follows a base's layers with those of the next, which has all that are needed of the keys'.
    pub(crate) fn extend(&mut self, later: Stack) {
        self.keys = later.keys;
        self.early_outcomes.extend(later.early_outcomes);
        self.outcomes.extend(later.outcomes);
    }
}

impl Layer {
    /// It has no files, and so is unlike any that is written.
    pub(crate) const EMPTY: Layer = Layer { id: 0, files: 0, bytes: 0, level: 0 };

    /// The names of its files.
    pub fn names(self) -> impl Iterator<Item = String> {
        (0..self.files).map(move |number| self.name(number))
    }

    fn name(self, number: u32) -> String {
        format!("layer-{:016x}-{number:06}", self.id)
    }
}

struct Writer<'a, S> {
    site: &'a S,
    shelf: Shelf<'a>,
    file_bytes: usize,
    layer: Layer,
    body: Vec<u8>,
}

impl<S: Site> Writer<'_, S> {
    fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        write(&mut self.body);
        if self.body.len() >= self.file_bytes { self.end_file() } else { Ok(()) }
    }

    fn end_file(&mut self) -> Result<()> {
        self.layer.bytes +=
            self.shelf.write_body(&self.layer.name(self.layer.files), &self.body)?;
        self.layer.files += 1;
        self.body.clear();
        self.site.note_progress(0)
    }

    /// An empty layer is none.
    fn finish(mut self) -> Result<Option<Layer>> {
        if !self.body.is_empty() {
            self.end_file()?;
        }
        Ok(Some(self.layer).filter(|it| it.files > 0))
    }
}

/// Goes through what a layer holds, one file at a time.
pub(crate) struct Reader<'a, T, S> {
    site: &'a S,
    shelf: Shelf<'a>,
    layer: Layer,
    files_read: u32,
    /// The present file, and how much of its body has been taken.
    file: Option<(Checked, usize)>,
    items: PhantomData<T>,
}

impl<'a, T: DeserializeOwned, S: Site> Reader<'a, T, S> {
    pub fn new(site: &'a S, shelf: Shelf<'a>, layer: Layer) -> Self {
        Reader { site, shelf, layer, files_read: 0, file: None, items: PhantomData }
    }

    fn take(&mut self) -> Result<Option<T>> {
        loop {
            if let Some((file, taken)) = self.file.as_mut().filter(|it| it.1 < it.0.body().len()) {
                let item = file.take(taken);
                let damaged = || self.shelf.damaged(&self.layer.name(self.files_read - 1));
                return item.with_context(damaged).map(Some);
            }
            self.file = None;
            if self.files_read == self.layer.files {
                return Ok(None);
            }
            let file = self.shelf.check(&self.layer.name(self.files_read))?;
            let is_scratch = !std::ptr::addr_eq(self.shelf.files, self.site.files());
            self.site.note_progress(if is_scratch { 0 } else { file.size() })?;
            (self.file, self.files_read) = (Some((file, 0)), self.files_read + 1);
        }
    }
}

impl<T: DeserializeOwned, S: Site> Iterator for Reader<'_, T, S> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        self.take().transpose()
    }
}

/// The rows of a layer of net changes.
pub(crate) fn rows<'a>(site: &'a impl Site, shelf: Shelf<'a>, layer: Layer) -> Rows<'a> {
    Box::new(Reader::<Row, _>::new(site, shelf, layer))
}

/// Adds layers to a stack.
pub(crate) struct Folder<'a, S> {
    site: &'a S,
    /// Where the stack's layers are.
    shelf: Shelf<'a>,
    memory: usize,
    pub stack: Stack,
    /// Every layer that it has made, even if that has been merged since.
    pub written: Vec<Layer>,
    /// The latest changes, which are in no layer yet.
    pub sorter: Sorter,
}

impl<'a, S: Site> Folder<'a, S> {
    /// It holds about `memory` bytes of changes.
    pub fn new(site: &'a S, shelf: Shelf<'a>, stack: Stack, memory: usize) -> Self {
        Folder { site, shelf, memory, stack, written: Vec::new(), sorter: Sorter::default() }
    }

    /// Takes the changes in these pieces up to `last`. `copied_at` has the timestamp of every page, in order.
    pub fn add(
        &mut self,
        (backup, pieces): (Shelf, &Pieces),
        copied_at: &[Timestamp],
        last: Position,
    ) -> Result<()> {
        let mut outcomes = [self.writer(0), self.writer(0)];
        let (site, mut pieces) = (self.site, pieces.read(backup));
        let mut take = |part: Part| {
            if part.position > last {
                return Ok(());
            }
            let age = Age::of(part.position.at, copied_at);
            part.keys.iter().for_each(|&key| self.sorter.add(key, age));
            if self.sorter.is_full(self.memory) {
                self.flush()?;
            }
            let Some(outcome) = part.outcome else { return Ok(()) };
            outcomes[usize::from(age.is_after_pages)].push(|body| body.extend_from_slice(outcome))
        };
        while let Some(size) = pieces.visit_next(&mut take)? {
            site.note_progress(size)?;
        }
        let [early, late] = outcomes.map(Writer::finish);
        let (early, late) = (early?, late?);
        self.written.extend(early.into_iter().chain(late));
        self.stack.early_outcomes.extend(early);
        self.stack.outcomes.extend(late);
        Ok(())
    }

    /// Makes a layer of what the sorter has.
    pub fn flush(&mut self) -> Result<()> {
        if self.sorter.is_empty() {
            return Ok(());
        }
        let keys = mem::take(&mut self.sorter).finish();
        self.push(0, keys.flat_map(|(name, net)| net.into_rows(name)).map(Ok))?;
        while let Some(first) = self.stack.keys.len().checked_sub(FAN_IN.get())
            && let level = self.stack.keys[first].level
            && self.stack.keys[first..].iter().all(|it| it.level == level)
        {
            coverage::reached("backup: layers are merged");
            let layers = self.stack.keys.split_off(first).into_iter();
            let mut merge = Merge::new(layers.map(|it| rows(self.site, self.shelf, it)))?;
            self.push(
                level.saturating_add(1),
                std::iter::from_fn(|| merge.take_row().transpose()),
            )?;
        }
        Ok(())
    }

    fn push(&mut self, level: u8, rows: impl Iterator<Item = Result<Row>>) -> Result<()> {
        let mut writer = self.writer(level);
        for row in rows {
            let row = row?;
            writer.push(|body| codec::encode_into(&row, body))?;
        }
        let layer = writer.finish()?;
        self.written.extend(layer);
        self.stack.keys.extend(layer);
        Ok(())
    }

    fn writer(&self, level: u8) -> Writer<'a, S> {
        let layer = Layer { id: self.site.random(), files: 0, bytes: 0, level };
        let file_bytes = MOST_FILE_BYTES.min(self.memory / FILES_IN_MEMORY);
        Writer { site: self.site, shelf: self.shelf, file_bytes, layer, body: Vec::new() }
    }
}
