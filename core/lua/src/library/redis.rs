//! `redis`: calling commands, and the helpers around that.

use smallvec::SmallVec;

use super::{Arguments, Entry};
use crate::{
    Call, reply,
    value::Value,
    vm::{Result, Throw, Vm},
};

pub static LIBRARY: &[Entry] = &[
    native!("call", call),
    native!("pcall", |vm, arguments| run_command(vm, arguments, false).and_then(|it| vm.give(it))),
    native!("error_reply", error_reply),
    native!("status_reply", status_reply),
    native!("sha1hex", sha1hex),
    native!("setresp", setresp),
    native!("acl_check_cmd", acl_check_cmd),
    native!("log", log),
    // It is a script's effects that are replicated, always.
    native!("replicate_commands", |vm, _| vm.give(true)),
    ("LOG_DEBUG", Value::Number(0.0)),
    ("LOG_VERBOSE", Value::Number(1.0)),
    ("LOG_NOTICE", Value::Number(2.0)),
    ("LOG_WARNING", Value::Number(3.0)),
    ("REDIS_VERSION", Value::String(b"7.0.0")),
    ("REDIS_VERSION_NUM", Value::Number(0x07_00_00 as f64)),
];

const WRONG_ARGUMENTS: &str = "ERR wrong number or type of arguments";

/// An error in Redis's form, which no position is put before.
fn raise(vm: &mut Vm, text: &str) -> Throw {
    let error = vm.string(text.as_bytes()).and_then(|text| vm.record("err", text.into()));
    vm.throw(error)
}

type Words<'a> = SmallVec<[&'a [u8]; 8]>;

/// A command's words, or the error that says why the arguments make none.
fn words<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result<std::result::Result<Words<'a>, &'static str>> {
    let mut words = Words::new();
    for &value in &arguments.values {
        // The word is copied into the command, and again into its step.
        vm.allocate(value.bytes()).and_then(|()| vm.charge_scan(value.bytes()))?;
        words.push(match value {
            Value::String(text) => text,
            Value::Number(number) => vm.spell(number, 17)?,
            _ => return Ok(Err("ERR Lua redis lib command arguments must be strings or integers")),
        });
    }
    Ok(match words.is_empty() {
        true => Err("ERR Please specify at least one argument for this redis lib call"),
        false => Ok(words),
    })
}

fn run_command<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>, is_blind: bool) -> Result<Value<'a>> {
    let words = match words(vm, arguments)? {
        Ok(words) => words,
        Err(error) => return vm.record("err", error.into()),
    };
    let call = Call { words: &words, is_resp3: vm.is_resp3, is_blind, work_left: vm.work_left() };
    let (reply, work) = vm.commands.call(call).ok_or(Throw::Halted)?;
    vm.charge(work as usize)?;
    let mut reply = vm.string(&reply)?;
    reply::from_resp(vm, &mut reply)
}

fn call<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let is_blind = arguments.is_discarded && vm.protected_calls == 0;
    let reply = run_command(vm, arguments, is_blind)?;
    if vm.error_field(reply).is_some() { Err(vm.throw(Ok(reply))) } else { vm.give(reply) }
}

/// An error of one word gets `ERR` for its code.
fn error_reply<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let text = match arguments.values[..] {
        [Value::String(text)] => {
            let text = text.strip_prefix(b"-").unwrap_or(text);
            vm.join(&[if text.contains(&b' ') { b"" } else { b"ERR " }, text])?
        }
        _ => WRONG_ARGUMENTS.as_bytes(),
    };
    vm.record("err", text.into()).and_then(|error| vm.give(error))
}

fn status_reply<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let reply = match arguments.values[..] {
        [text @ Value::String(_)] => vm.record("ok", text)?,
        _ => vm.record("err", WRONG_ARGUMENTS.into())?,
    };
    vm.give(reply)
}

fn sha1hex<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let [value] = arguments.values[..] else { return Err(raise(vm, "ERR wrong number of arguments")) };
    let text = vm.text_of(value)?.unwrap_or_default();
    vm.charge(60 + text.len() / 3)?;
    vm.give_string(crate::sha1_hex(text))
}

fn setresp<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    vm.is_resp3 = match vm.number_of(arguments.get(0))? {
        Some(2.0) => false,
        Some(3.0) => true,
        _ => return Err(raise(vm, "ERR RESP version must be 2 or 3.")),
    };
    Ok(())
}

fn acl_check_cmd<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let words = words(vm, arguments)?.map_err(|error| raise(vm, error))?;
    vm.charge(words.iter().map(|word| 50 + word.len()).sum())?;
    let is_permitted = vm.commands.is_permitted(&words).map_err(|error| raise(vm, &error))?;
    vm.give(is_permitted)
}

/// A script may run several times on several nodes for one effect, so its messages are dropped.
fn log<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    match vm.number_of(arguments.get(0))? {
        _ if arguments.len() < 2 => Err(raise(vm, "ERR redis.log() requires two arguments or more.")),
        Some(0.0..=3.0) => Ok(()),
        Some(_) => Err(raise(vm, "ERR Invalid debug level.")),
        None => Err(raise(vm, "ERR First argument must be a number (log level).")),
    }
}
