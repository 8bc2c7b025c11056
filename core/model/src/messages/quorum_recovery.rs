//! Loss-of-quorum recovery: what `tallyport recover` asks of replicas, what it decides, and what it
//! tells the operator.
//!
//! A recovery rebuilds each group that has lost its majority from one surviving replica, whose log
//! may lack the group's last entries. The other shards' logs still show which transactions those
//! entries took part in, so the recovery first *summarises* what each survivor knows, and then has
//! every shard *audit* its own log against those summaries.

pub mod clauses;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Address, Blob, ClusterId, GroupId, NodeId, ReplicaId, Slot, Timestamp,
    disk::{Cut, Membership, Position},
    protocol::{Attempt, Commit},
    replication::TERMS_PER_GENERATION,
    split::Session,
    step::LateWrites,
    users::Users,
};

/// A question for one replica, whether or not it leads. Answering changes neither its log nor its rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Inspection {
    /// Answered by [`InspectionResult::Survivor`].
    Summarize,
    /// Answered by [`InspectionResult::Audit`].
    Audit(Arc<AuditRequest>),
    /// Like `Summarize`, for a rebuild that is to lose nothing. A replica that has yet to verify its
    /// disk first records that it will help to elect nobody, so that the answer stays true.
    HoldAndSummarize,
    /// For a group that a split is filling. Answered by [`InspectionResult::CopySession`].
    CopySession,
    /// Like `Summarize`, as if the log ended before the cut that makes this shard. A cut that the replica
    /// knows to be committed is not left out. Answered by [`InspectionResult::BeforeCut`].
    SummarizeBeforeCut(GroupId),
    /// Like `Audit`, for a source whose log is to be kept only through this index.
    AuditThrough(Arc<AuditRequest>, u64),
}

impl Inspection {
    /// The request, if this is an audit of either kind.
    pub fn audit(&self) -> Option<&AuditRequest> {
        match self {
            Inspection::Audit(request) | Inspection::AuditThrough(request, _) => Some(request),
            Inspection::Summarize
            | Inspection::HoldAndSummarize
            | Inspection::CopySession
            | Inspection::SummarizeBeforeCut(_) => None,
        }
    }
}

/// A replica's answer to an [`Inspection`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum InspectionResult {
    /// What the replica holds.
    Survivor(Survivor),
    /// What its log says about the rebuilt shards' transactions.
    Audit(Audit),
    /// The session of the copy that this replica's log ends with, unless it has none or is a shard.
    CopySession(ReplicaId, Option<Session>),
    /// What the replica holds before a split's cut.
    BeforeCut(Survivor),
}

/// What a replica of a group without a leader holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Survivor {
    /// The replica that answers.
    pub replica: ReplicaId,
    /// The end of its log.
    pub last: Position,
    /// The group's membership, as far as this replica knows.
    pub membership: Membership,
    /// It has applied all that it knows to be committed, so that membership is at most one change behind.
    pub knows_voters: bool,
    /// It votes only for a log that ends here or later. This is missing for a new replica without a log,
    /// and for one that doubts its own disk.
    pub votes_from: Option<Position>,
    /// Missing if the replica has no usable rows. For the shard map's group it is empty.
    pub transactions: Option<TxnSummary>,
}

/// What a shard would know of recent transactions if all of one replica's log were committed.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TxnSummary {
    /// The shard has refused every attempt that started before this and is not listed here, so the
    /// entries that were lost hold nothing new about those.
    pub gc_threshold: Timestamp,
    /// The last commit in the replica's log.
    pub last_commit: Timestamp,
    /// The last of those that its group is sure to have committed too.
    pub last_sure_commit: Timestamp,
    /// The attempts that the shard remembers, and how far each has come there.
    pub attempts: BTreeMap<Attempt, AttemptState>,
    /// The commits among those that its group may never have committed.
    pub unsure_commits: BTreeSet<Attempt>,
    /// How many shards there were after the last split that the log shows, or zero if it shows none.
    pub shards: u16,
}

/// How far an attempt has come on one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptState {
    /// The shard holds an intent, whose transaction record is on `anchor`.
    Prepared {
        /// The shard that decides the attempt.
        anchor: GroupId,
    },
    /// The shard is the anchor, and has a record of the commit.
    Committed,
    /// The shard is the anchor, and has a record of an abort that its group has committed.
    Refused,
    /// The shard has resolved its intent.
    Ended,
    /// The shard has ended its intent without a write, in an entry that may never have been committed.
    Dropped {
        /// The shard that decides the attempt.
        anchor: GroupId,
    },
}

/// Asks a shard which of its transactions involve the shards that would be rebuilt.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AuditRequest {
    /// The shards that would be rebuilt, each with the summary of its survivor if it has one.
    pub rebuilt: BTreeMap<GroupId, Option<TxnSummary>>,
}

