//! Clocks stay with true time while nothing fails, which strict serializability needs.

use std::time::Duration;

use super::cluster_with;
use crate::rng::seconds;

#[test]
fn no_clock_leaps_when_a_leaving_node_transfers_its_leaderships() {
    let mut run = cluster_with(4, |setup| {
        (setup.skew, setup.features.faults) = (Duration::ZERO, false);
        setup.tuning.shard.max_read_ts_lead = seconds(60);
    });
    // This reads every shard, which raises its read-timestamp bound.
    run.expect_service(0, &[0, 1, 2, 3]).unwrap();
    let before = run.cluster.history.elections.len();
    run.leaving = Some(3);
    // `StrictOrder` fails the run at the first leap.
    run.recover().unwrap();
    assert!(run.cluster.history.elections.len() > before);
}
