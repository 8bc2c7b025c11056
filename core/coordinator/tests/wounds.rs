//! When a wounded attempt that is waiting for a lock gives way.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    protocol::{Contention, LockRank, ToCoordinator, ToShard, WriteResult},
    request::{Request, Ticket},
    step::{Op, Output, Step},
};

use crate::common::{Effect, effects_of};

/// One key on each shard.
const KEYS: [&str; 2] = ["bar", "foo"];

struct TwoShards;

impl Directory for TwoShards {
    fn slots(&self) -> SlotMap {
        SlotMap::even(2)
    }

    fn replicas(&self, shard: GroupId) -> Vec<NodeId> {
        vec![NodeId(1 + u64::from(shard.0))]
    }
}

fn hear(coordinator: &mut Coordinator, shard: u16, message: ToCoordinator, clock: &mut Clock) {
    let (node, endpoint) = (NodeId(1 + u64::from(shard)), Endpoint::Group(GroupId(shard)));
    coordinator.receive(Address { node, endpoint }, message, Pressure(0), clock);
}

/// An attempt holds its key on shard 0 and is wounded there, while it waits for its key on shard 1.
/// Returns after how many milliseconds it gives way. The keys of these shards are known to be hot.
fn gives_way_after(hot: &[u16]) -> Option<u64> {
    gives_way_in_queue(hot, Duration::ZERO, queue(true))
}

/// What the second key's shard says of a long queue.
fn queue(is_hot: bool) -> Option<Contention> {
    Some(Contention { key: KEYS[1].into(), waiting: 9, has_stalled_writer: false, is_hot })
}

/// The same, if it took so long to lock the first key, and is told so much about the second's queue.
fn gives_way_in_queue(hot: &[u16], took: Duration, contended: Option<Contention>) -> Option<u64> {
    gives_way_doing(Op::Set { field: None, value: "mine".into() }, hot, took, contended)
}

/// The same, if it does this to both keys. An add returns its sum.
fn gives_way_doing(
    op: Op,
    hot: &[u16],
    took: Duration,
    contended: Option<Contention>,
) -> Option<u64> {
    let clock = &mut Clock::new(Instant(0), Timestamp(0));
    let coordinator = &mut Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    for shard in 0..2 {
        hear(coordinator, shard, ToCoordinator::LeaderPong, clock);
    }
    for &shard in hot {
        let key = KEYS[usize::from(shard)].into();
        hear(
            coordinator,
            shard,
            ToCoordinator::Hot { key, heat: 100, rank: LockRank(1), is_settled: true },
            clock,
        );
    }
    let answered = matches!(op, Op::Add { .. });
    let step = |key: &str| Step { key: key.into(), op: op.clone(), position: 0, answered };
    let request = Request::Write { steps: KEYS.map(step).into(), idempotency_key: None };
    coordinator.submit(Ticket(0), request, clock);
    let attempt = effects_of(coordinator, clock).find_map(|effect| match effect {
        Effect::Send { message: ToShard::Prepare { txn_meta, .. }, .. } => Some(txn_meta.attempt),
        _ => None,
    })?;

    clock.advance(Instant(0) + took);
    let outputs = Vec::from_iter(answered.then_some(Output::Integer(1)));
    let result = Ok(WriteResult { at: attempt.start_ts, outputs: outputs.into() });
    hear(
        coordinator,
        0,
        ToCoordinator::Prepared { attempt, result, edited_bytes: 0, lifetimes: Default::default() },
        clock,
    );
    hear(coordinator, 1, ToCoordinator::LeaderPong, clock);
    let waiting = ToCoordinator::Waiting { request_id: attempt.into(), contended };
    hear(coordinator, 1, waiting, clock);
    hear(coordinator, 0, ToCoordinator::Wound { attempt }, clock);
    (0..100).step_by(10).find(|&millis| {
        clock.advance(Instant(0) + took + Duration::from_millis(millis));
        coordinator.tick(clock);
        let cancels = |it| matches!(it, Effect::Send { message: ToShard::CancelWait { .. }, .. });
        effects_of(coordinator, clock).any(cancels)
    })
}

#[test]
fn an_attempt_that_locks_in_order_gives_way_only_once_its_grace_has_ended() {
    assert_eq!(gives_way_after(&[0, 1]), Some(50));
}

#[test]
fn the_grace_is_longer_only_in_the_queue_of_a_hot_key_and_while_such_queues_are_slow() {
    let after =
        |took, contended| gives_way_in_queue(&[0, 1], Duration::from_millis(took), contended);
    assert_eq!(
        [after(0, queue(true)), after(20, None), after(20, queue(true))],
        [50, 0, 90].map(Some)
    );
}

