//! Whether the writes that other nodes have heard of show that this disk has been rolled back.
//!
//! Every frame tells a node the highest of its own [counts](SyncCounts) that the sender knows, before its
//! messages are delivered. So a replica never counts a witness's answer without knowing what that witness
//! has heard. No crash loses a write that was announced, so none of this delays a plain restart.

use std::sync::Arc;

use tallyport_model::{
    GroupId,
    disk::Recovered,
    placement::{Role, ShardMap},
    replication::{Body, Credibility},
    sync_clock::{LostWrite, SyncCounts, VerifiedCounts},
};
use tallyport_replication::Group;

use crate::limits::lost_writes::ALL_ARE_WITNESSES;

pub(super) struct LostWrites {
    counts: Arc<SyncCounts>,
    verified: VerifiedCounts,
    /// An operator has taken the disk as it is.
    is_accepted: bool,
    /// Some node may have heard of writes to a group of which it is no witness.
    has_bystanders: bool,
    /// The shard map judges the disk at this start, by its record of the node's runs.
    pub is_run_witnessed: bool,
}

impl LostWrites {
    pub fn new(disk: &Recovered) -> LostWrites {
        LostWrites {
            counts: disk.sync_counts.clone(),
            verified: disk.verified_counts.clone(),
            is_accepted: disk.is_accepted,
            has_bystanders: false,
            is_run_witnessed: false,
        }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        // A member that has been replaced has no disk any more, and so has heard of nothing.
        let roles = map.members.values().map(|member| member.role);
        let mut present = roles.filter(|role| matches!(role, Role::Active | Role::Leaving));
        // mutant: bystanders_ignored
        self.has_bystanders = present.nth(ALL_ARE_WITNESSES).is_some();
    }

    /// Tells a replica of any loss, before it takes this message.
    #[inline]
    pub fn warn(&self, group: GroupId, raft: &mut Group, message: &Body) {
        let is_from_current_disk = match message {
            Body::RecoveryResponse { state, .. } => state.credibility == Credibility::Current,
            Body::RecoveryRequest { .. } => false,
            _ => return,
        };
        // mutant: lost_write_still_witness
        if self.is_any_lost(group) {
            raft.note_lost_write(is_from_current_disk, self.has_bystanders);
        }
    }

    #[cold]
    fn is_any_lost(&self, group: GroupId) -> bool {
        let has_lost = |write| self.counts.latest_heard(write) > self.verified.of(group);
        // The map knows which later runs took part in a shard. One that it refused was an old disk's.
        (has_lost(LostWrite::UpToLastRun)
            || has_lost(LostWrite::InLaterRun) && !self.is_run_witnessed)
            // mutant: lost_writes_unheeded
            && !self.is_accepted
    }
}
