//! A shard that is being restored serves nobody, and only an empty one is ever claimed.

use tallyport_model::{
    Blob, GroupId,
    collections::CollectionKind,
    control::{Content, ControlRequest, Entry, RestorePhase},
    request::{Outcome, Receipt, Request, Ticket},
    step::Output,
};

use crate::{
    harness::{Harness, Kind},
    script,
};

#[test]
fn keys_or_receipts_prevent_a_claim() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE a 1 CLAIM"), "[Occupied]");
    assert_eq!(harness.run("OUTCOME d1"), "aborted: Fenced");
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
    harness.fail_over('d');
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Occupied]");
}

#[test]
fn a_claimed_shard_stays_shut_until_it_is_finished() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Done]");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Done]");
    harness.fail_over('d');
    assert_eq!(harness.run("RESTORE d 1 CANCEL"), "[Occupied]");
    assert_eq!(harness.run("RESTORE d 2 CLAIM"), "[Occupied]");
    for line in ["GET d", "SET d 1", "OUTCOME d1", "PIN"] {
        assert_eq!(harness.run(line), "Unavailable", "{line}");
    }
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Done]");
    assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Done]");
    assert_eq!(harness.run("ADD d 1"), "ok");
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Restored]");
    assert_eq!(harness.run("GET d"), "8");
}

#[test]
fn a_key_that_was_known_to_be_missing_is_found_after_the_restore() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET d"), "nil");
    for stage in ["CLAIM", "CANCEL", "CLAIM", "FILL", "FINISH"] {
        assert_eq!(harness.run(&format!("RESTORE d 1 {stage}")), "[Done]");
    }
    assert_eq!(harness.run("GET d"), "7");
}

#[test]
fn a_receipt_that_the_engine_lacks_prevents_a_claim_too() {
    let mut harness = Harness::new();
    harness.shard('d').stalls.engine = true;
    assert_eq!(harness.run("OUTCOME d1"), "aborted: Fenced");
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Occupied]");
}

#[test]
fn a_shard_is_not_claimed_while_an_intent_may_yet_write_to_it() {
    let mut harness = Harness::new();
    let pending = harness.prepare("SET d 1, ADD a 1");
    let claim = harness.send("RESTORE d 1 CLAIM");
    harness.pass(100);
    assert_eq!([harness.decide(&pending), harness.wait(claim)], ["ok", "[Occupied]"]);
}

fn order(harness: &mut Harness, phase: RestorePhase) -> Ticket {
    let shard = Some(GroupId(script::shard_number('d') as u16));
    harness.submit(Request::Control { shard, control: ControlRequest::Restore(1, phase) })
}

#[test]
fn a_claim_ends_a_snapshot_and_an_inspection_does_not() {
    let mut harness = Harness::new();
    harness.run("PIN");
    let inspection = order(&mut harness, RestorePhase::Inspect);
    assert_eq!(harness.wait(inspection), "[Done]");
    assert_eq!(harness.run("PINNED GET d"), "nil");
    for stage in ["CLAIM", "FILL", "FINISH"] {
        assert_eq!(harness.run(&format!("RESTORE d 1 {stage}")), "[Done]");
        assert_eq!(harness.run("PINNED GET d"), "SnapshotLost");
    }
    assert_eq!(harness.run("GET d"), "7");
    harness.run("UNPIN");
}

#[test]
fn a_shard_that_always_has_a_write_that_changes_nothing_is_claimed() {
    let mut harness = Harness::new();
    harness.delay(Kind::Resolve);
    harness.send("DEL d1, ADD a 1");
    let claim = harness.send("RESTORE d 1 CLAIM");
    for number in 2..30 {
        let earlier = harness.intercept(Kind::Resolve);
        harness.delay(Kind::Resolve);
        harness.send(&format!("DEL d{number}, ADD a 1"));
        harness.deliver(&earlier);
        harness.pass(100);
    }
    assert_eq!(harness.answer(claim), "[Done]");
    harness.allow(Kind::Resolve);
}

