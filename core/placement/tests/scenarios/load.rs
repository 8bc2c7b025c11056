//! Leaders go from workers that queue to workers that have room, and then stay where they are.

use std::time::Duration;

use tallyport_model::{
    GroupId,
    event::Event,
    health::{Cause, Slowness},
};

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

/// Gives every worker a whole core, and so much capacity that the average one is at this percentage of it.
fn set_capacity(harness: &mut Harness, rates: &[u64], percent: u64) {
    let workers: u64 = harness.nodes.iter().map(|node| u64::from(node.workers)).sum();
    let capacity = rates.iter().sum::<u64>() * 100 / percent / workers;
    harness.nodes.iter_mut().for_each(|node| node.capacity = Some((capacity, 1.0)));
}

fn set_core(harness: &mut Harness, node: usize, share: f64) {
    harness.nodes[node].capacity.as_mut().unwrap().1 = share;
}

fn leader_moves(harness: &Harness) -> usize {
    harness.events.iter().filter(|it| matches!(it, Event::PreferredLeaderChanged { .. })).count()
}

fn led_by(harness: &Harness, node: usize) -> usize {
    harness.shards().into_iter().filter(|&it| harness.leader_of(it) == Some(node)).count()
}

/// A cluster in three zones that has had an even load for a while, at this percentage of its capacity.
fn loaded(nodes: usize, workers: u16, percent: u64) -> (Harness, Vec<u64>) {
    let mut harness = Harness::in_zones(nodes, 3, workers);
    let rates = vec![1000; harness.shards().len()];
    set_capacity(&mut harness, &rates, percent);
    harness.events.clear();
    offer(&mut harness, &rates, seconds(10));
    (harness, rates)
}

