//! The secret by which an operator shows that they can read a node's directory.
//!
//! A node that has lost most of its cluster cannot tell whether an admin has been deleted meanwhile, and
//! yet some admin must be able to recover it. So it then asks for this key too. Each start makes a new
//! one, so a key that somebody once saw does not last.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use aws_lc_rs::constant_time::verify_slices_are_equal;

use super::passwords::random_password;

const FILE: &str = "RECOVERY_KEY";

/// The key that is in the directory of a running node.
pub struct RecoveryKey(String);

impl RecoveryKey {
    /// Makes a key, and writes it over the last one, which needs no room on a full disk.
    pub fn create(dir: &Path) -> RecoveryKey {
        let (key, path) = (random_password(), dir.join(FILE));
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path);
        if let Err(error) = file.and_then(|mut file| writeln!(file, "{key}")) {
            tracing::warn!("cannot write {}, which a recovery may need: {error}", path.display());
        }
        RecoveryKey(key)
    }

    pub fn matches(&self, given: &str) -> bool {
        verify_slices_are_equal(self.0.as_bytes(), given.as_bytes()).is_ok()
    }
}
