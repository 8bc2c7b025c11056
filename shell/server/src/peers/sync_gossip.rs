//! How a link passes on the node's [`SyncCounts`].
//!
//! Each frame ends with the counts that have risen since the last, and they are learned before its
//! messages are delivered. A link loses no frame, so a count usually takes two bytes: the sender's slot,
//! and the rise. The first mention of a slot also names its node. A rise of zero turns the page: its first
//! byte is the high byte of the slots that follow in this frame.

use std::sync::Arc;

use tallyport_model::{
    NodeId,
    codec::{self, Malformed},
    sync_clock::SyncCounts,
};

/// A frame counts its gossip in 16 bits, and one count takes well under 64 bytes.
const FULL_BYTES: usize = u16::MAX as usize - 64;

pub struct GossipSender {
    counts: Arc<SyncCounts>,
    peer: Option<NodeId>,
    /// By slot.
    sent: Vec<u64>,
}

impl GossipSender {
    pub fn new(counts: Arc<SyncCounts>, peer: Option<NodeId>) -> GossipSender {
        GossipSender { counts, peer, sent: Vec::new() }
    }

    /// Returns whether all that has risen fitted in the frame.
    pub fn append_to(&mut self, frame: &mut Vec<u8>) -> bool {
        let (start, mut open_page) = (frame.len(), 0);
        for (slot, node, count) in self.counts.iter() {
            if frame.len() - start > FULL_BYTES {
                return false;
            }
            let former = if Some(node) == self.peer { self.counts.former_count(slot) } else { 0 };
            let sent = at(&mut self.sent, slot);
            let [page, slot] = slot.to_be_bytes();
            for count in [former, count] {
                if count <= *sent {
                    continue;
                }
                if std::mem::replace(&mut open_page, page) != page {
                    codec::encode_into(&(page, 0u64), frame);
                }
                codec::encode_into(&(slot, count - *sent), frame);
                if std::mem::replace(sent, count) == 0 {
                    codec::encode_into(&node, frame);
                }
            }
        }
        true
    }
}

/// What has been heard of each of the sender's slots.
#[derive(Default)]
pub struct GossipReceiver {
    /// Zero until the slot is first mentioned.
    heard: Vec<u64>,
    /// This node's own slot for each count.
    own_slots: Vec<u16>,
}

impl GossipReceiver {
    pub fn receive(&mut self, mut gossip: &[u8], counts: &SyncCounts) -> Result<(), Malformed> {
        let mut page = 0;
        while !gossip.is_empty() {
            let (slot, rise): (u8, u64) = codec::take(&mut gossip)?;
            if rise == 0 {
                page = slot;
                continue;
            }
            let slot = u16::from_be_bytes([page, slot]);
            let (heard, own_slot) = (at(&mut self.heard, slot), at(&mut self.own_slots, slot));
            if *heard == 0 {
                let found = counts.slot_for(codec::take(&mut gossip)?);
                *own_slot = found.ok_or_else(|| Malformed::new("too many nodes have counts"))?;
            }
            // Counts follow the wall time, and must leave their owner room to go on.
            let count = heard.checked_add(rise).filter(|&it| i64::try_from(it).is_ok());
            *heard = count.ok_or_else(|| Malformed::new("a count of writes is too high"))?;
            counts.raise(*own_slot, *heard);
        }
        Ok(())
    }
}

fn at<T: Default>(slots: &mut Vec<T>, slot: u16) -> &mut T {
    let slot = usize::from(slot);
    slots.resize_with(slots.len().max(slot + 1), T::default);
    &mut slots[slot]
}

#[cfg(test)]
mod tests {
    use tallyport_model::{ClusterId, Timestamp, sync_clock::SyncClock};

    use super::*;
    use crate::peers::frame::{Inbound, MAX_PAYLOAD, Outbound};

    fn counts_of(node: u64) -> Arc<SyncCounts> {
        Arc::new(SyncCounts::begin(NodeId(node), &SyncClock::default(), Timestamp(0)))
    }

    /// Sends a frame at each call, and returns the size of its gossip.
    fn link(from: &Arc<SyncCounts>, to: &Arc<SyncCounts>) -> impl FnMut() -> usize {
        let mut outbound =
            Outbound::default().with_gossip(GossipSender::new(from.clone(), Some(NodeId(2))));
        let mut receiver = GossipReceiver::default();
        move || {
            let (mut size, mut payload) = (0, Vec::new());
            outbound.push(&7u8, None);
            let write = |bytes: &[u8]| {
                let fed = Inbound::default().feed(bytes, MAX_PAYLOAD, |frame| {
                    assert!(payload.is_empty(), "a count came after the message");
                    payload = frame.payload.to_vec();
                    size += frame.gossip.len();
                    receiver.receive(frame.gossip, to).unwrap();
                    Ok(())
                });
                assert!(fed.is_ok());
                Ok(bytes.len())
            };
            outbound.flush(None, write).unwrap();
            assert_eq!(payload, [7]);
            size
        }
    }

    #[test]
    fn frames_match_their_golden_bytes() {
        let cluster = Some(ClusterId(9));
        let counts = counts_of(1);
        counts.raise(0, 300);
        let mut frames = Outbound::default().with_gossip(GossipSender::new(counts, None));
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
    fn thousands_of_counts_come_before_the_message() {
        let [from, to] = [1, 2].map(counts_of);
        (3..10_003).for_each(|node| from.hear(NodeId(node << 40), node << 48));
        let mut send = link(&from, &to);
        send();
        assert_eq!(to.iter().count(), 10_000);
        assert!(to.iter().eq(from.iter()));
        from.raise(1000, 1 << 62);
        send();
        assert!(to.iter().eq(from.iter()));
    }

    #[test]
    fn a_node_hears_of_its_lost_write_though_its_next_run_is_known_already() {
        let [from, to] = [1, 2].map(counts_of);
        let latest = to.stamp(true).count;
        to.synced(latest);
        [7, latest].into_iter().for_each(|count| from.hear(NodeId(2), count));
        link(&from, &to)();
        assert_eq!(to.latest_heard(tallyport_model::sync_clock::LostWrite::UpToLastRun), 7);
    }

    #[test]
    fn a_count_is_passed_on_by_a_node_that_writes_nothing() {
        let [first, middle, last] = [1, 2, 3].map(counts_of);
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
