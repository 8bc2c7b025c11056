//! Broken links are relayed around, and slow links cause no elections and no resends.

use tallyport_model::{
    Blob, GroupId,
    history::{HistoryAnswer, HistoryRequest, Partition, Start},
    request::{Answer, Outcome, Request},
};

use super::{SHARDS, cluster, cluster_with};
use crate::{
    bandwidth::Capacity,
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const SHARD: GroupId = GroupId(1);
const MEGABYTE: usize = 1_000_000;

fn separate(run: &mut Run, these: &[usize], those: &[usize]) {
    for (&a, &b) in these.iter().flat_map(|a| those.iter().map(move |b| (a, b))) {
        run.cluster.network.cuts.extend([(a, b), (b, a)]);
    }
}

#[track_caller]
fn assert_all_serve(run: &mut Run, machines: impl IntoIterator<Item = usize>) {
    let machines: Vec<_> = machines.into_iter().collect();
    machines.iter().for_each(|&machine| run.expect_service(machine, &machines).unwrap());
}

/// A cluster whose leaders have come to rest.
fn settled(nodes: usize) -> Run {
    let mut run = cluster(nodes);
    run.pass(seconds(20)).unwrap();
    run
}

fn elections(run: &Run) -> usize {
    run.cluster.history.elections.len()
}

fn leader_of(run: &Run, shard: GroupId) -> usize {
    run.cluster.leaders()[&shard].0
}

fn followers_of(run: &Run, shard: GroupId) -> Vec<usize> {
    let (leader, leading) = &run.cluster.leaders()[&shard];
    let homes = leading.membership.voters.iter().map(|voter| run.cluster.home(voter.node()));
    homes.filter(|home| home != leader).collect()
}

#[test]
fn any_link_may_break_in_either_direction_without_an_election() {
    for nodes in [3, 5] {
        let mut run = settled(nodes);
        let before = elections(&run);
        for (a, b) in (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b))) {
            if a != b {
                run.cluster.network.cuts.insert((a, b));
                run.pass(seconds(1)).unwrap();
                assert_all_serve(&mut run, 0..nodes);
                run.mend_links().unwrap();
            }
        }
        assert_eq!(elections(&run), before);
    }
}

