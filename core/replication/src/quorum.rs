//! Quorum arithmetic over a [`Membership`], which may be a joint configuration.

use tallyport_model::{ReplicaId, disk::Membership};

use crate::limits::quorum::MAX_MEMBERS;

/// Whether those who `agree` are a majority of the voters, and of the outgoing ones if any.
#[inline]
pub(crate) fn is_quorum(membership: &Membership, agree: impl Fn(ReplicaId) -> bool) -> bool {
    is_majority(&membership.voters, &agree)
        && (membership.outgoing.is_empty() || is_majority(&membership.outgoing, &agree))
}

#[inline]
pub(crate) fn is_majority(voters: &[ReplicaId], agree: impl Fn(ReplicaId) -> bool) -> bool {
    2 * voters.iter().filter(|&&id| agree(id)).count() > voters.len()
}

/// Votes among the voters and among the outgoing ones. A leader counts with these, since it is quicker
/// than searching the membership's lists.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Votes([u8; 2]);

impl Votes {
    /// Those that this replica has.
    pub fn of(membership: &Membership, id: ReplicaId) -> Votes {
        Votes([&membership.voters, &membership.outgoing].map(|list| list.contains(&id).into()))
    }

    /// Those that this replica needs from others, to make a quorum.
    pub fn needed_by(membership: &Membership, id: ReplicaId) -> Votes {
        let needed = |list: &[ReplicaId]| (list.len() / 2) as u8 + u8::from(!list.contains(&id));
        let Membership { voters, outgoing, .. } = membership;
        // mutant: commit_needs_quorum
        Votes([needed(voters), if outgoing.is_empty() { 0 } else { needed(outgoing) }])
    }

    /// Whether it is a vote of one who is to stay.
    #[inline]
    pub fn stays(self) -> bool {
        self.0[0] > 0
    }

    /// What is left of these once those are given.
    #[inline]
    pub fn less(self, given: Votes) -> Votes {
        Votes([0, 1].map(|half| self.0[half].saturating_sub(given.0[half])))
    }

    #[inline]
    pub fn more(self, other: Votes) -> Votes {
        Votes([0, 1].map(|half| self.0[half].saturating_add(other.0[half])))
    }

    /// Whether these are among the votes that are given.
    #[inline]
    pub fn are_met_by(self, given: impl IntoIterator<Item = Votes>) -> bool {
        given.into_iter().fold(self, Votes::less) == Votes::default()
    }
}

/// Every voter, old or new, once.
pub(crate) fn voters(membership: &Membership) -> impl Iterator<Item = ReplicaId> {
    let leaving = membership.outgoing.iter().filter(|id| !membership.voters.contains(id));
    membership.voters.iter().chain(leaving).copied()
}

pub(crate) fn is_voter(membership: &Membership, id: ReplicaId) -> bool {
    membership.voters.contains(&id) || membership.outgoing.contains(&id)
}

/// Every member but `own`, once.
pub(crate) fn others(membership: &Membership, own: ReplicaId) -> impl Iterator<Item = ReplicaId> {
    voters(membership).chain(membership.learners.iter().copied()).filter(move |&id| id != own)
}

pub(crate) fn is_well_formed(membership: &Membership) -> bool {
    let Membership { voters, outgoing, learners, .. } = membership;
    let is_list = |ids: &&Vec<ReplicaId>| {
        ids.len() <= MAX_MEMBERS && ids.is_sorted_by(|a, b| a < b) && !ids.contains(&ReplicaId(0))
    };
    !voters.is_empty()
        && [voters, outgoing, learners].iter().all(is_list)
        && !learners.iter().any(|id| voters.contains(id) || outgoing.contains(id))
}

pub(crate) fn sorted(replicas: impl IntoIterator<Item = ReplicaId>) -> Vec<ReplicaId> {
    let mut replicas: Vec<_> = replicas.into_iter().collect();
    replicas.sort();
    replicas.dedup();
    replicas
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_are_leaving_are_still_voters() {
        let ids = |ids: [u64; 3]| ids.map(ReplicaId).to_vec();
        let joint = Membership {
            voters: ids([2, 3, 4]),
            outgoing: ids([1, 2, 3]),
            ..Membership::default()
        };
        assert!(voters(&joint).eq([2, 3, 4, 1].map(ReplicaId)));
    }
}
