//! One group whose replicas may each run as several processes at once, and the checks on it.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Blob, ClusterId, GroupId, Instant,
    disk::{DiskOp, DiskRequest, EntryKind, Evidence, Fingerprint, RecoveredReplica, Site},
    event::Event,
    placement::Participation,
    replication::{Body, Message},
    rows::{Change, Changes},
};
use tallyport_replication::{Effect, Group, Identity, Report, Tuning};

use super::{runs::Runs, story::Kind};
use crate::{disk::Disk, harness::replica};

pub const STEP: Duration = Duration::from_millis(10);
/// A closed link that keeps its messages keeps only the latest ones.
const MAX_HELD: usize = 12;

/// Something that has just happened, and after which a fault is most likely to do harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Elected,
    Ready,
    Committed,
    LoggedChange,
    AppliedChange,
    Claimed,
    Granted,
    Resumed,
    Voted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Open,
    /// Messages take this many steps longer.
    Slow(u64),
    /// Messages wait until it opens.
    Held,
    Cut,
}

pub struct Process {
    /// The node whose replica it runs.
    pub node: usize,
    pub group: Group,
    /// What has left the replica by its outlet.
    out: Vec<Effect>,
    pub report: Report,
    pub disk: Disk,
    pub evidence: Evidence,
    pub site: Site,
    pub runs: Runs,
    pub is_paused: bool,
    pub is_found_old: bool,
    /// A leader reports a joint change for a while after it has left it, but `report` does not.
    has_left_joint: bool,
    /// The messages on their way here, each with its sender and the step at which it was sent.
    inbox: Vec<(usize, u64, Message)>,
    /// For each ReadIndex round, the latest term in which a leader had served when it began.
    rounds: Vec<u64>,
}

pub struct World {
    pub processes: Vec<Process>,
    /// From one process to another. A message goes to every copy of its receiver that it can reach.
    pub links: Vec<Vec<Link>>,
    /// The chance, in percent, that a message is lost.
    pub loss: u8,
    pub rng: fastrand::Rng,
    pub steps: u64,
    /// What happened in the last step, and to which process.
    pub moments: Vec<(Moment, usize)>,
    pub target: Vec<usize>,
    pub is_traced: bool,
    pub tuning: Tuning,
    /// Each node's latest run, if the shard map records them.
    pub recorded_runs: Option<Vec<Option<u64>>>,
    /// The tickets that have yet to be redeemed.
    pub tickets: Vec<u64>,
    /// The chance, in percent, that a process reaches the map, or its ticket's holder, in one step.
    pub map_odds: u8,
    group: GroupId,
    founders: usize,
    preferred: Option<usize>,
    /// The term of each committed entry, and the term in which it was first known to be committed.
    committed: BTreeMap<u64, (u64, u64)>,
    leaders: BTreeMap<u64, usize>,
    serving_term: u64,
    rows: i64,
}

pub type Verdict = Result<(), String>;

impl World {
    pub fn new(kind: Kind, mut rng: fastrand::Rng, nodes: usize, founders: usize) -> World {
        let mut tuning = Tuning {
            tail_bytes: 512,
            backlog_bytes: [64, 2048][rng.usize(..2)],
            keeps_unapplied: rng.bool(),
            message_bytes: [1, 4096][rng.usize(..2)],
            heartbeat_ticks: 2,
            election_ticks: 6..10,
            retry_ticks: 2..6,
            return_delay: Duration::from_millis(200),
            ..Tuning::default()
        };
        if kind != Kind::Shard {
            // What a replica does once it has waited must fit in a scene.
            tuning.restart_timeout = Duration::from_millis([50, 100, 200][rng.usize(..3)]);
        }
        let mut world = World {
            recorded_runs: (kind == Kind::Witnessed).then(|| vec![None; nodes]),
            map_odds: 100,
            tickets: Vec::new(),
            group: if kind == Kind::Map { GroupId::MAP } else { GroupId(0) },
            processes: Vec::new(),
            links: Vec::new(),
            loss: 0,
            rng,
            steps: 0,
            moments: Vec::new(),
            target: (0..founders).collect(),
            is_traced: false,
            tuning,
            founders,
            preferred: None,
            committed: BTreeMap::new(),
            leaders: BTreeMap::new(),
            serving_term: 0,
            rows: 0,
        };
        let home = Site::new(ClusterId(1), "home", Fingerprint::default());
        for node in 0..nodes {
            world.start(node, node, Disk::default(), Evidence::default(), home, Runs::default());
        }
        world
    }

    pub fn now(&self) -> Instant {
        Instant(0) + STEP * self.steps as u32
    }

