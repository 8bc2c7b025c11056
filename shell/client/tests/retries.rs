//! How much the client asks of a node that is overloaded.

mod pretend;

use std::{
    io::Write,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use tallyport_client::{Client, Error, RetryBudget, Transaction};

/// A node that refuses its first so many requests, and commits the rest.
#[derive(Default)]
struct Node {
    connections: AtomicUsize,
    requests: AtomicUsize,
}

fn start_node(refusals: usize) -> (Arc<Node>, String) {
    let (node, listener) = (Arc::new(Node::default()), TcpListener::bind("127.0.0.1:0").unwrap());
    let started = (node.clone(), listener.local_addr().unwrap().to_string());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            node.connections.fetch_add(1, SeqCst);
            let node = node.clone();
            thread::spawn(move || {
                while let Ok(1..) = pretend::next_request(&stream) {
                    _ = stream.write(match node.requests.fetch_add(1, SeqCst) < refusals {
                        true => b"-OVERLOADED try later\r\n",
                        false => b"*2\r\n$9\r\ncommitted\r\n*0\r\n",
                    });
                }
            });
        }
    });
    started
}

fn payment() -> Transaction {
    Transaction::near("{ann}").add("{ann}", -1).add("{bob}", 1)
}

#[test]
fn callers_that_share_a_budget_resend_no_more_than_it_allows() {
    const CALLERS: usize = 100;
    let ((node, host), began) = (start_node(usize::MAX), Instant::now());
    let budget = RetryBudget::default();
    thread::scope(|scope| {
        for _ in 0..CALLERS {
            let client = Client::new([&host]).with_timeout(Duration::from_secs(2));
            let mut client = client.with_retry_budget(budget.clone());
            scope.spawn(move || {
                assert!(matches!(client.run(&payment()), Err(Error::Unsettled { .. })));
            });
        }
    });
    let allowed = CALLERS + 100 + 10 * (began.elapsed().as_secs() as usize + 1);
    assert!((CALLERS..=allowed).contains(&node.requests.load(SeqCst)));
}

#[test]
fn a_refusal_does_not_cost_a_new_connection_until_it_is_the_fourth() {
    let ((busy, busy_host), (_, other_host)) = (start_node(usize::MAX), start_node(0));
    assert!(Client::new([busy_host, other_host]).run(&payment()).unwrap().is_committed());
    assert_eq!((busy.connections.load(SeqCst), busy.requests.load(SeqCst)), (1, 4));
}
