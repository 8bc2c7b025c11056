use tallyport_model::{
    SlotMap,
    request::{Answer, Snapshot},
    step::{Output, Outputs, Reason},
};

use super::*;
use crate::{
    api::Response,
    limits::{BUFFER_BYTES, PIPELINE_WIDTH},
};

const NOW: Instant = Instant(0);

/// How many reads go in each of a long pipeline's first two requests.
fn widths(value_bytes: usize) -> [usize; 2] {
    let mut session = Session::new(1);
    session.receive("GET k\r\n".repeat(2000).as_bytes(), NOW);
    [(); 2].map(|()| {
        let Some((id, Call::Request(Request::Read(steps) | Request::MergedRead(steps)))) =
            session.poll(NOW)
        else {
            panic!()
        };
        let value = tallyport_model::step::Output::String("v".repeat(value_bytes)[..].into());
        let (at, outputs) = (Default::default(), vec![value; steps.len()]);
        session.respond(id, Response::Answer(Answer::Snapshot { at, outputs: outputs.into() }));
        session.written(session.output().len());
        steps.len()
    })
}

#[test]
fn no_command_runs_beside_a_stream_however_much_output_may_gather() {
    struct Endless;
    impl crate::resp::Source for Endless {
        fn write_next(&mut self, output: &mut Vec<u8>) -> bool {
            output.extend([b'x'; 1000]);
            true
        }
    }
    let mut session = Session::new(1);
    session.limit_output(crate::limits::MAX_IN_FLIGHT_BYTES);
    session.client.replies.stream(Box::new(Endless), 0);
    session.receive(b"CHANGES\r\n", NOW);
    assert_eq!(session.poll(NOW), None);
}

#[test]
fn a_name_that_no_user_can_have_is_not_kept_for_its_password_to_be_hashed() {
    let mut session = Session::new(1);
    let name = "n".repeat(crate::limits::MAX_CREDENTIAL_BYTES + 1);
    session.receive(format!("AUTH {name} password\r\n").as_bytes(), NOW);
    assert_eq!(session.poll(NOW), None);
    assert!(session.output().starts_with(b"-WRONGPASS"));
}

/// Answers a block of two `COPY`s up to the first one's read, which finds a string of 1 MiB.
fn session_that_has_read_to_copy(room: usize) -> Session {
    use tallyport_model::step::{Kind, Output};
    let mut session = Session::new(1);
    session.receive(b"MULTI\r\nCOPY a b REPLACE\r\nCOPY c d REPLACE\r\nEXEC\r\n", NOW);
    let Some((id, Call::Moment)) = session.poll(NOW) else { panic!() };
    let (now, wall, agreed, serial) = Default::default();
    session.respond(id, Response::Moment(crate::Moment { now, wall, told: wall, agreed, serial }));
    let (id, _) = session.poll(NOW).unwrap();
    session.written(session.output().len());
    let value = Output::String("v".repeat(1 << 20)[..].into());
    let outputs = vec![Output::Integer(Kind::String as i64), Output::Integer(-1), value];
    session.limit_block_growth(room);
    session.respond(
        id,
        Response::Answer(Answer::Snapshot { at: Default::default(), outputs: outputs.into() }),
    );
    session
}

#[test]
fn a_block_is_charged_for_the_values_that_it_has_read() {
    assert!(session_that_has_read_to_copy(2 << 20).buffered_bytes() > 1 << 20);
    assert!(session_that_has_read_to_copy(1 << 19).output().starts_with(b"-OVERLOADED"));
}

#[test]
fn a_block_is_charged_for_what_it_holds_after_its_exec() {
    let text = "x".repeat(10_000);
    for (before, command) in [("MULTI\r\nGET k", "ECHO"), ("GET k\r\nMULTI", "SET k")] {
        let mut session = Session::new(1);
        let commands = std::iter::repeat_n(format!("{command} {text}"), 100);
        for line in [before.into()].into_iter().chain(commands).chain(["EXEC".into()]) {
            session.receive(format!("{line}\r\n").as_bytes(), NOW);
            while session.poll(NOW).is_some() {}
            session.written(session.output().len());
        }
        assert!(!session.has_open_block() && session.buffered_bytes() > 1_000_000, "{command}");
    }
}

