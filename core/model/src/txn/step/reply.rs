//! Reading RESP, in which a script gets its commands' replies and in which its own is stored.

/// One line of a reply. An aggregate is followed by the tokens of its items.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplyToken<'a> {
    /// A simple string.
    Status(&'a [u8]),
    /// A simple error.
    Error(&'a [u8]),
    /// An integer.
    Integer(i64),
    /// A bulk string.
    Bulk(&'a [u8]),
    /// A null of any kind.
    Nil,
    /// A boolean.
    Boolean(bool),
    /// A double, as text.
    Double(&'a [u8]),
    /// A big number, as text.
    BigNumber(&'a [u8]),
    /// A verbatim string's format, and its text.
    Verbatim(&'a [u8], &'a [u8]),
    /// An array of so many items.
    Array(usize),
    /// A set of so many items.
    Set(usize),
    /// A map of so many pairs.
    Map(usize),
}

impl<'a> ReplyToken<'a> {
    /// Takes the next token, unless the input has ended or is malformed.
    pub fn take(input: &mut &'a [u8]) -> Option<ReplyToken<'a>> {
        let end = input.iter().position(|byte| matches!(byte, b'\r' | b'\n'))?;
        let (&kind, line) = take_line(input, end)?.split_first()?;
        let length = || usize::try_from(u32::try_from(crate::integer(line)?).ok()?).ok();
        Some(match (kind, line) {
            (b'$' | b'*', b"-1") | (b'_', b"") => ReplyToken::Nil,
            (b'#', b"t" | b"f") => ReplyToken::Boolean(line == b"t"),
            (b'+', _) => ReplyToken::Status(line),
            (b'-', _) => ReplyToken::Error(line),
            (b':', _) => ReplyToken::Integer(crate::integer(line)?),
            (b',', _) => ReplyToken::Double(line),
            (b'(', _) => ReplyToken::BigNumber(line),
            (b'$', _) => ReplyToken::Bulk(take_line(input, length()?)?),
            (b'=', _) => {
                let (format, text) = take_line(input, length()?)?.split_at_checked(3)?;
                ReplyToken::Verbatim(format, text.strip_prefix(b":")?)
            }
            (b'*', _) => ReplyToken::Array(length()?),
            (b'~', _) => ReplyToken::Set(length()?),
            (b'%', _) => ReplyToken::Map(length()?),
            _ => return None,
        })
    }

    /// Whether these bytes are exactly one reply.
    pub fn is_one_reply(mut input: &[u8]) -> bool {
        let mut missing = 1;
        while missing > 0 {
            missing += match ReplyToken::take(&mut input) {
                None => return false,
                Some(ReplyToken::Array(items) | ReplyToken::Set(items)) => items,
                Some(ReplyToken::Map(pairs)) => 2 * pairs,
                Some(_) => 0,
            };
            missing -= 1;
        }
        input.is_empty()
    }
}

fn take_line<'a>(input: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    let line = input.split_off(..length)?;
    *input = input.strip_prefix(b"\r\n")?;
    Some(line)
}
