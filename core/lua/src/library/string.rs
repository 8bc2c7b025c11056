//! `string`, apart from [patterns](super::search) and [`format`](super::format).

use super::{Arguments, Entry, format, search};
use crate::vm::{Result, Vm};

pub static LIBRARY: &[Entry] = &[
    native!("sub", sub),
    native!("len", |vm, arguments| arguments.string(vm, 0).and_then(|text| vm.give(text.len()))),
    native!("find", |vm, arguments| search::find(vm, arguments, true)),
    native!("match", |vm, arguments| search::find(vm, arguments, false)),
    native!("gmatch", search::gmatch),
    native!("gfind", search::gmatch),
    native!("gsub", search::gsub),
    native!("format", format::format),
    native!("byte", byte),
    native!("char", char),
    native!("rep", rep),
    native!("lower", |vm, arguments| changed(vm, arguments, <[u8]>::make_ascii_lowercase)),
    native!("upper", |vm, arguments| changed(vm, arguments, <[u8]>::make_ascii_uppercase)),
    native!("reverse", |vm, arguments| changed(vm, arguments, <[u8]>::reverse)),
];

/// A position counted from 1, where a negative one counts from the end. It is 0 before the start.
pub fn position(at: i64, text: &[u8]) -> usize {
    (if at < 0 { at + text.len() as i64 + 1 } else { at }).max(0) as usize
}

fn slice(text: &[u8], first: i64, last: i64) -> &[u8] {
    let (first, last) = (position(first, text).max(1), position(last, text).min(text.len()));
    text.get(first - 1..last).unwrap_or_default()
}

fn sub<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let part = slice(arguments.string(vm, 0)?, arguments.integer(vm, 1)?, arguments.integer_or(vm, 2, -1)?);
    vm.give(part)
}

fn byte<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (text, first) = (arguments.string(vm, 0)?, arguments.integer_or(vm, 1, 1)?);
    let part = slice(text, first, arguments.integer_or(vm, 2, first)?);
    part.iter().try_for_each(|&byte| vm.give(f64::from(byte)))
}

fn char<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let text = vm.blank_string(arguments.len())?;
    for (place, byte) in text.iter_mut().enumerate() {
        let code = arguments.integer(vm, place)?;
        *byte = code.try_into().map_err(|_| arguments.bad(vm, place, "invalid value"))?;
    }
    vm.give(&*text)
}

fn rep<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (unit, count) = (arguments.string(vm, 0)?, arguments.integer(vm, 1)?.max(0));
    let text = vm.blank_string(unit.len().saturating_mul(count as usize))?;
    let mut filled = unit.len().min(text.len());
    text[..filled].copy_from_slice(&unit[..filled]);
    while filled < text.len() {
        let more = filled.min(text.len() - filled);
        text.copy_within(..more, filled);
        filled += more;
    }
    vm.give(&*text)
}

fn changed<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>, change: fn(&mut [u8])) -> Result {
    let original = arguments.string(vm, 0)?;
    let text = vm.blank_string(original.len())?;
    text.copy_from_slice(original);
    change(text);
    vm.give(&*text)
}
