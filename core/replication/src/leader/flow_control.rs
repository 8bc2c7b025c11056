//! Flow control for appends: how much a leader sends to a follower, and when it sends it again.
//!
//! Raft's own window counts appends, and this one counts the bytes of the large ones. On a slow link, sending
//! entries again at each heartbeat would repeat a large one faster than the link can carry it. So
//! here no timer ever sends a large entry twice. The leader sends an append without entries, which
//! travels behind the others, and resends only if the follower rejects that.

use std::collections::VecDeque;

use tallyport_model::{ReplicaId, coverage, disk::Entry};

use crate::{context::Context, limits::flow_control::LARGE_APPEND_DIVISOR};

/// The large appends that one follower has not yet accepted.
#[derive(Default)]
pub(crate) struct AppendWindow {
    /// The last index and the bytes of each, the oldest first.
    unaccepted: VecDeque<(u64, usize)>,
}

impl AppendWindow {
    /// Accounts for a large append that is about to be sent.
    pub fn occupy(&mut self, ctx: &mut Context, follower: ReplicaId, append: (u64, usize)) {
        self.unaccepted.push_back(append);
        self.resize(ctx, follower);
    }

    /// Frees the room that the large appends through `index` had taken.
    #[inline]
    pub fn release(&mut self, ctx: &mut Context, follower: ReplicaId, index: u64) {
        if !self.unaccepted.is_empty() {
            self.unaccepted.retain(|&(last, _)| last > index);
            self.resize(ctx, follower);
        }
    }

    fn resize(&self, ctx: &mut Context, follower: ReplicaId) {
        let bytes: usize = self.unaccepted.iter().map(|(_, bytes)| bytes).sum();
        // mutant: bytes_in_flight
        let is_full = bytes >= ctx.tuning.bytes_in_flight;
        let appends = if is_full { 1 } else { ctx.tuning.appends_in_flight };
        if let Some(progress) = ctx.raft.progress_mut(follower) {
            progress.window = appends;
        }
    }
}

/// Examines an append that is about to be sent, and empties it if it is a large probe. For any other
/// large append, returns the last index and the bytes with which it must occupy the window.
#[inline]
pub(crate) fn screen_append(
    ctx: &Context,
    follower: ReplicaId,
    entries: &mut Vec<Entry>,
) -> Option<(u64, usize)> {
    let bytes: usize = entries.iter().map(|entry| entry.body.len()).sum();
    if !is_large(ctx, bytes) {
        return None;
    }
    if is_probing(ctx, follower) {
        coverage::reached("replication: a probe leaves out its large entries");
        // mutant: empty_probe
        entries.clear();
    }
    Some((entries.last()?.position.index, bytes))
}

/// Smaller appends are bounded well enough by their number.
#[inline]
pub(crate) fn is_large(ctx: &Context, bytes: usize) -> bool {
    bytes > ctx.tuning.bytes_in_flight / LARGE_APPEND_DIVISOR
}

/// Whether the leader is still looking for the place at which `follower`'s log matches ours.
pub(crate) fn is_probing(ctx: &Context, follower: ReplicaId) -> bool {
    ctx.progress(follower).is_some_and(|progress| progress.is_probing())
}
