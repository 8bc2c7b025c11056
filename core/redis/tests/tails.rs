//! The tail of a block is known however it is split, and a plain first write waits only briefly.

use std::time::Duration;

use tallyport_model::Instant;
use tallyport_redis::{RefusalMarks, ResendDetector, Session, limits::MAX_BLOCK_COMMANDS};

const WRITE: &str = "INCRBY wallet 1\r\n";

fn at(millis: u64) -> Instant {
    Instant(0) + Duration::from_millis(millis)
}

fn connect(library: &str) -> Session {
    let mut session = Session::new(1);
    assert!(!makes_call(&mut session, &format!("CLIENT SETINFO lib-name {library}\r\n"), 0));
    session.take_output();
    session
}

fn makes_call(session: &mut Session, input: &str, millis: u64) -> bool {
    session.receive(input.as_bytes(), at(millis));
    session.poll(at(millis)).is_some()
}

#[test]
fn a_tail_is_refused_however_it_is_split() {
    for (writes, piece, gap) in
        [(3, 1, 10), (3, WRITE.len(), 40), (200, 1800, 250), (9000, 1448, 1)]
    {
        let (mut session, tail) = (connect("Lettuce"), WRITE.repeat(writes) + "EXEC\r\n");
        for (n, piece) in (0..).zip(tail.as_bytes().chunks(piece)) {
            assert!(session.wants_input());
            assert!(!makes_call(&mut session, str::from_utf8(piece).unwrap(), n * gap));
        }
        let mut replies = String::new();
        while !session.output().is_empty() {
            replies += str::from_utf8(session.output()).unwrap();
            session.written(session.output().len());
            assert!(!makes_call(&mut session, "", 999));
        }
        assert_eq!(replies.matches("had no effect").count(), writes);
        assert!(replies.lines().last().unwrap().starts_with("-UNKNOWN"));
    }
}

fn orders<'a>(commands: &[&'a str]) -> Vec<Vec<&'a str>> {
    commands.iter().fold(vec![Vec::new()], |orders, &command| {
        let places = |order: Vec<&'a str>| {
            (0..=order.len()).map(move |at| [&order[..at], &[command], &order[at..]].concat())
        };
        orders.into_iter().flat_map(places).collect()
    })
}

#[test]
fn a_tail_is_refused_in_whatever_order_it_comes() {
    for end in ["EXEC\r\n", "DISCARD\r\n"] {
        let tail = ["TXID t\r\n", WRITE, "DECRBY bank 1\r\n", end];
        for order in [orders(&tail), orders(&tail[1..])].concat() {
            let mut session = connect("Lettuce");
            assert!(!order.iter().any(|it| makes_call(&mut session, it, 0)), "{order:?}");
            assert!(!makes_call(&mut session, WRITE, 59_000), "{order:?}");
            let replies = str::from_utf8(session.output()).unwrap();
            assert_eq!(replies.matches("had no effect").count(), 3, "{order:?}");
        }
    }
}

#[test]
fn one_that_has_its_txid_anywhere_is_refused_although_its_caller_pauses() {
    let mut session = connect("Lettuce");
    assert!(!makes_call(&mut session, &format!("{WRITE}TXID t\r\n"), 0));
    assert!(!makes_call(&mut session, WRITE, 3000) && !makes_call(&mut session, "", 6000));
    assert_eq!(str::from_utf8(session.output()).unwrap().matches("had no effect").count(), 2);
}

#[test]
fn behind_a_tail_only_what_could_be_a_part_of_it_is_refused() {
    for (input, millis) in [
        ("GET a\r\n", 0),
        ("TXN t ADD a 1\r\n", 0),
        ("MULTI\r\nINCR a\r\nEXEC\r\n", 0),
        ("MULTI\r\nDISCARD\r\nINCR a\r\n", 0),
        ("DISCARD\r\nINCR a\r\n", 0),
        (WRITE, 60_000),
    ] {
        let mut session = connect("Lettuce");
        assert!(!makes_call(&mut session, "EXEC\r\n", 0));
        assert!(makes_call(&mut session, input, millis), "{input}");
    }
}

#[test]
#[should_panic(expected = "!makes_call")]
fn expected_failure_a_tail_is_refused_however_long_its_commands_take_to_arrive() {
    let mut session = connect("Lettuce");
    let tail = format!("{WRITE}SET profile {}\r\n", "x".repeat(30_000));
    for (n, piece) in (0..).zip(tail.as_bytes().chunks(1000)) {
        assert!(!makes_call(&mut session, str::from_utf8(piece).unwrap(), n * 100));
    }
    assert!(!makes_call(&mut session, "EXEC\r\n", 3010));
    assert!(str::from_utf8(session.output()).unwrap().contains("-UNKNOWN"));
}

#[test]
fn a_plain_write_is_let_go_by_a_timer() {
    let (mut session, mut resends) =
        (connect("Lettuce"), ResendDetector::new(RefusalMarks::new(1).into()));
    assert!(!makes_call(&mut session, WRITE, 0) && session.is_waiting());
    assert_eq!(session.release_refusals(&mut resends, at(0)), Some(at(50)));
    assert!(!session.needs_poll());
    assert_eq!(session.release_refusals(&mut resends, at(50)), None);
    assert!(session.needs_poll() && makes_call(&mut session, "", 50));
}

#[test]
fn a_connection_that_is_never_quiet_waits_for_a_second() {
    let mut session = connect("Lettuce");
    let first = (0..2000).step_by(10).find(|&millis| makes_call(&mut session, WRITE, millis));
    assert_eq!(first, Some(1000));
}

#[test]
fn so_does_one_that_is_always_within_a_command() {
    let mut session = connect("Lettuce");
    assert!(!makes_call(&mut session, "INCR a\r\nINC", 0));
    let mut times = (10..3000).step_by(10);
    assert_eq!(times.find(|&millis| makes_call(&mut session, "R a\r\nINC", millis)), Some(1000));
}

#[test]
fn what_can_be_no_tail_does_not_wait() {
    assert!(makes_call(&mut connect("redis-py"), WRITE, 0));
    let load = WRITE.repeat(MAX_BLOCK_COMMANDS + 2);
    for input in ["GET a\r\n", "TXN t ADD a 1\r\n", "INCR a\r\nMULTI\r\n", &load] {
        assert!(makes_call(&mut connect("Lettuce"), input, 0));
    }
}
