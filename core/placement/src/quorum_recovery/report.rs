//! Turning a plan and the shards' audits into what the operator is told.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, NodeId, ReplicaId, Timestamp,
    placement::ShardMap,
    protocol::Attempt,
    quorum_recovery::{
        AffectedTxn, Audit, Finding, LostNode, PartState, RecoveryPlan, RecoveryReport, ShardLoss,
        Survivor, TxnOutcome, TxnPart,
        clauses::{abridge, as_clause},
    },
};

use super::{plan, poll::Poll};

pub(super) fn write(
    map: &ShardMap,
    plan: &RecoveryPlan,
    poll: &Poll,
    survivors: &BTreeMap<(GroupId, ReplicaId), Survivor>,
    audits: &BTreeMap<GroupId, Audit>,
) -> RecoveryReport {
    let address = |node: NodeId| Some(map.profile(node)?.client.clone());
    let lost_node = |&node| {
        let never_joined = map.profile(node)?.peer.is_empty();
        Some(LostNode { addr: address(node)?, id: format!("{node:?}"), never_joined })
    };
    let rebuilt = plan::rebuilds(plan).filter(|(group, _)| *group != GroupId::MAP);
    let shards = rebuilt.map(|(shard, rebuild)| {
        let source = survivors.get(&(shard, rebuild.source));
        let summary = source.and_then(|source| source.transactions.as_ref());
        let unaudited = audits.iter().filter(|(other, audit)| {
            let is_trimmed = summary.is_some_and(|it| it.last_sure_commit < audit.covers_from);
            **other != shard && (is_trimmed || audit.is_cut_short)
        });
        ShardLoss {
            shard: shard.0,
            survivor: source.and_then(|source| address(source.replica.node())),
            damaged: poll.damaged(shard).filter_map(address).collect(),
            last_entry: source.map_or(0, |source| source.last.index),
            last_commit_ms: summary
                .map(|it| it.last_commit)
                .filter(|at| at.0 > 0)
                .map(milliseconds),
            unaudited: unaudited.map(|(other, _)| other.0).collect(),
        }
    });
    RecoveryReport {
        suspends_users: plan.users.is_some(),
        lost: plan.lost.iter().filter_map(lost_node).collect(),
        rebuilds_map: plan::map_founder(plan).is_some(),
        slots: map.slots_with(u16::MAX),
        shards: shards.collect(),
        transactions: merge_findings(
            &with_late_writes(&with_carried(audits), plan),
            &|shard, attempt| plan::commits_intent(plan, shard, attempt),
        ),
        omitted: audits.values().map(|audit| audit.omitted).sum(),
        clock_lead_ms: 0,
    }
}

/// Gives each child that lacks its handover the findings that its parent has made of the intents in that.
fn with_carried(audits: &BTreeMap<GroupId, Audit>) -> BTreeMap<GroupId, Audit> {
    let mut all = audits.clone();
    for (child, finding) in audits.values().flat_map(|audit| &audit.carried) {
        let audit = all.entry(*child).or_default();
        if !audit.has_handover {
            audit.findings.push(finding.clone());
        }
    }
    all
}

/// Puts a script's writes in the place of each key that was lent to it, if any shard or coordinator knows them.
fn with_late_writes(
    audits: &BTreeMap<GroupId, Audit>,
    plan: &RecoveryPlan,
) -> BTreeMap<GroupId, Audit> {
    let found = audits.values().flat_map(|audit| &audit.findings).map(|it| (it.attempt, &it.late));
    let planned = plan::rebuilds(plan).flat_map(|(_, it)| &it.commits).map(|it| (it.0, &it.1.late));
    let known =
        found.chain(planned).filter_map(|(attempt, late)| Some((attempt, late.as_ref()?.steps()?)));
    let (known, mut audits) = (BTreeMap::from_iter(known), audits.clone());
    for finding in audits.values_mut().flat_map(|audit| &mut audit.findings) {
        let Some(late) = known.get(&finding.attempt) else { continue };
        let doubted = std::mem::take(&mut finding.maybe_repeated);
        for (place, write) in std::mem::take(&mut finding.writes).into_iter().enumerate() {
            let start = finding.writes.len();
            match finding.loans.get(&place) {
                Some(key) => {
                    let on_key = late.iter().filter(|step| step.writes() && *step.key() == **key);
                    finding.writes.extend(abridge(on_key.map(|step| as_clause(&step.to_step()))));
                }
                None => finding.writes.push(write),
            }
            if doubted.contains(&place) {
                finding.maybe_repeated.extend(start..finding.writes.len());
            }
        }
    }
    audits
}

