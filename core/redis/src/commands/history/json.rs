//! A transaction as one line of JSON. docs/history.md describes the format.
//!
//! It is written directly, because a worker does this for every transaction of a feed.

use base64::{Engine, prelude::BASE64_STANDARD};
use tallyport_model::{
    history::{Change, Cursor, Edit, OldValue, Target, Transaction},
    step::UnixMillis,
};

/// A value of this size is written in base64 if it has many control characters.
const LONG_BYTES: usize = 1024;
/// In a longer line, so is any value that escaping would make longer than base64 does.
const LONG_LINE_BYTES: usize = 2 << 20;
/// JavaScript and jq round a number that is larger, so such an amount is written as a string.
const MAX_EXACT: u128 = 1 << 53;

/// As JSON, the part of a transaction that a user may see, if there is any.
pub fn line(
    transaction: &Transaction,
    cursor: Cursor,
    may_read: impl Fn(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let id = transaction.receipt.as_ref().map(|(id, _)| &**id);
    let mut keys: Vec<_> = transaction.keys.iter().filter(|it| may_read(&it.key)).collect();
    // A line is then the same whichever of its shards was asked first.
    keys.sort_unstable_by_key(|it| &it.key);
    if !transaction.is_visible() || keys.is_empty() && !transaction.keys.is_empty() {
        return None;
    }
    let expected = transaction.text_bytes();
    let mut json = Json(Vec::with_capacity(expected + 512), expected > LONG_LINE_BYTES);
    json.raw(r#"{"id":"#).text(id);
    json.raw(r#","time":""#).raw(&time(transaction.time));
    json.raw(r#"","cursor":""#).raw(&cursor.to_text());
    json.raw(r#"","changes":["#);
    for key in &keys {
        key.changes.iter().for_each(|change| json.change(&key.key, change));
    }
    if keys.iter().any(|key| key.expiry.is_some()) {
        json.raw(r#"],"expiries":["#);
        for (key, (before, after)) in keys.iter().filter_map(|it| Some((&it.key, it.expiry?))) {
            json.begin_entry(key).raw(r#","before":"#).number(before);
            json.raw(r#","after":"#).number(after).raw("}");
        }
    }
    json.raw(if keys.len() < transaction.keys.len() { r#"],"redacted":true}"# } else { "]}" });
    Some(json.0)
}

/// A time in RFC 3339, always with milliseconds.
pub fn time(time: UnixMillis) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(time).unwrap_or_default())
}

/// A bitmap can be valid UTF-8, but escaping would make it six times as long.
fn is_text(bytes: &[u8]) -> bool {
    let escaped = || bytes.iter().filter(|&&byte| byte < b' ' && byte != b'\n').count();
    str::from_utf8(bytes).is_ok() && (bytes.len() < LONG_BYTES || escaped() <= bytes.len() / 8)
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
struct Json(Vec<u8>, bool);

impl Json {
    fn change(&mut self, key: &[u8], Change { target, edit }: &Change) {
        self.begin_entry(key);
        if let Target::Member(_) = target {
            self.raw(r#","type":"set""#);
        }
        if let Target::Field(name) | Target::Member(name) = target {
            self.raw(r#","field":"#).text(Some(name));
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
                    OldValue::Value(value) => self.text(Some(value)),
                    OldValue::Omitted => self.raw(r#"{"omitted":true}"#),
                };
                self.raw(r#","after":"#).text(after.as_deref())
            }
        };
        self.raw("}");
    }

    /// Opens the next object of an array, with the key that it is about.
    fn begin_entry(&mut self, key: &[u8]) -> &mut Json {
        let separator = if self.0.ends_with(b"[") { "" } else { "," };
        self.raw(separator).raw(r#"{"key":"#).text(Some(key))
    }

    /// A string if the bytes are text, and otherwise `{"base64":"..."}`.
    fn text(&mut self, bytes: Option<&[u8]>) -> &mut Json {
        let Some(mut rest) = bytes else { return self.raw("null") };
        if !is_text(rest) || self.1 && is_shorter_in_base64(rest) {
            return self.raw(r#"{"base64":""#).raw(&BASE64_STANDARD.encode(rest)).raw(r#""}"#);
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

    fn number(&mut self, number: Option<impl itoa::Integer>) -> &mut Json {
        let mut digits = itoa::Buffer::new();
        self.raw(number.map_or("null", |number| digits.format(number)))
    }

    fn raw(&mut self, text: &str) -> &mut Json {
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
            let changes = vec![Change { target: Target::Key, edit }];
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
