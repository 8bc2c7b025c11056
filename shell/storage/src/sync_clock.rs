//! The files that record an open question about the node's [`SyncCounts`], or a verdict against them,
//! and those that keep its [`Hearsay`].

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

use serde::de::DeserializeOwned;
use tallyport_model::{
    NodeId, codec,
    disk::Recovered,
    sync_clock::{Hearsay, SyncCounts, VerifiedCounts},
};

use crate::{
    Disk, Shared,
    fs_util::{
        CHECKSUM_BYTES, checksummed, if_found, lengthen_durably, overwrite_durably, read_if_found,
        sync_directory, verified, write_durably,
    },
    limits::sync_clock::{HEARSAY_BYTES, MIN_FREE_FOR_PADDING},
    space::Space,
};

const STAGGERED: &str = "STAGGERED";
const UNCHECKED: &str = "UNCHECKED";
const VERIFIED: &str = "VERIFIED";
/// Each is synced before the other is written, so a power cut tears only one.
const HEARSAY: [&str; 2] = ["HEARD", "HEARD.copy"];

/// Takes the blocks that the hearsay may come to need, since the disk may be full by then. Padding is
/// no format, and earlier releases never look at these files, so this needs no gate.
pub(crate) fn reserve_hearsay(dir: &Path, space: &Space) {
    if space.free() >= MIN_FREE_FOR_PADDING {
        // The next look tries again.
        _ = HEARSAY.iter().try_for_each(|name| lengthen_durably(&dir.join(name), HEARSAY_BYTES));
    }
}

/// Adds the stored hearsay to a run that is beginning. A file that cannot be read is only proof that is gone.
pub(crate) fn recall_hearsay(dir: &Path, node: NodeId, counts: &SyncCounts) {
    let files = HEARSAY.iter().filter_map(|name| fs::read(dir.join(name)).ok());
    files.filter_map(|file| decode_hearsay(node, &file)).for_each(|heard| counts.recall(&heard));
}

/// Whatever follows the checksum is padding, or is left from a longer write.
fn decode_hearsay(own: NodeId, file: &[u8]) -> Option<Hearsay> {
    let mut rest = file;
    codec::take::<(NodeId, Hearsay)>(&mut rest).ok()?;
    decode_own(own, file.get(..file.len() - rest.len() + CHECKSUM_BYTES)?)
}

/// Stores the hearsay, if that is due. The files are overwritten in place, so that works on a full disk.
pub(crate) fn store_hearsay(shared: &Shared) {
    shared.sync_counts.store_if_idle(|heard: Hearsay| {
        let dir = &shared.config.dir;
        let file = checksummed(&codec::encode(&(shared.directory.node(), heard)));
        let paths = HEARSAY.map(|name| dir.join(name));
        let is_new = !paths.iter().all(|path| path.exists());
        let written = paths.iter().try_for_each(|path| overwrite_durably(path, &file));
        written.and_then(|()| if is_new { sync_directory(dir) } else { Ok(()) }).is_ok()
    });
}

/// Stores any news, once the writers have finished. A look only notes it if something has been stored
/// since the one before, so this takes two.
pub(crate) fn store_last_hearsay(shared: &Shared) {
    store_hearsay(shared);
    store_hearsay(shared);
}

fn decode_own<T: DeserializeOwned>(own: NodeId, file: &[u8]) -> Option<T> {
    let (node, contents) = codec::decode::<(NodeId, T)>(verified(file)?).ok()?;
    (node == own).then_some(contents)
}

/// The file names its node, since a later one may be given the directory.
pub(crate) fn is_staggered(dir: &Path, node: NodeId) -> io::Result<bool> {
    Ok(read_if_found(&dir.join(STAGGERED))?.is_some_and(|name| name == node.0.to_le_bytes()))
}

impl Disk {
    /// The counts that each write of a replica stores. The links must pass them on.
    pub fn sync_counts(&self) -> &Arc<SyncCounts> {
        &self.shared.sync_counts
    }

    /// Fills in [`Recovered::unchecked_counts`]. A start without evidence stores its own, before any
    /// replica can gain evidence. So if a crash tears the file, the next start writes it again.
    pub fn begin_sync_check(&self, recovered: &mut Recovered) -> io::Result<()> {
        let dir = &self.shared.config.dir;
        if !recovered.has_evidence() {
            let body = codec::encode(&(self.node(), &recovered.sync_clock.counts));
            write_durably(&dir.join(UNCHECKED), &checksummed(&body))?;
            sync_directory(dir)?;
        }
        recovered.unchecked_counts = self.unchecked_counts(recovered)?;
        Ok(())
    }

