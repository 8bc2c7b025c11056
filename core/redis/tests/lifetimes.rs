//! A session that is told the time compiles lifetimes at once, and postpones them if their commands wait.

use tallyport_model::{
    Instant, Timestamp,
    request::{Answer, Outcome, Request},
    step::{Lifetime, Op, Output, WriteOp},
};
use tallyport_redis::{Call, CallId, Moment, Response, Session};

const NOW: Instant = Instant(0);

/// Each gives a key five seconds.
const COMMANDS: [&str; 7] = [
    "SET k v EX 5",
    "PEXPIRE k 5000",
    "SETEX k 5 v\r\nSETEX k 5 w",
    "TXN id SET k v EXPIRE k 5",
    "MULTI\r\nSET k v\r\nEXPIRE k 5\r\nEXEC",
    "MULTI\r\nTXID id\r\nGETEX k EX 5\r\nEXEC",
    "MULTI\r\nSET k LARGE EX 5\r\nEXEC",
];

fn send(session: &mut Session, lines: &str) {
    session.receive(format!("{}\r\n", lines.replace("LARGE", &"v".repeat(40_000))).as_bytes(), NOW);
}

fn next_request(session: &mut Session, time: Option<i64>) -> Option<(CallId, Request)> {
    session.set_time(time);
    loop {
        match session.poll(NOW)? {
            (id, Call::Request(request)) => return Some((id, request)),
            (id, Call::Moment) => {
                let (wall, agreed) = (Timestamp(1), time.map(|time| [time - 1, time]));
                let moment = Moment { now: NOW, wall, told: wall, agreed, serial: 0 };
                session.respond(id, Response::Moment(moment));
            }
            call => panic!("{call:?}"),
        }
    }
}

fn commit(session: &mut Session, (id, request): (CallId, Request)) {
    let Request::Write { steps, .. } = request else { panic!("{request:?}") };
    let outputs = vec![Output::Integer(1); steps.answered()].into();
    let outcome = Outcome::Committed { outputs, memo: Default::default() };
    session.respond(id, Response::Answer(Answer::Final(outcome)));
}

fn expiries(request: &Request) -> Vec<i64> {
    let Request::Write { steps, .. } = request else { panic!("{request:?}") };
    let expiry = |op| match op {
        Op::WriteOp { edit, .. } => match *edit {
            WriteOp::Store { lifetime: Lifetime::Until(at), .. }
            | WriteOp::Expire { lifetime: Lifetime::Until(at), .. } => Some(at),
            _ => None,
        },
        _ => None,
    };
    steps.iter().filter_map(|step| expiry(step.rare_op()?)).collect()
}

/// A session in which these commands have been compiled at the time 1,000, and may now start.
fn after_a_wait(commands: &str) -> Session {
    let mut session = Session::new(1);
    send(&mut session, &format!("SET k 0\r\n{commands}"));
    let first = next_request(&mut session, Some(1000)).unwrap();
    assert_eq!(session.poll(NOW), None);
    commit(&mut session, first);
    session
}

#[test]
fn lifetimes_count_from_their_start_and_need_no_question() {
    for commands in COMMANDS {
        let mut session = after_a_wait(commands);
        session.set_time(Some(1700));
        let Some((_, Call::Request(request))) = session.poll(NOW) else { panic!("{commands}") };
        assert_eq!(expiries(&request), vec![6700; commands.matches(" 5").count()], "{commands}");
    }
}

#[test]
fn a_lifetime_is_refused_if_the_time_is_not_known_at_its_start() {
    for commands in COMMANDS {
        let mut session = after_a_wait(commands);
        assert_eq!(next_request(&mut session, None), None);
        let refusals = String::from_utf8_lossy(session.output()).matches("-UNAVAILABLE").count();
        assert_eq!(refusals, commands.matches(" 5").count(), "{commands}");
    }
}

#[test]
fn a_blocks_lifetimes_count_from_its_exec_and_a_given_time_stays() {
    for (last, expected) in [("EXPIRE j 5", [8000, 8000]), ("PEXPIREAT j 9999", [8000, 9999])] {
        for time in [Some(3000), None] {
            let mut session = Session::new(1);
            for (lines, time) in [("MULTI\r\nSET k v EX 5", 1000), (last, 2000)] {
                send(&mut session, lines);
                assert_eq!(next_request(&mut session, Some(time)), None);
            }
            send(&mut session, "EXEC");
            let made = next_request(&mut session, time).map(|(_, request)| expiries(&request));
            assert_eq!(made, time.map(|_| expected.to_vec()));
        }
    }
}
