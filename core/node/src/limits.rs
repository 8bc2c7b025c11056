//! The crate's fixed limits and tuning constants, by the file that goes by them. What is part of a format stays with that format.

/// For `admission/backlog.rs`.
pub(crate) mod backlog {
    use std::{ops::RangeInclusive, time::Duration};

    /// A turn takes as many messages as would make it this long, within these bounds.
    pub const TURN_LENGTH: Duration = Duration::from_millis(60);
    pub const MESSAGES_IN_A_TURN: RangeInclusive<usize> = 256..=4096;
    /// A message that would take the backlog past this size is dropped, and its sender sends it again.
    pub const MAX_BYTES: usize = 16 << 20;
    pub const SHELF_LIFE: Duration = Duration::from_millis(400);
}

/// For `admission/giant_gate.rs`.
pub(crate) mod giant_gate {
    use std::time::Duration;

    /// A write with more steps than this on one shard is a giant.
    pub const GIANT_STEPS: usize = 32_768;
    /// No giant needs a longer turn than this on a core of its own.
    pub const USUAL_TURN: Duration = Duration::from_millis(300);
    /// The pause is this many times the rest of a longer turn.
    pub const PAUSE_FACTOR: u32 = 6;
    pub const MAX_PAUSE: Duration = Duration::from_secs(4);
}

/// For `admission/intake.rs`.
pub(crate) mod intake {
    use std::time::Duration;

    /// A turn may spend this long on new requests however little else it has to do.
    pub const MIN_ALLOWANCE: Duration = Duration::from_micros(250);
    /// Otherwise it may spend this fraction of the time that other work has lately taken.
    pub const OTHER_WORK_DIVISOR: u32 = 2;
    pub const BEHIND_DELAY: Duration = Duration::from_millis(20);
}

/// For `admission/pressure.rs`.
pub(crate) mod pressure {
    use std::time::Duration;

    /// A turn with fewer inputs than this counts for less. If it was long, it was so because of one large
    /// request or a pause of the process, and not because of a queue.
    pub const CROWDED_TURN: u32 = 32;
    /// The delay is averaged over about this many targets, and the utilization over as many times that.
    pub const MEMORY: u32 = 4;
    /// A longer target than this lengthens neither average.
    pub const LONGEST_UNIT: Duration = Duration::from_millis(25);
    /// A thread that hardly gets a core must still report its queue.
    pub const MIN_CPU_SHARE: f32 = 0.4;
    /// A worker that is always in turns, and whose inputs wait this long, is at its target whatever the cause.
    pub const LONGEST_WAIT: Duration = Duration::from_millis(40);
    /// The delay target and the first windows suit a cluster of up to this many nodes, and change up to that many.
    pub const SMALL_CLUSTER: usize = 6;
    pub const LARGE_CLUSTER: usize = 40;
}

/// For `admission/script_time.rs`.
pub(crate) mod script_time {
    use std::time::Duration;

    /// A run that would wait for longer is refused.
    pub const MAX_WAIT: Duration = Duration::from_secs(1);
    /// So is one whose command has been under way for longer, which could otherwise ask again for ever.
    pub const MAX_AGE: Duration = Duration::from_secs(2);
}

/// For `admission/step_limiter.rs`.
pub(crate) mod step_limiter {
    use std::time::Duration;

    /// A message with no more steps than this is always taken.
    pub const FEW_STEPS: usize = 256;
    /// A turn takes no further large write once it has taken this many steps.
    pub const STEPS_PER_TURN: usize = 8192;
    /// A turn of this length is followed by a pause in large writes, if they may be its cause.
    pub const LONG_TURN: Duration = Duration::from_millis(60);
    /// They may be if one turn took this many of their steps, this recently. Their loads and their
    /// commits take later turns of their own.
    pub const MANY_STEPS: usize = STEPS_PER_TURN / 2;
    pub const BLAME_TTL: Duration = Duration::from_millis(400);
    /// A pause is this many times as long as the turn. The longest is shorter than the time for which a
    /// coordinator tries a busy shard, so a client that sends one large write after another just waits.
    pub const PAUSE_FACTOR: u32 = 2;
    pub const MAX_PAUSE: Duration = Duration::from_millis(500);
}

