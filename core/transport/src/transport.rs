//! A node's end of all its links, and what its owner sees of them.

mod chores;
mod forwarding;
mod reading;

use std::{mem, sync::Arc, vec::Drain};

use tallyport_model::{
    HashSet, Instant, NodeId,
    frame::{Frame, FramePool},
    transport::TokenBucket,
};

use crate::{
    api::{Action, Counts, Dialler, LinkNews, Order},
    drops::Drops,
    echo::Pace,
    lateness::LatenessMeter,
    layout::Layout,
    limits::{self, LONGEST_GAP, LONGEST_GAP_PER_LINK, MAP_LAG, NEVER, PACED_LINKS, Settings},
    link::Link,
    links::Links,
    news::News,
    packet::Condition,
    routes::Routes,
    standing::Standing,
};

struct KnownRoutes {
    shortest: Routes,
    /// How much of the news they heed.
    heeded: u64,
    /// Some peers that were late, and the ways that avoid them.
    round_late: Option<(Vec<NodeId>, Routes)>,
    /// Whether the workers have been told of the members that they do not reach.
    are_told: bool,
}

/// One node's end of the grid. After any other call, [`poll`](Transport::poll) it before sleeping.
pub struct Transport {
    node: NodeId,
    run: u64,
    settings: Settings,
    layout: Arc<Layout>,
    standing: Standing,
    links: Links,
    news: News,
    /// They are found when they are next needed.
    routes: Option<KnownRoutes>,
    /// The members that no way reached when the workers were last told.
    unreached: HashSet<NodeId>,
    /// The peers whose links the workers take to be broken.
    told_broken: Vec<NodeId>,
    is_weak: bool,
    pace: Pace,
    lateness: LatenessMeter,
    chores_at: Instant,
    reports: TokenBucket,
    bridge_dials: TokenBucket,
    searches: TokenBucket,
    random: fastrand::Rng,
    deliveries: Vec<(Frame, u8)>,
    untold: Vec<LinkNews>,
    counts: Counts,
    drops: Drops,
    pool: FramePool,
    /// A buffer that is kept between calls.
    packet: Vec<u8>,
}

impl Transport {
    /// The transport of this run of `node`. It knows no member until it is [ordered](Transport::obey) to.
    pub fn new(node: NodeId, run: u64, settings: Settings, seed: u64, now: Instant) -> Transport {
        Transport {
            node,
            run,
            settings,
            layout: Arc::new(Layout::new([])),
            standing: Standing::default(),
            links: Links::default(),
            news: News::default(),
            routes: None,
            unreached: HashSet::default(),
            told_broken: Vec::new(),
            is_weak: false,
            pace: Pace {
                usual_nanos: limits::FIRST_ROUND_TRIP.as_nanos() as u64,
                ..Pace::default()
            },
            lateness: LatenessMeter::default(),
            chores_at: now,
            reports: limits::REPORTS,
            bridge_dials: limits::BRIDGE_DIALS,
            searches: limits::SEARCHES,
            random: fastrand::Rng::with_seed(seed),
            deliveries: Vec::new(),
            untold: Vec::new(),
            counts: Counts::default(),
            drops: Drops::default(),
            pool: FramePool::default(),
            packet: Vec::new(),
        }
    }

    /// Takes an order from the node's workers.
    pub fn obey(&mut self, order: Order, now: Instant) {
        match order {
            Order::Layout(layout) => self.set_layout(layout, now),
            Order::Weak(is_weak) => self.is_weak = is_weak,
        }
    }

    /// Takes a frame from one of the node's workers.
    #[inline]
    pub fn send(&mut self, frame: Frame, now: Instant) {
        self.dispatch(frame, now);
    }

    /// Bytes have come from `peer` that leave a packet unfinished. It is told so, or it could take a
    /// very slow link for dead.
    pub fn receive_part(&mut self, peer: NodeId, now: Instant) {
        if let Some(link) = self.links.get_mut(peer) {
            link.read_part(now);
        }
    }

