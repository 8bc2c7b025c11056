//! Requests that wait for a dead shard must not crowd out those for a healthy one.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, ClusterId, Endpoint, GroupId, Instant, NodeId, Pressure, SlotMap, Timestamp,
    history::{Cursor, HistoryRequest, Partition, Position, Start},
    protocol::{Refusal, ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
    step::{Op, Step},
};

use crate::common::{Effect, effects_of};

struct TwoShards;

impl Directory for TwoShards {
    fn slots(&self) -> SlotMap {
        SlotMap::even(2)
    }

    fn replicas(&self, shard: GroupId) -> Vec<NodeId> {
        vec![NodeId(1 + u64::from(shard.0))]
    }
}

#[test]
fn a_full_queue_refuses_only_requests_for_a_silent_shard() {
    let (dead, healthy) = ("foo", "bar");
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let tuning = Tuning { max_window: 1, max_requests: 2, ..Tuning::default() };
    let mut coordinator = Coordinator::new(1, tuning);
    coordinator.set_routes(Arc::new(TwoShards));
    let mut is_refused = |ticket, id: &str| {
        coordinator.submit(Ticket(ticket), Request::Outcome { id: id.into() }, &mut clock);
        clock.advance(clock.now() + Duration::from_millis(500));
        effects_of(&mut coordinator, &mut clock)
            .any(|effect| matches!(effect, Effect::Answer { .. }))
    };
    // One is under way, and two fill the queue.
    assert!((1..=3).all(|ticket| !is_refused(ticket, dead)));
    assert!(is_refused(4, dead));
    assert!(!is_refused(5, healthy));
}

#[test]
fn a_queue_for_a_dead_shard_is_not_taken_for_overload_before_its_silence_is_noticed() {
    let ms = Duration::from_millis;
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let tuning = Tuning { max_window: 1, ..Tuning::default() };
    let mut coordinator = Coordinator::new(1, tuning);
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    clock.advance(clock.now() + ms(1000));
    for ticket in 0..3 {
        coordinator.submit(Ticket(ticket), Request::Outcome { id: "foo".into() }, &mut clock);
    }
    let mut answers = Vec::new();
    for _ in 0..300 {
        clock.advance(clock.now() + ms(10));
        coordinator.tick(&mut clock);
        answers.extend(effects_of(&mut coordinator, &mut clock).filter_map(
            |effect| match effect {
                Effect::Answer { answer, .. } => Some(answer),
                _ => None,
            },
        ));
    }
    assert_eq!(answers, vec![Answer::Unavailable; 3]);
}

/// The answer to a request whose shard answers only pings, and only at these milliseconds.
fn answer_with_pongs_at(pongs: &[u64]) -> Option<Answer> {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    coordinator.submit(Ticket(0), Request::Outcome { id: "foo".into() }, &mut clock);
    (0..3000).step_by(10).find_map(|millis| {
        clock.advance(Instant(0) + Duration::from_millis(millis));
        if pongs.contains(&millis) {
            coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
        }
        coordinator.tick(&mut clock);
        effects_of(&mut coordinator, &mut clock).find_map(|effect| match effect {
            Effect::Answer { answer, .. } => Some(answer),
            _ => None,
        })
    })
}

#[test]
fn a_leader_with_long_turns_is_overloaded_and_not_unavailable() {
    assert_eq!(answer_with_pongs_at(&[0, 600, 1200]), Some(Answer::Overloaded));
    assert_eq!(answer_with_pongs_at(&[0]), Some(Answer::Unavailable));
}

#[test]
fn a_first_long_turn_is_not_taken_for_a_lost_majority() {
    let pongs: Vec<_> = (0..=1400).step_by(100).collect();
    assert_eq!(answer_with_pongs_at(&pongs), Some(Answer::Overloaded));
}

