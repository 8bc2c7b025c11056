//! Merging a map that the map's own group has lost.
//!
//! If that group goes on from an old disk, some nodes hold maps that it has never committed. They
//! cannot apply its deltas, and their shards may have moved by those maps. So the planner asks for
//! such a map, takes from it where the replicas are, and commits the result under a higher version.
//!
//! Nodes compare tables of users by their editions alone. So after a fork the edition leaps to the
//! fork's term, and the holder of a lost table is fenced as any node is that has missed a change. The
//! merge takes that table only if the users have not been changed since the fork.
//!
//! A planner that has been superseded sees later maps too, and does the same. That is harmless,
//! because it can commit nothing.

use std::sync::Arc;

use tallyport_model::{
    Instant, ReplicaId, coverage,
    disk::Fork,
    placement::{Assignment, Member, Role, ShardMap},
    users::Users,
};

use super::Planner;

impl Planner {
    /// Takes the forks of the map's own group, from the replica that runs this planner.
    pub fn note_forks(&mut self, forks: &[Fork]) {
        self.fork_terms = Some(forks.iter().map(|fork| fork.term).collect());
        let users = &self.map_store.draft().users;
        if let Some(fork) = forks.last().filter(|fork| fork.term > users.edition) {
            self.map_store.set_users(Arc::new(Users { edition: fork.term, ..Users::clone(users) }));
        }
    }

    fn merge_users(&mut self, ours: &Users, theirs: &Users) {
        let mut forks = self.fork_terms.iter().flatten().rev();
        let is_unchanged = forks.next() == Some(&ours.edition);
        // A table that was lost at an earlier fork lacks the changes that came between the two.
        let is_later = is_unchanged && forks.next().is_none_or(|&term| theirs.edition >= term);
        let kept = if is_later { theirs } else { ours };
        if kept.by_name != ours.by_name || theirs != ours && theirs.edition >= ours.edition {
            let edition = ours.edition.max(theirs.edition).saturating_add(1);
            self.map_store.set_users(Arc::new(Users { edition, ..kept.clone() }));
        }
    }

    pub(super) fn must_merge(&self, version: u64, stamp: u64) -> bool {
        self.map_store.is_foreign(version, stamp) && !self.merged.contains_key(&stamp)
    }

    pub(super) fn merge(&mut self, theirs: &ShardMap, now: Instant) {
        let ours = self.map_store.draft().clone();
        if (theirs.cluster, theirs.shards) != (ours.cluster, ours.shards)
            || !theirs.is_sound()
            || self.fork_terms.is_none()
            || !self.must_merge(theirs.version, theirs.stamp)
        {
            return;
        }
        coverage::reached("placement: a planner merges a map that it does not know");
        let version = self.map_store.pass_version(theirs.version);
        self.merged.insert(theirs.stamp, version);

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
        self.merge_users(&ours.users, &theirs.users);
        self.plan_soon(now);
    }
}

/// The later generation prevails, since a group never works towards an earlier one.
fn merge_assignments(ours: &Assignment, theirs: &Assignment) -> Assignment {
    // A recovery that is under way has the last word.
    if ours.rebuild.is_some() {
        return ours.clone();
    }
    if theirs.generation > ours.generation {
        let forks = std::cmp::max_by_key(&ours.forks, &theirs.forks, |forks| forks.last()).clone();
        return Assignment { forks, ..theirs.clone() };
    }
    let mut merged = ours.clone();
    let has_same_target = ours.target.len() == theirs.target.len()
        && theirs.target.iter().all(|replica| ours.target.contains(replica));
    if theirs.generation == ours.generation && has_same_target {
        merged.leaving.retain(|replica| theirs.leaving.contains(replica));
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
