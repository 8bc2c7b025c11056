//! The limits that keep one request, or a burst of them, from stopping the shard.
//!
//! Each bounds one resource: the size of a log entry, the wait for the log, the length of a turn,
//! the large strings that are being rewritten, the keys that rows repeat, old versions, and the reserve of a full disk.
//!
//! All of the crate's fixed limits and tuning constants follow, by the file that goes by them. What is part of a format stays with that format.

pub mod entry_size;
pub mod full_disk;
pub mod large_edits;
pub mod log_queue;
pub mod old_versions;
pub mod repeated_names;
pub mod saving;
pub mod shared_room;
pub mod turn_budget;

/// For `backup/check.rs`.
pub(crate) mod backup_check {
    use tallyport_model::Threshold;

    /// One load has this many rows, if it has not reached `Range::MAX_BYTES`.
    pub const PAGE_ROWS: Threshold = Threshold::new(4096, 40);
}

/// For `backup/pin.rs`.
pub(crate) mod backup_pin {
    use std::time::Duration;

    /// Clients may hold so many pins, and backups as many more, so that neither can block the other.
    /// Each keeps the engine from discarding what is overwritten.
    pub const MAX_PINS: usize = 8;
    /// A pin whose patch would be larger is lost, and its coordinator tries again.
    pub const MAX_PATCH_BYTES: usize = 128 << 20;
    /// How long a pin lasts before its first renewal, and after each.
    pub const FIRST_LEASE: Duration = Duration::from_secs(4);
    pub const LEASE: Duration = Duration::from_secs(10);
    /// How long a write waits for pins. Its intents on other shards would be pushed after a second.
    pub const MAX_HOLD_BACK: Duration = Duration::from_millis(700);
}

/// For `backup/pinned_read.rs`.
pub(crate) mod pinned_read {
    use tallyport_model::Threshold;

    /// Further reads of pins are dropped, and their coordinators ask again.
    pub const MAX_PINNED_READS: usize = 256;
    /// A page ends with this many rows, if it has not reached `Range::MAX_BYTES`. Trades wait while
    /// a worker converts it.
    pub const PAGE_ROWS: Threshold = Threshold::new(1024, 40);
}

/// For `backup/restore.rs`.
pub(crate) mod restore {
    use std::time::Duration;

    /// A claim that finds an empty shard busy shuts it for this long, in which time it is sent again.
    pub const DRAIN_TIME: Duration = Duration::from_secs(2);
}

/// For `backup/standby.rs`.
pub(crate) mod standby {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// The keys of so many items are loaded together, and as many of their fields as can take so many bytes.
    pub const STEP_ITEMS: Threshold = Threshold::new(256, 7);
    pub const STEP_BYTES: Threshold = Threshold::new(8 << 20, 200);
    /// How often it looks whether the log or the engine has caught up.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(2);
}

/// For `cost.rs`.
pub(crate) mod cost {
    use tallyport_model::Threshold;

    /// The most that one request may log in one shard, apart from its record and its receipt.
    pub const MAX_CHANGE_BYTES: usize = 32 << 20;
    /// The most that a commit logs and records beyond that, to put the collections that it shares in order.
    pub const MAX_MERGE_BYTES: Threshold = Threshold::new(4 << 20, 700);
    /// The most that one shard returns for one request, so that the reply fits in a message.
    pub const MAX_OUTPUT_BYTES: usize = 32 << 20;
    /// One record of history keeps no more old values than this. A few bytes of request can delete any amount.
    pub const MAX_OLD_VALUE_BYTES: Threshold = Threshold::new(4 << 20, 120);
    /// In units of `Cost`. It takes some tens of milliseconds, which ordinary traffic never comes near.
    pub const BUDGET: Threshold = Threshold::new(100_000, 24);
    /// Copying this much into fresh memory takes about as long as a step.
    pub const BYTES_PER_UNIT: usize = 256;
}

/// For `eval/edit.rs`.
pub(crate) mod eval_edit {
    /// A slice ends once it holds this much, however many fields were asked for.
    pub const MAX_SLICE_BYTES: usize = 1 << 20;
    /// As in Redis, a scan returns a small hash or set at once, whatever its `COUNT`.
    pub const WHOLE_SLICE_FIELDS: usize = 512;
    /// Fields that share a place come in one slice. Chance puts two or three there, but names can be
    /// made to collide, so a place that holds more than either of these is refused.
    pub const MAX_PLACE_FIELDS: usize = 1024;
    pub const MAX_PLACE_BYTES: usize = 4 * MAX_SLICE_BYTES;
    /// No client can give a field a longer name than this.
    pub const MAX_NAME_BYTES: u64 = 4 << 10;
}

/// For `eval/ordered.rs`.
pub(crate) mod ordered {
    use tallyport_model::Threshold;

    /// One trial of a request's steps notes no more missing rows than this.
    pub const MAX_LACKED_ROWS: Threshold = Threshold::new(16_384, 9);
    /// A request goes through no more than this to merge tails. The longest list's takes two thirds of it.
    pub const MAX_MERGED_BYTES: usize = 64 << 20;
    /// A page has this many rows more than its step wants, for the steps that will follow it.
    pub const READ_AHEAD_ROWS: Threshold = Threshold::new(64, 1);
}

/// For `eval/plan/draft.rs`.
pub(crate) mod plan_draft {
    use tallyport_model::Threshold;

