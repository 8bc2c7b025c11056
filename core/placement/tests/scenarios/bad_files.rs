//! Damaged, old and copied files are acted on only at the cluster's word.

use tallyport_model::{
    ClusterId, GroupId, NodeId,
    disk::DiskCondition,
    disk::{Cut, Position},
    placement::{AdminAnswer, AdminRequest},
    placement::{Assignment, Message},
    quorum_recovery::{GroupPlan, Rebuild, RecoveryPlan},
};
use tallyport_placement::Stop;

use crate::harness::{Disk, Harness, seconds};

/// Restarts the node on a temporary disk, as if its own did not open. Returns its own.
fn make_unusable(harness: &mut Harness, node: usize, cluster: Option<ClusterId>) -> Disk {
    let (own, mut temporary) = (harness.nodes[node].disk.clone(), harness.empty_disk());
    temporary.condition = DiskCondition::Unusable { node: Some(own.id), cluster };
    harness.restart_with(node, temporary);
    own
}

/// Starts a copy of the node's disk on another machine, under a temporary name.
fn start_elsewhere(harness: &mut Harness, disk: &Disk) -> usize {
    harness.add();
    let (copy, mut disk) = (harness.nodes.len() - 1, disk.clone());
    disk.id = harness.nodes[copy].disk.id;
    harness.restart_with(copy, disk);
    copy
}

#[test]
fn unusable_files_are_given_up_only_when_every_group_has_a_majority_without_them() {
    let mut harness = Harness::formed(3);
    let [_, second] = [1, 2].map(|node| make_unusable(&mut harness, node, None));
    harness.run(seconds(10));
    assert!(harness.nodes.iter().all(|node| node.stops.is_empty()));

    harness.restart_with(2, second);
    harness.run(seconds(5));
    assert_eq!(harness.nodes[1].stops, [Stop::Replaceable(harness.cluster.unwrap())]);
}

#[test]
fn a_decommissioned_node_with_unusable_files_does_not_rejoin_as_a_new_one() {
    let mut harness = Harness::formed(4);
    harness.kill(2);
    assert_eq!(harness.decommission(0, 2), AdminAnswer::Decommissioned);
    make_unusable(&mut harness, 2, None);
    harness.run(seconds(10));
    assert_eq!(harness.nodes[2].stops, []);
}

#[test]
fn another_cluster_has_no_say() {
    let mut harness = Harness::formed(3);
    make_unusable(&mut harness, 1, Some(ClusterId(1)));
    harness.run(seconds(10));
    assert_eq!(harness.nodes[1].stops, []);
}

#[test]
fn two_damaged_nodes_do_not_count_on_each_other() {
    let mut harness = Harness::formed(3);
    for node in [1, 2] {
        let mut disk = harness.nodes[node].disk.clone();
        disk.condition = DiskCondition::Damaged;
        harness.restart_with(node, disk);
    }
    harness.run(seconds(10));
    let status = harness.await_status(seconds(2), |status| status.shards.unavailable == 0);
    assert!(!status.healthy && status.verdict.contains("2 of 3 disks damaged"));
    assert!(harness.nodes.iter().all(|node| node.stops.is_empty()));

    let mut mended = harness.nodes[2].disk.clone();
    mended.condition = DiskCondition::Sound;
    harness.restart_with(2, mended);
    harness.run(seconds(5));
    assert_eq!(harness.nodes[1].stops, [Stop::Replaceable(harness.cluster.unwrap())]);
}

/// Has the planner record that shard 0 is rebuilt from its leader, and returns the cut.
fn rebuild_first_shard(harness: &mut Harness) -> Cut {
    let (map, group) = (harness.map(), GroupId(0));
    let Assignment { target, generation, .. } = &*map.groups[&group];
    let source = *target
        .iter()
        .find(|it| Some(it.node()) == harness.leader_of(group).map(|it| harness.nodes[it].disk.id))
        .unwrap();
    let cut =
        Cut { term: Rebuild::term(generation + 1, 0, true), last: Position { term: 1, index: 10 } };
    let planned = GroupPlan {
        generations: (*generation, generation + 1),
        rebuild: Some(Rebuild { source, term: cut.term, commits: Vec::new(), evidence: 0 }),
        is_source_diverged: false,
        last: cut.last,
        kept: target.clone(),
    };
    let groups = [(group, planned)].into();
    let plan = RecoveryPlan {
        cluster: map.cluster,
        version: map.version,
        lost: Vec::new(),
        groups,
        users: None,
    };
    let (planner, from) = (harness.leader_of(GroupId::MAP).unwrap(), source.node());
    harness
        .with_agent(planner, |agent, now| agent.receive(from, Message::Recover(plan.into()), now));
    cut
}

fn end_of_shards(harness: &Harness) -> (GroupId, Vec<Cut>) {
    let last = harness.groups.keys().filter(|&&group| group != GroupId::MAP).max().unwrap();
    (GroupId(last.0 + 1), vec![Cut::NO_SHARD])
}

