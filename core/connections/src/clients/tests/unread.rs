//! Clients that read no reply until they have sent everything.

use tallyport_model::request::Outcome;

use super::*;
use crate::clients::connection::{IDLE_TIME, STALL};

/// Sends it all, and only then collects the replies.
fn send_then_read(client: Rc<Client>, requests: String) -> Rc<Client> {
    let client = converse(client, requests);
    client.reads.set(Reads::AfterSending);
    client
}

impl Node {
    /// Gives every read a value of so many bytes, and commits every write, until all the clients have
    /// gone. Returns how many steps were in the writes, and the most memory that a turn left held.
    fn serve_values(&mut self, value_bytes: usize) -> (usize, usize) {
        let value = Output::String("v".repeat(value_bytes)[..].into());
        let (mut now, mut written, mut most, mut idle_turns) = (Instant(0), 0, 0, 0);
        while !self.clients.connections.is_empty() {
            let calls = self.calls_of_turn(now);
            most = most.max(self.clients.buffered);
            idle_turns =
                if self.clients.is_busy() || !calls.is_empty() { 0 } else { idle_turns + 1 };
            assert!(idle_turns < 5000, "the node and its clients wait for each other");
            // Time passes only while nothing is under way, so no command runs out of it.
            let mut sessions = self.clients.connections.iter().map(|(_, it)| it);
            if calls.is_empty() && sessions.all(|it| it.is_backed_up || !it.session.is_waiting()) {
                now = now + STALL;
            }
            for (ticket, call) in calls {
                let Call::Request(mut request) = call else { panic!("{call:?}") };
                while let Request::Continuation { request: inner, .. } = request {
                    request = *inner;
                }
                let answer = match request {
                    Request::Read(steps) | Request::MergedRead(steps) => {
                        let outputs = vec![value.clone(); steps.len()];
                        Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() }
                    }
                    Request::Write { steps, .. } | Request::MergedWrite { steps, .. } => {
                        written += steps.len();
                        let outputs =
                            vec![value.clone(); steps.iter().filter(|it| it.answered()).count()];
                        Answer::Final(Outcome::Committed {
                            outputs: outputs.into(),
                            memo: Default::default(),
                        })
                    }
                    other => panic!("{other:?}"),
                };
                self.clients.respond(ticket, Response::Answer(answer));
            }
        }
        (written, most)
    }
}

fn swaps(count: usize) -> String {
    format!("GETSET k {}\r\n", "x".repeat(4000)).repeat(count)
}

#[test]
fn pipelines_far_larger_than_the_memory_are_run_once_and_answered_in_full() {
    let mut node = Node::new(4 << 20);
    let clients = [(); 3].map(|()| send_then_read(node.connect(), swaps(12_000)));
    let (written, most) = node.serve_values(4000);
    let reply = format!("$4000\r\n{}\r\n", "v".repeat(4000));
    for client in clients {
        assert!(client.replies() == reply.repeat(12_000));
    }
    assert!(written.is_multiple_of(36_000) && most <= 4 << 20, "{written} steps in {most} bytes");
}

#[test]
fn the_rest_of_a_pipeline_is_refused_if_the_disk_has_no_room_for_it() {
    let mut node = Node::new(4 << 20);
    node.disk.room = 2 << 20;
    let client = send_then_read(node.connect(), swaps(12_000));
    let (written, most) = node.serve_values(4000);
    let replies = client.replies();
    let (served, refused) =
        (replies.matches("$4000").count(), replies.matches("-OVERLOADED").count());
    assert!(served > 0 && refused > 0 && served + refused == 12_000, "{served} and {refused}");
    assert!(written.is_multiple_of(served) && most <= 4 << 20, "{written} steps in {most} bytes");
}

#[test]
fn replies_that_outgrow_the_memory_wait_on_the_disk_and_nobody_is_closed() {
    let mut node = Node::new(4 << 20);
    let clients = [(); 4].map(|()| node.connect());
    for client in &clients {
        client.peer.send("GETDEL k\r\nPING\r\n");
        client.peer.end_input();
        let ticket = node.await_call(Instant(0));
        let outputs = vec![Output::String("v".repeat(7 << 20)[..].into())];
        let outcome = Outcome::Committed { outputs: outputs.into(), memo: Default::default() };
        node.clients.respond(ticket, Response::Answer(Answer::Final(outcome)));
        while node.clients.buffered + node.clients.load.spooler.unwritten_bytes() > 4 << 20
            || node.clients.is_busy()
        {
            node.turn(Instant(0));
        }
    }
    let expected = format!("${}\r\n{}\r\n+PONG\r\n", 7 << 20, "v".repeat(7 << 20));
    for (others, client) in clients.into_iter().enumerate().rev() {
        assert!(node.replies_to(client, others) == expected);
    }
}

#[test]
fn joined_copies_are_refused_once_their_answers_fill_the_memory_but_the_first_is_not() {
    let mut node = Node::new(1 << 20);
    let client = node.connect();
    client.peer.send("ASYNC 1 TXN id GET k ADD n 1\r\n".repeat(100));
    let calls = std::iter::repeat_with(|| node.turn(Instant(0))).flatten();
    let outputs = vec![Output::String("v".repeat(100_000)[..].into()), Output::Integer(1)];
    for (others, ticket) in calls.take(100).collect::<Vec<_>>().into_iter().enumerate().rev() {
        if others > 0 {
            node.clients.note_joined(ticket);
        }
        let outcome =
            Outcome::Committed { outputs: outputs.clone().into(), memo: Default::default() };
        node.clients.respond(ticket, Response::Answer(Answer::Final(outcome)));
        assert!(node.clients.buffered + node.clients.load.spooler.unwritten_bytes() < 2 << 20);
    }
    client.peer.end_input();
    let replies = node.replies_to(client, 0);
    let (served, refused) =
        (replies.matches("$100000").count(), replies.matches("-OVERLOADED").count());
    assert!(served > 1 && served + refused == 100, "{served} and {refused}");
    assert!(replies.rfind("$100000") > replies.rfind("-OVERLOADED"));
}

#[test]
fn a_client_in_the_middle_of_a_pipeline_is_not_closed_to_free_a_descriptor() {
    let mut node = Node::new(1 << 20);
    let client = node.connect();
    client.peer.send("DEL a\r\n");
    let ticket = node.await_call(Instant(0));
    node.clients.respond(ticket, Response::Answer(Answer::Unknown));
    node.turn(Instant(0));
    node.clients.close_idle(1, Instant(0) + IDLE_TIME / 2);
    assert_eq!(node.clients.connection_count(), 1);
    node.clients.close_idle(1, Instant(0) + IDLE_TIME);
    assert_eq!(node.clients.connection_count(), 0);
}
