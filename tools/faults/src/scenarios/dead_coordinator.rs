//! A coordinator dies with intents on eight shards, and thousands of readers want those keys.
//!
//! To catch it between Prepare and Decide, it is made deaf just before its clients send: its
//! Prepares go out, and the replies never come.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::{
    check::{ANSWER_WITHIN, Promise},
    client_pool::ClientPool,
    history::{Answer, Moment, Op, Verb},
    stage::{Stage, all_lanes, look, payment},
};

const PARTICIPANTS: usize = 8;
/// The readers all want the first one's keys. Nobody asks about the others.
const TRANSACTIONS: usize = 20;
const READERS: usize = 5000;
const SETTLE_WITHIN: Duration = Duration::from_secs(5);
/// Time for the Prepares to leave, and too little for the coordinator to give them up.
const LAST_WORDS: Duration = Duration::from_millis(150);
/// A node's count of its intents may be this old, so an earlier zero would prove nothing.
const STALEST_COUNT: Duration = Duration::from_millis(350);

pub fn alone(stage: &mut Stage) -> Result<()> {
    [READERS / 10, READERS].into_iter().try_for_each(|readers| play(stage, readers, false))
}

pub fn with_its_anchor(stage: &mut Stage) -> Result<()> {
    play(stage, READERS, true)
}

fn play(stage: &mut Stage, readers: usize, leads_anchor: bool) -> Result<()> {
    let leaders = stage.leaders()?;
    let victim = leaders[0];
    let others = stage.cluster.others(&[victim]);
    let elsewhere = all_lanes().into_iter().filter(|&lane| leaders[lane as usize] != victim);
    let lanes: Vec<_> =
        leads_anchor.then_some(0).into_iter().chain(elsewhere).take(1 + PARTICIPANTS).collect();

    let guild = stage.fresh_guilds(TRANSACTIONS);
    let wanted = look(guild, &lanes[1..]);
    let client_pool = ClientPool::gather(&stage.recorder, &others, vec![wanted; readers])?;
    let mut clients: Vec<_> = (0..TRANSACTIONS).map(|_| stage.actor(victim)).collect();
    for (client, guild) in clients.iter_mut().zip(guild..) {
        client.once(payment(guild, &lanes));
    }
    stage.await_settlement()?;
    // A coordinator prepares only on shards that it has just heard from.
    for client in &mut clients {
        client.once(look(guild, &lanes));
    }
    let lookups_before = stage.cluster.total("total_lookups")?;
    stage.cluster.network.cut(&others, &[victim]);
    let sent = stage.note(format!("{TRANSACTIONS} transactions go to node {victim}"));
    for (client, guild) in clients.iter_mut().zip(guild..) {
        let mut op = stage.recorder.begin(payment(guild, &lanes));
        client.attempt(&mut op, Verb::Abandon);
        stage.recorder.keep(op);
    }
    sleep(LAST_WORDS);
    let killed = stage.note(format!("kill -9 node {victim}; it leads the anchor: {leads_anchor}"));
    stage.cluster.stop(&[victim], Signal::KILL)?;
    stage.cluster.network.heal();

    let client_pool = client_pool.release(Duration::ZERO).sent();
    sleep((killed + STALEST_COUNT).saturating_sub(stage.now()));
    let intents = stage.cluster.total("open_intents")?;
    stage.note(format!("{readers} readers have started, and {intents} intents are open"));
    stage.await_settlement()?;
    let took = stage.now() - killed;
    stage.note(format!(
        "no intent is left: {took:.2?} after the kill, {:.2?} after sending",
        stage.now() - sent
    ));
    stage
        .verdict
        .expect(Promise::SettledInTime, took <= SETTLE_WITHIN, || format!("it took {took:?}"));

    judge_readers(stage, &client_pool.finish(), killed)?;
    let lookups = stage.cluster.total("total_lookups")?.saturating_sub(lookups_before);
    stage.note(format!(
        "{lookups} status lookups served {} reads of a shard",
        readers * PARTICIPANTS
    ));

    ensure!(lookups > 0, "the readers met no intent, so nothing was shown");
    let shared = lookups as usize <= readers * PARTICIPANTS / 8;
    stage.verdict.expect(Promise::SharedLookups, shared, || format!("there were {lookups}"));

    stage.cluster.start(victim)?;
    stage.await_health()?;
    // Otherwise it might be handed a participant in the next round, just before it is killed.
    stage.wait_for(Promise::Recovers, "the node to lead its shards again", |stage| {
        let leads = |lane| stage.cluster.locate(lane).is_ok_and(|it| it.0 == Some(victim));
        let mut its_lanes = (0..).zip(&leaders).filter(|(_, leader)| **leader == victim);
        its_lanes.all(|(lane, _)| leads(lane)).then_some(())
    })
}

/// Every reader must be served at its first try, within the time allowed for one answer.
fn judge_readers(stage: &mut Stage, reads: &[Op], killed: Moment) -> Result<()> {
    let (mut waits, mut last) = (Vec::new(), Duration::ZERO);
    for read in reads {
        let end = read.tries.last().context("a reader sent nothing")?;
        let wait = end.ended - read.began();
        let served = matches!(end.answer, Answer::Values(_)) && wait <= ANSWER_WITHIN;
        let complaint = || format!("a reader got {:?}", read.tries);
        stage.verdict.expect(Promise::MajorityServes, served, complaint);
        waits.push(wait);
        last = last.max(end.ended - killed);
    }
    waits.sort_unstable();
    let longest = waits.last().context("no readers")?;
    let median = waits[waits.len() / 2];
    stage.note(format!("readers waited {median:.2?} at the median and {longest:.2?} at most; the last was done {last:.2?} after the kill"));
    Ok(())
}
