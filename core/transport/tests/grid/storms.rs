//! What idle nodes write when many links fail at once. A thin network must be able to carry it.

use crate::{
    network::{Network, ms},
    traffic::cluster,
};

/// The bytes that an average node writes in each second.
fn rate_during(
    network: &mut Network,
    seconds: u64,
    mut each_second: impl FnMut(&mut Network),
) -> u64 {
    let before = network.total(|it| it.bytes);
    for _ in 0..seconds {
        each_second(network);
        network.run(ms(1000));
    }
    (network.total(|it| it.bytes) - before) / seconds / network.nodes.len() as u64
}

fn pairs(nodes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..nodes).flat_map(|one| (0..one).map(move |other| (one, other)))
}

#[test]
fn links_that_failed_with_the_whole_network_come_back_unpadded() {
    let mut network = cluster(16);
    pairs(16).for_each(|(one, other)| network.cut(one, other));
    network.run(ms(4000));
    network.narrowed.clear();
    let rate = rate_during(&mut network, 4, |_| {});
    assert!(network.nodes.iter().all(|node| node.transport.dead_links().count() == 0));
    assert!(rate < 30_000, "{rate}");
}

#[test]
fn nodes_with_many_dead_links_report_their_changes_seldom() {
    let mut network = cluster(24);
    (12..24).for_each(|node| network.kill(node));
    let mut is_up = false;
    let mut flap = |network: &mut Network| {
        is_up = !is_up;
        match is_up {
            true => network.start(12, network.layout.clone()),
            false => network.kill(12),
        }
    };
    rate_during(&mut network, 10, &mut flap);
    let rate = rate_during(&mut network, 30, &mut flap);
    assert!(rate < 8000, "{rate}");
}
