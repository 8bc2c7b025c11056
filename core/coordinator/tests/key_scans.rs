//! Key scans hold no more names than there is room for.

use std::sync::Arc;

use tallyport_coordinator::{Coordinator, Directory, Effect, Tuning};
use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    key_scan::{Cursor, KeyScan, Scope},
    protocol::{ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
};

const PAGE: usize = 100;

struct OneShard;

impl Directory for OneShard {
    fn slots(&self) -> SlotMap {
        SlotMap::even(1)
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
    coordinator.set_routes(Arc::new(OneShard));
    let leader = Address { node: NodeId(1), endpoint: Endpoint::Group(GroupId(0)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    let scope = Scope::Names { from: Cursor(0), count: 5000 };
    (0..scans).for_each(|it| coordinator.submit(Ticket(it), Request::KeyScan(scope), &mut clock));

    let (name, mut most, mut found) = (Blob::new(&vec![0; name_bytes]), 0, Vec::new());
    while let effects = coordinator.effects().collect::<Vec<_>>()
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
