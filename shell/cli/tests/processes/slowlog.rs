//! `SLOWLOG` on a real node, as a stock client parses it.

use crate::{harness::Cluster, session::Session};

type Entry = (u64, u64, u64, Vec<String>, String, String);

fn entries(host: &str) -> Vec<Entry> {
    tallyport_client::Client::new([host]).insist(redis::cmd("SLOWLOG").arg("GET").arg(-1)).unwrap()
}

#[test]
fn a_request_that_waits_for_a_leader_is_logged_with_the_reason() {
    let mut cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    session.expect("CONFIG SET slowlog-log-slower-than 0; CLIENT SETNAME shop", "OK");
    session.expect("TXN {a}first SET {a} secret SET {b} secret SET {c} secret", "[committed []]");
    let (_, _, _, words, address, name) = entries(cluster.host(0)).remove(0);
    assert_eq!(words[..5], ["TXN", "{a}first", "{a}", "{b}", "{c}"]);
    assert!(words[5].starts_with("(committed ") && words[5].contains(" prepare="), "{words:?}");
    assert!(words.len() == 6 && address.starts_with("127.0.0.1:") && name == "shop");

    session.expect("CONFIG SET slowlog-log-slower-than -1; SLOWLOG RESET", "OK");
    session.expect("GET {a}", "secret");
    session.expect("SLOWLOG LEN", ":0");

    session.expect("CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 1", "OK");
    cluster.kill(&[1, 2]);
    // The first may be sent before the shard is known to be lost. The last is surely not.
    for _ in 0..3 {
        assert!(session.send("SET {a} secret").starts_with("-UN"));
    }
    let [(_, _, _, words, ..)] = &entries(cluster.host(0))[..] else { panic!("only one is kept") };
    assert!(words[2].starts_with("(UNAVAILABLE ") && words[2].contains(" leader="), "{words:?}");
}
