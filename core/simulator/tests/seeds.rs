//! A few seeds for every build. `simulate run` is for the thousands.

use tallyport_simulator::simulate;

fn assert_passes(seed: u64) {
    if let Err(violation) = simulate(seed, None).verdict {
        panic!("seed {seed} broke {violation}\nSee it with `simulate replay {seed}`.");
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..12).for_each(assert_passes);
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 100..104 {
        assert_eq!(simulate(seed, None), simulate(seed, None), "seed {seed}");
    }
    assert_ne!(simulate(100, None).digest, simulate(101, None).digest);
}
