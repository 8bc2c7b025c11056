//! What the client makes of nodes that will not serve it. The nodes here only say one thing each.

mod pretend;

use std::{io::Write, net::TcpListener};

use tallyport_client::{Client, Error, Transaction};

const HANGS_UP: &str = "";
const FULL: &str = "-ERR max number of clients reached\r\n";
const LOCKED: &str = "-NOAUTH Authentication required.\r\n";
const COMMITS: &str = "*2\r\n$9\r\ncommitted\r\n*0\r\n";

/// A client of nodes that each take one request, give their reply, and hang up.
fn client_of<const N: usize>(replies: [&'static str; N]) -> Client {
    Client::new(replies.map(|reply| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                _ = pretend::next_request(&stream).and_then(|_| stream.write(reply.as_bytes()));
            }
        });
        address
    }))
}

fn payment() -> Transaction {
    Transaction::near("{ann}").add("{ann}", -1).add("{bob}", 1)
}

#[test]
fn a_node_with_no_room_for_another_client_is_passed_over() {
    assert!(client_of([HANGS_UP, FULL, COMMITS]).run(&payment()).unwrap().is_committed());
}

#[test]
fn being_locked_out_is_a_refusal_only_if_no_copy_went_before() {
    assert!(matches!(client_of([LOCKED]).run(&payment()), Err(Error::Refused(_))));
    assert!(matches!(client_of([HANGS_UP, LOCKED]).run(&payment()), Err(Error::Unsettled { .. })));
}

#[test]
fn nor_is_a_missing_script_a_refusal_once_a_copy_has_gone_out() {
    let ending = client_of([HANGS_UP, "-NOSCRIPT No matching script.\r\n"]).run(&payment());
    assert!(matches!(ending, Err(Error::Unsettled { .. })), "{ending:?}");
}

#[test]
fn nor_is_a_script_that_one_node_cannot_compile_or_finish() {
    for error in ["-ERR Error compiling script\r\n", "-ERR script used too much CPU time\r\n"] {
        assert!(matches!(client_of([error]).run(&payment()), Err(Error::Refused(_))));
        let ending = client_of([HANGS_UP, error]).run(&payment());
        assert!(matches!(ending, Err(Error::Unsettled { .. })), "{ending:?}");
    }
}

#[test]
fn a_scripts_error_that_only_begins_like_a_temporary_one_is_final() {
    let ending = client_of(["-UNKNOWN_ITEM sword\r\n", COMMITS]).run(&payment());
    assert!(matches!(ending, Err(Error::Refused(_))), "{ending:?}");
}