#[test]
fn a_block_is_charged_for_what_it_keeps_of_short_commands_and_short_words() {
    let charge = |command: &str, times, end: &str| {
        let mut session = Session::new(1);
        for line in ["MULTI", "GET k"].into_iter().chain(vec![command; times]).chain([end]) {
            session.receive(format!("{line}\r\n").as_bytes(), NOW);
            while session.poll(NOW).is_some() {}
            session.written(session.output().len());
        }
        session.buffered_bytes()
    };
    let formats = 990 * size_of::<crate::reply::ReplyFormat>();
    assert!(charge("PING", 990, "PING") > formats);
    assert!(charge("PING", 990, "EXEC") > formats);
    assert!(charge("KEYS *", 990, "PING") > 2 * formats);
    assert!(charge(&format!("SUNIONSTORE{}", " a".repeat(100)), 100, "PING") > 160_000);
}

#[test]
fn a_refusal_is_not_taken_for_a_small_reply() {
    let mut session = Session::new(1);
    session.receive("GET k\r\n".repeat(100).as_bytes(), NOW);
    for _ in 0..2 {
        let Some((id, Call::Request(Request::Read(steps) | Request::MergedRead(steps)))) =
            session.poll(NOW)
        else {
            panic!()
        };
        assert_eq!(steps.len(), 1);
        session.respond(id, Response::Answer(Answer::Overloaded));
    }
}

/// How many of a long run of `ASYNC` reads are in flight, once the first hundreds are answered.
fn overlapping(value_bytes: usize) -> usize {
    let (mut session, mut ids) = (Session::new(1), Vec::new());
    session.receive("ASYNC 1 GET k\r\n".repeat(crate::limits::MAX_ASYNC + 1000).as_bytes(), NOW);
    for _ in 0..300 {
        while let Some((id, _)) = session.poll(NOW) {
            ids.push(id);
        }
        let value = tallyport_model::step::Output::String("v".repeat(value_bytes)[..].into());
        let answer = Answer::Snapshot { at: Default::default(), outputs: [value].into() };
        session.respond(ids.pop().unwrap(), Response::Answer(answer));
        session.written(session.output().len());
    }
    ids.len() + 1
}

#[test]
fn a_long_backlog_with_short_replies_is_run_a_part_at_a_time() {
    let mut session = Session::new(1);
    session.receive(format!("CONFIG GET {}\r\n", "z".repeat(4087)).repeat(640).as_bytes(), NOW);
    for _ in 0..40 {
        assert_eq!((session.poll(NOW), session.poll(NOW)), (None, None));
        assert_eq!(session.output(), "*0\r\n".repeat(16).as_bytes());
        session.written(session.output().len());
    }
}

/// Offers `offered(ms)` reads in each millisecond for three seconds, as a socket would pass them on,
/// to a node that serves 10 in each. Returns how many were refused and how many were unanswered.
fn offer(offered: impl Fn(u64) -> usize) -> (usize, usize) {
    offer_for(3000, offered, 0)
}

