//! Values to JSON.

use super::ESCAPES;
use crate::{
    value::{TableId, Value},
    vm::{Result, Throw, Vm},
};

pub fn encode<'a>(vm: &mut Vm<'a>, value: Value<'a>, output: &mut Vec<u8>) -> Result {
    let text: &[u8] = match value {
        Value::Nil | Value::Null => b"null",
        Value::Boolean(true) => b"true",
        Value::Boolean(false) => b"false",
        Value::Number(number) if number.is_finite() => vm.spell(number, 14)?,
        Value::Number(_) => return Err(refuse(vm, value, "must not be NaN or Inf")),
        Value::String(text) => return string(vm, text, output),
        Value::Table(table) => {
            return vm.nested(2, |vm| match array_length(vm, table)? {
                0 => object(vm, table, output),
                length => array(vm, table, length, output),
            });
        }
        _ => return Err(refuse(vm, value, "type not supported")),
    };
    vm.append(output, text)
}

fn refuse(vm: &mut Vm, value: Value, why: &str) -> Throw {
    vm.error(format!("Cannot serialise {}: {why}", value.type_name()))
}

fn string(vm: &mut Vm, text: &[u8], output: &mut Vec<u8>) -> Result {
    vm.charge(2 + text.len() / 4)?;
    output.push(b'"');
    for &byte in text {
        if !byte.is_ascii_control() && !matches!(byte, b'"' | b'\\' | b'/') {
            output.push(byte);
            continue;
        }
        vm.charge(2)?;
        let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
        match ESCAPES.iter().find(|(plain, _)| *plain == byte) {
            Some(&(_, letter)) => output.extend([b'\\', letter]),
            None => output.extend([b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
        }
    }
    output.push(b'"');
    Ok(())
}

/// The highest key, if all are positive integers, and otherwise 0.
fn array_length(vm: &mut Vm, table: TableId) -> Result<usize> {
    let (mut place, mut count, mut highest) = (0, 0, 0);
    vm.charge(3)?;
    while let Some((key, _)) = vm.next_entry(table, &mut place)? {
        match key {
            Value::Number(key) if key >= 1.0 && key.fract() == 0.0 => highest = highest.max(key as usize),
            _ => return Ok(0),
        }
        count += 1;
    }
    if highest > (2 * count).max(10) {
        return Err(refuse(vm, Value::Table(table), "excessively sparse array"));
    }
    Ok(highest)
}

fn array(vm: &mut Vm, table: TableId, length: usize, output: &mut Vec<u8>) -> Result {
    for index in 1..=length {
        output.push(if index == 1 { b'[' } else { b',' });
        vm.raw_get(table, index.into()).and_then(|item| encode(vm, item, output))?;
    }
    vm.append(output, b"]")
}

fn object(vm: &mut Vm, table: TableId, output: &mut Vec<u8>) -> Result {
    let (mut place, mut separator) = (0, None);
    output.push(b'{');
    while let Some((key, value)) = vm.next_entry(table, &mut place)? {
        output.extend(separator.replace(b','));
        let name = vm.text_of(key)?.ok_or_else(|| refuse(vm, key, "table key must be a number or string"))?;
        string(vm, name, output)?;
        output.push(b':');
        encode(vm, value, output)?;
    }
    vm.append(output, b"}")
}
