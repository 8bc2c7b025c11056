//! The scrub reads every row at its pace, and reports the damage that a rebuild can repair.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use tallyport_model::{
    GroupId, ReplicaId,
    disk::{Discard, DiskEvent, DiskOp},
    rows::Change,
};
use tallyport_storage::{Config, Usage};

use crate::harness::{Harness, applied, body, config, files, scratch};

const GROUPS: [u16; 3] = [0, 300, GroupId::MAP.0];
/// How the names begin in each column family.
const FAMILIES: [&[u8]; 4] = [b"\0\x02", b"\x01....\0\x04", b"\x01....\0\0\0", b"\x02\0"];
const ROWS: u32 = 1000;

/// Every hundredth value is large enough for a blob file, unless it is the ledger's or a receipt.
fn value(group: u16, family: usize, number: u32) -> String {
    let padding = if number.is_multiple_of(100) { 2000 } else { 500 };
    format!("<{group}/{family}/{number}>{}", ".".repeat(padding))
}

/// Leaves a closed disk whose groups have so many voters. Returns the size of the rows as the scrub counts it.
fn fill(dir: &Path, voters: u64) -> u64 {
    let (mut harness, mut applied, mut bytes) = (Harness::open(dir), applied(1), 0);
    applied.membership.voters = (1..=voters).map(ReplicaId).collect();
    for group in GROUPS {
        let row = |family: usize, number: u32| {
            ([FAMILIES[family], &number.to_be_bytes()].concat(), value(group, family, number))
        };
        let rows = (0..FAMILIES.len()).flat_map(|family| (0..ROWS).map(move |it| row(family, it)));
        let rows: Vec<_> = rows.collect();
        bytes += rows.iter().map(|(name, value)| 3 + name.len() + value.len()).sum::<usize>();
        let puts = rows.iter().map(|(row, value)| Change::Put { row, value: value.as_bytes() });
        harness.append(group, Discard::Nothing, Vec::new());
        let (bodies, applied) = (vec![body(puts)], applied.clone());
        harness.ask(group, DiskOp::Checkpoint { bodies, applied });
    }
    bytes as u64
}

fn open(dir: &Path, scrub_period: Duration) -> Harness {
    Harness::try_open(&Config { scrub_period, ..config(dir) }).unwrap()
}

