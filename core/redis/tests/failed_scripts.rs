//! A block whose script has failed in its session.

use tallyport_model::{
    Instant, Timestamp,
    request::{Answer, Request},
    step::{ScriptOp, Step},
};
use tallyport_redis::{Call, Moment, Response, Session};

fn steps_of(request: Request) -> Vec<Step> {
    match request {
        Request::Continuation { request, .. } => steps_of(*request),
        Request::Write { steps, .. } => steps.to_vec(),
        _ => Vec::new(),
    }
}

/// Any step may be blamed for an abort, and a later one would run without the script's writes.
#[test]
fn no_command_after_a_failed_script_is_sent() {
    expect_two_steps("MULTI\r\nINCR a\r\nEVAL error(1) 1 b\r\nINCR c\r\nEXEC\r\n");
    expect_two_steps("TXN id ADD a 1 EVAL error(1) 1 b 0 ADD c 1\r\n");
}

fn expect_two_steps(input: &str) {
    let (mut session, now) = (Session::new(1), Instant(0));
    session.receive(input.as_bytes(), now);
    let steps = loop {
        let (id, call) = session.poll(now).unwrap();
        let response = match call {
            Call::Request(request) => match steps_of(request) {
                // It is storing the script's text.
                steps if steps.len() <= 1 => Response::Answer(Answer::Unavailable),
                steps if steps.iter().all(|step| step.script().is_none()) => break steps,
                _ => Response::Answer(Answer::Outdated),
            },
            _ => Response::Moment(Moment {
                now,
                wall: Timestamp(0),
                told: Timestamp(0),
                agreed: None,
                serial: 0,
            }),
        };
        session.respond(id, response);
    };
    assert!(matches!(&steps[..], [_, last] if matches!(last.script_op(), Some(ScriptOp::Stop(_)))));
}
