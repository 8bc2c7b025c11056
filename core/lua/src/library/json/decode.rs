//! JSON to values.

use mlua::{Error, Lua, Result, Value};

use super::ESCAPES;
use crate::{
    library::{MAX_NESTING, WORK_PER_VALUE},
    meter, number,
};

pub fn decode(lua: &Lua, text: &[u8]) -> Result<Value> {
    meter::charge(text.len() / 6)?;
    let mut reader = Reader { lua, rest: text, length: text.len() };
    let value = reader.value(0)?;
    if reader.peek().is_some() { Err(reader.expected("the end")) } else { Ok(value) }
}

struct Reader<'a> {
    lua: &'a Lua,
    rest: &'a [u8],
    length: usize,
}

impl<'a> Reader<'a> {
    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_ascii_start();
        self.rest.first().copied()
    }

    fn accept(&mut self, sign: u8) -> bool {
        self.peek() == Some(sign) && self.rest.split_off_first().is_some()
    }

    fn take_while(&mut self, test: impl Fn(u8) -> bool) -> &'a [u8] {
        let length = self.rest.iter().take_while(|&&byte| test(byte)).count();
        self.rest.split_off(..length).unwrap_or_default()
    }

    fn expected(&self, what: &str) -> Error {
        let found = if self.rest.is_empty() { "T_END" } else { "invalid token" };
        let at = self.length - self.rest.len() + 1;
        Error::runtime(format!("Expected {what} but found {found} at character {at}"))
    }

    fn value(&mut self, depth: usize) -> Result<Value> {
        meter::charge(3 * WORK_PER_VALUE)?;
        if depth > MAX_NESTING {
            return Err(Error::runtime("Found too many nested data structures"));
        }
        if self.accept(b'"') {
            return self.string();
        } else if self.accept(b'[') {
            return self.array(depth + 1);
        } else if self.accept(b'{') {
            return self.object(depth + 1);
        }
        let before = Reader { ..*self };
        match self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte)) {
            b"true" => Ok(Value::Boolean(true)),
            b"false" => Ok(Value::Boolean(false)),
            b"null" => Ok(Value::NULL),
            word => number::parse(word)?.map(Value::Number).ok_or_else(|| before.expected("value")),
        }
    }

    fn array(&mut self, depth: usize) -> Result<Value> {
        let (table, mut is_first) = (self.lua.create_table()?, true);
        while !self.accept(b']') {
            if !std::mem::take(&mut is_first) && !self.accept(b',') {
                return Err(self.expected("comma or array end"));
            }
            table.raw_push(self.value(depth)?)?;
        }
        Ok(Value::Table(table))
    }

    fn object(&mut self, depth: usize) -> Result<Value> {
        let (table, mut is_first) = (self.lua.create_table()?, true);
        while !self.accept(b'}') {
            if !std::mem::take(&mut is_first) && !self.accept(b',') {
                return Err(self.expected("comma or object end"));
            }
            if !self.accept(b'"') {
                return Err(self.expected("object key string"));
            }
            let key = self.string()?;
            if !self.accept(b':') {
                return Err(self.expected("colon"));
            }
            table.raw_set(key, self.value(depth)?)?;
        }
        Ok(Value::Table(table))
    }

    /// From after the opening quote. A string without escapes is not copied.
    fn string(&mut self) -> Result<Value> {
        let mut unescaped = Vec::new();
        loop {
            let plain = self.take_while(|byte| !matches!(byte, b'"' | b'\\'));
            meter::append(&mut unescaped, plain)?;
            match self.rest.split_off_first() {
                Some(b'"') => return self.lua.create_string(unescaped).map(Value::String),
                Some(_) => {
                    let letter = self.escape().ok_or_else(|| self.expected("an escape code"))?;
                    meter::append(&mut unescaped, letter.encode_utf8(&mut [0; 4]).as_bytes())?;
                }
                None => return Err(self.expected("the end of a string")),
            }
        }
    }

    fn escape(&mut self) -> Option<char> {
        let letter = *self.rest.split_off_first()?;
        if letter != b'u' {
            return ESCAPES.iter().find(|(_, own)| *own == letter).map(|&(plain, _)| plain.into());
        }
        let first = self.code_unit()?;
        char::from_u32(first.into()).or_else(|| {
            self.rest = self.rest.strip_prefix(b"\\u")?;
            char::decode_utf16([first, self.code_unit()?]).next()?.ok()
        })
    }

    fn code_unit(&mut self) -> Option<u16> {
        Some(number::parse_digits(self.rest.split_off(..4)?, 16)? as u16)
    }
}
