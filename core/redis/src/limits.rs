//! How much a client may ask at once, and how much a session holds for it.
//!
//! The crate's other tuning constants follow, by the file that goes by them.

use std::time::Duration;

use tallyport_model::Threshold;

/// A longer key or field is refused.
pub const MAX_KEY_BYTES: usize = 4 << 10;
/// A request with a longer argument is skipped and refused.
pub const MAX_VALUE_BYTES: usize = tallyport_model::step::MAX_VALUE_BYTES;
/// A longer command, or block with its watches, is refused. Counted as sent.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// Likewise for arguments, since a step takes far more memory than a tiny key on the wire.
pub const MAX_ARGUMENTS: usize = 250_000;
/// A `TXN` with more clauses is refused.
pub const MAX_CLAUSES: usize = 1000;
/// So is one whose different script texts [weigh](tallyport_lua::weight) more. They must all stay
/// compiled while it runs.
pub const MAX_TXN_SCRIPT_WEIGHT: usize = 1 << 20;
/// So is a block with more commands.
pub const MAX_BLOCK_COMMANDS: usize = 10_000;
/// So is a block with more `LCS` commands, since their work is repeated for each `OUTCOME`.
pub const MAX_COMPARISONS: usize = 8;
/// A pattern is refused if its segments that lie between two stars and contain `?` or a class stand
/// for more bytes than this in all. That many can be searched for in one pass over a name.
pub const MAX_SEARCHED_WILDCARD_BYTES: usize = 128;
/// A `CONFIG GET` with more patterns is refused.
pub const MAX_CONFIG_PATTERNS: usize = 64;
/// So is a `CHANGES`, since each is matched against every key of every page.
pub const MAX_FEED_PATTERNS: usize = 16;
/// `slowlog-max-len` may be set to this at most.
pub const MAX_SLOW_LOG_ENTRIES: i64 = 1024;
/// With more keys than this in the cluster, `KEYS` and `FLUSHALL` are refused.
pub const MAX_LISTED_KEYS: u32 = 50_000;
/// `PUBSUB CHANNELS` is refused if a node has subscribers of more channels than this.
pub const MAX_LISTED_CHANNELS: usize = 50_000;
/// A connection may subscribe to this many channels and patterns.
pub const MAX_SUBSCRIPTIONS: usize = 20_000;
/// A scan with a greater `COUNT` is given this one.
pub const MAX_SCAN_COUNT: u32 = tallyport_model::key_scan::MAX_PAGE_NAMES;
/// A longer transaction ID is refused.
pub const MAX_ID_BYTES: usize = 128;
/// So is a longer note, since it is kept with the ID's outcome.
pub const MAX_NOTE_BYTES: usize = 1024;
/// A longer inline command ends the connection, as in Redis.
pub const MAX_INLINE_BYTES: usize = 64 << 10;

/// A longer user name, password or key pattern is refused.
pub const MAX_CREDENTIAL_BYTES: usize = 256;
/// An `ACL SETUSER` that has more rules is refused.
pub const MAX_RULES: usize = 64;
/// A cluster has at most this many users.
pub const MAX_USERS: usize = 256;
/// A user has at most this many passwords.
pub const MAX_PASSWORDS: usize = 4;
/// A user has at most this many key patterns.
pub const MAX_PATTERNS: usize = 32;
/// A user's `rate` is at most this.
pub const MAX_RATE: u64 = 10_000_000;
/// A connection is closed when it has failed to log in this often.
pub const MAX_FAILED_LOGINS: u8 = 3;
/// One that has not logged in is closed if it begins a longer command, or sends more than this in
/// empty ones. This also bounds how much of its input is read ahead, and of its output is unsent.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 16 << 10;

