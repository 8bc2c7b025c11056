//! Seeds for every build: a few unoptimised, and thousands in release. `simulate run` does more.
//!
//! A seed's run changes with the code, so seeds that once failed are not kept. `scripts/mutants` plants
//! their bugs again instead.

use tallyport_simulator::{ORDINARY_SEEDS, Report, STUCK_AFTER, relief_seeds, run_seeds, simulate};

fn assert_passed(seed: u64, report: Report) {
    if let Err(violation) = report.verdict {
        panic!("seed {seed} broke {violation}\nSee it with `simulate replay {seed}`.");
    }
}

/// Paths that only several features together, or a shrunken threshold, lead to. If no seed reaches
/// one any more, then the seeds pass for want of trying.
const MUST_BE_REACHED: [&str; 26] = [
    "feature: no fault",
    "a key that was in use is tried after a fault",
    "a request serves several statements",
    "a batch of writes is split",
    "merged reads are retried singly",
    "a pipelined command waits for another on its key",
    "a command's fields are sorted",
    "an attempt joins a delegation",
    "a request waits for room to log an expiry",
    "a coordinator tells a participant how an attempt ended",
    "a step leaves a note so as not to merge",
    "a part of a long tail is merged by a commit of its own",
    "an entry is logged in the compact form",
    "a read needs room for its reply",
    "a failure is checked for being out of date",
    "links: a frame is relayed",
    "links: a frame goes round a link that is in doubt",
    "links: a node in a minority dials an outsider",
    "connections: a connection moves",
    "connections: a move is given up",
    "split: the planner begins one by itself",
    "split: a delegated string's intent is carried",
    "split: a delegated counter's intent is carried",
    "split: an intent that shares a collection is carried",
    "split: a loan is carried",
    "backup: a child's change comes before its parent's",
];
const RELIEF_MUST_REACH: [&str; 2] = [
    "placement: a leader leaves a worker that queues",
    "placement: the map names other weak nodes",
];

fn assert_all_pass(seeds: Vec<u64>, must_be_reached: &[&str]) {
    let (mut unreached, mut passed) = (must_be_reached.to_vec(), 0);
    let to_run = seeds.clone();
    run_seeds(
        0..seeds.len() as u64,
        std::thread::available_parallelism().map_or(1, usize::from),
        STUCK_AFTER,
        move |nth| simulate(to_run[nth as usize], None),
        |nth, report| {
            unreached.retain(|path| !report.probes.contains_key(path));
            assert_passed(seeds[nth as usize], report);
            passed += 1;
        },
    );
    assert_eq!(passed, seeds.len());
    assert!(unreached.is_empty() || cfg!(debug_assertions), "no seed reached {unreached:?}");
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let count = if cfg!(debug_assertions) { 16 } else { ORDINARY_SEEDS };
    assert_all_pass((0..count).collect(), &MUST_BE_REACHED);
}

#[test]
fn the_first_relief_seeds_keep_every_promise() {
    let seeds = Vec::from_iter(relief_seeds().take(if cfg!(debug_assertions) { 1 } else { 48 }));
    assert!(seeds[0] >= ORDINARY_SEEDS, "seed {} has lost its single faults", seeds[0]);
    assert_all_pass(seeds, &RELIEF_MUST_REACH);
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 100..104 {
        assert_eq!(simulate(seed, None), simulate(seed, None), "seed {seed}");
    }
    assert_ne!(simulate(100, None).digest, simulate(101, None).digest);
}
