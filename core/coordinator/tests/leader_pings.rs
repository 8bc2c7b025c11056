//! Looking for leaders must not choke a large fleet's network.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Clock, GroupId, Instant, NodeId, Pressure, Slot, SlotMap, Timestamp,
    protocol::ToCoordinator,
    request::{Answer, Request, Ticket},
};

use crate::common::{Effect, effects_of};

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
    let at_once = effects_of(&mut coordinator, &mut clock).count();
    for _ in 0..800 {
        clock.advance(clock.now() + Duration::from_millis(10));
        coordinator.tick(&mut clock);
    }
    (at_once, effects_of(&mut coordinator, &mut clock).count())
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
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Fleet));
    assert_eq!(coordinator.route(Slot(7), true, &clock).unwrap().node, NodeId(8));
    assert_eq!(
        (effects_of(&mut coordinator, &mut clock).count(), coordinator.deadline()),
        (0, None)
    );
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
        match effects_of(&mut coordinator, &mut clock).next_back() {
            Some(Effect::Answer { answer: Answer::Outages(it), .. }) => (it.suspected, it.lost),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(outages_at(50), (vec![], vec![]));
    assert_eq!(outages_at(100), (vec![GroupId(7)], vec![]));
    assert_eq!(outages_at(1700), (vec![], vec![GroupId(7)]));
}

/// A thousand nodes. Every shard is on the three from this one on, and prefers the first.
struct Thousand(u64);

impl Directory for Thousand {
    fn slots(&self) -> SlotMap {
        Fleet.slots()
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        (self.0..self.0 + 3).map(NodeId).collect()
    }

    fn nodes(&self) -> usize {
        1000
    }
}

#[test]
fn among_a_thousand_nodes_many_silent_shards_are_pinged_together_every_three_seconds() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Thousand(1)));
    (0..50).for_each(|slot| _ = coordinator.route(Slot(slot), false, &clock));
    let pings_at = |milliseconds| {
        clock.advance(Instant(0) + Duration::from_millis(milliseconds));
        coordinator.tick(&mut clock);
        (milliseconds, effects_of(&mut coordinator, &mut clock).count())
    };
    let rounds = (0..9500).step_by(10).map(pings_at).filter(|&(at, pings)| at > 500 && pings > 0);
    assert_eq!(Vec::from_iter(rounds), [(3000, 150), (6000, 150), (9000, 150)]);
}

#[test]
fn among_a_thousand_nodes_an_idle_route_follows_the_map_to_another_leader() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Thousand(1)));
    let leader = coordinator.route(Slot(7), true, &clock).unwrap();
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    coordinator.set_routes(Arc::new(Thousand(2)));
    assert_eq!(coordinator.route(Slot(7), true, &clock).unwrap().node, NodeId(2));
}

/// The same shards, in a small cluster.
struct Few(Thousand);

impl Directory for Few {
    fn slots(&self) -> SlotMap {
        self.0.slots()
    }

    fn replicas(&self, shard: GroupId) -> Vec<NodeId> {
        self.0.replicas(shard)
    }
}

#[test]
fn among_few_nodes_an_idle_route_follows_the_map_and_one_in_use_does_not() {
    let clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Few(Thousand(1))));
    (7..=8).for_each(|shard| coordinator.note_local_leader(GroupId(shard), Some(NodeId(1))));
    coordinator.route(Slot(8), false, &clock);
    coordinator.set_routes(Arc::new(Few(Thousand(2))));
    let leaders = [7, 8].map(|slot| coordinator.route(Slot(slot), true, &clock).unwrap().node);
    assert_eq!(leaders, [NodeId(2), NodeId(1)]);
}

#[test]
fn among_a_thousand_nodes_the_pauses_double_once_no_request_waits_for_a_silent_shard() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Thousand(1)));
    coordinator.route(Slot(7), false, &clock);
    let is_pinged_at = |&milliseconds: &u64| {
        clock.advance(Instant(0) + Duration::from_millis(milliseconds));
        coordinator.tick(&mut clock);
        effects_of(&mut coordinator, &mut clock).count() > 0
    };
    let rounds = Vec::from_iter((0..10_000).step_by(10).filter(is_pinged_at));
    assert_eq!(rounds, [0, 190, 380, 760, 1520, 3040, 6040, 9040]);
}
