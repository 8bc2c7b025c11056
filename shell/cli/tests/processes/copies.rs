//! A copy of a node or of a cluster harms no original, and a move to new addresses works.

use std::{fs, net::TcpListener, thread::sleep, time::Duration};

use rustix::process::Signal;

use crate::nodes::Nodes;

const ORIGINAL: [usize; 3] = [0, 1, 2];
const COPY: [usize; 3] = [3, 4, 5];

#[test]
fn a_copy_of_a_cluster_is_another_cluster_whether_the_original_is_up_or_down() {
    let mut nodes = Nodes::form(3, "before");
    let members = nodes.await_healthy(0, &ORIGINAL);
    nodes.stop(&ORIGINAL, Signal::INT);
    ORIGINAL.iter().for_each(|&node| nodes.copy(node, node + 3));
    nodes.start(&[0, 1]);
    nodes.write(0, "original");

    nodes.join = COPY.into();
    nodes.start(&COPY);
    nodes.expect(3, "before");
    nodes.write(3, "staging");
    assert_ne!(nodes.await_healthy(3, &COPY).1, members.1);

    // Not even an operator's slip brings them together again.
    nodes.stop(&[5], Signal::KILL);
    nodes.join = ORIGINAL.into();
    nodes.start(&[5]);
    nodes.expect(5, "staging");
    nodes.start(&[2]);
    assert_eq!(nodes.await_healthy(2, &ORIGINAL), members);
    nodes.expect(2, "original");
}

#[test]
fn a_copy_of_part_of_a_cluster_waits_until_it_is_named_a_new_one() {
    let mut nodes = Nodes::form(3, "before");
    let members = nodes.await_healthy(0, &ORIGINAL);
    nodes.stop(&[0, 1], Signal::INT);
    [0, 1].iter().for_each(|&node| nodes.copy(node, node + 3));
    nodes.join = COPY.into();
    nodes.start(&[3, 4]);
    sleep(Duration::from_secs(4));
    nodes.await_status(3, "a reason", |it| it["verdict"].as_str().unwrap().starts_with("WAITING"));

    nodes.stop(&[3, 4], Signal::TERM);
    nodes.flags = "--new-cluster staging".into();
    nodes.start(&[3, 4]);
    nodes.expect(3, "before");
    nodes.write(3, "staging");

    // The new cluster must not look for its missing member, and find the original's next disk.
    nodes.stop(&[2], Signal::KILL);
    let listener = TcpListener::bind(nodes.peer(2)).unwrap();
    listener.set_nonblocking(true).unwrap();
    sleep(Duration::from_secs(3));
    assert!(listener.accept().is_err());
    drop(listener);

    (nodes.join, nodes.flags) = (ORIGINAL.into(), String::new());
    nodes.start(&ORIGINAL);
    assert_eq!(nodes.await_healthy(2, &ORIGINAL), members);
    nodes.expect(2, "before");
}

#[test]
fn a_copy_of_a_running_node_is_refused() {
    let mut nodes = Nodes::form(3, "before");
    let members = nodes.await_healthy(0, &ORIGINAL);
    nodes.stop(&[0], Signal::INT);
    [3, 4].iter().for_each(|&copy| nodes.copy(0, copy));
    // It is as new as the original, which is restarting, and it knows only another node.
    nodes.join = vec![1];
    nodes.start(&[3, 0]);
    nodes.await_failure(3);
    assert!(nodes.log(3).contains("is a copy"));
    assert_eq!(nodes.await_healthy(1, &ORIGINAL), members);

    // A cloned machine may advertise its original's address too.
    nodes.flags = format!("--peer-advertise {}", nodes.peer(0));
    nodes.start(&[4]);
    nodes.await_failure(4);
    assert!(nodes.log(4).contains("is already running at"));
    nodes.flags.clear();

    // A supervisor would start it again and again, until the original happens to be down.
    nodes.stop(&[0], Signal::KILL);
    nodes.start(&[3]);
    nodes.await_failure(3);
    nodes.start(&[0]);
    assert_eq!(nodes.await_healthy(1, &ORIGINAL), members);
}

#[test]
fn an_old_copy_that_starts_while_its_original_is_down_joins_as_a_new_node() {
    let mut nodes = Nodes::form(3, "before");
    let (members, _) = nodes.await_healthy(0, &ORIGINAL);
    nodes.stop(&[0], Signal::INT);
    nodes.copy(0, 3);
    nodes.start(&[0]);
    nodes.write(0, "after");
    nodes.await_healthy(0, &ORIGINAL);
    // The planner must have heard how far the original's disk has got.
    sleep(Duration::from_secs(2));
    nodes.stop(&[0], Signal::KILL);
    nodes.start(&[3]);
    nodes.await_log(3, "to rejoin as a new node");
    nodes.start(&[0]);
    assert_eq!(nodes.await_healthy(1, &[0, 1, 2, 3]).0[..3], members);
    nodes.expect(0, "after");
}

#[test]
fn a_node_and_then_the_whole_cluster_move_to_new_addresses() {
    let mut nodes = Nodes::form(3, "before");
    let (members, cluster) = nodes.await_healthy(0, &ORIGINAL);
    // With no majority left, so that there is no planner to ask.
    nodes.stop(&[1, 2], Signal::KILL);
    fs::rename(nodes.dir(2), nodes.dir(3)).unwrap();
    nodes.start(&[3]);
    nodes.await_advice_to_trust(3);
    nodes.trust_disk(3);
    nodes.write(3, "after");
    // The node that was absent has been fenced, and returns as a new one.
    nodes.start(&[1]);
    let (before, (members, same_cluster)) = (members, nodes.await_healthy(1, &[0, 1, 3]));
    assert_eq!(members.iter().filter(|id| before.contains(id)).count(), 2);
    assert_eq!(same_cluster, cluster);

    nodes.stop(&[0, 1, 3], Signal::INT);
    for (from, to) in [(0, 4), (1, 5), (3, 6)] {
        fs::rename(nodes.dir(from), nodes.dir(to)).unwrap();
    }
    nodes.join = vec![5];
    nodes.start(&[4, 5, 6]);
    nodes.expect(6, "after");
    assert_eq!(nodes.await_healthy(4, &[4, 5, 6]).0, members);
}

#[test]
fn a_cluster_that_was_killed_moves_to_other_machines_only_on_an_operators_word() {
    let mut nodes = Nodes::form(3, "before");
    let (members, _) = nodes.await_healthy(0, &ORIGINAL);
    nodes.stop(&ORIGINAL, Signal::KILL);
    ORIGINAL.iter().for_each(|&node| fs::rename(nodes.dir(node), nodes.dir(node + 3)).unwrap());
    nodes.join = COPY.into();
    nodes.start(&COPY);
    nodes.await_log(3, "had not been stopped cleanly");

    nodes.stop(&COPY, Signal::TERM);
    nodes.flags = "--accept-partial-transactions".into();
    nodes.start(&COPY);
    nodes.expect(3, "before");
    assert_eq!(nodes.await_healthy(3, &COPY).0, members);
}
