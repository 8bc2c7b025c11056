//! `cmsgpack`: values to and from MessagePack.

use super::{Arguments, Entry};
use crate::{
    number,
    value::{TableId, Value},
    vm::{Result, Vm},
};

pub static LIBRARY: &[Entry] = &[
    native!("pack", pack),
    native!("unpack", |vm, arguments| {
        arguments.string(vm, 0).and_then(|mut input| unpack_some(vm, &mut input, i64::MAX))
    }),
    native!("unpack_one", |vm, arguments| unpack_from_offset(vm, arguments, 1, 1)),
    native!("unpack_limit", |vm, arguments| {
        arguments.integer(vm, 1).and_then(|limit| unpack_from_offset(vm, arguments, limit, 2))
    }),
];

/// A table that lies deeper than this is packed as nil, which is what ends a cycle.
const MAX_NESTING: usize = 16;

fn pack<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    if arguments.values.is_empty() {
        return Err(vm.error("bad argument #0 to 'pack' (MessagePack pack needs input.)"));
    }
    let mut output = Vec::with_capacity(128);
    arguments.values.iter().try_for_each(|&value| pack_value(vm, value, 0, &mut output))?;
    vm.give_string(output)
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

fn pack_value<'a>(vm: &mut Vm<'a>, value: Value<'a>, depth: usize, output: &mut Vec<u8>) -> Result {
    vm.charge(3)?;
    match value {
        Value::Boolean(truth) => output.push(0xc2 + u8::from(truth)),
        Value::Number(number) => pack_number(number, output),
        Value::String(text) => {
            match text.len() {
                length @ ..32 => output.push(0xa0 | length as u8),
                length @ 32..256 => tagged(0xd9, length as u64, 1, output),
                length => pack_length(length, 0xa0, 0xda, output),
            }
            vm.append(output, text)?;
        }
        Value::Table(table) if depth < MAX_NESTING => pack_table(vm, table, depth + 1, output)?,
        _ => output.push(0xc0),
    }
    Ok(())
}

fn pack_table(vm: &mut Vm, table: TableId, depth: usize, output: &mut Vec<u8>) -> Result {
    let (mut place, mut count, mut is_array) = (0, 0, true);
    while let Some((key, _)) = vm.next_entry(table, &mut place)? {
        count += 1;
        is_array &= key == Value::from(count);
    }
    let (short, long) = if is_array { (0x90, 0xdc) } else { (0x80, 0xde) };
    pack_length(count, short, long, output);
    place = 0;
    while let Some((key, value)) = vm.next_entry(table, &mut place)? {
        if !is_array {
            pack_value(vm, key, depth, output)?;
        }
        pack_value(vm, value, depth, output)?;
    }
    Ok(())
}

fn unpack_some<'a>(vm: &mut Vm<'a>, input: &mut &'a [u8], mut limit: i64) -> Result {
    while limit > 0 && !input.is_empty() {
        unpack_value(vm, input).and_then(|value| vm.give(value))?;
        limit -= 1;
    }
    Ok(())
}

/// Gives the offset of what is left, or -1, and then the values. The argument at `place` is the first offset.
fn unpack_from_offset<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>, limit: i64, place: usize) -> Result {
    let (all, offset) = (arguments.string(vm, 0)?, arguments.integer_or(vm, place, 0)?);
    if offset < 0 || limit < 0 {
        return Err(vm.error(format!("Invalid request to unpack with offset of {offset} and limit of {limit}.")));
    }
    let Some(mut input) = all.get(offset as usize..) else {
        return Err(vm.error(format!("Start offset {offset} greater than input length {}.", all.len())));
    };
    let base = vm.stack.len();
    vm.give(-1.0)?;
    unpack_some(vm, &mut input, limit)?;
    if !input.is_empty() {
        vm.stack[base] = (all.len() - input.len()).into();
    }
    Ok(())
}

fn take<'a>(vm: &mut Vm, input: &mut &'a [u8], size: u64) -> Result<&'a [u8]> {
    input.split_off(..size as usize).ok_or_else(|| vm.error("Missing bytes in input."))
}

fn take_number(vm: &mut Vm, input: &mut &[u8], size: u64) -> Result<u64> {
    Ok(take(vm, input, size)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

fn unpack_value<'a>(vm: &mut Vm<'a>, input: &mut &'a [u8]) -> Result<Value<'a>> {
    vm.charge(3)?;
    let tag = take_number(vm, input, 1)?;
    // A value, or a length, is in the tag or in so many bytes after it.
    let (size, in_tag) = match tag {
        0x80..=0x9f => (0, tag & 0x0f),
        0xa0..=0xbf => (0, tag & 0x1f),
        0xc4..=0xc6 | 0xca..=0xd3 => (1 << (tag & 3), 0),
        0xd9..=0xdb => (1 << (tag - 0xd9), 0),
        0xdc..=0xdf => (2 << (tag & 1), 0),
        _ => (0, tag),
    };
    let number = take_number(vm, input, size)? | in_tag;
    Ok(match tag {
        0xc0 => Value::Nil,
        0xc2 | 0xc3 => (tag == 0xc3).into(),
        0x00..=0x7f | 0xcc..=0xcf => (number as f64).into(),
        0xe0..=0xff => f64::from(tag as i8).into(),
        0xd0..=0xd3 => (((number << (64 - 8 * size)) as i64 >> (64 - 8 * size)) as f64).into(),
        0xca => f64::from(f32::from_bits(number as u32)).into(),
        0xcb => f64::from_bits(number).into(),
        0xa0..=0xbf | 0xc4..=0xc6 | 0xd9..=0xdb => take(vm, input, number)?.into(),
        0x90..=0x9f | 0xdc | 0xdd => vm.nested(2, |vm| unpack_table(vm, input, number, false))?,
        0x80..=0x8f | 0xde | 0xdf => vm.nested(2, |vm| unpack_table(vm, input, number, true))?,
        _ => return Err(vm.error("Bad data format in input.")),
    })
}

fn unpack_table<'a>(vm: &mut Vm<'a>, input: &mut &'a [u8], entries: u64, has_keys: bool) -> Result<Value<'a>> {
    let table = vm.new_table()?;
    for index in 1..=entries as usize {
        let key = if has_keys { unpack_value(vm, input)? } else { index.into() };
        unpack_value(vm, input).and_then(|value| vm.raw_set(table, key, value))?;
    }
    Ok(Value::Table(table))
}
