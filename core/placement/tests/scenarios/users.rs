//! The table of users rides on the map.

use std::sync::Arc;

use tallyport_model::{
    GroupId, coverage,
    disk::{Fork, Position},
    placement::{AdminAnswer, AdminRequest, LostVersions, Message, ShardMap},
    request::Ticket,
    rows::Row,
    users::{EDITION_GRACE, Users},
};
use tallyport_placement::Effect;

use crate::harness::{Harness, seconds};

fn table(edition: u64, name: &str) -> Arc<Users> {
    Arc::new(Users { edition, by_name: [(name.to_owned(), Arc::default())].into() })
}

fn propose(harness: &mut Harness, node: usize, users: Arc<Users>) {
    harness.submit(node, AdminRequest::ProposeUsers(users));
    harness.run(seconds(2));
}

#[test]
fn only_the_next_edition_is_taken_and_it_outlives_its_planner() {
    let mut harness = Harness::formed(5);
    propose(&mut harness, 4, table(1, "ann"));
    propose(&mut harness, 3, table(1, "rival"));
    propose(&mut harness, 3, table(3, "hasty"));
    assert_eq!(harness.map().users, table(1, "ann"));

    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let survivor = (planner + 1) % 5;
    harness.kill(planner);
    harness.run(seconds(10));
    propose(&mut harness, survivor, table(1, "late"));
    assert_eq!(harness.map().users, table(1, "ann"));
    propose(&mut harness, survivor, table(2, "bob"));

    harness.start(planner);
    harness.add();
    harness.await_stable(seconds(60));
    let held = harness.nodes.iter().map(|node| &node.view.as_ref().unwrap().map.users);
    assert!(held.eq(&vec![table(2, "bob"); 6]));
}

#[test]
fn a_node_that_has_missed_more_changes_than_are_kept_is_sent_the_whole_map() {
    let mut harness = Harness::formed(4);
    let absent = (0..4).find(|node| !harness.voters_of(GroupId::MAP).contains(node)).unwrap_or(3);
    harness.kill(absent);
    harness.run(seconds(5));
    (1..=150).for_each(|edition| propose(&mut harness, (absent + 1) % 4, table(edition, "ann")));
    coverage::take();
    harness.start(absent);
    harness.run(seconds(2));
    assert!(coverage::take().contains_key("placement: a node is too far behind for deltas"));
    assert_eq!(harness.nodes[absent].view.as_ref().unwrap().map.users, table(150, "ann"));
}

fn is_confirmed(harness: &mut Harness, node: usize) -> bool {
    let ticket = harness.submit(node, AdminRequest::ConfirmUsers(seconds(1)));
    harness.answer(ticket) == AdminAnswer::UsersConfirmed
}

#[test]
fn a_change_is_confirmed_once_every_node_has_it_or_every_group_refuses_the_rest() {
    let mut harness = Harness::formed(3);
    propose(&mut harness, 0, table(1, "ann"));
    let began = harness.now;
    assert!(is_confirmed(&mut harness, 0) && harness.now - began < EDITION_GRACE);

    harness.kill(2);
    harness.run(seconds(5));
    let began = harness.now;
    assert!(is_confirmed(&mut harness, 0) && harness.now - began >= EDITION_GRACE);

    harness.kill(1);
    harness.run(seconds(1));
    assert!(!is_confirmed(&mut harness, 0));
}

#[test]
fn new_users_are_enforced_before_they_are_saved_and_confirmed_only_afterwards() {
    let mut harness = Harness::formed(3);
    let (mut map, now) = (ShardMap::clone(&harness.map()), harness.now);
    (map.version, map.users) = (map.version + 1, table(1, "ann"));
    let peer = harness.nodes[1].disk.id;
    let agent = harness.nodes[0].agent.as_mut().unwrap();
    agent.receive(peer, Message::Map(Arc::new(map)), now);
    agent.receive(peer, Message::UsersQuery, now);
    let effects: Vec<_> = agent.effects().collect();
    assert!(effects.iter().any(|it| matches!(it, Effect::Enforce(users) if users.edition == 1)));
    assert!(effects.iter().any(|it| {
        matches!(it, Effect::Send { message: Message::UsersResponse { saved: 0, .. }, .. })
    }));
}

