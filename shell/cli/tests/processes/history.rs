//! A key's history and the change feed, as an operator and a Redis client meet them.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, eventually, fails, tallyport},
    session::Session,
};

fn start(nodes: usize, retain: &str) -> (Cluster, Session) {
    let cluster = Cluster::start(nodes);
    let session = Session::open(cluster.host(0));
    output(command(&cluster, &format!("history enable --retain {retain}")));
    (cluster, session)
}

fn command(cluster: &Cluster, arguments: &str) -> Command {
    tallyport(&format!("{arguments} --host {}", cluster.host(0)))
}

#[track_caller]
fn output(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn lines(cluster: &Cluster, arguments: &str) -> Vec<Value> {
    output(command(cluster, arguments))
        .lines()
        .map(|it| serde_json::from_str(it).unwrap())
        .collect()
}

fn text<'a>(line: &'a Value, name: &str) -> &'a str {
    line[name].as_str().unwrap()
}

#[test]
fn each_kind_of_write_has_its_form() {
    let (cluster, mut session) = start(1, "1h");
    let long = "x".repeat(5000);
    session.ask("TXN start SET a 1 HSET h f v; TXN lost IF a ABSENT; TXN idle IF a EXISTS");
    session.ask("INCRBY a 5; APPEND a \"\\; SADD s m; PEXPIREAT s 9000000000000; DEL h");
    session.ask(&format!("SET b {long}; SET b short"));
    redis::cmd("SET").arg(b"\xff").arg("\n\u{e9}").exec(&mut session.0).unwrap();
    let fields: String = (0..2000).map(|field| format!(" {field} v")).collect();
    session.ask(&format!("HSET large{fields}; DEL large"));

    let feed = lines(&cluster, "changes");
    let changes: Vec<_> = feed.iter().map(|line| &line["changes"]).collect();
    assert_eq!(
        [&feed[0]["id"], &feed[1]["id"], &feed[2]["id"]],
        [&json!("start"), &json!("idle"), &Value::Null]
    );
    let expected = [
        json!([{"key": "a", "before": null, "after": "1"}, {"key": "h", "field": "f", "before": null, "after": "v"}]),
        json!([]),
        json!([{"key": "a", "add": 5}]),
        json!([{"key": "a", "before": "6", "after": "6\"\\"}]),
        json!([{"key": "s", "type": "set", "field": "m", "before": null, "after": ""}]),
        json!([]),
        json!([{"key": "h", "field": "f", "before": "v", "after": null}]),
        json!([{"key": "b", "before": null, "after": long}]),
        json!([{"key": "b", "before": long, "after": "short"}]),
        json!([{"key": {"base64": "/w=="}, "before": null, "after": "\n\u{e9}"}]),
    ];
    assert_eq!(changes[..10], expected.each_ref());
    assert_eq!(
        feed[5]["expiries"],
        json!([{"key": "s", "before": null, "after": 9000000000000u64}])
    );
    assert_eq!(changes[10].as_array().unwrap().len(), 2000);
    assert_eq!(changes[11], &json!([{"key": "large", "before": {"omitted": true}, "after": null}]));

    // A key's history outlives the key, and an expiry is a transaction.
    session.ask("SET h 1 PX 1");
    let history = eventually("the expiry", || {
        Some(lines(&cluster, "history key h --json")).filter(|history| history.len() == 4)
    });
    assert_eq!(history[0]["changes"], json!([{"key": "h", "before": "1", "after": null}]));
    assert_eq!(history[2..], [feed[6].clone(), feed[0].clone()]);
}

#[test]
fn the_feed_starts_at_a_cursor_or_a_time_and_divides_into_parts_across_a_restart() {
    let (mut cluster, mut session) = start(3, "1h");
    for number in 0..240 {
        session.ask(&format!("TXN t{number} ADD hot 1 ADD a{number} -1"));
        if number == 119 {
            cluster.restart_dev();
            session = Session::open(cluster.host(0));
        }
    }
    let feed = lines(&cluster, "changes");
    assert!(feed.iter().map(|line| text(line, "id")).eq((0..240).map(|it| format!("t{it}"))));
    assert_eq!(
        lines(&cluster, &format!("changes --after {}", text(&feed[9], "cursor"))),
        feed[10..]
    );
    assert_eq!(
        lines(&cluster, &format!("changes --since {}", text(&feed[120], "time"))),
        feed[120..]
    );
    assert!(lines(&cluster, "history key hot --json").iter().rev().eq(&feed));

    let parts = (1..=3).map(|part| lines(&cluster, &format!("changes --part {part}/3")));
    let mut all: Vec<_> = parts.inspect(|part| assert!(!part.is_empty())).flatten().collect();
    all.sort_by_key(|line| text(line, "cursor").to_owned());
    assert_eq!(all, feed);
}

