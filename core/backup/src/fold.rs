//! The job that makes one shard's part of a [base](crate::bases).

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyport_model::{Timestamp, history::Position};

use crate::{
    Site,
    files::Shelf,
    layers::{Folder, Layer, Stack},
    limits::bases::MEMORY,
    order::Pieces,
};

/// The job that adds one shard's changes to its layers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fold {
    pub(crate) copied_at: Vec<Timestamp>,
    pub(crate) stack: Stack,
    pub(crate) pieces: Pieces,
}

impl Fold {
    pub(crate) fn run(self, site: &impl Site, shelf: Shelf) -> Result<(Stack, Vec<Layer>)> {
        let memory = MEMORY.get().min(site.sorting_memory());
        let mut folder = Folder::new(site, shelf, self.stack, memory);
        folder.add(
            (shelf, &self.pieces),
            &self.copied_at,
            Position::end_of(Timestamp(u64::MAX)),
        )?;
        folder.flush()?;
        Ok((folder.stack, folder.written))
    }
}
