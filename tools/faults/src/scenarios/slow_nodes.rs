//! Machines that are slow but not dead. Each degradation is applied to the node that leads the shard map.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tallyport_model::placement::{NodeStatus, Status};

use crate::{
    check::Promise,
    harness::{Cluster, Impairment},
    testbed::{Testbed, all_lanes},
};

/// How long a degradation goes on after the node has lost its leaders, to see that none returns.
const WATCH_FOR: Duration = Duration::from_secs(12);
const STUTTER: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(50));

/// Degrades one node until the flag is set.
type Degradation = fn(&Cluster, usize) -> Box<dyn Fn(&AtomicBool) + Send>;

pub fn machines(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    degrade_one_node(testbed, "is stopped for 200 ms of every 250", |cluster, node| {
        let signal = cluster.signaller(node);
        Box::new(move |cured| {
            alternate(cured, || signal(Signal::STOP), || signal(Signal::CONT));
        })
    })?;
    degrade_one_node(testbed, "sends everything 100 ms late", |cluster, node| {
        impair(cluster, node, Impairment::Delay(Duration::from_millis(100)))
    })?;
    degrade_one_node(testbed, "loses 5% of its packets", |cluster, node| {
        impair(cluster, node, Impairment::Loss(0.05))
    })?;
    // The harness's load is light, so it takes a narrow link to choke a node.
    degrade_one_node(testbed, "has a link of 1 Mbit/s", |cluster, node| {
        impair(cluster, node, Impairment::Narrow(125_000))
    })
}

pub fn slow_disk(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    degrade_one_node(
        testbed,
        "has its file system frozen for 200 ms of every 250",
        |cluster, node| {
            let freezer = cluster.volumes[node].freezer();
            Box::new(move |cured| alternate(cured, || freezer(true), || freezer(false)))
        },
    )
}

fn alternate(cured: &AtomicBool, stop: impl Fn(), resume: impl Fn()) {
    while !cured.load(Relaxed) {
        stop();
        sleep(STUTTER.0);
        resume();
        sleep(STUTTER.1);
    }
}

fn impair(cluster: &Cluster, node: usize, how: Impairment) -> Box<dyn Fn(&AtomicBool) + Send> {
    let network = cluster.network.clone();
    Box::new(move |cured| {
        network.impair(node, how);
        while !cured.load(Relaxed) {
            sleep(STUTTER.1);
        }
        network.heal();
    })
}

fn degrade_one_node(testbed: &mut Testbed, what: &str, degradation: Degradation) -> Result<()> {
    let planner =
        testbed.wait_for(Promise::Recovers, "every node to be well and to lead", |testbed| {
            let status = testbed.cluster.status(0)?;
            status.map.leader.filter(|_| status.nodes.iter().all(|it| !it.slow && it.leaders > 0))
        })?;
    let victim = testbed.cluster.numbers(&[planner]).pop().context("the planner is a stranger")?;
    let (afflict, cured) = (degradation(&testbed.cluster, victim), &AtomicBool::new(false));
    testbed.cluster.excuse(victim);
    testbed.note(format!("node {victim} {what}"));
    thread::scope(|scope| {
        scope.spawn(move || afflict(cured));
        let evicted = expect_eviction(testbed, victim);
        cured.store(true, Relaxed);
        evicted
    })?;

    let cured = testbed.note("it is cured");
    testbed.wait_for(Promise::Recovers, "the cured node to lead again", |testbed| {
        let (_, node) = status_of(testbed, victim)?;
        (!node.slow && node.leaders > 0).then_some(())
    })?;
    testbed.note(format!("it leads again after {:.2?}", testbed.now() - cured));
    testbed.await_health()
}

fn expect_eviction(testbed: &mut Testbed, victim: usize) -> Result<()> {
    let began = testbed.now();
    let reason =
        testbed.wait_for(Promise::SlowNodeEvicted, "it to lose its leaders", |testbed| {
            let (status, node) = status_of(testbed, victim)?;
            let has_other_planner = status.map.leader.is_some_and(|leader| leader != node.addr);
            let all_led_by_others = node.leaders == 0 && status.shards.unavailable == 0;
            node.slow_reason.filter(|_| all_led_by_others && has_other_planner)
        })?;
    let evicted =
        testbed.note(format!("it leads nothing after {:.2?}: {reason}", testbed.now() - began));

    let elections = testbed.cluster.total_of(&[victim], "total_elections_won")?;
    testbed.expect_service(&all_lanes(), &testbed.cluster.others(&[victim]), evicted);
    sleep(WATCH_FOR);
    let won = testbed.cluster.total_of(&[victim], "total_elections_won")? - elections;
    testbed.verdict.expect(Promise::SlowNodeEvicted, won == 0, || {
        format!("node {victim} won {won} elections while it was sick")
    });
    Ok(())
}

/// The status as another node gives it, and this node's part of it.
fn status_of(testbed: &Testbed, node: usize) -> Option<(Status, NodeStatus)> {
    let status = testbed.cluster.status(testbed.cluster.others(&[node])[0])?;
    let is_wanted =
        |it: &&NodeStatus| testbed.cluster.numbers(std::slice::from_ref(&it.addr)) == [node];
    let found = status.nodes.iter().find(is_wanted)?.clone();
    Some((status, found))
}
