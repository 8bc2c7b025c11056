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

/// The same, if it may have started before its announcement arrived.
fn late_price(at: u64) -> [PubSubOp; 3] {
    let mut ops = price(at);
    let PubSubOp::Txn(_, Stage::Commit { is_late, .. }) = &mut ops[0] else { unreachable!() };
    *is_late = true;
    ops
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

fn plain(channel: &str, text: &[u8]) -> PubSubOp {
    PubSubOp::Publish(Topic { namespace: Namespace::Channel, name: channel.into() }, text.into())
}

/// The transaction commits at this time, and publishes so many pages of 50 kB.
fn pages(at: u64, count: usize) -> Vec<PubSubOp> {
    let [commit, _, end] = price(at);
    let topic = Topic { namespace: Namespace::Channel, name: "pages".into() };
    let page = Stage::Publish(topic, vec![b'x'; 50_000][..].into());
    let page = PubSubOp::Txn(TxnName { sender: at, number: 1 }, page);
    [vec![commit], vec![page; count], vec![end]].concat()
}

#[test]
fn held_messages_that_nobody_hears_close_only_a_newcomer_to_their_channel() {
    // A quarter of the memory holds four pages, as it would if they had subscribers.
    for (count, is_closed) in [(4, false), (40, true)] {
        let mut node = Node::new(1 << 20);
        let load = node.clients.load.clone();
        let [bystander, newcomer] = [(); 2].map(|()| node.connect());
        bystander.peer.send("SUBSCRIBE price\r\n");
        serve(&mut node);
        load.serve(&[1, 2, 3].map(announcement));
        load.serve(&price(2));
        load.serve(&pages(3, count));
        newcomer.peer.send("SUBSCRIBE pages\r\n");
        serve(&mut node);
        load.serve(&price(1));
        serve(&mut node);
        assert_eq!((newcomer.is_finished(), bystander.is_finished()), (is_closed, false));
        assert_eq!(prices_in(&bystander.replies()), "12");
        assert!(is_closed || newcomer.replies().matches("message\r\n").count() == count);
    }
}

#[test]
fn a_flood_of_plain_messages_that_nobody_hears_closes_no_bystander_and_leaves_no_hole() {
    let mut node = Node::new(1 << 20);
    let load = node.clients.load.clone();
    let [bystander, regular, newcomer] = [(); 3].map(|()| node.connect());
    [&bystander, &regular].iter().for_each(|it| it.peer.send("SUBSCRIBE quiet\r\n"));
    serve(&mut node);
    load.serve(&[1, 2].map(announcement));
    load.serve(&price(2));
    load.serve(&vec![plain("offline", b"x"); 20_000]);
    load.serve(&[plain("price", &[b'3'; 1000])]);
    [&regular, &newcomer].iter().for_each(|it| it.peer.send("SUBSCRIBE price\r\n"));
    serve(&mut node);
    load.give_up_on(1);
    load.serve(&[plain("price", b"4")]);
    serve(&mut node);
    assert!(!bystander.is_finished() && !newcomer.is_finished() && regular.is_finished());
    assert_eq!([&newcomer, &regular].map(|it| prices_in(&it.replies())), ["4", ""]);
}

#[test]
fn a_bystander_gets_its_held_messages_through_a_plain_flood_even_if_it_adds_a_channel() {
    for is_adding in [false, true] {
        let mut node = Node::new(1 << 20);
        let (load, bystander) = (node.clients.load.clone(), node.connect());
        bystander.peer.send("SUBSCRIBE price\r\n");
        serve(&mut node);
        load.serve(&[1, 2].map(announcement));
        load.serve(&price(2));
        load.serve(&vec![plain("offline", b"x"); 20_000]);
        if is_adding {
            bystander.peer.send("SUBSCRIBE quiet\r\n");
            serve(&mut node);
        }
        load.serve(&price(1));
        serve(&mut node);
        assert!(!bystander.is_finished(), "{is_adding}");
        assert_eq!(prices_in(&bystander.replies()), "12");
    }
}

#[test]
fn a_commit_that_was_announced_before_a_gap_closes_a_newcomer() {
    for is_before in [true, false] {
        let mut node = Node::new(usize::MAX);
        let (load, client) = (node.clients.load.clone(), node.connect());
        load.serve(&[announcement(if is_before { 1 } else { 9 })]);
        load.note_gap(Instant(0));
        load.give_up_on(9);
        node.clients.take_notices(Instant(0));
        client.peer.send("SUBSCRIBE price\r\n");
        serve(&mut node);
        if !is_before {
            load.serve(&[announcement(1)]);
        }
        load.serve(&price(1));
        serve(&mut node);
        assert_eq!(client.is_finished(), is_before);
    }
}

/// Whether a client that subscribes after this event is given a late commit's message.
fn hears_late_commit_after(event: fn(&ClientLoad, Instant)) -> bool {
    let mut node = Node::new(usize::MAX);
    let (load, client) = (node.clients.load.clone(), node.connect());
    event(&load, Instant(0));
    node.clients.take_notices(Instant(0));
    client.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&[announcement(1)]);
    load.serve(&late_price(1));
    serve(&mut node);
    !client.is_finished() && prices_in(&client.replies()) == "1"
}

