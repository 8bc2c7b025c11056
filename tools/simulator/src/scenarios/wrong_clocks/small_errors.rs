//! Expected failures, in which a clock is wrong by less than the allowance for reading another.
//! journal/bugs/clocks/small-errors.md says why.

use super::*;

#[test]
#[should_panic(expected = "after its reply")]
fn a_restore_believes_no_date_from_a_clock_that_is_a_little_fast() {
    let commits = Drill::with_fast_clock(0, millis(40)).commits_after(|_| {});
    let lateness = worst_believed_lateness(&commits);
    assert!(lateness <= 0, "a commit is dated {lateness} ms after its reply");
}

#[test]
#[should_panic(expected = "the key went early")]
fn a_short_suspension_shortens_no_lifetime() {
    let mut drill = Drill::new();
    drill.await_reading();
    let dated = drill.now();
    drill.stop_clocks(millis(200));
    drill.pass(millis(200));
    // The node counts a lifetime of one second from the time at which it fell asleep.
    let (sent, steps) = (drill.now(), set_until(&drill.key, dated + 1000).into());
    let answer = drill.run.call(0, Request::Write { steps, idempotency_key: None }).unwrap();
    if matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))) {
        drill.pass(millis(850));
        assert!(drill.has_key() || drill.now() >= sent + 1000, "the key went early");
    }
}

#[test]
#[should_panic(expected = "has seen the key")]
fn a_short_suspension_lets_no_key_be_used_after_its_time() {
    let mut drill = Drill::new();
    drill.await_reading();
    drill.set_until(drill.now() + 50);
    drill.stop_clocks(millis(90));
    drill.pass(millis(90));
    drill.expect_key_to_stay_unseen(0);
}
