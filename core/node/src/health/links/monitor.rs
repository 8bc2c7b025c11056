//! The node's link monitor, which finds a path to each silent peer and returns to the direct link
//! when that mends. It holds nothing, and sends nothing, for a peer whose link works.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    vec::Drain,
};

use tallyport_model::{
    Instant, NodeId, coverage,
    event::Event,
    link::{Message, RelayPath},
    placement::{Role, ShardMap},
};

use super::LinkTuning;

/// How many candidate relays one round of a search tries.
const FAN_OUT: usize = 4;
/// A search keeps to this many candidates, so a dead node costs no more in a larger cluster.
const MAX_CANDIDATES: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LinkEffect {
    /// Send by exactly these relays, or directly if there are none.
    Send {
        to: NodeId,
        relays: Vec<NodeId>,
        message: Message,
    },
    /// Every worker must reach `peer` through these relays from now on, or directly if there are none.
    Reroute {
        peer: NodeId,
        relays: Vec<NodeId>,
    },
    Event(Event),
}

pub(crate) struct LinkMonitor {
    node: NodeId,
    tuning: LinkTuning,
    map: Option<Arc<ShardMap>>,
    /// The nodes that share a Raft group with each node. It is worked out when first needed.
    co_replicas: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The peers whose direct links are in doubt.
    suspects: BTreeMap<NodeId, Suspect>,
    effects: Vec<LinkEffect>,
}

struct Suspect {
    next_round: Instant,
    state: State,
}

enum State {
    /// No path is known to work, and messages take the direct link meanwhile.
    Searching(Search),
    Relayed(Relayed),
}

struct Search {
    began: Instant,
    /// When a worker last found the peer silent.
    wanted: Instant,
    rounds: usize,
    /// How many candidates have been considered, which says whose turn is next.
    considered: usize,
    /// A path that has answered. The next round adopts it, unless the direct link answers first.
    found: Option<Vec<NodeId>>,
}

impl Search {
    /// Whether every candidate could have been tried by now, so that the peer is probably dead.
    fn is_exhausted(&self) -> bool {
        self.rounds > MAX_CANDIDATES / FAN_OUT
    }
}

struct Relayed {
    relays: Vec<NodeId>,
    /// When the relays last brought a pong, and when its ping had been sent.
    heard: Instant,
    answered: Instant,
    /// When the first and last pings were sent, of the latest unbroken run of direct answers.
    direct_run: Option<(Instant, Instant)>,
}

impl LinkMonitor {
    pub fn new(node: NodeId, tuning: LinkTuning) -> LinkMonitor {
        let (map, co_replicas, suspects, effects) = Default::default();
        LinkMonitor { node, tuning, map, co_replicas, suspects, effects }
    }

    pub fn set_map(&mut self, map: Arc<ShardMap>) {
        self.map = Some(map);
        self.co_replicas.clear();
    }

