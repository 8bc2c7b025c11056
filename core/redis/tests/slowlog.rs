//! How `SLOWLOG` is worded, and who may see what.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    Instant, Slot,
    request::Request,
    request_stage::{RequestStage, StageTimes},
    step::{KeyspaceOp, Op, Step},
    users::{DEFAULT_USER, KeyPattern},
};
use tallyport_redis::{
    Call, Policy, RequestNote, RequestSummary, Response, Session, SlowLogCall, SlowLogResponse,
    SlowRequest,
};

/// Time stands still unless a test says otherwise.
const NOW: Instant = Instant(0);

/// Runs a command. Returns what it asked of the slow log, which gave this response, and its reply.
fn ask(
    session: &mut Session,
    line: &str,
    response: SlowLogResponse,
) -> (Option<SlowLogCall>, String) {
    session.receive(format!("{line}\r\n").as_bytes(), NOW);
    let call = session.poll(NOW).map(|(id, call)| {
        let Call::SlowLog(call) = call else { panic!("{call:?}") };
        session.respond(id, Response::SlowLog(response));
        call
    });
    let reply = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
    session.written(session.output().len());
    (call, reply.trim_end().into())
}

fn summary_of(lines: &str) -> RequestSummary {
    let mut session = Session::new(1).connected("10.0.0.7:5000".parse().ok(), NOW);
    session.receive(format!("CLIENT SETNAME shop\r\n{lines}\r\n").as_bytes(), NOW);
    let Some((_, Call::Request(request))) = session.poll(NOW) else { panic!() };
    summarize(&session, &request)
}

fn summarize(session: &Session, request: &Request) -> RequestSummary {
    let mut note = RequestNote::default();
    session.note_request(&Request::Peek { id: "an earlier request's".into() }, &mut note);
    session.note_request(request, &mut note);
    note.summarize()
}

#[test]
fn a_request_with_long_steps_is_summarized_as_a_short_one_is() {
    let with = |value: &str| summary_of(&format!("TXN id SET a {value} DEL a DEL b DEL c DEL d"));
    assert!(with("1").has_more_keys);
    assert_eq!(with(&"1".repeat(2000)), with("1"));
}

fn get(session: &mut Session, summary: RequestSummary) -> String {
    let mut stages = StageTimes::default();
    stages.add(RequestStage::Lock, Duration::from_millis(30));
    stages.add(RequestStage::Pipeline, Duration::from_millis(1));
    stages.retries = 2;
    let (duration, result) = (Duration::from_micros(31_005), "committed");
    let entry = SlowRequest { id: 7, unix_seconds: 99, duration, summary, result, stages };
    ask(session, "SLOWLOG GET", SlowLogResponse::Entries(vec![entry])).1
}

fn session_of(is_admin: bool, keys: &str) -> Session {
    let mut policy = Policy::default();
    let user = Arc::make_mut(policy.users.by_name.get_mut(DEFAULT_USER).unwrap());
    user.is_admin = is_admin;
    user.keys = vec![KeyPattern { glob: keys.into(), read: true, write: true }];
    Session::new(1).under(Arc::new(policy))
}

#[test]
fn an_entry_has_the_six_items_of_redis_and_no_values() {
    let summary = summary_of("ASYNC 1 TXN id IF a EQ secret SET a secret HSET b secret secret");
    assert_eq!(
        get(&mut Session::new(1), summary),
        "*1 *6 :7 :99 :31005 *5 $3 TXN $2 id $1 a $1 b \
         $60 (committed pipeline=1000us lock=30000us other=5us retries=2) \
         $13 10.0.0.7:5000 $4 shop"
    );
}

#[test]
fn many_keys_and_long_keys_are_cut_short() {
    let reply = get(&mut Session::new(1), summary_of(&format!("MGET {} b c d e", "k".repeat(200))));
    assert!(reply.contains("k... (72 more bytes) $1 b $1 c $1 d $15 ... (more keys) "), "{reply}");
}

#[test]
fn a_count_of_all_keys_names_no_key() {
    let (key, op) = (Slot(7).some_key(), Op::Keyspace(KeyspaceOp::Count));
    let request = Request::Read([Step { key, op, position: 1, answered: true }].into());
    let summary = summarize(&Session::new(1), &request);
    assert!(summary.names.iter().all(Option::is_none) && !summary.has_more_keys);
}

#[test]
fn only_an_admin_sees_the_log_and_only_the_keys_that_it_may_read() {
    let mut ordinary = session_of(false, "*");
    for line in ["SLOWLOG GET", "SLOWLOG LEN", "SLOWLOG RESET", "CONFIG SET slowlog-max-len 0"] {
        let (call, reply) = ask(&mut ordinary, line, SlowLogResponse::Done);
        assert!(call.is_none() && reply.starts_with("-NOPERM"), "{line}: {reply}");
    }
    let reply = get(&mut session_of(true, "shop:*"), summary_of("TXN token GET shop:1 GET bank:1"));
    assert!(reply.contains("TXN $10 (redacted) $6 shop:1 $10 (redacted) "), "{reply}");
}

#[test]
fn the_settings_are_read_and_changed_with_config() {
    let mut session = Session::new(1);
    let settings = SlowLogResponse::Settings { threshold_micros: -1, max_len: 5 };
    assert_eq!(
        ask(&mut session, "CONFIG GET s*", settings).1,
        "*6 $4 save $0  $23 slowlog-log-slower-than $2 -1 $15 slowlog-max-len $1 5"
    );
    let mut call = |line| ask(&mut session, line, SlowLogResponse::Done).0;
    assert_eq!(
        call("CONFIG SET SLOWLOG-log-slower-than 0 appendonly yes"),
        Some(SlowLogCall::Configure { threshold_micros: Some(0), max_len: None })
    );
    assert_eq!(call("SLOWLOG GET -1"), Some(SlowLogCall::Get(usize::MAX)));
    for refused in [
        "CONFIG SET slowlog-log-slower-than 0 appendonly no",
        "CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 1025",
        "SLOWLOG GET -2",
        "SLOWLOG LEN 1",
    ] {
        assert_eq!(call(refused), None, "{refused}");
    }
}
