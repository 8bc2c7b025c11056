//! What a group does about full disks.
//!
//! A disk says that it is full while it still has a reserve. Its replicas go on following while
//! most of that is unused, so disks that fill together stay in step and all get the deletes that
//! cure them. Beyond that, a replica takes entries only if its group cannot commit without it.
//!
//! A replica that has been left behind never sees later deletes, so it could stay full for ever.
//! Instead it replaces its rows with a snapshot, once the leader's rows are smaller than its own.
//! The copy may use the spare part of the reserve and no more, so the replica keeps its rows unless
//! the exchange would leave the disk with that much. With them it can still make up a majority.

use tallyport_model::{Instant, ReplicaId, disk::Membership, replication::Health};

use crate::{
    context::Context,
    leader::{Leadership, peer::Peer},
    limits::disk_space::{SHORTFALL_MARGIN, WORTHWHILE_DIVISOR},
    quorum,
};

/// What the owner has said of this replica's disk.
#[derive(Default)]
pub(crate) struct DiskSpace {
    pub is_full: bool,
    /// Most of the reserve is unused.
    pub has_spare_reserve: bool,
    /// The bytes that the disk must gain for that to be so. It is measured only now and then.
    pub shortfall: u64,
    /// About how many bytes this replica's rows take.
    pub stored_bytes: u64,
    /// Since when the log has been written faster than it can be trimmed.
    pub backlog_since: Option<Instant>,
    /// Until when the disk counts as taking a bulk load.
    pub bulk_until: Instant,
}

impl DiskSpace {
    /// What a follower says of its full disk.
    pub fn health_if_full(&self) -> Health {
        match self.has_spare_reserve {
            true => Health::FullWithReserve,
            false => Health::Full,
        }
    }

    /// Whether this follower has the space to log entries from a leader that says this of itself.
    pub fn has_room_for_entries(&self, leader: Health) -> bool {
        !self.is_full || self.has_spare_reserve || leader == Health::Full
    }

    /// Whether this replica has the space to fetch a snapshot's rows. A learner gets none of the
    /// reserve, since the planner can put it elsewhere. The `membership` is that snapshot's, since a replica
    /// without rows has no other way to hear of its promotion.
    pub fn has_room_for_rows(&self, ctx: &Context, membership: &Membership) -> bool {
        let is_voter = quorum::voters(membership).any(|voter| voter == ctx.replica);
        !self.is_full || self.has_spare_reserve && is_voter
    }

    /// Whether a snapshot of this size would leave a full disk with more space than it has, and with
    /// enough to fetch all of it.
    pub fn would_gain_from(&self, snapshot_bytes: Option<u64>) -> bool {
        let worthwhile = self.stored_bytes - self.stored_bytes / WORTHWHILE_DIVISOR;
        let is_measured = self.has_spare_reserve || self.shortfall > 0;
        let limit = worthwhile.saturating_sub(self.shortfall.saturating_mul(SHORTFALL_MARGIN));
        // mutant: wipe_only_for_smaller
        self.is_full && is_measured && snapshot_bytes.is_some_and(|bytes| bytes < limit)
    }
}

/// Whether a quorum cannot do without a follower whose disk is full.
#[inline]
pub(crate) fn needs_full_follower(ctx: &Context, leadership: &Leadership) -> bool {
    needs_follower(ctx, leadership, |peer| peer.health == Health::Full)
}

/// Whether a quorum cannot do without a full follower that has not said that its reserve is spare.
#[inline]
pub(crate) fn needs_short_follower(ctx: &Context, leadership: &Leadership) -> bool {
    needs_follower(ctx, leadership, |peer| peer.health == Health::Full && !peer.has_spare_reserve)
}

#[inline]
fn needs_follower(ctx: &Context, leadership: &Leadership, is_full: impl Fn(&Peer) -> bool) -> bool {
    leadership.peers.iter().any(|peer| is_full(peer) && peer.is_responsive)
        && !is_quorum_without(ctx, leadership, is_full)
}

#[cold]
fn is_quorum_without(
    ctx: &Context,
    leadership: &Leadership,
    is_full: impl Fn(&Peer) -> bool,
) -> bool {
    // One without rows answers, but takes no entries.
    let is_useless = |peer: &Peer| {
        is_full(peer)
            // mutant: empty_is_no_help
            || peer.health == Health::Empty
            || ctx.age - peer.heard_at > ctx.min_election_timeout()
    };
    quorum::is_quorum(&ctx.membership, |id| !leadership.peer(id).is_some_and(is_useless))
}

/// Whether the follower lags, and a quorum commits without it. A follower whose log has stopped
/// looks up to date for as long as nothing commits, so that is checked too.
pub(crate) fn can_leave_behind(
    ctx: &Context,
    leadership: &Leadership,
    follower: ReplicaId,
) -> bool {
    let is_current = |id| {
        let peer = leadership.followers(ctx).find(|(peer, _)| peer.id == id);
        peer.is_some_and(|(peer, progress)| {
            peer.caught_up || peer.is_responsive && progress.matched >= ctx.committed()
        })
    };
    !leadership.is_stalled() && !is_current(follower) && ctx.is_quorum_with(is_current)
}
