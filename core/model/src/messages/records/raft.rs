//! The flat form of the four messages that a healthy Raft group exchanges for each entry and round.
//!
//! ```text
//! from | to | term | incarnation | number | health: u8 | known: u8 | an entry's two numbers | known incarnations | its body
//! ```

use bytes::Bytes;

use super::{Encode, field::Field, kind, write_flat};
use crate::{
    Endpoint, ReplicaId,
    disk::{Entry, EntryKind, Position},
    replication::{Body, Health, KnownIncarnations, Message},
    transport::Handling,
};

const ENTRY: u8 = kind::OTHER + 1;
const ACCEPTED: u8 = kind::OTHER + 2;
const ROUND_REQUEST: u8 = kind::OTHER + 3;
const ROUND_RESPONSE: u8 = kind::OTHER + 4;

/// The size of the fields that all four have.
const COMMON_BYTES: usize = 42;
/// The size of two numbers.
const PAIR_BYTES: usize = 16;
/// Each is sent as its place here.
const HEALTHS: [Health; 7] = [
    Health::Fit,
    Health::Busy,
    Health::Full,
    Health::Empty,
    Health::FullWithReserve,
    Health::Reclaiming,
    Health::Unverified,
];

/// The view of a flat [`Message`]. The same struct is written and read.
#[derive(Debug, Clone, Copy)]
#[expect(missing_docs, reason = "the owned form says what each field means")]
pub struct RaftRef<'a> {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub health: Health,
    pub incarnation: u64,
    pub known: KnownRef<'a>,
    pub body: BodyRef<'a>,
}

/// The view of a flat [`Body`].
#[derive(Debug, Clone, Copy)]
#[expect(missing_docs, reason = "the owned form says what each field means")]
pub enum BodyRef<'a> {
    /// A [`Body::Append`] of one entry of rows. That and the entry before it are of the sender's term.
    Entry { index: u64, commit: u64, needed_after: u64, changes: &'a [u8] },
    /// A [`Body::AppendAccepted`].
    Accepted { index: u64 },
    /// A [`Body::ReadIndexRequest`].
    RoundRequest { round: u64 },
    /// A [`Body::ReadIndexResponse`].
    RoundResponse { round: u64 },
}

/// The [incarnations](Message::known) that come with a message.
#[derive(Debug, Clone, Copy)]
pub enum KnownRef<'a> {
    /// There are none.
    None,
    /// Its writer's, of which there are fewer than 255.
    Written(&'a KnownIncarnations),
    /// Its reader's bytes.
    Read(&'a [[u8; PAIR_BYTES]]),
}

impl<'a> KnownRef<'a> {
    /// Each replica, with its number.
    pub fn iter(self) -> impl Iterator<Item = (ReplicaId, u64)> + use<'a> {
        let (written, read) = match self {
            KnownRef::None => (None, &[][..]),
            KnownRef::Written(known) => (Some(&known.0), &[][..]),
            KnownRef::Read(pairs) => (None, pairs),
        };
        let written = written.into_iter().flatten().map(|(&replica, &number)| (replica, number));
        written.chain(read.iter().map(|pair| (ReplicaId(word(pair, 0)), word(pair, 1))))
    }

    /// How many there are, unless it is [`KnownRef::None`].
    #[inline(always)]
    fn count(self) -> Option<usize> {
        match self {
            KnownRef::None => None,
            KnownRef::Written(known) => Some(known.0.len()),
            KnownRef::Read(pairs) => Some(pairs.len()),
        }
    }

    #[inline(never)]
    fn put(self, room: &mut super::Room) {
        for (replica, number) in self.iter() {
            replica.put(room);
            number.put(room);
        }
    }
}

#[inline(always)]
fn word(bytes: &[u8], nth: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[nth])
}

impl<'a> RaftRef<'a> {
    /// The [kinds](super::Record::kind) of their records, the answers first.
    pub const KINDS: [u8; 4] = [ACCEPTED, ROUND_RESPONSE, ROUND_REQUEST, ENTRY];

