//! Where nodes send cluster-mode clients while other nodes fail.

use std::collections::BTreeSet;

use tallyport_model::{GroupId, Instant, NodeId, disk::DiskEvent, request::Request};
use tallyport_node::Worker;

use super::{SHARDS, cluster};
use crate::{network::Kind, rng::seconds, run::Run, steps::set};

const SHARD: GroupId = GroupId(1);

fn workers(run: &Run, machine: usize) -> impl Iterator<Item = (&Worker, Instant)> {
    let process = run.cluster.machines[machine].process.as_ref().unwrap();
    process.threads.iter().map(|thread| (&thread.worker, process.clock.read(run.cluster.now)))
}

/// The node that each of a machine's workers names for the shard.
fn named_by(run: &Run, machine: usize) -> Vec<NodeId> {
    let named =
        |(worker, now): (&Worker, _)| worker.topology(now).unwrap().leaders[usize::from(SHARD.0)];
    workers(run, machine).map(named).collect()
}

fn is_cut_off(run: &Run, machine: usize) -> bool {
    workers(run, machine).any(|(worker, _)| worker.is_cut_off())
}

/// Sends the machine some writes for the shard, whatever comes of them.
fn send_writes(run: &mut Run, machine: usize) {
    for _ in 0..4 {
        let steps = vec![set(&run.unused_key(SHARD), None, "1".into())];
        run.call(machine, Request::Write { steps: steps.into(), idempotency_key: None }).unwrap();
    }
}

#[test]
fn a_leader_that_is_cut_off_sends_its_clients_away_and_idle_nodes_name_its_successor() {
    let mut run = cluster(5);
    run.pass(seconds(20)).unwrap();
    let leader = run.cluster.leaders()[&SHARD].0;
    let node = run.cluster.machines[leader].node;
    assert!((0..5).all(|machine| named_by(&run, machine) == [node; 2]));
    send_writes(&mut run, leader);
    assert!(!is_cut_off(&run, leader));

    let others = (0..5).filter(|&other| other != leader);
    run.cluster.network.cuts.extend(others.clone().flat_map(|it| [(it, leader), (leader, it)]));
    send_writes(&mut run, leader);
    run.pass(seconds(3)).unwrap();
    assert!(is_cut_off(&run, leader));
    assert!(named_by(&run, leader).iter().any(|&named| named != node));
    let successor = run.cluster.machines[run.cluster.leaders()[&SHARD].0].node;
    for other in others {
        assert_eq!(named_by(&run, other), [successor; 2]);
    }
}

#[test]
fn no_node_of_a_healthy_cluster_sends_its_clients_away() {
    let mut run = cluster(5);
    run.pass(seconds(20)).unwrap();
    for machine in 0..5 {
        send_writes(&mut run, machine);
        run.pass(seconds(1) / 2).unwrap();
        assert!(!is_cut_off(&run, machine), "machine {machine} would close a connection");
    }
}

/// All the shards of which a node has replicas lose their majorities, and clients ask it only for one of those.
#[test]
fn a_node_that_can_reach_any_shard_does_not_send_its_clients_away() {
    let mut run = cluster(9);
    run.pass(seconds(20)).unwrap();
    let map = run.cluster.map.clone().unwrap();
    let groups = || (0..SHARDS).map(GroupId).chain([GroupId::MAP]).map(|it| map.nodes_of(it));
    let choice = |node| {
        let own = groups().filter(|nodes| nodes.contains(&node));
        let lost = Vec::from_iter(own.flatten().filter(|&it| it != node));
        let survives = |nodes: Vec<NodeId>| nodes.iter().filter(|it| lost.contains(it)).count() < 2;
        groups().take(SHARDS.into()).any(survives).then_some((node, lost))
    };
    let (node, lost) = map.nodes_of(SHARD).into_iter().find_map(choice).unwrap();
    let machine = run.cluster.home(node);
    BTreeSet::from_iter(lost).into_iter().for_each(|it| run.cluster.crash(run.cluster.home(it)));
    send_writes(&mut run, machine);
    for _ in 0..120 {
        run.pass(seconds(1) / 4).unwrap();
        assert!(!is_cut_off(&run, machine));
    }
}

#[test]
fn both_nodes_of_a_minority_that_has_no_shard_send_their_clients_away() {
    let mut run = cluster(7);
    run.pass(seconds(20)).unwrap();
    let map = run.cluster.map.clone().unwrap();
    let shares_group = |[a, b]: [usize; 2]| {
        let nodes = [a, b].map(|it| run.cluster.machines[it].node);
        map.groups.keys().any(|&group| nodes.iter().all(|it| map.nodes_of(group).contains(it)))
    };
    let pairs = (0..7).flat_map(|a| (0..a).map(move |b| [a, b]));
    let minority = pairs.into_iter().find(|&pair| !shares_group(pair)).unwrap();
    for other in (0..7).filter(|it| !minority.contains(it)) {
        run.cluster.network.cuts.extend(minority.iter().flat_map(|&it| [(it, other), (other, it)]));
    }
    run.pass(seconds(6)).unwrap();
    assert!((0..7).all(|machine| is_cut_off(&run, machine) == minority.contains(&machine)));
}

