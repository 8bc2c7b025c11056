//! A command that changes its connection cannot be sent to whichever node answers.

use std::time::Duration;

use tallyport_client::{Client, Error, redis::cmd};

#[test]
fn a_snapshot_is_refused_before_anything_is_sent() {
    let mut client = Client::new(["127.0.0.1:1"]).with_timeout(Duration::ZERO);
    let refusal = client.insist::<()>(cmd("snapshot").arg("BEGIN")).unwrap_err();
    assert!(matches!(&refusal, Error::Refused(line) if line.contains("of its own")), "{refusal}");
}
