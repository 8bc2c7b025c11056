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

use std::{collections::BTreeMap, fs, io, ops::Range, path::Path};

use bytes::Bytes;
use protobuf::Message;
use tallyport_model::{
    GroupId, codec,
    disk::{Entry, Position},
};

use super::{Header, NODE, RECORD, SPARE_RECORD, Stored, Trailer, digest};
use crate::fs_util;

const PREFIX_BYTES: usize = 16;
/// The header of raft-engine's first format, which leaves the file's number out of its checksums.
const UNSIGNED_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x01";

/// The newest version of each record and entry that could be read.
#[derive(Default)]
pub(crate) struct SurvivingState {
    pub headers: BTreeMap<GroupId, Header>,
    pub entries: BTreeMap<(GroupId, Position), Entry>,
    pub node: Option<Bytes>,
    pub sync_seq: u64,
    /// The digest of that write.
    digest: u64,
}

/// One write whose items pass their checksum. Its entries have a checksum of their own.
pub(super) struct Write<'a> {
    pub length: usize,
    entries: &'a [u8],
    items: &'a [u8],
}

/// One thing that a write does to a group's log, or to the node's.
pub(super) enum Item<'a> {
    /// `bytes` says where it is among the write's entries.
    Entry {
        index: u64,
        bytes: Range<usize>,
    },
    Compact {
        below: u64,
    },
    Clean,
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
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
            // The header that says which signature is in use may itself be damaged. A file without one is
            // never recycled, so no leftovers pass either way.
            let (mut at, signatures) = (0, [number as u32, 0]);
            while at < bytes.len() {
                let write = signatures
                    .iter()
                    .find_map(|&it| Write::parse(&bytes[at..], it))
                    .filter(is_ours);
                at += write.as_ref().map_or(1, |write| write.length);
                write.into_iter().for_each(|write| surviving.absorb(write, secret));
            }
        }
    }
    Ok(surviving)
}

/// What a file's checksums are combined with. If a crash left the newest file without a header,
/// raft-engine empties it and begins it again in its first format.
pub(super) fn signature(file: &[u8], number: u64) -> u32 {
    // mutant: log_first_format
    if file.starts_with(UNSIGNED_HEADER) { 0 } else { number as u32 }
}

impl<'a> Write<'a> {
    pub(super) fn parse(bytes: &'a [u8], signature: u32) -> Option<Write<'a>> {
        let ([first, second], _) = bytes.get(..PREFIX_BYTES)?.as_chunks() else { return None };
        let (length, items_at) = (u64::from_be_bytes(*first) >> 8, u64::from_be_bytes(*second));
        let (length, items_at) = (usize::try_from(length).ok()?, usize::try_from(items_at).ok()?);
        let (entries, items) = (bytes.get(PREFIX_BYTES..items_at)?, bytes.get(items_at..length)?);
        Some(Write { length, items: verified(items, signature)?, entries })
    }

    /// Returns `None` at an item that makes no sense, which an intact write does not have.
    pub(super) fn visit(&self, mut visit: impl FnMut(u64, Item<'a>)) -> Option<()> {
        let (items, mut entries_read) = (&mut { self.items }, 0);
        for _ in 0..take_varint(items)? {
            let owner = take_varint(items)?;
            match items.split_off_first()? {
                1 => {
                    let count = take_varint(items)?;
                    let first = if count > 0 { take_varint(items)? } else { 0 };
                    for index in first..first.checked_add(count)? {
                        let end = take_varint(items)? as usize;
                        visit(owner, Item::Entry { index, bytes: entries_read..end });
                        entries_read = end;
                    }
                }
                2 => match items.split_off_first()? {
                    1 => visit(owner, Item::Clean),
                    _ => visit(owner, Item::Compact { below: take_varint(items)? }),
                },
                _ => {
                    let (is_put, key) =
                        (*items.split_off_first()? == 1, take_length_prefixed(items)?);
                    if is_put {
                        visit(owner, Item::Put { key, value: take_length_prefixed(items)? });
                    }
                }
            }
        }
        Some(())
    }
}

impl SurvivingState {
    /// Whether the records are just those that the log had at its last surviving write.
    pub fn has_newest_records(&self) -> bool {
        let headers = self.headers.iter();
        let headers = headers.map(|(group, header)| digest(group.0.into(), &codec::encode(header)));
        let node = self.node.iter().map(|record| digest(NODE, record));
        headers.chain(node).fold(0, u64::wrapping_add) == self.digest
    }

    fn absorb(&mut self, write: Write, secret: &[u8]) {
        let entries = verified(write.entries, 0);
        write.visit(|owner, item| match (item, owner.try_into().map(GroupId)) {
            (Item::Entry { bytes, .. }, Ok(group)) => {
                entries.and_then(|all| self.add_entry(group, all.get(bytes)?));
            }
            (Item::Clean, Ok(group)) => drop(self.headers.remove(&group)),
            (Item::Put { key, value }, _) => self.add_record(owner, key, value, secret),
            _ => {}
        });
    }

    fn add_entry(&mut self, group: GroupId, bytes: &[u8]) -> Option<Entry> {
        let entry = Stored::into_entry(Message::parse_from_bytes(bytes).ok()?);
        self.entries.insert((group, entry.position), entry)
    }

    fn add_record(&mut self, owner: u64, key: &[u8], value: &[u8], secret: &[u8]) {
        if owner == NODE && key == secret {
            if let Some(trailer) = Trailer::decode(value).filter(|it| it.sync_seq >= self.sync_seq)
            {
                (self.sync_seq, self.digest) = (trailer.sync_seq, trailer.digest);
            }
        } else if owner == NODE && [RECORD, SPARE_RECORD].contains(&key) {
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
