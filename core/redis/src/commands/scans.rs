//! Commands that find keys or fields without being told their names.
//!
//! A key scan proposes keys, and then one request reads or deletes them all. That request also has a
//! step for each shard, which deals with the keys that were created since the scan. So a count, a
//! listing or a page is true of one snapshot, and a flush is one transaction.

mod random_key;

use tallyport_model::{
    Blob, Slot, collections,
    history::Partition,
    key_scan::{CROWDED_COUNT, Cursor, KeyScan, Scope},
    step::{KeyspaceOp, Kind, Op, ReadOp},
};

use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
    },
    history::feed::parse_partition,
    listing_guard::require_lister,
};
use crate::{
    error::{Limit, Result, SYNTAX},
    glob::Pattern,
    limits::{
        MAX_LISTED_KEYS, MAX_SCAN_COUNT,
        commands_scans::{DEFAULT_FIELDS, DEFAULT_KEYS},
    },
    plan::Plan,
    reply::{Listing, ReplyFormat, unmarked},
    resp::{Arguments, integer, is},
};

pub const SLICE_SYNTAX: &str = "key cursor [MATCH pattern] [COUNT count]";

pub const COMMANDS: &[Command] = &[
    Command::new("scan", -2, Keys::None, Read(scan)).doc(
        "cursor [MATCH pattern] [COUNT count] [TYPE (STRING | HASH | SET)] [PART index count]",
        "Returns some keys, and where to go on.",
    ),
    Command::new("keys", 2, Keys::None, Read(keys))
        .doc("pattern", "Returns the keys that fit a pattern, in a small database."),
    Command::new("randomkey", 1, Keys::None, Read(random_key::compile))
        .doc("", "Returns a random key."),
    Command::new("dbsize", 1, Keys::None, Read(dbsize)).doc("", "Counts the keys."),
    Command::new("flushall", -1, Keys::None, Write(flushall))
        .doc("[ASYNC | SYNC]", "Deletes every key of a small database, in one transaction."),
    Command::new("flushdb", -1, Keys::None, Write(flushall))
        .doc("[ASYNC | SYNC]", "The same as FLUSHALL."),
];

struct Options<'a> {
    /// Missing if it is past any that was ever given out.
    cursor: Option<u32>,
    pattern: &'a [u8],
    count: Option<u32>,
    kind: Option<&'a [u8]>,
    part: Option<Partition>,
}

impl Options<'_> {
    fn parse(arguments: Arguments) -> Result<Options> {
        let cursor = parse_cursor(&arguments[0])?;
        let cursor = unmarked(cursor).or(cursor.try_into().ok());
        let mut options = Options { cursor, pattern: b"*", count: None, kind: None, part: None };
        let mut words = arguments.iter().skip(1);
        while let Some(name) = words.next() {
            let value = words.next().ok_or(SYNTAX)?;
            match &name.to_ascii_lowercase()[..] {
                b"match" => options.pattern = value,
                b"count" if integer(value)? > 0 => {
                    options.count = Some(integer(value)?.min(MAX_SCAN_COUNT.into()) as u32);
                }
                b"type" => options.kind = Some(value),
                b"part" => {
                    options.part = Some(parse_partition(value, words.next().ok_or(SYNTAX)?)?)
                }
                _ => return Err(SYNTAX.into()),
            }
        }
        Pattern::new(options.pattern)?;
        Ok(options)
    }
}

pub(super) fn parse_cursor(word: &[u8]) -> Result<u64> {
    Ok(str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or("ERR invalid cursor")?)
}

/// The cursor, the count and the pattern that follow a collection's key.
pub fn slice_options(arguments: Arguments) -> Result<(u32, u32, Blob)> {
    let Options { cursor, pattern, count, kind: None, part: None } =
        Options::parse(arguments.skip(1))?
    else {
        return Err(SYNTAX.into());
    };
    Ok((cursor.unwrap_or(u32::MAX), count.unwrap_or(DEFAULT_FIELDS), pattern.into()))
}

/// `HSCAN` and `SSCAN`.
pub fn slice(kind: Kind, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, (from, count, pattern)) = (&arguments[0], slice_options(arguments)?);
    plan.ask(key, Op::ReadOp(ReadOp::SliceEnd { kind, from, count }))?;
    plan.ask(key, Op::ReadOp(ReadOp::Slice { kind, from, count }))?;
    Ok(ReplyFormat::Page { kind, pattern })
}

/// The keys that may exist from `from` on, after the steps so far, and where to go on.
pub(super) fn candidates(from: Cursor, count: u32, plan: &mut Plan) -> Result<KeyScan> {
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
    Ok(key_scan)
}

