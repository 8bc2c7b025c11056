//! Scripts across shards that run at their anchor, on keys that the other shards lend.

use tallyport_model::{quorum_recovery::PartState, step::Use};

use super::*;
use crate::{
    network::{Kind, Storm},
    rng::{millis, seconds},
    scenarios::recoveries::{Command, lose},
};

const PAY: &str = "local price = redis.call('INCR', KEYS[1]) redis.call('GET', KEYS[2])
    return redis.call('INCRBY', KEYS[3], -price)";

pub fn eval(script: &str, keys: &[&str], arguments: &str) -> String {
    format!(r#"EVAL "{script}" {} {} {arguments}"#, keys.len(), keys.join(" "))
}

fn loans_of(request: &Request) -> Vec<Use> {
    steps_of(request).iter().filter_map(Step::loan).collect()
}

/// The last reply, and whether the command was served by the one request that offered loans.
pub fn borrow(caller: &mut Caller, run: &mut Run, commands: &str) -> (String, bool) {
    let mut offers = Vec::new();
    let reply = caller.say_amid(run, commands, |_, it| offers.push(!loans_of(it).is_empty()));
    (reply, offers == [true])
}

#[test]
fn a_script_borrows_once_it_has_written_across_shards_and_never_if_it_only_reads() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [price, other, wallet] = keys_on(run, [0, 0, 1]);
    let pay = eval(PAY, &[&price, &other, &wallet], "");
    let replies = [(); 3].map(|()| borrow(caller, run, &pay));
    assert_eq!(replies, [("-1".into(), false), ("-3".into(), true), ("-6".into(), true)]);
    assert_eq!(say(run, &format!("MGET {price} {wallet}")), "[3 -6]");
    let look = eval("return redis.call('MGET', unpack(KEYS))", &[&price, &wallet], "");
    for _ in 0..3 {
        assert_eq!(borrow(caller, run, &look), ("[3 -6]".into(), false));
    }
}

/// Each script runs on two keys that were filled alike: in its session, and then on a lent copy.
#[test]
fn a_script_that_borrows_does_what_it_does_in_its_session() {
    let run = &mut cluster(3);
    run.pass(seconds(3)).unwrap();
    let far = "4000000000000";
    for (fill, calls, read) in [
        ("SET k ab", "c('APPEND', k, 'c'), c('SETRANGE', k, 1, 'x'), c('STRLEN', k)", "GET k"),
        ("SET k 1.5", "c('INCRBYFLOAT', k, 0.25), c('SETBIT', k, 40, 1)", "GET k"),
        (&format!("SET k 1 PXAT {far}"), "c('INCR', k), c('PEXPIRETIME', k)", "PEXPIRETIME k"),
        ("SET k 1", &format!("c('PEXPIREAT', k, '{far}'), c('PERSIST', k)"), "PEXPIRETIME k"),
        ("HSET k a 1 b 2", "c('HDEL', k, 'a'), c('HINCRBY', k, 'c', 3), c('HLEN', k)", "HGETALL k"),
        ("HSET k a 1", "c('DEL', k), c('RPUSH', k, 'x'), c('TYPE', k)", "LRANGE k 0 -1"),
        ("SADD k a b", "c('SREM', k, 'a'), c('SADD', k, 'b', 'c'), c('SCARD', k)", "SMEMBERS k"),
        ("RPUSH k a b c", "c('LPOP', k), c('RPUSH', k, 'd'), c('LINDEX', k, 1)", "LRANGE k 0 -1"),
        ("ZADD k 1 a 2 b", "c('ZINCRBY', k, 5, 'a'), c('ZRANK', k, 'a')", "ZRANGE k 0 -1"),
        ("DEL k", "c('ZADD', k, 1, 'a'), c('ZPOPMIN', k), c('EXISTS', k)", "EXISTS k"),
        ("SET k a", "redis.pcall('INCR', k).err, c('SET', k, 'b', 'GET')", "GET k"),
    ] {
        let script = format!(
            "local c, k = redis.call, KEYS[3] c('INCR', KEYS[1]) c('INCR', KEYS[2]) return {{{calls}}}"
        );
        let caller = &mut Caller::new();
        let [first, second] = [false, true].map(|borrows| {
            let [one, two, key] = keys_on(run, [0, 0, 1]);
            let named = |command: &str| command.replace(" k", &format!(" {key}"));
            say(run, &named(fill));
            let (reply, has_borrowed) =
                borrow(caller, run, &eval(&script, &[&one, &two, &key], ""));
            assert_eq!(has_borrowed, borrows, "{calls}: {reply}");
            (reply, say(run, &named(read)))
        });
        assert_eq!(first, second, "{calls}");
    }
}

