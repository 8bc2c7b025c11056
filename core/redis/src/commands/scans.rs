//! Commands that find keys or fields without being told their names.
//!
//! A key scan proposes keys, and then ordinary steps read or delete them all at once. So what these
//! commands say of a key is true of one snapshot, but a key created while they run may be left out.

use tallyport_model::{
    Blob, Slot, collections,
    key_scan::{CROWDED_COUNT, Cursor, Scope},
    step::{Kind, Op, Output, ReadOp},
};

use super::command::{
    Command, Keys,
    Run::{Read, Write},
};
use crate::{
    error::{Limit, Result, SYNTAX},
    glob::Pattern,
    limits::{MAX_LISTED_KEYS, MAX_SCAN_COUNT},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, integer, is},
};

pub const SLICE_SYNTAX: &str = "key cursor [MATCH pattern] [COUNT count]";

pub const COMMANDS: &[Command] = &[
    Command::new("scan", -2, Keys::None, Read(scan)).doc(
        "cursor [MATCH pattern] [COUNT count] [TYPE (STRING | HASH | SET)]",
        "Returns some keys, and where to go on.",
    ),
    Command::new("keys", 2, Keys::None, Read(keys))
        .doc("pattern", "Returns the keys that fit a pattern, in a small database."),
    Command::new("randomkey", 1, Keys::None, Read(randomkey)).doc("", "Returns a random key."),
    Command::new("dbsize", 1, Keys::None, Read(dbsize)).doc("", "Counts the keys."),
    Command::new("flushall", -1, Keys::None, Write(flushall))
        .doc("[ASYNC | SYNC]", "Deletes every key of a small database, in one transaction."),
    Command::new("flushdb", -1, Keys::None, Write(flushall))
        .doc("[ASYNC | SYNC]", "The same as FLUSHALL."),
];

/// How many keys `RANDOMKEY` chooses among.
const RANDOM_CHOICE: u32 = 16;

struct Options<'a> {
    /// Missing if it is past any that was ever given out.
    cursor: Option<u32>,
    pattern: &'a [u8],
    count: u32,
    kind: Option<&'a [u8]>,
}

impl Options<'_> {
    fn parse(arguments: Arguments) -> Result<Options> {
        let cursor = str::from_utf8(&arguments[0]).ok().and_then(|text| text.parse::<u64>().ok());
        let cursor = cursor.ok_or("ERR invalid cursor")?.try_into().ok();
        let mut options = Options { cursor, pattern: b"*", count: 10, kind: None };
        for (name, value) in arguments.skip(1).pairs().ok_or(SYNTAX)? {
            match &name.to_ascii_lowercase()[..] {
                b"match" => options.pattern = value,
                b"count" if integer(value)? > 0 => {
                    options.count = integer(value)?.min(MAX_SCAN_COUNT.into()) as u32;
                }
                b"type" => options.kind = Some(value),
                _ => return Err(SYNTAX.into()),
            }
        }
        Pattern::new(options.pattern)?;
        Ok(options)
    }
}

/// `HSCAN` and `SSCAN`.
pub fn slice(kind: Kind, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let Options { cursor, pattern, count, kind: None } = Options::parse(arguments.skip(1))? else {
        return Err(SYNTAX.into());
    };
    let (key, from) = (&arguments[0], cursor.unwrap_or(u32::MAX));
    plan.ask(key, Op::ReadOp(ReadOp::SliceEnd { kind, from, count }))?;
    plan.ask(key, Op::ReadOp(ReadOp::Slice { kind, from, count }))?;
    Ok(ReplyFormat::Page { kind, pattern: pattern.into() })
}

/// The keys that may exist from `from` on, after the steps so far, and where to go on.
fn candidates(from: Cursor, count: u32, plan: &mut Plan) -> Result<(Vec<Blob>, Option<Cursor>)> {
    let mut key_scan = plan.key_scan(Scope::Names { from, count })?;
    // A scan for many keys has room for more at one cursor, and takes its turn among the large reads.
    if key_scan.next == Some(from) && count < CROWDED_COUNT {
        key_scan = plan.key_scan(Scope::Names { from, count: CROWDED_COUNT })?;
    }
    if key_scan.next == Some(from) {
        let next = from.0 + 1;
        return Err(format!("ERR too many keys share this cursor: skip them from {next}").into());
    }
    let range = from..key_scan.next.unwrap_or(Cursor(Cursor::LIMIT));
    let is_within = |key: &Blob| range.contains(&Cursor::of(Slot::of(key), key));
    key_scan.names.extend(plan.written_keys().into_iter().filter(is_within));
    key_scan.names.sort_unstable();
    key_scan.names.dedup();
    Ok((key_scan.names, key_scan.next))
}

