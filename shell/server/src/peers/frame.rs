//! Frames: how bytes between two nodes are delimited and checked.
//!
//! ```text
//! "TP" | format: u16 | length: u24 | kind: u8 | cluster: u64 | checksum: u64 | payload | gossip | its length: u16
//! ```
//!
//! These are the link's own frames. To a link, a message is one of the [workers' frames](tallyport_model::frame).
//! A frame holds any number of whole messages, or one fragment of a large message. Only a frame whose
//! kind has the bit [`HAS_GOSSIP`] ends with [gossip](super::sync_gossip).
//!
//! Nothing is decoded before its checksum has passed, and memory is spent only on bytes that have
//! really arrived, whatever length a header claims.

use serde::Serialize;
use tallyport_model::{ClusterId, codec, transport::QueueLimits};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LinkError, sync_gossip::GossipSender};

const MAGIC: [u8; 2] = *b"TP";
/// Nodes with different numbers refuse each other, so raising it rules out an upgrade in service.
pub const FORMAT: u16 = 18;
const HEADER_BYTES: usize = 24;
const HAS_GOSSIP: u8 = 0x80;
const MAX_GOSSIP_BYTES: usize = u16::MAX as usize;
/// The largest payload. A frame that is nearly full has room for any message that is not large.
pub const MAX_PAYLOAD: usize = 1 << 20;
const _: () =
    assert!(FULL_FRAME_BYTES + QueueLimits::SERVER.large_message + MAX_GOSSIP_BYTES <= MAX_PAYLOAD);
/// The size of the pieces into which a large message is cut.
pub const FRAGMENT_BYTES: usize = 128 << 10;
/// A frame that has grown this large takes no more messages.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// What an emptied buffer may keep, so that a burst does not cost memory for ever.
const SPARE_BYTES: usize = 2 * FULL_FRAME_BYTES;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Whole messages, perhaps none.
    Messages,
    /// The next piece of a large message. Frames of whole messages may come between its pieces.
    Fragment,
    /// An empty one says that its sender has given the message up.
    LastFragment,
    /// An empty frame of the made-up next release, at which any other release closes the link.
    #[cfg(feature = "next-release")]
    Next,
}

pub struct Frame<'a> {
    pub kind: Kind,
    /// Missing until the sender has joined one.
    pub cluster: Option<ClusterId>,
    pub payload: &'a [u8],
    pub gossip: &'a [u8],
}

/// Takes one frame from the front of `bytes`, if it is all there.
pub fn take<'a>(bytes: &mut &'a [u8], max_payload: usize) -> Result<Option<Frame<'a>>, LinkError> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let word = |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().expect("8 bytes"));
    let (format, length) = ((word(0) >> 16) as u16, (word(0) >> 32) as usize & 0xff_ffff);
    if header[..2] != MAGIC {
        return Err(LinkError::Malformed);
    }
    if format != FORMAT {
        return Err(LinkError::Format(format));
    }
    let kinds = [
        Kind::Messages,
        Kind::Fragment,
        Kind::LastFragment,
        #[cfg(feature = "next-release")]
        Kind::Messages,
    ];
    let Some(&kind) =
        kinds.get(usize::from(header[7] & !HAS_GOSSIP)).filter(|_| length <= max_payload)
    else {
        return Err(LinkError::Malformed);
    };
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if checksum(payload, header[7], word(8)) != word(16) {
        return Err(LinkError::Checksum);
    }
    let (payload, gossip) = match header[7] & HAS_GOSSIP {
        0 => (payload, &[][..]),
        _ => split_gossip(payload).ok_or(LinkError::Malformed)?,
    };
    *bytes = rest;
    Ok(Some(Frame { kind, cluster: (word(8) != 0).then(|| ClusterId(word(8))), payload, gossip }))
}

