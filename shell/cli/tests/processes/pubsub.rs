//! Publishing and subscribing, between the nodes of a real cluster.

use crate::{harness::Cluster, session::Session};

fn subscriber(host: &str) -> Session {
    let mut session = Session::open(host);
    session.expect("SUBSCRIBE news", "[subscribe news :1]");
    session
}

/// The messages that come before `end`.
fn messages(subscriber: &mut Session) -> Vec<String> {
    let mut next =
        || redis::from_redis_value::<Vec<String>>(subscriber.0.recv_response().unwrap()).unwrap();
    std::iter::from_fn(|| next().pop().filter(|message| message != "end")).collect()
}

#[test]
fn only_what_commits_is_published_and_only_once() {
    let cluster = Cluster::start(3);
    cluster.await_calm();
    let mut subscriber = subscriber(cluster.host(2));
    let script = "redis.call('publish','news',ARGV[1])return(redis.call('incr',KEYS[1])) 1";
    for node in [0, 1] {
        let mut publisher = Session::open(cluster.host(node));
        publisher.ask("MULTI; TXID one; SET text a; PUBLISH news block; EXEC");
        publisher.expect("MULTI; TXID two; PUBLISH news failed; INCR text; EXEC", "-EXECABORT");
        publisher
            .expect(&format!("MULTI; TXID three; EVAL {script} count script; EXEC"), "[OK :1]");
        publisher.expect(&format!("EVAL {script} text failed"), "-ERR");
        publisher
            .expect(&format!("TXN four NOTE sale EVAL {script} count 1 txn"), "[committed [:2]]");
        publisher.expect(
            &format!("TXN five EVAL {script} count 1 failed IF text ABSENT"),
            "[aborted guard :2]",
        );
    }
    Session::open(cluster.host(0)).ask("PUBLISH news end");
    assert_eq!(messages(&mut subscriber), ["block", "script", "txn"]);
}

#[test]
fn a_subscriber_that_does_not_read_is_closed() {
    let cluster = Cluster::start(1);
    cluster.await_calm();
    let (_stalled, mut publisher) = (subscriber(cluster.host(0)), Session::open(cluster.host(0)));
    let command = format!("PUBLISH news {}", "x".repeat(1 << 20));
    assert!((0..64).any(|_| publisher.ask(&command) == ":0"));
    assert!(publisher.ask("INFO clients").contains("total_subscribers_closed:1"));
}

#[test]
fn channels_need_rights() {
    let cluster = Cluster::start_secure(1);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER shop on >secret ~* &shop:* +@read +@write", "OK");
    let mut shop = Session::log_in(&cluster, 0, "shop secret");
    for forbidden in [
        "PUBLISH news a",
        "MULTI; SET a 1; PUBLISH news a; EXEC",
        "SUBSCRIBE shop:1 news",
        "PSUBSCRIBE *",
        "PUBSUB CHANNELS",
        "EVAL redis.call('publish','news','a') 0",
    ] {
        shop.expect(forbidden, "-NOPERM");
    }
    shop.expect("GET a", "nil");
    shop.expect("PSUBSCRIBE shop:*", "[psubscribe shop:* :1]");
    admin.expect("PUBSUB NUMPAT", ":1");
    admin.expect("ACL SETUSER shop &", "-ERR");
    admin.expect("ACL SETUSER shop resetchannels", "OK");
    shop.expect_end();
}
