//! Each command has one deadline, which runs from when the node read it.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Blob, Instant, Slot, SlotMap, Timestamp,
    request::{Answer, Outages, Outcome, Request, Ties},
    step::{Output, Reason, StepError},
};
use tallyport_redis::{Call, CallId, Moment, Response, Session, limits::*};

/// A session and a clock that counts milliseconds.
struct Harness {
    session: Session,
    now: u64,
}

impl Harness {
    fn new(commands: &str) -> Harness {
        let mut harness = Harness { session: Session::new(1), now: 0 };
        harness.send(commands);
        harness
    }

    fn instant(&self) -> Instant {
        Instant(0) + Duration::from_millis(self.now)
    }

    fn send(&mut self, commands: &str) {
        self.session.receive(commands.replace('|', "\r\n").as_bytes(), self.instant());
    }

    /// The next request, and from when its time runs.
    fn poll(&mut self) -> Option<(CallId, Request, u64)> {
        let now = self.instant();
        match self.session.poll(now)? {
            (id, Call::Request(Request::Continuation { begun, request, .. })) => {
                Some((id, *request, begun.0 / 1_000_000))
            }
            (id, Call::Request(request)) => Some((id, request, self.now)),
            (id, _) => {
                let agreed = Some([now.0 as i64 / 1_000_000; 2]);
                let moment = Moment {
                    now,
                    wall: Timestamp(now.0),
                    told: Timestamp(now.0),
                    agreed,
                    serial: 0,
                };
                self.session.respond(id, Response::Moment(moment));
                self.poll()
            }
        }
    }

    /// Answers the next request after `millis`, and returns from when its time ran.
    fn answer(&mut self, millis: u64, answer: impl FnOnce(&Request) -> Answer) -> Option<u64> {
        let (id, request, begun) = self.poll()?;
        self.now += millis;
        self.session.respond(id, Response::Answer(answer(&request)));
        Some(begun)
    }

    fn take_replies(&mut self) {
        self.session.written(self.session.output().len());
    }
}

fn success(request: &Request) -> Answer {
    let outputs = |steps: &[tallyport_model::step::Step]| {
        vec![Output::Nil; steps.iter().filter(|step| step.answered).count()]
    };
    match request {
        Request::Read(steps) | Request::MergedRead(steps) => {
            Answer::Snapshot { at: Timestamp(1), outputs: outputs(&steps.to_vec()).into() }
        }
        Request::Write { steps, .. } | Request::MergedWrite { steps, .. } => {
            Answer::Final(Outcome::Committed {
                outputs: outputs(&steps.to_vec()).into(),
                memo: Default::default(),
            })
        }
        other => panic!("{other:?}"),
    }
}

fn on_one_key(count: usize) -> String {
    (0..count).map(|n| format!("TXN {n} SET k v|")).collect()
}

#[test]
fn waits_do_not_add_up_behind_a_key_a_batch_or_a_command_that_goes_alone() {
    for commands in [&on_one_key(4), "GET a|GET b|GET c|GET d|", "WATCH a|KEYS *|RENAME a b|DEL a|"]
    {
        let mut harness = Harness::new(commands);
        assert_eq!(harness.answer(700, |_| Answer::Unavailable), Some(0));
        harness.send("WATCH later|");
        let begun: Vec<_> =
            std::iter::from_fn(|| harness.answer(700, |_| Answer::Unavailable)).collect();
        let (later, earlier) = begun.split_last().unwrap();
        assert!(earlier.len() >= 3 && earlier.iter().all(|&it| it == 0), "{commands}: {begun:?}");
        assert_eq!(*later, 700, "{commands}");
    }
}

#[test]
fn a_long_pipeline_that_is_being_served_does_not_run_out_of_time() {
    let mut harness = Harness::new(&on_one_key(3000));
    for served in 0..3000 {
        let (now, begun) = (harness.now, harness.answer(2, success).unwrap());
        assert!(now - begun <= 4 * PROMPT_RUN as u64, "{served}: {begun} at {now}");
        assert!(served >= PROMPT_RUN || begun == 0);
        harness.take_replies();
    }
}

#[test]
fn commands_that_succeed_beside_a_slow_key_give_those_that_wait_for_it_no_extra_time() {
    let others = |round| (0..200).map(move |n| format!("TXN {round}-{n} DEL {round}-{n}|"));
    let round = |n| format!("TXN {n} SET slow v|{}", others(n).collect::<String>());
    let mut harness = Harness::new(&(0..3).map(round).collect::<String>());
    for _ in 0..3 {
        let (slow, request, begun) = harness.poll().unwrap();
        assert_eq!(begun, 0);
        while harness.answer(1, success).is_some() {}
        harness.session.respond(slow, Response::Answer(success(&request)));
        harness.take_replies();
    }
}

