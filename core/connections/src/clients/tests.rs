//! Awkward clients, on connections in memory.

use std::rc::Rc;

use tallyport_model::{Timestamp, step::Output};
use tallyport_redis::Call;

use self::harness::*;
use super::{flush::COALESCE_DELAY, *};
use crate::pipe::Pipe;

mod departures;
mod endings;
mod harness;
mod moves;
mod pauses;
mod resends;
mod subscribers;
mod unread;

#[test]
fn a_huge_pipeline_is_answered_in_full_after_its_sender_has_finished() {
    let mut node = Node::new(usize::MAX);
    let calls = converse(node.connect(), "GET k\r\nPING\r\n".repeat(50_000));
    let no_calls = converse(node.connect(), "PING\r\n".repeat(500_000));
    node.serve_until_only(0);
    assert!(calls.replies() == "$1\r\nv\r\n+PONG\r\n".repeat(50_000));
    assert!(no_calls.replies() == "+PONG\r\n".repeat(500_000));
    assert_eq!(node.clients.load.buffered.load(Relaxed), 0);
}

#[test]
fn a_late_response_is_not_given_to_the_connection_that_has_taken_its_callers_key() {
    let (mut node, now) = (Node::new(usize::MAX), Instant(0));
    let ask = |node: &mut Node| {
        let client = node.connect();
        client.peer.send("GET k\r\n");
        (node.await_call(now), client)
    };
    let (late, gone) = ask(&mut node);
    node.clients.note_event(gone.key.get(), |_| true);
    let (ticket, client) = ask(&mut node);
    assert_eq!(client.key, gone.key);
    for (ticket, value) in [(late, "old"), (ticket, "new")] {
        let outputs = [Output::String(value.into())].into();
        node.clients
            .respond(ticket, Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
    }
    node.turn(now);
    assert_eq!(client.replies(), "$3\r\nnew\r\n");
}

#[test]
fn a_users_commands_refusals_and_waits_are_counted() {
    let (mut node, later) = (Node::new(usize::MAX), Instant(0) + Duration::from_millis(7));
    let client = node.connect();
    client.peer.send("PING\r\nASYNC 1 GET a\r\nASYNC 2 GET b\r\n");
    let tickets = node.turn(Instant(0));
    node.clients.note_time(later);
    let served = Answer::Snapshot { at: Timestamp(1), outputs: [Output::Nil].into() };
    for (ticket, answer) in tickets.into_iter().zip([served, Answer::Overloaded]) {
        node.clients.respond(ticket, Response::Answer(answer));
    }
    node.turn(later + Duration::from_millis(100));
    let usage = &node.clients.load.usage()["default"];
    assert_eq!((usage.commands, usage.refusals, usage.latency.total_micros), (3, 1, 14_000));
}

#[test]
fn when_memory_runs_out_only_the_hoarder_is_refused_and_nobody_is_closed() {
    let mut node = Node::new(256 << 10);
    let large = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$900000\r\n{}\r\n", "x".repeat(900_000));
    let modest = converse(node.connect(), "PING\r\n".into());
    let hoarder = converse(node.connect(), large + "PING\r\n");
    node.serve_until_only(0);
    assert_eq!(modest.replies(), "+PONG\r\n");
    let replies = hoarder.replies();
    assert!(replies.starts_with("-OVERLOADED") && replies.ends_with("\r\n+PONG\r\n"), "{replies}");
}

#[test]
fn more_async_commands_than_run_at_once_are_each_answered_once_and_before_what_follows() {
    let mut node = Node::new(usize::MAX);
    let requests: String = (0..20_000).map(|n| format!("ASYNC {n} GET k\r\n")).collect();
    let replies = converse(node.connect(), requests + "PING\r\n");
    node.serve_until_only(0);
    let replies = replies.replies();
    let each = replies.strip_suffix("+PONG\r\n").unwrap().split_terminator("\r\n$1\r\nv\r\n");
    let mut numbers: Vec<u32> = each.map(|it| it["*2\r\n:".len()..].parse().unwrap()).collect();
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..20_000));
}