#[test]
fn a_first_map_makes_no_late_commit_suspect() {
    assert!(hears_late_commit_after(ClientLoad::note_first_map));
}

#[test]
fn a_gap_closes_a_leaver_that_has_heard_nothing_unless_it_came_afterwards() {
    for (missed_at, is_closed) in [(0, false), (1, true), (2, true)] {
        let mut node = Node::new(usize::MAX);
        let (load, client) = (node.clients.load.clone(), node.connect());
        let at = |seconds| Instant(0) + Duration::from_secs(seconds);
        for (second, command) in (1..).zip(["SUBSCRIBE", "UNSUBSCRIBE"].repeat(2)) {
            client.peer.send(format!("{command} price\r\n"));
            node.collect_events();
            let (ticket, call) = node.next_call(at(second)).unwrap();
            let Call::Subscriptions { topics, is_adding } = call else { panic!("{call:?}") };
            node.clients.change_subscriptions(ticket, &topics, is_adding, at(second));
            node.turn(at(second));
        }
        load.note_gap(at(missed_at));
        node.clients.take_notices(at(5));
        node.turn(at(5));
        assert_eq!(client.is_finished(), is_closed, "{missed_at}");
    }
}

#[test]
fn a_gap_that_shows_only_after_a_subscriber_has_left_still_closes_it() {
    for (is_late_commit, seconds) in [(true, 5), (false, 5), (true, 60), (false, 60)] {
        let mut node = Node::new(usize::MAX);
        let load = node.clients.load.clone();
        let clients = ["price", "price quiet", "quiet"].map(|channels| {
            let client = node.connect();
            client.peer.send(format!("SUBSCRIBE {channels}\r\n"));
            client
        });
        serve(&mut node);
        load.serve(&[announcement(2)]);
        load.serve(&price(2));
        clients[..2].iter().for_each(|it| it.peer.send("UNSUBSCRIBE price\r\n"));
        clients[2].peer.send("UNSUBSCRIBE\r\n");
        serve(&mut node);
        if is_late_commit {
            load.serve(&[announcement(1)]);
            load.serve(&late_price(1));
        } else {
            load.note_gap(Instant(0));
        }
        let now = Instant(0) + Duration::from_secs(seconds);
        node.clients.take_notices(now);
        node.turn(now);
        let is_recent = seconds == 5;
        let expected = [is_recent, is_recent || !is_late_commit, is_recent && !is_late_commit];
        assert_eq!(clients.map(|it| it.is_finished()), expected, "{is_late_commit} {seconds}");
    }
}

