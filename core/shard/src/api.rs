//! What a leader asks of its node, what it reports, and how it is tuned.

use std::time::Duration;

use tallyport_model::{
    GroupId, ScriptPace, Timestamp,
    event::Event,
    protocol::{Attempt, Refusal},
    rows::{Query, Row},
    split::SplitReport,
    step::Evaluator,
};

use crate::LoadId;

/// Answers a query on the spot, or says nothing if that would take I/O or too much of the turn.
pub type Engine<'a> = dyn FnMut(&Query) -> Option<Vec<Row>> + 'a;

/// What a leader asks its node to do, besides sending its [messages](crate::Leader::outgoing).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// Read rows from the engine, and answer with [`Leader::loaded`](crate::Leader::loaded).
    Load {
        /// To be handed back exactly once, unless the leader is dropped first.
        load: LoadId,
        /// The rows to read.
        query: Query,
    },
    /// Take a snapshot of the engine, which is called a *view* here, and then call
    /// [`Leader::view_opened`](crate::Leader::view_opened).
    OpenView {
        /// The leader's own number for the view.
        view: u64,
    },
    /// As `Load`, but from a view.
    LoadView {
        /// A view that is open.
        view: u64,
        /// To be handed back exactly once, unless the leader is dropped first.
        load: LoadId,
        /// The rows to read.
        query: Query,
    },
    /// Release a view. A leader that is dropped leaves its views for its node to close.
    CloseView {
        /// A view that was asked for, though it may not be open yet.
        view: u64,
    },
    /// Record an event in the node's log.
    Event(Event),
    /// Read other nodes' wall clocks soon, since a key waits for them to show that its time has come.
    ReadClocks,
    /// Send [`Ask`](tallyport_model::split::Message::Ask) to every replica of this group.
    AskChild(GroupId),
}

/// A leader's timers and limits. None bears on safety, unless its comment says so.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// How long a write waits for a lock before its coordinator is told, and before it wounds the
    /// younger holders. Every deadlock lasts at least this long.
    pub wound_grace: Duration,
    /// For how long from its start a delegation takes new members.
    pub delegation_interval: Duration,
    /// For how long from its start a delegation's members are safe from wounds.
    pub delegation_grace: Duration,
    /// How long a reader hopes for a Resolve before the transaction record is looked up.
    pub lookup_delay: Duration,
    /// How long an intent may stand before its coordinator is presumed dead.
    pub coordinator_timeout: Duration,
    /// How soon an unanswered Push, Lookup or Resolve is sent again.
    pub resend: Duration,
    /// How much longer a Resolve waits for that, because the whole cluster is late. The node keeps it current.
    pub grace: Duration,
    /// How long an anchor may ignore pushes before requests for the intent's keys are refused.
    pub stuck: Duration,
    /// How often all of the above are looked at.
    pub sweep: Duration,
    /// How long overwritten versions can still be read.
    pub undo_log: Duration,
    /// How long finished attempts are remembered. Longer than any request lives.
    pub gc_delay: Duration,
    /// No attempt commits once it is this old, which is well after its client has been answered. Its
    /// Decide may have waited on a node that stood still, and would now replace later writes. The age
    /// is by the leader's clock, so one that has leapt refuses a live attempt, which is made again.
    /// A shard's gate for writes on all keys relies on this for safety, so all nodes must have the same.
    pub max_attempt_age: Duration,
    /// How far ahead of its reads the logged read-timestamp bound runs.
    pub max_read_ts_lead: Duration,
    /// The longest that a new leader waits for its clock to reach that bound. If it is less than
    /// `max_read_ts_lead`, the clock leaps the rest of the way, and strict serializability is lost.
    pub max_succession_wait: Duration,
    /// How long changes that no client waits for may wait for others to share their log entry.
    pub linger: Duration,
    /// Writes are refused while the open log entry is larger than this.
    pub max_batch_bytes: usize,
    /// A larger reply to a read is sent only if the coordinator has made room for it.
    pub large: usize,
    /// A hash or set with more fields than this is loaded by pages, and is deleted by one change that
    /// names none of them. An intent's replay depends on it, so all replicas must have the same.
    pub huge: u64,
    /// A request that would need more than this in memory at once is refused as too large.
    pub max_request_memory: usize,
    /// Further writes, or reads, are refused while this many are parked.
    pub max_parked: usize,
    /// The most that may wait for one key.
    pub max_queue: usize,
    /// With this many waiting for a key, first attempts are sent back to wait in their coordinators.
    pub max_admitted: usize,
    /// The same for those that would go on to hold it exclusively, each for two rounds.
    pub max_exclusive_queue: usize,
    /// The most adds that may be pending on one counter. Further ones are refused.
    pub max_sharers: usize,
    /// Exclusive requests a second at which coordinators are told that a key is hot.
    pub hot: u32,
    /// The most Resolves, and the most Pushes, that one sweep sends again.
    pub cleanup_budget: usize,
    /// How many bytes of rows a split reads in a second.
    pub split_rate: usize,
    /// What runs scripts. Without one, they are all left to their sessions.
    pub evaluator: Option<Evaluator>,
    /// The pace of the worker that the shard is on.
    pub long_scripts: ScriptPace,
    /// The memory that it shares with its node's other shards.
    pub shared_room: crate::SharedRoom,
}

