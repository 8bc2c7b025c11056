//! What one write of a link holds.
//!
//! ```text
//! packet   flags: u8 | packets read: u32 | microseconds since the last was read: u32 | lateness: u16 | items
//! item     kind: u8 | length: u32 | body
//! frame    relays: u8 | their IDs | the frame, or the last piece of a large one
//! ```
//!
//! Numbers are little-endian. A connection keeps packets whole and in order and loses none, so they
//! are counted and not numbered.

use std::time::Duration;

use tallyport_model::{NodeId, codec::Malformed, frame::Frame};

use crate::limits::MAX_HOPS;

const HEAD_BYTES: usize = 11;

/// What a node says of itself in every packet.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Condition {
    pub is_weak: bool,
    /// The median lateness of its links.
    pub lateness_ms: u16,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Head {
    /// The packet is counted, and must be answered. Any other is a bare answer.
    pub asks: bool,
    /// Its sender needs the link even while it is idle.
    pub is_kept: bool,
    /// Its sender routes by the link although the layout may lack it, so the receiver must report it too.
    pub is_bridge: bool,
    /// Its sender has put the link on probation, so the receiver does not trust it either.
    pub is_shunned: bool,
    pub condition: Condition,
    pub answer: Answer,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Answer {
    /// How many of the receiver's packets its sender has read. The count wraps.
    pub read: u32,
    /// How long ago it read the last of them.
    pub held: Duration,
    /// More of the next one has come since the last answer.
    pub is_reading: bool,
}

impl Head {
    /// Empties `packet`, but for room for a head.
    pub fn reserve(packet: &mut Vec<u8>) {
        packet.clear();
        packet.resize(HEAD_BYTES, 0);
    }

    pub fn has_items(packet: &[u8]) -> bool {
        packet.len() > HEAD_BYTES
    }

    pub fn write(self, packet: &mut [u8]) {
        let Head { asks, is_kept, is_bridge, is_shunned, condition, answer } = self;
        let flags = [asks, is_kept, is_bridge, condition.is_weak, answer.is_reading, is_shunned];
        let held = u32::try_from(answer.held.as_micros()).unwrap_or(u32::MAX);
        packet[0] = flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag));
        packet[1..5].copy_from_slice(&answer.read.to_le_bytes());
        packet[5..9].copy_from_slice(&held.to_le_bytes());
        packet[9..HEAD_BYTES].copy_from_slice(&condition.lateness_ms.to_le_bytes());
    }

    pub fn take(bytes: &mut &[u8]) -> Result<Head, Malformed> {
        let [flags] = take(bytes)?;
        let (read, held) = (u32::from_le_bytes(take(bytes)?), u32::from_le_bytes(take(bytes)?));
        let lateness_ms = u16::from_le_bytes(take(bytes)?);
        let [asks, is_kept, is_bridge, is_weak, is_reading, is_shunned] =
            [1, 2, 4, 8, 16, 32].map(|bit| flags & bit != 0);
        if flags >= 64 || !asks && !bytes.is_empty() {
            return Err(Malformed::new("a packet's flags make no sense"));
        }
        let answer = Answer { read, held: Duration::from_micros(held.into()), is_reading };
        Ok(Head {
            asks,
            is_kept,
            is_bridge,
            is_shunned,
            condition: Condition { is_weak, lateness_ms },
            answer,
        })
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Item {
    Frame,
    Piece,
    LastPiece,
    Report,
    Padding,
    /// The pieces so far are of a frame that has been given up.
    Abandon,
    /// The digest of its sender's layout.
    Digest,
}

impl Item {
    const ALL: [Item; 7] = [
        Item::Frame,
        Item::Piece,
        Item::LastPiece,
        Item::Report,
        Item::Padding,
        Item::Abandon,
        Item::Digest,
    ];

    /// Appends an item, whose body is the trail, if it has one, and then `rest`.
    #[inline]
    pub fn write(self, trail: Option<&Trail>, rest: &[u8], packet: &mut Vec<u8>) {
        let [a, b, c, d] = ((trail.map_or(0, Trail::size) + rest.len()) as u32).to_le_bytes();
        match trail {
            Some(trail) => {
                packet.extend_from_slice(&[self as u8, a, b, c, d, trail.count]);
                trail.relays().for_each(|relay| packet.extend_from_slice(&relay.0.to_le_bytes()));
            }
            None => packet.extend_from_slice(&[self as u8, a, b, c, d]),
        }
        packet.extend_from_slice(rest);
    }

    #[inline]
    pub fn take<'a>(bytes: &mut &'a [u8]) -> Result<(Item, &'a [u8]), Malformed> {
        let ([kind], length) = (take(bytes)?, u32::from_le_bytes(take(bytes)?));
        let item = Item::ALL.get(usize::from(kind)).copied();
        item.zip(bytes.split_off(..length as usize))
            .ok_or_else(|| Malformed::new("a packet has an item that is unknown or cut short"))
    }
}

/// The relays that a frame has passed. It is never sent back to one, so it cannot loop.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Trail {
    relays: [NodeId; MAX_HOPS as usize - 1],
    count: u8,
}

impl Trail {
    pub const EMPTY: Trail = Trail { relays: [NodeId(0); _], count: 0 };

    #[inline]
    pub fn relays(&self) -> impl Iterator<Item = NodeId> {
        self.relays[..self.count.into()].iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Its length in a packet.
    pub fn size(&self) -> usize {
        1 + usize::from(self.count) * size_of::<NodeId>()
    }

    /// The number of the hop that the frame is on.
    pub fn hop(&self) -> u8 {
        self.count + 1
    }

    /// The trail after one more relay, unless the frame has had all its hops.
    pub fn through(mut self, relay: NodeId) -> Option<Trail> {
        *self.relays.get_mut(usize::from(self.count))? = relay;
        self.count += 1;
        Some(self)
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Result<Trail, Malformed> {
        let ([count], mut relays) = (take(bytes)?, Trail::EMPTY.relays);
        let passed = relays.get_mut(..count.into());
        for relay in passed.ok_or_else(|| Malformed::new("a frame has taken too many hops"))? {
            *relay = NodeId(u64::from_le_bytes(take(bytes)?));
        }
        Ok(Trail { relays, count })
    }
}

/// A frame on its way.
pub(crate) struct Parcel {
    pub frame: Frame,
    pub trail: Trail,
}

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (field, rest) =
        bytes.split_first_chunk().ok_or_else(|| Malformed::new("a packet is cut short"))?;
    *bytes = rest;
    Ok(*field)
}
