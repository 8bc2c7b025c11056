//! What the client sends for a `MULTI` block, and what it makes of the replies.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread::{self, JoinHandle},
    time::Duration,
};

use tallyport_client::{
    Client, Error,
    redis::{Value, pipe},
};

/// A client of a node that gives these replies to one request, which its thread returns.
fn client_that_gets(replies: &'static str) -> (Client, JoinHandle<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new([listener.local_addr().unwrap().to_string()]);
    let node = thread::spawn(move || {
        let ((mut stream, _), mut request) = (listener.accept().unwrap(), [0; 1024]);
        let size = stream.read(&mut request).unwrap();
        stream.write_all(replies.as_bytes()).unwrap();
        request[..size].to_vec()
    });
    (client.with_timeout(Duration::ZERO), node)
}

#[test]
fn an_atomic_pipeline_is_sent_as_a_block() {
    let (mut client, node) = client_that_gets("+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:-1\r\n:1\r\n");
    let mut audit = pipe();
    audit.atomic().get("ann").get("bob");
    assert_eq!(client.insist_on_all(&audit).unwrap(), [Value::Int(-1), Value::Int(1)]);
    assert_eq!(node.join().unwrap(), audit.get_packed_pipeline());
}

#[test]
fn a_block_whose_watch_broke_is_refused() {
    let (mut client, _) = client_that_gets("+OK\r\n+QUEUED\r\n+QUEUED\r\n*-1\r\n");
    let ending = client.run_block("order-1", pipe().decr("ann", 30));
    assert!(
        matches!(&ending, Err(Error::Refused(it)) if it.starts_with("EXECABORT")),
        "{ending:?}"
    );
}
