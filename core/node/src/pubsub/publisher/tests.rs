//! One publisher among many nodes, which answer as each test says.

use std::{ops::Range, time::Duration};

use tallyport_model::{
    pubsub::{Namespace, Topic},
    step::{Op, Reason, Step},
};

use super::*;
use crate::{Config, Tuning};

const NODES: u64 = 30;

struct Harness {
    publisher: Publisher,
    router: Router,
}

impl Harness {
    fn new() -> Harness {
        let config = Config {
            node: NodeId(NODES),
            identity: Default::default(),
            index: 0,
            workers: 1,
            seed: 1,
            wall: Timestamp(1),
            memory: 1 << 20,
            echo_local: false,
            tuning: Tuning::default(),
        };
        let mut publisher =
            Publisher::new(Endpoint::Coordinator(0), 1, Doubts::new(Duration::ZERO));
        publisher.peers.extend((0..NODES).map(|node| (NodeId(node), Peer::default())));
        Harness { publisher, router: Router::new(&config, Instant(1)) }
    }

    fn ask(&mut self, op: impl FnOnce(Topic) -> PubSubOp) {
        let request =
            Request::PubSub(vec![op(Topic { namespace: Namespace::Channel, name: "*".into() })]);
        self.publisher.submit(Ticket(1), request, self.router.now(), &mut self.router);
        self.publisher.tick(&mut self.router);
    }

    fn answer(&mut self, nodes: Range<u64>, output: impl Fn(u64) -> Output) {
        let id = self.publisher.id;
        for node in nodes {
            self.publisher.receive(NodeId(node), id, Some(vec![output(node)]), &mut self.router);
        }
    }

    /// The worker takes so many turns of so many milliseconds.
    fn pass(&mut self, turns: usize, millis: u64) {
        for _ in 0..turns {
            self.router.clock.advance(self.router.now() + Duration::from_millis(millis));
            self.publisher.tick(&mut self.router);
        }
    }

    fn result(&mut self) -> Option<Answer> {
        self.router.all_effects().find_map(|effect| match effect {
            Effect::Answer(_, answer) => Some(answer),
            _ => None,
        })
    }
}

fn names(numbers: Range<u64>) -> Output {
    let names = Vec::from_iter(numbers.map(|number| format!("{number:07}")));
    Output::Fields(names.iter().map(|name| (name.as_bytes(), &[][..])).collect())
}

#[test]
fn a_listing_is_whole_or_is_refused_for_its_total() {
    for (step, expected) in [(100, names(0..12_900)), (10_000, Output::Failed(Reason::TooLarge))] {
        let mut harness = Harness::new();
        harness.ask(PubSubOp::Names);
        harness.answer(0..NODES, |node| names(node * step..node * step + 10_000));
        assert!(harness.result() == Some(snapshot(vec![expected])));
    }
}

#[test]
fn a_workers_own_long_turn_makes_no_node_silent() {
    let mut harness = Harness::new();
    harness.ask(PubSubOp::Subscribers);
    harness.pass(1, 600);
    harness.answer(0..NODES, |_| Output::Integer(1));
    assert_eq!(harness.result(), Some(snapshot(vec![Output::Integer(NODES as i64)])));
}

#[test]
fn a_listing_for_which_a_node_is_late_is_refused() {
    let mut harness = Harness::new();
    harness.ask(PubSubOp::Names);
    harness.answer(1..NODES, |node| names(node..node + 1));
    harness.pass(50, 10);
    assert_eq!(harness.result(), Some(Answer::Unavailable));
}

fn sent(router: &mut Router) -> Vec<tallyport_model::Envelope> {
    let sent = |effect| {
        if let Effect::Send(frame) = effect { frame.envelopes().collect() } else { Vec::new() }
    };
    router.all_effects().flat_map(sent).collect()
}

#[test]
fn a_silent_node_is_sent_little_but_probes_however_much_is_published() {
    let (mut harness, mut bytes, mut probes) = (Harness::new(), 0, 0);
    for _ in 0..500 {
        while harness.publisher.queue.len() < 5 {
            harness.ask(|topic| PubSubOp::Publish(topic, Blob::new(&[0; 100_000])));
        }
        harness.answer(1..NODES, |_| Output::Integer(0));
        harness.pass(1, 10);
        for envelope in sent(&mut harness.router) {
            if envelope.to.node == NodeId(0)
                && let tallyport_model::Message::PubSub(message) = envelope.message
                && let Message::Round { ops, .. } = *message
            {
                (bytes, probes) = (bytes + size(&ops), probes + usize::from(ops.is_empty()));
            }
        }
    }
    assert!(bytes < 1 << 20 && probes >= 15, "{bytes} bytes and {probes} probes");
}

#[test]
fn a_revoked_message_is_neither_sent_nor_sent_again() {
    let mut harness = Harness::new();
    for _ in 0..2 {
        harness.ask(|topic| PubSubOp::Publish(topic, "forged".into()));
        harness.pass(1, 1);
    }
    assert_eq!(harness.result(), None);
    harness.publisher.revoke(|_| true, &mut harness.router);
    assert_eq!(harness.result(), Some(Answer::Unknown));
    harness.pass(100, 10);
    assert!(harness.router.all_effects().all(|effect| !format!("{effect:?}").contains("forged")));
    assert_eq!(harness.publisher.waiting_bytes, 0);
}

