//! `bit`: operations on 32 bits, whose results are signed.

use super::{Arguments, Entry};
use crate::vm::{Result, Vm};

pub static LIBRARY: &[Entry] = &[
    native!("tobit", |vm, arguments| of_one(vm, arguments, |bits| bits)),
    native!("bnot", |vm, arguments| of_one(vm, arguments, |bits| !bits)),
    native!("bswap", |vm, arguments| of_one(vm, arguments, u32::swap_bytes)),
    native!("band", |vm, arguments| fold(vm, arguments, arguments.len(), |a, b| a & b)),
    native!("bor", |vm, arguments| fold(vm, arguments, arguments.len(), |a, b| a | b)),
    native!("bxor", |vm, arguments| fold(vm, arguments, arguments.len(), |a, b| a ^ b)),
    native!("lshift", |vm, arguments| fold(vm, arguments, 2, u32::wrapping_shl)),
    native!("rshift", |vm, arguments| fold(vm, arguments, 2, u32::wrapping_shr)),
    native!("arshift", |vm, arguments| fold(vm, arguments, 2, |a, by| (a as i32).wrapping_shr(by) as u32)),
    native!("rol", |vm, arguments| fold(vm, arguments, 2, u32::rotate_left)),
    native!("ror", |vm, arguments| fold(vm, arguments, 2, u32::rotate_right)),
    native!("tohex", tohex),
];

fn bits(vm: &mut Vm, arguments: &Arguments, place: usize) -> Result<u32> {
    Ok(arguments.number(vm, place)?.round_ties_even() as i64 as u32)
}

fn of_one(vm: &mut Vm, arguments: &Arguments, function: fn(u32) -> u32) -> Result {
    let result = function(bits(vm, arguments, 0)?);
    vm.give(f64::from(result as i32))
}

/// Combines the first `count` arguments.
fn fold(vm: &mut Vm, arguments: &Arguments, count: usize, function: fn(u32, u32) -> u32) -> Result {
    let mut result = bits(vm, arguments, 0)?;
    for place in 1..count {
        result = function(result, bits(vm, arguments, place)?);
    }
    vm.give(f64::from(result as i32))
}

fn tohex(vm: &mut Vm, arguments: &Arguments) -> Result {
    let (bits, width) = (bits(vm, arguments, 0)?, arguments.integer_or(vm, 1, 8)?);
    vm.charge(10)?;
    let digits = if width < 0 { format!("{bits:08X}") } else { format!("{bits:08x}") };
    vm.give_string(&digits[8 - width.unsigned_abs().min(8) as usize..])
}
