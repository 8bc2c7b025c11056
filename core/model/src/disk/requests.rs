//! What a worker asks of its disk, and what the disk answers. Rows pass only as batches that the disk reads in place.

use bytes::Bytes;

use super::{Applied, Entry, ReplicaRecord};
use crate::{
    Blob, GroupId, ReplicaId,
    rows::{Query, Row, SortedRows},
};

/// What a worker asks of the disk.
#[derive(Debug, Clone)]
pub enum DiskRequest {
    /// The disk files everything by `group`, and only echoes `replica` in its events.
    Replica {
        /// The Raft group whose data this concerns.
        group: GroupId,
        /// The replica that asks. A successor ignores completions that name its predecessor.
        replica: ReplicaId,
        /// What to do.
        work: DiskOp,
    },
    /// Log: replaces the placement agent's record. Answered by [`DiskEvent::NodeSaved`].
    SaveNode {
        /// The caller's number for this save. Later saves have higher numbers.
        save: u64,
        /// The whole record, which the disk never looks inside.
        record: Bytes,
    },
}

/// An operation on one replica's data. Each says which half of the disk it uses.
#[derive(Debug, Clone)]
pub enum DiskOp {
    /// Log. Answered by [`DiskCompletion::Appended`].
    Append(Append),
    /// Reads entries `first..=last`, all of which were reported as appended. It may stop once it
    /// has `max_bytes` of bodies. Answered by [`DiskCompletion::Fetched`].
    Fetch {
        /// The caller's number for this read, which the completion repeats.
        fetch: u64,
        /// The first index wanted.
        first: u64,
        /// The last index wanted.
        last: u64,
        /// Roughly how much to read.
        max_bytes: usize,
    },

    /// Engine: applies these [`Changes`](crate::rows::Changes) in order and records `applied`, as
    /// one atomic write. Answered by [`DiskCompletion::Stored`].
    Checkpoint {
        /// The bodies of the committed entries since the last checkpoint.
        bodies: Vec<Bytes>,
        /// The state of the rows after the last of them.
        applied: Applied,
    },
    /// Reads the engine. Answered by [`DiskCompletion::Loaded`].
    Load {
        /// The caller's number for this query, which the completion repeats.
        load: u64,
        /// Which rows to read.
        query: Query,
    },
    /// The same as a `Load`, for rows that no request is waiting for. It runs in the background.
    Prefetch {
        /// The caller's number for this query, which the completion repeats.
        load: u64,
        /// Which rows to read.
        query: Query,
    },

    /// Engine, in order with its writes: takes a snapshot of the group's rows. Answered by
    /// [`DiskCompletion::SnapshotOpened`]. A snapshot is named by its group and its number.
    OpenSnapshot {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
    },
    /// Reads an open snapshot's rows whose names follow `after`, in order: at least one, if any is
    /// left, and about `max_bytes`. Answered by [`DiskCompletion::SnapshotRead`], unless closed meanwhile.
    ReadSnapshot {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
        /// The last name already read, or `None` to start at the beginning.
        after: Option<Blob>,
        /// Roughly how much to read.
        max_bytes: usize,
    },
    /// Engine, in order with its writes: queries a snapshot. Answered by [`DiskCompletion::Loaded`], even if the
    /// snapshot is closed right after.
    LoadSnapshot {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
        /// The caller's number for this query, which the completion repeats.
        load: u64,
        /// Which rows to read.
        query: Query,
    },
    /// Engine, in order with its writes: releases a snapshot. Not answered.
    CloseSnapshot {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
    },

    /// Engine: deletes all the group's rows and records `applied`, as one atomic write. Not
    /// answered.
    Wipe {
        /// The state of the empty group.
        applied: Applied,
    },
    /// Engine: puts these rows. Answered by [`DiskCompletion::Ingested`].
    Ingest {
        /// The caller's number for this chunk, which the completion repeats.
        chunk: u64,
        /// The next rows of a Raft snapshot.
        rows: SortedRows,
    },
    /// Engine: records `applied` and flushes at once. Answered by [`DiskCompletion::Installed`], or by
    /// [`DiskEvent::Damaged`] unless the engine has stored exactly the copy's chunks.
    Install {
        /// How many chunks were sent to the engine since the last `Wipe` or `Install`.
        chunks: u64,
        /// The state that the ingested rows are in.
        applied: Applied,
    },

    /// Both halves, each in its own order: forgets the group's entries, record, rows, `Applied`
    /// and snapshots. Not answered. A crash may undo either half.
    Drop,
}

/// One atomic, synced write to a replica's log. Its parts apply in the order of the fields.
#[derive(Debug, Clone)]
pub struct Append {
    /// Rises by one with each of this replica's writes since it was started.
    pub write: u64,
    /// The entries to remove first.
    pub discard: Discard,
    /// Replaces the record. A replica's first write has one, and so has any that discards.
    pub record: Option<Box<ReplicaRecord>>,
    /// Raises the record's [commit index](ReplicaRecord::commit) to this, if that is lower.
    pub commit: u64,
    /// Consecutive. They replace every entry from the first one's index on. They leave no gap,
    /// though an empty log may start at any index.
    pub entries: Vec<Entry>,
}

