//! Loss-of-quorum recovery, as run by the node that `tallyport recover` asks.
//!
//! A run has no timer: it moves on only when the operator's command asks again, so it ends with
//! that command. It keeps nothing durable, and its one change is a single edit of the shard map.
//! A run that is interrupted has therefore done nothing, or has left the rest to the nodes.
//!
//! 1. **Poll** every member. Those that the operator named must be silent, and all others must answer.
//! 2. **Summarise** the surviving replicas of each group that has no leader, and choose a source.
//!    Its whole log is kept, but for [a split's cut which never committed](stale_cuts).
//! 3. **Audit** every shard's log against those summaries, for the transactions that are affected.
//!    A shard with intents in doubt is audited again after all the others, and until their coordinators
//!    have given them up. The coordinators of a survivor's other intents are asked for their commits.
//! 4. Report. Without `--accept-data-loss` the run ends here.
//! 5. **Apply** the plan, and wait until every node has it and every rebuilt group has a leader.
//!
//! [`trust`] runs the same steps for `tallyport trust-disk`, but fences the absent members before the
//! second, and has no need of the third and fourth.

mod handovers;
mod plan;
mod poll;
mod report;
mod stale_cuts;
#[cfg(test)]
mod tests;
mod trust;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyport_model::{
    Address, GroupId, Instant, NodeId,
    placement::{AdminAnswer, AdminRequest, Message, NodeReport, RecoverRequest, Role, ShardMap},
    protocol::{Attempt, Commit},
    quorum_recovery::{
        Audit, AuditRequest, Doubt, Inspection, InspectionResult, Rebuild, RecoveryPlan,
        RecoveryReport, RevivedIntent,
    },
};

use self::{
    plan::Survivors,
    poll::{GroupState, Poll},
    stale_cuts::StaleCuts,
};
pub(crate) use self::{
    plan::{amend, recovered_map},
    trust::Trust,
};
use crate::{
    Effect,
    limits::quorum_recovery::{
        APPLY_ROUNDS, CATCH_UP_ROUNDS, CONCURRENT_AUDITS, ELECTION_ROUNDS, FIRST_AUDIT_ROUND,
        HOLDING_BACK_TTL, MAX_RUNS, RESEND_ROUNDS, ROUND_INTERVAL,
    },
    outbox::Outbox,
};

const CHANGED: &str = "the cluster changed while the recovery was being planned; run it again";

pub(crate) struct Recoveries {
    /// The newest last.
    runs: Vec<Run>,
    pub trust: Trust,
    /// When each node last said that its [sync check](crate::sync_check) keeps it from answering polls.
    pub holding_back: BTreeMap<NodeId, Instant>,
}

struct Run {
    id: u64,
    round: u32,
    next_round: Instant,
    poll: Poll,
    survivors: Survivors,
    stale_cuts: StaleCuts,
    audits: BTreeMap<GroupId, Audit>,
    /// The attempts in doubt that their coordinators will never make take effect.
    given_up: BTreeSet<Attempt>,
    /// The survivors' intents of which the coordinators have said all that they know.
    answered: BTreeSet<(GroupId, Attempt)>,
    /// Whether every shard has been audited once.
    has_audited_all: bool,
    /// The round in which each replica was last sent the present phase's inspection.
    inspected: BTreeMap<(GroupId, NodeId), u32>,
    phase: Phase,
    answer: AdminAnswer,
}

enum Phase {
    Summarizing,
    Auditing(RecoveryPlan, Arc<AuditRequest>),
    Planned(Arc<RecoveryPlan>, Box<RecoveryReport>),
    Applying {
        plan: Arc<RecoveryPlan>,
        since_round: u32,
    },
    /// The plan is in this version of the map, which every node must get.
    Spreading {
        version: u64,
        since_round: u32,
    },
    Over,
}

impl Recoveries {
    pub fn new(trust: Trust) -> Recoveries {
        Recoveries { runs: Vec::new(), trust, holding_back: BTreeMap::new() }
    }

