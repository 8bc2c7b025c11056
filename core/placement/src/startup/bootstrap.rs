//! Bootstrap: `init` forms one cluster, and never a second from nodes that know of each other.
//!
//! 1. **Probe** every address that any node knows of, until all have answered and enough nodes
//!    are found. A member or a rival `init` ends the attempt.
//! 2. **Claim** them all. Each records the claim durably, provided that it has not changed.
//!    Each first names its kernel, so that no map ever takes several machines' clocks for one's.
//! 3. The initiator saves the first map. That is the commit point.
//!
//! An attempt lives in its initiator's memory only, so one whose initiator is no longer trying can
//! never commit, and nothing has to be released after a crash. A claim is taken over when its
//! initiator, asked *after* the claim was seen, is neither founding nor a member.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use fastrand::Rng;
use tallyport_model::{
    ClusterId, Instant, NodeId, coverage,
    placement::{AdminAnswer, BootstrapState, Candidate, Claim, Message, Property, ShardMap},
    request::Ticket,
    version::ClusterVersion,
    wall_time::Kernel,
};

use crate::{
    Tuning,
    layout::{self, Shape},
    limits::bootstrap::{ATTEMPT_TIMEOUTS, MAX_ADDRESSES},
    outbox::Outbox,
};

pub(crate) const ALREADY_FORMED: &str =
    "a cluster already exists; to add a node, just start it with --join";
pub(crate) const RIVAL: &str =
    "another init is under way; wait for it, then run `tallyport status`";

pub(crate) enum Outcome {
    Refused(String),
    /// Every node is claimed: save this map.
    Formed(ShardMap),
}

pub(crate) struct Bootstrap {
    /// What the operator asked for.
    wanted: Shape,
    /// The request being served. Between requests the attempt goes on, but does not commit.
    ticket: Option<Ticket>,
    /// When to answer `ticket`, or if there is none, when to give up.
    timeout_ends: Instant,
    tuning: Tuning,
    rng: Rng,
    /// Claims that were seen before this attempt began.
    earlier_claims: Vec<ClusterId>,
    attempt: Attempt,
}

struct Attempt {
    id: ClusterId,
    began: Instant,
    ask_at: Instant,
    /// Who answered at each known address.
    addresses: BTreeMap<String, Option<Candidate>>,
    /// Once probing is over, the nodes that have yet to grant their claims.
    unclaimed: Option<BTreeSet<NodeId>>,
    kernels: BTreeMap<NodeId, Kernel>,
}

impl Attempt {
    fn new(rng: &mut Rng, own_address: &str, now: Instant) -> Attempt {
        let addresses = BTreeMap::from([(own_address.to_owned(), None)]);
        let (id, kernels) = (ClusterId(rng.u64(..)), BTreeMap::new());
        Attempt { id, began: now, ask_at: now, addresses, unclaimed: None, kernels }
    }

    /// The newest that all of the nodes speak.
    fn version(&self) -> ClusterVersion {
        let common = self.addresses.values().flatten().map(|node| node.speaks).min();
        ClusterVersion::at(common.unwrap_or_default())
    }

    fn claim(&self, node: &Candidate, out: &mut Outbox) {
        let claim = Claim { cluster: self.id, initiator: out.me.peer.clone() };
        let message = Message::Claim { claim, replacing: claimed_by(node) };
        out.send_to_address(&node.profile.peer, message);
    }

    /// One node may answer at several addresses.
    fn found(&self) -> BTreeMap<NodeId, &Candidate> {
        self.addresses.values().flatten().map(|node| (node.profile.id, node)).collect()
    }

    fn silent(&self) -> impl Iterator<Item = &String> {
        self.addresses.iter().filter(|(_, node)| node.is_none()).map(|(address, _)| address)
    }
}

impl Bootstrap {
    pub fn new(
        wanted: Shape,
        mut rng: Rng,
        tuning: Tuning,
        now: Instant,
        out: &Outbox,
    ) -> Bootstrap {
        let attempt = Attempt::new(&mut rng, &out.me.peer, now);
        Bootstrap {
            wanted,
            ticket: None,
            timeout_ends: now,
            tuning,
            rng,
            earlier_claims: Vec::new(),
            attempt,
        }
    }

    pub fn wanted(&self) -> Shape {
        self.wanted
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket
    }

    fn is_claiming(&self) -> bool {
        self.attempt.unclaimed.is_some()
    }

    pub fn attempt(&self) -> ClusterId {
        self.attempt.id
    }

    pub fn serve(&mut self, ticket: Ticket, now: Instant) {
        self.ticket = Some(ticket);
        self.timeout_ends = now + self.tuning.init_timeout;
    }

    fn restart(&mut self, ask_after: Duration, now: Instant, out: &Outbox) {
        self.attempt = Attempt::new(&mut self.rng, &out.me.peer, now + ask_after);
    }

