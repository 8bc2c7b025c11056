//! Many clients write large values as fast as they can. Memory stays within `--memory`, on a node
//! that must catch up as well, and the clients are made to wait rather than disconnected.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Instant,
};

use crate::harness::{Cluster, TIMEOUT};

const MEMORY: usize = 256 << 20;
const CLIENTS_A_NODE: usize = 48;
const PIPELINE: usize = 3;

static WRITES: AtomicUsize = AtomicUsize::new(0);

/// What a write may be told while nothing fails, and while a node is leaving or coming back.
const WHEN_HEALTHY: &[&str] = &["+OK", "-OVERLOADED"];
const IN_A_FAULT: &[&str] = &["+OK", "-OVERLOADED", "-UNAVAILABLE", "-UNKNOWN"];

/// Pipelines a few values of 1 MiB, and counts those that were stored.
fn write_large_values(host: &str, client: usize, allowed: &[&str]) -> usize {
    let mut stream = TcpStream::connect(host).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    for _ in 0..PIPELINE {
        // A value that has not changed is not logged again.
        let value = format!("{:08}", WRITES.fetch_add(1, Relaxed)).repeat(1 << 17);
        let set = format!("*3\r\n$3\r\nSET\r\n$4\r\n{client:04}\r\n$1048576\r\n{value}\r\n");
        stream.write_all(set.as_bytes()).expect("the connection is open");
    }
    let replies: Vec<_> = BufReader::new(stream).lines().take(PIPELINE).flatten().collect();
    assert_eq!(replies.len(), PIPELINE, "the connection was closed");
    assert!(replies.iter().all(|it| allowed.iter().any(|ok| it.starts_with(ok))), "{replies:?}");
    replies.iter().filter(|reply| *reply == "+OK").count()
}

/// Each client goes on until it has stored a pipeline's worth, so none may be starved.
fn bulk_load(cluster: &Cluster, nodes: usize, clients_a_node: usize, allowed: &[&str]) {
    let (hosts, deadline) = (&cluster.hosts()[..nodes], Instant::now() + TIMEOUT);
    let load = |client: usize| {
        let mut stored = 0;
        while stored < PIPELINE {
            assert!(Instant::now() < deadline, "client {client} has stored only {stored} values");
            stored += write_large_values(hosts[client % nodes], client, allowed);
        }
    };
    thread::scope(|scope| {
        (0..nodes * clients_a_node).for_each(|client| _ = scope.spawn(move || load(client)));
    });
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux reports peak memory in /proc")]
fn pipelines_of_large_values_stay_within_memory_while_a_follower_catches_up() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&[2]);
    cluster.await_status("two nodes to serve", |status| status["shards"]["unavailable"] == 0);
    bulk_load(&cluster, 2, CLIENTS_A_NODE, IN_A_FAULT);
    cluster.restart(2);
    bulk_load(&cluster, 2, CLIENTS_A_NODE, IN_A_FAULT);
    cluster.await_calm();
    // The node that has caught up must take such writes too.
    bulk_load(&cluster, 3, 4, WHEN_HEALTHY);
    bulk_load(&cluster, 2, CLIENTS_A_NODE, WHEN_HEALTHY);
    for node in 0..3 {
        let peak = cluster.peak_memory(node);
        assert!(peak < MEMORY, "node {node} grew to {peak} bytes");
    }
}