/// For `client_routes/former_leaders.rs`.
pub(crate) mod former_leaders {
    use std::time::Duration;

    /// Three times as long as Redisson waits between two maps.
    pub const MEMORY: Duration = Duration::from_secs(15);
}

/// For `client_routes.rs`.
pub(crate) mod client_routes {
    use std::time::Duration;

    /// A node that answered for a shard this recently is taken to lead it, whatever the map prefers.
    pub const LEADER_TTL: Duration = Duration::from_secs(1);
    /// A shard that has not answered for this long, which is more than an election takes, may well be
    /// serving on the other side of a partition.
    pub const CUT_OFF_TIMEOUT: Duration = Duration::from_secs(2);
    /// For this long after a process ends, its messages may still arrive and the map may still prefer it.
    pub const EXIT_DELAY: Duration = Duration::from_secs(5);
    /// A planner that can act needs less time than this to make the map and a shard's leader agree.
    pub const PLANNER_DELAY: Duration = Duration::from_secs(2);
    /// A node that may be cut off asks so many shards at a time, so often.
    pub const SHARDS_PER_ROUND: u16 = 64;
    pub const ROUND_INTERVAL: Duration = Duration::from_millis(250);
    /// It is cut off after so many further rounds with no answer. They are counted, and not timed, since
    /// the node may stand still.
    pub const ROUNDS_TO_ANSWER: u32 = 4;
    /// A very large cluster asks one shard in each of this many rounds, which are this far apart.
    pub const SAMPLE: (u32, Duration) = (16, Duration::from_millis(500));
    /// Once the node is cut off, it asks in only one round of this many, which still gives each shard its turn.
    pub const SAMPLE_REST: u32 = SAMPLE.0 - 1;
}

/// For `coordinator_host.rs`.
pub(crate) mod coordinator_host {
    use std::time::Duration;

    /// How long `LOCATE` waits for a shard that has not been heard from lately to answer a leader ping.
    pub const LOCATE_TIMEOUT: Duration = Duration::from_millis(100);
    /// So many plain requests at most are gathered before the coordinator takes them.
    pub const MAX_ARRIVALS: usize = 64;
    /// A request with more bytes of steps is not gathered, since nothing counts its memory meanwhile.
    pub const MAX_ARRIVAL_BYTES: usize = 16 << 10;
}

/// For `division.rs`.
pub(crate) mod division {
    use std::time::Duration;

    /// A whole map is large, so a worker asks for one no more often than this.
    pub const ASK_INTERVAL: Duration = Duration::from_millis(20);
}

/// For `event_limiter.rs`.
pub(crate) mod event_limiter {
    use std::time::Duration;

    pub const WINDOW: Duration = Duration::from_secs(10);
    /// Enough for every group of an ordinary worker to change its leader in one window.
    pub const GROUP_EVENTS_PER_WINDOW: u64 = 64;
    /// Clients can cause the other kinds at will.
    pub const OTHER_EVENTS_PER_WINDOW: u64 = 10;
}

/// For `fence.rs`.
pub(crate) mod fence {
    use std::time::Duration;

    /// A whole map is large, so a worker has one shown to another history no more often than this.
    pub const SHOW_INTERVAL: Duration = Duration::from_millis(20);
}

/// For `health/links.rs`.
pub(crate) mod health_links {
    /// With fewer nodes, cells that are forced on a cluster would leave a relay with no alternative.
    pub const LEAST_FORCED_GRID: usize = 4;
}

/// For `health/metrics_sampler.rs`.
pub(crate) mod metrics_sampler {
    use std::time::Duration;

    /// The timer whose lateness is measured. It falls due together with Raft's tick.
    pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
    /// How often the measurements go to worker 0, unless there is nothing to say.
    pub const REPORT_INTERVAL: Duration = Duration::from_millis(200);
    /// How long worker 0 goes by a report. It spans two, so that one stall is seen in the next answers.
    pub const REPORT_TTL: Duration = Duration::from_millis(450);
    /// Any timer is a little late.
    pub const MIN_STALL: Duration = Duration::from_millis(3);
    /// A stall is the thread's own work if it ran for at least this share of the time.
    pub const WORKING_PERCENT: u32 = 33;
    pub const SATURATED_PERCENT: u32 = 80;
    /// How long a bulk transfer may go on filling the network's queues after its last write.
    pub const BULK_TTL: Duration = Duration::from_secs(2);
    /// The share of packets that were retransmitted is taken over at least this many.
    pub const MIN_PACKETS: u32 = 200;
}

