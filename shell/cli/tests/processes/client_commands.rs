//! `CLIENT`, `INFO` and long blocks, as tools that were made for Redis use them.

use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
};

use crate::{
    harness::{Cluster, eventually},
    session::Session,
};

/// All that a node sends in return for these lines, with a space for each line break.
pub fn converse(host: &str, lines: &str) -> String {
    let (mut stream, mut output) = (TcpStream::connect(host).unwrap(), String::new());
    stream.write_all(format!("{lines}; QUIT; ").replace("; ", "\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut output).unwrap();
    output.replace("\r\n", " ")
}

#[test]
fn an_operator_lists_unblocks_and_kills_the_connections_of_every_worker() {
    let cluster = Cluster::start(1);
    cluster.await_calm();
    let mut admin = Session::open(cluster.host(0));
    let mut others: Vec<_> = (0..6).map(|_| Session::open(cluster.host(0))).collect();
    let ids: Vec<_> = others
        .iter_mut()
        .map(|it| it.ask("CLIENT SETNAME till; CLIENT ID")[1..].to_owned())
        .collect();
    assert_eq!(admin.ask("CLIENT LIST").matches("name=till").count(), 6);
    for (mut other, id) in others.into_iter().zip(ids) {
        thread::scope(|scope| {
            scope.spawn(|| other.expect("BLPOP jobs 0", "-UNBLOCKED"));
            eventually("a wait", || admin.ask(&format!("CLIENT LIST ID {id}")).find("flags=b"));
            admin.expect(&format!("CLIENT UNBLOCK {id} ERROR"), ":1");
        });
        admin.expect(&format!("CLIENT KILL ID {id} USER nobody"), ":0");
        admin.expect(&format!("CLIENT KILL ID {id}"), ":1");
        other.expect_end();
    }
    admin.expect("CLIENT KILL 127.0.0.1:1", "-ERR No such client");
    let own = admin.ask("CLIENT ID");
    admin.expect(&format!("CLIENT KILL ID {}", &own[1..]), ":0");
    admin.expect(&format!("CLIENT KILL ID {} SKIPME NO", &own[1..]), ":1");
    admin.expect_end();
}

#[test]
fn replies_are_dropped_and_reads_are_invalidated_on_request() {
    let cluster = Cluster::start(1);
    cluster.await_calm();
    Session::open(cluster.host(0)).ask("TXN a SET a 1");
    let muted = "CLIENT REPLY OFF; GET a; NONSENSE; CLIENT REPLY SKIP; TTL a; ECHO no; CLIENT REPLY ON; \
                 CLIENT REPLY SKIP; TTL a; ECHO yes";
    assert_eq!(converse(cluster.host(0), muted), "+OK $3 yes +OK ");
    let tracked = "HELLO 3; CLIENT TRACKING ON OPTIN; GET b; CLIENT CACHING YES; GET a; GET c; \
                   CLIENT CACHING YES; MULTI; PTTL a; GET a; EXEC";
    let output = eventually("no refusal", || {
        Some(converse(cluster.host(0), tracked)).filter(|output| !output.contains("no effect"))
    });
    let push = ">2 $10 invalidate *1 $1 a";
    let expected =
        format!("+OK _ +OK $1 1 {push} _ +OK +OK +QUEUED +QUEUED *2 :-1 $1 1 {push} +OK ");
    assert!(output.ends_with(&expected), "{output}");
}

#[test]
fn info_counts_the_keys_of_a_long_block_and_answers_without_a_majority() {
    let mut cluster = Cluster::start(3);
    cluster.await_calm();
    let mut session = Session::open(cluster.host(0));
    let sets: String = (1..10_000).map(|number| format!("SET k{number} v; ")).collect();
    assert_eq!(
        session.ask(&format!("MULTI; TXID long; {sets} EXEC")).matches("OK").count(),
        10_000
    );
    session.ask(&format!("MULTI; TXID bad; {} INCR k1; EXEC", &sets["SET k1 v; ".len()..]));
    session.expect("OUTCOME bad", "[aborted error :10000]");
    eventually("a count", || session.ask("INFO").find("db0:keys=9999,"));
    assert!(session.ask("INFO stats").contains("total_commands_processed:"));
    cluster.kill(&[1, 2]);
    assert!(session.send("INFO").contains("used_memory:"));
}