/// The same for so many milliseconds, while the first `lost` of each ten reads fail for a lost shard.
/// Those are not counted as refused.
fn offer_for(length: u64, offered: impl Fn(u64) -> usize, lost: usize) -> (usize, usize) {
    let (mut session, mut started) = (Session::new(1), std::collections::VecDeque::new());
    let (mut socket, mut replies, mut sent) = (b"CLIENT UNORDERED ON\r\n".to_vec(), vec![], 1);
    for ms in 0..length {
        let now = NOW + std::time::Duration::from_millis(ms);
        socket.extend("GET k\r\n".repeat(offered(ms)).bytes());
        sent += offered(ms);
        if session.wants_input() {
            let read: Vec<u8> = socket.drain(..socket.len().min(BUFFER_BYTES)).collect();
            session.receive(&read, now);
        }
        for (nth, id) in started.drain(..started.len().min(10)).enumerate() {
            let outputs = vec![tallyport_model::step::Output::String("v".into())];
            let answer = Answer::Snapshot { at: Default::default(), outputs: outputs.into() };
            session.respond(
                id,
                Response::Answer(if nth < lost { Answer::Unavailable } else { answer }),
            );
        }
        started.extend(std::iter::from_fn(|| Some(session.poll(now)?.0)));
        replies.extend_from_slice(session.output());
        session.written(session.output().len());
    }
    let count =
        |first: &[u8]| replies.split(|&it| it == b'\n').filter(|it| it.starts_with(first)).count();
    (count(b"-OVERLOADED"), sent - count(b"-") - count(b"+") - count(b"$") - count(b":"))
}

#[test]
fn a_shared_connection_past_capacity_keeps_its_goodput_and_a_short_backlog() {
    let (refused, unanswered) = offer(|_| 20);
    assert!((28_000..31_000).contains(&refused), "{refused} were refused");
    assert!(unanswered < 3000, "{unanswered} are unanswered");
}

#[test]
fn a_lost_shard_is_no_overload_and_does_not_hide_one() {
    assert_eq!(offer_for(5000, |_| 9, 3).0, 0);
    let (refused, unanswered) = offer_for(5000, |_| 20, 3);
    assert!(refused > 45_000 && unanswered < 3000, "{refused} refused, {unanswered} unanswered");
}

#[test]
fn commands_for_a_lost_shard_get_no_others_refused_when_they_leave_a_batch_together() {
    assert_eq!(last_refusal_beside_a_lost_shard(0..0), None);
}

#[test]
fn commands_for_a_lost_shard_do_not_keep_an_overload_going() {
    let last = last_refusal_beside_a_lost_shard(3000..4000);
    assert!(last.is_some_and(|ms| ms < 6000), "the last refusal came at {last:?} ms");
}

/// Most of a shared connection's reads are for a lost shard, and during `surge` it sends far too
/// many. Returns the last of 8,000 milliseconds in which one was answered `OVERLOADED`.
fn last_refusal_beside_a_lost_shard(surge: std::ops::Range<u64>) -> Option<u64> {
    use tallyport_model::{Slot, request::Outages, step::Output};
    let outages = Outages {
        slots: SlotMap::even(16),
        lost: vec![Slot::of(b"lost").shard(16)],
        suspected: vec![],
    };
    let (mut session, mut started, mut last) = (Session::new(1), None, None);
    for ms in 0..8000 {
        let now = NOW + std::time::Duration::from_millis(ms);
        let reads = "GET lost\r\n".repeat(5) + "GET k\r\n";
        session.receive(reads.repeat(if surge.contains(&ms) { 10 } else { 1 }).as_bytes(), now);
        if let Some((id, Call::Request(mut request))) = started.take_if(|_| ms % 10 == 0) {
            if let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let answer = match request {
                Request::Read(steps) | Request::MergedRead(steps) => {
                    let outputs = vec![Output::Nil; steps.len()];
                    match steps.iter().any(|step| outages.include(step.key())) {
                        true => Answer::Unavailable,
                        false => {
                            Answer::Snapshot { at: Default::default(), outputs: outputs.into() }
                        }
                    }
                }
                _ => Answer::Outages(outages.clone()),
            };
            session.respond(id, Response::Answer(answer));
        }
        started = started.or_else(|| session.poll(now));
        assert_eq!(session.poll(now), None);
        if String::from_utf8_lossy(session.output()).contains("OVERLOADED") {
            last = Some(ms);
        }
        session.written(session.output().len());
    }
    last
}

