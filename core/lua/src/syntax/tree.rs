//! A compiled script. A local variable is a slot of its function's frame.

use crate::value::Value;

pub type Block = Box<[Statement]>;
pub type Name = Box<str>;

pub struct Function {
    pub parameters: usize,
    pub is_variadic: bool,
    pub slots: usize,
    /// How deep its tree is, which bounds the native stack that running it takes.
    pub depth: usize,
    /// Where each of its upvalues is, in the function around it.
    pub captures: Vec<Variable>,
    pub body: Block,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Variable {
    Local(usize),
    Upvalue(usize),
}

pub struct Statement {
    pub line: u32,
    pub action: Action,
}

/// New variables take the slots from `first` on.
pub enum Action {
    Local { first: usize, count: usize, values: Box<[Expression]> },
    LocalFunction { first: usize, function: Box<Function> },
    Assign { targets: Box<[Expression]>, values: Box<[Expression]> },
    Call(Box<Call>),
    Do(Block),
    If { branches: Box<[(Expression, Block)]>, otherwise: Block },
    While { condition: Expression, body: Block },
    Repeat { body: Block, until: Expression },
    Count { first: usize, range: Box<[Expression; 3]>, body: Block },
    Iterate { first: usize, count: usize, values: Box<[Expression]>, body: Block },
    Return(Box<[Expression]>),
    Break,
}

pub enum Expression {
    /// A literal, or a global or a library's field, since those never change.
    Constant(Value<'static>),
    String(Box<[u8]>),
    Variable(Variable, Name),
    MissingGlobal(Name),
    Varargs,
    /// A table and a key.
    Index(Box<[Expression; 2]>),
    Call(Box<Call>),
    Function(Box<Function>),
    /// Each value, after its key if it has one.
    Table(Box<[(Option<Expression>, Expression)]>),
    Parenthesized(Box<Expression>),
    Unary(Unary, Box<Expression>),
    Binary(Binary, Box<[Expression; 2]>),
    /// A whole chain of `..`, so that its bytes are copied once.
    Concat(Vec<Expression>),
}

pub struct Call {
    /// The function, or the object if there is a method.
    pub callee: Expression,
    pub method: Option<Name>,
    pub arguments: Box<[Expression]>,
    pub line: u32,
}

#[derive(Clone, Copy)]
pub enum Unary {
    Not,
    Negate,
    Length,
}

#[derive(Clone, Copy)]
pub enum Binary {
    Or,
    And,
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
    Arithmetic(Arithmetic),
}

#[derive(Clone, Copy)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Power,
}

impl Expression {
    /// How an error names it, such as `local 'price'`.
    pub fn describe(&self) -> Option<String> {
        match self {
            Expression::Variable(Variable::Local(_), name) => Some(format!("local '{name}'")),
            Expression::Variable(Variable::Upvalue(_), name) => Some(format!("upvalue '{name}'")),
            Expression::Index(parts) => Some(match &parts[1] {
                Expression::String(name) => format!("field '{}'", String::from_utf8_lossy(name)),
                _ => "field '?'".into(),
            }),
            Expression::Parenthesized(inner) => inner.describe(),
            _ => None,
        }
    }
}
