//! In a fleet some shard is nearly always late. That must cost the feed only the wait.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, ClusterId, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    control::{ControlRequest, ControlResponse},
    history::{
        Cursor, Epoch, HistoryAnswer, HistoryRequest, HistoryStatus, Partition, Position,
        QueryResult, Run, ShardQuery, ShardReport, Start,
    },
    protocol::{ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
};

use crate::common::{Effect, effects_of};

const SHARDS: u16 = 200;
const PLENTY: u32 = 50_000;
const LATE: GroupId = GroupId(7);

struct Fleet;

impl Directory for Fleet {
    fn slots(&self) -> SlotMap {
        SlotMap::even(SHARDS)
    }

    fn replicas(&self, shard: GroupId) -> Vec<NodeId> {
        vec![NodeId(1 + u64::from(shard.0))]
    }
}

struct Consumer {
    coordinator: Coordinator,
    clock: Clock,
    cursor: Cursor,
}

/// A shard gives a microsecond of its feed, and has more unless it was asked for plenty.
fn report(after: Position, max_bytes: u32) -> ControlResponse {
    let (through, far) = (Position::end_of(Timestamp(after.at.0 + 1000)), Timestamp(1 << 40));
    ControlResponse::History(Box::new(ShardReport {
        status: HistoryStatus { retain_seconds: 60, clock: far, ..HistoryStatus::default() },
        result: QueryResult::Run(Run {
            through,
            next_bytes: (max_bytes < PLENTY).into(),
            ..Run::default()
        }),
        head: far,
        epochs: vec![Epoch { id: 1, through: far, seals: 1 }],
    }))
}

impl Consumer {
    /// Asks for a page, while one shard takes so long to begin answering. Returns whether the page came,
    /// and how many bytes each scan of the other shards asked for.
    fn ask(&mut self, delay: Duration) -> (bool, Vec<u32>) {
        let Consumer { coordinator, clock, cursor } = self;
        let (began, mut scans) = (clock.now(), Vec::new());
        let request = HistoryRequest::Changes(Start::Onward(*cursor), Partition::WHOLE);
        coordinator.submit(Ticket(0), Request::History(request.into()), clock);
        loop {
            for shard in (0..SHARDS).map(GroupId) {
                coordinator.receive(leader(shard), ToCoordinator::LeaderPong, Pressure(0), clock);
            }
            for effect in Vec::from_iter(effects_of(coordinator, clock)) {
                match effect {
                    Effect::Send { to, message: ToShard::Control { request_id, control } } => {
                        let (Endpoint::Group(shard), ControlRequest::History(query)) =
                            (to.endpoint, *control)
                        else {
                            panic!("pages go in pieces")
                        };
                        let ShardQuery::Scan { after, max_bytes, .. } = query else {
                            panic!("{query:?}")
                        };
                        scans.extend((shard != LATE).then_some(max_bytes));
                        if shard != LATE || clock.now() >= began + delay {
                            let reply = ToCoordinator::Control {
                                request_id,
                                response: report(after, max_bytes).into(),
                            };
                            coordinator.receive(leader(shard), reply, Pressure(0), clock);
                        }
                    }
                    Effect::Answer { answer: Answer::History(answer), .. } => {
                        let HistoryAnswer::Changes(page) = *answer else { panic!("{answer:?}") };
                        *cursor = page.next;
                        return (true, scans);
                    }
                    Effect::Answer { .. } => return (false, scans),
                    _ => {}
                }
            }
            clock.advance(clock.now() + Duration::from_millis(10));
            coordinator.tick(clock);
        }
    }
}

fn leader(shard: GroupId) -> Address {
    Address { node: NodeId(1 + u64::from(shard.0)), endpoint: Endpoint::Group(shard) }
}

#[test]
fn a_late_shard_makes_no_other_send_less_or_send_again() {
    let (mut coordinator, clock) =
        (Coordinator::new(1, Tuning::default()), Clock::new(Instant(0), Timestamp(0)));
    coordinator.set_routes(Arc::new(Fleet));
    let cursor = Cursor::new(ClusterId(0), Position::end_of(Timestamp(0)));
    let mut consumer = Consumer { coordinator, clock, cursor };
    let everyone = (0..8).map(|_| consumer.ask(Duration::from_secs(1)).1).last().unwrap();
    assert!(everyone.len() == usize::from(SHARDS) - 1 && everyone[0] >= PLENTY, "{everyone:?}");

    assert_eq!(consumer.ask(Duration::from_secs(9)), (false, everyone.clone()));
    assert_eq!(consumer.ask(Duration::ZERO), (true, Vec::new()));
    assert_eq!(consumer.ask(Duration::ZERO), (true, everyone));
}
