//! The node's link monitor, which finds a path to each silent peer and returns to the direct link
//! when that mends. It holds nothing, and sends nothing, for a peer whose link works.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
    vec::Drain,
};

use bytes::Bytes;
use tallyport_model::{
    Instant, NodeId, coverage,
    event::Event,
    link::{Message, Purpose, RelayPath},
    placement::ShardMap,
    transport::{self, TokenBucket},
};

use super::{
    LinkTuning,
    candidates::{candidates, neighbours},
    ration::{Ration, Round},
    suspect::{Doubt, FAN_OUT, FIRST_CANDIDATES, Relayed, Search, State, Suspect},
};

/// Later rounds each try one of the other candidates too, or up to this many until all have had a turn.
const WIDE_FAN_OUT: usize = 16;
/// A link that answers within this many rounds of a search has not been losing small packets.
const PROMPT_ROUNDS: usize = 5;
/// A relay is given up only if it has left at least this many pings unanswered.
const MISSED_PINGS: usize = 2;
/// A ping with this much padding fills a jumbo frame.
static PADDING: [u8; 9216] = [0; _];
/// The least time between a search's padded pings through relays, and between two by the same path.
const PADDED_INTERVAL: Duration = Duration::from_millis(250);
const PADDED_REPEAT_INTERVAL: Duration = Duration::from_secs(2);
/// With more suspects than this, it costs too much to look at all of them in every turn. They are then
/// looked at only so often.
const MANY_SUSPECTS: (usize, Duration) = (128, Duration::from_millis(25));

/// The pings for peers whose messages have just begun to go unanswered.
const URGENT_PINGS: TokenBucket = TokenBucket::new(512, Duration::from_millis(50));
/// The least and the most that a [`TopUp`] adds to them.
const TOP_UP_PINGS: (u32, u32) = (12, 192);
/// The pings for peers that are probably dead, and for those whose relays work. They have a bucket
/// of their own, so that old faults cannot delay the search for a way round a new one.
const ROUTINE_PINGS: TokenBucket = TokenBucket::new(128, Duration::from_millis(40));
/// The padded pings of searches, and those that ask whether a direct link has mended.
const URGENT_PADDED_PINGS: TokenBucket = TokenBucket::new(32, Duration::from_secs(4));
const ROUTINE_PADDED_PINGS: TokenBucket = TokenBucket::new(4, Duration::from_secs(2));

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
    /// How much longer than usual a pong is awaited, because the whole cluster is late.
    pub grace: Duration,
    /// Whether the node's round trips show that the network has room.
    pub has_room: bool,
    map: Option<Arc<ShardMap>>,
    /// The nodes that share a Raft group with this one.
    neighbours: BTreeSet<NodeId>,
    /// The peers whose direct links are in doubt.
    suspects: BTreeMap<NodeId, Suspect>,
    /// The suspects whose urgent pings have begun, and how many more each has paid for. A first round
    /// pays for all that it needs to try its first relays. Otherwise hundreds of first rounds could
    /// empty the bucket before any relay had been tried.
    accounts: BTreeMap<NodeId, usize>,
    pings: Buckets,
    padded_pings: Buckets,
    top_up: TopUp,
    ration: Ration,
    /// Where the circle of a rationed search's candidates begins, which is at the relay that last worked.
    /// Otherwise each searcher begins at itself, which spreads the relaying.
    first_candidate: NodeId,
    ticked: Instant,
    effects: Vec<LinkEffect>,
}

struct Buckets {
    urgent: TokenBucket,
    routine: TokenBucket,
}

/// Hundreds of searches at once would empty the urgent bucket, and hold up the one round a broken link.
/// So while untried peers wait for tokens and the network has room, the bucket is topped up. Each top-up
/// is twice as large as the last, until one is left out.
#[derive(Default)]
struct TopUp {
    at: Instant,
    pings: u32,
    /// Until when a relay's prompt pong shows room, to a node that has no direct round trips left.
    room_until: Instant,
}

