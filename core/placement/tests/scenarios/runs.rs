//! The shard map's record of each node's runs.

use tallyport_model::{
    GroupId,
    last_run::{LastRun, RebootTicket, Seal},
};
use tallyport_placement::{RunStatus, Stop};

use crate::harness::{Disk, Harness, seconds};

/// Nothing is written in it, so that only the record of runs can show a disk to be old.
fn idle(nodes: usize) -> Harness {
    let mut harness = Harness::unformed(1, nodes);
    harness.busy = false;
    harness.form();
    harness
}

fn not_the_planner(harness: &Harness) -> usize {
    usize::from(harness.leader_of(GroupId::MAP) == Some(0)) + 1
}

/// Starts the node on this disk, and returns what the map has made of it a little later.
fn start_on(harness: &mut Harness, node: usize, disk: Disk) -> Option<RunStatus> {
    // An old disk brings back the replicas that it had.
    harness.dropped.clear();
    harness.restart_with(node, disk);
    harness.run(seconds(3));
    harness.nodes[node].run
}

fn restart(harness: &mut Harness, node: usize) -> Option<RunStatus> {
    start_on(harness, node, harness.nodes[node].disk.clone())
}

#[test]
fn a_restart_is_recorded_from_five_nodes_up_and_makes_no_new_version_of_the_map() {
    for (nodes, expected) in [(4, None), (5, Some(RunStatus::Recorded))] {
        let mut harness = idle(nodes);
        let (node, version) = (not_the_planner(&harness), harness.map().version);
        assert_eq!(restart(&mut harness, node), expected);
        assert_eq!((harness.map().version, &harness.nodes[node].stops[..]), (version, &[][..]));
    }
}

#[test]
fn a_disk_from_before_the_latest_run_is_refused_even_by_a_later_planner() {
    let mut harness = idle(5);
    let (node, planner) = (not_the_planner(&harness), harness.leader_of(GroupId::MAP).unwrap());
    let copy = harness.nodes[node].disk.clone();
    restart(&mut harness, node);
    harness.kill(planner);
    harness.run(seconds(3));
    start_on(&mut harness, node, copy);
    assert_eq!(harness.nodes[node].stops, [Stop::OldDisk(None)]);
}

#[test]
fn no_answer_is_given_before_the_maps_group_has_committed_it() {
    let mut harness = idle(5);
    let node = not_the_planner(&harness);
    let copy = harness.nodes[node].disk.clone();
    harness.is_map_held = true;
    assert_eq!(restart(&mut harness, node), Some(RunStatus::Unrecorded));
    assert_eq!(start_on(&mut harness, node, copy), Some(RunStatus::Unrecorded));
    assert_eq!(harness.nodes[node].stops, []);
    harness.is_map_held = false;
    harness.run(seconds(2));
    assert_eq!(harness.nodes[node].stops, [Stop::OldDisk(None)]);
}

#[test]
fn a_node_that_crashes_at_any_point_of_its_swap_is_never_refused() {
    let mut harness = idle(5);
    let node = not_the_planner(&harness);
    for steps in (0..8).cycle().take(200) {
        harness.restart_with(node, harness.nodes[node].disk.clone());
        (0..steps).for_each(|_| harness.step());
    }
    assert_eq!(restart(&mut harness, node), Some(RunStatus::Recorded));
    assert_eq!(harness.nodes[node].stops, []);
}

#[test]
fn nor_is_one_that_restarts_a_hundred_times_out_of_the_maps_reach() {
    let mut harness = idle(5);
    let node = not_the_planner(&harness);
    harness.cut_links = (0..5).map(|other| [node, other]).collect();
    for _ in 0..100 {
        harness.restart_with(node, harness.nodes[node].disk.clone());
        (0..10).for_each(|_| harness.step());
    }
    harness.cut_links.clear();
    assert_eq!(restart(&mut harness, node), Some(RunStatus::Recorded));
}

