//! Node 1 claims an incarnation, and node 2 answers but cannot record its grant.

use tallyport_model::disk::Evidence;

use crate::harness::Harness;

fn beside_a_hanging_disk(start: impl FnOnce(&mut Harness)) -> Harness {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(100);
    harness.nodes[2].disk.log_stalled = true;
    start(&mut harness);
    harness
}

#[test]
fn a_seal_still_counts() {
    let mut harness = beside_a_hanging_disk(|harness| harness.reboot(1));
    harness.group(1).honour_seal(Evidence::default().id);
    harness.run(3000);
    harness.write(1);
}

#[test]
fn so_does_evidence_but_only_once_the_run_is_recorded() {
    let mut harness = beside_a_hanging_disk(|harness| {
        harness.tuning.is_run_unrecorded = true;
        harness.restart(1);
    });
    harness.run(5000);
    assert_eq!(harness.group(1).log_state().unwrap().votes_from, None);
    harness.group(1).note_run_recorded();
    harness.run(3000);
    harness.write(1);
}

#[test]
fn a_seal_counts_for_nothing_once_a_copy_has_claimed() {
    let mut harness = Harness::new();
    harness.write(5);
    let sealed = harness.nodes[1].disk.clone();
    harness.reboot(1);
    harness.run(1000);
    harness.nodes[2].disk.log_stalled = true;
    harness.restore(1, sealed);
    harness.group(1).honour_seal(Evidence::default().id);
    harness.run(5000);
    assert_eq!(harness.group(1).log_state().unwrap().votes_from, None);
}
