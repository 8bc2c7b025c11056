//! Acknowledged trades survive SIGKILL, of one node under load and of every node at once.

use serde_json::Value;

use crate::harness::{Cluster, Traffic, succeeds};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

fn commits_in(run: &Value, seconds: std::ops::Range<usize>) -> u64 {
    let seconds = &run["run"]["seconds"].as_array().unwrap()[seconds];
    seconds.iter().map(|second| second["counts"]["committed"].as_u64().unwrap()).sum()
}

fn crash_everything(cluster: &mut Cluster) {
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|node| cluster.restart(node));
}

#[track_caller]
fn assert_nothing_lost(cluster: &Cluster, workload: &str, run: &Value) {
    assert_eq!(run["errors"], 0, "{}", run["first_error"]);
    let check = succeeds(cluster.workload(&format!("check {workload}")));
    assert_eq!(check["acknowledged"], run["committed"]);
}

#[test]
fn peak_survives_one_node_crashing_and_then_all_five() {
    let mut cluster = Cluster::start(5);
    succeeds(cluster.workload("load peak --players 2000"));
    let mut run = Traffic::start(&cluster, "peak --rate 1000 --duration 60");
    run.await_second(15);
    cluster.kill(&[1]);
    run.await_second(35);
    cluster.restart(1);
    let run = run.finish();
    assert!(commits_in(&run, 20..30) > 0, "trading goes on while the node is down");
    assert!(commits_in(&run, 50..60) > 0, "and after it returns");
    assert_eq!(run["aborted"], 0, "every item was where its last trade put it");

    crash_everything(&mut cluster);
    cluster.await_calm();
    assert_nothing_lost(&cluster, "peak", &run);
}

#[test]
fn peak_and_a_drop_survive_all_five_crashing_in_mid_trade() {
    let mut cluster = Cluster::start(5);
    succeeds(cluster.workload("load peak --players 500"));
    succeeds(cluster.workload("load drop --players 500 --stock 300"));
    let start = |name| Traffic::start(&cluster, &format!("{name} --rate 500 --duration 20"));
    let mut runs = ["peak", "drop --numbered --fee"].map(start);
    runs.iter_mut().for_each(|run| run.await_second(7));
    crash_everything(&mut cluster);
    let [peak, drop] = runs.map(Traffic::finish);
    assert!(commits_in(&peak, 0..7) > 0 && peak["resends"] != 0, "the crash came in mid-trade");

    cluster.await_calm();
    assert_nothing_lost(&cluster, "peak", &peak);
    assert_nothing_lost(&cluster, "drop", &drop);
}
