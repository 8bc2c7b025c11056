//! `cmsgpack`: values to and from MessagePack.

use mlua::{Error, Lua, LuaString, MultiValue, Result, Table, Value};

use super::{Arguments, MAX_NESTING, WORK_PER_VALUE, entries, number_in};
use crate::{meter, number};

/// A table that lies deeper than this is packed as nil, which is what ends a cycle.
const MAX_PACKED_NESTING: usize = 16;

pub fn library(lua: &Lua) -> Result<Table> {
    Ok(functions!(lua,
        "pack" => pack,
        "unpack" => |lua, arguments| unpack_some(lua, &mut &*arguments.string(lua, 0)?.as_bytes(), i64::MAX),
        "unpack_one" => |lua, arguments| unpack_from_offset(lua, arguments, 1, 1),
        "unpack_limit" => |lua, arguments| unpack_from_offset(lua, arguments, arguments.integer(1)?, 2),
    ))
}

fn pack(lua: &Lua, arguments: &Arguments) -> Result<LuaString> {
    if arguments.values.is_empty() {
        return Err(arguments.bad(0, "MessagePack pack needs input."));
    }
    let mut output = Vec::with_capacity(128);
    arguments.values.iter().try_for_each(|value| pack_value(value, 0, &mut output))?;
    super::new_string(lua, &output)
}

/// Writes a tag, and the last `size` bytes of a number.
fn tagged(tag: u8, number: u64, size: usize, output: &mut Vec<u8>) {
    output.push(tag);
    output.extend(&number.to_be_bytes()[8 - size..]);
}

/// Writes the length of an array or a map, given the tags for its shortest two forms.
fn pack_length(length: usize, short: u8, long: u8, output: &mut Vec<u8>) {
    match length {
        ..16 => output.push(short | length as u8),
        16..0x1_0000 => tagged(long, length as u64, 2, output),
        _ => tagged(long + 1, length as u64, 4, output),
    }
}

fn pack_number(number: f64, output: &mut Vec<u8>) {
    let integer = number::truncate(number);
    if integer as f64 != number {
        return match f64::from(number as f32) == number {
            true => tagged(0xca, (number as f32).to_bits().into(), 4, output),
            false => tagged(0xcb, number.to_bits(), 8, output),
        };
    }
    let (first_tag, bits) = match integer {
        -32..128 => return output.push(integer as u8),
        128.. => (0xcc, 64 - integer.leading_zeros()),
        _ => (0xd0, 65 - integer.leading_ones()),
    };
    let size = bits.div_ceil(8).next_power_of_two();
    tagged(first_tag + size.ilog2() as u8, integer as u64, size as usize, output);
}

fn pack_value(value: &Value, depth: usize, output: &mut Vec<u8>) -> Result<()> {
    match value {
        Value::Boolean(truth) => output.push(0xc2 + u8::from(*truth)),
        _ if let Some(number) = number_in(value) => pack_number(number, output),
        Value::String(text) => {
            let text = text.as_bytes();
            match text.len() {
                length @ ..32 => output.push(0xa0 | length as u8),
                length @ 32..256 => tagged(0xd9, length as u64, 1, output),
                length => pack_length(length, 0xa0, 0xda, output),
            }
            meter::append(output, &text)?;
        }
        Value::Table(table) if depth < MAX_PACKED_NESTING => pack_table(table, depth + 1, output)?,
        _ => output.push(0xc0),
    }
    Ok(())
}

fn pack_table(table: &Table, depth: usize, output: &mut Vec<u8>) -> Result<()> {
    let mut all = entries(table)?;
    let indexes = 1.0..=all.len() as f64;
    let index = |key: &Value| number_in(key).filter(|it| indexes.contains(it) && it.fract() == 0.0);
    if all.iter().all(|(key, _)| index(key).is_some()) {
        all.sort_by_key(|(key, _)| index(key).map(f64::to_bits));
        pack_length(all.len(), 0x90, 0xdc, output);
        return all.iter().try_for_each(|(_, item)| pack_value(item, depth, output));
    }
    pack_length(all.len(), 0x80, 0xde, output);
    all.iter()
        .flat_map(|(key, value)| [key, value])
        .try_for_each(|it| pack_value(it, depth, output))
}