    /// A step's key has its place in one byte.
    pub const MAX_STEPS: Threshold = Threshold::new(255, 2);
    /// The most that the steps may take, go through or return, and about the most that they may log.
    pub const MAX_BYTES: usize = 64 << 10;
    /// The buffers keep room for so many keys.
    pub const SPARE_KEYS: usize = 32;
    /// A step is run again so many times with the rows that it lacked, if the engine has those at hand.
    pub const MAX_LOADS: usize = 8;
}

/// For `eval/plan/glance.rs`.
pub(crate) mod glance {
    use tallyport_model::Threshold;

    /// A step gives up once it has gone through so many ordered rows, so that little is wasted.
    pub const MAX_GLANCED_ROWS: Threshold = Threshold::new(1024, 6);
}

/// For `eval/plan/load.rs`.
pub(crate) mod plan_load {
    use tallyport_model::{Threshold, rows::Range};

    /// A load batch ends with this many loads, or when they might return this many bytes.
    pub const LOAD_BATCH_ROWS: Threshold = Threshold::new(1024, 4);
    pub const LOAD_BATCH_BYTES: usize = 16 << 20;
    /// A request whose deletions would take more memory than this deletes in bulk.
    pub const BULK_DELETION_BYTES: Threshold = Threshold::new(8 << 20, 500);
    /// See `Demand::room`.
    pub const MEMORY_PER_REPLY_BYTE: usize = 4;
    pub const ROOM_PER_OUTPUT: usize = 32;
    pub const LARGE_READ_BYTES: Threshold = Threshold::new(1 << 20, 200);
    /// A large collection is loaded in one piece too, if its rows would have no more bytes than a page.
    pub const MAX_WHOLE_LOAD_BYTES: Threshold = Threshold::new(Range::MAX_BYTES, 0);
    /// So many packed fields take a worker less time than a page of rows does.
    pub const MAX_WHOLE_LOAD_FIELDS: usize = 16_384;
}

/// For `eval/plan/loan.rs`.
pub(crate) mod plan_loan {
    /// The anchor rebuilds each copy for each run, and its thread is the one that a hot key depends on.
    pub const MAX_LENT_ROWS: usize = 256;
    pub const MAX_LENT_BYTES: usize = 16 << 10;
    /// Late writes are in the anchor's record, and in the message to each participant.
    pub const MAX_LATE_BYTES: usize = 32 << 10;
    /// The most that they may log and record. Each lender keeps this much of its own limit for them.
    pub const MAX_LATE_CHANGE_BYTES: usize = 1 << 20;
}

/// For `eval/plan/memo.rs`.
pub(crate) mod plan_memo {
    /// A request keeps its memo while it waits for a lock, so a step that went through more has none.
    pub const MAX_BYTES: usize = 16 << 10;
}

/// For `eval/plan/need.rs`.
pub(crate) mod plan_need {
    /// An edited string is copied into the cache, the log entry, the messages to followers, and several
    /// buffers of the log and the engine.
    pub const COPIES_OF_AN_EDIT: usize = 8;
}

/// For `eval/plan/order.rs`.
pub(crate) mod plan_order {
    use tallyport_model::Threshold;

    /// A command with fewer fields than this is left as it is.
    pub const MANY_FIELDS: Threshold = Threshold::new(256, 3);
}

/// For `eval/plan/spent.rs`.
pub(crate) mod plan_spent {
    /// Once a request's steps have taken this much effort, any that would take more
    /// fails, since everything else on the thread waits for them.
    pub const MAX_EFFORT: u64 = 1 << 20;
    /// Floats are added exactly, which takes long if the terms and the sum have more digits than this.
    pub const FEW_DIGITS: usize = 256;
    /// Once such sums have had this many digits in all, any further sum fails.
    pub const MAX_DIGITS: usize = 1 << 20;
}

/// For `eval/plan/vote.rs`.
pub(crate) mod vote {
    /// No fewer keys that are loaded to be deleted come to `BULK_DELETION_BYTES`. Stored intents depend on this.
    pub const FEWEST_STEPS_IN_BULK: usize = 8;
    /// A counter that others share may have gained so many digits by the time of the commit.
    pub const GROWTH_PER_STEP: usize = 20;
}

/// For `eval/plan.rs`.
pub(crate) mod eval_plan {
    use tallyport_model::Threshold;

    /// A request's steps in one shard run in one turn, so it may have no more than this.
    pub const MAX_STEPS: usize = 125_000;
    /// So many steps fit in a log entry, whatever their keys and values.
    pub const FEW_STEPS: Threshold = Threshold::new(16, 2);
    /// A request with more steps than this in one shard locks its collections whole.
    pub const MAX_SHARING_STEPS: usize = 1024;
}

/// For `eval/probe.rs`. A stored intent draws again at its commit, so those that affect a draw cannot be retuned.
pub(crate) mod eval_probe {
    use tallyport_model::Threshold;

