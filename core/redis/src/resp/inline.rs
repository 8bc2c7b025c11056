//! Inline commands: one line of words, quoted as in `redis-cli`.

use std::ops::Range;

/// Appends the line's words to `words`, and where each lies to `spans`. Fails on a quote that is
/// not closed, or is closed in the middle of a word.
pub fn split(mut line: &[u8], words: &mut Vec<u8>, spans: &mut Vec<Range<usize>>) -> Option<()> {
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(());
        }
        let start = words.len();
        line = word(line, words)?;
        spans.push(start..words.len());
    }
}

/// Copies one word, and returns what follows it.
fn word<'a>(mut line: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    let ends_word = |rest: &[u8]| rest.first().is_none_or(u8::is_ascii_whitespace);
    while !ends_word(line) {
        let byte = *line.split_off_first()?;
        if matches!(byte, b'"' | b'\'') {
            return quoted(line, byte, word).filter(|rest| ends_word(rest));
        }
        word.push(byte);
    }
    Some(line)
}

/// Copies up to the closing `quote`, and returns what follows it.
fn quoted<'a>(mut line: &'a [u8], quote: u8, word: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, width) = match (quote, line) {
            (b'"', [b'\\', escape @ ..]) => unescape(escape)?,
            (b'\'', [b'\\', b'\'', ..]) => (b'\'', 2),
            (_, [byte, rest @ ..]) if *byte == quote => return Some(rest),
            (_, [byte, ..]) => (*byte, 1),
            (_, []) => return None,
        };
        word.push(byte);
        line = &line[width..];
    }
}

/// The byte that the text after a backslash stands for, and the width of the whole escape.
fn unescape(escape: &[u8]) -> Option<(u8, usize)> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    if let [b'x', high, low, ..] = escape
        && let (Some(high), Some(low)) = (digit(high), digit(low))
    {
        return Some(((high * 16 + low) as u8, 4));
    }
    let byte = match *escape.first()? {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    };
    Some((byte, 2))
}
