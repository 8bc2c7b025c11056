//! A non-blocking byte stream that makes no system call whose result is already known.
//!
//! Every byte to or from a client or a peer passes through [`Socket::read`] and [`Socket::write`],
//! so this is the one place that knows of encryption.

use std::io::{self, ErrorKind, Read, Write};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use tallyport_connections::{Inflow, Stream};
use tallyport_model::health::PacketCount;
use tallyport_tls::Tunnel;

/// The most that one read takes during a handshake.
const HANDSHAKE_READ: usize = 4 << 10;
/// About what a tunnel's keys and its smallest buffers take.
const TLS_STATE_BYTES: usize = 12 << 10;

/// No larger window can be offered to a new connection.
const MAX_FIRST_WINDOW: u64 = 64 << 10;
/// This is supposed where the kernel does not say.
const SMALL_WINDOW: u64 = 4 << 10;

/// A TCP stream, its TLS state if any, and what edge-triggered events have said of its readiness.
pub struct Socket {
    stream: TcpStream,
    tunnel: Option<Box<Tunnel>>,
    readable: bool,
    writable: bool,
    /// The end of the stream raises no event of its own if it arrives together with data.
    hung_up: bool,
    received: u64,
    least_window: u64,
}

impl Socket {
    /// The stream may still be connecting: nothing is tried until an event says that it can be.
    pub fn new(stream: TcpStream) -> Socket {
        // This fails only on a broken connection, which the first read reports.
        _ = stream.set_nodelay(true);
        Socket {
            stream,
            tunnel: None,
            readable: false,
            writable: false,
            hung_up: false,
            received: 0,
            least_window: MAX_FIRST_WINDOW,
        }
    }

    /// Encrypts a new socket, if there is a tunnel.
    pub fn with_tls(self, tunnel: Option<Tunnel>) -> Socket {
        Socket { tunnel: tunnel.map(Box::new), ..self }
    }

    /// Takes the handshake as far as it can go, and says whether it is over. Reading does it too.
    pub fn advance_handshake(&mut self) -> io::Result<bool> {
        let is_over =
            |socket: &Socket| socket.tunnel.as_ref().is_none_or(|tunnel| !tunnel.is_handshaking());
        self.write(&[])?;
        while self.readable && !is_over(self) {
            self.receive(&mut [0; HANDSHAKE_READ])?;
        }
        Ok(is_over(self))
    }

    /// Has the kernel take no more while it holds this many bytes that it has not yet sent. Bytes
    /// in flight do not count, so this does not slow a long link. Only Linux can do it.
    pub fn limit_unsent(&self, bytes: u32) {
        #[cfg(target_os = "linux")]
        // Without the limit the link still works, and only its queue is longer.
        let _ = socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(bytes);
        #[cfg(not(target_os = "linux"))]
        let _ = bytes;
    }

    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "the socket libraries do not offer TCP_INFO")]
    fn tcp_info(&self) -> Option<libc::tcp_info> {
        let socket = std::os::fd::AsRawFd::as_raw_fd(&self.stream);
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let out = (&raw mut info).cast();
            (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &mut length), info)
        };
        (status == 0).then_some(info)
    }

    /// The kernel's totals of the packets with data that it has sent. They wrap around.
    #[cfg(target_os = "linux")]
    pub fn packets_sent(&self) -> Option<PacketCount> {
        let info = self.tcp_info()?;
        Some(PacketCount { sent: info.tcpi_data_segs_out, retransmitted: info.tcpi_total_retrans })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn packets_sent(&self) -> Option<PacketCount> {
        None
    }

    pub fn peer_address(&self) -> Option<std::net::SocketAddr> {
        self.stream.peer_addr().ok()
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    /// Records the readiness that the poller has reported.
    pub fn handle_event(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    /// About the memory in which TLS holds bytes on their way in or out.
    pub fn buffered_bytes(&self) -> usize {
        self.tunnel.as_ref().map_or(0, |tunnel| tunnel.buffered_bytes())
    }

    pub fn is_readable(&self) -> bool {
        self.readable || self.has_plaintext()
    }

    /// Reads at most once. The end of the stream is [`ErrorKind::UnexpectedEof`].
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let count = if self.readable && !self.has_plaintext() { self.receive(scratch)? } else { 0 };
        Ok(match &mut self.tunnel {
            Some(tunnel) => tunnel.take(scratch),
            None => &scratch[..count],
        })
    }

    fn has_plaintext(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.has_plaintext())
    }

    fn receive(&mut self, scratch: &mut [u8]) -> io::Result<usize> {
        match self.stream.read(scratch) {
            Ok(0) => {
                self.readable = false;
                Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end"))
            }
            Ok(count) => {
                self.received += count as u64;
                // A short read has emptied the kernel's buffer, and more data will raise an event.
                self.readable = count == scratch.len() || self.hung_up;
                if let Some(tunnel) = &mut self.tunnel {
                    tunnel.receive(&scratch[..count], &mut self.stream)?;
                }
                Ok(count)
            }
            Err(error) => self.readable_after(error).map(|()| 0),
        }
    }

    /// Writes once, and says how much was taken. The rest must be offered again, unchanged.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(tunnel) = self.tunnel.as_mut().filter(|_| self.writable) {
            let count = tunnel.write(bytes, &mut self.stream)?;
            self.writable = !tunnel.is_blocked();
            return Ok(count);
        }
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