#[test]
fn time_does_not_run_while_the_client_leaves_its_replies_untaken() {
    let mut harness = Harness::new("GET a|GET b|");
    let outputs = vec![Output::String("v".repeat(MAX_VALUE_BYTES)[..].into())];
    harness.answer(1, |_| Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() });
    harness.session.written(10);
    assert!(harness.poll().is_none());
    harness.now = 60_000;
    harness.take_replies();
    assert_eq!(harness.answer(1, success), Some(60_000));
}

#[test]
fn the_oldest_command_starts_however_many_later_ones_are_in_flight() {
    let later: String = (0..300).map(|n| format!("TXN {n} GET k{n}|")).collect();
    let mut harness = Harness::new(&format!("SET a 1|TXN first GET a|{later}"));
    let in_flight: Vec<_> = std::iter::from_fn(|| harness.poll()).collect();
    let is_plain =
        |request: &Request| matches!(request, Request::Write { idempotency_key: None, .. });
    let (id, request, _) = in_flight.iter().find(|it| is_plain(&it.1)).unwrap();
    harness.session.respond(*id, Response::Answer(success(request)));
    let Some((_, Request::Write { idempotency_key: Some(idempotency_key), .. }, _)) =
        harness.poll()
    else {
        panic!()
    };
    assert_eq!(*idempotency_key.id, *b"first");
}

#[test]
fn a_read_is_not_refused_because_an_older_one_in_its_batch_was_late() {
    let mut harness = Harness::new("GET first|");
    harness.answer(1, success);
    harness.send("DEL slow|GET a|GET b|");
    let (slow, ..) = harness.poll().unwrap();
    harness.now = 2500;
    harness.send("GET c|");
    harness.session.respond(slow, Response::Answer(Answer::Unknown));
    assert_eq!(harness.answer(0, |_| Answer::Overloaded), Some(1));
    assert_eq!(harness.answer(0, success), Some(2500));
}

#[test]
fn a_lifetime_counts_from_when_its_command_starts_however_long_it_was_queued() {
    let large = format!("MULTI|SET k v PX 1000|{}EXEC|", format!("DEL {:0>100}|", 0).repeat(500));
    for commands in [
        "SET k v PX 1000|",
        "PEXPIRE k 1000|PEXPIRE j 1000|",
        "MULTI|TXID b|PSETEX k 1000 v|EXEC|",
        "MULTI|SET k v PX 1000|RENAME k j|EXEC|",
        &large,
    ] {
        let mut harness = Harness::new("DEL warm-up|");
        harness.answer(0, success);
        harness.send(&format!("TXN a DEL k|{commands}"));
        let (first, request, _) = harness.poll().unwrap();
        for _ in 0..3 {
            assert!(harness.poll().is_none());
            harness.take_replies();
        }
        harness.now = 1500;
        harness.session.respond(first, Response::Answer(success(&request)));
        let started = format!("{:?}", harness.poll().unwrap().1);
        assert!(
            started.contains("Until(2500)") && !started.contains("Until(1000)"),
            "{started:.200}"
        );
    }
}

#[test]
fn a_small_command_is_not_taken_for_a_large_one_because_of_the_unparsed_input_behind_it() {
    // Refusing this MULTI for want of memory would have the commands of its block run one by one.
    let mut harness = Harness::new("GET a|*1|$5|MU");
    let outputs = vec![Output::String("v".repeat(MAX_VALUE_BYTES)[..].into())];
    harness.answer(1, |_| Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() });
    harness.send(&format!("LTI|{}", "PING|".repeat(10_000)));
    assert!(harness.poll().is_none());
    assert_eq!(harness.session.large_command(), None);
}

#[test]
fn a_long_queue_that_has_run_out_of_time_is_refused_at_once_and_later_commands_are_not() {
    for commands in [on_one_key(300), "INCR k|GET k|".repeat(150)] {
        let mut harness = Harness::new(&commands);
        harness.answer(MAX_QUEUE_WAIT.as_millis() as u64, |_| Answer::Unavailable);
        harness.send("DEL k|");
        assert_eq!(harness.answer(1, |_| Answer::Unknown), Some(2500));
        let replies = String::from_utf8_lossy(harness.session.output());
        assert_eq!(replies.matches("-OVERLOADED").count(), 299);
    }
}

