//! A script has the rights that its user has when it runs.

use std::sync::Arc;

use tallyport_model::users::{DEFAULT_USER, KeyPattern};
use tallyport_redis::Policy;

use super::*;

impl Caller {
    /// Lets its user read and write only these keys, and write those.
    fn allow(&mut self, keys: &[&str], write_only: &[&str]) {
        let mut policy = Policy::default();
        let user = Arc::make_mut(policy.users.by_name.get_mut(DEFAULT_USER).unwrap());
        let pattern =
            |key: &&str| KeyPattern { glob: (*key).into(), read: keys.contains(key), write: true };
        user.keys = keys.iter().chain(write_only).map(pattern).collect();
        self.session.change_policy(Arc::new(policy));
    }
}

const SET: &str = r#"EVAL "return redis.call('SET', ARGV[1], 1)""#;

#[test]
fn a_queued_script_loses_and_gains_rights_with_its_user() {
    let run = &mut cluster(3);
    for (shard, is_granted) in [(0, false), (1, false), (0, true), (1, true)] {
        let ([a, b, secret], mut caller) = (keys_on(run, [0, shard, 0]), Caller::new());
        if is_granted {
            caller.allow(&[&a, &b], &[]);
        }
        caller.say(run, &format!("{SET} 2 {a} {b} {a}"));
        caller.send(&format!("GET {a}; {SET} 2 {a} {b} {secret}"));
        let (id, first) = caller.next_request(run).unwrap();
        caller.allow(&[&a, &b, if is_granted { &secret } else { "" }], &[]);
        let answer = caller.answer(run, first);
        caller.session.respond(id, Response::Answer(answer));
        let reply = show(&caller.finish(run, |_, _| {})[1]);
        assert!(reply.starts_with(if is_granted { "OK" } else { "-NOPERM" }), "{reply}");
        assert_eq!(say(run, &format!("EXISTS {secret}")) == "1", is_granted);
    }
}

#[test]
fn a_forbidden_call_leaves_its_id_unused_and_hides_no_outcome() {
    let run = &mut cluster(3);
    for (shard, is_block) in [(0, false), (1, false), (0, true), (1, true)] {
        let ([a, b, secret, id], mut caller) = (keys_on(run, [0, shard, 0, 2]), Caller::new());
        let (request, success) = match is_block {
            true => (format!("MULTI; TXID {id}; {SET} 2 {a} {b} {secret}; EXEC"), "[OK OK]"),
            false => (format!("TXN {id} {SET} 2 {a} {b} 1 {secret}"), "[committed [OK]]"),
        };
        caller.allow(&[&a, &b, &id], &[]);
        assert!(caller.say(run, &request).starts_with("-NOPERM"));
        caller.allow(&[&a, &b, &id, &secret], &[]);
        assert_eq!(caller.say(run, &request), success);
        caller.allow(&[&a, &b, &id], &[]);
        assert_eq!(caller.say(run, &request), success);
    }
}

#[test]
fn a_denial_that_another_copy_might_not_meet_is_the_outcome_of_its_id() {
    let run = &mut cluster(3);
    let denied = "redis.call('SET', ARGV[1], 1)";
    for (script, is_outcome) in [
        (format!("redis.call('SET', KEYS[1], 1) {denied}"), false),
        (format!("local _, text = pcall(function() {denied} end) error(text)"), false),
        (format!("if not redis.call('GET', KEYS[1]) then {denied} end"), true),
        ("redis.pcall('SET', ARGV[1], 1) assert(redis.call('GET', KEYS[1]))".into(), true),
        (format!("if redis.call('TIME') then {denied} end"), true),
        (format!("if math.random() then {denied} end"), true),
        (format!("for _, it in pairs({{a = 1}}) do tostring(it) {denied} end"), false),
        (format!("for _ in pairs({{[{{}}] = 1}}) do {denied} end"), true),
    ] {
        for (shard, is_block) in [(0, false), (1, false), (0, true), (1, true)] {
            let ([a, b, secret, id], mut caller) = (keys_on(run, [0, shard, 0, 2]), Caller::new());
            let eval = format!(r#"EVAL "{script}" 2 {a} {b}"#);
            let (request, failure) = match is_block {
                true => (format!("MULTI; TXID {id}; {eval} {secret}; EXEC"), "-EXECABORT"),
                false => (format!("TXN {id} {eval} 1 {secret}"), "[aborted error"),
            };
            run.pass(crate::rng::seconds(1)).unwrap();
            caller.allow(&[&a, &b, &id], &[]);
            let without_id = caller.say(run, &format!("MULTI; {eval} {secret}; EXEC"));
            assert!(without_id.starts_with("-NOPERM"), "{script}: {without_id}");
            caller.session.take_audit_entries();
            let first = caller.say(run, &request);
            assert!(
                first.starts_with(if is_outcome { failure } else { "-NOPERM" }),
                "{script}: {first}"
            );
            assert_eq!(caller.session.take_audit_entries().len(), 1, "{script}");
            caller.allow(&[&a, &b, &id, &secret], &[]);
            assert_eq!(caller.say(run, &request) == first, is_outcome, "{script}");
        }
    }
}

#[test]
fn a_user_who_may_not_use_an_id_cannot_give_it_an_outcome() {
    let run = &mut cluster(3);
    let ([a, secret, id], mut caller) = (keys_on(run, [0, 0, 1]), Caller::new());
    let script = "if not redis.call('GET', KEYS[1]) then redis.call('SET', ARGV[1], 1) end";
    let request = format!(r#"TXN {id} EVAL "{script}" 1 {a} 1 {secret}"#);
    caller.allow(&[&a], &[]);
    assert!(caller.say(run, &request).starts_with("-NOPERM"));
    assert_eq!(say(run, &request), "[committed [nil]]");
}

#[test]
fn a_refusal_to_list_keys_is_not_final_since_another_copy_may_commit() {
    let run = &mut cluster(3);
    let ([id], mut caller) = (keys_on(run, [0]), Caller::new());
    let request = format!(r#"TXN {id} EVAL "redis.call('SET', 'n', redis.call('DBSIZE'))" 0 0"#);
    caller.session = caller.session.in_cluster_mode(true);
    let refusal = caller.say(run, &request);
    assert!(refusal.starts_with("-UNAVAILABLE every master has all keys"), "{refusal}");
    let outcome = say(run, &request);
    assert!(outcome.contains("committed"), "{outcome}");
    assert_eq!(caller.say(run, &request), outcome);
}

#[test]
fn a_key_that_may_only_be_written_is_the_same_on_both_routes() {
    let run = &mut cluster(3);
    for shard in [0, 1] {
        let ([a, b], mut caller) = (keys_on(run, [0, shard]), Caller::new());
        caller.allow(&[&b], &[&a]);
        for (script, expected) in [
            ("return redis.call('DEL', KEYS[1])", "0"),
            ("redis.call('HMSET', KEYS[1], 'f', 1) error('mine')", "-ERR user_script:1: mine"),
            ("return redis.call('HSET', KEYS[1], 'f', 1)", "-NOPERM"),
            ("return redis.call('GET', KEYS[1])", "-NOPERM"),
        ] {
            let reply = caller.say(run, &format!(r#"EVAL "{script}" 2 {a} {b}"#));
            assert!(reply.starts_with(expected), "{script}: {reply}");
        }
    }
}
