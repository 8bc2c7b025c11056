//! Connections that go from one worker to another.

use tallyport_model::control::{Pin, PinId};

use super::*;
use crate::{
    Mover,
    clients::{
        balance::{PERIOD, STUCK_AFTER},
        moves::{PATIENCE, RESPITE},
    },
    tickets::worker_of,
};

const NOW: Instant = Instant(0);
const CLOCK: Timestamp = Timestamp(7);

fn answer(node: &mut Node, ticket: Ticket, value: &str) {
    let outputs = vec![Output::String(value.into())];
    node.clients.respond(
        ticket,
        Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() }),
    );
}

/// Takes the first connection of worker 0 out of its table.
fn send_off(from: &mut Node) -> Mover<Pipe> {
    from.clients.begin_move(0, 1, NOW);
    from.clients.take_mover(CLOCK, NOW).expect("it is at rest")
}

#[test]
fn a_connection_moves_once_it_is_answered_and_goes_on_in_the_middle_of_a_command() {
    let [mut from, mut to] = Node::workers(usize::MAX);
    let (client, _other) = (from.connect(), to.connect());
    client.peer.send("CLIENT SETNAME ann\r\nASYNC 1 GET a\r\nASYNC 2 GET b\r\nASYNC 3 G");
    let [first, second] = from.turn(NOW)[..] else { panic!("two commands are whole") };
    from.clients.begin_move(0, 1, NOW);
    client.peer.send("ET c\r\nCLIENT GETNAME\r\n");
    for (ticket, value) in [(second, "B"), (first, "A")] {
        assert!(from.turn(NOW).is_empty() && from.clients.take_mover(CLOCK, NOW).is_none());
        answer(&mut from, ticket, value);
        assert!(from.clients.take_mover(CLOCK, NOW).is_none(), "a reply is unsent");
    }
    assert!(from.turn(NOW).is_empty());
    assert_eq!(to.adopt(from.clients.take_mover(CLOCK, NOW).unwrap(), &client, NOW), CLOCK);

    let ticket = to.await_call(NOW);
    assert_eq!((worker_of(ticket), to.clients.key_of(ticket)), (1, Some(1)));
    answer(&mut to, ticket, "C");
    to.turn(NOW);
    let numbered = |number, value| format!("*2\r\n:{number}\r\n$1\r\n{value}\r\n");
    let replies = [numbered(2, "B"), numbered(1, "A"), numbered(3, "C")].concat();
    assert_eq!(client.replies(), format!("+OK\r\n{replies}$3\r\nann\r\n"));

    let load = to.clients.load.clone();
    assert_eq!([0, 1].map(|worker| load.connections[worker].load(Relaxed)), [0, 2]);
    assert_eq!((from.clients.buffered, from.clients.pipelining), (0, 0));
    assert_eq!(load.buffered.load(Relaxed), to.clients.buffered);
    [0, 1].into_iter().for_each(|key| to.clients.note_event(key, |_| true));
    to.turn(NOW);
    assert_eq!((load.buffered.load(Relaxed), load.total_connections()), (0, 0));
}

#[test]
fn a_connection_that_is_not_answered_in_time_stays_and_is_read_again() {
    let [mut from, _] = Node::workers(usize::MAX);
    let client = from.connect();
    client.peer.send("ASYNC 1 GET lost\r\n");
    from.await_call(NOW);
    from.clients.begin_move(0, 1, NOW);
    client.peer.send("ASYNC 2 GET other\r\n");
    assert!(from.turn(NOW).is_empty() && !from.clients.is_busy());
    assert_eq!(from.clients.deadline(), Some(NOW + PATIENCE));
    assert!(from.clients.take_mover(CLOCK, NOW + PATIENCE).is_none());
    assert_eq!(from.turn(NOW + PATIENCE).len(), 1);
    assert_eq!(from.clients.connections[0].stays_until, NOW + PATIENCE + RESPITE);
}

#[test]
fn a_connection_stays_if_it_turns_out_to_have_state_that_its_worker_knows() {
    let pin = Pin { id: PinId::of_backup(1), at: Timestamp(1), expired_through: None, shards: 1 };
    for command in ["MULTI", "WATCH k", "SNAPSHOT BEGIN", "SUBSCRIBE c", "PUBLISH c m", "BLPOP q 0"]
    {
        let [mut from, _] = Node::workers(usize::MAX);
        let client = from.connect();
        client.peer.send(format!("GET k\r\n{command}\r\n"));
        let ticket = from.await_call(NOW);
        from.clients.begin_move(0, 1, NOW);
        answer(&mut from, ticket, "v");
        for (ticket, call) in from.calls_of_turn(NOW) {
            let response = match call {
                Call::Request(Request::Pin) => Response::Answer(Answer::Pinned(pin)),
                Call::Subscriptions { topics, .. } => {
                    from.clients.change_subscriptions(ticket, &topics, true, NOW);
                    continue;
                }
                _ if command != "BLPOP q 0" => Response::Answer(Answer::Overloaded),
                _ => continue,
            };
            from.clients.respond(ticket, response);
        }
        from.turn(NOW);
        assert!(from.clients.take_mover(CLOCK, NOW).is_none(), "after {command}");
        assert!(from.clients.connections[0].may_read(), "after {command}");
    }
}

#[test]
fn a_move_ends_with_its_connection_and_does_not_pass_to_the_next_with_that_key() {
    let [mut from, _] = Node::workers(usize::MAX);
    let client = from.connect();
    from.clients.begin_move(0, 1, NOW);
    client.peer.reset();
    from.turn(NOW);
    from.connect();
    assert!(from.clients.take_mover(CLOCK, NOW).is_none());
}

