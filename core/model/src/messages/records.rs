//! Records: messages in the form in which they travel in a [frame](crate::frame).
//!
//! ```text
//! length of the body: u32 | from: u16 | to: u16 | handling: u16 | kind: u8 | body
//! ```
//!
//! The few messages that every trade and every read needs are *flat*. Their [views](ToShardRef) are
//! read in place, and borrow their steps and outputs from the frame. Raft's routine
//! appends and its rounds are [flat too](RaftRef). The body of any other message is its [postcard](crate::codec).

mod field;
mod hot;
mod outgoing;
mod raft;
mod room;
#[cfg(test)]
mod tests;

use self::room::Room;
pub use self::{
    field::{List, Names},
    hot::*,
    outgoing::{OpenBatch, Outgoing, Recipient},
    raft::{BodyRef, KnownRef, RaftRef},
};
use crate::{
    Endpoint, GroupId, Message,
    codec::{self, Malformed},
    protocol::{ToCoordinator, ToShard},
    transport::Handling,
};

/// The size of a record that has no body.
pub const HEAD_BYTES: usize = 11;

/// The kinds of record whose body is postcard. Flat kinds follow each of them.
mod kind {
    pub const TO_SHARD: u8 = 0;
    pub const TO_COORDINATOR: u8 = 0x40;
    pub const OTHER: u8 = 0x80;
}

/// A message that can be written as a record.
pub trait Encode {
    /// Appends the record to `out`, and returns what it asks of the transport.
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling;
}

#[inline(always)]
fn head(length: usize, ends: [Endpoint; 2], handling: Handling, kind: u8) -> [u8; HEAD_BYTES] {
    let mut head = [kind; HEAD_BYTES];
    head[..4].copy_from_slice(&(length as u32).to_le_bytes());
    head[4..6].copy_from_slice(&ends[0].to_bits().to_le_bytes());
    head[6..8].copy_from_slice(&ends[1].to_bits().to_le_bytes());
    head[8..10].copy_from_slice(&handling.bits().to_le_bytes());
    head
}

/// Appends a record whose body is what `write_body` appends.
#[inline(always)]
fn write_record(
    ends: [Endpoint; 2],
    (kind, handling): (u8, Handling),
    out: &mut Vec<u8>,
    write_body: impl FnOnce(&mut Vec<u8>),
) -> Handling {
    let start = out.len();
    out.extend_from_slice(&head(0, ends, handling, kind));
    write_body(out);
    set_length(out, start);
    handling
}

/// Appends a record whose body is known to take `size` bytes.
#[inline(always)]
fn write_flat(
    ends: [Endpoint; 2],
    (kind, handling): (u8, Handling),
    size: usize,
    out: &mut Vec<u8>,
    write_body: impl FnOnce(&mut Room),
) -> Handling {
    assert!(u32::try_from(size).is_ok(), "no message comes near 4 GiB");
    Room::append(
        out,
        HEAD_BYTES + size,
        #[inline(always)]
        |room| {
            room.put(&head(size, ends, handling, kind));
            write_body(room);
        },
    );
    handling
}

/// Ends the record that began at `start`.
#[inline(always)]
fn set_length(out: &mut [u8], start: usize) {
    let (head, body) = out[start..].split_first_chunk_mut::<HEAD_BYTES>().expect("it has a head");
    let length = u32::try_from(body.len()).expect("no message comes near 4 GiB");
    head[..4].copy_from_slice(&length.to_le_bytes());
}

impl Encode for ToShard {
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        self.with_view(|view| view.write(from, to, out)).unwrap_or_else(|| {
            let form = (kind::TO_SHARD, self.handling());
            write_record([from, to], form, out, |out| codec::encode_into(self, out))
        })
    }
}

impl Encode for ToCoordinator {
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        self.with_view(|view| view.write(from, to, out)).unwrap_or_else(|| {
            let form = (kind::TO_COORDINATOR, self.handling());
            write_record([from, to], form, out, |out| codec::encode_into(self, out))
        })
    }
}

impl Encode for Message {
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        match self {
            Message::Shard(message) => message.write(from, to, out),
            Message::Coordinator(message) => message.write(from, to, out),
            Message::Replication(message) if let Some(flat) = RaftRef::of(message) => {
                flat.write(from, to, out)
            }
            _ => {
                let form = (kind::OTHER, self.handling());
                write_record([from, to], form, out, |out| codec::encode_into(self, out))
            }
        }
    }
}

