//! What a child keeps of an unfinished copy, when its parent has nothing left to give it.

use std::collections::BTreeMap;

use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, NodeId, Slot,
    collections::{
        List, OrderedKind, SortedSet,
        list::{ListStep, Side},
        sorted_set::{Only, Score, SortedSetStep},
    },
    rows::{Change, Changes, names::Prefix},
    split::{Chunk, Message, Session},
};
use tallyport_shard::{Child, Leader};

use crate::{
    harness::Harness,
    ordered_kinds::{run, steps},
    script::{SHARDS, key},
    shard::apply,
};

type Rows = BTreeMap<Blob, Blob>;

const NAMES: [&str; 5] = ["dtext", "dlong", "dhash", "dboard", "dqueue"];

fn score(harness: &mut Harness, members: impl Iterator<Item = (i64, i64)>) {
    let members =
        members.map(|(score, it)| (Score::new(score as f64).unwrap(), it.into())).collect();
    let add = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
    run(harness, steps("dboard", [SortedSet::op(&add)]));
}

fn stored(harness: &mut Harness, prefix: Prefix) -> Rows {
    harness.pass(100);
    let mut rows = harness.shard('d').committed_rows();
    rows.retain(|name, _| name[0] == prefix as u8);
    rows
}

/// The rows of one key, of which none holds another key's name.
fn rows_of(name: &str, rows: &Rows) -> Vec<(Blob, Blob)> {
    let key = key(name);
    let is_own = |row: &Blob| row.windows(key.len()).any(|it| *it == *key);
    rows.clone().into_iter().filter(|(row, _)| is_own(row)).collect()
}

/// Sends a child these rows, and then that there is no more. A new leader takes over after so many entries.
fn sift(copy: &Rows, failover_after: u64, clock: &mut Clock) -> Rows {
    let parent = Address { node: NodeId(1), endpoint: Endpoint::Group(GroupId(3)) };
    let mut changes = Changes::default();
    copy.iter().for_each(|(row, value)| changes.push(Change::Put { row, value }));
    let chunk = Chunk { number: 0, changes: changes.take(), keys: None };
    let (mut rows, mut child) = (Rows::new(), Child::new(GroupId(SHARDS), Slot(0), &[]).unwrap());
    child.receive(parent, Message::Chunk(Session { term: 1, count: 1 }, chunk), true, clock);
    let (mut entries, mut earlier) = (0, 0);
    while child.finished_after().is_none() {
        child.receive(parent, Message::OnlySettings(1, Default::default()), true, clock);
        if let Some(query) = child.take_query() {
            child.loaded(&query.answer(&rows), clock).unwrap();
        }
        let Some(entry) = child.take_batch() else { continue };
        apply(&mut rows, &entry);
        entries += 1;
        child.stored(entries - earlier);
        let ledger = Leader::txn_records_query().answer(&rows);
        if entries == failover_after && !Child::is_shard(&ledger) {
            (child, earlier) = (Child::new(GroupId(SHARDS), Slot(0), &ledger).unwrap(), entries);
        }
    }
    rows
}

#[test]
fn a_child_keeps_just_the_whole_keys_of_a_copy_that_ends_or_moves_on_at_any_row() {
    let mut harness = Harness::new();
    let long = "x".repeat(5000);
    harness
        .run(&format!("SET dtext 1, EXPIRE dtext, SET dlong {long}, SET dhash.a 1, SET dhash.b 1"));
    score(&mut harness, (100..250).map(|it| (it, it)));
    let elements = (0..9).map(Into::into).collect();
    let push = ListStep::Push { side: Side::Right, elements, creates: true };
    run(&mut harness, steps("dqueue", [List::op(&push)]));
    let (before, expiries) =
        (stored(&mut harness, Prefix::Data), stored(&mut harness, Prefix::Expiries));
    // Neither collection changes its size.
    score(&mut harness, [(240, 101)].into_iter());
    run(&mut harness, steps("dqueue", [List::op(&ListStep::Rotate(Side::Left, Side::Right))]));
    let after = stored(&mut harness, Prefix::Data);

    harness.run("DEL dtext");
    harness.fail_over('d');

    let clock = &mut harness.shard('d').clock;
    for (place, cut) in before.keys().enumerate() {
        let mut copy = before.clone();
        copy.split_off(cut);
        for rest in [Rows::new(), after.clone().split_off(cut)] {
            copy.extend(rest);
            let mut kept = sift(&copy, place as u64 % 3, clock);
            let has_text = !rows_of("dtext", &copy).is_empty();
            assert_eq!(expiries.keys().all(|it| kept.contains_key(it)), has_text);
            kept.retain(|name, _| name[0] == Prefix::Data as u8);
            for name in NAMES {
                let [copied, kept, before, after] =
                    [&copy, &kept, &before, &after].map(|it| rows_of(name, it));
                // A head differs only by its version.
                let is_whole = |state: &[_]| !copied.is_empty() && copied[1..] == state[1..];
                let expected =
                    if is_whole(&before) || is_whole(&after) { copied } else { Vec::new() };
                assert!(
                    kept == expected,
                    "{name} has {} rows, after a cut at row {place}",
                    kept.len()
                );
            }
        }
    }
}

/// An expected failure: journal/bugs/recovery/unfinished-copy-survives.md says why.
#[test]
#[should_panic(expected = "fields of two moments")]
fn a_child_keeps_no_hash_whose_fields_were_copied_on_both_sides_of_a_write() {
    let mut harness = Harness::new();
    harness.run("SET dhash.a 1, SET dhash.b 0");
    let before = stored(&mut harness, Prefix::Data);
    harness.run("SET dhash.a 0, SET dhash.b 1");
    let after = stored(&mut harness, Prefix::Data);
    let mut copy = before.clone();
    copy.extend(rows_of("dhash", &after).pop());

    let kept = sift(&copy, 0, &mut harness.shard('d').clock);
    let [kept, before, after] = [&kept, &before, &after].map(|it| rows_of("dhash", it));
    assert!(before.len() == 3 && after.len() == 3, "it has a head and a row for each field");
    let is_whole = |state: &[_]| kept[1..] == state[1..];
    assert!(kept.is_empty() || is_whole(&before) || is_whole(&after), "fields of two moments");
}
