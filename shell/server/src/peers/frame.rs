//! Frames: how bytes between two nodes are delimited and checked.
//!
//! ```text
//! "TP" | format: u16 | length: u24 | kind: u8 | cluster: u64 | checksum: u64 | payload
//! ```
//!
//! These are the connection's own frames. The first holds a greeting. Each later one holds
//! [gossip](super::sync_gossip), and then one of the transport's packets or one letter.
//!
//! Nothing is decoded before its checksum has passed, and memory is spent only on bytes that have
//! really arrived, whatever length a header claims.

use tallyport_model::ClusterId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::LinkError;

const MAGIC: [u8; 2] = *b"TP";
/// Nodes with different numbers refuse each other, so raising it rules out an upgrade in service.
pub const FORMAT: u16 = 20;
const HEADER_BYTES: usize = 24;
/// The most that a header can claim.
pub const MAX_PAYLOAD: usize = 0xff_ffff;
/// Only the made-up next release knows a second kind of frame, at which any other closes the connection.
pub const LAST_KIND: u8 = cfg!(feature = "next-release") as u8;
/// What an emptied buffer may keep, so that a burst does not cost memory for ever.
const SPARE_BYTES: usize = 512 << 10;

pub struct Frame<'a> {
    /// Missing until the sender has joined one.
    pub cluster: Option<ClusterId>,
    pub payload: &'a [u8],
}

/// Takes one frame from the front of `bytes`, if it is all there.
pub fn take<'a>(bytes: &mut &'a [u8], max_payload: usize) -> Result<Option<Frame<'a>>, LinkError> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let word = |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().expect("8 bytes"));
    let (format, length) = ((word(0) >> 16) as u16, (word(0) >> 32) as usize & MAX_PAYLOAD);
    if header[..2] != MAGIC {
        return Err(LinkError::Malformed);
    }
    if format != FORMAT {
        return Err(LinkError::Format(format));
    }
    if ![0, LAST_KIND].contains(&header[7]) || length > max_payload {
        return Err(LinkError::Malformed);
    }
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if checksum(payload, header[7], word(8)) != word(16) {
        return Err(LinkError::Checksum);
    }
    *bytes = rest;
    Ok(Some(Frame { cluster: (word(8) != 0).then(|| ClusterId(word(8))), payload }))
}

fn checksum(payload: &[u8], kind: u8, cluster: u64) -> u64 {
    xxh3_64_with_seed(payload, cluster ^ u64::from(kind))
}

/// Bytes that have arrived, and do not yet make a whole frame.
#[derive(Default)]
pub struct Inbound(Vec<u8>);

impl Inbound {
    /// Gives `each` every frame that `fresh` completes.
    pub fn feed(
        &mut self,
        fresh: &[u8],
        mut each: impl FnMut(Frame) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let in_place = self.0.is_empty();
        if !in_place {
            self.0.extend_from_slice(fresh);
        }
        let mut rest = if in_place { fresh } else { &self.0 };
        while let Some(frame) = take(&mut rest, MAX_PAYLOAD)? {
            each(frame)?;
        }
        let left = rest.len();
        if in_place {
            self.0.extend_from_slice(&fresh[fresh.len() - left..]);
        } else if left < self.0.len() {
            self.0.drain(..self.0.len() - left);
            self.0.shrink_to(SPARE_BYTES);
        }
        Ok(())
    }

    /// The memory that is held, which may be more than the bytes that wait.
    pub fn memory(&self) -> usize {
        self.0.capacity()
    }

    pub fn trim(&mut self) {
        self.0.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<Vec<u8>> for Inbound {
    fn from(bytes: Vec<u8>) -> Inbound {
        Inbound(bytes)
    }
}

/// Frames waiting for the socket.
#[derive(Default)]
pub struct Outbound {
    bytes: Vec<u8>,
    written: usize,
}

impl Outbound {
    /// Adds a frame, whose payload is what `fill` appends.
    pub fn push(&mut self, cluster: Option<ClusterId>, fill: impl FnOnce(&mut Vec<u8>)) {
        self.push_kind(0, cluster, fill);
    }

    pub fn push_kind(
        &mut self,
        kind: u8,
        cluster: Option<ClusterId>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) {
        let (start, cluster) = (self.bytes.len(), cluster.map_or(0, |cluster| cluster.0));
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        fill(&mut self.bytes);
        let (header, payload) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        assert!(payload.len() <= MAX_PAYLOAD, "packets and letters are bounded");
        header[..2].copy_from_slice(&MAGIC);
        header[2..4].copy_from_slice(&FORMAT.to_le_bytes());
        header[4..8].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        header[7] = kind;
        header[8..16].copy_from_slice(&cluster.to_le_bytes());
        header[16..].copy_from_slice(&checksum(payload, kind, cluster).to_le_bytes());
    }

    pub fn trim(&mut self) {
        self.bytes.shrink_to_fit();
    }

    pub fn backlog(&self) -> usize {
        self.bytes.len() - self.written
    }

    /// Offers all that waits to `write`, which says how much it took. Returns that.
    pub fn flush(
        &mut self,
        write: impl FnOnce(&[u8]) -> std::io::Result<usize>,
    ) -> std::io::Result<usize> {
        let taken = write(&self.bytes[self.written..])?;
        self.written += taken;
        if self.written >= self.backlog() {
            self.bytes.drain(..self.written);
            self.bytes.shrink_to(SPARE_BYTES);
            self.written = 0;
        }
        Ok(taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: Option<ClusterId> = Some(ClusterId(7));

    fn wire(messages: &[Vec<u8>]) -> Vec<u8> {
        let (mut outbound, mut wire) = (Outbound::default(), Vec::new());
        let mut trickle = |outbound: &mut Outbound| {
            let write = |bytes: &[u8]| {
                wire.extend_from_slice(&bytes[..bytes.len().min(50_000)]);
                Ok(bytes.len().min(50_000))
            };
            outbound.flush(write).unwrap();
        };
        for pair in messages.chunks(2) {
            pair.iter().for_each(|message| outbound.push(CLUSTER, |it| it.extend(message)));
            trickle(&mut outbound);
        }
        while outbound.backlog() > 0 {
            trickle(&mut outbound);
        }
        wire
    }

    #[test]
    fn messages_survive_any_division_of_the_stream() {
        let mut rng = fastrand::Rng::with_seed(1);
        let sent: Vec<Vec<u8>> = (0..40).map(|n| vec![n; rng.usize(..1 << (n % 20))]).collect();
        let wire = wire(&sent);
        let (mut inbound, mut received, mut rest) = (Inbound::default(), Vec::new(), &wire[..]);
        while !rest.is_empty() {
            let most = 1 << rng.u32(..18);
            let piece = rest.split_off(..rng.usize(1..=most).min(rest.len())).unwrap();
            let each = |frame: Frame| {
                assert_eq!(frame.cluster, CLUSTER);
                received.push(frame.payload.to_vec());
                Ok(())
            };
            inbound.feed(piece, each).unwrap();
        }
        assert!(received == sent && inbound.is_empty());
    }

    #[test]
    fn no_flipped_bit_gets_through() {
        let wire = wire(&[b"thirty coins".to_vec()]);
        for bit in 0..wire.len() * 8 {
            let mut damaged = wire.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(take(&mut &damaged[..], MAX_PAYLOAD), Ok(Some(_))), "bit {bit}");
        }
    }
}
