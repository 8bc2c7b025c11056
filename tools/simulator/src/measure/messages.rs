//! How many messages and packets the `peak` workload costs on a healthy fleet.
//!
//! Each trade comes with five reads, and the counts are for all six together. Players are so many
//! that requests never meet.

use std::{collections::BTreeMap, fmt, time::Duration};

use tallyport_model::{
    GroupId, Slot,
    request::{Answer, Outcome, Request, Ticket},
};
use tallyport_node::Input;

use super::{
    MeasuredCluster, MeteredNetwork, Routing,
    metered_network::{Count, Span},
    requests,
};
use crate::{
    promise::{Verdict, Violation, ensure},
    rng::{SeededRng, Time, millis},
};

const ROUND_TRIP: Duration = millis(3);
/// Requests are made for this long at a time.
const SLICE: Duration = Duration::from_micros(100);
const READS_PER_TRADE: u64 = 5;
/// Of the kinds of request, in the order of [`MessageCounts::latencies`].
const KINDS: [&str; 3] = ["trade", "read of one key", "snapshot of four"];

/// The fleet, and the load on it.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct FleetLoad {
    /// How many nodes there are.
    #[arg(long, default_value_t = 400)]
    nodes: usize,
    /// How many workers each node has. Each worker leads two shards.
    #[arg(long, default_value_t = 4)]
    workers: u16,
    /// Trades a second for each node.
    #[arg(long, default_value_t = 1500)]
    rate: u32,
    /// Where clients send their requests.
    #[arg(long, value_enum, default_value = "routed")]
    routing: Routing,
    /// Milliseconds of load before the count begins.
    #[arg(long, default_value_t = 600)]
    warm_up: u64,
    /// Milliseconds of load that are counted.
    #[arg(long, default_value_t = 200)]
    length: u64,
}

/// What crossed the network during a load.
pub struct MessageCounts {
    trades: u64,
    counts: BTreeMap<(Span, String), Count>,
    /// For each kind of request, in ascending order and without the client's round trip.
    latencies: [Vec<Duration>; 3],
}

/// Runs the load, and counts what it sends.
pub fn count_messages(load: FleetLoad) -> Result<MessageCounts, Violation> {
    let mut cluster = MeasuredCluster::form(load.nodes, load.workers, ROUND_TRIP)?;
    cluster.note_neighbours();
    cluster.find_leaders()?;
    cluster.offer(load, millis(load.warm_up))?;
    cluster.offer(load, millis(load.length))
}

impl MeasuredCluster {
    fn network(&mut self) -> &mut MeteredNetwork {
        self.run.cluster.network.metered.as_mut().expect("a measured cluster has one")
    }

    fn note_neighbours(&mut self) {
        let map = self.run.cluster.map.clone().expect("the cluster has formed");
        for shard in (0..map.shards).map(GroupId) {
            let nodes = map.nodes_of(shard).into_iter();
            let homes: Vec<_> = nodes.map(|node| self.run.cluster.home(node)).collect();
            let pairs = homes.iter().flat_map(|&from| homes.iter().map(move |&to| (from, to)));
            self.network().neighbours.extend(pairs);
        }
    }

    /// Lets every coordinator learn every shard's leader, as it would in its first minute of load.
    fn find_leaders(&mut self) -> Verdict {
        let (shards, workers) = (self.run.cluster.setup.shards, self.run.cluster.setup.workers[0]);
        let mut keys = BTreeMap::new();
        for key in (0..).map(requests::wallet) {
            keys.entry(Slot::of(&key).shard(shards)).or_insert(key);
            if keys.len() == shards.into() {
                break;
            }
        }
        let keys: Vec<_> = keys.into_values().collect();
        for some_keys in keys.chunks(32) {
            for machine in self.run.cluster.running() {
                for (worker, key) in
                    (0..workers).flat_map(|it| some_keys.iter().map(move |key| (it, key)))
                {
                    self.run.cluster.post(machine, worker, Input::Locate(Ticket(0), key.clone()));
                }
            }
            self.run.pass(ROUND_TRIP * 4)?;
        }
        self.run.pass(millis(200))
    }

