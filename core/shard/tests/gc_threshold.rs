//! A GC threshold outlives the clock that set it.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Clock, Endpoint, Instant, NodeId, Timestamp,
    protocol::{Attempt, ToShard},
    rows::{Changes, Row},
};
use tallyport_shard::{Leader, Tuning};

const COORDINATOR: Address = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };

/// An attempt from a fast clock is released, and this many seconds later a slow clock takes over.
/// Returns how many rows the successor found.
fn fail_over_after(seconds: usize) -> usize {
    let fast = Timestamp(1 << 60);
    let mut clock = Clock::new(Instant(0), fast);
    let mut leader = Leader::new(Vec::new(), Tuning::default(), 0, &mut clock).unwrap();
    let attempt = Attempt { start_ts: fast, incarnation: 1 };
    leader.receive(COORDINATOR, ToShard::Release { attempt }, &mut clock);
    let mut rows = BTreeMap::new();
    for _ in 0..seconds {
        clock.advance(clock.now() + Duration::from_secs(1));
        leader.tick(&mut clock);
        for change in Changes::decode(&leader.take_batch(clock.now()).unwrap_or_default()) {
            change.unwrap().apply(&mut rows);
        }
    }

    let (mut slow, count) = (Clock::new(Instant(0), Timestamp(1)), rows.len());
    let rows = rows.into_iter().map(|(name, value)| Row { name, value }).collect();
    Leader::new(rows, Tuning::default(), 0, &mut slow).unwrap();
    assert!(slow.issue() > fast);
    count
}

#[test]
fn a_successors_clock_starts_above_the_gc_threshold() {
    assert_eq!(fail_over_after(10), 1, "only the marks are left");
}

#[test]
fn and_above_the_attempts_that_will_raise_it() {
    assert!(fail_over_after(2) > 0);
}
