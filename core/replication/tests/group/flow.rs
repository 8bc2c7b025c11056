//! Appends that are slow are not sent again, and appends that are lost are.

use tallyport_model::replication::{Body, Message};

use crate::harness::{Harness, replica};

const LARGE: usize = 1 << 20;

/// A group with the default bounds on memory, whose next rows are large.
fn harness_with_large_rows() -> Harness {
    let mut harness = Harness::new();
    harness.tuning = Default::default();
    (0..3).for_each(|node| harness.restart(node));
    harness.write(1);
    harness.run(500);
    harness.value = vec![0; LARGE];
    harness
}

#[test]
fn an_append_that_takes_seconds_is_sent_once_and_keeps_its_leader() {
    let mut harness = harness_with_large_rows();
    let (leader, bytes) = (harness.leader(), harness.entry_bytes_sent);
    harness.append_delay_ms = 1500;
    (0..5).for_each(|_| harness.write(1));
    harness.within(5000, |harness| harness.is_settled());
    assert_eq!((harness.leader(), (harness.entry_bytes_sent - bytes) / LARGE), (leader, 2 * 5));
}

#[test]
fn a_follower_that_accepts_nothing_is_sent_a_bounded_number_of_bytes() {
    let mut harness = harness_with_large_rows();
    let (leader, bytes) = (harness.leader().unwrap(), harness.entry_bytes_sent);
    harness.cuts.insert(((leader + 1) % 3, leader));
    harness.write(20);
    let to_silent_follower = harness.entry_bytes_sent - bytes - 20 * LARGE;
    assert_eq!(to_silent_follower / LARGE, harness.tuning.bytes_in_flight / LARGE);
    harness.cuts.clear();
    harness.within(2000, |harness| harness.is_settled());
}

#[test]
fn a_leader_whose_engine_pauses_takes_a_burst_and_holds_it_only_while_memory_lasts() {
    let accepted_and_held = |share| {
        let mut harness = harness_with_large_rows();
        let (leader, tuning) = (harness.leader().unwrap(), harness.tuning.clone());
        harness.group(leader).set_memory(2 * LARGE, 8 * LARGE, &tuning);
        harness.group(leader).constrain(share);
        harness.nodes[leader].disk.engine_stalled = true;
        let mut propose = || {
            harness.run(20);
            harness.propose(leader)
        };
        let accepted = (0..12).filter_map(|_| propose()).count();
        (accepted, harness.group(leader).memory() / LARGE)
    };
    assert_eq!(accepted_and_held(None), (8, 8));
    // A constrained replica leaves the burst in its log.
    assert!(matches!(accepted_and_held(Some(2 * LARGE)), (8, ..=2)));
}

#[test]
fn a_lost_append_is_sent_again_once_however_slow_the_probe() {
    let mut harness = harness_with_large_rows();
    let leader = harness.leader().unwrap();
    harness.cuts.insert((leader, (leader + 1) % 3));
    harness.write(1);
    harness.cuts.clear();
    let bytes = harness.entry_bytes_sent;
    harness.append_delay_ms = 1000;
    harness.within(5000, |harness| harness.is_settled());
    assert_eq!((harness.entry_bytes_sent - bytes) / LARGE, 1);
}

#[test]
fn a_snapshot_whose_chunks_take_seconds_asks_for_few_of_them_twice() {
    let mut harness = Harness::new();
    harness.kill(2);
    harness.write(160);
    harness.run(500);
    harness.trim(0);
    harness.run(100);
    harness.chunk_delay_ms = 2000;
    harness.restart(2);
    harness.within(60_000, |harness| harness.is_settled());
    // The rig's disk puts eight rows in a chunk.
    assert!((20..=23).contains(&harness.chunks_sent), "{} chunks", harness.chunks_sent);
}