#[test]
fn a_lifetime_does_not_run_while_the_client_leaves_its_replies_untaken() {
    let mut harness = Harness::new("GET a|SET k v PX 1000|");
    let (read, ..) = harness.poll().unwrap();
    assert!(harness.poll().is_none());
    // The time is asked for, and is told just as the read's reply fills the output.
    harness.now = 1;
    let now = harness.instant();
    let Some((clock, Call::Moment)) = harness.session.poll(now) else { panic!() };
    let agreed = Some([now.0 as i64 / 1_000_000; 2]);
    let moment = Moment { now, wall: Timestamp(now.0), told: Timestamp(now.0), agreed, serial: 0 };
    harness.session.respond(clock, Response::Moment(moment));
    let outputs = vec![Output::String("v".repeat(MAX_VALUE_BYTES)[..].into())];
    harness.session.respond(
        read,
        Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() }),
    );
    harness.session.written(10);
    harness.now = 60_000;
    harness.take_replies();
    let started = format!("{:?}", harness.poll().unwrap().1);
    assert!(started.contains("Until(61000)"), "{started}");
}

/// How many requests serve a pipeline of 1,000 commands, of which one in 20 names a key that has
/// failed before.
fn requests_beside_a_failing_key(command: &str, failure: Answer) -> usize {
    let key = |n| if n % 20 == 0 { "bad".into() } else { format!("k{n}") };
    let commands = |count| (0..count).map(|n| command.replace("KEY", &key(n))).collect::<String>();
    let mut harness = Harness::new(&commands(40));
    let answer = |request: &Request| match request {
        Request::Outages => Answer::Outages(Outages {
            slots: SlotMap::even(1),
            lost: Vec::new(),
            suspected: Vec::new(),
        }),
        _ if format!("{request:?}").contains("bad") => failure.clone(),
        _ => success(request),
    };
    while harness.answer(0, answer).is_some() {}
    harness.take_replies();
    harness.send(&commands(1000));
    let requests = std::iter::from_fn(|| harness.answer(0, answer)).count();
    let replies = String::from_utf8_lossy(harness.session.output());
    assert_eq!(replies.lines().filter(|reply| reply.starts_with('-')).count(), 50);
    requests
}

#[test]
fn a_key_that_keeps_failing_does_not_keep_splitting_batches() {
    let wrong_type = Outcome::Aborted(StepError { reason: Reason::WrongType, position: 1 });
    let writes = requests_beside_a_failing_key("SET KEY 1|", Answer::Final(wrong_type));
    let reads = requests_beside_a_failing_key("GET KEY|", Answer::Unavailable);
    assert!(writes <= 110 && reads <= 110, "{writes} and {reads} requests");
}

#[test]
fn input_that_waited_while_the_node_stood_still_changes_nothing() {
    for (before, after) in [
        ("SET k 1|SET k 2|INCR n|", ""),
        ("SET k 1 EX 5|", ""),
        ("MULTI|DEL k|EXEC|", ""),
        ("ASYNC 1 DEL k|", ""),
        ("ACL DELUSER ann|", ""),
        ("*2|$3|DEL|$1|", "k|"),
    ] {
        let mut harness = Harness::new(before);
        harness.session.mark_input_stale(harness.instant());
        assert!(harness.poll().is_none(), "{before}");
        harness.now = 1;
        harness.send(after);
        assert!(harness.poll().is_none(), "{before}");
        assert!(String::from_utf8_lossy(harness.session.output()).contains("-OVERLOADED"));
        harness.now = 2;
        harness.send("DEL k|");
        assert_eq!(harness.answer(1, success), Some(2), "{before}");
    }
}

#[test]
fn a_write_with_an_id_is_never_stale_since_its_client_can_fence_it() {
    for commands in
        ["TXN 1 DEL k|", "MULTI|TXID 1|DEL k|EXEC|", "ASYNC 1 TXN 1 DEL k|", "OUTCOME 1|"]
    {
        let mut harness = Harness::new(&format!("DEL k|{commands}"));
        harness.session.mark_input_stale(harness.instant());
        let (_, request, _) = harness.poll().unwrap();
        assert!(!matches!(request, Request::Write { idempotency_key: None, .. }), "{commands}");
        assert!(harness.poll().is_none(), "{commands}");
        assert!(harness.session.output().starts_with(b"-OVERLOADED"), "{commands}");
    }
}