    /// The refusal of every recovery while a member holds back. Its silence would pass for its loss, and
    /// it has writes that the others lack.
    pub fn obstacle(&self, map: &ShardMap, now: Instant) -> Option<AdminAnswer> {
        let running = self.holding_back.iter().filter(|&(_, &at)| now - at < HOLDING_BACK_TTL);
        let mut members = running.filter_map(|(node, _)| map.members.get(node));
        let name = &members.find(|member| !member.role.is_gone())?.profile.client;
        Some(AdminAnswer::Refused(format!(
            "{name} is alive, and holds back because it has heard of writes that other nodes' files \
             no longer have; put their latest disks back or, if those are gone, start {name} with \
             --accept-partial-transactions, and run `tallyport recover --host {name}`"
        )))
    }

    /// Takes the request's run one round on, if one is due, and says where it stands.
    pub fn serve(
        &mut self,
        request: &RecoverRequest,
        map: &Arc<ShardMap>,
        now: Instant,
        out: &mut Outbox,
    ) -> AdminAnswer {
        if self.run(request.run).is_none() {
            self.runs.drain(..(self.runs.len() + 1).saturating_sub(MAX_RUNS));
            self.runs.push(Run::new(request.run, now));
        }
        let run = self.run(request.run).expect("it has just been added");
        if now >= run.next_round && !matches!(run.phase, Phase::Over) {
            (run.round, run.next_round) = (run.round + 1, now + ROUND_INTERVAL);
            run.answer = run.advance(request, map, now, out);
            if matches!(run.answer, AdminAnswer::Refused(_) | AdminAnswer::Recovered) {
                run.phase = Phase::Over;
            }
        }
        match &run.answer {
            AdminAnswer::RecoveryReport(_) if request.accept_data_loss => waiting("to begin"),
            answer => answer.clone(),
        }
    }

    /// Whether the request goes on with a command that has been let in.
    pub fn has_begun(&self, request: &AdminRequest, now: Instant) -> bool {
        match request {
            AdminRequest::Recover(request) => self.runs.iter().any(|run| run.id == request.run),
            _ => self.trust.has_command(now),
        }
    }

    /// Takes a node's answer to a status request, if a run made that call.
    pub fn record_response(&mut self, call: u64, report: &NodeReport) {
        if let Some(run) = self.run(call) {
            run.poll.record_report(report);
        }
    }

    pub fn inspected(&mut self, run: u64, group: GroupId, result: InspectionResult) {
        let Some(run) = self.run(run) else { return };
        match (result, &mut run.phase) {
            (InspectionResult::Survivor(survivor), Phase::Summarizing) => {
                run.survivors.insert((group, survivor.replica), survivor);
            }
            (InspectionResult::CopySession(replica, session), Phase::Summarizing) => {
                run.stale_cuts.sessions.insert((group, replica), session);
            }
            (InspectionResult::BeforeCut(survivor), Phase::Summarizing) => {
                run.stale_cuts.shortened.insert((group, survivor.replica), survivor);
            }
            (InspectionResult::Audit(audit), Phase::Auditing(plan, _)) => {
                plan::add_commits(plan, &audit.commits);
                run.audits.insert(group, audit);
            }
            _ => {}
        }
    }

    /// Takes a coordinator's answer. It may have told a participant of a commit since that shard's
    /// audit, or be about to, so the audit is made again.
    pub fn given_up(&mut self, run: u64, attempts: &[(Attempt, bool)]) {
        let Some(Run { phase: Phase::Auditing(_, request), audits, given_up, inspected, .. }) =
            self.run(run)
        else {
            return;
        };
        let asked = attempts.iter().map(|&(attempt, _)| attempt);
        let asked: BTreeSet<_> = asked.filter(|attempt| !given_up.contains(attempt)).collect();
        given_up.extend(attempts.iter().filter_map(|&(attempt, it)| it.then_some(attempt)));
        audits.retain(|shard, audit| {
            let is_final = request.rebuilt.contains_key(shard)
                || audit.in_doubt.iter().all(|(attempt, _)| !asked.contains(attempt));
            inspected.retain(|(group, _), _| is_final || group != shard);
            is_final
        });
    }

