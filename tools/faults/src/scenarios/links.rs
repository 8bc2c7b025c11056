//! Single links fail in each way that a network or a firewall can make them, while every node still
//! reaches a majority. Transactions that span every shard must go on through every node.

use anyhow::Result;
use rustix::process::Signal;

use crate::{
    check::Promise,
    history::Answer,
    stage::{SERVE_WITHIN, Stage, all_lanes, look, payment},
};

pub fn play(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    let network = stage.cluster.network.clone();

    network.separate(&[0], &[1]);
    expect_relaying(stage, "nothing passes between nodes 0 and 1", [0, 1])?;

    network.cut(&[2], &[3]);
    expect_relaying(stage, "nothing passes from node 2 to node 3", [2, 3])?;

    network.refuse(4, 0);
    stage.cluster.stop(&[4], Signal::KILL)?;
    stage.cluster.start(4)?;
    expect_relaying(stage, "node 4 restarts, and node 0 refuses its connections", [4, 0])?;

    // Each node keeps just the two links that it needs for a majority.
    (0..5).for_each(|node| network.separate(&[node], &[(node + 2) % 5]));
    expect_relaying(stage, "the five nodes are left in a ring", [1, 3])
}

/// Checks service and `status` during the fault, and then mends every link.
fn expect_relaying(stage: &mut Stage, fault: &str, ends: [usize; 2]) -> Result<()> {
    let (began, guild) = (stage.note(fault), stage.fresh_guilds(1));
    stage.wait_for(Promise::MajorityServes, "status to show the broken link", |stage| {
        let status = stage.cluster.status(ends[0])?;
        let is_listed = |link: &[String; 2]| {
            let listed = stage.cluster.numbers(link);
            ends.iter().all(|end| listed.contains(end))
        };
        let all_up = status.nodes.iter().all(|node| node.up);
        (all_up && status.broken_links.iter().any(is_listed)).then_some(())
    })?;
    for host in stage.cluster.up() {
        // The read needs the payment's intents to be resolved, by messages between the shards.
        for deed in [payment(guild, &all_lanes()), look(guild, &all_lanes())] {
            stage.wait_for(Promise::MajorityServes, "service on every shard", |stage| {
                let answer = stage.actor(host).once(deed.clone()).answer;
                matches!(answer, Answer::Values(_)).then_some(())
            })?;
        }
    }
    let took = stage.now() - began;
    stage.verdict.expect(Promise::MajorityServes, took <= SERVE_WITHIN, || {
        format!("service took {took:.2?} to return when {fault}")
    });
    stage.note(format!("every node serves every shard after {took:.2?}"));

    stage.cluster.network.heal();
    stage.wait_for(Promise::Recovers, "the direct links to be used again", |stage| {
        let relayed = stage.cluster.total("total_messages_relayed").ok()?;
        let status = stage.cluster.status(ends[0])?;
        std::thread::sleep(std::time::Duration::from_millis(500));
        let is_direct = stage.cluster.total("total_messages_relayed").ok()? == relayed;
        (is_direct && status.broken_links.is_empty()).then_some(())
    })?;
    stage.await_health()
}
