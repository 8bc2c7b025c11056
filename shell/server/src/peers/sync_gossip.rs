//! How a link passes on the node's [`SyncCounts`].
//!
//! Each frame ends with the counts that have risen since the last, and they are learned before its
//! messages are delivered. A link loses no frame, so a count usually takes two bytes: the sender's slot,
//! and the rise. The first mention of a slot also names its node.

use std::sync::Arc;

use tallyport_model::{
    NodeId,
    codec::{self, Malformed},
};
use tallyport_storage::SyncCounts;

pub struct GossipSender {
    counts: Arc<SyncCounts>,
    /// By slot.
    sent: Vec<u64>,
}

impl GossipSender {
    pub fn new(counts: Arc<SyncCounts>) -> GossipSender {
        GossipSender { counts, sent: Vec::new() }
    }

    pub fn append_to(&mut self, frame: &mut Vec<u8>) {
        for (slot, node, count) in self.counts.iter() {
            let sent = std::mem::replace(at(&mut self.sent, slot), count);
            if count > sent {
                codec::encode_into(&(slot, count - sent), frame);
            }
            if sent == 0 {
                codec::encode_into(&node, frame);
            }
        }
    }
}

/// What has been heard of each of the sender's slots.
#[derive(Default)]
pub struct GossipReceiver(Vec<Option<Heard>>);

struct Heard {
    node: NodeId,
    count: u64,
    /// This node's own slot for that count, once it has one.
    slot: Option<u8>,
}

impl GossipReceiver {
    pub fn receive(&mut self, mut gossip: &[u8], counts: &SyncCounts) -> Result<(), Malformed> {
        while !gossip.is_empty() {
            let (slot, rise): (u8, u64) = codec::take(&mut gossip)?;
            let heard = match at(&mut self.0, slot) {
                Some(heard) => heard,
                new => new.insert(Heard { node: codec::take(&mut gossip)?, count: 0, slot: None }),
            };
            // Counts follow the wall time, and must leave their owner room to go on.
            let count = heard.count.checked_add(rise).filter(|&it| i64::try_from(it).is_ok());
            heard.count = count.ok_or_else(|| Malformed::new("a count of writes is too high"))?;
            heard.slot = heard.slot.or_else(|| counts.slot_of(heard.node));
            heard.slot.into_iter().for_each(|slot| counts.raise(slot, heard.count));
        }
        Ok(())
    }
}

fn at<T: Default>(slots: &mut Vec<T>, slot: u8) -> &mut T {
    let slot = usize::from(slot);
    slots.resize_with(slots.len().max(slot + 1), T::default);
    &mut slots[slot]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::frame::{Inbound, MAX_PAYLOAD, Outbound};

    /// Sends a frame at each call, and returns the size of its gossip.
    fn link(from: &Arc<SyncCounts>, to: &Arc<SyncCounts>) -> impl FnMut() -> usize {
        let mut outbound = Outbound::default().with_gossip(GossipSender::new(from.clone()));
        let mut receiver = GossipReceiver::default();
        move || {
            let mut size = 0;
            outbound.push(&7u8, None);
            let write = |bytes: &[u8]| {
                let fed = Inbound::default().feed(bytes, MAX_PAYLOAD, |frame| {
                    assert_eq!(frame.payload, [7]);
                    size = frame.gossip.len();
                    receiver.receive(frame.gossip, to).unwrap();
                    Ok(())
                });
                assert!(fed.is_ok());
                Ok(bytes.len())
            };
            outbound.flush(None, write).unwrap();
            size
        }
    }

    #[test]
    fn frames_match_their_golden_bytes() {
        let cluster = Some(tallyport_model::ClusterId(9));
        let counts = Arc::new(SyncCounts::new(NodeId(1), [(NodeId(1), 0)]));
        counts.raise(0, 300);
        let mut frames = Outbound::default().with_gossip(GossipSender::new(counts));
        frames.push(&7u8, cluster);
        frames.push_fragment(b"first", false, cluster);
        frames.push_fragment(b"last", true, cluster);
        let check = |bytes: &[u8]| {
            let sample = ("a message with gossip, and two fragments", bytes);
            tallyport_golden::check_sent_bytes("server::peers::frame", [sample]);
            Ok(bytes.len())
        };
        frames.flush(cluster, check).unwrap();
    }

    #[test]
    fn a_count_is_passed_on_by_a_node_that_writes_nothing() {
        let members = [1, 2, 3].map(|node| (NodeId(node), 0));
        let [first, middle, last] =
            members.map(|(node, _)| Arc::new(SyncCounts::new(node, members)));
        let (mut one, mut two) = (link(&first, &middle), link(&middle, &last));
        let sizes = [1 << 60, (1 << 60) + 5, (1 << 60) + 5].map(|count| {
            first.raise(0, count);
            one();
            let size = two();
            assert_eq!(last.iter().collect::<Vec<_>>(), [(1, NodeId(1), count)]);
            size
        });
        assert_eq!(sizes[1..], [2, 0]);
    }
}
