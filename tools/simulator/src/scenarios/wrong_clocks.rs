//! Nothing is deleted, refused for good or left out on the word of one node's wall clock.

mod new_machines;
mod small_errors;

use std::{collections::BTreeMap, slice::from_ref, time::Duration};

use tallyport_model::{
    Blob, GroupId, Timestamp,
    backup::{Dated, ShardCopy, Timeline, changes_request},
    control::{ControlRequest, ControlResponse, Retention},
    history::{
        ChangeRecord, HistoryAnswer, HistoryRequest, Partition, Position, QueryResult, ShardReport,
        Start,
    },
    request::{Answer, IdempotencyKey, Outcome, Request},
    step::{Lifetime, Op, Output, ReadOp, Test, UnixMillis, WriteOp},
};

use super::{SHARDS, cluster_with};
use crate::{
    fault_kinds::Fault,
    faults::{
        YEAR,
        single::{read, set_until, write},
    },
    network::{Impairment, Kind},
    rng::{millis, millis_of, seconds, wall_time},
    run::Run,
    steps::step,
};

const DAY: u32 = 86_400;

/// Three nodes, of which the first leads the shard of `key` and has the clock that goes wrong.
struct Drill {
    run: Run,
    key: Blob,
}

impl Drill {
    fn new() -> Drill {
        let run = cluster_with(3, |setup| setup.skew = Duration::ZERO);
        let mut drill = Drill { run, key: Blob::default() };
        let shard = drill.await_leadership(None);
        drill.key = drill.run.unused_key(shard);
        drill
    }

    fn with_history() -> Drill {
        let mut drill = Drill::new();
        drill.run.configure_history(30 * DAY).unwrap();
        drill
    }

    fn await_leadership(&mut self, wanted: Option<GroupId>) -> GroupId {
        let led = |run: &Run| {
            let leaders = run.cluster.leaders();
            let leads = |shard: &GroupId| leaders.get(shard).is_some_and(|(at, _)| *at == 0);
            (0..SHARDS).map(GroupId).filter(|&it| wanted.is_none_or(|one| one == it)).find(leads)
        };
        self.run.pass_until(seconds(60), |run| led(run).is_some()).unwrap();
        led(&self.run).expect("leaderships are balanced")
    }

    fn now(&self) -> UnixMillis {
        millis_of(wall_time(self.run.cluster.now))
    }

    fn pass(&mut self, duration: Duration) {
        self.run.pass(duration).unwrap();
    }

    fn set_clock(&mut self, seconds_fast: i64) {
        self.run.cluster.machines[0].process.as_mut().unwrap().wall_fault = seconds_fast;
    }

    /// This also starts the hybrid clock at the wrong time.
    fn restart_with_clock(&mut self, seconds_fast: i64) {
        self.run.cluster.crash(0);
        self.run.cluster.next_wall_fault = seconds_fast;
        self.run.cluster.setup.tuning.starts_at_own_wall = true;
        self.run.cluster.start(0);
        self.run.recover().unwrap();
        self.await_leadership(Some(tallyport_model::Slot::of(&self.key).shard(SHARDS)));
    }

    fn trade(&mut self, count: usize) {
        for _ in 0..count {
            self.run.retry_until_final(write(std::slice::from_ref(&self.key))).unwrap();
            self.pass(millis(100));
        }
    }

    /// How many transactions the feed has from this start on.
    fn feed(&mut self, start: Start) -> usize {
        self.dates(start).len()
    }

    fn dates(&mut self, mut start: Start) -> Vec<UnixMillis> {
        let mut dates = Vec::new();
        loop {
            let request = HistoryRequest::Changes(start, Partition::WHOLE);
            match self.run.ask_about_history(request).unwrap() {
                HistoryAnswer::Changes(page) if page.transactions.is_empty() => return dates,
                HistoryAnswer::Changes(page) => {
                    dates.extend(page.transactions.iter().map(|it| it.time));
                    start = Start::After(page.next);
                }
                other => panic!("{other:?}"),
            }
        }
    }

    fn set_until(&mut self, expires: UnixMillis) {
        let steps = set_until(&self.key, expires).into();
        self.run.retry_until_final(Request::Write { steps, idempotency_key: None }).unwrap();
    }

    fn has_key(&mut self) -> bool {
        self.look_for_key().expect("the read is served")
    }

    /// This shows that a key which cannot be read has not been deleted either.
    fn stores_an_expiring_key(&self) -> bool {
        let shard = tallyport_model::Slot::of(&self.key).shard(SHARDS);
        let rows = &self.run.cluster.machines[0].disk.rows(shard).unwrap().rows;
        rows.iter().any(|(name, value)| tallyport_shard::expiry_of(name, value).is_some())
    }

    /// It is `None` if the read is refused.
    fn look_for_key(&mut self) -> Option<bool> {
        match self.run.call(1, read(std::slice::from_ref(&self.key))).unwrap() {
            Some(Answer::Snapshot { outputs, .. }) => Some(outputs != [Output::Nil]),
            Some(Answer::Unavailable) => None,
            other => panic!("{other:?}"),
        }
    }

    /// Both clocks of the first node leap, just after it has read the others.
    fn leap(&mut self) {
        self.await_reading();
        self.run.cluster.leap(0);
    }

    fn await_reading(&mut self) {
        let asked = |run: &Run| run.cluster.network.time_questions[0];
        let before = asked(&self.run);
        while asked(&self.run) == before {
            self.pass(millis(1));
        }
        self.pass(millis(20));
    }
}

#[test]
fn a_fast_clock_retires_no_outcome_when_the_period_is_set() {
    let mut drill = Drill::new();
    drill.set_clock(YEAR);
    let retention = Retention { seconds: 7 * DAY, wall: drill.now() + YEAR * 1000 };
    let control = ControlRequest::Retain(Some(retention));
    drill.run.call(0, Request::Control { shard: None, control }).unwrap();
    drill.set_clock(0);
    let (made, key) = (drill.now(), drill.key.escape_ascii());
    let id = format!("{{{key}}}{:08x}-{:04x}-7000-8000-000000000000", made >> 16, made & 0xffff);
    let id = IdempotencyKey { id: id.as_str().into(), fingerprint: 1, memo: Default::default() };
    let steps = set_until(&drill.key, i64::MAX).into();
    let answer = drill.run.call(1, Request::Write { steps, idempotency_key: Some(id) }).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
}

#[test]
fn a_fast_clock_erases_no_history_when_the_period_is_set() {
    let mut drill = Drill::with_history();
    drill.trade(5);
    drill.restart_with_clock(YEAR);
    drill.run.configure_history(90 * DAY).unwrap();
    drill.pass(seconds(11));
    assert_eq!(drill.feed(Start::Oldest), 5);
}

#[test]
fn what_a_fast_clock_commits_stays_in_history_when_the_hybrid_clock_leaps() {
    let mut drill = Drill::with_history();
    drill.set_clock(YEAR);
    drill.trade(5);
    drill.restart_with_clock(YEAR);
    drill.pass(seconds(11));
    assert_eq!(drill.feed(Start::Oldest), 5);
}

#[test]
fn a_slow_clock_hides_no_commit_from_a_feed_that_starts_at_a_time() {
    let mut drill = Drill::with_history();
    drill.pass(seconds(1));
    let since = drill.now();
    drill.trade(5);
    drill.set_clock(-YEAR);
    drill.trade(50);
    drill.set_clock(0);
    drill.trade(1);
    assert_eq!(drill.feed(Start::Since(since)), 56);
}