#[test]
fn a_bulk_load_and_a_burst_on_a_shared_connection_are_not_refused() {
    assert_eq!(offer(|ms| if ms == 0 { 100_000 } else { 0 }).0, 0);
    assert_eq!(offer(|ms| if ms == 500 { 5000 } else { 5 }).0, 0);
}

#[test]
fn refusals_end_with_the_overload() {
    let surge = |ms| if ms < 1000 { 20 } else { 0 };
    let (alone, _) = offer(surge);
    let (refused, unanswered) = offer(|ms| surge(ms).max(8));
    assert!(refused < alone + 1000 && unanswered < 100, "{alone}, {refused}, {unanswered}");
}

#[test]
fn a_connection_that_has_caught_up_with_an_overload_has_no_burst_refused() {
    let (mut session, mut started) = (Session::new(1), std::collections::VecDeque::new());
    session.receive(b"CLIENT UNORDERED ON\r\n", NOW);
    let mut refused = [0; 2];
    for ms in 0..9000 {
        let now = NOW + std::time::Duration::from_millis(ms);
        let offered = match ms {
            0..1000 => 20,
            3000 | 6000 => 5000,
            _ => 0,
        };
        session.receive("GET k\r\n".repeat(offered).as_bytes(), now);
        for id in started.drain(..started.len().min(10)) {
            let outputs = vec![tallyport_model::step::Output::Nil];
            session.respond(
                id,
                Response::Answer(Answer::Snapshot {
                    at: Default::default(),
                    outputs: outputs.into(),
                }),
            );
        }
        // As on a node, an idle session is not polled.
        if session.needs_poll() {
            started.extend(std::iter::from_fn(|| Some(session.poll(now)?.0)));
        }
        let replies = String::from_utf8_lossy(session.output());
        refused[usize::from(ms >= 3000)] += replies.matches("OVERLOADED").count();
        session.written(session.output().len());
    }
    assert!(refused[0] > 0 && refused[1] == 0, "{refused:?} were refused");
}

#[test]
fn only_small_reads_overlap_widely() {
    assert_eq!((overlapping(10), overlapping(100 << 10)), (crate::limits::MAX_ASYNC, 41));
}

#[test]
fn only_small_reads_are_merged_widely() {
    assert_eq!(widths(10), [1, PIPELINE_WIDTH.get()]);
    assert_eq!(widths(1 << 20), [1, 1]);
}

/// A request that queues for a lost shard's window is answered `OVERLOADED`, and not `UNAVAILABLE`.
#[test]
fn reads_for_healthy_shards_do_not_share_the_overload_of_a_lost_one() {
    use tallyport_model::{Slot, request::Outages, step::Output};
    let outages = Outages {
        slots: SlotMap::even(16),
        lost: vec![Slot::of(b"lost").shard(16)],
        suspected: vec![],
    };
    let mut session = Session::new(1);
    session.set_slots(&SlotMap::even(16));
    session.receive(b"GET k\r\n", NOW);
    let mut refusals = [Answer::Unavailable].into_iter();
    for reads in ["GET lost\r\n", "GET k\r\nGET lost\r\nGET k\r\n", ""] {
        while let Some((id, Call::Request(mut request))) = session.poll(NOW) {
            if let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let answer = match request {
                Request::Read(steps) | Request::MergedRead(steps) => {
                    let outputs = vec![Output::Nil; steps.len()];
                    match steps.iter().any(|step| outages.include(step.key())) {
                        true => refusals.next().unwrap_or(Answer::Overloaded),
                        false => {
                            Answer::Snapshot { at: Default::default(), outputs: outputs.into() }
                        }
                    }
                }
                _ => Answer::Outages(outages.clone()),
            };
            session.respond(id, Response::Answer(answer));
        }
        session.receive(reads.as_bytes(), NOW);
    }
    let replies = String::from_utf8_lossy(session.output());
    let codes = Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next()));
    assert_eq!(codes, ["$-1", "-UNAVAILABLE", "$-1", "-UNAVAILABLE", "$-1"]);
}

