//! Redis's conversions between replies and Lua's values.

use tallyport_model::step::ReplyToken;

use crate::{
    number,
    value::{TableId, Value},
    vm::{Result, Vm},
};

/// What a script sees of the next reply in `input`.
pub fn from_resp<'a>(vm: &mut Vm<'a>, input: &mut &'a [u8]) -> Result<Value<'a>> {
    vm.charge(4)?;
    let token = ReplyToken::take(input).ok_or_else(|| vm.error("a command's reply is malformed"))?;
    match token {
        ReplyToken::Bulk(text) => Ok(text.into()),
        ReplyToken::Integer(integer) => Ok(Value::Number(integer as f64)),
        ReplyToken::Nil if vm.is_resp3 => Ok(Value::Nil),
        ReplyToken::Nil => Ok(false.into()),
        ReplyToken::Boolean(truth) => Ok(truth.into()),
        ReplyToken::Status(text) => vm.record("ok", text.into()),
        ReplyToken::Error(text) => vm.record("err", text.into()),
        ReplyToken::BigNumber(text) => vm.record("big_number", text.into()),
        ReplyToken::Double(text) => vm.record("double", number::parse(text).unwrap_or(f64::NAN).into()),
        ReplyToken::Verbatim(format, text) => {
            let parts = vm.new_table()?;
            vm.raw_set(parts, "format".into(), format.into())?;
            vm.raw_set(parts, "string".into(), text.into())?;
            vm.record("verbatim_string", Value::Table(parts))
        }
        ReplyToken::Array(items) => {
            let (table, base) = (vm.new_table()?, vm.stack.len());
            for _ in 0..items {
                let item = from_resp(vm, input)?;
                vm.stack.push(item);
            }
            vm.fill_list(table, base)
        }
        ReplyToken::Set(entries) | ReplyToken::Map(entries) => {
            let (table, is_set) = (vm.new_table()?, matches!(token, ReplyToken::Set(_)));
            for _ in 0..entries {
                let key = from_resp(vm, input)?;
                let value = if is_set { true.into() } else { from_resp(vm, input)? };
                vm.raw_set(table, key, value)?;
            }
            vm.record(if is_set { "set" } else { "map" }, Value::Table(table))
        }
    }
}

/// The reply, in RESP3, of a script that returns this value.
pub fn to_resp<'a>(vm: &mut Vm<'a>, value: Value<'a>) -> Result<Vec<u8>> {
    let mut writer = Writer { vm, output: Vec::with_capacity(64) };
    writer.value(value)?;
    Ok(writer.output)
}

struct Writer<'v, 'a> {
    vm: &'v mut Vm<'a>,
    output: Vec<u8>,
}

impl<'a> Writer<'_, 'a> {
    fn value(&mut self, value: Value<'a>) -> Result {
        match value {
            Value::String(text) => self.bulk(b'$', &[], text),
            Value::Number(it) => self.number(b':', number::truncate(it)),
            Value::Boolean(truth) if self.vm.is_resp3 => self.line(b'#', if truth { b"t" } else { b"f" }),
            Value::Boolean(true) => self.number(b':', 1),
            Value::Table(table) => {
                let output = std::mem::take(&mut self.output);
                self.output = self.vm.nested(4, |vm| {
                    let mut inner = Writer { vm, output };
                    inner.table(table).map(|()| inner.output)
                })?;
                Ok(())
            }
            _ => self.line(b'_', b""),
        }
    }

    fn table(&mut self, table: TableId) -> Result {
        for name in ["err", "ok", "double", "big_number", "verbatim_string", "map", "set"] {
            return match (name, self.vm.raw_get(table, name.into())?) {
                (_, Value::Nil) => continue,
                ("err", Value::String(text)) => self.line(b'-', text),
                ("ok", Value::String(text)) => self.line(b'+', text),
                ("big_number", Value::String(text)) => self.line(b'(', text),
                ("double", Value::Number(it)) => self.vm.spell(it, 17).and_then(|it| self.line(b',', it)),
                ("verbatim_string", Value::Table(parts))
                    if let [Value::String(format), Value::String(text)] =
                        ["format", "string"].map(|part| self.vm[parts].get(part.into())) =>
                {
                    let [a, b, c] = [0, 1, 2].map(|place| format.get(place).copied().unwrap_or(b' '));
                    self.bulk(b'=', &[a, b, c, b':'], text)
                }
                ("map", Value::Table(entries)) => self.entries(b'%', entries),
                ("set", Value::Table(entries)) => self.entries(b'~', entries),
                _ => continue,
            };
        }
        let length = self.vm[table].array().iter().take_while(|item| !item.is_nil()).count();
        self.vm.charge(length)?;
        self.number(b'*', length as i64)?;
        (0..length).try_for_each(|place| self.value(self.vm[table].array()[place]))
    }

    fn entries(&mut self, kind: u8, table: TableId) -> Result {
        let (mut entries, mut place) = (Vec::new(), 0);
        while let Some(entry) = self.vm.next_entry(table, &mut place)? {
            self.vm.allocate(size_of_val(&entry))?;
            entries.push(entry);
        }
        self.number(kind, entries.len() as i64)?;
        entries.into_iter().try_for_each(|(key, value)| {
            self.value(key)?;
            if kind == b'%' { self.value(value) } else { Ok(()) }
        })
    }

    fn bulk(&mut self, kind: u8, prefix: &[u8], text: &[u8]) -> Result {
        self.number(kind, (prefix.len() + text.len()) as i64)?;
        [prefix, text, b"\r\n"].iter().try_for_each(|part| self.vm.append(&mut self.output, part))
    }

    fn number(&mut self, kind: u8, number: i64) -> Result {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes())
    }

    /// A line break would let the rest of the text pass for another reply.
    fn line(&mut self, kind: u8, text: &[u8]) -> Result {
        self.vm.charge(3 + text.len() / 8)?;
        self.output.push(kind);
        self.output.extend(text.iter().map(|&it| if matches!(it, b'\r' | b'\n') { b' ' } else { it }));
        self.output.extend(b"\r\n");
        Ok(())
    }
}
