//! When one link is written, what it holds back, and what it makes of bad packets.

use std::sync::Arc;

use tallyport_model::{
    Instant,
    transport::{Handling, QueueLimits},
};
use tallyport_transport::{Action, Dialler, Layout, Order, Settings, Transport};

use crate::{
    network::{Health, Network, ONE_WAY, frame, id, members, ms},
    traffic::{RAFT, cluster},
};

const APPEND: Handling = RAFT.union(Handling::APPEND);

fn tickets(network: &Network) -> Vec<u64> {
    network.deliveries.iter().map(|it| it.frame.stamp().wall).collect()
}

#[test]
fn a_busy_link_is_written_once_a_round_trip_at_any_load() {
    for frames in [500, 5000] {
        let mut network = cluster(21);
        let before = network.total(|it| it.packets);
        let outcome = network.exchange(&[(0, 1), (1, 0)].repeat(frames), Handling::QUESTION, 200);
        let packets = network.total(|it| it.packets) - before;
        assert!((180..=230).contains(&packets), "{packets} packets for {frames} frames each way");
        assert!(outcome.lost == 0 && outcome.slowest() < ONE_WAY * 5, "{:?}", outcome.slowest());
    }
}

#[test]
fn among_three_nodes_a_frame_waits_for_a_millisecond_at_most() {
    let mut network = cluster(3);
    network.nodes[1].lateness = ms(30);
    network.run(ms(3000));
    let slowest = network.exchange(&[(0, 1); 500], Handling::QUESTION, 100).slowest();
    assert!(slowest < ms(31) + ms(3) / 2, "{slowest:?}");
}

#[test]
fn a_question_and_its_answer_never_wait() {
    let mut network = cluster(3);
    let start = network.now;
    for turn in 0..100 {
        network.send(frame((turn % 2, 1 - turn % 2), (Handling::QUESTION, 0), 100, 0));
        while network.deliveries.len() == turn {
            network.run(ms(1) / 10);
        }
    }
    assert!(network.now - start < ONE_WAY * 130);
}

#[test]
fn raft_is_not_held_for_a_peer_that_is_late() {
    let mut network = cluster(21);
    network.nodes[1].lateness = ms(30);
    network.run(ms(3000));
    let mut wait = |handling| network.exchange(&[(0, 1); 500], handling, 100).slowest() - ms(31);
    assert!(wait(RAFT) < ms(2));
    assert!((ms(8)..ms(11)).contains(&wait(Handling::QUESTION)));
}

#[test]
fn a_frame_that_is_not_urgent_rides_with_another_or_leaves_later() {
    let mut network = cluster(3);
    assert!((ms(20)..ms(22)).contains(&network.exchange(&[(0, 1)], Handling::NEEDED, 0).slowest()));
    network.run(ms(50));
    network.send(frame((0, 1), (Handling::NEEDED, 0), 100, 1));
    network.send(frame((0, 1), (Handling::QUESTION, 0), 100, 2));
    network.run(ms(2));
    assert_eq!(tickets(&network), [0, 1, 2]);
}

#[test]
fn raft_between_cells_gets_a_direct_link_while_it_needs_one() {
    let mut network = cluster(54);
    let sockets = network.sockets(0);
    assert_eq!(network.exchange(&[(0, 10)], RAFT, 50).most_hops, 2);
    let outcome = network.exchange(&[(0, 10), (10, 0)].repeat(20), RAFT, 12_000);
    assert_eq!((outcome.lost, outcome.most_hops, network.dials.len()), (0, 1, 1));
    assert_eq!(network.assert_delivers(&[(0, 10)]), 2);
    network.run(ms(10_500));
    assert_eq!(network.sockets(0), sockets);
}

#[test]
fn small_frames_pass_a_large_transfer_on_a_slow_link() {
    let mut network = cluster(3);
    network.nanos_per_byte = 800;
    let large = frame((0, 1), (Handling::NOTICE, 0), 8 << 20, 0);
    network.send(large.clone());
    for handling in [Handling::QUESTION, RAFT | Handling::CONTROL] {
        let outcome = network.exchange(&[(0, 1); 50], handling, 2500);
        assert!(outcome.lost == 0 && outcome.slowest() < ms(150), "{:?}", outcome.slowest());
    }
    network.run(ms(2000));
    assert!(network.deliveries.last().unwrap().frame.as_bytes() == large.as_bytes());
    assert!(network.dials.is_empty());
}

#[test]
fn a_transfer_yields_when_its_link_slows_down() {
    let mut network = cluster(3);
    network.nanos_per_byte = 80;
    network.send(frame((0, 1), (Handling::NOTICE, 0), 24 << 20, 0));
    network.run(ms(500));
    network.nanos_per_byte = 800;
    network.run(ms(4000));
    let outcome = network.exchange(&[(0, 1); 20], Handling::QUESTION, 1000);
    assert!(outcome.lost == 0 && outcome.slowest() < ms(150), "{outcome:?}");
    assert!(network.dials.is_empty(), "the link was taken for dead");
}