#[test]
fn files_in_quarantine_are_judged_by_a_cut_that_the_map_has_yet_to_show() {
    let (mut harness, group) = (Harness::formed(3), GroupId(0));
    harness.is_map_held = true;
    let cut = rebuild_first_shard(&mut harness);
    harness.groups.get_mut(&group).unwrap().term = cut.term;
    let holder = (0..3).find(|&it| Some(it) != harness.leader_of(GroupId::MAP)).unwrap();
    let mut disk = harness.nodes[holder].disk.clone();
    disk.quarantined = vec![harness.cluster.unwrap()];
    harness.restart_with(holder, disk);
    harness.run(seconds(10));
    harness.is_map_held = false;
    harness.run(seconds(10));
    assert_eq!(
        harness.nodes[holder].disk.judged_by,
        [(group, vec![cut]), end_of_shards(&harness)].into()
    );
}

#[test]
fn files_in_quarantine_are_compared_with_each_cut_while_the_cluster_is_still_degraded() {
    let (mut harness, group) = (Harness::formed(3), GroupId(0));
    let mut disk = harness.nodes[1].disk.clone();
    disk.quarantined = vec![harness.cluster.unwrap()];
    harness.kill(2);
    harness.restart_with(1, disk);
    harness.run(seconds(10));
    let cut = rebuild_first_shard(&mut harness);
    harness.run(seconds(20));
    assert_eq!(
        harness.comparisons,
        [[].into(), [(group, vec![cut]), end_of_shards(&harness)].into()]
    );
    assert_eq!(harness.nodes[1].disk.quarantined.len(), 1, "none is deleted yet");
}

#[test]
fn files_in_quarantine_stay_until_every_group_is_whole_or_the_disk_is_full() {
    for is_full in [false, true] {
        let mut harness = Harness::formed(3);
        let (mut disk, other) = (harness.nodes[1].disk.clone(), ClusterId(1));
        disk.quarantined = vec![harness.cluster.unwrap(), other];
        harness.kill(2);
        harness.restart_with(1, disk);
        harness.run(seconds(10));
        assert_eq!(harness.nodes[1].disk.quarantined.len(), 2);

        harness.start(2);
        harness.with_agent(1, |agent, _| agent.set_disk_full(is_full));
        harness.run(seconds(10));
        assert_eq!(harness.nodes[1].disk.quarantined, [other]);
    }
}

#[test]
fn a_copy_may_take_a_nodes_name_only_if_that_node_is_not_running() {
    let mut harness = Harness::formed(3);
    let disk = harness.nodes[2].disk.clone();
    let copy = start_elsewhere(&mut harness, &disk);
    harness.run(seconds(5));
    assert_eq!(harness.nodes[copy].stops, [Stop::Duplicate]);

    harness.kill(2);
    harness.start(copy);
    let moved = start_elsewhere(&mut harness, &disk);
    harness.run(seconds(5));
    assert_eq!(harness.nodes[copy].stops, [Stop::Duplicate, Stop::Duplicate]);
    assert_eq!(harness.nodes[moved].stops, [Stop::Relocated]);
}

#[test]
fn a_copy_whose_join_names_no_member_runs_nothing() {
    let mut harness = Harness::formed(3);
    let disk = harness.nodes[2].disk.clone();
    harness.kill(2);
    let copy = start_elsewhere(&mut harness, &disk);
    harness.kill(copy);
    harness.nodes[copy].identity.join = vec![harness.nodes[copy].identity.peer.clone()];
    harness.start(copy);
    let sent = harness.sent[copy];
    harness.run(seconds(20));
    assert!(harness.nodes[copy].view.is_none() && harness.nodes[copy].stops.is_empty());
    assert_eq!(harness.sent[copy], sent);
}

#[test]
fn a_damaged_newcomer_is_kept_if_it_may_have_become_a_voter_that_the_majority_needs() {
    let mut harness = Harness::formed(4);
    let holds = |harness: &Harness, group, node| harness.voters_of(group).contains(&node);
    let leaver = (0..4).find(|&node| !holds(&harness, GroupId::MAP, node)).unwrap();
    let group = (0..).map(GroupId).find(|&group| holds(&harness, group, leaver)).unwrap();
    let (old, node) =
        (harness.groups[&group].voters.clone(), harness.nodes[leaver].identity.client.clone());
    harness.submit(leaver, AdminRequest::Decommission { node });
    while harness.groups[&group].voters == old {
        let is_due =
            harness.groups[&group].learners.values().any(|&at| at <= harness.now + seconds(1) / 10);
        harness.loss_percent = if is_due { 100 } else { 0 };
        harness.step();
    }
    // The report of the promotion is lost, and two of the three voters fail.
    harness.run(seconds(1) / 10);
    harness.loss_percent = 0;
    let newcomer = *harness.groups[&group].voters.iter().find(|it| !old.contains(it)).unwrap();
    let home = (0..4).find(|&node| harness.nodes[node].disk.id == newcomer.node()).unwrap();
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let other = harness.voters_of(group).into_iter().find(|&node| node != home && node != planner);
    harness.damage(home, group, newcomer);
    harness.kill(other.unwrap());
    harness.run(seconds(3));
    assert!(harness.map().groups[&group].target.contains(&newcomer));
}

