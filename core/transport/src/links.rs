//! A node's links, in order of their peers, and when each must next be looked at.
//!
//! A link that is borrowed to be changed is looked at in the next poll. The others cost that poll one
//! comparison each.

use std::ops::Index;

use tallyport_model::{Instant, NodeId};

use crate::{limits::NEVER, link::Link};

#[derive(Default)]
pub(crate) struct Links {
    peers: Vec<NodeId>,
    links: Vec<Link>,
    due: Vec<Instant>,
}

impl Links {
    #[inline]
    pub fn place(&self, peer: NodeId) -> Option<usize> {
        self.peers.binary_search(&peer).ok()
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
        &mut self.links[place]
    }

    pub fn get_or_insert(&mut self, peer: NodeId, new: impl FnOnce() -> Link) -> &mut Link {
        let place = self.peers.binary_search(&peer).unwrap_or_else(|place| {
            self.peers.insert(place, peer);
            self.links.insert(place, new());
            self.due.insert(place, NEVER);
            place
        });
        self.at_mut(place)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Link) -> bool) {
        while let Some(place) = self.links.iter().position(|link| !is_kept(link)) {
            self.peers.remove(place);
            self.links.remove(place);
            self.due.remove(place);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.peers.iter().copied().zip(&self.links)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Link)> {
        self.touch_all();
        self.peers.iter().copied().zip(&mut self.links)
    }

    /// The peers of the links that are wanted.
    pub fn peers(&self, is_wanted: impl Fn(&Link) -> bool) -> Vec<NodeId> {
        self.iter().filter(|(_, link)| is_wanted(link)).map(|it| it.0).collect()
    }

    pub fn touch_all(&mut self) {
        self.due.fill(Instant(0));
    }

    /// Has `serve` look at each link that is due and say when it next will be. Returns the earliest.
    #[inline]
    pub fn serve_due(
        &mut self,
        now: Instant,
        mut serve: impl FnMut(NodeId, &mut Link) -> Instant,
    ) -> Instant {
        let mut next = NEVER;
        for (place, due) in self.due.iter_mut().enumerate() {
            if *due <= now {
                *due = serve(self.peers[place], &mut self.links[place]);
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
