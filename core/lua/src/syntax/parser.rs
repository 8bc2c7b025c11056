//! Parses functions and statements by recursive descent, and resolves names as it goes.

use super::{
    Result,
    lexer::{Lexer, Token},
    tree::{Action, Block, Expression, Function, Statement, Variable},
};
use crate::{library, value::Value};

/// As in Lua 5.1.
const MAX_DEPTH: usize = 200;
const MAX_LOCALS: usize = 200;
const MAX_UPVALUES: usize = 60;

pub fn parse(source: &[u8]) -> Result<Function> {
    let mut lexer = Lexer::new(source);
    let token = lexer.next_token()?;
    let (scopes, names) = Default::default();
    let mut parser = Parser { lexer, token, last_line: 1, scopes, names, depth: 0 };
    parser.scopes.push(Scope { is_variadic: true, ..Scope::default() });
    let body = parser.block()?;
    if parser.token != Token::End {
        return Err(parser.lexer.error("'<eof>' expected"));
    }
    Ok(parser.close_function(0, body))
}

pub(super) struct Parser<'s> {
    pub lexer: Lexer<'s>,
    pub token: Token<'s>,
    /// The line on which the token before that one ended.
    pub last_line: u32,
    /// The functions that are open, outermost first.
    scopes: Vec<Scope<'s>>,
    /// For each name, its variables that are in scope, as the level of a function and a slot.
    names: tallyport_model::HashMap<&'s str, Vec<(usize, usize)>>,
    /// How deep in the tree the next node lies.
    pub depth: usize,
}

/// A function that is being parsed.
#[derive(Default)]
pub(super) struct Scope<'s> {
    /// The names of the slots that are in use.
    locals: Vec<&'s str>,
    slots: usize,
    captures: Vec<Variable>,
    pub is_variadic: bool,
    loops: usize,
    /// The depth of its deepest node.
    pub deepest: usize,
}

