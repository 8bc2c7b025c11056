//! A burst of requests that a slow shard can serve within their deadline is waited out.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    protocol::{ReadResult, ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
    step::{Op, Step},
};

use crate::common::{Effect, effects_of};

const BURST: u64 = 150;

struct OneShard;

impl Directory for OneShard {
    fn slots(&self) -> SlotMap {
        SlotMap::even(1)
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        vec![NodeId(1)]
    }
}

/// The shard serves one read in each step of 10 ms, for two seconds. After the burst, `trickle` more
/// reads arrive in each step. Returns how many reads were served, and how many refused.
fn serve_burst(trickle: u64) -> (u64, u64) {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning { max_window: 1, ..Tuning::default() });
    coordinator.set_routes(Arc::new(OneShard));
    let leader = Address { node: NodeId(1), endpoint: Endpoint::Group(GroupId(0)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);

    let get = Step { key: "a".into(), op: Op::Get { field: None }, position: 0, answered: false };
    let (mut tickets, mut served, mut refused) = (0.., 0, 0);
    for step in 0..200 {
        for ticket in tickets.by_ref().take(if step == 0 { BURST } else { trickle } as usize) {
            coordinator.submit(Ticket(ticket), Request::Read([get.clone()].into()), &mut clock);
        }
        clock.advance(clock.now() + Duration::from_millis(10));
        coordinator.tick(&mut clock);
        for effect in effects_of(&mut coordinator, &mut clock).collect::<Vec<_>>() {
            match effect {
                Effect::Send { message: ToShard::Read { request_id, at, .. }, .. } => {
                    let reading = ReadResult {
                        lifetimes: Default::default(),
                        at,
                        newest: Timestamp(0),
                        outputs: Some(Default::default()),
                        required_ack: None,
                    };
                    let reply = ToCoordinator::Read { request_id, result: Ok(reading) };
                    coordinator.receive(leader, reply, Pressure(0), &mut clock);
                }
                Effect::Answer { answer: Answer::Snapshot { .. }, .. } => served += 1,
                Effect::Answer { .. } => refused += 1,
                _ => {}
            }
        }
    }
    (served, refused)
}

#[test]
fn a_burst_that_nobody_joins_is_served_although_it_takes_over_a_second() {
    assert_eq!(serve_burst(0), (BURST, 0));
}

#[test]
fn a_long_queue_that_others_keep_joining_is_cut_short() {
    let (_, refused) = serve_burst(1);
    assert!(refused > 0);
}