#[test]
fn a_feed_can_start_at_a_time_although_a_clock_was_fast_when_history_began() {
    let mut drill = Drill::new();
    drill.set_clock(YEAR);
    drill.run.configure_history(30 * DAY).unwrap();
    drill.set_clock(0);
    drill.pass(seconds(1));
    let since = drill.now();
    drill.trade(1);
    assert_eq!(drill.feed(Start::Since(since)), 1);
}

#[test]
fn a_key_expires_on_time_although_its_leader_has_a_wrong_clock() {
    for (error, is_third_down) in [(YEAR, false), (-YEAR, false), (YEAR, true), (-YEAR, true)] {
        let mut drill = Drill::new();
        if is_third_down {
            drill.run.cluster.crash(2);
            drill.pass(seconds(3));
        }
        drill.set_until(drill.now() + 5000);
        drill.set_clock(error);
        drill.pass(seconds(4));
        // While only one of two clocks says that the time has come, nobody can know.
        assert_eq!(drill.look_for_key(), (!is_third_down || error < 0).then_some(true));
        assert!(drill.stores_an_expiring_key());
        drill.pass(millis(1300));
        if is_third_down && error < 0 {
            assert_eq!(drill.look_for_key(), None);
            drill.run.cluster.start(2);
            drill.pass(seconds(3));
        }
        assert!(!drill.has_key());
    }
}

/// The two see just what they would if the first one's counter had run fast while it was alone.
#[test]
fn a_node_that_has_kept_running_is_not_believed_over_one_that_starts() {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + 5000);
    (1..3).for_each(|machine| drill.run.cluster.crash(machine));
    drill.pass(seconds(10));
    drill.run.cluster.next_wall_fault = -60;
    drill.run.cluster.start(1);
    drill.pass(seconds(5));
    assert_eq!(drill.look_for_key(), None);
    let shard = tallyport_model::Slot::of(&drill.key).shard(SHARDS);
    drill.key = drill.run.unused_key(shard);
    drill.trade(1);
    drill.pass(seconds(10));
    assert!(drill.stores_an_expiring_key());
}

#[test]
fn two_nodes_that_start_with_different_clocks_serve_and_delete_nothing() {
    let mut drill = Drill::with_history();
    drill.set_until(drill.now() + 3_600_000);
    (0..3).for_each(|machine| drill.run.cluster.crash(machine));
    drill.run.cluster.next_wall_fault = YEAR;
    (0..2).for_each(|machine| drill.run.cluster.start(machine));
    drill.run.configure_history(30 * DAY).unwrap();
    drill.pass(seconds(11));
    assert_eq!(drill.look_for_key(), None);
    assert_eq!(drill.feed(Start::Oldest), 1);
    drill.set_clock(0);
    drill.pass(seconds(1));
    assert!(drill.has_key());
}

#[test]
fn no_lifetime_counts_from_before_a_node_was_suspended_with_all_of_its_clocks() {
    // The last write comes after the node has learnt the time, from a command that came before.
    for (asleep, delay) in [(20, 0), (1, 0), (20, 700)] {
        let mut drill = Drill::new();
        let (now, dated) = (drill.run.cluster.now, drill.now());
        let process = drill.run.cluster.machines[0].process.as_mut().unwrap();
        let begun = process.clock.read(now);
        process.suspend(now, seconds(asleep));
        process.wall_fault = -(asleep as i64);
        // The simulator's own check allows no node to go by a wrong time, even for a moment.
        drill.run.cluster.setup.skew = seconds(asleep);
        drill.pass(seconds(asleep) + millis(delay));
        let set = |drill: &Drill, dated| {
            let steps = set_until(&drill.key, dated + 10_000).into();
            Request::Write { steps, idempotency_key: None }
        };
        let request = Box::new(set(&drill, dated));
        let request =
            Request::Continuation { begun, is_pipelined: false, is_low_priority: false, request };
        let call = drill.run.cluster.request_for(0, 0, request, Vec::new());
        assert_eq!(drill.run.await_answer(call).unwrap(), Some(Answer::Unavailable));
        assert!(!drill.has_key());

        drill.pass(seconds(3));
        let answer = drill.run.call(0, set(&drill, drill.now())).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }
}

#[test]
fn a_lifetime_can_be_set_although_the_only_other_clock_is_wrong() {
    for (error, machine) in [(YEAR, 0), (YEAR, 1), (-YEAR, 0), (-YEAR, 1)] {
        let mut drill = Drill::new();
        drill.run.cluster.crash(2);
        drill.set_clock(error);
        drill.pass(seconds(4));
        let steps = set_until(&drill.key, drill.now() + 5000).into();
        let answer = drill.run.call(machine, Request::Write { steps, idempotency_key: None });
        assert!(matches!(answer, Ok(Some(Answer::Final(Outcome::Committed { .. })))));
    }
}

#[test]
fn a_small_leap_of_a_leaders_clocks_expires_no_key_early() {
    let mut drill = Drill::new();
    let expires = drill.now() + 900;
    drill.set_until(expires);
    drill.leap();
    assert!(drill.has_key());
    drill.pass(millis((expires + 1 - drill.now()) as u64));
    assert!(!drill.has_key());
}

#[test]
fn a_time_that_only_one_nodes_clocks_have_leapt_past_deletes_no_key() {
    let mut drill = Drill::new();
    drill.trade(1);
    drill.leap();
    let lifetime = Lifetime::Over(drill.now() + 500);
    let edit = Box::new(WriteOp::Expire { lifetime, only: Default::default() });
    let steps = vec![step(&drill.key, Op::WriteOp { field: None, edit })];
    drill.run.cluster.request(0, Request::Write { steps: steps.into(), idempotency_key: None });
    drill.pass(millis(400));
    assert!(drill.has_key());
    drill.pass(millis(300));
    assert!(!drill.has_key());
}

#[test]
fn only_a_key_that_two_clocks_differ_about_is_refused_and_nothing_happens_to_it() {
    let mut drill = Drill::new();
    let (shard, expires) =
        (tallyport_model::Slot::of(&drill.key).shard(SHARDS), drill.now() + 60_000);
    drill.set_until(expires);
    drill.run.cluster.crash(2);
    drill.set_clock(YEAR);
    drill.pass(seconds(4));
    let (began, lasting) = (drill.run.cluster.now, drill.run.unused_key(shard));
    let both = write(&[drill.key.clone(), lasting.clone()]);
    assert_eq!(drill.run.call(1, both).unwrap(), Some(Answer::Unavailable));
    assert!(drill.run.cluster.now - began < millis(100));

    let doubtful = std::mem::replace(&mut drill.key, lasting);
    assert!(!drill.has_key());
    drill.trade(1);
    assert!(drill.has_key());
    drill.key = doubtful;
    drill.set_clock(0);
    drill.pass(seconds(1));
    assert!(drill.has_key());
    drill.pass(millis((expires + 1 - drill.now()) as u64));
    assert!(!drill.has_key());
}

#[test]
fn a_feed_can_start_at_a_time_although_two_clocks_differed_when_history_began() {
    let mut drill = Drill::new();
    drill.trade(1);
    drill.run.cluster.crash(2);
    drill.set_clock(YEAR);
    drill.pass(seconds(4));
    drill.run.configure_history(30 * DAY).unwrap();
    drill.set_clock(0);
    drill.pass(seconds(2));
    let since = drill.now();
    drill.trade(1);
    assert_eq!(drill.feed(Start::Since(since)), 1);
}

