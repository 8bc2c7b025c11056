//! Creates each account in transactions with fixed IDs. So a load can be repeated or resumed,
//! and a stray copy of a request cannot land later and undo a trade.

use std::{iter, time::Instant};

use anyhow::{Context, Result, ensure};

use crate::{
    args::{Options, Share},
    dataset::Dataset,
    economy::Economy,
    say,
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind},
};

pub fn load<E: Economy>(cluster: &Cluster, options: &Options) -> Result<()> {
    let began = Instant::now();
    let proposal = Dataset {
        workload: options.workload,
        identity: rand::random(),
        seed: options.seed(),
        players: options.players.unwrap_or(E::PLAYERS),
        filler: options.filler,
        items: options.items,
        stock: options.stock.unwrap_or(1_000_000_000),
    };
    ensure!(proposal.players.checked_mul(proposal.items).is_some(), "that is too many items");
    proposal.propose(cluster)?;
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
    let loader = cluster.with_low_priority();
    loader.sweep("loading", Kind::Write, instalments, ask, |(account, _), mut reply| {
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
