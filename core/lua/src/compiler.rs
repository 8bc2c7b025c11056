//! Turning a script's source into bytecode, in bounded time and without overflowing a stack.
//!
//! Luau's compiler cannot be interrupted. So a source is weighed first, and a thread compiles only so
//! much in one turn.

use std::cell::Cell;

use memchr::memmem;
use mlua::chunk::Compiler;

use crate::{
    MAX_SOURCE_BYTES, assignments, blind_calls, error_text, library, shebang, tokens, varargs,
};

/// How the error for a script that does not compile begins.
pub const COMPILE_ERROR: &str = "ERR Error compiling script";
/// A function may capture 200 variables, which takes as much time and memory as so many bytes of source.
const WEIGHT_PER_FUNCTION: usize = 256;
/// A turn begins to compile no further script once it has compiled this weight, which takes about 40 ms.
const WEIGHT_PER_TURN: usize = 256 << 10;
/// The parser's recursion is limited, and fits in this. The tree that it makes may be a level deeper for
/// every two bytes of source, and the compiler recurses over that.
const PARSER_STACK_BYTES: usize = 1 << 20;
const STACK_PER_SOURCE_BYTE: usize = 1 << 10;

thread_local! {
    /// The weight that this turn may still compile. A thread that has no turns has no limit.
    static ALLOWANCE: Cell<usize> = const { Cell::new(usize::MAX) };
}

pub fn begin_turn() {
    ALLOWANCE.set(WEIGHT_PER_TURN);
}

/// Takes so much from the turn's allowance, unless that is spent.
pub fn admit(weight: usize) -> bool {
    ALLOWANCE.replace(ALLOWANCE.get().saturating_sub(weight)) > 0
}

/// What a source takes to compile and to keep, as so many bytes of ordinary source.
pub fn weight(source: &[u8]) -> usize {
    source.len() + WEIGHT_PER_FUNCTION * memmem::find_iter(source, b"function").count()
}

/// A source's code, unless it can be refused without being compiled.
pub fn screen(source: &[u8]) -> Result<&[u8], String> {
    if source.len() > MAX_SOURCE_BYTES {
        return Err(format!("ERR script too large: the limit is {} KiB", MAX_SOURCE_BYTES >> 10));
    }
    let code = shebang::strip(source)?;
    forbid_hazards(code).map(|()| code)
}

/// Whether a source is refused for something that Luau itself would accept.
pub fn has_hazard(source: &[u8]) -> bool {
    source.len() <= MAX_SOURCE_BYTES
        && shebang::strip(source).is_ok_and(|code| forbid_hazards(code).is_err())
}

fn forbid_hazards(code: &[u8]) -> Result<(), String> {
    // Luau would take it for the end of the script, and run the part before it.
    if let Some(at) = memchr::memchr(0, code) {
        return Err(refusal_at(code, at, "a script may not hold a zero byte; write \\000"));
    }
    let has_metatables = memmem::find(code, b"setmetatable").is_some();
    for (at, token) in tokens::tokenize(code).unwrap_or_default() {
        if let Some(reason) = ambiguity(token, has_metatables) {
            return Err(refusal_at(code, at, reason));
        }
    }
    // It would turn the optimiser on.
    if code.contains(&b'@')
        && memmem::find(code, b"native").is_some()
        && tokens::without_backticks(code).is_none_or(|tokens| tokens.contains(&&b"@"[..]))
    {
        return Err(refusal("1: a script may not use the attribute @native"));
    }
    Ok(())
}

/// Why a token is refused, if it means one thing to Luau and another to Redis.
fn ambiguity(token: &[u8], has_metatables: bool) -> Option<&'static str> {
    let text = match token {
        [b'"' | b'\'', text @ .., _] => text,
        word => word,
    };
    let mut bytes = text.iter();
    match token {
        _ if has_metatables && matches!(text, b"__len" | b"__iter") => {
            Some("a script may not use __len or __iter, which Redis ignores")
        }
        [b'0', b'x' | b'X', digits @ ..] => {
            let digits = digits.iter().skip_while(|&&it| it == b'0').filter(|&&it| it != b'_');
            (digits.count() > 16).then_some("a hexadecimal number may have only 64 bits")
        }
        [b'"' | b'\'', ..] => {
            std::iter::from_fn(|| bytes.find(|&&it| it == b'\\').and(bytes.next()))
                .any(|escaped| b"xzu".contains(escaped))
                .then_some(
                    "Redis has no escapes \\x, \\z or \\u; write bytes in decimal, as in \\255",
                )
        }
        _ => None,
    }
}

/// Compiles without optimising, which could take any time, and would call Luau's own library unpaid.
pub fn bytecode(code: &[u8]) -> mlua::Result<Vec<u8>> {
    let code = blind_calls::mark(code);
    let adapted = assignments::reverse(varargs::declare(code.clone()));
    let is_changed = adapted.len() > code.len();
    // A function may have no room for another local. Then `arg` is a missing global, as in version 1.
    translate(adapted).or_else(|error| if is_changed { translate(code) } else { Err(error) })
}

fn translate(mut code: Vec<u8>) -> mlua::Result<Vec<u8>> {
    // A comment such as `--!optimize 2` is an order to the compiler only before the first statement.
    if memmem::find(&code, b"--!").is_some() {
        code.splice(..0, *b"do end ");
    }
    let stack = PARSER_STACK_BYTES + STACK_PER_SOURCE_BYTE * code.len();
    stacker::maybe_grow(stack, stack, || Compiler::new().set_optimization_level(0).compile(code))
}

/// The reply for a script that Luau has refused.
pub fn fault(error: &mlua::Error) -> String {
    refusal(&error_text(library::message_of(error).as_bytes()))
}

fn refusal_at(code: &[u8], at: usize, reason: &str) -> String {
    refusal(&format!("{}: {reason}", 1 + memchr::memchr_iter(b'\n', &code[..at]).count()))
}

fn refusal(line_and_reason: &str) -> String {
    format!("{COMPILE_ERROR} (new function): user_script:{line_and_reason}")
}
