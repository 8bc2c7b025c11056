//! The overload check, for every build. `simulate run --overload` runs as many more seeds as you like.
//!
//! Most of these seeds were picked because they pass, so they only guard against regressions. Others
//! fail, as `docs/known-bugs.md` says, and some of those are kept here as expected failures. A plain
//! range should replace both kinds once no seed fails.

use tallyport_simulator::{Figures, Promise, Scenario, USUAL_SLOWDOWN, Verdict, simulate_overload};

fn run(seed: u64, fixed_load: Option<f64>) -> (Verdict, Figures) {
    let scenario = Scenario { fixed_load, ..Scenario::of_seed(seed, USUAL_SLOWDOWN) };
    println!("seed {seed}: {scenario}");
    let (report, figures) = simulate_overload(scenario, seed, None);
    (report.verdict, figures)
}

fn expect_pass(seed: u64, fixed_load: Option<f64>) {
    let (verdict, figures) = run(seed, fixed_load);
    assert_eq!(verdict, Ok(()), "seed {seed}: {figures}");
}

fn check(seeds: &[u64]) {
    std::thread::scope(|scope| {
        for &seed in seeds {
            scope.spawn(move || expect_pass(seed, None));
        }
    });
}

/// The seed must fall short of its goodput, and keep every other promise.
fn expect_shortfall(seed: u64) -> Figures {
    let (verdict, figures) = run(seed, None);
    let broken = verdict.as_ref().err().map(|it| it.promise);
    assert_eq!(broken, Some(Promise::Goodput), "seed {seed}, {verdict:?}: {figures}");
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

/// Its backlog once grew for ever. It must shrink, and everybody must be served. How soon they are
/// prompt again is not judged, since a change of 1% in the load takes that from 100% to 45%.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn mixed_transactions_work_off_their_backlog() {
    let (verdict, figures) = run(900_000_037, None);
    if let Err(it) = verdict {
        assert!(it.promise == Promise::Goodput && it.detail.ends_with("are prompt"), "{it}");
    }
    assert!(figures.backlog.is_some_and(|(before, after)| after < before), "{figures}");
}

/// The surge brings more prizes than the hot keys can serve, so each commit must answer its losers.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn races_keep_their_goodput_in_a_surge() {
    expect_pass(776_940, Some(4110.0));
}

/// The surge is five times a capacity that counts the losers, and too few of those hear of their winners.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn expected_failure_races_among_many_coordinators_keep_their_goodput() {
    let figures = expect_shortfall(900_000_100);
    assert!(figures.commits.is_some_and(|rate| rate >= 13.0), "{figures}");
}

/// Where a packet takes 3 ms, the turns of several counters are too long even before any trouble.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn expected_failure_mixed_transactions_on_distant_nodes_are_prompt() {
    expect_shortfall(91_000_013);
}
