//! A run from start to finish: starts the generator's threads, and gathers what they saw each second.

use std::{
    sync::mpsc::{self, Receiver},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{
    args::{Options, Surge},
    checkpoint::Checkpoint,
    dataset::Dataset,
    economy::{Economy, Lane, Pace},
    generator::{Generator, RetryPolicy, Schedule},
    measure::{Budget, Run, Second, Usage, time_round_trips},
    record::{self, Recorder, Series},
    rendezvous::Rendezvous,
    say,
    wire::{Cluster, Exchange, Kind, Pool, progress_bar},
};

/// What one thread is given by default: well under what it can do.
const REQUESTS_PER_THREAD: usize = 40_000;
const WORKERS_PER_THREAD: usize = 32;
const BYSTANDER_CONNECTIONS: usize = 256;
const LATE_AFTER: Duration = Duration::from_millis(5);
const TIME_TO_CONNECT: Duration = Duration::from_millis(500);
/// The time from when the last generator is ready until all start. The others must hear of it first.
const RENDEZVOUS_SECONDS: u64 = 2;
/// Among more generators, the slowest takes longer to hear and to connect.
const GENERATORS_PER_SECOND_OF_LEAD: u32 = 100;

pub fn run<E: Economy>(cluster: &Cluster, dataset: Dataset, options: &Options) -> Result<Run> {
    ensure!(options.duration() > 0, "give a --duration of at least one second");
    let surge_end = options.surge.map_or(0, Surge::end);
    ensure!(surge_end <= options.duration(), "the surge must end within --duration");
    let economy = E::new(dataset, options);
    let mut checkpoint = Checkpoint::new(cluster, &dataset, options)?;
    if !checkpoint.read().is_some_and(|bytes| economy.resume(&bytes)) {
        economy.survey(cluster, options.share, checkpoint.follows_a_run())?;
    }

    let pace = pace(&economy, options)?;
    let highest_rate = options.rate.max(options.surge.map_or(0, |surge| surge.rate));
    let requests = highest_rate as usize * (1 + pace.reads_per_transaction as usize);
    let threads = cluster.threads(match pace.closed_loop {
        true => cluster.write_connections.div_ceil(WORKERS_PER_THREAD),
        false => requests.div_ceil(REQUESTS_PER_THREAD),
    });
    let seed = options.seed();
    let mut seeds = SmallRng::seed_from_u64(seed ^ u64::from(options.share.index).reverse_bits());
    let planned_start = planned_start(cluster, options)?;
    // This comes after all that can fail, because it makes the last run's checkpoint unusable.
    let identity = rand::random();
    dataset.note_run(cluster, identity, options.share)?;
    let start = Start::new(planned_start, options.warmup, SystemTime::UNIX_EPOCH.elapsed()?);
    let Start { at: start, warmup, measured_from, late_seconds } = start;
    let mut setup = format!("seed {seed}, {}", describe(cluster, options, kinds(pace), threads));
    setup.extend(economy.describe().map(|traffic| format!(", {traffic}")));
    setup.extend((late_seconds > 0).then(|| format!(", started {late_seconds} s late")));
    let mut run = Run {
        workload: dataset.workload,
        setups: vec![setup],
        started_at: measured_from,
        offered_per_second: (!pace.closed_loop).then_some(options.rate),
        surge: options.surge,
        workers: pace.closed_loop.then_some(cluster.write_connections),
        budget: Budget { transaction_p99_ms: options.budget, read_p99_ms: options.read_budget },
        seconds: Vec::new(),
        stragglers: Second::default(),
        bystanders: None,
        round_trips: None,
        servers: None,
        generators: None,
    };
    let schedule = Schedule {
        start,
        seconds: warmup + options.duration(),
        late_after: late_after(options),
        pace,
        retries: RetryPolicy::new(options),
        rate: options.rate,
        surge: options.surge.map(|surge| Surge { start: warmup + surge.start, ..surge }),
        threads,
        workers: 0,
    };
    let bystanders_cluster = cluster.with_connections(BYSTANDER_CONNECTIONS);
    let shares_connections = options.shared_connections && threads <= cluster.hosts();
    let mut exchanges = Exchange::among(if shares_connections { threads } else { 0 });
    let series = Series::draw(identity, options.plain_ids)?;

    std::thread::scope(|scope| {
        let mut spawn = |schedule: Schedule, thread| -> Result<_> {
            let bystander = thread == threads;
            let directory = record::directory(&dataset, options);
            let recorder = Recorder::create(&directory, series, thread, threads + 1)?;
            let lane = Lane { rng: SmallRng::from_rng(&mut seeds), recorder, bystander };
            let cluster = if bystander { &bystanders_cluster } else { cluster };
            let (economy, (sender, receiver)) = (&economy, mpsc::channel());
            let exchange = exchanges.next();
            let handle = scope.spawn(move || {
                let mut pool = Pool::new(cluster, kinds(schedule.pace), schedule.threads)?;
                exchange.into_iter().for_each(|exchange| pool.share_connections(exchange));
                Generator::new(economy, lane, schedule).run(pool, sender)
            });
            Ok((receiver, handle))
        };
        let main = (0..threads).map(|thread| {
            let workers = (thread..cluster.write_connections).step_by(threads).count();
            spawn(Schedule { workers, ..schedule }, thread)
        });
        let (tallies, handles): (Vec<_>, Vec<_>) = main.collect::<Result<_>>()?;
        let bystanders = bystanders_schedule(schedule).map(|schedule| spawn(schedule, threads));
        let bystanders = bystanders.transpose()?;
        let second = |nth: u32| start + Duration::from_secs(nth.into());
        let (from, until) = (second(warmup), second(schedule.seconds));
        let prober = (options.across_machines)
            .then(|| scope.spawn(move || time_round_trips(&cluster.addresses(), from, until)));

        std::thread::sleep(start - Instant::now());
        let gathered = gather(&mut run, tallies, warmup, options);
        run.round_trips = prober.map(|it| it.join().expect("no prober panics")).transpose()?;
        for handle in handles {
            run.stragglers.absorb(&handle.join().expect("no generator panics")?);
        }
        if let Some((tallies, handle)) = bystanders {
            let mut all = handle.join().expect("no generator panics")?;
            for (nth, second) in (0..).zip(tallies) {
                if nth < warmup { all.absorb_wrong_answers(&second) } else { all.absorb(&second) }
            }
            run.stragglers.absorb_wrong_answers(&all);
            run.bystanders = Some(all);
        }
        gathered
    })?;
    if let Some(bytes) = economy.checkpoint(options.share) {
        checkpoint.write(identity, &bytes);
    }
    Ok(run)
}

fn pace(economy: &impl Economy, options: &Options) -> Result<Pace> {
    let mut pace = economy.pace();
    pace.closed_loop |= options.closed_loop;
    if options.trades_only {
        pace.reads_per_transaction = 0;
    }
    ensure!(options.surge.is_none() || !pace.closed_loop, "a closed loop cannot have a --surge");
    Ok(pace)
}

/// A surge has thousands of replies in one turn of the generator, which makes its turns long. That
/// delay counts as latency, so it is harmless while it is small beside the budget.
fn late_after(options: &Options) -> Duration {
    let fifth_of_budget = Duration::try_from_secs_f64(options.budget / 5e3).unwrap_or_default();
    if options.surge.is_some() { LATE_AFTER.max(fifth_of_budget) } else { LATE_AFTER }
}

fn kinds(pace: Pace) -> &'static [Kind] {
    if pace.reads_per_transaction == 0 { &[Kind::Write] } else { &[Kind::Write, Kind::Read] }
}

