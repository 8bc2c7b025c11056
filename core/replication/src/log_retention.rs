//! How much of the log a replica keeps when its disk would like some of it discarded.
//!
//! A follower that needs discarded entries must take a snapshot, and cannot help to commit until
//! it has. So a leader keeps the entries that a live follower lacks. The other followers keep them
//! too, because if the leader dies, one of them and the lagging follower are the only majority left.
//!
//! None of this bears on safety, and a disk that is short of space overrides it.

use tallyport_model::{disk::LogPressure, replication::Body};

use crate::{
    context::Context,
    leader::{Leadership, peer::Peer},
    raft::Progress,
};

#[derive(Default)]
pub(crate) struct LogRetention {
    /// The index through which the disk would like the log discarded.
    requested: u64,
    pressure: LogPressure,
    /// The leader's last word on where the entries that a member may lack begin. A replica that
    /// has heard from no leader since it started supposes that all of them are needed.
    needed_after: u64,
}

impl LogRetention {
    pub fn request_trim(&mut self, through: u64, pressure: LogPressure) {
        (self.requested, self.pressure) = (through, pressure);
    }

    pub fn requested(&self) -> u64 {
        self.requested
    }

    /// What a leader tells its followers.
    pub fn needed_after(&self) -> u64 {
        self.needed_after
    }

    /// Runs once a tick on a leader. Anyone may come to lack what is not yet committed.
    pub fn update(&mut self, ctx: &Context, leadership: &Leadership) {
        self.needed_after =
            needed_for_catch_up(ctx, leadership, LogPressure::Low).min(ctx.committed());
    }

    /// Takes a leader's word from a message of this term or a later one.
    #[inline]
    pub fn note_message(&mut self, ctx: &Context, term: u64, body: &Body) {
        if let Body::Append { needed_after, .. } | Body::Heartbeat { needed_after, .. } = *body
            && term >= ctx.raft.term
        {
            self.note_needed_after(needed_after);
        }
    }

    #[inline]
    pub fn note_needed_after(&mut self, index: u64) {
        self.needed_after = index;
    }

    /// The index through which the disk wants the log discarded and no member is to be waited for.
    pub fn may_discard(
        &self,
        ctx: &Context,
        leadership: Option<&Leadership>,
        is_disk_full: bool,
    ) -> u64 {
        let needed_after = match (leadership, self.pressure) {
            _ if is_disk_full => u64::MAX,
            (_, LogPressure::Critical) | (None, LogPressure::High) => u64::MAX,
            // mutant: follower_retains_log
            (None, LogPressure::Low) => self.needed_after,
            (Some(leadership), pressure) => needed_for_catch_up(ctx, leadership, pressure),
        };
        self.requested.min(needed_after)
    }
}

/// The index after which the log is needed by the followers that are making progress, if any are.
fn needed_for_catch_up(ctx: &Context, leadership: &Leadership, pressure: LogPressure) -> u64 {
    let start = ctx.log().start().index;
    let need = |(peer, log): (&Peer, &Progress)| match peer.snapshot.index() {
        Some(index) => index,
        // A new leader has yet to learn where this follower's log ends, so it may need any entry.
        // mutant: new_leader_retains_log
        None if log.matched == 0 && log.next_index > start => start,
        None => log.matched,
    };
    let followers = leadership.followers(ctx);
    let needs = followers.filter(|(peer, _)| peer.is_catching_up(ctx, pressure)).map(need);
    needs.filter(|&index| index >= start).min().unwrap_or(u64::MAX)
}
