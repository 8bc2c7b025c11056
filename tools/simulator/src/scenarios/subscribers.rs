//! A message is published through machine 0, and a subscriber of machine 2 gets it or is closed.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tallyport_model::{
    Instant,
    pubsub::{Namespace, PubSubOp, Topic},
    request::{Answer, Request},
    step::Output,
};
use tallyport_node::Subscribers;

use super::cluster_with;
use crate::{
    network::Kind,
    rng::{millis, seconds},
    run::Run,
};

/// Counts the messages that a node's subscribers get, and the gaps for which they are closed.
#[derive(Default)]
struct Heard(AtomicUsize);

impl Subscribers for Heard {
    fn serve(&self, ops: &[PubSubOp]) -> Option<Vec<Output>> {
        self.0.fetch_add(ops.len(), Relaxed);
        Some(vec![Output::Integer(1); ops.len()])
    }

    fn note_gap(&self, _: Instant) {
        self.0.fetch_add(1, Relaxed);
    }
}

/// A cluster whose subscriber has had so many messages, which are no longer counted.
fn subscribed(messages: usize) -> (Run, Arc<Heard>) {
    let mut run = cluster_with(3, |setup| setup.spares = 1);
    let heard = Arc::new(Heard::default());
    let threads = &mut run.cluster.machines[2].process.as_mut().unwrap().threads;
    threads.iter_mut().for_each(|it| it.worker.set_subscribers(heard.clone()));
    (0..messages).for_each(|_| publish(&mut run));
    assert_eq!(heard.0.swap(0, Relaxed), messages);
    (run, heard)
}

fn publish(run: &mut Run) {
    let topic = Topic { namespace: Namespace::Channel, name: "news".into() };
    let answer = run.call(0, Request::PubSub(vec![PubSubOp::Publish(topic, "x".into())]));
    assert!(matches!(answer, Ok(Some(Answer::Snapshot { .. }))), "{answer:?}");
}

fn assert_told(heard: &Arc<Heard>) {
    // A restart would have closed the subscriber, and dropped these references.
    assert!(Arc::strong_count(heard) > 1);
    assert!(heard.0.load(Relaxed) > 0, "the subscriber is neither sent the message nor closed");
}

#[test]
fn a_subscriber_hears_of_a_message_that_a_clone_of_its_node_has_taken() {
    const CLONE: usize = 3;
    let (mut run, heard) = subscribed(1);
    let [original, clone] = run.cluster.machines.get_disjoint_mut([2, CLONE]).unwrap();
    (clone.node, clone.disk.contents) = (original.node, original.disk.contents.clone());
    (clone.address, clone.in_service) = (original.address, true);
    (original.disk_spoiled, clone.disk_spoiled) = (true, true);
    // Its replicas never get so far as to shut out the original's.
    run.cluster.network.blocked.push((CLONE, Kind::Replication));
    run.cluster.start(CLONE);
    run.cut(millis(100), |_, to| to == 2);
    run.pass(millis(20)).unwrap();
    publish(&mut run);
    run.cluster.crash(CLONE);
    run.pass(seconds(5)).unwrap();
    assert_told(&heard);
}

#[test]
fn a_subscriber_hears_of_a_message_from_before_its_node_joined() {
    const NEWCOMER: usize = 3;
    let (mut run, heard) = (cluster_with(3, |setup| setup.spares = 1), Arc::new(Heard::default()));
    run.cut(seconds(1), |from, to| from == NEWCOMER || to == NEWCOMER);
    run.cluster.machines[NEWCOMER].in_service = true;
    run.cluster.start(NEWCOMER);
    let threads = &mut run.cluster.machines[NEWCOMER].process.as_mut().unwrap().threads;
    threads.iter_mut().for_each(|it| it.worker.set_subscribers(heard.clone()));
    publish(&mut run);
    run.cluster.crash(0);
    run.cluster.start(0);
    run.recover().unwrap();
    assert_told(&heard);
}

fn lose_publisher_after(messages: usize) {
    let (mut run, heard) = subscribed(messages);
    // A connection, or a relay, would keep the message through a shorter cut.
    run.cut(seconds(3), |_, to| to == 2);
    publish(&mut run);
    run.cluster.crash(0);
    run.pass(seconds(6)).unwrap();
    assert_told(&heard);
}

#[test]
fn a_subscriber_hears_of_a_message_that_has_died_with_its_publishers_node() {
    lose_publisher_after(1);
}

/// An expected failure: journal/bugs/connections/publisher-never-heard.md says why.
#[test]
#[should_panic(expected = "is neither sent the message nor closed")]
fn a_subscriber_hears_of_a_message_from_a_publisher_that_never_reached_its_node() {
    lose_publisher_after(0);
}

#[test]
fn an_idle_publisher_closes_no_subscriber_and_nor_does_the_death_of_another_node() {
    let (mut run, heard) = subscribed(1);
    run.pass(seconds(10)).unwrap();
    run.cluster.crash(1);
    run.pass(seconds(10)).unwrap();
    assert_eq!(heard.0.load(Relaxed), 0);
}

#[test]
fn a_publisher_that_stops_in_good_order_closes_only_a_subscriber_that_has_missed_a_message() {
    for is_closed in [true, false] {
        let (mut run, heard) = subscribed(1);
        if is_closed {
            run.cut(seconds(3), |_, to| to == 2);
            publish(&mut run);
        }
        let threads = &mut run.cluster.machines[0].process.as_mut().unwrap().threads;
        threads.iter_mut().for_each(|it| _ = it.worker.stop_publishing());
        run.pass(millis(1500)).unwrap();
        run.cluster.crash(0);
        run.pass(seconds(10)).unwrap();
        assert_eq!(heard.0.load(Relaxed) > 0, is_closed);
    }
}

/// Through a cut the last round is lost too, and it is the publisher's silence that closes the subscriber.
#[test]
fn a_publishers_last_round_closes_a_subscriber_that_has_missed_the_message_before_it() {
    let (mut run, heard) = subscribed(1);
    run.cluster.network.blocked.push((2, Kind::Placement));
    publish(&mut run);
    assert_eq!(heard.0.load(Relaxed), 0);
    run.cluster.network.blocked.clear();
    let threads = &mut run.cluster.machines[0].process.as_mut().unwrap().threads;
    threads.iter_mut().for_each(|it| _ = it.worker.stop_publishing());
    run.pass(millis(100)).unwrap();
    assert_told(&heard);
}
