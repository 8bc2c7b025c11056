//! Runs a range of seeds, or replays one in words.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Display},
    fs,
    io::{self, Write},
    ops::Range,
    panic,
    path::{Path, PathBuf},
    process::{self, ExitCode},
    thread,
    time::{Duration, SystemTime},
};

use clap::Parser;
use tallyport_simulator::{
    FleetLoad, Narrator, Report, STUCK_AFTER, Scenario, USUAL_SLOWDOWN, Violation, count_messages,
    count_round_trips, run_seeds, simulate, simulate_disaster, simulate_overload,
};

/// Runs whole Tallyport clusters under faults, each from one seed, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and prints the failures and the rare paths that were reached.
    Run {
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many to run at once [default: one for each core].
        #[arg(long)]
        jobs: Option<usize>,
        #[command(flatten)]
        kind: Kind,
    },
    /// Runs new seeds until it is stopped, and appends each failure to a file.
    Soak {
        /// The first seed [default: made from the time, so that no two soaks overlap].
        #[arg(long)]
        from: Option<u64>,
        /// How many to run at once [default: one for each core].
        #[arg(long)]
        jobs: Option<usize>,
        #[arg(long, default_value = "failed-seeds.txt")]
        failures: PathBuf,
        #[command(flatten)]
        kind: Kind,
    },
    /// Prints all that happens in one seed. Lines with `==` outline the run.
    Replay {
        seed: u64,
        /// Print only the outline, which is much quicker.
        #[arg(long)]
        outline: bool,
        #[command(flatten)]
        kind: Kind,
    },
    /// Prints how many round trips each kind of request takes on nine nodes.
    RoundTrips,
    /// Runs the `peak` workload on a healthy fleet, and prints its messages and packets by kind.
    Messages(FleetLoad),
}

#[derive(clap::Args, Clone, Copy)]
struct Kind {
    /// In place of random faults, offer too much and check goodput and recovery.
    #[arg(long)]
    overload: bool,
    /// In place of random faults, lose a majority for good under load, and recover.
    #[arg(long, conflicts_with = "overload")]
    disaster: bool,
    /// How many times slower than real ones the cores of an overload run are.
    #[arg(long, default_value_t = USUAL_SLOWDOWN, requires = "overload")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    slowdown: u32,
    /// Make the overload run an item drop of 50,000 purchases a second on this many nodes.
    #[arg(long, value_name = "NODES", requires = "overload", conflicts_with = "slowdown")]
    fleet: Option<usize>,
    /// Offer multiples of this many requests a second, and not of the measured capacity, to compare builds.
    #[arg(long, value_name = "RATE", requires = "overload", conflicts_with = "fleet")]
    fixed_load: Option<f64>,
}

impl Kind {
    /// What `replay` needs in order to run a seed of this kind.
    fn flags(self) -> String {
        match self {
            Kind { disaster: true, .. } => " --disaster".into(),
            Kind { fleet: Some(nodes), .. } => format!(" --overload --fleet {nodes}"),
            Kind { fixed_load: Some(rate), slowdown, .. } => {
                format!(" --overload --slowdown {slowdown} --fixed-load {rate}")
            }
            Kind { overload: true, slowdown, .. } => format!(" --overload --slowdown {slowdown}"),
            _ => String::new(),
        }
    }

    fn simulate(self, seed: u64, narrator: Option<Narrator>) -> Report {
        SEED.set(seed);
        if self.disaster {
            return simulate_disaster(seed, narrator);
        }
        if !self.overload {
            return simulate(seed, narrator);
        }
        let of_seed =
            || Scenario { fixed_load: self.fixed_load, ..Scenario::of_seed(seed, self.slowdown) };
        let scenario = self.fleet.map_or_else(of_seed, Scenario::fleet);
        let (report, figures) = simulate_overload(scenario, seed, narrator);
        println!("seed {seed}, {scenario}: {figures}");
        report
    }
}

/// A sixth of a run went on small allocations with the system allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: u64,
    simulated: Duration,
    answers: BTreeMap<&'static str, u64>,
    /// In how many seeds each probe was reached.
    probes: BTreeMap<&'static str, u64>,
}

impl Totals {
    fn add(&mut self, seed: u64, report: Report) {
        if let Err(violation) = report.verdict {
            println!("seed {seed} FAILED at {:.3?}: {violation}", report.simulated);
            self.failed += 1;
        }
        self.seeds += 1;
        self.simulated += report.simulated;
        for (kind, count) in report.answers {
            *self.answers.entry(kind).or_default() += count;
        }
        report.probes.into_keys().for_each(|probe| *self.probes.entry(probe).or_default() += 1);
    }
}

