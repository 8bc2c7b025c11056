//! Upgrades between this build and that of `scripts/next-release`, whose new forms this one cannot read.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tallyport_client::{Client, Transaction, redis};
use tallyport_model::version::{NEXT_RELEASE, Version};

use crate::{
    fleet::{each, is_at_rest},
    harness::{Cluster, eventually, fails, tallyport},
};

const THIS_BUILD: &str = env!("CARGO_BIN_EXE_tallyport");
const OLD: Version = Version::NEWEST;
const NEXT: Version = NEXT_RELEASE.version;
const WALLETS: usize = 24;
const MAX_WAIT_MS: u64 = 2000;

fn next_build() -> String {
    let script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/next-release"));
    printed(script).trim_end().into()
}

fn printed(mut command: Command) -> String {
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "{command:?} failed");
    String::from_utf8(output.stdout).unwrap()
}

fn upgrade(cluster: &Cluster, verb: &str, through: usize) -> Command {
    tallyport(&format!("upgrade {verb} --host {}", cluster.host(through)))
}

/// What the test and its traders share.
#[derive(Default)]
struct Progress {
    is_over: AtomicBool,
    trades: AtomicU64,
    /// The time so far, less any for which the machine's cores or its disk stood still.
    micros: AtomicU64,
}

/// Clients that move coins and check the total, through every node, until they are finished.
struct Traders {
    progress: Arc<Progress>,
    /// Each returns what it has added to each wallet, and its longest wait in milliseconds.
    threads: Vec<JoinHandle<([i64; WALLETS], u64)>>,
}

impl Traders {
    fn start(cluster: &Cluster) -> Traders {
        let progress = Arc::<Progress>::default();
        let (shared, probe) = (progress.clone(), File::create(cluster.path("probe")).unwrap());
        thread::spawn(move || keep_time(&shared, &probe));
        let start = |number: usize| {
            let mut hosts = cluster.hosts();
            hosts.rotate_left(number % 3);
            let (shared, client) = (progress.clone(), Client::new(hosts));
            thread::spawn(move || trade(&shared, client, number as u64))
        };
        Traders { threads: (0..6).map(start).collect(), progress }
    }

    fn await_trades(&self) {
        let wanted = self.progress.trades.load(Relaxed) + 300;
        eventually("more trades", || {
            assert!(!self.threads.iter().any(JoinHandle::is_finished), "a trader has failed");
            (self.progress.trades.load(Relaxed) >= wanted).then_some(())
        });
    }

    fn finish(self, cluster: &Cluster) {
        self.progress.is_over.store(true, Relaxed);
        let results: Vec<_> = self.threads.into_iter().map(|it| it.join().unwrap()).collect();
        let paid = |wallet: usize| results.iter().map(|it| it.0[wallet]).sum::<i64>();
        let expected: Vec<_> = (0..WALLETS).map(paid).collect();
        assert_eq!(balances(&mut Client::new(cluster.hosts())), expected);
        let longest = results.iter().map(|it| it.1).max().unwrap();
        eprintln!("{:?} trades, and the longest wait was {longest} ms", self.progress.trades);
        assert!(longest <= MAX_WAIT_MS);
    }
}

/// If a short sleep and one sync take long, the machine has stalled, which is no fault of the cluster's.
fn keep_time(progress: &Progress, probe: &File) {
    while !progress.is_over.load(Relaxed) {
        let began = Instant::now();
        thread::sleep(Duration::from_millis(20));
        probe.write_all_at(b"tick", 0).and_then(|()| probe.sync_data()).unwrap();
        let passed = began.elapsed().min(Duration::from_millis(100));
        progress.micros.fetch_add(passed.as_micros() as u64, Relaxed);
    }
}

