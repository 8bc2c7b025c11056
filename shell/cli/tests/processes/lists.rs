//! Lists and blocking pops, as a Redis client meets them.

use std::{thread, time::Duration};

use crate::{harness::Cluster, session::Session};

#[test]
fn the_clients_that_wait_on_one_node_are_served_in_order() {
    let cluster = Cluster::start(3);
    cluster.await_calm();
    let mut producer = Session::open(cluster.host(0));
    thread::scope(|scope| {
        for number in 1..=12 {
            let mut worker = Session::open(cluster.host(0));
            scope
                .spawn(move || assert_eq!(worker.send("BLPOP jobs 0"), format!("[jobs {number}]")));
            while !producer.ask("INFO clients").contains(&format!("blocked_clients:{number}")) {
                thread::sleep(Duration::from_millis(5));
            }
        }
        producer.ask("MULTI; TXID all; RPUSH jobs 1 2 3 4 5 6 7 8 9 10 11 12; EXEC");
    });
}

#[test]
fn workers_that_wait_on_any_node_take_each_job_once() {
    let cluster = Cluster::start(3);
    cluster.await_calm();
    let mut producer = Session::open(cluster.host(0));
    thread::scope(|scope| {
        for host in cluster.hosts() {
            scope.spawn(move || {
                let mut worker = Session::open(host);
                while worker.ask("LLEN done") != ":30" {
                    worker.send("BLMOVE jobs done LEFT RIGHT 0.5");
                }
            });
        }
        for job in 0..30 {
            producer.ask(&format!("MULTI; TXID job-{job}; RPUSH jobs {job}; EXEC"));
            thread::sleep(Duration::from_millis(job));
        }
    });
    let jobs: Vec<_> = (0..30).map(|job| job.to_string()).collect();
    producer.expect("LRANGE done 0 -1", &format!("[{}]", jobs.join(" ")));
    producer.expect("BLPOP jobs other 0.05", "nil");
    producer.expect("MULTI; BZPOPMIN jobs 0; EXEC", "[nil]");
    assert!(producer.ask("ASYNC 1 BLPOP jobs 0").starts_with("[:1 -ERR"));
}