/// Every request that names one shard is `OVERLOADED`, and the node has these outages. Returns the
/// replies to five reads, of which the third is for that shard, and how many reads the node was sent.
fn reads_beside_an_overloaded_shard(is_lost: bool, is_suspected: bool) -> (String, usize) {
    use tallyport_model::{Slot, request::Outages, step::Output};
    let shard = |is_listed: bool| Vec::from_iter(is_listed.then(|| Slot::of(b"lost").shard(16)));
    let outages =
        Outages { slots: SlotMap::even(16), lost: shard(is_lost), suspected: shard(is_suspected) };
    let (mut session, mut sent) = (Session::new(1), 0);
    session.set_slots(&SlotMap::even(16));
    for reads in ["GET k\r\n", "GET k\r\nGET k\r\nGET lost\r\nGET k\r\nGET k\r\n"] {
        session.written(session.output().len());
        session.receive(reads.as_bytes(), NOW);
        sent = 0;
        while let Some((id, Call::Request(request))) = session.poll(NOW) {
            let answer = match request {
                Request::Read(steps) | Request::MergedRead(steps) => {
                    sent += 1;
                    let outputs = vec![Output::Nil; steps.len()];
                    match steps.iter().any(|step| step.key() == b"lost") {
                        true => Answer::Overloaded,
                        false => {
                            Answer::Snapshot { at: Default::default(), outputs: outputs.into() }
                        }
                    }
                }
                _ => Answer::Outages(outages.clone()),
            };
            session.respond(id, Response::Answer(answer));
        }
    }
    let replies = String::from_utf8_lossy(session.output());
    (Vec::from_iter(replies.lines().filter_map(|line| line.split(' ').next())).join(" "), sent)
}

#[test]
fn reads_do_not_share_the_overload_of_a_silent_shard_that_has_never_been_unavailable() {
    let beside = reads_beside_an_overloaded_shard;
    assert_eq!(beside(true, false), ("$-1 $-1 -UNAVAILABLE $-1 $-1".into(), 2));
    assert_eq!(beside(false, true), ("$-1 $-1 -OVERLOADED $-1 $-1".into(), 4));
}

#[test]
fn reads_that_are_overloaded_while_no_shard_is_silent_are_not_sent_again() {
    assert_eq!(reads_beside_an_overloaded_shard(false, false), (["-OVERLOADED"; 5].join(" "), 1));
}

#[test]
fn a_late_batch_is_not_split_for_want_of_time_to_ask_about_outages() {
    use tallyport_model::{Slot, request::Outages, step::Output};
    let outages = Outages {
        slots: SlotMap::even(16),
        lost: vec![Slot::of(b"lost").shard(16)],
        suspected: vec![],
    };
    // Answers every request, and returns how many there were.
    let serve = |session: &mut Session, now| {
        let mut requests = 0;
        while let Some((id, Call::Request(mut request))) = session.poll(now) {
            if let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let answer = match request {
                Request::Read(steps) | Request::MergedRead(steps) => {
                    let outputs = vec![Output::Nil; steps.len()];
                    match steps.iter().any(|step| outages.include(step.key())) {
                        true => Answer::Unavailable,
                        false => {
                            Answer::Snapshot { at: Default::default(), outputs: outputs.into() }
                        }
                    }
                }
                _ => Answer::Outages(outages.clone()),
            };
            session.respond(id, Response::Answer(answer));
            requests += 1;
        }
        requests
    };
    let mut session = Session::new(1);
    session.set_slots(&SlotMap::even(16));
    for read in ["GET k\r\n", "GET lost\r\n"] {
        session.receive(read.as_bytes(), NOW);
        serve(&mut session, NOW);
    }
    session.receive(b"GET k\r\n", NOW);
    let (slow, _) = session.poll(NOW).expect("the read starts");
    session.receive(b"GET k\r\n", NOW);
    session.poll(NOW);
    let after = |ms| NOW + std::time::Duration::from_millis(ms);
    session.receive("GET k\r\nGET lost\r\n".repeat(50).as_bytes(), after(2990));
    session.poll(after(2990));
    session.respond(slow, Response::Answer(Answer::Overloaded));
    assert_eq!(serve(&mut session, after(3000)), 3);
}

