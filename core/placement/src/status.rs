//! Cluster health: turning every node's answer to a status request into what `tallyport status`
//! shows.
//!
//! [`requests`] collects the answers, and [`summary`] decides which replicas count. A shard is
//! healthy if all of its replicas count and its leader says that it is not stalled.

mod can_stop;
pub(crate) mod readiness;
pub(crate) mod requests;
mod splits;
mod summary;
mod verdict;
mod zones;

use std::collections::BTreeSet;

use bytes::Bytes;
use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId, Split,
    health::Slowness,
    placement::SplittingShard,
    placement::{
        AdminAnswer, AdminRequest, Assignment, Condition, DiskDoubt, IntentStatus, NodeReport,
        NodeStatus, Overview, Participation, Redundancy, ReplicaReport, Role, ShardDetail,
        ShardMap, StalledShard, Status,
    },
};

use self::{
    splits::SplitReports,
    summary::{Responses, StatusSummary},
    verdict::verdict,
};
use crate::{
    layout::replicas_promised,
    limits::layout::{REPLICAS, WITNESSED_FROM},
};

/// Answers a request for a status or an overview. Nothing else follows from those.
pub(crate) fn answer(request: &AdminRequest, overview: &Overview) -> AdminAnswer {
    match request {
        AdminRequest::Overview => AdminAnswer::Overview(Box::new(overview.clone())),
        AdminRequest::Readiness => AdminAnswer::Waiting(overview.status.verdict.clone()),
        AdminRequest::CanStop(_) => AdminAnswer::CannotStop(overview.status.verdict.clone()),
        _ => AdminAnswer::Status(Box::new(overview.status.clone())),
    }
}

/// The status of a node that is in no cluster.
pub(crate) fn unformed() -> Overview {
    only_verdict("NO CLUSTER: this node is in none yet; run `tallyport init`, or check --join")
}

/// The status of a node that has no map to make a status request with.
pub(crate) fn only_verdict(verdict: &str) -> Overview {
    let status = Status { verdict: verdict.into(), ..Status::default() };
    Overview { status, ..Overview::default() }
}

/// How well the groups are held without their unsound replicas. `status` is from the same round.
pub(crate) fn redundancy(map: &ShardMap, responses: &Responses, status: &Status) -> Redundancy {
    let summary = StatusSummary::take(responses.values().flatten().map(|(report, _)| report));
    // No files may go while some hold writes that their group has lost.
    let has_diverged = status.nodes.iter().any(|node| node.diverged_replicas > 0);
    // Files are judged by the map's cuts, so the map must first have every rebuild that a leader has.
    let lacks_cut = map.groups.iter().any(|(&group, assignment)| {
        summary.leader(group).is_some_and(|(_, led)| !assignment.knows_term(led.term))
    });
    if has_diverged
        // mutant: quarantine_late_cut
        || lacks_cut
        || !map.groups.keys().all(|&group| summary.has_sound_majority(group))
    {
        Redundancy::Minority
    } else if status.healthy {
        Redundancy::Full
    } else {
        Redundancy::Majority
    }
}

/// The nodes that say they are slow. A choked link may keep a node from answering at all, and then
/// two of its neighbours can say so for it.
fn slow_nodes(responses: &Responses) -> HashMap<NodeId, Slowness> {
    let (mut slow, mut suspected) = (HashMap::default(), HashSet::default());
    for (report, _) in responses.values().flatten() {
        for &(node, slowness) in &report.slow_nodes {
            let is_silent = responses.get(&node).is_some_and(Option::is_none);
            if node == report.profile.id || is_silent && !suspected.insert(node) {
                slow.insert(node, slowness);
            }
        }
    }
    slow
}

