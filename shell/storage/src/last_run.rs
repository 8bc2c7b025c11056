//! The file that holds a directory's [`LastRun`].
//!
//! Losing it is always safe. The node's replicas then ask their peers, as after a crash.

use std::{io, path::Path};

use tallyport_model::{
    codec,
    last_run::{LastRun, RebootTicket, Seal},
};

use crate::{
    Disk, Shared,
    fs_util::{checksummed, read_if_found, sync_directory, verified, write_durably},
};

const LAST_RUN: &str = "LAST_RUN";

/// A file that a crash has torn says only that the run did not stop cleanly.
pub(crate) fn read(dir: &Path, sync_seq: u64) -> io::Result<Option<LastRun>> {
    let decode = |bytes: Vec<u8>| codec::decode::<LastRun>(verified(&bytes)?).ok();
    let found = read_if_found(&dir.join(LAST_RUN))?;
    Ok(found.map(|bytes| decode(bytes).unwrap_or_default().found_at(sync_seq)))
}

fn write(dir: &Path, run: &LastRun) -> io::Result<()> {
    write_durably(&dir.join(LAST_RUN), &checksummed(&codec::encode(run)))?;
    sync_directory(dir)
}

/// Writes the seal that was asked for, once the disk's threads have ended, unless a write has failed.
pub(crate) fn seal(shared: &Shared) {
    if let Some((run, ticket)) = shared.seal.get().filter(|_| shared.notifier.check().is_ok()) {
        let seal = Some(Seal { sync_seq: shared.directory.sync_seq(), ticket: *ticket });
        _ = write(&shared.config.dir, &LastRun { seal, ..run.clone() });
    }
}

impl Disk {
    /// Records that this run has begun. If that fails, its first write voids any earlier seal.
    pub fn begin_run(&self, run: &LastRun) -> io::Result<()> {
        write(&self.shared.config.dir, run)
    }

    /// Has the run sealed when the disk is dropped. Nothing more may be acknowledged from now on.
    ///
    /// A ticket takes the place of the evidence. With both, the node could go on by its evidence, and a
    /// copy of the disk as it is now could later go on by the ticket.
    pub fn seal_on_close(&self, run: LastRun, ticket: Option<RebootTicket>) {
        // mutant: ticket_keeps_evidence
        let ticket = ticket.filter(|_| self.discard_evidence().is_ok());
        _ = self.shared.seal.set((run, ticket));
    }
}
