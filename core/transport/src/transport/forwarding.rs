//! Choosing a frame's next hop.

use std::borrow::Cow;

use tallyport_model::{
    Instant, NodeId,
    codec::Malformed,
    coverage,
    frame::{Frame, Label},
    transport::Handling,
};

use super::{KnownRoutes, Transport};
use crate::{
    limits::{DOUBTING_HOPS, IDLE, MAX_HOPS},
    link::Link,
    packet::{Parcel, Trail},
    routes::{Relay, Routes, Search},
};

/// No election should need a relay, and no relay should carry a transfer that can go round it.
const DIRECT: Handling =
    Handling::RAFT.union(Handling::EXPORTED_PAGE).union(Handling::HISTORY_PAGE);

impl Transport {
    /// Takes a frame from the link to `peer`. It gets a buffer of its own only if it is for this node,
    /// or is too large to be copied straight to its next link.
    #[inline]
    pub(super) fn accept(
        &mut self,
        (frame, trail): (Cow<[u8]>, Trail),
        peer: NodeId,
        now: Instant,
    ) -> Result<(), Malformed> {
        let label = Label::read(&frame)?;
        if label.to == self.node {
            if label.from != peer {
                self.note_sign_of_life(label.from, peer, now);
            }
            let frame = self.own(frame)?;
            self.deliveries.push((frame, trail.hop()));
            return Ok(());
        }
        self.counts.relayed += u64::from(label.records);
        let onward = trail.through(self.node);
        let way = onward.and_then(|trail| Some((self.next_link(&label, &trail, now)?, trail)));
        let Some((place, trail)) = way else {
            self.note_unroutable(true);
            return Ok(());
        };
        if !self.links.queue_at(place).copy((&label, &trail), &frame, &self.settings.queues, now) {
            let frame = self.own(frame)?;
            self.push(place, Parcel { frame, trail }, now);
        }
        Ok(())
    }

    #[inline]
    fn own(&mut self, frame: Cow<[u8]>) -> Result<Frame, Malformed> {
        match frame {
            Cow::Borrowed(mut bytes) => Frame::take(&mut bytes, &mut self.pool),
            Cow::Owned(bytes) => Frame::from_bytes(bytes),
        }
    }

    /// Takes a frame from a worker. If the grid has no way for it and never will, it waits for a dial.
    #[inline]
    pub(super) fn dispatch(&mut self, frame: Frame, now: Instant) {
        let (label, trail) = (frame.label(), Trail::EMPTY);
        if label.to == self.node {
            return self.deliveries.push((frame, 0));
        }
        let place = self.next_link(&label, &trail, now).or_else(|| {
            // mutant: grid_dials_non_members
            self.is_off_grid(label.to).then(|| self.want(label.to, now))
        });
        self.enqueue(place, Parcel { frame, trail }, now);
    }

    /// Finds another way for a frame that had been queued.
    pub(super) fn forward(&mut self, parcel: Parcel, now: Instant) {
        let place = self.next_link(&parcel.frame.label(), &parcel.trail, now);
        self.enqueue(place, parcel, now);
    }

    #[inline]
    fn enqueue(&mut self, place: Option<usize>, Parcel { frame, trail }: Parcel, now: Instant) {
        let Some(place) = place else { return self.note_unroutable(!trail.is_empty()) };
        let queue = self.links.queue_at(place);
        match queue.copy((&frame.label(), &trail), frame.as_bytes(), &self.settings.queues, now) {
            true => self.pool.put(frame),
            false => self.push(place, Parcel { frame, trail }, now),
        }
    }

    #[cold]
    fn push(&mut self, place: usize, parcel: Parcel, now: Instant) {
        let is_relayed = !parcel.trail.is_empty();
        let is_whole = self.links.queue_at(place).push(parcel, &self.settings, &mut self.pool, now);
        self.counts.refused += u64::from(!is_whole);
        if is_relayed && !is_whole {
            self.drops.note();
        }
    }

