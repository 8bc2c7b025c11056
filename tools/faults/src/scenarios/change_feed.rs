//! Consumers follow the change feed while one fault follows another. The whole feed must rebuild the
//! data exactly, its shares must add up to it, and each key's history must agree with it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use redis::{Cmd, FromRedisValue, cmd};
use serde::Deserialize;

use super::mixed::{self, Fault::*};
use crate::{
    actor::{Actor, interpret},
    check::{Promise, Verdict},
    economy::alone,
    history::Answer,
    load::{Load, insist},
    testbed::Testbed,
};

const SHARES: u16 = 3;
/// How many keys' histories are compared with the feed: the busiest, and as many others.
const KEYS_CHECKED: usize = 10;

#[derive(Debug, PartialEq, Deserialize)]
struct Line {
    id: Option<String>,
    cursor: String,
    changes: Vec<Change>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Change {
    key: String,
    field: Option<String>,
    add: Option<i64>,
    before: Option<String>,
    after: Option<String>,
}

/// Every value in this economy is an integer. They are listed by key and field.
type Data<'a> = BTreeMap<(&'a str, Option<&'a str>), i64>;

pub fn execute(testbed: &mut Testbed) -> Result<()> {
    ask::<()>(&mut testbed.actor(0), cmd("HISTORY").arg(("ENABLE", 3600)))?;
    let is_over = &AtomicBool::new(false);
    let shares = [(0, 1)].into_iter().chain((0..SHARES).map(|index| (index, SHARES)));
    let mut feeds = thread::scope(|scope| {
        let consumers = shares.enumerate().map(|(host, share)| {
            let actor = testbed.actor(host);
            scope.spawn(move || consume(actor, share, is_over))
        });
        let consumers: Vec<_> = consumers.collect();
        let outcome = inflict_faults(testbed);
        is_over.store(true, Relaxed);
        let feeds = consumers.into_iter().map(|it| it.join().expect("a consumer panicked"));
        outcome.and(feeds.collect::<Result<Vec<_>>>())
    })?;

    let whole = feeds.remove(0);
    testbed.note(format!("the feed has {} transactions", whole.len()));
    let mut shared: Vec<_> = feeds.into_iter().flatten().collect();
    shared.sort_by(|a, b| a.cursor.cmp(&b.cursor));
    testbed.verdict.expect(Promise::WholeFeed, shared == whole, || {
        format!("the shares have {} lines, and are not the feed's {}", shared.len(), whole.len())
    });
    let data = replay(&whole, &mut testbed.verdict);
    compare_with_cluster(testbed, &data)?;
    compare_key_histories(testbed, &whole)
}

fn inflict_faults(testbed: &mut Testbed) -> Result<()> {
    let pipelines = Load::pipelines(&testbed.recorder, testbed.rng.u64(..));
    mixed::deal(testbed, vec![Kill, KillAll, Terminate, Pause, Isolate, Mute, Wipe, Replace])?;
    drop((pipelines, testbed.load.take()));
    // A write that got no reply may still land.
    sleep(Duration::from_secs(6));
    testbed.await_settlement()
}

/// Reads one share of the feed, until it has all that was acknowledged when the faults were over.
fn consume(mut actor: Actor, share: (u16, u16), is_over: &AtomicBool) -> Result<Vec<Line>> {
    let (mut feed, mut cursor, mut end) = (Vec::<Line>::new(), None::<String>, None);
    for request in 0.. {
        let is_last = is_over.load(Relaxed);
        let mut command = cmd("CHANGES");
        command.arg(cursor.map(|it| ("AFTER", it))).arg("PART").arg(share);
        let (next, lines, head): (String, Vec<String>, String) = ask(&mut actor, &command)?;
        feed.extend(parse(&lines)?);
        end = end.or(is_last.then_some(head));
        if end.as_ref().is_some_and(|end| next >= *end) {
            break;
        }
        // Now and then it restarts, through another node and from the last line that it stored.
        let stored = feed.last().filter(|_| request % 10 == 0).inspect(|_| actor.move_on());
        cursor = Some(stored.map_or(next, |line| line.cursor.clone()));
        sleep(Duration::from_millis(10));
    }
    Ok(feed)
}

/// Applies the lines in order. Each must fit what came before, and move coins without making any.
fn replay<'a>(feed: &'a [Line], verdict: &mut Verdict) -> Data<'a> {
    let (mut data, mut last) = (Data::new(), "");
    for line in feed {
        let (mut fits, mut coins) = (last < &*line.cursor, 0);
        last = &line.cursor;
        for Change { key, field, add, before, after } in &line.changes {
            let number = |text: &Option<String>| text.as_ref().and_then(|it| it.parse().ok());
            let place = (&**key, field.as_deref());
            let old = data.get(&place).copied();
            fits &= add.is_some() || number(before) == old;
            let new = add.map(|amount| old.unwrap_or(0) + amount).or(number(after)).unwrap_or(0);
            coins += if place.1 == Some("coins") { new - old.unwrap_or(0) } else { 0 };
            data.insert(place, new);
        }
        verdict.expect(Promise::WholeFeed, fits && coins == 0, || format!("{line:?}"));
    }
    data
}

