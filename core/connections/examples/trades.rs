//! What the core spends on a trade of `peak` and its five reads, with no kernel and no disk.
//!
//! Three nodes take turns on one thread, and their frames are copied as a link would copy them. Every run does
//! the same work, so two builds can be compared by a profiler or by counting instructions.
//!
//!     cargo run --profile timing -p tallyport-connections --example trades -- [PLAYERS [TURNS]]
//!
//! `scripts/trade-cost` runs it under Callgrind, and prints the counts for a trade.

use std::{cell::RefCell, collections::VecDeque, io, io::Write, rc::Rc, sync::Arc, time::Duration};

use tallyport_connections::{
    ClientLoad, Clients, Host, Inflow, NewConnection, Origin, Route, Stream,
};
use tallyport_model::{
    GroupId, Instant, NodeId, Timestamp,
    disk::{DiskCompletion, DiskEvent, DiskOp, DiskRequest, Recovered},
    frame::Frame,
    placement::AdminRequest,
    request::Ticket,
    rows::{Query, Row},
};
use tallyport_node::{Config, Effect, Input, IntakeBudget, Surroundings, Tuning, Worker};
use tallyport_placement::Identity;
use tallyport_redis::{Call, Response};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODES: usize = 3;
/// These are about what each worker meets at the ceiling of three nodes with four cores.
const SHARDS: u16 = 18;
const TURN: Duration = Duration::from_micros(400);
const TRADES_PER_TURN: usize = 4;
const ITEMS: usize = 40;
const EPOCH: u64 = 1_800_000_000_000_000_000;

/// Gives one turn's commands to each read, and drops the replies.
#[derive(Clone, Default)]
struct Script(Rc<RefCell<(VecDeque<Vec<u8>>, bool)>>);

impl Stream for Script {
    fn is_readable(&self) -> bool {
        self.0.borrow().1
    }
    fn is_writable(&self) -> bool {
        true
    }
    fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (turns, is_readable) = &mut *self.0.borrow_mut();
        let bytes = turns.pop_front_if(|_| *is_readable).unwrap_or_default();
        *is_readable = false;
        scratch[..bytes.len()].copy_from_slice(&bytes);
        Ok(&scratch[..bytes.leak().len()])
    }
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }
    fn end_output(&mut self) {}
    fn undelivered(&self) -> u64 {
        0
    }
    fn has_unsent_output(&self) -> bool {
        false
    }
    fn has_hung_up(&self) -> bool {
        false
    }
    fn has_input(&self) -> bool {
        self.is_readable()
    }
    fn presume_readable(&mut self) {
        self.0.borrow_mut().1 = true;
    }
    fn received(&self) -> u64 {
        0
    }
    fn inflow(&mut self) -> Inflow {
        Inflow { window: 1 << 16, is_within_record: false }
    }
    fn idle_bytes(&self) -> usize {
        0
    }
    fn buffered_bytes(&self) -> usize {
        0
    }
}

struct At(Instant);

impl Host for At {
    fn now(&self) -> Instant {
        self.0
    }
    fn start(&mut self, call: Call, origin: Origin, _: &Worker, _: Instant) -> Route {
        let Call::Request(request) = call else { unreachable!("{call:?}") };
        Route::Worker(Input::Request(origin.ticket, request))
    }
}

struct Node {
    worker: Worker,
    clients: Clients<Script>,
    script: Script,
    inputs: Vec<Input>,
    spent: Vec<Frame>,
    sync_seq: u64,
}

impl Node {
    fn new(index: usize) -> Node {
        let (name, join) = (index.to_string(), (0..NODES).map(|it| it.to_string()).collect());
        let config = Config {
            node: NodeId(index as u64 + 1),
            identity: Identity { client: name.clone(), peer: name, join, ..Identity::default() },
            index: 0,
            workers: 1,
            seed: index as u64,
            wall: Timestamp(EPOCH),
            memory: 8 << 30,
            echo_local: false,
            tuning: Tuning::default(),
        };
        let worker = Worker::new(config, &Recovered::default(), Instant(0)).unwrap();
        let (load, script) = (Arc::new(ClientLoad::new(1, 1 << 30).0), Script::default());
        let mut clients = Clients::new(load, 0, Arc::default(), 1 << 14);
        let (socket, waited) = (script.clone(), Duration::ZERO);
        clients.accept(NewConnection {
            socket,
            address: None,
            id: 1,
            is_cluster_mode: false,
            waited,
        });
        Node { worker, clients, script, inputs: Vec::new(), spent: Vec::new(), sync_seq: 0 }
    }

