//! What a [`Group`](crate::Group) is told at its start, and what it reports.

use std::time::Duration;

use bytes::Bytes;
use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::{DiskRequest, Evidence, Membership, Position, Site},
    event::Event,
    records::RaftRef,
    replication::{Health, Message},
};

/// A committed entry's index, and its changes.
pub type Followed = (u64, Bytes);

/// Which replica this is.
#[derive(Debug, Clone, Copy)]
pub struct Identity {
    /// The group that the replica belongs to.
    pub group: GroupId,
    /// The replica's ID, which also names its node.
    pub replica: ReplicaId,
    /// Must differ between replicas, and between one replica's starts.
    pub seed: u64,
    /// The machine's evidence that its disk is as it was left.
    pub evidence: Evidence,
}

/// Something that the group's owner must do or know, in this order.
///
/// Proposals and rounds are each counted from 1 after every `Elected`, and a count stands for all
/// the lower ones too.
#[derive(Debug)]
pub enum Effect {
    /// For `Endpoint::Group` on that node. It may be lost, delayed or repeated.
    Send {
        /// The receiver's node.
        to: NodeId,
        /// The message, which names the receiving replica.
        message: Message,
    },
    /// Work for the disk, whose result goes to [`disk_done`](crate::Group::disk_done).
    Disk(DiskRequest),
    /// This replica leads, and every change that was ever committed is readable in its engine.
    Elected,
    /// In place of `Elected`, after a [warm-up](crate::Group::warm_up): every change that was
    /// ever committed is in the engine, or has been followed, or is here.
    ElectedAfterWarmUp(Vec<Followed>),
    /// Follows either of those. Proposals that were not reported as committed may yet commit.
    Deposed,
    /// These proposals are durable on a majority.
    Committed(u64),
    /// These proposals are readable in the engine.
    Stored(u64),
    /// No other replica had been elected when this ReadIndex round began.
    Confirmed(u64),
    /// For the node's log.
    Event(Event),
    /// This disk has forgotten something that it promised. The replica stays silent from now on;
    /// the node must come back as a new node, once the cluster can do without this disk.
    OldDisk,
}

/// Where a group puts its routine messages and writes. These come before any [`Effect`] that has yet to be taken.
pub trait Outlet {
    /// Does what [`Effect::Send`] asks.
    fn send(&mut self, message: &RaftRef);

    /// Does what [`Effect::Disk`] asks.
    fn write(&mut self, request: DiskRequest);
}

impl Outlet for Vec<Effect> {
    fn send(&mut self, message: &RaftRef) {
        self.push(Effect::Send { to: message.to.node(), message: message.to_message() });
    }

    fn write(&mut self, request: DiskRequest) {
        self.push(Effect::Disk(request));
    }
}

/// What a group needs of its owner after an input.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Nothing that it did not need before.
    Nothing,
    /// A [follow-up](crate::Group::follow_up), or else a turn.
    FollowUp,
    /// A turn, after which its effects must be taken.
    Turn,
}

/// The counts of an [`Effect::Committed`] and an [`Effect::Confirmed`] that come after all other effects.
/// Each is zero if there is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is named after its effect")]
pub struct News {
    pub committed: u64,
    pub confirmed: u64,
}

/// One replica's view of its group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// The replica that reports.
    pub replica: ReplicaId,
    /// Its current Raft term.
    pub term: u64,
    /// The leader of that term, if it knows of one.
    pub leader: Option<ReplicaId>,
    /// Between [`Effect::Elected`] and [`Effect::Deposed`].
    pub elected: bool,
    /// Committed, though perhaps not the latest. Empty until a new replica is offered a snapshot.
    pub membership: Membership,
    /// On the leader only: the members, itself among them, that answer and are not far behind.
    pub caught_up: Vec<ReplicaId>,
    /// What it tells its peers of its ability to lead and to take entries.
    pub health: Health,
    /// It has restarted, and does not yet know that its disk is up to date.
    pub silent: bool,
    /// It has made up for anything that its disk may have forgotten. Until then, no evidence
    /// covers it at the next start.
    pub verified: bool,
    /// The first entry that its log still holds.
    pub first_index: u64,
    /// The last entry in its log, durable or not.
    pub last_index: u64,
    /// The last entry that it knows to be committed.
    pub committed: u64,
    /// The last entry that is readable in its engine.
    pub stored: u64,
}

