//! A connection in memory, for the simulator and for tests.

use std::{
    cell::RefCell,
    collections::VecDeque,
    io::{self, ErrorKind, Read},
    rc::Rc,
};

use crate::{Inflow, Stream};

/// The window that a pipe offers its client.
pub const WINDOW_BYTES: u64 = 64 << 10;

/// The node's end. Like a socket, it learns that it is ready only from [`Pipe::collect_event`].
pub struct Pipe {
    state: Rc<RefCell<State>>,
    is_readable: bool,
    is_writable: bool,
    received: u64,
}

/// The client's end.
pub struct Peer(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    input: VecDeque<u8>,
    /// The next read takes no more than this.
    cut: Option<usize>,
    has_input_ended: bool,
    output: Vec<u8>,
    capacity: usize,
    /// How much of the output reaches the client before it is taken, if not all.
    window: Option<usize>,
    has_output_ended: bool,
    is_reset: bool,
    has_event: bool,
}

/// Makes a connection that holds so many bytes of output. Its client can send any amount.
pub fn open(capacity: usize) -> (Pipe, Peer) {
    let state = Rc::new(RefCell::new(State { capacity, has_event: true, ..State::default() }));
    (
        Pipe { state: state.clone(), is_readable: false, is_writable: false, received: 0 },
        Peer(state),
    )
}

impl Pipe {
    /// Takes note of what the client has done, and says whether the connection is broken.
    pub fn collect_event(&mut self) -> bool {
        let mut state = self.state.borrow_mut();
        state.has_event = false;
        self.is_readable |= !state.input.is_empty() || state.has_input_ended;
        self.is_writable |= state.output.len() < state.capacity;
        state.is_reset
    }
}

impl Stream for Pipe {
    fn is_readable(&self) -> bool {
        self.is_readable
    }

    fn is_writable(&self) -> bool {
        self.is_writable
    }

    fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let state = &mut *self.state.borrow_mut();
        if !std::mem::take(&mut self.is_readable) {
            return Ok(&[]);
        } else if state.input.is_empty() && state.has_input_ended {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let count =
            state.input.len().min(scratch.len()).min(state.cut.take().unwrap_or(usize::MAX));
        state.input.read_exact(&mut scratch[..count])?;
        self.is_readable = !state.input.is_empty() || state.has_input_ended;
        self.received += count as u64;
        Ok(&scratch[..count])
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let state = &mut *self.state.borrow_mut();
        let room = if self.is_writable { state.capacity - state.output.len() } else { 0 };
        let count = bytes.len().min(room);
        state.output.extend_from_slice(&bytes[..count]);
        self.is_writable &= count == bytes.len();
        Ok(count)
    }

    fn end_output(&mut self) {
        self.state.borrow_mut().has_output_ended = true;
    }

    fn undelivered(&self) -> u64 {
        let state = self.state.borrow();
        state.window.map_or(0, |window| state.output.len().saturating_sub(window)) as u64
    }

    fn has_unsent_output(&self) -> bool {
        self.undelivered() > 0
    }

    /// The end of the stream comes behind whatever the window holds back.
    fn has_hung_up(&self) -> bool {
        let state = self.state.borrow();
        state.has_input_ended && state.input.len() as u64 <= WINDOW_BYTES
    }

    fn has_input(&self) -> bool {
        self.is_readable || !self.state.borrow().input.is_empty()
    }

    fn presume_readable(&mut self) {
        self.is_readable = true;
    }

    fn received(&self) -> u64 {
        self.received
    }

    fn inflow(&mut self) -> Inflow {
        Inflow { window: WINDOW_BYTES, is_within_record: false }
    }

    fn idle_bytes(&self) -> usize {
        0
    }

    fn buffered_bytes(&self) -> usize {
        0
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.end_output();
    }
}

impl Peer {
    /// Adds to the node's input.
    pub fn send(&self, bytes: impl AsRef<[u8]>) {
        let mut state = self.0.borrow_mut();
        state.input.extend(bytes.as_ref());
        state.has_event |= !bytes.as_ref().is_empty();
    }

    /// Has the node's next read stop after so many bytes.
    pub fn cut_next_read(&self, bytes: usize) {
        self.0.borrow_mut().cut = Some(bytes);
    }

    /// Lets only so much untaken output reach the client. The rest stays on the node's side.
    pub fn limit_window(&self, bytes: usize) {
        self.0.borrow_mut().window = Some(bytes);
    }

    /// Says that nothing more will be sent.
    pub fn end_input(&self) {
        let mut state = self.0.borrow_mut();
        (state.has_input_ended, state.has_event) = (true, true);
    }

    /// Breaks the connection.
    pub fn reset(&self) {
        let mut state = self.0.borrow_mut();
        (state.is_reset, state.has_event) = (true, true);
    }

    /// How many of the bytes that were sent the node has yet to read.
    pub fn unread(&self) -> usize {
        self.0.borrow().input.len()
    }

    /// Takes what the node has written.
    pub fn take_output(&self) -> Vec<u8> {
        let mut state = self.0.borrow_mut();
        state.has_event |= state.output.len() == state.capacity;
        std::mem::take(&mut state.output)
    }

    /// Whether the node will write no more.
    pub fn has_output_ended(&self) -> bool {
        self.0.borrow().has_output_ended
    }

    /// Whether the node has dropped its end.
    pub fn is_closed(&self) -> bool {
        Rc::strong_count(&self.0) == 1
    }

    /// Whether the node's end has an event to collect.
    pub fn has_event(&self) -> bool {
        self.0.borrow().has_event && !self.is_closed()
    }
}