    fn offer(&mut self, load: FleetLoad, length: Duration) -> Result<MessageCounts, Violation> {
        self.network().take_counts();
        let per_second = (load.nodes as u64 * u64::from(load.rate) * (1 + READS_PER_TRADE)) as f64;
        let (start, mut made) = (self.run.cluster.now, 0);
        let mut latencies: [Vec<_>; 3] = Default::default();
        while self.run.cluster.now < start + length {
            let due = (self.run.cluster.now + SLICE - start).as_secs_f64() * per_second;
            while made < due as u64 {
                self.send_next(made, load.routing);
                made += 1;
            }
            self.run.pass(SLICE)?;
            self.collect_latencies(&mut latencies)?;
        }
        latencies.iter_mut().for_each(|it| it.sort());
        let trades = made / (1 + READS_PER_TRADE);
        Ok(MessageCounts { trades, counts: self.network().take_counts(), latencies })
    }

    /// The ticket holds the kind of request and the time at which it was sent.
    fn send_next(&mut self, serial: u64, routing: Routing) {
        let (kind, request) = draw_request(serial, &mut self.run.rng);
        let (machine, worker) = self.entry_point(&request, routing);
        let ticket = Ticket(serial << 40 | (self.run.cluster.now.0 / 1000) << 2 | kind);
        self.run.cluster.post(machine, worker, Input::Request(ticket, request));
    }

    fn collect_latencies(&mut self, latencies: &mut [Vec<Duration>; 3]) -> Verdict {
        let answers = self.run.cluster.unchecked_answers.iter_mut().flat_map(|it| it.drain(..));
        for (Ticket(ticket), answer, heard) in answers {
            let is_served = matches!(
                answer,
                Answer::Snapshot { .. } | Answer::Final(Outcome::Committed { .. })
            );
            ensure!(is_served, Answered, "a healthy cluster answers {answer:?}");
            let sent = Time((ticket % (1 << 40) / 4) * 1000);
            latencies[ticket as usize % 4].push(heard - sent);
        }
        Ok(())
    }
}

/// The next request of the `peak` mix, with its place in [`KINDS`].
fn draw_request(serial: u64, rng: &mut SeededRng) -> (u64, Request) {
    let is_trade = serial.is_multiple_of(1 + READS_PER_TRADE);
    let count = match (is_trade, rng.below(100)) {
        (true, ..65) => 2,
        (true, 65..75) | (false, 90..) => 4,
        (true, _) => 3 + rng.below(6),
        (false, _) => 1,
    };
    let players: Vec<_> = (0..count).map(|_| rng.bits()).collect();
    match is_trade {
        true => (0, requests::trade(&players, rng)),
        false => (1 + u64::from(count > 1), requests::read(&players)),
    }
}

impl MessageCounts {
    fn total(&self, span: Span) -> Count {
        let mut total = Count::default();
        self.counts.iter().filter(|((it, _), _)| *it == span).for_each(|(_, it)| total.add(*it));
        total
    }

    fn write_row(&self, f: &mut fmt::Formatter, name: &str, count: Count) -> fmt::Result {
        let [messages, packets, bytes] =
            [count.messages, count.packets, count.bytes].map(|it| it as f64 / self.trades as f64);
        match messages < 0.005 {
            true => Ok(()),
            false => writeln!(f, "{name:40} {messages:8.2} {packets:8.2} {bytes:8.0}"),
        }
    }
}

impl fmt::Display for MessageCounts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:40} messages  packets    bytes", "for a trade and its five reads")?;
        let spans = [
            (Span::BetweenReplicaSets, "between replica sets"),
            (Span::InsideReplicaSet, "inside a replica set"),
        ];
        for (span, title) in spans {
            self.write_row(f, title, self.total(span))?;
            for ((_, name), count) in self.counts.iter().filter(|((it, _), _)| *it == span) {
                self.write_row(f, &format!("  {name}"), *count)?;
            }
        }
        write!(f, "round trips of {ROUND_TRIP:?}, the client's included: median, p99")?;
        for (kind, latencies) in KINDS.iter().zip(&self.latencies) {
            let [median, p99] = [50, 99].map(|percent| {
                let latency = latencies.get(latencies.len() * percent / 100).copied();
                1.0 + latency.unwrap_or_default().div_duration_f64(ROUND_TRIP)
            });
            write!(f, "\n  {kind:38} {median:8.2} {p99:8.2}")?;
        }
        Ok(())
    }
}