    /// Takes a coordinator's answer about survivors' intents. The plan applies the commits among them.
    pub fn known_commits(&mut self, run: u64, intents: Vec<(GroupId, Attempt, Option<Commit>)>) {
        let Some(Run { phase: Phase::Auditing(plan, _), answered, .. }) = self.run(run) else {
            return;
        };
        answered.extend(intents.iter().map(|&(shard, attempt, _)| (shard, attempt)));
        let commits =
            intents.into_iter().filter_map(|(shard, attempt, it)| Some((shard, attempt, it?)));
        plan::add_commits(plan, &commits.collect::<Vec<_>>());
    }

    fn run(&mut self, id: u64) -> Option<&mut Run> {
        self.runs.iter_mut().chain(self.trust.run_mut()).find(|run| run.id == id)
    }
}

impl Run {
    fn new(id: u64, now: Instant) -> Run {
        Run {
            id,
            round: 0,
            next_round: now,
            poll: Poll::default(),
            survivors: BTreeMap::new(),
            stale_cuts: StaleCuts::default(),
            audits: BTreeMap::new(),
            given_up: BTreeSet::new(),
            answered: BTreeSet::new(),
            has_audited_all: false,
            inspected: BTreeMap::new(),
            phase: Phase::Summarizing,
            answer: waiting("to begin"),
        }
    }

    fn advance(
        &mut self,
        request: &RecoverRequest,
        map: &Arc<ShardMap>,
        now: Instant,
        out: &mut Outbox,
    ) -> AdminAnswer {
        self.poll.ask(self.id, map, now, out);
        let lost = match self.poll.lost_nodes(&request.lost, map) {
            Ok(lost) => lost,
            Err(answer) => return answer,
        };
        match &self.phase {
            Phase::Summarizing => self.plan(lost, &request.user, map, out),
            Phase::Auditing(_, audit) => self.audit(audit.clone(), map, out),
            // mutant: recover_accept
            Phase::Planned(plan, _) if request.accept_data_loss => self.accept(plan.clone(), map),
            Phase::Planned(_, report) => AdminAnswer::RecoveryReport(report.clone()),
            Phase::Applying { plan, since_round } => {
                self.apply(plan.clone(), *since_round, map, out)
            }
            Phase::Spreading { version, since_round } => {
                self.await_result(*version, *since_round, map)
            }
            Phase::Over => unreachable!("a run that is over has no rounds"),
        }
    }

    /// Returns every group, once the survivors of those without a leader have all been read.
    fn summarize(
        &mut self,
        map: &ShardMap,
        must_hold: impl Fn(GroupId) -> bool,
        reads_parents: bool,
        out: &mut Outbox,
    ) -> Result<BTreeMap<GroupId, GroupState>, AdminAnswer> {
        let groups = self.poll.groups(map);
        if groups[&GroupId::MAP].leader.is_none() && self.poll.newest_version() > map.version {
            return Err(waiting("for the newest copy of the shard map"));
        }
        // Until a leader finds that it has lost its majority, the logs grow past any cut that is planned.
        let is_growing = |state: &GroupState| state.is_claimed && state.leader.is_none();
        if self.round < FIRST_AUDIT_ROUND && groups.values().any(is_growing) {
            self.survivors.clear();
            return Err(waiting("for the surviving replicas to stop writing"));
        }
        let mut awaited = Vec::new();
        for (&group, state) in groups.iter().filter(|(_, state)| state.leader.is_none()) {
            awaited.extend(state.surviving.iter().map(|&replica| (group, replica)));
        }
        if reads_parents {
            awaited.extend(handovers::parents_to_read(map, &groups, &self.survivors));
        }
        self.survivors.retain(|replica, _| awaited.contains(replica));
        self.stale_cuts.shortened.retain(|replica, _| self.survivors.contains_key(replica));
        awaited.retain(|replica| !self.survivors.contains_key(replica));
        for &(group, replica) in &awaited {
            let inspection =
                if must_hold(group) { Inspection::HoldAndSummarize } else { Inspection::Summarize };
            self.inspect(group, replica.node(), inspection, out);
        }
        if !awaited.is_empty() {
            return Err(waiting(&format!("for {} surviving replicas to be read", awaited.len())));
        }
        Ok(groups)
    }