/// Every write adds to marks of its own, so this also shows that each is in the feed exactly once.
fn compare_with_cluster(testbed: &mut Testbed, data: &Data) -> Result<()> {
    let (mut actor, entries) = (testbed.actor(0), data.iter().collect::<Vec<_>>());
    for chunk in entries.chunks(500) {
        let mut reads = redis::pipe();
        for ((key, field), _) in chunk {
            reads.cmd(if field.is_some() { "HGET" } else { "GET" }).arg(key).arg(field);
        }
        for ((place, replayed), read) in
            chunk.iter().zip(insist(&mut actor, |it| it.fetch(&reads))?)
        {
            testbed.verdict.expect(Promise::WholeFeed, **replayed == read, || {
                format!("the feed makes {place:?} {replayed}, and it is {read}")
            });
        }
    }
    let mut keys: Vec<_> = data.keys().map(|(key, _)| key).collect();
    keys.dedup();
    let count: usize = ask(&mut actor, &cmd("DBSIZE"))?;
    testbed.verdict.expect(Promise::WholeFeed, count == keys.len(), || {
        format!("the feed has {} of {count} keys", keys.len())
    });
    Ok(())
}

fn compare_key_histories(testbed: &mut Testbed, feed: &[Line]) -> Result<()> {
    let mut by_key: HashMap<&str, Vec<&Line>> = HashMap::new();
    for line in feed.iter().rev() {
        for same in line.changes.chunk_by(|a, b| a.key == b.key) {
            by_key.entry(&same[0].key).or_default().push(line);
        }
    }
    let mut keys: Vec<_> = by_key.into_iter().collect();
    keys.sort_by_key(|(key, lines)| (lines.len(), *key));
    let others = keys.iter().step_by(keys.len().div_ceil(KEYS_CHECKED).max(1));
    let mut actor = testbed.actor(1);
    for (key, expected) in keys.iter().rev().take(KEYS_CHECKED).chain(others) {
        let (mut history, mut before) = (Vec::new(), None::<String>);
        loop {
            let mut command = cmd("HISTORY");
            command.arg(("KEY", key, "COUNT", 100)).arg(before.map(|it| ("BEFORE", it)));
            let lines: Vec<String>;
            (before, lines) = ask(&mut actor, &command)?;
            history.extend(parse(&lines)?);
            if before.is_none() {
                break;
            }
        }
        testbed.verdict.expect(
            Promise::WholeFeed,
            history.iter().eq(expected.iter().copied()),
            || {
                format!(
                    "{key} has {} lines of history, and not the feed's {}",
                    history.len(),
                    expected.len()
                )
            },
        );
    }
    Ok(())
}

fn parse(lines: &[String]) -> Result<Vec<Line>> {
    lines.iter().map(|line| Ok(serde_json::from_str(line)?)).collect()
}

/// Asks until the reply is final. An error that is final, such as `TOOOLD`, fails the scenario.
fn ask<T: FromRedisValue>(actor: &mut Actor, command: &Cmd) -> Result<T> {
    let is_final = |reply: &redis::Value| {
        !matches!(reply, redis::Value::ServerError(_))
            || matches!(interpret(reply.clone()), Answer::Nonsense(_))
    };
    let reply = insist(actor, |actor| actor.ask(&alone(command))?.pop().filter(is_final))?;
    ensure!(!matches!(reply, redis::Value::ServerError(_)), "{command:?} got {reply:?}");
    T::from_redis_value(reply).map_err(|error| anyhow!("{command:?} got {error}"))
}
