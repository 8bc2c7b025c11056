//! What the core spends on a trade of `peak` and its five reads, with no kernel and no disk.
//!
//! All the workers of a cluster take turns on one thread. Every run does the same work, so two builds can
//! be compared by a profiler or by counting instructions.
//!
//!     cargo run --profile timing -p tallyport-connections --example trades -- small|fleet|sparse|sales [TURNS]
//!
//! `scripts/trade-cost` runs it under Callgrind, and prints the counts for a trade.

mod economy;
mod script;
mod seat;

use std::time::Duration;

use tallyport_model::{Instant, placement::AdminRequest, request::Ticket};
use tallyport_node::{AckTable, Input};

use self::{
    economy::{Command, Economy, resp},
    seat::{Inbox, Seat},
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PLAYERS: usize = 30_000;
/// Records are collected after three seconds, so only then is the work steady.
const WARM_UP_SECONDS: usize = 3;

struct Shape {
    nodes: usize,
    workers: usize,
    shards: u16,
    turn: Duration,
    /// How many trades the whole cluster is offered in that time.
    trades: usize,
    /// Whether each command goes to the node that leads its first key.
    is_routed: bool,
    /// For how many turns other requests keep clear of a trade's players.
    busy_turns: usize,
    /// For how long trades are made at the start of each second of the warm-up. What they leave behind
    /// expires after whole seconds, and so within the timed part.
    burst: Duration,
    /// How many turns are made under load just before the timed ones, and how many are timed.
    lead_in: usize,
    turns: usize,
    /// Makes each of the trades.
    trade: fn(&mut Economy) -> Command,
}

/// About what each worker meets at the ceiling of three nodes with four cores.
const SMALL: Shape = Shape {
    nodes: 3,
    workers: 1,
    shards: 18,
    turn: Duration::from_micros(400),
    trades: 12,
    is_routed: false,
    busy_turns: 0,
    burst: Duration::from_secs(1),
    lead_in: 0,
    turns: 300,
    trade: Economy::trade,
};

/// About what each worker meets among 40 machines at 400,000 trades a second. It leads two shards, and
/// few of a turn's messages share a shard or a frame.
const FLEET: Shape = Shape {
    nodes: 18,
    workers: 6,
    shards: 216,
    turn: Duration::from_micros(2500),
    trades: 432,
    is_routed: true,
    busy_turns: 10,
    burst: Duration::from_millis(100),
    lead_in: 18,
    turns: 20,
    trade: Economy::trade,
};

/// The same machines at 1,500 trades a second each, as among 400. Most entries and frames hold one thing.
const SPARSE: Shape = Shape { turn: Duration::from_millis(2), trades: 54, turns: 30, ..FLEET };

/// Three nodes again, on which every trade also writes two sorted sets and a list.
const SALES: Shape = Shape { trade: Economy::sale, ..SMALL };

struct Cluster {
    shape: Shape,
    seats: Vec<Seat>,
    inboxes: Vec<Inbox>,
    now: Instant,
    /// The node that leads each shard.
    leaders: Vec<usize>,
    random: fastrand::Rng,
}

impl Cluster {
    fn form(shape: Shape) -> Cluster {
        let mut seats = Vec::new();
        for node in 0..shape.nodes {
            let acks = AckTable::default();
            seats.extend((0..shape.workers).map(|it| Seat::new(&shape, node, it, acks.clone())));
        }
        let inboxes = seats.iter().map(|_| Inbox::default()).collect();
        let (nodes, shards) = (shape.nodes as u16, Some(shape.shards));
        let (leaders, random) = (vec![0; shape.shards.into()], fastrand::Rng::with_seed(2));
        let mut cluster = Cluster { shape, seats, inboxes, now: Instant(0), leaders, random };
        for _ in 0..4 {
            let init = AdminRequest::Init { nodes, shards, replicas: None };
            cluster.inboxes[0].inputs.push(Input::Admin(Ticket(0), init));
            cluster.run(cluster.turns_in(Duration::from_secs(1)));
        }
        for (place, seat) in cluster.seats.iter().enumerate() {
            for led in seat.worker.report().replicas.iter().filter(|it| it.shard.is_some()) {
                cluster.leaders[usize::from(led.group.0)] = place / cluster.shape.workers;
            }
        }
        cluster
    }

    fn turns_in(&self, time: Duration) -> usize {
        (time.as_nanos() / self.shape.turn.as_nanos()) as usize
    }

    fn run(&mut self, turns: usize) {
        let mut scratch = vec![0; 1 << 20];
        for _ in 0..turns {
            self.now = self.now + self.shape.turn;
            for seat in &mut self.seats {
                seat.turn(&mut self.inboxes, &mut scratch, self.now);
            }
        }
    }

    /// How many transactions have ever committed, and how many turns, messages and entries there were.
    fn totals(&self) -> [u64; 4] {
        self.seats.iter().map(|seat| seat.worker.report().counters).fold([0; 4], |sum, it| {
            let own = [it.answers.committed, it.turns, it.sent, it.entries];
            std::array::from_fn(|nth| sum[nth] + own[nth])
        })
    }

    /// Writes one turn's commands for every worker.
    fn offer(&mut self, economy: &mut Economy) {
        let mut commands = vec![Vec::new(); self.seats.len()];
        for nth in 0..6 * self.shape.trades {
            let (player, command): Command =
                if nth % 6 == 0 { (self.shape.trade)(economy) } else { economy.read() };
            let place = match self.shape.is_routed {
                true => self.seat_that_leads(player),
                false => nth * self.seats.len() / (6 * self.shape.trades),
            };
            commands[place].push(command);
        }
        self.seats.iter().zip(commands).for_each(|(seat, all)| seat.script.push(resp(all)));
    }

    /// A client can choose the node, but not the worker.
    fn seat_that_leads(&mut self, player: usize) -> usize {
        let slots = self.seats[0].worker.slots().expect("the cluster has formed");
        let shard = slots.owner_of_key(format!("p{player}").as_bytes());
        let Shape { workers, .. } = self.shape;
        self.leaders[usize::from(shard.0)] * workers + self.random.usize(..workers)
    }

    /// A profiler can tell the timed part by this name.
    #[inline(never)]
    fn timed(&mut self, turns: usize) {
        self.run(std::hint::black_box(turns));
        std::hint::black_box(self);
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

#[expect(clippy::disallowed_methods, reason = "it times the core from outside")]
fn main() {
    let mut arguments = std::env::args().skip(1);
    let shape = match arguments.next().as_deref() {
        Some("small") => SMALL,
        Some("fleet") => FLEET,
        Some("sparse") => SPARSE,
        Some("sales") => SALES,
        _ => panic!("usage: trades small|fleet|sparse|sales [TURNS]"),
    };
    let turns = arguments.next().map_or(shape.turns, |it| it.parse().expect("a number of turns"));
    let Shape { trades, busy_turns, burst, lead_in, .. } = shape;
    let mut cluster = Cluster::form(shape);
    let seats = cluster.seats.len();
    let mut economy = Economy::new(PLAYERS, busy_turns * trades);
    for player in 0..PLAYERS {
        cluster.seats[player % seats].script.push(resp([economy.endowment(player)]));
    }
    cluster.run(PLAYERS / seats + 100);
    assert_eq!(cluster.totals()[0], PLAYERS as u64);

    for _ in 0..WARM_UP_SECONDS {
        (0..cluster.turns_in(burst)).for_each(|_| cluster.offer(&mut economy));
        cluster.run(cluster.turns_in(Duration::from_secs(1)));
    }
    (0..lead_in + turns).for_each(|_| cluster.offer(&mut economy));
    cluster.run(lead_in);

    start_counting();
    let (before, began) = (cluster.totals(), std::time::Instant::now());
    cluster.timed(turns);
    let (took, after) = (began.elapsed(), cluster.totals());
    let trades = after[0] - before[0];
    let [turns, messages, entries] =
        [1, 2, 3].map(|nth| (after[nth] - before[nth]) as f64 / trades as f64);
    println!(
        "{trades} trades, each with {turns:.2} turns, {messages:.1} messages and {entries:.2} entries, took {:.1?} each",
        took / trades as u32
    );
}
