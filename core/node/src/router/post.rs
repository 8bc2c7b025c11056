//! The frames that a worker is filling: one for each other worker that it has something for.
//!
//! Control messages have frames of their own, since they overtake the others. A frame is closed early
//! when it is full, and a message that must travel alone closes the one that came before it.

use tallyport_model::{
    Address, Endpoint, HashMap, NodeId,
    frame::{FramePool, OpenFrame, Route, WorkerId},
    records::Encode,
    transport::Handling,
};

use crate::limits::router_post::{FULL_BYTES, MOST_OPEN, MOST_UNLIKE_NODES, SLOT_BITS};

/// Whom a frame is for: a node, and one of its workers together with whether the frame is for control.
type Key = (NodeId, u32);

pub(super) struct Post {
    here: WorkerId,
    /// The nodes that have another number of workers than this one. In most clusters there is none.
    unlike: HashMap<NodeId, u16>,
    /// The first is for this worker itself, and is always there.
    open: Vec<(OpenFrame, Key)>,
    /// A hash table of the others' places, in which zero is free. It takes only eight lines of the cache.
    places: [u8; 1 << SLOT_BITS],
    /// Whether one of the others has been closed early, and so may have no record.
    may_have_empty: bool,
    /// The frames that take no more records, oldest first.
    pub closed: Vec<OpenFrame>,
    pub pool: FramePool,
}

impl Post {
    pub fn new(here: WorkerId) -> Post {
        let (unlike, may_have_empty, closed, pool) = Default::default();
        let open =
            vec![(OpenFrame::new(Route { from: here, to: here }, Vec::new()), (here.node, 0))];
        Post { here, unlike, open, places: [0; _], may_have_empty, closed, pool }
    }

    /// A frame has come from this worker, which says how many its node has.
    #[inline]
    pub fn note_sender(&mut self, WorkerId { node, of, .. }: WorkerId) {
        if of == self.here.of || of == 0 || node == self.here.node {
            if !self.unlike.is_empty() {
                self.unlike.remove(&node);
            }
        } else if self.unlike.insert(node, of).is_none() && self.unlike.len() > MOST_UNLIKE_NODES {
            self.unlike.clear();
        }
    }

    #[inline(always)]
    pub fn are_all_alike(&self) -> bool {
        self.unlike.is_empty()
    }

    /// The worker that owns an address, as far as is known.
    #[inline(always)]
    fn owner(&self, Address { node, endpoint }: Address) -> WorkerId {
        let of = if self.unlike.is_empty() { self.here.of } else { self.workers_of(node) };
        WorkerId { node, index: endpoint.worker(of), of }
    }

    #[inline(never)]
    fn workers_of(&self, node: NodeId) -> u16 {
        self.unlike.get(&node).copied().unwrap_or(self.here.of)
    }

    /// Adds a message to the frame for its receiver's worker.
    #[inline(always)]
    pub fn push(&mut self, from: Endpoint, to: Address, message: &impl Encode, handling: Handling) {
        let worker = self.owner(to);
        let place = match worker == self.here {
            true => 0,
            false => self.place_for(worker, handling.contains(Handling::CONTROL)),
        };
        let is_alone = handling.intersects(Handling::ALONE);
        if is_alone {
            self.close(place);
        }
        let frame = &mut self.open[place].0;
        if let Some(earlier) = frame.push_within(FULL_BYTES, from, to.endpoint, message) {
            self.closed.push(earlier);
        }
        if is_alone || frame.size() > FULL_BYTES {
            self.close(place);
        }
    }

    #[inline(always)]
    fn place_for(&mut self, to: WorkerId, is_control: bool) -> usize {
        let key =
            (to.node, u32::from(to.index) << 17 ^ u32::from(to.of) << 1 ^ u32::from(is_control));
        let mixed = (to.node.0 ^ u64::from(key.1) << 20).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut slot = (mixed >> (u64::BITS - SLOT_BITS)) as usize;
        loop {
            match usize::from(self.places[slot]) {
                0 => return self.open_frame(slot, key, to),
                place if self.open[place].1 == key => return place,
                _ => slot = (slot + 1) % self.places.len(),
            }
        }
    }

