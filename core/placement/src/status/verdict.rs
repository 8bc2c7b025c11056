//! The sentence with which `tallyport status` begins, such as "HEALTHY: all 12 shards serve".

use std::collections::BTreeMap;

use tallyport_model::{backup::standby::Restoring, placement::Status};

use crate::limits::verdict::MAX_NAMED;

pub(super) fn verdict(status: &Status, map_is_whole: bool) -> String {
    let shards = &status.shards;
    let total = shards.total;
    let full = status.nodes.iter().filter(|node| node.disk_full).count();
    let slow: Vec<_> = status.nodes.iter().filter(|node| node.slow).collect();
    let serve = match status.restoring {
        None => "serve",
        Some(Restoring::Filling) => "are being restored, and serve nobody",
        Some(Restoring::StandbyAsOf(_)) => "stand by, and serve nobody",
    };
    let mut parts = vec![match (shards.unavailable, shards.under_replicated) {
        (0, _) if shards.stalled > 0 => format!("STALLED: {}", describe_stalls(status)),
        (0, 0) if status.healthy && slow.is_empty() => {
            format!("HEALTHY: all {total} shards {serve}")
        }
        (0, 0) => format!("DEGRADED: all {total} shards {serve}"),
        (0, short) => format!("DEGRADED: all {total} shards {serve}, {short} short of a replica"),
        (down, _) => {
            format!("UNAVAILABLE: {down} of {total} shards have no leader with a majority")
        }
    }];
    if shards.unavailable > 0 && shards.stalled > 0 {
        parts.push(describe_stalls(status));
    }
    let down = status.nodes.iter().filter(|node| !node.up).count();
    if down > 0 {
        parts.push(format!("{down} of {} nodes down", status.nodes.len()));
    }
    match status.nodes_needed {
        0 => {}
        1 => parts.push("add 1 node to restore every replica".into()),
        many => parts.push(format!("add {many} nodes to restore every replica")),
    }
    match status.broken_links.len() {
        0 => {}
        1 => parts.push("1 link between nodes is broken, and relayed".into()),
        many => parts.push(format!("{many} links between nodes are broken, and relayed")),
    }
    if full > 0 {
        parts
            .push(format!("{full} of {} disks full, so writes may be refused", status.nodes.len()));
    }
    let damaged =
        status.nodes.iter().filter(|it| it.disk_damaged || it.damaged_replicas > 0).count();
    if damaged > 0 {
        parts.push(format!("{damaged} of {} disks damaged", status.nodes.len()));
    }
    match slow[..] {
        [] => {}
        [node] => parts.push(format!("{} is slow, and is kept from leading", node.addr)),
        _ => parts.push(format!("{} nodes are slow, and are kept from leading", slow.len())),
    }
    if status.map.leader.is_none() {
        parts.push("the shard map's group has no leader, so nothing is repaired or moved".into());
    } else if !map_is_whole {
        parts.push("the shard map's group is short of a replica".into());
    }
    if shards.moving > 0 {
        parts.push(format!("{} moving", shards.moving));
    }
    if status.maintenance {
        parts.push("MAINTENANCE is on, so no dead node is replaced".into());
    }
    parts.extend(describe_weakest_zone(status));
    parts.join("; ")
}

/// Nothing else shows that a healthy cluster in several zones depends on one of them.
fn describe_weakest_zone(status: &Status) -> Option<String> {
    let zone = status.weakest_zone().filter(|_| status.healthy && status.zones.len() > 1)?;
    Some(status.describe_loss_of(zone))
}

/// For example, "2 of 12 shards commit nothing (3, 7: too many disks are full)".
fn describe_stalls(status: &Status) -> String {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for stalled in status.stalled.iter().take(MAX_NAMED) {
        by_cause.entry(stalled.cause).or_default().push(stalled.shard.to_string());
    }
    let named =
        by_cause.iter().map(|(cause, it)| format!("{}: {}", it.join(", "), cause.describe()));
    let more = (status.stalled.len() > MAX_NAMED).then(|| "and more".to_string());
    let list = named.chain(more).collect::<Vec<_>>().join("; ");
    format!("{} of {} shards commit nothing ({list})", status.shards.stalled, status.shards.total)
}