    /// Starts a process in the place of the one at `index`, or beside all the others.
    pub fn start(
        &mut self,
        index: usize,
        node: usize,
        mut disk: Disk,
        evidence: Evidence,
        site: Site,
        mut runs: Runs,
    ) {
        let (seed, now) = (self.rng.u64(..), self.now());
        let is_run_unrecorded = self.recorded_runs.is_some();
        if is_run_unrecorded {
            runs.begin(seed);
        }
        let tuning = Tuning { site: Some(site), is_run_unrecorded, ..self.tuning.clone() };
        let identity = Identity { group: self.group, replica: replica(node), seed, evidence };
        let founders: Vec<_> = (0..self.founders).map(replica).collect();
        let group = match disk.crash() {
            Some(found) => Group::recover(
                RecoveredReplica { group: self.group, ..found },
                evidence,
                seed,
                tuning,
                now,
            ),
            None if node < self.founders => Group::found(identity, &founders, tuning, now),
            None => Group::join(identity, tuning, now),
        };
        let mut process = Process {
            out: Vec::new(),
            node,
            report: Report { committed: 0, ..group.report() },
            group,
            disk,
            evidence,
            site,
            runs,
            is_paused: false,
            is_found_old: false,
            has_left_joint: false,
            inbox: Vec::new(),
            rounds: Vec::new(),
        };
        if let Some(earlier) = self.processes.get_mut(index) {
            process.inbox = std::mem::take(&mut earlier.inbox);
            *earlier = process;
        } else {
            self.processes.push(process);
            self.links.resize(index + 1, Vec::new());
            self.links.iter_mut().for_each(|row| row.resize(index + 1, Link::Cut));
        }
        self.set_target(self.target.clone(), self.preferred);
    }

    pub fn set_target(&mut self, nodes: Vec<usize>, preferred: Option<usize>) {
        let voters: Vec<_> = nodes.iter().copied().map(replica).collect();
        for process in &mut self.processes {
            process.group.set_target(&voters, preferred.map(replica));
        }
        (self.target, self.preferred) = (nodes, preferred);
    }

    /// The process that was elected last.
    pub fn last_leader(&self) -> usize {
        self.leaders.values().next_back().copied().unwrap_or(0)
    }

    /// Whether this process holds the last entry that anyone knows to be committed.
    pub fn has_everything(&self, index: usize) -> bool {
        self.committed.last_key_value().is_none_or(|(&at, &(term, _))| self.holds(index, at, term))
    }

    fn holds(&self, index: usize, at: u64, term: u64) -> bool {
        let Process { disk, report, .. } = &self.processes[index];
        at < report.first_index
            || at <= report.last_index && disk.entry(at).is_some_and(|it| it.position.term == term)
    }

    /// Gives every process that believes that it leads a read, and a write too if `writes`. The shard
    /// map's group serves no reads.
    pub fn offer_work(&mut self, writes: bool) {
        let now = self.now();
        for Process { group, rounds, out, .. } in
            self.processes.iter_mut().filter(|it| !it.is_paused)
        {
            if self.group != GroupId::MAP && group.can_confirm() {
                rounds.push(self.serving_term);
                group.confirm(now, out);
            }
            if writes && group.can_propose() {
                self.rows += 1;
                let mut changes = Changes::default();
                changes.push(Change::Put { row: &Blob::from(self.rows % 8), value: b"sword" });
                group.propose(changes.take(), out);
            }
        }
    }

    pub fn step(&mut self) -> Verdict {
        self.steps += 1;
        self.moments.clear();
        for index in 0..self.processes.len() {
            if !self.processes[index].is_paused {
                let may_ask = self.recorded_runs.is_some() || !self.tickets.is_empty();
                if may_ask && self.rng.u8(..100) < self.map_odds {
                    self.redeem_ticket(index);
                    self.record_run(index);
                }
                self.turn(index)?;
            }
        }
        if self.group == GroupId::MAP { Ok(()) } else { self.check_acks() }
    }

    fn turn(&mut self, index: usize) -> Verdict {
        let (now, steps) = (self.now(), self.steps);
        let Process { node, group, disk, inbox, out, .. } = &mut self.processes[index];
        disk.run().into_iter().for_each(|done| group.disk_done(replica(*node), done));
        let is_due = |(from, sent, _): &mut (usize, u64, _)| match self.links[*from][index] {
            Link::Open => *sent < steps,
            Link::Slow(delay) => *sent + delay < steps,
            Link::Held | Link::Cut => false,
        };
        for (from, _, message) in inbox.extract_if(.., is_due) {
            if self.is_traced {
                println!("{steps} p{index} <- p{from} {message:?}");
            }
            crate::harness::deliver(group, message, out);
        }
        group.start_leader_transfer();
        let has_turn = group.deadline() <= now;
        group.turn(now, out);
        let effects: Vec<_> = out.drain(..).chain(group.effects()).collect();
        if !has_turn && effects.is_empty() {
            return Ok(());
        }
        let report = group.report();
        let before = std::mem::replace(&mut self.processes[index].report, report);
        let mut elected = None;
        for effect in effects {
            match effect {
                Effect::Event(Event::Elected { term, .. }) => elected = Some(term),
                effect => self.perform(index, effect)?,
            }
        }
        elected.map_or(Ok(()), |term| self.check_election(index, term))?;
        self.check_report(index, &before)
    }

