//! A shard of a standby cluster applies only whole rounds, each once, and opens only when promoted.

use tallyport_model::{
    GroupId, Timestamp,
    backup::{
        Delta, Patch,
        standby::{
            Chunk, Item, Mark, Origin, PROMOTION, RestoreReport, SettingsOrder, StandbyOrder,
        },
    },
    control::{Content, ControlRequest, ControlResponse, Entry, RestorePhase, Retention},
    history::ShardQuery,
    request::{Answer, Outcome, Receipt, Request},
};

use crate::{harness::Harness, script};

fn mark(at: u64) -> Mark {
    Mark { at: Timestamp(at), ..Mark::default() }
}

fn send(harness: &mut Harness, phase: RestorePhase) -> ControlResponse {
    let (shard, control) = (Some(GroupId(3)), ControlRequest::Restore(1, phase));
    let ticket = harness.submit(Request::Control { shard, control });
    let Answer::Control(mut responses) = harness.wait_for_answer(ticket) else {
        panic!("no answer")
    };
    responses.remove(0)
}

fn order(harness: &mut Harness, order: StandbyOrder) -> RestoreReport {
    match send(harness, RestorePhase::Standby(order)) {
        ControlResponse::Restoring(report) => *report,
        other => panic!("got {other:?}"),
    }
}

fn fence(harness: &mut Harness, epoch: u64) {
    order(harness, StandbyOrder::Fence { epoch, cycles: 0 });
}

/// Shard `d` stands by at the first mark for the first follower, and its key `d` is 7.
fn standing_by() -> Harness {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 4 << 10);
    send(&mut harness, RestorePhase::Begin(Origin { mark: mark(1), follows: true }));
    for phase in ["FILL", "FINISH"] {
        assert_eq!(harness.run(&format!("RESTORE d 1 {phase}")), "[Done]");
    }
    fence(&mut harness, 1);
    harness
}

fn add(amount: i128) -> Item {
    let (key, string) = (script::key("d"), Some(Delta::Add(amount)));
    Item::Patch(Patch { key, string, fields: Vec::new(), kind: None, expires: None })
}

/// Stages a chunk of the round from the first mark to the second.
fn stage(harness: &mut Harness, epoch: u64, number: u32, is_last: bool, items: Vec<Item>) {
    let chunk = Chunk { epoch, from: mark(1), to: mark(2), number, is_last, items };
    order(harness, StandbyOrder::Stage(chunk.into()));
}

fn apply(harness: &mut Harness) {
    order(harness, StandbyOrder::Apply(mark(2)));
    harness.pass(200);
}

fn opens_at(harness: &mut Harness, at: u64) -> bool {
    fence(harness, PROMOTION);
    !order(harness, StandbyOrder::Open(mark(at))).is_shut
}

/// Tries to set both periods, and returns what they are then.
fn set_periods(harness: &mut Harness, epoch: u64, seconds: u32) -> [u32; 2] {
    let retain = SettingsOrder::Retain(Retention { seconds, wall: 0 });
    for order in [retain, SettingsOrder::KeepHistory(seconds)] {
        send(harness, RestorePhase::Settings { epoch, order });
    }
    [ControlRequest::Retain(None), ControlRequest::History(ShardQuery::Status)].map(|control| {
        let ticket = harness.submit(Request::Control { shard: Some(GroupId(3)), control });
        let Answer::Control(responses) = harness.wait_for_answer(ticket) else { panic!() };
        match &responses[0] {
            ControlResponse::Retains { seconds } => *seconds,
            ControlResponse::History(report) => report.status.retain_seconds,
            other => panic!("got {other:?}"),
        }
    })
}

#[test]
fn only_the_present_follower_changes_a_period() {
    let mut harness = standing_by();
    assert_eq!(set_periods(&mut harness, 1, 100), [100; 2]);
    assert_eq!(set_periods(&mut harness, 0, 5), [100; 2]);
    fence(&mut harness, 2);
    assert_eq!(set_periods(&mut harness, 1, 5), [100; 2]);
    assert_eq!(set_periods(&mut harness, 2, 0), [0; 2]);
    assert!(opens_at(&mut harness, 1));
    for epoch in [0, 2, PROMOTION] {
        assert_eq!(set_periods(&mut harness, epoch, 5), [0; 2]);
    }
}