#[test]
fn a_snapshot_has_several_chunks_in_flight_and_goes_on_when_those_are_lost() {
    for loses_some in [false, true] {
        let mut harness = Harness::new();
        harness.kill(2);
        harness.write(800);
        harness.run(500);
        harness.trim(0);
        harness.run(100);
        harness.chunk_delay_ms = 40;
        harness.restart(2);
        harness.within(5000, |harness| harness.chunks_sent >= 30);
        let is_chunk = |it: &&Message| matches!(it.body, Body::SnapshotChunk { .. });
        harness.within(200, |harness| harness.messages_on_the_way().filter(is_chunk).count() == 6);
        if loses_some {
            harness.lose_messages();
        }
        harness.within(5000, |harness| harness.is_settled());
        assert_eq!(harness.chunks_sent, if loses_some { 106 } else { 100 });
    }
}

#[test]
fn a_constrained_leader_reads_back_the_small_entries_that_it_has_yet_to_apply() {
    let mut harness = Harness::new();
    let (leader, tuning) = (harness.leader().unwrap(), harness.tuning.clone());
    harness.run(2000);
    let stored = harness.group(leader).last_stored();
    harness.group(leader).set_memory(0, 8 * LARGE, &tuning);
    harness.group(leader).constrain(Some(0));
    let stall_followers = |harness: &mut Harness, is_stalled| {
        (1..3).for_each(|nth| harness.nodes[(leader + nth) % 3].disk.log_stalled = is_stalled);
    };
    stall_followers(&mut harness, true);
    for _ in 0..3 {
        harness.propose(leader).unwrap();
        harness.run(20);
    }
    stall_followers(&mut harness, false);
    harness.within(3000, |harness| harness.group(leader).last_stored() >= stored + 3);
}

/// Node 0 leads, and has dropped from its memory all but the end of its log. Node 1 has missed the last
/// entries, and node 2 is dead. So nothing commits until node 0 has read those back.
fn lag_and_lose_a_follower(harness: &mut Harness) {
    harness.nodes[1].paused = true;
    harness.nodes[0].disk.fetches_stalled = true;
    harness.cuts.insert((0, 1));
    harness.write(40);
    harness.run(200);
    harness.kill(2);
    harness.cuts.clear();
    harness.nodes[1].paused = false;
    harness.run(600);
    harness.nodes[0].disk.fetches_stalled = false;
}

#[test]
fn a_leader_reads_back_what_its_majority_needs_although_the_budget_is_spent() {
    let mut harness = Harness::new();
    harness.group(0).constrain(Some(0));
    lag_and_lose_a_follower(&mut harness);
    let row = harness.propose(0).unwrap();
    harness.within(1000, |harness| harness.committed.contains(&row));
}

#[test]
fn a_leader_reads_back_what_its_majority_needs_before_what_its_own_engine_does() {
    let mut harness = Harness::new();
    harness.group(0).set_memory(0, LARGE, &Default::default());
    harness.nodes[0].disk.fetches_stalled = true;
    harness.write(800);
    lag_and_lose_a_follower(&mut harness);
    let row = harness.propose(0).unwrap();
    harness.within(1000, |harness| harness.committed.contains(&row));
    assert!(harness.group(0).last_stored() < 400, "the commit has waited for the engine");
    harness.within(3000, |harness| harness.has_everything(0));
}

#[test]
fn a_follower_answers_once_for_all_the_appends_that_one_sync_saves() {
    for has_short_path in [true, false] {
        let mut harness = Harness::new();
        harness.run(100);
        harness.has_short_path = has_short_path;
        harness.nodes[1].disk.log_stalled = true;
        harness.write(3);
        harness.nodes[1].disk.log_stalled = false;
        let last = harness.report(1).last_index;
        for _ in 0..3 {
            for done in harness.nodes[1].disk.run() {
                harness.group(1).disk_done(replica(1), done);
            }
        }
        harness.turn(1);
        let sent = harness.sent_once_written(1);
        assert!(
            matches!(sent[..], [Message { body: Body::AppendAccepted { index }, .. }] if index == last)
        );
    }
}
