//! Checks that no replica is deleted until its own group has committed that it is not a voter.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, ReplicaId,
    disk::{DiskOp, EntryKind, Membership, Position},
    placement::{Assignment, LeaderStatus},
};

use crate::promise::{Verdict, ensure};

#[derive(Default)]
pub struct Deletions {
    groups: BTreeMap<GroupId, GroupDeletions>,
}

#[derive(Default)]
struct GroupDeletions {
    /// The latest entry that any replica has logged.
    latest: Position,
    /// The latest of them that changes the membership.
    latest_change: Position,
    /// The latest checkpoint, which holds only what is committed, and its membership.
    checkpoint: (Position, Membership),
    /// Each replica that has been deleted, and what `latest` was then.
    deleted: BTreeMap<ReplicaId, Position>,
}

impl Deletions {
    /// Takes a deletion. A leader of the latest term knows who votes, and so does a checkpoint that
    /// no change of membership follows.
    pub fn check_deletion(
        &mut self,
        group: GroupId,
        replica: ReplicaId,
        assignment: &Assignment,
        leading: Option<&LeaderStatus>,
    ) -> Verdict {
        // A recovery that founds a group anew gives up the old one, at the operator's word.
        if assignment.initial_voters.iter().any(|it| it.generation() > replica.generation()) {
            return Ok(());
        }
        let state = self.groups.entry(group).or_default();
        state.deleted.entry(replica).or_insert(state.latest);
        let leading = leading.filter(|leading| leading.term >= state.latest.term);
        let (position, checkpointed) = &state.checkpoint;
        let checkpointed = Some(checkpointed).filter(|_| *position >= state.latest_change);
        let membership = leading.map(|leading| &leading.membership).or(checkpointed);
        let is_voter = membership.is_some_and(|membership| votes(replica, membership));
        ensure!(!is_voter, Durable, "{replica:?} is deleted while it votes in {group:?}");
        Ok(())
    }

    /// Takes any other work for a disk. This finds a voter that was promoted after its deletion, or
    /// that was deleted while nobody could say who voted.
    pub fn check_work(&mut self, group: GroupId, work: &DiskOp) -> Verdict {
        let state = self.groups.entry(group).or_default();
        match work {
            DiskOp::Append(append) => {
                for entry in &append.entries {
                    state.latest = state.latest.max(entry.position);
                    if entry.kind == EntryKind::Membership {
                        state.latest_change = state.latest_change.max(entry.position);
                    }
                }
            }
            DiskOp::Checkpoint { applied, .. } if applied.position > state.checkpoint.0 => {
                state.checkpoint = (applied.position, applied.membership.clone());
                let voter = state.deleted.iter().find(|&(&replica, &since)| {
                    applied.position >= since && votes(replica, &applied.membership)
                });
                ensure!(voter.is_none(), Durable, "{voter:?} was deleted, and votes in {group:?}");
            }
            _ => {}
        }
        Ok(())
    }
}

fn votes(replica: ReplicaId, membership: &Membership) -> bool {
    membership.voters.contains(&replica) || membership.outgoing.contains(&replica)
}
