//! The contract between the pure core and a node's disk, real or simulated.
//!
//! A disk has two independent halves, and nothing orders one against the other.
//!
//! - **The log** holds each replica's entries and [`ReplicaRecord`], and the node's record. One
//!   worker's writes take effect in the order asked, each atomically, and each is synced before it
//!   is reported. A crash keeps all that was reported, and any prefix of the rest.
//! - **The engine** holds each replica's rows and its [`Applied`]. One group's writes take effect
//!   in the order asked, each atomically, and are readable once reported. They are durable only
//!   once *flushed*: a crash takes a group back to the end of any write since its last flush.
//!
//! Reads may overtake writes that have not been reported, and may finish in any order.
//!
//! No request is refused or dropped. A full disk delays writes and says [`DiskEvent::Space`]; a
//! broken one says [`DiskEvent::Damaged`] or [`DiskEvent::Failed`].
//! The queues need no cap of their own, because each replica bounds what it has outstanding.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Blob, ClusterId, GroupId, NodeId, ReplicaId,
    replication::KnownIncarnations,
    rows::{Query, Row},
};

/// A place in a group's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// First, so that positions compare as elections compare logs.
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub kind: EntryKind,
    pub body: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// The body is a [`Changes`](crate::rows::Changes), perhaps an empty one.
    Rows,
    /// The body means something only to replication.
    Membership,
}

/// Who belongs to a group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<ReplicaId>,
    /// During a change of voters, the old ones. Decisions then need a majority of both lists.
    pub outgoing: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

/// What a replica keeps beside its entries. The disk stores it whole and never looks inside.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub replica: ReplicaId,
    pub term: u64,
    pub vote: Option<ReplicaId>,
    /// At least this much is committed.
    pub commit: u64,
    /// The position just before the log's first entry, and then where each later term begins.
    pub terms: Vec<Position>,
    /// The group's first voters, if this replica was one and still has the log from its start.
    pub initial_voters: Vec<ReplicaId>,
    pub verification: DiskVerification,
}

/// What a replica knows about whether its own disk, and each of the others', is the current one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskVerification {
    /// The [`Evidence::id`] under which the replica was found to be current, if it has been.
    pub evidence: Option<u64>,
    /// The number under which it speaks. It rises with each start that has no evidence.
    pub incarnation: u64,
    pub known: KnownIncarnations,
    /// A leader has contradicted one of its committed entries, so it is stopped, and kept for good.
    pub is_diverged: bool,
}

/// Which state a replica's rows are in. The disk stores it whole, atomically with those rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub replica: ReplicaId,
    /// Zero while the rows are an unfinished copy.
    pub position: Position,
    pub membership: Membership,
}

#[derive(Debug, Clone)]
pub enum DiskRequest {
    /// The disk files everything by `group`, and only echoes `replica` in its events.
    Replica { group: GroupId, replica: ReplicaId, work: DiskOp },
    /// Log: replaces the placement agent's record. Answered by [`DiskEvent::NodeSaved`].
    SaveNode { save: u64, record: Bytes },
}

#[derive(Debug, Clone)]
pub enum DiskOp {
    /// Log. Answered by [`DiskCompletion::Appended`].
    Append(Append),
    /// Reads entries `first..=last`, all of which were reported as appended. It may stop once it
    /// has `max_bytes` of bodies. Answered by [`DiskCompletion::Fetched`].
    Fetch { fetch: u64, first: u64, last: u64, max_bytes: usize },

    /// Engine: applies these [`Changes`](crate::rows::Changes) in order and records `applied`, as
    /// one atomic write. Answered by [`DiskCompletion::Stored`].
    Checkpoint { bodies: Vec<Bytes>, applied: Applied },
    /// Reads the engine. Answered by [`DiskCompletion::Loaded`].
    Load { load: u64, query: Query },

