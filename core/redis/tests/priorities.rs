//! Which requests are of low priority, and how a user's rate is capped.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    Instant,
    request::{Answer, Request},
    users::{DEFAULT_USER, User},
};
use tallyport_redis::{Call, Policy, Response, Session};

const NOW: Instant = Instant(0);

/// Each is one request.
const COMMANDS: [&str; 6] = [
    "GET k",
    "SET k 1",
    "TXN id ADD k 1",
    "ASYNC 1 GET k",
    "OUTCOME id",
    "MULTI\r\nINCR a\r\nINCR b\r\nEXEC",
];

fn policy(edit: impl FnOnce(&mut User)) -> Arc<Policy> {
    let mut policy = Policy::default();
    edit(Arc::make_mut(policy.users.by_name.get_mut(DEFAULT_USER).unwrap()));
    Arc::new(policy)
}

/// Whether each request that these lines make is of low priority.
fn requests(session: &mut Session, lines: &str, now: Instant) -> Vec<bool> {
    session.receive(format!("{lines}\r\n").as_bytes(), now);
    let mut made = Vec::new();
    while let Some((id, call)) = session.poll(now) {
        let Call::Request(request) = call else { panic!("{call:?}") };
        let mut calls = vec![(id, request)];
        if let Some(run) = session.begin_run(id, now) {
            calls.extend(std::iter::from_fn(|| session.continue_run(run)));
        }
        for (id, request) in calls {
            made.push(matches!(request, Request::Continuation { is_low_priority: true, .. }));
            session.respond(id, Response::Answer(Answer::Unknown));
        }
    }
    made
}

#[test]
fn every_request_of_a_low_user_is_low_and_a_connection_can_only_lower_itself() {
    for is_low in [false, true] {
        let mut session = Session::new(1).under(policy(|user| user.is_low_priority = is_low));
        for (priority, expected) in [("LOW", true), ("normal", is_low)] {
            requests(&mut session, &format!("CLIENT PRIORITY {priority}"), NOW);
            for command in COMMANDS {
                let twice = format!("{command}\r\n{command}");
                assert_eq!(requests(&mut session, &twice, NOW), [expected; 2], "{command}");
            }
        }
    }
}

#[test]
fn a_change_of_priority_reaches_a_connection_that_is_open() {
    let mut session = Session::new(1);
    session.change_policy(policy(|user| user.is_low_priority = true));
    assert_eq!(requests(&mut session, "GET k", NOW), [true]);
}

#[test]
fn a_users_connections_share_its_rate_however_their_commands_are_sent() {
    for command in COMMANDS {
        let policy = policy(|user| user.rate = 5.try_into().ok());
        let [mut first, mut second] = [1, 2].map(|id| Session::new(id).under(policy.clone()));
        let four = [command; 4].join("\r\n");
        assert_eq!(requests(&mut first, &four, NOW).len(), 4, "{command}");
        assert_eq!(requests(&mut second, &format!("PING\r\n{four}"), NOW).len(), 1, "{command}");
        let replies = String::from_utf8_lossy(second.output()).into_owned();
        assert_eq!(replies.matches("-OVERLOADED this user is over its rate").count(), 3);
        assert_eq!((first.take_refusal_count(), second.take_refusal_count()), (0, 3));
        assert_eq!(requests(&mut second, &four, NOW + Duration::from_millis(450)).len(), 2);
        let (eight, later) = (format!("{four}\r\n{four}"), NOW + Duration::from_secs(60));
        assert_eq!(requests(&mut first, &eight, later).len(), 5, "{command}");
    }
}

#[test]
fn a_watch_counts_against_the_rate_and_one_that_is_over_it_fails_its_block() {
    let mut session = Session::new(1).under(policy(|user| user.rate = 1.try_into().ok()));
    assert_eq!(requests(&mut session, "GET k\r\nWATCH k", NOW).len(), 1);
    assert!(String::from_utf8_lossy(session.output()).contains("over its rate"));
    let later = NOW + Duration::from_secs(5);
    assert!(requests(&mut session, "MULTI\r\nSET k 1\r\nEXEC", later).is_empty());
    assert!(
        session.output().ends_with(b"*-1\r\n"),
        "{:?}",
        session.output().escape_ascii().to_string()
    );
}
