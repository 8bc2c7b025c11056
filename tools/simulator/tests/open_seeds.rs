//! Expected failures: seeds that fail, for the reasons in the journal entries that they name.
//!
//! Almost any change to the core alters a seed's course. So if one passes, it may only have missed its bug.

use tallyport_simulator::{Report, simulate, simulate_disaster};

fn assert_still_fails(report: Report, complaint: &str) {
    let violation = report.verdict.expect_err("it is open").to_string();
    assert!(violation.contains(complaint), "the seed now breaks {violation}");
}

/// See journal/bugs/simulator/operator-asks-newcomers.md.
#[test]
fn expected_failure_the_simulated_operator_finds_the_disks_that_wait() {
    assert_still_fails(simulate(810040452, None), "decommissioning m0");
    assert_still_fails(simulate(810092748, None), "NO CLUSTER");
}

/// See journal/bugs/connections/late-deep-in-pipeline.md.
#[test]
fn expected_failure_a_command_behind_refusals_for_a_full_disk_is_answered_in_time() {
    assert_still_fails(simulate(810058262, None), "exchange 4006 took");
}

/// See journal/bugs/old-disks/sole-heir-crashes.md.
#[test]
fn expected_failure_a_shard_serves_after_a_crash_of_the_node_that_its_only_replica_moves_to() {
    assert_still_fails(simulate_disaster(820028808, None), "gets Some(Unavailable)");
    assert_still_fails(simulate_disaster(820049788, None), "gets Some(Unavailable)");
}

/// See journal/bugs/load/throttled-by-one-wait.md.
#[test]
fn expected_failure_a_slow_node_serves_a_key_for_which_one_write_has_waited() {
    assert_still_fails(simulate(810083567, None), "answers Some(Overloaded)");
}
