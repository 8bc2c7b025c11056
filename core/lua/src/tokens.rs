//! Splitting a source as Luau does, as far as strings and comments go.

/// The tokens of a source that has no backticks, whose strings may hold code.
pub fn without_backticks(source: &[u8]) -> Option<Vec<&[u8]>> {
    tokenize(source)?.into_iter().map(|(_, token)| (token != b"`").then_some(token)).collect()
}

pub fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// Words, strings and single signs, each with its offset.
pub fn tokenize(source: &[u8]) -> Option<Vec<(usize, &[u8])>> {
    let (mut tokens, mut at) = (Vec::new(), 0);
    while let rest @ [first, ..] = &source[at..] {
        let run = |test: fn(u8) -> bool| rest.iter().take_while(|&&byte| test(byte)).count();
        let length = match rest {
            [b'-', b'-', comment @ ..] if let Some(level) = long_bracket(comment) => {
                2 + long_length(comment, level)?
            }
            [b'-', b'-', ..] => run(|byte| !matches!(byte, b'\n' | b'\r')),
            _ if let Some(level) = long_bracket(rest) => long_length(rest, level)?,
            [b'"' | b'\'', ..] => quoted_length(rest)?,
            _ => run(is_in_word).max(1),
        };
        if !first.is_ascii_whitespace() && !rest.starts_with(b"--") {
            tokens.push((at, &rest[..length]));
        }
        at += length;
    }
    Some(tokens)
}

/// How many `=` the long bracket that begins the text has, if one does.
fn long_bracket(text: &[u8]) -> Option<usize> {
    let level = text.strip_prefix(b"[")?.iter().take_while(|&&byte| byte == b'=').count();
    (text.get(1 + level) == Some(&b'[')).then_some(level)
}

fn long_length(text: &[u8], level: usize) -> Option<usize> {
    let end = [&b"]"[..], &b"=".repeat(level), b"]"].concat();
    Some(memchr::memmem::find(text, &end)? + end.len())
}

fn quoted_length(text: &[u8]) -> Option<usize> {
    let mut at = 1;
    while *text.get(at)? != text[0] {
        at += 1 + usize::from(text[at] == b'\\');
    }
    Some(at + 1)
}

/// Whether a name after this token must begin a statement.
pub fn may_end_statement(token: &[u8]) -> bool {
    match token {
        b"and" | b"or" | b"not" | b"if" | b"elseif" | b"while" | b"until" | b"in" | b"return" => {
            false
        }
        b"function" | b"local" | b"for" => false,
        [b')' | b']' | b'}' | b';' | b'"' | b'\'', ..] | [b'[', _, ..] => true,
        _ => is_in_word(token[0]),
    }
}
