//! Snapshots, backups, restores and retention, as an operator meets them.

use std::{
    fs,
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;
use tallyport_client::{Client, Transaction};
use tallyport_model::{
    GroupId, codec,
    control::{ControlRequest, RestorePhase},
};

use crate::{
    harness::{Cluster, Process, Traffic, archive, eventually, fails, succeeds, tallyport},
    nodes::Nodes,
    session::Session,
};

const ANCIENT: &str = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";

fn backup(cluster: &Cluster, to: &Path) -> Command {
    tallyport(&format!("backup --host {} --to {}", cluster.host(0), to.display()))
}

fn restore(cluster: &Cluster, from: &Path) -> Command {
    tallyport(&format!("restore --host {} --from {}", cluster.host(0), from.display()))
}

#[track_caller]
fn run(mut command: Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_snapshot_stands_still_and_ends_with_its_connection() {
    let cluster = Cluster::start(3);
    cluster.await_calm();
    let (mut auditor, mut player) =
        (Session::open(cluster.host(0)), Session::open(cluster.host(1)));
    player.expect(
        "MSET a 1 b 2; SADD guild ann; SNAPSHOT END",
        "-ERR no snapshot has begun on this connection",
    );
    // A leader may still be moving to its place, which loses the snapshot.
    eventually("a snapshot that lasts", || {
        player.ask("MSET a 1 b 2; DEL c");
        auditor.ask("RESET; SNAPSHOT BEGIN");
        player.ask("MSET a 5 c 3; DEL b");
        let seen = ["MGET a b c", "KEYS [abc]", "DBSIZE"].map(|read| auditor.ask(read));
        let lasted = !seen.iter().any(|reply| reply.starts_with("-SNAPSHOTLOST"));
        lasted.then(|| assert_eq!(seen, ["[1 2 nil]", "[a b]", ":3"]))
    });
    for write in ["SET a 7", "TXN t SET a 7", "MULTI; DEL a; EXEC", "OUTCOME t", "RENAME a z"] {
        assert!(auditor.send(write).starts_with('-'), "{write}");
    }
    auditor.expect("SNAPSHOT END; MGET a b c", "[5 nil 3]");
    // Only eight can be held at once.
    for _ in 0..12 {
        Session::open(cluster.host(2)).expect("SNAPSHOT BEGIN", "OK");
    }
}

#[test]
fn sales_keep_their_index_their_leaderboard_and_their_events_in_step_in_a_backup_too() {
    let (source, target) = (Cluster::start(3), Cluster::start(1));
    succeeds(source.workload("load peak --players 300"));
    let sales = "peak --indexed --async --rate 1500 --duration 5 --give-up 60";
    let mut traffic = Traffic::start(&source, sales);
    traffic.await_second(2);
    run(backup(&source, &source.path("backup")));
    traffic.finish();
    run(restore(&target, &source.path("backup")));
    for cluster in [&source, &target] {
        let findings = succeeds(cluster.workload("check peak"))["findings"].to_string();
        assert!(findings.contains("leaderboard"), "{findings}");
    }

    let mut session = Session::open(source.host(0));
    session.expect("TXN theft ZINCRBY peak:{leaderboard} 1 0", "[committed []]");
    assert!(fails(source.workload("check peak")).contains("failed on leaderboard"));
    session.expect("LTRIM peak:{events} 1 -1", "OK");
    assert!(fails(source.workload("check peak")).contains("1 acknowledged sales have no event"));
}

#[test]
fn a_backup_taken_under_load_is_restored_into_a_cluster_of_another_size() {
    let (source, target) = (Cluster::start(3), Cluster::start(1));
    succeeds(source.workload("load peak --players 300"));
    let mut session = Session::open(source.host(0));
    session.expect("SADD guild ann bob", ":2");
    session.expect("PEXPIREAT guild 9000000000000", ":1");
    session.expect("SET fleeting 1 EX 1000", "OK");
    session.expect("TXN kept SET a 1 GET a", "[committed [1]]");
    session.expect(&format!("TXN {ANCIENT} ADD a 1"), "[committed []]");
    session.expect("RETENTION 3600", "OK");
    // This hash takes several pages.
    let value = "v".repeat(100_000);
    (0..40).for_each(|field| session.expect(&format!("HSET huge {field} {value}"), ":1"));

    // The target is given the record of this run, all of whose outcomes it must know.
    let earlier = Traffic::start(&source, "peak --rate 300 --duration 1 --give-up 60").finish();
    let mut copy = Command::new("cp");
    copy.arg("-r").args([source.path("records"), target.path("records")]);
    run(copy);

    let mut traffic = Traffic::start(&source, "peak --rate 500 --duration 6 --give-up 60");
    traffic.await_second(2);
    run(backup(&source, &source.path("backup")));
    traffic.finish();
    assert!(fails(backup(&source, &source.path("backup"))).contains("not empty"));
    assert!(fails(restore(&source, &source.path("backup"))).contains("not empty"));
    succeeds(source.workload("check peak"));

    run(restore(&target, &source.path("backup")));
    assert!(fails(restore(&target, &source.path("backup"))).contains("not empty"));
    assert_eq!(succeeds(target.workload("check peak"))["acknowledged"], earlier["committed"]);
    let mut session = Session::open(target.host(0));
    session.expect("SMEMBERS guild", "[ann bob]");
    session.expect("PEXPIRETIME guild", ":9000000000000");
    session.expect("HLEN huge", ":40");
    session.expect("HGET huge 39", &value);
    session.expect("TXN kept SET a 1 GET a", "[committed [1]]");
    assert!(session.ask(&format!("TXN {ANCIENT} ADD a 1")).starts_with("-EXPIRED"));
    session.expect("GET a", "2");
    let keys: Vec<Vec<u8>> = redis::cmd("KEYS").arg("*").query(&mut session.0).unwrap();
    session.expect("DBSIZE", &format!(":{}", keys.len()));
}

#[test]
fn a_restore_ends_at_a_time_or_a_cursor_from_the_feed_and_names_both_sides_as_the_feed_does() {
    let mut source = Cluster::start(3);
    let (dir, mut client) = (source.path("backup"), Client::new(source.hosts()));
    run(tallyport(&format!("history enable --retain 1d --host {}", source.host(0))));
    run(backup(&source, &dir));
    let mut follow = backup(&source, &dir);
    follow.args(["--follow", "--interval", "200ms"]);
    let _follower = Process::start(follow, &source.path("backup.log"));
    let output = |mut command: Command| {
        let output = command.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let check = |until: &str| {
        output(tallyport(&format!("restore --check --from {} --until {until}", dir.display())))
    };

    // Every cursor names the leaders of its time, so those change between the transactions.
    for node in 0..3 {
        let mark = Transaction::with_id(format!("mark-{node}")).add("marks", 1).add("{b}", 1);
        client.run(&mark).unwrap();
        source.kill(&[node]);
        source.restart(node);
        source.await_calm();
    }
    let feed = output(tallyport(&format!("changes --host {}", source.host(0))));
    let feed: Vec<serde_json::Value> = feed.lines().map(|it| it.parse().unwrap()).collect();
    let field = |line: usize, name: &str| feed[line][name].as_str().unwrap();
    let name = |it| {
        format!("{} at {}, cursor {}", field(it, "id"), field(it, "time"), field(it, "cursor"))
    };
    eventually("the last to be copied", || check(field(2, "time")).find("is whole"));
    for (line, end) in [0, 1].into_iter().flat_map(|it| [(it, "time"), (it, "cursor")]) {
        let (said, [kept, left_out]) = (check(field(line, end)), [line, line + 1].map(name));
        let edges =
            format!("last transaction kept: {kept}\nfirst transaction left out: {left_out}\n");
        assert!(said.ends_with(&edges), "{said} lacks {edges}");
    }

    let target = Cluster::start(1);
    let mut command = restore(&target, &dir);
    command.args(["--until", field(1, "cursor")]);
    assert!(output(command).contains(&name(2)));
    let mut session = Session::open(target.host(0));
    session.expect("MGET marks {b}", "[2 2]");
    session.expect("PEEK mark-2", "nil");
}

#[test]
fn a_continuous_backup_outlasts_every_node_and_is_restored_to_a_moment() {
    let mut source = Cluster::start(3);
    succeeds(source.workload("load peak --players 300"));
    let (dir, mut client) = (source.path("backup"), Client::new(source.hosts()));
    let mut follow = backup(&source, &dir);
    follow.args(["--follow", "--interval", "200ms"]);
    let check = |until: &str| {
        let mut check = tallyport(&format!("restore --check --from {} {until}", dir.display()));
        check.output().unwrap().status.success().then_some(())
    };
    // Idle snapshots take all the room that clients have.
    let mut auditors: Vec<_> = (0..8).map(|_| Session::open(source.host(1))).collect();
    auditors.iter_mut().for_each(|auditor| auditor.expect("SNAPSHOT BEGIN", "OK"));
    let traffic = Traffic::start(&source, "peak --rate 300 --duration 8 --give-up 60");
    let follower = Process::start(follow, &source.path("first.log"));
    eventually("the first checkpoint", || check(""));

    // Each node dies in turn, the one that the backup was given among them.
    let mut moments = Vec::new();
    for node in 0..3 {
        source.kill(&[node]);
        client.run(&Transaction::with_id(format!("mark-{node}")).add("marks", 1)).unwrap();
        sleep(Duration::from_millis(100));
        moments.push(format!("--until {}", humantime::format_rfc3339_millis(SystemTime::now())));
        sleep(Duration::from_millis(100));
        source.restart(node);
        source.await_status("every replica", |status| status["healthy"] == true);
    }
    eventually("a checkpoint after the last death", || check(&moments[2]));

    // History is off, so only the lease keeps what is committed while the backup is not running.
    drop(follower);
    let report = traffic.finish();
    let end = format!("--until {}", humantime::format_rfc3339_millis(SystemTime::now()));
    let mut resume = backup(&source, &dir);
    resume.arg("--follow");
    let _follower = Process::start(resume, &source.path("second.log"));
    eventually("the backup to catch up", || check(&end));

    let (middle, last) = (Cluster::start(1), Cluster::start(1));
    let restore_to = |target, until: &str| {
        let mut command = restore(target, &dir);
        command.args(until.split(' ')).args(["--buffer", "64KiB"]);
        command
    };
    for outside in ["--until 2020-01-01T00:00:00Z", "--until 2100-01-01T00:00:00+01:00"] {
        assert!(fails(restore_to(&middle, outside)).contains("only to a time from"));
    }
    run(restore_to(&middle, &moments[1]));
    let mut session = Session::open(middle.host(0));
    session.expect("GET marks", "2");
    session.expect("PEEK mark-1", "[committed []]");
    session.expect("PEEK mark-2", "nil");
    succeeds(middle.workload("check peak"));

    run(restore_to(&last, &end));
    let mut copy = Command::new("cp");
    copy.arg("-r").args([source.path("records"), last.path("records")]);
    run(copy);
    assert_eq!(succeeds(last.workload("check peak"))["acknowledged"], report["committed"]);
}

#[test]
fn a_backup_that_is_killed_before_it_has_every_page_is_resumed() {
    let (source, target) = (Cluster::start_with(1, "--shards 32"), Cluster::start(1));
    let (dir, mut session) = (source.path("backup"), Session::open(source.host(0)));
    session.expect("MSET a 1 b 2 c 3 d 4", "OK");
    let mut slow = backup(&source, &dir);
    slow.args(["--jobs", "1"]);
    let first = Process::start(slow, &source.path("backup.log"));
    eventually("a manifest", || dir.join("manifest.json").exists().then_some(()));
    drop(first);
    assert!(fails(restore(&target, &dir)).contains("unfinished"));
    assert!(fails(backup(&target, &dir)).contains("another cluster"));
    session.expect("INCR a", ":2");
    run(backup(&source, &dir));
    run(restore(&target, &dir));
    Session::open(target.host(0)).expect("MGET a b c d", "[2 2 3 4]");
}

#[test]
fn a_moment_after_the_last_commit_stays_the_same_while_its_backup_grows() {
    let (source, target) = (Cluster::start(1), Cluster::start(1));
    let (dir, mut session) = (source.path("backup"), Session::open(source.host(0)));
    let mut follow = backup(&source, &dir);
    follow.args(["--follow", "--interval", "100ms"]);
    let _follower = Process::start(follow, &source.path("backup.log"));
    let check = |flags: &str| {
        let mut check = tallyport(&format!("restore --check --from {} {flags}", dir.display()));
        check.output().unwrap().status.success().then_some(())
    };
    let checkpoint = || {
        sleep(Duration::from_millis(100));
        let until = format!("--until={}", humantime::format_rfc3339_millis(SystemTime::now()));
        eventually("a checkpoint", || check(&until));
        until
    };
    eventually("the first checkpoint", || check(""));
    session.expect("SET a 1", "OK");
    let until = checkpoint();
    let restore_until = || {
        let mut command = restore(&target, &dir);
        command.arg(&until);
        command
    };
    run(restore_until());

    // A cluster knows a restore by the same ID, whether or not that was finished.
    checkpoint();
    assert!(fails(restore_until()).contains("has this backup already"));
    session.expect("SET a 2", "OK");
    checkpoint();
    assert!(fails(restore_until()).contains("has this backup already"));
    assert!(fails(restore(&target, &dir)).contains("of another moment"));
}

#[test]
fn backups_that_cannot_write_their_first_manifest_keep_no_other_from_beginning() {
    let source = Cluster::start(1);
    let wanted = backup(&source, &source.path("backup"));
    // More than a shard has leases for. Each dies at its first write, and leaves its draft behind.
    for _ in 0..65 {
        let mut doomed = Command::new("sh");
        doomed.args(["-c", "ulimit -c 0; ulimit -f 0; exec \"$@\"", "sh"]);
        doomed.arg(wanted.get_program()).args(wanted.get_args());
        assert!(!doomed.output().unwrap().status.success());
    }
    run(wanted);
}

#[test]
fn a_backup_is_not_continued_from_older_disks() {
    let mut nodes = Nodes::form(1, "shop");
    nodes.flags = "--prefer-availability".into();
    Session::open(&nodes.host(0)).expect("HISTORY ENABLE 3600", "OK");
    nodes.stop(&[0], Signal::TERM);
    nodes.copy(0, 1);
    nodes.start(&[0]);
    nodes.write(0, "ann");
    let line = format!("backup --host {} --to {}", nodes.host(0), nodes.path("backup").display());
    run(tallyport(&line));

    nodes.stop(&[0], Signal::TERM);
    nodes.lose_evidence(0);
    fs::remove_dir_all(nodes.dir(0)).unwrap();
    nodes.copy(1, 0);
    nodes.start(&[0]);
    nodes.write(0, "bob");
    let log = nodes.path("follower.txt");
    let _follower = Process::start(tallyport(&format!("{line} --follow")), &log);
    eventually("the backup to refuse", || {
        fs::read_to_string(&log).unwrap().contains("older disks").then_some(())
    });
}

#[test]
fn a_backup_of_the_first_format_is_restored() {
    let target = Cluster::start(1);
    run(restore(&target, &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/backup-format-1")));
    let mut session = Session::open(target.host(0));
    session.expect("HGETALL bag", "[sword +3]");
    session.expect("TXN kept ADD a 1; GET a", "1");
}

/// Their directories do not open, so this is how their users upgrade.
#[test]
fn backups_that_the_first_two_releases_wrote_are_restored() {
    for release in ["779f5c6", "68ee86e"] {
        let target = Cluster::start(1);
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored");
        run(restore(&target, &stored.join(format!("backup-{release}"))));
        let mut session = Session::open(target.host(0));
        let first = "TXN start SET wallet:{ann} 100 HSET inv:{bob} sword +3 HSET inv:{bob} axe +1";
        session.expect(first, "[committed []]");
        session.expect("MULTI; TXID block; INCRBY visits 5; EXEC", "[OK :5]");
        session.expect("PEEK order-1", "[committed [70]]");
        session.expect("PEEK order-2", "[aborted guard :1]");
        session.expect("PEEK order-3", "[aborted fenced :0]");
        session.expect("MGET wallet:{ann} wallet:{bob} visits pass", "[70 30 5 gold]");
        session.expect("HGETALL inv:{ann}", "[sword +3]");
        session.expect("HGETALL inv:{bob}", "[axe +1]");
        session.expect("SMEMBERS guild", "[ann bob]");
        session.expect("PEXPIRETIME pass", ":7258118400000");
        session.expect("DBSIZE", ":7");
    }
}

#[test]
fn a_backup_of_the_second_format_is_restored() {
    let target = Cluster::start(1);
    run(restore(&target, &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/backup-format-2")));
    let mut session = Session::open(target.host(0));
    session.expect("HMGET bag sword axe", "[+3 +1]");
    session.expect("PEEK kept", "[committed []]");
    session.expect("TXN later ADD a 10 HSET bag axe +1; GET a", "11");
}

#[test]
fn a_damaged_backup_is_refused_and_an_interrupted_restore_is_finished_by_the_next() {
    let (source, mut target) = (Cluster::start(1), Cluster::start(1));
    Session::open(source.host(0)).expect("MSET a 1 b 2 c 3 d 4", "OK");
    let dir = source.path("backup");
    run(backup(&source, &dir));
    for file in fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path()).collect::<Vec<_>>() {
        let whole = fs::read(&file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1]] {
            fs::write(&file, damaged).unwrap();
            assert!(fails(restore(&target, &dir)).contains("nothing was restored"), "{file:?}");
        }
        fs::remove_file(&file).unwrap();
        assert!(fails(restore(&target, &dir)).contains("nothing was restored"), "{file:?}");
        fs::write(&file, whole).unwrap();
    }
    Session::open(target.host(0)).expect("DBSIZE", ":0");

    // As far as a restore that was killed might have come.
    let manifest = fs::read(dir.join("manifest.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    for phase in [RestorePhase::Claim, RestorePhase::Fill(Vec::new())] {
        let control = ControlRequest::Restore(manifest["backup"]["id"].as_u64().unwrap(), phase);
        let control = codec::encode(&(None::<GroupId>, control));
        Client::new(target.hosts()).insist::<()>(archive().arg(control)).unwrap();
    }
    target.restart_dev();
    assert!(Session::open(target.host(0)).send("GET a").starts_with("-UNAVAILABLE"));
    run(restore(&target, &dir));
    Session::open(target.host(0)).expect("MGET a b c d", "[1 2 3 4]");
}

#[test]
fn only_ids_that_end_in_a_uuidv7_expire() {
    let cluster = Cluster::start(1);
    let (mut client, mut session) = (Client::new(cluster.hosts()), Session::open(cluster.host(0)));
    let trade = Transaction::near("a").add("a", 1);
    client.run(&trade).unwrap();
    session.expect("TXN kept ADD a 1; RETENTION", ":0");
    session.expect("RETENTION 1; RETENTION", ":1");
    let refusal = eventually("the ID to expire", || client.run(&trade).err());
    assert!(refusal.to_string().starts_with("EXPIRED"), "{refusal}");
    session.expect("TXN kept ADD a 1; GET a", "2");
}
