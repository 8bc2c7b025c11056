//! A run from start to finish: starts the generator's threads, and gathers what they saw each second.

use std::{
    sync::mpsc::{self, Receiver},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{
    args::Options,
    dataset::Dataset,
    economy::{Economy, Lane},
    generator::{Generator, Schedule},
    measure::{Budget, Run, Second, Usage},
    record::{self, Recorder},
    say,
    wire::{Cluster, Kind, Leaders, Pool, progress_bar},
};

/// What one thread is given by default: well under what it can do.
const REQUESTS_PER_THREAD: usize = 40_000;
const WORKERS_PER_THREAD: usize = 32;
const TIME_TO_CONNECT: Duration = Duration::from_millis(500);

pub fn run<E: Economy>(cluster: &Cluster, dataset: Dataset, options: &Options) -> Result<Run> {
    ensure!(options.duration > 0, "give a --duration of at least one second");
    let economy = E::new(dataset, options);
    let disturbed =
        dataset.runs(cluster)?.iter().any(|(_, share)| !share.is_apart_from(options.share));
    economy.survey(cluster, options.share, disturbed)?;
    let identity = rand::random();
    dataset.note_run(cluster, identity, options.share)?;
    let leaders = options.to_leaders.then(|| Leaders::follow(cluster)).transpose()?;

    let reads_per_transaction = if options.trades_only { 0 } else { E::PACE.reads_per_transaction };
    let requests = options.rate as usize * (1 + reads_per_transaction as usize);
    let threads = cluster.threads(match E::PACE.closed_loop {
        true => cluster.write_connections.div_ceil(WORKERS_PER_THREAD),
        false => requests.div_ceil(REQUESTS_PER_THREAD),
    });
    let kinds: &[Kind] = match reads_per_transaction {
        0 => &[Kind::Write],
        _ => &[Kind::Write, Kind::Read],
    };
    let seed = options.seed.unwrap_or_else(rand::random);
    let mut seeds = SmallRng::seed_from_u64(seed ^ u64::from(options.share.index).reverse_bits());
    let (started_at, start) = starting_time(options)?;
    let mut run = Run {
        workload: dataset.workload,
        setups: vec![format!("seed {seed}, {}", describe(cluster, options, kinds, threads))],
        started_at: started_at + u64::from(options.warmup),
        offered_per_second: (!E::PACE.closed_loop).then_some(options.rate),
        workers: E::PACE.closed_loop.then_some(cluster.write_connections),
        budget: Budget { transaction_p99_ms: options.budget, read_p99_ms: options.read_budget },
        seconds: Vec::new(),
        stragglers: Second::default(),
        servers: None,
        generators: None,
    };

    std::thread::scope(|scope| {
        let (mut tallies, mut handles) = (Vec::new(), Vec::new());
        for thread in 0..threads {
            let schedule = Schedule {
                start,
                seconds: options.warmup + options.duration,
                give_up_after: Duration::from_secs(options.give_up.into()),
                reads_per_transaction,
                rate: f64::from(options.rate) / threads as f64,
                workers: (thread..cluster.write_connections).step_by(threads).count(),
            };
            let directory = record::directory(&dataset, options);
            let recorder = Recorder::create(&directory, identity, options.plain_ids)?;
            let lane = Lane { rng: SmallRng::from_rng(&mut seeds), recorder };
            let (economy, leaders, (sender, receiver)) =
                (&economy, leaders.as_deref(), mpsc::channel());
            tallies.push(receiver);
            handles.push(scope.spawn(move || {
                let pool = Pool::new(cluster, kinds, threads)?;
                Generator::new(economy, leaders, lane, schedule).run(pool, sender)
            }));
        }
        std::thread::sleep(start - Instant::now());
        let gathered = gather(&mut run, tallies, options);
        for handle in handles {
            run.stragglers.absorb(&handle.join().expect("no generator panics")?);
        }
        gathered
    })?;
    Ok(run)
}

fn gather(run: &mut Run, tallies: Vec<Receiver<Second>>, options: &Options) -> Result<()> {
    let bar = progress_bar("running", (options.warmup + options.duration).into());
    let next_second = |label: String| -> Result<Second> {
        let mut second = Second::default();
        for tally in &tallies {
            second.absorb(&tally.recv().context("a generator thread stopped early")?);
        }
        bar.inc(1);
        bar.suspend(|| match options.json {
            true => eprintln!("{label:>6} {second}"),
            false => say(format_args!("{label:>6} {second}")),
        });
        Ok(second)
    };
    for _ in 0..options.warmup {
        run.stragglers.absorb_wrong_answers(&next_second("warmup".into())?);
    }
    let usage = || (Usage::of(&options.server_pids), Usage::of(&[std::process::id()]));
    let before = usage();
    for nth in 1..=options.duration {
        run.seconds.push(next_second(format!("{nth} s"))?);
    }
    let after = usage();
    run.servers = after.0.zip(before.0).map(|(after, before)| after.since(before));
    run.generators = after.1.zip(before.1).map(|(after, before)| after.since(before));
    bar.finish_and_clear();
    Ok(())
}

/// Runs start on a whole second of the wall clock, so that several generators' seconds line up.
fn starting_time(options: &Options) -> Result<(u64, Instant)> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let start = options.start_at.unwrap_or((now + TIME_TO_CONNECT).as_secs() + 1);
    let wait = Duration::from_secs(start).checked_sub(now);
    Ok((start, Instant::now() + wait.context("--start-at has passed; give a later time")?))
}

fn describe(cluster: &Cluster, options: &Options, kinds: &[Kind], threads: usize) -> String {
    let count = |kind| cluster.connections_per_host(kind, threads) * cluster.hosts() * threads;
    let mut parts = vec![
        format!("{threads} threads"),
        format!("{} connections for one transaction at a time", count(Kind::Write)),
    ];
    if let Some(gather) = cluster.gather {
        parts[1] = format!("{} ASYNC connections written every {gather:?}", count(Kind::Write));
    } else if kinds.contains(&Kind::Read) {
        parts.push(format!("{} for up to {} pipelined reads", count(Kind::Read), cluster.pipeline));
    }
    let target = if options.to_leaders { "the leader among" } else { "any of" };
    parts.push(format!("to {target} {} nodes", cluster.hosts()));
    parts.push(if options.plain_ids { "plain IDs" } else { "tagged IDs" }.into());
    let variants = [
        (options.even, "even"),
        (options.numbered, "numbered"),
        (options.fee, "fee"),
        (options.bundle.is_some(), &format!("bundle {}", options.bundle.unwrap_or(1))),
    ];
    parts.extend(variants.iter().filter(|(chosen, _)| *chosen).map(|(_, name)| name.to_string()));
    parts.join(", ")
}