fn tied_keys(ties: &Ties, shards: u16) -> BTreeSet<Blob> {
    let slots = SlotMap::even(shards);
    ties.tied_keys(|key| slots.owner_of_key(key))
}

#[test]
fn a_batch_ties_a_command_whose_keys_a_split_has_parted_since() {
    let (before, after) = (SlotMap::even(2), SlotMap::even(4));
    let on = |shard| {
        let mut keys = (0..).map(|number: u32| format!("k{number}"));
        keys.find(|key| after.owner_of_key(key.as_bytes()).0 == shard).unwrap()
    };
    let (a, b, far) = (on(0), on(1), on(3));
    for command in [
        format!("MSET {a} 1 {b} 1|"),
        format!("DEL {a} {b}|"),
        format!("MULTI|DEL {a}|SET {b} 1|EXEC|"),
    ] {
        let mut harness = Harness::new(&format!("SET {far} 1|{command}").repeat(20));
        harness.session.set_slots(&before);
        let mut batches = 0;
        while let Some((id, request, _)) = harness.poll() {
            if let Request::MergedWrite { ties, .. } = &request {
                assert_eq!(tied_keys(ties, 2), BTreeSet::new());
                assert_eq!(tied_keys(ties, 4), [&a, &b].map(|it| Blob::from(it.as_str())).into());
                batches += 1;
            }
            harness.session.respond(id, Response::Answer(success(&request)));
        }
        assert!(batches > 0, "{command}");
    }
}

#[test]
fn a_short_pipeline_shares_no_transaction_for_which_a_lost_shard_could_hold_keys() {
    let round =
        |n| format!("SET {{a}}{n} 1|GET {{a}}|DEL {{a}}|GET b|SET {{a}} 1|DEL a b|DEL b|DEL b|");
    let mut harness = Harness::new(&(0..20).map(round).collect::<String>());
    harness.session.set_slots(&SlotMap::even(16));
    let mut widest = 0;
    while let Some((id, request, _)) = harness.poll() {
        if let Request::Write { steps, .. } | Request::MergedWrite { steps, .. } = &request {
            let commands = harness.session.commands_of(id).len();
            let mut shards = steps.iter().map(|step| Slot::of(step.key()).shard(16));
            let first = shards.next();
            let is_loose = matches!(&request, Request::MergedWrite { ties, .. } if tied_keys(ties, 16).is_empty())
                && steps.len() == commands;
            assert!(
                commands == 1 || is_loose || shards.all(|shard| Some(shard) == first),
                "{request:?}"
            );
            widest = commands.max(widest);
        }
        harness.session.respond(id, Response::Answer(success(&request)));
    }
    assert_eq!(widest, 7);
}