    fn plan(
        &mut self,
        lost: Vec<NodeId>,
        user: &str,
        map: &ShardMap,
        out: &mut Outbox,
    ) -> AdminAnswer {
        let groups = match self.summarize(map, |_| false, true, out) {
            Ok(groups) => groups,
            Err(answer) => return answer,
        };
        let mut plan =
            plan::choose(map, lost, &groups, &self.survivors, &self.poll, false, self.id);
        plan::suspend_doubtful_users(&mut plan, user, map, &self.survivors, &self.poll);
        let rebuilt = plan::rebuilds(&plan).filter(|(group, _)| *group != GroupId::MAP);
        let rebuilt: Vec<_> = rebuilt.map(|(group, rebuild)| (group, rebuild.source)).collect();
        if !rebuilt.is_empty() && self.round < FIRST_AUDIT_ROUND {
            return waiting("for the transactions in flight to end");
        }
        if let Err(questions) =
            self.stale_cuts.leave_out(&mut plan, &mut self.survivors, &groups, map)
        {
            for (group, node, inspection) in questions {
                self.inspect(group, node, inspection, out);
            }
            return waiting("for the surviving replicas of a split to be read");
        }
        let summaries = rebuilt.into_iter().map(|(group, source)| {
            let source = self.survivors.get(&(group, source));
            (group, source.and_then(|source| source.transactions.clone()))
        });
        let mut audit = AuditRequest { rebuilt: summaries.collect() };
        handovers::add_carried_intents(&mut audit, map, &self.survivors);
        let audit = Arc::new(audit);
        self.inspected.clear();
        self.phase = Phase::Auditing(plan, audit.clone());
        self.audit(audit, map, out)
    }

    fn audit(&mut self, audit: Arc<AuditRequest>, map: &ShardMap, out: &mut Outbox) -> AdminAnswer {
        let Phase::Auditing(plan, _) = &mut self.phase else { unreachable!("this is the audit") };
        let groups = self.poll.groups(map);
        if plan::has_group_returned(plan, &groups) {
            return AdminAnswer::Refused(CHANGED.into());
        }
        let mut awaited = Vec::new();
        for (&shard, state) in groups.range(..GroupId::MAP) {
            let auditor = match audit.rebuilt.get(&shard) {
                _ if audit.rebuilt.is_empty() || self.audits.contains_key(&shard) => continue,
                Some(None) => continue,
                Some(Some(_)) => plan.groups[&shard].rebuild.as_ref().map(|it| it.source),
                None => state.leader.map(|(leader, _)| leader).or(state.surviving.first().copied()),
            };
            match auditor.filter(|it| state.surviving.contains(it) || state.leader.is_some()) {
                Some(auditor) => awaited.push((shard, auditor.node())),
                None => return AdminAnswer::Refused(CHANGED.into()),
            }
        }
        // A copy of a record may have committed an intent since its shard's audit, and been dropped
        // before its own shard's. If the intent still stands now, any copy has been seen.
        if awaited.is_empty() && !std::mem::replace(&mut self.has_audited_all, true) {
            self.audits
                .retain(|shard, it| it.in_doubt.is_empty() || audit.rebuilt.contains_key(shard));
            self.inspected.clear();
            // The nodes then report once more, and say whether any group has returned meanwhile.
            return waiting("for the logs to be read again");
        }
        if awaited.is_empty() {
            let doubts = doubts(&self.audits, &self.given_up, &audit, &self.poll, map);
            if let Some((coordinator, _)) = doubts.first() {
                let name = &map.members[&coordinator.node].profile.client;
                let answer = waiting(&format!("for {name} to end its transactions in doubt"));
                for (to, doubts) in doubts {
                    let message = Message::GiveUp { run: self.id, doubts };
                    out.effects.push(Effect::SendToCoordinator { to, message });
                }
                return answer;
            }
            let unanswered = unanswered(&self.audits, &self.answered, &self.poll);
            if let Some((coordinator, _)) = unanswered.first() {
                let name = &map.members[&coordinator.node].profile.client;
                let answer =
                    waiting(&format!("for {name} to say which transactions have committed"));
                for (to, intents) in unanswered {
                    let message = Message::CommitsQuery { run: self.id, intents };
                    out.effects.push(Effect::SendToCoordinator { to, message });
                }
                return answer;
            }
            plan::share_commits(plan, &self.audits);
            let report =
                Box::new(report::write(map, plan, &self.poll, &self.survivors, &self.audits));
            self.phase = Phase::Planned(Arc::new(plan.clone()), report.clone());
            (self.survivors, self.audits) = Default::default();
            return AdminAnswer::RecoveryReport(report);
        }
        for &(shard, node) in awaited.iter().take(CONCURRENT_AUDITS) {
            let inspection = match self.stale_cuts.kept_through.get(&shard) {
                Some(&index) => Inspection::AuditThrough(audit.clone(), index),
                None => Inspection::Audit(audit.clone()),
            };
            self.inspect(shard, node, inspection, out);
        }
        waiting(&format!("for the logs of {} shards to be read", awaited.len()))
    }

