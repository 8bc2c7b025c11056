//! Ending a wait on an operator's word that this node's disk is current.
//!
//! The word stands until no replica here waits any more. Meanwhile the node tries a recovery again and
//! again, which goes ahead only if the trusted disks, and those that have evidence, are a majority of every
//! group. Unless one of them is old, that loses nothing, whatever the absent members hold.
//!
//! An absent member may only be cut off, and could make a majority with any one survivor. So every survivor
//! first fences it, durably, and only then are the logs read from which the plan is made. A group's wait
//! could also end by itself, so the replicas that are read then are held in it, until some rebuild comes.
//! A fence or a hold outlasts the process, so the word then does too, for as long as the disk has the same evidence.
//!
//! Disks that are known to be old may have users who have since been deleted. If only an absent member
//! could say, every user is switched off but the one who gave the word.

use std::{collections::BTreeSet, sync::Arc};

use fastrand::Rng;
use tallyport_model::{
    GroupId, Instant, NodeId, coverage,
    disk::{Recovered, ReplicaRecord},
    last_run::StoredWord,
    placement::{AdminAnswer, DiskDoubt, Message, Participation, ReplicaReport, Role, ShardMap},
};

use super::{Phase, Run, plan, waiting};
use crate::{
    Tuning,
    heartbeater::Heartbeater,
    limits::{
        quorum_recovery::ROUND_INTERVAL,
        quorum_recovery_trust::{COMMAND_TIMEOUT, RETRY_DELAY, STARTUP_DELAY},
    },
    local_map_store::Record,
    outbox::Outbox,
};

pub(crate) struct Trust {
    word: Option<Word>,
    /// An operator's word. One that an earlier process stored waits here until no more speaks against
    /// the disk than did then.
    stored: Option<StoredWord>,
    attempt: Option<Attempt>,
    next_attempt: Instant,
    command: Option<Command>,
    started: Instant,
    rng: Rng,
}

/// An operator's word for the disk, which is void once more than this speaks against it.
struct Word {
    despite: Option<DiskDoubt>,
    /// Missing if the word is a flag's.
    user: Option<String>,
}

struct Attempt {
    run: Run,
    /// Missing until it is known that the wait can be ended.
    fencing: Option<Fencing>,
    user: Option<String>,
    has_suspended_users: bool,
}

struct Fencing {
    nodes: Vec<NodeId>,
    /// The survivors that have yet to confirm it.
    awaited: BTreeSet<NodeId>,
    /// The groups that needed a rebuild before the fence. Only these are held when they are read.
    held: BTreeSet<GroupId>,
}

/// A `tallyport trust-disk` that is waiting for its answer.
struct Command {
    replicas: usize,
    fenced: Vec<String>,
    has_suspended_users: bool,
    asked_at: Instant,
    /// Once an attempt has ended, what the wait still needs, if anything.
    outcome: Option<Option<String>>,
}

impl Trust {
    pub fn new(
        disk: &Recovered,
        stored: Option<StoredWord>,
        tuning: &Tuning,
        rng: Rng,
        now: Instant,
    ) -> Trust {
        // A flag was given before anyone knew of a rollback, but whoever salvages a log is told its loss.
        let is_salvaged = disk.replicas.iter().any(|it| it.record.verification.is_salvaged);
        let covers_old = tuning.is_separating || is_salvaged;
        let despite = Some(if covers_old { DiskDoubt::RolledBack } else { DiskDoubt::Copied });
        let word = (tuning.prefer_availability || tuning.is_separating)
            .then_some(Word { despite, user: None });
        Trust { word, stored, attempt: None, next_attempt: now, command: None, started: now, rng }
    }

    /// The last process's word, if it still stands. A restart takes back one that has changed nothing.
    pub fn inherited_word(record: &Record, disk: &Recovered) -> Option<StoredWord> {
        let is_held =
            disk.replicas.iter().any(|it| it.record.vote == Some(ReplicaRecord::VOTE_FOR_REBUILD));
        // mutant: word_outlasts_reboot
        let word = record.notes.word.clone().filter(|it| it.evidence == disk.evidence.id)?;
        let mut fenced = record.map.iter().flat_map(|map| fenced_holders(map));
        (is_held || fenced.any(|it| !word.fenced_earlier.contains(&it))).then_some(word)
    }

    /// What the node's record must say.
    pub fn stored_word(&self) -> Option<&StoredWord> {
        self.stored.as_ref()
    }

