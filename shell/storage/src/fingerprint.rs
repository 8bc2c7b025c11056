//! Telling a move from a reboot, when the node keeps its address.
//!
//! A copy of the files is made later than they were, and a snapshot of their volume is mounted on a
//! machine with another ID. This only ever adds doubt: an unchanged fingerprint is no evidence.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, time::UNIX_EPOCH};

use tallyport_model::disk::Fingerprint;
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::ENGINE;

const MACHINE_ID: &str = "/etc/machine-id";

pub(crate) fn take(dir: &Path) -> io::Result<Fingerprint> {
    let machine = fs::read(MACHINE_ID).unwrap_or_default();
    // Nothing replaces this folder while the node keeps its name, not even a salvage.
    let folder = fs::metadata(dir.join(ENGINE))?;
    // Some file systems number their inodes anew at each mount, so the time of birth is preferred.
    let birth = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let files = birth.filter(|it| !it.is_zero()).map_or(folder.ino().into(), |it| it.as_nanos());
    Ok(Fingerprint {
        machine: xxh3_64(machine.trim_ascii()) as u32,
        files: xxh3_64(&files.to_le_bytes()) as u32,
    })
}
