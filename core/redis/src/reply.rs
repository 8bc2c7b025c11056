//! How a command's reply is made from the outputs of its steps.
//!
//! A reply format is data rather than code so that it can be stored with a block's receipt: any
//! node can then give the same reply again, in either protocol, without seeing the commands.

mod lcs;
mod listing;
mod lists;
pub mod outcome;
mod set_operations;
mod sorted_sets;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, collections,
    request::MAX_RECEIPT_BYTES,
    step::{self, Kind, Output, OutputRef, OutputsRef, Reason, UnixMillis},
};

pub use self::{
    lcs::Lcs,
    listing::Listing,
    lists::ListReply,
    set_operations::{SetOp, pairs},
    sorted_sets::{Aggregate, Combination, Shape, SortedSetReply, scored},
};
use crate::{
    error::{Error, NOT_FLOAT, NOT_INTEGER},
    glob::Pattern,
    limits::reply::CURSOR_MARK,
    resp::{Protocol, Replies},
};

/// Receipts name these by number, so new ones go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyFormat {
    Ok,
    Pong,
    Echo(Blob),
    /// One output, as it is.
    Value,
    /// The same, for an addition to a field, whose error has other words.
    FieldSum,
    /// An array of this many outputs.
    Values(usize),
    /// The total of this many counts.
    Total(usize),
    /// How long a string or a field is.
    Length,
    /// Only in old receipts: part of a string, with both ends included.
    Substring(i64, i64),
    /// The name of a [`Kind`].
    Type,
    /// A hash's fields, their values, or both.
    FieldNames,
    FieldValues,
    Fields,
    /// Replies that were known before the steps ran.
    Nil,
    Integer(i64),
    /// Microseconds since 1970.
    Time(u64),
    /// `OK` for 1, and nil for 0.
    Stored,
    /// As `Value`, with other words for errors.
    FloatSum {
        of_field: bool,
    },
    /// One bit of a string.
    Bit(u32),
    Lcs(Lcs),
    /// A key's expiry, counted from `origin` in units of this many milliseconds.
    Expiry {
        origin: UnixMillis,
        unit: i64,
    },
    /// The one field of a sample, or nil.
    FieldName,
    /// A sample's fields, each with its value.
    FieldPairs,
    /// This many sets, combined.
    Combined(SetOp, usize),
    /// How many members this many sets share.
    Shared {
        sets: usize,
        limit: u64,
    },
    /// Only in old receipts: a page of a hash or set, from its size and then a slice.
    Slice {
        kind: Kind,
        from: u32,
        count: u32,
        pattern: Blob,
    },
    /// Only in old receipts: those of the names that exist, or are of this kind. A scan also gives its next cursor.
    Keys {
        names: Vec<Blob>,
        kind: Option<i64>,
        next: Option<u32>,
    },
    /// Only in old receipts: a count of keys, and so many more that are each read.
    Population {
        others: u64,
        read: usize,
    },
    /// A page of a hash or set, from the next cursor and then a slice.
    Page {
        kind: Kind,
        pattern: Blob,
    },
    /// A set that was worked out before the steps ran.
    Members(Vec<Blob>),
    /// The sum of this many integers.
    Sum(usize),
    Listing(Box<Listing>),
    /// One of the keys, or nil.
    OneOf {
        listing: Box<Listing>,
        seed: u64,
    },
    SortedSet(Box<SortedSetReply>),
    /// A reply in RESP3, such as that of a script which ran in its session.
    Script(Blob),
    List(ListReply),
    /// As `Ok`, for a command whose guard is that its key is missing.
    Restored,
}

#[cfg(test)]
tallyport_golden::stored_types!(ReplyFormat);

impl ReplyFormat {
    /// Whether its command has a way to do without reading all of its sets.
    pub fn can_probe(&self) -> bool {
        matches!(
            self,
            ReplyFormat::Combined(SetOp::Inter | SetOp::Diff, 2..)
                | ReplyFormat::Shared { sets: 2.., .. }
        ) || matches!(self, ReplyFormat::SortedSet(reply) if reply.can_probe())
    }

