//! Holds a cluster at rest to everything that it acknowledged, and to the economy's laws.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use serde_json::json;
use tallyport_client::redis::cmd;

use crate::{
    args::{Options, Share},
    dataset::Dataset,
    economy::{Economy, Purse, sum_coins},
    findings::{Finding, Findings, Promises},
    record::{self, Entry, Record, Serials},
    rendezvous::Rendezvous,
    say,
    wire::{Cluster, Command, Ending, Kind, Reply, Word},
};

pub fn check<E: Economy>(cluster: &Cluster, dataset: Dataset, options: &Options) -> Result<()> {
    let economy = E::new(dataset, options);
    let mut findings = Findings::new(options.json);
    let mut promises = Promises::default();
    let mut ids = IdCounts::default();
    // IDs come first, since asking settles those in doubt: nothing can land while the rest is read.
    findings.add("IDs", ask_outcomes(cluster, &dataset, options, &mut promises, &mut ids));
    let listed = std::mem::take(&mut promises.listed);
    if let Some(mut rendezvous) = Rendezvous::new(cluster, options, "promises") {
        promises = Promises::merge(rendezvous.gather(&promises)?.unwrap_or_default());
    }
    if let Some(coins) = sum_all_coins(&economy, cluster, options).transpose() {
        findings.add("coins", coins.and_then(conserved));
    }
    // What is small enough for one generator falls to the first of those who share a check.
    if options.share.index == 0 {
        economy.audit(cluster, promises, &mut findings);
    }
    economy.audit_bulk(cluster, options, listed, &mut findings);

    let failure = findings.list.iter().find(|finding| !finding.ok);
    if options.json {
        let result = json!({
            "workload": dataset.workload,
            "ok": failure.is_none(),
            "acknowledged": ids.acknowledged,
            "confirmed": ids.confirmed,
            "findings": findings.list,
        });
        say(result);
    }
    match failure {
        Some(Finding { subject, detail, .. }) => bail!("the check failed on {subject}: {detail}"),
        None => Ok(()),
    }
}

/// Only share 0 gets the sums. With a rendezvous, every generator counts some of the purses.
fn sum_all_coins(
    economy: &impl Economy,
    cluster: &Cluster,
    options: &Options,
) -> Result<Option<(i64, i64)>> {
    let Some(mut rendezvous) = Rendezvous::new(cluster, options, "coins") else {
        let is_first = options.share.index == 0;
        return is_first.then(|| sum_coins(economy, cluster, Share::WHOLE)).transpose();
    };
    let parts = rendezvous.gather_results(sum_coins(economy, cluster, options.share))?;
    Ok(parts.map(|parts| parts.iter().fold((0, 0), |sum, part| (sum.0 + part.0, sum.1 + part.1))))
}

/// Counts every coin with a single `MGET`.
pub fn count_coins<E: Economy>(
    cluster: &Cluster,
    dataset: Dataset,
    options: &Options,
) -> Result<()> {
    const PLAYERS_MAX: u32 = 10_000;
    ensure!(dataset.players <= PLAYERS_MAX, "too many players for one read; use `workload check`");
    let purses: Vec<Purse> = E::new(dataset, options).purses().collect();
    let keys: Vec<&[u8]> = purses.iter().map(|purse| purse.key.as_slice()).collect();
    let values: Vec<i64> = cluster.client().insist(cmd("MGET").arg(keys))?;
    let found = purses.iter().zip(values).map(|(purse, value)| purse.coins_at(value)).sum();
    let loaded = purses.iter().map(|purse| purse.coins_at(purse.loaded)).sum();
    if options.json {
        say(json!({ "coins": found, "loaded": loaded }));
    }
    let verdict = conserved((found, loaded))?;
    if !options.json {
        say(verdict);
    }
    Ok(())
}

fn conserved((found, loaded): (i64, i64)) -> Result<String> {
    ensure!(
        found == loaded,
        "found {found} coins, but {loaded} were loaded ({:+})",
        found - loaded
    );
    Ok(format!("{} coins, exactly as loaded", HumanCount(found as u64)))
}

/// How many commits the records hold, and how many of them the cluster has confirmed.
#[derive(Clone, Copy, Default)]
struct IdCounts {
    acknowledged: u64,
    confirmed: u64,
}

