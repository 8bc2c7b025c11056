//! The log keeps what it acknowledged, and no more than its budget.

use std::collections::BTreeMap;

use tallyport_model::{ClusterId, GroupId, disk::*};
use tallyport_model::{disk::ShardCuts, placement::HistoryId};
use tallyport_storage::{Config, quarantine, set_aside};

use crate::harness::*;

#[test]
fn entries_and_records_survive_a_crash() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, (1..=5).map(|index| entry(1, index, 50)).collect());
    let replacement = Entry { kind: EntryKind::Membership, ..entry(2, 4, 50) };
    harness.append(1, Discard::Nothing, vec![replacement.clone()]);
    harness.append(2, Discard::Nothing, vec![entry(1, 1, 50)]);
    harness.append(2, Discard::Everything, vec![entry(3, 90, 50)]);
    harness.append(3, Discard::Nothing, vec![entry(1, 1, 50)]);
    harness.tell(3, DiskOp::Drop);
    harness.disk.submit([DiskRequest::SaveNode { save: 4, record: "node".into() }]);
    let DiskEvent::NodeSaved { save: 4, sync_seq } = harness.next_event() else { panic!() };

    let image = harness.crash_image();
    let mut after = Harness::open(image.path());
    assert_eq!(after.disk.node(), harness.disk.node());
    assert_eq!((after.recovered.sync_seq, &after.recovered.node), (sync_seq, &Some("node".into())));
    let ends: Vec<_> = after.recovered.replicas.iter().map(|r| (r.group.0, r.last_index)).collect();
    assert_eq!(ends, [(1, Some(4)), (2, Some(90))]);
    assert_eq!(after.recovered.replicas[0].record, record(1));
    assert_eq!(after.fetch(1, 3, 4), [entry(1, 3, 50), replacement]);
    assert_eq!(after.fetch(2, 1, 1), []);
}

#[test]
fn files_in_quarantine_are_deleted_only_if_they_hold_nothing_that_a_cut_left_out() {
    assert_quarantine_is_judged(false);
}

#[test]
fn files_in_quarantine_are_judged_alike_before_they_may_be_deleted() {
    assert_quarantine_is_judged(true);
}

fn assert_quarantine_is_judged(is_compared_first: bool) {
    for (missing, cut_at, is_kept) in [
        (&["engine/MANIFEST"][..], Some(4), true),
        (&["engine/MANIFEST"], Some(5), false),
        (&["engine/MANIFEST", "./WITNESS"], Some(5), true),
        (&[], Some(4), true),
        (&[], Some(5), false),
        (&["log/"], Some(5), true),
        (&["log/"], None, false),
    ] {
        let (dir, cluster) = (scratch(), ClusterId(7));
        let mut harness = Harness::open(dir.path());
        harness.append(1, Discard::Nothing, (1..=5).map(|index| entry(1, index, 5)).collect());
        drop(harness);
        for (folder, prefix) in missing.iter().filter_map(|it| it.split_once('/')) {
            for file in std::fs::read_dir(dir.path().join(folder)).unwrap().flatten() {
                if file.file_name().to_str().unwrap().starts_with(prefix) {
                    std::fs::remove_file(file.path()).unwrap();
                }
            }
        }
        let set = quarantine::set_aside(dir.path(), cluster).unwrap();
        let cut = cut_at.map(|index| Cut { term: 1 << 20, last: Position { term: 1, index } });
        let by_shard = cut.map(|cut| (GroupId(1), vec![cut])).into_iter().collect();
        let cuts = ShardCuts { by_shard, ..ShardCuts::default() };
        let mut config = Config::new(dir.path(), 64 << 20, 1);
        config.describe = |_, add| add(format_args!("a write"));
        if is_compared_first {
            quarantine::review::compare(&config, cluster, &cuts).unwrap();
            assert_eq!(set_aside::list(dir.path()).unwrap().len(), usize::from(is_kept));
            assert_eq!(set.exists(), !is_kept, "nothing is deleted yet");
        }
        quarantine::review::delete(&config, cluster, &cuts).unwrap();
        assert!(!set.exists() && quarantine::list(dir.path()).unwrap().is_empty());
        let kept = set_aside::list(dir.path()).unwrap();
        assert_eq!(kept.len(), usize::from(is_kept), "{missing:?}, {cut_at:?}");
        let disk = Harness::open(dir.path()).disk;
        assert_eq!(disk.space_usage().set_aside_files, kept.len());
        if cut_at == Some(4) {
            let text = std::fs::read_to_string(kept[0].join("lost-writes.txt")).unwrap();
            assert_eq!(text, "# entry 5 of shard 1\na write\n");
        }
        if let ([], [kept]) = (missing, &kept[..]) {
            assert_eq!(Harness::open(kept).fetch(1, 5, 5), [entry(1, 5, 5)]);
            // It outlasts the next node's files, and is reported until an operator takes it.
            drop(disk);
            quarantine::set_aside(dir.path(), cluster).unwrap();
            quarantine::review::delete(&config, cluster, &[].into()).unwrap();
            assert_eq!(Harness::open(dir.path()).disk.space_usage().set_aside_files, 1);
            std::fs::remove_dir_all(kept).unwrap();
            std::fs::remove_file(kept.with_extension("txt")).unwrap();
            assert_eq!(Harness::open(dir.path()).disk.space_usage().set_aside_files, 0);
        }
    }
}

