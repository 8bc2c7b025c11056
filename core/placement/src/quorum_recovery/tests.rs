//! A recovery among scripted nodes. The simulator's disasters run it among real ones.

use std::collections::BTreeSet;

use tallyport_model::{
    ClusterId, Endpoint, ReplicaId, Slot, Split, Timestamp,
    disk::{Cut, Membership, Position},
    placement::{
        DiskDoubt, LeaderStatus, Participation, PendingSplit, Profile, Property, ReplicaReport,
        Splits,
    },
    protocol::{Commit, Relay},
    quorum_recovery::Survivor,
    quorum_recovery::{Finding, PartState, TxnOutcome, TxnSummary},
    replication::TERMS_PER_GENERATION,
    split::Session,
};

use super::*;
use crate::{Effect, Tuning, heartbeater::Heartbeater, layout};

/// Five nodes, all of which hold the only shard and the map's group. Node 1 runs the recovery.
struct Script {
    map: Arc<ShardMap>,
    recoveries: Recoveries,
    out: Outbox,
    now: Instant,
    silent: BTreeSet<u64>,
    /// These answer status requests, but have yet to start their replicas.
    starting: BTreeSet<u64>,
    /// These have rebooted, and cannot verify their disks.
    verifying: BTreeSet<u64>,
    leader: Option<u64>,
    /// Where each node's logs end, unless at the start.
    logs: BTreeMap<u64, Position>,
    /// What every node runs under. A reboot changes it.
    evidence: u64,
    /// Shards that node 1 leads alone, each with what its next audits will say.
    healthy: BTreeMap<GroupId, Vec<Audit>>,
    /// What a survivor's audit says.
    survivors_audit: Audit,
    /// The commit that every coordinator remembers, of any attempt.
    remembered: Option<Commit>,
    proposed: Option<Arc<RecoveryPlan>>,
    /// If shard 0 is being split, the term of the copy that each of these nodes has of it.
    copies: BTreeMap<u64, u64>,
}

/// Where shard 0's logs have their cut, if it is being split.
const SPLIT_CUT: Position = Position { term: 3, index: 8 };

fn profile(node: u64) -> Profile {
    let (client, peer) = (format!("m{node}:1"), format!("m{node}:2"));
    Profile {
        id: NodeId(node),
        client,
        cluster_mode: String::new(),
        peer,
        zone: String::new(),
        workers: 1,
    }
}

fn replica(node: u64) -> ReplicaId {
    ReplicaId::new(NodeId(node), 0)
}

fn membership() -> Membership {
    Membership { voters: (1..=5).map(replica).collect(), ..Membership::default() }
}

impl Script {
    fn without(silent: &[u64]) -> Script {
        Script::with_shards(1, silent)
    }

    fn with_shards(shards: u16, silent: &[u64]) -> Script {
        let nodes = (1..=5).map(profile).collect();
        let shape = layout::Shape { shards: Some(shards), ..Default::default() };
        let mut map = layout::first_map(ClusterId(7), nodes, shape, &Tuning::default());
        for assignment in map.groups.values_mut() {
            Arc::make_mut(assignment).target = (1..=5).map(replica).collect();
        }
        Script {
            map: Arc::new(map),
            recoveries: Recoveries::new(Trust::new(
                &Default::default(),
                None,
                &Default::default(),
                fastrand::Rng::with_seed(1),
                Instant(0),
            )),
            out: Outbox::new(profile(1)),
            now: Instant(0),
            silent: silent.iter().copied().collect(),
            starting: BTreeSet::new(),
            verifying: BTreeSet::new(),
            leader: None,
            logs: BTreeMap::new(),
            evidence: 0,
            healthy: BTreeMap::new(),
            survivors_audit: Audit::default(),
            remembered: None,
            proposed: None,
            copies: BTreeMap::new(),
        }
    }

    /// Asks for up to ten seconds.
    fn ask(&mut self, lost: &[u64], accept_data_loss: bool) -> AdminAnswer {
        let lost = lost.iter().map(|&node| profile(node).client).collect();
        let request = RecoverRequest { run: 1, lost, accept_data_loss, user: "default".into() };
        let mut answer = waiting("");
        for _ in 0..50 {
            self.now = self.now + ROUND_INTERVAL;
            answer = self.recoveries.serve(&request, &self.map, self.now, &mut self.out);
            self.deliver();
            if !matches!(answer, AdminAnswer::Waiting(_)) {
                break;
            }
        }
        answer
    }

