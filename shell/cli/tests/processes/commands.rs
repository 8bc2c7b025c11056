//! Every family of commands, across shards and through different nodes, in RESP2 and RESP3.

use std::collections::{BTreeMap, BTreeSet};

use redis::Commands;
use tallyport_client::{Client, Error, Outcome, Test, Transaction};

use crate::{
    harness::{Cluster, eventually},
    session::{Session, had_no_effect},
};

/// Takes turns between the nodes, so that every read also shows a commit acknowledged elsewhere.
#[track_caller]
fn converse(cluster: &Cluster, script: &[(&str, &str)]) {
    let protocols = ["resp2", "resp3"].into_iter().cycle();
    let mut sessions: Vec<Session> = cluster
        .hosts()
        .iter()
        .zip(protocols)
        .map(|(host, protocol)| Session::with_protocol(host, protocol))
        .collect();
    for (nth, (commands, expected)) in script.iter().enumerate() {
        sessions[nth % cluster.hosts().len()].expect(commands, expected);
    }
    cluster.await_calm();
}

#[test]
fn strings_counters_and_hashes_behave_as_in_redis() {
    converse(
        &Cluster::start(3),
        &[
            ("PING", "PONG"),
            ("ECHO hello; SELECT 0; CLIENT SETNAME shop; CLIENT GETNAME", "shop"),
            ("GET a", "nil"),
            ("SET a 1", "OK"),
            ("MSET b 2 c 3 d four", "OK"),
            ("MGET a b c d e", "[1 2 3 four nil]"),
            ("EXISTS a b e a", ":3"),
            ("INCR a", ":2"),
            ("INCRBY b 40", ":42"),
            ("DECR e", ":-1"),
            ("DECRBY c 5", ":-2"),
            ("INCR d", "-ERR value is not an integer"),
            ("INCRBY a 9223372036854775807", "-ERR increment or decrement would overflow"),
            ("DEL a b nothing", ":2"),
            ("MGET a b c", "[nil nil -2]"),
            ("HSET h f 1 g two", ":2"),
            ("HSET h f 5", ":0"),
            ("HGET h f", "5"),
            ("HMGET h g missing f", "[two nil 5]"),
            ("HINCRBY h f -7", ":-2"),
            ("HLEN h", ":2"),
            ("HDEL h g missing", ":1"),
            ("HGETALL h", "[f -2]"),
            ("GET h", "-WRONGTYPE"),
            ("HSET c f 1", "-WRONGTYPE"),
            ("HDEL h f", ":1"),
            ("EXISTS h", ":0"),
            ("HSET h f 1; DEL h; HSET h g 2; HGETALL h", "[g 2]"),
            ("SET h plain; GET h", "plain"),
        ],
    );
}

#[test]
fn a_trade_happens_once_and_its_outcome_never_changes() {
    let trade = |id: &str| {
        format!(
            "TXN {id} IF wallet:{{ann}} GE 30 HIF inv:{{bob}} sword EQ +3 HIF inv:{{ann}} sword ABSENT
             ADD wallet:{{ann}} -30 ADD wallet:{{bob}} 30
             HDEL inv:{{bob}} sword HSET inv:{{ann}} sword +3 GET wallet:{{ann}}"
        )
    };
    let too_large = format!("SET big {}; TXN large SET a 1 GET big", "x".repeat(70_000));
    converse(
        &Cluster::start(3),
        &[
            ("SET wallet:{ann} 100; HSET inv:{bob} sword +3", ":1"),
            (&trade("order-17"), "[committed [70]]"),
            (&trade("order-17"), "[committed [70]]"),
            ("OUTCOME order-17", "[committed [70]]"),
            ("TXN order-17 SET a 1", "-IDREUSED"),
            ("MGET wallet:{ann} wallet:{bob}", "[70 30]"),
            ("HGET inv:{ann} sword", "+3"),
            ("HDEL inv:{ann} sword", ":1"),
            // An abort is as final as a commit, even when its guard would now hold.
            (&trade("{ann}order-18"), "[aborted guard :2]"),
            ("HSET inv:{bob} sword +3", ":1"),
            (&trade("{ann}order-18"), "[aborted guard :2]"),
            ("OUTCOME {ann}order-18", "[aborted guard :2]"),
            // Asking first fences the ID.
            ("OUTCOME order-19", "[aborted fenced :0]"),
            (&trade("order-19"), "[aborted fenced :0]"),
            // Clauses see the writes before them.
            (
                "TXN serial ADD n 5 IF n EQ 5 HADD h f 2 GET n HGET h f GET a",
                "[committed [5 2 nil]]",
            ),
            (
                "TXN guards IF a ABSENT IF a LT 1 IF n NE 6 IF n GT 4 HIF h f LE 2 DEL n",
                "[committed []]",
            ),
            ("TXN t1 SET a 1 ADD wallet:{bob} 9223372036854775807", "[aborted overflow :2]"),
            ("TXN t2 SET a 1 SET b two ADD b 1", "[aborted notinteger :3]"),
            ("TXN t3 SET a 1 GET h", "[aborted wrongtype :2]"),
            (&too_large, "[aborted toolarge :0]"),
            ("MGET a b n wallet:{ann} wallet:{bob}", "[nil nil nil 70 30]"),
            // A malformed request leaves its ID unused.
            ("TXN t4 ADD a one", "-ERR"),
            ("TXN t4 ADD a 1", "[committed []]"),
        ],
    );
}