#[test]
fn a_change_is_not_confirmed_while_a_node_that_has_not_heard_may_lead() {
    let mut harness = Harness::formed(3);
    propose(&mut harness, 0, table(1, "ann"));
    let nodes: Vec<_> = harness.nodes.iter().map(|node| node.disk.id).collect();
    let (map, began) = (harness.map().clone(), harness.now);
    let agent = harness.nodes[0].agent.as_mut().unwrap();
    agent.admin(Ticket(1), AdminRequest::ConfirmUsers(seconds(2)), began);
    let mut is_confirmed_with = |leads, now| {
        let response =
            Message::UsersResponse { cluster: map.cluster, enforced: 1, saved: 1, leads };
        agent.receive(nodes[1], response, now);
        agent.effects().any(|it| matches!(it, Effect::Answer { ticket: Ticket(1), .. }))
    };
    assert!(!is_confirmed_with(Vec::new(), began));
    assert!(!is_confirmed_with(Vec::new(), began + seconds(1)));
    assert!(is_confirmed_with(map.groups.keys().copied().collect(), began + seconds(1)));
}

#[test]
fn a_disk_is_not_trusted_under_users_that_any_running_member_knows_to_be_old() {
    let mut harness = Harness::formed(3);
    let is_trusted = |harness: &mut Harness, edition| {
        let request = AdminRequest::UnderUsers(edition, AdminRequest::TrustDisk.into());
        let ticket = harness.submit(2, request);
        matches!(harness.answer(ticket), AdminAnswer::DiskTrusted { .. })
    };
    harness.kill(2);
    harness.run(seconds(5));
    propose(&mut harness, 0, table(1, "ann"));
    harness.kill(0);
    harness.start(2);
    assert!(!is_trusted(&mut harness, 0));
    assert!(is_trusted(&mut harness, 1));

    // The map's group has no majority.
    harness.kill(1);
    assert!(is_trusted(&mut harness, 1));
}

#[test]
fn a_map_that_its_group_has_lost_stops_no_change_and_keeps_no_user() {
    for (lost_changes, later_changes) in [(1, 0), (3, 1), (1, 1), (2, 3), (200, 1)] {
        let mut harness = Harness::formed(3);
        harness.busy = false;
        propose(&mut harness, 0, table(1, "ann"));
        harness.run(seconds(15));
        let (rows, copies) = (harness.map_rows(), [1, 2].map(|it| harness.nodes[it].disk.clone()));
        (0..lost_changes).for_each(|it| propose(&mut harness, 0, table(2 + it, "lost")));

        harness.roll_back_map(rows);
        [1, 2].into_iter().zip(copies).for_each(|(node, copy)| harness.restart_with(node, copy));
        harness.run(seconds(5));
        let edition = harness.map().users.edition;
        assert!(edition > 1 + lost_changes, "node 0 would pass for up to date");
        (1..=later_changes).for_each(|it| propose(&mut harness, 1, table(edition + it, "later")));
        let users = table(0, if later_changes > 0 { "later" } else { "lost" }).by_name.clone();
        harness.start(0);
        harness.run(seconds(5));
        let held = |harness: &Harness, node: usize| harness.nodes[node].view.clone().unwrap().map;
        assert!((0..3).all(|node| held(&harness, node) == harness.map()));
        assert_eq!(harness.map().users.by_name, users);

        // The next planner must find the leap in its rows.
        let planner = harness.leader_of(GroupId::MAP).unwrap();
        harness.kill(planner);
        harness.run(seconds(5));
        harness.start(planner);
        let next = table(harness.map().users.edition + 1, "bob");
        propose(&mut harness, 0, next.clone());
        assert!((0..3).all(|node| held(&harness, node).users == next));
    }
}

#[test]
fn replicas_that_moved_by_a_map_that_its_group_has_lost_stay_where_they_are() {
    let mut harness = Harness::formed(3);
    harness.busy = false;
    harness.run(seconds(15));
    let rows = harness.map_rows();
    harness.add();
    harness.await_stable(seconds(120));
    let lost = harness.map();
    assert!(lost.replicas_on(harness.nodes[3].disk.id).count() > 0);

    harness.roll_back_map(rows);
    (0..4).for_each(|node| harness.start(node));
    harness.run(seconds(5));
    let next = table(harness.map().users.edition + 1, "ann");
    propose(&mut harness, 3, next.clone());
    assert_eq!(harness.map().users, next);
    assert_eq!(harness.map().members, lost.members);
    harness.await_stable(seconds(60));
}

/// Node 0 makes these tables its own in turn, and the others then go on without it from before that.
fn lose_tables(harness: &mut Harness, names: &[&str]) -> Arc<ShardMap> {
    harness.busy = false;
    propose(harness, 0, table(1, "ann"));
    harness.run(seconds(15));
    let (rows, copies) = (harness.map_rows(), [1, 2].map(|it| harness.nodes[it].disk.clone()));
    (2..).zip(names).for_each(|(edition, name)| propose(harness, 0, table(edition, name)));
    let lost = harness.map();
    harness.roll_back_map(rows);
    [1, 2].into_iter().zip(copies).for_each(|(node, copy)| harness.restart_with(node, copy));
    harness.run(seconds(5));
    lost
}