    fn deliver(&mut self) {
        let own = self.out.to_self.drain(..).map(|message| (NodeId(1), None, message));
        let others = self.out.effects.drain(..).filter_map(|effect| match effect {
            Effect::Send { to, message } => Some((to, None, message)),
            Effect::SendToReplica { node, group, message } => Some((node, Some(group), message)),
            Effect::SendToCoordinator { to, message } => Some((to.node, None, message)),
            _ => None,
        });
        for (NodeId(node), group, message) in own.chain(others).collect::<Vec<_>>() {
            match (message, group) {
                _ if self.silent.contains(&node) => {}
                (Message::StatusRequest { call }, _) => {
                    self.recoveries.record_response(call, &self.report(node))
                }
                (Message::Inspect { .. }, _) if self.starting.contains(&node) => {}
                (Message::Inspect { run, inspection: Inspection::Audit(_) }, Some(group))
                    if let Some(audits) = self.healthy.get_mut(&group) =>
                {
                    let audit = if audits.is_empty() { Audit::default() } else { audits.remove(0) };
                    self.recoveries.inspected(run, group, InspectionResult::Audit(audit));
                }
                (Message::Inspect { run, inspection }, Some(group)) => {
                    let mut result = self.inspect(node, &inspection);
                    if let InspectionResult::Survivor(it) = &mut result
                        && group == GroupId(0)
                        && !self.copies.is_empty()
                        && it.last >= SPLIT_CUT
                    {
                        it.transactions = Some(TxnSummary { shards: 2, ..TxnSummary::default() });
                    }
                    self.recoveries.inspected(run, group, result);
                }
                (Message::CommitsQuery { run, intents }, _) => {
                    let known = intents
                        .iter()
                        .map(|&(shard, it)| (shard, it.attempt, self.remembered.clone()));
                    self.recoveries.known_commits(run, known.collect());
                }
                (Message::Recover(plan), _) => self.proposed = Some(plan),
                _ => {}
            }
        }
    }

    fn report(&self, node: u64) -> NodeReport {
        let mut heartbeater = Heartbeater::new(0, 1, 0, ROUND_INTERVAL, self.now);
        let record =
            crate::local_map_store::Record { map: Some(self.map.clone()), ..Default::default() };
        let mut report = heartbeater.report(&record, &profile(node)).expect("it has a map");
        let running = self.map.replicas_on(NodeId(node)).filter(|_| !self.starting.contains(&node));
        let idle = |(group, replica)| ReplicaReport {
            group,
            replica,
            leading: (self.leader == Some(node))
                .then(|| LeaderStatus { membership: membership(), ..LeaderStatus::default() }),
            participation: match self.verifying.contains(&node) {
                true => Participation::Verifying,
                false => Participation::Normal,
            },
            doubt: None,
        };
        report.replicas = running.map(idle).collect();
        let led = |it: &&mut ReplicaReport| node == 1 && self.healthy.contains_key(&it.group);
        for it in report.replicas.iter_mut().filter(led) {
            let membership = Membership { voters: vec![replica(1)], ..Membership::default() };
            it.leading = Some(LeaderStatus { membership, ..LeaderStatus::default() });
        }
        NodeReport { evidence: self.evidence, ..report }
    }

    fn inspect(&self, node: u64, inspection: &Inspection) -> InspectionResult {
        match inspection {
            Inspection::Audit(_) | Inspection::AuditThrough(..) => {
                InspectionResult::Audit(self.survivors_audit.clone())
            }
            Inspection::CopySession => {
                let session = self.copies.get(&node).map(|&term| Session { term, count: 1 });
                InspectionResult::CopySession(replica(node), session)
            }
            Inspection::SummarizeBeforeCut(_) => {
                let whole = self.inspect(node, &Inspection::Summarize);
                let InspectionResult::Survivor(whole) = whole else { unreachable!() };
                let last = Position { index: SPLIT_CUT.index - 1, ..SPLIT_CUT };
                InspectionResult::BeforeCut(Survivor { last, ..whole })
            }
            Inspection::Summarize | Inspection::HoldAndSummarize => {
                InspectionResult::Survivor(Survivor {
                    replica: replica(node),
                    last: self.logs.get(&node).copied().unwrap_or_default(),
                    membership: membership(),
                    knows_voters: true,
                    votes_from: (!self.verifying.contains(&node)).then(Position::default),
                    transactions: Some(TxnSummary::default()),
                })
            }
        }
    }

