//! Requests and answers as short lines of text.
//!
//! `ID b7, IF b GE 1, ADD b -1, SET c.sword +3` is a transaction whose receipt lives on shard `b`,
//! and which sets a field of the hash `c`. A line that starts with `GET`, `ALL` or `TTL` is a snapshot.
//! `BATCH a b: SET a 1, SET b 1, SET c 1` is a batch whose tied keys are `a` and `b`.
//! `RESERVE b 3 50` goes before either, for a command that began at time 3 and has a lease of 50 ms.

use tallyport_model::{
    Blob, GroupId, Slot, Timestamp,
    control::{Content, ControlRequest, ControlResponse, Entry, Pin, RestorePhase, Retention},
    request::{Answer, IdempotencyKey, Outcome, Request, Ties},
    step::{
        Claimant, Conditions, Kind, Lifetime, Op, Output, ReadOp, Reservation, Step, Test, WriteOp,
    },
};

pub const SHARDS: u16 = 9;

pub fn shard_number(name: char) -> usize {
    name as usize - 'a' as usize
}

/// Shard `a`'s keys are long, because the shard with most to log is made the anchor.
/// A shard's keys share one slot, except that those whose names end in `low` are in its first.
pub fn key(name: &str) -> Blob {
    let shard = shard_number(name.chars().next().expect("keys have names"));
    let is_ours = |slot: Slot| usize::from(slot.shard(SHARDS).0) == shard;
    let is_first = |slot: Slot| slot.0.checked_sub(1).is_none_or(|it| !is_ours(Slot(it)));
    let lands = |tag: &String| {
        let slot = Slot::of(tag.as_bytes());
        is_ours(slot) && (!name.ends_with("low") || is_first(slot))
    };
    let tag = (0..).map(|number| format!("{{{number}}}")).find(lands).expect("some tag does");
    format!("{tag}{name}{}", "_".repeat(if shard == 0 { 400 } else { 0 })).as_str().into()
}

/// What auditors and operators ask. `RESTORE d 1 FILL` gives key `d` the value 7 from backup 1.
pub fn operation(line: &str, pin: Option<Pin>) -> Option<Request> {
    Some(match line.split(' ').collect::<Vec<_>>()[..] {
        ["PIN"] => Request::Pin,
        ["UNPIN"] => Request::Unpin(pin?),
        ["PINNED", ..] => match request(line.strip_prefix("PINNED ")?, Timestamp(0)) {
            Request::Read(steps) => Request::ReadPinned(pin?, steps),
            other => panic!("{other:?} is no read"),
        },
        ["RETAIN", seconds] => {
            let retention = Retention { seconds: integer(seconds) as u32, wall: i64::MAX };
            Request::Control { shard: None, control: ControlRequest::Retain(Some(retention)) }
        }
        ["RESTORE", name, backup, stage] => {
            let content = Content::String { value: "7".into(), expires: None };
            let stage = match stage {
                "CLAIM" => RestorePhase::Claim,
                "CANCEL" => RestorePhase::Cancel,
                "FILL" => RestorePhase::Fill(vec![Entry { name: key(name), content }]),
                _ => RestorePhase::Finish { keys: 1, retention_cutoff: 0 },
            };
            let shard = Some(GroupId(shard_number(name.chars().next()?) as u16));
            Request::Control {
                shard,
                control: ControlRequest::Restore(integer(backup) as u64, stage),
            }
        }
        _ => return None,
    })
}

/// `WATCH` watches from the snapshot at `watched`.
pub fn request(line: &str, watched: Timestamp) -> Request {
    if let Some((tied, line)) = line.strip_prefix("BATCH").and_then(|rest| rest.split_once(": ")) {
        let Request::Write { steps, .. } = request(line, watched) else { panic!("it only reads") };
        let tied = Vec::from_iter(tied.split_whitespace().map(key));
        return Request::MergedWrite { steps, ties: Ties::of([&tied]) };
    }
    let (mut steps, mut idempotency_key) = (Vec::new(), None);
    for clause in line.split(", ") {
        let words: Vec<_> = clause.split(' ').collect();
        let (name, field) = match words[1].split_once('.') {
            Some((name, field)) => (name, Some(field.into())),
            None => (words[1], None),
        };
        let op = match (words[0], &words[2..]) {
            ("OUTCOME", []) => return Request::Outcome { id: key(name) },
            ("PEEK", []) => return Request::Peek { id: key(name) },
            ("ID", []) => {
                let fingerprint = line.bytes().map(u64::from).sum();
                idempotency_key =
                    Some(IdempotencyKey { id: key(name), fingerprint, memo: Blob::default() });
                continue;
            }
            ("GET", []) => Op::Get { field },
            ("ALL", []) => Op::Fields,
            ("WATCH", []) => Op::Watch { since: watched },
            ("UNCHANGED", []) => Op::Unchanged { since: watched },
            ("RESERVE", [began, lease]) => {
                let claimant = Claimant { began: integer(began), serial: 0 };
                let lease_millis = integer(lease) as u16;
                Op::Reserve(Box::new(Reservation { field, claimant, lease_millis }))
            }
            ("IF", ["GE", bound]) => Op::Guard { field, test: Test::AtLeast(integer(bound)) },
            ("IF", ["EQ", value]) => Op::Guard { field, test: Test::Equal((*value).into()) },
            ("SET", [value]) => Op::Set { field, value: (*value).into() },
            ("ADD", [amount]) => Op::Add { field, amount: integer(amount) },
            ("DRAW", [count]) => {
                Op::ReadOp(ReadOp::Sample { kind: Kind::Hash, count: integer(count), seed: 1 })
            }
            ("TTL", []) => Op::ReadOp(ReadOp::Expiry),
            ("EXPIRE", at) => {
                let at = at.first().map_or(i64::MAX, |at| integer(at));
                let (lifetime, only) = (Lifetime::Until(at), Conditions::default());
                Op::WriteOp { field, edit: Box::new(WriteOp::Expire { lifetime, only }) }
            }
            ("DEL", []) => Op::Delete { field },
            _ => panic!("what is {clause:?}?"),
        };
        let answered = matches!(op, Op::Get { .. } | Op::Fields | Op::ReadOp(_));
        steps.push(Step { key: key(name), op, position: steps.len() as u32 + 1, answered });
    }
    let first = steps.iter().find(|step| !matches!(step.op, Op::Reserve(_)));
    if first.is_none_or(|step| step.answered) {
        Request::Read(steps.into())
    } else {
        Request::Write { steps: steps.into(), idempotency_key }
    }
}

fn integer(word: &str) -> i64 {
    word.parse().expect("an integer")
}

pub fn describe(answer: &Answer) -> String {
    let word = |output: &Output| match output {
        Output::String(text) => text.escape_ascii().to_string(),
        Output::Fields(pairs) => format!("{}-fields", pairs.len()),
        other => format!("{other:?}").to_lowercase(),
    };
    match answer {
        Answer::Snapshot { outputs, .. } => {
            outputs.to_vec().iter().map(word).collect::<Vec<_>>().join(" ")
        }
        Answer::Final(Outcome::Committed { .. }) => "ok".into(),
        Answer::Final(Outcome::Aborted(fault)) => format!("aborted: {:?}", fault.reason),
        Answer::Pinned(_) => "pinned".into(),
        Answer::Control(reports) if let [ControlResponse::Retains { .. }, ..] = reports[..] => {
            "retains".into()
        }
        Answer::Control(reports) => format!("{reports:?}"),
        other => format!("{other:?}"),
    }
}
