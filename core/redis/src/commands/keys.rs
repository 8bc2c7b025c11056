//! Commands on keys of any type.

use tallyport_model::{
    collections::CollectionKind,
    step::{Conditions, Kind, Lifetime, Op, Output, ReadOp, Test},
};

use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
    },
    expiry,
    restore::restore,
};
use crate::{
    error::{Error, Result, SYNTAX},
    plan::Plan,
    reply::{self, ReplyFormat},
    resp::{Arguments, integer, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new("del", -2, Keys::All, Write(del))
        .doc("key...", "Deletes keys, and counts those that existed."),
    Command::new("unlink", -2, Keys::All, Write(del)).doc("key...", "The same as DEL."),
    Command::new("exists", -2, Keys::All, Read(exists))
        .doc("key...", "Counts the keys that exist."),
    Command::new("touch", -2, Keys::All, Read(exists)).doc("key...", "The same as EXISTS."),
    Command::new("type", 2, Keys::First, Read(type_of)).doc("key", "Returns a key's type."),
    Command::new(
        "rename",
        3,
        Keys::FirstTwo,
        Write(|keys, plan| rename(true, keys, plan).map(|_| ReplyFormat::Ok)),
    )
    .doc("source destination", "Moves a key, with its expiry, over whatever was there."),
    Command::new("renamenx", 3, Keys::FirstTwo, Write(|keys, plan| rename(false, keys, plan)))
        .doc("source destination", "Moves a key, unless the destination exists."),
    Command::new("copy", -3, Keys::FirstTwo, Write(copy))
        .doc("source destination [DB index] [REPLACE]", "Copies a key, with its expiry."),
    Command::new("restore", -4, Keys::First, Write(restore)).doc(
        "key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ frequency]",
        "Makes a key from what Redis's DUMP has returned.",
    ),
    Command::new("memory", -2, Keys::Second, Read(memory))
        .doc("USAGE key [SAMPLES count]", "Returns the bytes of a key's name and contents."),
];

fn del(keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    keys.iter().try_for_each(|key| plan.ask(key, Op::Delete { field: None }))?;
    Ok(ReplyFormat::Total(keys.len()))
}

pub fn exists(keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    keys.iter().try_for_each(|key| plan.ask(key, Op::Exists { field: None }))?;
    Ok(ReplyFormat::Total(keys.len()))
}

fn type_of(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Kind))?;
    Ok(ReplyFormat::Type)
}

fn memory(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if !is(&arguments[0], "USAGE") {
        return Err(Error::unknown_subcommand("MEMORY", &arguments[0]));
    }
    match arguments.len() {
        1 => return Err(Error::arity("memory|usage")),
        2 => {}
        // Everything is weighed, however few samples are asked for.
        4 if is(&arguments[2], "SAMPLES") => drop(integer(&arguments[3])?),
        _ => return Err(SYNTAX.into()),
    }
    plan.ask(&arguments[1], Op::ReadOp(ReadOp::Weight))?;
    Ok(ReplyFormat::Value)
}

fn rename(replace: bool, keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (source, destination) = (&keys[0], &keys[1]);
    let moved = duplicate(source, destination, replace && source != destination, plan)?;
    plan.apply(source, Op::Guard { field: None, test: Test::Exists })?;
    if moved {
        plan.apply(source, Op::Delete { field: None })?;
    }
    Ok(ReplyFormat::Integer(moved.into()))
}

fn copy(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (mut options, mut replace) = (arguments.skip(2).iter(), false);
    while let Some(option) = options.next() {
        if is(option, "REPLACE") {
            replace = true;
        } else if integer(options.next().filter(|_| is(option, "DB")).ok_or(SYNTAX)?)? != 0 {
            return Err("ERR DB index is out of range".into());
        }
    }
    if arguments[0] == arguments[1] {
        return Err("ERR source and destination objects are the same".into());
    }
    Ok(ReplyFormat::Integer(duplicate(&arguments[0], &arguments[1], replace, plan)?.into()))
}

/// Returns whether there was something to copy, and room for it.
fn duplicate(source: &[u8], destination: &[u8], replace: bool, plan: &mut Plan) -> Result<bool> {
    let looks = [ReadOp::Kind, ReadOp::Expiry, ReadOp::Contents];
    let mut reads = Vec::from(looks.map(|look| (source, Op::ReadOp(look))));
    // A destination that is overwritten in any case may change meanwhile.
    reads.extend((!replace).then_some((destination, Op::Exists { field: None })));
    let found = plan.consult(reads)?;
    let (kind, expires, contents) =
        (reply::integer(&found[0]), reply::integer(&found[1]), &found[2]);
    if kind == Kind::Missing as i64 || found.get(3) == Some(&Output::Integer(1)) {
        return Ok(false);
    }
    let fields = reply::pairs(contents).count();
    plan.afford(fields, fields * destination.len() + contents.size())?;
    plan.apply(
        destination,
        match contents {
            Output::String(text) => Op::Set { field: None, value: text.clone() },
            _ => Op::Delete { field: None },
        },
    )?;
    let kind = CollectionKind::with_type_code(kind).unwrap_or_default();
    for (name, value) in reply::pairs(contents) {
        plan.apply(destination, kind.op_to_copy(name.into(), value.into()))?;
    }
    if expires >= 0 {
        plan.apply(destination, expiry::change(Lifetime::Until(expires), Conditions::default()))?;
    }
    Ok(true)
}
