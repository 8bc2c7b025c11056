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
    let mut result = harness.try_ask(0, DiskOp::Install { applied: applied(3) });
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
