//! Leaders follow the load, across the whole cluster, and then stay where they are.

use std::time::Duration;

use tallyport_model::{GroupId, event::Event};

use crate::harness::{Harness, seconds};

/// Runs with these rates, each of which is up to a fifth off in any second.
fn offer(harness: &mut Harness, rates: &[u64], time: Duration) {
    for _ in 0..time.as_secs() {
        for (group, rate) in harness.groups.values_mut().zip(rates) {
            group.rate = rate * harness.rng.u64(80..=120) / 100;
        }
        harness.run(seconds(1));
    }
}

/// The busiest node's load, as a percentage of the mean.
fn busiest(harness: &Harness, rates: &[u64]) -> u64 {
    let mut loads = vec![0; harness.nodes.len()];
    (0..).zip(rates).for_each(|(it, rate)| loads[harness.leader_of(GroupId(it)).unwrap()] += rate);
    100 * loads.iter().max().unwrap() * loads.len() as u64 / rates.iter().sum::<u64>()
}

#[track_caller]
fn assert_settled(harness: &mut Harness, rates: &[u64]) {
    offer(harness, rates, seconds(60));
    harness.events.clear();
    offer(harness, rates, seconds(120));
    let is_move = |event: &Event| {
        matches!(event, Event::PreferredLeaderChanged { .. } | Event::ReplicaMoveBegan { .. })
    };
    harness.events.retain(is_move);
    assert_eq!(harness.events, []);
}

#[test]
fn a_crowd_on_the_shards_of_one_node_is_spread_over_the_cluster_within_a_minute() {
    for (nodes, workers, hot, usual_rate) in [
        (3, 2, 3, 50),
        (9, 2, 6, 50),
        (9, 4, 6, 5000),
        (18, 2, 10, 100),
        (18, 4, 12, 1000),
        (27, 4, 16, 200),
    ] {
        let mut harness = Harness::in_zones(nodes, 3, workers);
        let mut shards = harness.shards();
        let mut rates = vec![usual_rate; shards.len()];
        offer(&mut harness, &rates, seconds(10));

        // Half of all traffic goes to the shards that the first node leads, and then to others that it holds.
        shards.sort_by_key(|&it| {
            (harness.leader_of(it) != Some(0), !harness.voters_of(it).contains(&0))
        });
        let hot_rate = usual_rate * (shards.len() - hot) as u64 / hot as u64;
        shards[..hot].iter().for_each(|shard| rates[usize::from(shard.0)] = hot_rate);
        let before = busiest(&harness, &rates);
        offer(&mut harness, &rates, seconds(60));
        let after = busiest(&harness, &rates);
        assert!(before > 150 && after <= 140, "{nodes} nodes: {before}% became {after}%");
        assert_settled(&mut harness, &rates);
        assert!(harness.status().can_lose_any_zone);
    }
}

#[test]
fn any_uneven_load_settles_and_its_end_restores_the_even_layout() {
    for seed in 0..6 {
        let mut harness = Harness::in_zones([5, 12, 18][seed % 3], 1, 2);
        harness.rng.seed(seed as u64);
        let rates: Vec<_> = harness.shards().iter().map(|_| 20 << harness.rng.u8(..7)).collect();
        offer(&mut harness, &rates, seconds(60));
        assert!(busiest(&harness, &rates) <= 150, "seed {seed}: {}%", busiest(&harness, &rates));
        assert_settled(&mut harness, &rates);

        offer(&mut harness, &vec![0; rates.len()], seconds(40));
        harness.await_stable(seconds(120));
        assert!(harness.leaders_by_worker().iter().all(|&led| led == 2), "seed {seed}");
    }
}

/// In an overload a shard's rate is what it can serve, and that swings as its leader's neighbours change.
#[test]
fn rates_that_swing_about_one_mean_soon_stop_moving_leaders() {
    let mut harness = Harness::in_zones(9, 1, 6);
    let moves = [(); 4].map(|()| {
        harness.events.clear();
        for _ in 0..12 {
            let rates: Vec<_> =
                harness.shards().iter().map(|_| harness.rng.u64(400..1600)).collect();
            offer(&mut harness, &rates, seconds(5));
        }
        harness
            .events
            .iter()
            .filter(|it| matches!(it, Event::PreferredLeaderChanged { .. }))
            .count()
    });
    assert!(moves[2] + moves[3] <= 20, "{moves:?} in each minute");
}

#[test]
fn a_saturated_node_is_given_no_leaders_because_its_shards_serve_so_little() {
    let mut harness = Harness::in_zones(9, 3, 4);
    for _ in 0..60 {
        let is_starved = |&shard: &GroupId| harness.leader_of(shard) == Some(0);
        let shards = harness.shards();
        assert_eq!(shards.iter().filter(|it| is_starved(it)).count(), 8);
        let rates = Vec::from_iter(shards.iter().map(|it| if is_starved(it) { 400 } else { 1000 }));
        offer(&mut harness, &rates, seconds(1));
    }
}
