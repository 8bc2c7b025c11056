//! What earlier releases stored opens whole, and gives the answers that they gave.
//!
//! If one of these tests fails, the build has changed a stored format, and needs a migration. The
//! archives are never written again.

#![cfg(target_os = "linux")]

mod contents;
mod fixture;
mod migration;
mod mixed_releases;
mod newest;
mod wrecks;

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tallyport_model::{
    GroupId,
    backup::Lease,
    codec,
    control::ControlRequest,
    rows::{Change, Changes},
    version::{ClusterVersion, Version},
};

use self::fixture::{Fixture, NODES, answers, ask, expect_replies, unpack};
use crate::{
    harness::{Cluster, Process, archive, eventually, fails, tallyport},
    session::Session,
};

/// The releases whose directories this build opens.
const RELEASES: [&str; 5] = [NEWEST, FORMAT_11, "f4bd482c", MIGRATED[0], MIGRATED[1]];
/// It is at cluster version 3. Only it has shared keys, a backup's base and an encrypted backup.
const NEWEST: &str = "46479ff47";
/// It was at cluster version 2, and those before it at 1. They have no lists, sorted sets, split or standby.
const FORMAT_11: &str = "b6749427";
/// One for each older format. The second ran with `TALLYPORT_PARALLEL_COMMITS=never`.
const MIGRATED: [&str; 4] = ["fd0a86f8", "dffd4bf", FORMAT_11, NEWEST];
/// The same with `always`.
const PARALLEL: &str = "dffd4bf-parallel";

#[test]
fn a_cluster_that_was_killed_amid_transactions_opens_whole_in_place() {
    for release in RELEASES {
        expect_whole_in_place(Fixture::unpack(release, "killed"));
    }
}

#[test]
fn a_cluster_that_was_stopped_opens_whole_in_place() {
    for release in RELEASES.into_iter().chain([PARALLEL]) {
        expect_whole_in_place(Fixture::unpack(release, "stopped"));
    }
}

