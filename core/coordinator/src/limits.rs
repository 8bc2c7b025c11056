//! The fixed limits of the data path. [`Tuning`](crate::Tuning) has those that a node or a test may set.
//!
//! Those of admission control and of the pages of history follow, by the file that goes by them.

use std::time::Duration;

use tallyport_model::{Pressure, Threshold};

// Requests, and their copies.

/// Smaller requests are bounded well enough by their number, and are never refused for their size.
pub const SMALL_REQUEST: usize = 4 << 10;
/// No more copies of a large request may join its call, since each is given its own outputs.
pub const MAX_BULKY_COPIES: usize = 8;
/// A request of more steps than this is first looked through for a second shard.
pub const FEW_STEPS: u32 = 16;
/// The size of the cluster changes the first windows by at most this factor.
pub const MAX_INITIAL_SCALE: f32 = 4.0;
/// A worker whose queue is overloaded reports this fraction of its pressure, or that one for a backlog.
pub const FLOOD_DIVISOR: u16 = 2;
pub const BACKLOG_DIVISOR: u16 = 3;
/// From this pressure on, a worker whose queue is overloaded takes itself for the cause.
pub const FULL_PRESSURE: Pressure = Pressure(50);
/// No request weighs more than this at a gate. It would go alone, and earn the longest pause, anyway.
pub const MAX_PERMIT_COST: usize = 256 << 20;
/// The table of IDs has at least this many places for each ID, so that a free one is seldom far off.
pub const PLACES_PER_ID: usize = 4;
pub const FIRST_PLACES: usize = 64;
/// A reply is given the time of so many of its shard's slowest commits. The next commit may also wait for
/// room in the log, and for the syncs of a new log file.
pub const COMMITS_PER_REPLY: u32 = 3;
/// What the buffer for a Decide's outputs may keep between its uses.
pub const MAX_SPARE_OUTPUT_BYTES: usize = 4 << 10;

// Sweeps.

/// A pass over more calls than this is followed by a rest of so long for each further one, up to a limit.
/// A visit to a cold call takes a microsecond or two. A resend or the end of a wait may be that much later.
pub const FEW_VISITS: usize = 256;
pub const REST_PER_VISIT: Duration = Duration::from_micros(30);
pub const LONGEST_REST: Duration = Duration::from_millis(150);

// Reads.

/// A read of more steps than this has messages of its own, which a worker may turn away.
pub const MAX_BATCHED_STEPS: usize = 64;
/// A read of several shards has a seat if it has no more steps than this, each of which has a bit.
pub const MAX_SPREAD_STEPS: usize = u16::BITS as usize;
/// A wave has at most this many reads, which keeps its messages small.
pub const MAX_WAVE_READS: usize = 256;
/// After the leader's reply, an ack is awaited for as long again as that took, and at least this.
pub const MIN_ACK_TIMEOUT: Duration = Duration::from_millis(10);
/// So many finished waves are kept for their memory, and so many batches.
pub const MAX_SPARE_WAVES: usize = 16;
pub const MAX_SPARE_BATCHES: usize = 256;
/// The same for the reads of several shards, and for writes. Only small ones are kept.
pub const MAX_SPARE_REQUESTS: usize = 64;
/// What an emptied batch may keep.
pub const MAX_SPARE_BATCH_BYTES: usize = 16 << 10;
/// How long a follower that has failed a read is passed over.
pub const FOLLOWER_AVOIDANCE: Duration = Duration::from_secs(5);
/// A page of a scan goes on to further shards for this fraction of a request's time. Its names are yet to be read.
pub const PAGE_TIME_DIVISOR: u32 = 8;
/// A page always goes on to so many, so that a stall in a small cluster does not shorten it.
pub const MIN_PAGE_SHARDS: u32 = 64;

// Writes.