#[test]
fn a_feed_that_starts_after_a_dispute_takes_in_nothing_that_a_fast_clock_dated() {
    let mut drill = Drill::with_history();
    drill.run.cluster.crash(2);
    drill.set_clock(YEAR);
    drill.pass(seconds(4));
    drill.trade(50);
    drill.set_clock(0);
    drill.pass(seconds(4));
    let since = drill.now();
    drill.trade(1);
    assert_eq!(drill.feed(Start::Since(since)), 1);
}

#[test]
fn no_snapshot_is_pinned_with_a_key_that_may_have_expired() {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + 5000);
    drill.run.cluster.crash(2);
    drill.set_clock(-YEAR);
    drill.pass(seconds(6));
    let answer = drill.run.call(1, Request::Pin).unwrap();
    assert_eq!(answer, Some(Answer::Overloaded));
}

#[test]
fn a_feed_misses_nothing_when_every_node_restarts_just_after_a_dispute() {
    let mut drill = Drill::with_history();
    drill.run.cluster.crash(2);
    // The hybrid clocks follow this, so a restart cannot set them by the wall time.
    (0..100).for_each(|_| drill.run.cluster.leap(0));
    drill.pass(seconds(4));
    drill.trade(1);
    drill.pass(seconds(30));
    drill.set_clock(0);
    drill.pass(seconds(2));
    (0..2).for_each(|machine| drill.run.cluster.crash(machine));
    (0..2).for_each(|machine| drill.run.cluster.start(machine));
    drill.pass(seconds(5));
    let since = drill.now();
    drill.trade(1);
    drill.pass(seconds(1));
    assert_eq!(drill.feed(Start::Since(since)), 1);
}

impl Drill {
    /// Suspends the first node with all of its clocks stopped, while no other can take over. It has
    /// just read the other's clock, and the next thing that it does is to take a request.
    fn sleep(&mut self, asleep: u64) {
        self.run.cluster.crash(2);
        self.pass(seconds(3));
        self.await_reading();
        let now = self.run.cluster.now;
        let process = self.run.cluster.machines[0].process.as_mut().unwrap();
        process.suspend(now, seconds(asleep));
        process.wall_fault = -(asleep as i64);
        // The simulator's own check allows no node to go by a wrong time, even for a moment.
        self.run.cluster.setup.skew = seconds(asleep);
        self.pass(seconds(asleep) - millis(1));
    }
}

#[test]
fn a_leader_that_was_suspended_with_all_of_its_clocks_serves_no_key_that_expired_meanwhile() {
    for (machine, kind) in (0..2).flat_map(|machine| (0..3).map(move |kind| (machine, kind))) {
        let mut drill = Drill::new();
        drill.set_until(drill.now() + 6000);
        drill.sleep(6);
        let keys = std::slice::from_ref(&drill.key);
        let request = [read(keys), write(keys), Request::Pin][kind].clone();
        let answer = drill.run.call(machine, request).unwrap();
        let is_refused = matches!(answer, Some(Answer::Unavailable | Answer::Overloaded));
        assert!(is_refused, "request {kind} through machine {machine} got {answer:?}");
        drill.set_clock(0);
        drill.pass(seconds(3));
        assert!(!drill.has_key());
    }
}

#[test]
fn a_leader_that_was_suspended_serves_a_key_that_is_still_alive() {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + 60_000);
    drill.sleep(6);
    let answer = drill.run.call(0, read(std::slice::from_ref(&drill.key))).unwrap();
    assert!(matches!(answer, Some(Answer::Snapshot { outputs, .. }) if outputs != [Output::Nil]));
}

#[test]
fn no_time_to_live_counts_from_before_a_node_was_suspended() {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + 60_000);
    let now = drill.run.cluster.now;
    let process = drill.run.cluster.machines[0].process.as_mut().unwrap();
    process.suspend(now, seconds(6));
    process.wall_fault = -6;
    drill.run.cluster.setup.skew = seconds(6);
    drill.pass(seconds(6));
    let steps = vec![step(&drill.key, Op::ReadOp(ReadOp::Expiry))];
    assert_eq!(drill.run.call(0, Request::Read(steps.into())).unwrap(), Some(Answer::Unavailable));
}

#[test]
fn a_commit_is_not_dated_from_before_its_leader_was_suspended() {
    let mut drill = Drill::with_history();
    drill.sleep(6);
    let since = drill.now();
    let answer = drill.run.call(0, write(std::slice::from_ref(&drill.key))).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    drill.pass(seconds(3));
    assert_eq!(drill.feed(Start::Since(since)), 1);
}

#[test]
fn one_machines_clock_has_one_vote_though_it_comes_back_as_a_new_node() {
    // It matters which of the two the third node hears first.
    for lag in (0..12).map(|step| millis(step * 100)) {
        let mut drill = Drill::new();
        drill.set_until(drill.now() + i64::from(DAY) * 1000);
        drill.run.cluster.crash(1);
        drill.set_clock(YEAR);
        drill.pass(millis(3400));
        drill.run.cluster.erase(0);
        drill.run.cluster.next_wall_fault = YEAR;
        drill.run.cluster.start(0);
        drill.pass(lag);
        drill.run.cluster.start(1);
        drill.pass(seconds(3));
        drill.run.recover().unwrap();
        assert!(drill.has_key());
    }
}

/// The first node has a fast clock, and ends. The second then shows the same time, as it would if it had
/// been moved to that machine.
fn hand_on_a_fast_clock(end: impl FnOnce(&mut Run)) {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + i64::from(DAY) * 1000);
    drill.set_clock(YEAR);
    drill.pass(seconds(3));
    end(&mut drill.run);
    drill.run.cluster.machines[1].process.as_mut().unwrap().wall_fault = YEAR;
    drill.pass(seconds(5));
    assert!(drill.has_key());
}

#[test]
fn the_clock_of_a_node_that_has_left_has_no_vote() {
    hand_on_a_fast_clock(|run| {
        // The third node has two witnesses, so it does not ask the new one.
        run.inject(Fault::Join, 0);
        run.pass(seconds(5)).unwrap();
        run.inject(Fault::Decommission, 0);
        let has_left = |run: &Run| run.cluster.machines[0].process.is_none();
        run.pass_until(seconds(60), has_left).unwrap();
        assert!(has_left(run));
    });
}

#[test]
fn the_clock_of_a_node_that_has_just_stopped_has_no_vote() {
    let mut drill = Drill::new();
    drill.set_until(drill.now() + i64::from(DAY) * 1000);
    drill.set_clock(YEAR);
    drill.pass(seconds(3));
    drill.run.cluster.crash(0);
    drill.run.cluster.next_wall_fault = YEAR;
    move_beside_first(&mut drill.run, 1);
    drill.pass(seconds(5));
    drill.set_shared_clock(0);
    drill.run.cluster.start(0);
    drill.pass(seconds(3));
    assert!(drill.has_key());
}

/// Starts a node again on the first one's machine, as a container that keeps its address.
fn move_beside_first(run: &mut Run, machine: usize) {
    run.cluster.crash(machine);
    run.cluster.machines[machine].kernel = run.cluster.machines[0].kernel;
    run.cluster.start(machine);
}