#[test]
fn a_cluster_that_an_earlier_release_formed_splits_and_stays_whole() {
    for release in RELEASES {
        let mut fixture = Fixture::unpack(release, "killed");
        let shards = fixture.start()["shards"]["total"].as_u64().unwrap();
        // The lease of the release's last backup would hold the cuts up for five minutes.
        let manifest = std::fs::read(fixture.path("backups/followed/manifest.json")).unwrap();
        let manifest: Value = serde_json::from_slice(&manifest).unwrap();
        let lapsed =
            Lease { backup: manifest["backup"]["id"].as_u64().unwrap(), ..Lease::default() };
        let control = codec::encode(&(None::<GroupId>, ControlRequest::Lease(lapsed)));
        eventually("the lease to end", || {
            archive().arg(&control).exec(&mut fixture.admin(1).0).ok()
        });
        for wallet in 0..6 {
            let output =
                fixture.as_admin(&format!("split --key wallet:{wallet}")).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
        expect_data(&fixture);
        expect_history(&fixture);
        fixture.kill();
        assert_eq!(fixture.start()["shards"]["total"], shards + 6);
        expect_data(&fixture);
        expect_history(&fixture);
    }
}

#[test]
fn a_copy_of_a_stopped_cluster_opens_whole_at_new_addresses() {
    for release in RELEASES {
        let mut fixture = Fixture::unpack(release, "stopped");
        fixture.move_elsewhere();
        let status = fixture.start();
        assert_ne!(status["cluster"], fixture.answers["status"]["cluster"]);
        expect_data(&fixture);
        expect_users(&fixture);
    }
}

#[test]
fn both_kinds_of_backup_restore_whole() {
    for release in RELEASES {
        let root = unpack(release);
        let answers = answers(&root);
        let until = format!("followed --until {}", answers["until"].as_str().unwrap());
        let plain = [("once", "once"), ("followed", "followed"), ("until", &until)];
        let encrypted = (release == NEWEST).then_some(("once", "encrypted --key-file backups/key"));
        for (moment, from) in plain.into_iter().chain(encrypted) {
            let cluster = Cluster::start(1);
            let mut restore =
                tallyport(&format!("restore --host {} --from backups/{from}", cluster.host(0)));
            let output = restore.current_dir(&root).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            expect_replies(&mut Session::open(cluster.host(0)), &answers["backups"][moment]);
        }
    }
}

#[test]
fn a_standby_of_an_earlier_release_is_promoted_with_what_it_has_or_catches_up_first() {
    let cases = [NEWEST, FORMAT_11].map(|it| [(it, false, "until"), (it, true, "followed")]);
    for &(release, catches_up, moment) in cases.as_flattened() {
        let mut fixture = Fixture::unpack(release, "standby");
        assert_eq!(fixture.start_standby()["version"], json!(ClusterVersion::at(Version::OLDEST)));
        let log = fixture.path("follower.log");
        let refusal = fails(fixture.as_admin("promote --wait 1s"));
        assert!(refusal.contains("an earlier release fed this standby"), "{refusal}");
        let follower = catches_up.then(|| {
            let mut command = fixture.as_admin("restore --from backups/followed --follow");
            command.current_dir(fixture.path(""));
            Process::start(command, &log)
        });
        let wait = if catches_up { "--wait 60s" } else { "--now" };
        let output = fixture.as_admin(&format!("promote {wait}")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("half of a"), !catches_up);
        follower.into_iter().for_each(|mut it| assert_eq!(it.exit_code(), Some(0)));
        expect_replies(&mut fixture.admin(1), &fixture.answers["backups"][moment]);
    }
}

/// The kill came at a moment that nobody chose, so this shows that it caught what it was meant to.
#[test]
fn a_killed_fixture_has_unapplied_entries_and_open_intents() {
    const INTENT_ROWS: &[u8] = &[0, 1];
    const RECORD_PAGES: &[u8] = &[0, 2];
    for release in RELEASES {
        let root = unpack(release);
        let (mut unapplied, mut intents) = (0, BTreeSet::new());
        let mut pages = Vec::new();
        let replicas = contents::read(&root.path().join("killed/node1")).replicas;
        for (&group, replica) in replicas.range(..GroupId::MAP) {
            let entries =
                replica.entries.iter().filter(|it| it.position > replica.applied.position);
            let entries: Vec<_> = entries.collect();
            unapplied += entries.len();
            for change in entries.iter().flat_map(|entry| Changes::decode(&entry.body)) {
                match change.unwrap() {
                    Change::Create { row, .. } if row.starts_with(INTENT_ROWS) => {
                        intents.insert((group, row.to_vec()));
                    }
                    Change::Create { row, value } | Change::Put { row, value }
                        if row.starts_with(RECORD_PAGES) =>
                    {
                        pages.extend_from_slice(value)
                    }
                    Change::Delete { row } => _ = intents.remove(&(group, row.to_vec())),
                    _ => {}
                }
            }
        }
        assert!(unapplied > 100 && intents.len() > 3, "{unapplied} entries, {intents:?}");
        // A row names its attempt by two big-endian numbers, and a transaction record by little-endian ones.
        let is_decided = |row: &[u8]| {
            let attempt =
                Vec::from_iter(row[2..18].chunks(8).flat_map(|it| it.iter().rev().copied()));
            pages.windows(16).any(|it| it == attempt)
        };
        let decided = intents.iter().filter(|(_, row)| is_decided(row)).count();
        let has_both = decided >= 10 && intents.len() - decided >= 10;
        assert!(
            has_both || ![NEWEST, FORMAT_11].contains(&release),
            "{decided} of {} are decided",
            intents.len()
        );
    }
}

/// Opens the cluster as an upgrade does, and then once more, from what this build has written.
fn expect_whole_in_place(mut fixture: Fixture) {
    for _ in 0..2 {
        let status = fixture.start();
        assert_eq!(members(&status), members(&fixture.answers["status"]));
        assert_eq!(status["version"], json!(ClusterVersion::at(Version::OLDEST)));
        expect_data(&fixture);
        expect_users(&fixture);
        expect_history(&fixture);
        expect_map_to_change(&fixture);
        fixture.kill();
    }
}

fn members(status: &Value) -> (&Value, BTreeSet<&str>) {
    let nodes = status["nodes"].as_array().unwrap().iter();
    (&status["cluster"], nodes.map(|node| node["id"].as_str().unwrap()).collect())
}

fn expect_data(fixture: &Fixture) {
    let answers = &fixture.answers;
    // Only reads come first, since a resend would make up for a transaction that had been lost.
    expect_replies(&mut fixture.admin(1), &answers["acknowledged"]);
    expect_replies(&mut fixture.admin(2), &answers["settled"]);
    expect_replies(&mut fixture.admin(3), &answers["interrupted"]);
    // `DBSIZE` counts an expired key until a shard has deleted it.
    let (mut admin, count) = (fixture.admin(1), &answers["reads"][0]);
    eventually("expired keys to go", || (ask(&mut admin, &count[0]) == count[1]).then_some(()));
    expect_replies(&mut admin, &answers["reads"]);
    admin.expect("TXN trade-1-0 SET another body", "-IDREUSED");
}

fn expect_users(fixture: &Fixture) {
    for node in NODES {
        let mut session = fixture.connect(node);
        session.expect("AUTH retired retired", "-WRONGPASS");
        session.expect("AUTH gone gone", "-WRONGPASS");
        session.expect("AUTH shop sesame; EXISTS wallet:0", ":1");
        session.expect("INCR wallet:0", "-NOPERM");
    }
}

/// A change of the users is a change of the shard map, which every node must be able to follow.
fn expect_map_to_change(fixture: &Fixture) {
    for (change, expected) in [("SETUSER newcomer on >new", true), ("DELUSER newcomer", false)] {
        fixture.admin(1).ask(&format!("ACL {change}"));
        for mut admin in NODES.map(|node| fixture.admin(node)) {
            let has_heard =
                || (admin.ask("ACL USERS").contains("newcomer") == expected).then_some(());
            eventually("a change of the users", has_heard);
        }
    }
}

fn expect_history(fixture: &Fixture) {
    let answers = &fixture.answers;
    let seen = answers["feed"].as_array().unwrap();
    let whole = lines(fixture, "changes");
    assert!(whole.len() > seen.len());
    seen.iter().zip(&whole).for_each(|(old, new)| expect_same_line(old, new));

    let mut trades: Vec<_> =
        whole[seen.len()..].iter().filter_map(|it| it["id"].as_str()).collect();
    trades.sort_unstable();
    assert_eq!(json!(trades), answers["trades"]);

    for place in [0, seen.len() / 2, seen.len() - 1] {
        let cursor = seen[place]["cursor"].as_str().unwrap();
        let resumed = lines(fixture, &format!("changes --after {cursor}"));
        assert!(resumed == whole[place + 1..], "the feed differs after line {place}");
    }

    let Value::Object(walk) = &answers["key_history"] else { panic!() };
    let request = json!([["HISTORY", "KEY", walk["key"], "BEFORE", walk["before"]]]);
    let [old, new] = [&walk["page"], &ask(&mut fixture.admin(2), &request)].map(|page| {
        let lines = page[1].as_array().unwrap().iter();
        lines.map(|it| serde_json::from_str(it.as_str().unwrap()).unwrap()).collect::<Vec<Value>>()
    });
    assert!(!old.is_empty() && old.len() == new.len());
    old.iter().zip(&new).for_each(|(old, new)| expect_same_line(old, new));
}

fn lines(fixture: &Fixture, arguments: &str) -> Vec<Value> {
    let output = fixture.as_admin(arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// A line may gain fields, and a cursor may gain words before its checksum.
fn expect_same_line(old: &Value, new: &Value) {
    let [old_cursor, new_cursor] = [old, new].map(|line| line["cursor"].as_str().unwrap());
    assert!(
        new_cursor.starts_with(&old_cursor[..old_cursor.len() - 8]),
        "{old_cursor} {new_cursor}"
    );
    for (field, value) in old.as_object().unwrap().iter().filter(|(field, _)| *field != "cursor") {
        assert!(new[field] == *value, "{field} of {old_cursor} is {:.300}", new[field].to_string());
    }
}
