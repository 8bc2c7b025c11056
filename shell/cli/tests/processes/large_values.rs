//! Large sets, hashes, strings and replies, with a real engine and little memory.

use std::collections::BTreeSet;

use crate::{
    harness::{Cluster, eventually},
    session::Session,
};

const MEMORY_MIB: usize = 128;

fn words(reply: &str) -> Vec<String> {
    reply.split(['[', ']', ' ']).filter(|word| !word.is_empty()).map(String::from).collect()
}

/// Sends a command that does no harm if it takes effect twice.
fn insist(session: &mut Session, command: &str) {
    eventually("a write to commit", || (!session.send(command).starts_with('-')).then_some(()));
}

/// Starts the nodes again with less memory, empty caches, and no record of their peak memory.
fn restart(cluster: &mut Cluster) -> Session {
    (0..3).for_each(|node| cluster.stop(node));
    for node in 0..3 {
        cluster.remove_flags(node, "--memory 256MiB");
        cluster.add_flags(node, &format!("--memory {MEMORY_MIB}MiB"));
        cluster.restart(node);
    }
    cluster.await_calm();
    Session::open(cluster.host(0))
}

#[test]
fn a_set_too_large_to_list_is_popped_and_scanned() {
    let mut cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    let mut left: BTreeSet<_> = (0..250_000).map(|number| format!("code{number}")).collect();
    for codes in left.iter().map(|code| &**code).collect::<Vec<_>>().chunks(5000) {
        insist(&mut session, &format!("SADD codes {}", codes.join(" ")));
    }
    let mut session = restart(&mut cluster);
    session.expect("SMEMBERS codes", "-ERR reply too large");
    session.expect("RENAME codes other", "-ERR reply too large");
    for pop in
        ["SPOP codes", "SPOP codes 500", "MULTI; SPOP codes; INCR a; INCR b; SPOP codes; EXEC"]
    {
        let popped = words(&session.ask(pop));
        assert!(popped.iter().all(|code| code == ":1" || left.remove(code)), "{pop}: {popped:?}");
    }
    assert_eq!(left.len(), 250_000 - 503);

    let mut cursor = "0".to_owned();
    loop {
        let mut page = words(&session.ask(&format!("SSCAN codes {cursor} COUNT 2000")));
        cursor = page.remove(0);
        assert!(page.len() < 2010 && page.iter().all(|code| left.remove(code)));
        if cursor == "0" {
            break;
        }
    }
    assert!(left.is_empty(), "{} members were left out", left.len());
}

#[test]
fn a_set_too_large_to_list_is_intersected_with_a_small_one() {
    let mut cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    let codes: Vec<_> = (0..250_000).map(|number| format!("code{number}")).collect();
    for some in codes.chunks(5000) {
        insist(&mut session, &format!("SADD codes {}", some.join(" ")));
    }
    insist(&mut session, "SADD mine code7 code8 forged");
    insist(&mut session, "SET text 1");
    let mut session = restart(&mut cluster);
    session.expect("SUNION codes mine", "-ERR reply too large");
    session.expect("SINTER codes mine", "[code7 code8]");
    session.expect("SINTERCARD 2 mine codes LIMIT 1", ":1");
    session.expect("SDIFF mine codes", "[forged]");
    session.expect("SINTER codes nothing", "[]");
    session.expect("SINTER codes text", "-WRONGTYPE");
    session.expect("SDIFF codes mine", "-ERR reply too large");
    session.expect("SNAPSHOT BEGIN", "OK");
    insist(&mut Session::open(cluster.host(1)), "SREM codes code7");
    session.expect("SINTER mine codes", "[code7 code8]");
    session.expect("SNAPSHOT END", "OK");
    session.expect("SINTER mine codes", "[code8]");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux reports peak memory in /proc")]
fn values_larger_than_memory_are_listed_refused_expired_and_flushed_within_it() {
    let mut cluster = Cluster::start(3);
    let (mut session, value) = (Session::open(cluster.host(0)), "x".repeat(1_000_000));
    let keys: Vec<_> = (0..150).map(|number| format!("{{saves}}{number}")).collect();
    for key in &keys {
        insist(&mut session, &format!("SET {key} {value}"));
        insist(&mut session, &format!("HSET {{saves}}all {key} {value}"));
    }
    let (mut session, all) = (restart(&mut cluster), keys.join(" "));
    let quiet_peaks = [0, 1, 2].map(|node| cluster.peak_memory(node));

    assert_eq!(words(&session.ask("KEYS *")).len(), 151);
    session.expect(&format!("EXISTS {all}"), ":150");
    session.expect("MULTI; STRLEN {saves}7; GETRANGE {saves}8 -3 -1; EXEC", "[:1000000 xxx]");
    session.expect(&format!("MGET {all}"), "-ERR reply too large");
    session.expect(&format!("MULTI; INCR count; MGET {all}; EXEC"), "-EXECABORT");
    session.expect("HGETALL {saves}all", "-ERR reply too large");
    let bits: String = (0..999).map(|number| format!("SETBIT bits{number} 8388607 1;")).collect();
    session.expect(&format!("MULTI; {bits} EXEC"), "-EXECABORT");
    insist(&mut session, "PEXPIRE {saves}all 1");
    eventually("the hash to expire", || (session.ask("DBSIZE") == ":150").then_some(()));
    insist(&mut session, "FLUSHALL");
    session.expect("DBSIZE", ":0");

    for (node, quiet) in quiet_peaks.into_iter().enumerate() {
        let peak = cluster.peak_memory(node);
        assert!(peak <= quiet.max(MEMORY_MIB << 20), "node {node} took {} MiB", peak >> 20);
    }
}
