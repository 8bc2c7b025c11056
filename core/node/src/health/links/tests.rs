//! Link monitors behind one switch of limited capacity, in clusters too large to simulate whole.
//!
//! The nodes here hold no replicas, so their searches have no ration. Those in `rationed` do.

mod rationed;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    ClusterId, Instant, NodeId, Probe,
    link::{Message, Purpose},
    placement::{Member, Profile, Role, ShardMap},
};

use super::{LinkEffect, LinkMonitor, LinkTuning, RelayTable};
use crate::health::lateness::LatenessMeter;

const STEP: Duration = Duration::from_millis(10);
const STEPS_A_SECOND: usize = 100;
/// Each node sends each of its peers a heartbeat in so many steps, and expects an answer by the next.
const HEARTBEAT_STEPS: usize = 15;
/// The packets a second that the switch carries for each node. An idle node with six peers sends 80.
const CAPACITY: usize = 240;

enum Body {
    Heartbeat,
    Answer,
    Link(Message),
}

struct Packet {
    /// The sender, any relays, and the receiver.
    path: Vec<usize>,
    hops_made: usize,
    body: Body,
    probe: Option<Probe>,
}

struct Node {
    monitor: LinkMonitor,
    meter: LatenessMeter,
    peers: Vec<usize>,
    awaited: BTreeSet<usize>,
    relays: BTreeMap<usize, Vec<NodeId>>,
    pings: usize,
}

struct Network {
    nodes: Vec<Node>,
    /// It holds a second's worth of packets, and drops the rest.
    queue: VecDeque<Packet>,
    is_down: bool,
    cuts: BTreeSet<(usize, usize)>,
    /// These links lose padded pings and pongs.
    small_mtus: BTreeSet<(usize, usize)>,
    steps: usize,
    /// How many heartbeats have gone unanswered.
    silences: usize,
}

fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

fn map(size: usize) -> Arc<ShardMap> {
    let member = |id| {
        let (client, cluster_mode, peer, zone) = Default::default();
        let profile = Profile { id, client, cluster_mode, peer, zone, workers: 1 };
        (id, Arc::new(Member { profile, role: Role::Active }))
    };
    let (members, (groups, users)) = ((0..size).map(id).map(member).collect(), Default::default());
    Arc::new(ShardMap {
        cluster: ClusterId(1),
        version: 1,
        stamp: 0,
        lineage: Default::default(),
        properties: Default::default(),
        shards: 0,
        members,
        groups,
        users,
    })
}

impl Network {
    /// Each node has the next `peers` nodes for its peers.
    fn new(size: usize, peers: usize) -> Network {
        let map = map(size);
        let node = |me: usize| {
            let mut monitor = LinkMonitor::new(id(me), LinkTuning::default());
            monitor.set_map(map.clone());
            let peers = (1..=peers).map(|step| (me + step) % size).collect();
            let (meter, awaited, relays) = Default::default();
            Node { monitor, meter, peers, awaited, relays, pings: 0 }
        };
        let nodes = (0..size).map(node).collect();
        let (queue, is_down, cuts, small_mtus, steps, silences) = Default::default();
        Network { nodes, queue, is_down, cuts, small_mtus, steps, silences }
    }

    fn now(&self) -> Instant {
        Instant(0) + STEP * self.steps as u32
    }

    fn enqueue(&mut self, packet: Packet) {
        let (from, to) = (packet.path[packet.hops_made], packet.path[packet.hops_made + 1]);
        let link = (from.min(to), from.max(to));
        let is_large = matches!(
            &packet.body,
            Body::Link(Message::Ping { padding, .. } | Message::Pong { padding, .. })
                if !padding.is_empty()
        );
        let is_cut = self.is_down
            || self.cuts.contains(&link)
            || is_large && self.small_mtus.contains(&link);
        if !is_cut && self.queue.len() < CAPACITY * self.nodes.len() {
            self.queue.push_back(packet);
        }
    }

    fn send_by(&mut self, from: usize, relays: &[NodeId], to: usize, body: Body) {
        let now = self.now();
        let probe = relays.is_empty().then(|| self.nodes[from].meter.probe(id(to), now)).flatten();
        let relays = relays.iter().map(|relay| relay.0 as usize);
        let path = [from].into_iter().chain(relays).chain([to]).collect();
        self.enqueue(Packet { path, hops_made: 0, body, probe });
    }

    fn send(&mut self, from: usize, to: usize, body: Body) {
        let relays = self.nodes[from].relays.get(&to).cloned().unwrap_or_default();
        self.send_by(from, &relays, to, body);
    }

