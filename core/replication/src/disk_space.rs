//! What a group does about full disks.
//!
//! A disk says that it is full while it still has a reserve. Its replicas go on following while
//! most of that is unused, so disks that fill together stay in step and all get the deletes that
//! cure them. Beyond that, a replica takes entries only if its group cannot commit without it.
//!
//! A replica that has been left behind never sees later deletes, so it could stay full for ever.
//! Instead it replaces its rows with a snapshot, once the leader's rows are smaller than its own.

use tallyport_model::{ReplicaId, replication::Health};

use crate::{
    context::Context,
    leader::{Leadership, peer::Peer},
    quorum,
};

/// A snapshot must be smaller by this fraction to be worth copying to a full disk.
const WORTHWHILE_DIVISOR: u64 = 16;

/// What the owner has said of this replica's disk.
#[derive(Default)]
pub(crate) struct DiskSpace {
    pub is_full: bool,
    /// Most of the reserve is unused.
    pub has_spare_reserve: bool,
    /// About how many bytes this replica's rows take.
    pub stored_bytes: u64,
}

impl DiskSpace {
    /// Whether this follower has the space to log entries from a leader that says this of itself.
    pub fn has_room_for_entries(&self, leader: Health) -> bool {
        !self.is_full || self.has_spare_reserve || leader == Health::Full
    }

    /// Whether a snapshot of this size would leave a full disk with more space than it has.
    pub fn would_gain_from(&self, snapshot_bytes: Option<u64>) -> bool {
        let worthwhile = self.stored_bytes - self.stored_bytes / WORTHWHILE_DIVISOR;
        self.is_full && snapshot_bytes.is_some_and(|bytes| bytes < worthwhile)
    }
}

/// Whether a quorum cannot do without a follower whose disk is full.
pub(crate) fn needs_full_follower(ctx: &Context, leadership: &Leadership) -> bool {
    let is_full = |peer: &Peer| peer.health == Health::Full;
    let is_useless =
        |peer: &Peer| is_full(peer) || ctx.age - peer.heard_at > ctx.min_election_timeout();
    leadership.peers.iter().any(|peer| is_full(peer) && peer.is_responsive)
        && !quorum::is_quorum(&ctx.membership, |id| !leadership.peer(id).is_some_and(is_useless))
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
