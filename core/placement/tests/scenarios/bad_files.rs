//! Damaged, old and copied files are acted on only at the cluster's word.

use tallyport_model::{
    ClusterId, GroupId, NodeId,
    disk::DiskCondition,
    placement::{AdminAnswer, AdminRequest},
};
use tallyport_placement::Stop;

use crate::rig::{Disk, Rig, seconds};

/// Restarts the node on a temporary disk, as if its own did not open. Returns its own.
fn make_unusable(rig: &mut Rig, node: usize, cluster: Option<ClusterId>) -> Disk {
    let (own, mut temporary) = (rig.nodes[node].disk.clone(), rig.empty_disk());
    temporary.condition = DiskCondition::Unusable { node: Some(own.id), cluster };
    rig.restart_with(node, temporary);
    own
}

/// Starts a copy of the node's disk on another machine, under a temporary name.
fn start_elsewhere(rig: &mut Rig, disk: &Disk) -> usize {
    rig.add();
    let (copy, mut disk) = (rig.nodes.len() - 1, disk.clone());
    disk.id = rig.nodes[copy].disk.id;
    rig.restart_with(copy, disk);
    copy
}

#[test]
fn unusable_files_are_given_up_only_when_every_group_has_a_majority_without_them() {
    let mut rig = Rig::formed(3);
    let [_, second] = [1, 2].map(|node| make_unusable(&mut rig, node, None));
    rig.run(seconds(10));
    assert!(rig.nodes.iter().all(|node| node.stops.is_empty()));

    rig.restart_with(2, second);
    rig.run(seconds(5));
    assert_eq!(rig.nodes[1].stops, [Stop::Replaceable(rig.cluster.unwrap())]);
}

#[test]
fn a_decommissioned_node_with_unusable_files_does_not_rejoin_as_a_new_one() {
    let mut rig = Rig::formed(4);
    rig.kill(2);
    assert_eq!(rig.decommission(0, 2), AdminAnswer::Decommissioned);
    make_unusable(&mut rig, 2, None);
    rig.run(seconds(10));
    assert_eq!(rig.nodes[2].stops, []);
}

#[test]
fn another_cluster_has_no_say() {
    let mut rig = Rig::formed(3);
    make_unusable(&mut rig, 1, Some(ClusterId(1)));
    rig.run(seconds(10));
    assert_eq!(rig.nodes[1].stops, []);
}

#[test]
fn two_damaged_nodes_do_not_count_on_each_other() {
    let mut rig = Rig::formed(3);
    for node in [1, 2] {
        let mut disk = rig.nodes[node].disk.clone();
        disk.condition = DiskCondition::Damaged;
        rig.restart_with(node, disk);
    }
    rig.run(seconds(10));
    let status = rig.await_status(seconds(2), |status| status.shards.unavailable == 0);
    assert!(!status.healthy && status.verdict.contains("2 of 3 disks damaged"));
    assert!(rig.nodes.iter().all(|node| node.stops.is_empty()));

    let mut mended = rig.nodes[2].disk.clone();
    mended.condition = DiskCondition::Sound;
    rig.restart_with(2, mended);
    rig.run(seconds(5));
    assert_eq!(rig.nodes[1].stops, [Stop::Replaceable(rig.cluster.unwrap())]);
}

#[test]
fn files_in_quarantine_stay_until_every_group_is_whole_or_the_disk_is_full() {
    for is_full in [false, true] {
        let mut rig = Rig::formed(3);
        let (mut disk, other) = (rig.nodes[1].disk.clone(), ClusterId(1));
        disk.quarantined = vec![rig.cluster.unwrap(), other];
        rig.kill(2);
        rig.restart_with(1, disk);
        rig.run(seconds(10));
        assert_eq!(rig.nodes[1].disk.quarantined.len(), 2);

        rig.start(2);
        rig.with_agent(1, |agent, _| agent.set_disk_full(is_full));
        rig.run(seconds(10));
        assert_eq!(rig.nodes[1].disk.quarantined, [other]);
    }
}

#[test]
fn a_copy_may_take_a_nodes_name_only_if_that_node_is_not_running() {
    let mut rig = Rig::formed(3);
    let disk = rig.nodes[2].disk.clone();
    let copy = start_elsewhere(&mut rig, &disk);
    rig.run(seconds(5));
    assert_eq!(rig.nodes[copy].stops, [Stop::Duplicate]);

    rig.kill(2);
    rig.start(copy);
    let moved = start_elsewhere(&mut rig, &disk);
    rig.run(seconds(5));
    assert_eq!(rig.nodes[copy].stops, [Stop::Duplicate, Stop::Duplicate]);
    assert_eq!(rig.nodes[moved].stops, [Stop::Relocated]);
}

#[test]
fn a_copy_whose_join_names_no_member_runs_nothing() {
    let mut rig = Rig::formed(3);
    let disk = rig.nodes[2].disk.clone();
    rig.kill(2);
    let copy = start_elsewhere(&mut rig, &disk);
    rig.kill(copy);
    rig.nodes[copy].identity.join = vec![rig.nodes[copy].identity.peer.clone()];
    rig.start(copy);
    let sent = rig.sent[copy];
    rig.run(seconds(20));
    assert!(rig.nodes[copy].view.is_none() && rig.nodes[copy].stops.is_empty());
    assert_eq!(rig.sent[copy], sent);
}

