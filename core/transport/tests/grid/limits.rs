//! The budgets that a node's links share, and links that are very slow or very full.

use std::sync::Arc;

use tallyport_model::{Instant, transport::Handling};
use tallyport_transport::{Action, Budget, Dialler, Layout, Order, Settings, Transport};

use crate::{
    network::{Network, frame, id, members, ms},
    traffic::cluster,
};

fn sizes_in_mib(network: &Network) -> Vec<usize> {
    network.deliveries.iter().map(|it| it.frame.size() >> 20).collect()
}

fn pair() -> [Transport; 2] {
    [0, 1].map(|node| {
        let mut transport = Transport::new(id(node), 0, Settings::default(), 0, Instant(0));
        transport.obey(Order::Layout(Arc::new(Layout::new(members(2)))), Instant(0));
        transport
    })
}

fn writes(transport: &mut Transport, now: Instant) -> Vec<Vec<u8>> {
    let mut packets = Vec::new();
    transport.poll(now, |action| {
        if let Action::Write(_, packet) = action {
            packets.push(packet.to_vec());
        }
    });
    packets
}

#[test]
fn a_frame_that_exceeds_the_budget_for_pieces_is_dropped_and_the_next_arrives() {
    let budget = Budget::new(2 << 20);
    let settings = Settings { piece_budget: budget.clone(), ..Settings::default() };
    let mut network = Network::new(members(3), settings, 0);
    for mib in [3, 1] {
        network.send(frame((0, 1), (Handling::NOTICE, 0), mib << 20, mib as u64));
    }
    network.run(ms(500));
    assert_eq!((sizes_in_mib(&network), budget.used()), (vec![1], 0));
    assert!(network.dials.is_empty());
}

#[test]
fn a_slow_link_gives_up_a_late_page_and_its_room() {
    let (pages, pieces) = (Budget::new(7 << 20), Budget::new(1 << 30));
    let settings = Settings {
        page_budget: pages.clone(),
        piece_budget: pieces.clone(),
        ..Settings::default()
    };
    let mut network = Network::new(members(3), settings, 0);
    network.nanos_per_byte = 2000;
    let page = |to| frame((0, to), (Handling::NOTICE | Handling::HISTORY_PAGE, 0), 4 << 20, 0);
    [1, 2].into_iter().for_each(|to| network.send(page(to)));
    network.run(ms(2900));
    assert_eq!((pages.used() >> 20, network.total(|it| it.refused)), (4, 1));
    network.run(ms(1100));
    assert_eq!((pages.used(), pieces.used()), (0, 0));
    network.nanos_per_byte = 0;
    [1, 2].into_iter().for_each(|to| network.send(page(to)));
    network.send(frame((0, 1), (Handling::NOTICE, 0), 1 << 20, 0));
    network.run(ms(1000));
    let mut arrived = Vec::from_iter(network.deliveries.iter().map(|it| it.frame.route().to.node));
    arrived.sort();
    assert_eq!(arrived, [id(1), id(2)]);
    assert_eq!(sizes_in_mib(&network).iter().sum::<usize>(), 5, "the slow link takes no page yet");
}

#[test]
fn a_link_that_is_full_of_small_frames_still_carries_a_large_one() {
    let mut network = cluster(2);
    network.nanos_per_byte = 100;
    (0..700).for_each(|_| network.send(frame((0, 1), (Handling::NOTICE, 0), 10_000, 0)));
    network.send(frame((0, 1), (Handling::NOTICE, 0), 1 << 20, 0));
    network.run(ms(300));
    assert!(sizes_in_mib(&network).contains(&1));
    assert!((50..400).contains(&network.deliveries.len()), "{}", network.deliveries.len());
}

#[test]
fn a_link_is_not_dead_while_a_packet_is_arriving() {
    let [mut sender, mut receiver] = pair();
    assert!(sender.link_up(id(1), Dialler::Here, Instant(0)));
    assert!(receiver.link_up(id(0), Dialler::Peer, Instant(0)));
    writes(&mut sender, Instant(0));
    for now in (1..=70).map(|step| Instant(0) + ms(100) * step) {
        if now <= Instant(0) + ms(5000) {
            receiver.receive_part(id(0), now);
        }
        // Nothing answers the receiver, so it gets a new connection each time, and never times out.
        let packets = writes(&mut receiver, now + ms(50));
        _ = receiver.link_up(id(0), Dialler::Peer, now);
        packets.iter().for_each(|it| _ = sender.receive(id(1), it, now));
        writes(&mut sender, now);
        let is_dead = sender.dead_links().next().is_some();
        assert!(!is_dead || now > Instant(0) + ms(6500), "it is dead at {now:?}");
    }
    assert!(sender.dead_links().next().is_some());
}

#[test]
fn two_nodes_that_dial_at_once_keep_the_same_connection() {
    let orders = [[0, 1], [1, 0]];
    for (first, second) in orders.into_iter().flat_map(|one| orders.map(|other| (one, other))) {
        let kept =
            pair().into_iter().zip([(0, first), (1, second)]).map(|(mut end, (node, order))| {
                let is_taken = |&maker: &usize| {
                    let dialler = if maker == node { Dialler::Here } else { Dialler::Peer };
                    end.link_up(id(1 - node), dialler, Instant(0))
                };
                Vec::from_iter(order.into_iter().filter(is_taken)).pop()
            });
        assert_eq!(Vec::from_iter(kept), [Some(0); 2]);
    }
    let [mut lower, _] = pair();
    assert!(lower.link_up(id(1), Dialler::Here, Instant(0)));
    assert!(lower.link_up(id(1), Dialler::Peer, Instant(0) + ms(1000)), "the peer has restarted");
}
