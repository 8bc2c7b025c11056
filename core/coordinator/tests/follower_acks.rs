//! A follower's ack confirms every read that asked for one.

mod common;

use std::sync::Arc;

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, ReplicaId, SlotMap, Timestamp,
    protocol::{LeaderAck, ReadResult, Refusal, ShardAck, ToCoordinator, ToShard},
    request::{Answer, Outcome, Request, Ticket},
    step::{Op, Output, Reason, Step, StepError},
};

use crate::common::{Effect, effects_of};

const ERROR: StepError = StepError { reason: Reason::NotInteger, position: 1 };
const ACK: LeaderAck = LeaderAck { replica: ReplicaId(2), incarnation: 1, term: 1 };

struct OneShard;

impl Directory for OneShard {
    fn slots(&self) -> SlotMap {
        SlotMap::even(1)
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        (1..=3).map(NodeId).collect()
    }
}

/// The reply of a shard that fails every write, and whose keys have not changed.
fn reply_to(message: ToShard) -> ToCoordinator {
    match message {
        ToShard::Decide(decide) => ToCoordinator::Decided {
            attempt: decide.txn_meta.attempt,
            result: Err(Refusal::Failed(ERROR)),
        },
        ToShard::LeaderAckRequest { request_id, shards } => {
            let acks = shards.into_iter().map(|shard| ShardAck { shard, ack: ACK }).collect();
            ToCoordinator::LeaderAck { request_id, acks }
        }
        ToShard::Read { request_id, at, .. } => {
            let outputs = Some([Output::Nil].into());
            let reading = ReadResult {
                at,
                newest: at,
                outputs,
                lifetimes: Default::default(),
                required_ack: Some(ACK),
            };
            ToCoordinator::Read { request_id, result: Ok(reading) }
        }
        other => unreachable!("{other:?} is not expected"),
    }
}

#[test]
fn the_read_that_checks_a_failed_writes_watches_waits_for_no_timeout() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(OneShard));
    let leader = Address { node: NodeId(1), endpoint: Endpoint::Group(GroupId(0)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);

    let op = Op::Watch { since: Timestamp(0) };
    let steps = vec![Step { key: "a".into(), op, position: 0, answered: false }];
    coordinator.submit(
        Ticket(1),
        Request::Write { steps: steps.into(), idempotency_key: None },
        &mut clock,
    );
    let mut answers = Vec::new();
    while let effects = effects_of(&mut coordinator, &mut clock).collect::<Vec<_>>()
        && !effects.is_empty()
    {
        for effect in effects {
            match effect {
                Effect::Send { to, message } => {
                    coordinator.receive(to, reply_to(message), Pressure(0), &mut clock);
                }
                Effect::Answer { answer, .. } => answers.push(answer),
            }
        }
    }
    assert_eq!(answers, [Answer::Final(Outcome::Aborted(ERROR))]);
}
