//! The flat form of the four messages that a healthy Raft group exchanges for each entry and round.
//!
//! A follower keeps its entries, so these are decoded into owned messages and have no views.

use bytes::Bytes;

use super::{
    field::{Field, fields},
    kind, write_record,
};
use crate::{
    Endpoint,
    disk::{Entry, EntryKind, Position},
    replication::{Body, Health, Message},
    transport::Handling,
};

const APPEND: u8 = kind::OTHER + 1;
const APPEND_ACCEPTED: u8 = kind::OTHER + 2;
const READ_INDEX_REQUEST: u8 = kind::OTHER + 3;
const READ_INDEX_RESPONSE: u8 = kind::OTHER + 4;

/// Each is sent as its place here.
const HEALTHS: [Health; 5] =
    [Health::Fit, Health::Busy, Health::Full, Health::Empty, Health::FullWithReserve];
const ENTRY_KINDS: [EntryKind; 2] = [EntryKind::Rows, EntryKind::Membership];

fields!(Position { term, index });

/// Appends the message's record, if it has a flat form.
#[inline]
pub(super) fn write(
    message: &Message,
    ends: [Endpoint; 2],
    handling: Handling,
    out: &mut Vec<u8>,
) -> Option<Handling> {
    let (kind, number) = match message.body {
        _ if message.known.is_some() => return None,
        Body::Append { commit, .. } => (APPEND, commit),
        Body::AppendAccepted { index } => (APPEND_ACCEPTED, index),
        Body::ReadIndexRequest { round } => (READ_INDEX_REQUEST, round),
        Body::ReadIndexResponse { round } => (READ_INDEX_RESPONSE, round),
        _ => return None,
    };
    let health = HEALTHS.iter().position(|&it| it == message.health)? as u8;
    Some(write_record(ends, (kind, handling), out, |out| {
        let words = [message.from.0, message.to.0, message.term, message.incarnation, number];
        out.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        health.put(out);
        if let Body::Append { previous, entries, needed_after, .. } = &message.body {
            previous.put(out);
            needed_after.put(out);
            for Entry { position, kind, body } in entries {
                position.put(out);
                out.push(match kind {
                    EntryKind::Rows => 0,
                    EntryKind::Membership => 1,
                });
                (&body[..]).put(out);
            }
        }
    }))
}

/// The message of a flat record, if that is of one of these kinds and is sound.
#[inline]
pub(super) fn read(kind: u8, mut bytes: &[u8]) -> Option<Message> {
    let bytes = &mut bytes;
    if kind < APPEND {
        return None;
    }
    let (from, to, term) = (Field::take(bytes)?, Field::take(bytes)?, Field::take(bytes)?);
    let (incarnation, number) = (Field::take(bytes)?, Field::take(bytes)?);
    let health = *HEALTHS.get(usize::from(u8::take(bytes)?))?;
    let body = match kind {
        APPEND => {
            let (previous, needed_after) = (Field::take(bytes)?, Field::take(bytes)?);
            let mut entries = Vec::new();
            while !bytes.is_empty() {
                let position = Field::take(bytes)?;
                let kind = *ENTRY_KINDS.get(usize::from(u8::take(bytes)?))?;
                entries.push(Entry {
                    position,
                    kind,
                    body: Bytes::copy_from_slice(Field::take(bytes)?),
                });
            }
            Body::Append { previous, entries, commit: number, needed_after }
        }
        APPEND_ACCEPTED => Body::AppendAccepted { index: number },
        READ_INDEX_REQUEST => Body::ReadIndexRequest { round: number },
        READ_INDEX_RESPONSE => Body::ReadIndexResponse { round: number },
        _ => return None,
    };
    bytes.is_empty().then_some(Message { from, to, term, health, incarnation, known: None, body })
}
