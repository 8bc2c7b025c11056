//! Whether the writes that other nodes have heard of show that this disk has been rolled back.
//!
//! Every frame tells a node the highest of its own [counts](SyncCounts) that the sender knows, before its
//! messages are delivered. So a replica never counts a witness's answer without knowing what that witness
//! has heard. No crash loses a write that was announced, so none of this delays a plain restart.

use std::sync::Arc;

use tallyport_model::{
    disk::Recovered,
    placement::ShardMap,
    replication::{Body, Credibility},
    sync_clock::{LostWrite, SyncCounts},
};
use tallyport_replication::Group;

/// Among this many nodes, each is a voter of every group.
const ALL_ARE_WITNESSES: usize = 3;

pub(super) struct LostWrites {
    counts: Arc<SyncCounts>,
    /// The last run ended before all of its replicas were verified.
    was_unverified: bool,
    /// An operator has taken the disk as it is.
    is_accepted: bool,
    /// Some node may have heard of writes to a group of which it is no witness.
    has_bystanders: bool,
    /// The shard map judges the disk at this start, by its record of the node's runs.
    pub is_run_witnessed: bool,
}

impl LostWrites {
    pub fn new(disk: &Recovered) -> LostWrites {
        let mut records = disk.replicas.iter().map(|it| &it.record.verification);
        LostWrites {
            counts: disk.sync_counts.clone(),
            was_unverified: records.any(|it| it.evidence.is_none()),
            is_accepted: disk.is_accepted,
            has_bystanders: false,
            is_run_witnessed: false,
        }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        let mut present = map.members.values().filter(|member| !member.role.is_gone());
        self.has_bystanders = present.nth(ALL_ARE_WITNESSES).is_some();
    }

    /// Tells a replica of any loss, before it takes this message.
    pub fn warn(&self, raft: &mut Group, message: &Body) {
        let is_from_current_disk = match message {
            Body::RecoveryResponse { state, .. } => state.credibility == Credibility::Current,
            Body::RecoveryRequest { .. } => false,
            _ => return,
        };
        // A witness that has rebooted compares the disks itself, and holds back if both others have lost
        // writes. So three nodes get over a power cut with one old disk. Nor is a loss recorded then,
        // since the whole cluster may have been restored, and an operator may yet accept that.
        if (is_from_current_disk || self.has_bystanders) && self.is_any_lost() {
            raft.note_lost_write(is_from_current_disk);
        }
    }

    fn is_any_lost(&self) -> bool {
        let has_lost = |write| self.counts.has_heard_of(write);
        // The map knows which later runs took part in a shard. One that it refused was an old disk's.
        (has_lost(LostWrite::InLastRun)
            || has_lost(LostWrite::InLaterRun) && !self.is_run_witnessed
            || has_lost(LostWrite::BeforeLastRun) && self.was_unverified)
            && !self.is_accepted
    }
}
