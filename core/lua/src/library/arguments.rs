//! A native function's arguments, counted from 0, with Lua's coercions and its errors for wrong ones.

use mlua::{Error, Lua, LuaString, MultiValue, Result, Value};

use crate::{meter, number};

pub struct Arguments {
    function: &'static str,
    pub values: MultiValue,
}

/// The value, if it is a number. A script has only one kind of those.
pub fn number_in(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(integer) => Some(integer as f64),
        Value::Number(number) => Some(number),
        _ => None,
    }
}

impl Arguments {
    pub fn new(
        function: &'static str,
        values: MultiValue,
        work_per_value: usize,
    ) -> Result<Arguments> {
        meter::charge(work_per_value * (1 + values.len())).map(|()| Arguments { function, values })
    }

    /// Nil if it is missing.
    pub fn get(&self, place: usize) -> &Value {
        self.values.get(place).unwrap_or(&Value::Nil)
    }

    pub fn bad(&self, place: usize, why: &str) -> Error {
        Error::runtime(format!("bad argument #{} to '{}' ({why})", place + 1, self.function))
    }

    fn wrong_type(&self, place: usize, wanted: &str) -> Error {
        let found = self.values.get(place).map_or("no value", |value| value.type_name());
        self.bad(place, &format!("{wanted} expected, got {found}"))
    }

    pub fn string(&self, lua: &Lua, place: usize) -> Result<LuaString> {
        match self.get(place) {
            Value::String(text) => Ok(text.clone()),
            other if let Some(it) = number_in(other) => {
                lua.create_string(number::spell(it, 14)?.as_bytes())
            }
            _ => Err(self.wrong_type(place, "string")),
        }
    }

    pub fn number(&self, place: usize) -> Result<f64> {
        let number = match self.get(place) {
            Value::String(text) => number::parse(&text.as_bytes())?,
            other => number_in(other),
        };
        number.ok_or_else(|| self.wrong_type(place, "number"))
    }

    pub fn integer(&self, place: usize) -> Result<i64> {
        self.number(place).map(number::to_integer)
    }

    pub fn integer_or(&self, place: usize, default: i64) -> Result<i64> {
        if self.get(place).is_nil() { Ok(default) } else { self.integer(place) }
    }
}
