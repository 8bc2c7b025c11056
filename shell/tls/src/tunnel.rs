//! One TLS connection, without its socket.
//!
//! Bytes count as written only once the socket has taken all that they became. So a caller whose
//! queue is empty has nothing left in here, and needs no other care than over plain TCP.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use rustls::{
    Connection, Error, InvalidMessage, client::verify_server_name, pki_types::ServerName,
    server::ParsedCertificate,
};

/// The most that is encrypted ahead of the socket. The rest waits with the caller.
const MAX_ENCRYPTED_BYTES: usize = 128 << 10;
/// The most that rustls keeps of what has arrived: a message of the handshake, and one record more.
const MAX_UNFINISHED_BYTES: usize = 82 << 10;
/// What the emptied buffer of plain text may keep.
const SPARE_BYTES: usize = 16 << 10;

/// A record begins with so many bytes, of which the last two are the length of the rest.
const HEADER_BYTES: u8 = 5;

/// How far the record that is arriving has got, which rustls does not tell.
#[derive(Default)]
struct Record {
    header_bytes: u8,
    missing_bytes: usize,
}

impl Record {
    fn advance(&mut self, mut arrived: &[u8]) {
        while let [first, rest @ ..] = arrived {
            if self.header_bytes < HEADER_BYTES {
                self.header_bytes += 1;
                self.missing_bytes = (self.missing_bytes << 8 | usize::from(*first)) & 0xffff;
                arrived = rest;
            } else {
                let count = self.missing_bytes.min(arrived.len());
                self.missing_bytes -= count;
                arrived = &arrived[count..];
            }
            if self.header_bytes == HEADER_BYTES && self.missing_bytes == 0 {
                self.header_bytes = 0;
            }
        }
    }
}

/// The TLS state of one connection. Each call borrows the socket that it needs.
pub struct Tunnel {
    connection: Connection,
    /// A name that the other end's certificate has yet to be checked for.
    required_name: Option<ServerName<'static>>,
    /// Decrypted, and not yet taken.
    plaintext: Vec<u8>,
    /// How many of the caller's next bytes are encrypted already.
    encrypted: usize,
    /// At least as many bytes as have arrived and are kept until their record or message is whole.
    unfinished: usize,
    record: Record,
    has_peer_closed: bool,
}

impl Tunnel {
    pub(crate) fn new(
        connection: Result<impl Into<Connection>, Error>,
        required_name: Option<ServerName<'static>>,
    ) -> io::Result<Tunnel> {
        let mut connection: Connection = connection.map_err(io::Error::other)?.into();
        connection.set_buffer_limit(Some(MAX_ENCRYPTED_BYTES));
        Ok(Tunnel {
            connection,
            required_name,
            plaintext: Vec::new(),
            encrypted: 0,
            unfinished: 0,
            record: Record::default(),
            has_peer_closed: false,
        })
    }

    /// Whether the handshake is unfinished, so that nothing can be written yet.
    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the other end has proved that it holds a certificate from a trusted authority.
    pub fn has_certificate(&self) -> bool {
        !self.is_handshaking() && self.connection.peer_certificates().is_some()
    }

    /// Whether the socket was too full for the last write.
    pub fn is_blocked(&self) -> bool {
        self.connection.wants_write()
    }

    /// Whether decrypted bytes are waiting for [`Tunnel::take`].
    pub fn has_plaintext(&self) -> bool {
        !self.plaintext.is_empty()
    }

    /// Whether the other end has sent its close_notify.
    pub fn has_peer_closed(&self) -> bool {
        self.has_peer_closed
    }

    /// Whether some of a record has arrived, and the rest has not.
    pub fn is_within_record(&self) -> bool {
        self.record.header_bytes > 0
    }

    /// About the memory that holds bytes on their way in or out.
    pub fn buffered_bytes(&self) -> usize {
        self.unfinished + self.plaintext.capacity() + self.encrypted
    }