/// What one shard's log says about the transactions that it shares with the rebuilt shards.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Audit {
    /// One for each affected transaction.
    pub findings: Vec<Finding>,
    /// How many further findings there was no room for.
    pub omitted: u64,
    /// Commits that a rebuilt shard holds an intent for. None of these is ever omitted.
    pub commits: Vec<(GroupId, Attempt, Commit)>,
    /// The log no longer holds what happened before this. It is zero if the log is whole.
    pub covers_from: Timestamp,
    /// The shard could not commit what it had begun, so its log may yet show more. Or an older build's
    /// entry does not say whether an intent was applied.
    pub is_cut_short: bool,
    /// The findings that are open intents with no surviving record, each with its coordinator.
    pub in_doubt: Vec<(Attempt, Address)>,
    /// A rebuilt shard's open intents of which their anchors have lost nothing, each with its coordinator.
    pub revived: Vec<(RevivedIntent, Address)>,
    /// The intents in a split's handover that this shard still owes, each with the child that is to get it.
    pub carried: Vec<(GroupId, Finding)>,
    /// A split has made this shard, and its log has the handover. So its own findings cover those intents.
    pub has_handover: bool,
}

/// An intent that is open on a survivor, and that the lost replicas may have resolved. Its anchor may
/// then have forgotten a commit that its coordinator remembers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevivedIntent {
    /// Its attempt.
    pub attempt: Attempt,
    /// The slot by which the attempt knows the survivor's shard.
    pub participant: Slot,
}

/// An attempt that a recovery is about to list as not applied, as it is put to its coordinator.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Doubt {
    /// The attempt, of which no record survives.
    pub attempt: Attempt,
    /// A participant will ask the coordinator before the recovery, and take its word for a commit.
    pub will_be_asked: bool,
}

/// What one shard knows of one transaction that a recovery affects.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Finding {
    /// The attempt that was found in the log.
    pub attempt: Attempt,
    /// When the transaction's first attempt started, if this shard knows.
    pub first_start: Option<Timestamp>,
    /// The anchor will have a record of the commit, or the recovery has found one.
    pub is_committed: bool,
    /// Missing if this shard can only describe its own part.
    pub fate: Option<TxnOutcome>,
    /// The rebuilt shards that the transaction involves.
    pub rebuilt: Vec<GroupId>,
    /// The client's ID, if it is stored on this shard.
    pub id: Option<String>,
    /// The transaction's writes on this shard, in words.
    pub writes: Vec<String>,
    /// The places of those that stand for whatever a script writes to a key that was lent to it, and those keys.
    pub loans: BTreeMap<usize, Blob>,
    /// What that script has written to the keys of all of its lenders, if this shard has heard.
    pub late: Option<Box<LateWrites>>,
    /// The places of those that a retry or a resend may have made, if this attempt has not.
    pub maybe_repeated: BTreeSet<usize>,
    /// This shard cannot prove that no earlier send of the same ID has made those writes.
    pub may_be_resend: bool,
    /// What has become of this shard's writes.
    pub state: PartState,
}

/// What has become of a transaction's writes on one shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartState {
    /// They have taken effect.
    Applied,
    /// They are still an intent. In a report, this means that the recovery applies them.
    Pending,
    /// They are not applied, and never will be.
    Aborted,
    /// This attempt will never apply them, but a retry or a resend may have. Only a report says this.
    MaybeRepeated,
    /// Neither this attempt nor a later one applies them, but an earlier send may have. Only a report says this.
    MaybeSentBefore,
    /// A split has given keys of theirs to another shard, which has them or not as the lost entries decided.
    SplitAway,
}

/// What a recovery does to a transaction. Where shards differ, the later variant is the truth.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TxnOutcome {
    /// It may be half applied. Usually no record of its outcome survives, so its open intents are
    /// aborted, though it may have committed.
    InDoubt,
    /// It committed, and its open intents survive, so the recovery finishes it.
    Completed,
    /// It took effect on some shard, and its part on another is lost.
    HalfApplied,
}

/// The change that a recovery makes to the shard map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The cluster that the plan is for.
    pub cluster: ClusterId,
    /// Of the map that the plan was made from.
    pub version: u64,
    /// The nodes to declare lost.
    pub lost: Vec<NodeId>,
    /// The groups that the plan changes.
    pub groups: BTreeMap<GroupId, GroupPlan>,
    /// The table with which a new group for the map begins, if not the one that the survivors have.
    pub users: Option<Arc<Users>>,
}

/// What a recovery does to one group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlan {
    /// The group's generation when the plan was made, and afterwards.
    pub generations: (u16, u16),
    /// Missing for a group that has kept its majority, and needs only the new generation.
    pub rebuild: Option<Rebuild>,
    /// The source has diverged, so its node keeps it whether or not the map lists it.
    pub is_source_diverged: bool,
    /// Where the source's log ends.
    pub last: Position,
    /// The other survivors that are to vote again, once they have caught up with the source.
    pub kept: Vec<ReplicaId>,
}

