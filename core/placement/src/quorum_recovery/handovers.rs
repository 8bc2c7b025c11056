//! Finding the intents that a rebuilt child will get from a parent which is not rebuilt.
//!
//! The child's lost replicas may have taken the handover and resolved its intents, so that their anchors
//! have forgotten the commits. The parent hands them over again if it never heard that the child served.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, ReplicaId,
    placement::ShardMap,
    quorum_recovery::{AttemptState, AuditRequest},
};

use super::{
    plan::{Survivors, survivors_of},
    poll::GroupState,
};

/// The leaders that have made a cut whose handover a survivor of a leaderless child lacks.
pub(super) fn parents_to_read(
    map: &ShardMap,
    groups: &BTreeMap<GroupId, GroupState>,
    survivors: &Survivors,
) -> Vec<(GroupId, ReplicaId)> {
    let slots = map.slots_with(u16::MAX);
    let parents = survivors.iter().filter_map(|(&(child, _), survivor)| {
        let parent = slots.origin(child)?.parent;
        let is_owed = survivor.transactions.as_ref()?.shards == 0
            && groups[&child].leader.is_none()
            && groups[&parent].shards > child.0;
        Some((parent, groups[&parent].leader.filter(|_| is_owed)?.0))
    });
    parents.collect()
}

/// Counts a parent's intents among those of its rebuilt child. Some may be the parent's own, but the child
/// is given only the commits of attempts that have a part in its slots.
pub(super) fn add_carried_intents(audit: &mut AuditRequest, map: &ShardMap, survivors: &Survivors) {
    let (slots, rebuilt) =
        (map.slots_with(u16::MAX), Vec::from_iter(audit.rebuilt.keys().copied()));
    for (&child, summary) in &mut audit.rebuilt {
        let Some(summary) = summary.as_mut().filter(|it| it.shards == 0) else { continue };
        let Some(split) = slots.origin(child).filter(|it| !rebuilt.contains(&it.parent)) else {
            continue;
        };
        let parents = survivors_of(survivors, split.parent).into_iter();
        for parent in parents.flat_map(|it| &it.transactions).filter(|it| it.shards > child.0) {
            let open = parent.attempts.iter().filter(
                |(_, state)| matches!(state, AttemptState::Prepared { anchor } if *anchor != child),
            );
            summary.attempts.extend(open.map(|(&attempt, state)| (attempt, state.clone())));
        }
    }
}
