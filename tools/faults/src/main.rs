//! The fault harness: real processes, real clients, and each promise checked by name.
//!
//! | modules | what they hold |
//! |---|---|
//! | `economy`, `actor`, `load`, `client_pool` | what clients send, to any list of hosts |
//! | `large` | a load on large hashes, sets and strings, compared with a model as it runs |
//! | `history`, `check` | what they saw, and whether the promises allow it |
//! | `harness`, `testbed`, `scenarios` | a cluster on this machine, and what is done to it |
//! | `jobs` | several scenarios at once |

mod actor;
mod check;
mod client_pool;
mod economy;
mod harness;
mod history;
mod jobs;
mod large;
mod load;
mod scenarios;
mod testbed;

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Parser, builder::PossibleValuesParser};

use crate::{
    actor::Recorder,
    check::Verdict,
    harness::{Cluster, Extra},
    history::{Answer, History, Try},
    load::{Load, Pace},
    scenarios::Scenario,
    testbed::Testbed,
};

const NODES: usize = 5;

/// Breaks Tallyport clusters under load, and checks what clients saw against each promise.
#[derive(Parser)]
enum Command {
    /// Plays scenarios, each on a new cluster of five nodes on this machine
    Run(Run),
    /// Loads a cluster that you break by your own means, then audits it and checks the history
    Record {
        /// Client addresses. Every shard must serve again within two minutes of the load's end
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        host: Vec<String>,
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        #[command(flatten)]
        pace: Pace,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Also write the history here
        #[arg(long)]
        history: Option<PathBuf>,
    },
    /// Checks a history that was written earlier
    Check { history: PathBuf },
}

#[derive(clap::Args)]
struct Run {
    /// [default: all]
    #[arg(value_parser = PossibleValuesParser::new(scenarios::ALL.iter().map(|it| it.name)))]
    scenarios: Vec<String>,
    /// [default: the `tallyport` beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    #[command(flatten)]
    pace: Pace,
    /// How many times `mixed`, `partitions`, `power-cuts`, `large-hashes` and `sorted-sets` go through their faults
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Chooses the faults and the requests. Real processes never repeat a run exactly
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Play scenarios side by side, if each can have five cores to itself
    #[arg(long)]
    side_by_side: bool,
    /// Do not fail merely because this machine lacks what some scenario needs
    #[arg(long)]
    skip_missing: bool,
}

fn main() -> ExitCode {
    // A run must not go on, and perhaps pass, without one of its threads.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    let Err(error) = execute(Command::parse()) else { return ExitCode::SUCCESS };
    eprintln!("{error:#}");
    ExitCode::FAILURE
}

fn execute(command: Command) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    match command {
        Command::Run(run) => run.all(),
        Command::Record { host, seconds, pace, seed, history: path } => {
            let recorder = Recorder::new(host);
            let load = Load::mixed(&recorder, pace, seed);
            std::thread::sleep(Duration::from_secs(seconds));
            drop(load);
            let history = load::audit(&recorder)?;
            path.map(|path| save(&history, &path)).transpose()?;
            judge(&history)
        }
        Command::Check { history } => judge(&serde_json::from_slice(&fs::read(history)?)?),
    }
}

impl Run {
    fn all(&self) -> Result<()> {
        let chosen = |it: &&Scenario| {
            self.scenarios.is_empty() || self.scenarios.iter().any(|name| name == it.name)
        };
        let shares = if self.side_by_side { jobs::shares_of_cores() } else { Vec::new() };
        let (mut failed, mut not_run, mut jobs) = (Vec::new(), Vec::new(), Vec::new());
        for scenario in scenarios::ALL.iter().filter(chosen) {
            if let Some(missing) = scenario.extra.missing() {
                println!("{}\n  NOT RUN: it needs {missing}", scenario.name);
                not_run.push(scenario.name);
                continue;
            }
            if shares.len() > 1 {
                jobs.push(scenario);
                continue;
            }
            println!("{}", scenario.name);
            let dir = tempfile::TempDir::with_prefix("tallyport-faults.")?;
            if let Err(error) = self.one(scenario, dir.path()) {
                println!(
                    "  FAILED: {error:#}\n  the nodes' logs and data are in {}",
                    dir.keep().display()
                );
                failed.push(scenario.name);
            }
        }
        // Those that mount volumes take turns, since a container may have only eight loop devices.
        let (mounting, others): (Vec<&Scenario>, _) =
            jobs.into_iter().partition(|it| it.extra == Extra::Volumes);
        let mut batches = vec![mounting.iter().map(|it| it.name).collect()];
        batches.extend(others.iter().map(|it| vec![it.name]));
        failed.extend(jobs::play(batches, &shares, &self.command_for_one()?));

        ensure!(failed.is_empty(), "these scenarios failed: {failed:?}");
        if !not_run.is_empty() {
            let news = format!("NOT RUN: {}, though none of the others failed", not_run.join(", "));
            ensure!(self.skip_missing, news);
            println!("{news}");
        }
        Ok(())
    }

