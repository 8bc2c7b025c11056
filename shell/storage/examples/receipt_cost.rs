//! Whether a receipt gets dearer to store as receipts pile up.
//!
//!     cargo run --release -p tallyport-storage --example receipt_cost -- timed|untimed [MILLIONS] [SCALE]
//!
//! The engine is that of a node with `--memory 2GiB`, with its buffers, files and levels all made
//! smaller by `SCALE`. So 25 million receipts at a scale of 8 lie in levels as 200 million would.

use std::{env, fs, sync::mpsc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tallyport_model::{
    Blob, GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Query},
};
use tallyport_storage::{Config, Disk};

const GROUPS: u16 = 18;
const RECEIPTS_PER_CHECKPOINT: u64 = 250;
const RECEIPTS_PER_MILLISECOND: u64 = 20;
const REPORTS: u64 = 5;
const REPLICA: ReplicaId = ReplicaId(NodeId(1).0 << 16);

fn main() {
    let is_timed = env::args().nth(1).is_some_and(|mode| mode == "timed");
    let number =
        |at, default| env::args().nth(at).map_or(default, |n| n.parse().expect("a number"));
    let (count, scale): (u64, u64) = (number(2, 25) * 1_000_000, number(3, 8));
    let dir = tempfile::tempdir().unwrap();
    let config = Config {
        reserve: Some((1 << 30) / scale),
        ..Config::new(dir.path(), (768 << 20) / scale as usize, 3)
    };
    let (sender, events) = mpsc::channel();
    let (disk, _) = Disk::open(&config, move |_, batch| drop(sender.send(batch))).unwrap();
    let mut events = events.iter().flatten();
    let mut wait_for = |count: u16, is_wanted: fn(&DiskCompletion) -> bool| {
        let wanted = events
            .by_ref()
            .filter(|event| matches!(event, DiskEvent::Replica { done, .. } if is_wanted(done)));
        wanted.take(count.into()).for_each(drop);
    };

    let mut made = 0;
    for report in 1..=REPORTS {
        let (first, cpu, written) = (made, background_cpu(), bytes_written());
        let (mut lookups, mut misses) = (0_u32, 0_u32);
        while made < count * report / REPORTS {
            for group in (0..GROUPS).map(GroupId) {
                let query = Query::Row(Blob::new(&receipt(made, is_timed)));
                lookups += 1;
                if disk.try_load(group, &query).is_none() {
                    misses += 1;
                    disk.submit([request(group, DiskOp::Load { load: 0, query })]);
                    wait_for(1, |done| matches!(done, DiskCompletion::Loaded { .. }));
                }
            }
            disk.submit(
                (0..GROUPS).map(|group| request(GroupId(group), checkpoint(made, is_timed))),
            );
            wait_for(GROUPS, |done| matches!(done, DiskCompletion::Stored { .. }));
            made += RECEIPTS_PER_CHECKPOINT * u64::from(GROUPS);
        }
        wait_for_compactions();
        let each = |total: f64| total / (made - first) as f64;
        println!(
            "up to {:>3} million: {:.2} µs and {:.0} bytes written a receipt; {:.1}% of new IDs read a file",
            made / 1_000_000,
            each(background_cpu() - cpu) * 1e6,
            each(bytes_written() - written),
            100.0 * f64::from(misses) / f64::from(lookups),
        );
    }
    println!("{} bytes stored a receipt", disk.usage().engine_bytes / made);
}

fn checkpoint(made: u64, is_timed: bool) -> DiskOp {
    let mut changes = Changes::default();
    for nth in 0..RECEIPTS_PER_CHECKPOINT {
        let nth = made + nth * u64::from(GROUPS);
        changes.push(Change::Create { row: &receipt(nth, is_timed), value: &outcome(nth) });
    }
    let position = Position { term: 1, index: made + 1 };
    let applied = Applied { replica: REPLICA, position, membership: Membership::default() };
    DiskOp::Checkpoint { bodies: vec![changes.take()], applied }
}

/// A row's name, as a shard makes it for an ID with a hash tag and a UUID.
fn receipt(nth: u64, is_timed: bool) -> Vec<u8> {
    let time = if is_timed { millis(nth) } else { fastrand::u64(..1 << 48) };
    let order = if is_timed { [&[1], &time.to_be_bytes()[2..]].concat() } else { vec![0] };
    let mut uuid = format!("{time:012x}{:020x}", fastrand::u128(..1 << 80));
    [20, 16, 12, 8].into_iter().for_each(|at| uuid.insert(at, '-'));
    let id = format!("{{p{}}}{uuid}", fastrand::u32(..600_000));
    let (cursor, length) = (fastrand::u32(..).to_be_bytes(), (id.len() as u16).to_be_bytes());
    [&[2], &order[..], &cursor, &length, id.as_bytes()].concat()
}

/// A row's value: a commit's timestamp, a fingerprint, and an outcome that has no outputs.
fn outcome(nth: u64) -> Vec<u8> {
    let committed = millis(nth) * 1_000_000 + fastrand::u64(..10_000_000);
    [&committed.to_le_bytes()[..], &[1, 11], &fastrand::u64(..).to_le_bytes(), &[0; 3]].concat()
}

fn millis(nth: u64) -> u64 {
    1_800_000_000_000 + nth / RECEIPTS_PER_MILLISECOND
}

fn request(group: GroupId, work: DiskOp) -> DiskRequest {
    DiskRequest::Replica { group, replica: REPLICA, work }
}

fn wait_for_compactions() {
    let mut before = f64::MIN;
    while background_cpu() - std::mem::replace(&mut before, background_cpu()) > 0.01 {
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// The CPU seconds of every thread but this one.
fn background_cpu() -> f64 {
    let seconds = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    seconds(ClockId::ProcessCPUTime) - seconds(ClockId::ThreadCPUTime)
}

/// Zero where the system does not tell.
fn bytes_written() -> f64 {
    let counts = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let written = counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok());
    written.unwrap_or(0.0)
}
