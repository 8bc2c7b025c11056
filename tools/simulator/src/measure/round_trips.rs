//! How many round trips a request takes, the client's own included.
//!
//! Nine nodes and their client are all 20 ms apart, so that syncs and turns hardly count.

use std::{collections::BTreeSet, fmt, time::Duration};

use tallyport_model::{
    Slot,
    request::{Answer, Outcome, Request, Ticket},
};
use tallyport_node::Input;

use super::{MeasuredCluster, Routing, requests};
use crate::{
    promise::{Violation, ensure},
    rng::{millis, seconds},
};

const NODES: usize = 9;
const WORKERS: u16 = 3;
const ROUND_TRIP: Duration = millis(20);
const SAMPLES: usize = 21;
/// Long enough for the request before to be resolved everywhere.
const SHORT_PAUSE: Duration = millis(60);

/// One row of the table.
#[derive(Debug, Clone, Copy)]
struct Case {
    name: &'static str,
    is_trade: bool,
    shards: usize,
    /// The same keys were used through the same worker this long before.
    pause: Duration,
}

const TWO_SHARD_TRADE: Case =
    Case { name: "trade on two shards", is_trade: true, shards: 2, pause: SHORT_PAUSE };
const EIGHT_SHARD_TRADE: Case =
    Case { name: "trade on eight shards", shards: 8, ..TWO_SHARD_TRADE };
const TRADE_AFTER_SILENCE: Case =
    Case { name: "trade after 4 s of silence", pause: seconds(4), ..TWO_SHARD_TRADE };
const SINGLE_READ: Case =
    Case { name: "read of one key", is_trade: false, shards: 1, pause: SHORT_PAUSE };
const SNAPSHOT: Case = Case { name: "snapshot of four shards", shards: 4, ..SINGLE_READ };

/// The median round trips of each kind of request, when it is routed and when it goes to any node.
pub struct RoundTripTable(Vec<(&'static str, [f64; 2])>);

/// Measures every row of the table.
pub fn count_round_trips() -> Result<RoundTripTable, Violation> {
    let cases = [TWO_SHARD_TRADE, EIGHT_SHARD_TRADE, TRADE_AFTER_SILENCE, SINGLE_READ, SNAPSHOT];
    let rows = cases.into_iter().map(|case| Ok((case.name, case.medians()?)));
    rows.collect::<Result<_, _>>().map(RoundTripTable)
}

impl Case {
    fn medians(self) -> Result<[f64; 2], Violation> {
        let mut cluster = MeasuredCluster::form(NODES, WORKERS, ROUND_TRIP, None)?;
        let mut median = |routing| {
            let samples = (0..SAMPLES).map(|_| self.sample(&mut cluster, routing));
            let mut samples: Vec<_> = samples.collect::<Result<_, Violation>>()?;
            samples.sort();
            Ok((samples[SAMPLES / 2] + ROUND_TRIP).div_duration_f64(ROUND_TRIP))
        };
        Ok([median(Routing::Routed)?, median(Routing::AnyNode)?])
    }

    /// How long a node takes to answer the second of two like requests.
    fn sample(
        self,
        cluster: &mut MeasuredCluster,
        routing: Routing,
    ) -> Result<Duration, Violation> {
        let players = cluster.players_on_distinct_shards(self.shards);
        let [first, second] = [(); 2].map(|()| match self.is_trade {
            true => requests::trade(&players, &mut cluster.run.rng),
            false => requests::read(&players),
        });
        let entry_point = cluster.entry_point(&first, routing);
        cluster.time(entry_point, first)?;
        cluster.run.pass(self.pause)?;
        cluster.time(entry_point, second)
    }
}

impl MeasuredCluster {
    fn players_on_distinct_shards(&mut self, count: usize) -> Vec<u64> {
        let (shards, mut taken) = (self.run.cluster.setup.shards, BTreeSet::new());
        let is_new =
            |&player: &u64| taken.insert(Slot::of(&requests::wallet(player)).shard(shards));
        std::iter::repeat_with(|| self.run.rng.bits()).filter(is_new).take(count).collect()
    }

    fn time(
        &mut self,
        (machine, worker): (usize, u16),
        request: Request,
    ) -> Result<Duration, Violation> {
        let sent = self.run.cluster.now;
        self.run.cluster.post(machine, worker, Input::Request(Ticket(0), request));
        loop {
            self.run.pass(millis(1))?;
            let answers = self.run.cluster.unchecked_answers.as_mut();
            if let Some((_, answer, heard)) = answers.and_then(Vec::pop) {
                let is_served = matches!(
                    answer,
                    Answer::Snapshot { .. } | Answer::Final(Outcome::Committed { .. })
                );
                ensure!(is_served, Answered, "a healthy cluster answers {answer:?}");
                return Ok(heard - sent);
            }
        }
    }
}

impl fmt::Display for RoundTripTable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:28} routed  any node", "median round trips")?;
        self.0.iter().try_for_each(|(name, [routed, any_node])| {
            write!(f, "\n{name:28} {routed:6.2}  {any_node:8.2}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limits are for a routed request, and for one that goes to any node.
    #[track_caller]
    fn assert_at_most(case: Case, limits: [f64; 2]) {
        let medians = case.medians().unwrap();
        assert!(medians[0] <= limits[0] && medians[1] <= limits[1], "{}: {medians:?}", case.name);
    }

    #[test]
    fn round_trips_of_a_trade_on_two_shards() {
        assert_at_most(TWO_SHARD_TRADE, [4.4, 5.4]);
    }

    #[test]
    fn round_trips_of_a_trade_on_eight_shards() {
        assert_at_most(EIGHT_SHARD_TRADE, [4.6, 5.6]);
    }

    #[test]
    fn round_trips_of_a_trade_after_silence() {
        assert_at_most(TRADE_AFTER_SILENCE, [4.4, 5.4]);
    }

    #[test]
    fn round_trips_of_a_read_of_one_key() {
        assert_at_most(SINGLE_READ, [2.2, 2.3]);
    }

    #[test]
    fn round_trips_of_a_snapshot_of_four_shards() {
        assert_at_most(SNAPSHOT, [2.4, 2.4]);
    }
}