/// Writes that touch no more rows than this are bounded well enough by their number.
pub const FEW_ROWS: Threshold = Threshold::new(128, 4);
/// Each row of a larger write weighs about what it will take in a cache. Each key weighs as much
/// again, since it has an entry and a lock of its own.
pub const ROW_WEIGHT: usize = 160;
/// No request draws more members than this from one shard.
pub const MOST_POPPED: u64 = 100_000;
/// In a cluster of this many shards, a counter that is read back is taken to be hot without a report.
pub const MANY_SHARDS: Threshold = Threshold::new(64, 2);
/// A pause that has doubled so often is longer than any deadline.
pub const MAX_DOUBLINGS: u8 = 10;
/// What remembering an attempt costs besides its receipt, with its share of a tree.
pub const RECENT_ATTEMPT_BYTES: usize = 128;

// Checks of guards.

/// A queued racer is checked after this many sweeps, then after one more, and then ever less often.
pub const FIRST_CHECK_SWEEPS: u32 = 3;
/// This many calls that guard one key share a check, even if the budget is spent.
pub const CHECK_CROWD: Threshold = Threshold::new(8, 2);
/// How many of the keys whose guards have lately failed are remembered.
pub const LOST_KEYS: usize = 64;
/// Until a guard has failed, a commit is suspected of having won a race only this often. With many
/// coordinators, each has the budget to check every commit, and the hot shard would pay for them all.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Checks that find nothing wrong are wasted, so only this many are made in a second, or in a burst.
pub const WASTED_PER_SECOND: u32 = 250;
pub const WASTED_IN_A_BURST: u32 = 32;
/// No check is made for this long after a reply from an overloaded worker.
pub const CHECK_PAUSE: Duration = Duration::from_millis(250);

// Routes.

/// Pings stop when no request has wanted the shard for this long.
pub const DEMAND_TTL: Duration = Duration::from_secs(10);
/// A leader that was given up and then answers is slow, not dead. Giving it up again, and redoing
/// the work sent to it, would make it slower, so for a while it gets timeouts this many times as
/// long.
pub const SLOW_LEADER_FACTOR: u32 = 3;
pub const SLOW_LEADER_TTL: Duration = Duration::from_secs(5);
/// Once so many replies in a second have used half of their time, the others are more likely late than lost.
/// They are then given this fraction of that time more, which ends before their intents are pushed.
pub const LATE_REPLIES: u32 = 4;
pub const EXTRA_TIME_WHEN_LATE: f32 = 0.8;
/// A leader that takes this long to answer a ping has been in a long turn.
pub const LATE_ANSWER: Duration = Duration::from_millis(100);
/// Up to this many silent shards, about what one node leads, are pinged at the full pace.
pub const FEW_SILENT: usize = 16;
/// The most by which that pace is divided, since intents must be settled soon after a network heals.
pub const MAX_PING_SLOWDOWN: usize = 20;

// A member gives its number of steps in a byte, and its own number in two.
const _: () = assert!(MAX_BATCHED_STEPS <= u8::MAX as usize && MAX_WAVE_READS <= u16::MAX as usize);
const _: () = assert!(FIRST_PLACES.is_power_of_two() && PLACES_PER_ID > 1);

/// For `admission/demand.rs`.
pub(crate) mod demand {
    use std::time::Duration;

    /// The rate of service is an average over about this many seconds.
    pub const RATE_SECONDS: f32 = 3.0;
    /// A higher rate that has been served for about this long, with no overload, is usual too.
    pub const LATEST_SECONDS: f32 = 0.3;
    /// In an overload, the *usual* rate takes this long to follow that down. What is served then says
    /// nothing about the demand.
    pub const USUAL_SECONDS: f32 = 60.0;
    /// The bound on a worker's requests in flight allows for at least this share of the usual rate.
    pub const LEAST_USUAL_SHARE: f32 = 0.7;
    /// A surge is demand beyond this multiple of the usual rate, by what is served in so many seconds.
    pub const MARGIN: f32 = 1.25;
    pub const BURST_SECONDS: f32 = 0.2;
    /// A worker that has not looked for this long has stalled. What it has missed meanwhile, and what it has
    /// refused, is no surge when it comes, unless that is much later than so many seconds.
    pub const STALL: Duration = Duration::from_millis(40);
    pub const EXPECTED_SECONDS: f32 = 1.0;
    /// *Many* are refused if that is this share of those that are served, over about so many seconds.
    pub const MANY: f32 = 0.5;
    pub const REFUSAL_SECONDS: f32 = 0.1;
    /// A surge counts until many have not been refused for this long.
    pub const MEMORY: Duration = Duration::from_secs(2);
    /// A low rate varies by chance, so links are blamed on a surge only if it has so many requests more.
    pub const CHANCE_REQUESTS: f32 = 12.0;
    /// How long the backlog of a lost leader is given to clear.
    pub const RECOVERY_TIME: Duration = Duration::from_secs(6);
    /// Requests that were refused before may have one in so many turns. They may save up those of a second,
    /// since they come back in bunches, and always so many.
    pub const TURNS_PER_RESEND: f32 = 4.0;
    pub const LEAST_SAVED_TURNS: f32 = 16.0;
}

