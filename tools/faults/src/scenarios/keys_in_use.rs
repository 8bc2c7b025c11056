//! Some nodes die in the middle of many transactions, and take the majority from some shards. The keys
//! that those transactions were using on the other shards must be free again in time.
//!
//! Each transaction has keys of its own, so a key that stays locked names its culprit. The network is
//! slow until the kill, so that the kill finds them at every step of the protocol.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::lost_majority::choose;
use crate::{
    check::Promise,
    client_pool::ClientPool,
    economy::LANES,
    history::{Action, Answer, Op},
    testbed::{SETTLE_WITHIN, Testbed, all_lanes, look, payment},
};

const TRANSACTIONS: usize = 600;
const DELAY: Duration = Duration::from_millis(20);
/// The transactions are sent over this long, and the kill follows the last at once.
const SENDING: Duration = Duration::from_millis(600);
const PROBING: Duration = Duration::from_secs(1);

pub fn execute(testbed: &mut Testbed, deaths: usize) -> Result<()> {
    testbed.leaders()?;
    let (victims, lost) = choose(testbed, deaths)?;
    let guilds = (testbed.fresh_guilds(TRANSACTIONS)..).take(TRANSACTIONS);
    let payments = guilds.map(|guild| {
        let mut lanes = all_lanes();
        testbed.rng.shuffle(&mut lanes);
        payment(guild, &lanes[..testbed.rng.usize(1..5)])
    });
    let payments = payments.collect();
    let payers = ClientPool::gather(&testbed.recorder, &testbed.cluster.up(), payments)?;

    testbed.cluster.network.slow(DELAY);
    let payers = payers.release(SENDING).sent();
    let killed = testbed.note(format!("kill -9 nodes {victims:?}: shards {lost:?} are lost"));
    testbed.cluster.stop(&victims, Signal::KILL)?;
    testbed.cluster.network.heal();
    let ops = payers.finish();
    let caught = ops.iter().filter(|op| op.tries[0].ended > killed).count();
    ensure!(caught > 0, "the kill caught no transaction, so nothing was shown");
    sleep((killed + SETTLE_WITHIN).saturating_sub(testbed.now()));

    let accounts = ops.iter().flat_map(|op| accounts_that_must_be_free(op, &victims, &lost));
    let accounts: Vec<_> = accounts.collect();
    // A reader and a writer meet an intent in different ways, and the first may clear it away.
    let probes = accounts.iter().map(|account| {
        let probe = if testbed.rng.bool() { look } else { payment };
        probe(account / LANES, &[account % LANES])
    });
    let probes = probes.collect();
    let probes = ClientPool::gather(&testbed.recorder, &testbed.cluster.up(), probes)?;
    for probe in probes.release(PROBING).finish() {
        let served = matches!(probe.tries[0].answer, Answer::Values(_));
        testbed.verdict.expect(Promise::MajorityServes, served, || {
            format!("a key that was in use is locked up: {probe:?}")
        });
    }
    testbed.note(format!(
        "the kill caught {caught} of {TRANSACTIONS} transactions; {} of their keys were tried",
        accounts.len()
    ));
    victims.into_iter().try_for_each(|node| testbed.cluster.start(node))
}

/// Those on healthy shards, unless it may be that nobody who is left knows how the transaction ended.
/// Any of its shards may be its anchor. Its ID is on its first account's shard, which knows any final answer.
fn accounts_that_must_be_free(op: &Op, victims: &[usize], lost: &[u32]) -> Vec<u32> {
    let (Action::Transfer(transfer), only) = (&op.action, &op.tries[0]) else { return Vec::new() };
    let is_lost = |account: &u32| lost.contains(&(account % LANES));
    let coordinator_knows = !victims.contains(&only.host) && !only.answer.leaves_doubt();
    let is_final = matches!(only.answer, Answer::Values(_) | Answer::Aborted(_));
    let id_shard_knows = is_final && !is_lost(&transfer.accounts[0]);
    let is_known = coordinator_knows || id_shard_knows || !transfer.accounts.iter().any(is_lost);
    transfer.accounts.iter().copied().filter(|account| is_known && !is_lost(account)).collect()
}