    fn deliver(&mut self, mut packet: Packet) {
        packet.hops_made += 1;
        if packet.hops_made + 1 < packet.path.len() {
            return self.enqueue(packet);
        }
        let (from, to, now) = (packet.path[0], packet.path[packet.hops_made], self.now());
        let back: Vec<_> = packet.path[1..packet.hops_made].iter().rev().map(|&n| id(n)).collect();
        if back.is_empty() || self.nodes[to].relays.contains_key(&from) {
            self.nodes[to].awaited.remove(&from);
        }
        if let Some(probe) = packet.probe {
            self.nodes[to].meter.receive(id(from), probe, now);
        }
        match packet.body {
            Body::Heartbeat => self.send(to, from, Body::Answer),
            Body::Answer => {}
            Body::Link(message) => self.nodes[to].monitor.receive(id(from), back, message, now),
        }
    }

    fn turn(&mut self, me: usize) {
        let now = self.now();
        if (self.steps + me).is_multiple_of(HEARTBEAT_STEPS) {
            for peer in self.nodes[me].peers.clone() {
                if !self.nodes[me].awaited.insert(peer) {
                    self.silences += 1;
                    self.nodes[me].monitor.note_silence(id(peer), now);
                }
                self.send(me, peer, Body::Heartbeat);
            }
        }
        self.nodes[me].monitor.has_room = self.nodes[me].meter.has_room(now);
        self.nodes[me].monitor.tick(now);
        for effect in self.nodes[me].monitor.effects().collect::<Vec<_>>() {
            let node = &mut self.nodes[me];
            match effect {
                LinkEffect::Send { to, relays, message } => {
                    node.pings += usize::from(matches!(message, Message::Ping { .. }));
                    self.send_by(me, &relays, to.0 as usize, Body::Link(message));
                }
                LinkEffect::Reroute { peer, relays } if relays.is_empty() => {
                    node.relays.remove(&(peer.0 as usize));
                }
                LinkEffect::Reroute { peer, relays } => {
                    node.relays.insert(peer.0 as usize, relays);
                }
                LinkEffect::Event(_) => {}
            }
        }
    }

    fn pass(&mut self, seconds: usize) {
        for _ in 0..seconds * STEPS_A_SECOND {
            self.steps += 1;
            for _ in 0..self.queue.len().min(CAPACITY * self.nodes.len() / STEPS_A_SECOND) {
                let packet = self.queue.pop_front().unwrap();
                self.deliver(packet);
            }
            (0..self.nodes.len()).for_each(|node| self.turn(node));
        }
    }

    /// Whether every heartbeat of the next second is answered in time.
    fn serves(&mut self) -> bool {
        let before = self.silences;
        self.pass(1);
        self.silences == before
    }
}

#[test]
fn a_cluster_of_any_size_falls_quiet_after_its_switch_was_down() {
    for size in [16, 48, 400] {
        let mut network = Network::new(size, 6);
        network.pass(1);
        network.is_down = true;
        network.pass(3);
        network.is_down = false;
        network.pass(15);
        assert!(network.serves(), "{size} nodes");
        assert!(network.nodes.iter().all(|node| node.monitor.deadline().is_none()), "{size} nodes");
    }
}

#[test]
fn a_cluster_falls_quiet_after_a_load_that_filled_its_switch() {
    for size in [48, 400] {
        let mut network = Network::new(size, 40);
        network.pass(5);
        network.nodes.iter_mut().for_each(|node| node.peers.truncate(6));
        network.pass(25);
        assert!(network.serves(), "{size} nodes");
        assert!(network.nodes.iter().all(|node| node.monitor.deadline().is_none()), "{size} nodes");
    }
}

#[test]
fn a_node_pings_no_more_for_having_hundreds_of_silent_peers() {
    let mut network = Network::new(400, 0);
    network.nodes[0].peers = (1..400).collect();
    network.is_down = true;
    network.pass(20);
    assert!(network.nodes[0].pings <= 650 + 20 * 45, "{}", network.nodes[0].pings);
}

#[test]
fn fifty_broken_links_are_relayed_around_although_fifty_other_peers_are_long_dead() {
    let mut network = Network::new(400, 0);
    network.nodes[0].peers = (100..200).collect();
    for (dead, other) in (100..150).flat_map(|dead| (0..400).map(move |other| (dead, other))) {
        network.cuts.insert((dead.min(other), dead.max(other)));
    }
    network.pass(120);
    network.cuts.extend((150..200).map(|peer| (0, peer)));
    network.pass(2);
    network.nodes[0].peers = (150..200).collect();
    for _ in 0..30 {
        assert!(network.serves());
    }
    network.cuts.clear();
    network.pass(15);
    assert!(network.nodes.iter().all(|node| node.relays.is_empty()));
}

/// Node 0 of 1,000 wants all the others, and has just lost as many links as leave it a majority.
fn with_499_broken_links() -> Network {
    let mut network = Network::new(1000, 0);
    network.nodes[0].peers = (1..1000).collect();
    network.pass(1);
    network.cuts.extend((1..500).map(|it| (0, 2 * it)));
    network
}