    /// How many bytes of its command's arguments it keeps.
    pub fn argument_bytes(&self) -> usize {
        match self {
            ReplyFormat::Echo(kept) | ReplyFormat::Page { pattern: kept, .. } => kept.len(),
            _ => 0,
        }
    }

    /// How many outputs it takes.
    #[inline(always)]
    pub fn width(&self) -> usize {
        match self {
            ReplyFormat::Ok | ReplyFormat::Pong | ReplyFormat::Echo(_) => 0,
            ReplyFormat::Nil
            | ReplyFormat::Restored
            | ReplyFormat::Integer(_)
            | ReplyFormat::Time(_)
            | ReplyFormat::Script(_)
            | ReplyFormat::Members(_) => 0,
            ReplyFormat::Values(count)
            | ReplyFormat::Total(count)
            | ReplyFormat::Sum(count)
            | ReplyFormat::Combined(_, count)
            | ReplyFormat::Shared { sets: count, .. }
            | ReplyFormat::Population { read: count, .. } => *count,
            ReplyFormat::Keys { names, .. } => names.len(),
            ReplyFormat::Listing(listing) | ReplyFormat::OneOf { listing, .. } => {
                listing.names.len().saturating_add(listing.shards)
            }
            ReplyFormat::Lcs(_) | ReplyFormat::Slice { .. } | ReplyFormat::Page { .. } => 2,
            ReplyFormat::SortedSet(reply) => reply.width(),
            _ => 1,
        }
    }

    /// Writes one reply from exactly [`ReplyFormat::width`] outputs.
    #[inline(always)]
    pub fn reply(&self, outputs: OutputsRef, replies: &mut Replies) {
        match self.copies_one_output() {
            true => self.reply_with(outputs.first().expect("it takes one output"), replies),
            false => self.reply_with_all(outputs, replies),
        }
    }

    /// Drops it, without a call if it is one of the commonest.
    #[inline(always)]
    pub fn discard(self) {
        if let ReplyFormat::Value | ReplyFormat::Fields | ReplyFormat::Ok = self {
            std::mem::forget(self);
        }
    }

    /// Whether its reply is one output as it is.
    #[inline(always)]
    pub fn copies_one_output(&self) -> bool {
        use ReplyFormat::{FieldSum, Fields, FloatSum, Value};
        matches!(self, Value | FieldSum | FloatSum { .. } | Fields)
    }

    /// The reply of such a format.
    #[inline(always)]
    pub fn reply_with(&self, output: OutputRef, replies: &mut Replies) {
        match output {
            OutputRef::String(text) => replies.bulk(text),
            OutputRef::Failed(reason) => replies.error(self.error(reason)),
            output => value(output, replies),
        }
    }

    #[inline(never)]
    fn reply_with_all(&self, outputs: OutputsRef, replies: &mut Replies) {
        match self {
            _ if let Some(reason) = failure_among(outputs) => replies.error(self.error(reason)),
            ReplyFormat::Ok | ReplyFormat::Restored => replies.ok(),
            ReplyFormat::Values(count) => {
                replies.array(*count);
                outputs.iter().for_each(|output| value(output, replies));
            }
            ReplyFormat::Total(_) => {
                let is_one = |output: &OutputRef| matches!(output, OutputRef::Integer(1));
                replies.integer(outputs.iter().filter(is_one).count() as i64);
            }
            _ => self.work_out_reply(&outputs.to_vec(), replies),
        }
    }

