//! What an overload run does, and to how large a cluster.

use std::{fmt, time::Duration};

use super::traffic::Pattern;
use crate::rng::{SeededRng, millis, seconds};

/// Cores of this many times a real one's turn length make a few thousand requests a second too many.
pub const USUAL_SLOWDOWN: u32 = 4;
/// A long surge runs on cores that are this much slower again, so that it takes seconds to simulate.
const LONG_SURGE_SLOWDOWN: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Disturbance {
    /// This many times the capacity is offered, for this long.
    Surge(f64, Duration),
    /// The machine that leads most shards is paused.
    Pause,
    /// It is killed, and started again once the run has been judged.
    Death,
    /// All that it sends is 100 ms late, until the run has been judged.
    Delay,
    /// This many requests a second are offered, which the cluster is meant to be able to serve.
    Steady(f64),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Scenario {
    pub pattern: Pattern,
    pub disturbance: Disturbance,
    pub nodes: usize,
    /// Each worker is a coordinator.
    pub workers: u16,
    pub shards: u16,
    /// How many times slower than real ones the cores are.
    pub slowdown: u32,
    /// What a packet typically takes from one machine to another.
    pub latency: Duration,
    /// The requests a second of which multiples are offered, in place of the measured capacity. Without
    /// it, a build that serves more is offered more, and two builds cannot be compared.
    pub fixed_load: Option<f64>,
}

impl Scenario {
    const DISTURBANCES: [Disturbance; 6] = [
        Disturbance::Surge(5.0, seconds(5)),
        Disturbance::Surge(2.0, seconds(5)),
        Disturbance::Pause,
        Disturbance::Death,
        Disturbance::Delay,
        Disturbance::Surge(2.0, seconds(120)),
    ];

    /// Any 48 consecutive seeds have every pairing of a pattern with a disturbance. Of each three such
    /// runs of seeds, the last has 240 coordinators, and the others have three or four.
    pub fn of_seed(seed: u64, slowdown: u32) -> Scenario {
        let (patterns, disturbances) = (Pattern::ALL.len(), Scenario::DISTURBANCES.len());
        let pattern = Pattern::ALL[seed as usize % patterns];
        let disturbance = Scenario::DISTURBANCES[seed as usize / patterns % disturbances];
        let is_wide = seed as usize / patterns / disturbances % 3 == 2;
        let mut rng = SeededRng::new(seed);
        let latency = Duration::from_micros(rng.pick(&[50, 500, 3000]));
        let (nodes, workers) = if is_wide { (30, 8) } else { (rng.pick(&[3, 3, 4]), 1) };
        let is_long = matches!(disturbance, Disturbance::Surge(_, length) if length > seconds(60));
        let slowdown = if is_long { slowdown * LONG_SURGE_SLOWDOWN } else { slowdown };
        let (shards, fixed_load) = (6, None);
        Scenario { pattern, disturbance, nodes, workers, shards, slowdown, latency, fixed_load }
    }

    /// An item drop with serial numbers and a fee, at 50,000 purchases a second on real cores.
    pub fn fleet(nodes: usize) -> Scenario {
        let (pattern, disturbance) = (Pattern::Drop, Disturbance::Steady(50_000.0));
        let (shards, latency, fixed_load) = (2 * nodes as u16, millis(1), None);
        Scenario {
            pattern,
            disturbance,
            nodes,
            workers: 5,
            shards,
            slowdown: 1,
            latency,
            fixed_load,
        }
    }

    /// What a rate that suits the usual cores comes to on this scenario's. It is never higher, since
    /// a faster core does not shorten a round trip.
    pub fn scale(&self, rate: f64) -> f64 {
        rate * f64::from(USUAL_SLOWDOWN) / f64::from(self.slowdown.max(USUAL_SLOWDOWN))
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Scenario { pattern, disturbance, nodes, workers, latency, .. } = self;
        write!(f, "{pattern:?}, {disturbance:?}, {nodes} nodes of {workers}, {latency:?} apart")
    }
}