/// For `admission/keys.rs`.
pub(crate) mod admission_keys {

    /// When this many keys have gates, a report of another is ignored until some have cooled.
    pub const MAX_KEYS: usize = 4096;
    /// A key for which this many requests wait is worth a line in the log.
    pub const NOTEWORTHY_QUEUE: usize = 32;
    /// A slow node throttles a key for which this many requests wait in its shard.
    pub const CONTENDED_QUEUE: u32 = 4;
}

/// For `admission/players.rs`.
pub(crate) mod players {
    use std::time::Duration;

    /// The replies are averaged over this long, and say nothing if they are fewer than this.
    pub const INTERVAL: Duration = Duration::from_millis(50);
    pub const LEAST_REPLIES: u32 = 10;
    /// A job has one request in flight to a shard when replies take this multiple of their calm time, and so
    /// many microseconds more.
    pub const TOLERATED: (f32, f32) = (1.7, 500.0);
    /// The calm time follows each interval by this share of the difference.
    pub const GAIN: f32 = 0.1;
    /// A job cannot be the cause once it has had no reply for so many intervals, or this pressure in as many.
    pub const SETTLING_INTERVALS: u32 = 20;
    pub const STOPPED: f32 = 1.3;
}

/// For `admission/queue.rs`.
pub(crate) mod admission_queue {
    use std::time::Duration;

    /// In a lane no longer than this, a request may wait until its deadline.
    pub const SHORT_LANE: usize = 8;
    /// A request that comes this long after its time began may reach its deadline before those ahead of it.
    pub const LATE_ARRIVAL: Duration = Duration::from_millis(10);
    /// Each write that leaves a lane lets so many reads pass it, up to this multiple of its window.
    pub const READS_PER_WRITE: f32 = 32.0;
    pub const MOST_PASSING: f32 = 4.0;
    /// The worker's own permit is the last bound, so it is overdrawn by little.
    pub const MOST_PASSING_WORKER: f32 = 0.25;
}

/// For `admission/refusal.rs`.
pub(crate) mod refusal {

    /// A lane is long if it holds at least this share of its window.
    pub const LEAST_LONG_SHARE: f32 = 0.25;
}

/// For `admission/span.rs`.
pub(crate) mod admission_span {
    use std::time::Duration;

    /// The worker is *behind* if it is in turns for this share of its time, and half of its replies take this long.
    pub const BUSY: f32 = 0.7;
    pub const SLOW_MICROS: u32 = 150_000;
    /// That is judged this often, by at least so many replies. Two verdicts in a row bring the bound in.
    pub const INTERVAL: Duration = Duration::from_millis(100);
    pub const LEAST_REPLIES: u32 = 30;
    /// The span shrinks to the first of these seconds while the worker is behind, and the bound ends at the second.
    pub const SPANS: (f32, f32) = (0.2, 1.5);
    pub const SHRINKING: f32 = 0.6;
    pub const GROWTH: f32 = 1.2;
    /// So many requests may always be in flight, since a smaller number cures nothing that is slow by itself.
    pub const LEAST_REQUESTS: f32 = 64.0;
}

/// For `admission/window.rs`.
pub(crate) mod window {