    fn unchecked_counts(&self, recovered: &Recovered) -> io::Result<Option<BTreeMap<NodeId, u64>>> {
        Ok(read_if_found(&self.shared.config.dir.join(UNCHECKED))?.map(|bytes| {
            // The present counts stand in for a damaged file's, or an earlier node's.
            decode_own(self.node(), &bytes).unwrap_or_else(|| recovered.sync_clock.counts.clone())
        }))
    }

    /// Fills in [`Recovered::verified_counts`], and keeps them for the next start if any replica must wait.
    pub fn keep_verified_counts(&self, recovered: &mut Recovered) -> io::Result<()> {
        let dir = &self.shared.config.dir;
        let path = dir.join(VERIFIED);
        let file = read_if_found(&path)?;
        let kept =
            file.as_ref().and_then(|bytes| decode_own(self.node(), bytes)).unwrap_or_default();
        recovered.verified_counts = VerifiedCounts::new(self.node(), recovered, &kept);
        if !recovered.has_evidence() {
            let body = codec::encode(&(self.node(), &recovered.verified_counts.by_group));
            let draft = path.with_extension("draft");
            write_durably(&draft, &checksummed(&body))?;
            fs::rename(draft, path)?;
        } else if file.is_some() {
            fs::remove_file(path)?;
        } else {
            return Ok(());
        }
        sync_directory(dir)
    }

    /// Whether an earlier start held these very files back, so that no replica has written since. Ask
    /// before [`Disk::begin_sync_check`].
    pub fn was_held_back(&self, recovered: &Recovered) -> io::Result<bool> {
        let unchecked = self.unchecked_counts(recovered)?;
        Ok(recovered.is_staggered || unchecked.as_ref() == Some(&recovered.sync_clock.counts))
    }

    /// Erases [`Recovered::unchecked_counts`] for later starts.
    pub fn end_sync_check(&self) -> io::Result<()> {
        if_found(fs::remove_file(self.shared.config.dir.join(UNCHECKED))).map(drop)
    }

    /// Erases both the open question and the verdict, on an operator's word.
    pub fn accept_partial_transactions(&self) -> io::Result<()> {
        self.end_sync_check()?;
        self.set_staggered(false)
    }

    /// Sets [`Recovered::is_staggered`] for later starts.
    pub fn set_staggered(&self, is_staggered: bool) -> io::Result<()> {
        let dir = &self.shared.config.dir;
        match is_staggered {
            true => write_durably(&dir.join(STAGGERED), &self.node().0.to_le_bytes())?,
            false => _ = if_found(fs::remove_file(dir.join(STAGGERED)))?,
        }
        sync_directory(dir)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: NodeId = NodeId(7);

    fn hearsay(nodes: u64) -> Vec<u8> {
        let counts: Vec<_> = (0..nodes).map(|n| (NodeId((1 << 47) + n), 1_u64 << 62)).collect();
        checksummed(&codec::encode(&(OWN, counts, [u64::MAX; 2])))
    }

    #[test]
    fn hearsay_outlasts_padding_and_then_neither_gains_nor_gives_up_a_block() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(HEARSAY[0]);
        let is_read_back = |written: &[u8]| {
            let file = fs::read(&path).unwrap();
            assert_eq!(file.len() as u64, HEARSAY_BYTES);
            let (_, heard) = codec::decode::<(NodeId, _)>(verified(written).unwrap()).unwrap();
            decode_hearsay(OWN, &file) == Some(heard)
        };
        overwrite_durably(&path, &hearsay(3)).unwrap();
        lengthen_durably(&path, HEARSAY_BYTES).unwrap();
        assert!(is_read_back(&hearsay(3)));
        for written in [2000, 2].map(hearsay) {
            overwrite_durably(&path, &written).unwrap();
            assert!(is_read_back(&written));
        }
    }

    #[test]
    fn padding_and_torn_writes_are_no_hearsay() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(HEARSAY[0]);
        lengthen_durably(&path, HEARSAY_BYTES).unwrap();
        let whole = hearsay(3);
        for written in 0..whole.len() {
            overwrite_durably(&path, &whole[..written]).unwrap();
            assert_eq!(decode_hearsay(OWN, &fs::read(&path).unwrap()), None);
        }
    }
}
