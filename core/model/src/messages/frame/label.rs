//! What a transport reads of a frame.

use super::{Frame, Head, at, field};
use crate::{NodeId, Timestamp, codec::Malformed, transport::Handling};

/// Enough of a frame's head to pass the frame on from wherever its bytes lie.
#[derive(Debug, Clone, Copy)]
pub struct Label {
    /// The sender's node.
    pub from: NodeId,
    /// The final receiver's.
    pub to: NodeId,
    /// All that any of its records asks of the transport.
    pub handling: Handling,
    /// How many records its sender says that it has.
    pub records: u16,
    /// The frame's length in bytes.
    pub size: usize,
}

impl Label {
    /// That of the frame which fills `bytes` exactly, if its head is sound.
    #[inline]
    pub fn read(bytes: &[u8]) -> Result<Label, Malformed> {
        let is_sound = |head: &&Head| {
            u32::from_le_bytes(field(head, at::LENGTH)) as usize == bytes.len()
                && Timestamp::checked(u64::from_le_bytes(field(head, at::CLOCK))).is_some()
        };
        match bytes.first_chunk().filter(is_sound) {
            Some(head) => Ok(Label::of(head, bytes.len())),
            None => Err(Malformed::new("a frame's head makes no sense")),
        }
    }

    #[inline]
    fn of(head: &Head, size: usize) -> Label {
        let node = |at| NodeId(u64::from_le_bytes(field(head, at)));
        let short = |at| u16::from_le_bytes(field(head, at));
        let handling = Handling::from_bits_retain(short(at::HANDLING));
        let (from, to) = (node(at::FROM_NODE), node(at::TO_NODE));
        Label { from, to, handling, records: short(at::RECORDS), size }
    }
}

impl Frame {
    /// What a transport reads of it.
    #[inline]
    pub fn label(&self) -> Label {
        Label::of(self.head(), self.size())
    }
}
