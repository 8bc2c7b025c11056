//! `can-stop`, and maintenance mode.

use tallyport_model::{
    GroupId,
    placement::{
        AdminAnswer, AdminRequest, DiskDoubt, NodeSelector, Participation, Setting, StallCause,
    },
};

use crate::harness::{Harness, seconds};

fn named(harness: &Harness, nodes: &[usize]) -> AdminRequest {
    let names = nodes.iter().map(|&node| harness.nodes[node].identity.client.clone());
    AdminRequest::CanStop(NodeSelector::Named(names.collect()))
}

fn can_stop(harness: &mut Harness, nodes: &[usize]) -> bool {
    let asked = harness.nodes.iter().position(|node| node.agent.is_some()).unwrap();
    match harness.insist(asked, named(harness, nodes)) {
        AdminAnswer::CanStop => true,
        AdminAnswer::CannotStop(_) => false,
        other => panic!("{other:?}"),
    }
}

fn configure(harness: &mut Harness, setting: Setting) {
    assert_eq!(harness.insist(0, AdminRequest::Configure(setting)), AdminAnswer::Configured);
}

fn at_rest(nodes: usize) -> Harness {
    let mut harness = Harness::in_zones(nodes, 3, 2);
    harness.await_stable(seconds(60));
    harness
}

#[test]
fn exactly_those_sets_of_nodes_can_stop_that_leave_every_group_a_majority() {
    for replicas in [3, 5] {
        let mut harness = at_rest(7);
        configure(&mut harness, Setting::Replicas(replicas));
        harness.await_stable(seconds(120));
        for set in 1..1 << 7 {
            let nodes: Vec<_> = (0..7).filter(|node| set >> node & 1 == 1).collect();
            let is_safe = harness.groups.keys().all(|&group| {
                let voters = harness.voters_of(group);
                2 * voters.iter().filter(|it| nodes.contains(it)).count() < voters.len()
            });
            assert_eq!(can_stop(&mut harness, &nodes), is_safe, "{nodes:?} of {replicas}");
        }
    }
}

#[test]
fn a_zone_can_stop_unless_a_node_of_another_is_down_and_unknown_names_are_refused() {
    let mut harness = at_rest(9);
    let zone = |name: &str| AdminRequest::CanStop(NodeSelector::Zone(name.into()));
    let [first, second] = [1, 2].map(|node| harness.nodes[node].identity.zone.to_uppercase());
    assert_eq!(harness.insist(0, zone(&first)), AdminAnswer::CanStop);
    harness.kill(2);
    assert!(matches!(harness.insist(0, zone(&first)), AdminAnswer::CannotStop(_)));
    harness.run(seconds(3));
    assert_eq!(harness.insist(0, zone(&second)), AdminAnswer::CanStop);

    let names = vec![harness.nodes[2].identity.client.clone(), "typo:6379".into()];
    for request in [zone("nowhere"), zone(""), AdminRequest::CanStop(NodeSelector::Named(names))] {
        assert!(matches!(harness.insist(0, request), AdminAnswer::Refused(_)));
    }
}

#[test]
fn a_replica_that_lags_or_is_unconfirmed_or_is_stopping_does_not_count() {
    let afflictions: [fn(&mut Harness); 5] = [
        |it| it.groups.get_mut(&GroupId(3)).unwrap().lagging = Some(it.nodes[2].disk.id),
        |it| it.groups.get_mut(&GroupId::MAP).unwrap().lagging = Some(it.nodes[2].disk.id),
        |it| it.nodes[2].standing = (Participation::Verifying, None),
        |it| it.nodes[2].standing = (Participation::Normal, Some(DiskDoubt::Unrecorded)),
        |it| it.with_agent(2, |agent, now| agent.drain(now)),
    ];
    for (number, afflict) in afflictions.into_iter().enumerate() {
        let mut harness = at_rest(3);
        assert!(can_stop(&mut harness, &[1]));
        afflict(&mut harness);
        harness.run(seconds(1));
        assert!(!can_stop(&mut harness, &[1]) && can_stop(&mut harness, &[2]), "{number}");
    }
}

#[test]
fn the_only_relay_for_a_broken_link_cannot_stop() {
    for (nodes, can) in [(3, false), (4, true)] {
        let mut harness = at_rest(nodes);
        let peer = harness.nodes[2].disk.id;
        harness.with_agent(1, |agent, _| agent.set_broken_links(vec![peer]));
        assert_eq!(can_stop(&mut harness, &[0]), can);
        assert!(can_stop(&mut harness, &[1]));
    }
}