/// Describes the cluster from the answers to one round of status requests.
pub(crate) fn overview(map: &ShardMap, responses: &Responses) -> Overview {
    let summary = StatusSummary::take(responses.values().flatten().map(|(report, _)| report));
    let cluster = Some(format!("{:016x}", map.cluster.0));
    let history = Some(map.lineage.current().to_string());
    let mut status = Status { cluster, history, tolerates: usize::MAX, ..Status::default() };

    // The nodes, in order of address.
    let slow = slow_nodes(responses);
    let mut listed: Vec<_> =
        responses.iter().map(|(id, response)| (&map.members[id], response)).collect();
    // A replaced node's address now names its successor.
    listed.retain(|(member, response)| member.role != Role::Replaced || response.is_some());
    listed.sort_by_key(|(member, _)| (member.profile.client.len(), &member.profile.client));
    let (mut indexes, mut console_metrics) = (HashMap::default(), Vec::new());
    for (member, response) in listed {
        indexes.insert(member.profile.id, status.nodes.len());
        console_metrics.push(
            response
                .as_ref()
                .map(|(_, console_metrics)| console_metrics.clone())
                .unwrap_or_default(),
        );
        let is_weak = response.is_some() && map.weak_nodes().contains(&member.profile.id);
        let weakness = || is_weak.then(|| "it is weak: its work has waited for a core".into());
        let slow_reason = slow.get(&member.profile.id).map(Slowness::to_string).or_else(weakness);
        status.nodes.push(NodeStatus {
            addr: member.profile.client.clone(),
            up: response.is_some(),
            replicas: 0,
            leaders: 0,
            id: format!("{:?}", member.profile.id),
            zone: member.profile.zone.clone(),
            threads: member.profile.workers,
            release: response.as_ref().map(|(report, _)| report.release.clone()),
            certificate_expires: response.as_ref().and_then(|it| it.0.certificate_expires),
            dropped_frames: response.as_ref().map_or(0, |it| it.0.dropped_frames),
            role: member.role,
            draining: response.as_ref().is_some_and(|(report, _)| report.draining),
            disk_full: response.as_ref().is_some_and(|(report, _)| report.disk_full),
            disk_damaged: response.as_ref().is_some_and(|(report, _)| report.disk_damaged),
            damaged_replicas: response.as_ref().map_or(0, |(report, _)| report.lost.len()),
            waiting_replicas: count_replicas(response, Participation::Waiting),
            diverged_replicas: count_replicas(response, Participation::Diverged),
            set_aside_files: response
                .as_ref()
                .and_then(|(report, _)| report.disk_usage.as_ref())
                .map_or(0, |usage| usage.set_aside_files),
            slow: slow_reason.is_some(),
            slow_reason,
            disk_full_in_seconds: response
                .as_ref()
                .and_then(|(report, _)| Some(report.disk_usage.as_ref()?.full_in?.as_secs())),
        });
    }

    // The planner widens groups a few at a time as a small cluster grows. Those that it has yet to
    // reach are short too, or an operator would think that a node can be spared.
    let possible = status.nodes.iter().filter(|node| can_take_replicas(node)).count().min(REPLICAS);
    let possible = possible.max(replicas_promised(map));
    // mutant: unwidened_group_is_short
    let replicas_needed = |assignment: &Assignment| assignment.replicas_needed().max(possible);

    // The shards, and how many more failures the weakest of them tolerates.
    let splits = SplitReports { map, summary: &summary };
    let split_of = |shard| splits.of(shard);
    let known = map.pending_splits().flat_map(|(child, it)| [child, it.split.parent]);
    let slots = map.slots_with(known.map(|shard| split_of(shard).shards).max().unwrap_or(0));
    for (child, pending) in map.pending_splits() {
        let (Split { parent, at }, is_cut) = (pending.split, child.0 < slots.shard_count());
        if !is_cut || splits.awaits_handover(child) {
            let stage = split_of(parent).stage;
            status.splitting.push(SplittingShard { shard: parent.0, at: at.0, stage });
        }
        if is_cut {
            continue;
        }
        // No key depends on its group yet, but one that loses its majority holds up every later split.
        let assignment = &map.groups[&child];
        let is_whole = summary.leader(child).is_some_and(|(_, it)| {
            assignment.is_met_by(&it.membership)
                && assignment.leaving.is_empty()
                // mutant: split_short_child_is_moving
                && assignment.target.len() >= replicas_needed(assignment)
                && assignment.target.iter().all(|replica| {
                    it.caught_up.contains(replica)
                        && map.members[&replica.node()].role == Role::Active
                })
        });
        if !is_whole {
            status.shards.moving += 1;
        }
    }
    let (mut shards, mut held_by_splits) = (Vec::new(), 0);
    for (&group, assignment) in map.groups.range(..GroupId(slots.shard_count())) {
        let index_of = |node: &NodeId| indexes.get(node).copied();
        let mut shard = ShardDetail {
            condition: Condition::Unavailable,
            leader: None,
            replicas: map.nodes_of(group).iter().filter_map(index_of).collect(),
            requests: 0,
            intents: IntentStatus::default(),
            load_median: split_of(group).load_median,
        };
        let mut spare = 0;
        if let Some((leader, leading)) = summary.leader(group) {
            let (sound, voters) = summary.sound_voters(group, leading);
            spare = sound.saturating_sub(voters / 2 + 1);
            let moving =
                !assignment.leaving.is_empty() || !assignment.is_met_by(&leading.membership);
            status.shards.moving += usize::from(moving);
            shard.condition = match (sound < replicas_needed(assignment), moving) {
                (true, _) => Condition::Short,
                (false, true) => Condition::Moving,
                (false, false) => Condition::Sound,
            };
            status.shards.under_replicated += usize::from(shard.condition == Condition::Short);
            if let Some(cause) = leading.stall {
                shard.condition = Condition::Stalled;
                let leader = map.profile(leader).map(|it| it.client.clone()).unwrap_or_default();
                let why = cause.describe().into();
                status.stalled.push(StalledShard { shard: group.0, leader, cause, why });
            }
            if splits.keeps_from_serving(group) {
                (shard.condition, spare) = (Condition::Unavailable, 0);
                held_by_splits += 1;
            }
            (shard.leader, shard.requests) = (index_of(&leader), leading.requests);
            status.restoring = status.restoring.into_iter().chain(leading.restoring).min();
            let oldest_ms = leading.oldest_intent.as_millis() as u64;
            shard.intents = IntentStatus { open: leading.open_intents, oldest_ms };
        }
        status.tolerates = status.tolerates.min(spare);
        count_shard(&shard, &mut status);
        shards.push(shard);
    }

    // The map's own group, and then the cluster as a whole.
    let name = |node| Some(map.profile(node)?.client.clone());
    let planner = summary.leader(GroupId::MAP);
    status.map.version = map.version;
    status.version = map.cluster_version();
    status.map.leader = planner.and_then(|(node, _)| name(node));
    status.map.replicas = map.nodes_of(GroupId::MAP).into_iter().filter_map(name).collect();
    let map_is_whole = planner.is_some_and(|(_, leading)| {
        // It is not short of the voters that it has yet to gain beyond those of a shard.
        let (sound, voters) = summary.sound_voters(GroupId::MAP, leading);
        let needed = replicas_needed(&map.groups[&GroupId::MAP]);
        // Nor is it short of a fifth while only four nodes are up.
        let up = status.nodes.iter().filter(|node| node.up).count();
        sound >= needed.min(voters.max(map.replication_factor()))
            || [sound, up] == [WITNESSED_FROM - 1; 2]
    });
    let map_stall = planner.and_then(|(_, leading)| leading.stall);
    status.healthy = status.shards.under_replicated + status.shards.stalled == 0
        && map_is_whole
        && map_stall.is_none();
    // Until a replica has been verified, a restart would leave it waiting for all the others.
    let mut replicas = responses.values().flatten().flat_map(|(report, _)| &report.replicas);
    let is_voter = |it: &ReplicaReport| {
        summary.leader(it.group).is_some_and(|(_, led)| led.membership.voters.contains(&it.replica))
    };
    status.healthy &= !replicas.any(|it| it.participation != Participation::Normal && is_voter(it));
    let mut leaderless = map.groups.iter().filter(|(group, _)| summary.leader(**group).is_none());
    status.lost_majority = leaderless.any(|(&group, it)| !has_live_majority(group, it, responses));
    status.nodes_needed = nodes_needed(map);
    note_broken_links(map, responses, &mut status);
    status.replication_factor = map.replication_factor();
    status.leader_zones = map.leader_zones().to_vec();
    status.maintenance = map.maintenance().is_some();
    zones::note_zones(map, &summary, &mut status);
    status.verdict = verdict(&status, map_is_whole);
    if held_by_splits > 0 {
        status.verdict += &format!("; {held_by_splits} will not serve until a split has ended");
    }
    if let Some(cause) = map_stall {
        status.verdict +=
            &format!("; the shard map's group commits nothing ({})", cause.describe());
    }
    note_disks(map, responses, &mut status);
    Overview { status, console_metrics, shards, slots }
}