/// Commits that share a collection and are applied out of order leave notes in it, which its copy must keep.
#[test]
fn a_script_borrows_collections_that_others_have_just_shared() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let script = "local c = redis.call for n = 1, 3 do c('INCR', KEYS[n]) end
        c('RPUSH', KEYS[4], 'last') c('ZADD', KEYS[5], 0, 'first')
        return {c('LRANGE', KEYS[4], 0, -1), c('ZRANGE', KEYS[5], 0, -1), c('ZRANK', KEYS[5], 7)}";
    for round in 0..6 {
        let [one, two, three, list, board] = keys_on(run, [0, 0, 0, 1, 1]);
        say(run, &format!("RPUSH {list} first; ZADD {board} 99 last"));
        run.cluster.network.storm = Some(Storm::of_late(Kind::Resolve, millis(20)));
        for number in 1..=12 {
            let [id, heavy] = keys_on(run, [2 + number % 2; 2]);
            let (mut other, padding) = (Caller::new(), "x".repeat(500));
            let writes = format!("RPUSH {list} {number} ZADD {board} {number} {number}");
            other.send(&format!("TXN {id} {writes} SET {heavy} {padding}"));
            let (_, request) = other.next_request(run).unwrap();
            run.cluster.request(usize::from(number) % 3, request);
        }
        run.pass(millis(500)).unwrap();
        run.cluster.network.storm = None;
        let call = eval(script, &[&one, &two, &three, &list, &board], "");
        let (reply, has_borrowed) = borrow(caller, run, &call);
        assert_eq!(has_borrowed, round > 0);
        let stored = say(run, &format!("LRANGE {list} 0 -1"));
        assert_eq!(stored.split(' ').count(), 14);
        assert_eq!(reply, format!("[{stored} [first 1 2 3 4 5 6 7 8 9 10 11 12 last] 7]"));
        assert_eq!(say(run, &format!("ZRANK {board} last")), "13");
    }
}

#[test]
fn a_script_that_fails_leaves_its_lent_keys_as_they_were() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [one, two] = keys_on(run, [0, 1]);
    let script = "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) assert(ARGV[1] == 'yes')";
    caller.say(run, &eval(script, &[&one, &two], "yes"));
    let (reply, has_borrowed) = borrow(caller, run, &eval(script, &[&one, &two], "no"));
    assert!(has_borrowed && reply.starts_with("-ERR"), "{reply}");
    assert_eq!(say(run, &format!("MGET {one} {two}")), "[1 1]");
}

#[test]
fn a_script_that_comes_to_write_a_key_that_it_used_to_read_is_taken_back_once() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [one, two] = keys_on(run, [0, 1]);
    let script = "redis.call('INCR', KEYS[1]) return redis.call(ARGV[1], KEYS[2])";
    let replies = ["EXISTS", "EXISTS", "INCR", "INCR"]
        .map(|call| borrow(caller, run, &eval(script, &[&one, &two], call)));
    let expected = [("0", false), ("0", true), ("1", false), ("2", true)];
    assert_eq!(replies, expected.map(|(reply, borrows)| (reply.to_string(), borrows)));
}

#[test]
fn a_key_that_is_named_twice_is_written_once() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [one, two, three, twice] = keys_on(run, [0, 0, 0, 1]);
    let script = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end";
    let call = eval(script, &[&one, &two, &three, &twice, &twice], "");
    assert_eq!([(); 2].map(|()| borrow(caller, run, &call).1), [false, true]);
    assert_eq!(say(run, &format!("GET {twice}")), "4");
}

#[test]
fn clauses_on_a_lent_key_keep_their_order_with_the_script() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [price, other, wallet, first, second] = keys_on(run, [0, 0, 1, 2, 2]);
    let keys = [&*price, &other, &wallet];
    caller.say(run, &eval(PAY, &keys, ""));
    let pay = eval(PAY, &keys, "0");
    let before = borrow(caller, run, &format!("TXN {first} SET {wallet} 100 {pay}"));
    assert_eq!(before, ("[committed [98]]".into(), true));
    let after = borrow(caller, run, &format!("TXN {second} {pay} GET {wallet}"));
    assert_eq!(after, ("[committed [95 95]]".into(), false));
    // The receipt is on a shard that lends nothing, and has none of the script's writes.
    assert_eq!(say(run, &format!("OUTCOME {first}")), "[committed [98]]");
}

