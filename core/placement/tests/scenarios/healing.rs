//! Dead nodes, and empty, old and damaged disks, are made good without an operator.

use std::{collections::BTreeSet, sync::Arc};

use tallyport_model::{
    GroupId, ReplicaId, Slot,
    disk::DiskCondition,
    placement::{AdminRequest, Message, Participation, ReplicaReport, Role, ShardMap},
};
use tallyport_placement::{Effect, Stop};

use crate::harness::{Harness, seconds, spread};

#[test]
fn a_repair_is_announced_with_its_reason_and_a_quiet_cluster_announces_nothing() {
    use tallyport_model::event::{Event, MoveReason};

    let mut harness = Harness::formed(4);
    harness.events.clear();
    harness.run(seconds(20));
    assert_eq!(harness.events, []);

    let (dead, held) = (
        harness.nodes[3].disk.id,
        harness.nodes[3].view.as_ref().unwrap().replica_assignments.len(),
    );
    harness.kill(3);
    harness.run(seconds(60));
    let is_repair = |event: &&Event| matches!(event, Event::ReplicaMoveBegan { from, reason: MoveReason::NodeDown, .. } if *from == Some(dead));
    let has_ended = |event: &&Event| matches!(event, Event::ReplicaMoveEnded { .. });
    assert_eq!(harness.events.iter().filter(is_repair).count(), held, "{:#?}", harness.events);
    assert!(harness.events.iter().filter(has_ended).count() >= held);
}

#[test]
fn a_short_absence_moves_leaders_but_no_replicas() {
    let mut harness = Harness::formed(5);
    harness.kill(1);
    harness.run(seconds(15));
    harness.start(1);
    harness.await_stable(seconds(30));
    assert!(harness.map().groups.values().all(|group| group.generation == 0));
    assert_eq!(harness.leaders_by_worker(), [2; 10]);
}

#[test]
fn no_healthy_leader_is_moved_just_after_a_failure() {
    for victim in 0..5 {
        let mut harness = Harness::formed(5);
        let leaders = |harness: &Harness| {
            (0..20).map(|shard| harness.leader_of(GroupId(shard))).collect::<Vec<_>>()
        };
        let before = leaders(&harness);
        harness.kill(victim);
        harness.run(seconds(9));
        let mut pairs = before.into_iter().zip(leaders(&harness));
        assert!(pairs.all(|(before, after)| before == after || before == Some(victim)));
    }
}

#[test]
fn a_dead_planners_replicas_are_rebuilt_and_it_gets_a_share_when_it_returns() {
    for nodes in [5, 6] {
        let mut harness = Harness::formed(nodes);
        let planner = harness.leader_of(GroupId::MAP).unwrap();
        harness.kill(planner);
        harness.run(seconds(19));
        let status = harness.await_stable(seconds(30));
        assert_eq!((status.nodes[planner].replicas, status.tolerates), (0, 1));
        // Only a sixth node can take its vote.
        let voters = harness.voters_of(GroupId::MAP);
        assert_eq!((voters.len(), voters.contains(&planner)), (5, nodes == 5));

        harness.start(planner);
        let status = harness.await_stable(seconds(90));
        assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (12, 12));
    }
}

#[test]
fn an_empty_disk_takes_over_its_address_without_waiting_for_the_old_one_to_die() {
    // Node 0 has only itself in `--join`.
    for (nodes, wiped) in [(3, 0), (3, 1), (3, 2), (6, 0), (6, 4)] {
        let mut harness = Harness::formed(nodes);
        let before = harness.voters_of(GroupId(0));
        harness.wipe(wiped);
        let status = harness.await_status(seconds(8), |status| status.healthy);
        assert_eq!(status.nodes.len(), nodes);
        assert!(before.iter().all(|node| harness.voters_of(GroupId(0)).contains(node)));
        let replica_assignments = &harness.nodes[wiped].view.as_ref().unwrap().replica_assignments;
        assert!(
            replica_assignments
                .iter()
                .all(|replica_assignment| replica_assignment.initial_voters.is_empty())
        );
    }
}

