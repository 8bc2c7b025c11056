//! One group on five nodes in memory, the first three of them its initial voters.
//!
//! Whatever the scenario, the rig checks that a term has one leader, that a new leader has every
//! committed row, and that no leader is confirmed after another has been elected.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Blob, ClusterId, GroupId, Instant, NodeId, ReplicaId,
    disk::{Cut, DiskRequest, Evidence, Fingerprint, Site},
    protocol::LeaderAck,
    records::RaftRef,
    replication::{Body, Message, TERMS_PER_GENERATION},
    rows::{Change, Changes},
};
use tallyport_replication::{Effect, Group, Identity, Report, Tuning};

use crate::disk::Disk;

pub const NODES: usize = 5;
pub const STEP_MS: u64 = 2;

pub fn replica(node: usize) -> ReplicaId {
    ReplicaId::new(NodeId(node as u64 + 1), 1)
}

/// Gives a replica a message in the form in which it would arrive.
pub fn deliver(group: &mut Group, message: Message, out: &mut Vec<Effect>) {
    let sender = message.from.node();
    if RaftRef::of(&message).and_then(|flat| group.receive_flat(sender, &flat, out)).is_none() {
        group.receive(sender, message);
    }
}

#[derive(Default)]
pub struct Node {
    pub group: Option<Group>,
    /// What has left the replica by its outlet.
    out: Vec<Effect>,
    pub disk: Disk,
    /// What its machine remembers of the disk.
    pub evidence: Evidence,
    pub paused: bool,
    pub found_old: bool,
    /// The term in which it was elected, while it believes that it leads.
    pub leads: Option<u64>,
    proposals: Vec<Blob>,
    committed: usize,
    /// For each round, the latest term in which anyone had been elected when it began.
    rounds: Vec<u64>,
    pub confirmed: u64,
}

pub struct Harness {
    pub nodes: [Node; NODES],
    /// Messages from the first to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Messages from the first to the second take this many milliseconds longer.
    pub delays_ms: BTreeMap<(usize, usize), u64>,
    /// The chance, in percent, that a message is lost, and again that it is repeated much later.
    pub mischief: u8,
    pub checks_promises: bool,
    pub transferees_are_ready: bool,
    /// Whether messages that have a flat form arrive in it.
    pub has_short_path: bool,
    /// Where each node runs from its next start.
    pub sites: [Site; NODES],
    pub committed: BTreeSet<Blob>,
    pub messages_sent: u64,
    pub entry_bytes_sent: usize,
    /// How much longer appends take than other messages, as they do on a slow link.
    pub append_delay_ms: u64,
    /// Likewise for the chunks of snapshots.
    pub chunk_delay_ms: u64,
    pub chunks_sent: u64,
    pub votes_granted: u64,
    pub rng: fastrand::Rng,
    now: Instant,
    pub tuning: Tuning,
    /// What each new row holds.
    pub value: Vec<u8>,
    network: Vec<(Instant, Message)>,
    elected_terms: BTreeSet<u64>,
    rows_proposed: i64,
    target: Vec<usize>,
    preferred: Option<usize>,
}

impl Harness {
    /// Returns once node 0 leads.
    pub fn new() -> Harness {
        Harness::seeded(1)
    }

    /// Its tail is short, so that entries are often read back from the disk.
    pub fn seeded(seed: u64) -> Harness {
        Harness::with_tail(seed, false)
    }

    /// A server keeps unapplied entries in memory, however short its tail.
    pub fn with_tail(seed: u64, keeps_unapplied: bool) -> Harness {
        let mut harness = Harness {
            nodes: Default::default(),
            cuts: BTreeSet::new(),
            delays_ms: BTreeMap::new(),
            mischief: 0,
            checks_promises: true,
            transferees_are_ready: true,
            has_short_path: true,
            sites: [Site::new(ClusterId(1), "home", Fingerprint::default()); NODES],
            committed: BTreeSet::new(),
            messages_sent: 0,
            entry_bytes_sent: 0,
            append_delay_ms: 0,
            chunk_delay_ms: 0,
            chunks_sent: 0,
            votes_granted: 0,
            rng: fastrand::Rng::with_seed(seed),
            now: Instant(0),
            tuning: Tuning {
                tail_bytes: 512,
                keeps_unapplied,
                backlog_bytes: 2048,
                ..Tuning::default()
            },
            value: b"sword".into(),
            network: Vec::new(),
            elected_terms: BTreeSet::new(),
            rows_proposed: 0,
            target: vec![0, 1, 2],
            preferred: None,
        };
        (0..NODES).for_each(|node| harness.restart(node));
        harness.within(50, |harness| harness.leader() == Some(0));
        harness
    }