#[test]
fn a_block_takes_effect_whole_or_not_at_all() {
    let cluster = Cluster::start(3);
    converse(
        &cluster,
        &[
            ("MULTI; SET a 1; INCR b; HSET h f v; GET a; EXEC", "[OK :1 :1 1]"),
            ("MULTI; SET a 2; DISCARD; GET a", "1"),
            ("MULTI; SET a 3; INCR h; EXEC", "-EXECABORT"),
            ("MULTI; SET a 4; NONSENSE; EXEC", "-EXECABORT"),
            ("WATCH a b; MULTI; INCR a; EXEC", "[:2]"),
            ("WATCH a; SET a 5; UNWATCH; MULTI; GET a; EXEC", "[5]"),
            ("MULTI; TXID block-1; INCR a; INCR b; EXEC", "[OK :6 :2]"),
            ("MULTI; TXID block-1; INCR a; INCR b; EXEC", "[OK :6 :2]"),
            ("OUTCOME block-1", "[committed [OK :6 :2]]"),
            ("MULTI; TXID block-2; INCR a; INCR h; EXEC", "-EXECABORT"),
            ("OUTCOME block-2", "[aborted error :3]"),
            ("MGET a b", "[6 2]"),
        ],
    );

    let (mut watcher, mut rival) = (Session::open(cluster.host(0)), Session::open(cluster.host(1)));
    let reply = eventually("a final reply", || {
        watcher.expect("UNWATCH; WATCH a", "OK");
        rival.expect("SET a 7; SET a 6", "OK");
        Some(watcher.send("MULTI; SET b 99; EXEC")).filter(|reply| !had_no_effect(reply))
    });
    assert_eq!(reply, "nil", "a watched key changed, though it changed back");
    rival.expect("GET b", "2");
}

#[test]
fn a_pipeline_runs_in_order_and_values_are_binary_safe() {
    let cluster = Cluster::start(3);
    let Session(mut connection) = Session::open(cluster.host(1));
    let mut pipeline = redis::pipe();
    for n in 0..300 {
        let key = format!("key{}", n % 7);
        pipeline.set(&key, n).ignore().get(&key);
    }
    let seen: Vec<i64> = eventually("a whole pipeline", || pipeline.query(&mut connection).ok());
    assert_eq!(seen, Vec::from_iter(0..300));

    let (key, value) = (b"\0\r\n\xff", Vec::from_iter((0..1 << 20).map(|n| (n % 251) as u8)));
    let fields = BTreeMap::from_iter((0..2000).map(|n| (format!("field{n}"), n)));
    eventually("a write", || connection.set::<_, _, ()>(key, &value).ok());
    eventually("a write", || {
        redis::cmd("HSET").arg("wide").arg(&fields).exec(&mut connection).ok()
    });
    let Session(mut other) = Session::with_protocol(cluster.host(2), "resp3");
    assert!(eventually("a read", || other.get::<_, Vec<u8>>(key).ok()) == value);
    assert_eq!(
        eventually("a read", || other.hgetall::<_, BTreeMap<String, i32>>("wide").ok()),
        fields
    );
}

#[test]
fn the_client_locates_keys_and_trades_past_a_dead_node() {
    let mut cluster = Cluster::start(3);
    let mut client = Client::new(cluster.hosts()).with_timeout(crate::harness::TIMEOUT);
    let places = ["a", "b", "c", "x{a}"].map(|key| client.locate(key).unwrap());
    assert_eq!(places[0].shard, places[3].shard);
    assert!(places.iter().any(|place| place.shard != places[0].shard));
    assert_eq!(
        BTreeSet::from_iter(places[0].replicas.iter().map(String::as_str)),
        BTreeSet::from_iter(cluster.hosts())
    );
    let leader = eventually("a leader", || client.locate("a").unwrap().leader);
    assert!(places[0].replicas.contains(&leader));

    let gift =
        Transaction::near("wallet:{ann}").add("wallet:{ann}", 50).hset("inv:{bob}", "sword", "+3");
    assert!(client.run(&gift).unwrap().is_committed());
    cluster.kill(&[0]);
    let trade = || {
        Transaction::near("wallet:{ann}")
            .require_field("inv:{bob}", "sword", Test::Exists)
            .require("wallet:{ann}", Test::AtLeast(20))
            .add("wallet:{ann}", -20)
            .hdel("inv:{bob}", "sword")
            .get("wallet:{ann}")
    };
    let (first, paid) = (trade(), Outcome::Committed(vec![redis::Value::BulkString(b"30".into())]));
    assert_eq!(client.run(&first).unwrap(), paid);
    assert_eq!(client.outcome(first.id()).unwrap(), paid);
    assert_eq!(
        client.run(&trade()).unwrap(),
        Outcome::Aborted { reason: "guard".into(), clause: 1 }
    );
    let reused = client.run(&Transaction::with_id(first.id()).del("a"));
    assert!(matches!(reused, Err(Error::Refused(line)) if line.starts_with("IDREUSED")));
}
