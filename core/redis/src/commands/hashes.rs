//! Hashes. Each field is a step of its own, so commands on different fields do not conflict.

use tallyport_model::step::{self, Kind, Lifetime, Op, OpRef, WriteOp};

use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
    },
    scans, sets,
};
use crate::{
    error::{Error, NOT_FLOAT, Result, SYNTAX},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, integer, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new(
        "hgetall",
        2,
        Keys::First,
        Read(|key, plan| whole(key, ReplyFormat::Fields, plan)),
    )
    .doc("key", "Returns all of a hash's fields and values."),
    Command::new("hget", 3, Keys::First, Read(hget)).doc("key field", "Returns a field's value."),
    Command::new("hmget", -3, Keys::First, Read(hmget))
        .doc("key field...", "Returns several fields' values."),
    Command::new("hset", -4, Keys::First, Write(hset))
        .doc("key (field value)...", "Sets fields, and counts the new ones."),
    Command::new("hmset", -4, Keys::First, Write(hmset))
        .doc("key (field value)...", "Sets fields."),
    Command::new("hdel", -3, Keys::First, Write(hdel))
        .doc("key field...", "Deletes fields, and counts those that existed."),
    Command::new("hincrby", 4, Keys::First, Write(hincrby))
        .doc("key field n", "Adds to a counter in a field."),
    Command::new("hlen", 2, Keys::First, Read(hlen)).doc("key", "Counts a hash's fields."),
    Command::new("hexists", 3, Keys::First, Read(hexists))
        .doc("key field", "Says whether a field exists."),
    Command::new("hstrlen", 3, Keys::First, Read(hstrlen))
        .doc("key field", "Returns the length of a field's value."),
    Command::new(
        "hkeys",
        2,
        Keys::First,
        Read(|key, plan| whole(key, ReplyFormat::FieldNames, plan)),
    )
    .doc("key", "Returns a hash's fields."),
    Command::new(
        "hvals",
        2,
        Keys::First,
        Read(|key, plan| whole(key, ReplyFormat::FieldValues, plan)),
    )
    .doc("key", "Returns a hash's values."),
    Command::new("hsetnx", 4, Keys::First, Write(hsetnx))
        .doc("key field value", "Sets a field that does not exist."),
    Command::new("hincrbyfloat", 4, Keys::First, Write(hincrbyfloat))
        .doc("key field increment", "Adds to a floating-point number in a field."),
    Command::new("hrandfield", -2, Keys::First, Read(hrandfield))
        .doc("key [count [WITHVALUES]]", "Returns random fields."),
    Command::new(
        "hscan",
        -3,
        Keys::First,
        Read(|words, plan| scans::slice(Kind::Hash, words, plan)),
    )
    .doc(scans::SLICE_SYNTAX, "Returns some of a hash's fields and values, and where to go on."),
];

fn whole(arguments: Arguments, reply_format: ReplyFormat, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], OpRef::Fields)?;
    Ok(reply_format)
}

fn hlen(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], Op::Count)?;
    Ok(ReplyFormat::Value)
}

fn hget(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    hmget(arguments, plan).map(|_| ReplyFormat::Value)
}

fn hstrlen(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    hmget(arguments, plan).map(|_| ReplyFormat::Length)
}

fn hmget(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    each_field(arguments, plan, |field| OpRef::Get { field }).map(ReplyFormat::Values)
}

fn hexists(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    each_field(arguments, plan, |field| OpRef::Exists { field }).map(ReplyFormat::Total)
}

fn hdel(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    each_field(arguments, plan, |field| OpRef::Delete { field }).map(ReplyFormat::Total)
}

fn hset(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let mut ops = stores("hset", arguments)?;
    plan.expect_copies(&arguments[0], arguments.len() / 2)?;
    ops.try_for_each(|op| plan.ask(&arguments[0], op))?;
    Ok(ReplyFormat::Total(arguments.len() / 2))
}

fn hmset(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let mut ops = stores("hmset", arguments)?;
    plan.expect_copies(&arguments[0], arguments.len() / 2)?;
    ops.try_for_each(|op| plan.apply(&arguments[0], op))?;
    Ok(ReplyFormat::Ok)
}

fn hincrby(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (field, amount) = (arguments.get(1), integer(&arguments[2])?);
    plan.ask(&arguments[0], OpRef::Add { field, amount })?;
    Ok(ReplyFormat::FieldSum)
}

fn hsetnx(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (value, lifetime) = (arguments[2].into(), Lifetime::Unchanged);
    edit(arguments, WriteOp::Store { value, if_exists: Some(false), lifetime }, plan)?;
    Ok(ReplyFormat::Value)
}

fn hincrbyfloat(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if step::float::Float::parse(&arguments[2]).ok_or(NOT_FLOAT)?.is_infinite() {
        return Err("ERR value is NaN or Infinity".into());
    }
    edit(arguments, WriteOp::AddLongDouble { amount: arguments[2].into() }, plan)?;
    Ok(ReplyFormat::FloatSum { of_field: true })
}

fn hrandfield(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    match arguments.get(2) {
        None => sets::sample(Kind::Hash, arguments, plan),
        Some(option) if is(option, "WITHVALUES") && arguments.len() == 3 => {
            sets::sample(Kind::Hash, arguments, plan).map(|_| ReplyFormat::FieldPairs)
        }
        Some(_) => Err(SYNTAX.into()),
    }
}

fn edit(arguments: Arguments, edit: WriteOp, plan: &mut Plan) -> Result {
    plan.ask(&arguments[0], Op::WriteOp { field: Some(arguments[1].into()), edit: Box::new(edit) })
}

/// Asks the same of each field after the key, and counts them.
fn each_field(
    arguments: Arguments,
    plan: &mut Plan,
    op: fn(Option<&[u8]>) -> OpRef,
) -> Result<usize> {
    let fields = arguments.skip(1);
    plan.expect_copies(&arguments[0], fields.len())?;
    fields.iter().try_for_each(|field| plan.ask(&arguments[0], op(Some(field))))?;
    Ok(fields.len())
}

fn stores<'a>(command: &str, arguments: Arguments<'a>) -> Result<impl Iterator<Item = OpRef<'a>>> {
    let pairs = arguments.skip(1).pairs().ok_or_else(|| Error::arity(command))?;
    Ok(pairs.map(|(field, value)| OpRef::Set { field: Some(field), value }))
}