#[test]
fn a_loss_is_certain_if_the_entries_were_committed_or_nobody_vouched_for_the_rebuild() {
    let (vouched, unvouched) = ((1 << 48) + 1, 1 << 48);
    for (commit, term, is_certain) in
        [(4, vouched, false), (5, vouched, true), (4, unvouched, true)]
    {
        assert_eq!(review_beyond_a_cut(commit, term, true), (1, is_certain));
    }
}

#[test]
fn a_loss_is_certain_if_a_trusted_copy_lacked_a_write_and_not_only_bookkeeping() {
    let term = ((1 << 48) + 1) | Cut::TRUSTED_COPY;
    assert_eq!(review_beyond_a_cut(4, term, true), (1, true));
    assert!(!review_beyond_a_cut(4, term, false).1);
}

/// Reviews a log of five entries that was cut after four. Returns how many files are set aside, and
/// whether they are known to hold lost writes.
fn review_beyond_a_cut(commit: u64, term: u64, has_writes: bool) -> (usize, bool) {
    let (dir, cluster) = (scratch(), ClusterId(7));
    let mut harness = Harness::open(dir.path());
    let terms = vec![Position { term: 1, index: 0 }];
    let record = Some(ReplicaRecord { commit: 0, terms, ..record(1) });
    let entries = (1..=5).map(|index| entry(1, index, 5)).collect();
    harness.ask(
        1,
        DiskOp::Append(Append {
            write: 1,
            discard: Discard::Nothing,
            record: record.map(Box::new),
            commit,
            entries,
        }),
    );
    drop(harness);
    quarantine::set_aside(dir.path(), cluster).unwrap();
    let mut config = Config::new(dir.path(), 64 << 20, 1);
    config.describe = if has_writes { |_, add| add(format_args!("a write")) } else { |_, _| {} };
    let cuts = [(GroupId(1), vec![Cut { term, last: Position { term: 1, index: 4 } }])].into();
    quarantine::review::delete(&config, cluster, &cuts).unwrap();
    let usage = Harness::open(dir.path()).disk.space_usage();
    (usage.set_aside_files, usage.holds_lost_writes)
}

#[test]
fn restarting_does_not_raise_the_mark() {
    let dir = scratch();
    let sync_seq = Harness::open(dir.path()).append(1, Discard::Nothing, vec![]);
    for _ in 0..2 {
        assert_eq!(Harness::open(dir.path()).recovered.sync_seq, sync_seq);
    }
}

