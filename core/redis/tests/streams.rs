//! Whatever bytes arrive, and however they are split: the same replies, no panic, bounded memory.

use proptest::{collection::vec, prelude::*, sample::select};
use tallyport_model::{
    Blob, Instant, Timestamp,
    control::ControlResponse,
    key_scan::KeyScan,
    request::{Answer, Outcome, Request},
    step::{Op, Output, Step, Test},
};
use tallyport_redis::{Call, Moment, Response, Session, limits::*};

/// Time stands still unless a test says otherwise.
const NOW: Instant = Instant(0);

/// A session, a client that reads every reply, and a node on which each key holds its own name,
/// except that `dead` is on a shard with no majority.
struct Harness {
    session: Session,
    replies: Vec<u8>,
    /// Every request but the reads, whose merging depends on how the bytes were split.
    writes: Vec<Request>,
    widest_read: usize,
    most_buffered: usize,
}

impl Harness {
    fn run(bytes: &[u8], sizes: &[usize]) -> Harness {
        let session = Session::new(1);
        let mut harness =
            Harness { session, replies: vec![], writes: vec![], widest_read: 0, most_buffered: 0 };
        let (mut rest, mut sizes) = (bytes, sizes.iter().cycle());
        while !rest.is_empty() && !harness.session.is_finished() {
            assert!(harness.session.wants_input(), "an idle session must not stall");
            let size = rest.len().min(*sizes.next().unwrap());
            harness.session.receive(rest.split_off(..size).unwrap(), NOW);
            harness.settle();
        }
        harness
    }

    fn settle(&mut self) {
        loop {
            let call = self.session.poll(NOW);
            self.most_buffered = self.most_buffered.max(self.session.buffered_bytes());
            // A slow socket: it takes about half of what it is offered.
            let taken = self.session.output().len().div_ceil(2);
            self.replies.extend_from_slice(&self.session.output()[..taken]);
            self.session.written(taken);
            let Some((id, call)) = call else {
                if taken == 0 {
                    return;
                }
                continue;
            };
            let response = match call {
                Call::Request(request) => Response::Answer(self.answer(request)),
                Call::Locate(_) => Response::Location(None),
                Call::Topology => Response::Topology(None),
                Call::Admin { verb, .. } => Response::Admin(Err(verb)),
                Call::Verify { .. } => Response::Verified(None),
                Call::EditUsers(..) => Response::UsersEdited { removed: 0 },
                Call::Moment => Response::Moment(Moment {
                    now: Instant(0),
                    wall: Timestamp(0),
                    told: Timestamp(0),
                    agreed: Some([0; 2]),
                    serial: 0,
                }),
                Call::SlowLog(_) => Response::Refused("ERR there is no log".into()),
                Call::Clients(_) => Response::Clients(Default::default()),
                Call::Subscriptions { .. } => Response::Done,
                Call::InfoFields => Response::InfoFields(vec![]),
            };
            self.session.respond(id, response);
        }
    }

