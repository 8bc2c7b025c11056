//! Values to JSON.

use mlua::{Error, Result, Table, Value};

use super::ESCAPES;
use crate::{
    library::{MAX_NESTING, WORK_PER_VALUE, entries, number_in},
    meter, number,
};

pub fn encode(value: &Value, depth: usize, output: &mut Vec<u8>) -> Result<()> {
    match (value, number_in(value)) {
        (Value::Nil | Value::LightUserData(_), _) => meter::append(output, b"null"),
        (Value::Boolean(truth), _) => {
            meter::append(output, if *truth { b"true" } else { b"false" })
        }
        (_, Some(it)) if it.is_finite() => meter::append(output, number::spell(it, 14)?.as_bytes()),
        (_, Some(_)) => Err(refuse("number", "must not be NaN or Inf")),
        (Value::String(text), _) => string(&text.as_bytes(), output),
        (Value::Table(_), _) if depth == MAX_NESTING => Err(refuse("table", "excessive nesting")),
        (Value::Table(table), _) => {
            let all = entries(table)?;
            match array_length(&all)? {
                0 => object(&all, depth + 1, output),
                length => array(table, length, depth + 1, output),
            }
        }
        _ => Err(refuse(value.type_name(), "type not supported")),
    }
}

fn refuse(kind: &str, why: &str) -> Error {
    Error::runtime(format!("Cannot serialise {kind}: {why}"))
}

fn string(text: &[u8], output: &mut Vec<u8>) -> Result<()> {
    meter::charge(2 + text.len() / 4)?;
    output.push(b'"');
    for &byte in text {
        if !byte.is_ascii_control() && !matches!(byte, b'"' | b'\\' | b'/') {
            output.push(byte);
            continue;
        }
        meter::charge(2)?;
        let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
        match ESCAPES.iter().find(|(plain, _)| *plain == byte) {
            Some(&(_, letter)) => output.extend([b'\\', letter]),
            None => output.extend([b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
        }
    }
    output.push(b'"');
    Ok(())
}

/// The highest key, if all are positive integers that Redis can count to, and otherwise 0.
fn array_length(entries: &[(Value, Value)]) -> Result<usize> {
    let index = |key| {
        number_in(key).filter(|key| (1.0..=i32::MAX.into()).contains(key) && key.fract() == 0.0)
    };
    match entries.iter().try_fold(0, |highest, (key, _)| Some(highest.max(index(key)? as usize))) {
        Some(highest) if highest > (2 * entries.len()).max(10) => {
            Err(refuse("table", "excessively sparse array"))
        }
        highest => Ok(highest.unwrap_or(0)),
    }
}

fn array(table: &Table, length: usize, depth: usize, output: &mut Vec<u8>) -> Result<()> {
    meter::charge(length * WORK_PER_VALUE)?;
    for index in 1..=length {
        output.push(if index == 1 { b'[' } else { b',' });
        encode(&table.raw_get(index)?, depth, output)?;
    }
    meter::append(output, b"]")
}

fn object(entries: &[(Value, Value)], depth: usize, output: &mut Vec<u8>) -> Result<()> {
    let mut separator = None;
    output.push(b'{');
    for (key, value) in entries {
        output.extend(separator.replace(b','));
        match (key, number_in(key)) {
            (Value::String(name), _) => string(&name.as_bytes(), output)?,
            (_, Some(number)) => string(number::spell(number, 14)?.as_bytes(), output)?,
            _ => return Err(refuse(key.type_name(), "table key must be a number or string")),
        }
        output.push(b':');
        encode(value, depth, output)?;
    }
    meter::append(output, b"}")
}
