//! Bad input gets a clear error, changes nothing, and harms no other connection.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use crate::{
    harness::{Cluster, TIMEOUT},
    session::Session,
};

fn connect(cluster: &Cluster, bytes: &[u8]) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(cluster.host(0)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(bytes).unwrap();
    BufReader::new(stream)
}

#[test]
fn requests_beyond_the_limits_are_refused_and_the_connection_lives_on() {
    let cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    let megabyte = "v".repeat(1 << 20);
    for request in [
        "NONSENSE a".to_owned(),
        "GET".into(),
        "MSET a 1 b".into(),
        "EXEC".into(),
        "TXN id".into(),
        "TXN id SET a 1 IF a NEAR 3".into(),
        format!("TXN {} SET a 1", "i".repeat(129)),
        format!("TXN id {}", "SET a 1 ".repeat(1001)),
        format!("MSET a 1 {} 2", "k".repeat(4097)),
        format!("SET a {megabyte}v"),
        format!("MSET {}", format!("a {megabyte} ").repeat(9)),
    ] {
        session.expect(&request, "-ERR");
        session.expect("GET a", "nil");
    }
    session.expect(&format!("TXN id {}", "ADD a 1 ".repeat(1000)), "[committed []]");
    session.expect("GET a", "1000");
}

#[test]
fn broken_framing_ends_only_the_connection_that_sent_it() {
    let cluster = Cluster::start(3);
    let mut bystander = Session::open(cluster.host(0));
    bystander.expect("SET a kept", "OK");
    for garbage in [
        &b"*x\r\n"[..],
        b"*1\r\n$-7\r\n",
        b"*2\r\n:1\r\n",
        b"*99999999999999999999\r\n",
        b"SET a \"open\r\n",
    ] {
        let mut reply = String::new();
        connect(&cluster, garbage).read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("-ERR"), "{} got {reply:?}", garbage.escape_ascii());
        bystander.expect("GET a", "kept");
    }

    let mut line = String::new();
    connect(&cluster, b"PING\r\n").read_line(&mut line).unwrap();
    assert_eq!(line, "+PONG\r\n", "inline commands work");
}

#[test]
fn clients_that_stall_or_vanish_hold_nobody_up() {
    let cluster = Cluster::start(3);
    let mut bystander = Session::open(cluster.host(0));
    bystander.expect(&format!("MSET a kept big {}", "v".repeat(1 << 20)), "OK");

    let half_a_command = connect(&cluster, b"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$4\r\nlo");
    let open_block = connect(&cluster, b"WATCH a\r\nMULTI\r\nSET a lost\r\n");
    let never_reads = connect(&cluster, &b"GET big\r\n".repeat(500));
    bystander.expect("TXN first IF a EQ kept SET b 1", "[committed []]");

    drop((half_a_command, open_block, never_reads));
    for _ in 0..100 {
        connect(&cluster, b"MSET c 1 d 2 e 3\r\nMGET c d e\r\n");
    }
    bystander.expect("TXN second IF a EQ kept SET c 4", "[committed []]");
    cluster.await_calm();
}

#[test]
fn names_that_collide_under_a_known_seed_end_no_node() {
    // Twice the first of foldhash's fixed seeds cancels it, so that all these names have one hash.
    // In tables with that seed they take minutes, and the watchdog ends the node.
    let ending = 0xC0AC_29B7_C97C_50DD_u64.to_le_bytes().repeat(2);
    let name = |number| [format!("{{a}}{number:06}").as_bytes(), &ending].concat();
    let names: Vec<_> = (0..200_000).map(name).collect();
    let cluster = Cluster::start(1);
    let mut session = Session::open(cluster.host(0));
    for command in ["SUNIONSTORE", "MGET"] {
        let request = redis::cmd(command).arg(&names).get_packed_command();
        session.0.send_packed_command(&request).unwrap();
        session.0.recv_response().expect("any reply will do");
    }
    session.expect("GET a", "nil");
}
