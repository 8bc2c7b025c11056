//! A node is ready only when an orchestrator may go on to the next, and waits for nothing else.

use std::time::Duration;

use tallyport_model::{
    GroupId, ReplicaId,
    placement::{AdminAnswer, AdminRequest, Participation, Readiness},
};

use crate::harness::{Harness, seconds};

fn readiness(harness: &mut Harness, node: usize) -> Readiness {
    let ticket = harness.submit(node, AdminRequest::Readiness);
    match harness.answer(ticket) {
        AdminAnswer::Readiness(readiness) => readiness,
        other => Readiness::Behind(format!("{other:?}")),
    }
}

/// Asks as often as it can, and returns the first answer that lets an orchestrator go on.
fn first_ready(harness: &mut Harness, node: usize, limit: Duration) -> Option<Readiness> {
    let end = harness.now + limit;
    while harness.now < end {
        match readiness(harness, node) {
            Readiness::Behind(_) => harness.step(),
            ready => return Some(ready),
        }
    }
    None
}

fn assert_ready_only_once_whole(harness: &mut Harness, node: usize) {
    assert_eq!(first_ready(harness, node, seconds(120)), Some(Readiness::CaughtUp));
    let runs = |voter: &&ReplicaId| {
        harness.nodes.iter().any(|node| node.disk.id == voter.node() && node.agent.is_some())
    };
    for (id, group) in &harness.groups {
        assert_eq!(group.voters.iter().filter(runs).count(), group.voters.len().max(3), "{id:?}");
    }
}

#[test]
fn the_first_nodes_are_ready_once_their_cluster_has_formed_even_if_one_has_died() {
    let mut harness = Harness::unformed(1, 3);
    assert_eq!(first_ready(&mut harness, 0, seconds(2)), None);
    harness.form();
    harness.kill(2);
    assert_eq!(first_ready(&mut harness, 0, seconds(4)), Some(Readiness::CaughtUp));
}

#[test]
fn a_node_on_an_empty_disk_is_ready_only_once_it_holds_all_that_it_had() {
    let mut harness = Harness::formed(3);
    for node in 0..3 {
        harness.wipe(node);
        assert_ready_only_once_whole(&mut harness, node);
    }
}

#[test]
fn a_new_machine_is_ready_only_once_the_replicas_of_the_one_that_it_replaces_are_rebuilt() {
    let mut harness = Harness::unformed(1, 0);
    harness.tuning.dead_timeout = seconds(60);
    (0..9).for_each(|_| harness.add());
    harness.form();
    harness.kill(4);
    harness.add();
    assert_ready_only_once_whole(&mut harness, 9);
}

#[test]
fn an_added_node_is_ready_once_it_has_replicas_or_the_cluster_has_none_for_it() {
    let mut harness = Harness::formed(3);
    harness.add();
    assert_eq!(first_ready(&mut harness, 3, seconds(60)), Some(Readiness::CaughtUp));
    assert!(harness.groups.keys().any(|&group| harness.voters_of(group).contains(&3)));

    let mut harness = Harness::unformed(1, 3);
    harness.run(seconds(1));
    let ticket =
        harness.submit(0, AdminRequest::Init { nodes: 3, shards: Some(1), replicas: None });
    harness.answer(ticket);
    harness.await_stable(seconds(30));
    harness.add();
    assert_eq!(first_ready(&mut harness, 3, seconds(20)), Some(Readiness::CaughtUp));
    assert!(!harness.voters_of(GroupId(0)).contains(&3));
}

#[test]
fn a_node_that_returns_is_not_ready_while_a_replica_lags_or_has_not_been_verified() {
    let mut harness = Harness::formed(3);
    harness.kill(2);
    harness.run(seconds(3));
    let id = harness.nodes[2].disk.id;
    harness.groups.get_mut(&GroupId(5)).unwrap().lagging = Some(id);
    harness.start(2);
    assert_eq!(first_ready(&mut harness, 2, seconds(5)), None);

    harness.groups.get_mut(&GroupId(5)).unwrap().lagging = None;
    harness.nodes[2].standing.0 = Participation::Verifying;
    assert_eq!(first_ready(&mut harness, 2, seconds(5)), None);

    harness.nodes[2].standing.0 = Participation::Normal;
    assert_eq!(first_ready(&mut harness, 2, seconds(1)), Some(Readiness::CaughtUp));
}

#[test]
fn after_a_power_cut_the_nodes_that_return_do_not_wait_for_shards_that_lack_a_majority() {
    let mut harness = Harness::formed(5);
    let lost = harness.voters_of(GroupId(0))[..2].to_vec();
    (0..5).for_each(|node| harness.kill(node));
    let survivors: Vec<_> = (0..5).filter(|node| !lost.contains(node)).collect();
    survivors.iter().for_each(|&node| harness.start(node));
    let found: Vec<_> = survivors
        .iter()
        .map(|&node| first_ready(&mut harness, node, seconds(5)).expect("it is ready"))
        .collect();
    assert!(found.contains(&Readiness::CaughtUpWherePossible), "{found:?}");
}

#[test]
fn a_node_that_returns_to_a_large_cluster_asks_only_a_few_others() {
    let mut harness = Harness::formed(60);
    harness.kill(7);
    harness.start(7);
    assert!(first_ready(&mut harness, 7, seconds(5)).is_some());
    let before = harness.sent[7].0;
    readiness(&mut harness, 7);
    assert!(harness.sent[7].0 - before < 15, "{}", harness.sent[7].0 - before);
}
