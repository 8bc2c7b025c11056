//! What was loaded. It is described in the cluster itself, so that `run` and `check` need no reminder.

use std::{iter, time::Instant};

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tallyport_client::{Test, Transaction, redis::cmd};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    args::{Name, Options, Share},
    economy::{Economy, Tag},
    say,
    wire::{Cluster, Command, Ending, Kind},
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dataset {
    pub workload: Name,
    /// Tells this load's records from those of any other, even one with the same seed.
    pub identity: u64,
    pub seed: u64,
    pub players: u32,
    pub filler: u32,
    pub items: u32,
    pub stock: u32,
}

impl Dataset {
    pub fn find(cluster: &Cluster, options: &Options) -> Result<Dataset> {
        let name = options.workload;
        let stored: Option<String> =
            cluster.client().insist(cmd("GET").arg(key(name, "dataset")))?;
        let stored = stored.with_context(|| {
            format!("{name} is not loaded; run `tallyport workload load {name}`")
        })?;
        let dataset: Dataset = serde_json::from_str(&stored)?;
        for (option, asked, loaded) in
            [("players", options.players, dataset.players), ("stock", options.stock, dataset.stock)]
        {
            ensure!(
                asked.is_none_or(|asked| asked == loaded),
                "{name} was loaded with --{option} {loaded}; use that, or load a fresh cluster"
            );
        }
        Ok(dataset)
    }

    /// Fills `bytes` with the incompressible contents of one thing, the same whenever it is asked.
    pub fn fill(&self, kind: &str, number: u64, bytes: &mut [u8]) {
        let seed = xxh3_64_with_seed(kind.as_bytes(), self.seed) ^ number;
        SmallRng::seed_from_u64(seed).fill_bytes(bytes);
    }

    /// The runs that have ever started on this dataset: each one's identity, and its share.
    pub fn runs(&self, cluster: &Cluster) -> Result<Vec<(u64, Share)>> {
        let runs: Vec<(u64, String)> =
            cluster.client().insist(cmd("HGETALL").arg(key(self.workload, "runs")))?;
        let parse =
            |(run, share): (u64, String)| Ok((run, share.parse().map_err(anyhow::Error::msg)?));
        runs.into_iter().map(parse).collect()
    }

    pub fn note_run(&self, cluster: &Cluster, run: u64, share: Share) -> Result<()> {
        let runs = key(self.workload, "runs");
        let note = Transaction::near(&runs).hset(&runs, &run.to_string(), share.to_string());
        ensure!(cluster.client().run(&note)?.is_committed(), "cannot write to {runs}");
        Ok(())
    }
}

fn key(workload: Name, what: &str) -> String {
    format!("workload:{{{workload}}}:{what}")
}

/// Creates each account in transactions with fixed IDs. So a load can be repeated or resumed,
/// and a stray copy of a request cannot land later and undo a trade.
pub fn load<E: Economy>(cluster: &Cluster, options: &Options) -> Result<()> {
    let began = Instant::now();
    let proposal = Dataset {
        workload: options.workload,
        identity: rand::random(),
        seed: options.seed.unwrap_or_else(rand::random),
        players: options.players.unwrap_or(E::PLAYERS),
        filler: options.filler,
        items: options.items,
        stock: options.stock.unwrap_or(1_000_000_000),
    };
    ensure!(proposal.players.checked_mul(proposal.items).is_some(), "that is too many items");
    // The first proposal wins, and every loader goes by that one.
    let description = key(options.workload, "dataset");
    let propose = Transaction::near(&description).require(&description, Test::Absent);
    cluster.client().run(&propose.set(&description, serde_json::to_string(&proposal)?))?;
    let dataset = Dataset::find(cluster, options)?;

    let Share { index, of } = options.share;
    let economy = E::new(dataset, options);
    let ask = |&(account, instalment): &(Tag, u32)| {
        let mut command = Command::new(&[b"TXN", &account.numbered_key("load", instalment)]);
        economy.endow(account, instalment, &mut command);
        command
    };
    let instalments = || {
        let accounts = economy.accounts().skip(index as usize).step_by(of as usize);
        accounts.flat_map(|account| iter::repeat(account).zip(0..economy.instalments(account)))
    };
    // This tells the progress bar its length.
    let instalments = instalments().take(instalments().count());
    cluster.sweep("loading", Kind::Write, instalments, ask, |(account, _), mut reply| {
        let ending = reply.ending().with_context(|| format!("cannot load {account}"))?;
        ensure!(matches!(ending, Ending::Committed { .. }), "cannot load {account}");
        Ok(())
    })?;

    let (Dataset { workload, players, seed, .. }, seconds) =
        (dataset, began.elapsed().as_secs_f64());
    if options.json {
        say(
            serde_json::json!({ "workload": workload, "players": players, "seed": seed, "seconds": seconds }),
        );
    } else {
        say(format_args!(
            "loaded {workload}: {players} players from seed {seed} in {seconds:.1} s"
        ));
    }
    Ok(())
}
