//! The answers to a turn's simple reads, whose outputs lie in one buffer and are lent to their sessions.

use super::{Answer, Ticket};
use crate::{Timestamp, step::OutputsRef};

/// The most that is lent for one read, and about the most for all of a turn's.
const MAX_BYTES: usize = 16 << 10;
const MAX_TOTAL_BYTES: usize = 256 << 10;

/// An [`Answer::Snapshot`] whose outputs are borrowed.
#[derive(Debug, Clone, Copy)]
pub struct Snapshot<'a> {
    /// The snapshot's timestamp.
    pub at: Timestamp,
    /// The outputs, in the order of the steps.
    pub outputs: OutputsRef<'a>,
}

impl Snapshot<'_> {
    /// An owned copy.
    #[inline(never)]
    pub fn to_answer(self) -> Answer {
        Answer::Snapshot { at: self.at, outputs: self.outputs.to_outputs() }
    }
}

/// Answers to reads, each with its ticket.
#[derive(Debug, Default)]
pub struct Snapshots {
    /// Each has the size and the number of its outputs.
    list: Vec<(Ticket, Timestamp, u32, u32)>,
    outputs: Vec<u8>,
}

impl Snapshots {
    /// Whether it takes a further answer with so many bytes of outputs.
    #[inline]
    pub fn has_room(&self, bytes: usize) -> bool {
        bytes <= MAX_BYTES && self.outputs.len() <= MAX_TOTAL_BYTES - MAX_BYTES
    }

    /// Adds an answer, whose `count` flat outputs `write` appends.
    #[inline(always)]
    pub fn push(
        &mut self,
        (ticket, at): (Ticket, Timestamp),
        count: usize,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.outputs.len();
        write(&mut self.outputs);
        self.list.push((ticket, at, self.outputs.len().wrapping_sub(start) as u32, count as u32));
    }

    /// Whether there is no answer.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// The tickets alone.
    #[inline]
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.list.iter().map(|&(ticket, ..)| ticket)
    }

    /// The answers, in the order in which they were given.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (Ticket, Snapshot<'_>)> {
        let mut rest = &self.outputs[..];
        self.list.iter().map(move |&(ticket, at, size, count)| {
            let bytes = rest.split_off(..size as usize).expect("it has been written");
            (ticket, Snapshot { at, outputs: OutputsRef::from_parts(bytes, count as usize) })
        })
    }

    /// Forgets the answers, and keeps its buffers.
    #[inline]
    pub fn clear(&mut self) {
        self.list.clear();
        self.outputs.clear();
    }
}
