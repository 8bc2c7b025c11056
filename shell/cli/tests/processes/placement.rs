//! Five replicas, zones and successors, while trading goes on.

use serde_json::Value;

use crate::{
    fleet::{assert_nothing_lost, each, is_at_rest},
    harness::{Cluster, Traffic, fails, succeeds, tallyport},
    session::Session,
};

#[track_caller]
fn says(cluster: &Cluster, arguments: &str) -> String {
    let output = tallyport(&format!("{arguments} --host {}", cluster.host(0))).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn five_replicas_are_gained_in_service_survive_two_deaths_and_are_given_up() {
    let mut cluster = Cluster::start(5);
    succeeds(cluster.workload("load peak --players 2000"));
    let mut run = Traffic::start(&cluster, "peak --rate 300 --duration 12");
    run.await_second(1);
    assert!(says(&cluster, "replicas 5").ends_with("every shard has 5 replicas\n"));
    cluster.await_status("room for two failures", |status| status["tolerates"] == 2);
    let leave = format!("decommission {} --host {}", cluster.host(4), cluster.host(0));
    assert!(fails(tallyport(&leave)).contains("each shard needs 5 nodes"));

    cluster.kill(&[1, 4]);
    assert_nothing_lost(&cluster, &run.finish(), 0);
    says(&cluster, "replicas 3");
    cluster.await_status("three whole replicas", |status| status["tolerates"] == 1);
}

#[test]
fn a_cluster_that_is_formed_with_five_replicas_still_has_them_after_a_restart() {
    let mut cluster = Cluster::start_with(5, "--replicas 5 --shards 5");
    Session::open(cluster.host(0)).expect("TXN early ADD a 1 ADD b 2 GET b", "[committed [2]]");
    cluster.restart_dev();
    assert_eq!(each(&cluster.await_calm(), "replicas"), [5; 5]);
    assert!(says(&cluster, "status").contains("replicas 5 of each shard"));
    cluster.kill(&[0, 1]);
    cluster.await_status("every shard to serve", |status| status["shards"]["unavailable"] == 0);
    Session::open(cluster.host(2)).expect("TXN later ADD a 1 ADD b 2 GET b", "[committed [4]]");
}

#[test]
fn leaders_keep_to_the_preferred_zone_and_the_cluster_can_lose_it() {
    let mut cluster = Cluster::start_with(3, "--zones 3");
    let refusal = |arguments| fails(tallyport(&format!("{arguments} --host {}", cluster.host(0))));
    assert!(refusal("replicas 5").contains("at least 5 nodes"));
    assert!(refusal("leader-zones nowhere").contains("no node has the zone"));
    let status = cluster.await_status("spare zones", |status| status["can_lose_any_zone"] == true);
    succeeds(cluster.workload("load peak --players 2000"));
    let run = Traffic::start(&cluster, "peak --rate 300 --duration 15");
    says(&cluster, &format!("leader-zones {}", status["nodes"][2]["zone"].as_str().unwrap()));
    let is_preferred = |status: &Value| each(status, "leaders") == [0, 0, 12];
    cluster.await_status("one zone to lead", is_preferred);

    cluster.kill(&[2]);
    cluster.await_status("its successors to lead", |status| each(status, "leaders") == [6, 6]);
    assert!(says(&cluster, "status").contains("would stop 12 of 12 shards"));
    cluster.restart(2);
    cluster.await_status("the zone to lead again", is_preferred);
    assert_nothing_lost(&cluster, &run.finish(), 0);
    says(&cluster, "leader-zones --any");
    cluster.await_status("every zone to lead", |status| each(status, "leaders") == [4; 3]);
}

#[test]
fn four_peers_share_the_leaders_of_a_node_that_dies() {
    let mut cluster = Cluster::start_with(6, "--zones 3");
    cluster.await_status("even leaders", |it| is_at_rest(it) && each(it, "leaders") == [4; 6]);
    cluster.kill(&[3]);
    // A named successor can lose its election. The planner then evens them out, perhaps through node 0.
    cluster.await_status("at most one more each", |status| {
        let mut leaders = each(status, "leaders");
        leaders.sort_unstable();
        leaders == [4, 5, 5, 5, 5]
    });
}
