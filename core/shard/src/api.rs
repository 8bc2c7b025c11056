//! What a leader asks of its node, what it reports, and how it is tuned.

use std::time::Duration;

use tallyport_model::{
    Address, Slot,
    event::Event,
    protocol::{Refusal, ToCoordinator, ToShard},
    rows::Query,
};

use crate::LoadId;

/// What a leader asks of the world.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    Reply {
        to: Address,
        message: ToCoordinator,
    },
    /// For the leader of the shard that owns this slot.
    Tell {
        to: Slot,
        message: ToShard,
        /// A first `Resolve` or its acknowledgement: nothing yet suggests that the way is lost.
        routine: bool,
    },
    /// Answer with [`Leader::loaded`].
    Load {
        load: LoadId,
        query: Query,
    },
    /// Freeze a view of all that the engine has stored, and then call [`Leader::view_opened`].
    OpenView {
        view: u64,
    },
    /// As `Load`, but of a view.
    LoadView {
        view: u64,
        load: LoadId,
        query: Query,
    },
    /// A leader that is dropped leaves its views for its owner to close.
    CloseView {
        view: u64,
    },
    /// For the node's log.
    Event(Event),
}

/// None of these bears on safety.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// How long a write waits for a lock before its coordinator is told, and before it wounds the
    /// younger holders. Every deadlock lasts this long.
    pub wound_grace: Duration,
    /// For how long from its start a delegation takes new members, and they are safe from wounds.
    pub delegation_interval: Duration,
    pub delegation_grace: Duration,
    /// How long a lock lets its oldest waiter wait, before coordinators send it next to nothing.
    pub lock_delay_target: Duration,
    /// How long a reader hopes for a Resolve before the transaction record is looked up.
    pub lookup_delay: Duration,
    /// How long an intent may stand before its coordinator is presumed dead.
    pub suspicion: Duration,
    /// How soon an unanswered Push, Lookup or Resolve is sent again.
    pub resend: Duration,
    /// How long an anchor may ignore pushes before requests for the intent's keys are refused.
    pub stuck: Duration,
    /// How often all of the above are looked at.
    pub sweep: Duration,
    /// How long overwritten versions can still be read.
    pub history: Duration,
    /// How long finished attempts are remembered. Longer than any request lives.
    pub floor_lag: Duration,
    /// How far ahead of its reads the logged ceiling runs.
    pub ceiling_lead: Duration,
    /// How long changes that no client waits for may wait for company.
    pub linger: Duration,
    /// Writes are refused while the open log entry is larger than this.
    pub max_batch_bytes: usize,
    /// A larger reply to a read is sent only if the coordinator has made room for it.
    pub bulky: usize,
    /// A hash or set with more fields than this is loaded by pages, and is deleted by one change that
    /// names none of them. An intent's replay depends on it, so all replicas must have the same.
    pub vast: u64,
    /// A request that would need more than this in memory at once is refused as too large.
    pub max_request_memory: usize,
    /// Further writes, or reads, are refused while this many are parked.
    pub max_parked: usize,
    /// The most that may wait for one key.
    pub max_queue: usize,
    /// The most of those that would go on to hold it exclusively, each for two rounds.
    pub max_exclusive_queue: usize,
    /// The most adds that may be pending on one counter. Further ones are refused.
    pub max_sharers: usize,
    /// Exclusive requests a second at which coordinators are told that a key is hot.
    pub hot: u32,
    /// The most Resolves, and the most Pushes, that one sweep sends again.
    pub cleanup_budget: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            wound_grace: ms(1),
            delegation_interval: ms(10),
            delegation_grace: ms(50),
            lock_delay_target: ms(150),
            lookup_delay: ms(1),
            suspicion: ms(1000),
            resend: ms(200),
            stuck: ms(1500),
            sweep: ms(20),
            history: ms(1000),
            floor_lag: ms(3000),
            ceiling_lead: ms(500),
            linger: ms(20),
            max_batch_bytes: 4 << 20,
            bulky: 64 << 10,
            vast: 1024,
            max_request_memory: 512 << 20,
            max_parked: 16_384,
            max_queue: 8192,
            max_exclusive_queue: 64,
            max_sharers: 32_768,
            hot: 30,
            cleanup_budget: 1024,
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Report {
    pub open_intents: usize,
    pub oldest_intent: Duration,
    /// Transaction records and resolved attempts that are not yet collected.
    pub records: usize,
    /// Parked writes and reads.
    pub waiting: usize,
    /// The writes among those.
    pub parked_writes: usize,
    /// Whether a reply waits for changes that have not been proposed yet.
    pub has_unproposed: bool,
    pub pins: usize,
    pub cached_bytes: usize,
    pub counters: Counters,
}

/// Totals since the election.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    pub prepares: u64,
    pub commits: u64,
    pub reads: u64,
    /// Writes that failed on their own terms, such as a guard.
    pub failed_writes: u64,
    /// Writes that the shard could not take.
    pub shed_writes: u64,
    /// Writes that had to wait for their keys.
    pub conflicts: u64,
    /// Pushes and Lookups that this shard sent.
    pub pushes: u64,
    pub lookups: u64,
}

impl Counters {
    pub(crate) fn count_refusal(&mut self, refusal: &Refusal) {
        match refusal {
            Refusal::Failed(_) | Refusal::Settled(_) | Refusal::Expired => self.failed_writes += 1,
            // The attempt was ended from outside, which says nothing about this shard.
            Refusal::Wounded => {}
            _ => self.shed_writes += 1,
        }
    }
}
