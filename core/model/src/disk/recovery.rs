//! What a node finds on its disk as it starts, how it judges that, and why it stops.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Applied, Cut, Fingerprint, Position, ReplicaRecord};
use crate::{
    ClusterId, GroupId, NodeId,
    last_run::{LastRun, RebootTicket},
    placement::{HistoryId, InheritedShards},
    sync_clock::{SyncClock, SyncCounts},
};

/// What a disk holds when its node starts. All of it is durable.
#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// What [`SaveNode`](super::DiskRequest::SaveNode) last saved.
    pub node: Option<Bytes>,
    /// Every group that has a record. The disk deletes the rows of any that has none.
    pub replicas: Vec<RecoveredReplica>,
    /// A count of the node's synced log writes, itself stored with each of them. It is never below
    /// a `sync_seq` that this disk has reported, unless the disk has been rolled back.
    pub sync_seq: u64,
    /// Whether the disk is as the last process left it.
    pub evidence: Evidence,
    /// Where the files are now.
    pub fingerprint: Fingerprint,
    /// Whether the files can be used.
    pub condition: DiskCondition,
    /// The clusters from whose nodes the directory keeps files in quarantine.
    pub quarantined: Vec<ClusterId>,
    /// `None` if the files are new, or last ran under a release that kept no such record.
    pub last_run: Option<LastRun>,
    /// The machine remembers that the last run ended with the files as they are, here or in another place.
    pub is_latest: bool,
    /// The clock of the log's last write.
    pub sync_clock: SyncClock,
    /// The clock of this run, which goes on from that one.
    pub sync_counts: std::sync::Arc<SyncCounts>,
    /// An operator has taken these files as they are, whatever the other nodes' files hold.
    pub is_accepted: bool,
    /// A run has stopped as [`Stop::Staggered`], and no operator has accepted the files since.
    pub is_staggered: bool,
    /// The sync clock's counts at the last start without evidence, unless the check of those has ended.
    pub unchecked_counts: Option<BTreeMap<NodeId, u64>>,
    /// Which lost writes each replica has made up for.
    pub verified_counts: crate::sync_clock::VerifiedCounts,
}

impl Recovered {
    /// Whether the machine remembers that every replica's files are current.
    pub fn has_evidence(&self) -> bool {
        self.replicas.iter().all(|it| it.record.verification.evidence == Some(self.evidence.id))
    }

    /// The last run, if it stopped cleanly and the machine knows of no later one.
    pub fn sealed_run(&self) -> Option<&LastRun> {
        self.last_run.as_ref().filter(|run| run.seal.is_some() && !self.evidence.is_rolled_back)
    }
}

/// What the node has found out about its files since the process started. Files that are not sound
/// stay where they are until the cluster says that it holds every shard without them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DiskCondition {
    /// No fault has been found.
    #[default]
    Sound,
    /// Some of the files are damaged or old. The replicas that this does not affect go on running,
    /// since they may be the last copies of their shards.
    Damaged,
    /// Nothing in the files can be used. The node runs on a temporary, empty disk, only to
    /// ask the cluster. The fields say whose files they are, as far as that is known.
    Unusable {
        /// The node to which the files belonged.
        node: Option<NodeId>,
        /// That node's cluster.
        cluster: Option<ClusterId>,
    },
}

impl DiskCondition {
    /// The condition in which to start again after a fault that this one could not contain.
    pub fn worse(self, node: Option<NodeId>, cluster: Option<ClusterId>) -> DiskCondition {
        match self {
            DiskCondition::Sound => DiskCondition::Damaged,
            _ => DiskCondition::Unusable { node, cluster },
        }
    }
}

/// Why a node stops. With [`DiskCondition`], this is the state machine that says how it starts again:
///
/// ```text
/// Sound ──OldDisk, Damaged──► Damaged ──OldDisk, Damaged──► Unusable
///   ▲                            │                             │
///   └────────────────────────────┴─────────Replaceable─────────┘
/// ```
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Stop {
    /// Others lead in this node's place, or it has waited long enough: exit.
    Drained,
    /// The same, on a machine that is shutting down: give up the evidence, seal this ticket, and exit.
    Ticketed(RebootTicket),
    /// The node was decommissioned: exit.
    Removed,
    /// `tallyport recover` has declared this node lost: exit with an error, and erase nothing.
    DeclaredLost,
    /// `tallyport trust-disk` has fenced this node off from this cluster: put the files in quarantine,
    /// and start as a new node.
    Fenced(ClusterId),
    /// Most nodes of the shard map's group have gone on in another history: exit with an error, and
    /// erase nothing.
    OtherHistory,
    /// The cluster requires this version, which the node's release does not speak: exit with an error,
    /// and erase nothing.
    OldRelease(crate::version::Version),
    /// The disk is old, as this replica or else the cluster has found: discard the evidence for it,
    /// and start again in a [`worse`](DiskCondition::worse) condition, as a disk that is known to be
    /// [rolled back](Evidence::is_rolled_back).
    OldDisk(Option<GroupId>),
    /// The disk has met this damage and takes no more writes: start again in a worse condition.
    Damaged(String),
    /// This cluster has a live majority of every group without the damaged or old files: put them
    /// in quarantine, and start as a new node.
    Replaceable(ClusterId),
    /// The disk failed in this way, which says nothing about its files: exit with an error.
    Failed(String),
    /// The node has established who it is at its new address: start again under the disk's name.
    Relocated,
    /// The same, in a new cluster that begins with these files: trust them at that start.
    Separated,
    /// The files depend on writes that other nodes have lost: record that, and start again to say so.
    Staggered,
    /// The files are a copy of a running node's: exit with an error.
    Duplicate,
    /// These bytes are intact but make no sense, so another version wrote them: exit with an error,
    /// and erase nothing. Every replica holds the same, and each would be erased in turn.
    Foreign(String),
    /// The cluster has forgotten this node, whose files hold commits that this group has lost: exit
    /// with an error, and erase nothing.
    Diverged(GroupId),
}