impl LinkMonitor {
    pub fn new(node: NodeId, tuning: LinkTuning) -> LinkMonitor {
        LinkMonitor {
            node,
            tuning,
            grace: Duration::ZERO,
            has_room: false,
            map: None,
            neighbours: BTreeSet::new(),
            suspects: BTreeMap::new(),
            accounts: BTreeMap::new(),
            pings: Buckets { urgent: URGENT_PINGS, routine: ROUTINE_PINGS },
            padded_pings: Buckets { urgent: URGENT_PADDED_PINGS, routine: ROUTINE_PADDED_PINGS },
            top_up: TopUp::default(),
            ration: Ration::new(Duration::ZERO),
            first_candidate: node,
            ticked: Instant(0),
            effects: Vec::new(),
        }
    }

    pub fn set_map(&mut self, map: Arc<ShardMap>) {
        self.neighbours = neighbours(&map, self.node);
        self.map = Some(map);
        self.ration.set_patience(self.patience());
    }

    /// Only a peer that holds replicas can be wanted by the whole cluster at once.
    fn new_search(&self, peer: NodeId, doubt: Doubt, began: Instant) -> Search {
        let is_rationed = !self.patience().is_zero()
            && self.map.as_ref().is_some_and(|map| map.replicas_on(peer).next().is_some());
        Search::new(doubt, is_rationed, began)
    }

    /// What the search's next round costs of the ration.
    fn cost(&self, peer: NodeId, search: &Search) -> Option<Round> {
        search.is_rationed.then(|| Round::after(search.rounds, self.neighbours.contains(&peer)))?
    }

    fn patience(&self) -> Duration {
        transport::patience(self.map.as_ref().map_or(0, |map| map.members.len()))
    }

