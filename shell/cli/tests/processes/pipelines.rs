//! Many callers on one connection, while nodes die and shards lose their majorities.
//!
//! Each write appends its own number to one of a few keys, so the keys end up as a record of what
//! took effect and in what order, and a key's length says how much of that a reader saw.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use redis::{Value, cmd, pipe};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, Traffic, eventually, succeeds},
    session::Session,
};

const KEYS: usize = 64;
const DIGITS: usize = 8;
const IN_FLIGHT: usize = 48;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Append,
    AppendWithId,
    Length,
    /// A hash command on a string.
    Mistake,
}

#[derive(Debug)]
struct Exchange {
    kind: Kind,
    key: usize,
    /// The key's length, or the first word of an error.
    reply: Result<usize, String>,
}

fn choose(number: usize) -> (Kind, usize) {
    let bits = (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ bits >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32;
    let kind = match bits % 64 {
        0 => Kind::Mistake,
        1..12 => Kind::Length,
        12..24 => Kind::AppendWithId,
        _ => Kind::Append,
    };
    (kind, bits as usize / 64 % KEYS)
}

fn send(session: &mut Session, number: usize) {
    let (kind, key) = choose(number);
    let (key, text, mut commands) = (format!("k{key}"), format!("{number:0DIGITS$}"), pipe());
    match kind {
        Kind::Append => commands.cmd("APPEND").arg(key).arg(text),
        Kind::AppendWithId => {
            commands.atomic().cmd("TXID").arg(number).cmd("APPEND").arg(key).arg(text)
        }
        Kind::Length => commands.cmd("STRLEN").arg(key),
        Kind::Mistake => commands.cmd("HSET").arg(key).arg("field").arg(text),
    };
    session.0.send_packed_command(&commands.get_packed_pipeline()).unwrap();
}

fn receive(session: &mut Session, number: usize) -> Exchange {
    let (kind, key) = choose(number);
    let replies = if kind == Kind::AppendWithId { 4 } else { 1 };
    let mut replies: Vec<_> = (0..replies).map(|_| session.0.recv_response().unwrap()).collect();
    let reply = match replies.pop().unwrap() {
        Value::Array(mut own) if kind == Kind::AppendWithId => own.pop().unwrap(),
        other => other,
    };
    let reply = match reply {
        Value::Int(length) => Ok(length as usize),
        Value::ServerError(error) => Err(error.code().to_owned()),
        other => panic!("command {number} got {other:?}"),
    };
    Exchange { kind, key, reply }
}

fn keep_pipeline_full(host: &str, answered: &AtomicUsize, stop: &AtomicBool) -> Vec<Exchange> {
    let (mut session, mut exchanges, mut sent) = (Session::open(host), Vec::new(), 0);
    while !stop.load(Relaxed) || exchanges.len() < sent {
        while !stop.load(Relaxed) && sent < exchanges.len() + IN_FLIGHT {
            send(&mut session, sent);
            sent += 1;
        }
        if exchanges.len() < sent {
            exchanges.push(receive(&mut session, exchanges.len()));
            answered.fetch_add(1, Relaxed);
        }
    }
    exchanges
}

/// Takes snapshots of every key's length.
fn observe(host: &str, stop: &AtomicBool) -> Vec<Vec<usize>> {
    let (mut session, mut lengths) = (Session::open(host), pipe());
    (0..KEYS).for_each(|key| _ = lengths.atomic().cmd("STRLEN").arg(format!("k{key}")));
    let mut snapshots = Vec::new();
    while !stop.load(Relaxed) {
        snapshots.extend(lengths.query(&mut session.0).ok());
        std::thread::sleep(Duration::from_millis(5));
    }
    snapshots
}

/// For each write that took effect, its key's length just afterwards.
fn final_lengths(session: &mut Session) -> HashMap<usize, usize> {
    let keys: Vec<_> = (0..KEYS).map(|key| format!("k{key}")).collect();
    let values: Vec<String> =
        eventually("the keys", || cmd("MGET").arg(&keys).query(&mut session.0).ok());
    let mut lengths = HashMap::new();
    for value in values {
        for end in (DIGITS..=value.len()).step_by(DIGITS) {
            let number = value[end - DIGITS..end].parse().unwrap();
            assert!(lengths.insert(number, end).is_none(), "{number} took effect twice");
        }
    }
    lengths
}

fn check_replies(exchanges: &[Exchange], lengths: &HashMap<usize, usize>) {
    let mut known = [0; KEYS];
    let mut in_doubt = HashSet::new();
    for (number, exchange @ Exchange { kind, key, reply }) in exchanges.iter().enumerate() {
        let (effect, what) = (lengths.get(&number), format!("{number}: {exchange:?}"));
        match (kind, reply.as_ref().map_err(String::as_str)) {
            (_, Err("UNAVAILABLE" | "OVERLOADED")) | (Kind::Mistake, Err("WRONGTYPE")) => {
                assert_eq!(effect, None, "{what}");
            }
            (Kind::Append | Kind::AppendWithId | Kind::Mistake, Err("UNKNOWN")) => {
                assert!(effect.is_none_or(|end| *end > known[*key]), "{what} landed early");
                in_doubt.extend(effect.map(|end| (*key, *end)));
            }
            (Kind::Append | Kind::AppendWithId | Kind::Length, Ok(&length)) => {
                assert_eq!(effect, (*kind != Kind::Length).then_some(&length), "{what}");
                // Only writes that were answered UNKNOWN may have landed since the last command.
                let before = length - effect.map_or(0, |_| DIGITS);
                let mut between = (known[*key] + DIGITS..=before).step_by(DIGITS);
                assert!(before >= known[*key], "{what} passed an earlier command");
                assert!(between.all(|end| in_doubt.contains(&(*key, end))), "{what} was passed");
                known[*key] = length;
            }
            _ => panic!("{what}"),
        }
    }
}

fn check_snapshots(exchanges: &[Exchange], snapshots: &[Vec<usize>]) {
    let plain = exchanges.iter().filter(|it| it.kind == Kind::Append);
    let plain: Vec<_> = plain.filter_map(|it| Some((it.key, *it.reply.as_ref().ok()?))).collect();
    for snapshot in snapshots {
        let is_missing = plain.iter().map(|&(key, end)| snapshot[key] < end);
        assert!(is_missing.is_sorted(), "a later write was seen without an earlier one");
    }
}

#[test]
fn one_connection_keeps_its_order_while_nodes_die_and_shards_lose_their_majorities() {
    let mut cluster = Cluster::start(5);
    let (first, last) = (cluster.host(0).to_owned(), cluster.host(4).to_owned());
    let mut session = Session::open(&first);
    let empty: Vec<_> = (0..KEYS).map(|key| (format!("k{key}"), "")).collect();
    eventually("empty strings", || cmd("MSET").arg(&empty).exec(&mut session.0).ok());

    let (answered, stop) = (AtomicUsize::new(0), AtomicBool::new(false));
    let await_replies = |count| {
        let goal = answered.load(Relaxed) + count;
        eventually("more replies", || (answered.load(Relaxed) >= goal).then_some(()));
    };
    let (exchanges, snapshots) = std::thread::scope(|scope| {
        let caller = scope.spawn(|| keep_pipeline_full(&first, &answered, &stop));
        let observer = scope.spawn(|| observe(&last, &stop));
        let faults = std::panic::AssertUnwindSafe(|| {
            await_replies(2000);
            cluster.kill(&[1]);
            await_replies(2000);
            cluster.restart(1);
            cluster.await_calm();
            // Three of five leave some shard without a majority, however the replicas lie.
            [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
            cluster.kill(&[3]);
            await_replies(2 * IN_FLIGHT);
            [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
            cluster.restart(3);
            cluster.await_calm();
            await_replies(2000);
        });
        let faults = std::panic::catch_unwind(faults);
        stop.store(true, Relaxed);
        faults.unwrap();
        (caller.join().unwrap(), observer.join().unwrap())
    });

    check_replies(&exchanges, &final_lengths(&mut session));
    check_snapshots(&exchanges, &snapshots);
    let count = |error: &str| exchanges.iter().filter(|it| it.reply == Err(error.into())).count();
    let errors = ["WRONGTYPE", "UNAVAILABLE", "OVERLOADED", "UNKNOWN"].map(|it| (it, count(it)));
    println!("{} commands, {} snapshots, {errors:?}", exchanges.len(), snapshots.len());
    assert!(count("WRONGTYPE") > 0 && count("UNAVAILABLE") > 0 && !snapshots.is_empty());
}

#[test]
fn multiplexed_trades_survive_a_crash() {
    let mut cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 500"));
    let mut run = Traffic::start(&cluster, "peak --multiplex --rate 1000 --duration 10");
    run.await_second(3);
    cluster.kill(&[1]);
    run.await_second(6);
    cluster.restart(1);
    let run = run.finish();
    cluster.await_calm();
    assert!(run["errors"] == 0 && run["committed"] != 0, "{}", run["first_error"]);
    let check = succeeds(cluster.workload("check peak"));
    assert_eq!(check["acknowledged"], run["committed"]);
}

#[test]
fn a_stopping_node_serves_a_connection_until_it_closes_it() {
    let cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    eventually("a first write", || cmd("SET").arg("k").arg(0).exec(&mut session.0).ok());
    cluster.signal(0, Signal::TERM);
    let mut served = 0;
    let ending = loop {
        match cmd("INCR").arg("k").query::<u64>(&mut session.0) {
            Ok(count) => served = count,
            Err(error) => break error,
        }
    };
    assert!(ending.is_io_error() && served > 0, "after {served} commands: {ending}");
    let mut other = Session::open(cluster.host(1));
    assert_eq!(cmd("GET").arg("k").query(&mut other.0), Ok(served), "all it ran was answered");
}

#[test]
fn unordered_connections_sell_each_serial_number_once() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load drop --players 500"));
    let options = "--numbered --fee --multiplex --unordered --rate 1000 --duration 2";
    let run = Traffic::start(&cluster, &format!("drop {options}")).finish();
    assert!(run["errors"] == 0 && run["committed"] != 0, "{}", run["first_error"]);
    let check = succeeds(cluster.workload("check drop"));
    assert_eq!(check["acknowledged"], run["committed"]);
}