    /// The view of a message, if it has one.
    pub fn of(message: &'a Message) -> Option<RaftRef<'a>> {
        let &Message { from, to, term, health, incarnation, .. } = message;
        let body = match message.body {
            Body::Append { previous, ref entries, commit, needed_after }
                if let [Entry { position, kind: EntryKind::Rows, body }] = &entries[..]
                    && [previous.term, position.term] == [term; 2]
                    && previous.index.checked_add(1) == Some(position.index) =>
            {
                BodyRef::Entry { index: position.index, commit, needed_after, changes: body }
            }
            Body::AppendAccepted { index } => BodyRef::Accepted { index },
            Body::ReadIndexRequest { round } => BodyRef::RoundRequest { round },
            Body::ReadIndexResponse { round } => BodyRef::RoundResponse { round },
            _ => return None,
        };
        HEALTHS.get(health as usize)?;
        let known = match &message.known {
            None => KnownRef::None,
            Some(known) if known.0.len() < u8::MAX.into() => KnownRef::Written(known),
            Some(_) => return None,
        };
        Some(RaftRef { from, to, term, health, incarnation, known, body })
    }

    /// A copy that borrows nothing.
    pub fn to_message(&self) -> Message {
        let &RaftRef { from, to, term, health, incarnation, known, body } = self;
        let known = known.count().map(|_| Box::new(KnownIncarnations(known.iter().collect())));
        let body = match body {
            BodyRef::Entry { index, commit, needed_after, changes } => {
                let (position, body) = (Position { term, index }, Bytes::copy_from_slice(changes));
                let entries = vec![Entry { position, kind: EntryKind::Rows, body }];
                let previous = Position { term, index: index.saturating_sub(1) };
                Body::Append { previous, entries, commit, needed_after }
            }
            BodyRef::Accepted { index } => Body::AppendAccepted { index },
            BodyRef::RoundRequest { round } => Body::ReadIndexRequest { round },
            BodyRef::RoundResponse { round } => Body::ReadIndexResponse { round },
        };
        Message { from, to, term, health, incarnation, known, body }
    }

    /// The view of a record, if that is of one of these kinds and is sound.
    #[inline(always)]
    pub(super) fn read(kind: u8, bytes: &'a [u8]) -> Option<RaftRef<'a>> {
        let (common, mut rest) = bytes.split_first_chunk::<COMMON_BYTES>()?;
        let pair = if kind == ENTRY { rest.split_off(..PAIR_BYTES)? } else { &[0; PAIR_BYTES] };
        let known = match usize::from(common[41]).checked_sub(1) {
            None => KnownRef::None,
            Some(count) => KnownRef::Read(rest.split_off(..count * PAIR_BYTES)?.as_chunks().0),
        };
        let (from, to, term) = (word(common, 0), word(common, 1), word(common, 2));
        let (incarnation, number) = (word(common, 3), word(common, 4));
        let body = match kind {
            ENTRY => {
                let (commit, needed_after) = (word(pair, 0), word(pair, 1));
                BodyRef::Entry { index: number, commit, needed_after, changes: rest }
            }
            _ if !rest.is_empty() => return None,
            ACCEPTED => BodyRef::Accepted { index: number },
            ROUND_REQUEST => BodyRef::RoundRequest { round: number },
            ROUND_RESPONSE => BodyRef::RoundResponse { round: number },
            _ => return None,
        };
        let (from, to, health) =
            (ReplicaId(from), ReplicaId(to), *HEALTHS.get(common[40] as usize)?);
        Some(RaftRef { from, to, term, health, incarnation, known, body })
    }
}

impl Encode for RaftRef<'_> {
    #[inline(always)]
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        let (kind, number, own_bytes) = match self.body {
            BodyRef::Entry { index, changes, .. } => (ENTRY, index, PAIR_BYTES + changes.len()),
            BodyRef::Accepted { index } => (ACCEPTED, index, 0),
            BodyRef::RoundRequest { round } => (ROUND_REQUEST, round, 0),
            BodyRef::RoundResponse { round } => (ROUND_RESPONSE, round, 0),
        };
        let append = if kind == ENTRY { Handling::APPEND } else { Handling::empty() };
        let (form, known) =
            ((kind, Handling::NOTICE | Handling::RAFT | append), self.known.count());
        let size = COMMON_BYTES + known.unwrap_or(0) * PAIR_BYTES + own_bytes;
        write_flat(
            [from, to],
            form,
            size,
            out,
            #[inline(always)]
            |room| {
                let words = [self.from.0, self.to.0, self.term, self.incarnation, number];
                let mut common = [self.health as u8; COMMON_BYTES];
                common[..40].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
                common[41] = known.map_or(0, |count| count as u8 + 1);
                room.put(&common);
                if let BodyRef::Entry { commit, needed_after, .. } = self.body {
                    room.put([commit, needed_after].map(u64::to_le_bytes).as_flattened());
                }
                if known.is_some() {
                    self.known.put(room);
                }
                if let BodyRef::Entry { changes, .. } = self.body {
                    room.put(changes);
                }
            },
        )
    }
}