#[test]
fn a_busy_shard_serves_again_if_its_claim_is_not_repeated() {
    let mut harness = Harness::new();
    let pending = harness.prepare("DEL d1, ADD a 1");
    harness.use_coordinator_ahead_by(0);
    harness.send("RESTORE d 1 CLAIM");
    harness.kill_coordinator();
    assert_eq!(harness.decide(&pending), "ok");
    harness.pass(2000);
    assert_eq!(harness.run("SET d 1"), "ok");
}

fn fill(harness: &mut Harness, name: Blob, contents: Vec<Content>) -> String {
    let entries = contents.into_iter().map(|content| Entry { name: name.clone(), content });
    let ticket = order(harness, RestorePhase::Fill(entries.collect()));
    harness.wait(ticket)
}

fn claimed() -> Harness {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Done]");
    harness
}

#[test]
fn a_shard_that_lacks_entries_takes_no_later_ones_and_stays_shut() {
    let mut harness = claimed();
    let fill = |after, through| {
        let entries = vec![Entry { name: script::key("d"), content: string(1) }];
        RestorePhase::FillAfter { source: 3, after, through, entries }
    };
    let finish = |filled: &[_]| RestorePhase::FinishAfter {
        filled: filled.to_vec(),
        keys: 1,
        retention_cutoff: 0,
    };
    for (phase, is_taken) in [
        (fill(5, 9), false),
        (fill(0, 5), true),
        (fill(9, 12), false),
        (finish(&[(3, 9)]), false),
        (fill(5, 9), true),
        (fill(0, 5), true),
        (finish(&[(3, 9), (4, 1)]), false),
        (finish(&[(3, 9)]), true),
    ] {
        let ticket = order(&mut harness, phase.clone());
        let answer = harness.wait(ticket);
        let expected = if is_taken { "[Done]" } else { "[Restoring" };
        assert!(answer.starts_with(expected), "{phase:?} got {answer}");
    }
    let again = order(&mut harness, finish(&[(3, 9)]));
    assert_eq!([harness.wait(again), harness.run("GET d")], ["[Restored]", "7"]);
}

fn string(length: usize) -> Content {
    Content::String { value: Blob::new(&vec![b'7'; length]), expires: None }
}

fn field(name: &str, value: &str) -> Content {
    Content::Field { field: name.into(), value: value.into() }
}

fn hash(size: u64, bytes: u64) -> Content {
    Content::Collection { size, kind: CollectionKind::HASH, expires: None, bytes }
}

#[test]
fn a_shard_whose_entries_do_not_fit_together_stays_shut() {
    let set = Content::Collection { size: 1, kind: CollectionKind::SET, expires: None, bytes: 2 };
    let unweighed =
        Content::UnweighedCollection { size: 1, kind: CollectionKind::HASH, expires: None };
    let expiring = Content::String { value: "7".into(), expires: Some(i64::MAX) };
    let forgeries = [
        vec![field("f", "v"), hash(u64::MAX, 2)],
        vec![field("f", "v"), hash(1, u64::MAX)],
        vec![field("f", "v"), hash(1, 1)],
        vec![field("f", "v"), field("g", ""), field("", ""), hash(2, 3)],
        vec![field("f", "v"), field("f", "v"), hash(2, 4)],
        vec![field("f", "v"), unweighed],
        vec![field("f", "v"), set],
        vec![field("f", "v"), string(1)],
        vec![field("f", "v")],
        vec![hash(0, 0)],
        vec![string(5000), string(1)],
        vec![string(5000), field("f", "v"), hash(1, 2)],
        vec![expiring, string(1)],
        vec![],
    ];
    for (number, contents) in forgeries.into_iter().enumerate() {
        let mut harness = claimed();
        assert_eq!(fill(&mut harness, script::key("d"), contents), "[Done]");
        for _ in 0..2 {
            assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Invalid]", "forgery {number}");
            assert_eq!(harness.run("ALL d"), "Unavailable");
        }
        // A leader that has seen a key with an expiry time goes on waking for it.
        harness.rebuild_empty('d');
    }
}

