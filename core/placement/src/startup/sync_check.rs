//! Whether this disk holds the effects of writes that most of a group's replicas have lost.
//!
//! After a power cut every disk has all that it ever announced. Snapshots from different moments do
//! not: a later one may hold one shard's part of a transaction, where the earlier ones lack another's.
//! That other part was committed by a majority, whose counts are in the later disk's
//! [`SyncCounts`]. So a node that starts without evidence asks the others about those counts, and serves
//! nothing if most nodes of some group have lost theirs. The nodes that remain form a consistent cut.
//!
//! A group whose nodes do not answer must not stop the others. So the node waits only briefly, goes on
//! asking, and stops if a later answer turns out to be against it. Its replicas gain evidence meanwhile, so
//! the disk keeps the counts until the check has ended, and a restart asks about them again.

use std::{collections::BTreeMap, sync::Arc, vec::Drain};

use tallyport_model::{
    GroupId, Instant, NodeId, coverage,
    disk::Recovered,
    event::Event,
    placement::{AdminAnswer, Assignment, ShardMap},
    sync_clock::{ANY_WRITE, Loss, Message, SyncCounts},
};

use super::cut;
use crate::{
    Tuning,
    limits::sync_check::{ASK_INTERVAL, ASKED_AT_ONCE, NOTICE_TTL, ROUNDS, WAIT},
    status,
};

/// What the node must do for a [`SyncCheck`].
#[derive(Debug)]
pub enum Effect {
    /// Send this to a node's check.
    Send(NodeId, Message),
    /// Log this.
    Event(Event),
    /// Erase [`Recovered::unchecked_counts`].
    Ended,
    /// Stop as [`Staggered`](crate::Stop::Staggered).
    Stop,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The replicas wait for the answers, until this time.
    Waiting(Instant),
    /// The answers are against the disk. They may change, if the right disks are put back.
    Refusing,
    /// The replicas may run.
    Open,
}

/// One node's part in comparing the disks' clocks.
pub struct SyncCheck {
    node: NodeId,
    nonce: u64,
    /// The counts on which the disk depends.
    counts: BTreeMap<NodeId, u64>,
    own_writes: Arc<SyncCounts>,
    /// The log is from a release that kept no clock.
    is_unclocked: bool,
    is_accepted: bool,
    /// Each replica's commit index and last index at that time, unless it was blank.
    logs: BTreeMap<GroupId, (u64, u64)>,
    has_evidence: bool,
    is_known_old: bool,
    /// An earlier run has stopped as staggered.
    is_staggered: bool,
    /// The nodes that are present will be trusted, so one that has lost writes is one too many.
    is_separating: bool,
    /// The map with which the node started.
    first_map: Option<Arc<ShardMap>>,
    map: Option<Arc<ShardMap>>,
    answers: BTreeMap<NodeId, Loss>,
    /// The next round begins after this node.
    last_asked: NodeId,
    stage: Stage,
    /// `None` once no further answer could be against the disk.
    next_round: Option<Instant>,
    /// The node that last said that it refuses, and when.
    notice: Option<(NodeId, Instant)>,
    effects: Vec<Effect>,
}

impl SyncCheck {
    /// Starts from what was found on the disk. `nonce` must differ for each start.
    pub fn new(
        node: NodeId,
        disk: &Recovered,
        nonce: u64,
        tuning: &Tuning,
        now: Instant,
    ) -> SyncCheck {
        let records = || disk.replicas.iter().map(|replica| &replica.record.verification);
        let has_evidence = disk.has_evidence();
        let is_known_old = disk.evidence.is_rolled_back || records().any(|it| it.is_rolled_back);
        let must_wait = !disk.is_accepted && (!has_evidence || disk.is_staggered);
        let unchecked = disk.unchecked_counts.as_ref();
        let must_ask = must_wait || unchecked.is_some() && !disk.is_accepted;
        let counts = unchecked.unwrap_or(&disk.sync_clock.counts).clone();
        let logs = disk.replicas.iter().filter_map(|replica| {
            let applied = replica.applied.as_ref().map(|rows| rows.position.index);
            let commit = replica.record.commit.max(applied.unwrap_or(0));
            let last = commit.max(replica.last_index.unwrap_or(0));
            (commit > 0).then_some((replica.group, (commit, last)))
        });
        SyncCheck {
            node,
            nonce,
            // A salvage keeps no clock either, but `recover` then looks for parts of transactions.
            is_unclocked: counts.is_empty()
                && logs.clone().next().is_some()
                && !records().any(|it| it.is_salvaged),
            counts,
            own_writes: disk.sync_counts.clone(),
            is_accepted: disk.is_accepted,
            logs: logs.collect(),
            has_evidence,
            is_known_old,
            is_staggered: disk.is_staggered,
            is_separating: tuning.is_separating,
            first_map: None,
            map: None,
            answers: BTreeMap::from([(node, Loss::default())]),
            last_asked: node,
            stage: if must_wait { Stage::Waiting(now + WAIT) } else { Stage::Open },
            next_round: must_ask.then_some(now),
            notice: None,
            effects: Vec::new(),
        }
    }

