//! Redis's conversion of what a script returns into a reply.

use mlua::{Error, Result, Table, Value};

use crate::{
    library::{MAX_NESTING, WORK_PER_VALUE, entries, number_in},
    meter, number,
};

/// The reply, in RESP3, of a script that returns this value.
pub fn to_resp(value: &Value, has_booleans: bool) -> Result<Vec<u8>> {
    let mut writer = Writer { has_booleans, output: Vec::with_capacity(64) };
    writer.value(value, 0).map(|()| writer.output)
}

/// Redis takes a status or an error for a string of C.
fn before_zero(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

struct Writer {
    /// After `redis.setresp(3)`.
    has_booleans: bool,
    output: Vec<u8>,
}

impl Writer {
    fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        meter::charge(WORK_PER_VALUE)?;
        match value {
            Value::String(text) => self.bulk(b'$', &[], &text.as_bytes()),
            _ if let Some(it) = number_in(value) => self.number(b':', number::truncate(it)),
            Value::Boolean(truth) if self.has_booleans => {
                self.line(b'#', if *truth { b"t" } else { b"f" })
            }
            Value::Boolean(true) => self.number(b':', 1),
            Value::Table(_) if depth == MAX_NESTING => {
                Err(Error::runtime("reached lua stack limit"))
            }
            Value::Table(table) => self.table(table, depth + 1),
            _ => self.line(b'_', b""),
        }
    }

    fn table(&mut self, table: &Table, depth: usize) -> Result<()> {
        let all = entries(table)?;
        if all.iter().any(|(key, _)| key.is_string()) && self.record(table, depth)? {
            return Ok(());
        }
        let is_list =
            all.iter().zip(1..).all(|((key, _), index)| number_in(key) == Some(f64::from(index)));
        let items: Vec<Value> = match is_list {
            true => all.into_iter().map(|(_, item)| item).collect(),
            false => table.sequence_values().collect::<Result<_>>()?,
        };
        self.number(b'*', items.len() as i64)?;
        items.iter().try_for_each(|item| self.value(item, depth))
    }

    /// Writes a table that stands for something other than a list, if this is one.
    fn record(&mut self, table: &Table, depth: usize) -> Result<bool> {
        for name in ["err", "ok", "double", "big_number", "verbatim_string", "map", "set"] {
            meter::charge(WORK_PER_VALUE)?;
            match (name, table.raw_get(name)?) {
                ("err", Value::String(text)) => self.line(b'-', before_zero(&text.as_bytes()))?,
                ("ok", Value::String(text)) => self.line(b'+', before_zero(&text.as_bytes()))?,
                ("big_number", Value::String(text)) => self.line(b'(', &text.as_bytes())?,
                ("double", value) if let Some(it) = number_in(&value) => {
                    self.line(b',', number::spell(it, 17)?.as_bytes())?;
                }
                ("verbatim_string", Value::Table(parts))
                    if let (Value::String(format), Value::String(text)) =
                        (parts.raw_get("format")?, parts.raw_get("string")?) =>
                {
                    let [a, b, c] =
                        [0, 1, 2].map(|at| format.as_bytes().get(at).copied().unwrap_or(b' '));
                    self.bulk(b'=', &[a, b, c, b':'], &text.as_bytes())?;
                }
                ("map", Value::Table(map)) => self.collection(b'%', &map, depth)?,
                ("set", Value::Table(set)) => self.collection(b'~', &set, depth)?,
                _ => continue,
            }
            return Ok(true);
        }
        Ok(false)
    }

    fn collection(&mut self, kind: u8, table: &Table, depth: usize) -> Result<()> {
        let all = entries(table)?;
        self.number(kind, all.len() as i64)?;
        all.iter().try_for_each(|(key, value)| {
            self.value(key, depth)?;
            if kind == b'%' { self.value(value, depth) } else { Ok(()) }
        })
    }

    fn bulk(&mut self, kind: u8, prefix: &[u8], text: &[u8]) -> Result<()> {
        self.number(kind, (prefix.len() + text.len()) as i64)?;
        [prefix, text, b"\r\n"].iter().try_for_each(|part| meter::append(&mut self.output, part))
    }

    fn number(&mut self, kind: u8, number: i64) -> Result<()> {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes())
    }

    /// A line break would let the rest of the text pass for another reply.
    fn line(&mut self, kind: u8, text: &[u8]) -> Result<()> {
        meter::charge(text.len() / 8)?;
        self.output.push(kind);
        self.output
            .extend(text.iter().map(|&it| if matches!(it, b'\r' | b'\n') { b' ' } else { it }));
        self.output.extend(b"\r\n");
        Ok(())
    }
}