fn everything(plan: &mut Plan) -> Result<KeyScan> {
    let key_scan = candidates(Cursor(0), MAX_LISTED_KEYS + 1, plan)?;
    let is_whole = key_scan.next.is_none() && key_scan.names.len() <= MAX_LISTED_KEYS as usize;
    if is_whole { Ok(key_scan) } else { Err(Limit::Listing.into()) }
}

fn afford(key_scan: &KeyScan, plan: &mut Plan) -> Result {
    let KeyScan { names, shards, .. } = key_scan;
    plan.afford(names.len() + shards.len(), names.iter().map(|name| name.len()).sum())
}

/// Asks what each of the keys that fit the pattern holds, and which others the scan has missed.
pub(super) fn list(
    from: Cursor,
    mut key_scan: KeyScan,
    pattern: &[u8],
    plan: &mut Plan,
) -> Result<Listing> {
    let compiled = Pattern::new(pattern)?;
    key_scan.names.retain(|name| compiled.matches(name));
    afford(&key_scan, plan)?;
    let KeyScan { names, shards, next, .. } = key_scan;
    names.iter().try_for_each(|name| plan.ask(name, Op::ReadOp(ReadOp::Kind)))?;
    let until = next.unwrap_or(Cursor(Cursor::LIMIT));
    for &(slot, since) in &shards {
        plan.ask(&slot.some_key(), Op::Keyspace(KeyspaceOp::Created { since, from, until }))?;
    }
    Ok(Listing { names, shards: shards.len(), pattern: pattern.into(), kind: None, next: None })
}

fn scan(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let Options { cursor, pattern, count, kind, part } = Options::parse(arguments)?;
    let from = Cursor(cursor.unwrap_or(u32::MAX).min(Cursor::LIMIT - 1));
    // A scan that has begun is one listing, wherever it goes on.
    if from == Cursor(0) {
        require_lister(plan)?;
    }
    let (start, end) = bounds_of(part.unwrap_or(Partition::WHOLE))?;
    if from != Cursor(0) && !(start..=end).contains(&from) {
        return Err("ERR invalid cursor: it is from another part".into());
    }
    let from = from.max(start);
    let mut key_scan = candidates(from, count.unwrap_or(DEFAULT_KEYS), plan)?;
    if end.0 < Cursor::LIMIT && key_scan.next.is_none_or(|next| next >= end) {
        // mutant: scan_part_ends
        key_scan.names.retain(|name| Slot::of(name) < end.slot());
        key_scan.next = Some(end);
    }
    let next = key_scan.next.filter(|&next| next < end).map_or(0, |next| next.0);
    // No key has a type that Tallyport lacks.
    let kind = kind.map(collections::type_code);
    let listing = Listing { kind, next: Some(next), ..list(from, key_scan, pattern, plan)? };
    Ok(ReplyFormat::Listing(Box::new(listing)))
}

/// Where a part of the keys begins, and where the next does.
fn bounds_of(part: Partition) -> Result<(Cursor, Cursor)> {
    let slots = part.slots();
    if part.count > Slot::COUNT {
        return Err(format!("ERR too many parts: the limit is {}", Slot::COUNT).into());
    }
    let cursor = |slot: u16| Cursor(u32::from(slot) << 16);
    Ok((cursor(slots.start), cursor(slots.end)))
}

fn keys(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let pattern = &arguments[0];
    Pattern::new(pattern)?;
    require_lister(plan)?;
    Ok(ReplyFormat::Listing(Box::new(list(Cursor(0), everything(plan)?, pattern, plan)?)))
}

fn dbsize(_: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    require_lister(plan)?;
    let key_scan = plan.key_scan(Scope::Count)?;
    if key_scan.shards.is_empty() {
        return Ok(ReplyFormat::Integer(key_scan.others as i64));
    }
    afford(&key_scan, plan)?;
    for (slot, _) in &key_scan.shards {
        plan.ask(&slot.some_key(), Op::Keyspace(KeyspaceOp::Count))?;
    }
    Ok(ReplyFormat::Sum(key_scan.shards.len()))
}

fn flushall(options: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if options.len() > 1 || options.iter().any(|mode| !is(mode, "ASYNC") && !is(mode, "SYNC")) {
        return Err(SYNTAX.into());
    }
    let key_scan = everything(plan)?;
    afford(&key_scan, plan)?;
    key_scan.names.iter().try_for_each(|name| plan.apply(name, Op::Delete { field: None }))?;
    for (slot, since) in key_scan.shards {
        plan.apply(&slot.some_key(), Op::Keyspace(KeyspaceOp::Flush { since }))?;
    }
    Ok(ReplyFormat::Ok)
}