#[test]
fn an_old_disk_is_found_out_even_by_a_later_planner() {
    let mut harness = Harness::formed(6);
    let local_map_stores = harness.voters_of(GroupId::MAP);
    let node = (0..6).find(|node| !local_map_stores.contains(node)).unwrap();
    let backup = harness.nodes[node].disk.clone();
    harness.run(seconds(10));
    harness.kill(node);
    harness.restart_with(local_map_stores[0], harness.nodes[local_map_stores[0]].disk.clone());
    harness.run(seconds(2));

    harness.restart_with(node, backup);
    harness.run(seconds(1));
    assert_eq!(harness.nodes[node].stops, [Stop::OldDisk(None)]);
    harness.await_stable(seconds(30));
    assert_eq!(harness.nodes[local_map_stores[0]].stops, []);
}

#[test]
fn an_old_copy_that_runs_beside_its_node_is_told_so_at_its_own_address() {
    let mut harness = Harness::formed(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let node = (planner + 1) % 3;
    let Message::NodeReport(mut old) = harness.intercept_report(node) else { unreachable!() };
    (old.incarnation, old.boot_sync_seq) = (!old.incarnation, 0);
    (old.profile.peer, old.disk_damaged) = ("elsewhere:1".into(), true);
    let is_verdict = |effect: Effect| {
        matches!(effect, Effect::SendToAddress { address, message: Message::OldDisk { .. } }
            if address == old.profile.peer)
    };
    // Only the second report shows that both are running.
    for is_told in [false, true] {
        harness.run(seconds(2));
        harness.with_agent(planner, |agent, now| {
            agent.receive(old.profile.id, Message::NodeReport(old.clone()), now);
            assert_eq!(agent.effects().any(is_verdict), is_told);
        });
    }
}

#[test]
fn an_old_copy_of_the_planners_own_node_is_reported_by_another_and_told_so() {
    let mut harness = Harness::formed(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let other = (planner + 1) % 3;
    let Message::NodeReport(mut old) = harness.intercept_report(other) else { unreachable!() };
    let forwarder = old.profile.id;
    let listed = harness.map().profile(harness.nodes[planner].disk.id).unwrap().clone();
    (old.profile, old.replicas) = (listed.clone(), Vec::new());
    (old.boot_sync_seq, old.disk_damaged) = (0, true);
    let deliver = |harness: &mut Harness, to, from, message| {
        let mut sent = None;
        harness.with_agent(to, |agent, now| {
            agent.receive(from, message, now);
            sent = agent.effects().find_map(|effect| match effect {
                Effect::SendToAddress { address, message } => Some((address, message)),
                _ => None,
            });
        });
        sent
    };
    let from_listed_address = Message::NodeReport(old.clone());
    assert!(deliver(&mut harness, other, listed.id, from_listed_address).is_none());

    old.profile.peer = "elsewhere:1".into();
    let report = || Message::NodeReport(old.clone());
    let third = (planner + 2) % 3;
    assert!(deliver(&mut harness, third, forwarder, report()).is_none(), "it is forwarded once");
    // Only the second report shows that both are running.
    for is_told in [false, true] {
        harness.run(seconds(2));
        let (address, forwarded) = deliver(&mut harness, other, listed.id, report()).unwrap();
        assert_eq!(address, listed.peer);
        let verdict = deliver(&mut harness, planner, forwarder, forwarded);
        let is_verdict = matches!(verdict, Some((address, Message::OldDisk { incarnation }))
            if address == old.profile.peer && incarnation == old.incarnation);
        assert_eq!(is_verdict, is_told);
    }
}

#[test]
fn a_disk_from_before_init_does_not_found_its_groups_again() {
    let mut harness = Harness::unformed(1, 3);
    let backup = harness.nodes[1].disk.clone();
    harness.form();
    harness.restart_with(1, backup);
    while harness.nodes[1].stops.is_empty() {
        assert!(harness.nodes[1].view.is_none());
        harness.step();
    }
    harness.await_stable(seconds(30));
}

#[test]
fn a_replaced_disk_that_comes_back_late_is_wiped() {
    let mut harness = Harness::formed(3);
    let original = harness.nodes[1].disk.clone();
    harness.wipe(1);
    harness.await_stable(seconds(30));
    harness.restart_with(1, original);
    assert_eq!(harness.await_stable(seconds(30)).nodes.len(), 3);
    assert_eq!(harness.nodes[1].stops, [Stop::OldDisk(None)]);
}

#[test]
fn a_late_report_from_a_lost_disk_does_not_evict_its_successor() {
    let mut harness = Harness::formed(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let node = (planner + 1) % 3;
    let (lost, late) = (harness.nodes[node].disk.id, harness.intercept_report(node));
    harness.wipe(node);
    let successor = harness.nodes[node].disk.id;
    while !harness.map().members.contains_key(&successor) {
        harness.step();
    }
    harness.kill(node);
    harness.run(seconds(2));
    harness.with_agent(planner, |agent, now| agent.receive(lost, late, now));
    harness.run(seconds(1));
    assert!(harness.map().members.contains_key(&successor));
}

#[test]
fn a_damaged_replica_is_rebuilt_under_a_new_name() {
    let mut harness = Harness::formed(3);
    let (group, id) = (GroupId(4), harness.nodes[2].disk.id);
    let replica = harness.map().groups[&group].replica_on(id).unwrap();
    harness.damage(2, group, replica);
    harness.await_status(seconds(1), |status| !status.healthy);
    harness.await_stable(seconds(20));
    assert_eq!(harness.map().groups[&group].replica_on(id).unwrap().generation(), 1);
}

#[test]
fn a_node_with_a_damaged_replica_is_not_given_a_second_in_place_of_a_leaving_nodes() {
    for (leaving, damaged) in [(0, 1), (1, 2), (0, 2)] {
        let (mut harness, group) = (Harness::formed(4), GroupId(4));
        let target = harness.map().groups[&group].target.clone();
        let index = |id| harness.nodes.iter().position(|node| node.disk.id == id).unwrap();
        let holders: Vec<_> = target.iter().map(|replica| index(replica.node())).collect();
        let node = harness.nodes[holders[leaving]].identity.client.clone();
        // With the fourth node down, only the damaged replica's node could take the leaving replica.
        harness.kill((0..4).find(|node| !holders.contains(node)).unwrap());
        harness.run(seconds(5));
        harness.submit(holders[damaged], AdminRequest::Decommission { node });
        harness.run(seconds(2));
        harness.damage(holders[damaged], group, target[damaged]);
        let end = harness.now + seconds(10);
        while harness.now < end {
            harness.step();
            let target = &harness.map().groups[&group].target;
            let nodes: BTreeSet<_> = target.iter().map(|replica| replica.node()).collect();
            assert_eq!(nodes.len(), target.len(), "{target:?}");
        }
    }
}

#[test]
fn damaged_replicas_are_kept_while_no_majority_holds_their_shard_without_them() {
    for victims in [&[0, 1][..], &[1, 2], &[0, 2], &[0, 1, 2]] {
        let (mut harness, group) = (Harness::formed(3), GroupId(4));
        let before = harness.map().groups[&group].clone();
        let replicas =
            [0, 1, 2].map(|node| before.replica_on(harness.nodes[node].disk.id).unwrap());
        victims.iter().for_each(|&node| harness.damage(node, group, replicas[node]));
        let status = harness.await_status(seconds(3), |status| status.shards.unavailable == 1);
        assert!(victims.iter().all(|&node| status.nodes[node].damaged_replicas == 1));
        harness.run(seconds(10));
        assert!((0..3).all(|node| harness.nodes[node].holds(group, replicas[node])));

        // The fault has passed.
        victims
            .iter()
            .for_each(|&node| harness.restart_with(node, harness.nodes[node].disk.clone()));
        harness.await_stable(seconds(30));
    }
}

#[test]
fn a_node_finds_the_maps_group_though_all_of_it_moved_while_it_was_away() {
    let mut harness = Harness::formed(12);
    let local_map_stores = harness.voters_of(GroupId::MAP);
    let mut others = (0..12).filter(|node| !local_map_stores.contains(node));
    let (asked, away) = (others.next().unwrap(), others.next().unwrap());
    harness.nodes[away].identity.join = vec![harness.nodes[asked].identity.peer.clone()];
    harness.kill(away);
    harness.run(seconds(30));
    local_map_stores
        .iter()
        .for_each(|&local_map_store| drop(harness.decommission(asked, local_map_store)));
    harness.start(away);
    harness.run(seconds(10));
    let (status, name) = (harness.await_stable(seconds(90)), &harness.nodes[away].identity.client);
    assert!(status.nodes.iter().any(|node| node.addr == *name && node.replicas > 0));
}

#[test]
fn crashes_and_lost_messages_in_the_middle_of_moves_cost_only_time() {
    for seed in 0..20 {
        let mut harness = Harness::unformed(seed, 4);
        harness.tuning.dead_timeout = seconds(4);
        (0..4).for_each(|node| harness.restart_with(node, harness.nodes[node].disk.clone()));
        harness.form();
        harness.loss_percent = 10;
        for round in 0..25 {
            if round % 10 == 0 {
                harness.add();
            }
            let victim = harness.rng.usize(..harness.nodes.len());
            harness.kill(victim);
            let (down, up) = (harness.rng.u64(..8), harness.rng.u64(..4));
            harness.run(seconds(down));
            harness.start(victim);
            harness.run(seconds(up));
        }
        harness.loss_percent = 0;
        let status = harness.await_stable(seconds(120));
        assert!(status.nodes.iter().all(|node| node.up && node.replicas > 0), "seed {seed}");
        assert!(harness.nodes.iter().all(|node| node.stops.is_empty()), "seed {seed}");
    }
}

/// Adds a node whose copies take a minute, and waits until shard 0 has a learner on it.
fn add_a_slow_learner(harness: &mut Harness) -> ReplicaId {
    harness.groups.get_mut(&GroupId(0)).unwrap().copy_time = Some(seconds(60));
    harness.add();
    let (newcomer, end) = (harness.nodes.last().unwrap().disk.id, harness.now + seconds(60));
    loop {
        let mut learners = harness.groups[&GroupId(0)].learners.keys();
        if let Some(&learner) = learners.find(|learner| learner.node() == newcomer) {
            return learner;
        }
        assert!(harness.now < end, "shard 0 is not moved");
        harness.step();
    }
}

#[test]
fn a_leader_with_an_old_map_does_not_carry_out_a_move_that_was_called_off() {
    let (mut harness, group) = (Harness::formed(3), GroupId(0));
    harness.kill(2);
    let newcomer = add_a_slow_learner(&mut harness);
    let old = harness.map().groups[&group].clone();
    harness.start(2);
    harness.kill(3);
    harness.run(seconds(30));
    assert!(!harness.map().groups[&group].replicas().any(|replica| replica == newcomer));

    // The newcomer's node will delete it when it gets that map, so it must never vote.
    let raft = harness.groups.get_mut(&group).unwrap();
    for later in [0, 60, 120] {
        raft.follow(&old, |_| true, harness.now + seconds(later));
    }
    assert!(!raft.voters.contains(&newcomer));
}

#[test]
fn a_node_whose_learner_was_abandoned_can_be_given_another() {
    let mut harness = Harness::formed(3);
    harness.kill(2);
    add_a_slow_learner(&mut harness);
    harness.kill(3);
    add_a_slow_learner(&mut harness);
    harness.kill(4);
    harness.groups.get_mut(&GroupId(0)).unwrap().copy_time = None;
    harness.start(3);
    harness.await_status(seconds(60), |status| status.healthy);
}

#[test]
fn a_node_that_is_damaged_while_it_is_being_filled_again_starts_once_more() {
    for is_unusable in [true, false] {
        let mut harness = Harness::formed(3);
        harness.groups.get_mut(&GroupId(0)).unwrap().copy_time = Some(seconds(60));
        harness.wipe(2);
        harness.run(seconds(8));
        assert!(!harness.groups[&GroupId(0)].learners.is_empty());
        let mut disk = harness.nodes[2].disk.clone();
        disk.condition = DiskCondition::Damaged;
        if is_unusable {
            let node = Some(disk.id);
            disk = harness.empty_disk();
            disk.condition = DiskCondition::Unusable { node, cluster: None };
        }
        harness.restart_with(2, disk);
        harness.run(seconds(30));
        assert_eq!(harness.nodes[2].stops, [Stop::Replaceable(harness.cluster.unwrap())]);

        harness.groups.get_mut(&GroupId(0)).unwrap().copy_time = None;
        harness.wipe(2);
        harness.await_stable(seconds(60));
    }
}

#[test]
fn a_damaged_voter_that_works_again_is_kept_if_its_group_has_come_to_need_it() {
    let (mut harness, group) = (Harness::formed(3), GroupId(4));
    let before = harness.map().groups[&group].clone();
    let leader = harness.leader_of(group).unwrap();
    let [first, second] = [1, 2].map(|step| (leader + step) % 3);
    let [mended, lost] =
        [first, second].map(|node| before.replica_on(harness.nodes[node].disk.id).unwrap());
    harness.damage(first, group, mended);
    while harness.map().groups[&group].leaving.is_empty() {
        harness.step();
    }
    harness.damage(second, group, lost);
    harness.restart_with(first, harness.nodes[first].disk.clone());
    harness.await_stable(seconds(30));
    assert!(harness.groups[&group].voters.contains(&mended));
}

#[test]
fn a_late_report_does_not_drop_a_newcomer_that_its_group_may_yet_promote() {
    let (mut harness, group) = (Harness::formed(3), GroupId(0));
    let leader = harness.leader_of(group).unwrap();
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let away = (0..3).find(|node| ![leader, planner].contains(node)).unwrap();
    let Message::NodeReport(mut late) = harness.intercept_report(leader) else { unreachable!() };
    harness.kill(away);
    let newcomer = add_a_slow_learner(&mut harness);
    harness.kill(3);
    while harness.map().groups[&group].target.contains(&newcomer) {
        harness.step();
    }
    // The report shows the very voters that are wanted again. It is from another process, so the
    // planner cannot tell that it has been overtaken.
    (late.incarnation, late.boot_sync_seq) = (!late.incarnation, u64::MAX);
    harness.with_agent(planner, |agent, now| {
        agent.receive(late.profile.id, Message::NodeReport(late), now);
        assert!(agent.take_batch().is_none());
    });
}

#[test]
fn a_decommissioned_node_with_a_diverged_replica_does_not_say_that_its_files_may_go() {
    let mut harness = Harness::formed(4);
    let (mut map, node) = (ShardMap::clone(&harness.map()), harness.nodes[3].disk.id);
    let (group, replica) = map.replicas_on(node).next().unwrap();
    map.version += 1;
    Arc::make_mut(map.members.get_mut(&node).unwrap()).role = Role::Left;
    let participation = Participation::Diverged;
    let report = ReplicaReport { group, replica, leading: None, participation, doubt: None };
    let now = harness.now;
    let agent = harness.nodes[3].agent.as_mut().unwrap();
    agent.observe(0, vec![report], now);
    agent.receive(node, Message::Map(Arc::new(map)), now);
    let saves = agent.effects().filter_map(|it| match it {
        Effect::Save { save, .. } => Some(save),
        _ => None,
    });
    let save = saves.last().unwrap();
    agent.saved(save, now);
    agent.tick(now + seconds(2));
    assert!(agent.effects().any(|it| matches!(it, Effect::Stop(Stop::Diverged(_)))));
}

#[test]
fn a_node_that_reaches_neither_the_planner_nor_its_join_peers_gets_the_map() {
    let mut harness = Harness::formed(3);
    harness.kill(2);
    (0..3).for_each(|_| harness.add());
    harness.run(seconds(120));
    // Every node joins through the first. The only other that the absent node knows of must not lead.
    harness.kill(0);
    harness.run(seconds(120));
    harness.kill(1);
    harness.run(seconds(10));
    harness.start(1);
    let planner = harness.leader_of(GroupId::MAP).filter(|&it| it > 2).expect("a newcomer leads");
    harness.cut_links = vec![[2, planner]];
    harness.start(2);
    harness.run(seconds(5));
    let map = &harness.nodes[2].view.as_ref().unwrap().map;
    assert_eq!(map.members.len(), harness.map().members.len(), "it has the new members");
}

#[test]
fn a_node_that_reaches_no_replica_of_the_map_that_it_knows_gets_the_map() {
    let mut harness = Harness::formed(9);
    harness.run(seconds(60));
    let holders = harness.map().nodes_of(GroupId::MAP);
    // Every node joins through the first.
    let (cut, others): (Vec<_>, Vec<_>) =
        (0..9).partition(|&it| it == 0 || holders.contains(&harness.nodes[it].disk.id));
    let absent = others[0];
    harness.kill(absent);
    harness.add();
    harness.run(seconds(10));
    harness.cut_links = cut.into_iter().map(|other| [absent, other]).collect();
    // Only one of the others is within its reach.
    harness.cut_links.extend(others[2..].iter().chain([&9]).map(|&other| [absent, other]));
    harness.start(absent);
    harness.run(seconds(15));
    let map = &harness.nodes[absent].view.as_ref().unwrap().map;
    assert_eq!(map.members.len(), 10, "it has the new member");
}

#[test]
fn a_newcomer_whose_disk_hangs_is_given_up_so_that_a_dead_node_can_be_replaced() {
    let mut harness = Harness::formed(6);
    harness.add();
    while harness.nodes[6].view.is_none() {
        harness.step();
    }
    harness.stalled_disk = Some(6);
    harness.run(seconds(10));
    let newcomer = harness.nodes[6].disk.id;
    assert!(harness.map().replicas_on(newcomer).next().is_some());

    harness.kill(1);
    harness.run(seconds(60));
    for shard in harness.shards() {
        let voters = harness.voters_of(shard);
        assert!(voters.len() == 3 && !voters.contains(&1) && !voters.contains(&6), "{voters:?}");
    }
    harness.stalled_disk = None;
    harness.run(seconds(60));
    assert!(harness.shards().into_iter().any(|shard| harness.voters_of(shard).contains(&6)));
}

#[test]
fn a_newcomer_lays_out_its_links_by_a_map_that_its_disk_never_saves() {
    let mut harness = Harness::formed(6);
    harness.add();
    while !harness.map().members.contains_key(&harness.nodes[6].disk.id) {
        harness.step();
    }
    harness.stalled_disk = Some(6);
    harness.run(seconds(30));
    let newcomer = &harness.nodes[6];
    assert!(newcomer.view.is_none(), "it has saved a map");
    assert_eq!(newcomer.addressed.as_ref().map(|map| map.members.len()), Some(7));
    assert_eq!(newcomer.linked.as_ref().map(|map| map.version), Some(harness.map().version));
}

#[test]
fn no_split_begins_on_a_disk_that_is_known_to_hang() {
    let mut harness = Harness::formed(3);
    let shards = harness.map().shards;
    for hang in [true, false] {
        harness.with_agent(2, |agent, _| agent.set_reads_hang(hang));
        harness.run(seconds(60));
        harness.submit(0, AdminRequest::Split(Slot(100)));
        harness.run(seconds(1));
        assert_eq!(harness.map().planned_shards(), shards + u16::from(!hang));
    }
}

#[test]
fn a_node_is_called_slow_for_as_long_as_its_reads_hang() {
    let mut harness = Harness::formed(3);
    for hang in [true, false] {
        harness.with_agent(2, |agent, _| agent.set_reads_hang(hang));
        harness.run(seconds(60));
        let verdict = harness.status().verdict;
        assert_eq!(verdict.contains("is slow"), hang, "{verdict}");
    }
}

#[test]
fn a_node_with_a_learner_finds_that_its_disk_hangs_though_the_map_does_not_change() {
    let mut harness = Harness::formed(3);
    harness.run(seconds(20));
    harness.stalled_disk = Some(2);
    for has_learners in [false, true] {
        harness.with_agent(2, |agent, _| agent.set_has_learners(has_learners));
        harness.run(seconds(21));
        let verdict = harness.status().verdict;
        assert_eq!(verdict.contains("is slow"), has_learners, "{verdict}");
    }
}
