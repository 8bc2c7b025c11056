//! Coordinators die one after another, each with intents on eight shards that a crowd wants to read.
//! Leaders move between the deaths.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Outcome},
};

use super::cluster_with;
use crate::{
    faults::single::{read, write},
    rng::{millis, seconds},
    run::Run,
};

const NODES: usize = 5;
const WORKERS: usize = 2;
const SHARDS: u16 = 16;
const PARTICIPANTS: usize = 8;
/// The readers all want the first one's keys. Nobody asks about the others.
const TRANSACTIONS: usize = 20;
const READERS: usize = 500;
const SETTLE_WITHIN: Duration = Duration::from_secs(5);

/// The machine that leads each shard, if all have leaders.
fn leaders(run: &Run) -> Option<Vec<usize>> {
    let leaders = run.cluster.leaders();
    (0..SHARDS).map(|shard| Some(leaders.get(&GroupId(shard))?.0)).collect()
}

fn open_intents(run: &Run) -> usize {
    run.cluster.leaders().values().map(|(_, leading)| leading.open_intents as usize).sum()
}

fn lookups(run: &Run, shards: &[GroupId]) -> u64 {
    let processes = run.cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
    let threads = processes.flat_map(|process| &process.threads);
    let replicas = threads.flat_map(|thread| thread.worker.report().replicas);
    let reports = replicas.filter(|it| shards.contains(&it.group)).filter_map(|it| it.shard);
    reports.map(|report| report.counters.lookups).sum()
}

fn new_keys(run: &mut Run, shards: &[GroupId]) -> Vec<Blob> {
    shards.iter().map(|&it| run.unused_key(it)).collect()
}

/// A coordinator prepares only on shards that it has just heard from.
fn hear_from(run: &mut Run, victim: usize, shards: &[GroupId]) {
    let before = leaders(run);
    for worker in 0..WORKERS {
        let first = write(&new_keys(run, shards));
        let first = run.cluster.request_of(victim, worker, first);
        let answer = run.await_answer(first).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }
    run.pass(millis(50)).unwrap();
    // It has not heard from a leader that took over meanwhile, which may also have missed a Resolve.
    if leaders(run) != before {
        run.pass(seconds(1)).unwrap();
        return hear_from(run, victim, shards);
    }
    assert_eq!(open_intents(run), 0);
}

/// Makes the victim deaf, so that it prepares its transactions and decides none, and then kills it.
/// Returns each transaction's keys.
fn strand_intents(run: &mut Run, victim: usize, shards: &[GroupId]) -> Vec<Vec<Blob>> {
    run.cluster.network.cuts.extend((0..NODES).map(|from| (from, victim)));
    let keys: Vec<_> = (0..TRANSACTIONS).map(|_| new_keys(run, shards)).collect();
    for (number, keys) in keys.iter().enumerate() {
        run.cluster.request_of(victim, number % WORKERS, write(keys));
    }
    run.pass(millis(150)).unwrap();
    run.cluster.crash(victim);
    run.cluster.network.cuts.clear();
    assert_eq!(open_intents(run), TRANSACTIONS * PARTICIPANTS);
    keys
}

fn kill_a_coordinator(run: &mut Run, victim: usize, shards: &[GroupId]) {
    let keys = strand_intents(run, victim, shards);
    let (killed, lookups_before) = (run.cluster.now, lookups(run, shards));

    let hosts = run.cluster.running().into_iter().cycle().take(READERS);
    let reads: Vec<_> = hosts.map(|host| run.cluster.request(host, read(&keys[0]))).collect();
    for call in reads {
        let answer = run.await_answer(call).unwrap();
        assert!(matches!(answer, Some(Answer::Snapshot { .. })), "{answer:?}");
    }
    assert!(open_intents(run) > 0, "the readers waited for the cleanup");
    let lookups = (lookups(run, shards) - lookups_before) as usize;
    assert!((1..=READERS * PARTICIPANTS / 8).contains(&lookups), "{lookups} lookups");

    run.pass(SETTLE_WITHIN - (run.cluster.now - killed)).unwrap();
    assert!(leaders(run).is_some());
    assert_eq!(open_intents(run), 0);
}

#[test]
fn a_second_dead_coordinator_is_settled_in_time_on_shards_whose_leaders_have_moved() {
    let mut run = cluster_with(NODES, |setup| setup.shards = SHARDS);
    run.pass(seconds(20)).unwrap();
    let mut earlier = leaders(&run).unwrap();
    for death in 0..3 {
        let victim = leaders(&run).unwrap()[death];
        let mut shards: Vec<_> = (0..SHARDS).map(GroupId).collect();
        hear_from(&mut run, victim, &shards);
        // The planner may have given the victim another shard meanwhile.
        let now = leaders(&run).unwrap();
        let has_moved = |shard: &GroupId| now[shard.0 as usize] != earlier[shard.0 as usize];
        shards.retain(|shard| now[shard.0 as usize] != victim);
        shards.sort_by_key(|shard| !has_moved(shard));
        shards.truncate(1 + PARTICIPANTS);
        assert_eq!(has_moved(&shards[0]), death > 0);

        kill_a_coordinator(&mut run, victim, &shards);
        // The planner has by now given its shards to others.
        run.cluster.start(victim);
        run.recover().unwrap();
        earlier = now;
    }
    run.conclude().unwrap();
}