/// The most that a connection may have in queued commands and held replies. No further request
/// starts while the replies in flight would come to this much, judging by the last few.
pub const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// A pipeline has at most this many steps in a batch, and this many other requests in flight.
pub const PIPELINE_WIDTH: Threshold = Threshold::new(1000, 9);
/// A pipeline with more commands than this is long. So many successes in a row show that one is being served.
pub const PROMPT_RUN: usize = 128;
/// This much input that cannot be queued yet may hold as many commands as a long pipeline.
pub const LONG_BACKLOG_BYTES: usize = 16 * PROMPT_RUN;
/// A command in a long pipeline that has used its time behind successes still has this long at the head.
pub const TIME_AT_HEAD: Duration = Duration::from_millis(1100);
/// A node lets a request wait for this long from when its time began to run.
pub const REQUEST_TIME: Duration = Duration::from_secs(2);
/// With more commands than this queued, a connection that is not shared carries a bulk load. Each of
/// its commands counts towards such a run, even if many are served at once.
pub const BULK_LOAD_DEPTH: usize = 1024;
/// A session itself refuses a queued command that has waited this long. The node would refuse it too,
/// but only one such command in each turn, which is too slow for a long queue to be answered in time.
pub const MAX_QUEUE_WAIT: Duration = Duration::from_millis(2500);
/// `LOCATE` and `TALLYPORT` have timeouts of their own, of less than a second. So they are refused
/// if they have waited this long already.
pub const MAX_CALL_WAIT: Duration = Duration::from_secs(2);
/// So is a change to the users that has waited this long, since it needs time to be confirmed.
pub const MAX_EDIT_WAIT: Duration = Duration::from_secs(1);
/// With this many `ASYNC` commands unanswered, the next waits its turn.
pub const MAX_ASYNC: usize = 16_384;
/// The unit in which a connection is served. It is the most that is read at once, that is read ahead,
/// that is run between two writes, that goes in most batches, and that may be unsent before commands stop.
pub const BUFFER_BYTES: usize = 64 << 10;
/// A command of this size or more is large: the node reads it only when it has the memory.
pub const LARGE_COMMAND_BYTES: Threshold = Threshold::new(32 << 10, 250);
/// An empty buffer gives back what it holds beyond this.
pub(crate) const IDLE_BUFFER_BYTES: usize = 16 << 10;

/// For `audit.rs`.
pub(crate) mod audit {
    /// A longer name is cut short.
    pub const MAX_NAME_CHARS: usize = 128;
    /// Further entries of one turn are only counted.
    pub const MAX_ENTRIES: usize = 16;
}

/// For `client/contention.rs`.
pub(crate) mod contention {
    use std::time::Duration;

    /// A command reserves no more keys and fields than this, besides the shards whose keys it counts or lists.
    pub const MAX_PLACES: usize = 32;
    /// A lease begins with this and doubles with each try, so a silent command holds up a fast queue only
    /// briefly, and a slow one still gets through.
    pub const FIRST_LEASE: Duration = Duration::from_millis(25);
}

/// For `client/multi.rs`.
pub(crate) mod client_multi {
    pub const FIRST_STEP_BYTES: usize = 512;
    pub const FIRST_COMMANDS: usize = 8;
}

/// For `client/read_modify_write.rs`.
pub(crate) mod read_modify_write {
    /// After so many questions, a command looks at its ID. A resend must get its first reply, even if it
    /// could never be worked out in time from today's data.
    pub const QUESTIONS_BEFORE_LOOK: u32 = 16;
}

/// For `client/subscriptions.rs`.
pub(crate) mod subscriptions {
    /// About what a subscription takes besides its name, here and in its node's table.
    pub const OVERHEAD_BYTES: usize = 450;
}

/// For `client/tail.rs`.
pub(crate) mod client_tail {
    use std::time::Duration;

    use super::MAX_BLOCK_COMMANDS;

    /// This is more than the replies of any block that can commit.
    pub const MAX_WITHHELD_BYTES: usize = 16 * MAX_BLOCK_COMMANDS;
    /// By default, Lettuce gives up on a command after this long, and never sends it again.
    pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
}

