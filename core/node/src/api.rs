//! What a driver gives a worker, and what it gets back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_coordinator as coordinator;
use tallyport_model::{
    Blob, ClusterId, Envelope, GroupId, NodeId, ReplicaId, Timestamp,
    disk::Stop,
    disk::{DiskEvent, DiskRequest, DiskUsage},
    event::Event,
    placement::{AdminAnswer, AdminRequest, LeaderStatus, Participation, ShardMap},
    request::{Answer, Request, Ticket},
    request_stage::StageTimes,
    rows::{Query, Row},
};
use tallyport_placement::{self as placement, Identity};
use tallyport_replication as replication;
use tallyport_shard as shard;

use crate::{LinkTuning, WorkerMessage};

#[derive(Debug, Clone)]
pub struct Config {
    pub node: NodeId,
    pub identity: Identity,
    /// Which of the node's `workers` this is.
    pub index: u16,
    pub workers: u16,
    /// Random for each worker and each start of the process.
    pub seed: u64,
    pub wall: Timestamp,
    /// Bytes of cache, which this worker divides among the shards that it leads.
    pub memory: usize,
    /// Whether to emit [`Effect::Delivered`].
    pub echo_local: bool,
    pub tuning: Tuning,
}

#[derive(Debug, Clone)]
pub struct Tuning {
    pub shard: shard::Tuning,
    pub coordinator: coordinator::Tuning,
    pub replication: replication::Tuning,
    pub placement: placement::Tuning,
    pub links: LinkTuning,
    /// How long a worker lets its inputs wait, before coordinators send it next to nothing.
    pub delay_target: Duration,
    /// How many messages may wait for a new leader to load its ledger. The rest are dropped.
    pub max_held: usize,
    /// How stale the agent's idea of this worker's counters may be.
    pub report_every: Duration,
    /// How long a draining node waits for others to take over what it leads.
    pub drain_limit: Duration,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            shard: Default::default(),
            coordinator: Default::default(),
            replication: Default::default(),
            placement: Default::default(),
            links: Default::default(),
            delay_target: Duration::from_millis(4),
            max_held: 1024,
            report_every: Duration::from_millis(250),
            drain_limit: Duration::from_secs(2),
        }
    }
}

#[derive(Debug)]
pub enum Input {
    /// Gets exactly one [`Effect::Answer`].
    Request(Ticket, Request),
    /// Where a key lives. Gets exactly one [`Effect::Located`].
    Locate(Ticket, Blob),
    /// For worker 0 only. Gets exactly one [`Effect::Admin`].
    Admin(Ticket, AdminRequest),
    /// For the worker that owns `to.endpoint`. One that makes no sense there is dropped.
    Envelope(Envelope),
    /// The driver could not connect to this peer, so the link to it should be tested.
    Unreachable(NodeId),
    /// For every worker. The peer's machine has begun to refuse connections, so its process has
    /// probably ended. This is only a hint, which hastens the replacement of its leaders.
    PeerExited(NodeId),
    Disk(DiskEvent),
    /// For every worker, whenever it has changed noticeably.
    DiskUsage(Arc<DiskUsage>),
    /// What a sibling emitted as [`Effect::WorkerMessage`].
    WorkerMessage(WorkerMessage),
    /// For worker 0 only: what the node says of itself in any [`AdminAnswer::Overview`].
    ConsoleMetrics(Bytes),
    /// For worker 0 only: hand over every leadership, and then emit [`Stop::Drained`]. Requests
    /// are served throughout, so that no client is refused on a connection that is still open.
    Drain,
}

/// Answers a query if that takes no I/O. With `None` the query goes to the disk instead.
pub type QuickLoad<'a> = dyn FnMut(GroupId, &Query) -> Option<Vec<Row>> + 'a;

#[derive(Debug)]
pub enum Effect {
    Answer(Ticket, Answer),
    /// Comes just before the answer to a request that reached the worker's slow threshold.
    Slow(Ticket, StageTimes),
    Admin(Ticket, AdminAnswer),
    /// `None` until the node belongs to a cluster.
    Located(Ticket, Option<Location>),
    /// For its [next hop](Envelope::next_hop), which is another node or another worker of this one.
    /// It may be lost, late or repeated.
    Send(Envelope),
    /// For worker 0 of whichever node is at this peer address. Its `to.node` means nothing.
    SendToAddress(String, Envelope),
    /// A turn's requests should reach the disk together, in order.
    Disk(DiskRequest),
    /// For this other worker of the node, which must get every note, in order.
    WorkerMessage(u16, WorkerMessage),
    /// From worker 0, before any message that needs it: the cluster's ID and its members' addresses.
    Map(Arc<ShardMap>),
    /// For the log and the console. Each worker limits the rate of its events.
    Event(Event),
    /// From worker 0: this cluster no longer needs the files that are in quarantine.
    DeleteQuarantined(ClusterId),
    /// A copy of an envelope that never left this worker, for an observer.
    Delivered(Envelope),
    /// Drop this, on another thread if there is one: freeing a whole cache takes a long time.
    Dispose(Box<dyn std::any::Any + Send>),
    /// From any worker: stop them all.
    Stop(Stop),
}

/// Where a key lives, with each node as its client address.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    pub shard: GroupId,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
}

/// One worker's state, for metrics and for checks.
#[derive(Debug, Clone)]
pub struct Report {
    pub counters: Counters,
    /// The bytes of log entries that its replicas hold in memory.
    pub log_memory: usize,
    pub disk_full: bool,
    /// Its neighbours find this node slow, so it is kept from leading.
    pub slow: bool,
    /// It was told to drain.
    pub draining: bool,
    pub requests_in_flight: usize,
    /// The hottest first, each with its exclusive requests a second across the cluster.
    pub hot_keys: Vec<(Blob, u32)>,
    /// In order of group.
    pub replicas: Vec<ReplicaState>,
}

#[derive(Debug, Clone)]
pub struct ReplicaState {
    pub group: GroupId,
    pub replica: ReplicaId,
    pub knows_leader: bool,
    pub participation: Participation,
    /// Only while it leads and serves.
    pub leading: Option<LeaderStatus>,
    /// Likewise, and never for the map's group.
    pub shard: Option<shard::Report>,
}

/// Totals since the worker started.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    pub turns: u64,
    pub answers: coordinator::Counters,
    /// Envelopes that left this worker, that stayed in it, and that made no sense.
    pub sent: u64,
    pub delivered: u64,
    pub dropped: u64,
    /// Envelopes that were forwarded between two other nodes, whose own link is broken.
    pub relayed: u64,
    /// Log entries proposed, and the bytes in them.
    pub entries: u64,
    pub entry_bytes: u64,
    /// Loads answered within the turn, and loads left to the disk.
    pub quick_loads: u64,
    pub slow_loads: u64,
    pub elections_won: u64,
}
