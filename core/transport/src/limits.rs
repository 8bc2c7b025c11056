//! The crate's sizes and times.

use std::time::Duration;

use tallyport_model::{
    Instant,
    transport::{QueueLimits, TokenBucket},
};

use crate::budget::Budget;

/// What a node's owner may choose.
#[derive(Debug, Clone)]
pub struct Settings {
    /// The least time between two writes of a link is this, times the node's fixed links up to
    /// twenty. So a node with few links hardly waits.
    pub gap_per_link: Duration,
    /// How long the nodes may leave a packet unread on purpose. That much of a round trip is no sign of a
    /// full network, so it does not lengthen the wait for an answer.
    pub pause: Duration,
    /// How much may wait on each link. Control messages, small frames and large ones are counted apart.
    pub queues: QueueLimits,
    /// For the huge pages of history and the pages of backups that wait on all links.
    pub page_budget: Budget,
    /// For the pieces that have come of unfinished frames. It must hold the largest frame.
    pub piece_budget: Budget,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            gap_per_link: Duration::from_micros(25),
            pause: Duration::ZERO,
            queues: QueueLimits::SERVER,
            page_budget: Budget::new(1 << 30),
            piece_budget: Budget::new(1 << 30),
        }
    }
}

impl Settings {
    /// The same, for a node whose busy links together write at most about so many packets a second.
    pub fn with_packet_rate(self, rate: u32) -> Settings {
        Settings { gap_per_link: Duration::from_secs(1) / rate.max(1), ..self }
    }
}

pub(crate) const NEVER: Instant = Instant(u64::MAX);

/// A cluster of up to this many nodes is a mesh.
pub const MESH_NODES: usize = 48;
/// Cells fill a square of this side row by row, which then grows by a column and a row in turn.
pub(crate) const FIRST_SIDE: u16 = 8;

/// A node is in a minority unless most members are within this many hops.
pub(crate) const MAJORITY_HOPS: u8 = 4;
/// No frame takes more hops. Any two majorities share a node, so this joins any two nodes that have one.
pub const MAX_HOPS: u8 = 2 * MAJORITY_HOPS;
/// The searches for frames that cannot take a shortest way. One takes tens of microseconds.
pub(crate) const SEARCHES: TokenBucket = TokenBucket::new(256, Duration::from_micros(250));
/// The outsiders that a node in a minority dials.
pub(crate) const BRIDGE_DIALS: TokenBucket = TokenBucket::new(8, Duration::from_millis(125));

/// More links than this do not lengthen the least gap.
pub(crate) const PACED_LINKS: usize = 20;
/// The longest that a frame waits for the peer's answer, and the longest that Raft's does.
pub(crate) const LONGEST_GAP: Duration = Duration::from_millis(10);
pub(crate) const LONGEST_RAFT_GAP: Duration = Duration::from_micros(1500);
/// The writes that a link may make out of turn, so that a heartbeat does not hold up a quiet link's request.
pub(crate) const EARLY_WRITES: TokenBucket = TokenBucket::new(3, Duration::from_millis(25));
/// A node with few links can afford to write them often, so its frames wait at most this long for each.
pub(crate) const LONGEST_GAP_PER_LINK: Duration = Duration::from_micros(500);
/// How long an answer, or a frame that is not urgent, waits for a packet that is written anyway.
pub(crate) const LONGEST_RIDE_WAIT: Duration = Duration::from_millis(20);
/// A link with nothing to say asks for an answer this often.
pub(crate) const PROBE_GAP: Duration = Duration::from_millis(500);

/// While a packet is arriving, its sender is told so this often.
pub(crate) const PROGRESS_GAP: Duration = Duration::from_millis(40);
/// When both ends dial, the two connections come up within this time of each other.
pub(crate) const CROSSED_DIALS: Duration = Duration::from_secs(1);

/// A link is in doubt after this much silence, plus its round trip's timeout. Raft's next heartbeat then
/// goes round it, long before a follower would call an election.
pub(crate) const DOUBT: Duration = Duration::from_millis(100);
/// A frame that is on this hop or a later one does not go round a link that is in doubt.
pub(crate) const DOUBTING_HOPS: u8 = 4;
/// A link is called broken when it has been in doubt for so long, and its peer has been heard through
/// others for so long.
pub(crate) const BROKEN_AFTER: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_millis(300));
/// A silence is the link's fault only if its peer was heard through others at least this long before it ended.
pub(crate) const LAPSE: Duration = Duration::from_millis(50);
/// A link that lapses again within this time of being trusted goes on probation. A long lapse is more
/// likely an outage of its own, which has been repaired, so the second figure holds for it.
pub(crate) const RELAPSE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));
pub(crate) const LONG_LAPSE: Duration = Duration::from_secs(3);
/// It must then answer promptly for this long for each lapse, up to the second figure.
pub(crate) const PROBATION: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
/// A link is dead after this much silence, plus its round trip's timeout up to the second figure.
pub(crate) const SILENCE: (Duration, Duration) =
    (Duration::from_millis(1750), Duration::from_millis(750));