fn can_take_replicas(node: &NodeStatus) -> bool {
    node.up && node.role == Role::Active && !(node.draining || node.disk_full || node.disk_damaged)
}

fn count_replicas(response: &Option<(NodeReport, Bytes)>, participation: Participation) -> usize {
    let replicas = response.iter().flat_map(|(report, _)| &report.replicas);
    replicas.filter(|replica| replica.participation == participation).count()
}

/// Names the disks that only an operator, or a missing node, can bring back into use.
fn note_disks(map: &ShardMap, responses: &Responses, status: &mut Status) {
    // A disk that is known to be old or damaged is the last that an operator should trust.
    let doubt = |report: &NodeReport| report.replicas.iter().filter_map(|it| it.doubt).max();
    let mut reports: Vec<_> = responses.values().flatten().map(|(report, _)| report).collect();
    reports
        .sort_by_key(|it| (doubt(it) == Some(DiskDoubt::RolledBack), it.disk_damaged, doubt(it)));
    let nodes_with = |participation| {
        reports.iter().filter_map(move |&report| {
            let count =
                report.replicas.iter().filter(|it| it.participation == participation).count();
            (count > 0).then_some((report, count))
        })
    };
    let mut waiting = nodes_with(Participation::Waiting);
    if let Some((report, waiting_replicas)) = waiting.next() {
        // The map may still have the address from which a node has moved.
        let addr = &report.profile.client;
        let others = match waiting.count() {
            0 => String::new(),
            count => format!(", as do replicas on {count} other nodes"),
        };
        let members = status.nodes.iter().filter(|node| !node.role.is_lost());
        // A shard's only voter waits for nobody, and its learners wait with it.
        let replicas = reports.iter().flat_map(|report| &report.replicas);
        let mut held = replicas.filter(|it| it.participation == Participation::Waiting);
        let stuck: HashSet<_> =
            held.clone().filter(|it| it.doubt.is_none()).map(|it| (it.group, it.replica)).collect();
        let all_wait = |group: GroupId| {
            let assignment = map.groups.get(&group);
            assignment.is_some_and(|it| it.replicas().all(|id| stuck.contains(&(group, id))))
        };
        // The map may be as old as the disk, so any node that is down may have become a voter since.
        let all_answer = responses.values().all(Option::is_some);
        let (awaited, remedy) = match members.count() {
            1 => ("an operator", "if no other node of this cluster exists,"),
            _ if all_answer && held.all(|it| all_wait(it.group)) => (
                "an operator",
                "every node that is listed answers, so if they reach each other and no other node \
                 of this cluster exists,",
            ),
            _ => ("a missing replica", "bring it back, or"),
        };
        let command = format!("run `tallyport trust-disk --host {addr}`");
        let risk = "fences the nodes that are down, and can lose acknowledged writes if that disk is an old \
            copy, or if a copy of it ever runs";
        let mut doubts = nodes_with(Participation::Waiting).map(|(report, _)| doubt(report));
        status.verdict += &match doubt(report) {
            // This node may have moved too, and have kept its address.
            None | Some(DiskDoubt::Unrecorded)
                if doubts
                    .any(|doubt| matches!(doubt, Some(DiskDoubt::Moved | DiskDoubt::Copied))) =>
            {
                format!(
                    "; {waiting_replicas} replicas on {addr} wait{others}, some of which have moved or \
                 been copied: bring back any node that is down, or erase the files that the move left \
                 behind, for each node that moved, and then {command}, which {risk}"
                )
            }
            None | Some(DiskDoubt::Unrecorded) => format!(
                "; {waiting_replicas} replicas on {addr} wait for {awaited} to confirm that their \
                 disk is current{others}: {remedy} {command}, which {risk}"
            ),
            Some(DiskDoubt::Moved | DiskDoubt::Copied) => format!(
                "; {waiting_replicas} replicas on {addr} have moved or been copied, and wait for \
                 replicas that have not{others}: bring back any node that is down, or erase the files \
                 that the move left behind and then {command}, which {risk}"
            ),
            Some(DiskDoubt::RolledBack) => format!(
                "; {waiting_replicas} replicas on {addr} wait on a disk that is KNOWN TO BE OLD{others}: \
                 put back its own disk, or bring back any node that is down; only if neither can be \
                 done, {command}, which loses the acknowledged writes that no running node has"
            ),
        };
        let is_old = |report: &NodeReport| doubt(report) == Some(DiskDoubt::RolledBack);
        if let Some((old, _)) = nodes_with(Participation::Waiting).find(|(it, _)| is_old(it))
            && !is_old(report)
        {
            status.verdict += &format!(
                "; the disk of {} is KNOWN TO BE OLD, and can confirm no other",
                old.profile.client
            );
        }
    }
    let unrecorded = reports.iter().filter(|it| doubt(it) == Some(DiskDoubt::Unrecorded)).count();
    if unrecorded > 0 && status.map.leader.is_none() {
        status.verdict += &format!(
            "; {unrecorded} nodes have restarted, and wait for the shard map's group to confirm \
             that their disks are current: bring back most of {}",
            status.map.replicas.join(", ")
        );
    }
    let keepers = status.nodes.iter().filter(|node| node.set_aside_files > 0);
    let keepers: Vec<_> = keepers.map(|node| node.addr.as_str()).collect();
    if !keepers.is_empty() {
        status.verdict += &format!(
            "; writes that the cluster has lost, and that may have been acknowledged, are SET ASIDE \
             in the folder set-aside of {}; see the runbook",
            keepers.join(", ")
        );
    }
    let has_diverged = |report: &&&NodeReport| {
        report.replicas.iter().any(|it| it.participation == Participation::Diverged)
            || report.disk_usage.as_ref().is_some_and(|usage| usage.holds_lost_writes)
    };
    let diverged = reports.iter().filter(has_diverged);
    let diverged: Vec<_> = diverged.map(|report| report.profile.client.as_str()).collect();
    if !diverged.is_empty() {
        let rest = status.verdict.split_once(": ").map_or("", |(_, rest)| rest);
        status.healthy = false;
        status.verdict = format!(
            "DIVERGED: acknowledged writes that the cluster has lost are in the files of {}, which \
             are kept; see the runbook; {rest}",
            diverged.join(", ")
        );
    }
}