#[test]
fn a_command_that_waits_behind_untaken_replies_does_not_keep_its_worker_busy() {
    let mut session = Session::new(1);
    session.receive(b"GET a\r\nGET b\r\nRENAME a b\r\n", NOW);
    let (now, wall, agreed, serial) = Default::default();
    let (clock, _) = session.poll(NOW).unwrap();
    session
        .respond(clock, Response::Moment(crate::Moment { now, wall, told: wall, agreed, serial }));
    let (read, _) = session.poll(NOW).unwrap();
    let outputs = vec![tallyport_model::step::Output::String("v".repeat(1 << 20)[..].into())];
    session.respond(
        read,
        Response::Answer(Answer::Snapshot { at: Default::default(), outputs: outputs.into() }),
    );
    assert_eq!(session.poll(NOW), None);
    session.written(0);
    assert!(!session.needs_poll());
    session.written(session.output().len());
    assert!(session.needs_poll() && session.poll(NOW).is_some());
}

/// All that a session sends and writes, when every read is given this output for each of its steps.
fn converse(input: &str, output: impl Fn(usize) -> Output, is_lent: bool) -> (Vec<Call>, Vec<u8>) {
    let (mut session, mut calls) = (Session::new(1), Vec::new());
    session.receive(input.as_bytes(), NOW);
    while let Some((id, call)) = session.poll(NOW) {
        let Call::Request(Request::Read(steps) | Request::MergedRead(steps)) = &call else {
            panic!("{call:?}")
        };
        let outputs: Outputs = (0..steps.len()).map(|_| output(steps.len())).collect();
        let snapshot = Snapshot { at: Default::default(), outputs: outputs.view() };
        match is_lent {
            true => session.respond_to_read(id, snapshot),
            false => session.respond(id, Response::Answer(snapshot.to_answer())),
        }
        session.verify().unwrap();
        calls.push(call);
    }
    (calls, session.output().to_vec())
}

#[test]
fn a_lent_answer_has_the_same_effect_as_an_owned_one() {
    let reads = "GET a\r\nGET b\r\nMGET a b\r\nMULTI\r\nGET c\r\nEXEC\r\nHGET d e\r\nWATCH a\r\n";
    let numbers = ["0", "7", "12345678", "123456789", "-3"];
    let in_any_order = numbers.map(|it| format!("ASYNC {it} GET a\r\n")).concat();
    let outputs: [fn(usize) -> Output; 3] = [
        |_| Output::String("v".into()),
        |_| Output::Failed(Reason::WrongType),
        |steps| if steps > 2 { Output::Failed(Reason::TooLarge) } else { Output::Nil },
    ];
    for input in [reads, &format!("CLIENT UNORDERED ON\r\n{reads}"), &in_any_order] {
        for output in outputs {
            assert_eq!(converse(input, output, true), converse(input, output, false));
        }
    }
    let expected = numbers.map(|it| format!("*2\r\n:{it}\r\n$1\r\nv\r\n")).concat();
    assert_eq!(converse(&in_any_order, outputs[0], true).1, expected.as_bytes());
}

