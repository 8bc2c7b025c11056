//! Transactions that overwrite several hot strings, which are delegated to their anchor.

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Outcome, Request},
    step::{Conditions, Lifetime, Op, ReadOp, Step, Test, WriteOp},
};

use super::cluster;
use crate::{
    network::{Kind, Storm},
    rng::{millis, millis_of, seconds, wall_time},
    run::Run,
    steps::{add, answered, guard, set, step},
};

const CALLERS: usize = 24;

struct Crowd {
    run: Run,
    keys: [Blob; 3],
    serial: i64,
    most_intents: u64,
}

impl Crowd {
    fn new() -> Crowd {
        let mut run = cluster(3);
        run.pass(seconds(3)).unwrap();
        run.configure_history(3600).unwrap();
        let keys = [0, 1, 2].map(|shard| run.unused_key(GroupId(shard)));
        Crowd { run, keys, serial: 0, most_intents: 0 }
    }

    /// Each caller sets all of the keys, unless `other` has steps for it. Readers come meanwhile.
    fn start(&mut self, other: impl Fn(usize, &Blob) -> Option<Vec<Step>>) -> Vec<usize> {
        let mut calls = Vec::new();
        for caller in 0..CALLERS {
            self.serial += 1;
            let sets = |key| vec![set(key, None, self.serial.into())];
            let steps =
                self.keys.iter().flat_map(|key| other(caller, key).unwrap_or_else(|| sets(key)));
            let write = Request::Write { steps: steps.collect(), idempotency_key: None };
            calls.push(self.run.cluster.request(caller % 3, write));
        }
        for machine in (0..3).cycle().take(60) {
            let looks = [Op::Get { field: None }, Op::ReadOp(ReadOp::Expiry)];
            let gets = self.keys.iter().flat_map(|key| looks.clone().map(|op| answered(key, op)));
            self.run.cluster.request(machine, Request::Read(gets.collect()));
            self.run.pass(std::time::Duration::from_micros(500)).unwrap();
            let intents = self.run.cluster.leaders().into_values().map(|it| it.1.open_intents);
            self.most_intents = intents.fold(self.most_intents, u64::max);
        }
        calls
    }

    /// The same, to its end. Returns how many have committed.
    fn surge(&mut self, other: impl Fn(usize, &Blob) -> Option<Vec<Step>>) -> usize {
        let calls = self.start(other);
        let answers = calls.into_iter().map(|call| self.run.await_answer(call).unwrap());
        answers.filter(|it| matches!(it, Some(Answer::Final(Outcome::Committed { .. })))).count()
    }

    fn conclude(mut self) {
        self.run.recover().unwrap();
        self.run.conclude().unwrap();
    }
}

#[test]
fn those_who_overwrite_the_same_hot_strings_hold_them_together_and_resolve_in_any_order() {
    let mut crowd = Crowd::new();
    crowd.run.cluster.network.storm = Some(Storm::of_late(Kind::Resolve, millis(10)));
    for _ in 0..20 {
        assert_eq!(crowd.surge(|_, _| None), CALLERS);
    }
    assert!(crowd.most_intents > CALLERS as u64 / 2, "{}", crowd.most_intents);
    crowd.conclude();
}

#[test]
fn those_who_look_at_a_hot_string_or_give_it_a_lifetime_take_turns_with_those_who_overwrite_it() {
    let mut crowd = Crowd::new();
    crowd.run.cluster.network.storm = Some(Storm::of_late(Kind::Resolve, millis(10)));
    for _ in 0..30 {
        let lifetime = Lifetime::Until(millis_of(wall_time(crowd.run.cluster.now)) + 5000);
        crowd.surge(|caller, key| {
            let (get, expire) = (
                Op::Get { field: None },
                WriteOp::Expire { lifetime, only: Conditions::default() },
            );
            match caller {
                0 | 9 => Some(vec![add(key, None, 1000), answered(key, get)]),
                4 | 5 => Some(vec![answered(key, get), set(key, None, 7.into())]),
                13 => Some(vec![guard(key, None, Test::AtLeast(1000)), set(key, None, 8.into())]),
                17 => Some(vec![step(key, Op::WriteOp { field: None, edit: Box::new(expire) })]),
                _ => None,
            }
        });
    }
    crowd.conclude();
}

