//! When a blocking pop looks at its keys, tries again and gives up.

use std::time::Duration;

use tallyport_model::{
    Instant, Timestamp,
    collections::{List, OrderedKind, SortedSet},
    request::{Answer, Outcome, Request},
    step::{Op, Output, Step},
};
use tallyport_redis::{Call, Moment, Response, Session, Standing};

/// A session, and a node whose one list has one element from some time on.
struct Waiter {
    session: Session,
    now: Instant,
    filled_at: Instant,
    looks: usize,
    writes: usize,
}

impl Waiter {
    fn new(input: &str, filled_after: Duration) -> Waiter {
        let (mut session, now) = (Session::new(1), Instant(0));
        session.receive(input.as_bytes(), now);
        Waiter { session, now, filled_at: now + filled_after, looks: 0, writes: 0 }
    }

    fn serve(&mut self) {
        while let Some((id, call)) = self.session.poll(self.now) {
            assert_eq!(self.session.waited(self.now), Duration::ZERO);
            let is_filled = self.now >= self.filled_at;
            let response = match call {
                Call::Moment => Response::Moment(Moment {
                    now: self.now,
                    wall: Timestamp(0),
                    told: Timestamp(0),
                    agreed: None,
                    serial: 0,
                }),
                Call::Request(Request::Read(_)) => {
                    self.looks += 1;
                    let outputs =
                        vec![Output::Integer(i64::from(is_filled) * List::KIND.type_code())];
                    Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() })
                }
                _ => {
                    self.writes += 1;
                    let job = Output::Fields([(&b"job"[..], &[][..])].into_iter().collect());
                    let outputs = vec![if is_filled { job } else { Output::Nil }];
                    Response::Answer(Answer::Final(Outcome::Committed {
                        outputs: outputs.into(),
                        memo: "".into(),
                    }))
                }
            };
            self.session.respond(id, response);
        }
    }

    /// Runs until all is answered, and returns the replies. The connection ends at `ends_at`.
    fn finish(&mut self, waiters: usize, ends_at: Instant) -> String {
        self.serve();
        while self.session.is_waiting() {
            let standing = Standing { polled_keys: waiters, ..Standing::default() };
            let due = self.session.review_blocked(self.now >= ends_at, &standing, self.now);
            self.now = due.unwrap_or(self.now);
            self.serve();
        }
        String::from_utf8_lossy(self.session.output()).replace("\r\n", " ")
    }
}

const NEVER: Instant = Instant(u64::MAX);
const TEN_SECONDS: Duration = Duration::from_secs(10);

#[test]
fn a_pop_that_waits_only_reads_and_costs_the_commands_behind_it_no_time() {
    for (waiters, pause) in [(1, 50), (2000, 1000)] {
        let mut waiter = Waiter::new("BLPOP jobs 0\r\nTYPE jobs\r\n", TEN_SECONDS);
        assert_eq!(waiter.finish(waiters, NEVER), "*2 $4 jobs $3 job +list ");
        assert!(waiter.now - waiter.filled_at <= Duration::from_millis(pause));
        assert!(waiter.looks as u64 <= 10_000 / pause + 40, "{}", waiter.looks);
        assert_eq!(waiter.writes, 2);
    }
}

#[test]
fn a_pop_gives_up_at_its_timeout() {
    let mut waiter = Waiter::new("BRPOP jobs 4.5\r\n", TEN_SECONDS);
    assert_eq!(waiter.finish(1, NEVER), "*-1 ");
    assert_eq!(waiter.now, Instant(4_500_000_000));
}

#[test]
fn a_slow_first_try_counts_against_the_pops_time() {
    let mut waiter = Waiter::new("BLPOP jobs 0.1\r\n", TEN_SECONDS);
    waiter.serve();
    let (mut session, mut now) = (waiter.session, Instant(0) + Duration::from_secs(2));
    while let Some(due) = session.review_blocked(false, &Standing::default(), now) {
        now = due;
    }
    assert_eq!(session.waited(now), now - Instant(0) - Duration::from_millis(100));
}