#[test]
fn a_lifetime_counts_from_no_earlier_than_the_read_of_its_command() {
    let mut node = Node::new(usize::MAX);
    node.connect().peer.send("SET k v PX 400\r\n");
    node.collect_events();
    // Another client's command has taken 30 ms since the time was last read.
    node.clients.time = Some(1_000_000);
    let call = node.clients.next_call(&mut node.scratch, None, || Some(1_000_030), Instant(0));
    let Some((_, Call::Request(Request::Write { steps, .. }))) = call else { panic!("{call:?}") };
    let steps = format!("{:?}", Vec::from_iter(steps.iter().map(|step| step.to_step())));
    assert!(steps.contains("Until(1000430)"), "{steps}");
}

#[test]
fn async_replies_gather_for_a_moment_while_many_more_are_due() {
    let mut node = Node::new(usize::MAX);
    let client = node.connect();
    client.peer.send("ASYNC 1 GET k\r\n".repeat(3 * BURST));
    let mut tickets = Vec::new();
    while tickets.len() < 3 * BURST {
        node.collect_events();
        tickets.extend(std::iter::from_fn(|| Some(node.next_call(Instant(0))?.0)));
    }
    let mut is_held_after = |answers: usize, now| {
        for ticket in tickets.drain(..answers) {
            node.clients.respond(ticket, Response::Answer(Answer::Overloaded));
        }
        node.clients.flush(now);
        !node.clients.connections[0].session.output().is_empty()
    };
    let (start, later) = (Instant(0), Instant(0) + COALESCE_DELAY);
    assert!(!is_held_after(1, start), "the first goes at once");
    assert!(is_held_after(1, start));
    assert!(!is_held_after(0, later));
    assert!(is_held_after(1, later));
    assert!(!is_held_after(2 * BURST, later), "too few are left to wait for");
}

#[test]
fn a_stopping_node_closes_each_connection_as_soon_as_its_commands_are_answered() {
    let mut node = Node::new(usize::MAX);
    let (idle, busy) = (node.connect(), node.connect());
    busy.peer.send("DEL a\r\nDEL a\r\n");
    let first = node.await_call(Instant(0));
    assert!(!node.clients.close_gracefully());
    node.turn(Instant(0));
    for client in [idle, node.connect()] {
        assert!(client.is_finished(), "it has nothing to wait for");
    }
    node.clients.respond(first, Response::Answer(Answer::Unknown));
    let second = node.await_call(Instant(0));
    node.clients.respond(second, Response::Answer(Answer::Unknown));
    node.turn(Instant(0));
    assert!(node.clients.close_gracefully());
    assert_eq!(busy.replies().matches("-UNKNOWN").count(), 2);
}

#[test]
fn many_deep_pipelines_compile_less_far_ahead_and_nobody_is_closed() {
    let mut node = Node::new(2 << 20);
    let clients: Vec<_> =
        (0..40).map(|_| converse(node.connect(), "GET k\r\n".repeat(2000))).collect();
    node.serve_until_only(0);
    assert_eq!((node.clients.evicted, node.clients.pipelining), (0, 0));
    for client in clients {
        assert!(client.replies() == "$1\r\nv\r\n".repeat(2000));
    }
}

#[test]
fn what_is_read_is_soon_run_however_many_connections_send_bursts() {
    let (mut node, mut clients) = (Node::new(usize::MAX), Vec::new());
    for _ in 0..200 {
        clients.push(node.connect());
        node.turn(Instant(0));
    }
    for client in &clients {
        client.peer.send("ASYNC 1 GET k\r\n".repeat(2000));
    }
    // The clock counts calls, and a turn has time for a thousand.
    let mut calls = 0;
    while calls < 200 * 2000 {
        assert!(node.collect_events(), "a connection was forgotten");
        for _ in 0..1000 {
            let Some((ticket, _)) = node.next_call(Instant(calls)) else { break };
            let key = node.clients.key_of(ticket).unwrap();
            let waited = calls - node.clients.connections[key].session.read_at().0;
            assert!(waited < 200_000, "a command was run {waited} calls after it was read");
            let answer = Answer::Snapshot { at: Timestamp(1), outputs: [Output::Nil].into() };
            node.clients.respond(ticket, Response::Answer(answer));
            calls += 1;
        }
        node.clients.flush(Instant(calls));
    }
}

