//! Certificates are renewed, and even their authority replaced, while the nodes run.

use std::{fs, time::SystemTime};

use base64::{Engine, prelude::BASE64_STANDARD};

use crate::{
    fleet::assert_nothing_lost,
    harness::{Cluster, Traffic, eventually, succeeds},
    session::{Session, admin_password},
    tls::{converse, make_certs, showing},
};

const OWN: &str = "certs/nodes/localhost";

fn days_until(time: f64) -> f64 {
    ((time - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()) / 86_400.0).round()
}

/// Waits until every node's certificate lasts for so many days, and returns what `status` then prints.
fn await_validity(cluster: &Cluster, days: f64) -> String {
    cluster.await_status("every node to reload", |status| {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.all(|node| node["certificate_expires"].as_f64().map(days_until) == Some(days))
    });
    let output = cluster.as_admin(&format!("status --host {}", cluster.host(0))).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn await_line(cluster: &Cluster, text: &str) {
    let log = || fs::read_to_string(cluster.path("node1.log")).unwrap();
    eventually(text, || log().contains(text).then_some(()));
}

#[test]
fn a_renewal_needs_no_restart_and_an_expiry_is_announced() {
    let cluster = Cluster::start_secure(3);
    succeeds(cluster.workload("load peak --players 2000"));
    let mut run = Traffic::start(&cluster, "peak --rate 200 --duration 6");
    run.await_second(1);

    make_certs(&cluster, "certs", "--valid-for 10days");
    let status = await_validity(&cluster, 10.0);
    assert!(status.contains(" EXPIRES at ") && status.contains("those of 3 of 3"), "{status}");
    await_line(&cluster, "certificate EXPIRES at");
    let login = BASE64_STANDARD.encode(format!("admin:{}", admin_password(&cluster)));
    let request = format!("GET /metrics HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
    let (tls, address) = (showing(&cluster, None), cluster.http_address(0));
    let page = converse(&tls, address, address, request.as_bytes());
    let name = "tallyport_certificate_expiry_timestamp_seconds ";
    let expires = page.lines().find_map(|line| line.strip_prefix(name)).expect(&page);
    assert_eq!(days_until(expires.parse().unwrap()), 10.0);

    // Half of a renewal leaves the node as it was.
    fs::copy(cluster.path("certs/ca.key"), cluster.path(OWN).join("node.key")).unwrap();
    await_line(&cluster, "the earlier ones stay in use");
    Session::admin(&cluster, 0).expect("PING", "PONG");

    make_certs(&cluster, "certs", "--valid-for 100days");
    let status = await_validity(&cluster, 100.0);
    assert!(status.contains("3 of 3 nodes up") && !status.contains("EXPIRES"), "{status}");
    assert_nothing_lost(&cluster, &run.finish(), 0);
}

#[test]
fn a_new_authority_needs_no_restart() {
    let mut cluster = Cluster::start_secure(3);
    let mut open = Session::admin(&cluster, 0);
    make_certs(&cluster, "new", "--valid-for 100days");
    for file in ["ca.crt", "node.crt", "node.key"] {
        let new = cluster.path("new/nodes/localhost").join(file);
        fs::copy(new, cluster.path(OWN).join(file)).unwrap();
    }
    fs::copy(cluster.path("new/ca.crt"), cluster.path("certs/ca.crt")).unwrap();
    await_validity(&cluster, 100.0);
    open.expect("PING", "PONG");

    // A node that has never known the old authority is let in by the two that began with it.
    cluster.stop(2);
    cluster.restart(2);
    cluster.await_calm();
}
