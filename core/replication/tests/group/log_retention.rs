//! Followers keep the entries that another member lacks, for as long as their disks allow.

use tallyport_model::{coverage, disk::LogPressure};

use crate::harness::Harness;

/// Node 2 answers its leader but has stopped logging, and node 1's disk wants its whole log gone.
/// Returns the first entry that node 2 lacks.
fn leave_node_2_behind(harness: &mut Harness) -> u64 {
    harness.write(5);
    // A member that has lacked nothing for a long time is not one that has stopped making progress.
    harness.run(2 * harness.tuning.catch_up_timeout.as_millis() as u64);
    let lacked = harness.report(2).last_index + 1;
    harness.nodes[2].disk.log_stalled = true;
    harness.write(20);
    harness.run(200);
    harness.trim(1);
    harness.run(200);
    lacked
}

/// Node 2 loses what it had not logged, and must then be caught up by node 1.
fn fail_over_without_a_snapshot(harness: &mut Harness) {
    coverage::take();
    harness.kill(0);
    harness.restart(2);
    harness.nodes[2].disk.log_stalled = false;
    // Node 1 must not trim while it waits to hear where node 2's log ends.
    harness.append_delay_ms = 120;
    harness.within(4000, |harness| harness.leader() == Some(1) && harness.has_everything(2));
    assert!(coverage::take().iter().all(|(name, _)| !name.contains("snapshot begun")));
}

#[test]
fn a_lagging_follower_needs_no_snapshot_when_the_leader_dies() {
    let mut harness = Harness::new();
    let lacked = leave_node_2_behind(&mut harness);
    assert_eq!(harness.report(1).first_index, lacked);
    fail_over_without_a_snapshot(&mut harness);
}

#[test]
fn a_follower_that_restarts_keeps_its_log_until_it_hears_from_a_leader() {
    let mut harness = Harness::new();
    leave_node_2_behind(&mut harness);
    harness.kill(0);
    harness.restart(1);
    harness.run(100);
    harness.trim(1);
    harness.run(100);
    fail_over_without_a_snapshot(&mut harness);
}

#[test]
fn a_follower_trims_its_log_once_the_other_has_caught_up_or_died() {
    for dies in [false, true] {
        let mut harness = Harness::new();
        let lacked = leave_node_2_behind(&mut harness);
        match dies {
            true => harness.kill(2),
            false => harness.nodes[2].disk.log_stalled = false,
        }
        harness.within(1000, |harness| harness.report(1).first_index > lacked);
    }
}

#[test]
fn a_follower_whose_log_is_too_large_keeps_it_for_nobody() {
    let mut harness = Harness::new();
    harness.nodes[1].disk.log_pressure = LogPressure::High;
    let lacked = leave_node_2_behind(&mut harness);
    assert!(harness.report(1).first_index > lacked);
}
