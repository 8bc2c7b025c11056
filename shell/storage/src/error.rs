//! Why a disk does not open, or stops.

use std::{io, path::PathBuf};

use tallyport_model::codec::Malformed;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using this data directory")]
    Locked,
    #[error("{0} is not Tallyport's: a new node needs an empty data directory")]
    NotOurs(PathBuf),
    #[error("the data is in format {found}, and this version reads only format {supported}")]
    Format { found: u32, supported: u32 },
    /// A record passed its checksum, so it is as it was written, but by a version unlike this one.
    #[error("the data has records that this version cannot read; run the version that wrote them")]
    Foreign,
    /// Something that was acknowledged may be gone. [`wipe`](crate::wipe) makes a new node.
    #[error("the data is damaged: {0}")]
    Damaged(String),
    /// The machine is at fault rather than the data, so opening may work later.
    #[error(transparent)]
    Io(#[from] io::Error),
}

const UNDECODABLE: &str = "stored bytes do not decode";

/// A read or a write that must never be tried again.
#[derive(Debug)]
pub(crate) struct Damage(pub String);

impl From<rocksdb::Error> for Damage {
    fn from(error: rocksdb::Error) -> Damage {
        Damage(format!("engine: {error}"))
    }
}

impl From<raft_engine::Error> for Damage {
    fn from(error: raft_engine::Error) -> Damage {
        Damage(format!("log: {error}"))
    }
}

impl From<Malformed> for Damage {
    fn from(_: Malformed) -> Damage {
        Damage(UNDECODABLE.into())
    }
}

impl From<Damage> for OpenError {
    fn from(damage: Damage) -> OpenError {
        if damage.0 == UNDECODABLE { OpenError::Foreign } else { OpenError::Damaged(damage.0) }
    }
}

impl Damage {
    /// Whether the machine ran short of something. The libraries tell us only in words.
    pub fn is_shortage(&self) -> bool {
        const SHORTAGES: [&str; 7] = [
            "Too many open files",
            "Cannot allocate memory",
            "Resource temporarily unavailable",
            "No space left",
            "quota exceeded",
            "Permission denied",
            "Read-only file system",
        ];
        SHORTAGES.iter().any(|shortage| self.0.contains(shortage))
    }
}

impl OpenError {
    /// Sorts a library's failure to open. Damage gets a disk wiped, so a mere shortage must not
    /// pass for it.
    pub(crate) fn from_library(failure: impl Into<Damage>) -> OpenError {
        let damage = failure.into();
        if damage.is_shortage() { io::Error::other(damage.0).into() } else { damage.into() }
    }
}