    /// Takes an operator's word, if any replica waits for it, and says how far that has come.
    pub fn serve(
        &mut self,
        user: String,
        map: Option<&ShardMap>,
        node: &Heartbeater,
        now: Instant,
    ) -> AdminAnswer {
        if !self.has_command(now) {
            self.command = None;
        }
        if let Some(Command {
            replicas, fenced, has_suspended_users, outcome: Some(awaits), ..
        }) = self.command.take_if(|it| it.outcome.is_some())
        {
            return AdminAnswer::DiskTrusted { replicas, fenced, awaits, has_suspended_users };
        }
        let replicas = node.count(Participation::Waiting);
        let is_starting =
            node.count(Participation::Verifying) > 0 || node.replicas().next().is_none();
        if let Some(command) = &mut self.command {
            command.asked_at = now;
        } else if replicas > 0 {
            let (evidence, despite) = (node.evidence, node.doubt());
            self.word = Some(Word { despite, user: Some(user.clone()) });
            let fenced_earlier = self.stored.take().map_or_else(
                || map.into_iter().flat_map(fenced_holders).collect(),
                |it| it.fenced_earlier,
            );
            self.stored = Some(StoredWord { evidence, despite, user, fenced_earlier });
            self.command = Some(Command {
                replicas,
                fenced: Vec::new(),
                has_suspended_users: false,
                asked_at: now,
                outcome: None,
            });
            // One that began without this word might report that it is missing.
            self.attempt.take_if(|it| it.fencing.is_none());
            self.next_attempt = now;
        } else if now - self.started >= STARTUP_DELAY || !is_starting {
            return AdminAnswer::DiskTrusted {
                replicas,
                fenced: Vec::new(),
                awaits: None,
                has_suspended_users: false,
            };
        }
        self.attempt.as_ref().map_or(waiting("to begin"), |it| it.run.answer.clone())
    }

    /// Whether a command has been let in, so that asking again only shows its progress.
    pub fn has_command(&self, now: Instant) -> bool {
        self.command.as_ref().is_some_and(|it| now - it.asked_at <= COMMAND_TIMEOUT)
    }

    pub fn tick(
        &mut self,
        map: &Arc<ShardMap>,
        node: &mut Heartbeater,
        now: Instant,
        out: &mut Outbox,
    ) {
        if self.word.is_some() || self.stored.is_some() {
            let has_settled = || {
                let normal =
                    node.count(Participation::Normal) + node.count(Participation::Diverged);
                normal == node.replicas().count()
                    && normal + node.lost.len() >= map.replicas_on(out.me.id).count()
            };
            // mutant: flag_spares_old_disk
            self.word.take_if(|word| node.doubt() > word.despite || has_settled());
            // A restart makes the run unrecorded, which passes.
            let is_void =
                |it: &mut StoredWord| node.doubt() > it.despite.max(Some(DiskDoubt::Unrecorded));
            self.stored.take_if(|it| is_void(it) || has_settled());
        }
        if let Some(StoredWord { despite, user, .. }) = &self.stored
            && self.word.is_none()
            && node.count(Participation::Waiting) > 0
            && node.doubt() <= *despite
        {
            coverage::reached("placement: an operator's word outlasts a restart");
            self.word = Some(Word { despite: *despite, user: Some(user.clone()) });
        }
        node.is_trusted = self.word.is_some();

        if self.attempt.is_none() && now >= self.next_attempt {
            self.next_attempt = now + ROUND_INTERVAL;
            if node.is_trusted && node.count(Participation::Waiting) > 0 {
                let user = self.word.as_ref().and_then(|word| word.user.clone());
                let run = Run::new(self.rng.u64(..), now);
                self.attempt =
                    Some(Attempt { run, fencing: None, user, has_suspended_users: false });
            } else if let Some(command) = &mut self.command {
                command.outcome.get_or_insert(None);
            }
        }
        let Some(attempt) = self.attempt.as_mut().filter(|it| now >= it.run.next_round) else {
            return;
        };
        (attempt.run.round, attempt.run.next_round) = (attempt.run.round + 1, now + ROUND_INTERVAL);
        let step = attempt.advance(map, now, out);
        if let Some((command, fencing)) = self.command.as_mut().zip(attempt.fencing.as_ref()) {
            let fenced = fencing.nodes.iter().filter_map(|&node| map.profile(node));
            command.fenced = fenced.map(|profile| profile.client.clone()).collect();
            command.has_suspended_users |= attempt.has_suspended_users;
        }
        let outcome = match step {
            Ok(Some(awaits)) => Some(Some(awaits)),
            Ok(None) | Err(AdminAnswer::Recovered) => Some(None),
            // The cluster has changed under it, so the next attempt will do.
            Err(AdminAnswer::Refused(_)) => None,
            Err(progress) => return attempt.run.answer = progress,
        };
        self.put_off(now);
        if let Some(command) = &mut self.command {
            command.outcome = outcome.or(command.outcome.take());
        }
    }

    /// Ends the attempt, if there is one. The word stands, so another follows.
    pub fn put_off(&mut self, now: Instant) {
        (self.attempt, self.next_attempt) = (None, now + RETRY_DELAY);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let is_awaited = self.command.as_ref().is_some_and(|it| it.outcome.is_none());
        let next_attempt = (self.word.is_some() || is_awaited).then_some(self.next_attempt);
        self.attempt.as_ref().map(|it| it.run.next_round).or(next_attempt)
    }