    fn answer(&mut self, request: Request) -> Answer {
        let outputs = |steps: &[Step]| {
            let answered = steps.iter().filter(|step| step.answered);
            let output = |step: &Step| match step.op {
                Op::Unchanged { .. } => Output::Nil,
                _ => Output::String(step.key.clone()),
            };
            answered.map(output).collect()
        };
        let answer = match &request {
            Request::Read(steps) | Request::MergedRead(steps) => {
                assert!(
                    !steps.is_empty() && !steps.iter().any(|step| step.writes() && step.answered())
                );
                self.widest_read = self.widest_read.max(steps.len());
                if steps.iter().any(|step| *step.key() == *b"dead") {
                    return Answer::Unavailable;
                }
                return Answer::Snapshot { at: Timestamp(1), outputs: outputs(&steps.to_vec()) };
            }
            Request::Write { steps, idempotency_key: None }
                if steps.iter().any(|it| *it.key() == *b"dead") =>
            {
                return Answer::Unavailable;
            }
            Request::Write { steps, idempotency_key } => {
                let memo = idempotency_key
                    .as_ref()
                    .map(|idempotency_key| idempotency_key.memo.clone())
                    .unwrap_or_default();
                Answer::Final(Outcome::Committed { outputs: outputs(&steps.to_vec()), memo })
            }
            Request::Abort { fault, .. } => Answer::Final(Outcome::Aborted(*fault)),
            Request::Outcome { .. } => Answer::Unknown,
            Request::Pin
            | Request::Unpin(_)
            | Request::ReadPinned(..)
            | Request::KeyScanPinned(..)
            | Request::History(_)
            | Request::ForCluster(..)
            | Request::Control { .. } => Answer::Unavailable,
            Request::MergedWrite { .. } => unreachable!("this cluster has one shard"),
            Request::ScriptTime { .. } | Request::Outages => return Answer::Unavailable,
            Request::Peek { .. } => Answer::NoOutcome,
            Request::KeyScan(tallyport_model::key_scan::Scope::Count) => {
                let shards = (0..16_384).map(|slot| (tallyport_model::Slot(slot), Timestamp(0)));
                Answer::KeyScan(KeyScan { shards: shards.collect(), ..KeyScan::default() })
            }
            Request::KeyScan(_) | Request::KeyScanAhead(..) => {
                Answer::KeyScan(KeyScan { names: vec!["a".into()], ..KeyScan::default() })
            }
            Request::PubSub(ops) => {
                return Answer::Snapshot {
                    at: Timestamp(0),
                    outputs: vec![Output::Integer(0); ops.len()].into(),
                };
            }
            Request::Continuation { request, .. } | Request::Publishing(_, request) => {
                return self.answer((**request).clone());
            }
        };
        self.writes.push(request);
        answer
    }

    /// The writes, regardless of how they were batched or overlapped: the steps of those without an
    /// ID in order, and then all the other requests in no order. `ordering.rs` checks theirs.
    fn effects(&self) -> (Vec<Step>, Vec<String>) {
        let (mut plain, mut others) = (Vec::new(), Vec::new());
        for request in &self.writes {
            match request {
                Request::Write { steps, idempotency_key: None } => {
                    // A plain read may join a batch of writes, but a guard or a watch is always there.
                    plain.extend(
                        steps
                            .iter()
                            .filter(|step| step.writes() || !step.answered())
                            .map(|it| it.to_step()),
                    );
                }
                other => others.push(format!("{other:?}")),
            }
        }
        others.sort();
        (plain, others)
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.replies).into_owned()
    }
}

fn encode<W: AsRef<[u8]>>(words: impl IntoIterator<Item = W>) -> Vec<u8> {
    let bulk = |word: &[u8]| [format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat();
    let bulks: Vec<_> = words.into_iter().map(|word| bulk(word.as_ref())).collect();
    [format!("*{}\r\n", bulks.len()).into_bytes(), bulks.concat()].concat()
}

/// How many replies these bytes hold. Panics unless they are whole and well formed.
fn count_replies(mut bytes: &[u8]) -> usize {
    let (mut replies, mut owed) = (0, 0);
    while !bytes.is_empty() {
        let end = bytes.iter().position(|byte| b"\r\n".contains(byte)).unwrap();
        let line = bytes.split_off(..end).unwrap();
        assert_eq!(bytes.split_off(..2).unwrap(), b"\r\n");
        let count = str::from_utf8(&line[1..]).ok().and_then(|count| count.parse::<usize>().ok());
        (replies, owed) = if owed == 0 { (replies + 1, 0) } else { (replies, owed - 1) };
        match (line[0], count) {
            (b'*' | b'~', Some(count)) => owed += count,
            (b'%', Some(count)) => owed += 2 * count,
            (b'$' | b'=', Some(count)) => {
                assert!(bytes.split_off(..count + 2).unwrap().ends_with(b"\r\n"));
            }
            (kind, _) => assert!(b"+-:_".contains(&kind) || line.ends_with(b"-1")),
        }
    }
    assert_eq!(owed, 0);
    replies
}

/// `CLIENT INFO` says how much its connection holds, which does depend on how the input was split.
/// This gives the lines of replies without those two numbers, and so without that reply's length.
fn without_memory(replies: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(replies.split("\r\n").map(String::from));
    for at in 1..lines.len() {
        if lines[at].contains(" omem=") {
            let is_kept = |word: &&str| !word.starts_with("omem=") && !word.starts_with("tot-mem=");
            lines[at] = Vec::from_iter(lines[at].split(' ').filter(is_kept)).join(" ");
            lines[at - 1].truncate(1);
        }
    }
    lines
}

fn one_of(words: &'static str) -> impl Strategy<Value = Vec<u8>> {
    select(words.split_whitespace().collect::<Vec<_>>()).prop_map(Vec::from)
}

/// A real name and plausible arguments, so that most go deep and many are still wrong.
fn command() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let name = one_of(
        "get get get mget hget hmget hgetall hkeys hlen type strlen getrange exists set mset del \
         incrby decrby hset hdel hincrby getdel txn txn outcome txid txid watch ping echo hello \
         auth client select info config command locate tallyport nonsense sadd spop sinter \
         sintercard sunionstore smove srandmember sscan hscan hrandfield rename copy msetnx setex \
         getex expire ttl scan keys dbsize randomkey flushall lcs setrange getbit memory time",
    );
    let word = prop_oneof![
        4 => one_of("a b dead 0 3 -1 9223372036854775807 -9223372036854775808 *"),
        3 => one_of("get if hif add hset exists ge eq setname setinfo docs info getkeys txn"),
        1 => vec(any::<u8>(), 0..30),
    ];
    prop_oneof![
        6 => (name, vec(word, 0..5)).prop_map(|(name, words)| [vec![name], words].concat()),
        1 => one_of("multi multi exec exec exec discard unwatch reset").prop_map(|name| vec![name]),
    ]
}

