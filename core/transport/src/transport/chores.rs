//! What a node does about its links ten times a second, and whenever one comes or goes.

use std::{mem, time::Duration};

use tallyport_model::{HashSet, Instant, coverage};

use super::Transport;
use crate::{
    api::{Action, LinkNews},
    limits::{CHORES_GAP, NEWS_LAG},
    link::Link,
    probation::Probation,
    routes::Search,
};

impl Transport {
    #[inline(never)]
    pub(super) fn do_chores(&mut self, now: Instant, act: &mut dyn FnMut(Action)) {
        self.close_links(now, act);
        self.report(now);
        self.routes.take_if(|it| it.heeded < self.news.latest());
        self.find_routes();
        if self.layout.contains(self.node) {
            self.tell_of_exits();
            self.keep_majority(now);
        }
        self.dial_links(now, act);
        self.tend_queues(now);
        self.judge_links(now);
        self.tell_of_broken_links();
        self.untold.extend(self.drops.news(now).map(LinkNews::Dropped));
        self.measure(now);
        // They fall on multiples of their gap, and so share a wake-up with Raft's ticks.
        self.chores_at = Instant(now.0 - now.0 % CHORES_GAP.as_nanos() as u64) + CHORES_GAP;
    }

    fn report(&mut self, now: Instant) {
        let digests = self.links.iter().filter_map(|it| it.1.peer_digest());
        let is_stale = self.standing.is_stale(self.layout.digest(), digests, now);
        let is_withdrawn = is_stale || !self.layout.contains(self.node);
        let lists = [self.dead_links().collect(), self.links.peers(Link::is_extra)];
        self.news.report((self.node, self.run), is_withdrawn, lists, || self.reports.try_take(now));
    }

    fn close_links(&mut self, now: Instant, act: &mut dyn FnMut(Action)) {
        for peer in self.links.peers(|it| it.has_timed_out(&self.pace, now) || it.is_unneeded(now))
        {
            if !self.links[peer].is_closed() {
                act(Action::Close(peer));
            }
            self.link_down(peer, now);
        }
        self.links.retain(|link| !link.is_closed() || !link.is_unneeded(now));
        for (_, link) in self.links.iter_mut() {
            if link.is_extra() {
                // mutant: grid_retires_links_late
                link.counted_on_until = now + NEWS_LAG;
            }
            if link.announced_until.take_if(|until| *until <= now).is_some() {
                self.routes = None;
            }
        }
    }

    fn dial_links(&mut self, now: Instant, act: &mut dyn FnMut(Action)) {
        for peer in self.links.peers(|it| it.is_closed() && (it.is_kept() || now < it.wanted_until))
        {
            let must_dial = self.links[peer].is_kept() || self.is_off_grid(peer);
            // If all who had something for a silent node dialled it, it could never catch up.
            // mutant: grid_spares_silent_strangers
            let may_dial = must_dial || self.reaches(peer);
            if may_dial && self.link(peer, now).dial(now) {
                act(Action::Dial(peer));
            }
        }
    }

    /// Gives up late pages, and finds another way for what waits on a link that has fallen into doubt.
    fn tend_queues(&mut self, now: Instant) {
        let (mut stranded, mut has_sent_bulk) = (Vec::new(), false);
        for (_, link) in self.links.iter_mut() {
            link.queue.abandon_late_pages(now);
            has_sent_bulk |= link.queue.take_sent_bulk();
            let is_doubted = link.is_trusted() && link.is_failing(&self.pace, now);
            if !mem::replace(&mut link.was_doubted, is_doubted) && is_doubted {
                stranded.extend(link.queue.take_small());
            }
        }
        stranded.into_iter().for_each(|parcel| self.forward(parcel, now));
        self.untold.extend(has_sent_bulk.then_some(LinkNews::SentBulk));
    }

    fn judge_links(&mut self, now: Instant) {
        for peer in self.links.peers(|link| link.is_broken || link.heard_around.is_some()) {
            let is_reached = self.reaches(peer);
            let Some(link) = self.links.get_mut(peer) else { continue };
            // A bad link is better than none.
            // mutant: grid_probation_needs_another_way
            if !is_reached {
                link.probation = Probation::default();
            }
            if link.heard_around.is_none() || !is_reached || !link.is_fixed {
                (link.heard_around, link.is_broken) = (None, false);
            } else {
                link.is_broken |= link.lasting_relay(&self.pace, now).is_some();
            }
        }
    }

