//! Choosing a frame's next hop.

use tallyport_model::{Instant, NodeId, transport::Handling};

use super::Transport;
use crate::{
    limits::{IDLE, MAX_HOPS},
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
        let (routes, _) = self.routes.as_ref()?;
        let best = self.best_relay(routes, parcel, now);
        if best.is_some() || trail.relays().is_empty() || !routes.reaches(&self.layout, to) {
            return best;
        }
        // This node and the last disagree about the links, and every shortest way leads back.
        // mutant: grid_detours
        if self.detours.try_take(now) {
            let avoided = [trail.relays(), &[origin]].concat();
            let routes = Search { avoided: &avoided, ..self.search() }.run();
            return self.best_relay(&routes, parcel, now);
        }
        None
    }

    fn best_relay(&self, routes: &Routes, parcel: &Parcel, now: Instant) -> Option<NodeId> {
        let (route, trail) = (parcel.frame.route(), &parcel.trail);
        routes
            .first_hops(&self.layout, route.to.node, MAX_HOPS + 1 - trail.hop())
            // mutant: grid_never_returns
            .filter(|peer| *peer != route.from.node && !trail.relays().contains(peer))
            .min_by_key(|peer| self.links[peer].delay(self.usual_round_trip, self.least_gap, now))
    }

    /// Whatever changes which links are routes also clears the routes, so they name only links that exist.
    pub(super) fn find_routes(&mut self) {
        if self.routes.is_none() {
            self.routes = Some((self.search().run(), self.news.latest()));
        }
    }

    pub(super) fn search(&self) -> Search<'_> {
        let peers = self.links.iter().filter(|(_, link)| link.is_route()).map(|it| *it.0).collect();
        let (layout, news) = (&*self.layout, &self.news);
        Search { layout, news, from: self.node, peers, avoided: &[], uses_extra_links: true }
    }
}
