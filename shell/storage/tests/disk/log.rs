//! The log keeps what it acknowledged, and no more than its budget.

use std::collections::BTreeMap;

use tallyport_model::{GroupId, disk::*};
use tallyport_storage::Config;

use crate::rig::*;

#[test]
fn entries_and_records_survive_a_crash() {
    let dir = scratch();
    let mut rig = Rig::open(dir.path());
    rig.append(1, Discard::Nothing, (1..=5).map(|index| entry(1, index, 50)).collect());
    let replacement = Entry { kind: EntryKind::Membership, ..entry(2, 4, 50) };
    rig.append(1, Discard::Nothing, vec![replacement.clone()]);
    rig.append(2, Discard::Nothing, vec![entry(1, 1, 50)]);
    rig.append(2, Discard::Everything, vec![entry(3, 90, 50)]);
    rig.append(3, Discard::Nothing, vec![entry(1, 1, 50)]);
    rig.tell(3, Work::Drop);
    rig.disk.submit([DiskRequest::SaveNode { save: 4, record: "node".into() }]);
    let DiskEvent::NodeSaved { save: 4, mark } = rig.next_event() else { panic!() };

    let image = rig.crash_image();
    let mut after = Rig::open(image.path());
    assert_eq!(after.disk.node(), rig.disk.node());
    assert_eq!((after.recovered.mark, &after.recovered.node), (mark, &Some("node".into())));
    let ends: Vec<_> = after.recovered.replicas.iter().map(|r| (r.group.0, r.last_index)).collect();
    assert_eq!(ends, [(1, Some(4)), (2, Some(90))]);
    assert_eq!(after.recovered.replicas[0].record, record(1));
    assert_eq!(after.fetch(1, 3, 4), [entry(1, 3, 50), replacement]);
    assert_eq!(after.fetch(2, 1, 1), []);
}

#[test]
fn restarting_does_not_raise_the_mark() {
    let dir = scratch();
    let mark = Rig::open(dir.path()).append(1, Discard::Nothing, vec![]);
    for _ in 0..2 {
        assert_eq!(Rig::open(dir.path()).recovered.mark, mark);
    }
}

/// Group 0 is busy, 1 is slow, 2 wrote once, and 3 wrote once and never obeys a `Trim`.
#[test]
fn the_log_stays_within_its_budget_and_every_crash_finds_what_was_promised() {
    let dir = scratch();
    let mut rig = Rig::open(dir.path());
    let (mut last, mut trimmed, mut flushed) = ([0; 4], [0; 4], BTreeMap::new());
    for round in 0..600 {
        let busy = usize::from(round % 10 == 0);
        let group = if round < 4 { round } else { busy };
        last[group] += 1;
        rig.append(group as u16, Discard::Nothing, vec![entry(1, last[group], 32 << 10)]);
        rig.checkpoint(group as u16, last[group], vec![]);
        // As a real replica's are, our writes are paced by the disk's flushes.
        if round % 8 == 7 {
            rig.ask(0, Work::Install { applied: applied(last[0]) });
        }
        for event in std::mem::take(&mut rig.unasked) {
            let DiskEvent::Replica { group: GroupId(group), done, .. } = event else { continue };
            match done {
                Done::Flushed { index } => drop(flushed.insert(group, index)),
                Done::Trim { through } if group != 3 => {
                    trimmed[usize::from(group)] = through.min(flushed[&group]);
                    rig.append(group, Discard::Through(trimmed[usize::from(group)]), vec![]);
                }
                _ => {}
            }
        }
        if round % 100 == 99 {
            let image = rig.crash_image();
            let mut after = Rig::open(image.path());
            for (group, found) in after.recovered.replicas.clone().into_iter().enumerate() {
                let kept = trimmed[group] + 1..=last[group];
                assert_eq!(found.last_index, kept.clone().last());
                assert!(found.applied.unwrap().position.index >= flushed[&found.group.0]);
                let expected: Vec<_> = kept.map(|index| entry(1, index, 32 << 10)).collect();
                assert!(after.fetch(found.group.0, trimmed[group] + 1, last[group]) == expected);
            }
        }
    }
    assert_eq!(trimmed[2], 1);
    let size: u64 = listing(&dir.path().join("log")).iter().map(|(_, size)| size).sum();
    assert!(size < 2 * LOG_BUDGET, "{size} bytes are left of ten budgets");
}

#[test]
fn a_disk_below_its_reserve_says_so_and_still_takes_a_vote() {
    let dir = scratch();
    let config = Config { reserve: Some(u64::MAX), ..config(dir.path()) };
    let mut rig = Rig::try_open(&config).unwrap();
    for _worker in 0..config.workers {
        assert!(matches!(rig.next_event(), DiskEvent::Space { full: true }));
    }
    rig.append(1, Discard::Nothing, vec![]);
}
