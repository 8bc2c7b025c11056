//! Dead nodes, and empty, old and damaged disks, are made good without an operator.

use tallyport_model::GroupId;
use tallyport_placement::Stop;

use crate::rig::{Rig, seconds, spread};

#[test]
fn a_repair_is_announced_with_its_reason_and_a_quiet_cluster_announces_nothing() {
    use tallyport_model::event::{Event, MoveReason};

    let mut rig = Rig::formed(4);
    rig.events.clear();
    rig.run(seconds(20));
    assert_eq!(rig.events, []);

    let (dead, held) = (rig.nodes[3].disk.id, rig.nodes[3].view.as_ref().unwrap().duties.len());
    rig.kill(3);
    rig.run(seconds(60));
    let is_repair = |event: &&Event| matches!(event, Event::ReplicaMoveBegan { from, reason: MoveReason::NodeDown, .. } if *from == Some(dead));
    let has_ended = |event: &&Event| matches!(event, Event::ReplicaMoveEnded { .. });
    assert_eq!(rig.events.iter().filter(is_repair).count(), held, "{:#?}", rig.events);
    assert!(rig.events.iter().filter(has_ended).count() >= held);
}

#[test]
fn a_short_absence_moves_leaders_but_no_replicas() {
    let mut rig = Rig::formed(5);
    rig.kill(1);
    rig.run(seconds(15));
    rig.start(1);
    rig.await_rest(seconds(30));
    assert!(rig.map().groups.values().all(|group| group.generation == 0));
    assert_eq!(rig.leaders_by_worker(), [2; 10]);
}

#[test]
fn no_healthy_leader_is_moved_just_after_a_failure() {
    for victim in 0..5 {
        let mut rig = Rig::formed(5);
        let leaders =
            |rig: &Rig| (0..20).map(|shard| rig.leader_of(GroupId(shard))).collect::<Vec<_>>();
        let before = leaders(&rig);
        rig.kill(victim);
        rig.run(seconds(9));
        let mut pairs = before.into_iter().zip(leaders(&rig));
        assert!(pairs.all(|(before, after)| before == after || before == Some(victim)));
    }
}

#[test]
fn a_dead_planners_replicas_are_rebuilt_and_it_gets_a_share_when_it_returns() {
    let mut rig = Rig::formed(5);
    let planner = rig.leader_of(GroupId::MAP).unwrap();
    rig.kill(planner);
    rig.run(seconds(19));
    let status = rig.await_rest(seconds(30));
    assert_eq!((status.nodes[planner].replicas, status.tolerates), (0, 1));
    assert!(!rig.voters_of(GroupId::MAP).contains(&planner));

    rig.start(planner);
    let status = rig.await_rest(seconds(90));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (12, 12));
}

#[test]
fn an_empty_disk_takes_over_its_address_without_waiting_for_the_old_one_to_die() {
    // Node 0 has only itself in `--join`.
    for (nodes, wiped) in [(3, 0), (3, 1), (3, 2), (6, 0), (6, 4)] {
        let mut rig = Rig::formed(nodes);
        let before = rig.voters_of(GroupId(0));
        rig.wipe(wiped);
        let status = rig.await_status(seconds(8), |status| status.healthy);
        assert_eq!(status.nodes.len(), nodes);
        assert!(before.iter().all(|node| rig.voters_of(GroupId(0)).contains(node)));
        let duties = &rig.nodes[wiped].view.as_ref().unwrap().duties;
        assert!(duties.iter().all(|duty| duty.founders.is_empty()));
    }
}

#[test]
fn an_old_disk_is_found_out_even_by_a_later_planner() {
    let mut rig = Rig::formed(6);
    let keepers = rig.voters_of(GroupId::MAP);
    let node = (0..6).find(|node| !keepers.contains(node)).unwrap();
    let backup = rig.nodes[node].disk.clone();
    rig.run(seconds(10));
    rig.kill(node);
    rig.restart_with(keepers[0], rig.nodes[keepers[0]].disk.clone());
    rig.run(seconds(2));

    rig.restart_with(node, backup);
    rig.run(seconds(1));
    assert_eq!(rig.nodes[node].stops, [Stop::OldDisk(None)]);
    rig.await_rest(seconds(30));
    assert_eq!(rig.nodes[keepers[0]].stops, []);
}

#[test]
fn a_disk_from_before_init_does_not_found_its_groups_again() {
    let mut rig = Rig::unformed(1, 3);
    let backup = rig.nodes[1].disk.clone();
    rig.form();
    rig.restart_with(1, backup);
    while rig.nodes[1].stops.is_empty() {
        assert!(rig.nodes[1].view.is_none());
        rig.step();
    }
    rig.await_rest(seconds(30));
}

