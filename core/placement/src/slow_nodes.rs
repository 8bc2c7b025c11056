//! Gray-failure detection: finding a node that is slow but not dead, so that its leaders can move.
//!
//! A node is judged by its neighbours, the nodes with which it shares shards, and only in
//! comparison with their other neighbours. A cluster that is slow or busy everywhere therefore has
//! no slow node.
//!
//! 1. Each node pings a few neighbours (`neighbours`). The answers also say how long the
//!    neighbour's disk takes, and whether its threads were paused or merely busy.
//! 2. At the end of each period it notes which of them were much later than the rest (`lateness`),
//!    and than the rest have lately been under a heavy load (`spells`). It *suspects* a neighbour that is late in most periods, and tells it so.
//! 3. A node that half of its neighbours suspect, and at least two, accepts that it is *slow*
//!    (`slow_state`). Its replicas then give up their leaderships, and its reports tell the planner
//!    and `status`. So does one whose inputs wait far longer for a core than its neighbours' do.
//!
//! The planner takes no part, because it may be running on the slow node. Nothing here bears on
//! safety, since a mistake only moves leaders.

mod bandwidth_test;
mod lateness;
mod neighbours;
mod slow_state;
mod spells;

use std::{collections::BTreeMap, sync::Arc, time::Duration, vec::Drain};

use fastrand::Rng;
use tallyport_model::{
    Instant, NodeId,
    event::Event,
    health::{Cause, Message, NodeMetrics, Ping, Pong, Slowness, SuspicionReport},
    placement::ShardMap,
    transport,
};

use self::{
    bandwidth_test::BandwidthTest,
    lateness::{History, Sample},
    slow_state::SlowState,
    spells::Spells,
};
pub use crate::limits::slow_nodes::ACTIVE_LOG_RATE;
use crate::{
    PlacementView, Tuning,
    limits::slow_nodes::{
        ACTIVE_TTL, DELAY_IN_OVERLOAD, ENOUGH_TO_COMPARE, LARGE_CLUSTER, MESSAGE_TTL,
        OVERLOAD_MEMORY, PERIOD, PING_UNIT, WATCHED,
    },
};

/// Something that the node must do for its detector.
#[derive(Debug, Clone)]
pub enum Effect {
    /// Sends a message to another node's detector.
    Send {
        /// The receiver.
        to: NodeId,
        /// The message, which may be lost.
        message: Message,
    },
    /// Records an event in the node's log.
    Event(Event),
    /// The nodes that should not lead, as far as this one knows: itself if it is slow, and the
    /// neighbours that it suspects or that say they are slow. Each list replaces the last.
    SlowNodes(Vec<(NodeId, Slowness)>),
}

/// One node's detector, which judges its neighbours and learns what they think of it.
pub struct SlowNodeDetector {
    /// How much longer than usual an answer may take, because the whole cluster is late.
    pub grace: Duration,
    me: NodeId,
    rng: Rng,
    bandwidth_test: BandwidthTest,
    heavy_log_rate: u32,
    map: Option<Arc<ShardMap>>,
    /// The nodes that this one has chosen to watch.
    chosen: Vec<NodeId>,
    /// Every node that this one pings.
    peers: BTreeMap<NodeId, Peer>,
    /// The round trip to a healthy node of each zone that has a peer in it.
    distances: BTreeMap<String, Duration>,
    /// The peak of the wait that is common among its neighbours, which fades within seconds.
    common_wait: Duration,
    /// Until when this node itself counts as full.
    full_until: Instant,
    slow_state: SlowState,
    slow_nodes: Vec<(NodeId, Slowness)>,
    period_ends: Instant,
    next_ping: Instant,
    active_until: Instant,
    /// Whether this period's first pings were padded, and how many periods' have been.
    padded: bool,
    paddings: u64,
    period_began: Instant,
    effects: Vec<Effect>,
}