fn main() -> ExitCode {
    // A build that aborts on panic never gets to its report, so name the seed at once.
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        eprint!("seed {}:", SEED.get());
        usual(panic);
    }));
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let passed = match Command::parse() {
        Command::Run { seeds, from, jobs, kind } => {
            run(from..from + seeds, jobs.unwrap_or(cores), kind)
        }
        Command::Soak { from, jobs, failures, kind } => {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            soak(from.unwrap_or(now.as_secs() * 1_000_000), jobs.unwrap_or(cores), &failures, kind)
        }
        Command::Replay { seed, outline, kind } => {
            replay(seed, kind, if outline { narrate_outline } else { narrate })
        }
        Command::RoundTrips => print(count_round_trips()),
        Command::Messages(load) => print(count_messages(load)),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print(measurement: Result<impl Display, Violation>) -> bool {
    match &measurement {
        Ok(figures) => println!("{figures}"),
        Err(violation) => println!("FAILED: {violation}"),
    }
    measurement.is_ok()
}

fn run(seeds: Range<u64>, jobs: usize, kind: Kind) -> bool {
    let (mut totals, simulate) = (Totals::default(), move |seed| kind.simulate(seed, None));
    run_seeds(seeds, jobs, STUCK_AFTER, simulate, |seed, report| totals.add(seed, report));

    let Totals { seeds, failed, simulated, answers, probes } = totals;
    println!("seeds that reached each rare path:");
    let mut marked: BTreeSet<_> = probes.keys().map(|probe| probe.to_string()).collect();
    // Away from the sources, paths that no seed reached cannot be listed.
    for folder in ["../../core", "src"] {
        let _ = find_probes(&Path::new(env!("CARGO_MANIFEST_DIR")).join(folder), &mut marked);
    }
    for probe in marked {
        println!("{:>9}  {probe}", probes.get(probe.as_str()).unwrap_or(&0));
    }
    println!("answers: {answers:?}");
    println!("{failed} of {seeds} seeds failed, in {} s of simulated time", simulated.as_secs());
    failed == 0
}

/// It returns only if the file cannot be written, or every thread is stuck in a seed.
fn soak(from: u64, jobs: usize, failures: &Path, kind: Kind) -> bool {
    let mut file = match fs::OpenOptions::new().create(true).append(true).open(failures) {
        Ok(file) => file,
        Err(error) => {
            eprintln!("cannot open {}: {error}", failures.display());
            return false;
        }
    };
    println!("running seeds from {from}; failures go to {}", failures.display());
    let mut totals = Totals::default();
    run_seeds(
        from..u64::MAX,
        jobs,
        STUCK_AFTER,
        move |seed| kind.simulate(seed, None),
        |seed, report| {
            if let Err(violation) = &report.verdict
                && let Err(error) = writeln!(file, "replay {seed}{}  # {violation}", kind.flags())
            {
                eprintln!("cannot write to {}: {error}", failures.display());
            }
            totals.add(seed, report);
            if totals.seeds % 1000 == 0 {
                println!("{} of {} seeds failed", totals.failed, totals.seeds);
            }
        },
    );
    false
}

fn narrate(line: fmt::Arguments) {
    if writeln!(io::stdout(), "{line}").is_err() {
        process::exit(1);
    }
}

/// Formats only as much of a line as shows whether `==` follows its time.
fn narrate_outline(line: fmt::Arguments) {
    let mut start = [0; 20];
    let _ = write!(&mut start[..], "{line}");
    if start.windows(2).any(|it| it == b"==") {
        narrate(line);
    }
}

fn replay(seed: u64, kind: Kind, narrator: Narrator) -> bool {
    let report = kind.simulate(seed, Some(narrator));
    match &report.verdict {
        Ok(()) => println!("== seed {seed} passed with digest {:016x}", report.digest),
        Err(violation) => println!("== seed {seed} FAILED: {violation}"),
    }
    report.verdict.is_ok()
}

fn find_probes(path: &Path, found: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| find_probes(&entry?.path(), found));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path)?;
        let names =
            source.split("coverage::reached(\"").skip(1).filter_map(|rest| rest.split_once('"'));
        found.extend(names.map(|(name, _)| name.to_string()));
    }
    Ok(())
}
