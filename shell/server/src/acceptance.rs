//! Makes `--accept-partial-transactions` count for one start, so that a flag which is left in a unit or
//! a file of settings accepts no later copies.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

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

/// Records that this start has used the flag.
pub(crate) fn use_up(dir: &Path) -> io::Result<()> {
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
