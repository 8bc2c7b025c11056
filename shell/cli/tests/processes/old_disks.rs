//! A restart, a reboot and a rollback, each while another node is missing.

use std::{fs, path::PathBuf, thread::sleep, time::Duration};

use rustix::process::Signal;

use crate::{
    harness::{eventually, tallyport},
    nodes::{Nodes, keys},
    session::Session,
};

const ALL: [usize; 3] = [0, 1, 2];

#[test]
fn a_power_cut_needs_every_node_back_and_a_restart_does_not() {
    let mut nodes = Nodes::form(3, "before");
    nodes.stop(&ALL, Signal::KILL);
    ALL.iter().for_each(|&node| nodes.lose_evidence(node));
    nodes.start(&[0, 1]);
    nodes.await_status(0, "both to wait", |status| {
        (0..2).all(|node| status["nodes"][node]["waiting_replicas"] == 7)
    });
    nodes.start(&[2]);
    nodes.write(0, "after");
    nodes.await_healthy(0, &ALL);

    nodes.stop(&[1, 2], Signal::KILL);
    nodes.start(&[1]);
    nodes.expect(1, "after");

    nodes.stop(&[1], Signal::KILL);
    nodes.lose_evidence(1);
    nodes.flags = "--prefer-availability".into();
    nodes.start(&[1]);
    nodes.write(1, "again");
}

fn metric(nodes: &Nodes, node: usize, name: &str) -> Option<u64> {
    let info = Session::open(&nodes.host(node)).try_send("INFO")?;
    let (_, rest) = info.split_once(&format!("{name}:"))?;
    rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}

/// Waits until `status` says that this node has lost writes, and returns the directory that has them.
fn await_lost_writes(nodes: &Nodes, node: usize) -> PathBuf {
    nodes.await_status(1, "the loss", |status| {
        let verdict = status["verdict"].as_str().unwrap();
        verdict.starts_with("DIVERGED")
            && verdict.contains(&nodes.host(node))
            && status["healthy"] == false
    });
    let mut kept =
        fs::read_dir(nodes.dir(node).join("set-aside")).unwrap().map(|it| it.unwrap().path());
    let kept = kept.find(|path| path.is_dir()).unwrap();
    assert!(fs::read_to_string(kept.with_extension("txt")).unwrap().contains("\"acknowledged\""));
    kept
}

#[test]
fn a_rolled_back_disk_waits_and_if_it_is_trusted_the_lost_writes_are_kept() {
    let mut nodes = Nodes::form(3, "before");
    nodes.stop(&[1, 2], Signal::KILL);
    nodes.copy(2, 3);
    nodes.start(&[2]);
    nodes.write(0, "acknowledged");
    // A follower hears of a commit with the next entry.
    nodes.write(0, "acknowledged");
    nodes.signal(0, Signal::STOP);
    nodes.stop(&[2], Signal::KILL);
    fs::remove_dir_all(nodes.dir(2)).unwrap();
    nodes.copy(3, 2);
    nodes.start(&[1, 2]);
    nodes.await_advice_to_trust(2);
    assert_eq!(nodes.try_get(1, &keys().collect::<Vec<_>>()), None);

    nodes.trust_disk(2);
    nodes.write(1, "another-history");
    nodes.signal(0, Signal::CONT);
    nodes.await_log(0, "FENCED");
    for _start in 0..2 {
        await_lost_writes(&nodes, 0);
        eventually("the metric", || (metric(&nodes, 0, "set_aside_files")? > 0).then_some(()));
        assert_eq!(eventually("the metric", || metric(&nodes, 1, "set_aside_files")), 0);
        nodes.expect(0, "another-history");
        nodes.stop(&[0], Signal::TERM);
        nodes.start(&[0]);
    }

    // The runbook's way to read what was lost.
    let kept = await_lost_writes(&nodes, 0);
    nodes.stop(&ALL, Signal::KILL);
    fs::rename(kept, nodes.dir(4)).unwrap();
    (nodes.join, nodes.flags) = (vec![4], "--new-cluster rescue".into());
    nodes.start(&[4]);
    nodes.await_status(4, "a cluster", |status| status["cluster"].is_string());
    let (host, lost) = (nodes.host(4), [nodes.host(1), nodes.host(2)].join(","));
    let recover = format!("recover --host {host} --lost {lost} --accept-data-loss");
    let output = tallyport(&recover).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    nodes.expect(4, "acknowledged");
}