    pub fn effects(&mut self) -> Drain<'_, LinkEffect> {
        self.effects.drain(..)
    }

    /// The peers that are up, but can be reached only through a relay.
    pub fn broken_links(&self) -> Vec<NodeId> {
        let is_broken = |suspect: &Suspect| match &suspect.state {
            State::Searching(_) => false,
            State::Relayed(relayed) if relayed.loses_large_packets => true,
            State::Relayed(relayed) => relayed
                .direct_run
                .is_none_or(|(_, last)| relayed.answered - last > relayed.interval * 2),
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
        if let Some(Suspect { state: State::Relayed(relayed), next_round }) =
            self.suspects.get_mut(&peer)
        {
            *next_round = (*next_round).min(relayed.last_round + self.tuning.relayed_interval);
            relayed.is_silent = true;
        }
    }

    /// A connection to `peer` has stopped carrying what is written to it.
    pub fn note_stall(&mut self, peer: NodeId, now: Instant) {
        self.note_silence(peer, now);
        if let Some(Suspect { state: State::Searching(search), .. }) = self.suspects.get_mut(&peer)
            && search.doubt == Doubt::Silent
        {
            search.doubt = Doubt::Stalled;
        }
    }

    /// Starts or prolongs the search for a path to `peer`.
    fn suspect(&mut self, peer: NodeId, now: Instant) {
        let is_member = self.map.as_ref().is_some_and(|map| map.members.contains_key(&peer));
        if !is_member || peer == self.node {
            return;
        }
        match self.suspects.get_mut(&peer).map(|suspect| &mut suspect.state) {
            Some(State::Searching(search)) => search.wanted = now,
            Some(State::Relayed(_)) => {}
            None => {
                let state = State::Searching(self.new_search(peer, Doubt::Silent, now));
                self.suspects.insert(peer, Suspect { next_round: now, state });
            }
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
            Message::Ping { sent, purpose, padding } => {
                // A mere trial starts no search here, or searches would keep each other going.
                if purpose != Purpose::Trial && !return_path.is_empty() {
                    // The peer's direct pings fail, perhaps because our replies are lost.
                    self.suspect(from, now);
                    if let Purpose::Adoption { loses_large_packets } = purpose {
                        self.follow(from, return_path.clone(), loses_large_packets, now);
                    }
                    // This node may have been the first to adopt a relay, for what looked like silence.
                    if let Purpose::Upkeep { loses_large_packets } = purpose
                        && let Some(Suspect { state: State::Relayed(relayed), .. }) =
                            self.suspects.get_mut(&from)
                    {
                        relayed.loses_large_packets |= loses_large_packets;
                    }
                }
                let message = Message::Pong { sent, padding };
                self.effects.push(LinkEffect::Send { to: from, relays: return_path, message });
            }
            // An earlier process sent the ping.
            Message::Pong { sent, .. } if Instant(sent) > now => {}
            Message::Pong { sent, padding } if return_path.is_empty() => {
                self.direct_pong(from, Instant(sent), !padding.is_empty(), now)
            }
            Message::Pong { sent, padding } => {
                self.relayed_pong(from, return_path, Instant(sent), !padding.is_empty(), now)
            }
        }
    }

    /// Makes the rounds that are due and can be paid for, beginning with those that have waited longest.
    /// A peer whose first relays have not answered is more likely dead, and gives way to the untried.
    /// Among those, the peers that share a Raft group with this node go first.
    pub fn tick(&mut self, now: Instant) {
        if self.has_many_suspects() && self.deadline() > Some(now) {
            return;
        }
        self.ticked = now;
        self.ration.expire_rewards(now);
        let due = self.suspects.iter().filter(|&(&peer, suspect)| self.due(peer, suspect) <= now);
        let order = |(&peer, suspect): (_, &Suspect)| {
            let is_tried = suspect.is_urgent() && self.accounts.contains_key(&peer);
            let is_near = self.neighbours.contains(&peer);
            (is_tried, !(is_near && suspect.is_urgent()), suspect.next_round, peer)
        };
        let mut due: Vec<_> = due.map(order).collect();
        due.sort_unstable();
        for (.., peer) in due {
            if self.due(peer, &self.suspects[&peer]) > now {
                continue;
            }
            let suspect = self.suspects.remove(&peer).expect("it is due");
            let is_urgent = suspect.is_urgent();
            if is_urgent {
                self.open_account(peer, &suspect.state, now);
            }
            let next = match suspect.state {
                State::Searching(Search {
                    found: Some(relays), doubt, is_found_promptly, ..
                }) => {
                    if is_found_promptly && self.grace.is_zero() {
                        self.ration.reward(now);
                        self.first_candidate = relays[0];
                    }
                    let loses_large_packets = doubt == Doubt::LosesLargePackets;
                    let purpose = Purpose::Adoption { loses_large_packets };
                    self.ping(peer, relays.clone(), purpose, is_urgent, now);
                    Some(self.adopt(peer, relays, loses_large_packets, now))
                }
                State::Searching(search) => self.search_round(peer, search, is_urgent, now),
                State::Relayed(relayed) => Some(self.relayed_round(peer, relayed, is_urgent, now)),
            };
            match next {
                Some(suspect) => drop(self.suspects.insert(peer, suspect)),
                None => self.close_account(peer),
            }
        }
        if self.next_top_up().is_some_and(|due| due <= now) {
            self.top_up(now);
        }
    }

    /// When the urgent bucket may next be topped up, if an untried peer must wait for tokens by then.
    fn next_top_up(&self) -> Option<Instant> {
        let is_untried = |(peer, suspect): &(&NodeId, &Suspect)| {
            suspect.is_urgent() && !self.accounts.contains_key(peer)
        };
        let wanted = self.suspects.iter().filter(is_untried).map(|(_, it)| it.next_round).min()?;
        let due = wanted.max(self.top_up.at + self.tuning.search_interval);
        (due < self.pings.urgent.ready_at()).then_some(due)
    }

    fn top_up(&mut self, now: Instant) {
        let (least, most) = TOP_UP_PINGS;
        let is_in_a_run = now - self.top_up.at <= self.tuning.retry_interval;
        let pings = match self.has_room || now < self.top_up.room_until {
            true if is_in_a_run => (2 * self.top_up.pings).clamp(least, most),
            true => least,
            false => 0,
        };
        self.pings.urgent.give_back(pings);
        (self.top_up.at, self.top_up.pings) = (now, pings);
    }

    fn open_account(&mut self, peer: NodeId, state: &State, now: Instant) {
        // Each round has one direct ping, and the last of these has the first relays too.
        let prepaid = match state {
            State::Searching(_) => 2 + FAN_OUT,
            State::Relayed(_) => 2 * MISSED_PINGS + 1 + FAN_OUT,
        };
        self.accounts.entry(peer).or_insert_with(|| {
            (0..prepaid).for_each(|_| _ = self.pings.urgent.reserve(now));
            prepaid
        });
    }

    /// Gives back what was not spent.
    fn close_account(&mut self, peer: NodeId) {
        self.pings.urgent.give_back(self.accounts.remove(&peer).unwrap_or(0) as u32);
    }

    pub fn has_many_suspects(&self) -> bool {
        self.suspects.len() > MANY_SUSPECTS.0
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.has_many_suspects() {
            return Some(self.ticked + MANY_SUSPECTS.1);
        }
        let rounds = self.suspects.iter().map(|(&peer, suspect)| self.due(peer, suspect));
        rounds.chain(self.next_top_up()).min()
    }

    /// When the suspect's next round can be made. A round needs one token to begin, and may leave
    /// its bucket a few in debt. An adoption is the end of an earlier round, and does not wait.
    fn due(&self, peer: NodeId, suspect: &Suspect) -> Instant {
        let is_prepaid = self.accounts.get(&peer).is_some_and(|&prepaid| prepaid > 0);
        let bucket = if suspect.is_urgent() { &self.pings.urgent } else { &self.pings.routine };
        let cost = match &suspect.state {
            State::Searching(Search { found: Some(_), .. }) => return suspect.next_round,
            State::Searching(search) => self.cost(peer, search),
            State::Relayed(_) => None,
        };
        let due = suspect.next_round.max(cost.map_or(Instant(0), |it| self.ration.ready_at(it)));
        if is_prepaid && suspect.is_urgent() { due } else { due.max(bucket.ready_at()) }
    }

    /// Pings directly, and from the second round on through a few more candidates.
    fn search_round(
        &mut self,
        peer: NodeId,
        mut search: Search,
        is_urgent: bool,
        now: Instant,
    ) -> Option<Suspect> {
        if now - search.wanted > self.tuning.search_ttl + 2 * (self.grace + self.patience()) {
            return None;
        }
        if let Some(round) = self.cost(peer, &search) {
            self.ration.pay(round, now);
        }
        self.ping(peer, Vec::new(), Purpose::Trial, is_urgent, now);
        if search.rounds > 0 {
            let first = if search.is_rationed { self.first_candidate } else { self.node };
            let all = candidates(self.map.as_ref()?, self.node, peer, first);
            let (candidates, rest) = all.split_at(all.len().min(FIRST_CANDIDATES));
            let mut tried = 0;
            for _ in 0..candidates.len() {
                let candidate = candidates[search.considered % candidates.len()];
                search.considered += 1;
                if let Some(relays) = self.path_through(candidate, peer) {
                    self.ping(peer, relays, Purpose::Trial, is_urgent, now);
                    tried += 1;
                }
                if tried == FAN_OUT {
                    break;
                }
            }
            if search.is_exhausted() && !rest.is_empty() {
                self.search_further(peer, &mut search, rest, now);
            }
        }
        search.rounds += 1;
        let LinkTuning { search_interval, retry_interval, .. } = self.tuning;
        let interval = if search.is_exhausted() { retry_interval } else { search_interval };
        // A neighbour's relays are free, so it gets what time an election leaves to show that it is only late.
        let is_spared = search.rounds == 1 && self.neighbours.contains(&peer);
        let interval = if is_spared { interval + self.patience() / 8 } else { interval };
        Some(Suspect { next_round: now + interval + self.grace, state: State::Searching(search) })
    }

    /// Tries the next of the `rest` of the candidates, and more if there are routine pings to spare.
    fn search_further(&mut self, peer: NodeId, search: &mut Search, rest: &[NodeId], now: Instant) {
        for _ in 0..if search.is_rationed { FAN_OUT } else { WIDE_FAN_OUT } {
            let candidate = rest[search.considered_later % rest.len()];
            search.considered_later += 1;
            if let Some(relays) = self.path_through(candidate, peer) {
                self.ping(peer, relays, Purpose::Trial, false, now);
            }
            if search.considered_later >= rest.len() || self.pings.routine.ready_at() > now {
                break;
            }
        }
    }

    /// Pings by both paths, unless the relays have stopped working.
    fn relayed_round(
        &mut self,
        peer: NodeId,
        mut relayed: Relayed,
        is_urgent: bool,
        now: Instant,
    ) -> Suspect {
        if relayed.missed >= MISSED_PINGS
            && now - relayed.heard > self.tuning.relay_timeout + 2 * self.grace
        {
            coverage::reached("links: a relay stops working");
            self.effects.push(LinkEffect::Reroute { peer, relays: Vec::new() });
            let doubt =
                if relayed.loses_large_packets { Doubt::LosesLargePackets } else { Doubt::Silent };
            // The last round has pinged the direct link, as a search's first round would.
            let search = Search {
                wanted: now,
                rounds: 1,
                ..self.new_search(peer, doubt, relayed.last_round)
            };
            return Suspect { next_round: now, state: State::Searching(search) };
        }
        self.ping(peer, Vec::new(), Purpose::Trial, is_urgent, now);
        let purpose = Purpose::Upkeep { loses_large_packets: relayed.loses_large_packets };
        self.ping(peer, relayed.relays.clone(), purpose, is_urgent, now);
        relayed.missed += 1;
        relayed.interval = (now - relayed.last_round).max(self.tuning.relayed_interval);
        relayed.last_round = now;
        Suspect { next_round: now + self.tuning.relayed_interval, state: State::Relayed(relayed) }
    }

    fn direct_pong(&mut self, peer: NodeId, sent: Instant, is_padded: bool, now: Instant) {
        let Some(suspect) = self.suspects.get_mut(&peer) else { return };
        match &mut suspect.state {
            State::Searching(_) if is_padded => {}
            State::Searching(Search { doubt: Doubt::LosesLargePackets, .. }) => return,
            State::Searching(Search {
                doubt: Doubt::Stalled,
                rounds: ..=PROMPT_ROUNDS,
                is_rationed,
                ..
            }) if self.padded_pings.urgent.ready_at() <= now => {
                self.padded_pings.urgent.reserve(now);
                suspect.state =
                    State::Searching(Search::new(Doubt::LosesLargePackets, *is_rationed, now));
                return self.padded_ping(peer, Vec::new(), now);
            }
            State::Searching(_) => {}
            // A link that is a whole round slower than the relays is no better than they are.
            State::Relayed(relayed) if sent < relayed.answered => return,
            State::Relayed(relayed) => {
                if !is_padded {
                    let longest_gap = relayed.interval * 3 / 2;
                    let run = relayed.direct_run.filter(|&(_, last)| sent - last <= longest_gap);
                    let first = run.map_or(sent, |(first, _)| first);
                    relayed.direct_run = Some((first, sent));
                    if sent - first < self.tuning.mend_delay {
                        return;
                    }
                    if relayed.loses_large_packets {
                        let reserve = || self.padded_pings.routine.reserve(now);
                        if *relayed.padded_ping_at.get_or_insert_with(reserve) <= now {
                            (relayed.padded_ping_at, relayed.direct_run) = (None, None);
                            self.padded_ping(peer, Vec::new(), now);
                        }
                        return;
                    }
                }
                coverage::reached("links: a direct link is used again");
                self.effects.push(LinkEffect::Event(Event::LinkMended { peer }));
                self.effects.push(LinkEffect::Reroute { peer, relays: Vec::new() });
            }
        }
        self.suspects.remove(&peer);
        self.close_account(peer);
    }

    fn relayed_pong(
        &mut self,
        peer: NodeId,
        relays: Vec<NodeId>,
        sent: Instant,
        is_padded: bool,
        now: Instant,
    ) {
        let patience = self.patience();
        let Some(suspect) = self.suspects.get_mut(&peer) else { return };
        let is_urgent = suspect.is_urgent();
        let is_prompt = now - sent <= self.tuning.search_interval * 2;
        match &mut suspect.state {
            State::Relayed(relayed) if relayed.relays == relays => {
                (relayed.heard, relayed.missed, relayed.is_silent) = (now, 0, false);
                relayed.answered = relayed.answered.max(sent);
                // Hundreds of strangers may be relaying to one peer. Their workers say so if a relay fails.
                if !patience.is_zero() && !self.neighbours.contains(&peer) {
                    suspect.next_round = suspect.next_round.max(relayed.last_round + patience);
                }
                if is_prompt {
                    self.top_up.room_until = now + self.tuning.relayed_interval;
                }
                self.close_account(peer);
            }
            // A pong to an earlier ping says nothing against the direct link, which may have mended.
            State::Searching(search) if search.found.is_none() && sent > search.began => {
                let needs_padding = search.doubt == Doubt::LosesLargePackets;
                if needs_padding && !is_padded {
                    search.padded.retain(|&(_, at)| now - at < PADDED_REPEAT_INTERVAL);
                    let must_wait =
                        |(path, at): &(_, _)| *path == relays || now - *at < PADDED_INTERVAL;
                    if !search.padded.iter().any(must_wait)
                        && self.padded_pings.urgent.try_take(now)
                    {
                        search.padded.push((relays.clone(), now));
                        self.padded_ping(peer, relays, now);
                    }
                    return;
                }
                // The peer may only just have come back, so the direct link gets one more chance.
                // A peer that was long silent may first have to be dialled again.
                let LinkTuning { search_interval, retry_interval, .. } = self.tuning;
                let grace =
                    if search.is_exhausted() { retry_interval } else { search_interval / 2 };
                (search.found, search.is_found_promptly) = (Some(relays), is_prompt);
                suspect.next_round = now + grace + self.grace;
                self.ping(peer, Vec::new(), Purpose::Trial, is_urgent, now);
            }
            _ => {}
        }
    }

    /// The peer has adopted these relays, so this node does too unless it has some that work.
    fn follow(&mut self, peer: NodeId, relays: Vec<NodeId>, loses_large: bool, now: Instant) {
        let loses_large_packets = match self.suspects.get_mut(&peer).map(|it| &mut it.state) {
            Some(State::Searching(search)) => {
                loses_large || search.doubt == Doubt::LosesLargePackets
            }
            Some(State::Relayed(Relayed {
                is_silent: true, loses_large_packets: false, ..
            })) => loses_large,
            Some(State::Relayed(relayed)) => return relayed.loses_large_packets |= loses_large,
            None => return,
        };
        let suspect = self.adopt(peer, relays, loses_large_packets, now);
        self.suspects.insert(peer, suspect);
    }

    /// Has every worker send to `peer` through `relays`, and returns the peer's new state.
    fn adopt(
        &mut self,
        peer: NodeId,
        relays: Vec<NodeId>,
        loses_large_packets: bool,
        now: Instant,
    ) -> Suspect {
        coverage::reached("links: a relay is adopted");
        self.close_account(peer);
        self.effects.push(LinkEffect::Reroute { peer, relays: relays.clone() });
        self.effects.push(LinkEffect::Event(Event::LinkBroken { peer, relay: relays[0] }));
        let relayed = Relayed {
            relays,
            heard: now,
            answered: now,
            direct_run: None,
            last_round: now,
            interval: self.tuning.relayed_interval,
            missed: 0,
            is_silent: false,
            loses_large_packets,
            padded_ping_at: None,
        };
        Suspect { next_round: now, state: State::Relayed(relayed) }
    }

    fn ping(
        &mut self,
        to: NodeId,
        relays: Vec<NodeId>,
        purpose: Purpose,
        is_urgent: bool,
        now: Instant,
    ) {
        if let Some(prepaid) = self.accounts.get_mut(&to).filter(|it| is_urgent && **it > 0) {
            *prepaid -= 1;
        } else {
            let bucket = if is_urgent { &mut self.pings.urgent } else { &mut self.pings.routine };
            bucket.reserve(now);
        }
        let message = Message::Ping { sent: now.0, purpose, padding: Bytes::new() };
        self.effects.push(LinkEffect::Send { to, relays, message });
    }

    /// The caller has paid for it.
    fn padded_ping(&mut self, to: NodeId, relays: Vec<NodeId>, now: Instant) {
        let padding = Bytes::from_static(&PADDING);
        let message = Message::Ping { sent: now.0, purpose: Purpose::Trial, padding };
        self.effects.push(LinkEffect::Send { to, relays, message });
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