/// Runs a script in its session, and another command just before its first commit.
fn lose_race(caller: &mut Caller, run: &mut Run, (script, key): (&str, &str), other: &str) {
    let mut other = Some(other);
    caller.say_amid(run, script, |run, request| {
        assert_eq!(loans_of(request), []);
        other
            .take_if(|_| commits(request, key))
            .into_iter()
            .for_each(|other| drop(say(run, other)));
    });
}

#[test]
fn a_script_borrows_the_keys_that_it_finds_once_it_has_lost_a_race() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [listing, seller, guild] = keys_on(run, [0, 1, 2]);
    say(run, &format!("SET {listing} {seller}; SET {seller} {guild}"));
    let script = "return redis.call('INCR', redis.call('GET', redis.call('GET', KEYS[1])))";
    let call = eval(script, &[&listing], "");
    caller.say(run, &call);
    lose_race(caller, run, (&call, &guild), &format!("INCRBY {guild} 10"));
    assert_eq!(borrow(caller, run, &call), ("13".into(), true));
}

#[test]
fn a_script_that_finds_other_keys_after_each_race_stays_in_its_session() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [book, first, second] = keys_on(run, [0, 1, 1]);
    say(run, &format!("SET {book} {first}"));
    let buy = eval("return redis.call('INCR', redis.call('GET', KEYS[1]))", &[&book], "");
    lose_race(caller, run, (&buy, &first), &format!("SET {book} {second}"));
    lose_race(caller, run, (&buy, &second), &format!("SET {book} {first}"));
    assert_eq!(borrow(caller, run, &buy), ("2".into(), false));
}

#[test]
fn a_script_goes_to_one_large_key_and_runs_in_its_session_with_two() {
    let (run, caller) = (&mut cluster(3), &mut Caller::new());
    let [small, large, larger] = keys_on(run, [0, 1, 2]);
    say(run, &format!("SETRANGE {large} 99999 x; SETRANGE {larger} 199999 x"));
    let script = "redis.call('APPEND', KEYS[1], 'x') return redis.call('APPEND', KEYS[2], 'x')";
    let replies = [&small, &small, &larger]
        .map(|first| borrow(caller, run, &eval(script, &[first, &large], "")));
    let expected = [("100001", false), ("100002", true), ("100003", false)];
    assert_eq!(replies, expected.map(|(reply, borrows)| (reply.to_string(), borrows)));
}

/// Commits a script whose lender does not hear of that, and then loses the anchor's majority. With an ID the
/// coordinator is lost too. Returns what the lender's key holds in the end.
fn lend_to_a_lost_anchor(has_id: bool) -> String {
    let (run, caller) = (&mut cluster(9), &mut Caller::new());
    run.pass(seconds(40)).unwrap();
    let leader = |run: &Run, shard: u16| run.cluster.leaders()[&GroupId(shard)].0;
    let machines = |shard: u16| run.machines_of(GroupId(shard));
    let is_apart = |one, other| machines(one).iter().all(|it| !machines(other).contains(it));
    let pairs = (0..SHARDS).flat_map(|one| (0..SHARDS).map(move |other| (one, other)));
    let mut roles = pairs.flat_map(|(one, other)| (0..SHARDS).map(move |it| [one, other, it]));
    let [anchor, lender, keeper] = roles
        .find(|&[anchor, lender, keeper]| {
            is_apart(anchor, lender)
                && is_apart(anchor, keeper)
                && leader(run, lender) != leader(run, keeper)
                && !machines(anchor).contains(&0)
        })
        .unwrap();
    let (lost, deaf) = (machines(anchor), leader(run, lender));
    let [price, other, wallet, id] = keys_on(run, [anchor, anchor, lender, keeper]);
    let keys = [&*price, &other, &wallet];
    caller.say(run, &eval(PAY, &keys, ""));
    run.pass(seconds(1)).unwrap();

    run.cluster.network.blocked = vec![(deaf, Kind::Resolve), (deaf, Kind::Status)];
    match has_id {
        true => caller.send(&format!("TXN {id} {}", eval(PAY, &keys, "0"))),
        false => caller.send(&eval(PAY, &keys, "")),
    }
    let (_, request) = caller.next_request(run).unwrap();
    assert_eq!(loans_of(&request), [Use::Own, Use::Read, Use::Own]);
    let answer = run.call(if has_id { lost[0] } else { 0 }, request).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    assert_eq!(run.cluster.leaders()[&GroupId(lender)].1.open_intents, 1);
    lost.into_iter().take(2).for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(1)).unwrap();
    run.cluster.network.blocked.clear();
    run.pass(seconds(10)).unwrap();
    assert!(!run.cluster.leaders().contains_key(&GroupId(anchor)));
    say(run, &format!("GET {wallet}"))
}

