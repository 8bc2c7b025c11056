//! The files that a move has left behind, or a clone, are started by mistake.

use std::slice;

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest},
};

use super::{
    cluster, cluster_with,
    trusted_disks::{is_committed, is_present, reboot},
};
use crate::{faults::single::write, rng::seconds, run::Run};

/// Machine 2 moves, and commits a key with 0 while 1 is cut off. Then 0 dies, and the original of 2
/// meets 1. Returns how many of the original's replicas wait for an operator.
fn original_makes_no_majority(has_rebooted: bool, move_node: impl FnOnce(&mut Run)) -> usize {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    run.cluster.crash(2);
    let disk = &run.cluster.machines[2].disk;
    let original = (disk.contents.clone(), disk.last_marks.clone());
    move_node(&mut run);

    run.cut(seconds(60), |from, to| (from == 1) != (to == 1));
    let key = run.unused_key(GroupId(0));
    run.retry_until_final(write(slice::from_ref(&key))).unwrap();
    (0..3).for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(1)).unwrap();
    run.cluster.network.cuts.clear();
    let machine = &mut run.cluster.machines[2];
    ((machine.disk.contents, machine.disk.last_marks), machine.disk_spoiled) = (original, true);
    if has_rebooted {
        machine.disk.last_marks.clear();
    }
    (1..3).for_each(|machine| run.cluster.start(machine));
    run.pass(seconds(20)).unwrap();
    for machine in 1..3 {
        assert_eq!(is_present(&mut run, machine, &key), None);
        assert!(!is_committed(&mut run, machine, &key));
    }
    let answer = run.ask(2, AdminRequest::Status).unwrap();
    let Some(AdminAnswer::Status(status)) = answer else { panic!("{answer:?}") };
    status.nodes.iter().map(|node| node.waiting_replicas).sum()
}

fn move_and_prefer_availability(run: &mut Run) {
    reboot(run, 2);
    run.recover().unwrap();
    run.cluster.setup.tuning.placement.prefer_availability = true;
}

#[test]
fn a_superseded_replica_waits_though_its_operator_prefers_availability() {
    assert!(original_makes_no_majority(false, move_and_prefer_availability) > 0);
}

#[test]
fn so_it_does_if_its_machine_has_rebooted() {
    assert!(original_makes_no_majority(true, move_and_prefer_availability) > 0);
}

#[test]
fn an_original_is_refused_by_a_follower_that_was_away_when_the_moved_disk_was_trusted() {
    for prefers_availability in [false, true] {
        original_makes_no_majority(false, |run| {
            run.cut(seconds(60), |from, to| (from == 1) != (to == 1));
            reboot(run, 2);
            run.pass(seconds(3)).unwrap();
            assert!(run.trust_disk(2).unwrap());
            // The follower comes back when only machine 0 is there to tell it.
            run.cluster.network.cuts.clear();
            run.cut(seconds(60), |from, to| from + to == 3);
            run.pass(seconds(1)).unwrap();
            run.cluster.setup.tuning.placement.prefer_availability = prefers_availability;
        });
    }
}

/// Moves a node to a new address, and later may start the files that it left behind, while the moved node
/// is cut off for a second. Returns whether the moved node keeps its name, and so its files.
fn does_moved_node_stay(original: usize, is_original_started: bool) -> bool {
    const MOVED: usize = 3;
    let mut run = cluster_with(3, |setup| setup.spares = 1);
    run.pass(seconds(5)).unwrap();
    run.cluster.stop_cleanly(original, None);
    let [old, new] = run.cluster.machines.get_disjoint_mut([original, MOVED]).unwrap();
    let node = old.node;
    (new.node, new.disk.contents, new.id) = (node, old.disk.contents.clone(), 1);
    (new.in_service, new.disk_spoiled) = (true, true);
    (old.in_service, old.disk_spoiled) = (false, true);
    run.cluster.start(MOVED);
    run.pass(seconds(20)).unwrap();
    run.commit_on_every_shard().unwrap();
    assert_eq!(run.cluster.machines[MOVED].node, node);
    assert!(run.cluster.leaders().values().any(|(machine, _)| *machine == MOVED));

    run.cut(seconds(1), |from, to| (from == MOVED) != (to == MOVED));
    if is_original_started {
        run.cluster.machines[original].in_service = true;
        run.cluster.start(original);
    }
    run.pass(seconds(30)).unwrap();
    run.commit_on_every_shard().unwrap();
    run.cluster.machines[MOVED].node == node
}

/// An expected failure: journal/bugs/old-disks/original-of-planner.md says why.
#[test]
#[should_panic(expected = "the moved node is taken for the old one")]
fn a_moved_node_keeps_its_files_although_its_original_is_started() {
    for original in 0..3 {
        assert!(does_moved_node_stay(original, false));
        assert!(does_moved_node_stay(original, true), "the moved node is taken for the old one");
    }
}
