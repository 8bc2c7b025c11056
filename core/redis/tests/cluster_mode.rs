//! What a session says on the cluster-mode port, and which commands it may answer `MOVED`.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId, ReplicaId, Timestamp,
    placement::{Assignment, Member, Profile, Redirect, Role, ShardMap, Topology},
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_redis::{Call, CallId, Moment, Response, Session};

/// A connection to node 1, which at first is cut off and sends every slot to node 2.
struct Connection {
    session: Session,
    now: Instant,
    is_cut_off: bool,
    /// How many requests have reached the node.
    requests: usize,
}

impl Connection {
    fn new(is_cluster_mode: bool) -> Connection {
        let session = Session::new(1).in_cluster_mode(is_cluster_mode);
        Connection { session, now: Instant(0), is_cut_off: true, requests: 0 }
    }

    /// Sends lines in one write, a second after the last, and returns the requests that they become.
    fn start(&mut self, lines: &str) -> Vec<(CallId, Request)> {
        self.wait(1000);
        self.session.receive(format!("{}\r\n", lines.replace("; ", "\r\n")).as_bytes(), self.now);
        self.poll()
    }

    /// Lets so many milliseconds pass on a node that is running, and so polls a redirected session.
    fn wait(&mut self, millis: u64) {
        for _ in 0..millis / 100 {
            self.now = self.now + Duration::from_millis(100);
            assert!(!self.session.is_redirected() || self.poll().is_empty());
        }
    }

    fn poll(&mut self) -> Vec<(CallId, Request)> {
        let mut requests = Vec::new();
        while let Some((id, call)) = self.session.poll(self.now) {
            let redirect = self.is_cut_off.then(|| Redirect { address: "[::1]:2".into() });
            match call {
                Call::Redirect(_) => self.session.respond(id, Response::Redirect(redirect)),
                Call::Topology => self.session.respond(id, Response::Topology(Some(topology()))),
                Call::InfoFields => self.session.respond(id, Response::InfoFields(Vec::new())),
                Call::Request(request) => requests.push((id, request)),
                other => panic!("{other:?}"),
            }
        }
        requests
    }

    /// Answers these requests and any that follow, and returns the output with a space for each CRLF.
    fn finish(&mut self, mut requests: Vec<(CallId, Request)>) -> String {
        while let Some((id, request)) = requests.pop() {
            self.requests += 1;
            self.session.respond(id, Response::Answer(answer(request)));
            requests.extend(self.poll());
        }
        let output = String::from_utf8_lossy(self.session.output()).replace("\r\n", " ");
        self.session.written(self.session.output().len());
        output.trim_end().to_owned()
    }

    fn send(&mut self, lines: &str) -> String {
        let requests = self.start(lines);
        self.finish(requests)
    }

    /// Which of so many tries, counted from 1, are answered `MOVED`.
    fn moved(&mut self, lines: &str, tries: usize) -> Vec<usize> {
        (1..=tries).filter(|_| self.send(lines).contains("MOVED")).collect()
    }
}

fn answer(request: Request) -> Answer {
    match request {
        Request::Read(steps) | Request::MergedRead(steps) => {
            Answer::Snapshot { at: Timestamp(1), outputs: vec![Output::Nil; steps.len()] }
        }
        Request::Continuation { request, .. } => answer(*request),
        _ => Answer::Final(Outcome::Committed { outputs: Vec::new(), memo: Default::default() }),
    }
}

