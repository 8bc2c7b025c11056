//! Turns a roll call into a verdict. A replica counts only if its own node says that it runs, and
//! its leader says that it votes and has caught up.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId,
    placement::{Leading, NodeStatus, Report, Role, ShardMap, Status},
};

pub(crate) fn unformed() -> Status {
    let verdict = "NO CLUSTER: this node is in none yet; run `tallyport init`, or check --join";
    Status { verdict: verdict.into(), ..Status::default() }
}

/// What the nodes that answered say that they run.
#[derive(Default)]
struct Census<'a> {
    running: HashSet<(GroupId, ReplicaId)>,
    /// The claimant with the highest term.
    leaders: HashMap<GroupId, (NodeId, &'a Leading)>,
}

impl<'a> Census<'a> {
    fn take(reports: impl Iterator<Item = &'a Report>) -> Census<'a> {
        let mut census = Census::default();
        for replica in reports.flat_map(|report| &report.replicas) {
            census.running.insert((replica.group, replica.replica));
            if let Some(leading) = &replica.leading
                && census.leaders.get(&replica.group).is_none_or(|(_, it)| it.term < leading.term)
            {
                census.leaders.insert(replica.group, (replica.replica.node(), leading));
            }
        }
        census
    }

    /// The group's leader, unless it has lost its majority and not yet noticed.
    fn leader(&self, group: GroupId) -> Option<(NodeId, &'a Leading)> {
        let &(node, leading) = self.leaders.get(&group)?;
        let has_majority = |voters: &[ReplicaId]| {
            let running = voters.iter().filter(|&&voter| self.running.contains(&(group, voter)));
            voters.is_empty() || running.count() > voters.len() / 2
        };
        let membership = &leading.membership;
        (has_majority(&membership.voters) && has_majority(&membership.outgoing))
            .then_some((node, leading))
    }

    fn sound_voters(&self, group: GroupId, leading: &Leading) -> usize {
        let voters = leading.membership.voters.iter();
        voters
            .filter(|&&it| self.running.contains(&(group, it)) && leading.caught_up.contains(&it))
            .count()
    }
}

pub(crate) fn judge(map: &ShardMap, reports: &BTreeMap<NodeId, Option<Report>>) -> Status {
    let census = Census::take(reports.values().flatten());
    let cluster = Some(format!("{:016x}", map.cluster.0));
    let mut status = Status { cluster, tolerates: usize::MAX, ..Status::default() };
    let mut held: HashMap<NodeId, usize> = HashMap::default();
    let mut led: HashMap<NodeId, usize> = HashMap::default();

    for (&group, assignment) in map.groups.range(..GroupId::MAP) {
        status.shards.total += 1;
        map.nodes_of(group).into_iter().for_each(|node| *held.entry(node).or_default() += 1);
        let Some((leader, leading)) = census.leader(group) else {
            status.shards.unavailable += 1;
            status.shards.under_replicated += 1;
            status.tolerates = 0;
            continue;
        };
        *led.entry(leader).or_default() += 1;
        let sound = census.sound_voters(group, leading);
        let majority = leading.membership.voters.len() / 2 + 1;
        status.tolerates = status.tolerates.min(sound.saturating_sub(majority));
        status.shards.under_replicated += usize::from(sound < assignment.target.len());
        let moving = !assignment.leaving.is_empty() || !assignment.is_met_by(&leading.membership);
        status.shards.moving += usize::from(moving);
        status.intents.open = status.intents.open.saturating_add(leading.open_intents);
        status.intents.oldest_ms =
            status.intents.oldest_ms.max(leading.oldest_intent.as_millis() as u64);
    }

    for (id, report) in reports {
        let member = &map.members[id];
        // Its address now names its successor.
        if member.role == Role::Replaced && report.is_none() {
            continue;
        }
        status.nodes.push(NodeStatus {
            addr: member.profile.client.clone(),
            up: report.is_some(),
            replicas: held.get(id).copied().unwrap_or(0),
            leaders: led.get(id).copied().unwrap_or(0),
            id: format!("{id:?}"),
            zone: member.profile.zone.clone(),
            threads: member.profile.workers,
            role: member.role,
            draining: report.as_ref().is_some_and(|report| report.draining),
        });
    }
    status.nodes.sort_by(|a, b| (a.addr.len(), &a.addr).cmp(&(b.addr.len(), &b.addr)));

    let name = |node| Some(map.profile(node)?.client.clone());
    let planner = census.leader(GroupId::MAP);
    status.map.version = map.version;
    status.map.leader = planner.and_then(|(node, _)| name(node));
    status.map.replicas = map.nodes_of(GroupId::MAP).into_iter().filter_map(name).collect();
    let map_is_whole = planner.is_some_and(|(_, leading)| {
        census.sound_voters(GroupId::MAP, leading) >= map.groups[&GroupId::MAP].target.len()
    });
    status.healthy = status.shards.under_replicated == 0 && map_is_whole;
    status.verdict = verdict(&status, map_is_whole);
    status
}

fn verdict(status: &Status, map_is_whole: bool) -> String {
    let shards = &status.shards;
    let total = shards.total;
    let mut parts = vec![match (shards.unavailable, shards.under_replicated) {
        (0, 0) if status.healthy => format!("HEALTHY: all {total} shards serve"),
        (0, 0) => format!("DEGRADED: all {total} shards serve"),
        (0, short) => format!("DEGRADED: all {total} shards serve, {short} short of a replica"),
        (down, _) => {
            format!("UNAVAILABLE: {down} of {total} shards have no leader with a majority")
        }
    }];
    let down = status.nodes.iter().filter(|node| !node.up).count();
    if down > 0 {
        parts.push(format!("{down} of {} nodes down", status.nodes.len()));
    }
    if status.map.leader.is_none() {
        parts.push("the shard map's group has no leader, so nothing is repaired or moved".into());
    } else if !map_is_whole {
        parts.push("the shard map's group is short of a replica".into());
    }
    if shards.moving > 0 {
        parts.push(format!("{} moving", shards.moving));
    }
    parts.join("; ")
}