    pub fn group(&mut self, node: usize) -> &mut Group {
        self.nodes[node].group.as_mut().expect("the node is up")
    }

    pub fn report(&self, node: usize) -> Report {
        self.nodes[node].group.as_ref().expect("the node is up").report()
    }

    /// The node that was elected last, if it still leads.
    pub fn leader(&self) -> Option<usize> {
        let latest = *self.elected_terms.last()?;
        self.nodes.iter().position(|node| node.leads == Some(latest))
    }

    pub fn kill(&mut self, node: usize) {
        let disk = std::mem::take(&mut self.nodes[node].disk);
        self.nodes[node] = Node { disk, evidence: self.nodes[node].evidence, ..Node::default() };
    }

    /// Tells a node that the process of node 0 has ended.
    pub fn report_exit(&mut self, node: usize, turn: usize) {
        let now = self.now;
        self.group(node).set_succession(&[0, 1 + turn, 2 - turn].map(replica));
        self.group(node).note_exit(replica(0).node(), now);
    }

    /// Restarts on an earlier copy of the disk.
    pub fn restore(&mut self, node: usize, copy: Disk) {
        self.nodes[node].disk = copy;
        self.reboot(node);
    }

    /// Restarts the machine, which loses its evidence.
    pub fn reboot(&mut self, node: usize) {
        self.nodes[node].evidence.id = self.rng.u64(..);
        self.restart(node);
    }

    pub fn restart(&mut self, node: usize) {
        let evidence = self.nodes[node].evidence;
        self.kill(node);
        let seed = self.rng.u64(..);
        let tuning = Tuning { site: Some(self.sites[node]), ..self.tuning.clone() };
        let identity = Identity { group: GroupId(0), replica: replica(node), seed, evidence };
        self.nodes[node].group = Some(match self.nodes[node].disk.crash() {
            Some(found) => Group::recover(found, evidence, seed, tuning, self.now),
            None if node < 3 => Group::found(identity, &[0, 1, 2].map(replica), tuning, self.now),
            None => Group::join(identity, tuning, self.now),
        });
        self.set_target(&self.target.clone(), self.preferred);
    }

    pub fn set_target(&mut self, nodes: &[usize], preferred: Option<usize>) {
        (self.target, self.preferred) = (nodes.to_vec(), preferred);
        let voters: Vec<_> = nodes.iter().copied().map(replica).collect();
        for group in self.nodes.iter_mut().filter_map(|node| node.group.as_mut()) {
            group.set_target(&voters, preferred.map(replica));
        }
    }

    /// Does what `trust-disk` has placement do once these survivors can be read: the best of their logs
    /// becomes the only voter, and adds the others. Returns the cut that the shard map would record.
    pub fn rebuild_from(&mut self, survivors: &[usize]) -> Cut {
        self.within(5000, |it| survivors.iter().all(|&node| it.group(node).log_state().is_some()));
        let logs = survivors.iter().map(|&node| (self.group(node).log_state().unwrap().last, node));
        let (last, source) = logs.max().expect("there is a survivor");
        let terms = survivors.iter().map(|&node| self.report(node).term);
        let term = (terms.max().unwrap() + 1).next_multiple_of(TERMS_PER_GENERATION);
        self.group(source).force_sole_voter(term);
        self.set_target(survivors, None);
        Cut { term, last }
    }

