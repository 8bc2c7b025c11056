//! The table of users rides on the map.

use std::sync::Arc;

use tallyport_model::{GroupId, coverage, placement::AdminRequest, users::Users};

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
