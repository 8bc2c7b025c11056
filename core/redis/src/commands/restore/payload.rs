//! Reads what `DUMP` returns: a type, a value in the format of Redis's RDB files, a version and a checksum.
//!
//! A client chooses every byte. So no count or length is believed before its bytes have been seen,
//! and all that is made is charged to the limits of one request.

use std::borrow::Cow;

use crc_fast::{CrcAlgorithm::Crc64Redis, checksum};
use tallyport_model::{Blob, HashSet, collections::sorted_set::Score, step::MAX_COPY_FIELDS};

use super::packed::{self, BAD_FORMAT, Input, Unpack};
use crate::{
    commands::sets,
    error::{Error, Limit, Result},
    limits::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES, payload::ITEM_BYTES},
};

#[derive(Debug, PartialEq)]
pub enum Value {
    String(Blob),
    List(Vec<Blob>),
    Set(Vec<Blob>),
    Hash(Vec<(Blob, Blob)>),
    SortedSet(Vec<(Score, Blob)>),
}

/// The type and the value, if the checksum is right. Any version will do, since Redis and Valkey give
/// each new layout a new type.
pub fn verify(payload: &[u8]) -> Result<&[u8]> {
    match payload.split_last_chunk() {
        Some((summed @ [body @ .., _, _], sum))
            if checksum(Crc64Redis, summed) == u64::from_le_bytes(*sum) =>
        {
            Ok(body)
        }
        _ => Err("ERR DUMP payload version or checksum are wrong".into()),
    }
}

/// The value, and about how many bytes it would take as arguments.
pub fn decode(body: &[u8]) -> Result<(Value, usize)> {
    let mut decoder = Decoder { input: Input(body), inflated: 0, items: Vec::new(), bytes: 0 };
    let value = decoder.value()?;
    if decoder.input.0.is_empty() { Ok((value, decoder.bytes)) } else { Err(BAD_FORMAT.into()) }
}

struct Decoder<'a> {
    input: Input<'a>,
    inflated: usize,
    /// Elements, or names with their values or scores.
    items: Vec<Blob>,
    bytes: usize,
}

impl<'a> Decoder<'a> {
    fn value(&mut self) -> Result<Value> {
        let binary = |bytes: &[u8]| Score::new(f64::from_le_bytes(bytes.try_into().ok()?));
        match self.input.byte()? {
            0 => self.item().map(|()| Value::String(self.items.remove(0))),
            1 => list(self.repeat(Self::item)?),
            2 => set(self.repeat(Self::item)?),
            3 => sorted_set(self.repeat(Self::member_and_text)?, Score::parse),
            4 => hash(self.repeat(|it| it.item().and_then(|()| it.item()))?),
            5 => sorted_set(self.repeat(Self::member_and_double)?, binary),
            10 => list(self.whole(packed::ziplist)?),
            11 => set(self.whole(packed::intset)?),
            12 => sorted_set(self.whole(packed::ziplist)?, Score::parse),
            13 => hash(self.whole(packed::ziplist)?),
            14 => list(self.repeat(|it| it.unpack(packed::ziplist))?),
            16 => hash(self.whole(packed::listpack)?),
            17 => sorted_set(self.whole(packed::listpack)?, Score::parse),
            18 => list(self.repeat(Self::list_node)?),
            20 => set(self.whole(packed::listpack)?),
            // These two begin with the earliest expiry, and give each field its own, or else 0.
            24 => self.input.take(8).and_then(|_| hash(self.repeat(Self::lasting_field)?)),
            25 => self.input.take(8).and_then(|_| hash(self.lasting_fields()?)),
            other => Err(format!(
                "{BAD_FORMAT}: Tallyport does not support RDB type {other}; it restores strings, \
                 lists, sorted sets, and sets and hashes in which no member or field expires"
            )
            .into()),
        }
    }

    /// The items of a count of parts, each of which takes some input.
    fn repeat(&mut self, part: impl Fn(&mut Self) -> Result) -> Result<Vec<Blob>> {
        (0..self.length()?).try_for_each(|_| part(self))?;
        Ok(std::mem::take(&mut self.items))
    }

    fn whole(&mut self, unpack: Unpack) -> Result<Vec<Blob>> {
        self.unpack(unpack).map(|()| std::mem::take(&mut self.items))
    }

    fn unpack(&mut self, unpack: Unpack) -> Result {
        unpack(Input(&self.string()?), &mut |item| self.push(item))
    }

    fn lasting_field(&mut self) -> Result {
        if self.length()? != 0 {
            return Err(field_expires());
        }
        self.item().and_then(|()| self.item())
    }

