//! The wire format: RESP and inline commands in, RESP2 or RESP3 out.

mod arguments;
mod inline;
mod parser;
mod replies;
mod short_strings;
mod transcribe;

pub use arguments::{Arguments, KeptArguments, Size, integer, is, natural};
pub use parser::{Frame, Parser};
pub use replies::{Protocol, Replies, Source};
