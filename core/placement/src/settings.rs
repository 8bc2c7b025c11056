//! Answers `tallyport replicas` and `tallyport leader-zones`, which ask again until they are done.
//!
//! A node's own map may be out of date, so only the planner's word shows that a setting is in force.
//! A request names the version of the map that its sender saw. The planner ignores one from before
//! the last change, so a late copy cannot undo that change.

use tallyport_model::{
    GroupId, HashSet, Instant,
    placement::{AdminAnswer, DEFAULT_REPLICAS, Message, Role, Setting, ShardMap},
};

use crate::{
    failure_domain::zone_key,
    heartbeater::{AWAITING_PLANNER, Heartbeater},
    limits::settings::{CONFIRMATION_TTL, MAX_LEADER_ZONES, MAX_ZONE_BYTES, MOST_REPLICAS},
    outbox::Outbox,
};

#[derive(Default)]
pub(crate) struct SettingChanges {
    /// What the planner last said to be in force, and when.
    confirmed: Option<(Setting, Instant)>,
}

impl SettingChanges {
    /// Takes a change one step on.
    pub fn serve(
        &mut self,
        setting: Setting,
        map: &ShardMap,
        heartbeater: &Heartbeater,
        now: Instant,
        out: &mut Outbox,
    ) -> AdminAnswer {
        if let Some(reason) = objection(&setting, map) {
            return AdminAnswer::Refused(reason);
        }
        let is_confirmed = self.confirmed.take().is_some_and(|(confirmed, at)| {
            confirmed == setting && now - at < CONFIRMATION_TTL && setting.is_in(map)
        });
        let shards = map.groups.range(..GroupId::MAP).map(|(_, shard)| shard.target.len());
        let unchanged = match setting {
            Setting::Replicas(count) => shards.filter(|&len| len != usize::from(count)).count(),
            Setting::LeaderZones(_) | Setting::Maintenance(_) => 0,
        };
        if is_confirmed && unchanged == 0 {
            return AdminAnswer::Configured;
        }
        let request = Message::Configure { cluster: map.cluster, version: map.version, setting };
        heartbeater.send_to_planner(map, request, out);
        AdminAnswer::Waiting(match is_confirmed {
            true => format!("{unchanged} shards have yet to change"),
            false => AWAITING_PLANNER.into(),
        })
    }

    pub fn note_confirmed(&mut self, setting: Setting, now: Instant) {
        self.confirmed = Some((setting, now));
    }
}

/// Why the cluster cannot have this setting, if it cannot.
pub(crate) fn objection(setting: &Setting, map: &ShardMap) -> Option<String> {
    let active = || map.with_role(Role::Active).filter_map(|node| map.profile(node));
    match setting {
        // A node that has just lost its disk is a member twice over, at one address.
        Setting::Replicas(count) => {
            objection_to_replicas(*count, active().map(|it| &it.peer).collect::<HashSet<_>>().len())
        }
        Setting::Maintenance(_) => None,
        Setting::LeaderZones(zones)
            if zones.len() > MAX_LEADER_ZONES
                || zones.iter().any(|it| it.len() > MAX_ZONE_BYTES) =>
        {
            Some(format!(
                "name at most {MAX_LEADER_ZONES} zones, of at most {MAX_ZONE_BYTES} bytes"
            ))
        }
        Setting::LeaderZones(zones) => {
            let named = active().filter(|node| !node.zone.is_empty());
            let known: HashSet<_> = named.map(|node| zone_key(&node.zone)).collect();
            let unknown = zones.iter().find(|zone| !known.contains(&zone_key(zone)))?;
            Some(format!("no node has the zone {unknown:?}; see `tallyport status`"))
        }
    }
}

/// Why so many nodes cannot give each shard so many replicas, if they cannot.
pub(crate) fn objection_to_replicas(count: u8, nodes: usize) -> Option<String> {
    match count {
        DEFAULT_REPLICAS | MOST_REPLICAS => (nodes < count.into())
            .then(|| format!("{count} replicas need at least {count} nodes, and not {nodes}")),
        _ => Some(format!("a shard can have {DEFAULT_REPLICAS} or {MOST_REPLICAS} replicas")),
    }
}
