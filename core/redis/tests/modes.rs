//! `ASYNC` commands under `CLIENT TRACKING` and `CLIENT REPLY SKIP`.

use tallyport_model::{Instant, Timestamp, request::Answer, step::Output};
use tallyport_redis::{Response, Session};

/// The output for these commands, if their requests are answered last to first.
fn converse(session: &mut Session, commands: &str) -> String {
    session.receive(commands.replace('|', "\r\n").as_bytes(), Instant(0));
    let calls = Vec::from_iter(std::iter::from_fn(|| session.poll(Instant(0))));
    for (id, _) in calls.into_iter().rev() {
        let outputs = vec![Output::String("v".into())];
        session.respond(id, Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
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