#[test]
fn a_connection_is_held_to_the_users_and_the_shutdown_that_came_while_it_was_moving() {
    for is_revoked in [true, false] {
        let [mut from, mut to] = Node::workers(usize::MAX);
        let client = from.connect();
        let mover = send_off(&mut from);
        if is_revoked {
            let mut policy = Policy::default();
            policy.users.by_name.clear();
            to.clients.enforce(Arc::new(policy));
        } else {
            assert!(to.clients.close_gracefully());
        }
        client.peer.send("GET secret\r\n");
        to.adopt(mover, &client, NOW);
        assert!(to.turn(NOW).is_empty() && client.is_finished());
    }
}

#[test]
fn a_write_that_waited_during_a_standstill_in_a_move_is_refused() {
    for (wait, runs) in [(PATIENCE, true), (STANDSTILL, false)] {
        let [mut from, mut to] = Node::workers(usize::MAX);
        from.clients.note_time(NOW);
        let client = from.connect();
        let mover = send_off(&mut from);
        client.peer.send("SET owner ann\r\n");
        to.adopt(mover, &client, NOW + wait);
        assert_eq!(to.turn(NOW + wait).len(), usize::from(runs));
    }
}

#[test]
fn client_kill_meets_a_connection_that_is_moving_or_about_to() {
    for has_left in [true, false] {
        let [mut from, mut to] = Node::workers(usize::MAX);
        let (victim, operator) = (from.connect(), from.connect());
        let mut mover = has_left.then(|| send_off(&mut from));
        operator.peer.send("CLIENT KILL TYPE normal SKIPME no\r\n");
        let Some((ticket, Call::Clients(call))) = from.calls_of_turn(NOW).pop() else { panic!() };
        from.clients.begin_survey(ticket, call);
        to.clients.take_notices(NOW);
        from.clients.begin_move(0, 1, NOW);
        assert!(from.clients.take_mover(CLOCK, NOW).is_none());
        mover.take().into_iter().for_each(|mover| _ = to.adopt(mover, &victim, NOW));
        for node in [&mut to, &mut from] {
            node.clients.take_notices(NOW);
            node.turn(NOW);
        }
        assert_eq!(operator.replies(), ":2\r\n");
        assert!(victim.is_finished());

        from.connect();
        let key = from.clients.connections.iter().next().unwrap().0;
        from.clients.begin_move(key, 1, NOW);
        assert!(from.clients.take_mover(CLOCK, NOW).is_some(), "the survey is over");
    }
}

/// Connections begin on the first of three workers, and send so many commands in each period. Each command
/// takes `cost`. Returns each worker's commands in the last period, and how many moves there were.
fn settle(rates: &[usize], cost: Duration, others_work: Duration) -> ([usize; 3], u64) {
    let mut nodes: [Node; 3] = Node::workers(usize::MAX);
    let mut seats = Vec::from_iter(rates.iter().map(|&rate| (0, nodes[0].connect(), rate)));
    let mut loads = [0; 3];
    for period in 1..40 {
        let (began, now) = (NOW + PERIOD * (period - 1), NOW + PERIOD * period);
        loads = [0; 3];
        for (worker, client, rate) in &seats {
            client.peer.send("PING\r\n".repeat(*rate));
            loads[*worker] += rate;
        }
        for node in &mut nodes {
            node.clients.note_time(now);
            while node.collect_events() {
                node.turn(now);
            }
        }
        seats.iter().for_each(|(_, client, _)| drop(client.peer.take_output()));
        for (worker, node) in nodes.iter_mut().enumerate() {
            let extra = if worker == 0 { Duration::ZERO } else { others_work };
            node.clients.balance(cost * loads[worker] as u32 + extra, began);
        }
        for worker in 0..3 {
            nodes[worker].clients.balance(Duration::ZERO, now);
            let Some(mover) = nodes[worker].clients.take_mover(CLOCK, now) else { continue };
            let is_gone =
                |client: &Client| nodes[worker].clients.session(client.key.get()).is_none();
            let seat = seats.iter_mut().find(|it| it.0 == worker && is_gone(&it.1)).unwrap();
            seat.0 = mover.to.into();
            nodes[seat.0].adopt(mover, &seat.1, now);
        }
    }
    (loads, nodes[0].clients.load.moved.load(Relaxed))
}

#[test]
fn busy_connections_are_spread_and_then_left_alone() {
    let (dear, cheap, none) = (PERIOD / 1000, PERIOD / 100_000, Duration::ZERO);
    assert_eq!(settle(&[0, 900, 1, 900, 0, 900], dear, none), ([901, 900, 900], 2));
    assert_eq!(settle(&[900; 4], dear, none), ([1800, 900, 900], 2));
    assert_eq!(settle(&[3000, 1, 1], dear, none), ([3002, 0, 0], 0));
    // The first worker needs no help, and then the others have no time to give any.
    assert_eq!(settle(&[900; 3], cheap, none), ([2700, 0, 0], 0));
    assert_eq!(settle(&[300; 3], dear, PERIOD), ([900, 0, 0], 0));
}

#[test]
fn a_worker_that_is_stuck_in_a_turn_is_given_no_connection() {
    for (silence, is_given) in [(STUCK_AFTER / 2, true), (STUCK_AFTER, false)] {
        let [mut from, mut to] = Node::workers(usize::MAX);
        let (began, ended) = (NOW + PERIOD, NOW + 2 * PERIOD);
        from.clients.balance(Duration::ZERO, began);
        [from.connect(), from.connect()].iter().for_each(|it| it.peer.send("PING\r\n".repeat(900)));
        while from.collect_events() {
            from.turn(began);
        }
        to.clients.note_time(began + (PERIOD - silence));
        from.clients.balance(PERIOD, ended);
        assert_eq!(from.clients.take_mover(CLOCK, ended).is_some(), is_given);
    }
}
