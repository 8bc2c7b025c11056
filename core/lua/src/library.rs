//! The parts of a script's library that are written in Rust.

/// A table of functions, each of which takes a `&Lua` and its [`Arguments`].
macro_rules! functions {
    (at $work:expr, $lua:expr, $($name:literal => $function:expr),+ $(,)?) => {{
        let table = $lua.create_table()?;
        $(table.raw_set($name, $crate::library::function($lua, $name, $work, $function)?)?;)+
        table
    }};
    (of_numbers, $($rest:tt)+) => { functions!(at $crate::library::WORK_PER_NUMBER, $($rest)+) };
    ($($rest:tt)+) => { functions!(at $crate::library::WORK_PER_VALUE, $($rest)+) };
}

mod adapted;
mod arguments;
mod bits;
pub mod chance;
mod json;
mod msgpack;
pub mod random;
mod structs;

use mlua::{Error, Function, IntoLuaMulti, Lua, LuaString, Result, Table, Value};

pub use self::arguments::{Arguments, number_in};
use crate::{Halt, bridge, meter, stepping};

/// Nested tables are read and written to this depth, which bounds the thread's stack.
pub const MAX_NESTING: usize = 200;
/// The work of moving one value between Rust and Luau.
pub const WORK_PER_VALUE: usize = 16;
const WORK_PER_NUMBER: usize = 2;

/// What the prelude is given.
pub fn natives(lua: &Lua) -> Result<Table> {
    let natives = functions!(lua,
        "find_literal" => find_literal,
        "sha1hex" => sha1hex,
        "unescape" => unescape,
        "locate" => locate,
        "line" => |lua, _| Ok(line(lua)),
        "run_out_of_memory" => |_, _| {
            meter::halt(Halt::Memory);
            Ok(())
        },
    );
    let freeze = |_: &Lua, table: Table| {
        table.set_readonly(true);
        Ok(())
    };
    natives.raw_set("freeze", lua.create_function(freeze)?)?;
    bridge::install(lua, &natives)?;
    let is_builtin =
        |_: &Lua, it: Value| Ok(it.as_function().is_some_and(|it| it.info().what == "C"));
    natives.raw_set("is_builtin", lua.create_function(is_builtin)?)?;
    natives.raw_set("screen_pattern", lua.create_function(screen_pattern)?)?;
    natives.raw_set("afford", lua.create_function(|_, units| afford(units))?)?;
    for (library, name) in [("math", c"max"), ("math", c"min"), ("string", c"char")] {
        let library: Table = lua.globals().get(library)?;
        library.raw_set(name, stepping::pay_for_strings(lua, name, library.get(name)?)?)?;
    }
    adapted::install(lua)?;
    chance::install(lua)?;
    stepping::watch_metatables(lua)?;
    natives.raw_set("bit", bits::library(lua)?)?;
    natives.raw_set("math", random::library(lua)?)?;
    natives.raw_set("cjson", json::library(lua)?)?;
    natives.raw_set("cmsgpack", msgpack::library(lua)?)?;
    natives.raw_set("struct", structs::library(lua)?)?;
    Ok(natives)
}

fn function<T: IntoLuaMulti + 'static>(
    lua: &Lua,
    name: &'static str,
    work_per_value: usize,
    run: fn(&Lua, &Arguments) -> Result<T>,
) -> Result<Function> {
    lua.create_function(move |lua, values| run(lua, &Arguments::new(name, values, work_per_value)?))
}

/// A string that may be longer than any that the run has had.
pub fn new_string(lua: &Lua, text: &[u8]) -> Result<LuaString> {
    stepping::note_string(text.len());
    lua.create_string(text)
}

fn sha1hex(lua: &Lua, arguments: &Arguments) -> Result<String> {
    if arguments.values.len() != 1 {
        return Err(Error::runtime("wrong number of arguments"));
    }
    let text = arguments.string(lua, 0)?.as_bytes();
    meter::charge(60 + text.len() / 3).map(|()| crate::sha1_hex(&text))
}

/// Ends the run unless it has so much work left. Returns what it has.
fn afford(units: f64) -> Result<u64> {
    let left = meter::work_left();
    meter::charge(if units as u64 > left { usize::MAX } else { 0 }).map(|()| left)
}