    #[inline(never)]
    fn turn(&mut self, index: usize, links: &mut [Vec<u8>], scratch: &mut [u8], now: Instant) {
        let Node { worker, clients, inputs, spent, sync_seq, .. } = self;
        let mut arrived = &links[index][..];
        while !arrived.is_empty() {
            inputs.push(Input::Frame(Frame::take(&mut arrived, worker.frame_pool()).unwrap()));
        }
        links[index].clear();
        self.script.presume_readable();
        clients.note_event(0, |_| false);
        *sync_seq += 1;
        let (sync_seq, has_arrivals) = (*sync_seq, true);
        worker.turn(
            &mut Turn { now, clients, inputs, has_arrivals, spent, sync_seq, links, scratch },
            now,
        );
    }
}

struct Turn<'a> {
    now: Instant,
    clients: &'a mut Clients<Script>,
    inputs: &'a mut Vec<Input>,
    /// The disk answers in time for the next turn, and not within this one.
    has_arrivals: bool,
    spent: &'a mut Vec<Frame>,
    sync_seq: u64,
    links: &'a mut [Vec<u8>],
    scratch: &'a mut [u8],
}

impl Surroundings for Turn<'_> {
    fn clocks(&self) -> (Instant, Timestamp) {
        (self.now, Timestamp(EPOCH + self.now.0))
    }
    /// Every key stays in its leader's cache, so the disk need keep nothing.
    fn try_load(&mut self, _: GroupId, _: &Query) -> Option<Vec<Row>> {
        Some(Vec::new())
    }
    fn collect(&mut self, _: Instant) -> bool {
        std::mem::take(&mut self.has_arrivals)
    }
    fn hand_over(&mut self, worker: &mut Worker, now: Instant) {
        self.inputs.drain(..).for_each(|input| worker.handle(now, input));
    }
    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool {
        self.clients.take_calls(
            (worker, &mut IntakeBudget::default()),
            &mut At(now),
            self.scratch,
            now,
        )
    }
    fn carry_out(&mut self, effects: std::vec::Drain<Effect>, _: Instant) {
        for effect in effects {
            match effect {
                Effect::Answer(ticket, answer) => {
                    self.clients.respond(ticket, Response::Answer(answer))
                }
                Effect::Send(frame) => {
                    self.links[frame.next_hop().0 as usize - 1].extend_from_slice(frame.as_bytes());
                    self.spent.push(frame);
                }
                Effect::SendToAddress(to, frame) => {
                    self.links[to.parse::<usize>().unwrap()].extend_from_slice(frame.as_bytes())
                }
                Effect::Disk(request) => {
                    self.inputs.extend(answer(request, self.sync_seq).map(Input::Disk))
                }
                Effect::Stop(stop) => panic!("{stop:?}"),
                _ => {}
            }
        }
    }
    fn flush(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        self.spent.drain(..).for_each(|frame| worker.frame_pool().put(frame));
        self.clients.flush(now);
        Duration::ZERO
    }
}

fn answer(request: DiskRequest, sync_seq: u64) -> Option<DiskEvent> {
    let (group, replica, work) = match request {
        DiskRequest::SaveNode { save, .. } => return Some(DiskEvent::NodeSaved { save, sync_seq }),
        DiskRequest::Replica { group, replica, work } => (group, replica, work),
    };
    let done = match work {
        DiskOp::Append(append) => DiskCompletion::Appended { write: append.write, sync_seq },
        DiskOp::Checkpoint { applied, .. } => {
            DiskCompletion::Stored { index: applied.position.index }
        }
        DiskOp::Load { load, .. } => DiskCompletion::Loaded { load, rows: Vec::new() },
        _ => return None,
    };
    Some(DiskEvent::Replica { group, replica, done })
}

struct Economy {
    random: fastrand::Rng,
    inventories: Vec<VecDeque<usize>>,
}

impl Economy {
    /// By Zipf's law, with an exponent of 0.6.
    fn player(&mut self) -> usize {
        (self.random.f64().powf(2.5) * self.inventories.len() as f64) as usize
    }

    fn trade(&mut self) -> String {
        let mut pair = [self.player(), self.player()];
        pair.sort_by_key(|&player| self.inventories[player].len());
        let ([buyer, seller], serial) = (pair, self.random.u64(..1 << 48));
        let mut trade = format!("TXN {{p{buyer}}}01a3185c-5000-7000-8000-{serial:012x}");
        let mut payees = vec![seller];
        if self.random.u8(..4) == 0 {
            payees.extend((0..self.random.u8(1..7)).map(|_| self.player()));
        } else if let Some(item) = self.inventories[seller].pop_front() {
            self.inventories[buyer].push_back(item);
            trade += &format!(" HIF inv:{{p{seller}}} {item} EXISTS HDEL inv:{{p{seller}}} {item}");
            trade += &format!(" HSET inv:{{p{buyer}}} {item} {item:048}");
        }
        let cost = payees.len();
        trade += &format!(" IF wallet:{{p{buyer}}} GE {cost} ADD wallet:{{p{buyer}}} -{cost}");
        payees.iter().fold(trade, |trade, payee| trade + &format!(" ADD wallet:{{p{payee}}} 1"))
    }