fn everything(plan: &mut Plan) -> Result<Vec<Blob>> {
    match candidates(Cursor(0), MAX_LISTED_KEYS + 1, plan)? {
        (names, None) if names.len() <= MAX_LISTED_KEYS as usize => Ok(names),
        _ => Err(Limit::Listing.into()),
    }
}

/// Asks what each of the keys that fit the pattern holds.
fn verify(mut names: Vec<Blob>, pattern: &[u8], plan: &mut Plan) -> Result<Vec<Blob>> {
    let pattern = Pattern::new(pattern)?;
    names.retain(|name| pattern.matches(name));
    plan.afford(names.len(), names.iter().map(|name| name.len()).sum())?;
    names.iter().try_for_each(|name| plan.ask(name, Op::ReadOp(ReadOp::Kind)))?;
    Ok(names)
}

fn scan(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let Options { cursor, pattern, count, kind } = Options::parse(arguments)?;
    let from = cursor.unwrap_or(u32::MAX).min(Cursor::LIMIT - 1);
    let (names, next) = candidates(Cursor(from), count, plan)?;
    // No key has a type that Tallyport lacks.
    let (names, next) = (verify(names, pattern, plan)?, next.map_or(0, |next| next.0));
    Ok(ReplyFormat::Keys { names, kind: kind.map(collections::type_code), next: Some(next) })
}

fn keys(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let pattern = &arguments[0];
    Pattern::new(pattern)?;
    Ok(ReplyFormat::Keys {
        names: verify(everything(plan)?, pattern, plan)?,
        kind: None,
        next: None,
    })
}

/// One of the first few keys after a random place, or failing that after the start.
fn randomkey(_: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let seed = plan.seed()?;
    for start in [seed as u32 % Cursor::LIMIT, 0] {
        let (mut next, mut count) = (Some(Cursor(start)), RANDOM_CHOICE);
        while let Some(from) = next {
            let mut names;
            (names, next) = candidates(from, count, plan)?;
            if !names.is_empty() {
                plan.afford(names.len(), names.iter().map(|name| name.len()).sum())?;
                let reads = names.iter().map(|name| (&**name, Op::Exists { field: None }));
                let mut found = plan.consult(reads.collect())?.into_iter();
                names.retain(|_| found.next() == Some(Output::Integer(1)));
            }
            if !names.is_empty() {
                return Ok(ReplyFormat::Echo(
                    names.swap_remove((seed >> 32) as usize % names.len()),
                ));
            }
            // These were all deleted a moment ago, and many more may have been.
            count = MAX_SCAN_COUNT.min(count * 8);
        }
    }
    Ok(ReplyFormat::Nil)
}

/// Keys that are being written, by others or by this block, are read and not taken on trust.
fn dbsize(_: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let key_scan = plan.key_scan(Scope::Count)?;
    let (mut doubtful, mut written) = (key_scan.names, plan.written_keys());
    doubtful.sort_unstable();
    written.retain(|key| doubtful.binary_search(key).is_err());
    let others = key_scan.others.saturating_sub(plan.count_stored(&written)?);
    let read = doubtful.len() + written.len();
    plan.afford(read, doubtful.iter().chain(&written).map(|name| name.len()).sum())?;
    doubtful
        .iter()
        .chain(&written)
        .try_for_each(|key| plan.ask(key, Op::Exists { field: None }))?;
    Ok(ReplyFormat::Population { others, read })
}

fn flushall(options: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if options.len() > 1 || options.iter().any(|mode| !is(mode, "ASYNC") && !is(mode, "SYNC")) {
        return Err(SYNTAX.into());
    }
    let names = everything(plan)?;
    plan.afford(names.len(), names.iter().map(|name| name.len()).sum())?;
    names.iter().try_for_each(|name| plan.apply(name, Op::Delete { field: None }))?;
    Ok(ReplyFormat::Ok)
}
