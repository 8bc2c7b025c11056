//! `cjson`, with its default settings. Strings are bytes, and need not be UTF-8.

mod decode;
mod encode;

use super::{Arguments, Entry};
use crate::{
    value::Value,
    vm::{Result, Vm},
};

pub static LIBRARY: &[Entry] = &[
    native!("encode", |vm, arguments| {
        let mut output = Vec::with_capacity(128);
        require_one(vm, arguments)?;
        encode::encode(vm, arguments.get(0), &mut output)?;
        vm.give_string(output)
    }),
    native!("decode", |vm, arguments| {
        require_one(vm, arguments)?;
        let text = arguments.string(vm, 0)?;
        decode::decode(vm, text).and_then(|value| vm.give(value))
    }),
    ("null", Value::Null),
];

/// The bytes that have short escapes, and the letter of each.
const ESCAPES: [(u8, u8); 8] =
    [(b'"', b'"'), (b'\\', b'\\'), (b'/', b'/'), (8, b'b'), (9, b't'), (10, b'n'), (12, b'f'), (13, b'r')];

fn require_one(vm: &mut Vm, arguments: &Arguments) -> Result {
    if arguments.len() == 1 { vm.charge(5) } else { Err(arguments.bad(vm, 0, "expected 1 argument")) }
}