#[test]
fn runs_are_recorded_once_a_cluster_has_grown_to_five_nodes_and_until_it_has_shrunk() {
    let mut harness = idle(3);
    let small = harness.nodes[1].disk.clone();
    (0..2).for_each(|_| harness.add());
    harness.await_stable(seconds(60));
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 5);
    let leftover = harness.nodes[2].disk.clone();
    assert_eq!(restart(&mut harness, 2), Some(RunStatus::Recorded));
    start_on(&mut harness, 1, small);
    assert_eq!(harness.nodes[1].stops, [Stop::OldDisk(None)]);

    harness.await_stable(seconds(60));
    [3, 4].into_iter().for_each(|node| drop(harness.decommission(0, node)));
    harness.await_stable(seconds(60));
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 3);
    assert_eq!(restart(&mut harness, 2), None);
    start_on(&mut harness, 2, leftover);
    assert_eq!(harness.nodes[2].stops, [Stop::OldDisk(None)]);
}

#[test]
fn four_nodes_do_not_pass_for_five_when_one_has_lost_its_disk() {
    let mut harness = idle(4);
    harness.wipe(not_the_planner(&harness));
    harness.await_stable(seconds(60));
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 3);
}

#[test]
fn the_maps_group_keeps_one_dead_voter_but_gives_up_two_and_takes_them_back() {
    let mut harness = idle(5);
    for (dead, voters) in [(4, 5), (3, 3)] {
        harness.kill(dead);
        harness.run(harness.tuning.dead_timeout);
        harness.await_stable(seconds(60));
        assert_eq!(harness.voters_of(GroupId::MAP).len(), voters);
    }
    harness.start(3);
    harness.start(4);
    harness.run(seconds(5));
    harness.await_stable(seconds(60));
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 5);
}

fn seal(disk: &mut Disk, ticket: Option<RebootTicket>) {
    let seal = Some(Seal { sync_seq: 0, ticket });
    disk.last_run = Some(LastRun { evidence: 7, seal, ..LastRun::default() });
}

#[test]
fn a_seal_counts_only_if_the_map_had_a_record_to_check_the_disk_against() {
    for has_record in [true, false] {
        let mut harness = idle(5);
        let node = not_the_planner(&harness);
        if !has_record {
            harness.forget_runs();
        }
        seal(&mut harness.nodes[node].disk, None);
        let expected = if has_record { RunStatus::Sealed(7) } else { RunStatus::Recorded };
        assert_eq!(restart(&mut harness, node), Some(expected));
    }
}

#[test]
fn a_ticket_is_honoured_once_and_only_while_its_holder_has_kept_running() {
    for has_holder_restarted in [false, true] {
        let mut harness = idle(3);
        harness.kill(0);
        harness.with_agent(1, |agent, now| agent.prepare_reboot(now));
        harness.run(seconds(1));
        let ticket = harness.nodes[1].agent.as_ref().unwrap().ticket();
        assert_eq!(ticket.unwrap().holder, harness.nodes[2].disk.id);
        seal(&mut harness.nodes[1].disk, ticket);
        if has_holder_restarted {
            restart(&mut harness, 2);
        }
        let expected = (!has_holder_restarted).then_some(RunStatus::Redeemed(7));
        assert_eq!(restart(&mut harness, 1), expected);
        assert_eq!(restart(&mut harness, 1), None);
    }
}

#[test]
fn the_maps_group_keeps_a_leaving_voter_if_it_can_no_longer_shrink() {
    let mut harness = idle(5);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let [away @ .., wiped, silent] = [0, 1, 2, 3].map(|it| it + usize::from(it >= planner));
    let lost = harness.nodes[wiped].disk.id;
    away.into_iter().for_each(|node| harness.kill(node));
    harness.run(harness.tuning.dead_timeout - seconds(1));
    let voters = harness.groups[&GroupId::MAP].voters.clone();
    assert_eq!(voters.len(), 5);
    // A joint change that does not end keeps the two listed as leaving, once the planner has dropped them.
    harness.groups.get_mut(&GroupId::MAP).unwrap().outgoing = voters.clone();
    harness.run(seconds(3));
    away.into_iter().for_each(|node| harness.start(node));
    harness.run(seconds(3));
    assert_eq!(harness.map().groups[&GroupId::MAP].leaving.len(), 2);
    let group = harness.groups.get_mut(&GroupId::MAP).unwrap();
    (group.voters, group.outgoing) = (voters, Vec::new());

    harness.kill(silent);
    harness.wipe(wiped);
    harness.run(harness.tuning.dead_timeout / 2);
    let voters = &harness.groups[&GroupId::MAP].voters;
    assert!(voters.iter().all(|voter| voter.node() != lost), "{voters:?}");
}
