//! Expiry, scans and the commands that read before they write, where timing and crashes matter.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use crate::{
    harness::{Cluster, eventually},
    session::Session,
};

fn words(reply: &str) -> impl Iterator<Item = &str> {
    reply.split(['[', ']', ' ']).filter(|word| !word.is_empty())
}

/// All that a scan returns, repeats included. `command` has a `#` for the cursor.
fn scan(sessions: &mut [Session], command: &str) -> Vec<String> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    for turn in (0..sessions.len()).cycle() {
        let reply = sessions[turn].ask(&command.replace('#', &cursor));
        cursor = words(&reply).next().unwrap().to_owned();
        found.extend(words(&reply).skip(1).map(String::from));
        if cursor == "0" {
            break;
        }
    }
    found
}

#[test]
fn expiry_times_and_sets_survive_a_blackout_and_untouched_keys_go() {
    let mut cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    session.expect("SADD guild ann bob; EXPIREAT guild 4000000000", ":1");
    session.expect("SET kept 1 EX 1000; PERSIST kept", ":1");
    for batch in 0..4 {
        let commands = (0..500).map(|n| format!("SET offer:{{shop}}:{batch}:{n} 1 PX 3000;"));
        session.ask(&format!("MULTI; {} EXEC", commands.collect::<String>()));
    }
    session.expect("MULTI; HSET bag a 1 b 2; PEXPIRE bag 3000; EXEC", "[:2 :1]");
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|node| cluster.restart(node));

    // Counting reads none of the keys, so only the index can make them expire.
    let mut session = Session::open(cluster.host(1));
    eventually("the offers to expire", || (session.ask("DBSIZE") == ":2").then_some(()));
    session.expect("KEYS *", "[guild kept]");
    session
        .expect("MULTI; TYPE guild; EXPIRETIME guild; SCARD guild; EXEC", "[set :4000000000 :2]");
    session.expect("HSET bag c 3; MULTI; HGETALL bag; TTL bag; EXEC", "[[c 3] :-1]");
}

#[test]
fn a_scan_finds_each_key_of_a_crowded_slot_once_while_others_come_and_go() {
    let cluster = Cluster::start(3);
    let mut sessions: Vec<_> = cluster.hosts().into_iter().map(Session::open).collect();
    let name =
        |n: usize| if n.is_multiple_of(50) { format!("k{n}") } else { format!("k{{slot}}{n}") };
    let keys: Vec<_> = (0..120_000).map(name).collect();
    for some in keys.chunks(2000) {
        sessions[0].expect(&format!("MSET {} 1", some.join(" 1 ")), "OK");
    }
    let members: Vec<_> = (0..3000).map(|n| n.to_string()).collect();
    sessions[1].ask(&format!("SADD members{{slot}} {}", members.join(" ")));
    sessions[2].expect("DBSIZE", ":120001");
    sessions[2].expect("FLUSHALL", "-ERR too many keys");

    let done = AtomicBool::new(false);
    let (mut found, mut found_members) = thread::scope(|scope| {
        scope.spawn(|| {
            let mut churn = Session::open(cluster.host(0));
            for n in (0..).take_while(|_| !done.load(Ordering::Relaxed)) {
                churn.send(&format!("SET x{{slot}}{n} 1; DEL x{{slot}}{}", n / 2));
            }
        });
        let keys = scan(&mut sessions, "SCAN # MATCH k* COUNT 700");
        done.store(true, Ordering::Relaxed);
        (keys, scan(&mut sessions, "SSCAN members{slot} #"))
    });
    found.sort();
    found_members.sort();
    assert!(found.iter().eq(BTreeSet::from_iter(&keys)), "found {} keys", found.len());
    assert!(found_members.iter().eq(BTreeSet::from_iter(&members)));
}

#[test]
fn racing_renames_and_moves_neither_lose_nor_copy_anything() {
    let cluster = Cluster::start(3);
    let mut auditor = Session::open(cluster.host(0));
    auditor.expect("SET coin0 gold; SADD chest0 a b c d; EXISTS coin0 chest0", ":2");
    let audit = "MULTI; EXISTS coin0 coin1 coin2; SUNION chest0 chest1 chest2; \
                 SINTER chest0 chest1; SINTER chest1 chest2; SINTER chest2 chest0; EXEC";
    let race = |node: usize| {
        let (mut session, mut moves) = (Session::open(cluster.host(node % 3)), 0);
        for turn in node..node + 150 {
            let (from, to, item) =
                (turn % 3, (turn + 1 + node % 2) % 3, ["a", "b", "c", "d"][turn % 4]);
            moves += usize::from(session.send(&format!("RENAME coin{from} coin{to}")) == "OK");
            moves +=
                usize::from(session.send(&format!("SMOVE chest{from} chest{to} {item}")) == ":1");
        }
        moves
    };
    thread::scope(|scope| {
        let racers = [0, 1, 2, 3, 4, 5].map(|node| scope.spawn(move || race(node)));
        while !racers.iter().all(|racer| racer.is_finished()) {
            auditor.expect(audit, "[:1 [a b c d] [] [] []]");
        }
        assert!(racers.into_iter().map(|racer| racer.join().unwrap()).sum::<usize>() > 0);
    });
    auditor.expect(audit, "[:1 [a b c d] [] [] []]");

    // A resent block gets its first reply, although its source has gone.
    let block = "MULTI; TXID once; SPOP gift; RENAME box opened; GET opened; EXEC";
    auditor.expect("SADD gift ring; SET box pearl", "OK");
    auditor.expect(block, "[OK ring OK pearl]");
    Session::open(cluster.host(2)).expect(block, "[OK ring OK pearl]");
}
