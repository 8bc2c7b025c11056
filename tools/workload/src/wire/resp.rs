//! Just enough RESP2 to write commands and read replies in place.
//!
//! A general client allocates for each word of a reply. At 300,000 reads a second, a fifth of them
//! inventories of 80 words, that would make the generator the thing being measured.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use smallvec::SmallVec;
use tallyport_model::Slot;

/// A key, ID or number, built on the stack.
pub type Word = SmallVec<[u8; 64]>;

pub fn number(value: impl itoa::Integer) -> Word {
    Word::from_slice(itoa::Buffer::new().format(value).as_bytes())
}

pub fn parse<T: FromStr>(digits: &[u8]) -> Result<T> {
    let parsed = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
    parsed.with_context(|| format!("expected a number, got \"{}\"", excerpt(digits)))
}

pub struct Command {
    words: usize,
    body: Vec<u8>,
}

impl Command {
    pub fn new(words: &[&[u8]]) -> Command {
        let mut command = Command { words: 0, body: Vec::with_capacity(512) };
        command.push(words);
        command
    }

    pub fn mget(keys: impl IntoIterator<Item = Word>) -> Command {
        let mut command = Command::new(&[b"MGET"]);
        keys.into_iter().for_each(|key| command.push(&[&key]));
        command
    }

    pub fn push(&mut self, words: &[&[u8]]) {
        self.words += words.len();
        words.iter().for_each(|word| write_word(word, &mut self.body));
    }

    /// The slot of its first argument, which is an ID or a key.
    pub fn slot(&self) -> Option<Slot> {
        let mut words = Reply(&self.body);
        words.token()?;
        let Token::Text(key) = words.token()? else { return None };
        Some(Slot::of(key))
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_header(b'*', self.words, output);
        output.extend_from_slice(&self.body);
    }

    pub fn write_async(&self, stub: usize, output: &mut Vec<u8>) {
        write_header(b'*', self.words + 2, output);
        write_word(b"ASYNC", output);
        write_word(&number(stub), output);
        output.extend_from_slice(&self.body);
    }
}

fn write_word(word: &[u8], output: &mut Vec<u8>) {
    write_header(b'$', word.len(), output);
    output.extend_from_slice(word);
    output.extend_from_slice(b"\r\n");
}

fn write_header(mark: u8, count: usize, output: &mut Vec<u8>) {
    output.push(mark);
    output.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
    output.extend_from_slice(b"\r\n");
}

/// The unread part of one whole reply.
#[derive(Clone, Copy)]
pub struct Reply<'a>(&'a [u8]);

/// A transaction's final reply. No workload gives cause for any abort but a failed guard.
#[derive(Debug, PartialEq, Eq)]
pub enum Ending {
    /// The values that it read come next in the reply.
    Committed {
        values: usize,
    },
    Guard {
        clause: usize,
    },
}

enum Token<'a> {
    Text(&'a [u8]),
    Error(&'a [u8]),
    Nil,
    Array(usize),
    Garbage,
}

impl<'a> Reply<'a> {
    /// Splits the first reply off `input`, if all of it has arrived.
    pub fn split(input: &mut &'a [u8]) -> Option<Reply<'a>> {
        let (mut rest, mut tokens_left) = (Reply(input), 1);
        while tokens_left > 0 {
            tokens_left -= 1;
            if let Token::Array(length) = rest.token()? {
                tokens_left += length;
            }
        }
        input.split_off(..input.len() - rest.0.len()).map(Reply)
    }

    pub fn error(mut self) -> Option<&'a [u8]> {
        match self.token() {
            Some(Token::Error(line)) => Some(line),
            _ => None,
        }
    }

    pub fn array(&mut self) -> Result<usize> {
        let before = self.0;
        match self.token() {
            Some(Token::Array(length)) => Ok(length),
            _ => bail!("expected an array, got \"{}\"", excerpt(before)),
        }
    }

    pub fn array_of(&mut self, expected: usize) -> Result<()> {
        let length = self.array()?;
        ensure!(length == expected, "expected {expected} values, got {length}");
        Ok(())
    }

    pub fn optional(&mut self) -> Result<Option<&'a [u8]>> {
        let before = self.0;
        match self.token() {
            Some(Token::Text(text)) => Ok(Some(text)),
            Some(Token::Nil) => Ok(None),
            _ => bail!("expected a value, got \"{}\"", excerpt(before)),
        }
    }

    pub fn value(&mut self) -> Result<&'a [u8]> {
        self.optional()?.context("a value is missing")
    }

    pub fn integer<T: FromStr>(&mut self) -> Result<T> {
        parse(self.value()?)
    }

    pub fn ending(&mut self) -> Result<Ending> {
        self.array()?;
        if self.value()? == b"committed" {
            return Ok(Ending::Committed { values: self.array()? });
        }
        let reason = self.value()?;
        ensure!(reason == b"guard", "its outcome is \"aborted, {}\"", excerpt(reason));
        Ok(Ending::Guard { clause: self.integer()? })
    }

    fn token(&mut self) -> Option<Token<'a>> {
        let end = self.0.iter().position(|&byte| byte == b'\n')?;
        let line = self.0.split_off(..=end)?.trim_ascii_end();
        Some(match (line.split_first(), line.get(1..).and_then(length)) {
            (Some((b'$', _)), Some(length)) => {
                Token::Text(&self.0.split_off(..length + 2)?[..length])
            }
            (Some((b'*', _)), Some(length)) => Token::Array(length),
            (Some((b'$' | b'*', b"-1")), _) => Token::Nil,
            (Some((b'+' | b':', text)), _) => Token::Text(text),
            (Some((b'-', text)), _) => Token::Error(text),
            _ => Token::Garbage,
        })
    }
}

fn length(digits: &[u8]) -> Option<usize> {
    let append =
        |sum: u32, &digit| sum.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?);
    digits.iter().try_fold(0, append).map(|length| length as usize)
}

fn excerpt(bytes: &[u8]) -> impl std::fmt::Display {
    bytes[..bytes.len().min(120)].escape_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_split_off_only_when_it_is_whole() {
        let whole = b"*2\r\n$9\r\ncommitted\r\n*2\r\n$4\r\n\r\n\r\n\r\n$-1\r\n";
        for cut in 0..whole.len() {
            assert!(Reply::split(&mut &whole[..cut]).is_none(), "cut at {cut}");
        }
        let two = [whole.as_slice(), b"-UNKNOWN ask again\r\n"].concat();
        let mut input = two.as_slice();
        let mut first = Reply::split(&mut input).unwrap();
        assert_eq!(first.ending().unwrap(), Ending::Committed { values: 2 });
        assert_eq!(first.value().unwrap(), b"\r\n\r\n");
        assert_eq!(first.optional().unwrap(), None);
        assert_eq!(Reply::split(&mut input).unwrap().error().unwrap(), b"UNKNOWN ask again");
        assert!(input.is_empty());
    }
}
