//! Messages that take many turns to deliver.

use tallyport_model::{
    pubsub::{Namespace, PubSubOp, Topic},
    request::Outcome,
};
use tallyport_node::Subscribers;

use super::*;

fn serve(node: &mut Node) {
    while node.collect_events() {
        node.clients.take_notices(Instant(0));
        node.clients.deliver_messages();
        while let Some((ticket, call)) = node.next_call(Instant(0)) {
            let Call::Subscriptions { topics, is_adding } = call else { panic!("{call:?}") };
            node.clients.change_subscriptions(ticket, &topics, is_adding, Instant(0));
        }
        node.clients.flush(Instant(0));
    }
}

#[test]
fn a_subscriber_that_leaves_first_gets_every_message_that_has_counted_it() {
    for (join, leave, last) in [
        ("SUBSCRIBE news", "UNSUBSCRIBE news", ":0\r\n"),
        ("PSUBSCRIBE n*", "PUNSUBSCRIBE", ":0\r\n"),
        ("SUBSCRIBE news", "RESET", "+RESET\r\n"),
    ] {
        let mut node = Node::new(usize::MAX);
        let clients = Vec::from_iter((0..50).map(|_| node.connect()));
        clients.iter().for_each(|client| client.peer.send(format!("{join}\r\n")));
        serve(&mut node);
        let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
        let ops = vec![PubSubOp::Publish(topic, [b'x'; 1000][..].into()); 100];
        assert_eq!(node.clients.load.serve(&ops), Some(vec![Output::Integer(50); 100]));
        clients[49].peer.send(format!("{leave}\r\n"));
        serve(&mut node);
        let replies = clients[49].replies();
        assert_eq!(replies.matches("message\r\n").count(), 100, "{leave}");
        assert!(replies.ends_with(last), "{leave}");
    }
}

#[test]
fn a_subscriber_that_is_closed_first_gets_the_replies_to_its_writes_and_no_further_message() {
    let (mut node, now) = (Node::new(usize::MAX), Instant(0));
    let client = node.connect();
    client.peer.send("HELLO 3\r\nSUBSCRIBE news\r\n");
    serve(&mut node);
    client.peer.send("INCR coins\r\n");
    let ticket = node.await_call(now);
    node.clients.load.note_gap(now);
    node.clients.take_notices(now);
    node.turn(now);
    let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
    let late = [PubSubOp::Publish(topic, "late".into())];
    assert_eq!(node.clients.load.serve(&late), Some(vec![Output::Integer(0)]));
    let outcome =
        Outcome::Committed { outputs: [Output::Integer(77)].into(), memo: Default::default() };
    node.clients.respond(ticket, Response::Answer(Answer::Final(outcome)));
    node.turn(now);
    assert!(client.replies().ends_with(":77\r\n") && client.is_finished(), "{}", client.replies());
}

#[test]
fn a_slow_subscriber_lingers_only_if_it_has_written() {
    for command in ["PING", "INCR coins", "MULTI", "MULTI\r\nEXEC"] {
        let (mut node, now) = (Node::new(usize::MAX), Instant(0));
        let client = node.connect();
        client.peer.send("HELLO 3\r\nSUBSCRIBE news\r\n");
        serve(&mut node);
        client.peer.send(format!("{command}\r\n"));
        node.turn(now);
        client.reads.set(Reads::Never);
        let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
        let message = [PubSubOp::Publish(topic, vec![b'x'; 1 << 20][..].into())];
        for _ in 0..24 {
            node.clients.load.serve(&message);
            node.clients.take_notices(now);
            node.clients.deliver_messages();
            node.turn(now);
        }
        assert_eq!(node.clients.load.serve(&message), Some(vec![Output::Integer(0)]));
        assert_eq!(node.clients.connections.len(), usize::from(command != "PING"), "{command}");
    }
}
