//! What a driver gives a worker, and what it gets back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_coordinator as coordinator;
use tallyport_model::{
    Blob, ClusterId, GroupId, NodeId, ReplicaId, Timestamp,
    disk::{DiskEvent, DiskRequest, DiskUsage, ShardCuts, Stop},
    event::Event,
    frame::Frame,
    placement::{AdminAnswer, AdminRequest, LeaderStatus, Participation, ShardMap},
    request::{Answer, Request, Ticket},
    request_stage::StageTimes,
    rows::{Query, Row},
};
use tallyport_placement::{self as placement, Identity};
use tallyport_replication as replication;
use tallyport_shard as shard;
use tallyport_transport::{LinkNews, Order};

use crate::WorkerMessage;

/// All that a worker is told when it starts.
#[derive(Debug, Clone)]
pub struct Config {
    /// The name that is stored on the node's disk.
    pub node: NodeId,
    /// The node's addresses, and the peers that it first contacts.
    pub identity: Identity,
    /// Which of the node's `workers` this is.
    pub index: u16,
    /// How many workers the node has.
    pub workers: u16,
    /// Random for each worker and each start of the process.
    pub seed: u64,
    /// The wall time, at which the hybrid logical clock starts.
    pub wall: Timestamp,
    /// Bytes of cache, which this worker divides among the shards that it leads.
    pub memory: usize,
    /// Whether to emit [`Effect::Delivered`], so that a trace shows what a worker sends to itself. It costs a copy
    /// of each such message, so only the simulator turns it on. See journal/decisions/simulator.md.
    pub echo_local: bool,
    /// Timers and limits.
    pub tuning: Tuning,
}

/// The timers and limits of all of a worker's parts. The simulator varies them from seed to seed.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// For each shard's leader.
    pub shard: shard::Tuning,
    /// For the worker's coordinator.
    pub coordinator: coordinator::Tuning,
    /// For each Raft group.
    pub replication: replication::Tuning,
    /// For the placement agent and the slow-node detector.
    pub placement: placement::Tuning,
    /// Deals the nodes into so many cells for the sake of their links, whatever the map says. Only the
    /// simulator sets this, so that a few nodes relay as hundreds would.
    pub forced_cells: Option<u16>,
    /// The delay of a worker's inputs at which coordinators send it next to nothing.
    pub delay_target: Duration,
    /// How many messages may wait for a new leader to load its transaction records, or for a leader
    /// to learn the time. The senders of the rest are told to look for the leader again.
    pub max_pending_messages: usize,
    /// How stale the agent's idea of this worker's counters may be.
    pub report_interval: Duration,
    /// How long a draining node waits for others to take over what it leads.
    pub drain_timeout: Duration,
    /// Starts the hybrid clock at this node's own wall time, however wrong that is. Only the simulator
    /// sets this, to show that the five promises hold while hybrid clocks are far apart. See journal/decisions/timestamps.md.
    pub starts_at_own_wall: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            shard: Default::default(),
            coordinator: Default::default(),
            replication: Default::default(),
            placement: Default::default(),
            forced_cells: None,
            delay_target: Duration::from_millis(3),
            starts_at_own_wall: false,
            max_pending_messages: 1024,
            report_interval: Duration::from_millis(250),
            drain_timeout: Duration::from_secs(2),
        }
    }
}

/// Something that has arrived for a worker.
#[derive(Debug)]
pub enum Input {
    /// A client's request. Gets exactly one [`Effect::Answer`], or else one [lent](crate::Surroundings::answer_reads) answer.
    Request(Ticket, Request),
    /// Where a key lives. Gets exactly one [`Effect::Located`].
    Locate(Ticket, Blob),
    /// For worker 0 only. Gets exactly one [`Effect::Admin`].
    Admin(Ticket, AdminRequest),
    /// For the worker to which it was [dealt](Frame::deal). A message that makes no sense there is dropped.
    Frame(Frame),
    /// For every worker: what the transport has found.
    Links(LinkNews),
    /// Each kind of [`DiskEvent`] says which workers it is for.
    Disk(DiskEvent),
    /// For every worker, whenever it has changed noticeably.
    DiskUsage(Arc<DiskUsage>),
    /// What another worker of this node emitted as [`Effect::WorkerMessage`].
    WorkerMessage(WorkerMessage),
    /// For worker 0 only: the encoded metrics that the node gives in any [`AdminAnswer::Overview`].
    ConsoleMetrics(Bytes),
    /// For worker 0 only: the Unix time at which the node's certificate expires.
    CertificateExpiry(i64),
    /// For worker 0 only: transfer every leadership, and then emit [`Stop::Drained`]. Requests
    /// are served throughout, so that no client is refused on a connection that is still open.
    Drain,
    /// The same, on a machine that is shutting down. It may end in [`Stop::Ticketed`] instead.
    ShutDown,
    /// For every worker, after an [`Effect::Users`]: its clients are now held to those users.
    UsersEnforced {
        /// The edition of the users.
        edition: u64,
        /// The requests in flight whose users have kept every right. The others are revoked.
        allowed: tallyport_model::HashSet<Ticket>,
    },
}

