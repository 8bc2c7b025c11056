//! Source text to a [tree](tree).

mod expressions;
mod lexer;
mod parser;
pub mod tree;

pub use self::parser::parse;

/// The error says which line is at fault, and how.
type Result<T = ()> = std::result::Result<T, String>;