/// Group 0 is busy, 1 is slow, 2 wrote once, and 3 wrote once and never obeys a `Trim`.
#[test]
fn the_log_stays_within_its_budget_and_every_crash_finds_what_was_promised() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let (mut last, mut trimmed, mut flushed) = ([0; 4], [0; 4], BTreeMap::new());
    for round in 0..600 {
        let busy = usize::from(round % 10 == 0);
        let group = if round < 4 { round } else { busy };
        last[group] += 1;
        harness.append(group as u16, Discard::Nothing, vec![entry(1, last[group], 32 << 10)]);
        harness.checkpoint(group as u16, last[group], vec![]);
        // As a real replica's are, our writes are paced by the disk's flushes.
        if round % 8 == 7 {
            harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(last[0]) });
        }
        for event in std::mem::take(&mut harness.unasked) {
            let DiskEvent::Replica { group: GroupId(group), done, .. } = event else { continue };
            match done {
                DiskCompletion::Flushed { index } => drop(flushed.insert(group, index)),
                DiskCompletion::Trim { through, .. } if group != 3 => {
                    trimmed[usize::from(group)] = through.min(flushed[&group]);
                    harness.append(group, Discard::Through(trimmed[usize::from(group)]), vec![]);
                }
                _ => {}
            }
        }
        if round % 100 == 99 {
            let image = harness.crash_image();
            let mut after = Harness::open(image.path());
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
fn a_replica_that_holds_its_entries_back_is_told_when_it_no_longer_may() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let mut pressures = Vec::new();
    for index in 1..=3 * LOG_BUDGET / (32 << 10) {
        harness.append(0, Discard::Nothing, vec![entry(1, index, 32 << 10)]);
        harness.checkpoint(0, index, vec![]);
        // This waits for the thread that decides, which so sees the log as it grows.
        harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(index) });
        for event in std::mem::take(&mut harness.unasked) {
            if let DiskEvent::Replica { done: DiskCompletion::Trim { pressure, .. }, .. } = event {
                pressures.push(pressure);
            }
        }
    }
    assert_eq!(
        (pressures.first(), pressures.last()),
        (Some(&LogPressure::Low), Some(&LogPressure::High))
    );
}

/// Recovery's checks must never cry damage over a healthy log, whatever raft-engine has copied
/// aside, recycled or brought back.
#[test]
fn any_history_of_writes_and_restarts_recovers_exactly() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut dir = scratch();
    let mut logs = BTreeMap::<u16, Vec<Entry>>::new();
    for term in 1..=30 {
        let mut harness = Harness::open(dir.path());
        let found =
            harness.recovered.replicas.iter().map(|found| (found.group.0, found.last_index));
        let ends = logs.iter().map(|(&group, log)| (group, log.last().map(|e| e.position.index)));
        assert_eq!(found.collect::<Vec<_>>(), ends.collect::<Vec<_>>());
        for (&group, log) in logs.iter().filter(|(_, log)| !log.is_empty()) {
            let (first, last) = (log[0].position.index, log[log.len() - 1].position.index);
            assert!(harness.fetch(group, first, last) == *log);
            assert_eq!(harness.fetch(group, first - 1, last), []);
        }
        for _ in 0..random.usize(..150) {
            // The higher groups are quiet for long enough to be copied aside.
            let group = random.u16(1..1 << 10).trailing_zeros() as u16;
            if random.u8(..8) == 0 {
                harness.tell(group, DiskOp::Drop);
                logs.remove(&group);
                continue;
            }
            let log = logs.entry(group).or_default();
            let discard = match (random.u8(..8), random.choice(log.iter())) {
                (0, _) => Discard::Everything,
                (1 | 2, Some(entry)) => Discard::Through(entry.position.index),
                _ => Discard::Nothing,
            };
            log.retain(|entry| match discard {
                Discard::Nothing => true,
                Discard::Through(through) => entry.position.index > through,
                Discard::Everything => false,
            });
            let first = match (log.first(), log.last(), discard) {
                (Some(first), Some(last), _) => {
                    first.position.index.max(last.position.index + 1 - random.u64(..2))
                }
                (_, _, Discard::Through(through)) => through + 1,
                _ => term * 1000,
            };
            let new = (first..first + random.u64(..3)).map(|index| entry(term, index, 30 << 10));
            let new: Vec<_> = new.collect();
            log.retain(|entry| new.is_empty() || entry.position.index < first);
            log.extend(new.clone());
            harness.append(group, discard, new);
        }
        harness.disk.submit([DiskRequest::SaveNode { save: 0, record: "sync".into() }]);
        while !matches!(harness.next_event(), DiskEvent::NodeSaved { .. }) {}
        if random.bool() {
            let image = harness.crash_image();
            drop(harness);
            dir = image;
        }
    }
}

#[test]
fn a_disk_below_its_reserve_says_so_and_still_takes_a_vote() {
    let dir = scratch();
    let config = Config { reserve: Some(u64::MAX), ..config(dir.path()) };
    let mut harness = Harness::try_open(&config).unwrap();
    for _worker in 0..config.workers {
        assert!(matches!(harness.next_event(), DiskEvent::Space { full: true }));
    }
    harness.append(1, Discard::Nothing, vec![]);
}