#[test]
fn a_head_cannot_count_the_fields_of_another_key() {
    for (head, other) in [("d1", "d2"), ("d2", "d1")] {
        let mut harness = claimed();
        fill(&mut harness, script::key(head), vec![hash(1, 2)]);
        fill(&mut harness, script::key(other), vec![field("f", "v")]);
        assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Invalid]");
    }
}

#[test]
fn an_entry_that_no_client_could_have_stored_is_refused() {
    let receipt = |outputs, memo: usize| {
        let outcome = Outcome::Committed { outputs, memo: Blob::new(&vec![0; memo]) };
        Content::Receipt(Receipt { fingerprint: 0, outcome })
    };
    let miscounted = tallyport_model::codec::decode(&[2, 4, 1, b'f', 1, b'v']).unwrap();
    let (mut harness, long) = (claimed(), "d".repeat(5000));
    let forgeries = [
        ("e", string(1)),
        (&long, string(1)),
        ("d", string(2 << 20)),
        ("d", field(&long, "v")),
        ("d", field("f", &"v".repeat(2 << 20))),
        ("d", receipt(Default::default(), 1 << 20)),
        ("d", receipt(vec![Output::String(Blob::new(&vec![0; 2 << 20]))].into(), 0)),
        ("d", receipt([Output::Fields(miscounted)].into(), 0)),
    ];
    for (name, content) in forgeries {
        assert_eq!(fill(&mut harness, script::key(name), vec![content]), "[Invalid]");
    }
}

#[test]
fn a_check_begins_again_after_a_further_entry() {
    let mut harness = claimed();
    fill(&mut harness, script::key("d"), vec![field("f", "v"), hash(1, 2)]);
    let miscounted = order(&mut harness, RestorePhase::Finish { keys: 2, retention_cutoff: 0 });
    assert_eq!(harness.wait(miscounted), "[Invalid]");
    fill(&mut harness, script::key("d"), vec![field("g", "v")]);
    assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Invalid]");
    fill(&mut harness, script::key("d"), vec![hash(2, 4)]);
    assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Done]");
    assert_eq!(harness.run("ALL d"), "2-fields");
}

#[test]
fn a_long_check_tells_of_its_progress_and_outlasts_its_leaders() {
    const FIELDS: u64 = 8;
    let (mut harness, value) = (claimed(), "v".repeat(1 << 20));
    for number in 0..FIELDS {
        fill(&mut harness, script::key("d"), vec![field(&number.to_string(), &value)]);
    }
    fill(&mut harness, script::key("d"), vec![hash(FIELDS, FIELDS * (1 + (1 << 20)))]);
    // Each leader reads one page.
    for _ in 0..FIELDS {
        harness.fail_over('d');
        harness.pass(500);
        harness.shard('d').stalls.loads = true;
        let finish = harness.send("RESTORE d 1 FINISH");
        harness.pass(100);
        let shard = harness.shard('d');
        for (load, rows) in std::mem::take(&mut shard.loads) {
            shard.leader.loaded(load, rows, &mut shard.clock).unwrap();
        }
        assert_eq!(harness.wait(finish), "[Checking]");
    }
    harness.fail_over('d');
    assert_eq!(harness.run("RESTORE d 1 FINISH"), "[Done]");
    assert!(harness.shard('d').loaded_bytes < 1 << 20);
}

#[test]
fn a_shard_opens_as_soon_as_its_engine_has_its_entries_and_need_not_be_told_again() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("RESTORE d 1 CLAIM"), "[Done]");
    harness.shard('d').stalls.engine = true;
    assert_eq!(harness.run("RESTORE d 1 FILL"), "[Done]");
    let finish = harness.send("RESTORE d 1 FINISH");
    harness.pass(50);
    assert!(!harness.is_answered(finish));
    harness.shard('d').stalls.engine = false;
    harness.pass(50);
    assert_eq!(harness.answer(finish), "[Done]");
}
