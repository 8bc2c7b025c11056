//! Choosing a frame's next hop.

use tallyport_model::{Instant, NodeId, coverage, transport::Handling};

use super::{KnownRoutes, Transport};
use crate::{
    limits::{DOUBTING_HOPS, IDLE, MAX_HOPS},
    link::Link,
    packet::Parcel,
    routes::{Routes, Search},
};

/// No election should need a relay, and no relay should carry a transfer that can go round it.
const DIRECT: Handling =
    Handling::RAFT.union(Handling::EXPORTED_PAGE).union(Handling::HISTORY_PAGE);

impl Transport {
    /// Takes a frame from the link to `peer`.
    #[inline]
    pub(super) fn accept(&mut self, Parcel { frame, trail }: Parcel, peer: NodeId, now: Instant) {
        let route = frame.route();
        if route.to.node == self.node {
            if route.from.node != peer {
                self.note_sign_of_life(route.from.node, peer, now);
            }
            return self.deliveries.push((frame, trail.hop()));
        }
        self.counts.relayed += frame.record_count() as u64;
        match trail.through(self.node) {
            Some(trail) => self.forward(Parcel { frame, trail }, now),
            None => self.counts.unroutable += 1,
        }
    }

    /// Takes a frame from a worker. If the grid has no way for it and never will, it waits for a dial.
    #[inline]
    pub(super) fn dispatch(&mut self, parcel: Parcel, now: Instant) {
        let to = parcel.frame.route().to.node;
        if to == self.node {
            return self.deliveries.push((parcel.frame, 0));
        }
        let place = self.next_link(&parcel, now).or_else(|| {
            // mutant: grid_dials_non_members
            self.is_off_grid(to).then(|| self.want(to, now))
        });
        self.enqueue(place, parcel, now);
    }

    #[inline]
    pub(super) fn forward(&mut self, parcel: Parcel, now: Instant) {
        let place = self.next_link(&parcel, now);
        self.enqueue(place, parcel, now);
    }

    #[inline]
    fn enqueue(&mut self, place: Option<usize>, parcel: Parcel, now: Instant) {
        match place {
            Some(place) => {
                let is_whole =
                    self.links.queue_at(place).push(parcel, &self.settings, &mut self.pool, now);
                self.counts.refused += u64::from(!is_whole);
            }
            None => self.counts.unroutable += 1,
        }
    }

    /// Has the link to `peer` dialled and kept for a while, and returns its place.
    fn want(&mut self, peer: NodeId, now: Instant) -> usize {
        if self.links.get(peer).is_none() {
            self.chores_at = now;
        }
        self.link(peer, now).wanted_until = now + IDLE;
        self.links.place(peer).expect("it has just been made")
    }

    #[inline]
    fn next_link(&mut self, parcel: &Parcel, now: Instant) -> Option<usize> {
        let (frame, route) = (&parcel.frame, parcel.frame.route());
        let mut direct = self.links.place(route.to.node);
        let mut is_usable = direct.is_some_and(|it| self.links.at(it).is_route());
        let needs_direct = || frame.handling().intersects(DIRECT) || frame.is_bulk();
        // mutant: grid_raft_is_direct
        if !is_usable && route.from.node == self.node && needs_direct() {
            let place = self.want(route.to.node, now);
            (direct, is_usable) = (Some(place), self.links.at(place).is_trusted());
        }
        let relay = match direct.map(|it| self.links.at(it)) {
            Some(link) if is_usable => {
                // mutant: grid_goes_round_doubted_links
                if link.is_failing(&self.pace, now) && self.may_go_round(link, parcel) {
                    coverage::reached("links: a frame goes round a link that is in doubt");
                    self.find_routes();
                    self.sidestep(parcel, now)
                } else {
                    return direct;
                }
            }
            // With no other way, any link will do, even one that has yet to prove itself.
            link => {
                direct = direct.filter(|_| link.is_some_and(|link| !link.is_closed()));
                let is_trusted = link.is_some_and(|link| !link.is_failing(&self.pace, now));
                let relay = self.next_relay(parcel, now);
                relay.filter(|&place| !is_trusted || !self.is_late(place, now))
            }
        };
        relay.or(direct)
    }

