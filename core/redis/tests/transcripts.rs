//! Plays the conversations in `transcripts/`.
//!
//! ```text
//! > a line from the client; lines in a row arrive together
//! < the session's output, with a space for each CRLF
//! ? the session's call: each step is position:key op, and a star if it is answered
//! ! the node's response
//! & an ASYNC request, or a pipelined one with an ID
//! 2 the node's response to the third of those
//! ~ the client reconnects, perhaps to another node
//! ```
//!
//! Every call and every byte of output must appear. Fingerprints are numbered as they turn up.

use tallyport_model::{
    Blob, HashMap, Instant, Slot, SlotMap, Timestamp,
    control::Pin,
    key_scan::{Cursor, KeyScan},
    request::{Answer, IdempotencyKey, Outages, Outcome, Request},
    step::{Output, Reason, Step, StepError},
};
use tallyport_redis::{Call, InfoField, Location, Moment, Response, Session};

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            play(include_str!(concat!("transcripts/", stringify!($name), ".txt")));
        }
    )*};
}

transcripts!(
    batches,
    blocks,
    callers,
    commands,
    read_modify_writes,
    handshakes,
    ids,
    async_requests,
    pipelines,
    sharing,
    snapshots,
    txn,
    watches
);

/// Time stands still unless a test says otherwise.
const NOW: Instant = Instant(0);

fn play(transcript: &str) {
    let (mut session, mut node, mut call) = (Session::new(7), Node::default(), None);
    let (mut last, mut overlapping) = (None, Vec::new());
    for (line, number) in transcript.lines().chain(["~ the end"]).zip(1..) {
        let Some((mark, text)) = line.split_once(' ').filter(|(mark, _)| *mark != "#") else {
            continue;
        };
        if mark == ">" {
            session.receive(format!("{text}\r\n").as_bytes(), NOW);
            continue;
        }
        // A node tells the time at once, before it polls again.
        if !text.starts_with("moment") {
            call = call.or_else(|| session.poll(NOW));
        }
        let output = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
        session.written(session.output().len());
        assert_eq!(output.trim_end(), if mark == "<" { text } else { "" }, "line {number}");
        if mark == "<" {
            continue;
        }
        // A call that is marked `?` is answered by `!`, and one that is marked `&` by its number.
        if matches!(mark, "?" | "&") {
            let (id, call) = call.take().unwrap_or_else(|| panic!("no call at line {number}"));
            assert_eq!(node.show(call), text, "line {number}");
            if mark == "?" {
                last = Some(id)
            } else {
                overlapping.push(id)
            }
            continue;
        }
        assert_eq!(call.take().map(|(_, call)| node.show(call)), None, "line {number}");
        match mark {
            "!" => session.respond(last.take().unwrap(), node.response(text)),
            "~" => session = Session::new(7),
            nth => session.respond(overlapping[nth.parse::<usize>().unwrap()], node.response(text)),
        }
    }
}

/// Remembers only what a receipt would: the memo that each ID first came with.
#[derive(Default)]
struct Node {
    fingerprints: Vec<u64>,
    memos: HashMap<Blob, Blob>,
    asked_about: Option<Blob>,
}

impl Node {
    fn show(&mut self, call: Call) -> String {
        self.asked_about = None;
        let text = match call {
            Call::Request(Request::Read(steps) | Request::MergedRead(steps)) => {
                format!("read {}", show_steps(&steps.to_vec()))
            }
            Call::Request(Request::Write { steps, idempotency_key }) => {
                let idempotency_key = idempotency_key
                    .map(|idempotency_key| self.show_label(idempotency_key))
                    .unwrap_or_default();
                format!("write {idempotency_key}{}", show_steps(&steps.to_vec()))
            }
            Call::Request(Request::Abort { idempotency_key, fault }) => {
                format!(
                    "abort {}{:?} {}",
                    self.show_label(idempotency_key),
                    fault.reason,
                    fault.position
                )
            }
            Call::Request(Request::Outcome { id }) => {
                format!("outcome {:?}", self.asked_about.insert(id))
            }
            Call::Request(Request::KeyScan(scope)) => format!("key_scan {scope:?}"),
            Call::Request(Request::KeyScanPinned(_, scope)) => format!("pinned key_scan {scope:?}"),
            Call::Request(Request::ReadPinned(_, steps)) => {
                format!("pinned read {}", show_steps(&steps.to_vec()))
            }
            Call::Request(Request::Unpin(_)) => "unpin".into(),
            other => format!("{other:?}"),
        };
        text.trim_end().replace('"', "")
    }

    fn show_label(&mut self, IdempotencyKey { id, fingerprint, memo }: IdempotencyKey) -> String {
        if !self.fingerprints.contains(&fingerprint) {
            self.fingerprints.push(fingerprint);
        }
        let number = self.fingerprints.iter().position(|seen| *seen == fingerprint).unwrap() + 1;
        self.memos.entry(id.clone()).or_insert(memo);
        format!("{:?}#{number} ", self.asked_about.insert(id))
    }