    /// Takes the frames that have come for this node, each with the number of links that it crossed.
    pub fn deliveries(&mut self) -> Drain<'_, (Frame, u8)> {
        self.deliveries.drain(..)
    }

    /// A connection to `peer` has been greeted. Says whether it is now the link's, in place of any earlier
    /// one. When both ends dial at once, both keep the connection that the lower ID made.
    #[must_use]
    pub fn link_up(&mut self, peer: NodeId, dialler: Dialler, now: Instant) -> bool {
        let is_lower = self.node < peer;
        let (is_preferred, pieces) =
            ((dialler == Dialler::Here) == is_lower, self.settings.piece_budget.clone());
        self.routes = None;
        peer != self.node && self.link(peer, now).open(is_lower, is_preferred, &pieces, now)
    }

    /// The connection to `peer` has ended, or could not be made.
    pub fn link_down(&mut self, peer: NodeId, now: Instant) {
        let Some(link) = self.links.get_mut(peer) else { return };
        if link.is_route() {
            (self.routes, self.chores_at) = (None, now);
        }
        // mutant: grid_reroutes_queue
        link.fail().into_parcels().for_each(|parcel| self.forward(parcel, now));
    }

    /// The machine of `peer` has refused a dial.
    pub fn link_refused(&mut self, peer: NodeId, now: Instant) {
        if self.links.get_mut(peer).is_some_and(|link| !mem::replace(&mut link.is_refused, true)) {
            self.untold.push(LinkNews::Exited(peer));
        }
        self.link_down(peer, now);
    }

    /// Does all that is due, and says when more will be. Read the sockets first, or an answer that
    /// waits in one will be taken for silence.
    pub fn poll(&mut self, now: Instant, mut act: impl FnMut(Action)) -> Instant {
        if now >= self.chores_at {
            self.do_chores(now, &mut act);
        }
        self.untold.drain(..).for_each(|news| act(Action::Tell(news)));
        let condition = Condition { is_weak: self.is_weak, lateness_ms: self.lateness.own_ms };
        let Transport { layout, links, news, pace, packet, counts, .. } = self;
        let next = links.serve_due(now, |peer, link| {
            let packets = counts.packets;
            loop {
                let due = link.due(news, pace);
                if due > now {
                    return (due, counts.packets > packets);
                }
                let asks = link.write(packet, (news, layout.digest()), condition, now);
                counts.packets += 1;
                counts.bare_answers += u64::from(!asks);
                counts.bytes += packet.len() as u64;
                act(Action::Write(peer, packet));
            }
        });
        next.min(self.chores_at)
    }

    /// Whether any way to `node` is thought to work. None is once all its neighbours have found it
    /// silent, or have been refused by it.
    pub fn reaches(&mut self, node: NodeId) -> bool {
        self.find_routes();
        self.routes.as_ref().is_some_and(|it| it.shortest.reaches(&self.layout, node))
            || self.links.get(node).is_some_and(Link::is_route)
    }

    /// The neighbours whose links do not work.
    pub fn dead_links(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_fixed && !link.is_trusted()).map(|it| it.0)
    }

    /// The latest run of each node that has been heard of. Only a neighbour reads a node's greeting, but
    /// its run is flooded ahead of its frames.
    pub fn runs(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.news.runs().filter(|it| it.0 != self.node)
    }

    /// The bytes of the frames that wait for links.
    pub fn backlog(&self) -> usize {
        self.links.iter().map(|(_, link)| link.queue.bytes()).sum()
    }

    /// What it has done so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// The buffers of frames that have been queued, which the owner may even out with its workers'.
    pub fn pool(&mut self) -> &mut FramePool {
        &mut self.pool
    }

    /// Follows a change of members. For the sake of older maps, the node goes on using and reporting
    /// its former links for a while, and reports its links to new members.
    fn set_layout(&mut self, layout: Arc<Layout>, now: Instant) {
        let old = mem::replace(&mut self.layout, layout);
        self.standing = Standing::default();
        let neighbours = Vec::from_iter(self.layout.neighbours(self.node));
        for &peer in &neighbours {
            self.links.get_or_insert(peer, || Link::new(true, now));
        }
        for (peer, link) in self.links.iter_mut() {
            let was_fixed = mem::replace(&mut link.is_fixed, neighbours.contains(&peer));
            let is_new = old.contains(self.node) && !old.contains(peer);
            if !self.layout.contains(peer) || !self.layout.contains(self.node) {
                link.announced_until = Some(NEVER);
            } else if is_new || was_fixed && !link.is_fixed || link.announced_until == Some(NEVER) {
                // mutant: grid_announces_newcomers
                link.announced_until = Some(now + MAP_LAG);
            }
        }
        self.news.forget(|node| old.contains(node) && !self.layout.contains(node));
        let paced = neighbours.len().min(PACED_LINKS) as u32;
        self.pace.least_gap = self.settings.gap_per_link * paced;
        self.pace.pause = self.settings.pause;
        self.pace.longest_gap = LONGEST_GAP.min(LONGEST_GAP_PER_LINK * paced);
        (self.routes, self.chores_at) = (None, now);
    }

    /// Whether the layout lacks this node or `peer`, and so gives no way between them.
    fn is_off_grid(&self, peer: NodeId) -> bool {
        !self.layout.contains(peer) || !self.layout.contains(self.node)
    }

    /// The link to `peer`, which is made if need be.
    fn link(&mut self, peer: NodeId, now: Instant) -> &mut Link {
        let announced_until = self.is_off_grid(peer).then_some(NEVER);
        self.links.get_or_insert(peer, || {
            let mut link = Link::new(false, now);
            link.announced_until = announced_until;
            link
        })
    }

    /// Something that `node` has lately said has come from `relay`.
    #[inline]
    fn note_sign_of_life(&mut self, node: NodeId, relay: NodeId, now: Instant) {
        if let Some(place) = self.links.place(node).filter(|_| node != relay)
            && self.links.at(place).is_failing(&self.pace, now)
        {
            self.links.at_mut(place).heard_around.get_or_insert((now, relay));
        }
    }
}
