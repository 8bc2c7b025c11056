//! A node that stutters, as `status`, the probes, the console and the log show it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::mpsc::{self, TryRecvError},
    thread::{self, sleep},
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, eventually};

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