#[test]
fn lenders_get_their_writes_from_the_coordinator_if_the_anchor_is_lost() {
    assert_eq!(lend_to_a_lost_anchor(false), "-3");
}

#[test]
fn lenders_get_their_writes_from_the_ids_shard_if_the_anchor_and_the_coordinator_are_lost() {
    assert_eq!(lend_to_a_lost_anchor(true), "-3");
}

/// The anchor's survivor lacks the commit. One lender has applied it, and the other never hears of it.
#[test]
fn a_recovery_lists_what_a_script_wrote_to_the_keys_that_it_borrowed() {
    let (run, caller) = (&mut cluster(9), &mut Caller::new());
    run.pass(seconds(40)).unwrap();
    let leader = |shard: u16| run.cluster.leaders()[&GroupId(shard)].0;
    let machines = |shard: u16| run.machines_of(GroupId(shard));
    let is_apart = |one, other| machines(one).iter().all(|it| !machines(other).contains(it));
    let pairs = (0..SHARDS).flat_map(|one| (0..SHARDS).map(move |other| (one, other)));
    let mut roles = pairs.flat_map(|(one, other)| (0..SHARDS).map(move |it| [one, other, it]));
    let [anchor, told, deaf] = roles
        .find(|&[anchor, told, deaf]| {
            is_apart(anchor, told)
                && is_apart(anchor, deaf)
                && leader(told) != leader(deaf)
                && !machines(anchor).contains(&0)
        })
        .unwrap();
    let (mut lost, coordinator, deaf_leader) = (machines(anchor), leader(anchor), leader(deaf));
    let survivor = lost.remove(lost.iter().position(|&it| it != coordinator).unwrap());
    let keys = keys_on(run, [anchor, anchor, told, deaf]);
    let script = "for n, key in KEYS do redis.call('INCRBY', key, n * 10) end";
    let call = eval(script, &keys.each_ref().map(|it| &**it), "");
    caller.say(run, &call);
    run.pass(seconds(1)).unwrap();

    run.cluster.network.blocked = vec![(deaf_leader, Kind::Resolve), (deaf_leader, Kind::Status)];
    run.cluster.network.cuts.extend(lost.iter().map(|&from| (from, survivor)));
    caller.send(&call);
    let (_, request) = caller.next_request(run).unwrap();
    assert_eq!(loans_of(&request).len(), 4);
    let answer = run.call(coordinator, request).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    run.pass(millis(100)).unwrap();
    lose(run, &lost);

    let report = Command::new(run, survivor, &lost).list(run);
    let parts = report.transactions.iter().flat_map(|it| &it.parts);
    let mut listed =
        Vec::from_iter(parts.map(|it| (it.state == PartState::Applied, it.writes.join("; "))));
    listed.sort();
    assert_eq!(
        listed,
        [(false, format!("ADD {} 40", keys[3])), (true, format!("ADD {} 30", keys[2]))]
    );
}

/// Two callers of one node begin a new script together. The second loses races before and after the first has ended.
#[test]
fn only_the_first_caller_of_a_new_script_queues_for_its_key_and_the_next_then_borrows() {
    let (run, policy) = (&mut cluster(3), std::sync::Arc::new(tallyport_redis::Policy::default()));
    let [price, other, wallet] = keys_on(run, [0, 0, 1]);
    let (pay, mut callers) =
        (eval(PAY, &[&price, &other, &wallet], ""), [Caller::new(), Caller::new()]);
    callers.iter_mut().for_each(|caller| _ = caller.session.change_policy(policy.clone()));
    let [first, second] = &mut callers;
    first.say(run, &format!(r#"SCRIPT LOAD "{PAY}""#));
    first.send(&pay);
    let (mut held, mut requests) = (first.next_request(run), Vec::new());
    let reply = second.say_amid(run, &pay, |run, request| {
        say(run, &format!("INCR {price}"));
        requests.push(request.clone());
        if let Some((id, request)) = held.take_if(|_| requests.len() == 8) {
            let answer = first.answer(run, request);
            first.session.respond(id, Response::Answer(answer));
            first.finish(run, |_, _| {});
        }
    });
    let reserves = |step: &Step| matches!(step.op, tallyport_model::step::Op::Reserve(_));
    assert!(!requests.iter().flat_map(steps_of).any(|step| reserves(&step)));
    assert!(requests.len() > 8 && !loans_of(&requests[requests.len() - 1]).is_empty());
    assert_eq!(reply, say(run, &format!("GET {wallet}")));
}
