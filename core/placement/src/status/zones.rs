//! What the loss of each zone would stop, given the replicas that count now.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, HashMap, NodeId,
    placement::{ShardMap, Status, ZoneStatus},
};

use super::summary::StatusSummary;
use crate::failure_domain::zone_key;

/// Lists the zones in a status that already has its nodes. Those without a zone count as one more.
pub(super) fn note_zones(map: &ShardMap, summary: &StatusSummary, status: &mut Status) {
    if status.nodes.iter().all(|node| node.zone.is_empty()) {
        return;
    }
    let mut zones = BTreeMap::new();
    for node in &status.nodes {
        let first = || ZoneStatus { name: node.zone.clone(), ..ZoneStatus::default() };
        let zone = zones.entry(zone_key(&node.zone)).or_insert_with(first);
        zone.nodes += 1;
        zone.up += usize::from(node.up);
        zone.leaders += node.leaders;
    }

    let keys: HashMap<NodeId, String> =
        map.members.iter().map(|(&node, it)| (node, zone_key(&it.profile.zone))).collect();
    for &group in map.groups.keys() {
        // There may be hundreds of zones, and only those of a group's voters can make a difference.
        let membership = summary.leader(group).map(|(_, leading)| &leading.membership);
        let voters = membership.iter().flat_map(|it| it.voters.iter().chain(&it.outgoing));
        let mut needed: Vec<_> = voters.filter_map(|voter| keys.get(&voter.node())).collect();
        needed.retain(|&key| !summary.survives(group, |node| keys.get(&node) == Some(key)));
        let is_stopped = !summary.survives(group, |_| false);
        for (_, zone) in zones.iter_mut().filter(|(key, _)| is_stopped || needed.contains(key)) {
            zone.stops_map |= group == GroupId::MAP;
            zone.stops_shards += usize::from(group != GroupId::MAP);
        }
    }
    status.zones = zones.into_values().collect();
    status.can_lose_any_zone = status.zones.iter().all(|it| it.stops_shards == 0 && !it.stops_map);
}
