//! The procedures of `docs/runbook/`, step by step. `tools/PROMISES.md` says where the others are.

use std::{fs, process::Command, thread::sleep, time::Duration};

use rustix::process::Signal;
use serde_json::Value;
use tallyport_model::ClusterId;
use tallyport_storage::quarantine;

use crate::{
    harness::{Cluster, Process, eventually, fails, succeeds, tallyport},
    nodes::Nodes,
    session::Session,
};

const ALL: [usize; 3] = [0, 1, 2];
const COPY: [usize; 3] = [3, 4, 5];

/// What a command that must succeed has printed.
#[track_caller]
fn output_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn decommission(nodes: &Nodes, via: usize, node: usize) -> Command {
    tallyport(&format!("decommission {} --host {}", nodes.host(node), nodes.host(via)))
}

#[track_caller]
fn recover(nodes: &Nodes, via: usize, lost: [usize; 2]) {
    nodes.await_status(via, "a node to start", |status| !status["cluster"].is_null());
    let (via, lost) = (nodes.host(via), lost.map(|node| nodes.host(node)).join(","));
    output_of(tallyport(&format!("recover --host {via} --lost {lost} --accept-data-loss")));
}

fn move_directory(nodes: &Nodes, from: usize, to: usize) {
    fs::rename(nodes.dir(from), nodes.dir(to)).unwrap();
}

fn verdict(status: &Value) -> &str {
    status["verdict"].as_str().unwrap()
}

#[test]
fn a_dead_node_is_replaced_at_its_address_or_decommissioned() {
    let mut nodes = Nodes::form(3, "gold");
    nodes.stop(&[2], Signal::KILL);
    fs::remove_dir_all(nodes.dir(2)).unwrap();
    nodes.start(&[2]);
    nodes.await_healthy(2, &ALL);

    nodes.stop(&[1], Signal::KILL);
    assert!(fails(decommission(&nodes, 0, 1)).contains("add one"));
    nodes.start(&[3]);
    nodes.await_status(0, "a fourth node", |it| it["nodes"].as_array().unwrap().len() == 4);
    output_of(decommission(&nodes, 0, 1));
    nodes.await_healthy(0, &[0, 2, 3]);
    nodes.stop(&[0], Signal::KILL);
    nodes.expect(3, "gold");
}

#[test]
fn a_lost_majority_points_to_recover_and_is_degraded_afterwards_until_it_has_three_copies() {
    let mut nodes = Nodes::form(3, "gold");
    nodes.stop(&[1, 2], Signal::KILL);
    assert!(fails(decommission(&nodes, 0, 1)).contains("`tallyport recover`"));
    let status = tallyport(&format!("status --host {}", nodes.host(0))).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("`tallyport recover`"));
    assert!(!status.status.success());

    recover(&nodes, 0, [1, 2]);
    for (count, advice) in [(1, "add 2 nodes"), (2, "add 1 node")] {
        let status = nodes.await_status(0, "every node to hold every shard", |it| {
            let members = it["nodes"].as_array().unwrap();
            let is_at_rest = it["shards"]["unavailable"] == 0 && it["shards"]["moving"] == 0;
            is_at_rest && members.len() == count && members.iter().all(|it| it["replicas"] == 6)
        });
        assert!(status["healthy"] == false && status["shards"]["under_replicated"] == 6);
        assert!(verdict(&status).starts_with("DEGRADED") && verdict(&status).contains(advice));
        nodes.start(&[2 + count]);
    }
    nodes.await_healthy(0, &[0, 3, 4]);
    nodes.stop(&[0], Signal::KILL);
    nodes.expect(3, "gold");
}

#[test]
fn a_survivor_whose_machine_has_rebooted_can_be_recovered_from() {
    let mut nodes = Nodes::form(3, "gold");
    nodes.stop(&ALL, Signal::KILL);
    nodes.lose_evidence(0);
    nodes.start(&[0]);
    recover(&nodes, 0, [1, 2]);
    nodes.expect(0, "gold");
    nodes.start(&[3, 4]);
    nodes.await_healthy(0, &[0, 3, 4]);
}

#[test]
fn a_folder_in_quarantine_is_a_whole_data_directory() {
    let mut nodes = Nodes::form(3, "gold");
    nodes.stop(&[0], Signal::INT);
    let folder = quarantine::set_aside(&nodes.dir(0), ClusterId(1)).unwrap();
    fs::rename(folder, nodes.dir(3)).unwrap();
    nodes.write(1, "silver");

    (nodes.join, nodes.flags) = (vec![3], "--new-cluster rescue".into());
    nodes.start(&[3]);
    recover(&nodes, 3, [1, 2]);
    nodes.expect(3, "gold");
    nodes.expect(1, "silver");
}

