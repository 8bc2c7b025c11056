//! An ID that is too old is never run again and never given another outcome, whatever clocks do.

use std::time::Duration;

use tallyport_model::Timestamp;

use crate::harness::{Harness, Kind, WAITING};

/// An ID on shard `b`, made when this many milliseconds had passed.
fn id(made: u32) -> String {
    format!("b-0000{:04x}-{:04x}-7000-8000-000000000000", made >> 16, made & 0xffff)
}

fn transfer(made: u32) -> String {
    format!("ID {}, ADD a -1, ADD b 1", id(made))
}

fn receipts(harness: &mut Harness) -> usize {
    harness.shard('b').rows.keys().filter(|name| name[0] == 2).count()
}

fn set_wall(harness: &mut Harness, wall: Duration) {
    let clock = &mut harness.shard('b').clock;
    clock.set_wall(clock.now(), Timestamp(0) + wall);
}

#[test]
fn an_old_receipt_is_deleted_and_its_id_never_runs_again() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&transfer(0)), "ok");
    assert_eq!(harness.run("ID b7, ADD a -1, ADD b 1"), "ok");
    assert_eq!(harness.run("RETAIN 2"), "retains");
    harness.pass(1500);
    assert_eq!((harness.run(&transfer(0)), receipts(&mut harness)), ("ok".into(), 2));
    harness.pass(1500);
    assert_eq!(receipts(&mut harness), 1);
    // The successor's wall clock says 1970, and it keeps outcomes for ever.
    assert_eq!(harness.run("RETAIN 0"), "retains");
    harness.fail_over('b');
    assert_eq!(harness.run(&transfer(0)), "Expired");
    assert_eq!(harness.run(&format!("OUTCOME {}", id(0))), "Expired");
    assert_eq!(harness.run("ID b7, ADD a -1, ADD b 1"), "ok");
    assert_eq!(harness.run("GET a, GET b"), "8 12");
}

#[test]
fn an_id_from_the_future_keeps_its_outcome_and_does_not_hold_up_the_deletion_of_others() {
    let mut harness = Harness::new();
    for made in [u32::MAX, 0, 3_600_000, 100] {
        assert_eq!(harness.run(&transfer(made)), "ok");
    }
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.pass(2000);
    assert_eq!(receipts(&mut harness), 2);
    assert_eq!(harness.run("RETAIN 0"), "retains");
    harness.fail_over('b');
    assert_eq!([u32::MAX, 3_600_000].map(|made| harness.run(&transfer(made))), ["ok", "ok"]);
    assert_eq!(harness.run("GET a, GET b"), "6 14");
}

#[test]
fn a_wall_clock_that_leaps_ahead_and_back_revives_no_id_and_retires_no_new_one() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&transfer(0)), "ok");
    assert_eq!(harness.run("RETAIN 4"), "retains");
    set_wall(&mut harness, Duration::from_secs(5 * 3600));
    harness.pass(1500);
    assert_eq!(receipts(&mut harness), 0);
    assert_eq!(harness.run(&transfer(4000)), "ok");
    set_wall(&mut harness, Duration::ZERO);
    harness.pass(1000);
    assert_eq!(harness.run(&transfer(0)), "Expired");
    assert_eq!(harness.run("RETAIN 0"), "retains");
}

#[test]
fn expired_is_not_said_before_the_retention_cutoff_is_logged() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.shard('b').stalls.log = true;
    harness.pass(1500);
    let asked = harness.send(&format!("OUTCOME {}", id(0)));
    harness.pass(50);
    assert_eq!(harness.answer(asked), WAITING);
    harness.shard('b').stalls.log = false;
    assert_eq!(harness.wait(asked), "Expired");
    assert_eq!(harness.run("RETAIN 0"), "retains");
}

#[test]
fn a_deposed_leader_does_not_tell_an_outcome_that_has_since_expired() {
    let (mut harness, outcome) = (Harness::new(), format!("OUTCOME {}", id(0)));
    assert_eq!(harness.run(&transfer(0)), "ok");
    harness.pass(100);
    let deposed = harness.fail_over('b');
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.pass(1500);
    assert_eq!(harness.run(&outcome), "Expired");
    let successor = harness.route_to('b', deposed);
    let asked = harness.send(&outcome);
    harness.pass(50);
    harness.route_to('b', successor);
    assert_eq!(harness.wait(asked), "Expired");
    assert_eq!(harness.run("RETAIN 0"), "retains");
}

#[test]
fn an_attempt_that_prepared_in_time_ends_before_its_id_is_called_expired() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.pass(900);
    let pending = harness.prepare(&transfer(0));
    harness.pass(300);
    let asked = harness.send(&format!("OUTCOME {}", id(0)));
    assert_eq!(harness.answer(asked), WAITING);
    assert_eq!(harness.decide(&pending), "ok");
    assert_eq!(harness.wait(asked), "Expired");
    assert_eq!(harness.run("RETAIN 0"), "retains");
}

#[test]
fn a_setting_made_by_a_fast_clock_can_be_changed_once_that_clock_is_gone() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(5);
    assert_eq!(harness.run("RETAIN 0"), "retains");
    harness.kill_coordinator();
    harness.fail_over('b');
    assert_eq!(harness.run("RETAIN 0"), "retains");
    // Here replies carry no clock, so look at the one that they would carry.
    assert!(harness.shard('b').clock.reading() > Timestamp(0) + Duration::from_secs(6 * 3600));
}

#[test]
fn a_copy_that_joins_a_call_is_not_told_an_outcome_that_has_since_expired() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.pass(900);
    harness.delay(Kind::Decided);
    let first = harness.send(&transfer(0));
    harness.pass(300);
    assert_eq!(harness.run(&format!("OUTCOME {}", id(0))), "Expired");
    let copies = [(); 2].map(|()| harness.send(&transfer(0)));
    harness.allow(Kind::Decided);
    assert_eq!(harness.wait(first), "ok");
    assert_eq!(copies.map(|ticket| harness.wait(ticket)), ["Expired"; 2]);
    assert_eq!(harness.run("RETAIN 0"), "retains");
}
