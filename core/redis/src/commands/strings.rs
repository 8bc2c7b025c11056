//! Strings and counters.

use tallyport_model::step::{self, Conditions, Lifetime, Op, OpRef, Output, ReadOp, WriteOp};

use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
    },
    expiry::{self, EX, PX, Unit},
};
use crate::{
    error::{Error, Limit, NOT_FLOAT, Result, SYNTAX},
    limits::{MAX_COMPARISONS, MAX_VALUE_BYTES},
    plan::Plan,
    reply::{Lcs, ReplyFormat, outcome::BLOCK_POSITIONS},
    resp::{Arguments, integer, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new("get", 2, Keys::First, Read(get)).doc("key", "Returns a key's string."),
    Command::new("mget", -2, Keys::All, Read(mget))
        .doc("key...", "Returns several strings from one snapshot."),
    Command::new("set", -3, Keys::First, Write(set)).doc(
        "key value [NX | XX] [GET] \
         [EX seconds | PX milliseconds | EXAT seconds | PXAT milliseconds | KEEPTTL]",
        "Sets a key to a string, whatever it held.",
    ),
    Command::new("mset", -3, Keys::EveryOther, Write(mset))
        .doc("(key value)...", "Sets several keys at once."),
    Command::new("incr", 2, Keys::First, Write(|arguments, plan| add(arguments, 1, plan)))
        .doc("key", "Adds one to a counter."),
    Command::new("decr", 2, Keys::First, Write(|arguments, plan| add(arguments, -1, plan)))
        .doc("key", "Takes one from a counter."),
    Command::new("incrby", 3, Keys::First, Write(incrby)).doc("key n", "Adds to a counter."),
    Command::new("decrby", 3, Keys::First, Write(decrby)).doc("key n", "Takes from a counter."),
    Command::new("getset", 3, Keys::First, Write(getset))
        .doc("key value", "Sets a key, and returns the string that it held."),
    Command::new("getdel", 2, Keys::First, Write(getdel))
        .doc("key", "Deletes a key, and returns the string that it held."),
    Command::new("strlen", 2, Keys::First, Read(strlen)).doc("key", "Returns a string's length."),
    Command::new("getrange", 4, Keys::First, Read(getrange))
        .doc("key start end", "Returns part of a string."),
    Command::new("substr", 4, Keys::First, Read(getrange))
        .doc("key start end", "The same as GETRANGE."),
    Command::new("setnx", 3, Keys::First, Write(setnx))
        .doc("key value", "Sets a key that does not exist."),
    Command::new("msetnx", -3, Keys::EveryOther, Write(msetnx))
        .doc("(key value)...", "Sets several keys, if none of them exists."),
    Command::new("setex", 4, Keys::First, Write(|words, plan| setex("setex", EX, words, plan)))
        .doc("key seconds value", "Sets a key that expires after some seconds."),
    Command::new("psetex", 4, Keys::First, Write(|words, plan| setex("psetex", PX, words, plan)))
        .doc("key milliseconds value", "Sets a key that expires after some milliseconds."),
    Command::new("getex", -2, Keys::First, Write(getex)).doc(
        "key [EX seconds | PX milliseconds | EXAT seconds | PXAT milliseconds | PERSIST]",
        "Returns a key's string, and changes its expiry.",
    ),
    Command::new("append", 3, Keys::First, Write(append))
        .doc("key value", "Adds to the end of a string, and returns its length."),
    Command::new("setrange", 4, Keys::First, Write(setrange))
        .doc("key offset value", "Overwrites part of a string, and returns its length."),
    Command::new("incrbyfloat", 3, Keys::First, Write(incrbyfloat))
        .doc("key increment", "Adds to a floating-point number."),
    Command::new("getbit", 3, Keys::First, Read(getbit))
        .doc("key offset", "Returns one bit of a string."),
    Command::new("setbit", 4, Keys::First, Write(setbit))
        .doc("key offset bit", "Sets one bit of a string, and returns what it was."),
    Command::new("lcs", -3, Keys::FirstTwo, Read(lcs)).doc(
        "key key [LEN | IDX] [MINMATCHLEN n] [WITHMATCHLEN]",
        "Returns the longest subsequence that two strings share.",
    ),
];

/// What follows `SET`'s value or `GETEX`'s key.
#[derive(Default)]
struct Options<'a> {
    if_exists: Option<bool>,
    get: bool,
    time: Option<(Unit, &'a [u8])>,
    /// `KEEPTTL` or `PERSIST`, whichever the command has.
    timeless: bool,
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not contradicted.
    fn parse(words: Arguments<'a>, timeless: &str) -> Result<Options<'a>> {
        let (mut options, mut words) = (Options::default(), words.iter());
        while let Some(word) = words.next() {
            let agrees = if let Some(unit) = Unit::named(word) {
                let earlier = options.time.replace((unit, words.next().ok_or(SYNTAX)?));
                earlier.is_none_or(|(earlier, _)| earlier == unit)
            } else if is(word, "NX") || is(word, "XX") {
                options.if_exists.replace(is(word, "XX")) != Some(is(word, "NX"))
            } else {
                options.get |= is(word, "GET");
                options.timeless |= is(word, timeless);
                is(word, "GET") || is(word, timeless)
            };
            if !agrees || options.timeless && options.time.is_some() {
                return Err(SYNTAX.into());
            }
        }
        Ok(options)
    }
}

fn get(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], OpRef::Get { field: None })?;
    Ok(ReplyFormat::Value)
}

