//! What a group does about full disks.
//!
//! A disk says that it is full while it still has a reserve. Its replicas go on following while
//! most of that is unused, so disks that fill together stay in step and all get the deletes that
//! cure them. Beyond that, a replica takes entries only if its group cannot commit without it.
//!
//! Deletes take space before they free any. So a disk that has logged as many as it can afford says that it is
//! *reclaiming*, and its leader holds further ones back. A leader waits only so long for a follower that it
//! can do without, and then leaves that one behind.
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
    /// It should be given no more deletes until it has freed what earlier ones deleted.
    pub is_reclaiming: bool,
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
            _ if self.is_reclaiming => Health::Reclaiming,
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

/// Whether deletes must wait for a follower's disk.
#[cold]
pub(crate) fn awaits_reclaiming_follower(ctx: &Context, leadership: &Leadership) -> bool {
    let is_worth_waiting_for = |peer: &Peer| {
        let is_recent = |since| ctx.age - since <= ctx.tuning.catch_up_timeout;
        peer.caught_up && peer.reclaiming_since.is_some_and(is_recent)
    };
    leadership.peers.iter().any(is_worth_waiting_for)
        || needs_follower(ctx, leadership, |peer| peer.reclaiming_since.is_some())
}

/// Whether deletes go on although this follower is reclaiming, so that it must not spend its reserve on them.
fn is_passed_by_deletes(ctx: &Context, leadership: &Leadership, follower: ReplicaId) -> bool {
    leadership.peer(follower).is_some_and(|peer| peer.reclaiming_since.is_some())
        && !awaits_reclaiming_follower(ctx, leadership)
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

/// Whether the follower lags or is about to, and a quorum commits without it. A follower whose log has stopped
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
    !leadership.is_stalled()
        && (!is_current(follower) || is_passed_by_deletes(ctx, leadership, follower))
        && ctx.is_quorum_with(|id| id != follower && is_current(id))
}
