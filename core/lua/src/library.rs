//! All that a script can reach. The tables here are constants, so a run need not build them and cannot
//! change them.

/// An [`Entry`] for a native function.
macro_rules! native {
    ($name:literal, $run:expr) => {
        ($name, $crate::value::Value::Native(&$crate::library::Native { name: $name, run: $run }))
    };
}

mod arguments;
mod base;
mod bit;
mod format;
mod json;
mod math;
mod msgpack;
mod pattern;
mod redis;
mod search;
mod string;
mod structs;
mod table;

pub use self::arguments::Arguments;
use crate::{
    Input,
    table::Table,
    value::{TableId, Value},
    vm::{Result, Vm},
};

pub type Entry = (&'static str, Value<'static>);

/// A function written in Rust. It [gives](Vm::give) its results in order.
pub struct Native {
    pub name: &'static str,
    pub run: for<'a> fn(&mut Vm<'a>, &Arguments<'a>) -> Result,
}

/// The first tables of every run, in order. `KEYS` and `ARGV` follow.
static LIBRARIES: [&[Entry]; 9] = [
    GLOBALS,
    string::LIBRARY,
    table::LIBRARY,
    math::LIBRARY,
    bit::LIBRARY,
    structs::LIBRARY,
    json::LIBRARY,
    msgpack::LIBRARY,
    redis::LIBRARY,
];
pub const GLOBAL: TableId = TableId(0);
pub const STRING: TableId = TableId(1);

pub static GLOBALS: &[Entry] = &[
    ("_G", Value::Table(GLOBAL)),
    ("string", Value::Table(STRING)),
    ("table", Value::Table(TableId(2))),
    ("math", Value::Table(TableId(3))),
    ("bit", Value::Table(TableId(4))),
    ("struct", Value::Table(TableId(5))),
    ("cjson", Value::Table(TableId(6))),
    ("cmsgpack", Value::Table(TableId(7))),
    ("redis", Value::Table(TableId(8))),
    ("KEYS", Value::Table(TableId(9))),
    ("ARGV", Value::Table(TableId(10))),
    ("_VERSION", Value::String(b"Lua 5.1")),
    ("next", Value::Native(&base::NEXT)),
    native!("assert", base::assert),
    native!("error", base::error),
    native!("getmetatable", base::getmetatable),
    native!("ipairs", base::ipairs),
    native!("pairs", base::pairs),
    native!("pcall", base::pcall),
    native!("rawequal", base::rawequal),
    native!("rawget", base::rawget),
    native!("rawset", base::rawset),
    native!("select", base::select),
    native!("setmetatable", base::setmetatable),
    native!("tonumber", base::tonumber),
    native!("tostring", base::tostring),
    native!("type", |vm, arguments| arguments.any(vm, 0).and_then(|it| vm.give(it.type_name()))),
    native!("unpack", base::unpack),
    native!("xpcall", base::xpcall),
];

/// Gives a new run its first tables.
pub fn install<'a>(vm: &mut Vm<'a>, input: &Input<'a>) -> Result {
    for entries in LIBRARIES {
        vm.add_table(Table::of_library(entries))?;
    }
    for words in [input.keys, input.arguments] {
        let table = vm.new_table()?;
        words.iter().try_for_each(|word| vm.give(&**word))?;
        vm.fill_list(table, 0)?;
    }
    Ok(())
}

pub fn find(entries: &[Entry], name: &[u8]) -> Value<'static> {
    entries.iter().find(|(own, _)| own.as_bytes() == name).map_or(Value::Nil, |&(_, value)| value)
}

/// The field of this name, if the table is a library that has one.
pub fn field(table: TableId, name: &[u8]) -> Option<Value<'static>> {
    Some(find(LIBRARIES.get(table.0)?, name)).filter(|value| !value.is_nil())
}