    /// The reply of a format that does more than copy or count its outputs, none of which has failed.
    #[inline(never)]
    fn work_out_reply(&self, outputs: &[Output], replies: &mut Replies) {
        match self {
            ReplyFormat::Ok
            | ReplyFormat::Restored
            | ReplyFormat::Value
            | ReplyFormat::FieldSum
            | ReplyFormat::FloatSum { .. }
            | ReplyFormat::Fields
            | ReplyFormat::Values(_)
            | ReplyFormat::Total(_) => unreachable!("{self:?} needs no working out"),
            ReplyFormat::Pong => replies.status("PONG"),
            ReplyFormat::Echo(text) => replies.bulk(&**text),
            ReplyFormat::Length => replies.integer(text(&outputs[0]).len() as i64),
            ReplyFormat::Substring(first, last) => {
                replies.bulk(step::substring(text(&outputs[0]), *first, *last));
            }
            ReplyFormat::Type => replies.status(collections::type_name(integer(&outputs[0]))),
            ReplyFormat::FieldNames => list(pairs(&outputs[0]).map(|(name, _)| name), replies),
            ReplyFormat::FieldValues => list(pairs(&outputs[0]).map(|(_, value)| value), replies),
            ReplyFormat::Script(reply) => replies.transcribe(reply),
            ReplyFormat::Nil => replies.nil(),
            ReplyFormat::Integer(integer) => replies.integer(*integer),
            ReplyFormat::Time(micros) => {
                list([micros / 1_000_000, micros % 1_000_000].iter().map(u64::to_string), replies);
            }
            ReplyFormat::Stored if integer(&outputs[0]) == 1 => replies.ok(),
            ReplyFormat::Stored => replies.nil(),
            ReplyFormat::Bit(offset) => {
                let byte = text(&outputs[0]).get(*offset as usize / 8).unwrap_or(&0);
                replies.integer((byte >> (7 - offset % 8) & 1).into());
            }
            ReplyFormat::Lcs(lcs) => lcs.reply(text(&outputs[0]), text(&outputs[1]), replies),
            ReplyFormat::Expiry { origin, unit } => replies.integer(match integer(&outputs[0]) {
                none @ ..0 => none,
                at => {
                    // A restored receipt may hold any numbers.
                    let (left, unit) = (at.saturating_sub(*origin).max(0), (*unit).max(1) as u64);
                    ((left as u64 + unit / 2) / unit) as i64
                }
            }),
            ReplyFormat::FieldName => {
                replies.bulk_or_nil(pairs(&outputs[0]).next().map(|(name, _)| name))
            }
            ReplyFormat::FieldPairs if replies.protocol == Protocol::Resp2 => {
                value(outputs[0].view(), replies)
            }
            ReplyFormat::FieldPairs => {
                replies.array(pairs(&outputs[0]).count());
                pairs(&outputs[0]).for_each(|(name, value)| list([name, value], replies));
            }
            ReplyFormat::Combined(operation, _) => {
                let members = operation.of(outputs);
                replies.set(members.len());
                members.iter().for_each(|member| replies.bulk(member));
            }
            ReplyFormat::Members(members) => {
                replies.set(members.len());
                members.iter().for_each(|member| replies.bulk(&**member));
            }
            ReplyFormat::Shared { limit, .. } => {
                replies.integer((SetOp::Inter.of(outputs).len() as u64).min(*limit) as i64);
            }
            ReplyFormat::Slice { kind, from, count, pattern } => {
                let next = end_of_range(*from, *count, integer(&outputs[0]) as u64);
                page(next, *kind, pattern, &outputs[1], replies);
            }
            ReplyFormat::Page { kind, pattern } => {
                page(integer(&outputs[0]) as u32, *kind, pattern, &outputs[1], replies);
            }
            ReplyFormat::Keys { names, kind, next } => {
                listing::reply(
                    names.iter().map(|name| &**name).zip(outputs.iter().map(integer)),
                    *kind,
                    *next,
                    replies,
                );
            }
            ReplyFormat::List(reply) => reply.reply(&outputs[0], replies),
            ReplyFormat::SortedSet(reply) => reply.reply(outputs, replies),
            ReplyFormat::Listing(listing) => listing.reply(outputs, replies),
            ReplyFormat::OneOf { listing, seed } => listing.reply_with_one(*seed, outputs, replies),
            ReplyFormat::Sum(_) => {
                replies.integer(outputs.iter().map(integer).fold(0, i64::saturating_add));
            }
            ReplyFormat::Population { others, .. } => {
                replies.integer(ones(outputs).saturating_add_unsigned(*others));
            }
        }
    }

