//! A seeded network of transports, whose connections behave as TCP's do.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_model::{
    Endpoint, GroupId, HashMap, HashSet, Instant, NodeId,
    frame::{Frame, HEAD_BYTES, OpenFrame, Route, Stamp, WorkerId},
    protocol::ToShard,
    records::Encode,
    transport::Handling,
};
use tallyport_transport::{
    Action, Counts, Dialler, Layout, LinkNews, Member, Order, Settings, Transport,
};

/// Everything happens at a multiple of this many nanoseconds.
const STEP: u64 = 100_000;
/// Each crossing takes this long, and up to a fifth more.
pub const ONE_WAY: Duration = Duration::from_micros(850);

pub fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Cells of nine in three zones. The nodes that are left over join the first cells.
pub fn members(count: usize) -> Vec<Member> {
    let member =
        |node| Member { node: id(node), cell: Some(cell(node, count) as u16), zone: zone(node) };
    (0..count).map(member).collect()
}

pub fn cell(node: usize, count: usize) -> usize {
    let full = (count / 9).max(1);
    if node < 9 * full { node / 9 } else { (node - 9 * full) % full }
}

pub fn zone(node: usize) -> u64 {
    node as u64 % 3
}

/// A record that asks for any handling, with filler to make up a size.
struct Dummy(Handling, usize);

impl Encode for Dummy {
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        let mut ping = OpenFrame::new(route(0, 0), Vec::with_capacity(128));
        ping.push(from, to, &ToShard::LeaderPing);
        let ping = ping.seal(&Stamp::default());
        let start = out.len();
        ping.records().next().unwrap().write(from, to, out);
        out[start + 8..][..2].copy_from_slice(&self.0.bits().to_le_bytes());
        out.resize(out.len().max(HEAD_BYTES + self.1), 0xff);
        self.0
    }
}

fn route(from: usize, to: usize) -> Route {
    let worker = |node| WorkerId { node: id(node), index: 0, of: 1 };
    Route { from: worker(from), to: worker(to) }
}

/// A frame for `group` with one message of `bytes`, whose stamp holds `ticket`.
pub fn frame(
    (from, to): (usize, usize),
    (handling, group): (Handling, u16),
    bytes: usize,
    ticket: u64,
) -> Frame {
    let mut open = OpenFrame::new(route(from, to), Vec::with_capacity(HEAD_BYTES + bytes));
    let sender = Endpoint::Coordinator(ticket as u16 % 0x4000);
    open.push(sender, Endpoint::Group(GroupId(group)), &Dummy(handling, bytes));
    open.seal(&Stamp { wall: ticket, ..Stamp::default() })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Health {
    Well,
    /// Its machine answers nothing.
    Silent,
    /// Its process has ended, so its machine refuses connections.
    Killed,
}

pub struct Node {
    pub transport: Transport,
    pub health: Health,
    pub told: Vec<LinkNews>,
    /// The bytes that it has written to each peer.
    pub written: HashMap<usize, usize>,
    /// How long a packet waits for it to read.
    pub lateness: Duration,
    ends: HashMap<usize, End>,
    dialling: HashSet<usize>,
    wakes_at: u64,
}

#[derive(Clone, Copy)]
struct End {
    connection: u64,
    /// A packet has been lost, so nothing after it will arrive.
    is_stalled: bool,
    /// When all that has been written will have left, and when it will have arrived.
    sent_at: Instant,
    arrives_at: Instant,
}

enum Event {
    Wake,
    Dialled { peer: usize },
    Packet { peer: usize, connection: u64, bytes: Vec<u8> },
    Closed { peer: usize, connection: u64 },
}

pub struct Delivery {
    pub frame: Frame,
    pub hops: u8,
    pub at: Instant,
}

pub struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub layout: Arc<Layout>,
    pub random: fastrand::Rng,
    /// The largest packet that passes from one node to another, if there is a limit. Zero cuts the link.
    pub narrowed: HashMap<(usize, usize), usize>,
    /// Until when what is sent from one node to another is held up, as it is while TCP resends.
    pub held: HashMap<(usize, usize), Instant>,
    pub nanos_per_byte: u64,
    pub deliveries: Vec<Delivery>,
    /// Who has dialled whom.
    pub dials: Vec<(usize, usize)>,
    /// The run of the next node that starts.
    pub run: u64,
    settings: Settings,
    events: BTreeMap<u64, Vec<(usize, Event)>>,
    connections: u64,
}