/// The instruction, in the shard map, that makes one replica the only voter of its group. That one then
/// adds the rest of the group's target, as any leader would.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuild {
    /// A survivor, or a new and empty replica.
    pub source: ReplicaId,
    /// Above every term that the old group has reached or ever will.
    pub term: u64,
    /// Outcomes for the source's intents. Their anchors may have dropped the records, having heard
    /// from the lost replicas that the intents were resolved.
    #[serde(with = "crate::stored::commits")]
    pub commits: Vec<(Attempt, Commit)>,
    /// The [evidence](crate::disk::Evidence) under which the source's node ran when it was chosen. Under
    /// any other it does not obey, since it may have obeyed already and been put back to an older disk.
    pub evidence: u64,
}

impl Rebuild {
    /// A term for a rebuild in this generation. Part of it is random, so that two rebuilds from copies of
    /// one disk never give different entries the same position. It is odd if the rebuild [is vouched
    /// for](Rebuild::is_vouched_for), and leaves room for [`TRUSTED_COPY`](Cut::TRUSTED_COPY).
    pub fn term(generation: u16, random: u64, is_vouched_for: bool) -> u64 {
        let offset = random % (TERMS_PER_GENERATION / 8) * 4 + u64::from(is_vouched_for);
        u64::from(generation) * TERMS_PER_GENERATION + offset
    }

    /// Marks the term of a rebuild that [discards its source's tail](Cut::discards_tail). The term stays in
    /// its generation, and keeps its other marks and room for elections.
    pub fn discard_tail(&mut self) {
        let offset = self.term % TERMS_PER_GENERATION;
        self.term = self.term - offset + Cut::DISCARDED_TAIL + offset % (TERMS_PER_GENERATION / 8);
    }

    /// Whether a majority of the group survives on disks that are current, by evidence or by an
    /// operator's word, so that no commit is lost.
    pub fn is_vouched_for(&self) -> bool {
        self.term % 2 == 1
    }

    /// Whether this replica is older than the rebuild.
    pub fn is_survived_by(&self, replica: ReplicaId) -> bool {
        u64::from(replica.generation()) < self.term / TERMS_PER_GENERATION
    }
}

/// What a recovery would do, for the operator. Nodes are named by their client addresses.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// The nodes that are, or would be, declared lost.
    pub lost: Vec<LostNode>,
    /// The shard map's own group has lost its majority.
    pub rebuilds_map: bool,
    /// The cluster's shards, with those that splits are making.
    pub slots: crate::SlotMap,
    /// The shards that have lost their majorities.
    pub shards: Vec<ShardLoss>,
    /// Oldest first.
    pub transactions: Vec<AffectedTxn>,
    /// How many further findings there was no room for.
    pub omitted: u64,
    /// How far the logical clock, which the times in this report are readings of, is now ahead of the
    /// wall time on the node that was asked. It is negative if it is behind.
    #[serde(default)]
    pub clock_lead_ms: i64,
    /// Every user is switched off but the one who asks, since a deleted one could otherwise return.
    #[serde(default)]
    pub suspends_users: bool,
}

/// A node that is gone for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostNode {
    /// Its client address.
    pub addr: String,
    /// As in [`NodeStatus`](crate::placement::NodeStatus).
    pub id: String,
    /// The cluster has taken a new ID without this node, so that address is from the original cluster.
    #[serde(default)]
    pub never_joined: bool,
}

/// A shard that has lost its majority.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoss {
    /// The shard's number.
    pub shard: u16,
    /// The node that it would be rebuilt from. With none, it would start empty.
    pub survivor: Option<String>,
    /// The nodes whose replicas are stopped because they are damaged. The recovery deletes those.
    pub damaged: Vec<String>,
    /// The end of the survivor's log.
    pub last_entry: u64,
    /// The survivor's last commit, in milliseconds by the cluster's logical clock.
    pub last_commit_ms: Option<u64>,
    /// The shards whose logs no longer reach back to that commit, or could not be read to their end.
    pub unaudited: Vec<u16>,
}

/// A transaction that a recovery finishes, or may leave incomplete.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AffectedTxn {
    /// What the recovery does to the transaction.
    pub fate: TxnOutcome,
    /// The client's ID, if a surviving shard has it.
    pub id: Option<String>,
    /// In milliseconds by the cluster's logical clock.
    pub started_ms: u64,
    /// The rebuilt shards that it involves.
    pub rebuilt: Vec<u16>,
    /// Its writes on each shard that still knows of them.
    pub parts: Vec<TxnPart>,
}

/// A transaction's writes on one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnPart {
    /// The shard's number.
    pub shard: u16,
    /// What has become of this shard's writes.
    pub state: PartState,
    /// The writes, in words.
    pub writes: Vec<String>,
}
