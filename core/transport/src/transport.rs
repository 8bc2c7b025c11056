//! A node's end of all its links, and what its owner sees of them.

mod chores;
mod forwarding;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use tallyport_model::{
    Instant, NodeId,
    codec::Malformed,
    frame::{Frame, FramePool},
    transport::TokenBucket,
};

use crate::{
    layout::Layout,
    limits::{self, MAP_LAG, NEVER, PACED_LINKS, Settings},
    link::Link,
    news::News,
    packet::{Parcel, Trail},
    routes::Routes,
};

/// What a [`Transport`] asks of its owner.
#[derive(Debug)]
pub enum Action<'a> {
    /// Connect to this node and greet it, and then call [`Transport::link_up`] or [`Transport::link_down`].
    Dial(NodeId),
    /// End the connection to this node, or the attempt at one, and say no more of it.
    Close(NodeId),
    /// Send this packet whole, after the earlier ones. The transport bounds what is unanswered, so
    /// the owner may buffer what its socket does not take.
    Write(NodeId, &'a [u8]),
    /// Hand this frame to the node's workers.
    Deliver {
        /// As its sender sealed it.
        frame: Frame,
        /// How many links it crossed.
        hops: u8,
    },
}

/// What a transport has done since it was made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// The packets that it wrote.
    pub packets: u64,
    /// Those of them that were only answers.
    pub bare_answers: u64,
    /// The bytes of all of them.
    pub bytes: u64,
    /// The frames that it was sent for other nodes.
    pub relayed: u64,
    /// The frames that a queue refused, in whole or in part.
    pub refused: u64,
    /// The frames that it dropped for want of a way.
    pub unroutable: u64,
}

struct KnownRoutes {
    shortest: Routes,
    /// How much of the news they heed.
    heeded: u64,
    /// Some peers that were late, and the ways that avoid them.
    round_late: Option<(Vec<NodeId>, Routes)>,
}

/// One node's end of the grid. After any other call, [`poll`](Transport::poll) it before sleeping.
pub struct Transport {
    node: NodeId,
    settings: Settings,
    layout: Arc<Layout>,
    links: BTreeMap<NodeId, Link>,
    news: News,
    /// They are found when they are next needed.
    routes: Option<KnownRoutes>,
    least_gap: Duration,
    usual_round_trip: Duration,
    chores_at: Instant,
    reports: TokenBucket,
    bridge_dials: TokenBucket,
    searches: TokenBucket,
    random: fastrand::Rng,
    deliveries: Vec<(Frame, u8)>,
    counts: Counts,
    pool: FramePool,
    /// Buffers that are kept between calls.
    packet: Vec<u8>,
    arrived: Vec<Parcel>,
}

impl Transport {
    /// The transport of `node`, which will dial its neighbours when it is first polled.
    pub fn new(
        node: NodeId,
        layout: Arc<Layout>,
        settings: Settings,
        seed: u64,
        now: Instant,
    ) -> Transport {
        let mut transport = Transport {
            node,
            settings,
            layout: layout.clone(),
            links: BTreeMap::new(),
            news: News::default(),
            routes: None,
            least_gap: Duration::ZERO,
            usual_round_trip: limits::FIRST_ROUND_TRIP,
            chores_at: now,
            reports: limits::REPORTS,
            bridge_dials: limits::BRIDGE_DIALS,
            searches: limits::SEARCHES,
            random: fastrand::Rng::with_seed(seed),
            deliveries: Vec::new(),
            counts: Counts::default(),
            pool: FramePool::default(),
            packet: Vec::new(),
            arrived: Vec::new(),
        };
        transport.set_layout(layout, now);
        transport
    }

    /// Follows a change of members. For the sake of older maps, the node goes on using and reporting
    /// its former links for a while, and reports its links to new members.
    pub fn set_layout(&mut self, layout: Arc<Layout>, now: Instant) {
        let old = mem::replace(&mut self.layout, layout);
        let were_fixed = self.peers(|link| link.is_fixed);
        self.links.values_mut().for_each(|link| link.is_fixed = false);
        for peer in self.layout.neighbours(self.node) {
            self.links.entry(peer).or_insert_with(|| Link::new(true, now)).is_fixed = true;
        }
        for (&peer, link) in &mut self.links {
            if !self.layout.contains(peer) {
                link.announced_until = Some(NEVER);
            } else if !old.contains(peer) || !link.is_fixed && were_fixed.contains(&peer) {
                // mutant: grid_announces_newcomers
                link.announced_until = Some(now + MAP_LAG);
            }
        }
        self.news.forget(|node| old.contains(node) && !self.layout.contains(node));
        let paced = self.layout.neighbours(self.node).count().min(PACED_LINKS);
        self.least_gap = self.settings.gap_per_link * paced as u32;
        (self.routes, self.chores_at) = (None, now);
    }