/// Which entries an [`Append`] removes from the front of the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Discard {
    /// The log keeps all its entries.
    Nothing,
    /// Entries up to and including this index, which the engine has flushed.
    Through(u64),
    /// Every entry: a snapshot has replaced them.
    Everything,
}

/// What the disk tells the workers.
#[derive(Debug, Clone)]
pub enum DiskEvent {
    /// For the worker that owns `group`.
    Replica {
        /// The Raft group whose data this concerns.
        group: GroupId,
        /// Copied from the request.
        replica: ReplicaId,
        /// The result.
        done: DiskCompletion,
    },
    /// For worker 0: this save, and every earlier one, is durable. See [`Recovered::sync_seq`](super::Recovered::sync_seq).
    NodeSaved {
        /// The caller's number for this save. Later saves have higher numbers.
        save: u64,
        /// The disk's count of synced writes, including this one.
        sync_seq: u64,
    },
    /// For worker 0, whenever it changes. A disk starts out answering.
    Reads {
        /// Whether the device has left a read unanswered for so long that it is taken to hang.
        hang: bool,
    },
    /// For every worker, whenever it changes; a disk starts out not full. It should say `full`
    /// while it still has a reserve, since votes and truncation need a little room.
    Space {
        /// Whether new writes should be refused.
        full: bool,
    },
    /// For every worker, whenever it changes: the disk is full, but most of its reserve is unused,
    /// so its replicas may go on following their leaders. A disk starts out saying that it is not.
    Reserve {
        /// Whether followers may go on writing.
        spare: bool,
    },
    /// For every worker, whenever it changes; a disk starts out saying that it is not.
    NearlyFull {
        /// Whether it is not full, but has only a few times its reserve left, which a burst of deletes could take.
        is_near: bool,
    },
    /// For every worker, whenever it changes; a disk starts out saying that it is not. Only a full disk is.
    Reclaiming {
        /// Whether it has logged all that its reserve allows, until compactions have freed what was deleted.
        is_behind: bool,
    },
    /// For every worker, whenever it changes; a disk starts out saying that it is not.
    Backlog {
        /// Whether the log is written faster than it can be trimmed, so that it should be given no entries.
        is_over: bool,
    },
    /// For every worker, whenever it changes: how far compaction is behind. A disk starts out with none.
    Debt(crate::Debt),
    /// A checksum failed, or an entry's body was malformed. The request is never answered and never
    /// retried. For the owner of `group`, or for every worker if it is `None`, which means that the
    /// disk can take no more writes. Once one of a group's writes has met damage, the engine makes none
    /// of its later ones, until a `Wipe` or a `Drop`.
    Damaged {
        /// The group whose data is damaged, if the damage is confined to one.
        group: Option<GroupId>,
        /// What happened, for the operator.
        detail: String,
    },
    /// For every worker: a sync, or any other operation, failed for a reason that is not damage. No
    /// later write is answered. All that was answered is intact, and the disk may be opened again.
    Failed {
        /// What happened, for the operator.
        detail: String,
    },
}

/// The result of a [`DiskOp`], or news about a replica's data that was not asked for.
#[derive(Debug, Clone)]
pub enum DiskCompletion {
    /// This write, and the replica's earlier ones, are durable. See [`Recovered::sync_seq`](super::Recovered::sync_seq).
    Appended {
        /// The [`Append::write`] that has finished.
        write: u64,
        /// The disk's count of synced writes, including this one.
        sync_seq: u64,
    },
    /// Consecutive from `first`, and at least one, unless `first` was discarded meanwhile.
    Fetched {
        /// The caller's number for this read, which the completion repeats.
        fetch: u64,
        /// The entries that were read.
        entries: Vec<Entry>,
    },
    /// The checkpoint whose `applied` has this index is readable, and so are earlier ones.
    Stored {
        /// The log index through which the rows are applied.
        index: u64,
    },
    /// The answer to a `Load` or a `LoadSnapshot`.
    Loaded {
        /// The caller's number for this query, which the completion repeats.
        load: u64,
        /// The rows that match, in order.
        rows: Vec<Row>,
    },
    /// The snapshot can be read. `applied` is `None` if the group has had no engine write.
    SnapshotOpened {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
        /// The state of the snapshot's rows.
        applied: Option<Applied>,
    },
    /// The answer to a `ReadSnapshot`.
    SnapshotRead {
        /// The caller's number for the engine snapshot.
        snapshot: u64,
        /// The next rows.
        rows: SortedRows,
        /// Whether the snapshot has been read to its end.
        last: bool,
    },
    /// A chunk has been written, though it is not yet durable.
    Ingested {
        /// The caller's number for this chunk, which the completion repeats.
        chunk: u64,
    },
    /// The installed `Applied`, which has this index, and all the rows before it are durable.
    Installed {
        /// The log index through which the rows are applied.
        index: u64,
    },
    /// Unasked: the checkpoint with this index is durable. The disk flushes when it likes.
    Flushed {
        /// The log index through which the rows are applied.
        index: u64,
    },
    /// Unasked: the log is over its budget, and would like entries through this index discarded.
    /// The replica does so as far as they are flushed, so the disk should flush too. It holds back
    /// those that a replica being caught up still needs, as far as the `pressure` allows.
    Trim {
        /// The last index that the disk would like discarded.
        through: u64,
        /// How urgently the disk needs the room.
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
