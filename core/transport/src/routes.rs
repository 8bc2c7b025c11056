//! The shortest ways from one node to all others, over the layout as the news amends it.
//!
//! In a whole grid, the first hops of those ways are the dimensions in which the two nodes differ. So
//! one search serves for that, for uneven and missing cells, and for the way round a dead link.

use std::cell::Cell;

use tallyport_model::{HashMap, NodeId};

use crate::{
    layout::Layout,
    limits::{MAJORITY_HOPS, MAX_HOPS},
    news::News,
};

#[derive(Clone, Copy)]
struct Way {
    hops: u8,
    /// Of two ways with as many hops, the one that crosses fewer zones is the shorter.
    crossings: u8,
    /// A bit for each of the `relays` with which a shortest way begins.
    first: u64,
}

impl Way {
    const NONE: Way = Way { hops: u8::MAX, crossings: 0, first: 0 };

    /// Says whether this is the first way that has been found.
    fn merge(&mut self, other: Way) -> bool {
        let is_first = self.hops == Way::NONE.hops;
        if (other.hops, other.crossings) < (self.hops, self.crossings) {
            *self = other;
        } else if (other.hops, other.crossings) == (self.hops, self.crossings) {
            self.first |= other.first;
        }
        is_first
    }
}

/// Where a search begins, and what it may use.
pub(crate) struct Search<'a> {
    pub layout: &'a Layout,
    pub news: &'a News,
    pub from: NodeId,
    /// The peers of its working links. If there are over 64, the rest relay nothing.
    pub peers: Vec<NodeId>,
    /// These relay nothing, and are reached only through others.
    pub avoided: &'a [NodeId],
    pub uses_extra_links: bool,
}

/// A peer with which ways begin, and where its link was last found.
pub(crate) struct Relay {
    pub peer: NodeId,
    pub place: Cell<usize>,
}

pub(crate) struct Routes {
    relays: Vec<Relay>,
    /// By vertex.
    members: Vec<Way>,
    /// The nodes that only the news names.
    strangers: HashMap<NodeId, Way>,
}

impl Search<'_> {
    pub fn run(self) -> Routes {
        let Search { layout, news, from, mut peers, avoided, uses_extra_links } = self;
        let (mut members, mut strangers) = (vec![Way::NONE; layout.len()], HashMap::default());
        if let Some(vertex) = layout.vertex(from) {
            members[vertex as usize].hops = 0;
        }
        peers.retain(|peer| !avoided.contains(peer));
        let (zone, mut found) = (layout.vertex(from).map(|it| layout.zone(it)), Vec::new());
        for (&peer, nth) in peers.iter().zip(0..) {
            let Some(vertex) = layout.vertex(peer) else { continue };
            let crossings = u8::from(zone != Some(layout.zone(vertex)));
            let first = 1u64.checked_shl(nth).unwrap_or(0);
            members[vertex as usize] = Way { hops: 1, crossings, first };
            found.extend((first != 0).then_some(vertex));
        }
        let (mut searched, mut withdrawn) = (0, Vec::new());
        loop {
            // A withdrawn node is the last relay, and only for those whom no other way reaches.
            let (relay, is_last) = match found.get(searched) {
                Some(&relay) if members[relay as usize].hops < MAX_HOPS => (relay, false),
                _ => match withdrawn.pop() {
                    Some(relay) => (relay, true),
                    None => break,
                },
            };
            searched += usize::from(!is_last);
            if avoided.contains(&layout.node(relay)) {
                continue;
            }
            let (way, report) = (members[relay as usize], news.of(layout.node(relay)));
            // mutant: grid_passes_withdrawn_relays
            if report.is_withdrawn && !is_last {
                withdrawn.insert(0, relay);
                continue;
            }
            let onward = Way { hops: way.hops + 1, ..way };
            let mut reach = |vertex: u32| {
                let crossings = way.crossings + u8::from(layout.zone(vertex) != layout.zone(relay));
                let known = &mut members[vertex as usize];
                if !is_last && known.merge(Way { crossings, ..onward }) {
                    found.push(vertex);
                } else if is_last && known.hops == Way::NONE.hops {
                    *known = Way { crossings, ..onward };
                }
            };
            for &vertex in layout.links(relay) {
                // mutant: grid_heeds_dead_links
                if !report.is_dead(layout.node(vertex)) {
                    reach(vertex);
                }
            }
            for peer in report.extra().filter(|_| uses_extra_links) {
                match layout.vertex(peer) {
                    Some(vertex) => reach(vertex),
                    None if is_last => _ = strangers.entry(peer).or_insert(onward),
                    None => _ = strangers.entry(peer).or_insert(Way::NONE).merge(onward),
                }
            }
        }
        let relays = peers.into_iter().map(|peer| Relay { peer, place: Cell::new(0) }).collect();
        Routes { relays, members, strangers }
    }
}

impl Routes {
    /// The peers with which the shortest ways to `node` begin, unless those take over `most` hops.
    #[inline]
    pub fn first_hops(
        &self,
        layout: &Layout,
        node: NodeId,
        most: u8,
    ) -> impl Iterator<Item = &Relay> {
        let way = self.way(layout, node);
        let mut left = if way.hops <= most { way.first } else { 0 };
        std::iter::from_fn(move || {
            let nth = (left != 0).then(|| left.trailing_zeros())?;
            left &= left - 1;
            Some(&self.relays[nth as usize])
        })
    }

    pub fn reaches(&self, layout: &Layout, node: NodeId) -> bool {
        self.way(layout, node).hops <= MAX_HOPS
    }

    /// The members that are too far away to count towards a majority.
    pub fn outsiders(&self) -> impl Iterator<Item = u32> {
        self.members.iter().zip(0..).filter(|(way, _)| way.hops > MAJORITY_HOPS).map(|it| it.1)
    }

    /// The members that no way reaches.
    pub fn unreached(&self) -> impl Iterator<Item = u32> {
        self.members.iter().zip(0..).filter(|(way, _)| way.hops > MAX_HOPS).map(|it| it.1)
    }

    pub fn has_majority(&self) -> bool {
        2 * self.outsiders().count() < self.members.len()
    }

    #[inline]
    fn way(&self, layout: &Layout, node: NodeId) -> Way {
        match layout.vertex(node) {
            Some(vertex) => self.members[vertex as usize],
            None => self.strangers.get(&node).copied().unwrap_or(Way::NONE),
        }
    }
}
