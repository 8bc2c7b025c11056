//! An ID that is too old is never run again and never given another outcome, whatever clocks do.

use std::time::Duration;

use tallyport_model::Timestamp;

use crate::rig::{Rig, WAITING};

/// An ID on shard `b`, made when this many milliseconds had passed.
fn id(made: u32) -> String {
    format!("b-0000{:04x}-{:04x}-7000-8000-000000000000", made >> 16, made & 0xffff)
}

fn transfer(made: u32) -> String {
    format!("ID {}, ADD a -1, ADD b 1", id(made))
}

fn receipts(rig: &mut Rig) -> usize {
    rig.shard('b').rows.keys().filter(|name| name[0] == 2).count()
}

fn set_wall(rig: &mut Rig, wall: Duration) {
    let clock = &mut rig.shard('b').clock;
    clock.set_wall(clock.now(), Timestamp(0) + wall);
}

#[test]
fn an_old_receipt_is_deleted_and_its_id_never_runs_again() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(&transfer(0)), "ok");
    assert_eq!(rig.run("ID b7, ADD a -1, ADD b 1"), "ok");
    assert_eq!(rig.run("RETAIN 2"), "retains");
    rig.pass(1500);
    assert_eq!((rig.run(&transfer(0)), receipts(&mut rig)), ("ok".into(), 2));
    rig.pass(1500);
    assert_eq!(receipts(&mut rig), 1);
    // The successor's wall clock says 1970, and it keeps outcomes for ever.
    assert_eq!(rig.run("RETAIN 0"), "retains");
    rig.fail_over('b');
    assert_eq!(rig.run(&transfer(0)), "Expired");
    assert_eq!(rig.run(&format!("OUTCOME {}", id(0))), "Expired");
    assert_eq!(rig.run("ID b7, ADD a -1, ADD b 1"), "ok");
    assert_eq!(rig.run("GET a, GET b"), "8 12");
}

#[test]
fn an_id_from_the_future_keeps_its_outcome_and_does_not_hold_up_the_deletion_of_others() {
    let mut rig = Rig::new();
    for made in [u32::MAX, 0, 3_600_000, 100] {
        assert_eq!(rig.run(&transfer(made)), "ok");
    }
    assert_eq!(rig.run("RETAIN 1"), "retains");
    rig.pass(2000);
    assert_eq!(receipts(&mut rig), 2);
    assert_eq!(rig.run("RETAIN 0"), "retains");
    rig.fail_over('b');
    assert_eq!([u32::MAX, 3_600_000].map(|made| rig.run(&transfer(made))), ["ok", "ok"]);
    assert_eq!(rig.run("GET a, GET b"), "6 14");
}

#[test]
fn a_wall_clock_that_leaps_ahead_and_back_revives_no_id_and_retires_no_new_one() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(&transfer(0)), "ok");
    assert_eq!(rig.run("RETAIN 4"), "retains");
    set_wall(&mut rig, Duration::from_secs(5 * 3600));
    rig.pass(1500);
    assert_eq!(receipts(&mut rig), 0);
    assert_eq!(rig.run(&transfer(4000)), "ok");
    set_wall(&mut rig, Duration::ZERO);
    rig.pass(1000);
    assert_eq!(rig.run(&transfer(0)), "Expired");
    assert_eq!(rig.run("RETAIN 0"), "retains");
}

#[test]
fn expired_is_not_said_before_the_horizon_is_logged() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("RETAIN 1"), "retains");
    rig.shard('b').stalls.log = true;
    rig.pass(1500);
    let asked = rig.send(&format!("OUTCOME {}", id(0)));
    rig.pass(50);
    assert_eq!(rig.answer(asked), WAITING);
    rig.shard('b').stalls.log = false;
    assert_eq!(rig.wait(asked), "Expired");
    assert_eq!(rig.run("RETAIN 0"), "retains");
}

#[test]
fn a_deposed_leader_does_not_tell_an_outcome_that_has_since_expired() {
    let (mut rig, outcome) = (Rig::new(), format!("OUTCOME {}", id(0)));
    assert_eq!(rig.run(&transfer(0)), "ok");
    rig.pass(100);
    let deposed = rig.fail_over('b');
    assert_eq!(rig.run("RETAIN 1"), "retains");
    rig.pass(1500);
    assert_eq!(rig.run(&outcome), "Expired");
    let successor = rig.route_to('b', deposed);
    let asked = rig.send(&outcome);
    rig.pass(50);
    rig.route_to('b', successor);
    assert_eq!(rig.wait(asked), "Expired");
    assert_eq!(rig.run("RETAIN 0"), "retains");
}

#[test]
fn an_attempt_that_prepared_in_time_ends_before_its_id_is_called_expired() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("RETAIN 1"), "retains");
    rig.pass(900);
    let pending = rig.prepare(&transfer(0));
    rig.pass(300);
    let asked = rig.send(&format!("OUTCOME {}", id(0)));
    assert_eq!(rig.answer(asked), WAITING);
    assert_eq!(rig.decide(&pending), "ok");
    assert_eq!(rig.wait(asked), "Expired");
    assert_eq!(rig.run("RETAIN 0"), "retains");
}

#[test]
fn a_setting_made_by_a_fast_clock_can_be_changed_once_that_clock_is_gone() {
    let mut rig = Rig::new();
    rig.use_coordinator_ahead_by(5);
    assert_eq!(rig.run("RETAIN 0"), "retains");
    rig.kill_coordinator();
    rig.fail_over('b');
    assert_eq!(rig.run("RETAIN 0"), "retains");
    // Here replies carry no clock, so look at the one that they would carry.
    assert!(rig.shard('b').clock.reading() > Timestamp(0) + Duration::from_secs(6 * 3600));
}
