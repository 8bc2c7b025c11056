//! The table of users rides on the map.

use std::sync::Arc;

use tallyport_model::{
    GroupId, ReplicaId, coverage,
    placement::{
        AdminAnswer, AdminRequest, DiskDoubt, Message, Participation, RecoverRequest,
        ReplicaReport, ShardMap,
    },
    request::Ticket,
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
fn a_change_is_confirmed_without_any_one_zone() {
    for zone in 0..3 {
        let mut harness = Harness::in_zones(9, 3, 1);
        propose(&mut harness, 0, table(1, "ann"));
        assert_eq!(harness.voters_of(GroupId::MAP).len(), 5);
        (zone..9).step_by(3).for_each(|node| harness.kill(node));
        harness.run(seconds(5));
        assert!(is_confirmed(&mut harness, (zone + 1) % 3), "without zone {zone}");
    }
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
        let response = Message::UsersResponse {
            cluster: map.cluster,
            enforced: 1,
            saved: 1,
            leads,
            is_in_doubt: false,
        };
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
        let (needs_majority, request) =
            (true, AdminRequest::TrustDisk { user: "ann".into() }.into());
        let request = AdminRequest::UnderUsers { edition, needs_majority, request };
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
fn a_node_that_cannot_confirm_the_users_begins_a_recovery_only_with_its_key() {
    for (running, has_key, is_let_in) in [(2, false, true), (1, false, false), (1, true, true)] {
        let mut harness = Harness::formed(3);
        (running..3).for_each(|node| harness.kill(node));
        let recover = RecoverRequest {
            run: 1,
            lost: Vec::new(),
            accept_data_loss: false,
            user: "default".into(),
        };
        let request = AdminRequest::Recover(recover).into();
        let ticket = harness
            .submit(0, AdminRequest::UnderUsers { edition: 0, needs_majority: !has_key, request });
        match harness.answer(ticket) {
            AdminAnswer::Refused(why) => assert!(!is_let_in && why.contains("--key-file"), "{why}"),
            answer => assert!(is_let_in, "{answer:?}"),
        }
    }
}

#[test]
fn a_disk_that_is_known_to_be_old_confirms_no_admin() {
    for doubt in [None, Some(DiskDoubt::RolledBack)] {
        let mut harness = Harness::formed(3);
        let map = harness.map();
        let [me, other] = [0, 1].map(|it| harness.nodes[it].disk.id);
        let (replica, participation) = (ReplicaId::new(me, 0), Participation::Waiting);
        let report =
            ReplicaReport { group: GroupId::MAP, replica, leading: None, participation, doubt };
        let (began, agent) = (harness.now, harness.nodes[0].agent.as_mut().unwrap());
        agent.observe(0, vec![report], began);
        let (needs_majority, request) =
            (true, AdminRequest::TrustDisk { user: "ann".into() }.into());
        agent.admin(
            Ticket(1),
            AdminRequest::UnderUsers { edition: 0, needs_majority, request },
            began,
        );
        let (cluster, leads) = (map.cluster, Vec::new());
        let response =
            Message::UsersResponse { cluster, enforced: 0, saved: 0, leads, is_in_doubt: false };
        agent.receive(other, response, began);
        (1..10).for_each(|second| agent.tick(began + seconds(second)));
        let answer = agent.effects().find_map(|it| match it {
            Effect::Answer { answer, .. } => Some(answer),
            _ => None,
        });
        assert_eq!(matches!(answer.unwrap(), AdminAnswer::Refused(_)), doubt.is_some());
    }
}
