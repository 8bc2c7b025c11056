//! Turning a plan and the shards' audits into what the operator is told.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, NodeId, ReplicaId, Timestamp,
    placement::ShardMap,
    protocol::Attempt,
    recovery::{
        AffectedTxn, Audit, Finding, LostNode, RecoveryPlan, RecoveryReport, ShardLoss, Survivor,
        TxnPart,
    },
};

use super::plan;

pub(super) fn write(
    map: &ShardMap,
    plan: &RecoveryPlan,
    survivors: &BTreeMap<(GroupId, ReplicaId), Survivor>,
    audits: &BTreeMap<GroupId, Audit>,
) -> RecoveryReport {
    let address = |node: NodeId| Some(map.profile(node)?.client.clone());
    let lost_node = |&node| Some(LostNode { addr: address(node)?, id: format!("{node:?}") });
    let rebuilt = plan::rebuilds(plan).filter(|(group, _)| *group != GroupId::MAP);
    let shards = rebuilt.map(|(shard, rebuild)| {
        let source = survivors.get(&(shard, rebuild.source));
        let last_commit = source.and_then(|it| Some(it.transactions.as_ref()?.last_commit));
        let unaudited = audits.iter().filter(|(other, audit)| {
            **other != shard && last_commit.is_some_and(|last| last < audit.covers_from)
        });
        ShardLoss {
            shard: shard.0,
            survivor: source.and_then(|source| address(source.replica.node())),
            last_entry: source.map_or(0, |source| source.last.index),
            last_commit_ms: last_commit.filter(|at| at.0 > 0).map(milliseconds),
            unaudited: unaudited.map(|(other, _)| other.0).collect(),
        }
    });
    RecoveryReport {
        lost: plan.lost.iter().filter_map(lost_node).collect(),
        rebuilds_map: plan::map_founder(plan).is_some(),
        total_shards: map.shards,
        shards: shards.collect(),
        transactions: merge_findings(audits),
        omitted: audits.values().map(|audit| audit.omitted).sum(),
    }
}

/// Joins what different shards found about the same attempt.
fn merge_findings(audits: &BTreeMap<GroupId, Audit>) -> Vec<AffectedTxn> {
    let mut by_attempt: BTreeMap<Attempt, Vec<(GroupId, &Finding)>> = BTreeMap::new();
    for (&shard, audit) in audits {
        for finding in &audit.findings {
            by_attempt.entry(finding.attempt).or_default().push((shard, finding));
        }
    }
    let merge = |(attempt, found): (Attempt, Vec<(GroupId, &Finding)>)| {
        let findings = || found.iter().map(|(_, finding)| finding);
        let mut rebuilt: Vec<_> = findings().flat_map(|it| &it.rebuilt).map(|it| it.0).collect();
        rebuilt.sort_unstable();
        rebuilt.dedup();
        let described = found.iter().filter(|(_, it)| it.applied || !it.writes.is_empty());
        let parts = described.map(|(shard, it)| TxnPart {
            shard: shard.0,
            applied: it.applied,
            writes: it.writes.clone(),
        });
        Some(AffectedTxn {
            fate: findings().filter_map(|it| it.fate).max()?,
            id: findings().find_map(|it| it.id.clone()),
            started_ms: milliseconds(attempt.birth),
            rebuilt,
            parts: parts.collect(),
        })
    };
    by_attempt.into_iter().filter_map(merge).collect()
}

fn milliseconds(at: Timestamp) -> u64 {
    at.0 / 1_000_000
}