#[test]
fn a_new_leader_knows_what_the_latest_follower_noted() {
    let mut harness = standing_by();
    for epoch in [3, 2] {
        for order in [
            SettingsOrder::Follow(Timestamp(epoch)),
            SettingsOrder::Users([epoch].into()),
            SettingsOrder::ChosenDefault(epoch.to_string()),
        ] {
            send(&mut harness, RestorePhase::Settings { epoch, order });
        }
    }
    harness.fail_over('d');
    let ControlResponse::Provenance(known, chosen) = send(&mut harness, RestorePhase::Recall)
    else {
        panic!()
    };
    assert_eq!((known.backup_began, known.users), (Timestamp(3), [3].into()));
    assert_eq!(chosen, "3");
}

#[test]
fn each_add_of_a_round_is_made_once_whoever_leads_and_whatever_comes_again() {
    let mut harness = standing_by();
    for _ in 0..2 {
        for number in [0, 0, 1, 0, 2, 2] {
            stage(&mut harness, 1, number, number == 2, vec![add(1); 600]);
        }
        for _ in 0..12 {
            order(&mut harness, StandbyOrder::Apply(mark(2)));
            harness.pass(1);
            harness.fail_over('d');
        }
        apply(&mut harness);
    }
    assert_eq!(harness.run("GET d"), "Unavailable");
    assert!(order(&mut harness, StandbyOrder::Open(mark(2))).is_shut);
    assert!(!opens_at(&mut harness, 1) && opens_at(&mut harness, 2));
    assert_eq!(harness.run("GET d"), "1807");
}

#[test]
fn a_new_leader_goes_on_from_the_middle_of_a_chunk() {
    let mut harness = standing_by();
    stage(&mut harness, 1, 0, true, vec![add(1); 600]);
    harness.shard('d').stalls.proposals = true;
    let control = ControlRequest::Restore(1, RestorePhase::Standby(StandbyOrder::Apply(mark(2))));
    harness.submit(Request::Control { shard: Some(GroupId(3)), control });
    harness.pass(1);
    harness.shard('d').stalls.proposals = false;
    let report = order(&mut harness, StandbyOrder::Apply(mark(2)));
    let next = report.notes.standby.and_then(|it| it.round?.next);
    assert!(matches!(next, Some((0, 1..))), "{next:?}");
    harness.fail_over('d');
    apply(&mut harness);
    assert!(opens_at(&mut harness, 2));
    assert_eq!(harness.run("GET d"), "607");
}

#[test]
fn a_follower_that_has_been_fenced_cannot_make_its_round_whole() {
    let mut harness = standing_by();
    stage(&mut harness, 1, 0, false, vec![add(1)]);
    fence(&mut harness, PROMOTION);
    fence(&mut harness, 1);
    stage(&mut harness, 1, 1, true, vec![add(1)]);
    apply(&mut harness);
    assert!(opens_at(&mut harness, 1));
    assert_eq!(harness.run("GET d"), "7");
}

#[test]
fn a_later_follower_replaces_the_round_of_an_earlier_one() {
    let mut harness = standing_by();
    (0..2).for_each(|number| stage(&mut harness, 1, number, false, vec![add(1)]));
    fence(&mut harness, 2);
    stage(&mut harness, 2, 0, true, vec![add(100)]);
    apply(&mut harness);
    assert!(opens_at(&mut harness, 2));
    assert_eq!(harness.run("GET d"), "107");
}

#[test]
fn a_standby_opens_only_once_its_engine_has_every_outcome() {
    let mut harness = standing_by();
    let outcome = Outcome::Committed { outputs: Default::default(), memo: Default::default() };
    let content = Content::Receipt(Receipt { fingerprint: 0, outcome });
    stage(
        &mut harness,
        1,
        0,
        true,
        vec![Item::Outcome(Entry { name: script::key("d1"), content })],
    );
    harness.shard('d').stalls.engine = true;
    apply(&mut harness);
    assert!(!opens_at(&mut harness, 2));
    harness.shard('d').stalls.engine = false;
    harness.pass(100);
    assert!(opens_at(&mut harness, 2));
    assert_eq!(harness.run("OUTCOME d1"), "ok");
}

#[test]
fn a_change_that_does_not_fit_its_key_keeps_the_standby_shut() {
    let mut harness = standing_by();
    stage(&mut harness, 1, 0, true, vec![add(i64::MAX.into())]);
    apply(&mut harness);
    for order in [StandbyOrder::Fence { epoch: PROMOTION, cycles: 0 }, StandbyOrder::Open(mark(2))]
    {
        assert_eq!(send(&mut harness, RestorePhase::Standby(order)), ControlResponse::Invalid);
    }
    assert_eq!(harness.run("GET d"), "Unavailable");
}