impl Drill {
    /// The first two nodes share a machine.
    fn on_two_machines() -> Drill {
        Drill::with_history().with_two_machines()
    }

    fn with_two_machines(mut self) -> Drill {
        move_beside_first(&mut self.run, 1);
        self.run.recover().unwrap();
        self.await_leadership(Some(tallyport_model::Slot::of(&self.key).shard(SHARDS)));
        self
    }

    fn set_shared_clock(&mut self, seconds_fast: i64) {
        for machine in &mut self.run.cluster.machines[..2] {
            machine.process.iter_mut().for_each(|it| it.wall_fault = seconds_fast);
        }
    }
}

#[test]
fn two_nodes_on_one_machine_give_its_clock_one_vote() {
    for is_other_down in [false, true] {
        let mut drill = Drill::on_two_machines();
        drill.set_until(drill.now() + i64::from(DAY) * 1000);
        if is_other_down {
            drill.run.cluster.crash(2);
        }
        drill.set_shared_clock(YEAR);
        drill.pass(seconds(10));
        drill.set_shared_clock(0);
        if is_other_down {
            drill.run.cluster.start(2);
        }
        drill.pass(seconds(3));
        assert!(drill.has_key());
    }
}

#[test]
fn containers_without_zones_share_a_vote_before_they_have_heard_another_machine() {
    restart_containers_alone(Drill::on_two_machines());
}

fn restart_containers_alone(mut drill: Drill) {
    drill.set_until(drill.now() + i64::from(DAY) * 1000);
    drill.run.cluster.crash(2);
    for machine in [0, 1] {
        drill.run.cluster.crash(machine);
        drill.run.cluster.start(machine);
        drill.pass(seconds(5));
    }
    drill.set_shared_clock(YEAR);
    drill.pass(seconds(5));
    assert!(drill.stores_an_expiring_key());
}

#[test]
fn keys_expire_in_a_cluster_that_has_moved_onto_one_machine() {
    let mut drill = Drill::on_two_machines();
    move_beside_first(&mut drill.run, 2);
    drill.run.recover().unwrap();
    drill.pass(seconds(5));
    drill.set_until(drill.now() + 1000);
    drill.pass(seconds(3));
    assert!(!drill.has_key());
}

#[test]
fn a_majority_on_one_machine_commits_with_no_second_clock() {
    let mut drill = Drill::on_two_machines();
    drill.run.cluster.crash(2);
    drill.pass(seconds(5));
    drill.trade(3);
    for machine in [0, 1] {
        drill.run.cluster.crash(machine);
        drill.run.cluster.start(machine);
        drill.pass(seconds(5));
        drill.trade(3);
    }
}

impl Drill {
    /// Stops all of the first node's clocks for a while, which has yet to pass.
    fn stop_clocks(&mut self, asleep: Duration) {
        let now = self.run.cluster.now;
        let process = self.run.cluster.machines[0].process.as_mut().unwrap();
        process.suspend(now, asleep);
        let whole = asleep.as_secs() + 1;
        process.wall_fault -= whole as i64;
        process.wall_error += seconds(whole) - asleep;
        // The simulator's own check allows no node to go by a wrong time, even for a moment.
        self.run.cluster.setup.skew += asleep;
    }

    /// For a second, writes and reads the key through a node. Its time has passed, so neither may
    /// find it. A write that did would be deleted with it.
    fn expect_key_to_stay_unseen(&mut self, machine: usize) {
        let (mut calls, key) = (Vec::new(), &self.key);
        for _ in 0..100 {
            let steps = vec![step(key, Op::Guard { field: None, test: Test::Exists })];
            for request in
                [Request::Write { steps: steps.into(), idempotency_key: None }, read(from_ref(key))]
            {
                calls.push(self.run.cluster.request(machine, request));
            }
            self.run.pass(millis(10)).unwrap();
        }
        for call in calls {
            let is_seen = match self.run.await_answer(call).unwrap() {
                Some(Answer::Snapshot { outputs, .. }) => outputs != [Output::Nil],
                answer => matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))),
            };
            assert!(!is_seen, "call {call} has seen the key");
        }
    }
}

/// The other node's hybrid clock shows nothing of the sleep. Its wall clock is right.
#[test]
fn a_suspension_is_seen_although_the_only_other_node_has_slept_too() {
    for machine in 0..2 {
        let mut drill = Drill::new();
        drill.set_until(drill.now() + 6000);
        drill.run.cluster.crash(2);
        drill.pass(seconds(3));
        drill.await_reading();
        drill.stop_clocks(seconds(6));
        let now = drill.run.cluster.now;
        drill.run.cluster.machines[1].process.as_mut().unwrap().suspend(now, seconds(6));
        drill.pass(millis(5999));
        drill.expect_key_to_stay_unseen(machine);
    }
}

/// It matters whether the node is elected before it next reads a clock.
#[test]
fn a_suspension_is_seen_although_it_began_while_no_other_clock_could_be_read() {
    for lag in (0..25).map(|step| millis(step * 40)) {
        let mut drill = Drill::new();
        drill.set_until(drill.now() + 9000);
        drill.run.cluster.crash(2);
        drill.pass(seconds(1));
        drill.run.cut(seconds(10) + lag, |from, to| from != to);
        drill.pass(seconds(4) + lag);
        drill.stop_clocks(seconds(6));
        drill.pass(millis(5999));
        drill.expect_key_to_stay_unseen(0);
    }
}

#[test]
fn a_suspension_of_any_length_above_a_tenth_of_a_second_is_seen() {
    for (asleep, machine) in [150, 400, 6000].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut drill = Drill::new();
        drill.run.cluster.crash(2);
        drill.pass(seconds(3));
        drill.await_reading();
        drill.set_until(drill.now() + 140);
        drill.stop_clocks(millis(asleep));
        drill.pass(millis(asleep - 1));
        drill.expect_key_to_stay_unseen(machine);
    }
}

/// However many they are, such suspensions hide no more between them than one may.
#[test]
fn suspensions_that_are_too_short_to_be_seen_do_not_add_up() {
    let mut drill = Drill::new();
    drill.run.cluster.crash(2);
    drill.pass(seconds(3));
    drill.await_reading();
    drill.set_until(drill.now() + 300);
    for _ in 0..8 {
        drill.stop_clocks(millis(50));
        drill.pass(millis(55));
    }
    drill.expect_key_to_stay_unseen(0);
}

impl Drill {
    /// The first node is the only voter of each shard, since the two that have joined it get no copies.
    fn with_sole_voters() -> Drill {
        let mut drill = Drill::new();
        super::recoveries::recover_from_the_loss(&mut drill.run);
        for machine in 1..3 {
            drill.run.cluster.network.blocked.push((machine, Kind::Replication));
            drill.run.cluster.erase(machine);
            drill.run.cluster.start(machine);
        }
        drill.pass(seconds(5));
        let leaders = drill.run.cluster.leaders();
        assert!(leaders.values().all(|(_, led)| led.membership.voters.len() == 1));
        assert!(drill.run.cluster.is_member(1) && drill.run.cluster.is_member(2));
        drill
    }
}

#[test]
fn a_shards_only_voter_that_was_suspended_serves_no_key_that_expired_meanwhile() {
    for is_cut_off in [false, true] {
        let mut drill = Drill::with_sole_voters();
        drill.set_until(drill.now() + 3000);
        assert!(drill.has_key());
        drill.await_reading();
        let cut = seconds(if is_cut_off { 12 } else { 6 });
        drill.run.cut(cut, |from, to| from != to);
        drill.stop_clocks(seconds(6));
        drill.pass(millis(5999));
        drill.expect_key_to_stay_unseen(0);
    }
}

