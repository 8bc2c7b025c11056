//! Answers `tallyport can-stop`: would every group keep a caught-up majority without some nodes?
//!
//! Whatever is unknown counts against a yes. The answer rests on one round of status requests, and
//! on a map that the same round shows to be the latest. It reserves nothing.

use tallyport_model::{
    GroupId, HashSet, NodeId, ReplicaId,
    disk::Membership,
    placement::{AdminAnswer, NodeReport, NodeSelector, Participation, Profile, ShardMap},
};

use super::summary::{Responses, StatusSummary};
use crate::{failure_domain::zone_key, limits::can_stop::MAX_NAMED};

pub(super) fn answer(chosen: &NodeSelector, map: &ShardMap, responses: &Responses) -> AdminAnswer {
    let reports: Vec<_> = responses.values().flatten().map(|(report, _)| report).collect();
    let mut stopping = match select(chosen, map, &reports) {
        Ok(nodes) => nodes,
        Err(reason) => return AdminAnswer::Refused(format!("{reason}; see `tallyport status`")),
    };
    // A later map may have members, shards and moves of which this round knows nothing.
    let is_outdated_by = |it: &&NodeReport| {
        it.version > map.version || it.version == map.version && it.stamp != map.stamp
    };
    // mutant: can_stop_by_old_map
    if reports.iter().any(is_outdated_by) {
        return AdminAnswer::Waiting("the shard map is changing".into());
    }
    // mutant: can_stop_beside_stopping
    stopping.extend(reports.iter().filter(|it| it.draining).map(|it| it.profile.id));
    let staying = reports.iter().copied().filter(|it| !stopping.contains(&it.profile.id));
    let staying: Vec<_> = staying.collect();

    let (summary, fit) = (StatusSummary::take(reports.iter().copied()), fit_replicas(&staying));
    let groups = map.groups.keys().copied();
    let stopped: Vec<_> =
        // mutant: can_stop_without_map
        groups.filter(|&group| !keeps_majority(group, map, &summary, &fit)).collect();
    let objection = match stopped.is_empty() {
        true => link_without_relay(&staying),
        false => Some(describe(&stopped, map, responses)),
    };
    objection.map_or(AdminAnswer::CanStop, AdminAnswer::CannotStop)
}

/// A node that has just restarted may have another address or zone than the map says. Either counts.
fn select(
    chosen: &NodeSelector,
    map: &ShardMap,
    reports: &[&NodeReport],
) -> Result<HashSet<NodeId>, String> {
    let matching = |is_chosen: &dyn Fn(&Profile) -> bool| {
        let listed = map.members.values().map(|member| &member.profile);
        let profiles = listed.chain(reports.iter().map(|report| &report.profile));
        let nodes: HashSet<_> = profiles.filter(|it| is_chosen(it)).map(|it| it.id).collect();
        (!nodes.is_empty()).then_some(nodes)
    };
    match chosen {
        NodeSelector::Zone(zone) => matching(&|it| zone_key(&it.zone) == zone_key(zone))
            .ok_or_else(|| format!("no node has the zone {zone:?}")),
        NodeSelector::Named(names) => names.iter().try_fold(HashSet::default(), |mut all, name| {
            let nodes = matching(&|it| it.client == *name);
            all.extend(nodes.ok_or_else(|| format!("no node is called {name:?}"))?);
            Ok(all)
        }),
    }
}

/// The replicas that, by their own nodes' word, take a full part and have sound disks.
fn fit_replicas(reports: &[&NodeReport]) -> HashSet<(GroupId, ReplicaId)> {
    let sound = reports.iter().filter(|it| it.accepted && !it.disk_full && !it.disk_damaged);
    let replicas = sound.flat_map(|report| &report.replicas);
    // mutant: can_stop_beside_unverified
    let fit = replicas.filter(|it| it.participation == Participation::Normal && it.doubt.is_none());
    fit.map(|it| (it.group, it.replica)).collect()
}

fn keeps_majority(
    group: GroupId,
    map: &ShardMap,
    summary: &StatusSummary,
    fit: &HashSet<(GroupId, ReplicaId)>,
) -> bool {
    let Some((_, leading)) = summary.leader(group) else { return false };
    let Membership { voters, outgoing, generation, .. } = &leading.membership;
    let assignment = &map.groups[&group];
    // mutant: can_stop_beside_laggard
    let counts = |it: &&ReplicaId| fit.contains(&(group, **it)) && leading.caught_up.contains(it);
    let has_majority =
        |set: &Vec<ReplicaId>| set.is_empty() || set.iter().filter(counts).count() > set.len() / 2;
    // A move may end at any moment, so its target needs a majority too. A group that has yet to adopt
    // the map's target may be about to reach an earlier one, which nobody can name.
    leading.stall.is_none()
        // mutant: can_stop_before_adoption
        && *generation == assignment.generation
        // mutant: can_stop_ignores_target
        // mutant: can_stop_ignores_outgoing
        && [voters, outgoing, &assignment.target].into_iter().all(has_majority)
}

/// Two nodes that reach each other only through others may be about to lose the last of those.
fn link_without_relay(staying: &[&NodeReport]) -> Option<String> {
    let is_broken = |one: &NodeReport, other: &NodeReport| {
        one.broken_links.contains(&other.profile.id) || other.broken_links.contains(&one.profile.id)
    };
    let ends = staying.iter().filter(|it| !it.broken_links.is_empty());
    let mut pairs = ends.flat_map(|one| staying.iter().map(move |other| [one, other]));
    let cut = pairs.find(|[one, other]| {
        is_broken(one, other) && staying.iter().all(|it| is_broken(it, one) || is_broken(it, other))
    })?;
    let [one, other] = cut.map(|it| &it.profile.client);
    Some(format!("the link between {one} and {other} is broken, and no node would relay for it"))
}

/// For example, "2 shards (3, 7) would have no caught-up majority".
fn describe(stopped: &[GroupId], map: &ShardMap, responses: &Responses) -> String {
    let shards: Vec<_> = stopped.iter().filter(|&&it| it != GroupId::MAP).map(|it| it.0).collect();
    let mut groups = Vec::from_iter(match shards[..] {
        [] => None,
        [shard] => Some(format!("shard {shard}")),
        _ => Some(format!("{} shards ({})", shards.len(), first_few(&shards))),
    });
    groups.extend(stopped.contains(&GroupId::MAP).then(|| "the shard map's group".into()));
    let mut text = format!("{} would have no caught-up majority", groups.join(" and "));
    let absent = responses.iter().filter(|(_, it)| it.as_ref().is_none_or(|(it, _)| it.draining));
    let absent: Vec<_> = absent.map(|(node, _)| &map.members[node].profile.client).collect();
    if !absent.is_empty() {
        text += &format!("; already down or stopping: {}", first_few(&absent));
    }
    text
}

fn first_few(items: &[impl ToString]) -> String {
    let named = items.iter().take(MAX_NAMED).map(ToString::to_string);
    let more = (items.len() > MAX_NAMED).then(|| "and more".to_owned());
    named.chain(more).collect::<Vec<_>>().join(", ")
}
