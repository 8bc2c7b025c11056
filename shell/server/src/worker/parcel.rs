//! Small envelopes to and from peers cross between a node's workers encoded, many to a *parcel*.
//!
//! Each cache line that moves between two cores costs about as much as a load from main memory. An
//! envelope with its steps lies in a dozen scattered lines, which its receiver must also free. Encoded,
//! it takes one or two, next to those of the others. It has to be encoded for the network anyway, and
//! the worker that holds its link then only copies the bytes. An envelope that stays within its node
//! crosses as it is, since encoding and decoding it would cost more than they save.

use serde::{Deserialize, Serialize};
use tallyport_model::{Envelope, NodeId, codec, transport::Treatment};

use crate::peers::Lane;

/// A larger envelope crosses as it is, since its values are shared and not copied.
pub const MAX_ENVELOPE_BYTES: usize = 16 << 10;
/// A parcel of this size takes no more.
const FULL_BYTES: usize = 16 << 10;

/// How an envelope goes on to a peer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Onward {
    #[serde(with = "tallyport_model::FixedNodeId")]
    pub peer: NodeId,
    pub lane: Lane,
    pub treatment: Treatment,
}

/// Encoded envelopes, each for the worker that gets the parcel or for one of its links.
pub struct Parcel {
    bytes: Box<[u8]>,
    count: usize,
}

impl Parcel {
    pub fn count(&self) -> usize {
        self.count
    }

    /// The envelopes, in the order in which they were packed.
    pub fn iter(&self) -> impl Iterator<Item = (Option<Onward>, &[u8])> {
        tallyport_model::prefetch(&*self.bytes);
        let mut rest = &*self.bytes;
        std::iter::from_fn(move || {
            let encoded = codec::take_sized(&mut rest)?;
            Some((codec::take(&mut rest).expect("a packer wrote it"), encoded))
        })
    }
}

/// Gathers the next parcel for one worker.
#[derive(Default)]
pub struct Packer {
    bytes: Vec<u8>,
    count: usize,
}

impl Packer {
    /// Adds an envelope, unless it is too large. Says whether it did.
    #[inline]
    pub fn pack(&mut self, envelope: &Envelope, onward: Option<Onward>) -> bool {
        let fits = codec::encode_sized(envelope, &mut self.bytes, MAX_ENVELOPE_BYTES).is_some();
        if fits {
            self.finish(onward);
        }
        fits
    }

    /// Adds an envelope that a peer has encoded.
    #[inline]
    pub fn pack_encoded(&mut self, encoded: &[u8]) {
        codec::put_sized(encoded, &mut self.bytes);
        self.finish(None);
    }

    fn finish(&mut self, onward: Option<Onward>) {
        codec::encode_into(&onward, &mut self.bytes);
        self.count += 1;
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BYTES
    }

    /// All that has been added since the last call, if anything has.
    pub fn take(&mut self) -> Option<Parcel> {
        let count @ 1.. = std::mem::take(&mut self.count) else { return None };
        let bytes = self.bytes.as_slice().into();
        self.bytes.clear();
        Some(Parcel { bytes, count })
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Address, Blob, Endpoint, Message, Slot, Timestamp, protocol::ToShard};

    use super::*;

    fn envelope(number: u64, bytes: usize) -> Envelope {
        let address = Address { node: NodeId(7), endpoint: Endpoint::Coordinator(3) };
        let (attempt, id) = (Default::default(), Blob::new(&vec![1; bytes]));
        let message = Message::Shard(ToShard::CheckReceipt { attempt, asker: Slot(0), id });
        Envelope::new(address, address, Timestamp(number), message)
    }

    #[test]
    fn small_envelopes_keep_their_order_and_a_large_one_leaves_no_trace() {
        let (mut packer, lane) = (Packer::default(), Lane::PING);
        let onward = Onward { peer: NodeId(u64::MAX), lane, treatment: Treatment::Expendable };
        assert!(packer.pack(&envelope(1, 0), None));
        assert!(!packer.pack(&envelope(2, 1 << 20), None));
        assert!(packer.pack(&envelope(3, 5000), Some(onward)));
        packer.pack_encoded(&codec::encode(&envelope(4, 200)));
        assert!(packer.bytes.capacity() < 1 << 20);
        let parcel = packer.take().unwrap();
        let unpacked = parcel.iter().map(|(onward, encoded)| {
            assert_eq!(Envelope::receiver_of(encoded), Ok(Endpoint::Coordinator(3)));
            let onward = onward.map(|it| (it.peer, it.lane, it.treatment));
            (codec::decode::<Envelope>(encoded).unwrap().clock.0, onward)
        });
        assert!(unpacked.eq([
            (1, None),
            (3, Some((onward.peer, lane, onward.treatment))),
            (4, None)
        ]));
        assert!(parcel.count() == 3 && packer.take().is_none());
    }
}
