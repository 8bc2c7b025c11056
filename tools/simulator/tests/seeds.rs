//! Seeds for every build: a few unoptimised, and thousands in release. `simulate run` does more.
//!
//! A seed's run changes with the code, so seeds that once failed are not kept. `scripts/mutants` plants
//! their bugs again instead.

use tallyport_simulator::{Report, STUCK_AFTER, run_seeds, simulate};

fn assert_passed(seed: u64, report: Report) {
    if let Err(violation) = report.verdict {
        panic!("seed {seed} broke {violation}\nSee it with `simulate replay {seed}`.");
    }
}

/// Paths that only several features together, or a shrunken threshold, lead to. If no seed reaches
/// one any more, then the seeds pass for want of trying.
const MUST_BE_REACHED: [&str; 20] = [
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
    "a read needs room for its reply",
    "a failure is checked for being out of date",
    "links: a frame is relayed",
    "links: a frame goes round a link that is in doubt",
    "links: a node in a minority dials an outsider",
    "connections: a connection moves",
    "connections: a move is given up",
    "split: the planner begins one by itself",
    "placement: a leader leaves a worker that queues",
    "placement: the map names other weak nodes",
];

#[test]
fn the_first_seeds_keep_every_promise() {
    let (seeds, mut passed) = (if cfg!(debug_assertions) { 16 } else { 2000 }, 0);
    let mut unreached = MUST_BE_REACHED.to_vec();
    run_seeds(
        0..seeds,
        std::thread::available_parallelism().map_or(1, usize::from),
        STUCK_AFTER,
        |seed| simulate(seed, None),
        |seed, report| {
            unreached.retain(|path| !report.probes.contains_key(path));
            assert_passed(seed, report);
            passed += 1;
        },
    );
    assert_eq!(passed, seeds);
    assert!(unreached.is_empty() || cfg!(debug_assertions), "no seed reached {unreached:?}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 100..104 {
        assert_eq!(simulate(seed, None), simulate(seed, None), "seed {seed}");
    }
    assert_ne!(simulate(100, None).digest, simulate(101, None).digest);
}
