//! The flat form of the four messages that a healthy Raft group exchanges for each entry and round.
//!
//! ```text
//! from | to | term | incarnation | number | health: u8 | known: u8 | known incarnations | an append's own fields
//! ```
//!
//! A follower keeps its entries, so these are decoded into owned messages and have no views.

use bytes::Bytes;

use super::{
    Encode, HEAD_BYTES,
    field::{Field, fields},
    head, kind,
    room::Room,
};
use crate::{
    Endpoint, ReplicaId,
    disk::{Entry, EntryKind, Position},
    replication::{Body, Health, KnownIncarnations, Message},
    transport::Handling,
};

const APPEND: u8 = kind::OTHER + 1;
const APPEND_ACCEPTED: u8 = kind::OTHER + 2;
const READ_INDEX_REQUEST: u8 = kind::OTHER + 3;
const READ_INDEX_RESPONSE: u8 = kind::OTHER + 4;

/// The size of the fields that all four have.
const COMMON_BYTES: usize = 42;
/// Each is sent as its place here.
const HEALTHS: [Health; 5] =
    [Health::Fit, Health::Busy, Health::Full, Health::Empty, Health::FullWithReserve];
const ENTRY_KINDS: [EntryKind; 2] = [EntryKind::Rows, EntryKind::Membership];

fields!(Position { term, index });

/// A message of Raft's that has a flat form.
#[derive(Clone, Copy)]
pub struct FlatRaft<'a> {
    message: &'a Message,
    kind: u8,
    /// An append's commit index, or the only field of any other.
    number: u64,
    /// Zero if no incarnations come with it, and otherwise one more than their number.
    known: u8,
}

impl FlatRaft<'_> {
    /// The [kinds](super::Record::kind) of their records, the answers first.
    pub const KINDS: [u8; 4] = [APPEND_ACCEPTED, READ_INDEX_RESPONSE, READ_INDEX_REQUEST, APPEND];

    /// That form, if the message has one.
    #[inline]
    pub fn of(message: &Message) -> Option<FlatRaft<'_>> {
        let (kind, number) = match message.body {
            Body::Append { commit, .. } => (APPEND, commit),
            Body::AppendAccepted { index } => (APPEND_ACCEPTED, index),
            Body::ReadIndexRequest { round } => (READ_INDEX_REQUEST, round),
            Body::ReadIndexResponse { round } => (READ_INDEX_RESPONSE, round),
            _ => return None,
        };
        HEALTHS.get(message.health as usize)?;
        let known = message.known.as_ref().map_or(0, |it| it.0.len() + 1).try_into().ok()?;
        Some(FlatRaft { message, kind, number, known })
    }
}

impl Encode for FlatRaft<'_> {
    #[inline]
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        let FlatRaft { message, kind, number, known } = *self;
        let (start, handling) = (out.len(), message.body.handling());
        let mut common = [known; HEAD_BYTES + COMMON_BYTES];
        let words = [message.from.0, message.to.0, message.term, message.incarnation, number];
        common[..HEAD_BYTES].copy_from_slice(&head(COMMON_BYTES, [from, to], handling, kind));
        common[HEAD_BYTES..][..40].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        common[HEAD_BYTES + 40] = message.health as u8;
        out.extend_from_slice(&common);
        if known > 0 || kind == APPEND {
            write_rest(message, out);
            super::set_length(out, start);
        }
        handling
    }
}

fn write_rest(message: &Message, out: &mut Vec<u8>) {
    if let Some(known) = &message.known {
        for (replica, number) in &known.0 {
            out.extend_from_slice([replica.0, *number].map(u64::to_le_bytes).as_flattened());
        }
    }
    if let Body::Append { previous, entries, needed_after, .. } = &message.body {
        let words = [previous.term, previous.index, *needed_after];
        out.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        for Entry { position, kind, body } in entries {
            let mut head = [*kind as u8; 21];
            let words = [position.term, position.index];
            head[..16].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
            head[17..].copy_from_slice(&(body.len() as u32).to_le_bytes());
            out.reserve(head.len() + body.len());
            out.extend_from_slice(&head);
            out.extend_from_slice(body);
        }
    }
}

/// The message of a flat record, if that is of one of these kinds and is sound.
#[inline(always)]
pub(super) fn read(kind: u8, bytes: &[u8]) -> Option<Message> {
    let (common, mut bytes) = bytes.split_first_chunk::<COMMON_BYTES>()?;
    let word = |nth: usize| u64::from_le_bytes(common.as_chunks().0[nth]);
    let (from, to, term, incarnation) = (ReplicaId(word(0)), ReplicaId(word(1)), word(2), word(3));
    let health = *HEALTHS.get(usize::from(common[40]))?;
    let known = match common[41].checked_sub(1) {
        None => None,
        Some(count) => Some(read_known(count, &mut bytes)?),
    };
    let body = match kind {
        APPEND => {
            let (previous, needed_after) = (Field::take(&mut bytes)?, Field::take(&mut bytes)?);
            Body::Append { previous, entries: read_entries(bytes)?, commit: word(4), needed_after }
        }
        _ if !bytes.is_empty() => return None,
        APPEND_ACCEPTED => Body::AppendAccepted { index: word(4) },
        READ_INDEX_REQUEST => Body::ReadIndexRequest { round: word(4) },
        READ_INDEX_RESPONSE => Body::ReadIndexResponse { round: word(4) },
        _ => return None,
    };
    Some(Message { from, to, term, health, incarnation, known, body })
}

#[inline(never)]
fn read_known(count: u8, bytes: &mut &[u8]) -> Option<Box<KnownIncarnations>> {
    let mut known = Box::<KnownIncarnations>::default();
    for _ in 0..count {
        known.0.insert(Field::take(bytes)?, Field::take(bytes)?);
    }
    Some(known)
}

fn read_entries(mut bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut entries = Vec::with_capacity(usize::from(!bytes.is_empty()));
    while !bytes.is_empty() {
        let position = Field::take(&mut bytes)?;
        let kind = *ENTRY_KINDS.get(usize::from(u8::take(&mut bytes)?))?;
        let body = Bytes::copy_from_slice(Field::take(&mut bytes)?);
        entries.push(Entry { position, kind, body });
    }
    Some(entries)
}
