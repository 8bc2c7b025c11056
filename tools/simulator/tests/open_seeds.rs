//! Expected failures: seeds that break a promise, for the reasons in journal/bug-open-seeds.md.
//!
//! Almost any change to the core alters a seed's course. So if one passes, it may only have missed its bug.

use tallyport_simulator::{simulate, simulate_disaster};

#[test]
fn the_open_ordinary_seeds_still_fail() {
    for (seed, promise) in
        [(680002113, "NoNeedlessUnknown"), (700002808, "Recovers"), (700007972, "MajorityServes")]
    {
        let violation = simulate(seed, None).verdict.expect_err("it is open").to_string();
        assert!(violation.contains(promise), "seed {seed} now breaks {violation}");
    }
}

#[test]
fn the_open_disasters_still_fail() {
    for seed in [710003321, 710005476] {
        let violation = simulate_disaster(seed, None).verdict.expect_err("it is open").to_string();
        assert!(violation.contains("TrueReasons"), "seed {seed} now breaks {violation}");
    }
}