/// Two shards on three nodes, of which the third has no cluster-mode port.
fn topology() -> Box<Topology> {
    let profile = |node: u64| Profile {
        id: NodeId(node),
        client: format!("client:{node}"),
        cluster_mode: if node < 3 { format!("host:{node}") } else { String::new() },
        peer: format!("peer:{node}"),
        zone: String::new(),
        workers: 1,
    };
    let member =
        |node| (NodeId(node), Arc::new(Member { profile: profile(node), role: Role::Active }));
    let assignment = Arc::new(Assignment {
        target: [1, 2, 3].map(|node| ReplicaId::new(NodeId(node), 0)).into(),
        leaving: Vec::new(),
        initial_voters: Vec::new(),
        generation: 0,
        rebuild: None,
        replicas_before_loss: 0,
        defers_promotion: false,
        cuts: Vec::new(),
    });
    let map = ShardMap {
        cluster: ClusterId(1),
        version: 7,
        stamp: 0,
        lineage: Default::default(),
        shards: 2,
        members: [1, 2, 3].map(member).into(),
        groups: [0, 1].map(|shard| (GroupId(shard), assignment.clone())).into(),
        users: Default::default(),
    };
    let (leaders, exited) = (vec![NodeId(2), NodeId(1)], Vec::new());
    Box::new(Topology { map: Arc::new(map), me: profile(1), leaders, exited })
}

#[test]
fn cluster_describes_each_shard_with_its_leader_first() {
    let mut connection = Connection::new(true);
    let mut send = |line| connection.send(line).replace(&"0".repeat(39), "n");
    let (first, second) = ("*4 $4 host :1 $40 n1 *0", "*4 $4 host :2 $40 n2 *0");
    assert_eq!(
        send("CLUSTER SLOTS"),
        format!("*2 *4 :0 :8191 {second} {first} *4 :8192 :16383 {first} {second}")
    );
    assert!(send("CLUSTER NODES").contains(
        " n1 host:1@0 myself,master - 0 0 7 connected 8192-16383\nn2 host:2@0 master - 0 0 7 connected 0-8191"
    ));
    assert!(send("CLUSTER SHARDS").starts_with(
        "*2 *4 $5 slots *2 :0 :8191 $5 nodes *2 *14 $2 id $40 n2 $4 port :2 $2 ip $4 host \
         $8 endpoint $4 host $4 role $6 master"
    ));
    assert!(send("CLUSTER INFO").contains("cluster_known_nodes:2 cluster_size:2"));
    assert_eq!(send("CLUSTER MYID"), "$40 n1");
    assert_eq!(send("CLUSTER KEYSLOT x{foo}"), ":12182");
    assert!(send("INFO cluster").contains("cluster_enabled:1"));
}

#[test]
fn an_id_is_the_only_key_of_a_transaction_on_this_port_alone() {
    let getkeys = "COMMAND GETKEYS TXN id DEL a DEL b";
    assert_eq!(Connection::new(true).send(getkeys), "*1 $2 id");
    assert_eq!(Connection::new(false).send(getkeys), "*2 $1 a $1 b");
    for name in ["txn", "outcome", "peek", "txid"] {
        let info = Connection::new(true).send(&format!("COMMAND INFO {name}"));
        assert!(info.contains(":1 :1 :1") && !info.contains("movablekeys"), "{info}");
    }
}

#[test]
fn moved_has_no_effect_and_needs_a_node_that_stays_cut_off() {
    for command in ["GET foo", "TXN {foo}1 DEL a", "OUTCOME {foo}1"] {
        let mut connection = Connection::new(true);
        assert_eq!(connection.moved(command, 7), []);
        connection.is_cut_off = false;
        assert_eq!(connection.moved(command, 100), []);
        connection.is_cut_off = true;
        assert_eq!(connection.moved(command, 7), []);
        assert_eq!(connection.send(command), "-MOVED 12182 ::1:2");
        assert_eq!(connection.requests, 114);
        assert_eq!(Connection::new(false).moved(command, 100), []);
    }
}

#[test]
fn writes_without_ids_pipelines_and_blocks_are_never_moved() {
    for lines in [
        "MSET a 1",
        "GET a; GET b",
        "TXN 1 DEL a; TXN 2 DEL a",
        "MULTI; GET a; EXEC",
        "ASYNC 1 GET a",
    ] {
        assert_eq!(Connection::new(true).moved(lines, 30), [], "{lines}");
    }
    for before in ["MULTI", "WATCH a", "READONLY", "GET a; MSET a 1"] {
        let mut connection = Connection::new(true);
        connection.send(before);
        assert_eq!(connection.moved("GET a", 30), [], "after {before}");
    }
}

