//! Awkward clients over real sockets, against a node that answers every read at once.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::mpsc::{Receiver, channel},
    thread::{JoinHandle, spawn},
    time::Duration,
};

use mio::{Events, Poll, Waker};
use tallyport_model::{
    Timestamp,
    request::{Answer, Request},
    step::Output,
};

use super::*;
use crate::net::socket::Socket;

mod departures;
mod unread;

struct Node {
    poll: Poll,
    clients: Clients,
    scratch: Vec<u8>,
    progress: Receiver<Progress>,
}

impl Node {
    fn new(max_buffered: usize) -> Node {
        let poll = Poll::new().unwrap();
        let spooler = Spooler::start(&std::env::temp_dir()).unwrap();
        spooler.set_room(u64::MAX);
        let load = Arc::new(ClientLoad::new(1, max_buffered, spooler));
        let waker = Waker::new(poll.registry(), Token(usize::MAX - 1)).unwrap();
        let (sender, progress) = channel();
        let clients = Clients::new(
            poll.registry().try_clone().unwrap(),
            load,
            0,
            Arc::default(),
            Arc::new(SlowLog::new(1)),
            Arc::new(move |progress| _ = (sender.send(progress), waker.wake())),
        );
        Node { poll, clients, scratch: vec![0; BUFFER_BYTES], progress }
    }

    fn connect(&mut self) -> TcpStream {
        self.connect_after(Duration::ZERO, false)
    }

    /// The connection may have waited this long to be accepted.
    fn connect_after(&mut self, wait: Duration, is_cluster_mode: bool) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (ours, _) = listener.accept().unwrap();
        ours.set_nonblocking(true).unwrap();
        self.clients.load.connections[0].fetch_add(1, Relaxed);
        let socket = Socket::new(mio::net::TcpStream::from_std(ours));
        let not_before = std::time::Instant::now() - wait;
        self.clients.accept(NewClient { socket, id: 1, is_cluster_mode, not_before });
        client
    }

    fn next_call(&mut self, now: Instant) -> Option<(Ticket, Call)> {
        self.progress.try_iter().for_each(|progress| self.clients.note_spooled(progress));
        while self.clients.may_have_calls() {
            if let Some(call) = self.clients.next_call(&mut self.scratch, None, now) {
                return Some(call);
            }
        }
        None
    }

    /// Like the real driver, it sleeps until an event unless a connection says that it is busy.
    fn serve_until_only(&mut self, connections: usize) {
        let mut events = Events::with_capacity(16);
        while self.clients.connections.len() > connections {
            let limit = Duration::from_secs(if self.clients.is_busy() { 0 } else { 60 });
            self.poll.poll(&mut events, Some(limit)).unwrap();
            assert!(limit.is_zero() || !events.is_empty(), "a connection was forgotten");
            events.iter().for_each(|event| self.clients.handle_event(event));
            while let Some((ticket, call)) = self.next_call(Instant(0)) {
                let Call::Request(Request::Read(steps) | Request::MergedRead(steps)) = call else {
                    panic!("{call:?}")
                };
                let outputs = vec![Output::String("v".into()); steps.len()];
                let answer = Answer::Snapshot { at: Timestamp(1), outputs };
                self.clients.respond(ticket, Response::Answer(answer));
            }
            self.clients.flush(Instant(0));
        }
    }
}

/// Sends it all, says that no more is coming, and collects the replies.
fn converse(mut client: TcpStream, requests: String) -> JoinHandle<String> {
    let mut writer = client.try_clone().unwrap();
    spawn(move || {
        writer.write_all(requests.as_bytes()).unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
    });
    spawn(move || {
        let mut replies = String::new();
        client.read_to_string(&mut replies).unwrap();
        replies
    })
}

#[test]
fn a_huge_pipeline_is_answered_in_full_after_its_sender_has_finished() {
    let mut node = Node::new(usize::MAX);
    let calls = converse(node.connect(), "GET k\r\nPING\r\n".repeat(50_000));
    let no_calls = converse(node.connect(), "PING\r\n".repeat(500_000));
    node.serve_until_only(0);
    assert!(calls.join().unwrap() == "$1\r\nv\r\n+PONG\r\n".repeat(50_000));
    assert!(no_calls.join().unwrap() == "+PONG\r\n".repeat(500_000));
    assert_eq!(node.clients.load.buffered.load(Relaxed), 0);
}

