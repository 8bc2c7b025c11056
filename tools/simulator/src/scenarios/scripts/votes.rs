//! A script's late writes come after its lender has voted. They neither fail that commit, nor change it, nor make
//! it larger than was measured.

use super::{
    loans::{borrow, eval},
    *,
};

/// Its limits are a server's.
fn roomy_cluster() -> Run {
    cluster_with(3, |setup| {
        let evaluator = Some(tallyport_redis::evaluate_script as _);
        setup.tuning.shard = tallyport_shard::Tuning { evaluator, ..Default::default() };
        setup.tuning.shard.max_request_memory = usize::MAX;
        setup.skew = std::time::Duration::ZERO;
    })
}

/// A hash that is too large to lend, so that a script which uses it runs on its shard.
fn anchor_key(run: &mut Run) -> String {
    let [key] = keys_on(run, [0]);
    say(run, &format!("HSET {key} {}", pairs(300)));
    key
}

fn pairs(count: usize) -> String {
    Vec::from_iter((0..count).map(|field| format!("{field} 1"))).join(" ")
}

#[test]
fn late_writes_are_not_refused_for_the_work_of_the_lenders_own_steps() {
    let (run, caller) = (&mut roomy_cluster(), &mut Caller::new());
    let (anchor, [scratch, seen]) = (anchor_key(run), keys_on(run, [1, 1]));
    let script =
        "redis.call('SADD', KEYS[2], ARGV[1]) return redis.call('HINCRBY', KEYS[1], 'n', 1)";
    for (round, times) in [1, 1, 33].into_iter().enumerate() {
        let edits = format!("SETRANGE {scratch} 1048575 x; DEL {scratch};").repeat(times);
        let call = eval(script, &[&anchor, &seen], &round.to_string());
        let (reply, has_borrowed) = borrow(caller, run, &format!("MULTI; {edits} {call}; EXEC"));
        assert!(
            reply.ends_with(&format!(" {}]", round + 1)) && (has_borrowed || round < 2),
            "{reply}"
        );
    }
    assert_eq!(say(run, &format!("SCARD {seen}")), "3");
}

#[test]
fn a_script_whose_late_writes_would_log_too_much_runs_in_its_session() {
    let (run, caller) = (&mut roomy_cluster(), &mut Caller::new());
    let script =
        "redis.call('RPUSH', KEYS[2], unpack(ARGV)) return redis.call('HINCRBY', KEYS[1], 'n', 1)";
    let (anchor, [tag]) = (anchor_key(run), keys_on(run, [1]));
    let tag = tag.find('}').map_or(format!("{{{tag}}}"), |end| tag[..=end].into());
    let borrowed = [(0, 1), (1, 1), (2, 400)].map(|(round, count)| {
        let list = format!("{tag}{round:k>4000}");
        let (_, has_borrowed) =
            borrow(caller, run, &eval(script, &[&anchor, &list], &"x ".repeat(count)));
        assert_eq!(say(run, &format!("LLEN {list}")), count.to_string());
        has_borrowed
    });
    assert_eq!(borrowed, [false, true, false]);
}

#[test]
fn late_deletions_do_not_change_what_the_lenders_own_steps_have_drawn() {
    let (run, caller) = (&mut roomy_cluster(), &mut Caller::new());
    let script = "for i = 2, #KEYS do redis.call('DEL', KEYS[i]) end return redis.call('HINCRBY', KEYS[1], 'n', 1)";
    let (anchor, [prizes]) = (anchor_key(run), keys_on(run, [1]));
    say(run, &format!("SADD {prizes} {}", pairs(1000)));
    for (round, large) in [1, 1, 56].into_iter().enumerate() {
        let (scores, [a, b, c, d]) = (keys_on(run, [1; 56]), keys_on(run, [1; 4]));
        let notes = [&a, &b, &c, &d].map(|key| (key, 250));
        for (key, fields) in scores[..large].iter().map(|key| (key, 1000)).chain(notes) {
            say(run, &format!("HSET {key} {}", pairs(fields)));
        }
        let call = eval(script, &[&anchor, &a, &b, &c, &d], "");
        let block =
            format!("MULTI; DEL {}; SPOP {prizes}; {call}; EXEC", scores[..large].join(" "));
        let (reply, has_borrowed) = borrow(caller, run, &block);
        assert!(has_borrowed || round < 2, "{reply}");
        let prize = reply.split(' ').nth(1).unwrap();
        assert_eq!(say(run, &format!("SISMEMBER {prizes} {prize}")), "0", "{reply}");
    }
}
