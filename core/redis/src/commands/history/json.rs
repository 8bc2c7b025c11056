//! A transaction as one line of JSON. docs/learn/history.md describes the format.
//!
//! It is written directly, because a worker does this for every transaction of a feed. Nothing bounds
//! the length of a line, so it is written in pieces, none of which has more than one change.

use std::collections::VecDeque;

use base64::{Engine, prelude::BASE64_STANDARD};
use tallyport_model::{
    collections::CollectionKind,
    history::{Change, Cursor, Edit, OldValue, Transaction},
    step::UnixMillis,
};

use crate::{
    limits::history_json::{LONG_BYTES, LONG_LINE_BYTES},
    reply::outcome,
    resp::Source,
};

/// JavaScript and jq round a number that is larger, so such an amount is written as a string.
const MAX_EXACT: u128 = 1 << 53;

/// As JSON, the part of a transaction that a user may see, if there is any.
pub fn line(
    transaction: &Transaction,
    cursor: Cursor,
    may_read: impl Fn(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    Line::new(transaction.clone(), cursor, may_read).map(|line| line.to_vec())
}

/// The part of a transaction that a user may see.
pub struct Line {
    pub transaction: Transaction,
    cursor: Cursor,
    is_redacted: bool,
    /// About how long the whole transaction is.
    pub expected_bytes: usize,
}

/// A piece of a line. The numbers are the places of a key and of one of its changes.
#[derive(Clone, Copy)]
pub enum Piece {
    Head,
    Change { key: usize, change: usize, is_first: bool },
    Expiry { key: usize, is_first: bool },
    Tail,
}

impl Line {
    pub fn new(
        mut transaction: Transaction,
        cursor: Cursor,
        may_read: impl Fn(&[u8]) -> bool,
    ) -> Option<Line> {
        let (is_visible, expected_bytes) = (transaction.is_visible(), transaction.text_bytes());
        let (count, keys) = (transaction.keys.len(), &mut transaction.keys);
        keys.retain(|it| may_read(&it.key));
        keys.iter_mut().for_each(|it| it.changes.retain(|change| !change.target.is_private()));
        // A line is then the same whichever of its shards was asked first.
        keys.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        let is_redacted = keys.len() < count;
        let is_shown = is_visible && !(is_redacted && keys.is_empty());
        is_shown.then_some(Line { transaction, cursor, is_redacted, expected_bytes })
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.expected_bytes + 512);
        let mut next = Some(Piece::Head);
        while let Some(piece) = next {
            next = self.write(piece, &mut text);
        }
        text
    }

    /// Its exact length, which is found without holding it.
    pub fn length(&self) -> usize {
        let (mut text, mut length, mut next) = (Vec::new(), 0, Some(Piece::Head));
        while let Some(piece) = next {
            next = self.write(piece, &mut text);
            length += text.drain(..).len();
        }
        length
    }

    /// Appends a piece, and returns the next.
    pub fn write(&self, piece: Piece, text: &mut Vec<u8>) -> Option<Piece> {
        let Transaction { receipt, keys, .. } = &self.transaction;
        let mut json = Json(text, self.expected_bytes > LONG_LINE_BYTES);
        match piece {
            Piece::Head => {
                json.raw(r#"{"id":"#).text(receipt.as_ref().map(|(id, _)| &**id));
                // A note may speak of keys that the user is not allowed to read.
                let note = receipt.as_ref().and_then(|(_, it)| outcome::note(&it.outcome));
                if note.is_some() && !self.is_redacted {
                    json.raw(r#","note":"#).text(note);
                }
                json.raw(r#","time":""#).raw(&time(self.transaction.time));
                json.raw(r#"","cursor":""#).raw(&self.cursor.to_text());
                json.raw(r#"","changes":["#);
                Some(self.change_from(0, true))
            }
            Piece::Change { key, change, is_first } => {
                json.raw(if is_first { "" } else { "," });
                json.change(&keys[key].key, &keys[key].changes[change]);
                Some(match change + 1 < keys[key].changes.len() {
                    true => Piece::Change { key, change: change + 1, is_first: false },
                    false => self.change_from(key + 1, false),
                })
            }
            Piece::Expiry { key, is_first } => {
                let (before, after) = keys[key].expiry.unwrap_or_default();
                json.raw(if is_first { r#"],"expiries":["# } else { "," });
                json.begin_entry(&keys[key].key).raw(r#","before":"#).number(before);
                json.raw(r#","after":"#).number(after).raw("}");
                Some(self.expiry_from(key + 1, false))
            }
            Piece::Tail => {
                json.raw(if self.is_redacted { r#"],"redacted":true}"# } else { "]}" });
                None
            }
        }
    }

    fn change_from(&self, first: usize, is_first: bool) -> Piece {
        let keys = &self.transaction.keys;
        match (first..keys.len()).find(|&key| !keys[key].changes.is_empty()) {
            Some(key) => Piece::Change { key, change: 0, is_first },
            None => self.expiry_from(0, true),
        }
    }

    fn expiry_from(&self, first: usize, is_first: bool) -> Piece {
        let keys = &self.transaction.keys;
        let found = (first..keys.len()).find(|&key| keys[key].expiry.is_some());
        found.map_or(Piece::Tail, |key| Piece::Expiry { key, is_first })
    }
}

/// Lines as the bulk strings of a reply, and the piece of the first that comes next.
pub struct Lines(pub VecDeque<Line>, pub Piece);

impl Source for Lines {
    fn write_next(&mut self, output: &mut Vec<u8>) -> bool {
        let Lines(lines, piece) = self;
        let Some(line) = lines.front() else { return false };
        if let Piece::Head = piece {
            output.extend(format!("${}\r\n", line.length()).bytes());
        }
        *piece = line.write(*piece, output).unwrap_or_else(|| {
            output.extend(b"\r\n");
            Piece::Head
        });
        if let Piece::Head = piece {
            lines.pop_front();
        }
        true
    }
}

/// A time in RFC 3339, always with milliseconds.
pub fn time(time: UnixMillis) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(time).unwrap_or_default())
}

/// Appends bytes as a line has them: a string if they are [text](is_text), and otherwise `{"base64":"..."}`.
pub fn write_text(bytes: &[u8], text: &mut Vec<u8>) {
    Json(text, false).text(Some(bytes));
}

/// Whether they are ASCII that needs no escape, as nearly all names and values are.
#[inline]
fn is_plain(bytes: &[u8]) -> bool {
    let is_plain = |byte: u8| (b' '..0x80).contains(&byte) & (byte != b'"') & (byte != b'\\');
    bytes.chunks(64).all(|chunk| chunk.iter().fold(true, |all, &byte| all & is_plain(byte)))
}

/// Whether bytes are written as a string. A bitmap can be valid UTF-8, but escaping would make it six times as long.
pub fn is_text(bytes: &[u8]) -> bool {
    let escaped = || bytes.iter().filter(|&&byte| byte < b' ' && byte != b'\n').count();
    is_plain(bytes)
        || str::from_utf8(bytes).is_ok()
            && (bytes.len() < LONG_BYTES || escaped() <= bytes.len() / 8)
}

fn is_shorter_in_base64(bytes: &[u8]) -> bool {
    let added = |&byte: &u8| match byte {
        b'\n' | b'"' | b'\\' => 1,
        ..b' ' => 5,
        _ => 0,
    };
    bytes.iter().map(added).sum::<usize>() > bytes.len() / 3 + 16
}

/// The text so far, and whether it is a long line.
struct Json<'a>(&'a mut Vec<u8>, bool);

impl Json<'_> {
    fn change(&mut self, key: &[u8], Change { target, edit }: &Change) {
        self.begin_entry(key);
        let field = target.field();
        let kind = field.as_ref().map(|(kind, _)| *kind).unwrap_or_default();
        if let Some((_, field)) = field {
            if kind != CollectionKind::HASH {
                self.raw(r#","type":"#).text(Some(kind.type_name().as_bytes()));
            }
            self.raw(r#","field":"#).text(kind.member(&field));
        }
        match edit {
            Edit::Add(amount) => {
                let quote = if amount.unsigned_abs() > MAX_EXACT { "\"" } else { "" };
                self.raw(r#","add":"#).raw(quote).number(Some(*amount)).raw(quote)
            }
            Edit::Replace { before, after } => {
                self.raw(r#","before":"#);
                match before {
                    OldValue::Absent => self.text(None),
                    OldValue::Value(value) => self.text(Some(&kind.show(value))),
                    OldValue::Omitted => self.raw(r#"{"omitted":true}"#),
                };
                self.raw(r#","after":"#).text(after.as_ref().map(|it| kind.show(it)).as_deref())
            }
        };
        self.raw("}");
    }

    /// Opens an object, with the key that it is about.
    fn begin_entry(&mut self, key: &[u8]) -> &mut Self {
        self.raw(r#"{"key":"#).text(Some(key))
    }

    /// A string if the bytes are text, and otherwise `{"base64":"..."}`.
    fn text(&mut self, bytes: Option<&[u8]>) -> &mut Self {
        let Some(mut rest) = bytes else { return self.raw("null") };
        if is_plain(rest) {
            self.raw("\"").0.extend_from_slice(rest);
            return self.raw("\"");
        }
        if !is_text(rest) || self.1 && is_shorter_in_base64(rest) {
            let start = self.raw(r#"{"base64":""#).0.len();
            self.0.resize(start + rest.len().div_ceil(3) * 4, 0);
            BASE64_STANDARD.encode_slice(rest, &mut self.0[start..]).expect("it has room");
            return self.raw(r#""}"#);
        }
        self.raw("\"");
        while let Some(place) = rest.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) {
            self.0.extend_from_slice(&rest[..place]);
            match rest[place] {
                b'\n' => self.0.extend(b"\\n"),
                control @ ..b' ' => {
                    let digit = |value: u8| b"0123456789abcdef"[usize::from(value)];
                    self.raw("\\u00").0.extend([digit(control >> 4), digit(control & 15)]);
                }
                quoted => self.0.extend([b'\\', quoted]),
            }
            rest = &rest[place + 1..];
        }
        self.0.extend_from_slice(rest);
        self.raw("\"")
    }

    fn number(&mut self, number: Option<impl itoa::Integer>) -> &mut Self {
        let mut digits = itoa::Buffer::new();
        self.raw(number.map_or("null", |number| digits.format(number)))
    }

    fn raw(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Blob, history::KeyChanges};

    use super::*;

    #[test]
    fn a_long_line_is_about_as_long_as_expected_whatever_its_values_hold() {
        let deletion = |number: i64| {
            let edit =
                Edit::Replace { before: OldValue::Value(Blob::new(&[0; 1000])), after: None };
            let changes = vec![Change { target: tallyport_model::history::Target::Key, edit }];
            KeyChanges { key: number.into(), changes, expiry: None, previous: 0 }
        };
        let keys = (0..3000).map(deletion).collect();
        let transaction =
            Transaction { position: Default::default(), time: 0, receipt: None, keys };
        let line = line(
            &transaction,
            Cursor::new(tallyport_model::ClusterId(1), transaction.position),
            |_| true,
        )
        .unwrap();
        assert!(line.len() <= transaction.text_bytes(), "it has {} bytes", line.len());
    }
}