#[derive(Default)]
struct Peer {
    zone: String,
    /// Otherwise it is pinged only to learn the distance to its zone.
    watched: bool,
    /// Until when it is watched at its own request.
    requested_until: Instant,
    /// Its answers in the current period.
    sample: Option<Sample>,
    /// The round trip of the period's first ping, which is the one that may be padded.
    first_round_trip: Option<Duration>,
    history: History,
    /// Its spells of long syncs, and of late answers.
    sync_spells: Spells,
    delay_spells: Spells,
    /// When the first ping since its last answer was sent.
    unanswered_since: Option<Instant>,
    /// What it last said of itself in a suspicion report, and when.
    says_slow: Option<Slowness>,
    metrics: NodeMetrics,
    /// Until when it counts as having no room for more leaders.
    full_until: Instant,
    hears_us: bool,
    heard: Instant,
}

impl Peer {
    /// A link can be so choked that no answer arrives in a whole period. If suspicion reports still
    /// pass in both directions then the peer is alive, and its round trip is at least as long as
    /// the wait so far.
    fn count_missing_answer(&mut self, now: Instant) {
        let Some(since) = self.unanswered_since else { return };
        let was_alive_meanwhile = self.heard >= since + PERIOD && now - self.heard <= PERIOD;
        if self.sample.is_none() && was_alive_meanwhile && self.hears_us {
            self.sample = Some(Sample::new(now - since, self.metrics));
        }
    }

    /// Whether it deserves to be called slow, and is not.
    fn is_unheeded(&self) -> bool {
        self.says_slow.is_none() && self.history.deserves_suspicion()
    }

    /// A silent node is down, not slow, and starts afresh when it returns.
    fn forget_if_silent(&mut self, now: Instant) {
        if now - self.heard >= MESSAGE_TTL {
            self.says_slow = None;
            if self.unanswered_since.is_some_and(|since| now - since >= MESSAGE_TTL) {
                self.history = History::default();
            }
        }
    }
}

impl SlowNodeDetector {
    /// Makes a detector that has no neighbours until it is given a view.
    pub fn new(me: NodeId, seed: u64, tuning: &Tuning, now: Instant) -> SlowNodeDetector {
        SlowNodeDetector {
            grace: Duration::ZERO,
            me,
            rng: Rng::with_seed(seed),
            bandwidth_test: BandwidthTest::new(tuning.bandwidth_test_bytes),
            heavy_log_rate: tuning.heavy_log_rate,
            map: None,
            chosen: Vec::new(),
            peers: BTreeMap::new(),
            distances: BTreeMap::new(),
            common_wait: Duration::ZERO,
            full_until: now,
            slow_state: SlowState::default(),
            slow_nodes: Vec::new(),
            period_ends: now,
            next_ping: now,
            active_until: now,
            padded: false,
            paddings: 0,
            period_began: now,
            effects: Vec::new(),
        }
    }

