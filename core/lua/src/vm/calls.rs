//! Making and calling functions. Arguments lie at the top of the stack, and results take their place.

use super::{Result, Vm, execute::Flow};
use crate::{
    library::{Arguments, Native},
    syntax::tree::{Call, Function, Variable},
    value::Value,
};

/// The functions that are running may have trees so deep between them. A level takes a few hundred
/// bytes of the thread's stack, and a call counts as several.
const MAX_DEPTH: usize = 2000;
const DEPTH_OF_CALL: usize = 4;

#[derive(Clone, Copy)]
pub enum Closure<'a> {
    /// A function, with the cells of its upvalues.
    Lua(&'a Function, &'a [usize]),
    /// A native function, whose only argument is this table of its state.
    Native(&'static Native, Value<'a>),
}

/// A running function.
pub struct Frame<'a> {
    /// Where its slots begin in the stack.
    pub base: usize,
    pub upvalues: &'a [usize],
    pub varargs: &'a [Value<'a>],
}

impl<'a> Vm<'a> {
    pub fn run_main(&mut self, main: &'a Function) -> Result<Value<'a>> {
        let main = self.add_closure(Closure::Lua(main, &[]))?;
        self.call_with(main, &[])
    }

    pub fn add_closure(&mut self, closure: Closure<'a>) -> Result<Value<'a>> {
        self.allocate(2 * size_of::<Closure>())?;
        self.closures.push(closure);
        Ok(Value::Closure(self.closures.len() - 1))
    }

    /// A variable moves to a cell when it is first captured. Declaring it again, as a loop does, gives
    /// its slot a new variable.
    pub(super) fn close_over(&mut self, function: &'a Function, frame: &Frame<'a>) -> Result<Value<'a>> {
        self.allocate(function.captures.len() * 2 * size_of::<Value>())?;
        let cells = function.captures.iter().map(|capture| match *capture {
            Variable::Upvalue(place) => frame.upvalues[place],
            Variable::Local(slot) => match &mut self.stack[frame.base + slot] {
                Value::Cell(cell) => *cell,
                value => {
                    let cell = self.cells.len();
                    self.cells.push(std::mem::replace(value, Value::Cell(cell)));
                    cell
                }
            },
        });
        let cells = self.arena.alloc_slice_fill_iter(cells);
        self.add_closure(Closure::Lua(function, cells))
    }

    /// Runs `work` so many levels deeper in the thread's stack, if there is room.
    #[inline]
    pub fn nested<T>(&mut self, levels: usize, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth + levels > MAX_DEPTH {
            return Err(self.error("stack overflow"));
        }
        self.depth += levels;
        let result = work(self);
        self.depth -= levels;
        result
    }

    /// Calls a function for its first result.
    pub fn call_with(&mut self, function: Value<'a>, arguments: &[Value<'a>]) -> Result<Value<'a>> {
        let base = self.stack.len();
        self.stack.extend_from_slice(arguments);
        self.call(function, base, false)?;
        Ok(self.take_first(base))
    }

    /// Drops the stack's values from `base` on, and returns the first of them.
    #[inline]
    pub fn take_first(&mut self, base: usize) -> Value<'a> {
        let first = self.stack.get(base).copied().unwrap_or_default();
        self.stack.truncate(base);
        first
    }

    /// Pushes a call's arguments, and returns its function.
    pub(super) fn prepare_call(&mut self, call: &'a Call, frame: &Frame<'a>) -> Result<Value<'a>> {
        let mut function = self.evaluate(&call.callee, frame)?;
        if let Some(method) = &call.method {
            self.stack.push(function);
            function = self.get(function, (**method).into(), Some(&call.callee))?;
        }
        self.push_all(&call.arguments, frame)?;
        self.line = call.line;
        if !function.is_function() && !self.metamethod(function, "__call")?.is_function() {
            let method = call.method.as_ref().map(|name| format!("method '{name}'"));
            return Err(self.type_error("call", function, method.or_else(|| call.callee.describe())));
        }
        Ok(function)
    }

    /// Calls a function with the stack's values from `base` on.
    pub fn call(&mut self, mut function: Value<'a>, base: usize, is_discarded: bool) -> Result {
        loop {
            self.charge(3)?;
            let (code, upvalues) = match function {
                Value::Native(native) => return self.call_native(native, base, is_discarded),
                Value::Closure(place) => match self.closures[place] {
                    Closure::Lua(code, upvalues) => (code, upvalues),
                    Closure::Native(native, state) => {
                        self.stack.splice(base.., [state]);
                        return self.call_native(native, base, is_discarded);
                    }
                },
                object => {
                    function = self.metamethod(object, "__call")?;
                    if !function.is_function() {
                        return Err(self.type_error("call", object, None));
                    }
                    self.stack.insert(base, object);
                    continue;
                }
            };
            match self.nested(code.depth + DEPTH_OF_CALL, |vm| vm.enter(code, upvalues, base))? {
                Some(next) => function = next,
                None => return Ok(()),
            }
        }
    }

    #[inline(never)]
    fn call_native(&mut self, native: &'static Native, base: usize, is_discarded: bool) -> Result {
        self.charge((self.stack.len() - base) / 2)?;
        let arguments = Arguments::new(native.name, &self.stack[base..], is_discarded);
        self.stack.truncate(base);
        self.nested(2 * DEPTH_OF_CALL, |vm| (native.run)(vm, &arguments))
    }

    /// Runs a function's body. If that ends with a tail call, returns the function to call in its place.
    fn enter(&mut self, code: &'a Function, upvalues: &'a [usize], base: usize) -> Result<Option<Value<'a>>> {
        let mut frame = Frame { base, upvalues, varargs: &[] };
        let named = base + code.parameters;
        if code.is_variadic && self.stack.len() > named {
            self.allocate(size_of_val(&self.stack[named..]))?;
            frame.varargs = self.arena.alloc_slice_copy(&self.stack[named..]);
        }
        self.charge(1 + code.slots / 4)?;
        self.stack.truncate(named);
        self.stack.resize(base + code.slots, Value::Nil);
        let (line, calling_line) = (self.line, self.calling_line.replace(self.line));
        let flow = self.run_block(&code.body, &frame)?;
        self.stack.drain(base..base + code.slots);
        self.calling_line = calling_line;
        if let Flow::TailCall = flow {
            return Ok(self.stack.pop());
        }
        self.line = line;
        Ok(None)
    }
}
