//! Calling commands.

use std::ops::Range;

use mlua::{Error, Lua, MultiValue, Result, Value};

use super::{Arguments, WORK_PER_VALUE, number_in};
use crate::{Call, Commands, Halt, meter, number, reply};

const NO_WORDS: &[u8] = b"-ERR Please specify at least one argument for this redis lib call\r\n";
const NOT_A_WORD: &[u8] = b"-ERR Lua redis lib command arguments must be strings or integers\r\n";

/// What one run calls its commands through.
pub struct Caller<'a> {
    commands: &'a mut dyn Commands,
    /// The words of the latest call.
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
}

impl Caller<'_> {
    pub fn new(commands: &mut dyn Commands) -> Caller<'_> {
        Caller { commands, bytes: Vec::with_capacity(256), spans: Vec::with_capacity(8) }
    }

    /// Takes [`Call::is_resp3`], [`Call::is_blind`] and the words. Returns the reply, and whether that
    /// is an error.
    pub fn call(&mut self, lua: &Lua, mut values: MultiValue) -> Result<(Value, bool)> {
        let convert = |mut reply: &[u8]| {
            let is_error = reply.starts_with(b"-");
            reply::from_resp(lua, &mut reply).map(|value| (value, is_error))
        };
        let [is_resp3, is_blind] =
            [(); 2].map(|()| values.pop_front() == Some(Value::Boolean(true)));
        meter::charge(WORK_PER_VALUE * (1 + values.len()))?;
        self.bytes.clear();
        self.spans.clear();
        for value in &values {
            let start = self.bytes.len();
            match (value, number_in(value)) {
                (Value::String(text), _) => meter::append(&mut self.bytes, &text.as_bytes())?,
                (_, Some(number)) => self.bytes.extend(number::spell(number, 17)?.as_bytes()),
                _ => return convert(NOT_A_WORD),
            }
            self.spans.push(start..self.bytes.len());
        }
        if self.spans.is_empty() {
            return convert(NO_WORDS);
        }
        let (bytes, spans, work_left) = (&self.bytes, &self.spans, meter::work_left());
        let Some((reply, work)) =
            self.commands.call(Call { bytes, spans, is_resp3, is_blind, work_left })
        else {
            meter::halt(Halt::Call);
            return Ok((Value::Nil, false));
        };
        meter::charge(work as usize)?;
        if is_blind && !reply.starts_with(b"-") { Ok((Value::Nil, false)) } else { convert(&reply) }
    }
}

pub fn sha1hex(lua: &Lua, arguments: &Arguments) -> Result<String> {
    if arguments.values.len() != 1 {
        return Err(Error::runtime("wrong number of arguments"));
    }
    let text = arguments.string(lua, 0)?.as_bytes();
    meter::charge(60 + text.len() / 3).map(|()| crate::sha1_hex(&text))
}