#[test]
fn a_late_commit_closes_a_leaver_whose_first_messages_are_still_held() {
    let mut node = Node::new(usize::MAX);
    let load = node.clients.load.clone();
    let client = node.connect();
    client.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&[9, 1, 3].map(announcement));
    load.serve(&[price(1), price(3)].concat());
    client.peer.send("UNSUBSCRIBE\r\n");
    serve(&mut node);
    load.serve(&[announcement(2)]);
    load.serve(&late_price(2));
    load.give_up_on(9);
    serve(&mut node);
    assert!(client.is_finished(), "{}", client.replies());
}

#[test]
fn a_subscriber_that_came_after_a_missed_message_is_closed_if_it_gets_an_older_backlog() {
    // The client subscribes at `s`. The node serves a plain message at `b` and a late commit at `l`, delivers
    // at `t`, and finds an old gap at `g`.
    for (steps, is_closed) in
        [("sbtg", true), ("sbg", true), ("gsl", true), ("sgb", false), ("sl", false)]
    {
        let (mut node, now) = (Node::new(usize::MAX), Instant(0) + Duration::from_secs(2));
        let (load, client) = (node.clients.load.clone(), node.connect());
        for step in steps.chars() {
            match step {
                's' => {
                    node.clients.take_notices(now);
                    client.peer.send("SUBSCRIBE price\r\n");
                    node.collect_events();
                    let (ticket, call) = node.next_call(now).unwrap();
                    let Call::Subscriptions { topics, .. } = call else { panic!("{call:?}") };
                    node.clients.change_subscriptions(ticket, &topics, true, now);
                }
                'b' => _ = load.serve(&[plain("price", b"1")]),
                'l' => _ = load.serve(&[&[announcement(1)][..], &late_price(1)].concat()),
                'g' => load.note_gap(Instant(0)),
                _ => {
                    node.clients.take_notices(now);
                    node.clients.deliver_messages();
                }
            }
        }
        node.clients.take_notices(now);
        node.clients.deliver_messages();
        node.turn(now);
        assert_eq!(client.is_finished(), is_closed, "{steps}");
        assert_eq!(load.undelivered.load(std::sync::atomic::Ordering::Relaxed), 0);
    }
}

/// This is an open bug: `journal/bugs/connections/leaver-escapes-gap.md`.
#[test]
#[should_panic(expected = "it has heard a hole, and stays open")]
fn a_subscriber_that_has_heard_a_hole_is_closed_however_late_that_shows() {
    let mut node = Node::new(usize::MAX);
    let client = node.connect();
    client.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    for at in [1, 3] {
        node.clients.load.serve(&[announcement(at)]);
        node.clients.load.serve(&price(at));
    }
    client.peer.send("UNSUBSCRIBE\r\n");
    serve(&mut node);
    assert_eq!(prices_in(&client.replies()), "13");
    let now = Instant(0) + Duration::from_secs(60);
    node.clients.load.note_gap(Instant(0));
    node.clients.take_notices(now);
    node.turn(now);
    assert!(client.is_finished(), "it has heard a hole, and stays open");
}

/// This is an open bug: `journal/bugs/connections/edges-of-gaps.md`.
#[test]
#[should_panic(expected = "it has missed nothing")]
fn a_late_commit_that_began_after_a_gap_closes_nobody() {
    assert!(hears_late_commit_after(ClientLoad::note_gap), "it has missed nothing");
}

/// This is an open bug: `journal/bugs/connections/edges-of-gaps.md`.
#[test]
#[should_panic(expected = "it has missed nothing")]
fn a_subscriber_that_adds_an_unused_pattern_keeps_its_sealed_messages() {
    let mut node = Node::new(1 << 20);
    let (load, client) = (node.clients.load.clone(), node.connect());
    client.peer.send("SUBSCRIBE price\r\n");
    serve(&mut node);
    load.serve(&[1, 2].map(announcement));
    load.serve(&price(2));
    load.serve(&vec![plain("offline", b"x"); 20_000]);
    client.peer.send("PSUBSCRIBE quiet*\r\n");
    serve(&mut node);
    load.serve(&price(1));
    serve(&mut node);
    assert!(!client.is_finished(), "it has missed nothing");
}