/// Whether a write that has used 1.5 seconds is sent to a leader that has answered so many pings late.
fn is_late_write_sent(late_answers: u64) -> bool {
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let mut clock = Clock::new(at(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    for second in 0..=2 {
        clock.advance(at(1000 * second));
        assert_eq!(coordinator.leader(GroupId(1), clock.now()), None);
        clock.advance(at(1000 * second + if 2 - second < late_answers { 200 } else { 1 }));
        coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    }
    let steps = vec![Step { key: "foo".into(), op: Op::Count, position: 1, answered: true }];
    let request = Box::new(Request::Write { steps: steps.into(), idempotency_key: None });
    let request = Request::Continuation {
        begun: at(700),
        is_pipelined: false,
        is_low_priority: false,
        request,
    };
    coordinator.submit(Ticket(0), request, &mut clock);
    effects_of(&mut coordinator, &mut clock)
        .any(|it| matches!(it, Effect::Send { message: ToShard::Decide(_), .. }))
}

#[test]
fn a_leader_with_long_turns_is_sent_no_decide_that_it_would_answer_too_late() {
    assert_eq!([0, 1, 2].map(is_late_write_sent), [true, true, false]);
}

/// The answer to a request that comes so long after a leader, which had answered so many pings late,
/// was first pinged in vain.
fn answer_after_silence(late_answers: u64, silence: u64) -> Option<Answer> {
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let mut clock = Clock::new(at(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    for second in 0..=2 {
        clock.advance(at(1000 * second));
        coordinator.leader(GroupId(1), clock.now());
        clock.advance(at(1000 * second + if 2 - second < late_answers { 200 } else { 1 }));
        coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    }
    (3000..9000).step_by(10).find_map(|millis| {
        clock.advance(at(millis));
        coordinator.leader(GroupId(1), clock.now());
        if millis == 3000 + silence {
            coordinator.submit(Ticket(0), Request::Outcome { id: "foo".into() }, &mut clock);
        }
        coordinator.tick(&mut clock);
        effects_of(&mut coordinator, &mut clock).find_map(|effect| match effect {
            Effect::Answer { answer, .. } => Some(answer),
            _ => None,
        })
    })
}

#[test]
fn a_shard_whose_turns_are_long_is_called_unavailable_only_after_a_longer_silence() {
    assert_eq!(answer_after_silence(0, 2000), Some(Answer::Unavailable));
    assert_eq!(answer_after_silence(2, 2000), Some(Answer::Overloaded));
    assert_eq!(answer_after_silence(2, 3400), Some(Answer::Unavailable));
}

#[test]
fn many_consumers_of_the_feed_take_turns() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    for shard in 0..2 {
        let endpoint = Endpoint::Group(GroupId(shard));
        let leader = Address { node: NodeId(1 + u64::from(shard)), endpoint };
        coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    }
    let start = Start::After(Cursor::new(ClusterId(0), Position::default()));
    for ticket in 0..50 {
        let request = Request::History(HistoryRequest::Changes(start, Partition::WHOLE).into());
        coordinator.submit(Ticket(ticket), request, &mut clock);
    }
    let is_query =
        |it: &Effect| matches!(it, Effect::Send { message: ToShard::Control { .. }, .. });
    assert_eq!(
        effects_of(&mut coordinator, &mut clock).filter(is_query).count(),
        2,
        "one page from each shard"
    );
    assert_eq!(coordinator.in_flight(), 50, "the others wait, and are not refused");
}

#[test]
fn pages_of_the_feed_go_one_at_a_time_and_a_stalled_one_lets_the_next_start() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let hear_from_leaders = |coordinator: &mut Coordinator, clock: &mut Clock| {
        for shard in [0, 1] {
            let (node, endpoint) = (NodeId(1 + u64::from(shard)), Endpoint::Group(GroupId(shard)));
            let leader = Address { node, endpoint };
            coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), clock);
        }
    };
    hear_from_leaders(&mut coordinator, &mut clock);
    let queries_sent = |coordinator: &mut Coordinator, clock: &mut Clock| {
        let is_query = |it: &_| matches!(it, Effect::Send { message: ToShard::Control { .. }, .. });
        effects_of(coordinator, clock).filter(is_query).count()
    };
    for ticket in 0..32 {
        let page = HistoryRequest::Changes(Start::Oldest, Partition::WHOLE);
        coordinator.submit(Ticket(ticket), Request::History(page.into()), &mut clock);
    }
    assert_eq!(queries_sent(&mut coordinator, &mut clock), 2);

    for expected in [0; 9].into_iter().chain([2]) {
        clock.advance(clock.now() + Duration::from_millis(50));
        hear_from_leaders(&mut coordinator, &mut clock);
        coordinator.tick(&mut clock);
        assert_eq!(queries_sent(&mut coordinator, &mut clock), expected);
    }

    // An operator's order does not queue behind them.
    let order = Request::History(HistoryRequest::Configure(0).into());
    coordinator.submit(Ticket(32), order, &mut clock);
    assert_eq!(queries_sent(&mut coordinator, &mut clock), 2);
}

