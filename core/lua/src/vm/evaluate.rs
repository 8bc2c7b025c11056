//! Evaluates expressions.

use super::{Result, Vm, calls::Frame};
use crate::{
    syntax::tree::{Binary, Expression, Unary, Variable},
    value::Value,
};

impl<'a> Vm<'a> {
    #[inline]
    pub(super) fn variable(&mut self, variable: Variable, frame: &Frame<'a>) -> &mut Value<'a> {
        match variable {
            Variable::Upvalue(place) => &mut self.cells[frame.upvalues[place]],
            Variable::Local(slot) => match &mut self.stack[frame.base + slot] {
                Value::Cell(cell) => &mut self.cells[*cell],
                value => value,
            },
        }
    }

    /// An expression's first value.
    #[inline]
    pub(super) fn evaluate(&mut self, expression: &'a Expression, frame: &Frame<'a>) -> Result<Value<'a>> {
        self.charge(1)?;
        match expression {
            Expression::Constant(value) => Ok(*value),
            Expression::String(text) => Ok(Value::String(text)),
            Expression::Variable(variable, _) => Ok(*self.variable(*variable, frame)),
            Expression::MissingGlobal(name) => Err(self.missing_global(name.as_bytes())),
            Expression::Varargs => Ok(frame.varargs.first().copied().unwrap_or_default()),
            Expression::Index(parts) => {
                let (table, key) = (self.evaluate(&parts[0], frame)?, self.evaluate(&parts[1], frame)?);
                self.get(table, key, Some(&parts[0]))
            }
            Expression::Call(_) => {
                let top = self.stack.len();
                self.push_every(expression, frame).map(|()| self.take_first(top))
            }
            Expression::Function(function) => self.close_over(function, frame),
            Expression::Table(items) => self.construct(items, frame),
            Expression::Parenthesized(inner) => self.evaluate(inner, frame),
            Expression::Unary(operator, operand) => match (operator, self.evaluate(operand, frame)?) {
                (Unary::Not, value) => Ok((!value.is_true()).into()),
                (Unary::Negate, value) => self.negate(value, operand),
                (Unary::Length, value) => self.length(value, operand),
            },
            Expression::Binary(operator, operands) => self.binary(*operator, operands, frame),
            Expression::Concat(parts) => {
                let top = self.stack.len();
                parts.iter().try_for_each(|part| self.push_first(part, frame))?;
                self.concat(top, parts)
            }
        }
    }

    #[inline]
    fn push_first(&mut self, expression: &'a Expression, frame: &Frame<'a>) -> Result {
        self.evaluate(expression, frame).map(|value| self.stack.push(value))
    }

    /// Pushes all of an expression's values.
    fn push_every(&mut self, expression: &'a Expression, frame: &Frame<'a>) -> Result {
        match expression {
            Expression::Call(call) => {
                let top = self.stack.len();
                let function = self.prepare_call(call, frame)?;
                self.call(function, top, false)
            }
            Expression::Varargs => {
                self.charge(1 + 2 * frame.varargs.len())?;
                self.stack.extend_from_slice(frame.varargs);
                Ok(())
            }
            single => self.push_first(single, frame),
        }
    }

    /// Pushes the values of a list, of which only the last may have several.
    pub(super) fn push_all(&mut self, list: &'a [Expression], frame: &Frame<'a>) -> Result {
        let Some((last, others)) = list.split_last() else { return Ok(()) };
        others.iter().try_for_each(|other| self.push_first(other, frame))?;
        self.push_every(last, frame)
    }

    #[inline(never)]
    fn construct(
        &mut self,
        items: &'a [(Option<Expression>, Expression)],
        frame: &Frame<'a>,
    ) -> Result<Value<'a>> {
        let (table, top) = (self.new_table()?, self.stack.len());
        for ((key, value), number) in items.iter().zip(1..) {
            match key {
                Some(key) => {
                    let (key, value) = (self.evaluate(key, frame)?, self.evaluate(value, frame)?);
                    self.raw_set(table, key, value)?;
                }
                None if number == items.len() => self.push_every(value, frame)?,
                None => self.push_first(value, frame)?,
            }
        }
        self.fill_list(table, top)
    }

    #[inline]
    fn binary(&mut self, operator: Binary, operands: &'a [Expression; 2], frame: &Frame<'a>) -> Result<Value<'a>> {
        let left = self.evaluate(&operands[0], frame)?;
        if matches!((operator, left.is_true()), (Binary::Or, true) | (Binary::And, false)) {
            return Ok(left);
        }
        let right = self.evaluate(&operands[1], frame)?;
        Ok(Value::Boolean(match operator {
            Binary::Or | Binary::And => return Ok(right),
            Binary::Arithmetic(operator) => return self.arithmetic(operator, left, right, operands),
            Binary::Equal => self.equals(left, right)?,
            Binary::NotEqual => !self.equals(left, right)?,
            Binary::Less => self.is_less(left, right, false)?,
            Binary::AtMost => self.is_less(left, right, true)?,
            Binary::Greater => self.is_less(right, left, false)?,
            Binary::AtLeast => self.is_less(right, left, true)?,
        }))
    }
}
