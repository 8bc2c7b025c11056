//! Expected failures: seeds that fail, for the reasons in the journal entries that they name.
//!
//! Almost any change to the core alters a seed's course. So if one passes, it may only have missed its bug.

use tallyport_simulator::simulate;

fn assert_still_fails(seed: u64, complaint: &str) {
    let violation = simulate(seed, None).verdict.expect_err("it is open").to_string();
    assert!(violation.contains(complaint), "seed {seed} now breaks {violation}");
}

/// See journal/bug-operator-asks-newcomers.md.
#[test]
fn expected_failure_the_simulated_operator_finds_the_disks_that_wait() {
    assert_still_fails(810040452, "decommissioning m0");
}

/// See journal/bug-late-deep-in-pipeline.md.
#[test]
fn expected_failure_a_command_behind_refusals_for_a_full_disk_is_answered_in_time() {
    assert_still_fails(810058262, "exchange 4006 took");
}
