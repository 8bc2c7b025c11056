//! Plays the messages of the workload `peak` over the grid and over a mesh, in simulated time.
//!
//! `cargo run --profile quick -p tallyport-transport --example peak -- [NODES [TRADES_A_SECOND]]`
//!
//! Clients keep to one node, and make five reads for each trade. Each message has a frame of its
//! own, and the round trip is about 2 ms. Nodes, disks and packets take no time, so this shows the
//! grid's cost in latency and its saving in packets, and not what that saving buys.
//! A mesh of 400 nodes takes some minutes to play.

#[expect(dead_code, reason = "it breaks nothing")]
#[path = "../tests/grid/network.rs"]
mod network;

use std::{env, mem, time::Duration};

use network::{Network, cell, frame, members, ms};
use tallyport_model::{Instant, transport::Handling};
use tallyport_transport::{Member, Settings};

const STEP: Duration = Duration::from_micros(100);
/// Requests are measured if they begin in these steps, and the load goes on until the last.
const MEASURED: std::ops::Range<u32> = 400..700;
const STEPS: u32 = 1100;
const RAFT: Handling = Handling::NOTICE.union(Handling::RAFT);

/// What a message's receiver does next.
#[derive(Clone, Copy)]
enum Then {
    /// As a leader, it logs so many bytes, and then replies.
    Log {
        bytes: usize,
        reply: Handling,
    },
    /// It replies with so many bytes.
    Reply {
        bytes: usize,
    },
    /// As a follower, it acknowledges the entry that this ticket's message made.
    Follow(usize),
    /// As the leader, it replies to this ticket's message, unless it has.
    Commit(usize),
    /// As the coordinator, it counts an answer.
    Count,
    Nothing,
}

struct Request {
    coordinator: usize,
    began: Instant,
    is_measured: bool,
    /// A read has none, and a trade has its anchor and then its participants.
    shards: Vec<usize>,
    is_decided: bool,
    awaited: usize,
}

struct Play {
    network: Network,
    /// By ticket: a message's request, its sender, and what follows it.
    messages: Vec<(usize, usize, Then)>,
    requests: Vec<Request>,
    /// Of reads, and of trades.
    times: [Vec<Duration>; 2],
}

impl Play {
    fn send(&mut self, request: usize, ends: (usize, usize), form: (Handling, usize), then: Then) {
        self.network.send(frame(ends, (form.0, 0), form.1, self.messages.len() as u64));
        self.messages.push((request, ends.0, then));
    }

    fn any_node(&mut self) -> usize {
        self.network.random.usize(..self.network.nodes.len())
    }

    /// One of a leader's followers, in its cell and in the zone that is `nth` after its own.
    fn follower(&mut self, leader: usize, nth: usize) -> usize {
        9 * cell(leader, self.network.nodes.len())
            + 3 * self.network.random.usize(..3)
            + (leader + nth) % 3
    }

    fn begin(&mut self, is_measured: bool) {
        let (request, coordinator) = (self.requests.len(), self.any_node());
        let (mut shards, mut awaited) = (Vec::new(), 0);
        if self.network.random.u8(..6) == 0 {
            let participants = match self.network.random.u8(..100) {
                0..65 => 1,
                65..75 => 3,
                _ => self.network.random.usize(2..8),
            };
            shards.extend((0..=participants).map(|_| self.any_node()));
            for &to in &shards[1..] {
                let then = Then::Log { bytes: 260, reply: Handling::NOTICE };
                self.send(request, (coordinator, to), (Handling::NEW_WORK, 140), then);
                awaited += 1;
            }
        } else {
            let (keys, bytes) = match self.network.random.u8(..10) {
                0..6 => (1, 30),
                6..9 => (1, 2200),
                _ => (4, 30),
            };
            for _ in 0..keys {
                let leader = self.any_node();
                for (to, bytes) in [(leader, bytes), (self.follower(leader, 1), 20)] {
                    let then = Then::Reply { bytes };
                    self.send(request, (coordinator, to), (Handling::NEW_WORK, 40), then);
                    awaited += 1;
                }
            }
        }
        let (began, is_decided) = (self.network.now, shards.is_empty());
        self.requests.push(Request {
            coordinator,
            began,
            is_measured,
            shards,
            is_decided,
            awaited,
        });
    }

