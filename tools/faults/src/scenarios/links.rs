//! Single links fail in each way that a network or a firewall can make them, while every node still
//! reaches a majority. Transactions that span every shard must go on through every node.

use anyhow::Result;
use rustix::process::Signal;

use crate::{
    check::Promise,
    history::Answer,
    testbed::{SERVE_WITHIN, Testbed, all_lanes, look, payment},
};

pub fn execute(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    let network = testbed.cluster.network.clone();

    network.separate(&[0], &[1]);
    expect_relaying(testbed, "nothing passes between nodes 0 and 1", [0, 1])?;

    network.cut(&[2], &[3]);
    expect_relaying(testbed, "nothing passes from node 2 to node 3", [2, 3])?;

    network.refuse(4, 0);
    testbed.cluster.stop(&[4], Signal::KILL)?;
    testbed.cluster.start(4)?;
    expect_relaying(testbed, "node 4 restarts, and node 0 refuses its connections", [4, 0])?;

    // Each node keeps just the two links that it needs for a majority.
    (0..5).for_each(|node| network.separate(&[node], &[(node + 2) % 5]));
    expect_relaying(testbed, "the five nodes are left in a ring", [1, 3])
}

/// Checks service and `status` during the fault, and then mends every link.
fn expect_relaying(testbed: &mut Testbed, fault: &str, ends: [usize; 2]) -> Result<()> {
    let (began, guild) = (testbed.note(fault), testbed.fresh_guilds(1));
    testbed.wait_for(Promise::MajorityServes, "status to show the broken link", |testbed| {
        let status = testbed.cluster.status(ends[0])?;
        let is_listed = |link: &[String; 2]| {
            let listed = testbed.cluster.numbers(link);
            ends.iter().all(|end| listed.contains(end))
        };
        let all_up = status.nodes.iter().all(|node| node.up);
        (all_up && status.broken_links.iter().any(is_listed)).then_some(())
    })?;
    for host in testbed.cluster.up() {
        // The read needs the payment's intents to be resolved, by messages between the shards.
        for action in [payment(guild, &all_lanes()), look(guild, &all_lanes())] {
            testbed.wait_for(Promise::MajorityServes, "service on every shard", |testbed| {
                let answer = testbed.actor(host).once(action.clone()).answer;
                matches!(answer, Answer::Values(_)).then_some(())
            })?;
        }
    }
    let took = testbed.now() - began;
    testbed.verdict.expect(Promise::MajorityServes, took <= SERVE_WITHIN, || {
        format!("service took {took:.2?} to return when {fault}")
    });
    testbed.note(format!("every node serves every shard after {took:.2?}"));

    testbed.cluster.network.heal();
    testbed.wait_for(Promise::Recovers, "the direct links to be used again", |testbed| {
        let relayed = testbed.cluster.total("total_messages_relayed").ok()?;
        let status = testbed.cluster.status(ends[0])?;
        std::thread::sleep(std::time::Duration::from_millis(500));
        let is_direct = testbed.cluster.total("total_messages_relayed").ok()? == relayed;
        (is_direct && status.broken_links.is_empty()).then_some(())
    })?;
    testbed.await_health()
}