#[test]
fn a_node_that_leads_groups_from_an_old_disk_can_be_decommissioned() {
    let mut harness = Harness::formed(6);
    let local_map_stores = harness.voters_of(GroupId::MAP);
    let node = (0..6).find(|node| !local_map_stores.contains(node)).unwrap();
    let mut backup = harness.nodes[node].disk.clone();
    harness.run(seconds(10));
    // While a node that shares its shards is down, the old files cannot be set aside.
    let mut groups = (0..12).map(|shard| harness.voters_of(GroupId(shard)));
    let voters = groups.find(|voters| voters.contains(&node)).unwrap();
    let other = voters.into_iter().find(|&it| it != node && it != local_map_stores[0]).unwrap();
    harness.kill(other);
    backup.condition = DiskCondition::Damaged;
    harness.restart_with(node, backup);
    harness.run(seconds(4));
    let name = harness.nodes[node].identity.client.clone();
    let ticket = harness.submit(local_map_stores[0], AdminRequest::Decommission { node: name });
    harness.answer(ticket);
    harness.run(seconds(2));
    harness.start(other);
    assert_eq!(harness.decommission(local_map_stores[0], node), AdminAnswer::Decommissioned);
}

#[test]
fn a_newcomer_to_a_cluster_of_one_that_is_damaged_while_it_is_being_filled_starts_again() {
    for is_unusable in [true, false] {
        let mut harness = Harness::formed(1);
        // Every other group's copy is complete long before this one's.
        harness.groups.get_mut(&GroupId(3)).unwrap().copy_time = Some(seconds(10));
        harness.add();
        harness.run(seconds(5));
        if is_unusable {
            make_unusable(&mut harness, 1, None);
        } else {
            let mut disk = harness.nodes[1].disk.clone();
            disk.condition = DiskCondition::Damaged;
            harness.restart_with(1, disk);
        }
        harness.run(seconds(20));
        assert_eq!(harness.nodes[1].stops, [Stop::Replaceable(harness.cluster.unwrap())]);

        harness.wipe(1);
        let status = harness.await_stable(seconds(60));
        assert_eq!(status.nodes.iter().map(|node| node.replicas).collect::<Vec<_>>(), [12, 12]);
    }
}

#[test]
fn a_cluster_that_moves_as_a_whole_takes_one_new_id_though_a_node_has_an_old_map() {
    let mut harness = Harness::formed(3);
    harness.kill(2);
    // The ID is derived from the member with the lowest name, which node 2 has not heard of.
    harness.add();
    let lowest = harness.empty_disk();
    harness.restart_with(3, Disk::named(NodeId(1), lowest));
    harness.run(seconds(15));
    (0..4).for_each(|node| harness.kill(node));

    let disks: Vec<_> = harness.nodes.iter().map(|node| node.disk.clone()).collect();
    let moved: Vec<_> = disks.iter().map(|disk| start_elsewhere(&mut harness, disk)).collect();
    let join: Vec<_> =
        moved.iter().map(|&node| harness.nodes[node].identity.peer.clone()).collect();
    for &node in &moved {
        harness.nodes[node].identity.join.clone_from(&join);
        harness.restart_with(node, harness.nodes[node].disk.clone());
    }
    // The rig checks that every node is in the same cluster as the first to start.
    let former = harness.cluster.take();
    let end = harness.now + seconds(10);
    while harness.now < end {
        harness.step();
        for (&node, disk) in moved.iter().zip(&disks) {
            if harness.nodes[node].stops.pop() == Some(Stop::Relocated) {
                harness.restart_with(node, Disk::named(disk.id, harness.nodes[node].disk.clone()));
            }
        }
    }
    assert_eq!(harness.await_stable(seconds(30)).nodes.iter().filter(|node| node.up).count(), 4);
    assert_ne!(harness.cluster, former);
}

#[test]
fn two_damaged_nodes_of_three_are_replaced_by_adding_nodes_and_decommissioning_them() {
    let mut harness = Harness::formed(3);
    for node in [1, 2] {
        let mut disk = harness.nodes[node].disk.clone();
        disk.condition = DiskCondition::Damaged;
        harness.restart_with(node, disk);
    }
    (0..2).for_each(|_| harness.add());
    harness.run(seconds(1));
    for node in [1, 2] {
        assert_eq!(harness.decommission(0, node), AdminAnswer::Decommissioned);
    }
    let status = harness.await_stable(seconds(30));
    assert_eq!((status.nodes.len(), status.tolerates), (3, 1));
}
