//! The workloads run and check clean, and `workload check` fails when it should.

use std::{fs, process::Command};

use serde_json::Value;

use crate::{
    harness::{Cluster, Traffic, fails, succeeds, tallyport},
    session::Session,
};

/// Runs side by side. Each must commit something; how much depends on the machine.
fn run_together(cluster: &Cluster, runs: &[&str]) -> Vec<Value> {
    let start = |run| Traffic::start(cluster, &format!("{run} --give-up 60"));
    let started: Vec<Traffic> = runs.iter().map(start).collect();
    let results: Vec<Value> = started.into_iter().map(Traffic::finish).collect();
    for (run, result) in runs.iter().zip(&results) {
        assert!(count(result, "committed") > 0, "{run} committed nothing");
        assert_eq!((count(result, "errors"), count(result, "gave_up")), (0, 0), "{run}");
    }
    results
}

fn count(result: &Value, what: &str) -> u64 {
    result[what].as_u64().unwrap()
}

/// Each case is some damage, what the check must then say, and the repair.
#[track_caller]
pub fn check_catches(cluster: &Cluster, workload: &str, cases: &[(&str, &str, &str)]) {
    let (mut session, check) = (Session::open(cluster.host(0)), format!("check {workload}"));
    let mut run = |commands: &str| assert!(!session.ask(commands).starts_with('-'), "{commands}");
    for (damage, expected, repair) in cases {
        succeeds(cluster.workload(&check));
        run(damage);
        let complaint = fails(cluster.workload(&check));
        assert!(complaint.contains(expected), "after {damage}: {complaint}");
        run(repair);
    }
}

#[test]
fn all_three_workloads_share_a_cluster_and_check_clean() {
    let cluster = Cluster::start(3);
    for load in ["peak --players 300", "drop --players 300 --stock 40", "swap --players 300"] {
        succeeds(cluster.workload(&format!("load {load}")));
    }
    let runs = [
        "peak --rate 300 --duration 4",
        "drop --rate 300 --duration 4 --numbered --fee --bundle",
        "swap --duration 4 --pipeline 1 --plain-ids",
    ];
    let results = run_together(&cluster, &runs);
    assert!(count(&results[1], "aborted") > 0, "the top product sells out");
    for (workload, result) in ["peak", "drop", "swap"].iter().zip(&results) {
        // A load that is repeated must not bring back what has been traded away.
        succeeds(cluster.workload(&format!("load {workload}")));
        let check = succeeds(cluster.workload(&format!("check {workload}")));
        assert_eq!(check["acknowledged"], result["committed"], "{workload}");
    }
    assert!(fails(cluster.workload("run peak --players 301")).contains("--players 300"));
}

#[test]
fn generators_share_a_run_and_a_later_run_finds_the_items_where_they_left_them() {
    let cluster = Cluster::start(3);
    for share in ["0/2", "1/2"] {
        succeeds(cluster.workload(&format!("load peak --players 50 --share {share}")));
    }
    let shared = [
        "peak --rate 200 --duration 6 --seed 1 --share 0/2",
        "peak --rate 200 --duration 6 --seed 1 --share 1/2 --async",
    ];
    let results = run_together(&cluster, &shared);
    let mut merge = tallyport("workload merge --json");
    for (nth, result) in results.iter().enumerate() {
        let path = cluster.path(&format!("{nth}.json"));
        fs::write(&path, result.to_string()).unwrap();
        merge.arg(path);
    }
    let merged = succeeds(merge);
    let later = &run_together(&cluster, &["peak --rate 300 --duration 3 --seed 1"])[0];
    assert_eq!((count(&merged, "aborted"), count(later, "aborted")), (0, 0));
    // The first of these must not trust the checkpoint that it left before the run above. The
    // second starts from the first's.
    let again = "peak --rate 300 --duration 1 --share 0/2";
    let again = [run_together(&cluster, &[again]), run_together(&cluster, &[again])].concat();
    assert!(again.iter().all(|run| count(run, "aborted") == 0));
    let check = succeeds(cluster.workload("check peak"));
    let runs = [&merged, later, &again[0], &again[1]];
    let committed: u64 = runs.iter().map(|run| count(run, "committed")).sum();
    assert_eq!((count(&check, "acknowledged"), count(&check, "confirmed")), (committed, committed));
    let sampled = succeeds(cluster.workload("check peak --sample 10"));
    assert!((1..committed / 2).contains(&count(&sampled, "confirmed")));
    assert!(sampled["findings"][0]["detail"].as_str().unwrap().contains("SAMPLE"));
}