/// The answer that ends an outage is timed with it. Probes alone take this long to average that away.
pub(crate) const OUTAGE_MEMORY: Duration = Duration::from_secs(10);
/// The round trip of a link that has yet to be timed.
pub(crate) const FIRST_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The least and the most time from one dial of a peer to the next.
pub(crate) const REDIAL_GAP: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(1));
/// A link that neither end keeps is closed when it has carried no frame for this long.
pub(crate) const IDLE: Duration = Duration::from_secs(10);
/// How often timeouts are checked, and routes are brought up to date with the news.
pub(crate) const CHORES_GAP: Duration = Duration::from_millis(100);

/// So many bytes are worth a packet at once. A large frame is cut into pieces of up to this size.
pub(crate) const PACKET_BYTES: usize = 32 << 10;
/// The least and the most that large frames may have unanswered on a link.
pub(crate) const WINDOW_BYTES: (usize, usize) = (PACKET_BYTES / 2, 8 << 20);
/// Small frames may go this far beyond the window.
pub(crate) const SMALL_ALLOWANCE_BYTES: usize = 4 * PACKET_BYTES;
/// The window shrinks while it adds more than this to the round trip.
pub(crate) const WINDOW_DELAY: Duration = Duration::from_millis(50);
/// A dead link must carry this much, which fills a jumbo frame, before it is trusted again.
pub(crate) const PADDING_BYTES: usize = 9216;
/// A page of history is larger than this only if it has a large transaction.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Every request has been answered this long after it began, so nobody awaits its pages any more.
pub(crate) const PAGE_LIFETIME: Duration = Duration::from_secs(3);

/// The reports that a node makes of its own links.
pub(crate) const REPORTS: TokenBucket = TokenBucket::new(3, Duration::from_millis(500));
/// News alone makes a link write at most this often.
pub(crate) const NEWS_GAP: Duration = Duration::from_millis(50);
/// How long the news that an extra link has been given up may take to reach every node.
pub(crate) const NEWS_LAG: Duration = Duration::from_secs(1);
/// A node holds the reports of at most this many nodes, and a report lists at most so many links of a kind.
pub(crate) const MAX_REPORTERS: usize = 16_384;
pub(crate) const MAX_REPORTED_LINKS: usize = 1024;
/// For how long after a change of members a node allows for others that have yet to hear of it.
pub(crate) const MAP_LAG: Duration = Duration::from_secs(30);
/// A node's layout is stale when it has stood for so long while most of its peers had another.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(10);
/// A dropped frame counts as recent for one or two of these periods.
pub(crate) const DROPS_PERIOD: Duration = Duration::from_secs(15);

/// With fewer timed links than this, a node has no measure of lateness. A small cluster has too few
/// links for their remedies to feed an overload.
pub(crate) const MIN_TIMED_LINKS: usize = 8;
/// A link counts as timed for this long after an answer.
pub(crate) const SAMPLE_LIFETIME: Duration = Duration::from_millis(1500);
/// A link's distance is its least round trip in this period and the last. It is longer than most surges.
pub(crate) const DISTANCE_PERIOD: Duration = Duration::from_secs(15);
/// A period is this many times as long while the lateness is thought to be a queue.
pub(crate) const QUEUEING_PERIODS: u32 = 4;
/// The measure is at most this many times what the peers find.
pub(crate) const MAX_EXCESS_OVER_PEERS: u16 = 4;
/// The queueing is at most this many times the amount by which round trips change, over at least that time.
pub(crate) const QUEUE_PER_CHANGE: u16 = 16;
pub(crate) const CHANGE_SPAN: Duration = Duration::from_millis(200);
/// No link counts for more than this in a mean, so that a few slow nodes cannot raise it far.
pub(crate) const MAX_QUEUE_MS: u16 = 250;
/// A node whose links are later than this is taken to be behind a full one.
pub(crate) const FULL_LINK_MS: u16 = 40;
/// The timeouts allow for this much lateness already.
pub(crate) const USUAL_LATENESS_MS: u16 = 10;
/// Beyond that they grow by this multiple, since the slowest replies are far later than the median. But a
/// dead leader must still be replaced in time for its intents to be settled, so there is a limit.
pub(crate) const GRACE: (u32, Duration) = (8, Duration::from_secs(1));
/// The grace falls to nothing over this time, since queues drain and fill again under overload.
pub(crate) const GRACE_MEMORY: Duration = Duration::from_secs(3);
/// The workers are not woken to hear of a shorter queue, unless there was a longer one within that time.
pub(crate) const NOTABLE_QUEUE_MS: u16 = 2;
pub(crate) const LATENESS_MEMORY: Duration = Duration::from_secs(10);

// What these limits assume of each other.
const _: () = {
    assert!(DOUBTING_HOPS <= MAX_HOPS);
    assert!(STALE_AFTER.as_nanos() < MAP_LAG.as_nanos());
    assert!(WINDOW_BYTES.0 <= WINDOW_BYTES.1);
    assert!(LONGEST_RAFT_GAP.as_nanos() <= LONGEST_GAP.as_nanos());
    assert!(PROGRESS_GAP.as_nanos() < DOUBT.as_nanos());
};
