//! What a worker gives its coordinator, and what it gets back.

use std::time::Duration;

use tallyport_model::{
    ClusterId, GroupId, NodeId, SlotMap, Timestamp,
    event::Event,
    request::{Answer, Ticket},
    request_stage::StageTimes,
};

use crate::latency::Latency;

/// What a coordinator needs of the shard map.
pub trait Directory: Send + Sync {
    /// Which shard owns which slots.
    fn slots(&self) -> SlotMap;
    /// The nodes that hold the shard, the likeliest leader first.
    fn replicas(&self, shard: GroupId) -> Vec<NodeId>;
    /// Shows `visit` those of every shard. A large cluster's map changes often, so this should be quick.
    fn visit_replicas(&self, visit: &mut dyn FnMut(GroupId, &[NodeId])) {
        self.slots().shards().for_each(|shard| visit(shard, &self.replicas(shard)));
    }
    /// The cluster's ID, which is part of each cursor of the change feed.
    fn cluster(&self) -> ClusterId {
        ClusterId(0)
    }
    /// How many nodes the cluster has. It only paces the pings of leaders, and decides whom a read asks.
    fn nodes(&self) -> usize {
        1
    }
    /// Whether the coordinator runs on this node. That only decides whom a read asks.
    fn is_local(&self, _node: NodeId) -> bool {
        false
    }
}

/// Something that the worker must do for the coordinator, apart from sending its messages.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// Answers a request.
    Answer {
        /// The ticket with which the request was submitted.
        ticket: Ticket,
        /// The request's only answer.
        answer: Answer,
        /// For a commit, its timestamp. It is zero for a write of which only the receipt was found, and for other answers.
        committed_at: Timestamp,
    },
    /// Comes just before the answer to a request that was slow.
    Slow {
        /// The ticket with which the request was submitted.
        ticket: Ticket,
        /// Where the request's time went.
        stages: StageTimes,
    },
    /// Comes just before the answer to a batch of writes across shards that has met another transaction.
    Contended(Ticket),
    /// Comes just before the answer to a request that joined an earlier copy of itself. It has had no
    /// effect of its own, so it may still be refused.
    Joined(Ticket),
    /// Records an event in the node's log.
    Event(Event),
}