/// Joins what different shards found about the same transaction, in any of its attempts. An intent
/// whose commit `is_planned` is applied even if no finding says so.
fn merge_findings(
    audits: &BTreeMap<GroupId, Audit>,
    is_planned: &dyn Fn(GroupId, Attempt) -> bool,
) -> Vec<AffectedTxn> {
    let mut attempts: BTreeMap<Attempt, Vec<(GroupId, &Finding)>> = BTreeMap::new();
    for (&shard, audit) in audits {
        for finding in &audit.findings {
            attempts.entry(finding.attempt).or_default().push((shard, finding));
        }
    }
    let mut transactions: BTreeMap<Attempt, AffectedTxn> = BTreeMap::new();
    for (attempt, findings) in attempts {
        let first_start = findings.iter().find_map(|(_, it)| it.first_start);
        let first = Attempt { start_ts: first_start.unwrap_or(attempt.start_ts), ..attempt };
        let follows_listed = transactions.contains_key(&first);
        let described = describe_attempt(first.start_ts, &findings, is_planned, follows_listed);
        let Some(mut later) = described else { continue };
        if let Some(earlier) = transactions.remove(&first) {
            // A survivor that was a deposed leader can revive an attempt that was retried. The two
            // attempts may then fill each other's gaps, or may not.
            // mutant: recover_two_attempts
            later.fate = TxnOutcome::InDoubt;
            later.id = later.id.or(earlier.id);
            later.rebuilt.extend(earlier.rebuilt);
            later.parts.splice(..0, earlier.parts);
        }
        if later.parts.iter().any(|part| part.state == PartState::MaybeRepeated) {
            later.fate = TxnOutcome::InDoubt;
        }
        later.rebuilt.sort_unstable();
        later.rebuilt.dedup();
        transactions.insert(first, later);
    }
    transactions.into_values().collect()
}

/// Missing if no shard has found that the attempt is affected, unless it has made the writes for
/// which an earlier attempt is listed.
fn describe_attempt(
    started: Timestamp,
    found: &[(GroupId, &Finding)],
    is_planned: &dyn Fn(GroupId, Attempt) -> bool,
    follows_listed: bool,
) -> Option<AffectedTxn> {
    let findings = || found.iter().map(|(_, finding)| finding);
    let is_committed = findings().any(|finding| finding.is_committed);
    let described = found.iter().filter(|(_, it)| it.is_committed || !it.writes.is_empty());
    let parts = described.flat_map(|&(shard, finding)| {
        describe_part(shard, finding, is_committed || is_planned(shard, finding.attempt))
    });
    // An anchor that has the commit is in doubt only of a lost part, which no other shard completes.
    let may_lack_part =
        findings().any(|it| it.is_committed && it.fate == Some(TxnOutcome::InDoubt));
    // mutant: recover_survivors_retry
    let is_applied_retry = follows_listed
        && findings().any(|it| matches!(it.state, PartState::Applied | PartState::SplitAway));
    let fates = findings().filter_map(|finding| finding.fate);
    let fates = fates.chain(is_applied_retry.then_some(TxnOutcome::InDoubt));
    Some(AffectedTxn {
        fate: fates.filter(|&fate| !may_lack_part || fate != TxnOutcome::Completed).max()?,
        id: findings().find_map(|finding| finding.id.clone()),
        started_ms: milliseconds(started),
        rebuilt: findings().flat_map(|finding| &finding.rebuilt).map(|shard| shard.0).collect(),
        parts: parts.collect(),
    })
}

/// A write is called not applied only if its shard has proved that nothing else has made it.
fn describe_part(GroupId(shard): GroupId, finding: &Finding, is_committed: bool) -> Vec<TxnPart> {
    let Finding { state, writes, maybe_repeated, may_be_resend, .. } = finding;
    if matches!(state, PartState::Applied | PartState::SplitAway)
        || *state == PartState::Pending && is_committed
    {
        return vec![TxnPart { shard, state: *state, writes: writes.clone() }];
    }
    let unrepeated = if *may_be_resend { PartState::MaybeSentBefore } else { PartState::Aborted };
    let mut parts = [unrepeated, PartState::MaybeRepeated].map(|state| TxnPart {
        shard,
        state,
        writes: Vec::new(),
    });
    for (place, write) in writes.iter().enumerate() {
        parts[usize::from(maybe_repeated.contains(&place))].writes.push(write.clone());
    }
    parts.into_iter().filter(|part| !part.writes.is_empty()).collect()
}

