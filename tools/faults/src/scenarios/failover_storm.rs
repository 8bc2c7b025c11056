//! A leader dies with ten thousand transactions in flight on its shards, under steady traffic.
//!
//! A first wave crosses a slow network, so that it is caught at every step of the protocol and the
//! new leaders inherit intents. Then the leader falls silent, the rest are sent, and it is killed.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use crate::{
    client_pool::ClientPool,
    economy::LANES,
    harness::MEMORY_MIB,
    history::{Action, Moment, Op},
    testbed::{Testbed, all_lanes, payment},
};

const WAVES: [usize; 2] = [2000, 10_000];
const STEADY_GUILDS: u32 = 2000;
const STEADY_CONNECTIONS: usize = 4000;
const DELAY: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_millis(250);
const BEFORE: Duration = Duration::from_secs(3);
const AFTER: Duration = Duration::from_secs(7);

pub fn execute(testbed: &mut Testbed) -> Result<()> {
    let leaders = testbed.leaders()?;
    let victim = leaders[0];
    let others = testbed.cluster.others(&[victim]);
    let (hit, spared): (Vec<_>, Vec<_>) =
        all_lanes().into_iter().partition(|&lane| leaders[lane as usize] == victim);

    // Half of the storm has its anchor on the victim, and half a participant.
    let [first, second] = WAVES.map(|size| {
        let guilds = (testbed.fresh_guilds(size)..).take(size);
        let actions = guilds.map(|guild| {
            let mut lanes = [&hit, &spared].map(|lanes| lanes[testbed.rng.usize(..lanes.len())]);
            testbed.rng.shuffle(&mut lanes);
            payment(guild, &lanes)
        });
        let actions = actions.collect();
        ClientPool::gather(&testbed.recorder, &others, actions).map(ClientPool::insisting)
    });
    let steady = steady_traffic(testbed, &others)?.release(BEFORE + AFTER + 4 * STEP);
    sleep(BEFORE);
    let elections = |testbed: &Testbed| testbed.cluster.total_of(&others, "total_elections_won");
    let memory = |testbed: &Testbed| {
        others.iter().filter_map(|&it| testbed.cluster.peak_mib(it)).max().unwrap_or(0)
    };
    let (elections_before, memory_before) = (elections(testbed)?, memory(testbed));

    testbed.cluster.network.slow(DELAY);
    let first = first?.release(6 * DELAY).sent();
    testbed.cluster.network.separate(&[victim], &others);
    testbed.cluster.network.slow(Duration::ZERO);
    let silent = testbed.note(format!("node {victim}, which leads shards {hit:?}, falls silent"));
    let second = second?.release(Duration::ZERO).sent();
    let killed = testbed.note(format!("kill -9 node {victim}"));
    testbed.cluster.stop(&[victim], Signal::KILL)?;
    testbed.cluster.network.heal();
    testbed.expect_service(&hit, &others, silent);
    watch_leaders(testbed, &hit, silent)?;
    let mut storm = first.finish();
    storm.extend(second.finish());
    let steady = steady.finish();

    let is_in_flight =
        |op: &&Op| op.began() <= killed && op.settled().is_none_or(|it| it.ended > killed);
    let in_flight = storm.iter().chain(&steady).filter(is_in_flight).count();
    let resent = storm.iter().filter(|op| op.tries.len() > 1).count();
    testbed.note(format!("{in_flight} transactions were in flight at the kill; {resent} of the storm's had to be resent"));
    let won = elections(testbed)? - elections_before;
    testbed.note(format!("{won} elections were won, for {} shards and perhaps the map", hit.len()));
    testbed.note(format!(
        "a node's peak memory went from {memory_before} to {} MiB, of {MEMORY_MIB}",
        memory(testbed)
    ));
    let [ran, waited] = testbed.cluster.cpu(&others);
    testbed
        .note(format!("the nodes' threads ran for {ran:.1?}, and waited {waited:.1?} for a core"));
    tabulate(steady, &storm, &hit, silent, testbed.pace.rate);
    testbed.cluster.start(victim)
}

/// Notes every change among these lanes' leaders while the storm lasts.
fn watch_leaders(testbed: &Testbed, lanes: &[u32], since: Moment) -> Result<()> {
    let mut last = Vec::new();
    while testbed.now() < since + AFTER {
        let leaders = lanes.iter().map(|&lane| Ok(testbed.cluster.locate(lane)?.0));
        let leaders: Option<Vec<_>> = leaders.collect::<Result<_>>()?;
        if let Some(leaders) = leaders.filter(|it| *it != last) {
            testbed.note(format!("they are led by nodes {leaders:?}"));
            last = leaders;
        }
        sleep(STEP / 5);
    }
    Ok(())
}

fn steady_traffic(testbed: &mut Testbed, hosts: &[usize]) -> Result<ClientPool> {
    let first = testbed.fresh_guilds(STEADY_GUILDS as usize);
    let count = testbed.pace.rate * (BEFORE + AFTER + 4 * STEP).as_secs() as u32;
    let actions = (0..count).map(|place| {
        let lane = testbed.rng.u32(..LANES);
        payment(first + place % STEADY_GUILDS, &[lane, (lane + testbed.rng.u32(1..LANES)) % LANES])
    });
    let actions = actions.collect();
    Ok(ClientPool::sharing(STEADY_CONNECTIONS, &testbed.recorder, hosts, actions)?.insisting())
}

/// Prints commits a second around the moment `zero`.
fn tabulate(steady: Vec<Op>, storm: &[Op], hit: &[u32], zero: Moment, offered: u32) {
    let (hit, spared): (Vec<_>, Vec<_>) = steady.into_iter().partition(|op| {
        matches!(&op.action, Action::Transfer(it) if it.accounts.iter().any(|account| hit.contains(&(account % LANES))))
    });
    println!("  commits a second; {offered} steady ones are offered");
    println!("     from   steady: other shards  its shards  of offered     storm");
    for step in 0..AFTER.div_duration_f64(STEP) as u32 {
        let from = zero - 4 * STEP + STEP * step;
        let [spared, hit, storm] = [&spared, &hit, storm].map(|ops| {
            let commits = ops
                .iter()
                .filter_map(Op::values)
                .filter(|(_, at)| (from..from + STEP).contains(at));
            commits.count() as f64 / STEP.as_secs_f64()
        });
        let (from, share) =
            (from.as_secs_f64() - zero.as_secs_f64(), 100.0 * (spared + hit) / f64::from(offered));
        println!("  {from:+7.2}  {spared:21}  {hit:10}  {share:9.0}%  {storm:8}");
    }
}