/// Bystanders have a thread and connections of their own, so that only the cluster can delay them.
/// They keep one rate throughout, and make one read for each transaction.
fn bystanders_schedule(main: Schedule) -> Option<Schedule> {
    let pace = Pace { closed_loop: false, reads_per_transaction: 1, burst: 1, ..main.pace };
    let rate = pace.bystander_rate;
    (rate > 0).then_some(Schedule { pace, rate, surge: None, threads: 1, ..main })
}

fn gather(
    run: &mut Run,
    tallies: Vec<Receiver<Second>>,
    warmup: u32,
    options: &Options,
) -> Result<()> {
    let bar = progress_bar("running", (warmup + options.duration()).into());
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
    for _ in 0..warmup {
        run.stragglers.absorb_wrong_answers(&next_second("warmup".into())?);
    }
    let usage = || (Usage::of(&options.server_pids), Usage::of(&[std::process::id()]));
    let before = usage();
    for nth in 1..=options.duration() {
        run.seconds.push(next_second(format!("{nth} s"))?);
    }
    let after = usage();
    run.servers = after.0.zip(before.0).map(|(after, before)| after.since(before));
    run.generators = after.1.zip(before.1).map(|(after, before)| after.since(before));
    bar.finish_and_clear();
    Ok(())
}

