//! Looking for leaders must not choke a large fleet's network.

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Effect, Tuning};
use tallyport_model::{
    Clock, GroupId, Instant, NodeId, Slot, SlotMap, Timestamp,
    request::{Answer, Request, Ticket},
};

struct Fleet;

impl Directory for Fleet {
    fn slots(&self) -> SlotMap {
        SlotMap::even(Slot::COUNT)
    }

    fn replicas(&self, shard: GroupId) -> Vec<NodeId> {
        (1..=3).map(|nth| NodeId(u64::from(shard.0) + nth)).collect()
    }
}

/// The leader pings sent at once for this many shards, and then in eight seconds in which none answers.
fn leader_pings(shards: u16) -> (usize, usize) {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Fleet));
    (0..shards).for_each(|slot| _ = coordinator.route(Slot(slot), false, &clock));
    let at_once = coordinator.effects().count();
    for _ in 0..800 {
        clock.advance(clock.now() + Duration::from_millis(10));
        coordinator.tick(&mut clock);
    }
    (at_once, coordinator.effects().count())
}

#[test]
fn a_shard_is_first_sought_only_where_the_map_says() {
    assert_eq!(leader_pings(100).0, 100);
}

#[test]
fn three_hundred_silent_shards_draw_no_more_leader_pings_than_sixteen() {
    assert!((3000..=leader_pings(16).1).contains(&leader_pings(300).1));
}

#[test]
fn a_routine_message_goes_where_the_map_says_and_costs_no_leader_ping() {
    let clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Fleet));
    assert_eq!(coordinator.route(Slot(7), true, &clock).unwrap().node, NodeId(8));
    assert_eq!((coordinator.effects().count(), coordinator.deadline()), (0, None));
}

#[test]
fn a_silent_shard_is_suspected_long_before_it_is_lost() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Fleet));
    coordinator.route(Slot(7), false, &clock);
    let mut outages_at = |milliseconds| {
        clock.advance(Instant(0) + Duration::from_millis(milliseconds));
        coordinator.submit(Ticket(0), Request::Outages, &mut clock);
        match coordinator.effects().next_back() {
            Some(Effect::Answer { answer: Answer::Outages(it), .. }) => (it.suspected, it.lost),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(outages_at(50), (vec![], vec![]));
    assert_eq!(outages_at(100), (vec![GroupId(7)], vec![]));
    assert_eq!(outages_at(1700), (vec![], vec![GroupId(7)]));
}