    #[cold]
    fn note_unroutable(&mut self, is_relayed: bool) {
        self.counts.unroutable += 1;
        if is_relayed {
            self.drops.note();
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
    fn next_link(&mut self, label: &Label, trail: &Trail, now: Instant) -> Option<usize> {
        let mut direct = self.links.place(label.to);
        // The sender may have chosen this relay for an extra link that has only just been given up.
        let is_counted_on = |link: &Link| {
            label.from != self.node && now < link.counted_on_until && link.is_trusted()
        };
        let mut is_usable =
            direct.map(|it| self.links.at(it)).is_some_and(|it| it.is_route() || is_counted_on(it));
        let needs_direct = || label.handling.intersects(DIRECT) || label.is_bulk();
        // mutant: grid_raft_is_direct
        if !is_usable && label.from == self.node && needs_direct() {
            let place = self.want(label.to, now);
            (direct, is_usable) = (Some(place), self.links.at(place).is_trusted());
        }
        let relay = match direct.map(|it| self.links.at(it)) {
            Some(link) if is_usable => {
                // mutant: grid_goes_round_doubted_links
                if link.is_failing(&self.pace, now) && self.may_go_round(link, label, trail) {
                    coverage::reached("links: a frame goes round a link that is in doubt");
                    self.find_routes();
                    self.sidestep(label, trail, now)
                } else {
                    return direct;
                }
            }
            // With no other way, any link will do, even one that has yet to prove itself.
            link => {
                direct = direct.filter(|_| link.is_some_and(|link| !link.is_closed()));
                let is_trusted = link.is_some_and(|link| !link.is_failing(&self.pace, now));
                let relay = self.next_relay(label, trail, now);
                relay.filter(|&place| !is_trusted || !self.is_late(place, now))
            }
        };
        relay.or(direct)
    }

    /// The peer may only be paused, so a frame does not try many relays, and a large one tries none.
    #[cold]
    fn may_go_round(&self, link: &Link, label: &Label, trail: &Trail) -> bool {
        let must_follow = label.handling.contains(Handling::APPEND) && link.queue.has_large();
        let is_large = label.size > self.settings.queues.large_message;
        trail.hop() < DOUBTING_HOPS && !is_large && !must_follow
    }

    fn next_relay(&mut self, label: &Label, trail: &Trail, now: Instant) -> Option<usize> {
        self.find_routes();
        let (routes, to) = (&self.routes.as_ref()?.shortest, label.to);
        match self.best_relay(routes, label, trail, now) {
            // mutant: grid_sidesteps
            Some(place) if self.is_late(place, now) => {
                if self.links.at(place).has_recovered(&self.pace, now) {
                    return Some(place);
                }
                self.sidestep(label, trail, now).or(Some(place))
            }
            None if !trail.is_empty() && routes.reaches(&self.layout, to) => {
                self.detour(label, trail, now)
            }
            best => best,
        }
    }

    /// A longer way, for a frame whose shortest ways all begin with late links.
    #[cold]
    fn sidestep(&mut self, label: &Label, trail: &Trail, now: Instant) -> Option<usize> {
        let is_late =
            |link: &Link| link.is_route() && link.gauge(&self.pace).is_late(&self.pace, now);
        let late = self.links.peers(is_late);
        let is_known = self.routes.as_ref()?.round_late.as_ref().is_some_and(|it| it.0 == late);
        if !is_known && self.searches.try_take(now) {
            let routes = Search { avoided: &late, ..self.search() }.run();
            self.routes.as_mut()?.round_late = Some((late, routes));
        }
        self.best_relay(&self.routes.as_ref()?.round_late.as_ref()?.1, label, trail, now)
    }

    /// A way for a frame whose shortest ways all lead back, since this node and the last disagree.
    #[cold]
    fn detour(&mut self, label: &Label, trail: &Trail, now: Instant) -> Option<usize> {
        // mutant: grid_detours
        if self.searches.try_take(now) {
            let avoided = Vec::from_iter(trail.relays().chain([label.from]));
            let routes = Search { avoided: &avoided, ..self.search() }.run();
            return self.best_relay(&routes, label, trail, now);
        }
        None
    }

    #[inline]
    fn is_late(&self, place: usize, now: Instant) -> bool {
        self.links.gauge_at(place, &self.pace).is_late(&self.pace, now)
    }

    fn best_relay(
        &self,
        routes: &Routes,
        label: &Label,
        trail: &Trail,
        now: Instant,
    ) -> Option<usize> {
        let pace = &self.pace;
        // Appends keep to one way while it works, since they must keep their order.
        let keeps_order = label.handling.contains(Handling::APPEND);
        let mut best = None;
        for Relay { peer, place } in
            routes.first_hops(&self.layout, label.to, MAX_HOPS + 1 - trail.hop())
        {
            // mutant: grid_never_returns
            if *peer == label.from || trail.relays().any(|relay| relay == *peer) {
                continue;
            }
            let place = self.links.find_again(*peer, place);
            let gauge = self.links.gauge_at(place, pace);
            let delay = if keeps_order { 0 } else { gauge.delay(pace, now) };
            // mutant: grid_spares_weak_relays
            let rank = (gauge.is_late(pace, now), gauge.is_weak, delay, peer.0 ^ label.to.0);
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