impl Stream for Socket {
    fn is_readable(&self) -> bool {
        Socket::is_readable(self)
    }

    fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        Socket::read(self, scratch)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Socket::write(self, bytes)
    }

    fn buffered_bytes(&self) -> usize {
        Socket::buffered_bytes(self)
    }

    /// What the kernel knows of the input. Only Linux says. It tells the most that it would offer, which
    /// a burst raises at once, so ask first when the socket is new.
    fn inflow(&mut self) -> Inflow {
        let is_within_record = self.tunnel.as_ref().is_some_and(|tunnel| tunnel.is_within_record());
        #[cfg(target_os = "linux")]
        if let Some(info) = self.tcp_info() {
            self.least_window = self.least_window.min(info.tcpi_rcv_ssthresh.into());
            return Inflow { window: self.least_window, is_within_record };
        }
        Inflow { window: self.least_window.min(SMALL_WINDOW), is_within_record }
    }

    fn received(&self) -> u64 {
        self.received
    }

    /// Only Linux says. It counts what has been sent in segments, and not in bytes.
    fn undelivered(&self) -> u64 {
        #[cfg(target_os = "linux")]
        if let Some(info) = self.tcp_info() {
            let sent = u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss);
            return sent + u64::from(info.tcpi_notsent_bytes);
        }
        0
    }

    fn has_unsent_output(&self) -> bool {
        #[cfg(target_os = "linux")]
        if let Some(info) = self.tcp_info() {
            return info.tcpi_notsent_bytes > 0;
        }
        false
    }

    fn has_hung_up(&self) -> bool {
        self.hung_up || self.tunnel.as_ref().is_some_and(|tunnel| tunnel.has_peer_closed())
    }

    fn has_input(&self) -> bool {
        self.is_readable() || self.stream.peek(&mut [0]).is_ok()
    }

    fn presume_readable(&mut self) {
        self.readable = true;
    }

    fn idle_bytes(&self) -> usize {
        if self.tunnel.is_some() { TLS_STATE_BYTES } else { 0 }
    }

    fn is_writable(&self) -> bool {
        self.writable
    }

    fn end_output(&mut self) {
        // These fail only on a broken connection, which the next read reports.
        if let Some(tunnel) = &mut self.tunnel {
            _ = tunnel.close(&mut self.stream);
        }
        _ = self.stream.shutdown(std::net::Shutdown::Write);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_window_that_a_backlog_has_raised_is_not_taken_for_the_one_that_it_filled() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = Socket::new(TcpStream::from_std(listener.accept().unwrap().0));
        let first = socket.inflow().window;
        let sender =
            std::thread::spawn(move || client.write_all(&vec![0; 2 << 20]).map(|()| client));
        while socket.received() < 2 << 20 {
            socket.presume_readable();
            socket.read(&mut vec![0; 64 << 10]).unwrap();
        }
        assert!(socket.inflow().window <= first);
        sender.join().unwrap().unwrap();
    }
}
