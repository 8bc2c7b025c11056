//! Parses expressions, by precedence climbing.

use super::{
    Result,
    lexer::Token,
    parser::Parser,
    tree::{Arithmetic, Binary, Call, Expression, Unary},
};
use crate::{library, value::Value};

const CONCAT_PRECEDENCE: u8 = 4;
const UNARY_PRECEDENCE: u8 = 7;

/// An operator and its precedence. `..` has no [`Binary`].
fn binary(token: &Token) -> Option<(Option<Binary>, u8)> {
    let Token::Symbol(symbol) = *token else { return None };
    let (operator, precedence) = match symbol {
        "or" => (Binary::Or, 1),
        "and" => (Binary::And, 2),
        "==" => (Binary::Equal, 3),
        "~=" => (Binary::NotEqual, 3),
        "<" => (Binary::Less, 3),
        "<=" => (Binary::AtMost, 3),
        ">" => (Binary::Greater, 3),
        ">=" => (Binary::AtLeast, 3),
        ".." => return Some((None, CONCAT_PRECEDENCE)),
        "+" => (Binary::Arithmetic(Arithmetic::Add), 5),
        "-" => (Binary::Arithmetic(Arithmetic::Subtract), 5),
        "*" => (Binary::Arithmetic(Arithmetic::Multiply), 6),
        "/" => (Binary::Arithmetic(Arithmetic::Divide), 6),
        "%" => (Binary::Arithmetic(Arithmetic::Modulo), 6),
        "^" => (Binary::Arithmetic(Arithmetic::Power), 8),
        _ => return None,
    };
    Some((Some(operator), precedence))
}