    fn lasting_fields(&mut self) -> Result<Vec<Blob>> {
        let mut count = 0;
        packed::listpack(Input(&self.string()?), &mut |item| {
            count += 1;
            match (count % 3, item) {
                (0, b"0") => Ok(()),
                (0, _) => Err(field_expires()),
                _ => self.push(item),
            }
        })?;
        if count % 3 == 0 { Ok(std::mem::take(&mut self.items)) } else { Err(BAD_FORMAT.into()) }
    }

    fn list_node(&mut self) -> Result {
        match self.length()? {
            1 => self.item(),
            2 => self.unpack(packed::listpack),
            _ => Err(BAD_FORMAT.into()),
        }
    }

    fn member_and_double(&mut self) -> Result {
        self.item()?;
        let score = self.input.take(size_of::<f64>())?;
        self.push(score)
    }

    fn member_and_text(&mut self) -> Result {
        self.item()?;
        let score = match self.input.byte()? {
            253 => b"nan",
            254 => b"inf",
            255 => &b"-inf"[..],
            length => self.input.take(length.into())?,
        };
        self.push(score)
    }

    fn item(&mut self) -> Result {
        let item = self.string()?;
        self.push(&item)
    }

    fn push(&mut self, item: &[u8]) -> Result {
        self.bytes += item.len() + ITEM_BYTES;
        if item.len() > MAX_VALUE_BYTES {
            return Err(Limit::Value.into());
        }
        if self.items.len() == 2 * MAX_COPY_FIELDS {
            return Err(Limit::Restored.into());
        }
        self.items.push(item.into());
        Ok(())
    }

    fn length(&mut self) -> Result<usize> {
        Ok(match self.input.byte()? {
            first @ ..0x40 => first.into(),
            first @ 0x40..0x80 => u16::from_be_bytes([first & 0x3f, self.input.byte()?]).into(),
            0x80 => u32::from_be_bytes(self.input.array()?) as usize,
            0x81 => u64::from_be_bytes(self.input.array()?) as usize,
            _ => return Err(BAD_FORMAT.into()),
        })
    }

    fn string(&mut self) -> Result<Cow<'a, [u8]>> {
        if !matches!(self.input.0, [0xc0..=0xc3, ..]) {
            let length = self.length()?;
            return self.input.take(length).map(Cow::from);
        }
        if let power @ 0..=2 = self.input.byte()? & 3 {
            return Ok(self.input.signed(1 << power)?.to_string().into_bytes().into());
        }
        let (compressed, length) = (self.length()?, self.length()?);
        self.inflated = self.inflated.saturating_add(length);
        if self.inflated > MAX_REQUEST_BYTES {
            return Err(Limit::Request.into());
        }
        packed::inflate(Input(self.input.take(compressed)?), length).map(Cow::from)
    }
}

fn field_expires() -> Error {
    format!("{BAD_FORMAT}: Tallyport restores only hashes in which no field expires").into()
}

fn list(elements: Vec<Blob>) -> Result<Value> {
    check_count(elements.len()).map(|()| Value::List(elements))
}

fn set(members: Vec<Blob>) -> Result<Value> {
    check_names(members.iter())?;
    members.iter().try_for_each(|it| sets::member(it).map(drop))?;
    Ok(Value::Set(members))
}

fn hash(items: Vec<Blob>) -> Result<Value> {
    Ok(Value::Hash(pairs(&items)?.iter().map(|pair| pair.clone().into()).collect()))
}

fn sorted_set(items: Vec<Blob>, score: fn(&[u8]) -> Option<Score>) -> Result<Value> {
    let scored = |[name, it]: &[Blob; 2]| Ok((score(it).ok_or(BAD_FORMAT)?, sets::member(name)?));
    pairs(&items)?.iter().map(scored).collect::<Result<_>>().map(Value::SortedSet)
}

fn pairs(items: &[Blob]) -> Result<&[[Blob; 2]]> {
    let (pairs, []) = items.as_chunks() else { return Err(BAD_FORMAT.into()) };
    check_names(pairs.iter().map(|[name, _]| name)).map(|()| pairs)
}

fn check_names<'a>(names: impl ExactSizeIterator<Item = &'a Blob>) -> Result {
    let count = names.len();
    check_count(count)?;
    if names.collect::<HashSet<_>>().len() == count { Ok(()) } else { Err(BAD_FORMAT.into()) }
}

fn check_count(count: usize) -> Result {
    match count {
        0 => Err(BAD_FORMAT.into()),
        1..=MAX_COPY_FIELDS => Ok(()),
        _ => Err(Limit::Restored.into()),
    }
}
