//! What a group does about full disks.
//!
//! A disk says that it is full while it still has a reserve. Its replicas go on following while
//! most of that is unused, so disks that fill together stay in step and all get the deletes that
//! cure them. Beyond that, a replica takes entries only if its group cannot commit without it.
//!
//! A replica that has been left behind never sees later deletes, so it could stay full for ever.
//! Instead it replaces its rows with a snapshot, once the leader's rows are smaller than its own.

use tallyport_model::{ReplicaId, replication::Health};

use crate::{Group, leader::Peer, membership};

/// A snapshot must be smaller by this fraction to be worth copying to a full disk.
const WORTHWHILE_DIVISOR: u64 = 16;
/// After this many heartbeats without a commit, every follower is needed.
const STALLED_BEATS: u32 = 3;

impl Group {
    pub fn set_disk_full(&mut self, full: bool) {
        self.disk_full = full;
    }

    pub fn set_spare_reserve(&mut self, spare: bool) {
        self.has_spare_reserve = spare;
    }

    pub fn set_stored_bytes(&mut self, bytes: u64) {
        self.stored_bytes = bytes;
    }

    /// Whether new data should be refused for want of space: here, or on a follower that a majority
    /// cannot do without.
    pub fn is_full(&self) -> bool {
        self.disk_full
            || self.lead.as_ref().is_some_and(|lead| {
                let is_full = |peer: &Peer| peer.health == Health::Full;
                let timeout = self.tuning.tick * self.tuning.election_ticks.start as u32;
                let is_useless = |peer: &Peer| is_full(peer) || self.age - peer.heard_at > timeout;
                lead.peers.iter().any(|peer| is_full(peer) && peer.answers)
                    && !membership::is_quorum(&self.membership, |id| {
                        !lead.peer(id).is_some_and(is_useless)
                    })
            })
    }

    /// Whether this follower has the space to log entries from a leader that says this of itself.
    pub(crate) fn has_space_for_entries(&self, leader: Health) -> bool {
        !self.disk_full || self.has_spare_reserve || leader == Health::Full
    }

    /// Whether we lead, the follower lags, and a majority commits without it. A follower whose log
    /// has stopped looks up to date for as long as nothing commits, so that is checked too.
    pub(crate) fn can_leave_behind(&self, follower: ReplicaId) -> bool {
        let is_current = |id| {
            let peer = self.peers().find(|(peer, _)| peer.id == id);
            peer.is_some_and(|(peer, progress)| {
                peer.caught_up || peer.answers && progress.matched >= self.committed()
            })
        };
        self.lead.as_ref().is_some_and(|lead| lead.beats_without_commit < STALLED_BEATS)
            && !is_current(follower)
            && membership::is_quorum(&self.membership, |id| id == self.replica || is_current(id))
    }

    /// Whether a snapshot of this size would leave a full disk with more space than it has.
    pub(crate) fn would_free_space(&self, snapshot_bytes: Option<u64>) -> bool {
        let worthwhile = self.stored_bytes - self.stored_bytes / WORTHWHILE_DIVISOR;
        self.disk_full && snapshot_bytes.is_some_and(|bytes| bytes < worthwhile)
    }
}