    /// Takes what the node must do as a result of the calls so far.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.effects.drain(..)
    }

    /// Chooses the neighbours to watch from a new view.
    pub fn set_view(&mut self, view: &PlacementView, now: Instant) {
        self.chosen = neighbours::choose(self.me, view, WATCHED);
        self.map = Some(view.map.clone());
        self.update_peers(now);
    }

    /// Takes a message from another node's detector. `metrics` are this node's own.
    pub fn receive(&mut self, from: NodeId, message: Message, metrics: NodeMetrics, now: Instant) {
        if from == self.me || self.map.as_ref().is_none_or(|map| map.profile(from).is_none()) {
            return;
        }
        match message {
            Message::Ping(Ping { sent, answer_padding, .. }) => {
                let padding = self.bandwidth_test.padding(answer_padding);
                let message = Message::Pong(Pong { sent, metrics, padding });
                self.effects.push(Effect::Send { to: from, message });
            }
            Message::SuspicionReport(SuspicionReport {
                suspicion,
                own_slowness,
                own_metrics,
                hears_you,
                watch_me,
            }) => {
                if watch_me {
                    self.watch_on_request(from, now);
                }
                if let Some(peer) = self.peers.get_mut(&from) {
                    (peer.says_slow, peer.metrics, peer.heard) = (own_slowness, own_metrics, now);
                    peer.hears_us = hears_you;
                    if own_metrics.full {
                        peer.full_until = now + OVERLOAD_MEMORY;
                    }
                }
                self.slow_state.record_report(from, suspicion, now);
                self.update_slow_nodes(now);
            }
            Message::Pong(pong) => {
                let Some(peer) = self.peers.get_mut(&from).filter(|_| pong.sent <= now.0) else {
                    return;
                };
                let sample = Sample::new(now - Instant(pong.sent), pong.metrics);
                peer.sample = Some(peer.sample.map_or(sample, |earlier| earlier.merge(sample)));
                peer.unanswered_since = None;
                if pong.sent == self.period_began.0 {
                    peer.first_round_trip.get_or_insert(now - self.period_began);
                }
            }
        }
    }

    /// A node with few shards may be nobody's choice, so the nodes that it chooses watch it too.
    fn watch_on_request(&mut self, node: NodeId, now: Instant) {
        let is_new = !self.peers.get(&node).is_some_and(|peer| peer.watched);
        if is_new && self.watched().count() >= 2 * WATCHED {
            return;
        }
        self.peers.entry(node).or_default().requested_until = now + MESSAGE_TTL;
        if is_new {
            self.update_peers(now);
        }
    }

    /// When [`SlowNodeDetector::tick`] is next needed, which is never for a node without
    /// neighbours.
    pub fn deadline(&self) -> Option<Instant> {
        let has_work = !self.peers.is_empty() || !self.slow_nodes.is_empty();
        has_work.then_some(self.next_ping)
    }

    /// Sends the pings that are due, and judges a period that has ended. `metrics` are this node's
    /// own.
    pub fn tick(&mut self, metrics: NodeMetrics, now: Instant) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        let begins_period = now >= self.period_ends;
        if begins_period {
            // Even these rounds take a tenth of a full network, so a late cluster skips up to two in three.
            self.period_ends = next_round(now + (2 * self.grace).min(2 * PERIOD));
            self.end_period(metrics, now);
            self.period_began = now;
            self.send_suspicion_reports(metrics, now);
        }
        self.send_pings(begins_period, now);

        let has_late_peer = self.watched().any(|peer| peer.history.was_late_recently());
        if self.has_work(metrics) || has_late_peer {
            self.active_until = now + ACTIVE_TTL;
        }
        self.next_ping = self.period_ends;
        if now < self.active_until {
            // In a late cluster these pings can be most of the load, so they wait for its grace too.
            // Among hundreds of nodes, which have late neighbours whenever they are busy, they always wait.
            let nodes = self.map.as_ref().map_or(0, |map| map.members.len());
            let wait = self.grace + transport::patience(nodes) / 6;
            let soon = next_multiple(now + wait, PING_UNIT) + PING_UNIT * self.rng.u32(..2);
            self.next_ping = self.next_ping.min(soon);
        }
    }

    fn is_cluster_large(&self) -> bool {
        self.map.as_ref().is_some_and(|map| map.members.len() > LARGE_CLUSTER.0)
    }

    /// The delay of this kind that says nothing against a neighbour. Nodes whose hosts take their cores
    /// pause in turn, although most are prompt in any one period. Small ones that share machines are late
    /// in every way.
    fn chance_delay(&self, node: NodeId, cause: Cause) -> Duration {
        let others = self.peers.iter().filter(|&(&other, peer)| peer.watched && other != node);
        let may_be_common = matches!(cause, Cause::Pauses | Cause::Jitter)
            && others.clone().count() >= ENOUGH_TO_COMPARE;
        // mutant: common_pauses_are_not_slow
        if may_be_common || self.is_cluster_large() {
            return lateness::common_delay(others.map(|(_, peer)| &peer.history)).max(self.grace);
        }
        self.grace
    }

    /// The delay that says nothing against a node that is full, because too few of the others have room for
    /// its leaders. The planner can still move those that fit.
    fn delay_from_overload(&self, node: NodeId, now: Instant) -> Duration {
        let others = self.peers.iter().filter(|&(&other, peer)| peer.watched && other != node);
        let full = others.clone().filter(|(_, peer)| now < peer.full_until).count();
        let others = others.count();
        // mutant: overload_evicts_nobody
        let is_overloaded = others >= ENOUGH_TO_COMPARE && 3 * full >= others;
        let full_until = self.peers.get(&node).map_or(self.full_until, |peer| peer.full_until);
        DELAY_IN_OVERLOAD * u32::from(is_overloaded && now < full_until)
    }

    fn has_work(&self, metrics: NodeMetrics) -> bool {
        match self.is_cluster_large() {
            true => metrics.log_rate >= LARGE_CLUSTER.1,
            false => metrics.serving || metrics.log_rate >= ACTIVE_LOG_RATE,
        }
    }

    fn send_pings(&mut self, begins_period: bool, now: Instant) {
        // All who are watched get the padding, so that their answers can still be compared.
        let pads = begins_period && self.padded;
        let pads_answer = self.paddings.is_multiple_of(2);
        for (&to, peer) in self.peers.iter().filter(|(_, peer)| peer.watched || begins_period) {
            let bytes = if pads && peer.watched { self.bandwidth_test.bytes() } else { 0 };
            let (own, answer_padding) = if pads_answer { (0, bytes) } else { (bytes, 0) };
            let ping =
                Ping { sent: now.0, padding: self.bandwidth_test.padding(own), answer_padding };
            self.effects.push(Effect::Send { to, message: Message::Ping(ping) });
        }
        self.peers.values_mut().filter(|peer| peer.watched).for_each(|peer| {
            peer.unanswered_since.get_or_insert(now);
        });
    }

    fn send_suspicion_reports(&mut self, own_metrics: NodeMetrics, now: Instant) {
        for (&to, peer) in self.peers.iter().filter(|(_, peer)| peer.watched) {
            let message = Message::SuspicionReport(SuspicionReport {
                suspicion: peer.history.suspicion(),
                own_slowness: self.slow_state.slowness(),
                own_metrics,
                hears_you: now - peer.heard <= 2 * PERIOD,
                watch_me: self.chosen.contains(&to),
            });
            self.effects.push(Effect::Send { to, message });
        }
    }

    /// Judges the test of bandwidth that this period was, if any, and decides whether the next is one.
    fn plan_bandwidth_test(&mut self, own: NodeMetrics, now: Instant) {
        if self.padded {
            let delay = |peer: &Peer| {
                let sample = peer.sample?;
                let sample = sample.at(self.distances[&peer.zone].min(sample.quickest));
                Some(sample.delay_from_padding(peer.first_round_trip?, own))
            };
            let delays =
                self.watched().map(|peer| delay(peer).unwrap_or(PERIOD).min(PERIOD)).collect();
            self.bandwidth_test.end(delays, now);
        }
        if self.watched().all(|peer| peer.history.suspicion().is_none()) {
            self.bandwidth_test.start_over();
        }
        let is_due = self.peers.values().any(|peer| peer.history.needs_bandwidth_test(now));
        self.padded = self.bandwidth_test.begins(is_due, now);
        self.paddings += u64::from(self.padded);
    }

    fn end_period(&mut self, metrics: NodeMetrics, now: Instant) {
        if metrics.full {
            self.full_until = now + OVERLOAD_MEMORY;
        }
        self.measure_distances();
        self.peers.values_mut().for_each(|peer| peer.count_missing_answer(now));
        let findings = self.compare_peers(metrics, now);
        // Only a minority can usefully be called slow, since a majority has to do the work.
        let slow = self.watched().filter(|peer| peer.says_slow.is_some()).count();
        let may_suspect_more = 2 * (slow + 1) <= self.watched().count();
        let common = lateness::common_wait(self.watched().map(|peer| peer.metrics));
        // mutant: all_starved_is_nobody_slow
        self.common_wait = common.max(self.common_wait * 7 / 8);
        let overload = self.delay_from_overload(self.me, now);
        let usual = self.common_wait.max(self.grace / 2).max(overload);
        let neighbours = Vec::from_iter(self.watched().map(|peer| (peer.metrics, peer.sample)));
        let isolation = lateness::isolation(metrics, neighbours.iter().copied())
            .filter(|_| overload.is_zero() && neighbours.len() >= ENOUGH_TO_COMPARE);
        let starvation =
            lateness::starvation(metrics, usual).or(isolation).filter(|_| may_suspect_more);
        self.slow_state.record_starvation(starvation);

        for (node, sample, finding) in findings {
            let peer = self.peers.get_mut(&node).expect("findings are about peers");
            let was_suspected = peer.history.suspicion().is_some();
            peer.history.record(sample, finding, self.padded, now);
            let is_heavy = metrics.log_rate.max(sample.log_rate()) >= self.heavy_log_rate;
            if is_heavy {
                peer.sync_spells.record(sample.sync(), now);
                peer.delay_spells.record(sample.worst_delay(), now);
            }
            // mutant: heavy_disk_gets_time
            let may_begin = may_suspect_more && !(is_heavy && peer.history.may_be_compacting());
            peer.history.update_suspicion(peer.says_slow.is_some(), may_begin);
            // A slow node's measurements say more about itself than about its neighbours.
            if self.slow_state.slowness().is_some() {
                peer.history.withhold_suspicion();
            }
            if let Some(slowness) = peer.history.suspicion().filter(|_| !was_suspected) {
                self.effects.push(Effect::Event(Event::NodeSuspected { node, slowness }));
            }
        }
        if !may_suspect_more && self.watched().any(Peer::is_unheeded) {
            let well = self.peers.values_mut().filter(|peer| peer.history.seems_well_again());
            well.for_each(|peer| peer.history = History::default());
        }
        self.peers.values_mut().for_each(|peer| peer.forget_if_silent(now));
        self.plan_bandwidth_test(metrics, now);
        for peer in self.peers.values_mut() {
            (peer.sample, peer.first_round_trip) = (None, None);
        }

        let has_lapsed = |(node, peer): (&NodeId, &Peer)| {
            peer.watched && !self.chosen.contains(node) && peer.requested_until <= now
        };
        if self.peers.iter().any(has_lapsed) {
            self.update_peers(now);
        }
        self.update_slow_nodes(now);
    }

    /// A zone is as far away as its quickest node. With only one node to go by, a longer round trip
    /// may be that node's fault, so the shortest that was ever measured stands.
    fn measure_distances(&mut self) {
        for (zone, distance) in &mut self.distances {
            let in_zone = self.peers.values().filter(|peer| peer.zone == *zone);
            let round_trips = in_zone.filter_map(|peer| Some(peer.sample?.quickest));
            let Some(quickest) = round_trips.clone().min() else { continue };
            *distance = if round_trips.count() > 1 { quickest } else { quickest.min(*distance) };
        }
    }

    /// For each watched peer that has answered in this period, why it was late, if it was.
    fn compare_peers(
        &self,
        own_metrics: NodeMetrics,
        now: Instant,
    ) -> Vec<(NodeId, Sample, Option<Slowness>)> {
        let watched = self.peers.iter().filter(|(_, peer)| peer.watched);
        let samples: Vec<_> = watched
            .filter_map(|(&node, peer)| {
                Some((node, peer.sample?.at(self.distances[&peer.zone].min(peer.sample?.quickest))))
            })
            .collect();
        let judge = |&(node, sample): &(NodeId, Sample)| {
            let others = samples.iter().filter(|(other, _)| *other != node);
            let others: Vec<_> = others.map(|&(_, sample)| sample).collect();
            let finding = lateness::lateness(sample, &others, own_metrics, self.padded);
            let common = |spells: fn(&Peer) -> &Spells| {
                let others = self.peers.iter().filter(|&(&it, peer)| peer.watched && it != node);
                spells::common(others.map(|(_, peer)| spells(peer)), now)
            };
            // In a late cluster some neighbour is always far later than the rest, by chance.
            let stands_out = |it: &Slowness| match it.cause {
                _ if it.measured.get() < 2 * self.delay_from_overload(node, now) => false,
                // mutant: disks_slow_in_turn
                Cause::Disk => it.measured.get() > 2 * common(|peer| &peer.sync_spells),
                Cause::Loss => self.grace < PERIOD / 2,
                _ => {
                    it.measured.get()
                        > 2 * self
                            .chance_delay(node, it.cause)
                            .max(common(|peer| &peer.delay_spells))
                }
            };
            (node, sample, finding.filter(stands_out))
        };
        samples.iter().map(judge).collect()
    }

    /// Brings this node's own state up to date, and announces any change in who is slow.
    fn update_slow_nodes(&mut self, now: Instant) {
        // Only a minority can be slow, so a node that is well again makes way for one that is not.
        let is_needed = self.slow_state.can_make_way(now) && self.watched().any(Peer::is_unheeded);
        if let Some(event) = self.slow_state.update(is_needed, now) {
            if !is_needed {
                self.peers.values_mut().for_each(|peer| peer.history = History::default());
            }
            self.effects.push(Effect::Event(event));
        }
        let peers = self.peers.iter().filter(|(_, peer)| peer.watched);
        let peers = peers.map(|(&node, peer)| (node, peer.says_slow.or(peer.history.suspicion())));
        let everyone = peers.chain([(self.me, self.slow_state.slowness())]);
        let slow_nodes = everyone.filter_map(|(node, slowness)| Some((node, slowness?)));
        if !slow_nodes.clone().eq(self.slow_nodes.iter().copied()) {
            self.slow_nodes = slow_nodes.collect();
            self.effects.push(Effect::SlowNodes(self.slow_nodes.clone()));
        }
    }

    fn watched(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values().filter(|peer| peer.watched)
    }

    /// Decides whom to ping, and keeps what is known of those who were pinged before.
    fn update_peers(&mut self, now: Instant) {
        let Some(map) = &self.map else { return };
        let requested = self.peers.iter().filter(|(_, peer)| now < peer.requested_until);
        let mut watched = self.chosen.clone();
        watched.extend(requested.map(|(&node, _)| node).filter(|it| !self.chosen.contains(it)));
        watched.retain(|&node| map.profile(node).is_some());
        let references = neighbours::zone_references(self.me, &watched, map);

        let mut before = std::mem::take(&mut self.peers);
        let mut distances = BTreeMap::new();
        for &node in watched.iter().chain(&references) {
            let mut peer = before.remove(&node).unwrap_or_default();
            peer.zone.clone_from(&map.members[&node].profile.zone);
            peer.watched = watched.contains(&node);
            if !peer.watched {
                (peer.history, peer.says_slow) = Default::default();
            }
            let distance = self.distances.get(&peer.zone).copied().unwrap_or(Duration::MAX);
            distances.insert(peer.zone.clone(), distance);
            self.peers.insert(node, peer);
        }
        self.distances = distances;
    }
}

/// When a node next probes its neighbours. Whatever else it asks them then shares those packets.
pub fn next_round(now: Instant) -> Instant {
    next_multiple(now, PERIOD)
}

fn next_multiple(now: Instant, unit: Duration) -> Instant {
    Instant(now.0 - now.0 % unit.as_nanos() as u64) + unit
}