#[test]
fn moved_waits_for_the_replies_before_it() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("TXN {foo}0 DEL foo", 6), []);
    let write = connection.start("TXN {foo}1 DEL foo");
    assert!(connection.start("TXN {foo}2 DEL foo").is_empty());
    assert_eq!(connection.finish(write), "*2 $9 committed *0 -MOVED 12182 ::1:2");
}

/// Each of these writes without an ID.
const PLAIN_WRITES: [&str; 3] = ["MSET foo 1", "MULTI; MSET foo 1; EXEC", "ASYNC 1 MSET foo 1"];

#[test]
fn no_moved_follows_a_write_that_its_client_might_repeat() {
    for write in PLAIN_WRITES {
        for command in ["GET foo", "TXN {foo}1 DEL a"] {
            let mut connection = Connection::new(true);
            connection.send(write);
            assert_eq!(connection.moved(command, 100), [], "{command} after {write}");
        }
    }
    // A write counts although it is still waiting for its key.
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("PEEK foo", 7), []);
    let mut started = connection.start("TXN 1 DEL a; MSET a 1");
    started.extend(connection.start("TXN foo DEL a"));
    assert!(!connection.finish(started).contains("MOVED"));
}

#[test]
fn no_moved_follows_a_write_that_a_read_before_it_would_see_if_sent_again() {
    for (before, moved) in [("PING", &[][..]), ("CLIENT UNORDERED ON", &[8])] {
        let mut connection = Connection::new(true);
        connection.send(before);
        connection.send("GET foo; TXN {foo}1 DEL foo");
        assert_eq!(connection.moved("TXN {foo}2 DEL a", 9), moved, "after {before}");
    }
    // Reads that follow every write would see the same writes again.
    let mut connection = Connection::new(true);
    connection.send("TXN {foo}1 DEL foo; GET foo");
    assert_eq!(connection.moved("PEEK {foo}1", 9), [8]);
}

#[test]
fn nor_if_that_read_came_before_the_connection_was_put_back_in_order() {
    for back in ["CLIENT UNORDERED OFF", "RESET"] {
        let mut connection = Connection::new(true);
        connection.send(&format!("CLIENT UNORDERED ON; GET foo; {back}; TXN {{foo}}1 DEL foo"));
        let send = |number| connection.send(&format!("TXN {{foo}}{number} DEL a"));
        assert!(!(2..30).map(send).any(|reply| reply.contains("MOVED")), "after {back}");
    }
}

#[test]
fn nor_does_one_follow_a_write_behind_a_read_that_was_refused() {
    let mut connection = Connection::new(true);
    let started = connection.start("TXN {foo}0 DEL foo; GET foo");
    connection.wait(3000);
    assert!(connection.finish(started).contains("-OVERLOADED"));
    assert_eq!(connection.moved("TXN {foo}1 DEL foo", 30), []);
}

