//! Who spends a full disk's reserve, and how a replica that was left behind comes back.

use crate::harness::Rig;

#[test]
fn a_full_follower_follows_only_while_its_reserve_is_spare() {
    let mut rig = Rig::new();
    rig.group(2).set_disk_full(true);
    rig.group(2).set_spare_reserve(true);
    rig.write(5);
    rig.within(1000, |rig| rig.has_everything(2));
    rig.group(2).set_spare_reserve(false);
    let last_index = rig.report(2).last_index;
    rig.write(5);
    rig.run(1000);
    assert_eq!(rig.report(2).last_index, last_index);
}

#[test]
fn a_full_follower_that_lags_spends_its_reserve_only_when_a_majority_needs_it() {
    let mut rig = Rig::new();
    rig.group(2).set_disk_full(true);
    let last_index = rig.report(2).last_index;
    rig.write(50);
    rig.run(500);
    rig.group(1).set_disk_full(true);
    rig.within(500, |rig| rig.group(0).is_full());
    rig.write(5);
    rig.run(1000);
    assert_eq!(rig.report(2).last_index, last_index);

    rig.kill(1);
    rig.write(5);
    assert!(rig.group(0).is_full());
}

#[test]
fn a_full_follower_that_lags_is_needed_once_the_other_cannot_write() {
    let mut rig = Rig::new();
    rig.group(2).set_disk_full(true);
    rig.write(50);
    rig.run(500);
    rig.group(1).set_disk_full(true);
    rig.nodes[1].disk.log_stalled = true;
    rig.write(5);
}

#[test]
fn a_group_with_one_full_disk_and_one_dead_node_is_full_and_still_commits() {
    let mut rig = Rig::new();
    rig.group(2).set_disk_full(true);
    rig.kill(1);
    rig.within(1000, |rig| rig.group(0).is_full());
    rig.write(5);
}

#[test]
fn a_full_follower_gives_up_its_rows_only_for_a_smaller_snapshot() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.within(1000, |rig| rig.has_everything(2));
    (0..3).for_each(|node| rig.group(node).set_stored_bytes(1000));
    rig.group(2).set_disk_full(true);
    rig.write(5);
    rig.run(15_000);
    assert!(!rig.nodes[2].disk.engine.rows.is_empty());

    rig.group(0).set_stored_bytes(500);
    rig.within(15_000, |rig| rig.nodes[2].disk.engine.rows.is_empty());
    rig.group(2).set_disk_full(false);
    rig.within(2000, |rig| rig.has_everything(2));
}

#[test]
fn a_full_follower_that_a_majority_needs_keeps_its_rows() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.within(1000, |rig| rig.has_everything(2));
    rig.group(2).set_stored_bytes(1000);
    rig.group(2).set_disk_full(true);
    rig.kill(1);
    rig.write(5);
    rig.run(15_000);
    assert!(rig.has_everything(2));
}
