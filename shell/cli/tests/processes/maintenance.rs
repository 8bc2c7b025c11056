//! Patching a zone at a time, as docs/operate/maintenance.md says to.

use std::{fs, thread::sleep, time::Duration};

use crate::{
    fleet::{assert_nothing_lost, is_at_rest},
    harness::{Cluster, Traffic, eventually, fails, succeeds, tallyport},
    slow_nodes::get,
};

#[track_caller]
fn run_at(cluster: &Cluster, node: usize, arguments: &str) {
    let output = tallyport(&format!("{arguments} --host {}", cluster.host(node))).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn probe(cluster: &Cluster, node: usize, query: &str) -> u16 {
    let (head, _) = get(cluster, node, &format!("/can-stop{query}")).unwrap();
    head.split(' ').nth(1).unwrap().parse().unwrap()
}

fn moves_logged(cluster: &Cluster) -> usize {
    let log = |number| fs::read_to_string(cluster.path(&format!("node{number}.log"))).unwrap();
    (1..=6).map(|number| log(number).matches("event=\"move\"").count()).sum()
}

#[test]
fn zones_are_rebooted_in_turn_for_longer_than_dead_after_and_nothing_is_lost_or_moved() {
    let mut cluster = Cluster::start_with(6, "--zones 3 --dead-after 3s");
    run_at(&cluster, 0, "maintenance on --for 1h");
    let status = cluster.await_status("rest", |it| is_at_rest(it) && it["maintenance"] == true);
    let zone_of = |node: usize| status["nodes"][node]["zone"].as_str().unwrap();
    succeeds(cluster.workload("load peak --players 2000"));
    let moves = moves_logged(&cluster);
    let mut run = Traffic::start(&cluster, "peak --rate 300 --duration 25");
    run.await_second(1);

    let no_evidence = tempfile::tempdir_in("/dev/shm").unwrap();
    for first in 0..3 {
        let (zone, other) = (zone_of(first), (first + 1) % 3);
        let nodes = || (0..6).filter(|&node| zone_of(node) == zone);
        run_at(&cluster, first, &format!("can-stop --zone {zone} --wait 2m"));
        nodes().for_each(|node| cluster.stop(node));

        let host = cluster.host(other);
        let refusal = fails(tallyport(&format!("can-stop {host} --host {host}")));
        assert!(refusal.contains("no caught-up majority") && refusal.contains(cluster.host(first)));
        assert_eq!(probe(&cluster, other, ""), 503);
        let own_zone = format!("?zone={zone}");
        eventually("a yes", || (probe(&cluster, other, &own_zone) == 200).then_some(()));
        sleep(Duration::from_secs(4));
        for node in nodes() {
            cluster.add_flags(
                node,
                &format!("--run-dir {}", no_evidence.path().join("run").display()),
            );
            cluster.restart(node);
        }
    }
    assert_nothing_lost(&cluster, &run.finish(), 0);
    cluster.await_status("rest", is_at_rest);
    assert_eq!(moves_logged(&cluster), moves);

    run_at(&cluster, 0, "maintenance off");
    cluster.kill(&[5]);
    cluster.await_status("a repair", |it| is_at_rest(it) && it["maintenance"] == false);
    assert!(moves_logged(&cluster) > moves);
}

#[test]
fn a_question_that_is_mistyped_never_gets_a_yes() {
    let cluster = Cluster::start(3);
    let [one, two] = [1, 2].map(|node| cluster.host(node));
    run_at(&cluster, 0, &format!("can-stop {one} --wait 2m"));
    let encoded = format!("?node={}", one.replace(':', "%3A"));
    eventually("a yes", || (probe(&cluster, 0, &encoded) == 200).then_some(()));
    for (arguments, complaint) in [
        (format!("{one} {two}"), "no caught-up majority"),
        (format!("{one} 127.0.0.1:1"), "no node is called"),
        ("--zone rack9".into(), "no node has the zone"),
        (format!("{one} --zone rack9"), "cannot be used with"),
    ] {
        let refusal = fails(tallyport(&format!("can-stop {arguments} --host {one}")));
        assert!(refusal.contains(complaint), "{refusal}");
    }
    for (query, code) in [
        (format!("?node={one}&node={two}"), 503),
        ("?zone=".into(), 503),
        (format!("?node={one}&zone=a"), 400),
        (format!("?nodes={one}"), 400),
    ] {
        assert_eq!(probe(&cluster, 0, &query), code, "{query}");
    }
}
