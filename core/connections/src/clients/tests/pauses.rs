//! Input that may have waited while the node stood still.

use super::*;
use crate::pipe::WINDOW_BYTES;

#[test]
fn writes_that_waited_in_a_socket_or_a_listen_queue_during_a_standstill_are_refused() {
    for was_accepted in [true, false] {
        let mut node = Node::new(usize::MAX);
        node.clients.note_time(Instant(0));
        let client =
            node.connect_after(if was_accepted { Duration::ZERO } else { STANDSTILL }, false);
        let send = |node: &mut Node, command: &[u8], now| {
            client.peer.send(command);
            node.clients.note_time(now);
            node.collect_events();
            let call = node.next_call(now);
            node.clients.flush(now);
            call
        };
        let woken = Instant(0) + if was_accepted { STANDSTILL } else { Duration::ZERO };
        assert_eq!(send(&mut node, b"SET owner ann\r\n", woken), None);
        assert!(send(&mut node, b"SET owner bob\r\n", woken + COALESCE_DELAY).is_some());
    }
}

/// A connection whose node has just stood still.
struct Resumed {
    node: Node,
    client: Rc<Client>,
    now: Instant,
    sent: u64,
}

impl Resumed {
    /// The client has sent enough to fill the window, and the node has refused that.
    fn with_backlog() -> Resumed {
        Resumed::with_backlog_on(Node::new(usize::MAX))
    }

    fn with_backlog_on(mut node: Node) -> Resumed {
        let client = node.connect();
        Resumed::with_backlog_of(node, client)
    }

    /// The same for a client of this library, which may have no name, that made a write before the standstill.
    fn after_write(library: &str, write: &str) -> Resumed {
        let mut node = Node::new(usize::MAX);
        let client = node.connect();
        client.reads.set(Reads::Always);
        if !library.is_empty() {
            client.peer.send(format!("CLIENT SETINFO lib-name {library}\r\n"));
        }
        client.peer.send(format!("{write}\r\n"));
        let ticket = node.await_call(Instant(0));
        node.clients.respond(ticket, Response::Answer(Answer::Unknown));
        node.turn(Instant(0));
        Resumed::with_backlog_of(node, client)
    }

    fn with_backlog_of(mut node: Node, client: Rc<Client>) -> Resumed {
        node.clients.note_time(Instant(0));
        let sent = node.clients.connections[0].wire.socket.received();
        let mut resumed = Resumed { node, client, now: Instant(0) + STANDSTILL, sent };
        let write = format!("SET other {}\r\n", "v".repeat(1000));
        while resumed.sent < WINDOW_BYTES / 3 {
            resumed.client.peer.send(&write);
            resumed.sent += write.len() as u64;
        }
        assert!(!resumed.runs(""));
        resumed
    }

