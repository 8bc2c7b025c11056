//! The messages that a shard or a coordinator has written, until its worker puts them in frames.

use super::{
    BatchDone, BatchTerms, Encode, HEAD_BYTES, Prepared, Record, Records, head, room::append_field,
    set_length,
};
use crate::{Address, Endpoint, Message, NodeId, Slot, Timestamp, transport::Handling};

/// Before each record come a tag, and the node or the slot that it is for.
const PREFIX_BYTES: usize = 9;
const AT_NODE: u8 = 0;
const AT_SLOT: u8 = 1;
const ROUTINE_AT_SLOT: u8 = 2;
/// What an emptied buffer may keep, so that a burst does not cost memory for ever.
const SPARE_BYTES: usize = 64 << 10;
/// Where the outputs of a [`BatchDone`] begin, after their length.
const OUTPUTS_AT: usize = PREFIX_BYTES + HEAD_BYTES + size_of::<u32>();

/// Whom a message is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recipient {
    /// This part of this node.
    At(Address),
    /// Whichever replica leads the shard that owns the slot.
    Slot {
        /// Any slot of that shard.
        slot: Slot,
        /// A first `Resolve` or its acknowledgement: nothing yet suggests that the way is lost.
        routine: bool,
    },
}

impl From<Address> for Recipient {
    #[inline]
    fn from(address: Address) -> Recipient {
        Recipient::At(address)
    }
}

/// Records, each with its recipient, in one buffer that is used again and again.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outgoing(Vec<u8>);

impl Outgoing {
    /// Adds a view, or an owned message.
    #[inline]
    pub fn push(&mut self, to: impl Into<Recipient>, message: &(impl Encode + ?Sized)) {
        let (tag, name, endpoint) = match to.into() {
            Recipient::At(Address { node, endpoint }) => (AT_NODE, node.0, endpoint),
            Recipient::Slot { slot, routine } => {
                (if routine { ROUTINE_AT_SLOT } else { AT_SLOT }, slot.0.into(), Endpoint::Agent)
            }
        };
        let mut prefix = [tag; PREFIX_BYTES];
        prefix[1..].copy_from_slice(&name.to_le_bytes());
        self.0.extend_from_slice(&prefix);
        message.write(Endpoint::Agent, endpoint, &mut self.0);
    }

    /// Begins the reply to a batch of reads.
    #[inline]
    pub fn begin_batch(mut self, to: Address) -> OpenBatch {
        let (start, mut first) = (self.0.len(), [AT_NODE; OUTPUTS_AT]);
        let head = head(0, [Endpoint::Agent, to.endpoint], Handling::VALUES, BatchDone::KIND);
        first[1..PREFIX_BYTES].copy_from_slice(&to.node.0.to_le_bytes());
        first[PREFIX_BYTES..][..HEAD_BYTES].copy_from_slice(&head);
        self.0.extend_from_slice(&first);
        OpenBatch { bytes: self.0, start }
    }

    /// Moves all of `other`'s records to the end of these.
    #[inline]
    pub fn append(&mut self, other: &mut Outgoing) {
        if self.is_empty() {
            std::mem::swap(self, other);
        } else {
            self.0.extend_from_slice(&other.0);
            other.clear();
        }
    }

    /// Whether it has no record.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes of its records.
    #[inline]
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Forgets its records.
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
        if self.0.capacity() > SPARE_BYTES {
            self.0 = Vec::new();
        }
    }

    /// Its records, in order. Their own `from` means nothing.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Recipient, Record<'_>)> {
        let mut rest = Records(&self.0);
        std::iter::from_fn(move || {
            let (&[tag, name @ ..], records) = rest.0.split_first_chunk::<PREFIX_BYTES>()?;
            rest = Records(records);
            let (name, record) = (u64::from_le_bytes(name), rest.next()?);
            let to = match tag {
                AT_NODE => Recipient::At(Address { node: NodeId(name), endpoint: record.to() }),
                _ => Recipient::Slot { slot: Slot(name as u16), routine: tag == ROUTINE_AT_SLOT },
            };
            Some((to, record))
        })
    }

    /// Makes every [`Prepared`] among them report a clock of at least `at`.
    pub fn raise_prepared_clocks(&mut self, at: Timestamp) {
        let mut start = 0;
        while let Some(record) =
            self.0.get(start + PREFIX_BYTES..).and_then(|it| Records(it).next())
        {
            let (body, is_prepared) =
                (start + PREFIX_BYTES + HEAD_BYTES, record.kind() == Prepared::KIND);
            start += PREFIX_BYTES + record.size();
            if is_prepared {
                let clock = self.0[body..].first_chunk_mut().expect("the clock is its first field");
                *clock = u64::from_le_bytes(*clock).max(at.0).to_le_bytes();
            }
        }
    }

    /// Decodes its records and forgets them. It is for tests.
    pub fn take_messages(&mut self) -> Vec<(Recipient, Message)> {
        let decode = |record: Record| record.message().expect("what was encoded decodes");
        let messages = self.iter().map(|(to, record)| (to, decode(record))).collect();
        self.clear();
        messages
    }
}

/// An [`Outgoing`] whose last record is a [`BatchDone`] that is still being given its outputs.
pub struct OpenBatch {
    bytes: Vec<u8>,
    start: usize,
}

impl OpenBatch {
    /// The buffer to which flat outputs are to be appended.
    #[inline]
    pub fn outputs(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Ends the record.
    #[inline]
    pub fn finish(mut self, terms: &BatchTerms) -> Outgoing {
        let (before, outputs) = self.bytes.split_at_mut(self.start + OUTPUTS_AT);
        let length = before.last_chunk_mut().expect("their length is before them");
        *length = (outputs.len() as u32).to_le_bytes();
        append_field(&mut self.bytes, |_| [], terms);
        set_length(&mut self.bytes, self.start + PREFIX_BYTES);
        Outgoing(self.bytes)
    }

    /// Takes the record back.
    pub fn abandon(mut self) -> Outgoing {
        self.bytes.truncate(self.start);
        Outgoing(self.bytes)
    }
}
