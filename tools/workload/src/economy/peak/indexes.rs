//! `peak --indexed`: every sale also sets its item's price in an index, adds to its seller's total on a
//! leaderboard, and leaves an event in a list. The events tell what the other two must hold.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tallyport_client::redis::cmd;
use xxhash_rust::xxh3::xxh3_64;

use super::Job;
use crate::{
    economy::{Call, Lane},
    findings::Findings,
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind, Word, number, parse},
};

/// Their slots lie far apart, so that they are on three shards.
const INDEX: &str = "peak:{prices}";
const LEADERBOARD: &str = "peak:{leaderboard}";
const EVENTS: &str = "peak:{events}";
const PAGE: usize = 10_000;

/// Adds a sale's three clauses. Returns the mark by which a check will look for its event.
pub fn add_sale(call: &mut Call<Job>, (item, seller, price): (u32, Tag, i64), lane: &Lane) -> u64 {
    let id = lane.recorder.spell(call.id.expect("a sale is a transaction"));
    let [item, seller, price] = [number(item), number(seller.number), number(price)];
    call.clause(&[b"ZADD", INDEX.as_bytes(), &price, &item]);
    call.clause(&[b"ZINCRBY", LEADERBOARD.as_bytes(), &price, &seller]);
    call.clause(&[b"RPUSH", EVENTS.as_bytes(), &[&item[..], &seller, &price, &id].join(&b' ')]);
    xxh3_64(&id)
}

/// What the events come to.
#[derive(Default)]
struct Replay {
    prices: HashMap<u32, u64>,
    totals: HashMap<u32, u64>,
    marks: HashSet<u64>,
}

impl Replay {
    /// Returns the event's ID.
    fn take<'a>(&mut self, event: &'a [u8]) -> Result<&'a [u8]> {
        let [item, seller, price, id] = Vec::from_iter(event.split(|&byte| byte == b' '))[..]
        else {
            anyhow::bail!("an event is \"{}\"", event.escape_ascii())
        };
        self.prices.insert(parse(item)?, parse(price)?);
        *self.totals.entry(parse(seller)?).or_default() += parse::<u64>(price)?;
        ensure!(self.marks.insert(xxh3_64(id)), "{} has two events", id.escape_ascii());
        Ok(id)
    }
}

/// Checks all three keys, if any run has written them. `sales` has the marks of the acknowledged sales.
pub fn audit(cluster: &Cluster, sales: Vec<u64>, findings: &mut Findings) {
    let exists = cluster.client().insist(cmd("EXISTS").arg(&[INDEX, LEADERBOARD, EVENTS]));
    if sales.is_empty() && matches!(exists, Ok(0)) {
        return;
    }
    let mut replay = Replay::default();
    findings.add("events", read_events(cluster, HashSet::from_iter(sales), &mut replay));
    findings.add("index", compare(cluster, INDEX, replay.prices));
    findings.add("leaderboard", compare(cluster, LEADERBOARD, replay.totals));
}

fn read_events(cluster: &Cluster, mut sales: HashSet<u64>, replay: &mut Replay) -> Result<String> {
    let (mut client, mut unheard) = (cluster.client(), Vec::new());
    for first in (0..).step_by(PAGE) {
        let range = [first, first + PAGE - 1];
        let events: Vec<Vec<u8>> = client.insist(cmd("LRANGE").arg(EVENTS).arg(&range))?;
        for event in &events {
            let id = replay.take(event)?;
            unheard.extend((!sales.remove(&xxh3_64(id))).then(|| Word::from_slice(id)));
        }
        if events.len() < PAGE {
            break;
        }
    }
    ensure!(sales.is_empty(), "{} acknowledged sales have no event", sales.len());
    // These were left in doubt, or are recorded on another machine.
    let ask = |id: &Word| Command::new(&[b"OUTCOME", id]);
    cluster.sweep(
        "asking about events",
        Kind::Write,
        unheard.into_iter(),
        ask,
        |id, mut reply| {
            let has_committed = matches!(reply.ending(), Ok(Ending::Committed { .. }));
            ensure!(has_committed, "{} has an event, and did not commit", id.escape_ascii());
            Ok(())
        },
    )?;
    Ok(format!("{}, one for each sale that committed", HumanCount(replay.marks.len() as u64)))
}

/// Reads a sorted set by rank, and each page's first member by name.
fn compare(cluster: &Cluster, key: &str, scores: HashMap<u32, u64>) -> Result<String> {
    let (mut client, expected) = (cluster.client(), in_order(scores));
    let size: usize = client.insist(cmd("ZCARD").arg(key))?;
    ensure!(size == expected.len(), "{key} has {size} members, and the events {}", expected.len());
    for (page, first) in expected.chunks(PAGE).zip((0..).step_by(PAGE)) {
        let mut range = cmd("ZRANGE");
        range.arg(key).arg(&[first, first + PAGE - 1]).arg("WITHSCORES");
        let found: Vec<(String, u64)> = client.insist(&range)?;
        for (rank, right) in page.iter().enumerate() {
            let found = found.get(rank);
            ensure!(found == Some(right), "rank {} is {found:?}, and not {right:?}", first + rank);
        }
        let rank: Option<usize> = client.insist(cmd("ZRANK").arg(key).arg(&page[0].0))?;
        rank.filter(|&it| it == first).with_context(|| format!("{} ranks {rank:?}", page[0].0))?;
    }
    Ok(format!(
        "{} members, with the scores and the order that the events give",
        HumanCount(size as u64)
    ))
}

fn in_order(scores: HashMap<u32, u64>) -> Vec<(String, u64)> {
    let mut members = Vec::from_iter(scores.into_iter().map(|(it, score)| (it.to_string(), score)));
    members.sort_unstable_by(|a, b| (a.1, &a.0).cmp(&(b.1, &b.0)));
    members
}

#[cfg(test)]
mod tests {
    use tallyport_model::Slot;

    use super::*;

    #[test]
    fn the_three_keys_are_on_three_shards_of_any_six_or_more() {
        for shards in 6..=64 {
            let keys =
                [INDEX, LEADERBOARD, EVENTS].map(|key| Slot::of(key.as_bytes()).shard(shards));
            assert_eq!(HashSet::from(keys).len(), 3, "{shards}");
        }
    }

    #[test]
    fn events_give_the_last_price_and_the_sum_and_may_not_repeat() {
        let mut replay = Replay::default();
        for event in ["7 2 30 a", "10 2 5 b", "7 3 5 c"] {
            replay.take(event.as_bytes()).unwrap();
        }
        assert_eq!(in_order(replay.prices.clone()), [("10".into(), 5), ("7".into(), 5)]);
        assert_eq!(in_order(replay.totals.clone()), [("3".into(), 5), ("2".into(), 35)]);
        assert!(replay.take(b"1 1 1 b").is_err() && replay.take(b"1 1 d").is_err());
    }
}
