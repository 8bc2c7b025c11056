//! A script within the limits ends on an idle cluster, and every ending frees what it held.

use tallyport_model::step::Op;

use super::*;

/// The reply, and how many requests it took.
fn count_requests(run: &mut Run, command: &str) -> (String, usize) {
    let mut count = 0;
    (Caller::new().say_amid(run, command, |_, _| count += 1), count)
}

#[test]
fn a_script_that_looks_at_many_keys_reads_them_in_a_few_requests() {
    let run = &mut cluster(3);
    say(run, &format!("MSET {}", String::from_iter((1..=900).map(|it| format!("k{it} {it} ")))));
    let script =
        "local sum = 0 for i = 1, 900 do sum = sum + redis.call('GET', 'k' .. i) end return sum";
    let (reply, requests) = count_requests(run, &format!(r#"EVAL "{script}" 0"#));
    assert!(reply == "405450" && requests < 40, "{reply} after {requests} requests");
}

#[test]
fn nothing_that_a_script_does_after_a_wrong_guess_counts() {
    let run = &mut cluster(3);
    say(run, &format!("MSET {}", String::from_iter((1..=20).map(|it| format!("{{a}}{it} 1 ")))));
    let script = "for i = 1, 30 do if not redis.call('GET', '{a}' .. i) then return i end end";
    for keys in ["1 {a}", "0"] {
        for wrong in ["redis.call('SET', '{a}wrong', 1)", "error('wrong')", "while true do end"] {
            assert_eq!(say(run, &format!(r#"EVAL "{script} {wrong}" {keys}"#)), "21");
        }
    }
    assert_eq!(say(run, "EXISTS {a}wrong"), "0");
}

#[test]
fn a_wrong_guess_that_would_read_too_much_fails_no_script() {
    let run = &mut cluster(3);
    say(run, "SETRANGE {a}large 1000000 x; SET {a}21 1");
    let script = "for i = 1, 21 do if redis.call('GET', '{a}' .. i) then return i end end
        for _ = 1, 26 do local _ = redis.call('MGET', '{a}large', '{a}large') end";
    assert_eq!(say(run, &format!(r#"EVAL "{script}" 0"#)), "21");
}

#[test]
fn a_chain_of_reads_that_could_never_end_in_time_gets_an_error_that_names_the_limit() {
    let run = &mut cluster(3);
    say(
        run,
        &format!("MSET {}", String::from_iter((0..900).map(|it| format!("{it} {} ", it + 1)))),
    );
    let chain =
        r#"EVAL "local at = 0 for _ = 1, ARGV[1] do at = redis.call('GET', at) end return at" 0 1"#;
    let reply = say(run, &format!("TXN id {chain} 900"));
    // The ID is unused and another copy may commit, so the error must not pass for final.
    assert!(reply.starts_with("-OVERLOADED script waited for too many replies"), "{reply}");
    assert!(reply.contains("about 150 commands"), "{reply}");
    assert_eq!(say(run, &format!("TXN id {chain} 150")), "[committed [150]]");
}

#[test]
fn a_script_that_does_much_work_may_follow_a_short_chain() {
    let run = &mut cluster(3);
    say(run, &format!("MSET {}", String::from_iter((0..20).map(|it| format!("{it} {} ", it + 1)))));
    let script = "for _ = 1, 25000 do local _ = 1 + #ARGV end
        local at = 0 for _ = 1, 20 do at = redis.call('GET', at) end return at";
    assert_eq!(say(run, &format!(r#"EVAL "{script}" 0"#)), "20");
}

#[test]
fn a_wrong_guess_reads_no_shard_that_the_script_does_not_need() {
    let run = &mut cluster(3);
    let [near, seller, far] = keys_on(run, [0, 1, 2]);
    say(run, &format!("HSET {seller} fee 3"));
    let script = "for _ = 1, 20 do redis.call('INCR', KEYS[1]) end
        return redis.call('HGET', KEYS[2], 'fee') or redis.call('GET', ARGV[1])";
    let command = format!(r#"EVAL "{script}" 2 {near} {seller} {far}"#);
    let reply = Caller::new().say_amid(run, &command, |_, request| assert!(!names(request, &far)));
    assert_eq!(reply, "3");
}

#[test]
fn a_txn_that_fails_its_guard_gives_up_its_reservations() {
    let run = &mut cluster(3);
    let [wallet, stock] = keys_on(run, [0, 1]);
    say(run, &format!("SET {wallet} 1"));
    let txn = format!(
        r#"TXN id EVAL "return redis.call('DECR', ARGV[1])" 0 1 {stock} IF {wallet} EXISTS"#
    );
    let (mut meddling, mut last) =
        (vec![format!("DEL {wallet}"), format!("INCR {stock}")], Vec::new());
    let reply = Caller::new().say_amid(run, &txn, |run, request| {
        if let Some(command) = meddling.pop_if(|_| commits(request, &stock)) {
            say(run, &command);
        }
        last = steps_of(request).to_vec();
    });
    assert_eq!(reply, "[aborted guard 2]");
    assert!(matches!(&last[..], [Step { op: Op::Reserve(it), .. }] if it.lease_millis == 0));
}

fn reserved_by(request: &Request) -> Vec<String> {
    let places = steps_of(request).into_iter().filter(|step| matches!(step.op, Op::Reserve(_)));
    places.map(|step| String::from_utf8_lossy(&step.key).into()).collect()
}

#[test]
fn a_script_that_writes_reserves_what_first_throws_it_back() {
    let run = &mut cluster(3);
    for (call, expected) in [("DEL", &["best"][..]), ("EXISTS", &[])] {
        say(run, "MSET best lot1 lot1 ann lot2 bob ann 1 bob 2");
        let script = format!(
            "local lot = redis.call('GET', 'best') local seller = redis.call('GET', lot)
            redis.call('{call}', lot) return redis.call('GET', seller)"
        );
        let mut reserved = Vec::new();
        let reply =
            Caller::new().say_amid(run, &format!(r#"EVAL "{script}" 0"#), |run, request| {
                if reads(request, "ann") {
                    say(run, "SET best lot2; DEL lot1");
                } else if reads(request, "lot2") {
                    reserved.push(reserved_by(request));
                }
            });
        assert_eq!(reply, "2");
        reserved.dedup();
        assert_eq!(reserved, [expected]);
    }
}

#[test]
fn a_listing_that_a_new_key_has_outdated_is_reserved_on_every_shard() {
    let run = &mut cluster(3);
    let (mut meddling, mut reserved) = (vec!["SET later 1", "SET session 1"], 0);
    let script = r#"EVAL "return redis.call('SET', 'total', #redis.call('KEYS', 'offer*'))" 0"#;
    let reply = Caller::new().say_amid(run, script, |run, request| {
        // The second key follows the second scan, so only a few shards are seen to change.
        let is_reread = meddling.len() == 1 && matches!(request, Request::Read(_));
        if let Some(command) = meddling.pop_if(|_| is_reread || commits(request, "total")) {
            say(run, command);
        }
        reserved = reserved_by(request).len();
    });
    assert_eq!((&*reply, reserved), ("OK", SHARDS.into()));
}

#[test]
fn more_scripts_than_a_thread_keeps_get_an_error_that_names_the_limit_and_leaves_the_id_unused() {
    let (run, mut caller) = (&mut cluster(3), Caller::new());
    let padding = "function ".repeat(1000);
    let clauses = Vec::from_iter((0..32).map(|number| {
        let sha = caller.say(run, &format!(r#"SCRIPT LOAD "return {number} --{padding}""#));
        format!("EVALSHA {sha} 1 k 0")
    }));
    let reply = caller.say(run, &format!("TXN id {}", clauses.join(" ")));
    assert!(reply.starts_with("-ERR scripts too large: the limit is 8 MiB"), "{reply}");
    let reply = caller.say(run, &format!("TXN id {}", clauses[1..].join(" ")));
    assert!(reply.starts_with("[committed"), "{reply}");
}

#[test]
fn a_blind_call_whose_failure_goes_and_comes_back_is_told_with_its_line() {
    let run = &mut cluster(3);
    let [counter, other] = keys_on(run, [0, 1]);
    let script = "redis.call('INCR', KEYS[2]) redis.call('INCR', KEYS[1])";
    let mut tries = 0;
    let command = format!(r#"EVAL "{script}" 2 {counter} {other}"#);
    let reply = Caller::new().say_amid(run, &command, |run, request| {
        if commits(request, &counter) {
            tries += 1;
            say(run, &format!("SET {counter} word"));
        } else if tries == 1 && reads(request, &counter) {
            say(run, &format!("SET {counter} 0"));
        }
    });
    assert!(reply.ends_with("on @user_script:1.") && tries == 2, "{reply} after {tries} tries");
    assert_eq!(say(run, &format!("EXISTS {other}")), "0");
}
