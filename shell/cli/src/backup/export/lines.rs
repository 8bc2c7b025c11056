//! A key as one line of JSON. docs/operate/export.md describes the format.

use std::{io::Write, sync::MutexGuard};

use anyhow::Result;
use tallyport_model::{
    collections::{CollectionKind, List, OrderedKind},
    control::{Content, Entry},
    integer,
};
use tallyport_redis::{is_json_text, write_json_text};

use super::{
    fields::{Field, Fields},
    output::{Destination, Output},
};

/// Text is written out in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;

/// Turns one shard's entries into lines.
pub struct Lines<'a> {
    text: Text<'a>,
    fields: Fields,
    keys: u64,
}

/// What has yet to be written out.
struct Text<'a> {
    bytes: Vec<u8>,
    output: &'a Output,
    /// It is held from the first piece of a long line to the last, so that no other job's line gets between.
    destination: Option<MutexGuard<'a, Destination>>,
}

impl<'a> Lines<'a> {
    pub fn new(output: &'a Output) -> Lines<'a> {
        let text = Text { bytes: Vec::new(), output, destination: None };
        Lines { text, fields: Fields::default(), keys: 0 }
    }

    /// Takes the next entry. A key's fields come before its head.
    pub fn add(&mut self, Entry { name: key, content }: Entry) -> Result<()> {
        let expires = match content {
            Content::Field { field: name, value } => {
                return self.fields.push(Field { place: None, name, value });
            }
            Content::Row { place, name, value } => {
                return self.fields.push(Field { place: Some(place), name, value });
            }
            Content::Receipt(_) => return Ok(()),
            Content::String { value, expires } => {
                self.text.begin_line(&key, "string").value(&value);
                expires
            }
            Content::Collection { kind, expires, .. }
            | Content::UnweighedCollection { kind, expires, .. } => {
                self.text.begin_line(&key, kind.type_name());
                match kind {
                    List::KIND => self.text.list(&self.fields)?,
                    kind => self.text.members(kind, &self.fields)?,
                }
                expires
            }
        };
        if let Some(time) = expires {
            write!(self.text.bytes, r#","expires":{time}"#)?;
        }
        self.text.raw("}\n");
        self.fields.clear();
        self.keys += 1;
        if self.text.destination.is_some() || self.text.bytes.len() >= PIECE_BYTES {
            self.text.write_out()?;
            self.text.destination = None;
        }
        Ok(())
    }

    /// Returns how many keys there were.
    pub fn finish(mut self) -> Result<u64> {
        self.text.write_out().map(|()| self.keys)
    }
}

impl Text<'_> {
    fn begin_line(&mut self, key: &[u8], type_name: &str) -> &mut Self {
        self.raw(r#"{"key":"#).value(key).raw(r#","type":""#).raw(type_name).raw(r#"","value":"#)
    }

    /// A set is an array. Any other kind is an object, unless some name is not text, as an object's must be.
    fn members(&mut self, kind: CollectionKind, fields: &Fields) -> Result<()> {
        let is_shown = |field: &Field| kind.is_hashed() || kind.member(&field.key()).is_some();
        let mut is_object = kind.has_values();
        fields.each(|field| {
            is_object = is_object && (is_json_text(&field.name) || !is_shown(field));
            Ok(())
        })?;
        self.raw(if is_object { "{" } else { "[" });
        let mut separator = "";
        fields.each(|field| {
            if !is_shown(field) {
                return Ok(());
            }
            self.raw(std::mem::replace(&mut separator, ","));
            match (kind.has_values(), is_object) {
                (false, _) => self.value(&field.name),
                (true, true) => self.value(&field.name).raw(":").value(&kind.show(&field.value)),
                (true, false) => self
                    .raw("[")
                    .value(&field.name)
                    .raw(",")
                    .value(&kind.show(&field.value))
                    .raw("]"),
            };
            self.write_out_if_long()
        })?;
        self.raw(if is_object { "}" } else { "]" });
        Ok(())
    }

    /// A list's rows lie in a ring, so its first elements may come after its last. The rows of its tail come
    /// after all those, and have longer names than any position.
    fn list(&mut self, fields: &Fields) -> Result<()> {
        let (mut ring_start, mut first, mut tail, mut separator) = (None, None, Vec::new(), "");
        self.raw("[");
        for wants_earlier in [true, false] {
            fields.each(|field| {
                let position = integer(&field.name);
                // mutant: exported_list_in_order
                let is_earlier = position.is_some_and(|it| it < *ring_start.get_or_insert(it));
                if is_earlier != wants_earlier || List::KIND.member(&field.key()).is_none() {
                    return Ok(());
                }
                first = first.or(position);
                tail.extend(position.is_none().then(|| field.name.clone()));
                self.raw(std::mem::replace(&mut separator, ",")).value(&field.value);
                self.write_out_if_long()
            })?;
        }
        write!(self.bytes, r#"],"first":{}"#, first.unwrap_or_default())?;
        for (place, name) in tail.iter().enumerate() {
            self.raw(if place == 0 { r#","tail":["# } else { "," }).value(name);
        }
        self.raw(if tail.is_empty() { "" } else { "]" });
        Ok(())
    }

    fn value(&mut self, bytes: &[u8]) -> &mut Self {
        write_json_text(bytes, &mut self.bytes);
        self
    }

    fn raw(&mut self, text: &str) -> &mut Self {
        self.bytes.extend_from_slice(text.as_bytes());
        self
    }

    fn write_out_if_long(&mut self) -> Result<()> {
        if self.bytes.len() >= 2 * PIECE_BYTES { self.write_out() } else { Ok(()) }
    }

    fn write_out(&mut self) -> Result<()> {
        self.destination.get_or_insert_with(|| self.output.lock()).write(&self.bytes)?;
        self.bytes.clear();
        Ok(())
    }
}