#[test]
fn a_disk_stores_the_counts_that_it_has_heard_and_knows_which_of_its_own_it_lacks() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let (node, counts) = (harness.disk.node(), harness.disk.sync_counts().clone());
    let append = |harness: &mut Harness, index| {
        harness.append(1, Discard::Nothing, vec![entry(1, index, 50)]);
        harness.disk.sync_counts().iter().next().unwrap().2
    };
    let heard = append(&mut harness, 1) + 10;
    counts.raise(0, heard);
    let kept = append(&mut harness, 2);
    assert!(kept > heard && counts.has_lost(heard));
    // Saving the node's record leaves the stored clock alone.
    counts.raise(0, kept + 10);
    harness.disk.submit([DiskRequest::SaveNode { save: 1, record: "node".into() }]);
    harness.next_event();
    let image = harness.crash_image();
    let lost = append(&mut harness, 3);

    let mut copy = Harness::open(image.path());
    assert_eq!(copy.recovered.sync_clock.counts, [(node, kept)].into());
    let later = append(&mut copy, 3);
    copy.disk.set_staggered(true).unwrap();
    drop(copy);
    let Recovered { sync_counts, is_staggered, .. } = Harness::open(image.path()).recovered.clone();
    assert_eq!([kept, lost, later].map(|count| sync_counts.has_lost(count)), [false, true, false]);
    assert!(is_staggered);
}

#[test]
fn unchecked_counts_outlast_starts_with_evidence_until_the_check_ends() {
    let dir = scratch();
    Harness::open(dir.path()).append(1, Discard::Nothing, vec![entry(1, 1, 5)]);
    let harness = Harness::open(dir.path());
    let start = |count, has_evidence: bool| {
        let mut found = harness.recovered.clone();
        found.sync_clock.counts = [(harness.disk.node(), count)].into();
        found.replicas[0].record.verification.evidence = has_evidence.then_some(found.evidence.id);
        harness.disk.begin_sync_check(&mut found).unwrap();
        found.unchecked_counts.map(|counts| counts[&harness.disk.node()])
    };
    assert_eq!([start(1, false), start(2, true), start(3, false)], [Some(1), Some(1), Some(3)]);
    harness.disk.end_sync_check().unwrap();
    assert_eq!(start(4, true), None);
}

#[test]
fn a_replica_keeps_its_verified_count_for_as_long_as_it_waits() {
    let dir = scratch();
    Harness::open(dir.path()).append(1, Discard::Nothing, vec![entry(1, 1, 5)]);
    let harness = Harness::open(dir.path());
    let start = |(count, evidence)| {
        let mut found = harness.recovered.clone();
        found.sync_clock.counts = [(harness.disk.node(), count)].into();
        found.replicas[0].record.verification.evidence = evidence;
        harness.disk.keep_verified_counts(&mut found).unwrap();
        found.verified_counts.of(found.replicas[0].group)
    };
    let id = harness.recovered.evidence.id;
    let (restarted, rebooted) = (Some(id), Some(!id));
    let starts = [rebooted, None, None, rebooted, None, restarted, None];
    assert_eq!((1..).zip(starts).map(start).collect::<Vec<_>>(), [1, 1, 1, 4, 4, 6, 7]);
}

#[test]
fn every_write_of_the_shards_that_the_map_lacks_is_listed() {
    expect_all_but_the_first_shard_listed([(GroupId(1), vec![Cut::NO_SHARD])].into());
}

#[test]
fn every_write_of_a_lost_shard_is_listed_although_its_number_has_been_given_out_again() {
    let mut cuts = ShardCuts::from([(GroupId(4), vec![Cut::NO_SHARD])]);
    cuts.inherited.0 = vec![(HistoryId::FIRST, 1), (HistoryId(2), 2)];
    expect_all_but_the_first_shard_listed(cuts);
}

fn expect_all_but_the_first_shard_listed(cuts: ShardCuts) {
    let (dir, cluster) = (scratch(), ClusterId(7));
    let mut harness = Harness::open(dir.path());
    for group in [0, 1, 3, GroupId::MAP.0] {
        harness.append(group, Discard::Nothing, vec![entry(1, 1, 5)]);
    }
    drop(harness);
    quarantine::set_aside(dir.path(), cluster).unwrap();
    let mut config = Config::new(dir.path(), 64 << 20, 1);
    config.describe = |_, add| add(format_args!("a write"));
    config.history_in = |_| HistoryId::FIRST;
    quarantine::review::delete(&config, cluster, &cuts).unwrap();
    let kept = set_aside::list(dir.path()).unwrap();
    let text = std::fs::read_to_string(kept[0].join("lost-writes.txt")).unwrap();
    assert_eq!(text, "# entry 1 of shard 1\na write\n# entry 1 of shard 3\na write\n");
}