#[test]
fn a_replaced_disk_that_comes_back_late_is_wiped() {
    let mut rig = Rig::formed(3);
    let original = rig.nodes[1].disk.clone();
    rig.wipe(1);
    rig.await_rest(seconds(30));
    rig.restart_with(1, original);
    assert_eq!(rig.await_rest(seconds(30)).nodes.len(), 3);
    assert_eq!(rig.nodes[1].stops, [Stop::OldDisk(None)]);
}

#[test]
fn a_late_report_from_a_lost_disk_does_not_evict_its_successor() {
    let mut rig = Rig::formed(3);
    let planner = rig.leader_of(GroupId::MAP).unwrap();
    let node = (planner + 1) % 3;
    let (lost, late) = (rig.nodes[node].disk.id, rig.intercept_report(node));
    rig.wipe(node);
    let successor = rig.nodes[node].disk.id;
    while !rig.map().members.contains_key(&successor) {
        rig.step();
    }
    rig.kill(node);
    rig.run(seconds(2));
    rig.with_agent(planner, |agent, now| agent.receive(lost, late, now));
    rig.run(seconds(1));
    assert!(rig.map().members.contains_key(&successor));
}

#[test]
fn a_damaged_replica_is_rebuilt_under_a_new_name() {
    let mut rig = Rig::formed(3);
    let (group, id) = (GroupId(4), rig.nodes[2].disk.id);
    let replica = rig.map().groups[&group].replica_on(id).unwrap();
    rig.damage(2, group, replica);
    rig.await_status(seconds(1), |status| !status.healthy);
    rig.await_rest(seconds(20));
    assert_eq!(rig.map().groups[&group].replica_on(id).unwrap().generation(), 1);
}

#[test]
fn damaged_replicas_are_kept_while_no_majority_holds_their_shard_without_them() {
    for victims in [&[0, 1][..], &[1, 2], &[0, 2], &[0, 1, 2]] {
        let (mut rig, group) = (Rig::formed(3), GroupId(4));
        let before = rig.map().groups[&group].clone();
        let replicas = [0, 1, 2].map(|node| before.replica_on(rig.nodes[node].disk.id).unwrap());
        victims.iter().for_each(|&node| rig.damage(node, group, replicas[node]));
        let status = rig.await_status(seconds(3), |status| status.shards.unavailable == 1);
        assert!(victims.iter().all(|&node| status.nodes[node].damaged_replicas == 1));
        rig.run(seconds(10));
        assert!((0..3).all(|node| rig.nodes[node].holds(group, replicas[node])));

        // The fault has passed.
        victims.iter().for_each(|&node| rig.restart_with(node, rig.nodes[node].disk.clone()));
        rig.await_rest(seconds(30));
    }
}

#[test]
fn a_node_finds_the_maps_group_though_all_of_it_moved_while_it_was_away() {
    let mut rig = Rig::formed(9);
    let keepers = rig.voters_of(GroupId::MAP);
    assert!(!keepers.contains(&0) && !keepers.contains(&1));
    rig.kill(1);
    rig.run(seconds(30));
    keepers.iter().for_each(|&keeper| drop(rig.decommission(0, keeper)));
    rig.start(1);
    rig.run(seconds(10));
    assert!(rig.await_rest(seconds(90)).nodes[1].replicas > 0);
}

#[test]
fn crashes_and_lost_messages_in_the_middle_of_moves_cost_only_time() {
    for seed in 0..20 {
        let mut rig = Rig::unformed(seed, 4);
        rig.tuning.dead_after = seconds(4);
        (0..4).for_each(|node| rig.restart_with(node, rig.nodes[node].disk.clone()));
        rig.form();
        rig.loss_percent = 10;
        for round in 0..25 {
            if round % 10 == 0 {
                rig.add();
            }
            let victim = rig.rng.usize(..rig.nodes.len());
            rig.kill(victim);
            let (down, up) = (rig.rng.u64(..8), rig.rng.u64(..4));
            rig.run(seconds(down));
            rig.start(victim);
            rig.run(seconds(up));
        }
        rig.loss_percent = 0;
        let status = rig.await_rest(seconds(120));
        assert!(status.nodes.iter().all(|node| node.up && node.replicas > 0), "seed {seed}");
        assert!(rig.nodes.iter().all(|node| node.stops.is_empty()), "seed {seed}");
    }
}
