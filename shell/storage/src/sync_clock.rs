//! The files that record an open question about the node's [`SyncCounts`], or a verdict against them.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use tallyport_model::{NodeId, codec, disk::Recovered, sync_clock::SyncCounts};

use crate::{
    Disk,
    fs_util::{checksummed, if_found, read_if_found, sync_directory, verified, write_durably},
};

const STAGGERED: &str = "STAGGERED";
const UNCHECKED: &str = "UNCHECKED";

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
            let stored = verified(&bytes).and_then(|body| codec::decode::<(NodeId, _)>(body).ok());
            // The present counts stand in for a damaged file's, or an earlier node's.
            let own = stored.filter(|(node, _)| *node == self.node());
            own.map_or_else(|| recovered.sync_clock.counts.clone(), |(_, counts)| counts)
        }))
    }

    /// Whether an earlier start held these very files back, so that no replica has written since. Ask
    /// before [`Disk::begin_sync_check`].
    pub fn was_held_back(&self, recovered: &Recovered) -> io::Result<bool> {
        let unchecked = self.unchecked_counts(recovered)?;
        Ok(recovered.is_staggered || unchecked.as_ref() == Some(&recovered.sync_clock.counts))
    }

    /// Erases [`Recovered::unchecked_counts`] for later starts.
    pub fn end_sync_check(&self) -> io::Result<()> {
        if_found(std::fs::remove_file(self.shared.config.dir.join(UNCHECKED))).map(drop)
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
            false => _ = if_found(std::fs::remove_file(dir.join(STAGGERED)))?,
        }
        sync_directory(dir)
    }
}