    /// A window holds so many rows on average. One in 100,000 holds more than there are ranks.
    pub const WINDOW_ROWS: u64 = 2;
    pub const RANKS: u64 = 10;
    /// A probe loads at most so many rows at a time, or one if values are long.
    pub const PAGE_ROWS: u64 = 4;
    /// About how many rows are loaded for each hit.
    pub const ROWS_PER_HIT: u64 = RANKS / WINDOW_ROWS * PAGE_ROWS;
    /// So many rows are measured to learn how densely they lie, unless their values are longer than this.
    pub const MEASURED_ROWS: usize = 32;
    pub const MAX_MEASURED_BYTES: usize = 4 << 10;
    /// A larger draw cannot afford its probes. It lists a collection of up to so many fields whole, and from
    /// any other it takes all that this many windows hold. Those neighbours are then drawn together.
    pub const MAX_HITS: Threshold = Threshold::new(4096, 40);
    pub const MAX_LISTED: Threshold = Threshold::new(1 << 17, 100);
    /// A step asks for no more pages than this at a time.
    pub const MAX_LOADS: usize = 1024;
}

/// For `eval/sample.rs`.
pub(crate) mod sample {
    use super::cost::MAX_OUTPUT_BYTES;

    /// A stretch has this many fields to spare, or fewer if they would take more than these bytes.
    pub const SPARE_FIELDS: usize = 64;
    pub const SPARE_BYTES: usize = 64 << 10;
    /// One request may draw no more different fields than this from all of a shard's keys.
    pub const MAX_DRAWN: usize = 100_000;
    /// What each drawn field counts for in a reply, besides its bytes.
    pub const BYTES_PER_DRAW: usize = 32;
    /// No reply has room for more draws than this, so a step that asks for more fails at once.
    pub const MAX_DRAWS: u64 = (MAX_OUTPUT_BYTES / BYTES_PER_DRAW) as u64;
}

/// For `history/backups.rs`.
pub(crate) mod backups {
    /// Beyond this many, the backup that is furthest behind is forgotten.
    pub const MAX_BACKUPS: usize = 8;
}

/// For `history/epochs.rs`.
pub(crate) mod epochs {
    /// Beyond so many leaders within the retention period, the oldest cursors are refused.
    pub const MAX_EPOCHS: usize = 1 << 15;
}

/// For `history/gc.rs`.
pub(crate) mod history_gc {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// How many pages are looked at in one sweep, which is what paces their deletion.
    pub const PAGES: Threshold = Threshold::new(256, 4);
    /// The longest that a page outlives the retention period.
    pub const MAX_INTERVAL: Duration = Duration::from_secs(10);
    /// The interval while changes are recorded only for a backup.
    pub const LEASE_INTERVAL: Duration = Duration::from_secs(1);
    /// The retention cutoff moves at most this many times as fast as the monotonic clock.
    pub const MAX_SPEEDUP: u32 = 2;
    /// The most of the retention cutoff's progress that a change of leader can lose.
    pub const MAX_LOG_INTERVAL: Duration = Duration::from_secs(30);
}

/// For `history/key_walk.rs`.
pub(crate) mod key_walk {
    use tallyport_model::Threshold;

    /// How many index rows, or pages of one bucket, one load asks for.
    pub const ROWS: Threshold = Threshold::new(64, 2);
    /// A walk ends after it has read this many buckets that gave it nothing, and the next page goes on.
    pub const MAX_FRUITLESS: Threshold = Threshold::new(256, 3);
}

/// For `history/leases.rs`.
pub(crate) mod leases {
    use std::time::Duration;

    /// Further backups are refused.
    pub const MAX_LEASES: usize = 64;
    /// The most of a lease's age that a change of leader can lose.
    pub const COUNT_INTERVAL: Duration = Duration::from_secs(1);
    /// The most that one count takes off a lease. A leader that was later than this stood still, and could
    /// not have renewed it.
    pub const MAX_COUNT: Duration = Duration::from_secs(3);
}

/// For `history/queries.rs`.
pub(crate) mod queries {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Further queries are dropped, and their coordinators ask again.
    pub const MAX_QUERIES: usize = 256;
    /// Further queries wait in order. One page of records can take megabytes, and each query loads its own.
    pub const MAX_RUNNING: Threshold = Threshold::new(4, 2);
    /// How often a query that cannot start looks again, and for how long.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(2);
    pub const MAX_WAIT: Duration = Duration::from_secs(2);
}

/// For `history/record.rs`.
pub(crate) mod history_record {
    /// Beyond this many keys, `Shortcuts` starts afresh.
    pub const MAX_SHORTCUTS: usize = 256;
}

/// For `history/scan.rs`.
pub(crate) mod history_scan {
    use tallyport_model::Threshold;

    /// How many pages one load asks for, for a backup and for chosen transactions.
    pub const DENSE_ROWS: Threshold = Threshold::new(64, 3);
    pub const SPARSE_ROWS: Threshold = Threshold::new(8, 2);
    /// A scan of the feed ends after so many loads, so that its answer is never late.
    pub const MAX_LOADS: Threshold = Threshold::new(64, 2);
    /// Records up to this size are never abridged, since that costs their reader another round.
    pub const SMALL_BYTES: Threshold = Threshold::new(32 << 10, 200);
    /// A record of up to this size is not decoded to see how long its line is.
    pub const PLAIN_BYTES: Threshold = Threshold::new(512, 60);
    /// A leader remembers so many `Gaps`.
    pub const MAX_GAPS: usize = 8;
}

/// For `history.rs`.
pub(crate) mod history {
    use std::time::Duration;

    /// How often a leader looks whether clocks agree, while its history has a date that is yet to come.
    /// A new leader waits as long, so that it goes by clocks that were read after its election.
    pub const REDATE_INTERVAL: Duration = Duration::from_millis(600);
    /// A start by time may be too early if it falls just after a spell that is older than so many others.
    pub const MAX_SPELLS: usize = 64;
}