#[test]
fn only_the_first_to_overwrite_a_hot_string_ends_its_lifetime() {
    let mut crowd = Crowd::new();
    for _ in 0..10 {
        let lifetime = Lifetime::Until(millis_of(wall_time(crowd.run.cluster.now)) + 5000);
        let edit = Box::new(WriteOp::Expire { lifetime, only: Conditions::default() });
        let expire = |key| step(key, Op::WriteOp { field: None, edit: edit.clone() });
        // The crowd waits for this, and then finds the lifetimes.
        crowd.run.cluster.network.storm = Some(Storm::of_lost_outcomes());
        let steps = crowd.keys.iter().map(expire).collect();
        crowd.run.call(0, Request::Write { steps, idempotency_key: None }).unwrap();
        crowd.run.cluster.network.storm = Some(Storm::of_late(Kind::Resolve, millis(10)));
        (0..3).for_each(|_| _ = crowd.surge(|_, _| None));
    }
    crowd.conclude();
}

/// The anchor's leader is lost while some of the Decides are still on their way.
#[test]
fn an_anchors_next_leader_does_not_guess_what_a_delegated_string_holds() {
    let mut crowd = Crowd::new();
    for round in 0..12 {
        crowd.run.cluster.network.storm = None;
        (0..3).for_each(|_| _ = crowd.surge(|_, _| None));
        crowd.run.cluster.network.storm = Some(Storm::of_late(Kind::Decide, millis(900)));
        let calls = crowd.start(|_, _| None);
        let victim = crowd.run.cluster.leaders()[&GroupId(round % 3)].0;
        crowd.run.cluster.crash(victim);
        crowd.run.cluster.report_exit(victim);
        calls.into_iter().for_each(|call| _ = crowd.run.await_answer(call).unwrap());
        crowd.run.cluster.start(victim);
        crowd.run.recover().unwrap();
    }
    crowd.conclude();
}

/// Whichever key is guarded, its shard keeps its place in the order of locks, and the guard shares the
/// delegation. A deadlock, or a turn for each guard, would make a surge take far longer.
#[test]
fn those_who_guard_a_hot_string_do_not_hold_up_those_who_overwrite_it() {
    for guarded in 0..3 {
        let mut crowd = Crowd::new();
        let guarded = crowd.keys[guarded].clone();
        let [_, unguarded, mixed] = [0, 0, 4].map(|guarding| {
            let began = crowd.run.cluster.now;
            let guards = |caller: usize, key: &Blob| {
                let steps = vec![guard(key, None, Test::Exists), set(key, None, 8.into())];
                (caller % 6 == 5 && caller / 6 < guarding && *key == guarded).then_some(steps)
            };
            (0..20).for_each(|_| assert_eq!(crowd.surge(guards), CALLERS));
            crowd.run.cluster.now - began
        });
        assert!(mixed < unguarded * 5 / 4, "{mixed:?} against {unguarded:?}");
        crowd.conclude();
    }
}

/// The participants hear late of commits, so what they hold would pass or fail the wrong guards.
#[test]
fn a_guard_on_a_delegated_string_sees_the_commit_before_its_own() {
    let mut crowd = Crowd::new();
    crowd.run.cluster.network.storm = Some(Storm::of_late(Kind::Resolve, millis(10)));
    let mut committed = 0;
    for round in 0..40 {
        let (first, guarded) = (crowd.serial, crowd.keys[round % 3].clone());
        committed += crowd.surge(|caller, key| {
            let test = if caller % 8 == 3 { Test::AtMost(first) } else { Test::Greater(first) };
            let steps = vec![guard(key, None, test), set(key, None, first.into())];
            (caller % 4 == 3 && *key == guarded).then_some(steps)
        });
    }
    assert!((40 * 18 + 20..40 * CALLERS - 20).contains(&committed), "{committed}");
    crowd.conclude();
}