/// Answers a query if that takes no I/O. With `None` the query goes to the disk instead.
pub type QuickLoad<'a> = dyn FnMut(GroupId, &Query) -> Option<Vec<Row>> + 'a;

/// Something that the driver must do for a worker.
#[derive(Debug)]
pub enum Effect {
    /// The answer to an [`Input::Request`].
    Answer(Ticket, Answer),
    /// Comes just before the answer to a request that reached the worker's slow threshold.
    Slow(Ticket, StageTimes),
    /// Comes just before the answer to a batch of writes across shards that has met another transaction.
    Contended(Ticket),
    /// Comes just before the answer to a request that joined an earlier copy of itself. It has had no
    /// effect of its own, so it may still be refused.
    Joined(Ticket),
    /// The answer to an [`Input::Admin`].
    Admin(Ticket, AdminAnswer),
    /// The answer to an [`Input::Locate`], which is `None` until the node belongs to a cluster.
    Located(Ticket, Option<Location>),
    /// For another worker of this node, or for the transport to carry to another node.
    /// It may be lost, late or repeated.
    Send(Frame),
    /// For worker 0 of whichever node is at this peer address. The node that it names means nothing.
    SendToAddress(String, Frame),
    /// From worker 0, for the transport. It follows the map that has the addresses which it needs.
    Links(Order),
    /// A turn's requests should reach the disk together, in order.
    Disk(DiskRequest),
    /// For this other worker of the node, which must get every such message, in order.
    WorkerMessage(u16, WorkerMessage),
    /// From worker 0, before any message that needs it: the cluster's ID and its members' addresses.
    Map(Arc<ShardMap>),
    /// From worker 0: a newer map, which is not saved yet. Only its members' addresses may be used.
    Addresses(Arc<ShardMap>),
    /// From worker 0, whenever they change: the users to which every client must be held.
    Users(Arc<tallyport_model::users::Enforced>),
    /// For the log and the console. Each worker limits the rate of its events.
    Event(Event),
    /// From worker 0: this cluster no longer needs the files that are in quarantine,
    /// unless they may hold writes that one of these cuts left out.
    DeleteQuarantined(ClusterId, ShardCuts),
    /// From worker 0: those files must stay for now, but any that may hold such writes are to be reported.
    CompareQuarantined(ClusterId, ShardCuts),
    /// Erase the disk's [unchecked counts](tallyport_model::disk::Recovered::unchecked_counts).
    SyncCheckEnded,
    /// A copy of a frame that never left this worker, for an observer.
    Delivered(Frame),
    /// Drop this, on another thread if there is one: freeing a whole cache takes a long time.
    Dispose(Box<dyn std::any::Any + Send>),
    /// From any worker: stop them all.
    Stop(Stop),
}

/// Where a key lives, with each node as its client address.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    /// The shard that owns the key.
    pub shard: GroupId,
    /// The shard's leader, if one is known.
    pub leader: Option<String>,
    /// The nodes that hold the shard, the preferred leader first.
    pub replicas: Vec<String>,
}

/// One worker's state, for metrics and for checks.
#[derive(Debug, Clone)]
pub struct Report {
    /// Totals since the worker started.
    pub counters: Counters,
    /// The bytes of log entries that its replicas hold in memory.
    pub log_memory: usize,
    /// The node's disk has no room for writes.
    pub disk_full: bool,
    /// Its neighbours find this node slow, so it is kept from leading.
    pub slow: bool,
    /// It has a map by which to send requests on.
    pub has_map: bool,
    /// It was told to drain.
    pub draining: bool,
    /// How many requests its coordinator has yet to answer.
    pub requests_in_flight: usize,
    /// The hottest first, each with its exclusive requests a second across the cluster.
    pub hot_keys: Vec<(Blob, u32)>,
    /// The running replicas, in order of group.
    pub replicas: Vec<ReplicaState>,
}

/// One replica's state, for metrics and for checks.
#[derive(Debug, Clone)]
pub struct ReplicaState {
    /// The replica's group.
    pub group: GroupId,
    /// The replica's ID.
    pub replica: ReplicaId,
    /// Whether it knows which replica leads.
    pub knows_leader: bool,
    /// Whether it takes part in its group.
    pub participation: Participation,
    /// The group's status, while this replica leads and serves.
    pub leading: Option<LeaderStatus>,
    /// The shard leader's state. Only a replica that leads and serves a shard has one.
    pub shard: Option<shard::Report>,
}

/// Totals since the worker started.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    /// Turns taken.
    pub turns: u64,
    /// The coordinator's counts.
    pub answers: coordinator::Counters,
    /// Messages that left this worker.
    pub sent: u64,
    /// Messages from one of its parts to another.
    pub delivered: u64,
    /// Messages that made no sense where they arrived.
    pub dropped: u64,
    /// Log entries proposed.
    pub entries: u64,
    /// The bytes in those entries.
    pub entry_bytes: u64,
    /// Loads answered within the turn.
    pub quick_loads: u64,
    /// Loads left to the disk's threads.
    pub slow_loads: u64,
    /// Leaderships begun.
    pub elections_won: u64,
}