/// For `keyspace/clocks.rs`.
pub(crate) mod clocks {
    use std::time::Duration;

    /// How often the clocks are read while a request waits for them.
    pub const CLOCK_INTERVAL: Duration = Duration::from_millis(4);
}

/// For `keyspace/gate.rs`.
pub(crate) mod keyspace_gate {
    use std::time::Duration;

    /// An anchor of an earlier release checks an attempt's age a moment before it picks the timestamp.
    pub const AGE_MARGIN: Duration = Duration::from_millis(250);
}

/// For `keyspace/polled.rs`.
pub(crate) mod polled {
    use std::time::Duration;

    pub const POLL_INTERVAL: Duration = Duration::from_millis(1);
}

/// For `keyspace/scan.rs`.
pub(crate) mod keyspace_scan {
    use tallyport_model::Threshold;

    /// Further scans are dropped, and their coordinators ask again.
    pub const MAX_SCANS: usize = 256;
    /// A scan that asks for more keys than this gets this many.
    pub const MAX_NAMES: Threshold = Threshold::new(2048, 5);
    /// Among keys that share a cursor, each counts as so much longer than its name.
    pub const NAME_OVERHEAD: usize = 64;
}

/// For `leader/timers.rs`.
pub(crate) mod timers {
    use tallyport_model::Threshold;

    /// A shard that remembers so many commits frees the old ones in this many parts, since every read on its
    /// worker waits meanwhile.
    pub const MANY_COMMITS: Threshold = Threshold::new(2048, 64);
    pub const COLLECTIONS_PER_SWEEP: u32 = 8;
}

/// For `limits/entry_size.rs`.
pub(crate) mod entries {
    use tallyport_model::rows::MAX_ENTRY_BYTES;

    /// The most that [`Tuning::max_batch_bytes`](crate::Tuning::max_batch_bytes) can allow.
    pub const MAX_FULL_BYTES: usize = 4 << 20;
    /// A record and a receipt, each with an integer for every one of 250,000 steps.
    pub const MAX_OUTCOME_BYTES: usize = 6 << 20;
    /// Room for the notes of the requests that are already parked when messages begin to be dropped.
    pub const RESERVE_BYTES: usize = 8 << 20;
    pub const LIMIT_BYTES: usize = MAX_ENTRY_BYTES - RESERVE_BYTES;
    /// Replies up to this size are bounded well enough by their number.
    pub const SMALL_REPLY_BYTES: usize = 1 << 10;
    /// However small the cache, the replies in transaction records may take this much.
    pub const LEAST_FOR_RECORDS: usize = 4 << 20;
}

/// For `limits/full_disk.rs`.
pub(crate) mod disk_reserve {
    use std::time::Duration;

    /// Generously more than a receipt takes on disk, apart from the reply that it holds.
    pub const RECEIPT_BYTES: usize = 1024;
    /// A bucket gains this much, so that a cure is never impossible.
    pub const BYTES_A_SECOND: u32 = RECEIPT_BYTES as u32;
    /// It holds what it gains in this long: 10,000 receipts, each of which can be for a thousand deletes.
    pub const BURST: Duration = Duration::from_secs(10_000);
    /// A full shard's entry takes no further request once those in it may log this much. So little is on its
    /// way when a disk says that it is reclaiming.
    pub const ENTRY_BYTES: usize = 64 << 10;
    /// A leader goes on saving space for so long after its disks were last short of it.
    pub const SAVING_TIME: Duration = Duration::from_secs(60);
    /// The time that the sweep takes over each small key. It holds on any full disk, since an unpaced sweep
    /// can spend a small reserve before the leader hears that it is short.
    pub const SWEEP_STEP: Duration = Duration::from_millis(2);
    /// How far the sweep may be ahead of that pace.
    pub const SWEEP_LEAD: Duration = Duration::from_secs(1);
}

/// For `limits/large_edits.rs`.
pub(crate) mod edits_in_flight {
    /// The strings under way may add up to this. One request may always go alone.
    pub const MAX_BYTES: usize = 1 << 20;
}

/// For `limits/log_queue.rs`.
pub(crate) mod queued_entries {
    use std::time::Duration;

    /// A write is taken while no more than this of sizeable writes is uncommitted, however slow the log is.
    pub const LEAST_BYTES: u64 = 256 << 10;
    /// Beyond that, as much may be uncommitted as was both proposed and committed in this time. A full
    /// log then takes half of this time to commit an entry.
    pub const HORIZON: Duration = Duration::from_millis(500);
    /// A write that has waited this long is refused as busy. So is one that has only this much time left,
    /// since a log that has no room is slow to commit.
    pub const MAX_WAIT: Duration = Duration::from_millis(500);
    /// So is one that finds this much waiting. With room for only one, the coordinator that had just been
    /// answered would always take that place.
    pub const MAX_WAITING_BYTES: usize = 4 << 20;
}

/// For `limits/old_versions.rs`.
pub(crate) mod loans {
    pub const MAX_LOAN_BYTES: usize = 4 << 20;
    pub const ALL_LOANS_BYTES: usize = 8 * MAX_LOAN_BYTES;
}