/// The Unix time at which this generator and the others are to start, if they have agreed on one.
fn planned_start(cluster: &Cluster, options: &Options) -> Result<Option<u64>> {
    let Some(mut rendezvous) = Rendezvous::new(cluster, options, "run") else {
        return Ok(options.start_at);
    };
    let lead = RENDEZVOUS_SECONDS + u64::from(options.share.of / GENERATORS_PER_SECOND_OF_LEAD);
    rendezvous.agree(|| Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + lead)).map(Some)
}

/// Runs start on a whole second of the wall clock, so that several generators' seconds line up.
struct Start {
    at: Instant,
    /// What is left of the warm-up. A generator that is late gives that up first.
    warmup: u32,
    /// The Unix time of the first measured second, and how much later than planned that is.
    measured_from: u64,
    late_seconds: u64,
}

impl Start {
    fn new(planned: Option<u64>, warmup: u32, unix_now: Duration) -> Start {
        let earliest = (unix_now + TIME_TO_CONNECT).as_secs() + 1;
        let planned = planned.unwrap_or(earliest);
        let start = if planned > unix_now.as_secs() { planned } else { earliest };
        let planned_from = planned + u64::from(warmup);
        let measured_from = planned_from.max(start);
        Start {
            at: Instant::now() + (Duration::from_secs(start) - unix_now),
            warmup: (measured_from - start) as u32,
            measured_from,
            late_seconds: measured_from - planned_from,
        }
    }
}

fn describe(cluster: &Cluster, options: &Options, kinds: &[Kind], threads: usize) -> String {
    let owners = if options.shared_connections && threads <= cluster.hosts() { 1 } else { threads };
    let count = |kind| cluster.connections_per_host(kind, threads) * cluster.hosts() * owners;
    let mut parts = vec![
        format!("{threads} threads"),
        format!("{} connections for one transaction at a time", count(Kind::Write)),
    ];
    if let Some(gather) = cluster.gather {
        let style = if cluster.is_async { "ASYNC" } else { "multiplexed" };
        parts[1] = format!("{} {style} connections written every {gather:?}", count(Kind::Write));
    } else if kinds.contains(&Kind::Read) {
        parts.push(format!("{} for up to {} pipelined reads", count(Kind::Read), cluster.pipeline));
    }
    let target = match options.homes {
        Some(homes) => &format!("at most {homes} of"),
        None if options.routed => "the leader among",
        None => "any of",
    };
    parts.push(format!("to {target} {} nodes", cluster.hosts()));
    parts.push(if options.plain_ids { "plain IDs" } else { "tagged IDs" }.into());
    parts.extend(options.resend_after.map(|ms| format!("resending after {ms} ms of silence")));
    let variants = [
        (options.unordered, "unordered"),
        (options.separate_reads, "as many again for reads"),
        (options.even, "even"),
        (options.numbered, "numbered"),
        (options.fee, "fee"),
        (options.bundle.is_some(), &format!("bundle {}", options.bundle.unwrap_or(1))),
    ];
    parts.extend(variants.iter().filter(|(chosen, _)| *chosen).map(|(_, name)| name.to_string()));
    parts.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_generator_gives_up_its_warm_up_before_it_falls_out_of_step() {
        let start_at = |unix_now| {
            let start = Start::new(Some(100), 5, Duration::from_secs(unix_now));
            (start.warmup, start.measured_from, start.late_seconds)
        };
        assert_eq!(start_at(90), (5, 105, 0));
        assert_eq!(start_at(102), (2, 105, 0));
        assert_eq!(start_at(110), (0, 111, 6));
    }
}