/// A coordinator's timers and limits. None of them bears on safety.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// How long after its arrival a request may wait and start attempts. An election takes less.
    pub deadline: Duration,
    /// How much longer the reply to its last attempt is awaited. The rest of the promised 3 seconds is
    /// for a busy thread to get round to reading the request and writing the reply.
    pub reply_timeout: Duration,
    /// How long a message may go unanswered before it is presumed lost.
    pub resend_timeout: Duration,
    /// How long a shard may be silent before its leader is pinged.
    pub ping_delay: Duration,
    /// How long a leader ping may go unanswered before that leader is given up.
    pub leader_timeout: Duration,
    /// A Decide goes only to a shard that was heard from as recently as this.
    pub leader_ttl: Duration,
    /// A Decide goes only to an anchor that has shown a majority since this long before the Prepares.
    pub majority_ttl: Duration,
    /// How long `OUTCOME` lets a transaction that may be under way finish, before it fences the ID.
    pub fence_delay: Duration,
    /// How long a key counts as hot after a shard last said so.
    pub hot_key_ttl: Duration,
    /// How long a wounded attempt that takes its locks in order may still wait for them. A deadlock
    /// among such attempts lasts this long.
    pub ordered_wound_grace: Duration,
    /// How often the shards are told that a pin is still wanted.
    pub pin_renewal_interval: Duration,
    /// How often the coordinator checks all of these timers.
    pub sweep_interval: Duration,
    /// A write of more bytes than this is large.
    pub large: usize,
    /// How many bytes of large writes may be under way, and how many of large replies.
    pub large_bytes_limit: usize,
    /// How many MiB the pages that are being fetched for backups may take.
    pub backup_pages_mib: usize,
    /// How many bytes of the feed it may fetch ahead of its consumers.
    pub feed_bytes: usize,
    /// How many requests may be in flight to one shard at first. A hot key starts at half.
    pub initial_window: usize,
    /// The most that may ever be in flight to one shard.
    pub max_window: usize,
    /// How long a request waits in a queue that is overloaded.
    pub overload_timeout: Duration,
    /// A long queue that is moving is overloaded if a request has waited this long in it.
    pub queue_timeout: Duration,
    /// This many requests may be under way, and this many more may queue. Others are `Overloaded`.
    pub max_requests: usize,
    /// Further large requests are `Overloaded` when they would together exceed this.
    pub max_request_bytes: usize,
    /// How much memory the outcomes of recent attempts may take, and as much again for those whose
    /// shards are silent. It must hold a second's worth, since a participant waits that long to ask.
    pub max_outcome_bytes: usize,
    /// A read whose large replies add up to more than this fails, and they are never sent.
    pub max_reply_bytes: usize,
    /// A transaction whose participants would together edit strings larger than this is aborted.
    pub max_edited_bytes: usize,
    /// A transaction that names more keys than this is aborted, since its shards lock and change
    /// them all at once.
    pub max_write_keys: usize,
    /// An anchor that holds the receipt saves a round of consensus. That is worth logging this many more
    /// bytes of steps as an intent.
    pub receipt_weight: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            deadline: ms(2000),
            reply_timeout: ms(600),
            resend_timeout: ms(500),
            ping_delay: ms(100),
            leader_timeout: ms(250),
            leader_ttl: ms(500),
            majority_ttl: ms(5),
            fence_delay: ms(100),
            hot_key_ttl: ms(3000),
            ordered_wound_grace: ms(50),
            pin_renewal_interval: ms(1000),
            sweep_interval: ms(10),
            large: 128 << 10,
            large_bytes_limit: 2 << 20,
            backup_pages_mib: 16,
            feed_bytes: 32 << 20,
            initial_window: 16,
            max_window: 4096,
            overload_timeout: ms(30),
            queue_timeout: ms(800),
            max_requests: 16_384,
            max_request_bytes: 64 << 20,
            max_outcome_bytes: 4 << 20,
            max_reply_bytes: 256 << 20,
            max_edited_bytes: 64 << 20,
            max_write_keys: 1 << 16,
            receipt_weight: 2 << 10,
        }
    }
}

impl Tuning {
    /// How many bytes of large replies a read may have. A merged one can be made in another way.
    pub(crate) fn max_large_bytes(&self, is_merged: bool) -> usize {
        if is_merged { self.large_bytes_limit } else { self.max_reply_bytes }
    }

    /// How long a shard may be pinged in vain before its requests are refused. It is short of the
    /// deadline, so that the commands behind a refused one on its connection still have time to run.
    pub(crate) fn outage_timeout(&self) -> Duration {
        self.deadline.saturating_sub(3 * self.ping_delay)
    }

    /// How long a request for such a shard still waits, in case a ping finds that it is back.
    pub(crate) fn ping_timeout(&self) -> Duration {
        3 * self.sweep_interval
    }
}

/// Totals since the start.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    /// Transactions that committed.
    pub committed: u64,
    /// Transactions that aborted, or whose IDs were reused or too old.
    pub aborted: u64,
    /// Reads that were answered.
    pub snapshots: u64,
    /// The values in all those reads. One read may serve a whole pipeline of commands.
    pub values_read: u64,
    /// Requests that were refused because a shard had no leader or no space, or a pin was lost.
    pub unavailable: u64,
    /// Requests that were answered `Overloaded`.
    pub overloaded: u64,
    /// Requests that were answered `Unknown`.
    pub unknown: u64,
    /// Attempts after a transaction's first.
    pub retries: u64,
    /// Passes after a read's first.
    pub rereads: u64,
    /// The time from a read's arrival to its answer, whatever that was.
    pub read_latency: Latency,
    /// The same for writes.
    pub write_latency: Latency,
}