    /// Takes a survivor's confirmation that it has fenced these nodes.
    pub fn note_fenced(&mut self, run: u64, survivor: NodeId, nodes: &[NodeId]) {
        let attempt = self.attempt.as_mut().filter(|it| it.run.id == run);
        let Some(Attempt { run, fencing: Some(fencing), .. }) = attempt else { return };
        if fencing.nodes == nodes && fencing.awaited.remove(&survivor) && fencing.awaited.is_empty()
        {
            // The absent members may have been heeded until now.
            run.poll.restart();
            run.survivors.clear();
            run.inspected.clear();
            run.id = self.rng.u64(..);
        }
    }

    pub(super) fn run_mut(&mut self) -> Option<&mut Run> {
        self.attempt.as_mut().map(|attempt| &mut attempt.run)
    }
}

impl Attempt {
    /// Takes the run one round on. If it finds nothing that it can do, it says what the wait needs, if
    /// anything. Otherwise the error is where the run stands.
    fn advance(
        &mut self,
        map: &Arc<ShardMap>,
        now: Instant,
        out: &mut Outbox,
    ) -> Result<Option<String>, AdminAnswer> {
        let run = &mut self.run;
        run.poll.ask(run.id, map, now, out);
        let absent = run.poll.absent_nodes()?;
        if let Some(Fencing { nodes, awaited, .. }) = &self.fencing {
            for &survivor in awaited {
                out.send(survivor, Message::Fence { run: run.id, nodes: nodes.clone() });
            }
            if awaited.iter().any(|&survivor| run.poll.report(survivor).is_none())
                || absent.iter().any(|node| !nodes.contains(node))
            {
                return Err(AdminAnswer::Refused(super::CHANGED.into()));
            }
            if !awaited.is_empty() {
                return Err(waiting("for the absent nodes to be fenced"));
            }
        }
        match &run.phase {
            Phase::Applying { plan, since_round } => {
                return Err(run.apply(plan.clone(), *since_round, map, out));
            }
            Phase::Spreading { version, since_round } => {
                return Err(run.await_result(*version, *since_round, map));
            }
            _ if !run.poll.is_any_replica_waiting() => return Ok(None),
            _ => {}
        }

        let must_hold = |group| self.fencing.as_ref().is_some_and(|it| it.held.contains(&group));
        let groups = run.summarize(map, must_hold, false, out)?;
        let short = plan::short_of_trusted_disks(map, &groups, &run.survivors, &run.poll);
        // mutant: trust_needs_majority
        if !short.is_empty() {
            return Ok(Some(what_is_missing(&short, map, run)));
        }
        let mut plan =
            plan::choose(map, Vec::new(), &groups, &run.survivors, &run.poll, true, run.id);
        if self.fencing.is_none() {
            coverage::reached("placement: trusted disks are a majority of every group");
            // An interrupted attempt may have left some survivors without a fence that this node has.
            let nodes = absent.into_iter().chain(fenced_holders(map));
            // mutant: trust_fences_first
            let awaited = run.poll.live_nodes().into_iter().collect();
            let held = plan::rebuilds(&plan).map(|(group, _)| group).collect();
            self.fencing = Some(Fencing { nodes: nodes.collect(), awaited, held });
            return Err(waiting("for the absent nodes to be fenced"));
        }
        if plan::rebuilds(&plan).any(|(group, _)| !must_hold(group)) {
            return Err(AdminAnswer::Refused(super::CHANGED.into()));
        }
        let has_absentees = self.fencing.as_ref().is_some_and(|it| !it.nodes.is_empty());
        if let Some(user) = self.user.as_ref().filter(|_| has_absentees) {
            plan::suspend_doubtful_users(&mut plan, user, map, &run.survivors, &run.poll);
            self.has_suspended_users = plan.users.is_some();
        }
        Err(run.accept(Arc::new(plan), map))
    }
}

/// The members that are fenced, and whose replicas have yet to be replaced.
fn fenced_holders(map: &ShardMap) -> impl Iterator<Item = NodeId> {
    map.with_role(Role::Fenced).filter(|&node| map.replicas_on(node).next().is_some())
}

fn what_is_missing(short: &[GroupId], map: &ShardMap, run: &Run) -> String {
    let holders: BTreeSet<_> = short.iter().flat_map(|&group| map.nodes_of(group)).collect();
    let untrusted = holders.iter().filter_map(|&node| run.poll.report(node)).filter(|report| {
        let is_waiting = |it: &ReplicaReport| it.participation == Participation::Waiting;
        !report.is_trusted && report.replicas.iter().any(is_waiting)
    });
    let untrusted: Vec<_> = untrusted.map(|report| report.profile.client.as_str()).collect();
    let remedy = match untrusted[..] {
        [] => {
            "start the nodes that are down or, if they are gone for good, see `tallyport recover`"
                .into()
        }
        _ => format!("if the disks of {} are current too, trust those", untrusted.join(", ")),
    };
    format!(
        "{} groups have no majority on disks that are trusted or verified; {remedy}",
        short.len()
    )
}