#[test]
fn broken_links_are_survived_in_larger_clusters() {
    for nodes in [9, 15] {
        let mut run = cluster_with(nodes, |setup| setup.shards = 16);
        for _ in 0..6 {
            run.break_links().unwrap();
            run.recover().unwrap();
        }
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_loses_a_hundred_links_at_once_serves_every_shard_within_five_seconds() {
    const NODES: u16 = 201;
    let mut run = cluster_with(NODES.into(), |it| (it.shards, it.workers) = (NODES, [1, 1]));
    run.cluster.max_packets = u64::MAX;
    let mut leaders = Vec::from_iter(run.cluster.leaders().values().map(|it| it.0));
    leaders.sort_unstable();
    leaders.dedup();
    leaders.retain(|&it| it != 0);
    separate(&mut run, &[0], &leaders[leaders.len() - 100..]);
    let write_to_all = |run: &mut Run| {
        let requests = Vec::from_iter((0..NODES).map(|shard| write(run, GroupId(shard), 1)));
        let calls = Vec::from_iter(requests.into_iter().map(|it| run.cluster.request(0, it)));
        run.pass(millis(500)).unwrap();
        let answers = calls.iter().map(|&call| run.cluster.history.calls[call].answer());
        answers.filter(|it| matches!(it, Some(Answer::Final(Outcome::Committed { .. })))).count()
    };
    let served = Vec::from_iter((0..10).map(|_| write_to_all(&mut run)));
    assert_eq!(served[9], usize::from(NODES), "shards served in each half second: {served:?}");
}

#[test]
fn a_node_may_start_with_its_link_already_broken() {
    let mut run = settled(3);
    run.cluster.crash(0);
    separate(&mut run, &[0], &[1]);
    run.pass(seconds(10)).unwrap();
    run.cluster.start(0);
    run.pass(seconds(1)).unwrap();
    assert_all_serve(&mut run, 0..3);

    let status = run.status();
    assert_eq!(status.broken_links, [["m0:6379", "m1:6379"]]);
    assert_eq!(status.tolerates, 0, "the only relay may not fail");
}

#[test]
fn a_new_node_joins_although_it_cannot_reach_the_planner() {
    let mut run = settled(5);
    let planner = leader_of(&run, GroupId::MAP);
    // It must be able to reach the address that it was told to join, which is machine 0's.
    let unreachable = if planner == 0 { 1 } else { planner };
    separate(&mut run, &[5], &[unreachable]);
    run.cluster.machines[5].in_service = true;
    run.cluster.start(5);
    run.pass(seconds(5)).unwrap();
    assert_all_serve(&mut run, 0..6);
    run.pass(seconds(20)).unwrap();
    let status = run.status_through(5).unwrap();
    assert!(status.healthy && status.nodes.iter().all(|it| it.up && it.replicas > 0), "{status:?}");
}

#[test]
fn the_only_common_neighbour_is_found_and_replaced_when_it_dies() {
    let mut run = cluster_with(9, |setup| setup.shards = 16);
    separate(&mut run, &[0], &[1, 2, 3, 4]);
    separate(&mut run, &[1], &[5, 6, 7]);
    run.pass(seconds(5)).unwrap();
    assert_all_serve(&mut run, 0..9);

    run.cluster.network.cuts.retain(|link| ![(1, 5), (5, 1), (0, 2), (2, 0)].contains(link));
    run.cluster.crash(8);
    run.pass(seconds(5)).unwrap();
    assert_all_serve(&mut run, 0..8);
}

#[test]
fn a_leader_that_reaches_only_one_follower_is_found_through_two_relays() {
    let mut run = settled(9);
    let (leader, follower) = (leader_of(&run, SHARD), followers_of(&run, SHARD)[0]);
    let others: Vec<_> = (0..9).filter(|it| ![leader, follower].contains(it)).collect();
    let client = *others.iter().find(|it| !followers_of(&run, SHARD).contains(it)).unwrap();
    separate(&mut run, &[leader], &others);
    separate(&mut run, &[follower], &[client]);
    run.pass(seconds(5)).unwrap();
    assert_all_serve(&mut run, [client]);
    assert_eq!(leader_of(&run, SHARD), leader);
}

#[test]
fn a_node_that_loses_its_relay_too_refuses_work() {
    let mut run = settled(3);
    for other in [1, 2] {
        separate(&mut run, &[0], &[other]);
        run.pass(seconds(5)).unwrap();
    }
    assert_all_serve(&mut run, [1, 2]);
    for shard in (0..SHARDS).map(GroupId) {
        let request = write(&mut run, shard, 1);
        assert_eq!(run.call(0, request).unwrap(), Some(Answer::Unavailable));
    }
}

#[test]
fn a_healthy_cluster_neither_dials_nor_relays_whether_idle_or_busy() {
    let mut run = cluster_with(15, |setup| setup.shards = 16);
    run.pass(seconds(20)).unwrap();
    let before = (run.cluster.network.dials, run.relayed());
    run.pass(seconds(10)).unwrap();
    assert_all_serve(&mut run, 0..15);
    run.status();
    run.pass(seconds(2)).unwrap();
    assert_eq!((run.cluster.network.dials, run.relayed()), before);
}

#[test]
fn a_dead_node_costs_only_its_neighbours_and_only_a_few_dials() {
    for nodes in [5, 40, 63] {
        let mut run = settled(nodes);
        let victim = followers_of(&run, SHARD)[0];
        let neighbours = (0..nodes).filter(|&it| run.cluster.are_neighbours(it, victim)).count();
        run.cluster.crash(victim);
        run.pass(seconds(5)).unwrap();
        let before = run.cluster.network.dials;
        run.pass(seconds(10)).unwrap();
        let each = (run.cluster.network.dials - before) / neighbours as u64;
        assert!((1..=6).contains(&each), "{each} among {nodes} nodes");
        assert!(run.status_through(run.cluster.running()[0]).unwrap().broken_links.is_empty());
    }
}

#[test]
fn a_grid_keeps_few_links_and_serves_at_once_without_a_relay_that_has_frozen() {
    let mut run = cluster_with(63, |it| (it.shards, it.workers) = (63, [1, 1]));
    run.cluster.max_packets = u64::MAX;
    run.pass(seconds(45)).unwrap();
    let processes = run.cluster.machines.iter().filter_map(|it| it.process.as_ref());
    let sockets = processes.map(|it| it.wires.sockets()).max().unwrap();
    assert!(sockets <= 24, "{sockets}");
    let (frozen, relayed) = (leader_of(&run, SHARD), run.relayed());
    let until = run.cluster.now + seconds(60);
    run.cluster.machines[frozen].process.as_mut().unwrap().pause(until);
    let leaders = run.cluster.leaders();
    let shards = (0..63).map(GroupId).filter(|shard| leaders[shard].0 != frozen);
    let machines = Vec::from_iter((0..63).filter(|&it| it != frozen));
    let requests = Vec::from_iter(shards.map(|shard| write(&mut run, shard, 1)));
    let pairs = requests.into_iter().zip(machines.iter().cycle().step_by(5));
    let calls = Vec::from_iter(pairs.map(|(request, &it)| run.cluster.request(it, request)));
    run.pass(seconds(1)).unwrap();
    for call in calls {
        let answer = run.cluster.history.calls[call].answer();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }
    assert!(run.relayed() > relayed);
}

/// Sets one new key on `shard` to a value of so many bytes.
fn write(run: &mut Run, shard: GroupId, bytes: usize) -> Request {
    let value = Blob::new(&vec![b'x'; bytes]);
    Request::Write {
        steps: [set(&run.unused_key(shard), None, value)].into(),
        idempotency_key: None,
    }
}

#[track_caller]
fn commit(run: &mut Run, machine: usize, shard: GroupId, bytes: usize) {
    let request = write(run, shard, bytes);
    let answer = run.call(machine, request).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
}

/// Every machine must commit a value of several packets on every shard, with no second try.
#[track_caller]
fn assert_all_commit_large_values(run: &mut Run) {
    for machine in run.cluster.running() {
        (0..SHARDS).for_each(|shard| commit(run, machine, GroupId(shard), 5000));
    }
}

#[test]
fn a_link_that_loses_only_large_packets_is_relayed_around_until_it_mends() {
    for links in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        let mut run = settled(3);
        run.cluster.network.small_mtus.extend(links);
        assert_all_commit_large_values(&mut run);
        for _ in 0..20 {
            run.pass(seconds(1)).unwrap();
            assert_eq!(run.status().broken_links, [["m0:6379", "m1:6379"]]);
            assert_all_commit_large_values(&mut run);
        }
        run.cluster.network.small_mtus.clear();
        run.mend_links().unwrap();
    }
}

#[test]
fn a_relay_that_loses_large_packets_is_passed_over_or_replaced() {
    for good in 2..5 {
        for is_cut_first in [false, true] {
            let mut run = settled(5);
            separate(&mut run, &[0], &[1]);
            if is_cut_first {
                assert_all_commit_large_values(&mut run);
            }
            let bad = (2..5).filter(|&it| it != good);
            run.cluster.network.small_mtus.extend(bad.flat_map(|it| [(it, 1), (1, it)]));
            for (machine, shard) in (0..5).flat_map(|it| (0..SHARDS).map(move |shard| (it, shard)))
            {
                let request = write(&mut run, GroupId(shard), 5000);
                run.cluster.request(machine, request);
            }
            run.pass(seconds(5)).unwrap();
            assert_all_commit_large_values(&mut run);
        }
    }
}

#[test]
fn a_node_that_hears_nobody_asks_the_time_no_more_often_for_having_many_neighbours() {
    let mut run = cluster_with(15, |setup| setup.shards = 32);
    run.cluster.crash(0);
    separate(&mut run, &[0], &Vec::from_iter(1..15));
    run.cluster.start(0);
    run.pass(seconds(10)).unwrap();
    let before = run.cluster.network.time_questions[0];
    run.pass(seconds(10)).unwrap();
    let each_second = (run.cluster.network.time_questions[0] - before) / 10;
    assert!((1..=21).contains(&each_second), "{each_second}");
}

/// A megabyte then takes as long as 30 MB do at 100 Mbit/s.
fn slow_down_links(run: &mut Run) {
    run.cluster.network.capacity = Capacity { bytes_per_second: 400_000, ..Capacity::FAST };
}

/// Runs `transfer`, during which nobody may be elected, and returns the bytes that links carried.
fn bytes_without_elections(run: &mut Run, transfer: impl FnOnce(&mut Run)) -> usize {
    let (before, bytes) = (elections(run), run.cluster.network.bytes_carried);
    transfer(run);
    assert_eq!(elections(run), before);
    (run.cluster.network.bytes_carried - bytes) as usize
}

#[test]
fn an_entry_that_takes_seconds_to_arrive_is_sent_once_and_delays_no_other_shard() {
    let mut run = settled(3);
    slow_down_links(&mut run);
    let leader = leader_of(&run, SHARD);
    let bytes = bytes_without_elections(&mut run, |run| {
        let request = write(run, SHARD, MEGABYTE);
        run.cluster.request(leader, request);
        for _ in 0..20 {
            for other in [0, 2, 3].map(GroupId) {
                let began = run.cluster.now;
                commit(run, leader, other, 10);
                assert!(run.cluster.now - began < millis(300));
            }
            run.pass(millis(200)).unwrap();
        }
        commit(run, leader, SHARD, 10);
    });
    assert!((2 * MEGABYTE..3 * MEGABYTE).contains(&bytes), "{bytes} bytes for two followers");
}

/// Whether a consumer gets past a record in ten tries, if that takes so many seconds to cross a link.
fn feed_delivers(crossing: u64, is_through_leader: bool) -> bool {
    let mut run = settled(3);
    run.configure_history(3600).unwrap();
    let leader = leader_of(&run, SHARD);
    let machine = if is_through_leader { leader } else { followers_of(&run, SHARD)[0] };
    commit(&mut run, leader, SHARD, MEGABYTE);
    run.pass(seconds(2)).unwrap();
    let bytes_per_second = MEGABYTE as u64 / crossing;
    run.cluster.network.capacity = Capacity { bytes_per_second, ..Capacity::FAST };
    let mut start = Start::Oldest;
    (0..10).any(|_| {
        run.pass(seconds(1)).unwrap();
        let request = HistoryRequest::Changes(start, Partition::WHOLE);
        let answer = run.call(machine, Request::History(request.into())).unwrap();
        let Some(Answer::History(answer)) = answer else { return false };
        let HistoryAnswer::Changes(page) = *answer else { panic!("the feed says {answer:?}") };
        start = Start::After(page.next);
        !page.transactions.is_empty()
    })
}

#[test]
fn a_record_of_the_feed_is_read_if_it_crosses_a_slow_link_in_time_or_need_not_cross_it() {
    assert!(feed_delivers(2, false));
    assert!(feed_delivers(4, true));
}

#[test]
fn a_record_of_the_feed_is_read_although_it_takes_longer_than_a_deadline_to_arrive() {
    assert!(feed_delivers(4, false), "the record never arrives");
}

/// The leader probes the follower's log, and the entry that it lacks is large.
#[test]
fn a_follower_that_missed_large_entries_gets_each_once() {
    let mut run = settled(3);
    let (leader, follower) = (leader_of(&run, SHARD), followers_of(&run, SHARD)[0]);
    run.cluster.network.cuts.extend((0..3).map(|from| (from, follower)));
    run.pass(seconds(3)).unwrap();
    (0..4).for_each(|_| commit(&mut run, leader, SHARD, MEGABYTE));
    slow_down_links(&mut run);
    let (term, bytes) = (run.cluster.leaders()[&SHARD].1.term, run.cluster.network.bytes_carried);
    run.cluster.network.cuts.clear();
    run.pass(seconds(12)).unwrap();

    let leading = &run.cluster.leaders()[&SHARD].1;
    assert_eq!((leading.term, leading.caught_up.len()), (term, 3));
    let bytes = (run.cluster.network.bytes_carried - bytes) as usize;
    assert!((4 * MEGABYTE..5 * MEGABYTE).contains(&bytes), "{bytes} bytes");
}

#[test]
fn an_empty_node_copies_its_shards_over_a_slow_link() {
    let mut run = settled(3);
    for shard in (0..SHARDS).map(GroupId) {
        (0..2).for_each(|_| commit(&mut run, 0, shard, MEGABYTE));
    }
    run.pass(seconds(2)).unwrap();
    slow_down_links(&mut run);
    let bytes = run.cluster.network.bytes_carried;
    run.cluster.erase(2);
    run.cluster.start(2);
    run.recover().unwrap();
    let bytes = (run.cluster.network.bytes_carried - bytes) as usize;
    assert!((8 * MEGABYTE..11 * MEGABYTE).contains(&bytes), "{bytes} bytes");
}

/// It may be heard through others a moment before its own links are up again.
#[test]
fn a_node_that_comes_back_is_not_relayed_to() {
    let mut run = settled(3);
    for outage in (1..40).map(|step| millis(step * 70)) {
        separate(&mut run, &[0], &[1, 2]);
        run.pass(outage).unwrap();
        run.cluster.network.cuts.clear();
        run.pass(seconds(2)).unwrap();
    }
    assert!(!tallyport_model::coverage::take().contains_key("links: a relay is adopted"));
}

/// An idle coordinator still takes the departed node for a leader, and finds it silent.
#[test]
fn no_path_is_sought_to_a_node_that_was_decommissioned() {
    let mut run = settled(4);
    assert_all_serve(&mut run, 0..4);
    run.leaving = Some(3);
    run.recover().unwrap();
    run.pass(seconds(10)).unwrap();
    let before = run.relayed();
    assert_all_serve(&mut run, 0..3);
    run.pass(seconds(3)).unwrap();
    assert_eq!(run.relayed(), before);
}