#[test]
fn generators_that_meet_at_a_rendezvous_start_together_and_pool_their_serial_numbers() {
    let cluster = Cluster::start(1);
    succeeds(cluster.workload("load drop --players 50"));
    let with_share = |line: &str, share| format!("{line} --rendezvous a --share {share}/2");
    let [first, second] = [0, 1].map(|share| {
        with_share("drop --rate 100 --duration 1 --numbered --across-machines", share)
    });
    let runs = run_together(&cluster, &[&first, &second]);
    assert_eq!(runs[0]["run"]["started_at"], runs[1]["run"]["started_at"]);
    assert!(runs[0]["round_trip_ms"].is_object());
    assert!(fails(cluster.workload(&format!("run {first}"))).contains("used before"));

    let check = check_together(&cluster, "drop --rendezvous a", succeeds);
    assert_eq!(check["confirmed"], runs[0]["committed"]);
    let sold: u64 = runs.iter().map(|run| count(run, "committed")).sum();
    assert!(check.to_string().contains(&format!("each of {sold} was given out once")), "{check}");
}

/// Two generators share a check, and `expect` takes the first of them.
fn check_together<T>(cluster: &Cluster, options: &str, expect: fn(Command) -> T) -> T {
    let [first, second] =
        [0, 1].map(|share| cluster.workload(&format!("check {options} --share {share}/2")));
    std::thread::scope(|scope| {
        scope.spawn(|| succeeds(second));
        expect(first)
    })
}

#[test]
fn a_shared_check_catches_an_item_that_two_generators_both_find_or_that_neither_does() {
    let cluster = Cluster::start(1);
    succeeds(cluster.workload("load peak --players 20"));
    check_together(&cluster, "peak --rendezvous whole", succeeds);
    let mut client = tallyport_client::Client::new(cluster.hosts());
    let item: Vec<u8> = client.insist(redis::cmd("HGET").arg("inv:{p0}").arg(7)).unwrap();
    client.insist::<()>(redis::cmd("HSET").arg("inv:{p1}").arg(7).arg(item)).unwrap();
    let complaint = check_together(&cluster, "peak --rendezvous twice", fails);
    assert!(complaint.contains("item 7 is in two places"), "{complaint}");
    client.insist::<()>(redis::cmd("DEL").arg("inv:{p1}")).unwrap();
    let complaint = check_together(&cluster, "peak --rendezvous lost", fails);
    assert!(complaint.contains("item 40 is nowhere"), "{complaint}");
}

#[test]
fn a_shared_check_counts_every_coin_and_finds_the_recorded_listings() {
    let cluster = Cluster::start(1);
    succeeds(cluster.workload("load peak --players 20"));
    let [first, second] = [0, 1]
        .map(|share| format!("peak --rate 300 --duration 1 --rendezvous a --share {share}/2"));
    run_together(&cluster, &[&first, &second]);
    let options = |name: &str| format!("peak --recorded-listings --rendezvous {name}");
    let check = check_together(&cluster, &options("whole"), succeeds);
    assert!(check.to_string().contains("each of 800 is in exactly one place"), "{check}");

    // The two generators count alternate wallets.
    let mut client = tallyport_client::Client::new(cluster.hosts());
    for (wallet, surplus) in [("wallet:{p2}", "(+1)"), ("wallet:{p3}", "(+2)")] {
        client.insist::<()>(redis::cmd("INCR").arg(wallet)).unwrap();
        let complaint = check_together(&cluster, &options(wallet), fails);
        assert!(complaint.contains(surplus), "{complaint}");
    }
}