/// Node 0 is killed, and the others go on from an old disk without writes that it had committed.
/// Directory 5 has the disk that node 2 should have had.
fn lose_writes_of_a_killed_node(flags: &str) -> Nodes {
    let mut nodes = Nodes::form(3, "before");
    nodes.stop(&[1, 2], Signal::KILL);
    nodes.copy(2, 4);
    nodes.start(&[2]);
    // Each write saves the commit index of the one before.
    (0..3).for_each(|_| nodes.write(0, "acknowledged"));
    nodes.stop(&[0, 2], Signal::KILL);
    fs::rename(nodes.dir(2), nodes.dir(5)).unwrap();
    nodes.copy(4, 2);
    nodes.flags = flags.into();
    nodes.start(&[1, 2]);
    nodes.await_advice_to_trust(2);
    nodes.trust_disk(2);
    nodes.write(1, "another-history");
    nodes
}

#[test]
fn the_lost_writes_are_kept_by_a_node_that_was_killed_and_has_been_replaced() {
    let mut nodes = lose_writes_of_a_killed_node("--dead-after 3s");
    nodes.start(&[3]);
    nodes.await_status(1, "the replacement", |status| {
        let mut all = status["nodes"].as_array().unwrap().iter();
        status["healthy"] == true && all.any(|node| node["addr"] == nodes.host(3))
    });
    nodes.start(&[0]);
    await_lost_writes(&nodes, 0);
}

#[test]
fn so_they_are_by_one_whose_address_a_new_node_has_taken() {
    let mut nodes = lose_writes_of_a_killed_node("");
    fs::rename(nodes.dir(0), nodes.dir(3)).unwrap();
    nodes.start(&[0]);
    nodes.await_healthy(1, &ALL);
    nodes.start(&[3]);
    await_lost_writes(&nodes, 3);
}

#[test]
fn so_they_are_by_the_right_disk_of_the_node_that_was_trusted() {
    let mut nodes = lose_writes_of_a_killed_node("");
    nodes.stop(&[2], Signal::KILL);
    fs::remove_dir_all(nodes.dir(2)).unwrap();
    nodes.copy(5, 2);
    for _start in 0..2 {
        nodes.start(&[2]);
        nodes.await_log(2, "ACKNOWLEDGED WRITES ARE MISSING");
        nodes.await_status(1, "the loss", |it| {
            it["verdict"].as_str().unwrap().starts_with("DIVERGED")
        });
        eventually("the metric", || (metric(&nodes, 2, "diverged_replicas")? > 0).then_some(()));
        assert!(!nodes.dir(2).join("quarantine").exists());
        nodes.stop(&[2], Signal::TERM);
        assert!(nodes.dir(2).join("DIVERGED").exists());
    }
}

#[test]
fn a_disk_from_when_its_cluster_had_one_node_does_not_serve_alone_after_a_reboot() {
    let mut nodes = Nodes::form(1, "before");
    let alone = nodes.join.clone();
    nodes.stop(&[0], Signal::KILL);
    nodes.copy(0, 3);
    nodes.start(&ALL);
    nodes.await_status(0, "three copies", |it| it["tolerates"] == 1 && it["healthy"] == true);
    nodes.write(0, "after");

    nodes.stop(&ALL, Signal::KILL);
    nodes.lose_evidence(0);
    fs::remove_dir_all(nodes.dir(0)).unwrap();
    nodes.copy(3, 0);
    nodes.join = alone;
    nodes.start(&[0]);
    nodes.await_advice_to_trust(0);
    nodes.start(&[1, 2]);
    nodes.await_healthy(1, &ALL);
    nodes.expect(0, "after");
}

