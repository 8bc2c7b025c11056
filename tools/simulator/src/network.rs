//! The network between machines. Its links have a bandwidth and bounded queues, and in a storm it
//! also loses, delays, repeats and reorders messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Endpoint, Envelope, GroupId, Message,
    frame::{Frame, Stamp},
    protocol::{ToCoordinator, ToShard},
    split,
    transport::{Handling, MAX_DEFERRAL},
    wall_time,
};

use crate::{
    bandwidth::{Capacity, LinkQueue},
    measure::metered_network::MeteredNetwork,
    rng::{SeededRng, Time, millis, seconds},
};

/// One message of a frame, in a frame of its own, so that the network can treat each differently.
pub struct Piece {
    pub frame: Frame,
    pub envelope: Envelope,
    /// Its share of the whole frame's bytes. The first piece pays for the head.
    pub bytes: usize,
}

impl Piece {
    pub fn cut(whole: &Frame) -> Vec<Piece> {
        let mut head = whole.size() - whole.records().map(|record| record.size()).sum::<usize>();
        let mut stamp = whole.stamp();
        let pieces = whole.records().map(|record| {
            let mut frame = whole.with_records([record]);
            frame.set_stamp(&stamp);
            stamp = Stamp { probe: None, ..stamp };
            let envelope = frame.envelopes().next().expect("what was encoded decodes");
            Piece { frame, envelope, bytes: std::mem::take(&mut head) + record.size() }
        });
        pieces.collect()
    }
}

/// What a message is about. A storm can single a kind out, and a fault can lie in wait for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Prepare,
    Prepared,
    Decide,
    Decided,
    Release,
    Resolve,
    Resolved,
    Push,
    CheckStatus,
    Status,
    FinalizeOutcome,
    OutcomeFinalized,
    Read,
    Reading,
    LeaderAckRequest,
    LeaderAck,
    SplitCopy,
    Handover,
    Routing,
    Replication,
    Placement,
}

impl Kind {
    const COUNT: usize = Kind::Placement as usize + 1;

