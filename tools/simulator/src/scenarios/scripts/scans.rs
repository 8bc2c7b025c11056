//! Scripts that go through several pages of a `SCAN`.

use super::*;
use crate::rng::seconds;

/// A script that does this with each key that fits, and returns how many it has met.
fn scanning(pattern: &str, action: &str, most_pages: usize) -> String {
    format!(
        r#"EVAL "local cursor, met = '0', 0
        for _ = 1, {most_pages} do
            local page = redis.call('SCAN', cursor, 'MATCH', '{pattern}', 'COUNT', 10)
            assert(#page[2] <= 12)
            cursor = page[1]
            for _, key in ipairs(page[2]) do met = met + 1 {action} end
            if cursor == '0' then break end
        end
        return met" 0"#
    )
}

fn is_question(request: &Request) -> bool {
    matches!(request, Request::Read(_) | Request::KeyScan(_) | Request::KeyScanAhead(..))
}

/// Makes 300 keys. A third are offers, which are hashes, and a third share a slot.
fn fill(run: &mut Run) {
    let keys = |it| format!("HSET offer:{it} price 1; MSET {{ann}}{it} 1 other:{it} 1");
    say(run, &Vec::from_iter((0..100).map(keys)).join("; "));
}

#[test]
fn a_script_meets_each_key_once_in_far_fewer_requests_than_pages() {
    let run = &mut cluster(3);
    fill(run);
    let keys = say(run, "DBSIZE");
    for (pattern, met) in [("*", &*keys), ("offer:*", "100"), ("{ann}*", "100")] {
        let mut requests = 0;
        let reply = Caller::new().say_amid(run, &scanning(pattern, "", 100), |_, request| {
            requests += usize::from(is_question(request));
        });
        assert!(reply == met && requests <= 12, "{pattern}: {reply} in {requests} requests");
    }
}

#[test]
fn a_script_that_loses_to_a_new_key_reserves_all_of_its_pages_at_once_and_finds_that_key() {
    let run = &mut cluster(3);
    fill(run);
    let (mut commits, mut requests_between) = (0, 0);
    let purge = scanning("offer:*", "redis.call('DEL', key)", 100);
    let reply = Caller::new().say_amid(run, &purge, |run, request| {
        let is_commit = names(request, "offer:0") && matches!(request, Request::Write { .. });
        if is_commit && commits == 0 {
            say(run, "SET offer:late 1; DEL offer:7");
        }
        commits += usize::from(is_commit);
        let asks = is_question(request);
        requests_between += usize::from(commits == 1 && asks);
    });
    assert_eq!((&*reply, commits), ("100", 2));
    assert!(requests_between <= 6, "its second try took {requests_between} requests");
    assert_eq!(say(run, "KEYS offer:*"), "[]");
}

/// Puts 25 keys in the first shard, has the caller read two pages of them, and then loses a later shard.
fn lose_later_shard(run: &mut Run, caller: &mut Caller) {
    run.pass(seconds(40)).unwrap();
    let keys = [(); 25].map(|()| keys_on(run, [0])).concat();
    say(run, &format!("MSET {} 1", keys.join(" 1 ")));
    assert_eq!(caller.say(run, &scanning("*", "", 2)), "20");
    let spared = [vec![0], run.machines_of(GroupId(0))].concat();
    let can_be_lost = |run: &Run, shard| {
        let mut machines = run.machines_of(GroupId(shard));
        machines.retain(|it| !spared.contains(it));
        (machines.len() >= 2).then_some(machines)
    };
    let lost = (1..SHARDS).find_map(|shard| can_be_lost(run, shard)).unwrap();
    lost[..2].iter().for_each(|&machine| run.cluster.crash(machine));
    run.pass(seconds(5)).unwrap();
}

#[test]
fn a_script_that_stops_short_of_a_lost_shard_does_not_need_it() {
    let run = &mut cluster(9);
    lose_later_shard(run, &mut Caller::new());
    assert!(say(run, &scanning("*", "", 100)).starts_with("-UNAVAILABLE"));
    assert_eq!(say(run, &scanning("*", "", 2)), "20");
}

#[test]
fn a_script_does_not_wait_out_a_shard_beyond_its_pages_that_its_node_has_yet_to_miss() {
    let (run, mut caller) = (&mut cluster(9), Caller::new());
    lose_later_shard(run, &mut caller);
    let began = run.cluster.now;
    assert_eq!(caller.say(run, &scanning("*", "", 2)), "20");
    assert!(run.cluster.now - began < seconds(1), "it took {:?}", run.cluster.now - began);
}
