//! A run of `ASYNC` commands must do exactly what one poll for each would have done.

use std::time::Duration;

use proptest::{collection::vec, prelude::*, sample::select};
use tallyport_model::{
    Instant,
    request::{Answer, Request},
};
use tallyport_redis::{Call, Response, Session};

const COMMANDS: &[&str] = &[
    "ASYNC 1 GET a",
    "async 2 mget a b",
    "ASYNC 3 SET a 1",
    "ASYNC 4 INCR a",
    "ASYNC 5 TXN id IF a GE 1 ADD a -1 ADD b 1",
    "ASYNC 6 PEEK id",
    "ASYNC 7 HGETALL h",
    "ASYNC 8 GET",
    "ASYNC 9 TXN id EXPIRE a 5",
    "ASYNC 10 TXN id ADD a many",
    "ASYNC x GET a",
    "GET a",
    "CLIENT REPLY SKIP",
];

fn encode(command: &str) -> String {
    let words: Vec<_> = command.split(' ').map(|w| format!("${}\r\n{w}\r\n", w.len())).collect();
    format!("*{}\r\n{}", words.len(), words.concat())
}

/// All that a node and a client can see of these reads, of which so many are stale, and how many
/// requests came in runs.
fn observe(reads: &[&[u8]], stale: usize, takes_runs: bool) -> (Vec<String>, usize) {
    let (mut session, mut now, mut seen, mut in_runs) =
        (Session::new(1), Instant(0), Vec::new(), 0);
    for (number, read) in (1..).zip(reads) {
        now = now + Duration::from_millis(1);
        session.receive(read, now);
        if number == stale {
            session.mark_input_stale(now);
        }
    }
    loop {
        let mut calls = Vec::new();
        while let Some((id, call)) = session.poll(now) {
            let mut note = |id, call, session: &Session| {
                seen.push(format!(
                    "{call:?} {:?} {:?}",
                    session.read_at(),
                    session.commands_of(id)
                ));
                calls.push(id);
            };
            note(id, call, &session);
            let Some(run) = session.begin_run(id, now).filter(|_| takes_runs) else { continue };
            while let Some((id, request)) = session.continue_run(run) {
                note(id, Call::Request(request), &session);
                in_runs += 1;
            }
        }
        let (count, repeats) = (session.take_command_count(), session.repeats_only_values());
        seen.push(format!("{} {count} {repeats}", session.output().escape_ascii()));
        if calls.is_empty() {
            return (seen, in_runs);
        }
        calls.into_iter().for_each(|id| session.respond(id, Response::Answer(Answer::Overloaded)));
    }
}

#[test]
fn the_commands_of_one_read_make_one_run() {
    let input = COMMANDS[..7].iter().map(|it| encode(it)).collect::<String>();
    assert_eq!(observe(&[input.as_bytes()], 0, true).1, 6);
}

#[test]
fn no_write_without_an_id_starts_from_a_stale_read() {
    let input = COMMANDS[..7].iter().map(|it| encode(it)).collect::<String>();
    for takes_runs in [false, true] {
        let seen = observe(&[input.as_bytes()], 1, takes_runs).0.concat();
        assert_eq!(seen.matches("while the node stood still").count().min(2), 2, "{seen}");
        assert!(!seen.contains("idempotency_key: None"), "{seen}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn a_run_does_what_single_polls_do(
        commands in vec(select(COMMANDS), 1..20),
        read_bytes in 20..400usize,
        stale in 0..4usize,
    ) {
        let input: String = commands.into_iter().map(encode).collect();
        let reads: Vec<_> = input.as_bytes().chunks(read_bytes).collect();
        prop_assert_eq!(observe(&reads, stale, true).0, observe(&reads, stale, false).0);
    }
}

#[test]
fn a_command_with_many_copies_of_a_long_key_is_not_compiled_while_it_would_wait() {
    let wide = encode(&format!("HMGET {}{}", "k".repeat(4096), " f".repeat(2000)));
    let mut session = Session::new(1);
    session.receive((encode("GET a") + &wide).as_bytes(), Instant(0));
    let (id, _) = session.poll(Instant(0)).expect("the first is sent");
    assert!(session.poll(Instant(0)).is_none() && session.buffered_bytes() < 100 << 10);
    session.respond(id, Response::Answer(Answer::Overloaded));
    assert!(session.poll(Instant(0)).is_some());
}

#[test]
fn no_steps_are_made_of_a_command_whose_copies_of_its_key_the_node_has_no_room_for() {
    // The bytes of steps that the node is given, and the reply if there is one at once.
    let run = |command: &str, words: usize, room: usize| {
        let command = format!("{command} {}{}", "k".repeat(4096), " f".repeat(words));
        let mut session = Session::new(1);
        session.limit_steps(room);
        session.receive(encode(&command).as_bytes(), Instant(0));
        let bytes = match session.poll(Instant(0)) {
            Some((_, Call::Request(Request::Read(steps) | Request::Write { steps, .. }))) => {
                steps.as_bytes().len()
            }
            None => 0,
            other => panic!("{other:?}"),
        };
        (bytes, String::from_utf8_lossy(session.output()).into_owned())
    };
    for (prefix, head) in [("", "-"), ("ASYNC 7 ", "*2\r\n:7\r\n-")] {
        for name in ["HMGET", "HDEL", "HSET", "HMSET", "SADD", "SREM", "SMISMEMBER", "ZMSCORE"] {
            let command = format!("{prefix}{name}");
            let (bytes, reply) = run(&command, 1900, 1 << 20);
            assert!(bytes == 0 && reply.starts_with(&format!("{head}OVERLOADED")), "{command}");
            let (bytes, reply) = run(&command, 4200, 0);
            assert!(bytes == 0 && reply.starts_with(&format!("{head}ERR")), "{command}");
            assert!(run(&command, 1900, 8 << 20).0 > 950 * 4096, "{command}");
            assert!(run(&command, 14, 0).0 > 7 * 4096, "{command}");
        }
    }
}

#[test]
fn a_block_with_such_a_command_is_overloaded_as_a_whole() {
    let wide = format!("HMGET {}{}", "k".repeat(4096), " f".repeat(100));
    let mut session = Session::new(1);
    session.limit_block_growth(8 << 20);
    session.limit_steps(100 << 10);
    let block = ["MULTI", "SET a 1", &wide, "SET b 1", "EXEC"].map(encode).concat();
    session.receive(block.as_bytes(), Instant(0));
    assert!(session.poll(Instant(0)).is_none());
    let replies = String::from_utf8_lossy(session.output()).into_owned();
    let codes = Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next()));
    assert_eq!(codes, ["+OK", "+QUEUED", "-OVERLOADED", "+QUEUED", "-OVERLOADED"]);
}