impl Network {
    /// A network whose links have come up and fallen idle.
    pub fn new(members: Vec<Member>, settings: Settings, seed: u64) -> Network {
        let mut network = Network {
            now: Instant(1_000_000_000),
            nodes: Vec::new(),
            layout: Arc::new(Layout::new(members.clone())),
            random: fastrand::Rng::with_seed(seed),
            narrowed: HashMap::default(),
            held: HashMap::default(),
            nanos_per_byte: 0,
            deliveries: Vec::new(),
            dials: Vec::new(),
            run: 0,
            settings,
            events: BTreeMap::new(),
            connections: 0,
        };
        members.iter().for_each(|it| network.start(it.node.0 as usize, network.layout.clone()));
        network.run(ms(60));
        network.dials.clear();
        network
    }

    /// Starts a node that remembers nothing. Any with lower numbers that never started are silent.
    pub fn start(&mut self, node: usize, layout: Arc<Layout>) {
        let mut fresh = |node, health| Node {
            transport: Transport::new(
                id(node),
                self.run,
                self.settings.clone(),
                self.random.u64(..),
                self.now,
            ),
            told: Vec::new(),
            written: HashMap::default(),
            health,
            lateness: Duration::ZERO,
            ends: HashMap::default(),
            dialling: HashSet::default(),
            wakes_at: u64::MAX,
        };
        self.nodes.extend((self.nodes.len()..=node).map(|it| fresh(it, Health::Silent)));
        self.nodes[node] = fresh(node, Health::Well);
        self.nodes[node].transport.obey(Order::Layout(layout), self.now);
        self.wake(node, self.now);
    }

    pub fn send(&mut self, frame: Frame) {
        let from = frame.route().from.node.0 as usize;
        self.nodes[from].transport.send(frame, self.now);
        self.wake(from, self.now);
    }

    pub fn total(&self, count: impl Fn(Counts) -> u64) -> u64 {
        self.nodes.iter().map(|node| count(node.transport.counts())).sum()
    }

    pub fn sockets(&self, node: usize) -> usize {
        self.nodes[node].ends.len()
    }

    /// Has a node polled by then.
    pub fn wake(&mut self, node: usize, at: Instant) {
        let step = at.0.div_ceil(STEP);
        if step < self.nodes[node].wakes_at {
            self.nodes[node].wakes_at = step;
            self.schedule(at, node, Event::Wake);
        }
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(first) = self.events.first_entry().filter(|it| it.key() * STEP <= end.0) {
            let (step, mut events) = first.remove_entry();
            self.now = Instant(step * STEP);
            events.sort_by_key(|it| it.0);
            for events in events.chunk_by(|one, other| one.0 == other.0) {
                let node = events[0].0;
                let is_stale = |it: &(usize, Event)| {
                    matches!(it.1, Event::Wake) && self.nodes[node].wakes_at != step
                };
                if self.nodes[node].health == Health::Well && !events.iter().all(is_stale) {
                    events.iter().for_each(|(_, event)| self.handle(node, event));
                    self.poll(node);
                } else {
                    events.iter().for_each(|(_, event)| self.lose(node, event));
                }
            }
        }
        self.now = end;
    }

    /// Ends one end of a connection.
    pub fn close(&mut self, node: usize, peer: usize) {
        self.nodes[node].dialling.remove(&peer);
        self.transmit(node, peer, 0, |connection| Event::Closed { peer: node, connection });
        self.nodes[node].ends.remove(&peer);
    }

    fn lose(&mut self, node: usize, event: &Event) {
        if let Event::Packet { peer, .. } = event
            && let Some(end) = self.nodes[*peer].ends.get_mut(&node)
        {
            end.is_stalled = true;
        }
    }

