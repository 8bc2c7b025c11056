//! Reads every write in a damaged log whose checksum still passes.
//!
//! raft-engine stops at the first bad write, so this reads its files directly. Each write is:
//!
//! ```text
//! length << 8: u64 | where the items begin: u64 | entries, CRC | items, CRC ^ the file's number
//! ```
//!
//! Nothing is replayed. A group's last header says which entries it should have, and an entry is
//! known by its position, since two entries of one group at one position are the same entry.

use std::{collections::BTreeMap, fs, io, path::Path};

use bytes::Bytes;
use protobuf::Message;
use tallyport_model::{
    GroupId, codec,
    disk::{Entry, Position},
};

use super::{Header, NODE, RECORD, Stored, Trailer};
use crate::fs_util;

const PREFIX_BYTES: usize = 16;

/// The newest version of each record and entry that could be read.
#[derive(Default)]
pub(crate) struct SurvivingState {
    pub headers: BTreeMap<GroupId, Header>,
    pub entries: BTreeMap<(GroupId, Position), Entry>,
    pub node: Option<Bytes>,
    pub sync_seq: u64,
}

/// One write, as far as it passes its checksums.
struct Write<'a> {
    length: usize,
    entries: Option<&'a [u8]>,
    items: &'a [u8],
}

pub(crate) fn scan(path: &Path, secret: &[u8]) -> io::Result<SurvivingState> {
    let mut surviving = SurvivingState::default();
    // What raft-engine has copied aside is older than anything in its main sequence of files.
    for extension in [".rewrite", ".raftlog"] {
        for file in fs_util::list(path, |name| name.ends_with(extension))? {
            let number = file.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
            let (Some(number), bytes) = (number, fs::read(&file).map_err(fs_util::at(&file))?)
            else {
                continue;
            };
            // A client's value may look like a write, but only our own writes hold the secret.
            let is_ours = |write: &Write| {
                extension == ".rewrite" || memchr::memmem::find(write.items, secret).is_some()
            };
            let mut at = 0;
            while at < bytes.len() {
                let write = Write::parse(&bytes[at..], number as u32).filter(is_ours);
                at += write.as_ref().map_or(1, |write| write.length);
                write.and_then(|write| surviving.absorb(write, secret));
            }
        }
    }
    Ok(surviving)
}

impl<'a> Write<'a> {
    fn parse(bytes: &'a [u8], file_number: u32) -> Option<Write<'a>> {
        let ([first, second], _) = bytes.get(..PREFIX_BYTES)?.as_chunks() else { return None };
        let (length, items_at) = (u64::from_be_bytes(*first) >> 8, u64::from_be_bytes(*second));
        let (length, items_at) = (usize::try_from(length).ok()?, usize::try_from(items_at).ok()?);
        let (entries, items) = (bytes.get(PREFIX_BYTES..items_at)?, bytes.get(items_at..length)?);
        Some(Write { length, items: verified(items, file_number)?, entries: verified(entries, 0) })
    }
}

impl SurvivingState {
    /// Returns `None` at an item that makes no sense, which an intact write does not have.
    fn absorb(&mut self, Write { entries, mut items, .. }: Write, secret: &[u8]) -> Option<()> {
        let (items, mut entries_read) = (&mut items, 0);
        for _ in 0..take_varint(items)? {
            let owner = take_varint(items)?;
            let group = owner.try_into().ok().map(GroupId);
            match items.split_off_first()? {
                1 => {
                    let count = take_varint(items)?;
                    let _first_index = if count > 0 { take_varint(items)? } else { 0 };
                    for _ in 0..count {
                        let end = take_varint(items)? as usize;
                        let bytes = entries.and_then(|all| all.get(entries_read..end));
                        entries_read = end;
                        group.zip(bytes).and_then(|(group, bytes)| self.add_entry(group, bytes));
                    }
                }
                2 => match items.split_off_first()? {
                    1 => drop(group.map(|group| self.headers.remove(&group))),
                    _ => drop(take_varint(items)?),
                },
                _ => {
                    let (is_put, key) =
                        (*items.split_off_first()? == 1, take_length_prefixed(items)?);
                    if is_put {
                        self.add_record(owner, key, take_length_prefixed(items)?, secret);
                    }
                }
            }
        }
        Some(())
    }

    fn add_entry(&mut self, group: GroupId, bytes: &[u8]) -> Option<Entry> {
        let entry = Stored::into_entry(Message::parse_from_bytes(bytes).ok()?);
        self.entries.insert((group, entry.position), entry)
    }

    fn add_record(&mut self, owner: u64, key: &[u8], value: &[u8], secret: &[u8]) {
        if owner == NODE && key == secret {
            self.sync_seq = self.sync_seq.max(Trailer::decode(value).unwrap_or_default().sync_seq);
        } else if owner == NODE && key == RECORD {
            self.node = Some(Bytes::copy_from_slice(value));
        } else if let (RECORD, Ok(group), Ok(header)) =
            (key, owner.try_into(), codec::decode(value))
        {
            self.headers.insert(GroupId(group), header);
        }
    }
}

fn verified(bytes: &[u8], signature: u32) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk().filter(|(body, _)| !body.is_empty())?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum) ^ signature).then_some(body)
}

/// Takes a number that is stored seven bits to a byte, the lowest first.
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let length = bytes.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
    Some(
        bytes.split_off(..length)?.iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7f)),
    )
}

/// Takes a length, and that many bytes.
fn take_length_prefixed<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(bytes)? as usize;
    bytes.split_off(..length)
}