#[test]
fn a_start_that_would_miss_something_is_an_error() {
    let (cluster, mut session) = start(1, "1h");
    let refusal = |arguments: &str| fails(command(&cluster, arguments));
    session.ask("SET a 1");
    let cursor = text(&lines(&cluster, "changes")[0], "cursor").to_owned();
    assert!(refusal(&format!("changes --after {}", &cursor[1..])).contains("invalid cursor"));
    assert!(refusal("changes --since 2020-01-01T00:00:00+02:00").contains("TOOOLD"));
    assert!(refusal("changes --since yesterday").contains("invalid time"));

    session.ask("HISTORY DISABLE; SET a 2");
    assert!(refusal("changes").contains("NOHISTORY"));
    session.expect("HISTORY ENABLE 3600; SET a 3; SET a 4", "OK");
    assert!(refusal(&format!("changes --after {cursor}")).contains("TOOOLD"));

    let after = format!("changes --after {}", text(&lines(&cluster, "changes")[0], "cursor"));
    assert_eq!(lines(&cluster, &after).len(), 1);
    session.expect("HISTORY ENABLE 1", "OK");
    eventually("its deletion", || lines(&cluster, "history key a --json").is_empty().then_some(()));
    assert!(refusal(&after).contains("TOOOLD"));
}

#[test]
fn a_transaction_that_writes_many_megabytes_does_not_stop_the_feed() {
    let (cluster, mut session) = start(1, "1h");
    let edits: String = (0..4).map(|key| format!("SETRANGE {{a}}{key} 1048575 x; ")).collect();
    assert!(session.ask(&format!("MULTI; {edits}EXEC")).starts_with('['));
    session.ask("SET last 1");
    let sizes = |line: &Value| line["changes"].as_array().unwrap().len();
    assert_eq!(lines(&cluster, "changes").iter().map(sizes).collect::<Vec<_>>(), [4, 1]);
}

#[test]
fn a_user_sees_only_the_keys_that_it_may_read() {
    let (_cluster, mut session) = start(1, "1h");
    session.ask("TXN order SET ann:wallet 1 SET secret 2; ACL SETUSER ann on >pw ~ann:* +@read");
    eventually("a login", || (session.send("AUTH ann pw") == "OK").then_some(()));
    let shown = session.ask("HISTORY KEY ann:wallet");
    assert!(
        shown.contains("ann:wallet") && shown.contains("redacted") && !shown.contains("secret")
    );
    for refused in ["HISTORY KEY secret", "CHANGES", "HISTORY DISABLE"] {
        session.expect(refused, "-NOPERM");
    }
}

#[test]
fn a_consumer_waits_for_the_keys_that_it_names() {
    let (cluster, mut session) = start(1, "1h");
    let mut consumer = Session::open(cluster.host(0));
    let id = consumer.ask("CLIENT ID");
    let await_consumer = |session: &mut Session| {
        eventually("a wait", || {
            session.ask("INFO clients").contains("blocked_clients:1").then_some(())
        })
    };
    // A look that a starved node refuses ends the wait with an empty page.
    let mut wait_for = |pattern: &str| {
        eventually("a transaction or an error", || {
            let reply = consumer.ask(&format!("CHANGES MATCH {pattern} BLOCK 0"));
            (!reply.contains(" [] ")).then_some(reply)
        })
    };
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| wait_for("inv:*"));
        await_consumer(&mut session);
        session.ask("TXN gift ADD wallet:ann 5");
        session.ask("TXN sale ADD wallet:ann -1 HSET inv:ann sword 1");
        let page = waiting.join().unwrap();
        assert!(
            page.contains("sale") && page.contains("wallet:ann") && !page.contains("gift"),
            "{page}"
        );
    });
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| wait_for("none"));
        let unblock = format!("CLIENT UNBLOCK {} ERROR", &id[1..]);
        eventually("an end of the wait", || (session.ask(&unblock) == ":1").then_some(()));
        assert!(waiting.join().unwrap().starts_with("-UNBLOCKED"));
    });
    let feed = lines(&cluster, "changes --match inv:* --match none");
    assert_eq!(Vec::from_iter(feed.iter().map(|line| text(line, "id"))), ["sale"]);
}