/// A clause's words, and the operation that it should become.
fn clause() -> impl Strategy<Value = (Vec<Vec<u8>>, Op)> {
    let word = || prop_oneof![one_of("GET IF EXISTS HSET 1"), vec(any::<u8>(), 0..40)];
    let parts = (0..7, word(), proptest::option::of(word()), word(), any::<i64>());
    parts.prop_map(|(kind, key, name, bytes, amount)| {
        let (field, value) = (name.as_deref().map(Blob::new), Blob::new(&bytes));
        let number = amount.to_string().into_bytes();
        let (verb, operands, op) = match kind {
            0 => ("GET", vec![], Op::Get { field }),
            1 => ("del", vec![], Op::Delete { field }),
            2 => ("SET", vec![bytes], Op::Set { field, value }),
            3 => ("ADD", vec![number], Op::Add { field, amount }),
            4 => ("IF", vec!["absent".into()], Op::Guard { field, test: Test::Absent }),
            5 => ("IF", vec!["EQ".into(), bytes], Op::Guard { field, test: Test::Equal(value) }),
            _ => ("if", vec!["LT".into(), number], Op::Guard { field, test: Test::Less(amount) }),
        };
        let verb = if name.is_some() { format!("H{verb}") } else { verb.into() };
        ([verb.into_bytes(), key].into_iter().chain(name).chain(operands).collect(), op)
    })
}

