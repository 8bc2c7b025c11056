//! What links write among three nodes, where frames are held for less time and have one way round.

use tallyport_model::transport::Handling;

use crate::{
    network::{Health, ONE_WAY, frame, ms},
    traffic::{RAFT, cluster},
};

/// The sender cannot tell a frozen peer from a broken link, so it hands the rest to the third node.
#[test]
fn a_frozen_peer_is_written_only_a_window_by_each_of_the_others() {
    let mut network = cluster(3);
    network.nodes[1].health = Health::Silent;
    network.nodes.iter_mut().for_each(|node| node.written.clear());
    for ticket in 0..1000 {
        network.send(frame((0, 1), (Handling::NOTICE, 0), 2000, ticket));
        network.run(ms(1));
    }
    let written = |from: usize, to: usize| network.nodes[from].written[&to];
    // That is the least window, the allowance for small frames, and one frame.
    for from in [0, 2] {
        assert!(written(from, 1) < 150_000, "{from} has written {} bytes", written(from, 1));
    }
    assert!(written(0, 1) + written(0, 2) < 2_100_000, "a frame has left its sender twice");
    assert!(written(2, 0) < 2000, "a frame has come back");
}

/// A frame waits for a millisecond at most, which is less than the round trip that would bring its turn.
#[test]
fn each_end_of_a_busy_link_writes_once_a_crossing_at_any_load() {
    for frames in [500, 5000] {
        let mut network = cluster(3);
        let before = network.total(|it| it.packets);
        let outcome = network.exchange(&[(0, 1), (1, 0)].repeat(frames), Handling::QUESTION, 200);
        let packets = network.total(|it| it.packets) - before;
        // There is time for 235 crossings each way, and each end may make three early writes.
        assert!((400..=476).contains(&packets), "{packets} packets for {frames} frames each way");
        assert!(outcome.lost == 0 && outcome.slowest() < ONE_WAY * 3, "{:?}", outcome.slowest());
    }
}

#[test]
fn a_peer_that_is_late_is_written_once_a_millisecond_and_raft_is_not_held_for_longer() {
    let mut network = cluster(3);
    network.nodes[1].lateness = ms(30);
    network.run(ms(3000));
    for handling in [RAFT, Handling::QUESTION] {
        let before = network.nodes[0].transport.counts().packets;
        let outcome = network.exchange(&[(0, 1); 500], handling, 100);
        let packets = network.nodes[0].transport.counts().packets - before;
        assert!(packets <= 110, "{packets} packets in 100 ms");
        let wait = outcome.slowest() - ms(31);
        assert!(outcome.lost == 0 && wait < ms(3) / 2, "{wait:?}");
    }
}