    /// Sends commands, and says whether the node runs any. It reads only once all have arrived.
    fn runs(&mut self, commands: &str) -> bool {
        self.client.peer.send(commands);
        self.sent += commands.len() as u64;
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

    /// Sends writes of so many bytes for fifty seconds, in pieces of so many. Says whether the node hangs up.
    fn hangs_up_on(&mut self, bytes: usize, piece: usize, millis: usize) -> bool {
        let write = format!("SET owner {}\r\n", "a".repeat(bytes - 12));
        for piece in write.repeat(50_000 / millis * piece / bytes + 1).as_bytes().chunks(piece) {
            self.wait(millis / 50, 50);
            assert!(!self.runs(str::from_utf8(piece).unwrap()));
            if self.node.clients.connections[0].ended {
                return true;
            }
        }
        false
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
    for steps in [80, 200] {
        let mut resumed = Resumed::after_write("", "INCR coins");
        resumed.client.peer.send("SET owner ann\r\n");
        // Not even its event is collected.
        resumed.wait(steps, 100);
        resumed.sent += 15;
        assert!(!resumed.runs(""));
        resumed.wait(1, 1);
        assert!(!resumed.runs("SET owner ann\r\n"));
        resumed.wait(15, 100);
        assert!(resumed.runs("SET owner ann\r\n"));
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
fn callers_that_never_fall_quiet_are_refused_until_their_connection_is_ended() {
    for (bytes, millis) in [(3, 50), (3, 500), (2000, 50), (5000, 50), (20_000, 50), (20_000, 500)]
    {
        let mut resumed = Resumed::with_backlog();
        let (write, mut sent) = (format!("SET owner {}\r\n", "a".repeat(bytes)), 0);
        let earlier = resumed.sent / 1012;
        while !resumed.client.is_finished() {
            assert!(!resumed.runs(&write) && sent * millis < 9500, "{bytes}");
            resumed.wait(millis as usize / 50, 50);
            sent += 1;
        }
        assert!(sent * millis > 8000 && !resumed.runs(&write));
        let replies = resumed.client.replies();
        assert_eq!(replies.matches("idle seconds\r\n").count() as u64, earlier + sent);
    }
}

#[test]
fn so_are_callers_that_send_a_hundred_commands_twice_a_second() {
    let mut resumed = Resumed::with_backlog();
    resumed.client.reads.set(Reads::Always);
    let mut millis = 0;
    while !resumed.client.is_finished() {
        assert!(!resumed.runs(&"SET owner ann\r\n".repeat(100)) && millis < 9500);
        resumed.wait(10, 50);
        millis += 500;
    }
    assert!(millis > 8000);
}

#[test]
fn it_is_not_ended_within_a_block() {
    let mut resumed = Resumed::with_backlog();
    assert!(!resumed.runs("MULTI\r\n"));
    for _ in 0..40 {
        resumed.wait(2, 250);
        assert!(!resumed.runs("SET owner ann\r\n") && !resumed.client.is_finished());
    }
    assert!(!resumed.runs("EXEC\r\nSET own") && resumed.client.is_finished());
}

/// A command's bytes, a piece's, and the milliseconds between pieces, as TCP, proxies and programs make them.
const SHAPES: [(usize, usize, usize); 8] = [
    (123, 1400, 100),
    (123, 50 * 123, 100),
    (462, 13 * 462, 50),
    (3112, 2 * 3112, 50),
    (6400, 6400, 50),
    (15, 50 * 15, 200),
    (15, 15, 50),
    (15, 15, 500),
];

#[test]
fn a_client_that_could_repeat_a_write_is_never_hung_up_on_however_its_input_comes() {
    for (library, write) in [
        ("", "INCR coins"),
        ("", "SET lock ann NX"),
        ("", "MULTI\r\nSET a 1\r\nINCR b\r\nEXEC"),
        ("redis-py", "SET a 1"),
        ("go-redis(,go1.25)", "SET a 1"),
    ] {
        for (bytes, piece, millis) in SHAPES {
            let mut resumed = Resumed::after_write(library, write);
            assert!(!resumed.hangs_up_on(bytes, piece, millis), "{library} {write} {piece}");
        }
    }
}

#[test]
fn any_other_is_made_to_connect_again_unless_it_would_then_resend_its_backlog() {
    for (library, write) in [
        ("", "SET a 1"),
        ("redis-py", "TXN id ADD coins 1"),
        ("Lettuce(spring-data-redis)", "MULTI\r\nINCR coins\r\nEXEC"),
        ("ioredis", "INCR coins"),
        ("node-redis", "INCR coins"),
    ] {
        for (bytes, piece, millis) in SHAPES {
            let mut resumed = Resumed::after_write(library, write);
            let would_resend_backlog = !write.contains("TXN") && piece % bytes != 0;
            assert_ne!(
                resumed.hangs_up_on(bytes, piece, millis),
                would_resend_backlog,
                "{library} {piece}"
            );
            assert!(!would_resend_backlog || resumed.hangs_up_on(15, 15, 50), "{library}");
        }
    }
}

#[test]
fn but_not_while_it_leaves_its_replies_untaken() {
    let mut resumed = Resumed::with_backlog();
    resumed.client.peer.limit_window(0);
    assert!(!resumed.hangs_up_on(15, 15, 200));
}

#[test]
#[should_panic(expected = "is refused for as long as it is busy")]
fn expected_failure_callers_of_an_unknown_library_are_served_again_whatever_they_have_written() {
    let mut resumed = Resumed::after_write("", "INCR coins");
    assert!(resumed.hangs_up_on(15, 15, 50), "it is refused for as long as it is busy");
}

#[test]
#[should_panic(expected = "may set its values again")]
fn expected_failure_a_nameless_client_is_not_made_to_repeat_even_a_plain_set() {
    let mut resumed = Resumed::after_write("", "SET a 1");
    assert!(!resumed.hangs_up_on(15, 15, 50), "it may set its values again");
}

#[test]
fn callers_whose_writes_take_many_segments_have_their_connection_ended_too() {
    let mut resumed = Resumed::with_backlog();
    for _ in 0..200 {
        for bytes in format!("SET owner {}\r\n", "a".repeat(20_000)).as_bytes().chunks(1400) {
            assert!(!resumed.runs(str::from_utf8(bytes).unwrap()));
        }
        resumed.wait(1, 50);
    }
    assert!(resumed.client.is_finished());
}

#[test]
fn nothing_is_withheld_from_a_client_that_has_quit() {
    let mut resumed = Resumed::with_backlog();
    resumed.client.peer.send("QUIT\r\n");
    resumed.client.peer.end_input();
    // No time passes, so the backlog does not end.
    resumed.node.collect_events();
    assert_eq!(resumed.node.next_call(resumed.now), None);
    resumed.node.clients.flush(resumed.now);
    assert_eq!(resumed.node.clients.connection_count(), 0);
}

#[test]
fn a_backlog_that_arrives_in_whole_commands_is_never_run_and_not_hung_up_on_for_nine_seconds() {
    for bytes in [3, 800, 2000] {
        let mut resumed = Resumed::with_backlog();
        let write = format!("SET owner {}\r\n", "a".repeat(bytes));
        for _ in 0..17 {
            resumed.wait(2, 250);
            assert!(!resumed.runs(&write), "{bytes}");
        }
        assert_eq!(resumed.node.clients.connection_count(), 1);
        assert!(resumed.runs("TXN id SET other bob\r\n"));
        resumed.wait(2, 250);
        assert!(!resumed.runs(&write), "{bytes}");
    }
}

#[test]
fn stale_input_is_read_no_faster_than_any_other_in_a_crowd() {
    let mut resumed = Resumed::with_backlog();
    let (node, commands) = (&mut resumed.node, "PING\r\n".repeat(1000));
    resumed.client.peer.send(&commands);
    node.clients.note_time(resumed.now + STANDSTILL);
    (100..3000).for_each(|key| node.clients.rotation.push(key, true));
    node.clients.read(0, &mut node.scratch, resumed.now + STANDSTILL);
    assert!(node.clients.connections[0].wire.socket.received() - resumed.sent < 1000);
}
