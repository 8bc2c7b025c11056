//! Why a disk does not open, or stops.
//!
//! Only stored bytes that fail a check are damage. Every other error, known or not, is a failure of
//! the machine, which may pass and may strike all nodes at once.

use std::{io, path::PathBuf};

use tallyport_model::codec::Malformed;

/// Why a data directory could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process holds the directory's lock.
    #[error("another process is using this data directory")]
    Locked,
    /// The directory holds this file, which Tallyport did not make.
    #[error("{0} is not Tallyport's: a new node needs an empty data directory")]
    NotOurs(PathBuf),
    /// A later release wrote the directory.
    #[error(
        "the data is in format {found}, which is newer than this release; run the one that wrote it"
    )]
    Newer {
        /// The directory's format.
        found: u32,
    },
    /// The directory is in an earlier format that has no migration.
    #[error(
        "the data is in format {found}, which this release cannot open, and is untouched. To migrate \
         it, run the release that wrote it, take a backup with that release's `tallyport backup`, and \
         load it into a new cluster with this release's `tallyport restore`"
    )]
    Older {
        /// The directory's format.
        found: u32,
    },
    /// The directory is in an earlier format, and holds something that only its own release can settle.
    #[error("the data is in format {found}, and is untouched, since {advice}")]
    Unmigratable {
        /// The directory's format.
        found: u32,
        /// What it holds, and what to do.
        advice: &'static str,
    },
    /// A record passed its checksum, so it is as it was written, but by a version unlike this one.
    #[error(
        "the data has records that this version cannot read ({0}); run the version that wrote them"
    )]
    Foreign(Malformed),
    /// Something that was acknowledged may be gone. The log and the engine are as they were found.
    #[error("the data is damaged: {0}")]
    Damaged(String),
    /// The machine is at fault rather than the data, so opening may work later.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A read or a write that this process must not try again.
#[derive(Debug, Clone, thiserror::Error)]
pub(crate) enum DiskError {
    /// Stored bytes fail their checksum, or are missing.
    #[error("{0}")]
    Damaged(String),
    /// The same, met by a write that changed nothing and that only its own group needs.
    #[error("{0}")]
    Confined(String),
    #[error("stored bytes make no sense: {0}")]
    Undecodable(Malformed),
    /// Any other error. It says nothing about what is stored.
    #[error("{0}")]
    Failed(String),
}

impl DiskError {
    /// Makes damage the concern of one group. Any other error stays the whole disk's.
    pub fn confined(self) -> DiskError {
        if let DiskError::Damaged(detail) = self { DiskError::Confined(detail) } else { self }
    }
}

impl From<rocksdb::Error> for DiskError {
    fn from(error: rocksdb::Error) -> DiskError {
        let text = format!("engine: {error}");
        // RocksDB also says "Corruption" when it could not read a table that it has listed.
        let is_corrupt =
            error.kind() == rocksdb::ErrorKind::Corruption && !text.contains("IO error");
        if is_corrupt || text.contains("No such file") {
            DiskError::Damaged(text)
        } else {
            DiskError::Failed(text)
        }
    }
}

impl From<raft_engine::Error> for DiskError {
    fn from(error: raft_engine::Error) -> DiskError {
        use raft_engine::Error::{Codec, Corruption, Other, Protobuf};
        let text = format!("log: {error}");
        match error {
            Corruption(_) | Codec(_) | Protobuf(_) => DiskError::Damaged(text),
            // No checksum covers the byte that says whether a write is compressed.
            Other(_) if text.contains("Decompression failed") => DiskError::Damaged(text),
            _ => DiskError::Failed(text),
        }
    }
}

impl From<Malformed> for DiskError {
    fn from(error: Malformed) -> DiskError {
        DiskError::Undecodable(error)
    }
}

impl From<DiskError> for OpenError {
    fn from(error: DiskError) -> OpenError {
        match error {
            DiskError::Damaged(detail) | DiskError::Confined(detail) => OpenError::Damaged(detail),
            DiskError::Undecodable(error) => OpenError::Foreign(error),
            DiskError::Failed(detail) => io::Error::other(detail).into(),
        }
    }
}

impl OpenError {
    pub(crate) fn from_library(error: impl Into<DiskError>) -> OpenError {
        error.into().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_that_is_not_recognised_is_not_damage() {
        let strange = || io::Error::from_raw_os_error(117);
        for error in
            [raft_engine::Error::Io(strange()), raft_engine::Error::Other(strange().into())]
        {
            assert!(matches!(OpenError::from_library(error), OpenError::Io(_)));
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        let error = rocksdb::DB::open_default(file.path()).unwrap_err();
        assert!(matches!(OpenError::from_library(error), OpenError::Io(_)));
    }
}
