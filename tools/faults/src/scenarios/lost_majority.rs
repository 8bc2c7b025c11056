//! Some nodes die, which takes the majority from some shards. Three take it from the shard map's group too.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::{
    check::Promise,
    client_pool::ClientPool,
    history::{Answer, Try},
    testbed::{Testbed, all_lanes, look, payment},
};

const DOOMED: usize = 3000;
const MEDDLING: Duration = Duration::from_secs(3);
const PROBES: usize = 50;

/// So many nodes are a majority of the shard map's group.
pub const MOST_OF_MAP: usize = 3;

pub fn execute(testbed: &mut Testbed, deaths: usize) -> Result<()> {
    testbed.start_load();
    let (victims, lost) = choose(testbed, deaths)?;
    let healthy: Vec<_> = all_lanes().into_iter().filter(|lane| !lost.contains(lane)).collect();
    let killed = testbed.note(format!("kill -9 nodes {victims:?}: shards {lost:?} are lost"));
    testbed.cluster.stop(&victims, Signal::KILL)?;
    let (up, guild) = (testbed.cluster.up(), testbed.fresh_guilds(1));

    let refusals = |testbed: &mut Testbed, is_noticed: bool| -> Result<()> {
        let actions = lost.iter().flat_map(|&lane| [look(guild, &[lane]), payment(guild, &[lane])]);
        let tries = ClientPool::gather(&testbed.recorder, &up, actions.collect())?
            .release(Duration::ZERO)
            .tries();
        for it in &tries {
            // A write sent before the loss was noticed may be in the last replica's log.
            let may_be_logged = !is_noticed && it.answer == Answer::Unknown;
            let refused = matches!(it.answer, Answer::Refused(_)) || may_be_logged;
            testbed.verdict.expect(Promise::MinorityRefuses, refused, || format!("{it:?}"));
        }
        testbed.note(format!(
            "reads and writes of lost shards are refused within {:.2?}",
            longest(&tries)
        ));
        Ok(())
    };
    refusals(testbed, false)?;
    testbed.expect_service(&healthy, &up, killed);
    sleep(Duration::from_secs(1));
    refusals(testbed, true)?;

    // These want a healthy key and a lost one, with the ID on either side.
    let doomed = [[healthy[0], lost[0]], [lost[0], healthy[0]]].map(|lanes| payment(guild, &lanes));
    let doomed = doomed.into_iter().cycle().take(DOOMED).collect();
    let meddlers = ClientPool::gather(&testbed.recorder, &up, doomed)?.release(MEDDLING);
    let probes = vec![payment(guild, &healthy[..2]); PROBES];
    let tries = ClientPool::sharing(1, &testbed.recorder, &up, probes)?.release(MEDDLING).tries();
    for it in &tries {
        let served = matches!(it.answer, Answer::Values(_));
        testbed.verdict.expect(Promise::MajorityServes, served, || {
            format!("a healthy key is locked up: {it:?}")
        });
    }
    testbed.note(format!(
        "a key that {DOOMED} doomed transactions also want commits within {:.0?}",
        longest(&tries)
    ));
    for it in meddlers.tries() {
        let refused = matches!(it.answer, Answer::Refused(_));
        testbed.verdict.expect(Promise::MinorityRefuses, refused, || format!("{it:?}"));
    }

    let (last, others) = (victims[deaths - 1], &victims[..deaths - 1]);
    let restarted = testbed.note(format!("restart nodes {others:?}"));
    others.iter().try_for_each(|&node| testbed.cluster.start(node))?;
    testbed.expect_service(&all_lanes(), &up, restarted);
    testbed.cluster.start(last)
}

fn longest(tries: &[Try]) -> Duration {
    tries.iter().map(|it| it.ended - it.sent).max().unwrap_or_default()
}

/// So many of the map's replicas, and the shards whose majority they hold.
pub fn choose(testbed: &Testbed, count: usize) -> Result<(Vec<usize>, Vec<u32>)> {
    let cluster = &testbed.cluster;
    let map = cluster.numbers(&cluster.status(0).context("no status")?.map.replicas);
    ensure!(map.len() / 2 + 1 == MOST_OF_MAP, "the shard map's group is {map:?}");
    let homes: Vec<_> =
        all_lanes().into_iter().map(|lane| Ok(cluster.locate(lane)?.1)).collect::<Result<_>>()?;
    let mut losses = (0..map.len()).map(|at| {
        let victims = Vec::from_iter(map.iter().copied().cycle().skip(at).take(count));
        let is_lost = |lane: &u32| {
            victims.iter().filter(|node| homes[*lane as usize].contains(node)).count() >= 2
        };
        let lost = Vec::from_iter(all_lanes().into_iter().filter(is_lost));
        (victims, lost)
    });
    losses
        .find(|(_, lost)| (1..homes.len() - 1).contains(&lost.len()))
        .context("no set of nodes will do")
}