#[test]
fn nor_if_that_read_was_refused_because_its_connection_was_overloaded() {
    for (before, lines, moved) in [
        ("CLIENT UNORDERED ON", "", &[8][..]),
        ("PING", "", &[]),
        ("PING", "GET foo\r\n", &[]),
        ("PING", "MULTI\r\nGET foo\r\nEXEC\r\n", &[]),
        ("PING", "SET foo 1\r\n", &[]),
        ("CLIENT UNORDERED ON", "SET foo 1\r\n", &[]),
        ("CLIENT UNORDERED ON", "MULTI\r\nSET foo 1\r\nEXEC\r\n", &[]),
    ] {
        let (mut connection, mut started) = (Connection::new(true), Vec::new());
        connection.send(before);
        connection.is_cut_off = false;
        // Four blocks arrive for each that is answered.
        for number in 0..600 {
            let last = if number == 599 { lines } else { "" };
            let input = format!("MULTI\r\nTXID {number}\r\nMSET k{number} 1\r\nEXEC\r\n{last}");
            connection.now = connection.now + Duration::from_millis(1);
            connection.session.receive(input.as_bytes(), connection.now);
            started.extend(connection.poll());
            if number % 4 == 3 {
                let (id, request) = started.remove(0);
                connection.session.respond(id, Response::Answer(answer(request)));
            }
        }
        let replies = connection.finish(started);
        assert!(replies.contains("-OVERLOADED") && !replies.contains("$-1"), "{lines}");
        connection.is_cut_off = true;
        assert_eq!(connection.moved("TXN {foo}1 DEL foo", 9), moved, "after {lines}");
    }
}

/// A refused block stops a redirect by itself, so here no block is refused.
#[test]
fn nor_if_that_read_is_the_only_command_that_was_refused() {
    let is_refused = |&count: &usize| Connection::flooded("PING", count, "").1.contains("-OVER");
    let count = (1..600).find(is_refused).expect("the flood overloads it") - 1;
    let mut control = Connection::flooded("PING", count, "").0;
    assert_eq!(control.moved("TXN {foo}1 DEL foo", 9), [8]);
    for lines in ["GET foo\r\n", "MULTI\r\nGET foo\r\nEXEC\r\n"] {
        let (mut connection, replies) = Connection::flooded("PING", count, lines);
        assert!(replies.matches("-OVERLOADED").count() == 1 && !replies.contains("$-1"), "{lines}");
        assert_eq!(connection.moved("TXN {foo}1 DEL foo", 9), [], "after {lines}");
    }
}

impl Connection {
    /// One that has sent so many blocks and then these lines, and its replies. Its node is then cut off.
    fn flooded(before: &str, blocks: usize, lines: &str) -> (Connection, String) {
        let (mut connection, mut started) = (Connection::new(true), Vec::new());
        connection.send(before);
        connection.is_cut_off = false;
        // Four blocks arrive for each that is answered.
        for number in 0..=blocks {
            let block = format!("MULTI\r\nTXID {number}\r\nMSET k{number} 1\r\nEXEC\r\n");
            let input = if number == blocks { lines } else { &block };
            connection.now = connection.now + Duration::from_millis(1);
            connection.session.receive(input.as_bytes(), connection.now);
            started.extend(connection.poll());
            if number % 4 == 3 {
                let (id, request) = started.remove(0);
                connection.session.respond(id, Response::Answer(answer(request)));
            }
        }
        let replies = connection.finish(started);
        connection.is_cut_off = true;
        (connection, replies)
    }
}

impl Connection {
    /// One that has read and traded, and whose node has since been cut off.
    fn of_trader() -> Connection {
        let mut connection = Connection::new(true);
        connection.is_cut_off = false;
        connection.send("GET foo");
        connection.send("TXN {foo}1 DEL foo");
        connection.is_cut_off = true;
        connection
    }

    /// Sends a line, gives any request this answer, and says whether the reply was `MOVED`.
    fn is_moved(&mut self, line: &str, answer: Answer) -> bool {
        for (id, _) in self.start(line) {
            self.session.respond(id, Response::Answer(answer.clone()));
        }
        let rest = self.poll();
        self.finish(rest).contains("MOVED")
    }
}

/// An expected failure: see journal/bugs/connections/stuck-on-cut-off-node.md.
#[test]
#[should_panic(expected = "it is never sent away")]
fn expected_failure_a_trader_that_resends_a_txn_is_sent_away_from_a_node_that_is_cut_off() {
    let mut connection = Connection::of_trader();
    let is_moved = (0..100).any(|_| connection.is_moved("TXN {foo}x DEL foo", Answer::Unavailable));
    assert!(is_moved, "it is never sent away");
}

