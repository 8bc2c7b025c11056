//! What an operator sees of `dev`, `init` and `status`.

use rustix::process::Signal;
use serde_json::Value;
use tallyport_model::disk::DiskRequest;
use tallyport_storage::{Config, Disk};

use crate::{
    harness::{Cluster, Ports, Process, eventually, fails, tallyport},
    session::Session,
};

#[test]
fn a_second_init_is_refused_and_harms_nothing() {
    let cluster = Cluster::start(3);
    let mut session = Session::open(cluster.host(0));
    session.expect("MSET a 1 b 2 c 3", "OK");
    let before = cluster.await_calm();
    for host in cluster.hosts() {
        let complaint = fails(tallyport(&format!("init --host {host} --nodes 3 --shards 7")));
        assert!(complaint.contains("already"), "{complaint}");
    }
    session.expect("MGET a b c", "[1 2 3]");
    assert_eq!(cluster.await_calm()["shards"], before["shards"]);
}

#[test]
fn status_and_init_use_the_first_host_that_answers_although_it_is_in_no_cluster() {
    let (root, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
    let [dead, host, peer] = [0, 1, 2].map(|it| format!("127.0.0.1:{}", ports.first + it));
    let mut node = tallyport(&format!(
        "node --listen {host} --peer-listen {peer} --join {peer} --threads 1 --memory 256MiB"
    ));
    node.arg("--dir").arg(root.path().join("node")).arg("--run-dir").arg(root.path().join("run"));
    let _node = Process::start(node, &root.path().join("log"));
    Session::open(&host);
    let says = |words: &str| {
        let output = tallyport(&format!("{words} --host {dead},{host}")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    eventually("the node to answer", || {
        tallyport(&format!("status --host {host}")).output().unwrap().status.success().then_some(())
    });
    let status = |hosts: String| tallyport(&format!("status --host {hosts}")).output().unwrap();
    // The dead node may be a member.
    let (doubt, sure) = (status(format!("{dead},{host}")), status(format!("{host},{host}")));
    assert_eq!((doubt.status.code(), sure.status.code()), (Some(1), Some(0)));
    assert!(String::from_utf8_lossy(&doubt.stderr).contains("could be asked"));
    assert!(String::from_utf8_lossy(&sure.stdout).contains("NO CLUSTER"));
    says("init --nodes 1");
    assert!(!says("status").contains("NO CLUSTER"));
}

#[test]
fn dev_stops_its_nodes_and_reuses_its_data() {
    let mut cluster = Cluster::start(3);
    Session::open(cluster.host(0)).expect("TXN once ADD a 1 ADD b 2 GET b", "[committed [2]]");
    cluster.restart_dev();
    let mut session = Session::open(cluster.host(2));
    session.expect("TXN once ADD a 1 ADD b 2 GET b", "[committed [2]]");
    session.expect("MGET a b", "[1 2]");
}

#[test]
fn status_and_clients_are_told_as_a_cluster_loses_nodes_and_regains_them() {
    let mut cluster = Cluster::start(3);
    let status = cluster.await_calm();
    let sum = |field| {
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| node[field].as_u64().unwrap())
            .sum::<u64>()
    };
    let shards = status["shards"]["total"].as_u64().unwrap();
    assert_eq!((sum("leaders"), sum("replicas")), (shards, 3 * shards));

    cluster.kill(&[2]);
    let is_down = |status: &Value| {
        let nodes = status["nodes"].as_array().unwrap();
        nodes.iter().any(|node| node["addr"] == cluster.host(2) && node["up"] == false)
    };
    let status = cluster.await_status("every shard to serve without node 2", |status| {
        is_down(status)
            && status["shards"]["unavailable"] == 0
            && status["shards"]["under_replicated"] == shards
    });
    assert_eq!(status["healthy"], false);
    let mut session = Session::open(cluster.host(0));
    session.expect("TXN two-left SET a 1 SET b 2", "[committed []]");

    cluster.kill(&[1]);
    cluster.await_status("no shard to serve", |status| status["shards"]["unavailable"] == shards);
    for refused in ["GET a", "TXN one-left ADD a 1 ADD b 1"] {
        let reply = session.send(refused);
        assert!(reply.starts_with("-UNAVAILABLE"), "{refused} answered {reply}");
    }

    cluster.restart(1);
    cluster.restart(2);
    cluster.await_calm();
    Session::open(cluster.host(2)).expect("MGET a b", "[1 2]");
}

#[test]
fn a_node_does_not_erase_what_another_version_wrote() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&[0]);
    let config = Config::new(cluster.path("node1"), 64 << 20, 2);
    let open =
        || tallyport_server::retry_while_held(|| Disk::open(&config, |_, _| {}), |_| true).unwrap();
    let record = b"\xff intact, but of another format".to_vec();
    open().0.submit([DiskRequest::SaveNode { save: 1, record: record.clone().into() }]);

    cluster.restart(0);
    let log = || std::fs::read_to_string(cluster.path("node1.log")).unwrap();
    eventually("a refusal", || log().contains("run the version that wrote it").then_some(()));
    cluster.await_exit(0);
    assert_eq!(open().1.node.unwrap(), record);
}

#[test]
fn a_node_goes_on_serving_after_sighup() {
    let cluster = Cluster::start(1);
    cluster.signal(0, Signal::HUP);
    Session::open(cluster.host(0)).expect("SET a 1", "OK");
}

#[test]
fn a_node_whose_log_nobody_reads_still_answers_and_stops() {
    use std::{io::Write, os::fd::OwnedFd, os::unix::net::UnixStream};
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();

    let cluster = Cluster::start(1);
    let listen = cluster.spare_address(0);
    let peer = listen.replace("127.0.0.1", "127.0.0.2");
    let line = format!("node --listen {listen} --peer-listen {peer} --join {peer} --threads 1");
    let mut node = crate::harness::tallyport(&line);
    node.arg("--dir").arg(cluster.path("extra")).stderr(OwnedFd::from(log));
    let mut node = crate::harness::Process::adopt(node.spawn().unwrap());
    crate::session::Session::open(&listen).expect("PING", "PONG");
    node.stop();
}

#[test]
fn a_node_whose_log_nobody_reads_still_ends_when_it_fails() {
    use std::{io::Write, os::fd::OwnedFd, os::unix::net::UnixStream};
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();

    // No directory can be made inside a file.
    let cluster = Cluster::start(1);
    std::fs::write(cluster.path("file"), "").unwrap();
    let listen = cluster.spare_address(0);
    let peer = listen.replace("127.0.0.1", "127.0.0.2");
    let line = format!("node --listen {listen} --peer-listen {peer} --join {peer} --threads 1");
    let mut node = crate::harness::tallyport(&line);
    node.arg("--dir").arg(cluster.path("file/extra")).stderr(OwnedFd::from(log));
    let mut node = crate::harness::Process::adopt(node.spawn().unwrap());
    assert_eq!(node.exit_code(), Some(1));
}