fn offer(harness: &mut Harness, from: usize, to: usize, message: Message) {
    let from = harness.nodes[from].disk.id;
    harness.with_agent(to, |agent, now| agent.receive(from, message, now));
}

#[test]
fn a_lost_map_is_merged_however_old_it_is_and_whatever_map_reaches_its_holder_first() {
    for (later_changes, is_offered) in [(5, true), (140, false), (140, true)] {
        let mut harness = Harness::formed(3);
        lose_tables(&mut harness, &["lost"]);
        for change in 0..later_changes {
            harness.kill(2);
            harness.nodes[2].identity.zone = format!("zone{change}");
            harness.start(2);
            harness.run(seconds(3));
        }
        let map = harness.map();
        harness.start(0);
        if is_offered {
            offer(&mut harness, 1, 0, Message::Map(map));
        }
        harness.run(seconds(5));
        assert_eq!(harness.map().users.by_name, table(0, "lost").by_name);
        assert_eq!(harness.nodes[0].view.as_ref().unwrap().map, harness.map());
    }
}

#[test]
fn a_lost_map_never_takes_the_place_of_the_one_that_its_group_went_on_with() {
    let mut harness = Harness::formed(3);
    let lost = lose_tables(&mut harness, &["lost"; 20]);
    let later = table(harness.map().users.edition + 1, "later");
    propose(&mut harness, 1, later.clone());
    harness.kill(2);
    offer(&mut harness, 0, 1, Message::Map(lost));
    harness.run(seconds(2));
    assert_eq!(harness.nodes[1].view.as_ref().unwrap().map.users, later);
}

#[test]
fn of_two_lost_tables_the_later_is_kept_whichever_returns_first() {
    for order in [[0, 1], [1, 0]] {
        let mut harness = Harness::formed(3);
        let last = lose_tables(&mut harness, &["earlier", "last"]);
        let (version, users) = (last.version - 1, table(2, "earlier"));
        let earlier = ShardMap { version, stamp: 1, users, ..ShardMap::clone(&last) };
        let (maps, planner) = ([Arc::new(earlier), last], harness.leader_of(GroupId::MAP).unwrap());
        for index in order {
            offer(&mut harness, 0, planner, Message::MapResponse(maps[index].clone()));
            harness.run(seconds(2));
        }
        assert_eq!(harness.map().users.by_name, table(0, "last").by_name);
    }
}

#[test]
fn a_shard_that_went_on_from_trusted_disks_keeps_them_though_a_lost_map_had_moved_it() {
    let mut harness = Harness::formed(3);
    let mut lost = ShardMap::clone(&lose_tables(&mut harness, &["lost"]));
    let shard = GroupId(0);
    let fork = Fork { last: Default::default(), term: harness.now.0 };
    harness.groups.get_mut(&shard).unwrap().forks.push(fork);
    harness.run(seconds(2));
    let mut voters = harness.map().groups[&shard].target.clone();

    let moved = Arc::make_mut(lost.groups.get_mut(&shard).unwrap());
    moved.generation += 1;
    moved.target.retain(|replica| replica.node() == harness.nodes[0].disk.id);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    offer(&mut harness, 0, planner, Message::MapResponse(Arc::new(lost)));
    harness.run(seconds(2));
    assert_eq!(harness.map().users.by_name, table(0, "lost").by_name);
    voters.retain(|voter| !harness.map().groups[&shard].target.contains(voter));
    assert_eq!(voters, []);
}

#[test]
fn a_later_fork_prevails_though_it_went_on_from_an_older_copy() {
    let mut harness = Harness::formed(3);
    let mut lost = ShardMap::clone(&lose_tables(&mut harness, &["lost"]));
    let shard = GroupId(0);
    let fork_at = |index, term| Fork { last: Position { term: 1, index }, term };
    harness.groups.get_mut(&shard).unwrap().forks.push(fork_at(10, 2 << 20));
    harness.run(seconds(2));
    let voters = harness.map().groups[&shard].target.clone();

    let moved = Arc::make_mut(lost.groups.get_mut(&shard).unwrap());
    (moved.generation, moved.forks) = (moved.generation + 1, vec![fork_at(20, 1 << 20)]);
    moved.target.retain(|replica| replica.node() == harness.nodes[0].disk.id);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    offer(&mut harness, 0, planner, Message::MapResponse(Arc::new(lost)));
    harness.run(seconds(2));
    assert!(voters.iter().all(|voter| harness.map().groups[&shard].target.contains(voter)));
}

