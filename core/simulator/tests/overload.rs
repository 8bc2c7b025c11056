//! The overload check, for every build. `simulate run --overload` also has the hot-key patterns,
//! two of which do not yet recover in time: see `journal/simulated-work.md`.

use tallyport_simulator::simulate_overload;

const SLOWDOWN: u32 = 4;

/// These four seeds have traffic on cold keys, with each trouble in turn.
#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn cold_traffic_holds_through_surges_and_recovers_from_stalls() {
    std::thread::scope(|scope| {
        for seed in [0, 6, 12, 18] {
            scope.spawn(move || {
                let (report, figures) = simulate_overload(seed, SLOWDOWN, None);
                assert_eq!(report.verdict, Ok(()), "seed {seed}, {figures}");
            });
        }
    });
}