    fn response(&self, text: &str) -> Response {
        let words: Vec<_> = text.split(' ').collect();
        let outputs = || words[1..].iter().map(|word| output(word)).collect();
        Response::Answer(match words[..] {
            ["snapshot", ..] => Answer::Snapshot { at: Timestamp(50), outputs: outputs() },
            ["committed", ..] => {
                let memo = self.asked_about.as_ref().map(|id| self.memos[id].clone());
                let memo = memo.unwrap_or_default();
                Answer::Final(Outcome::Committed { outputs: outputs(), memo })
            }
            ["aborted", why, position] => {
                let fault = StepError { reason: reason(why), position: position.parse().unwrap() };
                Answer::Final(Outcome::Aborted(fault))
            }
            ["moment", millis] => {
                let nanos = millis.parse::<u64>().unwrap() * 1_000_000;
                let (now, wall) = (Instant(nanos), Timestamp(nanos));
                let agreed = Some([nanos as i64 / 1_000_000; 2]);
                return Response::Moment(Moment { now, wall, told: wall, agreed, serial: 0 });
            }
            ["moment"] => {
                let (now, wall) = Default::default();
                return Response::Moment(Moment { now, wall, told: wall, agreed: None, serial: 0 });
            }
            ["key_scan", others, next, ref names @ ..] => Answer::KeyScan(KeyScan {
                names: names.iter().map(|&name| name.into()).collect(),
                others: others.parse().unwrap(),
                next: next.parse().ok().map(Cursor),
                shards: Vec::new(),
            }),
            ["shards", ref slots @ ..] => Answer::KeyScan(KeyScan {
                shards: slots
                    .iter()
                    .map(|it| (tallyport_model::Slot(it.parse().unwrap()), Timestamp(5)))
                    .collect(),
                ..KeyScan::default()
            }),
            ["pinned"] => Answer::Pinned(Pin {
                shards: 0,
                id: Default::default(),
                at: Timestamp(50),
                expired_through: None,
            }),
            ["lost"] => Answer::SnapshotLost,
            ["reports"] => Answer::Control(Vec::new()),
            ["outdated"] => Answer::Outdated,
            ["reused"] => Answer::IdReused,
            ["unavailable"] => Answer::Unavailable,
            ["outages", ref keys @ ..] => {
                let lost = keys.iter().map(|key| Slot::of(key.as_bytes()).shard(1024)).collect();
                Answer::Outages(Outages { slots: SlotMap::even(1024), lost, suspected: Vec::new() })
            }
            ["overloaded"] => Answer::Overloaded,
            ["unknown"] => Answer::Unknown,
            ["mismatch"] => return Response::Verified(None),
            ["nowhere"] => return Response::Location(None),
            ["shard", shard, leader, ref replicas @ ..] => {
                return Response::Location(Some(Location {
                    shard: shard.parse().unwrap(),
                    leader: (leader != "nil").then(|| leader.into()),
                    replicas: replicas.iter().map(|&replica| replica.into()).collect(),
                }));
            }
            ["payload", payload] => return Response::Admin(Ok(payload.into())),
            ["complaint", complaint] => return Response::Admin(Err(complaint.into())),
            ["port", port] => {
                let fact =
                    InfoField { section: "Server", name: "tcp_port".into(), value: port.into() };
                return Response::InfoFields(vec![fact]);
            }
            _ => panic!("no such response: {text}"),
        })
    }
}

fn show_steps(steps: &[Step]) -> String {
    let show = |Step { key, op, position, answered }: &Step| {
        let op = format!("{op:?}").replace("field: None", "").replace("Timestamp", "");
        let noise =
            ["", "field", "Some", "value", "amount", "test", "since", "WriteOp", "edit", "ReadOp"];
        let words = op.split(|letter: char| " {}():,".contains(letter));
        let words: Vec<_> = words.filter(|word| !noise.contains(word)).collect();
        format!("{position}:{key:?} {}{}", words.join(" "), if *answered { "*" } else { "" })
    };
    steps.iter().map(show).collect::<Vec<_>>().join(", ")
}

/// `nil`, `:integer`, `!reason`, `{field=value,field=value}` or text.
fn output(word: &str) -> Output {
    match word.split_at(1) {
        _ if word == "nil" => Output::Nil,
        (":", integer) => Output::Integer(integer.parse().unwrap()),
        ("!", why) => Output::Failed(reason(why)),
        ("{", pairs) => {
            let pairs = pairs.split([',', '}']).filter_map(|pair| pair.split_once('='));
            Output::Fields(pairs.map(|(name, value)| (name.as_bytes(), value.as_bytes())).collect())
        }
        _ => Output::String(word.into()),
    }
}

fn reason(name: &str) -> Reason {
    use Reason::*;
    let all = [Guard, Overflow, NotInteger, WrongType, TooLarge, Watch, Error, Fenced];
    all.into_iter().find(|reason| format!("{reason:?}") == name).unwrap()
}
