//! What each user is asking of a node or of the cluster, for the console's list of the busiest.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tallyport_connections::Usage;

/// A node reports so many of its users, and the console lists as many.
const LISTED_USERS: usize = 10;
/// The rates are taken over at least this long.
const INTERVAL: Duration = Duration::from_millis(900);

/// One user's commands and refusals a second, and its counts in the buckets of `Latency`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct UserRates {
    pub name: String,
    pub commands: f32,
    pub refusals: f32,
    pub latency: Vec<u64>,
}

/// Turns a node's totals into rates.
#[derive(Default)]
pub struct UserMeter {
    totals: BTreeMap<String, Usage>,
    taken_at: Duration,
    rates: Vec<UserRates>,
}

impl UserMeter {
    /// The busiest users of the last whole interval, given the totals at this `uptime`.
    pub fn update(&mut self, totals: BTreeMap<String, Usage>, uptime: Duration) -> Vec<UserRates> {
        let elapsed = uptime.saturating_sub(self.taken_at);
        if elapsed >= INTERVAL {
            let rate =
                |now: u64, then: u64| now.saturating_sub(then) as f32 / elapsed.as_secs_f32();
            self.rates = busiest(totals.iter().map(|(name, now)| {
                let then = self.totals.remove(name).unwrap_or_default();
                let counts = now.latency.counts.iter().zip(then.latency.counts);
                UserRates {
                    name: name.clone(),
                    commands: rate(now.commands, then.commands),
                    refusals: rate(now.refusals, then.refusals),
                    latency: counts.map(|(now, then)| now.saturating_sub(then)).collect(),
                }
            }));
            (self.totals, self.taken_at) = (totals, uptime);
        }
        self.rates.clone()
    }
}

/// Adds up the rates that have one name, and keeps the few that have most commands, the busiest first.
pub fn busiest(all: impl IntoIterator<Item = UserRates>) -> Vec<UserRates> {
    let mut sums = BTreeMap::<String, UserRates>::new();
    for UserRates { name, commands, refusals, latency } in all {
        let sum = sums.entry(name.clone()).or_default();
        (sum.name, sum.commands, sum.refusals) =
            (name, sum.commands + commands, sum.refusals + refusals);
        sum.latency.resize(sum.latency.len().max(latency.len()), 0);
        sum.latency.iter_mut().zip(latency).for_each(|(sum, it)| *sum = sum.saturating_add(it));
    }
    let mut users = Vec::from_iter(sums.into_values().filter(|it| it.commands + it.refusals > 0.0));
    users.sort_by(|a, b| b.commands.total_cmp(&a.commands));
    users.truncate(LISTED_USERS);
    users
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rates_of_all_nodes_are_added_up_and_an_idle_user_is_left_out() {
        let totals = |counts: [u64; 3]| {
            let usage = |commands| Usage { commands, refusals: commands / 10, ..Usage::default() };
            ["game", "idle", "jobs"].map(String::from).into_iter().zip(counts.map(usage)).collect()
        };
        let mut meter = UserMeter::default();
        meter.update(totals([100, 70, 0]), Duration::from_secs(1));
        let node = meter.update(totals([300, 70, 2000]), Duration::from_secs(3));
        let cluster = busiest([node.clone(), node].concat());
        let rows = Vec::from_iter(cluster.iter().map(|it| (&*it.name, it.commands, it.refusals)));
        assert_eq!(rows, [("jobs", 2000.0, 200.0), ("game", 200.0, 20.0)]);
    }
}
