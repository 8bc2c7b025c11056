//! No answer rests on a read or a call that has not been checked.

use super::*;

#[test]
fn every_command_can_be_called_from_a_script_on_both_routes() {
    const SCRIPT: &str = r#""return type(redis.pcall(unpack(ARGV)))""#;
    let run = &mut cluster(3);
    let [a, b, far] = keys_on(run, [0, 0, 1]);
    let (names, sha) = (say(run, "COMMAND LIST"), "a".repeat(40));
    let shapes = [
        "",
        "0",
        "A",
        "A 1",
        "A B",
        "A 1 1",
        "A 0 1 1",
        "1 A",
        "A 1 B",
        "A B LEFT LEFT",
        "return 0",
        "SHA 0",
        "LOAD return",
    ];
    let mut caller = Caller::new();
    for name in names.trim_matches(['[', ']']).split(' ') {
        for keys in [format!("1 {a}"), format!("2 {a} {far}")] {
            caller.say(run, &format!("DEL {a} {b}"));
            for shape in shapes {
                let words = shape.split(' ').map(|word| match word {
                    "A" => &a,
                    "B" => &b,
                    "SHA" => &sha,
                    _ => word,
                });
                let words = Vec::from_iter(words).join(" ");
                let reply = caller.say(run, &format!("EVAL {SCRIPT} {keys} {name} {words}"));
                let has_ended = ["table", "string", "number", "boolean", "-ERR", "-WRONGTYPE"];
                assert!(
                    has_ended.iter().any(|it| reply.starts_with(it)),
                    "{name} {words}: {reply}"
                );
            }
            if name.starts_with("eval") {
                let reply = caller
                    .say(run, &format!("EVAL redis.call(ARGV[1],ARGV[2],0) {keys} {name} return"));
                assert!(reply.contains("not allowed from script"), "{reply}");
            }
        }
    }
}

