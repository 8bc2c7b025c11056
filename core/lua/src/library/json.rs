//! `cjson`, with its default settings. Its strings are bytes that need not be UTF-8, so no parser of
//! strict JSON would do.

mod decode;
mod encode;

use mlua::{Lua, Result, Table, Value};

use super::Arguments;

/// The bytes that have short escapes, and the letter of each.
const ESCAPES: [(u8, u8); 8] = [
    (b'"', b'"'),
    (b'\\', b'\\'),
    (b'/', b'/'),
    (8, b'b'),
    (9, b't'),
    (10, b'n'),
    (12, b'f'),
    (13, b'r'),
];

pub fn library(lua: &Lua) -> Result<Table> {
    let library = functions!(lua,
        "encode" => |lua, arguments| {
            let mut output = Vec::with_capacity(128);
            require_one(arguments)?;
            encode::encode(arguments.get(0), 0, &mut output)?;
            super::new_string(lua, &output)
        },
        "decode" => |lua, arguments| {
            require_one(arguments)?;
            decode::decode(lua, &arguments.string(lua, 0)?.as_bytes())
        },
    );
    library.raw_set("null", Value::NULL)?;
    Ok(library)
}

fn require_one(arguments: &Arguments) -> Result<()> {
    if arguments.values.len() == 1 { Ok(()) } else { Err(arguments.bad(0, "expected 1 argument")) }
}