    fn handle(&mut self, node: usize, event: &Event) {
        let (now, this) = (self.now, &mut self.nodes[node]);
        let is_open = |peer, number| this.ends.get(&peer).is_some_and(|it| it.connection == number);
        match *event {
            Event::Packet { peer, connection, ref bytes } if is_open(peer, connection) => {
                this.transport.receive(id(peer), bytes, now).expect("a sound packet was refused");
            }
            Event::Closed { peer, connection } if is_open(peer, connection) => {
                this.ends.remove(&peer);
                this.transport.link_down(id(peer), now);
            }
            Event::Dialled { peer } if this.dialling.contains(&peer) => self.connect(node, peer),
            _ => {}
        }
    }

    fn connect(&mut self, node: usize, peer: usize) {
        let (now, health) = (self.now, self.nodes[peer].health);
        let is_cut = [(node, peer), (peer, node)].iter().any(|it| !self.passes(*it, 0));
        if health == Health::Killed && !is_cut {
            self.nodes[node].dialling.remove(&peer);
            self.nodes[node].transport.link_refused(id(peer), now);
        } else if health == Health::Well && !is_cut {
            self.connections += 1;
            let connection = self.connections;
            let ends = [(node, peer, Dialler::Here), (peer, node, Dialler::Peer)];
            for (one, other, dialler) in ends {
                if !self.nodes[one].transport.link_up(id(other), dialler, now) {
                    continue;
                }
                let end = End { connection, is_stalled: false, sent_at: now, arrives_at: now };
                self.nodes[one].dialling.remove(&other);
                self.nodes[one].ends.insert(other, end);
            }
            self.wake(peer, now);
        }
    }

    fn poll(&mut self, node: usize) {
        let (now, mut writes, mut dials, mut closes) = (self.now, vec![], vec![], vec![]);
        let Node { transport, told, .. } = &mut self.nodes[node];
        for (frame, hops) in transport.deliveries() {
            assert_eq!(frame.route().to.node, id(node));
            self.deliveries.push(Delivery { frame, hops, at: now });
        }
        let next = transport.poll(now, |action| match action {
            Action::Dial(peer) => dials.push(peer.0 as usize),
            Action::Close(peer) => closes.push(peer.0 as usize),
            Action::Write(peer, bytes) => writes.push((peer.0 as usize, bytes.to_vec())),
            Action::Tell(news) => told.push(news),
        });
        closes.into_iter().for_each(|peer| self.close(node, peer));
        for peer in dials {
            self.dials.push((node, peer));
            self.nodes[node].dialling.insert(peer);
            self.schedule(now + ONE_WAY * 4, node, Event::Dialled { peer });
        }
        for (peer, bytes) in writes {
            assert!(self.nodes[node].ends.contains_key(&peer), "a closed link was written");
            *self.nodes[node].written.entry(peer).or_default() += bytes.len();
            self.transmit(node, peer, bytes.len(), |connection| Event::Packet {
                peer: node,
                connection,
                bytes,
            });
        }
        assert!(next > now);
        if self.nodes[node].wakes_at <= now.0 / STEP {
            self.nodes[node].wakes_at = u64::MAX;
        }
        self.wake(node, next);
    }

    fn passes(&self, way: (usize, usize), bytes: usize) -> bool {
        self.narrowed.get(&way).is_none_or(|&most| bytes < most)
    }

    fn transmit(&mut self, from: usize, to: usize, bytes: usize, event: impl FnOnce(u64) -> Event) {
        let (passes, lateness) = (self.passes((from, to), bytes), self.nodes[to].lateness);
        let Some(end) = self.nodes[from].ends.get_mut(&to) else { return };
        end.is_stalled |= !passes;
        if !end.is_stalled {
            let jitter = ONE_WAY * self.random.u32(..200) / 1000;
            end.sent_at = Instant(end.sent_at.max(self.now).0 + bytes as u64 * self.nanos_per_byte);
            end.arrives_at = end.arrives_at.max(end.sent_at + ONE_WAY + jitter + lateness);
            end.arrives_at = end.arrives_at.max(*self.held.get(&(from, to)).unwrap_or(&self.now));
            let End { arrives_at, connection, .. } = *end;
            self.schedule(arrives_at, to, event(connection));
        }
    }

    fn schedule(&mut self, at: Instant, node: usize, event: Event) {
        self.events.entry(at.0.div_ceil(STEP)).or_default().push((node, event));
    }
}
