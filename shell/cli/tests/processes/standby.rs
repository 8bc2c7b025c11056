//! A standby follows a continuous backup through kills and splits, and is promoted at one moment.

use std::{collections::BTreeMap, fs, thread::sleep, time::Duration};

use tallyport_client::Client;
use tallyport_model::{
    GroupId,
    backup::standby::RestoreReport,
    codec,
    control::{ControlRequest, ControlResponse, RestorePhase},
};

use crate::{
    harness::{Cluster, Process, Traffic, archive, eventually, fails, succeeds},
    session::{Session, had_no_effect},
};

fn command(cluster: &Cluster, arguments: &str) -> std::process::Command {
    cluster.as_admin(&format!("{arguments} --host {}", cluster.host(0)))
}

#[track_caller]
fn run(cluster: &Cluster, arguments: &str) -> String {
    let output = command(cluster, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Its complaints go to the test's own output.
fn start(cluster: &Cluster, arguments: &str) -> Process {
    let mut command = command(cluster, arguments);
    command.stdout(std::process::Stdio::null()).stderr(std::process::Stdio::inherit());
    Process::adopt(command.spawn().unwrap())
}

/// Returns its directory too, once it has a checkpoint.
fn start_backup(cluster: &Cluster, name: &str) -> (Process, String) {
    let dir = cluster.path(name).display().to_string();
    let backup = start(cluster, &format!("backup --to {dir} --follow --interval 200ms"));
    let check = || cluster.as_admin(&format!("restore --check --from {dir}")).output().unwrap();
    eventually("a checkpoint", || check().status.success().then_some(()));
    (backup, dir)
}

/// Waits until the standby has all that has been acknowledged so far.
fn await_standby(standby: &Cluster) {
    let now = jiff::Timestamp::now().as_millisecond();
    standby.await_status("the standby to catch up", |status| {
        status["restoring"]["standby_as_of"].as_i64().is_some_and(|time| time > now)
    });
}

fn first_shards_report(cluster: &Cluster) -> Box<RestoreReport> {
    let ask = codec::encode(&(Some(GroupId(0)), ControlRequest::Restore(0, RestorePhase::Report)));
    let reply: Vec<u8> = Client::new(cluster.hosts()).insist(archive().arg(&ask)).unwrap();
    match codec::decode::<Vec<_>>(&reply).unwrap().pop() {
        Some(ControlResponse::Restoring(report)) => report,
        other => panic!("{other:?}"),
    }
}

/// Every key's type, contents and expiry time.
fn contents(session: &mut Session) -> BTreeMap<String, String> {
    let keys = session.ask("KEYS *");
    let describe = |key: &str| {
        let read = match &*session.ask(&format!("TYPE {key}")) {
            "string" => format!("GET {key}"),
            "hash" => format!("HGETALL {key}"),
            "set" => format!("SMEMBERS {key}"),
            "zset" => format!("ZRANGE {key} 0 -1 WITHSCORES"),
            _ => format!("LRANGE {key} 0 -1"),
        };
        (read.clone(), session.ask(&read) + &session.ask(&format!("PEXPIRETIME {key}")))
    };
    let all: BTreeMap<_, _> = keys.trim_matches(['[', ']']).split(' ').map(describe).collect();
    session.expect("DBSIZE", &format!(":{}", all.len()));
    all
}

#[test]
fn a_standby_outlasts_kills_and_a_split_and_has_every_trade_once() {
    let (mut source, mut standby) = (Cluster::start(3), Cluster::start_with(3, "--shards 5"));
    succeeds(source.workload("load peak --players 300"));
    let traffic = Traffic::start(&source, "peak --rate 400 --duration 8 --give-up 60");
    let (_backup, dir) = start_backup(&source, "backup");
    let follow = format!("restore --from {dir} --follow");
    let mut first = start(&standby, &follow);
    await_standby(&standby);
    let mut follower = start(&standby, &follow);
    assert_eq!(first.exit_code(), Some(1));

    for (round, pause) in [130, 470, 290, 610].into_iter().enumerate() {
        sleep(Duration::from_millis(pause));
        match round {
            0 => _ = run(&source, "split --key a"),
            1 => {
                standby.kill(&[1]);
                standby.restart(1);
            }
            2 => {
                source.kill(&[2]);
                source.restart(2);
            }
            _ => {}
        }
        drop(follower);
        follower = start(&standby, &follow);
    }
    let report = traffic.finish();
    let trade = "TXN {ann}order-17 ADD wallet:{ann} -30 ADD wallet:{bob} 30 GET wallet:{bob}";
    let reply = Session::open(source.host(0)).ask(trade);
    await_standby(&standby);
    assert!(had_no_effect(&Session::open(standby.host(0)).send("SET early 1")));

    assert!(run(&standby, "promote --wait 1m").contains("all that the backup had"));
    assert_eq!(follower.exit_code(), Some(0));
    let mut session = Session::open(standby.host(0));
    session.expect(trade, &reply);
    session.expect("MGET wallet:{ann} wallet:{bob} early", "[-30 30 nil]");
    fs::rename(source.path("records"), standby.path("records")).unwrap();
    assert_eq!(succeeds(standby.workload("check peak"))["acknowledged"], report["committed"]);
    assert!(run(&standby, "promote").contains("promoted already"));
    assert!(fails(command(&standby, &follow)).contains("has been promoted"));
    assert!(fails(command(&source, "promote")).contains("is no standby"));
}

#[test]
fn a_standby_has_every_type_and_the_users_and_moves_on_to_a_newer_backup() {
    let (source, standby) = (Cluster::start_secure(1), Cluster::start_secure(1));
    let mut session = Session::admin(&source, 0);
    let mut write = |commands: &str| {
        for command in commands.split(',') {
            let reply = session.ask(command);
            assert!(!reply.starts_with('-'), "{command:.80}: {reply}");
        }
    };
    let pairs: String = (0..1500).map(|it| format!("{it} member{it} ")).collect();
    let long = "x".repeat(9000);
    write(&format!("HSET big {pairs},HSET gone {pairs},ZADD ranks {pairs},RPUSH queue {pairs}"));
    write(&format!("MSET long {long} aged {long} text a,HSET bag a 1,HSET mix a 1,HSET tally a 1"));
    write("PEXPIREAT bag 9000000000000,ACL SETUSER old on >a,ACL SETUSER shop on >first");
    let (mut backup, dir) = start_backup(&source, "backup");
    let follower = start(&standby, &format!("restore --from {dir} --follow"));
    await_standby(&standby);
    assert!(fails(command(&standby, &format!("restore --from {dir}"))).contains("is a standby"));
    let verdict = standby.await_calm()["verdict"].to_string();
    assert!(verdict.contains("stand by, and serve nobody"), "{verdict}");

    write("HDEL big 7 8,DEL gone,ZREMRANGEBYRANK ranks 100 900,LPOP queue 700,APPEND long y");
    write("HSET bag b 2,HDEL bag a,DEL mix,SADD mix a b,HDEL tally a,INCR tally,DEL text");
    write("HSET text a b,PEXPIREAT aged 9000000000001,SET brief 1 PX 1,RENAME big moved");
    write("ACL DELUSER old,ACL SETUSER shop <first >second ~shop:* &news +@read,RETENTION 86400");
    let (_newer, newer_dir) = start_backup(&source, "newer");
    write("HISTORY ENABLE 3600,INCRBY tally 5");
    await_standby(&standby);
    backup.stop();
    drop(follower);
    write("INCRBY tally 10,ZADD ranks 3.5 late");
    let follower = start(&standby, &format!("restore --from {newer_dir} --follow"));
    await_standby(&standby);
    await_standby(&standby);
    drop(follower);

    assert!(run(&standby, "promote --now").contains("may have more"));
    let mut promoted = Session::admin(&standby, 0);
    assert!(contents(&mut promoted) == contents(&mut session));
    promoted.expect("GET tally", "16");
    promoted.expect("ACL USERS", "[admin shop]");
    promoted.expect("ACL GETUSER shop", &session.ask("ACL GETUSER shop"));
    promoted.expect("RETENTION", ":86400");
    assert!(run(&standby, "history status").contains("history is on"));
    Session::log_in(&standby, 0, "shop second").expect("GET tally", "-NOPERM");
}

#[test]
fn neither_an_older_backup_nor_a_displaced_follower_changes_a_standby() {
    let (source, mut standby) = (Cluster::start(1), Cluster::start(3));
    let (_older, older_dir) = start_backup(&source, "older");
    let (_newer, newer_dir) = start_backup(&source, "newer");
    let follow_older = format!("restore --from {older_dir} --follow");
    let mut earlier = start(&standby, &follow_older);
    let cluster =
        standby.await_status("a status", |_| true)["cluster"].as_str().unwrap().to_owned();
    let present_prefix = || {
        await_standby(&standby);
        await_standby(&standby);
        let report = first_shards_report(&standby);
        let (id, epoch) = (report.id.unwrap(), report.notes.standby.unwrap().epoch);
        format!("ACL RESTORING {cluster} {id:x} {epoch:x}")
    };
    let as_earlier = present_prefix();
    let mut later = start(&standby, &format!("restore --from {newer_dir} --follow"));
    assert_eq!(earlier.exit_code(), Some(1));
    // Its supervisor starts it again at once, while its backup still grows.
    let log = standby.path("older.log");
    assert_eq!(Process::start(command(&standby, &follow_older), &log).exit_code(), Some(1));
    let complaint = fs::read_to_string(log).unwrap();
    assert!(complaint.contains("has moved on"), "{complaint}");
    let as_later = present_prefix();

    let mut session = Session::open(standby.host(0));
    session.expect(&format!("{as_earlier} SETUSER mal on"), "-ERR");
    session.expect(&format!("{as_later} SETUSER shop on"), "OK");
    standby.kill(&[2]);
    assert!(run(&standby, "promote --wait 1m").contains("all that the backup had"));
    assert_eq!(later.exit_code(), Some(0));
    session.expect(&format!("{as_later} DELUSER shop"), "-ERR");
    session.expect("ACL USERS", "[default shop]");
}

#[test]
fn a_restore_that_is_killed_goes_on_with_its_moment_although_the_backup_has_grown() {
    let (source, target) = (Cluster::start(1), Cluster::start_with(1, "--shards 3"));
    let mut session = Session::open(source.host(0));
    for batch in 0..100 {
        let pairs: String = (0..1000).map(|it| format!("key:{batch}:{it} {it} ")).collect();
        session.expect(&format!("MSET {pairs}"), "OK");
    }
    let (mut backup, dir) = start_backup(&source, "backup");
    let restore = format!("restore --from {dir} --jobs 1");
    let report = || first_shards_report(&target);

    // The last shard's pages become a pipe, which gives them to the check and then holds the restore up.
    let files = fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path());
    let last = files.filter(|path| path.to_string_lossy().contains("/shard-")).max().unwrap();
    let pages = fs::read(&last).unwrap();
    fs::remove_file(&last).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &last, rustix::fs::Mode::RWXU).unwrap();
    let first = start(&target, &restore);
    let feed = std::thread::spawn({
        let (last, pages) = (last.clone(), pages.clone());
        move || fs::write(last, pages).unwrap()
    });
    eventually("the restore to begin", || (!report().notes.filled.is_empty()).then_some(()));
    feed.join().unwrap();
    drop(first);
    fs::remove_file(&last).and_then(|()| fs::write(&last, pages)).unwrap();

    target.await_status("a shut cluster", |status| status["restoring"] == "filling");
    assert!(fails(command(&target, "promote")).contains("only part of a backup"));
    session.expect("SET later 1", "OK");
    let until = format!("restore --check --from {dir} --until {}", jiff::Timestamp::now());
    eventually("growth", || {
        source.as_admin(&until).output().unwrap().status.success().then_some(())
    });
    backup.stop();
    assert!(run(&target, &restore).contains("were not sent again"));
    let mut session = Session::open(target.host(0));
    session.expect("DBSIZE", ":100000");
    session.expect("MGET key:0:0 key:99:999 later", "[0 999 nil]");
}