    /// Engine, in order with its writes: freezes a view of the group's rows. Answered by
    /// [`DiskCompletion::SnapshotOpened`]. A snapshot is named by its group and its number.
    OpenSnapshot { snapshot: u64 },
    /// Reads an opened view's rows whose names follow `after`, in order: at least one, if any is
    /// left, and about `max_bytes`. Answered by [`DiskCompletion::SnapshotRead`], unless closed meanwhile.
    ReadSnapshot { snapshot: u64, after: Option<Blob>, max_bytes: usize },
    /// Engine, in order with its writes: queries a view. Answered by [`DiskCompletion::Loaded`], even if the
    /// view is closed right after.
    LoadSnapshot { snapshot: u64, load: u64, query: Query },
    /// Engine, in order with its writes: releases a view. Not answered.
    CloseSnapshot { snapshot: u64 },

    /// Engine: deletes all the group's rows and records `applied`, as one atomic write. Not
    /// answered.
    Wipe { applied: Applied },
    /// Engine: puts these rows. Answered by [`DiskCompletion::Ingested`].
    Ingest { chunk: u64, rows: Vec<Row> },
    /// Engine: records `applied` and flushes at once. Answered by [`DiskCompletion::Installed`].
    Install { applied: Applied },

    /// Both halves, each in its own order: forgets the group's entries, record, rows, `Applied`
    /// and views. Not answered. A crash may undo either half.
    Drop,
}

/// One atomic, synced write to a replica's log. Its parts apply in the order of the fields.
#[derive(Debug, Clone)]
pub struct Append {
    /// Rises by one with each of this replica's writes since it was started.
    pub write: u64,
    pub discard: Discard,
    /// Replaces the record. A replica's first write has one, and so has any that discards.
    pub record: Option<ReplicaRecord>,
    /// Consecutive. They replace every entry from the first one's index on. They leave no gap,
    /// though an empty log may start at any index.
    pub entries: Vec<Entry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Discard {
    Nothing,
    /// Entries up to and including this index, which the engine has flushed.
    Through(u64),
    /// Every entry: a snapshot has replaced them.
    Everything,
}

#[derive(Debug, Clone)]
pub enum DiskEvent {
    /// For the worker that owns `group`.
    Replica { group: GroupId, replica: ReplicaId, done: DiskCompletion },
    /// For worker 0: this save, and every earlier one, is durable. See [`Recovered::sync_seq`].
    NodeSaved { save: u64, sync_seq: u64 },
    /// For every worker, whenever it changes; a disk starts out not full. It should say `full`
    /// while it still has a reserve, since votes and truncation need a little room.
    Space { full: bool },
    /// For every worker, whenever it changes: the disk is full, but most of its reserve is unused,
    /// so its replicas may go on following their leaders. A disk starts out saying that it is not.
    Reserve { spare: bool },
    /// A checksum failed, or an entry's body was malformed. The request is never answered and never
    /// retried. For the owner of `group`, or for every worker if it is `None`, which means that the
    /// disk can take no more writes.
    Damaged { group: Option<GroupId>, detail: String },
    /// For every worker: a sync, or any other operation, failed for a reason that is not damage. No
    /// later write is answered. All that was answered is intact, and the disk may be opened again.
    Failed { detail: String },
}

#[derive(Debug, Clone)]
pub enum DiskCompletion {
    /// This write, and the replica's earlier ones, are durable. See [`Recovered::sync_seq`].
    Appended {
        write: u64,
        sync_seq: u64,
    },
    /// Consecutive from `first`, and at least one, unless `first` was discarded meanwhile.
    Fetched {
        fetch: u64,
        entries: Vec<Entry>,
    },
    /// The checkpoint whose `applied` has this index is readable, and so are earlier ones.
    Stored {
        index: u64,
    },
    Loaded {
        load: u64,
        rows: Vec<Row>,
    },
    /// `applied` is what the view holds: `None` if the group has had no engine write.
    SnapshotOpened {
        snapshot: u64,
        applied: Option<Applied>,
    },
    /// `last` says that no row follows these.
    SnapshotRead {
        snapshot: u64,
        rows: Vec<Row>,
        last: bool,
    },
    Ingested {
        chunk: u64,
    },
    /// The installed `Applied`, which has this index, and all the rows before it are durable.
    Installed {
        index: u64,
    },
    /// Unasked: the checkpoint with this index is durable. The disk flushes when it likes.
    Flushed {
        index: u64,
    },
    /// Unasked: the log is over its budget, and would like entries through this index discarded.
    /// The replica does so as far as they are flushed, so the disk should flush too. It holds back
    /// those that a replica being caught up still needs, as far as the `pressure` allows.
    Trim {
        through: u64,
        pressure: LogPressure,
    },
}

/// For which followers a replica may keep entries that its disk would like discarded. Any other that
/// needs them must take a snapshot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum LogPressure {
    /// For any that is making progress.
    #[default]
    Low,
    /// The log is so large that snapshots are cheaper. So only for one that is taking a snapshot, or
    /// is gaining on the leader: a new snapshot would undo its work, perhaps again and again.
    High,
    /// The log is taking the disk's last room. For none.
    Critical,
}

