//! The running node's [`SyncClock`], which its links and its log's thread share, and the files that
//! record an open question about it, or a verdict against it.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

#[cfg(doc)]
use tallyport_model::sync_clock::SyncClock;
use tallyport_model::{NodeId, codec, disk::Recovered, placement::ShardMap};

use crate::{
    Disk,
    fs_util::{checksummed, if_found, read_if_found, sync_directory, verified, write_durably},
};

const STAGGERED: &str = "STAGGERED";
const UNCHECKED: &str = "UNCHECKED";
/// Each count costs a little in every packet and every write. So in a larger cluster than this, a node
/// keeps only those of the nodes with which it shares a group.
const MAX_FULL_CLOCK: usize = 64;

/// The highest known count of each node's synced writes, each in a slot that it keeps for the whole run.
///
/// A count is raised before any message that depends on it is handed to another thread, so the
/// hand-over orders the two.
pub struct SyncCounts {
    nodes: [OnceLock<NodeId>; SyncCounts::SLOTS],
    counts: [AtomicU64; SyncCounts::SLOTS],
    is_forgotten: [AtomicBool; SyncCounts::SLOTS],
}

impl SyncCounts {
    /// A slot's number fits in a byte.
    const SLOTS: usize = 1 << u8::BITS;
    /// The slot of the disk's own node.
    pub(crate) const OWN: u8 = 0;

    /// The counts of `node`, whose disk holds `stored`.
    pub fn new(node: NodeId, stored: impl IntoIterator<Item = (NodeId, u64)>) -> SyncCounts {
        let counts = SyncCounts {
            nodes: std::array::from_fn(|_| OnceLock::new()),
            counts: std::array::from_fn(|_| AtomicU64::new(0)),
            is_forgotten: std::array::from_fn(|_| AtomicBool::new(false)),
        };
        for (node, count) in std::iter::once((node, 0)).chain(stored) {
            counts.add(node).into_iter().for_each(|slot| counts.raise(slot, count));
        }
        counts
    }

    fn add(&self, node: NodeId) -> Option<u8> {
        self.nodes.iter().position(|slot| *slot.get_or_init(|| node) == node)?.try_into().ok()
    }

    fn slots(&self) -> impl Iterator<Item = (u8, NodeId)> {
        (0..=u8::MAX).zip(self.nodes.iter().map_while(|slot| slot.get().copied()))
    }

    /// Keeps the counts of this map's members, and forgets those of nodes that have left.
    pub fn track(&self, map: &ShardMap, node: NodeId) {
        let tracked: BTreeSet<_> = match map.members.len() <= MAX_FULL_CLOCK {
            true => map.members.keys().copied().collect(),
            false => map.replicas_on(node).flat_map(|(group, _)| map.nodes_of(group)).collect(),
        };
        tracked.iter().for_each(|&member| _ = self.add(member));
        for (slot, node) in self.slots().filter(|&(slot, _)| slot != SyncCounts::OWN) {
            self.is_forgotten[usize::from(slot)].store(!tracked.contains(&node), Relaxed);
        }
    }

    /// The slot of a node whose count is kept.
    pub fn slot_of(&self, node: NodeId) -> Option<u8> {
        self.slots().find(|&(_, it)| it == node).map(|(slot, _)| slot)
    }

    /// Learns of a count. Most are known already, and then the cache line stays shared.
    pub fn raise(&self, slot: u8, count: u64) {
        if count > self.get(slot) {
            self.counts[usize::from(slot)].fetch_max(count, Relaxed);
        }
    }

    pub(crate) fn get(&self, slot: u8) -> u64 {
        self.counts[usize::from(slot)].load(Relaxed)
    }

    /// Each known count, after its slot and its node.
    pub fn iter(&self) -> impl Iterator<Item = (u8, NodeId, u64)> {
        let kept =
            self.slots().filter(|&(slot, _)| !self.is_forgotten[usize::from(slot)].load(Relaxed));
        kept.map(|(slot, node)| (slot, node, self.get(slot))).filter(|&(.., count)| count > 0)
    }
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
        recovered.unchecked_counts = read_if_found(&dir.join(UNCHECKED))?.map(|bytes| {
            let stored = verified(&bytes).and_then(|body| codec::decode::<(NodeId, _)>(body).ok());
            // The present counts stand in for a damaged file's, or an earlier node's.
            let own = stored.filter(|(node, _)| *node == self.node());
            own.map_or_else(|| recovered.sync_clock.counts.clone(), |(_, counts)| counts)
        });
        Ok(())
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