/// A replica's durable state, for choosing the survivor and for reading its log.
#[derive(Debug, Clone, Copy)]
pub struct LogState {
    /// The first entry that the disk still holds.
    pub first_index: u64,
    /// The last entry that the disk holds.
    pub last: Position,
    /// The last of those that is known to be committed.
    pub committed: u64,
    /// No lower than `committed`, which after a restart may be far behind. It relies on leaders
    /// keeping few proposals in flight, which is enough for a report and not for safety.
    pub presumed_committed: u64,
    /// Whether the replica has usable rows, which it lacks until a snapshot is complete.
    pub has_rows: bool,
    /// The end of the worst log for which the replica may vote, if it has a log and may vote at all.
    pub votes_from: Option<Position>,
    /// Whether its membership is at most one change behind its log.
    pub knows_voters: bool,
}

/// Timers and limits. Durations are measured in whole ticks, except `confirm_timeout`.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// The unit of Raft's timers.
    pub tick: Duration,
    /// The interval between a leader's heartbeats.
    pub heartbeat_ticks: usize,
    /// A follower campaigns after a silence drawn from this range, which must start above
    /// `heartbeat_ticks`. A leader steps down after the shortest.
    pub election_ticks: std::ops::Range<usize>,
    /// The same, for the first retries when there is known to be no leader.
    pub retry_ticks: std::ops::Range<usize>,

    /// Proposals that may be uncommitted at once.
    pub proposals_in_flight: usize,
    /// ReadIndex rounds that may be open at once.
    pub rounds_in_flight: u64,
    /// How long a round waits for the quickest majority before it asks everyone.
    pub confirm_timeout: Duration,
    /// Unanswered appends to one follower; the rest wait in the log.
    pub appends_in_flight: usize,
    /// Unanswered appends to one follower that were read back from the disk.
    pub catch_up_in_flight: usize,
    /// With this many bytes of large appends unanswered, a follower is sent no more.
    pub bytes_in_flight: usize,
    /// The size at which an append or a snapshot's chunk is cut.
    pub message_bytes: usize,

    /// Written entries kept in memory; older ones are read back when needed.
    pub tail_bytes: usize,
    /// Whether entries that have yet to be applied are kept beyond that, while memory lasts.
    pub keeps_unapplied: bool,
    /// Entries on their way to the log or the engine. Beyond this a replica takes no new ones.
    pub backlog_bytes: usize,
    /// How long applied entries are gathered before they go to the engine.
    pub checkpoint_interval: Duration,
    /// A checkpoint of this size does not wait for the interval.
    pub checkpoint_bytes: usize,

    /// A log write that takes this long means that the disk has stalled. A leader counts from when a
    /// follower had finished the same write.
    pub log_stall_timeout: Duration,
    /// A checkpoint or any other write that takes this long means that the disk has stalled.
    pub engine_stall_timeout: Duration,
    /// How long a replica declines to lead after a stall or [`resign`](crate::Group::resign).
    pub decline_timeout: Duration,
    /// How long the preferred replica must have been fit before it is given the lead.
    pub return_delay: Duration,
    /// How long a transferee may take to warm up. A leader that has resigned allows a tenth of it.
    pub warm_up: Duration,
    /// A catch-up that makes no progress for this long gives up its snapshot and its hold on the log.
    pub catch_up_timeout: Duration,

    /// How long a replica that has evidence for its disk waits for one that does not answer.
    pub restart_timeout: Duration,
    /// Its questions to its witnesses are repeated ever more rarely, until they are this far apart.
    pub max_recovery_pause: Duration,
    /// Where the node runs now.
    pub site: Option<Site>,
    /// The shard map has yet to [record](crate::Group::note_run_recorded) this run of the node. Until
    /// it has, a copy of the disk may have run since, whatever the machine remembers.
    pub is_run_unrecorded: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            tick: Duration::from_millis(50),
            heartbeat_ticks: 3,
            election_ticks: 14..24,
            retry_ticks: 2..8,
            proposals_in_flight: 6,
            rounds_in_flight: 8,
            confirm_timeout: Duration::from_millis(10),
            appends_in_flight: 64,
            catch_up_in_flight: 4,
            bytes_in_flight: 4 << 20,
            message_bytes: 256 << 10,
            tail_bytes: 2 << 20,
            keeps_unapplied: true,
            backlog_bytes: 16 << 20,
            checkpoint_interval: Duration::from_millis(200),
            checkpoint_bytes: 2 << 20,
            log_stall_timeout: Duration::from_secs(1),
            engine_stall_timeout: Duration::from_secs(4),
            decline_timeout: Duration::from_secs(5),
            return_delay: Duration::from_secs(1),
            warm_up: Duration::from_secs(4),
            catch_up_timeout: Duration::from_secs(10),
            restart_timeout: Duration::from_millis(500),
            max_recovery_pause: Duration::ZERO,
            site: None,
            is_run_unrecorded: false,
        }
    }
}