#[test]
fn a_batch_ties_only_the_keys_of_its_commands_across_shards_and_tears_no_command() {
    let is_across =
        |keys: &[Blob]| keys.iter().any(|it| Slot::of(it).shard(4) != Slot::of(&keys[0]).shard(4));
    for key_count in [5, 200, 100_000] {
        let key =
            |n: u64| Blob::from(((n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % key_count) as i64);
        let commands: Vec<Vec<Blob>> = (0..1500)
            .map(|n: u64| (0..1 + n % 2).map(|place| key(n * n + place * (n + 7))).collect())
            .collect();
        let text = |keys: &Vec<Blob>| {
            let words = keys.iter().map(|key| format!(" {} v", key.escape_ascii()));
            format!("MSET{}|", words.collect::<String>())
        };
        let mut harness = Harness::new(&commands.iter().map(text).collect::<String>());
        harness.session.set_slots(&SlotMap::even(4));
        let (mut rest, mut requests) = (&commands[..], 0);
        while let Some((id, request, _)) = harness.poll() {
            let batch = rest.split_off(..harness.session.commands_of(id).len()).unwrap();
            let across = batch.iter().filter(|keys| is_across(keys));
            let expected: BTreeSet<_> = across.flatten().cloned().collect();
            match &request {
                Request::MergedWrite { ties, .. } => {
                    let tied = tied_keys(ties, 4);
                    let is_whole = |keys: &Vec<Blob>| {
                        keys.iter().all(|it| tied.contains(it) == tied.contains(&keys[0]))
                    };
                    assert!(tied == expected && batch.iter().all(is_whole), "{request:?}");
                }
                _ => {
                    let keys = batch.concat();
                    assert!(
                        !is_across(&keys) || keys.iter().all(|it| expected.contains(it)),
                        "{request:?}"
                    );
                }
            }
            requests += 1;
            harness.session.respond(id, Response::Answer(success(&request)));
            harness.take_replies();
        }
        assert!(rest.is_empty() && requests < 100, "{key_count} keys took {requests} requests");
    }
}

#[test]
fn a_long_pipeline_of_plain_writes_is_slowed_down_and_never_refused() {
    // A loader may fill every read, or write each command by itself.
    for (total, at_once) in [(100_000, 2000), (100_000, 1)] {
        let mut harness = Harness::new("");
        harness.session.set_slots(&SlotMap::even(16));
        let (mut sent, mut served, mut in_flight) = (0, 0, None);
        while served < total {
            for _ in 0..200 {
                if sent < total && harness.session.wants_input() {
                    harness.send(
                        &(sent..sent + at_once).map(|n| format!("SET {n} v|")).collect::<String>(),
                    );
                    sent += at_once;
                    in_flight = in_flight.or_else(|| harness.poll());
                }
            }
            assert!(harness.poll().is_none() || in_flight.is_none());
            harness.now += 30;
            let (id, request, begun) = in_flight.take().expect("something is unanswered");
            assert!(harness.now - begun < 2000, "the node would refuse write {served}");
            harness.session.respond(id, Response::Answer(success(&request)));
            in_flight = harness.poll();
            let replies = String::from_utf8_lossy(harness.session.output());
            assert!(replies.lines().all(|reply| reply == "+OK"), "write {served} was refused");
            served += replies.lines().count();
            harness.take_replies();
        }
    }
}

/// Some clients give a whole pipeline 3 seconds, and then send it again.
#[test]
fn a_pipeline_of_scattered_writes_is_finished_before_its_client_would_repeat_it() {
    for (total, round) in [(200, 19), (1000, 6), (1024, 3), (5000, 1), (5000, 30)] {
        let scattered = |count| (0..count).map(|n| format!("INCR {n}|")).collect::<String>();
        let mut harness = Harness::new(&scattered(total));
        harness.session.set_slots(&SlotMap::even(16));
        let mut replies = String::new();
        while harness.answer(round, success).is_some() || !harness.session.output().is_empty() {
            replies += &String::from_utf8_lossy(harness.session.output());
            harness.take_replies();
        }
        assert!(!replies.contains("OVERLOADED") && replies.lines().count() == total);
        assert!(harness.now < 2000, "{total} writes took {} ms", harness.now);

        // The next pipeline is short, and ties no keys together however long it waits.
        harness.send(&scattered(100));
        while let Some((id, request, _)) = harness.poll() {
            let is_tied = matches!(&request, Request::MergedWrite { ties, .. } if !tied_keys(ties, 16).is_empty());
            assert!(!is_tied, "{request:?}");
            harness.now += 10;
            harness.session.respond(id, Response::Answer(success(&request)));
        }
        harness.take_replies();
        harness.send(&"DEL a b|".repeat(100));
        while let Some((id, request, _)) = harness.poll() {
            let Request::Write { steps, .. } = &request else { panic!("{request:?}") };
            assert_eq!(steps.len(), 2, "{request:?}");
            harness.now += 10;
            harness.session.respond(id, Response::Answer(success(&request)));
        }
    }
}

#[test]
fn a_shared_connection_is_not_refused_for_writing_to_more_than_one_shard_in_a_round() {
    let mut harness = Harness::new("");
    harness.session.set_slots(&SlotMap::even(16));
    let (mut sent, mut in_flight) = (0, None);
    while sent < 6000 {
        for _ in 0..2 {
            harness.send(&format!("SET {sent} v|"));
            sent += 1;
            in_flight = in_flight.or_else(|| harness.poll());
        }
        assert!(harness.poll().is_none());
        harness.now += 1;
        let (id, request, _) = in_flight.take().expect("something is unanswered");
        harness.session.respond(id, Response::Answer(success(&request)));
        in_flight = harness.poll();
        let replies = String::from_utf8_lossy(harness.session.output());
        assert!(replies.lines().all(|reply| reply == "+OK"), "refused after {sent} writes");
        harness.take_replies();
    }
}

/// Serves a pipeline on one key, at 40 ms for each request that has the time. Returns how many were
/// refused, and when the last reply came.
fn serve_slowly(commands: &str) -> (usize, u64) {
    let (mut harness, mut refused) = (Harness::new(commands), 0);
    loop {
        let next = harness.poll();
        refused += String::from_utf8_lossy(harness.session.output()).matches("-OVERLOADED").count();
        harness.take_replies();
        let Some((id, request, begun)) = next else { return (refused, harness.now) };
        let has_time = harness.now + 40 <= begun + REQUEST_TIME.as_millis() as u64;
        harness.now += if has_time { 40 } else { 0 };
        let answer = if has_time { success(&request) } else { Answer::Overloaded };
        harness.session.respond(id, Response::Answer(answer));
    }
}

#[test]
fn a_long_pipeline_with_ids_is_not_refused_however_slowly_it_succeeds() {
    assert_eq!(serve_slowly(&on_one_key(500)), (0, 20_000));
}

#[test]
fn a_slow_pipeline_that_is_short_or_has_a_write_without_an_id_is_answered_within_3_seconds() {
    let (long, short) = (on_one_key(500), on_one_key(PROMPT_RUN));
    for commands in [
        format!("INCR k|{long}"),
        format!("{long}INCR k|"),
        format!("{long}SET k v EX 5|"),
        format!("{long}WATCH k|INCR k|"),
        short,
    ] {
        let (refused, ended) = serve_slowly(&commands);
        assert!(refused > 0 && ended <= 3000, "{refused} were refused, by {ended} ms");
    }
}

#[test]
fn a_success_now_and_then_does_not_keep_a_failing_queue_waiting() {
    let mut harness = Harness::new(&on_one_key(1000));
    harness.answer(0, |_| Answer::Unavailable);
    while harness.answer(5, success).is_some() {
        harness.answer(5, |_| Answer::Unavailable);
        harness.take_replies();
    }
    assert!(harness.now <= 3000, "the last reply came at {}", harness.now);
}

/// The node is short of memory, so it leaves most of the input unparsed.
#[test]
fn nor_does_it_keep_a_load_waiting_that_is_far_ahead() {
    let mut harness = Harness::new(&on_one_key(10_000));
    harness.session.limit_pipeline(BUFFER_BYTES);
    let mut fails = [true, false, false].into_iter().cycle();
    while let Some((id, request, begun)) = harness.poll() {
        let deadline = begun + REQUEST_TIME.as_millis() as u64;
        let (millis, answer) = match fails.next().unwrap() {
            true => (300, Answer::Unavailable),
            false => (20, success(&request)),
        };
        let has_time = harness.now + millis <= deadline;
        harness.now += if has_time { millis } else { 0 };
        let answer = if has_time { answer } else { Answer::Overloaded };
        harness.session.respond(id, Response::Answer(answer));
        harness.take_replies();
        assert!(harness.now <= 3000, "a reply came at {}", harness.now);
    }
}

#[test]
fn the_waits_of_calls_that_are_not_requests_do_not_add_up() {
    let unknown = "UNKNOWN send the same change again";
    for (command, millis, response) in [
        ("LOCATE k|", 100, Response::Location(None)),
        ("TALLYPORT STATUS|", 700, Response::Admin(Ok("{}".into()))),
        ("ACL DELUSER ann|", 700, Response::Refused(unknown.into())),
    ] {
        let mut harness = Harness::new(&(command.repeat(500) + "PING|"));
        while let Some((id, _)) = harness.session.poll(harness.instant()) {
            harness.now += millis;
            harness.session.respond(id, response.clone());
            harness.take_replies();
        }
        assert!(harness.session.output().ends_with(b"+PONG\r\n"), "{command}");
        assert!(harness.now <= 3000, "{command}: the last reply came at {}", harness.now);
    }
}

#[test]
fn waits_do_not_add_up_for_input_that_large_commands_keep_in_the_socket() {
    let pair = format!("GET lost\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$33000\r\n{:33000}\r\n", "");
    let (mut harness, input) = (Harness::new(""), pair.repeat(40));
    let (mut socket, mut in_flight) = (input.as_bytes().chunks(BUFFER_BYTES), harness.poll());
    for _ in 0..1000 {
        if let Some(bytes) = harness.session.wants_input().then(|| socket.next()).flatten() {
            harness.session.receive(bytes, harness.instant());
        } else if let Some((id, request, begun)) = in_flight.take() {
            // Each read is for another lost shard, and waits for as long as it may.
            let (answer, ready_at) = match request {
                _ if begun + 2000 <= harness.now => (Answer::Overloaded, harness.now),
                Request::Write { .. } => (success(&request), harness.now),
                _ => (Answer::Unavailable, (begun + 2000).min(harness.now + 1700)),
            };
            harness.now = ready_at;
            harness.session.respond(id, Response::Answer(answer));
        }
        in_flight = in_flight.or_else(|| harness.poll());
        harness.take_replies();
    }
    assert!(socket.next().is_none() && !harness.session.is_waiting());
    assert!(harness.now <= 3000, "the last reply came at {}", harness.now);
    harness.send("DEL k|");
    assert_eq!(harness.answer(0, success), Some(harness.now), "later input has all its time");
}

/// So few of these fit in the queue that none of them waits long, however long the whole takes.
#[test]
fn a_pipeline_of_large_scattered_writes_is_finished_before_its_client_would_repeat_it() {
    let mut harness = Harness::new("");
    harness.session.set_slots(&SlotMap::even(16));
    let mut unsent = (0..4000).map(|n| format!("APPEND {n} {}|", "v".repeat(12_000)));
    loop {
        while harness.session.wants_input()
            && let Some(command) = unsent.next()
        {
            harness.send(&command);
        }
        let Some((id, request, _)) = harness.poll() else { break };
        while harness.session.wants_input()
            && let Some(command) = unsent.next()
        {
            harness.send(&command);
            assert!(harness.poll().is_none());
        }
        harness.now += 1;
        harness.session.respond(id, Response::Answer(success(&request)));
        harness.take_replies();
    }
    assert!(unsent.next().is_none() && harness.now < 2000, "it took {} ms", harness.now);
}

/// When the last command of a long pipeline is refused, if the successes before it take so long.
fn refusal_behind_successes(count: usize, millis: u64) -> u64 {
    let mut harness = Harness::new(&on_one_key(count));
    harness.answer(1900, success);
    harness.answer(millis - 1900, success);
    (3..count).for_each(|_| _ = harness.answer(0, success));
    // Its shard has been lost, so the node lets it wait for the 2 seconds that it is told to.
    let (_, _, begun) = harness.poll().expect("the last command starts");
    harness.now.max(begun + 2000)
}

#[test]
fn a_command_behind_a_run_of_successes_is_answered_within_3_seconds_of_being_read() {
    assert!(refusal_behind_successes(PROMPT_RUN + 1, 1900) <= 3000);
}

/// An expected failure: journal/bugs/connections/late-refusal-behind-successes.md says why.
#[test]
#[should_panic(expected = "the refusal is late")]
fn so_is_one_that_reaches_the_head_with_less_than_a_second_left() {
    assert!(refusal_behind_successes(2 * PROMPT_RUN, 2500) <= 3000, "the refusal is late");
}

/// A loader writes so many commands at a time, so many microseconds apart, unless the node is not reading.
/// The node takes 30 ms for each request. Returns how many commands were refused.
fn refused_of_lone_load(at_once: usize, micros: u64) -> usize {
    let pair = |n| format!("GET {n}\r\nSET {n} {}\r\n", "x".repeat(1000));
    let mut pieces =
        (0..10_000).step_by(at_once).map(|n| (n..n + at_once).map(pair).collect::<String>());
    let (mut session, mut socket, mut in_flight) = (Session::new(1), Vec::new(), None);
    let (mut replies, mut refused) = (0, 0);
    for tick in 0.. {
        let now = Instant(0) + Duration::from_micros(tick * micros);
        if socket.len() < 1 << 20 {
            socket.extend(pieces.next().unwrap_or_default().bytes());
        }
        if session.wants_input() {
            session.receive(socket.drain(..socket.len().min(BUFFER_BYTES)).as_slice(), now);
        }
        if let Some((id, request, _)) = in_flight.take_if(|(_, _, due)| *due <= now) {
            session.respond(id, Response::Answer(success(&request)));
        }
        while let Some((id, Call::Request(mut request))) = session.poll(now) {
            while let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            in_flight = Some((id, request, now + Duration::from_millis(30)));
        }
        let output = String::from_utf8_lossy(session.output());
        replies += output.lines().count();
        refused += output.matches("-OVERLOADED").count();
        session.written(session.output().len());
        if replies >= 20_000 {
            break;
        }
    }
    refused
}

#[test]
fn a_lone_pipeline_is_not_taken_for_many_callers_however_it_is_cut_up() {
    for (at_once, micros) in [(5, 100), (5, 700), (1, 10), (1, 25)] {
        assert_eq!(refused_of_lone_load(at_once, micros), 0, "{at_once} every {micros} µs");
    }
}

/// The first word of each reply to these commands, of which the middle ones are refused unread.
fn replies_around_refusals(before: &str, refused: &str, after: &str) -> String {
    let mut harness = Harness::new(before);
    let first = harness.poll();
    harness.send(refused);
    harness.session.refuse_input();
    harness.send(after);
    if let Some((id, request, _)) = first {
        harness.session.respond(id, Response::Answer(success(&request)));
    }
    assert!(harness.poll().is_none(), "a command of {after} was run");
    let replies = String::from_utf8_lossy(harness.session.output());
    Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next())).join(" ")
}