/// For `limits/repeated_names.rs`.
pub(crate) mod names {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Smaller changes are bounded well enough by the size of a batch.
    pub const LEAST_BYTES: Threshold = Threshold::new(256 << 10, 64);
    /// The room is this many full batches. Any one change may overdraw it.
    pub const BATCHES: usize = 8;
    /// Room is given back after this long in any case, so that a shard which cannot commit stops no other.
    pub const MAX_HOLD: Duration = Duration::from_secs(2);
    /// Nothing tells a shard that another has given room back.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(2);
}

/// For `locks/light.rs`.
pub(crate) mod locks_light {
    use tallyport_model::Threshold;

    /// A power of two.
    pub const BUCKETS: Threshold = Threshold::new(2048, 4);
    /// The most holds in one chain.
    pub const MAX_CHAIN: Threshold = Threshold::new(12, 3);
}

/// For `locks/line.rs`.
pub(crate) mod locks_line {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Exclusive holders go one at a time, so this many waiters keep a lock as busy as it can be.
    pub const BUSY_WAITERS: usize = 2;
    /// A coordinator that has asked is trusted for this long to send only what it has been given room for.
    /// One that waits repeats its demand sooner than this.
    pub const MEMBER_TTL: Duration = Duration::from_secs(2);
    /// A line is overloaded if it holds this many requests, and would take this long to serve them.
    pub const OVERLOADED_LENGTH: Threshold = Threshold::new(48, 2);
    pub const OVERLOADED_WAIT: Duration = Duration::from_millis(800);
    /// A longer time between two grants is a stall, and says nothing about the lock's pace.
    pub const MAX_SERVICE_TIME: Duration = Duration::from_millis(100);
    /// An overloaded line keeps a demand for this long, or for so long for each of its coordinators if
    /// that is more. The second bounds the messages that an overload costs the leader.
    pub const OVERLOADED_PATIENCE: Duration = Duration::from_millis(30);
    pub const PATIENCE_PER_MEMBER: Duration = Duration::from_micros(250);
    /// An overload ends with a period of this length in which hardly any demand was left unmet.
    pub const PERIOD: Duration = Duration::from_millis(250);
}

/// For `locks/lock.rs`.
pub(crate) mod locks_lock {
    use tallyport_model::Threshold;

    pub const CROWD: Threshold = Threshold::new(16, 3);
}

/// For `locks/members.rs`.
pub(crate) mod members {
    use tallyport_model::Threshold;

    /// Any commit or read may have to merge a collection's tail. That holds what was open at one moment, so the
    /// weight of the open writes has this bound.
    pub const MAX_WEIGHT: Threshold = Threshold::new(2048, 12);
    /// A write weighs one more for each time that it has this many bytes, its key's name included.
    pub const BYTES_PER_WEIGHT: usize = 512;
    /// A longer element or member is written under a lock on the whole key, and so is any of a key with a longer name.
    /// So a note is small.
    pub const MAX_ELEMENT_BYTES: usize = 2 << 10;
    pub const MAX_KEY_BYTES: usize = 512;
}

/// For `mvcc/cache/commit.rs`.
pub(crate) mod cache_commit {
    use tallyport_model::Threshold;

    /// Commits that have written this much are forgotten apart from the next.
    pub const MAX_GROUP_BYTES: Threshold = Threshold::new(4 << 10, 1);
}

/// For `mvcc/cache/eviction.rs`.
pub(crate) mod eviction {
    /// The most keys that a sweep, and that a load, looks at for something to evict. When all of them
    /// are pinned, each look is wasted.
    pub const SWEEP_STEPS: usize = 8192;
    pub const LOAD_STEPS: usize = 32;
    /// A hash sheds this much more than the cache is over its budget, and no more than that at once.
    pub const SHED_SLACK: usize = 1 << 20;
    pub const MAX_SHED_BYTES: usize = 32 << 20;
}

/// For `mvcc/cache/heads.rs`.
pub(crate) mod cache_heads {
    use tallyport_model::Threshold;

    pub const BUCKET_BYTES: Threshold = Threshold::new(1024, 256);
}

/// For `mvcc/cache/prefetch.rs`.
pub(crate) mod prefetch {
    /// More keys than this would not all stay in the nearest cache until they were used.
    pub const MOST_KEYS: usize = 48;
}

/// For `mvcc/cache/reservations.rs`.
pub(crate) mod cache_reservations {
    /// Requests that load no more than this are bounded well enough by their number, and never wait.
    pub const SMALL_BYTES: usize = 16 << 10;
    /// However small the cache, loads may take this much, and so may one hash before it must be shed.
    pub const LEAST_ALLOWANCE: usize = 4 << 20;
    /// A queue of more requests than this is long.
    pub const LONG_QUEUE: usize = 32;
}

/// For `mvcc/cache/warm_up.rs`.
pub(crate) mod warm_up {
    use tallyport_model::Threshold;

    /// How many of the cache's places one list of warm-up keys covers.
    pub const WARMUP_KEYS_PLACES: Threshold = Threshold::new(512, 6);
}

/// For `mvcc/cache.rs`.
pub(crate) mod mvcc_cache {
    /// Each field's row repeats the key's name. A hash whose rows would repeat more than this is large.
    pub const MAX_REPEATED_NAME_BYTES: usize = 8 << 20;
}

/// For `mvcc/expiry_index.rs`.
pub(crate) mod expiry_index {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// How many keys one page of the index may expire.
    pub const PAGE: Threshold = Threshold::new(256, 2);
    /// How often a shard that has expiring keys looks at the wall clock.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
    /// How many batches' rows are told apart. Those of earlier ones count as the oldest of these's.
    pub const MAX_ADDED: usize = 1024;
}

