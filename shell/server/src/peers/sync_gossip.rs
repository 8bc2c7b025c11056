//! How a link passes on the node's [`SyncCounts`].
//!
//! Each frame begins with how far the counts have risen since the last, and they are learned before its
//! packet is read. A connection loses no frame, and in a large cluster nearly every count has risen a
//! little. So the rises are listed for every slot, in about two bits each.
//!
//! ```text
//! gossip   tables | 0
//! table    slots: varint | one row for every 32 slots
//! row      width: u8 | its rises, of that many bits each | the node of each slot that rises from zero
//! ```

use std::sync::Arc;

use tallyport_model::{
    NodeId,
    codec::{self, Malformed},
    sync_clock::SyncCounts,
};

const ROW: usize = 32;
const MAX_SLOTS: usize = 1 << u16::BITS;

type Row = [u64; ROW];

pub struct GossipSender {
    counts: Arc<SyncCounts>,
    /// The node at the other end, and its slot once it has one.
    peer: (Option<NodeId>, Option<u16>),
    /// How many slots it has looked at, and what it has sent of each.
    slots: usize,
    sent: Vec<Row>,
}

impl GossipSender {
    pub fn new(counts: Arc<SyncCounts>, peer: Option<NodeId>) -> GossipSender {
        GossipSender { counts, peer: (peer, None), slots: 0, sent: Vec::new() }
    }

    pub fn append_to(&mut self, frame: &mut Vec<u8>) {
        let GossipSender { counts, peer: (peer, peer_slot), slots, sent } = self;
        let known = std::mem::replace(slots, counts.slot_count());
        for slot in (known..*slots).map(|slot| slot as u16) {
            if Some(counts.node(slot)) == *peer {
                *peer_slot = Some(slot);
            }
        }
        sent.resize(slots.div_ceil(ROW), [0; ROW]);
        // The peer's latest count is read first, so that the former one is no older than it.
        let (latest, former) =
            peer_slot.map_or((0, 0), |slot| (counts.count(slot), counts.former_count(slot)));
        let peer_slot = peer_slot.map(usize::from);
        let with_peers = |first, mut row: Row, count| {
            if let Some(slot) = peer_slot.filter(|slot| slot / ROW * ROW == usize::from(first)) {
                row[slot % ROW] = count;
            }
            row
        };
        if latest > 0 && peer_slot.is_some_and(|slot| former > sent[slot / ROW][slot % ROW]) {
            append_table(
                counts,
                (sent, *slots),
                |first| with_peers(first, [0; ROW], former),
                frame,
            );
        }
        let target = |first| with_peers(first, counts.row(first), latest);
        append_table(counts, (sent, *slots), target, frame);
        frame.push(0);
    }
}

/// Brings what has been `sent` of so many slots up to the `target` of each row. With no rise, it appends nothing.
fn append_table(
    counts: &SyncCounts,
    (sent, slots): (&mut [Row], usize),
    target: impl Fn(u16) -> Row,
    frame: &mut Vec<u8>,
) {
    let (start, mut has_news) = (frame.len(), false);
    codec::encode_into(&slots, frame);
    for (first, sent) in (0..slots).step_by(ROW).zip(sent) {
        // A slot that has just been taken waits for the next frame.
        let (mut rises, used) = (target(first as u16), ROW.min(slots - first));
        rises[used..].fill(0);
        // Counts are below 2^63, so the signs say which is larger, and these loops need no branch.
        let (mut all, mut any_first) = (0, 0);
        for (sent, rise) in sent.iter_mut().zip(&mut rises) {
            let difference = rise.wrapping_sub(*sent);
            *rise = difference & (difference >> 63).wrapping_sub(1);
            any_first |= sent.wrapping_sub(1) & rise.wrapping_neg();
            (*sent, all) = (sent.wrapping_add(*rise), all | *rise);
        }
        let width = u64::BITS - all.leading_zeros();
        frame.push(width as u8);
        if width > 0 {
            has_news = true;
            pack(&rises[..used], width, frame);
        }
        if any_first >> 63 == 1 {
            for nth in (0..used).filter(|&nth| rises[nth] > 0 && rises[nth] == sent[nth]) {
                codec::encode_into(&counts.node((first + nth) as u16), frame);
            }
        }
    }
    if !has_news {
        frame.truncate(start);
    }
}

fn pack(rises: &[u64], width: u32, frame: &mut Vec<u8>) {
    let (mut word, mut used) = (0, 0);
    for &rise in rises {
        word |= rise << used;
        used += width;
        if used >= u64::BITS {
            frame.extend_from_slice(&u64::to_le_bytes(word));
            used -= u64::BITS;
            word = rise.unbounded_shr(width - used);
        }
    }
    frame.extend_from_slice(&word.to_le_bytes()[..used.div_ceil(8) as usize]);
}

/// What has been heard of each of the sender's slots.
#[derive(Default)]
pub struct GossipReceiver {
    /// Zero until the slot first rises.
    heard: Vec<u64>,
    /// This node's own slot for each count.
    own_slots: Vec<u16>,
}

impl GossipReceiver {
    /// Learns the gossip at the front of `bytes`, and takes it away.
    pub fn receive(&mut self, bytes: &mut &[u8], counts: &SyncCounts) -> Result<(), Malformed> {
        while let slots @ 1.. = codec::take::<usize>(bytes)? {
            if slots > MAX_SLOTS {
                return Err(Malformed::new("too many nodes have counts"));
            }
            self.heard.resize(self.heard.len().max(slots), 0);
            self.own_slots.resize(self.heard.len(), 0);
            let rows = self.heard[..slots].chunks_mut(ROW).zip(self.own_slots.chunks_mut(ROW));
            for (heard, own_slots) in rows {
                receive_row(heard, own_slots, bytes, counts)?;
            }
        }
        Ok(())
    }
}