#[test]
fn refusals_of_unread_input_keep_their_place_and_leave_no_part_of_a_block_to_run() {
    for (before, refused, after, expected) in [
        ("GET a|", "DEL a|DEL b|", "PING|", "$-1 -OVERLOADED -OVERLOADED +PONG"),
        ("", "MULTI|DEL a|", "DEL b|EXEC|", "-OVERLOADED -OVERLOADED +QUEUED -OVERLOADED"),
        ("MULTI|DEL a|", "DEL b|", "EXEC|", "+OK +QUEUED -OVERLOADED -OVERLOADED"),
        ("MULTI|DEL a|", "EXEC|", "PING|", "+OK +QUEUED -OVERLOADED +PONG"),
        ("", "WATCH a|", "MULTI|DEL a|EXEC|", "-OVERLOADED +OK +QUEUED *-1"),
        (
            "",
            "ASYNC 7 GET a|ASYNC 8 GET a|ASYNC 2 GET a|",
            "",
            "*2 :7 -OVERLOADED *2 :8 -OVERLOADED *2 :2 -OVERLOADED",
        ),
    ] {
        assert_eq!(replies_around_refusals(before, refused, after), expected);
    }
}

#[test]
fn replies_that_are_untaken_for_only_a_moment_give_no_time_to_those_behind_a_failure() {
    for (stall, begun) in [(5, 0), (500, 2000)] {
        let mut harness = Harness::new("WATCH a|WATCH b|");
        harness.session.limit_output(10);
        harness.answer(1500, |_| Answer::Unavailable);
        assert!(harness.poll().is_none());
        harness.session.written(0);
        harness.now += stall;
        harness.take_replies();
        assert_eq!(harness.answer(0, success), Some(begun));
    }
}