/// What `OUTCOME` must say about a recorded ID.
enum Expected {
    Committed(Serials),
    Anything,
    Aborted,
}

fn ask_outcomes(
    cluster: &Cluster,
    dataset: &Dataset,
    options: &Options,
    promises: &mut Promises,
    ids: &mut IdCounts,
) -> Result<String> {
    let directory = record::directory(dataset, options);
    let runs = dataset.runs(cluster)?;
    let left_to_others = runs_of_other_shares(&runs, options);
    let own_records = || -> Result<Vec<Record>> {
        let records = Record::all_in(&directory)?.into_iter();
        Ok(records.filter(|record| !left_to_others.contains(&record.run())).collect())
    };
    let records = own_records()?;
    let recorded: BTreeSet<u64> = records.iter().map(Record::run).collect();
    let entries = own_records()?.into_iter().flatten().count();

    let (mut recorded_commits, confirmed) = (0, AtomicU64::new(0));
    let questions = record::interleave(records).take(entries).filter_map(|(series, entry)| {
        let (id, expected) = match entry {
            Entry::Committed(id, serials) => {
                recorded_commits += 1;
                promises.serials.extend_from_slice(&serials);
                rand::random_ratio(1, options.sample)
                    .then_some((id, Expected::Committed(serials)))?
            }
            Entry::InDoubt(id) => (id, Expected::Anything),
            Entry::Refused(id) => (id, Expected::Aborted),
            Entry::Listed { item } => {
                promises.listed.push(item);
                return None;
            }
            Entry::Sold { mark } => {
                promises.sales.push(mark);
                return None;
            }
            Entry::SoldOut { product } => {
                promises.sold_out.insert(product);
                return None;
            }
        };
        Some((series.spell(id), expected))
    });
    let ask = |(id, _): &(Word, Expected)| Command::new(&[b"OUTCOME", id]);
    let hear = |(id, expected): (Word, Expected), mut reply: Reply| match expected {
        Expected::Committed(promised) => {
            confirm(&promised, reply)
                .with_context(|| format!("{} was acknowledged", id.escape_ascii()))?;
            confirmed.fetch_add(1, Relaxed);
            Ok(())
        }
        Expected::Anything => reply.array().map(drop),
        Expected::Aborted => confirm_aborted(reply)
            .with_context(|| format!("{} was only ever refused", id.escape_ascii())),
    };
    let asked = cluster.sweep("asking for outcomes", Kind::Write, questions, ask, hear);
    *ids = IdCounts { acknowledged: recorded_commits, confirmed: confirmed.into_inner() };
    asked?;

    let IdCounts { acknowledged, confirmed } = *ids;
    let mut verdict = match confirmed == acknowledged {
        true => format!("all {acknowledged} acknowledged are committed"),
        false => format!(
            "a SAMPLE of {confirmed} of the {acknowledged} acknowledged are committed; the rest were not asked about"
        ),
    };
    let elsewhere = runs
        .iter()
        .filter(|(run, _)| !recorded.contains(run) && !left_to_others.contains(run))
        .count();
    if elsewhere > 0 {
        let directory = directory.display();
        verdict += &format!("; NOT CHECKED: {elsewhere} runs whose records are not in {directory}");
    }
    Ok(verdict)
}

/// Generators that meet at a rendezvous divide the runs among them, since they may share a directory.
fn runs_of_other_shares(runs: &[(u64, Share)], options: &Options) -> BTreeSet<u64> {
    let is_others = |share: &Share| options.rendezvous.is_some() && !options.share.has(share.index);
    runs.iter().filter(|(_, share)| is_others(share)).map(|&(run, _)| run).collect()
}

/// A refused request had no effect, so its ID must not have committed.
fn confirm_aborted(mut reply: Reply) -> Result<()> {
    reply.array()?;
    ensure!(reply.value()? == b"aborted", "it has committed");
    Ok(())
}

fn confirm(promised: &Serials, mut reply: Reply) -> Result<()> {
    let same_shape = reply.ending()? == Ending::Committed { values: promised.len() };
    ensure!(same_shape, "its outcome has changed");
    for &(_, serial) in promised {
        ensure!(reply.integer::<u32>()? == serial, "its serial number has changed");
    }
    Ok(())
}
