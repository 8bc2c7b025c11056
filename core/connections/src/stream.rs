//! What the table of connections needs of a socket.

use std::io;

/// How input reaches a socket, in bytes.
#[derive(Clone, Copy)]
pub struct Inflow {
    /// The least window that the other end is known to be offered while the socket is empty.
    pub window: u64,
    /// Whether TLS holds back the last of it, which is only part of a record.
    pub is_within_record: bool,
}

/// A byte stream that never blocks, and knows its readiness from the events that it has been given.
pub trait Stream {
    /// Whether a read may bring anything.
    fn is_readable(&self) -> bool;

    /// Whether a write may take anything.
    fn is_writable(&self) -> bool;

    /// Reads at most once. The end of the stream is [`io::ErrorKind::UnexpectedEof`].
    fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]>;

    /// Writes once, and says how much was taken. The rest must be offered again, unchanged.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize>;

    /// Tells the other end that nothing more will be written.
    fn end_output(&mut self);

    /// How many written bytes have yet to reach the other end, and would be lost by a reset.
    fn undelivered(&self) -> u64;

    /// Whether some of those have not even set out, as when the other end has no room for them.
    fn has_unsent_output(&self) -> bool;

    /// Whether the other end is known to have finished sending, even if some of that is unread.
    fn has_hung_up(&self) -> bool;

    /// Whether there is anything to read, even if its event has yet to be collected.
    fn has_input(&self) -> bool;

    /// Has the next read try, although no event has come.
    fn presume_readable(&mut self);

    /// How many bytes have been read, before any decryption.
    fn received(&self) -> u64;

    /// What is known of the input. A burst can raise the window, so it is first asked of a new stream.
    fn inflow(&mut self) -> Inflow;

    /// About the memory that it takes although no bytes are on their way.
    fn idle_bytes(&self) -> usize;

    /// About the memory in which it holds bytes on their way in or out.
    fn buffered_bytes(&self) -> usize;
}
