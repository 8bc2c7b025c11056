//! `tallyport workload`: loads a game economy, drives it, and checks that every answer was right.
//!
//! - `economy` has the five workloads: what each stores, what it asks, and what must stay true.
//! - `wire` carries requests to the cluster until their answers are final, for very little CPU.
//! - `generator` is one thread of a run, and `measure` turns what it saw into a report.
//! - `record` remembers every acknowledged ID, so that `check` can ask about each one.

mod args;
mod check;
mod checkpoint;
mod dataset;
mod economy;
mod findings;
mod generator;
mod load;
mod measure;
mod record;
mod rendezvous;
mod runner;
mod tag;
mod wire;

use std::{fmt::Display, io::Write};

use anyhow::{Context, Result};

pub use args::Args;
use args::{Name, Options, Verb};
use dataset::Dataset;
use economy::{Economy, drop::ItemDrop, market::Market, mix::Mix, peak::Peak, swap::Swap};
use wire::Cluster;

/// Does what the command line asks. A wrong answer from the cluster is an error; a slow one is not.
pub fn run(args: Args) -> Result<()> {
    let (action, mut options) = match args.verb {
        Verb::Load(options) => (Action::Load, options),
        Verb::Run(options) => (Action::Run, options),
        Verb::Check(options) => (Action::Check, options),
        Verb::Coins(options) => (Action::Coins, options),
        Verb::Merge { results, json, timeline } => {
            let run = measure::merge(&results)?;
            if let Some(seconds) = timeline {
                run.publish_timeline(seconds.get());
            }
            return run.publish(json);
        }
    };
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    options.seed.get_or_insert_with(rand::random);
    match options.workload {
        Name::Peak => action.perform::<Peak>(&options),
        Name::Drop => action.perform::<ItemDrop>(&options),
        Name::Swap => action.perform::<Swap>(&options),
        Name::Mix => action.perform::<Mix>(&options),
        Name::Market => action.perform::<Market>(&options),
    }
}

enum Action {
    Load,
    Run,
    Check,
    Coins,
}

impl Action {
    fn perform<E: Economy>(self, options: &Options) -> Result<()> {
        let cluster = Cluster::new(options)?;
        cluster.warn_if_unreachable();
        let loaded = || Dataset::find(&cluster, options);
        match self {
            Action::Load => load::load::<E>(&cluster, options),
            Action::Run => runner::run::<E>(&cluster, loaded()?, options)?.publish(options.json),
            Action::Check => check::check::<E>(&cluster, loaded()?, options),
            Action::Coins => check::count_coins::<E>(&cluster, loaded()?, options),
        }
    }
}

/// Prints a line. If nobody is reading, the work goes on and the exit status still gives the verdict.
fn say(line: impl Display) {
    _ = writeln!(std::io::stdout(), "{line}");
}