    pub const MIN_LIMIT: f32 = 1.0 / 64.0;
    /// A window grows to no more than this many times what is in flight, which bounds a sudden burst.
    pub const HEADROOM: f32 = 3.0;
    /// The average of the work in flight is taken over about this many requests.
    pub const USAGE_SAMPLES: f32 = 8.0;
    /// A window is seldom used if it is more than this many times that average. Only a large cluster's start so.
    pub const SELDOM_USED: f32 = 16.0;
    /// The trend is the average direction of the reports in about this many round trips.
    pub const TREND_ROUND_TRIPS: f32 = 4.0;
    /// The share of a full step that a window takes against its trend.
    pub const MIN_GAIN: f32 = 0.1;
    /// A pressure of this many times what suits a window still leaves its steps to its trend.
    pub const GENTLE_EXCESS: f32 = 1.5;
    /// Reports that come together are taken together, as long as a round trip still has this many steps.
    pub const STEPS_PER_ROUND_TRIP: f32 = 8.0;
}

/// For `admission/worker_permit.rs`.
pub(crate) mod worker_permit {
    use std::time::Duration;

    use tallyport_model::Pressure;

    /// The wait on the links that the limit keeps to, the wait at which a surge brings one in, and the
    /// lateness of a whole cluster that does so anyway.
    pub const TARGET: Duration = Duration::from_millis(20);
    pub const ONSET: Duration = Duration::from_millis(40);
    pub const COLLAPSE: Duration = Duration::from_millis(200);
    /// A worker that is always computing allows this many times as much again. Its long turns delay messages
    /// too, and they are what makes it efficient.
    pub const BUSY_ALLOWANCE: f32 = 4.0;
    /// The mailboxes are full if three replies in four report this, of at least so many replies.
    pub const FULL_MAILBOX: Pressure = Pressure(125);
    pub const REPLIES_PER_VERDICT: u32 = 30;
    /// They must stay so for this long to bring a limit in. What a stalled link delivers at once is gone sooner.
    pub const LASTING: Duration = Duration::from_millis(150);
    /// That counts as this wait on the links.
    pub const FULL_MAILBOX_WAIT: Duration = Duration::from_millis(30);
    /// The limit changes once so many new round trips have been timed, and by at most this factor.
    pub const SAMPLES_PER_STEP: u64 = 30;
    pub const MAX_STEP: f32 = 2.0;
    /// Until the wait has been this short for that long, it grows by one request or by a share of itself.
    /// Otherwise the few workers whose paths are emptiest would take hundreds of places, and flood the rest.
    pub const NO_QUEUE: Duration = Duration::from_millis(2);
    pub const QUIET: Duration = Duration::from_millis(500);
    pub const GROWTH: f32 = 0.06;
    pub const MAX_LIMIT: f32 = 65_536.0;
    /// What is in flight at the onset has piled up, so the limit begins at this fraction of it.
    pub const FIRST_DIVISOR: f32 = 8.0;
    /// The limit ends when no request has needed more for this long.
    pub const LINGER: Duration = Duration::from_secs(3);
    /// It is at least so many requests, and at least what has lately been served in this time. So it never
    /// holds back a worker whose requests are answered sooner than that.
    pub const MIN_LIMIT: f32 = 2.0;
    pub const LEAST_SPAN: Duration = Duration::from_millis(60);
}

/// For `admission.rs`.
pub(crate) mod admission {

    /// A request of low priority takes every wait for this many times as long, so it has given way
    /// almost wholly before any other request must wait.
    pub const LOW_PRIORITY_FACTOR: f32 = 2.5;
    /// What a job of low priority takes the least debt for, and the most. The first allows it 60 requests in flight
    /// to a shard, and the second one for a fortieth of the time.
    pub const PRESSURE_OF_DEBT: [f32; 2] = [0.6, 1.6];
    /// A shard's share is what it can be sent in a round trip of this many microseconds. One that is further
    /// away gets as many requests a second, and so more at once.
    pub const NEAR_MICROS: f32 = 30_000.0;
    /// This already gives the least share. A later reply comes from a stall, which is no reason to shrink faster.
    pub const MAX_LATE_PRESSURE: f32 = 2.0;
}