#[test]
fn a_long_fast_link_is_filled() {
    let mut network = cluster(3);
    (network.nodes[1].lateness, network.nanos_per_byte) = (ms(50), 8);
    network.kill(0);
    network.start(0, network.layout.clone());
    network.send(frame((0, 1), (Handling::NOTICE, 0), 16 << 20, 0));
    network.run(ms(700));
    assert_eq!(tickets(&network), [0]);
}

#[test]
fn only_its_own_groups_appends_wait_for_a_large_one() {
    let mut network = cluster(3);
    network.send(frame((0, 1), (APPEND, 5), 1 << 20, 0));
    network.send(frame((0, 1), (APPEND, 5), 1 << 20, 0));
    network.send(frame((0, 1), (APPEND, 5), 0, 1));
    network.send(frame((0, 1), (APPEND, 6), 0, 2));
    network.send(frame((0, 1), (RAFT | Handling::CONTROL, 5), 0, 3));
    network.run(ms(100));
    assert_eq!(tickets(&network), [3, 2, 0, 1], "and the copy is dropped");
}

#[test]
fn a_full_queue_refuses_new_work_first_and_still_takes_heartbeats() {
    let queues =
        QueueLimits { busy_backlog: 100_000, full_backlog: 200_000, ..QueueLimits::SERVER };
    let mut network = Network::new(members(3), Settings { queues, ..Settings::default() }, 0);
    let size = frame((0, 1), (RAFT, 0), 1000, 0).size();
    for (ticket, handling) in (0..).zip([Handling::NEW_WORK, Handling::NOTICE]) {
        (0..500).for_each(|_| network.send(frame((0, 1), (handling, 0), 1000, ticket)));
    }
    assert!(network.nodes[0].transport.backlog() < 200_000 + size);
    network.send(frame((0, 1), (RAFT | Handling::CONTROL, 0), 0, 2));
    network.run(ms(100));
    let count = |ticket| tickets(&network).into_iter().filter(|&it| it == ticket).count();
    let (busy, full) = (100_000usize.div_ceil(size), 200_000usize.div_ceil(size));
    assert_eq!([0, 1, 2].map(count), [busy, full - busy, 1]);
    assert_eq!(network.total(|it| it.refused), 1000 - full as u64);
}

#[test]
fn a_frozen_peer_is_written_only_a_window() {
    let mut network = cluster(2);
    network.nodes[1].health = Health::Silent;
    for ticket in 0..1000 {
        network.send(frame((0, 1), (Handling::NOTICE, 0), 2000, ticket));
        network.run(ms(1));
    }
    assert!(network.total(|it| it.bytes) < 200_000);
}

#[test]
fn no_damage_to_a_packet_causes_a_panic_and_a_refused_one_ends_its_link() {
    let (layout, now) = (Arc::new(Layout::new(members(4))), Instant(1_000_000_000));
    let queues = QueueLimits { large_message: 150, ..QueueLimits::SERVER };
    let connected = |node, peers: [usize; 2]| {
        let settings = Settings { queues, ..Settings::default() };
        let mut transport = Transport::new(id(node), 0, settings, 0, now);
        transport.obey(Order::Layout(layout.clone()), now);
        peers.into_iter().for_each(|peer| assert!(transport.link_up(id(peer), Dialler::Here, now)));
        transport
    };
    // It has a report, a digest, a frame to deliver, one to relay, and the last piece of a large one.
    let (mut sender, mut whole) = (connected(0, [1, 1]), Vec::new());
    [2, 3].into_iter().for_each(|peer| sender.link_down(id(peer), now));
    for (to, bytes) in [(1, 0), (2, 0), (1, 100)] {
        sender.send(frame((0, to), (Handling::QUESTION, 0), bytes, 0), now);
    }
    sender.poll(now, |action| {
        if let Action::Write(_, packet) = action {
            whole = packet.to_vec();
        }
    });
    let delivered = |packet: &[u8]| {
        let mut receiver = connected(1, [0, 2]);
        let result = receiver.receive(id(0), packet, now);
        receiver.poll(now, |_| {});
        let delivered = receiver.deliveries().count();
        assert_eq!(result.is_err(), receiver.dead_links().any(|it| it == id(0)));
        assert!(result.is_ok() || delivered == 0 && receiver.receive(id(0), &whole, now).is_err());
        result.ok().map(|()| delivered)
    };
    assert_eq!(delivered(&whole), Some(2));
    let sound_prefixes = (0..whole.len()).filter_map(|end| delivered(&whole[..end]));
    assert_eq!(Vec::from_iter(sound_prefixes), [0, 0, 0, 1, 1]);
    for (at, byte) in (0..whole.len()).flat_map(|at| [0, 1, 2, 3, 8, 0xff].map(|it| (at, it))) {
        let mut damaged = whole.clone();
        damaged[at] = byte;
        let result = delivered(&damaged);
        assert!(result.is_none() || !(1..5).contains(&at) || byte == 0, "it answers no write");
    }
    assert!(connected(1, [0, 2]).receive(id(9), &whole, now).is_err());
}