    /// Tells the workers how the links now differ from what they believe, so a link that is gone is not broken.
    fn tell_of_broken_links(&mut self) {
        let told = mem::replace(&mut self.told_broken, self.links.peers(|link| link.is_broken));
        for &peer in told.iter().filter(|peer| !self.told_broken.contains(peer)) {
            coverage::reached("links: a link is no longer relayed round");
            let link = self.links.get(peer);
            let works = link.is_some_and(|link| link.is_trusted() && !link.was_doubted);
            self.untold.push(if works { LinkNews::Mended(peer) } else { LinkNews::Lost(peer) });
        }
        for &peer in self.told_broken.iter().filter(|peer| !told.contains(peer)) {
            coverage::reached("links: a relay is adopted");
            let relay = self.links[peer].heard_around.map(|it| it.1);
            self.untold.extend(relay.map(|relay| LinkNews::Broken { peer, relay }));
        }
    }

    /// Only its neighbours are refused by a node that has exited. The rest find that no way reaches it.
    fn tell_of_exits(&mut self) {
        let Some(routes) = self.routes.as_mut() else { return };
        if !mem::replace(&mut routes.are_told, true) && routes.shortest.has_majority() {
            let unreached = routes.shortest.unreached().map(|it| self.layout.node(it));
            let is_stranger = |&node: &_| self.links.get(node).is_none_or(|link| !link.is_fixed);
            let unreached = Vec::from_iter(unreached.filter(is_stranger));
            let new = unreached.iter().filter(|node| !self.unreached.contains(node));
            // mutant: grid_tells_of_exits
            self.untold.extend(new.map(|&node| LinkNews::Exited(node)));
            self.unreached = HashSet::from_iter(unreached);
        }
    }

    fn measure(&mut self, now: Instant) {
        let mut round_trips = Vec::from_iter(self.links.iter().filter_map(|it| it.1.round_trip()));
        round_trips.sort_unstable();
        if let Some(&median) = round_trips.get(round_trips.len().saturating_sub(1) / 2) {
            self.pace.usual_nanos = median.as_nanos() as u64;
        }
        let samples = Vec::from_iter(self.links.iter().filter_map(|it| it.1.sample(now)));
        if self.lateness.update(&samples, now) {
            self.untold.push(LinkNews::Lateness(self.lateness.measure));
        }
        self.pace.grace = self.lateness.measure.grace;
        self.pace.queueing = Duration::from_millis(self.lateness.measure.queueing.delay_ms.into());
        if self.lateness.ends_period(now) {
            self.links.iter_mut().for_each(|(_, link)| link.end_period());
        }
    }

    /// A node may have lost all its fixed links and still be able to reach most of the cluster. So
    /// while it is in a minority it makes bridges to outsiders, and keeps them until the grid will do.
    fn keep_majority(&mut self, now: Instant) {
        let Some(routes) = self.routes.as_ref().map(|it| &it.shortest) else { return };
        // mutant: grid_only_minority_dials
        if routes.has_majority() {
            return self.release_bridges();
        }
        let mut outsiders = Vec::from_iter(routes.outsiders().map(|it| self.layout.node(it)));
        outsiders.retain(|&peer| !self.links.get(peer).is_some_and(Link::is_kept));
        // mutant: grid_minority_dials
        while !outsiders.is_empty() && self.bridge_dials.try_take(now) {
            coverage::reached("links: a node in a minority dials an outsider");
            let peer = outsiders.swap_remove(self.random.usize(..outsiders.len()));
            self.link(peer, now).is_bridge = true;
            self.routes = None;
        }
    }

    /// Other nodes' bridges do not count, or two nodes could each let go for the other's sake.
    fn release_bridges(&mut self) {
        if self.links.iter().any(|(_, link)| link.is_bridge) {
            let peers = self.links.peers(|link| link.is_fixed && link.is_trusted());
            if (Search { peers, uses_extra_links: false, ..self.search() }).run().has_majority() {
                self.links.iter_mut().for_each(|(_, link)| link.is_bridge = false);
                self.routes = None;
            }
        }
    }
}