#[test]
fn slow_queues_give_no_grace_to_the_holder_of_a_counter_that_is_read_back() {
    let (add, took) = (Op::Add { field: None, amount: 1 }, Duration::from_millis(20));
    assert_eq!(gives_way_doing(add, &[0, 1], took, queue(true)), Some(0));
}

#[test]
fn an_attempt_that_a_reservation_holds_back_gives_way_at_once() {
    let set = Op::Set { field: None, value: "mine".into() };
    assert_eq!(gives_way_doing(set, &[0, 1], Duration::ZERO, None), Some(0));
}

/// Other coordinators may have forgotten that it was hot, and so lock it first.
#[test]
fn an_attempt_that_waits_for_a_key_which_has_cooled_gives_way_at_once() {
    assert_eq!(gives_way_in_queue(&[0, 1], Duration::from_millis(20), queue(false)), Some(0));
}

#[test]
fn an_attempt_that_locks_in_no_order_gives_way_at_once() {
    assert_eq!(gives_way_after(&[1]), Some(0));
}

/// Only the first key's shard goes on reporting, since the attempts get no further than its queue.
#[test]
fn a_hot_key_is_not_forgotten_while_attempts_queue_for_the_one_before_it() {
    let clock = &mut Clock::new(Instant(0), Timestamp(0));
    let coordinator = &mut Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let hot = |key: &str| ToCoordinator::Hot {
        key: key.into(),
        heat: 100,
        rank: LockRank(1),
        is_settled: true,
    };
    let op = Op::Set { field: None, value: "mine".into() };
    let set = |key: &str| Step { key: key.into(), op: op.clone(), position: 0, answered: false };
    hear(coordinator, 1, hot(KEYS[1]), clock);
    let first_shards = [0, 1, 2, 3, 4, 5, 20].map(|second| {
        clock.advance(Instant(0) + Duration::from_secs(second));
        (0..2).for_each(|shard| hear(coordinator, shard, ToCoordinator::LeaderPong, clock));
        hear(coordinator, 0, hot(KEYS[0]), clock);
        let request = Request::Write { steps: KEYS.map(set).into(), idempotency_key: None };
        coordinator.submit(Ticket(second), request, clock);
        let prepare = effects_of(coordinator, clock).find_map(|effect| match effect {
            Effect::Send { to, message: ToShard::Prepare { txn_meta, .. } } => Some((to, txn_meta)),
            _ => None,
        });
        let (to, txn_meta) = prepare.expect("there is room for it");
        let shard = u16::from(to.endpoint == Endpoint::Group(GroupId(1)));
        let waiting =
            ToCoordinator::Waiting { request_id: txn_meta.attempt.into(), contended: None };
        hear(coordinator, shard, waiting, clock);
        shard
    });
    // It is forgotten once nothing has waited for a while, and the one hot key is then the anchor.
    assert_eq!(first_shards, [0, 0, 0, 0, 0, 0, 1]);
}

/// It is older than those that it may be deadlocked with, so no wound would come.
#[test]
fn an_attempt_that_learns_that_it_waits_out_of_order_gives_way_unwounded() {
    let clock = &mut Clock::new(Instant(0), Timestamp(0));
    let coordinator = &mut Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    (0..2).for_each(|shard| hear(coordinator, shard, ToCoordinator::LeaderPong, clock));
    let hot = |key: &str| ToCoordinator::Hot {
        key: key.into(),
        heat: 100,
        rank: LockRank(1),
        is_settled: true,
    };
    hear(coordinator, 0, hot(KEYS[0]), clock);
    let op = Op::Set { field: None, value: "mine".into() };
    let set = |key: &str| Step { key: key.into(), op: op.clone(), position: 0, answered: false };
    let request = Request::Write { steps: KEYS.map(set).into(), idempotency_key: None };
    coordinator.submit(Ticket(0), request, clock);
    let attempt = effects_of(coordinator, clock).find_map(|effect| match effect {
        Effect::Send { message: ToShard::Prepare { txn_meta, .. }, .. } => Some(txn_meta.attempt),
        _ => None,
    });
    let attempt = attempt.expect("the key that is not known to be hot is prepared first");

    hear(coordinator, 1, hot(KEYS[1]), clock);
    let result = Ok(WriteResult { at: attempt.start_ts, outputs: Default::default() });
    let lifetimes = Default::default();
    hear(
        coordinator,
        1,
        ToCoordinator::Prepared { attempt, result, edited_bytes: 0, lifetimes },
        clock,
    );
    let waiting = ToCoordinator::Waiting { request_id: attempt.into(), contended: None };
    hear(coordinator, 0, waiting, clock);
    let cancels = |it| matches!(it, Effect::Send { message: ToShard::CancelWait { .. }, .. });
    assert!(effects_of(coordinator, clock).any(cancels));
}
