//! Five replicas, the zones that lead, and what `status` says of zones.

use tallyport_model::{
    event::{Event, MoveReason},
    placement::{AdminAnswer, AdminRequest, Formed, Message, Setting},
};

use crate::harness::{Harness, seconds, spread};

fn configure(harness: &mut Harness, setting: Setting) -> AdminAnswer {
    harness.insist(1, AdminRequest::Configure(setting))
}

fn voters(harness: &Harness) -> (usize, usize) {
    spread(harness.shards().into_iter().map(|shard| harness.voters_of(shard).len()))
}

fn leaders_by_zone(harness: &mut Harness) -> Vec<usize> {
    harness.await_stable(seconds(200)).zones.iter().map(|zone| zone.leaders).collect()
}

#[test]
fn with_five_replicas_from_init_any_two_nodes_may_be_lost() {
    for nodes in [5, 6, 9, 18] {
        let mut harness = Harness::new(1);
        harness.grow_to(nodes, 3, 2);
        let init = AdminRequest::Init { nodes: nodes as u16, shards: None, replicas: Some(5) };
        assert!(matches!(harness.insist(0, init), AdminAnswer::Formed(Formed { replicas: 5, .. })));
        let status = harness.await_stable(seconds(60));
        assert!(status.tolerates == 2 && status.can_lose_any_zone, "{status:?}");
        assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (20, 20));
        for lost in (0..nodes.min(6)).flat_map(|one| (0..one).map(move |other| [one, other])) {
            lost.into_iter().for_each(|node| harness.kill(node));
            harness.await_status(seconds(3), |it| {
                it.shards.unavailable == 0 && it.map.leader.is_some()
            });
            lost.into_iter().for_each(|node| harness.start(node));
            harness.await_status(seconds(5), |status| status.healthy);
        }
    }
}

#[test]
fn the_number_of_replicas_changes_in_service_and_needs_the_nodes_for_it() {
    let mut harness = Harness::in_zones(4, 3, 2);
    for count in [0, 4, 5, 7] {
        assert!(matches!(
            configure(&mut harness, Setting::Replicas(count)),
            AdminAnswer::Refused(_)
        ));
    }
    harness.grow_to(5, 3, 2);
    harness.run(seconds(2));
    assert_eq!(configure(&mut harness, Setting::Replicas(5)), AdminAnswer::Configured);
    assert!(matches!(harness.decommission(0, 4), AdminAnswer::Refused(_)));
    assert_eq!(harness.await_status(seconds(30), |status| status.healthy).tolerates, 2);

    // The replicas that go are the ones that cannot help.
    harness.kill(3);
    harness.run(seconds(3));
    assert_eq!(configure(&mut harness, Setting::Replicas(3)), AdminAnswer::Configured);
    harness.run(seconds(2));
    assert_eq!((voters(&harness), harness.status().tolerates), ((3, 3), 1));
    harness.start(3);
    assert!(harness.await_stable(seconds(90)).can_lose_any_zone);
}

#[test]
fn nothing_moves_for_balance_while_a_shard_is_short_of_voters() {
    let mut harness = Harness::formed(1);
    harness.groups.values_mut().for_each(|group| group.copy_time = Some(seconds(4)));
    (0..5).for_each(|_| harness.add());
    let end = harness.now + seconds(60);
    while voters(&harness).0 < 3 {
        assert!(harness.now < end);
        harness.step();
    }
    let is_for_balance =
        |it: &Event| matches!(it, Event::ReplicaMoveBegan { reason: MoveReason::Balance, .. });
    assert!(!harness.events.iter().any(is_for_balance));
    let status = harness.await_stable(seconds(200));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (6, 6));
}

#[test]
fn a_late_request_does_not_undo_a_later_change() {
    let mut harness = Harness::formed(5);
    let (cluster, version) = (harness.map().cluster, harness.map().version);
    configure(&mut harness, Setting::Replicas(5));
    configure(&mut harness, Setting::Replicas(3));
    let (late, from) = (
        Message::Configure { cluster, version, setting: Setting::Replicas(5) },
        harness.nodes[1].disk.id,
    );
    (0..5)
        .for_each(|to| harness.with_agent(to, |agent, now| agent.receive(from, late.clone(), now)));
    assert_eq!(harness.await_stable(seconds(90)).replication_factor, 3);
}

#[test]
fn status_says_which_zone_the_cluster_cannot_lose() {
    let mut harness = Harness::in_zones(6, 2, 2);
    let status = harness.status();
    assert!(status.healthy && !status.can_lose_any_zone);
    assert_eq!(status.zones.iter().map(|zone| zone.stops_shards).sum::<usize>(), 24);
    let weakest = status.weakest_zone().unwrap();
    let warning =
        format!("losing zone {} would stop {} of 24 shards", weakest.name, weakest.stops_shards);
    assert_eq!(status.verdict, format!("HEALTHY: all 24 shards serve; {warning}"));
    let zone: Vec<_> =
        (0..6).filter(|&it| harness.nodes[it].identity.zone == weakest.name).collect();
    zone.iter().for_each(|&node| harness.kill(node));
    harness.run(seconds(3));
    assert_eq!(harness.status().shards.unavailable, weakest.stops_shards);

    zone.iter().for_each(|&node| harness.start(node));
    (6..9).for_each(|machine| harness.add_on(machine, "z2", 2));
    let status = harness.await_stable(seconds(200));
    assert_eq!(
        (status.can_lose_any_zone, &*status.verdict),
        (true, "HEALTHY: all 24 shards serve")
    );
    harness.kill(0);
    harness.run(seconds(3));
    let status = harness.status();
    let stopped: Vec<_> = status.zones.iter().map(|zone| zone.stops_shards).collect();
    assert_eq!((status.can_lose_any_zone, stopped), (false, vec![0, 8, 8]));
}

#[test]
fn leaders_stay_in_the_preferred_zones_while_those_are_up() {
    let prefer = |zones: &[&str]| Setting::LeaderZones(zones.iter().map(|&it| it.into()).collect());
    let mut harness = Harness::in_zones(9, 3, 2);
    assert!(matches!(configure(&mut harness, prefer(&["z3"])), AdminAnswer::Refused(_)));
    assert_eq!(configure(&mut harness, prefer(&["Z-2"])), AdminAnswer::Configured);
    assert_eq!(leaders_by_zone(&mut harness), [0, 0, 36]);
    assert_eq!(spread(harness.leaders_by_worker()), (0, 6));

    [2, 5, 8].into_iter().for_each(|node| harness.kill(node));
    harness.await_status(seconds(3), |status| status.shards.unavailable == 0);
    harness.run(seconds(5));
    [2, 5, 8].into_iter().for_each(|node| harness.start(node));
    assert_eq!(leaders_by_zone(&mut harness), [0, 0, 36]);

    configure(&mut harness, prefer(&["z0", "z1"]));
    assert_eq!(leaders_by_zone(&mut harness), [18, 18, 0]);
    configure(&mut harness, prefer(&[]));
    assert_eq!(leaders_by_zone(&mut harness), [12, 12, 12]);
}

#[test]
fn among_many_zones_every_shard_gets_a_replica_in_the_one_that_leads() {
    let mut harness = Harness::in_zones(10, 5, 2);
    configure(&mut harness, Setting::LeaderZones(vec!["z4".into()]));
    assert_eq!(leaders_by_zone(&mut harness), [0, 0, 0, 0, 40]);
    assert!(harness.status().can_lose_any_zone);
}
