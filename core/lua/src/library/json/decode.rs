//! JSON to values.

use super::ESCAPES;
use crate::{
    number,
    value::Value,
    vm::{Result, Throw, Vm},
};

pub fn decode<'a>(vm: &mut Vm<'a>, text: &'a [u8]) -> Result<Value<'a>> {
    vm.charge(text.len() / 6)?;
    let mut reader = Reader { rest: text, length: text.len() };
    let value = reader.value(vm)?;
    if reader.peek().is_some() { Err(reader.expected(vm, "the end")) } else { Ok(value) }
}

struct Reader<'a> {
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

    fn expected(&self, vm: &mut Vm, what: &str) -> Throw {
        let found = if self.rest.is_empty() { "T_END" } else { "invalid token" };
        let at = self.length - self.rest.len() + 1;
        vm.error(format!("Expected {what} but found {found} at character {at}"))
    }

    fn value(&mut self, vm: &mut Vm<'a>) -> Result<Value<'a>> {
        vm.charge(4)?;
        if self.accept(b'"') {
            return self.string(vm);
        } else if self.accept(b'[') {
            return vm.nested(2, |vm| self.array(vm));
        } else if self.accept(b'{') {
            return vm.nested(2, |vm| self.object(vm));
        }
        let before = Reader { ..*self };
        match self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte)) {
            b"true" => Ok(true.into()),
            b"false" => Ok(false.into()),
            b"null" => Ok(Value::Null),
            word => vm.number_of(word.into())?.map(Value::Number).ok_or_else(|| before.expected(vm, "value")),
        }
    }

    fn array(&mut self, vm: &mut Vm<'a>) -> Result<Value<'a>> {
        let (table, base) = (vm.new_table()?, vm.stack.len());
        while !self.accept(b']') {
            if vm.stack.len() > base && !self.accept(b',') {
                return Err(self.expected(vm, "comma or array end"));
            }
            self.value(vm).and_then(|item| vm.give(item))?;
        }
        vm.fill_list(table, base)
    }

    fn object(&mut self, vm: &mut Vm<'a>) -> Result<Value<'a>> {
        let (table, mut is_first) = (vm.new_table()?, true);
        while !self.accept(b'}') {
            if !std::mem::take(&mut is_first) && !self.accept(b',') {
                return Err(self.expected(vm, "comma or object end"));
            }
            if !self.accept(b'"') {
                return Err(self.expected(vm, "object key string"));
            }
            let key = self.string(vm)?;
            if !self.accept(b':') {
                return Err(self.expected(vm, "colon"));
            }
            self.value(vm).and_then(|value| vm.raw_set(table, key, value))?;
        }
        Ok(Value::Table(table))
    }

    /// From after the opening quote. A string without escapes is not copied.
    fn string(&mut self, vm: &mut Vm<'a>) -> Result<Value<'a>> {
        let mut unescaped = Vec::new();
        loop {
            let plain = self.take_while(|byte| !matches!(byte, b'"' | b'\\'));
            match self.rest.split_off_first() {
                Some(b'"') if unescaped.is_empty() => return Ok(plain.into()),
                Some(b'"') => return vm.join(&[&unescaped, plain]).map(Value::String),
                Some(_) => {
                    let letter = self.escape().ok_or_else(|| self.expected(vm, "an escape code"))?;
                    vm.append(&mut unescaped, plain)?;
                    vm.append(&mut unescaped, letter.encode_utf8(&mut [0; 4]).as_bytes())?;
                }
                None => return Err(self.expected(vm, "the end of a string")),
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
