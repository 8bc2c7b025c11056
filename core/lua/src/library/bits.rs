//! `bit`, which works on signed words of 32 bits.

use mlua::{Lua, Result, Table};

use super::Arguments;

pub fn library(lua: &Lua) -> Result<Table> {
    Ok(functions!(of_numbers, lua,
        "tobit" => |_, it| word(it, 0),
        "bnot" => |_, it| Ok(!word(it, 0)?),
        "bswap" => |_, it| Ok(word(it, 0)?.swap_bytes()),
        "band" => |_, it| fold(it, |a, b| a & b),
        "bor" => |_, it| fold(it, |a, b| a | b),
        "bxor" => |_, it| fold(it, |a, b| a ^ b),
        "lshift" => |_, it| shift(it, i32::wrapping_shl),
        "arshift" => |_, it| shift(it, i32::wrapping_shr),
        "rshift" => |_, it| shift(it, |bits, by| (bits as u32).wrapping_shr(by) as i32),
        "rol" => |_, it| shift(it, i32::rotate_left),
        "ror" => |_, it| shift(it, i32::rotate_right),
        "tohex" => |_, it| hexadecimal(it),
    ))
}

/// As in Redis, a number is rounded to even, and from 2^51 up it gives other bits than its lowest.
fn word(arguments: &Arguments, place: usize) -> Result<i32> {
    Ok((arguments.number(place)? + (3u64 << 51) as f64).to_bits() as i32)
}

fn fold(arguments: &Arguments, combine: fn(i32, i32) -> i32) -> Result<i32> {
    (1..arguments.values.len())
        .try_fold(word(arguments, 0)?, |bits, place| Ok(combine(bits, word(arguments, place)?)))
}

fn shift(arguments: &Arguments, shift: fn(i32, u32) -> i32) -> Result<i32> {
    Ok(shift(word(arguments, 0)?, word(arguments, 1)? as u32))
}

/// A negative width asks for capitals.
fn hexadecimal(arguments: &Arguments) -> Result<String> {
    let bits = word(arguments, 0)?;
    let width = if arguments.get(1).is_nil() { 8 } else { word(arguments, 1)? };
    let mut digits = if width < 0 { format!("{bits:08X}") } else { format!("{bits:08x}") };
    Ok(digits.split_off(8 - width.unsigned_abs().min(8) as usize))
}
