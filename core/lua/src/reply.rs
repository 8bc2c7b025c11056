//! Redis's conversions between replies and Lua's values.

use mlua::{Error, Lua, Result, Table, Value};
use tallyport_model::step::ReplyToken;

use crate::{
    library::{MAX_NESTING, WORK_PER_VALUE, entries, number_in},
    meter, number,
};

/// What a script sees of the next reply in `input`.
pub fn from_resp(lua: &Lua, input: &mut &[u8]) -> Result<Value> {
    meter::charge(WORK_PER_VALUE)?;
    let string = |text| crate::library::new_string(lua, text).map(Value::String);
    let record = |name, value| lua.create_table_from([(name, value)]).map(Value::Table);
    let is_resp3_nil = input.starts_with(b"_");
    let token =
        ReplyToken::take(input).ok_or_else(|| Error::runtime("a command's reply is malformed"))?;
    match token {
        ReplyToken::Bulk(text) | ReplyToken::Verbatim(_, text) => string(text),
        ReplyToken::Integer(integer) => Ok(Value::Number(integer as f64)),
        ReplyToken::Nil => Ok(if is_resp3_nil { Value::Nil } else { Value::Boolean(false) }),
        ReplyToken::Boolean(truth) => Ok(Value::Boolean(truth)),
        ReplyToken::Status(text) => record("ok", string(text)?),
        ReplyToken::Error(text) => record("err", string(text)?),
        ReplyToken::BigNumber(text) => record("big_number", string(text)?),
        ReplyToken::Double(text) => {
            record("double", Value::Number(number::parse(text)?.unwrap_or(f64::NAN)))
        }
        ReplyToken::Array(items) => {
            let list = lua.create_table_with_capacity(items, 0)?;
            (0..items).try_for_each(|place| list.raw_set(place + 1, from_resp(lua, input)?))?;
            Ok(Value::Table(list))
        }
        ReplyToken::Set(count) | ReplyToken::Map(count) => {
            let (table, is_set) = (lua.create_table()?, matches!(token, ReplyToken::Set(_)));
            for _ in 0..count {
                let key = from_resp(lua, input)?;
                table.raw_set(
                    key,
                    if is_set { Value::Boolean(true) } else { from_resp(lua, input)? },
                )?;
            }
            record(if is_set { "set" } else { "map" }, Value::Table(table))
        }
    }
}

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
