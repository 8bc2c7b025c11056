//! How much of its log a replica keeps in memory, and when it stops taking more.
//!
//! Entries are in memory while they wait for the log's disk, for a follower, for their commit and
//! for the engine. The replicas of one worker share a budget for all of that. While it lasts, each
//! keeps its entries until they are applied, since reading them back costs more memory than keeping
//! them. Once it is spent, every replica is *constrained*: it keeps only its even share, and takes
//! no large append until the disk has caught up.

use crate::{Group, Tuning};

/// A constrained replica still takes appends of this size, so that bulk writes to other shards do
/// not hold up its own small ones.
const LEAST_SHARE: usize = 64 << 10;

impl Group {
    /// Keeps the entries held in memory within about `bytes`, and within what `most` allows.
    pub fn set_memory(&mut self, bytes: usize, most: &Tuning) {
        self.tuning.tail_bytes = most.tail_bytes.min(bytes / 4);
        self.tuning.backlog_bytes = most.backlog_bytes.min(bytes - bytes / 4);
        // A follower that has stopped reading leaves this much in the queue of its link.
        self.tuning.bytes_in_flight = most.bytes_in_flight.min(bytes / 2);
    }

    /// Gives this replica's even share while the worker's budget is spent, and otherwise `None`.
    pub fn constrain(&mut self, share: Option<usize>) {
        self.memory_share = share.map(|share| share.max(LEAST_SHARE));
    }

    /// The bytes of entries in memory, and of those being read back.
    pub fn memory(&self) -> usize {
        let unstable = self.raft.raft_log.unstable.entries_size;
        unstable
            + self.log().tail_bytes()
            + self.applier.unstored_bytes
            + self.applier.fetching_bytes()
    }

    /// The most that may be on its way to the disk before this replica takes nothing more.
    pub(crate) fn backlog_limit(&self) -> usize {
        self.tuning.backlog_bytes.min(self.memory_share.map_or(usize::MAX, |share| share / 2))
    }

    /// Whether the entries on their way to this replica's disk are within their bound. Those that
    /// wait in the log count too, or a slow engine would fall behind without limit and fill the disk.
    pub fn is_keeping_up(&self) -> bool {
        let unwritten = self.raft.raft_log.unstable.entries_size + self.writer.unwritten_bytes;
        unwritten + self.applier.unstored_bytes < self.backlog_limit()
            && !(self.applier.unapplied_bytes > self.tuning.backlog_bytes && self.is_replaying())
    }

    /// Whether the next entry to apply is committed, and only on disk.
    fn is_replaying(&self) -> bool {
        let on_disk = self.committed().min(self.log().tail_start() - 1);
        self.applier.applied.is_some_and(|applied| applied.index < on_disk)
    }

    pub(crate) fn has_memory_for(&self, append_bytes: usize) -> bool {
        self.memory_share.is_none_or(|share| append_bytes <= share)
    }

    /// Keeps in memory only what is yet to be applied, or sent to a follower that answers.
    pub(crate) fn shorten_tail(&mut self) {
        let applied = self.applier.applied.map_or(u64::MAX, |applied| applied.index);
        let followers = self.peers().filter(|(peer, _)| peer.answers);
        let unneeded = followers.map(|(_, progress)| progress.matched).fold(applied, u64::min);
        let written = self.raft.raft_log.persisted;
        let (optional, max_bytes) = match self.memory_share {
            Some(share) => (written, self.tuning.tail_bytes.min(share / 2)),
            None if self.is_replaying() || !self.tuning.keeps_unapplied => {
                (written, self.tuning.tail_bytes)
            }
            None => (written.min(applied), self.tuning.tail_bytes),
        };
        self.raft.mut_store().shorten_tail(unneeded, optional, max_bytes);
    }
}
