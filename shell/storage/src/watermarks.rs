//! High-water marks of what the log and the engine have synced.
//!
//! They are kept in a file of their own, `WITNESS`, so that neither the log nor the engine can lose
//! its end unnoticed. The file need not be synced with them: a watermark that lags only proves less.

use std::{io, path::Path};

use crate::{
    fs_util::{checksummed, read_if_found, verified},
    layout::WATERMARKS,
};

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Watermarks {
    /// The sequence number of a synced write to the log.
    pub sync_seq: u64,
    /// The number of one of the engine's synced tables.
    pub table: u64,
}

impl Watermarks {
    /// Returns `None` if the file is missing or fails its checksum.
    pub fn read(dir: &Path) -> io::Result<Option<Watermarks>> {
        Ok(read_if_found(&dir.join(WATERMARKS))?.and_then(|bytes| Watermarks::decode(&bytes)))
    }

    pub fn encode(self) -> Vec<u8> {
        checksummed([self.sync_seq, self.table].map(u64::to_le_bytes).as_flattened())
    }

    fn decode(bytes: &[u8]) -> Option<Watermarks> {
        let ([sync_seq, table], []) = verified(bytes)?.as_chunks() else { return None };
        Some(Watermarks {
            sync_seq: u64::from_le_bytes(*sync_seq),
            table: u64::from_le_bytes(*table),
        })
    }
}
