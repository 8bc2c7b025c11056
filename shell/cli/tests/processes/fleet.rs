//! Nodes join, leave, restart and die for good while trading goes on, and nothing is lost.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;

use crate::{
    harness::{Cluster, Traffic, fails, succeeds, tallyport},
    session::Session,
};

/// `field` of every node that is up.
pub fn each(status: &Value, field: &str) -> Vec<u64> {
    let up = status["nodes"].as_array().unwrap().iter().filter(|node| node["up"] == true);
    up.map(|node| node[field].as_u64().unwrap()).collect()
}

pub fn is_at_rest(status: &Value) -> bool {
    status["healthy"] == true && status["shards"]["moving"] == 0
}

fn decommission(cluster: &Cluster, node: usize, through: usize) -> std::process::Command {
    tallyport(&format!("decommission {} --host {}", cluster.host(node), cluster.host(through)))
}

#[track_caller]
pub fn assert_nothing_lost(cluster: &Cluster, run: &Value, through: usize) {
    assert_eq!(
        (&run["errors"], &run["gave_up"], &run["aborted"]),
        (&0.into(), &0.into(), &0.into())
    );
    let check = succeeds(cluster.workload(&format!("check peak --host {}", cluster.host(through))));
    assert_eq!(check["acknowledged"], run["committed"]);
}

#[test]
fn a_cluster_doubles_and_then_loses_all_its_founders() {
    let mut cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 2000"));
    Session::open(cluster.host(0)).expect("TXN early ADD a 1 ADD b 2 GET b", "[committed [2]]");
    (3..6).for_each(|_| cluster.add_node());
    cluster.await_status("six nodes", |status| each(status, "replicas").len() == 6);
    let run = Traffic::start(&cluster, "peak --rate 500 --duration 30");
    cluster.await_status("an even load", |status| {
        is_at_rest(status)
            && each(status, "replicas") == [6; 6]
            && each(status, "leaders") == [2; 6]
    });

    for founder in 0..3 {
        assert!(decommission(&cluster, founder, founder).output().unwrap().status.success());
        cluster.await_exit(founder);
    }
    assert_eq!(each(&cluster.await_calm(), "replicas"), [12; 3]);
    fails(decommission(&cluster, 3, 4));
    assert_nothing_lost(&cluster, &run.finish(), 3);
    Session::open(cluster.host(5)).expect("TXN early ADD a 1 ADD b 2 GET b", "[committed [2]]");
}

#[test]
fn a_rolling_restart_turns_away_no_client_of_another_node() {
    let mut cluster = Cluster::start(4);
    succeeds(cluster.workload("load peak --players 2000"));
    let mut run = Traffic::start(
        &cluster,
        &format!("peak --rate 500 --duration 25 --host {}", cluster.host(0)),
    );
    run.await_second(1);
    for node in 1..4 {
        cluster.stop(node);
        cluster.restart(node);
        cluster.await_status("its leaders to return", |status| {
            is_at_rest(status) && each(status, "leaders").get(node).is_some_and(|&led| led > 0)
        });
    }
    let run = run.finish();
    assert_eq!(run["resends"], 0);
    assert_nothing_lost(&cluster, &run, 3);
}

#[test]
fn a_dead_node_is_rebuilt_in_its_own_zone_so_that_any_zone_may_fail() {
    let mut cluster = Cluster::start_with(6, "--zones 3 --dead-after 3s");
    succeeds(cluster.workload("load peak --players 2000"));
    let mut run = Traffic::start(&cluster, "peak --rate 500 --duration 15");
    run.await_second(2);
    cluster.kill(&[3]);
    cluster.await_status("its zone's other node to hold every shard", |status| {
        is_at_rest(status) && each(status, "replicas") == [24, 12, 12, 12, 12]
    });
    cluster.kill(&[1, 4]);
    assert_nothing_lost(&cluster, &run.finish(), 0);
}

#[test]
fn a_peer_of_another_release_is_told_why_it_is_refused() {
    let cluster = Cluster::start(1);
    let mut peer = TcpStream::connect(cluster.host(0).replace("127.0.0.1", "127.0.0.2")).unwrap();
    peer.write_all(&[b"TP".as_slice(), &999u16.to_le_bytes(), &[0; 20]].concat()).unwrap();
    let mut refusal = Vec::new();
    peer.read_to_end(&mut refusal).unwrap();
    let refusal = String::from_utf8_lossy(&refusal);
    assert!(refusal.contains("message format 999 cannot be read"));
    assert!(refusal.contains("stop every node, and then start them all with the newer release"));
}