    pub fn effects(&mut self) -> Drain<'_, LinkEffect> {
        self.effects.drain(..)
    }

    /// The peers that are up, but can be reached only through a relay.
    pub fn broken_links(&self) -> Vec<NodeId> {
        let is_broken = |suspect: &Suspect| match &suspect.state {
            State::Searching(_) => false,
            State::Relayed(relayed) => relayed
                .direct_run
                .is_none_or(|(_, last)| relayed.answered - last > self.tuning.relayed_interval * 2),
        };
        self.suspects.iter().filter(|(_, it)| is_broken(it)).map(|(&peer, _)| peer).collect()
    }

    /// A worker has found `peer` silent. That is no surprise if it has left the cluster. If such a
    /// node is still running and needs a relay, it finds one itself, and this node follows.
    pub fn note_silence(&mut self, peer: NodeId, now: Instant) {
        let member = self.map.as_ref().and_then(|map| map.members.get(&peer));
        if member.is_some_and(|member| !member.role.is_gone()) {
            self.suspect(peer, now);
        }
    }

    /// Starts or prolongs the search for a path to `peer`.
    fn suspect(&mut self, peer: NodeId, now: Instant) {
        let is_member = self.map.as_ref().is_some_and(|map| map.members.contains_key(&peer));
        if !is_member || peer == self.node {
            return;
        }
        let new = || Suspect { next_round: now, state: State::search(now) };
        if let State::Searching(search) = &mut self.suspects.entry(peer).or_insert_with(new).state {
            search.wanted = now;
        }
    }

    /// `return_path` is the reverse of the path by which the message came.
    pub fn receive(
        &mut self,
        from: NodeId,
        return_path: Vec<NodeId>,
        message: Message,
        now: Instant,
    ) {
        match message {
            Message::Ping { sent, adopted } => {
                if !return_path.is_empty() {
                    // The peer's direct pings fail, perhaps because our replies are lost.
                    self.suspect(from, now);
                    let state = self.suspects.get(&from).map(|suspect| &suspect.state);
                    if adopted && matches!(state, Some(State::Searching(_))) {
                        let suspect = self.adopt(from, return_path.clone(), now);
                        self.suspects.insert(from, suspect);
                    }
                }
                let message = Message::Pong { sent };
                self.effects.push(LinkEffect::Send { to: from, relays: return_path, message });
            }
            // An earlier process sent the ping.
            Message::Pong { sent } if Instant(sent) > now => {}
            Message::Pong { sent } if return_path.is_empty() => {
                self.direct_pong(from, Instant(sent))
            }
            Message::Pong { sent } => self.relayed_pong(from, return_path, Instant(sent), now),
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let due = self.suspects.iter().filter(|(_, suspect)| suspect.next_round <= now);
        for peer in due.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            let suspect = self.suspects.remove(&peer).expect("it is due");
            let next = match suspect.state {
                State::Searching(Search { found: Some(relays), .. }) => {
                    let message = Message::Ping { sent: now.0, adopted: true };
                    self.effects.push(LinkEffect::Send {
                        to: peer,
                        relays: relays.clone(),
                        message,
                    });
                    Some(self.adopt(peer, relays, now))
                }
                State::Searching(search) => self.search_round(peer, search, now),
                State::Relayed(relayed) => Some(self.relayed_round(peer, relayed, now)),
            };
            self.suspects.extend(next.map(|suspect| (peer, suspect)));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.suspects.values().map(|suspect| suspect.next_round).min()
    }

    /// Pings directly, and from the second round on through a few more candidates.
    fn search_round(&mut self, peer: NodeId, mut search: Search, now: Instant) -> Option<Suspect> {
        if now - search.wanted > self.tuning.search_ttl {
            return None;
        }
        self.ping(peer, Vec::new(), now);
        if search.rounds > 0 {
            let candidates = self.candidates(peer);
            let mut tried = 0;
            for _ in 0..candidates.len() {
                let candidate = candidates[search.considered % candidates.len()];
                search.considered += 1;
                if let Some(relays) = self.path_through(candidate, peer) {
                    self.ping(peer, relays, now);
                    tried += 1;
                }
                if tried == FAN_OUT {
                    break;
                }
            }
        }
        search.rounds += 1;
        let LinkTuning { search_interval, retry_interval, .. } = self.tuning;
        let interval = if search.is_exhausted() { retry_interval } else { search_interval };
        Some(Suspect { next_round: now + interval, state: State::Searching(search) })
    }

    /// Pings by both paths, unless the relays have stopped working.
    fn relayed_round(&mut self, peer: NodeId, relayed: Relayed, now: Instant) -> Suspect {
        if now - relayed.heard > self.tuning.relay_timeout {
            coverage::reached("links: a relay stops working");
            self.effects.push(LinkEffect::Reroute { peer, relays: Vec::new() });
            return Suspect { next_round: now, state: State::search(now) };
        }
        self.ping(peer, Vec::new(), now);
        self.ping(peer, relayed.relays.clone(), now);
        Suspect { next_round: now + self.tuning.relayed_interval, state: State::Relayed(relayed) }
    }

    fn direct_pong(&mut self, peer: NodeId, sent: Instant) {
        let Some(suspect) = self.suspects.get_mut(&peer) else { return };
        if let State::Relayed(relayed) = &mut suspect.state {
            // A link that is a whole round slower than the relays is no better than they are.
            if sent < relayed.answered {
                return;
            }
            let longest_gap = self.tuning.relayed_interval * 3 / 2;
            let run = relayed.direct_run.filter(|&(_, last)| sent - last <= longest_gap);
            let first = run.map_or(sent, |(first, _)| first);
            relayed.direct_run = Some((first, sent));
            if sent - first < self.tuning.mend_delay {
                return;
            }
            coverage::reached("links: a direct link is used again");
            self.effects.push(LinkEffect::Event(Event::LinkMended { peer }));
            self.effects.push(LinkEffect::Reroute { peer, relays: Vec::new() });
        }
        self.suspects.remove(&peer);
    }

    fn relayed_pong(&mut self, peer: NodeId, relays: Vec<NodeId>, sent: Instant, now: Instant) {
        let Some(suspect) = self.suspects.get_mut(&peer) else { return };
        match &mut suspect.state {
            State::Relayed(relayed) if relayed.relays == relays => {
                relayed.heard = now;
                relayed.answered = relayed.answered.max(sent);
            }
            // A pong to an earlier ping says nothing against the direct link, which may have mended.
            State::Searching(search) if search.found.is_none() && sent > search.began => {
                // The peer may only just have come back, so the direct link gets one more chance.
                // A peer that was long silent may first have to be dialled again.
                let LinkTuning { search_interval, retry_interval, .. } = self.tuning;
                let grace =
                    if search.is_exhausted() { retry_interval } else { search_interval / 2 };
                search.found = Some(relays);
                suspect.next_round = now + grace;
                self.ping(peer, Vec::new(), now);
            }
            _ => {}
        }
    }

    /// Has every worker send to `peer` through `relays`, and returns the peer's new state.
    fn adopt(&mut self, peer: NodeId, relays: Vec<NodeId>, now: Instant) -> Suspect {
        coverage::reached("links: a relay is adopted");
        self.effects.push(LinkEffect::Reroute { peer, relays: relays.clone() });
        self.effects.push(LinkEffect::Event(Event::LinkBroken { peer, relay: relays[0] }));
        let relayed = Relayed { relays, heard: now, answered: now, direct_run: None };
        Suspect { next_round: now, state: State::Relayed(relayed) }
    }

    fn ping(&mut self, to: NodeId, relays: Vec<NodeId>, now: Instant) {
        let message = Message::Ping { sent: now.0, adopted: false };
        self.effects.push(LinkEffect::Send { to, relays, message });
    }

    /// The nodes that might reach `peer`. Those that share a Raft group with it come first, since a
    /// leader must reach one of them. Each searcher starts elsewhere, which spreads the relaying.
    fn candidates(&mut self, peer: NodeId) -> Vec<NodeId> {
        let Some(map) = &self.map else { return Vec::new() };
        if self.co_replicas.is_empty() {
            self.co_replicas = co_replicas(map);
        }
        let members = map.members.range(self.node..).chain(map.members.range(..self.node));
        let others = members
            .filter(|(_, member)| matches!(member.role, Role::Active | Role::Leaving))
            .map(|(&node, _)| node)
            .filter(|&node| node != self.node && node != peer);
        let near = self.co_replicas.get(&peer);
        let is_near = |node: &NodeId| near.is_some_and(|near| near.contains(node));
        let far = others.clone().filter(|node| !is_near(node));
        others.filter(is_near).chain(far).take(MAX_CANDIDATES).collect()
    }

    /// The path that ends with `last`, which may itself be reached through relays.
    fn path_through(&self, last: NodeId, peer: NodeId) -> Option<Vec<NodeId>> {
        let mut relays = match self.suspects.get(&last).map(|suspect| &suspect.state) {
            Some(State::Searching(search)) if search.rounds > 1 => return None,
            Some(State::Relayed(relayed)) => relayed.relays.clone(),
            _ => Vec::new(),
        };
        relays.push(last);
        (relays.len() <= RelayPath::MAX_RELAYS && !relays.contains(&peer)).then_some(relays)
    }
}

impl State {
    fn search(now: Instant) -> State {
        State::Searching(Search { began: now, wanted: now, rounds: 0, considered: 0, found: None })
    }
}

fn co_replicas(map: &ShardMap) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for &group in map.groups.keys() {
        let nodes = map.nodes_of(group);
        nodes.iter().for_each(|&node| all.entry(node).or_default().extend(&nodes));
    }
    all
}
