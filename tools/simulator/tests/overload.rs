//! The overload check, for every build. `simulate run --overload` runs as many more seeds as you like.
//!
//! Most of these seeds were picked because they pass, so they only guard against regressions. Others
//! fail, as `docs/known-bugs.md` says, and some of those are kept here as expected failures. A plain
//! range should replace both kinds once no seed fails.

use tallyport_simulator::{Figures, Promise, Scenario, USUAL_SLOWDOWN, simulate_overload};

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

/// The seed is expected to fall short of its goodput, and may pass. It must keep every other promise.
fn expect_shortfall(seed: u64) -> Figures {
    let scenario = Scenario::of_seed(seed, USUAL_SLOWDOWN);
    let (report, figures) = simulate_overload(scenario, seed, None);
    match report.verdict {
        Ok(()) => println!("seed {seed} was expected to fail, but passes: {figures}"),
        Err(it) if it.promise == Promise::Goodput => println!("seed {seed}, as expected: {it}"),
        Err(it) => panic!("seed {seed}, {scenario}: {it}: {figures}"),
    }
    figures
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

/// Its backlog once grew for ever. It is still expected to be a little short of prompt afterwards.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn mixed_transactions_work_off_their_backlog() {
    let figures = expect_shortfall(900_000_037);
    assert!(figures.backlog.is_some_and(|(before, after)| after < before), "{figures}");
}

/// Its 240 coordinators once wasted most of two keys' turns in deadlocks, and committed 9 a second. It
/// is still expected to be slow, since the surge brings twice as many prizes as those keys can serve.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn expected_failure_races_among_many_coordinators_keep_their_goodput() {
    let figures = expect_shortfall(900_000_100);
    assert!(figures.commits.is_some_and(|rate| rate >= 13.0), "{figures}");
}
