use super::*;
use crate::limits::admission_keys::CONTENDED_QUEUE;

fn at(millis: u64) -> Instant {
    Instant(0) + Duration::from_millis(millis)
}

fn waiter(serial: u64, arrived: Instant) -> Waiter {
    let (submitted, who) = (arrived, Who::Call(serial as u32));
    Waiter { arrived, serial, submitted, who, cost: 1, is_pipelined: false }
}

#[test]
fn a_slow_node_throttles_a_key_only_while_its_writes_meet_contention() {
    let tuning = Tuning::default();
    let mut admission = Admission::new(&tuning);
    admission.set_slow(true);
    let key = admission.note_key(b"stock", false, at(0)).unwrap();
    for second in 0..20 {
        if second < 10 {
            admission.note_contention(key, 40, at(1000 * second));
        }
        admission.acquire(key, 1);
        admission.end_use_of_key(key, (0, true), &tuning, at(1000 * second));
        assert_eq!(admission.is_paced(key), second < 12, "after {second} s");
    }
}

#[test]
fn a_slow_node_serves_a_key_for_which_one_write_has_waited() {
    serve_after_contention(1);
}

/// An expected failure: journal/bugs/load/throttled-by-one-wait.md says why.
#[test]
#[should_panic(expected = "the next write is refused")]
fn a_slow_node_serves_a_key_as_soon_as_its_contention_is_over() {
    serve_after_contention(CONTENDED_QUEUE);
}

fn serve_after_contention(waiting: u32) {
    let tuning = Tuning::default();
    let mut admission = Admission::new(&tuning);
    admission.set_slow(true);
    let key = admission.note_key(b"stock", false, at(0)).unwrap();
    admission.note_contention(key, waiting, at(0));
    admission.acquire(key, 1);
    admission.end_use_of_key(key, (8000, true), &tuning, at(8));

    if admission.bottleneck(&[key], 1, 0).is_some() {
        admission.enqueue(key, waiter(0, at(100)), at(100));
    }
    assert_eq!(admission.sweep(&tuning, at(200), |_| None), [], "the next write is refused");
}

#[test]
fn an_overload_of_one_shard_refuses_no_burst_for_another() {
    let (tuning, now) = (Tuning::default(), at(0));
    let mut admission = Admission::new(&tuning);
    admission.set_shards(2);
    let [busy, idle] = [(GroupId(0), 200), (GroupId(1), 0)].map(|(shard, pressure)| {
        let (id, pressure) = (GateId::Shard(Class::Cold, shard), Pressure(pressure));
        let replies = Replies { count: 1, permits: 0, pressure, micros: 0, was_locked: false };
        admission.note_replies((Class::Cold, shard), replies, &tuning, now);
        (0..100).for_each(|serial| admission.enqueue(id, waiter(serial, now), now));
        id
    });
    admission.queue.detector.note_overload(now);
    assert!(admission.refuses_unheard(busy, true, &tuning, now));
    assert!(!admission.refuses_unheard(idle, true, &tuning, now));
    let refused = admission.sweep(&tuning, at(50), |_| None);
    assert_eq!(Vec::from_iter(refused.iter().map(|it| it.0)), [busy; 100]);
}

#[test]
fn an_overload_is_waited_out_unless_a_surge_brought_it() {
    let tuning = Tuning::default();
    for (offered, expected) in [(61_000, [true, true]), (64_000, [false, true])] {
        let mut admission = Admission::new(&tuning);
        let note = |it: &mut Admission, offered, served, seconds: u64| {
            it.advance(
                Totals { served, refused: 0, in_flight: (offered - served) as usize },
                0,
                LinkWait::default(),
                at(1000 * seconds),
            );
        };
        note(&mut admission, 30_000, 30_000, 30);
        note(&mut admission, 60_000, 60_000, 60);
        admission.queue.detector.note_overload(at(61_000));
        note(&mut admission, offered, 60_500, 61);
        let is_backlog = |now| admission.is_backlog(GateId::Worker, at(now));
        assert_eq!([61_000, 67_000].map(is_backlog), expected);
    }
}