#[test]
fn a_shards_only_voter_that_is_cut_off_still_commits_while_history_is_on() {
    let mut drill = Drill::with_sole_voters();
    drill.run.configure_history(30 * DAY).unwrap();
    drill.run.cut(seconds(60), |from, to| from != to);
    for _ in 0..30 {
        let answer = drill.run.call(0, write(from_ref(&drill.key))).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
        drill.pass(millis(200));
    }
}

#[test]
fn history_is_kept_for_its_period_when_every_node_restarts_just_after_pages_were_redated() {
    let mut drill = Drill::new();
    drill.run.configure_history(60).unwrap();
    drill.run.cluster.crash(2);
    (0..200).for_each(|_| drill.run.cluster.leap(0));
    drill.pass(seconds(4));
    drill.trade(1);
    drill.pass(seconds(5));
    drill.set_clock(0);
    drill.pass(seconds(9));
    (0..2).for_each(|machine| drill.run.cluster.crash(machine));
    drill.pass(seconds(50));
    (0..3).for_each(|machine| drill.run.cluster.start(machine));
    drill.trade(1);
    // Only the wall time now says that the trade is young.
    (0..200).for_each(|_| drill.run.cluster.leap(0));
    drill.pass(seconds(50));
    assert_eq!(drill.feed(Start::Oldest), 1);
}

impl Drill {
    /// Whether a feed that starts at this time is refused.
    fn is_too_old(&mut self, since: UnixMillis) -> bool {
        let request = HistoryRequest::Changes(Start::Since(since), Partition::WHOLE);
        self.run.ask_about_history(request).unwrap() == HistoryAnswer::TooOld
    }

    fn commit_through(&mut self, machine: usize) {
        let answer = self.run.call(machine, write(from_ref(&self.key))).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }
}

/// One link is mended, while the other node's reading from before the sleep still counts, or later.
#[test]
fn a_start_by_time_misses_no_commit_of_an_only_voter_that_slept_while_it_was_cut_off() {
    for cut in [7100, 7400, 7700, 12_000] {
        let mut drill = Drill::with_sole_voters();
        drill.run.configure_history(30 * DAY).unwrap();
        drill.pass(seconds(10));
        drill.await_reading();
        drill.run.cluster.crash(2);
        drill.run.cut(millis(cut), |from, to| from != to);
        drill.stop_clocks(seconds(6));
        drill.pass(seconds(6));
        let since = drill.now();
        drill.commit_through(0);
        drill.pass(seconds(10));
        assert!(drill.is_too_old(since) || drill.feed(Start::Since(since)) == 1, "{cut}");
        // With a third clock, a later start is served again.
        drill.run.cluster.start(2);
        drill.pass(seconds(5));
        let since = drill.now();
        drill.trade(1);
        drill.pass(seconds(1));
        assert_eq!(drill.feed(Start::Since(since)), 1);
    }
}

/// A clock that is a little fast keeps every other node in doubt.
#[test]
fn no_pause_or_partition_costs_a_start_by_time_while_one_clock_is_fast() {
    for (is_paused, length) in
        [900, 1200, 1600, 2500].into_iter().flat_map(|it| [(true, it), (false, it)])
    {
        for mut drill in [Drill::new(), Drill::with_sole_voters()] {
            if !is_paused && drill.run.cluster.leaders().values().all(|(at, _)| *at == 0) {
                continue;
            }
            drill.run.configure_history(30 * DAY).unwrap();
            drill.run.cluster.setup.skew = seconds(1);
            drill.run.cluster.machines[1].process.as_mut().unwrap().wall_error = millis(300);
            drill.pass(seconds(5));
            let since = drill.now();
            drill.trade(1);
            drill.run.cluster.request(0, write(from_ref(&drill.key)));
            drill.pass(millis(1));
            let until = drill.run.cluster.now + millis(length);
            match is_paused {
                true => drill.run.cluster.machines[0].process.as_mut().unwrap().pause(until),
                false => drill.run.cut(millis(length), |from, to| from != to),
            }
            drill.pass(millis(length - 1));
            for machine in (0..3).cycle().take(60) {
                drill.run.cluster.request(machine, write(from_ref(&drill.key)));
                drill.pass(millis(10));
            }
            drill.pass(seconds(5));
            assert!(!drill.is_too_old(since), "{is_paused} {length}");
        }
    }
}

/// The answer is given just after the suspension begins, and is read just after a request.
#[test]
fn an_answer_that_was_on_its_way_does_not_hide_a_suspension() {
    for (shard, micros) in (0..2).flat_map(|shard| (0..10).map(move |step| (shard, step * 500))) {
        let mut drill = Drill::with_sole_voters();
        drill.key = drill.run.unused_key(GroupId(shard));
        drill.run.cluster.network.latency = millis(10);
        drill.set_until(drill.now() + 3000);
        let asked = |run: &Run| run.cluster.network.time_questions[0];
        let before = asked(&drill.run);
        while asked(&drill.run) == before {
            drill.pass(Duration::from_micros(50));
        }
        drill.pass(Duration::from_micros(micros));
        drill.stop_clocks(seconds(6));
        drill.pass(millis(5999));
        drill.expect_key_to_stay_unseen(0);
    }
}

/// The third node has just died, and the second node's clock is so fast.
fn beside_a_dead_witness(mut drill: Drill, fast: Duration) -> Drill {
    drill.set_until(drill.now() + 600_000);
    drill.run.cluster.setup.skew = seconds(1).max(fast);
    drill.run.cluster.machines[1].process.as_mut().unwrap().wall_error = fast;
    drill.pass(seconds(5));
    drill.await_reading();
    drill.run.cluster.crash(2);
    drill.pass(millis(100));
    drill
}

/// How long a read of a key with a lifetime then takes.
fn wait_beside_a_dead_witness(fast: Duration) -> Duration {
    let mut drill = beside_a_dead_witness(Drill::new(), fast);
    let began = drill.run.cluster.now;
    let answer = drill.run.call(0, read(from_ref(&drill.key))).unwrap();
    assert!(matches!(answer, Some(Answer::Snapshot { .. })), "it is held up, and gets {answer:?}");
    drill.run.cluster.now - began
}

#[test]
fn a_key_with_a_lifetime_is_read_at_once_when_a_follower_dies() {
    assert!(wait_beside_a_dead_witness(Duration::ZERO) < millis(500));
}

/// An expected failure: journal/bugs/clocks/clock-sleep-unseen.md says why.
#[test]
#[should_panic(expected = "it is held up")]
fn so_it_is_when_that_follower_had_the_only_other_right_clock() {
    let wait = wait_beside_a_dead_witness(millis(300));
    assert!(wait < millis(500), "it is held up for {wait:?}");
}

/// An expected failure: journal/bugs/clocks/clock-sleep-unseen.md says why.
#[test]
#[should_panic(expected = "it is held up")]
fn a_commit_is_dated_in_time_when_the_only_other_right_clock_dies() {
    for (fast, limit) in [(millis(300), millis(500)), (seconds(3600), millis(1200))] {
        let mut drill = beside_a_dead_witness(Drill::with_history(), fast);
        let key = drill.run.unused_key(tallyport_model::Slot::of(&drill.key).shard(SHARDS));
        let began = drill.run.cluster.now;
        let answer = drill.run.call(0, write(&[key])).unwrap();
        let wait = drill.run.cluster.now - began;
        let is_final = matches!(answer, Some(Answer::Final(_)));
        assert!(is_final && wait < limit, "it is held up for {wait:?}, and gets {answer:?}");
    }
}