    fn inspect(&mut self, group: GroupId, node: NodeId, inspection: Inspection, out: &mut Outbox) {
        let asked = self.inspected.get(&(group, node));
        if asked.is_none_or(|asked| self.round >= asked + RESEND_ROUNDS) {
            self.inspected.insert((group, node), self.round);
            out.send_to_replica(node, group, Message::Inspect { run: self.id, inspection });
        }
    }

    /// The report may be old by now, so the nodes are polled afresh before anything is changed.
    fn accept(&mut self, plan: Arc<RecoveryPlan>, map: &ShardMap) -> AdminAnswer {
        self.poll.restart();
        self.phase = match plan.groups.is_empty() {
            // An earlier run may have been interrupted after it had changed the map.
            true => Phase::Spreading { version: map.version, since_round: self.round },
            false => Phase::Applying { plan, since_round: self.round },
        };
        waiting("for the nodes to answer again")
    }

    fn apply(
        &mut self,
        plan: Arc<RecoveryPlan>,
        since_round: u32,
        map: &ShardMap,
        out: &mut Outbox,
    ) -> AdminAnswer {
        if plan::is_applied(&plan, map) {
            self.phase = Phase::Spreading { version: map.version, since_round: self.round };
            return self.await_result(map.version, self.round, map);
        }
        let has_lost_source = |(group, rebuild)| !self.can_obey(group, rebuild);
        if plan::has_group_returned(&plan, &self.poll.groups(map))
            || plan::rebuilds(&plan).any(has_lost_source)
            || amend(map, &plan).is_none()
            || plan.lost.iter().any(|&node| self.poll.has_answered(node))
            || self.round > since_round + APPLY_ROUNDS
        {
            return AdminAnswer::Refused(CHANGED.into());
        }
        let deciders = match plan::map_founder(&plan) {
            Some(founder) => vec![founder],
            None => map.nodes_of(GroupId::MAP),
        };
        deciders.into_iter().for_each(|node| out.send(node, Message::Recover(plan.clone())));
        waiting("for the shard map to take the change")
    }

    /// Whether the source's node still runs under the same evidence, and has not stopped it as damaged.
    fn can_obey(&self, group: GroupId, rebuild: &Rebuild) -> bool {
        self.poll.evidence(rebuild.source.node()) == Some(rebuild.evidence)
            && !self.poll.is_damaged(group, rebuild.source)
    }

