//! Crowds on a few keys, and clients that ask too much: answers stay exact, and memory bounded.

use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
};

use crate::{
    harness::{Cluster, TIMEOUT, eventually},
    session::Session,
};

/// Runs `client` on this many connections at once, spread over the nodes.
fn crowd<T: Send>(
    cluster: &Cluster,
    clients: usize,
    client: impl Fn(usize, Session) -> T + Sync,
) -> Vec<T> {
    let (hosts, client) = (&cluster.hosts(), &client);
    thread::scope(|scope| {
        let start = |nth| scope.spawn(move || client(nth, Session::open(hosts[nth % hosts.len()])));
        let threads: Vec<_> = (0..clients).map(start).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn fifty_clients_numbering_the_same_three_counters_each_get_their_own_numbers() {
    let cluster = Cluster::start(3);
    let replies = crowd(&cluster, 50, |nth, mut session| {
        let block =
            |round| format!("MULTI; TXID {nth}-{round}; INCR a; INCR b; HINCRBY c n 1; EXEC");
        (0..10).map(|round| session.ask(&block(round))).collect::<Vec<_>>()
    });
    let mut replies = replies.concat();
    let mut expected: Vec<_> = (1..=500).map(|n| format!("[OK :{n} :{n} :{n}]")).collect();
    replies.sort();
    expected.sort();
    assert_eq!(replies, expected);
}

#[test]
fn a_drop_sells_exactly_its_stock_and_its_restock() {
    let cluster = Cluster::start(3);
    let mut shop = Session::open(cluster.host(0));
    shop.expect("TXN open SET stock 200", "[committed []]");
    let buy_until_sold_out = |nth, mut session: Session| {
        let mut buy = |round| {
            let order = format!("TXN {nth}-{round} IF stock GE 1 ADD stock -1 ADD fees 1");
            session.ask(&format!("{order} HSET bag{nth} {round} sword"))
        };
        let (bought, last) =
            (0..).map(|round| (round, buy(round))).find(|(_, it)| it != "[committed []]").unwrap();
        assert_eq!(last, "[aborted guard :1]");
        bought
    };
    let bought = crowd(&cluster, 40, |nth, mut session| {
        if nth == 0 {
            let reply = session.ask("TXN restock ADD stock 100 GET stock");
            assert!(reply.starts_with("[committed"), "{reply}");
        }
        buy_until_sold_out(nth, session)
    });
    assert_eq!(bought.iter().sum::<i32>(), 300);
    shop.expect("MGET stock fees", "[0 300]");
}

#[test]
fn a_deep_pipeline_on_an_idle_node_is_never_refused() {
    const COMMANDS: usize = 20_000;
    let cluster = Cluster::start(3);
    Session::open(cluster.host(0)).expect("SET k v", "OK");
    let mut stream = TcpStream::connect(cluster.host(0)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all("GET k\r\n".repeat(COMMANDS).as_bytes()).unwrap();
    let expected = "$1\r\nv\r\n".repeat(COMMANDS);
    let mut replies = vec![0; expected.len()];
    stream.read_exact(&mut replies).unwrap();
    assert!(replies == expected.as_bytes());
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux reports peak memory in /proc")]
fn clients_that_ask_for_gigabytes_and_read_nothing_leave_memory_within_its_bound() {
    let cluster = Cluster::start(3);
    let mut bystander = Session::open(cluster.host(0));
    bystander.expect(&format!("SET big {}", "v".repeat(1 << 20)), "OK");
    let hog = |nth: usize| {
        let mut stream = TcpStream::connect(cluster.host(nth % 3)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(&b"GET big\r\n".repeat(100)).unwrap();
        stream
    };
    let hogs: Vec<_> = (0..200).map(hog).collect();
    for (nth, hog) in hogs.iter().enumerate() {
        bystander.expect(&format!("TXN {nth} ADD a 1 ADD b 1"), "[committed []]");
        // It has been sent something, or has been thrown out.
        _ = hog.peek(&mut [0]);
    }
    for node in 0..3 {
        let peak = cluster.peak_memory(node);
        assert!(peak < 256 << 20, "node {node} grew to {peak} bytes");
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux reports peak memory in /proc")]
fn a_read_too_large_for_memory_is_refused_but_the_same_reads_in_a_pipeline_are_served() {
    let cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    let keys: Vec<_> = (0..12).map(|n| format!("k{n}")).cycle().take(120).collect();
    let value = "v".repeat(1 << 20);
    keys[..12].iter().for_each(|key| session.expect(&format!("SET {key} {value}"), "OK"));
    session.expect(&format!("MGET {}", keys.join(" ")), "-ERR reply too large");

    // A small reply lets the session merge all that follows.
    let mut pipeline = redis::pipe();
    keys.iter().fold(pipeline.strlen("small"), |pipeline, key| pipeline.strlen(key));
    let lengths: Vec<usize> = eventually("no refusal", || pipeline.query(&mut session.0).ok());
    assert_eq!(lengths[1..], [value.len(); 120]);
    for node in 0..3 {
        let peak = cluster.peak_memory(node);
        assert!(peak < 256 << 20, "node {node} grew to {peak} bytes");
    }
}