#[test]
fn a_planner_of_a_lost_history_does_not_merge_the_map_that_its_group_went_on_with() {
    let mut harness = Harness::formed(3);
    propose(&mut harness, 0, table(1, "leaver"));
    let lost = harness.map();
    let (version, edition) = (1 << 30, 1 << 36);
    let versions = lost.version..version;
    let skipped = vec![LostVersions { versions, merged: Vec::new(), edition, lost_edition: 1 }];
    let users = table(edition + 1, "later");
    let later = ShardMap { version, stamp: 1, users, lost: skipped, ..ShardMap::clone(&lost) };
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    offer(&mut harness, (planner + 1) % 3, planner, Message::MapResponse(Arc::new(later)));
    harness.run(seconds(2));
    assert_eq!(harness.map(), lost);
}

#[test]
fn a_planner_commits_no_version_before_it_knows_whether_its_group_has_forked() {
    let mut harness = Harness::formed(3);
    let rows = harness.map_rows().into_iter().map(|(name, value)| Row { name, value });
    let Message::NodeReport(mut report) = harness.intercept_report(1) else { unreachable!() };
    report.profile.zone = "elsewhere".into();
    let (node, now) = (report.profile.id, harness.now);
    let agent = harness.nodes[0].agent.as_mut().unwrap();
    agent.elected(rows.collect(), now).unwrap();
    agent.receive(node, Message::NodeReport(report), now);
    assert_eq!(agent.take_batch(), None);
}

#[test]
fn a_lost_table_is_taken_after_a_second_fork_unless_the_users_changed_between_the_two() {
    for is_changed in [false, true] {
        let mut harness = Harness::formed(3);
        lose_tables(&mut harness, &["lost"]);
        if is_changed {
            let next = table(harness.map().users.edition + 1, "between");
            propose(&mut harness, 1, next);
        }
        let between = harness.map();
        harness.roll_back_map(harness.map_rows());
        [1, 2].into_iter().for_each(|node| harness.start(node));
        harness.run(seconds(5));
        harness.start(0);
        harness.run(seconds(5));

        // A map that was lost at the second fork has no news of the users.
        let version = harness.map().lost[1].versions.start;
        let second = Arc::new(ShardMap { version, stamp: 1, ..ShardMap::clone(&between) });
        let planner = harness.leader_of(GroupId::MAP).unwrap();
        offer(&mut harness, 0, planner, Message::MapResponse(second));
        harness.run(seconds(2));
        let users = table(0, if is_changed { "between" } else { "lost" });
        assert_eq!(harness.map().users.by_name, users.by_name);
    }
}

#[test]
fn a_map_that_leapt_at_a_rival_fork_is_merged_before_it_is_replaced() {
    for later_changes in [5, 140] {
        let mut harness = Harness::formed(3);
        lose_tables(&mut harness, &["lost"]);
        let leapt = harness.map();
        let mut rival = ShardMap { stamp: 1, ..ShardMap::clone(&leapt) };
        rival.lost[0].versions.start -= 1;
        rival.users = table(leapt.users.edition + 1, "rival");
        for change in 0..later_changes {
            harness.kill(2);
            harness.nodes[2].identity.zone = format!("zone{change}");
            harness.start(2);
            harness.run(seconds(3));
        }
        let map = harness.map();
        harness.start(0);
        offer(&mut harness, 1, 0, Message::ImposedMap(Arc::new(rival)));
        offer(&mut harness, 1, 0, Message::Map(map));
        harness.run(seconds(5));
        assert_eq!(harness.map().users.by_name, table(0, "rival").by_name);
        assert_eq!(harness.nodes[0].view.as_ref().unwrap().map, harness.map());
    }
}

#[test]
fn a_map_that_was_lost_after_two_forks_in_quick_succession_is_merged_after_a_third() {
    let mut harness = Harness::formed(3);
    harness.busy = false;
    propose(&mut harness, 0, table(1, "leaver"));
    harness.run(seconds(15));
    let (rows, copies) = (harness.map_rows(), [1, 2].map(|it| harness.nodes[it].disk.clone()));
    let fork_at = |harness: &mut Harness, rows, minutes: u64| {
        harness.roll_back_map(rows);
        let forks = &mut harness.groups.get_mut(&GroupId::MAP).unwrap().forks;
        forks.last_mut().unwrap().term = (1 << 41) + minutes * 120_000;
    };
    for minutes in [0, 2] {
        let rows = harness.map_rows();
        fork_at(&mut harness, rows, minutes);
        (0..3).for_each(|node| harness.start(node));
        harness.run(seconds(5));
    }

    fork_at(&mut harness, rows, 4);
    [1, 2].into_iter().zip(copies).for_each(|(node, copy)| harness.restart_with(node, copy));
    harness.run(seconds(5));
    let later = table(harness.map().users.edition + 1, "later");
    propose(&mut harness, 1, later.clone());
    harness.start(0);
    harness.run(seconds(5));
    assert!(harness.nodes.iter().all(|node| node.view.as_ref().unwrap().map.users == later));
}