    /// Decrypts what has arrived, and sends what the handshake has to say to that.
    pub fn receive(&mut self, mut arrived: &[u8], socket: &mut impl Write) -> io::Result<()> {
        let was_handshaking = self.is_handshaking();
        let (received, decrypted) = (arrived.len(), self.plaintext.len());
        self.record.advance(arrived);
        // Nothing more is taken once the other end has sent its close_notify.
        while !arrived.is_empty() && self.connection.read_tls(&mut arrived)? > 0 {
            let state = self.connection.process_new_packets();
            self.has_peer_closed |= state.as_ref().is_ok_and(|state| state.peer_has_closed());
            if let Err(error) = state.map(drop).and(self.verify_peer_name()) {
                self.send_alert(&error, socket);
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
            let mut reader = self.connection.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                self.plaintext.extend_from_slice(chunk);
                reader.consume(length);
            }
        }
        // Whatever came before a record that is now whole has gone.
        self.unfinished = match self.plaintext.len() - decrypted {
            0 => self.unfinished + received,
            whole => received.min((self.unfinished + received).saturating_sub(whole)),
        }
        .min(MAX_UNFINISHED_BYTES);
        if was_handshaking { self.flush(socket) } else { Ok(()) }
    }

    /// Moves as much plain text as fits into `buffer`.
    pub fn take<'a>(&mut self, buffer: &'a mut [u8]) -> &'a [u8] {
        let count = self.plaintext.len().min(buffer.len());
        buffer[..count].copy_from_slice(&self.plaintext[..count]);
        self.plaintext.drain(..count);
        self.plaintext.shrink_to(SPARE_BYTES);
        &buffer[..count]
    }

    /// Says how much of `bytes` has gone. The rest must be offered again, unchanged.
    pub fn write(&mut self, bytes: &[u8], socket: &mut impl Write) -> io::Result<usize> {
        let mut written = 0;
        loop {
            self.flush(socket)?;
            if self.is_blocked() || self.is_handshaking() {
                return Ok(written);
            }
            // The caller may offer the same bytes again in smaller pieces.
            let sent = self.encrypted.min(bytes.len() - written);
            (written, self.encrypted) = (written + sent, self.encrypted - sent);
            if written == bytes.len() {
                return Ok(written);
            }
            self.encrypted = self.connection.writer().write(&bytes[written..])?;
            if self.encrypted == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
    }

    /// Tells the other end that it has been sent everything, if the socket has room for that. Without
    /// this close_notify it cannot tell the end of the stream from an attacker's cut.
    pub fn close(&mut self, socket: &mut impl Write) -> io::Result<()> {
        self.connection.send_close_notify();
        self.flush(socket)
    }

    /// Reads the socket at most once, which may bring no plain text yet. Its end is an error.
    pub fn read<'a>(
        &mut self,
        buffer: &'a mut [u8],
        socket: &mut (impl Read + Write),
    ) -> io::Result<&'a [u8]> {
        if !self.has_plaintext() {
            match socket.read(buffer)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.receive(&buffer[..count], socket)?,
            }
        }
        Ok(self.take(buffer))
    }

    fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            match self.connection.write_tls(socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                result => drop(result?),
            }
        }
        Ok(())
    }

    /// Once the handshake is over, checks the other end's certificate for the required name.
    fn verify_peer_name(&mut self) -> Result<(), Error> {
        if let Some(name) = self.required_name.as_ref().filter(|_| !self.is_handshaking()) {
            let shown = self.connection.peer_certificates().and_then(<[_]>::first);
            let shown = shown.ok_or(Error::NoCertificatesPresented)?;
            verify_server_name(&ParsedCertificate::try_from(shown)?, name)?;
            self.required_name = None;
        }
        Ok(())
    }

    /// Tells the other end why it is being dropped, in words that it may understand.
    fn send_alert(&mut self, error: &Error, socket: &mut impl Write) {
        if *error == InvalidMessage::InvalidContentType.into() && self.is_handshaking() {
            _ = socket.write(b"-ERR this port speaks TLS\r\n");
        } else {
            _ = self.flush(socket);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Authority, ClientTls, NODE_NAME, NodeTls, Pem};

    const HOUR: Duration = Duration::from_secs(3600);

    /// A socket that takes only so much more.
    struct Pipe(Vec<u8>, usize);

    impl Write for Pipe {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let taken = bytes.len().min(self.1);
            self.0.extend_from_slice(&bytes[..taken]);
            self.1 -= taken;
            if taken == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(taken) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// Sends until the sender thinks that all has gone, and returns what had arrived by then.
    fn transfer(mut from: Tunnel, mut to: Tunnel, mut bytes: &[u8]) -> io::Result<Vec<u8>> {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut there, mut back) = (Pipe(Vec::new(), 0), Pipe(Vec::new(), usize::MAX));
        let (mut received, mut buffer) = (Vec::new(), [0; 5000]);
        while !bytes.is_empty() {
            let most = 1 << rng.u32(..19);
            there.1 = rng.usize(..most);
            from.receive(&std::mem::take(&mut back.0), &mut there)?;
            bytes = &bytes[from.write(bytes, &mut there)?..];
            to.receive(&std::mem::take(&mut there.0), &mut back)?;
            while to.has_plaintext() {
                received.extend_from_slice(to.take(&mut buffer));
            }
        }
        Ok(received)
    }

    fn cluster() -> (String, Authority, NodeTls) {
        let Pem { certificate, key } = Authority::generate().unwrap();
        let authority = Authority::with_key(&key).unwrap();
        let node = authority.issue_node_certificate(&["db1".into()], HOUR).unwrap();
        let node = NodeTls::new(&certificate, &node).unwrap();
        (certificate, authority, node)
    }

    #[test]
    fn all_that_counts_as_written_arrives_however_the_socket_stalls() {
        let (_, _, node) = cluster();
        let sent: Vec<u8> = (0..1_000_000u32).flat_map(u32::to_le_bytes).collect();
        let received = transfer(node.dial_peer().unwrap(), node.accept_peer().unwrap(), &sent);
        assert!(received.unwrap() == sent);
    }

    #[test]
    fn an_unfinished_hello_counts_as_buffered() {
        let mut tunnel = cluster().2.accept_client(false).unwrap();
        let record = [&b"\x16\x03\x01\x40\x00"[..], &[0; 16_384]].concat();
        let hello = [&b"\x16\x03\x01\x00\x04\x01\x00\xff\x00"[..], &record.repeat(3)].concat();
        for part in hello.chunks(4096) {
            tunnel.receive(part, &mut Vec::new()).unwrap();
        }
        assert_eq!(tunnel.buffered_bytes(), hello.len());
    }

    #[test]
    fn it_is_known_where_records_end_however_they_are_cut() {
        let record = [&b"\x16\x03\x01\x01\x02"[..], &[0; 258]].concat();
        let hello =
            [&b"\x16\x03\x01\x01\x02\x01\x00\xff\x00"[..], &[0; 254], &record.repeat(9)].concat();
        for size in [1, 4, 100, record.len(), 1000] {
            let (mut tunnel, mut received) = (cluster().2.accept_client(false).unwrap(), 0);
            for part in hello.chunks(size) {
                tunnel.receive(part, &mut Vec::new()).unwrap();
                received += part.len();
                assert_eq!(tunnel.is_within_record(), received % record.len() > 0);
            }
        }
    }

    #[test]
    fn only_a_node_of_the_same_authority_passes_for_a_peer() {
        let ((trusted, authority, node), (_, other, _)) = (cluster(), cluster());
        let connects = |own: Option<&Pem>, port: io::Result<Tunnel>| {
            let dialler = ClientTls::new(&trusted, own).unwrap().dial("db1:1").unwrap();
            transfer(dialler, port.unwrap(), b"hello").is_ok()
        };
        let peer = authority.issue_node_certificate(&["db2".into()], HOUR).unwrap();
        let client = authority.issue_client_certificate(NODE_NAME, HOUR).unwrap();
        let foreigner = other.issue_node_certificate(&["db2".into()], HOUR).unwrap();
        let callers = [Some(&peer), Some(&client), Some(&foreigner), None];
        assert_eq!(
            callers.map(|own| connects(own, node.accept_peer())),
            [true, false, false, false]
        );
        let as_clients = callers.map(|own| connects(own, node.accept_client(true)));
        assert_eq!(as_clients, [true, true, false, false]);
        assert!(connects(None, node.accept_client(false)));
        assert!(NodeTls::new(&trusted, &client).is_err());
    }

    #[test]
    fn a_dialler_checks_the_authority_and_the_host() {
        let ((trusted, _, node), (_, _, impostor)) = (cluster(), cluster());
        let reaches = |dialler: io::Result<Tunnel>, node: &NodeTls| {
            transfer(dialler.unwrap(), node.accept_client(false).unwrap(), b"hello").is_ok()
        };
        let client = ClientTls::new(&trusted, None).unwrap();
        assert!(reaches(client.dial("db1:1"), &node));
        assert!(!reaches(client.dial("db2:1"), &node));
        assert!(!reaches(client.dial("db1:1"), &impostor));
        assert!(!reaches(node.dial_peer(), &impostor));
    }
}