/// For `health/read_watch.rs`.
pub(crate) mod read_watch {
    use std::time::Duration;

    /// The most that one look adds to a wait. The disk's threads stand still whenever the whole process does.
    pub const MAX_STEP: Duration = Duration::from_millis(500);
}

/// For `health/wait_meter.rs`.
pub(crate) mod wait_meter {
    use std::time::Duration;

    /// What a request is taken to wait while its worker is full. The true wait says more about how soon the
    /// excess is refused than about the worker.
    pub const WAIT_WHEN_FULL: Duration = Duration::from_millis(300);
    /// A worker is starved if it is denied its core for this percentage of its turns' time.
    pub const STARVED_PERCENT: u8 = 33;
}

/// For `health/watchdog.rs`.
pub(crate) mod watchdog {
    use std::time::Duration;

    /// A shard that has been turning writes away counts as stalled for this long after the last,
    /// because its clients may be backing off.
    pub const DEMAND_TTL: Duration = Duration::from_secs(5);
}

/// For `leader_acks.rs`.
pub(crate) mod leader_acks {
    /// No node has replicas of more shards than this, and one that is left out only costs its reads a round.
    pub const MOST_ACKS: usize = 4096;
}

/// For `lifetime_check.rs`.
pub(crate) mod lifetime_check {
    use std::time::Duration;

    /// Another clock may be this far ahead. A node takes a reading for its own time if drift explains
    /// the difference, so a healthy cluster needs some allowance.
    pub const TOLERANCE: Duration = Duration::from_millis(250);
    pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);
}

/// For `pubsub/doubts.rs`.
pub(crate) mod doubts {
    use std::time::Duration;

    /// The reads go together, so many transactions in doubt close a subscriber about as often as one.
    pub const READ_INTERVAL: Duration = Duration::from_secs(1);
}

/// For `pubsub/publisher.rs`.
pub(crate) mod publisher {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// A round takes no further op once it has so many, or so many bytes.
    pub const ROUND_OPS: Threshold = Threshold::new(256, 2);
    pub const ROUND_BYTES: usize = 256 << 10;
    /// Further requests are refused while this much is waiting.
    pub const MAX_WAITING_BYTES: usize = 4 << 20;
    /// A round is sent again after this long, and then at intervals that double up to the second.
    pub const FIRST_RESEND: Duration = Duration::from_millis(10);
    pub const LONGEST_RESEND: Duration = Duration::from_millis(80);
    /// A node that has said nothing of a round for this long is not waited for until it speaks again.
    pub const SILENCE: Duration = Duration::from_millis(400);
    /// Such a node is sent an empty round this often, from which it learns what it has missed.
    pub const PROBE_INTERVAL: Duration = Duration::from_millis(250);
    /// Each link keeps a copy of what it is sent. So a round is not sent again to a node that has left this
    /// much unanswered, and a silent node is sent nothing but probes beyond the second.
    pub const MAX_RESENT_BYTES: usize = 512 << 10;
    pub const MAX_BYTES_FOR_SILENT: usize = 64 << 10;
    /// A request waits for its rounds for this long, and at most until the second has passed since it began.
    pub const PATIENCE: Duration = Duration::from_secs(1);
    pub const ANSWER_WITHIN: Duration = Duration::from_millis(2500);
}

/// For `pubsub/receiver.rs`.
pub(crate) mod receiver {
    use std::time::Duration;

    /// A sender that has been quiet for this long has no round left in the network, and may be forgotten.
    pub const SENDER_LIFETIME: Duration = Duration::from_secs(3600);
    /// A sender that so many checks in a row find silent may have died with messages. They are counted, and not
    /// timed, since this worker may stand still.
    pub const SILENT_CHECKS: u8 = 4;
    /// A missed round's age is measured by its sender's clock and counted back on ours. Each may be a tenth off,
    /// so the age is cut by this fraction, or the gap could seem to precede a subscription that it followed.
    pub const DRIFT_DIVISOR: u64 = 5;
    /// Timestamps that gain this much on our clock at once may show that the clock has stood still.
    pub const LEAP: Duration = Duration::from_millis(200);
}

