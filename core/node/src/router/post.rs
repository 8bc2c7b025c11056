//! The frames that a worker is filling: one for each other worker that it has something for.
//!
//! Control messages have frames of their own, since they overtake the others. A frame is closed early
//! when it is full, and a message that must travel alone closes the one that came before it.

use tallyport_model::{
    Address, Endpoint, HashMap, NodeId,
    frame::{FramePool, OpenFrame, Route, WorkerId},
    records::Encode,
    transport::{Handling, QueueLimits},
};

/// Only a frame of one message may be large.
const FULL_BYTES: usize = QueueLimits::SERVER.large_message;
/// The sizes of nodes that have left are forgotten once this many are known.
const MOST_UNLIKE_NODES: usize = 1 << 14;

pub(super) struct Post {
    here: WorkerId,
    /// The nodes that have another number of workers than this one. In most clusters there is none.
    unlike: HashMap<NodeId, u16>,
    /// The first is for this worker itself, and is always there.
    open: Vec<OpenFrame>,
    /// Where each of the others is in `open`, by its node, its worker and whether it is for control.
    places: HashMap<(NodeId, u32), usize>,
    /// The frames that take no more records, oldest first.
    pub closed: Vec<OpenFrame>,
    pub pool: FramePool,
}

impl Post {
    pub fn new(here: WorkerId) -> Post {
        let (unlike, places, closed, pool) = Default::default();
        let open = vec![OpenFrame::new(Route { from: here, to: here }, Vec::new())];
        Post { here, unlike, open, places, closed, pool }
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

    /// The worker that owns an address, as far as is known.
    #[inline]
    fn owner(&self, Address { node, endpoint }: Address) -> WorkerId {
        let unlike = if self.unlike.is_empty() { None } else { self.unlike.get(&node) };
        let of = unlike.copied().unwrap_or(self.here.of);
        WorkerId { node, index: endpoint.worker(of), of }
    }

    /// Adds a message to the frame for its receiver's worker.
    #[inline]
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
        let frame = &mut self.open[place];
        if let Some(earlier) = frame.push_within(FULL_BYTES, from, to.endpoint, message) {
            self.closed.push(earlier);
        }
        if is_alone || frame.size() > FULL_BYTES {
            self.close(place);
        }
    }

    #[inline]
    fn place_for(&mut self, to: WorkerId, is_control: bool) -> usize {
        let key =
            (to.node, u32::from(to.index) << 17 ^ u32::from(to.of) << 1 ^ u32::from(is_control));
        *self.places.entry(key).or_insert_with(|| {
            self.open.push(OpenFrame::new(Route { from: self.here, to }, self.pool.take()));
            self.open.len() - 1
        })
    }

    /// A frame of one message, which joins no other.
    pub fn lone(&mut self, from: Endpoint, to: Address, message: &impl Encode) -> OpenFrame {
        let route = Route { from: self.here, to: self.owner(to) };
        let mut frame = OpenFrame::new(route, self.pool.take());
        frame.push(from, to.endpoint, message);
        frame
    }

    fn close(&mut self, place: usize) {
        let frame = &mut self.open[place];
        if !frame.is_empty() {
            let next = OpenFrame::new(frame.route(), self.pool.take());
            self.closed.push(std::mem::replace(frame, next));
        }
    }

    /// Whether the worker's open frame for itself has a record.
    #[inline]
    pub fn has_local(&self) -> bool {
        !self.open[0].is_empty()
    }

    pub fn close_local(&mut self) {
        self.close(0);
    }

    /// Closes the frames for all other workers.
    pub fn close_others(&mut self) {
        if !self.places.is_empty() {
            self.places.clear();
            self.closed.extend(self.open.drain(1..).filter(|frame| !frame.is_empty()));
        }
    }
}
