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

mod recovery;
mod requests;

use std::{collections::BTreeMap, num::NonZeroU32};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{recovery::*, requests::*};
use crate::{ClusterId, GroupId, ReplicaId, replication::KnownIncarnations};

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

/// How a disk's space is used. The figures are estimates, and none bears on safety.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// How many more bytes of rows the disk can take without becoming full.
    pub room: u64,
    /// How many bytes a full disk must gain before most of its reserve is unused.
    pub shortfall: u64,
    /// The bytes that each shard's rows take.
    pub sizes: BTreeMap<GroupId, u64>,
    /// How many of all those bytes are keys, if that is known. The rest are outcomes and history.
    pub key_bytes: Option<u64>,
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

    /// The same without outcomes and history, which grow with time however a shard is split.
    pub fn key_size_of(&self, group: GroupId) -> u64 {
        let all = self.sizes.values().fold(1, |sum: u64, &size| sum.saturating_add(size));
        let keys = self.key_bytes.map_or(all, |keys| keys.min(all));
        (u128::from(self.size_of(group)) * u128::from(keys) / u128::from(all)) as u64
    }
}