    fn receive(&mut self, node: usize, ticket: usize) {
        let (request, sender, then) = self.messages[ticket];
        match then {
            Then::Log { bytes, .. } => {
                for nth in [1, 2] {
                    let ends = (node, self.follower(node, nth));
                    self.send(request, ends, (RAFT, bytes), Then::Follow(ticket));
                }
            }
            Then::Reply { bytes } => {
                self.send(request, (node, sender), (Handling::VALUES, bytes), Then::Count);
            }
            Then::Follow(first) => {
                self.send(request, (node, sender), (RAFT, 20), Then::Commit(first))
            }
            Then::Commit(first) => {
                let (_, asker, then) = &mut self.messages[first];
                if let (asker, Then::Log { reply, .. }) =
                    (*asker, mem::replace(then, Then::Nothing))
                {
                    let then = if reply == Handling::NOTICE { Then::Count } else { Then::Nothing };
                    self.send(request, (node, asker), (reply, 30), then);
                }
            }
            Then::Count => self.count_answer(request),
            Then::Nothing => {}
        }
    }

    fn count_answer(&mut self, number: usize) {
        let request = &mut self.requests[number];
        request.awaited -= 1;
        if request.awaited > 0 {
            return;
        }
        if !mem::replace(&mut request.is_decided, true) {
            request.awaited = 1;
            let ends = (request.coordinator, request.shards[0]);
            let then = Then::Log { bytes: 450, reply: Handling::NOTICE };
            return self.send(number, ends, (Handling::QUESTION, 320), then);
        }
        let shards = mem::take(&mut request.shards);
        if request.is_measured {
            self.times[usize::from(!shards.is_empty())].push(self.network.now - request.began);
        }
        for &to in shards.iter().skip(1) {
            let then = Then::Log { bytes: 130, reply: Handling::NEEDED };
            self.send(number, (shards[0], to), (Handling::QUESTION, 30), then);
        }
    }
}

fn play(name: &str, members: Vec<Member>, trades: f64) {
    let (nodes, network) = (members.len(), Network::new(members, Settings::default(), 1));
    let mut play = Play { network, messages: vec![], requests: vec![], times: [vec![], vec![]] };
    let counts = |it: &Network| {
        [it.total(|it| it.packets), it.total(|it| it.bare_answers), it.total(|it| it.bytes)]
    };
    let mut before = [0; 3];
    for step in 0..STEPS {
        if step == MEASURED.start {
            before = counts(&play.network);
        }
        let due = 6.0 * trades * STEP.as_secs_f64() * f64::from(step + 1);
        while play.requests.len() < due as usize {
            play.begin(MEASURED.contains(&step));
        }
        play.network.run(STEP);
        while !play.network.deliveries.is_empty() {
            for delivery in mem::take(&mut play.network.deliveries) {
                let (node, ticket) = (delivery.frame.route().to.node, delivery.frame.stamp().wall);
                play.receive(node.0 as usize, ticket as usize);
            }
            play.network.run(ms(0));
        }
    }
    let seconds = (STEP * (STEPS - MEASURED.start)).as_secs_f64();
    let after = counts(&play.network);
    let [packets, bare, bytes] = [0, 1, 2].map(|nth| (after[nth] - before[nth]) as f64 / seconds);
    let unfinished = play.requests.iter().filter(|it| it.is_measured && it.awaited > 0).count();
    let [reads, trade] = play.times.map(|mut times| {
        times.sort();
        let at = |percent| times.get(times.len() * percent / 100).copied().unwrap_or_default();
        format!("{:.1} / {:.1}", at(50).as_secs_f64() * 1e3, at(99).as_secs_f64() * 1e3)
    });
    let links = (0..nodes).map(|node| play.network.sockets(node)).max().unwrap_or(0);
    let (packets, bare, kb) = (packets / nodes as f64, bare / nodes as f64, bytes / trades / 1e3);
    println!(
        "| {nodes} | {trades} | {name} | {links} | {packets:.0} | {bare:.0} | {kb:.1} | {trade} | {reads} | {unfinished} |"
    );
}

fn main() {
    let argument = |nth, usual| env::args().nth(nth).map_or(Ok(usual), |it| it.parse::<usize>());
    let (Ok(nodes @ 9..), Ok(trades @ 1..)) = (argument(1, 400), argument(2, 600_000)) else {
        eprintln!("Give a number of nodes, from 9, and a number of trades a second.");
        std::process::exit(2);
    };
    println!(
        "| nodes | trades a second | design | links | packets a second at each | of which bare answers | KB a trade | trade, median / p99 ms | read | unfinished |"
    );
    println!("|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|");
    play("grid", members(nodes), trades as f64);
    let one_cell = members(nodes).into_iter().map(|member| Member { cell: None, ..member });
    play("mesh", one_cell.collect(), trades as f64);
}