#[test]
fn a_move_needs_a_majority_where_it_is_going() {
    let mut harness = at_rest(3);
    harness.groups.values_mut().for_each(|group| group.copy_time = Some(seconds(3600)));
    harness.grow_to(4, 3, 2);
    harness.await_status(seconds(30), |status| status.shards.moving > 0);
    harness.run(seconds(5));
    // The newcomer does not vote yet, and takes replicas from the node that shares its zone.
    assert!(can_stop(&mut harness, &[0, 3]));
    assert!(!can_stop(&mut harness, &[1, 3]));
}

#[test]
fn a_joint_change_needs_a_majority_of_the_old_voters_too() {
    let mut harness = at_rest(3);
    let group = harness.groups.get_mut(&GroupId(0)).unwrap();
    group.outgoing = group.voters[..2].into();
    harness.run(seconds(1));
    let voters = harness.voters_of(GroupId(0));
    assert!(!can_stop(&mut harness, &voters[..1]) && can_stop(&mut harness, &voters[2..]));
}

#[test]
fn no_node_can_stop_while_a_shard_is_stalled() {
    let mut harness = at_rest(3);
    harness.groups.get_mut(&GroupId(0)).unwrap().stall = Some(StallCause::Worker);
    harness.run(seconds(1));
    assert!((0..3).all(|node| !can_stop(&mut harness, &[node])));
}

#[test]
fn no_node_can_stop_while_a_leader_has_yet_to_hear_of_its_target() {
    let mut harness = at_rest(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    configure(&mut harness, Setting::Maintenance(3600));
    harness.grow_to(5, 3, 2);
    harness.run(seconds(5));
    harness.cut_links.push([planner, (planner + 1) % 3]);
    harness.submit(planner, AdminRequest::Configure(Setting::Replicas(5)));
    harness.run(seconds(1) / 3);
    assert!(harness.map().groups.iter().any(|(group, assignment)| {
        harness.groups[group].leading(|_| true).membership.generation < assignment.generation
    }));
    let ticket = harness.submit(3, named(&harness, &[4]));
    assert!(matches!(harness.answer(ticket), AdminAnswer::CannotStop(_)));
    harness.cut_links.clear();
    harness.run(seconds(5));
    assert!(can_stop(&mut harness, &[4]));
}

#[test]
fn a_node_whose_map_is_out_of_date_never_says_yes() {
    let mut harness = at_rest(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let [asked, other] = [1, 2].map(|step| (planner + step) % 3);
    harness.cut_links.push([planner, asked]);
    let request = AdminRequest::Configure(Setting::Maintenance(60));
    assert_eq!(harness.insist(planner, request), AdminAnswer::Configured);
    harness.cut_links.clear();
    let ticket = harness.submit(asked, named(&harness, &[other]));
    assert!(matches!(harness.answer(ticket), AdminAnswer::Waiting(_)));
    assert_eq!(harness.insist(asked, named(&harness, &[other])), AdminAnswer::CanStop);
}

#[test]
fn maintenance_outlives_its_planner_and_moves_nothing_until_it_is_turned_off() {
    let mut harness = at_rest(6);
    configure(&mut harness, Setting::Maintenance(3600));
    let moves = harness.moves();
    harness.kill(harness.leader_of(GroupId::MAP).unwrap());
    harness.grow_to(9, 3, 2);
    harness.run(harness.tuning.dead_timeout * 4);
    let status = harness.status();
    assert!(status.maintenance && !status.healthy && status.verdict.contains("MAINTENANCE"));
    assert_eq!((harness.moves(), status.shards.unavailable), (moves, 0));

    let off = AdminRequest::Configure(Setting::Maintenance(0));
    assert_eq!(harness.insist(8, off), AdminAnswer::Configured);
    harness.await_status(seconds(15), |status| status.healthy && !status.maintenance);
}

#[test]
fn maintenance_ends_by_itself_counting_from_the_last_request() {
    let mut harness = at_rest(6);
    harness.run(seconds(100));
    configure(&mut harness, Setting::Maintenance(60));
    harness.kill(if harness.leader_of(GroupId::MAP) == Some(5) { 4 } else { 5 });
    harness.run(seconds(50));
    configure(&mut harness, Setting::Maintenance(60));
    harness.run(seconds(55));
    assert!(!harness.status().healthy);
    harness.await_status(seconds(25), |status| status.healthy && !status.maintenance);
}

#[test]
fn maintenance_still_refills_an_empty_disk_and_empties_a_decommissioned_node() {
    let mut harness = at_rest(6);
    configure(&mut harness, Setting::Maintenance(3600));
    harness.wipe(4);
    harness.run(seconds(2));
    harness.await_stable(seconds(60));
    harness.kill(5);
    assert_eq!(harness.decommission(0, 5), AdminAnswer::Decommissioned);
    assert!(harness.await_stable(seconds(60)).maintenance);
}