/// For `client/time_order.rs`.
pub(crate) mod time_order {
    /// A place in a sorted set's queue holds up the writers of all its members. An election refuses every timed
    /// write that is under way, so those take no places until they have lost so many tries.
    pub const LOSSES_BEFORE_QUEUING: u32 = 2;
}

/// For `commands/command.rs`.
pub(crate) mod command {
    /// There are several for each command.
    pub const PLACES: usize = 1024;
}

/// For `commands/history/feed.rs`.
pub(crate) mod history_feed {
    use std::time::Duration;

    /// The pause between two looks is this fraction of the wait so far, up to the longest.
    pub const PAUSE_DIVISOR: u32 = 8;
    pub const LONGEST_PAUSE: Duration = Duration::from_millis(50);
    /// It is at least this long for each consumer that waits on the node, since a look asks every shard.
    pub const PAUSE_PER_CONSUMER: Duration = Duration::from_millis(5);
    /// With more shards than this, that grows in proportion.
    pub const FEW_SHARDS: u32 = 100;
}

/// For `commands/history/json.rs`.
pub(crate) mod history_json {
    /// A value of this size is written in base64 if it has many control characters.
    pub const LONG_BYTES: usize = 1024;
    /// In a longer line, so is any value that escaping would make longer than base64 does.
    pub const LONG_LINE_BYTES: usize = 2 << 20;
}

/// For `commands/history.rs`.
pub(crate) mod history {
    /// How many transactions a page of a key's history has, unless the client says, and at most.
    pub const DEFAULT_COUNT: u16 = 20;
    pub const MAX_COUNT: u16 = 200;
}

/// For `commands/scans/random_key.rs`.
pub(crate) mod random_key {
    use tallyport_model::key_scan::FEW_NAMES;

    pub const MAX_LISTED: u32 = 1024;
    /// A window holds so many keys on average, so about one probe in three hits.
    pub const WINDOW_KEYS: u64 = 12;
    pub const RANKS: u32 = FEW_NAMES;
    pub const MAX_PROBES: usize = 24;
}

/// For `commands/restore/payload.rs`.
pub(crate) mod payload {
    /// An item is charged for so much besides its bytes, which is about what frames an argument.
    pub const ITEM_BYTES: usize = 8;
}

/// For `commands/scans.rs`.
pub(crate) mod commands_scans {
    /// The size of a page without a `COUNT`. One of keys takes several round trips between nodes, whatever its size.
    pub const DEFAULT_KEYS: u32 = 100;
    pub const DEFAULT_FIELDS: u32 = 10;
}

/// For `commands/scripts/calls/read_ahead.rs`.
pub(crate) mod read_ahead {
    /// A script is given no guess before it has made so many calls.
    pub const LONG_SCRIPT_CALLS: u64 = 16;
    /// It goes on guessing until it has made so many times the calls that it had made before.
    pub const REACH: u64 = 3;
    pub const MAX_GUESS_BYTES: usize = 1024;
}

/// For `commands/scripts/calls/scan_ahead.rs`.
pub(crate) mod scan_ahead {
    /// A scan asks for so many times the names that the script has had.
    pub const REACH: usize = 3;
}

/// For `commands/scripts/calls.rs`.
pub(crate) mod scripts_calls {
    /// What a command costs its script. A step is tried, and then planned, locked, run and logged.
    pub const WORK_PER_CALL: usize = 60;
    pub const WORK_PER_STEP: usize = 60;
    pub const BYTES_PER_UNIT: usize = 16;
}

/// For `commands/scripts/in_session.rs`.
pub(crate) mod in_session {
    use std::time::Duration;

    /// A worker adds half as much again for its shards, so a try that needs more could never end in time.
    pub const MAX_PACED: Duration = Duration::from_millis(1500);
}