#[test]
fn a_damaged_newcomer_is_kept_if_it_may_have_become_a_voter_that_the_majority_needs() {
    let mut rig = Rig::formed(4);
    let holds = |rig: &Rig, group, node| rig.voters_of(group).contains(&node);
    let leaver = (0..4).find(|&node| !holds(&rig, GroupId::MAP, node)).unwrap();
    let group = (0..).map(GroupId).find(|&group| holds(&rig, group, leaver)).unwrap();
    let (old, node) =
        (rig.groups[&group].voters.clone(), rig.nodes[leaver].identity.client.clone());
    rig.submit(leaver, AdminRequest::Decommission { node });
    while rig.groups[&group].voters == old {
        let is_due =
            rig.groups[&group].learners.values().any(|&at| at <= rig.now + seconds(1) / 10);
        rig.loss_percent = if is_due { 100 } else { 0 };
        rig.step();
    }
    // The report of the promotion is lost, and two of the three voters fail.
    rig.run(seconds(1) / 10);
    rig.loss_percent = 0;
    let newcomer = *rig.groups[&group].voters.iter().find(|it| !old.contains(it)).unwrap();
    let home = (0..4).find(|&node| rig.nodes[node].disk.id == newcomer.node()).unwrap();
    let planner = rig.leader_of(GroupId::MAP).unwrap();
    let other = rig.voters_of(group).into_iter().find(|&node| node != home && node != planner);
    rig.damage(home, group, newcomer);
    rig.kill(other.unwrap());
    rig.run(seconds(3));
    assert!(rig.map().groups[&group].target.contains(&newcomer));
}

#[test]
fn a_node_that_leads_groups_from_an_old_disk_can_be_decommissioned() {
    let mut rig = Rig::formed(6);
    let keepers = rig.voters_of(GroupId::MAP);
    let node = (0..6).find(|node| !keepers.contains(node)).unwrap();
    let mut backup = rig.nodes[node].disk.clone();
    rig.run(seconds(10));
    // While a node that shares its shards is down, the old files cannot be set aside.
    let mut groups = (0..12).map(|shard| rig.voters_of(GroupId(shard)));
    let voters = groups.find(|voters| voters.contains(&node)).unwrap();
    let other = voters.into_iter().find(|&it| it != node && it != keepers[0]).unwrap();
    rig.kill(other);
    backup.condition = DiskCondition::Damaged;
    rig.restart_with(node, backup);
    rig.run(seconds(4));
    let name = rig.nodes[node].identity.client.clone();
    let ticket = rig.submit(keepers[0], AdminRequest::Decommission { node: name });
    rig.answer(ticket);
    rig.run(seconds(2));
    rig.start(other);
    assert_eq!(rig.decommission(keepers[0], node), AdminAnswer::Decommissioned);
}

#[test]
fn a_newcomer_to_a_cluster_of_one_that_is_damaged_while_it_is_being_filled_starts_again() {
    for is_unusable in [true, false] {
        let mut rig = Rig::formed(1);
        // Every other group's copy is complete long before this one's.
        rig.groups.get_mut(&GroupId(3)).unwrap().copy_time = Some(seconds(10));
        rig.add();
        rig.run(seconds(5));
        if is_unusable {
            make_unusable(&mut rig, 1, None);
        } else {
            let mut disk = rig.nodes[1].disk.clone();
            disk.condition = DiskCondition::Damaged;
            rig.restart_with(1, disk);
        }
        rig.run(seconds(20));
        assert_eq!(rig.nodes[1].stops, [Stop::Replaceable(rig.cluster.unwrap())]);

        rig.wipe(1);
        let status = rig.await_rest(seconds(60));
        assert_eq!(status.nodes.iter().map(|node| node.replicas).collect::<Vec<_>>(), [12, 12]);
    }
}

#[test]
fn a_cluster_that_moves_as_a_whole_takes_one_new_id_though_a_node_has_an_old_map() {
    let mut rig = Rig::formed(3);
    rig.kill(2);
    // The ID is derived from the member with the lowest name, which node 2 has not heard of.
    rig.add();
    let lowest = rig.empty_disk();
    rig.restart_with(3, Disk::named(NodeId(1), lowest));
    rig.run(seconds(15));
    (0..4).for_each(|node| rig.kill(node));

    let disks: Vec<_> = rig.nodes.iter().map(|node| node.disk.clone()).collect();
    let moved: Vec<_> = disks.iter().map(|disk| start_elsewhere(&mut rig, disk)).collect();
    let join: Vec<_> = moved.iter().map(|&node| rig.nodes[node].identity.peer.clone()).collect();
    for &node in &moved {
        rig.nodes[node].identity.join.clone_from(&join);
        rig.restart_with(node, rig.nodes[node].disk.clone());
    }
    // The rig checks that every node is in the same cluster as the first to start.
    let former = rig.cluster.take();
    let end = rig.now + seconds(10);
    while rig.now < end {
        rig.step();
        for (&node, disk) in moved.iter().zip(&disks) {
            if rig.nodes[node].stops.pop() == Some(Stop::Relocated) {
                rig.restart_with(node, Disk::named(disk.id, rig.nodes[node].disk.clone()));
            }
        }
    }
    assert_eq!(rig.await_rest(seconds(30)).nodes.iter().filter(|node| node.up).count(), 4);
    assert_ne!(rig.cluster, former);
}

#[test]
fn two_damaged_nodes_of_three_are_replaced_by_adding_nodes_and_decommissioning_them() {
    let mut rig = Rig::formed(3);
    for node in [1, 2] {
        let mut disk = rig.nodes[node].disk.clone();
        disk.condition = DiskCondition::Damaged;
        rig.restart_with(node, disk);
    }
    (0..2).for_each(|_| rig.add());
    rig.run(seconds(1));
    for node in [1, 2] {
        assert_eq!(rig.decommission(0, node), AdminAnswer::Decommissioned);
    }
    let status = rig.await_rest(seconds(30));
    assert_eq!((status.nodes.len(), status.tolerates), (3, 1));
}