    /// What Redis says when a command of this reply format fails for this reason.
    #[cold]
    pub fn error(&self, reason: Reason) -> Error {
        match reason {
            _ if matches!(self, ReplyFormat::List(_)) => ListReply::error(reason),
            _ if matches!(self, ReplyFormat::SortedSet(_)) => SortedSetReply::error(reason),
            Reason::WrongType if matches!(self, ReplyFormat::Lcs(_)) => {
                "ERR The specified keys must contain string values".into()
            }
            Reason::WrongType => {
                "WRONGTYPE Operation against a key holding the wrong kind of value".into()
            }
            Reason::NotInteger if *self == ReplyFormat::FieldSum => {
                "ERR hash value is not an integer".into()
            }
            Reason::NotInteger => NOT_INTEGER.into(),
            Reason::NotFloat if matches!(self, ReplyFormat::FloatSum { of_field: true }) => {
                "ERR hash value is not a float".into()
            }
            Reason::NotFloat => NOT_FLOAT.into(),
            Reason::Overflow if matches!(self, ReplyFormat::FloatSum { .. }) => {
                "ERR increment would produce NaN or Infinity".into()
            }
            Reason::TooLong => Error::string_too_long(),
            Reason::Overflow => "ERR increment or decrement would overflow".into(),
            Reason::TooLarge => {
                let most = MAX_RECEIPT_BYTES >> 10;
                format!(
                    "ERR reply too large: the limit is {most} KiB for a transaction with an ID, \
                     8 MiB for any other, and for a read 32 MiB from each shard and a sixteenth \
                     of --memory in all; or in one shard the request changes over 32 MiB, needs \
                     over a quarter of --memory, has over 125,000 steps, draws over \
                     100,000 fields or searches over a million; or a write names over 65,536 keys; \
                     or over 1,024 fields or 4 MiB share the cursor of a scan"
                )
                .into()
            }
            Reason::Fenced => "ERR the ID was fenced by OUTCOME".into(),
            Reason::Guard if *self == ReplyFormat::Restored => {
                "BUSYKEY Target key name already exists.".into()
            }
            // The only other guard that a Redis command makes is that a key exists.
            Reason::Guard => "ERR no such key".into(),
            Reason::Error => "ERR an argument was out of range, or a limit was passed".into(),
            Reason::Watch | Reason::Outdated => "ERR a condition did not hold".into(),
        }
    }
}

/// Deals the outputs out to the reply formats, in order.
pub fn deal<'a>(
    reply_formats: &'a [ReplyFormat],
    mut outputs: OutputsRef<'a>,
) -> impl Iterator<Item = (&'a ReplyFormat, OutputsRef<'a>)> {
    reply_formats.iter().map(move |reply_format| {
        let own = outputs.take_first(reply_format.width());
        assert_eq!(own.len(), reply_format.width(), "there is an output for each answered step");
        (reply_format, own)
    })
}

/// Why the first of these outputs to fail did so.
pub fn failure(outputs: &[Output]) -> Option<Reason> {
    outputs.iter().find_map(|it| if let Output::Failed(reason) = it { Some(*reason) } else { None })
}

/// The same for flat outputs.
#[inline(always)]
pub fn failure_among(outputs: OutputsRef) -> Option<Reason> {
    for output in outputs {
        if let OutputRef::Failed(reason) = output {
            return Some(reason);
        }
    }
    None
}

