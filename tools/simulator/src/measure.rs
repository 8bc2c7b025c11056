//! Counts what a request costs on a healthy cluster: round trips, messages and packets.
//!
//! The network here has no jitter and the tuning is a real server's, so the counts show the design
//! and nothing else. `simulate round-trips` and `simulate messages` print them.

mod messages;
pub mod metered_network;
mod requests;
mod round_trips;

use std::time::Duration;

use tallyport_model::{GroupId, Slot, request::Request};
use tallyport_node::Tuning;

pub use self::{
    messages::{FleetLoad, MessageCounts, count_messages},
    metered_network::MeteredNetwork,
    round_trips::{RoundTripTable, count_round_trips},
};
use crate::{
    disk::{Disk, DiskProfile},
    promise::Violation,
    rng::SeededRng,
    run::Run,
    setup::Setup,
    trace::Trace,
};

/// Which node a client sends its request to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Routing {
    /// The leader of the request's ID or of its first key, as a cluster client does.
    Routed,
    /// A node drawn at random.
    AnyNode,
}

/// A healthy cluster on a [`MeteredNetwork`].
struct MeasuredCluster {
    run: Run,
    /// The machine that leads each shard.
    leaders: Vec<usize>,
}

impl MeasuredCluster {
    fn form(
        nodes: usize,
        workers: u16,
        round_trip: Duration,
        packet_rate: Option<u32>,
    ) -> Result<Self, Violation> {
        let mut rng = SeededRng::new(1);
        let mut setup = Setup::draw(&mut rng.fork());
        let tuning = Tuning::default();
        let shards = nodes * usize::from(workers) * tuning.placement.shards_per_worker;
        (setup.nodes, setup.shards, setup.workers) = (nodes, shards.min(4096) as u16, [workers; 2]);
        (setup.memory, setup.tuning, setup.zones) = (256 << 20, tuning, 0);
        (setup.skew, setup.drift, setup.slowdown) = (Duration::ZERO, 0, 1);
        (setup.wake_up, setup.features.faults) = (Duration::from_micros(100), false);
        if let Some(rate) = packet_rate {
            setup.links = setup.links.with_packet_rate(rate);
        }
        let mut run = Run::with_setup(rng.fork(), setup, Trace::new(None));
        for machine in &mut run.cluster.machines {
            machine.disk = Disk::new(rng.fork(), DiskProfile::HEALTHY);
        }
        run.cluster.max_packets = u64::MAX;
        run.cluster.network.latency = round_trip / 2;
        run.cluster.network.metered = Some(MeteredNetwork::default());
        run.cluster.unchecked_answers = Some(Vec::new());
        run.form()?;
        run.recover()?;
        let leaders = run.cluster.leaders();
        let leaders = leaders.range(..GroupId::MAP).map(|(_, (machine, _))| *machine).collect();
        Ok(MeasuredCluster { run, leaders })
    }

    /// The machine and the worker that take this request. A connection may belong to any worker.
    fn entry_point(&mut self, request: &Request, routing: Routing) -> (usize, u16) {
        let Setup { nodes, shards, workers, .. } = self.run.cluster.setup;
        let machine = match routing {
            Routing::AnyNode => self.run.rng.below(nodes),
            Routing::Routed => {
                let shard = Slot::of(requests::routing_key(request)).shard(shards);
                self.leaders[usize::from(shard.0)]
            }
        };
        (machine, self.run.rng.below(workers[0].into()) as u16)
    }
}
