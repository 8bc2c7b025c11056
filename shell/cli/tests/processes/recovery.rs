//! Nodes are lost for good, and an operator saves what can be saved.

use std::{fs, process::Output};

use tallyport_client::{Client, Location, Transaction, redis};

use crate::{
    harness::{Cluster, TIMEOUT, fails, succeeds, tallyport},
    session::Session,
};

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn recover(cluster: &Cluster, via: usize, lost: &[usize], flags: &str) -> std::process::Command {
    let lost: Vec<_> = lost.iter().map(|&node| cluster.host(node)).collect();
    cluster.as_admin(&format!(
        "recover --host {} --lost {} {flags}",
        cluster.host(via),
        lost.join(",")
    ))
}

fn client(cluster: &Cluster, node: usize) -> Client {
    Client::new([cluster.host(node)]).with_timeout(TIMEOUT)
}

fn get(client: &mut Client, key: &str) -> Option<i64> {
    client.insist(redis::cmd("GET").arg(key)).unwrap()
}

/// A replica counts as caught up if it has what was committed a heartbeat ago, so this looks twice.
fn await_replication(cluster: &Cluster) {
    cluster.await_calm();
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.await_calm();
}

/// A cluster of five, in which losing two nodes takes the majority of one tag's shard and not of
/// another's.
struct Layout {
    doomed: String,
    doomed_shard: u32,
    healthy: String,
    lost: [usize; 2],
    survivor: usize,
}

impl Layout {
    fn of(cluster: &Cluster) -> Layout {
        let mut client = client(cluster, 0);
        let number = |host: &String| cluster.hosts().iter().position(|it| it == host).unwrap();
        let place = |tag: String| {
            let Location { shard, replicas, .. } = client.locate(&tag).unwrap();
            (tag, shard, replicas.iter().map(number).collect::<Vec<_>>())
        };
        let tags: Vec<_> = (0..100).map(|tag| format!("{{{tag}}}")).map(place).collect();
        for (doomed, doomed_shard, nodes) in &tags {
            let (lost, survivor) = ([nodes[0], nodes[1]], nodes[2]);
            let is_healthy = |others: &[usize]| lost.iter().any(|node| !others.contains(node));
            if let Some((healthy, ..)) = tags.iter().find(|(_, _, others)| is_healthy(others)) {
                let (doomed, healthy) = (doomed.clone(), healthy.clone());
                return Layout { doomed, doomed_shard: *doomed_shard, healthy, lost, survivor };
            }
        }
        panic!("every shard is on the same nodes");
    }

    fn pay(&self, client: &mut Client, id: &str) {
        let Layout { doomed, healthy, .. } = self;
        let payment = Transaction::with_id(format!("{healthy}{id}"));
        let payment = payment.add(&format!("{healthy}ann"), -10).add(&format!("{doomed}bob"), 10);
        assert!(client.run(&payment).unwrap().is_committed());
    }
}

#[test]
fn a_recovery_names_what_a_lagging_survivor_leaves_half_applied_and_keeps_the_lost_nodes_out() {
    let mut cluster = Cluster::start(5);
    cluster.await_calm();
    let layout @ Layout { lost, survivor, doomed_shard, .. } = &Layout::of(&cluster);
    layout.pay(&mut client(&cluster, *survivor), "early");
    let refusal = fails(recover(&cluster, *survivor, lost, "--accept-data-loss"));
    assert!(refusal.contains("is alive"), "{refusal}");
    await_replication(&cluster);
    cluster.kill(&[*survivor]);
    layout.pay(&mut client(&cluster, lost[0]), "late");
    layout.pay(&mut client(&cluster, lost[0]), "last");
    // The healthy shard has applied its part before the other is lost.
    assert_eq!(get(&mut client(&cluster, lost[0]), &format!("{}ann", layout.healthy)), Some(-30));
    cluster.kill(lost);
    cluster.restart(*survivor);

    let listing = recover(&cluster, *survivor, lost, "").output().unwrap();
    let (listed, listing) = (listing.status.success(), text(&listing));
    assert!(listed && listing.contains(&format!("shard {doomed_shard} (slots")), "{listing}");
    let half_applied = listing.split("HALF APPLIED").nth(1).unwrap_or_default();
    assert!(half_applied.contains("}last") && !half_applied.contains("}early"), "{listing}");
    let bob = format!("{}bob", layout.doomed);
    let reply = Session::open(cluster.host(*survivor)).send(&format!("GET {bob}"));
    assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");

    let report = succeeds(recover(&cluster, *survivor, lost, "--accept-data-loss --json"));
    let transactions = report["transactions"].as_array().unwrap();
    let broken = transactions.iter().filter(|it| it["fate"] == "half_applied");
    assert_eq!(broken.count(), 2, "{report}");
    let mut client = client(&cluster, *survivor);
    let wallets = [format!("{}ann", layout.healthy), bob].map(|key| get(&mut client, &key));
    assert_eq!(wallets, [Some(-30), Some(10)], "{report}");
    let again = succeeds(recover(&cluster, *survivor, lost, "--accept-data-loss --json"));
    assert_eq!(again["shards"].as_array().map(Vec::len), Some(0));

    for &node in lost {
        cluster.restart(node);
    }
    for &node in lost {
        cluster.await_exit(node);
        let log = fs::read_to_string(cluster.path(&format!("node{}.log", node + 1))).unwrap();
        assert!(log.lines().last().unwrap().contains("declared this node lost"), "{log}");
    }
    layout.pay(&mut client, "afterwards");
    cluster.await_calm();
}

