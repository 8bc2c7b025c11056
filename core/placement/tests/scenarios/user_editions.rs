//! The map remembers which tables the latest editions of the users were.

use std::sync::Arc;

use tallyport_model::{
    placement::AdminRequest,
    users::{RecentEditions, Users},
};

use crate::harness::{Harness, seconds};

fn table(edition: u64, name: &str) -> Arc<Users> {
    Arc::new(Users { edition, by_name: [(name.to_owned(), Arc::default())].into() })
}

#[test]
fn a_node_that_passes_over_an_edition_learns_which_table_it_was() {
    let mut harness = Harness::formed(3);
    harness.kill(2);
    harness.run(seconds(10));
    for users in [table(1, "ann"), table(2, "bob")] {
        harness.submit(0, AdminRequest::ProposeUsers(users));
        harness.run(seconds(2));
    }
    harness.start(2);
    harness.run(seconds(5));
    let recent = RecentEditions::of(&harness.nodes[2].view.as_ref().unwrap().map);
    assert!(recent.rule_out(&table(1, "rival")) && !recent.rule_out(&table(1, "ann")));
}
