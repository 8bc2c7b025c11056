//! Choosing a frame's next hop.

use tallyport_model::{Instant, NodeId, transport::Handling};

use super::{KnownRoutes, Transport};
use crate::{
    limits::{IDLE, LONGEST_GAP, MAX_HOPS},
    link::Link,
    packet::Parcel,
    routes::{Routes, Search},
};

/// No election should need a relay, and no relay should carry a transfer that can go round it.
const DIRECT: Handling =
    Handling::RAFT.union(Handling::EXPORTED_PAGE).union(Handling::HISTORY_PAGE);

impl Transport {
    /// Takes a frame from a link.
    pub(super) fn accept(&mut self, Parcel { frame, trail }: Parcel, now: Instant) {
        if frame.route().to.node == self.node {
            return self.deliveries.push((frame, trail.hop()));
        }
        self.counts.relayed += 1;
        match trail.through(self.node) {
            Some(trail) => self.forward(Parcel { frame, trail }, now),
            None => self.counts.unroutable += 1,
        }
    }

    pub(super) fn forward(&mut self, parcel: Parcel, now: Instant) {
        if parcel.frame.route().to.node == self.node {
            return self.deliveries.push((parcel.frame, 0));
        }
        match self.next_hop(&parcel, now).and_then(|peer| self.links.get_mut(&peer)) {
            Some(link) => {
                let is_whole = link.queue.push(parcel, &self.settings.queues, now);
                self.counts.refused += u64::from(!is_whole);
            }
            None => self.counts.unroutable += 1,
        }
    }

    fn next_hop(&mut self, parcel: &Parcel, now: Instant) -> Option<NodeId> {
        let (Parcel { frame, trail }, route) = (parcel, parcel.frame.route());
        let (origin, to) = (route.from.node, route.to.node);
        if self.links.get(&to).is_some_and(|link| link.is_route()) {
            return Some(to);
        }
        // mutant: grid_raft_is_direct
        if origin == self.node && (frame.handling().intersects(DIRECT) || frame.is_bulk()) {
            if !self.links.contains_key(&to) {
                self.chores_at = now;
            }
            let link = self.link(to, now);
            link.wanted_until = now + IDLE;
            if link.is_trusted() {
                return Some(to);
            }
        }
        self.find_routes();
        let routes = &self.routes.as_ref()?.shortest;
        match self.best_relay(routes, parcel, now) {
            // mutant: grid_sidesteps
            Some(peer) if self.is_late(&self.links[&peer], now) => {
                self.sidestep(parcel, now).or(Some(peer))
            }
            None if !trail.relays().is_empty() && routes.reaches(&self.layout, to) => {
                self.detour(parcel, now)
            }
            best => best,
        }
    }

    /// A longer way, for a frame whose shortest ways all begin with late relays.
    #[cold]
    fn sidestep(&mut self, parcel: &Parcel, now: Instant) -> Option<NodeId> {
        let late = self.peers(|link| link.is_route() && self.is_late(link, now));
        let is_known = self.routes.as_ref()?.round_late.as_ref().is_some_and(|it| it.0 == late);
        if !is_known && self.searches.try_take(now) {
            let routes = Search { avoided: &late, ..self.search() }.run();
            self.routes.as_mut()?.round_late = Some((late, routes));
        }
        self.best_relay(&self.routes.as_ref()?.round_late.as_ref()?.1, parcel, now)
    }

    /// A way for a frame whose shortest ways all lead back, since this node and the last disagree.
    #[cold]
    fn detour(&mut self, parcel: &Parcel, now: Instant) -> Option<NodeId> {
        // mutant: grid_detours
        if self.searches.try_take(now) {
            let avoided = [parcel.trail.relays(), &[parcel.frame.route().from.node]].concat();
            let routes = Search { avoided: &avoided, ..self.search() }.run();
            return self.best_relay(&routes, parcel, now);
        }
        None
    }

    /// Whether it is so far behind that a further hop would be quicker.
    fn is_late(&self, link: &Link, now: Instant) -> bool {
        link.lateness(self.usual_round_trip, now) > self.usual_round_trip * 2 + LONGEST_GAP
    }

    fn best_relay(&self, routes: &Routes, parcel: &Parcel, now: Instant) -> Option<NodeId> {
        let (route, trail) = (parcel.frame.route(), &parcel.trail);
        routes
            .first_hops(&self.layout, route.to.node, MAX_HOPS + 1 - trail.hop())
            // mutant: grid_never_returns
            .filter(|peer| *peer != route.from.node && !trail.relays().contains(peer))
            .min_by_key(|peer| {
                let link = &self.links[peer];
                link.lateness(self.usual_round_trip, now) + link.wait(self.least_gap, now)
            })
    }

    /// Whatever changes which links are routes also clears the routes, so they name only links that exist.
    pub(super) fn find_routes(&mut self) {
        if self.routes.is_none() {
            let (shortest, heeded) = (self.search().run(), self.news.latest());
            self.routes = Some(KnownRoutes { shortest, heeded, round_late: None });
        }
    }

    pub(super) fn search(&self) -> Search<'_> {
        let peers = self.peers(Link::is_route);
        let (layout, news) = (&*self.layout, &self.news);
        Search { layout, news, from: self.node, peers, avoided: &[], uses_extra_links: true }
    }
}