#[test]
fn a_suspension_is_seen_although_a_witness_has_just_died() {
    for sleep in [400, 1200, 6000] {
        let mut drill = Drill::new();
        drill.pass(seconds(5));
        drill.await_reading();
        drill.set_until(drill.now() + sleep / 2);
        drill.run.cluster.crash(2);
        drill.stop_clocks(millis(sleep as u64));
        drill.pass(millis(sleep as u64 - 1));
        drill.expect_key_to_stay_unseen(0);
    }
}

/// An expected failure: journal/bugs/clocks/clock-sleep-unseen.md says why.
#[test]
#[should_panic(expected = "it is refused")]
fn a_lifetime_can_be_set_just_as_the_only_other_right_clock_dies() {
    let mut drill = beside_a_dead_witness(Drill::new(), millis(300));
    let steps = set_until(&drill.key, drill.now() + 600_000).into();
    let answer = drill.run.call(0, Request::Write { steps, idempotency_key: None }).unwrap();
    assert!(matches!(answer, Some(Answer::Final(_))), "it is refused with {answer:?}");
}

impl Drill {
    /// Writes through the first node for a while. Returns by how many milliseconds the latest of
    /// the commits was dated after its acknowledgement.
    fn lateness_of_dates(&mut self, duration: Duration) -> i64 {
        let (end, mut acknowledged) = (self.run.cluster.now + duration, Vec::new());
        while self.run.cluster.now < end {
            match self.run.call(0, write(from_ref(&self.key))).unwrap() {
                Some(Answer::Final(Outcome::Committed { .. })) => acknowledged.push(self.now()),
                Some(Answer::Unavailable | Answer::Overloaded) => {}
                other => panic!("{other:?}"),
            }
            self.pass(millis(5));
        }
        self.run.cluster.network.impairments.clear();
        self.pass(seconds(3));
        let dates = self.dates(Start::Oldest);
        let pairs = dates.iter().rev().zip(acknowledged.iter().rev());
        pairs.map(|(date, acknowledged)| date - acknowledged).max().expect("some commit")
    }
}

#[test]
fn a_fast_clock_dates_no_commit_while_the_third_node_is_only_slow_or_briefly_paused() {
    let faults = [(false, 350), (false, 700), (true, 400), (true, 1400)];
    for (is_paused, length) in faults {
        for fast in [400, 1400, 3_600_000].map(millis) {
            let mut drill = Drill::with_history();
            drill.run.cluster.setup.skew = seconds(1).max(fast);
            drill.run.cluster.machines[1].process.as_mut().unwrap().wall_error = fast;
            drill.pass(seconds(5));
            drill.await_reading();
            let (cluster, length) = (&mut drill.run.cluster, millis(length));
            match is_paused {
                true => cluster.machines[2].process.as_mut().unwrap().pause(cluster.now + length),
                false => _ = cluster.network.impairments.insert((2, 0), Impairment::Delay(length)),
            }
            let lateness = drill.lateness_of_dates(seconds(4));
            assert!(lateness < 100, "{lateness} ms late: {fast:?}, {is_paused}, {length:?}");
        }
    }
}

/// A commit, as its client and a backup see it.
struct DatedCommit {
    /// The dates of its records.
    parts: Vec<Dated>,
    sent: UnixMillis,
    acknowledged: UnixMillis,
    /// It is `None` if a restore would not believe it.
    date: Option<UnixMillis>,
}

impl Drill {
    fn with_fast_clock(machine: usize, fast: Duration) -> Drill {
        let mut drill = Drill::with_history();
        drill.run.cluster.setup.skew = seconds(1).max(fast);
        drill.run.cluster.machines[machine].process.as_mut().unwrap().wall_error = fast;
        drill.pass(seconds(5));
        drill
    }

    /// Cuts the first node off, and goes on until just before that ends.
    fn cut_leader_off(&mut self, lag: Duration, length: Duration) {
        self.await_reading();
        self.pass(lag);
        self.run.cut(length, |from, to| from == 0 || to == 0);
        self.pass(length - millis(50));
    }

    fn hybrid_time(&mut self) -> Timestamp {
        match self.run.call(0, read(from_ref(&self.key))).unwrap() {
            Some(Answer::Snapshot { at, .. }) => at,
            other => panic!("{other:?}"),
        }
    }

    /// Brings a fault about, and then sends the first node 300 writes in 1.2 seconds.
    fn commits_after(&mut self, fault: impl FnOnce(&mut Drill)) -> Vec<DatedCommit> {
        let shard = tallyport_model::Slot::of(&self.key).shard(SHARDS);
        let mut after = Position::end_of(self.hybrid_time());
        fault(self);
        let (mut waiting, mut commits) = (Vec::new(), BTreeMap::new());
        for step in 0..4000 {
            let now = self.now();
            if step < 1200 && step % 4 == 0 {
                let key = self.run.unused_key(shard);
                waiting.push((self.run.cluster.request(0, write(from_ref(&key))), key, now));
            }
            waiting.retain(|&(call, ref key, sent)| {
                let answer = self.run.cluster.history.calls[call].answer();
                if let Some(Answer::Final(Outcome::Committed { .. })) = answer {
                    let commit =
                        DatedCommit { sent, acknowledged: now, date: None, parts: Vec::new() };
                    commits.insert(key.clone(), commit);
                }
                answer.is_none()
            });
            self.pass(millis(1));
        }
        assert_eq!(commits.len(), 300);
        self.run.cluster.network.impairments.clear();
        let last = self.hybrid_time();
        while after < Position::end_of(last) {
            let control = changes_request(after, last, Default::default());
            let answer = self.run.call(0, Request::Control { shard: Some(shard), control });
            let Ok(Some(Answer::Control(responses))) = answer else { panic!("{answer:?}") };
            let [ControlResponse::History(report)] = &responses[..] else { panic!("no report") };
            let QueryResult::Records { records, through } = &report.result else { panic!("a gap") };
            for ChangeRecord { part, is_time_in_doubt, .. } in records {
                let Some(commit) = part.keys.first().and_then(|it| commits.get_mut(&it.key)) else {
                    continue;
                };
                commit.date = Some(part.time).filter(|_| !is_time_in_doubt);
                commit.parts = dated_parts(0, report);
                commit.parts.retain(|it| it.position == part.position);
            }
            after = *through;
        }
        commits.into_values().collect()
    }
}

/// What a restore learns from a shard's answer to a backup.
fn dated_parts(shard: usize, report: &ShardReport) -> Vec<Dated> {
    let after = Position::end_of(report.status.kept_after);
    let (parts, _) = ShardCopy::default().changes_in(report.clone(), after).unwrap();
    parts.iter().map(|part| Dated::of(shard, part, UnixMillis::MAX)).collect()
}

/// A restore to a time between a commit's acknowledgement and its date leaves that commit out.
fn worst_believed_lateness(commits: &[DatedCommit]) -> i64 {
    let lateness = |commit: &DatedCommit| {
        let sound = commit.parts.iter().filter(|it| it.is_sound);
        sound.map(|it| it.time - commit.acknowledged).max()
    };
    commits.iter().filter_map(lateness).max().unwrap_or(0)
}

