//! What a node does about its links ten times a second, and whenever one comes or goes.

use tallyport_model::Instant;

use super::{Action, Transport};
use crate::{limits::CHORES_GAP, link::Link, routes::Search};

impl Transport {
    pub(super) fn do_chores(&mut self, now: Instant, act: &mut impl FnMut(Action)) {
        self.close_links(now, act);
        let lists = [self.dead_links().collect(), self.peers(Link::is_extra)];
        self.news.report(self.node, lists, || self.reports.try_take(now));
        self.routes.take_if(|it| it.heeded < self.news.latest());
        self.keep_majority(now);
        self.dial_links(now, act);

        let mut round_trips = Vec::from_iter(self.links.values().filter_map(Link::round_trip));
        round_trips.sort_unstable();
        if let Some(&median) = round_trips.get(round_trips.len().saturating_sub(1) / 2) {
            self.usual_round_trip = median;
        }
        self.chores_at = now + CHORES_GAP;
    }

    fn close_links(&mut self, now: Instant, act: &mut impl FnMut(Action)) {
        for peer in self.peers(|link| link.has_timed_out(now) || link.is_unneeded(now)) {
            if !self.links[&peer].is_closed() {
                act(Action::Close(peer));
            }
            self.link_down(peer, now);
        }
        self.links.retain(|_, link| !link.is_closed() || !link.is_unneeded(now));
        for link in self.links.values_mut() {
            if link.announced_until.take_if(|until| *until <= now).is_some() {
                self.routes = None;
            }
        }
    }

    fn dial_links(&mut self, now: Instant, act: &mut impl FnMut(Action)) {
        for peer in self.peers(|it| it.is_closed() && (it.is_kept() || now < it.wanted_until)) {
            // If all who had something for a silent node dialled it, it could never catch up.
            // mutant: grid_spares_silent_strangers
            let may_dial = self.links[&peer].is_kept() || self.reaches(peer);
            if may_dial && self.link(peer, now).dial(now) {
                act(Action::Dial(peer));
            }
        }
    }

    /// A node may have lost all its fixed links and still be able to reach most of the cluster. So
    /// while it is in a minority it makes bridges to outsiders, and keeps them until the grid will do.
    fn keep_majority(&mut self, now: Instant) {
        self.find_routes();
        let Some(routes) = self.routes.as_ref().map(|it| &it.shortest) else { return };
        // mutant: grid_only_minority_dials
        if routes.has_majority() {
            return self.release_bridges();
        }
        let mut outsiders = Vec::from_iter(routes.outsiders().map(|it| self.layout.node(it)));
        outsiders.retain(|peer| !self.links.get(peer).is_some_and(Link::is_kept));
        // mutant: grid_minority_dials
        while !outsiders.is_empty() && self.bridge_dials.try_take(now) {
            let peer = outsiders.swap_remove(self.random.usize(..outsiders.len()));
            self.link(peer, now).is_bridge = true;
            self.routes = None;
        }
    }

    /// Other nodes' bridges do not count, or two nodes could each let go for the other's sake.
    fn release_bridges(&mut self) {
        if self.links.values().any(|link| link.is_bridge) {
            let peers = self.peers(|link| link.is_fixed && link.is_trusted());
            if (Search { peers, uses_extra_links: false, ..self.search() }).run().has_majority() {
                self.links.values_mut().for_each(|link| link.is_bridge = false);
                self.routes = None;
            }
        }
    }
}