const LARGE_VALUE: usize = 1 << 20;
/// This leaves a budget for one large value at a time.
const CLIENT_MEMORY: usize = LARGE_REQUESTS_DIVISOR * LARGE_VALUE;

fn large_set() -> String {
    format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${LARGE_VALUE}\r\n{}\r\n", "v".repeat(LARGE_VALUE))
}

#[test]
fn large_requests_wait_in_their_sockets_and_nobody_is_closed() {
    let mut node = Node::new(CLIENT_MEMORY);
    let clients: Vec<_> =
        (0..12).map(|_| converse(node.connect(), large_set().repeat(2))).collect();
    for _ in 0..2 * clients.len() {
        let ticket = node.await_call(Instant(0));
        assert!((0..20).all(|_| node.turn(Instant(0)).is_empty()), "two were let in at once");
        node.clients.respond(ticket, Response::Answer(Answer::Unknown));
    }
    node.serve_until_only(0);
    for client in clients {
        assert_eq!(client.replies().matches("-UNKNOWN").count(), 2);
    }
}

#[test]
fn an_admins_large_commands_wait_in_their_sockets_too() {
    let name = format!("${LARGE_VALUE}\r\n{}\r\n", "n".repeat(LARGE_VALUE));
    for words in ["$3\r\nACL\r\n$7\r\nDELUSER", "$9\r\nTALLYPORT\r\n$12\r\ndecommission"] {
        let mut node = Node::new(CLIENT_MEMORY);
        let command = format!("*3\r\n{words}\r\n{name}");
        let clients = [(); 2].map(|()| converse(node.connect(), command.clone()));
        let first = node.await_call(Instant(0));
        assert_eq!(node.clients.large_requests.unanswered_bytes(), command.len());
        node.clients.respond(first, Response::Refused("ERR no".into()));
        let second = node.await_call(Instant(0));
        node.clients.respond(second, Response::Refused("ERR no".into()));
        node.serve_until_only(0);
        assert_eq!(clients.map(|client| client.replies()), ["-ERR no\r\n"; 2]);
    }
}

#[test]
fn the_replies_of_one_turn_cannot_take_many_times_the_clients_memory() {
    let mut node = Node::new(1 << 20);
    let client = node.connect();
    client.peer.send("ASYNC 1 GET k\r\n".repeat(100));
    let calls = std::iter::repeat_with(|| node.turn(Instant(0))).flatten();
    let outputs = vec![Output::String("v".repeat(100_000)[..].into())];
    for ticket in calls.take(100).collect::<Vec<_>>() {
        let answer = Answer::Snapshot { at: Timestamp(1), outputs: outputs.clone().into() };
        node.clients.respond(ticket, Response::Answer(answer));
        let mut connections = node.clients.connections.iter();
        assert!(connections.all(|(_, it)| it.session.buffered_bytes() < 3 << 20));
    }
    client.peer.end_input();
    assert_eq!(node.replies_to(client, 0).matches("*2\r\n:1\r\n").count(), 100);
    assert_eq!((node.clients.evicted, node.clients.load.buffered.load(Relaxed)), (0, 0));
}

#[test]
fn a_connection_has_no_more_async_commands_in_flight_than_its_worker_has_room_for() {
    let mut node = Node::new(CLIENT_MEMORY);
    node.clients.max_requests = 3;
    let client = node.connect();
    client.peer.send("ASYNC 1 GET k\r\n".repeat(10));
    let calls = std::iter::repeat_with(|| node.turn(Instant(0))).find(|it| !it.is_empty()).unwrap();
    assert_eq!(calls.len(), 3);
    node.clients.respond(calls[0], Response::Answer(Answer::Unavailable));
    assert_eq!(node.turn(Instant(0)).len(), 1);
}

