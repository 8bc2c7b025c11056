//! A majority is lost for good under load, and recovered. `simulate run --disaster` does more.

use std::collections::BTreeSet;

use tallyport_simulator::simulate_disaster;

#[test]
fn a_recovery_reports_every_half_applied_transaction_and_fences_the_lost_nodes() {
    let jobs = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = if cfg!(debug_assertions) { 48 } else { 400 };
    let run = |seed| {
        let report = simulate_disaster(seed, None);
        if let Err(violation) = report.verdict {
            panic!(
                "seed {seed} broke {violation}\nSee it with `simulate replay --disaster {seed}`."
            );
        }
        report.probes.into_keys()
    };
    let reached: BTreeSet<_> = std::thread::scope(|scope| {
        let share = |first| (first..seeds).step_by(jobs).flat_map(run);
        let threads: Vec<_> = (0..jobs as u64)
            .map(|first| scope.spawn(move || Vec::from_iter(share(first))))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no seed fails")).collect()
    });
    for path in [
        "disaster: a transaction is half applied",
        "disaster: a transaction is completed",
        "a lender takes a script's late writes",
        "placement: a recovery founds a new group for the map",
        "placement: the planner takes a recovery's plan",
        "placement: a node learns that it was declared lost",
    ] {
        assert!(reached.contains(path), "no seed got as far as \"{path}\"");
    }
}
