//! Runs statements.

use smallvec::SmallVec;

use super::{Result, Vm, calls::Frame};
use crate::{
    syntax::tree::{Action, Expression, Statement, Variable},
    value::Value,
};

/// How a statement has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Next,
    Break,
    /// The results lie above the function's slots.
    Return,
    /// The arguments lie there, and then the function.
    TailCall,
}

impl Flow {
    /// How a loop ends, if its body has ended it.
    #[inline]
    fn out_of_loop(self) -> Option<Flow> {
        match self {
            Flow::Next => None,
            Flow::Break => Some(Flow::Next),
            returning => Some(returning),
        }
    }
}

impl<'a> Vm<'a> {
    pub(super) fn run_block(&mut self, block: &'a [Statement], frame: &Frame<'a>) -> Result<Flow> {
        self.charge(1)?;
        for statement in block {
            self.line = statement.line;
            self.charge(1)?;
            let flow = self.execute(&statement.action, frame)?;
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    #[inline]
    fn execute(&mut self, action: &'a Action, frame: &Frame<'a>) -> Result<Flow> {
        let top = self.stack.len();
        match action {
            Action::Local { first, count: 1, values } if let [value] = &**values => {
                self.stack[frame.base + first] = self.evaluate(value, frame)?;
            }
            Action::Local { first, count, values } => {
                self.push_all(values, frame)?;
                self.declare(frame.base + first, *count, top)?;
            }
            Action::LocalFunction { first, function } => {
                self.stack[frame.base + first] = Value::Nil;
                *self.variable(Variable::Local(*first), frame) = self.close_over(function, frame)?;
            }
            Action::Assign { targets, values } => match (&**targets, &**values) {
                ([Expression::Variable(target, _)], [value]) => {
                    *self.variable(*target, frame) = self.evaluate(value, frame)?;
                }
                _ => self.assign(targets, values, frame)?,
            },
            Action::Call(call) => {
                let function = self.prepare_call(call, frame)?;
                self.call(function, top, true)?;
                self.stack.truncate(top);
            }
            Action::Do(block) => return self.run_block(block, frame),
            Action::If { branches, otherwise } => {
                for (condition, block) in branches {
                    if self.evaluate(condition, frame)?.is_true() {
                        return self.run_block(block, frame);
                    }
                }
                return self.run_block(otherwise, frame);
            }
            Action::While { condition, body } => {
                while self.evaluate(condition, frame)?.is_true() {
                    if let Some(flow) = self.run_block(body, frame)?.out_of_loop() {
                        return Ok(flow);
                    }
                }
            }
            Action::Repeat { body, until } => loop {
                if let Some(flow) = self.run_block(body, frame)?.out_of_loop() {
                    return Ok(flow);
                }
                if self.evaluate(until, frame)?.is_true() {
                    break;
                }
            },
            Action::Count { first, range, body } => return self.count(*first, range, body, frame),
            Action::Iterate { first, count, values, body } => {
                return self.iterate(frame.base + first, *count, values, body, frame);
            }
            Action::Return(values) if let [Expression::Call(call)] = &**values => {
                let function = self.prepare_call(call, frame)?;
                self.stack.push(function);
                return Ok(Flow::TailCall);
            }
            Action::Return(values) => return self.push_all(values, frame).map(|()| Flow::Return),
            Action::Break => return Ok(Flow::Break),
        }
        Ok(Flow::Next)
    }

    /// Makes `count` new variables from slot `first` on, of the stack's values from `top` on.
    #[inline]
    fn declare(&mut self, first: usize, count: usize, top: usize) -> Result {
        for place in 0..count {
            self.stack[first + place] = self.stack.get(top + place).copied().unwrap_or_default();
        }
        self.stack.truncate(top);
        self.charge(count / 2)
    }

    /// All tables, keys and values are worked out before anything is assigned.
    #[inline(never)]
    fn assign(&mut self, targets: &'a [Expression], values: &'a [Expression], frame: &Frame<'a>) -> Result {
        self.charge(targets.len())?;
        let mut places: SmallVec<[_; 2]> = SmallVec::new();
        for target in targets {
            if let Expression::Index(parts) = target {
                places.push((self.evaluate(&parts[0], frame)?, self.evaluate(&parts[1], frame)?));
            }
        }
        let top = self.stack.len();
        self.push_all(values, frame)?;
        self.stack.resize(top + targets.len(), Value::Nil);
        for target in targets.iter().rev() {
            let value = self.stack.pop().expect("each target has a value");
            match target {
                Expression::Variable(variable, _) => *self.variable(*variable, frame) = value,
                Expression::Index(parts) => {
                    let (table, key) = places.pop().expect("each index has a place");
                    self.set(table, key, value, Some(&parts[0]))?;
                }
                _ => return Err(self.read_only()),
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn count(
        &mut self,
        slot: usize,
        range: &'a [Expression; 3],
        body: &'a [Statement],
        frame: &Frame<'a>,
    ) -> Result<Flow> {
        let mut numbers = [0.0; 3];
        for (place, name) in ["initial value", "limit", "step"].into_iter().enumerate() {
            let value = self.evaluate(&range[place], frame)?;
            let number = self.number_of(value)?;
            numbers[place] = number.ok_or_else(|| self.error(format!("'for' {name} must be a number")))?;
        }
        let [mut at, limit, step] = numbers;
        while if step > 0.0 { at <= limit } else { limit <= at } {
            self.stack[frame.base + slot] = Value::Number(at);
            if let Some(flow) = self.run_block(body, frame)?.out_of_loop() {
                return Ok(flow);
            }
            at += step;
        }
        Ok(Flow::Next)
    }

    #[inline(never)]
    fn iterate(
        &mut self,
        first: usize,
        count: usize,
        values: &'a [Expression],
        body: &'a [Statement],
        frame: &Frame<'a>,
    ) -> Result<Flow> {
        let (top, line) = (self.stack.len(), self.line);
        self.push_all(values, frame)?;
        let [function, state, mut control] =
            [0, 1, 2].map(|place| self.stack.get(top + place).copied().unwrap_or_default());
        self.stack.truncate(top);
        loop {
            self.line = line;
            self.stack.extend([state, control]);
            self.call(function, top, false)?;
            self.declare(first, count, top)?;
            control = self.stack[first];
            if control.is_nil() {
                return Ok(Flow::Next);
            }
            if let Some(flow) = self.run_block(body, frame)?.out_of_loop() {
                return Ok(flow);
            }
        }
    }
}
