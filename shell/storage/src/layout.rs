//! The names of the files in a data directory, and the lock that keeps a second process out of it.
//!
//! ```text
//! IDENTITY, IDENTITY.copy   the format and the node's name, twice; either one restores the other
//! IDENTITY.draft            the same, while the directory is being made and so holds nothing yet
//! WITNESS                   how far the log and the engine have synced: see `watermarks.rs`
//! SCRUB                     how far the scrub has read: see `engine/scrub.rs`
//! LAST_RUN                  the last run, and whether it stopped cleanly: see `last_run.rs`
//! UNUSED                    present until the first write: see `fresh_marker.rs`
//! DIVERGED                  present once a replica holds writes that its group has lost
//! STAGGERED                 present if the files depend on writes that others have lost: see `sync_clock.rs`
//! UNCHECKED                 the counts that other nodes have yet to confirm: see `sync_clock.rs`
//! VERIFIED                  the node's count when each replica was last current: see `sync_clock.rs`
//! HEARD, HEARD.copy         the counts that the node heard while it wrote nothing: see `sync_clock.rs`
//! ACCEPTED                  present if the last start was given `--accept-partial-transactions`
//! RECOVERY_KEY              a secret that the server writes at each start, for `tallyport recover`
//! NEWCOMER                  kept by the server from a start without replicas until `/ready` first says 200
//! migration-*/              a converted log and engine, while an older format is opened: see `migration.rs`
//! quarantine/               earlier nodes' files: see `quarantine.rs`
//! set-aside/                files with writes that a shard has lost: see `set_aside.rs`
//! LOCK  BALLAST  log/  engine/
//! ```
//!
//! The log and the engine hold the data. The loss of any one of the other files loses none of it.

use std::{
    fs::{File, TryLockError},
    path::Path,
};

use crate::{
    OpenError,
    fs_util::{at, sync_directory},
};

pub(crate) const IDENTITIES: [&str; 2] = ["IDENTITY", "IDENTITY.copy"];
pub(crate) const DRAFT: &str = "IDENTITY.draft";
pub(crate) const WATERMARKS: &str = "WITNESS";
const LOCK: &str = "LOCK";
pub(crate) const BALLAST: &str = "BALLAST";
pub(crate) const SCRUB: &str = "SCRUB";
pub(crate) const LOG: &str = "log";
pub(crate) const ENGINE: &str = "engine";
/// What the names of a migration's folders start with.
pub(crate) const MIGRATION: &str = "migration-";
/// The files that belong to one node, apart from its ballast.
pub(crate) const CONTENTS: [&str; 5] = [LOG, ENGINE, WATERMARKS, IDENTITIES[0], IDENTITIES[1]];

/// Locks the directory for as long as the returned file is open. A directory that holds another
/// program's files under our names is refused.
pub(crate) fn lock(path: &Path) -> Result<File, OpenError> {
    // The lock file is the first thing that we make, so without it or a name nothing here is ours.
    let is_ours = [LOCK, IDENTITIES[0], IDENTITIES[1]].map(|name| path.join(name).exists());
    if !is_ours.contains(&true) {
        let mut contents = CONTENTS.iter().chain(&[BALLAST]).map(|name| path.join(name));
        if let Some(entry) = contents.find(|entry| entry.exists()) {
            return Err(OpenError::NotOurs(entry));
        }
    }
    let file = File::options().append(true).create(true).open(path.join(LOCK)).map_err(at(path))?;
    match file.try_lock() {
        Ok(()) => sync_directory(path)?,
        Err(TryLockError::WouldBlock) => return Err(OpenError::Locked),
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    Ok(file)
}
