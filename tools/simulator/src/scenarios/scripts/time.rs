//! `TIME` does not run backwards along the commits on a key.

use super::*;

const NOW_IN_MICROS: &str =
    "local time = redis.call('TIME') local now = time[1] * 1000000 + time[2]";

/// A leader leaves `TIME` to the session until it has read the other clocks.
fn cluster(nodes: usize) -> Run {
    let mut run = super::cluster(nodes);
    run.pass(crate::rng::seconds(3)).unwrap();
    run
}

fn stamp(keys: &str) -> String {
    format!(r#"EVAL "{NOW_IN_MICROS} redis.call('RPUSH', KEYS[1], now)" {keys}"#)
}

/// Stamps the list once at its leader, just before the first request that is chosen.
fn overtake(list: &str, is_chosen: fn(&Request, &str) -> bool) -> impl FnMut(&mut Run, &Request) {
    let mut is_done = false;
    move |run, request| {
        if is_chosen(request, list) && !std::mem::replace(&mut is_done, true) {
            say(run, &stamp(&format!("1 {list}")));
        }
    }
}

fn numbers(reply: &str) -> Vec<i64> {
    reply.split(['[', ']', ' ']).filter_map(|word| word.parse().ok()).collect()
}

#[test]
fn a_script_that_is_overtaken_is_told_a_later_time() {
    let run = &mut cluster(3);
    for (shard, is_queued) in [(0, true), (1, false), (1, true)] {
        let ([list, other], mut caller) = (keys_on(run, [0, shard]), Caller::new());
        if is_queued {
            caller.say(run, &stamp(&format!("1 {other}")));
        }
        caller.say_amid(run, &stamp(&format!("2 {list} {other}")), overtake(&list, commits));
        let times = numbers(&say(run, &format!("LRANGE {list} 0 -1")));
        assert!(times.len() == 2 && times.is_sorted(), "{times:?}");
    }
}

#[test]
fn a_block_that_is_overtaken_is_told_a_later_time() {
    let run = &mut cluster(3);
    let block = "MULTI; TIME; RPOP list; EXEC";
    let reply = numbers(&Caller::new().say_amid(run, block, overtake("list", commits)));
    assert!(reply[0] * 1_000_000 + reply[1] >= reply[2], "{reply:?}");
}

/// For each command, a caller and the request that has its script.
fn gather(run: &mut Run, commands: impl Iterator<Item = String>) -> Vec<(Caller, CallId, Request)> {
    let mut prepared = Vec::new();
    for command in commands {
        let mut caller = Caller::new();
        caller.send(&command);
        let (mut id, mut request) = caller.next_request(run).unwrap();
        // A session first stores a script that is new to it.
        while steps_of(&request).iter().all(|step| step.script().is_none()) {
            let answer = caller.answer(run, request);
            caller.session.respond(id, Response::Answer(answer));
            (id, request) = caller.next_request(run).unwrap();
        }
        prepared.push((caller, id, request));
    }
    prepared
}

/// Starts the requests a moment apart. Returns the numbers in each reply, and how many further requests were made.
fn rush(run: &mut Run, crowd: Vec<(Caller, CallId, Request)>) -> (Vec<Vec<i64>>, usize) {
    let mut started = Vec::new();
    for (caller, id, request) in crowd {
        started.push((caller, id, run.cluster.request_for(0, 0, request, Vec::new())));
        run.pass(std::time::Duration::from_micros(200)).unwrap();
    }
    let mut further = 0;
    let finish = |(mut caller, id, call): (Caller, _, _)| {
        run.await_answer(call).unwrap();
        let answer = run.cluster.history.answer_for_session(call).unwrap();
        caller.session.respond(id, Response::Answer(answer));
        let replies = caller.finish(run, |_, _| further += 1);
        numbers(&show(replies.last().unwrap()))
    };
    (started.into_iter().map(finish).collect(), further)
}

/// Each reply begins with the two parts of a time, and ends with a serial number.
fn expect_times_in_order(mut replies: Vec<Vec<i64>>) {
    replies.sort_by_key(|reply| reply[reply.len() - 1]);
    for (pair, serial) in replies.windows(2).zip(1..) {
        assert!(pair[0].last() == Some(&serial) && pair[0][..2] <= pair[1][..2], "{pair:?}");
    }
}

#[test]
fn blocks_on_a_busy_key_are_told_the_time_in_order_with_one_request_each() {
    let run = &mut cluster(3);
    for shard in [0, 1] {
        let [visits] = keys_on(run, [0]);
        let own = Vec::from_iter((0..300).flat_map(|_| keys_on(run, [shard])));
        let blocks = own.iter().map(|key| format!("MULTI; TIME; SET {key} 1; INCR {visits}; EXEC"));
        let crowd = gather(run, blocks);
        let (replies, further) = rush(run, crowd);
        assert_eq!(further, 0);
        expect_times_in_order(replies);
    }
}

#[test]
fn a_block_is_told_the_time_by_its_session_if_it_sets_a_lifetime_or_shares_members_across_shards() {
    let run = &mut cluster(3);
    let [near, far] = keys_on(run, [0, 1]);
    for (commands, is_at_anchor) in [
        (format!("ZADD {near} 1 ann"), true),
        (format!("ZADD {near} 1 ann; SET {far} 1"), false),
        (format!("HSET {far}h ann 1; SET {near}s 1"), false),
        (format!("SET {far} 1 PX 5000"), false),
    ] {
        let mut has_script = false;
        Caller::new().say_amid(run, &format!("MULTI; TIME; {commands}; EXEC"), |_, request| {
            has_script |= steps_of(request).iter().any(|step| step.script().is_some());
        });
        assert_eq!(has_script, is_at_anchor, "{commands}");
    }
}

/// The callers have no key in common on their anchor, and half of them wait there for a key to be loaded.
#[test]
fn scripts_that_share_a_delegated_counter_are_told_the_time_in_its_order() {
    let run = &mut cluster(3);
    let [serial] = keys_on(run, [0]);
    let (hot, mut transactions) = (keys_on(run, [1, 1]), Vec::new());
    for n in 0..600 {
        let [id, cold] = keys_on(run, [1, 1]);
        let look = if n % 2 == 0 { "redis.call('GET', ARGV[1])" } else { "" };
        let script = format!(r#""{look} return redis.call('TIME')" 1 {id} 1 {cold}"#);
        let hot = &hot[n % 2];
        transactions
            .push(format!("TXN {id} EVAL {script} SET {hot} 1 ADD {serial} 1 GET {serial}"));
    }
    let crowd = gather(run, transactions.into_iter());
    // The hotter shard is locked last, and so is the anchor.
    for n in 0..3000 {
        let steps = [crate::steps::set(&hot[n % 2].as_str().into(), None, 0.into())].into();
        run.cluster.request(0, Request::Write { steps, idempotency_key: None });
        run.pass(std::time::Duration::from_micros(100)).unwrap();
    }
    let (replies, further) = rush(run, crowd);
    assert!(further < 100, "{further} requests of sessions");
    expect_times_in_order(replies);
}

/// Each script waits for a read of its own, and one needs a long run.
#[test]
fn the_scripts_of_a_txn_or_a_block_wait_for_time_only_if_they_are_long_themselves() {
    let run = &mut cluster(3);
    for is_txn in [true, false] {
        let call = |n| {
            let (turns, (count, end)) =
                (if n == 5 { 20_000 } else { 0 }, if is_txn { (" 0", "") } else { ("", ";") });
            let body = "redis.call('SET', KEYS[1], time[2]) return redis.call('GET', KEYS[1]) - time[2] + 1";
            format!(
                r#"EVAL "{NOW_IN_MICROS} for _ = 1, {turns} do end {body}" 1 key{n}{count}{end} "#
            )
        };
        let calls = String::from_iter((0..100).map(call));
        let command =
            if is_txn { format!("TXN id {calls}") } else { format!("MULTI; {calls} EXEC") };
        let mut waits = 0;
        let reply = Caller::new().say_amid(run, &command, |_, request| {
            waits += usize::from(matches!(request, Request::ScriptTime { work: 1.. }));
        });
        assert!(numbers(&reply) == [1; 100] && waits <= 10, "{waits} waits: {reply}");
    }
}

#[test]
fn a_txn_of_scripts_that_is_overtaken_is_told_a_later_time() {
    let run = &mut cluster(3);
    let [list, other, last] = keys_on(run, [0, 1, 2]);
    let read = format!(r#"EVAL "return redis.call('GET', KEYS[1])" 1 {last} 0"#);
    let command = format!("TXN id {} {read}", stamp(&format!("2 {list} {other} 0")));
    Caller::new().say_amid(run, &command, overtake(&list, commits));
    let times = numbers(&say(run, &format!("LRANGE {list} 0 -1")));
    assert!(times.len() == 2 && times.is_sorted(), "{times:?}");
}

/// Each of these scripts runs in the session, and waits for a read of its own.
#[test]
fn short_scripts_of_one_block_are_not_paced_but_share_the_limit_on_work() {
    let run = &mut cluster(3);
    for (scripts, turns, is_within_limit) in [(40, 1000, true), (80, 1000, false)] {
        let call = |n| {
            let count = "return 1 + (redis.call('GET', KEYS[1]) or 0)";
            format!(r#"EVAL "redis.call('TIME') for _ = 1, {turns} do end {count}" 1 key{n}; "#)
        };
        let block = format!("MULTI; {}INCR n; EXEC", String::from_iter((0..scripts).map(call)));
        let mut waits = 0;
        let reply = Caller::new().say_amid(run, &block, |_, request| {
            waits += usize::from(matches!(request, Request::ScriptTime { work: 1.. }));
        });
        match is_within_limit {
            true => assert_eq!((numbers(&reply), waits), (vec![1; scripts + 1], 0), "{reply}"),
            false => assert!(reply.starts_with("-EXECABORT") && reply.contains("work"), "{reply}"),
        }
    }
}

#[test]
fn a_script_that_writes_nothing_sees_no_time_later_than_its_own() {
    let run = &mut cluster(3);
    for ending in ["return 'early'", "error('early')"] {
        let [list, other] = keys_on(run, [0, 1]);
        let script = format!(
            "{NOW_IN_MICROS} if now < 0 + redis.call('LINDEX', KEYS[1], -1) then {ending} end"
        );
        let command = format!(r#"EVAL_RO "{script}" 2 {list} {other}"#);
        assert_eq!(Caller::new().say_amid(run, &command, overtake(&list, reads)), "nil");
    }
}

#[test]
fn a_script_that_names_a_key_by_the_time_ends() {
    let run = &mut cluster(3);
    for keys in ["1 {a}", "0"] {
        let command = format!(
            r#"EVAL "{NOW_IN_MICROS} return redis.call('INCR', '{{a}}' .. string.format('%d', now))" {keys}"#
        );
        assert_eq!(say(run, &command), "1");
    }
}

#[test]
fn a_script_that_writes_nothing_sees_every_commit_before_its_time() {
    let run = &mut cluster(3);
    let ([list, other], mut reads_so_far) = (keys_on(run, [0, 1]), 0);
    let command =
        format!(r#"EVAL "{NOW_IN_MICROS} return redis.call('LLEN', KEYS[1])" 2 {list} {other}"#);
    let reply = Caller::new().say_amid(run, &command, |run, request| {
        reads_so_far += usize::from(reads(request, &list));
        if reads(request, &list) && reads_so_far == 2 {
            say(run, &format!("RPUSH {list} a"));
        }
    });
    assert_eq!(reply, "1");
}

#[test]
fn scripts_that_stamp_different_fields_do_not_conflict() {
    let run = &mut cluster(3);
    for write in ["'HSET', 'h', ARGV[1], now", "'ZADD', 'z', now, ARGV[1]"] {
        let (command, mut tries) = (format!(r#"EVAL "{NOW_IN_MICROS} redis.call({write})" 0"#), 0);
        Caller::new().say_amid(run, &format!("{command} ann"), |run, request| {
            if commits(request, "h") || commits(request, "z") {
                tries += 1;
                assert_eq!(tries, 1);
                say(run, &format!("{command} bob"));
            }
        });
        assert_eq!(tries, 1);
    }
}

#[test]
fn a_lifetime_counts_from_the_time_that_its_script_is_told() {
    let script = "redis.call('SET', KEYS[1], 1, 'PX', 1000)
        return redis.call('PEXPIRETIME', KEYS[1]) - math.floor(now / 1000)";
    let command = format!(r#"EVAL "{NOW_IN_MICROS} {script}" 1 lock"#);
    let delay = |run: &mut Run, request: &Request| {
        assert!(!reads(request, "lock"), "its leader did not run it");
        run.pass(crate::rng::millis(100)).unwrap();
    };
    assert_eq!(Caller::new().say_amid(&mut cluster(3), &command, delay), "1000");
}

#[test]
fn a_leader_tells_the_time_unless_another_shard_has_a_script() {
    let run = &mut cluster(3);
    let [list, fees] = keys_on(run, [0, 1]);
    for (clause, is_ordered) in [
        (String::new(), false),
        (format!("ADD {fees} 1"), false),
        (format!(r#"EVAL "return 1" 1 {fees} 0"#), true),
    ] {
        assert_eq!(is_stamped_in_session(run, &list, &clause), is_ordered, "{clause}");
    }
}

/// Whether a script that stamps the list leaves its leader, in a transaction with this other clause.
fn is_stamped_in_session(run: &mut Run, list: &str, clause: &str) -> bool {
    let ([id], mut has_read) = (keys_on(run, [2]), false);
    let txn = format!("TXN {id} {} {clause}", stamp(&format!("1 {list} 0")));
    let reply = Caller::new().say_amid(run, &txn, |_, request| has_read |= reads(request, list));
    assert!(reply.starts_with("[committed"), "{reply}");
    has_read
}

#[test]
fn a_timed_script_stays_at_its_leader_beside_a_read_of_another_shard() {
    let run = &mut cluster(3);
    let [list, fees] = keys_on(run, [0, 1]);
    assert!(!is_stamped_in_session(run, &list, &format!("GET {fees}")), "it runs in its session");
}

/// The hot key's shard is then the anchor, and locks that key only after the script has run.
#[test]
fn a_participant_tells_no_time_beside_a_write_of_a_field() {
    let run = &mut cluster(3);
    let [list, hash] = keys_on(run, [0, 1]);
    assert!(!is_stamped_in_session(run, &list, &format!("HSET {hash} holder ann")));
    for (clause, is_ordered) in
        [("HADD {} sold 1", false), ("HSET {} holder bob", true), ("HGET {} holder", true)]
    {
        (0..200).for_each(|_| _ = say(run, &format!("HSET {hash} holder ann")));
        let clause = clause.replace("{}", &hash);
        assert_eq!(is_stamped_in_session(run, &list, &clause), is_ordered, "{clause}");
    }
}

#[test]
fn a_script_that_waits_for_a_lent_key_is_told_a_later_time_than_the_borrower() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let leader = |run: &Run, shard| run.cluster.leaders()[&GroupId(shard)].0;
    let home = (1..SHARDS).find(|&shard| leader(run, shard) != 0).unwrap();
    let [one, two, list] = keys_on(run, [home, home, 0]);
    let calls =
        "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) redis.call('RPUSH', KEYS[3], now)";
    let borrower = format!(r#"EVAL "{NOW_IN_MICROS} {calls}" 3 {one} {two} {list}"#);
    caller.say(run, &borrower);
    run.cluster.network.blocked = vec![(leader(run, home), crate::network::Kind::Decide)];
    let calls = [(caller, borrower), (&mut Caller::new(), stamp(&format!("1 {list}")))].map(
        |(caller, command)| {
            caller.send(&command);
            // The first request of a new script stores it.
            let request = loop {
                match caller.next_request(run).unwrap() {
                    (_, request) if commits(&request, &list) => break request,
                    (id, request) => {
                        let answer = caller.answer(run, request);
                        caller.session.respond(id, Response::Answer(answer));
                    }
                }
            };
            let call = run.cluster.request_for(0, 0, request, Vec::new());
            run.pass(crate::rng::millis(30)).unwrap();
            call
        },
    );
    run.cluster.network.blocked.clear();
    calls.into_iter().for_each(|call| _ = run.await_answer(call).unwrap());
    let times = numbers(&say(run, &format!("LRANGE {list} 0 -1")));
    assert!(times.len() == 3 && times.is_sorted(), "{times:?}");
}

#[test]
fn a_script_that_is_overtaken_on_a_field_that_it_never_reads_is_told_a_later_time() {
    let run = &mut cluster(3);
    let long = "string.rep('0', 5000) .. string.format('%d', now)";
    for (key, write, read) in [
        ("h", "'HSET', 'h', 'seen', now", "HGET h seen"),
        ("z", "'ZADD', 'z', now, 'seen'", "ZSCORE z seen"),
        ("long", &format!("'HSET', 'long', 'seen', {long}"), "HGET long seen"),
    ] {
        let command = format!(r#"EVAL "{NOW_IN_MICROS} redis.call({write})" 0"#);
        // The field is missing, and then it is there.
        for _ in 0..2 {
            let mut times = Vec::new();
            Caller::new().say_amid(run, &command, |run, request| {
                if commits(request, key) && times.is_empty() {
                    run.pass(crate::rng::millis(5)).unwrap();
                    say(run, &command);
                    times.extend(numbers(&say(run, read)));
                }
            });
            times.extend(numbers(&say(run, read)));
            assert!(times[0] <= times[1], "the time ran back in {key}: {times:?}");
        }
    }
}

/// Runs a script that writes `k` unseen, and `others` just before it commits. Returns how often it tried.
fn tries_when_overtaken(run: &mut Run, script: &str, others: &[&str]) -> usize {
    let [key] = keys_on(run, [0]);
    let eval = |script: &str| {
        let script = script.replace("'k'", &format!("'{key}'"));
        format!(r#"EVAL "{NOW_IN_MICROS} {script}" 0"#)
    };
    let mut tries = 0;
    let reply = Caller::new().say_amid(run, &eval(script), |run, request| {
        tries += usize::from(commits(request, &key));
        if commits(request, &key) && tries == 1 {
            others.iter().for_each(|other| assert_eq!(say(run, &eval(other)), "nil"));
        }
    });
    assert_eq!(reply, "nil");
    tries
}

#[test]
fn a_script_runs_again_if_it_would_write_over_a_later_time_however_it_writes() {
    let run = &mut cluster(3);
    let [post, add] =
        ["redis.call('HSET', 'k', 'due', now)", "redis.call('ZADD', 'k', now, 'due')"];
    let replace =
        |removal: &str| format!("redis.call({removal}) redis.call('ZADD', 'k', now, now)");
    for (script, then) in [
        (post, "redis.call('HDEL', 'k', 'due')"),
        (post, "redis.call('DEL', 'k')"),
        (add, "redis.call('ZPOPMIN', 'k')"),
        ("redis.call('ZADD', 'k', 'GT', -now, 'due')", ""),
        ("redis.call('ZADD', 'k', 'NX', now, 'due')", ""),
        ("redis.call('HSETNX', 'k', 'due', now)", ""),
        ("redis.call('ZREM', 'k', 'due') redis.call('ZINCRBY', 'k', now, 'due')", ""),
        (&replace("'EXPIRE', 'k', 0"), ""),
        (&replace("'ZREMRANGEBYSCORE', 'k', 0, 'inf'"), ""),
    ] {
        assert_eq!(tries_when_overtaken(run, script, &[script, then]), 2, "{script} {then}");
    }
}

#[test]
fn a_script_runs_again_if_its_lifetime_would_delete_a_later_string() {
    let run = &mut cluster(3);
    let renew = "redis.call('SET', 'k', now)";
    for (seconds, tries) in [(0, 2), (100, 1)] {
        let script = format!("redis.call('EXPIRE', 'k', {seconds})");
        assert_eq!(tries_when_overtaken(run, &script, &[renew]), tries, "{script}");
    }
}

#[test]
fn a_script_is_not_held_up_by_later_times_that_it_leaves_alone() {
    let run = &mut cluster(3);
    for script in [
        "redis.call('ZADD', 'k', 'GT', now, 'latest')",
        "redis.call('ZREMRANGEBYSCORE', 'k', 0, 9) redis.call('ZADD', 'k', now, now)",
        "redis.call('ZINCRBY', 'k', 1, 'guild') redis.call('ZADD', 'k', now, now)",
        "redis.call('HINCRBY', 'k', 'count', 1) redis.call('HSET', 'k', now, 1, 'state', 'open')",
    ] {
        assert_eq!(tries_when_overtaken(run, script, &[script]), 1, "{script}");
    }
}

#[test]
fn a_script_runs_again_if_its_leader_has_forgotten_who_overtook_it() {
    let run = &mut cluster(3);
    let (command, mut tries) =
        (format!(r#"EVAL "{NOW_IN_MICROS} redis.call('HSET', 'h', 'due', now)" 0"#), 0);
    Caller::new().say_amid(run, &command, |run, request| {
        tries += usize::from(commits(request, "h"));
        if commits(request, "h") && tries == 1 {
            say(run, &command);
            say(run, "HDEL h due");
            run.pass(crate::rng::millis(1300)).unwrap();
        }
    });
    assert_eq!(tries, 2);
}

/// The list's leader and the session take turns, while one machine's clock is off by so many milliseconds.
#[test]
fn the_time_does_not_run_back_between_nodes_whose_clocks_differ() {
    for (machine, error) in (0..3).flat_map(|it| [3, 80, 400, 60_000].map(|error| (it, error))) {
        let run = &mut cluster(3);
        run.cluster.setup.skew = crate::rng::seconds(100);
        let process = run.cluster.machines[machine].process.as_mut().unwrap();
        process.wall_error = crate::rng::millis(error);
        run.pass(crate::rng::seconds(3)).unwrap();
        for shard in 0..3 {
            let [list, other] = keys_on(run, [shard, shard + 1]);
            for _ in 0..3 {
                say(run, &stamp(&format!("1 {list}")));
                say(run, &stamp(&format!("2 {list} {other}")));
            }
            let times = numbers(&say(run, &format!("LRANGE {list} 0 -1")));
            let is_rising = times.len() == 6 && times.is_sorted_by(|a, b| a < b);
            assert!(is_rising, "the time ran back with m{machine} {error} ms fast: {times:?}");
        }
    }
}

/// A third clock could side with either, and the time that was last told does not outlive a restart.
#[test]
fn the_time_is_not_told_while_the_only_two_clocks_differ() {
    for (error, is_told) in [(0, true), (200, true), (1500, false)] {
        let run = &mut cluster(3);
        run.cluster.setup.skew = crate::rng::seconds(100);
        run.cluster.machines[1].process.as_mut().unwrap().wall_error = crate::rng::millis(error);
        run.cluster.crash(2);
        run.pass(crate::rng::seconds(8)).unwrap();
        let [list, other] = keys_on(run, [0, 1]);
        let (alone, across) = (stamp(&format!("1 {list}")), stamp(&format!("2 {list} {other}")));
        for command in [&alone, &across, "MULTI; TIME; INCR n; EXEC"] {
            let reply = say(run, command);
            assert_eq!(!reply.contains("UNAVAILABLE"), is_told, "{error} ms: {command}: {reply}");
        }
        assert_eq!(say(run, r#"EVAL "return redis.call('SADD', 's', 1)" 1 s"#), "1");
    }
}