#[test]
fn the_only_node_serves_after_a_reboot_on_its_operators_word_which_a_flag_can_give() {
    let mut nodes = Nodes::form(1, "gold");
    nodes.stop(&[0], Signal::KILL);
    nodes.lose_evidence(0);
    nodes.start(&[0]);
    nodes.await_advice_to_trust(0);
    nodes.trust_disk(0);
    nodes.expect(0, "gold");
    nodes.await_healthy(0, &[0]);

    // That word is needed once.
    nodes.stop(&[0], Signal::KILL);
    nodes.start(&[0]);
    nodes.expect(0, "gold");

    nodes.stop(&[0], Signal::KILL);
    nodes.lose_evidence(0);
    nodes.flags = "--prefer-availability".into();
    nodes.start(&[0]);
    nodes.expect(0, "gold");
}

/// Of five nodes, node 0 is killed and node 4 runs from an old copy.
/// Also returns the keys whose shards are not on both of those nodes.
fn run_an_old_disk_while_a_node_is_down() -> (Nodes, Vec<String>) {
    let mut nodes = Nodes::form(5, "before");
    nodes.stop(&[4], Signal::KILL);
    nodes.copy(4, 5);
    nodes.start(&[4]);
    nodes.write(0, "after");
    nodes.await_healthy(0, &[0, 1, 2, 3, 4]);
    // The planner learns how far each disk has got from the nodes' periodic reports.
    sleep(Duration::from_secs(2));

    nodes.stop(&[0, 4], Signal::KILL);
    let mut session = Session::open(&nodes.host(1));
    let is_on_both = |place: String| [0, 4].iter().all(|&it| place.contains(&nodes.host(it)));
    let apart = keys().filter(|key| !is_on_both(session.ask(&format!("LOCATE {key}")))).collect();
    nodes.lose_evidence(4);
    fs::remove_dir_all(nodes.dir(4)).unwrap();
    nodes.copy(5, 4);
    nodes.start(&[4]);
    sleep(Duration::from_secs(4));
    (nodes, apart)
}

#[test]
fn a_node_that_restarts_beside_a_disk_that_is_known_to_be_old_needs_no_operator() {
    let (mut nodes, _) = run_an_old_disk_while_a_node_is_down();
    nodes.start(&[0]);
    nodes.expect(1, "after");
    nodes.await_healthy(1, &[0, 1, 2, 3, 4]);
}

#[test]
fn a_node_that_reboots_beside_a_disk_that_is_known_to_be_old_loses_nothing_once_it_is_trusted() {
    let (mut nodes, apart) = run_an_old_disk_while_a_node_is_down();
    nodes.lose_evidence(0);
    nodes.start(&[0]);
    // A shard that has only one of the two needs no operator.
    for key in apart {
        let reply = eventually("a read", || nodes.try_get(1, std::slice::from_ref(&key)));
        assert_eq!(reply, "[after]");
    }
    // Whether it must wait depends on which groups the two nodes share.
    let advice = format!("`tallyport trust-disk --host {}`", nodes.host(0));
    let status = nodes.await_status(0, "health or advice", |status| {
        status["healthy"] == true || status["verdict"].as_str().unwrap().contains(&advice)
    });
    if status["healthy"] != true {
        nodes.trust_disk(0);
    }
    nodes.expect(1, "after");
    nodes.await_healthy(1, &[0, 1, 2, 3, 4]);
}

#[test]
fn the_original_of_a_moved_node_gives_up_its_name_while_both_run() {
    let mut nodes = Nodes::form(3, "before");
    nodes.stop(&[0], Signal::KILL);
    nodes.copy(0, 3);
    nodes.start(&[3]);
    nodes.await_healthy(1, &[1, 2, 3]);
    nodes.write(3, "after");
    nodes.start(&[0]);
    nodes.await_log(0, "rejoin as a new node");
    [1, 2, 3].into_iter().for_each(|node| nodes.expect(node, "after"));
}