/// For `commands/scripts/library.rs`.
pub(crate) mod library {
    use std::time::Duration;

    /// After a script could not be stored, its `EVAL`s do not wait for the library for so long.
    pub const STORE_AGAIN_AFTER: Duration = Duration::from_secs(1);
}

/// For `commands/sets/member_lookup.rs`.
pub(crate) mod member_lookup {
    /// Looking one member up costs about as much as reading this many in a row.
    pub const MEMBERS_PER_LOOKUP: usize = 8;
    pub const MAX_LOOKUPS: usize = 20_000;
    /// After the base has gained members this often, the sets are read whole.
    pub const MAX_TRIES: usize = 4;
}

/// For `commands/slowlog.rs`.
pub(crate) mod slowlog {
    pub const DEFAULT_COUNT: usize = 10;
    /// A longer key or client name is cut short, as Redis cuts arguments.
    pub const MAX_NAME_BYTES: usize = 128;
    /// A note copies no more than this of a request's steps.
    pub const MAX_KEPT_BYTES: usize = 512;
}

/// For `commands/sorted_sets/combining.rs`.
pub(crate) mod combining {
    /// A set is large if it takes more than so many bytes, and so many times those of the base.
    pub const LARGE_BYTES: i64 = 16 << 10;
    pub const LARGE_RATIO: i64 = 16;
    /// After the base has gained members this often, the sets are read whole.
    pub const MAX_TRIES: usize = 4;
}

/// For `plan/scripts/snapshot.rs`.
pub(crate) mod snapshot {
    /// A script whose way keeps changing with its keys reserves them after so many wasted reads.
    pub const MAX_SETBACKS: usize = 3;
}

/// For `plan/scripts.rs`.
pub(crate) mod plan_scripts {
    use std::time::Duration;

    /// Even on an idle worker, a try that is paced for so long has used most of its command's time.
    pub const LATE_PACED: Duration = Duration::from_millis(950);
}

/// For `plan.rs`.
pub(crate) mod plan {
    /// Once a plan's keys fill a buffer, the slot of one that is this long is remembered for the next step.
    pub const LONG_KEY_BYTES: usize = 64;
}

/// For `reply/lcs.rs`.
pub(crate) mod reply_lcs {
    /// The most that the two lengths may multiply to. A `Table` takes one bit for each cell.
    pub const MAX_CELLS: usize = 1 << 20;
}

/// For `resends.rs`.
pub(crate) mod resends {
    /// A mark lasts until this many whole seconds have begun, which is longer than clients back off.
    pub const MARK_SECONDS: u8 = 3;
    /// These take 512 KiB, from the first refusal onwards. A full bucket loses its oldest mark.
    pub const BUCKETS_PER_WORKER: usize = 1 << 14;
    /// Clients are taken to resend if more than one in this many refused transactions comes back.
    pub const ONE_RESENT_IN: u64 = 4;
}

/// For `resp/parser.rs`.
pub(crate) mod parser {
    /// A count or length with more digits than this is taken for garbage.
    pub const MAX_DIGITS: usize = 9;
    /// No command of about this size has too many arguments or bytes.
    pub const SHORT_COMMAND_BYTES: usize = 4 << 10;
}

/// For `resp/replies.rs`.
pub(crate) mod replies {
    use super::BUFFER_BYTES;

    /// About how much of a stream is written ahead of the client.
    pub const STREAM_BYTES: usize = 8 * BUFFER_BYTES;
    pub const SMALL_WRITES_TO_SHRINK: u8 = 16;
}