#[test]
fn a_large_request_that_waits_too_long_is_refused_and_its_connection_goes_on() {
    let mut node = Node::new(CLIENT_MEMORY);
    let _first = converse(node.connect(), large_set());
    node.await_call(Instant(0));
    let second = converse(node.connect(), large_set() + "PING\r\n");
    for second in (0..20_000).take_while(|_| !second.is_finished()) {
        assert!(node.turn(Instant(0) + Duration::from_secs(second)).is_empty());
    }
    let replies = second.replies();
    assert!(replies.starts_with("-OVERLOADED") && replies.ends_with("\r\n+PONG\r\n"), "{replies}");
}

/// The replies to a client whose large commands find no memory. Its `GET`s are answered last.
fn replies_without_memory(commands: String) -> String {
    let mut node = Node::new(CLIENT_MEMORY);
    let _first = converse(node.connect(), large_set());
    node.await_call(Instant(0));
    let (client, mut calls) = (converse(node.connect(), commands), Vec::new());
    for second in (0..2000).take_while(|_| !client.is_finished()) {
        calls.extend(node.turn(Instant(0) + Duration::from_secs(second)));
        if node.clients.connections.get(1).is_some_and(|it| it.ended) {
            calls
                .drain(..)
                .for_each(|it| node.clients.respond(it, Response::Answer(Answer::Unavailable)));
        }
    }
    assert!(client.is_finished(), "a command is still waiting in its socket");
    let replies = client.replies();
    replies.lines().map(|line| line.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_block_whose_large_command_waits_too_long_is_refused_but_not_aborted() {
    let commands = format!("MULTI\r\nTXID a\r\n{}DEL b\r\nEXEC\r\nMULTI\r\nEXEC\r\n", large_set());
    let expected = "+OK +QUEUED -OVERLOADED +QUEUED -OVERLOADED +OK *0";
    assert_eq!(replies_without_memory(commands), expected);
}

#[test]
fn a_large_watch_that_is_refused_dooms_the_next_exec() {
    let watch = large_set().replacen("$3\r\nSET", "$5\r\nWATCH", 1);
    let replies = replies_without_memory(watch + "MULTI\r\nDEL k\r\nEXEC\r\n");
    assert_eq!(replies, "-OVERLOADED +OK +QUEUED *-1");
}

#[test]
fn a_large_async_command_that_waits_too_long_is_refused_by_its_number() {
    let large = large_set().replacen("*3", "*5\r\n$5\r\nASYNC\r\n$1\r\n2", 1);
    let replies = replies_without_memory(format!("ASYNC 1 GET k\r\n{large}"));
    assert_eq!(replies, "*2 :2 -OVERLOADED *2 :1 -UNAVAILABLE");
}

#[test]
fn nothing_more_is_run_for_a_client_once_its_connection_is_reset() {
    let mut node = Node::new(usize::MAX);
    let client = node.connect();
    client.peer.send("TXN a DEL k\r\n".repeat(100));
    let first = node.await_call(Instant(0));
    node.clients.respond(first, Response::Answer(Answer::Unknown));
    let second = node.await_call(Instant(0));
    client.peer.reset();
    let is_closed = |_| node.turn(Instant(0)).is_empty() && node.clients.connections.is_empty();
    assert!((0..2000).any(is_closed), "the reset was not noticed");
    node.clients.respond(second, Response::Answer(Answer::Unknown));
    assert!(node.turn(Instant(0)).is_empty());
}

#[test]
fn connections_that_have_not_logged_in_are_closed_before_a_user_with_a_large_request() {
    let mut node = Node::new(CLIENT_MEMORY);
    let user = node.connect();
    node.clients.policy = Arc::new(Policy { users: Default::default(), ..Policy::default() });
    let unfinished = format!("*2\r\n$4\r\nAUTH\r\n$16000\r\n{}", "x".repeat(15_999));
    let others: Vec<_> = (0..230).map(|_| node.connect()).collect();
    others.iter().for_each(|other| other.peer.send(&unfinished));
    while node.clients.buffered < others.len() * unfinished.len() {
        node.turn(Instant(0));
    }
    let _user = converse(user, large_set());
    node.await_call(Instant(0));
    assert!(node.clients.evicted > 0);
}

#[test]
fn a_client_that_stops_in_the_middle_of_a_large_request_holds_up_no_other() {
    let mut node = Node::new(CLIENT_MEMORY);
    let stalled = node.connect();
    stalled.peer.send(&large_set()[..100]);
    while node.clients.connections[0].arriving.is_none() {
        node.turn(Instant(0));
    }
    let _other = converse(node.connect(), large_set());
    node.await_call(Instant(0) + Duration::from_secs(1));
}

#[test]
fn a_client_that_awaits_a_reply_is_not_closed_to_free_a_descriptor() {
    let mut node = Node::new(1 << 20);
    let (busy, idle) = (node.connect(), node.connect());
    busy.peer.send("GET a\r\n");
    while node.next_call(Instant(0)).is_none() {
        node.clients.flush(Instant(0));
        node.collect_events();
    }
    node.clients.close_idle(2, Instant(0));
    assert_eq!(node.clients.connection_count(), 1);
    assert!(idle.is_finished());
}

#[test]
fn a_block_that_outgrows_the_clients_memory_is_refused_and_its_connection_goes_on() {
    let mut node = Node::new(1 << 20);
    let reads = format!("HMGET k{}\r\n", " f".repeat(1000)).repeat(100);
    let client = converse(node.connect(), format!("MULTI\r\nDEL a\r\n{reads}EXEC\r\nPING\r\n"));
    while !node.clients.connections.is_empty() {
        assert!(node.turn(Instant(0)).is_empty(), "a part of the block was run");
    }
    assert_eq!(node.clients.evicted, 0);
    let replies = client.replies();
    let last: Vec<_> = replies.lines().rev().take(2).collect();
    assert!(last[0] == "+PONG" && last[1].starts_with("-OVERLOADED"), "{replies}");
}

#[test]
fn a_block_that_outgrows_the_clients_memory_after_exec_is_refused_too() {
    use tallyport_model::{Blob, key_scan::KeyScan};
    use tallyport_redis::Moment;

    let mut node = Node::new(1 << 20);
    let names = Vec::from_iter((0..1000_i64).map(Blob::from));
    let flushes = "FLUSHALL\r\n".repeat(100);
    let client = converse(node.connect(), format!("MULTI\r\n{flushes}EXEC\r\nPING\r\n"));
    while !node.clients.connections.is_empty() {
        for (ticket, call) in node.calls_of_turn(Instant(0)) {
            let mut request = match call {
                Call::Request(request) => request,
                _ => {
                    let (now, wall, agreed, serial) = Default::default();
                    let moment = Moment { now, wall, told: wall, agreed, serial };
                    node.clients.respond(ticket, Response::Moment(moment));
                    continue;
                }
            };
            while let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let answer = match request {
                Request::KeyScan(_) => {
                    Answer::KeyScan(KeyScan { names: names.clone(), ..Default::default() })
                }
                Request::Read(steps) => Answer::Snapshot {
                    at: Timestamp(1),
                    outputs: vec![Output::Nil; steps.len()].into(),
                },
                _ => panic!("the block was run"),
            };
            node.clients.respond(ticket, Response::Answer(answer));
        }
    }
    assert_eq!(node.clients.evicted, 0);
    let replies = client.replies();
    let last: Vec<_> = replies.lines().rev().take(2).collect();
    assert!(last[0] == "+PONG" && last[1].starts_with("-OVERLOADED"), "{replies}");
}

#[test]
fn strangers_that_send_nothing_are_closed_when_they_fill_the_clients_memory() {
    let mut node = Node::new(20 * size_of::<Connection<Pipe>>());
    node.clients.policy = Arc::new(Policy { users: Default::default(), ..Policy::default() });
    let _strangers: Vec<_> = (0..30).map(|_| node.connect()).collect();
    (0..30).for_each(|key| node.clients.schedule_flush(key));
    node.clients.flush(Instant(0));
    assert!(node.clients.connection_count() <= 20);
}

/// A page of the feed with one transaction, which wrote 40 strings of 1 MiB and gave each a lifetime.
fn large_page() -> Response {
    use tallyport_model::{Blob, ClusterId, history::*};
    let after = Some(Blob::new(&vec![b'x'; 1 << 20]));
    let write = |number: i64| {
        let edit = Edit::Replace { before: OldValue::Absent, after: after.clone() };
        let changes = vec![Change { target: Target::Key, edit }];
        KeyChanges { key: number.into(), changes, expiry: Some((None, Some(7))), previous: 0 }
    };
    let (position, keys) = (Position::default(), (10..50).map(write).collect());
    let transactions = vec![Transaction { position, time: 0, receipt: None, keys }];
    let next = Cursor::new(ClusterId(1), position);
    let page = FeedPage {
        transactions,
        shards: 1,
        next,
        head: Some(position),
        pasts: Fingerprints::default(),
    };
    Response::Answer(Answer::History(Box::new(HistoryAnswer::Changes(page))))
}

impl Node {
    /// Has a new client ask for the feed and then ping, and gives it a large page if there is room.
    fn ask_for_large_page(&mut self, now: Instant) -> Rc<Client> {
        let client = self.connect();
        client.peer.send("CHANGES\r\nPING\r\n");
        client.peer.end_input();
        let ticket = std::iter::repeat_with(|| self.turn(now)).flatten().next().unwrap();
        self.clients.respond(ticket, large_page());
        self.turn(now);
        client
    }
}

#[test]
fn a_line_of_the_feed_is_sent_whole_although_it_exceeds_the_memory_for_clients() {
    let mut node = Node::new(32 << 20);
    for _ in 0..2 {
        let client = node.ask_for_large_page(Instant(0));
        let replies = node.replies_to(client, 0);
        let parts: Vec<_> = replies.split("\r\n").collect();
        let ["*3", _, _, "*1", length, line, _, _, "+PONG", ""] = parts[..] else {
            panic!("{} bytes came", replies.len())
        };
        assert_eq!(length, format!("${}", line.len()));
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        assert_eq!(line["changes"][39]["after"].as_str().unwrap().len(), 1 << 20);
        assert_eq!(line["expiries"][39]["key"], "49");
    }
    assert_eq!(node.clients.load.buffered.load(Relaxed), 0);
}

#[test]
fn a_node_holds_one_large_page_at_a_time_and_not_for_a_client_that_has_stalled() {
    let mut node = Node::new(32 << 20);
    let stalled = node.ask_for_large_page(Instant(0));
    let refused = node.ask_for_large_page(Instant(0));
    assert!(node.replies_to(refused, 1).starts_with("-OVERLOADED"));
    let mut now = Instant(0);
    for _ in 0..40 {
        now = now + large_pages::READER_TIMEOUT;
        node.turn(now);
    }
    while node.clients.buffered > 1 << 20 {
        node.turn(now);
    }
    let next = node.ask_for_large_page(now);
    assert!(node.replies_to(next, 1).len() > 40 << 20);
    assert!(node.replies_to(stalled, 0).len() > 40 << 20);
}

#[test]
fn connections_that_have_fallen_idle_give_back_their_buffers() {
    let mut node = Node::new(1 << 30);
    let pool = Vec::from_iter((0..600).map(|_| node.connect()));
    for client in &pool {
        client.peer.send("GET a\r\n".repeat(100) + "ASYNC 1 GET a\r\n");
        client.reads.set(Reads::Always);
    }
    while node.collect_events() {
        node.serve_turn(Instant(0));
    }
    assert!(node.clients.buffered > pool.len() * 1000);
    node.turn(Instant(0) + Duration::from_secs(1));
    // Each still knows when its last read was.
    assert!(node.clients.load.buffered.load(Relaxed) <= pool.len() * 16);
    pool[0].peer.send("GET a\r\n");
    assert_eq!(node.turn(Instant(0) + Duration::from_secs(5)).len(), 1);
}
