//! Key scans hold no more names than there is room for, and a page ends in time.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    key_scan::{Cursor, KeyScan, MAX_PAGE_NAMES, Scope},
    protocol::{ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
};

use crate::common::{Effect, effects_of};

const PAGE: usize = 100;

struct Shards(u16);

impl Directory for Shards {
    fn slots(&self) -> SlotMap {
        SlotMap::even(self.0)
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        vec![NodeId(1)]
    }
}

/// Starts so many scans at once, on a shard with endless keys of this length. Returns the most
/// that were ever gathering names together, and how many names each got.
fn scan(scans: u64, name_bytes: usize) -> (usize, Vec<usize>) {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let tuning = Tuning { max_reply_bytes: 1 << 20, ..Tuning::default() };
    let mut coordinator = Coordinator::new(1, tuning);
    coordinator.set_routes(Arc::new(Shards(1)));
    let leader = Address { node: NodeId(1), endpoint: Endpoint::Group(GroupId(0)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    let scope = Scope::Names { from: Cursor(0), count: 5000 };
    (0..scans).for_each(|it| coordinator.submit(Ticket(it), Request::KeyScan(scope), &mut clock));

    let (name, mut most, mut found) = (Blob::new(&vec![0; name_bytes]), 0, Vec::new());
    while let effects = effects_of(&mut coordinator, &mut clock).collect::<Vec<_>>()
        && !effects.is_empty()
    {
        let mut gathering = 0;
        for effect in effects {
            match effect {
                Effect::Send {
                    message: ToShard::KeyScan { request_id, scope: Scope::Names { from, .. } },
                    ..
                } => {
                    gathering += 1;
                    let (names, next) = (vec![name.clone(); PAGE], Some(Cursor(from.0 + 1)));
                    let key_scan = KeyScan { names, next, ..KeyScan::default() };
                    let reply = ToCoordinator::KeysScanned { request_id, key_scan };
                    coordinator.receive(leader, reply, Pressure(0), &mut clock);
                }
                Effect::Answer { answer: Answer::KeyScan(it), .. } => {
                    assert!(it.next.is_some(), "it says that there are no more keys");
                    found.push(it.names.len());
                }
                _ => {}
            }
        }
        most = most.max(gathering);
    }
    (most, found)
}

#[test]
fn long_scans_take_turns() {
    assert_eq!(scan(10, 100), (1, vec![5000; 10]));
}

#[test]
fn a_scan_of_long_names_ends_once_it_has_as_much_as_a_reply_may_hold() {
    assert_eq!(scan(1, 4096), (1, vec![3 * PAGE]));
}

/// Scans 2,500 empty shards, each of which takes a millisecond. Returns the answer, and the shards asked.
fn scan_empty_shards(from: Cursor, count: u32) -> (Answer, Vec<u16>) {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(Shards(2500)));
    coordinator.submit(Ticket(0), Request::KeyScan(Scope::Names { from, count }), &mut clock);
    let mut asked = Vec::new();
    loop {
        for effect in effects_of(&mut coordinator, &mut clock).collect::<Vec<_>>() {
            match effect {
                Effect::Answer { answer, .. } => return (answer, asked),
                Effect::Send { to, message: ToShard::KeyScan { request_id, .. } } => {
                    let Endpoint::Group(shard) = to.endpoint else { unreachable!() };
                    asked.push(shard.0);
                    clock.advance(clock.now() + Duration::from_millis(1));
                    let reply =
                        ToCoordinator::KeysScanned { request_id, key_scan: KeyScan::default() };
                    coordinator.receive(to, reply, Pressure(0), &mut clock);
                }
                Effect::Send { to, .. } => {
                    coordinator.receive(to, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
                }
            }
        }
    }
}

#[test]
fn pages_of_a_scan_cross_thousands_of_empty_shards_and_miss_none() {
    let (mut next, mut all) = (Some(Cursor(0)), Vec::new());
    while let Some(from) = next {
        let (answer, asked) = scan_empty_shards(from, MAX_PAGE_NAMES);
        let Answer::KeyScan(page) = answer else { panic!("the page at {from:?} got {answer:?}") };
        all.extend(asked);
        next = page.next;
    }
    assert_eq!(all, Vec::from_iter(0..2500));
}

#[test]
fn a_listing_that_has_no_time_for_every_shard_is_refused_and_not_cut_short() {
    assert_eq!(scan_empty_shards(Cursor(0), MAX_PAGE_NAMES + 1).0, Answer::Overloaded);
}