/// One message, unopened.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    head: &'a [u8; HEAD_BYTES],
    body: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline(always)]
    fn short(&self, at: usize) -> u16 {
        u16::from_le_bytes([self.head[at], self.head[at + 1]])
    }

    /// The part of the frame's sender to which any reply goes.
    #[inline(always)]
    pub fn from(&self) -> Endpoint {
        Endpoint::from_bits(self.short(4))
    }

    /// The part of the frame's receiver that it is for.
    #[inline(always)]
    pub fn to(&self) -> Endpoint {
        Endpoint::from_bits(self.short(6))
    }

    /// The group that it is for. If it is for anything else, no group has this number.
    #[inline(always)]
    pub fn group(&self) -> GroupId {
        GroupId(self.short(6))
    }

    /// Whether it is from the same part of its sender as it is for.
    #[inline(always)]
    pub fn is_between_peers(&self) -> bool {
        self.short(4) == self.short(6)
    }

    /// What it asks of the transport.
    #[inline(always)]
    pub fn handling(&self) -> Handling {
        Handling::from_bits_retain(self.short(8))
    }

    /// Its length in bytes.
    #[inline]
    pub fn size(&self) -> usize {
        HEAD_BYTES + self.body.len()
    }

    /// Its bytes without its head.
    pub fn body(&self) -> &'a [u8] {
        self.body
    }

    /// Whether it is a [`ToShard`].
    #[inline]
    pub fn is_for_shard(&self) -> bool {
        self.kind() < kind::TO_COORDINATOR
    }

    /// Whether it is a [`ToCoordinator`].
    #[inline]
    pub fn is_for_coordinator(&self) -> bool {
        (kind::TO_COORDINATOR..kind::OTHER).contains(&self.kind())
    }

    /// The number that says how its body is read. Each view has one, such as [`Prepare::KIND`].
    #[inline]
    pub fn kind(&self) -> u8 {
        self.head[10]
    }

    /// Its view, if it is a flat message of Raft's and is sound.
    #[inline(always)]
    pub fn to_raft(&self) -> Option<RaftRef<'a>> {
        RaftRef::read(self.kind(), self.body)
    }

    /// Its view, if it is a flat message for a shard and is sound.
    #[inline]
    pub fn to_shard(&self) -> Option<ToShardRef<'a>> {
        let mut view = None;
        self.open_for_shard(&mut view);
        view
    }

    /// Its view, if it is a flat message for a coordinator and is sound.
    #[inline]
    pub fn to_coordinator(&self) -> Option<ToCoordinatorRef<'a>> {
        let mut view = None;
        self.open_for_coordinator(&mut view);
        view
    }

    /// Does what [`Record::to_shard`] does, but builds the view where it is to stay, since it is large.
    #[inline]
    pub fn open_for_shard(&self, view: &mut Option<ToShardRef<'a>>) {
        ToShardRef::read_into(self.kind(), self.body, view);
    }

    /// The same for [`Record::to_coordinator`].
    #[inline]
    pub fn open_for_coordinator(&self, view: &mut Option<ToCoordinatorRef<'a>>) {
        ToCoordinatorRef::read_into(self.kind(), self.body, view);
    }

    /// Decodes it. A message that has a view is refused as postcard, so that it has only one path.
    pub fn message(&self) -> Result<Message, Malformed> {
        let message = match self.kind() {
            kind::TO_SHARD => Some(codec::decode::<ToShard>(self.body)?)
                .filter(|it| it.with_view(|_| ()).is_none())
                .map(Message::Shard),
            kind::TO_COORDINATOR => Some(codec::decode::<ToCoordinator>(self.body)?)
                .filter(|it| it.with_view(|_| ()).is_none())
                .map(Message::Coordinator),
            kind::OTHER => Some(codec::decode(self.body)?)
                .filter(|it| !matches!(it, Message::Shard(_) | Message::Coordinator(_))),
            _ if self.is_for_shard() => self.to_shard().map(|it| Message::Shard(it.to_owned())),
            _ if self.is_for_coordinator() => {
                self.to_coordinator().map(|it| Message::Coordinator(it.to_owned()))
            }
            _ => self.to_raft().map(|it| Message::Replication(it.to_message())),
        };
        message.ok_or_else(|| Malformed::new("a record's body does not fit its kind"))
    }
}

impl Encode for Record<'_> {
    #[inline(always)]
    fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
        write_flat([from, to], (self.kind(), self.handling()), self.body.len(), out, |room| {
            room.put(self.body)
        })
    }
}

/// The records in some bytes. They end early at one that is cut short.
#[derive(Clone)]
pub struct Records<'a>(pub(crate) &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Record<'a>> {
        let (head, rest) = self.0.split_first_chunk::<HEAD_BYTES>()?;
        let length = u32::from_le_bytes([head[0], head[1], head[2], head[3]]);
        let body;
        (body, self.0) = rest.split_at_checked(length as usize)?;
        Some(Record { head, body })
    }
}

/// A record with a buffer of its own, for a message that must wait.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Held(Vec<u8>);

impl Held {
    /// Encodes a view, or an owned message.
    pub fn of(message: &(impl Encode + ?Sized)) -> Held {
        let mut bytes = Vec::with_capacity(256);
        message.write(Endpoint::Agent, Endpoint::Agent, &mut bytes);
        Held(bytes)
    }

    /// Makes it another message, in the same buffer.
    #[inline]
    pub fn refill(&mut self, message: &impl Encode) {
        self.0.clear();
        message.write(Endpoint::Agent, Endpoint::Agent, &mut self.0);
    }

    /// The bytes that its buffer holds on to.
    pub fn memory(&self) -> usize {
        self.0.capacity()
    }

    /// The record, whose addresses mean nothing.
    #[inline]
    pub fn record(&self) -> Record<'_> {
        Records(&self.0).next().expect("one record was written")
    }

    /// See [`Record::to_shard`].
    #[inline]
    pub fn to_shard(&self) -> Option<ToShardRef<'_>> {
        self.record().to_shard()
    }

    /// See [`Record::to_coordinator`].
    #[inline]
    pub fn to_coordinator(&self) -> Option<ToCoordinatorRef<'_>> {
        self.record().to_coordinator()
    }
}
