//! One non-blocking connection. It takes no request until its node has answered a greeting, because
//! the kernel goes on accepting connections for a process that is paused.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::SocketAddr,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, net::TcpStream};
use slab::Slab;
use tallyport_tls::{ClientTls, Tunnel};

use super::{Command, Kind, Reply};

/// A node that is running answers within 3 seconds.
pub const SILENCE_MAX: Duration = Duration::from_secs(4);
const REDIAL_AFTER: Duration = Duration::from_millis(250);
/// As many `ASYNC` requests as a node works on for one connection.
pub const ASYNC_MAX: usize = 4096;
/// A connection with this much output that its socket would not take is given no new requests.
const UNSENT_BYTES_MAX: usize = 64 << 10;

/// A node, and what it takes to be let in.
#[derive(Clone)]
pub struct Destination {
    pub address: SocketAddr,
    pub name: String,
    pub tls: Option<ClientTls>,
    pub login: Option<(String, String)>,
    /// Whether the greeting ends with `CLIENT UNORDERED ON`.
    pub is_unordered: bool,
    pub is_low_priority: bool,
}

/// One copy of a request that was sent. A request that is resent after silence may have several.
#[derive(Clone, Copy)]
pub struct Sent {
    /// The request's place in the pool's table. Places are reused, and `serial` tells their users apart.
    pub place: usize,
    pub serial: u64,
    pub at: Instant,
}

pub struct Link {
    pub host: usize,
    pub kind: Kind,
    stream: Option<TcpStream>,
    tunnel: Option<Tunnel>,
    greeted: bool,
    /// How many of the greeting's replies have yet to come.
    greetings_due: usize,
    asks_priority: bool,
    /// When it last connected, closed, began to wait or heard a reply.
    stirred: Instant,
    awaiting: VecDeque<Sent>,
    /// Those sent with `ASYNC`, by their numbers.
    overlapping: Slab<Sent>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Link {
    pub fn new(host: usize, kind: Kind, now: Instant) -> Link {
        Link {
            host,
            kind,
            stream: None,
            tunnel: None,
            greeted: false,
            greetings_due: 0,
            asks_priority: false,
            stirred: now - REDIAL_AFTER,
            awaiting: VecDeque::new(),
            overlapping: Slab::new(),
            input: Vec::new(),
            output: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.greeted && self.awaiting.is_empty() && self.overlapping.is_empty()
    }

    pub fn is_open(&self) -> bool {
        self.greeted
    }

    /// For how long it has owed a reply and brought none.
    pub fn silence(&self, now: Instant) -> Duration {
        if self.is_idle() { Duration::ZERO } else { now - self.stirred }
    }

    /// How many more requests it can take, if it may have `window` of them in flight.
    pub fn room(&self, window: usize) -> usize {
        let takes_more = self.greeted && self.output.len() < UNSENT_BYTES_MAX;
        if takes_more {
            window.saturating_sub(self.overlapping.len() + self.awaiting.len())
        } else {
            0
        }
    }

    /// Dials if it is time to, and fails if the node has been silent for longer than `silence_max`.
    pub fn tend(
        &mut self,
        to: &Destination,
        (registry, token): (&Registry, Token),
        silence_max: Duration,
        now: Instant,
    ) -> io::Result<()> {
        let quiet = now - self.stirred;
        if self.stream.is_none() && quiet >= REDIAL_AFTER {
            let mut stream = TcpStream::connect(to.address)?;
            stream.set_nodelay(true)?;
            registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            self.tunnel = to.tls.as_ref().map(|tls| tls.dial(&to.name)).transpose()?;
            let greeting = match &to.login {
                Some((user, password)) => {
                    Command::new(&[b"AUTH", user.as_bytes(), password.as_bytes()])
                }
                None => Command::new(&[b"PING"]),
            };
            greeting.write_to(&mut self.output);
            if to.is_unordered {
                Command::new(&[b"CLIENT", b"UNORDERED", b"ON"]).write_to(&mut self.output);
            }
            if to.is_low_priority {
                Command::new(&[b"CLIENT", b"PRIORITY", b"LOW"]).write_to(&mut self.output);
            }
            self.greetings_due = 1 + usize::from(to.is_unordered) + usize::from(to.is_low_priority);
            self.asks_priority = to.is_low_priority;
            (self.stream, self.stirred) = (Some(stream), now);
        } else if self.stream.is_some() && !self.is_idle() && quiet > silence_max {
            return Err(ErrorKind::TimedOut.into());
        }
        Ok(())
    }

    /// Adds a request to the output, which [`Link::flush`] sends.
    pub fn push(&mut self, command: &Command, sent: Sent, overlap: bool) {
        if self.is_idle() {
            self.stirred = sent.at;
        }
        if overlap {
            command.write_async(self.overlapping.insert(sent), &mut self.output);
        } else {
            command.write_to(&mut self.output);
            self.awaiting.push_back(sent);
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while let Some(stream) = self.stream.as_mut().filter(|_| !self.output.is_empty()) {
            let written = match &mut self.tunnel {
                Some(tunnel) => tunnel.write(&self.output, stream),
                None => stream.write(&self.output),
            };
            match written {
                Ok(0) => break,
                Ok(written) => drop(self.output.drain(..written)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads what has arrived, and hands over each request that now has its reply.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        mut answered: impl FnMut(Sent, Reply),
    ) -> io::Result<()> {
        while let Some(stream) = &mut self.stream {
            match stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => {
                    match &mut self.tunnel {
                        Some(tunnel) => {
                            tunnel.receive(&scratch[..count], stream)?;
                            while tunnel.has_plaintext() {
                                self.input.extend_from_slice(tunnel.take(scratch));
                            }
                        }
                        None => self.input.extend_from_slice(&scratch[..count]),
                    }
                    // A short read has emptied the socket, which spares a system call to learn so.
                    if count < scratch.len() {
                        break;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let mut unread = self.input.as_slice();
        while let Some(mut reply) = Reply::split(&mut unread) {
            self.stirred = now;
            match self.awaiting.pop_front() {
                Some(request) => answered(request, reply),
                // A server that knows no priorities refuses the last greeting, and serves the link all the same.
                None if !self.greeted
                    && (reply.error().is_none()
                        || self.asks_priority && self.greetings_due == 1) =>
                {
                    self.greetings_due -= 1;
                    self.greeted = self.greetings_due == 0;
                }
                None => {
                    let stub = reply.array_of(2).and_then(|()| reply.integer()).ok();
                    let request = stub.and_then(|stub| self.overlapping.try_remove(stub));
                    answered(request.ok_or(ErrorKind::InvalidData)?, reply);
                }
            }
        }
        self.input.drain(..self.input.len() - unread.len());
        // The greeting has been waiting if that was the end of a handshake.
        self.flush()
    }

    /// Hangs up, and gives back the requests whose replies will now never come.
    pub fn close(&mut self, now: Instant) -> Vec<Sent> {
        // A connection that had been working is dialled again at once, as client libraries do.
        self.stirred = if self.greeted { now - REDIAL_AFTER } else { now };
        (self.stream, self.greeted) = (None, false);
        self.input.clear();
        self.output.clear();
        self.awaiting.drain(..).chain(self.overlapping.drain()).collect()
    }
}
