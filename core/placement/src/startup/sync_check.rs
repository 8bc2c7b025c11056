//! Whether this disk holds the effects of writes that most of a group's replicas have lost.
//!
//! After a power cut every disk has all that it ever announced. Snapshots from different moments do
//! not: a later one may hold one shard's part of a transaction, where the earlier ones lack another's.
//! That other part was committed by a majority, whose counts are in the later disk's
//! [`SyncClock`]. So a node that starts without evidence asks the others about those counts, and serves
//! nothing if most nodes of some group have lost theirs. The nodes that remain form a consistent cut.
//!
//! A group whose nodes do not answer must not stop the others. So the node waits only briefly, goes on
//! asking, and stops if a later answer turns out to be against it. Its replicas gain evidence meanwhile, so
//! the disk keeps the counts until the check has ended, and a restart asks about them again.

use std::{collections::BTreeMap, sync::Arc, time::Duration, vec::Drain};

use tallyport_model::{
    GroupId, Instant, NodeId, coverage,
    disk::Recovered,
    event::Event,
    placement::{AdminAnswer, Assignment, ShardMap},
    sync_clock::{Loss, Message, SyncClock},
};

use super::cut;
use crate::{Identity, Tuning, status};

/// How long the replicas wait for nodes that do not answer.
const WAIT: Duration = Duration::from_millis(500);
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// Among more nodes than this, no question is sent that could have only one answer. Each costs a dial.
const FEW_NODES: usize = 64;
/// How long `status` repeats another node's refusal.
const NOTICE_TTL: Duration = Duration::from_secs(1);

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
    /// As it was when the node started.
    clock: SyncClock,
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
        identity: &Identity,
        disk: &Recovered,
        nonce: u64,
        tuning: &Tuning,
        now: Instant,
    ) -> SyncCheck {
        let records = || disk.replicas.iter().map(|replica| &replica.record.verification);
        let has_evidence = disk.has_evidence();
        let is_known_old = disk.evidence.is_rolled_back || records().any(|it| it.is_rolled_back);
        let must_wait =
            !identity.accepts_partial_transactions && (!has_evidence || disk.is_staggered);
        let unchecked = disk.unchecked_counts.as_ref();
        let must_ask = must_wait || unchecked.is_some() && !identity.accepts_partial_transactions;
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
            clock: SyncClock { counts, gaps: disk.sync_clock.gaps.clone() },
            logs: logs.collect(),
            has_evidence,
            is_known_old,
            is_staggered: disk.is_staggered,
            is_separating: tuning.is_separating,
            first_map: None,
            map: None,
            answers: BTreeMap::from([(node, Loss::default())]),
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
        for (&peer, member) in &map.members {
            if peer != self.node && !member.role.is_gone() {
                self.ask(peer);
            }
        }
    }

    /// Takes a message from another node's check.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Instant) {
        match message {
            _ if self.map.as_ref().is_none_or(|map| !map.members.contains_key(&from)) => {}
            Message::Query { nonce, count, commits, is_known_old } => {
                // No group goes on from disks that are known to be old. They wait for an operator, who
                // may know the asker's to be current and must be able to say so.
                let loss = match self.is_known_old && !is_known_old && !self.is_separating {
                    true => Loss::default(),
                    false => self.loss(count, &commits),
                };
                self.effects.push(Effect::Send(from, Message::Response { nonce, loss }));
                // It has just started, and must be judged before its replicas can elect a leader.
                if self.next_round.is_some() && !self.answers.contains_key(&from) {
                    self.ask(from);
                }
            }
            Message::Response { nonce, loss } if nonce == self.nonce => {
                self.answers.insert(from, loss);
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
        cut::advice(&format!(
            "the node at {address} has heard of writes that other nodes' files no longer have"
        ))
    }

    /// Asks a peer, unless it has already said that it has lost nothing.
    fn ask(&mut self, peer: NodeId) {
        if self.is_refusing() {
            self.effects.push(Effect::Send(peer, Message::Refusing));
        }
        let is_settled = self.answers.get(&peer) == Some(&Loss::default());
        let Some(map) = self.map.as_ref().filter(|_| !is_settled) else { return };
        let shared = map.replicas_on(peer).take_while(|_| self.clock.counts.is_empty());
        let commits = shared.filter_map(|(group, _)| Some((group, self.logs.get(&group)?.0)));
        let count = self.clock.counts.get(&peer).copied();
        let commits: Vec<_> = commits.collect();
        if map.members.len() > FEW_NODES && count.is_none() && commits.is_empty() {
            self.answers.insert(peer, Loss::default());
            return;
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
            has_lost_write: count.is_some_and(|count| self.clock.has_lost(count)),
            behind_in: commits.iter().filter(is_behind).map(|&(group, _)| group).collect(),
        }
    }

    fn judge(&mut self, now: Instant) {
        if self.next_round.is_none() {
            return;
        }
        if self.is_staggered || self.has_any_group_lost(false) {
            self.refuse();
        } else if !self.has_any_group_lost(true) {
            (self.stage, self.next_round) = (Stage::Open, None);
            self.effects.push(Effect::Ended);
        } else if matches!(self.stage, Stage::Waiting(until) if now >= until) {
            self.stage = Stage::Open;
        }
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

#[cfg(test)]
mod tests {
    use tallyport_model::{
        ClusterId,
        placement::{Member, Profile, Role},
    };

    use super::*;

    #[test]
    fn in_a_large_cluster_only_the_nodes_whose_counts_are_known_are_asked() {
        for (nodes, expected) in [(64, 63), (1000, 2)] {
            let member = |id| {
                let (client, cluster_mode, peer, zone) = Default::default();
                let profile = Profile { id, client, cluster_mode, peer, zone, workers: 1 };
                (id, Arc::new(Member { profile, role: Role::Active }))
            };
            let (lineage, properties, groups, users) = Default::default();
            let map = ShardMap {
                cluster: ClusterId(1),
                version: 1,
                stamp: 0,
                lineage,
                properties,
                shards: 0,
                members: (0..nodes).map(NodeId).map(member).collect(),
                groups,
                users,
            };
            let (mut disk, now) = (Recovered::default(), Instant(0));
            disk.sync_clock.counts.extend([(NodeId(1), 7), (NodeId(2), 7)]);
            let mut check =
                SyncCheck::new(NodeId(0), &Identity::default(), &disk, 1, &Tuning::default(), now);
            check.set_map(Arc::new(map), now);
            (1..nodes).for_each(|peer| check.ask(NodeId(peer)));
            assert_eq!(check.effects().count(), expected);
            assert_eq!(check.answers.len() + expected, nodes as usize);
        }
    }
}
