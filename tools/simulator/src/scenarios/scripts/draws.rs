//! Each command has one seed of its own.

use std::collections::BTreeSet;

use tallyport_model::step::Op;

use super::*;

#[test]
fn pipelined_scripts_draw_independently() {
    let (run, mut caller) = (&mut cluster(3), Caller::new());
    let [a, b] = keys_on(run, [0, 1]);
    let draw = format!(r#"EVAL "return math.random(1e9)" 2 {a} {b}"#);
    caller.say(run, &format!("{draw}; CLIENT UNORDERED ON"));
    caller.send(&vec![draw; 20].join(";"));
    assert_eq!(BTreeSet::from_iter(caller.finish(run, |_, _| {}).iter().map(show)).len(), 20);
}

#[test]
fn a_retry_draws_what_the_first_try_drew() {
    let run = &mut cluster(3);
    let [loot, counter, prize] = keys_on(run, [0, 1, 2]);
    let members = Vec::from_iter((0..100).map(|it| it.to_string())).join(" ");
    say(run, &format!("SADD {loot} {members}"));
    let script =
        "redis.call('SET', KEYS[3], math.random(1e9) .. redis.call('SRANDMEMBER', KEYS[1]))
        return redis.call('INCR', KEYS[2])";
    let (command, mut prizes) =
        (format!(r#"EVAL "{script}" 3 {loot} {counter} {prize}"#), Vec::new());
    let reply = Caller::new().say_amid(run, &command, |run, request| {
        if commits(request, &prize) {
            prizes.extend(
                steps_of(request).iter().filter(|it| matches!(it.op, Op::Set { .. })).cloned(),
            );
            if prizes.len() == 1 {
                say(run, &format!("INCR {counter}"));
            }
        }
    });
    assert_eq!((&*reply, prizes.len()), ("2", 2));
    assert_eq!(prizes[0], prizes[1]);
}