/// For `pubsub/tally.rs`.
pub(crate) mod pubsub_tally {
    /// A listing returns at most so many names for the whole cluster, of so many bytes in all.
    pub const MAX_LISTED_NAMES: usize = 250_000;
    pub const MAX_LISTED_BYTES: usize = 8 << 20;
}

/// For `pubsub.rs`.
pub(crate) mod pubsub {
    /// An idle publisher sends rounds to at most so many nodes in a second, on average.
    pub const HEARTBEATS_PER_SECOND: usize = 32;
}

/// For `replica/leader_state.rs`.
pub(crate) mod leader_state {
    /// A leader's loads are served on the worker's own thread until they have cost this much, counting
    /// each row as so many bytes more than it holds. The rest go to the disk's threads, which ends the
    /// turn for a request that needs a great many.
    pub const QUICK_LOAD_BYTES: usize = 16 << 20;
    pub const ROW_COST: usize = 2 << 10;
}

/// For `replica/leader_transfer.rs`.
pub(crate) mod leader_transfer {
    use std::time::Duration;

    /// How often the leader tells its transferee to prepare.
    pub const REMINDER_INTERVAL: Duration = Duration::from_millis(50);
    /// How long the transferee goes on without being told again.
    pub const WARMUP_TIMEOUT: Duration = Duration::from_millis(500);
    /// A worker's transferees together load this many keys this often, which leaves it time for requests.
    pub const WARMUP_BATCH_KEYS: usize = 32;
    pub const WARMUP_BATCH_INTERVAL: Duration = Duration::from_millis(4);
    /// A worker that is never idle waits this many times as long again, since requests come first.
    pub const BUSY_SLOWDOWN: f32 = 8.0;
    /// A leader that waits for its core costs its callers more than a cold cache would, so it waits only this long.
    pub const WEAK_LEADER_PATIENCE: Duration = Duration::from_millis(400);
    /// Any further callers learn of the leader transfer when they next call.
    pub const MAX_CALLERS: usize = 4096;
}

/// For `replica/pipelining.rs`.
pub(crate) mod pipelining {
    use std::time::Duration;

    /// This many may be in flight however close together they begin.
    pub const UNSPACED: u64 = 2;
    /// A busy link to a follower is written about once a millisecond, so much closer would gain nothing.
    pub const SPACING: Duration = Duration::from_micros(800);
}

/// For `replica/quorum_recovery.rs`.
pub(crate) mod quorum_recovery {
    use std::time::Duration;

    pub const PAGE_BYTES: usize = 1 << 20;
    pub const PAGE_ENTRIES: u64 = 4096;
    /// A shard that cannot commit must not stop the recovery of others. So once a run has asked this
    /// often, at most once a second, it is given what there is.
    pub const MAX_ASKS: u32 = 20;
    /// An inspection that is not asked for again within this time is no longer wanted.
    pub const HOLD_LIMIT: Duration = Duration::from_secs(10);
}

/// For `replica_set/lost_writes.rs`.
pub(crate) mod lost_writes {
    /// Among this many nodes, each is a voter of every group.
    pub const ALL_ARE_WITNESSES: usize = 3;
}

/// For `replica_set.rs`.
pub(crate) mod replica_set {
    use std::time::Duration;

    /// A request has been refused by the time that its load has taken this long.
    pub const READ_STALL_TIMEOUT: Duration = Duration::from_secs(3);
    /// Small snapshots are taken together. Large ones take turns, so that no leader keeps its log for long.
    pub const SNAPSHOT_BYTES_AT_ONCE: u64 = 64 << 20;
}

/// For `router/post.rs`.
pub(crate) mod router_post {
    use tallyport_model::transport::QueueLimits;

    /// Only a frame of one message may be large.
    pub const FULL_BYTES: usize = QueueLimits::SERVER.large_message;
    /// The sizes of nodes that have left are forgotten once this many are known.
    pub const MOST_UNLIKE_NODES: usize = 1 << 14;
    /// With so many frames open, all are closed. The table of their places is then half full.
    pub const MOST_OPEN: usize = u8::MAX as usize;
    pub const SLOT_BITS: u32 = 9;
}