#[test]
fn when_memory_runs_out_only_the_hoarder_is_refused_and_nobody_is_closed() {
    let mut node = Node::new(256 << 10);
    let large = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$900000\r\n{}\r\n", "x".repeat(900_000));
    let modest = converse(node.connect(), "PING\r\n".into());
    let hoarder = converse(node.connect(), large + "PING\r\n");
    node.serve_until_only(0);
    assert_eq!(modest.join().unwrap(), "+PONG\r\n");
    let replies = hoarder.join().unwrap();
    assert!(replies.starts_with("-OVERLOADED") && replies.ends_with("\r\n+PONG\r\n"), "{replies}");
}

#[test]
fn more_async_commands_than_run_at_once_are_each_answered_once_and_before_what_follows() {
    let mut node = Node::new(usize::MAX);
    let requests: String = (0..20_000).map(|n| format!("ASYNC {n} GET k\r\n")).collect();
    let replies = converse(node.connect(), requests + "PING\r\n");
    node.serve_until_only(0);
    let replies = replies.join().unwrap();
    let each = replies.strip_suffix("+PONG\r\n").unwrap().split_terminator("\r\n$1\r\nv\r\n");
    let mut numbers: Vec<u32> = each.map(|it| it["*2\r\n:".len()..].parse().unwrap()).collect();
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..20_000));
}

