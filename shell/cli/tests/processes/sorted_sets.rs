//! Sorted sets together with everything else, as a Redis client and an operator meet them.

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, eventually, tallyport},
    session::Session,
};

#[track_caller]
fn operate(cluster: &Cluster, arguments: &str) -> String {
    let output = tallyport(&format!("{arguments} --host {}", cluster.host(0))).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Gives each player below `size` that number as a score.
fn fill(session: &mut Session, key: &str, size: usize) {
    for first in (0..size).step_by(5000) {
        let members: String = (first..first + 5000).map(|it| format!(" {it} p{it}")).collect();
        session
            .expect(&format!("MULTI; TXID {key}{first}; ZADD {key}{members}; EXEC"), "[OK :5000]");
    }
}

#[test]
fn a_sale_takes_its_listing_once_and_history_says_what_it_was() {
    let cluster = Cluster::start(3);
    let [mut ann, mut bob] = [0, 1].map(|node| Session::open(cluster.host(node)));
    operate(&cluster, "history enable --retain 1h");
    ann.expect(
        "TXN open ZADD market 30 sword ZADD market 2.5 cap SET wallet 100",
        "[committed []]",
    );
    let sale = "NOTE sale ZIF market sword LE 30 ZIF market sword EXISTS SIF buyers ann ABSENT \
                ZREM market sword ADD wallet -30 SADD buyers ann EXPIRE buyers 1000 \
                ZINCRBY spent 30 ann ZSCORE spent ann";
    ann.expect(&format!("TXN sale-1 {sale}"), "[committed [30]]");
    bob.expect(&format!("TXN sale-1 {sale}"), "[committed [30]]");
    bob.expect(&format!("TXN sale-2 {sale}"), "[aborted guard :3]");
    bob.expect("TXN sale-3 SIF buyers ann ABSENT", "[aborted guard :1]");
    bob.expect("TXN sale-4 ZADD wallet 1 ann", "[aborted wrongtype :1]");
    bob.expect("OUTCOME sale-1", "[committed [30]]");
    bob.expect(
        "MULTI; ZRANGE market 0 -1 WITHSCORES; GET wallet; PERSIST buyers; EXEC",
        "[[cap 2.5] 70 :1]",
    );
    assert!(bob.ask("ASYNC 1 TXN later EXPIRE buyers 5").starts_with("[:1 -ERR"));

    let history = operate(&cluster, "history key market --json");
    let line: Value = serde_json::from_str(history.lines().next().unwrap()).unwrap();
    assert_eq!([&line["id"], &line["note"]], ["sale-1", "sale"]);
    let changes = json!([
        {"key": "buyers", "type": "set", "field": "ann", "before": null, "after": ""},
        {"key": "market", "type": "zset", "field": "sword", "before": "30", "after": null},
        {"key": "spent", "type": "zset", "field": "ann", "before": null, "after": "30"},
        {"key": "wallet", "add": -30},
    ]);
    assert_eq!(line["changes"], changes);

    ann.ask("WATCH market");
    bob.ask("ZADD market 3 cap");
    assert_eq!(ann.send("MULTI; ZPOPMIN market; EXEC"), "nil");
}

#[test]
fn a_large_leaderboard_is_ranked_combined_pinned_and_restored() {
    let cluster = Cluster::start(3);
    let [mut player, mut auditor] = [0, 1].map(|node| Session::open(cluster.host(node)));
    fill(&mut player, "board", 30_000);
    player.ask("SADD friends p7 p29000 p512 nobody");
    player.expect("ZINTER 2 board friends WEIGHTS 1 0 WITHSCORES", "[p7 7 p512 512 p29000 29000]");
    player.expect("ZDIFFSTORE strangers 2 friends board; ZRANGE strangers 0 -1", "[nobody]");
    let reads = ["ZREVRANK board p100", "ZREVRANGE board 0 1", "ZCOUNT board (10 20000"];
    let expected = [":29899", "[p29999 p29998]", ":19990"];
    // A leader may still be moving to its place, which loses the snapshot.
    eventually("a snapshot that lasts", || {
        auditor.ask("RESET; SNAPSHOT BEGIN");
        player.ask("ZADD board 50000 p50");
        let seen = reads.map(|read| auditor.ask(read));
        player.ask("ZADD board 50 p50");
        let lasted = !seen.iter().any(|reply| reply.starts_with("-SNAPSHOTLOST"));
        lasted.then(|| assert_eq!(seen, expected))
    });
    drop(auditor);

    let (backup, restored) = (cluster.path("backup"), Cluster::start(1));
    operate(&cluster, &format!("backup --to {}", backup.display()));
    operate(&restored, &format!("restore --from {}", backup.display()));
    let mut player = Session::open(restored.host(0));
    assert_eq!(reads.map(|read| player.ask(read)), expected);
    player.expect("ZREMRANGEBYRANK board 0 -3; ZRANGE board 0 -1", "[p29998 p29999]");
}