impl Tuning {
    /// No anchor commits the attempt once its clock has passed this.
    pub(crate) fn last_moment_of(&self, attempt: Attempt) -> Timestamp {
        // mutant: late_decide
        attempt.start_ts + self.max_attempt_age
    }

    /// Whether all that this clock dates from now on comes after the attempt, if that has committed or ever does.
    pub(crate) fn is_overdue(&self, attempt: Attempt, clock: &tallyport_model::Clock) -> bool {
        self.last_moment_of(attempt) + crate::limits::keyspace_gate::AGE_MARGIN < clock.reading()
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            wound_grace: ms(1),
            delegation_interval: ms(1000),
            delegation_grace: ms(50),
            lookup_delay: ms(1),
            coordinator_timeout: ms(1000),
            resend: ms(200),
            grace: Duration::ZERO,
            stuck: ms(1500),
            sweep: ms(20),
            undo_log: ms(1000),
            gc_delay: ms(3000),
            max_attempt_age: ms(4000),
            max_read_ts_lead: ms(500),
            max_succession_wait: ms(500),
            linger: ms(20),
            max_batch_bytes: 4 << 20,
            large: 64 << 10,
            huge: 1024,
            max_request_memory: 512 << 20,
            max_parked: 16_384,
            max_queue: 8192,
            max_admitted: 1024,
            max_exclusive_queue: 8,
            max_sharers: 32_768,
            hot: 30,
            cleanup_budget: 1024,
            split_rate: 48 << 20,
            evaluator: None,
            long_scripts: ScriptPace::default(),
            shared_room: Default::default(),
        }
    }
}

/// What a leader holds at one moment, for metrics and `status`.
#[derive(Debug, Clone, Default)]
pub struct Report {
    /// Attempts that have prepared here and are not yet resolved.
    pub open_intents: usize,
    /// How long this leader has held the oldest of those.
    pub oldest_intent: Duration,
    /// Transaction records and resolved attempts that are not yet collected.
    pub records: usize,
    /// Parked writes and reads.
    pub waiting: usize,
    /// The writes among those.
    pub parked_writes: usize,
    /// Whether a reply waits for changes that have not been proposed yet.
    pub has_unproposed: bool,
    /// Pinned snapshots, including those that are still being made.
    pub pins: usize,
    /// The memory that keys and their undo log take.
    pub cached_bytes: usize,
    /// What this leader has done so far.
    pub counters: Counters,
    /// The IDs of the latest backups, each with the time of its latest checkpoint.
    pub backups: Vec<(u64, tallyport_model::step::UnixMillis)>,
    /// Set while a restore keeps the shard shut.
    pub restoring: Option<tallyport_model::backup::standby::Restoring>,
    /// How far the shard has split, and where it could.
    pub split: SplitReport,
}

/// Totals since the election.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    /// Intents that were logged.
    pub prepares: u64,
    /// Transactions that committed with this shard as their anchor.
    pub commits: u64,
    /// Reads that were admitted. Each pass of a read counts.
    pub reads: u64,
    /// Writes that failed on their own terms, such as a guard.
    pub failed_writes: u64,
    /// Writes that the shard could not take.
    pub shed_writes: u64,
    /// Writes that had to wait for their keys.
    pub conflicts: u64,
    /// Requests to abort an attempt that this shard sent to anchors.
    pub pushes: u64,
    /// Questions about an attempt's outcome that this shard sent to anchors, for readers.
    pub lookups: u64,
}

impl Counters {
    pub(crate) fn count_refusal(&mut self, refusal: &Refusal) {
        match refusal {
            Refusal::Failed(_) | Refusal::Stopped(_) | Refusal::Settled(_) | Refusal::Expired => {
                self.failed_writes += 1
            }
            // The attempt was ended from outside, which says nothing about this shard.
            Refusal::Wounded | Refusal::Needs(_) => {}
            _ => self.shed_writes += 1,
        }
    }
}