    fn read(&mut self) -> String {
        match self.random.u8(..10) {
            0..6 => format!("GET wallet:{{p{}}}", self.player()),
            6..8 => format!("HGETALL inv:{{p{}}}", self.player()),
            8 => format!("GET filler:{{p{}}}", self.player()),
            _ => (0..4).fold("MGET".into(), |it, _| format!("{it} wallet:{{p{}}}", self.player())),
        }
    }

    fn endowment(&self, player: usize) -> String {
        let tag = format!("{{p{player}}}");
        let start = format!("TXN {tag} SET wallet:{tag} 1000000 SET filler:{tag} {player:02048}");
        let items = self.inventories[player].iter();
        items.fold(start, |all, item| all + &format!(" HSET inv:{tag} {item} {item:048}"))
    }
}

fn resp(commands: impl IntoIterator<Item = String>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for command in commands {
        let words = Vec::from_iter(["ASYNC", "1234"].into_iter().chain(command.split(' ')));
        write!(bytes, "*{}\r\n", words.len()).unwrap();
        words.iter().for_each(|word| write!(bytes, "${}\r\n{word}\r\n", word.len()).unwrap());
    }
    bytes
}

struct Cluster {
    nodes: [Node; NODES],
    links: [Vec<u8>; NODES],
    now: Instant,
}

impl Cluster {
    /// Returns how many transactions have ever committed.
    fn run(&mut self, turns: usize) -> u64 {
        let mut scratch = vec![0; 1 << 20];
        for _ in 0..turns {
            self.now = self.now + TURN;
            for (index, node) in self.nodes.iter_mut().enumerate() {
                node.turn(index, &mut self.links, &mut scratch, self.now);
            }
        }
        self.nodes.iter().map(|node| node.worker.report().counters.answers.committed).sum()
    }

    fn send(&self, number: usize, bytes: Vec<u8>) {
        self.nodes[number % NODES].script.0.borrow_mut().0.push_back(bytes);
    }

    /// A profiler can tell the timed part by this name.
    #[inline(never)]
    #[expect(clippy::disallowed_methods, reason = "it times the core from outside")]
    fn timed(&mut self, turns: usize) {
        let (before, began) = (self.run(0), std::time::Instant::now());
        let trades = self.run(turns) - before;
        println!("{trades} trades took {:.1?} each", began.elapsed() / trades as u32);
    }
}

/// Callgrind would take a quarter of an hour to count the warm-up too.
fn start_counting() {
    if std::env::var_os("UNDER_CALLGRIND").is_some() {
        let mut control = std::process::Command::new("callgrind_control");
        control.args(["--instr=on", &std::process::id().to_string()]);
        assert!(control.output().expect("Valgrind is installed").status.success());
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|it| it.parse().expect("a number"));
    let (players, turns) = (arguments.next().unwrap_or(30_000), arguments.next().unwrap_or(10_000));
    let inventories = (0..players).map(|it| (it * ITEMS..(it + 1) * ITEMS).collect()).collect();
    let mut economy = Economy { random: fastrand::Rng::with_seed(1), inventories };
    let (nodes, links) = (std::array::from_fn(Node::new), Default::default());
    let mut cluster = Cluster { nodes, links, now: Instant(0) };
    for _ in 0..4 {
        let init = AdminRequest::Init { nodes: NODES as u16, shards: Some(SHARDS), replicas: None };
        cluster.nodes[0].inputs.push(Input::Admin(Ticket(0), init));
        cluster.run(2500);
    }
    (0..players).for_each(|player| cluster.send(player, resp([economy.endowment(player)])));
    assert_eq!(cluster.run(players / NODES + 100), players as u64);
    // Records are collected after three seconds, so only then is the work steady.
    let warm_up = Duration::from_secs(3).div_duration_f64(TURN) as usize;
    for number in 0..NODES * (warm_up + turns) {
        let command = |nth| if nth % 6 == 0 { economy.trade() } else { economy.read() };
        cluster.send(number, resp((0..6 * TRADES_PER_TURN).map(command)));
    }
    cluster.run(warm_up);
    start_counting();
    cluster.timed(turns);
}
