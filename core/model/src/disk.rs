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

use std::{collections::BTreeMap, num::NonZeroU32};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Blob, ClusterId, GroupId, NodeId, ReplicaId,
    last_run::{LastRun, RebootTicket},
    placement::{HistoryId, InheritedShards},
    replication::KnownIncarnations,
    rows::{Query, Row},
    sync_clock::{SyncClock, SyncCounts},
};

/// A position in a group's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The term comes first, so that positions compare as elections compare logs.
    pub term: u64,
    /// The entry's number in the log.
    pub index: u64,
}

/// One entry of a Raft log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The entry's term and index.
    pub position: Position,
    /// How to read the body.
    pub kind: EntryKind,
    /// The encoded command.
    pub body: Bytes,
}

/// What the body of an [`Entry`] holds.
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
    /// The replicas that vote and count towards a commit.
    pub voters: Vec<ReplicaId>,
    /// During a change of voters, the old ones. Decisions then need a majority of both lists.
    pub outgoing: Vec<ReplicaId>,
    /// The replicas that receive the log but do not vote.
    pub learners: Vec<ReplicaId>,
    /// The [generation](crate::placement::Assignment::generation) of the latest target that the group
    /// has adopted. No leader works towards an earlier one.
    pub generation: u16,
}

impl Membership {
    /// Whether the replica is a voter, old or new, or a learner.
    pub fn contains(&self, replica: ReplicaId) -> bool {
        [&self.voters, &self.outgoing, &self.learners].iter().any(|it| it.contains(&replica))
    }
}

/// What a replica keeps beside its entries. The disk stores it whole and never looks inside.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecord {
    /// Whose record this is.
    pub replica: ReplicaId,
    /// Raft's current term.
    pub term: u64,
    /// The candidate for which the replica voted in that term.
    pub vote: Option<ReplicaId>,
    /// At least this much is committed.
    pub commit: u64,
    /// The position just before the log's first entry, and then where each later term begins.
    pub terms: Vec<Position>,
    /// The group's first voters, if this replica was one and still has the log from its start.
    pub initial_voters: Vec<ReplicaId>,
    /// What the replica knows about old disks.
    pub verification: DiskVerification,
}

impl ReplicaRecord {
    /// A silent replica that is read for a rebuild gives it its vote, which outlasts any restart. No
    /// replica has this name, so a release that knows nothing of the hold finds only a vote that is spent.
    pub const VOTE_FOR_REBUILD: ReplicaId = ReplicaId(u64::MAX);

    /// The last entry that the record knows to be committed.
    pub fn committed(&self) -> Position {
        let run = self.terms.iter().rfind(|run| run.index <= self.commit);
        run.map_or_else(Position::default, |run| Position { term: run.term, index: self.commit })
    }
}

/// What a replica knows about whether its own disk, and each of the others', is the current one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskVerification {
    /// The [`Evidence::id`] under which the replica was found to be current, if it has been.
    pub evidence: Option<u64>,
    /// The number that the replica puts on its messages. It rises with each start that has no evidence.
    pub incarnation: u64,
    /// The incarnations of the group's other replicas.
    pub known: KnownIncarnations,
    /// A leader has contradicted one of its committed entries, so it is stopped, and kept for good.
    pub is_diverged: bool,
    /// The disk is known to have lost synced writes, and the replica has yet to make up for them.
    pub is_rolled_back: bool,
    /// Nothing reads this, and it is written empty. It keeps its place in the stored record.
    pub unused: Vec<Cut>,
    /// Where the replica last took part, or was made.
    pub site: Option<Site>,
    /// An operator has salvaged the log since the replica last ran, and so knows what it has lost.
    pub is_salvaged: bool,
}

/// What a node can find out about where its files are. A reboot should change neither number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Fingerprint {
    /// A hash of the machine's ID and hardware. Clones that show no hardware have the same.
    pub machine: u32,
    /// A hash of what a copy of the files does not keep. A snapshot of their volume has the same.
    pub files: u32,
}

/// Where a node runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Part of the cluster's ID. The fields are short, since the record goes with most appends.
    cluster: NonZeroU32,
    /// A hash of the node's peer address and of [`Fingerprint::machine`].
    host: u32,
    /// See [`Fingerprint::files`].
    pub files: u32,
}

impl Site {
    /// The site of a node of this cluster that has this peer address and this fingerprint.
    pub fn new(cluster: ClusterId, peer: &str, found: Fingerprint) -> Site {
        // mutant: moved_machine
        let host = xxhash_rust::xxh3::xxh3_64_with_seed(peer.as_bytes(), found.machine.into());
        let cluster = NonZeroU32::new(cluster.0 as u32).unwrap_or(NonZeroU32::MIN);
        // mutant: moved_files
        Site { cluster, host: host as u32, files: found.files }
    }

