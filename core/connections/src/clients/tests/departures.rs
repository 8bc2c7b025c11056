//! Cluster-mode clients of a node that is cut off.

use super::*;

struct CutOff {
    node: Node,
    client: Rc<Client>,
    now: Instant,
    sent: u64,
    /// How many requests [`CutOff::send`] has answered.
    requests: usize,
}

impl CutOff {
    fn new(is_cluster_mode: bool) -> CutOff {
        let mut node = Node::new(usize::MAX);
        let client = node.connect_after(Duration::ZERO, is_cluster_mode);
        node.clients.load.set_cut_off(true);
        CutOff { node, client, now: Instant(0), sent: 0, requests: 0 }
    }

    /// Sends commands, and then lets the node run for so many milliseconds. It refuses every request.
    fn send(&mut self, commands: &str, millis: u64) {
        self.client.peer.send(commands);
        self.sent += commands.len() as u64;
        let end = self.now + Duration::from_millis(millis);
        loop {
            self.node.clients.note_time(self.now);
            for ticket in self.node.turn(self.now) {
                self.requests += 1;
                self.node.clients.respond(ticket, Response::Answer(Answer::Unknown));
            }
            let connection = self.node.clients.connections.get(0);
            if self.node.clients.is_busy()
                || connection.is_some_and(|it| it.wire.socket.received() < self.sent)
            {
                continue;
            } else if self.now >= end {
                return;
            }
            self.now = end.min(self.now + LOOK_INTERVAL);
        }
    }

    fn has_ended(&self) -> bool {
        self.node.clients.connections.get(0).is_none_or(|it| it.ended)
    }

    fn replies(self) -> String {
        self.client.replies()
    }
}

#[test]
fn a_caller_is_answered_in_full_and_nothing_that_it_sends_later_is_run() {
    let mut cut_off = CutOff::new(true);
    cut_off.send("DEL a\r\n", 750);
    assert_eq!(cut_off.node.clients.connections[0].session.output().len(), 1);
    cut_off.send("", 500);
    assert!(cut_off.has_ended());
    cut_off.send("DEL b\r\n", 3000);
    assert_eq!((cut_off.requests, cut_off.node.clients.connection_count()), (1, 0));
    let replies = cut_off.replies();
    assert!(
        replies.starts_with("-UNKNOWN")
            && replies.ends_with("\r\n")
            && replies.lines().count() == 1
    );
}

#[test]
fn a_reply_that_has_taken_long_is_not_withheld_besides() {
    let mut cut_off = CutOff::new(true);
    cut_off.node.clients.load.set_cut_off(false);
    cut_off.client.peer.send("DEL a\r\n");
    let ticket = cut_off.node.await_call(cut_off.now);
    cut_off.send("", 2500);
    cut_off.node.clients.load.set_cut_off(true);
    cut_off.node.clients.respond(ticket, Response::Answer(Answer::Unknown));
    cut_off.send("", 0);
    assert!(cut_off.replies().ends_with("\r\n"));
}

#[test]
fn a_pipeline_is_never_cut_short_however_long_it_takes_to_arrive() {
    let mut cut_off = CutOff::new(true);
    for _ in 0..20 {
        cut_off.send(&format!("SET a {}\r\n", "v".repeat(6000)), 900);
        assert!(!cut_off.has_ended());
    }
    cut_off.send("", 1000);
    assert_eq!(cut_off.replies().matches("-UNKNOWN").count(), 20);
}

#[test]
fn nor_is_a_block_or_a_command() {
    for (first, rest) in [("MULTI\r\nDEL a\r\n", "EXEC\r\n"), ("DEL", " a\r\n")] {
        let mut cut_off = CutOff::new(true);
        cut_off.send(first, 10_000);
        assert!(!cut_off.has_ended(), "after {first}");
        cut_off.send(rest, 2000);
        assert!(cut_off.replies().contains("-UNKNOWN"));
    }
}

#[test]
fn many_callers_that_never_fall_quiet_are_sent_away_once_all_that_was_read_is_answered() {
    let (mut cut_off, mut tickets, mut sent) = (CutOff::new(true), Vec::new(), 0);
    while !cut_off.has_ended() {
        assert!(sent < 100, "they are never sent away");
        cut_off.client.peer.send(format!("TXN {sent} DEL {sent}\r\n"));
        (cut_off.now, sent) = (cut_off.now + Duration::from_millis(20), sent + 1);
        cut_off.node.clients.note_time(cut_off.now);
        tickets.push(cut_off.node.await_call(cut_off.now));
    }
    for ticket in tickets {
        cut_off.node.clients.respond(ticket, Response::Answer(Answer::Unknown));
    }
    cut_off.send("DEL late\r\n", 3000);
    assert_eq!((cut_off.requests, cut_off.replies().matches("-UNKNOWN").count()), (0, sent));
}

#[test]
fn a_pipeline_that_only_looks_like_many_callers_is_not_cut_short() {
    for (library, is_ended) in
        [("\"\"", false), ("redis-py", false), ("redis-rs", false), ("rueidis", true)]
    {
        let mut cut_off = CutOff::new(true);
        cut_off.client.peer.send(format!("CLIENT SETINFO lib-name {library}\r\n"));
        for key in 0..100 {
            cut_off.client.peer.send(format!("INCR {key}\r\n"));
            cut_off.now = cut_off.now + Duration::from_millis(20);
            cut_off.node.clients.note_time(cut_off.now);
            cut_off.node.turn(cut_off.now);
            assert!(is_ended || !cut_off.has_ended());
        }
        assert_eq!(cut_off.has_ended(), is_ended);
        assert!(cut_off.node.clients.connections[0].session.is_shared());
    }
}

#[test]
#[should_panic(expected = "would send it all again")]
fn expected_failure_nor_is_one_that_the_network_interrupts() {
    let mut cut_off = CutOff::new(true);
    cut_off.send("INCR a\r\n", 1500);
    assert!(!cut_off.has_ended(), "its client would send it all again");
}

#[test]
fn nobody_is_sent_away_from_the_ordinary_port_or_once_the_cut_has_ended() {
    let mut ordinary = CutOff::new(false);
    ordinary.send("PING\r\n", 10_000);
    let mut mended = CutOff::new(true);
    mended.send("PING\r\n", 500);
    mended.node.clients.load.set_cut_off(false);
    mended.send("", 10_000);
    for cut_off in [ordinary, mended] {
        assert!(!cut_off.has_ended());
        assert_eq!(cut_off.replies(), "+PONG\r\n");
    }
}
