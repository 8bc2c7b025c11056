//! The fixed limits of the data path. [`Tuning`](crate::Tuning) has those that a node or a test may set.
//!
//! The constants of admission control and of the pages of history stay with their formulas.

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
/// A visit to a cold call takes a microsecond or two. A deadline may be noticed that much later.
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
/// What keeping the receipt on the anchor saves, as if it were this many bytes of steps.
pub const RECEIPT_WEIGHT: usize = 256;
/// In a cluster of this many shards, a counter that is read back is taken to be hot without a report.
pub const MANY_SHARDS: Threshold = Threshold::new(64, 2);
/// A part of more steps than this is not searched for claims.
pub const MAX_CLAIM_STEPS: usize = 16;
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