/// Nothing asks for the shard once the clients have left, and some workers never had a client.
#[test]
fn a_node_that_is_cut_off_does_not_call_its_clients_back_until_the_cut_ends() {
    for has_clients in [true, false] {
        let mut run = cluster(3);
        run.pass(seconds(20)).unwrap();
        let leader = run.cluster.leaders()[&SHARD].0;
        let node = run.cluster.machines[leader].node;
        let others = (0..3).filter(|&other| other != leader);
        run.cluster.network.cuts.extend(others.flat_map(|it| [(it, leader), (leader, it)]));
        if has_clients {
            send_writes(&mut run, leader);
        }
        run.pass(seconds(if has_clients { 3 } else { 6 })).unwrap();
        for second in 0..30 {
            assert!(!named_by(&run, leader).contains(&node), "{has_clients}, {second} s");
            run.pass(seconds(1)).unwrap();
        }

        assert!(is_cut_off(&run, leader));
        run.cluster.network.cuts.clear();
        // It may be given other shards than it had.
        run.pass(seconds(60)).unwrap();
        let leaders = run.cluster.leaders();
        let leader_of = |shard| run.cluster.machines[leaders[&GroupId(shard)].0].node;
        let leaders = Vec::from_iter((0..SHARDS).map(leader_of));
        assert!(leaders.contains(&node), "it leads again");
        assert!(!is_cut_off(&run, leader));
        for (worker, now) in workers(&run, leader) {
            assert_eq!(worker.topology(now).unwrap().leaders, leaders);
        }
    }
}

#[test]
fn a_shard_s_replicas_do_not_name_its_lost_leader_although_the_planner_is_lost_too() {
    check_names_without_a_planner(true);
}

/// An expected failure: journal/bugs/connections/lost-node-stays-named.md says why.
#[test]
#[should_panic(expected = "names a lost node")]
fn no_node_names_a_lost_leader_of_a_healthy_shard_although_the_planner_is_lost_too() {
    check_names_without_a_planner(false);
}

fn check_names_without_a_planner(only_replicas: bool) {
    let mut run = cluster(6);
    run.pass(seconds(20)).unwrap();
    let (worker, now) = workers(&run, 0).next().unwrap();
    let map = worker.topology(now).unwrap().map;
    let holders = |group| Vec::from_iter(map.groups[&group].replicas().map(|it| it.node()));
    let voters = holders(GroupId::MAP);
    // Three of the map's five voters are lost. One leads the shard, and the others have no part in it.
    let choice = |shard| {
        let replicas = holders(shard);
        let mut bystanders = voters.iter().copied().filter(|voter| !replicas.contains(voter));
        let lost = [replicas[0], bystanders.next()?, bystanders.next()?];
        voters.contains(&replicas[0]).then_some((shard, lost))
    };
    let (shard, lost) = (0..SHARDS).map(GroupId).find_map(choice).unwrap();
    // They lose power, so no connection says that they have gone.
    lost.iter().for_each(|&node| run.cluster.crash(run.cluster.home(node)));
    run.pass(seconds(30)).unwrap();

    let leaders = run.cluster.leaders();
    assert!(leaders.contains_key(&shard) && !leaders.contains_key(&GroupId::MAP));
    for machine in run.cluster.running() {
        if only_replicas && !holders(shard).contains(&run.cluster.machines[machine].node) {
            continue;
        }
        for (worker, now) in workers(&run, machine) {
            let named = worker.topology(now).unwrap().leaders[usize::from(shard.0)];
            assert!(!lost.contains(&named), "machine {machine} names a lost node");
        }
    }
}

/// The map lists a damaged replica until its replacement has a copy, which can take long.
#[test]
fn a_node_whose_replica_is_damaged_does_not_name_the_leader_that_it_last_followed() {
    let mut run = cluster(4);
    run.pass(seconds(20)).unwrap();
    let damaged = run.cluster.leaders()[&SHARD].0;
    let holders = run.cluster.map.as_ref().unwrap().nodes_of(SHARD);
    let spare = (0..4).find(|&it| !holders.contains(&run.cluster.machines[it].node)).unwrap();
    run.cluster.network.blocked.push((spare, Kind::Replication));
    run.cluster.machines[damaged].disk_spoiled = true;
    let damage = DiskEvent::Damaged { group: Some(SHARD), detail: "a bad checksum".into() };
    run.cluster.post_disk_event(damaged, damage);
    run.pass(seconds(5)).unwrap();

    for second in 5..30 {
        let successor = run.cluster.machines[run.cluster.leaders()[&SHARD].0].node;
        assert_eq!(named_by(&run, damaged), [successor; 2], "after {second} s");
        run.pass(seconds(1)).unwrap();
    }
}
