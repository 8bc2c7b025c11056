//! The global functions.

use super::{Arguments, Native};
use crate::{
    number,
    value::{TableId, Value},
    vm::{Result, Throw, Vm},
};

/// `unpack` gives no more values than this, as in Redis.
const MAX_UNPACKED: i64 = 8000;

pub static NEXT: Native = Native { name: "next", run: next };
static NEXT_INDEX: Native = Native { name: "ipairs", run: next_index };

pub fn assert<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    if arguments.any(vm, 0)?.is_true() {
        return arguments.values.iter().try_for_each(|&value| vm.give(value));
    }
    let message = match arguments.get(1) {
        Value::Nil => b"assertion failed!",
        _ => arguments.string(vm, 1)?,
    };
    Err(error_at(vm, vm.line, message))
}

fn error_at(vm: &mut Vm, line: u32, message: &[u8]) -> Throw {
    let place = format!("user_script:{line}: ");
    let text = vm.charge(20).and_then(|()| vm.join(&[place.as_bytes(), message]));
    vm.throw(text)
}

pub fn error<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let line = match arguments.integer_or(vm, 1, 1)? {
        1 => Some(vm.line),
        2 => vm.calling_line,
        _ => None,
    };
    Err(match line.zip(vm.text_of(arguments.get(0))?) {
        Some((line, message)) => error_at(vm, line, message),
        None => vm.throw(Ok(arguments.get(0))),
    })
}

/// Gives true and the function's results, or else gives false and returns the error.
fn protect<'a>(vm: &mut Vm<'a>, function: Value<'a>, given: &[Value<'a>]) -> Result<Option<Value<'a>>> {
    let (base, lines) = (vm.stack.len(), (vm.line, vm.calling_line));
    vm.give(true)?;
    vm.stack.extend_from_slice(given);
    vm.protected_calls += 1;
    let result = vm.call(function, base + 1, false);
    vm.protected_calls -= 1;
    if result != Err(Throw::Error) {
        return result.map(|()| None);
    }
    (vm.line, vm.calling_line) = lines;
    vm.stack.truncate(base);
    vm.give(false).map(|()| Some(vm.thrown))
}

/// As in Redis, a command's error is caught as its text.
pub fn pcall<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let function = arguments.any(vm, 0)?;
    let Some(error) = protect(vm, function, &arguments.values[1..])? else { return Ok(()) };
    vm.give(vm.error_field(error).map_or(error, Value::String))
}

pub fn xpcall<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let handler = arguments.any(vm, 1)?;
    let Some(error) = protect(vm, arguments.get(0), &[])? else { return Ok(()) };
    let base = vm.stack.len();
    let handled = match protect(vm, handler, &[error])? {
        Some(_) => "error in error handling".into(),
        None => vm.take_first(base + 1),
    };
    vm.stack.truncate(base);
    vm.give(handled)
}

pub fn getmetatable<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let value = arguments.any(vm, 0)?;
    match (value, vm.metamethod(value, "__metatable")?) {
        (Value::Table(table), Value::Nil) => vm.give(vm[table].metatable.map_or(Value::Nil, Value::Table)),
        (_, shown) => vm.give(shown),
    }
}

pub fn setmetatable<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let table = arguments.table(vm, 0)?;
    let metatable = match arguments.values.get(1) {
        Some(Value::Nil) => None,
        Some(&Value::Table(metatable)) => Some(metatable),
        _ => return Err(arguments.bad(vm, 1, "nil or table expected")),
    };
    vm.require_writable(table)?;
    if !vm.metamethod(Value::Table(table), "__metatable")?.is_nil() {
        return Err(vm.error("cannot change a protected metatable"));
    }
    vm[table].metatable = metatable;
    vm.give(Value::Table(table))
}

