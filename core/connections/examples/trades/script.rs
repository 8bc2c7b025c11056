//! A client's connection, whose commands were all written beforehand.

use std::{cell::RefCell, collections::VecDeque, io, rc::Rc};

use tallyport_connections::{Inflow, Stream};

/// Gives one turn's commands to each read, and drops the replies.
#[derive(Clone, Default)]
pub struct Script(Rc<RefCell<(VecDeque<Vec<u8>>, bool)>>);

impl Script {
    /// Adds the commands of a further turn.
    pub fn push(&self, bytes: Vec<u8>) {
        self.0.borrow_mut().0.push_back(bytes);
    }

    /// Whether there are commands for this turn. If not, the turn is passed over.
    pub fn begin_turn(&self) -> bool {
        let turns = &mut self.0.borrow_mut().0;
        turns.pop_front_if(|commands| commands.is_empty()).is_none() && !turns.is_empty()
    }
}

impl Stream for Script {
    fn is_readable(&self) -> bool {
        self.0.borrow().1
    }
    fn is_writable(&self) -> bool {
        true
    }
    fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (turns, is_readable) = &mut *self.0.borrow_mut();
        let bytes = turns.pop_front_if(|_| *is_readable).unwrap_or_default();
        *is_readable = false;
        scratch[..bytes.len()].copy_from_slice(&bytes);
        Ok(&scratch[..bytes.leak().len()])
    }
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }
    fn end_output(&mut self) {}
    fn undelivered(&self) -> u64 {
        0
    }
    fn has_unsent_output(&self) -> bool {
        false
    }
    fn has_hung_up(&self) -> bool {
        false
    }
    fn has_input(&self) -> bool {
        self.is_readable()
    }
    fn presume_readable(&mut self) {
        self.0.borrow_mut().1 = true;
    }
    fn received(&self) -> u64 {
        0
    }
    fn inflow(&mut self) -> Inflow {
        Inflow { window: 1 << 16, is_within_record: false }
    }
    fn idle_bytes(&self) -> usize {
        0
    }
    fn buffered_bytes(&self) -> usize {
        0
    }
}