    /// The peer may only be paused, so a frame does not try many relays, and a large one tries none.
    #[cold]
    fn may_go_round(&self, link: &Link, Parcel { frame, trail }: &Parcel) -> bool {
        let must_follow = frame.handling().contains(Handling::APPEND) && link.queue.has_large();
        let is_large = frame.size() > self.settings.queues.large_message;
        trail.hop() < DOUBTING_HOPS && !is_large && !must_follow
    }

    fn next_relay(&mut self, parcel: &Parcel, now: Instant) -> Option<usize> {
        self.find_routes();
        let (routes, to) = (&self.routes.as_ref()?.shortest, parcel.frame.route().to.node);
        match self.best_relay(routes, parcel, now) {
            // mutant: grid_sidesteps
            Some(place) if self.is_late(place, now) => self.sidestep(parcel, now).or(Some(place)),
            None if !parcel.trail.is_empty() && routes.reaches(&self.layout, to) => {
                self.detour(parcel, now)
            }
            best => best,
        }
    }

    /// A longer way, for a frame whose shortest ways all begin with late links.
    #[cold]
    fn sidestep(&mut self, parcel: &Parcel, now: Instant) -> Option<usize> {
        let is_late =
            |link: &Link| link.is_route() && link.gauge(&self.pace).is_late(&self.pace, now);
        let late = self.links.peers(is_late);
        let is_known = self.routes.as_ref()?.round_late.as_ref().is_some_and(|it| it.0 == late);
        if !is_known && self.searches.try_take(now) {
            let routes = Search { avoided: &late, ..self.search() }.run();
            self.routes.as_mut()?.round_late = Some((late, routes));
        }
        self.best_relay(&self.routes.as_ref()?.round_late.as_ref()?.1, parcel, now)
    }

    /// A way for a frame whose shortest ways all lead back, since this node and the last disagree.
    #[cold]
    fn detour(&mut self, parcel: &Parcel, now: Instant) -> Option<usize> {
        // mutant: grid_detours
        if self.searches.try_take(now) {
            let avoided =
                Vec::from_iter(parcel.trail.relays().chain([parcel.frame.route().from.node]));
            let routes = Search { avoided: &avoided, ..self.search() }.run();
            return self.best_relay(&routes, parcel, now);
        }
        None
    }

    #[inline]
    fn is_late(&self, place: usize, now: Instant) -> bool {
        self.links.gauge_at(place, &self.pace).is_late(&self.pace, now)
    }

    fn best_relay(&self, routes: &Routes, parcel: &Parcel, now: Instant) -> Option<usize> {
        let (route, trail, pace) = (parcel.frame.route(), &parcel.trail, &self.pace);
        // Appends keep to one way while it works, since they must keep their order.
        let keeps_order = parcel.frame.handling().contains(Handling::APPEND);
        let mut best = None;
        for peer in routes.first_hops(&self.layout, route.to.node, MAX_HOPS + 1 - trail.hop()) {
            // mutant: grid_never_returns
            if peer == route.from.node || trail.relays().any(|relay| relay == peer) {
                continue;
            }
            let place = self.links.place(peer).expect("routes name only links that exist");
            let gauge = self.links.gauge_at(place, pace);
            let delay = if keeps_order { 0 } else { gauge.delay(pace, now) };
            // mutant: grid_spares_weak_relays
            let rank = (gauge.is_late(pace, now), gauge.is_weak, delay, peer.0 ^ route.to.node.0);
            if best.is_none_or(|(least, _)| rank < least) {
                best = Some((rank, place));
            }
        }
        best.map(|(_, place)| place)
    }

    /// Whatever changes which links are routes also clears the routes, so they name only links that exist.
    #[inline]
    pub(super) fn find_routes(&mut self) {
        if self.routes.is_none() {
            let (shortest, heeded) = (self.search().run(), self.news.latest());
            self.routes = Some(KnownRoutes { shortest, heeded, round_late: None, are_told: false });
        }
    }

    pub(super) fn search(&self) -> Search<'_> {
        let peers = self.links.peers(Link::is_route);
        let (layout, news) = (&*self.layout, &self.news);
        Search { layout, news, from: self.node, peers, avoided: &[], uses_extra_links: true }
    }
}
