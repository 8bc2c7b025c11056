//! Shards that split in service, as an operator and a client meet them.

use std::{collections::BTreeSet, thread};

use serde_json::Value;
use tallyport_client::{Client, Transaction};
use tallyport_model::Slot;

use crate::{
    client_commands::converse,
    harness::{Cluster, Process, Traffic, eventually, succeeds, tallyport},
    session::Session,
};

#[track_caller]
fn run(cluster: &Cluster, arguments: &str) -> String {
    let output = tallyport(&format!("{arguments} --host {}", cluster.host(0))).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn lines(cluster: &Cluster, arguments: &str) -> Vec<Value> {
    run(cluster, arguments).lines().map(|line| line.parse().unwrap()).collect()
}

/// Sends a read again if it is refused, as it may be during an election.
fn read<T: redis::FromRedisValue>(session: &mut Session, command: &redis::Cmd) -> T {
    eventually("a final reply", || match command.query(&mut session.0) {
        Err(error) if matches!(error.code(), Some("UNAVAILABLE" | "OVERLOADED")) => None,
        reply => Some(reply.unwrap()),
    })
}

fn keys(session: &mut Session) -> BTreeSet<Vec<u8>> {
    read(session, redis::cmd("KEYS").arg("*"))
}

#[test]
fn shards_split_under_trades_and_a_crash_while_the_feed_a_scan_and_a_backup_go_on() {
    let mut source = Cluster::start(3);
    let shards = source.await_calm()["shards"]["total"].as_u64().unwrap();
    succeeds(source.workload("load peak --players 300"));
    run(&source, "history enable --retain 1d");
    let dir = source.path("backup").display().to_string();
    run(&source, &format!("backup --to {dir}"));
    let follow = format!("backup --host {} --to {dir} --follow --interval 200ms", source.host(0));
    let log = source.path("backup.log");
    let mut follower = Process::start(tallyport(&follow), &log);

    let (mut client, mut session) = (Client::new(source.hosts()), Session::open(source.host(0)));
    let mut mark =
        |id: &str| _ = client.run(&Transaction::with_id(id.to_owned()).add("marks", 1)).unwrap();
    (0..200).for_each(|it| session.expect(&format!("SET lasting:{it} 1 PXAT 9000000000000"), "OK"));
    mark("mark-first");
    let cursor =
        lines(&source, "history key marks --json")[0]["cursor"].as_str().unwrap().to_owned();
    let mut unscanned = keys(&mut session);
    let mut scan = |session: &mut Session, from: u64| {
        let (next, page): (u64, Vec<Vec<u8>>) =
            read(session, redis::cmd("SCAN").arg(from).arg("COUNT").arg(40));
        page.iter().for_each(|key| _ = unscanned.remove(key));
        next
    };

    let mut traffic = Traffic::start(&source, "peak --rate 400 --duration 10 --give-up 60");
    let (mut place, splits) = (0, ["marks", "a", "marks", "b", "marks", "c"]);
    for (number, key) in splits.into_iter().enumerate() {
        traffic.await_second(number as u32 + 1);
        place = scan(&mut session, place);
        run(&source, &format!("split --key {key}"));
        match number {
            2 => follower.stop(),
            3 => {
                source.kill(&[2]);
                source.restart(2);
            }
            4 => follower = Process::start(tallyport(&follow), &log),
            _ => {}
        }
        mark(&format!("mark-{number}"));
    }
    let report = traffic.finish();
    mark("mark-last");
    assert_eq!(source.await_calm()["shards"]["total"], shards + splits.len() as u64);
    succeeds(source.workload("check peak"));
    while place != 0 {
        place = scan(&mut session, place);
    }
    assert!(unscanned.is_empty());

    let ids = |lines: Vec<Value>| {
        Vec::from_iter(lines.iter().filter_map(|it| Some(it["id"].as_str()?.to_owned())))
    };
    let feed = ids(lines(&source, &format!("changes --after {cursor}")));
    assert_eq!(BTreeSet::from_iter(&feed).len(), feed.len());
    // Besides the trades and the marks, there is the workload's note of its run.
    assert_eq!(report["committed"], feed.len() - (splits.len() + 1) - 1);
    let history = ids(lines(&source, "history key marks --json"));
    assert_eq!(history.len(), splits.len() + 2);
    assert!(feed.iter().filter(|id| id.starts_with("mark-")).eq(history.iter().rev().skip(1)));

    let last = lines(&source, "history key marks --json")[0]["time"].as_str().unwrap().to_owned();
    eventually("the last commit to be copied", || {
        let check = tallyport(&format!("restore --check --from {dir} --until {last}")).output();
        check.unwrap().status.success().then_some(())
    });
    let target = Cluster::start(1);
    run(&target, &format!("restore --from {dir}"));
    std::fs::rename(source.path("records"), target.path("records")).unwrap();
    assert_eq!(succeeds(target.workload("check peak"))["acknowledged"], report["committed"]);
    let all = keys(&mut session);
    for mut session in [session, Session::open(target.host(0))] {
        assert!(keys(&mut session) == all);
        session.expect("DBSIZE", &format!(":{}", all.len()));
        (0..200)
            .for_each(|it| session.expect(&format!("PEXPIRETIME lasting:{it}"), ":9000000000000"));
    }
}

#[test]
fn lists_sorted_sets_waiting_pops_and_tracking_go_on_across_splits() {
    let cluster = Cluster::start(3);
    cluster.await_calm();
    let mut session = Session::open(cluster.host(0));
    // Every split of its shard gives the last slot to the child.
    let mut tags = (0..).map(|number| format!("{{{number}}}"));
    let tag = tags.find(|tag| Slot::of(tag.as_bytes()) == Slot(16383)).unwrap();
    let [list, ranks, jobs, bids] =
        ["list", "ranks", "jobs", "bids"].map(|it| format!("{tag}{it}"));
    let numbers = |from| Vec::from_iter((from..2000).map(|it: u32| it.to_string())).join(" ");
    let scored: String = (0..2000).map(|it| format!("{it} {it} ")).collect();
    let fill =
        format!("MULTI; TXID fill; RPUSH {list} {}; ZADD {ranks} {scored}; EXEC", numbers(0));
    session.expect(&fill, "[OK :2000 :2000]");

    thread::scope(|scope| {
        for (pop, reply) in [
            (format!("BLPOP {jobs} 0"), format!("[{jobs} first]")),
            (format!("BZPOPMIN {bids} 0"), format!("[{bids} first 1]")),
        ] {
            let mut waiter = Session::open(cluster.host(0));
            scope.spawn(move || waiter.expect(&pop, &reply));
        }
        eventually("both pops to wait", || {
            session.ask("INFO clients").contains("blocked_clients:2").then_some(())
        });
        for round in 0..2 {
            run(&cluster, &format!("split --key {tag}"));
            let pops = format!("MULTI; TXID pop-{round}; LPOP {list}; ZPOPMIN {ranks}; EXEC");
            session.expect(&pops, &format!("[OK {round} [{round} {round}]]"));
        }
        let wake = format!("MULTI; TXID wake; RPUSH {jobs} first; ZADD {bids} 1 first; EXEC");
        session.expect(&wake, "[OK :1 :1]");
    });
    session.expect(&format!("LRANGE {list} 0 -1"), &format!("[{}]", numbers(2)));
    session.expect(&format!("ZRANGE {ranks} 0 -1"), &format!("[{}]", numbers(2)));
    session.expect(&format!("ZRANK {ranks} 1500"), ":1498");
    session.expect("DBSIZE", ":2");
    let tracked = format!("HELLO 3; CLIENT TRACKING ON; LLEN {list}");
    let output = eventually("no refusal", || {
        Some(converse(cluster.host(1), &tracked)).filter(|output| !output.contains("no effect"))
    });
    assert!(output.contains(":1998 >2 $10 invalidate"), "{output}");
}
