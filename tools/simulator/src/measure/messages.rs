//! How many messages and packets the `peak` workload costs on a healthy fleet.
//!
//! Each trade comes with five reads, and the counts are for all six together.

use std::{collections::BTreeMap, fmt, time::Duration};

use tallyport_model::{
    GroupId,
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

/// Requests are made for this long at a time.
const SLICE: Duration = Duration::from_micros(100);
const READS_PER_TRADE: u64 = 5;
const ZIPF_EXPONENT: f64 = 0.6;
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
    /// Microseconds for a packet to go to another node and back.
    #[arg(long, default_value_t = 3000)]
    round_trip: u64,
    /// As for a real node.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    packet_rate: Option<u32>,
    /// Draw from this many players by Zipf 0.6, so that requests meet [default: they never do].
    #[arg(long)]
    players: Option<u32>,
    /// Milliseconds of load before the count begins.
    #[arg(long, default_value_t = 200)]
    warm_up: u64,
    /// Milliseconds of load that are counted.
    #[arg(long, default_value_t = 200)]
    length: u64,
}

impl FleetLoad {
    fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip)
    }

    fn draw_player(&self, rng: &mut SeededRng) -> u64 {
        let Some(players) = self.players else { return rng.bits() };
        // This inverts the distribution function of the continuous form of Zipf's law.
        let uniform = rng.bits() as f64 / u64::MAX as f64;
        (f64::from(players) * uniform.powf(1.0 / (1.0 - ZIPF_EXPONENT))) as u64
    }
}

/// What crossed the network during a load.
pub struct MessageCounts {
    trades: u64,
    round_trip: Duration,
    counts: BTreeMap<(Span, String), Count>,
    /// For each kind of request, in ascending order and without the client's round trip.
    latencies: [Vec<Duration>; 3],
}

/// Runs the load, and counts what it sends.
pub fn count_messages(load: FleetLoad) -> Result<MessageCounts, Violation> {
    let mut cluster =
        MeasuredCluster::form(load.nodes, load.workers, load.round_trip(), load.packet_rate)?;
    cluster.note_neighbours();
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

    fn offer(&mut self, load: FleetLoad, length: Duration) -> Result<MessageCounts, Violation> {
        self.network().take_counts();
        let per_second = (load.nodes as u64 * u64::from(load.rate) * (1 + READS_PER_TRADE)) as f64;
        let (start, mut made) = (self.run.cluster.now, 0);
        let mut latencies: [Vec<_>; 3] = Default::default();
        while self.run.cluster.now < start + length {
            let due = (self.run.cluster.now + SLICE - start).as_secs_f64() * per_second;
            while made < due as u64 {
                self.send_next(made, load);
                made += 1;
            }
            self.run.pass(SLICE)?;
            self.collect_latencies(&mut latencies)?;
        }
        latencies.iter_mut().for_each(|it| it.sort());
        let trades = made / (1 + READS_PER_TRADE);
        let (round_trip, counts) = (load.round_trip(), self.network().take_counts());
        Ok(MessageCounts { trades, round_trip, counts, latencies })
    }

    /// The ticket holds the kind of request and the time at which it was sent.
    fn send_next(&mut self, serial: u64, load: FleetLoad) {
        let (kind, request) = draw_request(serial, load, &mut self.run.rng);
        let (machine, worker) = self.entry_point(&request, load.routing);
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
fn draw_request(serial: u64, load: FleetLoad, rng: &mut SeededRng) -> (u64, Request) {
    let is_trade = serial.is_multiple_of(1 + READS_PER_TRADE);
    let count = match (is_trade, rng.below(100)) {
        (true, ..65) => 2,
        (true, 65..75) | (false, 90..) => 4,
        (true, _) => 3 + rng.below(6),
        (false, _) => 1,
    };
    let players: Vec<_> = (0..count).map(|_| load.draw_player(rng)).collect();
    match is_trade {
        true => (0, requests::trade(&players, rng)),
        false => (1 + u64::from(count > 1), requests::read(&players)),
    }
}

impl MessageCounts {
    fn total(&self, span: Span) -> Count {
        let mut total = Count::default();
        for (_, &count) in self.counts.iter().filter(|((it, _), _)| *it == span) {
            total.add(Count { bytes: if count.packets > 0 { count.bytes } else { 0 }, ..count });
        }
        total
    }

    fn write_row(&self, f: &mut fmt::Formatter, name: &str, count: Count) -> fmt::Result {
        let [messages, packets, bytes] =
            [count.messages, count.packets, count.bytes].map(|it| it as f64 / self.trades as f64);
        match messages.max(packets) < 0.005 {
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
        write!(f, "round trips of {:?}, the client's included: median, p99", self.round_trip)?;
        for (kind, latencies) in KINDS.iter().zip(&self.latencies) {
            let [median, p99] = [50, 99].map(|percent| {
                let latency = latencies.get(latencies.len() * percent / 100).copied();
                1.0 + latency.unwrap_or_default().div_duration_f64(self.round_trip)
            });
            write!(f, "\n  {kind:38} {median:8.2} {p99:8.2}")?;
        }
        Ok(())
    }
}