/// How a disk's space is used. The figures are estimates, and none bears on safety.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// How many more bytes of rows the disk can take without becoming full.
    pub room: u64,
    /// The bytes that each shard's rows take.
    pub sizes: BTreeMap<GroupId, u64>,
}

impl DiskUsage {
    pub fn size_of(&self, group: GroupId) -> u64 {
        self.sizes.get(&group).copied().unwrap_or(0)
    }
}

/// What a disk holds when its node starts. All of it is durable.
#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// What [`DiskRequest::SaveNode`] last saved.
    pub node: Option<Bytes>,
    /// Every group that has a record. The disk deletes the rows of any that has none.
    pub replicas: Vec<RecoveredReplica>,
    /// A count of the node's synced log writes, itself stored with each of them. It is never below
    /// a `sync_seq` that this disk has reported, unless the disk has been rolled back.
    pub sync_seq: u64,
    pub evidence: Evidence,
    pub condition: DiskCondition,
    /// The clusters from whose nodes the directory keeps files in quarantine.
    pub quarantined: Vec<ClusterId>,
}

/// What the node has found out about its files since the process started. Files that are not sound
/// stay where they are until the cluster says that it holds every shard without them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DiskCondition {
    #[default]
    Sound,
    /// Some of the files are damaged or old. The replicas that this does not affect go on running,
    /// since they may be the last copies of their shards.
    Damaged,
    /// Nothing in the files can be used. The node runs on a temporary, empty disk, only to
    /// ask the cluster. The fields say whose files they are, as far as that is known.
    Unusable { node: Option<NodeId>, cluster: Option<ClusterId> },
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
    /// The node was decommissioned: exit.
    Removed,
    /// `tallyport recover` has declared this node lost: exit with an error, and erase nothing.
    DeclaredLost,
    /// The disk is old, as this replica or else the cluster has found: discard the evidence for it,
    /// and start again in a [`worse`](DiskCondition::worse) condition.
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
    /// The files are a copy of a running node's: exit with an error.
    Duplicate,
    /// These bytes are intact but make no sense, so another version wrote them: exit with an error,
    /// and erase nothing. Every replica holds the same, and each would be erased in turn.
    Foreign(String),
}

/// What the machine remembers about a disk, in a place that no copy of the disk includes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Evidence {
    /// Random. It stays the same from one start to the next only if the disk is as the last process
    /// left it, so a replica whose record names it has forgotten nothing.
    pub id: u64,
    /// The disk has been found older than the machine remembered it.
    pub is_rolled_back: bool,
}

/// What the machine keeps: the mark of the disk's last write, noted before that is acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LastSyncSeq {
    pub evidence: Evidence,
    pub sync_seq: u64,
}

impl Evidence {
    /// The evidence for a disk that opens at `sync_seq`. Unless `last` vouches for it, that has `new_id`.
    pub fn weigh(last: Option<LastSyncSeq>, sync_seq: u64, new_id: u64) -> Evidence {
        match last {
            // A process may end between a write and noting it. A disk that is further on than that
            // has been run somewhere else.
            Some(last) if (last.sync_seq..=last.sync_seq + 1).contains(&sync_seq) => last.evidence,
            _ => Evidence {
                id: new_id,
                is_rolled_back: last.is_some_and(|it| it.sync_seq > sync_seq),
            },
        }
    }
}

#[derive(Debug, Clone)]
pub struct RecoveredReplica {
    pub group: GroupId,
    pub record: ReplicaRecord,
    /// The index of the log's last entry, if it has any. The entries themselves are fetched later.
    pub last_index: Option<u64>,
    pub applied: Option<Applied>,
}
