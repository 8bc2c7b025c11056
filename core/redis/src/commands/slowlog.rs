//! `SLOWLOG`, and its two settings. The node keeps the log, and this module words it as Redis does.
//!
//! Stock clients expect exactly six items in an entry, so the time by stage goes among the
//! command's arguments, as the last one. An entry has no values in it, only IDs and keys, and a
//! user sees only those of them that it may read.

use std::{fmt::Write, net::SocketAddr};

use tallyport_model::{
    Blob,
    request::{IdempotencyKey, Request},
    request_stage::RequestStage,
    step::{Op, StepRef, StepsRef, Summary, Traits},
};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    api::{Call, RequestSummary, SlowLogCall, SlowLogResponse, SlowRequest},
    client::{Awaited, Client},
    error::{Error, Result, quote},
    limits::{
        MAX_SLOW_LOG_ENTRIES,
        slowlog::{DEFAULT_COUNT, MAX_KEPT_BYTES, MAX_NAME_BYTES},
    },
    resp::{Arguments, integer, is},
};

pub const COMMANDS: &[Command] = &[Command::new("slowlog", -2, Keys::None, Alone(slowlog)).doc(
    "(GET [count] | LEN | RESET | HELP)",
    "Shows or empties this node's log of slow requests.",
)];

pub const THRESHOLD: &str = "slowlog-log-slower-than";
pub const MAX_LEN: &str = "slowlog-max-len";

const HELP: [&str; 11] = [
    "SLOWLOG <subcommand> [<arg> [value] [opt] ...]. Subcommands are:",
    "GET [<count>]",
    "    Return this node's newest <count> slow requests (default: 10; -1 for all). Each has an id,",
    "    a Unix time, its microseconds, the command with its ID and keys, the client's address",
    "    and the client's name. The command's last word gives the result and the time by stage.",
    "LEN",
    "    Return how many entries there are.",
    "RESET",
    "    Remove all the entries.",
    "HELP",
    "    Print this help.",
];

/// What is kept of each request in case it is slow. Its keys are picked out only if somebody asks.
#[derive(Default)]
pub struct RequestNote {
    command: &'static str,
    client_address: Option<SocketAddr>,
    client_name: Blob,
    /// The request's ID, and then its steps.
    bytes: Vec<u8>,
    id_bytes: usize,
    steps: Summary,
    /// What would be picked from steps that are too long to be kept.
    picked: Option<Box<Names>>,
}

/// An ID and the first few keys, and whether there are more.
type Names = ([Option<Blob>; 4], bool);

impl RequestNote {
    /// Replaces the note, and keeps its buffer.
    #[inline]
    pub(crate) fn fill(&mut self, client: &Client, request: &Request) {
        let (id, steps) = id_and_steps(request);
        (self.command, self.client_address) = (client.command, client.address);
        self.client_name =
            client.name.get(..MAX_NAME_BYTES).map_or_else(|| client.name.clone(), Blob::new);
        self.bytes.clear();
        if steps.as_bytes().len() > MAX_KEPT_BYTES {
            self.picked = Some(Box::new(pick_names(id, steps)));
            return;
        }
        (self.id_bytes, self.steps, self.picked) = (id.len(), steps.summary(), None);
        self.bytes.reserve_exact(id.len() + steps.as_bytes().len());
        if !id.is_empty() {
            self.bytes.extend_from_slice(id);
        }
        self.bytes.extend_from_slice(steps.as_bytes());
    }

    /// Who asked for what, without any values.
    pub fn summarize(&self) -> RequestSummary {
        let (names, has_more_keys) = self.picked.as_deref().cloned().unwrap_or_else(|| {
            let (id, steps) = self.bytes.split_at(self.id_bytes);
            pick_names(id, StepsRef::from_parts(steps, self.steps))
        });
        let RequestNote { command, client_address, .. } = *self;
        let client_name = self.client_name.clone();
        RequestSummary { command, names, has_more_keys, client_address, client_name }
    }
}

/// The ID is empty if there is none.
#[inline(always)]
fn id_and_steps(mut request: &Request) -> (&[u8], StepsRef<'_>) {
    while let Request::Continuation { request: inner, .. } | Request::Publishing(_, inner) = request
    {
        request = inner;
    }
    match request {
        Request::Write { steps, idempotency_key: Some(key) } => (&key.id, steps.view()),
        Request::Read(steps)
        | Request::Write { steps, .. }
        | Request::MergedRead(steps)
        | Request::ReadPinned(_, steps)
        | Request::MergedWrite { steps, .. } => (&[], steps.view()),
        Request::Abort { idempotency_key: IdempotencyKey { id, .. }, .. }
        | Request::Outcome { id }
        | Request::Peek { id } => (id, StepsRef::default()),
        _ => Default::default(),
    }
}