/// Answers a whole pipeline, and returns how many commands each request had.
fn widths(harness: &mut Harness, commands: &str, meets_others: bool) -> Vec<usize> {
    harness.session.set_slots(&SlotMap::even(16));
    harness.send(commands);
    let mut widths = Vec::new();
    while let Some((id, request, _)) = harness.poll() {
        if let Request::MergedWrite { ties, .. } = &request {
            assert!(tied_keys(ties, 16).is_empty(), "{request:?}");
            if meets_others {
                harness.session.note_contention();
            }
        }
        widths.push(harness.session.commands_of(id).len());
        harness.session.respond(id, Response::Answer(success(&request)));
    }
    harness.take_replies();
    widths
}

#[test]
fn a_short_pipeline_spans_shards_if_that_saves_rounds_and_ties_no_keys() {
    let harness = &mut Harness::new("");
    let scattered = "DEL a|DEL b|".repeat(8);
    assert_eq!(widths(harness, &scattered, false), [1, 1, 4, 8, 1, 1]);
    assert_eq!(widths(harness, &scattered, false), [16]);
    assert_eq!(widths(harness, "DEL a|DEL a|DEL b|DEL c|", false), [2, 1, 1]);
    assert_eq!(widths(harness, &format!("{scattered}DEL c d|{scattered}"), false), [16, 1, 16]);
}

#[test]
fn batches_that_meet_others_narrow_until_they_stay_in_one_shard_and_widen_again_later() {
    let harness = &mut Harness::new("");
    let (scattered, together) = ("DEL a|DEL b|".repeat(8), "DEL a|".repeat(16));
    widths(harness, &scattered, false);
    assert_eq!(widths(harness, &scattered, true), [16]);
    assert_eq!(widths(harness, &scattered, true), [11, 5]);
    assert_eq!(widths(harness, &scattered, true), [1; 16]);
    assert_eq!(widths(harness, &together, true), [16]);
    (0..10).for_each(|_| drop(widths(harness, &scattered, false)));
    assert_eq!(widths(harness, &scattered, false), [16]);
}

#[test]
fn a_pipeline_of_hot_keys_tries_to_span_shards_ever_more_seldom() {
    let (harness, scattered) = (&mut Harness::new(""), "DEL a|DEL b|".repeat(8));
    let batches = (0..100).flat_map(|_| widths(harness, &scattered, true));
    assert_eq!(batches.filter(|&width| width > 1).count(), 6);
}