/// For `mvcc/fields/packed.rs`.
pub(crate) mod packed {
    /// A pair's two lengths each fit in two bytes, and so does its start.
    pub const MAX_BYTES: usize = 8 << 10;
}

/// For `mvcc/fields.rs`.
pub(crate) mod fields {
    use tallyport_model::Threshold;

    /// Beyond either of these, searching and rewriting a buffer costs more than a tree does.
    pub const MAX_PACKED_FIELDS: Threshold = Threshold::new(128, 2);
    /// Roughly what a field of a tree costs besides its bytes, half-empty nodes included.
    pub const FIELD_OVERHEAD: usize = 144;
    /// A hash with more bytes than this is large, however few its fields.
    pub const LARGE_BYTES: Threshold = Threshold::new(256 << 10, 100);
    /// A tree with no more fields than this, and no more bytes than that, is not worth thinning.
    pub const WORTH_SHEDDING: Threshold = Threshold::new(1024, 3);
    /// A tree's changes go into its base once there are more than so many, and than this fraction of those there.
    pub const LEAST_FOLDED: Threshold = Threshold::new(64, 2);
    pub const FOLDED_DIVISOR: usize = 8;
    /// To free so many fields takes a few milliseconds.
    pub const FREED_AT_ONCE: Threshold = Threshold::new(1 << 16, 50);
}

/// For `mvcc/header.rs`.
pub(crate) mod header {
    use tallyport_model::Threshold;

    /// A longer string has a row of its own, so that heads are cheap to load whatever their keys hold.
    pub const MAX_INLINE_BYTES: Threshold = Threshold::new(4 << 10, 50);
}

/// For `mvcc/key.rs`.
pub(crate) mod mvcc_key {
    use tallyport_model::Threshold;

    /// The fewest and the most rows that one page of a collection asks for.
    pub const MIN_PAGE_ROWS: usize = 2;
    pub const MAX_PAGE_ROWS: Threshold = Threshold::new(4096, 3);
}

/// For `mvcc/overlay/changed.rs`.
pub(crate) mod changed {
    use tallyport_model::Threshold;

    pub const MAX_LISTED: Threshold = Threshold::new(16, 2);
}

/// For `mvcc/overlay.rs`.
pub(crate) mod overlay {
    use tallyport_model::Threshold;

    /// A change that deletes a range slows the engine's reads a little, so it must spare the log this much,
    /// and is made for an ordinary key only on disks that are short of space.
    pub const EMPTIED_BYTES: Threshold = Threshold::new(64 << 10, 40);
    pub const EMPTIED_BYTES_IF_NEARLY_FULL: Threshold = Threshold::new(1 << 10, 10);
    /// Below this, the ranges would take more space in the engine than they spare the log.
    pub const EMPTIED_BYTES_IF_FULL: Threshold = Threshold::new(128, 10);
    pub const LONG_KEY_BYTES: Threshold = Threshold::new(256, 1);
    /// A hash with more fields than this is deleted without a removal for each.
    pub const MAX_REMOVED_AT_ONCE: u64 = 1024;
    /// To copy or compare so many bytes of names takes about as long as to pass over a field.
    pub const NAME_BYTES_PER_EFFORT: u64 = 256;
}

/// For `mvcc/undo_log.rs`.
pub(crate) mod undo_log {
    /// A snapshot that is older than something forgotten follows a chain for no more than this.
    pub const MAX_DOUBTFUL_ENTRIES: usize = 256;
}

/// For `outbox.rs`.
pub(crate) mod outbox {
    pub const MAX_SPARE_BUFFERS: usize = 4;
}

/// For `split/child.rs`.
pub(crate) mod split_child {
    use std::time::Duration;

    use tallyport_model::rows::MAX_ENTRY_BYTES;

    /// How often it reports to a parent that says nothing. A parent's new leader finds it in no other way.
    pub const REPORT_INTERVAL: Duration = Duration::from_millis(150);
    /// This leaves room in an entry for the handover.
    pub const MAX_BATCH_BYTES: usize = MAX_ENTRY_BYTES / 4;
    /// A sifting reads no further while the engine lacks so many batches.
    pub const MAX_UNSTORED_BATCHES: usize = 64;
}

/// For `split/copy.rs`.
pub(crate) mod split_copy {
    use std::time::Duration;

    use tallyport_model::Threshold;

    pub const PAGE_ROWS: Threshold = Threshold::new(1024, 12);
    /// A chunk ends with the change that brings it to this size.
    pub const CHUNK_BYTES: Threshold = Threshold::new(128 << 10, 500);
    /// How many chunks may await the child's acknowledgement.
    pub const WINDOW: usize = 16;
    /// The cut's log entry holds what the child lacks, and its keys wait while that is sent.
    pub const MAX_LAG_AT_CUT: usize = 1 << 20;
    /// A session that has fallen this far behind its shard's writes is given up.
    pub const MAX_LAG: usize = 64 << 20;
    /// An empty chunk is sent this often, since only a fresh acknowledgement can lead to a cut.
    pub const IDLE_INTERVAL: Duration = Duration::from_millis(100);
    pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
    /// A session is given up if the child acknowledges nothing for this long.
    pub const TIMEOUT: Duration = Duration::from_secs(10);
}

/// For `split/count.rs`.
pub(crate) mod split_count {
    use tallyport_model::Threshold;

