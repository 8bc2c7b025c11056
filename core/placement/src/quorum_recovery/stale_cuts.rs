//! Leaving out of a rebuild a split's cut that is proved never to have committed.
//!
//! A deposed leader's log may end with a cut that its successor lacked. If the successor has begun the copy
//! again, the child refuses that cut's handover. A rebuild that committed the cut would hand the child
//! intents whose commits their anchors have forgotten, and only a rebuilt shard can be told of those. A cut
//! of an earlier release, which froze no rows, would also delete the rows that the child needs.
//!
//! The child's later session is also the proof. A leader begins a session only if it has no cut, and only
//! once it has committed an entry of its own term. So no cut of an earlier term has committed or ever will,
//! and nor has any entry after one. Without those, the source is like any survivor that was behind.
//! A session that copies frozen rows does follow a cut, so it is marked, and proves nothing.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, NodeId, ReplicaId, coverage,
    disk::Position,
    placement::ShardMap,
    quorum_recovery::{Inspection, RecoveryPlan, Survivor},
    replication::TERMS_PER_GENERATION,
    split::Session,
};

use super::{
    plan::{self, Survivors},
    poll::GroupState,
};

#[derive(Default)]
pub(super) struct StaleCuts {
    /// What the replicas of children have said of their copies.
    pub sessions: BTreeMap<(GroupId, ReplicaId), Option<Session>>,
    /// What the sources with stale cuts hold before those.
    pub shortened: Survivors,
    /// The last index that the plan keeps, for each shard whose cut it leaves out.
    pub kept_through: BTreeMap<GroupId, u64>,
}

impl StaleCuts {
    /// Ends each source's log before any stale cut, in the plan and among the survivors. While an answer is
    /// missing it changes neither, and returns the questions.
    pub fn leave_out(
        &mut self,
        plan: &mut RecoveryPlan,
        survivors: &mut Survivors,
        groups: &BTreeMap<GroupId, GroupState>,
        map: &ShardMap,
    ) -> Result<(), Vec<(GroupId, NodeId, Inspection)>> {
        let slots = map.slots_with(u16::MAX);
        let (mut questions, mut stale) = (Vec::new(), Vec::new());
        for (parent, rebuild) in plan::rebuilds(plan) {
            let Some(source) = survivors.get(&(parent, rebuild.source)) else { continue };
            let is_child = |it: &GroupId| slots.origin(*it).is_some_and(|it| it.parent == parent);
            let Some(child) = newest_shard(source).filter(is_child) else { continue };
            let mut is_stale = false;
            for replica in unfinished_replicas(child, &groups[&child], survivors) {
                match self.sessions.get(&(child, replica)) {
                    Some(it) => is_stale |= it.is_some_and(|it| disproves_cut(it, source.last)),
                    None => questions.push((child, replica.node(), Inspection::CopySession)),
                }
            }
            // mutant: recover_stale_cut
            if !is_stale {
                continue;
            }
            match self.shortened.get(&(parent, source.replica)) {
                Some(it) => stale.extend((it.last < source.last).then_some((parent, it))),
                None => {
                    let inspection = Inspection::SummarizeBeforeCut(child);
                    questions.push((parent, source.replica.node(), inspection));
                }
            }
        }
        if !questions.is_empty() {
            return Err(questions);
        }
        for (parent, source) in stale {
            coverage::reached("placement: a recovery leaves out a cut that never committed");
            let planned = plan.groups.get_mut(&parent).expect("it is rebuilt");
            planned.rebuild.as_mut().expect("it is rebuilt").discard_tail();
            planned.last = source.last;
            // A survivor whose log ends in a later term will take itself to have diverged.
            planned.kept.retain(|&it| survivors[&(parent, it)].last.term <= source.last.term);
            survivors.insert((parent, source.replica), source.clone());
            self.kept_through.insert(parent, source.last.index);
        }
        Ok(())
    }
}

/// The shard that was made by the last split which a survivor's log shows.
fn newest_shard(survivor: &Survivor) -> Option<GroupId> {
    survivor.transactions.as_ref()?.shards.checked_sub(1).map(GroupId)
}

/// The replicas from whose logs a child may go on, but for those that have the handover.
fn unfinished_replicas(
    child: GroupId,
    state: &GroupState,
    survivors: &Survivors,
) -> Vec<ReplicaId> {
    let is_unfinished = |replica: &ReplicaId| {
        let summary = survivors.get(&(child, *replica)).and_then(|it| it.transactions.as_ref());
        summary.is_some_and(|it| it.shards == 0)
    };
    match state.leader {
        Some((leader, _)) => Vec::from_iter((state.shards == 0).then_some(leader)),
        None => state.surviving.iter().copied().filter(is_unfinished).collect(),
    }
}

/// Whether a child's session proves that the cut in a log which ends at `last` never committed. One of a later
/// generation does not, since the rebuild that began that generation may have lost a cut that had.
fn disproves_cut(session: Session, last: Position) -> bool {
    // mutant: recover_cut_of_same_term
    session.term > last.term
        && !session.follows_cut()
        // mutant: recover_cut_before_rebuild
        && session.term / TERMS_PER_GENERATION == last.term / TERMS_PER_GENERATION
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_frozen_rows_disproves_no_cut() {
        let last = Position { term: 3, index: 10 };
        assert!(disproves_cut(Session { term: 4, count: 1 }, last));
        assert!(!disproves_cut(Session { term: 4, count: 1 + Session::AFTER_CUT }, last));
    }
}
