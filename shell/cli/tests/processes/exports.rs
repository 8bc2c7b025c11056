//! Exports and encrypted backups, as an auditor and an operator meet them.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, Process, Traffic, eventually, fails, succeeds, tallyport},
    session::Session,
};

type Keys = BTreeMap<String, Value>;

/// Returns its standard output and its standard error.
#[track_caller]
fn run(mut command: Command) -> (String, String) {
    let output = command.output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{errors}");
    (String::from_utf8(output.stdout).unwrap(), errors)
}

fn parse(text: &str) -> impl Iterator<Item = Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap())
}

/// Each key's line, and the cursor if there is one.
#[track_caller]
fn export(backup: &Path, options: &str) -> (Keys, Option<String>) {
    let (text, errors) = run(tallyport(&format!("export --from {} {options}", backup.display())));
    let keys: Keys = parse(&text).map(|line| (line["key"].to_string(), line)).collect();
    assert_eq!(keys.len(), text.lines().count(), "a key is exported twice");
    (keys, errors.split_once("changes --after ").map(|(_, cursor)| cursor.trim().to_owned()))
}

fn on(cluster: &Cluster, arguments: String) -> Command {
    tallyport(&format!("{arguments} --host {}", cluster.host(0)))
}

/// Returns once a continuous backup has its snapshot.
fn start_following(mut backup: Command, log: &Path) -> Process {
    let process = Process::adopt(backup.stdout(fs::File::create(log).unwrap()).spawn().unwrap());
    eventually("a snapshot", || fs::read_to_string(log).ok()?.contains("backed up").then_some(()));
    process
}

#[test]
fn each_kind_of_key_has_its_form() {
    let cluster = Cluster::start(1);
    let mut session = Session::open(cluster.host(0));
    session
        .ask("TXN t ADD coins 5 HSET bag sword +3; SADD guild ann; PEXPIREAT guild 9000000000000");
    session.ask("ZADD ranks 1.5 ann inf bob; RPUSH queue b c; LPUSH queue a; SET gone 1; DEL gone");
    redis::cmd("SET").arg(b"\xff").arg(b"\xfe").exec(&mut session.0).unwrap();
    let members: String = (0..3000).map(|it| format!(" {it} m{it}")).collect();
    session.ask(&format!("ZADD large{members}"));
    let backup = cluster.path("backup");
    run(on(&cluster, format!("backup --to {}", backup.display())));

    let large: BTreeMap<_, _> = (0..3000).map(|it| (format!("m{it}"), it.to_string())).collect();
    let expected = [
        json!({"key": "bag", "type": "hash", "value": {"sword": "+3"}}),
        json!({"key": "coins", "type": "string", "value": "5"}),
        json!({"key": "guild", "type": "set", "value": ["ann"], "expires": 9_000_000_000_000u64}),
        json!({"key": "large", "type": "zset", "value": large}),
        json!({"key": "queue", "type": "list", "value": ["a", "b", "c"], "first": -1}),
        json!({"key": "ranks", "type": "zset", "value": {"ann": "1.5", "bob": "inf"}}),
        json!({"key": {"base64": "/w=="}, "type": "string", "value": {"base64": "/g=="}}),
    ];
    assert_eq!(Vec::from_iter(export(&backup, "").0.into_values()), expected);
    let chosen = export(&backup, "--match b* --match coin?").0;
    assert_eq!(Vec::from_iter(chosen.into_values()), expected[..2]);
}

/// Applies the feed's changes of strings and hashes.
fn apply(keys: &mut Keys, transaction: &Value) {
    for change in transaction["changes"].as_array().unwrap() {
        let (key, field) = (&change["key"], change["field"].as_str());
        let empty = match field {
            Some(_) => json!({"key": key, "type": "hash", "value": {}}),
            None => json!({"key": key, "type": "string", "value": null}),
        };
        let whole = &mut keys.entry(key.to_string()).or_insert(empty)["value"];
        let value = if let Some(field) = field { &mut whole[field] } else { &mut *whole };
        *value = match change["add"].as_i64() {
            Some(amount) => {
                (value.as_str().map_or(0, |it| it.parse().unwrap()) + amount).to_string().into()
            }
            None => {
                assert_eq!(*value, change["before"], "{change}");
                change["after"].clone()
            }
        };
        if let (Some(field), true) = (field, value.is_null()) {
            whole.as_object_mut().unwrap().remove(field);
        }
        if whole.is_null() || *whole == json!({}) {
            keys.remove(&key.to_string());
        }
    }
}

