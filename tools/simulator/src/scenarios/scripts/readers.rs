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

/// The script has written before, so its calls borrow. The orphan is on its lender or on its anchor, and the
/// last call there makes too many reads to be handed back for that alone.
#[test]
fn a_script_that_borrows_and_only_reads_passes_an_orphaned_intent() {
    for (is_on_lender, reads) in [(true, 1), (false, 1), (false, 100)] {
        let (run, caller) = (&mut cluster(5), &mut Caller::new());
        let leaders = run.cluster.leaders();
        let led_by = |machine| (0..SHARDS).filter(|&it| leaders[&GroupId(it)].0 == machine).count();
        let victim = (1..5).min_by_key(|&machine| led_by(machine)).unwrap();
        let shards = Vec::from_iter((0..SHARDS).filter(|&it| leaders[&GroupId(it)].0 != victim));
        let [one, two, lent, far] = keys_on(run, [0, 0, 1, 2].map(|it| shards[it]));
        let script = "if ARGV[1] == '0' then for _, key in KEYS do redis.call('INCR', key) end end
            for _ = 1, tonumber(ARGV[1]) do redis.call('GET', KEYS[1]) end
            return redis.call('MGET', unpack(KEYS))";
        let call = |reads: u32| format!(r#"EVAL "{script}" 3 {one} {two} {lent} {reads}"#);
        assert_eq!(caller.say(run, &call(0)), "[1 1 1]");

        let held = if is_on_lender { &lent } else { &one };
        let set = |key: &str, value: &str| crate::steps::set(&key.into(), None, value.into());
        let write = |value| Request::Write {
            steps: [set(held, value), set(&far, &"x".repeat(500))].into(),
            idempotency_key: None,
        };
        let first = run.cluster.request_of(victim, 0, write("1"));
        run.await_answer(first).unwrap();
        run.pass(millis(50)).unwrap();
        run.cluster.network.cuts.extend((0..5).map(|from| (from, victim)));
        run.cluster.request_of(victim, 0, write("2"));
        run.pass(millis(20)).unwrap();
        run.cluster.crash(victim);

        // The first call waits until the intent has stood for a while, and the second does not.
        for _ in 0..2 {
            let mut has_offered = false;
            let reply = caller.say_amid(run, &call(reads), |_, request| {
                has_offered |= steps_of(request).iter().any(|step| step.loan().is_some());
            });
            assert_eq!((&*reply, has_offered), ("[1 1 1]", true));
        }
        let shard = GroupId(shards[usize::from(is_on_lender)]);
        assert_eq!(run.cluster.leaders()[&shard].1.open_intents, 1);
    }
}
