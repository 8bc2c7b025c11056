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
        let (id, first) = loop {
            match caller.session.poll(NOW).unwrap() {
                (id, Call::Request(request)) => break (id, request),
                (id, _) => {
                    let moment = caller.moment(run);
                    caller.session.respond(id, Response::Moment(moment));
                }
            }
        };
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
