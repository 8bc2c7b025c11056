//! How much of its log a replica keeps in memory, and when it stops taking more.
//!
//! Entries are in memory while they wait for the log's disk, for a follower, for their commit and
//! for the engine. The replicas of one worker share a budget for all of that. While it lasts, each
//! keeps its entries until they are applied, since reading them back costs more memory than keeping
//! them. Once it is spent, every replica is *constrained*: it keeps only its even share, and takes
//! no large append until the disk has caught up.

use crate::{apply::Applier, context::Context, limits::memory::LEAST_SHARE, write::LogWriter};

#[derive(Default)]
pub(crate) struct MemoryLimit {
    /// This replica's share of the worker's budget, while it is constrained.
    share: Option<usize>,
}

impl MemoryLimit {
    pub fn constrain(&mut self, share: Option<usize>) {
        self.share = share.map(|share| share.max(LEAST_SHARE));
    }

    pub fn is_constrained(&self) -> bool {
        self.share.is_some()
    }

    pub fn has_room_for(&self, append_bytes: usize) -> bool {
        self.share.is_none_or(|share| append_bytes <= share)
    }

    /// The most that may be on its way to the disk before this replica takes nothing more.
    pub fn backlog_limit(&self, ctx: &Context) -> usize {
        ctx.tuning.backlog_bytes.min(self.share.map_or(usize::MAX, |share| share / 2))
    }

    /// Whether the backlog is within its bound. Entries that wait in the log count too, or a slow
    /// engine would fall behind without limit and fill the disk.
    #[inline]
    pub fn is_keeping_up(&self, ctx: &Context, writer: &LogWriter, applier: &Applier) -> bool {
        let unwritten = ctx.log().fresh_bytes() + writer.unwritten_bytes();
        unwritten + applier.unstored_bytes() < self.backlog_limit(ctx)
            && !(applier.unapplied_bytes() > ctx.tuning.backlog_bytes && applier.is_replaying(ctx))
    }

    /// Keeps in memory only the entries that are yet to be applied, or come after `replicated`.
    #[inline]
    pub fn shorten_tail(&self, ctx: &mut Context, applier: &Applier, replicated: u64) {
        let applied = applier.applied().map_or(u64::MAX, |applied| applied.index);
        let written = ctx.raft.log.persisted;
        let (optional, max_bytes) = match self.share {
            Some(share) => (written, ctx.tuning.tail_bytes.min(share / 2)),
            None if applier.is_replaying(ctx) || !ctx.tuning.keeps_unapplied => {
                (written, ctx.tuning.tail_bytes)
            }
            None => (written.min(applied), ctx.tuning.tail_bytes),
        };
        ctx.raft.log.shorten_tail(applied.min(replicated), optional, max_bytes);
    }
}