impl<'s> Parser<'s> {
    pub fn scope(&mut self) -> &mut Scope<'s> {
        self.scopes.last_mut().expect("a function is open")
    }

    pub fn advance(&mut self) -> Result<Token<'s>> {
        self.last_line = self.lexer.line;
        Ok(std::mem::replace(&mut self.token, self.lexer.next_token()?))
    }

    #[inline]
    pub fn is_at(&self, symbol: &str) -> bool {
        matches!(self.token, Token::Symbol(found) if found == symbol)
    }

    #[inline]
    pub fn accept(&mut self, symbol: &str) -> Result<bool> {
        if self.is_at(symbol) { self.advance().map(|_| true) } else { Ok(false) }
    }

    pub fn expect(&mut self, symbol: &str) -> Result {
        self.close(symbol, "", self.lexer.line)
    }

    /// Expects the symbol that closes what `opener` began on this line.
    pub fn close(&mut self, symbol: &str, opener: &str, line: u32) -> Result {
        if self.accept(symbol)? {
            return Ok(());
        }
        Err(self.lexer.error(&match line == self.lexer.line {
            true => format!("'{symbol}' expected"),
            false => format!("'{symbol}' expected (to close '{opener}' at line {line})"),
        }))
    }

    pub fn name(&mut self) -> Result<&'s str> {
        let Token::Name(name) = self.token else { return Err(self.lexer.error("'<name>' expected")) };
        self.advance()?;
        Ok(name)
    }

    /// Notes that the tree has a node at this depth.
    pub fn reach(&mut self, depth: usize) -> Result {
        self.scope().deepest = self.scope().deepest.max(depth);
        if depth > MAX_DEPTH {
            return Err(self.lexer.error("chunk has too many syntax levels"));
        }
        Ok(())
    }

    /// Returns the slot of the first.
    fn declare(&mut self, names: &[&'s str]) -> Result<usize> {
        let (level, first) = (self.scopes.len() - 1, self.scope().locals.len());
        if first + names.len() > MAX_LOCALS {
            return Err(self.lexer.error("function has more than 200 local variables"));
        }
        for (name, slot) in names.iter().zip(first..) {
            self.names.entry(name).or_default().push((level, slot));
        }
        let scope = self.scope();
        scope.locals.extend(names);
        scope.slots = scope.slots.max(scope.locals.len());
        Ok(first)
    }

    /// Ends the scope of the variables from this slot on.
    fn forget_from(&mut self, first: usize) {
        for name in self.scope().locals.split_off(first) {
            self.names.entry(name).or_default().pop();
        }
    }

    pub fn variable(&mut self, name: &str) -> Result<Expression> {
        let Some(&(level, slot)) = self.names.get(name).and_then(|found| found.last()) else {
            return Ok(match library::find(library::GLOBALS, name.as_bytes()) {
                Value::Nil => Expression::MissingGlobal(name.into()),
                value => Expression::Constant(value),
            });
        };
        let mut variable = Variable::Local(slot);
        for Scope { captures, .. } in &mut self.scopes[level + 1..] {
            let place = captures.iter().position(|&it| it == variable).unwrap_or(captures.len());
            if place == MAX_UPVALUES {
                return Err(self.lexer.error("function has more than 60 upvalues"));
            }
            captures.extend((place == captures.len()).then_some(variable));
            variable = Variable::Upvalue(place);
        }
        Ok(Expression::Variable(variable, name.into()))
    }

    /// A function from its parameters on.
    pub fn function(&mut self, is_method: bool, line: u32) -> Result<Box<Function>> {
        self.scopes.push(Scope::default());
        let mut parameters = Vec::from_iter(is_method.then_some("self"));
        self.expect("(")?;
        let mut has_more = !self.is_at(")");
        while has_more {
            if self.accept("...")? {
                self.scope().is_variadic = true;
                break;
            }
            parameters.push(self.name()?);
            has_more = self.accept(",")?;
        }
        self.expect(")")?;
        self.declare(&parameters)?;
        let body = self.block()?;
        self.close("end", "function", line)?;
        let function = self.close_function(parameters.len(), body);
        self.reach(self.depth + function.depth)?;
        Ok(Box::new(function))
    }

    fn close_function(&mut self, parameters: usize, body: Block) -> Function {
        self.forget_from(0);
        let Scope { slots, captures, is_variadic, deepest, .. } = self.scopes.pop().expect("it is open");
        Function { parameters, is_variadic, slots, depth: deepest - self.depth, captures, body }
    }

    fn block(&mut self) -> Result<Block> {
        let first = self.scope().locals.len();
        let block = self.statements()?;
        self.forget_from(first);
        Ok(block)
    }

    fn is_at_end_of_block(&self) -> bool {
        matches!(self.token, Token::End | Token::Symbol("end" | "else" | "elseif" | "until"))
    }

    fn statements(&mut self) -> Result<Block> {
        self.depth += 1;
        self.reach(self.depth)?;
        let (mut statements, mut is_last) = (Vec::new(), false);
        while !is_last && !self.is_at_end_of_block() {
            let line = self.lexer.line;
            let action = self.action(line)?;
            is_last = matches!(action, Action::Return(_) | Action::Break);
            statements.push(Statement { line, action });
            self.accept(";")?;
        }
        self.depth -= 1;
        Ok(statements.into())
    }

    fn action(&mut self, line: u32) -> Result<Action> {
        let rest: fn(&mut Self, u32) -> Result<Action> = match self.token {
            Token::Symbol("local") => Self::local,
            Token::Symbol("if") => Self::conditional,
            Token::Symbol("for") => Self::for_loop,
            Token::Symbol("repeat") => Self::repeat_loop,
            Token::Symbol("function") => Self::named_function,
            Token::Symbol("while") => |parser, line| {
                let condition = parser.expression()?;
                Ok(Action::While { condition, body: parser.loop_body(&[], "while", line)?.1 })
            },
            Token::Symbol("do") => |parser, line| {
                let block = parser.block()?;
                parser.close("end", "do", line).map(|()| Action::Do(block))
            },
            Token::Symbol("return") => |parser, _| match parser.is_at_end_of_block() || parser.is_at(";") {
                true => Ok(Action::Return(Box::default())),
                false => parser.expressions().map(Action::Return),
            },
            Token::Symbol("break") => |parser, _| match parser.scope().loops {
                0 => Err(parser.lexer.error("no loop to break")),
                _ => Ok(Action::Break),
            },
            _ => return self.call_or_assignment(),
        };
        self.advance()?;
        rest(self, line)
    }

    fn names(&mut self) -> Result<Vec<&'s str>> {
        let mut names = vec![self.name()?];
        while self.accept(",")? {
            names.push(self.name()?);
        }
        Ok(names)
    }

    fn local(&mut self, line: u32) -> Result<Action> {
        if self.accept("function")? {
            let name = self.name()?;
            let first = self.declare(&[name])?;
            return Ok(Action::LocalFunction { first, function: self.function(false, line)? });
        }
        let names = self.names()?;
        let values = if self.accept("=")? { self.expressions()? } else { Box::default() };
        Ok(Action::Local { first: self.declare(&names)?, count: names.len(), values })
    }

    fn conditional(&mut self, line: u32) -> Result<Action> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.accept("elseif")? {
            let condition = self.expression()?;
            self.expect("then")?;
            branches.push((condition, self.block()?));
        }
        let otherwise = if self.accept("else")? { self.block()? } else { Block::default() };
        self.close("end", "if", line)?;
        Ok(Action::If { branches: branches.into(), otherwise })
    }

    /// From `do` to `end`, with these variables. Returns the slot of the first too.
    fn loop_body(&mut self, names: &[&'s str], opener: &str, line: u32) -> Result<(usize, Block)> {
        self.expect("do")?;
        let first = self.declare(names)?;
        let body = self.looped_statements()?;
        self.forget_from(first);
        self.close("end", opener, line)?;
        Ok((first, body))
    }

    fn looped_statements(&mut self) -> Result<Block> {
        self.scope().loops += 1;
        let body = self.statements()?;
        self.scope().loops -= 1;
        Ok(body)
    }

    fn for_loop(&mut self, line: u32) -> Result<Action> {
        let names = self.names()?;
        if names.len() == 1 && self.accept("=")? {
            let start = self.expression()?;
            self.expect(",")?;
            let limit = self.expression()?;
            let one = Expression::Constant(Value::Number(1.0));
            let step = if self.accept(",")? { self.expression()? } else { one };
            let (first, body) = self.loop_body(&names, "for", line)?;
            return Ok(Action::Count { first, range: Box::new([start, limit, step]), body });
        }
        self.expect("in")?;
        let values = self.expressions()?;
        let (first, body) = self.loop_body(&names, "for", line)?;
        Ok(Action::Iterate { first, count: names.len(), values, body })
    }

    fn repeat_loop(&mut self, line: u32) -> Result<Action> {
        let first = self.scope().locals.len();
        let body = self.looped_statements()?;
        self.close("until", "repeat", line)?;
        let until = self.expression()?;
        self.forget_from(first);
        Ok(Action::Repeat { body, until })
    }

    fn named_function(&mut self, line: u32) -> Result<Action> {
        let name = self.name()?;
        let (mut target, mut is_method, mut depth) = (self.variable(name)?, false, self.depth);
        while !is_method && (self.is_at(".") || self.is_at(":")) {
            is_method = self.advance()? == Token::Symbol(":");
            depth += 1;
            self.reach(depth)?;
            target = self.field(target)?;
        }
        let function = Expression::Function(self.function(is_method, line)?);
        Ok(Action::Assign { targets: [target].into(), values: [function].into() })
    }

    fn call_or_assignment(&mut self) -> Result<Action> {
        let mut targets = Vec::new();
        while targets.is_empty() || self.accept(",")? {
            match self.suffixed()? {
                Expression::Call(call) if targets.is_empty() => return Ok(Action::Call(call)),
                Expression::Call(_) | Expression::Parenthesized(_) => {
                    return Err(self.lexer.error("syntax error"));
                }
                target => targets.push(target),
            }
        }
        self.expect("=")?;
        Ok(Action::Assign { targets: targets.into(), values: self.expressions()? })
    }
}