/// For `script_cache/habits.rs`.
pub(crate) mod habits {
    /// When so many scripts are known, all are forgotten.
    pub const MAX_SCRIPTS: usize = 4096;
    /// Each call earns one credit, and each offer that comes back costs this many.
    pub const COST_OF_RETURN: u32 = 16;
    pub const MAX_CREDIT: u32 = 16 * COST_OF_RETURN;
    /// A script that has no credit left offers loans only now and then. So one that can seldom borrow, because it
    /// has two large keys or finds other keys each time, wastes attempts on only one call in about so many.
    pub const MAX_PAUSE: u32 = 256;
    /// A call that chases its keys outweighs so many that lose a race and keep theirs.
    pub const WEIGHT_OF_CHASE: i8 = 8;
}

/// For `script_cache.rs`.
pub(crate) mod script_cache {
    /// Each of the two tables holds about so much.
    pub const MAX_BYTES: usize = 4 << 20;
    pub const BYTES_PER_SCRIPT: usize = 128;
}

/// For `session/arrivals.rs`.
pub(crate) mod arrivals {
    use std::time::Duration;

    use super::MAX_REQUEST_BYTES;

    /// A shorter wait for a failure is not charged to the input in the socket. And input that comes after
    /// a longer pause was not in the socket.
    pub const MOMENT: Duration = Duration::from_millis(100);
    /// About the most that can have been waiting in the buffers of a connection's two sockets.
    pub const SOCKET_BYTES: u64 = MAX_REQUEST_BYTES as u64;
}

/// For `session/blocked.rs`.
pub(crate) mod blocked {
    use std::time::Duration;

    /// The pause between two looks is this fraction of the wait so far, within these bounds.
    pub const PAUSE_DIVISOR: u32 = 8;
    pub const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
    pub const LONGEST_PAUSE: Duration = Duration::from_millis(50);
    /// It is at least this long for each key that the worker polls, which bounds all of their reads.
    pub const PAUSE_PER_KEY: Duration = Duration::from_micros(500);
    /// A pop stands in line for this many of its keys, and looks at any others whoever came first.
    pub const MAX_QUEUED_KEYS: usize = 64;
    /// A timer cannot be cancelled, so none is set further ahead than this.
    pub const LONGEST_SLEEP: Duration = Duration::from_secs(10);
}

/// For `session/calls.rs`.
pub(crate) mod session_calls {
    use super::BUFFER_BYTES;

    /// Commands that go alone are not queued, so they pass for a bulk load when this much input is waiting.
    pub const BULK_BACKLOG_BYTES: usize = BUFFER_BYTES / 4;
}

/// For `session/first_write.rs`.
pub(crate) mod first_write {
    use std::time::Duration;

    use super::{MAX_ARGUMENTS, MAX_REQUEST_BYTES};

    /// After so long a silence, the caller is taken to be waiting.
    pub const QUIET: Duration = Duration::from_millis(50);
    /// Input that could fill a packet gets longer, since the next packet may have been lost and be sent again.
    pub const PACKET_BYTES: usize = 1200;
    pub const LONG_QUIET: Duration = Duration::from_millis(300);
    /// A connection of many callers may never fall quiet.
    pub const MAX_HOLD: Duration = Duration::from_secs(1);
    /// No block that can commit takes more than this to send.
    pub const MAX_TAIL_BYTES: usize = MAX_REQUEST_BYTES + 16 * MAX_ARGUMENTS;
}

/// For `session/overload.rs`.
pub(crate) mod overload {
    use std::time::Duration;

    pub const INTERVAL: Duration = Duration::from_millis(50);
    /// An overload begins when the backlog has grown in this many intervals in a row, and ends when
    /// there has been no excess to refuse in as many, or when the connection has been idle.
    pub const INTERVALS_TO_CHANGE: u32 = 6;
    /// In an overload, the pipeline holds what is served in this many intervals, or else the least.
    pub const INTERVALS_QUEUED: usize = 2;
    pub const LEAST_QUEUED: usize = 32;
    /// A connection is shared once about this many small writes, so far apart, have overlapped earlier commands.
    pub const OVERLAPS_OF_SHARED: u32 = 16;
    pub const OVERLAP_SPACING: Duration = Duration::from_millis(10);
    /// Client libraries gather a pipeline into larger pieces than this, which may end with whole commands.
    // mutant: pieces_pass_for_callers
    pub const SMALL_WRITE_BYTES: usize = 4 << 10;
}

