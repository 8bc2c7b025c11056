//! Source text to tokens.

use super::Result;
use crate::number;

#[derive(Debug, Clone, PartialEq)]
pub enum Token<'s> {
    Name(&'s str),
    /// A keyword or a sign.
    Symbol(&'s str),
    Number(f64),
    String(Vec<u8>),
    End,
}

#[derive(Clone)]
pub struct Lexer<'s> {
    source: &'s [u8],
    /// Where the last token began, and where it ended.
    start: usize,
    at: usize,
    pub line: u32,
}

#[rustfmt::skip]
fn is_keyword(word: &str) -> bool {
    matches!(
        word,
        "and" | "break" | "do" | "else" | "elseif" | "end" | "false" | "for" | "function" | "if" | "in"
            | "local" | "nil" | "not" | "or" | "repeat" | "return" | "then" | "true" | "until" | "while"
    )
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

impl<'s> Lexer<'s> {
    pub fn new(source: &'s [u8]) -> Lexer<'s> {
        Lexer { source, start: 0, at: 0, line: 1 }
    }

    /// An error at the last token.
    pub fn error(&self, what: &str) -> String {
        let near = match &self.source[self.start..self.at.min(self.start + 80)] {
            [] => "<eof>".into(),
            text => String::from_utf8_lossy(text),
        };
        format!("user_script:{}: {what} near '{near}'", self.line)
    }

    pub fn next_token(&mut self) -> Result<Token<'s>> {
        self.skip_blanks()?;
        self.start = self.at;
        let length = match self.rest() {
            [] => return Ok(Token::End),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => return self.number(),
            &[first, ..] if is_in_name(first) => {
                self.skip_while(is_in_name);
                let word = self.text();
                return Ok(if is_keyword(word) { Token::Symbol(word) } else { Token::Name(word) });
            }
            &[quote @ (b'"' | b'\''), ..] => return self.quoted(quote).map(Token::String),
            _ if let Some(level) = self.bracket(b'[') => {
                return self.long_text(level, "string").map(Token::String);
            }
            [b'.', b'.', b'.', ..] => 3,
            [b'.', b'.', ..] | [b'=' | b'~' | b'<' | b'>', b'=', ..] => 2,
            _ => 1,
        };
        self.at += length;
        Ok(Token::Symbol(self.text()))
    }

    fn rest(&self) -> &'s [u8] {
        &self.source[self.at..]
    }

    /// A byte that is not ASCII becomes a sign that nothing expects.
    fn text(&self) -> &'s str {
        str::from_utf8(&self.source[self.start..self.at]).unwrap_or("?")
    }

    fn skip_while(&mut self, test: impl Fn(u8) -> bool) {
        self.at += self.rest().iter().take_while(|&&byte| test(byte)).count();
    }

    /// Passes the end of a line, of any system's kind, if one comes next.
    fn skip_newline(&mut self) -> bool {
        self.at += match self.rest() {
            [b'\r', b'\n', ..] | [b'\n', b'\r', ..] => 2,
            [b'\r' | b'\n', ..] => 1,
            _ => return false,
        };
        self.line += 1;
        true
    }

    fn skip_blanks(&mut self) -> Result {
        loop {
            self.skip_while(|byte| matches!(byte, b' ' | b'\t' | 0x0b | 0x0c));
            if self.rest().starts_with(b"--") {
                self.at += 2;
                match self.bracket(b'[') {
                    Some(level) => drop(self.long_text(level, "comment")?),
                    None => self.skip_while(|byte| !matches!(byte, b'\r' | b'\n')),
                }
            } else if !self.skip_newline() {
                return Ok(());
            }
        }
    }

    fn number(&mut self) -> Result<Token<'s>> {
        self.skip_while(|byte| byte.is_ascii_digit() || byte == b'.');
        if let [b'e' | b'E', b'+' | b'-', ..] = self.rest() {
            self.at += 2;
        }
        self.skip_while(is_in_name);
        let number = number::parse(self.text().as_bytes());
        number.map(Token::Number).ok_or_else(|| self.error("malformed number"))
    }

    /// How many `=` the long bracket that comes next has, if one does.
    fn bracket(&self, side: u8) -> Option<usize> {
        let inside = self.rest().strip_prefix(&[side])?;
        let level = inside.iter().take_while(|&&byte| byte == b'=').count();
        (inside.get(level) == Some(&side)).then_some(level)
    }

    fn unfinished(&mut self, what: &str) -> String {
        self.start = if self.rest().is_empty() { self.at } else { self.start };
        self.error(&format!("unfinished {what}"))
    }

    fn long_text(&mut self, level: usize, what: &str) -> Result<Vec<u8>> {
        self.at += level + 2;
        self.skip_newline();
        let mut text = Vec::new();
        while self.bracket(b']') != Some(level) {
            match self.rest().first() {
                None => return Err(self.unfinished(&format!("long {what}"))),
                Some(_) if self.skip_newline() => text.push(b'\n'),
                Some(&byte) => {
                    text.push(byte);
                    self.at += 1;
                }
            }
        }
        self.at += level + 2;
        Ok(text)
    }

    fn quoted(&mut self, quote: u8) -> Result<Vec<u8>> {
        self.at += 1;
        let mut text = Vec::new();
        loop {
            let Some(&byte) = self.rest().first().filter(|byte| !matches!(byte, b'\r' | b'\n')) else {
                return Err(self.unfinished("string"));
            };
            self.at += 1;
            match byte {
                b'\\' => text.push(self.escape()?),
                _ if byte == quote => return Ok(text),
                _ => text.push(byte),
            }
        }
    }

    fn escape(&mut self) -> Result<u8> {
        if self.skip_newline() {
            return Ok(b'\n');
        }
        let digits = self.rest().iter().take(3).take_while(|byte| byte.is_ascii_digit()).count();
        if let Some(code) = number::parse_digits(&self.rest()[..digits], 10) {
            self.at += digits;
            return u8::try_from(code as u32).map_err(|_| self.error("escape sequence too large"));
        }
        let Some(&letter) = self.rest().first() else { return Err(self.unfinished("string")) };
        self.at += 1;
        // These letters stand for the codes from 7 on.
        Ok(b"abtnvfr".iter().position(|&it| it == letter).map_or(letter, |place| 7 + place as u8))
    }
}
