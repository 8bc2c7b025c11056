//! Decides what `--accept-partial-transactions` accepts, so that a flag which is left in a unit or a file
//! of settings accepts no later copies.
//!
//! The flag counts only if the last start was not given it. A snapshot may be from before its first use, so
//! it overrules the sync clock only for files that the last start held back, for replicas that it left
//! waiting, or for a `--new-cluster`.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use tallyport_model::{GroupId, disk::Recovered};
use tallyport_storage::Disk;

use crate::Config;

/// Present in a data directory whose last start was given the flag.
const ACCEPTED: &str = "ACCEPTED";

/// Whether the flag counts for this process, which it does unless the last one was given it too.
pub(crate) fn is_in_force(dir: &Path, is_given: bool) -> io::Result<bool> {
    let mark = dir.join(ACCEPTED);
    if !is_given {
        renew_acceptance(dir)?;
    } else if mark.try_exists()? {
        tracing::warn!(
            "--accept-partial-transactions is IGNORED, since an earlier start has used it; take it \
             out or, to accept the files again, delete {} and restart the node",
            mark.display()
        );
        return Ok(false);
    }
    Ok(is_given)
}

/// Whether this process takes its files as they are. That is decided when it first opens them, so it never
/// accepts a refusal of its own.
#[derive(Default)]
pub(crate) struct Acceptance {
    takes_all: Option<bool>,
    /// The replicas that the last start left waiting. Of copies from different moments, only the later ones
    /// are held back, and the earlier ones wait like this.
    waiting: Option<Vec<GroupId>>,
}

impl Acceptance {
    /// Accepts the files, or else begins the check of their clock.
    pub(crate) fn apply(
        &mut self,
        config: &Config,
        disk: &Disk,
        found: &mut Recovered,
    ) -> io::Result<()> {
        let is_given = config.accepts_partial_transactions;
        let is_meant = is_given && (config.new_cluster.is_some() || disk.was_held_back(found)?);
        found.is_accepted = *self.takes_all.get_or_insert(is_meant);
        disk.keep_verified_counts(found)?;
        let waiting = self.waiting.get_or_insert_with(|| {
            let replicas = found.replicas.iter();
            replicas
                .filter(|it| is_given && it.record.verification.evidence.is_none())
                .map(|it| it.group)
                .collect()
        });
        waiting.iter().for_each(|&group| found.verified_counts.accept(group));
        // This comes first, or after a crash the check that begins here would pass for an earlier refusal.
        if is_given {
            use_up(&config.dir)?;
        }
        match found.is_accepted {
            true => disk.accept_partial_transactions(),
            false => disk.begin_sync_check(found),
        }
    }
}

/// Records that this start has used the flag.
fn use_up(dir: &Path) -> io::Result<()> {
    File::create(dir.join(ACCEPTED))?;
    File::open(dir)?.sync_all()
}

/// Lets `--accept-partial-transactions` count at the next start of the node in `dir`.
pub fn renew_acceptance(dir: &Path) -> io::Result<()> {
    let mark = dir.join(ACCEPTED);
    if mark.exists() { fs::remove_file(mark) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flag_counts_again_only_after_a_start_without_it() {
        let dir = tempfile::tempdir().unwrap();
        let start = |is_given| is_in_force(dir.path(), is_given).unwrap();
        assert!(start(true));
        use_up(dir.path()).unwrap();
        assert_eq!([true, true, false, true].map(start), [false, false, false, true]);
    }
}
