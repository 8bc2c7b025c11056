//! Lua's values. They are plain copies, since all that they refer to lasts as long as the run.

use std::hash::{Hash, Hasher};

use crate::library::Native;

/// A table's place among those of its run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TableId(pub usize);

#[derive(Clone, Copy, Default)]
pub enum Value<'a> {
    #[default]
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'a [u8]),
    Table(TableId),
    /// A function's place among the closures of its run.
    Closure(usize),
    Native(&'static Native),
    /// `cjson.null`.
    Null,
    /// Only in a slot of the stack: the variable has been captured, and lives in this cell.
    Cell(usize),
}

impl Value<'_> {
    #[inline]
    pub fn is_true(self) -> bool {
        !matches!(self, Value::Nil | Value::Boolean(false))
    }

    #[inline]
    pub fn is_nil(self) -> bool {
        matches!(self, Value::Nil)
    }

    pub fn is_function(self) -> bool {
        matches!(self, Value::Closure(_) | Value::Native(_))
    }

    pub fn type_name(self) -> &'static str {
        match self {
            Value::Nil => "nil",
            Value::Boolean(_) => "boolean",
            Value::Number(_) => "number",
            Value::String(_) => "string",
            Value::Table(_) => "table",
            Value::Closure(_) | Value::Native(_) => "function",
            Value::Null | Value::Cell(_) => "userdata",
        }
    }

    /// How many bytes are gone through to hash or compare it.
    #[inline]
    pub fn bytes(self) -> usize {
        if let Value::String(text) = self { text.len() } else { 0 }
    }
}

impl From<usize> for Value<'_> {
    fn from(count: usize) -> Self {
        Value::Number(count as f64)
    }
}

impl From<f64> for Value<'_> {
    fn from(number: f64) -> Self {
        Value::Number(number)
    }
}

impl From<bool> for Value<'_> {
    fn from(truth: bool) -> Self {
        Value::Boolean(truth)
    }
}

impl<'a> From<&'a [u8]> for Value<'a> {
    fn from(text: &'a [u8]) -> Self {
        Value::String(text)
    }
}

impl<'a> From<&'a str> for Value<'a> {
    fn from(text: &'a str) -> Self {
        Value::String(text.as_bytes())
    }
}

/// Lua's `rawequal`.
impl PartialEq for Value<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Value::Nil, Value::Nil) | (Value::Null, Value::Null) => true,
            (Value::Boolean(a), Value::Boolean(b)) => a == b,
            (Value::Number(a), Value::Number(b)) => a == b,
            (Value::String(a), Value::String(b)) => a == b,
            (Value::Table(a), Value::Table(b)) => a == b,
            (Value::Closure(a), Value::Closure(b)) => a == b,
            (Value::Native(a), Value::Native(b)) => std::ptr::eq(a, b),
            _ => false,
        }
    }
}

/// No table has NaN as a key.
impl Eq for Value<'_> {}

impl Hash for Value<'_> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match *self {
            Value::String(text) => state.write(text),
            // The sum makes one zero of the two.
            Value::Number(number) => state.write(&(number + 0.0).to_le_bytes()),
            Value::Table(TableId(place)) | Value::Closure(place) => state.write_usize(place),
            Value::Native(native) => state.write(native.name.as_bytes()),
            Value::Nil | Value::Boolean(_) | Value::Null | Value::Cell(_) => {}
        }
    }
}
