//! How much a client may ask at once, and how much a session holds for it.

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