    pub fn probe_answered(
        &mut self,
        address: String,
        node: Candidate,
        peers: Vec<String>,
        now: Instant,
        out: &mut Outbox,
    ) -> Option<Outcome> {
        if self.is_claiming() {
            return None;
        }
        match node.bootstrap_state {
            // mutant: init_member
            BootstrapState::Member => return Some(Outcome::Refused(ALREADY_FORMED.into())),
            // Of two that meet, one gives way, and the other waits for it to.
            BootstrapState::Founding if node.profile.id < out.me.id => {
                coverage::reached("placement: init gives way to a rival");
                return Some(Outcome::Refused(RIVAL.into()));
            }
            BootstrapState::Founding => return None,
            BootstrapState::Unformed { .. } => {}
        }
        let attempt = &mut self.attempt;
        *attempt.addresses.get_mut(&address)? = Some(node);
        for peer in peers {
            if !attempt.addresses.contains_key(&peer) {
                let probe = Message::BootstrapProbe { attempt: attempt.id, address: peer.clone() };
                out.send_to_address(&peer, probe);
                attempt.addresses.insert(peer, None);
            }
        }
        if attempt.addresses.len() > MAX_ADDRESSES {
            return Some(Outcome::Refused(format!(
                "more than {MAX_ADDRESSES} peers; check --join"
            )));
        }
        let enough = usize::from(self.wanted.nodes);
        if attempt.addresses.len() >= enough
            // mutant: init_silent
            && attempt.silent().next().is_none()
            && attempt.found().len() >= enough
        {
            self.finish_probe(now, out);
        }
        None
    }

    fn finish_probe(&mut self, now: Instant, out: &mut Outbox) {
        let known = self.earlier_claims.len();
        for claim in self.attempt.found().into_values().filter_map(claimed_by) {
            if !self.earlier_claims.contains(&claim) {
                self.earlier_claims.push(claim);
            }
        }
        if self.earlier_claims.len() > known {
            // Its initiator may have answered before it began, so ask everyone again.
            coverage::reached("placement: init finds an earlier claim");
            self.restart(Duration::ZERO, now, out);
        } else {
            self.attempt.unclaimed = Some(self.attempt.found().into_keys().collect());
        }
        self.ask(now, out);
    }

    pub fn kernel_named(&mut self, from: NodeId, kernel: Kernel, out: &mut Outbox) {
        let attempt = &mut self.attempt;
        let is_awaited = attempt.unclaimed.as_ref().is_some_and(|it| it.contains(&from));
        if is_awaited && attempt.kernels.insert(from, kernel).is_none() {
            attempt.claim(attempt.found()[&from], out);
        }
    }

    pub fn claimed(&mut self, node: NodeId, granted: bool, now: Instant, out: &Outbox) {
        let Some(unclaimed) = &mut self.attempt.unclaimed else { return };
        // mutant: init_claims
        if granted {
            unclaimed.remove(&node);
        } else if unclaimed.contains(&node) {
            coverage::reached("placement: a claim is denied");
            self.restart(self.tuning.discovery_interval, now, out);
        }
    }

    /// Sends the current step's question to all who may still have something new to say.
    fn ask(&mut self, now: Instant, out: &mut Outbox) {
        let attempt = &mut self.attempt;
        attempt.ask_at = now + self.tuning.discovery_interval;
        let Some(unclaimed) = &attempt.unclaimed else {
            for address in attempt.addresses.keys() {
                let probe =
                    Message::BootstrapProbe { attempt: attempt.id, address: address.clone() };
                out.send_to_address(address, probe);
            }
            return;
        };
        for (id, node) in attempt.found().into_iter().filter(|(id, _)| unclaimed.contains(id)) {
            if !attempt.kernels.contains_key(&id) {
                let question = Message::KernelQuery { attempt: attempt.id };
                out.send_to_address(&node.profile.peer, question);
            } else {
                attempt.claim(node, out);
            }
        }
    }

    pub fn tick(&mut self, now: Instant, out: &mut Outbox) -> Option<Outcome> {
        if self.ticket.is_some() && self.attempt.unclaimed.as_ref().is_some_and(BTreeSet::is_empty)
        {
            let nodes = self.attempt.found().into_values().map(|node| node.profile.clone());
            let mut map =
                layout::first_map(self.attempt.id, nodes.collect(), self.wanted, &self.tuning);
            map.properties.set(Property::ClusterVersion(self.attempt.version()));
            if BTreeSet::from_iter(self.attempt.kernels.values()).len() > 1 {
                map.properties.set(Property::SpansMachines(true));
            }
            return Some(Outcome::Formed(map));
        }
        if now >= self.timeout_ends {
            let Some(ticket) = self.ticket.take() else {
                return Some(Outcome::Refused("nobody is waiting for this init".into()));
            };
            out.answer(ticket, AdminAnswer::Waiting(self.describe_wait()));
            self.timeout_ends = now + self.tuning.init_timeout;
        }
        if now - self.attempt.began >= self.tuning.init_timeout * ATTEMPT_TIMEOUTS {
            self.restart(Duration::ZERO, now, out);
        }
        if now >= self.attempt.ask_at {
            self.ask(now, out);
        }
        None
    }

    pub fn deadline(&self) -> Instant {
        self.attempt.ask_at.min(self.timeout_ends)
    }

    /// Tells the operator what the attempt is waiting for.
    fn describe_wait(&self) -> String {
        let (found, wanted) = (self.attempt.found(), self.wanted.nodes);
        let unclaimed = self.attempt.unclaimed.iter().flatten().map(|id| &found[id].profile.peer);
        let silent: Vec<&str> =
            self.attempt.silent().chain(unclaimed).map(String::as_str).collect();
        let advice = match silent[..] {
            [] => "start the others with --join".to_owned(),
            [peer] => format!("peer {peer} is silent: start it, or take it out of --join"),
            [peer, ..] => format!(
                "{} peers are silent, such as {peer}: start them, or take them out of --join",
                silent.len()
            ),
        };
        format!("found {} of {wanted} nodes; {advice}", found.len())
    }
}

fn claimed_by(node: &Candidate) -> Option<ClusterId> {
    match node.bootstrap_state {
        BootstrapState::Unformed { claimed_by } => claimed_by,
        BootstrapState::Founding | BootstrapState::Member => None,
    }
}
