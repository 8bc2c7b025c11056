//! What a data directory says of the last run of its node, and of how that ended.
//!
//! The shell keeps this beside the log. It is replaced as a run begins, and sealed after its last write.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{NodeId, placement::DiskDoubt};

/// The last start of a node as a member of its cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRun {
    /// Rises with each start. The node tells it to every peer that it greets.
    pub number: u64,
    /// The [`Evidence::id`](crate::disk::Evidence::id) under which it ran.
    pub evidence: u64,
    /// The number of the latest run of each peer that is known to have greeted this node.
    pub heard: BTreeMap<NodeId, u64>,
    /// Only if it stopped cleanly, and the log has not been written since.
    pub seal: Option<Seal>,
}

/// Shows that a disk holds all that its last run ever acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The disk's count of synced writes when it was closed.
    pub sync_seq: u64,
    /// What the node got in return for its evidence, if its machine was shutting down.
    pub ticket: Option<RebootTicket>,
}

/// A peer's promise to let one start of a node take part on its seal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebootTicket {
    /// The peer, which keeps the ticket only in its memory.
    pub holder: NodeId,
    /// Random.
    pub id: u64,
}

impl LastRun {
    /// What a disk that opens at `sync_seq` may say. Its seal counts only if nothing came after it.
    pub fn found_at(self, sync_seq: u64) -> LastRun {
        // mutant: seal_outlives_write
        LastRun { seal: self.seal.filter(|seal| seal.sync_seq == sync_seq), ..self }
    }

    /// The run that follows `last`. If that has been lost, the count of writes keeps the numbers rising.
    pub fn after(last: Option<&LastRun>, sync_seq: u64, evidence: u64) -> LastRun {
        let number = last.map_or(0, |last| last.number).max(sync_seq) + 1;
        let heard = last.map(|last| last.heard.clone()).unwrap_or_default();
        LastRun { number, evidence, heard, seal: None }
    }
}

/// What a process leaves in its node's record for its successor.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartNotes {
    /// An operator's word for the disk, while it stands.
    pub word: Option<StoredWord>,
}

/// What `tallyport trust-disk` has said of a disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredWord {
    /// The word holds only under this evidence, since any copy of the disk has it too.
    pub evidence: u64,
    /// What spoke against the disk when the word was given.
    pub despite: Option<DiskDoubt>,
    /// Who gave it.
    pub user: String,
    /// The members that had been fenced by then, and so not because of it.
    pub fenced_earlier: Vec<NodeId>,
}

/// What one member's files can show about the moment at which they were copied.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// `None` if the files last ran under a release that kept no such record.
    pub last_run: Option<LastRun>,
    /// Their machine remembers that the node has written nothing since.
    pub is_latest: bool,
    /// They were put back or copied before, and their shards had yet to confirm them.
    pub is_unconfirmed: bool,
}