#[test]
fn the_last_node_of_three_keeps_its_users_and_is_joined_by_new_nodes_at_the_old_addresses() {
    let mut cluster = Cluster::start_secure(3);
    cluster.await_calm();
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER game on >s3cret-enough-for-this ~* +@all; SET gold 7", "OK");
    await_replication(&cluster);
    cluster.kill(&[1, 2]);
    for node in [1, 2] {
        let dir = cluster.path(&format!("node{}", node + 1));
        fs::rename(&dir, dir.with_extension("lost")).unwrap();
        cluster.restart(node);
    }
    let key = cluster.path("node1").join("RECOVERY_KEY");
    let flags = format!("--accept-data-loss --json --key-file {}", key.display());
    let report = succeeds(recover(&cluster, 0, &[1, 2], &flags));
    assert_eq!(report["rebuilds_map"], true);
    cluster.await_status("three nodes again", |status| {
        status["healthy"] == true && status["tolerates"] == 1
    });
    // Every planner from now on loads the users from the rows of the map's new group.
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|node| cluster.restart(node));
    cluster.await_calm();
    cluster.kill(&[0]);
    Session::admin(&cluster, 1).expect("ACL SETUSER other", "OK");
    // The one survivor could not tell whether this user had been deleted.
    assert_eq!(report["suspends_users"], true);
    assert!(Session::admin(&cluster, 1).try_send("ACL LIST").unwrap().contains("user game off"));
    Session::admin(&cluster, 1).expect("ACL SETUSER game on", "OK");
    Session::log_in(&cluster, 2, "game s3cret-enough-for-this").expect("GET gold", "7");
}

#[test]
fn the_shards_that_serve_are_backed_up_and_everything_says_that_it_is_partial() {
    let mut cluster = Cluster::start(5);
    cluster.await_calm();
    let layout = Layout::of(&cluster);
    layout.pay(&mut client(&cluster, layout.survivor), "paid");
    cluster.await_calm();
    cluster.kill(&layout.lost);

    let (host, dir) = (cluster.host(layout.survivor), cluster.path("backup"));
    let taken =
        tallyport(&format!("backup --host {host} --to {}", dir.display())).output().unwrap();
    let shard = format!("shard {} (slots", layout.doomed_shard);
    assert_eq!(taken.status.code(), Some(3), "{}", text(&taken));
    for said in [text(&taken), fs::read_to_string(dir.join("PARTIAL")).unwrap()] {
        assert!(said.contains("PARTIAL BACKUP") && said.contains(&shard), "{said}");
    }

    let other = Cluster::start(1);
    let restore = format!("restore --host {} --from {}", other.host(0), dir.display());
    // The mark is in the manifest, under its checksum.
    fs::remove_file(dir.join("PARTIAL")).unwrap();
    for flags in ["", "--check"] {
        assert!(fails(tallyport(&format!("{restore} {flags}"))).contains("--allow-partial"));
    }
    let restored = tallyport(&format!("{restore} --allow-partial")).output().unwrap();
    assert!(restored.status.success() && text(&restored).contains(&shard), "{}", text(&restored));
    let mut client = client(&other, 0);
    let keys = [format!("{}ann", layout.healthy), format!("{}bob", layout.doomed)];
    assert_eq!(keys.map(|key| get(&mut client, &key)), [Some(-10), None]);
}
