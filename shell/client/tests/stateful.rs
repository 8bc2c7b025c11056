//! A command that changes its connection cannot be sent to whichever node answers.

mod pretend;

use std::{io::Write, net::TcpListener, time::Duration};

use tallyport_client::{Client, Error, redis::cmd};

#[test]
fn a_snapshot_is_refused_before_anything_is_sent() {
    let mut client = Client::new(["127.0.0.1:1"]).with_timeout(Duration::ZERO);
    let refusal = client.insist::<()>(cmd("snapshot").arg("BEGIN")).unwrap_err();
    assert!(matches!(&refusal, Error::Refused(line) if line.contains("of its own")), "{refusal}");
}

/// A node that says `OK` to so many requests of a connection, and hangs up at the next.
fn node_that_answers(requests: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            for _ in 0..requests {
                _ = pretend::next_request(&stream).and_then(|_| stream.write(b"+OK\r\n"));
            }
            _ = pretend::next_request(&stream);
        }
    });
    address
}

#[test]
fn a_block_does_not_commit_on_a_connection_that_lacks_its_watch() {
    let mut client = Client::new([node_that_answers(1), node_that_answers(4)]);
    let mut pay = || -> Result<(), Error> {
        client.call::<()>(cmd("WATCH").arg("wallet"))?;
        // The first node hangs up, and this moves to the second without a word.
        client.insist::<()>(cmd("GET").arg("wallet"))?;
        client.call::<()>(&cmd("MULTI"))?;
        client.call::<()>(cmd("SET").arg("wallet").arg(70))?;
        client.call(&cmd("EXEC"))
    };
    let ending = pay();
    assert!(matches!(&ending, Err(Error::Refused(it)) if it.contains("of its own")), "{ending:?}");
}

#[test]
fn a_command_that_would_leave_a_reply_behind_or_end_a_block_early_is_refused() {
    let mut client = Client::new([node_that_answers(9)]).with_timeout(Duration::ZERO);
    for name in ["unsubscribe", "PUNSUBSCRIBE", "SUNSUBSCRIBE", "TXID", "EXEC", "DISCARD"] {
        let ending = client.insist::<()>(cmd(name).arg("a").arg("b"));
        assert!(matches!(&ending, Err(Error::Refused(it)) if it.contains("of its own")), "{name}");
    }
}
