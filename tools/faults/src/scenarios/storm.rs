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
    history::{Deed, Moment, Op},
    stage::{Stage, all_lanes, payment},
};

const WAVES: [usize; 2] = [2000, 10_000];
const STEADY_GUILDS: u32 = 2000;
const STEADY_CONNECTIONS: usize = 4000;
const DELAY: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_millis(250);
const BEFORE: Duration = Duration::from_secs(3);
const AFTER: Duration = Duration::from_secs(7);

pub fn play(stage: &mut Stage) -> Result<()> {
    let leaders = stage.leaders()?;
    let victim = leaders[0];
    let others = stage.cluster.others(&[victim]);
    let (hit, spared): (Vec<_>, Vec<_>) =
        all_lanes().into_iter().partition(|&lane| leaders[lane as usize] == victim);

    // Half of the storm has its anchor on the victim, and half a participant.
    let [first, second] = WAVES.map(|size| {
        let guilds = (stage.fresh_guilds(size)..).take(size);
        let deeds = guilds.map(|guild| {
            let mut lanes = [&hit, &spared].map(|lanes| lanes[stage.rng.usize(..lanes.len())]);
            stage.rng.shuffle(&mut lanes);
            payment(guild, &lanes)
        });
        let deeds = deeds.collect();
        ClientPool::gather(&stage.recorder, &others, deeds).map(ClientPool::insisting)
    });
    let steady = steady_traffic(stage, &others)?.release(BEFORE + AFTER + 4 * STEP);
    sleep(BEFORE);
    let elections = |stage: &Stage| stage.cluster.total_of(&others, "total_elections_won");
    let memory = |stage: &Stage| {
        others.iter().filter_map(|&it| stage.cluster.peak_mib(it)).max().unwrap_or(0)
    };
    let (elections_before, memory_before) = (elections(stage)?, memory(stage));

    stage.cluster.network.slow(DELAY);
    let first = first?.release(6 * DELAY).sent();
    stage.cluster.network.separate(&[victim], &others);
    stage.cluster.network.slow(Duration::ZERO);
    let silent = stage.note(format!("node {victim}, which leads shards {hit:?}, falls silent"));
    let second = second?.release(Duration::ZERO).sent();
    let killed = stage.note(format!("kill -9 node {victim}"));
    stage.cluster.stop(&[victim], Signal::KILL)?;
    stage.cluster.network.heal();
    stage.expect_service(&hit, &others, silent);
    watch_leaders(stage, &hit, silent)?;
    let mut storm = first.finish();
    storm.extend(second.finish());
    let steady = steady.finish();

    let is_in_flight =
        |op: &&Op| op.began() <= killed && op.settled().is_none_or(|it| it.ended > killed);
    let in_flight = storm.iter().chain(&steady).filter(is_in_flight).count();
    let resent = storm.iter().filter(|op| op.tries.len() > 1).count();
    stage.note(format!("{in_flight} transactions were in flight at the kill; {resent} of the storm's had to be resent"));
    let won = elections(stage)? - elections_before;
    stage.note(format!("{won} elections were won, for {} shards and perhaps the map", hit.len()));
    stage.note(format!(
        "a node's peak memory went from {memory_before} to {} MiB, of {MEMORY_MIB}",
        memory(stage)
    ));
    let [ran, waited] = stage.cluster.cpu(&others);
    stage.note(format!("the nodes' threads ran for {ran:.1?}, and waited {waited:.1?} for a core"));
    tabulate(steady, &storm, &hit, silent, stage.pace.rate);
    stage.cluster.start(victim)
}

/// Notes every change among these lanes' leaders while the storm lasts.
fn watch_leaders(stage: &Stage, lanes: &[u32], since: Moment) -> Result<()> {
    let mut last = Vec::new();
    while stage.now() < since + AFTER {
        let leaders = lanes.iter().map(|&lane| Ok(stage.cluster.locate(lane)?.0));
        let leaders: Option<Vec<_>> = leaders.collect::<Result<_>>()?;
        if let Some(leaders) = leaders.filter(|it| *it != last) {
            stage.note(format!("they are led by nodes {leaders:?}"));
            last = leaders;
        }
        sleep(STEP / 5);
    }
    Ok(())
}

fn steady_traffic(stage: &mut Stage, hosts: &[usize]) -> Result<ClientPool> {
    let first = stage.fresh_guilds(STEADY_GUILDS as usize);
    let count = stage.pace.rate * (BEFORE + AFTER + 4 * STEP).as_secs() as u32;
    let deeds = (0..count).map(|place| {
        let lane = stage.rng.u32(..LANES);
        payment(first + place % STEADY_GUILDS, &[lane, (lane + stage.rng.u32(1..LANES)) % LANES])
    });
    let deeds = deeds.collect();
    Ok(ClientPool::sharing(STEADY_CONNECTIONS, &stage.recorder, hosts, deeds)?.insisting())
}

/// Prints commits a second around the moment `zero`.
fn tabulate(steady: Vec<Op>, storm: &[Op], hit: &[u32], zero: Moment, offered: u32) {
    let (hit, spared): (Vec<_>, Vec<_>) = steady.into_iter().partition(|op| {
        matches!(&op.deed, Deed::Transfer(it) if it.accounts.iter().any(|account| hit.contains(&(account % LANES))))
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
