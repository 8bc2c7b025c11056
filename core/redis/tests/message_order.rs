//! Pipelined scripts that publish.

use tallyport_model::{
    Instant, Timestamp,
    pubsub::PubSubOp,
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_redis::{Call, Moment, Response, Session};

/// A shard leaves a script that publishes to its session.
fn answer(request: Request, published: &mut String) -> Answer {
    let snapshot = |count| Answer::Snapshot {
        at: Timestamp(1),
        outputs: vec![Output::Integer(0); count].into(),
    };
    match request {
        Request::Continuation { request, .. } => answer(*request, published),
        Request::Publishing(ops, _) => {
            let [PubSubOp::Publish(_, message)] = &ops[..] else { panic!("{ops:?}") };
            published.push(message[0].into());
            Answer::Unknown
        }
        Request::Write { steps, .. } if steps.iter().any(|it| it.to_step().script().is_some()) => {
            Answer::Outdated
        }
        Request::Write { .. } => {
            Answer::Final(Outcome::Committed { outputs: Default::default(), memo: "".into() })
        }
        Request::Read(steps) => snapshot(steps.iter().filter(|it| it.answered()).count()),
        Request::PubSub(ops) => snapshot(ops.len()),
        _ => snapshot(0),
    }
}

#[test]
fn they_commit_in_the_order_sent_although_the_latest_call_is_always_answered_first() {
    let (mut session, now) = (Session::new(1), Instant(0));
    let script = "\"return redis.call('PUBLISH', 'news', ARGV[1])\"";
    for n in 0..6 {
        let command = match n {
            3 => format!("EVAL {script} 1 key{n} {n}\r\n"),
            _ => format!("TXN id{n} EVAL {script} 1 key{n} 1 {n}\r\n"),
        };
        session.receive(command.as_bytes(), now);
    }
    let (mut calls, mut published) = (Vec::new(), String::new());
    loop {
        while let Some((id, call)) = session.poll(now) {
            let moment =
                Moment { now, wall: Timestamp(0), told: Timestamp(0), agreed: None, serial: 0 };
            match call {
                Call::Request(request) => calls.push((id, request)),
                _ => session.respond(id, Response::Moment(moment)),
            }
        }
        session.verify().unwrap();
        let Some((id, request)) = calls.pop() else { break };
        session.respond(id, Response::Answer(answer(request, &mut published)));
    }
    assert_eq!(published, "012345");
}
