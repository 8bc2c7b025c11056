//! The Rust client, against a real cluster.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use tallyport_client::{Client, Error, Members, Outcome, Test, Transaction, redis::Value};

use crate::harness::{Cluster, TIMEOUT, eventually};

#[test]
fn every_clause_and_every_kind_of_ending() {
    let cluster = Cluster::start(1);
    let mut client = Client::new(cluster.hosts());
    let text = |text: &str| Value::BulkString(text.into());
    let all =
        (Transaction::near("n").set("n", 5).add("n", 2).hset("h", "f", "x").hadd("h", "g", 3))
            .require("n", Test::Above(6))
            .require("n", Test::AtLeast(7))
            .require("n", Test::AtMost(7))
            .require("n", Test::Below(8))
            .require_field("h", "f", Test::Equals(b"x"))
            .require_field("h", "f", Test::Differs(b"y"))
            .hdel("h", "f")
            .require_field("h", "f", Test::Absent)
            .get("n")
            .hget("h", "g")
            .del("n")
            .get("n");
    let committed = Outcome::Committed(vec![text("7"), text("3"), Value::Nil]);
    assert_eq!(client.peek(all.id()).unwrap(), None);
    assert_eq!(client.run(&all).unwrap(), committed, "a peek does not fence");
    assert_eq!(client.peek(all.id()).unwrap(), Some(committed));

    let aborted = |reason: &str, clause| Outcome::Aborted { reason: reason.into(), clause };
    let guarded = Transaction::with_id("guarded").get("n").require("n", Test::Exists);
    assert_eq!(client.run(&guarded).unwrap(), aborted("guard", 2));
    assert_eq!(client.outcome("late").unwrap(), aborted("fenced", 0));
    assert_eq!(client.run(&Transaction::with_id("late").del("h")).unwrap(), aborted("fenced", 0));
    let reused = client.run(&Transaction::with_id("guarded").del("h"));
    assert!(matches!(reused, Err(Error::Refused(line)) if line.starts_with("IDREUSED")));
}

#[test]
fn each_payment_happens_once_though_the_node_in_use_is_killed() {
    let mut cluster = Cluster::start(3);
    let connect = || Client::new(cluster.hosts()).with_timeout(TIMEOUT);
    let (payers, mut auditor) = ([(); 8].map(|()| connect()), connect());
    let (paid, done) = (&AtomicI64::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        for mut client in payers {
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    let payment = Transaction::near("{ann}").add("{ann}", -1).add("{bob}", 1);
                    assert!(client.run(&payment).unwrap().is_committed());
                    paid.fetch_add(1, Relaxed);
                }
            });
        }
        let await_payments = || {
            let goal = paid.load(Relaxed) + 100;
            eventually("payments", || (paid.load(Relaxed) >= goal).then_some(()));
        };
        await_payments();
        cluster.kill(&[0]);
        await_payments();
        done.store(true, Relaxed);
    });
    let balances: (i64, i64) =
        auditor.insist(redis::cmd("MGET").arg("{ann}").arg("{bob}")).unwrap();
    assert_eq!(balances, (-paid.load(Relaxed), paid.load(Relaxed)));
}

#[test]
fn a_commit_whose_script_returns_an_error_is_a_commit() {
    let cluster = Cluster::start(1);
    let mut client = Client::new(cluster.hosts());
    let script = "return {redis.pcall('HGET', KEYS[1], 'field')}";
    let mut payment = tallyport_client::redis::cmd("TXN");
    payment.arg(&["paid", "ADD", "n", "1", "EVAL", script, "1", "n", "0"]);
    for outcome in [client.insist(&payment), client.outcome("paid")] {
        let Ok(Outcome::Committed(values)) = &outcome else { panic!("{outcome:?}") };
        assert!(matches!(values[0].as_sequence(), Some([Value::ServerError(_)])), "{values:?}");
    }
}

#[test]
fn a_client_begins_at_a_node_that_is_not_among_the_known_members() {
    let cluster = Cluster::start(1);
    let members = Members::follow(vec![cluster.host(0).into()], Default::default());
    let alias = cluster.host(0).replace("127.0.0.1", "localhost");
    for (first, answering) in [(&*alias, &*alias), (&cluster.spare_address(0), cluster.host(0))] {
        let mut client = members.client_at(first);
        client.insist::<()>(&redis::cmd("PING")).unwrap();
        assert_eq!(client.host(), answering);
    }
}