#[inline]
fn value(output: OutputRef, replies: &mut Replies) {
    match output {
        OutputRef::Nil | OutputRef::Failed(_) => replies.nil(),
        OutputRef::Integer(integer) => replies.integer(integer),
        OutputRef::String(text) => replies.bulk(text),
        OutputRef::Fields(pairs) => {
            replies.map(pairs.len());
            replies.entries(pairs);
        }
        OutputRef::Reply(reply) => replies.transcribe(reply),
        OutputRef::Delegated(_)
        | OutputRef::Gap
        | OutputRef::Steps(_)
        | OutputRef::Overwrite(_) => replies.error("ERR a shard gave an unfinished value"),
    }
}

fn list(items: impl IntoIterator<Item: AsRef<[u8]>>, replies: &mut Replies) {
    let items: Vec<_> = items.into_iter().collect();
    replies.array(items.len());
    items.iter().for_each(|item| replies.bulk(item));
}

/// The next cursor, and those of a slice's fields that fit the pattern.
fn page(next: u32, kind: Kind, pattern: &[u8], fields: &Output, replies: &mut Replies) {
    let pattern = match Pattern::new(pattern) {
        Ok(pattern) => pattern,
        Err(error) => return replies.error(error),
    };
    cursor(next, replies);
    let fitting = pairs(fields).filter(|(name, _)| pattern.matches(name));
    let width = if kind == Kind::Set { 1 } else { 2 };
    list(fitting.flat_map(|(name, value)| [name, value].into_iter().take(width)), replies);
}

/// To be followed by the page.
fn cursor(next: u32, replies: &mut Replies) {
    let mark = if replies.marks_cursors && next != 0 { CURSOR_MARK } else { 0 };
    replies.array(2);
    replies.bulk((mark + u64::from(next)).to_string());
}

pub fn ones(outputs: &[Output]) -> i64 {
    outputs.iter().filter(|output| **output == Output::Integer(1)).count() as i64
}

pub fn integer(output: &Output) -> i64 {
    if let Output::Integer(integer) = output { *integer } else { 0 }
}

/// A missing string counts as an empty one.
fn text(output: &Output) -> &[u8] {
    if let Output::String(text) = output { text } else { &[] }
}

/// Where the scan that a [`ReplyFormat::Slice`] belongs to went on: it cut a hash into at most 64
/// ranges.
fn end_of_range(from: u32, count: u32, size: u64) -> u32 {
    let ranges = size.div_ceil(count.max(512).into()).clamp(1, 64);
    u32::try_from(u64::from(from) + (1u64 << 32).div_ceil(ranges)).unwrap_or(0)
}

/// Where a scan goes on, if this cursor is from a snapshot.
pub(super) fn unmarked(cursor: u64) -> Option<u32> {
    cursor.checked_sub(CURSOR_MARK)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_receipt_may_hold_any_numbers() {
        let extremes = [i64::MIN, -1, 0, 1, i64::MAX];
        for (a, b) in extremes.into_iter().flat_map(|a| extremes.map(|b| (a, b))) {
            let (kind, pattern) = (Kind::Hash, Blob::default());
            let reply_formats = [
                ReplyFormat::Expiry { origin: a, unit: b },
                ReplyFormat::Substring(a, b),
                ReplyFormat::Time(a as u64),
                ReplyFormat::Bit(a as u32),
                ReplyFormat::Type,
                ReplyFormat::Shared { sets: 0, limit: a as u64 },
                ReplyFormat::Slice { kind, from: a as u32, count: b as u32, pattern },
                ReplyFormat::Population { others: a as u64, read: 1 },
            ];
            for output in
                extremes.map(Output::Integer).into_iter().chain([Output::String(7.into())])
            {
                for format in &reply_formats {
                    let outputs = step::Outputs::from(vec![output.clone(); format.width()]);
                    format.reply(outputs.view(), &mut Replies::default());
                }
            }
        }
    }
}