fn next<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, key) = (arguments.table(vm, 0)?, arguments.get(1));
    vm.charge_scan(key.bytes())?;
    let mut place = vm[table].place_after(key).ok_or_else(|| vm.error("invalid key to 'next'"))?;
    match vm.next_entry(table, &mut place)? {
        Some((key, value)) => vm.give(key).and_then(|()| vm.give(value)),
        None => vm.give(Value::Nil),
    }
}

fn next_index<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, index) = (arguments.table(vm, 0)?, arguments.number(vm, 1)? + 1.0);
    match vm.raw_get(table, index.into())? {
        Value::Nil => Ok(()),
        value => vm.give(index).and_then(|()| vm.give(value)),
    }
}

pub fn pairs<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let table = Value::Table(arguments.table(vm, 0)?);
    [Value::Native(&NEXT), table, Value::Nil].into_iter().try_for_each(|it| vm.give(it))
}

pub fn ipairs<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let table = Value::Table(arguments.table(vm, 0)?);
    [Value::Native(&NEXT_INDEX), table, Value::Number(0.0)].into_iter().try_for_each(|it| vm.give(it))
}

pub fn rawequal<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (a, b) = (arguments.any(vm, 0)?, arguments.any(vm, 1)?);
    vm.charge_scan(a.bytes())?;
    vm.give(a == b)
}

pub fn rawget<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, key) = (arguments.table(vm, 0)?, arguments.any(vm, 1)?);
    vm.raw_get(table, key).and_then(|value| vm.give(value))
}

pub fn rawset<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, key, value) = (arguments.table(vm, 0)?, arguments.any(vm, 1)?, arguments.any(vm, 2)?);
    vm.raw_set(table, key, value)?;
    vm.give(Value::Table(table))
}

pub fn select<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    if let Value::String([b'#', ..]) = arguments.get(0) {
        return vm.give(arguments.len() - 1);
    }
    let first = match arguments.integer(vm, 0)? {
        from_end @ ..0 => arguments.len() as i64 + from_end,
        first => first,
    };
    if first < 1 {
        return Err(arguments.bad(vm, 0, "index out of range"));
    }
    arguments.values.iter().skip(first as usize).try_for_each(|&value| vm.give(value))
}

pub fn tonumber<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let number = match arguments.integer_or(vm, 1, 10)? {
        10 => arguments.any(vm, 0).and_then(|value| vm.number_of(value))?,
        base @ 2..=36 => {
            let text = arguments.string(vm, 0)?;
            vm.charge(text.len())?;
            let digits = match text.trim_ascii() {
                [b'0', b'x' | b'X', digits @ ..] if base == 16 => digits,
                digits => digits,
            };
            number::parse_digits(digits, base as u32)
        }
        _ => return Err(arguments.bad(vm, 1, "base out of range")),
    };
    vm.give(number.map_or(Value::Nil, Value::Number))
}

pub fn tostring<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let value = arguments.any(vm, 0)?;
    if let Some(text) = vm.text_of(value)? {
        return vm.give(text);
    }
    let handler = vm.metamethod(value, "__tostring")?;
    vm.charge(10)?;
    match value {
        _ if !handler.is_nil() => vm.call_with(handler, &[value]).and_then(|text| vm.give(text)),
        Value::Boolean(truth) => vm.give(if truth { "true" } else { "false" }),
        Value::Table(TableId(place)) | Value::Closure(place) => {
            vm.give_string(format!("{}: {place:#010x}", value.type_name()))
        }
        Value::Native(native) => vm.give_string(format!("function: builtin {}", native.name)),
        Value::Null => vm.give("userdata: (nil)"),
        _ => vm.give("nil"),
    }
}

pub fn unpack<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let table = arguments.table(vm, 0)?;
    let length = vm[table].array().len() as i64;
    let (first, last) = (arguments.integer_or(vm, 1, 1)?, arguments.integer_or(vm, 2, length)?);
    if last - first >= MAX_UNPACKED {
        return Err(vm.error("too many results to unpack"));
    }
    (first..=last).try_for_each(|index| vm.raw_get(table, (index as f64).into()).and_then(|it| vm.give(it)))
}
