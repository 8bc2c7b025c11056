//! Messages that take many turns to deliver.

use tallyport_model::{
    Slot,
    pubsub::{Namespace, PubSubOp, Rank, Reach, Stage, Topic, TxnName},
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

#[test]
fn a_subscriber_gets_no_message_that_was_held_for_a_closed_one_with_its_key() {
    let mut node = Node::new(usize::MAX);
    let load = node.clients.load.clone();
    let op = |sender, stage| PubSubOp::Txn(TxnName { sender, number: 1 }, stage);
    let announce = |sender| op(sender, Stage::Announce(Reach::Slots(vec![Slot(1)])));
    let commit_late = |at| {
        let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
        let rank = Rank { at: Timestamp(at), is_read: false };
        load.serve(&[
            announce(at),
            op(at, Stage::Commit { rank, is_late: true }),
            op(at, Stage::Publish(topic, at.to_string().as_str().into())),
            op(at, Stage::End),
        ]);
    };
    let first = node.connect();
    first.peer.send("SUBSCRIBE news\r\n");
    serve(&mut node);
    // Two commits come in the wrong order, and wait for a transaction that is still under way.
    load.serve(&[announce(9)]);
    [2, 1].into_iter().for_each(commit_late);
    serve(&mut node);
    assert!(first.is_finished());
    first.peer.reset();
    node.turn(Instant(0));

    let second = node.connect();
    assert_eq!(second.key.get(), first.key.get());
    second.peer.send("SUBSCRIBE news\r\n");
    serve(&mut node);
    commit_late(3);
    load.serve(&[op(9, Stage::End)]);
    serve(&mut node);
    let subscribed = "*3\r\n$9\r\nsubscribe\r\n$4\r\nnews\r\n:1\r\n";
    let third = "*3\r\n$7\r\nmessage\r\n$4\r\nnews\r\n$1\r\n3\r\n";
    assert_eq!(second.replies(), format!("{subscribed}{third}"));
    assert!(!second.is_finished());
}

fn announcement(at: u64) -> PubSubOp {
    PubSubOp::Txn(TxnName { sender: at, number: 1 }, Stage::Announce(Reach::Slots(vec![Slot(1)])))
}

/// The transaction commits at this time, which it publishes as the price.
fn price(at: u64) -> [PubSubOp; 3] {
    let topic = Topic { namespace: Namespace::Channel, name: "price".into() };
    let commit = Stage::Commit { rank: Rank { at: Timestamp(at), is_read: false }, is_late: false };
    [commit, Stage::Publish(topic, at.to_string().as_str().into()), Stage::End]
        .map(|stage| PubSubOp::Txn(TxnName { sender: at, number: 1 }, stage))
}

fn prices_in(replies: &str) -> String {
    replies.split("message\r\n$5\r\nprice\r\n$1\r\n").skip(1).map(|it| &it[..1]).collect()
}

#[test]
fn a_new_subscriber_that_hears_a_commit_hears_all_later_ones_or_is_closed() {
    for has_gap in [false, true] {
        let mut node = Node::new(usize::MAX);
        let load = node.clients.load.clone();
        load.serve(&[1, 2].map(announcement));
        load.serve(&price(2));
        if has_gap {
            load.note_gap(Instant(0));
            node.clients.take_notices(Instant(0));
        }
        let client = node.connect();
        client.peer.send("SUBSCRIBE price\r\n");
        serve(&mut node);
        load.serve(&price(1));
        serve(&mut node);
        assert_eq!(client.is_finished(), has_gap);
        assert!(has_gap || prices_in(&client.replies()) == "12", "{}", client.replies());
    }
}

#[test]
fn a_subscriber_that_leaves_waits_only_for_its_own_held_messages_and_not_for_ever() {
    for is_released in [true, false] {
        let mut node = Node::new(usize::MAX);
        let load = node.clients.load.clone();
        let [buyer, chatter] = ["price", "chat"].map(|channel| {
            let client = node.connect();
            client.peer.send(format!("SUBSCRIBE {channel}\r\n"));
            client
        });
        serve(&mut node);
        load.serve(&[1, 2].map(announcement));
        load.serve(&price(2));
        [&buyer, &chatter].iter().for_each(|client| client.peer.send("UNSUBSCRIBE\r\n"));
        serve(&mut node);
        assert!(chatter.replies().contains("unsubscribe") && !buyer.replies().contains("unsub"));
        if is_released {
            load.give_up_on(1);
            serve(&mut node);
        }
        let late = Instant(0) + Duration::from_millis(2900);
        assert!(node.clients.deadline().is_some_and(|it| it <= late));
        node.clients.close_late_leavers(late);
        node.turn(late);
        let replies = buyer.replies();
        assert_eq!(buyer.is_finished(), !is_released, "{replies}");
        assert_eq!(prices_in(&replies) == "2" && replies.ends_with(":0\r\n"), is_released);
    }
}

#[test]
fn a_subscription_is_one_unbroken_stretch_of_the_order_in_which_messages_are_released() {
    let mut node = Node::new(usize::MAX);
    let load = node.clients.load.clone();
    let leaver = node.connect();
    leaver.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&[1, 2].map(announcement));
    load.serve(&price(2));
    leaver.peer.send("UNSUBSCRIBE\r\n");
    serve(&mut node);
    let topic = Topic { namespace: Namespace::Channel, name: "price".into() };
    assert_eq!(load.serve(&[PubSubOp::Publish(topic, "3".into())]), Some(vec![Output::Integer(0)]));
    let newcomer = node.connect();
    newcomer.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&price(1));
    serve(&mut node);
    assert_eq!([&leaver, &newcomer].map(|it| prices_in(&it.replies())), ["12", "123"]);
}

#[test]
fn held_messages_that_nobody_hears_close_only_a_newcomer_to_their_channel() {
    let mut node = Node::new(1 << 20);
    let load = node.clients.load.clone();
    let [bystander, newcomer] = [(); 2].map(|()| node.connect());
    bystander.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&[1, 2].map(announcement));
    load.serve(&price(2));
    let topic = Topic { namespace: Namespace::Channel, name: "replays".into() };
    load.serve(&vec![PubSubOp::Publish(topic, vec![b'x'; 100_000][..].into()); 20]);
    newcomer.peer.send("SUBSCRIBE replays\r\n");
    serve(&mut node);
    load.serve(&price(1));
    serve(&mut node);
    assert!(newcomer.is_finished() && !bystander.is_finished());
    assert_eq!(prices_in(&bystander.replies()), "12");
}