proptest! {
    /// Byte by byte, no commands merge. So this also shows that merging changes no reply.
    #[test]
    fn each_command_gets_one_reply_however_it_is_split(
        commands in vec(command(), 1..40),
        sizes in vec(1..400usize, 1..8),
    ) {
        let bytes: Vec<u8> = commands.iter().flat_map(encode).collect();
        let (dribbled, chunked) = (Harness::run(&bytes, &[1]), Harness::run(&bytes, &sizes));
        // The last failed login that is allowed ends the connection, and the rest get no reply.
        let answered = count_replies(&chunked.replies);
        let logins = commands.iter().take(answered).filter(|words| words[0] == b"auth").count();
        let was_closed = logins >= tallyport_redis::limits::MAX_FAILED_LOGINS.into()
            && commands.get(answered - 1).is_some_and(|words| words[0] == b"auth")
            && chunked.session.is_finished();
        prop_assert!(answered == commands.len() || was_closed, "{answered} replies");
        prop_assert_eq!(without_memory(&dribbled.text()), without_memory(&chunked.text()));
        prop_assert_eq!(dribbled.effects(), chunked.effects());
    }

    #[test]
    fn garbage_gets_well_formed_replies_and_little_memory(
        pieces in vec(prop_oneof![
            4 => command().prop_map(encode),
            3 => command().prop_map(|words| words.join(&b' ')),
            3 => select(&["\r\n", "\n", " "][..]).prop_map(Vec::from),
            2 => one_of(r#"* $ - 0 2 *999999999 $999999999 $1048576 99999999999999999999 " ' \ \x"#),
            1 => vec(any::<u8>(), 0..10),
        ], 1..30),
        sizes in vec(1..100usize, 1..8),
    ) {
        let bytes = pieces.concat();
        let (whole, chunked) = (Harness::run(&bytes, &[bytes.len()]), Harness::run(&bytes, &sizes));
        count_replies(&chunked.replies);
        prop_assert_eq!(without_memory(&whole.text()), without_memory(&chunked.text()));
        prop_assert!(chunked.most_buffered < 16 * bytes.len() + 2 * chunked.replies.len() + 4096);
    }

    #[test]
    fn clauses_become_their_steps_whatever_their_operands_look_like(clauses in vec(clause(), 1..20)) {
        let words = clauses.iter().flat_map(|(words, _)| words).map(Vec::as_slice);
        let harness = Harness::run(&encode([&b"TXN"[..], b"id"].into_iter().chain(words)), &[64]);
        let expected = clauses.into_iter().zip(1..).map(|((words, op), position)| {
            Step { key: words[1][..].into(), answered: matches!(op, Op::Get { .. }), op, position }
        });
        let [Request::Write { steps, .. }] = &harness.writes[..] else { panic!("{}", harness.text()) };
        prop_assert_eq!(steps.to_vec(), expected.collect::<Vec<_>>());
    }
}

#[test]
fn a_request_at_a_limit_runs_and_one_beyond_it_is_refused_by_name() {
    type Build = fn(usize) -> Vec<u8>;
    fn mset(count: usize) -> Vec<u8> {
        let value = "v".repeat(MAX_VALUE_BYTES);
        encode(["MSET"].into_iter().chain(["k", &value].repeat(count)))
    }
    fn block(command: &[u8], count: usize) -> Vec<u8> {
        [b"MULTI\r\n", &command.repeat(count)[..], b"EXEC\r\n"].concat()
    }
    let cases: [(usize, &str, Build); 10] = [
        (MAX_KEY_BYTES, "4 KiB", |n| encode(["DEL", &"k".repeat(n)])),
        (MAX_KEY_BYTES, "4 KiB", |n| encode(["TXN", "id", "HDEL", "k", &"f".repeat(n)])),
        (MAX_VALUE_BYTES, "1 MiB", |n| encode(["SET", "k", &"v".repeat(n)])),
        (MAX_ID_BYTES, "128 bytes", |n| encode(["TXN", &"i".repeat(n), "DEL", "k"])),
        (MAX_CLAUSES, "1000 clauses", |n| {
            encode([vec!["TXN", "id"], ["DEL", "k"].repeat(n)].concat())
        }),
        (MAX_BLOCK_COMMANDS, "10000 queued commands", |n| block(b"DEL k\r\n", n)),
        (MAX_ARGUMENTS, "250000 arguments", |n| encode(["DEL"].repeat(n))),
        (7, "8 MiB", mset),
        (MAX_REQUEST_BYTES / MAX_KEY_BYTES, "8 MiB", |n| {
            encode([vec!["HDEL", &"k".repeat(MAX_KEY_BYTES)], ["f"].repeat(n)].concat())
        }),
        (7, "8 MiB", |n| block(&mset(1), n)),
    ];
    for (most, limit, build) in cases {
        assert_eq!(Harness::run(&build(most), &[10_000]).writes.len(), 1, "{limit}");
        let harness = Harness::run(&[&build(most + 1)[..], b"PING\r\n"].concat(), &[10_000]);
        assert!(harness.writes.is_empty(), "{limit}");
        assert!(harness.text().contains(&format!(": the limit is {limit}\r\n")), "{limit}");
        assert!(harness.text().ends_with("+PONG\r\n"), "{limit}");
    }
}

#[test]
fn an_oversized_value_streams_past_and_still_dooms_its_block() {
    let huge = "x".repeat(20 << 20);
    for (name, exec) in [("DEL", "previous errors.\r\n"), ("WATCH", "*-1\r\n")] {
        let bytes = [b"MULTI\r\nDEL a\r\n", &encode([name, &huge, "b"])[..], b"EXEC\r\n"].concat();
        let harness = Harness::run(&bytes, &[16 << 10]);
        assert!(harness.text().ends_with(exec) && harness.writes.is_empty(), "{}", harness.text());
        assert!(harness.most_buffered < 64 << 10);
    }
}

/// A parser that started over at each byte would take hours here.
#[test]
fn a_long_command_can_arrive_a_byte_at_a_time() {
    let harness = Harness::run(&encode(["DEL"].repeat(100_000)), &[1]);
    assert_eq!(harness.writes.len(), 1);
    assert!(harness.session.buffered_bytes() < 64 << 10, "an idle session keeps little");
}

#[test]
fn a_large_reply_to_a_backup_takes_little_more_memory_than_its_size() {
    let (mut session, size) = (Session::new(1), 17 << 20);
    session.receive(b"ARCHIVE FORMAT 5 \"\\x00\\x08\\x00\"\r\n", NOW);
    let (id, _) = session.poll(NOW).unwrap();
    let response = ControlResponse::Outputs(vec![Output::String(Blob::new(&vec![0; size]))]);
    session.respond(id, Response::Answer(Answer::Control(vec![response])));
    assert!(session.poll(NOW).is_none() && session.output().len() > size);
    assert!(session.buffered_bytes() < size + (1 << 20));
}

#[test]
fn an_endless_line_ends_the_connection() {
    let harness = Harness::run(&vec![b'x'; 1 << 20], &[1000]);
    assert_eq!(harness.text(), "-ERR Protocol error: too big inline request\r\n");
    assert!(harness.session.is_finished());
}

#[test]
fn merged_reads_are_bounded() {
    let harness = Harness::run(&b"GET a\r\n".repeat(3000), &[usize::MAX]);
    assert_eq!(
        (harness.widest_read, count_replies(&harness.replies)),
        (PIPELINE_WIDTH.get(), 3000)
    );
}

#[test]
fn every_command_refuses_a_pattern_that_is_too_costly_before_it_asks_anything() {
    let complex = format!("*{}*", "?".repeat(MAX_SEARCHED_WILDCARD_BYTES + 1));
    let commands =
        ["CONFIG GET ", "KEYS ", "SCAN 0 MATCH ", "HSCAN k 0 MATCH ", "SSCAN k 0 MATCH "];
    for command in commands.into_iter().chain(["ACL SETUSER ann ~"]) {
        for pattern in [&complex, &"a".repeat(MAX_KEY_BYTES + 1)] {
            let mut session = Session::new(1);
            session.receive(format!("{command}{pattern}\r\n").as_bytes(), NOW);
            assert_eq!(session.poll(NOW), None, "{command}");
            assert!(
                String::from_utf8_lossy(session.output()).contains("the limit is"),
                "{command}"
            );
        }
    }
    let many = format!("CONFIG GET{}\r\n", " *".repeat(MAX_CONFIG_PATTERNS + 1));
    assert!(Harness::run(many.as_bytes(), &[usize::MAX]).text().contains("too many patterns"));
}

#[test]
fn a_request_holds_only_a_few_comparisons() {
    let many = "LCS a b LEN\r\n".repeat(100);
    let pipelined = Harness::run(many.as_bytes(), &[usize::MAX]);
    assert_eq!(
        (pipelined.widest_read, pipelined.replies),
        (2 * MAX_COMPARISONS, b":0\r\n".repeat(100))
    );
    let queued = Harness::run(format!("MULTI\r\n{many}EXEC\r\n").as_bytes(), &[usize::MAX]);
    let replies = String::from_utf8(queued.replies).unwrap();
    assert_eq!(replies.matches("QUEUED").count(), MAX_COMPARISONS);
    assert!(replies.contains("too many LCS") && replies.contains("EXECABORT"));
}

#[test]
fn async_commands_are_compiled_no_sooner_than_they_are_collected() {
    let mut session = Session::new(1);
    session.receive("ASYNC 1 GET a\r\n".repeat(3).as_bytes(), NOW);
    for end in [15, 30, 45] {
        let (id, _) = session.poll(NOW).unwrap();
        assert_eq!(session.commands_of(id), [end], "it is the last to have been compiled");
    }
}

#[test]
fn a_client_that_sends_faster_than_it_is_served_is_held_back() {
    let fill = |command: &[u8]| {
        let (mut session, mut accepted) = (Session::new(1), 0);
        let burst = command.repeat(1000);
        while session.wants_input() {
            session.receive(&burst, NOW);
            session.poll(NOW);
            session.written(0);
            accepted += burst.len();
            assert!(accepted < MAX_IN_FLIGHT_BYTES);
        }
        (accepted, session.output().len(), session.buffered_bytes())
    };
    let (accepted, _, held) = fill(b"INCR unanswered\r\n");
    assert!(accepted < MAX_IN_FLIGHT_BYTES / 8 && held < 2 * MAX_IN_FLIGHT_BYTES);
    let (accepted, unsent, _) = fill(b"ECHO unread\r\n");
    assert!(accepted < 3 * BUFFER_BYTES && unsent < BUFFER_BYTES + 100);
}

#[test]
fn replies_that_wait_behind_a_slow_command_are_bounded() {
    let mut session = Session::new(1);
    let transactions: String = (0..1000).map(|n| format!("TXN {n} GET k{n}\r\n")).collect();
    session.receive(transactions.as_bytes(), NOW);
    let (slow, _) = session.poll(NOW).unwrap();
    let large = || {
        let outputs = vec![Output::String(Blob::new(&[b'v'; 60 << 10]))];
        Response::Answer(Answer::Final(Outcome::Committed {
            outputs: outputs.into(),
            memo: Blob::default(),
        }))
    };
    while let Some((id, _)) = session.poll(NOW) {
        session.respond(id, large());
    }
    assert!(session.output().is_empty());
    assert!(session.buffered_bytes() < MAX_IN_FLIGHT_BYTES + (1 << 20));

    session.respond(slow, large());
    let mut replies = 0;
    while session.is_waiting() || !session.output().is_empty() {
        replies += count_replies(session.output());
        session.written(session.output().len());
        let started = std::iter::from_fn(|| session.poll(NOW));
        for (id, _) in started.collect::<Vec<_>>() {
            session.respond(id, large());
        }
    }
    assert_eq!(replies, 1000);
}

#[test]
fn a_large_command_behind_others_waits_in_the_socket() {
    let mut session = Session::new(1);
    let large = encode(["SET", "k", &"v".repeat(MAX_VALUE_BYTES)]);
    session.receive(&[b"DEL a\r\n", &large[..BUFFER_BYTES]].concat(), NOW);
    let (id, _) = session.poll(NOW).expect("the DEL starts");
    assert!(!session.wants_input() && session.large_command().is_none());
    session.respond(id, Response::Answer(Answer::Unknown));
    assert_eq!(session.poll(NOW), None);
    assert!(session.wants_input() && session.large_command().is_some());
}

#[test]
fn every_command_can_be_described() {
    let harness = Harness::run(
        b"COMMAND\r\nCOMMAND DOCS\r\nHELLO 3\r\nCOMMAND DOCS\r\nCOMMAND LIST\r\n",
        &[9],
    );
    assert_eq!(count_replies(&harness.replies), 5);
}

/// Receipts on disk hold these. If they change, a resend after an upgrade gets the wrong reply.
#[test]
fn fingerprints_and_memos_never_change() {
    let bytes = b"TXN t ADD a 1\r\nMULTI\r\nTXID t\r\nSET a 1\r\nPING\r\nECHO e\r\nGET a\r\n\
        HINCRBY h f 1\r\nMGET a\r\nDEL a\r\nSTRLEN a\r\nGETRANGE a 0 1\r\nTYPE a\r\nHKEYS h\r\n\
        HVALS h\r\nHGETALL h\r\nEXEC\r\n";
    let labels: Vec<_> = Harness::run(bytes, &[99])
        .writes
        .into_iter()
        .map(|request| match request {
            Request::Write { idempotency_key: Some(idempotency_key), .. } => {
                (idempotency_key.fingerprint, idempotency_key.memo.to_vec())
            }
            other => panic!("{other:?}"),
        })
        .collect();
    let memo = vec![14, 0, 0, 1, 2, 1, b'e', 3, 4, 5, 1, 6, 1, 3, 3, 9, 10, 11, 12];
    assert_eq!(labels, [(11857139546451736162, vec![]), (17554353655027369103, memo)]);
}

/// `STRLEN`, `GETRANGE` and `SSCAN` once had other shapes, and their receipts other outputs.
#[test]
fn the_memos_of_earlier_releases_still_give_their_replies() {
    let memo = Blob::new(&[3, 7, 8, 0, 2, 25, 3, 0, 10, 1, b'*']);
    let (text, members) = (Output::String("sword".into()), [(&b"m"[..], &b""[..])]);
    let slice = Output::Fields(members.into_iter().collect());
    let outputs = vec![text.clone(), text, Output::Integer(1024), slice];
    let mut session = Session::new(1);
    session.receive(b"OUTCOME t\r\n", NOW);
    let (id, _) = session.poll(NOW).expect("it asks for the outcome");
    session.respond(
        id,
        Response::Answer(Answer::Final(Outcome::Committed { outputs: outputs.into(), memo })),
    );
    let reply = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
    assert_eq!(reply, "*2 $9 committed *3 :5 $2 sw *2 $10 2147483648 *1 $1 m ");
}

#[test]
fn the_copies_of_a_long_key_count_as_its_blocks_memory() {
    let command = format!("HMGET {}{}\r\n", "k".repeat(4096), " f".repeat(100));
    let queue = |room| {
        let mut session = Session::new(1);
        session.limit_block_growth(room);
        session.receive(format!("MULTI\r\n{command}").as_bytes(), NOW);
        assert_eq!(session.poll(NOW), None);
        session
    };
    let (roomy, cramped) = (queue(8 << 20), queue(100 << 10));
    assert!(roomy.output().ends_with(b"+QUEUED\r\n") && roomy.buffered_bytes() > 100 * 4096);
    assert!(cramped.output().starts_with(b"+OK\r\n-OVERLOADED"));
    assert!(cramped.buffered_bytes() < 100 << 10);
}

#[test]
fn an_order_that_would_grow_too_large_in_memory_is_refused() {
    use tallyport_model::{
        GroupId, codec,
        control::{ControlRequest, Pin},
    };
    let step = Step { key: "".into(), op: Op::Count, position: 0, answered: false };
    let pin: Pin = codec::take(&mut &[0; 32][..]).unwrap();
    for (steps, is_taken) in [(1000, true), (300_000, false)] {
        let order = (None::<GroupId>, ControlRequest::Read(pin, vec![step.clone(); steps]));
        let order = codec::encode(&order);
        let parts = order.chunks(1 << 20);
        let mut command =
            format!("*{}\r\n$7\r\nARCHIVE\r\n$6\r\nFORMAT\r\n$1\r\n5\r\n", 3 + parts.len())
                .into_bytes();
        for part in parts {
            command.extend([format!("${}\r\n", part.len()).as_bytes(), part, b"\r\n"].concat());
        }
        let mut session = Session::new(1);
        session.receive(&command, NOW);
        assert_eq!(session.poll(NOW).is_some(), is_taken);
        assert_eq!(session.output().starts_with(b"-ERR malformed order"), !is_taken);
    }
}

#[test]
fn a_block_that_keeps_counting_its_own_keys_is_held_to_the_limit_on_steps() {
    const KEYS: usize = 30_000;
    for command in ["DBSIZE", "RANDOMKEY"] {
        let mut block = format!("MULTI\r\n*{}\r\n$4\r\nMSET\r\n", 1 + 2 * KEYS);
        (0..KEYS).for_each(|number| block += &format!("$4\r\n{number:04x}\r\n$0\r\n\r\n"));
        block += &format!("{command}\r\n").repeat(40);
        let harness = Harness::run(format!("{block}EXEC\r\n").as_bytes(), &[BUFFER_BYTES]);
        assert!(harness.replies.ends_with(b"arguments\r\n"), "{command}");
        let most = (MAX_ARGUMENTS + 2 * KEYS) * size_of::<Step>() + MAX_VALUE_BYTES;
        assert!(harness.most_buffered < most, "{command} took {}", harness.most_buffered);
    }
}