#[test]
fn a_copy_of_part_of_a_cluster_decommissions_the_missing_node_and_not_its_original() {
    let mut nodes = Nodes::form(3, "gold");
    let original = nodes.await_healthy(0, &ALL);
    nodes.stop(&[0, 1], Signal::INT);
    [0, 1].into_iter().for_each(|node| nodes.copy(node, node + 3));
    nodes.start(&[0, 1]);

    (nodes.join, nodes.flags) = (COPY.into(), "--new-cluster staging".into());
    nodes.start(&[3, 4]);
    nodes.expect(3, "gold");
    nodes.start(&[5]);
    // The missing node has been fenced, so it is not listed.
    nodes.await_healthy(3, &COPY);
    output_of(decommission(&nodes, 3, 2));
    nodes.await_healthy(3, &COPY);
    assert_eq!(nodes.await_healthy(2, &ALL), original);
}

#[test]
fn disks_that_were_declared_lost_can_be_read_together_or_alone() {
    let mut nodes = Nodes::form(3, "kept");
    nodes.stop(&[2], Signal::INT);
    nodes.write(0, "lost");
    nodes.stop(&[0, 1], Signal::KILL);
    nodes.start(&[2]);
    recover(&nodes, 2, [0, 1]);
    nodes.start(&[0, 1]);
    [0, 1].into_iter().for_each(|node| nodes.await_failure(node));
    nodes.copy(0, 5);
    [0, 1].into_iter().for_each(|node| move_directory(&nodes, node, node + 3));

    // A new address alone does not let a lost node back, and does not spoil what follows.
    nodes.start(&[3]);
    nodes.await_failure(3);

    (nodes.join, nodes.flags) =
        (vec![3, 4], "--new-cluster rescue --accept-partial-transactions".into());
    nodes.start(&[3, 4]);
    nodes.expect(3, "lost");
    let backup = format!("backup --host {} --to {}", nodes.host(3), nodes.path("backup").display());
    assert!(tallyport(&backup).output().unwrap().status.success());

    // One disk is no majority. The node that it names as lost is running, but in another cluster.
    (nodes.join, nodes.flags) = (vec![5], "--new-cluster alone".into());
    nodes.start(&[5]);
    recover(&nodes, 5, [1, 2]);
    nodes.expect(5, "lost");
    nodes.expect(2, "kept");
}

#[test]
fn copies_of_running_nodes_that_were_taken_seconds_apart_form_a_cluster() {
    let mut nodes = Nodes::form(3, "before");
    let (members, _) = nodes.await_healthy(0, &ALL);
    for node in ALL {
        // The planner records how far each disk has got every five seconds.
        for _ in 0..if node == 2 { 65 } else { 5 } {
            nodes.write(0, "before");
            sleep(Duration::from_millis(100));
        }
        nodes.signal(node, Signal::STOP);
        sleep(Duration::from_millis(50));
        nodes.copy(node, node + 3);
        nodes.signal(node, Signal::CONT);
    }
    nodes.write(0, "after");

    (nodes.join, nodes.flags) =
        (COPY.into(), "--new-cluster staging --accept-partial-transactions".into());
    nodes.start(&COPY);
    nodes.expect(3, "before");
    assert_eq!(nodes.await_healthy(3, &COPY).0, members);
    nodes.write(3, "staging");
    nodes.expect(0, "after");
}

#[test]
fn a_newer_copy_that_starts_late_cannot_undo_what_the_new_cluster_has_acknowledged() {
    let mut nodes = Nodes::form(3, "before");
    nodes.stop(&ALL, Signal::INT);
    [0, 1].into_iter().for_each(|node| nodes.copy(node, node + 3));
    // The last copy is from several elections later, so its logs would win any ordinary one.
    for _ in 0..4 {
        nodes.start(&ALL);
        nodes.write(2, "after");
        nodes.stop(&ALL, Signal::INT);
    }
    nodes.copy(2, 5);

    (nodes.join, nodes.flags) = (COPY.into(), "--new-cluster staging".into());
    nodes.start(&[3, 4]);
    nodes.write(3, "staging");
    nodes.start(&[5]);
    let status = nodes.await_status(3, "the conflict", |it| verdict(it).starts_with("DIVERGED"));
    nodes.expect(3, "staging");
    assert!(verdict(&status).contains(&format!("files of {},", nodes.host(5))), "{status}");

    nodes.stop(&[5], Signal::KILL);
    fs::remove_dir_all(nodes.dir(5)).unwrap();
    nodes.start(&[5]);
    nodes.await_healthy(3, &COPY);
    nodes.expect(5, "staging");
}