impl Parser<'_> {
    pub fn expression(&mut self) -> Result<Expression> {
        self.above(0)
    }

    pub fn expressions(&mut self) -> Result<Box<[Expression]>> {
        let mut all = vec![self.expression()?];
        while self.accept(",")? {
            all.push(self.expression()?);
        }
        Ok(all.into())
    }

    /// Parses a chain such as `a + b + c` or `a.b.c`. Each link pushes all before it one level down the
    /// tree, so the chain's own depth is measured apart from that of what came before.
    fn chain(&mut self, parse: impl FnOnce(&mut Self) -> Result<Expression>) -> Result<Expression> {
        let depth = self.depth;
        let before = std::mem::replace(&mut self.scope().deepest, depth);
        let expression = parse(self)?;
        self.reach(before).map(|()| expression)
    }

    fn add_link(&mut self) -> Result {
        let deepest = self.scope().deepest;
        self.reach(deepest + 1)
    }

    /// An expression whose operators all have a higher precedence than this.
    fn above(&mut self, floor: u8) -> Result<Expression> {
        self.depth += 1;
        self.reach(self.depth)?;
        let expression = self.chain(|parser| {
            let mut left = parser.operand()?;
            while let Some((operator, precedence)) = binary(&parser.token).filter(|it| it.1 > floor) {
                parser.add_link()?;
                left = match operator {
                    None => parser.concat(left)?,
                    Some(operator) => {
                        parser.advance()?;
                        // `^` alone binds more tightly than a sign, and it groups to the right.
                        let right = parser.above(precedence.min(UNARY_PRECEDENCE))?;
                        Expression::Binary(operator, Box::new([left, right]))
                    }
                };
            }
            Ok(left)
        });
        self.depth -= 1;
        expression
    }

    fn concat(&mut self, first: Expression) -> Result<Expression> {
        let mut parts = vec![first];
        while self.accept("..")? {
            parts.push(self.above(CONCAT_PRECEDENCE)?);
        }
        Ok(Expression::Concat(parts))
    }

    fn unary(&mut self, operator: Unary) -> Result<Expression> {
        self.advance()?;
        Ok(Expression::Unary(operator, Box::new(self.above(UNARY_PRECEDENCE)?)))
    }

    fn operand(&mut self) -> Result<Expression> {
        let (line, is_variadic) = (self.lexer.line, self.scope().is_variadic);
        let single = match &mut self.token {
            Token::Symbol("not") => return self.unary(Unary::Not),
            Token::Symbol("-") => return self.unary(Unary::Negate),
            Token::Symbol("#") => return self.unary(Unary::Length),
            Token::Symbol("{") => return self.table(),
            Token::Symbol("function") => {
                self.advance()?;
                return self.function(false, line).map(Expression::Function);
            }
            Token::Symbol("nil") => Expression::Constant(Value::Nil),
            Token::Symbol("true") => Expression::Constant(true.into()),
            Token::Symbol("false") => Expression::Constant(false.into()),
            Token::Symbol("...") if is_variadic => Expression::Varargs,
            Token::Symbol("...") => {
                return Err(self.lexer.error("cannot use '...' outside a vararg function"));
            }
            Token::Number(number) => Expression::Constant(Value::Number(*number)),
            Token::String(text) => Expression::String(std::mem::take(text).into()),
            _ => return self.suffixed(),
        };
        self.advance().map(|_| single)
    }

    fn primary(&mut self) -> Result<Expression> {
        let line = self.lexer.line;
        if self.accept("(")? {
            let inner = self.expression()?;
            self.close(")", "(", line)?;
            return Ok(Expression::Parenthesized(Box::new(inner)));
        }
        let Token::Name(name) = self.token else { return Err(self.lexer.error("unexpected symbol")) };
        self.advance()?;
        self.variable(name)
    }

    /// A name or a parenthesis, with any indexes and calls after it.
    pub fn suffixed(&mut self) -> Result<Expression> {
        self.chain(|parser| {
            let mut left = parser.primary()?;
            while matches!(parser.token, Token::Symbol("." | "[" | ":" | "(" | "{") | Token::String(_)) {
                parser.add_link()?;
                left = parser.suffix(left)?;
            }
            Ok(left)
        })
    }

    fn suffix(&mut self, left: Expression) -> Result<Expression> {
        if self.accept(".")? {
            return self.field(left);
        }
        if self.accept("[")? {
            let key = self.expression()?;
            return self.expect("]").map(|()| Expression::Index(Box::new([left, key])));
        }
        let method = if self.accept(":")? { Some(self.name()?.into()) } else { None };
        let line = self.lexer.line;
        let arguments = self.arguments(line)?;
        Ok(Expression::Call(Box::new(Call { callee: left, method, arguments, line })))
    }

    /// The field of `table` whose name comes next.
    pub fn field(&mut self, table: Expression) -> Result<Expression> {
        let name = self.name()?.as_bytes();
        if let Expression::Constant(Value::Table(id)) = table
            && let Some(value) = library::field(id, name)
        {
            return Ok(Expression::Constant(value));
        }
        Ok(Expression::Index(Box::new([table, Expression::String(name.into())])))
    }

    fn arguments(&mut self, line: u32) -> Result<Box<[Expression]>> {
        match self.token {
            Token::String(_) | Token::Symbol("{") => Ok([self.above(u8::MAX)?].into()),
            Token::Symbol("(") if line != self.last_line => {
                Err(self.lexer.error("ambiguous syntax (function call x new statement)"))
            }
            Token::Symbol("(") => {
                self.advance()?;
                let arguments = if self.is_at(")") { Box::default() } else { self.expressions()? };
                self.close(")", "(", line).map(|()| arguments)
            }
            _ => Err(self.lexer.error("function arguments expected")),
        }
    }

    fn table(&mut self) -> Result<Expression> {
        let (line, mut items) = (self.lexer.line, Vec::new());
        self.advance()?;
        while !self.is_at("}") {
            items.push((self.key()?, self.expression()?));
            if !self.accept(",")? && !self.accept(";")? {
                break;
            }
        }
        self.close("}", "{", line).map(|()| Expression::Table(items.into()))
    }

    /// The key of a constructor's next item, if it has one.
    fn key(&mut self) -> Result<Option<Expression>> {
        let key = match self.token {
            Token::Name(_) if self.lexer.clone().next_token()? == Token::Symbol("=") => {
                Expression::String(self.name()?.as_bytes().into())
            }
            Token::Symbol("[") => {
                self.advance()?;
                let key = self.expression()?;
                self.expect("]").map(|()| key)?
            }
            _ => return Ok(None),
        };
        self.expect("=").map(|()| Some(key))
    }
}