    pub const PAGE_ROWS: Threshold = Threshold::new(4096, 7);
}

/// For `split/load_sample.rs`.
pub(crate) mod load_sample {
    pub const SAMPLES: usize = 256;
    /// A prime, so that requests which come in a fixed pattern are all sampled.
    pub const ONE_IN: usize = 13;
    /// A split must leave each half at least one request in so many.
    pub const LEAST_SHARE: usize = 8;
}

/// For `split/parent.rs`.
pub(crate) mod parent {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// A cut needs the child's acknowledgement of a chunk that was sent this recently.
    pub const FRESHNESS: Duration = Duration::from_secs(1);
    /// How long the first try refuses intents on both halves. Each further try is twice as long, up to a limit.
    pub const FIRST_CLOSING: Duration = Duration::from_millis(20);
    pub const MAX_DOUBLINGS: u32 = 6;
    /// A cut waits while the open intents that it would carry, or the late writes that it would copy, are larger than this.
    pub const MAX_CARRIED_BYTES: usize = 4 << 20;
    pub const SWEEP_ROWS: Threshold = Threshold::new(1024, 6);
}

/// For `split/sifting.rs`.
pub(crate) mod sifting {
    use tallyport_model::Threshold;

    pub const PAGE_ROWS: Threshold = Threshold::new(1024, 12);
}

/// For `transferee_warm_up.rs`.
pub(crate) mod transferee_warm_up {
    /// Reading a busy shard's pages takes milliseconds, so it is spread over the entries that follow.
    pub const PAGES_PER_ENTRY: usize = 8;
}

/// For `txn/acknowledgements.rs`.
pub(crate) mod acknowledgements {
    use std::time::Duration;

    /// How often the kept commits are checked against the voters' logs.
    pub const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
}

/// For `txn/delegation/overwrites.rs`.
pub(crate) mod overwrites {
    /// Each such write adds its key and two values to the Decide, and its key and one value to every Resolve.
    pub const MAX_BYTES: usize = 1024;
    pub const MAX_WRITES: usize = 8;
    /// Each of a plan's hot keys is looked for among all of its steps.
    pub const MAX_STEPS: usize = 256;
}

/// For `txn/held.rs`.
pub(crate) mod txn_held {
    use tallyport_model::Threshold;

    /// Requests beyond so many bytes become jobs or readers at once.
    pub const MAX_BYTES: Threshold = Threshold::new(256 << 10, 600);
}

/// For `txn/job/expire.rs`.
pub(crate) mod expire {
    use tallyport_model::Threshold;

    /// How many overdue keys a request loads at a time, in order that they be deleted.
    pub const MAX_OVERDUE_LOADS: Threshold = Threshold::new(32, 1);
}

/// For `txn/job/scripts.rs`.
pub(crate) mod scripts {
    /// So much of a script's work counts as one unit of the turn's budget. That is far less than a step
    /// takes, so that scripts fill no more than a few milliseconds of a turn.
    pub const WORK_PER_COST: u64 = 4;
    /// A unit that its steps cost the shard counts as this much of a script's work.
    pub const WORK_OF_COST: u64 = 8;
}

/// For `txn/kept_commits.rs`.
pub(crate) mod kept_commits {
    use std::time::Duration;

    /// Every new leader loads these rows. A commit that would take them over this size is not kept.
    pub const MAX_BYTES: usize = 4 << 20;
    /// What one takes in memory, besides its commit's encoding.
    pub const OVERHEAD: usize = 96;
    pub const REMINDER_INTERVAL: Duration = Duration::from_secs(60);
}

/// For `txn/read_batch.rs`.
pub(crate) mod read_batch {
    /// What the buffer for single reads keeps of its room.
    pub const SPARE_BYTES: usize = 16 << 10;
}

/// For `txn/receipt_gc.rs`.
pub(crate) mod receipt_gc {
    use tallyport_model::Threshold;

    /// How many receipts are looked at in one sweep, which is what paces their deletion.
    pub const PAGE: Threshold = Threshold::new(512, 5);
    /// The retention cutoff moves at most this many times as fast as the monotonic clock. Wall clocks that
    /// jump ahead together would otherwise retire IDs that have yet to be made, and for good.
    pub const MAX_SPEEDUP: u32 = 2;
}

/// For `txn/records/index.rs`.
pub(crate) mod records_index {
    use tallyport_model::Threshold;

    /// The most entries that there are for each bucket.
    pub const LOAD: Threshold = Threshold::new(16, 64);
}

/// For `txn/records/page.rs`.
pub(crate) mod records_page {
    use tallyport_model::Threshold;

    /// An entry has room for so many participants.
    pub const FEW: usize = 7;
    /// Smaller queues keep their gaps and their spare room.
    pub const LEAST_TO_COMPACT: Threshold = Threshold::new(256, 2);
}

/// For `txn/records.rs`.
pub(crate) mod records {
    /// A message for which nobody waits is sent again after at most this many resend intervals.
    pub const MAX_BACKOFF: u32 = 4;
    /// The pages that a new leader inherits all become collectable at once, and to collect them together would hold
    /// up its requests. So a sweep takes this many, and this fraction of those that are waiting.
    pub const MIN_GC_PAGES: usize = 16;
    pub const GC_DIVISOR: usize = 64;
}

/// For `txn/reservations.rs`.
pub(crate) mod txn_reservations {
    use std::time::Duration;