/// The first script reads `a`, and the second fails if `b` differs. Both are 1 only while it reads `b`.
fn fail_amid_change_and_change_back(request: &str) -> String {
    let run = &mut cluster(3);
    let [a, b, copy] = keys_on(run, [0, 1, 2]);
    say(run, &format!("MSET {a} 0 {b} 0"));
    let request = request
        .replace("FIRST", r#"EVAL "redis.call('SET', KEYS[3], redis.call('GET', KEYS[1]))" NAMES"#)
        .replace("DIFFERS", "redis.call('GET', KEYS[2]) ~= redis.call('GET', KEYS[3])")
        .replace("NAMES", &format!("3 {a} {b} {copy}"));
    let (mut is_changed, mut is_over) = (false, false);
    Caller::new().say_amid(run, &request, |run, request| {
        let is_second = reads(request, &b) && !names(request, &a);
        if !is_over && is_second != is_changed && !steps_of(request).is_empty() {
            (is_changed, is_over) = (is_second, is_changed);
            say(run, &format!("MSET {a} {0} {b} {0}", u8::from(is_changed)));
        }
    })
}

#[test]
fn a_second_script_fails_only_on_the_snapshot_of_the_first() {
    let second = r#"EVAL "if DIFFERS then error('torn') end" NAMES"#;
    assert_eq!(
        fail_amid_change_and_change_back(&format!("MULTI; FIRST; {second}; EXEC")),
        "[nil nil]"
    );
    assert_eq!(
        fail_amid_change_and_change_back(&format!("TXN id FIRST 0 {second} 0")),
        "[committed [nil nil]]"
    );
}

#[test]
fn a_command_after_a_script_fails_only_if_what_the_script_read_is_unchanged() {
    let run = &mut cluster(3);
    let [flag, large, copy] = keys_on(run, [0, 1, 2]);
    say(run, &format!("SET {flag} 1"));
    let script =
        "if redis.call('GET', KEYS[1]) then redis.call('SETRANGE', KEYS[2], 1000000, 'x') end";
    let copies = format!("COPY {large} {copy} REPLACE;").repeat(9);
    let block = format!(r#"MULTI; EVAL "{script}" 2 {flag} {large}; {copies} EXEC"#);
    let reply = Caller::new().say_amid(run, &block, |run, request| {
        if reads(request, &large) {
            say(run, &format!("DEL {flag}"));
        }
    });
    assert_eq!(reply, "[nil 0 0 0 0 0 0 0 0 0]");
}

#[test]
fn a_call_that_is_not_waited_for_fails_its_script_as_at_a_leader() {
    let run = &mut cluster(3);
    for shard in [0, 1] {
        let [list, set, missing, text] = keys_on(run, [0, 0, 0, shard]);
        say(run, &format!("RPUSH {list} a; SADD {set} a; SET {text} a"));
        for (call, error) in [
            ("'RENAME', KEYS[3], KEYS[4]", "-ERR no such key"),
            ("'LMOVE', KEYS[1], KEYS[4], 'LEFT', 'LEFT'", "-WRONGTYPE"),
            ("'SMOVE', KEYS[2], KEYS[4], 'b'", "-WRONGTYPE"),
            ("'SUNIONSTORE', KEYS[3], KEYS[2], KEYS[4]", "-WRONGTYPE"),
            ("'INCR', KEYS[4]", "-ERR value is not an integer"),
        ] {
            for ending in ["return 1", "error('later')"] {
                let script =
                    format!("redis.call({call}) redis.call('PUBLISH', 'news', 1) {ending}");
                let mut caller = Caller::new();
                let reply =
                    caller.say(run, &format!(r#"EVAL "{script}" 4 {list} {set} {missing} {text}"#));
                assert!(
                    reply.starts_with(error) && caller.published.is_empty(),
                    "{script}: {reply}"
                );
            }
        }
    }
}

#[test]
fn a_script_lists_and_counts_the_keys_as_its_block_has_left_them() {
    let run = &mut cluster(3);
    let look = r#"EVAL "return {redis.call('DBSIZE'), redis.call('KEYS', '*'),
        redis.call('SCAN', 0)[2], redis.call('RANDOMKEY')}" 0"#;
    let reply = say(run, &format!("SET old 1; MULTI; FLUSHALL; SET new 1; {look}; EXEC"));
    assert_eq!(reply, "[OK OK [1 [new] [new] new]]");
    let reply = say(run, &format!("TXN id DEL new SET newer 1 {look} 0"));
    assert_eq!(reply, "[committed [[1 [newer] [newer] newer]]]");
}

#[test]
fn a_script_publishes_once_however_often_its_txn_is_compiled() {
    let (run, mut caller) = (&mut cluster(3), Caller::new());
    let txn = r#"TXN id EVAL "redis.call('PUBLISH', 'news', 1)" 0 0
        EVAL "return redis.call('INCR', 'a') + redis.call('INCR', 'b')" 0 0"#;
    assert_eq!(caller.say(run, txn), "[committed [nil 2]]");
    assert_eq!(caller.published.len(), 1);
}

#[test]
fn a_false_guard_before_a_script_that_moves_twice_is_final() {
    let run = &mut cluster(3);
    let [wallet, hand, deck, id] = keys_on(run, [0, 0, 1, 1]);
    let deal = "for _ = 1, 2 do redis.call('LMOVE', KEYS[1], KEYS[2], 'LEFT', 'RIGHT') end";
    let txn = format!(r#"TXN {id} IF {wallet} GE 30 EVAL "{deal}" 2 {deck} {hand} 0"#);
    assert_eq!(say(run, &format!("RPUSH {deck} a b c; {txn}")), "[aborted guard 1]");
}

#[test]
fn a_block_in_a_snapshot_gives_its_scripts_error() {
    let reply = say(&mut cluster(3), "SNAPSHOT BEGIN; MULTI; EVAL_RO error(77) 0; EXEC");
    assert!(reply.starts_with("-EXECABORT") && reply.contains("77 script"), "{reply}");
}

#[test]
fn a_resend_gets_its_first_reply_although_its_script_has_been_flushed() {
    let run = &mut cluster(3);
    let mut caller = Caller::new();
    let sha = caller.say(run, r#"SCRIPT LOAD "return 7""#);
    let txn = format!("EVALSHA {sha} 0 0");
    assert_eq!(
        caller.say(run, &format!("TXN id {txn}; SCRIPT FLUSH; TXN id {txn}")),
        "[committed [7]]"
    );
    assert!(caller.say(run, &format!("TXN id {txn} GET a")).starts_with("-IDREUSED"));
    assert!(caller.say(run, &format!("TXN other {txn}")).starts_with("-NOSCRIPT"));
    assert_eq!(caller.say(run, "PEEK other"), "nil");
}

#[test]
fn a_lone_script_publishes_only_what_it_read_in_the_transaction_that_ranks_its_message() {
    let (run, mut caller) = (&mut cluster(3), Caller::new());
    say(run, "SET price 1");
    let script =
        r#"EVAL "return redis.call('PUBLISH', 'news', redis.call('GET', KEYS[1]))" 1 price"#;
    let raise = |run: &mut Run, request: &Request| {
        if let Request::Publishing(..) = request {
            say(run, "SET price 2");
        }
    };
    assert_eq!(caller.say_amid(run, script, raise), "0");
    let [PubSubOp::Publish(_, message)] = &caller.published[..] else { panic!() };
    assert_eq!(&**message, b"2");
}