/// Whether most of the group's replicas are on nodes that answered, and were not stopped as damaged.
/// A group without a leader is then merely holding an election.
fn has_live_majority(group: GroupId, assignment: &Assignment, responses: &Responses) -> bool {
    let is_live = |replica: &ReplicaId| {
        let response = responses.get(&replica.node()).and_then(Option::as_ref);
        response.is_some_and(|(report, _)| !report.lost.contains(&(group, *replica)))
    };
    2 * assignment.replicas().filter(is_live).count() > assignment.replicas().count()
}

/// How many nodes must be added before the groups that a recovery rebuilt can be whole again.
fn nodes_needed(map: &ShardMap) -> usize {
    let active = map.members.values().filter(|member| member.role == Role::Active).count();
    let needed = map.groups.values().map(|group| group.replicas_before_loss).max();
    usize::from(needed.unwrap_or(0)).max(replicas_promised(map)).saturating_sub(active)
}

/// Lists the broken links. Losing every node that could relay for one may stop a shard, which
/// limits how many more failures the cluster tolerates.
fn note_broken_links(map: &ShardMap, responses: &Responses, status: &mut Status) {
    let reports = || responses.values().flatten().map(|(report, _)| report);
    let pair = |one: NodeId, other: NodeId| [one.min(other), one.max(other)];
    let broken: BTreeSet<_> = reports()
        .flat_map(|report| report.broken_links.iter().map(|&peer| pair(report.profile.id, peer)))
        .filter(|ends| ends.iter().all(|end| responses.get(end).is_some_and(Option::is_some)))
        .collect();
    for ends in &broken {
        let reaches_both = |node: &NodeId| {
            ends.iter().all(|end| end != node && !broken.contains(&pair(*end, *node)))
        };
        let relays = reports().map(|report| report.profile.id).filter(reaches_both);
        let spare_relays = relays.skip(1).take(status.tolerates).count();
        status.tolerates = spare_relays;
        let mut addresses = ends.map(|end| map.members[&end].profile.client.clone());
        addresses.sort();
        status.broken_links.push(addresses);
    }
    status.broken_links.sort();
}

fn count_shard(shard: &ShardDetail, Status { shards, nodes, intents, .. }: &mut Status) {
    let unavailable = shard.condition == Condition::Unavailable;
    shards.total += 1;
    shards.unavailable += usize::from(unavailable);
    shards.under_replicated += usize::from(unavailable);
    shards.stalled += usize::from(shard.condition == Condition::Stalled);
    shard.replicas.iter().for_each(|&node| nodes[node].replicas += 1);
    shard.leader.iter().for_each(|&node| nodes[node].leaders += 1);
    intents.open = intents.open.saturating_add(shard.intents.open);
    intents.oldest_ms = intents.oldest_ms.max(shard.intents.oldest_ms);
}
