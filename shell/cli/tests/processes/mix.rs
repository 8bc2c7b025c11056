//! The `mix` workload runs and checks clean, and its checks fail when they should.

use crate::{
    harness::{Cluster, Traffic, fails, succeeds},
    session::Session,
    workloads::check_catches,
};

const EVERY_STEP: &str = "--hot-keys 2 --hot-fields 2 --hot-share 100 --touches 2 --width 3 \
    --race-share 20 --racers 5 --reads 1 --hot-read-share 50 --burst 3 \
    --steps add,guarded,numbered,compare,unequal,set,read";

#[test]
fn every_step_runs_through_a_surge_and_checks_clean() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load mix --players 100"));
    let mut committed = 0;
    for style in ["", "--async"] {
        let run = format!("mix {EVERY_STEP} --rate 30 --surge 200@1+2 --duration 4 {style}");
        let result = Traffic::start(&cluster, &format!("{run} --persistent 5")).finish();
        assert_eq!(result["errors"], 0);
        assert_eq!(result["surge"]["offered_per_second"], 200);
        assert_eq!(result["persistent"]["unserved"], 0);
        assert!(result["committed"].as_u64() > Some(0) && result["aborted"].as_u64() > Some(0));
        let bystanders = &result["run"]["bystanders"]["counts"]["committed"];
        committed += result["committed"].as_u64().unwrap() + bystanders.as_u64().unwrap();
    }
    assert_eq!(succeeds(cluster.workload("check mix"))["acknowledged"], committed);
}

#[test]
fn the_check_and_the_run_catch_each_kind_of_damage() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load mix --players 20"));
    check_catches(
        &cluster,
        "mix",
        &[
            ("INCR wallet:{m3}", "(+1)", "DECR wallet:{m3}"),
            ("DECR count:{x2}", "fell by 1, and players took 0", "INCR count:{x2}"),
            ("HSET tally:{m4} 17 1", "fell by 0, and players took 1", "DEL tally:{m4}"),
        ],
    );
    let mut session = Session::open(cluster.host(0));
    let run = "run mix --rate 50 --duration 3 --give-up 60 --hot-share 0 --reads 0 --burst 1";
    succeeds(cluster.workload(&format!("{run} --race-share 100 --racers 3")));
    let keys = session.ask("KEYS race:*");
    let race = keys.split(['[', ']', ' ']).find(|key| !key.is_empty()).unwrap();
    session.ask(&format!("DEL {race}"));
    assert!(fails(cluster.workload("check mix")).contains("has no winner"));

    let halves: String = (0..900).map(|pair| format!(" ADD wallet:{{y{}}} 1", 2 * pair)).collect();
    session.expect(&format!("TXN half{halves}"), "[committed []]");
    assert!(fails(cluster.workload(run)).contains("a snapshot saw part of a payment"));
}