fn milliseconds(at: Timestamp) -> u64 {
    at.0 / 1_000_000
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tallyport_model::protocol::Commit;

    use super::*;

    #[test]
    fn a_revived_attempt_and_an_applied_retry_are_together_in_doubt() {
        let finding = |start, fate, state| Finding {
            attempt: Attempt { start_ts: Timestamp(start), incarnation: 1 },
            first_start: Some(Timestamp(1)),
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
        let findings = vec![
            finding(1, TxnOutcome::HalfApplied, PartState::Aborted),
            finding(2, TxnOutcome::InDoubt, PartState::Applied),
        ];
        let audits = [(GroupId(1), Audit { findings, ..Audit::default() })].into();
        let listed = merge_findings(&audits, &|_, _| false);
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.fate)), [TxnOutcome::InDoubt]);
    }

    /// The first attempt's intent is applied where its retry's is lost.
    #[test]
    fn no_two_attempts_together_have_a_definite_fate() {
        let finding = |start, fate, state| Finding {
            attempt: Attempt { start_ts: Timestamp(start), incarnation: 1 },
            first_start: Some(Timestamp(1)),
            is_committed: true,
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
        for fate in [TxnOutcome::HalfApplied, TxnOutcome::Completed] {
            let audits = [
                (GroupId(0), finding(1, TxnOutcome::InDoubt, PartState::Pending)),
                (GroupId(1), finding(2, fate, PartState::Applied)),
            ];
            let audits =
                audits.map(|(shard, it)| (shard, Audit { findings: vec![it], ..Audit::default() }));
            assert_eq!(merge_findings(&audits.into(), &|_, _| false)[0].fate, TxnOutcome::InDoubt);
        }
    }

    #[test]
    fn a_write_that_may_have_been_repeated_is_not_called_not_applied() {
        let listed = |is_committed, fate| {
            let finding = Finding {
                attempt: Attempt::default(),
                first_start: None,
                is_committed,
                fate: Some(fate),
                rebuilt: vec![GroupId(0)],
                id: None,
                writes: vec!["ADD k 1".into(), "SET j 1".into()],
                loans: BTreeMap::new(),
                late: None,
                maybe_repeated: [0].into(),
                may_be_resend: false,
                state: PartState::Pending,
            };
            let audits = [(GroupId(1), Audit { findings: vec![finding], ..Audit::default() })];
            let AffectedTxn { fate, parts, .. } =
                merge_findings(&audits.into(), &|_, _| false).remove(0);
            (fate, Vec::from_iter(parts.into_iter().map(|it| (it.state, it.writes.join("; ")))))
        };
        let parts = vec![
            (PartState::Aborted, "SET j 1".into()),
            (PartState::MaybeRepeated, "ADD k 1".into()),
        ];
        assert_eq!(listed(false, TxnOutcome::HalfApplied), (TxnOutcome::InDoubt, parts));
        let parts = vec![(PartState::Pending, "ADD k 1; SET j 1".into())];
        assert_eq!(listed(true, TxnOutcome::Completed), (TxnOutcome::Completed, parts));
    }

    #[test]
    fn a_write_that_may_have_been_sent_before_is_not_called_not_applied_and_keeps_its_fate() {
        for fate in [TxnOutcome::InDoubt, TxnOutcome::HalfApplied] {
            let finding = Finding {
                attempt: Attempt::default(),
                first_start: None,
                is_committed: false,
                fate: Some(fate),
                rebuilt: vec![GroupId(0)],
                id: None,
                writes: vec!["ADD k 1".into()],
                loans: BTreeMap::new(),
                late: None,
                maybe_repeated: BTreeSet::new(),
                may_be_resend: true,
                state: PartState::Aborted,
            };
            let audits = [(GroupId(1), Audit { findings: vec![finding], ..Audit::default() })];
            let listed = merge_findings(&audits.into(), &|_, _| false).remove(0);
            let states = Vec::from_iter(listed.parts.iter().map(|it| it.state));
            assert_eq!((listed.fate, states), (fate, vec![PartState::MaybeSentBefore]));
        }
    }

    #[test]
    fn a_survivors_applied_retry_is_listed_if_and_only_if_its_open_intent_is() {
        let finding = |start, state| Finding {
            attempt: Attempt { start_ts: Timestamp(start), incarnation: 1 },
            first_start: Some(Timestamp(1)),
            is_committed: false,
            fate: None,
            rebuilt: vec![GroupId(0)],
            id: None,
            writes: vec!["ADD k 1".into()],
            loans: BTreeMap::new(),
            late: None,
            maybe_repeated: BTreeSet::new(),
            may_be_resend: false,
            state,
        };
        let (open, retry) = (finding(1, PartState::Pending), finding(2, PartState::Applied));
        let fate = Some(TxnOutcome::InDoubt);
        let forgotten = Finding { fate, first_start: None, writes: Vec::new(), ..open.clone() };
        let audit = |findings| Audit { findings, ..Audit::default() };
        let mut audits = BTreeMap::from([(GroupId(0), audit(vec![open, retry]))]);
        assert_eq!(merge_findings(&audits, &|_, _| false), []);

        audits.insert(GroupId(1), audit(vec![forgotten]));
        let parts = &merge_findings(&audits, &|_, _| false)[0].parts;
        let states = Vec::from_iter(parts.iter().map(|part| part.state));
        assert_eq!(states, [PartState::Aborted, PartState::Applied]);
    }

    #[test]
    fn an_intent_in_a_handover_is_listed_for_the_child_unless_that_has_taken_it() {
        let ([parent, child], attempt) = ([0, 1].map(GroupId), Attempt::default());
        let finding = Finding {
            attempt,
            first_start: None,
            is_committed: false,
            fate: Some(TxnOutcome::InDoubt),
            rebuilt: vec![parent],
            id: None,
            writes: vec!["SET k 1".into()],
            loans: BTreeMap::new(),
            late: None,
            maybe_repeated: BTreeSet::new(),
            may_be_resend: false,
            state: PartState::SplitAway,
        };
        let listed = |has_handover| {
            let carried = vec![(child, finding.clone())];
            let audits = [
                (parent, Audit { carried, ..Audit::default() }),
                (child, Audit { has_handover, ..Audit::default() }),
            ];
            let listed = merge_findings(&with_carried(&audits.into()), &|_, _| false);
            Vec::from_iter(listed.iter().flat_map(|it| &it.parts).map(|it| (it.shard, it.state)))
        };
        assert_eq!([listed(false), listed(true)], [vec![(1, PartState::SplitAway)], vec![]]);
    }

    #[test]
    fn a_commit_that_may_lack_a_part_is_not_called_completed() {
        let audit = |fate, state| {
            let finding = Finding {
                attempt: Attempt::default(),
                first_start: None,
                is_committed: true,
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
            Audit { findings: vec![finding], ..Audit::default() }
        };
        let audits = [
            (GroupId(0), audit(TxnOutcome::InDoubt, PartState::Applied)),
            (GroupId(1), audit(TxnOutcome::Completed, PartState::Pending)),
        ];
        assert_eq!(merge_findings(&audits.into(), &|_, _| false)[0].fate, TxnOutcome::InDoubt);
    }

    #[test]
    fn an_intent_that_the_plan_commits_is_shown_so_though_its_anchors_finding_is_omitted() {
        let (attempt, [anchor, participant]) = (Attempt::default(), [0, 1].map(GroupId));
        let commits = vec![(
            participant,
            attempt,
            Commit { at: Timestamp(1), receipt: None, relay: None, late: None },
        )];
        let intent = Finding {
            attempt,
            first_start: None,
            is_committed: false,
            fate: Some(TxnOutcome::InDoubt),
            rebuilt: vec![anchor, participant],
            id: None,
            writes: vec!["ADD b 1".into()],
            loans: BTreeMap::new(),
            late: None,
            maybe_repeated: BTreeSet::new(),
            may_be_resend: false,
            state: PartState::Pending,
        };
        let audits = [
            (anchor, Audit { commits, omitted: 1, ..Audit::default() }),
            (participant, Audit { findings: vec![intent], ..Audit::default() }),
        ];
        assert_eq!(
            merge_findings(&audits.into(), &|_, it| it == attempt)[0].parts[0].state,
            PartState::Pending
        );
    }
}
