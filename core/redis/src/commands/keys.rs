//! Commands on keys of any type.

use tallyport_model::step::Op;

use super::{
    Command, Keys,
    Run::{Read, Write},
};
use crate::{error::Result, plan::Plan, resp::Arguments, shape::Shape};

pub const COMMANDS: &[Command] = &[
    Command::new("del", -2, Keys::All, Write(del))
        .doc("key...", "Deletes keys, and counts those that existed."),
    Command::new("unlink", -2, Keys::All, Write(del)).doc("key...", "The same as DEL."),
    Command::new("exists", -2, Keys::All, Read(exists))
        .doc("key...", "Counts the keys that exist."),
    Command::new("touch", -2, Keys::All, Read(exists)).doc("key...", "The same as EXISTS."),
    Command::new("type", 2, Keys::First, Read(type_of)).doc("key", "Returns a key's type."),
];

fn del(keys: Arguments, plan: &mut Plan) -> Result<Shape> {
    keys.iter().try_for_each(|key| plan.ask(key, Op::Delete { field: None }))?;
    Ok(Shape::Total(keys.len()))
}

pub fn exists(keys: Arguments, plan: &mut Plan) -> Result<Shape> {
    keys.iter().try_for_each(|key| plan.ask(key, Op::Exists { field: None }))?;
    Ok(Shape::Total(keys.len()))
}

fn type_of(arguments: Arguments, plan: &mut Plan) -> Result<Shape> {
    exists(arguments, plan)?;
    plan.ask(&arguments[0], Op::Peek)?;
    Ok(Shape::Type)
}