#[test]
fn a_trader_whose_connection_is_unordered_is_sent_away() {
    for line in ["TXN {foo}2 DEL foo", "GET foo"] {
        let mut connection = Connection::new(true);
        connection.is_cut_off = false;
        for before in ["CLIENT UNORDERED ON", "GET foo", "TXN {foo}1 DEL foo"] {
            connection.send(before);
        }
        connection.is_cut_off = true;
        assert_eq!((0..9).find(|_| connection.is_moved(line, Answer::Unavailable)), Some(7));
    }
}

/// An expected failure: see journal/bugs/connections/stuck-on-cut-off-node.md.
#[test]
#[should_panic(expected = "it is never sent away")]
fn expected_failure_a_trader_that_resends_only_a_read_is_sent_away_from_a_node_that_is_cut_off() {
    let mut connection = Connection::of_trader();
    let is_sent_away =
        |_| connection.is_moved("GET foo", Answer::Unavailable) || connection.session.is_finished();
    assert!((0..60).any(is_sent_away), "it is never sent away");
}

#[test]
fn a_trader_is_not_sent_away_by_commands_that_one_pipeline_may_hold() {
    let lines: [fn(usize) -> String; 3] = [
        |number| format!("TXN {{foo}}x{number} DEL foo"),
        |number| format!("TXN {{foo}}x DEL foo{number}"),
        |_| "PEEK {foo}1".into(),
    ];
    for line in lines {
        let mut connection = Connection::of_trader();
        assert!((0..30).all(|it| !connection.is_moved(&line(it), Answer::Unavailable)));
    }
}

#[test]
fn nor_if_anything_since_the_first_send_may_have_had_an_effect() {
    let resent = "TXN {foo}2 DEL a";
    for between in [None, Some(Answer::Unknown), Some(answer(Request::Outages))] {
        let mut connection = Connection::of_trader();
        for _ in 0..7 {
            assert!(!connection.is_moved(resent, Answer::Unavailable));
        }
        let mut started = connection.start("GET b; TXN {foo}3 DEL c");
        if let Some(answer) = between {
            for (id, request) in started.drain(..) {
                let is_write = matches!(request, Request::Write { .. });
                let answer = if is_write { answer.clone() } else { Answer::Unavailable };
                connection.session.respond(id, Response::Answer(answer));
            }
        }
        started.extend(connection.start(resent));
        assert!(!connection.finish(started).contains("MOVED"));
    }
}

#[test]
fn no_moved_follows_a_write_that_is_still_waiting_behind_a_read() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("PEEK foo", 7), []);
    let mut started = connection.start("GET a; TXN {foo}1 DEL a");
    assert_eq!(started.len(), 1);
    started.extend(connection.start("TXN {foo}2 DEL b"));
    assert!(!connection.finish(started).contains("MOVED"));
}

#[test]
fn no_moved_follows_a_write_that_has_overtaken_one_that_failed() {
    for failure in [Answer::Unavailable, Answer::Overloaded, Answer::Unknown, Answer::DiskFull] {
        for second in [None, Some(Answer::Unknown), Some(answer(Request::Outages))] {
            let mut connection = Connection::new(true);
            assert_eq!(connection.moved("TXN {foo}0 DEL b", 7), []);
            // If these were sent again, the first would run after the second.
            let (id, _) = connection.start("TXN {foo}1 SET a 1; TXN {foo}2 SET a 2").remove(0);
            connection.session.respond(id, Response::Answer(failure.clone()));
            let mut started = connection.poll();
            if let Some(answer) = second.clone() {
                connection.session.respond(started.remove(0).0, Response::Answer(answer));
            }
            started.extend(connection.start("TXN {foo}3 DEL c"));
            let replies = connection.finish(started);
            assert!(!replies.contains("MOVED"), "{failure:?}, {second:?}: {replies}");
        }
    }
}

