//! `ASYNC` commands and refused input, under `CLIENT TRACKING` and `CLIENT REPLY SKIP`.

use tallyport_model::{Instant, Timestamp, request::Answer, step::Output};
use tallyport_redis::{Response, Session};

/// The output for these commands, if their requests are answered last to first.
fn converse(session: &mut Session, commands: &str) -> String {
    session.receive(commands.replace('|', "\r\n").as_bytes(), Instant(0));
    let calls = Vec::from_iter(std::iter::from_fn(|| session.poll(Instant(0))));
    for (id, _) in calls.into_iter().rev() {
        let outputs = vec![Output::String("v".into())];
        session.respond(
            id,
            Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() }),
        );
    }
    String::from_utf8(session.take_output()).unwrap().replace("\r\n", " ")
}

#[test]
fn each_key_is_invalidated_straight_after_the_reply_that_shows_it() {
    let session = &mut Session::new(1);
    converse(session, "HELLO 3|CLIENT TRACKING ON|");
    assert_eq!(
        converse(session, "ASYNC 1 GET a|ASYNC 2 GET b|"),
        "*2 :2 $1 v >2 $10 invalidate *1 $1 b *2 :1 $1 v >2 $10 invalidate *1 $1 a "
    );
}

#[test]
fn only_the_next_commands_reply_is_skipped() {
    let commands = "CLIENT REPLY SKIP|ASYNC 1 GET a|ASYNC 2 GET b|";
    assert_eq!(converse(&mut Session::new(1), commands), "*2 :2 $1 v ");
}

/// The first word of each line of output, when all these commands are refused for want of room.
fn refuse(commands: &str) -> String {
    let mut session = Session::new(1);
    session.receive(commands.replace('|', "\r\n").as_bytes(), Instant(0));
    session.refuse_input();
    assert!(session.is_between_commands());
    let mut output = String::new();
    while session.is_waiting() {
        assert_eq!(session.poll(Instant(0)), None);
        output += str::from_utf8(&session.take_output()).unwrap();
    }
    Vec::from_iter(output.lines().filter_map(|line| line.split(' ').next())).join(" ")
}

#[test]
fn refused_input_gets_only_the_replies_that_its_client_expects() {
    let commands =
        "CLIENT REPLY SKIP|GET a|ASYNC 1 GET a|CLIENT REPLY OFF|GET a|GET a|CLIENT REPLY ON|GET a|";
    assert_eq!(refuse(commands), "*2 :1 -OVERLOADED +OK -OVERLOADED");
}

#[test]
fn refusals_keep_their_numbers_however_those_are_spaced() {
    for number in [|n: i64| 2 * n, |n: i64| -n, |n: i64| n * n * n] {
        let commands =
            String::from_iter((0..100_000).map(|n| format!("ASYNC {} GET a|", number(n))));
        let expected =
            Vec::from_iter((0..100_000).map(|n| format!("*2 :{} -OVERLOADED", number(n))));
        assert!(refuse(&commands) == expected.join(" "));
    }
}
