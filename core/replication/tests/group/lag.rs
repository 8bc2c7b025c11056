//! A replica that cannot keep up holds nobody back, and catches up once it has room.

use tallyport_model::{disk::LogPressure, replication::Health};

use crate::harness::Harness;

/// Node 2 has its old rows, the others have trimmed what it lacks, and its worker has no room for a copy.
fn left_behind() -> Harness {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(500);
    harness.kill(2);
    harness.write(100);
    harness.run(1000);
    harness.trim(0);
    harness.trim(1);
    harness.run(100);
    harness.restart(2);
    harness.group(2).set_worker_behind(true);
    harness
}

#[test]
fn a_snapshot_waits_for_its_worker_and_no_large_log_is_kept_for_it_meanwhile() {
    let mut harness = left_behind();
    harness.nodes[0].disk.log_pressure = LogPressure::High;
    for _ in 0..200 {
        harness.write(1);
        harness.run(100);
        harness.trim(0);
        assert!(harness.report(2).health != Health::Empty && !harness.has_everything(2));
        // This is three seconds of writes.
        assert!(harness.report(0).last_index < harness.report(0).first_index + 30);
    }
    harness.group(2).set_worker_behind(false);
    harness.within(2000, |harness| harness.has_everything(2));
}

#[test]
fn a_snapshot_that_its_group_needs_does_not_wait_for_long() {
    let mut harness = left_behind();
    harness.run(1000);
    harness.kill(1);
    let row = harness.propose(0).unwrap();
    harness.within(4000, |harness| harness.committed.contains(&row));
}

#[test]
fn a_follower_trails_only_while_it_lacks_what_was_committed_long_ago() {
    let mut harness = Harness::new();
    harness.write(50);
    assert!(!harness.group(2).is_trailing());
    harness.group(2).set_log_backlog(true);
    harness.write(50);
    harness.run(300);
    assert!(harness.group(2).is_trailing());
    harness.group(2).set_log_backlog(false);
    harness.within(3000, |harness| harness.has_everything(2) && !harness.group(2).is_trailing());
}

#[test]
fn a_log_that_cannot_be_trimmed_takes_no_entries_and_its_leader_hands_over() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(500);
    let end = harness.report(0).last_index;
    harness.group(0).set_log_backlog(true);
    assert!(!harness.group(0).can_propose());
    harness.within(5000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    harness.write(20);
    assert_eq!(harness.report(0).last_index, end);
    harness.group(0).set_log_backlog(false);
    harness.within(2000, |harness| harness.has_everything(0));
}

#[test]
fn in_a_bulk_load_a_leader_whose_log_lags_stays_while_its_followers_commit_for_it() {
    for can_commit in [true, false] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(1000);
        harness.group(0).note_bulk_load();
        harness.nodes[0].disk.log_stalled = true;
        harness.nodes[2].disk.log_stalled = !can_commit;
        harness.propose(0).expect("it leads");
        harness.run(2000);
        assert_eq!(harness.leader() == Some(0), can_commit);
        harness.nodes[2].disk.log_stalled = false;
        harness.within(3000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    }
}