/// The busiest worker's load, as a percentage of the mean. One that leads a single shard can do no better.
fn busiest(harness: &Harness, rates: &[u64]) -> u64 {
    let workers = usize::from(harness.nodes[0].workers);
    let mut led = vec![Vec::new(); harness.nodes.len() * workers];
    for (shard, &rate) in rates.iter().enumerate() {
        let node = harness.leader_of(GroupId(shard as u16)).unwrap();
        led[node * workers + shard % workers].push(rate);
    }
    let loads = led.iter().filter(|it| it.len() > 1).map(|it| it.iter().sum::<u64>());
    100 * loads.max().unwrap() * led.len() as u64 / rates.iter().sum::<u64>()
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
    for (nodes, workers, hot) in
        [(3, 2, 3), (9, 2, 6), (9, 4, 6), (18, 2, 10), (18, 4, 12), (27, 4, 16)]
    {
        let (mut harness, mut rates) = loaded(nodes, workers, 50);
        let (mut shards, usual_rate) = (harness.shards(), rates[0]);

        // Half of all traffic goes to the shards that the first node leads, and then to others that it holds.
        shards.sort_by_key(|&it| {
            (harness.leader_of(it) != Some(0), !harness.voters_of(it).contains(&0))
        });
        let hot_rate = usual_rate * (shards.len() - hot) as u64 / hot as u64;
        shards[..hot].iter().for_each(|shard| rates[usize::from(shard.0)] = hot_rate);
        set_capacity(&mut harness, &rates, 70);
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
    for seed in 0..12 {
        let mut harness = Harness::in_zones([5, 12, 18][seed % 3], 1, 2);
        harness.rng.seed(seed as u64);
        let rates: Vec<_> = harness.shards().iter().map(|_| 200 << harness.rng.u8(..7)).collect();
        set_capacity(&mut harness, &rates, 70);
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
fn rates_that_swing_about_one_mean_move_nothing_however_full_the_workers_are() {
    for percent in [50, 70, 85, 100, 250] {
        let (mut harness, rates) = loaded(9, 6, percent);
        for _ in 0..48 {
            let rates: Vec<_> = rates.iter().map(|_| harness.rng.u64(400..1600)).collect();
            offer(&mut harness, &rates, seconds(5));
        }
        assert_eq!((leader_moves(&harness), harness.moves()), (0, 0), "at {percent}%");
    }
}

/// The first node has a quarter of a core and the others have most of one, but all are full.
#[test]
fn nothing_moves_to_a_worker_that_queues_nearly_as_long() {
    let (mut harness, rates) = loaded(9, 1, 150);
    set_core(&mut harness, 0, 0.25);
    (1..9).for_each(|node| set_core(&mut harness, node, 0.9));
    harness.nodes[1..].iter_mut().for_each(|node| node.shortest_turn = Duration::from_micros(300));
    offer(&mut harness, &rates, seconds(30));
    assert_eq!((leader_moves(&harness), harness.moves()), (0, 0));
}

#[test]
fn a_light_crowd_moves_nothing() {
    let (mut harness, mut rates) = loaded(3, 2, 10);
    for shard in harness.shards().into_iter().filter(|&it| harness.leader_of(it) == Some(0)) {
        rates[usize::from(shard.0)] *= 5;
    }
    offer(&mut harness, &rates, seconds(30));
    assert_eq!(leader_moves(&harness), 0);
}

#[test]
fn a_shard_that_would_fill_any_worker_is_left_alone_on_its_own() {
    let (mut harness, mut rates) = loaded(9, 2, 30);
    let leader = harness.leader_of(GroupId(0));
    rates[0] *= 10;
    offer(&mut harness, &rates, seconds(120));
    assert_eq!((harness.leader_of(GroupId(0)), leader_moves(&harness)), (leader, 1));
}

/// Its cores are its own, so only the others' idleness shows that they could do better.
#[test]
fn a_saturated_node_is_relieved_although_its_shards_serve_least() {
    let (mut harness, mut rates) = loaded(9, 4, 40);
    harness.nodes[0].capacity = Some((600, 1.0));
    for shard in harness.shards().into_iter().filter(|&it| harness.leader_of(it) == Some(0)) {
        rates[usize::from(shard.0)] = 400;
    }
    offer(&mut harness, &rates, seconds(8));
    assert_eq!((led_by(&harness, 0), leader_moves(&harness), harness.moves()), (4, 4, 0));
}

#[test]
fn a_weak_node_is_relieved_at_once_and_takes_its_work_back_by_degrees() {
    let (mut harness, rates) = loaded(9, 1, 50);
    let led = led_by(&harness, 0);
    set_core(&mut harness, 0, 0.3);
    offer(&mut harness, &rates, seconds(3));
    assert_eq!((led_by(&harness, 0), leader_moves(&harness)), (0, led));

    set_core(&mut harness, 0, 1.0);
    let counts = [(); 50].map(|()| {
        offer(&mut harness, &rates, seconds(1));
        led_by(&harness, 0)
    });
    let is_gradual = counts.windows(3).all(|it| it[2] <= it[0] + 1);
    assert!(counts[25] == 0 && is_gradual && counts[49] == led, "{counts:?}");
    assert_eq!((leader_moves(&harness), harness.moves()), (2 * led, 0));
}

#[test]
fn the_map_names_a_weak_node_while_it_is_held_back_and_has_work() {
    let (mut harness, rates) = loaded(9, 4, 50);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let id = harness.nodes[planner].disk.id;
    set_core(&mut harness, planner, 0.3);
    offer(&mut harness, &rates, seconds(4));
    assert_eq!((harness.map().weak_nodes(), led_by(&harness, planner)), (&[id][..], 0));
    let status = harness.status();
    let reasons: Vec<_> = status.nodes.iter().filter_map(|it| it.slow_reason.as_ref()).collect();
    assert!(matches!(reasons[..], [reason] if reason.contains("weak")), "{reasons:?}");
    assert!(status.verdict.starts_with("DEGRADED"), "{}", status.verdict);

    // It looks well now that it leads nothing, and the new planner has never seen it otherwise.
    for _ in 0..20 {
        offer(&mut harness, &rates, seconds(1));
        assert_eq!((harness.map().weak_nodes(), led_by(&harness, planner)), (&[id][..], 0));
    }
    assert_ne!(harness.leader_of(GroupId::MAP), Some(planner));
    assert_eq!(harness.moves(), 0);

    harness = loaded(9, 4, 50).0;
    set_core(&mut harness, 0, 0.3);
    offer(&mut harness, &rates, seconds(4));
    assert_eq!(harness.map().weak_nodes().len(), 1);
    offer(&mut harness, &vec![0; rates.len()], seconds(24));
    assert_eq!(harness.map().weak_nodes(), []);
}

/// A node that leads nothing may have no work to wait for, and then looks well.
#[test]
fn a_node_that_stays_weak_is_tried_ever_more_rarely() {
    let (mut harness, rates) = loaded(9, 1, 50);
    set_core(&mut harness, 0, 0.2);
    let moves = [(); 4].map(|()| {
        offer(&mut harness, &rates, seconds(150));
        leader_moves(&harness)
    });
    assert!(moves[0] <= 12 && moves[3] - moves[0] <= 8, "{moves:?}");
    assert_eq!(harness.moves(), 0);
}

#[test]
fn nodes_that_are_weak_in_turn_soon_keep_their_leaders() {
    let (mut harness, rates) = loaded(9, 4, 50);
    for _ in 0..80 {
        for node in 0..9 {
            let share = if harness.rng.u8(..3) == 0 { 0.4 } else { 1.0 };
            set_core(&mut harness, node, share);
        }
        offer(&mut harness, &rates, seconds(3));
    }
    assert!(leader_moves(&harness) < rates.len(), "{}", leader_moves(&harness));
    assert_eq!(harness.moves(), 0);
}

/// The first node is called slow, or its disk stalls, for a few seconds.
#[test]
fn a_leader_that_leaves_in_a_bulk_load_moves_once_and_returns_when_its_node_recovers() {
    for is_called_slow in [true, false] {
        let (mut harness, rates) = loaded(9, 4, 50);
        harness.log_rate = harness.tuning.bulk_log_rate;
        offer(&mut harness, &rates, seconds(3));
        let terms = |harness: &Harness| -> u64 {
            harness.shards().iter().map(|shard| harness.groups[shard].term).sum()
        };
        let (id, led, before) = (harness.nodes[0].disk.id, led_by(&harness, 0), terms(&harness));
        for is_sick in [true, false] {
            let [measured, others] = [seconds(1), Duration::ZERO].map(Into::into);
            let slow = (id, Slowness { cause: Cause::Delay, measured, others });
            let slow = Vec::from_iter((is_sick && is_called_slow).then_some(slow));
            harness.with_agent(0, |agent, _| agent.set_slow_nodes(slow));
            let declining = (is_sick && !is_called_slow).then_some(id);
            for shard in harness.shards() {
                harness.groups.get_mut(&shard).unwrap().declining = declining;
            }
            offer(&mut harness, &rates, seconds(5));
            assert_eq!((led_by(&harness, 0), terms(&harness) - before), (0, led as u64));
        }
        offer(&mut harness, &rates, seconds(25));
        assert_eq!((led_by(&harness, 0), terms(&harness) - before), (led, 2 * led as u64));
    }
}
