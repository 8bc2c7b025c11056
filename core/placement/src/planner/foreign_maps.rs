//! Merging a map that the map's own group has lost.
//!
//! If that group goes on from an old disk, some nodes hold maps that it has never committed. They
//! cannot apply its deltas, and their shards may have moved by those maps. So the planner asks for
//! such a map, takes from it where the replicas are, and commits the result under a higher version.
//!
//! Nodes compare whole maps by their versions alone. So after a fork the version leaps, and the map
//! records which versions it skipped. A node that holds one of those keeps it until it has been merged.
//!
//! Nodes compare tables of users by their editions alone. So after a fork the edition leaps to the
//! fork's term, and the holder of a lost table is fenced as any node is that has missed a change. The
//! merge takes that table only if the users have not been changed since the fork.
//!
//! A planner that has been superseded sees later maps too, and does the same. That is harmless,
//! because it can commit nothing. But a lost history may have a majority, and so a planner, of its own.
//! That one merges no map which says that its own was lost.

use std::{mem, sync::Arc};

use tallyport_model::{
    GroupId, Instant, ReplicaId, coverage,
    disk::Fork,
    placement::{Assignment, LostVersions, Member, Role, ShardMap},
    users::Users,
};

use super::Planner;

/// A map that was lost at an earlier fork than these is replaced without a merge.
const MAX_FORKS: usize = 32;

impl Planner {
    /// Takes the forks of the map's own group, from the replica that runs this planner.
    pub fn note_forks(&mut self, forks: &[Fork]) {
        self.knows_forks = true;
        let map = self.map_store.draft();
        let Some(fork) = forks.last().filter(|fork| fork.term > map.users.edition) else { return };
        let lost = LostVersions {
            versions: map.version + 1..map.version_after_fork(fork.term),
            merged: Vec::new(),
            edition: fork.term,
            lost_edition: map.users.edition,
        };
        self.map_store
            .set_users(Arc::new(Users { edition: fork.term, ..Users::clone(&map.users) }));
        self.map_store.edit_group(GroupId::MAP, |it| it.forks = forks.to_vec());
        self.map_store.pass_version(lost.versions.end - 1);
        self.map_store.edit_lost(|all| {
            all.drain(..(all.len() + 1).saturating_sub(MAX_FORKS));
            all.push(lost);
        });
    }

    fn merge_users(&mut self, ours: &ShardMap, theirs: &ShardMap) {
        // The fork at which their map was lost, unless the users have been changed since. A leap is no change.
        let mut after = ours.users.edition;
        let forks = ours.lost.iter().enumerate().rev();
        let mut unchanged =
            forks.take_while(|(_, it)| it.edition == mem::replace(&mut after, it.lost_edition));
        let fork = unchanged.find(|(_, it)| it.versions.start <= theirs.version);

        let (ours, theirs) = (&*ours.users, &*theirs.users);
        let is_later = fork.is_some_and(|(_, it)| theirs.edition > it.lost_edition);
        let kept = if is_later { theirs } else { ours };
        let mut edition = ours.edition;
        if kept.by_name != ours.by_name || theirs != ours && theirs.edition >= ours.edition {
            edition = ours.edition.max(theirs.edition).saturating_add(1);
            self.map_store.set_users(Arc::new(Users { edition, ..kept.clone() }));
        }
        // Another node may yet bring a later table from the same history.
        if let Some((place, before)) = fork {
            self.map_store.edit_lost(|all| {
                all[place].lost_edition = before.lost_edition.max(theirs.edition);
                all.last_mut().expect("it has just been read").edition = edition;
            });
        }
    }

    pub(super) fn must_merge(&self, version: u64, stamp: u64) -> bool {
        self.map_store.is_foreign(version, stamp) && !self.merged.contains_key(&stamp)
    }

    pub(super) fn merge(&mut self, theirs: &ShardMap, now: Instant) {
        let ours = self.map_store.draft().clone();
        if (theirs.cluster, theirs.shards) != (ours.cluster, ours.shards)
            || !theirs.is_sound()
            || !self.knows_forks
            || theirs.lost.iter().any(|lost| lost.versions.contains(&ours.version))
            || !self.must_merge(theirs.version, theirs.stamp) && !ours.awaits_merge_of_rival(theirs)
        {
            return;
        }
        coverage::reached("placement: a planner merges a map that it does not know");
        let version = self.map_store.pass_version(theirs.version);
        self.merged.insert(theirs.stamp, version);
        self.map_store.edit_lost(|all| {
            if let Some(lost) = all.iter_mut().rfind(|it| it.versions.start <= theirs.version) {
                lost.merged.push(theirs.stamp);
            }
        });

        for (&node, member) in &theirs.members {
            match (ours.members.get(&node).map(|ours| ours.role), member.role) {
                (None, _) => {
                    self.liveness.expect(node, version, now);
                    self.map_store.set_member(Member::clone(member));
                }
                // It has left once it holds nothing in the merged map.
                (Some(Role::Active), Role::Leaving | Role::Left) => {
                    self.map_store.set_role(node, Role::Leaving)
                }
                (Some(_), Role::Lost) => self.map_store.set_role(node, Role::Lost),
                _ => {}
            }
        }
        for (&group, assignment) in &ours.groups {
            let merged = merge_assignments(assignment, &theirs.groups[&group]);
            if merged != **assignment {
                self.map_store.edit_group(group, |assignment| *assignment = merged);
            }
        }
        self.merge_users(&ours, theirs);
        self.plan_soon(now);
    }
}

/// The later generation prevails, since a group never works towards an earlier one. But a group that
/// has itself gone on from a trusted disk has lost their moves, and its commits are on our replicas.
fn merge_assignments(ours: &Assignment, theirs: &Assignment) -> Assignment {
    // A recovery that is under way has the last word.
    if ours.rebuild.is_some() {
        return ours.clone();
    }
    let has_forked = ours.forks.last() > theirs.forks.last();
    if theirs.generation > ours.generation && !has_forked {
        return theirs.clone();
    }
    let mut merged = ours.clone();
    let has_same_target = ours.target.len() == theirs.target.len()
        && theirs.target.iter().all(|replica| ours.target.contains(replica));
    if theirs.generation == ours.generation && has_same_target {
        merged.leaving.retain(|replica| has_forked || theirs.leaving.contains(replica));
        return merged;
    }
    // A replica that only they list may be a voter, so it stays until the group lets it go. One that
    // would found the group afresh, or take the place of another on its node, must never come back.
    let may_stay = |replica: &ReplicaId| {
        ours.replica_on(replica.node()).is_none() && !ours.initial_voters.contains(replica)
    };
    merged.leaving.extend(theirs.replicas().filter(may_stay));
    merged.generation = ours.generation.max(theirs.generation.saturating_add(1));
    merged
}
