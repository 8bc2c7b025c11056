//! The network between machines. It carries packets, late or not at all, over links that have a bandwidth.
//! Above the nodes' transports, a storm also loses, delays, repeats and reorders single messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Endpoint, Envelope, GroupId, Message,
    frame::Frame,
    protocol::{ToCoordinator, ToShard},
    split, wall_time,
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
        let pieces = whole.records().map(|record| {
            let frame = whole.with_records([record]);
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
            Message::Shard(_) | Message::Coordinator(_) | Message::LeaderTransfer(_) => {
                Kind::Routing
            }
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
    /// What every link is [choked](crate::bandwidth) to.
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
        Storm::of_late(Kind::Replication, lateness)
    }

    /// Messages of this kind overtake each other.
    pub fn of_late(kind: Kind, lateness: Duration) -> Storm {
        let mut storm = Storm { lateness, ..Storm::default() };
        storm.late[kind as usize] = 0.5;
        storm
    }

    /// No participant is told how an attempt has ended, unless it asks.
    pub fn of_lost_outcomes() -> Storm {
        Storm::of_lost(&[Kind::Resolve, Kind::Release])
    }

    /// Half of the commits reach their participants at once, and the others seconds later, however often they ask.
    pub fn of_some_outcomes() -> Storm {
        Storm { lost: &[Kind::Status], ..Storm::of_late(Kind::Resolve, seconds(3)) }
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
    /// Each message that is sent meanwhile arrives so much later, and holds up nothing else.
    #[cfg(test)]
    HoldUp(Duration),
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
    /// A packet that would have to wait for longer than this is lost, and TCP sends it again.
    pub longest_wait: Duration,
}

/// One direction between two machines.
#[derive(Clone, Copy, Default)]
struct Link {
    /// When all that has been written will have left, and when it will have arrived.
    sent_at: Time,
    arrives_at: Time,
    /// When the latest burst of packets arrives, unless they meet a queue.
    burst_at: Time,
    /// Until then, what is written shares the last packet.
    gathers_until: Time,
}

/// What becomes of a message.
#[derive(Default)]
pub struct Fate {
    /// It is given to its sender's transport.
    pub takes_links: bool,
    /// When copies of it arrive that travel apart from the links.
    pub strays: [Option<Time>; 2],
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
    /// Pairs of machines, from and to, between which no packet passes that needs a jumbo frame.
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
    /// All the packets that they have, and all the dials that have been made.
    pub packets_carried: u64,
    pub dials: u64,
    /// All the questions about the wall time that each machine has sent.
    pub time_questions: Vec<u64>,
    /// The lasting faults of the links from one machine to another, apart from any storm.
    pub impairments: BTreeMap<(usize, usize), Impairment>,
    /// While this is set, it counts all that is sent, and there is no jitter.
    pub metered: Option<MeteredNetwork>,
    queues: Vec<Vec<LinkQueue>>,
    /// When each host will have sent all that it has through its [`PacketCap`].
    uplinks: Vec<Time>,
    links: Vec<Vec<Link>>,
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
            uplinks: vec![Time::default(); machines],
            max_message: Capacity::FAST.limits.full_backlog,
            bytes_carried: 0,
            packets_carried: 0,
            dials: 0,
            time_questions: vec![0; machines],
            impairments: BTreeMap::new(),
            metered: None,
            queues: vec![vec![LinkQueue::default(); machines]; machines],
            links: vec![vec![Link::default(); machines]; machines],
            quiet_from: Time::default(),
        }
    }

    pub fn empty_queues(&mut self) {
        self.queues.iter_mut().for_each(|queues| queues.fill(LinkQueue::default()));
    }

    /// Whether a packet of so many bytes gets from one machine to another.
    pub fn passes(&self, link: (usize, usize), bytes: usize) -> bool {
        !(self.cuts.contains(&link) || bytes > SMALL_MTU && self.small_mtus.contains(&link))
    }

    /// When a packet that passes arrives, which is not before any earlier one.
    pub fn carry(&mut self, (from, to): (usize, usize), bytes: usize, now: Time) -> Time {
        (self.bytes_carried, self.packets_carried) =
            (self.bytes_carried + bytes as u64, self.packets_carried + 1);
        if let Some(metered) = &mut self.metered {
            metered.count_packet((from, to), bytes);
            return now + self.latency;
        }
        let (link, impairment) = (&mut self.links[from][to], self.impairments.get(&(from, to)));
        link.sent_at = link.sent_at.max(now) + self.capacity.time_for(bytes);
        if let Some(cap) = self.packet_cap.filter(|cap| from % cap.hosts != to % cap.hosts)
            && now >= link.gathers_until
        {
            let free_at = &mut self.uplinks[from % cap.hosts];
            *free_at = (*free_at).max(now) + seconds(1) / cap.packets_per_second;
            let is_lost = *free_at > now + cap.longest_wait;
            let leaves = if is_lost { *free_at + RETRANSMISSION_TIMEOUT } else { *free_at };
            link.gathers_until = if is_lost { *free_at } else { now + Duration::from_nanos(1) };
            link.arrives_at = link.arrives_at.max(leaves + self.latency / 8);
        }
        if link.burst_at < now + self.latency / 4 {
            link.burst_at = now + self.rng.around(self.latency);
            if let Some(&Impairment::Loss(share)) = impairment
                && self.rng.chance(share * TIMEOUT_SHARE)
            {
                link.burst_at = link.burst_at + RETRANSMISSION_TIMEOUT;
            }
        }
        let mut arrival = link.burst_at.max(link.sent_at + self.latency / 8);
        if let Some(&Impairment::Delay(delay)) = impairment {
            arrival = arrival + delay;
        }
        link.arrives_at = link.arrives_at.max(arrival);
        link.arrives_at
    }

    /// What becomes of a message from one machine for another, which may have a link to take or none.
    pub fn fate(
        &mut self,
        (from, to): (usize, usize),
        piece: &Piece,
        may_take_links: bool,
        now: Time,
    ) -> Fate {
        let (envelope, kind) = (&piece.envelope, Kind::of(&piece.envelope.message));
        self.time_questions[from] += u64::from(matches!(
            envelope.message,
            Message::WallTime(wall_time::Message::Ask { .. })
        ));
        if let Some(metered) = &mut self.metered {
            metered.count_message((from, to), piece);
        }
        let isolates = |&(machine, group): &(usize, GroupId)| {
            [from, to].contains(&machine)
                && envelope.to.endpoint == Endpoint::Group(group)
                && kind == Kind::Replication
        };
        if self.isolated_replicas.iter().any(isolates)
            || self.blocked.contains(&(to, kind))
            || self.storm.as_ref().is_some_and(|storm| storm.lost.contains(&kind))
        {
            return Fate::default();
        }
        let (choked, delay) = match self.impairments.get(&(from, to)) {
            Some(&Impairment::Narrow(capacity)) => (Some(capacity), Duration::ZERO),
            Some(&Impairment::Delay(delay)) => (None, delay),
            #[cfg(test)]
            Some(&Impairment::HoldUp(delay)) => {
                return Fate {
                    takes_links: false,
                    strays: [Some(now + self.latency + delay), None],
                };
            }
            _ => (None, Duration::ZERO),
        };
        let choked = choked.or(self.storm.as_ref().and_then(|storm| storm.congestion));
        let mut prompt = now + self.latency + delay;
        if let Some(capacity) = choked {
            let Some(leaves) = self.queues[from][to].enqueue(piece, capacity, now) else {
                return Fate::default();
            };
            prompt = leaves + self.latency + delay;
        }
        let (mut first, mut echo, rng) = (Some(prompt), None, &mut self.rng);
        if let Some(storm) = &self.storm {
            if rng.chance(storm.late[kind as usize]) {
                first = Some(prompt + rng.up_to(storm.lateness));
            }
            echo = rng.chance(storm.repeat).then(|| {
                let delay = rng.pick(&[self.latency, storm.lateness, storm.lateness * 2]);
                prompt + rng.up_to(delay)
            });
            self.quiet_from = [first, echo].into_iter().flatten().fold(self.quiet_from, Time::max);
            first.take_if(|_| rng.chance(storm.loss));
        }
        let takes_links = may_take_links && choked.is_none() && first == Some(prompt);
        let passes = self.passes((from, to), piece.bytes);
        let strays = [first.filter(|_| !takes_links), echo].map(|it| it.filter(|_| passes));
        Fate { takes_links, strays }
    }
}