    pub fn isolate(&mut self, node: usize) {
        self.cuts.extend((0..NODES).flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn messages_on_the_way(&self) -> impl Iterator<Item = &Message> {
        self.network.iter().map(|(_, message)| message)
    }

    pub fn lose_messages(&mut self) {
        self.network.clear();
    }

    pub fn trim(&mut self, node: usize) {
        let Node { group: Some(group), disk, .. } = &mut self.nodes[node] else { return };
        disk.flush_and_trim().into_iter().for_each(|done| group.disk_done(replica(node), done));
    }

    /// Proposes a new row, if the node can.
    pub fn propose(&mut self, node: usize) -> Option<Blob> {
        let Node { group: Some(group), paused: false, proposals, out, .. } = &mut self.nodes[node]
        else {
            return None;
        };
        let row = group.can_propose().then(|| Blob::from(self.rows_proposed))?;
        self.rows_proposed += 1;
        let mut changes = Changes::default();
        changes.push(Change::Put { row: &row, value: &self.value });
        group.propose(changes.take(), out);
        proposals.push(row.clone());
        Some(row)
    }

    /// Starts a round, if the node can.
    /// Whether a coordinator that has this ack would use a reply from the leader on `node`.
    pub fn is_confirmed_by(&mut self, node: usize, ack: LeaderAck) -> bool {
        let required = self.group(node).required_ack(ack.replica.node());
        required.is_some_and(|required| ack.satisfies(required))
    }

    pub fn confirm(&mut self, node: usize) {
        if let Node { group: Some(group), paused: false, rounds, out, .. } = &mut self.nodes[node]
            && group.can_confirm()
        {
            rounds.extend(self.elected_terms.last());
            group.confirm(self.now, out);
        }
    }

    /// Commits this many rows one after another, each within two seconds.
    #[track_caller]
    pub fn write(&mut self, rows: usize) {
        for _ in 0..rows {
            let mut proposed = None;
            self.within(2000, |harness| {
                if proposed.as_ref().is_none_or(|(by, _)| harness.leader() != Some(*by)) {
                    proposed = harness.leader().and_then(|by| Some((by, harness.propose(by)?)));
                }
                proposed.as_ref().is_some_and(|(_, row)| harness.committed.contains(row))
            });
        }
    }

    pub fn has_everything(&self, node: usize) -> bool {
        self.committed.iter().all(|row| self.nodes[node].disk.engine.rows.contains_key(row))
    }

    /// Whether the leader's voters are the target, and they all have everything.
    pub fn is_settled(&self) -> bool {
        self.leader().is_some_and(|leader| {
            let membership = self.report(leader).membership;
            membership.voters.into_iter().eq(self.target.iter().copied().map(replica))
                && membership.outgoing.is_empty()
                && membership.learners.is_empty()
                && self.target.iter().all(|&node| self.has_everything(node))
        })
    }

    #[track_caller]
    pub fn within(&mut self, millis: u64, mut is_done: impl FnMut(&mut Harness) -> bool) {
        for _ in 0..millis / STEP_MS {
            if is_done(self) {
                return;
            }
            self.step();
        }
        let groups = self.nodes.iter().map(|node| node.group.as_ref().map(Group::report));
        let reports: String = groups.map(|report| format!("\n{report:?}")).collect();
        panic!("not within {millis} ms:{reports}");
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis / STEP_MS).for_each(|_| self.step());
    }

    pub fn run_until_tick(&mut self) {
        while !self.now.0.is_multiple_of(self.tuning.tick.as_nanos() as u64) {
            self.step();
        }
    }

    pub fn step(&mut self) {
        self.now = self.now + Duration::from_millis(STEP_MS);
        for index in 0..NODES {
            let Node { group, disk, paused: false, out, .. } = &mut self.nodes[index] else {
                continue;
            };
            let is_due =
                |(at, message): &mut (_, Message)| *at <= self.now && message.to == replica(index);
            let arrived: Vec<_> = self.network.extract_if(.., is_due).collect();
            let Some(group) = group else { continue };
            disk.run().into_iter().for_each(|done| group.disk_done(replica(index), done));
            arrived.into_iter().for_each(|(_, message)| match self.has_short_path {
                true => deliver(group, message, out),
                false => group.receive(message.from.node(), message),
            });
            if self.transferees_are_ready {
                group.start_leader_transfer();
            }
            group.turn(self.now, out);
            group.verify().expect("a replica is consistent after each turn");
            for effect in self.effects_of(index) {
                self.perform(index, effect);
            }
        }
    }

    /// Gives one replica a turn, and lets no time pass.
    pub fn turn(&mut self, index: usize) {
        let Node { group: Some(group), out, .. } = &mut self.nodes[index] else { return };
        group.turn(self.now, out);
    }

    /// Lets a node's disk finish its work, and takes the messages that the node then wants to send.
    pub fn sent_once_written(&mut self, index: usize) -> Vec<Message> {
        let mut sent = Vec::new();
        for _ in 0..10 {
            for effect in self.effects_of(index) {
                match effect {
                    Effect::Send { message, .. } => sent.push(message),
                    effect => self.perform(index, effect),
                }
            }
            for done in self.nodes[index].disk.run() {
                self.group(index).disk_done(replica(index), done);
            }
        }
        sent
    }

    fn effects_of(&mut self, index: usize) -> Vec<Effect> {
        let mut effects = std::mem::take(&mut self.nodes[index].out);
        effects.extend(self.group(index).effects());
        effects
    }

    fn perform(&mut self, index: usize, effect: Effect) {
        let node = &mut self.nodes[index];
        match effect {
            Effect::Send { to, message } => {
                self.send((index, (to.0 as usize).wrapping_sub(1)), message)
            }
            Effect::Disk(DiskRequest::Replica { work, .. }) => node.disk.submit(work),
            Effect::Disk(request) => unreachable!("a group never asks for {request:?}"),
            Effect::ElectedAfterWarmUp(entries) => {
                let changes = entries.iter().flat_map(|(_, entry)| Changes::decode(entry));
                changes.flatten().for_each(|change| change.apply(&mut node.disk.engine.rows));
                self.perform(index, Effect::Elected);
            }
            Effect::Event(_) => {}
            Effect::OldDisk => node.found_old = true,
            _ if !self.checks_promises => {}
            Effect::Elected => {
                let report = node.group.as_ref().expect("it has just spoken").report();
                (node.proposals, node.committed, node.rounds, node.confirmed) = Default::default();
                if report.elected {
                    node.leads = Some(report.term);
                    assert!(self.elected_terms.insert(report.term), "two leaders in one term");
                    let is_latest = self.leader() == Some(index);
                    assert!(!is_latest || self.has_everything(index), "a commit was lost");
                }
            }
            Effect::Deposed => node.leads = None,
            Effect::Committed(count) => {
                self.committed
                    .extend(node.proposals[node.committed..count as usize].iter().cloned());
                node.committed = count as usize;
            }
            Effect::Stored(count) => {
                assert!(node.disk.engine.rows.contains_key(&node.proposals[count as usize - 1]));
            }
            Effect::Confirmed(round) => {
                assert_eq!(node.leads, Some(node.rounds[round as usize - 1]), "a stale leader");
                node.confirmed = round;
            }
        }
    }

    fn send(&mut self, link: (usize, usize), message: Message) {
        self.messages_sent += 1;
        let mut delay_ms = 1 + self.delays_ms.get(&link).unwrap_or(&0);
        if let Body::Append { entries, .. } = &message.body {
            self.entry_bytes_sent += entries.iter().map(|entry| entry.body.len()).sum::<usize>();
            delay_ms += self.append_delay_ms;
        } else if let Body::SnapshotChunk { .. } = message.body {
            self.chunks_sent += 1;
            delay_ms += self.chunk_delay_ms;
        }
        self.votes_granted += u64::from(matches!(
            message.body,
            Body::VoteResponse { pre_vote: false, granted: true, .. }
        ));
        if self.cuts.contains(&link) || self.rng.u8(..100) < self.mischief {
            return;
        }
        if self.rng.u8(..100) < self.mischief {
            let late = self.now + Duration::from_millis(self.rng.u64(..3000));
            self.network.push((late, message.clone()));
        }
        self.network.push((self.now + Duration::from_millis(delay_ms), message));
    }
}
