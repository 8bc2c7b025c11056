//! A node that stutters, as `status`, the probes, the console and the log show it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::mpsc::{self, TryRecvError},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Process, eventually, succeeds};

/// The status line of the page, and its body.
pub fn get(cluster: &Cluster, node: usize, path: &str) -> Option<(String, String)> {
    let mut stream = TcpStream::connect(cluster.http_address(node)).ok()?;
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n").as_bytes())
        .ok()?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply).ok()?;
    let (head, body) = reply.split_once("\r\n\r\n")?;
    Some((head.lines().next()?.into(), body.into()))
}

#[test]
fn a_node_that_stutters_gives_up_its_leaders_says_why_and_gets_them_back() {
    let cluster = &Cluster::start(3);
    let victim = cluster.host(2);
    cluster.await_status("leaders on the third node", |it| it["nodes"][2]["leaders"] != 0);
    thread::scope(|scope| {
        // The stutter ends when the sender is dropped, as it is on a panic too.
        let (_sick, cured) = mpsc::channel::<()>();
        scope.spawn(move || {
            while cured.try_recv() == Err(TryRecvError::Empty) {
                cluster.signal(2, Signal::STOP);
                sleep(Duration::from_millis(200));
                cluster.signal(2, Signal::CONT);
                sleep(Duration::from_millis(50));
            }
        });
        let status = cluster.await_status("the node to be slow and lead nothing", |status| {
            let (node, planner) = (&status["nodes"][2], &status["map"]["leader"]);
            let pauses = node["slow_reason"].as_str().is_some_and(|it| it.contains("pausing"));
            pauses && node["leaders"] == 0 && planner.is_string() && planner != victim
        });
        assert_eq!(status["nodes"][2]["slow"], true);
        assert!(status["verdict"].as_str().unwrap().contains("slow"), "{status}");
        eventually("it to turn new clients away", || {
            get(cluster, 2, "/ready")
                .filter(|(line, why)| line.contains("503") && why.contains("slow"))
        });
        eventually("another node's console to list the event", || {
            let overview: Value =
                serde_json::from_str(&get(cluster, 0, "/api/overview")?.1).ok()?;
            let is_verdict = |it: &Value| it["kind"] == "slow_node" && it["node"] == victim;
            overview["events"].as_array()?.iter().any(is_verdict).then_some(())
        });
    });
    cluster.await_status("the node to lead again", |status| {
        status["nodes"][2]["slow"] == false && status["nodes"][2]["leaders"] != 0
    });
    let log = fs::read_to_string(cluster.path("node3.log")).unwrap();
    for line in ["this node is slow", "no longer leads shard", "no longer slow", "elected leader"] {
        assert!(log.contains(line), "the log lacks {line:?}");
    }
}

/// Its pauses are too short for its neighbours to call it slow. They grow little by little, so that they
/// come to stand out however busy the machine is.
#[test]
fn a_node_that_has_a_fifth_of_a_core_gives_up_its_leaders_under_load_and_gets_them_back() {
    let cluster = &Cluster::start(3);
    cluster.await_status("even leaders", |it| it["nodes"][2]["leaders"] == 4);
    succeeds(cluster.workload("load peak --players 2000"));
    let traffic =
        Process::adopt(cluster.workload("run peak --rate 500 --duration 120").spawn().unwrap());
    thread::scope(|scope| {
        let (_weak, cured) = mpsc::channel::<()>();
        scope.spawn(move || {
            let began = Instant::now();
            while cured.try_recv() == Err(TryRecvError::Empty) {
                let growth = began.elapsed().saturating_sub(Duration::from_secs(15)) / 1000;
                let fifth = Duration::from_millis(6) + growth;
                cluster.signal(2, Signal::STOP);
                sleep(4 * fifth);
                cluster.signal(2, Signal::CONT);
                sleep(fifth);
            }
        });
        cluster.await_status("the node to lead nothing", |it| it["nodes"][2]["leaders"] == 0);
    });
    drop(traffic);
    cluster.await_status("it to lead its share again", |it| it["nodes"][2]["leaders"] == 4);
}
