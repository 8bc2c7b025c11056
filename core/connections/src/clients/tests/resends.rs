//! Clients that resend what an overloaded node has refused.

use std::ops::Range;

use super::*;

fn at(millis: u64) -> Instant {
    Instant(0) + Duration::from_millis(10_000 + millis)
}

fn trades(numbers: Range<usize>) -> String {
    numbers.map(|it| format!("ASYNC {it} TXN order-{it} ADD wallet 1\r\n")).collect()
}

/// One turn of a node that refuses whatever is resent, and all else if it is full. Returns how many
/// requests it has started.
fn turn(node: &mut Node, is_full: bool, now: Instant) -> usize {
    node.collect_events();
    let mut calls = 0;
    while node.clients.may_have_calls() {
        let mut refuses = |_: &[&[u8]], _, is_resent| is_full || is_resent;
        calls += node
            .clients
            .next_call(&mut node.scratch, Some(&mut refuses), || None, now)
            .iter()
            .len();
    }
    node.clients.flush(now);
    calls
}

/// Turns only when the node asks to, and returns the time of the last.
fn run_until_idle(node: &mut Node, mut now: Instant) -> Instant {
    for _ in 0..100_000 {
        if !node.collect_events() {
            let Some(due) = node.clients.deadline() else { return now };
            now = now.max(due);
        }
        assert_eq!(turn(node, true, now), 0, "a refused command has run");
    }
    panic!("the node spins");
}

fn refusals(client: &Client) -> usize {
    client.replies().matches("-OVERLOADED").count()
}

/// A client that has had so many trades refused, and has sent each of them again a millisecond apart.
fn resend(node: &mut Node, count: usize) -> Rc<Client> {
    let client = node.connect();
    client.peer.send(trades(0..count));
    assert_eq!((turn(node, true, at(0)), refusals(&client)), (0, count), "first sends wait");
    for number in 0..count {
        client.peer.send(trades(number..number + 1));
        assert_eq!(turn(node, false, at(number as u64)), 0);
    }
    assert!(refusals(&client) < count + count / 4, "the refusals are not held");
    client
}

#[test]
fn resent_commands_are_refused_late_but_in_time_and_new_ones_pass_them() {
    let mut node = Node::new(usize::MAX);
    let client = resend(&mut node, 200);
    client.peer.send(trades(200..210));
    assert_eq!(turn(&mut node, false, at(200)), 10);
    assert!(run_until_idle(&mut node, at(200)) <= at(2200));
    let replies = client.replies();
    assert!((0..200).all(|it| replies.matches(&format!(":{it}\r\n-OVERLOADED")).count() == 2));
}

#[test]
fn a_resend_is_known_on_another_connection_and_a_lone_one_is_refused_at_once() {
    let mut node = Node::new(usize::MAX);
    let (first, second) = (node.connect(), node.connect());
    first.peer.send(trades(0..1));
    turn(&mut node, true, at(0));
    second.peer.send(trades(0..1));
    assert_eq!((turn(&mut node, false, at(5)), refusals(&second)), (0, 1));
    second.peer.send(trades(0..1));
    assert_eq!(turn(&mut node, false, at(3000)), 1, "a refusal is remembered for ever");
}

#[test]
fn an_ordered_command_follows_the_held_refusals_without_waiting_for_their_time() {
    let mut node = Node::new(usize::MAX);
    let client = resend(&mut node, 200);
    client.peer.send("PING\r\n");
    (0..2).for_each(|_| _ = turn(&mut node, true, at(200)));
    assert!(refusals(&client) == 400 && client.replies().ends_with("+PONG\r\n"));
}

#[test]
fn a_client_that_has_finished_sending_gets_its_held_refusals() {
    let mut node = Node::new(usize::MAX);
    let client = resend(&mut node, 200);
    client.peer.end_input();
    run_until_idle(&mut node, at(200));
    assert!(refusals(&client) == 400 && client.is_finished());
}

#[test]
fn held_refusals_keep_within_the_clients_memory() {
    let mut node = Node::new(4 << 20);
    let client = node.connect();
    client.reads.set(Reads::Always);
    for round in 0..400 {
        client.peer.send(trades(round * 100..(round + 1) * 100).repeat(2));
        turn(&mut node, true, at(round as u64));
        assert!(node.clients.load.buffered.load(Relaxed) < 512 << 10);
    }
    run_until_idle(&mut node, at(400));
    assert_eq!(refusals(&client), 80_000);
}

#[test]
fn held_refusals_can_use_all_of_their_share_of_that_memory() {
    let mut node = Node::new(4 << 20);
    let client = node.connect();
    client.reads.set(Reads::Always);
    for round in 0..80 {
        client.peer.send(trades(round * 100..(round + 1) * 100).repeat(2));
        turn(&mut node, true, at(round as u64));
    }
    assert!((8000..8400).contains(&refusals(&client)), "{} were sent", refusals(&client));
}

#[test]
fn equal_reads_count_as_resent_only_if_transactions_come_back_and_once_for_each_refusal() {
    for (resent_trades, started_reads) in [(0, 5), (10, 2)] {
        let mut node = Node::new(usize::MAX);
        let client = node.connect();
        client.peer.send(trades(0..10) + &"ASYNC 10 GET wallet\r\n".repeat(3));
        turn(&mut node, true, at(0));
        client.peer.send(trades(0..resent_trades) + &"ASYNC 10 GET wallet\r\n".repeat(5));
        assert_eq!(turn(&mut node, false, at(5)), started_reads);
    }
}

#[test]
fn a_connection_whose_commands_are_all_refused_is_read_again_in_the_same_turn() {
    let mut node = Node::new(usize::MAX);
    let (client, value) = (node.connect(), "v".repeat(BUFFER_BYTES / 10));
    client.peer.send(String::from_iter((0..25).map(|it| format!("ASYNC {it} SET k {value}\r\n"))));
    assert_eq!((turn(&mut node, true, at(0)), refusals(&client)), (0, 25));
}
