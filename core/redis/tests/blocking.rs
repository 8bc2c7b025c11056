//! When a blocking pop looks at its keys, tries again and gives up.

use std::time::Duration;

use tallyport_model::{
    Instant, Timestamp,
    collections::{List, OrderedKind},
    request::{Answer, Outcome, Request},
    step::Output,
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
                    agreed: None,
                    serial: 0,
                }),
                Call::Request(Request::Read(_)) => {
                    self.looks += 1;
                    let outputs =
                        vec![Output::Integer(i64::from(is_filled) * List::KIND.type_code())];
                    Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs })
                }
                _ => {
                    self.writes += 1;
                    let job = Output::Fields([(&b"job"[..], &[][..])].into_iter().collect());
                    let outputs = vec![if is_filled { job } else { Output::Nil }];
                    Response::Answer(Answer::Final(Outcome::Committed { outputs, memo: "".into() }))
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
