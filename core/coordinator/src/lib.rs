//! The coordinator: it takes a client's request to the shards, and answers within a deadline.
//!
//! It keeps nothing durable. Whatever it was doing when it died is settled by the shards, from the
//! transaction record.
//!
//! | module | story |
//! |---|---|
//! | `coordinator` | the requests in flight: let in, driven and answered |
//! | `task`, `progress`, `context` | the kinds of work, where each stands, and what they share |
//! | `deadline` | how long a request may wait, here and in the shards |
//! | `write` | attempts: Prepare, Decide, and trying again |
//! | `read` | a snapshot in one pass or two |
//! | `finalize_outcome` | making a failure final, and `OUTCOME` |
//! | `key_scan` | listing and counting keys |
//! | `broadcast` | pinned snapshots, and orders for every shard |
//! | `routes` | who leads each shard, and which shards have gone quiet |
//! | `heat` | which keys are hot, and so make the best anchor |
//! | `latency` | how long answers took |
//! | `admission` | how much work is started for each shard and hot key, and what happens to the rest |
//! | `guard_check` | refusing a waiting transaction as soon as one of its guards is false |
//! | `shard_batches` | dividing steps among shards, and putting their outputs back in order |

mod admission;
mod broadcast;
mod context;
mod coordinator;
mod deadline;
mod finalize_outcome;
mod guard_check;
mod heat;
mod key_scan;
mod latency;
mod progress;
mod read;
mod routes;
mod shard_batches;
mod task;
mod write;

use std::time::Duration;

pub use coordinator::Coordinator;
pub use latency::Latency;
use tallyport_model::{
    Address, GroupId, NodeId,
    event::Event,
    protocol::ToShard,
    request::{Answer, Ticket},
    request_stage::StageTimes,
};

/// What a coordinator needs of the shard map.
pub trait Directory: Send + Sync {
    fn shards(&self) -> u16;
    /// The likeliest leader first.
    fn replicas(&self, shard: GroupId) -> Vec<NodeId>;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    Send {
        to: Address,
        message: ToShard,
    },
    Answer {
        ticket: Ticket,
        answer: Answer,
    },
    /// Comes just before the answer to a request that was slow.
    Slow {
        ticket: Ticket,
        stages: StageTimes,
    },
    Event(Event),
}

/// None of these bears on safety.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// How long after its arrival a request may wait and start attempts. An election takes less.
    pub deadline: Duration,
    /// How much longer the reply to its last attempt is awaited. The rest of the promised 3 seconds is
    /// for a busy thread to get round to reading the request and writing the reply.
    pub reply_grace: Duration,
    /// How long a message may go unanswered before it is presumed lost.
    pub resend: Duration,
    /// How long a shard may be silent before its leader is pinged.
    pub quiet: Duration,
    /// How long a leader ping may go unanswered before that leader is given up.
    pub unanswered: Duration,
    /// A write goes only to shards that were heard from as recently as this.
    pub fresh: Duration,
    /// A Decide goes only to an anchor that has shown a majority since this long before the Prepares.
    pub majority_ttl: Duration,
    /// How long `OUTCOME` lets a transaction that may be under way finish.
    pub outcome_grace: Duration,
    /// How long a key counts as hot after a shard last said so.
    pub heat: Duration,
    /// How often the shards are told that a pin is still wanted.
    pub renewal: Duration,
    /// How often all of the above are looked at.
    pub sweep: Duration,
    /// A write that is larger than this is bulky.
    pub large: usize,
    /// How many bytes of bulky writes may be under way, and how many of bulky replies.
    pub large_bytes_limit: usize,
    /// How many requests may be in flight to one shard at first, and at most. A hot key starts at half.
    pub initial_window: usize,
    pub max_window: usize,
    /// How often a queue's growth is judged.
    pub admission_interval: Duration,
    /// How long a request waits in a queue that is overloaded.
    pub overload_timeout: Duration,
    /// How long a request waits in a long queue that is not overloaded.
    pub queue_timeout: Duration,
    /// This many requests may be under way, and this many more may queue. Others are `Overloaded`.
    pub max_requests: usize,
    /// So are further large requests, when they would together be larger than this.
    pub max_request_bytes: usize,
    /// A read whose large replies add up to more than this fails, and they are never sent.
    pub max_reply_bytes: usize,
    /// A transaction whose participants would together edit strings larger than this is aborted.
    pub max_edited_bytes: usize,
    /// So is one that names more keys than this, since its shards lock and change them all at once.
    pub max_write_keys: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            deadline: ms(2000),
            reply_grace: ms(600),
            resend: ms(500),
            quiet: ms(100),
            unanswered: ms(250),
            fresh: ms(500),
            majority_ttl: ms(5),
            outcome_grace: ms(100),
            heat: ms(3000),
            renewal: ms(1000),
            sweep: ms(10),
            large: 128 << 10,
            large_bytes_limit: 2 << 20,
            initial_window: 16,
            max_window: 4096,
            admission_interval: ms(50),
            overload_timeout: ms(30),
            queue_timeout: ms(800),
            max_requests: 16_384,
            max_request_bytes: 64 << 20,
            max_reply_bytes: 256 << 20,
            max_edited_bytes: 64 << 20,
            max_write_keys: 1 << 16,
        }
    }
}

impl Tuning {
    /// How long a shard may be pinged in vain before its requests are refused. It is short of the
    /// deadline, so that the commands behind a refused one on its connection still have time to run.
    fn outage_timeout(&self) -> Duration {
        self.deadline.saturating_sub(3 * self.quiet)
    }

    /// How long a request for such a shard still waits, in case a ping finds that it is back.
    fn ping_timeout(&self) -> Duration {
        3 * self.sweep
    }
}

/// Totals since the start.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    pub committed: u64,
    pub aborted: u64,
    pub snapshots: u64,
    /// In all those snapshots. One may serve a whole pipeline of commands.
    pub values_read: u64,
    /// Answers that are not final.
    pub unavailable: u64,
    pub overloaded: u64,
    pub unknown: u64,
    /// Attempts after a transaction's first, and passes after a read's first.
    pub retries: u64,
    pub rereads: u64,
    /// From a request's arrival to its answer, whatever that was.
    pub read_latency: Latency,
    pub write_latency: Latency,
}