#[track_caller]
fn await_usage(harness: &Harness, wanted: impl Fn(Usage) -> bool) -> Usage {
    let began = Instant::now();
    loop {
        let usage = harness.disk.usage();
        if wanted(usage) {
            return usage;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "{usage:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn flip(dir: &Path, value: &str) {
    let mut flips = 0;
    for path in [files(dir, "sst"), files(dir, "blob")].concat() {
        if let Some(at) = memchr::memmem::find(&fs::read(&path).unwrap(), value.as_bytes()) {
            fs::File::options().write(true).open(path).unwrap().write_at(b"!", at as u64).unwrap();
            flips += 1;
        }
    }
    assert_eq!(flips, 1);
}

/// The groups that have been reported as damaged so far.
fn damaged_groups(harness: &mut Harness) -> Vec<u16> {
    harness
        .disk
        .submit([tallyport_model::disk::DiskRequest::SaveNode { save: 1, record: "".into() }]);
    let events = std::iter::repeat_with(|| harness.next_event());
    let earlier = events.take_while(|event| !matches!(event, DiskEvent::NodeSaved { .. }));
    let group = |event| match event {
        DiskEvent::Damaged { group, .. } => Some(group.expect("only a replica is stopped").0),
        DiskEvent::Failed { detail } => panic!("{detail}"),
        _ => None,
    };
    earlier.filter_map(group).collect()
}

#[test]
fn damage_in_any_family_or_blob_file_is_reported_for_its_own_group_alone() {
    for (group, family, number) in [(0, 0, 550), (300, 1, 551), (300, 2, 700), (GROUPS[2], 3, 999)]
    {
        let dir = scratch();
        fill(dir.path(), 3);
        flip(dir.path(), &value(group, family, number));
        let mut harness = open(dir.path(), Duration::from_millis(1));
        assert!(await_usage(&harness, |it| it.scrub_passes > 0).scrub_errors > 0);
        let mut groups = damaged_groups(&mut harness);
        groups.dedup();
        assert_eq!(groups, [group]);
    }
}

#[test]
fn a_replica_that_nothing_could_rebuild_is_counted_and_not_stopped() {
    let dir = scratch();
    fill(dir.path(), 2);
    flip(dir.path(), &value(300, 1, 500));
    let mut harness = open(dir.path(), Duration::from_millis(1));
    assert!(await_usage(&harness, |it| it.scrub_passes > 0).scrub_errors > 0);
    assert_eq!(damaged_groups(&mut harness), []);
}

#[test]
fn a_pass_keeps_to_its_pace_and_goes_on_after_a_restart() {
    let dir = scratch();
    let bytes = fill(dir.path(), 3);
    // The first piece is more than this period allows for hours.
    let harness = open(dir.path(), Duration::from_secs(86_400));
    await_usage(&harness, |it| it.scrubbed_bytes > 0);
    std::thread::sleep(Duration::from_secs(2));
    let first = harness.disk.usage().scrubbed_bytes;
    assert!(first < 300 << 10, "{first}");
    drop(harness);

    let harness = open(dir.path(), Duration::from_millis(1));
    let usage = await_usage(&harness, |it| it.scrub_passes > 0);
    // A later pass may have begun. Pieces differ in size, so a repeat of the first would show.
    let rest = await_usage(&harness, |it| it.scrubbed_bytes % bytes == bytes - first);
    assert_eq!((usage.scrub_errors, rest.scrub_errors), (0, 0));
}

#[test]
fn damage_that_a_compaction_has_met_first_stops_the_whole_disk() {
    let dir = scratch();
    fill(dir.path(), 2);
    flip(dir.path(), &value(0, 0, 500));
    let mut harness = open(dir.path(), Duration::from_millis(1));
    // A second table of the ledger sets off a compaction. So few rows are otherwise only staged.
    let bodies = || vec![body([Change::Put { row: FAMILIES[0], value: b"" }])];
    harness.checkpoint(0, 2, bodies());
    let mut result = harness.try_ask(0, DiskOp::Install { chunks: 0, applied: applied(3) });
    for index in 4..1200 {
        std::thread::sleep(Duration::from_millis(50));
        let checkpoint = DiskOp::Checkpoint { bodies: bodies(), applied: applied(index) };
        result = result.and_then(|_| harness.try_ask(0, checkpoint));
        if result.is_err() {
            break;
        }
    }
    assert!(result.is_err_and(|detail| detail.contains("checksum")));
}

/// Spoils, in each way in turn, what an open engine never reads again.
fn after_damage_to_open_files(voters: u64, check: impl Fn(&mut Harness)) {
    let zero = |path: &Path, place: fn(u64) -> u64| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_at(&[0; 40], place(file.metadata().unwrap().len())).unwrap();
    };
    for way in 0..4 {
        let dir = scratch();
        fill(dir.path(), voters);
        let mut harness = open(dir.path(), Duration::from_millis(1));
        assert_eq!(await_usage(&harness, |it| it.scrub_passes > 0).scrub_errors, 0);
        let row = value(300, 1, 551);
        let holds_row = |path: &std::path::PathBuf| {
            fs::read(path).is_ok_and(|it| memchr::memmem::find(&it, row.as_bytes()).is_some())
        };
        let table = files(dir.path(), "sst").into_iter().find(holds_row).unwrap();
        let manifest = fs::read_to_string(table.with_file_name("CURRENT")).unwrap();
        match way {
            0 => zero(&table, |length| length - 40),
            1 => zero(&table, |length| length - 500),
            2 => zero(&table.with_file_name(manifest.trim()), |length| length / 2),
            _ => fs::rename(&table, table.with_extension("gone")).unwrap(),
        }
        let passes = harness.disk.usage().scrub_passes;
        assert!(await_usage(&harness, |it| it.scrub_passes > passes + 1).scrub_errors > 0, "{way}");
        check(&mut harness);
    }
}

#[test]
fn damage_that_only_a_start_would_meet_stops_the_whole_disk() {
    after_damage_to_open_files(3, |harness| {
        while !matches!(harness.next_event(), DiskEvent::Damaged { group: None, .. }) {}
    });
}

#[test]
fn files_that_nothing_could_rebuild_are_counted_and_left_open() {
    after_damage_to_open_files(2, |harness| assert_eq!(damaged_groups(harness), []));
}

#[test]
fn files_that_come_and_go_during_a_pass_are_not_taken_for_damage() {
    let dir = scratch();
    fill(dir.path(), 3);
    let mut harness = open(dir.path(), Duration::from_millis(1));
    let mut index = 2;
    while harness.disk.usage().scrub_passes < 5 {
        harness.checkpoint(0, index, vec![body([Change::Put { row: FAMILIES[0], value: b"" }])]);
        harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(index + 1) });
        index += 2;
    }
    assert_eq!(harness.disk.usage().scrub_errors, 0);
}

#[test]
fn the_count_of_damage_outlasts_the_disk() {
    let dir = scratch();
    fill(dir.path(), 3);
    flip(dir.path(), &value(300, 1, 551));
    let config = config(dir.path());
    let scrubbed = Config { scrub_period: Duration::from_millis(1), ..config.clone() };
    await_usage(&Harness::try_open(&scrubbed).unwrap(), |it| it.scrub_errors > 0);
    assert!(Harness::try_open(&config).unwrap().disk.usage().scrub_errors > 0);
}

#[test]
fn what_names_share_is_not_charged_to_the_pace() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let name = |number: u32| [FAMILIES[0], &[b'k'; 1000], &number.to_be_bytes()].concat();
    let names: Vec<_> = (0..4000).map(name).collect();
    let bodies = vec![body(names.iter().map(|row| Change::Put { row, value: b"" }))];
    harness.append(0, Discard::Nothing, Vec::new());
    harness.ask(0, DiskOp::Checkpoint { bodies, applied: applied(1) });
    drop(harness);
    // These names are over ten times the size of their table.
    let (period, began) = (Duration::from_secs(10), Instant::now());
    await_usage(&open(dir.path(), period), |it| it.scrub_passes > 0);
    assert!(began.elapsed() < 6 * period);
}
