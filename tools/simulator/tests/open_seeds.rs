//! Expected failures: seeds that break a promise, for the reasons in journal/bug-three-open-seeds.md.
//!
//! Almost any change to the core alters a seed's course. So if one passes, it may only have missed its bug.

use tallyport_simulator::simulate;

#[test]
fn the_open_seeds_still_fail() {
    for (seed, promise) in
        [(775001416, "Recovers"), (776003907, "SettledInTime"), (777002721, "MajorityServes")]
    {
        let violation = simulate(seed, None).verdict.expect_err("it is open").to_string();
        assert!(violation.contains(promise), "seed {seed} now breaks {violation}");
    }
}