#[test]
fn nor_one_that_has_overtaken_a_read_which_was_refused_for_want_of_memory() {
    let mut connection = Connection::new(true);
    connection.session.limit_block_growth(0);
    connection.send("MULTI; GET foo");
    for _ in 0..2000 {
        connection.send(&format!("GET {}", "a".repeat(1000)));
    }
    assert!(connection.send("EXEC").starts_with("-OVERLOADED"));
    connection.is_cut_off = false;
    connection.send("TXN {foo}1 DEL foo");
    connection.is_cut_off = true;
    assert_eq!(connection.moved("TXN {foo}2 DEL b", 30), []);
}

#[test]
fn but_one_follows_writes_that_were_all_refused() {
    let mut connection = Connection::new(true);
    let line = |number| format!("TXN {{foo}}{number} DEL foo");
    assert_eq!((0..9).find(|&it| connection.is_moved(&line(it), Answer::Unavailable)), Some(7));
}

#[test]
fn no_moved_follows_a_large_command_that_was_refused_for_want_of_memory() {
    for (before, after) in [("", ""), ("MULTI\r\n", "EXEC\r\n")] {
        let mut connection = Connection::new(true);
        let begun = format!("{before}*3\r\n$9\r\nSISMEMBER\r\n$3\r\nfoo\r\n$500000\r\n");
        connection.session.receive(begun.as_bytes(), connection.now);
        assert!(connection.poll().is_empty() && connection.session.shed_large_command());
        let rest = format!("{}\r\n{after}", "x".repeat(500_000));
        connection.session.receive(rest.as_bytes(), connection.now);
        let started = connection.poll();
        assert!(connection.finish(started).contains("-OVERLOADED"));
        assert_eq!(connection.moved("TXN {foo}1 DEL foo", 9), [], "after {before}");
    }
}

#[test]
fn no_moved_follows_a_change_to_the_cluster_that_its_client_might_repeat() {
    let moment = Moment { now: Instant(0), wall: Timestamp(1), agreed: Some([0; 2]), serial: 0 };
    for change in ["RETENTION 60", "HISTORY DISABLE", "ACL DELUSER ann"] {
        let mut connection = Connection::new(true);
        connection.session.receive(format!("{change}\r\n").as_bytes(), connection.now);
        while let Some((id, call)) = connection.session.poll(connection.now) {
            let response = match call {
                Call::Moment => Response::Moment(moment),
                _ => Response::Refused("UNKNOWN".into()),
            };
            connection.session.respond(id, response);
        }
        assert_eq!(connection.finish(Vec::new()), "-UNKNOWN");
        assert_eq!(connection.moved("GET foo", 30), [], "after {change}");
    }
}

#[test]
fn a_redirected_connection_does_not_end_in_the_middle_of_a_block() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("GET foo", 8), [8]);
    assert_eq!(connection.send("MULTI; DEL ann"), "+OK +QUEUED");
    for _ in 0..5 {
        assert_eq!(connection.send("SET bob sword"), "+QUEUED");
    }
    assert!(connection.send("EXEC").starts_with("-UNAVAILABLE"));
    assert!(connection.poll().is_empty() && connection.session.is_finished());
    assert_eq!(connection.requests, 7);
}

#[test]
fn a_redirected_connection_stays_open_for_as_long_after_a_pause() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("GET foo", 8), [8]);
    connection.now = connection.now + Duration::from_secs(3);
    assert!(connection.send("MSET foo 1").starts_with("-UNAVAILABLE"));
    connection.wait(1000);
    assert!(connection.session.is_finished());
}