#[test]
fn the_check_of_peak_catches_each_kind_of_damage() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 20"));
    let mut client = tallyport_client::Client::new(cluster.hosts());
    let item: Vec<u8> = client.insist(redis::cmd("HGET").arg("inv:{p0}").arg(7)).unwrap();
    check_catches(
        &cluster,
        "peak",
        &[
            ("INCR wallet:{p3}", "(+1)", "DECR wallet:{p3}"),
            ("DEL wallet:{f9}", "wallet:{f9}: a value is missing", "SET wallet:{f9} 0"),
            ("HSET inv:{p1} 7 forged", "item 7 is not as it was made", "HDEL inv:{p1} 7"),
            ("SET listing:{l0}:7 forged", "listing is damaged", "DEL listing:{l0}:7"),
            ("SET filler:{p2}:0 rot", "filler 0 of {p2}", "PING"),
        ],
    );
    let mut complaint_after = |command: &redis::Cmd| {
        client.insist::<()>(command).unwrap();
        fails(cluster.workload("check peak"))
    };
    let listing = [item.as_slice(), b"0"].concat();
    assert!(
        complaint_after(redis::cmd("SET").arg("listing:{l0}:7").arg(listing))
            .contains("two places")
    );
    assert!(
        complaint_after(redis::cmd("HSET").arg("inv:{p5}").arg(7).arg(item)).contains("two places")
    );
    assert!(
        complaint_after(redis::cmd("DEL").arg(&["listing:{l0}:7", "inv:{p0}", "inv:{p5}"]))
            .contains("item 0 is nowhere")
    );
}

#[test]
fn the_checks_of_drop_and_swap_catch_each_kind_of_damage() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load drop --players 20"));
    check_catches(
        &cluster,
        "drop",
        &[
            ("DECR stock:{k1}", "(+3)", "INCR stock:{k1}"),
            (
                "DECR stock:{k1}; INCR stock:{k2}",
                "{k1} sold 1 units, and buyers hold 0",
                "INCR stock:{k1}; DECR stock:{k2}",
            ),
            ("HSET inv:{b4} 1:3:9 unpaid", "{b4} spent 0 coins", "DEL inv:{b4}"),
        ],
    );
    succeeds(cluster.workload("load swap --players 20"));
    let mut client = tallyport_client::Client::new(cluster.hosts());
    let inventory: Vec<u8> = client.insist(redis::cmd("GET").arg("inv:{s0}")).unwrap();
    client.insist::<()>(redis::cmd("SET").arg("inv:{s1}").arg(inventory)).unwrap();
    assert!(fails(cluster.workload("check swap")).contains("two places"));
}

#[test]
fn a_run_catches_a_snapshot_that_shows_half_a_payout() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load peak --players 20"));
    let debits: String = (0..32).map(|member| format!(" ADD wallet:{{c{member}}} -1")).collect();
    Session::open(cluster.host(0)).expect(&format!("TXN half{debits}"), "[committed []]");
    let complaint = fails(cluster.workload("run peak --rate 500 --duration 3 --give-up 60"));
    assert!(complaint.contains("a snapshot saw part of a payout"), "{complaint}");
}

/// A twin that never saw the run stands in for a cluster that forgot whole transactions: its coins
/// and items add up, and only the record can show what was lost.
#[test]
fn the_check_catches_a_cluster_that_forgot_acknowledged_commits() {
    let (cluster, twin) = (Cluster::start(1), Cluster::start(1));
    succeeds(cluster.workload("load peak --players 20"));
    run_together(&cluster, &["peak --rate 100 --duration 2"]);

    let dataset = Session::open(cluster.host(0)).ask("GET workload:{peak}:dataset");
    Session::open(twin.host(0)).expect(&format!("SET workload:{{peak}}:dataset {dataset}"), "OK");
    succeeds(twin.workload("load peak"));
    succeeds(twin.workload("check peak"));
    fs::rename(cluster.path("records"), twin.path("records")).unwrap();
    let complaint = fails(twin.workload("check peak"));
    assert!(
        complaint.contains("was acknowledged: its outcome is \"aborted, fenced\""),
        "{complaint}"
    );
}

#[test]
fn the_market_checks_clean_and_its_check_misses_no_coin_or_unit() {
    let cluster = Cluster::start(3);
    succeeds(cluster.workload("load market --players 100"));
    let runs = [
        "market --duration 4 --connections 16",
        "market --duration 4 --connections 16 --markets 1 --prepaid",
    ];
    run_together(&cluster, &runs);
    let cases = [
        ("INCRBY wallet:{t1} 1", "coins", "INCRBY wallet:{t1} -1"),
        ("HINCRBY credit:{a0} 1 1", "its till holds", "HINCRBY credit:{a0} 1 -1"),
        ("HINCRBY goods:{a0} 1 1", "units of ore exist", "HINCRBY goods:{a0} 1 -1"),
        ("ZADD asks:{a0} 1 1:ghost", "its lots differ", "ZREM asks:{a0} 1:ghost"),
    ];
    check_catches(&cluster, "market", &cases);
}