    #[inline(never)]
    fn open_frame(&mut self, slot: usize, key: Key, to: WorkerId) -> usize {
        if self.open.len() > MOST_OPEN {
            return self.begin_afresh(key, to);
        }
        let place = self.open.len();
        self.places[slot] = place as u8;
        self.open.push((OpenFrame::new(Route { from: self.here, to }, self.pool.take()), key));
        place
    }

    #[cold]
    fn begin_afresh(&mut self, key: Key, to: WorkerId) -> usize {
        self.close_others();
        self.place_for(to, key.1 % 2 == 1)
    }

    /// A frame of one message, which joins no other.
    pub fn lone(&mut self, from: Endpoint, to: Address, message: &impl Encode) -> OpenFrame {
        let route = Route { from: self.here, to: self.owner(to) };
        let mut frame = OpenFrame::new(route, self.pool.take());
        frame.push(from, to.endpoint, message);
        frame
    }

    #[inline(never)]
    fn close(&mut self, place: usize) {
        let frame = &mut self.open[place].0;
        if !frame.is_empty() {
            let next = OpenFrame::new(frame.route(), self.pool.take());
            self.closed.push(std::mem::replace(frame, next));
            self.may_have_empty |= place > 0;
        }
    }

    /// Whether the worker's open frame for itself has a record.
    #[inline]
    pub fn has_local(&self) -> bool {
        !self.open[0].0.is_empty()
    }

    pub fn close_local(&mut self) {
        self.close(0);
    }

    /// Closes the frames for all other workers.
    pub fn close_others(&mut self) {
        let mut closed = std::mem::take(&mut self.closed);
        closed.extend(self.take_others());
        self.closed = closed;
    }

    #[inline]
    pub fn has_others(&self) -> bool {
        self.open.len() > 1
    }

    /// Gives up the frames for all other workers.
    #[inline]
    pub fn take_others(&mut self) -> impl Iterator<Item = OpenFrame> {
        if std::mem::take(&mut self.may_have_empty) {
            self.open.extract_if(1.., |(frame, _)| frame.is_empty()).for_each(drop);
        }
        self.places.fill(0);
        self.open.drain(1..).map(|(frame, _)| frame)
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Slot, Timestamp, protocol::Attempt, records::Resolved};

    use super::*;

    #[test]
    fn each_receiver_gets_its_own_messages_in_order_however_many_there_are() {
        for (nodes, frames_each) in [(60, 1), (400, 3)] {
            let mut post = Post::new(WorkerId { node: NodeId(0), index: 0, of: 4 });
            let receivers = (1..=nodes).flat_map(|node| (0..4).map(move |index| (node, index)));
            for number in 0..3 {
                let attempt = Attempt { start_ts: Timestamp(number), incarnation: 0 };
                let message = Resolved { attempt, participant: Slot(0) };
                for (node, index) in receivers.clone() {
                    let to = Address { node: NodeId(node), endpoint: Endpoint::Coordinator(index) };
                    post.push(Endpoint::Agent, to, &message, Handling::empty());
                }
            }
            post.close_others();
            assert_eq!(post.closed.len() as u64, 4 * nodes * frames_each);
            let mut received: HashMap<_, Vec<_>> = HashMap::default();
            for frame in post.closed.into_iter().map(|it| it.seal(&Default::default())) {
                let to = frame.route().to;
                for record in frame.records() {
                    assert_eq!(record.to(), Endpoint::Coordinator(to.index));
                    let number = record.to_shard().unwrap().latest_timestamp().0;
                    received.entry((to.node.0, to.index)).or_default().push(number);
                }
            }
            assert!(receivers.clone().all(|receiver| received[&receiver] == [0, 1, 2]));
        }
    }
}
