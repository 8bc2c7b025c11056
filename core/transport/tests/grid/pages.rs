//! Which pages need room in the budget that a node's links share.

use tallyport_model::transport::Handling;
use tallyport_transport::{Budget, Settings};

use crate::network::{Network, frame, members, ms};

const OF_BACKUP: Handling = Handling::NOTICE.union(Handling::EXPORTED_PAGE);
const OF_HISTORY: Handling = Handling::NOTICE.union(Handling::HISTORY_PAGE);

fn with_page_budget(nodes: usize, budget: &Budget) -> Network {
    let settings = Settings { page_budget: budget.clone(), ..Settings::default() };
    Network::new(members(nodes), settings, 0)
}

#[test]
fn all_links_together_hold_only_so_many_pages_of_backups() {
    let budget = Budget::new(32 << 20);
    let mut network = with_page_budget(48, &budget);
    (1..48).for_each(|to| network.send(frame((0, to), (OF_BACKUP, 0), 1 << 20, 0)));
    assert_eq!((budget.used() >> 20, network.total(|it| it.refused)), (31, 16));
    network.run(ms(1000));
    assert_eq!((network.deliveries.len(), budget.used()), (31, 0));
}

#[test]
fn a_smaller_page_of_history_needs_no_room() {
    let budget = Budget::new(32 << 20);
    let _all = budget.reserve(32 << 20).unwrap();
    let mut network = with_page_budget(2, &budget);
    for (ticket, handling, mib) in [(0, OF_HISTORY, 3), (1, OF_BACKUP, 1), (2, OF_HISTORY, 1)] {
        network.send(frame((0, 1), (handling, 0), mib << 20, ticket));
    }
    network.run(ms(1000));
    let tickets = Vec::from_iter(network.deliveries.iter().map(|it| it.frame.stamp().wall));
    assert_eq!((tickets, network.total(|it| it.refused)), (vec![2], 2));
}

#[test]
fn a_smaller_page_of_history_is_not_kept_for_nobody() {
    let budget = Budget::new(32 << 20);
    let _all = budget.reserve(32 << 20).unwrap();
    let mut network = with_page_budget(2, &budget);
    // A page would take ten seconds to cross, and one is asked for every two.
    network.nanos_per_byte = 10_000;
    for ticket in 0..9 {
        network.send(frame((0, 1), (OF_HISTORY, 0), 1 << 20, ticket));
        let backlog = network.nodes[0].transport.backlog();
        assert!((1 << 20..=2 << 20).contains(&backlog), "{backlog} bytes wait with page {ticket}");
        network.run(ms(2000));
    }
    assert_eq!((network.total(|it| it.refused), network.dials.len()), (0, 0));
}