    /// Whether a disk that comes from `former` may have left an original there, in the same cluster.
    pub fn is_move_from(self, former: Site) -> bool {
        // mutant: moved_witness
        self.cluster == former.cluster && self != former
    }
}

/// The place in its source's log from which a rebuilt group went on. A replica that took no part in the
/// rebuild may hold entries beyond it, and those may have been acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The term in which the group was rebuilt, which is above every earlier term.
    pub term: u64,
    /// The last entry that the group kept.
    pub last: Position,
}

impl Cut {
    /// Leaves out all of a shard that the map has lost, with the split that made it.
    pub const NO_SHARD: Cut = Cut { term: u64::MAX, last: Position { term: 0, index: 0 } };
    /// The bit that is set in the term of a rebuild that [rests on a copy](Cut::rests_on_copy).
    pub const TRUSTED_COPY: u64 = 2;
    /// The bit that is set in the term of a rebuild that [discards a tail](Cut::discards_tail). The random
    /// part of a rebuild's term is below it.
    pub const DISCARDED_TAIL: u64 = crate::replication::TERMS_PER_GENERATION / 2;

    /// Whether the source's log went on, with an entry of the same term that is proved never to have committed.
    pub fn discards_tail(&self) -> bool {
        self.term & Cut::DISCARDED_TAIL != 0
    }

    /// Whether a disk that was trusted for the rebuild was a copy of a node's files. It may have been
    /// current, but a write that it lacks is taken to show that it was not.
    pub fn rests_on_copy(&self) -> bool {
        self.term & Cut::TRUSTED_COPY != 0
    }

    /// See [`Rebuild::is_vouched_for`](crate::quorum_recovery::Rebuild::is_vouched_for).
    pub fn is_vouched_for(&self) -> bool {
        self.term % 2 == 1
    }

    /// Whether the group has gone on without this entry.
    pub fn leaves_out(&self, entry: Position) -> bool {
        entry.term < self.term && (entry.term > self.last.term || entry.index > self.last.index)
    }

    /// Whether a log that ends at `last` may hold commits that the group has lost. A replica does not
    /// hear at once that an entry has committed, so any log counts that is more up to date than the source's.
    /// A replica whose own `term` is the rebuild's or later has been checked before.
    pub fn is_passed_by(&self, term: u64, last: Position) -> bool {
        let ends_in_discarded_tail = self.discards_tail() && last.term == self.last.term;
        // mutant: cut_is_checked
        last > self.last && term < self.term && !ends_in_discarded_tail
    }
}

/// Which state a replica's rows are in. The disk stores it whole, atomically with those rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// The replica that wrote the rows. Rows left by an earlier replica must not be used.
    pub replica: ReplicaId,
    /// Zero while the rows are an unfinished copy.
    pub position: Position,
    /// The group's membership at that position.
    pub membership: Membership,
}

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
        rows: Vec<Row>,
    },
    /// Engine: records `applied` and flushes at once. Answered by [`DiskCompletion::Installed`].
    Install {
        /// The state that the ingested rows are in.
        applied: Applied,
    },

    /// Both halves, each in its own order: forgets the group's entries, record, rows, `Applied`
    /// and snapshots. Not answered. A crash may undo either half.
    Drop,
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

/// One atomic, synced write to a replica's log. Its parts apply in the order of the fields.
#[derive(Debug, Clone)]
pub struct Append {
    /// Rises by one with each of this replica's writes since it was started.
    pub write: u64,
    /// The entries to remove first.
    pub discard: Discard,
    /// Replaces the record. A replica's first write has one, and so has any that discards.
    pub record: Option<ReplicaRecord>,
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
    /// For worker 0: this save, and every earlier one, is durable. See [`Recovered::sync_seq`].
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
    /// A checksum failed, or an entry's body was malformed. The request is never answered and never
    /// retried. For the owner of `group`, or for every worker if it is `None`, which means that the
    /// disk can take no more writes.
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
    /// This write, and the replica's earlier ones, are durable. See [`Recovered::sync_seq`].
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
        /// The next rows, in order.
        rows: Vec<Row>,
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

/// How a disk's space is used. The figures are estimates, and none bears on safety.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// How many more bytes of rows the disk can take without becoming full.
    pub room: u64,
    /// How many bytes a full disk must gain before most of its reserve is unused.
    pub shortfall: u64,
    /// The bytes that each shard's rows take.
    pub sizes: BTreeMap<GroupId, u64>,
    /// How many earlier data directories, or listings of writes, are set aside for an operator, since they
    /// may hold acknowledged writes that a shard has lost.
    pub set_aside_files: usize,
    /// Some of those are known to hold such writes.
    pub holds_lost_writes: bool,
    /// How long the room will last, if the disk has lately been filling.
    pub full_in: Option<std::time::Duration>,
}

impl DiskUsage {
    /// The bytes that a group's rows take, or zero if that is unknown.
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
}

impl Recovered {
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