impl Network {
    /// Whether node 0 serves in the fifth second from now.
    fn serves_in_time(&mut self) -> bool {
        self.pass(4);
        self.serves()
    }

    fn kill(&mut self, dead: usize) {
        let others = 0..self.nodes.len();
        self.cuts.extend(others.map(|other| (dead.min(other), dead.max(other))));
    }
}

#[test]
fn hundreds_of_links_that_break_at_once_are_relayed_around_within_five_seconds() {
    let mut network = with_499_broken_links();
    assert!(network.serves_in_time(), "{} have relays", network.nodes[0].relays.len());
}

#[test]
fn a_relay_that_carries_hundreds_of_links_is_replaced_within_five_seconds() {
    let mut network = with_499_broken_links();
    network.pass(10);
    let relay = network.nodes[0].relays[&2][0];
    assert!(network.nodes[0].relays.values().filter(|it| it[0] == relay).count() > 400);
    network.kill(relay.0 as usize);
    network.nodes[0].peers.retain(|&it| id(it) != relay);
    assert!(network.serves_in_time(), "{} have relays", network.nodes[0].relays.len());
}

#[test]
fn links_that_break_do_not_wait_for_the_searches_for_peers_that_have_just_died() {
    let mut network = Network::new(400, 0);
    network.nodes[0].peers = (100..200).collect();
    (100..150).for_each(|dead| network.kill(dead));
    network.pass(2);
    network.cuts.extend((150..200).map(|peer| (0, peer)));
    network.pass(5);
    assert_eq!(network.nodes[0].relays.len(), 50);
}

#[test]
fn a_link_that_breaks_as_hundreds_of_peers_die_is_relayed_around_within_five_seconds() {
    let mut network = Network::new(500, 0);
    network.nodes[0].peers = (100..301).collect();
    (100..300).for_each(|dead| network.kill(dead));
    network.pass(1);
    network.cuts.insert((0, 300));
    network.pass(5);
    assert!(network.nodes[0].relays.contains_key(&300), "no relay in time");
}

#[test]
fn the_only_common_neighbour_among_a_hundred_nodes_is_found_within_five_seconds() {
    let mut network = Network::new(101, 0);
    network.nodes[0].peers = vec![100];
    network
        .cuts
        .extend((51..=100).map(|other| (0, other)).chain((1..50).map(|other| (other, 100))));
    network.pass(5);
    assert!(network.nodes[0].relays.contains_key(&100), "no relay in time");
}

#[test]
fn so_are_links_that_break_in_the_same_instant_as_half_of_a_thousand_nodes_die() {
    let mut network = Network::new(1000, 0);
    network.nodes[0].peers = (1..1000).collect();
    (1..495).for_each(|it| network.kill(2 * it));
    let broken = [101, 501, 999];
    network.cuts.extend(broken.map(|peer| (0, peer)));
    network.pass(5);
    assert!(network.nodes[0].relays.keys().eq(&broken));
}

/// Whether node 0 finds a path to the last node in so many seconds, if the only one is by the last
/// candidate that it tries.
fn is_last_candidate_found(size: usize, seconds: usize) -> bool {
    let (mut network, peer, relay) = (Network::new(size, 0), size - 1, size - 2);
    network.nodes[0].peers = vec![peer];
    network.cuts.extend((size / 2..size).filter(|&it| it != relay).map(|other| (0, other)));
    network.cuts.extend((1..size / 2).map(|other| (other, peer)));
    network.pass(seconds);
    network.nodes[0].relays.contains_key(&peer)
}

#[test]
fn the_only_common_neighbour_is_found_wherever_it_comes_among_the_candidates() {
    assert!(is_last_candidate_found(121, 5));
    assert!(is_last_candidate_found(1001, 70));
}

/// An expected failure: journal/bugs/cluster/many-broken-links.md says why.
#[test]
#[should_panic(expected = "no relay in time")]
fn the_only_common_neighbour_among_a_thousand_nodes_is_found_within_five_seconds() {
    assert!(is_last_candidate_found(1001, 5), "no relay in time");
}

/// Whether node 0 relays around so many links that lose large packets, in so many seconds.
fn are_small_mtus_avoided(links: usize, seconds: usize) -> bool {
    let mut network = Network::new(400, 0);
    let peers = 200..200 + links;
    network.nodes[0].peers = peers.clone().collect();
    network.small_mtus.extend(peers.clone().map(|peer| (0, peer)));
    for _ in 0..seconds {
        // Each connection is reported again for as long as it has no relay.
        let (now, node) = (network.now(), &mut network.nodes[0]);
        for peer in peers.clone().filter(|peer| !node.relays.contains_key(peer)) {
            node.monitor.note_stall(id(peer), now);
        }
        network.pass(1);
    }
    network.nodes[0].relays.len() == links
}