/// For `download.rs`.
pub(crate) mod download {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Pages go in pieces for this long after one has missed its deadline.
    pub const SLOW_TTL: Duration = Duration::from_secs(30);
    /// A page that has got no further for this long gives way to another.
    pub const CLAIM_TTL: Duration = Duration::from_secs(5);
    /// All the shards together may send this much whole, which is twice an ordinary page of the feed.
    pub const WHOLE_BYTES: Threshold = Threshold::new(512 << 10, 1200);
    /// However many shards there are, each may send this much, whole or as a piece.
    pub const LEAST_BYTES: Threshold = Threshold::new(4 << 10, 300);
    /// How much one round of pieces asks for at first, and at most.
    pub const FIRST_ROUND_BYTES: Threshold = Threshold::new(64 << 10, 600);
    pub const MAX_ROUND_BYTES: usize = 64 << 20;
    /// A round is to spend about this long on its link. Its reply is awaited for twice as long, at least.
    pub const ROUND_TIME: Duration = Duration::from_millis(300);
    /// An ordinary page is halved at most so many times.
    pub const MAX_HALVINGS: u32 = 6;
    /// What may come whole is halved less often, so that small pages never compete for the one room.
    pub const MAX_WHOLE_HALVINGS: u32 = 3;
}

/// For `mergers/merger.rs`.
pub(crate) mod merger {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// About how many bytes of records one page has. Trades wait while a worker merges it.
    pub const PAGE_BYTES: Threshold = Threshold::new(256 << 10, 600);
    /// A page for which every shard was asked may have this much for each, up to so many ordinary pages.
    pub const ASKED_PAGE: (usize, usize) = (1 << 10, 3);
    /// However many shards there are, each may return this much.
    pub const LEAST_SHARE: Threshold = Threshold::new(2 << 10, 150);
    /// A window grows by this factor.
    pub const GROWTH: usize = 4;
    /// A stream is low when it has only this fraction of its share left.
    pub const LOW_DIVISOR: usize = 3;
    /// A round is prompt if it takes this long, and so much more for each shard that there is.
    pub const PROMPT_ROUND: (Duration, Duration) =
        (Duration::from_millis(150), Duration::from_micros(200));
}

/// For `mergers.rs`.
pub(crate) mod mergers {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Further consumers take turns with the merger that has come least far.
    pub const MAX_MERGERS: Threshold = Threshold::new(8, 2);
    /// A merger is dropped when its consumer has been away for this long.
    pub const TTL: Duration = Duration::from_secs(5);
}

/// For `tasks/broadcast.rs`.
pub(crate) mod broadcast {

    /// A request about history holds more memory than this in records only while it has its permit.
    pub const FEW_RECORD_BYTES: usize = 64 << 10;
    /// Fewer shards than this fraction of all may be late through their own fault, and not for the size of a page.
    pub const STRAGGLER_DIVISOR: usize = 16;
}

/// For `tasks/history/feed.rs`.
pub(crate) mod history_feed {

    /// A window has at most this much for each node that leads a shard, which is far less than fills a link's queue.
    pub const WINDOW_BYTES_PER_NODE: usize = 3 << 20;
}

/// For `tasks/history.rs`.
pub(crate) mod history {
    use tallyport_model::Threshold;

    /// However many shards there are, each may return this much.
    pub const LEAST_SHARD_BYTES: Threshold = Threshold::new(2 << 10, 150);
    /// A page of a key's history is halved until its records on any one shard are no larger than this.
    pub const KEY_BYTES: Threshold = Threshold::new(1 << 20, 500);
    /// More shards than this share what so many may return.
    pub const KEY_SHARDS: usize = 4;
}

/// For `tasks/write/lending.rs`.
pub(crate) mod lending {

    /// The keys that a script finds may change with a hot key, and a session can hold that one still.
    pub const MAX_DISCOVERIES: u8 = 4;
    /// A key for which so many wait is lent too slowly.
    pub const CROWD: u32 = 4;
}

/// For `hot_keys.rs`.
pub(crate) mod hot_keys {

    /// When this many are known, a report is ignored until others have expired.
    pub const MAX_KEYS: usize = 4096;
}