/// What the machine remembers about a disk, in a place that no copy of the disk includes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Evidence {
    /// Random. It stays the same from one start to the next only if the disk is as the last process
    /// left it, so a replica whose record names it has forgotten nothing.
    pub id: u64,
    /// The disk has been found older than the machine remembered it, or the cluster has proved it old.
    pub is_rolled_back: bool,
}

/// What the machine keeps: the number of the disk's last synced write, noted before that write is
/// acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LastSyncSeq {
    /// The evidence under which the disk was running.
    pub evidence: Evidence,
    /// The disk's count of synced writes, including this one.
    pub sync_seq: u64,
}

impl LastSyncSeq {
    /// Whether a disk at `sync_seq` is as the process left it, which may have ended between a write and
    /// noting it. A disk that is further on than that has been run somewhere else.
    pub fn covers(self, sync_seq: u64) -> bool {
        (self.sync_seq..=self.sync_seq + 1).contains(&sync_seq)
    }
}

impl Evidence {
    /// The evidence for a disk that opens at `sync_seq`. It has `new_id`, unless `last` shows
    /// that the disk is unchanged.
    pub fn weigh(last: Option<LastSyncSeq>, sync_seq: u64, new_id: u64) -> Evidence {
        match last {
            // mutant: evidence_mark
            Some(last) if last.covers(sync_seq) => last.evidence,
            // After one rollback the mark is an old disk's, so a disk beyond it may be old too.
            _ => Evidence {
                id: new_id,
                is_rolled_back: last
                    .is_some_and(|it| it.sync_seq > sync_seq || it.evidence.is_rolled_back),
            },
        }
    }
}

/// What the disk holds for one group when its node starts.
#[derive(Debug, Clone)]
pub struct RecoveredReplica {
    /// The Raft group whose data this concerns.
    pub group: GroupId,
    /// The record from the log.
    pub record: ReplicaRecord,
    /// The index of the log's last entry, if it has any. The entries themselves are fetched later.
    pub last_index: Option<u64>,
    /// The state of the rows in the engine, unless it has none.
    pub applied: Option<Applied>,
}

impl RecoveredReplica {
    /// Whether the replica may hold commits that its group lost at one of these cuts. One without rows
    /// was being sent a snapshot, so its log is of no use.
    pub fn has_diverged_at(&self, cuts: &[Cut]) -> bool {
        let end = self.record.terms.last().copied().unwrap_or_default();
        let last = Position { index: self.last_index.unwrap_or(end.index), ..end };
        let has_rows = self.applied.as_ref().is_none_or(|rows| rows.position.index > 0);
        has_rows && cuts.iter().any(|cut| cut.is_passed_by(self.record.term, last))
    }
}

/// What the cluster has gone on without, by which a node's earlier files are judged.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ShardCuts {
    /// The cuts of every shard that has any. If there are some, the first unused number has [`Cut::NO_SHARD`].
    pub by_shard: BTreeMap<GroupId, Vec<Cut>>,
    /// Where the shards end instead for files from an earlier history.
    pub inherited: InheritedShards,
}

impl ShardCuts {
    /// Whether the cluster has gone on without nothing.
    pub fn is_empty(&self) -> bool {
        *self == ShardCuts::default()
    }

    /// Each shard's cuts, for files that have these groups and were written in `history`.
    pub fn for_files(
        &self,
        groups: impl Iterator<Item = GroupId>,
        history: HistoryId,
    ) -> BTreeMap<GroupId, Vec<Cut>> {
        let unused = self.by_shard.last_key_value().filter(|(_, it)| **it == [Cut::NO_SHARD]);
        let first_lost = self.inherited.first_lost(history).or(unused.map(|(&shard, _)| shard));
        let is_lost =
            |it: &GroupId| first_lost.is_some_and(|first| (first..GroupId::MAP).contains(it));
        let mut cuts = self.by_shard.clone();
        cuts.extend(groups.filter(is_lost).map(|shard| (shard, vec![Cut::NO_SHARD])));
        cuts
    }
}

impl<const N: usize> From<[(GroupId, Vec<Cut>); N]> for ShardCuts {
    fn from(cuts: [(GroupId, Vec<Cut>); N]) -> ShardCuts {
        ShardCuts { by_shard: cuts.into(), ..ShardCuts::default() }
    }
}