    #[track_caller]
    fn listing(&mut self, lost: &[u64]) -> RecoveryReport {
        match self.ask(lost, false) {
            AdminAnswer::RecoveryReport(report) => *report,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn expect_refusal(&mut self, lost: &[u64], reason: &str) {
        let answer = self.ask(lost, true);
        assert!(matches!(&answer, AdminAnswer::Refused(it) if it.contains(reason)), "{answer:?}");
        assert_eq!(self.proposed, None);
    }
}

#[test]
fn the_survivor_with_the_latest_term_is_chosen_and_nothing_is_proposed_until_accepted() {
    for (best, other) in [(1, 2), (2, 1)] {
        let mut script = Script::without(&[3, 4, 5]);
        script.logs.insert(best, Position { term: 4, index: 10 });
        script.logs.insert(other, Position { term: 3, index: 90 });
        for _ in 0..20 {
            assert_eq!(script.listing(&[3, 4, 5]).shards[0].survivor, Some(profile(best).client));
        }
        assert_eq!(script.proposed, None);

        script.ask(&[3, 4, 5], true);
        let plan = script.proposed.expect("it was accepted");
        let map = recovered_map(&script.map, &plan, NodeId(1), 7).expect("node 1 is the founder");
        let shard = &map.groups[&GroupId(0)];
        assert_eq!(
            (&shard.target[..], &shard.leaving[..]),
            (&[replica(best), replica(other)][..], &[][..])
        );
        assert!(
            map.is_sound() && map.is_founding() && map.version > script.map.version + (1 << 32)
        );
        assert!((3..=5).all(|node| is_lost(&map, NodeId(node))));
        assert_eq!(amend(&map, &plan), None, "a plan that comes again has no effect");
    }
}

#[test]
fn a_group_that_can_still_hold_an_election_is_left_alone() {
    let report = Script::without(&[4, 5]).listing(&[4, 5]);
    assert!(report.shards.is_empty() && !report.rebuilds_map);
}

#[test]
fn every_member_must_be_either_silent_and_named_or_alive_and_not() {
    Script::without(&[3, 4]).expect_refusal(&[3, 4, 5], "m5:1 is alive");
    Script::without(&[3, 4, 5]).expect_refusal(&[3, 4], "no answer from m5:1");
    Script::without(&[3, 4, 5]).expect_refusal(&[3, 4, 5, 9], "no node is called m9:1");
}

#[test]
fn a_node_that_returns_after_the_listing_stops_the_recovery() {
    let mut script = Script::without(&[3, 4, 5]);
    script.listing(&[3, 4, 5]);
    script.silent.remove(&4);
    script.expect_refusal(&[3, 4, 5], "m4:1 is alive");
}

#[test]
fn a_survivor_that_is_still_starting_is_waited_for() {
    let mut script = Script::without(&[2, 3, 4, 5]);
    script.starting.insert(1);
    assert!(matches!(script.ask(&[2, 3, 4, 5], true), AdminAnswer::Waiting(_)));
    script.starting.clear();
    assert_eq!(script.listing(&[2, 3, 4, 5]).shards[0].survivor, Some(profile(1).client));
}

#[test]
fn a_plan_that_the_planner_has_overtaken_is_refused_at_once() {
    let mut script = Script::without(&[3, 4, 5]);
    script.listing(&[3, 4, 5]);
    let shard = Arc::make_mut(&mut script.map).groups.get_mut(&GroupId(0)).unwrap();
    Arc::make_mut(shard).generation += 1;
    script.expect_refusal(&[3, 4, 5], CHANGED);
}

#[test]
fn a_source_that_has_rebooted_since_the_listing_stops_the_recovery() {
    let mut script = Script::without(&[3, 4, 5]);
    script.listing(&[3, 4, 5]);
    script.evidence += 1;
    script.expect_refusal(&[3, 4, 5], CHANGED);
}

#[test]
fn a_recovery_whose_groups_elect_no_leader_ends_and_says_so() {
    for (has_rebooted, asks) in [(true, 1), (false, 4)] {
        let mut script = Script::without(&[3, 4, 5]);
        script.ask(&[3, 4, 5], true);
        let plan = script.proposed.take().expect("it was accepted");
        script.map = Arc::new(recovered_map(&script.map, &plan, NodeId(1), 7).unwrap());
        script.evidence += u64::from(has_rebooted);
        let answer = (0..asks).map(|_| script.ask(&[3, 4, 5], true)).last();
        assert!(matches!(answer, Some(AdminAnswer::Refused(it)) if it.contains("no leader")));
    }
}

#[test]
fn a_leader_is_not_counted_on_if_it_needs_a_follower_that_cannot_verify_its_disk() {
    let mut script = Script::without(&[4, 5]);
    (script.leader, script.verifying) = (Some(1), [3].into());
    assert_eq!(script.listing(&[4, 5]).shards.len(), 1);
}

/// A machine that is put back to a snapshot of its memory has its old evidence again.
#[test]
fn an_instruction_lapses_once_its_group_grows_even_under_the_same_evidence() {
    let mut script = Script::without(&[3, 4, 5]);
    script.ask(&[3, 4, 5], true);
    let plan = script.proposed.take().expect("it was accepted");
    let map = recovered_map(&script.map, &plan, NodeId(1), 7).unwrap();
    let mut assignment = Arc::unwrap_or_clone(map.groups[&GroupId(0)].clone());
    assert!(assignment.pending_rebuild(script.evidence).is_some());
    assignment.target.push(ReplicaId::new(NodeId(6), assignment.generation + 1));
    assert!(assignment.pending_rebuild(script.evidence).is_none());
}

/// Shard 0 was the anchor, and its coordinator is lost too. Shard 1 has the ID, and a copy of the record
/// that it drops as soon as shard 2 has resolved its intent.
#[test]
fn an_intent_that_a_copy_of_its_record_commits_between_two_audits_is_not_listed_as_not_applied() {
    let attempt = Attempt::default();
    let part = |state, fate| Finding {
        attempt,
        first_start: None,
        is_committed: false,
        fate: Some(fate),
        rebuilt: vec![GroupId(0)],
        id: None,
        writes: vec!["ADD k 1".into()],
        loans: BTreeMap::new(),
        late: None,
        maybe_repeated: BTreeSet::new(),
        may_be_resend: false,
        state,
    };
    let coordinator = Address { node: NodeId(5), endpoint: Endpoint::Coordinator(0) };
    let findings = vec![part(PartState::Applied, TxnOutcome::HalfApplied)];
    let applied = Audit { findings, ..Audit::default() };
    let findings = vec![part(PartState::Pending, TxnOutcome::InDoubt)];
    let open = Audit { findings, in_doubt: vec![(attempt, coordinator)], ..Audit::default() };
    let with_copy = Audit {
        commits: vec![(
            GroupId(0),
            attempt,
            Commit { at: Timestamp(1), receipt: None, relay: None, late: None },
        )],
        in_doubt: vec![(Attempt { incarnation: 9, ..attempt }, coordinator)],
        ..applied.clone()
    };
    // The copy has gone by its shard's first audit, or by a second that another intent has caused.
    for (of_id, second) in
        [(vec![applied.clone()], &applied), (vec![with_copy, applied.clone()], &open)]
    {
        let mut script = Script::with_shards(3, &[3, 4, 5]);
        script.healthy =
            [(GroupId(1), of_id), (GroupId(2), vec![open.clone(), second.clone()])].into();
        let parts = script.listing(&[3, 4, 5]).transactions.remove(0).parts;
        assert_eq!(
            Vec::from_iter(parts.iter().map(|it| it.state)),
            [PartState::Applied, second.findings[0].state]
        );
    }
}

/// Shard 0's survivor holds an intent that the lost replicas had resolved, so shard 1 has forgotten it.
#[test]
fn a_survivors_intent_is_applied_and_listed_so_if_only_its_coordinator_remembers_the_commit() {
    let attempt = Attempt::default();
    let commit = Commit { at: Timestamp(1), receipt: None, relay: None, late: None };
    let forgotten = Finding {
        attempt,
        first_start: None,
        is_committed: false,
        fate: Some(TxnOutcome::InDoubt),
        rebuilt: vec![GroupId(0)],
        id: None,
        writes: Vec::new(),
        loans: BTreeMap::new(),
        late: None,
        maybe_repeated: BTreeSet::new(),
        may_be_resend: false,
        state: PartState::Pending,
    };
    let open = Finding { fate: None, writes: vec!["ADD k 1".into()], ..forgotten.clone() };
    // Node 5 is lost, so it is not waited for.
    for (node, remembered, state) in [
        (2, Some(commit.clone()), PartState::Pending),
        (2, None, PartState::Aborted),
        (5, Some(commit), PartState::Aborted),
    ] {
        let coordinator = Address { node: NodeId(node), endpoint: Endpoint::Coordinator(0) };
        let revived = vec![(RevivedIntent { attempt, participant: Slot(0) }, coordinator)];
        let anchors_audit = Audit { findings: vec![forgotten.clone()], ..Audit::default() };
        let mut script = Script::with_shards(2, &[3, 4, 5]);
        script.healthy = [(GroupId(1), vec![anchors_audit])].into();
        script.survivors_audit =
            Audit { findings: vec![open.clone()], revived, ..Audit::default() };
        script.remembered = remembered;
        assert_eq!(script.listing(&[3, 4, 5]).transactions[0].parts[0].state, state);

        script.ask(&[3, 4, 5], true);
        let plan = script.proposed.expect("it was accepted");
        let rebuild = plan.groups[&GroupId(0)].rebuild.as_ref().expect("it has lost its majority");
        assert_eq!(rebuild.commits.len(), usize::from(state == PartState::Pending));
    }
}

/// Both shards' survivors hold an intent, and the commit is found only for shard 0.
#[test]
fn an_intent_is_listed_as_applied_only_if_the_plan_has_its_own_shards_commit() {
    let attempt = Attempt::default();
    let commit = Commit { at: Timestamp(1), receipt: None, relay: None, late: None };
    for (id, state) in [(None, PartState::Pending), (Some("order-17".into()), PartState::Aborted)] {
        let open = Finding {
            attempt,
            first_start: Some(attempt.start_ts),
            is_committed: false,
            fate: Some(TxnOutcome::InDoubt),
            rebuilt: vec![GroupId(0), GroupId(1)],
            id,
            writes: vec!["ADD k 1".into()],
            loans: BTreeMap::new(),
            late: None,
            maybe_repeated: BTreeSet::new(),
            may_be_resend: false,
            state: PartState::Pending,
        };
        let mut script = Script::with_shards(2, &[3, 4, 5]);
        let commits = vec![(GroupId(0), attempt, commit.clone())];
        script.survivors_audit = Audit { findings: vec![open], commits, ..Audit::default() };
        let parts = script.listing(&[3, 4, 5]).transactions.remove(0).parts;
        assert_eq!(Vec::from_iter(parts.iter().map(|it| it.state)), [PartState::Pending, state]);

        script.ask(&[3, 4, 5], true);
        let plan = script.proposed.expect("it was accepted");
        let commits = Vec::from_iter(plan::rebuilds(&plan).map(|(_, it)| it.commits.len()));
        assert_eq!(commits[..2], [1, usize::from(state == PartState::Pending)]);
    }
}

/// Shard 0's survivor has the ID and an open intent, and shard 1 is the anchor. Shard 2 has a copy of the
/// record that no longer names shard 0. A copy that names nobody is not kept by the anchor.
#[test]
fn the_ids_shard_gets_a_commit_that_its_anchor_is_given_back() {
    let attempt = Attempt::default();
    let open = Finding {
        attempt,
        first_start: Some(attempt.start_ts),
        is_committed: false,
        fate: Some(TxnOutcome::InDoubt),
        rebuilt: vec![GroupId(0), GroupId(1)],
        id: Some("order-17".into()),
        writes: vec!["ADD k 1".into()],
        loans: BTreeMap::new(),
        late: None,
        maybe_repeated: BTreeSet::new(),
        may_be_resend: false,
        state: PartState::Pending,
    };
    let bare = Commit { at: Timestamp(1), receipt: None, relay: None, late: None };
    for (unresolved, state) in
        [(&[Slot(16_000)][..], PartState::Pending), (&[], PartState::Aborted)]
    {
        let record = Commit { relay: Relay::to_others(Slot(8_000), unresolved), ..bare.clone() };
        let with_copy = Audit { commits: vec![(GroupId(1), attempt, record)], ..Audit::default() };
        let mut script = Script::with_shards(3, &[3, 4, 5]);
        script.healthy = [(GroupId(2), vec![with_copy])].into();
        script.survivors_audit = Audit { findings: vec![open.clone()], ..Audit::default() };
        let listed = script.listing(&[3, 4, 5]).transactions.remove(0);
        assert_eq!((listed.parts[0].shard, listed.parts[0].state), (0, state));
        assert_eq!(listed.fate, TxnOutcome::InDoubt, "the receipt is lost either way");

        script.ask(&[3, 4, 5], true);
        let plan = script.proposed.expect("it was accepted");
        let rebuild = plan.groups[&GroupId(0)].rebuild.as_ref().expect("it has lost its majority");
        let expected = (state == PartState::Pending).then(|| (attempt, bare.clone()));
        assert_eq!(rebuild.commits, Vec::from_iter(expected));
    }
}

#[test]
fn a_rebuild_on_a_trusted_copy_is_vouched_for_but_its_cut_says_that_it_was_a_copy() {
    use DiskDoubt::{Copied, Moved, RolledBack};
    for (doubt, expected) in [
        (None, (true, false)),
        (Some(Moved), (true, false)),
        (Some(Copied), (true, true)),
        (Some(RolledBack), (false, false)),
    ] {
        let (mut script, mut poll) = (Script::without(&[4, 5]), Poll::default());
        script.verifying.insert(1);
        poll.ask(1, &script.map, script.now, &mut script.out);
        let mut survivors = Survivors::new();
        for node in 1..=3 {
            let mut report = script.report(node);
            report.is_trusted = node == 1;
            for it in &mut report.replicas {
                it.doubt = doubt.filter(|_| node == 1);
                let result = script.inspect(node, &Inspection::Summarize);
                let InspectionResult::Survivor(survivor) = result else { unreachable!() };
                survivors.insert((it.group, it.replica), survivor);
            }
            poll.record_report(&report);
        }
        let groups = poll.groups(&script.map);
        let plan =
            plan::choose(&script.map, Vec::new(), &groups, &survivors, &poll, true, u64::MAX);
        let cut: Cut = amend(&script.map, &plan).unwrap().groups[&GroupId(0)].cuts[0];
        assert_eq!((cut.is_vouched_for(), cut.rests_on_copy()), expected, "{doubt:?}");
    }
}

/// Recovers shard 0 from two survivors that have its cut, while node 1 has a copy of this term.
fn recover_during_a_split(copy_term: u64, child_has_leader: bool) -> (Cut, Vec<ReplicaId>) {
    let mut script = Script::with_shards(2, &[3, 4, 5]);
    let split = Split { parent: GroupId(0), at: Slot(100) };
    let pending = vec![PendingSplit { split, generation: 0, founders: Vec::new() }];
    let map = Arc::make_mut(&mut script.map);
    map.properties.set(Property::Splits(Splits { done: Vec::new(), pending }));
    map.count_shards();
    script.logs = [(1, SPLIT_CUT), (2, Position { index: 10, ..SPLIT_CUT })].into();
    script.copies = [(1, copy_term), (2, SPLIT_CUT.term)].into();
    script.healthy.extend(child_has_leader.then(|| (GroupId(1), Vec::new())));

    let listed = script.listing(&[3, 4, 5]).shards[0].last_entry;
    script.ask(&[3, 4, 5], true);
    let parent = &amend(&script.map, &script.proposed.unwrap()).unwrap().groups[&GroupId(0)];
    assert_eq!(parent.cuts[0].last.index, listed);
    (parent.cuts[0], parent.target.clone())
}

#[test]
fn a_splits_cut_is_left_out_if_a_successor_has_begun_the_copy_again() {
    for child_has_leader in [false, true] {
        let (cut, target) = recover_during_a_split(SPLIT_CUT.term + 1, child_has_leader);
        assert_eq!((cut.discards_tail(), cut.last.index), (true, SPLIT_CUT.index - 1));
        assert!(!cut.is_vouched_for());
        // The other survivor votes again, but a lost node that followed the successor has diverged.
        assert_eq!(target, [replica(2), replica(1)]);
        assert!(!cut.is_passed_by(SPLIT_CUT.term, SPLIT_CUT));
        assert!(cut.is_passed_by(4, Position { term: 4, ..SPLIT_CUT }));
    }
}

/// An expected failure: journal/bugs/recovery/revived-cut.md says why.
#[test]
#[should_panic(expected = "the log's tail is discarded")]
fn a_rebuilt_shard_keeps_all_of_a_log_that_has_a_cut_which_never_committed() {
    let (cut, _) = recover_during_a_split(SPLIT_CUT.term + 1, true);
    assert!(!cut.discards_tail(), "the log's tail is discarded");
}

#[test]
fn a_splits_cut_is_kept_unless_the_childs_copy_proves_that_it_never_committed() {
    for child_has_leader in [false, true] {
        // The last is a copy that began after an earlier rebuild.
        for copy_term in [SPLIT_CUT.term - 1, SPLIT_CUT.term, TERMS_PER_GENERATION + 4] {
            let (cut, _) = recover_during_a_split(copy_term, child_has_leader);
            assert_eq!((cut.discards_tail(), cut.last.index), (false, 10), "{copy_term}");
        }
    }
}

#[test]
fn a_log_that_passed_a_forgotten_cut_is_not_excused_by_a_later_discarded_tail() {
    let passed = Position { index: SPLIT_CUT.index + 1, ..SPLIT_CUT };
    let (mut cuts, mut last) = (Vec::new(), SPLIT_CUT);
    for generation in 1..=40 {
        let mark = if generation == 2 { Cut::DISCARDED_TAIL } else { 0 };
        let term = generation * TERMS_PER_GENERATION + mark;
        plan::add_cut(&mut cuts, Cut { term, last });
        assert!(cuts.iter().any(|cut| cut.is_passed_by(passed.term, passed)), "{generation}");
        last = Position { term, index: last.index + 5 };
    }
    assert!(cuts.len() < 40);
}

#[test]
fn other_users_are_switched_off_only_if_no_survivor_can_vouch_for_them() {
    for (lost, unverified, is_suspended) in
        [(&[3, 4, 5][..], None, true), (&[4, 5], None, false), (&[4, 5], Some(3), true)]
    {
        let mut script = Script::without(lost);
        script.verifying.extend(unverified);
        let users = Arc::make_mut(&mut Arc::make_mut(&mut script.map).users);
        let user = Arc::new(tallyport_model::users::User { enabled: true, ..Default::default() });
        users.by_name.extend(["default", "leaver"].map(|name| (name.into(), user.clone())));
        assert_eq!(script.listing(lost).suspends_users, is_suspended);
        script.ask(lost, true);
        let users = script.proposed.and_then(|plan| plan.users.clone());
        let enabled = users.map(|it| ["default", "leaver"].map(|name| it.by_name[name].enabled));
        assert_eq!(enabled, is_suspended.then_some([true, false]));
    }
}

/// Whether a node's map fits one that a recovery has made from before its split, and that has split alike.
/// A recovery at cluster version 1 did not record how many shards it took over.
fn is_lost_split_taken_for_its_twin(at_version_1: bool) -> bool {
    let split_again = |mut map: ShardMap| {
        let split = Split { parent: GroupId(0), at: Slot(100) };
        map.groups.insert(GroupId(map.shards), map.groups[&GroupId(0)].clone());
        map.properties.set(Property::Splits(Splits { done: vec![split], pending: Vec::new() }));
        map.count_shards();
        map
    };
    let mut script = Script::with_shards(2, &[3, 4, 5]);
    script.healthy.clear();
    script.listing(&[3, 4, 5]);
    script.ask(&[3, 4, 5], true);
    let (old, plan) = (&*script.map, script.proposed.unwrap());
    let mut recovered = recovered_map(old, &plan, plan::map_founder(&plan).unwrap(), 7).unwrap();
    if at_version_1 {
        recovered.properties.set(Property::InheritedShards(Default::default()));
    }
    let recovered = split_again(recovered);
    assert!(recovered.has_groups_of(old));
    recovered.has_groups_of(&split_again(old.clone()))
}

#[test]
fn a_split_that_a_recovery_lost_is_not_taken_for_a_later_one_at_the_same_slot() {
    assert!(!is_lost_split_taken_for_its_twin(false));
}

/// An expected failure: journal/bugs/old-disks/new-shards-of-two-histories.md says why.
#[test]
#[should_panic(expected = "they pass for one shard")]
fn a_split_that_a_recovery_lost_at_version_1_is_told_from_its_twin() {
    assert!(!is_lost_split_taken_for_its_twin(true), "they pass for one shard");
}
