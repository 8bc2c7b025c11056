//! Connections that end while replies or commands are on their way.

use tallyport_model::{request::Outcome, step::Step};

use super::*;

/// Lets the node run for so many looks. It must make no call.
fn pass(node: &mut Node, now: &mut Instant, looks: u32) {
    for _ in 0..looks {
        *now = *now + LOOK_INTERVAL;
        node.clients.note_time(*now);
        node.clients.flush(*now);
        while node.collect_events() {
            assert_eq!(node.calls_of_turn(*now), []);
        }
    }
}

#[test]
fn a_socket_stays_open_and_is_read_for_as_long_as_its_client_is_taking_its_last_replies() {
    for last in ["", "QUIT\r\n", "*x\r\n"] {
        let (node, now) = (&mut Node::new(usize::MAX), &mut Instant(0));
        let client = node.connect();
        client.peer.limit_window(0);
        client.peer.send("PING\r\n".repeat(100) + last);
        pass(node, now, 1);
        assert!(!(last.is_empty() && node.clients.close_gracefully()));
        for window in 1..10 {
            pass(node, now, 4);
            assert!(client.is_finished() && !client.peer.is_closed(), "{last}");
            assert_eq!(client.peer.unread(), 0);
            client.peer.send("DEL late\r\n");
            client.peer.limit_window(window);
        }
        client.peer.end_input();
        pass(node, now, 1);
        assert!(client.peer.is_closed());
    }
}

#[test]
fn a_socket_that_holds_the_last_replies_outlasts_a_stall_of_its_client_but_not_for_ever() {
    for (last, looks) in [("", 36), ("QUIT\r\n", 236)] {
        let (node, now) = (&mut Node::new(usize::MAX), &mut Instant(0));
        let client = node.connect();
        client.peer.limit_window(0);
        client.peer.send("PING\r\n".repeat(100) + last);
        pass(node, now, 1);
        assert!(!(last.is_empty() && node.clients.close_gracefully()));
        pass(node, now, looks);
        assert!(!client.peer.is_closed(), "{last}");
        pass(node, now, 8);
        assert!(client.peer.is_closed(), "{last}");
    }
}

#[test]
fn a_client_that_takes_no_replies_holds_up_neither_a_stop_nor_its_users_deletion() {
    for is_stop in [true, false] {
        let (node, now) = (&mut Node::new(usize::MAX), &mut Instant(0));
        let client = node.connect();
        client.peer.send(format!("ECHO {}\r\n", "x".repeat(1000)).repeat(2000));
        pass(node, now, 20);
        if is_stop {
            node.clients.close_gracefully();
        } else {
            let mut policy = Policy::default();
            policy.users.by_name.clear();
            node.clients.enforce(Arc::new(policy));
        }
        pass(node, now, 14);
        assert!(client.peer.is_closed(), "{is_stop}");
    }
}

#[test]
fn a_pop_stops_waiting_when_its_client_hangs_up_behind_any_amount_of_input() {
    for kilobytes in [0, 70, 3000] {
        let (node, mut now) = (&mut Node::new(usize::MAX), Instant(0));
        let client = node.connect();
        client.peer.send("BLPOP jobs 0\r\n");
        for step in 0..300 {
            if step == 10 {
                client.peer.send(format!("ECHO {}\r\n", "x".repeat(1000)).repeat(kilobytes));
                client.peer.end_input();
            }
            now = now + Duration::from_millis(5);
            for (ticket, call) in node.calls_of_turn(now) {
                node.clients.respond(ticket, nothing_for(call));
            }
        }
        assert!(client.replies().starts_with("-UNAVAILABLE the connection"), "{kilobytes}");
    }
}

#[test]
fn a_pop_that_has_not_begun_does_not_spare_a_killed_pipeline() {
    for (commands, is_spared) in [("BLPOP jobs 0\r\n", true), ("DEL a\r\nBLPOP jobs 0\r\n", false)]
    {
        let mut node = Node::new(usize::MAX);
        node.connect().peer.send(commands);
        node.await_call(Instant(0));
        let session = &mut node.clients.connections[0].session;
        assert_eq!([session.unblock(false), session.kill()], [is_spared; 2]);
    }
}

/// The response of a cluster that has no keys.
fn nothing_for(call: Call) -> Response {
    let nils = |steps: &[Step]| vec![Output::Nil; steps.iter().filter(|it| it.answered).count()];
    Response::Answer(match call {
        Call::Request(Request::Continuation { request, .. }) => {
            return nothing_for(Call::Request(*request));
        }
        Call::Request(Request::Read(steps)) => {
            Answer::Snapshot { at: Timestamp(1), outputs: nils(&steps.to_vec()).into() }
        }
        Call::Request(Request::Write { steps, .. }) => Answer::Final(Outcome::Committed {
            outputs: nils(&steps.to_vec()).into(),
            memo: Default::default(),
        }),
        other => panic!("{other:?}"),
    })
}

#[test]
fn a_node_that_stops_reading_does_not_take_the_beginning_of_a_tail_for_a_plain_write() {
    let (node, now) = (&mut Node::new(usize::MAX), &mut Instant(0));
    let client = node.connect();
    client.peer.send("CLIENT SETINFO lib-name Lettuce\r\nDECRBY payer 1\r\n");
    pass(node, now, 1);
    node.clients.close_gracefully();
    node.clients.flush(*now);
    client.peer.send("EXEC\r\n");
    pass(node, now, 8);
    assert!(client.is_finished());
    assert_eq!(client.replies(), "+OK\r\n");
}
