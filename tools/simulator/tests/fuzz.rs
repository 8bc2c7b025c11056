//! A short, seeded run of the fuzzer. `SEEDS=100000 cargo test --release --test fuzz` is longer.

use std::{alloc::System, panic};

/// An allocation beyond this aborts the test.
#[global_allocator]
static MEMORY: cap::Cap<System> = cap::Cap::new(System, 256 << 20);

fn fuzz(who_misbehaves: u8) {
    let seeds = std::env::var("SEEDS").map_or(500, |seeds| seeds.parse().expect("a number"));
    let survives = |&seed: &u64| {
        let mut input = vec![who_misbehaves; 2000];
        fastrand::Rng::with_seed(seed).fill(&mut input[1..]);
        panic::catch_unwind(|| tallyport_simulator::fuzz(&input)).is_ok()
    };
    let failed: Vec<u64> = (0..seeds).filter(|seed| !survives(seed)).collect();
    assert_eq!(failed, [], "these seeds panic");
}

#[test]
fn no_client_causes_a_panic() {
    fuzz(0);
}

#[test]
fn no_forged_message_of_the_commit_protocol_causes_a_panic() {
    fuzz(1);
}

#[test]
fn no_other_forged_message_causes_a_panic() {
    fuzz(2);
}

#[test]
fn no_garbled_row_or_record_causes_a_panic() {
    fuzz(3);
}
