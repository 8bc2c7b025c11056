//! What the operators do, with their coercions and metamethods. Each is given its operands' expressions
//! only so that an error can name them.

use smallvec::SmallVec;

use super::{Result, Throw, Vm};
use crate::{
    library,
    syntax::tree::{Arithmetic, Expression},
    value::Value,
};

/// A chain of `__index` or `__newindex` tables may be this long.
const MAX_CHAIN: usize = 100;

impl Arithmetic {
    #[inline]
    fn apply(self, a: f64, b: f64) -> f64 {
        match self {
            Arithmetic::Add => a + b,
            Arithmetic::Subtract => a - b,
            Arithmetic::Multiply => a * b,
            Arithmetic::Divide => a / b,
            Arithmetic::Modulo => a - (a / b).floor() * b,
            Arithmetic::Power => a.powf(b),
        }
    }

    fn event(self) -> &'static str {
        ["__add", "__sub", "__mul", "__div", "__mod", "__pow"][self as usize]
    }
}

impl<'a> Vm<'a> {
    pub fn metamethod(&mut self, value: Value<'a>, event: &'static str) -> Result<Value<'a>> {
        match value {
            Value::Table(table) if let Some(it) = self[table].metatable => self.raw_get(it, event.into()),
            _ => Ok(Value::Nil),
        }
    }

    /// Calls the metamethod of either operand, if one has it.
    fn try_either(&mut self, event: &'static str, a: Value<'a>, b: Value<'a>) -> Result<Option<Value<'a>>> {
        for operand in [a, b] {
            let handler = self.metamethod(operand, event)?;
            if !handler.is_nil() {
                return self.call_with(handler, &[a, b]).map(Some);
            }
        }
        Ok(None)
    }

    /// Calls the metamethod of a comparison, if both operands have the same.
    fn try_shared(&mut self, event: &'static str, a: Value<'a>, b: Value<'a>) -> Result<Option<bool>> {
        let handler = self.metamethod(a, event)?;
        if !handler.is_function() || handler != self.metamethod(b, event)? {
            return Ok(None);
        }
        Ok(Some(self.call_with(handler, &[a, b])?.is_true()))
    }

    #[cold]
    pub(super) fn type_error(&mut self, action: &str, value: Value, name: Option<String>) -> Throw {
        let kind = value.type_name();
        self.error(match name {
            Some(name) => format!("attempt to {action} {name} (a {kind} value)"),
            None => format!("attempt to {action} a {kind} value"),
        })
    }

    #[cold]
    pub(super) fn missing_global(&mut self, name: &[u8]) -> Throw {
        let name = String::from_utf8_lossy(&name[..name.len().min(256)]);
        self.error(format!("Script attempted to access nonexistent global variable '{name}'"))
    }

    /// `object[key]`.
    pub fn get(&mut self, mut object: Value<'a>, key: Value<'a>, mut source: Option<&Expression>) -> Result<Value<'a>> {
        for _ in 0..MAX_CHAIN {
            let table = match object {
                Value::Table(table) => table,
                Value::String(_) => library::STRING,
                _ => return Err(self.type_error("index", object, source.and_then(Expression::describe))),
            };
            let value = self.raw_get(table, key)?;
            if !value.is_nil() {
                return Ok(value);
            }
            if let (library::GLOBAL, Value::String(name)) = (table, key) {
                return Err(self.missing_global(name));
            }
            match self.metamethod(object, "__index")? {
                Value::Nil => return Ok(Value::Nil),
                handler if handler.is_function() => return self.call_with(handler, &[object, key]),
                next => (object, source) = (next, None),
            }
        }
        Err(self.error("loop in gettable"))
    }

    /// `object[key] = value`.
    pub(super) fn set(
        &mut self,
        mut object: Value<'a>,
        key: Value<'a>,
        value: Value<'a>,
        mut source: Option<&Expression>,
    ) -> Result {
        for _ in 0..MAX_CHAIN {
            let Value::Table(table) = object else {
                return Err(self.type_error("index", object, source.and_then(Expression::describe)));
            };
            let handler = self.metamethod(object, "__newindex")?;
            if handler.is_nil() || !self.raw_get(table, key)?.is_nil() {
                return self.raw_set(table, key, value);
            }
            if handler.is_function() {
                return self.call_with(handler, &[object, key, value]).map(drop);
            }
            (object, source) = (handler, None);
        }
        Err(self.error("loop in settable"))
    }

    #[inline]
    pub(super) fn arithmetic(
        &mut self,
        operator: Arithmetic,
        a: Value<'a>,
        b: Value<'a>,
        sources: &[Expression; 2],
    ) -> Result<Value<'a>> {
        let numbers = (self.number_of(a)?, self.number_of(b)?);
        if let (Some(a), Some(b)) = numbers {
            return Ok(Value::Number(operator.apply(a, b)));
        }
        let culprit = usize::from(numbers.0.is_some());
        self.try_either(operator.event(), a, b)?.ok_or_else(|| self.not_a_number([a, b][culprit], &sources[culprit]))
    }

    pub(super) fn negate(&mut self, value: Value<'a>, source: &Expression) -> Result<Value<'a>> {
        match self.number_of(value)? {
            Some(number) => Ok(Value::Number(-number)),
            None => self.try_either("__unm", value, value)?.ok_or_else(|| self.not_a_number(value, source)),
        }
    }

    #[cold]
    fn not_a_number(&mut self, value: Value, source: &Expression) -> Throw {
        self.type_error("perform arithmetic on", value, source.describe())
    }

    pub(super) fn length(&mut self, value: Value<'a>, source: &Expression) -> Result<Value<'a>> {
        match value {
            Value::String(text) => Ok(text.len().into()),
            Value::Table(table) => Ok(self[table].array().len().into()),
            _ => Err(self.type_error("get length of", value, source.describe())),
        }
    }

    #[inline]
    pub(super) fn equals(&mut self, a: Value<'a>, b: Value<'a>) -> Result<bool> {
        self.charge_scan(a.bytes().min(b.bytes()))?;
        Ok(a == b || matches!(a, Value::Table(_)) && self.try_shared("__eq", a, b)? == Some(true))
    }

    #[inline]
    pub fn is_less(&mut self, a: Value<'a>, b: Value<'a>, or_equal: bool) -> Result<bool> {
        match (a, b) {
            (Value::Number(a), Value::Number(b)) => Ok(if or_equal { a <= b } else { a < b }),
            (Value::String(a), Value::String(b)) => {
                self.charge_scan(a.len().min(b.len()))?;
                Ok(if or_equal { a <= b } else { a < b })
            }
            _ => self.is_less_by_metamethod(a, b, or_equal),
        }
    }

    #[cold]
    fn is_less_by_metamethod(&mut self, a: Value<'a>, b: Value<'a>, or_equal: bool) -> Result<bool> {
        let mut answer = self.try_shared(if or_equal { "__le" } else { "__lt" }, a, b)?;
        if answer.is_none() && or_equal {
            answer = self.try_shared("__lt", b, a)?.map(|is_greater| !is_greater);
        }
        answer.ok_or_else(|| match (a.type_name(), b.type_name()) {
            (a, b) if a == b => self.error(format!("attempt to compare two {a} values")),
            (a, b) => self.error(format!("attempt to compare {a} with {b}")),
        })
    }

    /// Joins the stack's values from `base` on, from the right. Each run of strings is copied once.
    #[inline(never)]
    pub(super) fn concat(&mut self, base: usize, sources: &[Expression]) -> Result<Value<'a>> {
        while let [.., a, b] = self.stack[base..] {
            let mut texts: SmallVec<[&[u8]; 8]> = SmallVec::new();
            for place in (base..self.stack.len()).rev() {
                let Some(text) = self.text_of(self.stack[place])? else { break };
                texts.push(text);
            }
            self.charge(2 + texts.len())?;
            let joined = if texts.len() > 1 {
                texts.reverse();
                self.join(&texts)?.into()
            } else {
                let is_first_text = matches!(a, Value::String(_) | Value::Number(_));
                let culprit = self.stack.len() - 2 + usize::from(is_first_text);
                self.try_either("__concat", a, b)?.ok_or_else(|| {
                    self.type_error("concatenate", self.stack[culprit], sources[culprit - base].describe())
                })?
            };
            self.stack.truncate(self.stack.len() - texts.len().max(2));
            self.stack.push(joined);
        }
        Ok(self.take_first(base))
    }

    pub fn join(&mut self, texts: &[&[u8]]) -> Result<&'a [u8]> {
        let joined = self.blank_string(texts.iter().map(|text| text.len()).sum())?;
        let mut at = 0;
        for text in texts {
            joined[at..at + text.len()].copy_from_slice(text);
            at += text.len();
        }
        Ok(joined)
    }
}