fn split_gossip(body: &[u8]) -> Option<(&[u8], &[u8])> {
    let (body, length) = body.split_last_chunk()?;
    Some(body.split_at(body.len().checked_sub(u16::from_le_bytes(*length).into())?))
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
        max_payload: usize,
        mut each: impl FnMut(Frame) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let in_place = self.0.is_empty();
        if !in_place {
            self.0.extend_from_slice(fresh);
        }
        let mut rest = if in_place { fresh } else { &self.0 };
        while let Some(frame) = take(&mut rest, max_payload)? {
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

/// Frames waiting for the socket. The last may still be open, and taking messages.
#[derive(Default)]
pub struct Outbound {
    bytes: Vec<u8>,
    written: usize,
    /// Where the open frame's header is.
    open: Option<usize>,
    gossip: Option<GossipSender>,
}

impl Outbound {
    /// Every later frame ends with what `gossip` has to say.
    pub fn with_gossip(self, gossip: GossipSender) -> Outbound {
        Outbound { gossip: Some(gossip), ..self }
    }

    #[cfg(feature = "next-release")]
    pub fn with_next_form(mut self, cluster: Option<ClusterId>) -> Outbound {
        self.open_frame();
        self.seal_as(Kind::Next, cluster);
        self
    }

    /// Adds a small message to the open frame.
    pub fn push(&mut self, message: &impl Serialize, cluster: Option<ClusterId>) {
        self.open_frame();
        codec::encode_into(message, &mut self.bytes);
        self.seal_if_full(cluster);
    }

    /// Adds bytes to the open frame. Even none make a frame.
    pub fn push_bytes(&mut self, bytes: &[u8], cluster: Option<ClusterId>) {
        self.open_frame();
        self.bytes.extend_from_slice(bytes);
        self.seal_if_full(cluster);
    }

    /// Adds a frame that holds the next piece of a large message.
    pub fn push_fragment(&mut self, piece: &[u8], is_last: bool, cluster: Option<ClusterId>) {
        self.seal(cluster);
        self.open_frame();
        self.bytes.extend_from_slice(piece);
        self.seal_as(if is_last { Kind::LastFragment } else { Kind::Fragment }, cluster);
    }

    /// Makes sure that there is a frame, if only an empty one.
    pub fn open_frame(&mut self) {
        if self.open.is_none() {
            self.open = Some(self.bytes.len());
            self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        }
    }

    fn seal_if_full(&mut self, cluster: Option<ClusterId>) {
        if self
            .open
            .is_some_and(|start| self.bytes.len() - start - HEADER_BYTES >= FULL_FRAME_BYTES)
        {
            self.seal(cluster);
        }
    }

    /// Closes the open frame, if there is one.
    pub fn seal(&mut self, cluster: Option<ClusterId>) {
        self.seal_as(Kind::Messages, cluster);
    }

    fn seal_as(&mut self, kind: Kind, cluster: Option<ClusterId>) {
        let Some(mut start) = self.open.take() else { return };
        let mut end = self.bytes.len();
        while self.gossip.as_mut().is_some_and(|gossip| !gossip.append_to(&mut self.bytes)) {
            // Every count must come before the payload, which therefore moves to the next frame.
            let payload: Vec<_> = self.bytes.drain(start + HEADER_BYTES..end).collect();
            self.finish(start, start + HEADER_BYTES, Kind::Messages, cluster);
            start = self.bytes.len();
            self.bytes.extend([0; HEADER_BYTES].into_iter().chain(payload));
            end = self.bytes.len();
        }
        self.finish(start, end, kind, cluster);
    }

    /// Fills in the header of the last frame, which is at `start`. Its gossip begins at `end`.
    fn finish(&mut self, start: usize, end: usize, kind: Kind, cluster: Option<ClusterId>) {
        let mut kind = kind as u8;
        if self.bytes.len() > end {
            let length = u16::try_from(self.bytes.len() - end).expect("the sender stops in time");
            self.bytes.extend_from_slice(&length.to_le_bytes());
            kind |= HAS_GOSSIP;
        }
        let (header, payload) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        let cluster = cluster.map_or(0, |cluster| cluster.0);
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

    /// Seals, and offers all that waits to `write`, which says how much it took. Returns that.
    pub fn flush(
        &mut self,
        cluster: Option<ClusterId>,
        write: impl FnOnce(&[u8]) -> std::io::Result<usize>,
    ) -> std::io::Result<usize> {
        self.seal(cluster);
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
            outbound.flush(CLUSTER, write).unwrap();
        };
        for pair in messages.chunks(2) {
            pair.iter().for_each(|message| outbound.push(message, CLUSTER));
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
            let each = |mut frame: Frame| {
                assert_eq!(frame.cluster, CLUSTER);
                while !frame.payload.is_empty() {
                    received.push(codec::take::<Vec<u8>>(&mut frame.payload).unwrap());
                }
                Ok(())
            };
            inbound.feed(piece, MAX_PAYLOAD, each).unwrap();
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