#[test]
fn links_that_lose_large_packets_are_all_relayed_around_and_a_dozen_in_time() {
    assert!(are_small_mtus_avoided(12, 3));
    assert!(are_small_mtus_avoided(24, 120));
}

/// An expected failure: journal/bugs/cluster/large-packets.md says why.
#[test]
#[should_panic(expected = "no relay in time")]
fn two_dozen_links_that_lose_large_packets_are_all_relayed_around_within_five_seconds() {
    assert!(are_small_mtus_avoided(24, 5), "no relay in time");
}

#[test]
fn a_cluster_falls_quiet_after_every_node_has_searched_for_hundreds_of_dead_peers() {
    let mut network = Network::new(400, 0);
    (200..400).for_each(|dead| network.kill(dead));
    let living = |me: usize| (1..=6).map(move |step| (me + step) % 200);
    (0..200).for_each(|me| network.nodes[me].peers = living(me).chain(200..400).collect());
    network.pass(5);
    network.nodes.iter_mut().for_each(|node| node.peers.truncate(6));
    network.pass(25);
    assert!(network.serves());
}

#[test]
fn a_ping_that_only_tries_a_relay_starts_no_search_at_its_receiver() {
    let upkeep = Purpose::Upkeep { loses_large_packets: false };
    for (purpose, searches) in [(Purpose::Trial, false), (upkeep, true)] {
        let mut monitor = LinkMonitor::new(id(0), LinkTuning::default());
        monitor.set_map(map(3));
        let ping = Message::Ping { sent: 0, purpose, padding: Default::default() };
        monitor.receive(id(1), vec![id(2)], ping, Instant(0));
        assert_eq!(monitor.deadline().is_some(), searches);
    }
}

#[test]
fn a_node_learns_from_its_peers_upkeep_that_small_pongs_do_not_mend_their_link() {
    for loses_large_packets in [false, true] {
        let mut monitor = LinkMonitor::new(id(0), LinkTuning::default());
        monitor.set_map(map(3));
        let adoption = Purpose::Adoption { loses_large_packets: false };
        for purpose in [adoption, Purpose::Upkeep { loses_large_packets }] {
            let ping = Message::Ping { sent: 0, purpose, padding: Default::default() };
            monitor.receive(id(1), vec![id(2)], ping, Instant(0));
        }
        for now in (1..500).map(|step| Instant(0) + STEP * step) {
            monitor.tick(now);
            for effect in monitor.effects().collect::<Vec<_>>() {
                if let LinkEffect::Send {
                    relays, message: Message::Ping { sent, padding, .. }, ..
                } = effect
                    && padding.is_empty()
                {
                    monitor.receive(id(1), relays, Message::Pong { sent, padding }, now);
                }
            }
        }
        assert_eq!(monitor.deadline().is_some(), loses_large_packets);
    }
}

/// When a worker among so many nodes finds a peer silent, if it asks at these times in vain. All are in ms.
fn found_silent_at(nodes: usize, sends: &[u64]) -> Option<u64> {
    use tallyport_model::{Message, protocol::ToShard, transport};
    let mut table = RelayTable::new(LinkTuning::default().silence_timeout);
    table.patience = transport::patience(nodes);
    let ping = Message::Shard(ToShard::LeaderPing).handling();
    (0..20_000).step_by(50).find(|ms| {
        let now = Instant(0) + Duration::from_millis(*ms);
        if sends.contains(ms) {
            table.route(id(1), ping, now);
        }
        !table.take_silent(Duration::ZERO, now).is_empty()
    })
}

#[test]
fn among_a_thousand_nodes_a_peer_is_searched_for_only_if_it_is_still_wanted_after_a_while() {
    assert_eq!(found_silent_at(128, &[0]), Some(150));
    assert_eq!(found_silent_at(1000, &[0, 500, 1000]), None);
    assert_eq!(found_silent_at(1000, &[0, 500, 1000, 1500]), Some(1650));
    assert_eq!(found_silent_at(1000, &[0, 10_000]), None);
}

#[test]
fn among_a_thousand_nodes_a_late_planner_is_searched_for_only_after_half_a_minute() {
    use tallyport_model::{Message, placement, transport};
    let mut table = RelayTable::new(LinkTuning::default().silence_timeout);
    table.patience = transport::patience(1000);
    let question = placement::Message::GiveUp { run: Default::default(), doubts: Vec::new() };
    let sent = Message::Placement(question.into()).handling();
    let found = (0..60).find(|&second| {
        let now = Instant(0) + Duration::from_secs(second);
        table.route(id(1), sent, now);
        !table.take_silent(Duration::ZERO, now).is_empty()
    });
    assert_eq!(found, Some(31));
}