fn trade(progress: &Progress, mut client: Client, seed: u64) -> ([i64; WALLETS], u64) {
    let (mut rng, mut paid, mut longest) = (fastrand::Rng::with_seed(seed), [0; WALLETS], 0);
    let now = || progress.micros.load(Relaxed) / 1000;
    while !progress.is_over.load(Relaxed) {
        let (from, to, coins) = (rng.usize(..WALLETS), rng.usize(..WALLETS), rng.i64(1..100));
        let trade =
            Transaction::near(&wallet(from)).add(&wallet(from), -coins).add(&wallet(to), coins);
        let began = now();
        assert!(client.run(&trade).unwrap().is_committed());
        let traded = now();
        assert_eq!(balances(&mut client).iter().sum::<i64>(), 0);
        longest = longest.max(traded - began).max(now() - traded);
        paid[from] -= coins;
        paid[to] += coins;
        progress.trades.fetch_add(1, Relaxed);
    }
    (paid, longest)
}

fn wallet(number: usize) -> String {
    format!("wallet:{{{number}}}")
}

fn balances(client: &mut Client) -> Vec<i64> {
    let wallets: Vec<_> = (0..WALLETS).map(wallet).collect();
    let found: Vec<Option<i64>> = client.insist(redis::cmd("MGET").arg(wallets)).unwrap();
    found.into_iter().map(Option::unwrap_or_default).collect()
}

/// Restarts a node as the runbook says, and waits until it has led shards under load.
fn switch(cluster: &mut Cluster, traders: &Traders, node: usize, from: &str, to: &str) {
    cluster.stop(node);
    cluster.edit_command(node, from, to);
    cluster.restart(node);
    cluster.await_status("its leaders to return", |status| {
        is_at_rest(status) && each(status, "leaders").get(node).is_some_and(|&led| led > 0)
    });
    traders.await_trades();
}

fn expect_refusal(cluster: &mut Cluster, node: usize) {
    let refusal = format!("error: the cluster has been upgraded to version {NEXT}");
    let log = cluster.path(&format!("node{}.log", node + 1));
    eventually("a refusal", || fs::read_to_string(&log).unwrap().contains(&refusal).then_some(()));
    cluster.await_exit(node);
}

#[test]
fn a_cluster_is_upgraded_rolled_back_and_upgraded_for_good_while_it_trades() {
    let next = &next_build();
    let mut cluster = Cluster::start(3);
    cluster.await_calm();
    let traders = Traders::start(&cluster);
    assert!(printed(upgrade(&cluster, "finalize", 0)).contains(&format!("at version {OLD}")));

    switch(&mut cluster, &traders, 0, THIS_BUILD, next);
    let older = format!("{}, {}", cluster.host(1), cluster.host(2));
    assert!(fails(upgrade(&cluster, "finalize", 0)).ends_with(&format!("upgrade {older}")));
    let shown = printed(upgrade(&cluster, "status", 1));
    assert!(shown.contains(&format!("up to version {OLD}: {older}\n")), "{shown}");
    (1..3).for_each(|node| switch(&mut cluster, &traders, node, THIS_BUILD, next));
    (0..3).for_each(|node| switch(&mut cluster, &traders, node, next, THIS_BUILD));
    (0..3).for_each(|node| switch(&mut cluster, &traders, node, THIS_BUILD, next));

    let status = printed(tallyport(&format!("status --host {}", cluster.host(2))));
    assert!(status.contains(&format!("version  {OLD}; ")), "{status}");
    assert!(printed(upgrade(&cluster, "finalize", 1)).contains(&format!("at version {NEXT}")));
    traders.await_trades();

    // Neither a member nor a newcomer can run the old build any more.
    cluster.stop(1);
    cluster.edit_command(1, next, THIS_BUILD);
    cluster.restart(1);
    expect_refusal(&mut cluster, 1);
    cluster.edit_command(1, THIS_BUILD, next);
    cluster.restart(1);
    cluster.add_node();
    expect_refusal(&mut cluster, 3);
    let status = cluster.await_status("the member to return", is_at_rest);
    assert_eq!(status["version"]["active"], NEXT.0);
    assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
    traders.await_trades();
    traders.finish(&cluster);
}