    /// A writer with less time left than this, of its 2 seconds, is let through.
    pub const PATIENT: Duration = Duration::from_millis(1500);
    pub const MAX_LEASE: Duration = Duration::from_millis(600);
    /// A read at the head waits at least this long for intents, which is time for the wounded to give way.
    pub const WAIT_FOR_INTENTS: Duration = Duration::from_millis(100);
    /// A read stops waiting while it has this long left, or half of what it came with. Otherwise a long queue
    /// would give each turn to a command that had no time to use it.
    pub const TIME_TO_COMMIT: Duration = Duration::from_millis(400);
    /// After a command has run out of time in its turn, the next ones must have twice as long, up to this.
    pub const MAX_TIME_FOR_TURN: Duration = Duration::from_millis(1200);
    /// While so many reads wait, one that runs short of time is refused.
    pub const CROWD: usize = 32;
    /// How often leases and deadlines are looked at.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
    /// Every write is compared with each queue. Beyond these limits a command goes without a place.
    pub const MAX_QUEUES: usize = 128;
    pub const MAX_QUEUE_LENGTH: usize = 8192;
}

/// For `mvcc/staircase.rs` and `keyspace/lifetimes.rs`.
pub(crate) mod census {
    use tallyport_model::Threshold;

    /// The oldest stairs are merged beyond this. There is at most one for each millisecond in which keys expire.
    pub const MAX_STAIRS: Threshold = Threshold::new(1024, 3);
    /// A count that comes sooner than this after an expiry expects to meet another.
    pub const DENSE_EXPIRY_MILLIS: i64 = 100;
}

/// For `locks/contention_rate.rs`.
pub(crate) mod contention_rate {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// Requests are counted over windows of this length.
    pub const WINDOW: Duration = Duration::from_millis(125);
    pub const WINDOWS_A_SECOND: u32 = 1000 / WINDOW.as_millis() as u32;
    /// The smoothed rate loses this fraction of itself in each window, and gains as much of the new rate.
    pub const SMOOTHING_DIVISOR: u32 = 4;
    /// After this many idle windows, nothing is left of any smoothed rate.
    pub const MAX_IDLE_WINDOWS: u32 = 48;
    /// Keys that are wanted less often than twice this, a second, all have the lowest rank. Coordinators
    /// hear of such keys too seldom to agree on them.
    pub const RANK_UNIT: Threshold = Threshold::new(32, 1);
    /// A write without a guard outweighs so many that have one.
    pub const UNGUARDED_WEIGHT: u8 = 8;
    /// A shard keeps a key's rank for one or two such periods after that key was last wanted. Each
    /// change in the order aborts the attempts in flight, so a stall or a lull must not cause one.
    pub const RANK_PERIOD: Duration = Duration::from_secs(10);
    /// A new leader needs this long to learn how hot its keys are.
    pub const LEARNING_TIME: Duration = Duration::from_secs(2);
}

/// For `locks/requests.rs`.
pub(crate) mod requests {
    use tallyport_model::Threshold;

    /// A request that names more fields of one hash than this locks the whole hash.
    pub const MAX_FIELD_LOCKS: Threshold = Threshold::new(64, 4);
}

/// For `loss_scan.rs`.
pub(crate) mod loss_scan {

    /// Beyond this many findings on one shard, the rest are only counted.
    pub const MAX_FINDINGS: usize = 5000;
}

/// For `txn/intents.rs`.
pub(crate) mod intents {
    use std::time::Duration;

    /// A request for a backup's page does not wait for an intent that has been open for this long. It is
    /// less than the time after which a coordinator sends that request again.
    pub const STALLED_AFTER: Duration = Duration::from_millis(400);
    /// So many ended intents leave their buffers to later ones.
    pub const MAX_SPARE: usize = 256;
}

/// For `txn/job/locking.rs`.
pub(crate) mod locking {
    use std::time::Duration;

    use tallyport_model::Threshold;

    /// A lock takes no more exclusive holders if this many wait and the oldest has used half of its time.
    pub const OVERLOADED_QUEUE: Threshold = Threshold::new(32, 2);
    pub const OVERLOADED_AGE: Duration = Duration::from_secs(1);
    /// A race may take several turns, since those who are ahead can fail on other keys or be wounded.
    pub const MAX_TURNS_OF_A_RACE: u8 = 8;
}

/// For `txn/job/table.rs`.
pub(crate) mod job_table {
    use tallyport_model::Threshold;

    /// With this many requests waiting for a key, coordinators are told which key it is.
    pub const CONTENDED_QUEUE: Threshold = Threshold::new(4, 1);
    /// A coordinator that already anchors on a hot key is reminded of it once in this many requests.
    pub const HOT_REMINDER: u16 = 8;
}

/// For `txn/job/wound_wait.rs`.
pub(crate) mod wound_wait {
    use tallyport_model::Threshold;

    /// A job with no more locks than this is tried again whenever it wakes, since a guard may now fail.
    pub const FEW_LOCKS: Threshold = Threshold::new(16, 1);
    /// A session needs a round trip for each read, so a script with more steps than this ends sooner by waiting.
    pub const MAX_STEPS_FOR_SNAPSHOT: usize = 128;
}

// What these limits assume of each other.
const _: () = {
    assert!(loans::MAX_LOAN_BYTES <= loans::ALL_LOANS_BYTES);
    assert!(split_copy::MAX_LAG_AT_CUT <= split_copy::MAX_LAG);
};