#[test]
fn a_fence_that_has_been_sent_is_seen_through_a_change_of_leader_at_its_deadline() {
    let mut clock = Clock::new(Instant(0), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    coordinator.submit(Ticket(0), Request::Outcome { id: "foo".into() }, &mut clock);
    let answer = (0..3000).step_by(10).find_map(|millis| {
        clock.advance(Instant(0) + Duration::from_millis(millis));
        coordinator.tick(&mut clock);
        let mut replies = Vec::new();
        for effect in effects_of(&mut coordinator, &mut clock) {
            let (request_id, receipt) = match effect {
                Effect::Answer { answer, .. } => return Some(answer),
                Effect::Send {
                    message: ToShard::FinalizeOutcome { request_id, receipt, .. },
                    ..
                } => (request_id, receipt),
                _ => continue,
            };
            // The fence waits for a lock for as long as the first leader leads.
            if receipt.is_none() || millis > 2000 {
                replies.push(ToCoordinator::OutcomeFinalized { request_id, result: Ok(receipt) });
            }
        }
        replies.push(match millis {
            1990..2020 => ToCoordinator::NotLeading { leader: None },
            _ => ToCoordinator::LeaderPong,
        });
        replies.into_iter().for_each(|it| coordinator.receive(leader, it, Pressure(0), &mut clock));
        None
    });
    assert!(matches!(answer, Some(Answer::Final(_))), "{answer:?}");
}

#[test]
fn a_decide_that_leaves_at_the_last_moment_is_seen_through_a_change_of_leader() {
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let mut clock = Clock::new(at(1990), Timestamp(0));
    let mut coordinator = Coordinator::new(1, Tuning::default());
    coordinator.set_routes(Arc::new(TwoShards));
    let leader = Address { node: NodeId(2), endpoint: Endpoint::Group(GroupId(1)) };
    coordinator.receive(leader, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
    let steps = vec![Step { key: "foo".into(), op: Op::Count, position: 1, answered: true }];
    let request = Box::new(Request::Write { steps: steps.into(), idempotency_key: None });
    let request =
        Request::Continuation { begun: at(0), is_pipelined: true, is_low_priority: false, request };
    coordinator.submit(Ticket(0), request, &mut clock);
    let mut decides = 0;
    let answer = (1990..3000).step_by(10).find_map(|millis| {
        clock.advance(at(millis));
        coordinator.tick(&mut clock);
        let mut replies = Vec::new();
        for effect in effects_of(&mut coordinator, &mut clock) {
            match effect {
                Effect::Answer { answer, .. } => return Some(answer),
                Effect::Send { message: ToShard::Decide(decide), .. } => {
                    let (attempt, result) = (decide.txn_meta.attempt, Err(Refusal::Wounded));
                    replies.extend(
                        (decides > 0).then_some(ToCoordinator::Decided { attempt, result }),
                    );
                    decides += 1;
                }
                _ => {}
            }
        }
        replies.push(match millis {
            ..2100 => ToCoordinator::NotLeading { leader: None },
            _ => ToCoordinator::LeaderPong,
        });
        replies.into_iter().for_each(|it| coordinator.receive(leader, it, Pressure(0), &mut clock));
        None
    });
    assert_eq!((answer, decides), (Some(Answer::Overloaded), 2));
}