#[test]
fn an_export_of_any_moment_and_the_feed_after_it_give_the_latest_data_in_any_parts() {
    let mut cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 300 --filler 0"));
    run(on(&cluster, "history enable --retain 1h".into()));
    let (backup, log) = (cluster.path("backup"), cluster.path("backup.log"));
    let follow = on(&cluster, format!("backup --follow --to {}", backup.display()));
    let mut follower = start_following(follow, &log);
    let mut traffic = Traffic::start(&cluster, "peak --rate 400 --duration 6 --give-up 60");
    traffic.await_second(2);
    run(on(&cluster, "split --key wallet".into()));
    cluster.kill(&[2]);
    traffic.finish();
    follower.stop();

    let (latest, end) = export(&backup, "");
    let feed = Vec::from_iter(parse(&run(on(&cluster, "changes".into())).0));
    assert!(feed.len() > 100 && latest.len() >= 600, "{} and {}", feed.len(), latest.len());
    assert_eq!(run(on(&cluster, format!("changes --after {}", end.unwrap()))).0, "");
    let middle = &feed[feed.len() / 2];
    for until in ["cursor", "time"].map(|name| middle[name].as_str().unwrap()) {
        let (mut keys, cursor) = export(&backup, &format!("--until {until} --buffer 1KiB"));
        for parts in [2, 23] {
            let part = |it| export(&backup, &format!("--until {until} --part {it}/{parts}"));
            let (parts, cursors): (Vec<_>, Vec<_>) = (1..=parts).map(part).unzip();
            assert!(cursors.iter().all(|it| *it == cursor));
            assert_eq!(parts.iter().map(Keys::len).sum::<usize>(), keys.len());
            assert!(parts.into_iter().flatten().collect::<Keys>() == keys);
        }
        assert!(keys != latest);
        let rest = run(on(&cluster, format!("changes --after {}", cursor.unwrap()))).0;
        parse(&rest).for_each(|transaction| apply(&mut keys, &transaction));
        assert!(keys == latest);
    }

    let scanned = redis::cmd("SCAN").arg(0).arg(&["PART", "1", "5", "COUNT", "10000"]).clone();
    let (_, names): (u64, Vec<String>) =
        scanned.query(&mut Session::open(cluster.host(0)).0).unwrap();
    let names = std::collections::BTreeSet::from_iter(names.iter().map(|it| json!(it).to_string()));
    assert!(export(&backup, "--part 1/5").0.into_keys().eq(names));
}

#[test]
fn the_parts_of_a_growing_backup_need_a_moment() {
    let cluster = Cluster::start(1);
    let mut session = Session::open(cluster.host(0));
    session.expect("MSET a 1 b 2 c 3 d 4", "OK");
    let (backup, log) = (cluster.path("backup"), cluster.path("backup.log"));
    let in_parts = |options: &str| {
        let part = |it| export(&backup, &format!("{options} --part {it}/2")).0;
        (0..2).flat_map(part).collect::<Keys>()
    };
    for name in ["begun", "resumed"] {
        let follow = on(&cluster, format!("backup --follow --to {}", backup.display()));
        let mut follower = start_following(follow, &log);
        let refusal = fails(tallyport(&format!("export --from {} --part 0/2", backup.display())));
        let (_, until) = refusal.split_once("is now ").expect(&refusal);
        let whole = export(&backup, "--part 0/1").0;
        session.expect(&format!("SET {name} 1"), "OK");
        follower.stop();
        assert_eq!(in_parts(until.trim()), whole);
        assert_eq!(in_parts("").len(), whole.len() + 1);
    }
}

#[test]
fn backups_of_earlier_releases_are_exported() {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    for name in ["stored/backup-779f5c6", "stored/backup-68ee86e"] {
        let (keys, _) = export(&tests.join(name), "");
        assert_eq!((keys.len(), &keys[r#""inv:{ann}""#]["value"]), (7, &json!({"sword": "+3"})));
    }
    let bag = |name| export(&tests.join(name), "").0[r#""bag""#]["value"].clone();
    assert_eq!(bag("backup-format-1"), json!({"sword": "+3"}));
    assert_eq!(bag("backup-format-2"), json!({"sword": "+3", "axe": "+1"}));
}

#[test]
fn an_encrypted_backup_needs_its_key_and_every_byte_as_it_was() {
    let (source, target) = (Cluster::start(1), Cluster::start(1));
    let mut session = Session::open(source.host(0));
    session.expect("HISTORY ENABLE 3600", "OK");
    session.expect("SET first treasure-chest", "OK");
    let key_file = |name: &str, text: &str| {
        fs::write(source.path(name), text).unwrap();
        format!("--key-file {}", source.path(name).display())
    };
    let unix = key_file("unix", "correct horse battery staple\n");
    let windows = key_file("windows", "\u{feff}correct horse battery staple\r\n");
    let wrong = key_file("wrong", "correct horse battery stable\n");
    let (backup, log) = (source.path("backup"), source.path("backup.log"));
    let back_up =
        |key: &str| on(&source, format!("backup --follow --to {} {key}", backup.display()));
    let restore = |key: &str| on(&target, format!("restore --from {} {key}", backup.display()));
    let exporting = |key: &str| tallyport(&format!("export --from {} {key}", backup.display()));

    for (key, name) in [(&unix, "second"), (&windows, "third")] {
        let mut follower = start_following(back_up(key), &log);
        session.expect(&format!("SET {name} treasure-chest"), "OK");
        follower.stop();
    }
    for (key, complaint) in [(&*wrong, "wrong key"), ("", "give --key-file")] {
        for command in [back_up(key), restore(key), exporting(key)] {
            assert!(fails(command).contains(complaint), "{complaint}");
        }
    }
    for file in Vec::from_iter(fs::read_dir(&backup).unwrap().map(|it| it.unwrap().path())) {
        let whole = fs::read(&file).unwrap();
        assert!(!String::from_utf8_lossy(&whole).contains("treasure"), "{file:?}");
        let mut changed = whole.clone();
        changed[whole.len() - 20] ^= 1;
        fs::write(&file, changed).unwrap();
        assert!(fails(restore(&unix)).contains("nothing was restored"), "{file:?}");
        let output = exporting(&unix).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{file:?}");
        fs::write(&file, whole).unwrap();
    }
    assert_eq!(export(&backup, &windows).0.len(), 3);
    run(restore(&unix));
    Session::open(target.host(0)).expect("MGET first third", "[treasure-chest treasure-chest]");
}