    fn perform(&mut self, index: usize, effect: Effect) -> Verdict {
        let process = &mut self.processes[index];
        match effect {
            Effect::Send { message, .. } => self.send(index, message),
            Effect::Disk(DiskRequest::Replica { work, .. }) => {
                if let DiskOp::Append(append) = &work
                    && append.entries.iter().any(|entry| entry.kind == EntryKind::Membership)
                {
                    self.moments.push((Moment::LoggedChange, index));
                }
                process.disk.submit(work)
            }
            Effect::OldDisk => process.is_found_old = true,
            Effect::Elected => {
                process.rounds.clear();
                if process.report.elected {
                    self.serving_term = self.serving_term.max(process.report.term);
                    self.moments.push((Moment::Ready, index));
                }
            }
            Effect::Confirmed(round) if process.report.elected => {
                let (term, serving) = (process.report.term, process.rounds[round as usize - 1]);
                if term < serving {
                    return Err(format!("a stale read: p{index} in term {term}, not {serving}"));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn send(&mut self, from: usize, message: Message) {
        let moment = match &message.body {
            Body::RecoveryRequest { claim: Some(_), .. } if self.processes[from].report.silent => {
                Some(Moment::Claimed)
            }
            Body::RecoveryResponse { state, .. } if state.granted => Some(Moment::Granted),
            Body::VoteResponse { pre_vote: false, granted: true, .. } => Some(Moment::Voted),
            _ => None,
        };
        self.moments.extend(moment.map(|moment| (moment, from)));
        for (to, process) in self.processes.iter_mut().enumerate() {
            let link = self.links[from][to];
            if replica(process.node) != message.to
                || link == Link::Cut
                || self.rng.u8(..100) < self.loss
            {
                continue;
            }
            let waiting = || process.inbox.iter().enumerate().filter(|(_, it)| it.0 == from);
            if (link == Link::Held || process.is_paused) && waiting().count() >= MAX_HELD {
                let (oldest, _) = waiting().next().expect("some wait");
                process.inbox.remove(oldest);
            }
            process.inbox.push((from, self.steps, message.clone()));
        }
    }

    /// Loses what is on its way over the links that are cut. Otherwise it would only be late.
    pub fn lose_messages(&mut self) {
        for (to, process) in self.processes.iter_mut().enumerate() {
            process.inbox.retain(|(from, ..)| self.links[*from][to] != Link::Cut);
        }
    }

    fn check_election(&mut self, index: usize, term: u64) -> Verdict {
        self.moments.push((Moment::Elected, index));
        if let Some(other) = self.leaders.insert(term, index) {
            return Err(format!("two leaders: p{other} and p{index} in term {term}"));
        }
        match self.committed.iter().rfind(|(_, (_, committed_in))| *committed_in < term) {
            Some((&at, &(of, _))) if !self.holds(index, at, of) => {
                Err(format!("a lost commit: p{index} leads term {term} without entry {at}"))
            }
            _ => Ok(()),
        }
    }

    fn check_report(&mut self, index: usize, before: &Report) -> Verdict {
        let Process { group, disk, report, has_left_joint, .. } = &mut self.processes[index];
        if group.participation() == Participation::Diverged {
            return Err(format!("a lost commit: p{index} has diverged"));
        }
        let was_joint = !before.membership.outgoing.is_empty();
        for at in (before.committed + 1).max(report.first_index)..=report.committed {
            let entry = disk.entry(at).expect("a committed entry is in the log");
            let term = entry.position.term;
            *has_left_joint |= entry.kind == EntryKind::Membership && was_joint;
            let first = self.committed.entry(at).or_insert_with(|| {
                self.moments.push((Moment::Committed, index));
                (term, report.term)
            });
            if first.0 != term {
                return Err(format!("a lost commit: p{index} commits another entry {at}"));
            }
        }
        *has_left_joint &= report.elected && !report.membership.outgoing.is_empty();
        if *has_left_joint {
            report.membership.outgoing.clear();
        }
        if before.membership != report.membership {
            self.moments.push((Moment::AppliedChange, index));
        }
        if before.silent && !report.silent {
            self.moments.push((Moment::Resumed, index));
        }
        self.check_later_leaders()
    }

    /// A deposed leader may commit only what its successors hold.
    fn check_later_leaders(&self) -> Verdict {
        let Some((&at, &(of, committed_in))) = self.committed.last_key_value() else {
            return Ok(());
        };
        for (&term, &index) in self.leaders.range(committed_in + 1..) {
            let report = &self.processes[index].report;
            let leads = report.term == term && report.leader == Some(report.replica);
            if leads && !self.holds(index, at, of) {
                return Err(format!("a lost commit: entry {at}, behind the back of p{index}"));
            }
        }
        Ok(())
    }

    /// No follower may give a coordinator the ack that would confirm a deposed leader's read.
    fn check_acks(&self) -> Verdict {
        let is_deposed = |it: &&Process| it.report.elected && it.report.term < self.serving_term;
        for leader in self.processes.iter().filter(is_deposed) {
            for (index, follower) in self.processes.iter().enumerate() {
                let required = leader.group.required_ack(replica(follower.node).node());
                if follower.group.leader_ack().zip(required).is_some_and(|(a, b)| a.satisfies(b)) {
                    let term = leader.report.term;
                    return Err(format!("a stale read: p{index} vouches for term {term}"));
                }
            }
        }
        Ok(())
    }
}