/// The next leader's reading of the first node grows too old, which leaves it two clocks.
#[test]
fn a_restore_believes_no_date_that_a_fast_clock_gave_after_a_leader_was_cut_off() {
    for (machine, fast) in (0..3).flat_map(|it| [250, 400, 1400].map(|fast| (it, fast))) {
        for (lag, length) in [(0, 1600), (250, 1800), (250, 1900), (0, 2500)] {
            let mut drill = Drill::with_fast_clock(machine, millis(fast));
            let commits = drill.commits_after(|it| it.cut_leader_off(millis(lag), millis(length)));
            let lateness = worst_believed_lateness(&commits);
            assert!(lateness <= 150, "{lateness} ms late: {machine}, {fast}, {lag}, {length}");
            assert!(commits.iter().any(|it| it.date.is_some()), "dates are believed again");
        }
    }
}

/// The slow link makes one reading inexact, and the leader's own clock cannot narrow it.
#[test]
fn nor_one_that_a_leader_with_a_fast_clock_took_from_a_slow_answer() {
    let mut drill = Drill::with_fast_clock(0, seconds(3600));
    let commits = drill.commits_after(|drill| {
        drill.run.cluster.network.impairments.insert((0, 2), Impairment::Delay(millis(250)));
    });
    let lateness = worst_believed_lateness(&commits);
    assert!(lateness <= 150, "{lateness} ms late");
}

/// The inexact reading leaves room for the leader's own clock, which the exact one contradicts.
#[test]
fn nor_one_from_a_fast_clock_that_only_a_slow_answer_seems_to_confirm() {
    for (fast, lag) in [250, 400].into_iter().flat_map(|it| [0, 200, 400].map(|lag| (it, lag))) {
        let mut drill = Drill::with_fast_clock(0, millis(fast));
        let commits = drill.commits_after(|drill| {
            drill.await_reading();
            drill.pass(millis(lag));
            drill.run.cluster.network.impairments.insert((0, 2), Impairment::Delay(millis(fast)));
        });
        let lateness = worst_believed_lateness(&commits);
        assert!(lateness <= 150, "{lateness} ms late: {fast}, {lag}");
        assert!(commits.iter().any(|it| it.date.is_some()), "dates are believed again");
    }
}

/// No reading can show so small an error, but a restore's time is the feed's and has the same one.
#[test]
fn a_restore_to_a_time_in_the_feed_is_exact_beside_a_clock_that_is_a_little_fast() {
    let commits = Drill::with_fast_clock(0, millis(40)).commits_after(|_| {});
    assert!(worst_believed_lateness(&commits) > 0, "the clock dates commits after their replies");
    let mut feed: Vec<_> = commits.into_iter().flat_map(|it| it.parts).collect();
    feed.sort();
    assert_eq!(feed.len(), 300);
    let timeline = Timeline::new(feed.clone());
    for until in feed.iter().flat_map(|it| [it.time - 1, it.time]) {
        let first_later = feed.iter().find(|it| it.time > until).map(|it| it.position);
        assert_eq!(timeline.first_left_out(until), Ok(first_later));
    }
}

#[test]
fn every_date_is_believed_while_one_wrong_clock_is_outvoted_or_two_right_ones_run() {
    for (machine, fast) in [(0, 400), (0, 3_600_000), (1, 400), (1, 3_600_000)] {
        let commits = Drill::with_fast_clock(machine, millis(fast)).commits_after(|_| {});
        assert!(commits.iter().all(|it| it.date.is_some()), "{machine}, {fast}");
    }
    let commits = Drill::with_fast_clock(1, millis(50)).commits_after(|drill| {
        drill.run.cluster.crash(2);
        drill.pass(seconds(3));
    });
    assert!(commits.iter().all(|it| it.date.is_some()));
}

#[test]
fn and_while_all_clocks_are_right_though_the_leaders_links_are_slow() {
    for (is_third_down, is_outward) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let commits = Drill::with_fast_clock(1, millis(5)).commits_after(|drill| {
            if is_third_down {
                drill.run.cluster.crash(2);
                drill.pass(seconds(3));
            }
            for link in [1, 2].map(|other| if is_outward { (0, other) } else { (other, 0) }) {
                drill.run.cluster.network.impairments.insert(link, Impairment::Delay(millis(100)));
            }
        });
        assert!(commits.iter().all(|it| it.date.is_some()), "{is_third_down}, {is_outward}");
    }
}

/// A step of up to half a second leaves the readings fresh, and they are carried forward with it.
#[test]
fn a_restore_believes_no_date_from_a_wall_clock_that_has_just_stepped_ahead() {
    for (step, is_third_down) in
        [130, 200, 450, 900].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let commits = Drill::with_fast_clock(0, Duration::ZERO).commits_after(|drill| {
            if is_third_down {
                drill.run.cluster.crash(2);
                drill.pass(seconds(3));
            }
            drill.await_reading();
            drill.run.cluster.machines[0].process.as_mut().unwrap().wall_error = millis(step);
        });
        let lateness = worst_believed_lateness(&commits);
        assert!(lateness <= 150, "{lateness} ms late: {step}, {is_third_down}");
        let is_believed_again = commits.iter().any(|it| it.date.is_some());
        assert!(is_believed_again || is_third_down, "no date is believed: {step}");
    }
}

/// The readings of the other clocks are carried forward with the leap, as they are after a pause.
#[test]
fn a_restore_believes_no_date_from_two_clocks_that_have_just_leapt() {
    for (leap, lag) in [400, 200, 1000, 1900].into_iter().flat_map(|it| [(it, 0), (it, 300)]) {
        let commits = Drill::with_fast_clock(0, Duration::ZERO).commits_after(|drill| {
            drill.await_reading();
            drill.pass(millis(lag));
            let process = drill.run.cluster.machines[0].process.as_mut().unwrap();
            process.clock.origin += leap * 1_000_000;
            (process.wall_error, process.leapt) = (millis(leap), millis(leap));
            drill.run.cluster.leaps.allow_gain(millis(leap));
        });
        let lateness = worst_believed_lateness(&commits);
        assert!(lateness <= 150, "{lateness} ms late: {leap}, {lag}");
        assert!(commits.iter().any(|it| it.date.is_some()), "no date is believed: {leap}, {lag}");
    }
}

