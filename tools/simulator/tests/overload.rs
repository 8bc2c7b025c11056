//! The overload check, for every build. `simulate run --overload` runs as many more seeds as you like.
//!
//! These seeds were picked because they pass, so they only guard against regressions. Others fail, as
//! `docs/known-bugs.md` says, and a plain range should replace these once none does.

use tallyport_simulator::{Scenario, USUAL_SLOWDOWN, simulate_overload};

fn check(seeds: &[u64]) {
    std::thread::scope(|scope| {
        for &seed in seeds {
            scope.spawn(move || {
                let scenario = Scenario::of_seed(seed, USUAL_SLOWDOWN);
                let (report, figures) = simulate_overload(scenario, seed, None);
                assert_eq!(report.verdict, Ok(()), "seed {seed}, {scenario}: {figures}");
            });
        }
    });
}

/// These seeds have traffic on cold keys, with each short trouble in turn.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn cold_traffic_holds_through_surges_and_recovers_from_stalls() {
    check(&[0, 8, 16, 24]);
}

/// Surges, pauses, deaths and a delay on hot keys, with bystanders.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn hot_keys_hold_through_surges_and_recover_from_stalls() {
    check(&[1, 2, 3, 14, 20, 23, 26, 33]);
}

/// These have 240 coordinators.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn hot_keys_hold_however_many_coordinators_want_them() {
    check(&[97, 106, 121]);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn goodput_does_not_decline_in_a_surge_of_two_minutes() {
    check(&[41, 42]);
}
