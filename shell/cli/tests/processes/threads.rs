//! Nodes work together whatever their numbers of threads, and a quiet node uses only one.

use std::time::Duration;

use crate::harness::{Cluster, eventually, succeeds};

fn restart_with_threads(cluster: &mut Cluster, node: usize, from: u16, to: u16) {
    cluster.stop(node);
    cluster.edit_command(node, &format!("--threads {from}"), &format!("--threads {to}"));
    cluster.restart(node);
    cluster.await_calm();
}

/// Its links work whatever threads a node and its peers come back with.
#[test]
fn nodes_with_few_and_many_threads_trade_with_each_other() {
    let mut cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 2000"));
    let mut committed = 0;
    for changes in [&[(0, 2, 13), (1, 2, 7)][..], &[(2, 2, 13), (0, 13, 2)]] {
        for &(node, from, to) in changes {
            restart_with_threads(&mut cluster, node, from, to);
        }
        let run = succeeds(cluster.workload("run peak --rate 300 --duration 3"));
        assert_eq!([&run["errors"], &run["gave_up"]], [0, 0], "{}", run["first_error"]);
        committed += run["committed"].as_u64().unwrap();
    }
    assert!(committed > 0);
    assert_eq!(succeeds(cluster.workload("check peak"))["acknowledged"], committed);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux describes its threads in /proc")]
fn one_thread_takes_all_the_turns_of_an_idle_node() {
    let cluster = Cluster::start(3);
    let times = || ["worker-0", "worker-1"].map(|thread| cluster.cpu_time(0, thread));
    eventually("the second thread to rest", || {
        let before = times();
        std::thread::sleep(Duration::from_secs(1));
        let after = times();
        (after[0] - before[0] > 10 * (after[1] - before[1])).then_some(())
    });
}