    pub fn of(message: &Message) -> Kind {
        match message {
            Message::Shard(ToShard::Prepare { .. }) => Kind::Prepare,
            Message::Shard(ToShard::Decide(_)) => Kind::Decide,
            Message::Shard(ToShard::Release { .. }) => Kind::Release,
            Message::Shard(ToShard::Resolve { .. }) => Kind::Resolve,
            Message::Shard(ToShard::Resolved { .. } | ToShard::KeepCommit { .. }) => Kind::Resolved,
            Message::Shard(ToShard::Push { .. } | ToShard::CheckReceipt { .. })
            | Message::Coordinator(ToCoordinator::StatusWanted { .. }) => Kind::Push,
            Message::Shard(ToShard::CheckStatus(_)) => Kind::CheckStatus,
            Message::Shard(ToShard::Status { .. }) => Kind::Status,
            Message::Shard(ToShard::FinalizeOutcome { .. } | ToShard::ReceiptWanted { .. }) => {
                Kind::FinalizeOutcome
            }
            Message::Shard(ToShard::Read { .. } | ToShard::ReadBatch { .. }) => Kind::Read,
            Message::Coordinator(ToCoordinator::Prepared { .. }) => Kind::Prepared,
            Message::Coordinator(ToCoordinator::Decided { .. }) => Kind::Decided,
            Message::Coordinator(
                ToCoordinator::OutcomeFinalized { .. } | ToCoordinator::ReceiptLogged { .. },
            ) => Kind::OutcomeFinalized,
            Message::Coordinator(ToCoordinator::Read { .. } | ToCoordinator::ReadBatch { .. }) => {
                Kind::Reading
            }
            Message::Shard(ToShard::LeaderAckRequest { .. }) => Kind::LeaderAckRequest,
            Message::Coordinator(ToCoordinator::LeaderAck { .. }) => Kind::LeaderAck,
            Message::Shard(ToShard::Split(message)) => match **message {
                split::Message::Handover(_)
                | split::Message::Offer(_)
                | split::Message::Serving => Kind::Handover,
                _ => Kind::SplitCopy,
            },
            Message::Shard(_)
            | Message::Coordinator(_)
            | Message::LeaderTransfer(_)
            | Message::Link(_) => Kind::Routing,
            Message::Replication(_) => Kind::Replication,
            Message::Placement(_)
            | Message::Health(_)
            | Message::WallTime(_)
            | Message::PubSub(_)
            | Message::SyncCheck(_) => Kind::Placement,
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Storm {
    loss: f64,
    repeat: f64,
    /// For each kind, the share of messages that are held up, by as much as `lateness`.
    late: [f64; Kind::COUNT],
    lateness: Duration,
    /// Every message of these kinds is lost.
    lost: &'static [Kind],
    /// Frames arrive without the sender's clock. It keeps nodes so well in step that it would
    /// hide a broken read-timestamp bound, and safety must never depend on it.
    pub hides_clocks: bool,
    /// What every link is slowed to, in place of [`Network::capacity`].
    congestion: Option<Capacity>,
}

impl Storm {
    pub fn draw(rng: &mut SeededRng) -> Storm {
        let mut late = [0.0; Kind::COUNT].map(|_| rng.pick(&[0.0, 0.0, 0.1, 0.7]));
        // Slow Raft too much, and nothing else gets tested.
        late[Kind::Replication as usize] = rng.pick(&[0.0, 0.0, 0.02, 0.1]);
        Storm {
            loss: rng.pick(&[0.0, 0.0, 0.005, 0.03, 0.15]),
            repeat: rng.pick(&[0.0, 0.02, 0.3]),
            late,
            lost: &[],
            hides_clocks: rng.chance(0.5),
            lateness: millis(rng.pick(&[0, 5, 50, 500, 3000])),
            congestion: rng.chance(0.2).then(|| Capacity::slow(rng.pick(&[30, 300, 1000]))),
        }
    }

    /// One group's entries may reach its followers after another's that were sent later.
    pub fn of_late_appends(lateness: Duration) -> Storm {
        let mut storm = Storm { lateness, ..Storm::default() };
        storm.late[Kind::Replication as usize] = 0.5;
        storm
    }

    /// No participant is told how an attempt has ended, unless it asks.
    pub fn of_lost_outcomes() -> Storm {
        Storm::of_lost(&[Kind::Resolve, Kind::Release])
    }

    /// Messages of these kinds never arrive.
    pub fn of_lost(lost: &'static [Kind]) -> Storm {
        Storm { lost, ..Storm::default() }
    }
}

/// A lasting fault of one link, in one direction.
#[derive(Debug, Clone, Copy)]
pub enum Impairment {
    Delay(Duration),
    /// This share of packets is lost, and TCP sends them again.
    Loss(f64),
    Narrow(Capacity),
}

/// Most lost packets are sent again at once. This share waits for Linux's shortest timeout, and so
/// does all that follows on the connection.
const TIMEOUT_SHARE: f64 = 0.25;
const RETRANSMISSION_TIMEOUT: Duration = millis(200);

/// What each host's way into the network can carry, however small the packets are.
#[derive(Debug, Clone, Copy)]
pub struct PacketCap {
    /// The machines are dealt out to this many hosts. What stays within a host is not capped.
    pub hosts: usize,
    pub packets_per_second: u32,
    /// A packet that would have to wait for longer than this is lost.
    pub longest_wait: Duration,
}

/// The packets that one host has yet to send through its [`PacketCap`].
#[derive(Clone, Default)]
struct Uplink {
    free_at: Time,
    /// For each link, when its last packet was written, and when that leaves unless it is lost.
    last_packets: BTreeMap<(usize, usize), (Time, Option<Time>)>,
}

impl Uplink {
    /// When a message leaves. Those that are written to one link at once share a packet.
    fn enqueue(&mut self, link: (usize, usize), cap: PacketCap, now: Time) -> Option<Time> {
        if let Some(&(_, leaves)) = self.last_packets.get(&link).filter(|it| it.0 == now) {
            return leaves;
        }
        let leaves = (self.free_at <= now + cap.longest_wait).then(|| {
            self.free_at = self.free_at.max(now) + seconds(1) / cap.packets_per_second;
            self.free_at
        });
        self.last_packets.insert(link, (now, leaves));
        leaves
    }
}

/// The largest packet of a switch that lacks jumbo frames.
const SMALL_MTU: usize = 1500;

pub struct Network {
    rng: SeededRng,
    /// What a packet typically takes from one machine to another.
    pub latency: Duration,
    pub storm: Option<Storm>,
    /// Pairs of machines, from and to, between which nothing passes.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Pairs of machines, from and to, between which no message passes that needs a jumbo frame.
    pub small_mtus: BTreeSet<(usize, usize)>,
    /// Machines, each with a kind of message that never reaches it.
    pub blocked: Vec<(usize, Kind)>,
    /// Machines, each with a group whose Raft messages neither reach it nor leave it.
    pub isolated_replicas: Vec<(usize, GroupId)>,
    /// Of every link, in each direction.
    pub capacity: Capacity,
    pub packet_cap: Option<PacketCap>,
    /// The core must never produce a message of more bytes than this, and a run fails if it does.
    pub max_message: usize,
    /// All the bytes that links have accepted.
    pub bytes_carried: u64,
    /// All the pings and pongs that were sent or forwarded, whether or not they arrived.
    pub link_messages: u64,
    /// All the questions about the wall time that each machine has sent or forwarded.
    pub time_questions: Vec<u64>,
    /// The lasting faults of the links from one machine to another, apart from any storm.
    pub impairments: BTreeMap<(usize, usize), Impairment>,
    /// While this is set, it carries every message in place of the rest of the network.
    pub metered: Option<MeteredNetwork>,
    queues: Vec<Vec<LinkQueue>>,
    uplinks: Vec<Uplink>,
    /// When the last orderly message on each link arrives.
    busy_until: Vec<Vec<Time>>,
    /// When the last straggler arrives.
    pub quiet_from: Time,
}

impl Network {
    pub fn new(mut rng: SeededRng, machines: usize) -> Network {
        Network {
            latency: Duration::from_micros(rng.pick(&[50, 500, 3000])),
            rng,
            storm: None,
            cuts: BTreeSet::new(),
            small_mtus: BTreeSet::new(),
            blocked: Vec::new(),
            isolated_replicas: Vec::new(),
            capacity: Capacity::FAST,
            packet_cap: None,
            uplinks: vec![Uplink::default(); machines],
            max_message: Capacity::FAST.limits.full_backlog,
            bytes_carried: 0,
            link_messages: 0,
            time_questions: vec![0; machines],
            impairments: BTreeMap::new(),
            metered: None,
            queues: vec![vec![LinkQueue::default(); machines]; machines],
            busy_until: vec![vec![Time::default(); machines]; machines],
            quiet_from: Time::default(),
        }
    }

    pub fn empty_queues(&mut self) {
        self.queues.iter_mut().for_each(|queues| queues.fill(LinkQueue::default()));
    }

    /// Whether this link loses a message of so many bytes for its size.
    pub fn is_too_large(&self, link: (usize, usize), bytes: usize) -> bool {
        bytes > SMALL_MTU && self.small_mtus.contains(&link)
    }

    /// When the copies of a message arrive: usually one, in order, as over TCP.
    pub fn carry(
        &mut self,
        (from, to): (usize, usize),
        piece: &Piece,
        now: Time,
    ) -> [Option<Time>; 2] {
        let envelope = &piece.envelope;
        self.link_messages += u64::from(matches!(envelope.message, Message::Link(_)));
        self.time_questions[from] += u64::from(matches!(
            envelope.message,
            Message::WallTime(wall_time::Message::Ask { .. })
        ));
        let isolates = |&(machine, group): &(usize, GroupId)| {
            [from, to].contains(&machine)
                && envelope.to.endpoint == Endpoint::Group(group)
                && Kind::of(&envelope.message) == Kind::Replication
        };
        if self.cuts.contains(&(from, to))
            || self.isolated_replicas.iter().any(isolates)
            || self.is_too_large((from, to), piece.bytes)
            || self.blocked.contains(&(to, Kind::of(&envelope.message)))
        {
            return [None; 2];
        }
        let congestion = self.storm.as_ref().and_then(|storm| storm.congestion);
        let impairment = self.impairments.get(&(from, to)).copied();
        let capacity = match impairment {
            Some(Impairment::Narrow(capacity)) => capacity,
            _ => congestion.unwrap_or(self.capacity),
        };
        let Some(leaves) = self.queues[from][to].enqueue(piece, capacity, now) else {
            return [None; 2];
        };
        let cap = self.packet_cap.filter(|cap| from % cap.hosts != to % cap.hosts);
        let Some(leaves) = cap.map_or(Some(leaves), |cap| {
            Some(self.uplinks[from % cap.hosts].enqueue((from, to), cap, now)?.max(leaves))
        }) else {
            return [None; 2];
        };
        self.bytes_carried += piece.bytes as u64;
        let link = &mut self.busy_until[from][to];
        // What is sent in one turn travels in one packet.
        if *link < now + self.latency / 4 {
            *link = now + self.rng.around(self.latency);
            if let Some(Impairment::Loss(share)) = impairment
                && self.rng.chance(share * TIMEOUT_SHARE)
            {
                *link = *link + RETRANSMISSION_TIMEOUT;
            }
        }
        let mut prompt = (*link).max(leaves + self.latency / 8);
        if let Some(Impairment::Delay(delay)) = impairment {
            prompt = prompt + delay;
        }
        if !piece.frame.handling().contains(Handling::URGENT) {
            prompt = prompt + self.rng.up_to(MAX_DEFERRAL);
        }
        let rng = &mut self.rng;
        let Some(storm) = &self.storm else { return [Some(prompt), None] };
        if storm.lost.contains(&Kind::of(&envelope.message)) {
            return [None; 2];
        }
        let late = rng.chance(storm.late[Kind::of(&envelope.message) as usize]);
        let first = if late { prompt + rng.up_to(storm.lateness) } else { prompt };
        let echo = rng.chance(storm.repeat).then(|| {
            let delay = rng.pick(&[self.latency, storm.lateness, storm.lateness * 2]);
            prompt + rng.up_to(delay)
        });
        self.quiet_from = self.quiet_from.max(first).max(echo.unwrap_or_default());
        [(!rng.chance(storm.loss)).then_some(first), echo]
    }
}