fn mget(keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    keys.iter().try_for_each(|key| plan.ask(key, OpRef::GetIfString))?;
    Ok(ReplyFormat::Values(keys.len()))
}

fn set(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, value) = (&arguments[0], &arguments[1]);
    if arguments.len() == 2 {
        return store(key, value, plan).map(|()| ReplyFormat::Ok);
    }
    let options = Options::parse(arguments.skip(2), "KEEPTTL")?;
    let lifetime = match options.time {
        Some((unit, amount)) => unit.positive("set", amount, plan)?,
        None if options.timeless => Lifetime::Unchanged,
        None => Lifetime::Forever,
    };
    let op = edit(WriteOp::Store { value: value.into(), if_exists: options.if_exists, lifetime });
    if options.get {
        get(arguments, plan)?;
        return plan.apply(key, op).map(|()| ReplyFormat::Value);
    }
    plan.ask(key, op).map(|()| ReplyFormat::Stored)
}

fn setnx(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (value, lifetime) = (arguments[1].into(), Lifetime::Forever);
    change(arguments, WriteOp::Store { value, if_exists: Some(false), lifetime }, plan)
}

fn setex(command: &str, unit: Unit, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (value, lifetime) = (arguments[2].into(), unit.positive(command, &arguments[1], plan)?);
    plan.apply(&arguments[0], edit(WriteOp::Store { value, if_exists: None, lifetime }))?;
    Ok(ReplyFormat::Ok)
}

fn getex(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let options = Options::parse(arguments.skip(1), "PERSIST")?;
    if options.get || options.if_exists.is_some() {
        return Err(SYNTAX.into());
    }
    let reply_format = get(arguments, plan)?;
    if let Some((unit, amount)) = options.time {
        let lifetime = unit.positive("getex", amount, plan)?;
        plan.apply(&arguments[0], expiry::change(lifetime, Conditions::default()))?;
    } else if options.timeless {
        plan.apply(&arguments[0], expiry::removal())?;
    }
    Ok(reply_format)
}

fn msetnx(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let pairs = arguments.pairs().ok_or_else(|| Error::arity("msetnx"))?;
    let found = plan.consult(pairs.map(|(key, _)| (key, Op::Exists { field: None })).collect())?;
    let all_new = !found.contains(&Output::Integer(1));
    if all_new {
        mset(arguments, plan)?;
    }
    Ok(ReplyFormat::Integer(all_new.into()))
}

fn mset(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let mut pairs = arguments.pairs().ok_or_else(|| Error::arity("mset"))?;
    pairs.try_for_each(|(key, value)| store(key, value, plan))?;
    Ok(ReplyFormat::Ok)
}

fn getset(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let reply_format = get(arguments, plan)?;
    store(&arguments[0], &arguments[1], plan)?;
    Ok(reply_format)
}

fn getdel(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let reply_format = get(arguments, plan)?;
    plan.apply(&arguments[0], Op::Delete { field: None })?;
    Ok(reply_format)
}

fn strlen(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Length))?;
    Ok(ReplyFormat::Value)
}

