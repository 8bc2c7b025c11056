//! `TIME` does not run backwards along the commits on a key.

use super::*;

const NOW_IN_MICROS: &str =
    "local time = redis.call('TIME') local now = time[1] * 1000000 + time[2]";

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
        let command =
            format!(r#"EVAL "{NOW_IN_MICROS} return redis.call('INCR', '{{a}}' .. now)" {keys}"#);
        assert_eq!(say(run, &command), "1");
    }
}