    /// Takes a frame from one of the node's workers.
    pub fn send(&mut self, frame: Frame, now: Instant) {
        self.forward(Parcel { frame, trail: Trail::EMPTY }, now);
    }

    /// Takes a packet from `peer`. After an error the link is down, and the owner must close it.
    pub fn receive(&mut self, peer: NodeId, packet: &[u8], now: Instant) -> Result<(), Malformed> {
        let Some(link) = self.links.get_mut(&peer) else {
            return Err(Malformed::new("a packet came from a node that has no link"));
        };
        let (was_route, mut arrived) = (link.is_route(), mem::take(&mut self.arrived));
        let result = link.read(packet, (&mut self.news, &mut self.pool), &mut arrived, now);
        if link.is_route() != was_route {
            (self.routes, self.chores_at) = (None, now);
        }
        if result.is_err() {
            arrived.clear();
            self.link_down(peer, now);
        }
        arrived.drain(..).for_each(|parcel| self.accept(parcel, now));
        self.arrived = arrived;
        result
    }

    /// A connection to `peer` has been greeted, whichever end dialled. It replaces any earlier one.
    /// If both ends dial at once, their owners must keep the same connection.
    pub fn link_up(&mut self, peer: NodeId, now: Instant) {
        if peer != self.node {
            let wins_ties = self.node < peer;
            self.link(peer, now).open(wins_ties);
            self.routes = None;
        }
    }

    /// The connection to `peer` has ended, or could not be made.
    pub fn link_down(&mut self, peer: NodeId, now: Instant) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if link.is_route() {
            (self.routes, self.chores_at) = (None, now);
        }
        // mutant: grid_reroutes_queue
        link.fail().into_parcels().for_each(|parcel| self.forward(parcel, now));
    }

    /// Does all that is due, and says when more will be. Read the sockets first, or an answer that
    /// waits in one will be taken for silence.
    pub fn poll(&mut self, now: Instant, mut act: impl FnMut(Action)) -> Instant {
        if now >= self.chores_at {
            self.do_chores(now, &mut act);
        }
        self.deliveries.drain(..).for_each(|(frame, hops)| act(Action::Deliver { frame, hops }));
        let mut next = self.chores_at;
        for (&peer, link) in &mut self.links {
            let mut due = link.due(&self.news, self.least_gap);
            while due <= now {
                let asks = link.write(&mut self.packet, &self.news, &mut self.pool, now);
                self.counts.packets += 1;
                self.counts.bare_answers += u64::from(!asks);
                self.counts.bytes += self.packet.len() as u64;
                act(Action::Write(peer, &self.packet));
                due = link.due(&self.news, self.least_gap);
            }
            next = next.min(due);
        }
        next
    }

    /// Whether any way to `node` is thought to work. None is once all its neighbours have found it
    /// silent, or have been refused by it.
    pub fn reaches(&mut self, node: NodeId) -> bool {
        self.find_routes();
        self.routes.as_ref().is_some_and(|it| it.shortest.reaches(&self.layout, node))
            || self.links.get(&node).is_some_and(Link::is_route)
    }

    /// The neighbours whose links do not work.
    pub fn dead_links(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_fixed && !link.is_trusted()).map(|it| *it.0)
    }

    /// The median of the links' round trips.
    pub fn usual_round_trip(&self) -> Duration {
        self.usual_round_trip
    }

    /// The bytes of the frames that wait for links.
    pub fn backlog(&self) -> usize {
        self.links.values().map(|link| link.queue.bytes()).sum()
    }

    /// What it has done so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// The buffers of frames that have been written, which the owner may even out with its workers'.
    pub fn pool(&mut self) -> &mut FramePool {
        &mut self.pool
    }

    fn peers(&self, is_wanted: impl Fn(&Link) -> bool) -> Vec<NodeId> {
        self.links.iter().filter(|(_, link)| is_wanted(link)).map(|it| *it.0).collect()
    }

    /// The link to `peer`, which is made if need be.
    fn link(&mut self, peer: NodeId, now: Instant) -> &mut Link {
        self.links.entry(peer).or_insert_with(|| {
            let mut link = Link::new(false, now);
            link.announced_until = (!self.layout.contains(peer)).then_some(NEVER);
            link
        })
    }
}