/// A shared, ordered connection is offered 40 reads a millisecond for three seconds and then 4, of which
/// 10 can be served. Its socket gives at most `window` bytes to a read, and takes no reply in each
/// `stall`th millisecond. Returns how many are unanswered three seconds after the surge.
fn backlog_after_surge(window: usize, stall: u64) -> usize {
    let (mut session, mut socket) = (Session::new(1), Vec::new());
    let (mut started, mut unanswered) = (None::<(CallId, usize, u64)>, 0);
    for ms in 0..7000 {
        let now = NOW + std::time::Duration::from_millis(ms);
        let offered = if (1000..4000).contains(&ms) { 40 } else { 4 };
        socket.extend("GET a-key-that-is-not-so-short\r\n".repeat(offered).bytes());
        unanswered += offered;
        // The node is busy for a moment as the overload sets in, and its socket fills.
        let is_away = (1500..1600).contains(&ms);
        if session.wants_input() && !is_away {
            let read: Vec<u8> = socket.drain(..socket.len().min(window)).collect();
            session.receive(&read, now);
        }
        if let Some((id, steps, _)) = started.take_if(|(.., due)| *due <= ms) {
            let outputs = vec![Output::Nil; steps].into();
            session.respond(
                id,
                Response::Answer(Answer::Snapshot { at: Default::default(), outputs }),
            );
        }
        while let Some((id, Call::Request(mut request))) = session.poll(now) {
            if let Request::Continuation { request: inner, .. } = request {
                request = *inner;
            }
            let (Request::Read(steps) | Request::MergedRead(steps)) = request else { panic!() };
            started = Some((id, steps.len(), ms + 2 + steps.len() as u64 / 10));
        }
        let is_stalled = ms % stall == 0;
        let taken = if is_stalled { 0 } else { session.output().len() };
        unanswered -= session.output()[..taken].iter().filter(|&&it| it == b'\n').count();
        session.limit_output(if is_stalled { 0 } else { BUFFER_BYTES });
        session.written(taken);
        session.limit_output(BUFFER_BYTES);
    }
    unanswered
}

#[test]
fn an_overloaded_connection_recovers_although_its_reads_end_within_commands() {
    assert!(backlog_after_surge(4001, u64::MAX) < 200);
}

#[test]
fn an_overloaded_connection_recovers_although_its_replies_fill_the_socket_for_instants() {
    assert!(backlog_after_surge(BUFFER_BYTES, 200) < 200);
}

#[test]
fn an_overloaded_connection_keeps_many_in_flight_when_round_trips_grow_long() {
    let (mut session, mut started, mut served) =
        (Session::new(1), std::collections::VecDeque::new(), 0);
    session.receive(b"CLIENT UNORDERED ON\r\n", NOW);
    for ms in 0..8000 {
        let now = NOW + std::time::Duration::from_millis(ms);
        session.receive("GET k\r\n".repeat(20).as_bytes(), now);
        for _ in 0..10 {
            let Some((id, _)) = started.pop_front_if(|(_, due)| *due <= ms) else { break };
            let answer = Answer::Snapshot { at: Default::default(), outputs: [Output::Nil].into() };
            session.respond(id, Response::Answer(answer));
            served += usize::from(ms >= 7000);
        }
        let due = ms + if ms < 2000 { 1 } else { 250 };
        started.extend(std::iter::from_fn(|| Some((session.poll(now)?.0, due))));
        session.written(session.output().len());
    }
    assert!(served > 1500, "{served} were served in the last second");
}

#[test]
fn a_queued_ttl_asks_for_no_time_and_counts_from_when_it_starts() {
    let mut session = Session::new(1);
    session.receive(b"PTTL a\r\nPTTL a\r\nPEXPIRETIME a\r\nPTTL b\r\n", NOW);
    for (time, count) in [(1000, 1), (1400, 3)] {
        session.set_time(Some(time));
        let Some((id, Call::Request(_))) = session.poll(NOW) else { panic!() };
        assert_eq!(session.poll(NOW), None);
        let outputs = vec![Output::Integer(5000); count].into();
        session.respond(id, Response::Answer(Answer::Snapshot { at: Default::default(), outputs }));
    }
    assert_eq!(session.output(), b":4000\r\n:3600\r\n:5000\r\n:3600\r\n");
}