fn receive_row(
    heard: &mut [u64],
    own_slots: &mut [u16],
    bytes: &mut &[u8],
    counts: &SyncCounts,
) -> Result<(), Malformed> {
    let cut_short = || Malformed::new("a row of counts is cut short or too wide");
    let width = usize::from(*bytes.split_off_first().filter(|it| **it < 64).ok_or_else(cut_short)?);
    if width == 0 {
        return Ok(());
    }
    let packed = bytes.split_off(..(heard.len() * width).div_ceil(8)).ok_or_else(cut_short)?;
    for (rise, (heard, own_slot)) in unpack(packed, width).zip(heard.iter_mut().zip(own_slots)) {
        if *heard == 0 {
            if rise == 0 {
                continue;
            }
            let found = counts.slot_for(codec::take(bytes)?);
            *own_slot = found.ok_or_else(|| Malformed::new("too many nodes have counts"))?;
        }
        // Counts follow the wall time, and must leave their owner room to go on.
        *heard = heard.wrapping_add(rise);
        if i64::try_from(*heard).is_err() {
            return Err(Malformed::new("a count of writes is too high"));
        }
        if rise > 0 {
            counts.raise(*own_slot, *heard);
        }
    }
    Ok(())
}

/// The rises of a row, followed by zeros.
fn unpack(packed: &[u8], width: usize) -> impl Iterator<Item = u64> {
    let (words, rest) = packed.as_chunks();
    let last = rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    let mut words = words.iter().map(|word| u64::from_le_bytes(*word)).chain([last]);
    let (mask, mut word, mut left) = ((1 << width) - 1, 0u64, 0);
    std::iter::repeat_with(move || {
        let mut rise = word;
        if left < width {
            let next = words.next().unwrap_or(0);
            rise |= next << left;
            (word, left) = (next >> (width - left), left + 64 - width);
        } else {
            (word, left) = (word >> width, left - width);
        }
        rise & mask
    })
}

#[cfg(test)]
mod tests {
    use tallyport_model::{ClusterId, Timestamp, sync_clock::SyncClock};

    use super::*;
    use crate::peers::frame::Outbound;

    fn counts_of(node: u64) -> Arc<SyncCounts> {
        Arc::new(SyncCounts::begin(NodeId(node), &SyncClock::default(), Timestamp(0)))
    }

    /// Sends a frame at each call, and returns the size of its gossip.
    fn link(from: &Arc<SyncCounts>, to: &Arc<SyncCounts>) -> impl FnMut() -> usize {
        let mut sender = GossipSender::new(from.clone(), Some(NodeId(2)));
        let mut receiver = GossipReceiver::default();
        move || {
            let mut frame = Vec::new();
            sender.append_to(&mut frame);
            frame.push(7);
            let mut rest = &frame[..];
            receiver.receive(&mut rest, to).unwrap();
            assert_eq!(rest, [7]);
            frame.len() - 1
        }
    }

    #[test]
    fn frames_match_their_golden_bytes() {
        let cluster = Some(ClusterId(9));
        let counts = counts_of(1);
        counts.raise(0, 300);
        let (mut frames, mut gossip) = (Outbound::default(), GossipSender::new(counts, None));
        for packet in [&b"first"[..], b"last"] {
            frames.push(cluster, |frame| {
                gossip.append_to(frame);
                frame.extend(packet);
            });
        }
        let check = |bytes: &[u8]| {
            let sample = ("a packet with news, and one without", bytes);
            tallyport_golden::check_sent_bytes("server::peers::frame", [sample]);
            Ok(bytes.len())
        };
        frames.flush(check).unwrap();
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
        assert_eq!(sizes[1..], [4, 1]);
    }

    #[test]
    fn rises_of_every_width_arrive_and_small_ones_take_about_two_bits() {
        let ([from, to], mut random) = ([1, 2].map(counts_of), fastrand::Rng::with_seed(1));
        (3..402).for_each(|node| from.hear(NodeId(node), 1));
        let mut send = link(&from, &to);
        let sizes = Vec::from_iter((1..60).map(|width| {
            for slot in 1..400 {
                from.raise(slot, from.count(slot) + random.u64(..1 << width));
            }
            let size = send();
            assert!(to.iter().eq(from.iter()), "{width} bits");
            size
        }));
        assert_eq!(sizes[1], 116);
    }

    #[test]
    fn no_damage_to_gossip_makes_reading_it_panic() {
        let (from, mut whole) = (counts_of(1), Vec::new());
        (3..40).for_each(|node| from.hear(NodeId(node), node << 56));
        GossipSender::new(from, None).append_to(&mut whole);
        for (at, byte) in (0..whole.len()).flat_map(|at| [0, 63, 64, 0xff].map(|it| (at, it))) {
            let (mut receiver, to) = (GossipReceiver::default(), counts_of(2));
            assert!(GossipReceiver::default().receive(&mut &whole[..at], &to).is_err());
            let mut damaged = whole.clone();
            damaged[at] = byte;
            _ = (0..3).try_for_each(|_| receiver.receive(&mut &damaged[..], &to));
        }
    }
}