#[test]
fn nothing_is_popped_for_a_client_that_has_hung_up() {
    let mut waiter = Waiter::new("BLPOP jobs 0\r\n", TEN_SECONDS);
    assert!(waiter.finish(1, waiter.filled_at).starts_with("-UNAVAILABLE"));
    assert_eq!(waiter.writes, 1);
}

/// A pop that has found nothing, on a node whose keys then have these type codes, by their first letters.
/// Returns the keys of each look and each write that it makes at `seconds`. Capitals only have to be unchanged.
fn keys_used(command: &str, kinds: [i64; 2], standing: &Standing, seconds: u64) -> Vec<String> {
    let (mut session, mut used) = (Session::new(1), Vec::new());
    session.receive(format!("{command}\r\n").as_bytes(), Instant(0));
    for (now, kinds) in [(Instant(0), [0; 2]), (Instant(0) + Duration::from_secs(seconds), kinds)] {
        used.clear();
        session.review_blocked(false, standing, now);
        while let Some((id, call)) = session.poll(now) {
            let Call::Request(mut request) = call else {
                let moment =
                    Moment { now, wall: Timestamp(0), told: Timestamp(0), agreed: None, serial: 0 };
                session.respond(id, Response::Moment(moment));
                continue;
            };
            if let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let (Request::Read(steps) | Request::Write { steps, .. }) = &request else { panic!() };
            let mut keys = Vec::from_iter(steps.iter().map(|step| match step.op().to_op() {
                Op::Unchanged { .. } => char::from(step.key()[0].to_ascii_uppercase()),
                _ => char::from(step.key()[0]),
            }));
            keys.dedup();
            let keys = String::from_iter(keys);
            if steps.iter().any(|step| step.writes()) {
                used.push(format!("write {keys}"));
                if now > Instant(0) {
                    return used;
                }
                let outcome = Outcome::Committed { outputs: [Output::Nil].into(), memo: "".into() };
                session.respond(id, Response::Answer(Answer::Final(outcome)));
                continue;
            }
            used.push(format!("look {keys}"));
            let steps = steps.to_vec();
            let answered = steps.iter().filter(|step| step.answered);
            let kind = |step: &Step| Output::Integer(kinds[usize::from(step.key[0] - b'a')]);
            let outputs = answered.map(kind).collect();
            session.respond(id, Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
        }
        session.review_blocked(false, standing, now);
    }
    used
}

#[test]
fn a_pop_tries_only_a_key_of_its_kind_for_which_it_is_first() {
    let behind = Standing { is_behind: vec![true, false], ..Standing::default() };
    for (command, kind) in [
        ("BLPOP a b 5", List::KIND),
        ("BLMPOP 5 2 a b LEFT COUNT 2", List::KIND),
        ("BZPOPMIN a b 5", SortedSet::KIND),
        ("BZMPOP 5 2 a b MAX", SortedSet::KIND),
    ] {
        let code = kind.type_code();
        // Its time is up at the second of these.
        for seconds in [1, 5] {
            for (kinds, standing) in [([0, code], &behind), ([1, code], &Standing::default())] {
                let used = keys_used(command, kinds, standing, seconds);
                assert_eq!(used.last().unwrap(), "write Ab", "{command}");
            }
            // Its first key comes first, and for that it must wait for its turn.
            assert_eq!(keys_used(command, [code; 2], &behind, seconds), ["look ab"], "{command}");
        }
    }
}

#[test]
fn a_pop_behind_others_looks_once_when_one_has_lacked_a_shard_and_takes_nothing() {
    let kinds = [List::KIND.type_code(); 2];
    let behind = Standing { is_behind: vec![true; 2], ..Standing::default() };
    assert!(keys_used("BLPOP a b 0", kinds, &behind, 1).is_empty());
    let warned = Standing { failed_at: Some(Instant(1)), ..behind };
    assert_eq!(keys_used("BLPOP a b 0", kinds, &warned, 1), ["look ab"]);
}