#[test]
fn every_node_is_told_that_it_has_missed_the_messages_of_a_transaction_in_doubt() {
    let undated = Outcome::Committed { outputs: Default::default(), memo: Blob::default() };
    for (answer, expected) in [
        (Answer::Unknown, NODES as usize),
        (Answer::Final(undated), NODES as usize),
        (Answer::Unavailable, 0),
    ] {
        let mut harness = Harness::new();
        harness.ask(PubSubOp::Receivers);
        harness.answer(0..NODES, |_| Output::Integer(1));
        let Harness { publisher, router } = &mut harness;
        let (served, topic) =
            (publisher.id.number, Topic { namespace: Namespace::Channel, name: "news".into() });
        let write = Box::new(Request::Write { steps: Default::default(), idempotency_key: None });
        let request = Request::Publishing(vec![PubSubOp::Publish(topic, "sold".into())], write);
        publisher.submit(Ticket(2), request, router.now(), router);
        publisher.answer(Ticket(2), answer, Timestamp(0), router);
        harness.pass(1, 1);
        let tells_of_gap = |envelope: &&tallyport_model::Envelope| {
            matches!(&envelope.message, tallyport_model::Message::PubSub(message)
                if matches!(**message, Message::Round { unconfirmed: Some((number, _)), .. } if number > served))
        };
        assert_eq!(sent(&mut harness.router).iter().filter(tells_of_gap).count(), expected);
    }
}

#[test]
fn a_last_round_is_sent_only_if_no_message_can_be_lost() {
    for (answer, expected) in
        [(Some(Answer::Unavailable), true), (Some(Answer::Unknown), false), (None, false)]
    {
        let mut harness = Harness::new();
        harness.ask(PubSubOp::Receivers);
        harness.answer(0..NODES, |_| Output::Integer(1));
        let Harness { publisher, router } = &mut harness;
        let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
        let step = Step {
            key: "sword".into(),
            op: Op::Delete { field: None },
            position: 0,
            answered: true,
        };
        let write = Box::new(Request::Write { steps: [step].into(), idempotency_key: None });
        let request = Request::Publishing(vec![PubSubOp::Publish(topic, "sold".into())], write);
        publisher.submit(Ticket(2), request, router.now(), router);
        publisher.stop();
        answer
            .into_iter()
            .for_each(|answer| publisher.answer(Ticket(2), answer, Timestamp(0), router));
        harness.pass(100, 10);
        let is_sent =
            harness.router.all_effects().any(|it| format!("{it:?}").contains("LastRound"));
        assert_eq!((is_sent, harness.publisher.is_stopping()), (expected, !expected));
        harness.ask(PubSubOp::Receivers);
        assert_eq!(harness.result(), Some(Answer::Unavailable));
    }
}

/// Submits a block that publishes, and begins the round that announces it.
fn announce() -> Harness {
    let mut harness = Harness::new();
    let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
    let write = Box::new(Request::Write { steps: Default::default(), idempotency_key: None });
    let request = Request::Publishing(vec![PubSubOp::Publish(topic, "sold".into())], write);
    harness.publisher.submit(Ticket(2), request, harness.router.now(), &mut harness.router);
    harness.pass(1, 1);
    harness
}

#[test]
fn a_transaction_starts_once_every_node_has_heard_of_it_or_will_be_told_that_it_had_not() {
    let mut harness = announce();
    harness.answer(1..NODES, |_| Output::Integer(0));
    assert!(harness.publisher.take_startable().is_none());
    harness.pass(41, 10);
    assert!(harness.publisher.take_startable().is_some());
    harness.answer(0..NODES, |_| Output::Integer(0));
    let outcome = Outcome::Committed { outputs: Default::default(), memo: Blob::default() };
    harness.publisher.answer(Ticket(2), Answer::Final(outcome), Timestamp(7), &mut harness.router);
    harness.pass(1, 1);
    let Publisher { round, peers, .. } = &harness.publisher;
    for (node, is_late) in [(0, true), (1, false)] {
        let ops = peers[&NodeId(node)].version_of(&round.as_ref().unwrap().ops);
        let rank = Rank { at: Timestamp(7), is_read: false };
        assert!(
            matches!(&ops[0], PubSubOp::Txn(_, stage) if *stage == Stage::Commit { rank, is_late })
        );
    }
}

#[test]
fn a_transaction_that_is_revoked_before_it_starts_is_refused_and_ended() {
    for has_been_heard in [false, true] {
        let mut harness = announce();
        harness.answer(0..NODES * u64::from(has_been_heard), |_| Output::Integer(0));
        harness.publisher.revoke(|_| true, &mut harness.router);
        assert_eq!(harness.result(), Some(Answer::Overloaded));
        assert!(matches!(harness.publisher.queue[0], (_, PubSubOp::Txn(_, Stage::End))));
        harness.pass(100, 10);
        assert!(harness.publisher.take_startable().is_none());
        assert_eq!(harness.publisher.waiting_bytes, 0);
    }
}

#[test]
fn a_transaction_with_a_script_is_announced_for_every_slot() {
    use tallyport_model::step::{Script, ScriptOp, Writes};

    let run = |keys: &[&str]| {
        Op::from(ScriptOp::Run(Script {
            source: "return 1".into(),
            keys: keys.iter().map(|&it| it.into()).collect(),
            arguments: Vec::new(),
            wall: Timestamp(0),
            agreed: None,
            seed: 0,
            writes: Writes::Allowed,
            is_in_block: true,
            user: None,
        }))
    };
    let reach = |op| {
        let step = Step { key: "price".into(), op, position: 0, answered: true };
        reach_of(&Request::Read([step].into()))
    };
    assert_eq!(reach(run(&["price"])), Reach::Anywhere);
    for op in [run(&[]), Op::Exists { field: None }] {
        assert_eq!(reach(op), Reach::Slots(vec![tallyport_model::Slot::of(b"price")]));
    }
}