fn unpack_some(lua: &Lua, input: &mut &[u8], limit: i64) -> Result<MultiValue> {
    (0..limit).map_while(|_| (!input.is_empty()).then(|| unpack_value(lua, input, 0))).collect()
}

/// Returns the offset of what is left, or -1, and then the values. The argument at `place` is the first offset.
fn unpack_from_offset(
    lua: &Lua,
    arguments: &Arguments,
    limit: i64,
    place: usize,
) -> Result<MultiValue> {
    let (all, offset) = (arguments.string(lua, 0)?.as_bytes(), arguments.integer_or(place, 0)?);
    let input = usize::try_from(offset).ok().and_then(|offset| all.get(offset..));
    let mut input = input.ok_or_else(|| arguments.bad(place, "offset is outside the input"))?;
    // As in Redis, zero for both is a plain `unpack`.
    let limit = match (limit, offset) {
        (..0, _) => return Err(arguments.bad(1, "limit is negative")),
        (0, 0) => return unpack_some(lua, &mut input, i64::MAX),
        _ => limit,
    };
    let mut values = unpack_some(lua, &mut input, limit)?;
    values.push_front(Value::Number(if input.is_empty() {
        -1.0
    } else {
        (all.len() - input.len()) as f64
    }));
    Ok(values)
}

fn take<'a>(input: &mut &'a [u8], size: u64) -> Result<&'a [u8]> {
    input.split_off(..size as usize).ok_or_else(|| Error::runtime("Missing bytes in input."))
}

fn take_number(input: &mut &[u8], size: u64) -> Result<u64> {
    Ok(take(input, size)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

fn unpack_value(lua: &Lua, input: &mut &[u8], depth: usize) -> Result<Value> {
    meter::charge(2 * WORK_PER_VALUE)?;
    let tag = take_number(input, 1)?;
    // A value, or a length, is in the tag or in so many bytes after it.
    let (size, in_tag) = match tag {
        0x80..=0x9f => (0, tag & 0x0f),
        0xa0..=0xbf => (0, tag & 0x1f),
        0xc4..=0xc6 | 0xca..=0xd3 => (1 << (tag & 3), 0),
        0xd9..=0xdb => (1 << (tag - 0xd9), 0),
        0xdc..=0xdf => (2 << (tag & 1), 0),
        _ => (0, tag),
    };
    let number = take_number(input, size)? | in_tag;
    Ok(Value::Number(match tag {
        // Redis takes an unsigned integer of 64 bits for a signed one.
        0x00..=0x7f | 0xcc..=0xcf => number as i64 as f64,
        0xe0..=0xff => (tag as i8).into(),
        0xd0..=0xd3 => ((number << (64 - 8 * size)) as i64 >> (64 - 8 * size)) as f64,
        0xca => f32::from_bits(number as u32).into(),
        0xcb => f64::from_bits(number),
        0xc0 => return Ok(Value::Nil),
        0xc2 | 0xc3 => return Ok(Value::Boolean(tag == 0xc3)),
        0xa0..=0xbf | 0xc4..=0xc6 | 0xd9..=0xdb => {
            return lua.create_string(take(input, number)?).map(Value::String);
        }
        _ if depth == MAX_NESTING => {
            return Err(Error::runtime("Too many nested data structures in input."));
        }
        0x90..=0x9f | 0xdc | 0xdd => return unpack_table(lua, input, number, false, depth + 1),
        0x80..=0x8f | 0xde | 0xdf => return unpack_table(lua, input, number, true, depth + 1),
        _ => return Err(Error::runtime("Bad data format in input.")),
    }))
}

fn unpack_table(
    lua: &Lua,
    input: &mut &[u8],
    count: u64,
    has_keys: bool,
    depth: usize,
) -> Result<Value> {
    let table = lua.create_table()?;
    for index in 1..=count {
        let key =
            if has_keys { unpack_value(lua, input, depth)? } else { Value::Number(index as f64) };
        table.raw_set(key, unpack_value(lua, input, depth)?)?;
    }
    Ok(Value::Table(table))
}
