//! A floor outlives the clock that set it.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, Instant, NodeId, Place, Slot, Timestamp,
    protocol::{Attempt, Contender, ToShard},
    rows::{Change, Changes, Row},
};
use tallyport_shard::{Leader, Tuning};

const COORDINATOR: Address = Address { node: NodeId(1), place: Place::Coordinator(0) };

#[test]
fn refusing_an_attempt_as_too_old_lifts_the_clock_above_the_floor() {
    let fast = Timestamp(1 << 60);
    let mut clock = Clock::new(Instant(0), fast);
    let mut leader = Leader::new(Vec::new(), Tuning::default(), 0, &mut clock).unwrap();
    let attempt = Attempt { birth: fast, incarnation: 1 };
    leader.receive(COORDINATOR, ToShard::Release { attempt }, &mut clock);
    let mut rows = BTreeMap::new();
    for _ in 0..10 {
        clock.advance(clock.now() + Duration::from_secs(1));
        leader.tick(&mut clock);
        for change in Changes::decode(&leader.take_batch(clock.now()).unwrap_or_default()) {
            match change.unwrap() {
                Change::Put { row, value } | Change::Create { row, value } => {
                    rows.insert(Blob::new(row), Blob::new(value))
                }
                Change::Delete { row } => rows.remove(row),
            };
        }
    }
    assert_eq!(rows.len(), 1, "only the marks are left");

    let mut slow = Clock::new(Instant(0), Timestamp(1));
    let rows = rows.into_iter().map(|(name, value)| Row { name, value }).collect();
    let mut heir = Leader::new(rows, Tuning::default(), 0, &mut slow).unwrap();
    let attempt = Attempt { birth: slow.issue(), incarnation: 2 };
    let contender = Contender { attempt, first_birth: attempt.birth, anchor: Slot(0) };
    let id = Some("order".into());
    let prepare = ToShard::Prepare { contender, participant: Slot(1), steps: Vec::new(), id };
    heir.receive(COORDINATOR, prepare, &mut slow);
    assert!(slow.reading() > fast);
}