    /// The command that plays a scenario with these settings, once its name is added.
    fn command_for_one(&self) -> Result<Vec<String>> {
        let Run { pace: Pace { clients, rate }, rounds, seed, .. } = self;
        let settings =
            format!("run --clients {clients} --rate {rate} --rounds {rounds} --seed {seed}");
        let mut words = vec![std::env::current_exe()?.display().to_string()];
        words.extend(settings.split(' ').map(String::from));
        words.extend(self.binary.iter().map(|it| format!("--binary={}", it.display())));
        words.extend(self.skip_missing.then(|| "--skip-missing".into()));
        Ok(words)
    }

    fn one(&self, scenario: &Scenario, dir: &Path) -> Result<()> {
        let binary =
            self.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("tallyport"));
        let cluster = Cluster::form(&binary, dir, NODES, scenario.extra)?;
        let mut testbed = Testbed::new(cluster, self.pace, self.rounds, self.seed);
        let history = testbed
            .await_health()
            .and_then(|()| (scenario.execute)(&mut testbed))
            .and_then(|()| testbed.conclude());
        testbed.expect_no_accidents();
        if let Ok(history) = &history {
            summarise(history);
            if !testbed.verdict.broken().is_empty()
                && let Err(error) = save(history, &dir.join("history.json"))
            {
                println!("  {error:#}");
            }
        }
        pronounce(&testbed.verdict).and(history.map(drop))
    }
}

fn judge(history: &History) -> Result<()> {
    let mut verdict = Verdict::default();
    check::check(history, &mut verdict);
    summarise(history);
    pronounce(&verdict)
}

fn pronounce(verdict: &Verdict) -> Result<()> {
    print!("{verdict}");
    ensure!(verdict.broken().is_empty(), "broken: {:?}", verdict.broken());
    Ok(())
}

fn summarise(history: &History) {
    let (writes, reads): (Vec<_>, Vec<_>) = history.ops.iter().partition(|op| op.action.writes());
    let doubted = writes.iter().filter(|op| op.tries[0].answer.leaves_doubt());
    let refusals = history
        .ops
        .iter()
        .flat_map(|op| &op.tries)
        .filter(|it| matches!(it.answer, Answer::Refused(_)));
    println!(
        "  {} writes, of which {} took effect; {} were in doubt, of which {} took effect; {} reads; {} refusals",
        writes.len(),
        writes.iter().filter(|op| op.took_effect()).count(),
        doubted.clone().count(),
        doubted.filter(|op| op.took_effect()).count(),
        reads.len(),
        refusals.count(),
    );
    let was_away = |it: &&Try| {
        let mut absences = history.absences.iter().flatten();
        absences.any(|away| away.host == it.host && away.from <= it.ended && it.sent <= away.until)
    };
    let tries = history.ops.iter().flat_map(|op| &op.tries).filter(|it| !was_away(it));
    let longest = tries.map(|it| it.ended - it.sent).max().unwrap_or_default();
    println!("  the longest wait for a running node was {longest:.2?}");
}

fn save(history: &History, path: &Path) -> Result<()> {
    fs::write(path, serde_json::to_vec(history)?)
        .with_context(|| format!("writing {}", path.display()))
}
