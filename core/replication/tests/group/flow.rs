//! Appends that are slow are not sent again, and appends that are lost are.

use crate::harness::Rig;

const LARGE: usize = 1 << 20;

/// A group with the default bounds on memory, whose next rows are large.
fn rig_with_large_rows() -> Rig {
    let mut rig = Rig::new();
    rig.tuning = Default::default();
    (0..3).for_each(|node| rig.restart(node));
    rig.write(1);
    rig.run(500);
    rig.value = vec![0; LARGE];
    rig
}

#[test]
fn an_append_that_takes_seconds_is_sent_once_and_keeps_its_leader() {
    let mut rig = rig_with_large_rows();
    let (leader, bytes) = (rig.leader(), rig.entry_bytes_sent);
    rig.append_delay_ms = 1500;
    (0..5).for_each(|_| rig.write(1));
    rig.within(5000, |rig| rig.is_settled());
    assert_eq!((rig.leader(), (rig.entry_bytes_sent - bytes) / LARGE), (leader, 2 * 5));
}

#[test]
fn a_follower_that_accepts_nothing_is_sent_a_bounded_number_of_bytes() {
    let mut rig = rig_with_large_rows();
    let (leader, bytes) = (rig.leader().unwrap(), rig.entry_bytes_sent);
    rig.cuts.insert(((leader + 1) % 3, leader));
    rig.write(20);
    let to_silent_follower = rig.entry_bytes_sent - bytes - 20 * LARGE;
    assert_eq!(to_silent_follower / LARGE, rig.tuning.bytes_in_flight / LARGE);
    rig.cuts.clear();
    rig.within(2000, |rig| rig.is_settled());
}

#[test]
fn a_lost_append_is_sent_again_once_however_slow_the_probe() {
    let mut rig = rig_with_large_rows();
    let leader = rig.leader().unwrap();
    rig.cuts.insert((leader, (leader + 1) % 3));
    rig.write(1);
    rig.cuts.clear();
    let bytes = rig.entry_bytes_sent;
    rig.append_delay_ms = 1000;
    rig.within(5000, |rig| rig.is_settled());
    assert_eq!((rig.entry_bytes_sent - bytes) / LARGE, 1);
}

#[test]
fn a_snapshot_whose_chunks_take_seconds_asks_for_few_of_them_twice() {
    let mut rig = Rig::new();
    rig.kill(2);
    rig.write(160);
    rig.run(500);
    rig.trim(0);
    rig.run(100);
    rig.chunk_delay_ms = 2000;
    rig.restart(2);
    rig.within(60_000, |rig| rig.is_settled());
    // The rig's disk puts eight rows in a chunk.
    assert!((20..=23).contains(&rig.chunks_sent), "{} chunks", rig.chunks_sent);
}
