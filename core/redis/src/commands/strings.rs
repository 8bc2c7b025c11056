//! Strings and counters.

use tallyport_model::step::Op;

use super::{
    Command, Keys,
    Run::{Read, Write},
};
use crate::{
    error::{Error, Result, SYNTAX},
    plan::Plan,
    resp::{Arguments, integer, is},
    shape::Shape,
};

pub const COMMANDS: &[Command] = &[
    Command::new("get", 2, Keys::First, Read(get)).doc("key", "Returns a key's string."),
    Command::new("mget", -2, Keys::All, Read(mget))
        .doc("key...", "Returns several strings from one snapshot."),
    Command::new("set", -3, Keys::First, Write(set))
        .doc("key value [GET]", "Sets a key to a string, whatever it held."),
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
];

const UNSUPPORTED_SET_OPTIONS: [&str; 7] = ["NX", "XX", "EX", "PX", "EXAT", "PXAT", "KEEPTTL"];

fn get(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    plan.ask(&arguments[0], Op::Get { field: None })?;
    Ok(Shape::Value)
}

fn mget(keys: Arguments, plan: &mut Plan) -> Result<Shape> {
    keys.iter().try_for_each(|key| plan.ask(key, Op::Peek))?;
    Ok(Shape::Values(keys.len()))
}

fn set(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    let options = arguments.skip(2);
    if let Some(option) = options.iter().find(|option| !is(option, "GET")) {
        return Err(match UNSUPPORTED_SET_OPTIONS.iter().find(|name| is(option, name)) {
            Some(name) => format!("ERR Tallyport does not support SET's option {name}").into(),
            None => SYNTAX.into(),
        });
    }
    if !options.is_empty() {
        return getset(arguments, plan);
    }
    store(&arguments[0], &arguments[1], plan)?;
    Ok(Shape::Ok)
}

fn mset(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    let mut pairs = arguments.pairs().ok_or_else(|| Error::arity("mset"))?;
    pairs.try_for_each(|(key, value)| store(key, value, plan))?;
    Ok(Shape::Ok)
}

fn getset(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    let shape = get(arguments, plan)?;
    store(&arguments[0], &arguments[1], plan)?;
    Ok(shape)
}

fn getdel(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    let shape = get(arguments, plan)?;
    plan.apply(&arguments[0], Op::Delete { field: None })?;
    Ok(shape)
}

fn strlen(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    get(arguments, plan)?;
    Ok(Shape::Length)
}

fn getrange(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    get(arguments, plan)?;
    Ok(Shape::Substring(integer(&arguments[1])?, integer(&arguments[2])?))
}

fn incrby(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    add(arguments, integer(&arguments[1])?, plan)
}

fn decrby(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    let amount = integer(&arguments[1])?.checked_neg().ok_or("ERR decrement would overflow")?;
    add(arguments, amount, plan)
}

fn add(arguments: Arguments, amount: i64, plan: &mut Plan) -> Result<Shape> {
    plan.ask(&arguments[0], Op::Add { field: None, amount })?;
    Ok(Shape::Value)
}

fn store(key: &[u8], value: &[u8], plan: &mut Plan) -> Result {
    plan.apply(key, Op::Set { field: None, value: value.into() })
}
