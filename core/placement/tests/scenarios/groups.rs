//! A sketch of Raft: groups elect leaders while they have a majority, and follow their targets.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Instant, NodeId, ReplicaId,
    disk::Membership,
    placement::{Assignment, LeaderStatus, StallCause},
};

const ELECTION: Duration = Duration::from_millis(800);
const COPY: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Group {
    pub voters: Vec<ReplicaId>,
    /// Each with the time at which its copy will be complete.
    pub learners: BTreeMap<ReplicaId, Instant>,
    pub leader: Option<ReplicaId>,
    pub term: u64,
    /// Requests a second.
    pub rate: u64,
    pub open_intents: u64,
    /// How long a copy takes, if not `COPY`.
    pub copy_time: Option<Duration>,
    /// A node whose replica runs, but has not caught up.
    pub lagging: Option<NodeId>,
    /// A node whose replica hands the lead to the next in line, and declines to have it back.
    pub declining: Option<NodeId>,
    /// What its leader reports of a joint change, and of a stall. Neither affects the sketch.
    pub outgoing: Vec<ReplicaId>,
    pub stall: Option<StallCause>,
    generation: u16,
    requests: u64,
    last_led: Instant,
}

impl Group {
    fn membership(&self) -> Membership {
        let learners = self.learners.keys().copied().collect();
        let (voters, generation) = (self.voters.clone(), self.generation);
        Membership { voters, outgoing: self.outgoing.clone(), learners, generation }
    }

    pub fn elect(
        &mut self,
        succession: &[ReplicaId],
        runs: impl Fn(ReplicaId) -> bool,
        now: Instant,
    ) {
        let running: Vec<_> = self.voters.iter().copied().filter(|&voter| runs(voter)).collect();
        let has_majority = running.len() > self.voters.len() / 2;
        self.leader = self.leader.filter(|leader| has_majority && running.contains(leader));
        if self.leader.is_none() && has_majority && now - self.last_led >= ELECTION {
            self.crown(*succession.iter().find(|it| running.contains(it)).unwrap_or(&running[0]));
        }
        if self.leader.is_some() {
            self.requests += self.rate * (now - self.last_led).as_millis() as u64 / 1000;
            self.last_led = now;
        }
    }

    fn crown(&mut self, leader: ReplicaId) {
        (self.leader, self.term) = (Some(leader), self.term + 1);
    }

    /// `assignment` is from the leader's own copy of the map.
    pub fn follow(
        &mut self,
        assignment: &Assignment,
        runs: impl Fn(ReplicaId) -> bool,
        now: Instant,
    ) {
        if assignment.is_behind(&self.membership()) {
            return;
        }
        self.generation = assignment.generation;
        let mut target = assignment.target.clone();
        target.retain(|new| self.voters.iter().all(|old| old == new || old.node() != new.node()));
        let (target, copied) = (&target, now + self.copy_time.unwrap_or(COPY));
        self.learners.retain(|learner, _| target.contains(learner));
        for &newcomer in target.iter().filter(|replica| !self.voters.contains(replica)) {
            let done = self.learners.entry(newcomer).or_insert(copied);
            if !runs(newcomer) {
                *done = copied;
            }
        }
        let has_majority = target.iter().filter(|&&it| runs(it)).count() > target.len() / 2;
        let is_filled = self.learners.values().all(|&done| done <= now);
        if !assignment.defers_promotion && is_filled && has_majority {
            self.learners.clear();
            self.voters.clone_from(target);
        }
        let willing = *target.iter().find(|it| Some(it.node()) != self.declining).unwrap();
        if self.leader != Some(willing) && self.voters.contains(&willing) && runs(willing) {
            self.crown(willing);
        }
    }

    pub fn leading(&self, runs: impl Fn(ReplicaId) -> bool) -> LeaderStatus {
        let filled = self.learners.iter().filter(|(_, done)| **done <= self.last_led);
        let members = self.voters.iter().chain(filled.map(|(learner, _)| learner));
        let members = members.filter(|member| Some(member.node()) != self.lagging);
        LeaderStatus {
            term: self.term,
            membership: self.membership(),
            caught_up: members.copied().filter(|&member| runs(member)).collect(),
            requests: self.requests,
            open_intents: self.open_intents,
            oldest_intent: Duration::from_millis(self.open_intents),
            stall: self.stall,
            split: Default::default(),
            restoring: None,
        }
    }
}