/// For `session/pipeline/batch.rs`.
pub(crate) mod pipeline_batch {
    use std::time::Duration;

    use tallyport_model::Threshold;

    use super::{BUFFER_BYTES, BULK_LOAD_DEPTH};

    /// How many failing keys a connection remembers. The one that failed longest ago is forgotten first.
    pub const MAX_FAILING_KEYS: usize = 16;
    /// A long pipeline is pressed once one of its commands has waited this long, or this
    /// long after it first filled the queue.
    pub const MAX_WAIT_APART: Duration = Duration::from_millis(500);
    /// A batch that spans shards takes a third round, so it must carry more to finish its pipeline as soon.
    /// Any more would make it a large write.
    pub const MAX_SPANNING_BYTES: usize = 2 * BUFFER_BYTES;
    /// A pipeline with more commands queued than this is pressed at once.
    pub const MAX_QUEUED_APART: Threshold = Threshold::new(BULK_LOAD_DEPTH, 1);
}

/// For `session/pipeline/entry.rs`.
pub(crate) mod pipeline_entry {
    /// A request with more steps than this is kept as it is, and not copied.
    pub const MAX_QUEUED_STEP_BYTES: usize = 8 << 10;
}

/// For `session/pipeline/key_order.rs`.
pub(crate) mod key_order {
    /// An empty pipeline keeps room for so many commands.
    pub const IDLE_CAPACITY: usize = 32;
}

/// For `session/pipeline/span_width.rs`.
pub(crate) mod span_width {
    /// Writes that would take fewer rounds than this, shard by shard, gain nothing by spanning shards.
    pub const MIN_ROUNDS_APART: usize = 4;
    pub const GROWTH: f32 = 1.1;
    pub const SHRINKAGE: f32 = 0.7;
    /// When even the narrowest batch has waited, the width falls to this, some fifty batches short of another try.
    /// Each try that fails squares it, which about doubles that pause, up to some 900 batches.
    pub const FIRST_FLOOR: f32 = 1.0 / 32.0;
    pub const LAST_FLOOR: f32 = 1e-36;
}

/// For `session/refusals.rs`.
pub(crate) mod refusals {
    /// `ASYNC` commands whose numbers are not evenly spaced may each take a run. Beyond this many runs
    /// the connection is ended, since its client would otherwise wait for ever.
    pub const MAX_RUNS: usize = 1 << 18;
}

/// For `session/shedding.rs`.
pub(crate) mod shedding {
    use std::time::Duration;

    /// The rate at which commands are served is measured over about this long.
    pub const RATE_MEMORY: Duration = Duration::from_secs(1);
    /// So many refusals are let go for each command that is served, so that the rate can grow.
    pub const REFUSALS_PER_SERVED: u32 = 2;
    /// A refusal may go this fraction of its time early, to share a packet with those before it.
    pub const EARLINESS_DIVISOR: u32 = 16;
    /// Refusals are released so many at a time, so that the waits for their marks overlap.
    pub const RELEASED_TOGETHER: usize = 32;
}

/// For `reply.rs`.
pub(crate) mod reply {
    /// This is added to each cursor that a snapshot gives out. The sum is exact in a floating-point number.
    pub const CURSOR_MARK: u64 = 0x534E << 32;
}

// What these limits assume of each other.
const _: () = {
    assert!(MAX_KEY_BYTES + MAX_VALUE_BYTES < MAX_REQUEST_BYTES);
    assert!(TIME_AT_HEAD.as_nanos() < REQUEST_TIME.as_nanos());
    assert!(MAX_UNAUTHENTICATED_BYTES > 2 * MAX_CREDENTIAL_BYTES);
};