/// For `standstill.rs`.
pub(crate) mod standstill {
    use std::time::Duration;

    /// A worker that is running looks at its sockets at least this often.
    pub const MAX_SLEEP: Duration = Duration::from_secs(1);
    /// A worker that is away for so much longer than it may sleep has stood still.
    pub const STANDSTILL: Duration = Duration::from_secs(1);
}

/// For `users_fence.rs`.
pub(crate) mod users_fence {
    use std::time::Duration;

    /// A whole map is large, so a worker has one sent no more often than this.
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
}

/// For `worker/commands.rs`.
pub(crate) mod commands {
    pub const MIN_LOG_BYTES: usize = 2 << 20;
    /// One replica's backlog may take this fraction of the logs' memory, so that a shard with a hot key
    /// outlasts a pause of the engine for as long as the others do.
    pub const BURST_DIVISOR: usize = 3;
}

/// For `worker/deliver.rs`.
pub(crate) mod deliver {
    /// The most records whose keys are fetched together.
    pub const LOOK_AHEAD: usize = 32;
}

/// For `worker/turn.rs`.
pub(crate) mod worker_turn {
    use std::time::Duration;

    /// How many times in a row a worker's parts may answer each other. What is left waits for the
    /// next turn, so that no exchange can keep the worker from its inputs.
    pub const MAX_PASSES: usize = 8;
    /// No longer a wait in the backlog stretches a shard's timeouts.
    pub const LONGEST_BACKLOG: Duration = Duration::from_millis(500);
    /// A worker whose work waits this long for a core is late on all of its links, for about so long.
    pub const OFTEN_DENIED: Duration = Duration::from_millis(5);
    pub const DENIAL_MEMORY: Duration = Duration::from_secs(3);
}

/// For `worker/waves.rs`.
pub(crate) mod worker_waves {
    /// At most this many records are put in order together.
    pub const MOST_RECORDS: usize = 128;
}

/// For `worker.rs`.
pub(crate) mod worker {
    /// Besides its cache, a worker may use this fraction as much again for log entries on their way,
    /// and the same for large requests. But it can always do one large thing at a time.
    pub const IN_FLIGHT_DIVISOR: usize = 6;
    pub const MIN_REQUEST_BYTES: usize = 16 << 20;
    /// A leader takes no more writes while its next log entry is this fraction of the worker's cache.
    pub const BATCH_DIVISOR: usize = 48;
    pub const MIN_BATCH_BYTES: usize = 512 << 10;
}

/// For `wall_clocks.rs`.
pub(crate) mod wall_clocks {
    use std::time::Duration;

    use tallyport_model::transport::TokenBucket;

    /// The interval while the node has only its own clock, since its leaders wait for another.
    pub const URGENT_INTERVAL: Duration = Duration::from_millis(100);
    /// A witness is asked out of turn at most this often.
    pub const LEAST_INTERVAL: Duration = Duration::from_millis(3);
    /// It takes this many other clocks to outvote a wrong one.
    pub const WITNESSES_NEEDED: usize = 2;
    /// When no other machine has answered for so many rounds, leaders stop waiting for one.
    pub const ROUNDS_BEFORE_GOING_ON: u32 = 8;
    pub const NEIGHBOURS_PER_ROUND: usize = 4;
    /// Every question is paid for from this, so that a node which hears nothing cannot fill the network.
    pub const QUESTIONS: TokenBucket = TokenBucket::new(128, Duration::from_millis(50));
}

/// For `admission/debts.rs`.
pub(crate) mod admission_debts {
    use std::time::Duration;

    /// A debt is forgotten unless it is heard of again so soon. Heartbeats are more frequent.
    pub const MEMORY: Duration = Duration::from_millis(500);
}

// What these limits assume of each other.
const _: () = {
    assert!(step_limiter::FEW_STEPS < step_limiter::STEPS_PER_TURN);
    assert!(step_limiter::STEPS_PER_TURN < giant_gate::GIANT_STEPS);
    assert!(publisher::ROUND_BYTES <= publisher::MAX_WAITING_BYTES);
    assert!(router_post::MOST_OPEN < 1 << router_post::SLOT_BITS);
};