#[test]
fn a_whole_cluster_moves_though_the_node_that_all_the_others_name_has_an_old_map() {
    let mut nodes = Nodes::form(4, "gold");
    nodes.stop(&[3], Signal::TERM);
    nodes.start(&[4]);
    nodes.await_status(0, "a fifth node", |it| it["nodes"].as_array().unwrap().len() == 5);
    // A shard that has a replica on the stopped node can still move its other replicas.
    output_of(decommission(&nodes, 0, 2));
    nodes.stop(&[0, 1, 2, 4], Signal::INT);

    let moved = [5, 6, 7, 8];
    [0, 1, 3, 4].into_iter().zip(moved).for_each(|(from, to)| move_directory(&nodes, from, to));
    nodes.join = vec![7];
    nodes.start(&moved);
    let cluster = nodes.await_healthy(5, &moved);
    for node in moved {
        assert_eq!(nodes.await_healthy(node, &moved), cluster);
        nodes.expect(node, "gold");
    }
}

#[test]
fn a_secure_node_moves_to_another_host_with_a_new_certificate() {
    let mut cluster = Cluster::start_secure(3);
    let before = cluster.await_calm();
    Session::admin(&cluster, 0).expect("SET gold 7", "OK");
    cluster.stop(2);

    let host = cluster.spare_address(0).replace("127.0.0.1", "127.0.0.4");
    let log = cluster.path("moved.log");
    let start = |certificate: &str| {
        let peer = host.replace("127.0.0.4", "127.0.0.5");
        let join = cluster.host(0).replace("127.0.0.1", "127.0.0.2");
        let mut node = tallyport(&format!(
            "node --listen {host} --peer-listen {peer} --join {join} --threads 2 --memory 256MiB"
        ));
        node.arg("--dir").arg(cluster.path("node3"));
        node.arg("--certs").arg(cluster.path("certs/nodes").join(certificate));
        Process::start(node, &log)
    };
    let has_moved = |it: &Value| {
        let mut nodes = it["nodes"].as_array().unwrap().iter();
        let is_it = |node: &Value| node["id"] == before["nodes"][2]["id"] && node["addr"] == *host;
        it["healthy"] == true && nodes.any(is_it)
    };
    let status = || cluster.as_admin(&format!("status --json --host {host}"));
    let warns = || fs::read_to_string(&log).unwrap().contains("tallyport certs --node 127.0.0.4");

    // Its peers accept the old certificate, but its clients do not.
    let node = start("localhost");
    cluster.await_status("the node to move", has_moved);
    assert!(warns() && fails(status()).contains("certificate"));
    drop(node);

    let certs = cluster.path("certs");
    output_of(tallyport(&format!("certs --dir {} --node 127.0.0.4", certs.display())));
    let _node = start("127.0.0.4");
    // The others may not yet have noticed that it stopped, so their status cannot show that it listens.
    eventually("its port to open", || std::net::TcpStream::connect(&host).ok());
    cluster.await_status("the node to return", has_moved);
    assert!(!warns() && succeeds(status())["cluster"] == before["cluster"]);
}

#[test]
fn a_node_that_is_damaged_before_it_joins_starts_afresh() {
    let mut nodes = Nodes::form(1, "gold");
    nodes.join = vec![1];
    nodes.start(&[1]);
    nodes.await_log(1, "started");
    nodes.stop(&[1], Signal::KILL);
    fs::remove_dir_all(nodes.dir(1).join("engine")).unwrap();

    nodes.join = vec![0];
    nodes.start(&[1]);
    nodes.await_log(1, "It never held data");
    nodes.await_status(1, "it to be filled", |it| {
        it["healthy"] == true && it["nodes"][1]["replicas"] == 6
    });
    assert!(!nodes.dir(1).join("UNUSED").exists());
}

#[test]
fn a_newcomer_to_a_cluster_of_one_that_is_damaged_while_it_is_being_filled_stops_nothing() {
    let mut nodes = Nodes::form(1, "gold");
    // One shard takes long to copy.
    let mut session = Session::open(&nodes.host(0));
    let hoard = "x".repeat(1 << 18);
    (0..80).for_each(|number| session.expect(&format!("SET {{hoard}}{number} {hoard}"), "OK"));
    nodes.stop(&[0], Signal::INT);
    nodes.flags = "--copy-rate 4MiB".into();
    nodes.start(&[0, 1]);
    nodes.await_status(0, "the copies to begin", |it| it["nodes"][1]["replicas"] == 6);
    sleep(Duration::from_secs(1));
    nodes.stop(&[1], Signal::KILL);
    fs::remove_dir_all(nodes.dir(1).join("engine")).unwrap();
    nodes.start(&[1]);

    nodes.write(0, "silver");
    nodes.await_log(1, "to rejoin as a new node");
    nodes.await_status(1, "it to be filled", |it| {
        it["healthy"] == true && it["nodes"][1]["replicas"] == 6
    });
}
