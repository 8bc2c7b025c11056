//! A shard that is being restored serves nobody, and only an empty one is ever claimed.

use crate::harness::Harness;

#[test]
fn keys_or_receipts_prevent_a_claim() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE a 1 CLAIM"), "[Occupied]");
    assert_eq!(harness.run("OUTCOME d1"), "aborted: Fenced");
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
    harness.fail_over('d');
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Occupied]");
}

#[test]
fn a_claimed_shard_stays_shut_until_it_is_finished() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Done]");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Done]");
    harness.fail_over('d');
    assert_eq!(harness.run("RESTORE d 1 CANCEL"), "[Occupied]");
    assert_eq!(harness.run("RESTORE d 2 CLAIM"), "[Occupied]");
    for line in ["GET d", "SET d 1", "OUTCOME d1", "PIN"] {
        assert_eq!(harness.run(line), "Unavailable", "{line}");
    }
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Done]");
    assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Done]");
    assert_eq!(harness.run("ADD d 1"), "ok");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Restored]");
    assert_eq!(harness.run("GET d"), "8");
}

#[test]
fn a_key_that_was_known_to_be_missing_is_found_after_the_restore() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET d"), "nil");
    for stage in ["CLAIM", "CANCEL", "CLAIM", "FILL", "FINISH"] {
        assert_eq!(harness.run(&format!("RESTORE d 1 {stage}")), "[Done]");
    }
    assert_eq!(harness.run("GET d"), "7");
}

#[test]
fn a_receipt_that_the_engine_lacks_prevents_a_claim_too() {
    let mut harness = Harness::new();
    harness.shard('d').stalls.engine = true;
    assert_eq!(harness.run("OUTCOME d1"), "aborted: Fenced");
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
}

#[test]
fn a_shard_is_not_claimed_while_an_intent_may_yet_write_to_it() {
    let mut harness = Harness::new();
    let pending = harness.prepare("SET d 1, ADD a 1");
    let claim = harness.send("RESTORE d 1 CLAIM");
    harness.pass(100);
    assert_eq!([harness.decide(&pending), harness.wait(claim)], ["ok", "[Occupied]"]);
}