/// An error's own words, without the traceback that it has gathered.
pub fn message_of(error: &Error) -> String {
    match error {
        Error::CallbackError { cause, .. } => message_of(cause),
        Error::RuntimeError(message) | Error::SyntaxError { message, .. } => message.clone(),
        Error::MemoryError(message) => {
            meter::halt(Halt::Memory);
            message.clone()
        }
        other => other.to_string(),
    }
}

/// The line of the script that is running.
fn line(lua: &Lua) -> usize {
    let line_at = |level| {
        lua.inspect_stack(level, |frame| {
            frame
                .current_line()
                .filter(|_| frame.source().source.as_deref() == Some("=user_script"))
        })
    };
    (0..16).map_while(line_at).flatten().next().unwrap_or(0)
}

/// An error as a script is to see it. One that arose in the library is given the script's line.
fn locate(lua: &Lua, arguments: &Arguments) -> Result<Value> {
    let message = match arguments.get(0) {
        Value::Error(error) => message_of(error).into_bytes(),
        // Redis has a capital here.
        Value::String(text) if text.as_bytes().ends_with(b"attempt to modify a readonly table") => {
            b"Attempt to modify a readonly table".to_vec()
        }
        Value::String(text) if let Some(rest) = text.as_bytes().strip_prefix(b"library:") => {
            rest.splitn(2, |&byte| byte == b' ').last().unwrap_or_default().to_vec()
        }
        other => return Ok(other.clone()),
    };
    let place = format!("user_script:{}: ", line(lua));
    lua.create_string([place.as_bytes(), &message].concat()).map(Value::String)
}

/// `string.find` for plain text, which in Luau takes the product of the two lengths. For any other
/// pattern it returns false, and where the search begins.
fn find_literal(lua: &Lua, arguments: &Arguments) -> Result<(Value, usize)> {
    let (text, pattern) = (arguments.string(lua, 0)?, arguments.string(lua, 1)?);
    let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
    let from = match arguments.integer_or(2, 1)? {
        from_end @ ..0 => text.len().saturating_sub(-from_end as usize),
        position => (position as usize).saturating_sub(1).min(text.len()),
    };
    meter::charge(pattern.len())?;
    let is_plain = !matches!(arguments.get(3), Value::Nil | Value::Boolean(false));
    if !is_plain && pattern.iter().any(|byte| b"^$*+?.([%-".contains(byte)) {
        return Ok((Value::Boolean(false), from + 1));
    }
    let found = memchr::memmem::find(&text[from..], &pattern);
    meter::charge(found.unwrap_or(text.len() - from) / 4)?;
    let positions = |at| (Value::Number((from + at + 1) as f64), from + at + pattern.len());
    Ok(found.map_or((Value::Nil, 0), positions))
}

/// Refuses a pattern that means one thing to Luau and another to Redis.
fn screen_pattern(_: &Lua, pattern: Value) -> Result<()> {
    let Value::String(pattern) = pattern else { return Ok(()) };
    meter::charge(pattern.as_bytes().len() / 4)?;
    let mut is_escaped = false;
    for &byte in pattern.as_bytes().iter() {
        let reason = match byte {
            0 => "Redis ends a pattern at a zero byte; write %z",
            b'g' | b'G' if is_escaped => "Redis has no %g or %G in patterns",
            _ => {
                is_escaped = byte == b'%' && !is_escaped;
                continue;
            }
        };
        return Err(Error::runtime(reason));
    }
    Ok(())
}

/// A replacement for `string.gsub`, in which Lua 5.1 lets any character be escaped, and Luau only `%` and
/// the digits.
fn unescape(lua: &Lua, arguments: &Arguments) -> Result<LuaString> {
    let template = arguments.string(lua, 0)?.as_bytes().to_vec();
    meter::charge(template.len() / 2)?;
    let (mut kept, mut is_escaped) = (Vec::with_capacity(template.len()), false);
    for byte in template {
        if is_escaped && byte != b'%' && !byte.is_ascii_digit() {
            kept.pop();
        }
        is_escaped = byte == b'%' && !is_escaped;
        kept.push(byte);
    }
    lua.create_string(kept)
}

/// A table's keys and values, paid for, and without regard to its metatable.
pub fn entries(table: &Table) -> Result<Vec<(Value, Value)>> {
    let mut entries = Vec::new();
    meter::charge(WORK_PER_VALUE)?;
    table.for_each(|key, value| {
        if matches!(key, Value::Table(_) | Value::Function(_)) {
            chance::note();
        }
        meter::charge(WORK_PER_VALUE).map(|()| entries.push((key, value)))
    })?;
    Ok(entries)
}
