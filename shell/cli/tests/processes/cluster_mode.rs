//! The cluster-mode port, and the clients of this project that route by it.

use std::net::TcpStream;

use rustix::process::Signal;
use tallyport_client::{Client, SlotRange, Transaction};
use tallyport_model::Slot;

use crate::{
    harness::{Cluster, TIMEOUT, Traffic, eventually, fails, succeeds},
    session::{Session, had_no_effect},
};

fn slots(cluster: &Cluster, node: usize) -> Vec<SlotRange> {
    Client::new([cluster.cluster_mode_host(node)]).slots().unwrap()
}

fn leader_of(ranges: &[SlotRange], key: &str) -> String {
    let slot = Slot::of(key.as_bytes()).0;
    ranges.iter().find(|range| range.slots.contains(&slot)).unwrap().nodes[0].clone()
}

#[test]
fn the_port_names_the_leaders_serves_any_key_and_closes_only_when_cut_off() {
    let mut cluster = Cluster::start_with(3, "--cluster-port");
    let hosts = [0, 1, 2].map(|node| cluster.cluster_mode_host(node));
    Session::open(cluster.host(0)).expect("CLUSTER SLOTS", "-ERR This instance has cluster");

    // Every slot is in one range, whose leader is the one that `LOCATE` finds.
    let ranges = slots(&cluster, 0);
    assert!(ranges.iter().flat_map(|range| range.slots.clone()).eq(0..Slot::COUNT));
    assert!(ranges.iter().all(|range| hosts.iter().all(|host| range.nodes.contains(host))));
    let leader = eventually("the two to agree", || {
        let located = Client::new([cluster.host(0)]).locate("k").unwrap().leader?;
        let leader = (0..3).find(|&node| cluster.host(node) == located)?;
        (leader_of(&slots(&cluster, 0), "k") == hosts[leader]).then_some(leader)
    });

    // Another node serves the key, and other slots with it, until it can reach nobody.
    let other = (leader + 1) % 3;
    let mut session = Session::open(&hosts[other]);
    Session::open(&hosts[other]).expect("MSET k 1 a 2 b 3 c 4", "OK");
    session.expect("GET k", "1");
    let rest = [leader, (leader + 2) % 3];
    rest.iter().for_each(|&node| cluster.signal(node, Signal::STOP));
    let reply = session.send("GET k");
    assert!(had_no_effect(&reply), "{reply}");
    let is_open = || TcpStream::connect(&hosts[other]).is_ok();
    eventually("the port to close", || (!is_open()).then_some(()));
    session.expect_end();
    Session::open(cluster.host(other)).expect("PING", "PONG");
    rest.iter().for_each(|&node| cluster.signal(node, Signal::CONT));
    Session::open(cluster.host(other)).expect("GET k", "1");
    eventually("the port to open", || is_open().then_some(()));
    let mut session = Session::open(&hosts[other]);

    // A node that has died leads nothing, and one that has come back leads again.
    let leads =
        |cluster: &Cluster| slots(cluster, other).iter().any(|it| it.nodes[0] == hosts[leader]);
    cluster.kill(&[leader]);
    eventually("the dead node to be passed over", || (!leads(&cluster)).then_some(()));
    eventually("it to leave the list", || {
        (!session.ask("CLUSTER NODES").contains(&hosts[leader])).then_some(())
    });
    cluster.restart(leader);
    eventually("the node to lead again", || leads(&cluster).then_some(()));
}

#[test]
fn routed_generators_outlive_their_only_host_with_tls_and_users() {
    let mut cluster = Cluster::start_with(3, "--secure --cluster-port");
    let routed =
        |cluster: &Cluster, node| format!("--routed --host {}", cluster.cluster_mode_host(node));
    succeeds(cluster.workload(&format!("load peak --players 300 {}", routed(&cluster, 0))));
    assert!(fails(cluster.workload("run peak --routed")).contains("cluster-mode port"));

    let styles = ["", "--async", "--multiplex --separate-reads --shared-connections --threads 3"];
    let start = |(index, style)| {
        let run = format!("peak --rate 100 --duration 5 --give-up 60 --share {index}/3 {style}");
        Traffic::start(&cluster, &format!("{run} {}", routed(&cluster, 0)))
    };
    let mut runs: Vec<_> = styles.into_iter().enumerate().map(start).collect();
    runs.iter_mut().for_each(|run| run.await_second(1));
    cluster.kill(&[0]);
    let mut committed = 0;
    for result in runs.into_iter().map(Traffic::finish) {
        assert!(result["errors"] == 0 && result["gave_up"] == 0, "{result}");
        committed += result["committed"].as_u64().unwrap();
    }
    let check = succeeds(cluster.workload(&format!("check peak {}", routed(&cluster, 1))));
    assert!(committed > 0 && check["acknowledged"] == committed, "{committed}: {check}");
}

#[test]
fn the_rust_client_routes_to_leaders_and_outlives_its_only_host() {
    let mut cluster = Cluster::start_with(3, "--cluster-port");
    let client = Client::new([cluster.cluster_mode_host(0)]);
    let mut client = client.with_timeout(TIMEOUT).with_routing();
    let mut rounds = 0;
    let mut pay_everyone = |client: &mut Client| {
        rounds += 1;
        for payee in (0..30).map(|number| format!("wallet:{number}")) {
            let payment = Transaction::near(&payee).add("bank", -1).add(&payee, 1);
            assert!(client.run(&payment).unwrap().is_committed());
        }
        assert_eq!(client.insist::<i64>(redis::cmd("GET").arg("bank")).unwrap(), -30 * rounds);
    };
    pay_everyone(&mut client);

    // A call that is not routed goes where the last request went.
    for key in ["a", "b", "c", "d", "e", "f"] {
        eventually("a read to go to its leader", || {
            client.insist::<()>(redis::cmd("GET").arg(key)).unwrap();
            let nodes: String = client.call(redis::cmd("CLUSTER").arg("NODES")).unwrap();
            let leader = leader_of(&slots(&cluster, 0), key);
            nodes.contains(&format!("{leader}@0 myself")).then_some(())
        });
    }
    cluster.kill(&[0]);
    pay_everyone(&mut client);
}
