//! A node's links, in order of their peers, and when each must next be looked at.
//!
//! A link that is borrowed to be changed is looked at in the next poll. The others cost that poll one
//! comparison each.

use std::{cell::Cell, ops::Index};

use tallyport_model::{Instant, NodeId};

use crate::{echo::Pace, gauge::Gauge, limits::NEVER, link::Link, queue::Queue};

#[derive(Default)]
pub(crate) struct Links {
    peers: Vec<NodeId>,
    links: Vec<Link>,
    due: Vec<Instant>,
    /// Each is read from its link when it is first wanted, and kept until that changes by more than a frame.
    gauges: Vec<Cell<Option<Gauge>>>,
}

impl Links {
    #[inline]
    pub fn place(&self, peer: NodeId) -> Option<usize> {
        self.peers.binary_search(&peer).ok()
    }

    /// The place of a link that exists, and is probably where it `was`.
    #[inline]
    pub fn find_again(&self, peer: NodeId, was: &Cell<usize>) -> usize {
        if self.peers.get(was.get()) != Some(&peer) {
            was.set(self.place(peer).expect("routes name only links that exist"));
        }
        was.get()
    }

    #[inline]
    pub fn get(&self, peer: NodeId) -> Option<&Link> {
        self.place(peer).map(|place| &self.links[place])
    }

    #[inline]
    pub fn get_mut(&mut self, peer: NodeId) -> Option<&mut Link> {
        self.place(peer).map(|place| self.at_mut(place))
    }

    #[inline]
    pub fn at(&self, place: usize) -> &Link {
        &self.links[place]
    }

    #[inline]
    pub fn at_mut(&mut self, place: usize) -> &mut Link {
        self.due[place] = Instant(0);
        self.gauges[place].set(None);
        &mut self.links[place]
    }

    #[inline]
    pub fn queue_at(&mut self, place: usize) -> &mut Queue {
        self.due[place] = Instant(0);
        &mut self.links[place].queue
    }

    #[inline]
    pub fn gauge_at(&self, place: usize, pace: &Pace) -> Gauge {
        self.gauges[place].get().unwrap_or_else(|| {
            let gauge = self.links[place].gauge(pace);
            self.gauges[place].set(Some(gauge));
            gauge
        })
    }

    pub fn get_or_insert(&mut self, peer: NodeId, new: impl FnOnce() -> Link) -> &mut Link {
        let place = self.peers.binary_search(&peer).unwrap_or_else(|place| {
            self.peers.insert(place, peer);
            self.links.insert(place, new());
            self.due.insert(place, NEVER);
            self.gauges.insert(place, Cell::new(None));
            place
        });
        self.at_mut(place)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Link) -> bool) {
        while let Some(place) = self.links.iter().position(|link| !is_kept(link)) {
            self.peers.remove(place);
            self.links.remove(place);
            self.due.remove(place);
            self.gauges.remove(place);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.peers.iter().copied().zip(&self.links)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Link)> {
        self.touch_all();
        self.gauges.fill(Cell::new(None));
        self.peers.iter().copied().zip(&mut self.links)
    }

    /// The peers of the links that are wanted.
    pub fn peers(&self, is_wanted: impl Fn(&Link) -> bool) -> Vec<NodeId> {
        self.iter().filter(|(_, link)| is_wanted(link)).map(|it| it.0).collect()
    }

    pub fn touch_all(&mut self) {
        self.due.fill(Instant(0));
    }

    /// Has `serve` look at each link that is due, and say when it next will be and whether it was written.
    /// Returns the earliest of those times.
    #[inline]
    pub fn serve_due(
        &mut self,
        now: Instant,
        mut serve: impl FnMut(NodeId, &mut Link) -> (Instant, bool),
    ) -> Instant {
        let mut next = NEVER;
        for (place, due) in self.due.iter_mut().enumerate() {
            if *due <= now {
                let was_written;
                (*due, was_written) = serve(self.peers[place], &mut self.links[place]);
                if was_written {
                    self.gauges[place].set(None);
                }
            }
            next = next.min(*due);
        }
        next
    }
}

impl Index<NodeId> for Links {
    type Output = Link;

    #[inline]
    fn index(&self, peer: NodeId) -> &Link {
        self.get(peer).expect("routes name only links that exist")
    }
}
