//! A non-blocking byte stream that makes no system call whose result is already known.
//!
//! Every byte to or from a client or a peer passes through [`Socket::read`] and [`Socket::write`],
//! so this is the one place that encryption has to wrap.

use std::io::{self, ErrorKind, Read, Write};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};

pub struct Socket {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    /// The end of the stream raises no event of its own if it arrives together with data.
    hung_up: bool,
}

impl Socket {
    /// The stream may still be connecting: nothing is tried until an event says that it can be.
    pub fn new(stream: TcpStream) -> Socket {
        // This fails only on a broken connection, which the first read reports.
        _ = stream.set_nodelay(true);
        Socket { stream, readable: false, writable: false, hung_up: false }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Reads at most once. The end of the stream is [`ErrorKind::UnexpectedEof`].
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.readable {
            return Ok(&[]);
        }
        match self.stream.read(scratch) {
            Ok(0) => {
                self.readable = false;
                Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end"))
            }
            Ok(count) => {
                // A short read has emptied the kernel's buffer, and more data will raise an event.
                self.readable = count == scratch.len() || self.hung_up;
                Ok(&scratch[..count])
            }
            Err(error) => self.readable_after(error).map(|()| &[][..]),
        }
    }

    /// Writes at most once, and says how much was taken.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.writable || bytes.is_empty() {
            return Ok(0);
        }
        // A socket that never blocks is never interrupted either.
        let count = match self.stream.write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.writable = count == bytes.len();
        Ok(count)
    }

    fn readable_after(&mut self, error: io::Error) -> io::Result<()> {
        self.readable = false;
        if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) }
    }
}
