//! Scripts that only read do not wait for the intents of a dead coordinator.

use super::*;
use crate::rng::millis;

#[test]
fn scripts_that_only_read_pass_an_orphaned_intent() {
    let run = &mut cluster(5);
    let leaders = run.cluster.leaders();
    let led_by = |machine| (0..SHARDS).filter(|&it| leaders[&GroupId(it)].0 == machine).count();
    let victim = (1..5).min_by_key(|&machine| led_by(machine)).unwrap();
    let shards = Vec::from_iter((0..SHARDS).filter(|&it| leaders[&GroupId(it)].0 != victim));
    let ([a, b], mut caller) = (keys_on(run, [shards[0], shards[1]]), Caller::new());
    let add = |key: &str| {
        let op = tallyport_model::step::Op::Add { field: None, amount: 1 };
        Step { key: key.into(), op, position: 1, answered: false }
    };
    let write = Request::Write { steps: [add(&a), add(&b)].into(), idempotency_key: None };
    let get = r#""return redis.call('GET', KEYS[1])""#;
    caller.say(run, &format!("SCRIPT LOAD {get}"));

    let first = run.cluster.request_of(victim, 0, write.clone());
    run.await_answer(first).unwrap();
    run.pass(millis(50)).unwrap();
    run.cluster.network.cuts.extend((0..5).map(|from| (from, victim)));
    run.cluster.request_of(victim, 0, write);
    run.pass(millis(50)).unwrap();
    run.cluster.crash(victim);

    for key in [&a, &b] {
        assert_eq!(caller.say(run, &format!("EVAL_RO {get} 1 {key}")), "1");
        assert_eq!(caller.say(run, &format!("EVAL {get} 1 {key}")), "1");
        assert_eq!(
            caller.say(run, &format!("MULTI; EVAL_RO {get} 1 {key}; GET {key}; EXEC")),
            "[1 1]"
        );
    }
    assert!(run.cluster.leaders().values().any(|(_, leading)| leading.open_intents > 0));
}