fn getrange(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (first, last) = (integer(&arguments[1])?, integer(&arguments[2])?);
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Substring { first, last }))?;
    Ok(ReplyFormat::Value)
}

fn incrby(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    add(arguments, integer(&arguments[1])?, plan)
}

fn decrby(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let amount = integer(&arguments[1])?.checked_neg().ok_or("ERR decrement would overflow")?;
    add(arguments, amount, plan)
}

fn add(arguments: Arguments, amount: i64, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], OpRef::Add { field: None, amount })?;
    Ok(ReplyFormat::Value)
}

fn store(key: &[u8], value: &[u8], plan: &mut Plan) -> Result {
    plan.apply(key, OpRef::Set { field: None, value })
}

fn append(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    change(arguments, WriteOp::Splice { offset: None, text: arguments[1].into() }, plan)
}

fn setrange(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let offset = match integer(&arguments[1])? {
        ..0 => return Err("ERR offset is out of range".into()),
        offset => offset.try_into().unwrap_or(u32::MAX),
    };
    if !arguments[2].is_empty() {
        check_end(offset, arguments[2].len())?;
    }
    change(arguments, WriteOp::Splice { offset: Some(offset), text: arguments[2].into() }, plan)
}

fn incrbyfloat(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    step::float::Float::parse(&arguments[1]).ok_or(NOT_FLOAT)?;
    change(arguments, WriteOp::AddLongDouble { amount: arguments[1].into() }, plan)?;
    Ok(ReplyFormat::FloatSum { of_field: false })
}

fn getbit(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let offset = bit_offset(&arguments[1])?;
    let byte = i64::from(offset / 8);
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Substring { first: byte, last: byte }))?;
    Ok(ReplyFormat::Bit(offset % 8))
}

fn setbit(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let offset = bit_offset(&arguments[1])?;
    match &arguments[2] {
        bit @ (b"0" | b"1") => {
            check_end(offset / 8, 1)?;
            change(arguments, WriteOp::SetBit { offset, bit: bit == b"1" }, plan)
        }
        _ => Err("ERR bit is not an integer or out of range".into()),
    }
}

fn lcs(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (mut lcs, mut options) = (Lcs::default(), arguments.skip(2).iter());
    while let Some(option) = options.next() {
        match &option.to_ascii_lowercase()[..] {
            b"len" => lcs.length = true,
            b"idx" => lcs.ranges = true,
            b"withmatchlen" => lcs.with_lengths = true,
            b"minmatchlen" => {
                lcs.shortest = integer(options.next().ok_or(SYNTAX)?)?.max(0) as usize
            }
            _ => return Err(SYNTAX.into()),
        }
    }
    if lcs.length && lcs.ranges {
        return Err("ERR If you want both the length and indexes, please just use IDX.".into());
    }
    // A block's commands are counted as they are queued, and not again when they run.
    plan.comparisons += usize::from(!plan.is_in_block());
    if plan.comparisons > MAX_COMPARISONS {
        return Err(Limit::Comparisons.into());
    }
    // A block must know before it commits that the reply can be worked out.
    if plan.position > BLOCK_POSITIONS {
        let reads = arguments.first(2).iter().map(|key| (key, Op::ReadOp(ReadOp::Length)));
        if let [Output::Integer(one), Output::Integer(other)] = plan.consult(reads.collect())?[..] {
            Lcs::check_lengths(one as usize, other as usize)?;
        }
    }
    arguments.first(2).iter().try_for_each(|key| plan.ask(key, Op::Get { field: None }))?;
    Ok(ReplyFormat::Lcs(lcs))
}

/// Refuses an edit that no string has room for, before it can use up its block's ID.
fn check_end(offset: u32, length: usize) -> Result {
    if offset as usize + length > MAX_VALUE_BYTES { Err(Error::string_too_long()) } else { Ok(()) }
}

fn bit_offset(argument: &[u8]) -> Result<u32> {
    let offset = integer(argument).ok().and_then(|offset| offset.try_into().ok());
    Ok(offset.ok_or("ERR bit offset is not an integer or out of range")?)
}

/// Edits the first argument's key, and replies with the result.
fn change(arguments: Arguments, change: WriteOp, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], edit(change))?;
    Ok(ReplyFormat::Value)
}

fn edit(edit: WriteOp) -> Op {
    Op::WriteOp { field: None, edit: Box::new(edit) }
}
