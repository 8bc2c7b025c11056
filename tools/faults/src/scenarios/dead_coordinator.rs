//! A coordinator dies with intents on eight shards, and thousands of readers want those keys.
//!
//! To catch it between Prepare and Decide, it is made deaf just before its clients send: its
//! Prepares go out, and the replies never come.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::{
    NODES,
    check::{ANSWER_WITHIN, Promise},
    client_pool::ClientPool,
    history::{Answer, Moment, Op, Verb},
    testbed::{SETTLE_WITHIN, Testbed, all_lanes, look, payment},
};

const PARTICIPANTS: usize = 8;
/// The readers all want the first one's keys. Nobody asks about the others.
const TRANSACTIONS: usize = 20;
const READERS: usize = 5000;
/// Time for the Prepares to leave, and too little for the coordinator to give them up.
const LAST_WORDS: Duration = Duration::from_millis(150);
/// A node's count of its intents may be this old, so an earlier zero would prove nothing.
const STALEST_COUNT: Duration = Duration::from_millis(350);
/// Longer than the planner waits before it gives leaderships to a node that has returned.
const LEADERS_SETTLED_AFTER: Duration = Duration::from_secs(5);

pub fn alone(testbed: &mut Testbed) -> Result<()> {
    execute(testbed, READERS, false)
}

/// The second death meets whatever the first has left behind.
pub fn twice(testbed: &mut Testbed) -> Result<()> {
    [READERS / 10, READERS].into_iter().try_for_each(|readers| execute(testbed, readers, false))
}

pub fn with_its_anchor(testbed: &mut Testbed) -> Result<()> {
    execute(testbed, READERS, true)
}

fn execute(testbed: &mut Testbed, readers: usize, leads_anchor: bool) -> Result<()> {
    let leaders = testbed.leaders()?;
    let victim = leaders[0];
    let others = testbed.cluster.others(&[victim]);
    let elsewhere = all_lanes().into_iter().filter(|&lane| leaders[lane as usize] != victim);
    let lanes: Vec<_> =
        leads_anchor.then_some(0).into_iter().chain(elsewhere).take(1 + PARTICIPANTS).collect();

    let guild = testbed.fresh_guilds(TRANSACTIONS);
    let wanted = look(guild, &lanes[1..]);
    let client_pool = ClientPool::gather(&testbed.recorder, &others, vec![wanted; readers])?;
    let mut clients: Vec<_> = (0..TRANSACTIONS).map(|_| testbed.actor(victim)).collect();
    for (client, guild) in clients.iter_mut().zip(guild..) {
        client.once(payment(guild, &lanes));
    }
    testbed.await_settlement()?;
    // A coordinator prepares only on shards that it has just heard from.
    for client in &mut clients {
        client.once(look(guild, &lanes));
    }
    let lookups_before = testbed.cluster.total_of(&others, "total_lookups")?;
    testbed.cluster.network.cut(&others, &[victim]);
    let sent = testbed.note(format!("{TRANSACTIONS} transactions go to node {victim}"));
    for (client, guild) in clients.iter_mut().zip(guild..) {
        let mut op = testbed.recorder.begin(payment(guild, &lanes));
        client.attempt(&mut op, Verb::Abandon);
        testbed.recorder.keep(op);
    }
    sleep(LAST_WORDS);
    let killed =
        testbed.note(format!("kill -9 node {victim}; it leads the anchor: {leads_anchor}"));
    testbed.cluster.stop(&[victim], Signal::KILL)?;
    testbed.cluster.network.heal();

    let client_pool = client_pool.release(Duration::ZERO).sent();
    sleep((killed + STALEST_COUNT).saturating_sub(testbed.now()));
    let intents = testbed.cluster.total("open_intents")?;
    testbed.note(format!("{readers} readers have started, and {intents} intents are open"));
    testbed.await_settlement()?;
    let took = testbed.now() - killed;
    testbed.note(format!(
        "no intent is left: {took:.2?} after the kill, {:.2?} after sending",
        testbed.now() - sent
    ));
    testbed
        .verdict
        .expect(Promise::SettledInTime, took <= SETTLE_WITHIN, || format!("it took {took:?}"));

    judge_readers(testbed, &client_pool.finish(), killed)?;
    let lookups = testbed.cluster.total_of(&others, "total_lookups")? - lookups_before;
    testbed.note(format!(
        "{lookups} status lookups served {} reads of a shard",
        readers * PARTICIPANTS
    ));

    ensure!(lookups > 0, "the readers met no intent, so nothing was shown");
    let shared = lookups as usize <= readers * PARTICIPANTS / 8;
    testbed.verdict.expect(Promise::SharedLookups, shared, || format!("there were {lookups}"));

    testbed.cluster.start(victim)?;
    testbed.await_health()?;
    await_return_of_leaders(testbed, victim, &leaders)
}

/// A node that was away for a moment leads the same shards as before. One that the planner has
/// noticed to be down gets an even share, which may be of other shards, and then nothing more moves.
fn await_return_of_leaders(testbed: &mut Testbed, node: usize, before: &[usize]) -> Result<()> {
    let (mut seen, mut since) = (Vec::new(), testbed.now());
    testbed.wait_for(Promise::Recovers, "the node to lead its shards again", |testbed| {
        let leader = |lane| testbed.cluster.locate(lane).ok().and_then(|it| it.0);
        let leaders: Vec<_> = all_lanes().into_iter().map(leader).collect();
        let has_its_own =
            before.iter().zip(&leaders).all(|(&old, &new)| old != node || new == Some(node));
        let share = leaders.iter().filter(|&&leader| leader == Some(node)).count();
        if leaders != seen {
            (seen, since) = (leaders, testbed.now());
        }
        let is_settled = testbed.now() - since >= LEADERS_SETTLED_AFTER;
        (has_its_own || is_settled && share >= before.len() / NODES).then_some(())
    })
}

/// Every reader must be served at its first try, within the time allowed for one answer.
fn judge_readers(testbed: &mut Testbed, reads: &[Op], killed: Moment) -> Result<()> {
    let (mut waits, mut last) = (Vec::new(), Duration::ZERO);
    for read in reads {
        let end = read.tries.last().context("a reader sent nothing")?;
        let wait = end.ended - read.began();
        let served = matches!(end.answer, Answer::Values(_)) && wait <= ANSWER_WITHIN;
        let complaint = || format!("a reader got {:?}", read.tries);
        testbed.verdict.expect(Promise::MajorityServes, served, complaint);
        waits.push(wait);
        last = last.max(end.ended - killed);
    }
    waits.sort_unstable();
    let longest = waits.last().context("no readers")?;
    let median = waits[waits.len() / 2];
    testbed.note(format!("readers waited {median:.2?} at the median and {longest:.2?} at most; the last was done {last:.2?} after the kill"));
    Ok(())
}