    fn await_result(&self, version: u64, since_round: u32, map: &ShardMap) -> AdminAnswer {
        if self.poll.oldest_version() < version {
            return waiting("for every node to have the new shard map");
        }
        let groups = self.poll.groups(map);
        let unfinished = map.groups.iter().filter_map(|(&group, assignment)| {
            let term = groups[&group].leader.map(|(_, term)| term);
            let rebuild = assignment.rebuild.as_ref().filter(|it| term < Some(it.term))?;
            Some(assignment.target.contains(&rebuild.source) && !self.can_obey(group, rebuild))
        });
        let has_lost_source = unfinished.clone().any(|has_lost_source| has_lost_source);
        let patience = if has_lost_source { ELECTION_ROUNDS } else { APPLY_ROUNDS };
        let is_stuck = self.round > since_round + patience;
        let is_catching_up = map
            .groups
            .iter()
            .any(|(group, assignment)| assignment.awaits_survivors(&groups[group].voters));
        match unfinished.count() {
            0 if is_catching_up && self.round <= since_round + CATCH_UP_ROUNDS => {
                waiting("for the other survivors to catch up")
            }
            0 => AdminAnswer::Recovered,
            count if is_stuck => AdminAnswer::Refused(format!(
                "the recovery has begun, but {count} rebuilt groups have no leader, as when a \
                 survivor reboots or is found damaged; keep the listing, and run it again"
            )),
            count => waiting(&format!("for {count} rebuilt groups to elect their leaders")),
        }
    }
}

/// The attempts in doubt that a surviving coordinator may yet make take effect, by coordinator.
fn doubts(
    audits: &BTreeMap<GroupId, Audit>,
    given_up: &BTreeSet<Attempt>,
    request: &AuditRequest,
    poll: &Poll,
    map: &ShardMap,
) -> Vec<(Address, Vec<Doubt>)> {
    // No shard takes a coordinator's word while a group is being rebuilt.
    let is_rebuilding = map.is_settling_a_loss();
    let mut attempts: BTreeMap<Attempt, (Address, bool)> = BTreeMap::new();
    for (shard, audit) in audits {
        for &(attempt, coordinator) in &audit.in_doubt {
            if poll.has_answered(coordinator.node) && !given_up.contains(&attempt) {
                let (_, will_be_asked) = attempts.entry(attempt).or_insert((coordinator, false));
                *will_be_asked |= !is_rebuilding && !request.rebuilt.contains_key(shard);
            }
        }
    }
    let mut doubts: Vec<(Address, Vec<Doubt>)> = Vec::new();
    for (attempt, (coordinator, will_be_asked)) in attempts {
        let doubt = Doubt { attempt, will_be_asked };
        match doubts.iter_mut().find(|(known, _)| *known == coordinator) {
            Some((_, listed)) => listed.push(doubt),
            None => doubts.push((coordinator, vec![doubt])),
        }
    }
    doubts
}

/// The survivors' intents of which a surviving coordinator has yet to say what it knows, by coordinator.
fn unanswered(
    audits: &BTreeMap<GroupId, Audit>,
    answered: &BTreeSet<(GroupId, Attempt)>,
    poll: &Poll,
) -> Vec<(Address, Vec<(GroupId, RevivedIntent)>)> {
    let mut unanswered: Vec<(Address, Vec<_>)> = Vec::new();
    for (&shard, audit) in audits {
        // mutant: recover_remembered_commit
        for &(intent, coordinator) in &audit.revived {
            if !poll.has_answered(coordinator.node) || answered.contains(&(shard, intent.attempt)) {
                continue;
            }
            match unanswered.iter_mut().find(|(known, _)| *known == coordinator) {
                Some((_, listed)) => listed.push((shard, intent)),
                None => unanswered.push((coordinator, vec![(shard, intent)])),
            }
        }
    }
    unanswered
}

fn waiting(what: &str) -> AdminAnswer {
    AdminAnswer::Waiting(format!("waiting {what}"))
}

/// Whether a recovery has declared this node lost.
pub(crate) fn is_lost(map: &ShardMap, node: NodeId) -> bool {
    map.members.get(&node).is_some_and(|member| member.role == Role::Lost)
}