#[inline(never)]
fn pick_names(id: &[u8], steps: StepsRef) -> Names {
    let mut names = [(!id.is_empty()).then(|| id.into()), None, None, None];
    // A step on a shard's whole keyspace has a made-up key, which only routes it.
    let is_on_all_keys = |step: &StepRef| {
        steps.has(Traits::KEYSPACE) && matches!(step.rare_op(), Some(Op::Keyspace(_)))
    };
    let mut count = usize::from(!id.is_empty());
    for key in steps.iter().filter(|step| !is_on_all_keys(step)).map(StepRef::key) {
        if names[..count].iter().flatten().rev().all(|name: &Blob| **name != *key) {
            let Some(name) = names.get_mut(count) else { return (names, true) };
            (*name, count) = (Some(key.into()), count + 1);
        }
    }
    (names, false)
}

fn slowlog(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, rest) = subcommand(arguments);
    let call = match (&verb[..], rest.len()) {
        (b"get", 0) => SlowLogCall::Get(DEFAULT_COUNT),
        (b"get", 1) => SlowLogCall::Get(match integer(&rest[0]) {
            Ok(-1) => usize::MAX,
            Ok(count @ 0..) => count as usize,
            _ => return Err("ERR count should be greater than or equal to -1".into()),
        }),
        (b"len", 0) => SlowLogCall::Len,
        (b"reset", 0) => SlowLogCall::Reset,
        (b"help", 0) => {
            client.replies.array(HELP.len());
            HELP.into_iter().for_each(|line| client.replies.status(line));
            return Ok(());
        }
        (b"get" | b"len" | b"reset" | b"help", _) => {
            return Err(Error::arity(&format!("slowlog|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("SLOWLOG", &arguments[0])),
    };
    client.call(Call::SlowLog(call), Awaited::SlowLog)
}

pub fn is_setting(name: &[u8]) -> bool {
    is(name, THRESHOLD) || is(name, MAX_LEN)
}

/// The change that these arguments of `CONFIG SET` ask for, if any is a setting of the slow log.
pub fn configure<'a>(
    pairs: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Result<Option<SlowLogCall>> {
    let (mut threshold_micros, mut max_len) = (None, None);
    for (name, value) in pairs.filter(|(name, _)| is_setting(name)) {
        let is_threshold = is(name, THRESHOLD);
        let (least, most) = if is_threshold { (-1, i64::MAX) } else { (0, MAX_SLOW_LOG_ENTRIES) };
        let number = integer(value).ok().filter(|number| (least..=most).contains(number));
        let number =
            number.ok_or_else(|| format!("ERR {} must be from {least} to {most}", quote(name)))?;
        match is_threshold {
            true => threshold_micros = Some(number),
            false => max_len = Some(number as usize),
        }
    }
    let changes = threshold_micros.is_some() || max_len.is_some();
    Ok(changes.then_some(SlowLogCall::Configure { threshold_micros, max_len }))
}

pub fn reply(client: &mut Client, response: SlowLogResponse) {
    match response {
        SlowLogResponse::Entries(entries) => {
            client.replies.array(entries.len());
            entries.iter().for_each(|entry| reply_with_entry(client, entry));
        }
        SlowLogResponse::Len(length) => client.replies.integer(length as i64),
        SlowLogResponse::Settings { .. } | SlowLogResponse::Done => client.replies.ok(),
    }
}

fn reply_with_entry(Client { replies, access, .. }: &mut Client, entry: &SlowRequest) {
    let RequestSummary { command, names, has_more_keys, client_address, client_name } =
        &entry.summary;
    let show = |name: &Blob| match access.may_read(name) {
        true => shorten(name),
        false => b"(redacted)".to_vec(),
    };
    let mut words = vec![command.to_uppercase().into_bytes()];
    words.extend(names.iter().flatten().map(show));
    words.extend(has_more_keys.then(|| b"... (more keys)".to_vec()));
    words.push(explain(entry).into_bytes());

    replies.array(6);
    replies.integer(entry.id as i64);
    replies.integer(entry.unix_seconds as i64);
    replies.integer(entry.duration.as_micros() as i64);
    replies.array(words.len());
    words.iter().for_each(|word| replies.bulk(word));
    replies.bulk(client_address.map(|address| address.to_string()).unwrap_or_default());
    replies.bulk(&client_name[..]);
}

fn shorten(name: &[u8]) -> Vec<u8> {
    match name.split_at_checked(MAX_NAME_BYTES) {
        Some((start, rest @ [_, ..])) => {
            [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
        }
        _ => name.to_vec(),
    }
}

/// Such as `(committed prepare=900us lock=31000us decide=1200us)`. The times add up to the
/// duration, and `other` is whatever no stage accounts for.
fn explain(entry: &SlowRequest) -> String {
    let stages = RequestStage::ALL.map(|stage| (stage.name(), entry.stages.get(stage).as_micros()));
    let explained: u128 = stages.iter().map(|(_, micros)| micros).sum();
    let other = ("other", entry.duration.as_micros().saturating_sub(explained));
    let mut text = format!("({}", entry.result);
    for (name, micros) in stages.into_iter().chain([other]).filter(|(_, micros)| *micros > 0) {
        write!(text, " {name}={micros}us").expect("a string takes any text");
    }
    if entry.stages.retries > 0 {
        write!(text, " retries={}", entry.stages.retries).expect("a string takes any text");
    }
    text + ")"
}