#[test]
fn async_replies_gather_for_a_moment_while_many_more_are_due() {
    let (mut node, mut events) = (Node::new(usize::MAX), Events::with_capacity(16));
    let mut client = node.connect();
    client.write_all("ASYNC 1 GET k\r\n".repeat(3 * BURST).as_bytes()).unwrap();
    let mut tickets = Vec::new();
    while tickets.len() < 3 * BURST {
        node.poll.poll(&mut events, None).unwrap();
        events.iter().for_each(|event| node.clients.handle_event(event));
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

impl Node {
    /// One turn, after waiting a moment for the sockets. The calls are left unanswered.
    fn turn(&mut self, now: Instant) -> Vec<Ticket> {
        self.calls_of_turn(now).into_iter().map(|(ticket, _)| ticket).collect()
    }

    fn calls_of_turn(&mut self, now: Instant) -> Vec<(Ticket, Call)> {
        let mut events = Events::with_capacity(64);
        let limit = Duration::from_millis(if self.clients.is_busy() { 0 } else { 5 });
        self.poll.poll(&mut events, Some(limit)).unwrap();
        events.iter().for_each(|event| self.clients.handle_event(event));
        let calls = std::iter::from_fn(|| self.next_call(now)).collect();
        self.clients.flush(now);
        calls
    }

    /// Turns until there is a call.
    fn await_call(&mut self, now: Instant) -> Ticket {
        let calls = (0..20_000).map(|_| self.turn(now)).find(|calls| !calls.is_empty());
        let calls = calls.expect("no request was let in");
        assert_eq!(calls.len(), 1);
        calls[0]
    }
}

#[test]
fn a_stopping_node_closes_each_connection_as_soon_as_its_commands_are_answered() {
    let mut node = Node::new(usize::MAX);
    let (mut idle, mut busy) = (node.connect(), node.connect());
    busy.write_all(b"DEL a\r\nDEL a\r\n").unwrap();
    let first = node.await_call(Instant(0));
    assert!(!node.clients.close_gracefully());
    node.turn(Instant(0));
    for client in [&mut idle, &mut node.connect()] {
        assert_eq!(client.read(&mut [0]).unwrap(), 0, "it has nothing to wait for");
    }
    node.clients.respond(first, Response::Answer(Answer::Unknown));
    let second = node.await_call(Instant(0));
    node.clients.respond(second, Response::Answer(Answer::Unknown));
    node.turn(Instant(0));
    assert!(node.clients.close_gracefully());
    assert_eq!(std::io::read_to_string(busy).unwrap().matches("-UNKNOWN").count(), 2);
}

#[test]
fn many_deep_pipelines_compile_less_far_ahead_and_nobody_is_closed() {
    let mut node = Node::new(2 << 20);
    let clients: Vec<_> =
        (0..40).map(|_| converse(node.connect(), "GET k\r\n".repeat(2000))).collect();
    node.serve_until_only(0);
    assert_eq!((node.clients.evicted, node.clients.pipelining), (0, 0));
    for client in clients {
        assert!(client.join().unwrap() == "$1\r\nv\r\n".repeat(2000));
    }
}

#[test]
fn what_is_read_is_soon_run_however_many_connections_send_bursts() {
    let (mut node, mut clients) = (Node::new(usize::MAX), Vec::new());
    for _ in 0..200 {
        clients.push(node.connect());
        node.turn(Instant(0));
    }
    for client in &mut clients {
        client.write_all("ASYNC 1 GET k\r\n".repeat(2000).as_bytes()).unwrap();
    }
    // The clock counts calls, and a turn has time for a thousand.
    let (mut calls, mut events) = (0, Events::with_capacity(256));
    while calls < 200 * 2000 {
        let limit = Duration::from_secs(if node.clients.is_busy() { 0 } else { 60 });
        node.poll.poll(&mut events, Some(limit)).unwrap();
        assert!(limit.is_zero() || !events.is_empty(), "a connection was forgotten");
        events.iter().for_each(|event| node.clients.handle_event(event));
        for _ in 0..1000 {
            let Some((ticket, _)) = node.next_call(Instant(calls)) else { break };
            let waited = calls - node.clients.connections[key_of(ticket)].session.read_at().0;
            assert!(waited < 200_000, "a command was run {waited} calls after it was read");
            let answer = Answer::Snapshot { at: Timestamp(1), outputs: vec![Output::Nil] };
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
        assert_eq!(client.join().unwrap().matches("-UNKNOWN").count(), 2);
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
        assert_eq!(clients.map(|client| client.join().unwrap()), ["-ERR no\r\n"; 2]);
    }
}

#[test]
fn the_replies_of_one_turn_cannot_take_many_times_the_clients_memory() {
    let mut node = Node::new(1 << 20);
    let mut client = node.connect();
    client.write_all("ASYNC 1 GET k\r\n".repeat(100).as_bytes()).unwrap();
    let calls = std::iter::repeat_with(|| node.turn(Instant(0))).flatten();
    let outputs = vec![Output::String("v".repeat(100_000)[..].into())];
    for ticket in calls.take(100).collect::<Vec<_>>() {
        let answer = Answer::Snapshot { at: Timestamp(1), outputs: outputs.clone() };
        node.clients.respond(ticket, Response::Answer(answer));
        let mut connections = node.clients.connections.iter();
        assert!(connections.all(|(_, it)| it.session.buffered_bytes() < 3 << 20));
    }
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(node.replies_to(client, 0).matches("*2\r\n:1\r\n").count(), 100);
    assert_eq!((node.clients.evicted, node.clients.load.buffered.load(Relaxed)), (0, 0));
}

#[test]
fn a_connection_has_no_more_async_commands_in_flight_than_its_worker_has_room_for() {
    let mut node = Node::new(CLIENT_MEMORY);
    node.clients.max_requests = 3;
    let mut client = node.connect();
    client.write_all("ASYNC 1 GET k\r\n".repeat(10).as_bytes()).unwrap();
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
    let replies = second.join().unwrap();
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
    let replies = client.join().unwrap();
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
    let mut client = node.connect();
    client.write_all("TXN a DEL k\r\n".repeat(100).as_bytes()).unwrap();
    let first = node.await_call(Instant(0));
    drop(client);
    node.clients.respond(first, Response::Answer(Answer::Unknown));
    let second = node.await_call(Instant(0));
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
    let mut others: Vec<_> = (0..230).map(|_| node.connect()).collect();
    others.iter_mut().for_each(|other| other.write_all(unfinished.as_bytes()).unwrap());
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
    let mut stalled = node.connect();
    stalled.write_all(&large_set().as_bytes()[..100]).unwrap();
    while node.clients.connections[0].arriving.is_none() {
        node.turn(Instant(0));
    }
    let _other = converse(node.connect(), large_set());
    node.await_call(Instant(0) + Duration::from_secs(1));
}

#[test]
fn writes_that_waited_in_a_socket_or_a_listen_queue_during_a_standstill_are_refused() {
    for was_accepted in [true, false] {
        let mut node = Node::new(usize::MAX);
        node.clients.note_time(Instant(0));
        let mut client =
            node.connect_after(if was_accepted { Duration::ZERO } else { STANDSTILL }, false);
        let mut events = Events::with_capacity(16);
        let mut send = |node: &mut Node, command: &[u8], now| {
            client.write_all(command).unwrap();
            events.clear();
            while !events.iter().any(Event::is_readable) {
                node.poll.poll(&mut events, None).unwrap();
            }
            node.clients.note_time(now);
            events.iter().for_each(|event| node.clients.handle_event(event));
            let call = node.next_call(now);
            node.clients.flush(now);
            call
        };
        let woken = Instant(0) + if was_accepted { STANDSTILL } else { Duration::ZERO };
        assert_eq!(send(&mut node, b"SET owner ann\r\n", woken), None);
        assert!(send(&mut node, b"SET owner bob\r\n", woken + COALESCE_DELAY).is_some());
    }
}

#[test]
fn a_client_that_awaits_a_reply_is_not_closed_to_free_a_descriptor() {
    let mut node = Node::new(1 << 20);
    let (mut busy, mut idle) = (node.connect(), node.connect());
    busy.write_all(b"GET a\r\n").unwrap();
    let mut events = Events::with_capacity(8);
    while node.next_call(Instant(0)).is_none() {
        node.clients.flush(Instant(0));
        node.poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
        events.iter().for_each(|event| node.clients.handle_event(event));
    }
    node.clients.close_idle(2, Instant(0));
    assert_eq!(node.clients.connection_count(), 1);
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_block_that_outgrows_the_clients_memory_is_refused_and_its_connection_goes_on() {
    let mut node = Node::new(1 << 20);
    let reads = format!("HMGET k{}\r\n", " f".repeat(1000)).repeat(20);
    let client = converse(node.connect(), format!("MULTI\r\nDEL a\r\n{reads}EXEC\r\nPING\r\n"));
    while !node.clients.connections.is_empty() {
        assert!(node.turn(Instant(0)).is_empty(), "a part of the block was run");
    }
    assert_eq!(node.clients.evicted, 0);
    let replies = client.join().unwrap();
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
                    let moment = Moment { now, wall, agreed, serial };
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
                Request::Read(steps) => {
                    Answer::Snapshot { at: Timestamp(1), outputs: vec![Output::Nil; steps.len()] }
                }
                _ => panic!("the block was run"),
            };
            node.clients.respond(ticket, Response::Answer(answer));
        }
    }
    assert_eq!(node.clients.evicted, 0);
    let replies = client.join().unwrap();
    let last: Vec<_> = replies.lines().rev().take(2).collect();
    assert!(last[0] == "+PONG" && last[1].starts_with("-OVERLOADED"), "{replies}");
}

#[test]
fn strangers_that_send_nothing_are_closed_when_they_fill_the_clients_memory() {
    let mut node = Node::new(20 * size_of::<Connection>());
    node.clients.policy = Arc::new(Policy { users: Default::default(), ..Policy::default() });
    let _strangers: Vec<_> = (0..30).map(|_| node.connect()).collect();
    (0..30).for_each(|key| node.clients.schedule_flush(key));
    node.clients.flush(Instant(0));
    assert!(node.clients.connection_count() <= 20);
}

/// A connection whose node has just stood still.
struct Resumed {
    node: Node,
    client: TcpStream,
    now: Instant,
    sent: u64,
}

impl Resumed {
    /// The client has sent enough to fill the window, and the node has refused that.
    fn with_backlog() -> Resumed {
        Resumed::with_backlog_on(Node::new(usize::MAX))
    }

    fn with_backlog_on(mut node: Node) -> Resumed {
        node.clients.note_time(Instant(0));
        let client = node.connect();
        client.set_nodelay(true).unwrap();
        let mut resumed = Resumed { node, client, now: Instant(0) + STANDSTILL, sent: 0 };
        let write = format!("SET other {}\r\n", "v".repeat(1000));
        let socket = &mut resumed.node.clients.connections[0].wire.socket;
        while resumed.sent < socket.inflow().window / 3 {
            resumed.client.write_all(write.as_bytes()).unwrap();
            resumed.sent += write.len() as u64;
            while (socket.peek_length() as u64) < resumed.sent {
                std::thread::yield_now();
            }
        }
        assert!(!resumed.runs(""));
        resumed
    }

    /// Sends commands, and says whether the node runs any. It reads only once all have arrived.
    fn runs(&mut self, commands: &str) -> bool {
        self.client.write_all(commands.as_bytes()).unwrap();
        self.sent += commands.len() as u64;
        while self.node.clients.connections[0].wire.socket.peek_length() < commands.len() {
            std::thread::yield_now();
        }
        self.node.clients.note_time(self.now);
        let mut is_run = false;
        while self.node.clients.connections[0].wire.socket.received() < self.sent
            || self.node.clients.is_busy()
        {
            is_run |= !self.node.turn(self.now).is_empty();
        }
        is_run
    }

    /// Callers send so many thousand writes, and wait. Says whether all their replies are withheld.
    fn withholds(&mut self, thousands: usize) -> bool {
        (1..=thousands).all(|sent| {
            assert!(!self.runs(&"SET owner ann\r\n".repeat(1000)));
            self.node.clients.connections[0].withheld > sent * 1000 * 100
        })
    }

    /// The node runs for so many steps of so many milliseconds.
    fn wait(&mut self, steps: usize, millis: u64) {
        for _ in 0..steps {
            self.now = self.now + Duration::from_millis(millis);
            self.node.clients.note_time(self.now);
            self.node.clients.flush(self.now);
        }
    }
}

#[test]
fn writes_that_a_closed_window_held_back_during_a_standstill_are_refused() {
    let mut resumed = Resumed::with_backlog();
    for _ in 0..6 {
        resumed.wait(9, 100);
        assert!(!resumed.runs("SET owner ann\r\n"));
    }
    resumed.wait(15, 100);
    assert!(resumed.runs("SET owner bob\r\n"));
}

#[test]
fn so_are_those_whose_connection_waits_long_for_its_turn() {
    for (steps, has_expired) in [(80, false), (200, true)] {
        let mut resumed = Resumed::with_backlog();
        resumed.client.write_all(b"SET owner ann\r\n").unwrap();
        while !resumed.node.clients.connections[0].wire.socket.has_input() {
            std::thread::yield_now();
        }
        // Not even its event is collected.
        resumed.wait(steps, 100);
        resumed.sent += 15;
        assert!(!resumed.runs(""));
        resumed.wait(1, 1);
        assert_eq!(resumed.runs("SET owner ann\r\n"), has_expired);
    }
}

#[test]
fn a_second_in_which_the_node_stood_still_again_is_not_a_quiet_one() {
    for millis in [1500, 5000] {
        let mut resumed = Resumed::with_backlog();
        resumed.wait(1, millis);
        assert!(!resumed.runs(""));
        assert!(!resumed.runs("SET owner ann\r\n"), "after {millis} ms");
    }
}

#[test]
fn callers_that_wait_for_their_replies_get_them_when_their_backlog_has_ended() {
    for writes in [0, 3] {
        let mut resumed = Resumed::with_backlog();
        let unsent = |resumed: &Resumed| resumed.node.clients.connections[0].session.output().len();
        for _ in 0..writes {
            resumed.wait(9, 100);
            assert!(!resumed.runs("SET owner ann\r\n"));
        }
        resumed.wait(9, 100);
        assert!(if writes == 0 { unsent(&resumed) > 1000 } else { unsent(&resumed) == 1 });
        assert!(resumed.node.clients.deadline().is_some());
        resumed.wait(6, 100);
        assert_eq!(unsent(&resumed), 0);
        assert!(resumed.runs("SET owner bob\r\n"));
    }
}

#[test]
fn so_do_callers_whose_refusals_fill_many_buffers() {
    let mut resumed = Resumed::with_backlog();
    for _ in 0..4 {
        assert!(!resumed.runs(&"SET owner ann\r\n".repeat(1000)));
    }
    resumed.wait(9, 100);
    assert!(resumed.node.clients.connections[0].session.output().len() > 4000 * 100);
    resumed.wait(6, 100);
    assert!(resumed.node.clients.connections[0].backlog.is_none());
}

#[test]
fn connections_without_a_backlog_take_no_share_of_the_memory_for_that() {
    let mut resumed = Resumed::with_backlog_on(Node::new(8 << 20));
    let _idle: Vec<_> = (0..100).map(|_| resumed.node.connect()).collect();
    resumed.now = resumed.now + STANDSTILL;
    assert!(!resumed.runs(""));
    assert!(resumed.withholds(4));
    resumed.wait(15, 100);
    assert_eq!(resumed.node.clients.backlogs, 0);
}

#[test]
fn a_connection_is_not_closed_for_what_is_withheld_from_it() {
    let mut resumed = Resumed::with_backlog_on(Node::new(8 << 20));
    let _idle: Vec<_> = (0..30).map(|_| resumed.node.connect()).collect();
    assert!(resumed.withholds(4));
    resumed.node.clients.load.buffered.fetch_add(8 << 20, Relaxed);
    resumed.node.clients.keep_within_budget();
    assert_eq!(resumed.node.clients.evicted, 0);
}

#[test]
fn callers_that_never_fall_quiet_are_refused_only_until_the_backlog_expires() {
    let mut resumed = Resumed::with_backlog();
    for _ in 0..17 {
        resumed.wait(2, 250);
        assert!(!resumed.runs(&"SET owner ann\r\n".repeat(100)));
    }
    resumed.wait(2, 250);
    assert!(resumed.runs("SET owner bob\r\n"));
}

#[test]
fn nothing_is_withheld_from_a_client_that_has_quit() {
    let mut resumed = Resumed::with_backlog();
    resumed.client.write_all(b"QUIT\r\n").unwrap();
    resumed.client.shutdown(Shutdown::Write).unwrap();
    // No time passes, so the backlog does not end.
    let mut events = Events::with_capacity(16);
    while !events.iter().any(Event::is_read_closed) {
        resumed.node.poll.poll(&mut events, None).unwrap();
    }
    events.iter().for_each(|event| resumed.node.clients.handle_event(event));
    assert_eq!(resumed.node.next_call(resumed.now), None);
    resumed.node.clients.flush(resumed.now);
    assert_eq!(resumed.node.clients.connection_count(), 0);
}

#[test]
fn a_backlog_that_arrives_in_whole_commands_is_refused_for_nine_seconds_and_never_hung_up_on() {
    for bytes in [3, 800, 2000] {
        let mut resumed = Resumed::with_backlog();
        let write = format!("SET owner {}\r\n", "a".repeat(bytes));
        for _ in 0..17 {
            resumed.wait(2, 250);
            assert!(!resumed.runs(&write), "{bytes}");
        }
        resumed.wait(2, 250);
        assert!(resumed.runs(&write), "{bytes}");
    }
}

#[test]
fn a_window_that_a_backlog_has_raised_is_not_taken_for_the_one_that_it_filled() {
    let mut node = Node::new(usize::MAX);
    let mut client = node.connect();
    let first = node.clients.connections[0].wire.socket.inflow().window;
    let sender = spawn(move || client.write_all(&b"\r\n".repeat(1 << 20)).map(|()| client));
    while node.clients.connections[0].wire.socket.received() < 2 << 20 {
        node.turn(Instant(0));
    }
    assert!(node.clients.connections[0].wire.socket.inflow().window <= first);
    sender.join().unwrap().unwrap();
}

#[test]
fn stale_input_is_read_no_faster_than_any_other_in_a_crowd() {
    let mut resumed = Resumed::with_backlog();
    let (node, commands) = (&mut resumed.node, "PING\r\n".repeat(1000));
    resumed.client.write_all(commands.as_bytes()).unwrap();
    node.clients.note_time(resumed.now + STANDSTILL);
    while node.clients.connections[0].wire.socket.peek_length() < commands.len() {
        std::thread::yield_now();
    }
    (100..3000).for_each(|key| node.clients.rotation.push(key, true));
    node.clients.read(0, &mut node.scratch, resumed.now + STANDSTILL);
    assert!(node.clients.connections[0].wire.socket.received() - resumed.sent < 1000);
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
    let page = FeedPage { transactions, next, head: position, pasts: Fingerprints::default() };
    Response::Answer(Answer::History(Box::new(HistoryAnswer::Changes(page))))
}

impl Node {
    /// Has a new client ask for the feed and then ping, and gives it a large page if there is room.
    fn ask_for_large_page(&mut self, now: Instant) -> TcpStream {
        let mut client = self.connect();
        client.write_all(b"CHANGES\r\nPING\r\n").unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let ticket = std::iter::repeat_with(|| self.turn(now)).flatten().next().unwrap();
        self.clients.respond(ticket, large_page());
        self.turn(now);
        client
    }

    fn replies_to(&mut self, mut client: TcpStream, others: usize) -> String {
        let reader = spawn(move || std::io::read_to_string(&mut client).unwrap_or_default());
        self.serve_until_only(others);
        reader.join().unwrap()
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
    // The sockets may yet take a little more.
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