    /// Whether the node must start no replica, and tell the planner nothing.
    pub fn holds_back(&self) -> bool {
        self.map.is_some() && self.stage != Stage::Open
    }

    /// Whether that may last for ever.
    pub fn is_refusing(&self) -> bool {
        self.stage == Stage::Refusing
    }

    /// Takes the node's newest map. A node that has none takes no part.
    pub fn set_map(&mut self, map: Arc<ShardMap>, now: Instant) {
        self.first_map.get_or_insert_with(|| map.clone());
        self.map = Some(map);
        self.judge(now);
    }

    /// Takes what the node must do as a result of the calls so far.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.effects.drain(..)
    }

    /// When [`SyncCheck::tick`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        self.map.as_ref().and(self.next_round)
    }

    /// Does what is due.
    pub fn tick(&mut self, now: Instant) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.next_round = Some(now + ASK_INTERVAL);
        self.judge(now);
        let Some(map) = self.map.clone() else { return };
        let has_business = |peer| self.is_refusing() || !self.is_settled(peer);
        let members = map.members.iter().filter(|(_, member)| !member.role.is_gone());
        let peers =
            members.map(|(&peer, _)| peer).filter(|&it| it != self.node && has_business(it));
        let mut peers: Vec<_> = peers.collect();
        let asked = peers.partition_point(|&peer| peer <= self.last_asked);
        peers.rotate_left(asked);
        for peer in peers.into_iter().take(ASKED_AT_ONCE.max(map.members.len().div_ceil(ROUNDS))) {
            self.ask(peer);
            self.last_asked = peer;
        }
    }

    /// Takes a message from another node's check.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Instant) {
        match message {
            _ if self.map.as_ref().is_none_or(|map| !map.members.contains_key(&from)) => {}
            Message::Query { nonce, count, commits, is_known_old } => {
                // No group goes on from disks that are known to be old. They wait for an operator, who
                // may know the asker's to be current and must be able to say so.
                let is_left_out = self.is_known_old && !is_known_old && !self.is_separating;
                let loss = match is_left_out || self.is_accepted {
                    true => Loss::default(),
                    false => self.loss(count, &commits),
                };
                // It has just started, and must be judged before the answer lets its replicas run.
                if self.next_round.is_some() && !self.answers.contains_key(&from) {
                    self.ask(from);
                }
                self.effects.push(Effect::Send(from, Message::Response { nonce, loss }));
            }
            Message::Response { nonce, loss } if nonce == self.nonce => {
                let is_first = self.answers.insert(from, loss).is_none();
                if is_first && let Stage::Waiting(until) = &mut self.stage {
                    *until = now + WAIT;
                }
                self.judge(now);
            }
            Message::Response { .. } => {}
            // A cluster that has run on is not stopped by some other copy of one of its nodes.
            Message::Refusing => self.notice = (!self.has_evidence).then_some((from, now)),
        }
    }

    /// Puts this node's refusal, or another's, into an answer for an operator.
    pub fn amend(&self, answer: &mut AdminAnswer, now: Instant) {
        let notice = self.notice.filter(|&(_, at)| now - at < NOTICE_TTL).map(|(node, _)| node);
        let Some(node) = self.is_refusing().then_some(self.node).or(notice) else { return };
        let verdict = format!("WAITING: {}", self.advice(node));
        match answer {
            AdminAnswer::Status(shown) => **shown = status::only_verdict(&verdict).status,
            AdminAnswer::Overview(shown) => **shown = status::only_verdict(&verdict),
            AdminAnswer::Readiness(_) => *answer = AdminAnswer::Waiting(verdict),
            _ if self.is_refusing() => *answer = AdminAnswer::Refused(verdict),
            _ => {}
        }
    }

    fn advice(&self, node: NodeId) -> String {
        let address = self.map.as_ref().and_then(|map| map.profile(node)).map_or("", |it| &it.peer);
        let why = match self.is_unclocked {
            true => "has files of a release that did not record which writes they depend on",
            false => "has heard of writes that other nodes' files no longer have",
        };
        cut::advice(&format!("the node at {address} {why}"))
    }

    fn is_settled(&self, peer: NodeId) -> bool {
        self.answers.get(&peer) == Some(&Loss::default())
    }

    /// Asks a peer, unless it has already said that it has lost nothing.
    fn ask(&mut self, peer: NodeId) {
        if self.is_refusing() {
            self.effects.push(Effect::Send(peer, Message::Refusing));
        }
        let Some(map) = self.map.as_ref().filter(|_| !self.is_settled(peer)) else { return };
        let groups = || map.replicas_on(peer).map(|(group, _)| group);
        // mutant: sync_counts_unasked
        // mutant: sync_counts_of_neighbours
        let (mut count, mut commits) = (self.counts.get(&peer).copied(), Vec::new());
        // mutant: sync_commits_unasked
        if self.counts.is_empty() {
            commits.extend(groups().filter_map(|group| Some((group, self.logs.get(&group)?.0))));
        }
        // Commit indexes say nothing of a shard that this node does not hold.
        if self.is_unclocked
            && groups().any(|it| it != GroupId::MAP && !self.logs.contains_key(&it))
        {
            count = Some(ANY_WRITE);
        }
        let query =
            Message::Query { nonce: self.nonce, count, commits, is_known_old: self.is_known_old };
        self.effects.push(Effect::Send(peer, query));
    }

    fn loss(&self, count: Option<u64>, commits: &[(GroupId, u64)]) -> Loss {
        let is_behind = |(group, commit): &&(GroupId, u64)| {
            self.logs.get(group).is_some_and(|(_, last)| last < commit)
        };
        Loss {
            has_lost_write: count.is_some_and(|count| match count {
                ANY_WRITE => !self.has_evidence,
                _ => self.own_writes.has_lost(count),
            }),
            behind_in: commits.iter().filter(is_behind).map(|&(group, _)| group).collect(),
        }
    }

    fn judge(&mut self, now: Instant) {
        if self.next_round.is_none() {
            return;
        }
        let is_any_lost = self.answers.values().any(|loss| *loss != Loss::default());
        if self.is_staggered || is_any_lost && self.has_any_group_lost(false) {
            self.refuse();
        } else if self.awaits_member(now) {
            // Any member may have heard of a write that this disk has lost, and tells of it with its answer.
        } else if !self.has_any_group_lost(true) {
            (self.stage, self.next_round) = (Stage::Open, None);
            self.effects.push(Effect::Ended);
        } else if matches!(self.stage, Stage::Waiting(until) if now >= until) {
            // mutant: sync_check_gives_up
            self.stage = Stage::Open;
        }
    }

    fn awaits_member(&self, now: Instant) -> bool {
        let mut members = self.map.iter().flat_map(|map| &map.members);
        matches!(self.stage, Stage::Waiting(until) if now < until)
            && members.any(|(node, it)| !it.role.is_gone() && !self.answers.contains_key(node))
    }

    /// Whether a commit may be gone, if the nodes that have not answered have lost writes or have not.
    fn has_any_group_lost(&self, have_silent_lost: bool) -> bool {
        let Some((first, map)) = self.first_map.as_ref().zip(self.map.as_ref()) else {
            return false;
        };
        let has_lost = |(group, assignment): (&GroupId, &Arc<Assignment>)| {
            // The commits on which the disk depends were made by a group as it was before any rebuild.
            let is_rebuilt = |before: &&Arc<Assignment>| match *group {
                GroupId::MAP => first.lineage.current() != map.lineage.current(),
                _ => before.cuts != assignment.cuts,
            };
            let committers = first.groups.get(group).filter(is_rebuilt).unwrap_or(assignment);
            let answers = || {
                let nodes = assignment.replicas().map(|replica| replica.node());
                let nodes = nodes.filter(|&node| committers.replica_on(node).is_some());
                nodes.map(|node| self.answers.get(&node))
            };
            let has_lost_write =
                |loss: Option<&Loss>| loss.map_or(have_silent_lost, |it| it.has_lost_write);
            let lacks = |&loss: &Option<&Loss>| {
                has_lost_write(loss) || loss.is_some_and(|it| it.behind_in.contains(group))
            };
            2 * answers().filter(lacks).count() > committers.target.len()
                || self.is_separating && answers().any(has_lost_write)
        };
        map.groups.iter().any(has_lost)
    }

    /// The next start could not repeat the finding if replicas have since overwritten the clock, or if it
    /// rests on the stricter rule of this one. So those findings are recorded.
    fn refuse(&mut self) {
        let stage = std::mem::replace(&mut self.stage, Stage::Refusing);
        if stage != Stage::Refusing {
            coverage::reached("placement: a disk depends on writes that others have lost");
            self.effects.push(
                match stage == Stage::Open || self.is_separating && !self.is_staggered {
                    true => Effect::Stop,
                    false => {
                        Effect::Event(Event::CopiesStaggered { advice: self.advice(self.node) })
                    }
                },
            );
        }
    }
}