/// Cuts six nodes in two, and lets the clocks of one leap by so many seconds. After the wait, its
/// side and then the other commit once each, 500 ms apart. Returns the first acknowledgement's time
/// and both records, and what a restore makes of them.
fn commits_across_a_cut(leap: usize, wait: Duration) -> (UnixMillis, [ChangeRecord; 2], Timeline) {
    let mut run = cluster_with(6, |setup| (setup.shards, setup.skew) = (6, Duration::ZERO));
    run.configure_history(30 * DAY).unwrap();
    run.pass(seconds(5)).unwrap();
    let machines_of = |shard| -> Vec<_> {
        let nodes = run.cluster.map.as_ref().unwrap().nodes_of(shard);
        nodes.into_iter().map(|node| run.cluster.home(node)).collect()
    };
    let side = machines_of(GroupId(0));
    let is_apart = |&shard: &GroupId| machines_of(shard).iter().all(|it| !side.contains(it));
    let shards = [GroupId(0), (0..6).map(GroupId).find(is_apart).expect("two shards are apart")];
    let leaders = shards.map(|shard| run.cluster.leaders()[&shard].0);
    let keys = shards.map(|shard| run.unused_key(shard));
    let hybrid_time = |run: &mut Run| match run.call(leaders[0], read(&keys)).unwrap() {
        Some(Answer::Snapshot { at, .. }) => at,
        other => panic!("{other:?}"),
    };
    let after = Position::end_of(hybrid_time(&mut run));

    run.cut(seconds(3) + wait, |from, to| side.contains(&from) != side.contains(&to));
    (0..leap).for_each(|_| run.cluster.leap(leaders[0]));
    run.pass(wait).unwrap();
    let acknowledged = [0, 1].map(|it| {
        run.pass(millis(500)).unwrap();
        let answer = run.call(leaders[it], write(from_ref(&keys[it]))).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
        millis_of(wall_time(run.cluster.now))
    });
    run.pass(seconds(6)).unwrap();

    let (last, mut parts) = (hybrid_time(&mut run), Vec::new());
    let records = shards.map(|shard| {
        let control = changes_request(after, last, Default::default());
        let answer = run.call(0, Request::Control { shard: Some(shard), control });
        let Ok(Some(Answer::Control(responses))) = answer else { panic!("{answer:?}") };
        let [ControlResponse::History(report)] = &responses[..] else { panic!("no report") };
        let QueryResult::Records { records, .. } = &report.result else { panic!("a gap") };
        parts.extend(dated_parts(shard.0.into(), report));
        records[0].clone()
    });
    (acknowledged[0], records, Timeline::new(parts))
}

/// A restore either has the first commit or is refused, for any time from that commit's in the feed. If
/// that time is in doubt, the same holds from when the commit was acknowledged.
fn assert_no_commit_is_hidden_across_a_cut(leap: usize) {
    let (acknowledged, [first, second], timeline) = commits_across_a_cut(leap, Duration::ZERO);
    assert_eq!(second.part.position < first.part.position, leap > 0);
    let from = if first.is_time_in_doubt { acknowledged } else { first.part.time };
    for until in from..acknowledged + 8000 {
        match timeline.first_left_out(until) {
            Ok(left_out) => assert!(
                left_out.is_none_or(|it| first.part.position < it),
                "it is left out of a restore to {} ms after its acknowledgement",
                until - acknowledged
            ),
            Err(doubt) => assert!(leap > 0 && doubt.last_possible == first.part.position),
        }
    }
    for until in [acknowledged - 2000, acknowledged + 8000] {
        assert!(timeline.first_left_out(until).is_ok(), "only times near the commits are refused");
    }
}

/// A restore sees by these dates that the commits are out of order, and refuses the times between.
#[test]
fn commits_that_a_leap_has_put_out_of_order_are_rightly_dated_a_second_later() {
    for (leap, wait) in [(1, 1), (1, 4), (5, 1), (5, 4)] {
        let (acknowledged, [first, second], _) = commits_across_a_cut(leap, seconds(wait));
        assert!(second.part.position < first.part.position && !first.is_time_in_doubt);
        assert!((first.part.time - acknowledged).abs() <= 150);
    }
}

#[test]
fn a_cut_between_right_clocks_hides_no_commit_from_a_restore() {
    assert_no_commit_is_hidden_across_a_cut(0);
}

/// The first commit's own date is in doubt, so only its lower bound shows that it may be hidden.
#[test]
fn a_leap_during_a_cut_hides_no_commit_from_a_restore() {
    [1, 5].into_iter().for_each(assert_no_commit_is_hidden_across_a_cut);
}

#[test]
fn a_cut_beside_a_fast_clock_hides_nothing_from_a_feed_and_deletes_no_key_early() {
    for (machine, fast) in (0..3).flat_map(|it| [400, 3_600_000].map(|fast| (it, fast))) {
        let mut drill = Drill::with_fast_clock(machine, millis(fast));
        let commits = drill.commits_after(|it| it.cut_leader_off(millis(250), millis(1800)));
        for since in commits.iter().step_by(30).map(|it| it.sent) {
            let later = commits.iter().filter(|it| it.sent >= since).count();
            assert!(drill.feed(Start::Since(since)) >= later, "{machine}, {fast}");
        }

        let mut drill = Drill::with_fast_clock(machine, millis(fast));
        drill.await_reading();
        let expires = drill.now() + 3000;
        drill.set_until(expires);
        drill.cut_leader_off(millis(250), millis(1800));
        drill.pass(millis((expires - 20 - drill.now()) as u64));
        assert!(drill.stores_an_expiring_key(), "{machine}, {fast}");
    }
}

impl Drill {
    /// Writes these keys through a node, and suspends the first node as soon as that is acknowledged.
    /// Returns by how much the latest date that a restore would believe follows the acknowledgement.
    fn lateness_after_sleep(&mut self, machine: usize, keys: &[Blob], asleep: Duration) -> i64 {
        let after = Position::end_of(self.hybrid_time());
        let call = self.run.cluster.request(machine, write(keys));
        while self.run.cluster.history.calls[call].answer().is_none() {
            self.pass(Duration::from_micros(10));
        }
        let answer = self.run.cluster.history.calls[call].answer();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
        let (acknowledged, now) = (self.now(), self.run.cluster.now);
        self.run.cluster.machines[0].process.as_mut().unwrap().suspend(now, asleep);
        self.pass(asleep + seconds(3));

        let (last, mut dates) = (self.hybrid_time(), Vec::new());
        for shard in keys.iter().map(|key| tallyport_model::Slot::of(key).shard(SHARDS)) {
            let control = changes_request(after, last, Default::default());
            let answer = self.run.call(0, Request::Control { shard: Some(shard), control });
            let Ok(Some(Answer::Control(responses))) = answer else { panic!("{answer:?}") };
            let [ControlResponse::History(report)] = &responses[..] else { panic!("no report") };
            let QueryResult::Records { records, .. } = &report.result else { panic!("a gap") };
            assert!(!records.is_empty());
            dates.extend(records.iter().filter(|it| !it.is_time_in_doubt).map(|it| it.part.time));
        }
        dates.into_iter().max().expect("the anchor's date is believed") - acknowledged
    }
}

/// Its monotonic clock stands still between the Prepare and the Resolve, and its wall clock does not.
/// It goes on leading if the sleep is short, or if the third node is down.
#[test]
fn a_participant_that_was_suspended_dates_no_commit_after_its_acknowledgement() {
    let mut late = Vec::new();
    for (asleep, is_third_down) in [(300, false), (700, false), (6000, true)] {
        for (machine, rotation) in (0..3).flat_map(|it| [(it, 0), (it, 1)]) {
            let mut drill = Drill::with_history();
            let leaders = drill.run.cluster.leaders();
            let other = (0..SHARDS).map(GroupId).max_by_key(|it| leaders[it].0).unwrap();
            if is_third_down {
                let third = 3 - leaders[&other].0;
                if third == machine {
                    continue;
                }
                drill.run.cluster.crash(third);
                drill.pass(seconds(3));
            }
            let mut keys = [drill.run.unused_key(other), drill.key.clone()];
            keys.rotate_left(rotation);
            let lateness = drill.lateness_after_sleep(machine, &keys, millis(asleep));
            late.extend((lateness > 0).then_some(lateness));
        }
    }
    assert!(late.is_empty(), "commits were dated {late:?} ms late");
}