#[test]
fn so_does_one_whose_moved_was_late() {
    // It waits for an earlier reply, and then for the socket.
    for (for_reply, for_socket) in [(3000, 0), (0, 3000)] {
        let mut connection = Connection::new(true);
        assert_eq!(connection.moved("GET foo", 6), []);
        let (id, request) = connection.start("GET bar").remove(0);
        assert!(connection.start("GET foo").is_empty());
        connection.wait(for_reply);
        connection.session.respond(id, Response::Answer(answer(request)));
        connection.wait(for_socket);
        assert!(connection.finish(Vec::new()).contains("-MOVED"));
        assert!(connection.send("MSET foo 1").starts_with("-UNAVAILABLE"));
        connection.wait(1000);
        assert!(connection.session.is_finished());
    }
}

#[test]
fn a_redirected_connection_ends_although_its_client_never_catches_up_with_its_replies() {
    for is_reading in [true, false] {
        let mut connection = Connection::new(true);
        assert_eq!(connection.moved("GET foo", 8), [8]);
        for _ in 0..25 {
            connection.session.receive(b"GET foo\r\n", connection.now);
            connection.wait(100);
            connection.session.written(if is_reading { 10 } else { 0 });
        }
        assert_eq!(connection.session.is_closing(), is_reading);
    }
}

#[test]
fn no_change_to_the_users_follows_a_moved() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("GET foo", 8), [8]);
    assert!(connection.send("ACL DELUSER ann").starts_with("-UNAVAILABLE"));
}

#[test]
fn a_block_whose_watch_is_refused_behind_a_redirect_is_not_told_of_a_final_failure() {
    let mut connection = Connection::new(true);
    assert_eq!(connection.moved("GET foo", 8), [8]);
    let replies = connection.send("WATCH foo; MULTI; TXID sale; SET foo 1; EXEC");
    assert_eq!(replies.matches("-UNAVAILABLE").count(), 2, "{replies}");
}

#[test]
fn no_write_follows_a_moved_that_would_repeat_or_reorder_it() {
    for command in ["GET foo", "TXN foo DEL a"] {
        for write in PLAIN_WRITES.into_iter().chain(["TXN 1 DEL foo"]) {
            let mut connection = Connection::new(true);
            assert_eq!(connection.moved(command, 8), [8]);
            // A write that got no reply would be sent again, perhaps before the redirected command.
            let replies = connection.send(write);
            assert!(replies.contains("-UNAVAILABLE"), "{write} after {command}: {replies}");
            assert!(!replies.contains("MOVED") && !connection.session.is_finished());
            connection.wait(1100);
            assert!(connection.poll().is_empty());
            assert!(connection.session.is_finished(), "only a new connection can take the write");
            assert_eq!(connection.send(write), "", "{write} after {command}");
            assert_eq!(connection.requests, 7);
        }
    }
}

#[test]
fn a_pipeline_that_holds_one_txn_twice_is_not_redirected() {
    // All of this connection's commands are one pipeline, which the network has cut.
    let mut connection = Connection::of_trader();
    let is_moved = (0..9).any(|_| connection.is_moved("TXN {foo}2 DEL a", Answer::Unavailable));
    assert!(!is_moved, "its first read may be sent again");
}

/// An expected failure: see journal/bugs/connections/stuck-on-cut-off-node.md.
#[test]
#[should_panic(expected = "it is never sent away")]
fn expected_failure_a_client_that_has_written_without_an_id_is_sent_away() {
    let mut connection = Connection::new(true);
    connection.send("MSET foo 1");
    let is_moved = (0..60).any(|_| connection.is_moved("GET foo", Answer::Unavailable));
    assert!(is_moved, "it is never sent away");
}

#[test]
fn no_moved_follows_a_write_that_has_overtaken_one_that_was_refused_as_stale() {
    let mut connection = Connection::new(true);
    connection.session.receive(b"SET foo 1\r\n", connection.now);
    connection.session.mark_input_stale(connection.now);
    let started = connection.poll();
    assert!(connection.finish(started).starts_with("-OVERLOADED"));
    assert_eq!(connection.moved("TXN {foo}1 DEL foo", 30), []);
}
